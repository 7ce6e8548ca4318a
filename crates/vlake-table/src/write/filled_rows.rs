//! Keeps a replacement from returning a deleted id by filling in the null vector of a skipped row.
//!
//! The rule: a delete or an upsert concerns a skipped row like any other row, from the commit that first added
//! it, and through all its copies. An added row *fills* one if it copies no other row, and the added files have
//! fewer skipped rows with its id than the removed ones. It is added only if no such write has had its id.
//!
//! No deletion vector has a skipped row, so the tombstones and the log answer that. Where they prove neither
//! answer, the replacement fails.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashSet;
use vlake_catalog::{DataFile, DeleteBatch, IdHash, Snapshot, hash_id};
use vlake_core::{Error, FileId, Priority, Result, RowId, RowIdRef, SnapshotId};

use super::Writer;
use super::deleted_rows::find_rows;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use super::hashed_rows::{Files, HashedRow, PartitionedRows};
use super::row_matching::{Location, Match};
use super::skipped_row_history::SkippedRowHistory;
use crate::layout::SkippedIds;

/// A record holds one hash for this many bytes of its file, within the two bounds below.
const FILE_BYTES_PER_HASH: u64 = 16 << 10;
const MIN_HASH_CAPACITY: u64 = 256;
const MAX_HASH_CAPACITY: u64 = 4096;
/// Bounds the time of one call. The ids of earlier log entries count as unknown.
const MAX_READ_ENTRY_COUNT: u64 = 50_000;

/// The row number of a skipped row of an unreadable file that was read from an added file. Others have 0.
const SUBSTITUTE_ROW: u32 = 1;

/// An added row, and the file whose skipped row it may fill. `None` stands for each of `unknown_file_ids`.
type FilledRow = (IdHash, Location, Option<FileId>);

pub(super) struct FilledRows<'a> {
    writer: &'a Writer,
    head: &'a Snapshot,
    added_files: &'a Files,
    removed_paths: Vec<Arc<str>>,
    /// The removed files with skipped rows.
    removed_files: Arc<BTreeMap<FileId, SkippedRowHistory>>,
    /// The recorded skipped ids of the removed files that cannot be read, sorted.
    recorded_hashes: Vec<(u64, FileId)>,
    /// The removed files whose skipped ids are neither readable nor recorded.
    pub unknown_file_ids: Arc<[FileId]>,
    /// The skipped rows of the removed files and of the added ones, and their current partitions.
    sides: [PartitionedRows<'a>; 2],
    partitions: [Vec<HashedRow>; 2],
    /// The removed files of which `sides` may have only the first pieces, beside any [`SUBSTITUTE_ROW`].
    unreadable_file_ids: FxHashSet<FileId>,
    unchecked_rows: Vec<FilledRow>,
    /// The [`SkippedIds::deleted_hashes`] of each added file.
    deleted_hashes: Vec<Option<Vec<u64>>>,
    pub has_filled_rows: bool,
}

fn compute_hash_capacity(file: &DataFile) -> usize {
    (file.size_bytes / FILE_BYTES_PER_HASH).clamp(MIN_HASH_CAPACITY, MAX_HASH_CAPACITY) as usize
}

/// Gives `file`, which is to be committed after `head`, its [`SkippedIds`], with the hashes of `ids`.
pub(super) async fn record_skipped_ids(
    head: &Snapshot,
    file: &mut DataFile,
    ids: Option<SkippedIds>,
) -> Result<()> {
    if file.skipped_row_count == 0 {
        return Ok(());
    }
    let start_snapshot = head.find_history_start().await?;
    SkippedIds { start_snapshot, ..ids.unwrap_or_else(SkippedIds::with_unknown_ids) }
        .write_to_layout(file)
}

