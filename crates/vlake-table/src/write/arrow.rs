//! Arrow IPC streams.

use std::fmt::Display;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatch, make_array};
use arrow_buffer::Buffer;
use arrow_cast::{CastOptions, cast_with_options};
use arrow_ipc::reader::BufferStreamReader;
use arrow_schema::{DataType, FieldRef, IntervalUnit, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;
use vlake_core::{Error, Result};

use super::input::ValueSizes;
use super::parquet::count_vector_entries;
use super::result_rows::reject_scanned_batch;
use super::vector_chunk::get_flat_values;
use crate::InputRules;
use crate::errors::create_decoder_error;
use crate::page::ByteReader;
use crate::schema::filter_schema;

const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];

pub(super) struct StreamSize {
    /// Of all batches, decompressed.
    pub decoded_size_bytes: u64,
    /// Of the largest batch that has to be decompressed.
    pub max_decompressed_size_bytes: u64,
}

/// Reads the declared sizes, so that a stream can be refused before it is decompressed.
pub(super) fn measure_stream(content: &[u8]) -> Result<StreamSize> {
    if content.starts_with(b"ARROW1") {
        return Err(Error::corrupt("the body is an Arrow IPC file, and must be an IPC stream"));
    }
    let mut size = StreamSize { decoded_size_bytes: 0, max_decompressed_size_bytes: 0 };
    let mut reader = ByteReader(content);
    let add_context = |error: Error| error.with_context("Arrow IPC stream is malformed");
    while !reader.0.is_empty() {
        reader.0 = reader.0.strip_prefix(&CONTINUATION_MARKER).unwrap_or(reader.0);
        let metadata = reader.read_length_prefixed().map_err(add_context)?;
        if metadata.is_empty() {
            break;
        }
        let message = arrow_ipc::root_as_message(metadata).map_err(convert_error)?;
        let body = reader.read_bytes(message.bodyLength() as usize).map_err(add_context)?;
        let dictionary = message.header_as_dictionary_batch().and_then(|batch| batch.data());
        let Some(batch) = message.header_as_record_batch().or(dictionary) else { continue };
        let measure_buffer = |buffer: &arrow_ipc::Buffer| {
            let content = body.get(buffer.offset() as usize..).unwrap_or_default();
            // A compressed buffer starts with its size, or with -1 if it is stored as it is.
            let prefix = content
                .first_chunk()
                .filter(|_| batch.compression().is_some() && buffer.length() > 0);
            prefix.map_or(0, |&prefix| i64::from_le_bytes(prefix)).max(buffer.length()) as u64
        };
        let buffer_sizes = batch.buffers().into_iter().flatten().map(measure_buffer);
        let size_bytes = buffer_sizes.fold(0, u64::saturating_add);
        // An array of nulls has values but no buffer, and a batch without columns has only rows.
        let value_counts = batch.nodes().into_iter().flatten().map(|node| node.length() as u64);
        let value_count = value_counts.fold(0, u64::saturating_add);
        let size_bytes = size_bytes.max(value_count).max(batch.length() as u64);
        size.decoded_size_bytes = size.decoded_size_bytes.saturating_add(size_bytes);
        if batch.compression().is_some() {
            size.max_decompressed_size_bytes = size.max_decompressed_size_bytes.max(size_bytes);
        }
    }
    if !reader.0.is_empty() {
        return Err(Error::corrupt("the body goes on after the end of the Arrow IPC stream"));
    }
    Ok(size)
}

/// Stops counting repeats above the limit for the decoded size.
pub(super) fn measure_values(rules: &InputRules, content: Bytes) -> Result<ValueSizes> {
    let total_bytes = measure_stream(&content)?.decoded_size_bytes;
    let (schema, batches) = decode_stream(content)?;
    let field_count = schema.flattened_fields().len() as u64;
    let mut sizes = ValueSizes { field_count, ..ValueSizes::default() };
    for batch in batches {
        let batch = batch?;
        reject_scanned_batch(&batch)?;
        for (field, array) in schema.fields().iter().zip(batch.columns()) {
            let (other_entry_count, dimension) = (sizes.max_entry_count, rules.settings.dimension);
            add_value_sizes(array, &mut sizes, rules.options.max_decoded_size_bytes);
            if *field.name() == rules.settings.vector_column {
                sizes.vector_bytes += measure_value(array);
                let is_copied = get_flat_values(array, dimension).is_some();
                let entry_count =
                    if is_copied { 0 } else { count_vector_entries(array.len() * dimension) };
                sizes.max_entry_count = other_entry_count.max(entry_count);
            }
        }
    }
    sizes.other_bytes =
        sizes.other_bytes.saturating_add(total_bytes.saturating_sub(sizes.vector_bytes));
    Ok(sizes)
}

