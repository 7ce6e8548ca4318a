//! A purge is done only when no running node caches its rows, and then stays done.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{PurgePhase, PurgeRequest, PurgeStatus, SearchRequest};
use vlake_cluster::Role;
use vlake_core::{Compute, Environment, ErrorKind, Host, RowId};
use vlake_node::NodeOptions;
use vlake_storage::{CacheKey, DiskCache, Fault};

use crate::support::*;

const LEASE_DURATION: Duration = Duration::from_secs(3600);
const READER: &str = "node-3:1";

async fn start_indexed_node() -> TestNode {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..200).await;
    node.rebuild_index().await;
    node
}

/// Its store has its own faults.
async fn start_reader(node: &TestNode, seed: u64, is_standalone: bool) -> TestNode {
    let options = create_options(READER, &[Role::Query]);
    let options = NodeOptions { is_standalone, cache_lease_duration: LEASE_DURATION, ..options };
    let reader = node.store.create_handle().start_node_with_options(options, seed).await;
    assert_nearest_row(&reader, 7).await;
    assert!(is_caching(&reader));
    reader
}

async fn assert_nearest_row(node: &TestNode, id: i64) {
    let response = node.node.search(TABLE, SearchRequest::new(create_vector(id), 1)).await;
    assert_eq!(response.unwrap().results[0].id, RowId::Int64(id));
}

fn is_caching(node: &TestNode) -> bool {
    node.node.get_query_engine().get_memory_usage() != Default::default()
}

async fn get_purge_status(node: &TestNode) -> PurgeStatus {
    node.node.get_purge_status(TABLE).await.unwrap()
}

/// Returns the status after the time in which a purge ends if it waits for no node.
async fn purge_row(node: &TestNode) -> PurgeStatus {
    node.delete_rows(9..10).await;
    node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
    sleep(3 * RETENTION).await;
    get_purge_status(node).await
}

