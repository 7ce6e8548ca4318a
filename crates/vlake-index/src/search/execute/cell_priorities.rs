//! Turns the scores of a segment's cells into the priorities by which a round selects them.

use vlake_vector::{BLOCK_ROW_COUNT, count_greater, find_max_lane, visit_bits};

use super::open::OpenedSegment;
use super::required_cells::{ClusterMargins, MeanTest, REQUIRED_PRIORITY};
use crate::ScanSection;
use crate::run::select_padded_radius;
use crate::search::query::Query;
use crate::search::ranking::{Node, Ranking};
use crate::search::round::{Round, RoundResult};

pub(super) type CellBlock = [f32; BLOCK_ROW_COUNT];

/// What the priorities of one segment's cells depend on.
#[derive(Clone, Copy)]
struct CellRanker {
    ranking: Ranking,
    min_radius: f32,
    mean_test: MeanTest,
    /// In its group.
    segment_index: u8,
}

impl Query<'_> {
    /// From the `scores` of `segment`, writes its `priorities`, and its `index` in its group for each of its blocks.
    /// Returns the highest score.
    #[inline(always)]
    pub(super) fn rank_segment(
        &self,
        round: &Round,
        (index, segment): (usize, &OpenedSegment<'_>),
        margins: ClusterMargins,
        (scores, priorities, block_segments): (&[CellBlock], &mut [CellBlock], &mut [u8]),
        result: &mut RoundResult,
    ) -> f32 {
        let mean_test = self.create_mean_test(round, segment, margins);
        let (ranking, min_radius) = (round.ranking, segment.probe.compute_min_cell_radius());
        let ranker = CellRanker { ranking, min_radius, mean_test, segment_index: index as u8 };
        let outputs = (&mut *priorities, block_segments);
        let max_score = match ranking.has_narrow_nodes(min_radius) {
            true => self.rank_cells::<true>(ranker, segment.scan, scores, outputs),
            false => self.rank_cells::<false>(ranker, segment.scan, scores, outputs),
        };
        let cells = (scores.as_flattened(), priorities.as_flattened_mut());
        self.adjust_priorities(round, segment, mean_test, cells, result);
        max_score
    }

    /// Writes the priorities of the cells of `scan`, which are minus infinity for the padding, and the segment of each
    /// block. Returns the highest of `scores`.
    #[inline(always)]
    fn rank_cells<const HAS_NARROW_CELLS: bool>(
        &self,
        CellRanker { ranking, min_radius, mean_test, segment_index }: CellRanker,
        scan: &ScanSection,
        scores: &[CellBlock],
        (priorities, block_segments): (&mut [CellBlock], &mut [u8]),
    ) -> f32 {
        let codec = self.model.transform.get_scan_codec();
        let inputs = scores.iter().zip(scan.get_padded_radii());
        let blocks = inputs.zip(priorities.iter_mut().zip(block_segments));
        let mut factors = codec.list_factors(scan.get_centroid_blocks());
        let mut remaining_count = scan.get_radii().len() as i32;
        let mut max_scores = [f32::MIN; BLOCK_ROW_COUNT];
        for ((&scores, &radii), (priorities, block_segment)) in blocks {
            let Some(factors) = factors.next() else { break };
            let mut values = [0.0; BLOCK_ROW_COUNT];
            for lane in 0..BLOCK_ROW_COUNT {
                let (score, is_cell) = (scores[lane], (lane as i32) < remaining_count);
                let radius = select_padded_radius(radii[lane], is_cell);
                let node = Node::with_min_radius(score, radius, min_radius);
                let priority = match HAS_NARROW_CELLS {
                    true => ranking.compute_priority(node),
                    false => ranking.compute_wide_priority(node),
                };
                let is_required = mean_test.is_passed(score, radius, factors[lane]);
                let priority = if is_required { REQUIRED_PRIORITY } else { priority };
                values[lane] = if is_cell { priority } else { f32::NEG_INFINITY };
                max_scores[lane] = if score > max_scores[lane] { score } else { max_scores[lane] };
            }
            (*priorities, *block_segment) = (values, segment_index);
            remaining_count -= BLOCK_ROW_COUNT as i32;
        }
        find_max_lane(&max_scores)
    }

    /// Gives a priority of minus infinity to each cell of `segment` that the round must not scan, requires further ones, and
    /// adds the cells of a new cluster to `result`.
    #[inline(always)]
    fn adjust_priorities(
        &self,
        round: &Round,
        segment: &OpenedSegment<'_>,
        mean_test: MeanTest,
        (scores, priorities): (&[f32], &mut [f32]),
        result: &mut RoundResult,
    ) {
        let OpenedSegment { probe_index, probe, scan } = *segment;
        if let Some(filter) = &round.filter {
            // Only the first round of a search needs the share, and that precedes any listing.
            if round.measures_cells && scan.ordinal == 0 && !probe.has_listed_rows {
                let share = filter.measure_best_cells(probe_index, scan, priorities);
                result.matches.best_cell_shares.push((probe.cluster, share));
            }
            filter.exclude_cells(probe_index, scan, priorities);
        }
        self.require_cells(round, segment, mean_test, scores, priorities);
        self.skip_repeated_cells(round, segment, (scores, priorities), &mut result.work);
        if !probe.is_new {
            for mask in round.find_scanned_masks(probe.cluster, scan.ordinal) {
                visit_bits([mask.bits].into_iter(), |bit| {
                    let index = (mask.word_index * u64::BITS) as usize + bit;
                    if let Some(priority) = priorities.get_mut(index) {
                        *priority = f32::NEG_INFINITY;
                    }
                });
            }
            return;
        }
        let cell_count = scan.get_radii().len();
        result.work.opened_cell_count += match round.filter {
            Some(_) => count_greater(priorities, f32::NEG_INFINITY),
            None => cell_count,
        } as u64;
        if round.measures_cells {
            result.moments.add_cells(self, probe, (scores, scan.get_padded_radii()), cell_count);
        }
    }
}
