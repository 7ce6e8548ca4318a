//! Sequential reads of ids and vectors, with the I/O apart from the CPU work.
//!
//! A stream fetches a *window* of rows at a time, and hands it out in batches that share it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use vlake_core::{IdType, Result, RowIdRef};

use super::file::OpenFile;
use super::window::{ColumnWindow, FetchPlan, PageCache};
use crate::ids::Ids;
use crate::layout::FileLayout;

/// The stored size of a window whose values are not compressed.
const WINDOW_SIZE_BYTES: usize = 4 << 20;
/// Compressed pages take memory both as stored and as decoded.
const PAGES_WINDOW_MEMORY_BYTES: usize = 12 << 20;

pub struct RowStream {
    file: Arc<OpenFile>,
    /// The rows that are not handed out yet, for each window that has any.
    window_rows: VecDeque<Range<u32>>,
    /// The first of `window_rows`, once it is fetched.
    window: Option<Arc<Window>>,
    page_cache: PageCache,
    batch_row_count: u32,
    memory_bytes: usize,
    id_size_bytes: usize,
}

struct Window {
    file: Arc<OpenFile>,
    ids: ColumnWindow,
    vectors: ColumnWindow,
}

/// Fetched rows that are not yet verified or decoded.
pub struct EncodedBatch {
    window: Arc<Window>,
    rows: Range<u32>,
}

/// Consecutive rows of a data file.
pub struct VectorBatch {
    pub(crate) rows: Range<u32>,
    pub(crate) ids: Ids,
    pub(crate) vectors: Vec<f32>,
}

impl RowStream {
    pub(crate) fn new(
        file: Arc<OpenFile>,
        rows: Range<u32>,
        batch_size_bytes: usize,
    ) -> Result<Self> {
        file.check_rows(&rows)?;
        let row_size_bytes = file.layout.vectors.values_per_row as usize * size_of::<f32>() + 8;
        let batch_row_count = (batch_size_bytes / row_size_bytes).min(rows.len()).max(1);
        let id_size_bytes = file.layout.estimate_id_size_bytes(&rows);
        let window_rows = plan_windows(&file.layout, rows);
        let window_sizes = window_rows.iter().map(|rows| file.layout.estimate_memory_bytes(rows));
        let alignment_bytes = (4 * file.layout.blocks.max_size_bytes).min(file.size_bytes) as usize;
        let memory_bytes = window_sizes.sum::<usize>() + window_rows.len() * alignment_bytes;
        Ok(Self {
            file,
            window_rows,
            window: None,
            page_cache: PageCache::new(),
            batch_row_count: batch_row_count as u32,
            memory_bytes,
            id_size_bytes,
        })
    }

    /// The memory of all batches of the stream together, before they are decoded.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// An upper bound on the text of all string ids of the stream.
    pub fn estimate_id_size_bytes(&self) -> usize {
        self.id_size_bytes
    }

    /// Does the I/O of the next batch, and no CPU work. After an error it can be called again.
    pub async fn fetch_next(&mut self) -> Result<Option<EncodedBatch>> {
        let Some(remaining_rows) = self.window_rows.front().cloned() else { return Ok(None) };
        let window = match self.window.take() {
            Some(window) => window,
            None => Arc::new(self.fetch_window(&remaining_rows).await?),
        };
        let end = remaining_rows.end.min(remaining_rows.start.saturating_add(self.batch_row_count));
        if end < remaining_rows.end {
            self.window_rows[0].start = end;
            self.window = Some(window.clone());
        } else {
            self.window_rows.pop_front();
        }
        Ok(Some(EncodedBatch { window, rows: remaining_rows.start..end }))
    }

    async fn fetch_window(&mut self, rows: &Range<u32>) -> Result<Window> {
        let layout = &self.file.layout;
        let mut plan = FetchPlan::default();
        let columns =
            [(&layout.ids, &layout.positions.locate_range(rows)), (&layout.vectors, rows)];
        columns.iter().for_each(|(column, rows)| plan.add_column(column, rows, &self.page_cache));
        self.page_cache.clear();
        let mut fetched = plan.fetch_ranges(&self.file).await?.into_iter();
        let [ids, vectors] = columns.map(|(column, rows)| {
            ColumnWindow::assemble(column, rows, &plan, &mut fetched, &mut self.page_cache)
        });
        Ok(Window { file: self.file.clone(), ids, vectors })
    }
}

/// Splits `rows` into the longest ranges that fit the window size, or the pages of their first row.
fn plan_windows(layout: &FileLayout, mut rows: Range<u32>) -> VecDeque<Range<u32>> {
    let vectors = &layout.vectors;
    let is_plain = vectors.is_plain(&rows);
    let target_bytes = if is_plain { WINDOW_SIZE_BYTES } else { PAGES_WINDOW_MEMORY_BYTES };
    // No stored value is smaller than a float16.
    let max_row_count = (target_bytes as u64 / 2 / vectors.values_per_row) as u32;
    let mut windows = VecDeque::new();
    while !rows.is_empty() {
        let estimate = |end| layout.estimate_memory_bytes(&(rows.start..end));
        let limit_bytes = estimate(rows.start + 1) + target_bytes;
        let mut ends = rows.start + 1..rows.end.min(rows.start.saturating_add(max_row_count));
        while !ends.is_empty() {
            let middle = ends.end - (ends.end - ends.start) / 2;
            ends = if estimate(middle) <= limit_bytes {
                middle..ends.end
            } else {
                ends.start..middle - 1
            };
        }
        windows.push_back(rows.start..ends.start);
        rows.start = ends.start;
    }
    windows
}

impl EncodedBatch {
    /// The positions of the rows in their file.
    pub fn get_rows(&self) -> Range<u32> {
        self.rows.clone()
    }

    /// Verifies and decodes the batch. CPU work.
    pub fn decode(self) -> Result<VectorBatch> {
        let Window { file, ids: id_window, vectors: vector_window } = &*self.window;
        let (id_column, vector_column) = (&file.layout.ids, &file.layout.vectors);
        let value_type = id_column.column_type.value_type;
        let is_string = !value_type.is_number();
        let mut ids = Ids::new(if is_string { IdType::String } else { IdType::Int64 });
        let mut vectors = Vec::new();
        let mut position_ranges = file.layout.positions.iterate_ranges(&self.rows);
        position_ranges
            .try_for_each(|positions| {
                let values = id_column.get_values(&positions);
                id_window.visit_plain(&values, |plain| ids.extend_from_plain(value_type, plain))
            })
            .and_then(|()| {
                vector_window.read_floats(&vector_column.get_values(&self.rows), &mut vectors)
            })
            .map_err(|error| file.add_context(error))?;
        Ok(VectorBatch { rows: self.rows.clone(), ids, vectors })
    }
}

impl VectorBatch {
    /// The positions of the rows in their file. Never empty.
    pub fn get_rows(&self) -> Range<u32> {
        self.rows.clone()
    }

    /// Row-major.
    pub fn get_vectors(&self) -> &[f32] {
        &self.vectors
    }

    pub(crate) fn get_dimension(&self) -> usize {
        self.vectors.len() / self.rows.len()
    }

    /// Yields each row's position in its file, id and vector.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u32, RowIdRef<'_>, &[f32])> {
        let vectors = self.vectors.chunks_exact(self.get_dimension());
        let rows = self.get_rows().zip(vectors).enumerate();
        rows.map(|(index, (row, vector))| (row, self.ids.get(index), vector))
    }
}
