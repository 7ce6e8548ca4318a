//! The checks that every search makes. They protect against unusual rows, and their cost does not grow with the table.
//!
//! | Check | What it finds | Where |
//! | --- | --- | --- |
//! | Extreme rows | Long or short rows, which their cell does not describe | Each round with a k-th key |
//! | Cell means | Narrow cells of near-duplicates | [`MEAN_DEVIATION_COUNT`] |
//! | Nearest clusters | The row that equals the query | [`list_nearest_clusters`] |
//! | Dense clusters | Near-duplicates that fill many cells | [`add_dense_clusters`] |
//! | Cell ranks | Cells with wrong scores or heavy tails | [`super::cell_ranks`] |

use vlake_vector::{get_sort_key, select_largest, visit_bits};

use super::findings::Findings;
use crate::model::{CANDIDATE_COUNT, compute_min_candidate_score};
use crate::search::calibration::PROMISED_K;
use crate::search::query::Query;
use crate::search::route::Routes;
use crate::{ClusterId, Model};

/// See [`crate::Round::mean_deviation_count`]. All near-duplicates in a cell share the error of its score, so one wrong
/// estimate can cost a search all its results.
pub(super) const MEAN_DEVIATION_COUNT: f32 = 3.5;
/// A cell is far narrower than its cluster below this ratio of their radii.
const DENSE_RADIUS_RATIO: f32 = 0.25;

/// The scored clusters to which a row that equals the query can be assigned, nearest first, or none under dot. The
/// ranking may put them far behind wider clusters, or behind those of a scaled query.
pub(super) fn list_nearest_clusters(query: &Query<'_>, routes: &Routes) -> Vec<ClusterId> {
    let (scores, mut nodes) = (&routes.get_clusters().scores, Vec::new());
    if !query.is_dot() {
        visit_bits(select_largest(scores, CANDIDATE_COUNT), |node| nodes.push(node));
    }
    nodes.sort_by_key(|&node| !get_sort_key(scores[node]));
    let min_score = nodes.first().map_or(0.0, |&node| compute_min_candidate_score(scores[node]));
    let candidates =
        nodes.into_iter().take(CANDIDATE_COUNT).filter(|&node| scores[node] >= min_score);
    candidates.map(|node| routes.get_cluster_id(query.model, node as u32)).collect()
}

/// A cluster is *dense* if a result lies in a cell that is far narrower than it. The codes of such cells cannot
/// tell them apart, and a group of near-duplicates can fill any number. Returns whether it has found a new one.
pub(super) fn add_dense_clusters(
    model: &Model,
    routes: &Routes,
    findings: &Findings,
    dense_clusters: &mut Vec<ClusterId>,
) -> bool {
    let (samples, old_count) =
        (findings.get_best_samples(findings.sample_count), dense_clusters.len());
    // Rows that tie with the last sample are copies, of which the search has enough.
    let last_key = samples.get(findings.sample_count - 1).map_or(f32::MIN, |last| last.key);
    for row in samples.iter().take(PROMISED_K).filter(|row| row.key > last_key) {
        let max_radius =
            DENSE_RADIUS_RATIO * routes.get_clusters().get_node(row.cluster_node).radius;
        let cluster = routes.get_cluster_id(model, row.cluster_node);
        if row.cell.is_some_and(|cell| cell.radius < max_radius)
            && !dense_clusters.contains(&cluster)
        {
            dense_clusters.push(cluster);
        }
    }
    dense_clusters.len() > old_count
}
