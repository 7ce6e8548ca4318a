//! The Thrift compact protocol, as far as page headers and footers need it. The `parquet` crate
//! keeps its own parser private.

use std::ops::Range;

use vlake_core::{Error, Result};

const MAX_NESTING_DEPTH: u32 = 16;

const TYPE_TRUE: u8 = 1;
const TYPE_FALSE: u8 = 2;
const TYPE_BYTE: u8 = 3;
const TYPE_I16: u8 = 4;
const TYPE_I32: u8 = 5;
const TYPE_I64: u8 = 6;
const TYPE_DOUBLE: u8 = 7;
const TYPE_BINARY: u8 = 8;
const TYPE_LIST: u8 = 9;
const TYPE_STRUCT: u8 = 12;

/// Reads from the front of a slice, and fails at its end.
pub(crate) struct ByteReader<'a>(pub &'a [u8]);

impl<'a> ByteReader<'a> {
    pub fn read_bytes(&mut self, size_bytes: usize) -> Result<&'a [u8]> {
        self.0.split_off(..size_bytes).ok_or_else(|| Error::corrupt("data ends unexpectedly"))
    }

    pub fn read_u8(&mut self) -> Result<u8> {
        Ok(self.read_bytes(1)?[0])
    }

    /// Reads a little-endian `u32` length, and then that many bytes.
    pub fn read_length_prefixed(&mut self) -> Result<&'a [u8]> {
        let length = bytemuck::pod_read_unaligned::<u32>(self.read_bytes(4)?);
        self.read_bytes(length as usize)
    }

    pub fn read_varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Error::corrupt("varint is longer than 10 bytes"))
    }

    /// Advances `field_id` to the next field of a struct, and returns its type. `None` at the end.
    fn read_field_header(&mut self, field_id: &mut i16) -> Result<Option<u8>> {
        let header @ 1.. = self.read_u8()? else { return Ok(None) };
        *field_id = match header >> 4 {
            0 => self.read_zigzag()? as i16,
            delta => field_id.wrapping_add(delta.into()),
        };
        Ok(Some(header & 15))
    }

    /// The length of a list, and the type of its elements.
    fn read_list_header(&mut self) -> Result<(u64, u8)> {
        let header = self.read_u8()?;
        let length = if header >> 4 == 15 { self.read_varint()? } else { (header >> 4).into() };
        // A boolean takes a byte of its own in a list.
        Ok((length, (header & 15).max(TYPE_BYTE)))
    }

    fn read_zigzag(&mut self) -> Result<i64> {
        let value = self.read_varint()?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }
}

/// Calls `visit` with the path of field ids and the value of each boolean and integer in the struct
/// at the start of `reader`. A list adds nothing to the path of its elements.
pub(crate) fn visit_integers(
    reader: &mut ByteReader<'_>,
    visit: &mut impl FnMut(&[i16], i64),
) -> Result<()> {
    visit_value(reader, TYPE_STRUCT, &mut Vec::new(), 0, &mut |path, value| {
        value.into_iter().for_each(|value| visit(path, value));
    })
}

/// Whether the struct at the start of `content` has a value at or below the field ids in `field_path`.
pub(crate) fn has_field(content: &[u8], field_path: &[i16]) -> Result<bool> {
    let mut is_found = false;
    visit_value(&mut ByteReader(content), TYPE_STRUCT, &mut Vec::new(), 0, &mut |path, _| {
        is_found |= path.starts_with(field_path);
    })?;
    Ok(is_found)
}

/// Whether the struct at the start of `content` has the field `id`, even if that holds only empty structs.
pub(crate) fn has_top_level_field(content: &[u8], id: i16) -> Result<bool> {
    let (mut reader, mut field_id) = (ByteReader(content), 0);
    while let Some(field_type) = reader.read_field_header(&mut field_id)? {
        if field_id == id {
            return Ok(true);
        }
        read_value(&mut reader, field_type)?;
    }
    Ok(false)
}

