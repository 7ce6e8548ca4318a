//! Keeps the order among the rows of one id through an update. A copy has no origins, so the rows are staged in
//! that order. Ids are read only where the files' records do not tell it.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, DeletionVectors, RowOrigins, RowPosition, Snapshot};
use vlake_core::{FileId, Result};

use super::{CONCURRENT_FILE_COUNT, StagedCopy};
use crate::{Reader, Writer};

/// Rows of one file whose origins ascend with their positions, apart from its exceptions.
struct Part {
    /// Orders it among the other parts.
    start: RowPosition,
    file_id: FileId,
    rows: RoaringBitmap,
    origins: Option<Arc<RowOrigins>>,
}

impl Part {
    fn list_exceptions(&self) -> RoaringBitmap {
        let exceptions = self.origins.iter().flat_map(|origins| &origins.exceptions);
        exceptions.map(|(row, _)| *row).filter(|row| self.rows.contains(*row)).collect()
    }
}

/// The new rows of a replacement's file are later than its copies.
fn split_file(file_id: FileId, file: DataFile, rows: RoaringBitmap) -> Vec<Part> {
    let own_start = RowPosition::at_file(file_id);
    let Some(origins) = file.origins else {
        return vec![Part { start: own_start, file_id, rows, origins: None }];
    };
    let new_start = origins.first_file_id.map_or(own_start, RowPosition::at_file);
    let parts =
        [(origins.start, &rows - &*origins.new_rows), (new_start, rows & &*origins.new_rows)];
    let parts = parts.into_iter().filter(|(_, rows)| !rows.is_empty());
    parts
        .map(|(start, rows)| Part { start, file_id, rows, origins: Some(origins.clone()) })
        .collect()
}

