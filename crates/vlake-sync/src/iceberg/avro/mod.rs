//! The only decoder of Avro container files. It bounds depth, memory and time, which `apache_avro` does not.
//! See journal/bounded-decoders.md.

mod schema;
#[cfg(test)]
mod tests;

use std::io::{self, Read};

use apache_avro::Uuid;
use apache_avro::types::Value;
use bytes::Bytes;
use flate2::bufread::DeflateDecoder;
use vlake_core::{Error, ErrorKind, Result};

use self::schema::{Kind, Type, parse_schema};
use crate::reader::{LakeReader, attach_reservation};

const MAGIC: &[u8] = b"Obj\x01";
const SYNC_MARKER_SIZE_BYTES: usize = 16;
/// The memory of a parsed schema, for each byte of its text.
const SCHEMA_EXPANSION_FACTOR: usize = 128;
/// The memory of a record, without its arrays and maps.
const MAX_RECORD_SIZE_BYTES: usize = 4 << 20;
/// A value can take no byte, so their number has a limit of its own. It also covers decompressed bytes.
const BASE_VALUE_COUNT: usize = 1 << 28;
const VALUE_COUNT_PER_STORED_BYTE: usize = 2048;

/// Calls `visit` with the fields of each record. Arrays, maps and enums are null, because a sync needs none.
pub(super) fn visit_avro_records(
    reader: &LakeReader,
    content: &Bytes,
    subject: &str,
    mut visit: impl FnMut(&[(String, Value)]) -> Result<()>,
) -> Result<()> {
    let add_context = |error: Error| error.with_context(format_args!("cannot read {subject}"));
    let mut file = Input(content);
    let header = Header::parse(&mut file).map_err(add_context)?;
    let _reservation = reader.reserve_memory(header.schema.len() * SCHEMA_EXPANSION_FACTOR)?;
    let schema = parse_schema(header.schema).map_err(add_context)?;
    let value_count = BASE_VALUE_COUNT + content.len() * VALUE_COUNT_PER_STORED_BYTE;
    let mut decoder = Decoder { remaining_value_count: value_count, record_size_bytes: 0 };
    while !file.0.is_empty() {
        let mut read_block = || {
            let (record_count, stored) = (file.read_length()?, file.read_prefixed_bytes()?);
            if file.read_bytes(SYNC_MARKER_SIZE_BYTES)? != header.sync_marker {
                return Err(Error::invalid_argument("a block lacks its sync marker"));
            }
            let block = decompress_block(reader, header.codec, content.slice_ref(stored))?;
            decoder.charge_values(record_count.saturating_add(block.len()))?;
            Ok((record_count, block))
        };
        let (record_count, block) = read_block().map_err(add_context)?;
        let mut input = Input(&block);
        for _ in 0..record_count {
            decoder.record_size_bytes = 0;
            match decoder.read_value(&mut input, &schema, true).map_err(add_context)? {
                Value::Record(fields) => visit(&fields)?,
                _ => return Err(Error::invalid_argument(format!("{subject} holds no records"))),
            }
        }
        if !input.0.is_empty() {
            return Err(add_context(Error::invalid_argument(
                "a block has bytes after its records",
            )));
        }
    }
    Ok(())
}

struct Header<'a> {
    schema: &'a [u8],
    codec: &'a [u8],
    sync_marker: &'a [u8],
}

impl<'a> Header<'a> {
    fn parse(input: &mut Input<'a>) -> Result<Self> {
        if input.read_bytes(MAGIC.len()).ok() != Some(MAGIC) {
            return Err(Error::invalid_argument("it is not an Avro file"));
        }
        let (mut schema, mut codec) = (&b""[..], &b"null"[..]);
        while let entry_count @ 1.. = input.read_item_count()? {
            for _ in 0..entry_count {
                match (input.read_prefixed_bytes()?, input.read_prefixed_bytes()?) {
                    (b"avro.schema", value) => schema = value,
                    (b"avro.codec", value) => codec = value,
                    _ => {}
                }
            }
        }
        Ok(Self { schema, codec, sync_marker: input.read_bytes(SYNC_MARKER_SIZE_BYTES)? })
    }
}

fn decompress_block(reader: &LakeReader, codec: &[u8], stored: Bytes) -> Result<Bytes> {
    let convert_error =
        |error: io::Error| Error::invalid_argument(format!("a block is damaged: {error}"));
    let inflate = |decoder: &mut dyn Read, factor| reader.inflate(decoder, factor, convert_error);
    match codec {
        b"null" => Ok(stored),
        b"deflate" => inflate(&mut DeflateDecoder::new(&*stored), 1),
        // The decoder's window can hold a second copy.
        b"zstandard" => {
            inflate(&mut zstd::Decoder::with_buffer(&*stored).map_err(convert_error)?, 2)
        }
        b"snappy" => {
            let convert_error = |error: snap::Error| convert_error(error.into());
            let (stored, checksum) = stored.split_last_chunk().ok_or_else(create_end_error)?;
            let size_bytes = snap::raw::decompress_len(stored).map_err(convert_error)?;
            let reservation = reader.reserve_memory(size_bytes)?;
            let block = snap::raw::Decoder::new().decompress_vec(stored).map_err(convert_error)?;
            if crc32fast::hash(&block) != u32::from_be_bytes(*checksum) {
                return Err(Error::invalid_argument("a block does not match its checksum"));
            }
            Ok(attach_reservation(block.into(), reservation))
        }
        _ => Err(Error::invalid_argument(format!(
            "avro.codec {:?} is not null, deflate, snappy or zstandard",
            String::from_utf8_lossy(&codec[..codec.len().min(64)])
        ))),
    }
}

