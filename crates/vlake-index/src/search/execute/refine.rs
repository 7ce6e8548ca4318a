//! Scores a scan's hits with their entries, highest bound first, while they can still enter the
//! top k.

use std::ops::Range;

use vlake_core::{FileId, ReadMode, RowId, RowIdRef};
use vlake_filter::omit_long_values;
use vlake_vector::{
    DistanceFunction, Hit, Hits, ScaledCode, compute_decoded_dot, compute_decoded_squared_distance,
    compute_dot, compute_dot_f64, compute_fine_squared_distance, get_sort_key, prefetch,
    prefetch_ends, prefetch_line, sort_by_integer, vectorize,
};

use super::{MissingSections, Part, Refine, Rows};
use crate::Entry;
use crate::run::{Detail, DetailKind, MAX_CELL_ROW_COUNT, RefineLayout, scale_fine_code};
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::rescore::CODE_DEVIATION_COUNT;
use crate::search::round::{Candidate, Round, RoundResult, Sample, select_candidates};

/// How many bytes of codes are being fetched from RAM while as many are scored.
const PREFETCH_SIZE_BYTES: usize = 3072;
/// The pages of this many records are looked up together.
const BURST_HIT_COUNT: usize = 32;
/// The first batch has this many hits beyond the number of candidates.
const EXTRA_HIT_COUNT: usize = 8;
/// The hits that are sorted first come from this many blocks, and half a block for each candidate.
const MIN_SORTED_BLOCK_COUNT: usize = 32;
/// The `f32` transform of a row and a query causes the error of a code with this step, relative to the step of
/// the centroid's 8-bit code. That is three units of rounding in the largest coordinate.
const ROUNDING_STEP_RATIO: f32 = 3.0 * f32::EPSILON * i8::MAX as f32;
/// A row is scored with the query's 16-bit form, which takes a third of the instructions, if its code has this times
/// that step. The error of its score then grows by less than 1%.
const MIN_STEP_RATIO: f32 = 8.0;

/// The rows of one scan job.
pub(crate) struct Source {
    pub part_index: u32,
    pub rows: Range<u32>,
    pub cell: Option<Node>,
}

#[derive(Clone, Copy)]
struct LocatedHit<'a> {
    bound: f32,
    source: &'a Source,
    /// In the source's part.
    row: usize,
    /// Empty unless the part is a resident segment.
    record: &'a [u8],
    centroid: ScaledCode<'a>,
}

impl LocatedHit<'_> {
    #[inline]
    fn prefetch(&self) {
        prefetch(self.record);
        prefetch(bytemuck::cast_slice(self.centroid.code));
    }
}

/// The result is finite, as every threshold must be. An exact `score` can overflow an `f32`.
#[inline]
fn compute_key(score: f32, bound: f32) -> f32 {
    bound.min(score).clamp(f32::MIN, f32::MAX)
}

/// The quantization step that describes the error in the score of `entry`. The rounding of a point grows with its
/// norm, not with its residual, so it dominates in a narrow cluster far from the table's center.
#[inline]
fn compute_error_step(entry: &Entry<'_>, centroid: ScaledCode<'_>) -> f32 {
    match entry.detail.split().0 {
        DetailKind::Vector => 0.0,
        kind => kind.compute_step(entry.residual.scale).max(ROUNDING_STEP_RATIO * centroid.scale),
    }
}

pub(crate) struct Refiner<'a> {
    query: &'a Query<'a>,
    round: &'a Round,
    parts: &'a [Part<'a>],
    sources: &'a [Source],
    is_hidden: &'a dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    /// Best first, and at most `round.candidate_count`.
    best_keys: Vec<f32>,
    candidates: Vec<Candidate>,
    samples: Vec<Sample>,
    hidden_keys: Vec<f32>,
    /// The part, row and bound of each hit whose entry was not readable.
    unreadable_hits: Vec<(usize, usize, f32)>,
    /// The hits of the current batch whose entries the disk is reading.
    deferred_hits: Vec<LocatedHit<'a>>,
    decoded_values: Vec<f32>,
    refined_row_count: u64,
}

