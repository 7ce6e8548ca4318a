//! Charges the long ids of a scan's page while they are read. No request or record tells their size before.

use parking_lot::Mutex;
use vlake_core::{Error, ErrorKind, MemoryBudget, Reservation, Result, RowId};

use super::id_memory::{COPY_COUNT, UNRESERVED_TEXT_BYTES, measure_long_id};

pub(super) struct IdAccount {
    budget: MemoryBudget,
    balance: Mutex<Balance>,
}

#[derive(Default)]
struct Balance {
    used_bytes: usize,
    reserved_bytes: usize,
    reservations: Vec<Reservation>,
    has_failed: bool,
}

impl IdAccount {
    const STEP_BYTES: usize = COPY_COUNT * UNRESERVED_TEXT_BYTES;

    pub fn new(budget: MemoryBudget) -> Self {
        Self { budget, balance: Mutex::default() }
    }

    /// Frees `id` if its memory is not available. It never waits, because the caller holds other memory.
    pub fn charge_id(&self, id: RowId) -> RowId {
        let size_bytes = COPY_COUNT * measure_long_id(&id);
        if size_bytes == 0 {
            return id;
        }
        let balance = &mut *self.balance.lock();
        balance.used_bytes += size_bytes;
        if !balance.has_failed && balance.used_bytes > balance.reserved_bytes + Self::STEP_BYTES {
            // The other half is for the page's columns, and for writes.
            let fits = balance.used_bytes <= self.budget.get_capacity_bytes() / 2;
            let reservation = fits.then(|| self.budget.try_reserve(Self::STEP_BYTES)).flatten();
            balance.has_failed = reservation.is_none();
            balance.reserved_bytes += Self::STEP_BYTES;
            balance.reservations.extend(reservation);
        }
        if balance.has_failed { RowId::Int64(0) } else { id }
    }

    /// Fails with `TooLarge` if [`Self::charge_id`] has freed an id. One row always fits.
    pub fn take_reservations(&self) -> Result<Vec<Reservation>> {
        let Balance { used_bytes, reservations, has_failed, .. } =
            std::mem::take(&mut *self.balance.lock());
        if has_failed {
            let message = format!("the ids of the page need {used_bytes} bytes of memory");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        Ok(reservations)
    }
}
