//! Builds an Arrow array of a given type from the JSON of its values, in the form that responses have.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Decimal128Type;
use arrow_array::{
    ArrayRef, BinaryArray, BooleanArray, Float64Array, Int64Array, ListArray, MapArray,
    StringArray, StructArray, new_null_array,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::extension::{ExtensionType, Json};
use arrow_schema::{DataType, Field, FieldRef, Fields, TimeUnit};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::schema::encode_json_string;

/// The JSON text of each value, or `None` for null.
pub(crate) type JsonValues<'a> = [Option<&'a str>];

pub(crate) fn get_json_text(value: &RawValue) -> Option<&str> {
    Some(value.get()).filter(|text| *text != "null")
}

/// Returns `None` unless the type of `field` holds every value. Only a float may be rounded.
pub(crate) fn build_json_array(field: &Field, values: &JsonValues<'_>) -> Option<ArrayRef> {
    let data_type = field.data_type();
    if values.iter().all(Option::is_none) {
        return Some(new_null_array(data_type, values.len()));
    }
    let parse_string = |text: &str| serde_json::from_str::<String>(text).ok();
    let array: ArrayRef = match data_type {
        _ if field.extension_type_name() == Some(Json::NAME) => {
            Arc::new(StringArray::from(values.to_vec()))
        }
        _ if data_type.is_integer() => {
            let remove_fraction = |text| Some(str::strip_suffix(text, ".0").unwrap_or(text));
            Arc::new(StringArray::from(parse_all(values, remove_fraction)?))
        }
        DataType::Boolean => Arc::new(BooleanArray::from(parse_all(values, |it| it.parse().ok())?)),
        DataType::Float16 => build_floats(values, half::f16::MAX.into())?,
        DataType::Float32 => build_floats(values, f32::MAX.into())?,
        DataType::Float64 => build_floats(values, f64::MAX)?,
        DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => {
            Arc::new(StringArray::from(parse_all(values, parse_string)?))
        }
        DataType::Binary
        | DataType::LargeBinary
        | DataType::BinaryView
        | DataType::FixedSizeBinary(_) => {
            let parse_bytes = |text| decode_hex(&parse_string(text)?);
            Arc::new(BinaryArray::from_iter(parse_all(values, parse_bytes)?))
        }
        DataType::Duration(unit) => build_durations(values, *unit)?,
        _ if data_type.is_temporal() || data_type.is_decimal() => {
            let is_decimal = data_type.is_decimal();
            let parse_text = |it| parse_string(it).or_else(|| is_decimal.then(|| it.to_owned()));
            return parse_exactly(
                Arc::new(StringArray::from(parse_all(values, parse_text)?)),
                data_type,
            );
        }
        DataType::Dictionary(_, value_type) => {
            build_json_array(&Field::new("", (**value_type).clone(), true), values)?
        }
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::FixedSizeList(element, _) => build_lists(element, values)?,
        DataType::Struct(fields) => build_structs(fields, values)?,
        DataType::Map(entry, false) => build_maps(entry, values)?,
        _ => return None,
    };
    cast_array(&array, data_type)
}

fn parse_all<'a, T>(
    values: &JsonValues<'a>,
    parse: impl Fn(&'a str) -> Option<T>,
) -> Option<Vec<Option<T>>> {
    values.iter().map(|value| value.map_or(Some(None), |text| parse(text).map(Some))).collect()
}

pub(crate) fn cast_array(array: &ArrayRef, data_type: &DataType) -> Option<ArrayRef> {
    cast_with_options(array, data_type, &CastOptions { safe: false, ..Default::default() }).ok()
}

/// A cast from text rounds, so its result is compared with that for the finest type.
fn parse_exactly(texts: ArrayRef, data_type: &DataType) -> Option<ArrayRef> {
    let finest_type = match data_type {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Nanosecond, zone.clone()),
        DataType::Date32 | DataType::Date64 => DataType::Timestamp(TimeUnit::Nanosecond, None),
        DataType::Time32(_) | DataType::Time64(_) => DataType::Time64(TimeUnit::Nanosecond),
        _ => DataType::Decimal256(76, 38),
    };
    let array = cast_array(&texts, data_type)?;
    // A value outside the range of the finest type is null in both.
    let widen = |array| arrow_cast::cast(array, &finest_type).ok();
    (widen(&array)? == widen(&texts)?).then(|| array.clone())
}

fn build_floats(values: &JsonValues<'_>, max_magnitude: f64) -> Option<ArrayRef> {
    let parse_float = |text: &str| match text {
        r#""Infinity""# => Some(f64::INFINITY),
        r#""-Infinity""# => Some(f64::NEG_INFINITY),
        // The shortest digits of the largest float32 are slightly above it.
        _ => text.parse::<f64>().ok().filter(|value| value.abs() / max_magnitude < 1.0 + 2e-8),
    };
    Some(Arc::new(Float64Array::from(parse_all(values, parse_float)?)))
}

