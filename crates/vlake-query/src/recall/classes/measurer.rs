//! The searches with which a learner observes queries, finds their true neighbors and measures their recall.
//!
//! The neighbors come from a *wide reference*: a search without the conservative checks at many times the usual effort,
//! whose cost is sublinear. A conservative search, which may read the whole index, validates that for some samples.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_core::{Neighbor, Priority, Result};
use vlake_index::{
    CURVE_EFFORTS, Membership, Observation, PROMISED_K, PROMISED_RECALL, RowOptions, SearchKind,
    StopParameters,
};
use vlake_table::{TestQuery, validate_vector};

use super::TableLearning;
use crate::admission::Context;
use crate::cache::{IndexView, TableState, View};
use crate::recall::effort::compute_search_concurrency;
use crate::recall::evaluator::{Evaluator, WIDE_REFERENCE_EFFORT};
use crate::search::traffic::LiveQuery;
use crate::search::{
    Answer, IndexPlan, MAX_ROW_GROWTH, PathChoice, Searcher, bind_filter_text,
    load_calibrated_path, rescore_neighbors, search_index, select_effort,
};

/// This many samples of each measurement get a conservative search too. If that finds more than this share of their
/// neighbors, all of them do.
const VALIDATED_SAMPLE_COUNT: usize = 16;
const MAX_WIDE_MISS_RATE: f64 = 0.01;
/// The effort of the search that measures a query's features. It is near that of most calibrated searches.
const OBSERVATION_EFFORT: f32 = 0.5;
/// The neighbors still hold on an index with this times the rows, as on a pending generation that lacks the newest ones.
const MIN_ROW_RATIO: f64 = 0.9;
/// A curve ends at the second effort in a row with this recall.
const COMPLETE_RECALL: f64 = 0.995;
/// A bound filter takes about this many times the bytes of its text.
const FILTER_SIZE_FACTOR: usize = 4;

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
    /// Whether a conservative search has followed that one.
    is_validated: bool,
    /// The share of the neighbors that only the last conservative search has found.
    wide_miss_rate: Option<f64>,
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
            is_validated: false,
            wide_miss_rate: None,
            search_count: 1,
        }
    }

    pub fn estimate_filter_bytes(&self) -> usize {
        FILTER_SIZE_FACTOR * self.filter.as_deref().map_or(0, str::len)
    }

    /// Once it has its neighbors.
    pub fn estimate_size_bytes(&self) -> usize {
        size_of_val(&*self.truth.vector)
            + 2 * self.k * size_of::<Neighbor>()
            + self.estimate_filter_bytes()
    }

    /// Whether the neighbors suffice for an index of `row_count` rows.
    fn has_neighbors(&self, row_count: u64) -> bool {
        // The spare rows have shown that no nearer one is missing, so some of them must be left.
        self.truth.has_neighbors(self.k + self.count_spare_rows() / 2)
            && (MIN_ROW_RATIO..=MAX_ROW_GROWTH)
                .contains(&(row_count as f64 / self.reference_row_count as f64))
    }

    /// The rows beyond `k` that a reference search asks for.
    fn count_spare_rows(&self) -> usize {
        PROMISED_K.max(self.k / 4)
    }

    pub fn get_kind(&self) -> SearchKind {
        SearchKind::new(self.k, self.filter.is_some())
    }
}

