//! Executes a round: scans the selected cells and the overlays, and refines the best rows.

use std::cmp::Reverse;

use vlake_core::{FileId, Metric, RowIdRef, record_cpu_work};
use vlake_vector::{
    BLOCK_ROW_COUNT, LookupTables, ScanJob, compute_dot, get_sort_key, prefetch_line,
};

use super::bound::{QueryNorms, ScanErrors};
use super::buffers::{Buffers, borrow_buffers};
use super::cached_cells::scan_cached_cells;
use super::refine::{Refiner, Source};
use super::round::{Round, RoundResult};
use super::selection::Selection;
use crate::model::DistanceScale;
use crate::run::{MAX_CELL_ROW_COUNT, get_centroid_share};
use crate::{EntryReader, Model, Overlay, RefineSection, ScanSection, SegmentReader};

/// A round without a threshold refines its hits after this many of its nearest cells.
const BATCH_ENDS: [usize; 3] = [4, 40, 1000];

/// A segment or overlay of the cluster `round.probes[probe_index]`.
pub struct Part<'a> {
    pub probe_index: usize,
    pub rows: Rows<'a>,
}

pub enum Rows<'a> {
    Segment {
        scan: &'a ScanSection,
        refine: Refine<'a>,
    },
    /// Only entries with `file_id < covered_end` count, so one overlay serves older snapshots too.
    Overlay {
        overlay: &'a Overlay,
        covered_end: FileId,
        entries: &'a dyn EntryReader,
        /// Whether a read of `entries` may wait for the disk.
        may_block: bool,
    },
}

/// Where a segment's refine section is.
pub enum Refine<'a> {
    Resident(&'a RefineSection),
    /// The reader also supplies the cells if the scan section is only a head.
    Cached(&'a dyn SegmentReader),
    Absent,
}

/// The parts with a section that is needed and was not readable.
#[derive(Debug, Default)]
pub struct MissingSections {
    pub part_indexes: Vec<usize>,
    /// The part and row of each such entry of an overlay, highest bound first.
    pub overlay_rows: Vec<(usize, usize)>,
}

/// A vector prepared for one model. Every node that takes part in a search creates its own.
pub struct Query<'a> {
    pub(super) model: &'a Model,
    pub(super) point: Vec<f32>,
    /// `None` under dot.
    pub(super) half_squared_norm: Option<f32>,
    pub(super) distance_scale: DistanceScale,
    pub(super) stretch: f32,
    pub(super) vector: Vec<f32>,
    pub(super) cell_tables: LookupTables,
    row_tables: LookupTables,
    errors: ScanErrors,
}

/// The cells and overlays that a round scans. Entry `i` of both lists describes the same rows.
struct ScanPlan<'a> {
    jobs: Vec<ScanJob<'a>>,
    sources: Vec<Source>,
    /// Whether some jobs lack their blocks, because only the head of their section is in RAM.
    has_cached_cells: bool,
}

impl<'a> Query<'a> {
    /// `vector` has the table's dimension, is finite, and is not zero under cosine.
    pub fn new(model: &'a Model, vector: &[f32]) -> Self {
        Self::with_stretch(model, vector, 1.0)
    }

    /// As [`Self::new`], but faster if the query has been stretched for `round`.
    pub fn for_round(model: &'a Model, vector: &[f32], round: &Round) -> Self {
        Self::with_stretch(model, vector, round.stretch)
    }

    fn with_stretch(model: &'a Model, vector: &[f32], stretch: f32) -> Self {
        let (mut point, mut distance_scale) = model.transform.apply_to_query(vector);
        if stretch != 1.0 {
            distance_scale = model.transform.stretch_query(&mut point, stretch);
        }
        let (space, squared_norm) = (&model.transform.scan_space, compute_dot(&point, &point));
        let mut coordinates = space.project(&point);
        let outside_squared_norm = space.measure_outside(squared_norm, &coordinates);
        space.convert_to_query(&mut coordinates);
        let scanned_squared_norm = compute_dot(&coordinates, &coordinates) + outside_squared_norm;
        let norms = QueryNorms { squared_norm, scanned_squared_norm, outside_squared_norm };
        let cell_tables = space.get_codec().create_tables(&coordinates);
        space.rotate_to_row_axes(&mut coordinates);
        let row_tables = space.get_codec().create_tables(&coordinates);
        Self {
            model,
            half_squared_norm: (model.transform.metric != Metric::Dot)
                .then_some(squared_norm / 2.0),
            point,
            distance_scale,
            stretch,
            vector: vector.to_vec(),
            errors: ScanErrors::new(space, [&cell_tables, &row_tables], norms),
            cell_tables,
            row_tables,
        }
    }

    /// Gives a cosine query the length `stretch`; see [`super::stretch`].
    pub(super) fn set_stretch(&mut self, stretch: f32) {
        if stretch != self.stretch {
            *self = Self::with_stretch(self.model, &self.vector, stretch);
        }
    }

