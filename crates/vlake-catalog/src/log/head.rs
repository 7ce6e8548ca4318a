//! The newest state that a node has read, and how it follows the log. Only durable entries enter it.

mod gap_check;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{TryStreamExt, future};
use parking_lot::RwLock;
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::Instant;
use vlake_core::{Error, ErrorKind, Result, SnapshotId, catch_panic};

use crate::Snapshot;
use crate::log::files;
use crate::log::objects::{FORMAT_VERSION, Objects};
use crate::log::{Body, Entry, LoadedEntry, Log};
use crate::state::State;
use gap_check::GapCheckSchedule;

/// The number of entries that a node asks for at once when it has found that it is behind.
const READ_AHEAD_COUNT: u64 = 3;
/// The same if the log has still more. A search for the head would take six round trips.
const SECOND_READ_AHEAD_COUNT: u64 = 24;

/// A check of the log's end is valid for this many times its own duration, up to the limit below.
const CHECK_VALIDITY_FACTOR: u32 = 50;
const MAX_CHECK_VALIDITY: Duration = Duration::from_secs(1);

/// Searches in flight name the last few snapshots, so they stay in memory for a while, even if
/// they exceed a small cache by the size below.
const MIN_RECENT_SNAPSHOT_COUNT: usize = 4;
const MAX_EXCESS_SIZE_BYTES: usize = 16 << 20;

#[derive(Clone, Default)]
pub(crate) struct Head {
    /// 0 until the first entry is read.
    pub id: SnapshotId,
    /// `None` while no table exists.
    pub snapshot: Option<Snapshot>,
}

impl Head {
    fn get_nonce(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |it| it.get_state().entry_nonce)
    }

    /// The entry that follows this head.
    pub fn create_entry(&self, objects: &Objects, body: Body) -> Entry {
        let parent_nonce = self.get_nonce();
        let (nonce, writer) = (objects.environment.generate_u64(), objects.writer);
        Entry {
            snapshot: self.id + 1,
            nonce,
            parent_nonce,
            writer,
            rules_version: FORMAT_VERSION,
            body,
        }
    }
}

#[derive(Default)]
struct History {
    head: Head,
    /// Consecutive snapshots up to the head.
    recent: VecDeque<RecentSnapshot>,
}

struct RecentSnapshot {
    snapshot: Snapshot,
    /// The entry that made it.
    entry: Entry,
    /// The memory of the previous snapshot's tombstones and deleted positions that this one does not share.
    replaced_size_bytes: usize,
    installed_at: Instant,
}

impl History {
    /// The memory of tombstones and deleted positions that only the snapshots before the head hold.
    fn measure_replaced_bytes(&self) -> usize {
        self.recent.iter().skip(1).map(|recent| recent.replaced_size_bytes).sum()
    }
}

/// Decides which probes also check the log's end.
#[derive(Default)]
struct EndCheckSchedule {
    /// From this time on, every probe does.
    expires_at: Option<Instant>,
    /// The first probe from this time on does, so that the probes that overlap it need not.
    renews_at: Option<Instant>,
}

impl EndCheckSchedule {
    fn claim_check(&mut self, now: Instant) -> bool {
        self.expires_at.is_none_or(|expires_at| expires_at <= now)
            || self.renews_at.take_if(|renews_at| *renews_at <= now).is_some()
    }

    fn record_check(&mut self, started_at: Instant, validity: Duration) {
        self.expires_at = Some(started_at + validity);
        self.renews_at = Some(started_at + validity * 3 / 4);
    }
}

