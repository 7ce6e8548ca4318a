//! Generation swaps and failures on nodes that have the memory for 1.3 generations.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vlake_cluster::Role;
use vlake_node::NodeOptions;
use vlake_storage::{DiskCache, Fault, Request};

use crate::harness::{TestCluster, TestNode};

const TWO_ZONES: [Option<&str>; 4] = [Some("a"), Some("a"), Some("b"), Some("b")];

struct SwapCluster {
    cluster: TestCluster,
    indexer: TestNode,
    nodes: Vec<TestNode>,
    max_index_bytes: u64,
    _directory: tempfile::TempDir,
}

impl SwapCluster {
    /// Starts a query node for each of `zones`, with the memory for two models and 1.3 times its share of the
    /// sections that searches scan: without a disk cache, those include the refine sections.
    async fn start(zones: &[Option<&str>], has_disk: bool) -> Self {
        let (mut cluster, indexer) = TestCluster::create_indexed().await;
        cluster.rebuild_index().await;
        let large_node = cluster.start_node("large", Role::Query, |_| {}).await;
        let usage = large_node.node.get_query_engine().get_memory_usage();
        large_node.node.stop().await;
        let head = cluster.get_head().await;
        let bases = head.get_generation().unwrap().bases.iter();
        let directory_bytes: u64 = bases.map(|base| 4 * base.object.directory_size_bytes).sum();
        let copy_bytes = usage.scan_bytes + u64::from(!has_disk) * usage.refine_bytes;
        let zone_size = zones.iter().filter(|zone| zone.is_some() && **zone == zones[0]).count();
        let share_bytes = copy_bytes / zone_size.max(1) as u64;
        let routing_bytes = usage.routing_bytes + directory_bytes;
        // The section cache takes a twelfth.
        let max_index_bytes = (share_bytes * 13 / 10 + 2 * routing_bytes) * 12 / 11;

        let (directory, mut nodes) = (tempfile::tempdir().unwrap(), Vec::new());
        for (index, zone) in zones.iter().enumerate() {
            let address = format!("query-{index}");
            let open_disk = || DiskCache::open(&directory.path().join(&address), 1 << 30).unwrap();
            let configure = |options: &mut NodeOptions| {
                options.cluster.zone = zone.map(Into::into);
                options.disk_cache = has_disk.then(open_disk);
                options.query.max_index_bytes = max_index_bytes as usize;
            };
            nodes.push(cluster.start_node(&address, Role::Query, configure).await);
        }
        sleep(Duration::from_secs(10)).await;
        for node in &nodes {
            // Loads overlap with searches.
            node.store.set_fault_hook(|request| {
                let pause = || Fault::Hold(sleep(Duration::from_millis(300)).boxed());
                request.path.ends_with(".base").then(pause)
            });
        }
        Self { cluster, indexer, nodes, max_index_bytes, _directory: directory }
    }

    /// Searches through all query nodes, checks the answers and the memory, and returns the number of store reads.
    async fn check_searches(&self) -> u64 {
        let mut read_count = 0;
        for node in &self.nodes {
            let mut results = Vec::new();
            for query in &self.cluster.queries {
                let response = node.search(query).await;
                read_count += response.stats.storage_read_count;
                results.push(response.results);
            }
            let recall = self.cluster.compute_recall(&results);
            assert!(recall >= 0.95, "recall is {recall}");
            let usage = node.node.get_query_engine().get_memory_usage();
            assert!(usage.get_total_bytes() <= self.max_index_bytes, "{usage:?}");
        }
        read_count
    }

    /// Searches until `is_done` holds, and returns the number of store reads.
    async fn search_until(&self, is_done: impl AsyncFn() -> bool) -> u64 {
        let mut read_count = 0;
        for _ in 0..300 {
            read_count += self.check_searches().await;
            if is_done().await {
                return read_count;
            }
            sleep(Duration::from_millis(200)).await;
        }
        panic!("the swap has made no progress");
    }

    /// Searches from the request of a rebuild until 5 s after its commit. The nodes at `lost_indexes` are cut
    /// off while that commit is held. Returns the number of the searches' store reads.
    async fn swap_generation(&mut self, lost_indexes: &[usize]) -> u64 {
        let [commit_start, commit_release] = [(); 2].map(|()| CancellationToken::new());
        let (start, release) = (commit_start.clone(), commit_release.clone());
        let hold_commit = move |request: Request<'_>| {
            let content = String::from_utf8_lossy(request.content?);
            (request.path.contains("/log/") && content.contains(".model")).then(|| {
                start.cancel();
                Fault::Hold(release.clone().cancelled_owned().boxed())
            })
        };
        self.indexer.store.set_fault_hook(hold_commit.clone());
        self.cluster.writer.store.set_fault_hook(hold_commit);
        let get_number =
            async |cluster: &TestCluster| cluster.get_head().await.get_generation().unwrap().number;
        let old_number = get_number(&self.cluster).await;
        self.cluster.writer.node.request_rebuild(crate::harness::TABLE, None).await.unwrap();
        let mut read_count = self.search_until(async || commit_start.is_cancelled()).await;

