//! The external sort that turns all rows into base runs.

use std::sync::Arc;

use vlake_catalog::{ObjectKind, ObjectRef, RunObject};
use vlake_core::Result;
use vlake_index::{Model, ShardId};

use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::Resources;
use crate::rows::{Deletes, RowRange};
use crate::run::{Merger, encode_rows, merge_block_runs, write_base_run};

impl Rebuild {
    /// Returns the spills in row order, and the deletion vectors of the rows that were dropped.
    pub(super) async fn assign_rows(
        self: &Arc<Self>,
        model: &Arc<Model>,
        ranges: &[RowRange],
    ) -> Result<(Vec<RunObject>, Vec<ObjectRef>)> {
        let task_count = ranges.len();
        let step =
            Step { name: "assign".into(), phase: Phase::Assign, fractions: 0.2..0.55, task_count };
        let assign = |index: usize, resources| {
            self.clone().assign_range(resources, model.clone(), ranges[index].clone())
        };
        let outputs = self.run_step(step, assign).await?;
        let (spills, deletion_vectors): (Vec<_>, Vec<_>) = outputs.into_iter().unzip();
        Ok((spills.concat(), deletion_vectors.into_iter().flatten().collect()))
    }

    async fn assign_range(
        self: Arc<Self>,
        resources: Arc<Resources>,
        model: Arc<Model>,
        range: RowRange,
    ) -> Result<(Vec<RunObject>, Option<ObjectRef>)> {
        let create_path = || self.create_scratch_path("spill");
        let encoded =
            encode_rows(&self.context, &resources, &model, range, Deletes::Apply, create_path)
                .await?;
        if encoded.hidden_rows.is_empty() {
            return Ok((encoded.runs, None));
        }
        let path = self.create_output_path(ObjectKind::DeletionVectors);
        let deletion_vectors =
            self.snapshot.write_deletion_vectors(path, &encoded.hidden_rows).await?;
        Ok((encoded.runs, Some(deletion_vectors)))
    }

    /// Reduces the spills to as many as one task can merge. Most builds need no such pass.
    pub(super) async fn merge_spills(
        self: &Arc<Self>,
        model: &Arc<Model>,
        mut spills: Vec<RunObject>,
    ) -> Result<Vec<RunObject>> {
        let max_fan_in = self.plan.parameters.max_fan_in;
        let mut block_size_bytes = self.context.node.options.block_size_bytes;
        for pass in 0.. {
            if spills.len() <= max_fan_in {
                break;
            }
            // Fewer outputs than necessary leave room for larger blocks, which keep their
            // directories small and their reads large.
            let group_size = (4 * spills.len().div_ceil(max_fan_in)).min(max_fan_in);
            let groups: Vec<_> = spills.chunks(group_size).collect();
            let task_count = groups.len();
            if task_count <= max_fan_in {
                block_size_bytes *= max_fan_in / task_count;
            }
            let merge = |index: usize, resources| {
                let (model, inputs) = (model.clone(), groups[index].to_vec());
                let path = self.create_scratch_path("spill");
                async move {
                    merge_block_runs(&resources, &model, &inputs, path, block_size_bytes).await
                }
            };
            let name = format!("merge-{pass}");
            let step = Step { name, phase: Phase::Assign, fractions: 0.55..0.56, task_count };
            spills = self.run_step(step, merge).await?;
        }
        Ok(spills)
    }

    /// Returns each shard's base run and its number of entries.
    pub(super) async fn finish_shards(
        self: &Arc<Self>,
        model: &Arc<Model>,
        spills: Vec<RunObject>,
    ) -> Result<Vec<(RunObject, u64)>> {
        let spills: Arc<[RunObject]> = spills.into();
        let finish = |shard: usize, resources| {
            let (model, spills) = (model.clone(), spills.clone());
            let path = self.create_output_path(ObjectKind::BaseRun);
            async move {
                let clusters = model.get_shard_clusters(shard as ShardId);
                let merger = Merger::open(&resources, &model, None, &spills, clusters).await?;
                let base = write_base_run(&resources, &model, merger, None, path).await?;
                Ok((base.object, base.row_count))
            }
        };
        let task_count = model.get_shard_count();
        let step =
            Step { name: "finish".into(), phase: Phase::Finish, fractions: 0.55..0.97, task_count };
        self.run_step(step, finish).await
    }
}
