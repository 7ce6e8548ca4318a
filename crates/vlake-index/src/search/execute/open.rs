//! Opens a round's clusters: scores their cells, and adds the best to a [`Selection`].
//!
//! This is the only pass over the heads of the segments. It ranks the cells of a segment while those of the next ones
//! are being loaded and scored, so that the memory system stays busy.

use vlake_vector::{
    BLOCK_ROW_COUNT, ScanJob, Scanner, prefetch, prefetch_ends, prefetch_line, vectorize,
};

use super::buffers::{Buffers, borrow_buffers};
use super::cell_priorities::CellBlock;
use super::required_cells::ClusterMargins;
use super::selection::Selection;
use super::{Part, Rows};
use crate::ScanSection;
use crate::search::query::Query;
use crate::search::round::{Probe, Round};

/// The cells of at most this many segments are scored before the best are selected.
const MAX_GROUP_SEGMENT_COUNT: usize = 64;

/// The pages of this many heads are looked up in one burst; see [`Scanner`].
const BURST_SEGMENT_COUNT: usize = 16;

/// A little above the number of cells that a round usually selects in a segment.
const EXPECTED_CELLS_PER_SEGMENT: usize = 8;

pub(super) struct OpenedSegment<'a> {
    pub probe_index: usize,
    pub probe: &'a Probe,
    pub scan: &'a ScanSection,
}

/// Some segments whose cells are scored, ranked and selected together.
pub(super) struct Group<'a> {
    pub segments: &'a [OpenedSegment<'a>],
    /// The first block of each segment's cells among those of the group, then their number.
    pub first_blocks: [u32; MAX_GROUP_SEGMENT_COUNT + 1],
    /// The score of each segment's best cell.
    pub max_scores: [f32; MAX_GROUP_SEGMENT_COUNT],
}

impl Query<'_> {
    /// Adds the cells of the segments among `parts` that exceed the round's minimum priority, and that
    /// no earlier round has scanned.
    pub fn open(&mut self, round: &Round, parts: &[Part<'_>], selection: &mut Selection) {
        self.configure_scan(round.query_scale, round.allows_for_rarity);
        let mut segments = Vec::with_capacity(parts.len());
        for &Part { probe_index, ref rows } in parts {
            if let Rows::Segment { scan, .. } = rows {
                let probe = &round.probes[probe_index];
                segments.push(OpenedSegment { probe_index, probe, scan });
            }
        }
        selection.cells.reserve(EXPECTED_CELLS_PER_SEGMENT * segments.len());
        segments.iter().take(BURST_SEGMENT_COUNT).for_each(|it| prefetch_line(it.scan));
        borrow_buffers(|buffers| {
            for start in (0..segments.len()).step_by(MAX_GROUP_SEGMENT_COUNT) {
                let group = vectorize(
                    #[inline(always)]
                    || self.rank_group(round, &segments[start..], buffers, selection),
                );
                self.list_best_cells(round, &group, buffers);
                self.select_cells(&group, buffers, selection);
            }
        });
    }

    /// Writes the scores and priorities of the cells of the first group of `remaining_segments` to `buffers`.
    #[inline(always)]
    fn rank_group<'a>(
        &self,
        round: &Round,
        remaining_segments: &'a [OpenedSegment<'a>],
        Buffers { hits, rows, cell_scores, priorities, block_segments, .. }: &mut Buffers,
        selection: &mut Selection,
    ) -> Group<'a> {
        let segments = &remaining_segments[..remaining_segments.len().min(MAX_GROUP_SEGMENT_COUNT)];
        let mut group = Group { segments, first_blocks: [0; _], max_scores: [0.0; _] };
        let mut cluster_scores = [0.0; MAX_GROUP_SEGMENT_COUNT];
        let mut margins = [ClusterMargins::default(); MAX_GROUP_SEGMENT_COUNT];
        for (score, segment) in cluster_scores.iter_mut().zip(segments) {
            *score = segment.probe.centroid.score;
        }
        let padded_count = segments.len().next_multiple_of(BLOCK_ROW_COUNT);
        for (margins, &score) in margins.iter_mut().zip(&cluster_scores[..padded_count]) {
            *margins = self.compute_cluster_margins(round, score);
        }

        hits.clear();
        cell_scores.clear();
        let threshold = round.get_threshold();
        let mut cell_scanner = Scanner::new(&self.cell_tables, None, cell_scores);
        let mut row_scanner = Scanner::new(&self.row_tables, threshold, hits);
        let mut pushed_count = 0;
        for (index, (segment, &margins)) in segments.iter().zip(&margins).enumerate() {
            // The scanner scores the blocks of a head only after it has got those of the next few.
            let count_scored_blocks = |scanner: &Scanner<'_>| scanner.get_hits().get_blocks().len();
            while pushed_count == index
                || count_scored_blocks(&cell_scanner) < group.first_blocks[index + 1] as usize
            {
                let Some(OpenedSegment { probe, scan, .. }) = segments.get(pushed_count) else {
                    cell_scanner.finish();
                    break;
                };
                if pushed_count.is_multiple_of(BURST_SEGMENT_COUNT) {
                    prefetch_heads(&remaining_segments[pushed_count..]);
                }
                prefetch(scan.get_cell_table());
                let (blocks, base_score) = (scan.get_centroid_blocks(), probe.centroid.score);
                cell_scanner.push_job(ScanJob { blocks, base_score, ..ScanJob::default() });
                group.first_blocks[pushed_count + 1] =
                    group.first_blocks[pushed_count] + scan.get_padded_radii().len() as u32;
                pushed_count += 1;
            }
            let blocks = group.first_blocks[index] as usize..group.first_blocks[index + 1] as usize;
            if priorities.len() < blocks.end {
                priorities.resize(blocks.end, CellBlock::default());
                block_segments.resize(blocks.end, 0);
            }
            let scores = &cell_scanner.get_hits().get_blocks()[blocks.clone()];
            let cells = (scores, &mut priorities[blocks.clone()], &mut block_segments[blocks]);
            let max_score =
                self.rank_segment(round, (index, segment), margins, cells, &mut selection.result);
            group.max_scores[index] = max_score;
            selection.record_segment(segment.probe_index, segment.scan.ordinal);
            if threshold.is_some() {
                row_scanner
                    .push_job(self.create_extreme_row_job(index, segment, max_score, margins));
            }
        }
        row_scanner.finish();
        if let Some(threshold) = threshold {
            hits.take_best(usize::MAX, threshold, rows);
            let cells = (cell_scores.get_blocks().as_flattened(), priorities.as_flattened_mut());
            self.require_cells_by_extreme_rows(round, &group, rows, threshold, cells);
        }
        group
    }
}

/// Starts to load the heads of the first burst of `segments`, and the descriptions of the second.
#[inline(always)]
fn prefetch_heads(segments: &[OpenedSegment<'_>]) {
    let mut bursts = segments.chunks(BURST_SEGMENT_COUNT);
    bursts.next().unwrap_or_default().iter().for_each(|it| prefetch_ends(it.scan.get_head()));
    bursts.next().unwrap_or_default().iter().for_each(|it| prefetch_line(it.scan));
}
