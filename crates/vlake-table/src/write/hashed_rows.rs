//! Divides the rows of a replacement by the hashes of their ids, into partitions that fit in memory.
//!
//! With several partitions, the rows go to temporary objects of the store, so each file is read once. An
//! object has a section for each of up to [`FANOUT`] ranges of partitions. A range of several partitions
//! is divided in the same way when its turn comes.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_catalog::{DataFile, FenceLease, IdHash, ObjectKind, Snapshot};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Environment, Error, FileId, Priority, Result, RowId};
use vlake_storage::Store;

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use super::row_matching::Location;
use crate::Reader;

/// The rows of one partition may take one part in this many of the memory for writes.
const MEMORY_DIVISOR: usize = 4;
/// A row's hash and location, with its match or the spare capacity of their vector.
const ROW_SIZE_BYTES: usize = 48;
const FANOUT: u64 = 256;

const SECTION_FORMAT: Format = Format { name: "row hashes", magic: *b"VLRH", version: 1 };
const ENCODED_ROW_SIZE_BYTES: usize = 25;

pub(super) type Files = BTreeMap<FileId, DataFile>;

/// The hash of a row's id, its location, and whether a delete hides it.
pub(super) type HashedRow = (IdHash, Location, bool);

pub(super) type RowSelector = Arc<dyn Fn(Location, &RowId) -> Option<HashedRow> + Send + Sync>;

/// The first row of a piece of a file, and the selected rows of that piece.
type Piece = (Location, Result<Vec<HashedRow>>);

impl Writer {
    /// The size of a partition.
    pub(super) fn get_max_hashed_row_count(&self) -> usize {
        (self.memory_budget.get_capacity_bytes() / MEMORY_DIVISOR / ROW_SIZE_BYTES).max(1)
    }

    pub(super) fn count_partitions<'a>(&self, files: impl Iterator<Item = &'a DataFile>) -> u64 {
        let row_count: u64 =
            files.map(|file| u64::from(file.row_count + file.skipped_row_count)).sum();
        row_count.div_ceil(self.get_max_hashed_row_count() as u64).max(1)
    }

    /// Yields the pieces in order. It holds no reservation while the caller handles one.
    pub(super) fn stream_hashed_rows<'a>(
        &'a self,
        head: &'a Snapshot,
        files: Files,
        select: RowSelector,
    ) -> BoxStream<'a, Piece> {
        let reader = self.create_reader(head);
        let mut batches: Vec<Vec<_>> = Vec::new();
        let mut batch_row_count = 0;
        for (file_id, file) in files {
            // The read itself reports a damaged layout.
            let pieces = reader.split_id_rows(&file);
            let pieces = pieces.unwrap_or_else(|_| Vec::from_iter(Some(0..file.row_count)));
            let file = Arc::new(file);
            for rows in pieces {
                batch_row_count += rows.len();
                if batches.last().is_none_or(|batch| batch.len() == MIN_CONCURRENT_FILE_COUNT)
                    || batch_row_count > self.get_max_hashed_row_count() / 2
                {
                    batches.push(Vec::new());
                    batch_row_count = rows.len();
                }
                batches.last_mut().expect("it was pushed").push((file_id, file.clone(), rows));
            }
        }
        let read_batch = move |batch: Vec<_>| {
            future::join_all(batch.into_iter().map(|(file_id, file, rows)| {
                self.read_piece(head, file_id, file, rows, select.clone())
            }))
        };
        stream::iter(batches).then(read_batch).flat_map(stream::iter).boxed()
    }

    async fn read_piece(
        &self,
        head: &Snapshot,
        file_id: FileId,
        file: Arc<DataFile>,
        rows: Range<u32>,
        select: RowSelector,
    ) -> Piece {
        let size_bytes = Reader::estimate_id_read_memory_bytes(&file, &rows);
        let _buffers = self.memory_budget.reserve(size_bytes).await;
        let start = (file_id, rows.start);
        let ids = self.create_reader(head).read_ids(&file, rows.clone().collect()).await;
        let select_rows = move || {
            Ok(rows.zip(ids?).filter_map(|(row, id)| select((file_id, row), &id)).collect())
        };
        (start, self.environment.get_compute().run(Priority::Background, select_rows).await)
    }
}

