//! Builds and maintains the index of every table, in the background.
//!
//! | Work | Input | Output | Runs on |
//! | --- | --- | --- | --- |
//! | `delta` | uncovered data files | a delta run | the table's leader |
//! | `merge` | contiguous delta runs | one delta run | the table's leader |
//! | `fold` | a shard's base run and the deltas | a new base run | the shard's leader |
//! | `id_index` | the ids of data files, or id runs | an id run | the table's leader |
//! | `rebuild` | all data files | a new generation | all index nodes |
//!
//! `maintenance` decides when each is due.
//!
//! All work writes new immutable objects and then commits one operation, which the catalog rejects
//! if it no longer applies. Leaders and task claims only avoid duplicate work, so any node may be
//! killed or paused at any point.

mod backlog;
mod context;
mod delta;
mod fold;
mod gate;
mod health;
mod id_index;
mod maintenance;
mod merge;
mod models;
mod observer;
mod options;
mod preload;
mod rebuild;
mod resources;
mod rows;
mod run;
mod scheduler;
mod task_memory;
mod tombstones;
mod verify;

pub use gate::{DeferringGate, IndexGate};
pub use id_index::verify_id_run;
pub use observer::IndexObserver;
pub use options::{BuildOptions, IndexerOptions};
pub use rebuild::{Phase, Progress, read_progress};
pub use scheduler::Indexer;
pub use verify::{RunCursor, verify_runs};
