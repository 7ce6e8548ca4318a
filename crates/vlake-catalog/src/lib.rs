//! The catalog: each table is a log of changes in the object store.
//!
//! A commit is a put-if-absent of the next log entry, and one pure function, `apply`, decides what
//! may enter the log. Safety depends on nothing else: clocks and membership only decide who does
//! work and when.
//!
//! | Concern | Modules |
//! | --- | --- |
//! | State and rules | `state`, `operation`, `command`, `apply`, `tombstones`, `replacement`, `removals`, `origins`, `pending`, `columns`, `attributes`, `id_runs` |
//! | Stored objects | `paths`, `log`, `checkpoint`, `files`, `path_table`, `keys`, `tombstone_chunks`, `objects`, `format_v1` |
//! | Reading | `head`, `log_checks`, `partial_copy`, `probe`, `polling`, `snapshot` |
//! | Writing | `submit`, `forward`, `committer`, `lifecycle`, `peers`, `write_permit`, `write_window` |
//! | Cleanup | `age`, `lease`, `reachability`, `gc`, `gc_schedule`, `verify`, `restore`, `backup` |
//!
//! `docs/format/catalog.md` specifies the objects and the protocol.

mod age;
mod apply;
mod attributes;
mod backup;
mod calibration;
mod catalog;
mod checkpoint;
mod columns;
mod command;
mod committer;
mod entry_locks;
mod files;
mod format_v1;
mod forward;
mod gc;
mod gc_schedule;
mod head;
mod id_runs;
mod keys;
mod lease;
mod lifecycle;
mod log;
mod log_checks;
mod objects;
mod operation;
mod options;
mod origins;
mod partial_copy;
mod path_table;
mod paths;
mod peers;
mod pending;
mod polling;
mod probe;
mod purges;
mod reachability;
mod references;
mod removals;
mod replacement;
mod replay_queue;
mod restore;
mod snapshot;
mod snapshot_caches;
mod state;
mod submit;
mod table;
mod tombstone_chunks;
mod tombstones;
mod types;
#[cfg(test)]
mod unit_tests;
mod verify;
mod write_permit;
mod write_window;

pub use attributes::{AttributeDefinition, MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_VALUE_SIZE_BYTES};
pub use backup::{BackupDestination, BackupReport, ContentCheck, CreateFileCheck};
pub use calibration::{Calibration, ClassRecall, MeasuredRecall, QueryClass};
pub use catalog::{Catalog, TombstoneUsage};
pub use columns::{ArrowType, Column, ColumnSet};
pub use committer::open_writes::WriteCall;
pub use files::DeletionVectors;
pub use gc::GcReport;
pub use id_runs::{IdRun, RowPosition};
pub use lease::FenceLease;
pub use operation::{IdempotencyKey, Operation, Receipt};
pub use options::CatalogOptions;
pub use origins::RowOrigins;
pub use paths::{ObjectKind, canonicalize_registered_path, is_managed_path};
pub use pending::{BacklogLimits, FileSet, PendingWrite, PendingWrites, WriteRoute};
pub use replacement::{
    CarriedDeletes, DeleteBatch, IdFilter, IdHash, RemovedFile, Replacement, SourceChange,
    SourceVersion, hash_id,
};
pub use snapshot::Snapshot;
pub use table::{SnapshotSummary, Table};
pub use types::{
    BaseExtension, BaseRun, Build, BuildFailure, BuildOutput, DataFile, DeltaRun, FoldRound,
    Generation, ObjectRef, PartitionValue, Purge, RunObject, TableSettings,
};
pub use verify::{VerifyReport, VerifyScope};
pub use write_permit::WritePermit;
