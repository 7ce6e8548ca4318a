//! Shortens an encoded row, so that a search need not hold the long values of all its candidates.
//!
//! An omitted value is an explicit null, which [`super::encode_row`] never writes. The size of the whole row
//! follows the end of a row that has one.

use bytes::Bytes;

use super::{append_serialized, read_row};
use crate::{AttributeId, Value};

/// Returns `row` if it has at most `max_size_bytes`. Otherwise each value that exceeds its share of that is omitted.
pub fn omit_long_values(row: Bytes, max_size_bytes: usize) -> Bytes {
    if row.len() <= max_size_bytes {
        return row;
    }
    let max_value_bytes = max_size_bytes / read_row(&row).count().max(1);
    let mut output = Vec::new();
    for (id, value) in read_row(&row) {
        let size_bytes = match value {
            Value::Null | Value::Number(_) => 0,
            Value::String(text) => text.len(),
            Value::List(list) => list.iterate_elements().map(|it| 2 + it.map_or(0, str::len)).sum(),
        };
        let value = if size_bytes > max_value_bytes { Value::Null } else { value };
        append_serialized(&Some((id, value)), &mut output);
    }
    append_serialized(&None::<()>, &mut output);
    output.extend((row.len() as u64).to_le_bytes());
    output.into()
}

/// If [`omit_long_values`] has omitted a value of `row` that `is_needed`, returns the size of the whole row.
pub fn measure_omitted_row(row: &[u8], is_needed: impl Fn(AttributeId) -> bool) -> Option<usize> {
    read_row(row).find(|(id, value)| matches!(value, Value::Null) && is_needed(*id))?;
    Some(u64::from_le_bytes(*row.last_chunk()?) as usize)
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

        let short_row = omit_long_values(row.clone(), row.len() - 1);
        assert_eq!(Vec::from_iter(read_row(&short_row)), [values[0], (2, Value::Null), values[2]]);
        assert_eq!(measure_omitted_row(&short_row, |id| id != 2), None);
        assert_eq!(measure_omitted_row(&short_row, |id| id == 2), Some(row.len()));
    }
}
