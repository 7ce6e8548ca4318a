//! Opens a round's clusters: scores their cells, and selects those that the round scans.

use vlake_vector::{
    Bf16, ScanJob, prefetch, prefetch_line, select_greater, select_largest, vectorize, visit_bits,
};

use super::buffers::{Buffers, borrow_buffers};
use super::query::{Part, Query, Rows};
use super::ranking::Node;
use super::round::{CellMask, Round, RoundResult};
use crate::{Model, ScanSection};

/// The cell scores of this many segments stay in the L1 cache.
const SCORED_SEGMENT_COUNT: usize = 32;

/// A little above the number of cells that a round usually selects in a segment.
const EXPECTED_CELLS_PER_SEGMENT: usize = 16;

/// The error of a cell's score grows with its cluster's radius. So a cell of duplicates counts with
/// this share of that, and is not mistaken for one that cannot hold a result.
const CELL_RADIUS_FLOOR: f32 = 0.1;

#[derive(Clone, Copy)]
pub(super) struct SelectedCell {
    probe_index: u32,
    segment_ordinal: u32,
    /// In the segment.
    pub index: u32,
    pub node: Node,
    priority: f32,
}

impl SelectedCell {
    fn get_position(&self) -> (u32, u32, u32) {
        (self.probe_index, self.segment_ordinal, self.index)
    }

    fn create_mask(&self, round: &Round) -> CellMask {
        CellMask {
            cluster: round.probes[self.probe_index as usize].cluster,
            segment_ordinal: self.segment_ordinal,
            word_index: self.index / u64::BITS,
            bits: 1 << (self.index % u64::BITS),
        }
    }
}

/// The cells that a round scans. Pass every segment of the round's clusters to [`Query::open`], in any
/// order and in any number of calls, and then call [`Self::finish`].
#[derive(Default)]
pub struct Selection {
    cells: Vec<SelectedCell>,
    /// The first of `cells` for each probe, then their number.
    probe_starts: Vec<u32>,
    result: RoundResult,
}

impl Selection {
    pub fn merge(&mut self, mut other: Self) {
        self.cells.append(&mut other.cells);
        self.result.merge(other.result);
    }

    /// Keeps the best cells of each shard, up to the round's limit. Returns the part of the round's
    /// result that describes the cells.
    pub fn finish(&mut self, model: &Model, round: &Round) -> RoundResult {
        self.cells.sort_unstable_by_key(SelectedCell::get_position);
        if self.cells.len() > round.max_shard_cell_count {
            self.limit_shards(model, round);
        }
        let mut result = std::mem::take(&mut self.result);
        result.work.scanned_cell_count = self.cells.len() as u64;
        result.scanned_masks.reserve(round.probes.len());
        result.sampled_cells.reserve(self.cells.len() / round.cell_sample_stride as usize + 16);
        self.probe_starts.reserve(round.probes.len() + 1);
        for (position, cell) in (0..).zip(&self.cells) {
            self.probe_starts.resize(cell.probe_index as usize + 1, position);
            let mask = cell.create_mask(round);
            match result.scanned_masks.last_mut() {
                Some(last) if last.get_key() == mask.get_key() => last.bits |= mask.bits,
                _ => result.scanned_masks.push(mask),
            }
            if (mask.cluster ^ cell.index) & (round.cell_sample_stride - 1) == 0 {
                result.sampled_cells.push(cell.node);
            }
        }
        self.probe_starts.resize(round.probes.len() + 1, self.cells.len() as u32);
        result
    }

    /// Whether the round scans a cell of the segment at position `ordinal` in its cluster.
    pub fn has_cells(&self, probe_index: usize, ordinal: u32) -> bool {
        !self.get_cells(probe_index, ordinal).is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.cells.len()
    }

    #[inline]
    pub(super) fn get_cells(&self, probe_index: usize, ordinal: u32) -> &[SelectedCell] {
        let [start, end] = [probe_index, probe_index + 1].map(|index| self.probe_starts[index]);
        let cells = &self.cells[start as usize..end as usize];
        if cells.last().is_none_or(|last| ordinal == 0 && last.segment_ordinal == 0) {
            return cells;
        }
        let cells = &cells[cells.partition_point(|cell| cell.segment_ordinal < ordinal)..];
        &cells[..cells.partition_point(|cell| cell.segment_ordinal == ordinal)]
    }

    fn limit_shards(&mut self, model: &Model, round: &Round) {
        let get_shard =
            |probe_index: u32| model.get_shard(round.probes[probe_index as usize].cluster);
        let (mut remaining, mut kept) =
            (&self.cells[..], Vec::with_capacity(round.max_shard_cell_count));
        while let Some(first) = remaining.first() {
            let (shard, cells);
            shard = get_shard(first.probe_index);
            (cells, remaining) = remaining
                .split_at(remaining.partition_point(|cell| get_shard(cell.probe_index) == shard));
            if cells.len() <= round.max_shard_cell_count {
                kept.extend_from_slice(cells);
                continue;
            }
            let priorities: Vec<f32> = cells.iter().map(|cell| cell.priority).collect();
            let best_cells = select_largest(&priorities, round.max_shard_cell_count);
            visit_bits(best_cells, |index| kept.push(cells[index]));
        }
        self.cells = kept;
    }
}

