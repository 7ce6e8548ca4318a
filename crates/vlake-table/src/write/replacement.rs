//! Keeps deleted rows deleted when their files are replaced.
//!
//! The added files come from another program, so their rows are matched to those of the removed files
//! by id. Deletes that commit meanwhile are carried over as tombstones, by `apply`, or here if a fold
//! has retired them first. A further attempt reads only the rows that were deleted since the last.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use vlake_catalog::{
    CarriedDeletes, DataFile, DeletionVectors, FileSet, Operation, RemovedFile, Replacement,
    Snapshot,
};
use vlake_core::{Error, ErrorKind, FileId, Priority, Result, RowId, RowIdRef};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use crate::read::{OpenFile, Source};
use crate::{Reader, VectorBatch};

const BATCH_SIZE_BYTES: usize = 1 << 20;
/// The deleted ids of one replacement may take one part in this many of the memory for writes.
const ID_MEMORY_DIVISOR: usize = 4;
/// An id's entry in the hash table, with its rows in the added files.
const ID_SIZE_BYTES: usize = 256;

pub(super) struct ReplacementPlan {
    pub files: Vec<DataFile>,
    is_registration: bool,
    removed_files: BTreeMap<FileId, DataFile>,
    replacement: Replacement,
    /// The rows of `removed_files` whose deletes the replacement carries over.
    carried_rows: DeletionVectors,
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
        }
    }

    /// Declares that the added files show none of `deleted_rows`, which are all that `head` has deleted.
    pub fn set_checked_snapshot(&mut self, head: &Snapshot, deleted_rows: DeletionVectors) {
        self.carried_rows = deleted_rows;
        self.replacement.carried_deletes =
            Some(CarriedDeletes { checked_snapshot: head.get_id(), ids: Vec::new() });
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

/// A row's number, and the hashes of its id and its vector.
type HashedRow = (u32, u128, u64);

fn hash_id(id: RowIdRef<'_>) -> u128 {
    match id {
        RowIdRef::Int64(id) => id as u128,
        RowIdRef::String(id) => xxh3_128(id.as_bytes()),
    }
}

fn hash_row(row: u32, id: RowIdRef<'_>, vector: &[f32]) -> HashedRow {
    (row, hash_id(id), xxh3_64(bytemuck::cast_slice(vector)))
}

/// The hashes of the vectors of an id's rows in the removed files.
#[derive(Clone, Default)]
struct IdRows {
    deleted_vectors: Vec<u64>,
    live_vectors: Vec<u64>,
}

impl IdRows {
    /// Returns those of `added`, the id's rows in the added files, that are deleted. No more rows stay
    /// than were live: first those with a live row's vector, and then the last ones.
    fn select_deleted<T>(&self, mut added: Vec<(T, u64)>) -> Vec<T> {
        let rank_vector = |vector: &u64| match self.live_vectors.contains(vector) {
            true => 2,
            false => u8::from(!self.deleted_vectors.contains(vector)),
        };
        added.sort_by_key(|(_, vector)| rank_vector(vector));
        let stale_count = added.partition_point(|(_, vector)| rank_vector(vector) == 0);
        added.truncate(stale_count.max(added.len().saturating_sub(self.live_vectors.len())));
        added.into_iter().map(|(row, _)| row).collect()
    }
}

/// What the removed files tell about deleted ids.
#[derive(Default)]
struct DeletedIds {
    by_hash: FxHashMap<u128, IdRows>,
    /// Only the tombstones tell which of their rows are deleted.
    lost_files: Vec<(FileId, Arc<str>)>,
}

impl DeletedIds {
    fn is_deleted(&self, head: &Snapshot, id: RowIdRef<'_>) -> Result<bool> {
        if self.by_hash.contains_key(&hash_id(id)) {
            return Ok(true);
        }
        let is_hidden = |(file_id, _): &&(FileId, Arc<str>)| head.is_hidden(id, *file_id, u32::MAX);
        if !head.has_tombstone(id) || !self.lost_files.iter().any(|file| is_hidden(&file)) {
            return Ok(false);
        }
        let Some((_, path)) = self.lost_files.iter().find(|file| !is_hidden(file)) else {
            return Ok(true);
        };
        Err(Error::invalid_argument(format!(
            "id {id} was deleted before {path:?} was added, and that file is lost, so the id's row \
             may be deleted or new. Restore the file, or delete the id again"
        )))
    }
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
        let (deleted_ids, deleted_rows) = self.find_deleted_ids(head, plan).await?;
        plan.set_checked_snapshot(head, deleted_rows);
        if deleted_ids.by_hash.is_empty() && deleted_ids.lost_files.is_empty() {
            return Ok(());
        }
        let deleted_ids = Arc::new(deleted_ids);
        let (ids, snapshot) = (deleted_ids.clone(), head.clone());
        let select_row = move |_, row, id: RowIdRef<'_>, vector: &[f32]| {
            let is_deleted = ids.is_deleted(&snapshot, id);
            is_deleted.map(|it| it.then(|| hash_row(row, id, vector))).transpose()
        };
        let mut matches: BTreeMap<u128, Vec<_>> = BTreeMap::new();
        let mut files = self.select_rows(head, (0..).zip(plan.files.clone()).collect(), select_row);
        while let Some((index, rows)) = files.next().await {
            for row in rows? {
                let (row, id, vector) = row?;
                matches.entry(id).or_default().push(((index, row), vector));
            }
        }
        for (id, added) in matches {
            let id_rows = deleted_ids.by_hash.get(&id).cloned().unwrap_or_default();
            for (index, row) in id_rows.select_deleted(added) {
                plan.replacement.deleted_added_rows.entry(index).or_default().insert(row);
            }
        }
        Ok(())
    }

    async fn find_deleted_ids(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
    ) -> Result<(DeletedIds, DeletionVectors)> {
        let mut deleted_rows = read_deletion_vectors(head, plan).await?;
        let mut deleted_ids = DeletedIds::default();
        if deleted_rows.is_empty() && head.get_tombstone_count() == 0 {
            return Ok((deleted_ids, deleted_rows));
        }
        let (vectors, snapshot) = (deleted_rows.clone(), head.clone());
        let select_deleted = move |file_id, row, id: RowIdRef<'_>, vector: &[f32]| {
            let is_retired = vectors.get(&file_id).is_some_and(|rows| rows.contains(row));
            (is_retired || snapshot.is_hidden(id, file_id, row)).then(|| hash_row(row, id, vector))
        };
        let max_id_count =
            self.memory_budget.get_capacity_bytes() / ID_MEMORY_DIVISOR / ID_SIZE_BYTES;
        let mut files = self.select_rows(head, plan.removed_files.clone(), select_deleted.clone());
        while let Some((file_id, mut rows)) = files.next().await {
            let file = plan.removed_files.get_mut(&file_id).expect("it was listed");
            // A restored copy passes the checksums of the lost file.
            for copy in plan.files.iter().filter(|copy| copy.size_bytes == file.size_bytes) {
                if rows.as_ref().is_err_and(Error::is_damage) {
                    let copy = DataFile { path: copy.path.clone(), ..file.clone() };
                    rows =
                        self.select_file_rows(head, file_id, &copy, select_deleted.clone()).await;
                    file.path = if rows.is_ok() { copy.path } else { file.path.clone() };
                }
            }
            match rows {
                Err(error) if error.is_damage() && !deleted_rows.contains_key(&file_id) => {
                    deleted_ids.lost_files.push((file_id, file.path.clone()));
                }
                rows => {
                    for (row, id, vector) in rows.map_err(|error| explain_lost_ids(error, file))? {
                        deleted_rows.entry(file_id).or_default().insert(row);
                        deleted_ids.by_hash.entry(id).or_default().deleted_vectors.push(vector);
                    }
                }
            }
            if deleted_ids.by_hash.len() > max_id_count {
                let message = format!(
                    "the files of remove have more than {max_id_count} deleted ids, which is all that \
                     the node's memory limit allows: replace fewer files at once"
                );
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
        }
        drop(files);
        if !deleted_ids.by_hash.is_empty() || !deleted_ids.lost_files.is_empty() {
            self.add_live_rows(head, plan, &deleted_rows, &mut deleted_ids).await?;
        }
        Ok((deleted_ids, deleted_rows))
    }

    /// An id that was deleted may have been added again.
    async fn add_live_rows(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        deleted_rows: &DeletionVectors,
        deleted_ids: &mut DeletedIds,
    ) -> Result<()> {
        let mut files = plan.removed_files.clone();
        deleted_ids.lost_files.iter().for_each(|(file_id, _)| drop(files.remove(file_id)));
        let hashes: rustc_hash::FxHashSet<u128> = deleted_ids.by_hash.keys().copied().collect();
        let (deleted_rows, snapshot) = (deleted_rows.clone(), head.clone());
        let lost_files = deleted_ids.lost_files.clone();
        let select_live = move |file_id, row, id: RowIdRef<'_>, vector: &[f32]| {
            let is_deleted_if_lost = || {
                snapshot.has_tombstone(id)
                    && lost_files
                        .iter()
                        .any(|(lost_id, _)| snapshot.is_hidden(id, *lost_id, u32::MAX))
            };
            let is_live = deleted_rows.get(&file_id).is_none_or(|rows| !rows.contains(row));
            (is_live && (hashes.contains(&hash_id(id)) || is_deleted_if_lost()))
                .then(|| hash_row(row, id, vector))
        };
        let mut files = self.select_rows(head, files, select_live);
        while let Some((_, rows)) = files.next().await {
            for (_, id, vector) in rows? {
                deleted_ids.by_hash.entry(id).or_default().live_vectors.push(vector);
            }
        }
        Ok(())
    }

    /// Carries over the deletes up to `head`. Returns `false` if none of them has retired, so that a
    /// conflict has had another cause.
    pub(super) async fn follow_deletes(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
    ) -> Result<bool> {
        let is_outdated = |carried: &CarriedDeletes| {
            carried.checked_snapshot < head.get_last_retired_snapshot()
                && plan.removed_files.keys().all(|file_id| head.is_file_visible(*file_id))
        };
        let Some(mut carried) = plan.replacement.carried_deletes.take_if(|it| is_outdated(it))
        else {
            return Ok(false);
        };
        let mut reads = Vec::new();
        for (file_id, rows) in read_deletion_vectors(head, plan).await? {
            let (file, carried_rows) =
                (&plan.removed_files[&file_id], plan.carried_rows.entry(file_id).or_default());
            let new_rows = &rows - &*carried_rows;
            *carried_rows |= rows;
            if !new_rows.is_empty() {
                reads.push(self.read_ids(head, file, new_rows));
            }
        }
        let ids = stream::iter(reads).buffered(MIN_CONCURRENT_FILE_COUNT).try_concat();
        carried.ids.extend(ids.await?);
        if let Some(file_id) = plan.removed_files.keys().next() {
            carried.ids.extend(head.list_deleted_ids(carried.checked_snapshot, *file_id));
        }
        carried.ids.sort();
        carried.ids.dedup();
        carried.checked_snapshot = head.get_id();
        plan.replacement.carried_deletes = Some(carried);
        Ok(true)
    }

    /// Reads from the first to the last of `rows`.
    async fn read_ids(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: RoaringBitmap,
    ) -> Result<Vec<RowId>> {
        let _buffers = self.memory_budget.reserve(Reader::estimate_read_memory_bytes(file)).await;
        let (reader, mut ids, mut rows) = (self.create_reader(head), Vec::new(), rows);
        let read_batches = async {
            while let Some((start, last)) = rows.min().zip(rows.max()) {
                let mut batches = reader.stream_rows(file, start..last + 1, BATCH_SIZE_BYTES)?;
                let batch = batches.fetch_next().await?.expect("the range has a row");
                let compute = self.environment.get_compute();
                let batch = compute.run(Priority::Foreground, move || batch.decode()).await?;
                ids.extend(
                    batch
                        .iter()
                        .filter(|(row, ..)| rows.remove(*row))
                        .map(|(_, id, _)| RowId::from(id)),
                );
            }
            Ok(())
        };
        read_batches.await.map_err(|error| explain_lost_ids(error, file))?;
        Ok(ids)
    }

    /// Yields for each of `files`, in order, what `select` returns for its rows.
    fn select_rows<'a, T: Send + 'static>(
        &'a self,
        head: &'a Snapshot,
        files: BTreeMap<FileId, DataFile>,
        select: impl SelectRow<T>,
    ) -> impl Stream<Item = (FileId, Result<Vec<T>>)> + Unpin + 'a {
        let select = Arc::new(select);
        let reads = stream::iter(files).map(move |(file_id, file)| {
            let select = select.clone();
            async move {
                let select = move |file_id, row, id: RowIdRef<'_>, vector: &[f32]| {
                    select(file_id, row, id, vector)
                };
                (file_id, self.select_file_rows(head, file_id, &file, select).await)
            }
        });
        reads.buffered(MIN_CONCURRENT_FILE_COUNT).boxed()
    }

    async fn select_file_rows<T: Send + 'static>(
        &self,
        head: &Snapshot,
        file_id: FileId,
        file: &DataFile,
        select: impl SelectRow<T>,
    ) -> Result<Vec<T>> {
        let _buffers = self.memory_budget.reserve(Reader::estimate_read_memory_bytes(file)).await;
        let select_batch = move |batch: VectorBatch| {
            Vec::from_iter(
                batch.iter().filter_map(|(row, id, vector)| select(file_id, row, id, vector)),
            )
        };
        let file = OpenFile::new(file, Source::Store(self.store.clone()))?;
        let reader = self.create_reader(head).with_priority(Priority::Background);
        reader.map_batches(file, BATCH_SIZE_BYTES, select_batch)?.try_concat().await
    }

    fn create_reader(&self, head: &Snapshot) -> Reader {
        Reader::new(self.environment.clone(), self.store.clone(), head.get_settings())
    }
}

/// Takes a row's file, number, id and vector.
trait SelectRow<T>: Fn(FileId, u32, RowIdRef<'_>, &[f32]) -> Option<T> + Send + Sync + 'static {}
impl<T, F: Fn(FileId, u32, RowIdRef<'_>, &[f32]) -> Option<T> + Send + Sync + 'static> SelectRow<T>
    for F
{
}

/// Those of the removed files.
async fn read_deletion_vectors(head: &Snapshot, plan: &ReplacementPlan) -> Result<DeletionVectors> {
    let file_ids = FileSet::from_iter(plan.removed_files.keys().map(|id| *id..id + 1));
    let mut vectors = DeletionVectors::new();
    for file_ids in file_ids.iterate_ranges() {
        vectors.extend(head.get_deletion_vectors(file_ids).await?);
    }
    Ok(vectors)
}

fn explain_lost_ids(error: Error, file: &DataFile) -> Error {
    if !error.is_damage() {
        return error;
    }
    let message = format!(
        "{:?} has deleted rows, which must stay deleted, but their ids cannot be read. Add an exact \
         copy of it, or remove it in a request without paths",
        file.path
    );
    Error::invalid_argument(message).with_source(error)
}
