//! What every vlake crate shares: the error type, identifiers, the envelope of stored objects, and
//! the [`Environment`] through which a node gets time, randomness, tasks and CPU.

mod backlog;
mod call_timer;
mod compute;
mod cpu_work;
mod deadline;
pub mod envelope;
mod environment;
mod error;
mod inactivity;
mod memory;
mod outlying_clusters;
mod panics;
mod read_mode;
mod recall;
mod search_activity;
mod slow_store;
mod standing_delay;
mod start_queue;
pub mod tagged;
mod types;
mod wait_time;

pub use backlog::Backlog;
pub use call_timer::CallTimer;
pub use compute::{Compute, Priority, PriorityBoost};
pub use cpu_work::{measure_cpu_work, record_cpu_work};
pub use deadline::Deadline;
pub use environment::{Environment, Host};
pub use error::{Error, ErrorKind, Resource, Result};
pub use inactivity::{
    InactivityTimer, RequestActivity, RequestGroup, RequestRepeat, Stall, TimerSet, WaitingCalls,
};
pub use memory::{MemoryBudget, Reservation};
pub use outlying_clusters::OutlyingClusters;
pub use panics::{abort_on_panic, catch_panic, convert_panic};
pub use read_mode::ReadMode;
pub use search_activity::SearchActivity;
pub use slow_store::SlowStorePolicy;
pub use standing_delay::StandingDelay;
pub use start_queue::StartQueue;
pub use types::{
    FileId, IdType, MAX_DIMENSION, Metric, Neighbor, RowFormat, RowId, RowIdRef, SnapshotId,
};
pub use wait_time::WaitTime;
