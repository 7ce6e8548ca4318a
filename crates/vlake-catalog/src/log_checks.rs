//! Checks that the log is what its readers and writers assume. The absence of entry N+1 proves that N is
//! the head only while no entry is lost, and nobody has restored an earlier copy of the table.

use std::time::Duration;

use futures::future::{self, MaybeDone};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result, SnapshotId};
use vlake_storage::ObjectMetadata;

use crate::age::parse_marker;
use crate::log::{Entry, Log};
use crate::paths::{self, Namespace, Scope};
use crate::state::State;

/// A put waits this long for the check of its neighbors. On a slower store the two overlap.
const NEIGHBOR_CHECK_DELAY: Duration = Duration::from_millis(10);

/// A log that lacks its last entries takes no commit until it has not grown for this long. After that it
/// counts as complete, as a copy of a table that was being written may stay that way.
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_LISTED_FILE_COUNT: usize = 1000;

const ORPHAN_RECORD_FORMAT: Format = Format { name: "orphan record", magic: *b"VLOR", version: 1 };

/// Declares that the objects above the head are no sign of a copy in progress. A backup writes it before
/// its objects, and a node at the end of its wait, so that no other node and no later start repeats that.
#[derive(Serialize, Deserialize)]
struct OrphanRecord {
    /// The log is complete with this entry.
    snapshot: SnapshotId,
    /// The last entry that such an object names.
    last_id: SnapshotId,
}

/// What tells that the table's directory is still being copied into the store, or has been replaced by a copy.
#[derive(Default)]
pub(crate) struct CopyProgress {
    /// An object of the table names this entry.
    last_id: SnapshotId,
    /// That of the table's namespace.
    created_snapshot: SnapshotId,
    /// The entry whose put was last refused, and the time of its first refusal.
    refused_put: Option<(SnapshotId, Instant)>,
    /// Of the last entry whose nonce a reader has checked.
    checked_entry: Option<ObjectMetadata>,
}

impl Log {
    /// Finds the last entry that an object of the table of `state` names. A backup that lacks an entry
    /// does not open.
    pub async fn detect_partial_copy(&self, state: &State) -> Result<()> {
        let namespace = state.get_namespace();
        let last_id = self.find_last_named_id(namespace, state.id, MAX_LISTED_FILE_COUNT).await?;
        let mut progress = self.copy_progress.lock();
        (progress.last_id, progress.created_snapshot) = (last_id, namespace.created_snapshot);
        Ok(())
    }

    /// Reads up to `max_count` names of each directory. `known` is an entry that exists.
    async fn find_last_named_id(
        &self,
        namespace: Namespace<'_>,
        known: SnapshotId,
        max_count: usize,
    ) -> Result<SnapshotId> {
        let find_scope =
            |it: ObjectMetadata| namespace.parse_scope(&it.path).map(Scope::get_snapshot);
        let find_in_data_files = async {
            let buckets = self.list_numbered_directories(namespace.get_data_directory()).await?;
            let Some(bucket) = buckets.first() else { return Ok(0) };
            self.find_last_named_entry(bucket, max_count, find_scope).await
        };
        let (object_directory, marker_directory) =
            (namespace.get_object_directory(), paths::format_marker_directory(&self.table));
        let find_marker = |object: ObjectMetadata| parse_marker(&self.table, &object);
        let find_in_markers = async {
            let id = self.find_last_named_entry(&marker_directory, max_count, find_marker).await?;
            let path = paths::format_marker_path(&self.table, id);
            Ok(if id > known && self.is_own_marker(&path).await? { id } else { 0 })
        };
        let (data_id, object_id, marker_id) = future::try_join3(
            find_in_data_files,
            self.find_last_named_entry(&object_directory, max_count, find_scope),
            find_in_markers,
        )
        .await?;
        Ok(data_id.max(object_id).max(marker_id))
    }

    async fn find_last_named_entry(
        &self,
        directory: &str,
        max_count: usize,
        find_id: impl Fn(ObjectMetadata) -> Option<SnapshotId>,
    ) -> Result<SnapshotId> {
        let find_last = |last: SnapshotId, it| future::ok(last.max(find_id(it).unwrap_or(0)));
        self.objects.store.list(directory).take(max_count).try_fold(0, find_last).await
    }

