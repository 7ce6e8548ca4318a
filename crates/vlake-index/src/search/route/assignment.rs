//! Finds the nearest cluster of rows, where branches are too large to compare them with all their clusters.

use vlake_vector::{Match, QuantizedQuery, compute_dot};

use super::children::{Scorer, Target};
use super::descent::Descent;
use crate::Model;
use crate::search::bound::{QueryNorms, ScanErrors};
use crate::search::ranking::Ranking;

/// A row is assigned to the nearest cluster of the nearest groups of the nearest branches. Another branch
/// costs as much as another group, and helps more. See journal/routing.md.
const BRANCH_BEAM_WIDTH: usize = 12;
const GROUP_BEAM_WIDTH: usize = 20;
/// The bounds of centroids lie this many standard deviations above their estimates.
const DEVIATION_COUNT: f32 = 1.0;

/// Returns the `N` clusters at the least Euclidean distance from each of the row-major `points`, which have
/// `coordinates` in the scan space. The nearest is first.
pub(crate) fn find_nearest_clusters<const N: usize>(
    model: &Model,
    points: &[f32],
    coordinates: &[f32],
) -> Vec<[Match; N]> {
    let (space, codec) = (&model.transform.scan_space, model.transform.get_scan_codec());
    let ranking = Ranking::measure([].into_iter(), false, 0.0, f32::MIN);
    let [branches, groups, clusters] =
        [BRANCH_BEAM_WIDTH, GROUP_BEAM_WIDTH, N].map(|count| Target { ranking, count });
    let mut descent = Descent::new();
    let find_nearest = |(point, coordinates): (&[f32], &[f32])| {
        let coordinates = &mut coordinates.to_vec();
        let squared_norm = compute_dot(point, point);
        let norms = QueryNorms::convert_to_query(space, squared_norm, coordinates);
        space.rotate_to_row_axes(coordinates);
        let tables = &codec.create_tables(coordinates);
        let scorer = Scorer {
            model,
            quantized_query: &QuantizedQuery::new(point),
            half_squared_norm: Some(squared_norm / 2.0),
            tables,
            errors: &ScanErrors::new(space, [tables; 2], norms, 0.0),
            deviation_count: DEVIATION_COUNT,
        };
        descent.start(&scorer);
        descent.branches.rescore_best(&scorer, branches);
        descent.open_branches(&scorer, &descent.branches.scored.find_pending(branches.count));
        descent.score_best(&scorer, groups, clusters);
        let clusters = &descent.clusters.scored;
        let create_match = |node: u32| Match {
            index: descent.get_cluster_id(model, node),
            score: clusters.scores[node as usize],
        };
        let mut nearest: Vec<_> = clusters.find_pending(N).into_iter().map(create_match).collect();
        nearest.sort_by(|left, right| right.score.total_cmp(&left.score));
        std::array::from_fn(|rank| nearest.get(rank).copied().unwrap_or(Match::ABSENT))
    };
    let points = points.chunks_exact(model.get_code_dimension());
    points.zip(coordinates.chunks_exact(codec.get_dimension())).map(find_nearest).collect()
}