/// Deletes its object when dropped. After a failure, GC does.
struct TemporaryObject {
    environment: Environment,
    store: Arc<dyn Store>,
    path: Arc<str>,
}

impl Drop for TemporaryObject {
    fn drop(&mut self) {
        let (store, path) = (self.store.clone(), self.path.clone());
        self.environment.spawn(async move { drop(store.delete(&path).await) });
    }
}

/// An object, and a range of its bytes.
type Section = (Arc<TemporaryObject>, Range<u64>);

struct PartitionRange {
    indexes: Range<u64>,
    sections: Vec<Section>,
}

/// Takes rows until [`Self::finish_input`], and then returns its partitions in order.
pub(super) struct PartitionedRows<'a> {
    writer: &'a Writer,
    head: &'a Snapshot,
    partition_count: u64,
    buffer: Vec<HashedRow>,
    /// Where the rows of `buffer` go, in ascending order.
    open_ranges: Vec<PartitionRange>,
    /// In descending order.
    unread_ranges: Vec<PartitionRange>,
    /// The snapshot under which the objects are staged, and the lease that keeps GC from them.
    staging: Option<(Snapshot, FenceLease)>,
}

impl<'a> PartitionedRows<'a> {
    pub fn new(writer: &'a Writer, head: &'a Snapshot, partition_count: u64) -> Self {
        let (open_ranges, unread_ranges) = (split_range(0..partition_count), Vec::new());
        Self {
            writer,
            head,
            partition_count,
            buffer: Vec::new(),
            open_ranges,
            unread_ranges,
            staging: None,
        }
    }

    pub async fn add_rows(&mut self, rows: Vec<HashedRow>) -> Result<()> {
        let max_row_count = self.writer.get_max_hashed_row_count();
        if self.buffer.len() + rows.len() > max_row_count {
            self.write_buffer().await?;
        }
        if self.partition_count > 1 && self.buffer.is_empty() {
            self.buffer.reserve_exact(max_row_count.max(rows.len()));
        }
        self.buffer.extend(rows);
        Ok(())
    }

    pub async fn finish_input(&mut self) -> Result<()> {
        if self.partition_count > 1 {
            self.write_buffer().await?;
        }
        self.unread_ranges.extend(self.open_ranges.drain(..).rev());
        Ok(())
    }

    /// The selected rows of the next partition, sorted.
    pub async fn read_partition(
        &mut self,
        is_selected: impl Fn(&HashedRow) -> bool + Send + Sync,
    ) -> Result<Vec<HashedRow>> {
        let mut range = self.unread_ranges.pop().expect("a partition is left");
        while range.indexes.end - range.indexes.start > 1 {
            self.open_ranges = split_range(range.indexes);
            let mut sections = self.stream_sections(range.sections);
            while let Some(rows) = sections.try_next().await? {
                self.add_rows(rows).await?;
            }
            self.finish_input().await?;
            range = self.unread_ranges.pop().expect("it was split");
        }
        let (mut sections, mut rows) =
            (self.stream_sections(range.sections), take(&mut self.buffer));
        rows.retain(&is_selected);
        while let Some(section) = sections.try_next().await? {
            rows.extend(section.into_iter().filter(&is_selected));
        }
        let sort_rows = move || {
            rows.sort_unstable();
            rows
        };
        Ok(self.writer.environment.get_compute().run(Priority::Background, sort_rows).await)
    }

