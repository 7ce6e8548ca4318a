//! The JSON text of attribute values, which is that of the same values in a data file.

use std::sync::Arc;

use arrow_array::builder::{BinaryBuilder, Int64Builder};
use arrow_array::timezone::Tz;
use arrow_array::{ArrayRef, StringArray};
use arrow_schema::DataType;
use vlake_catalog::{ArrowType, Column};
use vlake_core::Result;
use vlake_filter::{Attribute, AttributeType, ScatteredRows, TypeSet, Value, decode_float};

use super::arrow_type::describe_attribute;
use crate::descriptions::{describe_summary, fit_description};
use crate::json_arrays::cast_array;
use crate::schema::{
    NAN_TEXT, format_date, format_timestamp, parse_zone, write_float, write_serialized,
};

/// Above the text of any number, date or timestamp.
const MAX_NUMBER_TEXT_SIZE_BYTES: usize = 64;

pub(crate) struct AttributeWriter {
    pub attribute: Attribute,
    zone: Option<Tz>,
    /// Whether all files store 32-bit floats, whose shortest digits a client reads back as such.
    has_only_float32: bool,
    /// Whether NaN is written as [`NAN_TEXT`], and not as null.
    pub keeps_nan: bool,
}

impl AttributeWriter {
    pub fn new(attribute: Attribute, column: Option<&Column>) -> Self {
        let zone = column.and_then(|it| it.time_zone.as_deref()).map(parse_zone);
        let has_only_float32 = column
            .is_some_and(|it| it.natural_types == TypeSet::from_iter([AttributeType::Float32]));
        Self { attribute, zone, has_only_float32, keeps_nan: false }
    }

    /// The description of the files' type if they agree with the attribute's, and else a wider one.
    pub fn describe_type(&self, column: Option<&Column>) -> Option<String> {
        let value_type = self.attribute.value_type?;
        let description = match column {
            Some(column @ Column { arrow_type: ArrowType::Described(_), natural_types, .. })
                if *natural_types == TypeSet::from_iter([value_type]) =>
            {
                describe_summary(column)?
            }
            Some(column) => fit_description(
                describe_attribute(value_type, column.time_zone.as_deref()),
                column,
            )?,
            None => describe_attribute(value_type, None),
        };
        Some(description.to_string())
    }

    /// The array of the values of `rows`, if `data_type` is an integer or string type that holds them.
    pub fn build_array(&self, data_type: &DataType, rows: &ScatteredRows) -> Option<ArrayRef> {
        let array: ArrayRef = match self.attribute.value_type? {
            AttributeType::Integer if data_type.is_integer() => {
                let convert = |value: Value<'_>| match value {
                    Value::Number(number) => i64::try_from(number).ok().map(Some),
                    _ => Some(None),
                };
                let mut builder = Int64Builder::with_capacity(rows.get_row_count());
                for value in rows.iterate_values(self.attribute.id) {
                    builder.append_option(convert(value)?);
                }
                Arc::new(builder.finish())
            }
            AttributeType::String if *data_type == DataType::Utf8 => {
                // The strings lie at random in a dictionary. Copies overlap their cache misses, and a
                // validation of each string would not.
                let texts = rows.list_text_bytes(self.attribute.id);
                let size_bytes = texts.iter().flatten().map(|text| text.len()).sum();
                let mut builder = BinaryBuilder::with_capacity(texts.len(), size_bytes);
                builder.extend(texts);
                Arc::new(StringArray::try_from_binary(builder.finish()).ok()?)
            }
            _ => return None,
        };
        cast_array(&array, data_type)
    }

    /// An upper bound on what [`Self::write_value`] appends.
    pub fn estimate_size_bytes(value: Value<'_>) -> usize {
        let measure = |text: &str| "null,".len() + "\\u0000".len() * text.len();
        match value {
            Value::Null | Value::Number(_) => MAX_NUMBER_TEXT_SIZE_BYTES,
            Value::String(text) => measure(text),
            Value::List(list) => {
                list.iterate_elements().fold(2, |sum, it| sum + measure(it.unwrap_or_default()))
            }
        }
    }

    pub fn write_value(&self, value: Value<'_>, output: &mut Vec<u8>) -> Result<()> {
        let number = match value {
            Value::Null => return write_serialized(&(), output),
            Value::String(text) => return write_serialized(text, output),
            Value::List(list) if self.attribute.value_type == Some(AttributeType::IntegerList) => {
                let integers = list.iterate_elements().map(|it| it?.parse::<i128>().ok());
                return write_serialized(&integers.collect::<Vec<_>>(), output);
            }
            Value::List(list) => {
                return write_serialized(&list.iterate_elements().collect::<Vec<_>>(), output);
            }
            Value::Number(number) => number,
        };
        let float = decode_float(number);
        match self.attribute.value_type {
            Some(AttributeType::Boolean) => write_serialized(&(number != 0), output),
            Some(value_type) if self.keeps_nan && value_type.is_float() && float.is_nan() => {
                output.extend_from_slice(NAN_TEXT.as_bytes());
                Ok(())
            }
            Some(AttributeType::Float32) if self.has_only_float32 => {
                write_float(float as f32, output)
            }
            Some(AttributeType::Float32 | AttributeType::Float64) => write_float(float, output),
            Some(AttributeType::Date) => write_serialized(&format_date(number), output),
            Some(AttributeType::Timestamp) => {
                write_serialized(&format_timestamp(number, self.zone), output)
            }
            _ => write_serialized(&number, output),
        }
    }
}
