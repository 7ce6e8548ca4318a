//! Bounds the memory of a node's running selections. Like that of its searches, it is outside the budgets.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vlake_core::{Deadline, Error, MemoryBudget, RequestGroup, Resource, Result};

use super::table_share::{SharedResource, TableShare};
use crate::search::MAX_MEMORY_WAIT;

/// One table gets half of the reads, and three quarters of the memory, that the others leave.
const MAX_HELD_READ_RATIO: usize = 1;
const MAX_HELD_MEMORY_RATIO: usize = 3;

pub(crate) struct SelectionLimits {
    max_read_count: usize,
    /// One for each count, and for each page of a scan, that is selecting its rows.
    read_permits: Semaphore,
    reads: Arc<SharedResource>,
    /// The background share of the memory for writes.
    memory: Arc<SharedResource>,
    /// By the table's UUID.
    tables: Mutex<BTreeMap<u128, Weak<TableLimits>>>,
    /// One for each piece in flight beyond the first of its pass.
    shared_piece_permits: Arc<Semaphore>,
}

/// Common to the selections of one table, which keep their permits and their memory while its files stall.
pub(super) struct TableLimits {
    reads: Arc<TableShare>,
    memory: Arc<TableShare>,
    pub requests: RequestGroup,
}

/// A pass has one permit of its own, so it advances while stalled passes hold all shared ones.
pub(super) struct PiecePermits([Arc<Semaphore>; 2]);

impl SelectionLimits {
    pub fn new(max_read_count: usize, memory_bytes: usize) -> Self {
        Self {
            max_read_count,
            read_permits: Semaphore::new(max_read_count),
            reads: SharedResource::new(max_read_count, MAX_HELD_READ_RATIO),
            memory: SharedResource::new(memory_bytes, MAX_HELD_MEMORY_RATIO),
            tables: Mutex::default(),
            shared_piece_permits: Arc::new(Semaphore::new(max_read_count)),
        }
    }

    /// The read counts until the result is dropped.
    pub(super) async fn admit_read(&self, table_uuid: u128) -> Result<impl Sized> {
        let table = self.get_table_limits(table_uuid);
        let acquire = async {
            (table.reads.acquire_permit(1).await, self.read_permits.acquire().await, table)
        };
        Deadline::expire_after(MAX_MEMORY_WAIT).wait_for(acquire).await.ok_or_else(|| {
            let count = self.max_read_count;
            let message = format!(
                "--memory-limit allows the node {count} counts and scans, and one table half of \
                 those that the others leave"
            );
            Error::overloaded(Resource::Memory, message)
        })
    }

    pub(super) fn get_table_limits(&self, table_uuid: u128) -> Arc<TableLimits> {
        let mut tables = self.tables.lock();
        tables.get(&table_uuid).and_then(Weak::upgrade).unwrap_or_else(|| {
            let limits = Arc::new(TableLimits {
                reads: self.reads.create_share(),
                memory: self.memory.create_share(),
                requests: RequestGroup::default(),
            });
            tables.retain(|_, other| other.strong_count() > 0);
            tables.insert(table_uuid, Arc::downgrade(&limits));
            limits
        })
    }

    pub(super) fn create_piece_permits(&self) -> PiecePermits {
        PiecePermits([Arc::new(Semaphore::new(1)), self.shared_piece_permits.clone()])
    }
}

impl TableLimits {
    /// The buffers of one piece, from the background share of `budget`.
    pub async fn reserve_buffers(&self, budget: &MemoryBudget, size_bytes: usize) -> impl Sized {
        let reserve = async {
            let permit = self.memory.acquire_permit(size_bytes).await;
            (permit, budget.reserve_background(size_bytes).await)
        };
        self.requests.monitor_wait(reserve).await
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
