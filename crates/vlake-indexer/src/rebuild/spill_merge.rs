//! Reduces a build's spills to as many as one task can merge. Most builds need no such pass.
//!
//! A task merges a range of shards from a group of adjacent spills. The more bytes a group has, the
//! more ranges it is divided into, so that no task or object grows with the table.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use vlake_catalog::RunObject;
use vlake_core::Result;
use vlake_index::{Model, ShardId};

use super::plan::Plan;
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::{HeldMemory, Resources};
use crate::run::{BlockRun, Merger, merge_block_runs};
use crate::task_memory::TaskMemory;

/// A pass leaves this many times fewer spills than one task can merge. That makes room for larger
/// blocks, which keep their directories small and their reads large.
const FAN_IN_DIVISOR: usize = 4;
const MAX_BLOCK_SIZE_FACTOR: usize = 8;
/// The group size of a pass that merges only as many spills as it must.
const PARTIAL_GROUP_SIZE: usize = 8;
/// A shard's part of a spill rarely exceeds the mean by more than one part in this many.
const SKEW_DIVISOR: usize = 4;

/// The spills that hold all entries of `shards`, in row order.
pub(super) struct Partition {
    pub shards: Range<usize>,
    pub spills: Arc<[BlockRun]>,
}

/// Opens the entries of `shard`, which lies in one of `partitions`.
pub(super) async fn open_shard(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    partitions: &[Partition],
    shard: usize,
) -> Result<Merger> {
    let index = partitions.partition_point(|partition| partition.shards.end <= shard);
    let clusters = model.get_shard_clusters(shard as ShardId);
    Merger::open(resources, model, None, &partitions[index].spills, clusters).await
}

/// The memory with which a task reads its shard of `partitions` in the fewest requests.
pub(super) fn measure_shard_memory(partitions: &[Partition]) -> TaskMemory {
    let measure_partition = |Partition { shards, spills }: &Partition| {
        let mean_size_bytes = measure_group(spills) as usize / shards.len();
        TaskMemory::from_merge_input(spills.len(), mean_size_bytes + mean_size_bytes / SKEW_DIVISOR)
    };
    partitions.iter().map(measure_partition).max().unwrap_or_default()
}

fn measure_group(spills: &[BlockRun]) -> u64 {
    spills.iter().map(|spill| spill.object.size_bytes).sum()
}

/// With one input it needs no work.
pub(super) struct MergeTask {
    pub shards: Range<usize>,
    pub inputs: Vec<BlockRun>,
    /// If the shards have equal sizes.
    pub output_size_bytes: u64,
}

/// Returns no task if `partitions`, which all have the same number of spills, need no pass. The tasks
/// of one range of shards are adjacent and in row order.
pub(super) fn plan_pass(plan: &Plan, partitions: &[Partition]) -> Vec<MergeTask> {
    let (max_fan_in, spill_count) = (plan.shuffle.max_fan_in, partitions[0].spills.len());
    if spill_count <= max_fan_in {
        return Vec::new();
    }
    let groups = plan_groups(spill_count, max_fan_in);
    let mut tasks = Vec::new();
    for Partition { shards, spills } in partitions {
        let groups = groups.iter().map(|group| &spills[group.clone()]);
        let max_group_bytes = groups.clone().map(measure_group).max().unwrap_or(0);
        let shard_size_bytes = max_group_bytes.div_ceil(shards.len() as u64).max(1);
        let range_size = (plan.parameters.max_merge_size_bytes / shard_size_bytes)
            .clamp(1, shards.len() as u64) as usize;
        for start in shards.clone().step_by(range_size) {
            let range = start..shards.end.min(start + range_size);
            tasks.extend(groups.clone().map(|group| MergeTask {
                output_size_bytes: measure_group(group) / shards.len() as u64 * range.len() as u64,
                shards: range.clone(),
                inputs: group.to_vec(),
            }));
        }
    }
    tasks
}

