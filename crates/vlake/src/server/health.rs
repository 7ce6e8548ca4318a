//! Finds out whether this machine is slow, so that load balancers and peers can avoid the node.
//!
//! Both signals are independent of the load, so an overloaded cluster degrades no node. A thread that
//! only sleeps gets a core promptly however busy the node is, unless the process is stopped, throttled
//! or swapped out. And a healthy disk has no slow reads, and accepts writes.

use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::Instant;
use vlake_cluster::Cluster;
use vlake_storage::DiskCache;

const SLEEP_TIME: Duration = Duration::from_millis(10);
/// On a busy core, a thread that wakes may wait for a few time slices. Only a longer delay counts.
const MIN_STALL_TIME: Duration = Duration::from_millis(25);
/// The least length of a window. A long pause is a single one.
const WINDOW_DURATION: Duration = Duration::from_millis(50);
/// A node is degraded when it has lost more than half of each of this many successive windows.
const MIN_SLOW_WINDOW_COUNT: usize = 3;
/// A node without traffic does not read its disk, so it gets traffic again after this time.
const RECOVERY_DELAY: Duration = Duration::from_secs(5);

pub fn start_health_monitor(cluster: Cluster, disk_cache: Option<DiskCache>, thread_count: usize) {
    let runtime = Handle::current();
    let monitored_cache = disk_cache.clone();
    let get_disk_time = move || {
        monitored_cache.as_ref().map_or(Duration::ZERO, DiskCache::get_slow_read_time)
            / thread_count as u32
    };
    let run_monitor = move || {
        let (mut detector, mut was_degraded) = (Detector::default(), false);
        loop {
            let (started_at, initial_disk_time) = (Instant::now(), get_disk_time());
            let mut stall_time = Duration::ZERO;
            while started_at.elapsed() < WINDOW_DURATION {
                let due_at = Instant::now() + SLEEP_TIME;
                std::thread::sleep(SLEEP_TIME);
                if due_at.elapsed() >= MIN_STALL_TIME {
                    stall_time += due_at.elapsed();
                }
            }
            let (duration, disk_time) = (started_at.elapsed(), get_disk_time() - initial_disk_time);
            let is_disk_failing = disk_cache.as_ref().is_some_and(DiskCache::is_failing);
            let is_degraded =
                detector.record_window(duration, stall_time.max(disk_time)) || is_disk_failing;
            if is_degraded != std::mem::replace(&mut was_degraded, is_degraded) {
                tracing::warn!(
                    is_degraded,
                    ?duration,
                    ?stall_time,
                    ?disk_time,
                    is_disk_failing,
                    "health changed"
                );
                metrics::gauge!("vlake_node_degraded").set(u8::from(is_degraded));
                runtime.block_on(cluster.set_degraded(is_degraded));
            }
        }
    };
    std::thread::Builder::new().name("health".to_owned()).spawn(run_monitor).ok();
}

#[derive(Default)]
struct Detector {
    slow_window_count: usize,
    time_until_recovery: Duration,
}

impl Detector {
    /// Returns whether the node is degraded.
    fn record_window(&mut self, duration: Duration, lost_time: Duration) -> bool {
        self.slow_window_count =
            if 2 * lost_time > duration { self.slow_window_count + 1 } else { 0 };
        self.time_until_recovery = match self.slow_window_count {
            MIN_SLOW_WINDOW_COUNT.. => RECOVERY_DELAY,
            _ => self.time_until_recovery.saturating_sub(duration),
        };
        !self.time_until_recovery.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_stalls_degrade_a_node() {
        let mut detector = Detector::default();
        assert!(!detector.record_window(RECOVERY_DELAY, RECOVERY_DELAY));
        assert!(!detector.record_window(WINDOW_DURATION, WINDOW_DURATION / 3));
        let verdicts = [(); 3].map(|()| detector.record_window(WINDOW_DURATION, WINDOW_DURATION));
        assert_eq!(verdicts, [false, false, true]);
        let verdicts = [(); 2].map(|()| detector.record_window(RECOVERY_DELAY / 2, Duration::ZERO));
        assert_eq!(verdicts, [true, false]);
    }
}
