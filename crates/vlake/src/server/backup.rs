//! Opens the destination of a backup.

use std::sync::Arc;

use vlake_core::{Error, Result};
use vlake_storage::{S3Options, Store, find_relative_path, open_store, split_source_path};

pub struct BackupDestinations {
    /// The node's store and its sources.
    pub reserved_locations: Vec<String>,
    pub s3_options: S3Options,
}

impl BackupDestinations {
    pub fn open_destination(&self, location: &str) -> Result<Arc<dyn Store>> {
        if split_source_path(location).is_none() {
            return Err(Error::invalid_argument(format!(
                "to {location:?} is neither an absolute path nor an s3://bucket/prefix URL"
            )));
        }
        for reserved in &self.reserved_locations {
            if find_relative_path(location, reserved)?.is_some() {
                return Err(Error::invalid_argument(format!(
                    "to {location:?} is inside the node's store or one of its sources"
                )));
            }
        }
        open_store(location, &self.s3_options)
    }
}
