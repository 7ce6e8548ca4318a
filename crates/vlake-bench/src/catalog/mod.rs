//! Benchmarks of the catalog.

pub mod commits;
pub mod files;
pub mod micro;

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};
use vlake_workload::live::{Latencies, LatencySummary};

/// Calls `send` with 0, 1, ... on a fixed schedule, with at most `concurrency` calls in flight.
/// Latency counts from the scheduled time.
async fn measure_open_loop(
    rate: f64,
    duration: Duration,
    concurrency: usize,
    send: impl AsyncFn(usize) -> Result<()>,
) -> Result<LatencySummary> {
    let (start, send) = (Instant::now(), &send);
    let schedule =
        stream::iter(0..(rate * duration.as_secs_f64()) as usize).then(|index| async move {
            let scheduled_at = start + Duration::from_secs_f64(index as f64 / rate);
            sleep_until(scheduled_at).await;
            (index, scheduled_at)
        });
    let call = |(index, scheduled_at): (usize, Instant)| async move {
        send(index).await.map(|()| scheduled_at.elapsed())
    };
    let record = async |mut latencies: Latencies, latency| {
        latencies.record(latency);
        Ok(latencies)
    };
    let calls = schedule.map(call).buffer_unordered(concurrency);
    Ok(calls.try_fold(Latencies::default(), record).await?.summarize())
}
