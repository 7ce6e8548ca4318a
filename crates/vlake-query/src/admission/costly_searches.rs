//! The CPU share of costly conservative searches. Each takes as long as hundreds of calibrated ones, so a few of them
//! could take the capacity of all others. A node without calibrated searches does not limit them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use vlake_core::{Error, Resource, Result};

/// On a busy node, they get one in this many threads.
const THREAD_DIVISOR: usize = 4;
/// More than the searches that one batch runs at once, so that it does not refuse itself.
const MAX_WAITING_COUNT_PER_THREAD: usize = 8;
/// A node counts as serving calibrated searches, or as busy, for this long after it last did or was.
const MEMORY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    running_count: usize,
    waiting_count: usize,
    calibrated_at: Option<Instant>,
    busy_at: Option<Instant>,
}

pub(crate) struct CostlySearches {
    thread_count: usize,
    state: Mutex<State>,
    search_ended: Notify,
}

/// Counts a search as waiting or as running, until it is dropped.
pub(crate) struct CostlyPermit<'a> {
    searches: &'a CostlySearches,
    is_running: bool,
}

impl Drop for CostlyPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.searches.state.lock();
        *if self.is_running { &mut state.running_count } else { &mut state.waiting_count } -= 1;
        self.searches.wake_next_search(&state);
    }
}

impl CostlySearches {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, state: Mutex::default(), search_ended: Notify::new() }
    }

    /// `is_busy` says whether that search had to wait for the CPU.
    pub fn record_calibrated_search(&self, is_busy: bool) {
        let (mut state, now) = (self.state.lock(), Some(Instant::now()));
        state.calibrated_at = now;
        state.busy_at = if is_busy { now } else { state.busy_at };
    }

    /// Waits until the search is within the share, or the node has idle cores. Only one that `may_shed` fails.
    pub async fn admit_search(&self, may_shed: bool) -> Result<CostlyPermit<'_>> {
        self.state.lock().waiting_count += 1;
        let mut permit = CostlyPermit { searches: self, is_running: false };
        let max_waiting_count = MAX_WAITING_COUNT_PER_THREAD * self.thread_count;
        let mut is_queued = !may_shed;
        loop {
            {
                let mut state = self.state.lock();
                if state.running_count < self.compute_limit(&state) {
                    (state.waiting_count, state.running_count) =
                        (state.waiting_count - 1, state.running_count + 1);
                    permit.is_running = true;
                    // The limit may have risen by more than one.
                    self.wake_next_search(&state);
                    return Ok(permit);
                }
                is_queued |= state.waiting_count <= max_waiting_count;
            }
            if !is_queued {
                let message = format!(
                    "search needs the conservative path, for which {max_waiting_count} searches already wait on \
                     this node; calibrate the table for such queries"
                );
                return Err(Error::overloaded(Resource::Cpu, message));
            }
            self.search_ended.notified().await;
        }
    }

    /// A search that is woken in vain would lose its position in the queue.
    fn wake_next_search(&self, state: &State) {
        if state.waiting_count > 0 && state.running_count < self.compute_limit(state) {
            self.search_ended.notify_one();
        }
    }

    fn compute_limit(&self, state: &State) -> usize {
        let is_recent =
            |time: Option<Instant>| time.is_some_and(|it| it.elapsed() < MEMORY_DURATION);
        match (is_recent(state.calibrated_at), is_recent(state.busy_at)) {
            (false, _) => usize::MAX,
            (true, false) => self.thread_count,
            (true, true) => self.thread_count.div_ceil(THREAD_DIVISOR),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn count_immediate_admissions(searches: &CostlySearches) -> usize {
        let permits = (0..100).map_while(|_| searches.admit_search(true).now_or_never());
        Vec::from_iter(permits).len()
    }

    #[tokio::test(start_paused = true)]
    async fn share_applies_only_beside_calibrated_searches_on_a_busy_node() {
        let searches = CostlySearches::new(8);
        assert_eq!(count_immediate_admissions(&searches), 100);
        searches.record_calibrated_search(false);
        assert_eq!(count_immediate_admissions(&searches), 8);
        searches.record_calibrated_search(true);
        assert_eq!(count_immediate_admissions(&searches), 2);
        tokio::time::sleep(MEMORY_DURATION).await;
        assert_eq!(count_immediate_admissions(&searches), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn searches_beyond_the_share_wait_and_then_are_refused() {
        let searches = CostlySearches::new(1);
        searches.record_calibrated_search(true);
        let running = searches.admit_search(true).await.unwrap();
        let mut waiting = Vec::from_iter(
            (0..MAX_WAITING_COUNT_PER_THREAD).map(|_| Box::pin(searches.admit_search(true))),
        );
        assert!(waiting.iter_mut().all(|search| search.now_or_never().is_none()));
        assert!(searches.admit_search(true).await.is_err());
        drop(running);
        assert!(
            futures::future::join_all(
                waiting.into_iter().map(|it| it.map(|permit| permit.is_ok()))
            )
            .await
            .into_iter()
            .all(|it| it)
        );
    }
}
