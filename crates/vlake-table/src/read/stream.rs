//! Sequential reads of ids and vectors, with the I/O apart from the CPU work.
//!
//! A stream fetches a *window* of rows at a time, and hands it out in batches that share it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::future;
use vlake_core::{Priority, Result, RowIdRef};
use vlake_filter::AttributeBatch;

use super::attributes::{AttributeFile, AttributeWindow};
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
    attribute_size_bytes: usize,
    /// With the priority of decoding its footer.
    attributes: Option<(Arc<AttributeFile>, Priority)>,
}

struct Window {
    file: Arc<OpenFile>,
    ids: ColumnWindow,
    vectors: ColumnWindow,
    attributes: Option<AttributeWindow>,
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
    pub(crate) attributes: AttributeBatch,
}

impl RowStream {
    pub(crate) fn new(
        file: Arc<OpenFile>,
        rows: Range<u32>,
        batch_size_bytes: usize,
        attributes: Option<(Arc<AttributeFile>, Priority)>,
    ) -> Result<Self> {
        file.check_rows(&rows)?;
        let row_size_bytes = file.layout.vectors.values_per_row as usize * size_of::<f32>() + 8;
        let batch_row_count = (batch_size_bytes / row_size_bytes).min(rows.len()).max(1);
        let id_size_bytes = file.layout.estimate_id_size_bytes(&rows);
        let sizes = attributes.as_ref().map(|(file, _)| file.measure_columns()).unwrap_or_default();
        let attribute_size_bytes = sizes.estimate_value_bytes(&rows);
        let estimate = |rows: &Range<u32>| {
            file.layout.estimate_memory_bytes(rows) + sizes.estimate_memory_bytes(rows)
        };
        let window_rows = plan_windows(&file.layout, rows, estimate);
        let window_sizes = window_rows.iter().map(estimate);
        let alignment_bytes = (4 * file.layout.blocks.max_size_bytes).min(file.size_bytes) as usize;
        let memory_bytes = window_sizes.sum::<usize>()
            + (window_rows.len() * alignment_bytes).max(file.get_buffer_size_bytes());
        Ok(Self {
            file,
            window_rows,
            window: None,
            page_cache: PageCache::new(),
            batch_row_count: batch_row_count as u32,
            memory_bytes,
            id_size_bytes,
            attribute_size_bytes,
            attributes,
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

    /// The size of the attribute values of all rows of the stream, in any of their encodings.
    pub fn estimate_attribute_size_bytes(&self) -> usize {
        self.attribute_size_bytes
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
        let fetch_attributes = async {
            let Some((file, priority)) = &self.attributes else { return Ok(None) };
            Box::pin(file.fetch_window(rows, self.batch_row_count, *priority)).await.map(Some)
        };
        let (fetched, attributes) =
            future::try_join(plan.fetch_ranges(&self.file), fetch_attributes).await?;
        let mut fetched = fetched.into_iter();
        let [ids, vectors] = columns.map(|(column, rows)| {
            ColumnWindow::assemble(column, rows, &plan, &mut fetched, &mut self.page_cache)
        });
        Ok(Window { file: self.file.clone(), ids, vectors, attributes })
    }
}

/// Splits `rows` into the longest ranges that fit the window size, or the pages of their first row.
fn plan_windows(
    layout: &FileLayout,
    mut rows: Range<u32>,
    estimate_memory: impl Fn(&Range<u32>) -> usize,
) -> VecDeque<Range<u32>> {
    let vectors = &layout.vectors;
    let is_plain = vectors.is_plain(&rows);
    let target_bytes = if is_plain { WINDOW_SIZE_BYTES } else { PAGES_WINDOW_MEMORY_BYTES };
    // No stored value is smaller than a float16.
    let max_row_count = (target_bytes as u64 / 2 / vectors.values_per_row) as u32;
    let mut windows = VecDeque::new();
    while !rows.is_empty() {
        let estimate = |end| estimate_memory(&(rows.start..end));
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
        let Window { file, ids: id_window, vectors: vector_window, attributes } = &*self.window;
        let add_context = |error| file.add_context(error);
        let ids = id_window.read_ids(&file.layout, &self.rows).map_err(add_context)?;
        let vectors = vector_window.read_vectors(&file.layout, &self.rows).map_err(add_context)?;
        let attributes = match attributes {
            Some(window) => window.decode_batch(self.rows.start).map_err(add_context)?,
            None => AttributeBatch::new(self.rows.len(), Vec::new()),
        };
        Ok(VectorBatch { rows: self.rows.clone(), ids, vectors, attributes })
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

    /// Those of [`super::Reader::with_attributes`]. Its row 0 is the first row of the batch.
    pub fn get_attributes(&self) -> &AttributeBatch {
        &self.attributes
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
