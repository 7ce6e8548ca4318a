//! Lloyd's k-means, which moves the centroids of small clusters into large ones.
//!
//! Distances are computed from 8-bit forms of the points and centroids, which is how the index stores
//! its centroids. So points must be spread around the origin, not far from it.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::matrix::{add_point, compute_row_mean};
use crate::{CodeMatrix, Match, Panels, compute_dot, get_sort_key, vectorize};

/// A cluster is dissolved to split another when that one is this many times larger.
const MAX_SIZE_RATIO: usize = 4;
/// The last iterations split no cluster.
const SETTLING_ITERATION_COUNT: usize = 2;
/// Hartigan's rule chooses among this many nearest centroids.
const HARTIGAN_CHOICE_COUNT: usize = 2;

/// At most the requested number of clusters, none of them empty.
pub struct Clustering {
    /// The mean of each cluster's points, row-major.
    pub centroids: Vec<f32>,
    pub assignments: Vec<u32>,
}

/// Clusters the row-major `points`, of which there is at least one.
pub fn train_kmeans(
    points: &[f32],
    dimension: usize,
    cluster_count: usize,
    iteration_count: usize,
    seed: u64,
) -> Clustering {
    let point_count = points.len() / dimension;
    let cluster_count = cluster_count.clamp(1, point_count);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let get_point = |index: usize| &points[index * dimension..][..dimension];
    let initial_indexes = rand::seq::index::sample(&mut rng, point_count, cluster_count);
    let centroids = initial_indexes.iter().map(get_point).collect::<Vec<_>>().concat();
    refine_kmeans(points, dimension, centroids, iteration_count, rng.random())
}

/// As [`train_kmeans`], but starts from the row-major `centroids`.
pub fn refine_kmeans(
    points: &[f32],
    dimension: usize,
    mut centroids: Vec<f32>,
    iteration_count: usize,
    seed: u64,
) -> Clustering {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let panels = Panels::quantize(points, dimension);
    let mut members = Members::new(points, dimension, centroids.len() / dimension);
    for remaining_count in (1..=iteration_count.max(1)).rev() {
        if remaining_count > SETTLING_ITERATION_COUNT {
            split_large_clusters(
                points,
                &members.assignments,
                &members.sizes,
                &mut centroids,
                &mut rng,
            );
        }
        members.reassign(assign_panels(&panels, &centroids, dimension));
        members.write_means(&mut centroids);
    }
    remove_empty_clusters(&centroids, members.assignments, &members.sizes)
}

/// As [`refine_kmeans`], for clusters of a few dozen points. Such a cluster's mean is biased toward each of its own
/// points, which would therefore never move, so a point goes where it adds the least squared error (Hartigan's rule).
/// `labels` are the initial clusters, below `cluster_count`. Points with a higher label start in the nearest one.
pub fn train_small_clusters(
    points: &[f32],
    dimension: usize,
    labels: &[u32],
    cluster_count: usize,
    iteration_count: usize,
    seed: u64,
) -> Clustering {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let panels = Panels::quantize(points, dimension);
    let mut members = Members::new(points, dimension, cluster_count + 1);
    members.reassign(labels.iter().map(|&label| label.min(cluster_count as u32)).collect());
    let mut centroids = Vec::with_capacity(cluster_count * dimension);
    for index in rand::seq::index::sample(&mut rng, labels.len(), cluster_count) {
        centroids.extend_from_slice(&points[index * dimension..][..dimension]);
    }
    members.write_means(&mut centroids);
    let half_squared_norms: Vec<f32> =
        points.chunks_exact(dimension).map(|point| compute_dot(point, point) / 2.0).collect();
    let mut choices: Vec<[Match; HARTIGAN_CHOICE_COUNT]> = Vec::new();
    for remaining_count in (1..=iteration_count.max(1)).rev() {
        let sizes = &members.sizes[..cluster_count];
        if remaining_count > SETTLING_ITERATION_COUNT {
            split_large_clusters(points, &members.assignments, sizes, &mut centroids, &mut rng);
        }
        let codes = CodeMatrix::quantize(&centroids, dimension);
        panels.find_nearest(&codes, &codes.compute_half_squared_norms(), &mut choices);
        let compute_weights = |&size: &usize| {
            let size = size.max(2) as f32;
            [size / (size + 1.0), size / (size - 1.0)]
        };
        let weights: Vec<[f32; 2]> = sizes.iter().map(compute_weights).collect();
        let select_cluster = |((choices, &own), half_squared_norm): ((&[Match; _], &u32), &f32)| {
            let compute_error = |Match { index, score }| {
                (half_squared_norm - score) * weights[index as usize][usize::from(index == own)]
            };
            let (first, second) = (compute_error(choices[0]), compute_error(choices[1]));
            // Rounding can make a squared distance negative.
            choices[usize::from(second.max(0.0) < first)].index
        };
        let rows = choices.iter().zip(&members.assignments).zip(&half_squared_norms);
        members.reassign(rows.map(select_cluster).collect());
        members.write_means(&mut centroids);
    }
    remove_empty_clusters(&centroids, members.assignments, &members.sizes[..cluster_count])
}

