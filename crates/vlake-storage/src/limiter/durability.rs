//! Makes writes to MinIO durable.
//!
//! MinIO publishes and deletes an object by a rename, and syncs no directory. The next synchronous write to
//! a drive commits the file system's journal, and so that rename. The start of an upload is such a write,
//! takes no lock, and goes to the drives of its key. See journal/minio-durability.md.

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::Result;

use super::LimitedStore;
use crate::{CHECK_PREFIX, Store};

/// A hash assigns each key to one erasure set. So many keys miss one of 8 sets once in 600 calls, and one of 4 almost never.
const FLUSHED_KEY_COUNT: usize = 64;
const FLUSH_CONCURRENCY: usize = 8;

impl LimitedStore {
    /// Makes the completed writes to the drives of `path` durable. Dropping the upload aborts it.
    pub(super) async fn flush_drives(&self, path: &str) -> Result<()> {
        if self.has_blocking_reads() { self.start_upload(path).await.map(drop) } else { Ok(()) }
    }

    pub(super) async fn flush_all_drives(&self) -> Result<()> {
        let flush =
            |index| async move { self.flush_drives(&format!("{CHECK_PREFIX}flush-{index}")).await };
        stream::iter(0..FLUSHED_KEY_COUNT)
            .map(flush)
            .buffer_unordered(FLUSH_CONCURRENCY)
            .try_collect()
            .await
    }
}
