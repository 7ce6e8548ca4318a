//! The catalog: each table is a log of changes in the object store.
//!
//! A commit is a put-if-absent of the next log entry, and one pure function, `apply`, decides what
//! may enter the log. Safety depends on nothing else: clocks and membership only decide who does
//! work and when.
//!
//! | Module | Job |
//! | --- | --- |
//! | `state`, `options` | The state of a table, the operations and their rules. No I/O |
//! | `log`, `snapshot`, `legacy` | Log entries, checkpoints and chunks in the store, the cached head, the view of one state, and the decoders of earlier format versions |
//! | `inspection` | Reachability, and the checks and repairs of single objects |
//! | `reader` | [`TableReader`]: probes, announcements, earlier snapshots and their ages |
//! | `commit` | [`TableWriter`]: submission, admission, forwarding, helping and group commit |
//! | `activation` | The activation of a copy, and the upgrade of a table of an earlier release |
//! | `gc` | Expiry, leases, deletion and verification |
//! | `table` | [`Table`], which joins the earlier rows |
//! | `catalog` | [`Catalog`]: the tables of a store, their aliases, and the handlers of peers' calls |
//! | [`copy`] | What `vlake-backup` needs to copy a table to another store |
//!
//! A module uses only those of its own row and of earlier rows, which `layer_tests` checks.
//!
//! `docs/format/catalog.md` specifies the objects and the protocol.

mod activation;
mod catalog;
mod commit;
pub mod copy;
mod gc;
mod inspection;
#[cfg(test)]
mod layer_tests;
mod legacy;
mod log;
mod options;
mod reader;
mod snapshot;
mod state;
mod table;
#[cfg(test)]
mod unit_tests;

pub use catalog::{Catalog, TombstoneUsage};
pub use commit::TableWriter;
pub use commit::earlier_writes::EarlierWriteTracker;
pub use commit::open_writes::WriteCall;
pub use commit::row_lock::RowLocker;
pub use commit::write_permit::WritePermit;
pub use gc::GcReport;
pub use gc::lease::FenceLease;
pub use gc::verify::{VerifyReport, VerifyScope};
pub use log::shared_deletions::SharedDeletionVectors;
pub use options::CatalogOptions;
pub use reader::delete_history::DeleteBatch;
pub use reader::probe::ProbeMark;
pub use reader::{SnapshotSummary, TableReader};
pub use snapshot::Snapshot;
pub use snapshot::binding::bind_table;
pub use snapshot::row_order::RowOrder;
pub use state::aliases::{Aliases, NameChange};
pub use state::attributes::{
    AttributeDefinition, MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_VALUE_SIZE_BYTES,
};
pub use state::calibration::{
    Calibration, ClassRecall, ClassSummary, IndexChange, IndexState, LearnedClasses,
    MeasuredRecall, QueryClass,
};
pub use state::columns::{ArrowType, Column, ColumnSet, Extensions, TypeDetails};
pub use state::id_runs::{IdRun, RowPosition};
pub use state::loads::{
    Load, LoadChange, LoadInput, LoadPart, MAX_OPEN_LOAD_COUNT, MAX_STORED_FINGERPRINT_COUNT,
};
pub use state::operation::{IdempotencyKey, Operation, Receipt};
pub use state::origins::RowOrigins;
pub use state::paths::{ALIAS_LOG_NAME, ObjectKind, canonicalize_registered_path, is_managed_path};
pub use state::pending::{BacklogLimits, FileSet, PendingWrite, PendingWrites, WriteRoute};
pub use state::replacement::{CarriedDeletes, IdFilter, IdHash, RemovedFile, Replacement, hash_id};
pub use state::row_changes::{EarlierWrites, RowChange, RowChangeSummary};
pub use state::row_locks::{LockedRows, RowLockRequest};
pub use state::source::{SourceBinding, SourceChange, SourceVersion};
pub use state::types::DeletionVectors;
pub use state::types::{
    BaseExtension, BaseRun, Build, BuildFailure, BuildOutput, DataFile, DeltaRun, FoldRound,
    Generation, ObjectRef, PartitionValue, Purge, RunObject, TableSettings,
};
pub use table::Table;
