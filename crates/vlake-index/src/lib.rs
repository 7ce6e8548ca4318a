//! The clustered index, without I/O or threads. Every call is synchronous CPU work.
#![allow(unused)]
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use vlake_core::{FileId, IdType, Metric, Neighbor, Result, RowIdRef};

pub type ClusterId = u32;
pub type ShardId = u32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexOptions {
    /// The target size of a cluster. The indexer derives the cluster count from it.
    pub cluster_row_count: usize,
    /// The target size of a cell.
    pub cell_row_count: usize,
}
impl Default for IndexOptions {
    fn default() -> Self {
        Self { cluster_row_count: 4000, cell_row_count: 128 }
    }
}

/// Maps table vectors to *points*: normalized (cosine), centered, scaled, padded and rotated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Transform {}
impl Transform {
    /// `sample` holds at least one row-major vector; a few thousand are enough.
    pub fn train(metric: Metric, dimension: usize, sample: &[f32], seed: u64) -> Self {
        todo!()
    }
    pub fn get_point_dimension(&self) -> usize {
        todo!()
    }
    /// Returns row-major points, the input of k-means.
    pub fn apply(&self, vectors: &[f32]) -> Vec<f32> {
        todo!()
    }
}

/// One child of the root of the centroid tree, with its clusters. Up to about 500 clusters, a single branch is best;
/// above, about sqrt(cluster count) branches from `vlake_vector::train_kmeans`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Branch {}
impl Branch {
    /// Trains at most `cluster_count` clusters on the branch's sampled points (at least one; about 64 a cluster).
    pub fn train(transform: &Transform, points: &[f32], cluster_count: usize, seed: u64) -> Self {
        todo!()
    }
    pub fn get_cluster_count(&self) -> usize {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardMap {
    #[default]
    Neighboring,
    Hashed,
}

/// Everything that a generation fixes at training time.
pub struct Model {}
impl Model {
    /// `sample_queries` are a few hundred row-major table vectors, kept for calibration. The model may have fewer shards than `shard_count`.
    pub fn new(
        transform: Transform,
        branches: Vec<Branch>,
        options: IndexOptions,
        shard_count: usize,
        shard_map: ShardMap,
        sample_queries: Vec<f32>,
    ) -> Self {
        todo!()
    }
    pub fn encode(&self) -> Bytes {
        todo!()
    }
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        todo!()
    }
    pub fn get_size_bytes(&self) -> usize {
        todo!()
    }
    pub fn get_cluster_count(&self) -> usize {
        todo!()
    }
    pub fn get_shard_count(&self) -> usize {
        todo!()
    }
    pub fn get_shard(&self, cluster: ClusterId) -> ShardId {
        todo!()
    }
    pub fn get_shard_clusters(&self, shard: ShardId) -> Range<ClusterId> {
        todo!()
    }
    /// Stored rows: search for one more result and ignore the nearest.
    pub fn get_sample_queries(&self) -> std::slice::ChunksExact<'_, f32> {
        todo!()
    }
    /// The size of one entry in [`Entries`] or a block, without a string id's bytes.
    pub fn get_entry_size_bytes(&self) -> usize {
        todo!()
    }
    /// A cluster with more entries must be written as several segments. [`Segment::build`] needs about three times the entries' size.
    pub fn get_max_segment_row_count(&self) -> usize {
        todo!()
    }
    /// The mean squared distance of the training points to their centroids.
    pub fn get_training_error(&self) -> f64 {
        todo!()
    }
    /// Assigns `vector` to a cluster and appends its entry. Returns the squared distance to the centroid: compare its mean with
    /// [`Self::get_training_error`] to detect drift.
    pub fn encode_row(
        &self,
        id: RowIdRef<'_>,
        file_id: FileId,
        row: u32,
        vector: &[f32],
        entries: &mut Entries,
    ) -> f32 {
        todo!()
    }
}

