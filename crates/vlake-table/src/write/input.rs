//! The conversion of a request's rows to the bytes of a data file, in steps whose memory is known
//! before they run.

use bytes::Bytes;
use vlake_catalog::{Column, DataFile};
use vlake_core::{Result, RowFormat};

use super::footer_filter::FilteredFile;
use super::json::JsonRows;
use super::{arrow, footer_filter, json, parquet};
use crate::errors::{catch_decoder_panic, convert_input_error};
use crate::inspect::{Inspector, locate_footer};
use crate::{InputRules, TableOptions};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    pub accepted: u64,
    pub skipped: u64,
}

/// Applies the checks of an append, without a store. Also returns the columns, whose types only a
/// table's attributes restrict. CPU work.
pub fn validate_rows(
    rules: &InputRules,
    format: RowFormat,
    content: Bytes,
) -> Result<(RowCounts, Vec<Column>)> {
    let content = convert_rows(rules, format, content)?;
    let validate = || {
        let size_bytes = content.len() as u64;
        let footer = locate_footer(&content, size_bytes)?;
        let footer_content = content.slice(footer.start as usize..footer.end as usize);
        let mut inspector = Inspector::new(rules, footer, &footer_content)?;
        inspector.inspect(content, usize::MAX)?;
        let file = inspector.finish(DataFile { size_bytes, ..DataFile::default() });
        let counts =
            RowCounts { accepted: file.row_count.into(), skipped: file.skipped_row_count.into() };
        Ok((counts, file.new_columns.unwrap_or_default()))
    };
    catch_decoder_panic(validate).map_err(convert_input_error)
}

/// Returns the Parquet file that an append would store, not yet validated. CPU work.
pub fn convert_rows(rules: &InputRules, format: RowFormat, content: Bytes) -> Result<Bytes> {
    let convert = || {
        estimate_memory_bytes(format, &content, &rules.options)?;
        MeasuredRows::new(rules, format, content)?.encode(rules)
    };
    catch_decoder_panic(convert).map_err(convert_input_error)
}

/// The memory of [`MeasuredRows::new`]. Refuses rows that are too large to decode.
pub(super) fn estimate_memory_bytes(
    format: RowFormat,
    content: &[u8],
    options: &TableOptions,
) -> Result<usize> {
    match format {
        RowFormat::Parquet => footer_filter::estimate_memory_bytes(content),
        RowFormat::Json => Ok(json::estimate_memory_bytes(content)),
        RowFormat::ArrowStream => {
            let size = arrow::measure_stream(content)?;
            options.check_decoded_size(size.decoded_size_bytes)?;
            Ok(size.max_decompressed_size_bytes as usize)
        }
    }
}

/// The sizes that decide the memory of encoding rows as Parquet.
#[derive(Clone, Copy, Default)]
pub(super) struct ValueSizes {
    pub vector_bytes: u64,
    /// With every repeat of a value that the input holds once.
    pub other_bytes: u64,
    pub max_value_bytes: u64,
    /// Of the longest array that the library encodes. A list counts with its elements.
    pub max_entry_count: u64,
    pub field_count: u64,
}

pub(super) struct MeasuredRows {
    rows: Rows,
    sizes: ValueSizes,
}

enum Rows {
    Parquet(FilteredFile),
    Arrow(Bytes),
    Json(JsonRows),
}

impl MeasuredRows {
    pub fn new(rules: &InputRules, format: RowFormat, content: Bytes) -> Result<Self> {
        let (sizes, rows) = match format {
            RowFormat::Parquet => {
                (ValueSizes::default(), Rows::Parquet(FilteredFile::new(content)?))
            }
            RowFormat::ArrowStream => {
                (arrow::measure_values(rules, content.clone())?, Rows::Arrow(content))
            }
            RowFormat::Json => {
                let rows = JsonRows::parse(rules, content)?;
                (rows.measure_values(rules), Rows::Json(rows))
            }
        };
        rules.options.check_decoded_size(sizes.vector_bytes.saturating_add(sizes.other_bytes))?;
        Ok(Self { rows, sizes })
    }

    /// The further memory of [`Self::encode`].
    pub fn estimate_memory_bytes(&self) -> usize {
        let input_bytes = match &self.rows {
            Rows::Parquet(file) => file.estimate_memory_bytes(),
            Rows::Arrow(_) => 0,
            Rows::Json(_) => self.sizes.other_bytes as usize,
        };
        input_bytes + parquet::estimate_memory_bytes(self.sizes)
    }

    /// Returns a Parquet file that is not yet validated.
    pub fn encode(self, rules: &InputRules) -> Result<Bytes> {
        match self.rows {
            Rows::Parquet(file) => Ok(file.encode()),
            Rows::Arrow(content) => {
                let (schema, batches) = arrow::decode_stream(content)?;
                parquet::encode_batches(rules, schema, batches, self.sizes)
            }
            Rows::Json(rows) => {
                let batch = rows.build_batch(rules)?;
                parquet::encode_batches(rules, batch.schema(), [Ok(batch)].into_iter(), self.sizes)
            }
        }
    }
}
