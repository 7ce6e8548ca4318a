//! Everything that a generation fixes at training time.

mod batch_routing;
mod cell_map;
mod encode;
mod level;
mod query_axes;
mod routes;
mod scan_space;
mod shard_order;
mod tails;
mod transform;
mod tree;

use std::ops::Range;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::{Format, read_version};
use vlake_core::{Error, Result};
use vlake_vector::{CodeMatrix, DIMENSION_ALIGNMENT, ScaledCode};

pub(crate) use self::cell_map::{CANDIDATE_COUNT, Candidates, compute_min_candidate_score};
pub use self::cell_map::{CellMap, CellMapPart};
pub use self::encode::SourceRow;
pub(crate) use self::level::Level;
pub use self::routes::{Routes, Routing};
pub(crate) use self::scan_space::{Projection, RETAINED_VARIANCE, ScanSpace};
pub use self::shard_order::compute_shard_group_size;
use self::shard_order::order_branches;
pub use self::transform::Transform;
pub(crate) use self::transform::{DistanceScale, MAX_QUERY_SCALE, MAX_RELIABLE_NORM};
pub use self::tree::Branch;
use self::tree::MIN_GROUPED_CLUSTER_COUNT;
pub(crate) use self::tree::{Centroid, Centroids};
use crate::legacy::{Limitations, apply_model_version, model_v1};
use crate::run::DetailKind;
use crate::{ClusterId, Entries, ShardId};

const FORMAT: Format = Format { name: "index model", magic: *b"VLMD", version: 3 };

/// The highest [`IndexOptions::precision`].
pub const MAX_PRECISION: u8 = 2;

/// Up to this dimension, each row has a short code: at most 48 bytes, which make rescoring rare around
/// deleted rows. See journal/code-precision.md.
const MAX_SHORT_CODE_DIMENSION: usize = 192;
/// Scan codes of centroids save no time below this total size, or in a tree that is too narrow for groups.
/// See journal/routing.md.
const MIN_CODED_SIZE_BYTES: usize = 1536 << 10;
/// A cluster's scale, sum, norm, radius, flag, id and location.
const CLUSTER_OVERHEAD_BYTES: usize = 29;
pub(crate) const MAX_SEGMENT_ROW_COUNT: usize = 16_384;
const MAX_SEGMENT_ENTRY_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexOptions {
    /// The target size of a cluster. The indexer derives the cluster count from it.
    pub cluster_row_count: usize,
    /// The target size of a cell.
    pub cell_row_count: usize,
    /// At 0, precision follows the data. At 1, scan codes have two bits for every dimension, and every
    /// row keeps its fine code. At 2, every row keeps its vector instead. A rebuild raises it if the
    /// generation cannot reach the recall target, because it costs 2 to 6 times the bytes.
    pub precision: u8,
    /// Gives scan codes two bits a dimension at precision 0 too. A 768-d search then refines a third to a fifth
    /// of the rows. It is off because it doubles the resident bytes, and slows searches whose refine sections
    /// are in RAM. Turn it on if those are read from the disk. See journal/scan-bits.md.
    pub has_two_scan_bits: bool,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self { cluster_row_count: 2000, cell_row_count: 32, precision: 0, has_two_scan_bits: false }
    }
}

impl IndexOptions {
    /// What the centroid tree of `row_count` rows takes at most in memory, apart from a constant.
    pub fn estimate_model_size_bytes(&self, row_count: u64, dimension: usize) -> usize {
        let centroid_size_bytes = dimension.next_multiple_of(DIMENSION_ALIGNMENT);
        // Scan codes, their padding and the groups add up to a quarter.
        let cluster_size_bytes = centroid_size_bytes / 4 * 5 + CLUSTER_OVERHEAD_BYTES;
        (row_count as usize).div_ceil(self.cluster_row_count) * cluster_size_bytes
    }
}

/// Which clusters share a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ShardMap {
    /// The clusters of a branch, next to those of a near branch: a query reaches few owners.
    #[default]
    Neighboring,
    /// Random clusters: a popular topic loads all owners evenly. Not the default, because it takes a
    /// quarter more peer calls and no hot spot appeared on 6 nodes. Try it if a few of hundreds of
    /// nodes are saturated. See journal/query-path.md.
    Hashed,
}

