//! Distinguishes the write token that an activation has recorded from every copy of it.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::{Format, read_version};
use vlake_core::{Error, Result};
use vlake_storage::Store;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: Format = Format { name: "activation record", magic: *b"VLAR", version: 2 };
/// Has the same payload, and holds only for the tables whose uuids have its tag.
const CREATION_FORMAT: Format = Format { version: 3, ..FORMAT };

/// The content of an activation record.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamp {
    modified_at: Duration,
    version_tag: u64,
    /// See [`Store::read_creation_time`].
    created_at: Option<Duration>,
    /// If it is empty in a record, it is not compared.
    bucket_name: String,
}

impl Stamp {
    /// Returns `None` if the object does not exist.
    pub async fn read(store: &dyn Store, path: &str) -> Result<Option<Self>> {
        let Some(object) = store.head(path).await? else {
            return match store.confirm_presence(path).await? {
                true => Err(Error::unavailable(format!("another request is writing {path}"))),
                false => Ok(None),
            };
        };
        Ok(Some(Self {
            modified_at: object.modified_at,
            version_tag: object.version_tag,
            created_at: store.read_creation_time(path).await?,
            bucket_name: store.get_bucket_name().to_owned(),
        }))
    }

    pub fn encode(&self) -> Bytes {
        FORMAT.encode(self)
    }

    /// The record that precedes the first entry of a log.
    pub fn encode_for_creation(&self) -> Bytes {
        CREATION_FORMAT.encode(self)
    }

    /// Returns `None` for a damaged record, which `activate` replaces.
    pub fn decode(record: &[u8]) -> Option<Self> {
        let (version, payload) = CREATION_FORMAT.open_any_version(record).ok()?;
        if version >= FORMAT.version {
            return FORMAT.deserialize(payload).ok();
        }
        let (metadata, name): (Option<_>, _) = postcard::take_from_bytes(payload).ok()?;
        let ((modified_at, version_tag), name) = (metadata?, str::from_utf8(name).ok()?);
        Some(Self { modified_at, version_tag, created_at: None, bucket_name: name.to_owned() })
    }

    /// Whether the token that has `current` is the one of this record.
    pub fn matches_token(&self, current: &Self) -> bool {
        let is_same_bucket = self.bucket_name.is_empty() || self.bucket_name == current.bucket_name;
        // Both `chown` and `cp -a` change the tag. The copy is a newer file, or overwrites an older one.
        let is_same_file = self.version_tag == current.version_tag
            || self.created_at.is_some() && self.created_at == current.created_at;
        is_same_bucket && is_same_file && self.modified_at == current.modified_at
    }
}

/// Returns `None` unless a creation has written `record`. The stamp makes the tag differ in a copy of `token`.
pub(super) fn compute_creation_tag(token: &[u8], record: &[u8]) -> Option<u64> {
    (read_version(record) == Some(CREATION_FORMAT.version))
        .then(|| xxh3_64(&[token, record].concat()))
}

#[test]
fn token_in_a_replica_of_its_bucket_does_not_match() {
    let create_stamp = |name: &str| Stamp {
        modified_at: Duration::from_secs(1),
        version_tag: 2,
        created_at: None,
        bucket_name: name.to_owned(),
    };
    let metadata = postcard::to_stdvec(&Some((Duration::from_secs(1), 2u64))).unwrap();
    let first_version =
        Format { version: 1, ..FORMAT }.seal([&metadata[..], &b"primary"[..]].concat());
    for record in [create_stamp("primary").encode(), first_version] {
        let recorded = Stamp::decode(&record).unwrap();
        assert!(recorded.matches_token(&create_stamp("primary")));
        assert!(!recorded.matches_token(&create_stamp("replica")));
    }
}
