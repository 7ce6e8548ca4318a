//! Upgrades the tables of the upgrade list in the background.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use vlake_core::{ErrorKind, Result};

use crate::Catalog;
use crate::activation::upgrade::UpgradeList;

const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
/// While the upgrade waits for earlier nodes or for the store.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// While it waits for the repair of a table, whose check takes a request for each object.
const MAX_DAMAGE_RETRY_DELAY: Duration = Duration::from_secs(300);
const TABLE_CONCURRENCY: usize = 4;

impl Catalog {
    /// Returns once no table of the upgrade list awaits its upgrade. Every node runs it when it starts.
    pub async fn upgrade_tables(&self) {
        let list =
            repeat_until_done("the store", || UpgradeList::read_or_create(&self.inner.objects));
        let Some(list) = list.await else { return };
        let permits = &tokio::sync::Semaphore::new(TABLE_CONCURRENCY);
        let upgrade_table = |name: String| async move {
            let attempt = || async {
                let _permit = permits.acquire().await;
                self.open_log(&name).await?.attempt_upgrade().await
            };
            repeat_until_done(&name, attempt).await;
        };
        stream::iter(list.table_names).for_each_concurrent(None, upgrade_table).await;
    }
}

/// Returns `None` if there is nothing to upgrade.
async fn repeat_until_done<T, Work: Future<Output = Result<T>>>(
    subject: &str,
    start_work: impl Fn() -> Work,
) -> Option<T> {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        let error = match start_work().await {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        let max_delay = match error.kind() {
            ErrorKind::TableInactive | ErrorKind::TableNotFound => return None,
            ErrorKind::Unavailable => MAX_RETRY_DELAY,
            _ => MAX_DAMAGE_RETRY_DELAY,
        };
        if error.kind() != ErrorKind::Unavailable {
            tracing::warn!(subject, %error, "the upgrade has failed, and will be repeated");
        } else if delay == FIRST_RETRY_DELAY {
            tracing::info!(subject, %error, "the upgrade is pending");
        }
        sleep(delay).await;
        delay = (delay * 2).min(max_delay);
    }
}
