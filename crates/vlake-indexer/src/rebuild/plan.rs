//! The sizes of a build's steps. All nodes derive the same plan from the registered build.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_catalog::{Build, TableSettings};
use vlake_core::envelope::Format;
use vlake_core::{Error, IdType, Result};
use vlake_index::{IndexOptions, Routes, Transform};
use vlake_vector::DIMENSION_ALIGNMENT;

use super::cell_map::CellMapLimits;
use super::shuffle::ShuffleLayout;
use crate::BuildOptions;
use crate::backlog::estimate_entry_size_bytes;
use crate::context::NodeContext;
use crate::task_memory::TaskMemory;

pub(super) const PARAMETERS_FORMAT: Format =
    Format { name: "build parameters", magic: *b"VLBP", version: 5 };
/// The transform is trained on at least this many rows, if the table has them.
const MIN_SAMPLE_ROW_COUNT: usize = 8192;
/// Neighboring rows are often alike, so the sample takes at most this share of those it reads.
const MAX_READ_SAMPLE_RATE: f64 = 0.25;
/// The task that trains the root holds its sample up to this many times.
const ROOT_COPY_COUNT: usize = 3;
/// The headroom of a node holds the matrices of a projection up to this size, as for 1,024 dimensions.
const UNRESERVED_PROJECTION_BYTES: usize = 8 << 20;
/// A build of at most this many tasks is faster on one node than with claims and markers.
const MAX_LOCAL_TASK_COUNT: u64 = 4;
/// A task of a training step has about this many points, unless the step then has too few or too many tasks.
const MAX_TASK_POINT_COUNT: u64 = 1 << 18;
/// Routes are not kept if their memory would leave a spill less than this share of its rows.
const MIN_ROUTED_SPILL_RATIO: f64 = 0.85;
const MAX_PARAMETER_COUNT: u64 = 1 << 30;

/// What the node that begins a build records in the catalog.
#[derive(Serialize, Deserialize)]
pub struct Parameters {
    pub seed: u64,
    /// Of an ordinary task on that node, and of its largest. A node with less memory writes more spills.
    pub task_memory: TaskMemory,
    pub max_task_memory: TaskMemory,
    pub node_count: u64,
    /// The tasks of a step that reads data files, unless they would be too small or exceed the buffer.
    pub row_task_count: u64,
    pub block_size_bytes: usize,
    pub max_merge_size_bytes: u64,
    /// A build whose spills are no larger runs on the leader alone.
    pub max_local_size_bytes: u64,
    pub cell_map_limits: CellMapLimits,
    pub options: BuildOptions,
}

impl Parameters {
    pub fn encode_for_node(
        node: &NodeContext,
        (row_count, dimension): (u64, usize),
        min_precision: u8,
        seed: u64,
    ) -> Bytes {
        let task_memory = node.background.get_task_memory();
        let cell_map_limits = CellMapLimits::new(node.options.memory_bytes);
        let index = &node.options.build.index;
        let held_size_bytes =
            estimate_held_size_bytes(index, cell_map_limits, row_count, dimension);
        let _held_memory = node.background.hold_memory(held_size_bytes);
        let mut options = node.options.build.clone();
        options.index.precision = options.index.precision.max(min_precision);

        let thread_count = node.environment.get_compute().get_thread_count() as u64;
        let mut max_local_size_bytes = 0;
        if node.count_index_nodes() <= 1 && node.options.max_rebuild_row_rate.is_none() {
            let capacity_bytes = node.background.get_spill_capacity_bytes() as u64;
            max_local_size_bytes =
                capacity_bytes.min(thread_count * options.local_spill_size_bytes);
        }
        let node_count = node.count_index_nodes().max(1);
        let slot_count = node_count * node.background.get_task_concurrency().max(2);
        PARAMETERS_FORMAT.encode(&Self {
            row_task_count: options
                .preferred_task_count
                .min(options.max_slot_task_count.saturating_mul(slot_count as u64)),
            max_local_size_bytes,
            seed,
            task_memory,
            max_task_memory: node.background.get_max_task_memory(),
            node_count: node_count as u64,
            block_size_bytes: node.options.block_size_bytes,
            max_merge_size_bytes: node.options.max_merge_size_bytes,
            cell_map_limits,
            options,
        })
    }

