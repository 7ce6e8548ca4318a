//! How the cells of the opened clusters are spread. Owners measure it, and the coordinator predicts other cells from it.

use serde::{Deserialize, Serialize};

use super::query::Query;
use super::ranking::{Node, get_variance_weight};

/// Moments are summed as integers with this step, so that their order does not change the sum.
const FIXED_POINT_STEP: f32 = 1.0 / (1 << 20) as f32;
/// Bounds the influence of a cell that is unlike its cluster's training rows.
const MAX_NORMALIZED_VALUE: f32 = 4.0;

/// Sums over cells of two values: `lift`, the mean score of a cell's rows minus that of its
/// cluster's, and `width`, the cell's radius. Both are normalized by the cluster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CellMoments {
    /// Of 1, `lift`, `width`, `lift²`, `lift * width` and `width²`.
    sums: [i64; 6],
}

/// The unit of `lift` for the cells of `cluster`, apart from its radius.
pub(crate) fn get_lift_scale(query: &Query<'_>, cluster: Node) -> f32 {
    query.get_squared_error_scale(cluster.score).sqrt()
}

impl CellMoments {
    pub fn add_cells(
        &mut self,
        query: &Query<'_>,
        cluster: Node,
        cells: impl Iterator<Item = Node>,
    ) {
        let lift_weight = (cluster.radius * get_lift_scale(query, cluster)).recip();
        if !lift_weight.is_finite() {
            return;
        }
        let variance_weight = get_variance_weight(query.is_dot());
        let get_mean = |node: Node| node.score - variance_weight * node.radius * node.radius;
        let mut sums = [0.0; 6];
        for cell in cells {
            let lift = lift_weight * (get_mean(cell) - get_mean(cluster));
            let lift = lift.clamp(-MAX_NORMALIZED_VALUE, MAX_NORMALIZED_VALUE);
            let width = MAX_NORMALIZED_VALUE.min(cell.radius / cluster.radius);
            let terms = [1.0, lift, width, lift * lift, lift * width, width * width];
            sums = std::array::from_fn(|index| sums[index] + terms[index]);
        }
        self.merge(Self { sums: sums.map(|sum| (sum / FIXED_POINT_STEP) as i64) });
    }

    pub fn merge(&mut self, other: Self) {
        self.sums = std::array::from_fn(|index| self.sums[index].wrapping_add(other.sums[index]));
    }

    /// The standard deviation of the mean scores of the cells of `cluster`.
    pub fn compute_lift_deviation(&self, query: &Query<'_>, cluster: Node) -> f32 {
        let [_, lift, _, lift_square, ..] = self.compute_means();
        cluster.radius * get_lift_scale(query, cluster) * (lift_square - lift * lift).sqrt()
    }

    pub fn compute_means(&self) -> [f32; 6] {
        self.sums.map(|sum| sum as f32 / self.sums[0] as f32)
    }

    pub fn is_empty(&self) -> bool {
        self.sums[0] == 0
    }
}
