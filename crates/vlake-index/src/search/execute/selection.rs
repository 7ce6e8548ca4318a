//! The cells that a round scans, each with all that the scan needs of its segment's head.

use std::ops::Range;

use vlake_vector::{Bf16, get_sort_key, vectorize, visit_bits};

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
}

/// The selected ones among 64 consecutive cells of a segment.
pub(crate) struct SelectedWord {
    pub probe_index: u32,
    pub mask: CellMask,
    /// The cells that the round scans whatever their priorities. They do not count against the round's limit.
    pub required_bits: u64,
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
    /// The position in [`Selection::cells`] of the cell with `bit`.
    #[inline]
    fn locate_cell(&self, bit: usize) -> usize {
        self.first_position as usize + (self.mask.bits & ((1 << bit) - 1)).count_ones() as usize
    }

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
        // The baseline instruction set cannot count bits.
        vectorize(
            #[inline(always)]
            || {
                if self.cells.len() > round.max_shard_cell_count {
                    self.limit_shards(model, round);
                }
                self.describe_cells(round)
            },
        )
    }

    #[inline(always)]
    fn describe_cells(&mut self, round: &Round) -> RoundResult {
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
            result.work.required_cell_count += u64::from(word.required_bits.count_ones());
            // A cell is sampled if its index equals its cluster modulo the stride.
            let CellMask { cluster, word_index, bits, .. } = word.mask;
            let shift = (cluster ^ (word_index * u64::BITS)) & (stride - 1);
            visit_bits([bits & stride_bits.unbounded_shl(shift)].into_iter(), |bit| {
                result.sampled_cells.push(self.cells[word.locate_cell(bit)].get_node(probe));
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
        let (start, end) = (self.probe_starts[probe_index], self.probe_starts[probe_index + 1]);
        let mut words = &self.words[start as usize..end as usize];
        if ordinal > 0 {
            words = &words[words.partition_point(|word| word.mask.segment_ordinal < ordinal)..];
        }
        let words = words.iter().take_while(move |word| word.mask.segment_ordinal == ordinal);
        words.map(SelectedWord::get_positions)
    }

    /// Of cells with equal priorities, the first ones stay.
    #[inline(always)]
    fn limit_shards(&mut self, model: &Model, round: &Round) {
        let mut remaining = &mut self.words[..];
        while let Some(first) = remaining.first() {
            let end = model.get_shard_clusters(model.get_shard(first.mask.cluster)).end;
            let (words, word_count);
            word_count = remaining.iter().take_while(|word| word.mask.cluster < end).count();
            (words, remaining) = remaining.split_at_mut(word_count);
            let count_ranked_cells =
                |word: &SelectedWord| (word.mask.bits ^ word.required_bits).count_ones() as usize;
            let (limit, ranked_count) =
                (round.max_shard_cell_count, words.iter().map(count_ranked_cells).sum());
            if ranked_count <= limit {
                continue;
            }
            let mut keys = Vec::with_capacity(ranked_count);
            for word in &*words {
                let probe = &round.probes[word.probe_index as usize];
                visit_bits([word.mask.bits ^ word.required_bits].into_iter(), |bit| {
                    let node = self.cells[word.locate_cell(bit)].get_node(probe);
                    let key = !get_sort_key(round.ranking.compute_priority(node));
                    keys.push(i64::from(key) << 32 | keys.len() as i64);
                });
            }
            let first_dropped_key = *keys.clone().select_nth_unstable(limit).1;
            let mut keys = keys.into_iter();
            for word in words {
                let (mut positions, mut end) = (word.get_positions(), word.first_position as usize);
                visit_bits([word.mask.bits].into_iter(), |bit| {
                    self.cells[end] = self.cells[positions.next().expect("each bit has a cell")];
                    let is_kept = word.required_bits >> bit & 1 == 1
                        || keys.next().is_some_and(|key| key < first_dropped_key);
                    end += usize::from(is_kept);
                    word.mask.bits ^= u64::from(!is_kept) << bit;
                });
            }
        }
        self.words.retain(|word| word.mask.bits != 0);
    }
}
