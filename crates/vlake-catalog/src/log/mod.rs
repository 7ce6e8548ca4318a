//! The log of one table name: entries 1, 2, ... without gaps, each created by put-if-absent.
//!
//! No entry is ever deleted. So a paused writer cannot create an old entry again, and the absence of
//! entry N+1 proves that N is the head. `log_checks` notices where that assumption fails.

pub(crate) mod applied_entries;
pub(crate) mod checkpoint;
pub(crate) mod checks;
pub(crate) mod clock;
pub(crate) mod files;
pub(crate) mod head;
pub(crate) mod head_markers;
pub(crate) mod import;
pub(crate) mod keys;
pub(crate) mod names;
pub(crate) mod objects;
pub(crate) mod pacing;
pub(crate) mod path_table;
mod prefetch;
pub(crate) mod replay_queue;
pub(crate) mod shared_deletions;
pub(crate) mod snapshot_caches;
pub(crate) mod tombstone_chunks;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;
use vlake_core::envelope::Format;
use vlake_core::{Error, ErrorKind, MemoryBudget, Result, SnapshotId};
use vlake_storage::{ObjectMetadata, PutOutcome, SyncCaller, is_damaged_or_unreadable};

use crate::legacy::{FIRST_TAGGED_VERSION, LegacyObject};
use crate::log::applied_entries::{AppliedEntries, ReplayPurpose};
use crate::log::import::BackupRecord;
use crate::log::objects::{FORMAT_VERSION, Objects, REQUEST_CONCURRENCY, StoredObject};
use crate::log::replay_queue::{wait_for_replay_memory, yield_inspection_lock};
use crate::state::apply::apply;
use crate::state::command::{Change, Command, Payload, StoredCommand};
use crate::state::keys::CommitKey;
use crate::state::paths;
use crate::state::references::Reference;
use crate::state::{CheckpointRef, Identity, State};
use crate::{AttributeDefinition, TableSettings};

pub(crate) const ENTRY_FORMAT: Format =
    Format { name: "log entry", magic: *b"VLOG", version: FORMAT_VERSION };

/// The number of parallel requests in each round of the search for the head.
const SEARCH_FANOUT: u64 = 16;

/// The start of an entry's upload, its part, its completion and the request that makes it durable.
const MINIO_PUT_REQUEST_COUNT: u32 = 4;

/// With more tombstones, one more can rebuild a hash table that takes milliseconds.
const MAX_INLINE_TOMBSTONE_COUNT: usize = 1 << 15;

