//! Learns the classes of a generation that can keep none, before it is published. See journal/first-classes.md.
//!
//! Its queries are the searches since a purge began, and the table's own rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use vlake_core::Result;
use vlake_index::{FULL_CURVE_QUERY_COUNT, MIN_EFFORT, normalize_query};

use super::learner::{Learner, POOL_MEMORY_DIVISOR, QuerySource};
use super::learners::TableLearning;
use super::measured::MeasuredClasses;
use super::measurer::Measurer;
use super::pool::Pool;
use super::sample::Sample;
use super::{MAX_STEP_QUERY_COUNT, RecallMonitor};
use crate::search::traffic::LiveQuery;

/// Of the searches since a purge began, the learner keeps at most this many, and what fits the memory of its pool.
const MAX_PURGE_QUERY_COUNT: usize = 4 * MAX_STEP_QUERY_COUNT;
/// Clients search for some rows more than for others. Until live queries are measured, a class of rows therefore has this
/// times its measured effort, and at least that for which the rank rule was fitted.
const ROW_EFFORT_FACTOR: f32 = 1.5;

impl RecallMonitor {
    /// Keeps the newest of the `queries` that were sampled since the purge of `learning` began.
    pub(super) fn record_purge_queries(
        &self,
        learning: &Arc<TableLearning>,
        queries: Vec<LiveQuery>,
    ) {
        // It is locked only while a pending generation learns from the earlier ones.
        let Ok(mut learner) = learning.learner.try_lock() else { return };
        learner.purge_queries.extend(queries);
        let max_size_bytes = self.searcher.resources.options.memory_bytes / POOL_MEMORY_DIVISOR;
        let (queries, mut size_bytes) = (&mut learner.purge_queries, 0);
        let kept = queries.iter().rev().take(MAX_PURGE_QUERY_COUNT).take_while(|query| {
            size_bytes += query.get_size_bytes();
            size_bytes <= max_size_bytes
        });
        queries.drain(..queries.len() - kept.count());
        learning.record_learner_size(learner.estimate_size_bytes());
        drop(learner);
        self.learners.enforce_budget(learning);
    }

    /// Returns what `queries` and then the rows have taught until `deadline`, or until an error.
    pub(super) async fn learn_first_classes(
        &self,
        pending: &Measurer,
        queries: Vec<LiveQuery>,
        row_sample_path: Option<Arc<str>>,
        deadline: Instant,
    ) -> MeasuredClasses {
        // Without the monitor, nothing would audit a class that no client has asked for.
        let row_sample_path = row_sample_path.filter(|_| self.get_core_budget() > 0.0);
        let (started_at, mut learned) = (Instant::now(), MeasuredClasses::default());
        if queries.is_empty() && row_sample_path.is_none() {
            return learned;
        }
        // The audits of the current generation say nothing about these classes.
        let learning = Arc::new(TableLearning::for_publication());
        let (measurer, mut learner) =
            (&Measurer { learning, ..pending.clone() }, Learner::default());
        let learn = async {
            learner.load_committed_classes(measurer).await?;
            learner.measure_changed_index(measurer).await?;
            for queries in queries.rchunks(MAX_STEP_QUERY_COUNT) {
                learner.add_queries(measurer, queries.to_vec()).await?;
                while learner.run_step(measurer, QuerySource::LiveSearches).await? {
                    learned = learner.measured.clone();
                }
            }
            let Some(path) = row_sample_path else { return Ok(()) };
            let Some(class) = self.add_row_class(&mut learner, measurer, &path).await? else {
                return Ok(());
            };
            while learner.run_step(measurer, QuerySource::LiveSearches).await? {
                learned = learner.measured.clone();
                for membership in learned.list_measured_strata() {
                    if membership.class == class {
                        let raise = (ROW_EFFORT_FACTOR, MIN_EFFORT);
                        learned.raise_effort(membership, raise, FULL_CURVE_QUERY_COUNT);
                    }
                }
            }
            Result::<_>::Ok(())
        };
        let outcome = timeout_at(deadline, learn).await;
        let (table, elapsed) = (pending.table.handle.get_name(), started_at.elapsed());
        match outcome {
            Ok(Ok(())) => tracing::info!(table, ?elapsed, "first query classes are learned"),
            _ => tracing::warn!(table, ?elapsed, ?outcome, "first query classes are incomplete"),
        }
        learned
    }

    /// Adds a class without a curve, and returns its index. Its covariance is that of the rows at `row_sample_path`. The
    /// pool gets the rows of the generation's ground truth, whose exact neighbors are known.
    async fn add_row_class(
        &self,
        learner: &mut Learner,
        measurer: &Measurer,
        row_sample_path: &str,
    ) -> Result<Option<usize>> {
        let (context, snapshot) = (&measurer.create_context(), &measurer.view.snapshot);
        let (generation, metric) = (&measurer.index.generation, snapshot.get_settings().metric);
        let truth = self.read_ground_truth(context, snapshot, generation).await?;
        let stored_rows = truth.queries.into_iter().filter(|query| query.is_stored_row);
        let samples =
            stored_rows.map(|it| Sample::for_stored_row(it, metric, generation.trained_row_count));
        let entries = measurer.observe_samples(samples.collect()).await?;
        let rows = self.read_test_queries(context, snapshot, row_sample_path).await?.queries;
        let add_class = move |pool: &mut Pool, measured: &mut MeasuredClasses| {
            let list_bits = |vector: &[f32]| Vec::from_iter(vector.iter().map(|it| it.to_bits()));
            let held_out =
                BTreeSet::from_iter(entries.iter().map(|it| list_bits(&it.sample.truth.vector)));
            let mut vectors =
                Vec::from_iter(rows.iter().map(|it| normalize_query(metric, &it.vector)));
            vectors.retain(|vector| !held_out.contains(&list_bits(vector)));
            // Pending live queries would be measured with the effort factor of the rows.
            *pool = Pool::default();
            let observations = Vec::from_iter(entries.iter().map(|it| it.observation.clone()));
            let class = measured.classes.add_class(&vectors, &observations)?;
            pool.add_entries(measured, entries);
            Some(class)
        };
        Ok(learner.update_pool(measurer, add_class).await)
    }
}
