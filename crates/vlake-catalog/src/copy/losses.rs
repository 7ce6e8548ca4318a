//! The objects that neither a table nor its copy has intact, and the snapshots that need them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, FileId, Result, SnapshotId};

use super::RetainedObject;
use crate::Snapshot;
use crate::inspection::reachability::{Extent, Reachability, drop_tombstones};
use crate::log::objects::{REQUEST_CONCURRENCY, StoredObject};
use crate::log::{Body, Log};
use crate::state::State;
use crate::state::tombstones::TombstoneBatch;

/// A report names at most this many objects.
const MAX_REPORTED_COUNT: usize = 1000;

#[derive(Clone, Default)]
pub(super) struct Losses {
    objects: BTreeMap<Arc<str>, Error>,
    /// The head has removed them.
    file_ids: Vec<FileId>,
    pub reported_paths: Vec<Arc<str>>,
}

impl Losses {
    pub fn has_objects(&self) -> bool {
        !self.objects.is_empty() || !self.file_ids.is_empty()
    }

    pub fn report_path(&mut self, path: &Arc<str>) {
        if self.reported_paths.len() < MAX_REPORTED_COUNT && !self.reported_paths.contains(path) {
            self.reported_paths.push(path.clone());
        }
    }

    /// Returns `head` without the snapshots whose replay needs a lost entry, side object or checkpoint,
    /// and what the others reference. Fails if the replay of `head` itself needs one.
    pub async fn skip_lost_history(
        &mut self,
        log: &Log,
        head: &Snapshot,
    ) -> Result<(Snapshot, Reachability)> {
        let compute_from = async |id| {
            let head = log.override_oldest_snapshot(head, id);
            Reachability::compute(log, &head, Extent::Head).await.map(|it| (head, it))
        };
        let mut failed_id = head.get_oldest_snapshot();
        match compute_from(failed_id).await {
            Err(error) if error.is_damage() => tracing::warn!(%error, "the backup starts later"),
            result => return result,
        }
        let mut found = compute_from(head.get_id()).await?;
        while failed_id + 1 < found.0.get_oldest_snapshot() {
            let id = failed_id.midpoint(found.0.get_oldest_snapshot());
            match compute_from(id).await {
                Err(error) if error.is_damage() => failed_id = id,
                result => found = result?,
            }
        }
        let skipped_ids = stream::iter(head.get_oldest_snapshot()..=failed_id);
        let lost_paths = skipped_ids.map(|id| list_lost_side_objects(log, id));
        let lost_paths = lost_paths.buffered(REQUEST_CONCURRENCY).boxed().try_concat().await?;
        lost_paths.iter().for_each(|path| self.report_path(path));
        Ok(found)
    }

    /// Fails if it is a data file of `head`.
    pub fn add_object(
        &mut self,
        head: &Snapshot,
        lost: RetainedObject,
        error: Error,
    ) -> Result<()> {
        self.report_path(lost.get_path());
        match lost.file {
            Some((id, _)) if head.get_removed_files().contains(id) => self.file_ids.push(id),
            Some(_) => return Err(error),
            None => drop(self.objects.insert(lost.object.path, error)),
        }
        Ok(())
    }

    /// The first snapshot from which on none needs a lost object. Fails if `head` needs one.
    pub async fn find_oldest_snapshot(&self, log: &Log, head: &Snapshot) -> Result<SnapshotId> {
        let first_id = head.get_oldest_snapshot();
        if !self.has_objects() {
            return Ok(first_id);
        }
        let (mut oldest_snapshot, mut checkpoint) = (first_id, None);
        let (mut file_ids, mut root_error) = (self.file_ids.clone(), None);
        let mut state = drop_tombstones(log.load_state(first_id, None).await?);
        let mut entries = log.stream_entries(first_id + 1..=head.get_id());
        loop {
            if checkpoint.as_ref() != Some(&state.checkpoint) {
                root_error = self.check_checkpoint(log, &state, head).await?;
                checkpoint = Some(state.checkpoint.clone());
            }
            // The table has replayed a lost side object from its cache, which the copy cannot do.
            let side_objects = state.recovery_objects.iter();
            let mut side_objects = side_objects.filter(|(id, _)| *id > state.checkpoint.snapshot);
            let side_error = side_objects.find_map(|(_, path)| self.objects.get(path));
            while file_ids.pop_if(|id| state.removals.files.contains(*id)).is_some() {}
            let error =
                root_error.as_ref().or(side_error).or_else(|| self.find_needed_object(&state));
            if error.is_some() || !file_ids.is_empty() {
                oldest_snapshot = state.id + 1;
            }
            let Some(loaded) = entries.try_next().await? else {
                return error.cloned().map_or(Ok(oldest_snapshot), Err);
            };
            state = drop_tombstones(log.replay(state, &loaded).await?);
        }
    }

