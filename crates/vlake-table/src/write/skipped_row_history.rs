//! Which deletes and upserts concern the skipped rows of a file. No deletion vector has such a row, so the
//! tombstones and the log answer that.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_catalog::{DataFile, DeleteBatch, Snapshot, hash_id};
use vlake_core::{FileId, Priority, Result, RowId, SnapshotId};

use super::Writer;
use super::hashed_rows::Files;
use crate::LakeFile;
use crate::layout::SkippedIds;

/// The log entries that one count reads. Each part of a purge counts, and must end within a client's timeout.
const MAX_COUNTED_ENTRY_COUNT: u64 = 5_000;

pub(super) struct SkippedRowHistory {
    file_id: FileId,
    pub path: Arc<str>,
    pub ids: SkippedIds,
    /// Whether the rows may be older than `file_id`.
    is_copy: bool,
    /// For a file without a record: of the earlier log entries, only pending upserts concern the rows.
    first_snapshot: SnapshotId,
}

type Histories = BTreeMap<FileId, SkippedRowHistory>;

/// The hash of a skipped row's id as in [`SkippedIds`], its file, and whether it is deleted.
type SkippedRow = (u64, FileId, bool);

impl SkippedRowHistory {
    /// Whether `batch` may hide a skipped row with `id`, which is one of its ids. `None` stands for any id.
    pub fn may_hide_row(&self, head: &Snapshot, batch: &DeleteBatch, id: Option<&RowId>) -> bool {
        match id {
            Some(id) if !batch.is_retired && !self.is_copy => {
                head.is_hidden_by_tombstone(id.into(), self.file_id, u32::MAX)
            }
            _ => {
                self.ids.start_snapshot < batch.snapshot
                    && (batch.may_be_pending || self.first_snapshot <= batch.snapshot)
                    && (!batch.is_retired || self.has_retired_deletes(head))
            }
        }
    }

    /// The snapshot after which the log may have retired deletes of the skipped rows of `files`.
    pub fn find_log_start<'a>(
        head: &Snapshot,
        files: impl Iterator<Item = &'a Self>,
    ) -> Option<SnapshotId> {
        files.filter(|file| file.has_retired_deletes(head)).map(|it| it.ids.start_snapshot).min()
    }

    fn may_have_deletes(&self, head: &Snapshot) -> bool {
        head.get_tombstone_count() > 0
            || self.has_retired_deletes(head)
            || self.ids.deleted_hashes.as_ref().is_none_or(|hashes| !hashes.is_empty())
    }

    /// Whether a retired tombstone may have had the id of one of the skipped rows.
    fn has_retired_deletes(&self, head: &Snapshot) -> bool {
        let first_file_id = if self.is_copy { 0 } else { self.file_id };
        self.ids.start_snapshot < head.get_last_retired_snapshot()
            && first_file_id < head.get_retired_tombstone_file_id_end()
    }
}

impl Writer {
    /// For those of `files` that have skipped rows.
    pub(super) async fn read_skipped_row_histories(
        &self,
        head: &Snapshot,
        files: &Files,
    ) -> Result<Histories> {
        let (mut histories, mut unrecorded_file_ids) = (Histories::new(), Vec::new());
        for (&file_id, file) in files {
            if file.skipped_row_count == 0 {
                continue;
            }
            // A replacement of format 2 stored neither origins nor a record.
            let is_unrecorded = file.origins.is_none() && SkippedIds::decode_record(file).is_none();
            unrecorded_file_ids.extend(is_unrecorded.then_some(file_id));
            let history = SkippedRowHistory {
                file_id,
                path: file.path.clone(),
                ids: SkippedIds::from_file(file),
                is_copy: file.origins.is_some() || is_unrecorded,
                first_snapshot: 0,
            };
            histories.insert(file_id, history);
        }
        if !unrecorded_file_ids.is_empty() {
            let table = self.catalog.open_table(head.get_table_name()).await?;
            for (file_id, snapshot) in table.find_original_files(head, unrecorded_file_ids).await? {
                let history = histories.get_mut(&file_id).expect("file_id is one of files");
                (history.is_copy, history.first_snapshot) = (false, snapshot);
            }
        }
        Ok(histories)
    }

