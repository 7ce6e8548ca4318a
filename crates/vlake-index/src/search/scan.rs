//! Scans a round's selected cells and its overlays, and passes the hits to the refiner.

use std::cmp::Reverse;
use std::iter;

use vlake_core::{FileId, RowIdRef, record_cpu_work};
use vlake_vector::{BLOCK_ROW_COUNT, ScanJob, Scanner, get_sort_key, prefetch_line};

use super::buffers::{Buffers, borrow_buffers};
use super::cached_cells::scan_cached_cells;
use super::query::{MissingSections, Part, Query, Rows};
use super::refine::{Refiner, Source};
use super::round::{Round, RoundResult};
use super::selection::Selection;
use crate::run::{MAX_CELL_ROW_COUNT, get_centroid_share};

/// A round without a threshold refines its hits after this many of its nearest cells.
const BATCH_ENDS: [usize; 3] = [4, 40, 1000];

/// The descriptions of overlays are loaded in bursts of this many parts; see [`Scanner`].
const BURST_PART_COUNT: usize = 64;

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
        self.set_stretch(round.stretch);
        borrow_buffers(|Buffers { hits, .. }| {
            hits.clear();
            // Until there is a threshold, every row is a hit, so the jobs are postponed and sorted.
            let threshold = round.best_keys.get(round.candidate_count - 1).copied();
            let mut scanner = Scanner::new(&self.row_tables, threshold.unwrap_or(f32::MIN), hits);
            let capacity = threshold.map_or(selection.cells.len() + round.probes.len(), |_| 0);
            let mut postponed_jobs = Vec::with_capacity(capacity);
            let sources = self.visit_jobs(round, selection, parts, |job| {
                if threshold.is_some() && !job.blocks.is_empty() {
                    scanner.push_job(job);
                } else {
                    postponed_jobs.push(job);
                }
            });
            scanner.finish();

            let mut result = RoundResult::default();
            result.work.scanned_row_count = sources.iter().map(|it| it.rows.len() as u64).sum();
            record_cpu_work(result.work.scanned_row_count * self.model.get_dimension() as u64);
            let mut refiner = Refiner::new(self, round, parts, &sources, is_hidden);
            let batch_ends = if threshold.is_some() { &[][..] } else { &BATCH_ENDS };
            for jobs in split_nearest_first(&mut postponed_jobs, batch_ends) {
                let threshold = refiner.get_threshold();
                let mut scan = |jobs: &[ScanJob<'_>]| self.row_tables.scan(jobs, threshold, hits);
                scan(jobs);
                scan_cached_cells(self.model, parts, &sources, jobs, &mut scan)?;
                if let Some(filter) = &round.filter {
                    hits.retain(|_, index| filter.is_match(parts, &sources, index));
                }
                refiner.refine_hits(hits);
            }
            refiner.finish(result)
        })
    }

    /// Returns the source of each job. A job lacks its blocks if only the head of its section is in RAM.
    #[inline]
    fn visit_jobs<'p>(
        &self,
        round: &Round,
        selection: &Selection,
        parts: &[Part<'p>],
        mut visit_job: impl FnMut(ScanJob<'p>),
    ) -> Vec<Source> {
        let codec = self.model.transform.get_scan_codec();
        let (block_size, norm_ratio) = (codec.get_block_size_bytes(), codec.compute_norm_ratio());
        let centroid_share = get_centroid_share(codec);
        let mut sources = Vec::with_capacity(selection.cells.len() + round.probes.len());
        let prefetch_overlays = |start: usize| {
            for part in parts.iter().skip(start).take(BURST_PART_COUNT) {
                if let Rows::Overlay { overlay, .. } = part.rows {
                    prefetch_line(overlay);
                }
            }
        };
        prefetch_overlays(0);
        for (part_index, part) in (0..).zip(parts) {
            if part_index as usize % BURST_PART_COUNT == BURST_PART_COUNT / 2 {
                prefetch_overlays(part_index as usize + BURST_PART_COUNT / 2);
            }
            let probe = &round.probes[part.probe_index];
            let cluster_score = probe.centroid.score;
            let squared_distance = self.get_squared_error_scale(cluster_score);
            let margins = self.errors.compute_margins(round.deviation_count, squared_distance);
            let mut add_job = |blocks: &'p [u8],
                               base_score: f32,
                               correlation: f32,
                               source: Source| {
                let [margin, outlier_margin] =
                    margins.compute_for_cell(self.get_squared_error_scale(base_score), correlation);
                let first_index = (sources.len() * MAX_CELL_ROW_COUNT) as u32;
                let job = ScanJob { blocks, first_index, base_score, margin, outlier_margin };
                match &round.filter {
                    Some(filter) if !blocks.is_empty() => {
                        filter.visit_blocks(part, &source.rows, job, block_size, &mut visit_job);
                    }
                    _ => visit_job(job),
                }
                sources.push(source);
            };
            match part.rows {
                Rows::Segment { scan, .. } => {
                    let row_blocks = scan.get_row_blocks();
                    for cells in selection.list_cells(part.probe_index, scan.ordinal) {
                        for cell in cells {
                            let blocks = row_blocks.get(cell.extent.get_block_bytes(block_size));
                            let mean_norm = norm_ratio * cell.factor.widen().abs();
                            let (rows, node) = (cell.extent.get_rows(), cell.get_node(probe));
                            add_job(
                                blocks.unwrap_or_default(),
                                cluster_score + centroid_share * (cell.score - cluster_score),
                                self.errors.compute_correlation(mean_norm, cell.radius.widen()),
                                Source { part_index, rows, cell: Some(node) },
                            );
                        }
                    }
                }
                Rows::Overlay { overlay, covered_end, .. } if probe.is_new => {
                    let covered_count = overlay.count_rows(covered_end);
                    for first_row in (0..covered_count).step_by(MAX_CELL_ROW_COUNT) {
                        let row_count = MAX_CELL_ROW_COUNT.min(covered_count - first_row);
                        let blocks = &overlay.blocks[first_row / BLOCK_ROW_COUNT * block_size..];
                        let blocks = &blocks[..row_count.div_ceil(BLOCK_ROW_COUNT) * block_size];
                        let rows = first_row as u32..(first_row + row_count) as u32;
                        add_job(
                            blocks,
                            cluster_score,
                            0.0,
                            Source { part_index, rows, cell: None },
                        );
                    }
                }
                Rows::Overlay { .. } => {}
            }
        }
        sources
    }
}

/// Splits `jobs` at each of `ends`, so that earlier batches have higher base scores. There is at least one.
fn split_nearest_first<'a, 'p>(
    jobs: &'a mut [ScanJob<'p>],
    ends: &'a [usize],
) -> impl Iterator<Item = &'a [ScanJob<'p>]> {
    let (ends, mut unsplit_count) =
        (&ends[..ends.partition_point(|&end| end < jobs.len())], jobs.len());
    for &end in ends.iter().rev() {
        let get_key = |job: &ScanJob<'_>| Reverse(get_sort_key(job.base_score));
        jobs[..unsplit_count].select_nth_unstable_by_key(end, get_key);
        unsplit_count = end;
    }
    let (jobs, starts) = (&*jobs, iter::once(0).chain(ends.iter().copied()));
    starts.zip(ends.iter().copied().chain([jobs.len()])).map(|(start, end)| &jobs[start..end])
}
