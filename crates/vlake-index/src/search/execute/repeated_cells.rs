//! Copies of one row fill any number of cells, each with the same code and radius. A search whose last results are such
//! copies needs only the first of them in each segment. Any other search that meets such cells starts again with all.

use super::open::OpenedSegment;
use crate::search::query::Query;
use crate::search::round::{MIN_REPEATED_ROW_COUNT, Round, WorkCounts};

/// The first cell of a smaller segment is too large a share of it: a round would reach more copies, not fewer.
const MIN_SEGMENT_CELL_COUNT: usize = 16;

impl Query<'_> {
    /// Gives a priority of minus infinity to each cell that repeats the one before it.
    #[inline(always)]
    pub(super) fn skip_repeated_cells(
        &self,
        round: &Round,
        &OpenedSegment { probe, scan, .. }: &OpenedSegment<'_>,
        (scores, priorities): (&[f32], &mut [f32]),
        work: &mut WorkCounts,
    ) {
        // Only a cluster that has outgrown its training has such a segment.
        // The end of the last cell is in the prefetched head, and `scan.row_count` is not.
        let radii = scan.get_radii();
        let is_full = scan.get_start(radii.len()).0 >= self.max_segment_row_count;
        if !round.skips_repeated_cells || !is_full && scan.ordinal == 0 {
            return;
        }
        if radii.len() < MIN_SEGMENT_CELL_COUNT {
            return;
        }
        for cell in 1..radii.len() {
            let row_count = scan.get_start(cell).0 - scan.get_start(cell - 1).0;
            if (scores[cell], radii[cell].widen()) == (scores[cell - 1], radii[cell - 1].widen())
                && row_count >= MIN_REPEATED_ROW_COUNT
            {
                priorities[cell] = f32::NEG_INFINITY;
                work.repeated_cell_count += u64::from(probe.is_new);
            }
        }
    }
}
