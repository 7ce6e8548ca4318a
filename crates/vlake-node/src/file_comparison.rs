//! Decides whether the objects of a listing still have the content that a table has registered.
//!
//! An object whose version tag the table knows is unchanged. Any other is read whole and compared with
//! its checksums, and its tag is then committed, so that no node reads it again. See journal/file-identity.md.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;
use vlake_api::Registration;
use vlake_catalog::{DataFile, Operation, Snapshot};
use vlake_core::{Error, ErrorKind, FileId, InactivityTimer, Result, catch_panic};
use vlake_storage::ObjectMetadata;
use vlake_table::measure_footer_size_bytes;

use crate::files::READ_CONCURRENCY;
use crate::{Node, run_call};

/// The comparisons of one page share this many permits. One takes a permit for each started
/// `PERMIT_SIZE_BYTES` that it reads, but `READ_CONCURRENCY` large files always fit.
const COMPARISON_PERMIT_COUNT: usize = 64;
const PERMIT_SIZE_BYTES: u64 = 1 << 20;
/// Bounds the records that a page holds, and its requests if the files are small.
const MAX_COMPARED_FILE_COUNT: usize = 10_000;
/// A page begins no comparison after this time, so that it ends before a client's timeout on a slow store.
const MAX_START_DELAY: Duration = Duration::from_secs(10);

/// An object that only its content can tell from the table's file at its path.
struct Comparison {
    /// In the listing.
    index: usize,
    file_id: FileId,
    record: DataFile,
    version_tag: u64,
    is_removed: bool,
}

impl Node {
    /// Returns the registrations of the first of `objects`: at least one, and all unless their
    /// comparisons exceed the limits of a page. `removed_paths` count as removed. With `is_named`, a
    /// removed file counts as new. With `may_commit`, the tags of the unchanged files are committed.
    pub(crate) async fn find_registrations(
        &self,
        table: &str,
        objects: &[ObjectMetadata],
        is_named: bool,
        removed_paths: &BTreeSet<String>,
        may_commit: bool,
    ) -> Result<Vec<Registration>> {
        let (table, head) = self.open_snapshot(table, None).await?;
        let (mut registrations, comparisons) =
            self.plan_comparisons(&head, objects, is_named, removed_paths).await?;
        let node = self.clone();
        let compare = async move {
            let (unchanged, next_index) = node.select_unchanged_files(&head, comparisons).await?;
            let registered = unchanged.iter().filter(|it| !it.is_removed);
            let tags = Vec::from_iter(registered.map(|it| (it.file_id, it.version_tag)));
            // The tags only save later reads, so a table that accepts no commit is listed too.
            if may_commit
                && !tags.is_empty()
                && let commit = table.commit(&head, Operation::UpdateFileTags { tags })
                && let Err(error) = run_call("the commit", commit).await
            {
                tracing::warn!(table = table.get_name(), %error, "cannot record the tags of verified files");
            }
            Result::Ok((unchanged, next_index))
        };
        let (unchanged, next_index) = if may_commit {
            // One large file can outlast every attempt of a client, so the work goes on without its caller.
            let (sender, receiver) = oneshot::channel();
            let compare = InactivityTimer::run_long_call("the comparison of the files", compare);
            self.shared
                .environment
                .spawn(async move { drop(sender.send(catch_panic(compare).await.flatten())) });
            receiver.await.map_err(|_| Error::unavailable("the node is stopping"))??
        } else {
            compare.await?
        };
        for Comparison { index, is_removed, .. } in unchanged {
            registrations[index] =
                if is_removed { Registration::Removed } else { Registration::Registered };
        }
        registrations.truncate(next_index.unwrap_or(usize::MAX));
        Ok(registrations)
    }

