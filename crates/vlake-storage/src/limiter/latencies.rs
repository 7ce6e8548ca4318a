//! Decides when a silent request is hedged.
//!
//! A hedge helps if the request or its response was lost, and harms if the store is congested. As in
//! TCP's RACK (RFC 8985), a request counts as lost once a similar one that started later has
//! completed. Without that evidence, one hedge at a time goes out as a probe.

use std::time::Duration;

use tokio::time::Instant;

use super::attempts::RequestShape;

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Of a request without content. It leaves time for two lost responses within a call's deadline.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(800);
/// A request is hedged after this many times the mean latency of similar ones.
const LATENCY_FACTOR: u32 = 3;
const SMOOTHING_DIVISOR: u32 = 8;
const INITIAL_LATENCY: Duration = Duration::from_millis(60);
/// At this latency, the longest chain of requests, a creation on MinIO, takes most of a call's timeout.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(150);
/// The bounds on the delay grow by the transfer time at these rates.
const FAST_BYTES_PER_SECOND: f64 = 32e6;
const SLOW_BYTES_PER_SECOND: f64 = 1e6;
/// Requests are similar if they have one direction, and their sizes are within a factor of 4.
const SMALLEST_GROUP_SIZE_BYTES: u64 = 64 << 10;
const GROUP_COUNT: usize = 6;

#[derive(Default)]
pub struct Latencies([[Group; GROUP_COUNT]; 2]);

#[derive(Default)]
struct Group {
    mean_latency: Option<Duration>,
    /// The latest start of an attempt that has completed.
    latest_start: Option<Instant>,
    next_probe_at: Option<Instant>,
}

impl Latencies {
    /// Doubles with each of the request's earlier hedges.
    pub fn get_hedge_delay(&mut self, shape: RequestShape, hedge_count: u32) -> Duration {
        let mean_latency = self.get_group(shape).mean_latency.unwrap_or(INITIAL_LATENCY);
        let min_delay = MIN_HEDGE_DELAY + shape.get_transfer_time(FAST_BYTES_PER_SECOND);
        let delay = min_delay.max(LATENCY_FACTOR * mean_latency);
        delay.saturating_mul(2u32.saturating_pow(hedge_count)).min(get_max_delay(shape))
    }

    /// Returns whether the attempt was small and slow, and similar ones are slow too.
    pub fn record_completion(&mut self, shape: RequestShape, started_at: Instant) -> bool {
        let (group, latency) =
            (self.get_group(shape), started_at.elapsed().min(get_max_delay(shape)));
        let mean = group.mean_latency.unwrap_or(INITIAL_LATENCY);
        let mean = mean - mean / SMOOTHING_DIVISOR + latency / SMOOTHING_DIVISOR;
        group.mean_latency = Some(mean);
        group.latest_start = group.latest_start.max(Some(started_at));
        shape.size_bytes < SMALLEST_GROUP_SIZE_BYTES && latency.min(mean) >= MIN_SLOW_LATENCY
    }

    /// Whether a similar attempt that began after `started_at` has completed.
    pub fn is_lost(&mut self, shape: RequestShape, started_at: Instant) -> bool {
        self.get_group(shape).latest_start > Some(started_at)
    }

    /// Returns whether to hedge the silent attempt that began at `started_at`. With `is_probe_only`, earlier hedges have
    /// not helped, and probes are rare.
    pub fn allow_hedge(
        &mut self,
        shape: RequestShape,
        started_at: Instant,
        is_probe_only: bool,
    ) -> bool {
        if !is_probe_only && self.is_lost(shape, started_at) {
            return true;
        }
        let probe_interval =
            if is_probe_only { get_max_delay(shape) } else { self.get_hedge_delay(shape, 0) };
        let now = Instant::now();
        let group = self.get_group(shape);
        let is_probe_due = group.next_probe_at <= Some(now);
        if is_probe_due {
            group.next_probe_at = Some(now + probe_interval);
        }
        is_probe_due
    }

    fn get_group(&mut self, shape: RequestShape) -> &mut Group {
        let multiple = shape.size_bytes / SMALLEST_GROUP_SIZE_BYTES;
        let index = multiple.checked_ilog(4).map_or(0, |exponent| exponent as usize + 1);
        &mut self.0[shape.direction as usize][index.min(GROUP_COUNT - 1)]
    }
}

fn get_max_delay(shape: RequestShape) -> Duration {
    MAX_HEDGE_DELAY + shape.get_transfer_time(SLOW_BYTES_PER_SECOND)
}
