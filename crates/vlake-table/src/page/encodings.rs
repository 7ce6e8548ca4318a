//! Visits the values of a page of any physical type and encoding, without copying them.

use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Encoding, Repetition, Type as PhysicalType};
use parquet::column::page::{Page as ParquetPage, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{
    AsBytes, BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType,
    Int32Type, Int64Type, Int96Type,
};
use parquet::errors::Result as ParquetResult;
use parquet::schema::types::{ColumnDescriptor, Type};
use vlake_core::{Error, Result};

use super::{ByteReader, Page, ValueType, visit_runs};
use crate::errors::create_decoder_error;

/// The memory of the values that the library decodes at once.
const TRANSCODE_BATCH_SIZE_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) struct PhysicalFormat {
    pub physical_type: PhysicalType,
    /// `None` for byte arrays. A visitor gets a boolean as one byte.
    pub size_bytes: Option<usize>,
}

impl From<&ColumnDescriptor> for PhysicalFormat {
    fn from(column: &ColumnDescriptor) -> Self {
        let size_bytes = match column.physical_type() {
            PhysicalType::BOOLEAN => Some(1),
            PhysicalType::INT32 | PhysicalType::FLOAT => Some(4),
            PhysicalType::INT64 | PhysicalType::DOUBLE => Some(8),
            PhysicalType::INT96 => Some(12),
            PhysicalType::FIXED_LEN_BYTE_ARRAY => Some(column.type_length() as u32 as usize),
            PhysicalType::BYTE_ARRAY => None,
        };
        Self { physical_type: column.physical_type(), size_bytes }
    }
}

impl PhysicalFormat {
    #[inline]
    fn read_plain<'a>(self, reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
        match self.size_bytes {
            Some(size_bytes) => reader.read_bytes(size_bytes),
            None => reader.read_length_prefixed(),
        }
    }
}

/// The values of a dictionary page.
pub(crate) struct Dictionary {
    plain: Bytes,
    format: PhysicalFormat,
    /// The position of each byte array in `plain`. Empty for values of a fixed size.
    offsets: Vec<u32>,
}

impl Dictionary {
    /// `page` is a dictionary page.
    pub fn new(page: &Page, format: PhysicalFormat) -> Result<Self> {
        let (mut reader, mut offsets) = (ByteReader(&page.values), Vec::new());
        if let Some(size_bytes) = format.size_bytes {
            reader.read_bytes(page.entry_count.saturating_mul(size_bytes))?;
        } else {
            offsets.reserve_exact(page.entry_count.min(page.values.len() / 4));
            for _ in 0..page.entry_count {
                offsets.push((page.values.len() - reader.0.len()) as u32);
                reader.read_length_prefixed()?;
            }
        }
        Ok(Self { plain: page.values.slice(..page.values.len() - reader.0.len()), format, offsets })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.plain.len() + size_of_val(self.offsets.as_slice())
    }

    pub(super) fn get_plain(&self) -> &[u8] {
        &self.plain
    }

    #[inline]
    fn get_value(&self, index: usize) -> Result<&[u8]> {
        let offset = match self.format.size_bytes {
            Some(size_bytes) => index.checked_mul(size_bytes),
            None => self.offsets.get(index).map(|&offset| offset as usize),
        };
        let mut reader = ByteReader(
            offset.and_then(|offset| self.plain.get(offset..)).ok_or_else(create_index_error)?,
        );
        self.format.read_plain(&mut reader).map_err(|_| create_index_error())
    }
}

pub(super) fn create_index_error() -> Error {
    Error::corrupt("dictionary index is out of range")
}

impl Page {
    pub fn has_dictionary_indexes(&self) -> bool {
        matches!(self.encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY)
    }

    /// Calls `visit` with each of the page's `value_count` values and its repeat count. A value is
    /// PLAIN, without a length prefix.
    pub fn visit_values(
        &self,
        format: PhysicalFormat,
        value_count: usize,
        dictionary: Option<&Dictionary>,
        mut visit: impl FnMut(&[u8], usize) -> Result<()>,
    ) -> Result<()> {
        if value_count == 0 {
            return Ok(());
        }
        if self.has_dictionary_indexes() {
            let dictionary = dictionary.ok_or_else(|| Error::corrupt("dictionary is missing"))?;
            return self.visit_dictionary_indexes(value_count, |index, count| {
                visit(dictionary.get_value(index as usize)?, count)
            });
        }
        if self.encoding == Encoding::PLAIN && format.physical_type != PhysicalType::BOOLEAN {
            let mut reader = ByteReader(&self.values);
            return (0..value_count).try_for_each(|_| visit(format.read_plain(&mut reader)?, 1));
        }
        self.check_delta_counts(value_count)?;
        if (format.physical_type, self.encoding)
            == (PhysicalType::INT32, Encoding::DELTA_BINARY_PACKED)
        {
            // DuckDB computes the deltas in 64 bits, and the low bits of the sums are the same.
            let format = ValueType::Int64.get_format();
            return self
                .transcode::<Int64Type>(format, value_count, &mut |value| visit(&value[..4], 1));
        }
        let transcode = match format.physical_type {
            PhysicalType::BOOLEAN => Self::transcode::<BoolType>,
            PhysicalType::INT32 => Self::transcode::<Int32Type>,
            PhysicalType::INT64 => Self::transcode::<Int64Type>,
            PhysicalType::INT96 => Self::transcode::<Int96Type>,
            PhysicalType::FLOAT => Self::transcode::<FloatType>,
            PhysicalType::DOUBLE => Self::transcode::<DoubleType>,
            PhysicalType::BYTE_ARRAY => Self::transcode::<ByteArrayType>,
            PhysicalType::FIXED_LEN_BYTE_ARRAY => Self::transcode::<FixedLenByteArrayType>,
        };
        transcode(self, format, value_count, &mut |value| visit(value, 1))
    }

