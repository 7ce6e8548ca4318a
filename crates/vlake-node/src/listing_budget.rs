//! Bounds the memory of concurrent listings. See journal/bugs/memory/concurrent-listings-exceed-memory-limit.md.
//!
//! A listing knows its size only after its reads. So it first gets an *admission* for an estimate, which no other
//! kind of call waits for, and then reserves its result in the budget of decoding. No listing is too large.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use vlake_core::{InactivityTimer, MemoryBudget, Reservation, Result};

/// A smaller amount counts as a part of its connection, whose number is limited.
const MIN_RESERVATION_BYTES: usize = 64 << 10;
/// The admissions of each kind may take this fraction of the size of the budget of decoding.
const ADMISSION_DIVISOR: usize = 4;
/// The results leave the rest of the budget of decoding to writes.
const RESULT_DIVISOR: usize = 2;
/// The admitted listings may hang, so the first waiting one starts without an admission after this time.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ListingBudget {
    /// For lists of tables, of snapshots and of a table's files.
    pub catalog: AdmissionQueue,
    pub store_directories: AdmissionQueue,
    /// A source may be much slower than the node's own store.
    pub source_directories: AdmissionQueue,
    result_share: MemoryBudget,
    write_budget: MemoryBudget,
}

impl ListingBudget {
    pub fn new(write_budget: MemoryBudget) -> Self {
        let create_share = |divisor| MemoryBudget::new(write_budget.get_capacity_bytes() / divisor);
        let create_queue = || AdmissionQueue {
            budget: create_share(ADMISSION_DIVISOR),
            order_lock: Mutex::default(),
        };
        Self {
            catalog: create_queue(),
            store_directories: create_queue(),
            source_directories: create_queue(),
            result_share: create_share(RESULT_DIVISOR),
            write_budget,
        }
    }

    /// The caller keeps its admission until this returns, and holds no other memory of the budget of decoding.
    pub async fn reserve_result(&self, size_bytes: usize) -> Result<Vec<Reservation>> {
        if size_bytes < MIN_RESERVATION_BYTES {
            return Ok(Vec::new());
        }
        let size_bytes = size_bytes.min(self.result_share.get_capacity_bytes());
        let share = reserve_bytes(&self.result_share, size_bytes).await?;
        Ok(vec![share, reserve_bytes(&self.write_budget, size_bytes).await?])
    }
}

pub(crate) struct AdmissionQueue {
    budget: MemoryBudget,
    /// Only its holder's timeout runs, so that the waiting listings do not all start at once.
    order_lock: Mutex<()>,
}

impl AdmissionQueue {
    /// One slow listing leaves half of the budget to the others.
    pub async fn admit_listing(&self, size_bytes: usize) -> Option<Reservation> {
        if size_bytes < MIN_RESERVATION_BYTES {
            return None;
        }
        // A budget rounds each reservation up.
        let max_bytes = (self.budget.get_capacity_bytes() / 2).saturating_sub(1 << 10);
        let _guard = self.order_lock.lock().await;
        timeout(ADMISSION_TIMEOUT, self.budget.reserve(size_bytes.min(max_bytes))).await.ok()
    }
}

async fn reserve_bytes(budget: &MemoryBudget, size_bytes: usize) -> Result<Reservation> {
    budget.reserve_while_advancing(InactivityTimer::LONG_TIMEOUT, size_bytes, "the listing").await
}
