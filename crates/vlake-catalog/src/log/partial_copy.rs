//! Refuses commits to a table whose directory is still being copied into the store, because the copy
//! would overwrite them. See journal/bug-table-copy-into-running-store-is-damaged.md.
//!
//! | The store has | Commits are refused |
//! | --- | --- |
//! | A marker of an entry after the head | While that holds |
//! | Another object that names such an entry, and no data file or no other object of the head | While that holds |
//! | Such an object, and the objects of the head | For [`COPY_TIMEOUT`] |
//! | No data file and no other object of the head | While that holds, except for a removal of files or a drop |

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result, SnapshotId};
use vlake_storage::ObjectMetadata;

use crate::Table;
use crate::gc::age::parse_marker;
use crate::log::Log;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::log::paths::{self, BUCKET_SNAPSHOT_COUNT, Namespace, Scope};
use crate::state::State;

/// A finished copy of a table that was being written can have objects that name entries after its head.
/// So they stop being evidence once the log has not grown for this long.
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_LISTED_FILE_COUNT: usize = 1000;
/// After this wait for the first page of a listing, the later pages are read beside it.
const FIRST_PAGE_TIMEOUT: Duration = Duration::from_millis(300);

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

#[derive(Clone, Copy, Default)]
pub(crate) struct CopyProgress {
    /// The entry whose put was last refused, and the time of its first refusal.
    refused_put: Option<(SnapshotId, Instant)>,
    /// Whether a put of this node or of a peer has passed the check.
    is_complete: bool,
}

/// The last entries that the names in a table's directory prove to have existed, or 0.
#[derive(Clone, Copy)]
struct NamedEntries {
    marker_id: SnapshotId,
    object_id: SnapshotId,
}

/// What a listing reads of a directory.
#[derive(Clone, Copy, PartialEq)]
enum Pages {
    /// The first page, and those that begin with the names of the entries after the head.
    AfterHead,
    All,
}

impl Table {
    /// Fails with `Corrupt` if a marker proves that the log has lost the entry after `head_id`.
    pub async fn check_log_end(&self, head_id: SnapshotId) -> Result<()> {
        let log = &self.inner.log;
        let marker_id = log.find_later_marker(head_id, Pages::All).await?;
        // A marker is written after its entry, so the entry must be read after the marker.
        if marker_id <= head_id
            || log.objects.store.confirm_presence(&log.get_path(head_id + 1)).await?
        {
            return Ok(());
        }
        let evidence = log.describe_later_marker(marker_id, head_id);
        Err(Error::corrupt(format!("table {:?} is incomplete: {evidence}", log.table)))
    }
}

impl Log {
    /// The peer has run the check, so a node that takes over from it commits without that delay.
    pub fn record_peer_commit(&self) {
        self.copy_progress.lock().is_complete = true;
    }

    /// Fails if the entry after `head` may still arrive, as a part of a copy. `next` is the state after
    /// the caller's own entry. `None` stands for no table.
    pub async fn check_copy_progress(
        &self,
        head: Option<&State>,
        next: Option<&State>,
    ) -> Result<()> {
        let progress = *self.copy_progress.lock();
        if let Some(head) = head.filter(|_| !progress.is_complete) {
            let id = head.id + 1;
            let refused_put = progress.refused_put.filter(|(refused_id, _)| *refused_id == id);
            let refused_at = refused_put.map_or_else(Instant::now, |(_, at)| at);
            let evidence = self.find_copy_evidence(head, next, refused_at);
            if let Some(evidence) = Box::pin(evidence).await? {
                // If the caller is behind the log, the store rejects its put.
                let is_behind = self.contains(id).await?;
                self.copy_progress.lock().refused_put = (!is_behind).then_some((id, refused_at));
                if is_behind {
                    return Ok(());
                }
                return Err(Error::unavailable(format!(
                    "table {:?} may be a copy in progress, and takes writes once that is complete: {evidence}",
                    self.table
                )));
            }
        }
        self.copy_progress.lock().is_complete = true;
        Ok(())
    }

