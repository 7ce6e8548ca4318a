//! The limit of each class on the cost in flight, which follows AIMD.
//!
//! A class halves its limit when two latency samples in a row exceed its target, or when its own requests or
//! those of a higher class are late or throttled. Samples are sent only while a limited class has
//! work in flight.
//!
//! One slow server of a store gets few of the requests, but soon has most of those in flight. A class is then
//! *stalled*: its limit falls until little more than those requests fit, and then grows slowly.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_core::Environment;

use super::attempts::{Direction, RequestShape};
use super::classes::{ClassParameters, StoreClass};
use super::inactivity::SlowReads;
use super::latencies::Latencies;
use super::queue::{Queue, Ticket};
use crate::Store;

pub(super) const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// No such object exists.
const SAMPLE_PATH: &str = "_cluster/latency-sample";
const INITIAL_IDLE_LATENCY: Duration = Duration::from_millis(40);
const INITIAL_SAMPLE_COUNT: usize = 8;
/// Most samples of an idle store are within this factor of its fastest one.
const LATENCY_SPREAD: u32 = 5;
/// A queue changes slowly, and the latency of a slow store varies from one sample to the next. So this
/// part of the difference between two samples adds to a class's drift.
const VARIATION_DIVISOR: u32 = 4;
/// A request signals congestion if it takes this long, or this many times the idle latency, plus its
/// size at this rate. A store with saturated disks can still answer the samples promptly.
const LATE_REQUEST_DELAY: Duration = Duration::from_millis(500);
const LATE_REQUEST_FACTOR: u32 = 8;
const LATE_BYTES_PER_SECOND: f64 = 8e6;
/// A request is *stalled* after this many times the delay of a late one.
const STALL_FACTOR: u32 = 4;
/// A stall shows only after seconds, so for this long after one, a limit grows by one read with each update.
const STALL_RECOVERY_DURATION: Duration = Duration::from_secs(30);
/// The background reads that have not ended have at most this many hedges, besides probes. A hedge of a lost request
/// ends it at once, and further ones would multiply the load of a slow server.
const MAX_BACKGROUND_HEDGE_COUNT: usize = 16;
/// A limit grows by at least one part in this many.
const STEP_DIVISOR: u64 = 8;
/// The weight that earlier signals keep with each update, so that a few requests do not decide alone.
const SIGNAL_DECAY: f64 = 0.75;
/// After this long without work, a limit no longer describes the store and starts afresh.
const LIMIT_LIFETIME: Duration = Duration::from_secs(10);
/// The store counts as congested for this long after a limit was halved.
const CONGESTION_DURATION: Duration = Duration::from_secs(5);
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(10);

/// Each class has one queue for each stage, and one limit for both.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    Admission,
    Request,
}

/// Counts against a limit until it is dropped. The default counts against none.
#[derive(Default)]
pub struct StorePermit(Option<(Arc<Limiter>, StoreClass, Stage, Ticket)>);

impl Drop for StorePermit {
    fn drop(&mut self) {
        if let Some((limiter, class, stage, ticket)) = self.0.take() {
            limiter.state.lock().classes[class as usize].release_ticket(stage, ticket);
        }
    }
}

/// Counts the cost of a request as stalled until it is dropped.
pub(super) struct StallGuard<'a>(&'a Limiter, StoreClass, u64);

impl Drop for StallGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().classes[self.1 as usize].stalled_cost -= self.2;
    }
}

#[derive(Clone, Copy)]
pub(super) enum Signal {
    Prompt,
    /// Late or throttled.
    Congested,
}

pub(super) struct Limiter {
    pub environment: Environment,
    pub latencies: Mutex<Latencies>,
    pub background_hedges: Semaphore,
    pub slow_reads: SlowReads,
    state: Mutex<State>,
    has_work: Notify,
}

struct State {
    classes: [ClassState; StoreClass::ALL.len()],
    /// The start of the current series of failures.
    failing_since: Option<Instant>,
}

