//! The result of a run.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;
use vlake_core::Metric;

use super::sender::Sample;
use super::{K, LiveTable, Recording};
use crate::{GroundTruth, QueryClass, Vectors};

const MIN_RECALL: f64 = 0.95;
/// The length of the sliding window whose worst p99 is reported.
const WINDOW_SECONDS: usize = 5;

/// A histogram of durations in microseconds, accurate to 1%.
#[derive(Clone)]
pub struct Latencies(Histogram<u32>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are supported"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    pub fn summarize(&self) -> LatencySummary {
        let get_quantile_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(get_quantile_ms);
        LatencySummary { p50_ms, p99_ms, max_ms }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LatencySummary {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, max_ms } = self;
        write!(formatter, "p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms")
    }
}

/// The searches that were scheduled in one interval.
#[derive(Clone, Default)]
pub struct Window {
    /// Of answered and failed searches. A refusal is fast, and would lower the percentiles.
    latencies: Latencies,
    refused_count: u64,
    failed_count: u64,
}

impl Window {
    pub fn record_answer(&mut self, latency: Duration) {
        self.latencies.record(latency);
    }

    pub fn record_refusal(&mut self) {
        self.refused_count += 1;
    }

    pub fn record_failure(&mut self, latency: Duration) {
        self.latencies.record(latency);
        self.failed_count += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.latencies.0 += &other.latencies.0;
        self.refused_count += other.refused_count;
        self.failed_count += other.failed_count;
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct SearchSummary {
    pub answered_count: u64,
    /// HTTP status 429.
    pub refused_count: u64,
    /// Any other error, or a timeout.
    pub failed_count: u64,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

pub fn summarize_windows(windows: &[Window]) -> SearchSummary {
    let mut sum = Window::default();
    windows.iter().for_each(|window| sum.merge(window));
    SearchSummary {
        answered_count: sum.latencies.0.len() - sum.failed_count,
        refused_count: sum.refused_count,
        failed_count: sum.failed_count,
        latency: sum.latencies.summarize(),
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub address: String,
    pub request_count: u64,
    /// Includes the requests that another node then answered.
    pub error_count: u64,
    pub first_error: Option<String>,
}

impl NodeReport {
    pub(super) fn new(address: &str) -> Self {
        Self { address: address.to_owned(), request_count: 0, error_count: 0, first_error: None }
    }

    pub(super) fn record_error(&mut self, message: String) {
        self.error_count += 1;
        self.first_error.get_or_insert(message);
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.error_count += other.error_count;
        self.first_error = self.first_error.take().or(other.first_error);
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Rows at the end of the run, deleted rows included.
    pub row_count: usize,
    pub offered_qps: f64,
    /// Answered searches a second.
    pub qps: f64,
    pub searches: SearchSummary,
    pub worst_window_p99_ms: f64,
    /// Recall@10 of the sampled in-distribution searches; `None` if there were none.
    pub recall: Option<f64>,
    pub cross_modal_recall: Option<f64>,
    pub mean_probed_cluster_count: f64,
    pub mean_scanned_row_count: f64,
    pub mean_uncovered_file_count: f64,
    pub mean_storage_read_count: f64,
    /// The share of answers that waited for a store read.
    pub cold_answer_fraction: f64,
    /// The share of answers that took the calibrated path.
    pub calibrated_answer_fraction: f64,
    /// The share of the offered searches, including the unanswered ones, that got such an answer.
    pub calibrated_offered_fraction: f64,
    pub append_latency: LatencySummary,
    pub delete_latency: LatencySummary,
    /// From the response to an append until the index covers it, polled every 100 ms.
    pub index_lag: LatencySummary,
    /// When each new generation was first seen, in seconds from the start.
    pub publication_times: Vec<f64>,
    /// Wrong answers, missing rows and recall below 0.95. Empty if every promise held.
    pub violations: Vec<String>,
    pub nodes: Vec<NodeReport>,
    /// One summary for each second of the schedule.
    pub timeline: Vec<SearchSummary>,
}

impl LiveTable {
    /// Scans all rows on all cores if `recording` has recall samples.
    pub fn check_recording(&self, recording: Recording) -> Report {
        let Recording { options, searches, writes } = recording;
        let mut violations = searches.checker.finish(&self.history);
        violations.merge(writes.violations);
        let recalls = self.measure_recalls(&searches.samples);
        for recall in recalls.into_iter().flatten().filter(|&recall| recall < MIN_RECALL) {
            violations.record("low recall", format!("{recall:.4} is below {MIN_RECALL}"));
        }
        let summary = summarize_windows(&searches.windows);
        let windows = searches.windows.windows(WINDOW_SECONDS.clamp(1, searches.windows.len()));
        let window_p99s = windows.map(|windows| summarize_windows(windows).latency.p99_ms);
        let compute_mean = |sum: u64| sum as f64 / summary.answered_count.max(1) as f64;
        let offered_count = summary.answered_count + summary.refused_count + summary.failed_count;
        Report {
            row_count: self.history.get_row_count(),
            offered_qps: options.queries_per_second,
            qps: summary.answered_count as f64 / options.duration.as_secs_f64(),
            worst_window_p99_ms: window_p99s.fold(0.0, f64::max),
            recall: recalls[0],
            cross_modal_recall: recalls[1],
            mean_probed_cluster_count: compute_mean(searches.stats.probed_cluster_count),
            mean_scanned_row_count: compute_mean(searches.stats.scanned_row_count),
            mean_uncovered_file_count: compute_mean(searches.stats.uncovered_file_count),
            mean_storage_read_count: compute_mean(searches.stats.storage_read_count),
            cold_answer_fraction: compute_mean(searches.cold_answer_count),
            calibrated_answer_fraction: compute_mean(searches.calibrated_answer_count),
            calibrated_offered_fraction: searches.calibrated_answer_count as f64
                / offered_count.max(1) as f64,
            append_latency: writes.append_latencies.summarize(),
            delete_latency: writes.delete_latencies.summarize(),
            index_lag: writes.index_lags.summarize(),
            publication_times: writes.publication_times,
            violations: violations.format_messages(),
            nodes: searches.nodes,
            timeline: searches.windows.chunks(1).map(summarize_windows).collect(),
            searches: summary,
        }
    }

    /// Returns the mean recall of the in-distribution and of the cross-modal samples.
    fn measure_recalls(&self, samples: &[Sample]) -> [Option<f64>; 2] {
        if samples.is_empty() {
            return [None; 2];
        }
        let shape = (samples.len(), self.dataset.get_dimension());
        let queries = Vectors::from_shape_fn(shape, |(index, axis)| samples[index].vector[axis]);
        let rows = self.dataset.take_rows(self.history.get_row_count());
        let is_visible =
            |index: usize, id| self.history.is_visible(id, samples[index].answer.snapshot);
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, K, is_visible);
        [QueryClass::InDistribution, QueryClass::CrossModal].map(|class| {
            let recalls: Vec<f64> = (samples.iter().enumerate())
                .filter(|(_, sample)| sample.class == class)
                .map(|(index, sample)| {
                    truth.compute_recall(index, sample.answer.results.iter().map(|row| row.id))
                })
                .collect();
            (!recalls.is_empty()).then(|| recalls.iter().sum::<f64>() / recalls.len() as f64)
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SearchSummary { answered_count, refused_count, failed_count, latency } = self.searches;
        let counts =
            format!("{answered_count} answered, {refused_count} refused, {failed_count} failed");
        let format_recall = |recall: f64| format!("{recall:.4}");
        let rebuild_count = self.publication_times.len();
        let mut lines = vec![
            ("searches", format!("{:.0} a second on {} rows: {counts}", self.qps, self.row_count)),
            ("search latency", latency.to_string()),
            ("worst 5 s window", format!("p99 {:.1} ms", self.worst_window_p99_ms)),
        ];
        lines.extend(self.recall.map(|recall| ("recall@10", format_recall(recall))));
        lines
            .extend(self.cross_modal_recall.map(|recall| ("  cross-modal", format_recall(recall))));
        lines.extend([
            ("calibrated path", format!("{:.2}%", 100.0 * self.calibrated_answer_fraction)),
            ("  of the offered", format!("{:.3}%", 100.0 * self.calibrated_offered_fraction)),
            ("append latency", self.append_latency.to_string()),
            ("delete latency", self.delete_latency.to_string()),
            ("index lag", self.index_lag.to_string()),
            ("rebuilds published", rebuild_count.to_string()),
        ]);
        for NodeReport { address, error_count, first_error, .. } in &self.nodes {
            let format_error = |error| format!("{error_count} on {address}, first: {error}");
            lines.extend(first_error.as_ref().map(|error| ("errors", format_error(error))));
        }
        lines.extend(self.violations.iter().map(|violation| ("VIOLATION", violation.clone())));
        lines.iter().try_for_each(|(label, text)| writeln!(formatter, "{label:<20}{text}"))
    }
}
