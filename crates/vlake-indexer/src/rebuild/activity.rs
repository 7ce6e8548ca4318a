//! Tells a slow build from a stalled one.
//!
//! A task's marker shows progress only when the task ends, and a build that is not shared writes none.
//! So each node also writes a marker at intervals while its work on the build advances.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use vlake_core::Error;

use super::claims::{MARKER_EXTENSION, count_markers};
use crate::context::NodeContext;

/// This node's work on one build. Cheap to clone.
#[derive(Clone, Default)]
pub struct Activity {
    state: Arc<Mutex<State>>,
    /// Each wait holds a receiver.
    waits: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    max_fraction: f64,
    /// Whether an attempt has failed since `max_fraction` rose. Repeated work is no progress.
    is_failing: bool,
    /// Since the last marker.
    has_advanced: bool,
}

impl Activity {
    pub fn record_job(&self) {
        self.state.lock().has_advanced = true;
    }

    /// `fraction` is the completed share of the build.
    pub(super) fn record_progress(&self, fraction: f64) {
        let mut state = self.state.lock();
        if fraction > state.max_fraction {
            *state = State { max_fraction: fraction, is_failing: false, has_advanced: true };
        }
    }

    pub(super) fn record_failure(&self) {
        self.state.lock().is_failing = true;
    }

    /// Runs `wait`, which a new build would not shorten, and which therefore counts as progress.
    pub(super) async fn run_wait<T>(&self, wait: impl Future<Output = T>) -> T {
        let _guard = self.waits.subscribe();
        wait.await
    }

    /// Returns when no node has written a marker for `stall_timeout`. It compares the store's markers,
    /// so a node that was itself paused or cut off does not mistake that for a stall.
    pub(super) async fn wait_for_stall(&self, node: &NodeContext, directory: &str) -> Error {
        let stall_timeout = node.options.stall_timeout;
        let compare_markers = async {
            let mut previous_count = None;
            loop {
                sleep(stall_timeout).await;
                let count = count_markers(&*node.store, directory).await.ok();
                if count.is_some() && count == previous_count {
                    return Error::unavailable(format!("no progress in {stall_timeout:?}"));
                }
                previous_count = count;
            }
        };
        tokio::select! {
            biased;
            never = self.write_markers(node, directory) => match never {},
            error = compare_markers => error,
        }
    }

    async fn write_markers(&self, node: &NodeContext, directory: &str) -> Infallible {
        loop {
            sleep(node.options.stall_timeout / 3).await;
            let is_active = {
                let mut state = self.state.lock();
                let is_waiting = self.waits.receiver_count() > 0;
                (std::mem::take(&mut state.has_advanced) || is_waiting) && !state.is_failing
            };
            if is_active {
                let id = node.environment.generate_id();
                let path = format!("{directory}/tasks/progress/{id:032x}.{MARKER_EXTENSION}");
                // The next marker can still be in time.
                node.store.put(&path, Bytes::new()).await.ok();
            }
        }
    }
}