    /// An object with a comparison has the registration that holds if its content has changed.
    async fn plan_comparisons(
        &self,
        head: &Snapshot,
        objects: &[ObjectMetadata],
        is_named: bool,
        removed_paths: &BTreeSet<String>,
    ) -> Result<(Vec<Registration>, Vec<Comparison>)> {
        let paths = Vec::from_iter(objects.iter().map(|object| object.path.clone()));
        let file_ids = head.find_latest_file_ids(&paths).await?;
        let known_ids = Vec::from_iter(file_ids.iter().flatten().copied());
        let tags = stream::iter(head.find_file_tags(&known_ids).await?);
        let records = stream::iter(known_ids).map(|file_id| head.get_file(file_id));
        let mut records = records.buffered(COMPARISON_PERMIT_COUNT).zip(tags).boxed();
        let (mut registrations, mut comparisons, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        for (index, (object, file_id)) in objects.iter().zip(file_ids).enumerate() {
            let Some(file_id) = file_id else {
                registrations.push(Registration::New);
                continue;
            };
            let (record, verified_tag) = records.next().await.expect("each file id has a record");
            let record = DataFile { index: None, ..record? };
            let is_removed =
                head.get_removed_files().contains(file_id) || removed_paths.contains(&object.path);
            let may_be_equal = record.size_bytes == object.size_bytes && !(is_removed && is_named);
            let has_known_tag = record.modified_at == Some((object.version_tag, 0))
                || verified_tag == Some(object.version_tag);
            if may_be_equal && has_known_tag && !is_removed {
                registrations.push(Registration::Registered);
                continue;
            }
            if may_be_equal {
                size_bytes += object.size_bytes;
                let is_full = size_bytes > self.shared.max_compared_size_bytes
                    || comparisons.len() == MAX_COMPARED_FILE_COUNT;
                if is_full && !comparisons.is_empty() {
                    break;
                }
                let version_tag = object.version_tag;
                comparisons.push(Comparison { index, file_id, record, version_tag, is_removed });
            }
            registrations.push(if is_removed { Registration::New } else { Registration::Changed });
        }
        Ok((registrations, comparisons))
    }

    /// Returns the unchanged files, and the index of the first object whose comparison could not begin
    /// within `MAX_START_DELAY`.
    async fn select_unchanged_files(
        &self,
        head: &Snapshot,
        comparisons: Vec<Comparison>,
    ) -> Result<(Vec<Comparison>, Option<usize>)> {
        let (reader, permits) =
            (&self.create_reader(head), &Semaphore::new(COMPARISON_PERMIT_COUNT));
        let deadline = Instant::now() + MAX_START_DELAY;
        let compare = |(number, comparison): (usize, Comparison)| async move {
            let _permits = permits.acquire_many(count_permits(&comparison.record)).await;
            let is_started = number == 0 || Instant::now() < deadline;
            let verification = is_started.then(|| reader.verify_file(&comparison.record));
            let result = OptionFuture::from(verification).await;
            (comparison, result)
        };
        let results = stream::iter(comparisons).enumerate().map(compare);
        let mut results = results.buffered(COMPARISON_PERMIT_COUNT).boxed();
        let mut unchanged = Vec::new();
        while let Some((comparison, result)) = results.next().await {
            match result {
                None => return Ok((unchanged, Some(comparison.index))),
                Some(Ok(())) => unchanged.push(comparison),
                Some(Err(error)) if error.kind() == ErrorKind::Corrupt => {}
                Some(Err(error)) => return Err(error),
            }
        }
        Ok((unchanged, None))
    }
}

/// A footer is read in one piece.
fn count_permits(record: &DataFile) -> u32 {
    let count = |size_bytes: u64, max_count: usize| {
        size_bytes.div_ceil(PERMIT_SIZE_BYTES).min(max_count as u64) as u32
    };
    count(record.size_bytes, COMPARISON_PERMIT_COUNT / READ_CONCURRENCY)
        .max(count(measure_footer_size_bytes(record), COMPARISON_PERMIT_COUNT))
}
