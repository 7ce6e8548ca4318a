//! Conversion of a page's values, none of them null, to the PLAIN encoding: little-endian numbers,
//! or strings that each start with a `u32` length.

use std::sync::Arc;

use bytes::Bytes;
use half::f16;
use half::slice::HalfFloatSliceExt;
use parquet::basic::{Encoding, Repetition, Type as PhysicalType};
use parquet::column::page::{Page as ParquetPage, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{
    AsBytes, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type,
    Int64Type,
};
use parquet::errors::Result as ParquetResult;
use parquet::schema::types::{ColumnDescriptor, Type};
use serde::{Deserialize, Serialize};
use vlake_core::{Error, ErrorKind, Result};

use super::{ByteReader, MaxLevels, Page, visit_runs};

/// Stored in file layouts: add variants at the end only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ValueType {
    Float16,
    Float32,
    Float64,
    Int32,
    UInt32,
    Int64,
    UInt64,
    String,
}

/// The type of an id column or of a vector column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnType {
    pub value_type: ValueType,
    pub levels: MaxLevels,
}

impl ValueType {
    pub fn is_float(self) -> bool {
        matches!(self, Self::Float16 | Self::Float32 | Self::Float64)
    }

    /// `None` for strings.
    pub fn get_size_bytes(self) -> Option<usize> {
        match self {
            Self::Float16 => Some(2),
            Self::Float32 | Self::Int32 | Self::UInt32 => Some(4),
            Self::Float64 | Self::Int64 | Self::UInt64 => Some(8),
            Self::String => None,
        }
    }

    /// Appends the PLAIN floats in `plain` to `output`.
    pub fn convert_floats(self, plain: &[u8], output: &mut Vec<f32>) {
        match self {
            Self::Float16 => {
                // The SIMD conversion needs aligned input.
                let mut aligned = [f16::ZERO; 1024];
                for chunk in plain.chunks(size_of_val(&aligned)) {
                    let aligned = &mut aligned[..chunk.len() / 2];
                    bytemuck::cast_slice_mut(aligned).copy_from_slice(chunk);
                    let start = output.len();
                    output.resize(start + aligned.len(), 0.0);
                    aligned.convert_to_f32_slice(&mut output[start..]);
                }
            }
            Self::Float32 => {
                output.extend(plain.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)));
            }
            Self::Float64 => output
                .extend(plain.as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes) as f32)),
            _ => unreachable!("a vector column holds floats"),
        }
    }
}

impl Page {
    pub fn has_dictionary_indexes(&self) -> bool {
        matches!(self.encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY)
    }

    /// `dictionary` holds the PLAIN values of the column chunk's dictionary page. The result of a
    /// PLAIN page is a slice of it; a larger result than `max_size_bytes` is refused.
    pub fn decode_values(
        &self,
        value_type: ValueType,
        dictionary: Option<&[u8]>,
        max_size_bytes: usize,
    ) -> Result<Bytes> {
        let value_size_bytes = value_type.get_size_bytes();
        let min_size_bytes = self.value_count * value_size_bytes.unwrap_or(4);
        check_size(min_size_bytes, max_size_bytes)?;
        if self.encoding == Encoding::PLAIN {
            let mut reader = ByteReader(&self.values);
            if value_size_bytes.is_some() {
                reader.read_bytes(min_size_bytes)?;
            } else {
                (0..self.value_count).try_for_each(|_| reader.read_length_prefixed().map(drop))?;
            }
            return Ok(self.values.slice(..self.values.len() - reader.0.len()));
        }
        let mut plain = PlainValues { bytes: Vec::with_capacity(min_size_bytes), max_size_bytes };
        if self.has_dictionary_indexes() {
            let dictionary = dictionary.ok_or_else(|| Error::corrupt("dictionary is missing"))?;
            match value_size_bytes {
                Some(2) => self.gather_numbers::<2>(dictionary, &mut plain.bytes),
                Some(4) => self.gather_numbers::<4>(dictionary, &mut plain.bytes),
                Some(_) => self.gather_numbers::<8>(dictionary, &mut plain.bytes),
                None => self.gather_strings(dictionary, &mut plain),
            }?;
        } else {
            self.check_delta_counts()?;
            match value_type {
                ValueType::Float16 => self.transcode::<FixedLenByteArrayType>(&mut plain),
                ValueType::Float32 => self.transcode::<FloatType>(&mut plain),
                ValueType::Float64 => self.transcode::<DoubleType>(&mut plain),
                ValueType::Int32 | ValueType::UInt32 => self.transcode::<Int32Type>(&mut plain),
                ValueType::Int64 | ValueType::UInt64 => self.transcode::<Int64Type>(&mut plain),
                ValueType::String => self.transcode::<ByteArrayType>(&mut plain),
            }?;
        }
        Ok(plain.bytes.into())
    }

