//! The type that holds the values of all files of a column. See journal/column-types.md.

use arrow_schema::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use serde_json::{Value, json};
use vlake_catalog::{ArrowType, Column, TypeDetails};
use vlake_filter::AttributeType;

use super::{find_named_type, find_unit_index, parse_decimal_type};

const UNIT_KEYS: [&str; 3] = ["timestamp", "time", "duration"];

/// The description of a type that holds all values of `column`, or `None` if its summary tells of none.
pub(crate) fn describe_summary(column: &Column) -> Option<Value> {
    let parse = |text: &str| serde_json::from_str::<Value>(text).ok();
    let description = match &column.arrow_type {
        ArrowType::Described(text) => parse(text)?,
        // One partition that is no integer makes text of all.
        ArrowType::Unknown
            if column.is_text_partition
                && column.convertible_types.contains(AttributeType::String) =>
        {
            json!("string")
        }
        ArrowType::Unknown => {
            let mut descriptions = column.details.as_ref()?.mixed_types.iter().map(|it| parse(it));
            let first = descriptions.next()??;
            descriptions.try_fold(first, |common, it| find_common_description(&common, &it?))?
        }
        ArrowType::Null | ArrowType::Absent => return None,
    };
    fit_description(description, column)
}

/// Replaces `description` by its alternative if a value of `column` does not fit it. Returns `None` if
/// a value does not fit that either.
pub(crate) fn fit_description(mut description: Value, column: &Column) -> Option<Value> {
    let is_unfit = |flag| column.details.as_ref().is_some_and(|it| it.unfit_types & flag != 0);
    let key = ["timestamp", "list"].into_iter().find(|key| description.get(key).is_some());
    let name = match key {
        Some(key) => &mut description[key],
        None => &mut description,
    };
    let (flag, alternative, alternative_flag) = match name.as_str() {
        Some("us") => (TypeDetails::MICROSECONDS, "ns", TypeDetails::NANOSECONDS),
        Some("ns") => (TypeDetails::NANOSECONDS, "us", TypeDetails::MICROSECONDS),
        Some("int64") => (TypeDetails::INT64, "uint64", TypeDetails::UINT64),
        _ => return Some(description),
    };
    match (is_unfit(flag), is_unfit(alternative_flag)) {
        (false, _) => {}
        (true, false) => *name = json!(alternative),
        (true, true) => return None,
    }
    Some(description)
}

/// Whether `description` has a pandas period at any depth. Its storage, an ordinal, means nothing without it.
pub(crate) fn has_period(description: &str) -> bool {
    description.contains(r#""extension":"pandas.period""#)
}

/// A type that holds all values of both types, or `None`. A timestamp may exceed the range of the finer unit,
/// so the caller applies [`fit_description`].
pub(crate) fn find_common_description(left: &Value, right: &Value) -> Option<Value> {
    unify_types(left, right, false)
}

fn unify_types(left: &Value, right: &Value, is_nested: bool) -> Option<Value> {
    if left == right || right == "null" {
        return Some(left.clone());
    }
    if left == "null" {
        return Some(right.clone());
    }
    let get_both = |key| left.get(key).zip(right.get(key));
    if left.get("storage").or(right.get("storage")).is_some() {
        let [left_storage, right_storage] = [left, right].map(|it| it.get("storage").unwrap_or(it));
        let is_period = |it: &&Value| it["extension"] == "pandas.period";
        let is_storage_meaningful = ![left, right].iter().any(is_period);
        return unify_types(left_storage, right_storage, is_nested)
            .filter(|_| is_storage_meaningful);
    }
    if let Some((left, right)) = get_both("list") {
        return Some(json!({"list": unify_types(left, right, true)?}));
    }
    if let Some((left, right)) = get_both("map") {
        let [key, value] = [0, 1].map(|index| unify_types(&left[index], &right[index], true));
        return Some(json!({"map": [key?, value?]}));
    }
    if let Some((left, right)) = get_both("struct") {
        let mut fields = left.as_array()?.clone();
        for field in right.as_array()? {
            match fields.iter_mut().find(|other| other[0] == field[0]) {
                Some(other) => other[1] = unify_types(&other[1], &field[1], true)?,
                None => fields.push(field.clone()),
            }
        }
        return Some(json!({"struct": fields}));
    }
    if let Some((left, right)) = parse_decimal_type(left).zip(parse_decimal_type(right)) {
        let scale = left.1.max(right.1);
        let precision = (left.0 - left.1).max(right.0 - right.1) + scale;
        return (precision <= DECIMAL256_MAX_PRECISION)
            .then(|| json!({"decimal": [precision, scale]}));
    }
    if let Some(key) = UNIT_KEYS.into_iter().find(|key| get_both(key).is_some()) {
        let is_left_finer = find_unit_index(&left[key]) > find_unit_index(&right[key]);
        let mut common = if is_left_finer { left } else { right }.clone();
        // The summary does not tell whether nested timestamps are within the range of nanoseconds.
        let may_overflow =
            is_nested && key == "timestamp" && left[key] != right[key] && common[key] == "ns";
        if may_overflow || left["zone"].is_null() != right["zone"].is_null() {
            return None;
        }
        if left["zone"] != right["zone"] {
            common["zone"] = json!("UTC");
        }
        return Some(common);
    }
    let types = [find_named_type(left)?, find_named_type(right)?];
    let is_short_integer = |it: &DataType| it.is_integer() && it.primitive_width() <= Some(4);
    if types.iter().all(|it| it.is_integer() && *it != DataType::UInt64) {
        Some(json!("int64"))
    } else if types.iter().all(DataType::is_unsigned_integer) {
        Some(json!("uint64"))
    } else {
        types.iter().all(|it| it.is_floating() || is_short_integer(it)).then(|| json!("float64"))
    }
}

/// Applies `map` to each type in `description` that is no list, map or struct. An extension type is one leaf.
pub(crate) fn map_leaves(description: &Value, map: &impl Fn(&Value) -> Value) -> Value {
    if let Some(element) = description.get("list") {
        json!({"list": map_leaves(element, map)})
    } else if let Some(entry) = description.get("map") {
        json!({"map": [map_leaves(&entry[0], map), map_leaves(&entry[1], map)]})
    } else if let Some(fields) = description["struct"].as_array() {
        let fields = fields.iter().map(|field| json!([field[0], map_leaves(&field[1], map)]));
        json!({"struct": Vec::from_iter(fields)})
    } else {
        map(description)
    }
}

/// The widest usual type of the kind of `leaf`, with a unit at least as fine as `min_unit`.
pub(crate) fn widen_leaf(leaf: &Value, min_unit: &str) -> Value {
    let mut widened = leaf.clone();
    if let Some(key) = UNIT_KEYS.into_iter().find(|key| leaf.get(key).is_some()) {
        if find_unit_index(&leaf[key]) < find_unit_index(&json!(min_unit)) {
            widened[key] = json!(min_unit);
        }
    } else if let Some((precision, _)) = parse_decimal_type(leaf) {
        widened["decimal"][0] = json!(precision.max(DECIMAL128_MAX_PRECISION));
    } else if let Some(data_type) = find_named_type(leaf).filter(|it| *it != DataType::UInt64) {
        if data_type.is_integer() {
            widened = json!("int64");
        } else if data_type.is_floating() {
            widened = json!("float64");
        }
    }
    widened
}
