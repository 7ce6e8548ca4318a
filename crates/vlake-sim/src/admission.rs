//! Checks that a write gets `Overloaded` for the index only where docs/api.md allows it.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Machine, trace};

/// The reserved rate is one part in this many of the scan budget, for each write and each second.
const RESERVED_BUDGET_DIVISOR: u64 = 8;
/// A write counts against the reserved rate for at most this long after its admission.
const RESERVED_BURST_DURATION: Duration = Duration::from_secs(2);

/// One request of a write.
pub struct WriteAttempt {
    machine_index: usize,
    value_count: u64,
    sent_at: Instant,
    /// `None` while the node may still be handling the request.
    answered_at: Option<Instant>,
    is_committed: bool,
    had_index_work: bool,
}

impl Machine {
    /// In vector components.
    fn get_scan_budget(&self) -> u64 {
        let options = self.simulation.get_config().create_node_options(self.index);
        options.indexer.max_uncovered_value_count
    }

    /// Returns the attempt's index in the history.
    pub(crate) fn begin_write_attempt(&self, value_count: u64) -> usize {
        let attempt = WriteAttempt {
            machine_index: self.index,
            value_count,
            sent_at: Instant::now(),
            answered_at: None,
            is_committed: false,
            had_index_work: self.has_index_work(),
        };
        let attempts = &mut self.simulation.world.history.lock().write_attempts;
        attempts.push(attempt);
        attempts.len() - 1
    }

    pub(crate) fn record_write_answer(&self, attempt_index: usize, is_committed: bool) {
        let attempt = &mut self.simulation.world.history.lock().write_attempts[attempt_index];
        (attempt.answered_at, attempt.is_committed) = (Some(Instant::now()), is_committed);
    }

    /// Reports a violation unless the refused attempt was above the reserved rate, and waited for work
    /// in progress: for the index, or for earlier writes of its node that have committed meanwhile.
    pub(crate) fn check_index_refusal(&self, attempt_index: usize) {
        metrics::counter!("index_refusals").increment(1);
        let has_index_work = self.has_index_work();
        let history = self.simulation.world.history.lock();
        let attempt = &history.write_attempts[attempt_index];
        let mut recent_attempts = history.write_attempts.iter().filter(|other| {
            other.machine_index == self.index
                && other.answered_at.is_none_or(|at| at + RESERVED_BURST_DURATION > attempt.sent_at)
        });
        let value_count: u64 = recent_attempts.clone().map(|other| other.value_count).sum();
        let follows_commit = recent_attempts
            .any(|other| other.is_committed && other.answered_at > Some(attempt.sent_at));
        let problem = if value_count * RESERVED_BUDGET_DIVISOR <= self.get_scan_budget() {
            "within the reserved rate"
        } else if !attempt.had_index_work && !has_index_work && !follows_commit {
            "without work in progress"
        } else {
            return;
        };
        trace::report_violation(format_args!(
            "blocked: machine {} refused {} values {problem}",
            self.index, attempt.value_count
        ));
    }

    /// Whether the node's cached head has a build, or rows that await a delta.
    fn has_index_work(&self) -> bool {
        self.find_cached_head().is_some_and(|head| {
            let queued_row_count = head.get_pending_writes().get_queued_row_count();
            head.get_build().is_some()
                || head.get_generation().is_some()
                    && head.get_uncovered_row_count() + queued_row_count > 0
        })
    }
}
