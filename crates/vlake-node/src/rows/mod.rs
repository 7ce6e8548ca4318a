//! The calls that select rows by a filter. See journal/row-changes.md.

mod scan;
mod selection;

pub use scan::ScanPage;
