//! Builds deltas for the files that were committed after those of the base runs.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::sync::MutexGuard;
use tokio::time::Instant;
use vlake_catalog::{BuildOutput, DeltaRun, ObjectKind, Snapshot};
use vlake_core::Result;

use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::backlog::{
    FilePrefix, compute_backlog_limits, compute_first_build_capacity, compute_max_delta_rows,
};
use crate::delta::{CreatePath, announce_delta, build_delta, build_deltas};
use crate::rows::{Boundary, estimate_cost, split_rows};
use crate::run::Encoder;

/// The files that arrive during the last round are uncovered after the publication, so rounds
/// repeat until one is this short.
const MAX_LAST_ROUND_DURATION: Duration = Duration::from_millis(500);
/// Rounds also end when one has over this share of the previous one's rows, so that ingest cannot
/// delay the publication forever.
const MAX_ROUND_RATIO: f64 = 0.75;
/// A shared round has this many times fewer tasks than other steps, because each adds a delta.
const TASK_SIZE_FACTOR: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Owners {
    Cold,
    /// They hold the new generation, and load each further delta.
    Warm,
}

impl Rebuild {
    /// All files, unless those after `covered` are a bulk backlog. That is left to the next build,
    /// but the new generation covers at least the files that the current one does.
    pub(super) fn select_catch_up_files(
        &self,
        head: &Snapshot,
        base_files: FilePrefix,
        covered: FilePrefix,
    ) -> FilePrefix {
        let pending = head.get_pending_writes();
        let skipped = pending
            .iter()
            .filter(|it| it.is_deferred && it.file_ids.start >= base_files.file_id_end);
        let mut files = FilePrefix::from_all_files(head);
        files.row_count -= skipped.map(|write| write.row_count).sum::<u64>();
        let options = &self.context.node.options;
        let max_row_count =
            compute_max_delta_rows(options, head.get_settings(), base_files.row_count);
        let row_count = files.row_count.saturating_sub(covered.row_count);
        // What the gate has admitted beyond the scan budget must not become a bulk backlog, which would stop
        // the deltas until the next build. The factor allows for the last write and for the reserved rate.
        let is_admitted_excess = head.get_generation().is_none()
            && row_count > compute_backlog_limits(options, head).max_uncovered_row_count
            && row_count <= compute_first_build_capacity(options, head).saturating_mul(2);
        if row_count <= max_row_count || is_admitted_excess {
            return files;
        }
        let row_count = files
            .row_count
            .saturating_sub(head.get_uncovered_row_count() + pending.get_queued_row_count());
        covered.max(FilePrefix { file_id_end: head.get_covered_end(), row_count })
    }

    /// Adds deltas on all index nodes, up to `files` at first, until few files remain.
    pub(super) async fn catch_up_on_all_nodes(
        self: &Arc<Self>,
        encoder: &Encoder,
        output: &mut BuildOutput,
        mut files: FilePrefix,
    ) -> Result<()> {
        let base_files = self.get_base_files(&output.extension);
        let mut max_row_count = f64::INFINITY;
        for round in 0.. {
            let covered = self.get_covered_files(output);
            let row_count = files.row_count.saturating_sub(covered.row_count);
            if !self.plan.is_step_shared(row_count) || row_count as f64 > max_row_count {
                break;
            }
            max_row_count = MAX_ROUND_RATIO * row_count as f64;
            let file_ids = covered.file_id_end..files.file_id_end;
            let task_row_count = self
                .plan
                .compute_task_row_count(TASK_SIZE_FACTOR * estimate_cost(&file_ids, row_count));
            let ranges =
                split_rows(&self.context, file_ids, task_row_count, Boundary::File).await?;
            let build = |index: usize, resources| {
                let (context, encoder) = (self.context.clone(), encoder.clone());
                let (range, create_path) = (ranges[index].clone(), self.get_delta_path_factory());
                async move { build_delta(&context, &resources, &encoder, range, create_path).await }
            };
            let select_files = move |rebuild: &Self, head: &Snapshot| {
                rebuild.select_catch_up_files(head, base_files, files)
            };
            let (name, task_count) = (format!("catch-up-{round}"), ranges.len());
            let step = Step::new(name, Phase::Publish, 0.97..0.97, task_count)
                .with_task_memory(self.measure_assignment_memory(&encoder.model, &ranges));
            let deltas;
            (deltas, files) = self.run_step_and_select_files(step, select_files, build).await?;
            output.deltas.extend(deltas);
        }
        Ok(())
    }

    /// Adds deltas on this node, without claims or markers, until a round is short. Cold owners get
    /// one round, because further files arrive while they load.
    pub(super) async fn catch_up_locally(
        &self,
        encoder: &Encoder,
        output: &mut BuildOutput,
        owners: Owners,
    ) -> Result<()> {
        let mut max_row_count = f64::INFINITY;
        loop {
            let started_at = Instant::now();
            let row_count = self.add_deltas(encoder, output, owners).await? as f64;
            let is_short = started_at.elapsed() <= MAX_LAST_ROUND_DURATION;
            if owners == Owners::Cold || is_short || row_count >= max_row_count {
                return Ok(());
            }
            max_row_count = MAX_ROUND_RATIO * row_count;
        }
    }

    /// The last rounds, for owners that hold the new generation. Publish it before dropping the guard.
    pub(super) async fn finish_catch_up(
        &self,
        encoder: &Encoder,
        output: &mut BuildOutput,
    ) -> Result<MutexGuard<'_, ()>> {
        self.catch_up_locally(encoder, output, Owners::Warm).await?;
        let guard = self.context.swap_lock.lock().await;
        let (head, covered) = (self.context.get_head()?, self.get_covered_files(output));
        let files =
            self.select_catch_up_files(&head, self.get_base_files(&output.extension), covered);
        let limits = compute_backlog_limits(&self.context.node.options, &head);
        if files.row_count.saturating_sub(covered.row_count) > limits.max_uncovered_row_count {
            self.add_deltas(encoder, output, Owners::Warm).await?;
        }
        Ok(guard)
    }

    /// Runs one round, and returns its number of rows.
    async fn add_deltas(
        &self,
        encoder: &Encoder,
        output: &mut BuildOutput,
        owners: Owners,
    ) -> Result<u64> {
        let (context, base_files) = (&self.context, self.get_base_files(&output.extension));
        let (head, covered) = (context.get_head()?, self.get_covered_files(output));
        let files = self.select_catch_up_files(&head, base_files, covered);
        let file_ids = covered.file_id_end..files.file_id_end;
        let row_count = files.row_count.saturating_sub(covered.row_count);
        let mut deltas =
            build_deltas(context, encoder, file_ids, row_count, self.get_delta_path_factory())
                .await?;
        while let Some(delta) = deltas.try_next().await? {
            if owners == Owners::Warm {
                announce_delta(context, &head, &self.build.create_generation(output), &delta).await;
            }
            output.deltas.push(delta);
        }
        Ok(row_count)
    }

    fn get_covered_files(&self, output: &BuildOutput) -> FilePrefix {
        let add_delta = |files: FilePrefix, delta: &DeltaRun| FilePrefix {
            file_id_end: delta.file_ids.end,
            row_count: files.row_count + delta.row_count,
        };
        output.deltas.iter().fold(self.get_base_files(&output.extension), add_delta)
    }

    fn get_delta_path_factory(&self) -> impl CreatePath + use<> {
        let build_id = self.build.id;
        move |head: &Snapshot| head.create_build_path(build_id, ObjectKind::DeltaRun)
    }
}