impl Writer {
    /// Divides `rows` into a sequence in which the rows of each id have the order of their origins.
    pub(super) async fn order_rows(
        &self,
        head: &Snapshot,
        rows: DeletionVectors,
    ) -> Result<Vec<(FileId, RoaringBitmap)>> {
        let split = |(file_id, rows)| async move {
            Result::<_>::Ok(split_file(file_id, head.get_file(file_id).await?, rows))
        };
        let mut parts =
            stream::iter(rows).map(split).buffered(CONCURRENT_FILE_COUNT).try_concat().await?;
        let order = head.read_row_order(Vec::from_iter(parts.iter().map(|it| it.start))).await?;
        parts.sort_by_key(|part| order.get_rank(part.start));
        let delayed_rows = self.find_delayed_rows(head, &parts).await?;
        let mut later_parts = Vec::new();
        for rows in delayed_rows.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let (part, rows) =
                (&mut parts[rows[0].1], RoaringBitmap::from_iter(rows.iter().map(|it| it.2)));
            part.rows -= &rows;
            later_parts.push((part.file_id, rows));
        }
        let parts = parts.into_iter().filter(|part| !part.rows.is_empty());
        Ok(parts.map(|part| (part.file_id, part.rows)).chain(later_parts).collect())
    }

    /// The rows that one pass over `parts` would copy before an earlier row of their id. Each has the number of
    /// the further pass that must copy it, the index of its part and its row number. They are sorted.
    async fn find_delayed_rows(
        &self,
        head: &Snapshot,
        parts: &[Part],
    ) -> Result<Vec<(u32, usize, u32)>> {
        let mut keys = HashSet::new();
        let exceptions = parts.iter().map(|part| (part.file_id, part.list_exceptions()));
        let read_keys = |(file_id, rows): (FileId, RoaringBitmap)| async move {
            let file = head.get_file(file_id).await?;
            self.read_id_keys(head, &file, |_| true, &rows).await
        };
        let exceptions = Vec::from_iter(exceptions.filter(|(_, rows)| !rows.is_empty()));
        let mut reads = stream::iter(exceptions).map(read_keys).buffered(CONCURRENT_FILE_COUNT);
        while let Some(entries) = reads.try_next().await? {
            keys.extend(entries.into_iter().map(|(key, _)| key));
        }
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let keys = &keys;
        let read_rows = |index: usize| async move {
            let Part { file_id, ref rows, .. } = parts[index];
            let file = head.get_file(file_id).await?;
            let entries = self.read_id_keys(head, &file, |key| keys.contains(&key), rows).await?;
            let describe =
                |(key, row)| (key, file.find_origin(RowPosition { file_id, row }), (index, row));
            Result::<_>::Ok(Vec::from_iter(entries.into_iter().map(describe)))
        };
        let reads = stream::iter(0..parts.len()).map(read_rows).buffered(CONCURRENT_FILE_COUNT);
        let mut rows = reads.try_concat().await?;
        let order = head.read_row_order(Vec::from_iter(rows.iter().map(|it| it.1))).await?;
        rows.sort_unstable_by_key(|&(key, origin, row)| (key, order.get_rank(origin), row));
        let mut delayed_rows = Vec::new();
        for rows in rows.chunk_by(|left, right| left.0 == right.0) {
            let mut pass = 0;
            for [(.., previous), (.., (index, row))] in rows.array_windows() {
                pass += u32::from((*index, *row) < *previous);
                delayed_rows.extend((pass > 0).then_some((pass, *index, *row)));
            }
        }
        delayed_rows.sort_unstable();
        Ok(delayed_rows)
    }

    /// Returns `copies` without those that satisfy `is_invalid`. The rows of those are staged again behind the
    /// result, so it also lacks each later copy that shares an id with a discarded one.
    pub async fn discard_copies(
        &self,
        head: &Snapshot,
        copies: Vec<StagedCopy>,
        is_invalid: impl Fn(&StagedCopy) -> bool,
    ) -> Vec<StagedCopy> {
        let mut copies = Vec::from_iter(copies.into_iter().map(|copy| (is_invalid(&copy), copy)));
        copies.truncate(copies.iter().rposition(|it| !it.0).map_or(0, |index| index + 1));
        let first_index = copies.iter().position(|it| it.0).unwrap_or(copies.len());
        let later_copies = copies.split_off(first_index);
        let mut kept_copies = Vec::from_iter(copies.into_iter().map(|(_, copy)| copy));
        let read_keys = |(is_invalid, copy): (bool, StagedCopy)| async move {
            let rows = RoaringBitmap::from_iter(0..copy.file.row_count);
            let entries = self.read_id_keys(head, &copy.file, |_| true, &rows).await?;
            Result::<_>::Ok((is_invalid, copy, entries))
        };
        let mut reads = stream::iter(later_copies).map(read_keys).buffered(CONCURRENT_FILE_COUNT);
        let mut discarded_keys = HashSet::new();
        // Without the ids, as after GC has deleted a copy, all later copies are discarded.
        while discarded_keys.len() <= self.get_max_hashed_row_count()
            && let Some(Ok((is_invalid, copy, entries))) = reads.next().await
        {
            if is_invalid || entries.iter().any(|(key, _)| discarded_keys.contains(key)) {
                discarded_keys.extend(entries.into_iter().map(|(key, _)| key));
            } else {
                kept_copies.push(copy);
            }
        }
        kept_copies
    }

    /// The key of the id and the row number of each of `rows` whose key satisfies `is_selected`.
    async fn read_id_keys(
        &self,
        head: &Snapshot,
        file: &DataFile,
        is_selected: impl Fn(u64) -> bool,
        rows: &RoaringBitmap,
    ) -> Result<Vec<(u64, u32)>> {
        let (reader, mut keys) = (self.create_reader(head), Vec::new());
        for piece in reader.split_id_rows(file)? {
            if rows.range_cardinality(piece.clone()) > 0 {
                let size_bytes = Reader::estimate_id_read_memory_bytes(file, &piece);
                let _buffers = self.memory_budget.reserve_background(size_bytes).await;
                let entries = reader.read_id_entries(0, file, piece).await?.into_iter();
                let entries = entries.map(|entry| (entry.key, entry.position.row));
                keys.extend(entries.filter(|(key, row)| rows.contains(*row) && is_selected(*key)));
            }
        }
        Ok(keys)
    }
}
