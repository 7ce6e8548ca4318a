//! The idempotency keys of the earlier tables of a name. A repeat of one must not commit into the
//! current table, whose key index does not have it.
//!
//! Their keys come from the last checkpoint of each dropped table, and from the log entries that it lacks:
//! all, once GC has deleted it. A node reads them with its first keyed write, and keeps them while they
//! can be repeated.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use rustc_hash::FxHashMap;
use tokio::time::sleep;
use vlake_core::{Error, ErrorKind, Result, SnapshotId};

use crate::log::keys;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::log::{Body, Log};
use crate::state::State;
use crate::state::keys::{CommitKey, Key};
use crate::state::paths;
use crate::state::references::Reference;
use crate::{Snapshot, TableWriter};

/// A longer chain of drops is read in parallel, which costs a listing.
const MAX_SEQUENTIAL_READ_COUNT: usize = 2;
const TABLE_CONCURRENCY: usize = 64;
/// Key pointers are never deleted, so their listing has no bound.
const LISTING_TIMEOUT: Duration = Duration::from_secs(1);

/// A call that is cancelled leaves its progress here for the next one.
#[derive(Default)]
pub(crate) struct DroppedKeys {
    /// The keys of older commits have expired. `None` until it is read.
    horizon: Option<SnapshotId>,
    /// By the entry that dropped it.
    tables: BTreeMap<SnapshotId, DroppedTableKeys>,
    is_prefetched: bool,
}

struct DroppedTableKeys {
    created_snapshot: SnapshotId,
    /// Only the key index of its last checkpoint.
    key_index: Option<Arc<State>>,
    /// Of the entries after `key_index`: those that are left to read, and the keys of the others.
    unread_ids: Range<SnapshotId>,
    logged_keys: FxHashMap<Key, SnapshotId>,
}

impl DroppedTableKeys {
    async fn load(table: &TableWriter, drop_id: SnapshotId) -> Result<Self> {
        match table.read_lifecycle_entry(drop_id).await {
            Ok((_, created_snapshot, _)) => {
                Self::read_index(table, created_snapshot, drop_id).await
            }
            // Without the drop's entry, all earlier entries count as one table.
            Err(error) if error.is_damage() => Ok(Self::new(1, drop_id, None)),
            Err(error) => Err(error),
        }
    }

    async fn read_index(
        table: &TableWriter,
        created_snapshot: SnapshotId,
        drop_id: SnapshotId,
    ) -> Result<Self> {
        let key_index = match table.inner.log.read_key_index(drop_id - 1).await {
            Err(error) if error.is_damage() => None,
            key_index => key_index?,
        };
        Ok(Self::new(created_snapshot, drop_id, key_index))
    }

    fn new(
        created_snapshot: SnapshotId,
        drop_id: SnapshotId,
        key_index: Option<Arc<State>>,
    ) -> Self {
        let unread_ids = key_index.as_ref().map_or(created_snapshot, |state| state.id) + 1..drop_id;
        Self { created_snapshot, key_index, unread_ids, logged_keys: FxHashMap::default() }
    }

    /// The snapshot that committed `key`, unless it is before `horizon`.
    async fn find_commit(
        &mut self,
        log: &Log,
        key: Key,
        horizon: SnapshotId,
    ) -> Result<Option<SnapshotId>> {
        let mut indexed_snapshot = None;
        if let Some(state) = &self.key_index {
            match keys::find_records(&log.objects, state, &[key], horizon.saturating_sub(1)).await {
                Err(error) if error.is_damage() => {
                    (self.key_index, self.unread_ids.start) = (None, self.created_snapshot + 1);
                }
                records => indexed_snapshot = records?.get(&key).map(|it| it.get_snapshot()),
            }
        }
        let ids = self.unread_ids.start.max(horizon)..self.unread_ids.end;
        let mut entries =
            stream::iter(ids).map(|id| log.find_keys(id)).buffered(REQUEST_CONCURRENCY).boxed();
        while let Some((id, keys)) = entries.try_next().await? {
            self.logged_keys.extend(keys.into_iter().map(|key| (key, id)));
            self.unread_ids.start = id + 1;
        }
        Ok(self.logged_keys.get(&key).copied().max(indexed_snapshot))
    }
}

impl Log {
    /// The keys up to the latest checkpoint of snapshot `id`, if there is one. Reads no tombstone chunk.
    async fn read_key_index(&self, id: SnapshotId) -> Result<Option<Arc<State>>> {
        let Some(root) = self.find_checkpoint(id).await?.and_then(|it| it.root) else {
            return Ok(None);
        };
        let State { id, identity, key_runs, recent_keys, .. } =
            self.objects.read(&root, Reference::Path).await?;
        Ok(Some(Arc::new(State { id, key_runs, recent_keys, ..State::new((*identity).clone()) })))
    }

    /// The clients' keys in entry `id`. A lost entry must not block the writes of a later table.
    async fn find_keys(&self, id: SnapshotId) -> Result<(SnapshotId, Vec<Key>)> {
        let commands = match self.read(id).await.map(|entry| entry.body) {
            Ok(Body::Commands { commands, .. }) => commands,
            Err(error) if !error.is_damage() => return Err(error),
            _ => Vec::new(),
        };
        let keys = commands.iter().map(|command| command.key).filter(|key| key.content_hash != 0);
        Ok((id, keys.map(|key| key.key).collect()))
    }
}

