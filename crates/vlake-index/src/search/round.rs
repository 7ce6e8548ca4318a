//! The messages between a coordinator and the owners of shards.
//!
//! A `cluster_node` is an index into the coordinator's list of scored clusters. Owners only echo it.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::{FileId, RowId};
use vlake_vector::{get_sort_key, sort_by_integer};

use super::cell_moments::CellMoments;
use super::ranking::{Node, Ranking};
use super::round_filter::{MatchReport, RoundFilter};
use crate::{ClusterId, Model, ShardId};

/// Bounds the candidates beyond [`Round::candidate_count`], and so the rows that are rescored. A search that
/// returns more rows than this may have dropped others that its codes cannot tell from them.
pub const MAX_AMBIGUOUS_ROW_COUNT: usize = 20_000;

/// A cell is *repeated* only if the equal one before it has this many rows, which suffice for a `k` of as many.
pub(crate) const MIN_REPEATED_ROW_COUNT: usize = 64;

/// One step of a search, in which owners open, scan and refine. [`Round::select`] splits it among them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// Sorted by cluster, and so by shard.
    pub probes: Vec<Probe>,
    /// The cells that earlier rounds have scanned, sorted.
    pub(crate) scanned_masks: Vec<CellMask>,
    /// The length of the query, to which all scores refer.
    pub(crate) query_scale: f32,
    /// See [`super::Query::projection`].
    pub(crate) projection: Option<Arc<[f32]>>,
    pub(crate) ranking: Ranking,
    /// The round scans the cells with a higher priority, but only the best `max_shard_cell_count` of
    /// each shard.
    pub(crate) min_priority: f32,
    pub(crate) max_shard_cell_count: usize,
    /// A row that equals the query is in this cluster unless a cell of another is nearer, so the round scans it whole. `None` under dot.
    pub(crate) nearest_cluster: Option<ClusterId>,
    /// The round scans all segments of these, whatever the priorities of their cells.
    pub(crate) dense_clusters: Vec<ClusterId>,
    /// Whether the round leaves out the cells that repeat an earlier one, as those of copies of one row do.
    pub(crate) skips_repeated_cells: bool,
    /// The round also scans each cell in which the estimate of the rows' mean score is at most this many standard
    /// deviations below the k-th key.
    pub(crate) mean_deviation_count: f32,
    /// The result lists one in this many of the scanned cells. A power of two.
    pub(crate) cell_sample_stride: u32,
    /// Whether the result has the moments of the cells.
    pub(crate) measures_cells: bool,
    /// The number of candidates to keep.
    pub(crate) candidate_count: usize,
    /// The number of samples that the rank rule reads.
    pub sample_count: usize,
    /// A row's bound lies this many standard deviations above its estimate.
    pub(crate) deviation_count: f32,
    /// Whether that bound also allows for rows on the rare dimensions of the query, and for outliers that point along it.
    pub(crate) allows_for_rarity: bool,
    /// The keys of the best candidates of earlier rounds, best first.
    pub(crate) best_keys: Vec<f32>,
    /// A round with a filter needs [`Self::apply_matches`] on the node that executes it.
    pub filter: Option<RoundFilter>,
    /// Whether the candidates get their attribute values.
    pub(crate) returns_attributes: bool,
    /// See [`super::RowOptions::max_value_bytes`].
    pub(crate) max_value_bytes: Option<usize>,
    /// See [`super::RowOptions::keeps_equal_codes`].
    pub(crate) keeps_equal_codes: bool,
}

/// A cluster that a round opens.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub cluster: ClusterId,
    pub(crate) node: u32,
    pub(crate) centroid: Node,
    /// Whether no earlier round has opened the cluster. Only then does the round scan its overlay.
    pub is_new: bool,
    /// Whether the round's filter names all matches of the cluster.
    pub(crate) has_listed_rows: bool,
}

/// One bit for each of 64 consecutive cells of a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CellMask {
    pub cluster: ClusterId,
    pub segment_ordinal: u32,
    pub word_index: u32,
    pub bits: u64,
}

impl CellMask {
    pub fn get_key(&self) -> (ClusterId, u32, u32) {
        (self.cluster, self.segment_ordinal, self.word_index)
    }
}

