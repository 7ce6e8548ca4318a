//! Finds the live rows of a snapshot that match a filter. It reads only the ids and the filter's attributes
//! from the data files or the [`AttributeCache`], at background priority, and needs no index.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use vlake_catalog::{
    DataFile, DeletionVectors, FileSet, RowPosition, SharedDeletionVectors, Snapshot, Table,
};
use vlake_core::{Deadline, Error, ErrorKind, FileId, Priority, Result, SnapshotId};
use vlake_filter::{Attribute, AttributeBatch, ID_ATTRIBUTE, Predicate};
use vlake_query::AttributeCache;
use vlake_table::{Reader, RowFilter};

use super::limits::TableLimits;
use crate::Node;
use crate::legacy::FilterCheck;
use crate::search::{MAX_MEMORY_WAIT, estimate_filter_bytes};

/// The records and the deletion vectors of this many files are read at once.
const FILE_PAGE_SIZE: FileId = 256;
/// A piece is shorter where the text of its ids and attributes would exceed this.
const PIECE_TEXT_SIZE_BYTES: usize = 4 << 20;

/// Of the bitmaps of one commit. A smaller node allows a sixteenth of its memory for writes.
const MAX_SELECTION_SIZE_BYTES: usize = 64 << 20;

/// How a pass divides the files into pieces, and how many it reads at once.
#[derive(Clone, Copy)]
pub(super) struct PassOptions {
    pub piece_row_count: u32,
    pub concurrent_piece_count: usize,
}

impl PassOptions {
    pub const WHOLE_TABLE: Self = Self { piece_row_count: 1 << 17, concurrent_piece_count: 32 };
}

/// The selected rows of a range of one file's rows, which ends at `end`.
pub(super) struct SelectedPiece {
    pub end: RowPosition,
    pub rows: RoaringBitmap,
}

/// All selected rows of one snapshot.
pub(super) struct Selection {
    selector: RowSelector,
    pub rows: DeletionVectors,
}

struct OpenedFile {
    id: FileId,
    record: DataFile,
    reader: Reader,
    deletion_vectors: SharedDeletionVectors,
    /// The attributes, and perhaps the id, that its pieces take from the cache. `None` if they are too large for it.
    cached_attributes: Option<Vec<Attribute>>,
}

#[derive(Clone)]
pub(super) struct RowSelector {
    node: Node,
    snapshot: Snapshot,
    cache: AttributeCache,
    limits: Arc<TableLimits>,
    filter: Option<Arc<Predicate>>,
    /// Those that `filter` names.
    attributes: Vec<Attribute>,
    /// Whether a tombstone may hide a row that the deletion vectors lack.
    has_tombstones: bool,
    /// The only rows to consider, if they are known to match the filter.
    candidate_rows: Option<Arc<DeletionVectors>>,
}

impl RowSelector {
    /// `pinned_snapshot` is the one that the client has named.
    pub async fn new(
        node: &Node,
        table: &Table,
        snapshot: &Snapshot,
        filter: &Option<String>,
        pinned_snapshot: Option<SnapshotId>,
    ) -> Result<Self> {
        let deadline = Deadline::expire_after(MAX_MEMORY_WAIT);
        let _memory = node.reserve_rows(estimate_filter_bytes(filter.as_deref()), deadline).await?;
        let (bound_snapshot, text) = (snapshot.clone(), filter.clone());
        let bind = move || vlake_query::bind_filter_text(&bound_snapshot, text.as_deref());
        let selection =
            node.get_environment().get_compute().run(Priority::Foreground, bind).await?;
        let check = FilterCheck::new(filter, pinned_snapshot, true, Deadline::NONE);
        node.check_filter_attributes(snapshot.get_table_name(), check, snapshot.get_id()).await?;

        let filter = selection.get_filter().cloned();
        let ids = filter.as_deref().map(Predicate::list_attribute_ids).unwrap_or_default();
        let attributes = snapshot.get_attributes().iter().filter(|it| ids.contains(&it.id));
        let attributes = attributes.cloned().collect();
        let (node, has_tombstones) = (node.clone(), snapshot.get_tombstone_count() > 0);
        Ok(Self {
            cache: node.shared.query_engine.open_attribute_cache(table, snapshot),
            limits: node.shared.selection_limits.get_table_limits(snapshot.get_uuid()),
            node,
            snapshot: snapshot.clone(),
            filter,
            attributes,
            has_tombstones,
            candidate_rows: None,
        })
    }

