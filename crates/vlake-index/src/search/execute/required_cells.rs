//! Finds the cells that a round scans whatever their priorities.

use std::array;

use vlake_vector::{BLOCK_ROW_COUNT, ScanJob, measure_values, select_greater, visit_bits};

use super::buffers::CellBlock;
use super::matches::read_bits;
use super::open::OpenedSegment;
use crate::run::get_centroid_share;
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::Round;

/// The priority of a cell that a round scans beyond its limits.
pub(super) const REQUIRED_PRIORITY: f32 = f32::INFINITY;

impl Query<'_> {
    /// Gives [`REQUIRED_PRIORITY`] to each cell in which the bound of the mean or of an extreme row reaches the k-th key
    /// of the earlier rounds, and to all cells of the nearest and the dense clusters. `scores` are those of the
    /// segment's cells.
    #[inline(always)]
    pub(super) fn require_cells(
        &self,
        round: &Round,
        segment: &OpenedSegment<'_>,
        scores: &[CellBlock],
        priorities: &mut [f32],
    ) {
        let OpenedSegment { probe, scan, .. } = *segment;
        // Only a cluster that has outgrown its training, as by copies of one row, has further segments.
        let is_nearest = round.nearest_cluster == Some(probe.cluster) && scan.ordinal == 0;
        if is_nearest || round.dense_clusters.contains(&probe.cluster) {
            let cells = priorities.iter_mut().filter(|priority| **priority > f32::NEG_INFINITY);
            return cells.for_each(|priority| *priority = REQUIRED_PRIORITY);
        }
        let Some(threshold) = round.get_threshold() else { return };
        self.require_cells_by_mean(round, segment, threshold, scores, priorities);
        self.require_cells_by_extreme_rows(round, segment, threshold, scores, priorities);
    }

    #[inline(always)]
    fn require_cells_by_extreme_rows(
        &self,
        round: &Round,
        &OpenedSegment { probe_index, probe, scan }: &OpenedSegment<'_>,
        threshold: f32,
        scores: &[CellBlock],
        priorities: &mut [f32],
    ) {
        let (codec, cluster_score) = (self.model.transform.get_scan_codec(), probe.centroid.score);
        let squared_distance = self.get_squared_error_scale(cluster_score);
        let margins = self.errors.compute_margins(round.deviation_count, squared_distance);
        let [margin, outlier_margin] = margins.compute_for_cell(squared_distance, 0.0);
        let is_match = |row: usize| {
            round.filter.as_ref().is_none_or(|filter| {
                read_bits(filter.get_words(probe_index, scan.ordinal), row..row + 1) != 0
            })
        };
        let centroid_share = get_centroid_share(codec);
        let get_base_score = |score: f32| cluster_score + centroid_share * (score - cluster_score);
        let max_base_score = get_base_score(measure_values(scores.as_flattened()).max);
        let mut bounds = [[0.0; BLOCK_ROW_COUNT]];
        for (blocks, positions) in scan.extreme_rows.list_blocks(codec.get_block_size_bytes()) {
            let job = ScanJob { blocks, margin, outlier_margin, ..ScanJob::default() };
            self.row_tables.score_rows(&job, &mut bounds);
            // Most rows would miss `threshold` even in the best cell, so their own cells are not looked up.
            let max_bounds = bounds[0].map(|bound| max_base_score + bound);
            visit_bits(select_greater(&max_bounds, threshold.next_down()), |lane| {
                let position = u32::from_le_bytes(positions[lane]) as usize;
                let (cell, row) = (position & 0xffff, position >> 16);
                let bound = get_base_score(scores.as_flattened()[cell]) + bounds[0][lane];
                if bound >= threshold && is_match(row) {
                    priorities[cell] = REQUIRED_PRIORITY;
                }
            });
        }
    }

    /// Gives [`REQUIRED_PRIORITY`] to each cell whose rows' mean score may reach `threshold`. The ranking adds a bonus
    /// for a cell's radius, so it can put a narrow cell behind all wide ones even if each of its rows is a result.
    #[inline(always)]
    fn require_cells_by_mean(
        &self,
        round: &Round,
        &OpenedSegment { probe, scan, .. }: &OpenedSegment<'_>,
        threshold: f32,
        scores: &[CellBlock],
        priorities: &mut [f32],
    ) {
        let radii = scan.get_radii();
        // Copies of one row can fill any number of further segments. The first of their adjacent cells stands for the
        // others, and a segment of nothing else is skipped if the last results are copies already. Neither holds with
        // a filter, which can exclude the copies in any cell or in all earlier segments.
        let skips_copies = scan.ordinal > 0 && round.filter.is_none();
        let is_repeated = |cell: usize| {
            skips_copies
                && cell > 0
                && scores.as_flattened()[cell] == scores.as_flattened()[cell - 1]
        };
        let has_copies = round.best_keys.ends_with(&[threshold; 2]);
        if has_copies && radii.len() > 1 && (1..radii.len()).all(is_repeated) {
            return;
        }
        let (codec, blocks) = (self.model.transform.get_scan_codec(), scan.get_centroid_blocks());
        let squared_distance = self.get_squared_error_scale(probe.centroid.score);
        // For a cell whose code has a factor of 1.
        let margin = round.mean_deviation_count
            * self.errors.compute_cell_deviation(squared_distance, codec.compute_norm_ratio());
        let is_dot = self.is_dot();
        let blocks = scores.iter().zip(scan.get_padded_radii()).zip(codec.list_factors(blocks));
        for (block, ((scores, radii), factors)) in blocks.enumerate() {
            let surpluses: CellBlock = array::from_fn(|lane| {
                let node = Node { score: scores[lane], radius: radii[lane].widen() };
                margin * factors[lane] - node.compute_excess(threshold, is_dot)
            });
            visit_bits(select_greater(&surpluses, 0f32.next_down()), |lane| {
                let cell = block * BLOCK_ROW_COUNT + lane;
                if priorities[cell] > f32::NEG_INFINITY && !is_repeated(cell) {
                    priorities[cell] = REQUIRED_PRIORITY;
                }
            });
        }
    }
}
