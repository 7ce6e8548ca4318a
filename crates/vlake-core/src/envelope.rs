//! The frame of every stored object, or independently read part of one.
//!
//! ```text
//! | payload | magic: 4 bytes | format version: u32 | CRC-32 of all earlier bytes: u32 |
//! ```
//!
//! Integers are little-endian. The frame is a trailer so that the payload keeps the alignment of
//! its buffer. The high 24 bits of the version can hold a [`PathTag`].

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result, record_cpu_work, tagged};

pub const TRAILER_SIZE_BYTES: usize = 12;

/// Is set in a version field that has a tag.
const TAG_FLAG: u32 = 1 << 31;
const TAGGED_VERSION_MASK: u32 = 0xff;

/// 23 bits of the hash of an object's path. In each trailer of the object, they distinguish its parts from
/// those of another object, whose checksums are valid too. The default adds no tag.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathTag(u32);

impl PathTag {
    pub fn from_path(path: &str) -> Self {
        Self(TAG_FLAG | crc32fast::hash(path.as_bytes()) & !TAGGED_VERSION_MASK)
    }

    /// Sets the tag of the last trailer of `sealed`, and reads no other bytes.
    pub fn bind_envelope(self, sealed: Bytes) -> Bytes {
        let mut sealed = Vec::from(sealed);
        let trailer =
            sealed.last_chunk_mut::<TRAILER_SIZE_BYTES>().expect("sealed ends with a trailer");
        let fields = trailer.as_chunks_mut::<4>().0;
        let version = (remove_tag(u32::from_le_bytes(fields[1])) | self.0).to_le_bytes();
        // CRC-32 is affine, and the version is the last field that it covers.
        let change = crc32fast::hash(&fields[1]) ^ crc32fast::hash(&version);
        (fields[1], fields[2]) = (version, (u32::from_le_bytes(fields[2]) ^ change).to_le_bytes());
        sealed.into()
    }

    /// Sets the tag of each envelope of `object`, which is a sequence of them. For tests that copy an object.
    pub fn bind_object(self, object: &[u8]) -> Bytes {
        let (mut output, mut start) = (Vec::new(), 0);
        for (offset, trailer) in object.array_windows::<TRAILER_SIZE_BYTES>().enumerate() {
            let end = offset + TRAILER_SIZE_BYTES;
            if offset >= start
                && trailer.starts_with(b"VL")
                && trailer.ends_with(&crc32fast::hash(&object[start..end - 4]).to_le_bytes())
            {
                output.extend(self.bind_envelope(Bytes::copy_from_slice(&object[start..end])));
                start = end;
            }
        }
        assert_eq!(start, object.len(), "object does not end with an envelope");
        output.into()
    }

    /// `bytes` is the result of one read of `path`, which ends with an envelope. Fails with `Corrupt` if
    /// that has the tag of another path. One without a tag passes, because earlier releases wrote none.
    pub fn check_read(path: &str, bytes: &[u8]) -> Result<()> {
        let field = read_version_field(bytes).unwrap_or(0);
        if field & TAG_FLAG == 0 || field & !TAGGED_VERSION_MASK == Self::from_path(path).0 {
            return Ok(());
        }
        Err(Error::corrupt(format!("{path} is damaged, or has the content of another object")))
    }
}

fn remove_tag(version_field: u32) -> u32 {
    if version_field & TAG_FLAG == 0 { version_field } else { version_field & TAGGED_VERSION_MASK }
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
        let version = remove_tag(u32::from_le_bytes(version));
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

    /// Serializes `value` with [`tagged`] fields and seals it.
    pub fn encode_tagged<T: Serialize + ?Sized>(&self, value: &T) -> Bytes {
        self.seal(tagged::serialize(value))
    }

    pub fn decode_tagged<T: DeserializeOwned>(&self, sealed: &[u8]) -> Result<T> {
        self.deserialize_tagged(self.open(sealed)?)
    }

    /// As [`Self::deserialize`], for a payload with [`tagged`] fields.
    pub fn deserialize_tagged<T: DeserializeOwned>(&self, payload: &[u8]) -> Result<T> {
        tagged::deserialize(self.name, payload)
    }

    /// Decodes every version up to this format's. Version 1 is decoded as `V1` and passed to `upgrade`.
    pub fn decode_or_upgrade<T: DeserializeOwned, V1: DeserializeOwned>(
        &self,
        sealed: &[u8],
        upgrade: impl FnOnce(V1) -> T,
    ) -> Result<T> {
        match self.open_any_version(sealed)? {
            (1, payload) => self.deserialize(payload).map(upgrade),
            (_, payload) => self.deserialize(payload),
        }
    }
}

/// The format version in the trailer of `sealed`, which is not verified.
pub fn read_version(sealed: &[u8]) -> Option<u32> {
    read_version_field(sealed).map(remove_tag)
}

fn read_version_field(sealed: &[u8]) -> Option<u32> {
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
    fn tagged_envelope_opens_and_passes_only_for_its_path() {
        let mut sealed = FORMAT.seal(vec![7; 100]);
        PathTag::check_read("any", &sealed).unwrap();
        for path in ["first", "second"] {
            sealed = PathTag::from_path(path).bind_envelope(sealed);
            assert_eq!(
                (FORMAT.open(&sealed).unwrap(), read_version(&sealed)),
                (&[7; 100][..], Some(1))
            );
            PathTag::check_read(path, &sealed).unwrap();
            assert_eq!(
                PathTag::check_read("other", &sealed).unwrap_err().kind(),
                ErrorKind::Corrupt
            );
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
    fn newer_version_is_named_and_not_reported_as_corruption() {
        let error = FORMAT.open(&Format { version: 2, ..FORMAT }.seal(vec![1])).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Internal);
        assert!(error.to_string().contains("format version 2"));
    }
}
