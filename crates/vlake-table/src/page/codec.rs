//! Page decompression into a buffer of the declared size. The `parquet` crate lets gzip, Brotli and
//! LZ4 streams grow without a limit.

use std::io::{self, Read};

use bytes::Bytes;
use parquet::basic::CompressionCodec;
use serde::{Deserialize, Serialize};
use vlake_core::{Error, Result};

use super::ByteReader;

/// Stored in file layouts: add variants at the end only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Codec {
    Uncompressed,
    Snappy,
    Gzip,
    Brotli,
    Zstd,
    Lz4Raw,
    /// Hadoop's framing of LZ4 blocks, or one raw block.
    Lz4Hadoop,
}

impl Codec {
    pub fn from_parquet(codec: CompressionCodec) -> Result<Self> {
        Ok(match codec {
            CompressionCodec::UNCOMPRESSED => Self::Uncompressed,
            CompressionCodec::SNAPPY => Self::Snappy,
            CompressionCodec::GZIP => Self::Gzip,
            CompressionCodec::BROTLI => Self::Brotli,
            CompressionCodec::ZSTD => Self::Zstd,
            CompressionCodec::LZ4_RAW => Self::Lz4Raw,
            CompressionCodec::LZ4 => Self::Lz4Hadoop,
            CompressionCodec::LZO => return Err(Error::corrupt("codec LZO is not supported")),
        })
    }

    pub fn decompress(self, input: Bytes, size_bytes: usize) -> Result<Bytes> {
        // An empty section has no compressed stream.
        if self == Self::Uncompressed || size_bytes == 0 {
            return Ok(input);
        }
        let mut output = vec![0; size_bytes];
        let written_size_bytes = self.decompress_into(&input, &mut output).map_err(|error| {
            Error::corrupt(format!("{} data is malformed", self.get_name())).with_source(error)
        })?;
        if written_size_bytes != size_bytes {
            return Err(Error::corrupt(format!(
                "{} data does not expand to its declared {size_bytes} bytes",
                self.get_name()
            )));
        }
        Ok(output.into())
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Uncompressed => "uncompressed",
            Self::Snappy => "Snappy",
            Self::Gzip => "gzip",
            Self::Brotli => "Brotli",
            Self::Zstd => "Zstandard",
            Self::Lz4Raw | Self::Lz4Hadoop => "LZ4",
        }
    }

    fn decompress_into(self, input: &[u8], output: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Uncompressed => unreachable!("uncompressed data is not copied"),
            Self::Snappy => Ok(snap::raw::Decoder::new().decompress(input, output)?),
            Self::Gzip => read_stream(flate2::bufread::MultiGzDecoder::new(input), output),
            Self::Brotli => read_stream(brotli::Decompressor::new(input, 64 << 10), output),
            Self::Zstd => zstd::bulk::decompress_to_buffer(input, output),
            Self::Lz4Raw => decompress_lz4_block(input, output),
            Self::Lz4Hadoop => decompress_lz4_hadoop(input, output)
                .map_or_else(|| decompress_lz4_block(input, output), Ok),
        }
    }
}

/// Returns more than the size of `output` if the stream is longer.
fn read_stream(mut stream: impl Read, output: &mut [u8]) -> io::Result<usize> {
    stream.read_exact(output)?;
    Ok(output.len() + stream.read(&mut [0])?)
}

fn decompress_lz4_block(input: &[u8], output: &mut [u8]) -> io::Result<usize> {
    lz4_flex::block::decompress_into(input, output).map_err(io::Error::other)
}

/// A frame is its decompressed size, followed by blocks that each start with their compressed size.
fn decompress_lz4_hadoop(input: &[u8], output: &mut [u8]) -> Option<usize> {
    let read_size = |reader: &mut ByteReader<'_>| {
        Some(u32::from_be_bytes(reader.read_bytes(4).ok()?.try_into().ok()?) as usize)
    };
    let mut reader = ByteReader(input);
    let mut offset = 0;
    while !reader.0.is_empty() {
        let frame_end = offset + read_size(&mut reader)?;
        while offset < frame_end {
            let block_size_bytes = read_size(&mut reader)?;
            let block = reader.read_bytes(block_size_bytes).ok()?;
            offset += decompress_lz4_block(block, output.get_mut(offset..frame_end)?).ok()?;
        }
    }
    Some(offset)
}
