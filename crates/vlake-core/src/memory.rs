//! A byte budget that large buffers draw on.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Deadline, Error, Resource, Result};

/// A semaphore acquires at most `u32::MAX` permits at once, so a permit stands for several bytes.
const BYTES_PER_PERMIT: usize = 1024;

#[derive(Clone, Debug)]
pub struct MemoryBudget {
    semaphore: Arc<Semaphore>,
    capacity_bytes: usize,
    small_share: Option<Arc<MemoryBudget>>,
    background_share: Option<Arc<MemoryBudget>>,
    waiter_count: Arc<AtomicUsize>,
    /// The number of waits that have ended with a reservation.
    grant_count: Arc<AtomicUsize>,
}

/// Returns its bytes to the budget when dropped.
#[derive(Debug)]
pub struct Reservation {
    permit: OwnedSemaphorePermit,
}

impl Reservation {
    /// Keeps `size_bytes` in all, in the first of `reservations`.
    pub fn shrink_all(reservations: &mut [Self], mut size_bytes: usize) {
        for reservation in reservations {
            reservation.shrink_to(size_bytes);
            size_bytes =
                size_bytes.saturating_sub(reservation.permit.num_permits() * BYTES_PER_PERMIT);
        }
    }

    /// Returns what exceeds `size_bytes` to the budget.
    pub fn shrink_to(&mut self, size_bytes: usize) {
        let kept_count = count_permits(size_bytes) as usize;
        drop(self.permit.split(self.permit.num_permits().saturating_sub(kept_count)));
    }
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let semaphore = Arc::new(Semaphore::new(count_permits(capacity_bytes) as usize));
        Self {
            semaphore,
            capacity_bytes,
            small_share: None,
            background_share: None,
            waiter_count: Arc::default(),
            grant_count: Arc::default(),
        }
    }

    /// Adds `size_bytes` that only requests of up to half that size can use. They then do not wait
    /// for a large request that holds the budget, or is first in its queue.
    #[must_use]
    pub fn with_small_share(self, size_bytes: usize) -> Self {
        Self { small_share: Some(Arc::new(Self::new(size_bytes))), ..self }
    }

    /// Limits [`Self::reserve_background`] to `size_bytes` of the capacity. A request that needs some of
    /// them waits for those outside the queue, so stalled background work blocks no smaller request.
    #[must_use]
    pub fn with_background_share(self, size_bytes: usize) -> Self {
        Self { background_share: Some(Arc::new(Self::new(size_bytes))), ..self }
    }

    /// The most that one request can reserve.
    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// The bytes of all reservations, with those of the small share.
    pub fn get_reserved_bytes(&self) -> usize {
        let permit_count = count_permits(self.capacity_bytes) as usize;
        let small_bytes = self.small_share.as_ref().map_or(0, |share| share.get_reserved_bytes());
        (permit_count - self.semaphore.available_permits()) * BYTES_PER_PERMIT + small_bytes
    }

    /// The same budget for a request that holds `reservations`, which may be of any budgets. Its
    /// capacity excludes them, so that the request never waits for its own memory.
    #[must_use]
    pub fn exclude_reservations(&self, reservations: &[Reservation]) -> Self {
        let permits = reservations.iter().map(|reservation| &reservation.permit);
        let permits = permits.filter(|permit| Arc::ptr_eq(permit.semaphore(), &self.semaphore));
        let held_bytes = permits.map(|permit| permit.num_permits() * BYTES_PER_PERMIT).sum();
        let background_share = self.background_share.as_ref().map(|share| {
            match reservations.iter().any(|it| Arc::ptr_eq(it.permit.semaphore(), &share.semaphore))
            {
                true => Arc::new(share.exclude_reservations(reservations)),
                false => share.clone(),
            }
        });
        let capacity_bytes = self.capacity_bytes.saturating_sub(held_bytes);
        Self { capacity_bytes, background_share, ..self.clone() }
    }

    /// Whether a request waits for memory. The holder of a reservation can then give it up.
    pub fn has_waiter(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// Waits, first come first served, until `size_bytes` are free. A request above the capacity
    /// waits for the whole budget. A task that reserves while it holds a reservation can deadlock.
    pub async fn reserve(&self, size_bytes: usize) -> Reservation {
        let Some(share) = self.find_small_share(size_bytes) else {
            let _overlap = self.reserve_overlap(size_bytes).await;
            return self.acquire_permits(size_bytes).await;
        };
        tokio::select! {
            biased;
            reservation = share.acquire_permits(size_bytes) => reservation,
            reservation = self.acquire_permits(size_bytes) => reservation,
        }
    }

    /// For work that may hold its memory for any time. A request above the background share gets all of it.
    pub async fn reserve_background(&self, size_bytes: usize) -> Vec<Reservation> {
        let Some(share) = &self.background_share else {
            return vec![self.reserve(size_bytes).await];
        };
        let size_bytes = size_bytes.min(share.capacity_bytes);
        vec![share.acquire_permits(size_bytes).await, self.acquire_permits(size_bytes).await]
    }

    /// Reserves the part of the background share without which `size_bytes` do not fit.
    async fn reserve_overlap(&self, size_bytes: usize) -> Option<Reservation> {
        let share = self.background_share.as_ref()?;
        let [size, share_size, capacity] =
            [size_bytes, share.capacity_bytes, self.capacity_bytes].map(count_permits);
        let permit_count = size.saturating_sub(capacity.saturating_sub(share_size));
        if permit_count == 0 {
            return None;
        }
        let _waiter = Waiter::new(&self.waiter_count);
        Some(share.acquire_permits(permit_count as usize * BYTES_PER_PERMIT).await)
    }

    pub fn try_reserve(&self, size_bytes: usize) -> Option<Reservation> {
        let small_reservation =
            self.find_small_share(size_bytes).and_then(|share| share.try_reserve(size_bytes));
        small_reservation.or_else(|| {
            let permit = self.semaphore.clone().try_acquire_many_owned(count_permits(size_bytes));
            Some(Reservation { permit: permit.ok()? })
        })
    }

    /// As [`Self::reserve`], but refuses the request for `purpose` at `deadline`.
    pub async fn reserve_until(
        &self,
        deadline: Deadline,
        size_bytes: usize,
        purpose: &str,
    ) -> Result<Reservation> {
        let reservation = deadline.wait_for(self.reserve(size_bytes)).await;
        reservation.ok_or_else(|| create_refusal(size_bytes, purpose))
    }

    /// As [`Self::reserve_until`], but waits for as long as the queue advances within each `timeout`.
    pub async fn reserve_while_advancing(
        &self,
        timeout: Duration,
        size_bytes: usize,
        purpose: &str,
    ) -> Result<Reservation> {
        let mut reserve = pin!(self.reserve(size_bytes));
        loop {
            let grant_count = self.grant_count.load(Ordering::Relaxed);
            if let Some(reservation) = Deadline::expire_after(timeout).wait_for(&mut reserve).await
            {
                return Ok(reservation);
            }
            if grant_count == self.grant_count.load(Ordering::Relaxed) {
                return Err(create_refusal(size_bytes, purpose));
            }
        }
    }

    fn find_small_share(&self, size_bytes: usize) -> Option<&Self> {
        self.small_share.as_deref().filter(|share| size_bytes <= share.capacity_bytes / 2)
    }

    async fn acquire_permits(&self, size_bytes: usize) -> Reservation {
        let permit_count = count_permits(size_bytes.min(self.capacity_bytes));
        let _waiter = Waiter::new(&self.waiter_count);
        let permit = self.semaphore.clone().acquire_many_owned(permit_count).await;
        self.grant_count.fetch_add(1, Ordering::Relaxed);
        Reservation { permit: permit.expect("the semaphore is never closed") }
    }
}