/// The bytes of a list in the struct at the start of `content`. `None` unless the field occurs once.
pub(crate) fn locate_list_field(content: &[u8], list_id: i16) -> Result<Option<Range<usize>>> {
    let (mut reader, mut field_id, mut ranges) = (ByteReader(content), 0, Vec::new());
    while let Some(field_type) = reader.read_field_header(&mut field_id)? {
        let start = content.len() - reader.0.len();
        visit_value(&mut reader, field_type, &mut Vec::new(), 1, &mut |_, _| {})?;
        if (field_id, field_type) == (list_id, TYPE_LIST) {
            ranges.push(start..content.len() - reader.0.len());
        }
    }
    Ok(ranges.pop().filter(|_| ranges.is_empty()))
}

/// Encodes a list of fewer than 15 structs, whose fields 1 and 2 are strings.
pub(crate) fn encode_string_pairs(pairs: impl ExactSizeIterator<Item = [String; 2]>) -> Vec<u8> {
    assert!(pairs.len() < 15);
    let mut output = vec![(pairs.len() as u8) << 4 | TYPE_STRUCT];
    for pair in pairs {
        for text in pair {
            output.push(1 << 4 | TYPE_BINARY);
            write_varint(text.len() as u64, &mut output);
            output.extend_from_slice(text.as_bytes());
        }
        output.push(0);
    }
    output
}

/// Copies the list of structs at the start of `content`. `convert` appends the replacement of each struct.
pub(crate) fn convert_structs(
    content: &[u8],
    output: &mut Vec<u8>,
    mut convert: impl FnMut(&[u8], &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    let mut reader = ByteReader(content);
    let (length, _) = reader.read_list_header()?;
    output.extend_from_slice(&content[..content.len() - reader.0.len()]);
    (0..length).try_for_each(|_| convert(read_value(&mut reader, TYPE_STRUCT)?, output))
}

/// Appends the struct at the start of `content` to `output`, without the fields `removed_ids`.
pub(crate) fn remove_fields(
    content: &[u8],
    removed_ids: &[i16],
    output: &mut Vec<u8>,
) -> Result<()> {
    let (mut reader, mut field_id) = (ByteReader(content), 0);
    while let Some(field_type) = reader.read_field_header(&mut field_id)? {
        let value = read_value(&mut reader, field_type)?;
        if !removed_ids.contains(&field_id) {
            // This form of the header does not depend on the previous field.
            output.push(field_type);
            write_varint(((field_id << 1) ^ (field_id >> 15)) as u16 as u64, output);
            output.extend_from_slice(value);
        }
    }
    output.push(0);
    Ok(())
}

/// Returns the bytes of the next value.
fn read_value<'a>(reader: &mut ByteReader<'a>, value_type: u8) -> Result<&'a [u8]> {
    let content = reader.0;
    visit_value(reader, value_type, &mut Vec::new(), 1, &mut |_, _| {})?;
    Ok(&content[..content.len() - reader.0.len()])
}

fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// `visit` gets `None` for a binary value.
fn visit_value(
    reader: &mut ByteReader<'_>,
    value_type: u8,
    path: &mut Vec<i16>,
    depth: u32,
    visit: &mut impl FnMut(&[i16], Option<i64>),
) -> Result<()> {
    if depth > MAX_NESTING_DEPTH {
        return Err(Error::corrupt("Thrift value is nested too deeply"));
    }
    match value_type {
        TYPE_TRUE | TYPE_FALSE => visit(path, Some((value_type == TYPE_TRUE).into())),
        TYPE_BYTE => visit(path, Some(reader.read_u8()?.into())),
        TYPE_I16 | TYPE_I32 | TYPE_I64 => visit(path, Some(reader.read_zigzag()?)),
        TYPE_DOUBLE => drop(reader.read_bytes(8)?),
        TYPE_BINARY => {
            let size_bytes = reader.read_varint()?;
            reader.read_bytes(size_bytes as usize)?;
            visit(path, None);
        }
        TYPE_LIST => {
            let (length, element_type) = reader.read_list_header()?;
            for _ in 0..length {
                visit_value(reader, element_type, path, depth + 1, visit)?;
            }
        }
        TYPE_STRUCT => {
            let mut field_id = 0i16;
            while let Some(field_type) = reader.read_field_header(&mut field_id)? {
                path.push(field_id);
                visit_value(reader, field_type, path, depth + 1, visit)?;
                path.pop();
            }
        }
        _ => return Err(Error::corrupt(format!("Thrift type {value_type} is unexpected"))),
    }
    Ok(())
}
