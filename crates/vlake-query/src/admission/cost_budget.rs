//! Tells costly searches from ordinary ones, and admits them by their predicted CPU time.
//!
//! The start queue measures a backlog of ordinary searches by its delay. That feedback comes too late for work of
//! seconds, and would refuse the cheap searches too.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use vlake_core::{Error, Resource, Result};

use crate::QueryOptions;

/// A search is costly if it takes this many times the mean. Each search counts in that mean with at most the
/// threshold, so a kind of search that is over one in this many of the traffic becomes ordinary.
const COSTLY_FACTOR: u64 = 4;
/// The mean is a moving average over about this many searches.
const MEAN_WINDOW_SIZE: u64 = 256;
/// While one in this many searches is typical, the others do not count in the mean. A quarter of conservative searches
/// would otherwise become ordinary, and the start queue would refuse the typical ones with them.
const MIN_TYPICAL_DIVISOR: u64 = 4;
/// A conservative search can then be costly from one part in this many of the usual least CPU time.
const CONSERVATIVE_COST_DIVISOR: u64 = 4;
/// The unit of `typical_share`.
const WHOLE_SHARE: u64 = 1 << 20;
/// Slices may get only a part of the CPU, so their time counts this many times.
const SLICED_COST_FACTOR: u32 = 2;
/// The budget holds this many index searches of any size for each thread. That is more than one batch runs at once,
/// so that it does not refuse itself.
const MIN_SEARCH_COUNT_PER_THREAD: u32 = 8;
/// An exact scan is costly if it takes more than one part in this many of a thread's budget.
const LONG_SCAN_DIVISOR: u32 = 64;
/// The vector components that an exact scan of 8-bit codes passes in a nanosecond.
const SCANNED_VALUES_PER_NANO: u64 = 8;

pub(crate) struct CostBudget {
    min_costly_nanos: u64,
    mean_nanos: AtomicU64,
    typical_share: AtomicU64,
    /// Of the costly searches that this node coordinates, and of the rounds that it runs for its peers. With one sum,
    /// the searches that a node has admitted would make it refuse its part of all others.
    search_nanos: AtomicU64,
    peer_round_nanos: AtomicU64,
    capacity_per_thread: Duration,
    capacity_nanos: u64,
}

/// Counts a predicted CPU time until it is dropped.
pub(crate) struct CostPermit<'a> {
    sum_nanos: &'a AtomicU64,
    nanos: u64,
}

impl Drop for CostPermit<'_> {
    fn drop(&mut self) {
        self.sum_nanos.fetch_sub(self.nanos, Ordering::Relaxed);
    }
}

/// The CPU time of an exact scan of `value_count` vector components.
pub(super) fn estimate_scan_time(value_count: u64) -> Duration {
    Duration::from_nanos(value_count / SCANNED_VALUES_PER_NANO)
}

impl CostBudget {
    pub fn new(options: &QueryOptions, thread_count: usize) -> Self {
        Self {
            min_costly_nanos: options.min_costly_cpu_time.as_nanos() as u64,
            mean_nanos: AtomicU64::new(0),
            typical_share: AtomicU64::new(0),
            search_nanos: AtomicU64::new(0),
            peer_round_nanos: AtomicU64::new(0),
            capacity_per_thread: options.max_admitted_cpu_time,
            capacity_nanos: options.max_admitted_cpu_time.as_nanos() as u64 * thread_count as u64,
        }
    }

    fn get_threshold_nanos(&self) -> u64 {
        self.min_costly_nanos.max(COSTLY_FACTOR * self.mean_nanos.load(Ordering::Relaxed))
    }

    pub fn is_costly(&self, cpu_time: Duration) -> bool {
        cpu_time.as_nanos() as u64 > self.get_threshold_nanos()
    }

    /// As [`Self::is_costly`], for a search on the conservative path.
    pub fn is_costly_conservative(&self, cpu_time: Duration) -> bool {
        let has_typical =
            MIN_TYPICAL_DIVISOR * self.typical_share.load(Ordering::Relaxed) >= WHOLE_SHARE;
        let min_nanos =
            self.min_costly_nanos / if has_typical { CONSERVATIVE_COST_DIVISOR } else { 1 };
        cpu_time.as_nanos() as u64
            > min_nanos.max(COSTLY_FACTOR * self.mean_nanos.load(Ordering::Relaxed))
    }

    /// A *typical* search is a calibrated one for few rows, outside the margin of its class.
    pub fn record_search(&self, cpu_time: Duration, is_typical: bool) {
        let share = update_mean(&self.typical_share, u64::from(is_typical) * WHOLE_SHARE);
        if is_typical || MIN_TYPICAL_DIVISOR * share < WHOLE_SHARE {
            update_mean(
                &self.mean_nanos,
                self.get_threshold_nanos().min(cpu_time.as_nanos() as u64),
            );
        }
    }

    pub fn is_long_scan(&self, value_count: u64) -> bool {
        estimate_scan_time(value_count) > self.capacity_per_thread / LONG_SCAN_DIVISOR
    }

