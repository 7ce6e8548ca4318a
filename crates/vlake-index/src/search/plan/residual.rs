//! The *residual* of a query: the part of it that no cluster accounts for.
//!
//! Calibration measures queries that lie at about the same angle from a centroid as its rows do. Nothing in the
//! index tells whether a few rows point along the rest of a query: they hardly move the mean or the radius of
//! their cells. So a search assumes that any cell has such a row. See
//! journal/bugs/recall/rare-concept-queries-lose-recall-on-embeddings.md.

use vlake_core::Metric;
use vlake_vector::{QuantizedQuery, compute_dot, compute_dot_f64};

use crate::model::Centroids;
use crate::search::query::Query;
use crate::{ClusterId, Model};

/// A query is like a cluster's rows up to this [`QueryResidual::tangent_ratio`].
const MAX_USUAL_TANGENT_RATIO: f32 = 1.5;

#[derive(Clone, Copy)]
pub(super) struct QueryResidual {
    /// In the point space, for a query with a scale of 1. A row gains this much score for each unit of its length
    /// along the residual.
    pub norm: f32,
    /// The squared tangent of the query's angle to the nearest centroid, relative to that of the cluster's rows.
    pub tangent_ratio: f32,
}

impl QueryResidual {
    pub const ZERO: Self = Self { norm: 0.0, tangent_ratio: 0.0 };

    /// `query` has a scale of 1, and `clusters` are its best ones. Angles are used because distances say nothing under
    /// dot, and are bounded for unit vectors. Their vertex is the table's center under l2, and otherwise the origin.
    pub fn measure(query: &Query<'_>, clusters: impl Iterator<Item = ClusterId>) -> Self {
        let (model, mut direction) = (query.model, query.point.clone());
        let metric = model.transform.metric;
        let center = match metric {
            Metric::L2 => vec![0.0; direction.len()],
            Metric::Cosine | Metric::Dot => model.transform.get_rotated_center().to_vec(),
        };
        if metric == Metric::Cosine {
            direction.iter_mut().zip(&center).for_each(|(value, center)| *value += center);
        }
        let Some(cluster) = find_most_parallel_cluster(model, &direction, &center, clusters) else {
            return Self::ZERO;
        };
        let mut centroid = center;
        model.get_centroid(cluster).add_to(&mut centroid);
        let norm = compute_dot(&centroid, &centroid).sqrt().max(f32::MIN_POSITIVE);
        let parallel_norm = compute_dot(&direction, &centroid).max(0.0) / norm;
        let row_tangent = model.get_radius(cluster) / norm;
        let orthogonal_squared_norm = compute_dot(&direction, &direction) - parallel_norm.powi(2);
        let expected_squared_norm = (parallel_norm * row_tangent).powi(2);
        let squared_norm =
            orthogonal_squared_norm - MAX_USUAL_TANGENT_RATIO * expected_squared_norm;
        Self {
            norm: squared_norm.max(0.0).sqrt(),
            tangent_ratio: orthogonal_squared_norm / expected_squared_norm,
        }
    }
}

/// The one of `clusters` whose centroid plus `center` has the smallest angle to `direction`, by integer products.
fn find_most_parallel_cluster(
    model: &Model,
    direction: &[f32],
    center: &[f32],
    clusters: impl Iterator<Item = ClusterId>,
) -> Option<ClusterId> {
    // Loops of their own let the cache misses of these lookups overlap.
    let clusters = Vec::from_iter(clusters);
    let centroids = Vec::from_iter(clusters.iter().map(|&cluster| model.locate_centroid(cluster)));
    let center_products = [direction, center].map(|vector| compute_dot_f64(vector, center));
    let vectors = [direction, center].map(QuantizedQuery::new);
    let measure_centroid = |&(centroids, index): &(&Centroids, usize)| {
        let [product, center_product] = vectors
            .each_ref()
            .map(|it| f64::from(it.multiply_code(centroids.codes.get_row(index))));
        let terms = center_product + f64::from(centroids.half_squared_norms[index]);
        let norm = (center_products[1] + 2.0 * terms).max(f64::MIN_POSITIVE).sqrt();
        (center_products[0] + product).max(0.0) / norm
    };
    let pairs = centroids.iter().map(measure_centroid).zip(clusters);
    pairs.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, cluster)| cluster)
}
