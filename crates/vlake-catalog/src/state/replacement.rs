//! The operation by which files leave a table, and its rules.
//!
//! An added file has a new id, so no earlier delete hides its rows. The writer therefore lists the
//! added rows that are deleted in the snapshot it has checked, and `apply` adds the tombstones of all
//! later snapshots. See journal/file-removal.md.

use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use vlake_core::tagged::packed;
use vlake_core::{Error, FileId, Result, RowId, RowIdRef, SnapshotId};
use xxhash_rust::xxh3::xxh3_128;

use crate::state::State;
use crate::state::apply::require;
use crate::state::paths::Scope;
use crate::state::source::{SourceChange, check_no_source};
use crate::state::tombstones::TombstoneBatch;
use crate::{Column, DataFile, DeletionVectors, FileSet};

/// What [`crate::Operation::ReplaceFiles`] does besides adding files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// In ascending order of id.
    pub removed_files: Vec<RemovedFile>,
    /// Rows to delete in files that stay.
    pub deleted_rows: DeletionVectors,
    /// Rows to delete in the added files, by the file's index in the operation.
    pub deleted_added_rows: DeletionVectors,
    /// Without it, no delete of a row in `removed_files` reaches the added files.
    pub carried_deletes: Option<CarriedDeletes>,
    pub source: Option<SourceChange>,
    /// Summaries that replace the table's. Each must hold for the added files and for those that stay.
    pub replaced_columns: Vec<Column>,
    /// Makes `deleted_rows` the selected rows of an update or of a delete by filter.
    #[serde(default)]
    pub row_change: Option<crate::RowChange>,
    /// The commit releases this owner's row lock.
    #[serde(default)]
    pub lock_owner: Option<u64>,
    /// As in [`crate::Operation::GatedWrite`].
    #[serde(default)]
    pub listed_snapshot: Option<SnapshotId>,
    /// Only with `row_change`.
    #[serde(default)]
    pub earlier_writes: Option<crate::EarlierWrites>,
    /// The second half of the hash of each id in [`CarriedDeletes::ambiguous_ids`], sorted. It rules out that
    /// filter's false positives. The writer adds it after the first one, because it takes 8 bytes an id.
    #[serde(default)]
    pub ambiguous_hashes: Option<Arc<[u64]>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RemovedFile {
    pub id: FileId,
    pub path: Arc<str>,
    pub row_count: u32,
}

/// The deletes of the removed files' rows up to `checked_snapshot` are in `ids` or in
/// [`Replacement::deleted_added_rows`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedDeletes {
    pub checked_snapshot: SnapshotId,
    #[serde(with = "packed")]
    pub ids: Vec<RowId>,
    /// The added rows that may be new ones or copies from a lost file. A later delete of one conflicts.
    pub ambiguous_ids: IdFilter,
}

/// Not `u128`, whose alignment would pad every row.
pub type IdHash = [u64; 2];

pub fn hash_id(id: RowIdRef<'_>) -> IdHash {
    let hash = match id {
        RowIdRef::Int64(id) => xxh3_128(&id.to_le_bytes()),
        RowIdRef::String(id) => xxh3_128(id.as_bytes()),
    };
    [hash as u64, (hash >> 64) as u64]
}

/// A partitioned Bloom filter of ids, of at most 6 MiB. A value is the number of a partition, from 1 to 3,
/// above 24 bits of the id's hash. Earlier writers used only a partition 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdFilter(RoaringBitmap);

impl IdFilter {
    const PARTITION_SIZE: u32 = 1 << 24;

    fn compute_values(hash: IdHash) -> [u32; 3] {
        [(1, hash[0] >> 40), (2, hash[0] >> 16), (3, hash[1])]
            .map(|(index, bits)| index * Self::PARTITION_SIZE + bits as u32 % Self::PARTITION_SIZE)
    }

    pub fn insert_hash(&mut self, hash: IdHash) {
        self.0.extend(Self::compute_values(hash));
    }

    pub fn may_contain_any<'a>(&self, ids: impl Iterator<Item = &'a RowId>) -> bool {
        let mut values = ids.map(|id| Self::compute_values(hash_id(id.into())));
        match self.0.min() {
            None => false,
            Some(..Self::PARTITION_SIZE) => {
                values.any(|values| self.0.contains(values[0] % Self::PARTITION_SIZE))
            }
            Some(_) => values.any(|values| values.iter().all(|value| self.0.contains(*value))),
        }
    }
}

