//! Distinguishes the write token that an activation has recorded from every copy of it.

use std::time::Duration;

use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, Result};
use vlake_storage::Store;

const FORMAT: Format = Format { name: "activation record", magic: *b"VLAR", version: 1 };

/// The content of an activation record.
pub(super) struct Stamp {
    modified_at: Duration,
    version_tag: u64,
    /// If it is empty in a record, it is not compared.
    bucket_name: String,
}

impl Stamp {
    pub async fn read(store: &dyn Store, token_path: &str) -> Result<Self> {
        let token = store.head(token_path).await?;
        let token = token.ok_or_else(|| Error::unavailable(format!("{token_path} is absent")))?;
        let bucket_name = store.get_bucket_name().to_owned();
        Ok(Self { modified_at: token.modified_at, version_tag: token.version_tag, bucket_name })
    }

    pub fn encode(&self) -> Bytes {
        let metadata = Some((self.modified_at, self.version_tag));
        let payload = postcard::to_stdvec(&metadata).expect("integers serialize");
        FORMAT.seal([&payload, self.bucket_name.as_bytes()].concat())
    }

    /// Returns `None` for a damaged record, which `activate` replaces.
    pub fn decode(record: &[u8]) -> Option<Self> {
        let (metadata, name): (Option<_>, _) =
            postcard::take_from_bytes(FORMAT.open(record).ok()?).ok()?;
        let (modified_at, version_tag) = metadata?;
        Some(Self { modified_at, version_tag, bucket_name: str::from_utf8(name).ok()?.to_owned() })
    }

    /// Whether the token at `token_path`, which has `current`, is the one of this record.
    pub async fn matches_token(
        &self,
        current: &Self,
        store: &dyn Store,
        token_path: &str,
        record_path: &str,
    ) -> Result<bool> {
        let is_same_bucket = self.bucket_name.is_empty() || self.bucket_name == current.bucket_name;
        if !is_same_bucket || self.modified_at != current.modified_at {
            return Ok(false);
        }
        if self.version_tag == current.version_tag {
            return Ok(true);
        }
        // Both `chown` and `cp -a` change only the tag. Only the copy is newer than its record.
        let times = store.read_creation_time(token_path).await?.zip(store.head(record_path).await?);
        Ok(times.is_some_and(|(created_at, record)| created_at <= record.modified_at))
    }
}

#[cfg(test)]
#[tokio::test]
async fn token_in_a_replica_of_its_bucket_does_not_match() {
    let create_stamp = |name: &str| Stamp {
        modified_at: Duration::from_secs(1),
        version_tag: 2,
        bucket_name: name.to_owned(),
    };
    let recorded = Stamp::decode(&create_stamp("primary").encode()).unwrap();
    let store = vlake_storage::MemoryStore::new();
    for (name, expected) in [("primary", true), ("replica", false)] {
        let is_match = recorded.matches_token(&create_stamp(name), &store, "token", "record").await;
        assert_eq!(is_match.unwrap(), expected);
    }
}