impl Writer {
    /// Gives each of `files` that has skipped rows its [`SkippedIds`].
    pub(super) async fn record_registered_files(
        &self,
        head: &Snapshot,
        files: &mut [DataFile],
    ) -> Result<()> {
        let indexes =
            Vec::from_iter((0..files.len()).filter(|it| files[*it].skipped_row_count > 0));
        let reads = stream::iter(indexes.clone()).map(|it| self.hash_skipped_ids(head, &files[it]));
        let records: Vec<_> = reads.buffered(MIN_CONCURRENT_FILE_COUNT).try_collect().await?;
        for (index, ids) in indexes.into_iter().zip(records) {
            record_skipped_ids(head, &mut files[index], Some(ids)).await?;
        }
        Ok(())
    }

    /// The [`SkippedIds::hashes`] of `file`, or its [`SkippedIds::digest`] if they are too many.
    async fn hash_skipped_ids(&self, head: &Snapshot, file: &DataFile) -> Result<SkippedIds> {
        if file.skipped_row_count as usize > compute_hash_capacity(file) {
            let digest = Some(self.compute_skipped_digest(head, file).await?);
            return Ok(SkippedIds { digest, ..SkippedIds::with_unknown_ids() });
        }
        let reader = self.create_reader(head);
        let ids = reader.stream_skipped_ids(file, &self.memory_budget)?.try_concat().await?;
        let mut hashes = Vec::from_iter(ids.iter().map(|id| hash_id(id.into())[1]));
        hashes.sort_unstable();
        Ok(SkippedIds { hashes: Some(hashes), ..SkippedIds::with_unknown_ids() })
    }

    async fn compute_skipped_digest(&self, head: &Snapshot, file: &DataFile) -> Result<u128> {
        let (reader, mut digest) = (self.create_reader(head), 0_u128);
        let mut pieces = reader.stream_skipped_ids(file, &self.memory_budget)?;
        while let Some(ids) = pieces.try_next().await? {
            for [low, high] in ids.iter().map(|id| hash_id(id.into())) {
                digest = digest.wrapping_add(u128::from(high) << 64 | u128::from(low));
            }
        }
        Ok(digest)
    }

    /// The one of `added_files` that has the path and the skipped ids of the overwritten `file`.
    async fn find_file_with_digest<'a>(
        &self,
        head: &Snapshot,
        added_files: &'a Files,
        file: &DataFile,
        digest: Option<u128>,
    ) -> Result<Option<&'a DataFile>> {
        let is_candidate =
            |it: &&DataFile| it.path == file.path && it.skipped_row_count == file.skipped_row_count;
        let Some((digest, added)) = digest.zip(added_files.values().find(is_candidate)) else {
            return Ok(None);
        };
        Ok((self.compute_skipped_digest(head, added).await? == digest).then_some(added))
    }

    /// Adds a row to `output` for each skipped row of `file`, each at `location`.
    async fn read_skipped_rows(
        &self,
        head: &Snapshot,
        (location, file): (Location, &DataFile),
        is_hidden: impl Fn(&RowId) -> bool,
        output: &mut PartitionedRows<'_>,
    ) -> Result<()> {
        if file.skipped_row_count == 0 {
            return Ok(());
        }
        let reader = self.create_reader(head);
        let mut pieces = reader.stream_skipped_ids(file, &self.memory_budget)?;
        while let Some(ids) = pieces.try_next().await? {
            let rows = ids.iter().map(|id| (hash_id(id.into()), location, is_hidden(id)));
            let rows = rows.collect();
            output.add_rows(rows).await?;
        }
        Ok(())
    }
}

