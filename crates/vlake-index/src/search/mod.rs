//! Top-k search in rounds.
//!
//! The coordinator's [`Search`] decides which clusters to open and which cells to scan. A [`Query`]
//! executes such a [`Round`], or any part of it, on the node that holds the clusters. Every result
//! is a function of the set of scanned rows, so an answer does not depend on how rounds were split.

mod cached_cells;
mod calibration;
mod frontier;
mod planner;
mod query;
mod refine;
mod round;
mod stop_rule;
mod stretch;
mod wire;

pub use self::calibration::{Calibration, PROMISED_K, REFERENCE_EFFORT, compute_recall};
pub use self::planner::Search;
pub use self::query::{MissingSections, Part, Query, Refine, Rows};
pub use self::round::{Probe, Round, RoundResult};
