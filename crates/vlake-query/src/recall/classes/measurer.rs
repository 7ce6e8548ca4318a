//! The searches with which a learner observes queries, finds their true neighbors and measures their recall.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_core::{Neighbor, Priority, Result};
use vlake_index::{
    CURVE_EFFORTS, Membership, Observation, PROMISED_K, PROMISED_RECALL, RowOptions, SearchKind,
    StopParameters, normalize_query,
};
use vlake_table::{TestQuery, validate_vector};

use super::TableLearning;
use crate::admission::Context;
use crate::cache::{IndexView, TableState, View};
use crate::recall::evaluator::Evaluator;
use crate::search::traffic::LiveQuery;
use crate::search::{
    Answer, IndexPlan, PathChoice, Searcher, bind_filter_text, rescore_neighbors, search_index,
    select_effort,
};

/// The least effort of the conservative search that finds a query's true neighbors.
const MIN_REFERENCE_EFFORT: f32 = 2.0;
/// The effort of the search that measures a query's features.
const OBSERVATION_EFFORT: f32 = 1.0;
/// The classes are measured again, with new reference searches, when the index has this times the rows.
pub(super) const MAX_ROW_GROWTH: f64 = 1.02;

pub(super) type QueryRecalls = [f64; CURVE_EFFORTS.len()];

/// A live query, with what is known of its true neighbors.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sample {
    pub truth: TestQuery,
    /// At least the promised one.
    pub k: usize,
    pub filter: Option<Arc<str>>,
    /// The table's rows at the time of the reference search. It is 0 before that.
    reference_row_count: u64,
    /// The reported searches for this query and for near-identical ones.
    #[serde(skip)]
    pub search_count: usize,
}

impl Sample {
    pub fn new(LiveQuery { vector, k, filter }: LiveQuery) -> Self {
        Self {
            truth: TestQuery::new(vector, false),
            k: k.max(PROMISED_K),
            filter,
            reference_row_count: 0,
            search_count: 1,
        }
    }

