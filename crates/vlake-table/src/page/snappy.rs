//! Finds the parts of a Snappy stream that can be decompressed without what precedes them.
//!
//! A stream is its decompressed size, and then *elements*: literals, and copies of earlier output. The usual
//! compressors start afresh after every 64 KiB, so no copy reaches back across those points.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::{Error, Result};

use super::Codec;

/// Describes the output of some consecutive elements. Stored in file layouts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SnappySegment {
    pub decompressed_size_bytes: u32,
    /// Where its whole values start, and their size.
    plain_offset: u32,
    pub plain_size_bytes: u32,
}

impl SnappySegment {
    pub fn decompress_values(self, elements: &[u8]) -> Result<Bytes> {
        // The size of a stream is a varint, as in postcard.
        let mut stream =
            postcard::to_stdvec(&self.decompressed_size_bytes).expect("a number serializes");
        stream.extend_from_slice(elements);
        let output =
            Codec::Snappy.decompress(stream.into(), self.decompressed_size_bytes as usize)?;
        let (start, size_bytes) = (self.plain_offset as usize, self.plain_size_bytes as usize);
        match start + size_bytes <= output.len() {
            true => Ok(output.slice(start..start + size_bytes)),
            false => Err(Error::corrupt("a segment of a page is shorter than its values")),
        }
    }
}

/// The start of an element, or the end of the stream.
#[derive(Clone, Copy)]
struct Position {
    input: usize,
    output: usize,
}

impl Position {
    /// Moves past one element, and returns the first byte of the output that it needs or writes.
    fn skip_element(&mut self, stream: &[u8]) -> Option<usize> {
        let (tag, start) = (usize::from(*stream.get(self.input)?), self.input + 1);
        let read_integer = |size_bytes: usize| {
            let bytes = stream.get(start..start + size_bytes)?;
            Some(bytes.iter().rfold(0, |sum, byte| sum << 8 | usize::from(*byte)))
        };
        let (input_bytes, output_bytes, distance) = match (tag & 3, tag >> 2) {
            (0, length @ ..60) => (length + 1, length + 1, 0),
            (0, code) => {
                let length = read_integer(code - 59)? + 1;
                (code - 59 + length, length, 0)
            }
            (1, bits) => (1, 4 + (bits & 7), bits >> 3 << 8 | read_integer(1)?),
            (2, length) => (2, length + 1, read_integer(2)?),
            (_, length) => (4, length + 1, read_integer(4)?),
        };
        let first_byte = self.output.checked_sub(distance)?;
        *self = Self { input: start + input_bytes, output: self.output + output_bytes };
        Some(first_byte)
    }
}

/// Divides the values that are the last `plain_size_bytes` of the output of a valid `stream` into segments of at least
/// `min_size_bytes`. Each comes with its range of `stream`, which overlaps the next one's if a value lies in both.
pub(crate) fn split_snappy_values(
    stream: &[u8],
    plain_size_bytes: usize,
    value_size_bytes: usize,
    min_size_bytes: usize,
) -> Option<Vec<(Range<usize>, SnappySegment)>> {
    let (size_bytes, elements) = postcard::take_from_bytes::<u32>(stream).ok()?;
    let plain_start = (size_bytes as usize).checked_sub(plain_size_bytes)?;
    let mut position = Position { input: stream.len() - elements.len(), output: 0 };
    let mut starts = vec![position];
    while position.input < stream.len() {
        let min_start = starts.last()?.output.max(plain_start) + min_size_bytes;
        if position.output >= min_start && position.output + min_size_bytes <= size_bytes as usize {
            starts.push(position);
        }
        let first_byte = position.skip_element(stream)?;
        while starts.pop_if(|start| start.output > first_byte).is_some() {}
    }
    let find_first_value = |position: Position| {
        plain_start + position.output.saturating_sub(plain_start).next_multiple_of(value_size_bytes)
    };
    let mut segments = Vec::with_capacity(starts.len());
    for (&start, mut end) in starts.iter().zip(starts.iter().copied().skip(1).chain([position])) {
        let values = find_first_value(start)..find_first_value(end);
        while end.output < values.end {
            end.skip_element(stream)?;
        }
        let segment = SnappySegment {
            decompressed_size_bytes: (end.output - start.output) as u32,
            plain_offset: (values.start - start.output) as u32,
            plain_size_bytes: values.len() as u32,
        };
        segments.extend((!values.is_empty()).then_some((start.input..end.input, segment)));
    }
    Some(segments)
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn decompress_segments(
        stream: &[u8],
        plain_size_bytes: usize,
        min_size_bytes: usize,
    ) -> Vec<Bytes> {
        let segments = split_snappy_values(stream, plain_size_bytes, 4, min_size_bytes).unwrap();
        let decompress =
            |(range, it): (Range<_>, SnappySegment)| it.decompress_values(&stream[range]);
        segments.into_iter().map(decompress).collect::<Result<_>>().unwrap()
    }

    #[test]
    fn segments_hold_each_value_once() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for (max_byte, level_size_bytes) in [(255, 0), (255, 7), (3, 70_001), (0, 2)] {
            let bytes =
                (0..level_size_bytes + (1 << 20)).map(|_| random.random_range(0..=max_byte));
            let content: Vec<u8> = bytes.collect();
            let stream = snap::raw::Encoder::new().compress_vec(&content).unwrap();
            let parts = decompress_segments(&stream, 1 << 20, 100_000);
            assert!(parts.len() >= 8 && parts.iter().all(|part| part.len() % 4 == 0));
            assert!(parts.concat() == content[level_size_bytes..]);
        }
    }

    #[test]
    fn segment_includes_the_source_of_its_copies() {
        // Three literals of 4 bytes, and a copy of the second with an offset of 4 bytes.
        let stream = *b"\x10\x0cabcd\x0cefgh\x0cijkl\x0f\x08\0\0\0";
        assert_eq!(decompress_segments(&stream, 16, 4), [&b"abcd"[..], b"efghijklefgh"]);
    }
}
