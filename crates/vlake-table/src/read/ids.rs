//! Reads of ids without their vectors.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt};
use vlake_catalog::{DataFile, RowPosition};
use vlake_core::{FileId, MemoryBudget, Result, RowId, RowIdRef};

use super::window::{ColumnWindow, FetchPlan, PageCache};
use super::{OpenFile, Reader};
use crate::ids::Ids;
use crate::layout::FileLayout;
use crate::{IdEntry, compute_id_key};

/// A piece is longer where its end would cut a compressed page.
const PIECE_ROW_COUNT: u32 = 1 << 16;
/// A piece is shorter where the text of its ids would exceed that of its first page by this size.
const PIECE_TEXT_SIZE_BYTES: usize = 2 << 20;

impl Reader {
    /// Divides the rows of `file` into pieces for [`Self::read_id_entries`], always in the same way.
    pub fn split_id_rows(&self, file: &DataFile) -> Result<Vec<Range<u32>>> {
        Ok(split_rows(&self.open_file(file)?.layout, file.row_count))
    }

    /// The buffers and the result of [`Self::read_id_entries`].
    pub fn estimate_id_read_memory_bytes(file: &DataFile, rows: &Range<u32>) -> usize {
        // The read itself reports a damaged layout.
        let Ok(layout) = FileLayout::decode(file) else { return 0 };
        estimate_read_memory_bytes(file, &layout, rows)
    }

    /// An upper bound on the text of the ids of `file`, which [`Self::estimate_loaded_size_bytes`] omits.
    pub fn estimate_id_text_bytes(file: &DataFile) -> usize {
        // The read itself reports a damaged layout.
        FileLayout::decode(file).map_or(0, |it| it.estimate_id_size_bytes(&(0..file.row_count)))
    }

    /// The entries of `rows`, ascending.
    pub async fn read_id_entries(
        &self,
        file_id: FileId,
        file: &DataFile,
        rows: Range<u32>,
    ) -> Result<Vec<IdEntry>> {
        let first_row = rows.start;
        let create_entries = move |ids: Ids| {
            let create_entry = |index| IdEntry {
                key: compute_id_key(ids.get(index)),
                position: RowPosition { file_id, row: first_row + index as u32 },
            };
            let mut entries: Vec<_> = (0..ids.len()).map(create_entry).collect();
            entries.sort_unstable();
            entries
        };
        self.map_ids(self.open_file(file)?, rows, create_entries).await
    }

    /// The id of each of `rows`. It reads all pages between them.
    pub async fn read_ids(&self, file: &DataFile, rows: Vec<u32>) -> Result<Vec<RowId>> {
        let (Some(&first), Some(&last)) = (rows.iter().min(), rows.iter().max()) else {
            return Ok(Vec::new());
        };
        let select =
            move |ids: Ids| rows.iter().map(|row| ids.get((row - first) as usize).into()).collect();
        self.map_ids(self.open_file(file)?, first..last.wrapping_add(1), select).await
    }

    /// What `select` returns for the number and the id of each row, in order.
    pub async fn select_ids<T: Send + 'static>(
        &self,
        file: &DataFile,
        select: impl Fn(u32, RowIdRef<'_>) -> Option<T> + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        let (select, mut selected) = (Arc::new(select), Vec::new());
        for rows in self.split_id_rows(file)? {
            let (select, numbers) = (select.clone(), rows.clone());
            let select_rows = move |ids: Ids| {
                Vec::from_iter(
                    numbers.enumerate().filter_map(|(index, row)| select(row, ids.get(index))),
                )
            };
            selected.extend(self.map_ids(self.open_file(file)?, rows, select_rows).await?);
        }
        Ok(selected)
    }

    /// Yields the ids of the rows that were skipped for a null vector, in pieces. It holds no
    /// reservation of `budget` while the caller handles one.
    pub(crate) fn stream_skipped_ids<'a>(
        &'a self,
        file: &'a DataFile,
        budget: &'a MemoryBudget,
    ) -> Result<BoxStream<'a, Result<Vec<RowId>>>> {
        // In this view those rows have numbers. The id of an excluded row may be invalid.
        let mut view = self.open_file(file)?;
        let OpenFile { layout, row_count, .. } = Arc::get_mut(&mut view).expect("it is new");
        let excluded = layout.lake_file.as_ref().map(|it| it.excluded_positions.clone());
        let skipped = Arc::new(layout.positions.replace_skipped_positions(excluded));
        *row_count += file.skipped_row_count - layout.positions.get_skipped_count();

        let mut pieces = split_rows(layout, *row_count);
        pieces.retain(|rows| skipped.range_cardinality(layout.positions.locate_range(rows)) > 0);
        let read_piece = move |rows: Range<u32>| {
            let (view, skipped) = (view.clone(), skipped.clone());
            async move {
                let _buffers =
                    budget.reserve(estimate_read_memory_bytes(file, &view.layout, &rows)).await;
                let ranges = Vec::from_iter(view.layout.positions.iterate_ranges(&rows));
                let select_skipped = move |ids: Ids| {
                    let positions = ranges.into_iter().flatten().enumerate();
                    let positions = positions.filter(|(_, position)| skipped.contains(*position));
                    positions.map(|(index, _)| ids.get(index).into()).collect()
                };
                self.map_ids(view, rows, select_skipped).await
            }
        };
        Ok(stream::iter(pieces).then(read_piece).boxed())
    }

    pub(super) async fn map_ids<T: Send + 'static>(
        &self,
        file: Arc<OpenFile>,
        rows: Range<u32>,
        map: impl FnOnce(Ids) -> T + Send + 'static,
    ) -> Result<T> {
        file.check_rows(&rows)?;
        let (column, positions) = (&file.layout.ids, file.layout.positions.locate_range(&rows));
        let (mut plan, mut cache) = (FetchPlan::default(), PageCache::new());
        plan.add_column(column, &positions, &cache);
        let mut fetched = plan.fetch_ranges(&file).await?.into_iter();
        let window = ColumnWindow::assemble(column, &positions, &plan, &mut fetched, &mut cache);
        let decode = move || {
            window.read_ids(&file.layout, &rows).map(map).map_err(|error| file.add_context(error))
        };
        self.environment.get_compute().run(self.priority, decode).await
    }
}

fn split_rows(layout: &FileLayout, row_count: u32) -> Vec<Range<u32>> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    while start < row_count {
        let mut end = start + PIECE_ROW_COUNT.min(row_count - start);
        if end < row_count {
            end = layout.ids.find_split_row(end).min(row_count);
        }
        let estimate_text = |end| layout.estimate_id_size_bytes(&(start..end));
        while estimate_text(end) > estimate_text(start + 1) + PIECE_TEXT_SIZE_BYTES {
            end -= (end - start) / 2;
        }
        pieces.push(std::mem::replace(&mut start, end)..end);
    }
    pieces
}

fn estimate_read_memory_bytes(file: &DataFile, layout: &FileLayout, rows: &Range<u32>) -> usize {
    layout.ids.estimate_memory_bytes(&layout.positions.locate_range(rows))
        + (2 * layout.blocks.max_size_bytes).min(file.size_bytes) as usize
        + layout.estimate_id_size_bytes(rows)
        + rows.len() * (size_of::<IdEntry>() + size_of::<i64>())
}
