//! Opens a round's clusters: scores their cells, and adds the best to a [`Selection`].
//!
//! This is the only pass over the heads of the segments. It loads them at an even pace, a few segments
//! ahead, so that the memory system stays busy while the cells are scored.

use vlake_vector::{
    BLOCK_ROW_COUNT, ScanJob, Scanner, ScoredBlock, count_greater, find_selection_threshold,
    measure_values, prefetch, prefetch_ends, prefetch_line, select_greater, vectorize, visit_bits,
};

use super::buffers::{Buffers, CellBuffers, borrow_buffers};
use super::required_cells::{ClusterMargins, REQUIRED_PRIORITY};
use super::selection::{SelectedCell, SelectedWord, Selection};
use super::{Part, Rows};
use crate::ScanSection;
use crate::run::{CellExtent, select_padded_radius};
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::{CellMask, Probe, Round, RoundResult};

/// The cells of at most this many segments are scored before the best are selected.
const MAX_GROUP_SEGMENT_COUNT: usize = 64;

/// The head of a segment is loaded this many segments before its cells are scored.
const PREFETCH_SEGMENT_COUNT: usize = 3;

/// The pages of this many heads are looked up in one burst; see [`vlake_vector::Scanner`].
const BURST_SEGMENT_COUNT: usize = 16;

/// A little above the number of cells that a round usually selects in a segment.
const EXPECTED_CELLS_PER_SEGMENT: usize = 12;

pub(super) struct OpenedSegment<'a> {
    pub probe_index: usize,
    pub probe: &'a Probe,
    pub scan: &'a ScanSection,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ScoredSegment {
    /// Of its cells in the [`CellBuffers`].
    pub first_block: u32,
    /// Of its best cell.
    pub max_score: f32,
}

/// Runs ahead of the segment that is being scored.
struct HeadLoader<'a> {
    segments: &'a [OpenedSegment<'a>],
    next_index: usize,
}

