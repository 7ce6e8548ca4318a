//! How busy a node's I/O threads are, and which share of its scans should therefore go to another zone.
//!
//! When a zone loses a node, the owners in the other zones scan its shards too, while the rest of its zone has
//! less to do. Latency hides that, because a busy node serves its peers before its own searches. See
//! journal/failover.md.

use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The time constant of the moving average.
const AVERAGING_DURATION: Duration = Duration::from_millis(400);

/// An owner below this keeps all scans of its zone, because traffic between zones has a price.
const MIN_SPILL_UTILIZATION: f32 = 0.7;
/// The same holds for one that is at most this much busier than its replica.
const MIN_SPILL_DIFFERENCE: f32 = 0.05;
/// The share that moves for each unit of utilization beyond those limits. A higher gain could oscillate.
const SPILL_GAIN: f32 = 3.0;

/// The share of an owner's scans that should go to its replica in another zone.
pub(super) fn compute_spill_share(owner_utilization: f32, replica_utilization: f32) -> f32 {
    let limit = MIN_SPILL_UTILIZATION.max(replica_utilization + MIN_SPILL_DIFFERENCE);
    (SPILL_GAIN * (owner_utilization - limit)).max(0.0)
}

/// The share of the time in which the runtime's threads run tasks, or wait for a core to do so.
#[derive(Default)]
pub(super) struct UtilizationMeter {
    /// Its time, and the busy time of a thread until then.
    last_sample: Option<(Instant, Duration)>,
    utilization: f32,
}

impl UtilizationMeter {
    pub fn measure_utilization(&mut self, now: Instant) -> f32 {
        if self.last_sample.is_none_or(|(time, _)| now - time >= SAMPLE_INTERVAL) {
            self.record_sample(now, read_busy_time());
        }
        self.utilization
    }

    fn record_sample(&mut self, now: Instant, busy_time: Duration) {
        if let Some((previous_time, previous_busy_time)) =
            self.last_sample.replace((now, busy_time))
        {
            let interval = now - previous_time;
            let sample = busy_time.saturating_sub(previous_busy_time).div_duration_f32(interval);
            let weight = 1.0 - (-interval.div_duration_f32(AVERAGING_DURATION)).exp();
            self.utilization += weight * (sample - self.utilization);
        }
    }
}

/// The mean over the runtime's threads. Zero on the single-threaded runtime of a simulation, whose clock is not the
/// one of the runtime's metrics.
fn read_busy_time() -> Duration {
    let runtime = Handle::current();
    if runtime.runtime_flavor() == RuntimeFlavor::CurrentThread {
        return Duration::ZERO;
    }
    let metrics = runtime.metrics();
    let busy_times = (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it));
    busy_times.sum::<Duration>() / metrics.num_workers() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn utilization_follows_the_busy_time_and_forgets_a_load_after_a_pause() {
        let (mut meter, start) = (UtilizationMeter::default(), Instant::now());
        for index in 0..=60 {
            meter.record_sample(start + SAMPLE_INTERVAL * index, SAMPLE_INTERVAL * index * 9 / 10);
        }
        assert!((0.89..0.91).contains(&meter.utilization), "{}", meter.utilization);
        meter.record_sample(start + SAMPLE_INTERVAL * 120, SAMPLE_INTERVAL * 54);
        assert!(meter.utilization < 0.01, "{}", meter.utilization);
    }
}