/// Is counted until it is dropped, which also happens when its wait is cancelled.
struct Waiter<'a>(&'a AtomicUsize);

impl<'a> Waiter<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

fn create_refusal(size_bytes: usize, purpose: &str) -> Error {
    let message =
        format!("other requests hold the {size_bytes} bytes of memory that {purpose} needs");
    Error::overloaded(Resource::Memory, message)
}

fn count_permits(size_bytes: usize) -> u32 {
    u32::try_from(size_bytes.div_ceil(BYTES_PER_PERMIT)).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_outlasts_its_timeout_in_a_queue_that_advances() {
        const TIMEOUT: Duration = Duration::from_secs(30);
        let budget = MemoryBudget::new(64 << 10);
        let hold_memory = async |_| {
            let _reservation =
                budget.reserve_while_advancing(TIMEOUT, 64 << 10, "a test").await.unwrap();
            tokio::time::sleep(TIMEOUT * 2 / 3).await;
        };
        futures::future::join_all((0..10).map(hold_memory)).await;
    }

    #[tokio::test]
    async fn capacity_without_held_reservations_is_available_at_once() {
        let [budget, other_budget] = [(); 2].map(|()| MemoryBudget::new(64 << 10));
        let held = [budget.reserve((40 << 10) - 1).await, other_budget.reserve(8 << 10).await];
        let remainder = budget.exclude_reservations(&held);
        assert_eq!(remainder.get_capacity_bytes(), 24 << 10);
        assert!(remainder.reserve(64 << 10).now_or_never().is_some());
    }

    #[tokio::test]
    async fn holder_of_background_memory_does_not_wait_for_its_own_share() {
        let budget = MemoryBudget::new(64 << 10).with_background_share(32 << 10);
        let held = budget.reserve_background(8 << 10).await;
        assert!(budget.exclude_reservations(&held).reserve(56 << 10).now_or_never().is_some());
    }

    #[tokio::test]
    async fn small_request_waits_neither_for_a_large_holder_nor_for_a_large_waiter() {
        let budget = MemoryBudget::new(64 << 10).with_small_share(8 << 10);
        let holder = budget.reserve(60 << 10).await;
        let mut waiter = pin!(budget.reserve(64 << 10));
        assert!(waiter.as_mut().now_or_never().is_none());
        let small_reservations = [(); 3].map(|()| budget.reserve(4 << 10).now_or_never());
        assert_eq!(small_reservations.each_ref().map(Option::is_some), [true, true, false]);
        drop(holder);
        assert!(waiter.now_or_never().is_some());
        assert!(budget.try_reserve(4 << 10).is_some());
    }
}
