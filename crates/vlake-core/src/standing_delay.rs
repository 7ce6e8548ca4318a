//! Tells a standing queue from a burst, as CoDel does (Nichols and Jacobson, "Controlling Queue
//! Delay").

use std::time::Duration;

use tokio::time::Instant;

/// A queue is overloaded once its delay has stayed above `target` for a whole `interval`. It then
/// sheds everything that is later than `target`, until nothing has been late for an `interval`.
/// A burst or a stall that drains within the `interval` sheds nothing.
///
/// The owner keeps the detector under the lock of its queue.
#[derive(Clone, Debug)]
pub struct StandingDelay {
    target: Duration,
    interval: Duration,
    /// The first and the last of the current series of delays above `target`.
    late_period: Option<(Instant, Instant)>,
}

impl StandingDelay {
    pub fn new(target: Duration, interval: Duration) -> Self {
        Self { target, interval, late_period: None }
    }

    /// Records how long a request has waited, and returns whether to shed. Call it for each request
    /// that leaves the queue or passes it without a wait. To refuse at arrival instead, pass the
    /// age of the oldest waiter.
    pub fn record_delay(&mut self, delay: Duration) -> bool {
        if delay <= self.target {
            if self.late_period.is_some() && !self.is_overloaded() {
                self.late_period = None;
            }
            return false;
        }
        let now = Instant::now();
        let start = match self.late_period {
            // The series continues unless the queue was idle before this request arrived.
            Some((start, end)) if now - end < delay + self.interval => start,
            _ => now,
        };
        self.late_period = Some((start, now));
        now - start >= self.interval
    }

    /// Whether [`Self::record_delay`] has returned true within the last `interval`.
    pub fn is_overloaded(&self) -> bool {
        self.late_period.is_some_and(|(start, end)| {
            end - start >= self.interval && end.elapsed() < self.interval
        })
    }

    /// The length of the last series of delays above the target.
    pub fn get_late_duration(&self) -> Duration {
        self.late_period.map_or(Duration::ZERO, |(start, end)| end - start)
    }

    pub fn get_target(&self) -> Duration {
        self.target
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const TARGET: Duration = Duration::from_millis(10);
    const INTERVAL: Duration = Duration::from_millis(100);

    /// Records one delay each millisecond, and returns how many are shed.
    async fn count_shed(detector: &mut StandingDelay, delay: Duration, count: usize) -> usize {
        let mut shed_count = 0;
        for _ in 0..count {
            shed_count += usize::from(detector.record_delay(delay));
            advance(Duration::from_millis(1)).await;
        }
        shed_count
    }

    #[tokio::test(start_paused = true)]
    async fn bursts_shorter_than_the_interval_are_not_shed() {
        let mut detector = StandingDelay::new(TARGET, INTERVAL);
        for _ in 0..3 {
            assert_eq!(count_shed(&mut detector, 50 * TARGET, 99).await, 0);
            assert_eq!(count_shed(&mut detector, TARGET, 1).await, 0);
        }
        for _ in 0..3 {
            assert_eq!(count_shed(&mut detector, 2 * TARGET, 99).await, 0);
            advance(2 * INTERVAL).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn standing_delay_is_shed_until_an_interval_has_passed_without_it() {
        let mut detector = StandingDelay::new(TARGET, INTERVAL);
        assert_eq!(count_shed(&mut detector, 2 * TARGET, 150).await, 50);
        assert_eq!(count_shed(&mut detector, TARGET, 90).await, 0);
        assert_eq!(count_shed(&mut detector, 2 * TARGET, 1).await, 1);
        assert!(detector.is_overloaded());
        count_shed(&mut detector, TARGET, 101).await;
        assert!(!detector.is_overloaded() && !detector.record_delay(2 * TARGET));
    }

    #[tokio::test(start_paused = true)]
    async fn queue_whose_requests_take_longer_than_the_interval_sheds() {
        let mut detector = StandingDelay::new(TARGET, INTERVAL);
        assert!(!detector.record_delay(5 * INTERVAL));
        advance(5 * INTERVAL).await;
        assert!(detector.record_delay(10 * INTERVAL));
    }
}
