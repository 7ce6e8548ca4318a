//! The phases of open-loop searches beside writes.

use std::collections::BTreeMap;
use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use vlake_workload::live::{History, LiveTable, LoadOptions, RecallSample, Report};

use super::Host;
use super::control::get_unix_time;
use super::counters::{Counters, Counts};
use super::recall::{ClassRecall, select_samples};

/// Under Zipf's law, about half of the first samples of a class repeat an earlier one.
const SAMPLES_PER_DISTINCT_QUERY: usize = 5;

#[derive(clap::Args)]
#[command(next_help_heading = "Phases")]
pub struct PhaseArguments {
    /// Searches a second.
    #[arg(long)]
    pub rate: NonZeroUsize,
    /// The length of the cold phase, of the steady one, and of each of --other-rates and of --rebuild.
    #[arg(long, default_value = "60")]
    pub seconds: NonZeroU64,
    /// Each gets a phase after the steady one.
    #[arg(long, value_delimiter = ',')]
    pub other_rates: Vec<NonZeroUsize>,
    /// Then requests a rebuild, and adds phases until it is published.
    #[arg(long)]
    pub rebuild: bool,
    /// If the rebuild takes longer, that is a violation, and the run goes on beside it.
    #[arg(long, default_value = "1200")]
    pub max_rebuild_seconds: NonZeroU64,
    /// The length of the last phase, in which hosts may be stopped from outside. Host 0 must not be.
    #[arg(long)]
    pub fault_seconds: Option<NonZeroU64>,
    /// Rows in the append of each second, which a delete of 10 rows follows.
    #[arg(long, default_value = "1000")]
    commit_rows: NonZeroUsize,
    /// The distinct queries of each class and phase that are compared with brute force.
    #[arg(long, default_value_t = 300)]
    pub recall_queries: usize,
    #[arg(long, default_value = "4")]
    client_threads: NonZeroUsize,
    /// The most searches in flight. Further ones wait, and the wait counts as latency.
    #[arg(long, default_value = "8000")]
    pub connections: NonZeroUsize,
}

#[derive(Serialize)]
pub struct Phase {
    pub name: String,
    unix_time: f64,
    /// The sum over the query nodes that answered at both ends of the phase.
    pub cpu_ms_per_search: f64,
    /// For the stored-like and the cross-modal queries.
    pub recalls: Vec<ClassRecall>,
    #[serde(flatten)]
    pub report: Report,
    node_cpu_seconds: BTreeMap<String, f64>,
    counters: Counts,
    #[serde(skip)]
    pub samples: Vec<RecallSample>,
}

impl Host<'_> {
    /// Adds the phase's writes to `history`.
    pub(super) async fn run_phase(
        &self,
        name: &str,
        rate: NonZeroUsize,
        seconds: NonZeroU64,
        history: &mut History,
    ) -> Result<Phase> {
        let (arguments, target) = (&self.arguments.phases, self.find_target().await?);
        let options = LoadOptions {
            // No two phases on one table have the same traffic.
            seed: self.arguments.seed.wrapping_add(history.get_last_snapshot()),
            queries_per_second: rate.get() as f64,
            duration: Duration::from_secs(seconds.get()),
            commit_row_count: arguments.commit_rows.get(),
            rebuilds_continuously: false,
            recall_sample_count: SAMPLES_PER_DISTINCT_QUERY * arguments.recall_queries,
            thread_count: arguments.client_threads.get(),
            max_connection_count: arguments.connections.get(),
            ..LoadOptions::default()
        };
        let addresses = target.addresses.clone();
        let mut table = LiveTable::open(target, self.dataset.clone(), history.clone())?;
        let (initial_counters, unix_time) =
            (Counters::read(self, &addresses).await, get_unix_time());
        let mut recording = table.run_load(&options).await?;
        let counters = Counters::read(self, &addresses).await;
        history.clone_from(table.get_history());
        self.save_history(history).await?;

        let samples =
            select_samples(recording.take_samples(), arguments.recall_queries, options.seed);
        let report = table.check_recording(recording);
        eprint!("{report}");
        let node_cpu_seconds = counters.compute_cpu_seconds(&initial_counters);
        let cpu_ms = 1000.0 * node_cpu_seconds.values().sum::<f64>();
        Ok(Phase {
            name: name.to_owned(),
            unix_time,
            cpu_ms_per_search: cpu_ms / report.searches.answered_count.max(1) as f64,
            recalls: Vec::new(),
            report,
            node_cpu_seconds,
            counters: counters.sum_increases(&initial_counters),
            samples,
        })
    }
}
