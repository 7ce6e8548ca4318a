//! Trains the cell map: k-means with one centroid for each cell of the table, as passes of an external sort.
//!
//! A pass assigns all rows by the previous pass's map, and spills them. Each shard then
//! trains the cells of its clusters, and returns their codes. See journal/cell-assignment.md.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_catalog::{ObjectKind, ObjectRef};
use vlake_core::{Priority, Result};
use vlake_index::{CellMap, Model, ShardId};

use super::plan::Parameters;
use super::routes::{RoutesPath, read_routes};
use super::spill_merge::{Partition, measure_shard_memory, open_shard};
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::Resources;
use crate::rows::RowRange;
use crate::run::{BlockRun, Encoder, EntryUse, RouteUse, train_cell_map_part};

/// The part of the rebuild's duration that all passes take.
const FRACTIONS: Range<f64> = 0.2..0.42;

/// What the cell map may take on each node. The leader holds two maps during a rebuild.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CellMapLimits {
    /// A table whose map would be larger gets one of coarser cells.
    size_bytes: usize,
    /// For the coarsest map, which has one block a cluster.
    coarsest_size_bytes: usize,
}

impl CellMapLimits {
    /// For an indexer with `memory_bytes`.
    pub fn new(memory_bytes: usize) -> Self {
        Self { size_bytes: memory_bytes / 6, coarsest_size_bytes: memory_bytes / 7 * 2 }
    }

    /// For a table whose coarsest map has `min_size_bytes`.
    pub fn get_max_size_bytes(self, min_size_bytes: usize) -> usize {
        self.size_bytes.max(min_size_bytes.min(self.coarsest_size_bytes))
    }
}

impl Rebuild {
    /// Returns the encoder of the new generation, and the routes of `ranges` if there was a pass.
    pub(super) async fn train_cell_map(
        self: &Arc<Self>,
        model: Arc<Model>,
        ranges: &[RowRange],
    ) -> Result<(Encoder, Vec<RoutesPath>)> {
        let parameters = &self.plan.parameters;
        let mut encoder = Encoder { model: model.clone(), cell_map: None };
        let cell_row_count = self.choose_cell_row_count(&model);
        let size_bytes = cell_row_count.map_or(0, |it| CellMap::estimate_size_bytes(&model, it));
        self.hold_model_memory(model.get_size_bytes() + size_bytes).await;
        let mut routes = Vec::new();
        let Some(cell_row_count) = cell_row_count else { return Ok((encoder, routes)) };
        let pass_count = parameters.options.cell_pass_count;
        let get_fraction = |position: f64| {
            FRACTIONS.start + (FRACTIONS.end - FRACTIONS.start) * position / pass_count as f64
        };
        for pass in 0..pass_count {
            let [start, middle, end] = [0.0, 0.6, 1.0].map(|it| get_fraction(pass as f64 + it));
            let step =
                Step::new(format!("cell-assign-{pass}"), Phase::Train, start..middle, ranges.len())
                    .with_task_memory(self.measure_assignment_memory(&model, ranges));
            let spills;
            (spills, routes) = self.spill_rows(step, encoder, ranges, &routes).await?;
            let merge = (&*format!("cell-merge-{pass}"), Phase::Train, middle);
            let partitions: Arc<[Partition]> =
                self.merge_spills(merge, &model, spills).await?.into();
            let _held_memory = self.hold_block_indexes(&partitions);
            let train = |shard: usize, resources| {
                let (model, partitions) = (model.clone(), partitions.clone());
                async move {
                    let merger = open_shard(&resources, &model, &partitions, shard).await?;
                    let part = train_cell_map_part(&resources, &model, merger, cell_row_count);
                    Ok(part.await?.encode(&model, shard as ShardId))
                }
            };
            let step = Step::new(
                format!("cells-{pass}"),
                Phase::Train,
                middle..end,
                model.get_shard_count(),
            )
            .with_task_memory(measure_shard_memory(&partitions));
            let parts: Vec<Bytes> = self.run_step(step, train).await?;
            self.release_spills(&partitions).await;
            let (compute, shared_model) =
                (self.context.node.environment.get_compute(), model.clone());
            let join = move || CellMap::from_parts(&shared_model, parts);
            let cell_map = Arc::new(compute.run(Priority::Background, join).await?);
            encoder = Encoder { model: model.clone(), cell_map: Some(cell_map) };
        }
        Ok((encoder, routes))
    }

