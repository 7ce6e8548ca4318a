//! The fitted constants of the rank rule. The example `fit_stop_rule` measures and fits them, and
//! journal/seed-round.md has its results.

use serde::{Deserialize, Serialize};

/// A constant's value at an out-of-distribution score of 0, and at one of 1.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ByDistribution(pub f32, pub f32);

impl ByDistribution {
    /// Interpolates geometrically between the two values.
    pub fn interpolate(self, out_of_distribution_score: f32) -> f32 {
        self.0 * (self.1 / self.0).powf(out_of_distribution_score)
    }
}

/// How many nodes of one level a search visits:
/// `max(initial * clusters ^ size_exponent, multiplier * rank ^ rank_exponent)`, times
/// `effort ^ effort_exponent`, `flatness ^ flatness_exponent` and `drift_factor ^ drift`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LevelRule {
    pub initial: ByDistribution,
    /// As a table grows, an out-of-distribution query's neighbors spread over more nodes than those of others do.
    pub size_exponent: ByDistribution,
    pub multiplier: ByDistribution,
    pub effort_exponent: f32,
    pub flatness_exponent: f32,
    /// Whether the rule applies to the nodes with matches alone, although the level has the others too.
    pub counts_matching_nodes: bool,
}

/// The constants of searches with a filter. The example `filters` measures them, and
/// journal/filtered-search.md has its results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct FilterRule {
    /// A search lists the clusters with matches if a lower share of its clusters have one, and if that is
    /// cheaper than going on.
    pub min_cluster_share: f32,
    /// The cost of opening the clusters that a search needs if all have matches, where listing one costs 1.
    pub opening_cost: f32,
    /// The round after the listing scans all matches up to the first number, and otherwise the second.
    pub exhaustive_row_count: f32,
    pub seed_row_count: f32,
    /// Skew is 1 if the share of matches next to the query lies this far below that in the opened clusters,
    /// relatively, and beyond this many standard deviations.
    pub max_deficit: f32,
    pub noise_deviation_count: f32,
    /// At a skew of 1, each level visits at least this multiple of the mean rank. Every query of such a
    /// filter is hard, so no easy ones make up for its misses.
    pub rank_multiple: f32,
    /// Sparsity rises from 0 to 1 over this range of the matches in a cluster. A seed round then has too few rows
    /// to predict the ranks.
    pub sparse_range: (f32, f32),
    /// As `rank_multiple`, at a sparsity of 1.
    pub sparse_rank_multiple: f32,
    /// The in-distribution score falls from 1 to 0 over this range of the query's squared distance from its nearest cluster,
    /// in squared radii.
    pub in_distribution_range: (f32, f32),
    /// At an in-distribution score and a sparsity of 1, the out-of-distribution score stays this far below 1.
    pub out_of_distribution_discount: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopParameters {
    pub(super) filter: FilterRule,
    pub(super) branch: LevelRule,
    pub(super) cluster: LevelRule,
    pub(super) cell: LevelRule,
    /// A search opens this many groups for each cluster that it visits.
    pub(super) groups_per_cluster: ByDistribution,
    /// The bound of a centroid's scan code lies this many standard deviations above its estimate.
    pub(super) centroid_deviation_count: f32,
    /// Below 1, because rows that are hard to find are worth less effort each.
    pub(super) rank_exponent: ByDistribution,
    /// The rows at the end of a scan lie farther above their nodes' means than the best rows do.
    pub(super) bonus_factor: f32,
    /// A row's bound lies this many standard deviations above its estimate. An out-of-distribution query has thousands
    /// of rows near its threshold, and more cells are a cheaper way to recall than refining them.
    pub(super) deviation_count: ByDistribution,
    /// Added to `deviation_count` for each doubling of the effort above 1.
    pub(super) deviation_count_per_doubling: f32,

    /// The seed round visits this many shards, this many clusters in all, and this many cells of each
    /// shard.
    pub(super) seed_shard_count: ByDistribution,
    pub(super) seed_cluster_count: ByDistribution,
    pub(super) seed_cell_count: ByDistribution,
    /// The rank rule reads this many rows of the seed round, for a `k` of 10. They come from a part of
    /// the index, so they reach as far down as more rows of a whole search do.
    pub(super) seed_sample_count: f32,
    /// Added to `deviation_count` in the seed round, whose few cells hold many of the results.
    pub(super) seed_deviation_count: f32,
    /// Whether a search scans all cells of the nearest cluster, and not only those that their ranks select.
    pub(super) scans_nearest_cluster: bool,
    /// A round after the second runs only if a target exceeds the work so far by this share.
    pub(super) min_growth: f32,

    /// The out-of-distribution score rises from 0 to 1 over this range of the best rows' squared distance, in squared radii of
    /// their cells.
    pub(super) out_of_distribution_range: (f32, f32),
    /// The constants of an out-of-distribution query suffice up to this effort, which stored rows need in wide tables.
    pub(super) out_of_distribution_base_effort: f32,
    /// An out-of-distribution query uses the effort over `out_of_distribution_base_effort`, to this power.
    pub(super) out_of_distribution_effort_exponent: f32,

    /// Flatness is above 1 if the best rows' scores fall by less than this for each e-fold of their rank,
    /// in units of how far they lie above the means of their clusters. Deleting a query's nearest rows
    /// does that.
    pub(super) flat_slope: f32,
    pub(super) max_flatness: f32,
    /// A larger `k` takes more of the rows from which the rank comes, so its flatness is at least the
    /// square root of `k` over the calibrated one, up to this.
    pub(super) max_flatness_of_k: f32,
    /// Every out-of-distribution query is flat, so its constants already allow for most of that.
    pub(super) out_of_distribution_flatness_weight: f32,
    pub(super) drift_factor: f32,

    /// When users delete what searches return, the rows that those missed stay behind as the nearest. So
    /// the effort grows by itself for each of this many deleted rows that are nearer than the k-th, per k.
    pub(super) hidden_rows_per_effort: f32,
}

