//! Finds the cells that a round scans whatever their priorities: each cell in which the bound of the mean or of an
//! extreme row reaches the k-th key of the earlier rounds, and all cells of the nearest and the dense clusters.

use vlake_vector::{BLOCK_ROW_COUNT, Bf16, Hit, ScanJob};

use super::matches::read_bits;
use super::open::{Group, OpenedSegment};
use crate::run::{MAX_CELL_ROW_COUNT, get_centroid_share};
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::Round;

/// The priority of a cell that a round scans beyond its limits.
pub(super) const REQUIRED_PRIORITY: f32 = f32::INFINITY;

/// The margins of the bounds for one cluster.
#[derive(Clone, Copy, Default)]
pub(super) struct ClusterMargins {
    /// For the mean of a cell whose code has a factor of 1.
    mean: f32,
    /// For an extreme row, and for one that is an outlier.
    rows: [f32; 2],
}

/// Tests whether the mean score of a cell's rows may reach the k-th key. The ranking adds a bonus for a cell's
/// radius, so it can put a narrow cell behind all wide ones even if each of its rows is a result.
#[derive(Clone, Copy)]
pub(super) struct MeanTest {
    /// No cell passes if it is infinite.
    threshold: f32,
    margin: f32,
    is_dot: bool,
}

impl MeanTest {
    /// `factor` is that of the cell's code.
    #[inline(always)]
    pub fn is_passed(self, score: f32, radius: Bf16, factor: f32) -> bool {
        let node = Node { score, radius: radius.widen() };
        node.compute_excess(self.threshold, self.is_dot) <= self.margin * factor
    }
}

impl OpenedSegment<'_> {
    /// Copies of one row can fill any number of further segments, and a round needs few of their cells. That does not
    /// hold with a filter, which can exclude the copies in any cell or in all earlier segments.
    #[inline(always)]
    fn skips_copies(&self, round: &Round) -> bool {
        self.scan.ordinal > 0 && round.filter.is_none()
    }
}

impl Query<'_> {
    /// It has no branch, so that a loop over clusters is vectorized.
    #[inline(always)]
    pub(super) fn compute_cluster_margins(&self, round: &Round, score: f32) -> ClusterMargins {
        let norm_ratio = self.model.transform.get_scan_codec().compute_norm_ratio();
        let squared_distance = self.get_squared_error_scale(score);
        let deviation = self.errors.compute_cell_deviation(squared_distance, norm_ratio);
        let margins = self.errors.compute_margins(round.deviation_count, squared_distance);
        ClusterMargins {
            mean: round.mean_deviation_count * deviation,
            rows: margins.compute_for_cell(squared_distance, 0.0),
        }
    }

    /// The test for all cells of `segment`. No cell passes it if [`Self::require_cells`] must test single cells.
    #[inline(always)]
    pub(super) fn create_mean_test(
        &self,
        round: &Round,
        segment: &OpenedSegment<'_>,
        margins: ClusterMargins,
    ) -> MeanTest {
        let threshold = round.get_threshold().filter(|_| !segment.skips_copies(round));
        MeanTest {
            threshold: threshold.unwrap_or(f32::INFINITY),
            margin: margins.mean,
            is_dot: self.is_dot(),
        }
    }

    /// Gives [`REQUIRED_PRIORITY`] to the cells of `segment` that neither its [`MeanTest`] nor its extreme rows cover.
    #[inline(always)]
    pub(super) fn require_cells(
        &self,
        round: &Round,
        segment: &OpenedSegment<'_>,
        test: MeanTest,
        scores: &[f32],
        priorities: &mut [f32],
    ) {
        let OpenedSegment { probe, scan, .. } = *segment;
        // Only a cluster that has outgrown its training, as by copies of one row, has further segments.
        let is_nearest = round.nearest_cluster == Some(probe.cluster) && scan.ordinal == 0;
        if is_nearest || round.dense_clusters.contains(&probe.cluster) {
            return priorities.iter_mut().for_each(require_cell);
        }
        let Some(threshold) = round.get_threshold().filter(|_| segment.skips_copies(round)) else {
            return;
        };
        // The first of the copies' adjacent cells stands for the others, and a segment of nothing else is skipped if
        // the last results are copies already.
        let (radii, test) = (scan.get_radii(), MeanTest { threshold, ..test });
        let is_repeated = |cell: usize| cell > 0 && scores[cell] == scores[cell - 1];
        let has_copies = round.best_keys.ends_with(&[threshold; 2]);
        if has_copies && radii.len() > 1 && (1..radii.len()).all(is_repeated) {
            return;
        }
        let (codec, blocks) = (self.model.transform.get_scan_codec(), scan.get_centroid_blocks());
        for (cell, (&radius, priority)) in radii.iter().zip(priorities).enumerate() {
            let factor = codec.get_factors(blocks, cell)[0].widen();
            if test.is_passed(scores[cell], radius, factor) && !is_repeated(cell) {
                require_cell(priority);
            }
        }
    }

    /// Bounds the extreme rows of `segment` as if all were in its best cell, so that few need their own cells. The
    /// segment has `index` in its group.
    #[inline(always)]
    pub(super) fn create_extreme_row_job<'a>(
        &self,
        index: usize,
        segment: &OpenedSegment<'a>,
        max_cell_score: f32,
        ClusterMargins { rows: [margin, outlier_margin], .. }: ClusterMargins,
    ) -> ScanJob<'a> {
        let (codec, cluster_score) =
            (self.model.transform.get_scan_codec(), segment.probe.centroid.score);
        ScanJob {
            blocks: segment.scan.extreme_rows.get_blocks(codec.get_block_size_bytes()),
            first_index: (index * MAX_CELL_ROW_COUNT) as u32,
            base_score: cluster_score
                + get_centroid_share(codec) * (max_cell_score - cluster_score),
            margin,
            outlier_margin,
        }
    }

    /// `hits` are those of the jobs of [`Self::create_extreme_row_job`] for the segments of `group`. `scores` and
    /// `priorities` are of the group's cells.
    #[inline(always)]
    pub(super) fn require_cells_by_extreme_rows(
        &self,
        round: &Round,
        group: &Group<'_>,
        hits: &[Hit],
        threshold: f32,
        (scores, priorities): (&[f32], &mut [f32]),
    ) {
        let codec = self.model.transform.get_scan_codec();
        let (centroid_share, block_size) =
            (get_centroid_share(codec), codec.get_block_size_bytes());
        for &(max_bound, index) in hits {
            let (index, code_index) =
                (index as usize / MAX_CELL_ROW_COUNT, index as usize % MAX_CELL_ROW_COUNT);
            let OpenedSegment { probe_index, scan, .. } = group.segments[index];
            let (first_block, max_score) = (group.first_blocks[index], group.max_scores[index]);
            let (cell, row) = scan.extreme_rows.locate_row(code_index, block_size);
            let cell = first_block as usize * BLOCK_ROW_COUNT + cell;
            let is_match = || {
                round.filter.as_ref().is_none_or(|filter| {
                    read_bits(filter.get_words(probe_index, scan.ordinal), row..row + 1) != 0
                })
            };
            // The difference cancels digits if the best cell is far ahead of the others.
            let gap = (1.0 - 4.0 * f32::EPSILON) * centroid_share * (max_score - scores[cell]);
            if max_bound - gap >= threshold && is_match() {
                require_cell(&mut priorities[cell]);
            }
        }
    }
}

/// A cell that the round must not scan keeps its `priority`.
#[inline(always)]
fn require_cell(priority: &mut f32) {
    *priority = if *priority > f32::NEG_INFINITY { REQUIRED_PRIORITY } else { *priority };
}
