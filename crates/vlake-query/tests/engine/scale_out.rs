//! A node with an empty disk cache joins a cluster that serves a table.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use vlake_api::SearchRequest;
use vlake_cluster::{MemberState, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{DiskCache, Fault, InstrumentedStore};

use crate::harness::{K, TABLE, TestCluster, TestNode, create_options, measure_index_bytes};

/// The memory holds the scan sections of the whole index, and too few of its refine sections for a shard.
fn configure_node(options: &mut NodeOptions, directory: &Path, index_bytes: u64) {
    options.cluster.zone = Some("zone".into());
    options.disk_cache = Some(DiskCache::open(&directory.join(&options.address), 1 << 30).unwrap());
    options.query.max_index_bytes = index_bytes as usize / 4;
}

/// Returns the cluster, its old node, and a new one that is ready, whose further reads of base runs wait for the token.
async fn join_node(directory: &Path) -> (TestCluster, TestNode, TestNode, CancellationToken) {
    let mut cluster = TestCluster::create_mixed().await;
    let index_bytes = measure_index_bytes(&cluster.get_head().await);
    let configure = |options: &mut NodeOptions| configure_node(options, directory, index_bytes);
    let old_node = cluster.start_node("old", Role::Query, configure).await;

    let (environment, mut options) =
        (Environment::for_test(77), create_options("new", Role::Query));
    configure(&mut options);
    let store = Arc::new(InstrumentedStore::new(cluster.store.clone(), environment.clone()));
    let transport = cluster.network.create_transport(&environment, "new");
    store.set_fault_hook(|request| {
        request
            .path
            .ends_with(".base")
            .then(|| Fault::Hold(sleep(Duration::from_millis(500)).boxed()))
    });
    let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
    let membership = node.get_cluster().clone();
    let is_ready =
        move || membership.get_view().find_member("new").unwrap().state == MemberState::Ready;
    let (release, hook_is_ready) = (CancellationToken::new(), is_ready.clone());
    let hook_release = release.clone();
    store.set_fault_hook(move |request| {
        let (is_ready, release) = (hook_is_ready.clone(), hook_release.clone());
        let hold = async move {
            sleep(Duration::from_millis(500)).await;
            if is_ready() {
                release.cancelled().await;
            }
        };
        request.path.ends_with(".base").then(|| Fault::Hold(hold.boxed()))
    });
    while !is_ready() {
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_secs(5)).await;
    (cluster, old_node, TestNode { node, store }, release)
}

fn count_files(directory: &Path) -> (usize, u64) {
    let subdirectory = std::fs::read_dir(directory).unwrap().next().unwrap().unwrap().path();
    let sizes: Vec<_> = std::fs::read_dir(subdirectory)
        .unwrap()
        .map(|it| it.unwrap().metadata().unwrap().len())
        .collect();
    (sizes.len(), sizes.iter().sum())
}

#[tokio::test(start_paused = true)]
async fn new_node_serves_its_share_before_it_has_the_refine_sections() {
    let directory = tempfile::tempdir().unwrap();
    let (cluster, old_node, new_node, release) = join_node(directory.path()).await;
    let (_, ready_bytes) = count_files(&directory.path().join("new"));
    assert!(new_node.node.get_query_engine().get_memory_usage().scan_bytes > 0);
    assert_eq!(cluster.count_reads(&new_node).await + cluster.count_reads(&old_node).await, 0);
    let results = cluster.search_all(&new_node).await;
    assert!(cluster.compute_recall(&results) >= 0.95);
    let request = json!({"vector": cluster.queries[0], "k": 50 * K, "filter": "id >= 0"});
    let request: SearchRequest = serde_json::from_value(request).unwrap();
    let many_results = old_node
        .node
        .search(TABLE, SearchRequest { filter: None, ..request.clone() })
        .await
        .unwrap()
        .results;

    release.cancel();
    new_node.node.get_query_engine().wait_until_warm().await;
    let (_, final_bytes) = count_files(&directory.path().join("new"));
    assert!(2 * ready_bytes < final_bytes, "{ready_bytes} of {final_bytes} bytes");
    assert_eq!(cluster.search_all(&new_node).await, results);
    assert_eq!(old_node.node.search(TABLE, request).await.unwrap().results, many_results);
    // The new node no longer needs the old one's disk.
    std::fs::remove_dir_all(directory.path().join("old")).unwrap();
    old_node.node.get_query_engine().clear_caches(None).await;
    old_node.node.get_query_engine().wait_until_warm().await;
    assert_eq!(cluster.count_reads(&new_node).await, 0);
}

#[tokio::test(start_paused = true)]
async fn new_node_reads_the_store_if_the_earlier_owner_is_lost() {
    let directory = tempfile::tempdir().unwrap();
    let (cluster, old_node, new_node, _release) = join_node(directory.path()).await;
    let results = cluster.search_all(&old_node).await;
    // The reads that are held stay so.
    new_node.store.clear_fault_hook();
    cluster.network.set_link_hook(|source, destination| {
        (source != "old" && destination != "old").then_some(Duration::ZERO)
    });
    assert_eq!(cluster.search_all(&new_node).await, results);
}

#[tokio::test(start_paused = true)]
async fn new_node_is_ready_while_it_loads_the_next_generation() {
    let (cluster, _indexer) = TestCluster::create_indexed().await;
    let current_bases = cluster.get_head().await.get_generation().unwrap().bases.clone();
    let environment = Environment::for_test(77);
    let store = Arc::new(InstrumentedStore::new(cluster.store.clone(), environment.clone()));
    let transport = cluster.network.create_transport(&environment, "new");
    // The current shards arrive after the first read of a pending one, and the pending ones never.
    let pending_read = CancellationToken::new();
    let hook_pending_read = pending_read.clone();
    store.set_fault_hook(move |request| {
        if current_bases.iter().any(|base| *base.object.path == *request.path) {
            return Some(Fault::Hold(hook_pending_read.clone().cancelled_owned().boxed()));
        }
        request.path.ends_with(".base").then(|| {
            hook_pending_read.cancel();
            Fault::Hold(std::future::pending().boxed())
        })
    });
    let options = create_options("new", Role::Query);
    let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
    cluster.writer.node.request_rebuild(TABLE, None).await.unwrap();
    timeout(Duration::from_secs(60), pending_read.cancelled()).await.unwrap();
    timeout(Duration::from_secs(5), node.wait_until_ready()).await.unwrap();
    assert_eq!(cluster.count_reads(&TestNode { node, store }).await, 0);
}

#[tokio::test(start_paused = true)]
async fn disk_cache_has_two_files_for_each_read_of_a_base_run() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let (directory, head) = (tempfile::tempdir().unwrap(), cluster.get_head().await);
    let configure = |options: &mut NodeOptions| {
        configure_node(options, directory.path(), measure_index_bytes(&head));
        options.query.read_size_bytes = 8 << 20;
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    assert_eq!(cluster.count_reads(&node).await, 0);
    // A shard is one read here. A third file may hold its column of ids.
    let (file_count, _) = count_files(&directory.path().join("query"));
    assert!(file_count <= 3 * head.get_generation().unwrap().bases.len(), "{file_count}");
}
