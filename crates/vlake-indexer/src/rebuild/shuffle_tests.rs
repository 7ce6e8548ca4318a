//! The store reads of a build's shuffles at sizes that no test can run, from the plan and the nodes' pools.

use std::sync::Arc;

use vlake_catalog::{Build, RunObject, TableSettings};
use vlake_core::{Environment, Priority};
use vlake_storage::MemoryStore;

use super::cell_map::CellMapLimits;
use super::plan::{PARAMETERS_FORMAT, Parameters, Plan, estimate_held_size_bytes};
use super::spill_merge::{Partition, measure_shard_memory, plan_pass};
use crate::IndexerOptions;
use crate::resources::ResourcePool;
use crate::task_memory::READS_PER_SOURCE;

const MIB: usize = 1 << 20;
const GIB: usize = 1 << 30;

#[derive(Debug)]
struct Cluster {
    node_count: u64,
    thread_count: usize,
    /// Of each node's indexer.
    memory_bytes: usize,
}

#[derive(Debug)]
struct Reads {
    /// Of all rounds.
    branch_count: usize,
    finish_count: usize,
    /// The mean.
    finish_size_bytes: usize,
}

/// Also checks that the build has no merge pass, reads no directory, and trains on its whole sample.
fn count_reads(row_count: u64, dimension: usize, cluster: &Cluster) -> Reads {
    let options = IndexerOptions::default();
    let (environment, store) = (Environment::for_system(cluster.thread_count), MemoryStore::new());
    let capacity_bytes = cluster.memory_bytes / 8 * 7;
    let pool =
        ResourcePool::new(environment, Arc::new(store), Priority::Background, capacity_bytes);
    let (task_memory, cell_map_limits) =
        (pool.get_task_memory(), CellMapLimits::new(cluster.memory_bytes));
    let held_size_bytes =
        estimate_held_size_bytes(&options.build.index, cell_map_limits, row_count, dimension);
    let _held_memory = pool.hold_memory(held_size_bytes);
    let parameters = PARAMETERS_FORMAT.encode(&Parameters {
        seed: 0,
        task_memory,
        max_task_memory: pool.get_max_task_memory(),
        node_count: cluster.node_count,
        row_task_count: options.build.preferred_task_count,
        block_size_bytes: options.block_size_bytes,
        max_merge_size_bytes: options.max_merge_size_bytes,
        max_local_size_bytes: 0,
        cell_map_limits,
        options: options.build.clone(),
    });
    let build =
        Build { id: 1, generation: 1, file_id_end: 1, row_count, parameters, ..Build::default() };
    let plan = Plan::new(&build, &TableSettings::new(dimension)).unwrap();
    assert!(plan.shuffle.has_block_indexes && plan.root_row_count >= plan.min_root_row_count);

    // Routes would take a quarter of the spills' memory only at 64 dimensions in a small indexer.
    assert_eq!(plan.route_size_bytes > 0, dimension > 64 || cluster.memory_bytes > 4 * GIB);

    let task_row_count = plan.compute_task_row_count(row_count);
    let spill_count = row_count.div_ceil(task_row_count) as usize;
    let point_count = (task_row_count as f64 * plan.sample_rate) as usize;
    let partition_count =
        spill_count.div_ceil(plan.compute_partition_group_size(spill_count, point_count));
    let branch_size_bytes = plan.measure_points(spill_count * point_count / plan.branch_count);
    let mut sizes = vec![branch_size_bytes; plan.branch_count];
    sizes[0] *= 6;
    let (group_size, memory) = plan.plan_branch_tasks(&sizes);
    assert!(
        memory <= pool.get_max_task_memory() && (group_size >= 6 || memory <= task_memory),
        "{group_size} {memory:?}"
    );

    let shard_count =
        plan.compute_shard_count(plan.compute_cluster_count(spill_count * point_count));
    let size_bytes = task_row_count * (24 + 2 * dimension as u64);
    let spill = RunObject { path: "".into(), size_bytes, directory_size_bytes: 0 };
    let partitions =
        [Partition { shards: 0..shard_count, spills: vec![spill.into(); spill_count].into() }];
    assert!(plan_pass(&plan, &partitions).is_empty());
    let _held_indexes = pool.hold_memory(
        spill_count * 4 * (size_bytes as usize / plan.shuffle.block_size_bytes + 2 * shard_count),
    );
    let memory =
        measure_shard_memory(&partitions).clamp(pool.get_task_memory(), pool.get_max_task_memory());
    // A first read takes a source's whole memory, and each later one three quarters, in whole blocks.
    let round_down = |size_bytes: usize| size_bytes - size_bytes % plan.shuffle.block_size_bytes;
    let window_size_bytes = READS_PER_SOURCE * memory.get_read_size_bytes(spill_count);
    let part_size_bytes = size_bytes as usize / shard_count;
    let part_read_count = match part_size_bytes <= window_size_bytes {
        true => 1,
        false => {
            1 + (part_size_bytes - round_down(window_size_bytes))
                .div_ceil(round_down(window_size_bytes / 4 * 3))
        }
    };
    let reads = Reads {
        branch_count: (1 + options.build.refinement_round_count)
            * partition_count
            * plan.branch_count,
        finish_count: spill_count * shard_count * part_read_count,
        finish_size_bytes: part_size_bytes / part_read_count,
    };
    println!(
        "{row_count} x {dimension} on {cluster:?}: {spill_count} spills, {:?}, {memory:?}, {reads:?}",
        plan.shuffle
    );
    reads
}

#[test]
fn large_builds_have_no_merge_pass_and_make_few_reads() {
    let create_cluster =
        |node_count, thread_count, memory_bytes| Cluster { node_count, thread_count, memory_bytes };
    // The first has the indexers of nodes of 25 GiB with all roles, and the second those with only the index role.
    for (row_count, dimension, cluster, max_read_count, min_size_bytes) in [
        (4_000_000_000, 64, create_cluster(50, 8, 2500 * MIB), 7_000_000, 100 << 10),
        (4_000_000_000, 64, create_cluster(50, 8, 16 * GIB), 1_700_000, 640 << 10),
        (100_000_000, 768, create_cluster(8, 8, 2500 * MIB), 220_000, 800 << 10),
        (4_000_000_000, 768, create_cluster(8, 16, 40 * GIB), 3_800_000, 2 * MIB),
        (20_000_000_000, 768, create_cluster(8, 32, 160 * GIB), 35_000_000, MIB),
    ] {
        let reads = count_reads(row_count, dimension, &cluster);
        assert!(reads.branch_count + reads.finish_count <= max_read_count, "{reads:?}");
        assert!(reads.finish_size_bytes >= min_size_bytes, "{reads:?}");
    }
}

#[test]
fn cell_map_of_4_billion_rows_fits_in_a_small_indexer() {
    let options = IndexerOptions::default().build.index;
    let sizes = options.estimate_cell_map_sizes(4_000_000_000, 64);
    let get_max_size =
        |memory_bytes| CellMapLimits::new(memory_bytes).get_max_size_bytes(sizes.start);
    assert_eq!(get_max_size(2500 * MIB), sizes.start);
    assert!(get_max_size(16 * GIB) >= sizes.end);
}
