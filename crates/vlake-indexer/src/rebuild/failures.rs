//! Tells a rebuild that keeps failing from one that only meets transient errors, and reports the former.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_catalog::Operation;
use vlake_core::{Error, SnapshotId};

use crate::context::Context;
use crate::maintenance::Work;

pub(super) const WORK: &str = Work::Rebuild.get_name();
/// Log entries are never deleted.
const MAX_MESSAGE_LENGTH: usize = 1000;

/// Outlives the builds that fail, so that repeating their first steps does not count as progress.
pub(super) struct FailureTracker {
    context: Arc<Context>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    max_fraction: f64,
    /// The first failure since the last progress or report.
    failed_at: Option<Instant>,
}

impl FailureTracker {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, state: Mutex::default() }
    }

    /// `fraction` is the completed share of the build.
    pub fn record_progress(&self, fraction: f64) {
        let mut state = self.state.lock();
        if fraction > state.max_fraction {
            *state = State { max_fraction: fraction, failed_at: None };
            self.context.record_success(WORK);
        }
    }

    /// Reports `error`, after which the build goes on, if failures have lasted `failure_report_delay`.
    pub async fn report_if_lasting(&self, build_id: SnapshotId, error: &Error) {
        let delay = self.context.node.options.failure_report_delay;
        let is_lasting = {
            let failed_at = &mut self.state.lock().failed_at;
            failed_at.get_or_insert_with(Instant::now);
            failed_at.take_if(|failed_at| failed_at.elapsed() >= delay).is_some()
        };
        if is_lasting {
            self.report_failure(build_id, error).await;
        }
    }

    /// Records `error` in the catalog, for the table's status.
    pub async fn report_failure(&self, build_id: SnapshotId, error: &Error) {
        let message: String = error.to_string().chars().take(MAX_MESSAGE_LENGTH).collect();
        let operation = Operation::RecordBuildFailure { build_id, message: message.into() };
        if let Err(error) = self.context.commit(operation).await {
            tracing::debug!(%error, "cannot record the failure of a rebuild");
        }
    }
}
