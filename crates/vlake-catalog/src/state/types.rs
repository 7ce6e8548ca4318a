//! What a snapshot records about a table, its data files and its index.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::{
    Error, FileId, IdType, MAX_DIMENSION, Metric, OutlyingClusters, Result, SnapshotId,
};

use crate::{Calibration, Column, FileSet, RowOrigins};

/// Fixed when the table is created, apart from `retention_seconds`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSettings {
    pub dimension: usize,
    pub metric: Metric,
    pub id_type: IdType,
    pub id_column: String,
    pub vector_column: String,
    pub retention_seconds: u64,
}

impl TableSettings {
    /// The default settings.
    pub fn new(dimension: usize) -> Self {
        Self {
            dimension,
            metric: Metric::default(),
            id_type: IdType::default(),
            id_column: "id".to_owned(),
            vector_column: "vector".to_owned(),
            retention_seconds: 86_400,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { dimension, id_column, vector_column, .. } = self;
        let message = if !(1..=MAX_DIMENSION).contains(dimension) {
            format!("dimension {dimension} is not between 1 and {MAX_DIMENSION}")
        } else if id_column.is_empty() || vector_column.is_empty() || id_column == vector_column {
            format!(
                "id_column {id_column:?} and vector_column {vector_column:?} must differ and must \
                 not be empty"
            )
        } else {
            return Ok(());
        };
        Err(Error::invalid_argument(message))
    }
}

/// An immutable object. `path` is relative to the store and unique, so it is a valid cache key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRef {
    pub path: Arc<str>,
    pub size_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    pub path: Arc<str>,
    pub size_bytes: u64,
    /// Without the skipped rows. Indexes and deletion vectors number only these rows.
    pub row_count: u32,
    /// The rows with a null vector, which are not part of the table. `layout` has their positions.
    pub skipped_row_count: u32,
    /// Checksums and page positions, in an encoding that the catalog does not interpret.
    pub layout: Bytes,
    /// The file index. A snapshot reports `None` for files below its file index watermark.
    pub index: Option<ObjectRef>,
    /// Its columns that the writer's snapshot lacked. `None` for a file of format version 1.
    pub new_columns: Option<Vec<Column>>,
    /// The values of columns that the file lacks. Without them, its path gives Hive partitions.
    pub partition_values: Option<Arc<[(String, PartitionValue)]>>,
    /// `None` if each row's origin is its own position.
    pub origins: Option<Arc<RowOrigins>>,
    /// The store's `version_tag` of a registered file from before its validation, and 0. Earlier writers
    /// stored the seconds and nanoseconds of its timestamp.
    pub modified_at: Option<(u64, u32)>,
    /// The revision of the table's columns that `new_columns` was compared with, if any.
    pub column_set_revision: Option<u32>,
    /// By the id of a registered file, the rows that descend from its rows through updates. In a registered
    /// file that has replaced it, the deleted rows that stand for those copies. The catalog does not interpret it.
    #[serde(default)]
    pub registered_sources: Option<Bytes>,
}

/// The value of a column in all rows of a file. It is stored, so add variants at the end only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartitionValue {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    String(String),
    /// Days since 1970.
    Date(i32),
    /// Microseconds since 1970, and whether they are in UTC.
    Timestamp(i64, bool),
    Int8(i8),
    Int16(i16),
    Int32(i32),
    Float32(f32),
    /// The unscaled value, the precision and the scale.
    Decimal(i128, u8, u8),
    Binary(Vec<u8>),
    /// Microseconds since midnight.
    Time(i64),
    /// As `Timestamp`, in nanoseconds.
    TimestampNanos(i64, bool),
}

/// An object of index entries that ends with a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunObject {
    pub path: Arc<str>,
    pub size_bytes: u64,
    pub directory_size_bytes: u64,
}

impl RunObject {
    pub fn get_directory_range(&self) -> Range<u64> {
        self.size_bytes.saturating_sub(self.directory_size_bytes)..self.size_bytes
    }
}

