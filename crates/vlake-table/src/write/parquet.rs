//! The encoding of the data files that vlake writes.
//!
//! Ids and vectors are PLAIN and uncompressed, so that any value can be read by its offset.

use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowRowGroupWriterFactory, compute_leaves};
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Compression;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;
use vlake_catalog::TableSettings;
use vlake_core::{Error, Result};

use super::input::ValueSizes;
use super::vector_chunk::{encode_vector_chunk, get_flat_values};
use crate::InputRules;
use crate::errors::create_decoder_error;
use crate::schema::{PANDAS_KEY, create_pandas_entry};

/// The `f32` size of a row group's vectors. One row group is buffered at a time.
const ROW_GROUP_SIZE_BYTES: usize = 16 << 20;
/// The unit in which the other columns of a search result are read.
const OTHER_PAGE_SIZE_BYTES: usize = 64 << 10;
/// Bounds the levels and the footer of a small file.
const MIN_OVERHEAD_BYTES: usize = 16 << 10;

/// The library holds a value in its dictionary, in a page before and after compression, and as the
/// minimum and the maximum of the statistics.
const VALUE_COPY_COUNT: u64 = 5;
/// The two levels and the index that the library computes for each value of an array.
const ENTRY_SIZE_BYTES: u64 = 16;
/// An idle column writer, and the column's metadata.
const FIELD_SIZE_BYTES: u64 = 8 << 10;

fn estimate_file_size_bytes(sizes: ValueSizes) -> usize {
    let size_bytes = (sizes.vector_bytes + sizes.other_bytes) as usize;
    size_bytes + size_bytes / 16
}

/// The memory of [`encode_batches`]: the file, and a column chunk before it is copied there.
pub(super) fn estimate_memory_bytes(sizes: ValueSizes) -> usize {
    let chunk_bytes =
        sizes.other_bytes.max(sizes.vector_bytes.min(2 * ROW_GROUP_SIZE_BYTES as u64));
    let writer_bytes = VALUE_COPY_COUNT * sizes.max_value_bytes
        + ENTRY_SIZE_BYTES * sizes.max_entry_count
        + FIELD_SIZE_BYTES * sizes.field_count;
    estimate_file_size_bytes(sizes) + (chunk_bytes + writer_bytes) as usize
}

/// The entries that the library encodes at once, for vectors that cannot be copied.
pub(super) fn count_vector_entries(value_count: usize) -> u64 {
    value_count.min(ROW_GROUP_SIZE_BYTES / size_of::<f32>()) as u64
}

pub(super) fn create_properties(
    rules: &InputRules,
    schema: &SchemaDescriptor,
) -> WriterPropertiesBuilder {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_data_page_size_limit(OTHER_PAGE_SIZE_BYTES)
        .set_dictionary_page_size_limit(OTHER_PAGE_SIZE_BYTES)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    for path in schema.columns().iter().map(|column| column.path()) {
        if path.parts()[0] == rules.settings.id_column {
            properties = properties
                .set_column_compression(path.clone(), Compression::UNCOMPRESSED)
                .set_column_dictionary_enabled(path.clone(), false)
                .set_column_data_page_size_limit(path.clone(), rules.options.page_size_bytes);
        }
    }
    properties
}

pub(super) fn encode_batches(
    rules: &InputRules,
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    sizes: ValueSizes,
) -> Result<Bytes> {
    let output = Vec::with_capacity(estimate_file_size_bytes(sizes) + MIN_OVERHEAD_BYTES);
    let mut writer = FileWriter::new(rules, schema, output).map_err(convert_error)?;
    let max_row_count = ROW_GROUP_SIZE_BYTES / (rules.settings.dimension * size_of::<f32>() + 8);
    let (mut row_group, mut row_count) = (Vec::new(), 0);
    for batch in batches {
        let mut batch = batch?;
        while batch.num_rows() > 0 {
            let count = batch.num_rows().min(max_row_count - row_count);
            row_group.push(batch.slice(0, count));
            batch = batch.slice(count, batch.num_rows() - count);
            row_count = (row_count + count) % max_row_count;
            if row_count == 0 {
                writer.write_row_group(&std::mem::take(&mut row_group)).map_err(convert_error)?;
            }
        }
    }
    if row_count > 0 {
        writer.write_row_group(&row_group).map_err(convert_error)?;
    }
    Ok(writer.file.into_inner().map_err(convert_error)?.into())
}

struct FileWriter<'a> {
    rules: &'a InputRules,
    file: SerializedFileWriter<Vec<u8>>,
    factory: ArrowRowGroupWriterFactory,
}

impl<'a> FileWriter<'a> {
    fn new(rules: &'a InputRules, schema: SchemaRef, output: Vec<u8>) -> ParquetResult<Self> {
        // It may name a range index, which is then a column.
        let pandas_text = schema.metadata().get(PANDAS_KEY).map(String::as_str);
        let entries = create_pandas_entry(pandas_text).map(|entry| vec![entry]);
        let properties = create_properties(rules, &ArrowSchemaConverter::new().convert(&schema)?);
        let writer = ArrowWriter::try_new(
            output,
            schema,
            Some(properties.set_key_value_metadata(entries).build()),
        )?;
        let (file, factory) = writer.into_serialized_writer()?;
        Ok(Self { rules, file, factory })
    }

    fn write_row_group(&mut self, batches: &[RecordBatch]) -> ParquetResult<()> {
        let TableSettings { vector_column, dimension, .. } = &self.rules.settings;
        let schema = self.file.schema_descr().clone();
        let mut writers =
            self.factory.create_column_writers(self.file.flushed_row_groups().len())?.into_iter();
        let mut row_group = self.file.next_row_group()?;
        for (field_index, field) in batches[0].schema_ref().fields().iter().enumerate() {
            let is_leaf = |&leaf: &usize| schema.get_column_root_idx(leaf) == field_index;
            let leaves: Vec<usize> = (0..schema.num_columns()).filter(is_leaf).collect();
            let mut writers: Vec<_> = writers.by_ref().take(leaves.len()).collect();
            let arrays = batches.iter().map(|batch| batch.column(field_index));
            // Malformed vectors take the general path, and validation then names the bad row.
            if field.name() == vector_column
                && let Some(values) = arrays
                    .clone()
                    .map(|array| get_flat_values(array, *dimension))
                    .collect::<Option<Vec<_>>>()
            {
                let column = schema.column(leaves[0]);
                let (chunk, description) = encode_vector_chunk(column, &values, self.rules)?;
                row_group.append_column(&chunk, description)?;
                continue;
            }
            for array in arrays {
                for (writer, leaf) in writers.iter_mut().zip(compute_leaves(field, array)?) {
                    writer.write(&leaf)?;
                }
            }
            for writer in writers {
                writer.close()?.append_to_row_group(&mut row_group)?;
            }
        }
        row_group.close().map(drop)
    }
}

fn convert_error(error: ParquetError) -> Error {
    create_decoder_error("rows have a type or a value that Parquet cannot store", error)
}