impl<'a> FilledRows<'a> {
    /// `is_hidden_in_lost_file` tells whether a tombstone hides an id in a removed file that cannot be read.
    pub async fn read_files(
        writer: &'a Writer,
        head: &'a Snapshot,
        removed: &Files,
        added_files: &'a Files,
        is_hidden_in_lost_file: impl Fn(&RowId) -> bool + Copy,
        partition_count: u64,
    ) -> Result<Self> {
        let mut sides = [(); 2].map(|()| PartitionedRows::new(writer, head, partition_count));
        let mut removed_files = writer.read_skipped_row_histories(head, removed).await?;
        let mut recorded_hashes = Vec::new();
        let (mut unreadable_file_ids, mut unknown_file_ids) = (FxHashSet::default(), Vec::new());
        for (&file_id, SkippedRowHistory { ids, .. }) in &mut removed_files {
            let file = &removed[&file_id];
            let is_hidden = |id: &RowId| {
                file.origins.is_none() && head.is_hidden_by_tombstone(id.into(), file_id, u32::MAX)
            };
            let read =
                writer.read_skipped_rows(head, ((file_id, 0), file), is_hidden, &mut sides[0]);
            match (read.await, ids.hashes.take()) {
                (Err(error), hashes) if error.is_damage() => {
                    unreadable_file_ids.insert(file_id);
                    match writer.find_file_with_digest(head, added_files, file, ids.digest).await? {
                        Some(added) => {
                            let input = ((file_id, SUBSTITUTE_ROW), added);
                            writer.read_skipped_rows(head, input, |_| false, &mut sides[0]).await?;
                        }
                        None => unknown_file_ids.extend(hashes.is_none().then_some(file_id)),
                    }
                    recorded_hashes.extend(hashes.into_iter().flatten().map(|it| (it, file_id)));
                }
                (result, _) => result?,
            }
        }
        sides[0].finish_input().await?;
        for (&index, file) in added_files {
            writer
                .read_skipped_rows(head, ((index, 0), file), is_hidden_in_lost_file, &mut sides[1])
                .await?;
        }
        sides[1].finish_input().await?;
        recorded_hashes.sort_unstable();
        Ok(Self {
            writer,
            head,
            added_files,
            removed_paths: removed.values().map(|file| file.path.clone()).collect(),
            removed_files: Arc::new(removed_files),
            recorded_hashes,
            unknown_file_ids: unknown_file_ids.into(),
            sides,
            partitions: Default::default(),
            unreadable_file_ids,
            unchecked_rows: Vec::new(),
            deleted_hashes: vec![Some(Vec::new()); added_files.len()],
            has_filled_rows: false,
        })
    }

    /// Moves to the next partition, whose rows with a vector are `removed` and `added`.
    pub async fn read_partition(
        &mut self,
        removed: &[HashedRow],
        added: &[HashedRow],
    ) -> Result<()> {
        let kept = self.sides[1].read_partition(|_| true).await?;
        let is_selected = |(hash, (file_id, row), _): &HashedRow| {
            (*row == SUBSTITUTE_ROW || !self.unreadable_file_ids.contains(file_id))
                && find_rows(added, *hash).chain(find_rows(&kept, *hash)).next().is_some()
        };
        self.partitions = [self.sides[0].read_partition(is_selected).await?, kept];
        for rows in self.partitions[1].chunk_by(|left, right| left.0 == right.0) {
            let hash = rows[0].0;
            let originals = self.list_skipped_rows(hash);
            let has_deleted_row = rows[0].2 || find_rows(removed, hash).any(|row| row.2);
            if !(originals.len() < rows.len() && has_deleted_row
                || self.find_deleted_copy(hash, &originals).is_some())
            {
                continue;
            }
            for (_, (index, _), _) in rows {
                let hashes = &mut self.deleted_hashes[*index as usize];
                hashes.take_if(|it| it.len() == compute_hash_capacity(&self.added_files[index]));
                hashes.iter_mut().for_each(|hashes| hashes.push(hash[1]));
            }
        }
        Ok(())
    }

    /// The file of each known skipped row with `hash` in the removed files, and whether a tombstone hides it.
    fn list_skipped_rows(&self, hash: IdHash) -> Vec<(FileId, bool)> {
        let start = self.recorded_hashes.partition_point(|it| it.0 < hash[1]);
        let recorded = self.recorded_hashes[start..].iter().take_while(|it| it.0 == hash[1]);
        let rows = find_rows(&self.partitions[0], hash).map(|row| (row.1.0, row.2));
        rows.chain(recorded.map(|it| (it.1, false))).collect()
    }

    /// Whether the added files are known to have fewer skipped rows with `hash` than the removed ones.
    fn lacks_skipped_row(&self, hash: IdHash) -> bool {
        find_rows(&self.partitions[1], hash).count() < self.list_skipped_rows(hash).len()
    }

