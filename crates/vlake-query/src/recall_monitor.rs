//! Repeats a sample of live queries with a far larger effort, exports the recall that this shows,
//! and commits a higher `search_effort` when a class of queries falls below the promise.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use vlake_catalog::{Operation, Snapshot};
use vlake_core::Result;

use crate::calibration::{Evaluator, split_classes};
use crate::engine::Engine;
use crate::table::TableState;

/// A class needs this recall, less its standard error. The reference search shares the loss from the
/// 8-bit codes, so this is well above the promised 0.95, and just below the target of a calibration.
const MIN_RECALL: f64 = 0.965;
/// The typical standard deviation of one query's recall.
const RECALL_DEVIATION: f64 = 0.07;

/// Until a table's window is full, the monitor gets this multiple of its CPU share.
const INITIAL_SHARE_FACTOR: f64 = 8.0;

type SampledQuery = (Arc<TableState>, Arc<[f32]>);

/// Hands the monitor the next query after it asks for one.
#[derive(Default)]
pub(crate) struct Sampler {
    is_waiting: AtomicBool,
    sender: Mutex<Option<oneshot::Sender<SampledQuery>>>,
}

impl Sampler {
    /// Costs one relaxed load unless the query is taken.
    pub fn offer(&self, table: &Arc<TableState>, vector: &[f32]) {
        if self.is_waiting.load(Ordering::Relaxed)
            && self.is_waiting.swap(false, Ordering::AcqRel)
            && let Some(sender) = self.sender.lock().take()
        {
            sender.send((table.clone(), vector.into())).ok();
        }
    }

    async fn take_query(&self) -> Option<SampledQuery> {
        let (sender, receiver) = oneshot::channel();
        *self.sender.lock() = Some(sender);
        self.is_waiting.store(true, Ordering::Release);
        receiver.await.ok()
    }
}

#[derive(Clone)]
struct Sample {
    vector: Arc<[f32]>,
    radius: f64,
    recall: f64,
}

/// The latest samples of one table.
#[derive(Default)]
pub(crate) struct SampleWindow {
    table_uuid: u128,
    samples: VecDeque<Sample>,
    /// The samples since the last decision.
    new_count: usize,
}

impl SampleWindow {
    pub fn list_queries(&self, snapshot: &Snapshot) -> Vec<Arc<[f32]>> {
        let samples = self.samples.iter().filter(|_| self.table_uuid == snapshot.get_uuid());
        samples.map(|sample| sample.vector.clone()).collect()
    }

    /// Returns whether the window has been filled since this last returned true.
    fn push(&mut self, table_uuid: u128, sample: Sample, capacity: usize) -> bool {
        if self.table_uuid != table_uuid {
            *self = Self { table_uuid, ..Self::default() };
        }
        if self.samples.len() >= capacity {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.new_count = (self.new_count + 1) % capacity;
        self.new_count == 0
    }

    /// Returns the recall of all samples, and the recall and size of each class that has enough.
    fn compute_recalls(&self) -> (f64, Vec<(f64, usize)>) {
        let compute_mean = |samples: &[Sample]| {
            samples.iter().map(|sample| sample.recall).sum::<f64>() / samples.len() as f64
        };
        let mut samples: Vec<_> = self.samples.iter().cloned().collect();
        let mean = compute_mean(&samples);
        let classes = split_classes(&mut samples, |sample| sample.radius);
        (mean, classes.into_iter().map(|class| (compute_mean(class), class.len())).collect())
    }
}

pub(crate) async fn run_monitor(engine: Arc<Engine>) {
    let (options, thread_count) =
        (&engine.options, engine.environment.compute().get_thread_count());
    while options.monitor_cpu_share > 0.0
        && let Some((table, vector)) = engine.sampler.take_query().await
    {
        let started_at = Instant::now();
        let result = measure_query(&engine, &table, vector).await;
        // The elapsed time is an upper bound of the CPU time.
        let mut core_count = options.monitor_cpu_share * thread_count as f64;
        if table.samples.lock().samples.len() < options.monitor_window_size {
            core_count *= INITIAL_SHARE_FACTOR;
        }
        let pause = started_at.elapsed().div_f64(core_count);
        let result = match result {
            Ok(true) => recalibrate(&engine, &table).await,
            other => other.map(drop),
        };
        if let Err(error) = result {
            tracing::warn!(table = table.handle.get_name(), %error, "recall monitor failed");
        }
        sleep(pause.max(options.monitor_interval)).await;
    }
}

/// Returns whether the table needs a new calibration.
async fn measure_query(
    engine: &Arc<Engine>,
    table: &Arc<TableState>,
    vector: Arc<[f32]>,
) -> Result<bool> {
    let Some(index) = table.get_head_view(engine).and_then(|view| view.index.clone()) else {
        return Ok(false);
    };
    // The table may have been created again since the query.
    vlake_table::validate_vector(index.snapshot.get_settings(), &vector)?;
    let evaluator = Evaluator::new(engine, table, &index);
    let trial = evaluator.create_trial(vector.clone(), false).await?;
    let recall = evaluator.measure_recall(&trial, index.generation.search_effort).await?;

    let sample = Sample { vector, radius: trial.get_radius(), recall };
    let mut window = table.samples.lock();
    let is_full =
        window.push(index.snapshot.get_uuid(), sample, engine.options.monitor_window_size);
    let (mean_recall, classes) = window.compute_recalls();
    let name = table.handle.get_name().to_owned();
    metrics::gauge!("vlake_query_measured_recall", "table" => name.clone()).set(mean_recall);
    if let Some(recall) = classes.iter().map(|(recall, _)| *recall).reduce(f64::min) {
        metrics::gauge!("vlake_query_min_class_recall", "table" => name).set(recall);
    }
    let is_low = |&(recall, size): &(f64, usize)| {
        recall < MIN_RECALL - RECALL_DEVIATION / (size as f64).sqrt()
    };
    Ok(is_full && classes.iter().any(is_low))
}

/// Only raises the effort: another node may see harder queries. The next generation starts anew.
async fn recalibrate(engine: &Arc<Engine>, table: &Arc<TableState>) -> Result<()> {
    let Some(index) = table.get_head_view(engine).and_then(|view| view.index.clone()) else {
        return Ok(());
    };
    let queries = table.samples.lock().list_queries(&index.snapshot);
    let evaluator = Evaluator::new(engine, table, &index);
    let search_effort = evaluator.find_effort(queries, index.generation.search_effort).await?;
    let head = table.handle.get_fresh_head().await?;
    if let Some(current) = head.get_generation()
        && current.model == index.generation.model
        && current.search_effort < search_effort
    {
        let (generation, previous_effort) = (current.number, current.search_effort);
        table
            .handle
            .commit(&head, Operation::SetSearchEffort { generation, search_effort })
            .await?;
        tracing::info!(
            table = head.get_table_name(),
            previous_effort,
            search_effort,
            "recalibrated"
        );
        metrics::counter!("vlake_query_recalibrations_total").increment(1);
    }
    Ok(())
}
