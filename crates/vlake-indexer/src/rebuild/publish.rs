//! The last step of a rebuild: catch up, warm, calibrate and commit.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use vlake_catalog::{BuildOutput, Operation};
use vlake_core::Result;
use vlake_index::Model;

use super::catch_up::Owners;
use super::{Phase, Rebuild};

/// The rate at which all query nodes together are expected to load a generation.
const MIN_WARM_BYTES_PER_SECOND: u64 = 100 << 20;

impl Rebuild {
    /// Runs on the leader. A new leader repeats the step.
    pub(super) async fn publish_generation(
        &self,
        model: &Arc<Model>,
        mut output: BuildOutput,
    ) -> Result<()> {
        let context = &self.context;
        self.progress.record(Phase::Publish, &(0.97..1.0), 0.0);
        context.wait_until(|| context.is_leader()).await;
        self.catch_up_locally(model, &mut output, Owners::Cold).await?;

        let (head, generation) = (context.get_head()?, self.build.create_generation(&output));
        let options = &context.node.options;
        let size_bytes: u64 = generation.bases.iter().map(|base| base.object.size_bytes).sum();
        let load_time = Duration::from_secs(size_bytes / MIN_WARM_BYTES_PER_SECOND);
        let timeout = options.base_warm_timeout + load_time.min(options.stall_timeout / 2);
        let warm = context
            .notify_observer(timeout, |observer| observer.observe_generation(&head, &generation));
        let started_at = Instant::now();
        let measured_effort = warm.await.flatten();
        let (table, elapsed) = (context.table.get_name(), started_at.elapsed());
        tracing::info!(table, ?elapsed, measured_effort, "loading and calibration ended");
        // Without a measurement the effort stays, because the recall monitor may have raised it.
        let current_effort = context.get_head()?.get_generation().map(|it| it.search_effort);
        output.search_effort = measured_effort.or(current_effort).unwrap_or(output.search_effort);
        let _guard = self.finish_catch_up(model, &mut output).await?;
        context.commit(Operation::PublishGeneration { build_id: self.build.id, output }).await
    }
}
