//! Encodes the pages of a scan as one Arrow IPC stream.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch, StringArray,
};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::extension::{ExtensionType, Json};
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaRef, TimeUnit};
use vlake_api::{Row, ScanResponse};
use vlake_catalog::{Column, Snapshot};
use vlake_core::{Error, IdType, Result, RowId};
use vlake_filter::{AttributeType, ScatteredRows};

use crate::attributes::AttributeWriter;
use crate::descriptions::{describe_summary, measure_null_bytes, parse_field};
use crate::json_arrays::{ArrayBuilder, JsonValues, parse_members};

/// Room for the metadata and the padding of a usual batch, so that its large buffers are copied only once.
const METADATA_SIZE_BYTES: usize = 64 << 10;

/// The `column_types` of the first page, which follow from the snapshot, decide the schema. The steps are CPU work.
pub struct ArrowRowEncoder {
    id_type: IdType,
    /// `None` without vectors.
    dimension: Option<usize>,
    columns: Vec<EncodedColumn>,
    includes_cursor: bool,
    stream: Option<(SchemaRef, StreamWriter<Vec<u8>>)>,
}

struct EncodedColumn {
    /// In a row's `columns`.
    index: usize,
    name: String,
    /// See [`find_common_type`].
    common_type: Option<DataType>,
    /// For an attribute or the id.
    writer: Option<AttributeWriter>,
}

impl ArrowRowEncoder {
    /// `columns` are the distinct names of each row's values. With `includes_cursor`, the schema's metadata
    /// has the `next_cursor` of the first page.
    pub fn new(
        snapshot: &Snapshot,
        columns: &[String],
        includes_vectors: bool,
        includes_cursor: bool,
    ) -> Self {
        let settings = snapshot.get_settings();
        let describe_column = |(index, name): (usize, &String)| {
            let column = snapshot.get_columns().get_column(name);
            let common_type = column.and_then(find_common_type);
            let mut writer =
                snapshot.find_attribute(name).map(|it| AttributeWriter::new(it, column));
            writer.iter_mut().for_each(|writer| writer.keeps_nan = true);
            (name != "id" || *name != settings.id_column).then(|| EncodedColumn {
                index,
                name: name.clone(),
                common_type,
                writer,
            })
        };
        Self {
            id_type: settings.id_type,
            dimension: includes_vectors.then_some(settings.dimension),
            columns: columns.iter().enumerate().filter_map(describe_column).collect(),
            includes_cursor,
            stream: None,
        }
    }

    /// The memory that a row with null in all `columns` takes until it is sent. Its JSON does not tell that,
    /// because a null takes the space of a whole fixed-size list.
    pub fn estimate_null_row_bytes(snapshot: &Snapshot, columns: &[String]) -> usize {
        let measure_column = |name: &String| {
            let description = describe_summary(snapshot.get_columns().get_column(name)?)?;
            Some(measure_null_bytes(parse_field(name, &description)?.data_type()))
        };
        let array_bytes = columns.iter().filter_map(measure_column).fold(0, usize::saturating_add);
        // A cast and the stream each copy the array.
        3 * array_bytes.min(u32::MAX as usize)
    }

    /// Returns the next bytes of the stream, which ends if `is_last`. `attributes` replace the `columns` of the rows.
    pub fn encode_page(
        &mut self,
        page: &ScanResponse,
        attributes: Option<&ScatteredRows>,
        is_last: bool,
    ) -> Result<Vec<u8>> {
        let (mut fields, mut arrays) = self.build_fixed_columns(&page.rows);
        let texts = page.rows.iter().flat_map(|row| &row.columns).map(|it| it.get_text());
        let members = Vec::from_iter(texts.map(|text| parse_members(text).unwrap_or_default()));
        let descriptions = page.column_types.as_ref().and_then(|it| it.parse().ok());
        for EncodedColumn { index, name, common_type, writer } in &self.columns {
            let attribute = attributes.zip(writer.as_ref());
            let values = Vec::from_iter(members.iter().map(|row| row.get(*index)?.1));
            let page_field = match descriptions.as_ref().and_then(|it| it.get(name)) {
                Some(description) => parse_field("", description),
                None => common_type.clone().map(|data_type| Field::new("", data_type, true)),
            };
            let candidates = match &self.stream {
                Some((schema, _)) => {
                    let field = schema.field(fields.len());
                    let is_compatible = values.iter().all(Option::is_none)
                        && attribute
                            .iter()
                            .flat_map(|(rows, writer)| rows.iterate_values(writer.attribute.id))
                            .all(|it| it == vlake_filter::Value::Null)
                        || has_compatible_extension(field, page_field.as_ref());
                    Vec::from_iter(is_compatible.then(|| field.clone()))
                }
                None => list_candidate_fields(page_field),
            };
            let (field, array) = match attribute {
                Some((rows, writer)) => build_attribute_column(name, candidates, writer, rows)?,
                None => build_column(name, candidates, &values)?,
            };
            let mut name = name.clone();
            while fields.iter().any(|field| *field.name() == name) {
                name = format!("columns.{name}");
            }
            fields.push(field.with_name(name));
            arrays.push(array);
        }
        self.write_batch(page, fields, arrays, is_last)
            .map_err(|error| Error::internal("cannot encode the rows as Arrow").with_source(error))
    }

