//! Conversion of a page of ids or vectors to the PLAIN encoding: little-endian numbers, UUIDs,
//! or strings that each start with a `u32` length.

use bytes::Bytes;
use half::f16;
use half::slice::HalfFloatSliceExt;
use parquet::basic::{Encoding, Type as PhysicalType};
use serde::{Deserialize, Serialize};
use vlake_core::{Error, ErrorKind, Result};

use super::encodings::create_index_error;
use super::{ByteReader, Dictionary, MaxLevels, Page, PhysicalFormat};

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
    Uuid,
}

/// The type of an id column or of a vector column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnType {
    pub value_type: ValueType,
    pub levels: MaxLevels,
    /// Whether a page may have entries without a value, which are skipped rows.
    pub has_nulls: bool,
}

impl ValueType {
    pub fn is_number(self) -> bool {
        !matches!(self, Self::String | Self::Uuid)
    }

    pub fn get_format(self) -> PhysicalFormat {
        let physical_type = match self {
            Self::Float16 | Self::Uuid => PhysicalType::FIXED_LEN_BYTE_ARRAY,
            Self::Float32 => PhysicalType::FLOAT,
            Self::Float64 => PhysicalType::DOUBLE,
            Self::Int32 | Self::UInt32 => PhysicalType::INT32,
            Self::Int64 | Self::UInt64 => PhysicalType::INT64,
            Self::String => PhysicalType::BYTE_ARRAY,
        };
        PhysicalFormat { physical_type, size_bytes: self.get_size_bytes() }
    }

    /// The next `count` PLAIN values of `reader`.
    pub fn read_values<'a>(self, reader: &mut ByteReader<'a>, count: u64) -> Result<&'a [u8]> {
        let start = reader.0;
        match self.get_size_bytes() {
            Some(size_bytes) => drop(reader.read_bytes(count as usize * size_bytes)?),
            None => (0..count).try_for_each(|_| reader.read_length_prefixed().map(drop))?,
        }
        Ok(&start[..start.len() - reader.0.len()])
    }

    /// `None` for strings.
    pub fn get_size_bytes(self) -> Option<usize> {
        match self {
            Self::Float16 => Some(2),
            Self::Float32 | Self::Int32 | Self::UInt32 => Some(4),
            Self::Float64 | Self::Int64 | Self::UInt64 => Some(8),
            Self::Uuid => Some(16),
            Self::String => None,
        }
    }

    /// Appends the nearest `f32` of each PLAIN number in `plain` to `output`.
    pub fn convert_floats(self, plain: &[u8], output: &mut Vec<f32>) {
        let (words, long_words) = (plain.as_chunks().0.iter(), plain.as_chunks().0.iter());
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
            Self::Float32 => output.extend(words.map(|&word| f32::from_le_bytes(word))),
            Self::Int32 => output.extend(words.map(|&word| i32::from_le_bytes(word) as f32)),
            Self::UInt32 => output.extend(words.map(|&word| u32::from_le_bytes(word) as f32)),
            Self::Float64 => output.extend(long_words.map(|&word| f64::from_le_bytes(word) as f32)),
            Self::Int64 => output.extend(long_words.map(|&word| i64::from_le_bytes(word) as f32)),
            Self::UInt64 => output.extend(long_words.map(|&word| u64::from_le_bytes(word) as f32)),
            Self::String | Self::Uuid => unreachable!("a vector column holds numbers"),
        }
    }
}

impl Page {
    /// Returns the page's `value_count` values. The result of a PLAIN page is a slice of it; a
    /// larger result than `max_size_bytes` is refused.
    pub fn decode_values(
        &self,
        value_type: ValueType,
        value_count: usize,
        dictionary: Option<&Dictionary>,
        max_size_bytes: usize,
    ) -> Result<Bytes> {
        if value_count == 0 {
            return Ok(Bytes::new());
        }
        let value_size_bytes = value_type.get_size_bytes();
        let min_size_bytes = value_count * value_size_bytes.unwrap_or(4);
        check_size(min_size_bytes, max_size_bytes)?;
        if self.encoding == Encoding::PLAIN {
            let mut reader = ByteReader(&self.values);
            if value_size_bytes.is_some() {
                reader.read_bytes(min_size_bytes)?;
            } else {
                (0..value_count).try_for_each(|_| reader.read_length_prefixed().map(drop))?;
            }
            return Ok(self.values.slice(..self.values.len() - reader.0.len()));
        }
        match (value_size_bytes, dictionary.filter(|_| self.has_dictionary_indexes())) {
            (Some(2), Some(dictionary)) => {
                return self.gather_numbers::<2>(value_count, dictionary);
            }
            (Some(4), Some(dictionary)) => {
                return self.gather_numbers::<4>(value_count, dictionary);
            }
            (Some(8), Some(dictionary)) => {
                return self.gather_numbers::<8>(value_count, dictionary);
            }
            _ => {}
        }
        let mut plain = Vec::with_capacity(min_size_bytes);
        self.visit_values(value_type.get_format(), value_count, dictionary, |value, count| {
            let length = (value.len() as u32).to_le_bytes();
            let prefix = if value_size_bytes.is_none() { &length[..] } else { &[] };
            check_size(plain.len() + count * (prefix.len() + value.len()), max_size_bytes)?;
            for _ in 0..count {
                plain.extend_from_slice(prefix);
                plain.extend_from_slice(value);
            }
            Ok(())
        })?;
        Ok(plain.into())
    }

    /// PyArrow gives vectors a dictionary by default, so this path is specialized.
    fn gather_numbers<const SIZE: usize>(
        &self,
        value_count: usize,
        dictionary: &Dictionary,
    ) -> Result<Bytes> {
        let entries = dictionary.get_plain().as_chunks::<SIZE>().0;
        let mut plain = vec![0; value_count * SIZE];
        let mut slots = plain.as_chunks_mut::<SIZE>().0.iter_mut();
        self.visit_dictionary_indexes(value_count, |index, count| {
            let entry = entries.get(index as usize).ok_or_else(create_index_error)?;
            slots.by_ref().take(count).for_each(|slot| *slot = *entry);
            Ok(())
        })?;
        Ok(plain.into())
    }
}

fn check_size(size_bytes: usize, max_size_bytes: usize) -> Result<()> {
    if size_bytes > max_size_bytes {
        let message = format!("page decodes to more than the limit of {max_size_bytes} bytes");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}

/// Converts a DELTA_BINARY_PACKED section of at most `max_count` INT32 values to PLAIN.
pub(crate) fn decode_int32_deltas(values: Bytes, max_count: usize) -> Result<Bytes> {
    let mut header = ByteReader(&values);
    let [_block_size, _miniblock_count, value_count] =
        [(); 3].map(|()| header.read_varint().unwrap_or(0));
    let page = Page {
        encoding: Encoding::DELTA_BINARY_PACKED,
        values,
        levels: MaxLevels::default(),
        entry_count: 0,
        repetition_levels: Bytes::new(),
        definition_levels: Bytes::new(),
    };
    page.decode_values(ValueType::Int32, max_count.min(value_count as usize), None, usize::MAX)
}
