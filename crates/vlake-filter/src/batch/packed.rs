//! Unsigned little-endian integers of one width.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The position of an array in the payload of a column.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ArrayHeader {
    offset: u32,
    length: u32,
    /// With 0, all integers are 0.
    width_bytes: u8,
}

impl ArrayHeader {
    pub fn write_integers(
        integers: impl ExactSizeIterator<Item = u128>,
        max_integer: u128,
        payload: &mut Vec<u8>,
    ) -> Self {
        let size_bytes = (u128::BITS - max_integer.leading_zeros()).div_ceil(8) as usize;
        let width_bytes = if size_bytes == 0 { 0 } else { size_bytes.next_power_of_two() };
        let header = Self::new(payload, integers.len(), width_bytes);
        payload.reserve(integers.len() * width_bytes + size_of::<u128>());
        for integer in integers {
            // A copy of a constant size needs no call.
            let end = payload.len() + width_bytes;
            payload.extend_from_slice(&integer.to_le_bytes());
            payload.truncate(end);
        }
        header
    }

    pub fn write_text(strings: &[&str], payload: &mut Vec<u8>) -> Self {
        let header = Self::new(payload, strings.iter().map(|string| string.len()).sum(), 1);
        strings.iter().for_each(|string| payload.extend_from_slice(string.as_bytes()));
        header
    }

    fn new(payload: &[u8], length: usize, width_bytes: usize) -> Self {
        let convert = |size| u32::try_from(size).expect("a column is smaller than 4 GiB");
        Self {
            offset: convert(payload.len()),
            length: convert(length),
            width_bytes: width_bytes as u8,
        }
    }

    pub fn get_length(self) -> usize {
        self.length as usize
    }

    pub fn is_valid(self, payload: &[u8]) -> bool {
        [0, 1, 2, 4, 8, 16].contains(&self.width_bytes) && self.get_range().end <= payload.len()
    }

    pub fn open(self, payload: &[u8]) -> PackedArray<'_> {
        PackedArray { bytes: &payload[self.get_range()], width_bytes: self.width_bytes }
    }

    fn get_range(self) -> Range<usize> {
        let start = self.offset as usize;
        start..start + self.get_length() * usize::from(self.width_bytes)
    }
}

#[derive(Clone, Copy)]
pub(super) struct PackedArray<'a> {
    pub bytes: &'a [u8],
    width_bytes: u8,
}

impl PackedArray<'_> {
    /// 0 if `index` is out of range.
    #[inline]
    pub fn get_integer(self, index: usize) -> u128 {
        fn read<const WIDTH: usize>(bytes: &[u8], index: usize) -> [u8; WIDTH] {
            bytes.as_chunks().0.get(index).copied().unwrap_or([0; WIDTH])
        }
        match self.width_bytes {
            0 => 0,
            1 => u8::from_le_bytes(read(self.bytes, index)).into(),
            2 => u16::from_le_bytes(read(self.bytes, index)).into(),
            4 => u32::from_le_bytes(read(self.bytes, index)).into(),
            8 => u64::from_le_bytes(read(self.bytes, index)).into(),
            _ => u128::from_le_bytes(read(self.bytes, index)),
        }
    }

    /// For an array of ends, the range of element `index`.
    pub fn get_span(self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |previous| self.get_integer(previous));
        start as usize..self.get_integer(index) as usize
    }

    /// Sets the bit of each integer in `range`. It may also set bits beyond the last integer.
    pub fn mark_range(self, range: Range<u128>, words: &mut [u64]) {
        macro_rules! mark {
            ($integer:ty) => {{
                let Some(first) = <$integer>::try_from(range.start).ok() else { return };
                let span = <$integer>::try_from(range.end - 1).unwrap_or(<$integer>::MAX) - first;
                mark_matches(self.bytes, words, |bytes| {
                    <$integer>::from_le_bytes(bytes).wrapping_sub(first) <= span
                })
            }};
        }
        match self.width_bytes {
            _ if range.is_empty() => {}
            0 if range.start == 0 => words.fill(u64::MAX),
            0 => {}
            1 => mark!(u8),
            2 => mark!(u16),
            4 => mark!(u32),
            8 => mark!(u64),
            _ => mark!(u128),
        }
    }
}

/// The compiler vectorizes the comparisons, and a multiplication gathers eight results.
fn mark_matches<const WIDTH: usize>(
    bytes: &[u8],
    words: &mut [u64],
    is_match: impl Fn([u8; WIDTH]) -> bool,
) {
    let compute_word = |integers: &[[u8; WIDTH]]| {
        let mut flags = [0; 64];
        flags.iter_mut().zip(integers).for_each(|(flag, &bytes)| *flag = is_match(bytes).into());
        let groups: &[[u8; 8]] = flags.as_chunks().0;
        u64::from_le_bytes(std::array::from_fn(|index| {
            (u64::from_le_bytes(groups[index]).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
        }))
    };
    let (blocks, remainder) = bytes.as_chunks().0.as_chunks::<64>();
    words.iter_mut().zip(blocks).for_each(|(word, block)| *word |= compute_word(block));
    if let Some(word) = words.get_mut(blocks.len()) {
        *word |= compute_word(remainder);
    }
}