/// One indexed row, borrowed from its container.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub cluster: ClusterId,
    pub file_id: FileId,
    pub row: u32,
    pub id: RowIdRef<'a>,
    code: &'a [i8],
}

/// A list of entries in one buffer.
#[derive(Clone, Default)]
pub struct Entries {}
impl Entries {
    pub fn with_capacity(size_bytes: usize) -> Self {
        todo!()
    }
    pub fn push(&mut self, entry: Entry<'_>) {
        todo!()
    }
    pub fn get(&self, index: usize) -> Entry<'_> {
        todo!()
    }
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Entry<'_>> {
        std::iter::empty()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn clear(&mut self) {
        todo!()
    }
    pub fn get_size_bytes(&self) -> usize {
        todo!()
    }
    /// Sorts by (cluster, file_id, row), without moving the bytes.
    pub fn sort(&mut self) {
        todo!()
    }
    /// Verifies and parses one block of a delta or spill object.
    pub fn decode_block(model: &Model, block: Bytes) -> Result<Self> {
        todo!()
    }
}

/// Writes a delta or spill object: blocks, then their directory.
pub struct BlockWriter {}
impl BlockWriter {
    pub fn new(block_size_bytes: usize) -> Self {
        todo!()
    }
    /// Entries must come in (cluster, file_id, row) order. Returns the next bytes of the object when a block is complete.
    pub fn push(&mut self, model: &Model, entry: Entry<'_>) -> Option<Bytes> {
        todo!()
    }
    /// Returns the rest of the object and the size of the directory at its end.
    pub fn finish(self) -> (Bytes, u64) {
        todo!()
    }
}
#[derive(Clone, Debug)]
pub struct BlockInfo {
    pub first_cluster: ClusterId,
    pub last_cluster: ClusterId,
    pub row_count: u32,
    pub range: Range<u64>,
}
pub struct BlockDirectory {}
impl BlockDirectory {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        todo!()
    }
    /// The blocks that may hold entries of `clusters`; they are adjacent in the object. For a shard's clusters they hold no others.
    pub fn get_blocks(&self, clusters: Range<ClusterId>) -> &[BlockInfo] {
        todo!()
    }
}

/// A base run object is `scan, refine` of each segment in cluster order, then the [`SegmentDirectory`].
pub struct Segment {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub scan: Bytes,
    pub refine: Bytes,
}
impl Segment {
    /// `entries` are of one cluster: at least one, at most [`Model::get_max_segment_row_count`]. Deterministic. A few microseconds a row.
    pub fn build(model: &Model, entries: &Entries) -> Self {
        todo!()
    }
}
#[derive(Clone, Debug)]
pub struct SegmentInfo {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub scan: Range<u64>,
    pub refine: Range<u64>,
}
#[derive(Default)]
pub struct SegmentDirectory {}
impl SegmentDirectory {
    /// Records `segment` as the next bytes of the object.
    pub fn push(&mut self, segment: &Segment) {
        todo!()
    }
    pub fn encode(&self) -> Bytes {
        todo!()
    }
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        todo!()
    }
    pub fn get_segments(&self) -> &[SegmentInfo] {
        todo!()
    }
    /// Indexes into [`Self::get_segments`]; empty for a cluster without rows.
    pub fn find_cluster(&self, cluster: ClusterId) -> Range<usize> {
        todo!()
    }
}
/// Verified bytes, not copied. Fastest when they start on a 64-byte boundary; section sizes are multiples of 64.
#[derive(Clone)]
pub struct ScanSection {}
impl ScanSection {
    pub fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        todo!()
    }
}
#[derive(Clone)]
pub struct RefineSection {}
impl RefineSection {
    pub fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        todo!()
    }
    /// The segment's entries, for a fold.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Entry<'_>> {
        std::iter::empty()
    }
}