    /// `None` if the generation has no cell map.
    fn choose_cell_row_count(&self, model: &Model) -> Option<usize> {
        let Parameters { options, cell_map_limits, .. } = &self.plan.parameters;
        if options.cell_pass_count == 0 || !CellMap::is_useful_for(model) {
            return None;
        }
        let max_size_bytes =
            cell_map_limits.get_max_size_bytes(CellMap::estimate_min_size_bytes(model));
        let cell_row_count = CellMap::choose_cell_row_count(model, max_size_bytes);
        let size_bytes = CellMap::estimate_size_bytes(model, options.index.cell_row_count);
        if cell_row_count.is_none() || size_bytes > max_size_bytes {
            let action = if cell_row_count.is_some() { "coarsens" } else { "omits" };
            self.report_quality_loss("cell_map", format_args!("{action} the cell map, which needs {size_bytes} bytes and may take {max_size_bytes}"));
        }
        cell_row_count
    }

    /// Counts `size_bytes` against the memory of tasks for the rest of the build. The node that began it chose that
    /// size, so a much smaller node leaves the remaining steps to the others unless it is the leader.
    async fn hold_model_memory(&self, size_bytes: usize) {
        let (context, pool) = (&self.context, &self.context.node.background);
        let max_size_bytes = pool.get_max_held_size_bytes();
        if size_bytes > max_size_bytes && !context.is_leader() {
            tracing::warn!(
                table = context.table.get_name(),
                size_bytes,
                max_size_bytes,
                "this node leaves a build to the others, because its model and cell map do not fit: \
                 raise --memory-limit"
            );
            context.wait_until(|| context.is_leader()).await;
        }
        *self.held_memory.lock() = pool.hold_memory(size_bytes);
    }

    /// Only the table's leader reads the object, and only after the publication.
    pub(super) async fn write_cell_map(&self, encoder: &Encoder) -> Result<Option<ObjectRef>> {
        let Some(cell_map) = &encoder.cell_map else { return Ok(None) };
        let pool = &self.context.node.background;
        let resources = pool.reserve(cell_map.get_size_bytes() as u64).await;
        let path = self.create_output_path(ObjectKind::CellMap);
        Ok(Some(resources.write_object(path, cell_map.encode()).await?))
    }

    /// `routes` are empty in the first pass, which returns those of each range.
    async fn spill_rows(
        self: &Arc<Self>,
        step: Step,
        encoder: Encoder,
        ranges: &[RowRange],
        routes: &[RoutesPath],
    ) -> Result<(Vec<BlockRun>, Vec<RoutesPath>)> {
        let assign = |index: usize, resources: Arc<Resources>| {
            let (rebuild, encoder, range) = (self.clone(), encoder.clone(), ranges[index].clone());
            let is_recorded = routes.is_empty() && self.should_record_routes(&resources, &range);
            let mut path = routes.get(index).cloned().flatten();
            async move {
                let entry_use = EntryUse::Training(match is_recorded {
                    true => RouteUse::Record,
                    false => read_routes(&resources, &encoder.model, &range, path.clone()).await?,
                });
                let rows = rebuild.write_spills(&resources, &encoder, range, entry_use).await?;
                if is_recorded {
                    path = Some(rebuild.write_routes(&resources, rows.routes).await?);
                }
                Ok((rows.runs, path))
            }
        };
        let (spills, routes): (Vec<_>, _) = self.run_step(step, assign).await?.into_iter().unzip();
        Ok((spills.concat(), routes))
    }
}
