//! Creating and dropping a table. Each takes a log entry of its own, and these entries form a chain:
//! a drop names the entry that created the table, and a creation directly follows a drop.
//!
//! Their keys outlive the tables, so each gets a pointer object that names its entry. Whoever extends
//! the chain first writes the missing pointers, oldest first. A lookup thus takes a few requests,
//! however long the chain is.

use std::time::Duration;

use futures::future;
use futures::future::BoxFuture;
use tokio::time::Instant;
use vlake_core::envelope::Format;
use vlake_core::{Error, ErrorKind, Result, SnapshotId};

use crate::commit::committer::Backoff;
use crate::commit::helping::contention::{Contender, Intent};
use crate::log::applied_entries::ReplayPurpose;
use crate::log::head::{Head, create_table_not_found_error};
use crate::log::{Body, Entry, LoadedEntry};
use crate::state::aliases::Creation;
use crate::state::keys::CommitKey;
use crate::state::paths;
use crate::{Snapshot, TableWriter};

const POINTER_FORMAT: Format = Format { name: "key pointer", magic: *b"VLKP", version: 1 };

#[derive(Clone, Copy, Debug)]
pub(crate) struct DroppedTable {
    pub created_snapshot: SnapshotId,
    pub dropped_snapshot: SnapshotId,
    pub retention: Duration,
}

/// A condition of a creation or a drop that another log decides. A repeated key is not subject to it.
pub(crate) trait LifecycleGuard: Send {
    /// Whether the entry may follow `head`.
    fn admits_entry(&self, head: &Head) -> bool;

    /// Takes one step towards [`Self::admits_entry`], or refuses the entry.
    fn request_admission<'a>(&'a mut self, head: &'a Head) -> BoxFuture<'a, Result<()>>;
}

impl Head {
    /// The last entry that created or dropped a table, or 0.
    pub fn get_lifecycle_snapshot(&self) -> SnapshotId {
        self.snapshot.as_ref().map_or(self.id, |it| it.get_state().identity.created_snapshot)
    }
}

impl TableWriter {
    /// Returns the table's first snapshot. For a repeat of its key, that table may be dropped by now.
    pub(crate) async fn commit_creation(
        &self,
        Creation { key, settings, attributes }: &Creation,
        guard: Option<&mut dyn LifecycleGuard>,
    ) -> Result<Snapshot> {
        let uuid = self.get_environment().generate_id();
        let create_body = |head: &Head, key| match head.snapshot {
            None => Ok(Body::CreateTable {
                key,
                uuid: self.add_creation_tag(uuid),
                settings: settings.clone(),
                attributes: attributes.clone(),
                name: Some(self.get_name().to_owned()),
            }),
            Some(_) => {
                let message = format!("table {:?} already exists", self.get_name());
                Err(Error::new(ErrorKind::TableExists, message))
            }
        };
        let id = self.commit_lifecycle_entry(*key, create_body, guard).await?;
        if let Some(snapshot) = self.inner.head.find_recent(id) {
            return Ok(snapshot);
        }
        let log = &self.inner.log;
        Ok(Snapshot::new(log.load_state(id, None).await?, log.objects.clone()))
    }

    pub(crate) async fn commit_drop(
        &self,
        key: CommitKey,
        guard: Option<&mut dyn LifecycleGuard>,
    ) -> Result<()> {
        let create_body = |head: &Head, key| {
            let snapshot = head.snapshot.as_ref();
            let snapshot = snapshot.ok_or_else(|| create_table_not_found_error(self.get_name()))?;
            snapshot.check_binding()?;
            let retention_seconds = snapshot.get_settings().retention_seconds;
            let created_snapshot = head.get_lifecycle_snapshot();
            Ok(Body::DropTable { key, created_snapshot, retention_seconds })
        };
        self.commit_lifecycle_entry(key, create_body, guard).await.map(drop)
    }