    fn build_fixed_columns(&self, rows: &[Row]) -> (Vec<Field>, Vec<ArrayRef>) {
        let ids: ArrayRef = match self.id_type {
            IdType::Int64 => Arc::new(Int64Array::from_iter(rows.iter().map(|row| match row.id {
                RowId::Int64(id) => Some(id),
                RowId::String(_) => None,
            }))),
            IdType::String => {
                Arc::new(StringArray::from_iter(rows.iter().map(|row| match &row.id {
                    RowId::Int64(_) => None,
                    RowId::String(id) => Some(id),
                })))
            }
        };
        let mut columns: Vec<(_, ArrayRef)> = vec![
            ("id", ids),
            ("file", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row.file)))),
            ("row", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.row.into())))),
        ];
        if let Some(dimension) = self.dimension {
            let vectors = Vec::from_iter(
                rows.iter().filter_map(|row| Some(&row.vector.as_ref()?.values[..])),
            );
            let values = Arc::new(Float32Array::from(vectors.concat()));
            let element = Field::new_list_field(DataType::Float32, true).into();
            let vectors = FixedSizeListArray::new(element, dimension as i32, values, None);
            columns.push(("vector", Arc::new(vectors)));
        }
        let describe =
            |(name, it): (_, ArrayRef)| (Field::new(name, it.data_type().clone(), true), it);
        columns.into_iter().map(describe).unzip()
    }

    fn write_batch(
        &mut self,
        page: &ScanResponse,
        fields: Vec<Field>,
        arrays: Vec<ArrayRef>,
        is_last: bool,
    ) -> Result<Vec<u8>, ArrowError> {
        let (schema, writer) = match &mut self.stream {
            Some(stream) => stream,
            stream => {
                let mut metadata = HashMap::from([("snapshot".into(), page.snapshot.to_string())]);
                let cursor = page.next_cursor.clone().filter(|_| self.includes_cursor);
                metadata.extend(cursor.map(|cursor| ("next_cursor".to_owned(), cursor)));
                let schema = Arc::new(Schema::new_with_metadata(fields, metadata));
                stream.insert((schema.clone(), StreamWriter::try_new(Vec::new(), &schema)?))
            }
        };
        if !page.rows.is_empty() {
            let batch = RecordBatch::try_new(schema.clone(), arrays)?;
            writer.get_mut().reserve(batch.get_array_memory_size() + METADATA_SIZE_BYTES);
            writer.write(&batch)?;
        }
        if is_last {
            writer.finish()?;
        }
        Ok(std::mem::take(writer.get_mut()))
    }
}

fn build_column(
    name: &str,
    candidates: Vec<Field>,
    values: &JsonValues<'_>,
) -> Result<(Field, ArrayRef)> {
    let build =
        |field| ArrayBuilder::STORED.build_array(&field, values).map(|array| (field, array));
    candidates.into_iter().find_map(build).ok_or_else(|| {
        Error::invalid_argument(format!(
            "a value of column {name:?} does not fit the Arrow type of the scan's first page: scan it \
             as JSON"
        ))
    })
}

/// Gives the array that [`build_column`] does. Only the rarer types take the detour through JSON.
fn build_attribute_column(
    name: &str,
    mut candidates: Vec<Field>,
    writer: &AttributeWriter,
    rows: &ScatteredRows,
) -> Result<(Field, ArrayRef)> {
    let plain_field = candidates.first().filter(|field| field.extension_type_name().is_none());
    if let Some(array) = plain_field.and_then(|it| writer.build_array(it.data_type(), rows)) {
        return Ok((candidates.swap_remove(0), array));
    }
    let (mut text, mut ranges) = (Vec::new(), Vec::with_capacity(rows.get_row_count()));
    for value in rows.iterate_values(writer.attribute.id) {
        let start = text.len();
        writer.write_value(value, &mut text)?;
        ranges.push(start..text.len());
    }
    let text = String::from_utf8_lossy(&text);
    let texts = ranges.into_iter().map(|range| Some(&text[range]).filter(|it| *it != "null"));
    build_column(name, candidates, &Vec::from_iter(texts))
}

/// A type that holds all values of a column whose files may disagree, as those of JSON appends do.
fn find_common_type(column: &Column) -> Option<DataType> {
    use AttributeType::{Float32, Float64, Integer, StringList};
    let declared_types = Vec::from_iter(column.natural_types.iterate_widest_first());
    let is_convertible = |value_type| column.convertible_types.contains(value_type);
    match declared_types[..] {
        _ if !column.has_values() => None,
        // A JSON column declares no type.
        [] | [StringList] if is_convertible(StringList) => {
            Some(DataType::new_list(DataType::Utf8, true))
        }
        // An unsigned integer above the range of int64 does not convert to a float.
        _ if !is_convertible(Float64) => None,
        [Integer] if is_convertible(Integer) => Some(DataType::Int64),
        _ if declared_types.iter().all(|it| [Float32, Float64, Integer].contains(it)) => {
            Some(DataType::Float64)
        }
        _ => None,
    }
}

/// The storage values of an extension type, such as the ordinals of periods, mean nothing under other parameters.
fn has_compatible_extension(stream_field: &Field, page_field: Option<&Field>) -> bool {
    stream_field.extension_type_name().is_none_or(|name| name == Json::NAME)
        || page_field.is_some_and(|field| field.metadata() == stream_field.metadata())
}

/// The page's type, and JSON text. The summary of files of format version 4 or earlier does not tell
/// whether timestamps need nanoseconds, so that unit is between them.
fn list_candidate_fields(page_field: Option<Field>) -> Vec<Field> {
    let mut fields = Vec::from_iter(page_field);
    if let Some(DataType::Timestamp(_, zone)) = fields.first().map(Field::data_type) {
        fields.push(Field::new("", DataType::Timestamp(TimeUnit::Nanosecond, zone.clone()), true));
    }
    fields.push(Field::new("", DataType::Utf8, true).with_extension_type(Json::default()));
    fields
}
