//! The steps of a run in their order, and its results.

use std::fs;
use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::time::timeout;
use vlake_client::CalibrateResponse;
use vlake_workload::live::{History, LiveTable, WriteReport};

use super::Host;
use super::control::{HostStart, get_unix_time};
use super::ground_truth::compute_ground_truth;
use super::phases::Phase;
use super::recall::summarize_recalls;
use super::setup::LoadReport;

/// Bounds the store calls after a failure, which may be that of the store.
const END_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default, Serialize)]
struct Results {
    /// Why the run has stopped before its last step.
    error: Option<String>,
    /// Wrong answers, lost writes, low recall, or a rebuild that was not published.
    violations: Vec<String>,
    /// The Unix time at which each step began.
    steps: Vec<(String, f64)>,
    load: Option<LoadReport>,
    calibration: Option<CalibrateResponse>,
    write_check: Option<WriteReport>,
    /// Each start of a host or of its node, other than the first.
    restarts: Vec<HostStart>,
    phases: Vec<Phase>,
}

struct Coordinator<'a> {
    host: &'a Host<'a>,
    history: History,
    results: Results,
}

pub async fn coordinate_run(host: &Host<'_>, start: &HostStart) -> Result<()> {
    let mut coordinator =
        Coordinator { host, history: History::default(), results: Results::default() };
    let result = timeout(host.arguments.get_timeout(), coordinator.run_steps(start)).await;
    let result = result.context("--timeout-minutes has expired").flatten();
    coordinator.results.error = result.err().map(|error| format!("{error:#}"));
    if let Ok(Ok(mut starts)) = timeout(END_TIMEOUT, host.control.read_starts()).await {
        let mut previous_index = None;
        starts.retain(|it| previous_index.replace(it.host_index) == Some(it.host_index));
        coordinator.results.restarts = starts;
    }
    coordinator.begin_step("end")?;
    timeout(END_TIMEOUT, host.control.end_run()).await.ok();
    coordinator.print_summary();
    let Results { error, violations, .. } = &coordinator.results;
    ensure!(error.is_none() && violations.is_empty(), "the run has failed; see results.json");
    Ok(())
}

