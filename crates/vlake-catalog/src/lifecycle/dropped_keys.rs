//! The idempotency keys of the earlier tables of a name. A repeat of one must not commit into the
//! current table, whose key index does not have it.
//!
//! Their keys come from the last state of each dropped table or, once GC has deleted that, from its log
//! entries. A node reads them with its first keyed write, and keeps them while they can be repeated.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use vlake_core::{Error, ErrorKind, Result, SnapshotId};

use crate::keys::{self, CommitKey, Key};
use crate::log::{Body, Log};
use crate::objects::REQUEST_CONCURRENCY;
use crate::state::State;
use crate::{Snapshot, Table};

/// A call that is cancelled leaves its progress here for the next one.
#[derive(Default)]
pub(crate) struct DroppedKeys {
    /// The keys of older commits have expired. `None` until it is read.
    horizon: Option<SnapshotId>,
    /// By the entry that dropped it.
    tables: BTreeMap<SnapshotId, DroppedTableKeys>,
}

struct DroppedTableKeys {
    created_snapshot: SnapshotId,
    /// Only the key index of its last state.
    key_index: Option<Arc<State>>,
    /// Without `key_index`: the entries that are left to read, and the keys of the others.
    unread_ids: Range<SnapshotId>,
    logged_keys: FxHashMap<Key, SnapshotId>,
}

impl DroppedTableKeys {
    async fn load(log: &Log, created_snapshot: SnapshotId, drop_id: SnapshotId) -> Result<Self> {
        let key_index = match log.load_state(drop_id - 1, None).await {
            Ok(State { identity, key_runs, recent_keys, .. }) => {
                Some(Arc::new(State { key_runs, recent_keys, ..State::new((*identity).clone()) }))
            }
            Err(error) if error.is_damage() => None,
            Err(error) => return Err(error),
        };
        let unread_ids = created_snapshot + 1..drop_id;
        Ok(Self { created_snapshot, key_index, unread_ids, logged_keys: FxHashMap::default() })
    }

    /// The snapshot that committed `key`, unless it is before `horizon`.
    async fn find_commit(
        &mut self,
        log: &Log,
        key: Key,
        horizon: SnapshotId,
    ) -> Result<Option<SnapshotId>> {
        if let Some(state) = &self.key_index {
            match keys::find_records(&log.objects, state, &[key], horizon.saturating_sub(1)).await {
                Err(error) if error.is_damage() => self.key_index = None,
                records => return Ok(records?.get(&key).map(|record| record.get_snapshot())),
            }
        }
        let ids = self.unread_ids.start.max(horizon)..self.unread_ids.end;
        let mut entries =
            stream::iter(ids).map(|id| log.find_keys(id)).buffered(REQUEST_CONCURRENCY).boxed();
        while let Some((id, keys)) = entries.try_next().await? {
            self.logged_keys.extend(keys.into_iter().map(|key| (key, id)));
            self.unread_ids.start = id + 1;
        }
        Ok(self.logged_keys.get(&key).copied())
    }
}

impl Log {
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

impl Table {
    /// Fails with `IdempotencyKeyReused` if a table of this name before that of `head` has committed `key`.
    pub(crate) async fn check_dropped_keys(&self, head: &Snapshot, key: &CommitKey) -> Result<()> {
        let created_snapshot = head.get_created_snapshot();
        if created_snapshot == 1 {
            return Ok(());
        }
        let mut dropped = self.inner.dropped_keys.lock().await;
        if head.get_state().watermarks.oldest_key_snapshot > created_snapshot {
            *dropped = DroppedKeys::default();
            return Ok(());
        }
        let horizon = match dropped.horizon {
            Some(horizon) => horizon,
            None => *dropped.horizon.insert(self.find_key_horizon(head).await?),
        };
        let (log, mut drop_id) = (&self.inner.log, created_snapshot - 1);
        while drop_id > horizon {
            let keys = match dropped.tables.entry(drop_id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let (_, created_snapshot, _) = self.read_lifecycle_entry(drop_id).await?;
                    entry.insert(DroppedTableKeys::load(log, created_snapshot, drop_id).await?)
                }
            };
            drop_id = keys.created_snapshot - 1;
            let Some(snapshot) = keys.find_commit(log, key.key, horizon).await? else { continue };
            let horizon = *dropped.horizon.insert(self.find_key_horizon(head).await?);
            dropped.tables.retain(|drop_id, _| *drop_id > horizon);
            if snapshot <= horizon {
                break;
            }
            let message = format!(
                "Idempotency-Key was already used in snapshot {snapshot}, of a table {:?} that has \
                 been dropped since. Use another key to write to the new table",
                self.get_name()
            );
            return Err(Error::new(ErrorKind::IdempotencyKeyReused, message));
        }
        Ok(())
    }

    /// The newest snapshot whose keys have expired, or 0.
    async fn find_key_horizon(&self, head: &Snapshot) -> Result<SnapshotId> {
        let ages = self.read_ages(head.get_id()).await?;
        self.find_snapshot_older_than(&ages, self.get_options().key_retention, 0).await
    }
}
