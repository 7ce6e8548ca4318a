//! The catalog: each table is a log of operations in the object store.
#![allow(unused_variables, dead_code)]

mod operation;
mod types;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use operation::{IdempotencyKey, Operation, Receipt};
use roaring::RoaringBitmap;
use serde::Serialize;
use tokio::sync::watch;
pub use types::{
    BaseRun, Build, BuildOutput, DataFile, DeltaRun, FoldRound, Generation, ObjectRef, RunObject,
    TableSettings,
};
use vlake_cluster::Cluster;
use vlake_core::{Environment, Error, FileId, Result, RowIdRef, SnapshotId};
use vlake_storage::Store;

/// The deleted positions of each file that has any.
pub type DeletionVectors = BTreeMap<FileId, RoaringBitmap>;

#[derive(Clone, Debug, Default)]
pub struct CatalogOptions {
    /// The capacity of the cache of checkpoint chunks and deletion vectors.
    pub cache_size_bytes: usize,
}

/// The tables of one store. Cheap to clone.
#[derive(Clone)]
pub struct Catalog {}

impl Catalog {
    /// Does no I/O. With a `cluster`, forwards commits and announces log entries to peers.
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        cluster: Option<Cluster>,
        options: CatalogOptions,
    ) -> Self {
        todo!()
    }

    /// Validates `name` and `settings`. Fails with `TableExists`.
    pub async fn create_table(
        &self,
        name: &str,
        settings: TableSettings,
        key: Option<&IdempotencyKey>,
    ) -> Result<Table> {
        todo!()
    }

    pub async fn drop_table(&self, name: &str, key: Option<&IdempotencyKey>) -> Result<()> {
        todo!()
    }

    /// A map lookup if the table is open. Fails with `TableNotFound`.
    pub async fn open_table(&self, name: &str) -> Result<Table> {
        todo!()
    }

    /// The sorted names of the tables that exist.
    pub async fn list_tables(&self) -> Result<Vec<String>> {
        todo!()
    }

    /// Canonicalizes the paths of files to register in place. Rejects a path that leaves the store
    /// or lies in a directory that vlake manages.
    pub async fn resolve_registered_paths(&self, paths: &[String]) -> Result<Vec<String>> {
        todo!()
    }

    /// Runs GC rounds on all tables, dropped ones included, and never returns. For index nodes.
    pub async fn run_garbage_collection(&self) {
        todo!()
    }
}

/// The log of one table name, across drops. Cheap to clone. Calls fail with `TableNotFound` while
/// the table is dropped; a table created again has another uuid.
#[derive(Clone)]
pub struct Table {}

impl Table {
    pub fn get_name(&self) -> &str {
        todo!()
    }

    /// The newest snapshot that this node has read. It may be stale.
    pub fn get_cached_head(&self) -> Result<Snapshot> {
        todo!()
    }

    /// A snapshot that includes every commit that returned before the future's first poll, which
    /// requests the probe.
    pub async fn get_fresh_head(&self) -> Result<Snapshot> {
        todo!()
    }

    /// Follows the cached head, which is `None` while the table is dropped. Announcements move it
    /// at once, and a slow poll covers lost ones while a receiver exists.
    pub fn watch_head(&self) -> watch::Receiver<Option<Snapshot>> {
        todo!()
    }

    /// Fails with `SnapshotNotFound` or `SnapshotExpired`. Probes only if `id` is above the cached
    /// head, so a caller that must see a recent expiry calls [`Self::get_fresh_head`] first.
    pub async fn get_snapshot(&self, id: SnapshotId) -> Result<Snapshot> {
        todo!()
    }

    /// Turns an `ObjectNotFound` from a read on `snapshot` into `SnapshotExpired` or
    /// `TableNotFound` if a fresh head explains it. Returns any other error unchanged.
    pub async fn explain_read_error(&self, snapshot: &Snapshot, error: Error) -> Error {
        todo!()
    }

    /// Commits `operation`, which was planned on `seen`, at most once. Afterwards the cached head
    /// includes the commit, or the state that rejected it. After `Unavailable` the outcome is
    /// unknown; after any other error the operation was not applied.
    pub async fn commit(&self, seen: &Snapshot, operation: Operation) -> Result<Receipt> {
        todo!()
    }

    /// As [`Self::commit`], but a repeat of `key` commits nothing and returns the first receipt.
    pub async fn commit_with_key(
        &self,
        seen: &Snapshot,
        operation: Operation,
        key: Option<&IdempotencyKey>,
    ) -> Result<Receipt> {
        todo!()
    }

    /// Summaries of up to `limit` readable snapshots below `end`, newest first.
    pub async fn list_snapshots(
        &self,
        end: Option<SnapshotId>,
        limit: usize,
    ) -> Result<Vec<SnapshotSummary>> {
        todo!()
    }