    /// The ids of the deleted rows of `removed` that a filled row may have too.
    pub fn list_filled_ids(&self, removed: &[HashedRow]) -> FxHashSet<IdHash> {
        let groups = removed.chunk_by(|left, right| left.0 == right.0);
        let hashes = groups.filter(|rows| rows.iter().any(|row| row.2)).map(|rows| rows[0].0);
        hashes.filter(|hash| self.lacks_skipped_row(*hash)).collect()
    }

    /// The rows of `added` whose ids a filled row may have.
    pub fn select_candidates(&self, added: &[HashedRow]) -> Vec<HashedRow> {
        let groups = added.chunk_by(|left, right| left.0 == right.0);
        let has_unknown_ids = !self.unknown_file_ids.is_empty();
        groups
            .filter(|it| has_unknown_ids || self.lacks_skipped_row(it[0].0))
            .flatten()
            .copied()
            .collect()
    }

    /// A file that may have a skipped row with `hash`, and has it in [`SkippedIds::deleted_hashes`].
    fn find_deleted_copy(&self, hash: IdHash, originals: &[(FileId, bool)]) -> Option<FileId> {
        let file_ids = originals.iter().map(|row| &row.0).chain(&*self.unknown_file_ids);
        file_ids.copied().find(|file_id| {
            let hashes = self.removed_files[file_id].ids.deleted_hashes.as_ref();
            hashes.is_none_or(|hashes| hashes.binary_search(&hash[1]).is_ok())
        })
    }

    /// Makes each new row of `candidates` a copy, so that a delete during the call hides it.
    pub async fn match_rows(
        &mut self,
        candidates: &[HashedRow],
        matches: &mut Vec<(Location, Match)>,
    ) -> Result<()> {
        if candidates.is_empty() {
            return Ok(());
        }
        matches.sort_unstable_by_key(|(location, _)| *location);
        let (has_unknown_ids, mut copies) =
            (!self.unknown_file_ids.is_empty(), FxHashSet::default());
        for rows in candidates.chunk_by(|left, right| left.0 == right.0) {
            let hash = rows[0].0;
            let find_new_match = |row: &HashedRow| {
                let index = matches.binary_search_by_key(&row.1, |(location, _)| *location).ok();
                index.filter(|index| matches[*index].1 == Match::New)
            };
            let indexes = Vec::from_iter(rows.iter().filter_map(find_new_match));
            let Some(&first_index) = indexes.first() else { continue };
            let (location, mut originals) = (matches[first_index].0, self.list_skipped_rows(hash));
            if !has_unknown_ids && rows.len() == 1 && originals.iter().all(|row| row.1) {
                matches[first_index].1 = Match::Deleted;
                continue;
            }
            if let Some(file_id) = self.find_deleted_copy(hash, &originals) {
                return Err(self.create_refusal(location, file_id, true).await?);
            }
            originals.dedup();
            let file_ids =
                originals.iter().map(|it| Some(it.0)).chain(has_unknown_ids.then_some(None));
            self.unchecked_rows.extend(file_ids.map(|file_id| (hash, location, file_id)));
            copies.extend(indexes.iter().map(|index| matches[*index].0));
        }
        self.has_filled_rows |= !copies.is_empty();
        matches.retain(|(location, _)| !copies.contains(location));
        if self.unchecked_rows.len() > self.writer.get_max_hashed_row_count() / 2 {
            self.check_deletes().await?;
        }
        Ok(())
    }

