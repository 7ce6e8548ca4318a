//! The scan codes of all cells, by which a row is assigned to the cluster that has its nearest cell.
//!
//! ```text
//! map  = | size: u64 | trailer | part | size: u64 | trailer | part | ... |     one part for each shard
//! part = | blocks of each cluster | block count of each cluster: u16 | trailer |
//! ```
//!
//! Only index nodes hold it. No search depends on it: a row in any cluster is a valid entry. See
//! journal/cell-assignment.md.

use std::ops::Range;

use bytes::Bytes;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Error, Result};
use vlake_vector::{
    BLOCK_ROW_COUNT, DIMENSION_ALIGNMENT, Match, ScanJob, measure_values, prefetch, select_greater,
};

use super::Model;
use crate::run::{FIRST_SEGMENT_LABEL, encode_cell_means};
use crate::{ClusterId, Entries, IndexOptions, ShardId};

const FORMAT: Format = Format { name: "cell map", magic: *b"VLCM", version: 1 };
/// A backup checks an object as a sequence of envelopes, so the size of a part has one too.
const SIZE_FORMAT: Format = Format { name: "cell map", magic: *b"VLCZ", version: 1 };

/// A row is compared with the cells of this many nearest clusters.
pub(crate) const CANDIDATE_COUNT: usize = 8;
/// A row's squared distance from its centroid is at most this times that from the nearest one, so the
/// clusters' radii and the ranks of a search's clusters remain valid.
const MAX_SQUARED_DISTANCE_RATIO: f32 = 1.5;
/// A search reaches a cell only through its cluster, so this share of the cluster's score is added to the cell's.
const CLUSTER_SCORE_WEIGHT: f32 = 0.1;
/// A search opens all clusters of a smaller table, and scans most of their cells.
const MIN_CLUSTER_COUNT: usize = 16;
/// The cells of a cluster have the labels from 1 to this many blocks' worth.
const MAX_BLOCK_COUNT: usize = FIRST_SEGMENT_LABEL as usize / BLOCK_ROW_COUNT - 1;

/// Every cluster has one block at this size of a cell.
const COARSEST_CELL_ROW_COUNT: usize = usize::MAX;
/// A cluster's block count and block range.
const CLUSTER_SIZE_BYTES: usize = size_of::<u16>() + size_of::<Range<u32>>();

/// The nearest clusters of a row, nearest first, with scores of `-squared_distance / 2`. Absent ones have a score
/// of minus infinity.
pub(crate) type Candidates = [Match; CANDIDATE_COUNT];

/// The lowest score of a cluster that can get a row whose nearest cluster has `nearest_score`.
pub(crate) fn compute_min_candidate_score(nearest_score: f32) -> f32 {
    // Rounding can make a score positive.
    nearest_score.min(MAX_SQUARED_DISTANCE_RATIO * nearest_score)
}

/// Where a row is stored.
#[derive(Clone, Copy)]
pub(super) struct Placement {
    pub cluster: ClusterId,
    /// See [`crate::Entry::cell_label`].
    pub cell_label: u16,
    /// The row's squared distance from the centroid of `cluster`, minus that from the nearest centroid.
    pub squared_distance_excess: f32,
}

impl Placement {
    pub fn from_nearest_cluster(cluster: ClusterId) -> Self {
        Self { cluster, cell_label: 0, squared_distance_excess: 0.0 }
    }
}

impl IndexOptions {
    /// What the cell map of `row_count` rows takes at most: with one block a cluster, and with cells of the target size.
    pub fn estimate_cell_map_sizes(&self, row_count: u64, dimension: usize) -> Range<usize> {
        let code_size_bytes = dimension.next_multiple_of(DIMENSION_ALIGNMENT) / 4 + 4;
        let estimate = |cell_row_count| {
            (row_count as usize).div_ceil(self.cluster_row_count)
                * self.measure_mapped_cluster(BLOCK_ROW_COUNT * code_size_bytes, cell_row_count)
        };
        estimate(COARSEST_CELL_ROW_COUNT)..estimate(self.cell_row_count)
    }

    /// The mean size of a cluster in a cell map.
    fn measure_mapped_cluster(&self, block_size_bytes: usize, cell_row_count: usize) -> usize {
        // A cluster's last block is half empty on average.
        let cell_count = self.cluster_row_count / cell_row_count + BLOCK_ROW_COUNT / 2;
        cell_count.max(BLOCK_ROW_COUNT) * block_size_bytes / BLOCK_ROW_COUNT + CLUSTER_SIZE_BYTES
    }
}

pub struct CellMap {
    /// The sealed part of each shard.
    parts: Vec<Bytes>,
    /// For each cluster, the bytes of its blocks in its shard's part.
    block_ranges: Vec<Range<u32>>,
}

