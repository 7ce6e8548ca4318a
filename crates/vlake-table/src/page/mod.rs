//! Parquet pages, one at a time.
//!
//! The `parquet` crate's asynchronous reader holds a whole column chunk, which can be gigabytes,
//! and trusts the sizes in page headers. So this module parses headers and decompresses pages
//! itself, and converts the values of every encoding to PLAIN.

mod codec;
mod encodings;
mod hybrid;
mod levels;
mod snappy;
mod thrift;
mod values;

use std::ops::Range;

use bytes::Bytes;
use parquet::basic::Encoding;
use vlake_core::{Error, Result};

pub(crate) use codec::Codec;
pub(crate) use encodings::{Dictionary, PhysicalFormat};
use hybrid::visit_runs;
pub(crate) use levels::MaxLevels;
pub(crate) use snappy::{SnappySegment, split_snappy_values};
pub(crate) use thrift::{
    ByteReader, convert_structs, encode_string_pairs, has_field, has_top_level_field,
    locate_list_field, remove_fields, visit_integers,
};
pub(crate) use values::{ColumnType, ValueType, decode_int32_deltas};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PageKind {
    DataV1,
    DataV2,
    Dictionary,
    /// Holds no values.
    Index,
}

#[derive(Clone, Debug)]
pub(crate) struct PageHeader {
    pub kind: PageKind,
    /// Of the header and the body as stored.
    pub stored_size_bytes: usize,
    pub decompressed_size_bytes: usize,
    /// Values, nulls and empty lists.
    pub entry_count: usize,
    header_size_bytes: usize,
    fields: HeaderFields,
}

#[derive(Clone, Debug, Default)]
struct HeaderFields {
    checksum: Option<u32>,
    encoding: i64,
    has_bit_packed_repetition_levels: bool,
    has_bit_packed_definition_levels: bool,
    repetition_size_bytes: usize,
    definition_size_bytes: usize,
    skips_codec: bool,
}

/// A decompressed page.
pub(crate) struct Page {
    pub levels: MaxLevels,
    pub entry_count: usize,
    pub encoding: Encoding,
    repetition_levels: Bytes,
    definition_levels: Bytes,
    pub values: Bytes,
}

