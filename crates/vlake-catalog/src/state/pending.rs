//! Writes that have their file ids, but stay invisible until an index operation covers them.
//!
//! ```text
//! GatedWrite --+-- visible at once, uncovered
//!              +-- queued   --PublishDeltas, PublishGeneration--> visible, covered
//!              +-- deferred --PublishGeneration (base runs)-----> visible, covered
//! queued or deferred --ReleaseWrite--> visible, uncovered
//! ```
//!
//! A write takes effect in the snapshot that makes it visible: earlier tombstones do not hide its
//! rows, and an upsert adds its own tombstones then. An append that is acknowledged with its commit
//! is ordered by that commit instead, so later tombstones hide its rows. See journal/bulk-load.md.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::tagged::packed;
use vlake_core::{FileId, RowId};

use crate::{RemovedFile, Replacement};

/// What the searches of a table can carry besides its base runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogLimits {
    /// The budget of the exact scan.
    pub max_uncovered_row_count: u64,
    /// The budget of the deltas. A larger write needs a new generation.
    pub max_delta_row_count: u64,
    /// Whether the writer returns without waiting until its rows are visible.
    pub is_acknowledged: bool,
}

impl BacklogLimits {
    /// Defers an append of any size, whose writer then returns.
    pub const ZERO: Self =
        Self { max_uncovered_row_count: 0, max_delta_row_count: 0, is_acknowledged: true };

    /// Makes a write of any size visible with its commit.
    pub const UNLIMITED: Self = Self {
        max_uncovered_row_count: u64::MAX,
        max_delta_row_count: u64::MAX,
        is_acknowledged: false,
    };
}

