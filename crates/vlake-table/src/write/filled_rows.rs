//! Finds the added rows of a replacement that fill in the null vector of a skipped row.
//!
//! No deletion vector records the delete of a skipped row. So the replacement fails unless the tombstones
//! prove whether its id was deleted or upserted.

use futures::TryStreamExt;
use rustc_hash::FxHashMap;
use vlake_catalog::{DataFile, Snapshot, hash_id};
use vlake_core::{Error, FileId, Result, RowId, RowIdRef};

use super::Writer;
use super::deleted_rows::find_rows;
use super::hashed_rows::{Files, HashedRow, PartitionedRows};
use super::row_matching::Location;

pub(super) struct SkippedRow {
    pub file_id: FileId,
    /// `None` if it is unknown.
    pub is_deleted: Option<bool>,
}

impl Writer {
    /// Adds a row to `output` for each skipped row of `file`, with row number 0. It counts as hidden if
    /// a tombstone may concern it.
    pub(super) async fn read_skipped_rows(
        &self,
        head: &Snapshot,
        (file_id, file): (FileId, &DataFile),
        output: &mut PartitionedRows<'_>,
    ) -> Result<()> {
        let hash_row = |id: &RowId| {
            let has_tombstone = match file.origins {
                None => head.is_hidden_by_tombstone(id.into(), file_id, u32::MAX),
                Some(_) => head.has_tombstone(id.into()),
            };
            (hash_id(id.into()), (file_id, 0), has_tombstone)
        };
        let reader = self.create_reader(head);
        let mut pieces = reader.stream_skipped_ids(file, &self.memory_budget)?;
        while let Some(ids) = pieces.try_next().await? {
            output.add_rows(ids.iter().map(hash_row).collect()).await?;
        }
        Ok(())
    }
}

/// Has an entry for each of the `added` rows whose id is in `skipped`. Both are sorted.
pub(super) fn find_skipped_rows(
    head: &Snapshot,
    removed_files: &Files,
    skipped: Vec<HashedRow>,
    added: &[HashedRow],
) -> FxHashMap<Location, SkippedRow> {
    let mut skipped_by_location = FxHashMap::default();
    for rows in skipped.chunk_by(|left, right| left.0 == right.0) {
        let is_original = |row: &HashedRow| removed_files[&row.1.0].origins.is_none();
        // The file that the most tombstones concern.
        let (hash, (file_id, _), _) =
            *rows.iter().find(|row| !is_original(row)).unwrap_or(&rows[0]);
        let is_deleted = if rows.iter().any(|row| row.2) {
            let is_proven = rows.iter().all(|row| row.2 && is_original(row));
            (is_proven && find_rows(added, hash).count() == 1).then_some(true)
        } else {
            (!has_retired_deletes(head, file_id, &removed_files[&file_id])).then_some(false)
        };
        skipped_by_location
            .extend(find_rows(added, hash).map(|row| (row.1, SkippedRow { file_id, is_deleted })));
    }
    skipped_by_location
}

/// Whether a retired tombstone may have had the id of a skipped row of `file`. The skipped rows of a file
/// with `origins` may come from any earlier file.
pub(super) fn has_retired_deletes(head: &Snapshot, file_id: FileId, file: &DataFile) -> bool {
    let first_file_id = if file.origins.is_some() { 0 } else { file_id };
    file.skipped_row_count > 0 && first_file_id < head.get_retired_tombstone_file_id_end()
}

/// `path` is that of the removed file.
pub(super) fn create_filled_row_error(id: &RowId, path: &str) -> Error {
    Error::invalid_argument(format!(
        "the added row with id {} may fill in the null vector of a row of {path:?}, and that id may \
         have been deleted or upserted since, which a skipped row does not record. Leave such rows \
         out of the replacement, and add those that belong in the table in a request of their own. \
         Or remove the file in a request without paths, add the new files, and repeat the deletes \
         of their rows",
        RowIdRef::from(id)
    ))
}
