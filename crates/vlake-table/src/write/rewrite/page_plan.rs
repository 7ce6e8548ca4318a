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
use crate::write::split::Recoding;

/// A page header is longer only if its statistics have long values.
const USUAL_HEADER_SIZE_BYTES: u64 = 256;
/// Each window reads its recoded chunks again from their start, so the last count bounds the time of a copy.
const WINDOW_COUNTS: [usize; 5] = [2, 4, 8, 16, 32];

#[derive(Default)]
pub(super) struct PagePlan {
    /// By the index of the row group.
    pub recodings: BTreeMap<usize, Recoding>,
    /// Of the row group that needs the most. 0 if none exceeds `allowance_bytes`.
    pub memory_bytes: usize,
}

impl PagePlan {
    /// Reads the page headers of the row groups whose decompressed size exceeds `allowance_bytes`. Only a row group
    /// that needs over `capacity_bytes` gets several windows.
    pub fn read(
        file: &StoredFile,
        metadata: &ParquetMetaData,
        allowance_bytes: usize,
        capacity_bytes: usize,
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
            if page_sizes.iter().sum::<usize>() <= allowance_bytes {
                continue;
            }
            let (mut recoding, mut memory_bytes) = plan_recoding(chunks, &page_sizes, 1);
            // Windows that exceed the capacity too are worth their reads only if they halve the memory.
            let mut max_bytes = capacity_bytes.max(memory_bytes / 2);
            for window_count in WINDOW_COUNTS {
                if memory_bytes <= capacity_bytes {
                    break;
                }
                let candidate = plan_recoding(chunks, &page_sizes, window_count);
                if candidate.1 <= max_bytes {
                    (recoding, memory_bytes) = candidate;
                    max_bytes = capacity_bytes.max(memory_bytes / 4 * 3);
                }
            }
            plan.recodings.insert(group_index, recoding);
            plan.memory_bytes = plan.memory_bytes.max(memory_bytes);
        }
        Ok(plan)
    }
}

/// Selects the chunks whose windows take less memory than their pages, and returns the row group's memory with that.
fn plan_recoding(
    chunks: &[ColumnChunkMetaData],
    page_sizes: &[usize],
    window_count: usize,
) -> (Recoding, usize) {
    let mut max_sizes = BTreeMap::new();
    // The chunks are recoded one at a time.
    let (mut held_bytes, mut transient_bytes) = (0, 0);
    for (column_index, (chunk, &page_bytes)) in chunks.iter().zip(page_sizes).enumerate() {
        let recoded_bytes =
            chunk.compressed_size() as usize / window_count + RECODED_PAGE_SIZE_BYTES;
        if recoded_bytes < page_bytes / 2 {
            max_sizes.insert(column_index, page_bytes);
            held_bytes += recoded_bytes;
            transient_bytes = page_bytes.max(transient_bytes);
        } else {
            held_bytes += page_bytes;
        }
    }
    (Recoding { max_sizes, window_count }, held_bytes + transient_bytes)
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
