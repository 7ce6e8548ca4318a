//! Makes a table writable: checks that it is complete, activates it, and upgrades it if an earlier release
//! has written it. `reader::activation` describes the objects of an activation.

mod check;
mod cleanup;
mod partitions;
mod rewrite;
pub(crate) mod upgrade;
mod write_order;

use futures::FutureExt;
use vlake_core::{Deadline, Error, Result, SnapshotId, catch_panic};
use vlake_storage::reject_failed_writeback;

use crate::TableWriter;
use crate::commit::Attempt;
use crate::state::command::Change;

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
    /// releases do not prevent it, and neither does a log that ends with a drop.
    pub async fn activate(&self, force: bool) -> Result<SnapshotId> {
        self.refresh_head().await?;
        if !force {
            self.check_drop().await?;
        }
        let mode = if force { ActivationMode::Forced } else { ActivationMode::Requested };
        // The cached activation may be that of a directory which a restore has replaced.
        while self.needs_upgrade() || !self.has_intact_activation().await? {
            let (table, _caller) = (self.clone(), self.committer.activation_calls.add_caller());
            let (attempt, is_own) =
                self.join_attempt(async move { table.run_activation(mode).await });
            // The attempt of another caller may have had other preconditions.
            if let Err(error) = attempt.await
                && is_own
            {
                return Err(error);
            }
        }
        self.exclude_running_backup().await?;
        Ok(self.inner.head.get_id())
    }

    /// A backup may have found the table inactive, and not have committed yet. This commit changes nothing,
    /// but it either follows the entries of that backup, or makes the backup fail before it adds them.
    async fn exclude_running_backup(&self) -> Result<()> {
        let record = self.inner.log.read_backup_record().await?;
        self.refresh_head().await?;
        if let Some((head, record)) = self.inner.head.get().snapshot.zip(record)
            && record.placeholder_id > head.get_id()
            && record.snapshot < record.placeholder_id
        {
            let change = Change::RecordSweep { oldest_snapshot: 0 };
            self.submit(&head, change, None, Deadline::NONE).await?;
        }
        Ok(())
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
            let work = table.committer.activation_calls.run_task(Box::pin(work));
            let result = catch_panic(work).await.flatten();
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
            // MinIO can lose an object between its check and the sync below, which would succeed.
            let store = &self.inner.log.objects.store;
            if store.has_blocking_reads() && mode != ActivationMode::Automatic {
                store.sync_all().await?;
            }
            self.check_completeness(force).await?;
            match mode {
                ActivationMode::Automatic => self.check_later_objects().await?,
                _ => self.delete_posts_and_leases().await?,
            }
            // The program that has copied the table may have synced nothing.
            store.sync_all().await.map_err(reject_failed_writeback)?;
            match mode {
                ActivationMode::Automatic => self.write_activation().await?,
                _ => self.replace_activation().await?,
            }
            tracing::info!(table = self.get_name(), "activated the table");
        }
        if self.needs_upgrade() { self.commit_upgrade(force).await } else { Ok(()) }
    }
}
