//! Finds the pages that hold given rows of a column.

use std::ops::Range;

use parquet::file::metadata::ParquetMetaData;
use vlake_core::Result;

use super::memory::ChargedVec;
use crate::inspect::get_chunk_range;
use crate::layout::{FileLayout, PageMap};
use crate::page::Codec;

/// Consecutive pages of one leaf, with all entries of some requested rows.
#[derive(Clone)]
pub(super) struct PageSpan {
    pub leaf_index: usize,
    pub codec: Codec,
    pub pages: Range<u64>,
    /// Empty if `pages` has the dictionary or needs none.
    pub dictionary: Range<u64>,
    /// Of the first row that starts in `pages`.
    pub first_position: u32,
    /// Indexes into the requested positions.
    pub indexes: Range<usize>,
}

/// Appends the spans of one leaf to `spans`, in the order of `positions`, which ascend.
pub(super) fn add_spans(
    layout: &FileLayout,
    metadata: &ParquetMetaData,
    leaf_index: usize,
    positions: &[u32],
    spans: &mut ChargedVec<PageSpan>,
) -> Result<()> {
    let find_indexes = |start: u32, count: u32| {
        let find_index = |limit| positions.partition_point(|&position| position < limit);
        find_index(start)..find_index(start.saturating_add(count))
    };
    let mut next_position = 0;
    for row_group in metadata.row_groups() {
        let (first_position, row_count) = (next_position, row_group.num_rows() as u32);
        next_position += row_count;
        let indexes = find_indexes(first_position, row_count);
        if indexes.is_empty() {
            continue;
        }
        let column = row_group.column(leaf_index);
        let (codec, pages) =
            (Codec::from_parquet(column.compression_codec())?, get_chunk_range(column));
        let chunk =
            PageSpan { leaf_index, codec, pages, dictionary: 0..0, first_position, indexes };
        let Some(map) = find_page_map(layout, &chunk.pages) else {
            spans.extend(&[chunk])?;
            continue;
        };
        let (mut offset, mut first_position) = (map.offset, first_position);
        for (page_index, page) in map.pages.iter().enumerate() {
            let indexes = find_indexes(first_position, page.row_count);
            if !indexes.is_empty() {
                let has_last_row =
                    positions[indexes.end - 1] == first_position + page.row_count - 1;
                let rest_bytes =
                    if has_last_row { measure_continuation(map, page_index + 1) } else { 0 };
                let pages = offset..offset + u64::from(page.size_bytes) + rest_bytes;
                let needs_dictionary = page_index < map.dictionary_page_end;
                let dictionary =
                    if needs_dictionary { chunk.pages.start..map.offset } else { 0..0 };
                spans.extend(&[PageSpan {
                    pages,
                    dictionary,
                    first_position,
                    indexes,
                    ..chunk
                }])?;
            }
            offset += u64::from(page.size_bytes);
            first_position += page.row_count;
        }
    }
    Ok(())
}

fn find_page_map<'a>(layout: &'a FileLayout, chunk: &Range<u64>) -> Option<&'a PageMap> {
    let index = layout.page_maps.partition_point(|map| map.offset < chunk.start);
    layout.page_maps.get(index).filter(|map| map.offset < chunk.end)
}

/// The size of the pages from `page_index` on that hold the rest of the row before them.
fn measure_continuation(map: &PageMap, page_index: usize) -> u64 {
    let mut size_bytes = 0;
    for page in map.pages[page_index..].iter().take_while(|page| page.is_continuation) {
        size_bytes += u64::from(page.size_bytes);
        if page.row_count > 0 {
            break;
        }
    }
    size_bytes
}
