//! Hands the `parquet` crate the pages of a column in a form that it can read.
//!
//! DuckDB computes the deltas of INT32 values in 64 bits, and the crate refuses those that overflow 32.
//! Such pages become PLAIN. It takes a page without values for the end of the column, so those are skipped.

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result as ParquetResult};
use vlake_core::Result;

use crate::page::{ByteReader, MaxLevels, decode_int32_deltas};

pub(super) struct ReadablePages {
    pub pages: Box<dyn PageReader>,
    pub levels: MaxLevels,
    pub is_int32: bool,
}

impl ReadablePages {
    fn convert_page(&self, page: &mut Page) -> Result<()> {
        let entry_count = page.num_values() as usize;
        let (body, encoding, values_offset) = match page {
            Page::DataPage { buf, encoding: encoding @ Encoding::DELTA_BINARY_PACKED, .. } => {
                let mut reader = ByteReader(buf);
                for _ in [self.levels.repetition, self.levels.definition]
                    .iter()
                    .filter(|level| **level > 0)
                {
                    reader.read_length_prefixed()?;
                }
                let offset = buf.len() - reader.0.len();
                (buf, encoding, offset)
            }
            Page::DataPageV2 {
                buf,
                encoding: encoding @ Encoding::DELTA_BINARY_PACKED,
                rep_levels_byte_len,
                def_levels_byte_len,
                ..
            } => (buf, encoding, *rep_levels_byte_len as usize + *def_levels_byte_len as usize),
            _ => return Ok(()),
        };
        let levels = ByteReader(body).read_bytes(values_offset)?;
        let plain = decode_int32_deltas(body.slice(values_offset..), entry_count)?;
        (*body, *encoding) = (Bytes::from([levels, &plain].concat()), Encoding::PLAIN);
        Ok(())
    }
}

impl Iterator for ReadablePages {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for ReadablePages {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        self.peek_next_page()?;
        let Some(mut page) = self.pages.get_next_page()? else { return Ok(None) };
        if self.is_int32 {
            self.convert_page(&mut page).map_err(|error| ParquetError::External(error.into()))?;
        }
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        loop {
            match self.pages.peek_next_page()? {
                Some(PageMetadata { num_levels: Some(0), is_dict: false, .. }) => {
                    self.pages.skip_next_page()?;
                }
                metadata => return Ok(metadata),
            }
        }
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.peek_next_page()?;
        self.pages.skip_next_page()
    }
}