    /// Fails if entry `id` may still arrive, as a part of a copy.
    async fn check_copy_progress(&self, id: SnapshotId) -> Result<()> {
        let (last_id, created_snapshot, refused_at) = {
            let mut progress = self.copy_progress.lock();
            if id > progress.last_id {
                return Ok(());
            }
            let refused_put = progress.refused_put.filter(|(refused_id, _)| *refused_id == id);
            let (_, refused_at) =
                *progress.refused_put.insert(refused_put.unwrap_or((id, Instant::now())));
            (progress.last_id, progress.created_snapshot, refused_at)
        };
        let (store, path) = (&self.objects.store, self.get_orphan_record_path());
        let content = self.run_request(&path, store.get_if_present(&path)).await?;
        // A damaged record only costs another wait.
        let record = content.and_then(|it| ORPHAN_RECORD_FORMAT.decode::<OrphanRecord>(&it).ok());
        if !record.is_some_and(|it| it.snapshot < id && last_id <= it.last_id) {
            if refused_at.elapsed() < COPY_TIMEOUT {
                return Err(Error::unavailable(format!(
                    "table {:?} has an object of snapshot {last_id}, but its log ends before entry {id}, so it may be \
                     a copy in progress. It takes writes once the log is complete, or has not grown for {COPY_TIMEOUT:?}",
                    self.table
                )));
            }
            let namespace = Namespace { table: &self.table, created_snapshot };
            let listed_id =
                Box::pin(self.find_last_named_id(namespace, id - 1, usize::MAX)).await?;
            self.write_orphan_record(id - 1, last_id.max(listed_id)).await?;
        }
        *self.copy_progress.lock() = CopyProgress::default();
        Ok(())
    }

    fn get_orphan_record_path(&self) -> String {
        format!("{}/data/orphan-record", self.table)
    }

    /// Lets the log grow from entry `snapshot`, although objects name entries up to `last_id`.
    pub async fn write_orphan_record(
        &self,
        snapshot: SnapshotId,
        last_id: SnapshotId,
    ) -> Result<()> {
        let content = ORPHAN_RECORD_FORMAT.encode(&OrphanRecord { snapshot, last_id });
        let path = self.get_orphan_record_path();
        self.run_request(&path, self.objects.store.put(&path, content)).await
    }

    /// Fails unless entry `id`, which this node has read, is still in the store. A `nonce` of 0 is unknown.
    /// An entry that has passed before takes only a lookup of its metadata, which is as fast as a probe.
    pub async fn check_known_entry(&self, id: SnapshotId, nonce: u64) -> Result<()> {
        let path = self.get_path(id);
        let read_metadata = || self.run_request(&path, self.objects.store.head(&path));
        let checked = self.copy_progress.lock().checked_entry.clone().filter(|it| it.path == path);
        if id == 0 || checked.is_some() && read_metadata().await? == checked {
            return Ok(());
        }
        let (metadata, ()) = future::try_join(read_metadata(), self.check_nonce(id, nonce)).await?;
        self.copy_progress.lock().checked_entry = metadata;
        Ok(())
    }

    async fn check_nonce(&self, id: SnapshotId, nonce: u64) -> Result<()> {
        let is_known = |entry: Entry| nonce == 0 || entry.nonce == nonce;
        if id == 0 || self.read_if_present(id).await?.is_some_and(is_known) {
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
        self.check_copy_progress(entry.snapshot).await?;
        let parent = self.check_nonce(entry.snapshot - 1, entry.parent_nonce);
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

    /// As [`Self::find_head`], but one lost entry does not hide the later ones from it.
    pub async fn find_head_behind_lost_entry(&self, known: SnapshotId) -> Result<SnapshotId> {
        let found = self.find_head(known).await?;
        if self.contains(found + 2).await? { self.find_head(found + 2).await } else { Ok(found) }
    }

    /// As [`Self::find_head`], but no gap can hide later entries from it.
    pub async fn find_last_entry(&self, known: SnapshotId) -> Result<SnapshotId> {
        let (found, listed) =
            future::try_join(self.find_head(known), self.list_last_entry()).await?;
        match listed > found && self.contains(listed).await? {
            true => self.find_head(listed).await,
            false => Ok(found),
        }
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
