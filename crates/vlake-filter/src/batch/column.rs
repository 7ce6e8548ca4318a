//! One attribute of consecutive rows, read in place from its encoding.
//!
//! Each row has a code, and ordering codes orders values. In a column with nulls, code 0 is null and
//! the others are one more than the value's *rank*. A number is `base + rank * step`, and a string's
//! rank is its index in a sorted dictionary. All lists have rank 0.

use std::iter::once;
use std::ops::Range;

use bytes::Bytes;
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use vlake_core::{Error, Result};

use super::packed::{ArrayHeader, PackedArray};
use crate::{List, RangeSet, RowMask, Test, Value};

/// A set with more ranges is searched for each value, and is not compared range by range.
const MAX_COMPARED_RANGE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Header {
    pub codes: ArrayHeader,
    pub has_nulls: bool,
    pub values: Values,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Values {
    Nulls,
    Numbers {
        base: i128,
        step: u128,
        max_rank: u128,
    },
    Strings(Dictionary),
    /// An element is 0 for null, and otherwise one more than its index in `dictionary`.
    Lists {
        dictionary: Dictionary,
        ends: ArrayHeader,
        elements: ArrayHeader,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Dictionary {
    pub ends: ArrayHeader,
    pub text: ArrayHeader,
}

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Column {
    bytes: Bytes,
    header: Header,
    payload_offset: u32,
}

impl PartialEq for Column {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Column {
    /// Takes constant time, so the caller verifies a checksum. No bytes make a later call panic.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let create_error = || Error::corrupt("the header of an attribute column is invalid");
        let (header, payload) =
            postcard::take_from_bytes::<Header>(&bytes).map_err(|_| create_error())?;
        let are_valid = |arrays: &[ArrayHeader]| arrays.iter().all(|it| it.is_valid(payload));
        let is_valid = match header.values {
            Values::Nulls => true,
            Values::Numbers { step, .. } => step > 0,
            Values::Strings(dictionary) => are_valid(&[dictionary.ends, dictionary.text]),
            Values::Lists { dictionary, ends, elements } => {
                are_valid(&[dictionary.ends, dictionary.text, ends, elements])
            }
        };
        if !is_valid || !header.codes.is_valid(payload) {
            return Err(create_error());
        }
        let payload_offset = (bytes.len() - payload.len()) as u32;
        Ok(Self { bytes, header, payload_offset })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_row_count(&self) -> usize {
        self.header.codes.get_length()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }

    pub fn has_nulls(&self) -> bool {
        self.header.has_nulls
    }

    pub fn has_values(&self) -> bool {
        !matches!(self.header.values, Values::Nulls)
    }

    #[inline]
    pub fn get_value(&self, row: usize) -> Value<'_> {
        let Some(rank) = self.get_rank(row) else { return Value::Null };
        match self.header.values {
            Values::Nulls => Value::Null,
            Values::Numbers { base, step, .. } => Value::Number(compute_number(base, step, rank)),
            Values::Strings(dictionary) => {
                Value::String(self.get_string(dictionary, rank as usize))
            }
            Values::Lists { ends, elements, .. } => {
                Value::List(List::from_column(self, self.locate_list(ends, elements, row)))
            }
        }
    }

    /// The UTF-8 of the string in `row`. Unlike [`Self::get_value`], it does not read and validate the bytes.
    #[inline]
    pub fn get_text_bytes(&self, row: usize) -> Option<&[u8]> {
        let Values::Strings(dictionary) = self.header.values else { return None };
        Some(self.get_string_bytes(dictionary, self.get_rank(row)? as usize))
    }

    /// An element of the concatenated lists.
    pub(super) fn get_element(&self, index: usize) -> Option<&str> {
        let Values::Lists { dictionary, elements, .. } = self.header.values else { return None };
        let rank = self.open(elements).get_integer(index).checked_sub(1)?;
        Some(self.get_string(dictionary, rank as usize))
    }

    /// The least and the greatest number, string or list element, if there is any.
    pub fn get_bounds(&self) -> Option<(Value<'_>, Value<'_>)> {
        match self.header.values {
            Values::Nulls => None,
            Values::Numbers { base, step, max_rank } => {
                Some((Value::Number(base), Value::Number(compute_number(base, step, max_rank))))
            }
            Values::Strings(dictionary) | Values::Lists { dictionary, .. } => {
                let get_value = |index| Value::String(self.get_string(dictionary, index));
                Some((get_value(0), get_value(dictionary.ends.get_length().checked_sub(1)?)))
            }
        }
    }

    /// The rows whose values match `test`.
    pub fn select_rows(&self, test: &Test) -> RowMask {
        let row_count = self.get_row_count();
        match (test, self.header.values) {
            (Test::IsNull, _) => self.select_codes(once(0..self.get_first_code())),
            (Test::IsNotNull, _) => self.select_codes(once(self.get_first_code()..u128::MAX)),
            (Test::Numbers(set), Values::Numbers { base, step, .. }) => {
                if set.count_ranges() > MAX_COMPARED_RANGE_COUNT {
                    return RowMask::from_fn(row_count, |row| test.matches(self.get_value(row)));
                }
                self.select_ranks(set, |&number| number.max(base).abs_diff(base).div_ceil(step))
            }
            (
                Test::Strings(_) | Test::Length(_) | Test::Text { .. },
                Values::Strings(dictionary),
            ) => {
                if let Test::Strings(set) = test
                    && set.count_ranges() <= MAX_COMPARED_RANGE_COUNT
                {
                    return self.select_ranks(set, |text| self.rank_string(dictionary, text));
                }
                let (ranks, codes) =
                    (self.select_strings(dictionary, test), self.open(self.header.codes));
                let first_code = self.get_first_code() as usize;
                // The code of a null wraps around to a rank that no string has.
                let get_rank = |row| (codes.get_integer(row) as usize).wrapping_sub(first_code);
                RowMask::from_fn(row_count, |row| ranks.contains(get_rank(row)))
            }
            (
                Test::Contains(text) | Test::Lacks(text),
                Values::Lists { dictionary, ends, elements },
            ) => {
                let rank = self.rank_string(dictionary, text);
                let is_present = rank < dictionary.ends.get_length() as u128
                    && self.get_string(dictionary, rank as usize) == &**text;
                let codes = self.open(elements);
                RowMask::from_fn(row_count, |row| {
                    let has_element = is_present
                        && self
                            .locate_list(ends, elements, row)
                            .any(|index| codes.get_integer(index) == rank + 1);
                    has_element == matches!(test, Test::Contains(_)) && self.get_rank(row).is_some()
                })
            }
            (Test::Length(_), Values::Lists { .. }) => {
                RowMask::from_fn(row_count, |row| test.matches(self.get_value(row)))
            }
            _ => RowMask::new(row_count, false),
        }
    }

    /// The ranks of the strings that match `test`.
    fn select_strings(&self, dictionary: Dictionary, test: &Test) -> RowMask {
        let count = dictionary.ends.get_length();
        let is_match = |index| test.matches(Value::String(self.get_string(dictionary, index)));
        let Test::Text { pattern, expected } = test else {
            return RowMask::from_fn(count, is_match);
        };
        // One search of the concatenated strings skips those that lack a part of the pattern.
        let (ends, text) = (self.open(dictionary.ends), self.open(dictionary.text).bytes);
        let finder = Finder::new(pattern.get_required_text());
        let find_from = |start| Some(start + finder.find(text.get(start..)?)?);
        let mut next_offset = find_from(0);
        RowMask::from_fn(count, |index| {
            let end = ends.get_integer(index) as usize;
            if next_offset.is_none_or(|offset| offset + finder.needle().len() > end) {
                // An occurrence that starts in this string reaches into the next one.
                next_offset =
                    next_offset.and_then(|it| if it < end { find_from(end) } else { Some(it) });
                return !expected;
            }
            next_offset = find_from(end);
            is_match(index)
        })
    }

    /// `count_lesser` returns how many ranks have a value below its argument.
    fn select_ranks<T>(&self, set: &RangeSet<T>, count_lesser: impl Fn(&T) -> u128) -> RowMask {
        let get_code = |value| count_lesser(value).saturating_add(self.get_first_code());
        let ranges = set.iterate_ranges();
        self.select_codes(ranges.map(|(start, end)| get_code(start)..end.map_or(!0, get_code)))
    }

    fn select_codes(&self, ranges: impl Iterator<Item = Range<u128>>) -> RowMask {
        let codes = self.open(self.header.codes);
        RowMask::from_words(self.get_row_count(), |words| {
            ranges.for_each(|range| codes.mark_range(range, words));
        })
    }

    fn get_first_code(&self) -> u128 {
        self.header.has_nulls.into()
    }

    #[inline]
    fn get_rank(&self, row: usize) -> Option<u128> {
        self.open(self.header.codes).get_integer(row).checked_sub(self.get_first_code())
    }

    fn locate_list(&self, ends: ArrayHeader, elements: ArrayHeader, row: usize) -> Range<usize> {
        let span = self.open(ends).get_span(row);
        span.start.min(elements.get_length())..span.end.min(elements.get_length())
    }

    fn get_string(&self, dictionary: Dictionary, index: usize) -> &str {
        str::from_utf8(self.get_string_bytes(dictionary, index)).unwrap_or_default()
    }

    fn get_string_bytes(&self, dictionary: Dictionary, index: usize) -> &[u8] {
        let span = self.open(dictionary.ends).get_span(index);
        self.open(dictionary.text).bytes.get(span).unwrap_or_default()
    }

    /// The number of strings of `dictionary` that are less than `text`.
    fn rank_string(&self, dictionary: Dictionary, text: &str) -> u128 {
        let (mut start, mut end) = (0, dictionary.ends.get_length());
        while start < end {
            let middle = start.midpoint(end);
            match self.get_string_bytes(dictionary, middle) < text.as_bytes() {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        start as u128
    }

    #[inline]
    fn open(&self, array: ArrayHeader) -> PackedArray<'_> {
        array.open(&self.bytes[self.payload_offset as usize..])
    }
}

fn compute_number(base: i128, step: u128, rank: u128) -> i128 {
    base.wrapping_add_unsigned(rank.wrapping_mul(step))
}
