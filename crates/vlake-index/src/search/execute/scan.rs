//! Scans a round's selected cells and its overlays, and passes the hits to the refiner.

use std::iter;

use vlake_core::{FileId, RowIdRef, record_cpu_work};
use vlake_vector::{
    BLOCK_ROW_COUNT, ScanJob, Scanner, get_sort_key, prefetch_line, sort_by_integer, vectorize,
};

use super::buffers::{Buffers, borrow_buffers};
use super::cached_cells::scan_cached_cells;
use super::refine::{Refiner, Source};
use super::selection::{SelectedCell, Selection};
use super::{MissingSections, Part, Rows};
use crate::run::{MAX_CELL_ROW_COUNT, get_centroid_share};
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::{Round, RoundResult};
use crate::search::round_filter::RoundFilter;

/// A round without a threshold keeps the bounds of all rows, so it refines them after this many of its nearest cells.
const BATCH_ENDS: [usize; 2] = [500, 5000];

/// The description of a segment or overlay is loaded this many parts before its rows.
const PREFETCH_PART_COUNT: usize = 16;

impl Query<'_> {
    /// The second half of [`Self::execute`], for a caller that cannot hold all parts at once. `parts`
    /// may be any subset, if the results of all subsets and that of `selection` are merged.
    pub fn scan(
        &mut self,
        round: &Round,
        selection: &Selection,
        parts: &[Part<'_>],
        is_hidden: &dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    ) -> Result<RoundResult, MissingSections> {
        self.configure_scan(round.query_scale, round.allows_for_rarity);
        borrow_buffers(|Buffers { hits, rows, bounds, sources, .. }| {
            hits.clear();
            sources.clear();
            // Until there is a threshold, every row is a hit, so the jobs are postponed and sorted.
            let threshold = round.get_threshold();
            let capacity = selection.cells.len() + round.probes.len();
            let mut jobs = JobList {
                scanner: threshold.map(|_| Scanner::new(&self.row_tables, threshold, hits)),
                postponed_jobs: Vec::with_capacity(if threshold.is_some() { 0 } else { capacity }),
                sources,
                row_count: 0,
            };
            self.compute_bounds(round, &selection.cells, bounds);
            vectorize(
                #[inline(always)]
                || match &round.filter {
                    None => self.add_jobs(round, None, (selection, bounds), parts, &mut jobs),
                    Some(filter) => {
                        self.add_jobs(round, Some(filter), (selection, bounds), parts, &mut jobs)
                    }
                },
            );
            jobs.scanner.iter_mut().for_each(Scanner::finish);
            let JobList { mut postponed_jobs, row_count, .. } = jobs;

            let mut result = RoundResult::default();
            result.work.scanned_row_count = row_count;
            record_cpu_work(result.work.scanned_row_count * self.model.get_dimension() as u64);
            let mut refiner = Refiner::new(self, round, parts, sources, is_hidden);
            let batch_ends = if threshold.is_some() { &[][..] } else { &BATCH_ENDS };
            for jobs in split_nearest_first(&mut postponed_jobs, batch_ends) {
                let threshold = refiner.get_threshold();
                let mut scan = |jobs: &[ScanJob<'_>]| self.row_tables.scan(jobs, threshold, hits);
                scan(jobs);
                scan_cached_cells(self.model, parts, sources, jobs, &mut scan)?;
                refiner.refine_hits(hits, rows);
            }
            refiner.finish(result)
        })
    }

    /// `filter` is that of `round`, and `bounds` are those of [`Self::compute_bounds`].
    #[inline(always)]
    fn add_jobs<'a, 'p: 'a>(
        &self,
        round: &Round,
        filter: Option<&RoundFilter>,
        (selection, bounds): (&Selection, &[[f32; 3]]),
        parts: &[Part<'p>],
        jobs: &mut JobList<'a, 'p>,
    ) {
        let block_size = self.model.transform.get_scan_codec().get_block_size_bytes();
        let prefetch_part = |part: &Part<'_>| match part.rows {
            Rows::Segment { scan, .. } => prefetch_line(scan),
            Rows::Overlay { overlay, .. } => prefetch_line(overlay),
        };
        let mut upcoming_parts = parts.iter();
        upcoming_parts.by_ref().take(PREFETCH_PART_COUNT).for_each(prefetch_part);
        for (part_index, part) in (0..).zip(parts) {
            upcoming_parts.next().map(prefetch_part);
            let probe = &round.probes[part.probe_index];
            let filter = filter.map(|filter| (filter, part, block_size));
            match part.rows {
                Rows::Segment { scan, .. } => {
                    let row_blocks = scan.get_row_blocks();
                    let positions = selection.locate_cells(part.probe_index, scan.ordinal);
                    let cells = selection.cells[positions.clone()].iter().zip(&bounds[positions]);
                    let min_radius = probe.compute_min_cell_radius();
                    for (cell, &[base_score, margins @ ..]) in cells {
                        let blocks = row_blocks.get(cell.extent.get_block_bytes(block_size));
                        let node = Node::with_min_radius(cell.score, cell.radius, min_radius);
                        let source =
                            Source { part_index, rows: cell.extent.get_rows(), cell: Some(node) };
                        jobs.add_job(
                            source,
                            blocks.unwrap_or_default(),
                            base_score,
                            margins,
                            filter,
                        );
                    }
                }
                Rows::Overlay { overlay, covered_end, .. } if probe.is_new => {
                    let squared_distance = self.get_squared_error_scale(probe.centroid.score);
                    let margins =
                        self.errors.compute_margins(round.deviation_count, squared_distance);
                    let margins = margins.compute_for_cell(squared_distance, 0.0);
                    let (covered_count, mut first_row) = (overlay.count_rows(covered_end), 0);
                    while first_row < covered_count {
                        let row_end = covered_count.min(first_row + MAX_CELL_ROW_COUNT);
                        let [start, end] = [first_row, row_end]
                            .map(|row| row.div_ceil(BLOCK_ROW_COUNT) * block_size);
                        let source = Source {
                            part_index,
                            rows: first_row as u32..row_end as u32,
                            cell: None,
                        };
                        jobs.add_job(
                            source,
                            &overlay.blocks[start..end],
                            probe.centroid.score,
                            margins,
                            filter,
                        );
                        first_row = row_end;
                    }
                }
                Rows::Overlay { .. } => {}
            }
        }
    }

    /// Writes for each of `cells` the score of the point to which the codes of its rows refer, and the margins of
    /// their bounds. This loop has no branch, and so is vectorized.
    fn compute_bounds(&self, round: &Round, cells: &[SelectedCell], bounds: &mut Vec<[f32; 3]>) {
        let codec = self.model.transform.get_scan_codec();
        let (centroid_share, norm_ratio) = (get_centroid_share(codec), codec.compute_norm_ratio());
        let (errors, deviation_count) = (&self.errors, round.deviation_count);
        bounds.resize(cells.len(), [0.0; 3]);
        let pairs = bounds.iter_mut().zip(cells);
        vectorize(
            #[inline(always)]
            move || {
                for (bounds, &SelectedCell { score, cluster_score, radius, factor, .. }) in pairs {
                    let base_score = cluster_score + centroid_share * (score - cluster_score);
                    let correlation = errors
                        .compute_correlation(norm_ratio * factor.widen().abs(), radius.widen());
                    let [margin, outlier_margin] = errors
                        .compute_margins(
                            deviation_count,
                            self.get_squared_error_scale(cluster_score),
                        )
                        .compute_for_cell(self.get_squared_error_scale(base_score), correlation);
                    *bounds = [base_score, margin, outlier_margin];
                }
            },
        );
    }
}

