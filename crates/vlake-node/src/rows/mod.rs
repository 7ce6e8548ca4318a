//! The calls that select rows by a filter. See journal/row-changes.md.

mod change;
mod limits;
mod scan;
mod selection;
mod table_share;
mod update_request;

pub use change::ChangeOptions;
pub(crate) use limits::SelectionLimits;
pub use scan::ScanPage;