    /// Describes why the log may lack the entry after `head`, and what ends the refusal otherwise.
    async fn find_copy_evidence(
        &self,
        head: &State,
        next: Option<&State>,
        refused_at: Instant,
    ) -> Result<Option<String>> {
        let head_id = head.id;
        let (data_paths, object_paths) = sample_required_paths(head);
        let (NamedEntries { marker_id, object_id }, has_data_file) = future::try_join(
            self.find_named_entries(head.get_namespace(), head_id, Pages::AfterHead),
            self.contains_any_object(&data_paths),
        )
        .await?;
        if marker_id > head_id {
            return Ok(Some(self.describe_later_marker(marker_id, head_id)));
        }
        if object_id <= head_id || self.has_orphan_record(head_id, object_id).await? {
            let is_refused = has_data_file == Some(false)
                && next.is_some_and(|next| !is_file_removal(head, next))
                && self.contains_any_object(&object_paths).await? != Some(true);
            return Ok(is_refused.then(|| {
                format!(
                    "the store has its log, but not its files, such as {}. If they are lost, remove \
                     them from the table",
                    data_paths[0]
                )
            }));
        }
        let evidence = format!(
            "it has an object of snapshot {object_id}, but its log ends with entry {head_id}"
        );
        let has_object = self.contains_any_object(&object_paths).await?;
        for (is_present, paths) in [(has_data_file, data_paths), (has_object, object_paths)] {
            if is_present == Some(false) {
                return Ok(Some(format!(
                    "{evidence}, and {} does not exist. To go on without the rest, delete the objects \
                     whose names have a snapshot after {head_id}",
                    paths[0]
                )));
            }
        }
        if refused_at.elapsed() < COPY_TIMEOUT {
            return Ok(Some(format!(
                "{evidence}. It counts as complete once the log has not grown for {COPY_TIMEOUT:?}"
            )));
        }
        let named = self.find_named_entries(head.get_namespace(), head_id, Pages::All).await?;
        self.write_orphan_record(head_id, object_id.max(named.object_id)).await?;
        Ok(None)
    }

    fn describe_later_marker(&self, marker_id: SnapshotId, head_id: SnapshotId) -> String {
        format!(
            "it had entry {marker_id}, but its log ends with entry {head_id}. To go on without the \
             later entries, delete the directory {}",
            paths::format_marker_directory(&self.table)
        )
    }

    /// Returns the last entry after `head_id` that has a marker, or 0.
    async fn find_later_marker(&self, head_id: SnapshotId, pages: Pages) -> Result<SnapshotId> {
        let directory = paths::format_marker_directory(&self.table);
        let find_marker = |object: &ObjectMetadata| parse_marker(&self.table, object);
        let id = self.find_last_named_entry(&directory, &[""], head_id, pages, find_marker).await?;
        let path = paths::format_marker_path(&self.table, id);
        let is_evidence = id > head_id && self.is_own_marker(&path).await?;
        Ok(if is_evidence { id } else { 0 })
    }

    /// Returns `None` if `paths` is empty. Takes one request if the first one exists.
    async fn contains_any_object(&self, paths: &[Arc<str>]) -> Result<Option<bool>> {
        let Some((first, others)) = paths.split_first() else { return Ok(None) };
        let contains = async |path: &Arc<str>| {
            self.run_request(path, self.objects.store.head(path)).await.map(|it| it.is_some())
        };
        Ok(Some(
            contains(first).await?
                || future::try_join_all(others.iter().map(contains)).await?.contains(&true),
        ))
    }

    async fn find_named_entries(
        &self,
        namespace: Namespace<'_>,
        head_id: SnapshotId,
        pages: Pages,
    ) -> Result<NamedEntries> {
        let find_scope =
            |it: &ObjectMetadata| namespace.parse_scope(&it.path).map(Scope::get_snapshot);
        let find_in_data_files = async {
            // No earlier bucket names a later entry, so a complete table takes one round of listings.
            let next_bucket = namespace.get_bucket_directory((head_id + 1) / BUCKET_SNAPSHOT_COUNT);
            let (buckets, id) = future::try_join(
                self.list_numbered_directories(namespace.get_data_directory()),
                self.find_last_named_entry(&next_bucket, &[""], head_id, pages, find_scope),
            )
            .await?;
            let is_later = |it: &&String| (it.len(), *it) > (next_bucket.len(), &next_bucket);
            let Some(bucket) = buckets.first().filter(is_later) else { return Ok(id) };
            Ok(self.find_last_named_entry(bucket, &[""], head_id, pages, find_scope).await?.max(id))
        };
        let object_directory = namespace.get_object_directory();
        let groups = ["builds/", "scratch/", "staged/"];
        let (data_id, object_id, marker_id) = future::try_join3(
            find_in_data_files,
            self.find_last_named_entry(&object_directory, &groups, head_id, pages, find_scope),
            self.find_later_marker(head_id, pages),
        )
        .await?;
        Ok(NamedEntries { marker_id, object_id: data_id.max(object_id) })
    }