    /// A file's rows never change, so of the files of an `earlier` selection it needs only the later deletes.
    pub async fn select_all_rows(self, earlier: Option<&Selection>) -> Result<Selection> {
        let is_reusable = |it: &&Selection| {
            it.selector.filter == self.filter && it.selector.attributes == self.attributes
        };
        let (mut rows, mut known_files) = (DeletionVectors::new(), FileSet::default());
        if let Some(Selection { selector, rows: earlier_rows }) = earlier.filter(is_reusable) {
            let known = &selector.snapshot;
            known_files =
                known.list_visible_ranges(0..known.get_next_file_id()).into_iter().collect();
            let file_ids = earlier_rows.keys().filter(|id| self.snapshot.is_file_visible(**id));
            let has_tombstones = (file_ids.clone().next())
                .is_some_and(|id| !self.snapshot.list_deleted_ids(known.get_id(), *id).is_empty());
            let file_ids = FileSet::from_iter(file_ids.map(|id| *id..id + 1));
            let candidate_rows = Some(Arc::new(earlier_rows.clone()));
            let selector = Self {
                filter: None,
                attributes: Vec::new(),
                has_tombstones,
                candidate_rows,
                ..self.clone()
            };
            selector.collect_rows(file_ids.iterate_ranges().collect(), &mut rows).await?;
        }
        let new_files = known_files.list_gaps(0..self.snapshot.get_next_file_id());
        let new_files =
            new_files.flat_map(|file_ids| self.snapshot.list_visible_ranges(file_ids)).collect();
        self.collect_rows(new_files, &mut rows).await?;
        Ok(Selection { selector: self, rows })
    }

    /// The undeleted rows that match the filter in `files`, which are pending.
    pub async fn select_pending_rows(&self, files: &FileSet) -> Result<DeletionVectors> {
        let mut rows = DeletionVectors::new();
        self.collect_rows(files.iterate_ranges().collect(), &mut rows).await?;
        Ok(rows)
    }

    async fn collect_rows(
        &self,
        file_ids: Vec<Range<FileId>>,
        rows: &mut DeletionVectors,
    ) -> Result<()> {
        let capacity_bytes = self.node.shared.write_budget.get_capacity_bytes();
        let max_size_bytes = MAX_SELECTION_SIZE_BYTES.min(capacity_bytes / 16);
        let mut size_bytes: usize = rows.values().map(RoaringBitmap::serialized_size).sum();
        let mut pieces =
            self.stream_selections(file_ids, RowPosition::default(), PassOptions::WHOLE_TABLE);
        while let Some(SelectedPiece { end, rows: mut piece_rows }) = pieces.try_next().await? {
            if piece_rows.is_empty() {
                continue;
            }
            piece_rows.optimize();
            size_bytes += piece_rows.serialized_size();
            if size_bytes > max_size_bytes {
                let message = format!(
                    "the positions of the rows that match filter exceed the {max_size_bytes} bytes of one \
                     commit: divide the rows with a further condition"
                );
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
            *rows.entry(end.file_id).or_default() |= piece_rows;
        }
        Ok(())
    }

    /// Yields the pieces from `start` on, in order.
    pub fn stream_pieces(
        &self,
        start: RowPosition,
        options: PassOptions,
    ) -> BoxStream<'_, Result<SelectedPiece>> {
        let file_ids = start.file_id..self.snapshot.get_next_file_id();
        self.stream_selections(self.snapshot.list_visible_ranges(file_ids), start, options)
    }

