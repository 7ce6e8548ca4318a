//! Creating and dropping a table. Each takes a log entry of its own, and these entries form a chain:
//! a drop names the entry that created the table, and a creation directly follows a drop.

use std::time::Duration;

use vlake_core::{Error, ErrorKind, Result, SnapshotId};

use crate::committer::Backoff;
use crate::head::{Head, create_table_not_found_error};
use crate::keys::CommitKey;
use crate::log::{Body, Entry, LoadedEntry};
use crate::{IdempotencyKey, Table, TableSettings};

/// The number of the latest creations and drops of a name whose idempotency keys are remembered.
const REMEMBERED_KEY_COUNT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub(crate) struct DroppedTable {
    pub created_snapshot: SnapshotId,
    pub dropped_snapshot: SnapshotId,
    pub retention: Duration,
}

impl Head {
    /// The last entry that created or dropped a table, or 0.
    pub fn get_lifecycle_snapshot(&self) -> SnapshotId {
        self.snapshot.as_ref().map_or(self.id, |it| it.get_state().identity.created_snapshot)
    }
}

impl Table {
    pub(crate) async fn commit_creation(
        &self,
        settings: TableSettings,
        key: Option<&IdempotencyKey>,
    ) -> Result<()> {
        let uuid = self.get_environment().generate_id();
        let create_body = |head: &Head, key| match head.snapshot {
            None => Ok(Body::CreateTable { key, uuid, settings: settings.clone() }),
            Some(_) => {
                let message = format!("table {:?} already exists", self.get_name());
                Err(Error::new(ErrorKind::TableExists, message))
            }
        };
        self.commit_lifecycle_entry(key, create_body).await
    }

    pub(crate) async fn commit_drop(&self, key: Option<&IdempotencyKey>) -> Result<()> {
        let create_body = |head: &Head, key| {
            let snapshot = head.snapshot.as_ref();
            let snapshot = snapshot.ok_or_else(|| create_table_not_found_error(self.get_name()))?;
            let retention_seconds = snapshot.get_settings().retention_seconds;
            let created_snapshot = head.get_lifecycle_snapshot();
            Ok(Body::DropTable { key, created_snapshot, retention_seconds })
        };
        self.commit_lifecycle_entry(key, create_body).await
    }

    async fn commit_lifecycle_entry(
        &self,
        client_key: Option<&IdempotencyKey>,
        create_body: impl Fn(&Head, CommitKey) -> Result<Body>,
    ) -> Result<()> {
        let key = CommitKey::new(self.get_environment(), client_key);
        let mut streak = self.inner.committer.streak.lock().await;
        let mut backoff = Backoff::default();
        self.refresh_head().await?;
        let mut searched_snapshot =
            if client_key.is_some() { 0 } else { self.inner.head.get().get_lifecycle_snapshot() };
        loop {
            let head = self.inner.head.get();
            let last = head.get_lifecycle_snapshot();
            if self.find_lifecycle_key(&key, last, searched_snapshot).await? {
                return Ok(());
            }
            searched_snapshot = last;
            let entry = Entry { snapshot: head.id + 1, body: create_body(&head, key)? };
            let loaded = LoadedEntry { entry, commands: Vec::new() };
            let state = self.inner.log.apply_entry(None, &loaded).await?;
            if self.put_entry(loaded.entry, state, &mut streak, &mut backoff).await? {
                return Ok(());
            }
        }
    }

    /// Searches the chain from entry `id` back to, but without, entry `searched`.
    async fn find_lifecycle_key(
        &self,
        key: &CommitKey,
        mut id: SnapshotId,
        searched: SnapshotId,
    ) -> Result<bool> {
        for _ in 0..REMEMBERED_KEY_COUNT {
            if id <= searched {
                break;
            }
            let (other, previous_id, _) = self.read_lifecycle_entry(id).await?;
            if other.key == key.key {
                return key.check_content(other.content_hash).map(|()| true);
            }
            id = previous_id;
        }
        Ok(false)
    }

    /// The entry's key, the id of the previous entry of the chain, and the table that it dropped.
    pub(crate) async fn read_lifecycle_entry(
        &self,
        id: SnapshotId,
    ) -> Result<(CommitKey, SnapshotId, Option<DroppedTable>)> {
        match self.inner.log.read(id).await?.body {
            Body::CreateTable { key, .. } => Ok((key, id - 1, None)),
            Body::DropTable { key, created_snapshot, retention_seconds }
                if created_snapshot < id =>
            {
                let retention = Duration::from_secs(retention_seconds);
                let table = DroppedTable { created_snapshot, dropped_snapshot: id, retention };
                Ok((key, created_snapshot, Some(table)))
            }
            _ => Err(Error::corrupt(format!("log entry {id} neither creates nor drops a table"))),
        }
    }
}
