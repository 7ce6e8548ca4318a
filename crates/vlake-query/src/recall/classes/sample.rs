//! A sample query, and the tasks that observe it, find its true neighbors and measure its recall.
//!
//! The neighbors come from a *wide reference*: a search without the conservative checks at many times the usual effort,
//! whose cost is sublinear. A conservative search, which may read the whole index, validates that for some samples.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, FileId, Metric, Neighbor, Result};
use vlake_filter::ExcludedRows;
use vlake_index::{
    CURVE_EFFORTS, EffortRecalls, Membership, PROMISED_K, PROMISED_RECALL, RowOptions,
    SearchFeatures, SearchKind, StopParameters, normalize_query,
};
use vlake_table::{TestQuery, validate_vector};

use crate::recall::evaluator::{Evaluator, WIDE_REFERENCE_EFFORT};
use crate::recall::tasks::Task;
use crate::search::copies::{ResultPositions, list_result_positions};
use crate::search::traffic::LiveQuery;
use crate::search::{
    Answer, IndexPlan, MAX_CHANGED_SHARE, PathChoice, bind_filter_text, load_calibrated_path,
    rescore_neighbors, search_index, select_effort,
};

/// The effort of the search that measures a query's features. It is near that of most calibrated searches.
const OBSERVATION_EFFORT: f32 = 0.5;
/// The neighbors still hold on an index with this times the rows, as on a pending generation that lacks the newest ones.
const MIN_ROW_RATIO: f64 = 0.9;
/// A curve ends at the second effort in a row with this recall.
const COMPLETE_RECALL: f64 = 0.995;
/// A bound filter takes about this many times the bytes of its text.
const FILTER_SIZE_FACTOR: usize = 4;

/// A *settled* neighbor is in a base run, and was in the table when its query arrived. The others are easier to find than
/// those of later searches: a search scans deltas whole, and a client may have added the item for which it had searched.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct QueryRecalls {
    /// Of all neighbors.
    pub all: EffortRecalls,
    /// Of the settled ones.
    pub settled: EffortRecalls,
    /// Their number, relative to `k`. It is also below 1 if fewer than `k` rows match.
    pub settled_share: f64,
}

/// A repetition of a client's search on the calibrated path.
pub(super) struct AuditedSearch {
    pub membership: Membership,
    pub sample: Sample,
    pub recall: f64,
    /// Measured only if `recall` is below 1.
    pub effort_recalls: Option<EffortRecalls>,
    /// Whether it had to leave out a correction that the table could not commit.
    pub omits_correction: bool,
}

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
    pub wide_miss_rate: Option<f64>,
    /// The reported searches for this query and for its copies.
    pub search_count: usize,
    /// Those of them that were conservative or in a margin, while the pool had the query in its present stratum.
    #[serde(skip)]
    pub outlier_search_count: usize,
    /// The highest squared distance of the copies.
    pub copy_distance: f32,
    /// See [`LiveQuery::file_id_end`].
    file_id_end: FileId,
    /// The row from which the query was made. Its searches exclude that row, which a live query would not have.
    source_row: Option<(FileId, u32)>,
}

impl Sample {
    pub fn new(LiveQuery { vector, k, filter, file_id_end, .. }: LiveQuery) -> Self {
        Self {
            truth: TestQuery::new(vector, false),
            k: k.max(PROMISED_K),
            filter,
            reference_row_count: 0,
            is_validated: false,
            wide_miss_rate: None,
            search_count: 1,
            outlier_search_count: 0,
            copy_distance: 0.0,
            file_id_end,
            source_row: None,
        }
    }

    /// For a search that was conservative or in a margin.
    pub fn for_outlier(query: LiveQuery) -> Self {
        Self { outlier_search_count: 1, ..Self::new(query) }
    }

    /// Returns a sample of the same search for another `vector`, without neighbors.
    pub fn replace_vector(self, vector: Arc<[f32]>) -> Self {
        let Self { k, filter, file_id_end, source_row, .. } = self;
        let query = LiveQuery { vector, k, filter, file_id_end, ..LiveQuery::default() };
        Self { source_row, ..Self::new(query) }
    }

