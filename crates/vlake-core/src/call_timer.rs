//! Enforces the deadline of one call.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use crate::slow_store::wait_for_timeout;
use crate::{Deadline, Result};

/// The timer wakes this often to detect a pause of the process.
const TICK_INTERVAL: Duration = Duration::from_millis(400);
/// A tick that is later than this shows a pause.
const MIN_PAUSE_TIME: Duration = Duration::from_millis(200);

/// A call ends at its deadline, with two exceptions. A call whose own work takes longer than
/// [`Deadline::CALL_TIMEOUT`] gets the time for that work. And the time during which the process
/// was paused does not count, because the call can then still be answered.
#[derive(Debug)]
pub struct CallTimer {
    deadline: Deadline,
    work_micros: AtomicU64,
    pause_micros: AtomicU64,
}

impl CallTimer {
    pub fn new(deadline: Deadline) -> Self {
        Self { deadline, work_micros: AtomicU64::new(0), pause_micros: AtomicU64::new(0) }
    }

    /// `work_time` is a pessimistic estimate of a part of the call's work, without any queueing.
    pub fn add_work(&self, work_time: Duration) {
        self.work_micros.fetch_add(work_time.as_micros() as u64, Ordering::Relaxed);
    }

    /// Runs a step whose cost is not known in advance, and counts twice its duration as work. That
    /// leaves the other steps at least as much time.
    pub async fn run_as_work<T>(&self, step: impl Future<Output = T>) -> T {
        let count_time = async {
            loop {
                sleep(TICK_INTERVAL).await;
                self.add_work(2 * TICK_INTERVAL);
            }
        };
        tokio::select! {
            biased;
            output = step => output,
            never = count_time => never,
        }
    }

    /// The deadline with its extensions so far.
    pub fn get_deadline(&self) -> Deadline {
        let [work_time, pause_time] = [&self.work_micros, &self.pause_micros]
            .map(|micros| Duration::from_micros(micros.load(Ordering::Relaxed)));
        self.deadline.extend_by(work_time.saturating_sub(Deadline::CALL_TIMEOUT) + pause_time)
    }

    /// Returns the output of `future`, or drops it at the deadline. A future that is ready at its
    /// first poll costs no timer.
    pub async fn wait_for<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.wait_until_expired() => None,
        }
    }

    /// Runs `future`, and fails with `Unavailable` at the deadline, because the outcome of
    /// `operation` is then unknown. A [`crate::SlowStorePolicy`] can change that.
    pub async fn run_operation<T>(
        &self,
        operation: &str,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            result = future => result,
            error = wait_for_timeout(operation, self.wait_until_expired()) => Err(error),
        }
    }

    async fn wait_until_expired(&self) {
        while let remaining_time = self.get_deadline().get_remaining_time()
            && !remaining_time.is_zero()
        {
            let due_at = Instant::now() + remaining_time.min(TICK_INTERVAL);
            sleep_until(due_at).await;
            let pause_time = due_at.elapsed();
            if pause_time > MIN_PAUSE_TIME {
                // The pause may have begun at any time since the previous tick.
                let pause_micros = (pause_time + TICK_INTERVAL).as_micros() as u64;
                self.pause_micros.fetch_add(pause_micros, Ordering::Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns when a call expires that runs `work` and then waits forever.
    async fn measure_timeout(work: impl AsyncFnOnce(&CallTimer)) -> Duration {
        let (started_at, timer) = (Instant::now(), CallTimer::new(Deadline::start_call()));
        let call = async {
            work(&timer).await;
            pending::<()>().await;
        };
        assert_eq!(timer.wait_for(call).await, None);
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_work_that_exceeds_the_timeout_extends_it() {
        for (step_count, expected) in [(2, Deadline::CALL_TIMEOUT), (10, 10 * SECOND)] {
            let run_steps = async |timer: &CallTimer| {
                for _ in 0..step_count {
                    timer.add_work(SECOND);
                    sleep(SECOND / 2).await;
                }
            };
            assert_eq!(measure_timeout(run_steps).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn step_that_runs_as_work_does_not_expire() {
        for (step_time, expected) in [(SECOND, Deadline::CALL_TIMEOUT), (9 * SECOND, 17 * SECOND)] {
            let run_step = async |timer: &CallTimer| timer.run_as_work(sleep(step_time)).await;
            assert!((expected..expected + SECOND).contains(&measure_timeout(run_step).await));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_does_not_count() {
        let pause = async |_: &CallTimer| {
            sleep(SECOND).await;
            advance(10 * SECOND).await;
        };
        let running_time = measure_timeout(pause).await - 10 * SECOND;
        let expected = Deadline::CALL_TIMEOUT..=Deadline::CALL_TIMEOUT + TICK_INTERVAL;
        assert!(expected.contains(&running_time), "{running_time:?}");
    }
}
