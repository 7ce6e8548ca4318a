//! The ids of past deletes and upserts. The log still has them when their tombstones have retired.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, FileId, Result, RowId, SnapshotId};

use crate::log::keys::find_records;
use crate::log::{Body, Log};
use crate::state::command::{Change, Command, Payload};
use crate::state::keys::{Key, KeyRecord};
use crate::{DataFile, FileSet, Operation, Snapshot, TableReader};

/// Each holds its side objects in memory.
const CONCURRENT_ENTRY_COUNT: usize = 8;

/// A delete or an upsert.
pub struct DeleteBatch {
    /// The snapshot that committed it.
    pub snapshot: SnapshotId,
    /// With `None`, any id may have been deleted up to `snapshot`.
    pub ids: Option<Arc<[RowId]>>,
    /// Whether it may have been a pending write, which takes effect after `snapshot`.
    pub may_be_pending: bool,
    pub is_retired: bool,
}

impl DeleteBatch {
    fn with_unknown_ids(snapshot: SnapshotId) -> Self {
        Self { snapshot, ids: None, may_be_pending: true, is_retired: true }
    }

    fn from_command(snapshot: SnapshotId, command: &Command) -> Option<Self> {
        let Change::Operation(operation) = &*command.change else { return None };
        let ids = operation.get_deleted_ids()?;
        let may_be_pending = matches!(operation, Operation::GatedWrite { .. });
        Some(Self { snapshot, ids: Some(ids.clone()), may_be_pending, is_retired: true })
    }
}

impl Snapshot {
    /// The deletes and upserts that take effect after this snapshot are in the log entries after the returned
    /// one. That is an earlier one if an upsert is pending.
    pub async fn find_history_start(&self) -> Result<SnapshotId> {
        let upserts = self.get_pending_writes().iter().filter(|write| write.replaced_ids.is_some());
        let mut start_snapshot = self.get_id();
        for file_id in Vec::from_iter(upserts.map(|write| write.file_ids.start)) {
            let path = self.get_file_path(file_id).await?;
            start_snapshot = start_snapshot.min(self.find_staging_snapshot(&path).unwrap_or(0));
        }
        Ok(start_snapshot)
    }

    /// The deletes and upserts that still have their tombstones.
    fn list_live_deletes(&self) -> Vec<DeleteBatch> {
        let batches = self.get_state().tombstones.iterate_batches();
        let batches = batches.map(|batch| DeleteBatch {
            snapshot: batch.snapshot,
            ids: Some(batch.ids.clone()),
            may_be_pending: false,
            is_retired: false,
        });
        batches.collect()
    }
}

