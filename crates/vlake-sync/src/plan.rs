//! Compares a version of the source with the table, and plans the commit that makes them equal.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, Snapshot, is_managed_path};
use vlake_core::{Error, FileId, Result};
use vlake_table::{AddedFile, FileChange, RowPositions, SourceChange};

use crate::listing::{Listing, SourceFile, format_fingerprint, split_fingerprint};
use crate::reader::{CONCURRENT_READ_COUNT, LakeReader};

const PAGE_SIZE: usize = 10_000;
/// A first sync of over `part_file_count` files commits them in parts, so that it resumes after a failure.
/// The table has this version until the last one.
const INCOMPLETE_VERSION: &str = "incomplete";

pub(crate) async fn plan_change(
    reader: &LakeReader,
    head: &Snapshot,
    listing: Listing,
    part_file_count: usize,
) -> Result<FileChange> {
    reject_enclosing_source(reader, &listing.version.location, head.get_table_name())?;
    let resolve_file = |(location, file): (String, _)| Ok((reader.resolve_path(&location)?, file));
    let files = listing.files.into_iter().map(resolve_file).collect::<Result<_>>()?;
    let source_id = split_fingerprint(&listing.version).0.to_owned();
    let keeps_files = head.get_source().is_some_and(|it| split_fingerprint(it).0 == source_id);
    let mut planner = Planner {
        reader,
        head,
        keeps_files,
        files,
        change: FileChange::default(),
        kept: Vec::new(),
    };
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
    let Planner { mut files, mut change, kept, .. } = planner;
    let (expected, mut version) = (head.get_source().cloned(), listing.version);
    if expected.as_ref().is_none_or(|it| it.version == INCOMPLETE_VERSION)
        && let Some(first_excess_path) = files.keys().nth(part_file_count).cloned()
    {
        files.split_off(&first_excess_path);
        version.version = INCOMPLETE_VERSION.to_owned();
        version.fingerprint = format_fingerprint(source_id, "");
    }
    if let Some(column_names) = listing.column_names {
        let added = files.iter().map(|(path, file)| (path.clone(), file.size_bytes));
        let kept = kept.into_iter().filter(|_| !column_names.has_checked_table_files);
        column_names.check_files(reader, added.chain(kept).collect()).await?;
    }
    change.add.extend(files.into_iter().map(|(path, file)| AddedFile {
        path,
        partition_values: Some(file.partition_values),
        deleted_positions: file.deleted_positions,
        lake_file: None,
    }));
    change.source =
        Some(SourceChange { expected, new: Some(version), planned_snapshot: Some(head.get_id()) });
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
    /// False unless the table's files come from this very source. A file of the same path may otherwise
    /// have other content, or other partition values.
    keeps_files: bool,
    /// The listed files that the table is not known to have, by path.
    files: BTreeMap<String, SourceFile>,
    change: FileChange,
    /// The paths and sizes of the listed files that stay.
    kept: Vec<(String, u64)>,
}

impl Planner<'_> {
    /// Each of the table's `files` stays if the listing has it, and is removed otherwise.
    async fn compare_files(&mut self, files: Vec<(FileId, DataFile)>) -> Result<()> {
        let comparisons = stream::iter(files).map(async |(file_id, file)| {
            let positions = self.find_new_deletes(file_id, &file).await?;
            Ok::<_, Error>((file, positions))
        });
        let comparisons: Vec<_> = comparisons.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        for (file, new_positions) in comparisons {
            let path = file.path.to_string();
            let Some(new_positions) = new_positions else {
                // The commit holds the record of each file that it removes.
                self.reader
                    .keep_memory(size_of::<DataFile>() + 2 * path.len() + file.layout.len())?;
                self.change.remove.push(path);
                continue;
            };
            self.files.remove(&path);
            if !new_positions.is_empty() {
                self.change.delete_positions.push((path.clone(), new_positions));
            }
            self.kept.push((path, file.size_bytes));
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
        let source_file = self.files.get(&*file.path).filter(|it| it.size_bytes == file.size_bytes);
        let Some(source_file) = source_file.filter(|_| self.keeps_files) else {
            return Ok(None);
        };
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
