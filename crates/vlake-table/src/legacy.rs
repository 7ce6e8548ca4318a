//! Reads the file layouts of format version 1, which release 0.1.0 wrote.

use std::ops::Range;

use serde::Deserialize;

use crate::attributes::{AttributeSizes, ColumnSizes};
use crate::blocks::BlockChecksums;
use crate::layout::{self, Extent, MappedPage};
use crate::page::{ColumnType, MaxLevels, ValueType};

#[derive(Deserialize)]
pub(crate) struct FileLayout {
    block_size_bytes: u64,
    checksums: Vec<[u8; 4]>,
    footer: Range<u64>,
    ids: ColumnLayout,
    vectors: ColumnLayout,
    /// The offset of the first data page, and each page's size and row count.
    page_maps: Vec<(u64, Vec<(u32, u32)>)>,
}

#[derive(Deserialize)]
struct ColumnLayout(ValueType, MaxLevels, u64, Vec<Extent>);

pub(crate) fn upgrade_layout(layout: FileLayout) -> layout::FileLayout {
    let upgrade_column = |ColumnLayout(value_type, levels, values_per_row, extents)| {
        let column_type = ColumnType { value_type, levels, has_nulls: false };
        layout::ColumnLayout { column_type, values_per_row, extents, shifts: Vec::new() }
    };
    let upgrade_page =
        |(size_bytes, row_count)| MappedPage { size_bytes, row_count, is_continuation: false };
    let upgrade_map = |(offset, pages): (u64, Vec<_>)| layout::PageMap {
        offset,
        dictionary_page_end: pages.len(),
        pages: pages.into_iter().map(upgrade_page).collect(),
    };
    let FileLayout { block_size_bytes: max_size_bytes, checksums, .. } = layout;
    // The sizes of the other columns were not recorded, so these are typical ones.
    let page_memory_bytes = (4 << 20).min(4 * layout.footer.start as usize);
    layout::FileLayout {
        attribute_sizes: AttributeSizes {
            unlisted: ColumnSizes::new(512, page_memory_bytes),
            listed: Vec::new(),
        },
        blocks: BlockChecksums { max_size_bytes, cuts: Vec::new(), checksums },
        footer: layout.footer,
        ids: upgrade_column(layout.ids),
        vectors: upgrade_column(layout.vectors),
        page_maps: layout.page_maps.into_iter().map(upgrade_map).collect(),
        positions: Default::default(),
        lake_file: None,
    }
}
