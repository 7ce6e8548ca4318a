//! Sends a submission to the table's committer. That affects the latency of a commit, and never its result.

pub(crate) mod forward;
mod router;