struct JobList<'a, 'p> {
    /// `None` postpones all jobs.
    scanner: Option<Scanner<'a>>,
    /// A job lacks its blocks, and is postponed, if only the head of its section is in RAM.
    postponed_jobs: Vec<ScanJob<'p>>,
    sources: &'a mut Vec<Source>,
    row_count: u64,
}

impl<'a, 'p: 'a> JobList<'a, 'p> {
    /// `filter` comes with the source's part and the size of a block.
    #[inline(always)]
    fn add_job(
        &mut self,
        source: Source,
        blocks: &'p [u8],
        base_score: f32,
        [margin, outlier_margin]: [f32; 2],
        filter: Option<(&RoundFilter, &Part<'_>, usize)>,
    ) {
        let first_index = (self.sources.len() * MAX_CELL_ROW_COUNT) as u32;
        let job = ScanJob { blocks, first_index, base_score, margin, outlier_margin };
        match filter {
            Some((filter, part, block_size)) if !blocks.is_empty() => {
                filter.visit_blocks(part, &source.rows.clone(), job, block_size, &mut |job| {
                    self.start_job(job)
                });
            }
            _ => self.start_job(job),
        }
        self.row_count += u64::from(source.rows.end - source.rows.start);
        self.sources.push(source);
    }

    #[inline(always)]
    fn start_job(&mut self, job: ScanJob<'p>) {
        match &mut self.scanner {
            Some(scanner) if !job.blocks.is_empty() => scanner.push_job(job),
            _ => self.postponed_jobs.push(job),
        }
    }
}

/// Splits `jobs` at each of `ends`, so that earlier batches have higher base scores. There is at least one.
fn split_nearest_first<'a, 'p>(
    jobs: &'a mut [ScanJob<'p>],
    ends: &'a [usize],
) -> impl Iterator<Item = &'a [ScanJob<'p>]> {
    let ends = &ends[..ends.partition_point(|&end| end < jobs.len())];
    if !ends.is_empty() {
        sort_by_integer(jobs, |job| !get_sort_key(job.base_score));
    }
    let (jobs, starts) = (&*jobs, iter::once(0).chain(ends.iter().copied()));
    starts.zip(ends.iter().copied().chain([jobs.len()])).map(|(start, end)| &jobs[start..end])
}