impl StoredObject for Change {
    const FORMAT: Format = Format { name: "side object", magic: *b"VLSO", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "change";
    const MEMORY_FACTOR: u64 = 4;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub snapshot: SnapshotId,
    /// Random, so it differs between two copies of a store that have diverged. 0 in version 1.
    pub nonce: u64,
    /// The nonce of the entry that the writer had read as the previous one.
    pub parent_nonce: u64,
    /// Random for each process. It only tells a committer whether others compete with it.
    pub writer: u32,
    /// The format version whose rules admitted the commands. 0 before version 3.
    pub rules_version: u32,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The first entry, and every entry that follows a `DropTable`.
    CreateTable {
        key: CommitKey,
        uuid: u128,
        settings: TableSettings,
        attributes: Vec<AttributeDefinition>,
        /// `None` before version 3.
        name: Option<String>,
    },
    DropTable {
        key: CommitKey,
        created_snapshot: SnapshotId,
        retention_seconds: u64,
    },
    /// `checkpoint` is the latest one after `commands`, so any entry leads to its own state.
    Commands {
        checkpoint: CheckpointRef,
        commands: Vec<StoredCommand>,
    },
}

/// An entry with the content of its side objects.
pub(crate) struct LoadedEntry {
    pub entry: Entry,
    pub commands: Vec<Command>,
}

#[derive(Clone)]
pub(crate) struct Log {
    pub table: Arc<str>,
    pub objects: Arc<Objects>,
    /// As last read, if the table is a backup.
    pub backup_record: Arc<Mutex<Option<BackupRecord>>>,
    /// Of the last entry whose nonce a reader has checked.
    pub checked_entry: Arc<Mutex<Option<ObjectMetadata>>>,
    /// The number of the last checks of a parent entry that took longer than a put waits for one.
    pub slow_check_count: Arc<AtomicU64>,
    pub head_markers: head_markers::HeadMarkers,
    purpose: ReplayPurpose,
    applied_entries: Arc<AppliedEntries>,
    prefetch_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Log {
    pub fn new(table: &str, objects: Arc<Objects>) -> Self {
        Self {
            table: table.into(),
            objects,
            backup_record: Arc::default(),
            checked_entry: Arc::default(),
            slow_check_count: Arc::default(),
            head_markers: Default::default(),
            purpose: ReplayPurpose::default(),
            applied_entries: Arc::default(),
            prefetch_lock: Arc::default(),
        }
    }

    pub fn get_path(&self, id: SnapshotId) -> String {
        paths::format_entry_path(&self.table, id)
    }

    pub async fn read_if_present(&self, id: SnapshotId) -> Result<Option<Entry>> {
        let path = self.get_path(id);
        let content = self.run_request(&path, self.objects.store.get_if_present(&path)).await?;
        self.decode_content(id, &path, content).await
    }

    /// As [`Self::read_if_present`], for a caller that takes a miss for the end of the log or for a loss.
    pub async fn probe_entry(&self, id: SnapshotId) -> Result<Option<Entry>> {
        let path = self.get_path(id);
        let content = self.run_request(&path, self.objects.store.get_or_confirm_absence(&path));
        self.decode_content(id, &path, content.await?).await
    }

    async fn decode_content(
        &self,
        id: SnapshotId,
        path: &str,
        content: Option<Bytes>,
    ) -> Result<Option<Entry>> {
        let content = self.resolve_placeholder(content).await?;
        match content.map(|content| decode_entry(id, &content)).transpose() {
            // A node's first probe reads this entry, which a backup stores as an empty object if it is lost.
            Err(error) if id == 1 && error.is_damage() && self.contains(2).await? => Ok(None),
            entry => entry.map_err(|error| error.with_context(path)),
        }
    }

    /// Reads an entry that is known to exist.
    pub async fn read(&self, id: SnapshotId) -> Result<Entry> {
        if let Some(entry) = self.find_applied_entry(id) {
            return Ok(entry);
        }
        self.probe_entry(id).await?.ok_or_else(|| self.create_missing_entry_error(id))
    }

    pub async fn contains(&self, id: SnapshotId) -> Result<bool> {
        let path = self.get_path(id);
        Ok(self.run_request(&path, self.objects.store.head(&path)).await?.is_some())
    }

    /// The store's timestamp of an existing entry. It may be older than the commit.
    pub async fn get_write_time(&self, id: SnapshotId) -> Result<Duration> {
        let path = self.get_path(id);
        let metadata = self.run_request(&path, self.objects.store.head(&path)).await?;
        Ok(metadata.ok_or_else(|| self.create_missing_entry_error(id))?.modified_at)
    }

    /// One message for each range of entries that is missing from the log. `known` is an entry that
    /// has existed.
    pub async fn describe_gaps(&self, known: SnapshotId) -> Result<Vec<String>> {
        let directory = paths::format_log_directory(&self.table);
        let (mut listing, mut ids) = (self.objects.store.list(&directory), RoaringTreemap::new());
        while let Some(object) = listing.try_next().await? {
            ids.extend(paths::parse_snapshot(&object.path, |id| self.get_path(id)));
        }
        let (mut messages, mut start) = (Vec::new(), 1);
        for id in ids.iter().chain([known + 1]) {
            // The listing may have missed the entries that were committed while it ran.
            while start < id && self.contains(start).await? {
                start += 1;
            }
            if start < id {
                let (path, last) = (self.get_path(start), id - 1);
                messages.push(format!("the log has a gap from entry {start} ({path}) to {last}"));
            }
            start = start.max(id.saturating_add(1));
        }
        Ok(messages)
    }

    fn create_missing_entry_error(&self, id: SnapshotId) -> Error {
        Error::corrupt(format!("log entry {} is missing", self.get_path(id)))
    }

    /// Returns whether this call created the entry. After `false` or an error, the entry may exist
    /// all the same, now or later: only a search of the log for its keys tells.
    /// The entry appears only after `flush` has succeeded.
    pub async fn put(&self, entry: &Entry, flush: BoxFuture<'_, Result<()>>) -> Result<bool> {
        let (store, path) = (&self.objects.store, self.get_path(entry.snapshot));
        let request_count = if store.has_blocking_reads() { MINIO_PUT_REQUEST_COUNT } else { 1 };
        let put = async {
            let put = store.put_log_entry(&path, ENTRY_FORMAT.encode_tagged(entry), flush);
            Ok(self.run_requests(&path, request_count, put).await? == PutOutcome::Created)
        };
        self.put_between_neighbors(entry, put).await
    }

    /// Tells the store that a put of entry `id` is likely to follow soon.
    pub fn prepare_put(&self, id: SnapshotId) {
        self.objects.store.prepare_put_if_absent(&self.get_path(id));
    }

    /// Makes an entry durable, since its writer may have died before it did. Its predecessors are
    /// durable already: a writer syncs the head before it links a successor. On MinIO, that includes
    /// the abort of the delayed puts that could replace it.
    pub async fn sync(&self, id: SnapshotId) -> Result<()> {
        self.objects.store.sync_immutable(&self.get_path(id), SyncCaller::Reader).await
    }

    pub async fn run_request<T>(
        &self,
        path: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.run_requests(path, 1, request).await
    }

    /// `request` sends `request_count` requests in sequence.
    async fn run_requests<T>(
        &self,
        path: &str,
        request_count: u32,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let duration = self.objects.options.request_timeout * request_count;
        timeout(duration, request).await.unwrap_or_else(|_| {
            Err(Error::unavailable(format!("request for {path} timed out after {duration:?}")))
        })
    }

    /// Returns an existing entry's id that is at least the head at the time of the call, in about
    /// `log16(distance)` rounds of requests. `known` exists or is 0.
    pub async fn find_head(&self, known: SnapshotId) -> Result<SnapshotId> {
        let found = self.search_head(known).await;
        // The entries that a backup is adding have gaps, and only the last of them is a valid head.
        let Some(end) = self.complete_last_import(*found.as_ref().unwrap_or(&0)).await? else {
            return found;
        };
        let found = self.search_head(known.max(end)).await?;
        if found == end && end > known {
            self.check_backup_end(end).await?;
        }
        Ok(found)
    }

    async fn search_head(&self, mut known: SnapshotId) -> Result<SnapshotId> {
        let mut absent = SnapshotId::MAX;
        let mut candidates: Vec<SnapshotId> =
            (0..SEARCH_FANOUT).map(|exponent| known + 8u64.pow(exponent as u32)).collect();
        while !candidates.is_empty() {
            let presence = future::try_join_all(candidates.iter().map(|id| self.contains(*id)));
            // The last entry that is present counts, so that a lost one before it is noticed.
            let next_index = presence.await?.iter().rposition(|it| *it).map_or(0, |it| it + 1);
            known = candidates[..next_index].last().copied().unwrap_or(known);
            absent = candidates.get(next_index).copied().unwrap_or(absent);
            let step = (absent - known).div_ceil(SEARCH_FANOUT);
            candidates = (known + step..absent).step_by(step as usize).collect();
        }
        Ok(known)
    }

    pub async fn load_command(&self, stored: StoredCommand) -> Result<Command> {
        let (change, side_object) = match stored.payload {
            Payload::Inline(change) => (change, None),
            Payload::SideObject(path) | Payload::SideObjectWithoutDeletes(path) => {
                (self.objects.load(&path, || Reference::Path).await?, Some(path))
            }
        };
        Ok(Command { key: stored.key, change, side_object })
    }

    pub async fn load_entry(&self, entry: Entry) -> Result<LoadedEntry> {
        let mut commands = Vec::new();
        if let Body::Commands { commands: stored, .. } = &entry.body {
            let loads = stored.iter().map(|stored| self.load_command(stored.clone()));
            commands = future::try_join_all(loads).await?;
        }
        Ok(LoadedEntry { entry, commands })
    }

    /// Reads existing entries in parallel and yields them in order. The side objects that it has loaded
    /// ahead take about as much memory as the cache, unless those of one entry take more.
    pub fn stream_entries(
        &self,
        ids: RangeInclusive<SnapshotId>,
    ) -> BoxStream<'_, Result<LoadedEntry>> {
        let budget = MemoryBudget::new(self.objects.options.cache_size_bytes);
        // Entries reserve in order, so that none holds the memory that an earlier one waits for.
        let (_, mut previous_reservation) = oneshot::channel::<()>();
        let load = move |id| {
            let (signal, receiver) = oneshot::channel();
            let (turn, budget) =
                (std::mem::replace(&mut previous_reservation, receiver), budget.clone());
            async move {
                let read = async {
                    let entry = self.read(id).await?;
                    Ok::<_, Error>((self.estimate_side_object_bytes(&entry).await?, entry))
                };
                // Also after an error, which must not let a later entry pass an earlier one.
                let (result, _) = future::join(read, turn).await;
                let (size_bytes, entry) = result?;
                yield_inspection_lock(&budget).await;
                let reservation = budget.reserve(size_bytes).await;
                drop(signal);
                wait_for_replay_memory(size_bytes).await;
                Ok::<_, Error>((reservation, self.load_entry(entry).await?))
            }
        };
        stream::iter(ids).map(load).buffered(REQUEST_CONCURRENCY).map_ok(|(_, it)| it).boxed()
    }

