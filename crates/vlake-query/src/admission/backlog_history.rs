//! Decides whether a background job may start on an idle thread.
//!
//! A job cannot leave that thread, which gets 0.3% of a saturated core: 20 ms of work then take 7 s.
//! The start queue of a saturated node is often empty for a moment, so one observation does not
//! suffice. See journal/busy-rebuild.md.

use std::sync::atomic::{AtomicU32, Ordering};

/// A node has no idle cores if more than this many of the last 32 jobs found a backlog.
const MAX_BACKLOG_COUNT: u32 = 3;

/// One bit for each job, with the newest one lowest.
#[derive(Default)]
pub(crate) struct BacklogHistory(AtomicU32);

impl BacklogHistory {
    /// Returns whether the node is saturated. A concurrent call may overwrite the observation.
    pub fn record_observation(&self, has_backlog: bool) -> bool {
        let history = self.0.load(Ordering::Relaxed) << 1 | u32::from(has_backlog);
        self.0.store(history, Ordering::Relaxed);
        has_backlog || history.count_ones() > MAX_BACKLOG_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_is_saturated_between_frequent_backlogs_only() {
        let history = BacklogHistory::default();
        let count_saturated_jobs = |backlog_interval: usize| {
            let record =
                |index: &usize| history.record_observation(index.is_multiple_of(backlog_interval));
            (0..100).filter(record).count();
            (100..200).filter(record).count()
        };
        assert_eq!(count_saturated_jobs(4), 100);
        assert_eq!(count_saturated_jobs(20), 5);
    }
}