    /// Completes the check, and passes what is known about the skipped rows on to `files`, the added ones.
    pub async fn finish_matching(&mut self, files: &mut [DataFile]) -> Result<()> {
        self.check_deletes().await?;
        self.writer.record_registered_files(self.head, files).await?;
        let snapshots = self.removed_files.values().map(|file| file.ids.start_snapshot);
        let start_snapshot = snapshots.min().unwrap_or(SnapshotId::MAX);
        for (file, mut deleted_hashes) in files.iter_mut().zip(take(&mut self.deleted_hashes)) {
            if file.skipped_row_count > 0 {
                deleted_hashes.iter_mut().for_each(|hashes| hashes.sort_unstable());
                let ids = SkippedIds::from_file(file);
                let start_snapshot = start_snapshot.min(ids.start_snapshot);
                SkippedIds { start_snapshot, deleted_hashes, ..ids }.write_to_layout(file)?;
            }
        }
        Ok(())
    }

    /// Fails if a delete or an upsert may concern one of `unchecked_rows`.
    async fn check_deletes(&mut self) -> Result<()> {
        let (head, mut rows) = (self.head, take(&mut self.unchecked_rows));
        if rows.is_empty() {
            return Ok(());
        }
        let mut file_ids = FxHashSet::from_iter(rows.iter().filter_map(|row| row.2));
        file_ids.extend(&*self.unknown_file_ids);
        let sort_rows = move || {
            rows.sort_unstable();
            Arc::new(rows)
        };
        let rows = self.writer.environment.get_compute().run(Priority::Background, sort_rows).await;
        let files = file_ids.iter().map(|file_id| &self.removed_files[file_id]);
        let start_snapshot = SkippedRowHistory::find_log_start(head, files);
        let table = self.writer.catalog.open_table(head.get_table_name()).await?;
        let mut batches =
            table.stream_deletes(head, start_snapshot, &self.removed_paths, MAX_READ_ENTRY_COUNT);
        while let Some(batches) = batches.try_next().await? {
            self.check_batches(&rows, batches).await?;
        }
        Ok(())
    }

    /// `rows` are sorted.
    async fn check_batches(
        &self,
        rows: &Arc<Vec<FilledRow>>,
        batches: Vec<DeleteBatch>,
    ) -> Result<()> {
        let (head, rows) = (self.head.clone(), rows.clone());
        let has_ids = batches.iter().all(|batch| batch.ids.is_some());
        let (files, unknown_file_ids) = (self.removed_files.clone(), self.unknown_file_ids.clone());
        let find_conflict = move |batch: DeleteBatch| {
            let find_file = |(_, location, file_id): &FilledRow, id: Option<&RowId>| {
                let is_concerned =
                    |file_id: &&FileId| files[*file_id].may_hide_row(&head, &batch, id);
                let file_ids =
                    if file_id.is_some() { file_id.as_slice() } else { &unknown_file_ids };
                Some((*location, *file_ids.iter().find(is_concerned)?))
            };
            let Some(ids) = &batch.ids else {
                return rows.iter().find_map(|row| find_file(row, None));
            };
            ids.iter().find_map(|id| {
                let hash = hash_id(id.into());
                let rows = &rows[rows.partition_point(|row| row.0 < hash)..];
                rows.iter().take_while(|row| row.0 == hash).find_map(|row| find_file(row, Some(id)))
            })
        };
        let job = move || batches.into_iter().find_map(find_conflict);
        match self.writer.environment.get_compute().run(Priority::Background, job).await {
            Some((location, file_id)) => {
                Err(self.create_refusal(location, file_id, has_ids).await?)
            }
            None => Ok(()),
        }
    }

    async fn create_refusal(
        &self,
        (index, row): Location,
        file_id: FileId,
        is_delete_known: bool,
    ) -> Result<Error> {
        let reader = self.writer.create_reader(self.head);
        let ids = reader.read_ids(&self.added_files[&index], vec![row]).await?;
        let reason = match is_delete_known {
            true => "that id was deleted or upserted",
            false => "the log no longer tells whether that id was deleted or upserted since",
        };
        Ok(Error::invalid_argument(format!(
            "the added row with id {} may fill in the null vector of a row of {:?}, and {reason}. \
             Leave such rows out of the replacement, and add those that belong in the table in a \
             request of their own. Or remove the file in a request without paths, add the new \
             files, and repeat the deletes of their rows",
            RowIdRef::from(&ids[0]),
            self.removed_files[&file_id].path
        )))
    }
}
