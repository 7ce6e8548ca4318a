//! When an index node runs the GC rounds of a table. See journal/idle-tables.md.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use vlake_cluster::Role;
use vlake_core::SnapshotId;

use crate::TableWriter;
use crate::gc::Collector;
use crate::log::head::Head;

/// The table's second index node runs one round in this many, in case the preferred one cannot. Each
/// further one runs this many times fewer, so that together they add few commits and listings.
const STANDBY_ROUND_PERIOD: u32 = 4;

const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(86_400);

/// A time in which a table needs no round, unless it changes.
struct IdlePeriod {
    last_change: SnapshotId,
    /// The first round after `last_change`.
    started_at: Instant,
    ends_at: Instant,
}

impl Head {
    /// The last entry that GC or a checkpoint did not cause.
    pub fn get_last_change(&self) -> SnapshotId {
        self.snapshot.as_ref().map_or(self.id, |it| it.get_state().last_operation_snapshot)
    }
}

impl TableWriter {
    pub(crate) async fn schedule_gc_rounds(&self, collector: &Mutex<Collector>) {
        let mut idle_period = None;
        for number in 1u32.. {
            let started_at = Instant::now();
            let rank = self.inner.peers.as_ref().map_or(0, |it| it.find_own_rank(Role::Index));
            let period = STANDBY_ROUND_PERIOD.saturating_pow(rank as u32);
            if number.is_multiple_of(period) {
                let run_round = move || async move {
                    match self.is_writable().await.unwrap_or(false) {
                        true => self.run_background_round(collector, idle_period, period).await,
                        false => idle_period,
                    }
                };
                idle_period = self.inner.log.objects.gc_pacer.run_work(run_round).await;
            }
            self.wait_for_next_round(collector, started_at, idle_period.as_ref()).await;
        }
    }

    /// The rounds of an idle table are for the objects of failed writes, and back off exponentially.
    async fn run_background_round(
        &self,
        collector: &Mutex<Collector>,
        previous: Option<IdlePeriod>,
        period: u32,
    ) -> Option<IdlePeriod> {
        let now = Instant::now();
        let round = self.run_gc_round(collector).await.inspect_err(|error| {
            metrics::counter!("vlake_gc_failures_total").increment(1);
            tracing::warn!(table = self.get_name(), %error, "GC round failed");
        });
        let round = round.ok()?;
        let previous = previous.filter(|it| it.last_change == round.last_change);
        let started_at = previous.map_or(now, |it| it.started_at);
        let backoff = (now - started_at).max(self.get_options().staging_grace);
        let backoff = backoff.saturating_mul(period).min(MAX_IDLE_INTERVAL);
        let ends_at = now + backoff.min(round.idle_time);
        Some(IdlePeriod { last_change: round.last_change, started_at, ends_at })
    }

    /// Checks again at each `min_gc_interval`, because the table may change meanwhile.
    async fn wait_for_next_round(
        &self,
        collector: &Mutex<Collector>,
        started_at: Instant,
        idle_period: Option<&IdlePeriod>,
    ) {
        loop {
            let last_change = self.inner.head.get().get_last_change();
            let idle_end =
                idle_period.filter(|it| it.last_change == last_change).map(|it| it.ends_at);
            let end = (started_at + self.get_gc_interval(collector).await)
                .max(idle_end.unwrap_or(started_at));
            let (remaining, step) = (end - Instant::now(), self.get_options().min_gc_interval);
            sleep(remaining.min(step)).await;
            if remaining <= step {
                return;
            }
        }
    }
}
