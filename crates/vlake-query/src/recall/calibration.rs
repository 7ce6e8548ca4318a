//! Finds the smallest `search_effort` at which each class of queries keeps the recall promise.
//!
//! A calibration is bounded by its work and has no timeout, so it takes longer on a busy node and
//! has the same result: one reference search for each query, and at most six cheaper ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use vlake_catalog::{Generation, Snapshot};
use vlake_cluster::{Role, Service};
use vlake_core::{Error, Neighbor, Priority, Result};
use vlake_index::{Calibration, PROMISED_K, REFERENCE_EFFORT, compute_recall};

use super::RecallMonitor;
use crate::admission::Context;
use crate::cache::hints::Origin;
use crate::cache::{IndexView, TableState};
use crate::fan_out::{CALL_TIMEOUT, Peers};
use crate::search::{Searcher, search_index};

const CALIBRATE: Service<(Origin, Generation), f32> = Service::new("query.calibrate.v1");

/// Fewer live queries than this say too little about the recall of their class.
pub(crate) const MIN_CLASS_SIZE: usize = 16;

/// The searches in flight for each thread of the cluster's query nodes, and their limit. On a busy
/// cluster each round of a search waits for the background threads of its slowest owner.
const SEARCHES_PER_THREAD: usize = 2;
const MAX_CONCURRENT_SEARCH_COUNT: usize = 128;

/// Measures recall on one index, at background priority.
pub(crate) struct Evaluator<'a> {
    peers: &'a Peers,
    context: Context<'a>,
    table: &'a Arc<TableState>,
    index: &'a Arc<IndexView>,
}

/// A query with its true neighbors.
pub(crate) struct Trial {
    vector: Arc<[f32]>,
    /// A stored row finds itself, which a real query would not.
    is_stored_row: bool,
    expected: Vec<Neighbor>,
}

impl Trial {
    /// The distance of the farthest true neighbor.
    pub fn get_radius(&self) -> f64 {
        self.expected.last().map_or(0.0, |neighbor| neighbor.distance)
    }
}

/// Splits live queries into the quarter that lies farthest from the rows, and the rest. The former
/// holds cross-modal queries and new topics, whose low recall a mean over all would hide.
pub(crate) fn split_classes<T>(queries: &mut [T], get_radius: impl Fn(&T) -> f64) -> Vec<&[T]> {
    queries.sort_by(|left, right| get_radius(right).total_cmp(&get_radius(left)));
    let far_count = queries.len() / 4;
    let (far, near) = queries.split_at(if far_count < MIN_CLASS_SIZE { 0 } else { far_count });
    [far, near].into_iter().filter(|class| class.len() >= MIN_CLASS_SIZE).collect()
}

impl<'a> Evaluator<'a> {
    pub fn new(
        searcher: &'a Searcher,
        table: &'a Arc<TableState>,
        index: &'a Arc<IndexView>,
    ) -> Self {
        let context = Context::new(&searcher.resources, Priority::Background);
        Self { peers: &searcher.peers, context, table, index }
    }

    /// The CPU time of the searches so far, on this node and on its peers. Returns `None` if they
    /// read the store, whose cost is not CPU time.
    pub fn get_cpu_time(&self) -> Option<Duration> {
        (self.context.get_read_count() == 0).then(|| self.context.get_cpu_time())
    }

    pub async fn create_trial(&self, vector: Arc<[f32]>, is_stored_row: bool) -> Result<Trial> {
        let mut trial = Trial { vector, is_stored_row, expected: Vec::new() };
        trial.expected = self.search(&trial, REFERENCE_EFFORT).await?;
        Ok(trial)
    }

    pub async fn measure_recall(&self, trial: &Trial, effort: f32) -> Result<f64> {
        Ok(compute_recall(&self.search(trial, effort).await?, &trial.expected))
    }

