//! The scan section of a segment, which a node keeps in RAM.
//!
//! ```text
//! | blocks of the cells' centroids | radii | starts | zeros | blocks of each cell | zeros | cell count |
//! ```
//!
//! The *head* is all that precedes the blocks of the cells, about 4% of the section. A node with too
//! little memory keeps only that, and reads the cells that a search selects.

use std::ops::Range;

use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_vector::{BLOCK_ROW_COUNT, Bf16};

use super::extreme_rows::ExtremeRows;
use super::segment::MAX_BUILT_CELL_ROW_COUNT;
use super::{AttributeTable, MAX_CELL_ROW_COUNT, seal_section};
use crate::{Model, SegmentInfo};

const FORMAT: Format = Format { name: "scan section", magic: *b"VLSC", version: 2 };

/// A cell's first row in the refine section and its first block, as two `u16`.
pub(crate) type CellStart = [u8; 4];

/// Where the rows and the blocks of a cell are in its segment.
#[derive(Clone, Copy)]
pub(crate) struct CellExtent([CellStart; 2]);

impl CellExtent {
    /// Of the cell at `index`. `starts` are those of [`ScanSection::get_starts`].
    #[inline]
    pub fn new(starts: &[CellStart], index: usize) -> Self {
        Self(*starts[index..].first_chunk().expect("each cell has an end"))
    }

    /// In the refine section.
    #[inline]
    pub fn get_rows(self) -> Range<u32> {
        let locate = |[low, high, ..]: CellStart| u32::from(u16::from_le_bytes([low, high]));
        locate(self.0[0])..locate(self.0[1])
    }

    /// In [`ScanSection::get_row_blocks`].
    #[inline]
    pub fn get_block_bytes(self, block_size_bytes: usize) -> Range<usize> {
        let locate = |[.., low, high]: CellStart| usize::from(u16::from_le_bytes([low, high]));
        locate(self.0[0]) * block_size_bytes..locate(self.0[1]) * block_size_bytes
    }
}

/// What a segment's builder knows about a cell besides its codes.
pub(super) struct Cell {
    /// The root mean square distance of the rows from their mean.
    pub radius: f32,
    pub row_count: usize,
}

/// Verified bytes, not copied. Fastest when they start on a 64-byte boundary.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct ScanSection {
    bytes: Bytes,
    pub(crate) extreme_rows: ExtremeRows,
    radii_start: u32,
    blocks_start: u32,
    cell_count: u32,
    pub(crate) ordinal: u32,
    pub(crate) row_count: u32,
    pub(crate) attribute_table: AttributeTable,
}

// A search prefetches one cache line, which has all fields that it reads to open and scan the section.
const _: () = assert!(std::mem::offset_of!(ScanSection, row_count) <= 64);

impl ScanSection {
    pub(super) fn encode(centroid_blocks: Vec<u8>, cells: &[Cell], blocks: &[u8]) -> Bytes {
        let mut payload = centroid_blocks;
        payload.extend(cells.iter().flat_map(|cell| Bf16::round(cell.radius).0));
        let (mut row, mut block) = (0, 0);
        for row_count in cells.iter().map(|cell| cell.row_count).chain([0]) {
            payload.extend([row, block].map(|start| (start as u16).to_le_bytes()).as_flattened());
            (row, block) = (row + row_count, block + row_count.div_ceil(BLOCK_ROW_COUNT));
        }
        payload.resize(payload.len().next_multiple_of(64), 0);
        payload.reserve_exact(blocks.len() + 64);
        payload.extend_from_slice(blocks);
        seal_section(&FORMAT, payload, &(cells.len() as u32).to_le_bytes())
    }