struct ClassState {
    parameters: &'static ClassParameters,
    queues: [Queue; 2],
    limit: u64,
    /// What a sample takes without a queue. It includes the usual variation.
    idle_latency: Duration,
    /// Up to this, the limit grows by the completed cost, as in TCP's slow start. It is the limit after
    /// the first of a series of decreases, so a stall of the store is soon forgotten.
    slow_start_limit: u64,
    is_falling: bool,
    decreased_at: Option<Instant>,
    /// Also before the first sample.
    is_sample_late: bool,
    /// Includes the tickets that wait.
    ticket_count: usize,
    stalled_cost: u64,
    stalled_at: Option<Instant>,
    released_at: Instant,
    interval: IntervalCounts,
    /// The decaying sums of [`IntervalCounts::signal_counts`].
    recent_signals: [[f64; 2]; 2],
}

/// Since the last update of the limit.
#[derive(Default)]
struct IntervalCounts {
    peak_cost: u64,
    /// By [`Stage`].
    released_costs: [u64; 2],
    /// By [`Direction`] and [`Signal`]: prompt reads must not hide late writes.
    signal_counts: [[u64; 2]; 2],
}

impl ClassState {
    fn new(class: StoreClass) -> Self {
        let parameters = class.get_parameters();
        Self {
            parameters,
            queues: Default::default(),
            limit: parameters.initial_limit,
            slow_start_limit: parameters.max_limit,
            idle_latency: INITIAL_IDLE_LATENCY,
            is_falling: false,
            decreased_at: None,
            is_sample_late: true,
            ticket_count: 0,
            stalled_cost: 0,
            stalled_at: None,
            released_at: Instant::now(),
            interval: IntervalCounts::default(),
            recent_signals: Default::default(),
        }
    }

    /// A sample that takes this long is late.
    fn get_max_latency(&self) -> Duration {
        self.idle_latency + self.parameters.target_delay
    }

    /// Whether the class has work, and the excess of an earlier limit has drained.
    fn is_at_minimum(&self) -> bool {
        let requests = &self.queues[Stage::Request as usize];
        self.ticket_count > 0
            && self.limit == self.parameters.min_limit
            && !requests.has_excess(self.limit)
    }

    fn is_stalled(&self) -> bool {
        let admitted_cost = self.queues[Stage::Request as usize].get_admitted_cost();
        self.stalled_cost >= self.parameters.min_limit.max(admitted_cost / 2)
    }

    fn admit_waiters(&mut self) {
        for queue in &mut self.queues {
            queue.admit_waiters(self.limit);
            self.interval.peak_cost = self.interval.peak_cost.max(queue.get_admitted_cost());
        }
    }

    fn release_ticket(&mut self, stage: Stage, ticket: Ticket) {
        if self.queues[stage as usize].remove(ticket) {
            self.interval.released_costs[stage as usize] += ticket.cost;
        }
        self.ticket_count -= 1;
        self.released_at = Instant::now();
        self.admit_waiters();
    }

    /// Returns the recent share of late or throttled requests, or zero if this interval had none.
    fn update_congested_share(&mut self) -> f64 {
        let mut share: f64 = 0.0;
        for (recent, counts) in self.recent_signals.iter_mut().zip(self.interval.signal_counts) {
            *recent = [0, 1].map(|signal| SIGNAL_DECAY * recent[signal] + counts[signal] as f64);
            let [prompt, congested] = *recent;
            if counts[Signal::Congested as usize] > 0 {
                share = share.max(congested / (prompt + congested));
            }
        }
        share
    }

