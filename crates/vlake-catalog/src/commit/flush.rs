//! Makes the objects of submissions durable on MinIO while those wait in the committer's queue, and at the
//! latest beside the upload of their entry. See journal/minio-slow-writes.md.
//!
//! A flush can find that a power loss has removed an object. The put of the entry then fails before its
//! completion, and the next plan refuses only the submission with that object.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use vlake_core::Result;

use crate::commit::helping::inbox::PostedBatch;
use crate::log::Log;
use crate::log::objects::create_lost_write_error;
use crate::state::command::Command;

/// Returns the paths of the objects that are absent.
pub(crate) type Flush = Shared<BoxFuture<'static, Result<Vec<Arc<str>>>>>;

/// The objects that the flushes of one batch have found absent.
#[derive(Clone, Default)]
pub(crate) struct LostObjects(BTreeSet<Arc<str>>);

impl LostObjects {
    /// Ignores the flushes that have not ended.
    pub fn record_flushes(&mut self, flushes: &[Flush]) {
        let paths = flushes.iter().filter_map(|flush| flush.peek()?.as_ref().ok());
        self.0.extend(paths.flatten().cloned());
    }

    /// Fails if `command` has a lost object.
    pub fn check_command(&self, command: &Command) -> Result<()> {
        let lost_path = command.list_unsynced_paths().find(|path| self.0.contains(*path));
        lost_path.map_or(Ok(()), |path| Err(create_lost_write_error(path)))
    }
}

impl Log {
    /// Returns `None` if all objects of `command` are durable already.
    pub fn create_flush(&self, command: &Command) -> Option<Flush> {
        let store = Some(&self.objects.store).filter(|store| store.has_blocking_reads())?.clone();
        let paths: Vec<Arc<str>> = command.list_unsynced_paths().cloned().collect();
        let has_paths = !paths.is_empty();
        let flush = async move {
            let flushes = future::try_join_all(paths.iter().map(|path| store.flush_object(path)));
            let results = flushes.await?.into_iter().zip(paths);
            Ok(results.filter_map(|(is_present, path)| (!is_present).then_some(path)).collect())
        };
        has_paths.then(|| flush.boxed().shared())
    }

    pub fn create_posted_flushes(
        &self,
        batches: &[PostedBatch],
        lost_objects: &LostObjects,
    ) -> Vec<Flush> {
        let commands = batches.iter().flat_map(|batch| &batch.submissions).map(|it| &it.command);
        let commands = commands.filter(|command| lost_objects.check_command(command).is_ok());
        commands.filter_map(|command| self.create_flush(command)).collect()
    }
}

/// Fails if an object is absent, but only after all flushes have ended.
pub(crate) fn join_flushes(flushes: &[Flush]) -> BoxFuture<'static, Result<()>> {
    let check_paths = |lost_paths: Result<Vec<Vec<Arc<str>>>>| match lost_paths?.concat().first() {
        Some(path) => Err(create_lost_write_error(path)),
        None => Ok(()),
    };
    future::try_join_all(flushes.to_vec()).map(check_paths).boxed()
}
