//! Measures what the decision for a new generation needs, and begins its build.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::Instant;
use vlake_catalog::{BaseRun, Build, Generation, Operation, Snapshot, Table};
use vlake_core::Result;
use vlake_index::MAX_PRECISION;

use super::plan::Parameters;
use crate::IndexerOptions;
use crate::backlog::{FilePrefix, has_bulk_backlog};
use crate::context::Context;
use crate::maintenance::Measurement;
use crate::resources::REQUEST_CONCURRENCY;
use crate::run::read_segment_directory;

/// How often the query nodes are asked for their search time while a table has drifted.
const SEARCH_TIME_INTERVAL: Duration = Duration::from_secs(10);
const SEARCH_TIME_TIMEOUT: Duration = Duration::from_secs(1);

/// Requests a rebuild because an object of the generation with the model `model_path` is missing
/// or corrupt. Does nothing if that generation is replaced already, or about to be.
pub async fn request_repair(table: &Table, model_path: &str) -> Result<()> {
    let head = table.get_fresh_head().await?;
    let is_current =
        head.get_generation().is_some_and(|current| *current.model.path == *model_path);
    if is_current && head.get_build().is_none() && !head.is_rebuild_requested() {
        tracing::error!(table = table.get_name(), model_path, "rebuilding a damaged index");
        metrics::counter!("vlake_indexer_repairs_total").increment(1);
        table.commit(&head, Operation::RequestRebuild).await?;
    }
    Ok(())
}

/// Whether the clusters of `build` would be too large from the start, and no index serves the new rows
/// meanwhile. A build that the current generation's deltas keep up with is never outgrown.
pub(super) fn is_outgrown(options: &IndexerOptions, head: &Snapshot, build: &Build) -> bool {
    let row_count = FilePrefix::from_all_files(head).row_count;
    let has_grown_by = |factor: f64| row_count as f64 >= factor * build.row_count as f64;
    // A load ends. A backlog of ordinary commits need not, and a restart would only lengthen it.
    head.get_pending_writes().get_deferred_row_count() > 0
        && has_grown_by(options.restart_growth_factor)
        || has_bulk_backlog(options, head) && has_grown_by(options.rebuild_growth_factor)
}

/// What the leader has measured of the current generation. `None` is unknown or out of date.
#[derive(Clone, Copy, Default)]
pub struct Survey {
    pub model: Option<ModelSummary>,
    /// The mean size of a row's cluster in the base runs.
    pub cluster_row_count: Option<f64>,
    /// The estimated CPU time of all conservative searches of the generation, on all query nodes.
    pub search_time: Option<Duration>,
}

#[derive(Clone, Copy)]
pub struct ModelSummary {
    pub training_error: f64,
    pub is_outdated: bool,
}

/// Keeps each measurement for as long as it is valid, so that an idle table needs no model and no reads.
#[derive(Default)]
pub struct Surveyor {
    /// With the model's path.
    model: Option<(Arc<str>, ModelSummary)>,
    cluster_row_count: Option<(Arc<[BaseRun]>, f64)>,
    /// With the model's path and the time of the measurement.
    search_time: Option<(Arc<str>, Instant, Duration)>,
}

impl Surveyor {
    pub fn get_survey(&self, generation: &Generation) -> Survey {
        let model = self.model.as_ref().filter(|(path, _)| *path == generation.model.path);
        let size = self.cluster_row_count.as_ref().filter(|(bases, _)| *bases == generation.bases);
        let search_time = self.search_time.as_ref().filter(|(path, measured_at, _)| {
            *path == generation.model.path && measured_at.elapsed() < SEARCH_TIME_INTERVAL
        });
        Survey {
            model: model.map(|(_, summary)| *summary),
            cluster_row_count: size.map(|(_, row_count)| *row_count),
            search_time: search_time.map(|(.., time)| *time),
        }
    }
}

pub async fn run_survey(
    context: Arc<Context>,
    head: Snapshot,
    measurement: Measurement,
) -> Result<()> {
    let Some(generation) = head.get_generation() else { return Ok(()) };
    let path = generation.model.path.clone();
    match measurement {
        Measurement::Model => {
            let model = context.get_model(&generation.model).await?;
            let summary = ModelSummary {
                training_error: model.get_training_error(),
                is_outdated: model.is_outdated(),
            };
            context.observations.lock().survey.model = Some((path, summary));
        }
        Measurement::ClusterSizes => {
            let bases = generation.bases.clone();
            let reads: Vec<_> =
                bases.iter().map(|base| sum_squared_cluster_sizes(&context, base)).collect();
            let sums: Vec<f64> =
                stream::iter(reads).buffered(REQUEST_CONCURRENCY).try_collect().await?;
            let row_count = sums.iter().sum::<f64>() / generation.count_base_rows().max(1) as f64;
            context.observations.lock().survey.cluster_row_count = Some((bases, row_count));
        }
        Measurement::SearchTime => {
            let time =
                context.notify_observer(SEARCH_TIME_TIMEOUT, |it| it.measure_search_time(&head));
            let time = time.await.unwrap_or_default();
            context.observations.lock().survey.search_time = Some((path, Instant::now(), time));
        }
    }
    Ok(())
}

/// `head` has no build.
pub async fn begin_build(
    context: Arc<Context>,
    head: Snapshot,
    reason: &'static str,
) -> Result<()> {
    // A draw from the node's generator would depend on the order of concurrent tasks.
    let generation_number = head.get_generation().map_or(0, |generation| generation.number);
    let seed = head.get_uuid() as u64 ^ generation_number;
    let row_count = FilePrefix::from_all_files(&head).row_count;
    let operation = Operation::BeginBuild {
        replaced_generation: head.get_generation().map(|generation| generation.number),
        parameters: Parameters::encode_for_node(
            &context.node,
            (row_count, head.get_settings().dimension),
            select_precision(&context, &head, reason),
            seed,
        ),
    };
    context.commit(operation).await?;
    tracing::info!(table = context.table.get_name(), reason, row_count, "rebuild began");
    metrics::counter!("vlake_indexer_rebuilds_total", "reason" => reason).increment(1);
    Ok(())
}

pub fn needs_more_precision(generation: &Generation) -> bool {
    generation.calibration.misses_target() && generation.calibration.precision < MAX_PRECISION
}

/// A build keeps the current precision, so that it runs once. A requested one tries the default again,
/// because the rows or the queries that needed more may be gone.
fn select_precision(context: &Context, head: &Snapshot, reason: &str) -> u8 {
    let current = head.get_generation();
    let number = current.map_or(0, |generation| generation.number) + 1;
    match (*context.retry_precision.lock(), current) {
        (Some((retried_number, precision)), _) if retried_number == number => precision,
        (_, Some(current)) if needs_more_precision(current) => current.calibration.precision + 1,
        (_, Some(current)) if reason != "request" => current.calibration.precision,
        _ => 0,
    }
}

async fn sum_squared_cluster_sizes(context: &Context, base: &BaseRun) -> Result<f64> {
    let directory = read_segment_directory(&*context.node.store, &base.object).await;
    let directory =
        context.check_damage(directory, std::slice::from_ref(&base.object.path)).await?;
    let clusters = directory.get_segments().chunk_by(|left, right| left.cluster == right.cluster);
    let sizes = clusters
        .map(|segments| segments.iter().map(|segment| f64::from(segment.row_count)).sum::<f64>());
    Ok(sizes.map(|size| size * size).sum())
}