#[derive(Clone)]
pub(crate) struct HeadCache {
    log: Log,
    history: Arc<RwLock<History>>,
    pub watch: watch::Sender<Option<Snapshot>>,
    /// Apart from `watch`, whose subscribers make the table poll the log.
    id_watch: watch::Sender<SnapshotId>,
    /// These three only avoid duplicate work: every node derives the same state from an entry.
    apply_lock: Arc<Mutex<()>>,
    read_ahead_lock: Arc<Mutex<()>>,
    catch_up_lock: Arc<Mutex<()>>,
    end_check_schedule: Arc<parking_lot::Mutex<EndCheckSchedule>>,
    gap_check_schedule: Arc<parking_lot::Mutex<GapCheckSchedule>>,
    /// The latest head that a peer has reported.
    reported_id: Arc<AtomicU64>,
    /// The last entry that this node has synced on MinIO.
    synced_id: Arc<Mutex<SnapshotId>>,
}

impl HeadCache {
    pub fn new(log: Log) -> Self {
        Self {
            log,
            history: Arc::default(),
            watch: watch::Sender::new(None),
            id_watch: watch::Sender::new(0),
            apply_lock: Arc::default(),
            read_ahead_lock: Arc::default(),
            catch_up_lock: Arc::default(),
            end_check_schedule: Arc::default(),
            gap_check_schedule: Arc::default(),
            reported_id: Arc::default(),
            synced_id: Arc::default(),
        }
    }

    pub fn get(&self) -> Head {
        self.history.read().head.clone()
    }

    pub fn get_id(&self) -> SnapshotId {
        self.history.read().head.id
    }

    pub fn get_snapshot(&self) -> Result<Snapshot> {
        let snapshot = self.history.read().head.snapshot.clone();
        snapshot.ok_or_else(|| create_table_not_found_error(&self.log.table))
    }

    pub fn find_recent(&self, id: SnapshotId) -> Option<Snapshot> {
        let history = self.history.read();
        let index = id.checked_sub(history.recent.front()?.snapshot.get_id())?;
        Some(history.recent.get(index as usize)?.snapshot.clone())
    }

    /// The memory that the tombstones and deleted positions of the head and of the recent snapshots take.
    pub fn measure_tombstone_bytes(&self) -> usize {
        let history = self.history.read();
        let head = history.head.snapshot.as_ref();
        head.map_or(0, Snapshot::get_delete_size_bytes) + history.measure_replaced_bytes()
    }

    /// The head's id and the entries after `after`, as far as they are in memory.
    pub fn list_entries(&self, after: SnapshotId) -> (SnapshotId, Vec<Entry>) {
        let history = self.history.read();
        let entries = history.recent.iter().map(|recent| &recent.entry);
        (history.head.id, entries.filter(|entry| entry.snapshot > after).cloned().collect())
    }

    /// The [`Entry::writer`] of the head's entry, if that is in memory.
    pub fn find_writer(&self) -> Option<u32> {
        self.history.read().recent.back().map(|recent| recent.entry.writer)
    }

    /// Makes the durable snapshot `id` the head, unless a newer one is.
    pub fn install(&self, id: SnapshotId, state: Option<State>, entry: Option<Entry>) {
        let objects = &self.log.objects;
        let state = state.map(|state| self.log.expire_incomplete_snapshots(state));
        let mut replaced_size_bytes = 0;
        if let Some((previous, next)) = self.get().snapshot.zip(state.as_ref())
            && previous.get_uuid() == next.identity.uuid
        {
            files::cache_sealed_paths(objects, previous.get_state(), next);
            replaced_size_bytes = previous.get_state().measure_replaced_bytes(next);
        }
        let snapshot = state.map(|state| Snapshot::new(state, objects.clone()));
        entry.iter().for_each(|entry| self.log.record_applied_entry(entry));
        let mut history = self.history.write();
        if id <= history.head.id {
            return;
        }
        let is_consecutive = id == history.head.id + 1 && snapshot.is_some() && entry.is_some();
        let share = objects.compute_snapshot_share().max(MIN_RECENT_SNAPSHOT_COUNT);
        let max_count = share.min(objects.options.recent_snapshot_count);
        let kept_count = if is_consecutive { max_count } else { 0 };
        let evicted_count = history.recent.len().saturating_sub(kept_count);
        let mut evicted: Vec<_> = history.recent.drain(..evicted_count).collect();
        let installed_at = Instant::now();
        let create_recent = |(snapshot, entry)| RecentSnapshot {
            snapshot,
            entry,
            replaced_size_bytes,
            installed_at,
        };
        history.recent.extend(snapshot.clone().zip(entry).map(create_recent));
        let get_max_size_bytes = |count| match count > MIN_RECENT_SNAPSHOT_COUNT {
            true => objects.options.cache_size_bytes,
            false => objects.options.cache_size_bytes + MAX_EXCESS_SIZE_BYTES,
        };
        while history.measure_replaced_bytes() > get_max_size_bytes(history.recent.len()) {
            evicted.extend(history.recent.pop_front());
        }
        history.head = Head { id, snapshot: snapshot.clone() };
        self.watch.send_replace(snapshot);
        self.id_watch.send_replace(id);
        // Freeing a snapshot can take long, so it happens outside the lock.
        drop((history, evicted));
    }