/// A segment whose cells are being scored.
struct OpenedSegment<'a> {
    probe_index: usize,
    scan: &'a ScanSection,
}

impl Query<'_> {
    /// Adds the cells of the segments among `parts` that exceed the round's minimum priority, and that
    /// no earlier round has scanned.
    pub fn open(&mut self, round: &Round, parts: &[Part<'_>], selection: &mut Selection) {
        self.set_stretch(round.stretch);
        let mut segments = Vec::with_capacity(parts.len());
        for &Part { probe_index, ref rows } in parts {
            if let Rows::Segment { scan, .. } = rows {
                prefetch_line(*scan);
                segments.push(OpenedSegment { probe_index, scan });
            }
        }
        let count_cells = |segment: &OpenedSegment<'_>| segment.scan.get_radii().len();
        selection.cells.reserve(match round.min_priority == f32::NEG_INFINITY {
            true => segments.iter().map(count_cells).sum(),
            false => EXPECTED_CELLS_PER_SEGMENT * segments.len(),
        });
        borrow_buffers(|buffers| self.select_cells(round, &segments, selection, buffers));
    }

    fn select_cells(
        &self,
        round: &Round,
        segments: &[OpenedSegment<'_>],
        selection: &mut Selection,
        buffers: &mut Buffers,
    ) {
        let Buffers { hits, radii, priorities } = buffers;
        let mut jobs = Vec::with_capacity(SCORED_SEGMENT_COUNT);
        for batch in segments.chunks(SCORED_SEGMENT_COUNT) {
            jobs.clear();
            for &OpenedSegment { probe_index, scan } in batch {
                let (blocks, base_score) =
                    (scan.get_centroid_blocks(), round.probes[probe_index].centroid.score);
                jobs.push(ScanJob { blocks, base_score, ..ScanJob::default() });
                prefetch(bytemuck::cast_slice(scan.get_radii()));
            }
            hits.clear();
            self.cell_tables.scan(&jobs, f32::MIN, hits);

            radii.clear();
            for &OpenedSegment { probe_index, scan } in batch {
                let floor = CELL_RADIUS_FLOOR * round.probes[probe_index].centroid.radius;
                let floor = u16::from_le_bytes(Bf16::round(floor).0);
                // The order of positive floats is that of their bits.
                let raise =
                    |radius: &Bf16| Bf16(u16::from_le_bytes(radius.0).max(floor).to_le_bytes());
                radii.extend(scan.get_radii().iter().map(raise));
            }
            // The scan drops a score that is not finite, which no builder writes.
            let scores = hits.get_bounds();
            let get_node = |cell: usize| Node {
                score: scores.get(cell).copied().unwrap_or(f32::MIN / 2.0),
                radius: radii[cell].widen(),
            };
            priorities.clear();
            priorities.resize(radii.len(), f32::MIN);
            let (cells, ranking) = (priorities.iter_mut().zip(scores).zip(&*radii), round.ranking);
            vectorize(
                #[inline(always)]
                move || {
                    for ((priority, &score), radius) in cells {
                        *priority =
                            ranking.compute_priority(Node { score, radius: radius.widen() });
                    }
                },
            );

            let mut start = 0;
            for &OpenedSegment { probe_index, scan } in batch {
                let (probe, end) = (&round.probes[probe_index], start + scan.get_radii().len());
                if probe.is_new {
                    selection.result.work.opened_cell_count += (end - start) as u64;
                    if round.measures_cells {
                        let cells = (start..end).step_by(2).map(get_node);
                        selection.result.moments.add_cells(self, probe.centroid, cells);
                    }
                }
                let masks = select_greater(&priorities[start..end], round.min_priority).zip(0..);
                let masks = masks.map(|(mask, word_index)| match probe.is_new || mask == 0 {
                    true => mask,
                    false => {
                        mask & !round.find_scanned_bits((probe.cluster, scan.ordinal, word_index))
                    }
                });
                let previous_count = selection.cells.len();
                visit_bits(masks, |index| {
                    selection.cells.push(SelectedCell {
                        probe_index: probe_index as u32,
                        segment_ordinal: scan.ordinal,
                        index: index as u32,
                        node: get_node(start + index),
                        priority: priorities[start + index],
                    });
                });
                if selection.cells.len() > previous_count {
                    prefetch(scan.get_starts().as_flattened());
                }
                start = end;
            }
        }
    }
}
