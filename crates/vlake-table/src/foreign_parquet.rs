//! What other crates need to pass a Parquet file that is not validated to the library's Arrow reader.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;
use vlake_core::Result;

use crate::errors::create_decoder_error;
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer, locate_footer};
use crate::page::{Codec, Dictionary, MaxLevels, PageHeader, PageKind, PhysicalFormat};

/// The levels and the offset of a value, a null or an empty list.
const ENTRY_SIZE_BYTES: usize = 8;

/// The position of a footer whose size is within the limit.
pub struct ParquetFooter {
    pub range: Range<u64>,
}

impl ParquetFooter {
    /// `suffix` has at least the last 8 bytes of the file.
    pub fn locate(suffix: &[u8], file_size_bytes: u64) -> Result<Self> {
        Ok(Self { range: locate_footer(suffix, file_size_bytes)? })
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        (self.range.end - self.range.start) as usize * FOOTER_EXPANSION_FACTOR
    }

    /// Column types come from the Parquet schema, so they do not depend on the file's writer.
    pub fn decode_metadata(content: &[u8]) -> Result<ArrowReaderMetadata> {
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        ArrowReaderMetadata::try_new(Arc::new(decode_footer(content)?), options)
            .map_err(|error| create_decoder_error("the schema is not supported", error))
    }

    pub fn read_metadata(file: &impl ChunkReader) -> Result<ArrowReaderMetadata> {
        let read_range = |range: Range<u64>| {
            file.get_bytes(range.start, (range.end - range.start) as usize)
                .map_err(|error| create_decoder_error("cannot read the footer", error))
        };
        let suffix = read_range(file.len().saturating_sub(8)..file.len())?;
        Self::decode_metadata(&read_range(Self::locate(&suffix, file.len())?.range)?)
    }
}

/// The memory of the largest page of a column chunk while it is decoded.
pub fn measure_largest_page_bytes(mut chunk: &[u8], column: &ColumnChunkMetaData) -> Result<usize> {
    let (codec, mut size_bytes) = (Codec::from_parquet(column.compression_codec())?, 0);
    while !chunk.is_empty() {
        let header = PageHeader::parse(chunk)?;
        size_bytes = size_bytes.max(header.estimate_memory_bytes(codec));
        chunk = chunk.get(header.stored_size_bytes..).unwrap_or_default();
    }
    Ok(size_bytes)
}

/// The memory of the largest array that the library decodes from a column chunk, in batches of `batch_row_count`
/// rows. No page header tells it, because a dictionary or a run of levels can repeat a value any number of times.
/// The caller has reserved [`measure_largest_page_bytes`].
pub fn measure_largest_batch_bytes(
    mut chunk: Bytes,
    column: &ColumnChunkMetaData,
    batch_row_count: usize,
) -> Result<usize> {
    let descriptor = column.column_descr();
    let (codec, format) = (Codec::from_parquet(column.compression_codec())?, descriptor.into());
    let (repetition, definition) =
        (descriptor.max_rep_level() as u8, descriptor.max_def_level() as u8);
    let PhysicalFormat { size_bytes: fixed_size_bytes, .. } = format;
    let entry_size_bytes = ENTRY_SIZE_BYTES + fixed_size_bytes.unwrap_or(0);
    if repetition == 0 && fixed_size_bytes.is_some() {
        return Ok(batch_row_count * entry_size_bytes);
    }
    let (mut dictionary, mut row_count, mut batch_bytes, mut max_batch_bytes) = (None, 0, 0, 0);
    let mut add_entry = |repetition_level: u8, value_bytes: usize| {
        if repetition_level == 0 {
            if row_count == batch_row_count {
                (row_count, batch_bytes) = (0, 0);
            }
            row_count += 1;
        }
        batch_bytes += entry_size_bytes + value_bytes;
        max_batch_bytes = max_batch_bytes.max(batch_bytes);
    };
    while !chunk.is_empty() {
        let header = PageHeader::parse(&chunk)?;
        let stored = chunk.split_to(header.stored_size_bytes.min(chunk.len()));
        let open_page = || header.open(&stored, codec, MaxLevels { repetition, definition });
        if header.kind == PageKind::Dictionary {
            dictionary = Some(Dictionary::new(&open_page()?, format)?);
        } else if header.has_rows() {
            let page = open_page()?;
            let mut entries = page.decode_levels()?;
            let value_count = if fixed_size_bytes.is_some() { 0 } else { page.count_values()? };
            page.visit_values(format, value_count, dictionary.as_ref(), |value, mut count| {
                while count > 0
                    && let Some((repetition_level, definition_level)) = entries.next()
                {
                    let has_value = usize::from(definition_level == definition);
                    add_entry(repetition_level, has_value * value.len());
                    count -= has_value;
                }
                Ok(())
            })?;
            entries.for_each(|(repetition_level, _)| add_entry(repetition_level, 0));
        }
    }
    Ok(max_batch_bytes)
}