impl StopParameters {
    /// An effort means the same only under one version. Raise it with each new fit.
    pub const VERSION: u32 = 4;

    /// For the recall monitor's reference search. This bound prunes only rows that hardly any error of
    /// the scan codes could bring into the result.
    pub const REFERENCE: Self = Self {
        deviation_count: ByDistribution(16.0, 16.0),
        centroid_deviation_count: 16.0,
        ..Self::FITTED
    };

    /// For the calibrated path, whose measured effort makes up for any other constant. `fit_stop_rule --calibrated`
    /// measures them, and journal/search-paths.md has its results.
    pub const CALIBRATED: Self = Self {
        cluster: LevelRule { effort_exponent: 0.7, ..Self::FITTED.cluster },
        deviation_count: ByDistribution(2.1, 1.7),
        seed_cluster_count: ByDistribution(16.0, 20.0),
        seed_cell_count: ByDistribution(96.0, 64.0),
        scans_nearest_cluster: false,
        min_growth: 1.4,
        ..Self::FITTED
    };

    pub const FITTED: Self = Self {
        filter: FilterRule {
            min_cluster_share: 0.5,
            opening_cost: 8000.0,
            exhaustive_row_count: 600.0,
            seed_row_count: 200.0,
            rank_multiple: 11.0,
            noise_deviation_count: 1.5,
            max_deficit: 0.15,
            sparse_range: (400.0, 10.0),
            sparse_rank_multiple: 7.0,
            in_distribution_range: (1.2, 1.6),
            out_of_distribution_discount: 0.6,
        },
        branch: LevelRule {
            initial: ByDistribution(8.0, 31.0),
            size_exponent: ByDistribution(0.1, 0.1),
            multiplier: ByDistribution(7.5, 39.0),
            effort_exponent: 0.5,
            flatness_exponent: 0.2,
            counts_matching_nodes: false,
        },
        cluster: LevelRule {
            initial: ByDistribution(10.0, 40.0),
            size_exponent: ByDistribution(0.175, 0.3),
            multiplier: ByDistribution(12.5, 18.0),
            effort_exponent: 0.55,
            flatness_exponent: 0.65,
            counts_matching_nodes: true,
        },
        cell: LevelRule {
            initial: ByDistribution(90.0, 106.0),
            size_exponent: ByDistribution(0.182, 0.31),
            multiplier: ByDistribution(18.0, 28.0),
            effort_exponent: 1.0,
            flatness_exponent: 0.59,
            counts_matching_nodes: false,
        },
        groups_per_cluster: ByDistribution(2.0, 1.0),
        centroid_deviation_count: 1.1,
        rank_exponent: ByDistribution(0.8, 0.85),
        bonus_factor: 1.755,
        deviation_count: ByDistribution(2.3, 1.85),
        deviation_count_per_doubling: 0.2,
        seed_shard_count: ByDistribution(1.0, 2.0),
        seed_cluster_count: ByDistribution(16.0, 48.0),
        seed_cell_count: ByDistribution(96.0, 98.0),
        seed_sample_count: 32.0,
        seed_deviation_count: 0.4,
        scans_nearest_cluster: true,
        min_growth: 0.4,
        out_of_distribution_range: (1.45, 2.6),
        out_of_distribution_base_effort: 1.3,
        out_of_distribution_effort_exponent: 1.2,
        flat_slope: 0.145,
        max_flatness: 4.5,
        max_flatness_of_k: 2.4,
        out_of_distribution_flatness_weight: 0.22,
        drift_factor: 2.5,
        hidden_rows_per_effort: 3.0,
    };
}
