//! Finds the smallest `search_effort` at which each class of queries keeps the recall promise.
//!
//! This is bounded by its work and has no timeout, so it takes longer on a busy node and has the same
//! result: two searches for each query if the effort stays about the same, and about ten at most.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vlake_catalog::{ClassRecall, MeasuredRecall, QueryClass};
use vlake_core::Result;
use vlake_filter::Predicate;
use vlake_index::{Calibration, PROMISED_K, StopParameters};
use vlake_table::{Selection, TestQuery};

use super::evaluator::{Evaluator, MIN_CLASS_SIZE, list_classes};
use super::tasks::{Task, compute_task_concurrency};

/// A table with classes has few conservative searches, each of which may read the whole index. Its calibration adds no
/// stored or live query after this many, once those have taken this estimated CPU time.
const MIN_QUERY_COUNT: usize = 96;
const MAX_CPU_TIME: Duration = Duration::from_millis(500);

/// See [`Evaluator::measure_recall`]. It has the fields that `query` does not serialize.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MeasureRecall {
    query: TestQuery,
    filter: Option<Predicate>,
    is_search_by_id: bool,
    effort: f32,
}

impl Task for MeasureRecall {
    type Output = (TestQuery, (f64, Duration));
    const SERVICE_NAME: &'static str = "query.measure_recall.v1";

    async fn run(self, evaluator: &Evaluator<'_>) -> Result<Self::Output> {
        let Self { mut query, filter, is_search_by_id, effort } = self;
        (query.selection, query.is_search_by_id) = (Selection::new(filter, false), is_search_by_id);
        let measurement = evaluator.measure_recall(&mut query, effort).await?;
        Ok((query, measurement))
    }
}

impl Evaluator<'_> {
    /// With `may_decrease`, the result is below `initial_effort` if enough live queries have shown
    /// that this suffices.
    pub(super) async fn find_effort(
        &self,
        mut queries: Vec<TestQuery>,
        initial_effort: f32,
        may_decrease: bool,
    ) -> Result<MeasuredRecall> {
        queries.retain(|query| self.can_search(query));
        self.retain_indexed_rows(&mut queries).await?;
        let scanned_ends = queries.iter().filter(|query| query.is_stored_row);
        let file_id_end = scanned_ends.map(TestQuery::get_file_id_end).max().unwrap_or(0);
        let (stored, live): (Vec<_>, Vec<_>) = queries.into_iter().partition(|it| it.is_stored_row);
        let mut calibration = Calibration::new(initial_effort);
        calibration.allow_for_overlap(TestQuery::measure_overlap(&stored, PROMISED_K));
        let first_effort = calibration.get_trial_effort().expect("a calibration has a first trial");
        let (mut queries, mut recalls) = self.select_queries(stored, first_effort).await?;
        let (live_queries, live_recalls) = self.select_queries(live, first_effort).await?;
        queries.extend(live_queries);
        recalls.extend(live_recalls);

        let classes = list_classes(queries.iter());
        let has_live_classes = classes.iter().any(|(class, _)| *class == QueryClass::LiveDistant);
        if !(may_decrease && has_live_classes) {
            calibration.keep_initial_effort();
        }
        loop {
            let measure_class = |(class, indexes): &(QueryClass, Vec<usize>)| ClassRecall {
                class: *class,
                query_count: indexes.len(),
                recall: indexes.iter().map(|&i| recalls[i]).sum::<f64>() / indexes.len() as f64,
            };
            let measurement: Vec<ClassRecall> = classes.iter().map(measure_class).collect();
            let min_recall = measurement.iter().map(|class| class.recall).fold(1.0, f64::min);
            let (effort, read_count) =
                (calibration.get_trial_effort(), self.context.get_read_count());
            tracing::debug!(effort, read_count, ?measurement, "calibration trial ended");
            calibration.record_trial(min_recall, measurement);
            let Some(effort) = calibration.get_trial_effort() else { break };
            let searches = (queries.iter_mut().enumerate())
                .map(|(index, query)| self.run_recall_task(index, query, effort));
            recalls =
                self.run_searches(searches.collect()).await?.into_iter().map(|it| it.0).collect();
        }
        let trial = calibration.finish();
        Ok(MeasuredRecall {
            snapshot: self.index.snapshot.get_id(),
            file_id_end,
            search_effort: trial.effort,
            stop_rule_version: StopParameters::VERSION,
            meets_target: trial.meets_target(),
            classes: trial.measurement,
        })
    }

    /// Measures `queries` at `effort`, and leaves out those that would begin after
    /// `max_calibration_read_count` reads of the store, except for one class of stored rows. Too few
    /// queries for any class are not measured.
    async fn select_queries(
        &self,
        queries: Vec<TestQuery>,
        effort: f32,
    ) -> Result<(Vec<TestQuery>, Vec<f64>)> {
        if queries.len() < MIN_CLASS_SIZE {
            return Ok(Default::default());
        }
        let max_read_count = self.context.get_read_count()
            + self.context.resources.options.max_calibration_read_count;
        let min_count = if queries[0].is_stored_row { MIN_CLASS_SIZE } else { 0 };
        let generation = self.view.snapshot.get_generation();
        let has_classes = generation.is_some_and(|it| it.calibration.classes.is_some());
        let total_cpu_time = &Mutex::new(Duration::ZERO);
        let measure_within_budget = |(index, mut query): (usize, TestQuery)| async move {
            if index >= min_count && self.context.get_read_count() > max_read_count
                || has_classes && index >= MIN_QUERY_COUNT && *total_cpu_time.lock() > MAX_CPU_TIME
            {
                return Ok(None);
            }
            let (recall, cpu_time) = self.run_recall_task(index, &mut query, effort).await?;
            *total_cpu_time.lock() += cpu_time;
            Ok(Some((query, recall)))
        };
        let searches = queries.into_iter().enumerate().map(measure_within_budget).collect();
        Ok(self.run_searches(searches).await?.into_iter().flatten().unzip())
    }

    /// As [`Self::measure_recall`], on the node that `task_index` selects.
    async fn run_recall_task(
        &self,
        task_index: usize,
        query: &mut TestQuery,
        effort: f32,
    ) -> Result<(f64, Duration)> {
        let (selection, is_search_by_id) = (query.selection.clone(), query.is_search_by_id);
        let filter = selection.get_filter().map(|it| Predicate::clone(it));
        let task = MeasureRecall { query: query.clone(), filter, is_search_by_id, effort };
        let measurement;
        (*query, measurement) = self.run_task(task_index, task).await?;
        (query.selection, query.is_search_by_id) = (selection, is_search_by_id);
        Ok(measurement)
    }

    /// Returns the results in the order of `searches`. A slow one does not delay the start of others.
    async fn run_searches<T>(
        &self,
        searches: Vec<impl Future<Output = Result<T>>>,
    ) -> Result<Vec<T>> {
        let concurrency = compute_task_concurrency(self.searcher);
        let mut indexed_searches = Vec::new();
        for (index, search) in searches.into_iter().enumerate() {
            indexed_searches.push(async move { Result::<_>::Ok((index, search.await?)) });
        }
        let results = stream::iter(indexed_searches).buffer_unordered(concurrency);
        Ok(results.try_collect::<BTreeMap<_, _>>().await?.into_values().collect())
    }
}
