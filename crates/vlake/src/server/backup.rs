//! Opens the destination of a backup, which must not write into the node's store or its sources.

use std::sync::{Arc, Mutex};

use vlake_core::{Error, Result};
use vlake_storage::{
    CloudOptions, PathScope, Store, open_store, resolve_location, split_bucket_url,
    split_source_path,
};

/// What a store keeps beside its tables.
const STORE_DIRECTORIES: [&str; 2] = ["_checks", "_staging"];

pub struct BackupDestinations {
    /// The node's store and its sources.
    reserved_locations: Vec<String>,
    cloud_options: CloudOptions,
    /// A disk that hangs blocks one thread for file I/O, however many calls arrive.
    opening_lock: Arc<tokio::sync::Mutex<()>>,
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
    pub fn new(reserved_locations: Vec<String>, cloud_options: CloudOptions) -> Self {
        Self { reserved_locations, cloud_options, opening_lock: Arc::default() }
    }

    pub async fn open_destination(
        self: Arc<Self>,
        location: String,
        table: String,
        scope: Option<PathScope>,
    ) -> Result<(Arc<dyn Store>, DestinationGuard)> {
        let guard = match split_bucket_url(&location) {
            Some(_) => None,
            None => Some(self.opening_lock.clone().lock_owned().await),
        };
        let task = tokio::task::spawn_blocking(move || {
            let _guard = guard;
            self.open_destination_blocking(&location, &table, scope.as_ref())
        });
        task.await
            .map_err(|error| Error::internal("cannot open the destination").with_source(error))?
    }

    fn open_destination_blocking(
        &self,
        location: &str,
        table: &str,
        scope: Option<&PathScope>,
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
        let store = match scope {
            Some(scope) => scope.open_store(&guard.location, &self.cloud_options)?,
            None => open_store(&guard.location, &self.cloud_options)?,
        };
        Ok((store, guard))
    }
}

impl DestinationGuard {
    /// Fails unless a file may be written to `path` of the destination.
    pub fn check_path(&self, path: &str) -> Result<()> {
        // Azure takes a backslash for a slash.
        if self.location.starts_with("az://") && path.split(['/', '\\']).any(|it| it == "..") {
            let message = format!("on Azure, path {path:?} would leave the destination");
            return Err(Error::invalid_argument(message));
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn destination_is_opened_off_the_runtime() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).build().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let destinations = Arc::new(BackupDestinations::new(vec![], CloudOptions::default()));
        let (sender, receiver) = std::sync::mpsc::channel();
        runtime.spawn_blocking(move || receiver.recv());
        runtime.block_on(async {
            let location = path.display().to_string();
            let mut opening = Box::pin(destinations.open_destination(location, "t".into(), None));
            assert!(futures::poll!(&mut opening).is_pending() && !path.exists());
            sender.send(()).unwrap();
            assert!(opening.await.is_ok() && path.exists());
        });
    }
}
