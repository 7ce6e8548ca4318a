//! The memory of one request's column values and of the pages that hold them. Its size is known only
//! while they are decoded, so each allocation is charged before it is made.
//!
//! A request never waits for memory while it holds some, which could deadlock. If no budget has
//! what it needs, it frees everything, waits for twice that much, and starts again.

use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::value::RawValue;
use tokio::sync::MutexGuard;
use vlake_api::ColumnValues;
use vlake_core::{Deadline, Error, ErrorKind, MemoryBudget, Reservation, Result};

use crate::schema::LeafType;

/// A small request draws on no budget. The limit on the number of searches bounds their memory.
const UNRESERVED_SIZE_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub struct ColumnBudgets {
    pub results: MemoryBudget,
    /// For what `results` cannot hold. It is the budget of validation, so a node can decode every
    /// page that it has accepted.
    pub overflow: MemoryBudget,
}

impl ColumnBudgets {
    pub fn new(result_bytes: usize, overflow_bytes: usize) -> Self {
        Self {
            results: MemoryBudget::new(result_bytes),
            overflow: MemoryBudget::new(overflow_bytes),
        }
    }
}

pub(super) struct Account {
    budgets: ColumnBudgets,
    /// After a restart, one file at a time decodes its pages.
    decoding_lock: Option<tokio::sync::Mutex<()>>,
    balance: Mutex<Balance>,
    /// See [`super::ColumnRead::into_canonical`].
    pub is_canonical: bool,
}

#[derive(Default)]
struct Balance {
    used_bytes: usize,
    reserved_bytes: usize,
    reservations: Vec<(usize, Reservation)>,
    /// What `used_bytes` would have been after a charge that failed.
    demand_bytes: Option<usize>,
}

impl Account {
    pub fn new(budgets: ColumnBudgets) -> Arc<Self> {
        Arc::new(Self {
            budgets,
            decoding_lock: None,
            balance: Mutex::default(),
            is_canonical: false,
        })
    }

    pub fn without_budget() -> Arc<Self> {
        let balance = Mutex::new(Balance { reserved_bytes: usize::MAX / 2, ..Balance::default() });
        Arc::new(Self {
            budgets: ColumnBudgets::new(1, 1),
            decoding_lock: None,
            balance,
            is_canonical: false,
        })
    }

    /// Returns the account for another attempt if a charge has failed, and otherwise `error`.
    pub async fn restart(self: Arc<Self>, error: Error, deadline: Deadline) -> Result<Arc<Self>> {
        let Some(demand_bytes) = self.balance.lock().demand_bytes else { return Err(error) };
        let (budgets, is_restarted) = (self.budgets.clone(), self.decoding_lock.is_some());
        let is_canonical = self.is_canonical;
        drop(self);
        let capacity_bytes = budgets.overflow.get_capacity_bytes();
        if is_restarted && demand_bytes > capacity_bytes {
            return Err(error);
        }
        let reserved_bytes = capacity_bytes.min(2 * demand_bytes);
        let reservations = vec![(
            reserved_bytes,
            budgets.overflow.reserve_until(deadline, reserved_bytes, "columns").await?,
        )];
        let balance = Mutex::new(Balance { reserved_bytes, reservations, ..Balance::default() });
        Ok(Arc::new(Self {
            budgets,
            decoding_lock: Some(Default::default()),
            balance,
            is_canonical,
        }))
    }

