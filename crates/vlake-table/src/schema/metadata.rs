//! The allowlist for the key-value metadata of the data files that vlake writes.
//!
//! Other keys may hold the values of rows: Polars lists those of an enum. A purge could not tell them
//! from any other text. See journal/parquet-metadata.md.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_schema::extension::{EXTENSION_TYPE_METADATA_KEY, EXTENSION_TYPE_NAME_KEY};
use arrow_schema::{DataType, FieldRef, Fields, Schema};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::{
    ARROW_SCHEMA_META_KEY, PARQUET_FIELD_ID_META_KEY, encode_arrow_schema, parquet_to_arrow_schema,
};
use parquet::basic::Encoding;
use parquet::file::metadata::{FileMetaData, KeyValue, ParquetMetaData};
use serde_json::{Map, Value};

use super::hints::{PANDAS_KEY, find_value, parse_arrow_schema, visit_arrow_schema};

const FIELD_KEYS: [&str; 3] =
    [EXTENSION_TYPE_NAME_KEY, EXTENSION_TYPE_METADATA_KEY, PARQUET_FIELD_ID_META_KEY];
/// pandas needs the names and types in `columns` to restore an index.
const PANDAS_KEYS: [&str; 5] =
    ["index_columns", "column_indexes", "columns", "creator", "pandas_version"];
/// These writers put only the values that occur into a dictionary page. DuckDB 1.1 puts all values of an
/// enum there.
const EXACT_DICTIONARY_WRITERS: [&str; 2] = ["parquet-rs", "parquet-mr"];

/// Whether the file has metadata outside the allowlist.
pub(crate) fn has_foreign_metadata(metadata: &FileMetaData) -> bool {
    let is_allowed = |key: &str, value: Option<&str>| {
        key == PANDAS_KEY && value.is_some_and(|it| filter_pandas_text(it).as_deref() == Some(it))
    };
    let is_schema_allowed = |schema: arrow_ipc::Schema<'_>| {
        let fields = flatten_fields(schema);
        let mut field_entries = fields.iter().flat_map(|it| it.custom_metadata()).flatten();
        let mut entries = schema.custom_metadata().into_iter().flatten();
        field_entries.all(|entry| FIELD_KEYS.contains(&entry.key().unwrap_or_default()))
            && entries.all(|entry| is_allowed(entry.key().unwrap_or_default(), entry.value()))
    };
    let entries = metadata.key_value_metadata().into_iter().flatten();
    let (schemas, others): (Vec<_>, Vec<_>) =
        entries.partition(|entry| entry.key == ARROW_SCHEMA_META_KEY);
    schemas.len() > 1
        || !others.iter().all(|entry| is_allowed(&entry.key, entry.value.as_deref()))
        || !visit_arrow_schema(metadata, is_schema_allowed).is_ok_and(|it| it.unwrap_or(true))
}

/// Other writers store all values of a categorical type in its page, also those of other files' rows.
/// Only an Arrow schema tells that a dictionary page is not of such a type.
pub(crate) fn has_foreign_dictionary(metadata: &ParquetMetaData) -> bool {
    let has_dictionary_type = |schema: arrow_ipc::Schema<'_>| {
        flatten_fields(schema).iter().any(|field| field.dictionary().is_some())
    };
    let has_dictionary_page = || {
        let chunks = metadata.row_groups().iter().flat_map(|row_group| row_group.columns());
        let mut encodings = chunks.flat_map(|chunk| chunk.encodings());
        encodings.any(|it| matches!(it, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY))
    };
    let writer = metadata.file_metadata().created_by().unwrap_or_default();
    !EXACT_DICTIONARY_WRITERS.iter().any(|name| writer.starts_with(name))
        && (visit_arrow_schema(metadata.file_metadata(), has_dictionary_type).ok().flatten())
            .unwrap_or_else(has_dictionary_page)
}

/// The allowed entries of a whole file.
pub(crate) fn filter_metadata(metadata: &FileMetaData) -> Vec<KeyValue> {
    let pandas_entry = create_pandas_entry(find_value(metadata, PANDAS_KEY));
    pandas_entry.into_iter().chain(edit_arrow_schema(metadata, filter_schema)).collect()
}

/// The allowed entries of a piece of a file, with `added_fields` after the file's columns. The pandas
/// metadata describes the whole file, so a piece does not get it.
pub(crate) fn create_piece_metadata(
    metadata: &FileMetaData,
    added_fields: &Fields,
) -> Vec<KeyValue> {
    let extend_schema = |schema: &Schema| {
        let fields = schema.fields.iter().chain(added_fields);
        Schema::new(fields.map(filter_field).collect::<Fields>())
    };
    Vec::from_iter(edit_arrow_schema(metadata, extend_schema))
}

/// As [`create_piece_metadata`], but each of `new_fields` replaces the column with its name, if there is one.
/// The file has no [wide integers](has_wide_integers).
pub(crate) fn create_update_metadata(
    metadata: &FileMetaData,
    new_fields: &[arrow_schema::Field],
) -> Vec<KeyValue> {
    let update_schema = |schema: &Schema| {
        let mut fields = schema.fields.to_vec();
        for field in new_fields {
            match schema.fields.find(field.name()) {
                Some((index, _)) => fields[index] = field.clone().into(),
                None => fields.push(field.clone().into()),
            }
        }
        Schema::new(fields.iter().map(filter_field).collect::<Fields>())
    };
    // Only an Arrow schema tells a duration, a time zone or an extension type.
    let create_entry = || {
        let derived = parquet_to_arrow_schema(metadata.schema_descr(), None);
        let schema = update_schema(&derived.unwrap_or_else(|_| Schema::empty()));
        KeyValue::new(ARROW_SCHEMA_META_KEY.to_owned(), encode_arrow_schema(&schema))
    };
    let entry = edit_arrow_schema(metadata, update_schema);
    Vec::from_iter(entry.or_else(|| (!new_fields.is_empty()).then(create_entry)))
}

