//! Decides when a call to an owner is late, and when it has stalled. It reads no clock and does no I/O.

use std::time::Duration;

use vlake_core::Priority;

use super::peer_loads::LoadState;
use crate::QueryOptions;

/// A call is late when it has taken this many times the median, which a slow peer cannot raise.
const HEDGE_LATENCY_FACTOR: u32 = 4;

/// A late call is examined this many times in each `fallback_delay`.
const CHECKS_PER_FALLBACK_DELAY: u32 = 8;

/// Background work waits this many times `fallback_delay` for an owner that answers later calls.
const BACKGROUND_WAIT_FACTOR: u32 = 10;

/// A call gets at most the remaining time of its search over this, before its items fail over. So all waits of a search
/// share one budget, which leaves time to read the store, whatever the median and however many owners hang.
const REMAINING_TIME_DIVISOR: u32 = 3;

pub(super) struct HedgePolicy {
    /// It grows with the median, so calls that queue together are not hedged.
    hedge_delay: Duration,
    /// The wait that a call gets however near the deadline is. The store would be no faster than a peer that has just answered.
    min_wait: Duration,
    fallback_delay: Duration,
    priority: Priority,
}

/// What is known about a call that has no answer.
#[derive(Clone, Copy)]
pub(super) struct CallStatus {
    pub elapsed_time: Duration,
    /// The age of the search when the call started.
    pub search_age: Duration,
    /// The time from the start of the call to the deadline of the search.
    pub time_to_deadline: Duration,
    /// How long this node has waited for any answer from the owner.
    pub peer_silence: Duration,
    /// Whether the owner has answered a later call.
    pub is_overtaken: bool,
    pub is_peer_reachable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    OnTime,
    /// The call may be waiting in a queue that advances. A replica gets a hedge, from the retry budget.
    Late,
    /// The owner has long answered later calls. The items fail over, from the retry budget.
    Lost,
    /// The owner answers nothing. The items fail over.
    Stalled,
}

impl HedgePolicy {
    pub fn new(options: &QueryOptions, priority: Priority, loads: &LoadState) -> Self {
        let QueryOptions { fallback_delay, min_hedge_delay, .. } = *options;
        let hedge_delay =
            (loads.median_latency * HEDGE_LATENCY_FACTOR).min(fallback_delay).max(min_hedge_delay);
        Self {
            hedge_delay,
            min_wait: loads.last_latency * HEDGE_LATENCY_FACTOR,
            fallback_delay,
            priority,
        }
    }

    /// The longest time between two verdicts on a call.
    pub fn get_check_interval(&self) -> Duration {
        self.fallback_delay / CHECKS_PER_FALLBACK_DELAY
    }

    /// The time until the first verdict on a call that starts now.
    pub fn get_first_delay(&self) -> Duration {
        self.hedge_delay.min(self.get_check_interval())
    }

    /// Whether `call` is late, and its owner has answered nothing for longer than a busy one would.
    pub fn is_silent(&self, call: CallStatus) -> bool {
        let usual_silence = self.get_usual_silence(call);
        call.peer_silence >= usual_silence
            && call.elapsed_time >= self.hedge_delay.min(usual_silence)
    }

    /// Whether `call` has waited for half of `fallback_delay`, and its owner is still answering others.
    pub fn is_owner_busy(&self, call: CallStatus) -> bool {
        call.elapsed_time >= self.fallback_delay / 2 && call.peer_silence < call.elapsed_time / 2
    }

    /// How long `call` may go without any progress, if its owner reports that.
    pub fn get_max_stall_time(&self, call: CallStatus) -> Duration {
        self.fallback_delay.min(call.time_to_deadline / REMAINING_TIME_DIVISOR)
    }

    fn get_usual_silence(&self, call: CallStatus) -> Duration {
        let time_budget = self.min_wait.max(call.time_to_deadline / REMAINING_TIME_DIVISOR);
        self.hedge_delay.min(time_budget).max(self.get_check_interval())
    }

    /// Returns the verdict on `call`, and the time after which it should be judged again.
    pub fn judge_call(&self, call: CallStatus) -> (Verdict, Duration) {
        let (usual_silence, check_interval) =
            (self.get_usual_silence(call), self.get_check_interval());
        let time_to_hedge = self.hedge_delay.min(usual_silence).saturating_sub(call.elapsed_time);
        if !call.is_peer_reachable {
            return (Verdict::Stalled, check_interval);
        } else if !time_to_hedge.is_zero() {
            return (Verdict::OnTime, time_to_hedge.min(check_interval));
        }
        let (max_wait, max_silence) = match self.priority {
            // All calls of a search share one `fallback_delay` of silence.
            Priority::Foreground => (
                self.fallback_delay.min(call.time_to_deadline / REMAINING_TIME_DIVISOR),
                self.fallback_delay.saturating_sub(call.search_age),
            ),
            Priority::Background => {
                (self.fallback_delay * BACKGROUND_WAIT_FACTOR, self.fallback_delay)
            }
        };
        let remaining_silence = max_silence.max(usual_silence).saturating_sub(call.peer_silence);
        let verdict = if remaining_silence.is_zero() {
            Verdict::Stalled
        } else if call.is_overtaken && call.elapsed_time >= max_wait.max(usual_silence) {
            Verdict::Lost
        } else {
            Verdict::Late
        };
        (verdict, remaining_silence.min(check_interval))
    }
}
