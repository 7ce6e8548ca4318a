//! The sizes of a build's steps. All nodes derive the same plan from the registered build.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_catalog::{Build, TableSettings};
use vlake_core::envelope::Format;
use vlake_core::{Error, IdType, Result};
use vlake_vector::DIMENSION_ALIGNMENT;

use crate::BuildOptions;
use crate::backlog::estimate_entry_size_bytes;
use crate::context::NodeContext;

pub(super) const PARAMETERS_FORMAT: Format =
    Format { name: "build parameters", magic: *b"VLBP", version: 4 };
/// The transform is trained on at least this many rows, if the table has them.
const MIN_SAMPLE_ROW_COUNT: usize = 8192;
/// Neighboring rows are often alike, so the sample takes at most this share of those it reads.
const MAX_READ_SAMPLE_RATE: f64 = 0.25;
/// A build of at most this many tasks is faster on one node than with claims and markers.
const MAX_LOCAL_TASK_COUNT: u64 = 4;
const MAX_PARAMETER_COUNT: u64 = 1 << 30;

/// What the node that begins a build records in the catalog.
#[derive(Serialize, Deserialize)]
pub struct Parameters {
    pub seed: u64,
    /// The buffer of one task on that node. A node with less memory writes more spills.
    pub buffer_size_bytes: usize,
    /// The tasks of a step that reads data files, unless they would be too small or exceed the buffer.
    pub row_task_count: u64,
    pub max_fan_in: usize,
    pub max_merge_size_bytes: u64,
    /// A build whose spills are no larger runs on the leader alone.
    pub max_local_size_bytes: u64,
    pub max_cell_map_size_bytes: usize,
    pub options: BuildOptions,
}

impl Parameters {
    pub fn encode_for_node(node: &NodeContext, min_precision: u8, seed: u64) -> Bytes {
        let buffer_size_bytes = node.background.get_task_memory().get_buffer_size_bytes();
        let mut options = node.options.build.clone();
        options.index.precision = options.index.precision.max(min_precision);

        let thread_count = node.environment.get_compute().get_thread_count() as u64;
        let mut max_local_size_bytes = 0;
        if node.count_index_nodes() <= 1 && node.options.max_rebuild_row_rate.is_none() {
            let capacity_bytes = node.background.get_spill_capacity_bytes() as u64;
            max_local_size_bytes =
                capacity_bytes.min(thread_count * options.local_spill_size_bytes);
        }
        let slot_count =
            node.count_index_nodes().max(1) * node.background.get_task_concurrency().max(2);
        PARAMETERS_FORMAT.encode(&Self {
            row_task_count: options
                .preferred_task_count
                .min(options.max_slot_task_count.saturating_mul(slot_count as u64)),
            max_local_size_bytes,
            seed,
            buffer_size_bytes,
            max_fan_in: node.get_max_fan_in().min(options.max_fan_in),
            max_merge_size_bytes: node.options.max_merge_size_bytes,
            max_cell_map_size_bytes: node.options.get_max_cell_map_size_bytes(),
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
            ("max_fan_in", parameters.max_fan_in as u64, 2),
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

pub struct Plan {
    pub parameters: Parameters,
    /// Whether the nodes share the tasks through the store.
    pub is_shared: bool,
    /// A bound on the size of the samples and spills that are held at once. String ids have none.
    pub spill_size_bytes: Option<u64>,
    /// The rows of one task that reads data files.
    pub min_task_row_count: u64,
    max_task_row_count: u64,
    /// The probability that a live row is sampled.
    pub sample_rate: f64,
    /// The sample reads one row in this many.
    pub sample_stride: u32,
    /// The probability that a live row is in the part of the sample that trains the root.
    pub root_sample_rate: f64,
    /// With one branch, the root's part is the whole sample.
    pub branch_count: usize,
    /// The size of a sampled row after the transform.
    pub point_size_bytes: usize,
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
        // Training holds its sample up to three times, and the buffer is two thirds of a task.
        let max_point_count = (parameters.buffer_size_bytes / 2 / point_size_bytes).max(1);
        let is_flat =
            cluster_count <= options.max_flat_cluster_count && sample_row_count <= max_point_count;
        let branch_count = if is_flat { 1 } else { cluster_count.isqrt() };
        let root_row_count = match branch_count {
            1 => sample_row_count,
            _ => (4 * branch_count * options.centroid_sample_count).max(MIN_SAMPLE_ROW_COUNT),
        };
        let compute_rate = |count: usize| (count as f64 / row_count as f64).min(1.0);
        let root_sample_rate =
            compute_rate(root_row_count.min(sample_row_count).min(max_point_count));
        let sample_rate =
            if branch_count == 1 { root_sample_rate } else { compute_rate(sample_row_count) };
        // The sample is stored twice, as drawn and by branch, and is released before the spills.
        let spill_size_bytes =
            (row_count * entry_size_bytes).max((2 * sample_row_count * point_size_bytes) as u64);
        let spill_size_bytes = (settings.id_type == IdType::Int64).then_some(spill_size_bytes);
        Ok(Self {
            sample_stride: ((MAX_READ_SAMPLE_RATE / sample_rate) as u32)
                .clamp(1, options.max_sample_stride),
            is_shared: row_count.div_ceil(MAX_LOCAL_TASK_COUNT) > min_task_row_count
                && spill_size_bytes.is_none_or(|size| size > parameters.max_local_size_bytes),
            spill_size_bytes,
            min_task_row_count,
            max_task_row_count: (parameters.buffer_size_bytes as u64 / entry_size_bytes).max(1),
            sample_rate,
            root_sample_rate,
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
        let options = &self.parameters.options;
        let row_count = (cluster_count * options.index.cluster_row_count) as u64;
        let shard_count = row_count
            .div_ceil(options.min_shard_row_count)
            .min(options.preferred_task_count)
            .max(row_count.div_ceil(options.max_shard_row_count));
        shard_count as usize
    }
}
