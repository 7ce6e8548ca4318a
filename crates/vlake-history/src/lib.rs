//! A black-box check of vlake's guarantees.
//!
//! [`run::record_history`] drives concurrent HTTP clients against real processes while it kills,
//! pauses and disconnects them, and records every call in a [`History`]. [`check::check_history`]
//! is a pure function of that record. Both are written from the documented API alone.

// The check runs against real processes and is never simulated.
#![allow(clippy::disallowed_methods)]

pub mod check;
pub mod history;
pub mod proxy;
pub mod run;
pub mod vectors;

pub use history::History;