    /// The classes are the model's sample of stored rows, and those of `live_queries`. The result
    /// is below `previous_effort` only if enough live queries have shown that it suffices.
    pub async fn find_effort(
        &self,
        live_queries: Vec<Arc<[f32]>>,
        previous_effort: f32,
    ) -> Result<f32> {
        let model = self.index.load_model(&self.context).await?;
        let stored_rows = model.get_sample_queries().map(Arc::from).collect();
        let stored_trials = self.create_trials(stored_rows, true).await?;
        let mut live_trials = self.create_trials(live_queries, false).await?;
        let mut classes = split_classes(&mut live_trials, Trial::get_radius);
        let min_effort = if classes.len() > 1 { 0.0 } else { previous_effort };
        classes.extend(Some(&stored_trials[..]).filter(|trials| !trials.is_empty()));

        let mut calibration = Calibration::new(previous_effort);
        while let Some(effort) = calibration.get_trial_effort().filter(|it| *it >= min_effort) {
            let mut min_recall = 1.0f64;
            for class in &classes {
                let recalls = class.iter().map(|trial| self.measure_recall(trial, effort));
                let recalls = self.run_all(recalls.collect()).await?;
                min_recall = min_recall.min(recalls.iter().sum::<f64>() / class.len() as f64);
            }
            calibration.record(min_recall);
        }
        Ok(calibration.finish())
    }

    /// Leaves out the queries that would begin after `max_calibration_read_count` reads of the store.
    async fn create_trials(
        &self,
        vectors: Vec<Arc<[f32]>>,
        is_stored_row: bool,
    ) -> Result<Vec<Trial>> {
        let max_read_count = self.context.get_read_count()
            + self.context.resources.options.max_calibration_read_count;
        let create_within_budget = |(index, vector)| async move {
            if index >= MIN_CLASS_SIZE && self.context.get_read_count() > max_read_count {
                return Ok(None);
            }
            self.create_trial(vector, is_stored_row).await.map(Some)
        };
        let trials = vectors.into_iter().enumerate().map(create_within_budget).collect();
        Ok(self.run_all(trials).await?.into_iter().flatten().collect())
    }

    /// Returns the results in the order of `searches`. A slow one does not delay the start of others.
    async fn run_all<T>(&self, searches: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
        let node_count = self.peers.cluster.get_view().filter_members(Role::Query).count().max(1);
        let thread_count = node_count * self.context.resources.get_thread_count();
        let concurrency = MAX_CONCURRENT_SEARCH_COUNT.min(SEARCHES_PER_THREAD * thread_count);
        let mut indexed_searches = Vec::new();
        for (index, search) in searches.into_iter().enumerate() {
            indexed_searches.push(search.map_ok(move |result| (index, result)));
        }
        let results = stream::iter(indexed_searches).buffer_unordered(concurrency);
        Ok(results.try_collect::<BTreeMap<_, _>>().await?.into_values().collect())
    }

    async fn search(&self, trial: &Trial, effort: f32) -> Result<Vec<Neighbor>> {
        let skipped_count = usize::from(trial.is_stored_row);
        let k = PROMISED_K + skipped_count;
        let answer = search_index(
            self.peers,
            &self.context,
            self.table,
            self.index,
            &trial.vector,
            k,
            effort,
        );
        Ok(answer.await?.neighbors.into_iter().take(k).skip(skipped_count).collect())
    }
}

pub(crate) async fn request_calibration(
    peers: &Peers,
    seen: &Snapshot,
    generation: &Generation,
) -> Result<f32> {
    let members = peers.cluster.get_view();
    let request = (Origin::new(seen), generation.clone());
    let mut result = Err(Error::unavailable("no query node is alive to calibrate the generation"));
    for member in members.select_owners(Role::Query, seen.get_uuid() as u64, 2) {
        result =
            peers.call_while_reachable(&member.address, &CALIBRATE, &request, CALL_TIMEOUT).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

pub(crate) fn register_service(monitor: &Arc<RecallMonitor>) {
    let peers = &monitor.searcher.peers;
    peers.register_handler(&CALIBRATE, monitor, |monitor, (origin, generation)| async move {
        let searcher = &monitor.searcher;
        let (table, head) = origin.load_head(&searcher.cache).await?;
        let index =
            Arc::new(IndexView::new(&searcher.cache, &head.snapshot, Arc::new(generation), true));
        let live_queries = monitor.get_window(&table).lock().list_queries(&head.snapshot);
        let previous_effort = head.index.as_ref().unwrap_or(&index).generation.search_effort;
        Evaluator::new(searcher, &table, &index).find_effort(live_queries, previous_effort).await
    });
}