    pub async fn lock_decoding(&self) -> Option<MutexGuard<'_, ()>> {
        Some(self.decoding_lock.as_ref()?.lock().await)
    }

    pub fn create_charge(self: &Arc<Self>, size_bytes: usize) -> Result<Charge> {
        let mut charge = Charge { account: self.clone(), size_bytes: 0 };
        charge.resize(size_bytes).map(|()| charge)
    }

    /// Returns the memory of the pages to its budget, while the values wait for their client.
    pub fn release_unused(&self) {
        let Balance { used_bytes, reserved_bytes, reservations, .. } = &mut *self.balance.lock();
        let mut needed_bytes = used_bytes.saturating_sub(UNRESERVED_SIZE_BYTES);
        reservations.retain_mut(|(size_bytes, reservation)| {
            let kept_bytes = needed_bytes.min(*size_bytes);
            reservation.shrink_to(kept_bytes);
            *reserved_bytes -= *size_bytes - kept_bytes;
            (needed_bytes, *size_bytes) = (needed_bytes - kept_bytes, kept_bytes);
            kept_bytes > 0
        });
    }

    fn replace_charge(&self, old_bytes: usize, new_bytes: usize) -> Result<()> {
        let mut balance = self.balance.lock();
        let used_bytes = (balance.used_bytes - old_bytes).saturating_add(new_bytes);
        let missing_bytes =
            used_bytes.saturating_sub(balance.reserved_bytes + UNRESERVED_SIZE_BYTES);
        if missing_bytes > 0 {
            let ColumnBudgets { results, overflow } = &self.budgets;
            let size_bytes =
                missing_bytes.max(balance.reserved_bytes / 8).max(UNRESERVED_SIZE_BYTES);
            let capacity_bytes = overflow.get_capacity_bytes();
            let reservation =
                results.try_reserve(size_bytes).or_else(|| overflow.try_reserve(size_bytes));
            let Some(reservation) = reservation else {
                balance.demand_bytes = balance.demand_bytes.max(Some(used_bytes));
                return Err(Error::new(
                    ErrorKind::TooLarge,
                    format!(
                        "columns needs at least {used_bytes} bytes of memory, and the node's memory \
                         limit leaves {capacity_bytes} for it: request fewer results or columns"
                    ),
                ));
            };
            balance.reserved_bytes += size_bytes;
            balance.reservations.push((size_bytes, reservation));
        }
        balance.used_bytes = used_bytes;
        Ok(())
    }
}

/// Returns its bytes to the account when dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    size_bytes: usize,
}

impl Charge {
    pub fn resize(&mut self, size_bytes: usize) -> Result<()> {
        self.account.replace_charge(self.size_bytes, size_bytes)?;
        self.size_bytes = size_bytes;
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.balance.lock().used_bytes -= self.size_bytes;
    }
}

/// A vector whose capacity is charged.
pub(super) struct ChargedVec<T> {
    pub values: Vec<T>,
    pub charge: Charge,
}

impl<T: Clone> ChargedVec<T> {
    pub fn new(account: &Arc<Account>) -> Self {
        Self { values: Vec::new(), charge: Charge { account: account.clone(), size_bytes: 0 } }
    }

    /// After this, `count` further values need no allocation.
    #[inline]
    pub fn reserve(&mut self, count: usize) -> Result<()> {
        let (length, capacity) = (self.values.len(), self.values.capacity());
        if length + count > capacity {
            let new_capacity = (length + count).max(capacity + capacity / 2);
            // The values may be copied to a new allocation.
            self.charge.resize((capacity + new_capacity) * size_of::<T>())?;
            self.values.reserve_exact(new_capacity - length);
            self.charge.resize(new_capacity * size_of::<T>())?;
        }
        Ok(())
    }

    #[inline]
    pub fn extend(&mut self, values: &[T]) -> Result<()> {
        self.reserve(values.len()).map(|()| self.values.extend_from_slice(values))
    }
}

impl ChargedVec<u8> {
    pub fn is_canonical(&self) -> bool {
        self.charge.account.is_canonical
    }

    /// Appends the JSON text of a PLAIN value.
    pub fn write_leaf(&mut self, leaf_type: LeafType, value: &[u8]) -> Result<()> {
        self.reserve(leaf_type.estimate_json_size_bytes(value))?;
        match self.is_canonical() {
            true => leaf_type.write_canonical_json(value, &mut self.values),
            false => leaf_type.write_json(value, &mut self.values),
        }
    }

    /// Turns JSON text into the values of a result that the response holds `use_count` times.
    pub fn finish_json(self, use_count: usize) -> Result<ColumnValues> {
        let Self { values, mut charge } = self;
        charge.resize((1 + use_count) * values.len())?;
        let text = String::from_utf8(values).ok().and_then(|text| RawValue::from_string(text).ok());
        let text = text.ok_or_else(|| Error::internal("the text of columns is not JSON"))?;
        Ok(ColumnValues::new(Arc::new(ChargedValues { text, _charge: charge })))
    }
}

/// The text of one result, charged also for its copies in the response.
struct ChargedValues {
    text: Box<RawValue>,
    _charge: Charge,
}

impl AsRef<RawValue> for ChargedValues {
    fn as_ref(&self) -> &RawValue {
        &self.text
    }
}
