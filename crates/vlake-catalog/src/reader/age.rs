//! The age of snapshots, on the store's clock alone.
//!
//! The timestamp of entry N can be older than its commit: a writer may pause between creating a file
//! and linking it. So the evidence that N was committed by some time is an object whose writer had
//! already read N: entry N+1, or a marker if no entry follows soon.

use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use vlake_cluster::Role;
use vlake_core::{Error, ErrorKind, Result, SnapshotId};
use vlake_storage::{ObjectMetadata, StoreClass};

use crate::log::clock::{create_marker_content, parse_marker};
use crate::log::head_markers::parse_head_marker;
use crate::state::paths;
use crate::{Snapshot, TableReader};

/// S3 truncates timestamps to seconds, so an age can appear longer than it is by up to this much.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);
/// The same for a store whose timestamps have fractions of a second: a file system's clock advances in ticks.
const FINE_TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(10);

/// Expiry may be late by 3 s or 1% of the retention. The resolution takes up to 2 s of that.
const MIN_MARKER_DELAY: Duration = Duration::from_millis(500);
const RETENTION_PER_MARKER_DELAY: u32 = 400;
/// A full store's refusals are retried for longer than a call's deadline. This leaves the call half of its time.
const AGE_READ_TIMEOUT: Duration = Duration::from_millis(1400);

/// Has the heartbeats of members and of standalone nodes.
const HEARTBEAT_DIRECTORY: &str = "_cluster";
/// A node writes its heartbeat every 5 s, and counts as dead after this time.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(20);

pub(crate) struct Ages {
    /// The store's time.
    pub now: Duration,
    head: SnapshotId,
    markers: Vec<(SnapshotId, ObjectMetadata)>,
    /// The listing of the marker directory, which also has the leases.
    pub listing: Vec<ObjectMetadata>,
}

#[derive(Clone, Copy, Default)]
struct ExpiryReading {
    retention: Duration,
    /// All earlier snapshots are past `retention`.
    oldest_snapshot: SnapshotId,
    read_at: Option<Instant>,
    failed_at: Option<Instant>,
}

impl ExpiryReading {
    fn is_recent(&self, time: Option<Instant>) -> bool {
        let max_age = (self.retention / RETENTION_PER_MARKER_DELAY).max(MIN_MARKER_DELAY);
        time.is_some_and(|time| time.elapsed() < max_age)
    }
}

#[derive(Default)]
pub(crate) struct ExpiryCache {
    refresh_lock: Mutex<()>,
    reading: parking_lot::Mutex<ExpiryReading>,
}

impl ExpiryCache {
    fn get_reading(&self, head: &Snapshot) -> ExpiryReading {
        self.update_reading(head, |_| {})
    }

    /// Applies `update` to the reading for the retention of `head`, and returns the result.
    fn update_reading(
        &self,
        head: &Snapshot,
        update: impl FnOnce(&mut ExpiryReading),
    ) -> ExpiryReading {
        let retention = Duration::from_secs(head.get_settings().retention_seconds);
        let mut reading = self.reading.lock();
        if reading.retention != retention {
            *reading = ExpiryReading { retention, ..Default::default() };
        }
        update(&mut reading);
        let oldest_snapshot = reading.oldest_snapshot.max(head.get_oldest_snapshot());
        ExpiryReading { oldest_snapshot, ..*reading }
    }
}

impl TableReader {
    /// The oldest snapshot within the retention, as far as a read of `id` needs it, for a cluster in which no
    /// index node expires snapshots.
    pub(crate) async fn find_oldest_unexpired_snapshot(
        &self,
        head: &Snapshot,
        id: SnapshotId,
    ) -> Result<SnapshotId> {
        let view = self.inner.peers.as_ref().map(|peers| peers.cluster.get_view());
        if view.is_none_or(|view| view.select_leader(Role::Index, 0).is_some()) {
            return Ok(head.get_oldest_snapshot());
        }
        let last_reading = self.inner.expiry_cache.get_reading(head);
        let ExpiryReading { retention, oldest_snapshot, read_at, failed_at } = last_reading;
        if last_reading.is_recent(read_at) {
            return Ok(oldest_snapshot);
        }
        // Only a write tells the store's time, and a full store accepts none.
        let has_failed = last_reading.is_recent(failed_at);
        let is_decided_without_write =
            async || id < oldest_snapshot || self.is_retained_by_heartbeats(id, retention).await;
        let is_decided_after_timeout = async {
            sleep(if has_failed { Duration::ZERO } else { AGE_READ_TIMEOUT }).await;
            is_decided_without_write().await
        };
        let error = tokio::select! {
            biased;
            result = self.refresh_expiry(head) => match result {
                Err(error) if is_decided_without_write().await => error,
                result => return result,
            },
            true = is_decided_after_timeout => Error::unavailable("reading the store's time timed out"),
        };
        if !has_failed {
            tracing::warn!(table = self.get_name(), %error, "cannot read the age of snapshots");
            self.inner.expiry_cache.update_reading(head, |it| it.failed_at = Some(Instant::now()));
        }
        Ok(oldest_snapshot)
    }

