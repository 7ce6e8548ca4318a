//! Every purge ends, and then no object holds a value of its rows.

use std::time::Duration;

use futures::FutureExt;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{PurgePhase, PurgeRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::RowId;
use vlake_node::NodeOptions;
use vlake_storage::Fault;
use vlake_table::{FileChange, WriteOptions};

use crate::support::*;

pub const WAIT: PurgeRequest =
    PurgeRequest { cursor: None, wait: true, keep_extension_parameters: false };

pub async fn wait_for_phase(node: &TestNode, phase: PurgePhase) {
    let wait = async {
        while node.node.get_purge_status(TABLE).await.unwrap().phase != phase {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(3 * RETENTION, wait).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn purge_ends_while_further_purges_are_requested() {
    // The requests arrive during the rebuilds, or only during the retention.
    for (has_index, interval) in
        [(true, RETENTION / 500), (true, RETENTION / 2), (false, RETENTION / 2)]
    {
        let node = TestNode::start(&Role::ALL).await;
        node.append_rows(0..if has_index { 200 } else { 10 }).await;
        if has_index {
            node.rebuild_index().await;
        }
        node.delete_rows(7..8).await;
        let request_purges = async {
            for count in 0.. {
                sleep(if count < 20 { interval } else { RETENTION / 2 }).await;
                node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
            }
        };
        let first_purge = timeout(RETENTION + RETENTION / 3, node.node.purge_table(TABLE, WAIT));
        tokio::select! {
            response = first_purge => drop(response.unwrap().unwrap()),
            () = request_purges => unreachable!(),
        }
        assert_eq!(node.store.find_value(format_email(7).as_bytes()).await, [""; 0]);
        let status = node.node.get_purge_status(TABLE).await.unwrap();
        assert!(status.completed_snapshot < status.snapshot, "{status:?}");
        wait_for_phase(&node, PurgePhase::Done).await;
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_during_or_after_a_purge_puts_no_deleted_value_into_the_index() {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(100..500).await;
    for path in ["exports/a.parquet", "exports/b.parquet", "exports/c.parquet"] {
        node.write_export(path, 0..10).await;
    }
    node.change_files(&["exports/a.parquet"], &[]).await;
    node.rebuild_index().await;
    node.delete_rows(7..8).await;
    node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
    wait_for_phase(&node, PurgePhase::Retention).await;

    for (old_path, new_path) in [("a", "b"), ("b", "c")] {
        let [old_path, new_path] = [old_path, new_path].map(|it| format!("exports/{it}.parquet"));
        node.change_files(&[&new_path], &[&old_path]).await;
        wait_for_phase(&node, PurgePhase::Done).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(node.get_status().await.uncovered_row_count, 0);
        assert_eq!(node.store.find_value(format_email(7).as_bytes()).await, [""; 0]);
        assert!(!node.store.find_value(format_email(8).as_bytes()).await.is_empty());
        let request = SearchRequest::new(create_vector(6), 1);
        assert_eq!(node.node.search(TABLE, request).await.unwrap().results[0].id, RowId::Int64(6));
    }
    // The row stays deleted when its position has moved into a deletion vector.
    node.rebuild_index().await;
    let expected = Vec::from_iter((0..10).chain(100..500).filter(|id| *id != 7).map(RowId::Int64));
    assert_eq!(node.read_history().await.unwrap().pop_last().unwrap().1, expected);
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_the_file_index_of_a_released_write() {
    let store = TestStore::new();
    let writer = store.start_node(&[Role::Query, Role::Ingest], 2).await;
    let request =
        json!({"name": TABLE, "dimension": 2, "id_type": "string", "retention_seconds": 10});
    writer.node.create_table(serde_json::from_value(request).unwrap(), None).await.unwrap();
    let rows =
        json!({"rows": [{"id": "erased-row", "vector": [1, 2]}, {"id": "b", "vector": [2, 1]}]});
    let options = WriteOptions { is_deferred: true, ..WriteOptions::default() };
    writer.node.append(TABLE, RowFormat::Json, rows.to_string().into(), options).await.unwrap();
    writer.node.flush_writes(TABLE).await.unwrap();
    writer.node.stop().await;
    let has_file_index = async || {
        store.find_value(b"erased-row").await.iter().any(|path| path.ends_with(".file-index"))
    };
    assert!(has_file_index().await);

    let node = store.start_node(&Role::ALL, 3).await.node;
    node.delete(TABLE, vec![RowId::String("erased-row".into())], None).await.unwrap();
    node.purge_table(TABLE, WAIT).await.unwrap();
    assert!(!has_file_index().await);
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_a_standalone_node() {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..200).await;
    node.rebuild_index().await;
    let reader = node.store.start_node_with(&[Role::Query], 3, true).await.node;
    reader.search(TABLE, SearchRequest::new(create_vector(7), 1)).await.unwrap();
    let table = reader.get_catalog().open_table(TABLE).await.unwrap();
    for id in 0..3 {
        node.delete_rows(id..id + 1).await;
        let snapshot = node.node.purge_table(TABLE, WAIT).await.unwrap().snapshot;
        // A node evicts the rows only after it has read that.
        let purge = table.get_cached_head().unwrap().get_collected_purge();
        assert_eq!(purge.map(|it| it.snapshot), Some(snapshot), "it has not read of the purge");
    }
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_each_live_node_on_either_side_and_not_for_a_dead_one() {
    for is_reader_standalone in [true, false] {
        let store = TestStore::new();
        let reader_store = store.create_handle();
        let (node, reader) = match is_reader_standalone {
            true => {
                let node = store.start_node(&Role::ALL, 2).await;
                (node, reader_store.start_node_with(&[Role::Query], 3, true).await)
            }
            false => {
                let node = store.start_node_with(&Role::ALL, 2, true).await;
                let options = create_options("node-3:1", &Role::ALL);
                let options = NodeOptions { cache_lease_duration: 36 * RETENTION, ..options };
                (node, reader_store.start_node_with_options(options, 3).await)
            }
        };
        node.create_table(TABLE).await;
        node.append_rows(0..10).await;
        node.delete_rows(7..8).await;
        // The reader stays live, and cannot tell what it has evicted.
        let frozen_path = if is_reader_standalone { "/log/" } else { "_cluster/leases/" };
        reader_store.0.set_fault_hook(move |request| {
            request.path.contains(frozen_path).then_some(Fault::Fail)
        });
        node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
        sleep(3 * RETENTION).await;
        let status = node.node.get_purge_status(TABLE).await.unwrap();
        assert_eq!(status.phase, PurgePhase::Caches);
        assert_eq!(status.waiting_nodes, ["node-3:1"]);
        reader_store.0.clear_fault_hook();
        wait_for_phase(&node, PurgePhase::Done).await;

        match is_reader_standalone {
            true => reader_store.0.set_outage(true),
            false => reader.node.stop().await,
        }
        node.delete_rows(8..9).await;
        timeout(2 * RETENTION, node.node.purge_table(TABLE, WAIT)).await.unwrap().unwrap();
        reader.node.stop().await;
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_ends_and_stays_done_while_short_lived_standalone_nodes_start() {
    for is_killed in [false, true] {
        let node = TestNode::start(&Role::ALL).await;
        node.append_rows(0..10).await;
        node.delete_rows(7..8).await;
        node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
        sleep(RETENTION - Duration::from_secs(10)).await;
        let (deadline, mut done_count) = (Instant::now() + RETENTION, 0);
        for seed in 10.. {
            let job_store = node.store.create_handle();
            let job = job_store.start_node_with(&Role::ALL, seed, true).await;
            for _ in 0..8 {
                sleep(Duration::from_millis(500)).await;
                let status = node.node.get_purge_status(TABLE).await.unwrap();
                assert!(done_count == 0 || status.phase == PurgePhase::Done, "{status:?}");
                done_count += u32::from(status.phase == PurgePhase::Done);
            }
            // The record of a killed node stays in the store.
            job_store.0.set_outage(is_killed);
            job.node.stop().await;
            if done_count > 50 {
                break;
            }
            assert!(Instant::now() < deadline, "the purge does not end, is_killed={is_killed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn purge_stays_done_while_a_slow_standalone_node_starts() {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..10).await;
    node.delete_rows(7..8).await;
    node.node.purge_table(TABLE, WAIT).await.unwrap();
    let job_store = node.store.create_handle();
    job_store.0.set_fault_hook(|request| {
        let create_delay = || Fault::PauseBefore(Box::pin(sleep(Duration::from_secs(2))));
        request.path.contains("/log/").then(create_delay)
    });
    let check_status = async {
        for _ in 0..60 {
            sleep(Duration::from_millis(500)).await;
            let status = node.node.get_purge_status(TABLE).await.unwrap();
            assert_eq!(status.phase, PurgePhase::Done, "the purge is no longer done");
        }
    };
    tokio::join!(job_store.start_node_with(&[Role::Query], 10, true), check_status);
}

#[tokio::test(start_paused = true)]
async fn purge_is_done_on_a_standalone_node_beside_a_cluster_without_an_index_node() {
    for role in [Role::Query, Role::Ingest] {
        let store = TestStore::new();
        let node = store.start_node_with(&Role::ALL, 2, true).await;
        node.create_table(TABLE).await;
        node.append_rows(0..10).await;
        node.delete_rows(7..8).await;
        node.node.purge_table(TABLE, WAIT).await.unwrap();
        let _member = store.start_node(&[role], 3).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(node.node.get_purge_status(TABLE).await.unwrap().phase, PurgePhase::Done);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_lists_the_registered_file_of_a_concurrent_compaction() {
    let node = TestNode::start(&[Role::Ingest]).await;
    node.write_export("exports/compacted.parquet", 0..10).await;
    node.append_rows(0..10).await;
    node.delete_rows(7..8).await;
    let head = node.node.get_catalog().open_table(TABLE).await.unwrap().get_cached_head().unwrap();
    let files = purge_during_compaction(&node, &head.get_file(0).await.unwrap().path, false).await;
    assert_eq!(files, [("exports/compacted.parquet".into(), 1)]);
}

#[tokio::test(start_paused = true)]
async fn purge_lists_the_concurrent_compaction_of_a_registered_file() {
    for is_deferred in [false, true] {
        let node = TestNode::start(&[Role::Ingest]).await;
        let paths = ["exports/input.parquet", "exports/compacted.parquet"];
        for path in paths {
            node.write_export(path, 0..10).await;
        }
        node.change_files(&paths[..1], &[]).await;
        node.append_rows(10..20).await;
        node.delete_rows(9..11).await;
        let files = purge_during_compaction(&node, paths[0], is_deferred).await;
        assert_eq!(files, paths.map(|it| (it.to_owned(), 1)), "is_deferred {is_deferred}");
    }
}

/// Replaces `old_path` while the purge reads its data files. Returns its `registered_files`.
async fn purge_during_compaction(
    node: &TestNode,
    old_path: &str,
    is_deferred: bool,
) -> Vec<(String, u64)> {
    let purger = node.store.create_handle().start_node_with(&[Role::Ingest], 3, true).await;
    let (resume, resumption) = futures::channel::oneshot::channel::<()>();
    let resumption = resumption.map(drop).shared();
    purger.store.0.set_fault_hook(move |request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(resumption.clone().boxed()))
    });
    let compact = async {
        sleep(Duration::from_secs(1)).await;
        let change =
            FileChange::from_paths(vec!["exports/compacted.parquet".into()], vec![old_path.into()]);
        let options = WriteOptions { is_deferred, ..WriteOptions::default() };
        node.node.change_files(TABLE, change, options).await.unwrap();
        drop(resume);
    };
    let (response, ()) =
        tokio::join!(purger.node.purge_table(TABLE, PurgeRequest::default()), compact);
    let files = response.unwrap().registered_files;
    files.into_iter().map(|it| (it.path, it.deleted_row_count)).collect()
}