    /// Returns the entry that holds the key.
    async fn commit_lifecycle_entry(
        &self,
        key: CommitKey,
        create_body: impl Fn(&Head, CommitKey) -> Result<Body>,
        mut guard: Option<&mut dyn LifecycleGuard>,
    ) -> Result<SnapshotId> {
        // Only a call that will put an entry keeps this node's commits waiting.
        let mut put_guard = None;
        let (mut backoff, mut contender) = (Backoff::default(), Contender::default());
        let earlier_nodes = &self.inner.log.objects.earlier_nodes;
        let (refresh, release_check) =
            future::join(self.refresh_head(), earlier_nodes.check_stopped()).await;
        refresh?;
        // Nodes of earlier releases could not read a new table.
        let check_release = |head: &Head| match head.snapshot {
            None => release_check.clone(),
            Some(_) => Ok(()),
        };
        // The record holds only for a table with its tag, so it can precede the first entry.
        match self.inner.head.get() {
            head @ Head { id: 0, .. } => {
                check_release(&head)?;
                // On MinIO, each of the two takes several writes in sequence.
                let early_guard = guard.as_mut().filter(|guard| {
                    self.has_entry_locks()
                        && !guard.admits_entry(&head)
                        && create_body(&head, key).is_ok()
                });
                let admission = early_guard.map(|guard| guard.request_admission(&head));
                let (activation, admission) = future::join(
                    self.write_creation_record(),
                    future::OptionFuture::from(admission),
                )
                .await;
                activation.and(admission.transpose())?;
            }
            head => {
                // A creation finds its name taken, whether or not the table is writable.
                let check = self.ensure_writable().await;
                check.or_else(|error| create_body(&head, key).and(Err(error)))?;
            }
        }
        let (mut searched_snapshot, mut is_tag_loaded) = (0, false);
        loop {
            let head = self.inner.head.get();
            let last = head.get_lifecycle_snapshot();
            if last > searched_snapshot {
                put_guard = None;
                if let Some(id) = self.find_lifecycle_key(&key, last).await? {
                    return Ok(id);
                }
                searched_snapshot = last;
            }
            if head.id > 0 && head.snapshot.is_none() && !is_tag_loaded {
                create_body(&head, key)?;
                self.load_creation_tag().await?;
                is_tag_loaded = true;
                continue;
            }
            let body = create_body(&head, key)?;
            check_release(&head)?;
            if let Some(guard) = guard.as_mut().filter(|guard| !guard.admits_entry(&head)) {
                put_guard = None;
                guard.request_admission(&head).await?;
                continue;
            }
            if put_guard.is_none() {
                put_guard = Some(self.committer.put_lock.lock().await);
                continue;
            }
            if let Some(snapshot) = &head.snapshot
                && self.is_contended(&contender, true)
            {
                let (state, intent) = (snapshot.get_state(), Intent::Exclusive);
                let turn = self.wait_for_turn(&mut contender, state, intent, || Duration::MAX);
                if turn.await.is_none() {
                    continue;
                }
            }
            let entry = head.create_entry(&self.inner.log.objects, body);
            let loaded = LoadedEntry { entry, commands: Vec::new() };
            let state = self.inner.log.apply_entry(None, &loaded).await?;
            if self.put_entry(loaded.entry, &[], state, false, &mut backoff).await? {
                return Ok(head.id + 1);
            }
            contender.record_loss();
        }
    }

    /// The entry with `key` in the chain that ends at entry `last`.
    async fn find_lifecycle_key(
        &self,
        key: &CommitKey,
        last: SnapshotId,
    ) -> Result<Option<SnapshotId>> {
        let started_at = Instant::now();
        let missing = self.find_missing_pointers(last).await?;
        let path = paths::format_key_pointer_path(self.get_name(), key.key);
        let read_pointer = async {
            if let Some((_, id)) = missing.iter().find(|(missing_path, _)| *missing_path == path) {
                return Ok(Some(*id));
            }
            decode_pointer(&path, self.inner.log.objects.store.get_or_confirm_absence(&path).await?)
        };
        // An error must not cancel a write.
        let (written, pointer) =
            future::join(self.write_pointers(&missing, started_at), read_pointer).await;
        // In a backup, a pointer can name an entry that was left out, or has been replaced since.
        let Some(id) = written.and(pointer)?.filter(|id| *id <= last) else {
            return Ok(None);
        };
        match self.inner.log.read(id).await?.body {
            Body::CreateTable { key: other, .. } | Body::DropTable { key: other, .. }
                if other.key == key.key =>
            {
                key.check_content(other.content_hash).map(|()| Some(id))
            }
            _ => Ok(None),
        }
    }