/// Leaves most spills as they are if merging at most half of them reaches `max_fan_in`.
fn plan_groups(spill_count: usize, max_fan_in: usize) -> Vec<Range<usize>> {
    let mut group_size = PARTIAL_GROUP_SIZE.min(max_fan_in);
    let mut merged_count = (spill_count - max_fan_in).div_ceil(group_size - 1) * group_size;
    if merged_count > spill_count / 2 {
        group_size = (FAN_IN_DIVISOR * spill_count.div_ceil(max_fan_in)).min(max_fan_in);
        merged_count = spill_count;
    }
    let create_group = |start| start..merged_count.min(start + group_size);
    let groups = (0..merged_count).step_by(group_size).map(create_group);
    groups.chain((merged_count..spill_count).map(|index| index..index + 1)).collect()
}

/// `outputs` are those of the tasks with several inputs.
pub(super) fn collect_partitions(tasks: &[MergeTask], outputs: Vec<RunObject>) -> Vec<Partition> {
    let mut outputs = outputs.into_iter();
    let collect = |tasks: &[MergeTask]| Partition {
        shards: tasks[0].shards.clone(),
        spills: (tasks.iter())
            .map(|task| match &task.inputs[..] {
                [input] => input.clone(),
                _ => outputs.next().expect("each merge has an output").into(),
            })
            .collect(),
    };
    tasks.chunk_by(|left, right| left.shards == right.shards).map(collect).collect()
}

fn list_paths(partitions: &[Partition]) -> BTreeSet<Arc<str>> {
    partitions.iter().flat_map(|it| &*it.spills).map(|spill| spill.object.path.clone()).collect()
}

impl Rebuild {
    /// The names of its steps start with `step_name`, and they begin at `fraction` of the rebuild.
    pub(super) async fn merge_spills(
        self: &Arc<Self>,
        (step_name, phase, fraction): (&str, Phase, f64),
        model: &Arc<Model>,
        spills: Vec<BlockRun>,
    ) -> Result<Vec<Partition>> {
        let shards = 0..model.get_shard_count();
        let mut partitions = vec![Partition { shards, spills: spills.into() }];
        for pass in 0.. {
            let tasks = plan_pass(&self.plan, &partitions);
            let Some(first_task) = tasks.first() else { break };
            let fan_in = tasks.iter().take_while(|task| task.shards == first_task.shards).count();
            let block_size_bytes = self.plan.shuffle.block_size_bytes
                * (self.plan.shuffle.max_fan_in / fan_in).clamp(1, MAX_BLOCK_SIZE_FACTOR);
            let merges: Vec<_> = tasks.iter().filter(|task| task.inputs.len() > 1).collect();
            let merge = |index: usize, resources| {
                let MergeTask { shards, inputs, .. } = merges[index];
                let get_clusters = |shard: usize| model.get_shard_clusters(shard as ShardId);
                let clusters = get_clusters(shards.start).start..get_clusters(shards.end - 1).end;
                let (model, inputs) = (model.clone(), inputs.clone());
                let path = self.create_scratch_path("spill");
                async move {
                    merge_block_runs(&resources, &model, &inputs, clusters, path, block_size_bytes)
                        .await
                }
            };
            let (name, task_count) = (format!("{step_name}-{pass}"), merges.len());
            let size_bytes: u64 = merges.iter().map(|task| task.output_size_bytes).sum();
            tracing::debug!(step = name, task_count, size_bytes, "merging spills");
            let measure_task = |task: &&MergeTask| {
                TaskMemory::from_merge_input(task.inputs.len(), task.output_size_bytes as usize)
            };
            let step = Step::new(name, phase, fraction..fraction + 0.01, task_count)
                .with_task_memory(merges.iter().map(measure_task).max().unwrap_or_default());
            let merged = collect_partitions(&tasks, self.run_step(step, merge).await?);
            let paths = &list_paths(&partitions) - &list_paths(&merged);
            self.spills.release_objects(Vec::from_iter(paths)).await;
            partitions = merged;
        }
        Ok(partitions)
    }

    /// Counts the block indexes of `partitions` against the memory of tasks. Every partition has all spills with an index.
    pub(super) fn hold_block_indexes(&self, partitions: &[Partition]) -> HeldMemory {
        let indexes = partitions[0].spills.iter().flat_map(|spill| &spill.index);
        self.context.node.background.hold_memory(indexes.map(|it| it.get_size_bytes()).sum())
    }

    pub(super) async fn release_spills(&self, partitions: &[Partition]) {
        self.spills.release_objects(Vec::from_iter(list_paths(partitions))).await;
    }
}
