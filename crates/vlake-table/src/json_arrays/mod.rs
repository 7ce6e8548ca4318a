//! Builds an Arrow array of a given type from the JSON of its values, in the form that responses have.
//!
//! It is the inverse of `LeafType::write_json`, and never rounds or truncates a value.

mod scalars;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BinaryArray, BooleanArray, Decimal256Array, Float64Array, Int8Array, Int32Array,
    Int64Array, ListArray, MapArray, StringArray, StructArray, UInt64Array, new_null_array,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::extension::{Bool8, ExtensionType, Json, Uuid};
use arrow_schema::{DataType, Field, FieldRef, Fields, TimeUnit};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use vlake_filter::NANOS_PER_DAY;

use crate::descriptions::measure_null_bytes;
use crate::schema::{
    NAN_TEXT, encode_json_string, parse_date, parse_duration, parse_time, parse_timestamp,
};
pub(crate) use scalars::{MAX_EXACT_INTEGER, parse_decimal};
use scalars::{
    decode_hex, decode_uuid, is_integer_literal, parse_float, parse_integer, parse_string,
    unquote_decimal, unquote_float,
};

/// For the nulls of one array of a client's values. A null takes the memory of a whole fixed-size list.
const MAX_NULL_SIZE_BYTES: usize = 16 << 20;

/// Of an element of a list or an object: its parsed forms, its value in an array, and its levels in Parquet.
pub(crate) const ELEMENT_SIZE_BYTES: usize = 80;

/// The JSON text of each value, or `None` for null.
pub(crate) type JsonValues<'a> = [Option<&'a str>];

pub(crate) fn get_json_text(value: &RawValue) -> Option<&str> {
    Some(value.get()).filter(|text| *text != "null")
}

/// An upper bound on the number of elements and members in the JSON value `text`, at any depth.
pub(crate) fn count_elements(text: &str) -> usize {
    if !text.starts_with(['[', '{']) {
        return 0;
    }
    let (mut bytes, mut is_in_string, mut element_count) = (text.bytes(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' => element_count += usize::from(!is_in_string),
            _ => {}
        }
    }
    element_count
}

/// An upper bound on the memory that the elements of the JSON value `text` take while it is stored.
pub(crate) fn estimate_element_bytes(text: &str) -> usize {
    ELEMENT_SIZE_BYTES * count_elements(text)
}

/// Which numbers a float16 or a float32 holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FloatRule {
    /// Those that it equals.
    Exact,
    /// Also those that a response has for it, which has the shortest digits of a float32.
    ShortestDigits,
    /// All, because a read has written the text from stored values of that type.
    Stored,
}

#[derive(Clone, Copy)]
pub(crate) struct ArrayBuilder {
    pub float_rule: FloatRule,
    /// Whether a float may be [`NAN_TEXT`].
    pub accepts_nan: bool,
    /// Whether an integer or a float may be the string of a decimal.
    pub accepts_decimals: bool,
}

impl ArrayBuilder {
    /// For the values of a JSON request.
    pub const EXACT: Self =
        Self { float_rule: FloatRule::Exact, accepts_nan: false, accepts_decimals: false };
    /// For the values of a read.
    pub const STORED: Self =
        Self { float_rule: FloatRule::Stored, accepts_nan: true, accepts_decimals: false };

