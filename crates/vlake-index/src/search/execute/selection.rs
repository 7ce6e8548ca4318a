//! The cells that a round scans, each with all that the scan needs of its segment's head.
//!
//! The loops over them are flat and have few branches. A segment has only a few selected cells, so a loop over those
//! would end in a mispredicted branch each time.

use std::ops::Range;

use vlake_vector::{Bf16, get_sort_key};

use super::buffers::{Buffers, borrow_buffers};
use crate::Model;
use crate::run::CellExtent;
use crate::search::ranking::Node;
use crate::search::round::{CellMask, Probe, Round, RoundResult};

/// The error of a cell's score grows with its cluster's radius. So a cell of duplicates counts with
/// this share of that, and is not mistaken for one that cannot hold a result.
const CELL_RADIUS_FLOOR: f32 = 0.1;

#[derive(Clone, Copy)]
pub(crate) struct SelectedCell {
    pub probe_index: u32,
    pub segment_ordinal: u32,
    /// In its segment.
    pub index: u16,
    /// Whether the round scans the cell whatever its priority. It then does not count against the round's limit.
    pub is_required: bool,
    pub score: f32,
    pub cluster_score: f32,
    pub radius: Bf16,
    /// Of the cell's code.
    pub factor: Bf16,
    pub extent: CellExtent,
}

/// The cells that a round scans. Pass every segment of the round's clusters to [`crate::Query::open`],
/// in any order and in any number of calls, and then call [`Self::finish`].
#[derive(Default)]
pub struct Selection {
    pub(crate) cells: Vec<SelectedCell>,
    /// The key of the last segment that was opened, and whether an earlier one had a higher key.
    last_segment_key: (u32, u32),
    is_unsorted: bool,
    /// The first of `cells` for each probe, then their number.
    probe_starts: Vec<u32>,
    pub(crate) result: RoundResult,
}

impl Probe {
    /// The least radius with which a cell of the cluster is ranked.
    #[inline]
    pub(crate) fn compute_min_cell_radius(&self) -> f32 {
        Bf16::round(CELL_RADIUS_FLOOR * self.centroid.radius).widen()
    }
}

impl SelectedCell {
    #[inline(always)]
    pub fn get_node(&self, probe: &Probe) -> Node {
        Node::with_min_radius(self.score, self.radius, probe.compute_min_cell_radius())
    }
}

impl Selection {
    pub fn merge(&mut self, mut other: Self) {
        self.is_unsorted = true;
        self.cells.append(&mut other.cells);
        self.result.merge(other.result);
    }

    /// Call it for each segment, in the order of their cells.
    #[inline(always)]
    pub(super) fn record_segment(&mut self, probe_index: usize, ordinal: u32) {
        self.is_unsorted |= (probe_index as u32, ordinal) < self.last_segment_key;
        self.last_segment_key = (probe_index as u32, ordinal);
    }

    /// Keeps the best cells of each shard, up to the round's limit. Returns the part of the round's
    /// result that describes the cells.
    pub fn finish(&mut self, model: &Model, round: &Round) -> RoundResult {
        if self.is_unsorted {
            self.cells.sort_by_key(|cell| (cell.probe_index, cell.segment_ordinal));
        }
        let mut result = std::mem::take(&mut self.result);
        borrow_buffers(|buffers| {
            self.describe_cells(round, buffers, &mut result);
            if self.limit_shards(model, round) {
                self.describe_cells(round, buffers, &mut result);
            }
        });
        result
    }

