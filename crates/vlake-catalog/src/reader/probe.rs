//! Shared freshness probes.
//!
//! A caller may use only a probe that started after it arrived. Probes are numbered in start order,
//! and a caller waits until one with a higher number than it saw on arrival has succeeded. Probes
//! overlap, so each hedges the earlier ones, and their rate is bounded whatever the query rate.

use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::future::{self, BoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use metrics::Counter;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};
use vlake_core::{Error, Result, WaitingCalls};

use crate::TableReader;

const MAX_CONCURRENT_PROBES: usize = 16;

/// Callers get an error after this many probes in a row have failed.
const MAX_FAILURE_COUNT: usize = 4;

/// While no probe succeeds, the delay of a repeat doubles, up to this limit. Otherwise the repeats of
/// many tables overload a store that returns from a stall.
const MAX_HEDGE_BACKOFF: Duration = Duration::from_millis(500);

/// A store that is faster than this changes no interval or timeout.
const MIN_USUAL_MICROSECONDS: u64 = 10_000;

type Probe = BoxFuture<'static, (u64, Result<()>)>;

#[derive(Default)]
struct Progress {
    /// The number of the last probe that started.
    started: u64,
    /// The highest probe number that a caller waits for.
    requested: u64,
    is_driver_running: bool,
}

/// What the callers that wait for the probes up to `number` get.
struct Completion {
    number: u64,
    result: Result<()>,
}

/// The moment at which a caller arrived, as the number of the last probe that had started.
#[derive(Clone, Copy)]
pub struct ProbeMark(u64);

pub(crate) struct Prober {
    progress: Mutex<Progress>,
    request: Notify,
    completion: watch::Sender<Completion>,
    /// The number of the last probe that has succeeded without blocking, or zero since one has blocked.
    immediate_number: AtomicU64,
    /// An estimate of the median duration of a probe.
    usual_microseconds: AtomicU64,
    probe_count: Counter,
    waiting_calls: WaitingCalls,
}

impl Prober {
    pub fn new() -> Self {
        Self {
            progress: Mutex::default(),
            request: Notify::new(),
            completion: watch::Sender::new(Completion { number: 0, result: Ok(()) }),
            immediate_number: AtomicU64::new(0),
            usual_microseconds: MIN_USUAL_MICROSECONDS.into(),
            probe_count: metrics::counter!("vlake_catalog_probes_total"),
            waiting_calls: WaitingCalls::default(),
        }
    }

    pub fn get_usual_duration(&self) -> Duration {
        Duration::from_micros(self.usual_microseconds.load(Ordering::Relaxed))
    }

    /// Moves the estimate a fixed step toward `duration`, so that an outlier has little effect.
    fn record_duration(&self, duration: Duration) {
        let usual = self.usual_microseconds.load(Ordering::Relaxed);
        let is_slower = duration > Duration::from_micros(usual);
        let next =
            if is_slower { usual * 9 / 8 } else { usual * 8 / 9 }.max(MIN_USUAL_MICROSECONDS);
        if next != usual {
            self.usual_microseconds.store(next, Ordering::Relaxed);
        }
    }
}

impl TableReader {
    /// Returns `None` unless probes succeed without blocking. A caller then gains nothing from an early probe. If it
    /// first waits for something else, the probe of another caller usually serves it too.
    pub fn defer_probe(&self) -> Option<ProbeMark> {
        let prober = &self.inner.prober;
        let is_immediate = prober.immediate_number.load(Ordering::Relaxed) > 0;
        is_immediate.then(|| ProbeMark(prober.progress.lock().started))
    }

    /// If so, the cached head includes every commit that returned before `mark` was taken.
    pub fn has_probed_since(&self, mark: ProbeMark) -> bool {
        self.inner.prober.immediate_number.load(Ordering::Acquire) > mark.0
    }

    /// On success, the cached head includes every commit that returned before the first poll.
    pub async fn refresh_head(&self) -> Result<()> {
        let prober = &self.inner.prober;
        // A directory answers a miss without blocking, which makes sharing cost more than it saves.
        let mut first_probe = None;
        if let Some(number) = self.start_if_idle() {
            let mut probe = self.create_probe(number);
            first_probe = match futures::poll!(&mut probe) {
                Poll::Ready((_, Ok(()))) => {
                    prober.immediate_number.fetch_max(number, Ordering::Release);
                    return Ok(());
                }
                Poll::Ready(failure) => Some((number, future::ready(failure).boxed())),
                Poll::Pending => Some((number, probe)),
            };
        }
        prober.immediate_number.store(0, Ordering::Relaxed);
        let _caller = prober.waiting_calls.add_caller();
        let number = self.request_probe(first_probe);
        let mut completions = prober.completion.subscribe();
        let completion = completions.wait_for(|completion| completion.number >= number).await;
        completion.expect("the table holds the sender").result.clone()
    }

