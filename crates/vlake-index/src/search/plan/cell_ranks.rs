//! The ranks of the cells in which a search has found its best rows, and two checks of the scanned
//! cells against them.
//!
//! The rank rule is fitted to rows with normal tails in cells whose scores are about right. The checks
//! measure whether that holds for this query, and else require more cells. They hardly ever do for
//! embeddings. See journal/self-checks.md.

use vlake_vector::{get_sort_key, sort_by_integer};

use super::forecast::Forecast;
use super::signals::measure_concentration;
use crate::search::calibration::PROMISED_K;
use crate::search::cell_moments::CellMoments;
use crate::search::query::Query;
use crate::search::ranking::{Node, Ranking, count_mean_greater};
use crate::search::round::Sample;
use crate::search::route::Frontier;

/// The number of rows whose rank is predicted.
const FORECAST_ROW_COUNT: usize = 12;

/// A cell is needed if its priority is within this many deviations of its error below those of the results'
/// cells, and up to the second number more if the results share a cell: a missed cell then costs them all.
const CELL_DEVIATION_COUNT: f32 = 2.5;
const CONCENTRATED_DEVIATION_COUNT: f32 = 2.0;
/// Only scanned cells are counted, so such cells must leave room among them to show that none is left.
const NEEDED_CELL_FACTOR: f32 = 1.3;

/// *Surprise* is how far the results lie above their cells, in deviations of the cells' means. With normal tails
/// it is 3 to 6. At this value the order of the cells says so little that a search requires
/// [`HEAVY_TAIL_RANK_FACTOR`] times the results' mean rank. The factor grows as the cube of the surprise.
const HEAVY_TAIL_SURPRISE: f32 = 9.0;
const HEAVY_TAIL_RANK_FACTOR: f32 = 10.0;
const MAX_HEAVY_TAIL_RANK_FACTOR: f32 = 15.0;

/// Estimates ranks among the scanned cells and those of the clusters that the next round would open.
pub(super) struct CellRanks {
    ranking: Ranking,
    /// For each round, how many of its scanned cells each sampled one stands for, and their priorities.
    sampled_priorities: Vec<(f32, Vec<f32>)>,
    forecast: Option<Forecast>,
}

impl CellRanks {
    pub fn new(
        ranking: Ranking,
        sampled_cells: &[(f32, Vec<Node>)],
        forecast: Option<Forecast>,
    ) -> Self {
        let list_priorities = |(weight, cells): &(f32, Vec<Node>)| {
            (*weight, cells.iter().map(|&cell| ranking.compute_priority(cell)).collect())
        };
        let sampled_priorities = sampled_cells.iter().map(list_priorities).collect();
        Self { ranking, sampled_priorities, forecast }
    }

    /// The mean rank that the cells of `rows` would have if their priorities were lower by `shift`.
    pub fn estimate_mean_rank(&self, rows: &[(f32, Node)], shift: f32) -> f32 {
        let mut row_priorities = self.ranking.list_priorities(rows.iter().copied());
        if row_priorities.is_empty() {
            return 0.0;
        }
        row_priorities.iter_mut().for_each(|priority| *priority -= shift);
        let mut mean_rank = 1.0;
        for (weight, priorities) in &self.sampled_priorities {
            mean_rank += weight * count_mean_greater(priorities, &row_priorities);
        }
        if let Some(forecast) = &self.forecast {
            // The median of each group of rows with similar priorities stands for the group.
            sort_by_integer(&mut row_priorities, |&priority| get_sort_key(priority));
            for group in row_priorities.chunks(row_priorities.len().div_ceil(FORECAST_ROW_COUNT)) {
                let priority = group[group.len() / 2].midpoint(group[(group.len() - 1) / 2]);
                let share = group.len() as f32 / row_priorities.len() as f32;
                mean_rank += share * forecast.count_cells_above(priority);
            }
        }
        mean_rank
    }

    /// The highest rank among the cells of the first [`PROMISED_K`] of `rows`.
    pub fn estimate_max_rank(&self, rows: &[(f32, Node)]) -> f32 {
        let get_priority = |row: &(f32, Node)| self.ranking.compute_priority(row.1);
        let results = rows.iter().take(PROMISED_K);
        let last = results.min_by(|left, right| get_priority(left).total_cmp(&get_priority(right)));
        last.map_or(0.0, |row| self.estimate_mean_rank(std::slice::from_ref(row), 0.0))
    }

    /// The least number of cells that the search must scan, whatever its effort. `samples` are sorted best
    /// first.
    pub fn count_required_cells(
        mut self,
        query: &Query<'_>,
        clusters: &Frontier,
        moments: &CellMoments,
        samples: &[Sample],
    ) -> f32 {
        let (mut results, mut deviation_sum) = (Vec::with_capacity(PROMISED_K), 0.0);
        let (mut excess_sum, mut lift_deviation_sum) = (0.0, 0.0);
        let celled_samples = samples.iter().filter_map(|sample| Some((sample, sample.cell?)));
        for (sample, cell) in celled_samples.take(PROMISED_K) {
            let cluster = clusters.get_node(sample.cluster_node);
            let mean_norm = (cluster.radius.powi(2) - cell.radius.powi(2)).max(0.0).sqrt();
            let squared_distance = query.get_squared_error_scale(cluster.score);
            deviation_sum += query.errors.compute_cell_deviation(squared_distance, mean_norm);
            // The best row may be the query itself, as in a calibration, which must get no more work.
            if !results.is_empty() {
                excess_sum += cell.compute_excess(sample.key, query.is_dot());
                lift_deviation_sum += moments.compute_lift_deviation(query, cluster);
            }
            results.push((sample.key, cell));
        }
        let deviation_count =
            CELL_DEVIATION_COUNT + CONCENTRATED_DEVIATION_COUNT * measure_concentration(samples);
        let shift = deviation_count * deviation_sum / results.len() as f32;
        // `max` replaces the NaN of a search without moments.
        let surprise = (excess_sum / lift_deviation_sum).max(0.0);
        let rank_factor = HEAVY_TAIL_RANK_FACTOR * (surprise / HEAVY_TAIL_SURPRISE).powi(3);
        let tail_count =
            rank_factor.min(MAX_HEAVY_TAIL_RANK_FACTOR) * self.estimate_mean_rank(&results, 0.0);
        // Cells of copies of one row count once, or all of them would be needed.
        self.sampled_priorities.iter_mut().for_each(|(_, priorities)| priorities.dedup());
        tail_count.max(NEEDED_CELL_FACTOR * self.estimate_mean_rank(&results, shift))
    }
}
