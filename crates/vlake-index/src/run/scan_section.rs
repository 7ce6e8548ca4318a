//! The scan section of a segment, which a node keeps in RAM.
//!
//! ```text
//! | blocks of the cells' centroids | radii | starts | zeros | blocks of each cell | zeros | cell count |
//! ```

use std::ops::Range;

use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_vector::{BLOCK_ROW_COUNT, Bf16};

use super::{MAX_CELL_ROW_COUNT, seal_section};
use crate::{Model, SegmentInfo};

const FORMAT: Format = Format { name: "scan section", magic: *b"VLSC", version: 1 };

/// A cell's first row in the refine section and its first block, as two `u16`.
type CellStart = [u8; 4];

/// What a segment's builder knows about a cell besides its codes.
pub(super) struct Cell {
    /// The root mean square distance of the rows from their mean.
    pub radius: f32,
    pub row_count: usize,
}

/// Verified bytes, not copied. Fastest when they start on a 64-byte boundary.
#[derive(Clone)]
#[repr(align(64))]
pub struct ScanSection {
    bytes: Bytes,
    radii_start: u32,
    blocks_start: u32,
    cell_count: u32,
    pub(crate) row_count: u32,
    pub(crate) ordinal: u32,
}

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
        let payload = FORMAT.open(&bytes)?;
        let create_error =
            || Error::corrupt(format!("scan section does not match cluster {}", info.cluster));
        let cell_count = u32::from_le_bytes(*payload.last_chunk().ok_or_else(create_error)?);
        let radii_start = (cell_count as usize).div_ceil(BLOCK_ROW_COUNT) * block_size;
        let table_size = (size_of::<Bf16>() + size_of::<CellStart>()) * cell_count as usize;
        let blocks_start = (radii_start + table_size + size_of::<CellStart>()).next_multiple_of(64);
        let max_block_count =
            payload.len().checked_sub(blocks_start).ok_or_else(create_error)? / block_size;
        let section = Self {
            bytes,
            radii_start: radii_start as u32,
            blocks_start: blocks_start as u32,
            cell_count,
            row_count: info.row_count,
            ordinal: info.ordinal,
        };
        section.is_tiled(max_block_count).then_some(section).ok_or_else(create_error)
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

    /// One for each cell, then the end of the last.
    #[inline]
    pub(crate) fn get_starts(&self) -> &[CellStart] {
        let start = self.radii_start as usize + self.cell_count as usize * size_of::<Bf16>();
        &self.bytes[start..].as_chunks().0[..=self.cell_count as usize]
    }

    /// The cell's rows in the refine section, and its blocks.
    #[inline]
    pub(crate) fn get_cell(&self, index: usize, block_size_bytes: usize) -> (Range<u32>, &[u8]) {
        let (first_row, first_block) = self.get_start(index);
        let (row_end, block_end) = self.get_start(index + 1);
        let blocks = &self.bytes[self.blocks_start as usize..];
        let blocks = &blocks[first_block * block_size_bytes..block_end * block_size_bytes];
        (first_row as u32..row_end as u32, blocks)
    }

    #[inline]
    fn get_start(&self, index: usize) -> (usize, usize) {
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