#[derive(Serialize, Deserialize)]
pub struct Model {
    pub(crate) transform: Transform,
    pub(crate) options: IndexOptions,
    pub(crate) root: Level,
    pub(crate) branches: Vec<Branch>,
    /// For each branch, the ids of its clusters.
    pub(crate) cluster_ids: Vec<Vec<ClusterId>>,
    /// For each cluster id, its branch and its index there.
    pub(crate) locations: Vec<(u32, u32)>,
    pub(crate) shard_count: usize,
    pub(crate) has_short_codes: bool,
    /// Whether any cluster keeps its rows' vectors.
    pub(crate) has_vectors: bool,
    #[serde(skip)]
    pub(crate) limitations: Limitations,
}

impl Model {
    /// The model has at most one shard a cluster.
    pub fn new(
        transform: Transform,
        mut branches: Vec<Branch>,
        options: IndexOptions,
        shard_count: usize,
        shard_map: ShardMap,
    ) -> Self {
        let centers: Vec<f32> =
            branches.iter().flat_map(|branch| &branch.center).copied().collect();
        let root = Centroids::new(&centers, branches.iter().map(|branch| branch.radius).collect());
        let dimension = transform.get_point_dimension();
        let origin = CodeMatrix::quantize(&vec![0.0; dimension], dimension);
        let mut root = Level::new(&transform.scan_space, root, &origin, &[branches.len()]);
        let cluster_count: usize = branches.iter().map(Branch::get_cluster_count).sum();
        let has_groups = cluster_count >= MIN_GROUPED_CLUSTER_COUNT * branches.len();
        if !has_groups || cluster_count * dimension < MIN_CODED_SIZE_BYTES {
            let levels =
                branches.iter_mut().flat_map(|it| it.groups.iter_mut().chain([&mut it.clusters]));
            levels.chain([&mut root]).for_each(Level::remove_codes);
        }
        let mut cluster_ids: Vec<_> =
            branches.iter().map(|branch| vec![0; branch.get_cluster_count()]).collect();
        let shard_count = shard_count.clamp(1, cluster_count);
        let branch_order = match compute_shard_group_size(shard_count) {
            1 => Vec::from_iter(0..branches.len() as u32),
            _ => order_branches(&branches),
        };
        let list_locations = |branch: u32| {
            (0..cluster_ids[branch as usize].len() as u32).map(move |child| (branch, child))
        };
        let mut locations: Vec<_> = branch_order.into_iter().flat_map(list_locations).collect();
        if shard_map == ShardMap::Hashed {
            locations.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(0));
        }
        for (cluster, &(branch, child)) in (0..).zip(&locations) {
            cluster_ids[branch as usize][child as usize] = cluster;
        }
        Self {
            has_short_codes: options.precision == 0
                && transform.get_point_dimension() <= MAX_SHORT_CODE_DIMENSION,
            has_vectors: options.precision >= MAX_PRECISION
                || branches.iter().any(|branch| branch.keeps_vectors.contains(&true)),
            transform,
            options,
            root,
            branches,
            cluster_ids,
            locations,
            shard_count,
            limitations: Limitations::default(),
        }
    }

    pub fn encode(&self) -> Bytes {
        FORMAT.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut model = FORMAT.decode_or_upgrade(bytes, model_v1::Model::upgrade)?;
        apply_model_version(&mut model, read_version(bytes).unwrap_or(FORMAT.version));
        let model = Some(model).filter(Self::is_consistent);
        model.ok_or_else(|| Error::corrupt("index model has parts that do not fit together"))
    }

    fn is_consistent(&self) -> bool {
        let is_branch_valid = |(index, (branch, ids)): (u32, (&Branch, &Vec<ClusterId>))| {
            let is_located = |(child, id): (u32, &ClusterId)| {
                self.locations.get(*id as usize) == Some(&(index, child))
            };
            branch.has_shape(ids.len(), &self.transform) && (0..).zip(ids).all(is_located)
        };
        self.transform.is_consistent()
            && self.root.has_shape(1, &self.transform)
            && self.root.centroids.len() == self.branches.len()
            && self.cluster_ids.len() == self.branches.len()
            && (0..).zip(self.branches.iter().zip(&self.cluster_ids)).all(is_branch_valid)
            && self.cluster_ids.iter().map(Vec::len).sum::<usize>() == self.locations.len()
            && (1..=self.locations.len()).contains(&self.shard_count)
            && self.options.cell_row_count > 0
    }

    /// Of the table's vectors.
    pub fn get_dimension(&self) -> usize {
        self.transform.get_dimension()
    }

    /// Of an entry's code, for [`crate::Entry::parse`].
    pub fn get_code_dimension(&self) -> usize {
        self.transform.get_point_dimension()
    }

    /// Approximately.
    pub fn get_size_bytes(&self) -> usize {
        let axis_count = self.transform.get_scan_codec().get_dimension();
        self.branches.iter().map(Branch::get_size_bytes).sum::<usize>()
            + self.root.get_size_bytes()
            + self.get_cluster_count() * size_of::<(ClusterId, u32, u32)>()
            + axis_count * (self.transform.get_point_dimension() + 24)
    }

    pub fn get_options(&self) -> &IndexOptions {
        &self.options
    }

    pub fn get_branches(&self) -> &[Branch] {
        &self.branches
    }

    pub fn get_cluster_count(&self) -> usize {
        self.locations.len()
    }

    /// Whether a branch of the mean size has groups.
    pub(crate) fn has_groups(&self) -> bool {
        !self.limitations.lacks_columns_and_groups
            && self.get_cluster_count() >= MIN_GROUPED_CLUSTER_COUNT * self.branches.len()
    }

    pub fn get_shard_count(&self) -> usize {
        self.shard_count
    }

    #[inline]
    pub fn get_shard(&self, cluster: ClusterId) -> ShardId {
        (cluster as usize * self.shard_count / self.get_cluster_count()) as ShardId
    }

    pub fn get_shard_clusters(&self, shard: ShardId) -> Range<ClusterId> {
        let get_start = |shard: ShardId| {
            (shard as usize * self.get_cluster_count()).div_ceil(self.shard_count) as ClusterId
        };
        get_start(shard)..get_start(shard + 1)
    }

    /// The largest size of one entry in [`Entries`] or a block, without the bytes of a string id.
    pub fn get_entry_size_bytes(&self) -> usize {
        let detail_kind = if self.has_vectors { DetailKind::Vector } else { DetailKind::Fine };
        Entries::get_entry_size_bytes(self.transform.get_point_dimension(), detail_kind)
    }

    /// A cluster with more entries is written as several segments. [`crate::Segment::build`] needs
    /// up to five times the entries' size.
    pub fn get_max_segment_row_count(&self) -> usize {
        let max_row_count =
            MAX_SEGMENT_ROW_COUNT.min(MAX_SEGMENT_ENTRY_BYTES / self.get_entry_size_bytes());
        max_row_count.min(4 * self.options.cluster_row_count)
    }

    /// The expected squared distance to its centroid of a new row like the training rows.
    pub fn get_training_error(&self) -> f64 {
        let point_count: usize = self.branches.iter().map(|branch| branch.point_count).sum();
        self.branches.iter().map(|branch| branch.squared_error_sum).sum::<f64>()
            / point_count as f64
    }

    /// Whether the model's codes are less safe than those of a rebuild, so that searches must read more.
    pub fn is_outdated(&self) -> bool {
        self.limitations.is_outdated
    }

    /// An index of an earlier release has only conservative searches.
    pub fn allows_calibrated_path(&self) -> bool {
        !self.limitations.is_outdated
    }

    /// Whether its runs may lack the columns that filters read.
    pub fn lacks_columns(&self) -> bool {
        self.limitations.lacks_columns_and_groups
    }

    /// The detail that every row of a base run has at least.
    pub(crate) fn get_record_kind(&self) -> DetailKind {
        if self.has_short_codes { DetailKind::Short } else { DetailKind::None }
    }

    /// The detail that a new entry of `cluster` has.
    pub(crate) fn get_detail_kind(&self, cluster: ClusterId) -> DetailKind {
        let is_marked = |&(branch, child): &(u32, u32)| {
            self.branches[branch as usize].keeps_vectors[child as usize]
        };
        let keeps_vectors = self.has_vectors
            && (self.options.precision >= MAX_PRECISION
                || self.locations.get(cluster as usize).is_some_and(is_marked));
        if keeps_vectors { DetailKind::Vector } else { DetailKind::Fine }
    }

    pub(crate) fn get_radius(&self, cluster: ClusterId) -> f32 {
        let (centroids, index) = self.locate_centroid(cluster);
        centroids.radii[index]
    }

    #[inline]
    pub(crate) fn get_centroid(&self, cluster: ClusterId) -> ScaledCode<'_> {
        let (centroids, index) = self.locate_centroid(cluster);
        centroids.codes.get_row(index)
    }

    /// The centroids of the branch of `cluster`, and its index among them.
    #[inline]
    pub(crate) fn locate_centroid(&self, cluster: ClusterId) -> (&Centroids, usize) {
        let (branch, child) = self.locations[cluster as usize];
        (&self.branches[branch as usize].clusters.centroids, child as usize)
    }
}
