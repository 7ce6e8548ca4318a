//! Repeats a sample of live queries with a far larger effort, exports the recall that this shows,
//! and commits a higher `search_effort` when a class of queries falls below the promise.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::time::{Instant, sleep};
use vlake_catalog::{Operation, Snapshot};
use vlake_core::Result;
use vlake_table::validate_vector;

use super::RecallMonitor;
use super::calibration::{Evaluator, split_classes};
use crate::cache::{IndexView, TableState};

/// A class needs this recall, less its standard error. The reference search shares the loss from the
/// 8-bit codes, so this is well above the promised 0.95, and just below the target of a calibration.
const MIN_RECALL: f64 = 0.965;
/// The typical standard deviation of one query's recall.
const RECALL_DEVIATION: f64 = 0.07;

/// Before a window is full, the monitor decides at each quarter of it, and a class may lie this many
/// standard errors below the limit.
const EARLY_ERROR_COUNT: f64 = 3.0;

/// Until a table's window is full, the monitor gets this multiple of its CPU share.
const INITIAL_SHARE_FACTOR: f64 = 8.0;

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

    fn push(&mut self, table_uuid: u128, sample: Sample, capacity: usize) {
        if self.table_uuid != table_uuid {
            *self = Self { table_uuid, ..Self::default() };
        }
        if self.samples.len() >= capacity {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.new_count += 1;
    }

    /// Returns the recall and the size of each class of the newest `count` samples.
    fn compute_class_recalls(&self, count: usize) -> Vec<(f64, usize)> {
        let mut samples: Vec<_> = self.samples.iter().rev().take(count).collect();
        let classes = split_classes(&mut samples, |sample| sample.radius).into_iter();
        classes.map(|class| (compute_mean_recall(class.iter().copied()), class.len())).collect()
    }

    /// Judges the samples since the last decision, and returns whether their recall is too low.
    fn decide_calibration(&mut self, capacity: usize) -> bool {
        let is_full = self.new_count >= capacity;
        if !is_full && !self.new_count.is_multiple_of(capacity.div_ceil(4)) {
            return false;
        }
        let error_count = if is_full { 1.0 } else { EARLY_ERROR_COUNT };
        let is_low =
            self.compute_class_recalls(self.new_count).into_iter().any(|(recall, size)| {
                recall < MIN_RECALL - error_count * RECALL_DEVIATION / (size as f64).sqrt()
            });
        if is_full || is_low {
            self.new_count = 0;
        }
        is_low
    }

    fn export_recalls(&self, table_name: &str) {
        let labels = [("table", table_name.to_owned())];
        let mean_recall = compute_mean_recall(self.samples.iter());
        metrics::gauge!("vlake_query_measured_recall", &labels).set(mean_recall);
        let classes = self.compute_class_recalls(self.samples.len()).into_iter();
        if let Some(recall) = classes.map(|(recall, _)| recall).reduce(f64::min) {
            metrics::gauge!("vlake_query_min_class_recall", &labels).set(recall);
        }
    }
}

fn compute_mean_recall<'a>(samples: impl ExactSizeIterator<Item = &'a Sample>) -> f64 {
    let count = samples.len() as f64;
    samples.map(|sample| sample.recall).sum::<f64>() / count
}

pub(crate) async fn run_monitor(monitor: Arc<RecallMonitor>) {
    let searcher = &monitor.searcher;
    let (options, thread_count) =
        (&searcher.resources.options, searcher.resources.get_thread_count());
    while options.monitor_cpu_share > 0.0
        && let Some((table, vector)) = searcher.sampler.take_query().await
    {
        let index = table.get_head_view(&searcher.cache).and_then(|view| view.index.clone());
        let is_valid = |index: &Arc<IndexView>| {
            validate_vector(index.snapshot.get_settings(), &vector).is_ok()
        };
        let Some(index) = index.filter(is_valid) else {
            sleep(options.monitor_interval).await;
            continue;
        };
        let (evaluator, started_at) = (Evaluator::new(searcher, &table, &index), Instant::now());
        let sample = measure_query(&evaluator, &index, vector).await;
        // On a busy node the elapsed time is mostly a wait for a core, which must not slow the monitor.
        let cost = evaluator.get_cpu_time().unwrap_or_else(|| started_at.elapsed());
        let result = match sample {
            Ok(sample) => record_sample(&monitor, &table, &index.snapshot, sample).await,
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            tracing::warn!(table = table.handle.get_name(), %error, "recall monitor failed");
        }
        drop(index);
        let mut core_count = options.monitor_cpu_share * thread_count as f64;
        if monitor.get_window(&table).lock().samples.len() < options.monitor_window_size {
            core_count *= INITIAL_SHARE_FACTOR;
        }
        sleep(cost.div_f64(core_count).max(options.monitor_interval)).await;
    }
}

async fn measure_query(
    evaluator: &Evaluator<'_>,
    index: &IndexView,
    vector: Arc<[f32]>,
) -> Result<Sample> {
    let trial = evaluator.create_trial(vector.clone(), false).await?;
    let recall = evaluator.measure_recall(&trial, index.generation.search_effort).await?;
    Ok(Sample { vector, radius: trial.get_radius(), recall })
}

async fn record_sample(
    monitor: &RecallMonitor,
    table: &Arc<TableState>,
    snapshot: &Snapshot,
    sample: Sample,
) -> Result<()> {
    let is_low = {
        let window = monitor.get_window(table);
        let (mut window, capacity) =
            (window.lock(), monitor.searcher.resources.options.monitor_window_size);
        window.push(snapshot.get_uuid(), sample, capacity);
        window.export_recalls(snapshot.get_table_name());
        window.decide_calibration(capacity)
    };
    if is_low { recalibrate(monitor, table).await } else { Ok(()) }
}

/// Only raises the effort: another node may see harder queries. The next generation starts anew.
async fn recalibrate(monitor: &RecallMonitor, table: &Arc<TableState>) -> Result<()> {
    let searcher = &monitor.searcher;
    let Some(index) = table.get_head_view(&searcher.cache).and_then(|view| view.index.clone())
    else {
        return Ok(());
    };
    let queries = monitor.get_window(table).lock().list_queries(&index.snapshot);
    let evaluator = Evaluator::new(searcher, table, &index);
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

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 256;

    /// Returns the number of samples after which the window first asks for a calibration.
    fn count_samples_until_low(get_recall: impl Fn(usize) -> f64) -> Option<usize> {
        let mut window = SampleWindow::default();
        (1..=4 * CAPACITY).find(|&index| {
            let radius = (index % 4) as f64;
            window.push(
                1,
                Sample { vector: [].into(), radius, recall: get_recall(index) },
                CAPACITY,
            );
            window.decide_calibration(CAPACITY)
        })
    }

    #[test]
    fn lower_recall_is_detected_sooner() {
        assert_eq!(count_samples_until_low(|_| 0.91), Some(CAPACITY / 4));
        assert_eq!(count_samples_until_low(|_| 0.955), Some(CAPACITY));
        assert_eq!(count_samples_until_low(|_| 0.965), None);
    }

    #[test]
    fn low_recall_of_the_farthest_queries_is_not_hidden_by_the_others() {
        let get_recall = |index| if index % 4 == 3 { 0.9 } else { 1.0 };
        assert_eq!(count_samples_until_low(get_recall), Some(CAPACITY / 4));
    }
}
