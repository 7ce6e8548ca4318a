//! Finds the rows of a replacement's added files that are deleted in its removed files.
//!
//! The added files come from another program, in any order, so their rows are matched by id. Vectors are
//! read only for an id that was deleted and then added again.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use vlake_catalog::{DataFile, DeletionVectors, Snapshot};
use vlake_core::{Error, ErrorKind, FileId, Result, RowIdRef};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use super::replacement::{ReplacementPlan, explain_lost_file};
use crate::Reader;

/// The deleted rows of one replacement may take one part in this many of the memory for writes.
const MEMORY_DIVISOR: usize = 4;
/// An entry of [`DeletedIds::rows`], and one of the matching rows.
const ROW_SIZE_BYTES: usize = 192;
const VECTOR_READ_ROW_COUNT: usize = 256;

/// The id of a removed file or the index of an added one, and a row's number.
type Location = (FileId, u32);

/// By the hash of an id.
type RowsById = FxHashMap<u128, Vec<Location>>;

/// The hash of the id, and the number, of some rows of a file.
type HashedRows = Vec<(u128, u32)>;

type RowFilter = Arc<dyn Fn(Location, RowIdRef<'_>) -> Result<bool> + Send + Sync>;

fn hash_id(id: RowIdRef<'_>) -> u128 {
    match id {
        RowIdRef::Int64(id) => id as u128,
        RowIdRef::String(id) => xxh3_128(id.as_bytes()),
    }
}

/// What the removed files tell about deleted ids.
struct DeletedIds {
    head: Snapshot,
    rows: RowsById,
    /// Only the tombstones tell which of their rows are deleted.
    lost_files: Vec<(FileId, Arc<str>)>,
}

impl DeletedIds {
    /// Fails if a lost file may have a live row with a deleted id.
    fn contains(&self, id: RowIdRef<'_>) -> Result<bool> {
        let is_hidden = |file: &(FileId, Arc<str>)| self.head.is_hidden(id, file.0, u32::MAX);
        let has_tombstone = !self.lost_files.is_empty() && self.head.has_tombstone(id);
        let is_deleted = self.rows.contains_key(&hash_id(id))
            || has_tombstone && self.lost_files.iter().any(is_hidden);
        match is_deleted.then(|| self.lost_files.iter().find(|file| !is_hidden(file))).flatten() {
            None => Ok(is_deleted),
            Some((_, path)) => Err(Error::invalid_argument(format!(
                "id {id} was deleted, but the lost file {path:?} may have a later row with it. Restore \
                 that file, delete the id again, or replace that file in a request of its own"
            ))),
        }
    }
}

/// Returns those of `added`, the rows of one id with the hashes of their vectors, that are deleted. No
/// more rows stay than were live: first those with a live row's vector, and then the last ones.
fn select_deleted(mut added: Vec<(Location, u64)>, live: &[u64], deleted: &[u64]) -> Vec<Location> {
    let rank_vector =
        |vector: &u64| if live.contains(vector) { 2 } else { u8::from(!deleted.contains(vector)) };
    added.sort_by_key(|(_, vector)| rank_vector(vector));
    let stale_count = added.partition_point(|(_, vector)| rank_vector(vector) == 0);
    added.truncate(stale_count.max(added.len().saturating_sub(live.len())));
    added.into_iter().map(|(location, _)| location).collect()
}

impl Writer {
    /// Deletes the rows of the added files that `head` has deleted in the removed ones.
    pub(super) async fn carry_deletes(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
    ) -> Result<()> {
        if plan.files.is_empty() || plan.removed_files.is_empty() {
            return Ok(());
        }
        let mut deleted_rows = plan.read_deletion_vectors(head).await?;
        let deleted = Arc::new(self.find_deleted_ids(head, plan, &mut deleted_rows).await?);
        plan.set_checked_snapshot(head, deleted_rows.clone());
        if deleted.rows.is_empty() && deleted.lost_files.is_empty() {
            return Ok(());
        }
        let added_files: BTreeMap<_, _> = (0..).zip(plan.files.clone()).collect();
        let ids = deleted.clone();
        let added =
            self.find_rows(head, added_files.clone(), move |_, id| ids.contains(id)).await?;
        if added.is_empty() {
            return Ok(());
        }
        let mut readable_files = plan.removed_files.clone();
        deleted.lost_files.iter().for_each(|(file_id, _)| drop(readable_files.remove(file_id)));
        let added = Arc::new(added);
        let added_ids = added.clone();
        let is_live = move |(file_id, row): Location, id: RowIdRef<'_>| {
            Ok(added_ids.contains_key(&hash_id(id))
                && deleted_rows.get(&file_id).is_none_or(|rows| !rows.contains(row)))
        };
        let live = self.find_rows(head, readable_files, is_live).await?;

        let list_rows = |rows: &RowsById| {
            Vec::from_iter(live.keys().flat_map(|id| rows.get(id)).flatten().copied())
        };
        let old_rows = [list_rows(&live), list_rows(&deleted.rows)].concat();
        let old_vectors = self.hash_vectors(head, &plan.removed_files, old_rows).await?;
        let added_vectors = self.hash_vectors(head, &added_files, list_rows(&added)).await?;
        for (id, rows) in added.iter() {
            let list_vectors = |rows: &RowsById| {
                Vec::from_iter(rows.get(id).into_iter().flatten().map(|row| old_vectors[row]))
            };
            let rows = match live.contains_key(id) {
                false => rows.clone(),
                true => {
                    let rows = rows.iter().map(|row| (*row, added_vectors[row])).collect();
                    select_deleted(rows, &list_vectors(&live), &list_vectors(&deleted.rows))
                }
            };
            for (index, row) in rows {
                plan.replacement.deleted_added_rows.entry(index).or_default().insert(row);
            }
        }
        Ok(())
    }

    /// Adds the rows that tombstones hide to `deleted_rows`.
    async fn find_deleted_ids(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
        deleted_rows: &mut DeletionVectors,
    ) -> Result<DeletedIds> {
        let mut deleted =
            DeletedIds { head: head.clone(), rows: RowsById::default(), lost_files: Vec::new() };
        let mut files = plan.removed_files.clone();
        files.retain(|file_id, _| {
            head.get_tombstone_count() > 0 || deleted_rows.contains_key(file_id)
        });
        let (vectors, snapshot) = (deleted_rows.clone(), head.clone());
        let is_deleted = Arc::new(move |(file_id, row): Location, id: RowIdRef<'_>| {
            Ok(vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
                || snapshot.is_hidden(id, file_id, row))
        });
        let mut files = self.stream_rows(head, files, is_deleted.clone());
        while let Some((file_id, mut rows)) = files.next().await {
            let file = plan.removed_files.get_mut(&file_id).expect("it was listed");
            // A restored copy passes the checksums of the lost file.
            for copy in &plan.files {
                if copy.size_bytes == file.size_bytes && rows.as_ref().is_err_and(Error::is_damage)
                {
                    let copy = DataFile { path: copy.path.clone(), ..file.clone() };
                    match self.read_rows(head, file_id, &copy, is_deleted.clone()).await {
                        Err(error) if error.is_damage() => {}
                        copy_rows => (*file, rows) = (copy, copy_rows),
                    }
                }
            }
            match rows {
                Err(error) if error.is_damage() && !deleted_rows.contains_key(&file_id) => {
                    deleted.lost_files.push((file_id, file.path.clone()));
                }
                rows => {
                    for (id, row) in rows.map_err(|error| explain_lost_file(error, file))? {
                        deleted_rows.entry(file_id).or_default().insert(row);
                        deleted.rows.entry(id).or_default().push((file_id, row));
                    }
                }
            }
            let max_count =
                self.memory_budget.get_capacity_bytes() / MEMORY_DIVISOR / ROW_SIZE_BYTES;
            if deleted.rows.len() > max_count {
                let message = format!(
                    "the files of remove have more than {max_count} deleted ids, which is all that the \
                     node's memory limit allows: replace fewer files at once"
                );
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
        }
        Ok(deleted)
    }

    /// The rows of `files` that `filter` accepts, in order.
    async fn find_rows(
        &self,
        head: &Snapshot,
        files: BTreeMap<FileId, DataFile>,
        filter: impl Fn(Location, RowIdRef<'_>) -> Result<bool> + Send + Sync + 'static,
    ) -> Result<RowsById> {
        let (mut files, mut rows_by_id) =
            (self.stream_rows(head, files, Arc::new(filter)), RowsById::default());
        while let Some((file_id, rows)) = files.next().await {
            rows?
                .into_iter()
                .for_each(|(id, row)| rows_by_id.entry(id).or_default().push((file_id, row)));
        }
        Ok(rows_by_id)
    }

    fn stream_rows<'a>(
        &'a self,
        head: &'a Snapshot,
        files: BTreeMap<FileId, DataFile>,
        filter: RowFilter,
    ) -> BoxStream<'a, (FileId, Result<HashedRows>)> {
        let reads = stream::iter(files).map(move |(file_id, file)| {
            let filter = filter.clone();
            async move { (file_id, self.read_rows(head, file_id, &file, filter).await) }
        });
        reads.buffered(MIN_CONCURRENT_FILE_COUNT).boxed()
    }

    async fn read_rows(
        &self,
        head: &Snapshot,
        file_id: FileId,
        file: &DataFile,
        filter: RowFilter,
    ) -> Result<HashedRows> {
        let _buffers = self.memory_budget.reserve(Reader::estimate_read_memory_bytes(file)).await;
        let select_row = move |row, id: RowIdRef<'_>| {
            filter((file_id, row), id)
                .map(|is_selected| is_selected.then(|| (hash_id(id), row)))
                .transpose()
        };
        self.create_reader(head).select_ids(file, select_row).await?.into_iter().collect()
    }

    async fn hash_vectors(
        &self,
        head: &Snapshot,
        files: &BTreeMap<FileId, DataFile>,
        mut locations: Vec<Location>,
    ) -> Result<FxHashMap<Location, u64>> {
        locations.sort_unstable();
        let (reader, mut hashes) = (self.create_reader(head), FxHashMap::default());
        let groups = locations.chunk_by(|left, right| left.0 == right.0);
        for group in Vec::from_iter(groups.flat_map(|group| group.chunks(VECTOR_READ_ROW_COUNT))) {
            let (file, rows) = (&files[&group[0].0], Vec::from_iter(group.iter().map(|it| it.1)));
            let _buffers = self
                .memory_budget
                .reserve(Reader::estimate_vector_read_memory_bytes(file, &rows))
                .await;
            let vectors = reader
                .read_vectors(file, &rows)
                .await
                .map_err(|error| explain_lost_file(error, file))?;
            let vectors = vectors.iter().map(|vector| xxh3_64(bytemuck::cast_slice(vector)));
            hashes.extend(group.iter().copied().zip(vectors));
        }
        Ok(hashes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_keeps_no_more_rows_than_were_live_and_none_with_only_a_deleted_vector() {
        let select_rows = |added: &[u64], live: &[u64], deleted: &[u64]| {
            let added = (0..).map(|row| (0, row)).zip(added.iter().copied()).collect();
            Vec::from_iter(select_deleted(added, live, deleted).into_iter().map(|(_, row)| row))
        };
        assert_eq!(select_rows(&[2, 1], &[2], &[1]), [1]);
        assert_eq!(select_rows(&[1], &[2], &[1]), [0]);
        assert!(select_rows(&[2], &[2], &[1]).is_empty());
        // Only another column has changed, or the vectors were converted.
        assert_eq!(select_rows(&[1, 1], &[1], &[1]), [0]);
        assert_eq!(select_rows(&[3, 4], &[2], &[1]), [0]);
    }
}