/// How the rows of a write become visible. They are ordered from the earliest to the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteRoute {
    /// With its commit.
    Direct,
    /// With the delta that covers them.
    Queued,
    /// With the next generation whose base runs hold them. Deltas skip them.
    Deferred,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingWrite {
    pub file_ids: Range<FileId>,
    pub row_count: u64,
    pub is_deferred: bool,
    /// See [`BacklogLimits::is_acknowledged`].
    pub is_acknowledged: bool,
    /// The ids of an upsert.
    #[serde(with = "packed::option")]
    pub(crate) replaced_ids: Option<Arc<[RowId]>>,
    pub(crate) replacement: Option<Arc<Replacement>>,
    /// For a part of a load, the [`crate::Load::first_file_id`] of that load.
    #[serde(default)]
    pub(crate) load_file_id: Option<FileId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PendingWrites {
    /// In file order.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    writes: imbl::Vector<PendingWrite>,
    queued_row_count: u64,
    deferred_row_count: u64,
    /// The first ids of deferred files that were released, and so got new ones. They stay unused.
    void_files: FileSet,
    /// The files of `writes` and `void_files`.
    invisible_files: FileSet,
}

impl PendingWrites {
    pub fn iter(&self) -> impl Iterator<Item = &PendingWrite> {
        self.writes.iter()
    }

    pub(crate) fn iterate_replacements(&self) -> impl Iterator<Item = &Replacement> {
        self.iter().filter_map(|write| write.replacement.as_deref())
    }

    /// The write that has the file `file_id`.
    pub fn find_write(&self, file_id: FileId) -> Option<&PendingWrite> {
        let index = self.writes.binary_search_by(|write| write.file_ids.start.cmp(&file_id));
        let index = index.map_or_else(|index| index.checked_sub(1), Some)?;
        Some(&self.writes[index]).filter(|write| write.file_ids.contains(&file_id))
    }

    /// The writes that become visible with `write` at the latest, in file order: the earlier parts of its
    /// load, and itself.
    pub fn iterate_prerequisites<'a>(
        &'a self,
        write: &'a PendingWrite,
    ) -> impl Iterator<Item = &'a PendingWrite> {
        let is_earlier = |it: &&PendingWrite| {
            write.load_file_id.is_some() && it.file_ids.start < write.file_ids.start
        };
        let earlier_writes = self.iter().take_while(is_earlier);
        earlier_writes.filter(|it| it.load_file_id == write.load_file_id).chain([write])
    }

    /// The first file ids of the writes whose releases make all selected writes visible, in file order.
    pub fn plan_releases(&self, is_selected: impl Fn(&PendingWrite) -> bool) -> Vec<FileId> {
        let mut loads = BTreeSet::new();
        let writes = self.writes.iter().rev().filter(|write| is_selected(write));
        let last_parts =
            writes.filter(|write| write.load_file_id.is_none_or(|id| loads.insert(id)));
        let mut file_ids = Vec::from_iter(last_parts.map(|write| write.file_ids.start));
        file_ids.reverse();
        file_ids
    }

    pub(crate) fn find_last_part(&self, load_file_id: Option<FileId>) -> Option<&PendingWrite> {
        load_file_id.and_then(|id| self.writes.iter().rev().find(|it| it.load_file_id == Some(id)))
    }

    /// The earliest route on which the next part of a load does not overtake the pending ones.
    pub(crate) fn route_next_part(&self, load_file_id: Option<FileId>) -> WriteRoute {
        match self.find_last_part(load_file_id) {
            None => WriteRoute::Direct,
            Some(part) if part.is_deferred => WriteRoute::Deferred,
            Some(_) => WriteRoute::Queued,
        }
    }

    /// Whether a write has files on both sides of `file_id_end`. No coverage may end there.
    pub fn is_split_at(&self, file_id_end: FileId) -> bool {
        self.find_write(file_id_end).is_some_and(|write| write.file_ids.start < file_id_end)
    }

    pub fn get_queued_row_count(&self) -> u64 {
        self.queued_row_count
    }

    pub fn get_deferred_row_count(&self) -> u64 {
        self.deferred_row_count
    }

    pub fn get_row_count(&self) -> u64 {
        self.queued_row_count + self.deferred_row_count
    }

    /// The files that no search or listing may read.
    pub fn get_invisible_files(&self) -> &FileSet {
        &self.invisible_files
    }

    /// The files that a build leaves out of its base runs.
    pub fn get_void_files(&self) -> &FileSet {
        &self.void_files
    }

    /// The files that a delta leaves out, although its `file_ids` span them.
    pub fn list_files_without_deltas(&self) -> FileSet {
        self.void_files.join(self.iter().filter(|it| it.is_deferred).map(|it| it.file_ids.clone()))
    }

    /// The files that a new tombstone must not hide, because their writes take effect after it.
    pub(crate) fn list_later_files(&self) -> FileSet {
        FileSet::default().join(list_unacknowledged_files(self.iter()))
    }

    /// The first file that no run holds although the coverage may have passed it.
    pub(crate) fn get_first_deferred_file(&self) -> Option<FileId> {
        self.iter().find(|write| write.is_deferred).map(|write| write.file_ids.start)
    }

    pub(crate) fn push(&mut self, write: PendingWrite) {
        *self.get_counter(&write) += write.row_count;
        self.invisible_files = self.invisible_files.join([write.file_ids.clone()]);
        self.writes.push_back(write);
    }

    /// Removes the writes that satisfy `predicate`. Returns them in order, each with the
    /// [`Self::list_later_files`] of just before it, if it is an upsert.
    pub(crate) fn remove_writes(
        &mut self,
        predicate: impl Fn(&PendingWrite) -> bool,
    ) -> Vec<(PendingWrite, FileSet)> {
        if !self.writes.iter().any(&predicate) {
            return Vec::new();
        }
        let (removed, kept): (Vec<_>, Vec<_>) = self.writes.iter().cloned().partition(predicate);
        removed.iter().for_each(|write| *self.get_counter(write) -= write.row_count);
        let get_file_ids = |write: &PendingWrite| write.file_ids.clone();
        self.invisible_files = self.void_files.join(kept.iter().map(get_file_ids));
        self.writes = kept.into();
        let add_files = |(index, write): (usize, &PendingWrite)| {
            let later_files = list_unacknowledged_files(removed[index..].iter());
            let files =
                write.replaced_ids.as_ref().map(|_| self.list_later_files().join(later_files));
            (write.clone(), files.unwrap_or_default())
        };
        removed.iter().enumerate().map(add_files).collect()
    }

    pub(crate) fn add_void_files(&mut self, file_ids: Range<FileId>) {
        self.void_files = self.void_files.join([file_ids.clone()]);
        self.invisible_files = self.invisible_files.join([file_ids]);
    }

    fn get_counter(&mut self, write: &PendingWrite) -> &mut u64 {
        if write.is_deferred { &mut self.deferred_row_count } else { &mut self.queued_row_count }
    }
}

