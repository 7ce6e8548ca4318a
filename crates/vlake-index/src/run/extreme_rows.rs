//! The rows of a segment that its centroid, cells and radii describe worst.
//!
//! A mean and a radius hide one unusual row among many usual ones. So a search scores these rows one by
//! one in each cluster that it opens. They are derived from the scan section whenever it is opened, and are
//! not stored. See journal/bug-rare-dimension-queries-lose-recall.md.

use std::sync::Arc;

use vlake_core::Metric;
use vlake_vector::{BLOCK_ROW_COUNT, Bf16, select_largest, visit_bits};

use super::{ScanSection, get_centroid_share};
use crate::{Model, SegmentInfo};

/// A segment has one block of extreme rows for each this many rows, rounded up.
const SEGMENT_ROWS_PER_BLOCK: usize = 1024;

/// A smaller segment has none, because a block would be a large share of its memory.
const MIN_SEGMENT_ROW_COUNT: usize = 256;

fn count_blocks(row_count: u32) -> usize {
    let row_count = row_count as usize;
    if row_count < MIN_SEGMENT_ROW_COUNT { 0 } else { row_count.div_ceil(SEGMENT_ROWS_PER_BLOCK) }
}

/// The index of a row's cell, and that of the row in its segment, as little-endian `u16`.
type Position = [u8; 4];
/// For one block.
const POSITIONS_SIZE_BYTES: usize = BLOCK_ROW_COUNT * size_of::<Position>();

/// A copy of the rows' scan codes, followed by the position of each row of these blocks.
#[derive(Clone, Default)]
pub(crate) struct ExtremeRows(Arc<[u8]>);

impl ExtremeRows {
    /// An upper bound, which follows from the blocks that the segment's scan section has at least.
    pub fn estimate_size_bytes(info: &SegmentInfo) -> u64 {
        let block_count = u64::from(info.row_count).div_ceil(BLOCK_ROW_COUNT as u64) + 1;
        let block_size_bytes = info.scan.end.saturating_sub(info.scan.start) / block_count;
        count_blocks(info.row_count) as u64 * (block_size_bytes + POSITIONS_SIZE_BYTES as u64)
    }

    /// Selects the rows that are farthest from the cluster's centroid, which can exceed its score in any
    /// direction. Except under dot, half are instead those nearest to the table's center, whose scores are
    /// high for every query that is unrelated to the cluster.
    pub fn select(model: &Model, section: &ScanSection) -> Self {
        let codec = model.transform.get_scan_codec();
        let (share, capacity) =
            (get_centroid_share(codec), count_blocks(section.row_count) * BLOCK_ROW_COUNT);
        if capacity == 0 {
            return Self::default();
        }
        let (mut distances, mut center_scores, mut sources) = (Vec::new(), Vec::new(), Vec::new());
        for cell in 0..section.get_radii().len() {
            let [cell_factor, cell_offset] =
                codec.get_factors(section.get_centroid_blocks(), cell).map(|it| share * it.widen());
            let ((start, block), (end, _)) = (section.get_start(cell), section.get_start(cell + 1));
            for (row, slot) in (start..end).zip(block * BLOCK_ROW_COUNT..) {
                let [factor, offset] =
                    codec.get_factors(section.get_row_blocks(), slot).map(Bf16::widen);
                // `max` replaces a NaN.
                let distance = (cell_factor * cell_factor + factor * factor).max(0.0);
                let center_score = (cell_offset + offset).max(f32::MIN);
                // Copies are adjacent, and one stands for all.
                if (distances.last(), center_scores.last())
                    != (Some(&distance), Some(&center_score))
                {
                    distances.push(distance);
                    center_scores.push(center_score);
                    sources.push((cell, row, slot));
                }
            }
        }
        // Copies of one row can fill any number of segments, and a search needs only a few of them.
        if sources.len() == 1 && section.ordinal > 0 {
            return Self::default();
        }
        let mut selected = Vec::with_capacity(capacity);
        if model.transform.metric != Metric::Dot {
            visit_bits(select_largest(&center_scores, capacity / 2), |index| selected.push(index));
        }
        selected.iter().for_each(|&index| distances[index] = f32::NEG_INFINITY);
        let far_count = capacity.min(sources.len()) - selected.len();
        visit_bits(select_largest(&distances, far_count), |index| selected.push(index));

        let (mut bytes, mut positions) = (Vec::new(), Vec::<Position>::new());
        for (cell, row, slot) in selected.into_iter().map(|index| sources[index]) {
            codec.copy_row(&mut bytes, positions.len(), section.get_row_blocks(), slot);
            positions.push((cell as u32 | (row as u32) << 16).to_le_bytes());
        }
        positions.resize(positions.len().next_multiple_of(BLOCK_ROW_COUNT), Position::default());
        bytes.extend(positions.as_flattened());
        Self(bytes.into())
    }

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Each block, with the cell and the row of each of its codes. The bound of a padding code is minus
    /// infinity.
    #[inline]
    pub fn list_blocks(
        &self,
        block_size_bytes: usize,
    ) -> impl Iterator<Item = (&[u8], [(usize, usize); BLOCK_ROW_COUNT])> {
        let block_count = self.0.len() / (block_size_bytes + POSITIONS_SIZE_BYTES);
        let (blocks, positions) = self.0.split_at(block_count * block_size_bytes);
        let decode = |[a, b, c, d]: Position| {
            (u16::from_le_bytes([a, b]).into(), u16::from_le_bytes([c, d]).into())
        };
        let positions = positions.as_chunks().0.as_chunks::<BLOCK_ROW_COUNT>().0.iter();
        blocks.chunks_exact(block_size_bytes).zip(positions.map(move |it| it.map(decode)))
    }
}
