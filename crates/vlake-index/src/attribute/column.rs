//! One attribute of the rows of a group.
//!
//! ```text
//! | dictionary | starts: u32 | rows: u16 | zeros | posting count: u32 | whether it has lists: u32 |
//! ```
//!
//! The rows that have a value are its *postings*: `rows[starts[code]..starts[code + 1]]`, ascending. A
//! column whose values each have one row omits `starts`. A column of lists has postings for each element,
//! which is a string, and for each length, which is a number.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_filter::Value;

use super::bloom::{BloomFilter, BloomKey};
use super::dictionary::{Dictionary, decode_offset, split_bytes};

pub(super) const FORMAT: Format = Format { name: "attribute column", magic: *b"VLAC", version: 1 };

/// Verified bytes, not copied, and the inverse of their postings.
pub struct IndexedColumn {
    pub(super) dictionary: Dictionary,
    starts: Bytes,
    rows: Bytes,
    pub(super) codes: Codes,
    /// The first long list builds it, but it always counts in the size.
    bloom_filter: OnceLock<BloomFilter>,
    size_bytes: usize,
}

/// The code of each row.
pub(super) enum Codes {
    /// The rows are lists.
    None,
    Narrow(Vec<u8>),
    Wide(Vec<u16>),
}

#[inline]
pub(super) fn decode_row(bytes: &[u8; 2]) -> usize {
    u16::from_le_bytes(*bytes).into()
}

impl IndexedColumn {
    pub fn open(row_count: usize, bytes: Bytes) -> Result<Self> {
        let column = Self::parse(row_count, bytes.slice_ref(FORMAT.open(&bytes)?));
        column.ok_or_else(|| {
            Error::corrupt(format!("attribute column does not have {row_count} rows"))
        })
    }

    fn parse(row_count: usize, mut payload: Bytes) -> Option<Self> {
        let size_bytes = size_of::<Self>() + payload.len();
        let footer: [u32; 2] = bytemuck::cast(*payload.last_chunk::<8>()?);
        let (posting_count, has_lists) = (footer[0] as usize, footer[1] != 0);
        let dictionary = Dictionary::split_from(&mut payload)?;
        let value_count = dictionary.count_values();
        let start_count = if value_count == posting_count { 0 } else { value_count + 1 };
        let starts = split_bytes(&mut payload, start_count * size_of::<u32>())?;
        let rows = split_bytes(&mut payload, posting_count * size_of::<u16>())?;
        let bloom_filter = OnceLock::new();
        let mut column =
            Self { dictionary, starts, rows, codes: Codes::None, bloom_filter, size_bytes };
        let is_consistent = (has_lists || posting_count == row_count && value_count <= row_count)
            && column.rows.as_chunks().0.iter().map(decode_row).max() < Some(row_count)
            && column.starts.as_chunks().0.iter().is_sorted_by_key(decode_offset)
            && column.get_start(value_count) == posting_count;
        if !is_consistent {
            return None;
        }
        column.codes = match value_count {
            _ if has_lists => Codes::None,
            ..=256 => Codes::Narrow(column.invert_postings(row_count, |code| code as u8)),
            _ => Codes::Wide(column.invert_postings(row_count, |code| code as u16)),
        };
        Some(column)
    }

    fn invert_postings<Code: Copy + Default>(
        &self,
        row_count: usize,
        narrow: impl Fn(usize) -> Code,
    ) -> Vec<Code> {
        let mut codes = vec![Code::default(); row_count];
        for code in 0..self.dictionary.count_values() {
            self.get_rows(code..code + 1)
                .iter()
                .for_each(|row| codes[decode_row(row)] = narrow(code));
        }
        codes
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
            + BloomFilter::compute_size_bytes(self.dictionary.count_values())
            + match &self.codes {
                Codes::None => 0,
                Codes::Narrow(codes) => size_of_val(&codes[..]),
                Codes::Wide(codes) => size_of_val(&codes[..]),
            }
    }

    pub(super) fn get_bloom_filter(&self) -> &BloomFilter {
        let codes = 0..self.dictionary.count_values();
        let values = codes.map(|code| self.dictionary.get_value(code));
        self.bloom_filter.get_or_init(|| BloomFilter::new(values))
    }

    /// The hash of each distinct value, in the order of the codes.
    pub(super) fn iterate_hashes(&self) -> impl Iterator<Item = u32> {
        let codes = 0..self.dictionary.count_values();
        codes.map(|code| BloomKey::new(self.dictionary.get_value(code)).get_hash())
    }

    /// Starts to load the value of `code`, and the first cache line that leads to its postings.
    #[inline]
    pub(super) fn prefetch_value(&self, code: usize) {
        self.dictionary.prefetch_value(code);
        let start = self.starts.get(code * size_of::<u32>());
        start.or_else(|| self.rows.get(code * size_of::<u16>())).map(vlake_vector::prefetch_line);
    }

    /// The postings of consecutive codes.
    #[inline]
    pub(super) fn get_rows(&self, codes: Range<usize>) -> &[[u8; 2]] {
        &self.rows.as_chunks().0[self.get_start(codes.start)..self.get_start(codes.end)]
    }

    #[inline]
    fn get_start(&self, code: usize) -> usize {
        self.starts.as_chunks().0.get(code).map_or(code, decode_offset)
    }

    /// A list counts as null.
    pub(super) fn get_value(&self, row: usize) -> Value<'_> {
        match &self.codes {
            Codes::None => Value::Null,
            Codes::Narrow(codes) => self.dictionary.get_value(codes[row].into()),
            Codes::Wide(codes) => self.dictionary.get_value(codes[row].into()),
        }
    }
}
