//! Logs and metrics.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{Layer, fmt, registry};

use super::arguments::LogFormat;
use super::log_writer::LogWriter;
use super::metric_descriptions::DESCRIPTIONS;

const DURATION_BUCKETS: [f64; 20] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5,
    5.0, 10.0, 30.0, 120.0, 600.0, 3600.0,
];
const COUNT_BUCKETS: [f64; 9] = [0.0, 1.0, 2.0, 4.0, 16.0, 64.0, 256.0, 1024.0, 16_384.0];
/// Counters of rare events start at zero, or an alert on their increase would miss the first one.
const RARE_EVENT_COUNTERS: [&str; 11] = [
    "vlake_cache_lease_losses_total",
    "vlake_catalog_checkpoint_failures_total",
    "vlake_catalog_commit_retries_total",
    "vlake_gc_failures_total",
    "vlake_indexer_failures_total",
    "vlake_indexer_recall_misses_total",
    "vlake_indexer_repairs_total",
    "vlake_log_dropped_lines_total",
    "vlake_query_failovers_total",
    "vlake_query_hedges_total",
    "vlake_released_rows_total",
];
/// Histogram samples stay in memory until they are sorted into buckets.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);

pub fn install_logger(level: LevelFilter, format: LogFormat) -> Result<()> {
    // Below `warn`, the HTTP and S3 libraries log requests, which hold credentials.
    let filter =
        Targets::new().with_target("vlake", level).with_default(level.min(LevelFilter::WARN));
    let layer =
        fmt::layer().with_writer(LogWriter::start(io::stderr())?).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    registry().with(layer).with(filter).init();
    Ok(())
}

pub fn install_metrics_recorder() -> Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets(&COUNT_BUCKETS)?
        .set_buckets_for_metric(Matcher::Suffix("_seconds".to_owned()), &DURATION_BUCKETS)?
        .install_recorder()?;
    // The exporter keeps descriptions by name, whatever the metric's type.
    for &(name, description) in DESCRIPTIONS {
        metrics::describe_counter!(name, description);
    }
    for name in RARE_EVENT_COUNTERS {
        metrics::counter!(name).increment(0);
    }
    for name in ["vlake_node_degraded", "vlake_token_file_invalid"] {
        metrics::gauge!(name).set(0);
    }
    let upkeep_handle = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            upkeep_handle.run_upkeep();
        }
    });
    Ok(handle)
}

pub fn render_metrics(handle: &PrometheusHandle) -> String {
    record_process_metrics();
    // The library's counters hold only integers.
    let declaration = "# TYPE process_cpu_seconds_total";
    handle.render().replacen(&format!("{declaration} gauge"), &format!("{declaration} counter"), 1)
}

fn record_process_metrics() {
    let (Ok(process_id), Ok(mut system)) = (sysinfo::get_current_pid(), System::new()) else {
        return;
    };
    let kind = ProcessRefreshKind::nothing().without_tasks().with_memory().with_cpu();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), false, kind);
    if let Some(process) = system.process(process_id) {
        metrics::gauge!("process_resident_memory_bytes").set(process.memory() as f64);
        let cpu_time = Duration::from_millis(process.accumulated_cpu_time());
        metrics::gauge!("process_cpu_seconds_total").set(cpu_time);
    }
}