    /// Returns `None` unless the type of `field` holds every value.
    pub fn build_array(self, field: &Field, values: &JsonValues<'_>) -> Option<ArrayRef> {
        let (data_type, extension) = (field.data_type(), field.extension_type_name());
        let null_count = values.iter().filter(|value| value.is_none()).count();
        if self.float_rule != FloatRule::Stored
            && measure_null_bytes(data_type).saturating_mul(null_count) > MAX_NULL_SIZE_BYTES
        {
            return None;
        }
        if null_count == values.len() {
            return Some(new_null_array(data_type, values.len()));
        }
        let array: ArrayRef = match data_type {
            _ if extension == Some(Json::NAME) => Arc::new(StringArray::from(values.to_vec())),
            DataType::Int8 if extension == Some(Bool8::NAME) => {
                let parse = |it: &str| it.parse::<bool>().ok().map(i8::from).or(parse_integer(it));
                Arc::new(Int8Array::from(parse_all(values, parse)?))
            }
            DataType::UInt64 => {
                Arc::new(UInt64Array::from(parse_all(values, |it| self.parse_integer(it))?))
            }
            _ if data_type.is_integer() => {
                Arc::new(Int64Array::from(parse_all(values, |it| self.parse_integer(it))?))
            }
            _ if data_type.is_floating() => {
                let parse = |text| self.parse_float(text, data_type);
                Arc::new(Float64Array::from(parse_all(values, parse)?))
            }
            DataType::Boolean => {
                Arc::new(BooleanArray::from(parse_all(values, |it| it.parse().ok())?))
            }
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => {
                Arc::new(StringArray::from_iter(parse_all(values, parse_string)?))
            }
            DataType::Binary
            | DataType::LargeBinary
            | DataType::BinaryView
            | DataType::FixedSizeBinary(_) => {
                let decode = if extension == Some(Uuid::NAME) { decode_uuid } else { decode_hex };
                Arc::new(BinaryArray::from_iter(parse_all(values, |it| {
                    decode(&parse_string(it)?)
                })?))
            }
            DataType::Decimal32(precision, scale)
            | DataType::Decimal64(precision, scale)
            | DataType::Decimal128(precision, scale)
            | DataType::Decimal256(precision, scale) => build_decimals(values, *precision, *scale)?,
            _ if data_type.is_temporal() => self.build_times(data_type, values)?,
            DataType::Dictionary(_, value_type) => {
                self.build_array(&Field::new("", (**value_type).clone(), true), values)?
            }
            DataType::List(element)
            | DataType::LargeList(element)
            | DataType::FixedSizeList(element, _) => self.build_lists(element, values)?,
            DataType::Struct(fields) => self.build_structs(fields, values)?,
            DataType::Map(entry, false) => self.build_maps(entry, values)?,
            _ => return None,
        };
        cast_array(&array, data_type)
    }

    fn parse_integer<T: TryFrom<i128>>(self, text: &str) -> Option<T> {
        parse_integer(unquote_decimal(text).filter(|_| self.accepts_decimals).unwrap_or(text))
    }

    /// The result is exact in `data_type`.
    fn parse_float(self, text: &str, data_type: &DataType) -> Option<f64> {
        if self.accepts_nan && text == NAN_TEXT {
            return Some(f64::NAN);
        }
        let text = self.accepts_decimals.then(|| unquote_float(text)).flatten().unwrap_or(text);
        let value = parse_float(text)?;
        if *data_type == DataType::Float64 || value.is_infinite() {
            return Some(value);
        }
        let narrow = text.parse::<f32>().ok()?;
        let is_held = f64::from(narrow) == value
            || match self.float_rule {
                FloatRule::Exact => false,
                FloatRule::ShortestDigits => {
                    let digits = serde_json::to_string(&narrow).ok()?;
                    !is_integer_literal(text) && digits.parse() == Ok(value)
                }
                FloatRule::Stored => true,
            };
        let is_in_type =
            *data_type == DataType::Float32 || half::f16::from_f32(narrow).to_f32() == narrow;
        (is_held && is_in_type).then_some(narrow.into())
    }

    /// Returns the counts of the unit, as integers of the type's width.
    fn build_times(self, data_type: &DataType, values: &JsonValues<'_>) -> Option<ArrayRef> {
        let get_nanos = |unit: &TimeUnit| 1000_i128.pow(TimeUnit::Nanosecond as u32 - *unit as u32);
        let (parse, unit_nanos): (fn(&str) -> Option<i128>, _) = match data_type {
            DataType::Timestamp(unit, _) => (parse_timestamp, get_nanos(unit)),
            DataType::Date32 => (parse_date, NANOS_PER_DAY),
            DataType::Duration(unit) => (parse_duration, get_nanos(unit)),
            // A file may have any integer as a time.
            DataType::Time32(unit) | DataType::Time64(unit) => match self.float_rule {
                FloatRule::Stored => (parse_time, get_nanos(unit)),
                _ => (
                    |it| parse_time(it).filter(|it| (0..=NANOS_PER_DAY).contains(it)),
                    get_nanos(unit),
                ),
            },
            _ => return None,
        };
        let parse_count = |text| {
            let nanos = parse(&parse_string(text)?)?;
            i64::try_from(nanos / unit_nanos).ok().filter(|_| nanos % unit_nanos == 0)
        };
        Some(match data_type.primitive_width() == Some(size_of::<i32>()) {
            true => Arc::new(Int32Array::from(parse_all(values, |it| {
                parse_count(it)?.try_into().ok()
            })?)),
            false => Arc::new(Int64Array::from(parse_all(values, parse_count)?)),
        })
    }

