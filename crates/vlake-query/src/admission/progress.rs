//! Tells a costly call that waits in a busy node's queues from one that hangs.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A call that advances takes a turn, or starts a read, at least this often.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(250);

/// Of one call on this node.
#[derive(Clone, Default)]
pub(crate) struct CallProgress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The call's waits in a queue that are in progress.
    wait_count: usize,
    stepped_at: Option<Instant>,
}

/// A wait in a queue. Its end is a step of the call.
pub(super) struct QueueWait<'a>(&'a CallProgress);

impl CallProgress {
    pub(super) fn start_wait(&self) -> QueueWait<'_> {
        self.0.lock().wait_count += 1;
        QueueWait(self)
    }

    /// Whether the call has just taken a step, or waits in a queue that advances.
    pub fn is_advancing(&self, has_running_slices: bool) -> bool {
        let state = self.0.lock();
        state.wait_count > 0 && has_running_slices
            || state.stepped_at.is_some_and(|time| time.elapsed() < MAX_STEP_INTERVAL)
    }
}

impl Drop for QueueWait<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        (state.wait_count, state.stepped_at) = (state.wait_count - 1, Some(Instant::now()));
    }
}
