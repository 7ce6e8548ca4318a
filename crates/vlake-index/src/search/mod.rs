//! Top-k search: a seed round on the best shard, then one round on all shards that the query needs.
//!
//! The coordinator's [`Search`] routes the query and plans each [`Round`]. A [`Query`] executes a
//! round, or any of its shards, on the node that holds them: it opens the clusters, scans their best
//! cells and refines the best rows. The cells of a shard that a round scans depend only on the round,
//! and every result is a function of the set of scanned rows. An answer therefore does not depend on
//! how the shards were split among nodes.

mod ambiguity;
mod assignment;
mod bound;
mod buffers;
mod cached_cells;
mod calibration;
mod cell_ranks;
mod children;
mod descent;
mod estimate;
mod filtered_scan;
mod forecast;
mod frontier;
mod match_router;
mod matches;
mod open;
mod parameters;
mod planner;
mod query;
mod ranking;
mod refine;
mod round;
mod round_filter;
mod router;
mod routes;
mod scan;
mod selection;
mod stop_rule;
mod stretch;
mod unexplained;

pub(crate) use self::assignment::find_nearest_clusters;
pub use self::calibration::{Calibration, MIN_EFFORT, PROMISED_K, TARGET_RECALL, Trial};
pub use self::estimate::{Estimate, compute_max_uncovered_distance, list_unresolved_rows};
pub use self::matches::Matches;
pub use self::parameters::StopParameters;
pub use self::planner::Search;
pub use self::query::{MissingSections, Part, Query, Refine, Rows};
pub use self::round::{MAX_AMBIGUOUS_ROW_COUNT, Probe, Round, RoundResult, WorkCounts};
pub use self::round_filter::{RoundFilter, RowOptions};
pub use self::selection::Selection;
