//! Opens a round's clusters: scores their cells, and adds the best to a [`Selection`].
//!
//! This is the only pass over the heads of the segments. It loads them at an even pace, a few segments
//! ahead, so that the memory system stays busy while the cells are scored.

use std::hint::black_box;

use vlake_vector::{
    BLOCK_ROW_COUNT, ScanJob, find_selection_threshold, prefetch, prefetch_ends, prefetch_line,
    select_greater, vectorize, visit_bits,
};

use super::buffers::{Buffers, borrow_buffers};
use super::required_cells::REQUIRED_PRIORITY;
use super::selection::{SelectedCell, SelectedWord, Selection};
use super::{Part, Rows};
use crate::ScanSection;
use crate::run::CellExtent;
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::{CellMask, Probe, Round, RoundResult};

/// The cells of at most this many segments of a shard are scored before the best are selected.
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
            for scan in self.list_sections(index) {
                prefetch_ends(scan.get_head());
                prefetch_ends(scan.extreme_rows.get_bytes());
            }
        }
        if let Some(OpenedSegment { scan, .. }) = self.segments.get(index) {
            prefetch(scan.get_head());
            prefetch(scan.extreme_rows.get_bytes());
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

        let get_shard = |segment: &OpenedSegment<'_>| self.model.get_shard(segment.probe.cluster);
        borrow_buffers(|buffers| {
            let mut remaining = &segments[..];
            while let Some(first) = remaining.first() {
                let clusters = self.model.get_shard_clusters(get_shard(first));
                let candidates = remaining.iter().take(MAX_GROUP_SEGMENT_COUNT);
                let count =
                    candidates.take_while(|it| clusters.contains(&it.probe.cluster)).count();
                let group;
                (group, remaining) = remaining.split_at(count);
                buffers.clear_cells();
                vectorize(
                    #[inline(always)]
                    || {
                        for segment in group {
                            loader.prefetch_next();
                            self.score_cells(round, segment, buffers, &mut selection.result);
                        }
                        self.select_cells(round, group, buffers, selection);
                    },
                );
            }
        });
    }

    /// Appends the scores and priorities of the cells of `segment` to `buffers`. The priority is minus
    /// infinity for the padding, and for a cell that the round must not scan.
    #[inline(always)]
    fn score_cells(
        &self,
        round: &Round,
        segment: &OpenedSegment<'_>,
        buffers: &mut Buffers,
        result: &mut RoundResult,
    ) {
        let OpenedSegment { probe_index, probe, scan } = *segment;
        let (blocks, base_score) = (scan.get_centroid_blocks(), probe.centroid.score);
        let radii = scan.get_padded_radii();
        let [scores, priorities] = buffers.append_cells(radii.len());
        self.cell_tables.score_rows(&ScanJob { blocks, base_score, ..ScanJob::default() }, scores);

        let (ranking, min_radius) = (round.ranking, probe.compute_min_cell_radius());
        let cell_count = scan.get_radii().len() as u32;
        let blocks = scores.iter().zip(radii).zip(priorities.iter_mut());
        let mut remaining_count = cell_count;
        for ((scores, radii), priorities) in blocks {
            // Keeps the optimizer from vectorizing across blocks.
            let (scores, radii) = (*black_box(scores), *radii);
            let mut values = [0.0; BLOCK_ROW_COUNT];
            for lane in 0..BLOCK_ROW_COUNT {
                let node = Node::with_min_radius(scores[lane], radii[lane], min_radius);
                let (priority, is_cell) =
                    (ranking.compute_priority(node), (lane as u32) < remaining_count);
                values[lane] = if is_cell { priority } else { f32::NEG_INFINITY };
            }
            *priorities = values;
            remaining_count = remaining_count.wrapping_sub(BLOCK_ROW_COUNT as u32);
        }
        if let Some(filter) = &round.filter {
            if round.measures_cells && scan.ordinal == 0 {
                let share = filter.measure_best_cells(probe_index, scan, priorities.as_flattened());
                result.matches.best_cell_shares.push((probe.cluster, share));
            }
            filter.exclude_cells(probe_index, scan, priorities.as_flattened_mut());
        }
        self.require_cells(round, segment, scores, priorities.as_flattened_mut());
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
    }

    /// `group` is of one shard, whose limit is applied here already. That drops only cells that
    /// [`Selection::finish`] would drop too.
    #[inline(always)]
    fn select_cells(
        &self,
        round: &Round,
        group: &[OpenedSegment<'_>],
        buffers: &Buffers,
        Selection { cells, words, result, .. }: &mut Selection,
    ) {
        let codec = self.model.transform.get_scan_codec();
        let [mut remaining_scores, mut remaining_priorities] = buffers.get_cells();
        let required_count: u32 =
            select_greater(remaining_priorities, f32::MAX).map(u64::count_ones).sum();
        let min_priority = find_selection_threshold(
            remaining_priorities,
            round.min_priority,
            round.max_shard_cell_count.saturating_add(required_count as usize),
        );
        for &OpenedSegment { probe_index, probe, scan } in group {
            let (blocks, radii, starts) =
                (scan.get_centroid_blocks(), scan.get_radii(), scan.get_starts());
            let (scores, priorities) =
                (&remaining_scores[..radii.len()], &remaining_priorities[..radii.len()]);
            let padded_count = radii.len().next_multiple_of(BLOCK_ROW_COUNT);
            remaining_scores = &remaining_scores[padded_count..];
            remaining_priorities = &remaining_priorities[padded_count..];
            if probe.is_new {
                result.work.opened_cell_count += match round.filter {
                    Some(_) => select_greater(priorities, f32::NEG_INFINITY)
                        .map(u64::count_ones)
                        .sum::<u32>() as usize,
                    None => radii.len(),
                } as u64;
                if round.measures_cells {
                    let min_radius = probe.compute_min_cell_radius();
                    let get_node =
                        |cell| Node::with_min_radius(scores[cell], radii[cell], min_radius);
                    let nodes = (0..radii.len()).step_by(2).map(get_node);
                    result.moments.add_cells(self, probe.centroid, nodes);
                }
            }
            for (word_index, bits) in (0..).zip(select_greater(priorities, min_priority)) {
                if bits == 0 {
                    continue;
                }
                let (cluster, segment_ordinal) = (probe.cluster, scan.ordinal);
                words.push(SelectedWord {
                    probe_index: probe_index as u32,
                    mask: CellMask { cluster, segment_ordinal, word_index, bits },
                    first_position: cells.len() as u32,
                });
                visit_bits([bits].into_iter(), |bit| {
                    let index = (word_index * u64::BITS) as usize + bit;
                    cells.push(SelectedCell {
                        score: scores[index],
                        cluster_score: probe.centroid.score,
                        radius: radii[index],
                        factor: codec.get_factors(blocks, index)[0],
                        is_required: priorities[index] == REQUIRED_PRIORITY,
                        extent: CellExtent::new(starts[index], starts[index + 1]),
                    });
                });
            }
        }
    }
}