    fn gather_numbers<const SIZE: usize>(
        &self,
        dictionary: &[u8],
        plain: &mut Vec<u8>,
    ) -> Result<()> {
        plain.resize(self.value_count * SIZE, 0);
        let mut slots = plain.as_chunks_mut::<SIZE>().0.iter_mut();
        self.visit_dictionary_entries(dictionary.as_chunks::<SIZE>().0, |entry, count| {
            slots.by_ref().take(count).for_each(|slot| *slot = *entry);
            Ok(())
        })
    }

    fn gather_strings(&self, dictionary: &[u8], plain: &mut PlainValues) -> Result<()> {
        let mut reader = ByteReader(dictionary);
        let entries: Vec<_> = std::iter::from_fn(|| reader.read_length_prefixed().ok()).collect();
        self.visit_dictionary_entries(&entries, |entry, count| {
            (0..count).try_for_each(|_| plain.push_string(entry))
        })
    }

    fn visit_dictionary_entries<T>(
        &self,
        entries: &[T],
        mut visit: impl FnMut(&T, usize) -> Result<()>,
    ) -> Result<()> {
        let (&bit_width, indexes) = self.values.split_first().unwrap_or((&0, &[]));
        visit_runs(indexes, bit_width.into(), self.value_count, |index, count| {
            match entries.get(index as usize) {
                Some(entry) => visit(entry, count),
                None => Err(Error::corrupt("dictionary index is out of range")),
            }
        })
    }

    /// The library allocates as many lengths as a DELTA_BINARY_PACKED header declares.
    fn check_delta_counts(&self) -> Result<()> {
        let section_count = match self.encoding {
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => 0,
        };
        let mut reader = ByteReader(&self.values);
        for _ in 0..section_count {
            let block_value_count = reader.read_varint()? as u32 as usize;
            let miniblock_count = reader.read_varint()? as u32 as usize;
            if reader.read_varint()? != self.value_count as u64 || miniblock_count == 0 {
                return Err(Error::corrupt("delta header does not match its page"));
            }
            let _first_value = reader.read_varint()?;
            let miniblock_value_count = block_value_count / miniblock_count;
            let mut skipped_count = 1;
            while skipped_count < self.value_count {
                let _min_delta = reader.read_varint()?;
                for &bit_width in reader.read_bytes(miniblock_count)? {
                    if skipped_count < self.value_count {
                        reader.read_bytes(miniblock_value_count * usize::from(bit_width) / 8)?;
                        skipped_count += miniblock_value_count;
                    }
                }
            }
        }
        Ok(())
    }

    /// Decodes with the library, as a page of a required column that is not nested.
    fn transcode<T: DataType>(&self, plain: &mut PlainValues) -> Result<()> {
        let is_string = T::get_physical_type() == PhysicalType::BYTE_ARRAY;
        let field = Type::primitive_type_builder("value", T::get_physical_type())
            .with_repetition(Repetition::REQUIRED)
            .with_length(size_of::<f16>() as i32)
            .build()
            .expect("the type is valid");
        let descriptor = ColumnDescriptor::new(Arc::new(field), 0, 0, "value".into());
        let page = ParquetPage::DataPage {
            buf: self.values.clone(),
            num_values: self.value_count as u32,
            encoding: self.encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let mut reader =
            ColumnReaderImpl::<T>::new(descriptor.into(), Box::new(OnePage(Some(page))));
        // Each string can repeat a long prefix, so the size is checked after every one.
        let batch_value_count = if is_string { 1 } else { 1024 };
        let mut values = Vec::new();
        for start in (0..self.value_count).step_by(batch_value_count) {
            let count = batch_value_count.min(self.value_count - start);
            values.clear();
            reader.read_records(count, None, None, &mut values).map_err(|error| {
                Error::corrupt(format!("{} values are malformed", self.encoding)).with_source(error)
            })?;
            let size_bytes = values.iter().map(|value| value.as_bytes().len());
            let is_float16 = T::get_physical_type() == PhysicalType::FIXED_LEN_BYTE_ARRAY;
            if values.len() != count || (is_float16 && size_bytes.into_iter().any(|size| size != 2))
            {
                return Err(Error::corrupt(format!("{} values are incomplete", self.encoding)));
            }
            for value in &values {
                if is_string {
                    plain.push_string(value.as_bytes())?;
                } else {
                    plain.bytes.extend_from_slice(value.as_bytes());
                }
            }
        }
        Ok(())
    }
}

struct PlainValues {
    bytes: Vec<u8>,
    max_size_bytes: usize,
}

impl PlainValues {
    fn push_string(&mut self, value: &[u8]) -> Result<()> {
        check_size(self.bytes.len() + 4 + value.len(), self.max_size_bytes)?;
        self.bytes.extend_from_slice(&(value.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(value);
        Ok(())
    }
}

fn check_size(size_bytes: usize, max_size_bytes: usize) -> Result<()> {
    if size_bytes > max_size_bytes {
        let message = format!("page decodes to more than the limit of {max_size_bytes} bytes");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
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
