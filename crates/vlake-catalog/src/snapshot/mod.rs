//! The public view of a table's state.

mod attributes;
pub(crate) mod binding;
mod index_state;
mod loads;
pub(crate) mod row_order;
mod rows;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use vlake_core::{FileId, Result, RowId, RowIdRef, SnapshotId};

use crate::log::files;
use crate::log::objects::Objects;
use crate::state::State;
use crate::state::paths::Scope;
use crate::{BacklogLimits, BuildFailure, PendingWrites, TableSettings, WriteRoute};
use crate::{Build, ColumnSet, DataFile, DeletionVectors, Generation, ObjectKind, ObjectRef};
use crate::{FileSet, Purge, SharedDeletionVectors, SourceVersion};

/// The immutable state of a table after one log entry. Cheap to clone.
///
/// The async methods may read checkpoint chunks, which GC deletes after the snapshot has expired.
#[derive(Clone)]
pub struct Snapshot(Arc<(State, Arc<Objects>)>);

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "snapshot {} of table {}", self.get_id(), self.get_table_name())
    }
}

impl Snapshot {
    pub(crate) fn new(state: State, objects: Arc<Objects>) -> Self {
        Self(Arc::new((state, objects)))
    }

    pub(crate) fn get_state(&self) -> &State {
        &self.0.0
    }

    pub(crate) fn get_objects(&self) -> &Objects {
        &self.0.1
    }

    pub fn get_id(&self) -> SnapshotId {
        self.get_state().id
    }

    pub fn get_table_name(&self) -> &str {
        &self.get_state().identity.name
    }

    pub fn get_uuid(&self) -> u128 {
        self.get_state().identity.uuid
    }

    /// The table's first snapshot. Earlier ones belong to dropped tables of the same name.
    pub fn get_created_snapshot(&self) -> SnapshotId {
        self.get_state().identity.created_snapshot
    }

    pub fn get_settings(&self) -> &TableSettings {
        &self.get_state().identity.settings
    }

    /// The objects that the snapshot references, apart from data files and file indexes.
    pub fn list_object_paths(&self) -> Vec<Arc<str>> {
        self.get_state().list_objects().into_iter().map(|object| object.path).collect()
    }

    /// The objects that the snapshot keeps only in case its checkpoint root is damaged.
    pub fn list_recovery_objects(&self) -> Vec<Arc<str>> {
        let state = self.get_state();
        let objects = state.recovery_objects.iter();
        objects.filter(|(id, _)| *id <= state.checkpoint.snapshot).map(|it| it.1.clone()).collect()
    }

    pub fn get_oldest_snapshot(&self) -> SnapshotId {
        self.get_state().watermarks.oldest_snapshot
    }

    /// An operation that adds an object staged under an older snapshot fails with `Fenced`.
    pub fn get_fence(&self) -> SnapshotId {
        self.get_state().watermarks.fence
    }

    /// Files below this id may be invisible: see [`Self::list_visible_ranges`].
    pub fn get_next_file_id(&self) -> FileId {
        self.get_state().next_file_id
    }

    pub fn get_covered_end(&self) -> FileId {
        self.get_state().get_covered_end()
    }

    /// The rows of all visible files, deleted or not.
    pub fn get_row_count(&self) -> u64 {
        self.get_state().row_count
    }

    pub fn get_columns(&self) -> &ColumnSet {
        &self.get_state().columns
    }

    /// Whether the file's rows have other numbers in the table than positions in the file.
    pub fn has_skipped_rows(&self, file_id: FileId) -> bool {
        self.get_state().files_with_skipped_rows.contains(file_id)
    }

    /// Also counts the files that have been removed.
    pub fn has_files_with_skipped_rows(&self) -> bool {
        !self.get_state().files_with_skipped_rows.is_empty()
    }

    pub fn get_uncovered_row_count(&self) -> u64 {
        self.get_state().get_uncovered_row_count()
    }

    pub fn get_pending_writes(&self) -> &PendingWrites {
        &self.get_state().pending
    }

    /// What a `GatedWrite` of `row_count` rows would do on this snapshot.
    pub fn route_write(&self, limits: &BacklogLimits, row_count: u64) -> WriteRoute {
        self.get_state().route_write(limits, row_count)
    }

