//! Selects the type of the new values of one updated column. No I/O. See journal/column-types.md.
//!
//! The first type that holds all values exactly is used: the column's own, a wider one of its kind, the requested
//! one, or that of a JSON append.

use arrow_array::{Array, ArrayRef, make_array};
use arrow_schema::extension::{Bool8, ExtensionType, Json, Uuid};
use arrow_schema::{DataType, Field, Schema};
use parquet::arrow::{
    ARROW_SCHEMA_META_KEY, ArrowSchemaConverter, encode_arrow_schema, parquet_to_arrow_schema,
};
use parquet::file::metadata::{FileMetaData, KeyValue};
use serde_json::Value;
use serde_json::value::RawValue;
use vlake_catalog::{ArrowType, Column, Extensions, Snapshot};
use vlake_core::Error;
use vlake_filter::{AttributeType, TypeSet};

use super::column_types::RequestedType;
use super::json::{Cells, build_column};
use crate::InputRules;
use crate::arrow_rows::find_common_type;
use crate::attributes::{convert_json, describe_attribute, summarize_type};
use crate::descriptions::{
    describe_summary, find_common_description, fit_description, has_period, map_leaves,
    parse_field, widen_leaf,
};
use crate::json_arrays::{ArrayBuilder, FloatRule, JsonValues};
use crate::schema::{FileSchema, PARTITION_EXTENSION_NAME};

/// The columns of the file that has the updated rows.
pub(super) struct StoredColumns<'a> {
    metadata: &'a FileMetaData,
    arrow_schema: Option<Schema>,
    schema: FileSchema,
}

impl<'a> StoredColumns<'a> {
    pub fn new(metadata: &'a FileMetaData) -> Self {
        let arrow_schema =
            parquet_to_arrow_schema(metadata.schema_descr(), metadata.key_value_metadata()).ok();
        Self { metadata, arrow_schema, schema: FileSchema::for_committed_file(metadata) }
    }

    /// The field of column `name`, and its summary. Returns `None` if a column that is written with that field
    /// reads as another type, as the library's fields for INT96, `date64` and enums do.
    pub fn find_column(&self, name: &str) -> Option<(Field, ArrowType)> {
        let field = self.arrow_schema.as_ref()?.field_with_name(name).ok()?;
        let field = field.clone().with_nullable(true);
        let (summary, _) =
            summarize_type(self.schema.find_column(name)?, self.metadata.schema_descr());
        let is_partition = field.extension_type_name() == Some(PARTITION_EXTENSION_NAME);
        (!is_partition && summarize_written_field(&field)? == summary).then_some((field, summary))
    }
}

fn summarize_written_field(field: &Field) -> Option<ArrowType> {
    let schema = Schema::new(vec![field.clone()]);
    let descriptor = ArrowSchemaConverter::new().convert(&schema).ok()?;
    let entry = KeyValue::new(ARROW_SCHEMA_META_KEY.to_owned(), encode_arrow_schema(&schema));
    let metadata = FileMetaData::new(1, 0, None, Some(vec![entry]), descriptor.into(), None);
    let schema = FileSchema::for_committed_file(&metadata);
    Some(summarize_type(schema.find_column(field.name())?, metadata.schema_descr()).0)
}

pub(super) struct NewColumn<'a> {
    name: &'a str,
    summary: Option<&'a Column>,
    attribute_type: Option<AttributeType>,
    /// The type that reads give the column. An attribute has one only if its files agree with it.
    description: Option<Value>,
    requested: Option<&'a RequestedType>,
    float_rule: FloatRule,
}

impl<'a> NewColumn<'a> {
    /// `is_widened` tells that another file of the update may give the column a wider type.
    pub fn new(
        head: &'a Snapshot,
        name: &'a str,
        requested: Option<&'a RequestedType>,
        is_widened: bool,
    ) -> Self {
        let summary = head.get_columns().get_column(name);
        let attribute_type = head.find_attribute(name).and_then(|it| it.value_type);
        let agrees_with_attribute = |column: &&Column| {
            attribute_type.is_none_or(|value_type| {
                column.natural_types == TypeSet::from_iter([value_type])
                    && column.arrow_type != ArrowType::Unknown
            })
        };
        let description = summary.filter(agrees_with_attribute).and_then(describe_summary);
        let float_rule = if is_widened { FloatRule::Exact } else { FloatRule::ShortestDigits };
        Self { name, summary, attribute_type, description, requested, float_rule }
    }