    pub(super) fn visit_dictionary_indexes(
        &self,
        value_count: usize,
        visit: impl FnMut(u32, usize) -> Result<()>,
    ) -> Result<()> {
        let (&bit_width, indexes) = self.values.split_first().unwrap_or((&0, &[]));
        visit_runs(indexes, bit_width.into(), value_count, visit)
    }

    /// The library allocates as many lengths as a DELTA_BINARY_PACKED header declares.
    fn check_delta_counts(&self, value_count: usize) -> Result<()> {
        let section_count = match self.encoding {
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => 0,
        };
        let mut reader = ByteReader(&self.values);
        for _ in 0..section_count {
            let block_value_count = reader.read_varint()? as u32 as usize;
            let miniblock_count = reader.read_varint()? as u32 as usize;
            if reader.read_varint()? != value_count as u64 || miniblock_count == 0 {
                return Err(Error::corrupt("delta header does not match its page"));
            }
            let _first_value = reader.read_varint()?;
            let miniblock_value_count = block_value_count / miniblock_count;
            let mut skipped_count = 1;
            while skipped_count < value_count {
                let _min_delta = reader.read_varint()?;
                for &bit_width in reader.read_bytes(miniblock_count)? {
                    if skipped_count < value_count {
                        reader.read_bytes(miniblock_value_count * usize::from(bit_width) / 8)?;
                        skipped_count += miniblock_value_count;
                    }
                }
            }
        }
        Ok(())
    }

    /// Decodes with the library, as a page of a required column that is not nested.
    fn transcode<T: DataType>(
        &self,
        format: PhysicalFormat,
        value_count: usize,
        visit: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let create_error = |cause: &dyn Display| {
            create_decoder_error(format!("{} values are malformed", self.encoding), cause)
        };
        let field = Type::primitive_type_builder("value", format.physical_type)
            .with_repetition(Repetition::REQUIRED)
            .with_length(format.size_bytes.unwrap_or(0) as i32)
            .build()
            .map_err(|error| create_error(&error))?;
        let descriptor = ColumnDescriptor::new(Arc::new(field), 0, 0, "value".into());
        let page = ParquetPage::DataPage {
            buf: self.values.clone(),
            num_values: value_count as u32,
            encoding: self.encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let mut reader =
            ColumnReaderImpl::<T>::new(descriptor.into(), Box::new(OnePage(Some(page))));
        // Each byte array can repeat a long prefix, so they are decoded one at a time.
        let batch_value_count = format
            .size_bytes
            .map_or(1, |size_bytes| TRANSCODE_BATCH_SIZE_BYTES.div_ceil(size_bytes.max(1)));
        let mut values = Vec::new();
        for start in (0..value_count).step_by(batch_value_count) {
            let count = batch_value_count.min(value_count - start);
            values.clear();
            let result = reader.read_records(count, None, None, &mut values);
            result.map_err(|error| create_error(&error))?;
            let has_size =
                |value: &T::T| format.size_bytes.is_none_or(|size| size == value.as_bytes().len());
            if values.len() != count || !values.iter().all(has_size) {
                return Err(create_error(&"a value is missing or has another size"));
            }
            values.iter().try_for_each(|value| visit(value.as_bytes()))?;
        }
        Ok(())
    }
}

struct OnePage(Option<ParquetPage>);

impl Iterator for OnePage {
    type Item = ParquetResult<ParquetPage>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageReader for OnePage {
    fn get_next_page(&mut self) -> ParquetResult<Option<ParquetPage>> {
        Ok(self.0.take())
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        Ok(self.0.as_ref().map(|_| PageMetadata {
            num_rows: None,
            num_levels: None,
            is_dict: false,
        }))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.0 = None;
        Ok(())
    }
}
