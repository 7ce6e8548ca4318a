//! The rows of a segment that its centroid, cells and radii describe worst.
//!
//! A mean and a radius hide one unusual row among many usual ones. So a search scores these rows one by
//! one in each cluster that it opens. They are derived from the scan section whenever it is opened, and are
//! not stored. See journal/bugs/recall/rare-dimension-queries-lose-recall.md.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use vlake_core::Metric;
use vlake_vector::{BLOCK_ROW_COUNT, ScanJob, select_largest, visit_bits};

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

/// A block is a whole number of these, and the positions of its rows are one.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; POSITIONS_SIZE_BYTES]);

/// A copy of the rows' scan codes, followed by the position of each row of these blocks.
#[derive(Clone, Default)]
pub(crate) struct ExtremeRows(Arc<[CacheLine]>);

impl ExtremeRows {
    /// An upper bound, which follows from the blocks that the segment's scan section has at least.
    pub fn estimate_size_bytes(info: &SegmentInfo) -> u64 {
        let block_count = u64::from(info.row_count).div_ceil(BLOCK_ROW_COUNT as u64) + 1;
        let block_size_bytes = info.scan.end.saturating_sub(info.scan.start) / block_count;
        count_blocks(info.row_count) as u64 * (block_size_bytes + POSITIONS_SIZE_BYTES as u64)
    }

    /// Half are the rows with the highest scores for a query at the table's center. Those are high for every query
    /// that is unrelated to the cluster. The others are the rows that are farthest from the cluster's centroid, which
    /// can exceed its score in any direction.
    pub fn select(model: &Model, section: &ScanSection) -> Self {
        let codec = model.transform.get_scan_codec();
        let (share, capacity) =
            (get_centroid_share(codec), count_blocks(section.row_count) * BLOCK_ROW_COUNT);
        if capacity == 0 {
            return Self::default();
        }
        let (mut distances, mut center_scores, mut sources) = (Vec::new(), Vec::new(), Vec::new());
        let [cell_scores, row_scores] = score_center(model, section);
        for (cell, cell_score) in cell_scores[..section.get_radii().len()].iter().enumerate() {
            let cell_factor =
                share * codec.get_factors(section.get_centroid_blocks(), cell)[0].widen();
            let ((start, block), (end, _)) = (section.get_start(cell), section.get_start(cell + 1));
            for (row, slot) in (start..end).zip(block * BLOCK_ROW_COUNT..) {
                let factor = codec.get_factors(section.get_row_blocks(), slot)[0].widen();
                // `max` replaces a NaN.
                let distance = (cell_factor * cell_factor + factor * factor).max(0.0);
                let center_score = (share * cell_score + row_scores[slot]).max(f32::MIN);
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
        visit_bits(select_largest(&center_scores, capacity / 2), |index| selected.push(index));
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
        Self(bytes.as_chunks().0.iter().copied().map(CacheLine).collect())
    }

    /// The bound of a padding code is minus infinity.
    #[inline]
    pub fn get_blocks(&self, block_size_bytes: usize) -> &[u8] {
        let bytes: &[u8] = bytemuck::cast_slice(&self.0);
        let block_count = bytes.len() as u32 / (block_size_bytes + POSITIONS_SIZE_BYTES) as u32;
        &bytes[..block_count as usize * block_size_bytes]
    }

    /// Returns the cell of the code at `index` of the blocks, and its row in the segment.
    #[inline]
    pub fn locate_row(&self, index: usize, block_size_bytes: usize) -> (usize, usize) {
        let bytes: &[u8] = bytemuck::cast_slice(&self.0);
        let positions = bytes[self.get_blocks(block_size_bytes).len()..].as_chunks().0;
        let position = u32::from_le_bytes(positions[index]) as usize;
        (position & 0xffff, position >> 16)
    }
}

/// What the code of each cell, and that of each row with its padding, adds to the score of a query at the table's
/// center. Under dot that query is the center's direction, and otherwise the origin of the point space.
fn score_center(model: &Model, section: &ScanSection) -> [Vec<f32>; 2] {
    let (space, codec) = (&model.transform.scan_space, model.transform.get_scan_codec());
    let mut coordinates = match model.transform.metric {
        Metric::Dot => space.project(&model.transform.apply_to_center()),
        Metric::Cosine | Metric::L2 => vec![0.0; codec.get_dimension()],
    };
    let score_blocks = |coordinates: &[f32], blocks: &[u8]| {
        let mut scores = vec![[0.0; BLOCK_ROW_COUNT]; blocks.len() / codec.get_block_size_bytes()];
        codec
            .create_tables(coordinates)
            .score_rows(&ScanJob { blocks, ..ScanJob::default() }, &mut scores);
        scores.into_flattened()
    };
    space.convert_to_query(&mut coordinates);
    let cell_scores = score_blocks(&coordinates, section.get_centroid_blocks());
    space.rotate_to_row_axes(&mut coordinates);
    [cell_scores, score_blocks(&coordinates, section.get_row_blocks())]
}
