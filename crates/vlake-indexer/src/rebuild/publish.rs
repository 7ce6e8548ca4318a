//! The last step of a rebuild: catch up, warm, calibrate and commit.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::Instant;
use vlake_catalog::{BuildOutput, ObjectKind, ObjectRef, Operation, RunObject, Snapshot};
use vlake_core::Result;
use vlake_index::Model;

use super::{Phase, Rebuild};
use crate::delta::{announce_delta, build_deltas};

/// The files that arrive during the last round are uncovered after the publication, so rounds
/// repeat until one is this short.
const MAX_LAST_ROUND_DURATION: Duration = Duration::from_millis(500);
/// Ingest that is faster than the catch-up must not delay the publication forever.
const MAX_ROUND_COUNT: usize = 8;
/// The rate at which all query nodes together are expected to load a generation.
const MIN_WARM_BYTES_PER_SECOND: u64 = 100 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Owners {
    Cold,
    /// They hold the new generation, and load each further delta.
    Warm,
}

impl Rebuild {
    /// Runs on the leader. A new leader repeats the step.
    pub(super) async fn publish_generation(
        &self,
        model: &Arc<Model>,
        model_object: ObjectRef,
        bases: Vec<(RunObject, u64)>,
        deletion_vectors: Vec<ObjectRef>,
    ) -> Result<()> {
        let context = &self.context;
        self.progress.record(Phase::Publish, &(0.97..1.0), 0.0);
        context.wait_until(|| context.is_leader()).await;
        let mut output = BuildOutput {
            model: model_object,
            search_effort: 1.0,
            bases,
            deltas: Vec::new(),
            deletion_vectors,
        };
        self.catch_up(model, &mut output, Owners::Cold).await?;

        let (head, generation) = (context.get_head()?, self.build.create_generation(&output));
        let options = &context.node.options;
        let size_bytes: u64 = generation.bases.iter().map(|base| base.object.size_bytes).sum();
        let load_time = Duration::from_secs(size_bytes / MIN_WARM_BYTES_PER_SECOND);
        let timeout = options.base_warm_timeout + load_time.min(options.stall_timeout / 2);
        let warm = context
            .notify_observer(timeout, |observer| observer.observe_generation(&head, &generation));
        if let Some(search_effort) = warm.await.flatten() {
            output.search_effort = search_effort;
        }
        self.catch_up(model, &mut output, Owners::Warm).await?;
        context.commit(Operation::PublishGeneration { build_id: self.build.id, output }).await
    }

    /// Adds deltas for the files that were committed since the build began.
    async fn catch_up(
        &self,
        model: &Arc<Model>,
        output: &mut BuildOutput,
        owners: Owners,
    ) -> Result<()> {
        let build_id = self.build.id;
        let create_path =
            move |head: &Snapshot| head.create_build_path(build_id, ObjectKind::DeltaRun);
        for _ in 0..MAX_ROUND_COUNT {
            let started_at = Instant::now();
            let head = self.context.get_head()?;
            let generation = self.build.create_generation(output);
            let file_ids = generation.get_covered_end()..head.get_next_file_id();
            let row_count =
                head.get_row_count() - self.build.row_count - generation.added_row_count;
            let mut deltas =
                build_deltas(&self.context, model, file_ids, row_count, create_path).await?;
            while let Some(delta) = deltas.try_next().await? {
                if owners == Owners::Warm {
                    announce_delta(
                        &self.context,
                        &head,
                        &self.build.create_generation(output),
                        &delta,
                    )
                    .await;
                }
                output.deltas.push(delta);
            }
            if started_at.elapsed() <= MAX_LAST_ROUND_DURATION {
                break;
            }
        }
        Ok(())
    }
}
