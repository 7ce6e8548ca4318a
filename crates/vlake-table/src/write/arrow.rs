//! Arrow IPC streams.

use arrow_array::cast::AsArray;
use arrow_array::{Array, RecordBatch, make_array};
use arrow_buffer::Buffer;
use arrow_ipc::reader::BufferStreamReader;
use arrow_schema::{ArrowError, DataType, SchemaRef};
use bytes::Bytes;
use vlake_core::{Error, Result};

use crate::page::ByteReader;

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
        let message = arrow_ipc::root_as_message(metadata)
            .map_err(|error| add_context(Error::corrupt(error.to_string())))?;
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

/// Returns the size of the values that dictionaries and views refer to, of which the data file may
/// hold every repeat. Stops counting above `limit_bytes`.
pub(super) fn measure_references(content: Bytes, limit_bytes: u64) -> Result<u64> {
    let (schema, batches) = decode_stream(content)?;
    let mut has_references = false;
    for field in schema.flattened_fields() {
        match field.data_type() {
            DataType::Dictionary(..) | DataType::Utf8View | DataType::BinaryView => {
                has_references = true
            }
            data_type @ (DataType::ListView(_)
            | DataType::LargeListView(_)
            | DataType::RunEndEncoded(..)) => {
                let name = field.name();
                return Err(Error::invalid_argument(format!(
                    "column {name:?} has type {data_type}, which is not supported"
                )));
            }
            _ => {}
        }
    }
    let mut size_bytes = 0;
    for batch in batches.take(if has_references { usize::MAX } else { 0 }) {
        batch?
            .columns()
            .iter()
            .for_each(|array| add_referenced_size(array, &mut size_bytes, limit_bytes));
    }
    Ok(size_bytes)
}

fn add_referenced_size(array: &dyn Array, size_bytes: &mut u64, limit_bytes: u64) {
    let sum_lengths =
        |views: &[u128]| views.iter().map(|&view| u64::from(view as u32)).sum::<u64>();
    match array.data_type() {
        DataType::Utf8View => *size_bytes += sum_lengths(array.as_string_view().views()),
        DataType::BinaryView => *size_bytes += sum_lengths(array.as_binary_view().views()),
        DataType::Dictionary(..) if !array.as_any_dictionary().values().is_empty() => {
            let dictionary = array.as_any_dictionary();
            let mut keys = dictionary.normalized_keys();
            keys.sort_unstable();
            for repeats in keys.chunk_by(usize::eq) {
                if *size_bytes > limit_bytes {
                    return;
                }
                let value = dictionary.values().slice(repeats[0], 1);
                let mut value_size_bytes = measure_value(&value);
                add_referenced_size(&value, &mut value_size_bytes, limit_bytes);
                *size_bytes = size_bytes
                    .saturating_add(value_size_bytes.saturating_mul(repeats.len() as u64));
            }
        }
        _ => {
            for child in array.to_data().child_data() {
                add_referenced_size(&make_array(child.clone()), size_bytes, limit_bytes);
            }
        }
    }
}

/// The size of one dictionary value, without what it refers to.
fn measure_value(value: &dyn Array) -> u64 {
    match value.data_type() {
        DataType::Utf8View | DataType::BinaryView => size_of::<u128>() as u64,
        _ => value
            .to_data()
            .get_slice_memory_size()
            .unwrap_or_else(|_| value.get_array_memory_size()) as u64,
    }
}

pub(super) fn decode_stream(
    content: Bytes,
) -> Result<(SchemaRef, impl Iterator<Item = Result<RecordBatch>>)> {
    let reader = BufferStreamReader::try_new(Buffer::from(content)).map_err(convert_error)?;
    Ok((reader.schema().clone(), reader.map(|batch| batch.map_err(convert_error))))
}

fn convert_error(error: ArrowError) -> Error {
    Error::corrupt("Arrow IPC stream is malformed").with_source(error)
}
