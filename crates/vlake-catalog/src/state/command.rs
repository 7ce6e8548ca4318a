//! What a log entry holds: commands, each a change with the key that makes it apply at most once.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{RowId, SnapshotId};

use crate::state::checkpoint::Checkpoint;
use crate::state::keys::CommitKey;
use crate::state::upgrade::Upgrade;
use crate::state::{ObjectUse, Watermarks};
use crate::{DataFile, Operation, RemovedFile};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a command holds its change in an `Arc`")]
pub(crate) enum Change {
    Operation(Operation),
    /// Expires snapshots, moves the fence and forgets keys. A lower value changes nothing.
    /// Requires that the table's retention is at most the `retention_seconds` that was applied.
    RaiseWatermarks {
        watermarks: Watermarks,
        retention_seconds: u64,
    },
    /// Requires its parent to be the latest checkpoint.
    Checkpoint(Checkpoint),
    /// Requires that the table is not upgraded, and has had no operation since the upgrade read it.
    Upgrade(Box<Upgrade>),
    /// GC has deleted the removed files and the objects that only the snapshots before this had.
    RecordSweep {
        oldest_snapshot: SnapshotId,
    },
    /// No cache holds a row of the purges up to the one with `snapshot`, which GC has collected.
    CompletePurge {
        snapshot: SnapshotId,
    },
    /// Upgrades a table of version 4, whose objects stay as they are.
    RaiseFormatVersion {
        string_attributes: Vec<Arc<str>>,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct Command {
    pub key: CommitKey,
    pub change: Arc<Change>,
    /// The object that holds `change`, if it is too large for a log entry.
    pub side_object: Option<Arc<str>>,
}

/// A [`Command`] as it is logged and forwarded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredCommand {
    pub key: CommitKey,
    pub payload: Payload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    Inline(Arc<Change>),
    SideObject(Arc<str>),
    /// Of an operation without [`Operation::get_deleted_ids`]. The entry still tells that once GC has deleted
    /// the object.
    SideObjectWithoutDeletes(Arc<str>),
}

impl Payload {
    pub fn get_side_object(&self) -> Option<&Arc<str>> {
        match self {
            Self::Inline(_) => None,
            Self::SideObject(path) | Self::SideObjectWithoutDeletes(path) => Some(path),
        }
    }
}

impl Operation {
    /// The ids of a delete or an upsert.
    pub(crate) fn get_deleted_ids(&self) -> Option<&Arc<[RowId]>> {
        match self {
            Self::Delete { ids } | Self::Upsert { ids, .. } => Some(ids),
            Self::GatedWrite { replaced_ids, .. } => replaced_ids.as_ref(),
            _ => None,
        }
    }
}

impl From<&Command> for StoredCommand {
    fn from(command: &Command) -> Self {
        let has_no_deletes =
            matches!(&*command.change, Change::Operation(it) if it.get_deleted_ids().is_none());
        let payload = match &command.side_object {
            Some(path) if has_no_deletes => Payload::SideObjectWithoutDeletes(path.clone()),
            Some(path) => Payload::SideObject(path.clone()),
            None => Payload::Inline(command.change.clone()),
        };
        Self { key: command.key, payload }
    }
}

impl Command {
    /// The objects that the submitter may have stored with `Store::put_unsynced`.
    pub fn list_unsynced_paths(&self) -> impl Iterator<Item = &Arc<str>> {
        let files = match &*self.change {
            Change::Operation(
                Operation::Append { files }
                | Operation::Upsert { files, .. }
                | Operation::GatedWrite { files, is_registration: false, .. },
            ) => &files[..],
            _ => &[],
        };
        let indexes = files.iter().filter_map(|file| Some(&file.index.as_ref()?.path));
        files.iter().map(|file| &file.path).chain(indexes).chain(&self.side_object)
    }