/// Whether the validated ones of `samples` show that the wide reference misses too many neighbors.
fn has_wide_misses<'a>(samples: impl Iterator<Item = &'a Sample>) -> bool {
    let miss_rates = samples.filter_map(|sample| sample.wide_miss_rate);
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
    /// Urgent learning competes with the searches, because it is what ends their overload.
    pub fn create_context(&self) -> Context<'_> {
        self.create_context_for(self.learning.is_overdue())
    }

    fn create_context_for(&self, is_overdue: bool) -> Context<'_> {
        let is_foreground = is_overdue || self.learning.is_urgent();
        let priority = if is_foreground { Priority::Foreground } else { Priority::Background };
        Context::new(&self.searcher.resources, priority)
    }

    pub async fn allows_calibrated_path(&self) -> Result<bool> {
        let model = self.index.load_model(&self.create_context()).await?;
        Ok(model.allows_calibrated_path() && !self.index.generation.calibration.misses_target())
    }

    /// Drops the samples that this index cannot search, as after a change of the attributes.
    pub async fn observe_samples(
        &self,
        samples: Vec<Sample>,
    ) -> Result<Vec<(Sample, Observation)>> {
        let observe_sample = |measurer: Self, _, sample: Sample| async move {
            let context = measurer.create_context();
            let answer = measurer.search_trial(&context, &sample, OBSERVATION_EFFORT).await?;
            let vector = sample.truth.vector.clone();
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

    /// Returns each sample that this index can search, with its recall at each effort of a curve. With `validates_all`,
    /// each gets a conservative search.
    pub async fn measure_samples(
        &self,
        samples: Vec<Sample>,
        validates_all: bool,
    ) -> Result<Vec<(Sample, QueryRecalls)>> {
        let measure_all = async |samples: Vec<Sample>, validated_count: usize| {
            // The newest samples are validated, and begin first. Those of the audits have had their conservative search.
            let measure_sample = move |measurer: Self, index, mut sample: Sample| async move {
                let context = measurer.create_context();
                measurer.find_true_neighbors(&context, &mut sample, false).await?;
                if index < validated_count {
                    // Such a search would delay the others by seconds.
                    let context = measurer.create_context_for(false);
                    measurer.find_true_neighbors(&context, &mut sample, true).await?;
                }
                let recalls = measurer.measure_curve(&context, &mut sample).await?;
                Ok((sample, recalls))
            };
            let measured =
                self.run_tasks(samples.into_iter().rev().collect(), measure_sample).await;
            measured.map(|it| Vec::from_iter(it.into_iter().rev()))
        };
        let mut samples = Vec::from_iter(samples.into_iter().filter_map(|it| self.bind_sample(it)));
        if !validates_all && !has_wide_misses(samples.iter()) {
            let measured = measure_all(samples, VALIDATED_SAMPLE_COUNT).await?;
            if !has_wide_misses(measured.iter().map(|(sample, _)| sample)) {
                return Ok(measured);
            }
            samples = measured.into_iter().map(|(sample, _)| sample).collect();
        }
        measure_all(samples, usize::MAX).await
    }

    /// Searches as a client does. Returns `None` unless that takes the calibrated path.
    pub async fn audit_query(
        &self,
        context: &Context<'_>,
        query: LiveQuery,
    ) -> Result<Option<(Membership, Sample, f64)>> {
        let path = load_calibrated_path(context, &self.index, Some(PROMISED_RECALL)).await?;
        let Some((mut sample, path)) = self.bind_sample(Sample::new(query)).zip(path) else {
            return Ok(None);
        };
        let plan = self.create_plan(&sample, PathChoice::Auto(path));
        let answer = self.search_sample(context, &sample, plan).await?;
        let Some(membership) = answer.membership else { return Ok(None) };
        self.find_true_neighbors(context, &mut sample, true).await?;
        let results = self.resolve_results(context, &mut sample, answer).await?;
        let recall = self.compute_recall(&sample, &results);
        Ok(Some((membership, sample, recall)))
    }

    /// Runs `task` for each of `samples` with its index, and keeps their order.
    async fn run_tasks<T: Send + 'static, Task: Future<Output = Result<T>> + Send + 'static>(
        &self,
        samples: Vec<Sample>,
        task: impl Fn(Self, usize, Sample) -> Task,
    ) -> Result<Vec<T>> {
        let resources = &self.searcher.resources;
        let spawn_task = |(index, sample)| {
            let task = task(self.clone(), index, sample);
            resources.environment.spawn_scoped(async move { Result::<_>::Ok((index, task.await?)) })
        };
        let tasks = stream::iter(samples.into_iter().enumerate()).map(spawn_task);
        let concurrency = compute_search_concurrency(&self.searcher);
        let mut results: Vec<(usize, T)> =
            tasks.buffer_unordered(concurrency).try_collect().await?;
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

    async fn measure_curve(
        &self,
        context: &Context<'_>,
        sample: &mut Sample,
    ) -> Result<QueryRecalls> {
        let mut trials: Vec<Vec<Neighbor>> = Vec::new();
        for effort in CURVE_EFFORTS {
            let answer = self.search_trial(context, sample, effort).await?;
            trials.push(self.resolve_results(context, sample, answer).await?);
            let is_complete = |rows: &Vec<_>| self.compute_recall(sample, rows) >= COMPLETE_RECALL;
            if trials.last_chunk::<2>().is_some_and(|last| last.iter().all(is_complete)) {
                break;
            }
        }
        // A later trial may have found a row that the reference has missed.
        Ok(std::array::from_fn(|index| {
            self.compute_recall(sample, &trials[index.min(trials.len() - 1)])
        }))
    }

    /// Makes the reference searches that `sample` lacks: the wide one, and with `is_validated` the conservative one.
    async fn find_true_neighbors(
        &self,
        context: &Context<'_>,
        sample: &mut Sample,
        is_validated: bool,
    ) -> Result<()> {
        self.get_evaluator(context)
            .retain_indexed_rows(std::slice::from_mut(&mut sample.truth))
            .await?;
        let row_count = self.index.generation.count_encoded_rows();
        if !sample.has_neighbors(row_count) {
            let plan = self.create_plan(sample, PathChoice::Trial);
            let plan = IndexPlan { effort: WIDE_REFERENCE_EFFORT, ..plan };
            let rows = self.search_new_neighbors(context, sample, plan).await?;
            sample.truth.add_neighbors(rows);
            (sample.reference_row_count, sample.is_validated) = (row_count, false);
        }
        if is_validated && !sample.is_validated {
            let plan = self.create_plan(sample, PathChoice::Conservative);
            let rows = self.search_new_neighbors(context, sample, plan).await?;
            let max_distance = sample.truth.get_kth_distance(sample.k);
            let missed_count = rows.iter().filter(|row| row.distance < max_distance).count();
            sample.truth.add_neighbors(rows);
            sample.wide_miss_rate = Some(missed_count as f64 / sample.k as f64);
            sample.is_validated = true;
        }
        Ok(())
    }

    /// Searches for the spare rows too. Returns those that `sample` does not know, with their exact distances.
    async fn search_new_neighbors(
        &self,
        context: &Context<'_>,
        sample: &Sample,
        plan: IndexPlan,
    ) -> Result<Vec<Neighbor>> {
        let (k, metric) =
            (sample.k + sample.count_spare_rows(), self.view.snapshot.get_settings().metric);
        let mut rows =
            self.search_sample(context, sample, IndexPlan { k, ..plan }).await?.neighbors;
        rows.retain(|row| sample.truth.needs_distance(metric, k, row));
        Box::pin(rescore_neighbors(context, &self.view, &sample.truth.vector, &mut rows)).await?;
        rows.truncate(k);
        Ok(rows)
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

    /// With the effort and the parameters of a client's conservative search.
    fn create_plan(&self, sample: &Sample, path: PathChoice) -> IndexPlan {
        let filter = sample.truth.selection.get_filter().cloned();
        IndexPlan {
            k: sample.k,
            effort: select_effort(&self.index.generation),
            parameters: &StopParameters::FITTED,
            options: RowOptions { filter, ..RowOptions::default() },
            path,
        }
    }

    /// Searches as the calibrated path does at `effort`.
    async fn search_trial(
        &self,
        context: &Context<'_>,
        sample: &Sample,
        effort: f32,
    ) -> Result<Answer> {
        let plan = self.create_plan(sample, PathChoice::Trial);
        let plan = IndexPlan { effort, parameters: &StopParameters::CALIBRATED, ..plan };
        self.search_sample(context, sample, plan).await
    }

    async fn search_sample(
        &self,
        context: &Context<'_>,
        sample: &Sample,
        plan: IndexPlan,
    ) -> Result<Answer> {
        // An urgent search runs in this task, and may never wait.
        tokio::task::yield_now().await;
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
