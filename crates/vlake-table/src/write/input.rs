//! The conversion of a request's rows to the bytes of a data file.

use bytes::Bytes;
use vlake_catalog::TableSettings;
use vlake_core::{Result, RowFormat};

use super::{arrow, json, parquet};
use crate::TableOptions;
use crate::errors::{catch_decoder_panic, convert_input_error};
use crate::inspect::{Inspector, locate_footer};

/// Applies the checks of an append, without a store, and returns the row count. Messages number
/// the rows from `first_row`. CPU work.
pub fn validate_rows(
    settings: &TableSettings,
    format: RowFormat,
    content: Bytes,
    first_row: u64,
) -> Result<u64> {
    let options = TableOptions::default();
    let validate = || {
        estimate_memory_bytes(format, &content, &options)?;
        estimate_expansion_bytes(format, content.clone(), &options)?;
        let content = convert_rows(format, settings, &options, content, first_row)?;
        let size_bytes = content.len() as u64;
        let footer = locate_footer(&content, size_bytes)?;
        let footer_content = content.slice(footer.start as usize..footer.end as usize);
        let mut inspector = Inspector::new(settings, &options, footer, &footer_content, first_row)?;
        inspector.inspect(content, usize::MAX)?;
        Ok(inspector.finish("".into(), size_bytes).row_count.into())
    };
    catch_decoder_panic(validate).map_err(convert_input_error)
}

/// The memory that [`convert_rows`] takes. Refuses rows that are too large to decode.
pub(super) fn estimate_memory_bytes(
    format: RowFormat,
    content: &[u8],
    options: &TableOptions,
) -> Result<usize> {
    match format {
        RowFormat::Parquet => Ok(0),
        RowFormat::Json => Ok(json::estimate_memory_bytes(content)),
        RowFormat::ArrowStream => {
            let size = arrow::measure_stream(content)?;
            let size_bytes = size.decoded_size_bytes;
            options.check_decoded_size(size_bytes)?;
            Ok((size_bytes + size_bytes / 4 + size.max_decompressed_size_bytes) as usize)
        }
    }
}

/// The further memory for values that the input holds once and the data file many times.
/// Finding it takes the memory of [`estimate_memory_bytes`].
pub(super) fn estimate_expansion_bytes(
    format: RowFormat,
    content: Bytes,
    options: &TableOptions,
) -> Result<usize> {
    let limit_bytes = options.max_decoded_size_bytes;
    let size_bytes = if format == RowFormat::ArrowStream {
        arrow::measure_references(content, limit_bytes)?
    } else {
        0
    };
    options.check_decoded_size(size_bytes)?;
    Ok(size_bytes as usize)
}

/// Returns a Parquet file that is not yet validated.
pub(super) fn convert_rows(
    format: RowFormat,
    settings: &TableSettings,
    options: &TableOptions,
    content: Bytes,
    first_row: u64,
) -> Result<Bytes> {
    match format {
        RowFormat::Parquet => Ok(content),
        RowFormat::ArrowStream => {
            let size_bytes = arrow::measure_stream(&content)?.decoded_size_bytes as usize;
            let (schema, batches) = arrow::decode_stream(content)?;
            parquet::encode_batches(settings, options, schema, batches, size_bytes)
        }
        RowFormat::Json => {
            let batch = json::decode_rows(settings, &content, first_row)?;
            let (schema, size_bytes) = (batch.schema(), batch.get_array_memory_size());
            parquet::encode_batches(settings, options, schema, [Ok(batch)].into_iter(), size_bytes)
        }
    }
}