impl HeadLoader<'_> {
    fn list_sections(&self, start: usize) -> impl Iterator<Item = &ScanSection> {
        self.segments.iter().skip(start).take(BURST_SEGMENT_COUNT).map(|segment| segment.scan)
    }

    #[inline]
    fn prefetch_next(&mut self) {
        let index = self.next_index;
        if index.is_multiple_of(BURST_SEGMENT_COUNT) {
            self.list_sections(index + BURST_SEGMENT_COUNT).for_each(prefetch_line);
            self.list_sections(index).for_each(|scan| prefetch_ends(scan.get_head()));
        }
        if let Some(OpenedSegment { scan, .. }) = self.segments.get(index) {
            prefetch(scan.get_head());
        }
        self.next_index += 1;
    }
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
        selection.words.reserve(2 * segments.len());
        selection.cells.reserve(EXPECTED_CELLS_PER_SEGMENT * segments.len());

        let mut loader = HeadLoader { segments: &segments, next_index: 0 };
        loader.list_sections(0).for_each(prefetch_line);
        (0..PREFETCH_SEGMENT_COUNT).for_each(|_| loader.prefetch_next());

        borrow_buffers(|buffers| {
            for group in segments.chunks(MAX_GROUP_SEGMENT_COUNT) {
                vectorize(
                    #[inline(always)]
                    || self.open_group(round, group, &mut loader, buffers, selection),
                );
            }
        });
    }

    /// Each step is a loop over the whole `group`, so that few branches wait for the arithmetic of one segment.
    #[inline(always)]
    fn open_group(
        &self,
        round: &Round,
        group: &[OpenedSegment<'_>],
        loader: &mut HeadLoader<'_>,
        Buffers { hits, cells }: &mut Buffers,
        selection: &mut Selection,
    ) {
        let mut cluster_scores = [0.0; MAX_GROUP_SEGMENT_COUNT];
        let mut margins = [ClusterMargins::default(); MAX_GROUP_SEGMENT_COUNT];
        for (score, segment) in cluster_scores.iter_mut().zip(group) {
            *score = segment.probe.centroid.score;
        }
        let padded_count = group.len().next_multiple_of(BLOCK_ROW_COUNT);
        for (margins, &score) in margins.iter_mut().zip(&cluster_scores[..padded_count]) {
            *margins = self.compute_cluster_margins(round, score);
        }

        hits.clear();
        cells.clear();
        let mut scanner = round.get_threshold().map(|it| Scanner::new(&self.row_tables, it, hits));
        let mut scored_segments = [ScoredSegment::default(); MAX_GROUP_SEGMENT_COUNT];
        for (index, (segment, &margins)) in group.iter().zip(&margins).enumerate() {
            loader.prefetch_next();
            let first_block = cells.get_block_count() as u32;
            let max_score = self.score_cells(round, segment, margins, cells, &mut selection.result);
            scored_segments[index] = ScoredSegment { first_block, max_score };
            if let Some(scanner) = &mut scanner {
                scanner.push_job(self.create_extreme_row_job(index, segment, max_score, margins));
            }
        }
        scanner.iter_mut().for_each(Scanner::finish);
        let [scores, priorities] = cells.get_cells();
        self.require_cells_by_extreme_rows(
            round,
            (group, &scored_segments),
            hits,
            scores,
            priorities,
        );

        let locate_cells = |index: usize| match scored_segments[..group.len()].get(index) {
            Some(segment) => segment.first_block as usize * BLOCK_ROW_COUNT,
            None => scores.len(),
        };
        let mut start = 0;
        while let Some(first) = group.get(start) {
            let clusters = self.model.get_shard_clusters(self.model.get_shard(first.probe.cluster));
            let is_in_shard =
                |segment: &&OpenedSegment<'_>| clusters.contains(&segment.probe.cluster);
            let end = start + group[start..].iter().take_while(is_in_shard).count();
            let cells = locate_cells(start)..locate_cells(end);
            let cells = [&scores[cells.clone()], &priorities[cells]];
            self.select_cells(round, &group[start..end], cells, selection);
            start = end;
        }
    }

    /// Appends the scores and priorities of the cells of `segment` to `cells`, and returns the highest score. The
    /// priority is minus infinity for the padding, and for a cell that the round must not scan.
    #[inline(always)]
    fn score_cells(
        &self,
        round: &Round,
        segment: &OpenedSegment<'_>,
        margins: ClusterMargins,
        cells: &mut CellBuffers,
        result: &mut RoundResult,
    ) -> f32 {
        let OpenedSegment { probe_index, probe, scan } = *segment;
        let (blocks, base_score) = (scan.get_centroid_blocks(), probe.centroid.score);
        let radii = scan.get_padded_radii();
        let [scores, priorities] = cells.append_blocks(radii.len());
        let (ranking, min_radius) = (round.ranking, probe.compute_min_cell_radius());
        let mean_test = self.create_mean_test(round, segment, margins);
        let mut outputs = scores.iter_mut().zip(priorities.iter_mut()).zip(radii);
        let mut remaining_count = scan.get_radii().len() as u32;
        let max_scores = self.cell_tables.fold_blocks(
            &ScanJob { blocks, base_score, ..ScanJob::default() },
            [f32::MIN; BLOCK_ROW_COUNT],
            #[inline(always)]
            move |mut max_scores, ScoredBlock { bounds, factors }| {
                let Some(((scores, priorities), &radii)) = outputs.next() else {
                    return max_scores;
                };
                let mut values = [0.0; BLOCK_ROW_COUNT];
                for lane in 0..BLOCK_ROW_COUNT {
                    let (score, is_cell) = (bounds[lane], (lane as u32) < remaining_count);
                    let radius = select_padded_radius(radii[lane], is_cell);
                    let priority =
                        ranking.compute_priority(Node::with_min_radius(score, radius, min_radius));
                    let is_required = mean_test.is_passed(score, radius, factors[lane]);
                    let priority = if is_required { REQUIRED_PRIORITY } else { priority };
                    values[lane] = if is_cell { priority } else { f32::NEG_INFINITY };
                    max_scores[lane] =
                        if score > max_scores[lane] { score } else { max_scores[lane] };
                }
                (*scores, *priorities) = (bounds, values);
                remaining_count = remaining_count.wrapping_sub(BLOCK_ROW_COUNT as u32);
                max_scores
            },
        );
        if let Some(filter) = &round.filter {
            if round.measures_cells && scan.ordinal == 0 {
                let share = filter.measure_best_cells(probe_index, scan, priorities.as_flattened());
                result.matches.best_cell_shares.push((probe.cluster, share));
            }
            filter.exclude_cells(probe_index, scan, priorities.as_flattened_mut());
        }
        self.require_cells(
            round,
            segment,
            mean_test,
            scores.as_flattened(),
            priorities.as_flattened_mut(),
        );
        let cells = (scores.as_flattened(), priorities.as_flattened_mut());
        self.skip_repeated_cells(round, segment, cells, &mut result.work);
        if !probe.is_new {
            for mask in round.find_scanned_masks(probe.cluster, scan.ordinal) {
                let priorities = priorities.as_flattened_mut();
                visit_bits([mask.bits].into_iter(), |bit| {
                    let index = (mask.word_index * u64::BITS) as usize + bit;
                    if let Some(priority) = priorities.get_mut(index) {
                        *priority = f32::NEG_INFINITY;
                    }
                });
            }
        }
        measure_values(&max_scores).max
    }

    /// `group` is of one shard, whose limit is applied here already. That drops only cells that
    /// [`Selection::finish`] would drop too.
    #[inline(always)]
    fn select_cells(
        &self,
        round: &Round,
        group: &[OpenedSegment<'_>],
        [mut remaining_scores, mut remaining_priorities]: [&[f32]; 2],
        Selection { cells, words, result, .. }: &mut Selection,
    ) {
        let codec = self.model.transform.get_scan_codec();
        let (mut min_priority, limit) = (round.min_priority, round.max_shard_cell_count);
        if remaining_priorities.len() > limit
            && count_greater(remaining_priorities, min_priority) > limit
        {
            let limit = limit + count_greater(remaining_priorities, f32::MAX);
            min_priority = find_selection_threshold(remaining_priorities, min_priority, limit);
        }
        for &OpenedSegment { probe_index, probe, scan } in group {
            let (blocks, radii, starts) =
                (scan.get_centroid_blocks(), scan.get_radii(), scan.get_starts());
            let (scores, priorities) =
                (&remaining_scores[..radii.len()], &remaining_priorities[..radii.len()]);
            let padded_count = radii.len().next_multiple_of(BLOCK_ROW_COUNT);
            let padded_scores;
            (padded_scores, remaining_scores) = remaining_scores.split_at(padded_count);
            remaining_priorities = &remaining_priorities[padded_count..];
            if probe.is_new {
                result.work.opened_cell_count += match round.filter {
                    Some(_) => count_greater(priorities, f32::NEG_INFINITY),
                    None => radii.len(),
                } as u64;
                if round.measures_cells {
                    let cells = (padded_scores, scan.get_padded_radii());
                    result.moments.add_cells(self, probe, cells, radii.len());
                }
            }
            let masks =
                select_greater(priorities, min_priority).zip(select_greater(priorities, f32::MAX));
            for (word_index, (bits, required_bits)) in (0..).zip(masks) {
                if bits == 0 {
                    continue;
                }
                let (cluster, segment_ordinal) = (probe.cluster, scan.ordinal);
                words.push(SelectedWord {
                    probe_index: probe_index as u32,
                    mask: CellMask { cluster, segment_ordinal, word_index, bits },
                    required_bits,
                    first_position: cells.len() as u32,
                });
                visit_bits([bits].into_iter(), |bit| {
                    let index = (word_index * u64::BITS) as usize + bit;
                    cells.push(SelectedCell {
                        score: scores[index],
                        cluster_score: probe.centroid.score,
                        radius: radii[index],
                        factor: codec.get_factors(blocks, index)[0],
                        extent: CellExtent::new(starts[index], starts[index + 1]),
                    });
                });
            }
        }
    }
}