    /// An entry does not record the sizes. A missing object counts as empty, and its load fails.
    async fn estimate_side_object_bytes(&self, entry: &Entry) -> Result<usize> {
        let Body::Commands { commands, .. } = &entry.body else { return Ok(0) };
        let estimate = async |command: &StoredCommand| match command.payload.get_side_object() {
            Some(path) if self.objects.find_cached::<Change>(path).is_none() => {
                let metadata = self.objects.store.head(path).await?;
                Ok::<_, Error>(
                    metadata.map_or(0, |it| it.size_bytes * Change::MEMORY_FACTOR) as usize
                )
            }
            _ => Ok(0),
        };
        Ok(future::try_join_all(commands.iter().map(estimate)).await?.into_iter().sum())
    }

    /// The state after `loaded`, given the state before it. `None` stands for no table.
    pub async fn apply_entry(
        &self,
        state: Option<State>,
        loaded: &LoadedEntry,
    ) -> Result<Option<State>> {
        let id = loaded.entry.snapshot;
        match (&loaded.entry.body, state) {
            (Body::CreateTable { key, uuid, settings, attributes, name }, _) => {
                name.iter().try_for_each(|name| self.check_table_name(name))?;
                let (name, settings) = (self.table.to_string(), settings.clone());
                let identity = Identity { name, uuid: *uuid, created_snapshot: id, settings };
                let mut state = State {
                    entry_nonce: loaded.entry.nonce,
                    is_upgraded: loaded.entry.rules_version >= FIRST_TAGGED_VERSION,
                    format_version: Some(loaded.entry.rules_version)
                        .filter(|version| *version > FIRST_TAGGED_VERSION),
                    creation_key: Some(key.key),
                    ..State::new(identity)
                };
                state.attributes.define(
                    attributes,
                    &state.identity.settings,
                    &mut state.columns,
                )?;
                Ok(Some(state))
            }
            (Body::DropTable { .. }, _) => Ok(None),
            (Body::Commands { .. }, Some(state)) => self.replay(state, loaded).await.map(Some),
            (Body::Commands { .. }, None) => Err(self.create_order_error(id)),
        }
    }

