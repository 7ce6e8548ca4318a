//! The ids of past deletes and upserts. The log still has them when their tombstones have retired.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, Result, RowId, SnapshotId};

use crate::command::{Change, Command};
use crate::keys::{Key, KeyRecord, find_records};
use crate::log::{Body, Log};
use crate::{Operation, Snapshot, Table};

/// Bounds the time of one call. The ids of earlier entries count as unknown.
const MAX_READ_ENTRY_COUNT: u64 = 50_000;

/// The snapshot that committed a delete or an upsert, and its ids. With `None`, any id may have been
/// deleted up to that snapshot.
type DeleteBatch = (SnapshotId, Option<Arc<[RowId]>>);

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
    pub fn list_live_deletes(&self) -> Vec<DeleteBatch> {
        let batches = self.get_state().tombstones.iterate_batches();
        batches.map(|batch| (batch.snapshot, Some(batch.ids.clone()))).collect()
    }
}

impl Table {
    /// Yields at least the deletes and upserts after `start_snapshot` that have retired in `head`. The entries
    /// that registered `paths` are known to have none, also if GC has deleted their side objects.
    pub async fn stream_retired_deletes(
        &self,
        head: &Snapshot,
        start_snapshot: SnapshotId,
        paths: &[Arc<str>],
    ) -> Result<BoxStream<'_, Result<DeleteBatch>>> {
        let (log, end) = (&self.inner.log, head.get_last_retired_snapshot());
        let keys = Vec::from_iter(paths.iter().map(|path| Key::for_path(path)));
        let records = find_records(&log.objects, head.get_state(), &keys, 0).await?;
        let registrations = BTreeSet::from_iter(records.values().map(KeyRecord::get_snapshot));

        let start = start_snapshot.max(head.get_created_snapshot());
        let unread_end = start.max(end.saturating_sub(MAX_READ_ENTRY_COUNT));
        let unread_batch = (start < unread_end).then_some(Ok((unread_end, None)));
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
                    None => vec![None],
                    Some(commands) => {
                        commands.iter().filter_map(find_deleted_ids).map(Some).collect()
                    }
                };
                let batches = stream::iter(batches).map(move |ids| Ok((id, ids)));
                Ok(Some((batches, (id + 1, entries, registrations))))
            });
        Ok(stream::iter(unread_batch).chain(batches.try_flatten()).boxed())
    }
}

/// The readable commands of entry `id`, if the only unreadable one is its registration.
async fn read_other_commands(
    log: &Log,
    id: SnapshotId,
    has_registration: bool,
) -> Result<Option<Vec<Command>>> {
    if !has_registration {
        return Ok(None);
    }
    let body = match log.read(id).await {
        Err(error) if error.is_damage() => return Ok(None),
        entry => entry?.body,
    };
    let Body::Commands { commands: stored_commands, .. } = body else { return Ok(None) };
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
    let lacks_only_registration =
        commands.len() + 1 == stored_commands.len() && !commands.iter().any(records_paths);
    Ok(lacks_only_registration.then_some(commands))
}

fn find_deleted_ids(command: &Command) -> Option<Arc<[RowId]>> {
    match &*command.change {
        Change::Operation(
            Operation::Delete { ids }
            | Operation::Upsert { ids, .. }
            | Operation::GatedWrite { replaced_ids: Some(ids), .. },
        ) => Some(ids.clone()),
        _ => None,
    }
}
