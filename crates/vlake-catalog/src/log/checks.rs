//! Checks that the log is what its readers and writers assume. The absence of entry N+1 proves that N is
//! the head only while no entry is lost, and nobody has restored an earlier copy of the table.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{self, MaybeDone};
use tokio::time::{Instant, timeout};
use vlake_core::{Error, Result, SnapshotId};
use vlake_storage::ObjectMetadata;

use crate::log::clock::parse_marker;
use crate::log::head_markers::parse_head_marker;
use crate::log::{Entry, Log};
use crate::state::paths;

/// A put waits this long for the check of its neighbors. On a slower store the two overlap.
const NEIGHBOR_CHECK_DELAY: Duration = Duration::from_millis(10);
/// After this many checks in a row have taken longer, the wait would only delay the put.
const SLOW_CHECK_COUNT: u64 = 3;

/// The last snapshot with a marker, and for each tag the last one with a head marker.
type LastMarkers = BTreeMap<Option<u64>, SnapshotId>;

impl Log {
    pub async fn check_end(&self, head_id: SnapshotId) -> Result<()> {
        self.check_markers(self.find_last_markers().await?, head_id).await
    }

    /// As [`Self::find_last_entry`], and checks the result as [`Self::check_end`] does.
    pub async fn find_checked_end(&self, known: SnapshotId) -> Result<SnapshotId> {
        let (id, markers) =
            future::try_join(self.find_last_entry(known), self.find_last_markers()).await?;
        self.check_markers(markers, id).await.map(|()| id)
    }

    async fn find_last_markers(&self) -> Result<LastMarkers> {
        let mut listing = self.objects.store.list(&paths::format_marker_directory(&self.table));
        let mut markers = LastMarkers::new();
        while let Some(object) = listing.try_next().await? {
            let head_marker =
                parse_head_marker(&self.table, &object.path).map(|(id, tag)| (id, Some(tag)));
            if let Some((id, tag)) =
                parse_marker(&self.table, &object).map(|id| (id, None)).or(head_marker)
            {
                markers.entry(tag).and_modify(|last_id| *last_id = id.max(*last_id)).or_insert(id);
            }
        }
        Ok(markers)
    }

    async fn check_markers(&self, markers: LastMarkers, head_id: SnapshotId) -> Result<()> {
        for (tag, marker_id) in markers.into_iter().filter(|(_, id)| *id > head_id) {
            self.check_marker(marker_id, tag, head_id).await?;
        }
        Ok(())
    }

    async fn check_marker(
        &self,
        marker_id: SnapshotId,
        tag: Option<u64>,
        head_id: SnapshotId,
    ) -> Result<()> {
        // A marker is written after its entry, so the entry must be read after the marker.
        if self.objects.store.confirm_presence(&self.get_path(head_id + 1)).await? {
            return Ok(());
        }
        let is_own = match tag {
            Some(_) => self.read_head_marker_tag().await? == tag,
            None => self.is_own_marker(&paths::format_marker_path(&self.table, marker_id)).await?,
        };
        if !is_own {
            return Ok(());
        }
        Err(Error::corrupt(format!(
            "table {:?} is incomplete: it had entry {marker_id}, but its log ends with entry \
             {head_id}. To go on without the later entries, delete the directory {}",
            self.table,
            paths::format_marker_directory(&self.table)
        )))
    }

    /// Fails unless entry `id`, which this node has read, is still in the store. A `nonce` of 0 is unknown.
    /// An entry that has passed before takes only a lookup of its metadata, which is as fast as a probe.
    pub async fn check_known_entry(&self, id: SnapshotId, nonce: u64) -> Result<()> {
        let path = self.get_path(id);
        let read_metadata = || self.run_request(&path, self.objects.store.head(&path));
        let checked = self.checked_entry.lock().clone().filter(|it| it.path == path);
        if id == 0 || checked.is_some() && read_metadata().await? == checked {
            return Ok(());
        }
        let (metadata, ()) = future::try_join(read_metadata(), self.check_nonce(id, nonce)).await?;
        *self.checked_entry.lock() = metadata;
        Ok(())
    }

    async fn check_nonce(&self, id: SnapshotId, nonce: u64) -> Result<()> {
        let is_known = |entry: Entry| nonce == 0 || entry.nonce == nonce;
        if id == 0 || self.probe_entry(id).await?.is_some_and(is_known) {
            return Ok(());
        }
        Err(Error::corrupt(format!(
            "log entry {} has been deleted or replaced since this node read it. If the table was \
             restored from a copy, restart all nodes. Otherwise restore that entry",
            self.get_path(id)
        )))
    }

