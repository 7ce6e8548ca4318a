//! A table with so many shards that its zones place them in groups.

use std::time::Duration;

use tokio::time::sleep;
use vlake_cluster::{Partition, Role};
use vlake_node::NodeOptions;

use crate::harness::{TestCluster, measure_index_bytes};

const ROW_COUNT: usize = 8000;
const SHARD_COUNT: usize = 144;
const ZONE_NODE_COUNT: usize = 5;

#[tokio::test(start_paused = true)]
async fn grouped_shards_give_the_same_answers_also_after_an_owner_has_failed() {
    let mut cluster = TestCluster::create_empty(3600).await;
    cluster.append_rows(0..ROW_COUNT).await;
    let configure_build = |options: &mut NodeOptions| {
        let build = &mut options.indexer.build;
        (build.index.cluster_row_count, build.min_shard_row_count) = (8, 8);
        build.preferred_task_count = SHARD_COUNT as u64;
    };
    let indexer = cluster.start_node("indexer", Role::Index, configure_build).await;
    let head = cluster.wait_until_covered().await;
    indexer.node.stop().await;
    assert_eq!(head.get_generation().unwrap().bases.len(), SHARD_COUNT);
    let expected = cluster.search_all(&cluster.writer).await;
    assert!(cluster.compute_recall(&expected) >= 0.95);

    let mut nodes = Vec::new();
    for index in 0..2 * ZONE_NODE_COUNT {
        let zone = ["a", "b"][index / ZONE_NODE_COUNT];
        let configure = |options: &mut NodeOptions| {
            options.cluster.zone = Some(zone.into());
            options.query.memory_bytes = 3 * measure_index_bytes(&head) as usize;
        };
        nodes.push(cluster.start_node(&format!("{zone}-{index}"), Role::Query, configure).await);
    }
    let set_zone = |options: &mut NodeOptions| options.cluster.zone = Some("a".into());
    let coordinator = cluster.start_node("coordinator", Role::Ingest, set_zone).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.search_all(&coordinator).await, expected);

    let paused = Partition { blocks_incoming: true, blocks_outgoing: true };
    nodes[0].node.get_cluster().set_partition(paused);
    // The other zone serves the node's groups, before and after they have moved inside its zone.
    for _ in 0..2 {
        assert_eq!(cluster.count_reads(&coordinator).await, 0);
        assert_eq!(cluster.search_all(&coordinator).await, expected);
        sleep(Duration::from_secs(15)).await;
    }
}
