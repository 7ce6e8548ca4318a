//! Marks the rows of a column that have one of some values: through their postings if those are few, and
//! otherwise by comparing the codes of the requested rows.

use std::ops::Range;

use vlake_vector::vectorize;

use super::IndexedColumn;
use super::column::{Codes, decode_row};
use super::condition::{Spans, WORD_ROW_COUNT};

/// Costs, in postings: of the binary search for one span's postings, and of comparing the codes of one
/// word with one range.
const SEARCH_COST: usize = 24;
const COMPARISON_COST: usize = 6;
/// Of looking up each code of one word in a table.
const LOOKUP_COST: usize = 24;

pub(super) struct CodeSet<'a> {
    column: &'a IndexedColumn,
    /// Ascending, disjoint and not empty.
    ranges: Vec<Range<usize>>,
    pub posting_count: usize,
}

impl<'a> CodeSet<'a> {
    pub fn new(column: &'a IndexedColumn, mut ranges: Vec<Range<usize>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        let posting_count = ranges.iter().map(|range| column.get_rows(range.clone()).len()).sum();
        Self { column, ranges, posting_count }
    }

    /// Whether the set has every row of a column of `row_count` rows.
    pub fn is_complete(&self, row_count: usize) -> bool {
        self.posting_count == row_count && !matches!(self.column.codes, Codes::None)
    }

    /// See [`super::Condition::mark_rows`].
    pub fn mark_rows(&self, spans: &Spans, words: &mut [u64]) {
        let word_count: usize = spans.iter().map(Range::len).sum();
        let search_cost =
            |rows: &[_]| SEARCH_COST * spans.len() + rows.len() * word_count / words.len();
        let is_searched =
            |codes: &Range<usize>, rows: &[_]| codes.len() == 1 && search_cost(rows) < rows.len();
        let postings = self.ranges.iter().map(|codes| {
            let rows = self.column.get_rows(codes.clone());
            (rows, is_searched(codes, rows))
        });
        let estimate_cost = |(rows, is_searched): (&[_], bool)| {
            if is_searched { search_cost(rows) } else { rows.len() }
        };
        let posting_cost: usize = postings.clone().map(estimate_cost).sum();
        let is_compared =
            word_count * LOOKUP_COST.min(COMPARISON_COST * self.ranges.len()) < posting_cost;
        match &self.column.codes {
            Codes::Narrow(codes) if is_compared => self.compare_codes(codes, spans, words),
            Codes::Wide(codes) if is_compared => self.compare_codes(codes, spans, words),
            _ => {
                let postings: Vec<_> = postings.collect();
                mark_postings(&postings, spans, words);
            }
        }
    }

    fn compare_codes<Code: Copy + Default + Into<u16>>(
        &self,
        codes: &[Code],
        spans: &Spans,
        words: &mut [u64],
    ) {
        let (chunks, remainder) = codes.as_chunks::<WORD_ROW_COUNT>();
        let mut last_chunk = [Code::default(); WORD_ROW_COUNT];
        last_chunk[..remainder.len()].copy_from_slice(remainder);
        let get_chunk = |index: usize| chunks.get(index).unwrap_or(&last_chunk);
        let indexes = spans.iter().cloned().flatten();
        if COMPARISON_COST * self.ranges.len() > LOOKUP_COST {
            // A mask makes the bounds check of each lookup unnecessary.
            let mask = self.column.dictionary.count_values().next_power_of_two() - 1;
            let is_member = &mut vec![0u8; mask + 1][..=mask];
            self.ranges.iter().for_each(|range| is_member[range.clone()].fill(1));
            let add_row = |word: u64, &code: &Code| {
                2 * word + u64::from(is_member[usize::from(code.into()) & mask])
            };
            return indexes
                .for_each(|index| words[index] = get_chunk(index).iter().rfold(0, add_row));
        }
        vectorize(
            #[inline(always)]
            || {
                for index in indexes {
                    let (chunk, mut flags) = (get_chunk(index), [0; WORD_ROW_COUNT]);
                    for range in &self.ranges {
                        let (first, max_offset) = (range.start as u16, (range.len() - 1) as u16);
                        for (flag, &code) in flags.iter_mut().zip(chunk) {
                            *flag |= u8::from(code.into().wrapping_sub(first) <= max_offset);
                        }
                    }
                    words[index] = pack_flags(flags);
                }
            },
        );
    }
}

/// Each of `postings` comes with whether it ascends, and is to be searched for each span.
fn mark_postings(postings: &[(&[[u8; 2]], bool)], spans: &Spans, words: &mut [u64]) {
    spans.iter().for_each(|span| words[span.clone()].fill(0));
    let mut mark = |row: usize| words[row / WORD_ROW_COUNT] |= 1 << (row % WORD_ROW_COUNT);
    for &(mut rows, is_searched) in postings {
        if !is_searched {
            rows.iter().map(decode_row).for_each(&mut mark);
            continue;
        }
        for span in spans {
            rows =
                &rows[rows.partition_point(|row| decode_row(row) < span.start * WORD_ROW_COUNT)..];
            let rows = rows.iter().map(decode_row);
            rows.take_while(|&row| row < span.end * WORD_ROW_COUNT).for_each(&mut mark);
        }
    }
}

/// Bit `i` of the result is `flags[i]`, which is 0 or 1.
#[inline(always)]
fn pack_flags(flags: [u8; WORD_ROW_COUNT]) -> u64 {
    const GATHERING_FACTOR: u64 = 0x0102_0408_1020_4080;
    let pack_byte = |flags: u64| (flags.wrapping_mul(GATHERING_FACTOR) >> 56) as u8;
    u64::from_le_bytes(bytemuck::cast::<_, [u64; 8]>(flags).map(pack_byte))
}