    /// Returns the error with which the copy would fail to load the checkpoint of `state`. A replay can
    /// take the place of a lost root or tombstone chunk.
    async fn check_checkpoint(
        &self,
        log: &Log,
        state: &State,
        head: &Snapshot,
    ) -> Result<Option<Error>> {
        let chunks = state.tombstone_chunks.iter().map(|chunk| &chunk.path);
        let mut paths = state.checkpoint.root.iter().chain(chunks);
        let Some(loss) = paths.find_map(|path| self.objects.get(path)) else { return Ok(None) };
        let can_replay = async {
            log.load_start(state.id, None).await?;
            self.has_replay_inputs(log, state, head).await
        };
        match can_replay.await {
            Err(error) if error.is_damage() => Ok(Some(error)),
            can_replay => Ok((!can_replay?).then(|| loss.clone())),
        }
    }

    /// Whether the copy keeps all that a replay of the checkpoint of `state` reads. The table's own replay
    /// also uses cached side objects, and expired objects that GC has not deleted yet.
    async fn has_replay_inputs(&self, log: &Log, state: &State, head: &Snapshot) -> Result<bool> {
        let paths = state.recovery_objects.iter().map(|(_, path)| path);
        let (lost_paths, copied_paths): (BTreeSet<_>, BTreeSet<_>) =
            paths.partition(|path| self.objects.contains_key(*path));
        let Some(parent) = log.find_checkpoint(state.checkpoint.snapshot).await? else {
            return Ok(false);
        };
        let has_parent = parent.root.iter().all(|root| copied_paths.contains(root))
            && !lost_paths.iter().any(|path| path.ends_with(<Vec<TombstoneBatch>>::EXTENSION));
        // `Log::load_checkpoint` replays only the checkpoint of the head from the table's creation.
        if !has_parent && state.checkpoint != head.get_state().checkpoint {
            return Ok(false);
        }
        let start_id = if has_parent { parent.snapshot } else { state.identity.created_snapshot };
        let entries = stream::iter(start_id + 1..=state.checkpoint.snapshot).map(|id| log.read(id));
        let mut entries = entries.buffered(REQUEST_CONCURRENCY).boxed();
        while let Some(entry) = entries.try_next().await? {
            let Body::Commands { commands, .. } = entry.body else { continue };
            for command in commands {
                if command.payload.get_side_object().is_some_and(|it| !copied_paths.contains(it)) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Readers do without the other kinds: id runs, file indexes, path tables and recovery objects.
    fn find_needed_object(&self, state: &State) -> Option<&Error> {
        const NEEDED_EXTENSIONS: [&str; 7] =
            ["files", "keys", "deletions", "model", "base", "delta", "ground-truth"];
        let is_needed = |path: &str| {
            path.rsplit_once('.').is_some_and(|(_, it)| NEEDED_EXTENSIONS.contains(&it))
        };
        if !self.objects.keys().any(|path| is_needed(path)) {
            return None;
        }
        let objects = state.list_objects().into_iter();
        objects.filter(|it| is_needed(&it.path)).find_map(|it| self.objects.get(&it.path))
    }
}

/// The comparison of the logs reports a lost entry.
async fn list_lost_side_objects(log: &Log, id: SnapshotId) -> Result<Vec<Arc<str>>> {
    let commands = match log.read(id).await.map(|entry| entry.body) {
        Ok(Body::Commands { commands, .. }) => commands,
        Err(error) if !error.is_damage() => return Err(error),
        _ => Vec::new(),
    };
    let mut paths = Vec::new();
    for stored in commands {
        let Some(path) = stored.payload.get_side_object().cloned() else { continue };
        match log.load_command(stored).await {
            Err(error) if error.is_damage() => paths.push(path),
            result => drop(result?),
        }
    }
    Ok(paths)
}
