//! Shares the silence of the store among calls that share a queue and read the same objects.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{InactivityTimer, REPORT_INTERVAL, RequestRepeat};

/// After a longer time without a report, the group had no pending request, or the process was paused.
const MAX_REPORT_GAP: Duration = REPORT_INTERVAL.saturating_mul(5);

tokio::task_local! {
    static CURRENT_GROUP: RequestGroup;
}

/// Requests whose silence adds up until one of them progresses. So each call in a queue behind stalled ones times
/// out after its own timeout, and not after the sum of those before it. Cheap to clone.
#[derive(Clone, Default)]
pub struct RequestGroup(Arc<Mutex<Option<Silence>>>);

#[derive(Clone, Copy)]
struct Silence {
    started_at: Instant,
    reported_at: Instant,
    /// The longest of all requests since `started_at`.
    expected_duration: Duration,
}

impl Silence {
    fn is_current(&self) -> bool {
        self.reported_at.elapsed() <= MAX_REPORT_GAP
    }

    fn check_timers(self, mut handle_stall: impl FnMut(bool) -> Option<RequestRepeat>) {
        let silence_time = self.reported_at - self.started_at;
        InactivityTimer::visit_timers(|timer| {
            timer.check_silence(silence_time, self.expected_duration, &mut handle_stall)
        });
    }
}

impl RequestGroup {
    /// Adds the requests of `work` to the group.
    pub fn attach<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT_GROUP.scope(self.clone(), work)
    }

    /// Reports the group's silence to the timers of the calling task until `wait` ends.
    pub async fn monitor_wait<T>(&self, wait: impl Future<Output = T>) -> T {
        let report_silence = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                self.report_silence();
            }
        };
        tokio::select! {
            biased;
            output = wait => output,
            never = report_silence => never,
        }
    }

    /// Returns false if the group is not silent.
    fn report_silence(&self) -> bool {
        let silence = self.0.lock().filter(Silence::is_current);
        silence.map(|it| it.check_timers(|_| None)).is_some()
    }

    /// As [`Self::report_silence`], for the group of the calling task, if any.
    pub(super) fn report_current_silence() -> bool {
        CURRENT_GROUP.try_with(Self::report_silence).unwrap_or(false)
    }

    pub(super) fn record_progress() {
        CURRENT_GROUP.try_with(|group| *group.0.lock() = None).ok();
    }

    pub(super) fn record_silence(
        expected_duration: Duration,
        handle_stall: impl FnMut(bool) -> Option<RequestRepeat>,
    ) {
        let extend_silence = |group: &Self| {
            let (mut silence, now) = (group.0.lock(), Instant::now());
            let earlier = silence.filter(Silence::is_current);
            *silence.insert(Silence {
                started_at: earlier.map_or(now, |it| it.started_at),
                reported_at: now,
                expected_duration: earlier
                    .map_or(expected_duration, |it| it.expected_duration.max(expected_duration)),
            })
        };
        if let Ok(silence) = CURRENT_GROUP.try_with(extend_silence) {
            silence.check_timers(handle_stall);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::join_all;
    use tokio::sync::Semaphore;

    use super::*;
    use crate::RequestActivity;

    /// The calls take turns, and each holds its turn for `cpu_time` and one request.
    async fn count_timeouts(cpu_time: Duration, latency: Duration, expected: Duration) -> usize {
        let (group, turns) = (RequestGroup::default(), Semaphore::new(1));
        let call = async || {
            let _turn = group.monitor_wait(turns.acquire()).await;
            sleep(cpu_time).await;
            let observe_activity = || RequestActivity::Silence { expected_duration: expected };
            let request = pin!(sleep(latency));
            group
                .attach(InactivityTimer::monitor_request(request, observe_activity, |_| None))
                .await;
            Ok(())
        };
        let results =
            join_all((0..10).map(|_| InactivityTimer::run_call("the call", call()))).await;
        results.iter().filter(|result| result.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_queue_behind_stalled_requests_times_out() {
        let [zero, short, long] = [0, 2, 10].map(Duration::from_secs);
        assert_eq!(count_timeouts(zero, short, zero).await, 0);
        assert_eq!(count_timeouts(long, short, zero).await, 0);
        assert_eq!(count_timeouts(zero, long, 2 * long).await, 0);
        let started_at = Instant::now();
        assert_eq!(count_timeouts(zero, long, zero).await, 10);
        assert!(started_at.elapsed() < 2 * short, "{:?}", started_at.elapsed());
    }
}