impl PageHeader {
    /// Parses the `PageHeader` struct of parquet.thrift at the start of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        const RLE: i64 = Encoding::RLE as i64;
        let mut reader = ByteReader(bytes);
        let (mut kind, mut decompressed_size_bytes, mut body_size_bytes) = (-1, 0, 0);
        let mut entry_count = 0;
        let mut fields = HeaderFields::default();
        visit_integers(&mut reader, &mut |path, value| {
            // A negative size becomes too large for every later check.
            let size = value as u32 as usize;
            match path {
                [1] => kind = value,
                [2] => decompressed_size_bytes = size,
                [3] => body_size_bytes = size,
                [4] => fields.checksum = Some(value as u32),
                [5 | 7 | 8, 1] => entry_count = size,
                [5, 2] | [8, 4] => fields.encoding = value,
                [5, 3] => fields.has_bit_packed_definition_levels = value != RLE,
                [5, 4] => fields.has_bit_packed_repetition_levels = value != RLE,
                [8, 5] => fields.definition_size_bytes = size,
                [8, 6] => fields.repetition_size_bytes = size,
                [8, 7] => fields.skips_codec = value == 0,
                _ => {}
            }
        })
        .map_err(|error| error.with_context("page header is malformed"))?;
        let kind = match kind {
            0 => PageKind::DataV1,
            1 => PageKind::Index,
            2 => PageKind::Dictionary,
            3 => PageKind::DataV2,
            _ => return Err(Error::corrupt(format!("page type {kind} is unknown"))),
        };
        let header_size_bytes = bytes.len() - reader.0.len();
        Ok(Self {
            kind,
            stored_size_bytes: header_size_bytes + body_size_bytes,
            decompressed_size_bytes,
            entry_count,
            header_size_bytes,
            fields,
        })
    }

    pub fn has_rows(&self) -> bool {
        matches!(self.kind, PageKind::DataV1 | PageKind::DataV2)
    }

    pub fn is_plain(&self) -> bool {
        self.fields.encoding == Encoding::PLAIN as i64
    }

    /// The memory of the opened page, of its decoded levels and of visiting its values.
    pub fn estimate_memory_bytes(&self, codec: Codec) -> usize {
        let is_delta = [Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY]
            .iter()
            .any(|&encoding| encoding as i64 == self.fields.encoding);
        let size_bytes =
            if codec == Codec::Uncompressed { 0 } else { self.decompressed_size_bytes };
        size_bytes
            + match self.kind {
                PageKind::Dictionary => self.entry_count * size_of::<u32>(),
                // Two lengths for each value, and two values that share a prefix.
                _ if is_delta => {
                    10 * self.entry_count
                        + 2 * self.decompressed_size_bytes.max(self.stored_size_bytes)
                }
                _ => 2 * self.entry_count,
            }
    }

    /// The range of the stored page that its codec has compressed.
    pub fn locate_compressed_bytes(&self) -> Option<Range<usize>> {
        let HeaderFields { repetition_size_bytes, definition_size_bytes, skips_codec, .. } =
            self.fields;
        let start = self.header_size_bytes + repetition_size_bytes + definition_size_bytes;
        (!skips_codec).then_some(start..self.stored_size_bytes)
    }

    /// Returns the levels of a version 2 page, which are never compressed, and the rest of the
    /// body, decompressed. `stored` starts with this header.
    fn decompress(&self, stored: &Bytes, codec: Codec) -> Result<(Bytes, Bytes)> {
        let levels_size_bytes =
            self.fields.repetition_size_bytes + self.fields.definition_size_bytes;
        let body_size_bytes = self.stored_size_bytes - self.header_size_bytes;
        if stored.len() < self.stored_size_bytes
            || levels_size_bytes > body_size_bytes.min(self.decompressed_size_bytes)
        {
            return Err(Error::corrupt("page is shorter than its header declares"));
        }
        let mut body = stored.slice(self.header_size_bytes..self.stored_size_bytes);
        if self.fields.checksum.is_some_and(|checksum| checksum != crc32fast::hash(&body)) {
            return Err(Error::corrupt("page does not match its checksum"));
        }
        let levels = body.split_to(levels_size_bytes);
        let codec = if self.fields.skips_codec { Codec::Uncompressed } else { codec };
        Ok((levels, codec.decompress(body, self.decompressed_size_bytes - levels_size_bytes)?))
    }

    /// Decompresses the page and splits it into its sections.
    pub fn open(&self, stored: &Bytes, codec: Codec, levels: MaxLevels) -> Result<Page> {
        let (mut definition_levels, mut values) = self.decompress(stored, codec)?;
        let mut repetition_levels = definition_levels.split_to(self.fields.repetition_size_bytes);
        if self.kind == PageKind::DataV1 {
            let mut split_levels = |is_bit_packed: bool| {
                if is_bit_packed {
                    return Err(Error::corrupt("level encoding BIT_PACKED is not supported"));
                }
                let size_bytes = ByteReader(&values).read_length_prefixed()?.len();
                Ok(values.split_to(4 + size_bytes).split_off(4))
            };
            if levels.repetition > 0 {
                repetition_levels = split_levels(self.fields.has_bit_packed_repetition_levels)?;
            }
            if levels.definition > 0 {
                definition_levels = split_levels(self.fields.has_bit_packed_definition_levels)?;
            }
        }
        let encoding = self.fields.encoding;
        let Some(&encoding) = Encoding::VARIANTS.iter().find(|&&known| known as i64 == encoding)
        else {
            return Err(Error::corrupt(format!("encoding {encoding} is unknown")));
        };
        let entry_count = self.entry_count;
        Ok(Page { levels, entry_count, encoding, repetition_levels, definition_levels, values })
    }
}
