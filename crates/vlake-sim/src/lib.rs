//! Deterministic simulation of a cluster of real [`vlake_node::Node`]s.
//!
//! All nodes run on one thread, on a paused tokio clock, with an in-memory store and network. One
//! seed decides the configuration, the workload, the faults and the interleaving, so it reproduces
//! a run exactly.
//!
//! | Concern | Modules |
//! | --- | --- |
//! | The simulated world | `simulation`, `config`, `machine`, `host`, `scheduler`, `trace` |
//! | The time that work and transfers take | `cpu`, `bandwidth` |
//! | Clients, and the check of their answers | `client`, `admission`, `load`, `write`, `history`, `keys`, `model` |
//! | A random run | `random`, `workload`, `removal`, `row_changes`, `faults`, `progress` |
//!
//! [`simulate`] runs any scenario, and [`run_random_scenario`] is the one that the seeds vary.

mod admission;
mod bandwidth;
mod client;
mod config;
mod cpu;
mod faults;
mod history;
mod host;
mod keys;
mod load;
mod machine;
mod model;
mod progress;
mod random;
mod removal;
mod row_changes;
mod scheduler;
mod selections;
mod simulation;
mod trace;
mod workload;
mod write;

pub use bandwidth::Bandwidth;
pub use client::Query;
pub use config::Config;
pub use cpu::CpuCosts;
pub use faults::CrashMode;
pub use load::LoadReport;
pub use machine::{Machine, StoreCondition};
pub use random::{CrashPoint, run_crash_scenario, run_random_scenario};
pub use row_changes::{
    Action, Condition, RowChangeClient, run_failed_write_scenario, run_row_change_scenario,
};
pub use simulation::{Report, Simulation, TABLE, Trap, simulate};
pub use workload::Writer;
pub use write::{Replacement, Row, Write, encode_parquet};