    /// The parts of `file_ids` that belong to this snapshot. Only the indexer reads other files.
    pub fn list_visible_ranges(&self, file_ids: Range<FileId>) -> Vec<Range<FileId>> {
        let gaps = self.get_pending_writes().get_invisible_files().list_gaps(file_ids);
        gaps.flat_map(|file_ids| self.get_removed_files().list_gaps(file_ids)).collect()
    }

    pub fn is_file_visible(&self, file_id: FileId) -> bool {
        self.get_state().is_file_visible(file_id)
    }

    /// The files that have left the table. They may be gone from the store.
    pub fn get_removed_files(&self) -> &FileSet {
        &self.get_state().removals.files
    }

    /// The sum of the row counts of [`Self::get_removed_files`].
    pub fn get_removed_row_count(&self) -> u64 {
        self.get_state().removals.row_count
    }

    /// The rows of removed files, and those deleted by position, that runs may still hold.
    pub fn get_hidden_row_count(&self) -> u64 {
        self.get_state().removals.count_hidden_rows()
    }

    /// The version of the lake table whose rows are visible.
    pub fn get_source(&self) -> Option<&SourceVersion> {
        self.get_state().source.as_deref()
    }

    /// As [`Self::get_source`], after all pending writes.
    pub fn get_latest_source(&self) -> Option<&SourceVersion> {
        self.get_state().get_latest_source()
    }

    /// Whether the table has no pending write, and has the files and the deletes that it had in `snapshot`.
    pub fn is_unchanged_since(&self, snapshot: SnapshotId) -> bool {
        self.get_state().is_unchanged_since(snapshot)
    }

    /// The last snapshot that has detached the table from its source, or 0.
    pub fn get_last_detach_snapshot(&self) -> SnapshotId {
        self.get_state().last_detach_snapshot
    }

    pub fn get_purge(&self) -> Option<Purge> {
        self.get_state().purge
    }

    /// The id of the visible or pending file at each of `paths`, which are canonical.
    pub async fn find_file_ids(&self, paths: &[String]) -> Result<Vec<Option<FileId>>> {
        let file_ids = self.find_latest_file_ids(paths).await?;
        let is_present = |file_id: &FileId| !self.get_removed_files().contains(*file_id);
        Ok(file_ids.into_iter().map(|file_id| file_id.filter(is_present)).collect())
    }

    /// As [`Self::find_file_ids`], but also finds the files that were removed.
    pub async fn find_latest_file_ids(&self, paths: &[String]) -> Result<Vec<Option<FileId>>> {
        files::find_file_ids(self.get_objects(), self.get_state(), paths).await
    }

    /// The number of visible files from `start` on.
    pub fn count_visible_files(&self, start: FileId) -> u64 {
        let ranges = self.list_visible_ranges(start..self.get_next_file_id());
        ranges.iter().map(|file_ids| file_ids.len() as u64).sum()
    }

    /// The first `limit` visible files of `file_ids`.
    pub async fn get_visible_files(
        &self,
        file_ids: Range<FileId>,
        limit: usize,
    ) -> Result<Vec<(FileId, DataFile)>> {
        self.get_first_files(self.list_visible_ranges(file_ids), limit).await
    }

    /// As [`Self::get_visible_files`], with the files of pending writes.
    pub async fn get_visible_or_pending_files(
        &self,
        file_ids: Range<FileId>,
        limit: usize,
    ) -> Result<Vec<(FileId, DataFile)>> {
        let gaps = self.get_pending_writes().get_void_files().list_gaps(file_ids);
        let ranges = Vec::from_iter(gaps.flat_map(|it| self.get_removed_files().list_gaps(it)));
        self.get_first_files(ranges, limit).await
    }

    async fn get_first_files(
        &self,
        ranges: Vec<Range<FileId>>,
        limit: usize,
    ) -> Result<Vec<(FileId, DataFile)>> {
        let mut files = Vec::new();
        for Range { start, end } in ranges {
            let count = (limit - files.len()).min((end - start) as usize) as FileId;
            files.extend((start..).zip(self.get_files(start..start + count).await?));
            if files.len() == limit {
                break;
            }
        }
        Ok(files)
    }

