//! Opens a round's clusters: scores their cells, and adds the best to a [`Selection`].
//!
//! This is the only pass over the heads of the segments. It ranks the cells of a segment while those of the next ones
//! are being loaded and scored, so that the memory system stays busy.

use vlake_vector::{
    BLOCK_ROW_COUNT, ScanJob, Scanner, count_greater, find_max_lane, find_selection_threshold,
    list_greater, prefetch, prefetch_ends, prefetch_line, vectorize, visit_bits,
};

use super::buffers::{Buffers, borrow_buffers};
use super::required_cells::{ClusterMargins, MeanTest, REQUIRED_PRIORITY};
use super::selection::{SelectedCell, Selection};
use super::{Part, Rows};
use crate::ScanSection;
use crate::run::{CellExtent, select_padded_radius};
use crate::search::query::Query;
use crate::search::ranking::{Node, Ranking};
use crate::search::round::{Probe, Round, RoundResult};

/// The cells of at most this many segments are scored before the best are selected.
const MAX_GROUP_SEGMENT_COUNT: usize = 64;

/// The pages of this many heads are looked up in one burst; see [`Scanner`].
const BURST_SEGMENT_COUNT: usize = 16;

/// A little above the number of cells that a round usually selects in a segment.
const EXPECTED_CELLS_PER_SEGMENT: usize = 8;

type CellBlock = [f32; BLOCK_ROW_COUNT];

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
            let cells = (&mut priorities[blocks.clone()], &mut block_segments[blocks.clone()]);
            let scores = &cell_scanner.get_hits().get_blocks()[blocks];
            let mean_test = self.create_mean_test(round, segment, margins);
            let min_radius = segment.probe.compute_min_cell_radius();
            let (ranking, scan) = (round.ranking, segment.scan);
            let ranker = CellRanker { ranking, min_radius, mean_test, segment_index: index as u8 };
            let max_score = match ranking.has_narrow_nodes(min_radius) {
                true => self.rank_cells::<true>(ranker, scan, scores, cells),
                false => self.rank_cells::<false>(ranker, scan, scores, cells),
            };
            group.max_scores[index] = max_score;
            let priorities = &mut priorities[group.first_blocks[index] as usize..][..scores.len()];
            let cells = (scores.as_flattened(), priorities.as_flattened_mut());
            self.adjust_priorities(round, segment, mean_test, cells, &mut selection.result);
            selection.record_segment(segment.probe_index, scan.ordinal);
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
            if round.measures_cells && scan.ordinal == 0 {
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

    /// Lists the positions of the cells of `group` that exceed the round's minimum priority. It applies the limit of each
    /// shard already, which drops only cells that [`Selection::finish`] would drop too.
    fn list_best_cells(&self, round: &Round, group: &Group<'_>, buffers: &mut Buffers) {
        let (Group { segments, first_blocks, .. }, limit) = (group, round.max_shard_cell_count);
        let locate_cells = |index: usize| first_blocks[index] as usize * BLOCK_ROW_COUNT;
        let priorities = &buffers.priorities.as_flattened()[..locate_cells(segments.len())];
        let positions = &mut buffers.positions;
        positions.clear();
        if round.min_priority > f32::NEG_INFINITY {
            list_greater(priorities, round.min_priority, 0, positions);
            if positions.len() <= limit {
                return;
            }
            positions.clear();
        }
        let mut start = 0;
        while let Some(first) = segments.get(start) {
            let clusters = self.model.get_shard_clusters(self.model.get_shard(first.probe.cluster));
            let is_in_shard = |it: &&OpenedSegment<'_>| clusters.contains(&it.probe.cluster);
            let end = start + segments[start..].iter().take_while(is_in_shard).count();
            let priorities = &priorities[locate_cells(start)..locate_cells(end)];
            let limit = limit.saturating_add(count_greater(priorities, f32::MAX));
            let min_priority = find_selection_threshold(priorities, round.min_priority, limit);
            list_greater(priorities, min_priority, locate_cells(start) as u32, positions);
            start = end;
        }
    }

    /// Adds the cells of `group` whose positions `buffers` has.
    fn select_cells<'a>(
        &self,
        group: &Group<'a>,
        Buffers { cell_scores, priorities, block_segments, positions, .. }: &Buffers,
        selection: &mut Selection,
    ) {
        let codec = self.model.transform.get_scan_codec();
        let (scores, priorities) =
            (cell_scores.get_blocks().as_flattened(), priorities.as_flattened());
        // A loop of its own slices each head once.
        let describe_segment = |(segment, first_block): (&OpenedSegment<'a>, u32)| {
            let OpenedSegment { probe_index, probe, scan } = *segment;
            let radii = scan.get_radii();
            let starts = scan.get_starts();
            let first_position = first_block as usize * BLOCK_ROW_COUNT;
            let key = (probe_index as u32, scan.ordinal, probe.centroid.score);
            (key, first_position, radii, starts, scan.get_centroid_blocks())
        };
        let segments =
            Vec::from_iter(group.segments.iter().zip(group.first_blocks).map(describe_segment));
        let (segments, block_segments) = (&segments[..], &block_segments[..]);
        selection.cells.extend(positions.iter().map(move |&position| {
            let position = position as usize;
            let (
                (probe_index, segment_ordinal, cluster_score),
                first_position,
                radii,
                starts,
                blocks,
            ) = segments[usize::from(block_segments[position / BLOCK_ROW_COUNT])];
            let index = position - first_position;
            SelectedCell {
                probe_index,
                segment_ordinal,
                index: index as u16,
                is_required: priorities[position] == REQUIRED_PRIORITY,
                score: scores[position],
                cluster_score,
                radius: radii[index],
                factor: codec.get_factors(blocks, index)[0],
                extent: CellExtent::new(starts, index),
            }
        }));
    }
}

/// Starts to load the heads of the first burst of `segments`, and the descriptions of the second.
#[inline(always)]
fn prefetch_heads(segments: &[OpenedSegment<'_>]) {
    let mut bursts = segments.chunks(BURST_SEGMENT_COUNT);
    bursts.next().unwrap_or_default().iter().for_each(|it| prefetch_ends(it.scan.get_head()));
    bursts.next().unwrap_or_default().iter().for_each(|it| prefetch_line(it.scan));
}

/// What the priorities of one segment's cells depend on.
#[derive(Clone, Copy)]
struct CellRanker {
    ranking: Ranking,
    min_radius: f32,
    mean_test: MeanTest,
    /// In its group.
    segment_index: u8,
}