impl<'a> Refiner<'a> {
    pub fn new(
        query: &'a Query<'a>,
        round: &'a Round,
        parts: &'a [Part<'a>],
        sources: &'a [Source],
        is_hidden: &'a dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    ) -> Self {
        Self {
            query,
            round,
            parts,
            sources,
            is_hidden,
            best_keys: round.best_keys.clone(),
            candidates: Vec::with_capacity(64),
            samples: Vec::with_capacity(128),
            hidden_keys: Vec::new(),
            unreadable_hits: Vec::new(),
            deferred_hits: Vec::new(),
            decoded_values: Vec::new(),
            refined_row_count: 0,
        }
    }

    /// A row with a lower bound cannot be a candidate.
    pub fn get_threshold(&self) -> f32 {
        self.best_keys.get(self.round.candidate_count - 1).copied().unwrap_or(f32::MIN)
    }

    /// Refines the matching rows of `hits` in the order of their bounds, and empties it. `rows` is a buffer.
    pub fn refine_hits(&mut self, hits: &mut Hits, rows: &mut Vec<Hit>) {
        let mut batch_size = self.round.candidate_count + EXTRA_HIT_COUNT;
        let mut block_count = MIN_SORTED_BLOCK_COUNT + self.round.candidate_count / 2;
        let (mut located_hits, mut buffer) = (Vec::with_capacity(BURST_HIT_COUNT), Vec::new());
        loop {
            hits.take_best(block_count, self.get_threshold(), rows);
            if rows.is_empty() {
                return hits.clear();
            }
            block_count = block_count.saturating_mul(2);
            if let Some(filter) = &self.round.filter {
                rows.retain(|&(_, index)| filter.is_match(self.parts, self.sources, index));
            }
            sort_by_integer(rows, |&(bound, _)| !get_sort_key(bound));
            // Each batch raises the threshold for the rest, and is large enough to overlap its cache misses and disk reads.
            let mut remaining = &rows[..];
            while !remaining.is_empty() {
                let batch;
                (batch, remaining) = remaining.split_at(batch_size.min(remaining.len()));
                self.refine_batch(batch, &mut located_hits, &mut buffer);
                let threshold = self.get_threshold();
                remaining = &remaining[..remaining.partition_point(|hit| hit.0 >= threshold)];
                batch_size += batch.len() / 2;
            }
        }
    }

    fn refine_batch(
        &mut self,
        batch: &[Hit],
        located_hits: &mut Vec<LocatedHit<'a>>,
        buffer: &mut Vec<u8>,
    ) {
        batch.iter().for_each(|&(_, index)| self.prefetch_section(index));
        for burst in batch.chunks(BURST_HIT_COUNT) {
            located_hits.clear();
            for &hit in burst {
                located_hits.extend(self.locate_hit(hit));
            }
            self.refine_burst(located_hits, ReadMode::NonBlocking, buffer);
        }
        let deferred_hits = std::mem::take(&mut self.deferred_hits);
        self.refine_burst(&deferred_hits, ReadMode::Blocking, buffer);
    }

    fn refine_burst(&mut self, hits: &[LocatedHit<'a>], mode: ReadMode, buffer: &mut Vec<u8>) {
        // See `Scanner` for why these prefetches are in a loop of their own.
        for hit in hits {
            prefetch_ends(hit.record);
            prefetch_line(&hit.centroid.code[0]);
        }
        let prefetch_count = PREFETCH_SIZE_BYTES / self.query.point.len() + 1;
        let mut upcoming = hits.iter();
        upcoming.by_ref().take(prefetch_count).for_each(LocatedHit::prefetch);
        vectorize(
            #[inline(always)]
            || {
                for hit in hits {
                    upcoming.next().inspect(|hit| hit.prefetch());
                    self.refine_hit(hit, mode, buffer);
                }
            },
        );
    }

    pub fn finish(mut self, mut result: RoundResult) -> Result<RoundResult, MissingSections> {
        let threshold = self.get_threshold();
        self.unreadable_hits.retain(|(_, _, bound)| *bound >= threshold);
        let Round { candidate_count, keeps_equal_codes, .. } = *self.round;
        select_candidates(&mut self.candidates, candidate_count, threshold, keeps_equal_codes);
        if self.round.returns_attributes && self.unreadable_hits.is_empty() {
            self.read_attributes();
        }
        if !self.unreadable_hits.is_empty() {
            return Err(self.describe_missing());
        }
        self.samples.retain(|sample| sample.bound >= threshold);
        self.hidden_keys.retain(|key| *key >= threshold);
        result.work.refined_row_count = self.refined_row_count;
        let Self { candidates, samples, hidden_keys, .. } = self;
        Ok(RoundResult { candidates, samples, hidden_keys, ..result })
    }

    fn read_attributes(&mut self) {
        let max_size_bytes = self.round.max_value_bytes.unwrap_or(usize::MAX);
        for mode in [ReadMode::NonBlocking, ReadMode::Blocking] {
            self.unreadable_hits.clear();
            for candidate in self.candidates.iter_mut().filter(|it| it.attributes.is_none()) {
                let (part_index, row) = (candidate.source.0 as usize, candidate.source.1 as usize);
                let attributes = self.parts[part_index].read_attributes(row, mode);
                candidate.attributes = attributes.map(|it| omit_long_values(it, max_size_bytes));
                if candidate.attributes.is_none() {
                    self.unreadable_hits.push((part_index, row, candidate.key));
                }
            }
        }
    }

    fn describe_missing(mut self) -> MissingSections {
        self.unreadable_hits.sort_by(|left, right| right.2.total_cmp(&left.2));
        let mut missing = MissingSections::default();
        for (part_index, row, _) in self.unreadable_hits {
            match self.parts[part_index].rows {
                Rows::Segment { .. } => missing.part_indexes.push(part_index),
                Rows::Overlay { .. } => missing.overlay_rows.push((part_index, row)),
            }
        }
        missing.part_indexes.sort_unstable();
        missing.part_indexes.dedup();
        missing
    }

    /// Returns the hit's source and its row in the part, unless the snapshot does not cover it.
    #[inline(always)]
    fn locate_row(&self, index: u32) -> Option<(&'a Source, usize)> {
        let (source, row) = (
            &self.sources[index as usize / MAX_CELL_ROW_COUNT],
            index as usize % MAX_CELL_ROW_COUNT,
        );
        (row < source.rows.len()).then_some((source, source.rows.start as usize + row))
    }

    #[inline]
    fn prefetch_section(&self, index: u32) {
        let Some((source, row)) = self.locate_row(index) else { return };
        let part = &self.parts[source.part_index as usize];
        let cluster = self.round.probes[part.probe_index].cluster;
        prefetch_line(&self.query.model.locations[cluster as usize]);
        match part.rows {
            Rows::Segment { refine: Refine::Resident(section), .. } => prefetch_line(section),
            Rows::Overlay { overlay, .. } => overlay.prefetch_entry_number(row),
            Rows::Segment { .. } => {}
        }
    }

    /// Returns `None` if the hit cannot be a candidate. Starts to load an entry of an overlay.
    #[inline(always)]
    fn locate_hit(&self, (bound, index): (f32, u32)) -> Option<LocatedHit<'a>> {
        let (source, row) = self.locate_row(index).filter(|_| bound >= self.get_threshold())?;
        let part = &self.parts[source.part_index as usize];
        let record = match part.rows {
            Rows::Segment { refine: Refine::Resident(section), .. } => {
                section.get_record_bytes(row)
            }
            Rows::Overlay { overlay, entries, .. } => {
                entries.prefetch_entry(overlay.get_entry_number(row));
                None
            }
            Rows::Segment { .. } => None,
        };
        let centroid = self.query.model.get_centroid(self.round.probes[part.probe_index].cluster);
        Some(LocatedHit { bound, source, row, record: record.unwrap_or_default(), centroid })
    }

    #[inline(always)]
    fn refine_hit(&mut self, hit: &LocatedHit<'a>, mode: ReadMode, buffer: &mut Vec<u8>) {
        let (LocatedHit { bound, source, row, centroid, .. }, threshold) =
            (*hit, self.get_threshold());
        if bound < threshold {
            return;
        }
        let part = &self.parts[source.part_index as usize];
        let probe = &self.round.probes[part.probe_index];
        let entry = match part.rows {
            Rows::Overlay { overlay, entries, may_block, .. } => {
                let entry = entries.read_entry(overlay.get_entry_number(row), mode, buffer);
                if entry.is_none() && mode == ReadMode::NonBlocking && may_block {
                    return self.deferred_hits.push(*hit);
                }
                entry
            }
            Rows::Segment { refine: Refine::Resident(section), .. } => section.get(row),
            Rows::Segment { scan, refine: Refine::Cached(reader) } => {
                let layout = RefineLayout::new(self.query.model, probe.cluster, scan.row_count);
                let entry = layout.read_entry(row, reader, mode, buffer);
                if entry.is_none() && mode == ReadMode::NonBlocking {
                    return self.deferred_hits.push(*hit);
                }
                entry
            }
            Rows::Segment { refine: Refine::Absent, .. } => None,
        };
        let Some(entry) = entry else {
            return self.unreadable_hits.push((source.part_index as usize, row, bound));
        };
        self.refined_row_count += 1;
        let score = self.compute_score(&entry, centroid);
        let key = compute_key(score as f32, bound);
        if (self.is_hidden)(entry.id, entry.file_id, entry.row) {
            return self.hidden_keys.push(key);
        }
        let code_step = compute_error_step(&entry, centroid);
        self.samples.push(Sample {
            key,
            bound,
            code_step,
            is_outlier: entry.is_outlier,
            cluster_node: probe.node,
            cell: source.cell,
        });
        let compute_deviation = |step| self.query.compute_code_deviation(step, score as f32);
        // The rows that set the threshold may have only a record's code. A more precise row, even an exact one,
        // must survive their errors.
        let record_step = self.query.model.get_record_kind().compute_step(entry.residual.scale);
        let max_deviation = compute_deviation(record_step.max(code_step));
        let deviation = compute_deviation(code_step);
        let max_error = self.query.compute_code_bias(deviation, score as f32)
            + CODE_DEVIATION_COUNT * max_deviation;
        let max_key = compute_key(score as f32 + max_error, bound);
        if max_key >= threshold {
            let (Entry { file_id, .. }, source) = (entry, (source.part_index, row as u32));
            self.candidates.push(Candidate {
                key,
                score,
                max_key,
                deviation,
                id: RowId::copy_or_omit(entry.id, self.round.max_value_bytes.unwrap_or(usize::MAX)),
                file_id,
                row: entry.row,
                attributes: None,
                source,
            });
        }
        if key >= threshold {
            self.best_keys.insert(self.best_keys.partition_point(|&best| best >= key), key);
            self.best_keys.truncate(self.round.candidate_count);
        }
    }

    #[inline(always)]
    fn compute_score(&mut self, entry: &Entry<'_>, centroid: ScaledCode<'_>) -> f64 {
        let (query, values) = (self.query, &mut self.decoded_values);
        let (point, residual) = (&query.point, entry.residual);
        f64::from(match entry.detail {
            Detail::None if MIN_STEP_RATIO * query.quantized_point.get_scale() < residual.scale => {
                let [dot, squared_distance] =
                    query.quantized_point.compare_with_sum(centroid, residual);
                (if query.is_dot() { dot } else { -squared_distance / 2.0 }) as f32
            }
            Detail::None if query.is_dot() => compute_decoded_dot(point, centroid, residual),
            Detail::None => -compute_decoded_squared_distance(point, centroid, residual) / 2.0,
            Detail::Vector(bytes) => {
                values.resize(point.len(), 0.0);
                bytemuck::cast_slice_mut(values).copy_from_slice(bytes);
                let function = DistanceFunction::new(query.model.transform.metric, &query.vector);
                let distance = function.compute_distance(&values[..query.vector.len()]);
                return query.distance_scale.get_score(distance);
            }
            // Rows with fine codes can be nearer to each other than an `f32` score resolves. A sum with
            // the centroid would round the detail away.
            detail @ Detail::Fine(_) if query.is_dot() => {
                values.clear();
                values.resize(point.len(), 0.0);
                residual.negate().add_to(values);
                detail.subtract_from(residual.scale, values);
                return compute_dot_f64(point, &centroid.decode()) - compute_dot_f64(point, values);
            }
            Detail::Fine(code) => {
                let codes = [centroid, residual, scale_fine_code(code, residual.scale)];
                return -compute_fine_squared_distance(point, codes) / 2.0;
            }
            detail if query.is_dot() => {
                values.clear();
                values.resize(point.len(), 0.0);
                detail.subtract_from(residual.scale, values);
                compute_decoded_dot(point, centroid, residual) - compute_dot(point, values)
            }
            detail => {
                values.resize(point.len(), 0.0);
                detail.write_differences(residual.scale, point, values);
                -compute_decoded_squared_distance(values, centroid, residual) / 2.0
            }
        })
    }
}
