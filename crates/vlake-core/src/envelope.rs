//! The frame of every stored object, or independently read part of one.
//!
//! ```text
//! | payload | magic: 4 bytes | format version: u32 | CRC-32 of all earlier bytes: u32 |
//! ```
//!
//! Integers are little-endian. The frame is a trailer so that the payload keeps the alignment of
//! its buffer.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

pub const TRAILER_SIZE_BYTES: usize = 12;

/// One kind of stored object.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// Names the kind in error messages.
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u32,
}

impl Format {
    /// Appends the trailer to `payload`.
    pub fn seal(&self, mut payload: Vec<u8>) -> Bytes {
        payload.reserve_exact(TRAILER_SIZE_BYTES);
        payload.extend_from_slice(&self.magic);
        payload.extend_from_slice(&self.version.to_le_bytes());
        payload.extend_from_slice(&crc32fast::hash(&payload).to_le_bytes());
        payload.into()
    }

    /// Verifies the trailer and returns the payload.
    pub fn open<'a>(&self, sealed: &'a [u8]) -> Result<&'a [u8]> {
        let name = self.name;
        let Some((payload, trailer)) = sealed.split_last_chunk::<TRAILER_SIZE_BYTES>() else {
            return Err(Error::corrupt(format!("{name} is truncated to {} bytes", sealed.len())));
        };
        let fields = trailer.as_chunks::<4>().0;
        let (magic, version, checksum) = (fields[0], fields[1], fields[2]);
        // A fuzzer cannot guess checksums, and would never get past this check.
        let is_intact =
            crc32fast::hash(&sealed[..sealed.len() - 4]) == u32::from_le_bytes(checksum);
        if !is_intact && !cfg!(fuzzing) {
            return Err(Error::corrupt(format!("{name} does not match its checksum")));
        }
        if magic != self.magic {
            return Err(Error::corrupt(format!("{name} has magic \"{}\"", magic.escape_ascii())));
        }
        // Not `Corrupt`: a newer release wrote the object, and it must not be repaired.
        let version = u32::from_le_bytes(version);
        if version != self.version {
            return Err(Error::internal(format!(
                "{name} has format version {version}, but this release reads version {}",
                self.version
            )));
        }
        Ok(payload)
    }

    /// Serializes `value` with postcard and seals it.
    pub fn encode<T: Serialize + ?Sized>(&self, value: &T) -> Bytes {
        self.seal(postcard::to_stdvec(value).expect("stored types serialize to a vector"))
    }

    pub fn decode<T: DeserializeOwned>(&self, sealed: &[u8]) -> Result<T> {
        postcard::from_bytes(self.open(sealed)?).map_err(|error| {
            Error::corrupt(format!("{} is malformed", self.name)).with_source(error)
        })
    }

    /// As [`Self::decode`], but an object of version 1 is decoded as `V1` and passed to `upgrade`.
    pub fn decode_or_upgrade<T: DeserializeOwned, V1: DeserializeOwned>(
        &self,
        sealed: &[u8],
        upgrade: impl FnOnce(V1) -> T,
    ) -> Result<T> {
        match read_version(sealed) {
            Some(1) => Self { version: 1, ..*self }.decode(sealed).map(upgrade),
            _ => self.decode(sealed),
        }
    }
}

/// The format version in the trailer of `sealed`, which is not verified.
pub fn read_version(sealed: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(sealed.last_chunk::<TRAILER_SIZE_BYTES>()?.as_chunks().0[1]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    const FORMAT: Format = Format { name: "example", magic: *b"EXPL", version: 1 };

    #[test]
    fn every_bit_flip_and_truncation_is_detected() {
        let sealed = FORMAT.encode(&(7u64, "text"));
        assert_eq!(FORMAT.decode::<(u64, String)>(&sealed).unwrap(), (7, "text".to_owned()));
        for bit in 0..sealed.len() * 8 {
            let mut damaged = sealed.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(FORMAT.open(&damaged).unwrap_err().kind(), ErrorKind::Corrupt);
            assert_eq!(FORMAT.open(&sealed[..bit / 8]).unwrap_err().kind(), ErrorKind::Corrupt);
        }
    }

    #[test]
    fn newer_version_is_named_and_not_reported_as_corruption() {
        let error = FORMAT.open(&Format { version: 2, ..FORMAT }.seal(vec![1])).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Internal);
        assert!(error.to_string().contains("format version 2"));
    }
}