/// The entries of one shard for the files below `file_id_end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseRun {
    pub object: RunObject,
    /// The number of entries.
    pub row_count: u64,
    pub file_id_end: FileId,
    /// The run holds no row that is deleted in this snapshot.
    pub applied_snapshot: SnapshotId,
}

/// The entries of all shards for every row of the files `file_ids`, deleted or not. It leaves out
/// those of [`crate::PendingWrites::list_files_without_deltas`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeltaRun {
    pub object: RunObject,
    pub file_ids: Range<FileId>,
    /// Those of `file_ids` that were removed before the delta was built. It has no entry of them.
    pub omitted_files: FileSet,
    /// The sum of the files' row counts, with those of `omitted_files`.
    pub row_count: u64,
    /// The sum of the rows' squared distances to their centroids.
    pub squared_error_sum: f64,
    pub outlying_clusters: OutlyingClusters,
}

/// The folds that bring every shard's base to `file_id_end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoldRound {
    /// The snapshot that began the round.
    pub snapshot: SnapshotId,
    /// The cut: `covered_end` when the round began.
    pub file_id_end: FileId,
}

impl FoldRound {
    pub fn is_folded(&self, base: &BaseRun) -> bool {
        base.file_id_end == self.file_id_end && base.applied_snapshot >= self.snapshot
    }
}

/// One set of centroids with its runs. For each shard, its base and [`Self::get_shard_deltas`]
/// tile `0..covered_end` with no gap or overlap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    /// Counts from 1. An abandoned build and its replacement have the same number, so caches must
    /// use `model.path`.
    pub number: u64,
    pub model: ObjectRef,
    /// By which index nodes assign rows to the model's clusters. No search reads it.
    #[serde(default)]
    pub cell_map: Option<ObjectRef>,
    pub search_effort: f32,
    pub calibration: Calibration,
    /// One for each shard.
    pub bases: Arc<[BaseRun]>,
    /// In file order. They start at the smallest `file_id_end` of the bases.
    pub deltas: Vec<DeltaRun>,
    pub fold_round: Option<FoldRound>,
    /// That of its [`Build`].
    pub skipped_row_count: u64,
    /// The rows of the files that the build sampled.
    pub trained_row_count: u64,
    /// Sums over the later files that the generation covers, in base runs or in deltas.
    pub added_row_count: u64,
    pub added_squared_error_sum: f64,
    /// Over all covered files.
    pub outlying_clusters: OutlyingClusters,
}

impl Generation {
    /// The entries of all base runs.
    pub fn count_base_rows(&self) -> u64 {
        self.bases.iter().map(|base| base.row_count).sum()
    }

    pub fn count_delta_rows(&self) -> u64 {
        self.deltas.iter().map(|delta| delta.row_count).sum()
    }

    /// As [`Self::count_delta_rows`], without the share of the shards that the current round has folded.
    pub fn estimate_unfolded_rows(&self) -> u64 {
        let count_rows = |deltas: &[DeltaRun]| deltas.iter().map(|it| it.row_count).sum::<u64>();
        let Some(round) = self.fold_round else { return self.count_delta_rows() };
        let cut = self.deltas.partition_point(|delta| delta.file_ids.start < round.file_id_end);
        let unfolded_count = self.bases.iter().filter(|base| !round.is_folded(base)).count();
        count_rows(&self.deltas[..cut]) * unfolded_count as u64 / self.bases.len() as u64
            + count_rows(&self.deltas[cut..])
    }

    /// Files below this id are in the index. The others must be scanned.
    pub fn get_covered_end(&self) -> FileId {
        let base_end = self.bases.first().map_or(0, |base| base.file_id_end);
        self.deltas.last().map_or(base_end, |delta| delta.file_ids.end)
    }

    /// The deltas that follow the base of `shard`. During a fold round, a folded shard must ignore
    /// the others.
    pub fn get_shard_deltas(&self, shard: usize) -> &[DeltaRun] {
        let base_end = self.bases[shard].file_id_end;
        &self.deltas[self.deltas.partition_point(|delta| delta.file_ids.start < base_end)..]
    }
}

