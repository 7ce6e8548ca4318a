//! Converts Parquet values to attribute values.

use std::ops::BitOr;

use vlake_catalog::{MAX_ATTRIBUTE_VALUE_SIZE_BYTES, TypeDetails};
use vlake_filter::{AttributeType, List, NANOS_PER_DAY, Value, encode_float, parse_timestamp};

use crate::ids::format_uuid;
use crate::schema::{LeafType, Node, Shape, decode_float_leaf, decode_number};

const DATE_TEXT_SIZE_BYTES: usize = "2024-01-31".len();

/// The attribute type that a column has by its declaration, and the type of its only leaf. The values
/// of a JSON column decide its type.
pub(crate) fn find_natural_type(node: &Node) -> Option<(AttributeType, LeafType)> {
    match &node.shape {
        Shape::Leaf(leaf_type) => Some((find_leaf_attribute_type(*leaf_type)?, *leaf_type)),
        Shape::List(element) => match element.shape {
            Shape::Leaf(leaf_type @ (LeafType::String | LeafType::Uuid | LeafType::Null)) => {
                Some((AttributeType::StringList, leaf_type))
            }
            Shape::Leaf(leaf_type @ LeafType::Integer { .. }) => {
                Some((AttributeType::IntegerList, leaf_type))
            }
            _ => None,
        },
        _ => None,
    }
}

pub(super) fn find_leaf_attribute_type(leaf_type: LeafType) -> Option<AttributeType> {
    Some(match leaf_type {
        LeafType::Boolean => AttributeType::Boolean,
        LeafType::Integer { .. } => AttributeType::Integer,
        LeafType::Float16 | LeafType::Float32 => AttributeType::Float32,
        LeafType::Float64 => AttributeType::Float64,
        LeafType::String | LeafType::Partition { .. } | LeafType::Uuid => AttributeType::String,
        LeafType::Date => AttributeType::Date,
        LeafType::Timestamp { .. } => AttributeType::Timestamp,
        _ => return None,
    })
}

/// Returns `None` if the PLAIN `value` does not convert without loss. The result may borrow `buffer`.
#[inline]
pub(super) fn convert_value<'a>(
    leaf_type: LeafType,
    value: &'a [u8],
    target: AttributeType,
    buffer: &'a mut Vec<u8>,
) -> Option<Value<'a>> {
    use AttributeType::*;
    let number = match (leaf_type, target) {
        (LeafType::String, _) => return convert_string(str::from_utf8(value).ok()?, target),
        (LeafType::Partition { .. }, _) => {
            return convert_partition_text(str::from_utf8(value).ok()?, target);
        }
        (LeafType::Uuid, String) => {
            *buffer = format_uuid(value.try_into().ok()?).into_bytes();
            return str::from_utf8(buffer).ok().map(Value::String);
        }
        (LeafType::Json, _) => return convert_json(value, target, buffer),
        (LeafType::Boolean, Boolean) => (value != [0]).into(),
        (LeafType::Integer { .. }, _) if value.len() <= size_of::<u64>() => {
            convert_integer(decode_number(leaf_type, value), target)?
        }
        (LeafType::Float16 | LeafType::Float32 | LeafType::Float64, _) => {
            return convert_float(decode_float_leaf(leaf_type, value)?, target);
        }
        (LeafType::Date, Date) => decode_number(leaf_type, value),
        (LeafType::Date, Timestamp) => decode_number(leaf_type, value) * NANOS_PER_DAY,
        (LeafType::Timestamp { .. }, Timestamp) => decode_number(leaf_type, value),
        (LeafType::Timestamp { zone: None, .. }, Date) => {
            let nanos = decode_number(leaf_type, value);
            (nanos % NANOS_PER_DAY == 0).then_some(nanos / NANOS_PER_DAY)?
        }
        _ => return None,
    };
    Some(Value::Number(number))
}

