//! How the cells of the opened clusters are spread. Owners measure it, and the coordinator predicts other cells from it.

use std::hint::black_box;

use serde::{Deserialize, Serialize};
use vlake_vector::{BLOCK_ROW_COUNT, Bf16, sum_lanes};

use super::query::Query;
use super::ranking::{Node, get_variance_weight};
use super::round::Probe;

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
#[inline(always)]
pub(crate) fn get_lift_scale(query: &Query<'_>, cluster: Node) -> f32 {
    query.get_squared_error_scale(cluster.score).sqrt()
}

impl CellMoments {
    /// Adds the `cell_count` cells of a segment of the cluster of `probe`. `scores` and `radii` are padded
    /// to whole blocks.
    #[inline(always)]
    pub fn add_cells(
        &mut self,
        query: &Query<'_>,
        probe: &Probe,
        (scores, radii): (&[f32], &[[Bf16; BLOCK_ROW_COUNT]]),
        cell_count: usize,
    ) {
        let (cluster, min_radius) = (probe.centroid, probe.compute_min_cell_radius());
        let lift_weight = (cluster.radius * get_lift_scale(query, cluster)).recip();
        if !lift_weight.is_finite() {
            return;
        }
        let variance_weight = get_variance_weight(query.is_dot());
        let get_mean = |node: Node| node.score - variance_weight * node.radius * node.radius;
        let (mut sums, mut remaining_count) = ([[0.0; BLOCK_ROW_COUNT]; 6], cell_count as u32);
        for (scores, radii) in scores.as_chunks::<BLOCK_ROW_COUNT>().0.iter().zip(radii) {
            // Keeps the optimizer from vectorizing across blocks.
            let (scores, radii) = (*black_box(scores), *radii);
            let (mut lifts, mut widths) = ([0.0; BLOCK_ROW_COUNT], [0.0; BLOCK_ROW_COUNT]);
            for lane in 0..BLOCK_ROW_COUNT {
                let cell = Node::with_min_radius(scores[lane], radii[lane], min_radius);
                let lift = lift_weight * (get_mean(cell) - get_mean(cluster));
                lifts[lane] = lift.clamp(-MAX_NORMALIZED_VALUE, MAX_NORMALIZED_VALUE);
                widths[lane] = MAX_NORMALIZED_VALUE.min(cell.radius / cluster.radius);
            }
            for lane in 0..BLOCK_ROW_COUNT {
                let is_added = (lane as u32) < remaining_count;
                let (lift, width) = (lifts[lane], widths[lane]);
                let terms = [1.0, lift, width, lift * lift, lift * width, width * width];
                for (sums, term) in sums.iter_mut().zip(terms) {
                    sums[lane] += if is_added { term } else { 0.0 };
                }
            }
            remaining_count = remaining_count.wrapping_sub(BLOCK_ROW_COUNT as u32);
        }
        for (total, sums) in self.sums.iter_mut().zip(sums) {
            *total = total.wrapping_add((sum_lanes(sums) / FIXED_POINT_STEP) as i64);
        }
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