        let lost: Arc<[_]> = lost_indexes.iter().map(|index| format!("query-{index}")).collect();
        self.cluster.network.set_link_hook(move |source, destination| {
            let is_lost = lost.iter().any(|address| address == source || address == destination);
            (!is_lost).then_some(Duration::ZERO)
        });
        lost_indexes.iter().rev().for_each(|&index| drop(self.nodes.remove(index)));
        read_count += self.check_searches().await;
        commit_release.cancel();
        read_count +=
            self.search_until(async || get_number(&self.cluster).await > old_number).await;
        let ends_at = tokio::time::Instant::now() + Duration::from_secs(5);
        read_count + self.search_until(async || tokio::time::Instant::now() >= ends_at).await
    }
}

#[tokio::test(start_paused = true)]
async fn two_replicas_keep_both_generations_in_memory() {
    for zones in [&TWO_ZONES[..], &[None, None]] {
        let mut cluster = SwapCluster::start(zones, false).await;
        assert_eq!(cluster.swap_generation(&[]).await, 0, "zones {zones:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_swaps_through_its_disk_cache() {
    for zones in [&TWO_ZONES[..2], &[None]] {
        let mut cluster = SwapCluster::start(zones, true).await;
        assert_eq!(cluster.swap_generation(&[]).await, 0, "zones {zones:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn swap_survives_the_loss_of_a_node_or_a_zone() {
    for lost_indexes in [&[3][..], &[2, 3]] {
        let mut cluster = SwapCluster::start(&TWO_ZONES, true).await;
        assert_eq!(cluster.swap_generation(lost_indexes).await, 0, "lost {lost_indexes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_of_a_dead_nodes_shards_evicts_no_shard_that_is_served() {
    for (dead_index, successor_index) in [(0, 1), (1, 0)] {
        let swap = SwapCluster::start(&TWO_ZONES, true).await;
        let successor = &swap.nodes[successor_index];
        let get_scan_bytes = || successor.node.get_query_engine().get_memory_usage().scan_bytes;
        let initial_bytes = get_scan_bytes();
        let dead_address = format!("query-{dead_index}");
        swap.cluster.network.set_link_hook(move |source, destination| {
            (source != dead_address && destination != dead_address).then_some(Duration::ZERO)
        });
        for _ in 0..3000 {
            sleep(Duration::from_millis(20)).await;
            assert!(get_scan_bytes() >= initial_bytes, "{} < {initial_bytes}", get_scan_bytes());
        }
        // The successor alone has all shards.
        swap.cluster.network.set_link_hook(|_, _| None);
        assert_eq!(swap.cluster.count_reads(successor).await, 0);
    }
}

/// Without a disk cache, each section that enters the memory is read from the store.
#[tokio::test(start_paused = true)]
async fn single_node_divides_its_memory_equally_and_recovers_if_no_commit_follows() {
    let mut swap = SwapCluster::start(&[None], false).await;
    let next_generation = swap.cluster.get_head().await.get_generation().unwrap().clone();
    swap.nodes[0].store.clear_fault_hook();
    let head = swap.cluster.rebuild_index().await;
    swap.indexer.node.stop().await;
    sleep(Duration::from_secs(10)).await;
    let loaded_paths = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
    let (node, engine) = (&mut swap.nodes[0], swap.cluster.writer.node.get_query_engine());
    engine.warm_generation(&head, &next_generation).await;
    let paths = loaded_paths.clone();
    node.store.set_fault_hook(move |request| {
        paths.lock().extend(request.path.ends_with(".base").then(|| request.path.to_owned()));
        None
    });
    engine.prepare_swap(&head, &next_generation).await;
    let loaded_share = loaded_paths.lock().len() as f64 / next_generation.bases.len() as f64;
    assert!((0.3..0.7).contains(&loaded_share), "{loaded_share}");
    assert!(swap.check_searches().await > 0);

    sleep(Duration::from_secs(310)).await;
    assert_eq!(swap.check_searches().await, 0);
}
