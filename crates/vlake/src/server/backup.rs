//! Opens the destination of a backup, which must not write into the node's store or its sources.

use std::sync::{Arc, Mutex};

use vlake_core::{Error, Result};
use vlake_storage::{CloudOptions, Store, open_store, resolve_location, split_source_path};

/// What a store keeps beside its tables.
const STORE_DIRECTORIES: [&str; 2] = ["_checks", "_staging"];

pub struct BackupDestinations {
    /// The node's store and its sources.
    pub reserved_locations: Vec<String>,
    pub cloud_options: CloudOptions,
}

/// The directories of one destination to which a backup may write.
pub struct DestinationGuard {
    /// These locations are resolved.
    location: String,
    reserved_locations: Vec<String>,
    /// Most files are in the directory of the previous one.
    last_directory: Mutex<String>,
}

impl BackupDestinations {
    pub fn open_destination(
        &self,
        location: &str,
        table: &str,
    ) -> Result<(Arc<dyn Store>, DestinationGuard)> {
        if split_source_path(location).is_none() {
            return Err(Error::invalid_argument(format!(
                "to {location:?} is neither an absolute path nor an s3://bucket/prefix or az://container/prefix URL"
            )));
        }
        let reserved_locations = self.reserved_locations.iter().map(|it| resolve_location(it));
        let guard = DestinationGuard {
            location: resolve_location(location)?,
            reserved_locations: reserved_locations.collect::<Result<_>>()?,
            last_directory: Mutex::default(),
        };
        guard.check_directory("", false)?;
        let directories = ["log", "data", "objects"].map(|name| format!("{table}/{name}"));
        for directory in directories.iter().map(String::as_str).chain(STORE_DIRECTORIES) {
            guard.check_directory(directory, true)?;
        }
        Ok((open_store(&guard.location, &self.cloud_options)?, guard))
    }
}

impl DestinationGuard {
    /// Fails unless a file may be written to `path` of the destination.
    pub fn check_path(&self, path: &str) -> Result<()> {
        let (directory, _) = path.rsplit_once('/').unwrap_or_default();
        let mut last_directory = self.last_directory.lock().expect("no holder panics");
        if *last_directory != directory {
            self.check_directory(directory, false)?;
            directory.clone_into(&mut last_directory);
        }
        Ok(())
    }

    /// With `is_recursive`, the backup also writes to the directories below it.
    fn check_directory(&self, directory: &str, is_recursive: bool) -> Result<()> {
        let location = resolve_location(&format!("{}{directory}", self.location))?;
        let overlaps = |reserved: &String| {
            location.starts_with(reserved) || is_recursive && reserved.starts_with(&location)
        };
        if self.reserved_locations.iter().any(overlaps) {
            return Err(Error::invalid_argument(format!(
                "the backup would write to {location:?}, which is inside the node's store or one of \
                 its sources, or contains one"
            )));
        }
        Ok(())
    }
}