    /// The objects that the command references, apart from those of [`Change::get_files`].
    pub fn list_objects(&self) -> Vec<ObjectUse> {
        let mut objects: Vec<ObjectUse> = self.side_object.iter().map(Into::into).collect();
        match &*self.change {
            Change::Checkpoint(checkpoint) => objects.extend(checkpoint.list_objects()),
            Change::Upgrade(upgrade) => objects.extend(upgrade.list_objects()),
            Change::RaiseWatermarks { .. }
            | Change::RaiseFormatVersion { .. }
            | Change::RecordSweep { .. }
            | Change::CompletePurge { .. } => {}
            Change::Operation(operation) => match operation {
                Operation::PublishDeltas { deltas, .. } => {
                    objects.extend(deltas.iter().map(|delta| (&delta.object).into()));
                }
                Operation::AddIdRun { run } => objects.push((&run.object).into()),
                Operation::MergeDeltas { output, .. } => objects.push((&output.object).into()),
                Operation::FoldShard { object, deletion_vectors, .. } => {
                    objects.push(object.into());
                    objects.extend(deletion_vectors.iter().map(|object| (&object.path).into()));
                }
                Operation::SetClasses { classes, .. } => {
                    objects.extend(classes.list_objects().map(ObjectUse::from))
                }
                Operation::SetSearchEffort { ground_truth, .. } => {
                    objects.extend(ground_truth.iter().map(Into::into));
                }
                Operation::PublishGeneration { output, .. } => {
                    objects.push((&output.model).into());
                    objects.extend(output.cell_map.iter().map(Into::into));
                    objects.extend(output.calibration.list_objects().map(Into::into));
                    objects.extend(output.bases.iter().map(|(object, _)| object.into()));
                    objects.extend(output.deltas.iter().map(|delta| (&delta.object).into()));
                    objects
                        .extend(output.deletion_vectors.iter().map(|object| (&object.path).into()));
                }
                Operation::Append { .. }
                | Operation::Upsert { .. }
                | Operation::RegisterFiles { .. }
                | Operation::Delete { .. }
                | Operation::GatedWrite { .. }
                | Operation::ReplaceFiles { .. }
                | Operation::ChangeLoad(_)
                | Operation::RequestPurge
                | Operation::LockRows { .. }
                | Operation::AcquireRowLock(_)
                | Operation::ReleaseRowLocks { .. }
                | Operation::BeginPurge
                | Operation::ResolveTombstones { .. }
                | Operation::ReleaseWrite { .. }
                | Operation::RecordBuildFailure { .. }
                | Operation::RecordColumns { .. }
                | Operation::VerifyColumns { .. }
                | Operation::ReplaceColumns { .. }
                | Operation::UpdateFileTags { .. }
                | Operation::BeginFold { .. }
                | Operation::RequestRebuild
                | Operation::SetAlias { .. }
                | Operation::ChangeName(_)
                | Operation::FenceDrops
                | Operation::UpdateSettings { .. }
                | Operation::TruncateIdRuns { .. }
                | Operation::BeginBuild { .. }
                | Operation::AbandonBuild { .. } => {}
            },
        }
        objects
    }
}

impl Change {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Operation(operation) => operation.get_name(),
            Self::RaiseWatermarks { .. } => "expire",
            Self::Checkpoint(_) => "checkpoint",
            Self::Upgrade(_) | Self::RaiseFormatVersion { .. } => "upgrade",
            Self::RecordSweep { .. } => "record_sweep",
            Self::CompletePurge { .. } => "complete_purge",
        }
    }

    /// Whether it adds, deletes or replaces rows.
    pub fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Operation(
                Operation::Append { .. }
                    | Operation::Upsert { .. }
                    | Operation::RegisterFiles { .. }
                    | Operation::Delete { .. }
                    | Operation::GatedWrite { .. }
                    | Operation::ReplaceFiles { .. }
            )
        )
    }

    /// The data files that the change adds.
    pub fn get_files(&self) -> &[DataFile] {
        match self {
            Self::Operation(operation) => operation.get_files(),
            _ => &[],
        }
    }

    pub fn get_registered_files(&self) -> &[DataFile] {
        match self {
            Self::Operation(
                Operation::RegisterFiles { files }
                | Operation::GatedWrite { files, is_registration: true, .. }
                | Operation::ReplaceFiles { files, is_registration: true, .. },
            ) => files,
            _ => &[],
        }
    }

    pub fn get_listed_snapshot(&self) -> Option<SnapshotId> {
        match self {
            Self::Operation(Operation::GatedWrite { listed_snapshot, .. }) => *listed_snapshot,
            Self::Operation(Operation::ReplaceFiles { replacement, .. }) => {
                replacement.listed_snapshot
            }
            _ => None,
        }
    }

    pub fn get_removed_files(&self) -> &[RemovedFile] {
        match self {
            Self::Operation(Operation::ReplaceFiles { replacement, .. }) => {
                &replacement.removed_files
            }
            _ => &[],
        }
    }

    /// Log entries are never deleted, so such a change goes into a side object.
    pub fn has_column_values(&self) -> bool {
        let files = match self {
            Self::Operation(Operation::ReleaseWrite { files, .. }) => files,
            _ => self.get_files(),
        };
        files.iter().any(|file| file.partition_values.as_ref().is_some_and(|it| !it.is_empty()))
    }
}