    fn update_limit(&mut self, is_congested: bool, may_grow: bool) {
        let ClassParameters { label, read_cost, min_limit, initial_limit, max_limit, .. } =
            *self.parameters;
        let IntervalCounts { peak_cost, released_costs, signal_counts } =
            std::mem::take(&mut self.interval);
        let has_prompt_request = signal_counts.iter().any(|[prompt, _]| *prompt > 0);
        // Prompt requests say nothing about a limit that is far from used.
        let is_used = self.limit < initial_limit || self.limit <= 2 * peak_cost;
        let mut max_limit = max_limit;
        if self.is_stalled() {
            self.stalled_at = Some(Instant::now());
            // Stalled requests leave the others the minimum, in case they never end.
            max_limit = max_limit.min(self.stalled_cost + min_limit);
        }
        if self.stalled_at.is_some_and(|time| time.elapsed() < STALL_RECOVERY_DURATION) {
            max_limit = max_limit.min(self.limit + read_cost);
        }
        let is_congested = is_congested && peak_cost > 0;
        if is_congested || self.limit > max_limit {
            self.limit = (self.limit / 2).max(if is_congested { min_limit } else { max_limit });
            self.decreased_at = Some(Instant::now());
            if !std::mem::replace(&mut self.is_falling, true) {
                self.slow_start_limit = self.limit;
            }
        } else if may_grow && is_used && has_prompt_request {
            let completed_cost = released_costs[0].max(released_costs[1]);
            let slow_start = self.slow_start_limit.min(self.limit + completed_cost.min(self.limit));
            let increased = self.limit + read_cost.max(self.limit / STEP_DIVISOR);
            (self.limit, self.is_falling) = (max_limit.min(slow_start.max(increased)), false);
        }
        metrics::gauge!("vlake_store_limit_bytes", "class" => label).set(self.limit as f64);
        self.admit_waiters();
    }
}

/// Whether the request counts as stalled, and not as congested, while it is late.
pub(super) fn can_stall(class: StoreClass, shape: RequestShape) -> bool {
    matches!(shape.direction, Direction::Read) && !class.get_parameters().yields_to_late_reads
}

impl Limiter {
    pub fn new(environment: Environment) -> Self {
        let state = State { classes: StoreClass::ALL.map(ClassState::new), failing_since: None };
        let (latencies, state) = (Mutex::default(), Mutex::new(state));
        let background_hedges = Semaphore::new(MAX_BACKGROUND_HEDGE_COUNT);
        let (slow_reads, has_work) = Default::default();
        Self { environment, latencies, background_hedges, slow_reads, state, has_work }
    }

    pub async fn acquire_permit(
        self: &Arc<Self>,
        class: StoreClass,
        stage: Stage,
        cost: u64,
    ) -> StorePermit {
        let (ticket, admission) = {
            let state = &mut self.state.lock().classes[class as usize];
            if state.ticket_count == 0 && state.released_at.elapsed() > LIMIT_LIFETIME {
                let ClassState { idle_latency, stalled_cost, .. } = *state;
                *state = ClassState { idle_latency, stalled_cost, ..ClassState::new(class) };
            }
            state.ticket_count += 1;
            let entry = state.queues[stage as usize].insert(cost);
            state.admit_waiters();
            entry
        };
        let permit = StorePermit(Some((self.clone(), class, stage, ticket)));
        self.has_work.notify_one();
        admission.await.expect("only the permit removes its ticket");
        permit
    }

    /// When a permit of `class` was last released, which advances its queue.
    pub fn get_release_time(&self, class: StoreClass) -> Instant {
        self.state.lock().classes[class as usize].released_at
    }

    /// Whether the limit of `class` has stopped growing.
    pub fn is_congested(&self, class: StoreClass) -> bool {
        let state = &self.state.lock().classes[class as usize];
        state.limit == state.parameters.max_limit
            || state.decreased_at.is_some_and(|time| time.elapsed() < CONGESTION_DURATION)
    }

    /// Whether the latest sample has met a queue, by the least target delay of all classes. A lost
    /// response makes a request late, but no sample.
    pub fn is_link_full(&self) -> bool {
        self.state.lock().classes[StoreClass::Background as usize].is_sample_late
    }

    pub fn get_late_request_delay(&self, class: StoreClass, shape: RequestShape) -> Duration {
        let idle_latencies = self.state.lock().classes.each_ref().map(|class| class.idle_latency);
        let idle_latency = idle_latencies.into_iter().max().expect("there are classes");
        let delay = LATE_REQUEST_DELAY.max(LATE_REQUEST_FACTOR * idle_latency)
            + shape.get_transfer_time(LATE_BYTES_PER_SECOND);
        if can_stall(class, shape) { STALL_FACTOR * delay } else { delay }
    }