/// Returns the index of the nearest centroid for each point.
pub fn assign_points(points: &[f32], centroids: &[f32], dimension: usize) -> Vec<u32> {
    assign_panels(&Panels::quantize(points, dimension), centroids, dimension)
}

fn assign_panels(points: &Panels, centroids: &[f32], dimension: usize) -> Vec<u32> {
    let (codes, mut matches) = (CodeMatrix::quantize(centroids, dimension), Vec::new());
    points.find_nearest(&codes, &codes.compute_half_squared_norms(), &mut matches);
    matches.iter().map(|[nearest]| nearest.index).collect()
}

/// The points of each cluster, with their sum. Few points change clusters after the first
/// iterations, so the sums are updated. They are `f64`, so that a huge point can leave again.
struct Members<'a> {
    points: &'a [f32],
    dimension: usize,
    /// Empty at first.
    assignments: Vec<u32>,
    sizes: Vec<usize>,
    sums: Vec<f64>,
}

impl<'a> Members<'a> {
    fn new(points: &'a [f32], dimension: usize, cluster_count: usize) -> Self {
        let (sizes, sums) = (vec![0; cluster_count], vec![0.0; cluster_count * dimension]);
        Self { points, dimension, assignments: Vec::new(), sizes, sums }
    }

    fn reassign(&mut self, assignments: Vec<u32>) {
        let Self { points, dimension, sizes, sums, .. } = self;
        vectorize(
            #[inline(always)]
            || {
                for (index, (point, &cluster)) in
                    points.chunks_exact(*dimension).zip(&assignments).enumerate()
                {
                    match self.assignments.get(index) {
                        Some(&previous) if previous == cluster => continue,
                        Some(&previous) => {
                            sizes[previous as usize] -= 1;
                            add_point(&mut sums[previous as usize * *dimension..], point, -1.0);
                        }
                        None => {}
                    }
                    sizes[cluster as usize] += 1;
                    add_point(&mut sums[cluster as usize * *dimension..], point, 1.0);
                }
            },
        );
        self.assignments = assignments;
    }

    /// An empty cluster keeps its centroid.
    fn write_means(&self, centroids: &mut [f32]) {
        let rows =
            centroids.chunks_exact_mut(self.dimension).zip(self.sums.chunks_exact(self.dimension));
        vectorize(
            #[inline(always)]
            || {
                for ((centroid, sums), &size) in
                    rows.zip(&self.sizes).filter(|(_, size)| **size > 0)
                {
                    let weight = 1.0 / size as f64;
                    centroid
                        .iter_mut()
                        .zip(sums)
                        .for_each(|(value, sum)| *value = (sum * weight) as f32);
                }
            },
        );
    }
}

