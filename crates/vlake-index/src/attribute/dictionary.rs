//! The distinct values of a column, laid out for a binary search. A value's *code* is its position:
//! null comes first if a row has it, then the numbers, then the strings.
//!
//! ```text
//! | header | each number minus the least | end of each string: u32 | text of the strings |
//! ```

use std::hint::select_unpredictable;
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

/// A number within this many codes of the previous one, as in a long list, is not worth an interpolation.
const MIN_INTERPOLATED_CODE_COUNT: usize = 16;

/// From this many ranges of strings on, their searches advance together, so that their cache misses overlap.
const MIN_INTERLEAVED_RANGE_COUNT: usize = 16;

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

    fn get_number_codes(&self) -> Range<usize> {
        let start = self.get_null_codes().end;
        start..start + self.header.number_count as usize
    }

    fn get_string_codes(&self) -> Range<usize> {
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
    pub fn prefetch_value(&self, code: usize) {
        let first_byte = match code.checked_sub(self.get_number_codes().start) {
            Some(_) if code >= self.get_string_codes().start => self.get_string(code).first(),
            Some(index) => self.numbers.get(index * usize::from(self.header.number_size_bytes)),
            None => None,
        };
        first_byte.map(vlake_vector::prefetch_line);
    }

    /// The codes of the numbers in `ranges`, which ascend. A range excludes its end.
    pub fn find_numbers<'a>(
        &self,
        ranges: impl Iterator<Item = (&'a i128, Option<&'a i128>)>,
    ) -> Vec<Range<usize>> {
        let codes = self.get_number_codes();
        let Some(last_code) = codes.clone().last() else { return Vec::new() };
        let subtract = |left: i128, right: i128| {
            left.saturating_sub(right).clamp(i64::MIN.into(), i64::MAX.into()) as i64 as f64
        };
        let codes_per_unit = codes.len() as f64
            / subtract(self.get_number(last_code), self.header.min_number).max(1.0);
        // Two steps of interpolation come within a cache line of the code if the numbers are evenly spread.
        let estimate_code = |&number: &i128, codes: &Range<usize>| {
            let near_code = (codes.start + MIN_INTERPOLATED_CODE_COUNT).min(codes.end - 1);
            let step_count = if self.get_number(near_code) < number { 2 } else { 0 };
            (0..step_count).fold(codes.start, |code, _| {
                let estimate =
                    code as f64 + codes_per_unit * subtract(number, self.get_number(code));
                (estimate as usize).clamp(codes.start, codes.end - 1)
            })
        };
        find_code_ranges(codes, ranges, |number, codes| {
            find_partition_near(estimate_code(number, &codes), codes, |code| {
                self.get_number(code) < *number
            })
        })
    }

    /// As [`Self::find_numbers`].
    pub fn find_strings<'a>(
        &self,
        ranges: impl ExactSizeIterator<Item = (&'a str, Option<&'a str>)>,
    ) -> Vec<Range<usize>> {
        if ranges.len() >= MIN_INTERLEAVED_RANGE_COUNT {
            let is_before = |code, string: &str| self.get_string(code) < string.as_bytes();
            return find_interleaved(self.get_string_codes(), ranges, is_before);
        }
        let mut is_first = true;
        find_code_ranges(self.get_string_codes(), ranges, |string, codes| {
            let is_before = |code| self.get_string(code) < string.as_bytes();
            match std::mem::take(&mut is_first) {
                true => find_partition(codes, is_before),
                false => find_partition_near(codes.start, codes, is_before),
            }
        })
    }

    #[inline]
    fn get_number(&self, code: usize) -> i128 {
        let size_bytes = usize::from(self.header.number_size_bytes);
        let bytes = &self.numbers[(code - self.get_number_codes().start) * size_bytes..];
        let offset = u128::from_le_bytes(*bytes.first_chunk().expect("the numbers are padded"));
        let mask = u128::MAX >> (8 * (size_of::<u128>() - size_bytes));
        { self.header.min_number }.wrapping_add_unsigned(offset & mask)
    }

    #[inline]
    fn get_string(&self, code: usize) -> &[u8] {
        let (index, ends) = (code - self.get_string_codes().start, self.string_ends.as_chunks().0);
        let start = index.checked_sub(1).map_or(0, |previous| decode_offset(&ends[previous]));
        &self.text[start..decode_offset(&ends[index])]
    }
}

/// `find_code` returns the first of some codes, which are not empty, whose value is at least a key.
fn find_code_ranges<Key>(
    mut codes: Range<usize>,
    key_ranges: impl Iterator<Item = (Key, Option<Key>)>,
    mut find_code: impl FnMut(Key, Range<usize>) -> usize,
) -> Vec<Range<usize>> {
    let mut advance = |key: Option<Key>| {
        codes.start = key
            .filter(|_| !codes.is_empty())
            .map_or(codes.end, |key| find_code(key, codes.clone()));
        codes.start
    };
    let ranges = key_ranges.map(|(start, end)| advance(Some(start))..advance(end));
    ranges.filter(|range| !range.is_empty()).collect()
}

/// As [`find_code_ranges`], with one step of a branch-free binary search for each start in turn. In a list, an
/// end is next to its start or to the following one.
fn find_interleaved<Key: Copy>(
    codes: Range<usize>,
    key_ranges: impl Iterator<Item = (Key, Option<Key>)>,
    is_before: impl Fn(usize, Key) -> bool,
) -> Vec<Range<usize>> {
    let mut searches = Vec::from_iter(key_ranges.map(|(start, end)| (codes.start, start, end)));
    // Each search has this many possible results, from its code on.
    let mut result_count = codes.len() + 1;
    while result_count > 1 {
        let step = result_count / 2;
        for (code, start, _) in &mut searches {
            *code = select_unpredictable(is_before(*code + step - 1, *start), *code + step, *code);
        }
        result_count -= step;
    }
    let next_starts = searches.iter().skip(1).map(|search| search.0).chain([codes.end]);
    let ranges = searches.iter().zip(next_starts).map(|(&(start, _, end), next_start)| {
        let Some(end) = end else { return start..codes.end };
        let is_before = |code| is_before(code, end);
        let near_end = (start..next_start).take(2).find(|&code| !is_before(code));
        let search =
            || find_partition_near(next_start.wrapping_sub(1), start..next_start, is_before);
        start..near_end.unwrap_or_else(search)
    });
    ranges.filter(|range| !range.is_empty()).collect()
}

/// The first of `codes` for which `is_before` is false.
#[inline]
fn find_partition(mut codes: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !codes.is_empty() {
        let middle = codes.start.midpoint(codes.end);
        codes = if is_before(middle) { middle + 1..codes.end } else { codes.start..middle };
    }
    codes.start
}

/// As [`find_partition`], by an exponential search from `code`, which is one of `codes`.
#[inline]
fn find_partition_near(
    mut code: usize,
    mut codes: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    let mut step = 1;
    while codes.contains(&code) {
        (codes, code) = match is_before(code) {
            true => (code + 1..codes.end, code + step),
            false => (codes.start..code, code.wrapping_sub(step)),
        };
        step *= 2;
    }
    find_partition(codes, is_before)
}

#[inline]
pub(super) fn decode_offset(bytes: &[u8; 4]) -> usize {
    u32::from_le_bytes(*bytes) as usize
}

pub(super) fn split_bytes(bytes: &mut Bytes, size_bytes: usize) -> Option<Bytes> {
    (size_bytes <= bytes.len()).then(|| bytes.split_to(size_bytes))
}
