//! Proves to the other nodes of a machine that the holder of a cache lease has ended.
//!
//! A node locks an empty file with the id of its lease, and the kernel releases that lock when the process
//! ends. A missing file proves nothing. See journal/cache-leases.md.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use vlake_cluster::LeaseHolder;

/// Machines may share a directory without sharing its locks, so the name of a file has this id.
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

pub(crate) struct LeaseLocks {
    directory: PathBuf,
    boot_id: String,
    _own_file: Option<File>,
}

impl LeaseLocks {
    /// Locks the file of `own_holder`, whose lease must not be in the store yet.
    pub fn new(directory: PathBuf, own_holder: &LeaseHolder) -> Self {
        let boot_id = fs::read_to_string(BOOT_ID_PATH).unwrap_or_default().trim().to_owned();
        let locks = Self { directory, boot_id, _own_file: None };
        let result = locks.create_locked_file(own_holder).inspect_err(|error| {
            tracing::info!(%error, "cannot lock a file: if this node is killed, purges wait for its lease");
            locks.remove_file(own_holder);
        });
        Self { _own_file: result.ok(), ..locks }
    }

    pub fn has_ended(&self, holder: &LeaseHolder) -> bool {
        File::open(self.get_path(holder)).is_ok_and(|file| file.try_lock_shared().is_ok())
    }

    /// For a lease that has left the store.
    pub fn remove_file(&self, holder: &LeaseHolder) {
        fs::remove_file(self.get_path(holder)).ok();
    }

    fn create_locked_file(&self, holder: &LeaseHolder) -> io::Result<File> {
        let file = File::create_new(self.get_path(holder))?;
        file.try_lock()?;
        Ok(file)
    }

    fn get_path(&self, holder: &LeaseHolder) -> PathBuf {
        self.directory.join(format!("vlake-{}-{:016x}.lock", self.boot_id, holder.id))
    }
}