    /// Keeps `kept_count` recent snapshots, and those that were the head within `delay`.
    pub fn release_snapshots(&self, kept_count: usize, delay: Duration) {
        let mut history = self.history.write();
        let successors = history.recent.iter().skip(1);
        let unused_count = successors.take_while(|it| it.installed_at.elapsed() > delay).count();
        let count = unused_count.min(history.recent.len().saturating_sub(kept_count));
        let evicted: Vec<_> = history.recent.drain(..count).collect();
        drop((history, evicted));
    }

    pub async fn wait_for_id(&self, id: SnapshotId) {
        let mut heads = self.id_watch.subscribe();
        heads.wait_for(|head_id| *head_id >= id).await.ok();
    }

    /// Applies a durable `entry` if it follows the head.
    pub async fn advance(&self, entry: Entry) -> Result<()> {
        if entry.snapshot != self.get_id() + 1 {
            return Ok(());
        }
        let has_side_object = matches!(&entry.body, Body::Commands { commands, .. }
            if commands.iter().any(|command| command.payload.get_side_object().is_some()));
        let cache = self.clone();
        let load = async move { cache.advance_loaded(cache.log.load_entry(entry).await?).await };
        if has_side_object { self.run_detached(load).await } else { load.await }
    }

    async fn advance_loaded(&self, loaded: LoadedEntry) -> Result<()> {
        let _guard = self.apply_lock.lock().await;
        let (id, head) = (loaded.entry.snapshot, self.get());
        if id == head.id + 1 {
            let state = head.snapshot.map(|snapshot| snapshot.get_state().clone());
            let state = self.log.apply_entry(state, &loaded).await?;
            self.install(id, state, Some(loaded.entry));
        }
        Ok(())
    }

    /// The freshness probe: on success, the cached head is at least the log's head at the time of
    /// the call. With nothing new, that takes one request, and now and then a few more beside it.
    pub async fn probe_store(&self, has_peers: bool) -> Result<()> {
        let (id, reported_id) = (self.get_id(), self.reported_id.load(Ordering::Relaxed));
        future::try_join(self.probe_next_entry(), self.check_for_gap(has_peers)).await?;
        // The search for the new head has ended at a plain miss.
        if self.get_id() > id
            && self.log.objects.store.has_blocking_reads()
            && let head_id = self.get_id()
            && let Some(entry) = Box::pin(self.log.probe_entry(head_id + 1)).await?
        {
            Box::pin(self.read_ahead(head_id, Some(entry))).await?;
        }
        if self.get_id() < reported_id {
            return Err(Error::corrupt(format!(
                "another node has read log entry {}, but the store reports it absent",
                self.log.get_path(reported_id)
            )));
        }
        Ok(())
    }

    /// Makes each later probe fail unless it reaches entry `id`.
    pub fn record_reported_head(&self, id: SnapshotId) {
        self.reported_id.fetch_max(id, Ordering::Relaxed);
    }

