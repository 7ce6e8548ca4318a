//! The memory of request bodies. Unlike a semaphore, it lets a reservation grow and shrink, and a
//! request that waits delays no other.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;

/// A request leaves this many times its size free for smaller ones, up to the small share.
const HEADROOM_FACTOR: usize = 2;

#[derive(Clone)]
pub struct BodyBudget {
    capacity_bytes: usize,
    small_share_bytes: usize,
    state: Arc<Mutex<State>>,
}

struct State {
    free_bytes: usize,
    /// By priority, then by the missing bytes, and then by arrival.
    waiters: BTreeMap<WaiterKey, Waiter>,
    next_sequence_number: u64,
}

type WaiterKey = (WaitPriority, usize, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitPriority {
    High,
    Normal,
}

struct Waiter {
    held_bytes: usize,
    /// The missing bytes and the headroom.
    required_free_bytes: usize,
    /// Dropped when the bytes are granted.
    _sender: oneshot::Sender<()>,
}

/// Returns its bytes to the budget when dropped.
pub struct BodyReservation {
    budget: BodyBudget,
    size_bytes: usize,
    /// Remains after a cancelled wait, which may have been granted meanwhile.
    waiter_key: Option<WaiterKey>,
}

impl BodyBudget {
    /// `small_share_bytes` are in addition to `capacity_bytes`.
    pub fn new(capacity_bytes: usize, small_share_bytes: usize) -> Self {
        let free_bytes = capacity_bytes + small_share_bytes;
        let state = State { free_bytes, waiters: BTreeMap::new(), next_sequence_number: 0 };
        Self { capacity_bytes, small_share_bytes, state: Arc::new(Mutex::new(state)) }
    }

    /// The most that one request can reserve.
    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Neither waits nor allocates, so an allocator can call it.
    #[cfg(test)]
    pub fn try_get_reserved_bytes(&self) -> Option<usize> {
        Some(self.capacity_bytes + self.small_share_bytes - self.state.try_lock().ok()?.free_bytes)
    }

    pub fn create_reservation(&self) -> BodyReservation {
        BodyReservation { budget: self.clone(), size_bytes: 0, waiter_key: None }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl BodyReservation {
    pub fn get_capacity_bytes(&self) -> usize {
        self.budget.capacity_bytes
    }

    pub fn is_from(&self, budget: &BodyBudget) -> bool {
        Arc::ptr_eq(&self.budget.state, &budget.state)
    }

    /// Waits until the reservation has `size_bytes`, or the whole capacity if that is less. Returns
    /// false at once if the wait would deadlock with other reservations that wait to grow.
    pub async fn grow_to(&mut self, size_bytes: usize, priority: WaitPriority) -> bool {
        self.finish_wait();
        let BodyBudget { capacity_bytes, small_share_bytes, .. } = self.budget;
        let size_bytes = size_bytes.min(capacity_bytes);
        let missing_bytes = size_bytes.saturating_sub(self.size_bytes);
        let required_free_bytes =
            missing_bytes + small_share_bytes.min(HEADROOM_FACTOR * size_bytes);
        let receiver = {
            let mut state = self.budget.lock_state();
            if missing_bytes == 0 || required_free_bytes <= state.free_bytes {
                state.free_bytes -= missing_bytes;
                self.size_bytes += missing_bytes;
                return true;
            }
            let blocked_bytes: usize = state.waiters.values().map(|it| it.held_bytes).sum();
            let held_bytes = self.size_bytes;
            let demand_bytes = blocked_bytes + held_bytes + required_free_bytes;
            if held_bytes > 0 && demand_bytes > capacity_bytes + small_share_bytes {
                return false;
            }
            let (_sender, receiver) = oneshot::channel();
            let key = (priority, missing_bytes, state.next_sequence_number);
            state.next_sequence_number += 1;
            state.waiters.insert(key, Waiter { held_bytes, required_free_bytes, _sender });
            self.waiter_key = Some(key);
            receiver
        };
        receiver.await.ok();
        self.finish_wait();
        true
    }

    pub fn shrink_to(&mut self, size_bytes: usize) {
        self.finish_wait();
        let released_bytes = self.size_bytes.saturating_sub(size_bytes);
        if released_bytes == 0 {
            return;
        }
        self.size_bytes = size_bytes;
        let State { free_bytes, waiters, .. } = &mut *self.budget.lock_state();
        *free_bytes += released_bytes;
        waiters.retain(|(_, missing_bytes, _), waiter| {
            let is_granted = waiter.required_free_bytes <= *free_bytes;
            *free_bytes -= if is_granted { *missing_bytes } else { 0 };
            !is_granted
        });
    }

    /// Leaves the queue, or takes the bytes that were granted.
    fn finish_wait(&mut self) {
        if let Some(key @ (_, missing_bytes, _)) = self.waiter_key.take()
            && self.budget.lock_state().waiters.remove(&key).is_none()
        {
            self.size_bytes += missing_bytes;
        }
    }
}

impl Drop for BodyReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    fn start_reserving(budget: &BodyBudget, size_bytes: usize) -> BoxFuture<'_, BodyReservation> {
        let reserve = async move {
            let mut reservation = budget.create_reservation();
            assert!(reservation.grow_to(size_bytes, WaitPriority::Normal).await);
            reservation
        };
        reserve.boxed()
    }

    fn try_reserve(budget: &BodyBudget, size_bytes: usize) -> Option<BodyReservation> {
        start_reserving(budget, size_bytes).now_or_never()
    }

    #[test]
    fn burst_of_any_size_leaves_memory_for_a_smaller_request() {
        for size_bytes in 10..=1600 {
            let budget = BodyBudget::new(1600, 100);
            let _burst: Vec<_> = std::iter::from_fn(|| try_reserve(&budget, size_bytes)).collect();
            assert!(try_reserve(&budget, size_bytes.min(60) / 2).is_some(), "{size_bytes}");
        }
    }

    #[test]
    fn waiter_delays_no_other_request_and_the_smallest_is_granted_first() {
        let budget = BodyBudget::new(100, 0);
        let holder = try_reserve(&budget, 60).unwrap();
        let mut waiters = [70, 50].map(|size_bytes| start_reserving(&budget, size_bytes));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        assert!(try_reserve(&budget, 40).is_some());
        drop(holder);
        assert!((&mut waiters[0]).now_or_never().is_none());
        assert!(try_reserve(&budget, 51).is_none());
        // A cancelled wait returns what it was granted.
        drop(waiters);
        assert!(try_reserve(&budget, 100).is_some());
    }

    #[test]
    fn growth_that_would_deadlock_is_refused() {
        let budget = BodyBudget::new(100, 0);
        let [mut first, mut second] = [50, 50].map(|size| try_reserve(&budget, size).unwrap());
        let mut growth = first.grow_to(60, WaitPriority::Normal).boxed();
        assert_eq!((&mut growth).now_or_never(), None);
        assert_eq!(second.grow_to(60, WaitPriority::Normal).now_or_never(), Some(false));
        drop(second);
        assert_eq!(growth.now_or_never(), Some(true));
    }
}