    /// The rows of `cells` that the column's type, or else the requested one, does not hold, if it has a
    /// narrow float.
    pub fn find_widening_rows(&self, cells: &Cells<'_>) -> Vec<usize> {
        let own_field = self.description.as_ref().and_then(|it| parse_field(self.name, it));
        let field = own_field.or_else(|| Some(self.requested?.field.clone()));
        let is_narrow =
            |it: &Field| matches!(it.data_type(), DataType::Float16 | DataType::Float32);
        let Some(field) = field.filter(|it| has_leaf(it, &is_narrow)) else { return Vec::new() };
        let is_widened_by = |cells: &Cells<'_>| {
            let values = Vec::from_iter(cells.iter().map(|(_, text)| Some(*text)));
            self.build_values(field.clone(), FloatRule::ShortestDigits, &values).is_none()
        };
        if !is_widened_by(cells) {
            return Vec::new();
        }
        cells.iter().filter(|&&cell| is_widened_by(&[cell])).map(|(row, _)| *row).collect()
    }

    /// `stored` is from [`StoredColumns::find_column`].
    pub fn build_array(
        &self,
        rules: &InputRules,
        stored: Option<(Field, ArrowType)>,
        values: &JsonValues<'_>,
    ) -> (Field, ArrayRef) {
        // A JSON append gives an attribute's strings and empty lists the type of the attribute.
        let is_empty_attribute = self.attribute_type.is_some_and(|it| it.is_list())
            && values.iter().flatten().all(|text| *text == "[]");
        let requested =
            self.requested.filter(|it| it.description != "string" && !is_empty_attribute);
        (self.build_with_column_type(stored, values))
            .or_else(|| self.build_with_requested_type(requested?, values))
            .unwrap_or_else(|| {
                let cells = values.iter().enumerate().filter_map(|(row, it)| Some((row, (*it)?)));
                build_column(rules, self.name, &Vec::from_iter(cells), values.len())
            })
    }

    /// Fails with the row of a value that the attribute does not take, or that would make reads return the
    /// values of the other rows without their type.
    pub fn check_values(&self, cells: &Cells<'_>) -> Result<(), (usize, Error)> {
        let create_error = |(row, text): (usize, &str), problem: String| {
            let requested = self.requested.map(|it| format!(" of type {}", it.description));
            let message = format!(
                "the value {text:.100}{:.300} of column {:?} {problem}",
                requested.unwrap_or_default(),
                self.name
            );
            (row, Error::invalid_argument(message))
        };
        // The validation of the copies checks the values of other types.
        if let Some(value_type) = self.attribute_type
            && self.requested.is_none_or(|it| has_json_form(&it.field))
            && let Some(field) = parse_field("", &describe_attribute(value_type, None))
        {
            let is_convertible = |text: &str| {
                convert_json(text.as_bytes(), value_type, &mut Vec::new()).is_some()
                    || self.build_values(field.clone(), FloatRule::Exact, &[Some(text)]).is_some()
            };
            if let Some(cell) = cells.iter().find(|(_, text)| !is_convertible(text)) {
                let problem =
                    format!("does not convert to {value_type}, the type of that attribute");
                return Err(create_error(*cell, problem));
            }
        }
        // A client that has lost the JSON type of a read sends its text back as a string.
        if self.requested.is_some_and(|it| it.description == "string")
            && self.is_json_column()
            && let Some(cell) = cells.iter().find(|(_, text)| is_encoded_json(text))
        {
            let problem = "is JSON text, which this column of JSON values would store as a string: send \
                           the parsed value, or the text with the type arrow.json (pyarrow.json_())";
            return Err(create_error(*cell, problem.to_owned()));
        }
        let Some(description) = self.description.as_ref().filter(|it| self.must_keep_type(it))
        else {
            return Ok(());
        };
        let is_held = |cells: &Cells<'_>| {
            let values = Vec::from_iter(cells.iter().map(|(_, text)| Some(*text)));
            values.is_empty() || self.build_with_column_type(None, &values).is_some()
        };
        if is_held(cells) {
            return Ok(());
        }
        let cell = cells.iter().find(|cell| !is_held(&[**cell])).unwrap_or(&cells[0]);
        let problem = format!(
            "does not fit its type {:.300}: send values of that type, name a wider type of that kind in \
             column_types, or use another column",
            description.to_string()
        );
        Err(create_error(*cell, problem))
    }

    /// Whether a read may return the column as JSON text: it has Parquet's JSON type, or values of several kinds.
    fn is_json_column(&self) -> bool {
        let is_untyped = |it: &Column| {
            let lacks_type = it.extensions == Extensions::None && find_common_type(it).is_none();
            it.has_values() && (lacks_type || it.natural_types == TypeSet::from_iter([]))
        };
        self.attribute_type.is_none()
            && self.description.is_none()
            && self.summary.is_some_and(is_untyped)
    }

    /// Whether a value of another type would change what a read of the other rows means. Beside such a value, a
    /// timestamp is only a string, and bytes are only hexadecimal text.
    fn must_keep_type(&self, description: &Value) -> bool {
        let is_binary = |it: &RequestedType| has_leaf(&it.field, &|it| it.data_type().is_binary());
        match self.attribute_type {
            Some(_) => has_period(&description.to_string()),
            None => {
                parse_field("", description).is_some_and(|field| !has_json_form(&field))
                    || self.requested.is_some_and(is_binary)
            }
        }
    }

    /// With a type that leaves the column a common type, if it has one.
    fn build_with_column_type(
        &self,
        stored: Option<(Field, ArrowType)>,
        values: &JsonValues<'_>,
    ) -> Option<(Field, ArrayRef)> {
        let has_values = self.summary.is_some_and(Column::has_values);
        let Some(description) = &self.description else {
            // A JSON append stores a column of nulls as strings, which says nothing about its type.
            let is_usable =
                self.attribute_type.is_none() && (has_values || self.requested.is_none());
            let (field, _) = stored.filter(|_| is_usable)?;
            return self.build_values(field, FloatRule::Exact, values);
        };
        let descriptions = self.summary.and_then(Column::list_descriptions).unwrap_or_default();
        let is_counted = |(_, summary): &(Field, ArrowType)| matches!(summary, ArrowType::Described(text) if descriptions.contains(text));
        // The stored field has details that no description has, such as the UUID annotation.
        let own_field = parse_field(self.name, description)?;
        let own_fields =
            stored.filter(is_counted).map(|it| it.0).into_iter().chain([own_field.clone()]);
        // If the files disagree, a read has all digits of a float32.
        let float_rule = match descriptions.len() == 1 {
            true => self.float_rule,
            false => FloatRule::Exact,
        };
        let has_common_type = |other: &Value| {
            let fitted = self.summary.and_then(|it| fit_description(other.clone(), it));
            let common = find_common_description(description, other);
            fitted.as_ref() == Some(other)
                && common.is_some_and(|it| count_extensions(&it) == count_extensions(description))
        };
        let build_wider = |unit| {
            let mut wider = map_leaves(description, &|leaf| widen_leaf(leaf, unit));
            // Microseconds have a wider range than nanoseconds.
            wider.get_mut("timestamp").into_iter().for_each(|it| *it = Value::from(unit));
            let field = parse_field(self.name, &wider).filter(|_| has_common_type(&wider))?;
            self.build_values(field, FloatRule::Exact, values)
        };
        let requested = self.requested.filter(|it| has_common_type(&it.description));
        (own_fields.into_iter().find_map(|field| self.build_values(field, float_rule, values)))
            .or_else(|| self.build_with_requested_type(requested?, values))
            .or_else(|| ["us", "ns"].into_iter().find_map(build_wider))
            .or_else(|| {
                // A column of strings, such as the dates of JSON rows, takes the text of a time or a decimal.
                let is_textual = |it: &RequestedType| {
                    it.field.data_type().is_temporal() || it.field.data_type().is_decimal()
                };
                self.requested.filter(|it| is_textual(it) && description == "string")?;
                Some((own_field.clone(), ArrayBuilder::EXACT.build_array(&own_field, values)?))
            })
    }

    fn build_with_requested_type(
        &self,
        RequestedType { field, .. }: &RequestedType,
        values: &JsonValues<'_>,
    ) -> Option<(Field, ArrayRef)> {
        self.build_values(field.clone(), self.float_rule, values)
    }

    /// Returns `None` unless `field` holds `values`, with the meaning that their requested type gives them.
    fn build_values(
        &self,
        field: Field,
        float_rule: FloatRule,
        values: &JsonValues<'_>,
    ) -> Option<(Field, ArrayRef)> {
        let is_requested = |is_match: fn(&DataType) -> bool| {
            self.requested.is_some_and(|it| has_leaf(&it.field, &|it| is_match(it.data_type())))
        };
        let builder = ArrayBuilder {
            float_rule,
            accepts_nan: is_requested(DataType::is_floating),
            accepts_decimals: is_requested(DataType::is_decimal),
        };
        let array = builder.build_array(&field, values)?;
        (self.requested.is_none_or(|it| is_convertible(&it.field, &field, &array)))
            .then_some((field, array))
    }
}

