//! The keys of the key index, and their records. `log::keys` stores and searches its runs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Environment, Error, ErrorKind, FileId, Result, SnapshotId};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::state::{ObjectUse, State};
use crate::{IdempotencyKey, Receipt};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub(crate) struct Key(pub KeyBytes);

pub(crate) type KeyBytes = [u8; 16];

impl Key {
    pub fn for_path(path: &str) -> Self {
        Self(xxh3_128_with_seed(path.as_bytes(), 1).to_be_bytes())
    }

    /// Its record has the receipt of the snapshot that made a pending write visible.
    pub fn for_pending_write(first_file_id: FileId) -> Self {
        Self(xxh3_128_with_seed(&first_file_id.to_le_bytes(), 2).to_be_bytes())
    }

    /// Its record has the latest verified version tag of a registered file.
    pub fn for_file_tag(file_id: FileId) -> Self {
        Self(xxh3_128_with_seed(&file_id.to_le_bytes(), 7).to_be_bytes())
    }

    /// Its record has the summary of the update or the delete by filter that was committed with `key`.
    pub fn for_row_change(key: Self) -> Self {
        Self(xxh3_128_with_seed(&key.0, 20).to_be_bytes())
    }

    /// Its record has the latest snapshot that reserved `name` for a creation or a drop.
    pub fn for_reserved_name(name: &str) -> Self {
        Self(xxh3_128_with_seed(name.as_bytes(), 30).to_be_bytes())
    }

    /// Its record tells whether a drop or a creation of `name` was the later one.
    pub fn for_dropped_name(name: &str) -> Self {
        Self(xxh3_128_with_seed(name.as_bytes(), 47).to_be_bytes())
    }

    /// Its record has the rank of a file that has become visible after later ones.
    pub fn for_late_file(file_id: FileId) -> Self {
        Self(xxh3_128_with_seed(&file_id.to_le_bytes(), 31).to_be_bytes())
    }

    /// It has a record if the write was acknowledged with its commit, before it was visible.
    pub fn for_acknowledged_write(first_file_id: FileId) -> Self {
        Self(xxh3_128_with_seed(&first_file_id.to_le_bytes(), 3).to_be_bytes())
    }
}

impl From<u128> for Key {
    fn from(value: u128) -> Self {
        Self(value.to_be_bytes())
    }
}

impl From<Key> for u128 {
    fn from(key: Key) -> Self {
        Self::from_be_bytes(key.0)
    }
}

/// Identifies one commit across forwarding and retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitKey {
    pub key: Key,
    pub content_hash: u64,
}

impl CommitKey {
    /// The hash of the client's key, or a random operation id.
    pub fn new(environment: &Environment, key: Option<&IdempotencyKey>) -> Self {
        let generate =
            || Self { key: Key(environment.generate_id().to_be_bytes()), content_hash: 0 };
        key.map_or_else(generate, Self::from)
    }

    /// Checks that the earlier commit with this key was the same request.
    pub fn check_content(&self, content_hash: u64) -> Result<()> {
        if content_hash == self.content_hash {
            return Ok(());
        }
        let message = "Idempotency-Key was already used for a request with other content";
        Err(Error::new(ErrorKind::IdempotencyKeyReused, message))
    }

    /// The receipt of the earlier commit with this key, if `record` describes one.
    pub fn get_receipt(
        &self,
        record: Option<&KeyRecord>,
        state: &State,
    ) -> Result<Option<Receipt>> {
        match record.filter(|record| record.is_live(state)) {
            Some(KeyRecord::Commit { content_hash, receipt }) => {
                self.check_content(*content_hash).map(|()| Some(*receipt))
            }
            _ => Ok(None),
        }
    }
}

impl From<&IdempotencyKey> for CommitKey {
    fn from(IdempotencyKey { key, content_hash }: &IdempotencyKey) -> Self {
        Self {
            key: Key(xxh3_128_with_seed(key.as_bytes(), 0).to_be_bytes()),
            content_hash: (content_hash ^ content_hash >> 64) as u64,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeyRecord {
    Commit {
        content_hash: u64,
        receipt: Receipt,
    },
    /// A path that format version 1 has registered. Its removal writes a `File` record.
    Path {
        snapshot: SnapshotId,
    },
    /// The latest file at a registered path.
    File {
        snapshot: SnapshotId,
        file_id: FileId,
    },
    /// The latest tag under which a registered file has passed its checksums.
    FileTag {
        snapshot: SnapshotId,
        version_tag: u64,
    },
}

impl KeyRecord {
    pub fn get_snapshot(&self) -> SnapshotId {
        match self {
            Self::Commit { receipt, .. } => receipt.snapshot,
            Self::Path { snapshot }
            | Self::File { snapshot, .. }
            | Self::FileTag { snapshot, .. } => *snapshot,
        }
    }

    /// For the record of a path.
    pub fn is_registered(&self, state: &State) -> bool {
        !matches!(self, Self::File { file_id, .. } if state.removals.files.contains(*file_id))
    }

    /// For the record of `path`. Fails if that is registered, or has been after `listed_snapshot`.
    pub fn check_path_is_new(
        &self,
        path: &str,
        state: &State,
        listed_snapshot: Option<SnapshotId>,
    ) -> Result<()> {
        let problem = match listed_snapshot {
            _ if self.is_registered(state) => "is already registered".to_owned(),
            Some(snapshot) if self.get_snapshot() > snapshot => format!(
                "was registered or removed by another write after its listing at snapshot \
                 {snapshot}: list the directory again"
            ),
            _ => return Ok(()),
        };
        Err(Error::invalid_argument(format!("path {path:?} {problem}")))
    }

    pub fn is_live(&self, state: &State) -> bool {
        !matches!(self, Self::Commit { .. })
            || self.get_snapshot() >= state.watermarks.oldest_key_snapshot
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRun {
    /// No record is newer.
    pub last_snapshot: SnapshotId,
    pub record_count: usize,
    /// The first key and the path of each chunk, in key order.
    pub chunks: Vec<(Key, Arc<str>)>,
}

impl KeyRun {
    pub fn list_objects(&self) -> impl Iterator<Item = ObjectUse> {
        self.chunks.iter().map(|(_, path)| path.into())
    }
}
