//! The lake table that a table follows, and the rule by which its version may change.
//!
//! A table is bound to one source. Within an epoch it only moves forward in that source's history, so a
//! late or repeated sync changes nothing. Every other change begins a new epoch, which only an explicit
//! request does. No clock takes part. See journal/source-binding.md.

use serde::{Deserialize, Serialize};
use vlake_core::{Error, ErrorKind, Result, SnapshotId};

use crate::DeletionVectors;
use crate::state::State;
use crate::state::apply::require;

/// A version of the lake table that a table follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceVersion {
    pub location: String,
    pub version: String,
    /// Tells versions of the same name apart. The catalog only compares it.
    pub fingerprint: String,
    /// `None` if a release before format version 4 has synced this version.
    #[serde(default)]
    pub binding: Option<SourceBinding>,
}

/// The identity of a source, and the position of the synced version in its history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBinding {
    /// Increases when the table is attached to a source, or its source is replaced.
    pub epoch: u64,
    pub uuid: String,
    /// Part of the identity of a Delta table, whose copies have its UUID and histories of their own.
    pub directory: Option<String>,
    /// The Delta version, or a hash that identifies the Iceberg metadata file.
    pub commit_id: Option<u64>,
    /// The Iceberg metadata file, from which a replacement finds the commits that it abandons.
    pub metadata_path: Option<String>,
    /// The Delta version, or the Iceberg `last-sequence-number`.
    pub sequence_number: Option<i64>,
    /// The Iceberg snapshot with `sequence_number`, unless an abandoned commit may have it too.
    #[serde(default)]
    pub last_snapshot_id: Option<i64>,
    /// The commits that a replacement has rolled back. Their descendants are refused too.
    pub abandoned_commit_ids: Vec<u64>,
    /// The highest sequence number that an abandoned commit can have, if that is known.
    #[serde(default)]
    pub max_abandoned_sequence_number: Option<i64>,
    /// The hash of the last entry of the Iceberg `snapshot-log`, which orders commits that add no snapshot.
    #[serde(default)]
    pub snapshot_log_hash: Option<u64>,
    /// The abandoned commits that may have been in progress at the replacement: children of the synced commit
    /// that had no child. A sync leaves them out of the ancestors, because only a live commit gets a child.
    #[serde(default)]
    pub unconfirmed_commit_ids: Vec<u64>,
}

/// A compare-and-swap. `None` is a table that follows no source.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceChange {
    pub expected: Option<SourceVersion>,
    pub new: Option<SourceVersion>,
    /// The snapshot whose files were compared with `new`. Every later or pending write conflicts.
    pub planned_snapshot: Option<SnapshotId>,
    /// The commit ids of the known ancestors of `new`, from its parent backwards.
    #[serde(default)]
    pub ancestor_ids: Vec<u64>,
    /// For files that stay, all positions of skipped rows that `new` has deleted, if those have changed.
    #[serde(default)]
    pub deleted_skipped_positions: DeletionVectors,
    /// The same for the added files, by the file's index in the operation.
    #[serde(default)]
    pub deleted_skipped_added_positions: DeletionVectors,
}

impl SourceVersion {
    pub fn get_epoch(&self) -> u64 {
        self.binding.as_ref().map_or(0, |binding| binding.epoch)
    }
}

impl SourceBinding {
    pub fn is_same_source(&self, other: &Self) -> bool {
        self.uuid == other.uuid && self.directory == other.directory
    }

    /// Whether `commit_id` is the synced commit or an abandoned one.
    pub fn is_known_commit(&self, commit_id: u64) -> bool {
        self.commit_id == Some(commit_id) || self.abandoned_commit_ids.contains(&commit_id)
    }

    /// Fails with `SourceMismatch` if `new` is of another source, and with `StaleMetadata` unless it is the
    /// synced commit or a later one. Its nearest known ancestor decides. Without one its sequence number
    /// does, which must also exceed those of the abandoned commits.
    pub fn check_successor(&self, new: &Self, ancestor_ids: &[u64]) -> Result<()> {
        if !self.is_same_source(new) {
            let message = format!("the source is {new}, but the table follows {self}");
            return Err(Error::new(ErrorKind::SourceMismatch, message));
        }
        let mut commit_ids = new.commit_id.iter().chain(ancestor_ids).copied();
        let is_above_abandoned =
            self.max_abandoned_sequence_number.is_some_and(|it| new.sequence_number > Some(it));
        let has_higher_number = (self.abandoned_commit_ids.is_empty() || is_above_abandoned)
            && self.sequence_number.is_some()
            && new.sequence_number > self.sequence_number;
        let problem = match commit_ids.find(|commit_id| self.is_known_commit(*commit_id)) {
            Some(commit_id) if self.commit_id == Some(commit_id) => return Ok(()),
            Some(_) => "is on a branch that a replacement of the source has abandoned",
            None if has_higher_number => return Ok(()),
            None => "does not descend from the synced one",
        };
        Err(Error::new(ErrorKind::StaleMetadata, format!("the source's version {problem}")))
    }
}

impl std::fmt::Display for SourceBinding {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "UUID {:?}", self.uuid)?;
        self.directory.iter().try_for_each(|directory| write!(formatter, " in {directory:?}"))
    }
}

impl SourceChange {
    pub(crate) fn check(&self, state: &State) -> Result<()> {
        if let Some(snapshot) = self.planned_snapshot {
            require!(
                state.is_unchanged_since(snapshot),
                "the table has changed since planned_snapshot {snapshot}"
            );
        }
        let is_pending = state.pending.iterate_replacements().any(|it| it.source.is_some());
        require!(!is_pending, "another version of the source is pending");
        require!(
            state.source.as_deref() == self.expected.as_ref(),
            "the table is no longer at the expected version of its source"
        );
        let current = state.source.as_ref().and_then(|version| version.binding.as_ref());
        let (Some(current), Some(new)) = (current, &self.new) else { return Ok(()) };
        match &new.binding {
            Some(new) if new.epoch > current.epoch => Ok(()),
            Some(new) if new.epoch == current.epoch => {
                current.check_successor(new, &self.ancestor_ids)
            }
            _ => Err(Error::conflict(format!("the source's epoch is already {}", current.epoch))),
        }
    }
}

/// The rows of a table that follows a source change only with the source's version.
pub(crate) fn check_no_source(state: &State) -> Result<()> {
    match state.get_latest_source().or(state.source.as_deref()) {
        None => Ok(()),
        Some(SourceVersion { location, .. }) => Err(Error::invalid_argument(format!(
            "table {:?} follows {location}: change the rows there, and sync",
            state.identity.name
        ))),
    }
}