/// The hyphens are those of a UUID.
fn decode_hex(text: &str) -> Option<Vec<u8>> {
    let digits = text.chars().filter(|it| *it != '-').map(|it| it.to_digit(16));
    let digits = digits.collect::<Option<Vec<_>>>()?;
    let (pairs, []) = digits.as_chunks::<2>() else { return None };
    Some(pairs.iter().map(|[high, low]| (high << 4 | low) as u8).collect())
}

/// A duration is `P0D`, or a number of seconds such as `-PT1.5S`.
fn build_durations(values: &JsonValues<'_>, unit: TimeUnit) -> Option<ArrayRef> {
    let parse_seconds = |text: &str| match text.trim_matches('"') {
        "P0D" => Some("0".to_owned()),
        text => text.strip_suffix('S')?.split_once("PT").map(|(sign, it)| [sign, it].concat()),
    };
    let seconds = Arc::new(StringArray::from(parse_all(values, parse_seconds)?));
    let counts = parse_exactly(seconds, &DataType::Decimal128(38, 3 * unit as i8))?;
    let counts = counts.as_primitive::<Decimal128Type>();
    let counts: Int64Array = counts.try_unary(i64::try_from).ok()?;
    Some(Arc::new(counts))
}

fn find_nulls(values: &JsonValues<'_>) -> Option<NullBuffer> {
    Some(values.iter().map(Option::is_some).collect())
}

fn compute_offsets<T>(lists: &[Option<Vec<T>>]) -> OffsetBuffer<i32> {
    OffsetBuffer::from_lengths(lists.iter().map(|list| list.as_ref().map_or(0, Vec::len)))
}

fn build_lists(element: &FieldRef, values: &JsonValues<'_>) -> Option<ArrayRef> {
    let lists = parse_all(values, |text| serde_json::from_str::<Vec<&RawValue>>(text).ok())?;
    let elements = Vec::from_iter(lists.iter().flatten().flatten().map(|it| get_json_text(it)));
    let (offsets, elements) = (compute_offsets(&lists), build_json_array(element, &elements)?);
    Some(Arc::new(ListArray::try_new(element.clone(), offsets, elements, find_nulls(values)).ok()?))
}

fn build_structs(fields: &Fields, values: &JsonValues<'_>) -> Option<ArrayRef> {
    let parse_object = |text| {
        let object = serde_json::from_str::<BTreeMap<String, &RawValue>>(text).ok()?;
        object.keys().all(|name| fields.find(name).is_some()).then_some(object)
    };
    let objects = parse_all(values, parse_object)?;
    let build_field = |field: &FieldRef| {
        let values = objects.iter().map(|it| get_json_text(it.as_ref()?.get(field.name())?));
        build_json_array(field, &Vec::from_iter(values))
    };
    let arrays = fields.iter().map(build_field).collect::<Option<_>>()?;
    Some(Arc::new(StructArray::try_new(fields.clone(), arrays, find_nulls(values)).ok()?))
}

fn build_maps(entry: &FieldRef, values: &JsonValues<'_>) -> Option<ArrayRef> {
    let DataType::Struct(fields) = entry.data_type() else { return None };
    let maps = parse_all(values, parse_members)?;
    let members = || maps.iter().flatten().flatten();
    // A key whose JSON is not a string has its JSON text as the member's name.
    let quoted_keys = Vec::from_iter(members().map(|(name, _)| encode_json_string(name)));
    let keys = Vec::from_iter(quoted_keys.iter().map(|key| Some(key.as_str())));
    let keys = build_json_array(&fields[0], &keys).or_else(|| {
        build_json_array(&fields[0], &Vec::from_iter(members().map(|(name, _)| Some(&**name))))
    })?;
    let items = build_json_array(&fields[1], &Vec::from_iter(members().map(|(_, it)| *it)))?;
    let entries = StructArray::try_new(fields.clone(), vec![keys, items], None).ok()?;
    let (offsets, nulls) = (compute_offsets(&maps), find_nulls(values));
    Some(Arc::new(MapArray::try_new(entry.clone(), offsets, entries, nulls, false).ok()?))
}

/// The names and the values of a JSON object, in their order.
pub(crate) fn parse_members(text: &str) -> Option<Vec<(String, Option<&str>)>> {
    struct MemberVisitor;

    impl<'de> Visitor<'de> for MemberVisitor {
        type Value = Vec<(String, Option<&'de str>)>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut members = Vec::new();
            while let Some((name, value)) = map.next_entry()? {
                members.push((name, get_json_text(value)));
            }
            Ok(members)
        }
    }
    serde_json::Deserializer::from_str(text).deserialize_map(MemberVisitor).ok()
}