    fn start_if_idle(&self) -> Option<u64> {
        let mut progress = self.inner.prober.progress.lock();
        progress.started += u64::from(!progress.is_driver_running);
        (!progress.is_driver_running).then_some(progress.started)
    }

    /// Returns the number to wait for. Starts the driver, with `first_probe`, unless it is running.
    fn request_probe(&self, first_probe: Option<(u64, Probe)>) -> u64 {
        let prober = &self.inner.prober;
        let mut progress = prober.progress.lock();
        // A driver that has come and gone since `first_probe` started may have used higher numbers.
        let first_probe = first_probe
            .filter(|(number, _)| !progress.is_driver_running && *number == progress.started);
        let number = progress.started + u64::from(first_probe.is_none());
        let is_new_request = number > progress.requested;
        progress.requested = number.max(progress.requested);
        let was_running = std::mem::replace(&mut progress.is_driver_running, true);
        drop(progress);
        if !was_running {
            let probes = first_probe.into_iter().map(|(_, probe)| probe).collect();
            let reader = self.clone();
            self.get_environment().spawn(async move {
                reader
                    .inner
                    .prober
                    .waiting_calls
                    .run_task(reader.clone().drive_probes(probes))
                    .await
            });
        } else if is_new_request {
            prober.request.notify_one();
        }
        number
    }

    fn create_probe(&self, number: u64) -> Probe {
        let table = self.clone();
        table.inner.prober.probe_count.increment(1);
        async move {
            let (duration, started_at) = (table.get_options().operation_timeout, Instant::now());
            let result = timeout(duration, table.probe_head(number)).await.unwrap_or_else(|_| {
                Err(Error::unavailable(format!("reading the log timed out after {duration:?}")))
            });
            if result.is_ok() {
                table.inner.prober.record_duration(started_at.elapsed());
            }
            (number, result)
        }
        .boxed()
    }

    /// Starts probes while callers wait, and ends when the last probe has.
    async fn drive_probes(self, mut probes: FuturesUnordered<Probe>) {
        let (prober, options) = (&self.inner.prober, self.get_options());
        let mut last_start = Instant::now();
        let mut last_success = last_start;
        let mut failure_count = 0;
        loop {
            let completed = prober.completion.borrow().number;
            // On a store that is slow or throttling, probes are spaced further apart.
            let usual_duration = prober.get_usual_duration();
            let probe_interval = options.probe_interval.max(usual_duration / 4);
            let backoff = last_start.saturating_duration_since(last_success).min(MAX_HEDGE_BACKOFF);
            let hedge_delay = options.probe_hedge_delay.max(usual_duration).max(backoff);
            let next_start = {
                let mut progress = prober.progress.lock();
                let is_requested = progress.requested > completed;
                if !is_requested && probes.is_empty() {
                    progress.is_driver_running = false;
                    return;
                }
                let start = if probes.is_empty() && failure_count == 0 {
                    last_start
                } else if progress.requested > progress.started && failure_count == 0 {
                    last_start + probe_interval
                } else {
                    last_start + hedge_delay
                };
                let can_start = is_requested && probes.len() < MAX_CONCURRENT_PROBES;
                if can_start && start <= Instant::now() {
                    progress.started += 1;
                    probes.push(self.create_probe(progress.started));
                    last_start = Instant::now();
                    continue;
                }
                can_start.then_some(start)
            };
            tokio::select! {
                biased;
                Some((number, result)) = probes.next() => {
                    failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
                    if result.is_ok() {
                        last_success = Instant::now();
                    }
                    if number > completed && (result.is_ok() || failure_count >= MAX_FAILURE_COUNT) {
                        prober.completion.send_replace(Completion { number, result });
                    }
                }
                () = prober.request.notified() => {}
                () = sleep_until(next_start.unwrap_or(last_start)), if next_start.is_some() => {}
            }
        }
    }
}
