//! A replacement from its plan to its commit.
//!
//! `apply` carries the deletes that commit meanwhile over to the added files, and rejects the
//! replacement if a fold has retired one first. The writer then adds those ids itself. It reads only the
//! rows that were deleted since its last attempt, so the size of the files cannot starve it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{
    CarriedDeletes, DataFile, DeletionVectors, FileSet, IdFilter, Operation, PendingWrite,
    RemovedFile, Replacement, RowLocker, Snapshot, Table, hash_id,
};
use vlake_core::{Deadline, Error, FileId, Result, RowId};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use crate::Reader;

/// How often a delete that matches `ambiguous_ids` may cause another comparison of all rows.
const MAX_REPEATED_COMPARISON_COUNT: usize = 4;
/// How often such a delete may cause another commit. Each one carries more ids, and so takes longer.
const MAX_AMBIGUOUS_CONFLICT_COUNT: usize = 64;

/// A pending update of up to this many vector components is released, which costs searches little.
const MAX_RELEASED_VALUE_COUNT: u64 = 1 << 20;
/// An update within the scan's budget is visible by then. The caller waits for a larger one, and starts again.
const MAX_PENDING_UPDATE_WAIT: std::time::Duration = std::time::Duration::from_secs(3);

pub(super) struct ReplacementPlan {
    pub files: Vec<DataFile>,
    is_registration: bool,
    /// A lost file has the path of its restored copy.
    pub removed_files: BTreeMap<FileId, DataFile>,
    pub replacement: Replacement,
    /// The rows of `removed_files` whose deletes the replacement carries over.
    carried_rows: DeletionVectors,
    /// The second half of the hash of each id in `ambiguous_ids`, sorted. It rules out that filter's false
    /// positives without a read. `None` if it exceeds the memory limit.
    pub ambiguous_hashes: Option<Vec<u64>>,
    /// Whether an added row may fill in the null vector of a skipped row.
    pub has_filled_rows: bool,
    /// For a purge, whose `files` have the other rows of `removed_files` in order.
    pub omitted_rows: Option<DeletionVectors>,
    /// Whether [`Writer::check_updated_copies`] must have seen each update of `removed_files`.
    pub checks_updated_copies: bool,
    /// Whether that check only links the added files to the copies, and refuses nothing.
    pub keeps_updated_rows: bool,
    locker: Option<RowLocker>,
    repeated_comparison_count: usize,
    ambiguous_conflict_count: usize,
}

impl ReplacementPlan {
    pub fn new(
        files: Vec<DataFile>,
        is_registration: bool,
        removed_files: BTreeMap<FileId, DataFile>,
        mut replacement: Replacement,
    ) -> Self {
        let describe_file = |(id, file): (&FileId, &DataFile)| RemovedFile {
            id: *id,
            path: file.path.clone(),
            row_count: file.row_count,
        };
        replacement.removed_files = removed_files.iter().map(describe_file).collect();
        Self {
            files,
            is_registration,
            removed_files,
            replacement,
            carried_rows: DeletionVectors::new(),
            ambiguous_hashes: None,
            has_filled_rows: false,
            omitted_rows: None,
            checks_updated_copies: false,
            keeps_updated_rows: false,
            locker: None,
            repeated_comparison_count: 0,
            ambiguous_conflict_count: 0,
        }
    }

    /// Declares that the added files show none of `deleted_rows`, which are all that `head` has deleted.
    pub fn set_checked_snapshot(&mut self, head: &Snapshot, deleted_rows: DeletionVectors) {
        self.carried_rows = deleted_rows;
        self.replacement.ambiguous_hashes = None;
        self.replacement.carried_deletes = Some(CarriedDeletes {
            checked_snapshot: head.get_id(),
            ids: Vec::new(),
            ambiguous_ids: IdFilter::default(),
        });
    }

    /// Whether an update or a delete by filter has taken effect since the deletes were last carried over.
    fn has_later_row_change(&self, head: &Snapshot) -> bool {
        let carried = self.replacement.carried_deletes.as_ref();
        carried.is_some_and(|it| it.checked_snapshot < head.get_last_row_change_snapshot())
    }