    /// Whether the nodes' heartbeats show, without a write, that snapshot `id` is within `retention`. On a store
    /// that accepts no writes their time stands still, so no further snapshot expires, as in a GC round.
    async fn is_retained_by_heartbeats(&self, id: SnapshotId, retention: Duration) -> bool {
        let log = &self.inner.log;
        let listing = log.objects.store.list_all(HEARTBEAT_DIRECTORY);
        let result = future::try_join(log.get_write_time(id + 1), listing).await;
        result.is_ok_and(|(superseded_at, objects)| {
            let expires_at = superseded_at.saturating_add(retention);
            objects.iter().all(|it| it.modified_at.saturating_add(MAX_HEARTBEAT_AGE) < expires_at)
        })
    }

    /// Finds the oldest snapshot within the retention by the store's time. Concurrent callers share a result.
    async fn refresh_expiry(&self, head: &Snapshot) -> Result<SnapshotId> {
        let cache = &self.inner.expiry_cache;
        let _guard = cache.refresh_lock.lock().await;
        let last_reading = cache.get_reading(head);
        let ExpiryReading { retention, oldest_snapshot: floor, read_at, .. } = last_reading;
        if last_reading.is_recent(read_at) {
            return Ok(floor);
        }
        let ages = self.read_ages(head.get_id()).await?;
        let oldest_snapshot = self.find_snapshot_older_than(&ages, retention, floor).await?;
        cache.update_reading(head, |reading| {
            (reading.oldest_snapshot, reading.read_at) = (oldest_snapshot, Some(Instant::now()));
        });
        Ok(oldest_snapshot)
    }

    /// Writes a marker for the cached head unless another entry follows it soon.
    pub(crate) fn schedule_age_marker(&self) {
        let head = self.inner.head.get();
        let retention_seconds = head.snapshot.map_or(0, |it| it.get_settings().retention_seconds);
        let delay = Duration::from_secs(retention_seconds) / RETENTION_PER_MARKER_DELAY;
        let delay = delay.min(self.get_options().max_gc_interval).max(MIN_MARKER_DELAY);
        let table = Arc::downgrade(&self.inner);
        self.get_environment().spawn(async move {
            sleep(delay).await;
            if let Some(inner) = table.upgrade().filter(|inner| inner.head.get_id() == head.id) {
                // The next GC round writes a missing marker.
                Self { inner }.write_marker(head.id).await.ok();
            }
        });
    }

    async fn write_marker(&self, id: SnapshotId) -> Result<()> {
        if !self.is_active().await? {
            return Ok(());
        }
        let path = paths::format_marker_path(self.get_name(), id);
        // Outside the class of commits, a conditional put is hedged.
        let store = self.inner.log.objects.store.clone().with_class(StoreClass::Write);
        store.put_if_absent(&path, create_marker_content()).await.map(drop)
    }

    /// The paths of the markers up to `oldest_snapshot`.
    pub(crate) async fn list_expired_markers(
        &self,
        ages: &Ages,
        oldest_snapshot: SnapshotId,
    ) -> Result<Vec<String>> {
        let is_expired = |path: &String| {
            parse_head_marker(self.get_name(), path).is_some_and(|(id, _)| id <= oldest_snapshot)
        };
        let mut paths =
            Vec::from_iter(ages.listing.iter().map(|it| it.path.clone()).filter(is_expired));
        for (id, marker) in &ages.markers {
            if *id <= oldest_snapshot && self.inner.log.is_own_marker(&marker.path).await? {
                paths.push(marker.path.clone());
            }
        }
        Ok(paths)
    }

