//! Limits the cells, blocks and hits of a round to those with matching rows, and reads the attribute
//! values of its results.

use std::hint::select_unpredictable;
use std::ops::Range;

use bytes::Bytes;
use vlake_core::ReadMode;
use vlake_filter::encode_row;
use vlake_vector::{BLOCK_ROW_COUNT, ScanJob, select_largest, visit_bits};

use super::matches::read_bits;
use super::refine::Source;
use super::{Part, Refine, Rows};
use crate::ScanSection;
use crate::attribute::WORD_ROW_COUNT;
use crate::model::MAX_SEGMENT_ROW_COUNT;
use crate::run::MAX_CELL_ROW_COUNT;
use crate::search::round_filter::{OVERLAY_ORDINAL, RoundFilter};

/// See [`RoundFilter::measure_best_cells`].
pub(crate) const BEST_CELL_COUNT: usize = 4;

impl RoundFilter {
    /// The share of matching rows in the [`BEST_CELL_COUNT`] cells with the highest priorities.
    pub(crate) fn measure_best_cells(
        &self,
        probe_index: usize,
        scan: &ScanSection,
        priorities: &[f32],
    ) -> f32 {
        let (words, mut match_count, mut row_count) =
            (self.get_words(probe_index, scan.ordinal), 0, 0);
        visit_bits(
            select_largest(&priorities[..scan.get_radii().len()], BEST_CELL_COUNT),
            |cell| {
                let (start, end) = (scan.get_start(cell).0, scan.get_start(cell + 1).0);
                let count_matches = |row| read_bits(words, row..end).count_ones();
                match_count += (start..end).step_by(WORD_ROW_COUNT).map(count_matches).sum::<u32>();
                row_count += end - start;
            },
        );
        match_count as f32 / row_count.max(1) as f32
    }

    /// Gives each cell without a match a priority of minus infinity. No loop has a branch, because matches are
    /// unpredictable.
    #[inline(always)]
    pub(crate) fn exclude_cells(
        &self,
        probe_index: usize,
        scan: &ScanSection,
        priorities: &mut [f32],
    ) {
        let words = self.get_words(probe_index, scan.ordinal);
        let words = &words[..words.len().min(MAX_SEGMENT_ROW_COUNT / WORD_ROW_COUNT)];
        let Some(last_index) = words.len().checked_sub(1) else {
            return priorities.fill(f32::NEG_INFINITY);
        };
        // The matches up to the end of each word.
        let (mut word_ends, mut match_count) = ([0u16; MAX_SEGMENT_ROW_COUNT / WORD_ROW_COUNT], 0);
        for (end, word) in word_ends.iter_mut().zip(words) {
            match_count += word.count_ones() as u16;
            *end = match_count;
        }
        let (word_ends, mut earlier_count) = (&word_ends[..words.len()], 0);
        for (priority, &[low, high, ..]) in priorities.iter_mut().zip(&scan.get_starts()[1..]) {
            let end = usize::from(u16::from_le_bytes([low, high]));
            let index = (end / WORD_ROW_COUNT).min(last_index);
            let later_bits = words[index].unbounded_shr((end - index * WORD_ROW_COUNT) as u32);
            let count = word_ends[index] - later_bits.count_ones() as u16;
            let is_empty = count == std::mem::replace(&mut earlier_count, count);
            let bits =
                select_unpredictable(is_empty, f32::NEG_INFINITY.to_bits(), priority.to_bits());
            *priority = f32::from_bits(bits);
        }
    }

    /// Splits `job`, which has the `rows` of `part`, into its runs of blocks with matches.
    #[inline(never)]
    pub(crate) fn visit_blocks<'a>(
        &self,
        part: &Part<'_>,
        rows: &Range<u32>,
        job: ScanJob<'a>,
        block_size_bytes: usize,
        visit_job: &mut impl FnMut(ScanJob<'a>),
    ) {
        const WORD_BLOCK_COUNT: usize = WORD_ROW_COUNT / BLOCK_ROW_COUNT;
        let (words, mut block_mask) = (self.get_part_words(part), 0u64);
        for (index, row) in rows.clone().step_by(WORD_ROW_COUNT).enumerate() {
            let blocks: [u16; WORD_BLOCK_COUNT] =
                bytemuck::cast(read_bits(words, row as usize..rows.end as usize));
            let mask: u64 =
                (0..).zip(blocks).map(|(block, bits)| u64::from(bits != 0) << block).sum();
            block_mask |= mask << (index * WORD_BLOCK_COUNT);
        }
        while block_mask != 0 {
            let start = block_mask.trailing_zeros() as usize;
            let end = start + (block_mask >> start).trailing_ones() as usize;
            block_mask &= u64::MAX.unbounded_shl(end as u32);
            visit_job(ScanJob {
                blocks: &job.blocks[start * block_size_bytes..end * block_size_bytes],
                first_index: job.first_index + (start * BLOCK_ROW_COUNT) as u32,
                ..job
            });
        }
    }

    /// `index` is that of a hit.
    #[inline]
    pub(crate) fn is_match(&self, parts: &[Part<'_>], sources: &[Source], index: u32) -> bool {
        let source = &sources[index as usize / MAX_CELL_ROW_COUNT];
        let row = source.rows.start as usize + index as usize % MAX_CELL_ROW_COUNT;
        let word =
            self.get_part_words(&parts[source.part_index as usize]).get(row / WORD_ROW_COUNT);
        word.is_some_and(|word| word >> (row % WORD_ROW_COUNT) & 1 == 1)
    }

    #[inline]
    fn get_part_words(&self, part: &Part<'_>) -> &[u64] {
        match part.rows {
            Rows::Segment { scan, .. } => self.get_words(part.probe_index, scan.ordinal),
            Rows::Overlay { .. } => self.get_words(part.probe_index, OVERLAY_ORDINAL),
        }
    }
}

impl Part<'_> {
    /// Returns the encoded values of `row`, unless they are not readable in `mode`.
    pub(crate) fn read_attributes(&self, row: usize, mode: ReadMode) -> Option<Bytes> {
        let mut values = match self.rows {
            Rows::Segment { refine: Refine::Resident(section), .. } => {
                section.get_with_attributes(row)?.attributes.to_vec()
            }
            Rows::Segment { scan, refine: Refine::Cached(reader) } => {
                scan.attribute_table.read_values(row, reader, mode)?
            }
            Rows::Overlay { overlay, entries, may_block, .. }
                if may_block || mode == ReadMode::NonBlocking =>
            {
                entries
                    .read_entry(overlay.get_entry_number(row), mode, &mut Vec::new())?
                    .attributes
                    .to_vec()
            }
            _ => return None,
        };
        if values.is_empty() {
            encode_row([], &mut values);
        }
        Some(values.into())
    }
}
