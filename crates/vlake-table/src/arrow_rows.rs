//! Encodes the pages of a scan as one Arrow IPC stream.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::vec;

use arrow_array::{
    ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch, StringArray,
};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::extension::{ExtensionType, Json};
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaRef, TimeUnit};
use vlake_api::{ColumnValues, Row, ScanResponse};
use vlake_catalog::{Column, Snapshot};
use vlake_core::{Error, IdType, Result, RowId};
use vlake_filter::{AttributeType, ScatteredRows};

use crate::attributes::AttributeWriter;
use crate::descriptions::{describe_summary, measure_null_bytes, parse_field};
use crate::json_arrays::{
    ArrayBuilder, ELEMENT_SIZE_BYTES, JsonValues, count_elements, parse_members,
};

/// Room for the metadata and the padding of a usual batch, so that its large buffers are copied only once.
const METADATA_SIZE_BYTES: usize = 16 << 10;
/// A record batch ends at about this size. It is what a slow client holds, and what is parsed at once.
const BATCH_SIZE_BYTES: usize = 512 << 10;
/// The most that the cached attributes of a row take on average.
const ATTRIBUTE_ROW_SIZE_BYTES: usize = 512;

/// The message of a record batch.
pub struct ArrowBatch {
    /// The indexes of its rows in their page.
    pub rows: Range<usize>,
    pub content: Vec<u8>,
}

/// The `column_types` of the first page, which follow from the snapshot, decide the schema. The steps are CPU work.
pub struct ArrowRowEncoder {
    id_type: IdType,
    /// `None` without vectors.
    dimension: Option<usize>,
    columns: Vec<EncodedColumn>,
    /// The size of the arrays of a row that is null in all columns.
    null_row_bytes: usize,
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
    /// Follows the last batch of a stream.
    pub const END_MARKER: &[u8] = b"\xff\xff\xff\xff\0\0\0\0";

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
            null_row_bytes: measure_null_row(snapshot, columns),
            includes_cursor,
            stream: None,
        }
    }

    /// The memory that a row with null in all `columns` takes until it is sent. Its JSON does not tell that,
    /// because a null takes the space of a whole fixed-size list.
    pub fn estimate_null_row_bytes(snapshot: &Snapshot, columns: &[String]) -> usize {
        // A cast and the stream each copy the array.
        3 * measure_null_row(snapshot, columns) + columns.len() * size_of::<Option<&str>>()
    }

    /// The memory that encoding the lists and structs in the columns of `rows` takes, beyond a copy of their text.
    pub fn estimate_element_bytes(rows: &[Row]) -> usize {
        let texts = rows.iter().filter_map(|row| Some(row.columns.as_ref()?.get_text()));
        let (mut element_count, mut max_row_bytes) = (0, 0);
        for text in texts.filter(|text| text.bytes().skip(1).any(|it| matches!(it, b'[' | b'{'))) {
            let row_element_count = count_elements(text);
            element_count += row_element_count;
            max_row_bytes = max_row_bytes.max(row_element_count * ELEMENT_SIZE_BYTES);
        }
        element_count * size_of::<i64>() + max_row_bytes
    }

    /// Returns the next bytes of the stream: the schema if `page` is the first, and its rows. `attributes` replace
    /// the `columns` of the rows.
    pub fn encode_page(
        &mut self,
        page: &ScanResponse,
        attributes: Option<&ScatteredRows>,
    ) -> Result<(Vec<u8>, Vec<ArrowBatch>)> {
        let ranges = self.split_rows(&page.rows, attributes.is_some());
        let (fields, mut columns) =
            self.build_columns(&page.rows, &ranges, page.column_types.as_ref(), attributes)?;
        let mut prefix = Vec::new();
        if self.stream.is_none() {
            let mut metadata = HashMap::from([("snapshot".into(), page.snapshot.to_string())]);
            let cursor = page.next_cursor.clone().filter(|_| self.includes_cursor);
            metadata.extend(cursor.map(|cursor| ("next_cursor".to_owned(), cursor)));
            let schema = Arc::new(Schema::new_with_metadata(fields, metadata));
            let mut writer = StreamWriter::try_new(Vec::new(), &schema).map_err(convert_error)?;
            prefix = std::mem::take(writer.get_mut());
            self.stream = Some((schema, writer));
        }
        let encode_range = |rows: Range<usize>| {
            let content = self.write_batch(&page.rows[rows.clone()], &mut columns)?;
            Ok(ArrowBatch { rows, content })
        };
        Ok((prefix, ranges.into_iter().map(encode_range).collect::<Result<_>>()?))
    }

    /// Returns the content that [`Self::encode_page`] has returned for the batch with `rows`.
    pub fn encode_batch(
        &mut self,
        rows: &[Row],
        column_types: Option<&ColumnValues>,
        attributes: Option<&ScatteredRows>,
    ) -> Result<Vec<u8>> {
        let range = 0..rows.len();
        let (_, mut columns) = self.build_columns(rows, &[range], column_types, attributes)?;
        self.write_batch(rows, &mut columns)
    }

    fn split_rows(&self, rows: &[Row], has_attributes: bool) -> Vec<Range<usize>> {
        let vector_bytes = self.dimension.unwrap_or(0) * size_of::<f32>();
        let attribute_bytes = if has_attributes { ATTRIBUTE_ROW_SIZE_BYTES } else { 0 };
        let (mut ranges, mut start, mut size_bytes) = (Vec::new(), 0, 0);
        for (index, row) in rows.iter().enumerate() {
            let text = row.columns.as_ref().map_or("", ColumnValues::get_text);
            let id_bytes = match &row.id {
                RowId::Int64(_) => size_of::<i64>(),
                RowId::String(id) => id.len(),
            };
            size_bytes += id_bytes + row.file.len() + vector_bytes;
            size_bytes += self.null_row_bytes + attribute_bytes + text.len();
            if size_bytes >= BATCH_SIZE_BYTES || index + 1 == rows.len() {
                ranges.push(start..index + 1);
                (start, size_bytes) = (index + 1, 0);
            }
        }
        ranges
    }

    /// Returns all fields, and for each requested column its array of each of `ranges`.
    fn build_columns(
        &self,
        rows: &[Row],
        ranges: &[Range<usize>],
        column_types: Option<&ColumnValues>,
        attributes: Option<&ScatteredRows>,
    ) -> Result<(Vec<Field>, Vec<vec::IntoIter<ArrayRef>>)> {
        let (mut fields, mut columns) = (self.build_fixed_columns(&[]).0, Vec::new());
        let parse_values = |text| {
            let members = parse_members(text).unwrap_or_default();
            Vec::from_iter(members.iter().map(|member| member.1))
        };
        let texts = rows.iter().flat_map(|row| &row.columns).map(|it| it.get_text());
        let members = Vec::from_iter(texts.map(parse_values));
        let descriptions = column_types.and_then(|it| it.parse().ok());
        for EncodedColumn { index, name, common_type, writer } in &self.columns {
            let attribute = attributes.zip(writer.as_ref());
            let values = Vec::from_iter(members.iter().map(|row| *row.get(*index)?));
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
            let (field, arrays) = match attribute {
                Some((rows, writer)) => {
                    build_attribute_column(name, candidates, writer, rows, ranges)?
                }
                None => build_column(name, candidates, &values, ranges)?,
            };
            let mut name = name.clone();
            while fields.iter().any(|field| *field.name() == name) {
                name = format!("columns.{name}");
            }
            fields.push(field.with_name(name));
            columns.push(arrays.into_iter());
        }
        Ok((fields, columns))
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

    /// Takes the next array of each of `columns`.
    fn write_batch(
        &mut self,
        rows: &[Row],
        columns: &mut [vec::IntoIter<ArrayRef>],
    ) -> Result<Vec<u8>> {
        let (_, mut arrays) = self.build_fixed_columns(rows);
        arrays.extend(columns.iter_mut().filter_map(Iterator::next));
        let (schema, writer) = self.stream.as_mut().expect("the first page has begun the stream");
        let batch = RecordBatch::try_new(schema.clone(), arrays).map_err(convert_error)?;
        let size_bytes = batch.get_array_memory_size().min(2 * BATCH_SIZE_BYTES);
        writer.get_mut().reserve(size_bytes + METADATA_SIZE_BYTES);
        writer.write(&batch).map_err(convert_error)?;
        let mut content = std::mem::take(writer.get_mut());
        content.shrink_to_fit();
        Ok(content)
    }
}

