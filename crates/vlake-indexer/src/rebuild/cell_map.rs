//! Trains the cell map: k-means with one centroid for each cell of the table, as passes of an external sort.
//!
//! A pass assigns all rows by the previous pass's map, and spills them. Each shard then
//! trains the cells of its clusters, and returns their codes. See journal/cell-assignment.md.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vlake_catalog::{ObjectKind, ObjectRef, RunObject};
use vlake_core::{Priority, Result};
use vlake_index::{CellMap, Model, ShardId};

use super::spill_merge::{Partition, open_shard};
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::rows::RowRange;
use crate::run::{Encoder, EntryUse, encode_rows, train_cell_map_part};

/// The part of the rebuild's duration that all passes take.
const FRACTIONS: Range<f64> = 0.2..0.42;

fn create_step(name: String, fractions: Range<f64>, task_count: usize) -> Step {
    Step { name, phase: Phase::Train, fractions, task_count }
}

impl Rebuild {
    /// Returns the encoder of the new generation.
    pub(super) async fn train_cell_map(
        self: &Arc<Self>,
        model: Arc<Model>,
        ranges: &[RowRange],
    ) -> Result<Encoder> {
        let parameters = &self.plan.parameters;
        let mut encoder = Encoder { model: model.clone(), cell_map: None };
        let max_size_bytes = parameters.max_cell_map_size_bytes;
        let Some(cell_row_count) = CellMap::choose_cell_row_count(&model, max_size_bytes) else {
            if CellMap::is_useful_for(&model) {
                tracing::warn!(
                    table = self.context.table.get_name(),
                    cluster_count = model.get_cluster_count(),
                    max_size_bytes,
                    "the build omits the cell map, so searches will scan more rows: raise \
                     --memory-limit of the index nodes, and rebuild"
                );
            }
            return Ok(encoder);
        };
        let pass_count = parameters.options.cell_pass_count;
        let get_fraction = |position: f64| {
            FRACTIONS.start + (FRACTIONS.end - FRACTIONS.start) * position / pass_count as f64
        };
        for pass in 0..pass_count {
            let [start, middle, end] = [0.0, 0.6, 1.0].map(|it| get_fraction(pass as f64 + it));
            let step = create_step(format!("cell-assign-{pass}"), start..middle, ranges.len());
            let spills = self.spill_rows(step, encoder, ranges).await?;
            let merge = (&*format!("cell-merge-{pass}"), Phase::Train, middle);
            let partitions: Arc<[Partition]> =
                self.merge_spills(merge, &model, spills).await?.into();
            let train = |shard: usize, resources| {
                let (model, partitions) = (model.clone(), partitions.clone());
                async move {
                    let merger = open_shard(&resources, &model, &partitions, shard).await?;
                    let part = train_cell_map_part(&resources, &model, merger, cell_row_count);
                    Ok(part.await?.encode(&model, shard as ShardId))
                }
            };
            let step = create_step(format!("cells-{pass}"), middle..end, model.get_shard_count());
            let parts: Vec<Bytes> = self.run_step(step, train).await?;
            self.release_spills(&partitions).await;
            let (compute, shared_model) =
                (self.context.node.environment.get_compute(), model.clone());
            let join = move || CellMap::from_parts(&shared_model, parts);
            let cell_map = Arc::new(compute.run(Priority::Background, join).await?);
            encoder = Encoder { model: model.clone(), cell_map: Some(cell_map) };
        }
        Ok(encoder)
    }

    /// Only the table's leader reads the object, and only after the publication.
    pub(super) async fn write_cell_map(&self, encoder: &Encoder) -> Result<Option<ObjectRef>> {
        let Some(cell_map) = &encoder.cell_map else { return Ok(None) };
        let pool = &self.context.node.background;
        let resources = pool.reserve(cell_map.get_size_bytes() as u64).await;
        let path = self.create_output_path(ObjectKind::CellMap);
        Ok(Some(resources.write_object(path, cell_map.encode()).await?))
    }

    async fn spill_rows(
        self: &Arc<Self>,
        step: Step,
        encoder: Encoder,
        ranges: &[RowRange],
    ) -> Result<Vec<RunObject>> {
        let assign = |index: usize, resources| {
            let (rebuild, encoder, range) = (self.clone(), encoder.clone(), ranges[index].clone());
            async move {
                let (context, entry_use) = (&rebuild.context, EntryUse::Training);
                let create_path = || rebuild.create_scratch_path("spill");
                let rows =
                    encode_rows(context, &resources, &encoder, range, entry_use, create_path);
                Ok(rows.await?.runs)
            }
        };
        Ok(self.run_step(step, assign).await?.concat())
    }
}
