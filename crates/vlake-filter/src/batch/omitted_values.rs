//! Shortens an encoded row, so that a search need not hold the long values of all its candidates.
//!
//! An omitted value is an explicit null, which [`super::encode_row`] never writes. After the end of the row
//! follows, for each omitted value, the lowest limit that keeps it.

use bytes::Bytes;

use super::{append_serialized, read_row};
use crate::{AttributeId, Value};

/// Returns `row` if it has at most `max_size_bytes`. Otherwise its longest values are omitted until the others fit.
pub fn omit_long_values(row: Bytes, max_size_bytes: usize) -> Bytes {
    if row.len() <= max_size_bytes {
        return row;
    }
    let sizes = Vec::from_iter(read_row(&row).map(|(_, value)| match value {
        Value::Null | Value::Number(_) => 0,
        Value::String(text) => text.len(),
        Value::List(list) => list.iterate_elements().map(|it| 2 + it.map_or(0, str::len)).sum(),
    }));
    let mut indexes = Vec::from_iter(0..sizes.len());
    indexes.sort_by_key(|&index| sizes[index]);
    let (mut min_limits, mut total_bytes) = (vec![0; sizes.len()], 0);
    for index in indexes {
        total_bytes += sizes[index];
        min_limits[index] = total_bytes;
    }
    let mut output = Vec::new();
    for ((id, value), &min_limit) in read_row(&row).zip(&min_limits) {
        let value = if min_limit > max_size_bytes { Value::Null } else { value };
        append_serialized(&Some((id, value)), &mut output);
    }
    append_serialized(&None::<()>, &mut output);
    min_limits.retain(|&min_limit| min_limit > max_size_bytes);
    output.extend(min_limits.into_iter().flat_map(|it| (it as u64).to_le_bytes()));
    output.into()
}

/// If [`omit_long_values`] has omitted values of `row` that satisfy `is_needed`, returns the lowest
/// `max_size_bytes` that keeps them.
pub fn measure_omitted_row(row: &[u8], is_needed: impl Fn(AttributeId) -> bool) -> Option<usize> {
    let omitted_values = read_row(row).filter(|(_, value)| matches!(value, Value::Null));
    let omitted_ids = Vec::from_iter(omitted_values.map(|(id, _)| id));
    let min_limits = row.as_rchunks().1.iter().rev().map(|it| u64::from_le_bytes(*it) as usize);
    omitted_ids.into_iter().rev().zip(min_limits).filter(|it| is_needed(it.0)).map(|it| it.1).max()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_row;

    #[test]
    fn short_values_of_a_long_row_stay() {
        let (text, mut row) = ("x".repeat(1000), Vec::new());
        let values = [(1, Value::Number(7)), (2, Value::String(&text)), (3, Value::String("a"))];
        encode_row(values, &mut row);
        let row = Bytes::from(row);
        assert_eq!(omit_long_values(row.clone(), row.len()), row);
        assert_eq!(measure_omitted_row(&row, |_| true), None);

        let short_row = omit_long_values(row.clone(), text.len());
        assert_eq!(Vec::from_iter(read_row(&short_row)), [values[0], (2, Value::Null), values[2]]);
        assert_eq!(measure_omitted_row(&short_row, |id| id != 2), None);
        assert_eq!(measure_omitted_row(&short_row, |id| id == 2), Some(text.len() + 1));
    }

    #[test]
    fn limit_of_an_omitted_value_does_not_count_longer_values() {
        let (texts, mut row) = ([40_000, 150, 10, 10].map(|size| "x".repeat(size)), Vec::new());
        encode_row((1..).zip(texts.iter().map(|text| Value::String(text))), &mut row);
        let measure = |max_size_bytes, needed_id| {
            let short_row = omit_long_values(row.clone().into(), max_size_bytes);
            measure_omitted_row(&short_row, |id| id == needed_id)
        };
        assert_eq!([1, 2, 3].map(|id| measure(169, id)), [Some(40_170), Some(170), None]);
        assert_eq!([1, 2, 3].map(|id| measure(170, id)), [Some(40_170), None, None]);
        assert_eq!(measure(40_170, 1), None);
    }
}
