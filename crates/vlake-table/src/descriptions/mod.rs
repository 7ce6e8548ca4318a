//! The descriptions of types in `column_types`, which docs/input-files.md specifies.

mod common;

use std::collections::HashMap;

use arrow_schema::extension::{EXTENSION_TYPE_METADATA_KEY, EXTENSION_TYPE_NAME_KEY};
use arrow_schema::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION};
use arrow_schema::{DataType, Field, Fields, TimeUnit};
use serde_json::Value;

pub(crate) use common::{
    describe_summary, find_common_description, fit_description, has_period, map_leaves, widen_leaf,
};

const NAMED_TYPES: [(&str, DataType); 16] = [
    ("null", DataType::Null),
    ("bool", DataType::Boolean),
    ("int8", DataType::Int8),
    ("int16", DataType::Int16),
    ("int32", DataType::Int32),
    ("int64", DataType::Int64),
    ("uint8", DataType::UInt8),
    ("uint16", DataType::UInt16),
    ("uint32", DataType::UInt32),
    ("uint64", DataType::UInt64),
    ("float16", DataType::Float16),
    ("float32", DataType::Float32),
    ("float64", DataType::Float64),
    ("string", DataType::Utf8),
    ("binary", DataType::Binary),
    ("date32", DataType::Date32),
];

/// From the coarsest to the finest.
const UNITS: [(&str, TimeUnit); 4] = [
    ("s", TimeUnit::Second),
    ("ms", TimeUnit::Millisecond),
    ("us", TimeUnit::Microsecond),
    ("ns", TimeUnit::Nanosecond),
];

/// Returns `None` unless `description` is valid. The JSON parser has bounded its depth.
pub(crate) fn parse_field(name: &str, description: &Value) -> Option<Field> {
    let parse_unit = |unit: &Value| Some(UNITS[find_unit_index(unit)?].1);
    let data_type = if description.is_string() {
        find_named_type(description)?
    } else if let Some(unit) = description.get("timestamp") {
        let zone = description["zone"].as_str().filter(|zone| !zone.is_empty());
        DataType::Timestamp(parse_unit(unit)?, zone.map(Into::into))
    } else if let Some(unit) = description.get("time") {
        match parse_unit(unit)? {
            unit @ (TimeUnit::Second | TimeUnit::Millisecond) => DataType::Time32(unit),
            unit => DataType::Time64(unit),
        }
    } else if let Some(unit) = description.get("duration") {
        DataType::Duration(parse_unit(unit)?)
    } else if let Some((precision, scale)) = parse_decimal_type(description) {
        match precision <= DECIMAL128_MAX_PRECISION {
            true => DataType::Decimal128(precision, scale as i8),
            false => DataType::Decimal256(precision, scale as i8),
        }
    } else if let Some(element) = description.get("list") {
        DataType::List(parse_field("item", element)?.into())
    } else if let Some(fields) = description.get("struct") {
        let fields = fields.as_array()?.iter().map(|it| parse_field(it[0].as_str()?, &it[1]));
        DataType::Struct(fields.collect::<Option<Fields>>()?)
    } else if let Some(entry) = description.get("map") {
        let key = parse_field("key", &entry[0])?.with_nullable(false);
        let value = parse_field("value", &entry[1])?;
        return Some(Field::new_map(name, "entries", key, value, false, true));
    } else {
        return parse_extension_field(name, description);
    };
    Some(Field::new(name, data_type, true))
}

fn find_named_type(description: &Value) -> Option<DataType> {
    NAMED_TYPES.into_iter().find(|(name, _)| description == name).map(|(_, data_type)| data_type)
}

fn find_unit_index(unit: &Value) -> Option<usize> {
    UNITS.iter().position(|(name, _)| unit == name)
}

/// The precision and the scale.
fn parse_decimal_type(description: &Value) -> Option<(u8, u8)> {
    let (precision, scale) = serde::Deserialize::deserialize(description.get("decimal")?).ok()?;
    ((1..=DECIMAL256_MAX_PRECISION).contains(&precision) && scale <= precision)
        .then_some((precision, scale))
}

fn parse_extension_field(name: &str, description: &Value) -> Option<Field> {
    let mut field = parse_field(name, description.get("storage")?)?;
    if let (DataType::List(element), Some(size)) =
        (field.data_type(), description["list_size"].as_i64())
    {
        let size = i32::try_from(size).ok().filter(|size| *size >= 0)?;
        field.set_data_type(DataType::FixedSizeList(element.clone(), size));
    }
    let entries =
        [(EXTENSION_TYPE_NAME_KEY, "extension"), (EXTENSION_TYPE_METADATA_KEY, "metadata")];
    let entries =
        entries.map(|(key, it)| Some((key.to_owned(), description[it].as_str()?.to_owned())));
    Some(field.with_metadata(entries.into_iter().collect::<Option<HashMap<_, _>>>()?))
}

/// An upper bound on the memory that a null takes in an array of `data_type`.
pub(crate) fn measure_null_bytes(data_type: &DataType) -> usize {
    let measure_field = |field: &Field| measure_null_bytes(field.data_type());
    match data_type {
        DataType::FixedSizeList(element, size) => {
            measure_field(element).saturating_mul(*size as usize)
        }
        DataType::FixedSizeBinary(size) => *size as usize,
        DataType::Struct(fields) => {
            fields.iter().map(|field| measure_field(field)).fold(1, usize::saturating_add)
        }
        _ => data_type.primitive_width().unwrap_or(size_of::<i64>()),
    }
}