/// Whether the file's Arrow schema has the 128-bit integers of Polars.
pub(crate) fn has_wide_integers(metadata: &FileMetaData) -> bool {
    let has_wide_field = |schema: arrow_ipc::Schema<'_>| {
        flatten_fields(schema).iter().filter_map(|it| it.type_as_int()).any(|it| it.bitWidth() > 64)
    };
    visit_arrow_schema(metadata, has_wide_field).is_ok_and(|it| it == Some(true))
}

pub(crate) fn filter_schema(schema: &Schema) -> Schema {
    let pandas_text = schema.metadata().get(PANDAS_KEY).and_then(|it| filter_pandas_text(it));
    let metadata: HashMap<_, _> =
        pandas_text.map(|it| (PANDAS_KEY.into(), it)).into_iter().collect();
    Schema::new_with_metadata(schema.fields.iter().map(filter_field).collect::<Fields>(), metadata)
}

pub(crate) fn create_pandas_entry(text: Option<&str>) -> Option<KeyValue> {
    Some(KeyValue::new(PANDAS_KEY.to_owned(), filter_pandas_text(text?)?))
}

/// Returns `text` itself if it has only allowed keys, and `None` if it is not a JSON object.
fn filter_pandas_text(text: &str) -> Option<String> {
    let mut object: Map<String, Value> = serde_json::from_str(text).ok()?;
    let key_count = object.len();
    object.retain(|key, _| PANDAS_KEYS.contains(&&**key));
    Some(if object.len() == key_count { text.into() } else { Value::Object(object).to_string() })
}

fn filter_field(field: &FieldRef) -> FieldRef {
    let entries = field.metadata().iter().filter(|(key, _)| FIELD_KEYS.contains(&key.as_str()));
    let metadata: HashMap<_, _> = entries.map(|(key, it)| (key.clone(), it.clone())).collect();
    let data_type = filter_type(field.data_type());
    Arc::new(field.as_ref().clone().with_metadata(metadata).with_data_type(data_type))
}

fn filter_type(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        List(element) => List(filter_field(element)),
        LargeList(element) => LargeList(filter_field(element)),
        ListView(element) => ListView(filter_field(element)),
        LargeListView(element) => LargeListView(filter_field(element)),
        FixedSizeList(element, size) => FixedSizeList(filter_field(element), *size),
        Map(entry, is_sorted) => Map(filter_field(entry), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(filter_field).collect()),
        Dictionary(key, value) => Dictionary(key.clone(), filter_type(value).into()),
        // The library stores the type of the values in place of this one.
        RunEndEncoded(_, values) => filter_type(values.data_type()),
        _ => data_type.clone(),
    }
}

/// Returns `None` if the file has no Arrow schema that the library can read. `edit` must keep the types
/// of the fields, and may add fields after them.
fn edit_arrow_schema(
    metadata: &FileMetaData,
    edit: impl FnOnce(&Schema) -> Schema,
) -> Option<KeyValue> {
    // The library lacks the 128-bit integers of Polars, so they pass through it as 64-bit ones.
    let mut message = BASE64_STANDARD.decode(find_value(metadata, ARROW_SCHEMA_META_KEY)?).ok()?;
    let mut bit_widths = Vec::new();
    for offset in locate_bit_widths(&message)? {
        bit_widths.push(message[offset]);
        message[offset] = message[offset].min(64);
    }
    let schema = arrow_ipc::convert::try_fb_to_schema(parse_arrow_schema(&message)?).ok()?;
    let mut message = BASE64_STANDARD.decode(encode_arrow_schema(&edit(&schema))).ok()?;
    if bit_widths.iter().any(|bit_width| *bit_width > 64) {
        for (offset, bit_width) in locate_bit_widths(&message)?.into_iter().zip(bit_widths) {
            message[offset] = bit_width;
        }
    }
    Some(KeyValue::new(ARROW_SCHEMA_META_KEY.to_owned(), BASE64_STANDARD.encode(message)))
}

/// For each integer field, the offset in `message` of the lowest byte of its bit width.
fn locate_bit_widths(message: &[u8]) -> Option<Vec<usize>> {
    let locate_bit_width = |field: arrow_ipc::Field<'_>| {
        let table = field.type_as_int().filter(|it| it.bitWidth() != 0)?._tab;
        let offset = table.loc() + usize::from(table.vtable().get(arrow_ipc::Int::VT_BITWIDTH));
        Some(message.len() - table.buf().len() + offset)
    };
    let fields = flatten_fields(parse_arrow_schema(message)?);
    Some(fields.into_iter().filter_map(locate_bit_width).collect())
}

/// In preorder.
fn flatten_fields(schema: arrow_ipc::Schema<'_>) -> Vec<arrow_ipc::Field<'_>> {
    let (mut fields, mut stack) =
        (Vec::new(), Vec::from_iter(schema.fields().into_iter().flatten().rev()));
    while let Some(field) = stack.pop() {
        fields.push(field);
        stack.extend(field.children().into_iter().flatten().rev());
    }
    fields
}
