//! Finds the nearest clusters of a batch of rows, one level of the tree at a time. The rows that *visit* a node are
//! compared with its children together. See journal/build-speed.md.

use vlake_vector::{
    CodeMatrix, Match, NearestLists, Panels, QuantizedQuery, select_largest, visit_bits,
};

use super::{Candidates, Level, Model};

/// In a narrow tree, a row is compared with the clusters of this many nearest branches. See
/// journal/cluster-quality.md.
const BEAM_WIDTH: usize = 6;
/// In a wide one, it is compared with those of the nearest groups of the nearest branches.
const BRANCH_BEAM_WIDTH: usize = 12;
const GROUP_BEAM_WIDTH: usize = 20;
/// Choosing a row's groups costs as much as 1,000 comparisons, which they save from this many clusters a branch on.
const MIN_WIDE_BRANCH_CLUSTER_COUNT: usize = 340;
/// The branches' scores of this many rows stay in the L2 cache.
const TILE_ROW_COUNT: usize = 32;
/// For each row: its visits in both orders, and the keys of its matches.
pub(super) const VISIT_SIZE_BYTES: usize =
    GROUP_BEAM_WIDTH * (size_of::<Visit>() + size_of::<u32>()) + size_of::<Candidates>();

pub(super) fn is_routed_by_groups(model: &Model) -> bool {
    let branch_count = model.branches.len();
    model.has_groups()
        && branch_count > BEAM_WIDTH
        && model.get_cluster_count() >= MIN_WIDE_BRANCH_CLUSTER_COUNT * branch_count
}

/// Returns the `N` nearest clusters of each of the row-major `points`, which have `codes`. The nearest is first.
pub(super) fn find_nearest_in_batch<const N: usize>(
    model: &Model,
    points: &[f32],
    codes: &CodeMatrix,
) -> Vec<[Match; N]> {
    let mut clusters = NearestLists::new(codes);
    let mut compare_clusters = |rows: &[u32], branch: usize, nodes| {
        let centroids = model.branches[branch].clusters.centroids.get_range(nodes);
        let cluster_ids = &model.cluster_ids[branch];
        clusters.compare_points(rows, centroids, |node| cluster_ids[node]);
    };
    let branch_count = model.branches.len();
    if !is_routed_by_groups(model) {
        let visits = Visits::sort(list_branch_visits(model, codes), branch_count);
        for (branch, rows) in visits.iter() {
            compare_clusters(rows, branch, 0..model.branches[branch].get_cluster_count());
        }
        return clusters.into_matches();
    }
    // The groups of all branches are numbered consecutively. A branch without groups counts as one.
    let (mut group_starts, mut group_count) = (vec![0], 0);
    for branch in &model.branches {
        group_count += branch.clusters.get_family_count();
        group_starts.push(group_count as u32);
    }
    let visits = list_group_visits(model, (points, codes), &group_starts);
    let mut branch = 0;
    for (group, rows) in Visits::sort(visits, group_count).iter() {
        while group_starts[branch + 1] <= group as u32 {
            branch += 1;
        }
        let family = group as u32 - group_starts[branch];
        compare_clusters(rows, branch, model.branches[branch].clusters.get_family(family).0);
    }
    clusters.into_matches()
}

fn list_branch_visits(model: &Model, codes: &CodeMatrix) -> Vec<Visit> {
    let mut beams: Vec<[Match; BEAM_WIDTH]> = Vec::new();
    model.root.centroids.find_nearest(&Panels::from_matrix(codes), &mut beams);
    let mut visits = Vec::with_capacity(beams.len() * BEAM_WIDTH);
    for (row, beam) in (0..).zip(&beams) {
        let branches = beam.iter().take(model.branches.len());
        visits.extend(branches.map(|branch| Visit { node: branch.index, row }));
    }
    visits
}

/// The beams are too wide for sorted lists, so each is selected from all scores of its row.
fn list_group_visits(
    model: &Model,
    (points, codes): (&[f32], &CodeMatrix),
    group_starts: &[u32],
) -> Vec<Visit> {
    let (root, dimension) = (&model.root.centroids, codes.get_dimension());
    let (panels, mut tile) = (Panels::from_matrix(&root.codes), CodeMatrix::new(dimension));
    let (mut branch_scores, mut groups, mut group_scores) = (Vec::new(), Vec::new(), Vec::new());
    let mut visits = Vec::with_capacity(codes.get_row_count() * GROUP_BEAM_WIDTH);
    for start in (0..codes.get_row_count()).step_by(TILE_ROW_COUNT) {
        let rows = start..codes.get_row_count().min(start + TILE_ROW_COUNT);
        tile.gather_rows(codes, rows.clone());
        branch_scores.clear();
        panels.append_scores(&tile, &root.half_squared_norms, &mut branch_scores);
        for (row, scores) in rows.zip(branch_scores.chunks_exact(panels.get_lane_count())) {
            let query = QuantizedQuery::new(&points[row * dimension..][..dimension]);
            groups.clear();
            group_scores.clear();
            visit_bits(select_largest(&scores[..root.len()], BRANCH_BEAM_WIDTH), |branch| {
                groups.extend(group_starts[branch]..group_starts[branch + 1]);
                let Some(Level { centroids, .. }) = &model.branches[branch].groups else {
                    return group_scores.push(scores[branch]);
                };
                centroids.append_scores(0..centroids.len(), &query, Some(0.0), &mut group_scores);
            });
            visit_bits(select_largest(&group_scores, GROUP_BEAM_WIDTH), |index| {
                visits.push(Visit { node: groups[index], row: row as u32 });
            });
        }
    }
    visits
}

struct Visit {
    node: u32,
    row: u32,
}

/// The rows that visit each node of one level.
struct Visits {
    rows: Vec<u32>,
    /// For each node, the end of its rows.
    ends: Vec<u32>,
}

impl Visits {
    /// A counting sort.
    fn sort(visits: Vec<Visit>, node_count: usize) -> Self {
        let mut ends = vec![0; node_count];
        visits.iter().for_each(|visit| ends[visit.node as usize] += 1);
        let mut visit_count = 0;
        for end in &mut ends {
            (*end, visit_count) = (visit_count, visit_count + *end);
        }
        let mut rows = vec![0; visits.len()];
        for Visit { node, row } in visits {
            let end = &mut ends[node as usize];
            rows[*end as usize] = row;
            *end += 1;
        }
        Self { rows, ends }
    }

    /// Yields each node that has visits, with their rows.
    fn iter(&self) -> impl Iterator<Item = (usize, &[u32])> {
        let ranges = [&0].into_iter().chain(&self.ends).zip(&self.ends);
        let rows = ranges.map(|(&start, &end)| &self.rows[start as usize..end as usize]);
        rows.enumerate().filter(|(_, rows)| !rows.is_empty())
    }
}
