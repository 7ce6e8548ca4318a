//! Encodes a [`Column`] from its values.

use std::collections::HashMap;

use super::Column;
use super::column::{Dictionary, Header, Values};
use super::packed::ArrayHeader;
use crate::Value;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Numbers,
    Strings,
    Lists,
}

#[derive(Debug, Default)]
pub struct ColumnBuilder {
    kind: Option<Kind>,
    /// For each row.
    has_value: Vec<bool>,
    numbers: Vec<i128>,
    /// The strings and list elements that are not null, and the end of each.
    text: String,
    text_ends: Vec<usize>,
    /// For each list element.
    is_element_present: Vec<bool>,
    /// For each list that is not null, the end of its elements.
    list_ends: Vec<usize>,
}

impl ColumnBuilder {
    /// Panics if the column has values of another variant.
    #[inline]
    pub fn push(&mut self, value: Value<'_>) {
        assert!(self.try_push(value), "{value:?} does not belong to a column of {:?}", self.kind);
    }

    #[inline]
    pub(super) fn try_push(&mut self, value: Value<'_>) -> bool {
        let mut accepts = |kind| *self.kind.get_or_insert(kind) == kind;
        match value {
            Value::Null => {}
            Value::Number(number) if accepts(Kind::Numbers) => self.numbers.push(number),
            Value::String(string) if accepts(Kind::Strings) => self.push_string(string),
            Value::List(elements) if accepts(Kind::Lists) => {
                for element in elements.iterate_elements() {
                    element.inspect(|string| self.push_string(string));
                    self.is_element_present.push(element.is_some());
                }
                self.list_ends.push(self.is_element_present.len());
            }
            _ => return false,
        }
        self.has_value.push(!matches!(value, Value::Null));
        true
    }

    fn push_string(&mut self, string: &str) {
        self.text.push_str(string);
        self.text_ends.push(self.text.len());
    }

    /// Appends nulls until the column has `row_count` rows.
    pub fn pad(&mut self, row_count: usize) {
        self.has_value.resize(row_count.max(self.has_value.len()), false);
    }

    pub fn get_row_count(&self) -> usize {
        self.has_value.len()
    }

    /// The memory that the values take so far, which is more than their encoding takes.
    pub fn get_size_bytes(&self) -> usize {
        self.has_value.len()
            + size_of_val(&*self.numbers)
            + self.text.len()
            + size_of_val(&*self.text_ends)
            + self.is_element_present.len()
            + size_of_val(&*self.list_ends)
    }

    pub fn finish(self) -> Column {
        let mut payload = Vec::new();
        let has_nulls = self.has_value.contains(&false);
        let write_codes = |ranks: &mut dyn Iterator<Item = u128>, max_rank, payload: &mut _| {
            write_codes(&self.has_value, has_nulls, ranks, max_rank, payload)
        };
        let (codes, values) = match self.kind {
            None => {
                let codes = self.has_value.iter().map(|_| 0);
                (ArrayHeader::write_integers(codes, 0, &mut payload), Values::Nulls)
            }
            Some(Kind::Numbers) => {
                let base = self.numbers.iter().copied().min().unwrap_or(0);
                let offsets = self.numbers.iter().map(|number| number.abs_diff(base));
                let step = offsets.clone().fold(0, compute_gcd).max(1);
                let max_rank = offsets.clone().max().unwrap_or(0) / step;
                let mut ranks =
                    offsets.map(|offset| if step == 1 { offset } else { offset / step });
                let values = Values::Numbers { base, step, max_rank };
                (write_codes(&mut ranks, max_rank, &mut payload), values)
            }
            Some(Kind::Strings) => {
                let (dictionary, ranks) = self.write_dictionary(&mut payload);
                let max_rank = dictionary.ends.get_length() as u128 - 1;
                let mut ranks = ranks.into_iter().map(u128::from);
                (write_codes(&mut ranks, max_rank, &mut payload), Values::Strings(dictionary))
            }
            Some(Kind::Lists) => {
                let values = self.write_lists(&mut payload);
                (write_codes(&mut std::iter::repeat(0), 0, &mut payload), values)
            }
        };
        let mut bytes =
            postcard::to_stdvec(&Header { codes, has_nulls, values }).expect("a header serializes");
        bytes.reserve_exact(payload.len());
        bytes.extend_from_slice(&payload);
        Column::decode(bytes.into_boxed_slice().into()).expect("the encoding is valid")
    }

    /// Also returns the rank of each string.
    fn write_dictionary(&self, payload: &mut Vec<u8>) -> (Dictionary, Vec<u32>) {
        let (mut indexes, mut distinct, mut start) = (HashMap::new(), Vec::new(), 0);
        let intern = |&end: &usize| {
            let string = &self.text[std::mem::replace(&mut start, end)..end];
            *indexes.entry(string).or_insert_with(|| {
                distinct.push((string, distinct.len()));
                distinct.len() as u32 - 1
            })
        };
        let mut ranks: Vec<u32> = self.text_ends.iter().map(intern).collect();
        distinct.sort_unstable();
        let mut ranks_by_index = vec![0; distinct.len()];
        (0..).zip(&distinct).for_each(|(rank, &(_, index))| ranks_by_index[index] = rank);
        ranks.iter_mut().for_each(|rank| *rank = ranks_by_index[*rank as usize]);

        let strings: Vec<&str> = distinct.into_iter().map(|(string, _)| string).collect();
        let text = ArrayHeader::write_text(&strings, payload);
        let mut end = 0;
        let ends = strings.iter().map(|string| {
            end += string.len() as u128;
            end
        });
        let ends = ArrayHeader::write_integers(ends, text.get_length() as u128, payload);
        (Dictionary { ends, text }, ranks)
    }

    fn write_lists(&self, payload: &mut Vec<u8>) -> Values {
        let (dictionary, ranks) = self.write_dictionary(payload);
        let max_rank = dictionary.ends.get_length().saturating_sub(1) as u128;
        let mut ranks = ranks.into_iter().map(u128::from);
        let elements = write_codes(&self.is_element_present, true, &mut ranks, max_rank, payload);
        let (mut list_ends, mut end) = (self.list_ends.iter(), 0);
        let ends = self.has_value.iter().map(|&has_value| {
            if has_value {
                end = *list_ends.next().expect("each list has an end");
            }
            end as u128
        });
        let ends = ArrayHeader::write_integers(ends, elements.get_length() as u128, payload);
        Values::Lists { dictionary, ends, elements }
    }
}

/// `ranks` has an item for each true element of `has_value`.
fn write_codes(
    has_value: &[bool],
    has_null_code: bool,
    ranks: &mut dyn Iterator<Item = u128>,
    max_rank: u128,
    payload: &mut Vec<u8>,
) -> ArrayHeader {
    let add_null_code = |rank: u128| rank.saturating_add(has_null_code.into());
    let codes = has_value.iter().map(|&has_value| match has_value {
        true => add_null_code(ranks.next().expect("each value has a rank")),
        false => 0,
    });
    ArrayHeader::write_integers(codes, add_null_code(max_rank), payload)
}

fn compute_gcd(mut divisor: u128, mut number: u128) -> u128 {
    while divisor > 1 {
        (divisor, number) = (number % divisor, divisor);
    }
    if divisor == 1 { 1 } else { number }
}
