//! The scan section of a segment, which a node keeps in RAM.
//!
//! ```text
//! | blocks of all cells | 8-bit offset of each cell | cell table | zeros | blocks size, cell count: u32 |
//! ```

use std::mem::size_of;

use bytemuck::{Pod, Zeroable, cast_slice};
use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_vector::{BLOCK_ROW_COUNT, ScanCodec};

use super::{MAX_CELL_ROW_COUNT, seal_section};
use crate::{Model, SegmentInfo};

const FORMAT: Format = Format { name: "scan section", magic: *b"VLSC", version: 1 };

/// One row of the cell table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Cell {
    /// The scale of the 8-bit offset from the cluster's centroid.
    pub scale: f32,
    /// The part of the centroid's score that does not depend on the query.
    pub bias: f32,
    /// The root mean square distance of the rows from the centroid.
    pub radius: f32,
    /// The position in the refine section.
    pub first_row: u16,
    pub row_count: u16,
    pub first_block: u16,
}

/// Verified bytes, not copied. Fastest when they start on a 64-byte boundary.
#[derive(Clone)]
pub struct ScanSection {
    bytes: Bytes,
    offsets_start: u32,
    table_start: u32,
    cell_count: u32,
    pub(crate) row_count: u32,
    pub(crate) ordinal: u32,
}

impl ScanSection {
    pub(super) fn encode(mut blocks: Vec<u8>, cell_offsets: &[i8], cells: &[Cell]) -> Bytes {
        blocks.extend_from_slice(cast_slice(cell_offsets));
        blocks.extend_from_slice(cast_slice(cells));
        let footer =
            [(blocks.len() - size_of_val(cells) - cell_offsets.len()) as u32, cells.len() as u32];
        seal_section(&FORMAT, blocks, cast_slice(&footer))
    }

    pub fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        let codec = model.transform.get_scan_codec();
        let payload = FORMAT.open(&bytes)?;
        let create_error =
            || Error::corrupt(format!("scan section does not match cluster {}", info.cluster));
        let footer = payload.last_chunk::<8>().ok_or_else(create_error)?;
        let [offsets_start, cell_count] = bytemuck::cast::<_, [u32; 2]>(*footer);
        let table_start = offsets_start as usize + cell_count as usize * codec.get_dimension();
        if table_start + cell_count as usize * size_of::<Cell>() > payload.len() {
            return Err(create_error());
        }
        let (table_start, row_count, ordinal) = (table_start as u32, info.row_count, info.ordinal);
        let section = Self { bytes, offsets_start, table_start, cell_count, row_count, ordinal };
        section.is_tiled(codec).then_some(section).ok_or_else(create_error)
    }

    #[inline]
    pub(crate) fn get_cells(&self) -> &[Cell] {
        cast_slice(
            &self.bytes[self.table_start as usize..]
                [..self.cell_count as usize * size_of::<Cell>()],
        )
    }

    #[inline]
    pub(crate) fn get_cell_offsets(&self) -> &[i8] {
        cast_slice(&self.bytes[self.offsets_start as usize..self.table_start as usize])
    }

    /// The bytes that scoring the cells reads.
    #[inline]
    pub(crate) fn get_cell_bytes(&self) -> &[u8] {
        &self.bytes[self.offsets_start as usize..]
    }

    #[inline]
    pub(crate) fn get_blocks(&self, cell: &Cell, block_size_bytes: usize) -> &[u8] {
        let block_count = usize::from(cell.row_count).div_ceil(BLOCK_ROW_COUNT);
        &self.bytes[usize::from(cell.first_block) * block_size_bytes..]
            [..block_count * block_size_bytes]
    }

    /// Whether the cells cover the rows and the blocks exactly.
    fn is_tiled(&self, codec: ScanCodec) -> bool {
        let ends = self.get_cells().iter().try_fold((0, 0), |(row, block), cell| {
            let row_count = usize::from(cell.row_count);
            let is_adjacent =
                (usize::from(cell.first_row), usize::from(cell.first_block)) == (row, block);
            (is_adjacent && row_count <= MAX_CELL_ROW_COUNT)
                .then(|| (row + row_count, block + row_count.div_ceil(BLOCK_ROW_COUNT)))
        });
        ends.is_some_and(|(row_count, block_count)| {
            row_count == self.row_count as usize
                && block_count * codec.get_block_size_bytes() == self.offsets_start as usize
        })
    }
}
