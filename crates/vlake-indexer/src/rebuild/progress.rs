//! The progress of a rebuild, which the leader writes to the store for every node to read.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::RemoteHandle;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vlake_catalog::Snapshot;
use vlake_core::Result;
use vlake_core::envelope::Format;
use vlake_storage::Store;

use crate::context::Context;

pub(super) const PROGRESS_FORMAT: Format =
    Format { name: "rebuild progress", magic: *b"VLPG", version: 1 };
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Sample,
    Train,
    Assign,
    Finish,
    /// Catches up with new files, and waits for the query nodes to warm and calibrate.
    Publish,
}

impl Phase {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Sample => "sample",
            Self::Train => "train",
            Self::Assign => "assign",
            Self::Finish => "finish",
            Self::Publish => "publish",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub phase: Phase,
    /// The completed share of the whole rebuild, from 0 to 1.
    pub fraction: f64,
    /// Extrapolated from the rate so far. `None` until there is a rate.
    pub remaining_time: Option<Duration>,
}

/// Returns the progress of the build that is registered in `snapshot`, in one read. Progress is
/// advisory, so a report that is missing or unreadable counts as the start.
pub async fn read_progress(store: &dyn Store, snapshot: &Snapshot) -> Option<Progress> {
    let path = get_progress_path(&snapshot.get_scratch_directory(snapshot.get_build()?.id));
    let report: Result<Progress> = async { PROGRESS_FORMAT.decode(&store.get(&path).await?) }.await;
    Some(report.unwrap_or_default())
}

fn get_progress_path(scratch_directory: &str) -> String {
    format!("{scratch_directory}/progress")
}

pub(super) struct ProgressReporter {
    position: watch::Sender<(Phase, f64)>,
    _task: RemoteHandle<()>,
}

impl ProgressReporter {
    pub fn start(context: Arc<Context>, scratch_directory: String) -> Self {
        let (position, receiver) = watch::channel((Phase::Sample, 0.0));
        let environment = context.node.environment.clone();
        let reports = write_reports(context, get_progress_path(&scratch_directory), receiver);
        Self { position, _task: environment.spawn_scoped(reports) }
    }

    /// Records that `completed_share` of a step is done, which spans `fractions` of the rebuild.
    /// Returns the completed share of the rebuild.
    pub fn record(&self, phase: Phase, fractions: &Range<f64>, completed_share: f64) -> f64 {
        let fraction = fractions.start + (fractions.end - fractions.start) * completed_share;
        self.position.send_modify(|position| *position = (phase, fraction.max(position.1)));
        fraction
    }
}

async fn write_reports(
    context: Arc<Context>,
    path: String,
    position: watch::Receiver<(Phase, f64)>,
) {
    // The rate counts from the first report, because a node that joins late skips ahead before it.
    let mut first_report = None;
    loop {
        sleep(REPORT_INTERVAL).await;
        let (phase, fraction) = *position.borrow();
        let (started_at, start_fraction) = *first_report.get_or_insert((Instant::now(), fraction));
        let remaining_time = (fraction > start_fraction)
            .then(|| started_at.elapsed().mul_f64((1.0 - fraction) / (fraction - start_fraction)));
        let report = PROGRESS_FORMAT.encode(&Progress { phase, fraction, remaining_time });
        if context.is_leader()
            && let Err(error) = context.node.store.put(&path, report).await
        {
            tracing::debug!(%error, "cannot write the rebuild progress");
        }
    }
}