    /// Admits an exact scan of `value_count` vector components. An idle node admits one of any size.
    pub fn admit_scan(&self, value_count: u64) -> Result<CostPermit<'_>> {
        self.admit_cost(&self.search_nanos, estimate_scan_time(value_count), true).ok_or_else(|| {
            create_refusal(&format!(
                "search must scan {value_count} vector components that the index does not cover yet"
            ))
        })
    }

    /// Admits the rounds of a costly search. Only one that `may_shed` fails.
    pub fn admit_rounds(&self, cpu_time: Duration, may_shed: bool) -> Result<CostPermit<'_>> {
        self.admit_cost(&self.search_nanos, self.compute_cost(cpu_time), may_shed).ok_or_else(
            || {
                create_refusal(
                    "search is costly by its k, its filter or the conservative path, which a \
                 calibration of the table for such queries avoids",
                )
            },
        )
    }

    pub fn admit_peer_round(&self, cpu_time: Duration) -> Result<CostPermit<'_>> {
        let permit = self.admit_cost(&self.peer_round_nanos, self.compute_cost(cpu_time), true);
        permit.ok_or_else(|| create_refusal("search needs a costly round on an owner"))
    }

    fn compute_cost(&self, cpu_time: Duration) -> Duration {
        let max_cost = self.capacity_per_thread / MIN_SEARCH_COUNT_PER_THREAD;
        cpu_time.saturating_mul(SLICED_COST_FACTOR).min(max_cost)
    }

    fn admit_cost<'a>(
        &self,
        sum_nanos: &'a AtomicU64,
        cost: Duration,
        may_shed: bool,
    ) -> Option<CostPermit<'a>> {
        let nanos = cost.as_nanos() as u64;
        let add_cost = |sum: u64| (!may_shed || sum < self.capacity_nanos).then(|| sum + nanos);
        sum_nanos.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_cost).ok()?;
        Some(CostPermit { sum_nanos, nanos })
    }
}

/// Returns the new mean. Concurrent updates may overwrite each other, which only drops samples.
fn update_mean(mean: &AtomicU64, value: u64) -> u64 {
    let updated =
        (mean.load(Ordering::Relaxed) * (MEAN_WINDOW_SIZE - 1) + value) / MEAN_WINDOW_SIZE;
    mean.store(updated, Ordering::Relaxed);
    updated
}

fn create_refusal(cause: &str) -> Error {
    let message =
        format!("{cause}, and the node already has as many costly searches as it can finish");
    Error::overloaded(Resource::Cpu, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn long_searches_are_costly_only_while_they_are_a_minority() {
        for (long_percent, expected) in [(2, true), (20, true), (50, false), (100, false)] {
            let budget = CostBudget::new(&QueryOptions::default(), 1);
            for index in 0..10_000 {
                let is_long = index * long_percent % 100 < long_percent;
                budget
                    .record_search(if is_long { 50 * MILLISECOND } else { MILLISECOND / 2 }, false);
            }
            assert_eq!(budget.is_costly(50 * MILLISECOND), expected, "{long_percent}%");
            assert!(!budget.is_costly(MILLISECOND));
        }
    }

    #[test]
    fn long_searches_stay_costly_beside_typical_ones() {
        for (long_percent, expected) in [(20, true), (50, true), (70, true), (90, false)] {
            let budget = CostBudget::new(&QueryOptions::default(), 1);
            for index in 0..10_000 {
                let is_long = index * long_percent % 100 < long_percent;
                budget
                    .record_search(if is_long { 12 * MILLISECOND } else { MILLISECOND }, !is_long);
            }
            assert_eq!(budget.is_costly(12 * MILLISECOND), expected, "{long_percent}%");
        }
    }

    #[test]
    fn short_conservative_search_is_costly_only_beside_typical_ones() {
        for is_typical in [false, true] {
            let budget = CostBudget::new(&QueryOptions::default(), 1);
            (0..1000).for_each(|_| budget.record_search(MILLISECOND / 4, is_typical));
            assert_eq!(budget.is_costly_conservative(3 * MILLISECOND), is_typical);
            assert!(
                !budget.is_costly(3 * MILLISECOND) && !budget.is_costly_conservative(MILLISECOND)
            );
        }
    }

    #[test]
    fn number_of_admitted_searches_follows_their_cpu_time() {
        let budget = CostBudget::new(&QueryOptions::default(), 2);
        for (cpu_time, expected_count) in [(10 * MILLISECOND, 100), (5000 * MILLISECOND, 16)] {
            let permits = (0..1000).map_while(|_| budget.admit_rounds(cpu_time, true).ok());
            let permits = Vec::from_iter(permits);
            assert_eq!(permits.len(), expected_count);
            assert!(budget.admit_scan(1).is_err() && budget.admit_rounds(cpu_time, false).is_ok());
            let rounds = (0..1000).map_while(|_| budget.admit_peer_round(cpu_time).ok());
            assert_eq!(Vec::from_iter(rounds).len(), expected_count);
        }
    }
}
