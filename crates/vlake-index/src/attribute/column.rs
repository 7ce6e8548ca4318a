//! One attribute of the rows of a group.
//!
//! ```text
//! | dictionary | starts: u32 | rows: u16 | codes: u8 or u16 | zeros | posting count: u32 | code size: u32 |
//! ```
//!
//! The rows that have a value are its *postings*: `rows[starts[code]..starts[code + 1]]`, ascending. A
//! column whose values each have one row omits `starts`. A column of lists has postings for each
//! element, and no codes.

use std::ops::Range;

use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_filter::Value;

use super::dictionary::{Dictionary, decode_offset, split_bytes};

pub(super) const FORMAT: Format = Format { name: "attribute column", magic: *b"VLAC", version: 1 };

/// Verified bytes, not copied.
pub struct IndexedColumn {
    pub(super) dictionary: Dictionary,
    starts: Bytes,
    rows: Bytes,
    codes: Bytes,
    code_size_bytes: usize,
    size_bytes: usize,
}

/// The code of each row.
#[derive(Clone, Copy)]
pub(super) enum Codes<'a> {
    None,
    Narrow(&'a [u8]),
    Wide(&'a [[u8; 2]]),
}

#[inline]
pub(super) fn decode_row(bytes: &[u8; 2]) -> usize {
    u16::from_le_bytes(*bytes).into()
}

impl IndexedColumn {
    pub fn open(row_count: usize, bytes: Bytes) -> Result<Self> {
        let payload = bytes.slice_ref(FORMAT.open(&bytes)?);
        let column =
            Self::parse(row_count, payload).filter(|column| column.is_consistent(row_count));
        column.ok_or_else(|| {
            Error::corrupt(format!("attribute column does not have {row_count} rows"))
        })
    }

    fn parse(row_count: usize, mut payload: Bytes) -> Option<Self> {
        let size_bytes = size_of::<Self>() + payload.len();
        let footer: [u32; 2] = bytemuck::cast(*payload.last_chunk::<8>()?);
        let [posting_count, code_size_bytes] = footer.map(|value| value as usize);
        let dictionary = Dictionary::split_from(&mut payload)?;
        let value_count = dictionary.count_values();
        let start_count = if value_count == posting_count { 0 } else { value_count + 1 };
        Some(Self {
            dictionary,
            starts: split_bytes(&mut payload, start_count * size_of::<u32>())?,
            rows: split_bytes(&mut payload, posting_count * size_of::<u16>())?,
            codes: split_bytes(&mut payload, row_count * code_size_bytes)?,
            code_size_bytes,
            size_bytes,
        })
    }

    fn is_consistent(&self, row_count: usize) -> bool {
        let (rows, value_count) = (self.rows.as_chunks().0, self.dictionary.count_values());
        let are_below = |values: &[[u8; 2]], end: usize| {
            let max = values.iter().map(|&value| u16::from_le_bytes(value)).max();
            max.is_none_or(|max| usize::from(max) < end)
        };
        let has_valid_codes = match self.get_codes() {
            Codes::None => self.code_size_bytes == 0,
            Codes::Narrow(codes) => {
                codes.iter().max().is_none_or(|&max| usize::from(max) < value_count)
            }
            Codes::Wide(codes) => are_below(codes, value_count),
        };
        has_valid_codes
            && are_below(rows, row_count)
            && self.starts.as_chunks().0.iter().is_sorted_by_key(decode_offset)
            && self.get_start(value_count) == rows.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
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

    #[inline]
    pub(super) fn get_codes(&self) -> Codes<'_> {
        match self.code_size_bytes {
            1 => Codes::Narrow(&self.codes),
            2 => Codes::Wide(self.codes.as_chunks().0),
            _ => Codes::None,
        }
    }

    /// A list counts as null.
    pub(super) fn get_value(&self, row: usize) -> Value<'_> {
        match self.get_codes() {
            Codes::None => Value::Null,
            Codes::Narrow(codes) => self.dictionary.get_value(codes[row].into()),
            Codes::Wide(codes) => self.dictionary.get_value(decode_row(&codes[row])),
        }
    }
}
