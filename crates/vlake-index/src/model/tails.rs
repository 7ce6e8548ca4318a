//! Recognizes queries that lie on dimensions which few rows use.
//!
//! A centroid and a radius describe rows with normal tails. The results of such a query are the few
//! rows in a heavy tail, and neither their cells nor the scan space show them. A search can miss them
//! without any sign of it, so the model has to tell. See journal/self-checks.md.

use serde::{Deserialize, Serialize};
use vlake_vector::{
    compute_dot, compute_scaled_squared_distance_f64, select_greater, vectorize, visit_bits,
};

/// Rarity rises from 0 to 1 over this range of a query's kurtosis, relative to that of most rows.
const MIN_KURTOSIS_RATIO: f32 = 1.3;
const MAX_KURTOSIS_RATIO: f32 = 2.0;
/// This share of the rows count as usual queries, for which calibration allows.
const USUAL_ROW_SHARE: f32 = 0.75;

/// The training rows may miss all rows that use a dimension. It counts as rare if a query has this many
/// times their share on it. Rarity rises from 0 to 1 over this range of the query's share on such dimensions.
const UNSEEN_SHARE_RATIO: f32 = 500.0;
const MIN_UNSEEN_SHARE: f32 = 0.02;
const MAX_UNSEEN_SHARE: f32 = 0.06;

/// Statistics of each of the table's dimensions. Vectors are given as *shares*: the part of their
/// squared norm that each dimension has. Format version 1 has no statistics, and no query is rare.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tails {
    mean_shares: Vec<f32>,
    /// The mean share among the rows that use the dimension, over the kurtosis of a usual query.
    tail_shares: Vec<f32>,
}

impl Tails {
    /// `rows` are the shares of centered rows, and `queries` those of some rows as queries.
    pub fn measure(
        rows: impl ExactSizeIterator<Item = Vec<f32>>,
        queries: impl Iterator<Item = Vec<f32>>,
        dimension: usize,
    ) -> Self {
        let (row_count, mut sums) = (rows.len() as f32, vec![(0.0, 0.0); dimension]);
        for row in rows {
            for ((sum, squared_sum), share) in sums.iter_mut().zip(row) {
                (*sum, *squared_sum) = (*sum + share, *squared_sum + share * share);
            }
        }
        let compute_shares = |(sum, squared_sum): (f32, f32)| {
            (sum / row_count, squared_sum / sum.max(f32::MIN_POSITIVE))
        };
        let (mean_shares, tail_shares) = sums.into_iter().map(compute_shares).unzip();
        let mut tails = Self { mean_shares, tail_shares };
        let mut kurtoses: Vec<f32> = queries.map(|query| tails.compute_kurtosis(&query)).collect();
        kurtoses.sort_unstable_by(f32::total_cmp);
        let usual_kurtosis = kurtoses[(USUAL_ROW_SHARE * kurtoses.len() as f32) as usize].max(1.0);
        tails.tail_shares.iter_mut().for_each(|share| *share /= usual_kurtosis);
        tails
    }

    pub fn has_dimension(&self, dimension: usize) -> bool {
        self.tail_shares.len() == self.mean_shares.len()
            && [0, dimension].contains(&self.mean_shares.len())
    }

    /// From 0 for a query like the rows, or on dimensions that all rows use, to 1. `get_offset_share` returns
    /// a dimension's share in a part of the rows that their shares lack, and the query's do not.
    pub fn compute_rarity(&self, query: &[f32], get_offset_share: impl Fn(usize) -> f32) -> f32 {
        let excess = self.compute_kurtosis(query) - MIN_KURTOSIS_RATIO;
        let mut unseen_share = 0.0;
        visit_bits(select_greater(&query[..self.mean_shares.len()], MIN_UNSEEN_SHARE), |axis| {
            if query[axis] > UNSEEN_SHARE_RATIO * (self.mean_shares[axis] + get_offset_share(axis))
            {
                unseen_share += query[axis];
            }
        });
        (excess / (MAX_KURTOSIS_RATIO - MIN_KURTOSIS_RATIO))
            .max((unseen_share - MIN_UNSEEN_SHARE) / (MAX_UNSEEN_SHARE - MIN_UNSEEN_SHARE))
            .clamp(0.0, 1.0)
    }

    /// The mean kurtosis of the dimensions, each weighted by its part in the variance of the scores.
    fn compute_kurtosis(&self, query: &[f32]) -> f32 {
        let query = &query[..self.mean_shares.len()];
        compute_dot(query, &self.tail_shares)
            / compute_dot(query, &self.mean_shares).max(f32::MIN_POSITIVE)
    }
}

/// The shares of `vector * factor - center`. An empty `center` is the origin.
pub(super) fn compute_shares(vector: &[f32], factor: f64, center: &[f32]) -> Vec<f32> {
    let (center, center_factor) = if center.is_empty() { (vector, 0.0) } else { (center, 1.0) };
    let squared_norm = compute_scaled_squared_distance_f64(vector, center, [factor, center_factor]);
    let (weight, mut shares) =
        (squared_norm.max(f64::MIN_POSITIVE).recip(), vec![0.0; vector.len()]);
    let terms = shares.iter_mut().zip(vector.iter().zip(center));
    vectorize(
        #[inline(always)]
        move || {
            for (share, (&value, &center)) in terms {
                let value = f64::from(value) * factor - f64::from(center) * center_factor;
                *share = (value * value * weight) as f32;
            }
        },
    );
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every row uses the first dimension, and one in `stride` also each of the others.
    fn measure_tails(stride: usize, dimension: usize) -> Tails {
        let create_row = |index: usize| {
            let is_used = |axis: usize| axis == 0 || (index + axis).is_multiple_of(stride);
            let row: Vec<f32> = (0..dimension).map(|axis| f32::from(is_used(axis))).collect();
            compute_shares(&row, 1.0, &[])
        };
        Tails::measure((0..1000).map(create_row), (0..100).map(create_row), dimension)
    }

    #[test]
    fn only_a_query_on_dimensions_that_few_rows_use_is_rare() {
        assert_eq!(measure_tails(50, 2).compute_rarity(&[0.1, 0.9], |_| 0.0), 1.0);
        assert_eq!(measure_tails(50, 2).compute_rarity(&[0.99, 0.01], |_| 0.0), 0.0);
        assert_eq!(measure_tails(1, 2).compute_rarity(&[0.1, 0.9], |_| 0.0), 0.0);
        assert_eq!(Tails::default().compute_rarity(&[0.1, 0.9], |_| 0.0), 0.0);
    }

    #[test]
    fn query_on_a_dimension_that_no_training_row_uses_is_rare_unless_all_rows_have_its_value() {
        let rows = || (0..100).map(|_| vec![1.0, 0.0]);
        let tails = Tails::measure(rows(), rows(), 2);
        assert_eq!(tails.compute_rarity(&[0.9, 0.1], |_| 0.0), 1.0);
        assert_eq!(tails.compute_rarity(&[0.9, 0.1], |_| 0.1), 0.0);
    }

    #[test]
    fn query_like_the_rows_of_a_sparse_table_is_not_rare() {
        let query: Vec<f32> = (0..200).map(|axis| f32::from(axis % 20 == 0) / 10.0).collect();
        assert_eq!(measure_tails(20, 200).compute_rarity(&query, |_| 0.0), 0.0);
    }
}
