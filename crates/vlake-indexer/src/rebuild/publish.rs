//! The last step of a rebuild: catch up, warm, calibrate and commit.

use std::sync::Arc;

use tokio::time::Instant;
use vlake_catalog::{BuildOutput, Generation, MeasuredRecall, ObjectKind, ObjectRef, Operation};
use vlake_core::{Error, Result};
use vlake_index::MAX_PRECISION;
use vlake_table::GroundTruth;

use super::catch_up::Owners;
use super::{Phase, Rebuild};
use crate::run::Encoder;

impl Rebuild {
    /// Runs on the leader. A new leader repeats the step. Abandons the build for one with more precise
    /// codes if it misses the recall target.
    pub(super) async fn publish_generation(
        &self,
        encoder: &Encoder,
        mut output: BuildOutput,
        truth: GroundTruth,
        row_sample_path: Option<Arc<str>>,
    ) -> Result<()> {
        let (context, table) = (&self.context, self.context.table.get_name());
        self.progress.record(Phase::Publish, &(0.97..1.0), 0.0);
        context.wait_until(|| context.is_leader()).await;
        let (path, bytes) = (self.create_output_path(ObjectKind::GroundTruth), truth.encode());
        let size_bytes = bytes.len() as u64;
        let write_truth = context.node.background.store.put(&path, bytes);
        futures::try_join!(write_truth, self.catch_up_locally(encoder, &mut output, Owners::Cold))?;
        output.calibration.ground_truth = Some(ObjectRef { path, size_bytes });

        let started_at = Instant::now();
        let generation = self.build.create_generation(&output);
        let (recall, cell_map) = futures::try_join!(
            self.calibrate_generation(&generation),
            self.write_cell_map(encoder)
        )?;
        output.cell_map = cell_map;
        let (elapsed, precision) = (started_at.elapsed(), output.calibration.precision);
        tracing::info!(table, ?elapsed, precision, ?recall, "loading and calibration ended");
        // Without a measurement the effort stays, because the recall monitor may have raised it.
        let current_effort = context.get_head()?.get_generation().map(|it| it.search_effort);
        let measured_effort = recall.as_ref().map(|recall| recall.search_effort);
        output.search_effort = measured_effort.or(current_effort).unwrap_or(output.search_effort);
        output.calibration.recall = recall;
        if output.calibration.misses_target() {
            tracing::warn!(table, precision, "the build misses the recall target");
            metrics::counter!("vlake_indexer_recall_misses_total").increment(1);
            if precision < MAX_PRECISION {
                *context.retry_precision.lock() = Some((self.build.generation, precision + 1));
                return context.commit(Operation::AbandonBuild { build_id: self.build.id }).await;
            }
        }
        if let Some(observer) = &context.node.observer {
            let (head, generation) = (context.get_head()?, self.build.create_generation(&output));
            let measure_classes = observer.measure_classes(&head, &generation, row_sample_path);
            output.calibration.classes = self.activity.run_wait(measure_classes).await;
            if head.get_generation().is_some() {
                self.activity.run_wait(observer.prepare_swap(&head, &generation)).await;
            }
        }
        let _guard = self.finish_catch_up(encoder, &mut output).await?;
        *context.built_encoder.lock() = Some((output.model.clone(), encoder.clone()));
        context.commit(Operation::PublishGeneration { build_id: self.build.id, output }).await
    }

    /// Has no timeout: the observer returns when the query nodes are done or make no progress.
    async fn calibrate_generation(
        &self,
        generation: &Generation,
    ) -> Result<Option<MeasuredRecall>> {
        let Some(observer) = &self.context.node.observer else { return Ok(None) };
        let head = self.context.get_head()?;
        if head.get_build().is_none_or(|build| build.id != self.build.id) {
            return Err(Error::conflict(format!("build {} has ended", self.build.id)));
        }
        Ok(self.activity.run_wait(observer.observe_generation(&head, generation)).await)
    }
}