    /// Applies the commands of the entry that follows `state`.
    pub async fn replay(&self, state: State, loaded: &LoadedEntry) -> Result<State> {
        let (id, commands) = (loaded.entry.snapshot, loaded.commands.clone());
        assert_eq!(id, state.id + 1, "log entries are applied in order");
        if loaded.entry.parent_nonce != state.entry_nonce {
            return Err(Error::corrupt(format!(
                "log entry {} does not follow entry {}: they come from different copies of the store",
                self.get_path(id),
                state.id
            )));
        }
        let (entry_nonce, replayed_rules_version) =
            (loaded.entry.nonce, Some(loaded.entry.rules_version));
        let is_large = is_large_batch(&state, commands.iter());
        let job = move || {
            let apply_command = |state, command| apply(&state, command).map(|(state, _)| state);
            let state = State { id, entry_nonce, replayed_rules_version, ..state };
            let state = commands.iter().try_fold(state, apply_command);
            state.map(|state| State { replayed_rules_version: None, ..state })
        };
        self.objects.run_job(is_large, job).await.map_err(|error| {
            Error::corrupt(format!("log entry {} does not apply: {error}", self.get_path(id)))
        })
    }

    pub fn create_order_error(&self, id: SnapshotId) -> Error {
        Error::corrupt(format!("log entry {} belongs to no table", self.get_path(id)))
    }

