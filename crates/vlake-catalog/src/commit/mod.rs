//! The path of a write into the log: submission, admission, forwarding, helping and group commit.
//!
//! These modules use each other, because a commit can cause further ones: a checkpoint, or the release of
//! an abandoned write.

pub(crate) mod committer;
pub(crate) mod dropped_keys;
pub(crate) mod earlier_writes;
mod flush;
pub(crate) mod forwarding;
mod helping;
pub(crate) mod lifecycle;
pub(crate) mod open_writes;
pub(crate) mod plan;
mod responses;
pub(crate) mod row_lock;
pub(crate) mod submit;
pub(crate) mod waiters;
pub(crate) mod write_permit;
pub(crate) mod write_window;

use std::ops::Deref;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use vlake_core::Result;

use self::committer::Committer;
use self::row_lock::LockExpiries;
use crate::TableReader;

/// The result of an activation or an upgrade, for each caller that waits for it.
pub(crate) type Attempt = Shared<BoxFuture<'static, Result<()>>>;

/// Waits for the upgrade of a table that is not writable. The upgrade ends with a commit, so a higher
/// layer supplies it.
pub(crate) type WaitForUpgrade = fn(&TableWriter) -> BoxFuture<'_, Result<()>>;

/// The calls of a table that may commit. It dereferences to the calls that do not. Cheap to clone.
#[derive(Clone)]
pub struct TableWriter {
    reader: TableReader,
    pub(crate) committer: Arc<Committer>,
    lock_expiries: Arc<LockExpiries>,
    wait_for_upgrade: WaitForUpgrade,
}

impl Deref for TableWriter {
    type Target = TableReader;

    fn deref(&self) -> &TableReader {
        &self.reader
    }
}

impl TableWriter {
    pub(crate) fn new(reader: TableReader, wait_for_upgrade: WaitForUpgrade) -> Self {
        Self {
            reader,
            committer: Arc::new(Committer::new()),
            lock_expiries: Arc::default(),
            wait_for_upgrade,
        }
    }

    /// Returns once the table accepts commits, which may take its upgrade. Fails with `TableInactive` if
    /// that needs [`Self::activate`], and with `Unavailable` while the upgrade is pending.
    pub async fn ensure_writable(&self) -> Result<()> {
        if self.is_writable().await? {
            return Ok(());
        }
        (self.wait_for_upgrade)(self).await
    }
}