impl Coordinator<'_> {
    async fn run_steps(&mut self, start: &HostStart) -> Result<()> {
        let (host, phases) = (self.host, &self.host.arguments.phases);
        self.begin_step("start")?;
        let name = &host.arguments.name;
        ensure!(!host.control.has_ended().await, "the run {name:?} has ended: pass another --name");
        host.control.record_start(start).await;
        host.wait_for_start(start).await?;
        self.begin_step("load")?;
        let (history, report) = host.load_table().await?;
        (self.history, self.results.load) = (history, Some(report));
        host.wait_until_ready().await?;
        if host.arguments.build_only {
            return Ok(());
        }
        self.begin_step("calibrate")?;
        self.results.calibration = host.calibrate_table().await?;

        self.run_phase("cold", phases.rate, phases.seconds).await?;
        self.run_phase("steady", phases.rate, phases.seconds).await?;
        for &rate in &phases.other_rates {
            self.run_phase(&format!("rate-{rate}"), rate, phases.seconds).await?;
        }
        if phases.rebuild {
            self.run_rebuild_phases().await?;
        }
        if let Some(seconds) = phases.fault_seconds {
            self.run_phase("faults", phases.rate, seconds).await?;
        }

        self.begin_step("ground-truth")?;
        self.measure_recalls().await?;
        self.begin_step("write-check")?;
        let (table, store) = (self.open_table().await?, &host.arguments.store);
        let report = table.check_writes(store.get_row_count(), store.file_rows.get()).await?;
        self.results.violations.extend(report.violations.iter().cloned());
        self.results.write_check = Some(report);
        Ok(())
    }

    /// Writes the results so far, so that they outlive a failure of this host.
    fn begin_step(&mut self, name: &str) -> Result<()> {
        let (directory, time) = (&self.host.arguments.output_directory, get_unix_time());
        self.results.steps.push((name.to_owned(), time));
        eprintln!("== {name}, after {:.0} s", time - self.results.steps[0].1);
        fs::write(directory.join("results.json"), serde_json::to_vec(&self.results)?)?;
        Ok(fs::write(directory.join("step"), name)?)
    }

    async fn open_table(&self) -> Result<LiveTable> {
        LiveTable::open(
            self.host.find_target().await?,
            self.host.dataset.clone(),
            self.history.clone(),
        )
    }

    async fn run_phase(
        &mut self,
        name: &str,
        rate: NonZeroUsize,
        seconds: NonZeroU64,
    ) -> Result<()> {
        self.begin_step(name)?;
        let phase = self.host.run_phase(name, rate, seconds, &mut self.history).await?;
        let violations = phase.report.violations.iter();
        self.results.violations.extend(violations.map(|it| format!("phase {name}: {it}")));
        self.results.phases.push(phase);
        Ok(())
    }

    /// Only the last phase, which has the swap, keeps its recall samples.
    async fn run_rebuild_phases(&mut self) -> Result<()> {
        let (arguments, table) = (&self.host.arguments.phases, self.open_table().await?);
        let generation = table.get_status().await?.generation;
        table.request_rebuild().await?;
        for number in 1.. {
            self.run_phase(&format!("rebuild-{number}"), arguments.rate, arguments.seconds).await?;
            if table.get_status().await?.generation != generation {
                break;
            }
            let seconds = number * arguments.seconds.get();
            if seconds >= arguments.max_rebuild_seconds.get() {
                self.results.violations.push(format!("no rebuild was published in {seconds} s"));
                break;
            }
            self.results.phases.last_mut().expect("a phase was added").samples.clear();
        }
        Ok(())
    }

    async fn measure_recalls(&mut self) -> Result<()> {
        let Results { phases, violations, .. } = &mut self.results;
        let samples = Vec::from_iter(phases.iter().flat_map(|phase| &phase.samples));
        if samples.is_empty() {
            return Ok(());
        }
        let truth = compute_ground_truth(self.host, &samples, &self.history).await?;
        let recalls = samples.iter().enumerate();
        let recalls =
            recalls.map(|(index, it)| truth.compute_recall(index, it.ids.iter().copied()));
        let mut recalls = Vec::from_iter(recalls);
        for phase in phases.iter_mut().filter(|phase| !phase.samples.is_empty()) {
            let phase_recalls = Vec::from_iter(recalls.drain(..phase.samples.len()));
            phase.recalls = summarize_recalls(&phase.samples, &phase_recalls);
            [phase.report.recall, phase.report.cross_modal_recall] =
                [0, 1].map(|class| Some(phase.recalls[class].recall));
            let min_count = self.host.arguments.phases.recall_queries;
            let messages = phase.recalls.iter().filter_map(|it| it.find_violation(min_count));
            violations.extend(messages.map(|it| format!("phase {}: {it}", phase.name)));
        }
        Ok(())
    }

    fn print_summary(&self) {
        for Phase { name, report, recalls, cpu_ms_per_search, .. } in &self.results.phases {
            let searches = &report.searches;
            let recalls =
                recalls.iter().map(|it| format!("{:.3} ({:.3})", it.recall, it.distinct_recall));
            println!(
                "{name}: {:.0}/s, {}, worst 5 s {:.1} ms, {} refused, {} failed, \
                 {cpu_ms_per_search:.2} CPU ms a search, recall (of distinct queries) [{}]",
                report.qps,
                searches.latency,
                report.worst_window_p99_ms,
                searches.refused_count,
                searches.failed_count,
                Vec::from_iter(recalls).join(", "),
            );
        }
        self.results.write_check.iter().for_each(|report| println!("write check: {report:?}"));
        self.results.violations.iter().for_each(|violation| println!("VIOLATION: {violation}"));
        self.results.error.iter().for_each(|error| println!("ERROR: {error}"));
    }
}