    /// The state at the checkpoint from which snapshot `id` is replayed, or `start` if that is
    /// between the two. Returns `None` if entry `id` dropped the table.
    pub async fn load_start(&self, id: SnapshotId, start: Option<State>) -> Result<Option<State>> {
        let Some(checkpoint) = self.find_checkpoint(id).await? else { return Ok(None) };
        match start.filter(|it| (checkpoint.snapshot..=id).contains(&it.id)) {
            Some(start) => Ok(Some(start)),
            None => self.load_checkpoint(&checkpoint).await.map(Some),
        }
    }

    /// The latest checkpoint of snapshot `id`, or `None` if entry `id` dropped the table.
    pub async fn find_checkpoint(&self, id: SnapshotId) -> Result<Option<CheckpointRef>> {
        Ok(match self.read(id).await?.body {
            Body::CreateTable { .. } => Some(CheckpointRef { snapshot: id, root: None }),
            Body::DropTable { .. } => None,
            Body::Commands { checkpoint, .. } => {
                let owner = checkpoint.root.as_ref().and_then(|root| root.split_once('/'));
                owner.iter().try_for_each(|(name, _)| self.check_table_name(name))?;
                Some(checkpoint)
            }
        })
    }

    /// The state at `checkpoint.snapshot`. A damaged or unreadable root is replaced by a replay from its parent,
    /// which GC keeps for that purpose.
    async fn load_checkpoint(&self, checkpoint: &CheckpointRef) -> Result<State> {
        let (error, root) = match (self.read_root(checkpoint).await, &checkpoint.root) {
            (Err(error), Some(root)) if is_damaged_or_unreadable(&error) => (error, root),
            (result, _) => return result,
        };
        // GC may have deleted any root but that of the head, which must not cause a replay of all entries.
        let may_be_expired = error.kind() == ErrorKind::ObjectNotFound && {
            let head = self.find_head(checkpoint.snapshot).await?;
            self.find_checkpoint(head).await?.as_ref() != Some(checkpoint)
        };
        let replay = async {
            let start = self.load_ancestor(checkpoint.snapshot, root, may_be_expired).await?;
            self.replay_until(start, checkpoint.snapshot).await
        };
        let state = replay.await;
        if state.is_ok() {
            tracing::warn!(%error, "replayed the log in place of a checkpoint");
        }
        state.map_err(|replay_error| if replay_error.is_damage() { error } else { replay_error })
    }

    /// The state at the parent of the checkpoint `root` of snapshot `id` or, if the parent is damaged
    /// or deleted too and not `may_be_expired`, at the table's creation.
    async fn load_ancestor(
        &self,
        id: SnapshotId,
        root: &str,
        may_be_expired: bool,
    ) -> Result<State> {
        let parent = self.find_checkpoint(id).await?.ok_or_else(|| self.create_order_error(id))?;
        match (self.read_root(&parent).await, paths::find_created_snapshot(root)) {
            (Err(error), Some(snapshot)) if is_damaged_or_unreadable(&error) && !may_be_expired => {
                self.read_root(&CheckpointRef { snapshot, root: None }).await
            }
            (result, _) => result,
        }
    }

