//! Predicts the priorities of the cells of clusters that no round has opened yet.
//!
//! The rank rule asks for a number of cells, but an owner sees only its own. The coordinator therefore
//! converts the number to a minimum priority. It assumes that the cells of every cluster are spread
//! like those of the seed round, in units of the cluster's radius and distance.

use vlake_vector::{sum_lanes, vectorize};

use crate::IndexOptions;
use crate::search::cell_moments::{CellMoments, get_lift_scale};
use crate::search::query::Query;
use crate::search::ranking::{Node, Ranking, get_variance_weight};

/// A logistic distribution with a scale of 1 has about this standard deviation.
const LOGISTIC_DEVIATION: f32 = 1.75;
/// An opened cluster of duplicates may have any size, but the others have at most this times the
/// target size on average.
const MAX_CLUSTER_GROWTH: f32 = 2.0;
const BISECTION_COUNT: usize = 12;
const LANE_COUNT: usize = 16;

/// A logistic distribution of the cells' priorities for each of some clusters.
pub(super) struct Forecast {
    /// Both are padded to a multiple of [`LANE_COUNT`] with clusters that have no cell above any priority.
    means: Vec<f32>,
    inverse_scales: Vec<f32>,
    cluster_count: usize,
    cells_per_cluster: f32,
}

impl Forecast {
    /// Returns `None` if `moments` are empty.
    pub fn new(
        query: &Query<'_>,
        moments: &CellMoments,
        cells_per_cluster: f32,
        ranking: &Ranking,
        clusters: impl ExactSizeIterator<Item = Node>,
    ) -> Option<Self> {
        if moments.is_empty() {
            return None;
        }
        let [_, lift, width, lift_square, product, width_square] = moments.compute_means();
        let lift_variance = lift_square - lift * lift;
        let (covariance, width_variance) = (product - lift * width, width_square - width * width);
        let (cluster_count, bonus) = (clusters.len(), ranking.bonus);
        let padded_count = cluster_count.next_multiple_of(LANE_COUNT);
        // They hold the clusters' scores and radii at first, so that the arithmetic is vectorized.
        let (mut means, mut inverse_scales) = (vec![0.0; padded_count], vec![0.0; padded_count]);
        for ((mean, inverse_scale), cluster) in
            means.iter_mut().zip(&mut inverse_scales).zip(clusters)
        {
            (*mean, *inverse_scale) = (cluster.score, cluster.radius);
        }
        let variance_weight = get_variance_weight(query.is_dot());
        let pairs = means.iter_mut().zip(&mut inverse_scales);
        vectorize(
            #[inline(always)]
            move || {
                for (mean, inverse_scale) in pairs {
                    let (score, radius) = (*mean, *inverse_scale);
                    let scale = get_lift_scale(query, Node { score, radius });
                    let variance = scale * scale * lift_variance
                        + 2.0 * scale * bonus * covariance
                        + bonus * bonus * width_variance;
                    // The mean of the cells is that of their cluster, whatever their lift was in the seed round.
                    *mean = score + radius * (bonus * width - variance_weight * radius);
                    let deviation = radius * variance.max(0.0).sqrt();
                    *inverse_scale = LOGISTIC_DEVIATION / deviation.max(1e-20);
                }
            },
        );
        means[cluster_count..].fill(f32::NEG_INFINITY);
        inverse_scales[cluster_count..].fill(1.0);
        let IndexOptions { cluster_row_count, cell_row_count, .. } = query.model.options;
        let max_cell_count = MAX_CLUSTER_GROWTH * cluster_row_count as f32 / cell_row_count as f32;
        let cells_per_cluster = cells_per_cluster.min(max_cell_count);
        Some(Self { means, inverse_scales, cluster_count, cells_per_cluster })
    }

    /// The expected number of cells with more than `priority`.
    pub fn count_cells_above(&self, priority: f32) -> f32 {
        let means = self.means.as_chunks::<LANE_COUNT>().0;
        let chunks = means.iter().zip(self.inverse_scales.as_chunks::<LANE_COUNT>().0);
        let shares = vectorize(
            #[inline(always)]
            || {
                let mut shares = [0.0; LANE_COUNT];
                for (means, inverse_scales) in chunks {
                    for lane in 0..LANE_COUNT {
                        // (1 + x / 16) ^ 16 approximates the exponential of x, and vectorizes.
                        let exponent = (priority - means[lane]) * inverse_scales[lane];
                        let base = (1.0 + exponent / 16.0).clamp(0.0, 8.0);
                        let power = (0..4).fold(base, |power, _| power * power);
                        shares[lane] += 1.0 / (1.0 + power);
                    }
                }
                shares
            },
        );
        self.cells_per_cluster * sum_lanes(shares)
    }

    /// The priority that about `cell_count` cells exceed; minus infinity if there are no more than that.
    pub fn find_priority(&self, cell_count: f32) -> f32 {
        if cell_count >= self.cells_per_cluster * self.cluster_count as f32 {
            return f32::NEG_INFINITY;
        }
        let (mut low, mut high) = (f32::MAX, f32::MIN);
        for (mean, inverse_scale) in
            self.means[..self.cluster_count].iter().zip(&self.inverse_scales)
        {
            let spread = 6.0 / inverse_scale;
            (low, high) = (low.min(mean - spread), high.max(mean + spread));
        }
        for _ in 0..BISECTION_COUNT {
            let middle = low.midpoint(high);
            *if self.count_cells_above(middle) > cell_count { &mut low } else { &mut high } =
                middle;
        }
        low
    }
}
