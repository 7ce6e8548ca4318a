//! Bounds the memory of a node's running selections. Like that of its searches, it is outside the budgets.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vlake_core::{Deadline, Error, Resource, Result};

use crate::search::MAX_MEMORY_WAIT;

pub(crate) struct SelectionLimits {
    max_read_count: usize,
    /// One for each count, and for each page of a scan, that is selecting its rows.
    read_permits: Semaphore,
    /// By the table's UUID. One table gets half of the reads, because they keep their permits while its files stall.
    table_permits: Mutex<BTreeMap<u128, Weak<Semaphore>>>,
    /// One for each piece in flight beyond the first of its pass.
    shared_piece_permits: Arc<Semaphore>,
}

/// A pass has one permit of its own, so it advances while stalled passes hold all shared ones.
pub(super) struct PiecePermits([Arc<Semaphore>; 2]);

impl SelectionLimits {
    pub fn new(max_read_count: usize) -> Self {
        Self {
            max_read_count,
            read_permits: Semaphore::new(max_read_count),
            table_permits: Mutex::default(),
            shared_piece_permits: Arc::new(Semaphore::new(max_read_count)),
        }
    }

    /// The read counts until the result is dropped.
    pub(super) async fn admit_read(&self, table_uuid: u128) -> Result<impl Sized> {
        let table_permits = self.get_table_permits(table_uuid);
        let acquire =
            async { (table_permits.acquire_owned().await, self.read_permits.acquire().await) };
        Deadline::expire_after(MAX_MEMORY_WAIT).wait_for(acquire).await.ok_or_else(|| {
            let count = self.max_read_count;
            let message = format!(
                "--memory-limit allows the node {count} counts and scans, and one table half of them"
            );
            Error::overloaded(Resource::Memory, message)
        })
    }

    fn get_table_permits(&self, table_uuid: u128) -> Arc<Semaphore> {
        let mut tables = self.table_permits.lock();
        tables.get(&table_uuid).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(self.max_read_count.div_ceil(2)));
            tables.retain(|_, other| other.strong_count() > 0);
            tables.insert(table_uuid, Arc::downgrade(&permits));
            permits
        })
    }

    pub(super) fn create_piece_permits(&self) -> PiecePermits {
        PiecePermits([Arc::new(Semaphore::new(1)), self.shared_piece_permits.clone()])
    }
}

impl PiecePermits {
    pub fn acquire_permit(&self) -> impl Future<Output = OwnedSemaphorePermit> + use<> {
        let [own_permit, shared_permits] = self.0.clone();
        async move {
            let permit = tokio::select! {
                biased;
                permit = own_permit.acquire_owned() => permit,
                permit = shared_permits.acquire_owned() => permit,
            };
            permit.expect("the semaphores are never closed")
        }
    }
}
