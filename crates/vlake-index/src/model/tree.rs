//! The centroid tree. The root's children are branches. A small branch's children are its clusters, and
//! a large one's are *groups* of its clusters.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vlake_vector::{
    CentroidRange, Clustering, CodeMatrix, Match, Panels, QuantizedQuery, ScaledCode, compute_mean,
    compute_squared_distance, get_sort_key, prefetch, prefetch_ends, prefetch_line, refine_kmeans,
    train_kmeans, vectorize,
};

use super::{Level, ScanSpace, Transform};

const KMEANS_ITERATION_COUNT: usize = 10;
const REFINEMENT_ITERATION_COUNT: usize = 2;
/// The target size of a group. See journal/routing.md.
const GROUP_CLUSTER_COUNT: usize = 48;
/// A search would open nearly all groups of a branch with fewer clusters.
pub(super) const MIN_GROUPED_CLUSTER_COUNT: usize = 4 * GROUP_CLUSTER_COUNT;
/// Fine codes cannot order rows that are nearer to each other than this share of their distance from the
/// centroid, which is about 100 times such a code's error. See journal/code-precision.md.
const MIN_RESOLVED_DISTANCE_RATIO: f32 = 4e-3;
/// A cluster keeps its rows' vectors if this share of its training points have such a neighbor. Searches
/// rescore rarer ones from the data files.
const MIN_UNRESOLVED_SHARE: f32 = 0.25;

/// Some nodes of the tree. A centroid is defined as its 8-bit form.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Centroids {
    pub codes: CodeMatrix,
    pub half_squared_norms: Vec<f32>,
    /// The root mean square distance of each node's training points from its centroid.
    pub radii: Vec<f32>,
}

/// One of some [`Centroids`]. Creating it reads none of its values, so that a caller can prefetch them.
#[derive(Clone, Copy)]
pub(crate) struct Centroid<'a> {
    code: &'a [i8],
    scale: &'a f32,
    half_squared_norm: &'a f32,
}

impl Centroid<'_> {
    /// Starts to load the first line on each page of the centroid.
    #[inline]
    pub fn prefetch_start(&self) {
        prefetch_ends(bytemuck::cast_slice(self.code));
        prefetch_line(self.scale);
        prefetch_line(self.half_squared_norm);
    }

    #[inline]
    pub fn prefetch_code(&self) {
        prefetch(bytemuck::cast_slice(self.code));
    }

    /// As [`Centroids::append_scores`].
    #[inline]
    pub fn compute_score(&self, query: &QuantizedQuery, half_squared_norm: Option<f32>) -> f32 {
        let product = query.multiply_code(ScaledCode { scale: *self.scale, code: self.code });
        half_squared_norm.map_or(product, |term| product - (self.half_squared_norm + term))
    }
}

impl Centroids {
    #[inline]
    pub fn get_centroid(&self, index: usize) -> Centroid<'_> {
        let (code, scale) = self.codes.locate_row(index);
        Centroid { code, scale, half_squared_norm: &self.half_squared_norms[index] }
    }

    /// `radii` refer to `centroids` before they are quantized.
    pub(super) fn new(centroids: &[f32], mut radii: Vec<f32>) -> Self {
        let dimension = centroids.len() / radii.len();
        let codes = CodeMatrix::quantize(centroids, dimension);
        for (row, (radius, centroid)) in
            radii.iter_mut().zip(centroids.chunks_exact(dimension)).enumerate()
        {
            *radius = radius
                .hypot(compute_squared_distance(centroid, &codes.get_row(row).decode()).sqrt());
        }
        Self { half_squared_norms: codes.compute_half_squared_norms(), codes, radii }
    }

    pub fn len(&self) -> usize {
        self.radii.len()
    }

    pub(super) fn has_shape(&self, count: usize, dimension: usize) -> bool {
        (self.len(), self.half_squared_norms.len()) == (count, count)
            && self.codes.has_shape(count, dimension)
    }

    pub(super) fn find_nearest<const N: usize>(
        &self,
        points: &Panels,
        matches: &mut Vec<[Match; N]>,
    ) {
        points.find_nearest(&self.codes, &self.half_squared_norms, matches);
    }

    pub(super) fn get_range(&self, rows: Range<usize>) -> CentroidRange<'_> {
        CentroidRange { codes: &self.codes, half_squared_norms: &self.half_squared_norms, rows }
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.codes.get_size_bytes() + 2 * size_of_val(&*self.radii)
    }

    /// Starts to load what [`Self::append_scores`] reads first.
    #[inline]
    pub fn prefetch(&self, nodes: Range<usize>) {
        self.codes.prefetch(nodes.clone());
        prefetch(bytemuck::cast_slice(&self.half_squared_norms[nodes]));
    }

    /// Appends the score of each of `nodes`. `half_squared_norm` is the query's, or `None` under dot.
    pub fn append_scores(
        &self,
        nodes: Range<usize>,
        query: &QuantizedQuery,
        half_squared_norm: Option<f32>,
        scores: &mut Vec<f32>,
    ) {
        let start = scores.len();
        scores.resize(start + nodes.len(), 0.0);
        let (scores, query_scale) = (&mut scores[start..], query.get_scale());
        let scales =
            self.codes.multiply_codes(query, nodes.clone(), bytemuck::cast_slice_mut(scores));
        let terms = scales.iter().zip(&self.half_squared_norms[nodes]);
        vectorize(
            #[inline(always)]
            move || {
                for (score, (scale, centroid_term)) in scores.iter_mut().zip(terms) {
                    let product = score.to_bits() as i32 as f32 * query_scale * scale;
                    *score = half_squared_norm.map_or(product, |it| product - (centroid_term + it));
                }
            },
        );
    }
}

