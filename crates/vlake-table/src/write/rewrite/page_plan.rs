//! Bounds the memory of a copy's input. The splitter holds one decompressed page and the dictionary of
//! every column at once, which can be hundreds of times the size of the file.

use std::collections::BTreeMap;
use std::ops::Range;

use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use vlake_core::Result;

use super::stored_file::StoredFile;
use crate::inspect::get_chunk_range;
use crate::page::{PageHeader, PageKind};
use crate::write::leaf_buffer::RECODED_PAGE_SIZE_BYTES;

/// A page header is longer only if its statistics have long values.
const USUAL_HEADER_SIZE_BYTES: u64 = 256;

#[derive(Default)]
pub(super) struct PagePlan {
    /// By row group and column, the chunks that take less memory when they are compressed again in small
    /// pages, each with the memory that it takes otherwise.
    pub recoded_chunks: BTreeMap<(usize, usize), usize>,
    /// Of the row group that needs the most. 0 if none exceeds `allowance_bytes`.
    pub memory_bytes: usize,
}

impl PagePlan {
    /// Reads the page headers of the row groups whose decompressed size exceeds `allowance_bytes`.
    pub fn read(
        file: &StoredFile,
        metadata: &ParquetMetaData,
        allowance_bytes: usize,
    ) -> Result<Self> {
        let mut plan = Self::default();
        for (group_index, row_group) in metadata.row_groups().iter().enumerate() {
            let chunks = row_group.columns();
            let sizes = chunks.iter().map(|chunk| chunk.uncompressed_size() as usize);
            if row_group.num_rows() == 0 || sizes.fold(0, usize::saturating_add) <= allowance_bytes
            {
                continue;
            }
            let page_sizes: Vec<usize> = chunks
                .iter()
                .map(|chunk| measure_open_pages(file, chunk))
                .collect::<Result<_>>()?;
            let mut held_bytes: usize = page_sizes.iter().sum();
            if held_bytes <= allowance_bytes {
                continue;
            }
            // The chunks are recoded one at a time.
            let mut transient_bytes = 0;
            for (column_index, (chunk, page_bytes)) in chunks.iter().zip(page_sizes).enumerate() {
                let recoded_bytes = chunk.compressed_size() as usize + RECODED_PAGE_SIZE_BYTES;
                if recoded_bytes < page_bytes / 2 {
                    plan.recoded_chunks.insert((group_index, column_index), page_bytes);
                    held_bytes -= page_bytes - recoded_bytes;
                    transient_bytes = page_bytes.max(transient_bytes);
                }
            }
            plan.memory_bytes = plan.memory_bytes.max(held_bytes + transient_bytes);
        }
        Ok(plan)
    }
}

/// The decompressed size of the dictionary and of the largest data page of `chunk`.
fn measure_open_pages(file: &StoredFile, chunk: &ColumnChunkMetaData) -> Result<usize> {
    let Range { start: mut offset, end } = get_chunk_range(chunk);
    let (mut dictionary_bytes, mut data_bytes) = (0, 0);
    while offset < end {
        let header = read_page_header(file, offset..end)?;
        match header.kind {
            PageKind::Dictionary => dictionary_bytes += header.decompressed_size_bytes,
            _ => data_bytes = header.decompressed_size_bytes.max(data_bytes),
        }
        offset += header.stored_size_bytes as u64;
    }
    Ok(dictionary_bytes + data_bytes)
}

fn read_page_header(file: &StoredFile, range: Range<u64>) -> Result<PageHeader> {
    let mut size_bytes = USUAL_HEADER_SIZE_BYTES;
    loop {
        let end = range.end.min(range.start + size_bytes);
        match PageHeader::parse(&file.read_range(range.start..end)?) {
            Err(_) if end < range.end => size_bytes *= 8,
            header => return header,
        }
    }
}
