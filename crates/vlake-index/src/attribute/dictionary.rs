//! The distinct values of a column, laid out for a binary search. A value's *code* is its position:
//! null comes first if a row has it, then the numbers, then the strings.
//!
//! ```text
//! | header | each number minus the least | end of each string: u32 | text of the strings |
//! ```

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use vlake_filter::Value;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Header {
    min_number: i128,
    number_count: u32,
    string_count: u32,
    /// From 1 to 16.
    number_size_bytes: u8,
    /// 0 or 1.
    null_count: u8,
}

/// A read of the last number may extend this far beyond it.
const PADDING_SIZE_BYTES: usize = size_of::<u128>();

pub(super) struct Dictionary {
    header: Header,
    /// With the padding.
    numbers: Bytes,
    string_ends: Bytes,
    text: Bytes,
}

impl Dictionary {
    /// `numbers` and `strings` ascend strictly.
    pub fn encode(has_null: bool, numbers: &[i128], strings: &[&str], output: &mut Vec<u8>) {
        let min_number = numbers.first().copied().unwrap_or(0);
        let max_offset = numbers.last().map_or(0, |number| number.abs_diff(min_number));
        let number_size_bytes = max_offset.max(1).ilog2() as usize / 8 + 1;
        output.extend_from_slice(bytemuck::bytes_of(&Header {
            min_number,
            number_count: numbers.len() as u32,
            string_count: strings.len() as u32,
            number_size_bytes: number_size_bytes as u8,
            null_count: has_null.into(),
        }));
        let start = output.len();
        output.resize(start + numbers.len() * number_size_bytes + PADDING_SIZE_BYTES, 0);
        for (index, number) in numbers.iter().enumerate() {
            let bytes = number.abs_diff(min_number).to_le_bytes();
            output[start + index * number_size_bytes..][..bytes.len()].copy_from_slice(&bytes);
        }
        let mut end = 0;
        for string in strings {
            end += string.len() as u32;
            output.extend_from_slice(&end.to_le_bytes());
        }
        strings.iter().for_each(|string| output.extend_from_slice(string.as_bytes()));
    }

    /// Removes a dictionary from the start of `bytes`.
    pub fn split_from(bytes: &mut Bytes) -> Option<Self> {
        let header: Header =
            bytemuck::pod_read_unaligned(&split_bytes(bytes, size_of::<Header>())?);
        let number_size_bytes = usize::from(header.number_size_bytes);
        let numbers = split_bytes(
            bytes,
            header.number_count as usize * number_size_bytes + PADDING_SIZE_BYTES,
        )?;
        let string_ends = split_bytes(bytes, header.string_count as usize * size_of::<u32>())?;
        let text = split_bytes(bytes, string_ends.last_chunk().map_or(0, decode_offset))?;
        let is_valid = (1..=size_of::<u128>()).contains(&number_size_bytes)
            && header.null_count <= 1
            && string_ends.as_chunks().0.iter().is_sorted_by_key(decode_offset);
        is_valid.then_some(Self { header, numbers, string_ends, text })
    }

    pub fn count_values(&self) -> usize {
        self.get_string_codes().end
    }

    pub fn get_null_codes(&self) -> Range<usize> {
        0..self.header.null_count.into()
    }

    pub fn get_number_codes(&self) -> Range<usize> {
        let start = self.get_null_codes().end;
        start..start + self.header.number_count as usize
    }

    pub fn get_string_codes(&self) -> Range<usize> {
        let start = self.get_number_codes().end;
        start..start + self.header.string_count as usize
    }

    pub fn get_value(&self, code: usize) -> Value<'_> {
        if self.get_null_codes().contains(&code) {
            Value::Null
        } else if self.get_number_codes().contains(&code) {
            Value::Number(self.get_number(code))
        } else {
            Value::String(str::from_utf8(self.get_string(code)).unwrap_or_default())
        }
    }

    #[inline]
    pub fn get_number(&self, code: usize) -> i128 {
        let size_bytes = usize::from(self.header.number_size_bytes);
        let bytes = &self.numbers[(code - self.get_number_codes().start) * size_bytes..];
        let offset = u128::from_le_bytes(*bytes.first_chunk().expect("the numbers are padded"));
        let mask = u128::MAX >> (8 * (size_of::<u128>() - size_bytes));
        { self.header.min_number }.wrapping_add_unsigned(offset & mask)
    }

    #[inline]
    pub fn get_string(&self, code: usize) -> &[u8] {
        let (index, ends) = (code - self.get_string_codes().start, self.string_ends.as_chunks().0);
        let start = index.checked_sub(1).map_or(0, |previous| decode_offset(&ends[previous]));
        &self.text[start..decode_offset(&ends[index])]
    }
}

#[inline]
pub(super) fn decode_offset(bytes: &[u8; 4]) -> usize {
    u32::from_le_bytes(*bytes) as usize
}

pub(super) fn split_bytes(bytes: &mut Bytes, size_bytes: usize) -> Option<Bytes> {
    (size_bytes <= bytes.len()).then(|| bytes.split_to(size_bytes))
}
