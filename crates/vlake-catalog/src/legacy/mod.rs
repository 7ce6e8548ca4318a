//! Decoders and checks for the objects of earlier format versions.

pub(crate) mod format_v1;
pub(crate) mod references;
