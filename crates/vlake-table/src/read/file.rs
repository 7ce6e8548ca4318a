//! Verified reads of byte ranges of one data file.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use vlake_catalog::{DataFile, PartitionValue};
use vlake_core::{Error, Result};
use vlake_storage::Store;

use crate::errors::add_file_context;
use crate::layout::FileLayout;

const MAX_CONCURRENT_REQUEST_COUNT: usize = 8;

pub(crate) enum Source {
    Store(Arc<dyn Store>),
    /// The first read fetches the whole file, and the others share its content.
    SharedRequest {
        store: Arc<dyn Store>,
        size_bytes: u64,
        content: OnceCell<Bytes>,
    },
    /// The whole file.
    Memory(Bytes),
}

pub(crate) struct OpenFile {
    pub path: Arc<str>,
    pub partition_values: Option<Arc<[(String, PartitionValue)]>>,
    pub size_bytes: u64,
    pub row_count: u32,
    pub layout: FileLayout,
    encoded_layout: Bytes,
    source: Source,
}

/// Fetched blocks of a file. They are verified on first use, which is CPU work.
pub(crate) struct Blocks {
    file: Arc<OpenFile>,
    offset: u64,
    content: Bytes,
    verification: OnceLock<Result<()>>,
}

/// A byte range inside fetched blocks.
#[derive(Clone)]
pub(crate) struct FetchedRange {
    blocks: Arc<Blocks>,
    pub range: Range<u64>,
}

impl Source {
    /// Does not verify the bytes.
    pub async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        match self {
            _ if range.is_empty() => Ok(Bytes::new()),
            Self::Store(store) => store.get_range(path, range).await,
            Self::SharedRequest { store, size_bytes, content } => {
                let content = content.get_or_try_init(|| store.get_range(path, 0..*size_bytes));
                Ok(content.await?.slice(range.start as usize..range.end as usize))
            }
            Self::Memory(content) => Ok(content.slice(range.start as usize..range.end as usize)),
        }
    }
}

impl OpenFile {
    pub fn new(file: &DataFile, source: Source) -> Result<Arc<Self>> {
        let add_path = |error| add_file_context(error, &file.path);
        if matches!(&source, Source::Memory(content) if content.len() as u64 != file.size_bytes) {
            return Err(add_path(Error::corrupt("content does not have the recorded size")));
        }
        let layout = FileLayout::decode(file).map_err(add_path)?;
        let DataFile { size_bytes, row_count, .. } = *file;
        let (path, partition_values) = (file.path.clone(), file.partition_values.clone());
        let encoded_layout = file.layout.clone();
        let file =
            Self { path, partition_values, size_bytes, row_count, layout, encoded_layout, source };
        Ok(Arc::new(file))
    }

    /// A path can be registered again with other content or other partition values. The layout has the
    /// checksums of the content.
    pub fn has_same_values(&self, other: &Self) -> bool {
        self.path == other.path
            && self.partition_values == other.partition_values
            && self.encoded_layout == other.encoded_layout
    }

    /// The memory that the source holds besides the ranges that are read.
    pub fn get_buffer_size_bytes(&self) -> usize {
        if matches!(self.source, Source::SharedRequest { .. }) {
            self.size_bytes as usize
        } else {
            0
        }
    }

    pub fn check_rows(&self, rows: &Range<u32>) -> Result<()> {
        if rows.start > rows.end || rows.end > self.row_count {
            let message = format!("rows {rows:?} are outside its {} rows", self.row_count);
            return Err(self.add_context(Error::internal(message)));
        }
        Ok(())
    }

    pub fn add_context(&self, error: Error) -> Error {
        add_file_context(error, &self.path)
    }

    pub async fn fetch_range(self: &Arc<Self>, range: Range<u64>) -> Result<FetchedRange> {
        let blocks =
            self.clone().fetch_blocks(self.layout.blocks.align_range(&range, self.size_bytes));
        Ok(FetchedRange { blocks: blocks.await?, range })
    }

    /// The footer, with up to `extra_size_bytes` of the pages between the vectors and it.
    pub fn locate_tail(&self, extra_size_bytes: u64) -> Range<u64> {
        let Range { start, end } = self.layout.footer;
        let vector_end = self.layout.vectors.get_end_offset();
        start.saturating_sub(extra_size_bytes).max(vector_end).min(start)..end
    }

    /// The size of the blocks that hold `range`.
    pub fn measure_request(&self, range: &Range<u64>) -> usize {
        let blocks = self.layout.blocks.align_range(range, self.size_bytes);
        blocks.end.saturating_sub(blocks.start) as usize
    }

    /// Fetches `ranges`, which may be in any order. Those within `max_gap_bytes` share a request.
    pub async fn fetch_ranges(
        self: &Arc<Self>,
        ranges: &[Range<u64>],
        max_gap_bytes: u64,
    ) -> Result<Vec<FetchedRange>> {
        let mut requests: Vec<_> = ranges
            .iter()
            .map(|range| self.layout.blocks.align_range(range, self.size_bytes))
            .collect();
        requests.sort_by_key(|request| request.start);
        requests.dedup_by(|next, request| {
            let is_near = next.start <= request.end + max_gap_bytes;
            if is_near {
                request.end = request.end.max(next.end);
            }
            is_near
        });
        let fetches = stream::iter(requests).map(|request| self.clone().fetch_blocks(request));
        let fetched: Vec<_> = fetches.buffered(MAX_CONCURRENT_REQUEST_COUNT).try_collect().await?;
        let locate_range = |range: &Range<u64>| {
            let index = fetched.partition_point(|blocks| blocks.offset <= range.start) - 1;
            FetchedRange { blocks: fetched[index].clone(), range: range.clone() }
        };
        Ok(ranges.iter().map(locate_range).collect())
    }

    async fn fetch_blocks(self: Arc<Self>, range: Range<u64>) -> Result<Arc<Blocks>> {
        if range.start > range.end {
            return Err(self.add_context(Error::corrupt("an offset is past the end of the file")));
        }
        let offset = range.start;
        let content = self.source.read_range(&self.path, range).await?;
        Ok(Arc::new(Blocks { file: self, offset, content, verification: OnceLock::new() }))
    }
}

impl FetchedRange {
    pub fn get_first_block_offset(&self) -> u64 {
        self.blocks.offset
    }

    /// Returns `range` if the blocks that were fetched for this one hold it.
    pub fn find_neighbor(&self, range: &Range<u64>) -> Option<Self> {
        let Blocks { offset, content, .. } = &*self.blocks;
        let is_held = *offset <= range.start && range.end <= offset + content.len() as u64;
        is_held.then(|| Self { blocks: self.blocks.clone(), range: range.clone() })
    }

    pub fn verify(&self) -> Result<Bytes> {
        let blocks = &self.blocks;
        blocks
            .verification
            .get_or_init(|| blocks.file.layout.blocks.verify(blocks.offset, &blocks.content))
            .clone()?;
        if self.range.start > self.range.end {
            return Err(Error::corrupt(format!("byte range {:?} is reversed", self.range)));
        }
        let range = self.range.start - blocks.offset..self.range.end - blocks.offset;
        if range.end > blocks.content.len() as u64 {
            return Err(Error::corrupt("an offset is past the end of the file"));
        }
        Ok(blocks.content.slice(range.start as usize..range.end as usize))
    }
}