    async fn probe_next_entry(&self) -> Result<()> {
        let (id, started_at) = (self.get_id(), Instant::now());
        if !self.end_check_schedule.lock().claim_check(started_at) {
            return match self.log.probe_entry(id + 1).await? {
                None => Ok(()),
                Some(entry) => Box::pin(self.read_ahead(id, Some(entry))).await,
            };
        }
        let head = self.get();
        let (first, has_later_entry, ()) = Box::pin(future::try_join3(
            self.log.probe_entry(id + 1),
            self.log.contains(id + 2),
            self.check_head(&head),
        ))
        .await?;
        let validity = (started_at.elapsed() * CHECK_VALIDITY_FACTOR).min(MAX_CHECK_VALIDITY);
        if first.is_some() {
            Box::pin(self.read_ahead(id, first)).await?;
        } else if has_later_entry {
            Box::pin(self.catch_up(id + 2)).await?;
        }
        self.end_check_schedule.lock().record_check(started_at, validity);
        Ok(())
    }

    async fn check_head(&self, head: &Head) -> Result<()> {
        let result = self.log.check_known_entry(head.id, head.get_nonce()).await;
        result.inspect_err(|_| *self.end_check_schedule.lock() = EndCheckSchedule::default())
    }

    /// As [`Self::probe_store`], for a caller that expects entries after `id`, an earlier head.
    pub async fn read_ahead(&self, id: SnapshotId, first: Option<Entry>) -> Result<()> {
        if id == 0 {
            return self.catch_up(1).await;
        }
        // An announcement or another probe may have moved the head meanwhile.
        let head_id = self.get_id();
        let (id, first) = if head_id > id { (head_id, None) } else { (id, first) };
        let (mut last_id, mut has_more) = self.read_entries(id, first, READ_AHEAD_COUNT).await?;
        if has_more && self.get_id() + 1 >= last_id {
            let (second_last_id, second_has_more) = Box::pin(self.read_further(last_id)).await?;
            (last_id, has_more) = (last_id.max(second_last_id), second_has_more);
        }
        // An absent entry before `last_id` is lost, or was created after its read.
        if has_more || self.get_id() < last_id { self.catch_up(last_id).await } else { Ok(()) }
    }

    /// Continues at the existing entry `first_id`, and returns as [`Self::read_entries`] does. Overlapping probes
    /// take turns, because each of them would otherwise read the same entries.
    async fn read_further(&self, first_id: SnapshotId) -> Result<(SnapshotId, bool)> {
        let guard = self.read_ahead_lock.lock().await;
        let head_id = self.get_id();
        if head_id < first_id {
            return self.read_entries(first_id - 1, None, SECOND_READ_AHEAD_COUNT).await;
        }
        drop(guard);
        self.read_entries(head_id, None, READ_AHEAD_COUNT).await
    }

    /// Applies `first`, which follows entry `id`, and up to `count` more entries. Returns the last entry
    /// that it has found, and whether that is the one after those.
    async fn read_entries(
        &self,
        id: SnapshotId,
        first: Option<Entry>,
        count: u64,
    ) -> Result<(SnapshotId, bool)> {
        let first_id = id + 1 + u64::from(first.is_some());
        let end_id = first_id + count;
        let reads = future::try_join_all((first_id..end_id).map(|id| self.log.read_if_present(id)));
        // The probes that start after this one has found `first` then ask for the entry behind it.
        let apply_first = async {
            let Some(first) = first else { return Ok(()) };
            self.sync_entry(id + 1).await?;
            self.advance_unless_expired(first).await
        };
        // A put may have created the next entry behind a gap, before it noticed the gap.
        let (entries, has_more, (), ()) = future::try_join4(
            reads,
            self.log.contains(end_id),
            self.check_head(&self.get()),
            apply_first,
        )
        .await?;
        let last_id = entries.iter().flatten().last().map_or(0, |entry| entry.snapshot);
        let last_id = if has_more { end_id } else { last_id.max(first_id - 1) };
        let entries = Vec::from_iter(entries.into_iter().map_while(|entry| entry));
        let paths = self.log.list_prefetch_paths(&entries, self.get_id());
        let apply_entries = async {
            for entry in entries {
                // The writer of a later entry has synced this one.
                if entry.snapshot == last_id && last_id > self.get_id() {
                    self.sync_entry(last_id).await?;
                }
                self.advance_unless_expired(entry).await?;
            }
            Ok((last_id, has_more))
        };
        self.log.run_with_prefetch(paths, apply_entries).await
    }

