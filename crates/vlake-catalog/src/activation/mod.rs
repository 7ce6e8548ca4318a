//! Makes a table writable: checks that it is complete, activates it, and upgrades it if an earlier release
//! has written it. `reader::activation` describes the objects of an activation.

mod check;
mod rewrite;
pub(crate) mod upgrade;
mod write_order;

use futures::FutureExt;
use vlake_core::{Error, Result, SnapshotId};

use crate::TableWriter;
use crate::commit::Attempt;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ActivationMode {
    /// By the upgrade. No operator has stated that the table is complete.
    Automatic,
    Requested,
    Forced,
}

impl TableWriter {
    /// Makes the table writable if it passes the checks of [`check`], and returns its head. The work
    /// continues if the future is dropped. With `force`, missing objects and the heartbeats of earlier
    /// releases do not prevent it.
    pub async fn activate(&self, force: bool) -> Result<SnapshotId> {
        self.refresh_head().await?;
        let mode = if force { ActivationMode::Forced } else { ActivationMode::Requested };
        // The cached activation may be that of a directory which a restore has replaced.
        while self.needs_upgrade() || !self.has_intact_activation().await? {
            let table = self.clone();
            let (attempt, is_own) =
                self.join_attempt(async move { table.run_activation(mode).await });
            // The attempt of another caller may have had other preconditions.
            if let Err(error) = attempt.await
                && is_own
            {
                return Err(error);
            }
        }
        Ok(self.inner.head.get_id())
    }

    /// Returns the attempt that is running, or starts `work` as one and then returns true too.
    fn join_attempt(
        &self,
        work: impl Future<Output = Result<()>> + Send + 'static,
    ) -> (Attempt, bool) {
        let mut running = self.committer.activation_attempt.lock();
        if let Some(attempt) = &*running {
            return (attempt.clone(), false);
        }
        let (table, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        self.get_environment().spawn(async move {
            let result = work.await;
            table.committer.activation_attempt.lock().take();
            sender.send(result).ok();
        });
        let result = receiver
            .map(|it| it.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down"))));
        (running.insert(result.boxed().shared()).clone(), true)
    }

    /// Each step can be repeated, so the next attempt continues that of a node that was killed.
    async fn run_activation(&self, mode: ActivationMode) -> Result<()> {
        let force = mode == ActivationMode::Forced;
        self.refresh_head().await?;
        if !force && self.needs_upgrade() {
            self.inner.log.objects.earlier_nodes.check_stopped().await?;
        }
        if !self.has_intact_activation().await? {
            self.check_completeness(force).await?;
            if mode == ActivationMode::Automatic {
                self.check_later_objects().await?;
                self.write_activation().await?;
            } else {
                self.replace_activation().await?;
            }
            tracing::info!(table = self.get_name(), "activated the table");
        }
        if self.needs_upgrade() { self.commit_upgrade(force).await } else { Ok(()) }
    }
}
