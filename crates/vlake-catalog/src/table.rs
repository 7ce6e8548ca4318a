//! The handle of one table name, which joins the layers below it.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use tokio::sync::Mutex;
use vlake_cluster::Cluster;
use vlake_core::{Result, WaitingCalls};

use crate::gc::Collector;
use crate::log::objects::Objects;
use crate::{GcReport, Snapshot, TableReader, TableWriter, VerifyReport, VerifyScope};

/// The log of one table name, across drops. Cheap to clone. Calls fail with `TableNotFound` while
/// the table is dropped; a table created again has another uuid.
///
/// It dereferences to [`TableWriter`], and that to [`TableReader`], which have most of its methods.
#[derive(Clone)]
pub struct Table(Arc<TableParts>);

struct TableParts {
    writer: TableWriter,
    collector: Mutex<Collector>,
    /// Those that may wait for a scheduled round of `collector`.
    gc_calls: WaitingCalls,
    /// A verification replays the retained log, so only one runs at a time.
    verify_lock: Mutex<()>,
    /// The low bits of the uuid of the last table that was found to own its name, or 0.
    name_owner: AtomicU64,
}

impl Deref for Table {
    type Target = TableWriter;

    fn deref(&self) -> &TableWriter {
        &self.0.writer
    }
}

impl Table {
    pub(crate) fn new(name: &str, objects: Arc<Objects>, cluster: Option<Cluster>) -> Self {
        let reader = TableReader::new(name, objects, cluster);
        let writer = TableWriter::new(reader, |writer| writer.wait_for_upgrade().boxed());
        let (collector, gc_calls, verify_lock, name_owner) = Default::default();
        Self(Arc::new(TableParts { writer, collector, gc_calls, verify_lock, name_owner }))
    }

    /// Whether the table of the cached head is known to own its name. No alias can get that while it exists.
    pub(crate) fn owns_name(&self) -> bool {
        let owner = self.0.name_owner.load(Ordering::Relaxed);
        self.get_cached_head().is_ok_and(|head| head.get_uuid() as u64 == owner)
    }

    pub(crate) fn record_name_owner(&self, head: &Snapshot) {
        self.0.name_owner.store(head.get_uuid() as u64, Ordering::Relaxed);
    }

    /// Runs one round of expiry, fence and deletion.
    pub async fn collect_garbage(&self) -> Result<GcReport> {
        let _caller = self.0.gc_calls.add_caller();
        let deleted_object_count = self.run_gc_round(&self.0.collector).await?.deleted_count;
        let oldest_snapshot = self.get_cached_head()?.get_oldest_snapshot();
        Ok(GcReport { oldest_snapshot, deleted_object_count })
    }

    pub(crate) async fn run_gc_rounds(self) {
        self.0.gc_calls.run_task(Box::pin(self.schedule_gc_rounds(&self.0.collector))).await;
    }

    /// Checks that every object of every retained snapshot exists with its recorded size, and that
    /// the catalog's own objects decode and the log has no gap. Restores damaged chunks of the file
    /// list from the log.
    pub async fn verify(&self) -> Result<VerifyReport> {
        self.verify_objects(VerifyScope::All).await
    }

    /// As [`Self::verify`], for the objects of `scope`.
    pub async fn verify_objects(&self, scope: VerifyScope) -> Result<VerifyReport> {
        let _guard = self.0.verify_lock.lock().await;
        self.run_verification(scope).await
    }
}