/// The blocks of some clusters of one shard, in cluster order.
#[derive(Default)]
pub struct CellMapPart {
    blocks: Vec<u8>,
    block_counts: Vec<(ClusterId, u16)>,
}

impl CellMapPart {
    /// Trains the cells of one cluster on `entries`, with about `cell_row_count` of them in each. Cells that are coarser
    /// than the model's are as many as fill their last block.
    pub fn train(model: &Model, entries: &Entries, cell_row_count: usize) -> Self {
        let cell_count = (entries.len().div_ceil(cell_row_count).next_multiple_of(BLOCK_ROW_COUNT))
            .min(entries.len().div_ceil(model.options.cell_row_count));
        let blocks =
            encode_cell_means(model, entries, cell_count.min(MAX_BLOCK_COUNT * BLOCK_ROW_COUNT));
        let block_count = blocks.len() / model.transform.get_scan_codec().get_block_size_bytes();
        Self { blocks, block_counts: vec![(entries.get_cluster(0), block_count as u16)] }
    }

    /// Ignores `other` if it has further cells of the last cluster.
    pub fn append(&mut self, other: Self) {
        let get_cluster = |item: Option<&(ClusterId, u16)>| item.map(|(cluster, _)| *cluster);
        if get_cluster(self.block_counts.last()) < get_cluster(other.block_counts.first()) {
            self.blocks.extend(other.blocks);
            self.block_counts.extend(other.block_counts);
        }
    }

    pub fn encode(mut self, model: &Model, shard: ShardId) -> Bytes {
        let mut block_counts = self.block_counts.into_iter().peekable();
        for cluster in model.get_shard_clusters(shard) {
            let count = block_counts.next_if(|item| item.0 == cluster).map_or(0, |item| item.1);
            self.blocks.extend(count.to_le_bytes());
        }
        FORMAT.seal(self.blocks)
    }
}

impl CellMap {
    /// Whether `model` has enough clusters to gain from a map.
    pub fn is_useful_for(model: &Model) -> bool {
        model.get_cluster_count() >= MIN_CLUSTER_COUNT
    }

    /// The smallest size of a cell, from the model's on, at which a map takes at most about `max_size_bytes`. `None` if
    /// the model has too few clusters to gain from a map, or if one block a cluster does not fit.
    pub fn choose_cell_row_count(model: &Model, max_size_bytes: usize) -> Option<usize> {
        let IndexOptions { cluster_row_count, cell_row_count, .. } = model.options;
        let block_size_bytes = model.transform.get_scan_codec().get_block_size_bytes();
        let cluster_size_bytes = max_size_bytes / model.get_cluster_count();
        let padding_size_bytes = block_size_bytes / 2 + CLUSTER_SIZE_BYTES;
        let max_cell_count = cluster_size_bytes.saturating_sub(padding_size_bytes)
            * BLOCK_ROW_COUNT
            / block_size_bytes;
        let cell_row_count = match max_cell_count {
            BLOCK_ROW_COUNT.. => cluster_row_count.div_ceil(max_cell_count).max(cell_row_count),
            _ => COARSEST_CELL_ROW_COUNT,
        };
        (Self::is_useful_for(model) && Self::estimate_min_size_bytes(model) <= max_size_bytes)
            .then_some(cell_row_count)
    }

    /// The size of a map whose cells have `cell_row_count` rows.
    pub fn estimate_size_bytes(model: &Model, cell_row_count: usize) -> usize {
        let block_size_bytes = model.transform.get_scan_codec().get_block_size_bytes();
        model.get_cluster_count()
            * model.options.measure_mapped_cluster(block_size_bytes, cell_row_count)
    }

    /// The size of a map with one block a cluster.
    pub fn estimate_min_size_bytes(model: &Model) -> usize {
        Self::estimate_size_bytes(model, COARSEST_CELL_ROW_COUNT)
    }

    /// `parts` are the results of [`CellMapPart::encode`] for all shards.
    pub fn from_parts(model: &Model, parts: Vec<Bytes>) -> Result<Self> {
        let create_error = || Error::corrupt("cell map does not match the index model");
        if parts.len() != model.get_shard_count() {
            return Err(create_error());
        }
        let block_size_bytes = model.transform.get_scan_codec().get_block_size_bytes();
        let mut block_ranges = Vec::with_capacity(model.get_cluster_count());
        for (shard, part) in (0..).zip(&parts) {
            let payload = FORMAT.open(part)?;
            let table_size_bytes = model.get_shard_clusters(shard).len() * size_of::<u16>();
            let blocks_end =
                payload.len().checked_sub(table_size_bytes).ok_or_else(create_error)?;
            let mut start = 0;
            for &count in payload[blocks_end..].as_chunks().0 {
                let block_count = usize::from(u16::from_le_bytes(count));
                let end = start + block_count * block_size_bytes;
                if block_count > MAX_BLOCK_COUNT || end > blocks_end.min(u32::MAX as usize) {
                    return Err(create_error());
                }
                block_ranges.push(start as u32..end as u32);
                start = end;
            }
        }
        Ok(Self { parts, block_ranges })
    }

