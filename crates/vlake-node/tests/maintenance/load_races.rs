//! Loads and directory registrations beside other runs of the same input, deletes and pending parts.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, join_all};
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::json;
use tokio::time::sleep;
use vlake_api::{
    FinishLoadRequest, GetRequest, LoadState, LoadStatus, OpenLoadRequest, RowFormat, WriteResponse,
};
use vlake_catalog::LoadPart;
use vlake_cluster::Role;
use vlake_core::{Deadline, Environment, ErrorKind, Result, RowId};
use vlake_storage::{Fault, LatencyProfile};
use vlake_table::{FileChange, WriteOptions};

use crate::support::*;

const PART_ROW_COUNT: u64 = 5;
const ROW_COUNT: u64 = 4 * PART_ROW_COUNT;

/// As `ingest` sends it without a key.
fn create_request(upsert: bool, seen_snapshot: u64) -> OpenLoadRequest {
    OpenLoadRequest {
        digest: "digest".into(),
        row_count: ROW_COUNT,
        upsert,
        match_input: true,
        client_id: (!upsert).then_some(1),
        fingerprints: vec![1],
        first_row_fingerprints: vec![1],
        seen_snapshot: Some(seen_snapshot),
        ..Default::default()
    }
}

async fn write_part(
    node: &TestNode,
    load: &LoadStatus,
    first_row: u64,
    ids: Range<i64>,
    is_deferred: bool,
) -> Result<WriteResponse> {
    let load_part = load.epoch.map(|epoch| LoadPart { epoch, first_row });
    let options = WriteOptions { load_part, is_deferred, ..WriteOptions::default() };
    match load.upsert {
        true => node.node.upsert(TABLE, RowFormat::Json, encode_rows(ids), options).await,
        false => node.node.append(TABLE, RowFormat::Json, encode_rows(ids), options).await,
    }
}

/// Commits the parts that `load` lacks before `end_row`.
async fn write_parts(node: &TestNode, load: &LoadStatus, end_row: u64) -> Result<()> {
    for row in (load.next_row..end_row).step_by(PART_ROW_COUNT as usize) {
        write_part(node, load, row, row as i64..(row + PART_ROW_COUNT) as i64, false).await?;
    }
    Ok(())
}

async fn finish_load(node: &TestNode, key: &str) -> Result<WriteResponse> {
    let request = FinishLoadRequest { digest: "digest".into(), client_id: Some(1) };
    node.node.finish_load(TABLE, key, request).await
}