    pub fn get_build_failure(&self) -> Option<&BuildFailure> {
        self.get_state().build_failure.as_ref()
    }

    pub fn get_generation(&self) -> Option<&Arc<Generation>> {
        self.get_state().generation.as_ref()
    }

    /// The index of an earlier release cannot answer `len` of a list.
    pub fn has_indexed_list_lengths(&self) -> bool {
        self.get_state().has_indexed_list_lengths
    }

    pub fn get_build(&self) -> Option<&Build> {
        self.get_state().build.as_ref()
    }

    /// Whether a request waits for the next `BeginBuild`.
    pub fn is_rebuild_requested(&self) -> bool {
        self.get_state().is_rebuild_requested
    }

    /// Whether `row` of file `file_id`, which has `id`, is deleted. This is the only check that
    /// index entries and uncovered files need.
    pub fn is_hidden(&self, id: RowIdRef<'_>, file_id: FileId, row: u32) -> bool {
        self.get_state().removals.is_hidden(file_id, row)
            || self.is_hidden_by_tombstone(id, file_id, row)
    }

    /// As [`Self::is_hidden`], without the removed files and the deletes by position.
    pub fn is_hidden_by_tombstone(&self, id: RowIdRef<'_>, file_id: FileId, row: u32) -> bool {
        let state = self.get_state();
        state.tombstones.is_hidden(id, file_id)
            && (state.new_rows.find_snapshot(file_id, row))
                .is_none_or(|snapshot| state.tombstones.is_hidden_after(id, file_id, snapshot))
    }

    /// Whether a tombstone hides the rows with `id` in any file.
    pub fn has_tombstone(&self, id: RowIdRef<'_>) -> bool {
        self.get_state().tombstones.contains(id)
    }

    /// The deletes of all later snapshots still have their tombstones.
    pub fn get_last_retired_snapshot(&self) -> SnapshotId {
        self.get_state().last_retired_snapshot
    }

    /// No tombstone that has retired concerned a file at or above this id.
    pub fn get_retired_tombstone_file_id_end(&self) -> FileId {
        // Entries before format version 3 have raised only the second.
        let state = self.get_state();
        state.retired_tombstone_file_id_end.max(state.retired_file_id_end)
    }

    /// The ids that the tombstones which were added after `snapshot` hide in file `file_id`.
    pub fn list_deleted_ids(&self, snapshot: SnapshotId, file_id: FileId) -> Vec<RowId> {
        self.get_state().tombstones.iterate_ids_after(snapshot, file_id).cloned().collect()
    }

    /// The ids of all tombstones, possibly with repeats.
    pub fn iterate_tombstone_ids(&self) -> impl Iterator<Item = &RowId> {
        self.get_state().tombstones.iterate_batches().flat_map(|batch| &*batch.ids)
    }

    pub fn get_tombstone_count(&self) -> usize {
        self.get_state().tombstones.count_ids()
    }

    /// The memory that the tombstones take.
    pub fn get_tombstone_size_bytes(&self) -> usize {
        self.get_state().tombstones.get_size_bytes()
    }

    /// The memory of the rows that were deleted by position and are not retired.
    pub fn get_position_size_bytes(&self) -> usize {
        self.get_state().removals.rows.get_size_bytes()
    }

    /// The memory of the tombstones and the deleted positions.
    pub fn get_delete_size_bytes(&self) -> usize {
        self.get_tombstone_size_bytes() + self.get_position_size_bytes()
    }

    /// The part of [`Self::get_delete_size_bytes`] that the later snapshot `head` does not share.
    pub fn measure_unshared_tombstone_bytes(&self, head: &Self) -> usize {
        self.get_state().measure_replaced_bytes(head.get_state())
    }

    /// The snapshot that added the oldest tombstone or removal that is not retired.
    pub fn get_oldest_tombstone_snapshot(&self) -> Option<SnapshotId> {
        let state = self.get_state();
        let tombstone = state.tombstones.iterate_batches().next().map(|batch| batch.snapshot);
        tombstone.into_iter().chain(state.removals.get_oldest_snapshot()).min()
    }

    /// Two snapshots of a table for which this is equal have the same deleted rows, and no
    /// pending write was released between them.
    pub fn get_last_delete_snapshot(&self) -> SnapshotId {
        self.get_state().last_delete_snapshot
    }