    /// Follows a conflict that row changes may have caused, and locks the removed files against further ones.
    /// Returns `head` or a newer one.
    pub async fn wait_for_row_changes(
        &mut self,
        table: &Table,
        mut head: Snapshot,
    ) -> Result<Snapshot> {
        let has_pending_update = |head: &Snapshot, replacement: &Replacement| {
            head.get_pending_writes().iter().any(|write| write.updates_removed_file(replacement))
        };
        if !self.has_later_row_change(&head) && !has_pending_update(&head, &self.replacement) {
            return Ok(head);
        }
        let locker = self.locker.get_or_insert_with(|| RowLocker::new(table));
        self.replacement.lock_owner = Some(locker.get_owner());
        let files = self.removed_files.keys().map(|id| *id..id + 1).collect();
        head = locker.lock_files(&head, files).await?;
        let max_row_count = MAX_RELEASED_VALUE_COUNT / head.get_settings().dimension as u64;
        let small_updates = head.get_pending_writes().iter().filter(|write| {
            !write.is_deferred
                && write.row_count <= max_row_count
                && write.updates_removed_file(&self.replacement)
        });
        let release = |write: &PendingWrite| {
            table.release_write(&head, write.file_ids.start, Deadline::start_call())
        };
        future::try_join_all(Vec::from_iter(small_updates.map(release))).await?;
        head = table.get_head_of(&head).await?;
        let deadline = Deadline::expire_after(MAX_PENDING_UPDATE_WAIT);
        while has_pending_update(&head, &self.replacement)
            && deadline.wait_for(table.wait_for_newer_head(head.get_id())).await.is_some()
            && let Some(newer_head) =
                table.get_cached_head().ok().filter(|it| it.get_uuid() == head.get_uuid())
        {
            head = newer_head;
        }
        Ok(head)
    }

    /// For a purge: deletes the copies of `rows`. Returns false for another replacement.
    fn delete_copied_rows(&mut self, rows: &DeletionVectors) -> bool {
        let Some(omitted_rows) = &self.omitted_rows else { return false };
        let (mut copies, mut first_row) = ((0..).zip(&self.files).peekable(), 0);
        let (no_rows, mut copy_start) = (RoaringBitmap::new(), 0);
        for (file_id, file) in &self.removed_files {
            let omitted = omitted_rows.get(file_id).unwrap_or(&no_rows);
            for row in rows.get(file_id).unwrap_or(&no_rows) - omitted {
                let row = first_row + u64::from(row) - omitted.rank(row);
                while let Some((_, copy)) =
                    copies.next_if(|(_, it)| copy_start + u64::from(it.row_count) <= row)
                {
                    copy_start += u64::from(copy.row_count);
                }
                let (index, _) = copies.peek().expect("each kept row has a copy");
                self.replacement
                    .deleted_added_rows
                    .entry(*index)
                    .or_default()
                    .insert((row - copy_start) as u32);
            }
            first_row += u64::from(file.row_count) - omitted.len();
        }
        true
    }

    pub fn create_operation(&self) -> Operation {
        Operation::ReplaceFiles {
            files: self.files.clone(),
            is_registration: self.is_registration,
            replacement: Arc::new(self.replacement.clone()),
            limits: None,
        }
    }
}

/// GC deletes the objects of `head` once it has expired, so this must precede any read of data files.
pub(super) async fn read_deletion_vectors(
    head: &Snapshot,
    files: &BTreeMap<FileId, DataFile>,
) -> Result<DeletionVectors> {
    let file_ids = FileSet::from_iter(files.keys().map(|id| *id..id + 1));
    let mut vectors = DeletionVectors::new();
    for file_ids in file_ids.iterate_ranges() {
        vectors.extend(head.get_deletion_vectors(file_ids).await?);
    }
    Ok(vectors)
}