    fn build_lists(self, element: &FieldRef, values: &JsonValues<'_>) -> Option<ArrayRef> {
        let lists = parse_all(values, |text| serde_json::from_str::<Vec<&RawValue>>(text).ok())?;
        let elements = Vec::from_iter(lists.iter().flatten().flatten().map(|it| get_json_text(it)));
        let (offsets, elements) = (compute_offsets(&lists), self.build_array(element, &elements)?);
        Some(Arc::new(
            ListArray::try_new(element.clone(), offsets, elements, find_nulls(values)).ok()?,
        ))
    }

    fn build_structs(self, fields: &Fields, values: &JsonValues<'_>) -> Option<ArrayRef> {
        let parse_object = |text| {
            let members = parse_members(text)?;
            let (member_count, object) = (members.len(), BTreeMap::from_iter(members));
            let has_only_fields = object.keys().all(|name| fields.find(name).is_some());
            (has_only_fields && object.len() == member_count).then_some(object)
        };
        let objects = parse_all(values, parse_object)?;
        let build_field = |field: &FieldRef| {
            let values = objects.iter().map(|it| *it.as_ref()?.get(field.name())?);
            self.build_array(field, &Vec::from_iter(values))
        };
        let arrays = fields.iter().map(build_field).collect::<Option<_>>()?;
        Some(Arc::new(StructArray::try_new(fields.clone(), arrays, find_nulls(values)).ok()?))
    }

    /// A map is an object, or an array of pairs as Arrow libraries convert it.
    fn build_maps(self, entry: &FieldRef, values: &JsonValues<'_>) -> Option<ArrayRef> {
        let DataType::Struct(fields) = entry.data_type() else { return None };
        let parse_entries = |text| match parse_members(text) {
            Some(members) => {
                let quote =
                    |(name, item): (String, _)| (encode_json_string(&name), Some(name), item);
                Some(Vec::from_iter(members.into_iter().map(quote)))
            }
            None => {
                let pairs = serde_json::from_str::<Vec<[&RawValue; 2]>>(text).ok()?.into_iter();
                let convert = |[key, item]: [_; 2]| {
                    Some((get_json_text(key)?.to_owned(), None, get_json_text(item)))
                };
                pairs.map(convert).collect()
            }
        };
        let maps = parse_all(values, parse_entries)?;
        let entries = Vec::from_iter(maps.iter().flatten().flatten());
        let keys = Vec::from_iter(entries.iter().map(|(key, ..)| Some(key.as_str())));
        // A key whose JSON is not a string has its JSON text as the member's name.
        let keys = self.build_array(&fields[0], &keys).or_else(|| {
            let keys = entries.iter().map(|(key, name, _)| {
                let is_json = |text: &&str| serde_json::from_str::<&RawValue>(text).is_ok();
                Some(name.as_deref().filter(is_json).unwrap_or(key))
            });
            self.build_array(&fields[0], &Vec::from_iter(keys))
        })?;
        let items = self.build_array(&fields[1], &Vec::from_iter(entries.iter().map(|it| it.2)))?;
        let entries = StructArray::try_new(fields.clone(), vec![keys, items], None).ok()?;
        let (offsets, nulls) = (compute_offsets(&maps), find_nulls(values));
        Some(Arc::new(MapArray::try_new(entry.clone(), offsets, entries, nulls, false).ok()?))
    }
}

/// A decimal is a string or a number.
fn build_decimals(values: &JsonValues<'_>, precision: u8, scale: i8) -> Option<ArrayRef> {
    let parse = |text| parse_decimal(&parse_string(text).unwrap_or(text.into()), scale.into());
    let array = Decimal256Array::from(parse_all(values, parse)?);
    let array = array.with_precision_and_scale(precision, scale).ok()?;
    array.validate_decimal_precision(precision).ok()?;
    Some(Arc::new(array))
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

fn find_nulls(values: &JsonValues<'_>) -> Option<NullBuffer> {
    Some(values.iter().map(Option::is_some).collect())
}

fn compute_offsets<T>(lists: &[Option<Vec<T>>]) -> OffsetBuffer<i32> {
    OffsetBuffer::from_lengths(lists.iter().map(|list| list.as_ref().map_or(0, Vec::len)))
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