    async fn write_buffer(&mut self) -> Result<()> {
        let (mut rows, partition_count) = (take(&mut self.buffer), self.partition_count);
        if rows.is_empty() {
            return Ok(());
        }
        let end_indexes = Vec::from_iter(self.open_ranges.iter().map(|range| range.indexes.end));
        let encode_sections = move || {
            rows.sort_unstable_by_key(|row| row.0[1]);
            let size_bytes =
                rows.len() * ENCODED_ROW_SIZE_BYTES + end_indexes.len() * TRAILER_SIZE_BYTES;
            let (mut content, mut byte_ranges) = (Vec::with_capacity(size_bytes), Vec::new());
            let mut rest = &rows[..];
            for end in end_indexes {
                let count = rest.partition_point(|it| compute_index(it.0, partition_count) < end);
                let (section, start) = (rest.split_off(..count), content.len() as u64);
                if let Some(section) = section.filter(|section| !section.is_empty()) {
                    content.extend_from_slice(&SECTION_FORMAT.seal(encode_rows(section)));
                }
                byte_ranges.push(start..content.len() as u64);
            }
            (content, byte_ranges)
        };
        let (environment, store) = (self.writer.environment.clone(), self.writer.store.clone());
        let (content, byte_ranges) =
            environment.get_compute().run(Priority::Background, encode_sections).await;
        let path = self.create_path().await?;
        let object = Arc::new(TemporaryObject { environment, store, path });
        object.store.put(&object.path, content.into()).await?;
        for (range, bytes) in self.open_ranges.iter_mut().zip(byte_ranges) {
            range.sections.extend((!bytes.is_empty()).then(|| (object.clone(), bytes)));
        }
        Ok(())
    }

    async fn create_path(&mut self) -> Result<Arc<str>> {
        let staging = match self.staging.take() {
            Some(staging) => staging,
            // The fence may have passed `self.head` already.
            None => {
                let table = self.writer.catalog.open_table(self.head.get_table_name()).await?;
                let head = table.get_fresh_head().await?;
                let lease = table.hold_fence(&head);
                (head, lease)
            }
        };
        Ok(self.staging.insert(staging).0.create_staged_path(ObjectKind::RowHashes))
    }

    fn stream_sections(
        &self,
        sections: Vec<Section>,
    ) -> BoxStream<'static, Result<Vec<HashedRow>>> {
        // The fewer partitions, the larger the sections.
        let concurrency = MIN_CONCURRENT_FILE_COUNT.min(self.partition_count as usize);
        stream::iter(sections).map(read_section).buffered(concurrency).boxed()
    }
}

fn split_range(indexes: Range<u64>) -> Vec<PartitionRange> {
    let (end, width) = (indexes.end, (indexes.end - indexes.start).div_ceil(FANOUT));
    let create_range = |start: u64| PartitionRange {
        indexes: start..end.min(start + width),
        sections: Vec::new(),
    };
    indexes.step_by(width as usize).map(create_range).collect()
}

/// It rises with `hash[1]`.
fn compute_index(hash: IdHash, partition_count: u64) -> u64 {
    ((u128::from(hash[1]) * u128::from(partition_count)) >> 64) as u64
}

fn encode_rows(rows: &[HashedRow]) -> Vec<u8> {
    let mut content = Vec::with_capacity(rows.len() * ENCODED_ROW_SIZE_BYTES + TRAILER_SIZE_BYTES);
    for &(hash, (file_id, row), is_hidden) in rows {
        hash.into_iter().for_each(|half| content.put_u64_le(half));
        content.put_u32_le(file_id);
        content.put_u32_le(row);
        content.put_u8(is_hidden.into());
    }
    content
}

fn decode_row(mut content: &[u8]) -> HashedRow {
    let hash = [content.get_u64_le(), content.get_u64_le()];
    (hash, (content.get_u32_le(), content.get_u32_le()), content.get_u8() != 0)
}

async fn read_section((object, bytes): Section) -> Result<Vec<HashedRow>> {
    let content = object.store.get_range(&object.path, bytes).await;
    let decode_rows = move || -> Result<Vec<HashedRow>> {
        let content = content?;
        let rows = SECTION_FORMAT.open(&content)?.chunks_exact(ENCODED_ROW_SIZE_BYTES);
        Ok(rows.map(decode_row).collect())
    };
    match object.environment.get_compute().run(Priority::Background, decode_rows).await {
        // GC deletes it once the fence has passed its snapshot.
        Err(error) if error.is_damage() => {
            let message = format!("temporary object {} is lost: repeat the call", object.path);
            Err(Error::unavailable(message).with_source(error))
        }
        rows => rows,
    }
}
