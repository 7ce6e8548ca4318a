//! Ends a call whose work has no fixed size once its store no longer answers. See journal/inactivity-timeout.md.
//!
//! A call runs under an [`InactivityTimer`], which is a task-local value. Each request that the call awaits reports
//! its progress or its silence to that timer. Waits for the CPU, for memory or for the index report nothing, so they
//! never end a call, except in the queue of a [`RequestGroup`].

mod request_group;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

pub use self::request_group::RequestGroup;
use crate::{Deadline, Error, Result, SlowStorePolicy};

/// A pending request reports at this interval.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A call outlasts a silence of this many times the duration of its progress, which a repeat would have to redo.
const PROGRESS_TIME_FACTOR: u32 = 2;

tokio::task_local! {
    static CURRENT_TIMERS: TimerSet;
}

/// The timers to which requests report: those of the nested steps of one call, or of the calls that share a task.
#[derive(Clone, Default)]
pub struct TimerSet(Vec<Arc<InactivityTimer>>);

impl TimerSet {
    /// Of the calling task.
    pub fn get_current() -> Self {
        CURRENT_TIMERS.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes the requests of `work` report to these timers, and to no others.
    pub fn attach<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT_TIMERS.scope(self, work)
    }
}

impl<'a> FromIterator<&'a Self> for TimerSet {
    fn from_iter<Sets: IntoIterator<Item = &'a Self>>(sets: Sets) -> Self {
        Self(sets.into_iter().flat_map(|set| &set.0).cloned().collect())
    }
}

/// For a task that several calls await. Its requests report to the timers of the calls that are waiting.
#[derive(Default)]
pub struct WaitingCalls(Mutex<Vec<Weak<TimerSet>>>);

impl WaitingCalls {
    /// The calling task counts as waiting until it drops the result.
    #[must_use]
    pub fn add_caller(&self) -> Option<Arc<TimerSet>> {
        let timers = Arc::new(Some(TimerSet::get_current()).filter(|it| !it.0.is_empty())?);
        let mut callers = self.0.lock();
        callers.retain(|caller| caller.strong_count() > 0);
        callers.push(Arc::downgrade(&timers));
        Some(timers)
    }

    pub async fn run_task<T>(&self, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        poll_fn(|context| {
            let callers = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
            let timers = callers.iter().map(|it| &**it).collect();
            CURRENT_TIMERS.sync_scope(timers, || task.as_mut().poll(context))
        })
        .await
    }
}

/// What a pending request has done since its last report.
pub enum RequestActivity {
    Progress,
    /// With the time that the request may need without showing any progress.
    Silence {
        expected_duration: Duration,
    },
    /// It waits for its turn. That counts as progress if the queue has advanced, and otherwise as silence.
    Queued {
        has_advanced: bool,
        expected_duration: Duration,
    },
}

/// Sends a stalled request once more, and ends with its answer.
pub type RequestRepeat = BoxFuture<'static, ()>;

/// The work has waited for a request, and none of its requests has made progress within the timeout.
pub struct Stall {
    pub silence_time: Duration,
    /// `None` unless the request is safe to repeat.
    pub repeat: Option<RequestRepeat>,
}

pub struct InactivityTimer {
    timeout: Duration,
    /// Whether a stall ends the call. Only then does the expected duration of a request extend `timeout`.
    is_final: bool,
    /// The time of the last progress, and the duration of all progress.
    progress: Mutex<(Instant, Duration)>,
    stalls: mpsc::Sender<Stall>,
}

