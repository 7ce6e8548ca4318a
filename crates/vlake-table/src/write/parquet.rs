//! The encoding of the data files that vlake writes.

use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use bytes::Bytes;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use vlake_catalog::TableSettings;
use vlake_core::{Error, Result};

use crate::TableOptions;

/// The writer buffers one row group.
const ROW_GROUP_SIZE_BYTES: usize = 32 << 20;
/// The unit in which the other columns of a search result are read.
const OTHER_PAGE_SIZE_BYTES: usize = 64 << 10;

/// Ids and vectors are PLAIN and uncompressed, so that any value can be read by its offset.
pub(super) fn encode_batches(
    settings: &TableSettings,
    options: &TableOptions,
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    size_hint_bytes: usize,
) -> Result<Bytes> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_data_page_size_limit(OTHER_PAGE_SIZE_BYTES)
        .set_dictionary_page_size_limit(OTHER_PAGE_SIZE_BYTES)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_max_row_group_bytes(Some(ROW_GROUP_SIZE_BYTES));
    for column in ArrowSchemaConverter::new().convert(&schema).map_err(convert_error)?.columns() {
        let (path, name) = (column.path(), &column.path().parts()[0]);
        if *name == settings.id_column || *name == settings.vector_column {
            properties = properties
                .set_column_compression(path.clone(), Compression::UNCOMPRESSED)
                .set_column_dictionary_enabled(path.clone(), false)
                .set_column_data_page_size_limit(path.clone(), options.page_size_bytes);
        }
        if *name == settings.vector_column {
            properties =
                properties.set_column_statistics_enabled(path.clone(), EnabledStatistics::None);
        }
    }
    let output = Vec::with_capacity(size_hint_bytes);
    let mut writer =
        ArrowWriter::try_new(output, schema, Some(properties.build())).map_err(convert_error)?;
    for batch in batches {
        writer.write(&batch?).map_err(convert_error)?;
    }
    Ok(writer.into_inner().map_err(convert_error)?.into())
}

fn convert_error(error: ParquetError) -> Error {
    Error::invalid_argument("rows cannot be written as Parquet").with_source(error)
}
