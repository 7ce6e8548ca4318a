//! Runs the tasks of many samples, at the priority that their table's learning has.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::Result;
use vlake_index::compute_min_stratum_effort;

use super::learners::TableLearning;
use super::pool::PoolEntry;
use super::sample::{MeasureCurve, Observe, QueryRecalls, Sample, Validate};
use crate::admission::{Context, MeasurementPriority};
use crate::cache::{IndexView, TableState, View};
use crate::recall::evaluator::Evaluator;
use crate::recall::tasks::{Task, compute_task_concurrency};
use crate::search::Searcher;

/// This many samples of each measurement get a conservative search too. If that finds more than this share of their
/// neighbors, all of them do.
const VALIDATED_SAMPLE_COUNT: usize = 16;
const MAX_WIDE_MISS_RATE: f64 = 0.01;

/// Whether the validated ones of `samples` show that the wide reference misses too many neighbors.
fn has_wide_misses(samples: &[Sample]) -> bool {
    let miss_rates = samples.iter().filter_map(|sample| sample.wide_miss_rate);
    miss_rates.map(|miss_rate| miss_rate - MAX_WIDE_MISS_RATE).sum::<f64>() > 0.0
}

/// Measures on one index, which may be pending.
#[derive(Clone)]
pub(super) struct Measurer {
    pub searcher: Arc<Searcher>,
    pub learning: Arc<TableLearning>,
    pub table: Arc<TableState>,
    pub view: Arc<View>,
    pub index: Arc<IndexView>,
}

impl Measurer {
    pub fn create_context(&self) -> Context<'_> {
        self.create_context_for(self.learning.is_overdue())
    }

    /// Urgent learning goes before the conservative searches, because it is what ends their overload. It yields to
    /// ordinary searches once the table has classes, and those are therefore cheap.
    fn create_context_for(&self, is_overdue: bool) -> Context<'_> {
        let generation = self.view.snapshot.get_generation();
        let has_classes = generation.is_some_and(|it| it.calibration.classes.is_some());
        let priority = match self.learning.is_urgent() {
            true if has_classes => MeasurementPriority::SlicedFirst,
            true => MeasurementPriority::Foreground,
            false if is_overdue || self.learning.delays_publication => MeasurementPriority::Sliced,
            false => MeasurementPriority::Background,
        };
        Context::for_measurement(&self.searcher.resources, priority)
    }

    pub async fn allows_calibrated_path(&self) -> Result<bool> {
        let model = self.index.load_model(&self.create_context()).await?;
        Ok(model.allows_calibrated_path() && !self.index.generation.calibration.misses_target())
    }

    pub async fn compute_min_stratum_effort(&self) -> Result<f32> {
        Ok(compute_min_stratum_effort(&*self.index.load_model(&self.create_context()).await?))
    }

    /// Drops the samples that this index cannot search.
    pub async fn observe_samples(&self, samples: Vec<Sample>) -> Result<Vec<PoolEntry>> {
        let samples = self.retain_searchable_samples(samples);
        let tasks = samples.iter().cloned().map(Observe).collect();
        let outputs = self.run_tasks(tasks, true).await?;
        let create_entry =
            |(sample, (features, positions))| PoolEntry::new(sample, features, positions);
        Ok(samples.into_iter().zip(outputs).map(create_entry).collect())
    }

    /// Returns each sample that this index can search, with its recall at each effort of a curve. With `validates_all`,
    /// each gets a conservative search.
    pub async fn measure_samples(
        &self,
        samples: Vec<Sample>,
        validates_all: bool,
    ) -> Result<Vec<(Sample, QueryRecalls)>> {
        let mut samples = self.retain_searchable_samples(samples);
        if !validates_all && !has_wide_misses(&samples) {
            let newest = samples.split_off(samples.len().saturating_sub(VALIDATED_SAMPLE_COUNT));
            samples.extend(self.validate_samples(newest).await?);
        }
        if validates_all || has_wide_misses(&samples) {
            samples = self.validate_samples(samples).await?;
        }
        self.run_tasks(samples.into_iter().map(MeasureCurve).collect(), true).await
    }

    async fn validate_samples(&self, samples: Vec<Sample>) -> Result<Vec<Sample>> {
        // At foreground priority, such a search would delay the others by seconds.
        self.run_tasks(samples.into_iter().map(Validate).collect(), false).await
    }

    /// Keeps the order of `tasks`. Only with `can_be_overdue` does an overdue measurement raise their priority.
    async fn run_tasks<T: Task>(
        &self,
        tasks: Vec<T>,
        can_be_overdue: bool,
    ) -> Result<Vec<T::Output>> {
        let spawn_task = |(index, task)| {
            let measurer = self.clone();
            self.searcher.resources.environment.spawn_scoped(async move {
                let context =
                    measurer.create_context_for(can_be_overdue && measurer.learning.is_overdue());
                let output = measurer.get_evaluator(&context).run_task(index, task).await?;
                if can_be_overdue {
                    measurer.learning.record_measured_sample();
                }
                Result::<_>::Ok((index, output))
            })
        };
        let tasks = stream::iter(tasks.into_iter().enumerate()).map(spawn_task);
        let concurrency = compute_task_concurrency(&self.searcher);
        let mut results: Vec<_> = tasks.buffer_unordered(concurrency).try_collect().await?;
        results.sort_by_key(|(index, _)| *index);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }

    pub fn get_evaluator<'a>(&'a self, context: &'a Context<'a>) -> Evaluator<'a> {
        Evaluator {
            searcher: &self.searcher,
            context,
            table: &self.table,
            view: &self.view,
            index: &self.index,
        }
    }

    fn retain_searchable_samples(&self, samples: Vec<Sample>) -> Vec<Sample> {
        let context = self.create_context();
        let evaluator = self.get_evaluator(&context);
        samples.into_iter().filter_map(|sample| evaluator.bind_sample(sample).ok()).collect()
    }
}