/// Finds the largest value, and adds to `other_bytes` the values that dictionaries and views refer
/// to, of which the data file may hold every repeat.
fn add_value_sizes(array: &dyn Array, sizes: &mut ValueSizes, limit_bytes: u64) {
    sizes.max_entry_count = sizes.max_entry_count.max(array.len() as u64);
    let mut add_views = |views: &[u128]| {
        let lengths = views.iter().map(|&view| view as u32 as usize);
        sizes.other_bytes += lengths.clone().sum::<usize>() as u64;
        lengths.max()
    };
    let max_length = match array.data_type() {
        DataType::Utf8View => add_views(array.as_string_view().views()),
        DataType::BinaryView => add_views(array.as_binary_view().views()),
        DataType::Utf8 => array.as_string::<i32>().offsets().lengths().max(),
        DataType::LargeUtf8 => array.as_string::<i64>().offsets().lengths().max(),
        DataType::Binary => array.as_binary::<i32>().offsets().lengths().max(),
        DataType::LargeBinary => array.as_binary::<i64>().offsets().lengths().max(),
        DataType::FixedSizeBinary(length) => Some(*length as usize).filter(|_| !array.is_empty()),
        DataType::Dictionary(..) if !array.as_any_dictionary().values().is_empty() => {
            let dictionary = array.as_any_dictionary();
            let mut keys = dictionary.normalized_keys();
            keys.sort_unstable();
            for repeats in keys.chunk_by(usize::eq) {
                if sizes.other_bytes > limit_bytes {
                    return;
                }
                let value = dictionary.values().slice(repeats[0], 1);
                let mut value_sizes = ValueSizes { other_bytes: measure_value(&value), ..*sizes };
                add_value_sizes(&value, &mut value_sizes, limit_bytes);
                let repeated_bytes = value_sizes.other_bytes.saturating_mul(repeats.len() as u64);
                *sizes = ValueSizes {
                    other_bytes: sizes.other_bytes.saturating_add(repeated_bytes),
                    ..value_sizes
                };
            }
            None
        }
        _ => {
            for child in array.to_data().child_data() {
                add_value_sizes(&make_array(child.clone()), sizes, limit_bytes);
            }
            None
        }
    };
    sizes.max_value_bytes = sizes.max_value_bytes.max(max_length.unwrap_or(0) as u64);
}

/// The size of an array, without what it refers to.
fn measure_value(value: &dyn Array) -> u64 {
    match value.data_type() {
        DataType::Utf8View | DataType::BinaryView => size_of::<u128>() as u64,
        _ => value
            .to_data()
            .get_slice_memory_size()
            .unwrap_or_else(|_| value.get_array_memory_size()) as u64,
    }
}

/// The batches have types that Parquet can store, and only allowed metadata.
pub(super) fn decode_stream(
    content: Bytes,
) -> Result<(SchemaRef, impl Iterator<Item = Result<RecordBatch>>)> {
    let reader = BufferStreamReader::try_new(Buffer::from(content)).map_err(convert_error)?;
    let add_context = |error: Error, field: &FieldRef| {
        error.with_context(format_args!("column {:?}", field.name()))
    };
    let fields = reader.schema().fields().iter();
    let fields =
        fields.map(|field| convert_field(field).map_err(|error| add_context(error, field)));
    let schema = Schema::new_with_metadata(
        fields.collect::<Result<Vec<_>>>()?,
        reader.schema().metadata().clone(),
    );
    let schema = Arc::new(filter_schema(&schema));
    let convert_array = move |(array, field): (&ArrayRef, &FieldRef)| {
        let options = CastOptions { safe: false, ..Default::default() };
        cast_with_options(array, field.data_type(), &options).map_err(|error| {
            add_context(
                create_decoder_error("a time is outside the range of its Parquet type", error),
                field,
            )
        })
    };
    let batch_schema = schema.clone();
    let batches = reader.map(move |batch| {
        let batch = batch.map_err(convert_error)?;
        if batch.schema_ref() == &batch_schema {
            return Ok(batch);
        }
        let arrays = batch.columns().iter().zip(batch_schema.fields()).map(convert_array);
        RecordBatch::try_new(batch_schema.clone(), arrays.collect::<Result<_>>()?)
            .map_err(convert_error)
    });
    Ok((schema, batches))
}

fn convert_field(field: &FieldRef) -> Result<FieldRef> {
    Ok(Arc::new(field.as_ref().clone().with_data_type(convert_type(field.data_type())?)))
}

/// The library would write the temporal types that Parquet lacks as bare integers, which other
/// programs then read as numbers.
fn convert_type(data_type: &DataType) -> Result<DataType> {
    let refuse_type = |name| {
        Err(Error::invalid_argument(format!(
            "its Arrow type has {name}, which Parquet cannot store: cast it to another type"
        )))
    };
    Ok(match data_type {
        DataType::Timestamp(TimeUnit::Second, zone) => {
            DataType::Timestamp(TimeUnit::Millisecond, zone.clone())
        }
        DataType::Time32(TimeUnit::Second) => DataType::Time32(TimeUnit::Millisecond),
        DataType::Date64 => DataType::Date32,
        DataType::List(element) => DataType::List(convert_field(element)?),
        DataType::LargeList(element) => DataType::LargeList(convert_field(element)?),
        DataType::FixedSizeList(element, size) => {
            DataType::FixedSizeList(convert_field(element)?, *size)
        }
        DataType::Map(entry, is_sorted) => DataType::Map(convert_field(entry)?, *is_sorted),
        DataType::Struct(fields) if fields.is_empty() => {
            return refuse_type("a struct without fields");
        }
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(convert_field).collect::<Result<_>>()?)
        }
        DataType::Dictionary(key, value) => {
            DataType::Dictionary(key.clone(), convert_type(value)?.into())
        }
        DataType::ListView(_) | DataType::LargeListView(_) => return refuse_type("a list view"),
        DataType::RunEndEncoded(..) => return refuse_type("run-end encoding"),
        DataType::Decimal32(_, ..0)
        | DataType::Decimal64(_, ..0)
        | DataType::Decimal128(_, ..0)
        | DataType::Decimal256(_, ..0) => return refuse_type("a decimal with a negative scale"),
        DataType::Union(..) => return refuse_type("a union"),
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            return refuse_type("an interval with nanoseconds");
        }
        _ => data_type.clone(),
    })
}

fn convert_error(error: impl Display) -> Error {
    create_decoder_error(
        "Arrow IPC stream is malformed, or has a type that is not supported",
        error,
    )
}
