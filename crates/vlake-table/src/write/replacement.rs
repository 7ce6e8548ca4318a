//! A replacement from its plan to its commit.
//!
//! `apply` carries the deletes that commit meanwhile over to the added files, and rejects the
//! replacement if a fold has retired one first. The writer then adds those ids itself. It reads only the
//! rows that were deleted since its last attempt, so the size of the files cannot starve it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{
    CarriedDeletes, DataFile, DeletionVectors, FileSet, IdFilter, Operation, RemovedFile,
    Replacement, Snapshot, hash_id,
};
use vlake_core::{Error, FileId, Result, RowId};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use crate::Reader;

/// How often a delete that matches `ambiguous_ids` may cause another comparison of all rows.
const MAX_REPEATED_COMPARISON_COUNT: usize = 4;
/// How often such a delete may cause another commit. Each one carries more ids, and so takes longer.
const MAX_AMBIGUOUS_CONFLICT_COUNT: usize = 64;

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
            repeated_comparison_count: 0,
            ambiguous_conflict_count: 0,
        }
    }

    /// Declares that the added files show none of `deleted_rows`, which are all that `head` has deleted.
    pub fn set_checked_snapshot(&mut self, head: &Snapshot, deleted_rows: DeletionVectors) {
        self.carried_rows = deleted_rows;
        self.replacement.carried_deletes = Some(CarriedDeletes {
            checked_snapshot: head.get_id(),
            ids: Vec::new(),
            ambiguous_ids: IdFilter::default(),
        });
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
    /// Carries over the deletes up to `head`. Returns `false` if none of them has retired or matches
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
                    carried.ambiguous_ids.may_contain_any(ids.iter())
                })
            });
        let is_outdated = |carried: &mut CarriedDeletes| {
            (carried.checked_snapshot < head.get_last_retired_snapshot() || has_ambiguous_delete)
                && plan.removed_files.keys().all(|file_id| head.is_file_visible(*file_id))
        };
        let Some(mut carried) = plan.replacement.carried_deletes.take_if(is_outdated) else {
            return Ok(false);
        };
        plan.ambiguous_conflict_count += usize::from(has_ambiguous_delete);
        if plan.ambiguous_conflict_count > MAX_AMBIGUOUS_CONFLICT_COUNT {
            return Err(create_contention_error());
        }
        let mut reads = Vec::new();
        let deletion_vectors = read_deletion_vectors(head, &plan.removed_files).await?;
        for (&file_id, rows) in &deletion_vectors {
            let carried_rows = plan.carried_rows.entry(file_id).or_default();
            let new_rows = rows - &*carried_rows;
            *carried_rows |= rows;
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
        // No deletion vector records the delete of a skipped row.
        let may_lack_deletes =
            plan.has_filled_rows && carried.checked_snapshot < head.get_last_retired_snapshot();
        if carried.ambiguous_ids.may_contain_any(carried.ids.iter().filter(may_be_ambiguous))
            || may_lack_deletes
        {
            plan.repeated_comparison_count += 1;
            if plan.repeated_comparison_count > MAX_REPEATED_COMPARISON_COUNT {
                return Err(create_contention_error());
            }
            // The comparison fails unless the match was a false positive, or the id index covers the lost files.
            plan.replacement.deleted_added_rows.clear();
            return self.carry_deletes(head, plan, deletion_vectors).await.map(|()| true);
        }
        carried.ids.sort();
        carried.ids.dedup();
        carried.checked_snapshot = head.get_id();
        plan.replacement.carried_deletes = Some(carried);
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
        "a file of remove is lost, and deletes or upserts that may concern its rows keep \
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
