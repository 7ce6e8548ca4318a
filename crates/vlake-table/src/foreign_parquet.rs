//! What other crates need to pass a Parquet file that is not validated to the library's Arrow reader.

use std::ops::Range;
use std::sync::Arc;

use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::reader::ChunkReader;
use vlake_core::Result;

use crate::errors::create_decoder_error;
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer, locate_footer};
use crate::page::PageHeader;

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

/// The largest decompressed size among the pages of a column chunk.
pub fn measure_largest_page_bytes(mut chunk: &[u8]) -> Result<usize> {
    let mut size_bytes = 0;
    while !chunk.is_empty() {
        let header = PageHeader::parse(chunk)?;
        size_bytes = size_bytes.max(header.decompressed_size_bytes);
        chunk = chunk.get(header.stored_size_bytes..).unwrap_or_default();
    }
    Ok(size_bytes)
}
