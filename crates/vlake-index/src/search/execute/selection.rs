//! The cells that a round scans, each with all that the scan needs of its segment's head.

use std::ops::Range;

use vlake_vector::{Bf16, get_sort_key, visit_bits};

use crate::Model;
use crate::run::CellExtent;
use crate::search::ranking::Node;
use crate::search::round::{CellMask, Probe, Round, RoundResult};

/// The error of a cell's score grows with its cluster's radius. So a cell of duplicates counts with
/// this share of that, and is not mistaken for one that cannot hold a result.
const CELL_RADIUS_FLOOR: f32 = 0.1;

#[derive(Clone, Copy)]
pub(crate) struct SelectedCell {
    pub score: f32,
    pub cluster_score: f32,
    pub radius: Bf16,
    /// Of the cell's code.
    pub factor: Bf16,
    pub extent: CellExtent,
    /// Whether the round scans the cell whatever its priority. It does not count against the round's limit.
    pub is_required: bool,
}

/// The selected ones among 64 consecutive cells of a segment.
pub(crate) struct SelectedWord {
    pub probe_index: u32,
    pub mask: CellMask,
    /// The index of the first in [`Selection::cells`]. The others follow it.
    pub first_position: u32,
}

/// The cells that a round scans. Pass every segment of the round's clusters to [`crate::Query::open`],
/// in any order and in any number of calls, and then call [`Self::finish`].
#[derive(Default)]
pub struct Selection {
    pub(crate) cells: Vec<SelectedCell>,
    /// None is empty.
    pub(crate) words: Vec<SelectedWord>,
    /// The first of `words` for each probe, then their number.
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

impl SelectedWord {
    #[inline]
    fn get_positions(&self) -> Range<usize> {
        let start = self.first_position as usize;
        start..start + self.mask.bits.count_ones() as usize
    }
}

impl Selection {
    pub fn merge(&mut self, mut other: Self) {
        other.words.iter_mut().for_each(|word| word.first_position += self.cells.len() as u32);
        self.cells.append(&mut other.cells);
        self.words.append(&mut other.words);
        self.result.merge(other.result);
    }

    /// Keeps the best cells of each shard, up to the round's limit. Returns the part of the round's
    /// result that describes the cells.
    pub fn finish(&mut self, model: &Model, round: &Round) -> RoundResult {
        self.words.sort_unstable_by_key(|word| word.mask.get_key());
        if self.cells.len() > round.max_shard_cell_count {
            self.limit_shards(model, round);
        }
        let (mut result, stride) = (std::mem::take(&mut self.result), round.cell_sample_stride);
        result.scanned_masks.extend(self.words.iter().map(|word| word.mask));
        result.sampled_cells.reserve(self.cells.len() / stride as usize + 32);
        self.probe_starts.resize(round.probes.len() + 1, 0);
        // Every multiple of the stride.
        let stride_bits = (u128::from(u64::MAX) / ((1 << stride.min(u64::BITS)) - 1)) as u64;
        for word in &self.words {
            let (probe, cells) = (&round.probes[word.probe_index as usize], word.get_positions());
            self.probe_starts[word.probe_index as usize + 1] += 1;
            result.work.scanned_cell_count += cells.len() as u64;
            let required_cells = self.cells[cells.clone()].iter().filter(|cell| cell.is_required);
            result.work.required_cell_count += required_cells.count() as u64;
            // A cell is sampled if its index equals its cluster modulo the stride.
            let CellMask { cluster, word_index, bits, .. } = word.mask;
            let shift = (cluster ^ (word_index * u64::BITS)) & (stride - 1);
            visit_bits([bits & stride_bits.unbounded_shl(shift)].into_iter(), |bit| {
                let position = cells.start + (bits & ((1 << bit) - 1)).count_ones() as usize;
                result.sampled_cells.push(self.cells[position].get_node(probe));
            });
        }
        let mut sum = 0;
        self.probe_starts.iter_mut().for_each(|start| (*start, sum) = (sum + *start, sum + *start));
        result
    }

    /// Whether the round scans a cell of the segment at position `ordinal` in its cluster.
    pub fn has_cells(&self, probe_index: usize, ordinal: u32) -> bool {
        self.list_cells(probe_index, ordinal).next().is_some()
    }

    /// The positions in `cells` of the cells of a segment, in ranges that are not empty.
    #[inline]
    pub(crate) fn list_cells(
        &self,
        probe_index: usize,
        ordinal: u32,
    ) -> impl Iterator<Item = Range<usize>> {
        let [start, end] = [probe_index, probe_index + 1].map(|index| self.probe_starts[index]);
        let mut words = &self.words[start as usize..end as usize];
        if ordinal > 0 {
            words = &words[words.partition_point(|word| word.mask.segment_ordinal < ordinal)..];
        }
        let words = words.iter().take_while(move |word| word.mask.segment_ordinal == ordinal);
        words.map(SelectedWord::get_positions)
    }

    /// Of cells with equal priorities, the first ones stay.
    fn limit_shards(&mut self, model: &Model, round: &Round) {
        let mut remaining = &mut self.words[..];
        while let Some(first) = remaining.first() {
            let end = model.get_shard_clusters(model.get_shard(first.mask.cluster)).end;
            let (words, word_count);
            word_count = remaining.iter().take_while(|word| word.mask.cluster < end).count();
            (words, remaining) = remaining.split_at_mut(word_count);
            let cells = words.iter().flat_map(|word| &self.cells[word.get_positions()]);
            let required_count = cells.clone().filter(|cell| cell.is_required).count();
            let limit = round.max_shard_cell_count + required_count;
            if cells.count() <= limit {
                continue;
            }
            let mut keys = Vec::new();
            for word in &*words {
                for cell in &self.cells[word.get_positions()] {
                    let node = cell.get_node(&round.probes[word.probe_index as usize]);
                    let priority = round.ranking.compute_priority(node);
                    keys.push((!cell.is_required, !get_sort_key(priority), keys.len()));
                }
            }
            let first_dropped_key = *keys.clone().select_nth_unstable(limit).1;
            let mut keys = keys.into_iter();
            for word in words {
                let (mut positions, mut end) = (word.get_positions(), word.first_position as usize);
                visit_bits([word.mask.bits].into_iter(), |bit| {
                    self.cells[end] = self.cells[positions.next().expect("each bit has a cell")];
                    let is_kept = keys.next().is_some_and(|key| key < first_dropped_key);
                    end += usize::from(is_kept);
                    word.mask.bits ^= u64::from(!is_kept) << bit;
                });
            }
        }
        self.words.retain(|word| word.mask.bits != 0);
    }
}