    fn stream_selections(
        &self,
        file_ids: Vec<Range<FileId>>,
        start: RowPosition,
        options: PassOptions,
    ) -> BoxStream<'_, Result<SelectedPiece>> {
        let list_pieces = move |file: Result<OpenedFile>| {
            let file = Arc::new(file?);
            let OpenedFile { id, record, reader, cached_attributes, .. } = &*file;
            let rows = if *id == start.file_id { start.row } else { 0 }..record.row_count;
            let pieces = match cached_attributes {
                Some(_) => AttributeCache::split_rows(record, rows),
                None => reader.split_rows(
                    record,
                    rows,
                    options.piece_row_count,
                    PIECE_TEXT_SIZE_BYTES,
                )?,
            };
            Result::<_>::Ok(stream::iter(
                pieces.into_iter().map(move |rows| Ok((file.clone(), rows))),
            ))
        };
        let pieces = self.stream_files(file_ids).map(list_pieces).try_flatten();
        let permits = self.node.shared.selection_limits.create_piece_permits();
        let start_piece = move |(file, rows)| {
            let permit = permits.acquire_permit();
            async move {
                let permit = permit.await;
                // A finished piece keeps its permit for as long as it waits for an earlier one.
                let selection = self.limits.requests.attach(self.select_piece(file, rows));
                Ok(async move { Ok((selection.await?, permit)) })
            }
        };
        let selections = pieces.and_then(start_piece).try_buffered(options.concurrent_piece_count);
        selections.map_ok(|(piece, _)| piece).boxed()
    }

    fn stream_files(&self, file_ids: Vec<Range<FileId>>) -> BoxStream<'_, Result<OpenedFile>> {
        let open_page = move |(page, ranges): (Range<FileId>, Vec<Range<FileId>>)| async move {
            let mut records = Vec::new();
            for file_ids in ranges {
                records.extend(file_ids.clone().zip(self.snapshot.get_files(file_ids).await?));
            }
            let vectors = self.snapshot.share_stored_deletion_vectors(page).await?;
            let reader =
                self.node.create_reader(&self.snapshot).with_priority(Priority::Background);
            let open_file = move |(id, record)| {
                // A reader keeps the footer of its last file.
                let reader = reader.clone().with_attributes(&self.attributes);
                let deletion_vectors = vectors.clone();
                let ids = self.has_tombstones || self.is_id_filtered();
                let id_attribute = ids.then(|| self.snapshot.get_settings().create_id_attribute());
                let attributes = [&self.attributes, id_attribute.as_slice()].concat();
                let cached_attributes =
                    self.cache.can_hold(&record, &attributes)?.then_some(attributes);
                Ok(OpenedFile { id, record, reader, deletion_vectors, cached_attributes })
            };
            Result::<_>::Ok(stream::iter(records.into_iter().map(open_file)))
        };
        stream::iter(split_into_pages(file_ids)).then(open_page).try_flatten().boxed()
    }

    async fn select_piece(
        &self,
        file: Arc<OpenedFile>,
        piece: Range<u32>,
    ) -> Result<SelectedPiece> {
        let OpenedFile { id, record, reader, deletion_vectors, cached_attributes } = &*file;
        let end = RowPosition { file_id: *id, row: piece.end };
        let mut rows = RoaringBitmap::new();
        rows.insert_range(piece.clone());
        if let Some(deleted_rows) = deletion_vectors.get_rows(*id) {
            rows -= deleted_rows;
        }
        self.snapshot.remove_deleted_positions(*id, &mut rows);
        if let Some(candidate_rows) = &self.candidate_rows {
            rows &= &candidate_rows[id];
        }
        if rows.is_empty() || self.filter.is_none() && !self.has_tombstones {
            return Ok(SelectedPiece { end, rows });
        }
        let reserve_buffers = |piece: &Range<u32>| {
            let size_bytes = Reader::estimate_id_read_memory_bytes(record, piece)
                + Reader::estimate_attribute_memory_bytes(
                    record,
                    &self.attributes,
                    piece.len() as u32,
                );
            self.limits.reserve_buffers(&self.node.shared.write_budget, size_bytes)
        };
        if let Some(attributes) = cached_attributes {
            let piece = AttributeCache::find_piece(record, piece.start);
            let batch = match self.cache.get_batch(*id, &piece, attributes) {
                Some(batch) => batch,
                None => {
                    let _buffers = reserve_buffers(&piece).await;
                    self.cache.load_batch(reader, (*id, record), &piece, attributes).await?
                }
            };
            return Ok(SelectedPiece {
                end,
                rows: self.retain_matches(*id, piece.start, batch, rows).await,
            });
        }
        let _buffers = reserve_buffers(&piece).await;
        if self.filter.is_some() {
            let batch =
                reader.read_attribute_batch(record, piece.clone(), self.is_id_filtered()).await?;
            rows = self.retain_matches(*id, piece.start, batch, rows).await;
        }
        if self.has_tombstones && !self.is_id_filtered() {
            rows = reader.remove_hidden_rows(record, rows, self.create_row_filter(*id)).await?;
        }
        Ok(SelectedPiece { end, rows })
    }

    fn is_id_filtered(&self) -> bool {
        self.filter.as_ref().is_some_and(|it| it.list_attribute_ids().contains(&ID_ATTRIBUTE))
    }

    /// Returns those of `rows` that match the filter. If `batch`, which starts at `first_row`, has the ids, it also
    /// applies the tombstones.
    async fn retain_matches(
        &self,
        file_id: FileId,
        first_row: u32,
        batch: AttributeBatch,
        mut rows: RoaringBitmap,
    ) -> RoaringBitmap {
        let (filter, is_hidden) = (self.filter.clone(), self.create_row_filter(file_id));
        let ids = batch.get_column(ID_ATTRIBUTE).filter(|_| self.has_tombstones).cloned();
        let select = move || {
            if let Some(filter) = filter {
                let mask = filter.evaluate_batch(&batch);
                rows &= RoaringBitmap::from_lsb0_bytes(
                    first_row,
                    &Vec::from_iter(mask.get_words().iter().flat_map(|word| word.to_le_bytes())),
                );
            }
            if let Some(ids) = ids {
                let get_id = |row| ids.get_value((row - first_row) as usize).convert_to_id();
                let hidden =
                    rows.iter().filter(|&row| get_id(row).is_some_and(|id| is_hidden(id, row)));
                rows -= RoaringBitmap::from_iter(hidden);
            }
            rows
        };
        self.node.get_environment().get_compute().run(Priority::Background, select).await
    }

    fn create_row_filter(&self, file_id: FileId) -> RowFilter {
        let snapshot = self.snapshot.clone();
        Arc::new(move |id, row| snapshot.is_hidden_by_tombstone(id, file_id, row))
    }
}

/// Yields each page with its parts of the ascending `file_ids`. A page starts at a multiple of its size, so that
/// concurrent passes share its deletion vectors.
fn split_into_pages(
    file_ids: Vec<Range<FileId>>,
) -> impl Iterator<Item = (Range<FileId>, Vec<Range<FileId>>)> {
    let mut ranges = VecDeque::from_iter(file_ids.into_iter().filter(|ids| !ids.is_empty()));
    std::iter::from_fn(move || {
        let start = ranges.front()?.start / FILE_PAGE_SIZE * FILE_PAGE_SIZE;
        let (end, mut parts) = (start.saturating_add(FILE_PAGE_SIZE), Vec::new());
        while let Some(ids) = ranges.pop_front_if(|ids| (start..end).contains(&ids.start)) {
            parts.push(ids.start..ids.end.min(end));
            if ids.end > end {
                ranges.push_front(end..ids.end);
            }
        }
        Some((start..end, parts))
    })
}