    /// In the paths below `directory`, an entry's number follows one of `groups`. Numbers are listed as
    /// text, so a large directory is also read after `head_id`, and from the first number with more digits.
    async fn find_last_named_entry(
        &self,
        directory: &str,
        groups: &[&str],
        head_id: SnapshotId,
        pages: Pages,
        find_id: impl Fn(&ObjectMetadata) -> Option<SnapshotId>,
    ) -> Result<SnapshotId> {
        let max_count = if pages == Pages::All { usize::MAX } else { MAX_LISTED_FILE_COUNT };
        let add_object = |(count, last_id): (usize, SnapshotId), object| {
            future::ok((count + 1, last_id.max(find_id(&object).unwrap_or(0))))
        };
        let list_after = |after: Option<String>| {
            let listing = self.objects.store.list_after(directory, after.as_deref());
            listing.take(max_count).try_fold((0, 0), &add_object)
        };
        let first_page = list_after(None).shared();
        if let Ok(result) = timeout(FIRST_PAGE_TIMEOUT, first_page.clone()).await
            && let (count, last_id) = result?
            && count < max_count
        {
            return Ok(last_id);
        }
        // In a name, the number is followed by "-", "/" or nothing, and "/" sorts before every digit.
        let offsets =
            [format!("{head_id}/~"), format!("1{}/~", "0".repeat(head_id.ilog10() as usize))];
        let mut listings = Vec::new();
        for group in groups {
            listings.extend(
                offsets.iter().map(|it| list_after(Some(format!("{directory}/{group}{it}")))),
            );
        }
        let ((_, last_id), later_pages) =
            future::try_join(first_page, future::try_join_all(listings)).await?;
        Ok(later_pages.iter().fold(last_id, |last, (_, id)| last.max(*id)))
    }

    fn get_orphan_record_path(&self) -> String {
        format!("{}/data/orphan-record", self.table)
    }

    /// Whether the log may grow from entry `head_id`, although objects name entries up to `last_id`.
    async fn has_orphan_record(&self, head_id: SnapshotId, last_id: SnapshotId) -> Result<bool> {
        let path = self.get_orphan_record_path();
        let content = self.run_request(&path, self.objects.store.get_if_present(&path)).await?;
        // A damaged record only costs another wait.
        let record = content.and_then(|it| ORPHAN_RECORD_FORMAT.decode::<OrphanRecord>(&it).ok());
        Ok(record.is_some_and(|it| it.snapshot <= head_id && last_id <= it.last_id))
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
}

/// Some of the paths that `state` needs in its data directory, and in its object directory.
fn sample_required_paths(state: &State) -> (Vec<Arc<str>>, Vec<Arc<str>>) {
    let tail = (state.get_tail_start()..state.next_file_id).zip(&state.tail_files).rev();
    let files = Vec::from_iter(tail.filter(|(id, _)| state.is_file_visible(*id)));
    let data_paths = files.iter().map(|(_, file)| file.path.clone());
    let data_paths = data_paths.filter(|path| paths::is_managed_path(path));
    let indexed_files = files.iter().filter(|(id, _)| *id >= state.file_index_start);
    let index_paths = indexed_files.filter_map(|(_, file)| Some(file.index.as_ref()?.path.clone()));
    let object_paths = state.list_objects().into_iter().map(|it| it.path).chain(index_paths);
    (
        data_paths.take(REQUEST_CONCURRENCY).collect(),
        object_paths.take(REQUEST_CONCURRENCY).collect(),
    )
}

/// Whether the entry between `head` and `next` removes files, or a removal is pending after it.
fn is_file_removal(head: &State, next: &State) -> bool {
    next.removals.files != head.removals.files
        || next.pending.iterate_replacements().next().is_some()
}