    /// The consecutive pieces of the stored object.
    pub fn encode(&self) -> impl Iterator<Item = Bytes> {
        let encode_size =
            |part: &Bytes| SIZE_FORMAT.seal((part.len() as u64).to_le_bytes().to_vec());
        self.parts.iter().flat_map(move |part| [encode_size(part), part.clone()])
    }

    pub fn decode(model: &Model, mut bytes: Bytes) -> Result<Self> {
        let mut parts = Vec::new();
        while !bytes.is_empty() {
            let header = bytes.split_to(bytes.len().min(size_of::<u64>() + TRAILER_SIZE_BYTES));
            let size_bytes = SIZE_FORMAT.open(&header)?.try_into().ok().map(u64::from_le_bytes);
            let size_bytes = size_bytes.filter(|size_bytes| *size_bytes <= bytes.len() as u64);
            let size_bytes = size_bytes.ok_or_else(|| Error::corrupt("cell map is truncated"))?;
            parts.push(bytes.split_to(size_bytes as usize));
        }
        Self::from_parts(model, parts)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum::<usize>() + size_of_val(&*self.block_ranges)
    }

    #[inline]
    fn get_blocks(&self, model: &Model, cluster: ClusterId) -> &[u8] {
        let Range { start, end } = self.block_ranges[cluster as usize];
        &self.parts[model.get_shard(cluster) as usize][start as usize..end as usize]
    }

    /// Places each row in its nearest cell among those of its `candidates`. `coordinates` are the rows' in the scan
    /// space, row-major.
    pub(super) fn place_rows(
        &self,
        model: &Model,
        coordinates: &mut [f32],
        candidates: &[Candidates],
    ) -> Vec<Placement> {
        let (space, codec) = (&model.transform.scan_space, model.transform.get_scan_codec());
        let mut remaining_rows = candidates.iter();
        let mut list_next_blocks = || {
            remaining_rows.next().map_or_else(Default::default, |it| self.list_blocks(model, it))
        };
        let mut next_blocks = list_next_blocks();
        let mut scores = vec![[0.0; BLOCK_ROW_COUNT]; CANDIDATE_COUNT * MAX_BLOCK_COUNT];
        let place_row = |(coordinates, candidates): (&mut [f32], &Candidates)| {
            let blocks = std::mem::replace(&mut next_blocks, list_next_blocks());
            // No training row was there, so its centroid is all that is known.
            if blocks[0].is_empty() {
                return Placement::from_nearest_cluster(candidates[0].index);
            }
            space.convert_to_query(coordinates);
            let (tables, mut starts) = (codec.create_tables(coordinates), [0; CANDIDATE_COUNT + 1]);
            for (rank, blocks) in blocks.iter().enumerate() {
                prefetch(next_blocks[rank]);
                starts[rank + 1] = starts[rank] + blocks.len() / codec.get_block_size_bytes();
                let base_score = (1.0 + CLUSTER_SCORE_WEIGHT) * candidates[rank].score;
                let job = ScanJob { blocks, base_score, ..ScanJob::default() };
                tables.score_rows(&job, &mut scores[starts[rank]..starts[rank + 1]]);
            }
            let Some(cell) = find_first_max(scores[..starts[CANDIDATE_COUNT]].as_flattened())
            else {
                return Placement::from_nearest_cluster(candidates[0].index);
            };
            let rank = starts.partition_point(|start| start * BLOCK_ROW_COUNT <= cell) - 1;
            Placement {
                cluster: candidates[rank].index,
                cell_label: (cell - starts[rank] * BLOCK_ROW_COUNT) as u16 + 1,
                squared_distance_excess: 2.0 * (candidates[0].score - candidates[rank].score),
            }
        };
        coordinates.chunks_exact_mut(codec.get_dimension()).zip(candidates).map(place_row).collect()
    }

    /// A candidate that is absent or too far has no blocks.
    fn list_blocks(&self, model: &Model, candidates: &Candidates) -> [&[u8]; CANDIDATE_COUNT] {
        let min_score = compute_min_candidate_score(candidates[0].score);
        let mut all_blocks = [&[][..]; CANDIDATE_COUNT];
        for (blocks, candidate) in all_blocks.iter_mut().zip(candidates) {
            if candidate.score >= min_score {
                *blocks = self.get_blocks(model, candidate.index);
            }
        }
        all_blocks
    }
}

fn find_first_max(values: &[f32]) -> Option<usize> {
    let masks = select_greater(values, measure_values(values).max.next_down());
    let (chunk, mask) = masks.enumerate().find(|(_, mask)| *mask != 0)?;
    Some(chunk * u64::BITS as usize + mask.trailing_zeros() as usize)
}
