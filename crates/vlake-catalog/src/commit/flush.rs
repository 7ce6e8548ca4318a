//! Makes the objects of submissions durable on MinIO while those wait in the committer's queue, and at the
//! latest beside the upload of their entry. See journal/minio-slow-writes.md.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use vlake_core::Result;

use crate::commit::helping::inbox::PostedBatch;
use crate::log::Log;
use crate::state::command::Command;

pub(crate) type Flush = Shared<BoxFuture<'static, Result<()>>>;

impl Log {
    /// Returns `None` if all objects of `command` are durable already.
    pub fn create_flush(&self, command: &Command) -> Option<Flush> {
        let store = Some(&self.objects.store).filter(|store| store.has_blocking_reads())?.clone();
        let paths: Vec<Arc<str>> = command.list_unsynced_paths().cloned().collect();
        let has_paths = !paths.is_empty();
        let flush = async move {
            future::try_join_all(paths.iter().map(|path| store.flush_object(path))).await.map(drop)
        };
        has_paths.then(|| flush.boxed().shared())
    }

    pub fn create_posted_flushes(&self, batches: &[PostedBatch]) -> Vec<Flush> {
        let submissions = batches.iter().flat_map(|batch| &batch.submissions);
        submissions.filter_map(|submission| self.create_flush(&submission.command)).collect()
    }
}

pub(crate) fn join_flushes(flushes: &[Flush]) -> BoxFuture<'static, Result<()>> {
    future::try_join_all(flushes.to_vec()).map(|result| result.map(drop)).boxed()
}
