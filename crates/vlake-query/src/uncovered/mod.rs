//! The exact scan of the files that the index does not cover yet.
//!
//! While there are few, every query node of a small cluster holds all of them. Otherwise each has
//! owners, like a shard. A node keeps a file with its vectors while that budget lasts, then with
//! its codes only, and streams the rest from the store for each query.

mod files;
mod scan;

pub(crate) use files::{
    FileSlot, UncoveredFile, compute_file_key, get_file_slot, is_broadcast, is_short_remote_scan,
    load_held_files,
};
pub(crate) use scan::{admit_scans, register_service, scan_uncovered_files};
