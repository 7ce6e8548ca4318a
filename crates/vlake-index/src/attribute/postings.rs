//! Builds an [`IndexedColumn`].

use bytemuck::cast_slice;
use bytes::Bytes;
use vlake_filter::Value;

use super::IndexedColumn;
use super::column::{Codes, FORMAT, decode_row};
use super::dictionary::Dictionary;
use crate::run::seal_section;

/// The values of one column with their rows, in any order. A row without any is null.
#[derive(Default)]
pub(super) struct Postings<'a> {
    numbers: Vec<(i128, u16)>,
    strings: Vec<(&'a str, u16)>,
    /// The rows that are lists, even empty ones.
    list_rows: Vec<u16>,
}

impl<'a> Postings<'a> {
    #[inline]
    pub fn push_value(&mut self, value: Value<'a>, row: u16) {
        match value {
            Value::Null => {}
            Value::Number(number) => self.numbers.push((number, row)),
            Value::String(string) => self.strings.push((string, row)),
            Value::List(list) => {
                self.list_rows.push(row);
                self.numbers.push((list.iterate_elements().count() as i128, row));
                self.strings.extend(list.iterate_elements().flatten().map(|string| (string, row)));
            }
        }
    }

    /// Adds all of `column`, whose row `i` becomes `new_rows[i]`.
    pub fn push_column(&mut self, column: &'a IndexedColumn, new_rows: &[u16]) {
        let dictionary = &column.dictionary;
        for code in 0..dictionary.count_values() {
            let (value, rows) = (dictionary.get_value(code), column.get_rows(code..code + 1));
            rows.iter().for_each(|row| self.push_value(value, new_rows[decode_row(row)]));
        }
        if let Codes::None = column.codes {
            let null_rows = column.get_rows(dictionary.get_null_codes());
            let is_list = |row: &usize| null_rows.binary_search_by_key(row, decode_row).is_err();
            self.list_rows.extend((0..new_rows.len()).filter(is_list).map(|row| new_rows[row]));
        }
    }

    pub fn encode(mut self, row_count: usize) -> Bytes {
        sort_numbers(&mut self.numbers);
        self.strings.sort_unstable();
        self.strings.dedup();
        let mut rows = self.list_null_rows(row_count);
        let has_null = !rows.is_empty();
        let mut starts = vec![0; has_null.into()];
        let numbers = append_postings(&self.numbers, &mut starts, &mut rows);
        let strings = append_postings(&self.strings, &mut starts, &mut rows);
        let value_count = starts.len();
        starts.push(rows.len() as u32);

        let mut payload = Vec::new();
        Dictionary::encode(has_null, &numbers, &strings, &mut payload);
        if value_count != rows.len() {
            payload.extend_from_slice(cast_slice(&starts));
        }
        payload.extend_from_slice(cast_slice(&rows));
        let has_lists = !self.list_rows.is_empty();
        seal_section(&FORMAT, payload, cast_slice(&[rows.len() as u32, has_lists.into()]))
    }

    fn list_null_rows(&self, row_count: usize) -> Vec<u16> {
        let mut is_null = vec![true; row_count];
        let scalar_rows =
            (self.numbers.iter().map(|it| &it.1)).chain(self.strings.iter().map(|it| &it.1));
        scalar_rows.chain(&self.list_rows).for_each(|&row| is_null[usize::from(row)] = false);
        (0..row_count).filter(|&row| is_null[row]).map(|row| row as u16).collect()
    }
}

/// Appends the rows of the sorted `postings` and the start of each value's. Returns the distinct values.
fn append_postings<T: Copy + PartialEq>(
    postings: &[(T, u16)],
    starts: &mut Vec<u32>,
    rows: &mut Vec<u16>,
) -> Vec<T> {
    let mut values = Vec::new();
    for &(value, row) in postings {
        if values.last() != Some(&value) {
            values.push(value);
            starts.push(rows.len() as u32);
        }
        rows.push(row);
    }
    values
}

/// Sorts keys of 64 bits if the numbers are close enough, which is several times faster.
fn sort_numbers(numbers: &mut [(i128, u16)]) {
    let values = numbers.iter().map(|posting| posting.0);
    let Some((min, max)) = values.clone().min().zip(values.max()) else { return };
    if max.abs_diff(min) >> (u64::BITS - u16::BITS) > 0 {
        return numbers.sort_unstable();
    }
    let create_key =
        |&(number, row): &(i128, u16)| ((number - min) as u64) << u16::BITS | u64::from(row);
    let mut keys: Vec<u64> = numbers.iter().map(create_key).collect();
    keys.sort_unstable();
    for (posting, key) in numbers.iter_mut().zip(keys) {
        *posting = (min + i128::from(key >> u16::BITS), key as u16);
    }
}
