//! The length at which a cosine query is searched.
//!
//! All rows have length 1, so any length of the query gives the same order. But a code's error grows
//! with the query's distance from the centroid, and the gaps between scores grow with its length. For
//! a query that is unlike every row, such as a text among images, a longer one therefore halves the
//! rows to refine. See journal/query-stretch.md.

use crate::Model;
use crate::model::MAX_QUERY_SCALE;
use crate::search::route::Frontier;

/// A smaller scale gains less than routing the query again costs.
const MIN_QUERY_SCALE: f32 = 1.4;
/// Most scanned rows lie farther from the query than the nearest cluster does.
const QUERY_SCALE_EXPONENT: f32 = 2.0;

/// Only a query of length 1 can order rows that are nearer to it than this cosine distance, because
/// its error shrinks with that distance.
pub(super) const MIN_SCALED_DISTANCE: f64 = 0.02;

/// `clusters` have the scores of a query of length 1. Returns `None` if that length is good.
pub(super) fn choose_query_scale(model: &Model, clusters: &Frontier, nodes: &[u32]) -> Option<f32> {
    let get_node = |&node: &u32| (clusters.scores[node as usize], clusters.radii[node as usize]);
    let (score, radius) =
        nodes.iter().map(get_node).max_by(|left, right| left.0.total_cmp(&right.0))?;
    let scale = model.transform.compute_best_query_scale(score, radius)?.powf(QUERY_SCALE_EXPONENT);
    (scale >= MIN_QUERY_SCALE).then(|| scale.min(MAX_QUERY_SCALE))
}
