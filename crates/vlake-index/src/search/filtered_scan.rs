//! Limits the cells, blocks and hits of a round to those with matching rows, and reads the attribute
//! values of its results.

use std::ops::Range;

use bytes::Bytes;
use vlake_core::ReadMode;
use vlake_filter::encode_row;
use vlake_vector::{BLOCK_ROW_COUNT, ScanJob};

use super::matches::{OVERLAY_ORDINAL, RoundFilter};
use super::query::{Part, Refine, Rows};
use super::refine::Source;
use crate::ScanSection;
use crate::attribute::WORD_ROW_COUNT;
use crate::run::MAX_CELL_ROW_COUNT;

impl RoundFilter {
    /// Gives each cell without a match a priority of minus infinity.
    pub(super) fn exclude_cells(
        &self,
        probe_index: usize,
        scan: &ScanSection,
        priorities: &mut [f32],
    ) {
        let words = self.get_words(probe_index, scan.ordinal);
        let (cell_count, mut cell) = (scan.get_radii().len(), 0);
        while let Some(row) = find_next_bit(words, scan.get_start(cell).0) {
            while cell < cell_count && scan.get_start(cell + 1).0 <= row {
                priorities[cell] = f32::NEG_INFINITY;
                cell += 1;
            }
            cell += 1;
        }
        priorities[cell..].fill(f32::NEG_INFINITY);
    }

    /// Splits `job`, which has the `rows` of `part`, into its runs of blocks with matches.
    #[inline(never)]
    pub(super) fn visit_blocks<'a>(
        &self,
        part: &Part<'_>,
        rows: &Range<u32>,
        job: ScanJob<'a>,
        block_size_bytes: usize,
        visit_job: &mut impl FnMut(ScanJob<'a>),
    ) {
        let (words, first_row) = (self.get_part_words(part), rows.start as usize);
        let words = &words[..words.len().min((rows.end as usize).div_ceil(WORD_ROW_COUNT))];
        let find_block = |first_block: usize| {
            let row = find_next_bit(words, first_row + first_block * BLOCK_ROW_COUNT);
            row.filter(|&row| row < rows.end as usize)
                .map(|row| (row - first_row) / BLOCK_ROW_COUNT)
        };
        let mut next_block = find_block(0);
        while let Some(start) = next_block {
            let mut end = start;
            while next_block == Some(end) {
                end += 1;
                next_block = find_block(end);
            }
            visit_job(ScanJob {
                blocks: &job.blocks[start * block_size_bytes..end * block_size_bytes],
                first_index: job.first_index + (start * BLOCK_ROW_COUNT) as u32,
                ..job
            });
        }
    }

    /// `index` is that of a hit.
    #[inline]
    pub(super) fn is_match(&self, parts: &[Part<'_>], sources: &[Source], index: u32) -> bool {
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

/// The first set bit from `start` on.
#[inline]
fn find_next_bit(words: &[u64], start: usize) -> Option<usize> {
    let mut index = start / WORD_ROW_COUNT;
    let mut word = words.get(index)? & u64::MAX << (start % WORD_ROW_COUNT);
    while word == 0 {
        index += 1;
        word = *words.get(index)?;
    }
    Some(index * WORD_ROW_COUNT + word.trailing_zeros() as usize)
}

impl Part<'_> {
    /// Returns the encoded values of `row`, unless they are not readable in `mode`.
    pub(super) fn read_attributes(&self, row: usize, mode: ReadMode) -> Option<Bytes> {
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
