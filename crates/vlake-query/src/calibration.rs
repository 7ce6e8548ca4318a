//! Finds the smallest `search_effort` at which each class of queries keeps the recall promise.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout};
use vlake_catalog::{Generation, Snapshot};
use vlake_cluster::{Role, Service};
use vlake_core::{Error, Neighbor, Priority, Result};
use vlake_index::{Calibration, PROMISED_K, REFERENCE_EFFORT, compute_recall};

use crate::context::Context;
use crate::engine::Engine;
use crate::fan_out::CALL_TIMEOUT;
use crate::hints::{Origin, call_while_reachable};
use crate::index_search::{Answer, search_index};
use crate::index_view::IndexView;
use crate::table::TableState;

const CALIBRATE: Service<(Origin, Generation), f32> = Service::new("query.calibrate.v1");

/// Fewer live queries than this say too little about the recall of their class.
pub(crate) const MIN_CLASS_SIZE: usize = 16;

/// A larger table gets a multiple of `calibration_timeout`: its searches cost more, and its
/// rebuild takes so long that the wait matters less.
const VALUE_COUNT_PER_TIMEOUT: u64 = 1 << 30;
const MAX_TIMEOUT_FACTOR: u64 = 6;

/// The least CPU time that a search takes for each row that it scans.
const MIN_NANOSECONDS_PER_ROW: u64 = 5;

/// Measures recall on one index, at background priority.
pub(crate) struct Evaluator<'a> {
    context: Context<'a>,
    table: &'a Arc<TableState>,
    index: &'a Arc<IndexView>,
    scanned_row_count: AtomicU64,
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
        engine: &'a Arc<Engine>,
        table: &'a Arc<TableState>,
        index: &'a Arc<IndexView>,
    ) -> Self {
        let context = Context::new(engine, Priority::Background);
        Self { context, table, index, scanned_row_count: AtomicU64::new(0) }
    }

    /// Estimates the CPU time of the searches so far, on this node and on its peers. Returns `None`
    /// if they read the store, whose cost is not CPU time.
    pub fn estimate_cpu_time(&self) -> Option<Duration> {
        let row_count = self.scanned_row_count.load(Ordering::Relaxed);
        let scan_time = Duration::from_nanos(row_count * MIN_NANOSECONDS_PER_ROW);
        (self.context.get_read_count() == 0).then(|| scan_time.max(self.context.get_cpu_time()))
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
        let snapshot = &self.index.snapshot;
        let value_count = snapshot.get_row_count() * snapshot.get_settings().dimension as u64;
        let size_factor = (value_count / VALUE_COUNT_PER_TIMEOUT).clamp(1, MAX_TIMEOUT_FACTOR);
        let duration = self.context.engine.options.calibration_timeout * size_factor as u32;
        let mut effort = previous_effort;
        match timeout(duration, self.run_trials(live_queries, duration / 4, &mut effort)).await {
            Ok(result) => result?,
            Err(_) => {
                let table = snapshot.get_table_name();
                tracing::warn!(table, ?duration, effort, "calibration timed out");
            }
        }
        Ok(effort)
    }

    /// Leaves out the queries whose reference search has not begun within `class_duration`.
    async fn create_trials(
        &self,
        vectors: Vec<Arc<[f32]>>,
        is_stored_row: bool,
        class_duration: Duration,
    ) -> Result<Vec<Trial>> {
        let started_at = Instant::now();
        let create_in_time = |(index, vector)| async move {
            if index >= MIN_CLASS_SIZE && started_at.elapsed() > class_duration {
                return Ok(None);
            }
            self.create_trial(vector, is_stored_row).await.map(Some)
        };
        let trials = self.run_all(vectors.into_iter().enumerate().map(create_in_time).collect());
        Ok(trials.await?.into_iter().flatten().collect())
    }

    /// Starts from `best_effort`, and keeps the best estimate there in case it is cancelled.
    async fn run_trials(
        &self,
        live_queries: Vec<Arc<[f32]>>,
        class_duration: Duration,
        best_effort: &mut f32,
    ) -> Result<()> {
        let model = self.index.load_model(&self.context).await?;
        let stored_rows = model.get_sample_queries().map(Arc::from).collect();
        let stored_trials = self.create_trials(stored_rows, true, class_duration).await?;
        let mut live_trials = self.create_trials(live_queries, false, class_duration).await?;
        let mut classes = split_classes(&mut live_trials, Trial::get_radius);
        let min_effort = if classes.len() > 1 { 0.0 } else { *best_effort };
        classes.extend(Some(&stored_trials[..]).filter(|trials| !trials.is_empty()));

        let mut calibration = Calibration::new(*best_effort);
        while let Some(effort) = calibration.get_trial_effort().filter(|it| *it >= min_effort) {
            *best_effort = best_effort.max(effort);
            let mut min_recall = 1.0f64;
            for class in &classes {
                let recalls = class.iter().map(|trial| self.measure_recall(trial, effort));
                let recalls = self.run_all(recalls.collect()).await?;
                min_recall = min_recall.min(recalls.iter().sum::<f64>() / class.len() as f64);
            }
            calibration.record(min_recall);
        }
        *best_effort = calibration.finish();
        Ok(())
    }

    async fn run_all<T>(&self, searches: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
        let thread_count = self.context.engine.environment.get_compute().get_thread_count();
        stream::iter(searches).buffered(2 * thread_count).try_collect().await
    }

    async fn search(&self, trial: &Trial, effort: f32) -> Result<Vec<Neighbor>> {
        let skipped_count = usize::from(trial.is_stored_row);
        let k = PROMISED_K + skipped_count;
        let answer = search_index(&self.context, self.table, self.index, &trial.vector, k, effort);
        let Answer { neighbors, scanned_row_count, .. } = answer.await?;
        self.scanned_row_count.fetch_add(scanned_row_count, Ordering::Relaxed);
        Ok(neighbors.into_iter().take(k).skip(skipped_count).collect())
    }
}

pub(crate) async fn request_calibration(
    engine: &Engine,
    seen: &Snapshot,
    generation: &Generation,
) -> Result<f32> {
    let members = engine.cluster.get_view();
    let request = (Origin::new(seen), generation.clone());
    let mut result = Err(Error::unavailable("no query node is alive to calibrate the generation"));
    for member in members.select_owners(Role::Query, seen.get_uuid() as u64, 2) {
        result =
            call_while_reachable(engine, &member.address, &CALIBRATE, &request, CALL_TIMEOUT).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

pub(crate) fn register_service(engine: &Arc<Engine>) {
    engine.register_handler(&CALIBRATE, |engine, (origin, generation)| async move {
        let (table, head) = origin.load_head(&engine).await?;
        let index = Arc::new(IndexView::new(&engine, &head.snapshot, Arc::new(generation), true));
        let live_queries = table.samples.lock().list_queries(&head.snapshot);
        let previous_effort = head.index.as_ref().unwrap_or(&index).generation.search_effort;
        Evaluator::new(&engine, &table, &index).find_effort(live_queries, previous_effort).await
    });
}