impl Round {
    /// The part of the round that concerns `shards`, which are sorted.
    pub fn select(&self, model: &Model, shards: &[ShardId]) -> Self {
        let is_selected = |cluster| shards.binary_search(&model.get_shard(cluster)).is_ok();
        let ranges = Vec::from_iter(shards.iter().map(|&shard| model.get_shard_clusters(shard)));
        Self {
            probes: copy_ranges(&self.probes, &ranges, |probe| probe.cluster),
            scanned_masks: copy_ranges(&self.scanned_masks, &ranges, |mask| mask.cluster),
            dense_clusters: self.dense_clusters.clone(),
            best_keys: self.best_keys.clone(),
            projection: self.projection.clone(),
            filter: self.filter.as_ref().map(|filter| filter.select(is_selected)),
            ..*self
        }
    }

    /// Removes the shards for which `is_accepted` is false, and returns them. It calls `is_accepted` once for each
    /// shard, because its result may change: a shard that is scanned in part and also declined returns rows twice.
    pub fn retain_shards(
        &mut self,
        model: &Model,
        mut is_accepted: impl FnMut(ShardId) -> bool,
    ) -> Vec<ShardId> {
        let (accepted_shards, declined_shards): (Vec<_>, Vec<_>) =
            self.list_shards(model).partition(|&shard| is_accepted(shard));
        if !declined_shards.is_empty() {
            *self = self.select(model, &accepted_shards);
        }
        declined_shards
    }

    /// The k-th key of the earlier rounds, if they have found that many rows.
    #[inline]
    pub(crate) fn get_threshold(&self) -> Option<f32> {
        self.best_keys.get(self.candidate_count - 1).copied()
    }

    /// In increasing order.
    pub fn list_shards(&self, model: &Model) -> impl Iterator<Item = ShardId> {
        let mut previous = None;
        let shards = self.probes.iter().map(|probe| model.get_shard(probe.cluster));
        shards.filter(move |&shard| previous.replace(shard) != Some(shard))
    }

    /// The cells of a segment that earlier rounds have scanned.
    pub(crate) fn find_scanned_masks(
        &self,
        cluster: ClusterId,
        ordinal: u32,
    ) -> impl Iterator<Item = &CellMask> {
        let start = self.scanned_masks.partition_point(|it| it.get_key() < (cluster, ordinal, 0));
        let masks = self.scanned_masks[start..].iter();
        masks.take_while(move |mask| (mask.cluster, mask.segment_ordinal) == (cluster, ordinal))
    }
}

/// The `items` whose cluster is in one of `ranges`. Both are sorted. It does not visit the other items, which each
/// owner of a round would do again.
fn copy_ranges<T: Copy>(
    mut items: &[T],
    ranges: &[Range<ClusterId>],
    get_cluster: impl Fn(&T) -> ClusterId,
) -> Vec<T> {
    let mut slices = Vec::with_capacity(ranges.len());
    for range in ranges {
        items = &items[items.partition_point(|item| get_cluster(item) < range.start)..];
        let count = items.iter().take_while(|item| get_cluster(item) < range.end).count();
        slices.extend(items.split_off(..count));
    }
    slices.concat()
}

/// What a search, or a part of one, has read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkCounts {
    /// The cells of the opened clusters.
    pub opened_cell_count: u64,
    /// Those of them that were left out. See [`Round::skips_repeated_cells`].
    pub repeated_cell_count: u64,
    pub scanned_cell_count: u64,
    /// Those of the scanned cells that were not selected by their priority.
    pub required_cell_count: u64,
    pub scanned_row_count: u64,
    /// The only count that depends on how the rounds were split.
    pub refined_row_count: u64,
}