/// One cluster's entries of the delta runs after a base run. Append-only; copies share most of their memory.
#[derive(Clone, Default)]
pub struct Overlay {}
impl Overlay {
    /// Entries come in (file_id, row) order, after all earlier ones. About 3 microseconds each at 768 dimensions.
    pub fn push(&mut self, model: &Model, entry: Entry<'_>) {
        todo!()
    }
    pub fn get_size_bytes(&self) -> usize {
        todo!()
    }
}

/// A vector prepared for one model, with the scratch memory of its scans. Every node that takes part creates its own.
pub struct Query<'a> {
    model: &'a Model,
}
impl<'a> Query<'a> {
    /// `vector` has the table's dimension, is finite, and is not zero under cosine.
    pub fn new(model: &'a Model, vector: &[f32]) -> Self {
        todo!()
    }
    /// Scans `parts`: the segments and overlays of the round's clusters, or any subset of them if the results of all subsets are merged.
    /// Fails with the parts whose refine section is needed and was not readable: load them and call again.
    pub fn scan(
        &mut self,
        round: &Round,
        parts: &[Part<'_>],
        is_hidden: &dyn Fn(RowIdRef<'_>, FileId) -> bool,
    ) -> Result<RoundResult, MissingSections> {
        todo!()
    }
}
/// A segment or overlay of the cluster `round.probes[probe_index]`.
pub struct Part<'a> {
    pub probe_index: usize,
    pub rows: Rows<'a>,
}
pub enum Rows<'a> {
    Segment {
        scan: &'a ScanSection,
        refine: Refine<'a>,
    },
    /// Only the entries with `file_id < covered_end` count, so one overlay serves older snapshots too.
    Overlay {
        overlay: &'a Overlay,
        covered_end: FileId,
    },
}
pub enum Refine<'a> {
    Resident(&'a RefineSection),
    /// Fills the buffer with verified bytes from an offset in the section (from a disk cache), or returns false.
    Cached(&'a dyn Fn(u64, &mut [u8]) -> bool),
    Absent,
}
#[derive(Debug)]
pub struct MissingSections {
    pub part_indexes: Vec<usize>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub cluster: ClusterId,
}
/// One step of a search. To split it among owners, clone it and retain some of the probes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub probes: Vec<Probe>,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundResult {}
impl RoundResult {
    pub fn merge(&mut self, other: Self) {
        todo!()
    }
}

/// The coordinator's state: `while let Some(round) = search.plan_round(&query) { search.absorb(result of all probes) }`. About 2 to 4 rounds.
pub struct Search {}
impl Search {
    /// `effort` is the generation's `search_effort`.
    pub fn new(query: &Query<'_>, k: usize, effort: f32) -> Self {
        todo!()
    }
    pub fn plan_round(&mut self, query: &Query<'_>) -> Option<Round> {
        todo!()
    }
    pub fn absorb(&mut self, result: RoundResult) {
        todo!()
    }
    pub fn get_probed_cluster_count(&self) -> usize {
        todo!()
    }
    pub fn get_scanned_row_count(&self) -> u64 {
        todo!()
    }
    /// The nearest `k` live rows, or all if the index has fewer, with estimated distances.
    pub fn finish(self, query: &Query<'_>) -> Vec<Neighbor> {
        todo!()
    }
}

/// A search with this effort stands in for brute force.
pub const REFERENCE_EFFORT: f32 = 16.0;
/// Finds the smallest effort that keeps the recall promise: `while let Some(effort) = calibration.get_trial_effort() { calibration.record(mean recall at that effort) }`.
pub struct Calibration {}
impl Calibration {
    pub fn new(initial_effort: f32) -> Self {
        todo!()
    }
    pub fn get_trial_effort(&self) -> Option<f32> {
        todo!()
    }
    pub fn record(&mut self, recall: f64) {
        todo!()
    }
    pub fn finish(self) -> f32 {
        todo!()
    }
}
/// The share of `expected` for which `actual` has a row that is as near.
pub fn compute_recall(actual: &[Neighbor], expected: &[Neighbor]) -> f64 {
    todo!()
}