    pub fn get_kind(&self) -> SearchKind {
        SearchKind::new(self.k, self.filter.is_some())
    }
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
    /// Urgent learning competes with the searches, because it is what ends their overload.
    pub fn create_context(&self) -> Context<'_> {
        let priority =
            if self.learning.is_urgent() { Priority::Foreground } else { Priority::Background };
        Context::new(&self.searcher.resources, priority)
    }

    pub async fn allows_calibrated_path(&self) -> Result<bool> {
        let (model, generation) =
            (self.index.load_model(&self.create_context()).await?, &self.index.generation);
        Ok(model.allows_calibrated_path(&generation.outlying_clusters)
            && !generation.calibration.misses_target())
    }

    /// Drops the samples that this index cannot search, as after a change of the attributes.
    pub async fn observe_samples(
        &self,
        samples: Vec<Sample>,
    ) -> Result<Vec<(Sample, Observation)>> {
        let observe_sample = |measurer: Self, sample: Sample| async move {
            let (context, metric) =
                (measurer.create_context(), measurer.view.snapshot.get_settings().metric);
            let answer = measurer
                .search_sample(&context, &sample, sample.k, OBSERVATION_EFFORT, PathChoice::Trial)
                .await?;
            let vector = normalize_query(metric, &sample.truth.vector);
            let observation =
                Observation { kind: sample.get_kind(), vector, features: answer.features };
            Ok((sample, observation))
        };
        self.run_tasks(
            samples.into_iter().filter_map(|it| self.bind_sample(it)).collect(),
            observe_sample,
        )
        .await
    }

    /// Returns each sample that this index can search, with its recall at each effort of a curve.
    pub async fn measure_samples(
        &self,
        samples: Vec<Sample>,
    ) -> Result<Vec<(Sample, QueryRecalls)>> {
        let measure_sample = |measurer: Self, mut sample: Sample| async move {
            let recalls = measurer.measure_curve(&measurer.create_context(), &mut sample).await?;
            Ok((sample, recalls))
        };
        self.run_tasks(
            samples.into_iter().filter_map(|it| self.bind_sample(it)).collect(),
            measure_sample,
        )
        .await
    }

    /// Searches as a client does. Returns `None` unless that takes the calibrated path.
    pub async fn audit_query(
        &self,
        context: &Context<'_>,
        query: LiveQuery,
    ) -> Result<Option<(Membership, Sample, f64)>> {
        let (Some(mut sample), Some(classes)) =
            (self.bind_sample(Sample::new(query)), self.index.load_classes(context).await?)
        else {
            return Ok(None);
        };
        let (effort, path) = (
            select_effort(&self.index.generation),
            PathChoice::Auto { classes, kind: sample.get_kind(), recall_target: PROMISED_RECALL },
        );
        let answer = self.search_sample(context, &sample, sample.k, effort, path).await?;
        let Some(membership) = answer.membership else { return Ok(None) };
        self.find_true_neighbors(context, &mut sample).await?;
        let results = self.resolve_results(context, &mut sample, answer).await?;
        let recall = self.compute_recall(&sample, &results);
        Ok(Some((membership, sample, recall)))
    }

    /// Runs `task` for each of `samples` on half of the threads, and keeps their order.
    async fn run_tasks<T: Send + 'static, Task: Future<Output = Result<T>> + Send + 'static>(
        &self,
        samples: Vec<Sample>,
        task: impl Fn(Self, Sample) -> Task,
    ) -> Result<Vec<T>> {
        let resources = &self.searcher.resources;
        let spawn_task = |(index, sample)| {
            let task = task(self.clone(), sample);
            resources.environment.spawn_scoped(async move { Result::<_>::Ok((index, task.await?)) })
        };
        let tasks = stream::iter(samples.into_iter().enumerate()).map(spawn_task);
        let mut results: Vec<(usize, T)> =
            tasks.buffer_unordered(resources.get_thread_count().div_ceil(2)).try_collect().await?;
        results.sort_by_key(|(index, _)| *index);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }

    fn get_evaluator<'a>(&'a self, context: &'a Context<'a>) -> Evaluator<'a> {
        Evaluator {
            searcher: &self.searcher,
            context,
            table: &self.table,
            view: &self.view,
            index: &self.index,
        }
    }

    fn bind_sample(&self, mut sample: Sample) -> Option<Sample> {
        let snapshot = &self.view.snapshot;
        validate_vector(snapshot.get_settings(), &sample.truth.vector).ok()?;
        sample.truth.selection = bind_filter_text(snapshot, sample.filter.as_deref()).ok()?;
        self.get_evaluator(&self.create_context()).can_search(&sample.truth).then_some(sample)
    }

    /// Stops at the second effort in a row that finds all neighbors.
    async fn measure_curve(
        &self,
        context: &Context<'_>,
        sample: &mut Sample,
    ) -> Result<QueryRecalls> {
        self.find_true_neighbors(context, sample).await?;
        let mut trials: Vec<Vec<Neighbor>> = Vec::new();
        for effort in CURVE_EFFORTS {
            let answer =
                self.search_sample(context, sample, sample.k, effort, PathChoice::Trial).await?;
            trials.push(self.resolve_results(context, sample, answer).await?);
            if trials
                .last_chunk::<2>()
                .is_some_and(|last| last.iter().all(|it| self.compute_recall(sample, it) == 1.0))
            {
                break;
            }
        }
        // A later trial may have found a row that the reference has missed.
        Ok(std::array::from_fn(|index| {
            trials.get(index).map_or(1.0, |it| self.compute_recall(sample, it))
        }))
    }

    /// Unless they are known, finds the neighbors with a conservative search for more rows, and rescores those.
    async fn find_true_neighbors(&self, context: &Context<'_>, sample: &mut Sample) -> Result<()> {
        self.get_evaluator(context)
            .retain_indexed_rows(std::slice::from_mut(&mut sample.truth))
            .await?;
        let (row_count, spare_count) =
            (self.index.generation.count_encoded_rows(), PROMISED_K.max(sample.k / 4));
        // The spare rows have shown that no nearer one is missing, so some of them must be left.
        if sample.truth.has_neighbors(sample.k + spare_count / 2)
            && (1.0..=MAX_ROW_GROWTH)
                .contains(&(row_count as f64 / sample.reference_row_count as f64))
        {
            return Ok(());
        }
        let (k, effort) = (
            sample.k + spare_count,
            select_effort(&self.index.generation).max(MIN_REFERENCE_EFFORT),
        );
        let mut rows = self
            .search_sample(context, sample, k, effort, PathChoice::Conservative)
            .await?
            .neighbors;
        Box::pin(rescore_neighbors(context, &self.view, &sample.truth.vector, &mut rows)).await?;
        rows.truncate(k);
        sample.truth.add_neighbors(rows);
        sample.reference_row_count = row_count;
        Ok(())
    }

    async fn resolve_results(
        &self,
        context: &Context<'_>,
        sample: &mut Sample,
        answer: Answer,
    ) -> Result<Vec<Neighbor>> {
        self.get_evaluator(context)
            .resolve_results(&mut sample.truth, sample.k, answer.neighbors)
            .await
    }

    fn compute_recall(&self, sample: &Sample, results: &[Neighbor]) -> f64 {
        sample.truth.compute_recall(self.view.snapshot.get_settings().metric, sample.k, results)
    }

    async fn search_sample(
        &self,
        context: &Context<'_>,
        sample: &Sample,
        k: usize,
        effort: f32,
        path: PathChoice,
    ) -> Result<Answer> {
        // An urgent search runs in this task, and may never wait.
        tokio::task::yield_now().await;
        let options = RowOptions {
            filter: sample.truth.selection.get_filter().cloned(),
            ..RowOptions::default()
        };
        let plan = IndexPlan { k, effort, parameters: &StopParameters::FITTED, options, path };
        Box::pin(search_index(
            &self.searcher.peers,
            context,
            &self.table,
            &self.index,
            &sample.truth.vector,
            plan,
        ))
        .await
    }
}
