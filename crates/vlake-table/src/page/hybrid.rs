//! Parquet's hybrid of run-length encoding and bit packing, which holds levels and dictionary
//! indexes.

use vlake_core::{Error, Result};

use super::ByteReader;

/// Calls `visit` with a value and its repeat count until `value_count` values are visited.
pub(crate) fn visit_runs(
    encoded: &[u8],
    bit_width: u32,
    value_count: usize,
    mut visit: impl FnMut(u32, usize) -> Result<()>,
) -> Result<()> {
    if bit_width > u32::BITS {
        return Err(Error::corrupt(format!("bit width {bit_width} is above 32")));
    }
    let mask = (1u64 << bit_width) - 1;
    let bit_width = bit_width as usize;
    let mut reader = ByteReader(encoded);
    let mut remaining_count = value_count;
    while remaining_count > 0 {
        let header = reader.read_varint()?;
        let length = (header >> 1) as usize;
        if header & 1 == 0 {
            let count = length.min(remaining_count);
            let value = load_word(reader.read_bytes(bit_width.div_ceil(8))?);
            if count > 0 {
                visit(value as u32, count)?;
            }
            remaining_count -= count;
        } else {
            let count = length.saturating_mul(8).min(remaining_count);
            let packed = reader.0;
            reader.read_bytes((count * bit_width).div_ceil(8))?;
            for bit in (0..count).map(|index| index * bit_width) {
                visit((load_word(&packed[bit / 8..]) >> (bit % 8) & mask) as u32, 1)?;
            }
            remaining_count -= count;
        }
    }
    Ok(())
}

/// Loads up to 8 little-endian bytes.
fn load_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}
