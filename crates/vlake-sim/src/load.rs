//! Clients that send at a fixed rate or as fast as they are answered, to measure an overload.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_core::Result;

use crate::Simulation;

/// The calls of one period of load.
#[derive(Debug, Default)]
pub struct LoadReport {
    /// Of the successful calls, from their scheduled time, in ascending order.
    pub latencies: Vec<Duration>,
    /// For each failed call, the time from the start of the period until it was sent.
    pub failure_times: Vec<Duration>,
    /// The calls that succeeded within the period, per second.
    pub goodput: f64,
}

impl LoadReport {
    pub fn get_p99_latency(&self) -> Duration {
        self.latencies[self.latencies.len() * 99 / 100]
    }
}

impl Simulation {
    /// From now on a healthy node may answer 429, but still within the promised time.
    pub fn permit_refusals(&self) {
        self.world.history.lock().may_refuse = true;
    }

    /// Returns the successful calls a second of `client_count` clients that each send one at a time.
    pub async fn measure_peak_rate(
        &self,
        client_count: usize,
        duration: Duration,
        send: impl AsyncFn() -> Result<()>,
    ) -> f64 {
        let end = Instant::now() + duration;
        let run_client = async |_| {
            let mut success_count = 0;
            while Instant::now() < end {
                match send().await {
                    Ok(()) => success_count += u32::from(Instant::now() <= end),
                    Err(_) => sleep(Duration::from_millis(10)).await,
                }
            }
            success_count
        };
        let success_count: u32 = join_all((0..client_count).map(run_client)).await.iter().sum();
        f64::from(success_count) / duration.as_secs_f64()
    }

    /// Sends calls with Poisson arrivals at `rate` a second, whether or not they are answered.
    pub async fn offer_load(
        &self,
        rate: f64,
        duration: Duration,
        send: impl AsyncFn() -> Result<()>,
    ) -> LoadReport {
        let (mut rng, started_at, send) = (self.create_rng(), Instant::now(), &send);
        let send_times = std::iter::successors(Some(Duration::ZERO), |time| {
            Some(*time + Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate))
        });
        let send_call = |send_time| async move {
            sleep_until(started_at + send_time).await;
            (send_time, send().await.map(|()| started_at.elapsed()))
        };
        let mut calls: FuturesUnordered<_> =
            send_times.take_while(|time| *time < duration).map(send_call).collect();
        let mut report = LoadReport::default();
        while let Some((send_time, result)) = calls.next().await {
            match result {
                Ok(end_time) => {
                    report.latencies.push(end_time - send_time);
                    report.goodput += f64::from(u8::from(end_time <= duration));
                }
                Err(_) => report.failure_times.push(send_time),
            }
        }
        report.latencies.sort();
        report.goodput /= duration.as_secs_f64();
        report
    }
}
