//! Compares a version of the source with the table, and plans the commit that makes them equal.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, DeletionVectors, Snapshot, is_managed_path};
use vlake_core::{Error, FileId, Result};
use vlake_table::{AddedFile, FileChange, LakeFile, RowPositions, SourceChange};

use crate::listing::{Listing, SourceFile, split_fingerprint};
use crate::reader::{CONCURRENT_READ_COUNT, LakeReader};

const PAGE_SIZE: usize = 10_000;

/// Fails with `Conflict` if only a full listing can tell the change.
pub(crate) async fn plan_change(
    reader: &LakeReader,
    head: &Snapshot,
    listing: Listing,
) -> Result<FileChange> {
    reject_enclosing_source(reader, &listing.version.location, head.get_table_name())?;
    let resolve_file = async |(location, file): (String, SourceFile)| {
        reader.check_key(&location, Some(file.size_bytes)).await?;
        Ok::<_, Error>((reader.resolve_path(&location)?, file))
    };
    let files = stream::iter(listing.files).map(resolve_file).buffered(CONCURRENT_READ_COUNT);
    let mut files = files.try_collect().await?;
    if let Some(names) = listing.column_names.as_ref().filter(|it| !it.has_checked_table_files) {
        names.check_files(reader, &mut files).await?;
    }
    let source_id = split_fingerprint(&listing.version).0;
    let mut planner = Planner {
        reader,
        head,
        source_id,
        files,
        change: FileChange::default(),
        deleted_skipped_positions: DeletionVectors::new(),
    };
    let is_incremental = listing.removed_locations.is_some();
    match listing.removed_locations {
        Some(locations) => {
            let paths = locations.iter().map(|location| reader.resolve_path(location));
            let paths = paths.chain(planner.files.keys().cloned().map(Ok));
            let paths = Vec::from_iter(paths.collect::<Result<BTreeSet<_>>>()?);
            for paths in paths.chunks(PAGE_SIZE) {
                let file_ids = head.find_file_ids(paths).await?.into_iter().flatten();
                let read_file = async |id: FileId| Ok::<_, Error>((id, head.get_file(id).await?));
                let files = stream::iter(file_ids).map(read_file).buffered(CONCURRENT_READ_COUNT);
                planner.compare_files(files.try_collect().await?).await?;
            }
        }
        None => {
            let mut file_ids = 0..head.get_next_file_id();
            loop {
                let files = head.get_visible_files(file_ids.clone(), PAGE_SIZE).await?;
                let Some((last_id, _)) = files.last() else { break };
                file_ids.start = last_id + 1;
                planner.compare_files(files).await?;
            }
        }
    }
    let Planner { mut files, mut change, deleted_skipped_positions, .. } = planner;
    // A file that is listed twice stays in the source when one of its entries leaves.
    let file_count = head.count_visible_files(0) as usize + files.len() - change.remove.len();
    if let Some(entry_count) = listing.entry_count.filter(|it| is_incremental && *it != file_count)
    {
        return Err(Error::conflict(format!(
            "the changes of the source give {file_count} files, but it lists {entry_count}"
        )));
    }
    if let Some(names) = listing.column_names.as_ref().filter(|it| it.has_checked_table_files) {
        names.check_files(reader, &mut files).await?;
    }
    let has_declared_vectors =
        listing.declared_columns.contains(&head.get_settings().vector_column);
    change.add.extend(files.into_iter().map(|(path, file)| AddedFile {
        path,
        lake_file: Some(LakeFile {
            identity: file.compute_identity(source_id),
            field_names: file.field_names.unwrap_or_default(),
            has_declared_vectors,
            ..LakeFile::default()
        }),
        partition_values: Some(file.partition_values),
        deleted_positions: file.deleted_positions,
        skips_null_vectors: file.skips_null_vectors,
    }));
    change.source = Some(SourceChange {
        expected: head.get_source().cloned(),
        new: Some(listing.version),
        planned_snapshot: Some(head.get_id()),
        ancestor_ids: listing.ancestor_ids,
        deleted_skipped_positions,
        ..SourceChange::default()
    });
    Ok(change)
}