    /// Whether the store's clock shows that the table of `head` was created after `instant`.
    pub async fn is_created_after(&self, head: &crate::Snapshot, instant: Instant) -> Result<bool> {
        let (log, elapsed) = (&self.inner.log, instant.elapsed());
        let read_creation = log.get_write_time(head.get_created_snapshot());
        let (clock, created_at) = futures::try_join!(log.objects.read_clock(), read_creation)?;
        let resolution = match clock.modified_at.subsec_nanos() {
            0 => TIMESTAMP_RESOLUTION,
            _ => FINE_TIMESTAMP_RESOLUTION,
        };
        Ok(clock.modified_at + resolution < created_at + elapsed)
    }

    /// Reads the store's time and the markers, and marks `head` if it has no marker.
    pub(crate) async fn read_ages(&self, head: SnapshotId) -> Result<Ages> {
        let store = &self.inner.log.objects.store;
        let clock = self.inner.log.objects.read_clock().await?;

        let directory = paths::format_marker_directory(self.get_name());
        let listing = store.list_all(&directory).await?;
        let markers =
            listing.iter().filter_map(|it| Some((parse_marker(self.get_name(), it)?, it.clone())));
        let markers: Vec<(SnapshotId, _)> = markers.filter(|(id, _)| *id <= head).collect();
        if markers.iter().all(|(id, _)| *id < head) {
            // On MinIO each attempt takes several requests, so throttling can outlast the store's repeats.
            match self.write_marker(head).await {
                Err(error) if error.kind() == ErrorKind::Unavailable => {
                    self.write_marker(head).await?;
                }
                result => result?,
            }
        }
        Ok(Ages { now: clock.modified_at, head, markers, listing })
    }

    /// The newest snapshot that was certainly committed at least `age` ago, or `floor` if that is
    /// newer. All snapshots before it have been superseded for that long.
    pub(crate) async fn find_snapshot_older_than(
        &self,
        ages: &Ages,
        age: Duration,
        floor: SnapshotId,
    ) -> Result<SnapshotId> {
        let Some(cutoff) = ages.now.checked_sub(age.saturating_add(TIMESTAMP_RESOLUTION)) else {
            return Ok(floor);
        };
        let old_markers = ages.markers.iter().filter(|(_, marker)| marker.modified_at <= cutoff);
        let mut found = match old_markers.max_by_key(|(id, _)| *id) {
            Some((id, marker))
                if *id > floor && self.inner.log.is_own_marker(&marker.path).await? =>
            {
                *id
            }
            _ => floor,
        };
        let mut end = ages.head;
        // Most searches end with their first request: nothing has become old enough.
        let mut candidate = found + 1;
        while candidate < end {
            if self.find_write_time(ages, candidate + 1).await? <= cutoff {
                found = candidate;
            } else {
                end = candidate;
            }
            candidate = (found + 1).max(found.midpoint(end));
        }
        Ok(found)
    }

    /// The write time of entry `id` or, if that is lost, of the next one that exists.
    async fn find_write_time(&self, ages: &Ages, id: SnapshotId) -> Result<Duration> {
        for id in id..=ages.head {
            match self.inner.log.get_write_time(id).await {
                Err(error) if error.is_damage() => {}
                result => return result,
            }
        }
        Ok(ages.now)
    }

    /// How long after `ages` the oldest snapshot of `head` can expire at the earliest.
    pub(crate) async fn estimate_time_until_expiry(
        &self,
        ages: &Ages,
        head: &Snapshot,
    ) -> Result<Duration> {
        let successor = head.get_oldest_snapshot() + 1;
        let markers = ages.markers.iter().filter(|(id, _)| *id >= successor);
        let mut evidence =
            markers.map(|(_, marker)| marker.modified_at).fold(ages.now, Duration::min);
        if successor < ages.head {
            evidence = evidence.min(self.inner.log.get_write_time(successor + 1).await?);
        }
        let retention = Duration::from_secs(head.get_settings().retention_seconds);
        Ok(evidence
            .saturating_add(retention)
            .saturating_add(TIMESTAMP_RESOLUTION)
            .saturating_sub(ages.now))
    }
}