impl Writer {
    /// Carries over the deletes up to `head`. Returns `false` if none of them has retired, is by position or matches
    /// `ambiguous_ids`, so that a conflict has had another cause.
    pub(super) async fn follow_deletes(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
    ) -> Result<bool> {
        let has_ambiguous_delete =
            plan.replacement.carried_deletes.as_ref().is_some_and(|carried| {
                plan.removed_files.keys().next().is_some_and(|file_id| {
                    let ids = head.list_deleted_ids(carried.checked_snapshot, *file_id);
                    plan.replacement.has_ambiguous_id(ids.iter())
                })
            });
        let has_row_change = plan.has_later_row_change(head);
        let is_outdated = |carried: &mut CarriedDeletes| {
            (carried.checked_snapshot < head.get_last_retired_snapshot()
                || has_ambiguous_delete
                || has_row_change)
                && plan.removed_files.keys().all(|file_id| head.is_file_visible(*file_id))
        };
        let Some(mut carried) = plan.replacement.carried_deletes.take_if(is_outdated) else {
            return Ok(false);
        };
        if plan.checks_updated_copies && plan.files.is_empty() {
            if has_row_change {
                Box::pin(self.check_updated_copies(head, plan)).await?;
            }
            plan.set_checked_snapshot(head, DeletionVectors::new());
            return Ok(true);
        }
        plan.ambiguous_conflict_count += usize::from(has_ambiguous_delete);
        if plan.ambiguous_conflict_count > MAX_AMBIGUOUS_CONFLICT_COUNT {
            return Err(create_contention_error());
        }
        let mut reads = Vec::new();
        let deletion_vectors = read_deletion_vectors(head, &plan.removed_files).await?;
        let (are_copies_deleted, mut has_new_rows) =
            (plan.delete_copied_rows(&deletion_vectors), false);
        for (&file_id, rows) in deletion_vectors.iter().filter(|_| !are_copies_deleted) {
            let carried_rows = plan.carried_rows.entry(file_id).or_default();
            let new_rows = rows - &*carried_rows;
            *carried_rows |= rows;
            has_new_rows |= !new_rows.is_empty();
            reads.push(self.read_ids(head, &plan.removed_files[&file_id], new_rows));
        }
        carried
            .ids
            .extend(stream::iter(reads).buffered(MIN_CONCURRENT_FILE_COUNT).try_concat().await?);
        if let Some(file_id) = plan.removed_files.keys().next() {
            carried.ids.extend(head.list_deleted_ids(carried.checked_snapshot, *file_id));
        }
        let may_be_ambiguous = |id: &&RowId| {
            let hashes = plan.ambiguous_hashes.as_ref();
            hashes.is_none_or(|hashes| hashes.binary_search(&hash_id((*id).into())[1]).is_ok())
        };
        let may_have_new_copies = plan.checks_updated_copies && has_row_change && has_new_rows;
        // No deletion vector records the delete of a skipped row.
        let may_lack_deletes =
            plan.has_filled_rows && carried.checked_snapshot < head.get_last_retired_snapshot();
        // A filter selects rows, so its deletes can be carried over by id only if no id has several.
        let has_shared_ids =
            plan.files.iter().flat_map(|file| &file.origins).any(|it| !it.exceptions.is_empty());
        if has_row_change && has_new_rows && has_shared_ids
            || carried.ambiguous_ids.may_contain_any(carried.ids.iter().filter(may_be_ambiguous))
            || may_lack_deletes
        {
            plan.repeated_comparison_count += 1;
            if plan.repeated_comparison_count > MAX_REPEATED_COMPARISON_COUNT {
                return Err(create_contention_error());
            }
            // The comparison fails unless the match was a false positive, or the id index covers the lost files.
            plan.replacement.deleted_added_rows.clear();
            self.carry_deletes(head, plan, deletion_vectors).await?;
        } else {
            if has_ambiguous_delete {
                // It was a false positive of the filter, and further deletes would have more.
                plan.replacement.ambiguous_hashes = plan.ambiguous_hashes.as_deref().map(Arc::from);
            }
            carried.ids.sort();
            carried.ids.dedup();
            carried.checked_snapshot = head.get_id();
            plan.replacement.carried_deletes = Some(carried);
        }
        if may_have_new_copies {
            Box::pin(self.check_updated_copies(head, plan)).await?;
        }
        Ok(true)
    }

    pub(super) async fn read_ids(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: RoaringBitmap,
    ) -> Result<Vec<RowId>> {
        let (reader, mut ids) = (self.create_reader(head), Vec::new());
        for piece in reader
            .split_id_rows(file)?
            .into_iter()
            .filter(|it| rows.range_cardinality(it.clone()) > 0)
        {
            let _buffers = self
                .memory_budget
                .reserve(Reader::estimate_id_read_memory_bytes(file, &piece))
                .await;
            let piece_ids = reader.read_ids(file, rows.range(piece).collect()).await;
            ids.extend(piece_ids.map_err(|error| explain_lost_file(error, file))?);
        }
        Ok(ids)
    }

    pub(super) fn create_reader(&self, head: &Snapshot) -> Reader {
        Reader::new(self.environment.clone(), self.store.clone(), head.get_settings())
    }
}

fn create_contention_error() -> Error {
    Error::unavailable(
        "a file of remove is lost or has repeated ids, and writes that may concern its rows keep \
         committing during the call: pause them, and repeat the call",
    )
}

/// For a read of the deleted rows of a removed file.
pub(super) fn explain_lost_file(error: Error, file: &DataFile) -> Error {
    if !error.is_damage() {
        return error;
    }
    let message = format!(
        "{:?} has deleted rows, which must stay deleted, but they cannot be read. Add an exact copy \
         of it, or remove it in a request without paths",
        file.path
    );
    Error::invalid_argument(message).with_source(error)
}