#[tokio::test(start_paused = true)]
async fn node_that_is_cut_off_clears_its_caches_before_the_purge_is_done() {
    for is_standalone in [false, true] {
        let node = start_indexed_node().await;
        let reader = start_reader(&node, 3, is_standalone).await;
        sleep(Duration::from_secs(1)).await;
        reader.store.0.set_outage(true);
        let outage_start = Instant::now();
        let mut status = purge_row(&node).await;
        assert!(is_caching(&reader), "a short outage has cleared the caches");
        while is_caching(&reader) {
            assert_eq!(status.phase, PurgePhase::Caches);
            assert_eq!(status.waiting_nodes, [READER]);
            sleep(Duration::from_secs(20)).await;
            status = get_purge_status(&node).await;
        }
        assert_eq!(status.phase, PurgePhase::Caches);
        sleep(LEASE_DURATION + Duration::from_secs(10) - outage_start.elapsed()).await;
        assert_eq!(get_purge_status(&node).await.phase, PurgePhase::Done);

        reader.store.0.set_outage(false);
        for _ in 0..20 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(get_purge_status(&node).await.phase, PurgePhase::Done);
        }
        assert_nearest_row(&reader, 7).await;
        reader.node.stop().await;
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_without_a_lease_caches_only_while_it_can_read_the_log() {
    let node = start_indexed_node().await;
    let reader = start_reader(&node, 3, true).await;
    let fail_lease = |path: &str| path.contains("/leases/").then_some(Fault::Fail);
    reader.store.0.set_fault_hook(move |request| fail_lease(request.path));
    sleep(LEASE_DURATION).await;
    assert_nearest_row(&reader, 7).await;
    for _ in 0..10 {
        sleep(Duration::from_secs(1)).await;
        assert!(is_caching(&reader));
    }
    reader.store.0.set_outage(true);
    sleep(Duration::from_secs(10)).await;
    assert!(!is_caching(&reader));
}

#[tokio::test(start_paused = true)]
async fn node_without_a_lease_has_read_of_a_purge_before_it_is_done() {
    let node = start_indexed_node().await;
    let reader = start_reader(&node, 3, true).await;
    let fail_lease = |path: &str| path.contains("/leases/").then_some(Fault::Fail);
    reader.store.0.set_fault_hook(move |request| fail_lease(request.path));
    sleep(2 * LEASE_DURATION).await;
    let table = reader.node.get_catalog().open_table(TABLE).await.unwrap();
    for id in 10..15 {
        assert_nearest_row(&reader, 7).await;
        node.delete_rows(id..id + 1).await;
        let response = node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
        while get_purge_status(&node).await.phase != PurgePhase::Done {
            sleep(Duration::from_millis(20)).await;
        }
        let purge = table.get_cached_head().unwrap().get_collected_purge();
        assert_eq!(purge.map(|it| it.snapshot), Some(response.snapshot));
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_a_disk_cache_acknowledges_a_purge_beside_an_unreadable_table() {
    let (node, directory) = (start_indexed_node().await, tempfile::tempdir().unwrap());
    let request = json!({"name": "unreadable", "dimension": 2});
    node.node.create_table(serde_json::from_value(request).unwrap(), None).await.unwrap();
    let store = node.store.create_handle();
    let fail_table = |path: &str| path.starts_with("unreadable/").then_some(Fault::Fail);
    store.0.set_fault_hook(move |request| fail_table(request.path));
    let disk_cache = Some(DiskCache::open(directory.path(), 1 << 20).unwrap());
    let options = NodeOptions { disk_cache, ..create_options(READER, &[Role::Query]) };
    let _reader = store.start_node_with_options(options, 3).await;
    assert_eq!(purge_row(&node).await.phase, PurgePhase::Done);
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_wait_for_a_node_that_has_shut_down() {
    for is_standalone in [false, true] {
        let node = start_indexed_node().await;
        let reader = start_reader(&node, 3, is_standalone).await;
        reader.node.drain(Duration::from_secs(1)).await;
        reader.node.stop().await;
        assert_eq!(purge_row(&node).await.phase, PurgePhase::Done);
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_a_disconnected_member_whose_address_another_member_has_taken() {
    let node = start_indexed_node().await;
    let reader = start_reader(&node, 3, false).await;
    sleep(Duration::from_secs(1)).await;
    reader.store.0.set_outage(true);
    let _successor = start_reader(&node, 4, false).await;
    let status = purge_row(&node).await;
    assert!(is_caching(&reader));
    assert_eq!((status.phase, status.waiting_nodes.len()), (PurgePhase::Caches, 1));
    node.node.release_node(&status.waiting_nodes[0]).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(get_purge_status(&node).await.phase, PurgePhase::Done);
}

#[derive(Default)]
struct SuspendableHost(Mutex<Duration>);

impl Host for SuspendableHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        Environment::for_test(0).spawn(task);
    }

    fn get_unix_time(&self) -> Duration {
        Environment::for_test(0).get_unix_time()
    }

    fn get_suspended_duration(&self) -> Duration {
        *self.0.lock()
    }
}

#[tokio::test(start_paused = true)]
async fn node_clears_its_caches_after_a_suspension_that_outlasts_its_lease() {
    let (node, host) = (start_indexed_node().await, Arc::new(SuspendableHost::default()));
    let options = create_options(READER, &[Role::Query]);
    let options = NodeOptions { cache_lease_duration: LEASE_DURATION, ..options };
    let environment = Environment::new(host.clone(), 3, Compute::inline());
    let reader = node.store.create_handle().start_node_in_environment(options, environment).await;
    assert_nearest_row(&reader, 7).await;
    sleep(Duration::from_secs(1)).await;
    reader.store.0.set_outage(true);
    for (suspended_duration, is_expected) in [(LEASE_DURATION / 2, true), (LEASE_DURATION, false)] {
        *host.0.lock() = suspended_duration;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(is_caching(&reader), is_expected);
    }
}

#[tokio::test(start_paused = true)]
async fn operator_releases_each_of_two_standalone_nodes_with_one_address() {
    let node = start_indexed_node().await;
    let readers = [start_reader(&node, 3, true).await, start_reader(&node, 4, true).await];
    sleep(Duration::from_secs(1)).await;
    readers.iter().for_each(|reader| reader.store.0.set_outage(true));
    let names = purge_row(&node).await.waiting_nodes;
    assert_eq!(names.len(), 2);
    for name in [READER, "node-2:1", "", "../secret"] {
        let error = node.node.release_node(name).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{name}");
    }
    for name in names {
        sleep(Duration::from_secs(10)).await;
        assert_eq!(get_purge_status(&node).await.phase, PurgePhase::Caches);
        node.node.release_node(&name).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(get_purge_status(&node).await.phase, PurgePhase::Done);
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_a_damaged_lease() {
    let node = start_indexed_node().await;
    let reader = start_reader(&node, 3, true).await;
    sleep(Duration::from_secs(1)).await;
    reader.store.0.set_outage(true);
    node.store.flip_bit(&node.store.list_paths(&format!("leases/{READER}")).await[0]).await;
    assert_eq!(purge_row(&node).await.waiting_nodes, [READER]);
}

#[tokio::test(start_paused = true)]
async fn node_is_ready_only_without_the_unused_objects_of_an_earlier_disk_cache() {
    let (node, key) = (start_indexed_node().await, CacheKey::new(1, "purged.base", 0));
    for role in Role::ALL {
        let directory = tempfile::tempdir().unwrap();
        let open_cache = |path: &Path| DiskCache::open(path, 1 << 20).unwrap();
        assert!(open_cache(directory.path()).write_value(&key, b"an index entry"));
        let (disk_cache, store) = (open_cache(directory.path()), node.store.create_handle());
        // The node never knows all tables.
        store
            .0
            .set_fault_hook(|request| request.path.starts_with("scratch/").then_some(Fault::Fail));
        let options = create_options(READER, &[role]);
        let options = NodeOptions { disk_cache: Some(disk_cache.clone()), ..options };
        let reader = store.start_node_with_options(options, 3).await;
        timeout(LEASE_DURATION, reader.node.wait_until_ready()).await.unwrap();
        assert!(!disk_cache.contains(&key), "{role:?}");
        reader.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn standalone_node_resumes_its_index_work_after_a_cluster_and_after_a_lost_lease() {
    let node = TestStore::new().start_node_with(&Role::ALL, 2, true).await;
    node.create_table(TABLE).await;
    node.append_rows(0..200).await;
    let member = node.store.start_node(&[Role::Ingest], 3).await;
    sleep(Duration::from_secs(30)).await;
    member.node.stop().await;
    timeout(RETENTION, node.rebuild_index()).await.unwrap();
    node.store.0.set_outage(true);
    sleep(RETENTION).await;
    node.store.0.set_outage(false);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(purge_row(&node).await.phase, PurgePhase::Done);
}