    pub fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        let block_size = model.transform.get_scan_codec().get_block_size_bytes();
        let payload = FORMAT.open_any_version(&bytes)?.1;
        let create_error =
            || Error::corrupt(format!("scan section does not match cluster {}", info.cluster));
        let cell_count = u32::from_le_bytes(*payload.last_chunk().ok_or_else(create_error)?);
        let (radii_start, blocks_start) = locate_parts(cell_count as usize, block_size);
        let max_block_count =
            payload.len().checked_sub(blocks_start).ok_or_else(create_error)? / block_size;
        let section = Self {
            bytes,
            radii_start: radii_start as u32,
            blocks_start: blocks_start as u32,
            cell_count,
            row_count: info.row_count,
            ordinal: info.ordinal,
            attribute_table: info.attribute_table,
            extreme_rows: ExtremeRows::default(),
        };
        if !section.is_tiled(max_block_count) {
            return Err(create_error());
        }
        Ok(Self { extreme_rows: ExtremeRows::select(model, &section), ..section })
    }

    /// An upper bound on the memory of an opened section.
    pub fn estimate_size_bytes(info: &SegmentInfo) -> u64 {
        info.scan.end.saturating_sub(info.scan.start) + ExtremeRows::estimate_size_bytes(info)
    }

    /// A copy without the blocks of the cells, which a scan then gets from a [`crate::SegmentReader`].
    pub fn copy_head(&self) -> Self {
        let bytes = Bytes::copy_from_slice(self.get_head());
        Self { bytes, extreme_rows: self.extreme_rows.clone(), ..*self }
    }

    /// An upper bound on the size of [`Self::copy_head`].
    pub fn estimate_head_size_bytes(model: &Model, info: &SegmentInfo) -> u64 {
        let row_count = info.row_count as usize;
        let cell_count =
            row_count.div_ceil(model.options.cell_row_count) + row_count / MAX_BUILT_CELL_ROW_COUNT;
        locate_parts(cell_count, model.transform.get_scan_codec().get_block_size_bytes()).1 as u64
            + ExtremeRows::estimate_size_bytes(info)
    }

    #[inline]
    pub(crate) fn is_head_only(&self) -> bool {
        self.bytes.len() == self.blocks_start as usize
    }

    #[inline]
    pub(crate) fn get_head(&self) -> &[u8] {
        &self.bytes[..self.blocks_start as usize]
    }

    /// The radii and starts of the cells.
    #[inline]
    pub(crate) fn get_cell_table(&self) -> &[u8] {
        &self.get_head()[self.radii_start as usize..]
    }

    /// One scan code for each cell.
    #[inline]
    pub(crate) fn get_centroid_blocks(&self) -> &[u8] {
        &self.bytes[..self.radii_start as usize]
    }

    #[inline]
    pub(crate) fn get_radii(&self) -> &[Bf16] {
        let radii = &self.bytes[self.radii_start as usize..];
        bytemuck::cast_slice(&radii[..self.cell_count as usize * size_of::<Bf16>()])
    }

    /// The radii for each block of centroids. Those of the padding are arbitrary.
    #[inline]
    pub(crate) fn get_padded_radii(&self) -> &[[Bf16; BLOCK_ROW_COUNT]] {
        let block_count = (self.cell_count as usize).div_ceil(BLOCK_ROW_COUNT);
        let radii = &self.bytes[self.radii_start as usize..];
        bytemuck::cast_slice(&radii[..block_count * size_of::<[Bf16; BLOCK_ROW_COUNT]>()])
    }

    /// One for each cell, then the end of the last.
    #[inline]
    pub(crate) fn get_starts(&self) -> &[CellStart] {
        let start = self.radii_start as usize + self.cell_count as usize * size_of::<Bf16>();
        &self.bytes[start..].as_chunks().0[..=self.cell_count as usize]
    }

    /// Starts with the blocks of all cells. It is empty in a head.
    #[inline]
    pub(crate) fn get_row_blocks(&self) -> &[u8] {
        &self.bytes[self.blocks_start as usize..]
    }

    /// The byte range of the blocks of the cell that starts at `first_row`.
    pub(crate) fn find_blocks(&self, first_row: u32, block_size_bytes: usize) -> Range<usize> {
        let starts = &self.get_starts()[1..];
        let index = starts.partition_point(|&[low, high, ..]| {
            u32::from(u16::from_le_bytes([low, high])) <= first_row
        });
        let locate =
            |index| self.blocks_start as usize + self.get_start(index).1 * block_size_bytes;
        locate(index)..locate(index + 1)
    }

    #[inline]
    pub(crate) fn get_start(&self, index: usize) -> (usize, usize) {
        let [a, b, c, d] = self.get_starts()[index];
        (u16::from_le_bytes([a, b]).into(), u16::from_le_bytes([c, d]).into())
    }

    /// Whether the cells cover the rows exactly, with at most `max_block_count` blocks.
    fn is_tiled(&self, max_block_count: usize) -> bool {
        let ends = (1..=self.cell_count as usize).try_fold((0, 0), |(row, block), index| {
            let end = self.get_start(index);
            let row_count = end.0.checked_sub(row).filter(|&count| count <= MAX_CELL_ROW_COUNT)?;
            (end.1 == block + row_count.div_ceil(BLOCK_ROW_COUNT)).then_some(end)
        });
        self.get_start(0) == (0, 0)
            && ends.is_some_and(|(row_count, block_count)| {
                row_count == self.row_count as usize && block_count <= max_block_count
            })
    }
}

/// Replaces a `radius` of the padding by zero. Its bits may be a subnormal number, on which arithmetic is slow.
#[inline(always)]
pub(crate) fn select_padded_radius(radius: Bf16, is_cell: bool) -> Bf16 {
    Bf16((u16::from_le_bytes(radius.0) * u16::from(is_cell)).to_le_bytes())
}

/// The offsets of the radii and of the cells' blocks.
fn locate_parts(cell_count: usize, block_size_bytes: usize) -> (usize, usize) {
    let radii_start = cell_count.div_ceil(BLOCK_ROW_COUNT) * block_size_bytes;
    let table_size = (size_of::<Bf16>() + size_of::<CellStart>()) * cell_count;
    (radii_start, (radii_start + table_size + size_of::<CellStart>()).next_multiple_of(64))
}