impl TableReader {
    /// Yields the deletes and upserts that have their tombstones in `head`. With `start_snapshot`, it goes on with
    /// those of [`Self::stream_retired_deletes`].
    pub fn stream_deletes<'a>(
        &'a self,
        head: &'a Snapshot,
        start_snapshot: Option<SnapshotId>,
        paths: &'a [Arc<str>],
        max_entry_count: u64,
    ) -> BoxStream<'a, Result<Vec<DeleteBatch>>> {
        let retired_batches = stream::iter(start_snapshot)
            .then(move |snapshot| {
                self.stream_retired_deletes(head, snapshot, paths, max_entry_count)
            })
            .try_flatten()
            .map_ok(|batch| vec![batch]);
        stream::iter([Ok(head.list_live_deletes())]).chain(retired_batches).boxed()
    }

    /// Yields at least the deletes and upserts after `start_snapshot` that have retired in `head`. The entries
    /// that registered `paths` are known to have none, also if GC has deleted their side objects. It reads the
    /// last `max_entry_count` entries, and the ids of earlier ones count as unknown.
    async fn stream_retired_deletes(
        &self,
        head: &Snapshot,
        start_snapshot: SnapshotId,
        paths: &[Arc<str>],
        max_entry_count: u64,
    ) -> Result<BoxStream<'_, Result<DeleteBatch>>> {
        let (log, end) = (&self.inner.log, head.get_last_retired_snapshot());
        let keys = Vec::from_iter(paths.iter().map(|path| Key::for_path(path)));
        let records = find_records(&log.objects, head.get_state(), &keys, 0).await?;
        let registrations = BTreeSet::from_iter(records.values().map(KeyRecord::get_snapshot));

        let start = start_snapshot.max(head.get_created_snapshot());
        let unread_end = start.max(end.saturating_sub(max_entry_count));
        let unread_batch =
            (start < unread_end).then(|| Ok(DeleteBatch::with_unknown_ids(unread_end)));
        let state = (unread_end + 1, log.stream_entries(unread_end + 1..=end), registrations);
        let batches =
            stream::try_unfold(state, move |(id, mut entries, registrations)| async move {
                let commands = match entries.next().await {
                    None => return Ok::<_, Error>(None),
                    Some(Err(error)) if error.is_damage() => {
                        read_other_commands(log, id, registrations.contains(&id)).await?
                    }
                    Some(entry) => Some(entry?.commands),
                };
                let batches = match commands {
                    None => vec![DeleteBatch::with_unknown_ids(id)],
                    Some(commands) => {
                        commands.iter().filter_map(|it| DeleteBatch::from_command(id, it)).collect()
                    }
                };
                Ok(Some((stream::iter(batches).map(Ok), (id + 1, entries, registrations))))
            });
        Ok(stream::iter(unread_batch).chain(batches.try_flatten()).boxed())
    }

    /// Those of `file_ids` that provably hold no copies from a replacement, each with a snapshot that is not after
    /// the commit of its rows. For files without origins, which a replacement of format version 2 added too.
    pub async fn find_original_files(
        &self,
        head: &Snapshot,
        file_ids: Vec<FileId>,
    ) -> Result<BTreeMap<FileId, SnapshotId>> {
        let log = &self.inner.log;
        let (mut originals, mut registered_files) = (BTreeMap::new(), BTreeMap::new());
        for file_id in file_ids {
            let path = head.get_file_path(file_id).await?;
            match head.find_staging_snapshot(&path) {
                Some(staging_snapshot) => drop(originals.insert(file_id, staging_snapshot + 1)),
                None => drop(registered_files.insert(Key::for_path(&path), file_id)),
            }
        }
        let keys = Vec::from_iter(registered_files.keys().copied());
        let mut keys_by_snapshot = BTreeMap::<SnapshotId, BTreeSet<Key>>::new();
        for (key, record) in find_records(&log.objects, head.get_state(), &keys, 0).await? {
            let (file_id, snapshot) = (registered_files[&key], record.get_snapshot());
            let has_earlier_file = |files: &FileSet| !files.intersect(&(0..file_id)).is_empty();
            if !has_earlier_file(head.get_removed_files()) {
                // The record of a released write has the snapshot of the release.
                let may_be_released = has_earlier_file(head.get_pending_writes().get_void_files());
                originals.insert(file_id, if may_be_released { 0 } else { snapshot });
            }
            if originals.get(&file_id) != Some(&snapshot) {
                keys_by_snapshot.entry(snapshot).or_default().insert(key);
            }
        }
        let reads = stream::iter(keys_by_snapshot).map(|(snapshot, keys)| async move {
            select_original_paths(log, snapshot, keys).await.map(|keys| (snapshot, keys))
        });
        let mut reads = reads.buffered(CONCURRENT_ENTRY_COUNT).boxed();
        while let Some((snapshot, keys)) = reads.try_next().await? {
            originals.extend(keys.iter().map(|key| (registered_files[key], snapshot)));
        }
        Ok(originals)
    }
}

/// The commands of entry `id` that may be deletes or upserts, unless one of them is unreadable. An earlier release
/// has not marked its registrations, so a single unreadable command may be the one of `has_registration`.
async fn read_other_commands(
    log: &Log,
    id: SnapshotId,
    has_registration: bool,
) -> Result<Option<Vec<Command>>> {
    let body = match log.read(id).await {
        Err(error) if error.is_damage() => return Ok(None),
        entry => entry?.body,
    };
    let Body::Commands { commands: mut stored_commands, .. } = body else { return Ok(None) };
    let command_count = stored_commands.len();
    stored_commands.retain(|it| !matches!(it.payload, Payload::SideObjectWithoutDeletes(_)));
    let mut commands = Vec::new();
    for stored in &stored_commands {
        match log.load_command(stored.clone()).await {
            Err(error) if error.is_damage() => {}
            command => commands.push(command?),
        }
    }
    let records_paths = |Command { change, .. }: &Command| {
        !change.get_registered_files().is_empty()
            || matches!(**change, Change::Operation(Operation::ReleaseWrite { .. }))
    };
    let lacks_only_registration = has_registration
        && commands.len() + 1 == command_count
        && !commands.iter().any(records_paths);
    Ok((commands.len() == stored_commands.len() || lacks_only_registration).then_some(commands))
}

/// Those of `keys` whose paths entry `id` has among its [`get_original_files`]. It has none if it is unreadable.
async fn select_original_paths(log: &Log, id: SnapshotId, keys: BTreeSet<Key>) -> Result<Vec<Key>> {
    let commands = match log.stream_entries(id..=id).try_next().await {
        Err(error) if error.is_damage() => Vec::new(),
        entry => entry?.map(|entry| entry.commands).unwrap_or_default(),
    };
    let files = commands.iter().flat_map(|command| get_original_files(&command.change));
    Ok(files.map(|file| Key::for_path(&file.path)).filter(|key| keys.contains(key)).collect())
}

/// The files that `change` registers, unless the deletes of removed files concern their rows.
fn get_original_files(change: &Change) -> &[DataFile] {
    match change {
        Change::Operation(Operation::ReplaceFiles { replacement, .. })
            if replacement.source.is_none() && !replacement.removed_files.is_empty() =>
        {
            &[]
        }
        _ => change.get_registered_files(),
    }
}