    /// The path and the entry of each, newest first.
    async fn find_missing_pointers(&self, last: SnapshotId) -> Result<Vec<(String, SnapshotId)>> {
        let log = self.inner.log.with_purpose(ReplayPurpose::Read);
        let (store, mut id, mut missing) = (&log.objects.store, last, Vec::new());
        let head = self.inner.head.get().snapshot.filter(|it| it.get_created_snapshot() == last);
        let mut is_creation = head.is_some();
        while id > 0 {
            let (key, previous_id) = match log.read(id).await.and_then(describe_lifecycle_entry) {
                // Only the state still has its key. The drop of that table has written the pointer.
                Err(error) if error.is_damage() && is_creation => {
                    let head = head.as_ref().filter(|_| id == last);
                    (head.and_then(|it| it.get_state().creation_key), id - 1)
                }
                entry => {
                    let (key, previous_id, dropped) = entry?;
                    is_creation = dropped.is_none();
                    (Some(key.key), previous_id)
                }
            };
            is_creation = !is_creation;
            let Some(key) = key else {
                id = previous_id;
                continue;
            };
            let path = paths::format_key_pointer_path(self.get_name(), key);
            let pointer = match self.read_pointer_at(path.clone()).await {
                Err(error) if error.is_damage() => None,
                pointer => pointer?,
            };
            if pointer == Some(id) {
                store.sync(&path).await?;
                break;
            }
            missing.push((path, id));
            id = previous_id;
        }
        Ok(missing)
    }

    /// `missing` was found after `started_at`.
    async fn write_pointers(
        &self,
        missing: &[(String, SnapshotId)],
        started_at: Instant,
    ) -> Result<()> {
        for &(ref path, id) in missing.iter().rev() {
            // Concurrent calls miss the same pointer, and a cancelled overwrite can destroy it.
            let mut last_pointer = self.committer.last_pointer.lock().await;
            if last_pointer.0 != id || last_pointer.1 <= started_at {
                self.inner.log.objects.store.put(path, POINTER_FORMAT.encode(&id)).await?;
                *last_pointer = (id, Instant::now());
            }
        }
        Ok(())
    }

    /// A miss is not confirmed, so it does not prove that a key is unused.
    pub(super) async fn read_pointer_at(&self, path: String) -> Result<Option<SnapshotId>> {
        let content = self.inner.log.objects.store.get_if_present(&path).await?;
        decode_pointer(&path, content)
    }

    /// The entry's key, the id of the previous entry of the chain, and the table that it dropped.
    pub(crate) async fn read_lifecycle_entry(
        &self,
        id: SnapshotId,
    ) -> Result<(CommitKey, SnapshotId, Option<DroppedTable>)> {
        describe_lifecycle_entry(self.inner.log.read(id).await?)
    }
}

fn describe_lifecycle_entry(entry: Entry) -> Result<(CommitKey, SnapshotId, Option<DroppedTable>)> {
    let id = entry.snapshot;
    match entry.body {
        Body::CreateTable { key, .. } => Ok((key, id - 1, None)),
        Body::DropTable { key, created_snapshot, retention_seconds } if created_snapshot < id => {
            let retention = Duration::from_secs(retention_seconds);
            let table = DroppedTable { created_snapshot, dropped_snapshot: id, retention };
            Ok((key, created_snapshot, Some(table)))
        }
        _ => Err(Error::corrupt(format!("log entry {id} neither creates nor drops a table"))),
    }
}

fn decode_pointer(path: &str, content: Option<bytes::Bytes>) -> Result<Option<SnapshotId>> {
    let id = content.map(|content| POINTER_FORMAT.decode(&content));
    id.transpose().map_err(|error| error.with_context(path))
}

impl Snapshot {
    /// Fails if `seen_snapshot` belongs to an earlier table with this one's name.
    pub fn check_not_recreated(&self, seen_snapshot: SnapshotId) -> Result<()> {
        if self.get_created_snapshot() <= seen_snapshot {
            return Ok(());
        }
        let message =
            format!("table {:?} was dropped after snapshot {seen_snapshot}", self.get_table_name());
        Err(Error::new(ErrorKind::TableNotFound, message))
    }
}