fn list_unacknowledged_files<'a>(
    writes: impl Iterator<Item = &'a PendingWrite>,
) -> impl Iterator<Item = Range<FileId>> {
    writes.filter(|write| !write.is_acknowledged).map(|write| write.file_ids.clone())
}

/// File ids, as ordered ranges that neither overlap nor touch. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSet(Arc<[Range<FileId>]>);

impl FileSet {
    pub fn contains(&self, file_id: FileId) -> bool {
        let index = self.0.partition_point(|range| range.end <= file_id);
        self.0.get(index).is_some_and(|range| range.start <= file_id)
    }

    /// The parts of `file_ids` that are not in the set, in order.
    pub fn list_gaps(&self, file_ids: Range<FileId>) -> impl Iterator<Item = Range<FileId>> {
        let ranges = &self.0[self.0.partition_point(|range| range.end <= file_ids.start)..];
        let starts = [file_ids.start].into_iter().chain(ranges.iter().map(|range| range.end));
        let ends = ranges.iter().map(|range| range.start).chain([FileId::MAX]);
        let gaps = starts.zip(ends).take_while(move |(start, _)| *start < file_ids.end);
        gaps.map(move |(start, end)| start..end.min(file_ids.end)).filter(|gap| !gap.is_empty())
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<FileId>> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The part of the set that is in `file_ids`.
    pub fn intersect(&self, file_ids: &Range<FileId>) -> Self {
        let ranges = &self.0[self.0.partition_point(|range| range.end <= file_ids.start)..];
        let ranges = ranges.iter().map(|it| it.start.max(file_ids.start)..it.end.min(file_ids.end));
        Self(ranges.take_while(|range| !range.is_empty()).collect())
    }

    pub(crate) fn join_files<'a>(&self, files: impl IntoIterator<Item = &'a RemovedFile>) -> Self {
        self.join(files.into_iter().map(|file| file.id..file.id + 1))
    }

    pub fn join(&self, added: impl IntoIterator<Item = Range<FileId>>) -> Self {
        let mut ranges: Vec<_> =
            self.0.iter().cloned().chain(added).filter(|it| !it.is_empty()).collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_joined = next.start <= previous.end;
            if is_joined {
                previous.end = previous.end.max(next.end);
            }
            is_joined
        });
        Self(ranges.into())
    }
}

impl FromIterator<Range<FileId>> for FileSet {
    fn from_iter<T: IntoIterator<Item = Range<FileId>>>(ranges: T) -> Self {
        Self::default().join(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_the_ids_outside_the_set() {
        let set = FileSet::default().join([7..9, 2..4, 4..5, 11..12]);
        assert_eq!(*set.0, [2..5, 7..9, 11..12]);
        for (start, end) in (0..14).flat_map(|start| (start..14).map(move |end| (start, end))) {
            let expected: Vec<_> = (start..end).filter(|id| !set.contains(*id)).collect();
            assert_eq!(set.list_gaps(start..end).flatten().collect::<Vec<_>>(), expected);
        }
    }
}