    fn describe_cells(&mut self, round: &Round, buffers: &mut Buffers, result: &mut RoundResult) {
        let (cells, stride) = (&self.cells[..], round.cell_sample_stride);
        self.probe_starts.clear();
        self.probe_starts.resize(round.probes.len() + 1, 0);
        // Each of these lists gets an entry for each cell, and the next cell overwrites one that is not kept.
        let Buffers { word_ends, positions, .. } = buffers;
        word_ends.resize(word_ends.len().max(cells.len() + 1), (0, 0));
        positions.resize(cells.len(), 0);
        let (word_ends, sampled_positions) = (&mut word_ends[..], &mut positions[..]);
        let probe_starts = &mut self.probe_starts[..];
        let (mut word_count, mut sampled_count, mut required_count) = (0, 0, 0);
        let (mut previous_key, mut bits) = ([u32::MAX; 3], 0);
        for (position, cell) in (0..).zip(cells) {
            let index = u32::from(cell.index);
            let key = [cell.probe_index, cell.segment_ordinal, index / u64::BITS];
            let is_new_word = (0..3).fold(0, |bits, it| bits | (key[it] ^ previous_key[it])) != 0;
            bits = (bits * u64::from(!is_new_word)) | (1 << (index % u64::BITS));
            (previous_key, word_count) = (key, word_count + usize::from(is_new_word));
            word_ends[word_count] = (position, bits);
            probe_starts[cell.probe_index as usize + 1] = position + 1;
            required_count += u64::from(cell.is_required);
            // A cell is sampled if its index equals its cluster modulo the stride.
            let cluster = round.probes[cell.probe_index as usize].cluster;
            sampled_positions[sampled_count] = position;
            sampled_count += usize::from((cluster ^ index) & (stride - 1) == 0);
        }
        let mut end = 0;
        for start in probe_starts {
            end = end.max(*start);
            *start = end;
        }
        let locate = |position: u32| {
            let cell = &cells[position as usize];
            (cell, &round.probes[cell.probe_index as usize])
        };
        let create_mask = |&(position, bits): &(u32, u64)| {
            let (&SelectedCell { segment_ordinal, index, .. }, probe) = locate(position);
            let word_index = u32::from(index) / u64::BITS;
            CellMask { cluster: probe.cluster, segment_ordinal, word_index, bits }
        };
        result.scanned_masks = word_ends[1..=word_count].iter().map(create_mask).collect();
        let sampled_cells = sampled_positions[..sampled_count].iter().map(|&it| locate(it));
        result.sampled_cells = sampled_cells.map(|(cell, probe)| cell.get_node(probe)).collect();
        result.work.scanned_cell_count = cells.len() as u64;
        result.work.required_cell_count = required_count;
    }

    /// Whether the round scans a cell of the segment at position `ordinal` in its cluster.
    pub fn has_cells(&self, probe_index: usize, ordinal: u32) -> bool {
        !self.locate_cells(probe_index, ordinal).is_empty()
    }

    /// The positions in `cells` of the cells of a segment.
    #[inline(always)]
    pub(crate) fn locate_cells(&self, probe_index: usize, ordinal: u32) -> Range<usize> {
        let [start, end] = [probe_index, probe_index + 1].map(|it| self.probe_starts[it] as usize);
        // The last cell of the cluster, or of an earlier one if it has none.
        let last = self.cells.get(end.wrapping_sub(1));
        if ordinal == 0 && last.is_none_or(|last| last.segment_ordinal == 0) {
            return start..end;
        }
        let find_end = |ordinal| {
            start + self.cells[start..end].partition_point(|cell| cell.segment_ordinal < ordinal)
        };
        find_end(ordinal)..find_end(ordinal + 1)
    }

    /// Returns whether it has dropped a cell. Of cells with equal priorities, the first ones stay.
    fn limit_shards(&mut self, model: &Model, round: &Round) -> bool {
        let (limit, probes) = (round.max_shard_cell_count, &round.probes);
        let (mut start, mut is_kept) = (0, Vec::new());
        // No shard that ends among the next `limit` cells exceeds the limit.
        while let Some(cell) = self.cells.get(limit.saturating_add(start)) {
            let cluster = probes[cell.probe_index as usize].cluster;
            let clusters = model.get_shard_clusters(model.get_shard(cluster));
            let [first, end] = [clusters.start, clusters.end].map(|cluster| {
                self.probe_starts[probes.partition_point(|it| it.cluster < cluster)] as usize
            });
            start = end;
            let cells = (first..end).zip(&self.cells[first..end]).filter(|it| !it.1.is_required);
            if end - first <= limit || cells.clone().count() <= limit {
                continue;
            }
            let create_key = |(position, cell): (usize, &SelectedCell)| {
                let node = cell.get_node(&probes[cell.probe_index as usize]);
                i64::from(!get_sort_key(round.ranking.compute_priority(node))) << 32
                    | position as i64
            };
            let mut keys = Vec::from_iter(cells.map(create_key));
            keys.select_nth_unstable(limit);
            is_kept.resize(self.cells.len(), true);
            keys[limit..].iter().for_each(|&key| is_kept[key as u32 as usize] = false);
        }
        if is_kept.is_empty() {
            return false;
        }
        let mut is_kept = is_kept.into_iter();
        self.cells.retain(|_| is_kept.next() == Some(true));
        true
    }
}