impl std::ops::AddAssign for WorkCounts {
    fn add_assign(&mut self, other: Self) {
        self.opened_cell_count += other.opened_cell_count;
        self.repeated_cell_count += other.repeated_cell_count;
        self.scanned_cell_count += other.scanned_cell_count;
        self.required_cell_count += other.required_cell_count;
        self.scanned_row_count += other.scanned_row_count;
        self.refined_row_count += other.refined_row_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundResult {
    /// Includes every live row that belongs among the best `candidate_count`.
    pub(crate) candidates: Vec<Candidate>,
    /// Includes the best `sample_count` live rows whose bound reaches the key of the last of those.
    pub(crate) samples: Vec<Sample>,
    /// Includes the key of every row with a tombstone that reaches that key.
    pub(crate) hidden_keys: Vec<f32>,
    pub(crate) scanned_masks: Vec<CellMask>,
    /// See [`Round::cell_sample_stride`].
    pub(crate) sampled_cells: Vec<Node>,
    pub(crate) moments: CellMoments,
    pub(crate) matches: MatchReport,
    pub(crate) work: WorkCounts,
}

/// A refined live row, and where it was found.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// The score, capped by `bound`. Ranking by it makes pruning by the bound exact, although the
    /// bound holds only with high probability.
    pub key: f32,
    pub bound: f32,
    /// The quantization step that describes the error in the score; zero if the entry has the row's vector.
    pub code_step: f32,
    /// Whether the row is one of a segment that lies far outside the scan space.
    pub is_outlier: bool,
    pub cluster_node: u32,
    /// `None` for a row of an overlay.
    pub cell: Option<Node>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub key: f32,
    /// Exact if the entry has the row's vector. It orders rows whose keys are equal after rounding.
    pub score: f64,
    /// The highest key that the row could have, relative to others, without the errors of the codes.
    pub max_key: f32,
    /// The standard deviation of the error in `score`.
    pub deviation: f32,
    pub id: RowId,
    pub file_id: FileId,
    pub row: u32,
    pub attributes: Option<Bytes>,
    /// The part and its row, during the scan that found the candidate.
    #[serde(skip)]
    pub source: (u32, u32),
}

impl Candidate {
    fn compare_best_first(&self, other: &Self) -> Ordering {
        other
            .key
            .total_cmp(&self.key)
            .then(other.score.total_cmp(&self.score))
            .then(other.max_key.total_cmp(&self.max_key))
            .then((self.file_id, self.row).cmp(&(other.file_id, other.row)))
    }
}

/// Sorts `candidates` best first. Keeps `count` of them, and further ones that could belong among those within
/// the error of their codes. Of rows with equal codes these are the first `count` and the last, unless
/// `keeps_equal_codes`. Returns the key of the last of the best `count`, or `min_threshold` if that is higher.
pub(crate) fn select_candidates(
    candidates: &mut Vec<Candidate>,
    count: usize,
    min_threshold: f32,
    keeps_equal_codes: bool,
) -> f32 {
    candidates.retain(|candidate| candidate.max_key >= min_threshold);
    candidates.sort_unstable_by(Candidate::compare_best_first);
    let threshold = candidates.get(count - 1).map_or(f32::MIN, |last| last.key).max(min_threshold);
    let get_keys = |row: &Candidate| (row.key, row.score, row.max_key);
    let mut is_kept = Vec::with_capacity(candidates.len());
    for rows in candidates.chunk_by(|left, right| get_keys(left) == get_keys(right)) {
        let is_ambiguous = rows[0].max_key > rows[0].key && rows[0].max_key >= threshold;
        for index in 0..rows.len() {
            let is_sampled = keeps_equal_codes || index < count || index == rows.len() - 1;
            is_kept.push(is_kept.len() < count || is_ambiguous && is_sampled);
        }
    }
    let mut is_kept = is_kept.into_iter();
    candidates.retain(|_| is_kept.next() == Some(true));
    candidates.truncate(count + MAX_AMBIGUOUS_ROW_COUNT);
    threshold
}

/// Copies the shorter list, so the order of the two is arbitrary.
pub(crate) fn concatenate<T>(list: &mut Vec<T>, mut other: Vec<T>) {
    if list.len() < other.len() {
        std::mem::swap(list, &mut other);
    }
    list.append(&mut other);
}

impl RoundResult {
    /// Adds the result of another part of the same round.
    pub fn merge(&mut self, other: Self) {
        concatenate(&mut self.candidates, other.candidates);
        concatenate(&mut self.samples, other.samples);
        concatenate(&mut self.hidden_keys, other.hidden_keys);
        concatenate(&mut self.scanned_masks, other.scanned_masks);
        concatenate(&mut self.sampled_cells, other.sampled_cells);
        self.matches.merge(other.matches);
        self.moments.merge(other.moments);
        self.work += other.work;
    }

    /// Drops the candidates that others exclude from the answer of `round`. Each can hold long attributes.
    pub fn prune_candidates(&mut self, round: &Round) {
        let Round { candidate_count, keeps_equal_codes, .. } = *round;
        select_candidates(&mut self.candidates, candidate_count, f32::MIN, keeps_equal_codes);
    }

    /// Shortens the result for a reply, without a change of the answer. It drops each sample that has
    /// `sample_count` others with a higher key and at least its bound.
    pub fn prune_samples(&mut self, sample_count: usize) {
        if self.samples.len() <= 2 * sample_count {
            return;
        }
        sort_by_integer(&mut self.samples, |sample| !get_sort_key(sample.bound));
        let mut best_keys = BinaryHeap::from(vec![Reverse(i32::MIN); sample_count]);
        self.samples.retain(|sample| {
            let mut lowest = best_keys.peek_mut().expect("sample_count is positive");
            let is_kept = get_sort_key(sample.key) >= lowest.0;
            if is_kept {
                lowest.0 = get_sort_key(sample.key);
            }
            is_kept
        });
    }
}