/// Pairs the smallest clusters with the largest. The two centroids of a pair become the means of the
/// halves of the large cluster, cut across the line through two of its points.
fn split_large_clusters(
    points: &[f32],
    assignments: &[u32],
    sizes: &[usize],
    centroids: &mut [f32],
    rng: &mut Xoshiro256PlusPlus,
) {
    let dimension = centroids.len() / sizes.len();
    let mut order: Vec<usize> = (0..sizes.len()).collect();
    order.sort_by_key(|&cluster| sizes[cluster]);
    for (&small, &large) in order.iter().zip(order.iter().rev()) {
        if sizes[large] <= MAX_SIZE_RATIO * sizes[small].max(1) {
            break;
        }
        let mut members = Vec::with_capacity(sizes[large]);
        for (index, _) in
            assignments.iter().enumerate().filter(|(_, cluster)| **cluster as usize == large)
        {
            members.push(&points[index * dimension..][..dimension]);
        }
        let [from, to] = [(); 2].map(|()| members[rng.random_range(0..members.len())]);
        let direction: Vec<f32> = to.iter().zip(from).map(|(to, from)| to - from).collect();
        members.sort_by_cached_key(|point| get_sort_key(compute_dot(point, &direction)));
        let (first_half, second_half) = members.split_at(members.len() / 2);
        for (cluster, half) in [(small, first_half), (large, second_half)] {
            centroids[cluster * dimension..][..dimension]
                .copy_from_slice(&compute_row_mean(half.iter().copied(), dimension));
        }
    }
}

fn remove_empty_clusters(
    centroids: &[f32],
    mut assignments: Vec<u32>,
    sizes: &[usize],
) -> Clustering {
    let dimension = centroids.len() / sizes.len();
    let (mut kept_centroids, mut new_indexes) = (Vec::new(), Vec::new());
    for (centroid, &size) in centroids.chunks_exact(dimension).zip(sizes) {
        new_indexes.push((kept_centroids.len() / dimension) as u32);
        if size > 0 {
            kept_centroids.extend_from_slice(centroid);
        }
    }
    assignments.iter_mut().for_each(|cluster| *cluster = new_indexes[*cluster as usize]);
    Clustering { centroids: kept_centroids, assignments }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dense_region_gets_most_centroids() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(5);
        let points: Vec<f32> = (0..4000 * 8)
            .map(|index| rng.random_range(-1.0..1.0) * if index < 3000 * 8 { 0.1 } else { 1.0 })
            .collect();
        let clustering = train_kmeans(&points, 8, 20, 10, 0);
        let mut sizes = vec![0; clustering.centroids.len() / 8];
        clustering.assignments.iter().for_each(|&cluster| sizes[cluster as usize] += 1);
        assert!(sizes.iter().all(|size| (1..=500).contains(size)), "{sizes:?}");
    }

    /// In 256 dimensions, each point is nearest to any mean of 8 points that includes it.
    #[test]
    fn points_leave_small_clusters_that_mix_two_groups() {
        let (dimension, mut rng) = (256, Xoshiro256PlusPlus::seed_from_u64(5));
        let get_group = |index: usize| (index % 2) as u32;
        let points: Vec<f32> = (0..16 * dimension)
            .map(|index| rng.random_range(-1.0..1.0) + 0.4 * get_group(index / dimension) as f32)
            .collect();
        // Each cluster starts with six points of one group and two of the other.
        let labels: Vec<u32> =
            (0..16).map(|index| get_group(index) ^ u32::from(index < 4)).collect();
        let clustering = train_small_clusters(&points, dimension, &labels, 2, 2, 0);
        assert_eq!(clustering.assignments, Vec::from_iter((0..16).map(get_group)));
    }

    #[test]
    fn identical_points_form_one_cluster() {
        let clustering = train_kmeans(&[2.5; 300], 3, 10, 8, 0);
        assert_eq!(clustering.centroids, [2.5; 3]);
        assert_eq!(clustering.assignments, [0; 100]);
    }

    #[test]
    fn huge_point_does_not_disturb_the_assignment_of_the_others() {
        let assignments = assign_points(&[0.01, 1e12, 0.09, 0.04], &[0.0, 0.1, 1e12], 1);
        assert_eq!(assignments, [0, 2, 1, 0]);
    }
}
