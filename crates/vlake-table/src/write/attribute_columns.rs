//! Stores the JSON values of an attribute with its type, so that all files of a table have one schema.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::{
    Array, ArrayRef, BooleanArray, Date32Array, Float64Array, Int64Array, StringArray,
    TimestampMicrosecondArray, TimestampNanosecondArray,
};
use arrow_schema::{DataType, Field};
use vlake_catalog::Snapshot;
use vlake_filter::{Attribute, AttributeType, Value};

use super::json::{Cells, parse_cells, parse_string};
use crate::attributes::convert_json;
use crate::json_arrays::ArrayBuilder;

/// The types with which JSON rows store the attributes of a table, by name.
#[derive(Clone, Default)]
pub struct AttributeColumns(BTreeMap<Arc<str>, (AttributeType, Option<Arc<str>>)>);

impl AttributeColumns {
    pub fn new(snapshot: &Snapshot) -> Self {
        let describe_attribute = |attribute: &Attribute| {
            let column = snapshot.get_columns().get_column(&attribute.name);
            let value_type = attribute.value_type?;
            Some((attribute.name.clone(), (value_type, column.and_then(|it| it.time_zone.clone()))))
        };
        Self(snapshot.get_attributes().iter().filter_map(describe_attribute).collect())
    }

    pub(super) fn is_list(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|(value_type, _)| value_type.is_list())
    }

    /// Returns `None` if `name` is not an attribute, or if a value does not fit its type. The column
    /// then keeps its JSON type, and validation decides whether the attribute accepts it.
    pub(super) fn build_array(
        &self,
        name: &str,
        cells: &Cells<'_>,
        row_count: usize,
    ) -> Option<ArrayRef> {
        let (value_type, zone) = self.0.get(name)?;
        let parse_number =
            |text: &str| match convert_json(text.as_bytes(), *value_type, &mut Vec::new()) {
                Some(Value::Number(number)) => Some(number),
                _ => None,
            };
        let parse_integer = |text: &str| i64::try_from(parse_number(text)?).ok();
        match value_type {
            AttributeType::Boolean => {
                build_flat_array::<_, BooleanArray>(cells, row_count, |text| {
                    Some(parse_number(text)? != 0)
                })
            }
            AttributeType::Integer => {
                build_flat_array::<_, Int64Array>(cells, row_count, parse_integer)
            }
            // A 32-bit float is another number than the one that was sent.
            AttributeType::Float32 | AttributeType::Float64 => {
                build_flat_array::<f64, Float64Array>(cells, row_count, |text| {
                    parse_number(text).and_then(|_| text.parse().ok())
                })
            }
            AttributeType::Date => build_flat_array::<_, Date32Array>(cells, row_count, |text| {
                parse_number(text)?.try_into().ok()
            }),
            AttributeType::Timestamp => {
                let parse_micros = |text: &str| {
                    let nanos = parse_number(text).filter(|nanos| nanos % 1000 == 0)?;
                    i64::try_from(nanos / 1000).ok()
                };
                Some(
                    match parse_cells::<_, TimestampMicrosecondArray>(
                        cells,
                        row_count,
                        parse_micros,
                    ) {
                        Ok(array) => Arc::new(array.with_timezone_opt(zone.clone())),
                        Err(_) => {
                            let array: TimestampNanosecondArray =
                                parse_cells(cells, row_count, parse_integer).ok()?;
                            Arc::new(array.with_timezone_opt(zone.clone()))
                        }
                    },
                )
            }
            AttributeType::String => {
                build_flat_array::<_, StringArray>(cells, row_count, parse_string)
            }
            AttributeType::StringList => build_list_array(DataType::Utf8, cells, row_count),
            AttributeType::IntegerList => build_list_array(DataType::Int64, cells, row_count),
        }
    }
}

pub(super) fn build_flat_array<T: Clone, A: Array + From<Vec<Option<T>>> + 'static>(
    cells: &Cells<'_>,
    row_count: usize,
    parse: impl Fn(&str) -> Option<T>,
) -> Option<ArrayRef> {
    Some(Arc::new(parse_cells::<T, A>(cells, row_count, parse).ok()?))
}

fn build_list_array(
    element_type: DataType,
    cells: &Cells<'_>,
    row_count: usize,
) -> Option<ArrayRef> {
    let mut values = vec![None; row_count];
    cells.iter().for_each(|&(row, text)| values[row] = Some(text));
    let element = Field::new("element", element_type, true);
    ArrayBuilder::EXACT.build_array(&Field::new_list("", element, true), &values)
}
