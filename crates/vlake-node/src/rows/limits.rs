//! Bounds the memory of a node's running selections. Like that of its searches, it is outside the budgets.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use vlake_core::{Deadline, Error, Resource, Result};

use crate::search::MAX_MEMORY_WAIT;

pub(crate) struct SelectionLimits {
    max_read_count: usize,
    /// One for each count, and for each page of a scan, that is selecting its rows.
    read_permits: Semaphore,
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
            shared_piece_permits: Arc::new(Semaphore::new(max_read_count)),
        }
    }

    pub(super) async fn admit_read(&self) -> Result<SemaphorePermit<'_>> {
        let deadline = Deadline::expire_after(MAX_MEMORY_WAIT);
        let permit = deadline.wait_for(self.read_permits.acquire()).await.ok_or_else(|| {
            let count = self.max_read_count;
            let message = format!(
                "the node runs {count} counts and scans, the most that --memory-limit allows"
            );
            Error::overloaded(Resource::Memory, message)
        })?;
        Ok(permit.expect("the semaphore is never closed"))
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