/// The source's cleanup jobs delete the files in its directory that it does not know.
fn reject_enclosing_source(reader: &LakeReader, location: &str, table: &str) -> Result<()> {
    if reader.store_location.is_below(table, location) {
        return Err(Error::invalid_argument(format!(
            "table {table:?} keeps its log and its index inside the source's directory {location:?}, \
             where a vacuum would delete them; use another table name, or another --store"
        )));
    }
    Ok(())
}

struct Planner<'a> {
    reader: &'a LakeReader,
    head: &'a Snapshot,
    source_id: &'a str,
    /// The listed files that the table is not known to have, by path.
    files: BTreeMap<String, SourceFile>,
    change: FileChange,
    /// As in [`SourceChange`].
    deleted_skipped_positions: DeletionVectors,
}

impl Planner<'_> {
    /// Each of the table's `files` stays if the listing has it, and is removed otherwise.
    async fn compare_files(&mut self, files: Vec<(FileId, DataFile)>) -> Result<()> {
        let comparisons = stream::iter(files).map(async |(file_id, file)| {
            let positions = self.find_new_deletes(file_id, &file).await?;
            Ok::<_, Error>((file_id, file, positions))
        });
        let comparisons: Vec<_> = comparisons.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        for (file_id, file, new_positions) in comparisons {
            let path = file.path.to_string();
            let Some(new_positions) = new_positions else {
                // The commit holds the record of each file that it removes.
                self.reader
                    .keep_memory(size_of::<DataFile>() + 2 * path.len() + file.layout.len())?;
                if let Some(source_file) = self.files.get_mut(&path) {
                    source_file.skips_null_vectors = self.head.get_source().is_some()
                        && file.skipped_row_count > 0
                        && file.size_bytes == source_file.size_bytes
                        && LakeFile::from_file(&file)?.is_none();
                }
                self.change.remove.push(path);
                continue;
            };
            let source_file = self.files.remove(&path).expect("the source has a file that stays");
            let positions =
                RowPositions::from_file(&file)?.select_skipped(&source_file.deleted_positions);
            if positions != self.head.get_deleted_skipped_positions(file_id) {
                self.deleted_skipped_positions.insert(file_id, positions);
            }
            if !new_positions.is_empty() {
                self.change.delete_positions.push((path, new_positions));
            }
        }
        Ok(())
    }

    /// Returns `None` if deletes cannot make `file` equal to the source's. That is so after a restore,
    /// which brings rows back, and the file is then registered again.
    async fn find_new_deletes(
        &self,
        file_id: FileId,
        file: &DataFile,
    ) -> Result<Option<RoaringBitmap>> {
        if is_managed_path(&file.path) {
            return Err(Error::invalid_argument(format!(
                "the table has rows that were appended to it, such as those of {:?}, and a sync would \
                 remove them; sync a new table",
                file.path
            )));
        }
        let (Some(source_file), Some(lake_file)) =
            (self.files.get(&*file.path), LakeFile::from_file(file)?)
        else {
            return Ok(None);
        };
        let is_same_file = self.head.get_source().is_some()
            && lake_file.identity == source_file.compute_identity(self.source_id)
            && source_file.field_names.as_ref().is_none_or(|names| *names == lake_file.field_names);
        if !is_same_file || !lake_file.excluded_positions.is_subset(&source_file.deleted_positions)
        {
            return Ok(None);
        }
        // No tombstone hides a row of this file, because the table has refused deletes since its sync.
        let mut deletion_vectors = self.head.get_deletion_vectors(file_id..file_id + 1).await?;
        let deleted_rows = deletion_vectors.remove(&file_id).unwrap_or_default();
        let (positions, expected) =
            (RowPositions::from_file(file)?, &source_file.deleted_positions);
        if deleted_rows.iter().any(|row| !expected.contains(positions.locate_row(row))) {
            return Ok(None);
        }
        let hidden = RoaringBitmap::from_iter(positions.list_hidden_positions(&deleted_rows));
        Ok(Some(expected - hidden))
    }
}