struct Decoder {
    remaining_value_count: usize,
    record_size_bytes: usize,
}

impl Decoder {
    /// Returns null unless `is_kept`.
    fn read_value(&mut self, input: &mut Input, value_type: &Type, is_kept: bool) -> Result<Value> {
        self.charge_values(1)?;
        Ok(match &value_type.kind {
            Kind::Null => Value::Null,
            Kind::Boolean => match input.read_array()? {
                [byte @ (0 | 1)] => Value::Boolean(byte == 1),
                _ => return Err(Error::invalid_argument("a boolean is neither 0 nor 1")),
            },
            Kind::Int => Value::Int(
                (input.read_long()?.try_into())
                    .map_err(|_| Error::invalid_argument("an int has more than 32 bits"))?,
            ),
            Kind::Long => Value::Long(input.read_long()?),
            Kind::Float => Value::Float(f32::from_le_bytes(input.read_array()?)),
            Kind::Double => Value::Double(f64::from_le_bytes(input.read_array()?)),
            Kind::Enum => input.read_long().map(|_| Value::Null)?,
            kind @ (Kind::Bytes | Kind::String | Kind::Uuid | Kind::Fixed(_)) => {
                let bytes = match kind {
                    Kind::Fixed(size_bytes) => input.read_bytes(*size_bytes)?,
                    _ => input.read_prefixed_bytes()?,
                };
                if !is_kept {
                    return Ok(Value::Null);
                }
                self.charge_memory(bytes.len())?;
                convert_bytes(kind, bytes)?
            }
            kind @ (Kind::Array(item_type) | Kind::Map(item_type)) => {
                while let item_count @ 1.. = input.read_item_count()? {
                    self.charge_values(item_count)?;
                    for _ in 0..item_count {
                        if matches!(kind, Kind::Map(_)) {
                            input.read_prefixed_bytes()?;
                        }
                        self.read_value(input, item_type, false)?;
                    }
                }
                Value::Null
            }
            Kind::Union(variants) => {
                let variant = (variants.get(input.read_length()?))
                    .ok_or_else(|| Error::invalid_argument("a union's index is out of range"))?;
                self.read_value(input, variant, is_kept)?
            }
            Kind::Record(fields) => {
                let mut values = Vec::new();
                for (name, field_type) in fields {
                    let value = self.read_value(input, field_type, is_kept)?;
                    if is_kept {
                        self.charge_memory(size_of::<(String, Value)>() + name.len())?;
                        // The copy of a long name takes as long as many values.
                        self.charge_values(name.len() / 16)?;
                        values.push((name.clone(), value));
                    }
                }
                Value::Record(values)
            }
        })
    }

    fn charge_values(&mut self, count: usize) -> Result<()> {
        self.remaining_value_count =
            self.remaining_value_count.checked_sub(count).ok_or_else(|| {
                let message = format!(
                    "it has more than {BASE_VALUE_COUNT} values and bytes, and \
                 {VALUE_COUNT_PER_STORED_BYTE} for each stored byte"
                );
                Error::new(ErrorKind::TooLarge, message)
            })?;
        Ok(())
    }

    fn charge_memory(&mut self, size_bytes: usize) -> Result<()> {
        self.record_size_bytes += size_bytes;
        if self.record_size_bytes > MAX_RECORD_SIZE_BYTES {
            let message = format!("a record takes more than {MAX_RECORD_SIZE_BYTES} bytes");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        Ok(())
    }
}

fn convert_bytes(kind: &Kind, bytes: &[u8]) -> Result<Value> {
    match kind {
        Kind::String => (str::from_utf8(bytes).map(Value::from))
            .map_err(|_| Error::invalid_argument("a string is not UTF-8")),
        Kind::Uuid => (Uuid::from_slice(bytes).or_else(|_| Uuid::try_parse_ascii(bytes)))
            .map(Value::Uuid)
            .map_err(|_| Error::invalid_argument("a UUID is malformed")),
        _ => Ok(Value::Bytes(bytes.to_vec())),
    }
}

/// Reads from the front of a slice.
struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn read_bytes(&mut self, size_bytes: usize) -> Result<&'a [u8]> {
        self.0.split_off(..size_bytes).ok_or_else(create_end_error)
    }

    fn read_array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE]> {
        Ok(self.read_bytes(SIZE)?.try_into().expect("the slice has that size"))
    }

    fn read_long(&mut self) -> Result<i64> {
        let mut bits = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.read_array()?;
            bits |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok((bits >> 1) as i64 ^ -((bits & 1) as i64));
            }
        }
        Err(Error::invalid_argument("a long has more than 10 bytes"))
    }

    fn read_length(&mut self) -> Result<usize> {
        self.read_long()?.try_into().map_err(|_| Error::invalid_argument("a length is negative"))
    }

    fn read_prefixed_bytes(&mut self) -> Result<&'a [u8]> {
        let size_bytes = self.read_length()?;
        self.read_bytes(size_bytes)
    }

    /// Starts the next block of an array or a map. A negative count is followed by the block's size.
    fn read_item_count(&mut self) -> Result<usize> {
        let count = self.read_long()?;
        if count < 0 {
            self.read_length()?;
        }
        Ok(count.unsigned_abs() as usize)
    }
}

fn create_end_error() -> Error {
    Error::invalid_argument("the data ends unexpectedly")
}
