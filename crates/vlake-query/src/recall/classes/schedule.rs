//! Decides when a measurement of all classes is overdue.
//!
//! It runs on background threads while it keeps its schedule. Only as many samples as it has fallen behind run in slices,
//! which take a quarter of a saturated node. See journal/main-job.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The first sample is due after the first duration, and the others at equal intervals within the second.
const INITIAL_DELAY: Duration = Duration::from_secs(20);
const SAMPLES_DURATION: Duration = Duration::from_secs(40);

pub(super) struct Schedule(Mutex<State>);

struct State {
    due_at: Instant,
    sample_interval: Duration,
}

impl Schedule {
    pub fn start() -> Self {
        let due_at = Instant::now() + INITIAL_DELAY;
        Self(Mutex::new(State { due_at, sample_interval: Duration::ZERO }))
    }

    /// Samples extend the schedule only after this call.
    pub fn set_sample_count(&self, sample_count: usize) {
        self.0.lock().sample_interval = SAMPLES_DURATION / sample_count.max(1) as u32;
    }

    pub fn record_sample(&self) {
        let state = &mut *self.0.lock();
        state.due_at += state.sample_interval;
    }

    pub fn is_overdue(&self) -> bool {
        self.0.lock().due_at <= Instant::now()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Returns the seconds and the overdue ones of 1,000 samples, of which each other takes `background_millis`.
    async fn measure_samples(background_millis: u64) -> (u64, usize) {
        let (schedule, started_at, mut overdue_count) = (Schedule::start(), Instant::now(), 0);
        schedule.set_sample_count(1000);
        for _ in 0..1000 {
            let is_overdue = schedule.is_overdue();
            overdue_count += usize::from(is_overdue);
            sleep(Duration::from_millis(if is_overdue { 0 } else { background_millis })).await;
            schedule.record_sample();
        }
        (started_at.elapsed().as_secs(), overdue_count)
    }

    #[tokio::test(start_paused = true)]
    async fn only_samples_behind_the_schedule_are_overdue() {
        assert_eq!(measure_samples(50).await, (50, 0));
        assert_eq!(measure_samples(100).await, (60, 400));
    }
}