fn convert_error(error: ArrowError) -> Error {
    Error::internal("cannot encode the rows as Arrow").with_source(error)
}

fn measure_null_row(snapshot: &Snapshot, columns: &[String]) -> usize {
    let measure_column = |name: &String| {
        let description = describe_summary(snapshot.get_columns().get_column(name)?)?;
        Some(measure_null_bytes(parse_field(name, &description)?.data_type()))
    };
    columns.iter().filter_map(measure_column).fold(0, usize::saturating_add).min(u32::MAX as usize)
}

/// Returns the first of `candidates` that holds all `values`, with an array for each of `ranges`.
fn build_column(
    name: &str,
    candidates: Vec<Field>,
    values: &JsonValues<'_>,
    ranges: &[Range<usize>],
) -> Result<(Field, Vec<ArrayRef>)> {
    let build = |field| {
        let build_range =
            |range: &Range<usize>| ArrayBuilder::STORED.build_array(&field, &values[range.clone()]);
        ranges.iter().map(build_range).collect::<Option<_>>().map(|arrays| (field, arrays))
    };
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
    batch_ranges: &[Range<usize>],
) -> Result<(Field, Vec<ArrayRef>)> {
    let plain_field = candidates.first().filter(|field| field.extension_type_name().is_none());
    if let Some(array) = plain_field.and_then(|it| writer.build_array(it.data_type(), rows)) {
        let arrays = batch_ranges.iter().map(|range| array.slice(range.start, range.len()));
        return Ok((candidates.swap_remove(0), arrays.collect()));
    }
    let (mut text, mut ranges) = (Vec::new(), Vec::with_capacity(rows.get_row_count()));
    for value in rows.iterate_values(writer.attribute.id) {
        let start = text.len();
        writer.write_value(value, &mut text)?;
        ranges.push(start..text.len());
    }
    let text = String::from_utf8_lossy(&text);
    let texts = ranges.into_iter().map(|range| Some(&text[range]).filter(|it| *it != "null"));
    build_column(name, candidates, &Vec::from_iter(texts), batch_ranges)
}

/// A type that holds all values of a column whose files may disagree, as those of JSON appends do.
pub(crate) fn find_common_type(column: &Column) -> Option<DataType> {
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
