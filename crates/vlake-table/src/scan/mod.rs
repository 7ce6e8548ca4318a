//! Exact search over data files that no index covers.

mod codes;
mod search;
mod selection;

pub(crate) use codes::{CodeBlock, get_point_factor, subtract_center};
pub use codes::{LoadedFile, Residency};
pub use search::DistanceFunction;
pub use search::{ExactResult, ExactSearch, merge_neighbors};
pub use selection::Selection;
