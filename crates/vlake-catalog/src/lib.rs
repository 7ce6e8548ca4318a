//! The catalog: each table is a log of changes in the object store.
//!
//! A commit is a put-if-absent of the next log entry, and one pure function, `apply`, decides what
//! may enter the log. Safety depends on nothing else: clocks and membership only decide who does
//! work and when.
//!
//! | Module | Job |
//! | --- | --- |
//! | `state` | The state of a table, the operations and their rules |
//! | `log`, `snapshot` | Log entries, checkpoints and chunks in the store, the cached head, and the view of one state |
//! | `table` | The handle of a table, and the probes of its head |
//! | `commit` | Submission, admission and group commit |
//! | `forwarding` | Calls between nodes, which only reduce latency |
//! | `gc` | Expiry, leases, reachability, deletion and verification |
//! | `activation` | Which tables accept commits, and the upgrade of those of earlier releases |
//! | `aliases` | Other names of tables |
//! | [`copy`] | What `vlake-backup` needs to copy a table to another store |
//! | `legacy` | Decoders of earlier format versions |
//!
//! `state` uses no other module, and does no I/O. `log` and `snapshot` use only `state` and the decoders of
//! `legacy`. The other modules implement [`Table`], and may use each other through it.
//!
//! `docs/format/catalog.md` specifies the objects and the protocol.

mod activation;
mod aliases;
mod catalog;
mod commit;
pub mod copy;
mod forwarding;
mod gc;
mod helping;
mod legacy;
mod log;
mod options;
mod snapshot;
mod state;
mod table;
#[cfg(test)]
mod unit_tests;

pub use catalog::{Catalog, TombstoneUsage};
pub use commit::open_writes::WriteCall;
pub use commit::row_lock::RowLocker;
pub use commit::write_permit::WritePermit;
pub use gc::GcReport;
pub use gc::lease::FenceLease;
pub use gc::verify::{VerifyReport, VerifyScope};
pub use options::CatalogOptions;
pub use snapshot::Snapshot;
pub use state::aliases::Aliases;
pub use state::attributes::{
    AttributeDefinition, MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_VALUE_SIZE_BYTES,
};
pub use state::calibration::{
    Calibration, ClassRecall, ClassSummary, LearnedClasses, MeasuredRecall, QueryClass,
};
pub use state::columns::{ArrowType, Column, ColumnSet, Extensions};
pub use state::id_runs::{IdRun, RowPosition};
pub use state::loads::{
    Load, LoadChange, LoadInput, LoadPart, MAX_OPEN_LOAD_COUNT, MAX_STORED_FINGERPRINT_COUNT,
};
pub use state::operation::{IdempotencyKey, Operation, Receipt};
pub use state::origins::RowOrigins;
pub use state::paths::{ALIAS_LOG_NAME, ObjectKind, canonicalize_registered_path, is_managed_path};
pub use state::pending::{BacklogLimits, FileSet, PendingWrite, PendingWrites, WriteRoute};
pub use state::replacement::{CarriedDeletes, IdFilter, IdHash, RemovedFile, Replacement, hash_id};
pub use state::row_changes::{RowChange, RowChangeSummary};
pub use state::source::{SourceBinding, SourceChange, SourceVersion};
pub use state::types::DeletionVectors;
pub use state::types::{
    BaseExtension, BaseRun, Build, BuildFailure, BuildOutput, DataFile, DeltaRun, FoldRound,
    Generation, ObjectRef, PartitionValue, Purge, RunObject, TableSettings,
};
pub use table::delete_history::DeleteBatch;
pub use table::probe::ProbeMark;
pub use table::{SnapshotSummary, Table};