    pub fn record_stall(&self, class: StoreClass, shape: RequestShape) -> StallGuard<'_> {
        let cost = class.compute_cost(shape.reads_content, shape.size_bytes);
        self.state.lock().classes[class as usize].stalled_cost += cost;
        StallGuard(self, class, cost)
    }

    pub fn record_signal(&self, class: StoreClass, direction: Direction, signal: Signal) {
        let interval = &mut self.state.lock().classes[class as usize].interval;
        interval.signal_counts[direction as usize][signal as usize] += 1;
    }

    /// Records whether an attempt got an answer, which may be that the object is absent.
    pub fn record_availability(&self, is_available: bool) {
        let failing_since = &mut self.state.lock().failing_since;
        *failing_since = (!is_available).then(|| failing_since.unwrap_or_else(Instant::now));
    }

    pub fn is_failing(&self) -> bool {
        self.state.lock().failing_since.is_some_and(|time| time.elapsed() > MAX_FAILURE_DURATION)
    }

    /// Updates the limits while there is work. Never returns.
    pub async fn run_controller(self: Arc<Self>, store: Arc<dyn Store>) {
        // Otherwise the first samples would be those of a burst, whose queue would pass for the idle latency.
        for _ in 0..INITIAL_SAMPLE_COUNT {
            self.take_sample(&*store).await;
        }
        loop {
            self.has_work.notified().await;
            // What commits met before this work began is outdated.
            self.state.lock().classes[StoreClass::Commit as usize].interval = Default::default();
            sleep(UPDATE_INTERVAL).await;
            let mut previous_latency = Duration::ZERO;
            loop {
                let started_at = Instant::now();
                if self.state.lock().classes.iter().all(|class| class.ticket_count == 0) {
                    self.update_limits([Duration::ZERO; 2]);
                    break;
                }
                let latency = self.take_sample(&*store).await;
                self.update_limits([std::mem::replace(&mut previous_latency, latency), latency]);
                sleep_until(started_at + UPDATE_INTERVAL).await;
            }
        }
    }

    /// Returns the latency of a small request, which may lower the idle latency.
    async fn take_sample(&self, store: &dyn Store) -> Duration {
        let started_at = Instant::now();
        let max_latency = self.state.lock().classes.iter().map(ClassState::get_max_latency).max();
        let sample = timeout(max_latency.expect("there are classes"), store.head(SAMPLE_PATH));
        if let Ok(Ok(_)) = sample.await {
            for ClassState { idle_latency, .. } in &mut self.state.lock().classes {
                // Smoothed, so that one very fast sample does not make the usual ones late.
                let excess = idle_latency.saturating_sub(LATENCY_SPREAD * started_at.elapsed());
                *idle_latency -= excess / 4;
            }
        }
        started_at.elapsed()
    }

    /// `sample_latencies` are the last two. One late sample may be chance, and only stops the growth.
    fn update_limits(&self, sample_latencies: [Duration; 2]) {
        let [commits, limited_classes @ ..] = &mut self.state.lock().classes;
        let mut congested_share = commits.update_congested_share();
        commits.interval = IntervalCounts::default();
        for class in limited_classes {
            congested_share = congested_share.max(class.update_congested_share());
            let has_congestion_signals = congested_share > class.parameters.max_congested_share;
            let [was_late, is_late] =
                sample_latencies.map(|latency| latency >= class.get_max_latency());
            class.is_sample_late = is_late;
            // While the limit can still fall, a late sample is a queue and must not become the norm.
            if (is_late || has_congestion_signals) && class.is_at_minimum() {
                let variation = sample_latencies[0].abs_diff(sample_latencies[1]);
                class.idle_latency += class.parameters.drift + variation / VARIATION_DIVISOR;
            }
            class.update_limit((was_late && is_late) || has_congestion_signals, !is_late);
        }
    }
}
