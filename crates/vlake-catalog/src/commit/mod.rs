//! The path of a write into the log: submission, admission and group commit.

mod checkpoint_repair;
pub(crate) mod committer;
pub(crate) mod dropped_keys;
pub(crate) mod lifecycle;
pub(crate) mod open_writes;
pub(crate) mod plan;
pub(crate) mod row_lock;
pub(crate) mod submit;
pub(crate) mod waiters;
pub(crate) mod write_permit;
pub(crate) mod write_window;
