//! Backups to another store.

use std::sync::Arc;

use vlake_api::BackupResponse;
use vlake_backup::{BackupDestination, DESTINATION_TIMEOUT, back_up_table};
use vlake_core::{Error, InactivityTimer, Result, catch_panic};
use vlake_storage::{LimitedStore, Store, StoreClass, check_put_if_absent};
use vlake_table::Reader;

use crate::{Node, Shared, run_call};

/// A backup takes at most this fraction of the memory for writes.
pub(crate) const MEMORY_DIVISOR: usize = 4;

impl Node {
    /// Once it has begun, it runs to its end even if the caller gives up. A node runs one backup at a
    /// time, so a repeated call waits for the first and then finds little to copy. `check_path` refuses
    /// the paths of `destination` to which no registered file may be copied.
    pub async fn back_up_table(
        &self,
        table: &str,
        destination: Arc<dyn Store>,
        check_path: impl Fn(&str) -> Result<()> + Send + Sync + 'static,
    ) -> Result<BackupResponse> {
        let table = run_call("opening the table", self.shared.catalog.open_table(table)).await?;
        let (mut sender, receiver) = tokio::sync::oneshot::channel();
        let back_up = async move |node: &Node| {
            let Shared { environment, write_budget, .. } = &*node.shared;
            let destination =
                LimitedStore::new(destination, environment.with_separate_store_time())
                    .with_confirmed_flushes();
            let destination = Arc::new(destination.with_inactivity_timeout(DESTINATION_TIMEOUT))
                .with_class(StoreClass::Write);
            check_put_if_absent(&*destination, environment).await?;
            // A crashed backup may have staged rows that a purge has erased since.
            destination.remove_abandoned_uploads().await?;
            let destination =
                BackupDestination { store: destination, check_path: Box::new(check_path) };
            back_up_table(&table, destination, Reader::create_file_check, write_budget.clone())
                .await
        };
        let node = self.clone();
        self.shared.environment.spawn(async move {
            let _turn = tokio::select! {
                biased;
                turn = node.shared.backup_lock.lock() => turn,
                () = sender.closed() => return,
            };
            let back_up = InactivityTimer::run_call("the backup", back_up(&node));
            drop(sender.send(catch_panic(back_up).await.flatten()));
        });
        let report = receiver.await.map_err(|_| Error::unavailable("the node is stopping"))??;
        Ok(BackupResponse {
            snapshot: report.snapshot,
            oldest_snapshot: report.oldest_snapshot,
            damaged_paths: report.damaged_paths.iter().map(|path| path.to_string()).collect(),
            copied_object_count: report.object_count,
            copied_size_bytes: report.size_bytes,
        })
    }
}