    async fn read_root(&self, checkpoint: &CheckpointRef) -> Result<State> {
        if let Some(root) = &checkpoint.root {
            let mut state: State = self.objects.read(root, Reference::Path).await?;
            if state.id != checkpoint.snapshot || !state.is_consistent() {
                let id = checkpoint.snapshot;
                return Err(Error::corrupt(format!(
                    "{root} is not a valid state of snapshot {id}"
                )));
            }
            if self.purpose != ReplayPurpose::Collection {
                state.tombstones = crate::log::tombstone_chunks::read_chunks(self, &state).await?;
            }
            return Ok(state);
        }
        let entry = LoadedEntry { entry: self.read(checkpoint.snapshot).await?, commands: vec![] };
        let state = self.apply_entry(None, &entry).await?;
        state.ok_or_else(|| self.create_order_error(checkpoint.snapshot))
    }

    /// The state of snapshot `id`, which exists and is not a drop. See [`Self::load_start`] for `start`.
    pub async fn load_state(&self, id: SnapshotId, start: Option<State>) -> Result<State> {
        let start = self.load_start(id, start).await?;
        self.replay_until(start.ok_or_else(|| self.create_order_error(id))?, id).await
    }

    /// Replays the entries after `state`, up to the existing snapshot `id` of the same table.
    pub async fn replay_until(&self, state: State, id: SnapshotId) -> Result<State> {
        let state = self.replay_and_visit(state, id, |_| future::ready(())).await?;
        self.build_tombstone_tables(&state).await;
        Ok(state)
    }

    /// As [`Self::replay_until`], but awaits `visit` for each new state, and builds no tombstone table.
    pub async fn replay_and_visit<Visit: Future<Output = ()>>(
        &self,
        mut state: State,
        id: SnapshotId,
        visit: impl Fn(&State) -> Visit,
    ) -> Result<State> {
        while state.id < id {
            let (start_id, mut entries) = (state.id, self.stream_entries(state.id + 1..=id));
            while let Some(loaded) = entries.next().await {
                match loaded {
                    Ok(loaded) => {
                        state = self.replay(state, &loaded).await?;
                        visit(&state).await;
                    }
                    // Reads also time out while a slow entry is applied. The progress is kept.
                    Err(error) if error.kind() == ErrorKind::Unavailable && state.id > start_id => {
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(state)
    }

    pub async fn build_tombstone_tables(&self, state: &State) {
        let tombstones = state.tombstones.clone();
        let is_large = tombstones.count_ids() > MAX_INLINE_TOMBSTONE_COUNT;
        self.objects.run_job(is_large, move || tombstones.build_tables()).await;
    }
}

pub(crate) fn decode_entry(id: SnapshotId, content: &Bytes) -> Result<Entry> {
    let entry: Entry = match ENTRY_FORMAT.open_any_version(content)? {
        (FIRST_TAGGED_VERSION.., payload) => ENTRY_FORMAT.deserialize_tagged(payload)?,
        (version, payload) => Entry::deserialize_legacy(&ENTRY_FORMAT, version, payload)?,
    };
    if entry.snapshot != id {
        return Err(Error::corrupt(format!("log entry holds snapshot {}", entry.snapshot)));
    }
    Ok(entry)
}

/// Whether applying `commands` may take too long for an I/O thread.
pub(crate) fn is_large_batch<'a>(
    state: &State,
    mut commands: impl Iterator<Item = &'a Command>,
) -> bool {
    state.tombstones.count_ids() > MAX_INLINE_TOMBSTONE_COUNT
        || commands.any(|it| {
            it.side_object.is_some()
                || matches!(*it.change, Change::Checkpoint(_) | Change::Upgrade(_))
        })
}