    /// Rejects values with which the plan would divide by zero, overflow or never end.
    fn decode(bytes: &[u8]) -> Result<Self> {
        // Damage abandons the build. The scratch objects of another version cannot be read either.
        let (version, payload) = PARAMETERS_FORMAT.open_any_version(bytes)?;
        if version < PARAMETERS_FORMAT.version {
            return Err(Error::corrupt("an earlier release has begun the build"));
        }
        let parameters: Self = PARAMETERS_FORMAT.deserialize(payload)?;
        let options = &parameters.options;
        let counts = [
            ("cluster_row_count", options.index.cluster_row_count as u64, 1),
            ("cell_row_count", options.index.cell_row_count as u64, 1),
            ("centroid_sample_count", options.centroid_sample_count as u64, 1),
            ("refinement_round_count", options.refinement_round_count as u64, 0),
            ("cell_pass_count", options.cell_pass_count as u64, 0),
            ("max_sample_stride", options.max_sample_stride.into(), 1),
            ("min_shard_row_count", options.min_shard_row_count, 1),
            ("max_shard_row_count", options.max_shard_row_count, 1),
            ("preferred_task_count", options.preferred_task_count, 1),
            ("row_task_count", parameters.row_task_count, 1),
            ("node_count", parameters.node_count, 1),
            ("block_size_bytes", parameters.block_size_bytes as u64, 1),
            ("max_fan_in", options.max_fan_in as u64, 2),
        ];
        for (name, count, min_count) in counts {
            if !(min_count..=MAX_PARAMETER_COUNT).contains(&count) {
                return Err(Error::corrupt(format!(
                    "build parameter {name} is {count}, outside {min_count}..={MAX_PARAMETER_COUNT}"
                )));
            }
        }
        Ok(parameters)
    }
}

/// The most that a build holds between its tasks: the models of two rounds, and later one model with its cell map.
pub(super) fn estimate_held_size_bytes(
    options: &IndexOptions,
    cell_map_limits: CellMapLimits,
    row_count: u64,
    dimension: usize,
) -> usize {
    let model_size_bytes = options.estimate_model_size_bytes(row_count, dimension);
    let sizes = options.estimate_cell_map_sizes(row_count, dimension);
    let cell_map_size_bytes = sizes.end.min(cell_map_limits.get_max_size_bytes(sizes.start));
    model_size_bytes + model_size_bytes.max(cell_map_size_bytes)
}

pub struct Plan {
    pub parameters: Parameters,
    /// Whether the nodes share the tasks through the store.
    pub is_shared: bool,
    /// A bound on the size of the samples and spills that are held at once. String ids have none.
    pub spill_size_bytes: Option<u64>,
    pub shuffle: ShuffleLayout,
    /// What the route of a row takes in a task's buffer. 0 if each pass routes the rows again.
    pub route_size_bytes: u64,
    /// The rows of one task that reads data files.
    pub min_task_row_count: u64,
    max_task_row_count: u64,
    /// The probability that a live row is sampled.
    pub sample_rate: f64,
    /// The sample reads one row in this many.
    pub sample_stride: u32,
    /// The probability that a live row is in the part of the sample that trains the root.
    pub root_sample_rate: f64,
    /// The rows of that part. Less than `min_root_row_count` only for lack of memory.
    pub root_row_count: usize,
    pub min_root_row_count: usize,
    /// The rows that fit in memory beside the matrices of a projection, or else too few to fit one.
    pub max_transform_row_count: usize,
    /// With one branch, the root's part is the whole sample.
    pub branch_count: usize,
    /// The size of a sampled row after the transform.
    pub point_size_bytes: usize,
    sample_row_count: u64,
}