/// A registered rebuild.
///
/// It trains on the files below `file_id_end`. Its tasks take deletes from any snapshot in which the
/// build is registered. Every row that is hidden in one of them stays hidden until its end, so the tasks
/// may use different snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The snapshot that registered the build, which is its base snapshot.
    pub id: SnapshotId,
    /// The number that the generation gets if it is published.
    pub generation: u64,
    pub file_id_end: FileId,
    /// The sum of the row counts of the other files below `file_id_end`, visible or pending.
    pub row_count: u64,
    /// The files that were removed when it began, and those that the writes which were pending then
    /// remove. These writes are visible at the latest when it is published.
    pub skipped_files: FileSet,
    /// The sum of the row counts of `skipped_files`.
    pub skipped_row_count: u64,
    /// What other index nodes need to join the build. The catalog does not interpret it.
    pub parameters: Bytes,
    /// Whether the build serves a rebuild request.
    pub is_requested: bool,
    /// The [`Purge::snapshot`] that the build serves.
    pub purge_snapshot: Option<SnapshotId>,
}

impl Build {
    /// The generation that publishing `output` makes current.
    pub fn create_generation(&self, output: &BuildOutput) -> Generation {
        let create_base = |(object, row_count): &(RunObject, u64)| BaseRun {
            object: object.clone(),
            row_count: *row_count,
            file_id_end: self.file_id_end.saturating_add(output.extension.file_count),
            applied_snapshot: self.id,
        };
        let BuildOutput { extension, deltas, .. } = output;
        Generation {
            number: self.generation,
            model: output.model.clone(),
            cell_map: output.cell_map.clone(),
            search_effort: output.search_effort,
            calibration: output.calibration.clone(),
            bases: output.bases.iter().map(create_base).collect(),
            deltas: deltas.clone(),
            fold_round: None,
            skipped_row_count: self.skipped_row_count,
            trained_row_count: self.row_count,
            added_row_count: extension.row_count
                + deltas.iter().map(|delta| delta.row_count).sum::<u64>(),
            added_squared_error_sum: extension.squared_error_sum
                + deltas.iter().map(|delta| delta.squared_error_sum).sum::<f64>(),
            outlying_clusters: (output.outlying_clusters.iter())
                .chain(deltas.iter().flat_map(|delta| delta.outlying_clusters.iter()))
                .collect(),
        }
    }
}

/// The latest request to erase the deleted rows from the index and from unreachable objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The snapshot that recorded the request.
    pub snapshot: SnapshotId,
    /// The first snapshot whose index holds nothing of the rows that were deleted then.
    pub indexed_snapshot: Option<SnapshotId>,
    /// Whether GC has deleted the objects of all snapshots before `indexed_snapshot`.
    pub is_collected: bool,
}

/// Why the latest attempt at a new generation failed. The index nodes keep trying.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildFailure {
    /// The snapshot that recorded it.
    pub snapshot: SnapshotId,
    pub message: Arc<str>,
}

/// The files from a build's `file_id_end` on that its base runs also hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BaseExtension {
    pub file_count: FileId,
    /// The sum of the files' row counts.
    pub row_count: u64,
    /// The sum of the live rows' squared distances to their centroids.
    pub squared_error_sum: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildOutput {
    pub model: ObjectRef,
    #[serde(default)]
    pub cell_map: Option<ObjectRef>,
    pub search_effort: f32,
    pub calibration: Calibration,
    /// Each shard's base run and its number of entries.
    pub bases: Vec<(RunObject, u64)>,
    pub extension: BaseExtension,
    /// Of the rows of the base runs.
    pub outlying_clusters: OutlyingClusters,
    /// The catch-up deltas: contiguous, from the end of the base runs.
    pub deltas: Vec<DeltaRun>,
    /// The positions of all rows that the build dropped because a tombstone hid them.
    pub deletion_vectors: Vec<ObjectRef>,
}

/// The deleted positions of each file that has any.
pub type DeletionVectors = std::collections::BTreeMap<FileId, roaring::RoaringBitmap>;
