//! The frame of every stored object, or independently read part of one.
//!
//! ```text
//! | payload | magic: 4 bytes | format version: u32 | CRC-32 of all earlier bytes: u32 |
//! ```
//!
//! Integers are little-endian. The frame is a trailer so that the payload keeps the alignment of
//! its buffer.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Error, Result, record_cpu_work};

pub const TRAILER_SIZE_BYTES: usize = 12;

tokio::task_local! {
    /// The format version of the payload that is being deserialized. A message between nodes has none.
    static PAYLOAD_VERSION: u32;
}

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

    /// Verifies the trailer and returns the payload, which must have exactly this format's version.
    pub fn open<'a>(&self, sealed: &'a [u8]) -> Result<&'a [u8]> {
        match self.open_any_version(sealed)? {
            (version, payload) if version == self.version => Ok(payload),
            (version, _) => Err(self.create_version_error(version)),
        }
    }

    /// Verifies the trailer, and returns a version from 1 to this format's with the payload.
    pub fn open_any_version<'a>(&self, sealed: &'a [u8]) -> Result<(u32, &'a [u8])> {
        let name = self.name;
        let Some((payload, trailer)) = sealed.split_last_chunk::<TRAILER_SIZE_BYTES>() else {
            return Err(Error::corrupt(format!("{name} is truncated to {} bytes", sealed.len())));
        };
        let fields = trailer.as_chunks::<4>().0;
        let (magic, version, checksum) = (fields[0], fields[1], fields[2]);
        record_cpu_work(sealed.len() as u64);
        // A fuzzer cannot guess checksums, and would never get past this check.
        let is_intact =
            crc32fast::hash(&sealed[..sealed.len() - 4]) == u32::from_le_bytes(checksum);
        if !is_intact && !cfg!(fuzzing) {
            return Err(Error::corrupt(format!("{name} does not match its checksum")));
        }
        if magic != self.magic {
            return Err(Error::corrupt(format!("{name} has magic \"{}\"", magic.escape_ascii())));
        }
        let version = u32::from_le_bytes(version);
        if !(1..=self.version).contains(&version) {
            return Err(self.create_version_error(version));
        }
        Ok((version, payload))
    }

    /// Not `Corrupt`: another release wrote the object, and it must not be repaired.
    fn create_version_error(&self, version: u32) -> Error {
        Error::internal(format!(
            "{} has format version {version}, but this release reads version {}",
            self.name, self.version
        ))
    }

    /// Serializes `value` with postcard and seals it.
    pub fn encode<T: Serialize + ?Sized>(&self, value: &T) -> Bytes {
        self.seal(postcard::to_stdvec(value).expect("stored types serialize to a vector"))
    }

    pub fn decode<T: DeserializeOwned>(&self, sealed: &[u8]) -> Result<T> {
        self.deserialize(self.open(sealed)?)
    }

    /// Deserializes a payload that [`Self::open_any_version`] has returned.
    pub fn deserialize<T: DeserializeOwned>(&self, payload: &[u8]) -> Result<T> {
        postcard::from_bytes(payload).map_err(|error| {
            Error::corrupt(format!("{} is malformed", self.name)).with_source(error)
        })
    }

    /// As [`Self::deserialize`], for a type with fields that use [`default_before_v3`] or
    /// [`upgrade_before_v3`].
    pub fn deserialize_version<T: DeserializeOwned>(
        &self,
        version: u32,
        payload: &[u8],
    ) -> Result<T> {
        run_with_version(version, || self.deserialize(payload))
    }

    /// Decodes every version up to this format's. Version 1 is decoded as `V1` and passed to `upgrade`.
    pub fn decode_or_upgrade<T: DeserializeOwned, V1: DeserializeOwned>(
        &self,
        sealed: &[u8],
        upgrade: impl FnOnce(V1) -> T,
    ) -> Result<T> {
        match self.open_any_version(sealed)? {
            (1, payload) => self.deserialize_version(1, payload).map(upgrade),
            (version, payload) => self.deserialize_version(version, payload),
        }
    }
}

/// Runs `deserialize` on a part of a payload of format `version`.
pub fn run_with_version<T>(version: u32, deserialize: impl FnOnce() -> T) -> T {
    PAYLOAD_VERSION.sync_scope(version, deserialize)
}

/// For `#[serde(deserialize_with)]` on a field that format version 3 has added. An older payload
/// has no bytes for it, and it gets its default.
pub fn default_before_v3<'de, D, T>(input: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if is_payload_before_v3() { Ok(T::default()) } else { T::deserialize(input) }
}

/// For `#[serde(deserialize_with)]` on a field whose type format version 3 has changed. An older
/// payload holds `Old`, a frozen copy of the earlier type.
pub fn upgrade_before_v3<'de, D, Old, T>(input: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    Old: Deserialize<'de> + Into<T>,
    T: Deserialize<'de>,
{
    if is_payload_before_v3() {
        Old::deserialize(input).map(Old::into)
    } else {
        T::deserialize(input)
    }
}

fn is_payload_before_v3() -> bool {
    PAYLOAD_VERSION.try_get().is_ok_and(|version| version < 3)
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
    fn older_version_opens_only_for_a_reader_that_asks_for_it() {
        let (sealed, newer_format) = (FORMAT.seal(vec![7]), Format { version: 2, ..FORMAT });
        assert_eq!(newer_format.open_any_version(&sealed).unwrap(), (1, &[7][..]));
        assert_eq!(newer_format.open(&sealed).unwrap_err().kind(), ErrorKind::Internal);
        assert!(FORMAT.open_any_version(&newer_format.seal(vec![7])).is_err());
    }

    #[test]
    fn nested_fields_of_version_3_are_upgraded_in_older_payloads() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Record {
            #[serde(deserialize_with = "default_before_v3")]
            added: Option<u8>,
            #[serde(deserialize_with = "upgrade_before_v3::<_, bool, _>")]
            changed: f64,
        }
        let format = Format { version: 3, ..FORMAT };
        let decode =
            |sealed: Bytes| format.decode_or_upgrade(&sealed, |it: Vec<Record>| it).unwrap();
        for version in [1, 2] {
            let sealed = Format { version, ..FORMAT }.encode(&vec![true, false]);
            assert_eq!(decode(sealed), [1.0, 0.0].map(|changed| Record { added: None, changed }));
        }
        let records = vec![Record { added: Some(7), changed: 0.5 }];
        assert_eq!(decode(format.encode(&records)), records);
        let message = postcard::to_stdvec(&records).unwrap();
        assert_eq!(postcard::from_bytes::<Vec<Record>>(&message).unwrap(), records);
    }

    #[test]
    fn newer_version_is_named_and_not_reported_as_corruption() {
        let error = FORMAT.open(&Format { version: 2, ..FORMAT }.seal(vec![1])).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Internal);
        assert!(error.to_string().contains("format version 2"));
    }
}