impl InactivityTimer {
    pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);

    /// For a call, or a step of one, that reads the node's own tables.
    pub fn run_call<T>(
        operation: &str,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        Self::run_operation(operation, Deadline::CALL_TIMEOUT, work)
    }

    /// For a call that may use a source.
    pub fn run_long_call<T>(
        operation: &str,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        Self::run_operation(operation, Self::LONG_TIMEOUT, work)
    }

    /// Runs `work`, and fails with `Unavailable` after a [`Stall`] of `timeout`. That grows with the duration of the
    /// progress, up to [`Self::LONG_TIMEOUT`].
    pub fn run_operation<T>(
        operation: &str,
        timeout: Duration,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        Self::run_work(timeout, true, || true, work).map(move |result| {
            result.unwrap_or_else(|Stall { silence_time, .. }| {
                Err(Error::unavailable(format!(
                    "{operation} has had no answer from the store for {silence_time:.1?}"
                )))
            })
        })
    }

    /// Drops `work` once `should_stop` holds during a [`Stall`] of `timeout`, even if the request may only be slow. For a
    /// caller that starts it again.
    pub fn run_until_stall<T>(
        timeout: Duration,
        should_stop: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, Stall>> {
        Self::run_work(timeout, false, should_stop, work)
    }

    /// Runs `request`, and reports to the timers of whichever task polls it. A request that is not polled, as in a full
    /// buffer or a paused process, accumulates no silence. `handle_stall` gives the [`Stall::repeat`] for each timer
    /// that expires. Its argument tells whether that ends a call.
    pub async fn monitor_request<T>(
        request: impl Future<Output = T> + Unpin,
        mut observe_activity: impl FnMut() -> RequestActivity,
        mut handle_stall: impl FnMut(bool) -> Option<RequestRepeat>,
    ) -> T {
        let report_activity = async {
            let (mut silence_time, mut due_at) = (Duration::ZERO, Instant::now());
            loop {
                // The rounding of the timer does not accumulate, and missed reports are not made up for.
                due_at = (due_at + REPORT_INTERVAL).max(Instant::now() + REPORT_INTERVAL / 2);
                sleep_until(due_at).await;
                match observe_activity() {
                    // The queue also advances when the stalled requests of the group are cancelled.
                    RequestActivity::Queued { .. } if RequestGroup::report_current_silence() => {
                        silence_time = Duration::ZERO;
                    }
                    RequestActivity::Progress
                    | RequestActivity::Queued { has_advanced: true, .. } => {
                        silence_time = Duration::ZERO;
                        Self::record_progress();
                    }
                    activity @ (RequestActivity::Silence { expected_duration }
                    | RequestActivity::Queued { expected_duration, .. }) => {
                        silence_time += REPORT_INTERVAL;
                        SlowStorePolicy::record_silence(silence_time);
                        Self::visit_timers(|timer| {
                            timer.check_silence(silence_time, expected_duration, &mut handle_stall)
                        });
                        if matches!(activity, RequestActivity::Silence { .. }) {
                            RequestGroup::record_silence(expected_duration, &mut handle_stall);
                        }
                    }
                }
            }
        };
        let output = tokio::select! {
            biased;
            output = request => output,
            never = report_activity => never,
        };
        Self::record_progress();
        output
    }

    fn run_work<T>(
        timeout: Duration,
        is_final: bool,
        should_stop: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, Stall>> {
        let work = Box::pin(work);
        async move {
            let ((stalls, mut receiver), started_at) = (mpsc::channel(1), Instant::now());
            let (mut timers, progress) =
                (TimerSet::get_current(), Mutex::new((started_at, Duration::ZERO)));
            timers.0.push(Arc::new(Self { timeout, is_final, progress, stalls }));
            let mut work = pin!(timers.attach(work));
            loop {
                tokio::select! {
                    biased;
                    output = &mut work => return Ok(output),
                    Some(stall) = receiver.recv() => if should_stop() {
                        return Err(stall);
                    },
                }
            }
        }
    }

    fn visit_timers(visit: impl FnMut(&Arc<Self>)) {
        CURRENT_TIMERS.try_with(|timers| timers.0.iter().for_each(visit)).ok();
    }

    fn record_progress() {
        RequestGroup::record_progress();
        Self::visit_timers(|timer| {
            let (progressed_at, progress_time) = &mut *timer.progress.lock();
            // A long wait behind stalled calls is no work, and must not lengthen this call's timeout.
            *progress_time += progressed_at.elapsed().min(timer.timeout / PROGRESS_TIME_FACTOR);
            *progressed_at = Instant::now();
        });
    }

    fn check_silence(
        &self,
        silence_time: Duration,
        expected_duration: Duration,
        handle_stall: impl FnOnce(bool) -> Option<RequestRepeat>,
    ) {
        let (progressed_at, progress_time) = *self.progress.lock();
        let earned_timeout = PROGRESS_TIME_FACTOR * progress_time;
        let mut timeout = self.timeout.max(earned_timeout.min(Self::LONG_TIMEOUT));
        if self.is_final {
            timeout = timeout.max(expected_duration);
        }
        let silence_time = silence_time.min(progressed_at.elapsed());
        if silence_time >= timeout
            && let Ok(permit) = self.stalls.try_reserve()
        {
            permit.send(Stall { silence_time, repeat: handle_stall(self.is_final) });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};
    use tokio::time::{advance, sleep};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const TIMEOUT: Duration = Deadline::CALL_TIMEOUT;
    const HOUR: Duration = Duration::from_secs(3600);

    async fn run_request(duration: Duration, expected_duration: Duration) {
        let observe_activity = || RequestActivity::Silence { expected_duration };
        InactivityTimer::monitor_request(pin!(sleep(duration)), observe_activity, |_| None).await;
    }

    /// Returns when `work` has timed out, or `None` if it has ended.
    async fn measure_timeout(work: impl Future) -> Option<Duration> {
        let started_at = Instant::now();
        let result = InactivityTimer::run_operation("the call", TIMEOUT, work.map(Ok)).await;
        result.is_err().then(|| started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_grows_with_the_duration_of_the_progress() {
        let long_timeout = InactivityTimer::LONG_TIMEOUT;
        for (request_count, expected) in [(0, TIMEOUT), (5, 10 * SECOND), (100, long_timeout)] {
            let work = async {
                for _ in 0..request_count {
                    run_request(SECOND, Duration::ZERO).await;
                }
                run_request(HOUR, Duration::ZERO).await;
            };
            assert_eq!(measure_timeout(work).await, Some(request_count * SECOND + expected));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_work_does_not_time_out() {
        let queued_requests = (1..100).map(|index| run_request(index * SECOND, Duration::ZERO));
        assert_eq!(measure_timeout(join_all(queued_requests)).await, None);
        assert_eq!(measure_timeout(run_request(9 * SECOND, 10 * SECOND)).await, None);
        assert_eq!(measure_timeout(sleep(HOUR)).await, None);
        let request = pin!(sleep(HOUR));
        let transfer =
            InactivityTimer::monitor_request(request, || RequestActivity::Progress, |_| None);
        assert_eq!(measure_timeout(transfer).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_is_no_silence() {
        let request = run_request(HOUR + 2 * SECOND, Duration::ZERO);
        assert_eq!(measure_timeout(join(request, advance(HOUR))).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn shared_request_reports_to_the_call_that_awaits_it() {
        let request = run_request(HOUR, Duration::ZERO).shared();
        for _ in 0..2 {
            assert_eq!(measure_timeout(request.clone()).await, Some(TIMEOUT));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wait_before_the_first_request_earns_no_time() {
        let work = async {
            sleep(10 * SECOND).await;
            run_request(Duration::ZERO, Duration::ZERO).await;
            run_request(HOUR, Duration::ZERO).await;
        };
        let duration = measure_timeout(work).await.unwrap();
        assert!(duration < 11 * SECOND + TIMEOUT, "{duration:?}");
    }
}