    /// Runs one round of expiry, fence and deletion.
    pub async fn collect_garbage(&self) -> Result<GcReport> {
        todo!()
    }

    /// Checks that every object of every retained snapshot exists with its recorded size, and that
    /// the catalog's own objects decode.
    pub async fn verify(&self) -> Result<VerifyReport> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SnapshotSummary {
    pub snapshot: SnapshotId,
    /// Since the Unix epoch, on the store's clock.
    pub written_at: Duration,
    pub operations: Vec<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GcReport {
    pub oldest_snapshot: SnapshotId,
    pub deleted_object_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyReport {
    pub snapshot: SnapshotId,
    pub object_count: u64,
    /// One message for each missing or damaged object.
    pub problems: Vec<String>,
}

/// What a staged object holds. It decides the directory and the extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    DataFile,
    FileIndex,
    Model,
    BaseRun,
    DeltaRun,
    DeletionVectors,
}

/// The immutable state of a table after one log entry. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Snapshot {}

impl Snapshot {
    pub fn get_id(&self) -> SnapshotId {
        todo!()
    }
    pub fn get_table_name(&self) -> &str {
        todo!()
    }
    pub fn get_uuid(&self) -> u128 {
        todo!()
    }
    pub fn get_settings(&self) -> &TableSettings {
        todo!()
    }
    pub fn get_oldest_snapshot(&self) -> SnapshotId {
        todo!()
    }
    /// Also the number of files.
    pub fn get_next_file_id(&self) -> FileId {
        todo!()
    }
    pub fn get_covered_end(&self) -> FileId {
        todo!()
    }
    /// The rows of all files, deleted or not.
    pub fn get_row_count(&self) -> u64 {
        todo!()
    }
    pub fn get_uncovered_row_count(&self) -> u64 {
        todo!()
    }
    pub fn get_generation(&self) -> Option<&Arc<Generation>> {
        todo!()
    }
    pub fn get_build(&self) -> Option<&Build> {
        todo!()
    }
    /// Whether a request waits for the next `BeginBuild`.
    pub fn is_rebuild_requested(&self) -> bool {
        todo!()
    }

    /// Whether a tombstone hides the rows with `id` in file `file_id`. This is the only check that
    /// index entries and uncovered files need.
    pub fn is_hidden(&self, id: RowIdRef<'_>, file_id: FileId) -> bool {
        todo!()
    }
    pub fn get_tombstone_count(&self) -> usize {
        todo!()
    }
    /// The snapshot that added the oldest tombstone that is not retired.
    pub fn get_oldest_tombstone_snapshot(&self) -> Option<SnapshotId> {
        todo!()
    }
    /// Two snapshots of a table for which this is equal have the same deleted rows.
    pub fn get_last_delete_snapshot(&self) -> SnapshotId {
        todo!()
    }

    pub async fn get_file(&self, file_id: FileId) -> Result<DataFile> {
        todo!()
    }
    /// Holds the whole result in memory, so read a large range in pieces.
    pub async fn get_files(&self, file_ids: Range<FileId>) -> Result<Vec<DataFile>> {
        todo!()
    }
    /// Ready on its first poll if the path is cached.
    pub async fn get_file_path(&self, file_id: FileId) -> Result<String> {
        todo!()
    }
    /// The rows of `file_ids` that are deleted although [`Self::is_hidden`] may no longer say so.
    /// Every reader of covered data files applies both. Reads nothing for uncovered files.
    pub async fn get_deletion_vectors(&self, file_ids: Range<FileId>) -> Result<DeletionVectors> {
        todo!()
    }
    /// The receipt of the commit that carried `key`. Fails with `IdempotencyKeyReused`.
    pub async fn find_receipt(&self, key: &IdempotencyKey) -> Result<Option<Receipt>> {
        todo!()
    }

    /// A new path for an object that an operation will add. It carries this snapshot's id, and the
    /// operation is `Fenced` once the fence has passed that, so stage on a fresh head.
    pub fn create_staged_path(&self, kind: ObjectKind) -> Arc<str> {
        todo!()
    }
    /// A new path for an object that `PublishGeneration` will add. The fence does not apply.
    pub fn create_build_path(&self, build_id: SnapshotId, kind: ObjectKind) -> Arc<str> {
        todo!()
    }
    /// The directory of a build's spills and markers, which no operation may add. GC empties it
    /// when the build is no longer registered.
    pub fn get_scratch_directory(&self, build_id: SnapshotId) -> String {
        todo!()
    }
    /// Writes `vectors` to `path`, a staged or build path of kind `DeletionVectors`.
    pub async fn write_deletion_vectors(
        &self,
        path: Arc<str>,
        vectors: &DeletionVectors,
    ) -> Result<ObjectRef> {
        todo!()
    }
}