    /// For each of `files`, the skipped rows that a delete or an upsert concerns, or may concern if the log no
    /// longer tells. The rows of an unreadable file count only if their ids are recorded.
    pub async fn count_deleted_skipped_rows(
        &self,
        head: &Snapshot,
        files: &BTreeMap<FileId, DataFile>,
    ) -> Result<BTreeMap<FileId, u64>> {
        let mut row_counts = BTreeMap::new();
        for (&file_id, file) in files.iter().filter(|(_, file)| file.skipped_row_count > 0) {
            let excluded_positions = LakeFile::from_file(file)?.map(|it| it.excluded_positions);
            let deleted_positions = head.get_deleted_skipped_positions(file_id);
            let row_count = match head.has_unrecorded_skipped_deletes(file_id) {
                true => file.skipped_row_count.into(),
                false => (excluded_positions.unwrap_or_default() | deleted_positions).len(),
            };
            row_counts.insert(file_id, row_count);
        }
        // A table that follows a source takes no deletes by id.
        if head.get_source().is_some() {
            return Ok(row_counts);
        }
        let histories = Arc::new(self.read_skipped_row_histories(head, files).await?);
        let (reader, mut rows) = (self.create_reader(head), Vec::new());
        for (&file_id, history) in histories.iter().filter(|(_, it)| it.may_have_deletes(head)) {
            let create_row = |hash: u64| {
                let hashes = history.ids.deleted_hashes.as_ref();
                (hash, file_id, hashes.is_none_or(|hashes| hashes.binary_search(&hash).is_ok()))
            };
            let mut pieces = match history.ids.hashes.clone() {
                Some(hashes) => stream::iter([Ok(hashes)]).boxed(),
                None => (reader.stream_skipped_ids(&files[&file_id], &self.memory_budget)?)
                    .map_ok(|ids| Vec::from_iter(ids.iter().map(|id| hash_id(id.into())[1])))
                    .boxed(),
            };
            while let Some(hashes) = pieces.next().await {
                match hashes {
                    Err(error) if error.is_damage() => break,
                    hashes => rows.extend(hashes?.into_iter().map(create_row)),
                }
                if rows.len() > self.get_max_hashed_row_count() {
                    self.add_deleted_rows(head, &histories, take(&mut rows), &mut row_counts)
                        .await?;
                }
            }
        }
        if !rows.is_empty() {
            self.add_deleted_rows(head, &histories, rows, &mut row_counts).await?;
        }
        for (file_id, row_count) in &mut row_counts {
            *row_count = u64::from(files[file_id].skipped_row_count).min(*row_count);
        }
        Ok(row_counts)
    }

    /// Adds those of `rows` that are deleted, or may be, to the `row_counts` of their files.
    async fn add_deleted_rows(
        &self,
        head: &Snapshot,
        histories: &Arc<Histories>,
        mut rows: Vec<SkippedRow>,
        row_counts: &mut BTreeMap<FileId, u64>,
    ) -> Result<()> {
        let compute = self.environment.get_compute();
        let sort_rows = move || {
            rows.sort_unstable();
            rows
        };
        let mut rows = compute.run(Priority::Background, sort_rows).await;
        let paths = Vec::from_iter(histories.values().map(|history| history.path.clone()));
        let start_snapshot = SkippedRowHistory::find_log_start(head, histories.values());
        let table = self.catalog.open_table(head.get_table_name()).await?;
        let mut batches =
            table.stream_deletes(head, start_snapshot, &paths, MAX_COUNTED_ENTRY_COUNT);
        while !rows.iter().all(|row| row.2)
            && let Some(batches) = batches.try_next().await?
        {
            let (head, histories) = (head.clone(), histories.clone());
            let mark_rows = move || {
                batches.iter().for_each(|it| mark_deleted_rows(&head, &histories, it, &mut rows));
                rows
            };
            rows = compute.run(Priority::Background, mark_rows).await;
        }
        for (_, file_id, is_deleted) in rows {
            *row_counts.entry(file_id).or_default() += u64::from(is_deleted);
        }
        Ok(())
    }
}

/// `rows` are sorted by hash.
fn mark_deleted_rows(
    head: &Snapshot,
    histories: &Histories,
    batch: &DeleteBatch,
    rows: &mut [SkippedRow],
) {
    let mark_row = |(_, file_id, is_deleted): &mut SkippedRow, id| {
        *is_deleted = *is_deleted || histories[file_id].may_hide_row(head, batch, id);
    };
    let Some(ids) = &batch.ids else { return rows.iter_mut().for_each(|row| mark_row(row, None)) };
    for id in ids.iter() {
        let hash = hash_id(id.into())[1];
        let start = rows.partition_point(|row| row.0 < hash);
        let matching_rows = rows[start..].iter_mut().take_while(|row| row.0 == hash);
        matching_rows.for_each(|row| mark_row(row, Some(id)));
    }
}
