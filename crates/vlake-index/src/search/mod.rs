//! Top-k search: a seed round on the best shard, then one round on all shards that the query needs.
//!
//! | Module | Job | Runs on |
//! | --- | --- | --- |
//! | `plan` | Decides how much of the index a query needs, and describes each step as a [`Round`] | The coordinator |
//! | `route` | Finds the clusters that the plan asks for | The coordinator |
//! | `execute` | Opens a round's clusters, scans their best cells and refines the best rows | The owners of the shards |
//! | `rescore` | Decides which results need their exact distances | The coordinator |
//!
//! The other modules have the types that these share. The cells of a shard that a round scans depend only on the
//! round, and every result is a function of the set of scanned rows. An answer therefore does not depend on how the
//! shards were split among nodes.

mod bound;
mod calibration;
mod cell_moments;
mod cost;
mod execute;
mod plan;
mod query;
mod ranking;
mod rescore;
mod round;
mod round_filter;
mod route;

pub use self::calibration::{
    Calibration, MIN_EFFORT, PROMISED_K, PROMISED_RECALL, TARGET_RECALL, Trial, compute_min_effort,
};
pub use self::execute::{Matches, MissingSections, Part, Refine, Rows, Selection};
pub use self::plan::{CalibratedPath, Search, StopParameters, compute_min_stratum_effort};
pub use self::query::Query;
pub use self::rescore::{Estimate, compute_max_uncovered_distance, list_unresolved_rows};
pub use self::round::{MAX_AMBIGUOUS_ROW_COUNT, Probe, Round, RoundResult, WorkCounts};
pub use self::round_filter::{RoundFilter, RowOptions};
pub(crate) use self::route::find_nearest_clusters;
