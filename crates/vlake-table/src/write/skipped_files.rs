//! A replacement leaves out the unchanged removed files of an added directory, as the inputs of a
//! compaction. An export or a rollback leaves the same directory, so the rows must confirm it: each
//! live row needs a copy of its own, with its id, its vector and all its other values.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, future, stream};
use vlake_catalog::{DataFile, DeletionVectors, Snapshot, hash_id};
use vlake_core::{Error, FileId, Priority, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::Writer;
use super::file_change::FileChange;
use super::hashed_rows::{Files, HashedRow, PartitionedRows, RowSelector};
use super::replacement::ReplacementPlan;
use crate::{ColumnBudgets, Reader};

const CONCURRENT_READ_COUNT: usize = 8;
const VECTOR_BATCH_SIZE_BYTES: usize = 1 << 20;

impl Writer {
    /// Fails unless the added files hold the live rows of the removed files in `skipped_paths`. If an
    /// earlier commit has removed one of those paths, they must hold the live rows of all removed files, and
    /// at least one row.
    pub(super) async fn check_skipped_files(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        change: &FileChange,
        deletion_vectors: &DeletionVectors,
    ) -> Result<()> {
        let skipped_paths = &change.skipped_paths;
        if skipped_paths.is_empty() {
            return Ok(());
        }
        let mut earlier_paths = skipped_paths.clone();
        plan.removed_files.values().for_each(|file| _ = earlier_paths.remove(&*file.path));
        if let Some(path) = &change.unused_directory_file {
            let reason = "no file of the table, as after the rollback of an export";
            return Err(create_skipped_file_error(path, reason));
        }
        let mut files = plan.removed_files.clone();
        files.retain(|_, file| skipped_paths.contains(&*file.path) || !earlier_paths.is_empty());
        if let Some(file_id) =
            self.find_unmatched_file(head, plan, &files, deletion_vectors).await?
        {
            let path = &files[&file_id].path;
            let skipped_path = skipped_paths.get(&**path).or(earlier_paths.first());
            let skipped_path = skipped_path.expect("files has only skipped ones otherwise");
            let reason = format!("the other added files may lack rows of {path:?}");
            return Err(create_skipped_file_error(skipped_path, &reason));
        }
        match earlier_paths.first().filter(|_| plan.files.iter().all(|it| it.row_count == 0)) {
            Some(path) => Err(create_skipped_file_error(path, "the call adds no other row")),
            None => Ok(()),
        }
    }

    /// The first of `removed_files` that is lost, or has a live row that the added files of `plan` lack.
    async fn find_unmatched_file(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        removed_files: &Files,
        deletion_vectors: &DeletionVectors,
    ) -> Result<Option<FileId>> {
        let names = self.list_column_names(head, removed_files).await?;
        let added_files: Files = (0..).zip(plan.files.clone()).collect();
        let count = self.count_partitions(added_files.values().chain(removed_files.values()));
        let [mut added, mut removed] = [(); 2].map(|()| PartitionedRows::new(self, head, count));
        let damage = self.read_row_keys(head, &added_files, None, &names, &mut added);
        if let Some((_, error)) = damage.await? {
            return Err(error);
        }
        let vectors = Some(deletion_vectors.clone());
        let damage = self.read_row_keys(head, removed_files, vectors, &names, &mut removed);
        let mut first_file_id = damage.await?.map(|(file_id, _)| file_id);
        for _ in 0..count {
            let mut added = added.read_partition(|_| true).await?.into_iter().peekable();
            for (key, (file_id, _), _) in removed.read_partition(|_| true).await? {
                while added.next_if(|row| row.0 < key).is_some() {}
                if added.next_if(|row| row.0 == key).is_none() {
                    first_file_id = Some(first_file_id.map_or(file_id, |first| first.min(file_id)));
                }
            }
        }
        Ok(first_file_id)
    }

    /// Those of any of `files`, without the id and the vector.
    async fn list_column_names(&self, head: &Snapshot, files: &Files) -> Result<Vec<String>> {
        let file_ids = Vec::from_iter(files.keys().copied());
        let lists = stream::iter(file_ids).map(|id| self.list_other_columns(head, &files[&id]));
        let (mut lists, mut names) = (lists.buffered(CONCURRENT_READ_COUNT), BTreeSet::new());
        while let Some(list) = lists.next().await {
            match list {
                // The read of its rows reports the file.
                Err(error) if error.is_damage() => {}
                list => names.extend(list?),
            }
        }
        names.remove(&head.get_settings().id_column);
        Ok(Vec::from_iter(names))
    }

    /// Hashes the id, the vector and the columns in `names` of each row. With `deletion_vectors`, it takes
    /// only the live rows. It stops at the first damaged file, and returns that with its error.
    async fn read_row_keys(
        &self,
        head: &Snapshot,
        files: &Files,
        deletion_vectors: Option<DeletionVectors>,
        names: &[String],
        output: &mut PartitionedRows<'_>,
    ) -> Result<Option<(FileId, Error)>> {
        let snapshot = head.clone();
        let select: RowSelector = Arc::new(move |(file_id, row), id| {
            let is_deleted = deletion_vectors.as_ref().is_some_and(|vectors| {
                vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
                    || snapshot.is_hidden(id.into(), file_id, row)
            });
            (!is_deleted).then(|| (hash_id(id.into()), (file_id, row), false))
        });
        let mut pieces = self.stream_hashed_rows(head, files.clone(), select).fuse();
        let (budgets, mut damage) = (&self.create_column_budgets(), None);
        while damage.is_none() && !pieces.is_done() {
            // No read may hold a reservation while it is not polled, so each group runs to its end.
            let (mut reads, mut row_count) = (Vec::new(), 0);
            while reads.len() < CONCURRENT_READ_COUNT
                && row_count <= self.get_max_hashed_row_count() / 2
                && let Some(((file_id, _), keys)) = pieces.next().await
            {
                row_count += keys.as_ref().map_or(0, Vec::len);
                let read = async move {
                    self.hash_values(head, &files[&file_id], names, budgets, keys?).await
                };
                reads.push(async move { (file_id, read.await) });
            }
            for (file_id, keys) in future::join_all(reads).await {
                match keys {
                    Err(error) if error.is_damage() => damage = damage.or(Some((file_id, error))),
                    keys => output.add_rows(keys?).await?,
                }
            }
        }
        output.finish_input().await?;
        Ok(damage)
    }

    /// Adds each row's vector and its columns in `names` to its key. `keys` are in the order of their rows.
    async fn hash_values(
        &self,
        head: &Snapshot,
        file: &DataFile,
        names: &[String],
        budgets: &ColumnBudgets,
        mut keys: Vec<HashedRow>,
    ) -> Result<Vec<HashedRow>> {
        let rows = Vec::from_iter(keys.iter().map(|(_, (_, row), _)| *row));
        let vectors = self.hash_vectors(head, file, &rows).await?;
        let columns = self.hash_rows(head, file, &rows, names, budgets).await?;
        for (((key, _, _), vector), columns) in keys.iter_mut().zip(vectors).zip(columns) {
            *key = [key[0] ^ columns, key[1] ^ vector];
        }
        Ok(keys)
    }

    /// Reads the whole range of `rows`, which ascend.
    async fn hash_vectors(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: &[u32],
    ) -> Result<Vec<u64>> {
        let (Some(&first), Some(&last)) = (rows.first(), rows.last()) else {
            return Ok(Vec::new());
        };
        let _buffers = self.memory_budget.reserve(Reader::estimate_read_memory_bytes(file)).await;
        let (reader, mut hashes) = (self.create_reader(head), Vec::new());
        let mut batches = reader.stream_rows(file, first..last + 1, VECTOR_BATCH_SIZE_BYTES)?;
        while let Some(batch) = batches.fetch_next().await? {
            let hash_batch = move || -> Result<Vec<u64>> {
                Ok(batch.decode()?.iter().map(|row| xxh3_64(bytemuck::cast_slice(row.2))).collect())
            };
            hashes.extend(
                self.environment.get_compute().run(Priority::Background, hash_batch).await?,
            );
        }
        Ok(rows.iter().map(|row| hashes[(row - first) as usize]).collect())
    }
}

fn create_skipped_file_error(path: &str, reason: &str) -> Error {
    Error::invalid_argument(format!(
        "an added directory holds the removed file {path:?} with unchanged content, and {reason}. \
         Also name {path:?} to register it again, or name only the new files instead of the \
         directory to leave it out"
    ))
}
