//! The planners at the production size and beyond, against the limits of S3.
//!
//! `merge::tests` does the same for the merges of deltas.

use vlake_catalog::{Build, RunObject, TableSettings};

use super::cell_map::CellMapLimits;
use super::plan::{PARAMETERS_FORMAT, Parameters, Plan};
use super::spill_merge::{MergeTask, Partition, collect_partitions, plan_pass};
use crate::IndexerOptions;
use crate::backlog::estimate_entry_size_bytes;
use crate::fold::compute_loading_shard_count;
use crate::maintenance::compute_fold_tombstone_count;
use crate::task_memory::TaskMemory;

const DIMENSION: usize = 768;
const GIB: u64 = 1 << 30;
/// S3 takes 10,000 parts. The smallest that an upload sends has 8 MiB.
const MAX_S3_OBJECT_SIZE_BYTES: u64 = 10_000 * (8 << 20);
/// One request to S3 carries 80 MB/s.
const S3_BYTES_PER_SECOND: u64 = 80_000_000;
/// An upper bound, with both sections.
const BASE_ENTRY_SIZE_BYTES: u64 = 900;

fn create_plan(row_count: u64, buffer_size_bytes: usize, max_fan_in: usize) -> Plan {
    let mut options = IndexerOptions::default();
    options.build.max_fan_in = max_fan_in;
    let task_memory = TaskMemory::from_buffer_size(buffer_size_bytes);
    let parameters = PARAMETERS_FORMAT.encode(&Parameters {
        seed: 0,
        task_memory,
        max_task_memory: task_memory,
        node_count: 1,
        row_task_count: options.build.preferred_task_count,
        block_size_bytes: options.block_size_bytes,
        max_merge_size_bytes: options.max_merge_size_bytes,
        max_local_size_bytes: 0,
        cell_map_limits: CellMapLimits::new(6 << 30),
        options: options.build,
    });
    let file_id_end = (row_count / 1000) as u32;
    let build =
        Build { id: 1, generation: 1, file_id_end, row_count, parameters, ..Build::default() };
    Plan::new(&build, &TableSettings::new(DIMENSION)).unwrap()
}

/// A task must end well before the build counts as stalled, even with one request at a time.
#[track_caller]
fn check_task_output(size_bytes: u64) {
    assert!(size_bytes <= MAX_S3_OBJECT_SIZE_BYTES.min(9 * GIB), "{size_bytes} bytes");
    let seconds = 2 * size_bytes / S3_BYTES_PER_SECOND;
    assert!(seconds < IndexerOptions::default().stall_timeout.as_secs() / 4, "{seconds} s");
}

#[test]
fn no_object_or_task_of_a_rebuild_grows_with_the_table() {
    let entry_size_bytes = estimate_entry_size_bytes(&TableSettings::new(DIMENSION));
    let create_spill =
        |size_bytes| RunObject { path: "".into(), size_bytes, directory_size_bytes: 0 };
    // The buffer and the fan-in of a large node, and of one with 1 GiB.
    for (buffer_size_bytes, max_fan_in) in [(660 << 20, 1024), (110 << 20, 660)] {
        for row_count in [4_000_000_000, 30_000_000_000] {
            let plan = create_plan(row_count, buffer_size_bytes, max_fan_in);
            let task_row_count = plan.compute_task_row_count(row_count);
            check_task_output(task_row_count * entry_size_bytes);
            let shard_count = plan.compute_shard_count(count_clusters(&plan, row_count));
            check_task_output(row_count / shard_count as u64 * BASE_ENTRY_SIZE_BYTES);

            let spill_count = row_count.div_ceil(task_row_count) as usize;
            let spills = vec![create_spill(task_row_count * entry_size_bytes).into(); spill_count];
            let mut partitions = vec![Partition { shards: 0..shard_count, spills: spills.into() }];
            let mut pass_count = 0;
            while let tasks = plan_pass(&plan, &partitions)
                && !tasks.is_empty()
            {
                let run_task = |task: &MergeTask| {
                    assert!(task.inputs.len() <= max_fan_in);
                    check_task_output(task.output_size_bytes);
                    create_spill(task.output_size_bytes)
                };
                let merges = tasks.iter().filter(|task| task.inputs.len() > 1);
                partitions = collect_partitions(&tasks, merges.map(run_task).collect());
                pass_count += 1;
            }
            assert!(pass_count <= 2, "{pass_count} passes for {row_count} rows");
            let shards = partitions.iter().flat_map(|partition| partition.shards.clone());
            assert!(shards.eq(0..shard_count));
            let spills = partitions.iter().flat_map(|partition| partition.spills.iter());
            let size_bytes: u64 = spills.map(|spill| spill.object.size_bytes).sum();
            assert!((size_bytes as f64 / (row_count * entry_size_bytes) as f64 - 1.0).abs() < 0.01);
        }
    }
}

#[test]
fn fold_of_a_large_table_has_bounded_tasks_and_is_not_begun_by_a_day_of_upserts() {
    let options = IndexerOptions::default();
    for row_count in [4_000_000_000, 30_000_000_000] {
        let plan = create_plan(row_count, 660 << 20, 1024);
        let shard_count = plan.compute_shard_count(count_clusters(&plan, row_count));
        // A table keeps its shards until it has doubled.
        let max_row_count = (options.rebuild_growth_factor * row_count as f64) as u64;
        check_task_output(max_row_count / shard_count as u64 * BASE_ENTRY_SIZE_BYTES);
        for node_count in [1, 8, 32] {
            let loading_count = node_count * compute_loading_shard_count(shard_count, node_count);
            assert!(loading_count <= shard_count / 16, "{loading_count} of {shard_count} shards");
        }
        assert!(compute_fold_tombstone_count(&options, row_count) > 30_000_000);
    }
}

#[test]
fn pass_merges_few_spills_if_they_barely_exceed_the_fan_in() {
    let plan = create_plan(100_000_000, 60 << 20, 450);
    let spill = RunObject { path: "".into(), size_bytes: 32 << 20, directory_size_bytes: 0 };
    let partition = Partition { shards: 0..64, spills: vec![spill.into(); 480].into() };
    let tasks = plan_pass(&plan, &[partition]);
    let input_counts = tasks.iter().map(|task| task.inputs.len());
    assert_eq!(input_counts.clone().sum::<usize>(), 480);
    assert_eq!((tasks.len(), input_counts.filter(|count| *count > 1).sum::<usize>()), (445, 40));
}

fn count_clusters(plan: &Plan, row_count: u64) -> usize {
    plan.compute_cluster_count((row_count as f64 * plan.sample_rate) as usize)
}