    /// Executes `round` on `parts`: all segments and overlays of its clusters. After an error, load
    /// the sections and call again.
    pub fn execute(
        &mut self,
        round: &Round,
        parts: &[Part<'_>],
        is_hidden: &dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    ) -> Result<RoundResult, MissingSections> {
        let mut selection = Selection::default();
        self.open(round, parts, &mut selection);
        let opened = selection.finish(self.model, round);
        let mut result = self.scan(round, &selection, parts, is_hidden)?;
        result.merge(opened);
        Ok(result)
    }

    /// The second half of [`Self::execute`], for a caller that cannot hold all parts at once. `parts`
    /// may be any subset, if the results of all subsets and that of `selection` are merged.
    pub fn scan(
        &mut self,
        round: &Round,
        selection: &Selection,
        parts: &[Part<'_>],
        is_hidden: &dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    ) -> Result<RoundResult, MissingSections> {
        self.set_stretch(round.stretch);
        for part in parts {
            if let Rows::Overlay { overlay, .. } = part.rows {
                prefetch_line(overlay);
            }
        }
        let ScanPlan { mut jobs, sources, has_cached_cells } =
            self.plan_scan(round, selection, parts);
        let mut result = RoundResult::default();
        result.work.scanned_row_count = sources.iter().map(|source| source.rows.len() as u64).sum();
        record_cpu_work(result.work.scanned_row_count * self.model.get_dimension() as u64);

        let mut refiner = Refiner::new(self, round, parts, &sources, is_hidden);
        // Until there is a threshold, every row is a hit, so the nearest cells go first, alone.
        let mut batch_ends = vec![jobs.len()];
        if !refiner.has_threshold() {
            for end in BATCH_ENDS.into_iter().rev() {
                let jobs = &mut jobs[..batch_ends[batch_ends.len() - 1]];
                if end < jobs.len() {
                    jobs.select_nth_unstable_by_key(end, |job| {
                        Reverse(get_sort_key(job.base_score))
                    });
                    batch_ends.push(end);
                }
            }
        }
        borrow_buffers(|Buffers { hits, .. }| {
            let mut start = 0;
            for end in batch_ends.into_iter().rev() {
                hits.clear();
                let (jobs, threshold) = (&jobs[start..end], refiner.get_threshold());
                let mut scan = |jobs: &[ScanJob<'_>]| self.row_tables.scan(jobs, threshold, hits);
                scan(jobs);
                if has_cached_cells {
                    scan_cached_cells(self.model, parts, &sources, jobs, &mut scan)?;
                }
                refiner.refine_hits(hits);
                start = end;
            }
            refiner.finish(result)
        })
    }

    pub(super) fn is_dot(&self) -> bool {
        self.half_squared_norm.is_none()
    }

    /// A code's error in a score grows with the query's distance from the point that has `score`, or
    /// under dot with the query's norm, which is 1. Returns the square of that factor.
    pub(super) fn get_squared_error_scale(&self, score: f32) -> f32 {
        self.half_squared_norm.map_or(1.0, |_| (-2.0 * score).max(0.0))
    }

    /// The standard deviation of the error in `score` from a code with the step `code_step`.
    #[inline]
    pub(super) fn compute_code_deviation(&self, code_step: f32, score: f32) -> f32 {
        code_step * (self.get_squared_error_scale(score) / 12.0).sqrt()
    }

    fn plan_scan<'p>(
        &self,
        round: &Round,
        selection: &Selection,
        parts: &[Part<'p>],
    ) -> ScanPlan<'p> {
        let codec = self.model.transform.get_scan_codec();
        let block_size = codec.get_block_size_bytes();
        let centroid_share = get_centroid_share(codec);
        let capacity = selection.len() + round.probes.len();
        let (mut jobs, mut sources) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut has_cached_cells = false;
        for (part_index, part) in (0..).zip(parts) {
            let probe = &round.probes[part.probe_index];
            let cluster = probe.centroid;
            let squared_distance = self.get_squared_error_scale(cluster.score);
            let margins = self.errors.compute_margins(round.deviation_count, squared_distance);
            let mut add_job =
                |blocks: &'p [u8], base_score: f32, correlation: f32, source: Source| {
                    let [margin, outlier_margin] = margins
                        .compute_for_cell(self.get_squared_error_scale(base_score), correlation);
                    let first_index = (jobs.len() * MAX_CELL_ROW_COUNT) as u32;
                    jobs.push(ScanJob { blocks, first_index, base_score, margin, outlier_margin });
                    sources.push(source);
                };
            match part.rows {
                Rows::Segment { scan, .. } => {
                    for cell in selection.get_cells(part.probe_index, scan.ordinal) {
                        has_cached_cells |= scan.is_head_only();
                        let (rows, blocks) = scan.get_cell(cell.index as usize, block_size);
                        let base_score =
                            cluster.score + centroid_share * (cell.node.score - cluster.score);
                        let source = Source { part_index, rows, cell: Some(cell.node) };
                        let mean_norm =
                            codec.estimate_norm(scan.get_centroid_blocks(), cell.index as usize);
                        let radius = scan.get_radii()[cell.index as usize].widen();
                        add_job(
                            blocks,
                            base_score,
                            self.errors.compute_correlation(mean_norm, radius),
                            source,
                        );
                    }
                }
                Rows::Overlay { overlay, covered_end, .. } if probe.is_new => {
                    let covered_count = overlay.count_rows(covered_end);
                    for first_row in (0..covered_count).step_by(MAX_CELL_ROW_COUNT) {
                        let row_count = MAX_CELL_ROW_COUNT.min(covered_count - first_row);
                        let blocks = &overlay.blocks[first_row / BLOCK_ROW_COUNT * block_size..];
                        let blocks = &blocks[..row_count.div_ceil(BLOCK_ROW_COUNT) * block_size];
                        let rows = first_row as u32..(first_row + row_count) as u32;
                        let source = Source { part_index, rows, cell: None };
                        add_job(blocks, cluster.score, 0.0, source);
                    }
                }
                Rows::Overlay { .. } => {}
            }
        }
        ScanPlan { jobs, sources, has_cached_cells }
    }
}
