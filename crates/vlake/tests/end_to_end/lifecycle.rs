//! `serve`, `up` and `demo`: starting, stopping and restarting.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use reqwest::Method;
use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::json;
use tempfile::TempDir;
use vlake_workload::npy::write_array;
use vlake_workload::{Generator, Stream};

use crate::support::*;

#[test]
fn node_answers_while_nothing_reads_its_log() {
    let flags = ["--slow-search-ms", "0", "--log-level", "info"];
    let server = Server::start_in(TempDir::new().unwrap().into(), &flags, Stdio::piped());
    server.create_table(2);
    server.append_parquet(&create_rows(5, &[vec![1.0, 2.0]])).expect_status(200);
    // Their lines are several times as large as the pipe.
    for _ in 0..2000 {
        assert_eq!(server.search_ids(json!({"vector": [1, 2]})), [5]);
    }
}

#[test]
fn acknowledged_rows_survive_a_kill() {
    let mut server = Server::start(&[]);
    server.create_table(2);
    server.append_parquet(&create_rows(5, &[vec![1.0, 2.0]])).expect_status(200);
    server.child.kill().unwrap();
    assert_eq!(server.start_peer(&[]).search_ids(json!({"vector": [0, 0]})), [5]);
}

#[test]
fn sigterm_hands_the_shards_over_and_leaves_the_cluster() {
    let survivor = Server::start(&["--small-thresholds"]);
    let mut leaver = survivor.start_peer(&["--small-thresholds"]);
    survivor.create_table(8);
    let vectors = generate_vectors(2, 5000, 8);
    leaver.append_parquet(&create_rows(0, &vectors)).expect_status(200);
    leaver.build_index();
    let count_nodes =
        || survivor.get("/v1/cluster").expect_status(200)["nodes"].as_array().unwrap().len();
    assert_eq!(count_nodes(), 2);

    send_signal(leaver.child.id(), Signal::TERM);
    let mut ids = (0..5000).cycle();
    wait_until("the node has exited", || {
        let id = ids.next().unwrap();
        assert_eq!(survivor.search_ids(json!({"vector": vectors[id], "k": 1})), [id]);
        leaver.child.try_wait().unwrap().is_some()
    });
    assert!(leaver.child.wait().unwrap().success());
    assert_eq!(count_nodes(), 1);
}

#[test]
fn draining_node_keeps_answering_for_the_minimum_drain_time_unless_it_is_the_last() {
    let flags = ["--min-drain-seconds", "3600", "--drain-seconds", "3600"];
    let mut survivor = Server::start(&flags);
    let mut leaver = survivor.start_peer(&flags);
    survivor.create_table(2);
    send_signal(leaver.child.id(), Signal::TERM);
    let get_readiness = || leaver.create_request(Method::GET, "/readyz").send().unwrap().status();
    wait_until("the node is draining", || get_readiness() == 503);
    // The hand-over of an empty table ends long before these requests do.
    for _ in 0..500 {
        assert!(leaver.search_ids(json!({"vector": [1, 0]})).is_empty());
    }
    send_signal(leaver.child.id(), Signal::TERM);
    assert!(leaver.child.wait().unwrap().success());
    send_signal(survivor.child.id(), Signal::TERM);
    wait_until("the last node has exited", || survivor.child.try_wait().unwrap().is_some());
}

#[test]
fn invalid_flags_are_named() {
    let server = Server::start(&[]);
    let address = server.url.trim_start_matches("http://");
    let serve = |flags: &str| server.run_command(&format!("serve --store store {flags}"));
    expect_failure(serve(&format!("--listen {address}")), 1, &["cannot listen", address]);
    expect_failure(serve("--listen 7700"), 1, &["--listen", "HOST:PORT"]);
    expect_failure(serve("--memory-limit 1MiB"), 1, &["--memory-limit"]);
    expect_failure(serve("--roles query,cache"), 2, &["cache", "ingest"]);
}

#[test]
fn up_outlives_a_node_and_stops_the_others_on_sigterm() {
    let directory = TempDir::new().unwrap();
    let flags = ["up", "--store", "store", "--nodes", "2", "--port", "0", "--log-level", "error"];
    let mut up =
        create_command(&flags).current_dir(&directory).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(up.stdout.take().unwrap()).lines().map(Result::unwrap);
    let lines: Vec<String> = lines.take_while(|line| !line.starts_with("ready")).collect();
    let nodes: Vec<Vec<&str>> = lines.iter().map(|line| line.split(' ').collect()).collect();
    let process_ids: Vec<u32> = nodes.iter().map(|fields| fields[1].parse().unwrap()).collect();
    send_signal(process_ids[0], Signal::KILL);
    let output =
        create_command(&["create-table", "t", "--dimension", "2", "--url", nodes[1][2]]).output();
    send_signal(up.id(), Signal::TERM);

    assert!(up.wait().unwrap().success());
    assert!(output.unwrap().status.success());
    let roles: Vec<&str> = nodes.iter().map(|fields| fields[3]).collect();
    assert_eq!(roles, ["query,ingest", "query,ingest", "index"]);
    for process_id in process_ids {
        assert!(test_kill_process(Pid::from_raw(process_id as i32).unwrap()).is_err());
    }
}

#[test]
fn up_does_not_log_each_change_of_the_cluster_view() {
    let directory = TempDir::new().unwrap();
    let mut command = create_command(&["up", "--store", "store", "--nodes", "2", "--port", "0"]);
    command.current_dir(&directory).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut up = command.spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("ready")));
    send_signal(up.id(), Signal::TERM);
    let log = String::from_utf8(up.wait_with_output().unwrap().stderr).unwrap();
    assert_eq!(log.matches("listening").count(), 3, "{log}");
    assert!(!log.contains("view changed"), "{log}");
}

#[test]
fn demo_keeps_every_promise() {
    let flags = ["demo", "--rows", "50000", "--seconds", "10", "--rate", "100", "--seed", "1"];
    let output = create_command(&flags).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn demo_runs_on_a_small_directory_of_unnormalized_embeddings() {
    let (directory, generator) = (tempfile::tempdir().unwrap(), Generator::new(2, 48));
    for (name, stream, count) in
        [("base.npy", Stream::Base, 9000), ("queries.npy", Stream::Query, 500)]
    {
        let vectors = generator.generate_rows(stream, 0..count) * 30.0;
        write_array(&directory.path().join(name), &vectors).unwrap();
    }
    let run_demo = |flags: &[&str]| {
        let mut command =
            create_command(&["demo", "--seconds", "5", "--rate", "100", "--seed", "1"]);
        command.arg("--data").arg(directory.path()).args(flags).output().unwrap()
    };
    expect_failure(run_demo(&["--rows", "9001"]), 1, &["exceeds the 9000 rows"]);
    let output = run_demo(&[]);
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("8100 vectors of 48"), "{report}");
}