    /// `truth` has the exact neighbors of a stored row among `row_count` rows, so the sample needs no reference search.
    pub fn for_stored_row(truth: TestQuery, metric: Metric, row_count: u64) -> Self {
        let (vector, file_id_end) = (normalize_query(metric, &truth.vector), FileId::MAX);
        let (truth, source_row) = truth.remove_own_row(metric, vector.clone());
        let query = LiveQuery { vector, k: PROMISED_K, file_id_end, ..LiveQuery::default() };
        let sample = Self::new(query);
        Self { truth, source_row, reference_row_count: row_count, is_validated: true, ..sample }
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
            && (MIN_ROW_RATIO..=1.0 + MAX_CHANGED_SHARE)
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

/// Finds the features and the results of its query.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Observe(pub Sample);

impl Task for Observe {
    type Output = (SearchFeatures, ResultPositions);
    const SERVICE_NAME: &'static str = "query.observe_sample.v1";

    async fn run(self, evaluator: &Evaluator<'_>) -> Result<Self::Output> {
        let sample = evaluator.bind_sample(self.0)?;
        let answer = evaluator.search_trial(&sample, OBSERVATION_EFFORT).await?;
        Ok((answer.features, list_result_positions(&answer.neighbors)))
    }
}

/// Makes both reference searches, unless the sample has had them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Validate(pub Sample);

impl Task for Validate {
    type Output = Sample;
    const SERVICE_NAME: &'static str = "query.validate_sample.v1";

    async fn run(self, evaluator: &Evaluator<'_>) -> Result<Sample> {
        let mut sample = evaluator.bind_sample(self.0)?;
        evaluator.find_true_neighbors(&mut sample, true).await?;
        Ok(sample)
    }
}

/// Measures the recall at each effort of a curve.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MeasureCurve(pub Sample);

impl Task for MeasureCurve {
    type Output = (Sample, QueryRecalls);
    const SERVICE_NAME: &'static str = "query.measure_curve.v1";

    async fn run(self, evaluator: &Evaluator<'_>) -> Result<Self::Output> {
        let mut sample = evaluator.bind_sample(self.0)?;
        evaluator.find_true_neighbors(&mut sample, false).await?;
        let recalls = evaluator.measure_curve(&mut sample).await?;
        Ok((sample, recalls))
    }
}

impl Evaluator<'_> {
    /// Gives `sample` its bound filter. Fails if this index cannot search it, as after a change of the attributes.
    pub(super) fn bind_sample(&self, mut sample: Sample) -> Result<Sample> {
        let snapshot = &self.view.snapshot;
        validate_vector(snapshot.get_settings(), &sample.truth.vector)?;
        sample.truth.selection = bind_filter_text(snapshot, sample.filter.as_deref())?;
        match self.can_search(&sample.truth) {
            true => Ok(sample),
            false => Err(Error::conflict("index lacks an attribute of the sample's filter")),
        }
    }

    /// Searches as a client does. Returns `None` unless that takes the calibrated path. Only with `is_validated` does
    /// a conservative search follow the wide reference.
    pub(super) async fn audit_query(
        &self,
        query: LiveQuery,
        is_validated: bool,
    ) -> Result<Option<AuditedSearch>> {
        let (target, allows_correction) = (Some(PROMISED_RECALL), query.allows_local_correction);
        let omits_correction = !allows_correction && self.index.get_corrected_classes().is_some();
        let path =
            load_calibrated_path(self.context, self.index, target, allows_correction).await?;
        let Some((mut sample, path)) = self.bind_sample(Sample::new(query)).ok().zip(path) else {
            return Ok(None);
        };
        let plan = self.create_plan(&sample, PathChoice::Auto(path));
        let answer = self.search_sample(&sample, plan).await?;
        let Some(membership) = answer.membership else { return Ok(None) };
        self.find_true_neighbors(&mut sample, is_validated).await?;
        let results = self.resolve_results(&mut sample.truth, sample.k, answer.neighbors).await?;
        let recall = self.compute_sample_recall(&sample, &results);
        let effort_recalls = match recall < 1.0 {
            true => Some(self.measure_curve(&mut sample).await?.all),
            false => None,
        };
        Ok(Some(AuditedSearch { membership, sample, recall, effort_recalls, omits_correction }))
    }

    async fn measure_curve(&self, sample: &mut Sample) -> Result<QueryRecalls> {
        let mut trials: Vec<Vec<Neighbor>> = Vec::new();
        for effort in CURVE_EFFORTS {
            let answer = self.search_trial(sample, effort).await?;
            trials.push(self.resolve_results(&mut sample.truth, sample.k, answer.neighbors).await?);
            let is_complete =
                |rows: &Vec<_>| self.compute_sample_recall(sample, rows) >= COMPLETE_RECALL;
            if trials.last_chunk::<2>().is_some_and(|last| last.iter().all(is_complete)) {
                break;
            }
        }
        // A later trial may have found a row that the reference has missed.
        let get_trial = |index: usize| &trials[index.min(trials.len() - 1)];
        let all: EffortRecalls =
            std::array::from_fn(|index| self.compute_sample_recall(sample, get_trial(index)));
        let base_ends = self.index.generation.bases.iter().map(|base| base.file_id_end);
        let settled_end = base_ends.fold(sample.file_id_end, FileId::min);
        let neighbors = sample.truth.get_nearest_rows(sample.k);
        let settled_rows = Vec::from_iter(neighbors.iter().filter(|it| it.file_id < settled_end));
        let settled = std::array::from_fn(|index| {
            let found = BTreeSet::from_iter(get_trial(index).iter().map(|it| (it.file_id, it.row)));
            let absent = settled_rows.iter().filter(|it| !found.contains(&(it.file_id, it.row)));
            // A row that ties with an absent one is as good.
            let missed_count =
                (absent.count() as f64).min((1.0 - all[index]) * neighbors.len() as f64);
            1.0 - missed_count / settled_rows.len().max(1) as f64
        });
        let settled_share = settled_rows.len() as f64 / sample.k as f64;
        Ok(QueryRecalls { all, settled, settled_share })
    }

    /// Makes the reference searches that `sample` lacks: the wide one, and with `is_validated` the conservative one.
    async fn find_true_neighbors(&self, sample: &mut Sample, is_validated: bool) -> Result<()> {
        self.retain_indexed_rows(std::slice::from_mut(&mut sample.truth)).await?;
        let row_count = self.index.generation.count_encoded_rows();
        if !sample.has_neighbors(row_count) {
            let plan = self.create_plan(sample, PathChoice::Trial);
            let plan = IndexPlan { effort: WIDE_REFERENCE_EFFORT, ..plan };
            let rows = self.search_new_neighbors(sample, plan).await?;
            sample.truth.add_neighbors(rows);
            (sample.reference_row_count, sample.is_validated) = (row_count, false);
        }
        if is_validated && !sample.is_validated {
            let plan = self.create_plan(sample, PathChoice::Conservative);
            let rows = self.search_new_neighbors(sample, plan).await?;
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
        sample: &Sample,
        plan: IndexPlan,
    ) -> Result<Vec<Neighbor>> {
        let (k, metric) =
            (sample.k + sample.count_spare_rows(), self.view.snapshot.get_settings().metric);
        let mut rows = self.search_sample(sample, IndexPlan { k, ..plan }).await?.neighbors;
        rows.retain(|row| sample.truth.needs_distance(metric, k, row));
        Box::pin(rescore_neighbors(self.context, self.view, &sample.truth.vector, &mut rows))
            .await?;
        rows.truncate(k);
        Ok(rows)
    }

    fn compute_sample_recall(&self, sample: &Sample, results: &[Neighbor]) -> f64 {
        sample.truth.compute_recall(self.view.snapshot.get_settings().metric, sample.k, results)
    }

    /// With the effort and the parameters of a client's conservative search.
    fn create_plan(&self, sample: &Sample, path: PathChoice) -> IndexPlan {
        let filter = sample.truth.selection.get_filter().cloned();
        let excluded_rows = sample.source_row.map(|position| ExcludedRows::new(vec![position]));
        IndexPlan {
            k: sample.k,
            effort: select_effort(&self.index.generation),
            parameters: &StopParameters::FITTED,
            options: RowOptions { filter, excluded_rows, ..RowOptions::default() },
            path,
        }
    }

    /// Searches as the calibrated path does at `effort`.
    async fn search_trial(&self, sample: &Sample, effort: f32) -> Result<Answer> {
        let plan = self.create_plan(sample, PathChoice::Trial);
        let plan = IndexPlan { effort, parameters: &StopParameters::CALIBRATED, ..plan };
        self.search_sample(sample, plan).await
    }

    async fn search_sample(&self, sample: &Sample, plan: IndexPlan) -> Result<Answer> {
        // An urgent search runs in this task, and may never wait.
        tokio::task::yield_now().await;
        Box::pin(search_index(
            &self.searcher.peers,
            self.context,
            self.table,
            self.index,
            &sample.truth.vector,
            plan,
        ))
        .await
    }
}
