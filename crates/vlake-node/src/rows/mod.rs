//! The calls that select rows by a filter. See journal/row-changes.md.

mod change;
mod scan;
mod selection;
mod update_request;

pub use change::ChangeOptions;
pub use scan::ScanPage;
