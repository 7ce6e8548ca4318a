//! Bounds the memory of concurrent listings. See journal/bugs/memory/concurrent-listings-exceed-memory-limit.md.
//!
//! A listing knows its size only after its reads. So it first gets an *admission* for an estimate, which no other
//! kind of call waits for, and then reserves its result in the budget of decoding. No listing is too large.

use vlake_core::{InactivityTimer, MemoryBudget, Reservation, Result};

/// A smaller amount counts as a part of its connection, whose number is limited.
const MIN_RESERVATION_BYTES: usize = 64 << 10;
/// The admissions may take this fraction of the size of the budget of decoding.
const ADMISSION_DIVISOR: usize = 4;
/// The results leave the rest of the budget of decoding to writes.
const RESULT_DIVISOR: usize = 2;

pub(crate) struct ListingBudget {
    store_admissions: MemoryBudget,
    /// A source may be much slower than the node's own store.
    source_admissions: MemoryBudget,
    result_share: MemoryBudget,
    write_budget: MemoryBudget,
}

impl ListingBudget {
    pub fn new(write_budget: MemoryBudget) -> Self {
        let [store_admissions, source_admissions, result_share] =
            [ADMISSION_DIVISOR, ADMISSION_DIVISOR, RESULT_DIVISOR]
                .map(|divisor| MemoryBudget::new(write_budget.get_capacity_bytes() / divisor));
        Self { store_admissions, source_admissions, result_share, write_budget }
    }

    /// For a listing that reads the node's own store.
    pub async fn admit_listing(&self, size_bytes: usize) -> Result<Option<Reservation>> {
        reserve_admission(&self.store_admissions, size_bytes).await
    }

    pub async fn admit_source_listing(&self, size_bytes: usize) -> Result<Option<Reservation>> {
        reserve_admission(&self.source_admissions, size_bytes).await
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

/// One slow listing leaves half of `budget` to the others.
async fn reserve_admission(
    budget: &MemoryBudget,
    size_bytes: usize,
) -> Result<Option<Reservation>> {
    if size_bytes < MIN_RESERVATION_BYTES {
        return Ok(None);
    }
    // A budget rounds each reservation up.
    let max_bytes = (budget.get_capacity_bytes() / 2).saturating_sub(1 << 10);
    reserve_bytes(budget, size_bytes.min(max_bytes)).await.map(Some)
}

async fn reserve_bytes(budget: &MemoryBudget, size_bytes: usize) -> Result<Reservation> {
    budget.reserve_while_advancing(InactivityTimer::LONG_TIMEOUT, size_bytes, "the listing").await
}
