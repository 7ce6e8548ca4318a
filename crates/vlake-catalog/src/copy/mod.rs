//! The interface for `vlake-backup`. It hides the catalog's formats: a backup sees objects with paths,
//! and log entries as bytes.
//!
//! | Type | Job |
//! | --- | --- |
//! | [`Export`] | Lists what the retained snapshots need, and finds the ones that do without lost objects |
//! | [`Replica`] | Repairs, extends and sweeps the table in the destination |
//! | [`Import`] | Adds entries to a replica's log in one atomic step |
//! | [`EarlierObjects`] | Lists what a replica keeps beyond its head, for `verify` |

mod losses;
mod objects;
mod replica;

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use vlake_core::{Error, Result, SnapshotId};
use vlake_storage::Store;

use self::losses::Losses;
pub use self::objects::{ContentCheck, CreateFileCheck, EarlierObjects, RetainedObject};
pub use self::replica::Replica;
pub use crate::gc::lease::BackupLease;
use crate::inspection::reachability::Reachability;
pub use crate::log::import::{BackupRecord, Import};
use crate::log::{Log, decode_entry};
use crate::{Snapshot, Table};

impl Table {
    pub fn get_store(&self) -> &Arc<dyn Store> {
        &self.inner.log.objects.store
    }

    pub fn get_entry_path(&self, id: SnapshotId) -> String {
        self.inner.log.get_path(id)
    }

    /// The bytes of log entry `id`, or `None` if it is missing or damaged.
    pub async fn read_intact_entry(&self, id: SnapshotId) -> Result<Option<Bytes>> {
        let log = &self.inner.log;
        let read = async {
            let content = log.objects.store.get_or_confirm_absence(&log.get_path(id)).await?;
            let Some(content) = log.resolve_placeholder(content).await? else { return Ok(None) };
            decode_entry(id, &content).map(|_| Some(content))
        };
        read.await.or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
    }
}

/// The snapshots that one round of a backup copies, and the objects that it has found lost.
pub struct Export {
    log: Log,
    head: Snapshot,
    reachability: Reachability,
    losses: Mutex<Losses>,
}

impl Export {
    /// `head` comes from [`crate::TableWriter::lease_retained_snapshots`]. Fails if the log has lost its end, or
    /// something that the replay of `head` needs.
    pub async fn new(table: &Table, head: &Snapshot) -> Result<Self> {
        let (log, mut losses) = (table.inner.log.clone(), Losses::default());
        log.check_end(head.get_id()).await?;
        let (head, reachability) = losses.skip_lost_history(&log, head).await?;
        Ok(Self { log, head, reachability, losses: losses.into() })
    }

    /// Its oldest snapshot is the first from which the log can be replayed.
    pub fn get_head(&self) -> &Snapshot {
        &self.head
    }

    /// Leaves out the files of read-only sources.
    pub fn stream_objects(&self) -> BoxStream<'_, Result<RetainedObject>> {
        objects::stream_retained_objects(&self.reachability)
    }

    /// Whether the replay of a retained snapshot reads entry `id`.
    pub fn needs_entry(&self, id: SnapshotId) -> bool {
        id > self.reachability.checkpoint_snapshot
    }

    pub fn add_lost_entry(&self, id: SnapshotId) {
        self.losses.lock().report_path(&self.log.get_path(id).into());
    }

    /// Fails with `error` if `object` is a data file of the head.
    pub fn add_lost_object(&self, object: RetainedObject, error: Error) -> Result<()> {
        self.losses.lock().add_object(&self.head, object, error)
    }

    pub fn has_lost_objects(&self) -> bool {
        self.losses.lock().has_objects()
    }

    /// The lost entries and objects, up to a limit.
    pub fn list_lost_paths(&self) -> Vec<Arc<str>> {
        self.losses.lock().reported_paths.clone()
    }

    /// The first snapshot from which on none needs a lost object. Fails if the head needs one.
    pub async fn find_oldest_snapshot(&self) -> Result<SnapshotId> {
        let losses = self.losses.lock().clone();
        losses.find_oldest_snapshot(&self.log, &self.head).await
    }
}
