//! Decides when a table needs a new generation.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use vlake_catalog::{BaseRun, Build, Generation, Operation, Snapshot, Table};
use vlake_core::Result;
use vlake_index::MAX_PRECISION;

use super::plan::Parameters;
use crate::IndexerOptions;
use crate::backlog::{FilePrefix, compute_backlog_limits, has_bulk_backlog};
use crate::context::Context;
use crate::resources::REQUEST_CONCURRENCY;
use crate::rows::FILE_COST_ROW_COUNT;
use crate::run::read_segment_directory;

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

#[derive(Default)]
pub(super) struct Trigger {
    /// The base runs that were last found balanced.
    balanced_bases: Option<Arc<[BaseRun]>>,
    /// With the model's path. It is kept so that an idle table needs no model.
    model_summary: Option<(Arc<str>, ModelSummary)>,
}

#[derive(Clone, Copy)]
struct ModelSummary {
    training_error: f64,
    is_outdated: bool,
}

impl Trigger {
    /// Returns whether it began a build. `head` has none.
    pub async fn begin_build_if_due(&mut self, context: &Context, head: &Snapshot) -> Result<bool> {
        let row_count = FilePrefix::from_all_files(head).row_count;
        let is_empty =
            row_count + head.get_removed_row_count() == 0 && head.get_tombstone_count() == 0;
        // Deletes alone can cause a generation. A purge or a repair waits until it is replaced.
        let must_replace_generation =
            head.get_generation().is_some() && head.is_rebuild_requested();
        if !context.is_leader() || is_empty && !must_replace_generation {
            return Ok(false);
        }
        let Some(reason) = self.find_reason(context, head).await? else { return Ok(false) };
        let operation = Operation::BeginBuild {
            replaced_generation: head.get_generation().map(|generation| generation.number),
            parameters: Parameters::encode_for_node(
                &context.node,
                select_precision(context, head, reason),
            ),
        };
        context.commit(operation).await?;
        tracing::info!(table = context.table.get_name(), reason, row_count, "rebuild began");
        metrics::counter!("vlake_indexer_rebuilds_total", "reason" => reason).increment(1);
        Ok(true)
    }

    async fn find_reason(
        &mut self,
        context: &Context,
        head: &Snapshot,
    ) -> Result<Option<&'static str>> {
        let options = &context.node.options;
        if head.is_rebuild_requested() {
            return Ok(Some("request"));
        }
        if head.get_pending_writes().get_deferred_row_count() > 0 {
            return Ok(Some("load"));
        }
        let Some(generation) = head.get_generation() else {
            // Tombstones count too, because they retire only through a generation.
            let row_count = head.get_row_count();
            let scan_cost = row_count
                + FILE_COST_ROW_COUNT * u64::from(head.get_next_file_id())
                + head.get_tombstone_count() as u64;
            // The scan budget of a small node may end sooner, and then writes wait.
            let is_due = scan_cost >= options.first_generation_row_count
                || context.node.catalog.should_retire_tombstones(head)
                || head.get_pending_writes().get_row_count() > 0
                || row_count > compute_backlog_limits(options, head).max_uncovered_row_count;
            return Ok(is_due.then_some("first"));
        };
        let trained_row_count =
            generation.trained_row_count.max(options.first_generation_row_count);
        // Where rows also leave the table, the added ones count against the trained ones that remain.
        let remaining_row_count = (generation.count_base_rows() + generation.count_delta_rows())
            .saturating_sub(generation.added_row_count)
            .max(options.first_generation_row_count);
        let added_ratio = generation.added_row_count as f64 / remaining_row_count as f64;
        let growth_factor =
            (head.get_row_count() as f64 / trained_row_count as f64).max(1.0 + added_ratio);
        Ok(if growth_factor >= options.rebuild_growth_factor {
            Some("growth")
        } else if has_bulk_backlog(options, head) {
            Some("backlog")
        } else if self.load_model_summary(context, generation).await?.is_outdated {
            Some("format")
        } else if needs_more_precision(generation) {
            Some("recall")
        } else if growth_factor < options.min_rebuild_growth_factor {
            None
        } else if self.has_drifted(context, generation).await? {
            Some("drift")
        } else {
            self.is_imbalanced(context, generation).await?.then_some("imbalance")
        })
    }

    /// Reads the base runs' directories once after each fold round.
    async fn is_imbalanced(&mut self, context: &Context, generation: &Generation) -> Result<bool> {
        if generation.fold_round.is_some()
            || self.balanced_bases.as_ref() == Some(&generation.bases)
        {
            return Ok(false);
        }
        let reads: Vec<_> =
            generation.bases.iter().map(|base| sum_squared_cluster_sizes(context, base)).collect();
        let sums: Vec<f64> =
            stream::iter(reads).buffered(REQUEST_CONCURRENCY).try_collect().await?;
        let mean_size = sums.iter().sum::<f64>() / generation.count_base_rows().max(1) as f64;
        let options = &context.node.options;
        let target_size = options.build.index.cluster_row_count as f64;
        let is_imbalanced = mean_size > options.max_imbalance_factor * target_size;
        self.balanced_bases = (!is_imbalanced).then(|| generation.bases.clone());
        Ok(is_imbalanced)
    }

    async fn load_model_summary(
        &mut self,
        context: &Context,
        generation: &Generation,
    ) -> Result<ModelSummary> {
        let path = &generation.model.path;
        if let Some((_, summary)) = self.model_summary.as_ref().filter(|(known, _)| known == path) {
            return Ok(*summary);
        }
        let model = context.get_model(&generation.model).await?;
        let summary = ModelSummary {
            training_error: model.get_training_error(),
            is_outdated: model.is_outdated(),
        };
        Ok(self.model_summary.insert((path.clone(), summary)).1)
    }

    async fn has_drifted(&mut self, context: &Context, generation: &Generation) -> Result<bool> {
        let training_error = self.load_model_summary(context, generation).await?.training_error;
        let max_error = context.node.options.max_drift_factor * training_error;
        Ok(generation.added_squared_error_sum > max_error * generation.added_row_count as f64)
    }
}

fn needs_more_precision(generation: &Generation) -> bool {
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