impl TableWriter {
    /// Fails with `IdempotencyKeyReused` if a table of this name before that of `head` has committed `key`.
    pub(crate) async fn check_dropped_keys(&self, head: &Snapshot, key: &CommitKey) -> Result<()> {
        let created_snapshot = head.get_created_snapshot();
        if created_snapshot == 1 {
            return Ok(());
        }
        if head.get_state().watermarks.oldest_key_snapshot > created_snapshot {
            *self.committer.dropped_keys.lock().await = DroppedKeys::default();
            return Ok(());
        }
        self.check_keys_up_to(created_snapshot - 1, head.get_id(), key).await
    }

    /// As [`Self::check_dropped_keys`], for the table that entry `drop_id` has dropped and the earlier ones.
    pub(crate) async fn check_keys_up_to(
        &self,
        drop_id: SnapshotId,
        head: SnapshotId,
        key: &CommitKey,
    ) -> Result<()> {
        let (mut dropped, created_snapshot) =
            (self.committer.dropped_keys.lock().await, drop_id + 1);
        let horizon = match dropped.horizon {
            Some(horizon) => horizon,
            None => *dropped.horizon.insert(self.find_key_horizon(head).await?),
        };
        self.load_dropped_tables(&mut dropped, horizon, created_snapshot).await?;
        let mut searches = Vec::new();
        for (_, keys) in dropped.tables.range_mut(..created_snapshot) {
            searches.push(keys.find_commit(&self.inner.log, key.key, horizon));
        }
        let searches = stream::iter(searches).buffer_unordered(TABLE_CONCURRENCY).boxed();
        let snapshots: Vec<_> = searches.try_collect().await?;
        let Some(snapshot) = snapshots.into_iter().flatten().max() else { return Ok(()) };
        let horizon = *dropped.horizon.insert(self.find_key_horizon(head).await?);
        dropped.tables.retain(|drop_id, _| *drop_id > horizon);
        if snapshot <= horizon {
            return Ok(());
        }
        let message = format!(
            "Idempotency-Key was already used in snapshot {snapshot}, of a table {:?} that has been \
             dropped since. Use another key to write to the new table",
            self.get_name()
        );
        Err(Error::new(ErrorKind::IdempotencyKeyReused, message))
    }

    /// Follows the chain of drops from the table that `created_snapshot` created back to `horizon`.
    async fn load_dropped_tables(
        &self,
        dropped: &mut DroppedKeys,
        horizon: SnapshotId,
        created_snapshot: SnapshotId,
    ) -> Result<()> {
        let (mut drop_id, mut read_count) = (created_snapshot - 1, 0);
        while drop_id > horizon {
            if read_count == MAX_SEQUENTIAL_READ_COUNT
                && !std::mem::replace(&mut dropped.is_prefetched, true)
            {
                self.prefetch_dropped_tables(&mut dropped.tables, horizon + 1..drop_id + 1).await;
            }
            let keys = match dropped.tables.entry(drop_id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    read_count += 1;
                    entry.insert(DroppedTableKeys::load(self, drop_id).await?)
                }
            };
            drop_id = keys.created_snapshot - 1;
        }
        Ok(())
    }

    /// Loads the drops in `ids` that recent key pointers name, in parallel. The pointers are only
    /// hints: the chain supplies every table that this misses.
    async fn prefetch_dropped_tables(
        &self,
        tables: &mut BTreeMap<SnapshotId, DroppedTableKeys>,
        ids: Range<SnapshotId>,
    ) {
        let directory = format!("{}/keys", paths::format_log_directory(self.get_name()));
        let listing =
            self.inner.log.objects.store.list(&directory).take_until(sleep(LISTING_TIMEOUT));
        let pointers: Vec<_> =
            listing.filter_map(|it| future::ready(it.ok())).boxed().collect().await;
        let newest_time = pointers.iter().map(|it| it.modified_at).max().unwrap_or_default();
        let cutoff = newest_time.saturating_sub(self.get_options().key_retention);
        let ids = &ids;
        let load = |path: String| async move {
            let id = self.read_pointer_at(path).await.ok()?.filter(|id| ids.contains(id))?;
            let created_snapshot = self.read_lifecycle_entry(id).await.ok()?.2?.created_snapshot;
            Some((id, DroppedTableKeys::read_index(self, created_snapshot, id).await.ok()?))
        };
        let loads: Vec<_> = pointers
            .into_iter()
            .filter(|it| it.modified_at >= cutoff)
            .map(|it| load(it.path))
            .collect();
        let mut loads = stream::iter(loads).buffer_unordered(TABLE_CONCURRENCY).boxed();
        while let Some(table) = loads.next().await {
            tables.extend(table);
        }
    }

    /// The newest snapshot whose keys have expired, or 0.
    async fn find_key_horizon(&self, head: SnapshotId) -> Result<SnapshotId> {
        let ages = self.read_ages(head).await?;
        self.find_snapshot_older_than(&ages, self.get_options().key_retention, 0).await
    }
}
