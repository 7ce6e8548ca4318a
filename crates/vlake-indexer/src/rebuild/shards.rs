//! The external sort that turns all rows into base runs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_catalog::{BaseExtension, ObjectKind, ObjectRef, RunObject, Snapshot};
use vlake_core::{FileId, OutlyingClusters, Result};
use vlake_index::Model;

use super::ground_truth::{FoundRows, QueryScan, TaskScan};
use super::routes::{RoutesPath, read_routes};
use super::spill_merge::{Partition, measure_shard_memory, open_shard};
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::backlog::{FilePrefix, estimate_entry_size_bytes};
use crate::resources::Resources;
use crate::rows::{Boundary, RowRange, estimate_cost, split_rows};
use crate::run::{BlockRun, EncodedRows, Encoder, EntryUse, encode_rows, write_base_run};
use crate::task_memory::TaskMemory;

/// The spills of one task that can have a block index.
const MAX_TASK_INDEX_COUNT: usize = 2;

/// The result of assigning consecutive rows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Assignment {
    /// In row order.
    pub spills: Vec<BlockRun>,
    /// Of the rows that were dropped.
    pub deletion_vectors: Vec<ObjectRef>,
    pub squared_error_sum: f64,
    pub outlying_clusters: OutlyingClusters,
    pub found_rows: FoundRows,
}

impl Assignment {
    fn append(&mut self, other: Self) {
        self.spills.extend(other.spills);
        self.deletion_vectors.extend(other.deletion_vectors);
        self.squared_error_sum += other.squared_error_sum;
        self.outlying_clusters.extend(other.outlying_clusters.iter());
        self.found_rows.extend(other.found_rows);
    }
}

impl Rebuild {
    /// Also returns the files that the table had when the step ended.
    pub(super) async fn assign_rows(
        self: &Arc<Self>,
        step: Step,
        encoder: &Encoder,
        scan: &QueryScan,
        ranges: &[RowRange],
        routes: &[RoutesPath],
    ) -> Result<(Assignment, FilePrefix)> {
        let assign = |index: usize, resources| {
            self.clone().assign_range(
                resources,
                encoder.clone(),
                scan.start_task(),
                ranges[index].clone(),
                routes.get(index).cloned().flatten(),
            )
        };
        let select_files = |_: &Self, head: &Snapshot| FilePrefix::from_all_files(head);
        let step = step.with_task_memory(self.measure_assignment_memory(&encoder.model, ranges));
        let (outputs, files) = self.run_step_and_select_files(step, select_files, assign).await?;
        let mut assignment = Assignment::default();
        outputs.into_iter().for_each(|output| assignment.append(output));
        Ok((assignment, files))
    }

    /// Adds the rest of `files`, which were committed since the build began, so that they go into
    /// the base runs. Fewer rows than one task's are left to the catch-up.
    pub(super) async fn extend_assignment(
        self: &Arc<Self>,
        encoder: &Encoder,
        scan: &QueryScan,
        assignment: &mut Assignment,
        files: FilePrefix,
    ) -> Result<BaseExtension> {
        let row_count = files.row_count - self.build.row_count;
        if row_count < self.plan.min_task_row_count.max(1)
            || !self.spills.grow_to(self.measure_spills(&encoder.model, files.row_count)).await
        {
            return Ok(BaseExtension::default());
        }
        let file_ids = self.build.file_id_end..files.file_id_end;
        let file_count = file_ids.len() as FileId;
        let task_row_count = self.plan.compute_task_row_count(estimate_cost(&file_ids, row_count));
        let ranges = split_rows(&self.context, file_ids, task_row_count, Boundary::Row).await?;
        let step = Step::new("extend", Phase::Assign, 0.68..0.68, ranges.len());
        let (added, _) = self.assign_rows(step, encoder, scan, &ranges, &[]).await?;
        let squared_error_sum = added.squared_error_sum;
        assignment.append(added);
        Ok(BaseExtension { file_count, row_count, squared_error_sum })
    }