/// One child of the root, with its clusters. Up to about 500 clusters, a single branch is best;
/// above, about the square root of the cluster count.
#[derive(Clone, Serialize, Deserialize)]
pub struct Branch {
    pub(crate) center: Vec<f32>,
    pub(crate) radius: f32,
    pub(crate) groups: Option<Level>,
    pub(crate) clusters: Level,
    /// For each cluster, whether its entries have the rows' vectors in place of fine codes.
    pub(crate) keeps_vectors: Vec<bool>,
    pub(crate) point_count: usize,
    pub(crate) squared_error_sum: f64,
}

impl Branch {
    /// Trains at most `cluster_count` clusters on the branch's sampled points: at least one, and
    /// about 128 a cluster.
    pub fn train(transform: &Transform, points: &[f32], cluster_count: usize, seed: u64) -> Self {
        let dimension = transform.get_point_dimension();
        let clustering =
            train_kmeans(points, dimension, cluster_count, KMEANS_ITERATION_COUNT, seed);
        Self::new(transform, points, clustering, seed)
    }

    /// Moves the centroids of the clusters to fit `points`, of which there is at least one.
    pub fn refine(&self, transform: &Transform, points: &[f32], seed: u64) -> Self {
        let (dimension, codes) = (self.center.len(), &self.clusters.centroids.codes);
        let centroids = (0..self.get_cluster_count()).flat_map(|row| codes.get_row(row).decode());
        let clustering =
            refine_kmeans(points, dimension, centroids.collect(), REFINEMENT_ITERATION_COUNT, seed);
        Self::new(transform, points, clustering, seed)
    }

    fn new(transform: &Transform, points: &[f32], mut clustering: Clustering, seed: u64) -> Self {
        let (dimension, space) = (transform.get_point_dimension(), &transform.scan_space);
        let point_count = points.len() / dimension;
        let center = compute_mean(points, dimension);
        let group_sizes = sort_clusters_by_group(space, &mut clustering, &center, seed);
        let mut errors = vec![(0.0, 0.0); clustering.centroids.len() / dimension];
        let mut branch_error = 0.0;
        for (point, &cluster) in points.chunks_exact(dimension).zip(&clustering.assignments) {
            let centroid = &clustering.centroids[cluster as usize * dimension..][..dimension];
            let (sum, count) = &mut errors[cluster as usize];
            *sum += f64::from(compute_squared_distance(point, centroid));
            *count += 1.0;
            branch_error += f64::from(compute_squared_distance(point, &center));
        }
        // A centroid is fitted to its own n points. New points lie (n + 1) / (n - 1) times farther.
        let variances = errors
            .iter()
            .map(|(sum, count)| sum / count * (count + 1.0) / f64::max(count - 1.0, 1.0));
        let radii = variances.clone().map(|variance| variance.sqrt() as f32).collect();
        let clusters = Centroids::new(&clustering.centroids, radii);
        let center_code = CodeMatrix::quantize(&center, dimension);
        let groups = (group_sizes.len() > 1).then(|| {
            let groups = merge_clusters(&clusters, &group_sizes);
            Level::new(space, groups, &center_code, &[group_sizes.len()])
        });
        let parents = groups.as_ref().map_or(&center_code, |groups| &groups.centroids.codes);
        Self {
            center,
            radius: (branch_error / point_count as f64).sqrt() as f32,
            keeps_vectors: mark_unresolved_clusters(points, &clustering.assignments, &clusters),
            clusters: Level::new(space, clusters, parents, &group_sizes),
            groups,
            point_count,
            squared_error_sum: variances
                .zip(&errors)
                .map(|(variance, (_, count))| variance * count)
                .sum(),
        }
    }