impl Replacement {
    fn iterate_changed_files(&self) -> impl Iterator<Item = FileId> {
        self.removed_files.iter().map(|file| file.id).chain(self.deleted_rows.keys().copied())
    }

    fn changes_file(&self, file_id: FileId) -> bool {
        self.removed_files.binary_search_by_key(&file_id, |file| file.id).is_ok()
            || self.deleted_rows.contains_key(&file_id)
    }

    pub(crate) fn has_ambiguous_ids(&self) -> bool {
        self.carried_deletes.as_ref().is_some_and(|it| !it.ambiguous_ids.0.is_empty())
    }

    /// Whether one of `ids` may be that of an added row whose original is unknown.
    pub fn has_ambiguous_id<'a>(&self, ids: impl Iterator<Item = &'a RowId>) -> bool {
        let has_hash = |id: &&RowId| {
            let hashes = self.ambiguous_hashes.as_ref();
            hashes.is_none_or(|hashes| hashes.binary_search(&hash_id((*id).into())[1]).is_ok())
        };
        let carried = self.carried_deletes.as_ref();
        carried.is_some_and(|it| it.ambiguous_ids.may_contain_any(ids.filter(has_hash)))
    }

    /// Once this has passed, nothing can prevent [`Self::take_effect`].
    pub(crate) fn check(&self, state: &State, added_files: &[DataFile]) -> Result<()> {
        if !self.removed_files.is_sorted_by(|left, right| left.id < right.id)
            || self.deleted_added_rows.keys().any(|index| *index as usize >= added_files.len())
        {
            return Err(Error::internal("removed_files or deleted_added_rows is malformed"));
        }
        match &self.source {
            None => check_no_source(state)?,
            Some(change) => change.check(state)?,
        }
        let mut pending: Vec<_> = state.pending.iterate_replacements().collect();
        if self.row_change.is_some() {
            self.check_row_change(state)?;
            // It conflicts only with those that change its own rows.
            pending.clear();
        }
        for file_id in self.iterate_changed_files() {
            require!(state.is_file_visible(file_id), "file_id {file_id} is not in the table");
            let is_claimed = pending.iter().any(|other| other.changes_file(file_id));
            require!(!is_claimed, "a pending write changes file_id {file_id}");
        }
        if let Some(CarriedDeletes { checked_snapshot, .. }) = self.carried_deletes {
            let has_later_deletes =
                |file: &RemovedFile| state.removals.has_rows_after(file.id, checked_snapshot);
            require!(
                state.last_retired_snapshot <= checked_snapshot
                    && !self.removed_files.iter().any(has_later_deletes),
                "rows were deleted after checked_snapshot {checked_snapshot}, and have no tombstone"
            );
            let later_ids = (self.removed_files.first().into_iter())
                .flat_map(|file| state.tombstones.iterate_ids_after(checked_snapshot, file.id));
            require!(
                !self.has_ambiguous_id(later_ids),
                "a delete after checked_snapshot {checked_snapshot} may concern a row of a lost file"
            );
        }
        self.check_copies_against_purge(state, added_files)
    }

    /// A purge erases the rows that were deleted when it began from the files that were committed by then. So a
    /// copy from an earlier snapshot commits only if a check since then has found no deleted row in it.
    fn check_copies_against_purge(&self, state: &State, added_files: &[DataFile]) -> Result<()> {
        let purge_snapshot = state.purge_start_snapshot;
        let is_checked = (self.carried_deletes.as_ref())
            .is_none_or(|it| it.checked_snapshot >= purge_snapshot && it.ids.is_empty());
        for (index, DataFile { path, .. }) in (0..).zip(added_files) {
            let scope = state.get_namespace().parse_scope(path);
            require!(
                !matches!(scope, Some(Scope::Staged(seen)) if seen < purge_snapshot)
                    || is_checked && !self.deleted_added_rows.contains_key(&index),
                "{path} may hold a row that the purge of snapshot {purge_snapshot} erases"
            );
        }
        Ok(())
    }

    /// Deletes rows of the added files, which are the table's last ones.
    pub(crate) fn delete_added_rows(&self, state: &mut State, first_file_id: FileId) {
        if let Some(source) = &self.source {
            let positions = &source.deleted_skipped_added_positions;
            state.removals.set_deleted_skipped_positions(first_file_id, positions);
        }
        let rows = self.deleted_added_rows.iter();
        if state
            .removals
            .add_rows(state.id, rows.map(|(index, rows)| (first_file_id + index, rows)))
        {
            state.last_delete_snapshot = state.id;
        }
    }

    /// Adds a tombstone for the added files, which are the table's last ones.
    pub(crate) fn carry_deletes(&self, state: &mut State, first_file_id: FileId) {
        let (Some(carried), Some(file_id)) =
            (&self.carried_deletes, self.iterate_changed_files().next())
        else {
            return;
        };
        let later_ids = state.tombstones.iterate_ids_after(carried.checked_snapshot, file_id);
        let ids: Arc<[RowId]> = carried.ids.iter().chain(later_ids).cloned().collect();
        if !ids.is_empty() && first_file_id < state.next_file_id {
            state.tombstones.push(TombstoneBatch {
                snapshot: state.id,
                file_id_end: state.next_file_id,
                invisible_files: FileSet::default().join(Some(0..first_file_id)),
                ids,
            });
        }
    }

    /// Runs in the snapshot in which the added files become visible.
    pub(crate) fn take_effect(&self, state: &mut State) {
        let rows = self.deleted_rows.iter().map(|(file_id, rows)| (*file_id, rows));
        if state.removals.add_rows(state.id, rows)
            | state.removals.add_files(state.id, &self.removed_files)
        {
            state.last_delete_snapshot = state.id;
        }
        if self.row_change.is_some() && !self.deleted_rows.is_empty() {
            state.last_row_change_snapshot = state.id;
        }
        state.row_count -= self.count_removed_rows();
        for column in &self.replaced_columns {
            state.columns.replace_column(column);
            state.attributes.update_float_type(column, state.is_entry_before(4));
        }
        if let Some(source) = &self.source {
            state.removals.set_deleted_skipped_positions(0, &source.deleted_skipped_positions);
            // The first version with a binding comes from a listing of all files with skipped rows.
            if source.new.as_ref().is_some_and(|version| version.binding.is_some()) {
                state.removals.unrecorded_file_id_end = 0;
            }
            state.source = source.new.clone().map(Arc::new);
            if source.new.is_none() && !state.is_entry_before(3) {
                state.last_detach_snapshot = state.id;
            }
        }
    }

    pub fn count_removed_rows(&self) -> u64 {
        self.removed_files.iter().map(|file| u64::from(file.row_count)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_of_an_earlier_writer_contains_its_ids() {
        let filter = IdFilter([(hash_id(RowIdRef::Int64(7))[0] >> 40) as u32].into());
        let contains_id = |id| filter.may_contain_any([RowId::Int64(id)].iter());
        assert_eq!([7, 8].map(contains_id), [true, false]);
    }

    /// An open bug on a node that cannot hold the hashes: see journal/bugs/replacing-files/rewritten-file-starves-during-upserts.md.
    #[test]
    #[should_panic(expected = "false positive")]
    fn filter_of_a_million_ids_matches_no_large_delete_of_other_ids() {
        let mut filter = IdFilter::default();
        (0..1_000_000).for_each(|id| filter.insert_hash(hash_id(RowIdRef::Int64(id))));
        let other_ids = Vec::from_iter((-100_000..0).map(RowId::Int64));
        assert!(!filter.may_contain_any(other_ids.iter()), "false positive");
    }

    #[test]
    fn hashes_of_a_million_ids_match_no_large_delete_of_other_ids() {
        let hashes = Vec::from_iter((0..1_000_000).map(|id| hash_id(RowIdRef::Int64(id))));
        let mut ambiguous_ids = IdFilter::default();
        hashes.iter().for_each(|hash| ambiguous_ids.insert_hash(*hash));
        let carried = CarriedDeletes { checked_snapshot: 1, ids: Vec::new(), ambiguous_ids };
        let mut replacement = Replacement { carried_deletes: Some(carried), ..Default::default() };
        let other_ids = Vec::from_iter((-100_000..0).map(RowId::Int64));
        assert!(replacement.has_ambiguous_id(other_ids.iter()), "the filter has no false positive");

        let mut hashes = Vec::from_iter(hashes.iter().map(|hash| hash[1]));
        hashes.sort_unstable();
        replacement.ambiguous_hashes = Some(hashes.into());
        assert!(!replacement.has_ambiguous_id(other_ids.iter()));
        assert!(replacement.has_ambiguous_id([RowId::Int64(7)].iter()));
    }
}