    /// A model that keeps original vectors has larger entries than the plan assumes.
    pub(super) fn measure_spills(&self, model: &Model, row_count: u64) -> u64 {
        let planned_size_bytes = estimate_entry_size_bytes(self.snapshot.get_settings());
        row_count * planned_size_bytes.max(model.get_entry_size_bytes() as u64)
    }

    /// The memory with which a task writes the entries of any of `ranges` as one run.
    pub(super) fn measure_assignment_memory(
        &self,
        model: &Model,
        ranges: &[RowRange],
    ) -> TaskMemory {
        let row_count = ranges.iter().map(|range| range.row_count).max().unwrap_or(0);
        let size_bytes =
            self.measure_spills(model, row_count) + row_count * self.plan.route_size_bytes;
        TaskMemory::from_buffer_size(size_bytes as usize)
    }

    pub(super) async fn write_spills(
        &self,
        resources: &Arc<Resources>,
        encoder: &Encoder,
        range: RowRange,
        entry_use: EntryUse,
    ) -> Result<EncodedRows> {
        let (context, layout) = (&self.context, self.plan.shuffle);
        let (block_size_bytes, create_path) =
            (layout.block_size_bytes, || self.create_scratch_path("spill"));
        let mut rows = encode_rows(
            context,
            resources,
            encoder,
            range,
            entry_use,
            block_size_bytes,
            create_path,
        )
        .await?;
        // A node with less memory writes more spills than the plan has allowed indexes for.
        let index_count = usize::from(layout.has_block_indexes) * MAX_TASK_INDEX_COUNT;
        rows.runs.iter_mut().skip(index_count).for_each(|run| run.index = None);
        Ok(rows)
    }

    async fn assign_range(
        self: Arc<Self>,
        resources: Arc<Resources>,
        encoder: Encoder,
        scan: Arc<TaskScan>,
        range: RowRange,
        routes: RoutesPath,
    ) -> Result<Assignment> {
        let route_use = read_routes(&resources, &encoder.model, &range, routes).await?;
        let EncodedRows { runs, hidden_rows, squared_error_sum, outlying_clusters, .. } = self
            .write_spills(&resources, &encoder, range, EntryUse::Base(scan.clone(), route_use))
            .await?;
        let mut deletion_vectors = Vec::new();
        if !hidden_rows.is_empty() {
            let path = self.create_output_path(ObjectKind::DeletionVectors);
            deletion_vectors.push(self.snapshot.write_deletion_vectors(path, &hidden_rows).await?);
        }
        Ok(Assignment {
            spills: runs,
            deletion_vectors,
            squared_error_sum,
            outlying_clusters,
            found_rows: scan.take_found_rows(),
        })
    }

    /// Returns each shard's base run with its number of entries, and the files that catch-up deltas
    /// should reach. `partitions` hold `base_files`.
    pub(super) async fn finish_shards(
        self: &Arc<Self>,
        model: &Arc<Model>,
        partitions: Vec<Partition>,
        base_files: FilePrefix,
    ) -> Result<(Vec<(RunObject, u64)>, FilePrefix)> {
        let partitions: Arc<[Partition]> = partitions.into();
        let _held_memory = self.hold_block_indexes(&partitions);
        let finish = |shard: usize, resources| {
            let (rebuild, model, partitions) = (self.clone(), model.clone(), partitions.clone());
            let path = self.create_output_path(ObjectKind::BaseRun);
            async move {
                let merger = open_shard(&resources, &model, &partitions, shard).await?;
                let base = write_base_run(&resources, &model, merger, None, path).await?;
                if base.has_split_cluster {
                    rebuild.report_quality_loss(
                        "segments",
                        format_args!(
                            "divides large clusters of shard {shard} into several segments"
                        ),
                    );
                }
                Ok((base.object, base.row_count))
            }
        };
        let step = Step::new("finish", Phase::Finish, 0.68..0.97, model.get_shard_count())
            .with_task_memory(measure_shard_memory(&partitions));
        let select_files = move |rebuild: &Self, head: &Snapshot| {
            rebuild.select_catch_up_files(head, base_files, base_files)
        };
        let output = self.run_step_and_select_files(step, select_files, finish).await?;
        self.release_spills(&partitions).await;
        Ok(output)
    }
}
