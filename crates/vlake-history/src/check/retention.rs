//! Checks that snapshots expire neither earlier nor later than promised, and are refused from then on.

use std::time::Duration;

use super::timeline::{TableHistory, Watermark};
use super::{Guarantee, Report};
use crate::history::Response;

/// A GC round expires a snapshot at the latest this long after its retention period.
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(3);

pub fn check_retention(table: &TableHistory, report: &mut Report) {
    let supersession_times = SupersessionTimes::new(table);
    let oldest_snapshot = Watermark::new(&table.calls, Response::get_oldest_snapshot);
    for call in &table.calls {
        let pinned = call.request.get_pinned_snapshot();
        let expired = if call.response.has_error_code("snapshot_expired") {
            report.add_count("reads refused as expired", 1);
            pinned
        } else {
            call.response.get_oldest_snapshot().and_then(|oldest| oldest.checked_sub(1))
        };
        if let Some(snapshot) = expired
            && let Some(time) = supersession_times.get_lower_bound(snapshot)
            && call.returned_at < time + table.table.retention
            && !table.may_be_dropped_after(snapshot, call.returned_at)
        {
            let problem = format!("snapshot {snapshot} expired, but was the newest at {time:.3?}");
            report.add_call_violation(Guarantee::Retention, call, problem);
        }
        if let Some(snapshot) = pinned
            && let Some(oldest) = oldest_snapshot.get_before(call.sent_at)
            && snapshot < oldest
            && call.response.is_success()
        {
            let problem = format!("oldest_snapshot was {oldest} before the call was sent");
            report.add_call_violation(Guarantee::Retention, call, problem);
        }
        if let Response::Gc(round) = call.response {
            report.add_count("objects deleted by requested GC rounds", round.deleted_object_count);
            let cutoff = call.sent_at.saturating_sub(table.table.retention + MAX_EXPIRY_DELAY);
            // The commit of the newest snapshot may be undated, if its node failed just after it.
            let newest = table.newest_snapshot.get_before(cutoff).unwrap_or(0);
            if round.oldest_snapshot + 1 < newest {
                let problem = format!("snapshot {newest} was committed before {cutoff:.3?}");
                report.add_call_violation(Guarantee::Retention, call, problem);
            }
        }
    }
}

/// Pairs of a snapshot and a time at which it was not yet superseded; both increase.
struct SupersessionTimes(Vec<(u64, Duration)>);

impl SupersessionTimes {
    fn new(table: &TableHistory) -> Self {
        let reads = table.iterate_fresh_reads().map(|(call, snapshot)| (snapshot, call.sent_at));
        let commits = table.writes.iter().filter_map(|write| {
            let snapshot = write.get_acknowledgement()?.response.get_snapshot()?;
            Some((snapshot.checked_sub(1)?, write.first_sent_at))
        });
        let mut pairs: Vec<_> = reads.chain(commits).collect();
        pairs.sort_unstable();
        for index in 1..pairs.len() {
            pairs[index].1 = pairs[index].1.max(pairs[index - 1].1);
        }
        Self(pairs)
    }

    fn get_lower_bound(&self, snapshot: u64) -> Option<Duration> {
        let pair_count = self.0.partition_point(|&(other, _)| other <= snapshot);
        self.0[..pair_count].last().map(|&(_, time)| time)
    }
}