    /// An entry that has been the head of any node is durable already.
    async fn sync_entry(&self, id: SnapshotId) -> Result<()> {
        let durable_id = self.get_id().max(self.reported_id.load(Ordering::Relaxed));
        if id <= durable_id {
            return Ok(());
        }
        if !self.log.objects.store.has_blocking_reads() {
            return self.log.sync(id).await;
        }
        // On MinIO a sync is a write, so concurrent probes share one, and its writer's announcement ends it.
        let sync_once = async {
            let mut synced_id = self.synced_id.lock().await;
            if *synced_id < id {
                self.log.sync(id).await?;
                *synced_id = id;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = self.wait_for_id(id) => Ok(()),
            result = sync_once => result,
        }
    }

    /// Leaves the head unchanged if GC has deleted the side object of `entry`.
    async fn advance_unless_expired(&self, entry: Entry) -> Result<()> {
        match self.advance(entry).await {
            Err(error) if error.kind() == ErrorKind::ObjectNotFound => Ok(()),
            result => result,
        }
    }

    /// If entry `first_id` exists, searches for the head from there, and replays to it from the cached
    /// head or from its checkpoint. Fails if that needs a lost entry.
    pub async fn catch_up(&self, first_id: SnapshotId) -> Result<()> {
        let guard = self.catch_up_lock.clone().lock_owned().await;
        let head = self.get();
        let first_id = first_id.max(head.id + 1);
        let (is_present, ()) =
            future::try_join(self.log.contains(first_id), self.check_head(&head)).await?;
        if !is_present {
            return Ok(());
        }
        let id = match head.id {
            0 => self.log.find_checked_end(first_id).await?,
            _ => self.log.find_head_behind_lost_entry(first_id).await?,
        };
        let cache = self.clone();
        self.run_detached(async move {
            let _guard = guard;
            let (is_opening, load) = (head.id == 0, Box::pin(cache.load_head(head, id)));
            let limits = &cache.log.objects.replay_limits;
            if is_opening { limits.run_opening(load).await } else { load.await }
        })
        .await
    }

    /// `load` outlives a caller that times out. Otherwise a long one would restart forever.
    async fn run_detached(
        &self,
        load: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let (sender, result) = oneshot::channel();
        self.log
            .objects
            .environment
            .spawn(async move { drop(sender.send(catch_panic(load).await.flatten())) });
        result.await.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down")))
    }

    /// Moves from `head` to the existing entry `id`.
    async fn load_head(&self, head: Head, id: SnapshotId) -> Result<()> {
        let cached = head.snapshot.map(|snapshot| snapshot.get_state().clone());
        let (start, ()) =
            future::try_join(self.log.load_start(id, cached), self.sync_entry(id)).await?;
        match start {
            // Entry by entry, which keeps the snapshots that peers are about to ask for.
            Some(start) if start.id == head.id => {
                let mut entries = self.log.stream_entries(head.id + 1..=id);
                while let Some(loaded) = entries.try_next().await? {
                    self.advance_loaded(loaded).await?;
                }
            }
            Some(start) => self.install(id, Some(self.log.replay_until(start, id).await?), None),
            None => self.install(id, None, None),
        }
        Ok(())
    }
}

pub(crate) fn create_table_not_found_error(name: &str) -> Error {
    Error::new(ErrorKind::TableNotFound, format!("table {name:?} does not exist"))
}