    /// Runs `put`, unless `entry` would follow a gap or fill one. Returns whether it created the entry.
    pub async fn put_between_neighbors(
        &self,
        entry: &Entry,
        put: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        if self.slow_check_count.load(Ordering::Relaxed) >= SLOW_CHECK_COUNT {
            let (parent, is_created) = future::join(self.check_parent(entry), put).await;
            return parent.and(is_created);
        }
        let parent = self.check_parent(entry);
        let mut parent = Box::pin(future::maybe_done(parent));
        let neighbors = future::join(parent.as_mut(), self.contains(entry.snapshot + 1));
        let has_successor = timeout(NEIGHBOR_CHECK_DELAY, neighbors).await.map(|it| it.1);
        if let MaybeDone::Done(Err(error)) = &*parent
            && error.is_damage()
        {
            return Err(error.clone());
        }
        if matches!(has_successor, Ok(Ok(true))) {
            return Ok(false);
        }
        let ((), is_created) = future::join(parent.as_mut(), put).await;
        parent.as_mut().take_output().expect("it was awaited").and(is_created)
    }

    async fn check_parent(&self, entry: &Entry) -> Result<()> {
        let started_at = Instant::now();
        let result = self.check_nonce(entry.snapshot - 1, entry.parent_nonce).await;
        match result.is_ok() && started_at.elapsed() > NEIGHBOR_CHECK_DELAY {
            true => drop(self.slow_check_count.fetch_add(1, Ordering::Relaxed)),
            false => self.slow_check_count.store(0, Ordering::Relaxed),
        }
        result
    }

    /// As [`Self::find_head`], but one lost entry does not hide the later ones from it.
    pub async fn find_head_behind_lost_entry(&self, known: SnapshotId) -> Result<SnapshotId> {
        let found = self.find_head(known).await?;
        if self.contains(found + 2).await? { self.find_head(found + 2).await } else { Ok(found) }
    }

    /// As [`Self::find_head`], but no gap can hide later entries from it.
    pub async fn find_last_entry(&self, known: SnapshotId) -> Result<SnapshotId> {
        let (found, listed) =
            future::try_join(self.find_head(known), self.list_last_entry()).await?;
        match listed > found && self.confirm_listed_entry(listed).await? {
            true => self.find_head(listed).await,
            false => Ok(found),
        }
    }

    /// As [`Self::contains`], but a miss on MinIO proves nothing by itself. `Store::get` then repairs the
    /// partial entry of a killed writer, and fails for one whose drives are offline.
    pub async fn confirm_listed_entry(&self, id: SnapshotId) -> Result<bool> {
        let is_present = self.contains(id).await?;
        if is_present || !self.objects.store.has_blocking_reads() {
            return Ok(is_present);
        }
        Ok(self.get_or_confirm_absence(&self.get_path(id)).await?.is_some())
    }

    /// On MinIO a miss takes a listing, which may well exceed the timeout of one request.
    pub async fn get_or_confirm_absence(&self, path: &str) -> Result<Option<Bytes>> {
        let (store, duration) = (&self.objects.store, self.objects.options.operation_timeout);
        if !store.has_blocking_reads() {
            return self.run_request(path, store.get_if_present(path)).await;
        }
        timeout(duration, store.get_or_confirm_absence(path)).await.unwrap_or_else(|_| {
            Err(Error::unavailable(format!("cannot read {path} within {duration:?}")))
        })
    }

    /// Lists only the last directory that has an entry. Returns 0 if there is none.
    async fn list_last_entry(&self) -> Result<SnapshotId> {
        for millions in
            self.list_numbered_directories(paths::format_log_directory(&self.table)).await?
        {
            for thousands in self.list_numbered_directories(millions).await? {
                let find_last = |last: Option<_>, object: ObjectMetadata| {
                    future::ok(
                        last.max(paths::parse_snapshot(&object.path, |id| self.get_path(id))),
                    )
                };
                if let Some(id) =
                    self.objects.store.list(&thousands).try_fold(None, find_last).await?
                {
                    return Ok(id);
                }
            }
        }
        Ok(0)
    }

    /// The paths of the directories below `parent` whose names are numbers, in descending order.
    pub async fn list_numbered_directories(&self, parent: String) -> Result<Vec<String>> {
        let names = self.objects.store.list_directories(&parent).await?.into_iter();
        let mut names =
            Vec::from_iter(names.filter_map(|name| Some((name.parse::<u64>().ok()?, name))));
        names.sort_unstable();
        Ok(names.into_iter().rev().map(|(_, name)| format!("{parent}/{name}")).collect())
    }

    /// Fails unless this log is in the directory of table `name`. All paths in a log contain that name.
    pub fn check_table_name(&self, name: &str) -> Result<()> {
        if name == &*self.table {
            return Ok(());
        }
        Err(Error::corrupt(format!(
            "directory {:?} is a copy of table {name:?}, and a table cannot change its name. Move the \
             copy to another store, as {name:?}, or delete it",
            self.table
        )))
    }
}
