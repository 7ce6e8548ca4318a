//! Calls between the catalogs of a cluster. They affect the latency of a commit, and never its result.

pub(crate) mod forward;
pub(crate) mod peers;
pub(crate) mod role;
pub(crate) mod router;