impl Plan {
    pub fn new(build: &Build, settings: &TableSettings) -> Result<Self> {
        let parameters = Parameters::decode(&build.parameters)?;
        let options = &parameters.options;
        let row_count = build.row_count.max(1);
        let point_dimension = settings.dimension.next_multiple_of(DIMENSION_ALIGNMENT);
        let point_size_bytes = point_dimension * size_of::<f32>();

        let vector_size_bytes = (settings.dimension * size_of::<f32>()) as u64;
        let min_task_row_count = options.min_task_size_bytes.div_ceil(vector_size_bytes);
        let entry_size_bytes = estimate_entry_size_bytes(settings);

        let cluster_count = (row_count as usize).div_ceil(options.index.cluster_row_count);
        let sample_row_count = (cluster_count.saturating_mul(options.centroid_sample_count))
            .min(row_count as usize)
            .max(MIN_SAMPLE_ROW_COUNT);
        // The sample is stored twice, as drawn and by branch, and is released before the spills.
        let size_bytes = row_count * entry_size_bytes;
        let spill_size_bytes = size_bytes.max((2 * sample_row_count * point_size_bytes) as u64);
        let spill_size_bytes = (settings.id_type == IdType::Int64).then_some(spill_size_bytes);
        let is_shared = row_count.div_ceil(MAX_LOCAL_TASK_COUNT) > min_task_row_count
            && spill_size_bytes.is_none_or(|size| size > parameters.max_local_size_bytes);
        let max_memory =
            if is_shared { parameters.max_task_memory } else { parameters.task_memory };
        let shard_count = compute_shard_count(options, cluster_count);
        let shuffle = ShuffleLayout::new(&parameters, max_memory, size_bytes, shard_count);
        let count_task_rows = |route_size_bytes: u64| {
            let max_row_count =
                max_memory.get_buffer_size_bytes() as u64 / (entry_size_bytes + route_size_bytes);
            max_row_count.min(shuffle.buffer_size_bytes as u64 / entry_size_bytes).max(1)
        };
        let route_size_bytes = Routes::ROW_SIZE_BYTES as u64;
        let task_row_count = count_task_rows(0).min(row_count.div_ceil(parameters.row_task_count));
        let has_routes = is_shared
            && point_dimension * cluster_count.isqrt() >= options.min_kept_routing_cost
            && count_task_rows(route_size_bytes) as f64
                >= MIN_ROUTED_SPILL_RATIO * task_row_count as f64;
        let route_size_bytes = if has_routes { route_size_bytes } else { 0 };

        let count_points =
            |memory: TaskMemory| (memory.size_bytes / ROOT_COPY_COUNT / point_size_bytes).max(1);
        let max_point_count = count_points(parameters.task_memory);
        let is_flat =
            cluster_count <= options.max_flat_cluster_count && sample_row_count <= max_point_count;
        let branch_count = if is_flat { 1 } else { cluster_count.isqrt() };
        let root_centroid_count = if branch_count == 1 { cluster_count } else { branch_count };
        let needed_row_count = root_centroid_count * options.centroid_sample_count;
        let useful_row_count = (4 * needed_row_count).clamp(MIN_SAMPLE_ROW_COUNT, sample_row_count);
        // One thread trains the root, so only the rows that it needs justify a large task.
        let min_root_row_count = needed_row_count.min(row_count as usize);
        let root_row_count = (useful_row_count.min(max_point_count))
            .max(min_root_row_count.min(count_points(max_memory)));
        let max_transform_row_count = match estimate_projection_bytes(point_size_bytes) {
            0 => usize::MAX,
            projection_bytes => {
                let size_bytes =
                    parameters.max_task_memory.size_bytes.saturating_sub(projection_bytes);
                count_points(TaskMemory { size_bytes }).max(Transform::MIN_PROJECTED_ROW_COUNT - 1)
            }
        };
        let root_row_count = root_row_count.min(max_transform_row_count);
        let compute_rate = |count: usize| (count as f64 / row_count as f64).min(1.0);
        let root_sample_rate = compute_rate(root_row_count);
        let sample_rate =
            if branch_count == 1 { root_sample_rate } else { compute_rate(sample_row_count) };
        Ok(Self {
            sample_stride: ((MAX_READ_SAMPLE_RATE / sample_rate) as u32)
                .clamp(1, options.max_sample_stride),
            is_shared,
            shuffle,
            route_size_bytes,
            spill_size_bytes,
            min_task_row_count,
            max_task_row_count: count_task_rows(route_size_bytes),
            sample_rate,
            root_sample_rate,
            root_row_count,
            min_root_row_count,
            max_transform_row_count,
            sample_row_count: sample_row_count as u64,
            branch_count,
            point_size_bytes,
            parameters,
        })
    }

