//! Writes a value in Parquet's binary variant encoding (VariantEncoding.md) as JSON.

use vlake_core::{Error, ErrorKind, Result};

use super::memory::ChargedVec;
use crate::page::ByteReader;
use crate::schema::{LeafType, TimeUnit, get_utc_zone};

const MAX_NESTING_DEPTH: usize = 100;

/// A value that is malformed or of a future type is written as binary data.
pub(super) fn write_variant(
    metadata: &[u8],
    value: &[u8],
    output: &mut ChargedVec<u8>,
) -> Result<()> {
    let start = output.values.len();
    match write_value(metadata, value, 0, output) {
        Err(error) if error.kind() == ErrorKind::Corrupt => {
            output.values.truncate(start);
            output.write_leaf(LeafType::Binary, value)
        }
        result => result,
    }
}

fn write_value(
    metadata: &[u8],
    value: &[u8],
    depth: usize,
    output: &mut ChargedVec<u8>,
) -> Result<()> {
    let mut reader = ByteReader(value);
    let first_byte = reader.read_u8()?;
    let header = usize::from(first_byte >> 2);
    let (is_object, is_large, id_size_bytes) = match first_byte & 3 {
        0 => return write_primitive(header, reader, output),
        1 => return output.write_leaf(LeafType::String, reader.read_bytes(header)?),
        _ if depth == MAX_NESTING_DEPTH => {
            return Err(Error::corrupt("variant is nested too deeply"));
        }
        2 => (true, header & 16 != 0, (header >> 2 & 3) + 1),
        _ => (false, header & 4 != 0, 0),
    };
    let offset_size_bytes = (header & 3) + 1;
    let count = read_integer(&mut reader, if is_large { 4 } else { 1 })?;
    let mut ids = ByteReader(reader.read_bytes(count * id_size_bytes)?);
    let mut offsets = ByteReader(reader.read_bytes((count + 1) * offset_size_bytes)?);
    output.extend(if is_object { b"{" } else { b"[" })?;
    for index in 0..count {
        output.extend(if index > 0 { b"," } else { b"" })?;
        if is_object {
            output.write_leaf(
                LeafType::String,
                find_key(metadata, read_integer(&mut ids, id_size_bytes)?)?,
            )?;
            output.extend(b":")?;
        }
        let element = reader.0.get(read_integer(&mut offsets, offset_size_bytes)?..);
        write_value(metadata, element.unwrap_or_default(), depth + 1, output)?;
    }
    output.extend(if is_object { b"}" } else { b"]" })
}

fn write_primitive(
    type_id: usize,
    mut reader: ByteReader<'_>,
    output: &mut ChargedVec<u8>,
) -> Result<()> {
    let create_timestamp =
        |unit, is_utc: bool| LeafType::Timestamp { unit, zone: is_utc.then(get_utc_zone) };
    let (leaf_type, size_bytes) = match type_id {
        0 => return output.extend(b"null"),
        1 => return output.extend(b"true"),
        2 => return output.extend(b"false"),
        3..=6 => (LeafType::Integer { is_signed: true }, 1 << (type_id - 3)),
        7 => (LeafType::Float64, 8),
        8..=10 => (
            LeafType::Decimal { scale: reader.read_u8()?, is_big_endian: false },
            4 << (type_id - 8),
        ),
        11 => (LeafType::Date, 4),
        12 | 13 => (create_timestamp(TimeUnit::MICROSECOND, type_id == 12), 8),
        14 => (LeafType::Float32, 4),
        15 => (LeafType::Binary, read_integer(&mut reader, 4)?),
        16 => (LeafType::String, read_integer(&mut reader, 4)?),
        17 => (LeafType::Time(TimeUnit::MICROSECOND), 8),
        18 | 19 => (create_timestamp(TimeUnit::NANOSECOND, type_id == 18), 8),
        20 => (LeafType::Uuid, 16),
        _ => return Err(Error::corrupt(format!("variant type {type_id} is unknown"))),
    };
    output.write_leaf(leaf_type, reader.read_bytes(size_bytes)?)
}

/// `metadata` holds a count, the offsets of that many keys and of their end, and the keys.
fn find_key(metadata: &[u8], id: usize) -> Result<&[u8]> {
    let mut reader = ByteReader(metadata);
    let offset_size_bytes = usize::from(reader.read_u8()? >> 6) + 1;
    let count = read_integer(&mut reader, offset_size_bytes)?;
    let mut offsets = ByteReader(reader.read_bytes((count + 1) * offset_size_bytes)?);
    offsets.read_bytes(id * offset_size_bytes)?;
    let range = read_integer(&mut offsets, offset_size_bytes)?
        ..read_integer(&mut offsets, offset_size_bytes)?;
    reader.0.get(range).ok_or_else(|| Error::corrupt("variant key is outside its metadata"))
}

fn read_integer(reader: &mut ByteReader<'_>, size_bytes: usize) -> Result<usize> {
    Ok(reader
        .read_bytes(size_bytes)?
        .iter()
        .rev()
        .fold(0, |value, &byte| value << 8 | usize::from(byte)))
}
