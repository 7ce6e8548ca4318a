//! Orders the branches so that a search needs few groups of consecutive shards, and so few owners.
//! See journal/shard-groups.md.

use vlake_vector::compute_squared_distance;

use super::Branch;

/// A group has one shard at this shard count, and one more for each doubling. Larger groups save few more calls, and
/// put popular topics and the load of a failed node on fewer nodes.
const BASE_SHARD_COUNT: usize = 32;

/// The number of consecutive shards that a zone keeps on one node, if that has room for them.
pub fn compute_shard_group_size(shard_count: usize) -> usize {
    1 + (shard_count / BASE_SHARD_COUNT).checked_ilog2().unwrap_or(0) as usize
}

/// Returns the indexes of `branches`. Each is followed by the nearest one that is not listed yet.
pub(super) fn order_branches(branches: &[Branch]) -> Vec<u32> {
    let mut order = Vec::from_iter(0..branches.len() as u32);
    for end in 1..order.len() {
        let get_center = |index: usize| &branches[order[index] as usize].center;
        let distances = (end..order.len())
            .map(|index| (compute_squared_distance(get_center(end - 1), get_center(index)), index));
        let nearest = distances.min_by(|left, right| left.0.total_cmp(&right.0));
        order.swap(end, nearest.expect("`end` is below the branch count").1);
    }
    order
}

#[cfg(test)]
mod tests {
    use vlake_core::Metric;

    use crate::{Branch, IndexOptions, Model, ShardMap, Transform};

    #[test]
    fn grouped_shards_follow_the_positions_of_their_branches() {
        const BRANCH_COUNT: u32 = 64;
        const ROW_COUNT: u32 = 4;
        // The branches lie on a line, in shuffled order.
        let compute_position = |branch: u32| branch * 27 % BRANCH_COUNT;
        let create_row =
            |row: u32| [10.0 * compute_position(row / ROW_COUNT) as f32, (row % ROW_COUNT) as f32];
        let rows = Vec::from_iter((0..BRANCH_COUNT * ROW_COUNT).flat_map(create_row));
        let transform = Transform::train(Metric::L2, 2, &rows, &[], 0, 1);
        let train_branch = |rows| Branch::train(&transform, &transform.apply(rows), 1, 1);
        let branches = rows.chunks(2 * ROW_COUNT as usize).map(train_branch).collect();
        let options = IndexOptions::default();
        let model = Model::new(transform, branches, options, 64, ShardMap::Neighboring);
        let model = Model::decode(&model.encode()).unwrap();
        let positions = model.locations.iter().map(|&(branch, _)| compute_position(branch));
        assert_eq!(Vec::from_iter(positions), Vec::from_iter(0..BRANCH_COUNT));
    }
}