    /// The rows of one task in a step that reads `row_count` rows of data files.
    pub fn compute_task_row_count(&self, row_count: u64) -> u64 {
        row_count
            .div_ceil(self.parameters.row_task_count)
            .max(self.min_task_row_count)
            .min(self.max_task_row_count)
    }

    /// Whether a step of `row_count` rows is faster on all nodes than on one.
    pub fn is_step_shared(&self, row_count: u64) -> bool {
        self.is_shared && row_count.div_ceil(MAX_LOCAL_TASK_COUNT) > self.min_task_row_count
    }

    /// The number of clusters for the rows that `point_count` sampled points stand for.
    pub fn compute_cluster_count(&self, point_count: usize) -> usize {
        let cluster_row_count = self.parameters.options.index.cluster_row_count;
        let cluster_count = point_count as f64 / self.sample_rate / cluster_row_count as f64;
        (cluster_count.round() as usize).max(1)
    }

    pub fn compute_shard_count(&self, cluster_count: usize) -> usize {
        compute_shard_count(&self.parameters.options, cluster_count)
    }

    pub fn get_root_memory(&self) -> TaskMemory {
        let size_bytes =
            self.root_row_count.saturating_mul(ROOT_COPY_COUNT * self.point_size_bytes);
        match self.root_row_count < Transform::MIN_PROJECTED_ROW_COUNT {
            true => TaskMemory { size_bytes },
            false => TaskMemory {
                size_bytes: size_bytes + estimate_projection_bytes(self.point_size_bytes),
            },
        }
    }

    /// The samples of one `partition` task, if there are `sample_count` with at most `max_point_count` points each.
    /// Every branch reads the output of every such task, so they are as few as occupy all nodes.
    pub fn compute_partition_group_size(
        &self,
        sample_count: usize,
        max_point_count: usize,
    ) -> usize {
        let Parameters { options, node_count, .. } = &self.parameters;
        let max_task_count = options.max_slot_task_count.saturating_mul(*node_count);
        let max_size = self.shuffle.buffer_size_bytes / self.measure_points(max_point_count.max(1));
        sample_count.div_ceil(self.count_training_tasks(max_task_count)).min(max_size).max(1)
    }

    /// The branches of one `branch` task and its memory, for branches whose samples have `sizes` in bytes.
    pub fn plan_branch_tasks(&self, sizes: &[usize]) -> (usize, TaskMemory) {
        let max_size_bytes = sizes.iter().copied().max().unwrap_or(0);
        let memory = TaskMemory::from_cluster_job_size(max_size_bytes);
        let mut task_count = self.count_training_tasks(u64::MAX);
        // A branch occupies one thread, so a large task needs as many branches as fill its memory.
        if memory > self.parameters.task_memory {
            let filled_count = sizes.iter().sum::<usize>() / max_size_bytes;
            task_count = task_count.min(filled_count.max(2 * self.parameters.node_count as usize));
        }
        (sizes.len().div_ceil(task_count), memory)
    }

    /// The size of `point_count` points in the buffer of a task, each with its branch and its sort key.
    pub fn measure_points(&self, point_count: usize) -> usize {
        point_count * (self.point_size_bytes + 3 * size_of::<u32>())
    }

    /// Training is a small part of a rebuild, so its steps have a quarter of the usual tasks, unless
    /// the sample is large enough to occupy more nodes.
    fn count_training_tasks(&self, max_count: u64) -> usize {
        let min_count = self.parameters.options.preferred_task_count.div_ceil(4);
        (self.sample_row_count / MAX_TASK_POINT_COUNT).min(max_count).max(min_count) as usize
    }
}

/// The memory that the task of the root needs for a projection, beside its sample.
fn estimate_projection_bytes(point_size_bytes: usize) -> usize {
    let size_bytes = Transform::estimate_projection_bytes(point_size_bytes / size_of::<f32>());
    size_bytes.saturating_sub(UNRESERVED_PROJECTION_BYTES)
}

fn compute_shard_count(options: &BuildOptions, cluster_count: usize) -> usize {
    let row_count = (cluster_count * options.index.cluster_row_count) as u64;
    let shard_count = row_count
        .div_ceil(options.min_shard_row_count)
        .min(options.preferred_task_count)
        .max(row_count.div_ceil(options.max_shard_row_count));
    shard_count as usize
}
