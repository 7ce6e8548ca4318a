//! The store requests and the memory of tables that do not change.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use vlake_catalog::{CatalogOptions, Operation, TableSettings};
use vlake_cluster::Role;
use vlake_storage::RequestKind;

use crate::harness::*;

const SECOND: Duration = Duration::from_secs(1);
const KINDS: [RequestKind; 6] = {
    use RequestKind::*;
    [Get, Head, List, Put, PutIfAbsent, Delete]
};

fn count_requests(nodes: &[Node]) -> u64 {
    let count = |node: &Node| KINDS.map(|kind| node.store.get_totals(kind).request_count);
    nodes.iter().flat_map(count).sum()
}

/// Does what the background tasks of a node with all roles do.
async fn follow_all_tables(node: Node) {
    let follow = async {
        let mut heads = Vec::new();
        loop {
            let names = node.catalog.list_known_tables().await.unwrap();
            let tables = join_all(names.iter().map(|name| node.catalog.open_table(name))).await;
            heads.splice(.., tables.into_iter().flatten().map(|table| table.watch_head()));
            sleep(5 * SECOND).await;
        }
    };
    futures::join!(follow, node.catalog.run_garbage_collection());
}

#[tokio::test(start_paused = true)]
async fn idle_table_costs_under_a_tenth_of_a_request_a_second_and_still_expires_in_time() {
    const TABLE_COUNT: u64 = 10;
    for retention in [60 * SECOND, 1800 * SECOND, 86_400 * SECOND] {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), retention).await;
        let nodes = join_all((0..3).map(|_| fixture.start_member(&Role::ALL))).await;
        let spawn = |node: &Node| node.environment.spawn_scoped(follow_all_tables(node.clone()));
        let _tasks: Vec<_> = nodes.iter().map(spawn).collect();
        for name in (1..TABLE_COUNT).map(|index| format!("table-{index}")) {
            let table =
                nodes[0].catalog.create_table(&name, create_settings(retention), None).await;
            let table = table.unwrap();
            for _ in 0..20 {
                let head = table.get_cached_head().unwrap();
                table.commit(&head, Operation::RequestRebuild).await.unwrap();
            }
        }
        sleep(100 * SECOND).await;
        let request_count = count_requests(&nodes);
        sleep(3000 * SECOND).await;
        let request_count = count_requests(&nodes) - request_count;
        assert!(10 * request_count < 3000 * TABLE_COUNT, "{request_count} requests");

        if retention < 3000 * SECOND {
            let snapshot = nodes[1].delete(&[1]).await.snapshot;
            sleep(retention + retention / 10 + 8 * SECOND).await;
            assert_eq!(nodes[1].get_head().await.get_oldest_snapshot(), snapshot);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_peer_learns_of_a_new_table_and_of_an_entry_whose_announcement_was_lost() {
    let fixture = Fixture::new().await;
    let writer = fixture.start_member(&[Role::Ingest]).await;
    let watcher = fixture.start_member(&[Role::Index]).await;
    let mut heads = watcher.table.watch_head();
    sleep(10 * SECOND).await;
    assert_eq!(watcher.catalog.list_known_tables().await.unwrap(), [TABLE]);
    let request_count = count_requests(std::slice::from_ref(&watcher));

    writer.catalog.create_table("new", TableSettings::new(4), None).await.unwrap();
    sleep(SECOND / 50).await;
    assert_eq!(watcher.catalog.list_known_tables().await.unwrap(), [TABLE, "new"]);

    // Too short for the failure detector.
    fixture.network.set_link_hook(|_, _| None);
    writer.delete(&[1]).await;
    sleep(SECOND / 100).await;
    fixture.network.set_link_hook(|_, _| Some(Duration::ZERO));
    timeout(2 * SECOND, heads.changed()).await.unwrap().unwrap();
    assert_eq!(count_requests(std::slice::from_ref(&watcher)), request_count);
}

#[tokio::test(start_paused = true)]
async fn recent_snapshots_are_released_only_if_they_exceed_the_tables_share() {
    for (cache_size_bytes, is_kept) in [(256 << 20, true), (64 << 10, false)] {
        let options = CatalogOptions { cache_size_bytes, ..CatalogOptions::default() };
        let node = Fixture::with_options(0, options, RETENTION).await.start_node().await;
        let _heads = node.table.watch_head();
        for _ in 0..20 {
            node.delete(&[1]).await;
        }
        for (delay, is_expected_in_memory) in [(2 * SECOND, true), (10 * SECOND, is_kept)] {
            sleep(delay + SECOND / 10).await;
            let request_count = count_requests(std::slice::from_ref(&node));
            node.table.get_snapshot(18).await.unwrap();
            let is_in_memory = count_requests(std::slice::from_ref(&node)) == request_count;
            assert_eq!(is_in_memory, is_expected_in_memory);
        }
    }
}