/// Whether the JSON value `text` is a string that has the JSON of an object, an array or a string.
fn is_encoded_json(text: &str) -> bool {
    serde_json::from_str::<String>(text).is_ok_and(|content| {
        content.starts_with(['{', '[', '"']) && serde_json::from_str::<&RawValue>(&content).is_ok()
    })
}

/// At any depth.
fn count_extensions(description: &Value) -> usize {
    description.to_string().matches(r#""extension":"#).count()
}

/// The elements of a list, the fields of a struct, or the key and the value of a map.
fn list_children(field: &Field) -> Vec<&Field> {
    match field.data_type() {
        DataType::List(it) | DataType::LargeList(it) | DataType::FixedSizeList(it, _) => vec![it],
        DataType::Struct(fields) => fields.iter().map(|field| &**field).collect(),
        DataType::Map(entry, _) => list_children(entry),
        _ => Vec::new(),
    }
}

/// The arrays of the fields of [`list_children`].
fn list_child_arrays(array: &ArrayRef) -> Vec<ArrayRef> {
    let children = Vec::from_iter(array.to_data().child_data().iter().cloned().map(make_array));
    match array.data_type() {
        DataType::Map(..) => list_child_arrays(&children[0]),
        _ => children,
    }
}

/// Tests `field` and its descendants.
fn has_leaf(field: &Field, is_match: &impl Fn(&Field) -> bool) -> bool {
    is_match(field) || list_children(field).into_iter().any(|child| has_leaf(child, is_match))
}

/// Whether JSON has a form of its own for all values of `field`.
fn has_json_form(field: &Field) -> bool {
    !has_leaf(field, &|field| {
        let data_type = field.data_type();
        field.extension_type_name().is_some_and(|name| name != Json::NAME)
            || data_type.is_temporal()
            || data_type.is_decimal()
            || data_type.is_binary()
    })
}

/// The table of conversions: whether the JSON text of a value of `source` means the same value in `target`.
/// `array` has the values as `target`. The type of a field without values, such as the element of empty lists,
/// does not count.
fn is_convertible(source: &Field, target: &Field, array: &ArrayRef) -> bool {
    use DataType::*;
    let is_string = |it: &DataType| matches!(it, Utf8 | LargeUtf8 | Utf8View);
    let (source_type, mut target_type) = (source.data_type(), target.data_type());
    if let Dictionary(_, value_type) = target_type {
        target_type = value_type;
    }
    match (source.extension_type_name(), target.extension_type_name()) {
        _ if *source_type == Null || array.logical_null_count() == array.len() => return true,
        (_, Some(Json::NAME)) => return has_json_form(source),
        (Some(Json::NAME), _) => return has_json_form(target),
        (None, Some(Uuid::NAME)) => return is_string(source_type),
        (None, Some(Bool8::NAME)) if *source_type == Boolean => return true,
        (None, _) => {}
        (source_name, target_name) => {
            let [source_metadata, target_metadata] =
                [source, target].map(|it| it.extension_type_metadata().unwrap_or_default());
            if source_name != target_name || source_metadata != target_metadata {
                return false;
            }
        }
    }
    let (sources, targets) = (list_children(source), list_children(target));
    let arrays = list_child_arrays(array);
    let is_child_convertible =
        |source: &Field, index: usize| is_convertible(source, targets[index], &arrays[index]);
    let is_list = |it: &DataType| matches!(it, List(_) | LargeList(_) | FixedSizeList(..));
    let is_instant = |it: &DataType| matches!(it, Date32 | Timestamp(..));
    match (source_type, target_type) {
        (Struct(_), Struct(fields)) => sources.iter().all(|source| {
            fields.find(source.name()).is_none_or(|(index, _)| is_child_convertible(source, index))
        }),
        (Struct(_), Map(..)) => sources.iter().all(|source| is_child_convertible(source, 1)),
        (Map(..), Map(..)) => (0..2).all(|index| is_child_convertible(sources[index], index)),
        // A list of pairs.
        (List(pair), Map(..)) => list_children(pair)
            .iter()
            .all(|source| (0..2).all(|index| is_child_convertible(source, index))),
        _ if is_list(source_type) => is_list(target_type) && is_child_convertible(sources[0], 0),
        (Boolean, Boolean)
        | (Duration(_), Duration(_))
        | (Time32(_) | Time64(_), Time32(_) | Time64(_)) => true,
        _ if is_instant(source_type) => is_instant(target_type),
        _ if source_type.is_numeric() => target_type.is_numeric(),
        _ if source_type.is_binary() => target_type.is_binary(),
        // JSON has no other form for these.
        _ if is_string(source_type) => {
            is_string(target_type) || target_type.is_temporal() || target_type.is_decimal()
        }
        _ => false,
    }
}