/// A JSON append gives this type to a column of lists, or of integers and floats.
pub(crate) fn convert_json<'a>(
    text: &[u8],
    target: AttributeType,
    buffer: &'a mut Vec<u8>,
) -> Option<Value<'a>> {
    let number = match (text.trim_ascii_start().first()?, target) {
        (b'n', _) => return serde_json::from_slice(text).ok().map(|()| Value::Null),
        (b't' | b'f', AttributeType::Boolean) => serde_json::from_slice::<bool>(text).ok()?.into(),
        (b'"', _) => {
            *buffer = serde_json::from_slice::<String>(text).ok()?.into_bytes();
            return convert_string(str::from_utf8(buffer).ok()?, target);
        }
        (b'[', AttributeType::StringList) if text.len() <= MAX_ATTRIBUTE_VALUE_SIZE_BYTES => {
            buffer.clear();
            let elements: Vec<Option<String>> = serde_json::from_slice(text).ok()?;
            elements.iter().for_each(|element| List::encode_element(element.as_deref(), buffer));
            return Some(Value::List(List::from_encoded(buffer)));
        }
        (b'[', AttributeType::IntegerList) if text.len() <= MAX_ATTRIBUTE_VALUE_SIZE_BYTES => {
            buffer.clear();
            for element in serde_json::from_slice::<Vec<Option<serde_json::Number>>>(text).ok()? {
                element.as_ref().is_none_or(|number| !number.is_f64()).then_some(())?;
                List::encode_element(element.map(|number| number.to_string()).as_deref(), buffer);
            }
            return Some(Value::List(List::from_encoded(buffer)));
        }
        (b'-' | b'0'..=b'9', _) => {
            let text = str::from_utf8(text).ok()?.trim();
            match text.parse::<i128>() {
                Ok(integer) if integer.unsigned_abs() <= u64::MAX.into() => {
                    convert_integer(integer, target)?
                }
                Ok(_) => return None,
                Err(_) => return convert_float(text.parse().ok()?, target),
            }
        }
        _ => return None,
    };
    Some(Value::Number(number))
}

#[inline]
fn convert_float(float: f64, target: AttributeType) -> Option<Value<'static>> {
    match target {
        AttributeType::Float32 | AttributeType::Float64 => Some(Value::Number(encode_float(float))),
        // pandas turns an integer column with missing values into floats.
        AttributeType::Integer if float.is_nan() => Some(Value::Null),
        AttributeType::Integer if is_exact_integer(float) => {
            Some(Value::Number((float as i64).into()))
        }
        _ => None,
    }
}

/// Beyond 2^53, a float may be the rounded form of another integer.
fn is_exact_integer(float: f64) -> bool {
    float.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64 && float == (float as i64) as f64
}

fn convert_integer(integer: i128, target: AttributeType) -> Option<i128> {
    match target {
        AttributeType::Integer => Some(integer),
        _ if target.is_float() => {
            let float = i64::try_from(integer).ok()? as f64;
            is_exact_integer(float).then(|| encode_float(float))
        }
        _ => None,
    }
}

/// JSON rows have no other form for dates and timestamps.
pub(super) fn convert_string(text: &str, target: AttributeType) -> Option<Value<'_>> {
    match target {
        AttributeType::String if text.len() <= MAX_ATTRIBUTE_VALUE_SIZE_BYTES => {
            Some(Value::String(text))
        }
        AttributeType::Date if text.len() == DATE_TEXT_SIZE_BYTES => {
            Some(Value::Number(parse_timestamp(text)? / NANOS_PER_DAY))
        }
        AttributeType::Timestamp => parse_timestamp(text).map(Value::Number),
        _ => None,
    }
}

/// A path does not record the type of a partition, so its text converts to every type that parses it.
pub(super) fn convert_partition_text(text: &str, target: AttributeType) -> Option<Value<'_>> {
    Some(Value::Number(match target {
        AttributeType::Boolean => text.to_ascii_lowercase().parse::<bool>().ok()?.into(),
        AttributeType::Integer => text.parse::<i64>().ok()?.into(),
        AttributeType::Float32 | AttributeType::Float64 => encode_float(text.parse().ok()?),
        _ => return convert_string(text, target),
    }))
}

/// The flags of [`TypeDetails::unfit_types`] for `value`, which has `value_type`.
#[inline]
pub(super) fn find_unfit_types(value: Value<'_>, value_type: AttributeType) -> u8 {
    let select_flag = |is_fit: bool, flag: u8| if is_fit { 0 } else { flag };
    let is_int64 = |number: i128| i64::try_from(number).is_ok();
    match (value, value_type) {
        (Value::Number(number), AttributeType::Integer) => {
            select_flag(is_int64(number), TypeDetails::INT64)
                | select_flag(number >= 0, TypeDetails::UINT64)
        }
        // The division of 64 bits is far cheaper.
        (Value::Number(nanos), AttributeType::Timestamp) => match i64::try_from(nanos) {
            Ok(nanos) => select_flag(nanos % 1000 == 0, TypeDetails::MICROSECONDS),
            Err(_) => {
                let is_micros = nanos % 1000 == 0 && is_int64(nanos / 1000);
                TypeDetails::NANOSECONDS | select_flag(is_micros, TypeDetails::MICROSECONDS)
            }
        },
        (Value::List(list), AttributeType::IntegerList) => {
            let integers = list.iterate_elements().filter_map(|it| it?.parse().ok());
            let find_flags = |it| find_unfit_types(Value::Number(it), AttributeType::Integer);
            integers.map(find_flags).fold(0, BitOr::bitor)
        }
        _ => 0,
    }
}