    pub fn get_cluster_count(&self) -> usize {
        self.clusters.centroids.len()
    }

    pub(super) fn has_shape(&self, cluster_count: usize, transform: &Transform) -> bool {
        let family_count = self.groups.as_ref().map_or(1, |groups| groups.centroids.len());
        self.groups.as_ref().is_none_or(|groups| groups.has_shape(1, transform))
            && self.clusters.has_shape(family_count, transform)
            && [self.get_cluster_count(), self.keeps_vectors.len()] == [cluster_count; 2]
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.groups.iter().chain([&self.clusters]).map(Level::get_size_bytes).sum::<usize>()
            + size_of::<Self>()
            + size_of_val(&*self.center)
            + self.keeps_vectors.len()
    }
}

/// Clusters the centroids, and renumbers them so that each group is consecutive. Returns the groups' sizes.
fn sort_clusters_by_group(
    space: &ScanSpace,
    clustering: &mut Clustering,
    center: &[f32],
    seed: u64,
) -> Vec<usize> {
    let centroids: Vec<&[f32]> = clustering.centroids.chunks_exact(center.len()).collect();
    let group_count = centroids.len() / GROUP_CLUSTER_COUNT;
    if centroids.len() < MIN_GROUPED_CLUSTER_COUNT {
        return vec![centroids.len()];
    }
    // The weights of the query axes keep apart the clusters that a cross-modal query ranks differently.
    let project_offset = |centroid: &&[f32]| {
        space.project(&centroid.iter().zip(center).map(|(x, y)| x - y).collect::<Vec<_>>())
    };
    let offsets: Vec<f32> = centroids.iter().flat_map(project_offset).collect();
    let dimension = space.get_codec().get_dimension();
    let groups =
        train_kmeans(&offsets, dimension, group_count, KMEANS_ITERATION_COUNT, seed).assignments;
    let mut order: Vec<usize> = (0..centroids.len()).collect();
    order.sort_by_key(|&cluster| groups[cluster]);
    let mut new_indexes = vec![0; order.len()];
    (0..).zip(&order).for_each(|(new_index, &cluster)| new_indexes[cluster] = new_index);
    clustering.centroids = order.iter().flat_map(|&cluster| centroids[cluster]).copied().collect();
    clustering.assignments.iter_mut().for_each(|cluster| *cluster = new_indexes[*cluster as usize]);
    order.chunk_by(|&left, &right| groups[left] == groups[right]).map(<[_]>::len).collect()
}

/// Returns a node for each group of consecutive `clusters`.
fn merge_clusters(clusters: &Centroids, group_sizes: &[usize]) -> Centroids {
    let (mut centroids, mut radii, mut start) = (Vec::new(), Vec::new(), 0);
    for &size in group_sizes {
        let members: Vec<_> =
            (start..start + size).map(|row| clusters.codes.get_row(row).decode()).collect();
        let mean = compute_mean(&members.concat(), members[0].len());
        let variances = (members.iter().zip(&clusters.radii[start..]))
            .map(|(member, radius)| compute_squared_distance(member, &mean) + radius * radius);
        radii.push((variances.sum::<f32>() / size as f32).sqrt());
        centroids.extend(mean);
        start += size;
    }
    Centroids::new(&centroids, radii)
}

/// Whether each of `clusters` has many `points` that fine codes cannot order. Copies need no order.
/// The points are rotated, so any one coordinate brings such near neighbors together.
fn mark_unresolved_clusters(
    points: &[f32],
    assignments: &[u32],
    clusters: &Centroids,
) -> Vec<bool> {
    let points = points.chunks_exact(points.len() / assignments.len());
    let mut members: Vec<(u32, &[f32])> = assignments.iter().copied().zip(points).collect();
    members.sort_by_cached_key(|&(cluster, point)| (cluster, get_sort_key(point[0])));
    members.dedup();
    let mut marks = vec![false; clusters.len()];
    for members in members.chunk_by(|left, right| left.0 == right.0) {
        let cluster = members[0].0 as usize;
        let centroid = clusters.codes.get_row(cluster).decode();
        let is_unresolved = |[(_, point), (_, next)]: &&[(u32, &[f32]); 2]| {
            compute_squared_distance(point, next)
                < MIN_RESOLVED_DISTANCE_RATIO.powi(2) * compute_squared_distance(point, &centroid)
        };
        let unresolved_count = members.array_windows().filter(is_unresolved).count();
        marks[cluster] = unresolved_count as f32 >= MIN_UNRESOLVED_SHARE * members.len() as f32;
    }
    marks
}