    pub async fn get_file(&self, file_id: FileId) -> Result<DataFile> {
        Ok(self.get_files(file_id..file_id.wrapping_add(1)).await?.remove(0))
    }

    /// Holds the whole result in memory, so read a large range in pieces.
    pub async fn get_files(&self, file_ids: Range<FileId>) -> Result<Vec<DataFile>> {
        files::get_files(self.get_objects(), self.get_state(), file_ids).await
    }

    /// Ready on its first poll if the path is cached.
    pub async fn get_file_path(&self, file_id: FileId) -> Result<String> {
        files::get_file_path(self.get_objects(), self.get_state(), file_id).await
    }

    /// Fills the cache of [`Self::get_file_path`], which later checkpoints then keep complete.
    pub async fn prefetch_file_paths(&self) -> Result<()> {
        files::prefetch_paths(self.get_objects(), self.get_state()).await
    }

    /// The deleted rows of `file_ids` whose numbers are known. [`Self::is_hidden`] may no longer report
    /// them, so every reader of covered data files applies both. Reads nothing for uncovered files.
    pub async fn get_deletion_vectors(&self, file_ids: Range<FileId>) -> Result<DeletionVectors> {
        let mut vectors = self.get_stored_deletion_vectors(file_ids.clone()).await?;
        self.get_state().removals.add_rows_to(&mut vectors, file_ids);
        Ok(vectors)
    }

    /// Without the deletes by position that no run has applied yet. These retire like tombstones, so
    /// a build that drops their rows must store them.
    pub async fn get_stored_deletion_vectors(
        &self,
        file_ids: Range<FileId>,
    ) -> Result<DeletionVectors> {
        files::get_deletion_vectors(self.get_objects(), self.get_state(), file_ids).await
    }

    /// As [`Self::get_stored_deletion_vectors`], for a call that holds them for long. Concurrent calls with the
    /// same `file_ids` share one copy.
    pub async fn share_stored_deletion_vectors(
        &self,
        file_ids: Range<FileId>,
    ) -> Result<SharedDeletionVectors> {
        files::share_deletion_vectors(self.get_objects(), self.get_state(), file_ids).await
    }

    /// The snapshot under which this table has staged `path`, or the id of its build. `None` for a
    /// registered file.
    pub fn find_staging_snapshot(&self, path: &str) -> Option<SnapshotId> {
        let (Scope::Staged(id) | Scope::Build(id) | Scope::Scratch(id)) =
            self.get_state().get_namespace().parse_scope(path)?;
        Some(id)
    }

    /// A new path for an object that an operation will add. It carries this snapshot's id, and the
    /// operation is `Fenced` once the fence has passed that, so stage on a fresh head.
    pub fn create_staged_path(&self, kind: ObjectKind) -> Arc<str> {
        let namespace = self.get_state().get_namespace();
        let random = self.get_objects().environment.generate_u64();
        match kind {
            ObjectKind::DataFile => namespace.format_data_path(self.get_id(), random),
            _ => namespace.format_staged_path(self.get_id(), random, kind.get_extension()),
        }
    }

    /// A new path for an object that `PublishGeneration` will add. The fence does not apply.
    pub fn create_build_path(&self, build_id: SnapshotId, kind: ObjectKind) -> Arc<str> {
        let random = self.get_objects().environment.generate_u64();
        self.get_state().get_namespace().format_build_path(build_id, random, kind.get_extension())
    }

    /// The directory of a build's spills and markers, which no operation may add. GC empties it
    /// when the build is no longer registered.
    pub fn get_scratch_directory(&self, build_id: SnapshotId) -> String {
        self.get_state().get_namespace().get_scratch_directory(build_id)
    }

    /// Writes `vectors` to `path`, a staged or build path of kind `DeletionVectors`.
    pub async fn write_deletion_vectors(
        &self,
        path: Arc<str>,
        vectors: &DeletionVectors,
    ) -> Result<ObjectRef> {
        let size_bytes = self.get_objects().write(&path, Arc::new(vectors.clone())).await?;
        Ok(ObjectRef { path, size_bytes })
    }
}