async fn run_load(node: &TestNode, key: &str, request: OpenLoadRequest) -> Result<()> {
    let load = node.node.open_load(TABLE, key, request, None).await?;
    if load.state == LoadState::Open {
        write_parts(node, &load, ROW_COUNT).await?;
        finish_load(node, &load.key).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn overlapping_runs_without_a_key_commit_each_row_once() {
    for seed in 0..30 {
        let first_node = TestNode::start(&Role::ALL).await;
        let store = first_node.store.create_handle();
        let nodes = [first_node, store.start_node_with(&[Role::Ingest], 3 + seed, true).await];
        let seen_snapshot = nodes[0].get_status().await.snapshot;
        nodes[0].store.0.set_latency(Some(LatencyProfile::S3));
        let rng = Mutex::new(Environment::for_test(seed).create_rng());
        nodes[0].store.0.set_fault_hook(move |_| {
            let rng = &mut *rng.lock();
            let delay = Duration::from_millis(rng.random_range(0..4000));
            Some(match rng.random_range(0..100) {
                0 => Fault::FailAfterApply,
                1 => Fault::ApplyLater(delay),
                2 => Fault::PauseBefore(sleep(delay).boxed()),
                _ => return None,
            })
        });
        let run_client = async |client_index: u64| {
            let mut rng = Environment::for_test(100 * seed + client_index).create_rng();
            // The first two start together, and the last one validates its input for a long time.
            sleep(Duration::from_secs(client_index / 2 * seed)).await;
            for attempt in 0.. {
                let (node, key) =
                    (&nodes[rng.random_range(0..2)], format!("{client_index}-{attempt}"));
                let Err(error) = run_load(node, &key, create_request(false, seen_snapshot)).await
                else {
                    return;
                };
                use ErrorKind::{LoadConflict, LoadNotFound, Overloaded, Unavailable};
                let kinds = [LoadConflict, LoadNotFound, Overloaded, Unavailable];
                assert!(attempt < 100 && kinds.contains(&error.kind()), "seed {seed}: {error}");
                sleep(Duration::from_millis(rng.random_range(0..5000))).await;
            }
        };
        join_all((0..3).map(run_client)).await;
        nodes[0].store.0.clear_fault_hook();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(nodes[0].get_status().await.row_count, ROW_COUNT, "seed {seed}");
        join_all(nodes.iter().map(|it| it.node.stop())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn run_is_refused_if_a_load_of_one_of_its_files_has_finished_since_its_start() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    let request = create_request(false, node.get_status().await.snapshot);
    run_load(&node, "first", request.clone()).await.unwrap();
    let request = OpenLoadRequest { digest: "more files".into(), ..request };
    let error = node.node.open_load(TABLE, "second", request.clone(), None).await.unwrap_err();
    assert!(error.to_string().contains("after this command began"), "{error}");
    let seen_snapshot = Some(node.get_status().await.snapshot);
    let request = OpenLoadRequest { seen_snapshot, ..request };
    node.node.open_load(TABLE, "third", request, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rerun_of_a_stopped_upsert_undoes_no_delete() {
    for (has_delete, is_aborted) in [(false, false), (true, false), (false, true), (true, true)] {
        let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
        let request = create_request(true, node.get_status().await.snapshot);
        let load = node.node.open_load(TABLE, "first", request.clone(), None).await.unwrap();
        write_parts(&node, &load, 2 * PART_ROW_COUNT).await.unwrap();
        if is_aborted {
            node.node.abort_load(TABLE, "first", None).await.unwrap();
        }
        if has_delete {
            node.delete_rows(0..1).await;
        }
        let rerun = node.node.open_load(TABLE, "second", request.clone(), None).await;
        let expected = match (has_delete, is_aborted) {
            (true, _) => Err(ErrorKind::LoadConflict),
            (false, true) => Ok(0),
            (false, false) => Ok(2 * PART_ROW_COUNT),
        };
        assert_eq!(rerun.map(|it| it.next_row).map_err(|error| error.kind()), expected);
        if has_delete && !is_aborted {
            let keyed_request = OpenLoadRequest { match_input: false, ..request };
            run_load(&node, "first", keyed_request).await.unwrap();
            let history = node.read_history().await.unwrap();
            let expected = Vec::from_iter((1..ROW_COUNT as i64).map(RowId::Int64));
            assert_eq!(history.into_values().last(), Some(expected));
        }
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn second_rerun_of_an_upsert_undoes_no_delete_after_a_first_without_parts() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    let request = create_request(true, node.get_status().await.snapshot);
    let load = node.node.open_load(TABLE, "first", request.clone(), None).await.unwrap();
    write_parts(&node, &load, 2 * PART_ROW_COUNT).await.unwrap();
    node.append_rows(1000..1001).await;
    let rerun = node.node.open_load(TABLE, "second", request.clone(), None).await.unwrap();
    assert_eq!(rerun.next_row, 0);
    node.delete_rows(0..1).await;
    let error = node.node.open_load(TABLE, "third", request, None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::LoadConflict);
}

#[tokio::test(start_paused = true)]
async fn rerun_of_a_stopped_upsert_hides_the_rows_that_were_appended_since() {
    for end_row in [2 * PART_ROW_COUNT, ROW_COUNT] {
        let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
        let request = create_request(true, node.get_status().await.snapshot);
        let load = node.node.open_load(TABLE, "first", request.clone(), None).await.unwrap();
        write_parts(&node, &load, end_row).await.unwrap();
        node.append_rows(0..3).await;
        run_load(&node, "second", request).await.unwrap();
        let expected = Vec::from_iter((0..ROW_COUNT as i64).map(RowId::Int64));
        assert_eq!(node.read_history().await.unwrap().into_values().last(), Some(expected));
        assert_eq!(node.node.list_loads(TABLE).await.unwrap().loads, []);
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn run_that_overlaps_a_resumption_with_a_key_commits_no_row() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    let request = create_request(false, node.get_status().await.snapshot);
    let load = node.node.open_load(TABLE, "first", request.clone(), None).await.unwrap();
    write_parts(&node, &load, PART_ROW_COUNT).await.unwrap();
    let keyed_request = OpenLoadRequest { match_input: false, client_id: None, ..request.clone() };
    let load = node.node.open_load(TABLE, "first", keyed_request, None).await.unwrap();
    write_parts(&node, &load, ROW_COUNT).await.unwrap();
    let finish_request = FinishLoadRequest { digest: "digest".into(), client_id: None };
    node.node.finish_load(TABLE, "first", finish_request).await.unwrap();

    let larger_request = OpenLoadRequest { digest: "more files".into(), ..request.clone() };
    let error = node.node.open_load(TABLE, "larger", larger_request, None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::LoadConflict);
    run_load(&node, "second", request).await.unwrap();
    assert_eq!(node.get_status().await.row_count, ROW_COUNT);
    // A run that begins later adds the rows again.
    run_load(&node, "third", create_request(false, node.get_status().await.snapshot))
        .await
        .unwrap();
    assert_eq!(node.get_status().await.row_count, 2 * ROW_COUNT);
}

/// Commits a part of 1,000 rows that awaits a generation, and one that repeats the id 0. With `is_released`,
/// both are released.
async fn assert_parts_become_visible_in_order(is_first_deferred: bool, is_released: bool) {
    let store = TestStore::new();
    let mut options = create_options("node-2:1", &Role::ALL);
    options.indexer.max_uncovered_value_count = 8 * 100;
    let node = store.start_node_with_options(options, 2).await;
    node.create_table(TABLE).await;
    // A write is pending only if the node's view of the cluster has an index node.
    sleep(Duration::from_secs(1)).await;
    // No build ends before the last part commits.
    let build_delay = Duration::from_secs(if is_released { 3600 } else { 2 });
    store.0.set_fault_hook(move |request| {
        request.path.contains("/builds/").then(|| Fault::Hold(sleep(build_delay).boxed()))
    });
    let request = OpenLoadRequest { row_count: 1001, ..create_request(false, 1) };
    let load = node.node.open_load(TABLE, "job", request, None).await.unwrap();
    let write_last_part = async {
        while node.get_status().await.pending_row_count == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        let part = write_part(&node, &load, 1000, 0..1, !is_first_deferred);
        let release = async {
            let table = node.node.get_catalog().open_table(TABLE).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            if is_released {
                let head = table.get_fresh_head().await.unwrap();
                table.release_write(&head, 1, Deadline::NONE).await.unwrap();
            }
        };
        let finish = async {
            part.await.unwrap();
            finish_load(&node, "job").await.unwrap()
        };
        future::join(finish, release).await.0
    };
    let first_part = write_part(&node, &load, 0, 0..1000, is_first_deferred);
    let (first_response, response) = future::join(first_part, write_last_part).await;
    first_response.unwrap();
    let table = node.node.get_catalog().open_table(TABLE).await.unwrap();
    for id in load.snapshot..=node.get_status().await.snapshot {
        let row_count = table.get_snapshot(id).await.unwrap().get_row_count();
        assert!([0, 1000, 1001].contains(&row_count), "snapshot {id} has {row_count} rows");
        assert!(id < response.snapshot || row_count >= 1000, "snapshot {id} lacks the first part");
    }
    node.node.flush_writes(TABLE).await.unwrap();
    let request = serde_json::from_value::<GetRequest>(json!({"ids": [0]})).unwrap();
    let rows = node.node.get_rows(TABLE, request).await.unwrap().rows;
    let files = node.node.list_files(TABLE, Default::default()).await.unwrap().files;
    let count_rows = |path: &str| files.iter().find(|it| *it.path == *path).unwrap().row_count;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| count_rows(&row.file))), [1000, 1]);
    node.node.stop().await;
}

#[tokio::test(start_paused = true)]
async fn parts_become_visible_in_order_with_a_generation() {
    assert_parts_become_visible_in_order(true, false).await;
    assert_parts_become_visible_in_order(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn parts_become_visible_in_order_with_a_release() {
    assert_parts_become_visible_in_order(true, true).await;
    assert_parts_become_visible_in_order(false, true).await;
}

#[tokio::test(start_paused = true)]
async fn pending_rows_stay_after_an_upsert_that_has_overtaken_them() {
    assert_pending_rows_follow_the_upsert(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn new_rows_of_a_pending_replacement_stay_after_an_upsert_that_has_overtaken_them() {
    assert_pending_rows_follow_the_upsert(&["old.parquet"]).await;
}

async fn assert_pending_rows_follow_the_upsert(removed_paths: &[&str]) {
    let store = TestStore::new();
    let mut options = create_options("node-2:1", &Role::ALL);
    options.indexer.max_uncovered_value_count = 8 * 100;
    let node = store.start_node_with_options(options, 2).await;
    node.create_table(TABLE).await;
    node.create_table("scratch").await;
    for path in ["bulk.parquet", "compacted.parquet"] {
        node.write_export(path, 0..1000).await;
    }
    for path in removed_paths {
        node.write_export(path, 0..3).await;
        node.change_files(&[path], &[]).await;
    }
    sleep(Duration::from_secs(1)).await;
    store.0.set_fault_hook(|request| {
        request
            .path
            .contains("/builds/")
            .then(|| Fault::Hold(sleep(Duration::from_secs(2)).boxed()))
    });
    let upsert = async {
        while node.get_status().await.pending_row_count == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        let rows = json!({"rows": [{"id": 7, "vector": create_vector(7), "email": "upsert"}]});
        node.node.upsert(TABLE, RowFormat::Json, rows.to_string().into(), None).await.unwrap();
    };
    future::join(node.change_files(&["bulk.parquet"], removed_paths), upsert).await;
    store.0.clear_fault_hook();
    let assert_order = async |step: &str| {
        let request = serde_json::from_value(json!({"ids": [7], "columns": ["email"]})).unwrap();
        let rows = node.node.get_rows(TABLE, request).await.unwrap().rows;
        let emails =
            rows.into_iter().map(|row| row.columns.unwrap().parse().unwrap()["email"].take());
        assert_eq!(Vec::from_iter(emails), ["upsert", &format_email(7)], "after the {step}");
    };
    assert_order("registration").await;
    for id in 2000..2300 {
        node.delete_rows(id..id + 1).await;
    }
    assert_order("checkpoint").await;
    node.change_files(&["compacted.parquet"], &["bulk.parquet"]).await;
    assert_order("compaction").await;
    let request = serde_json::from_value(json!({"rows": [{"id": 7, "year": 1}]})).unwrap();
    node.node.update_rows(TABLE, request, Default::default()).await.unwrap();
    assert_order("update").await;
}

#[tokio::test(start_paused = true)]
async fn listed_file_is_not_registered_after_another_job_has_compacted_it() {
    for has_checkpoint in [false, true] {
        let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
        node.write_export("raw/a.parquet", 0..10).await;
        node.write_export("compacted.parquet", 0..10).await;
        let listed_snapshot = Some(node.get_status().await.snapshot);
        node.change_files(&["raw/a.parquet"], &[]).await;
        node.change_files(&["compacted.parquet"], &["raw/a.parquet"]).await;
        for id in (100..400).filter(|_| has_checkpoint) {
            node.delete_rows(id..id + 1).await;
        }
        for removed_paths in [vec![], vec!["compacted.parquet".to_owned()]] {
            let change = FileChange::from_paths(vec!["raw/a.parquet".into()], removed_paths);
            let options = WriteOptions { listed_snapshot, ..WriteOptions::default() };
            let error = node.node.change_files(TABLE, change, options).await.unwrap_err();
            assert!(error.to_string().contains("list the directory again"), "{error}");
        }
        let listed_snapshot = Some(node.get_status().await.snapshot);
        let options = WriteOptions { listed_snapshot, ..WriteOptions::default() };
        node.node.add_files(TABLE, vec!["raw/a.parquet".into()], options).await.unwrap();
        node.node.stop().await;
    }
}
