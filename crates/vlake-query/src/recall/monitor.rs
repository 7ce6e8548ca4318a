//! Measures the recall of sampled live queries, exports it, and calibrates again when a class of
//! them falls below the target.

use std::sync::Arc;

use vlake_catalog::Snapshot;
use vlake_core::{Priority, Result};
use vlake_index::TARGET_RECALL;
use vlake_table::TestQuery;

use super::RecallMonitor;
use super::brute_force::{estimate_read_count, scan_new_files};
use super::calibration::Reason;
use super::evaluator::Evaluator;
use super::samples::TableSamples;
use crate::admission::Context;
use crate::cache::TableState;
use crate::search::select_effort;

/// The most queries that share one pass of brute force.
const BATCH_QUERY_COUNT: usize = 64;

/// The typical standard deviation of one query's recall.
const RECALL_DEVIATION: f64 = 0.07;
/// How many standard errors a class may lie below the target: over a full window, and at the
/// decisions after each quarter of it.
const FULL_ERROR_COUNT: f64 = 1.0;
const EARLY_ERROR_COUNT: f64 = 3.0;

/// Until a table's window is full or it has classes, the monitor gets this multiple of its budget.
const INITIAL_SHARE_FACTOR: f64 = 8.0;

impl TableSamples {
    /// Adds a measurement to a window of `capacity`, and returns whether recall is too low.
    fn record_recall(&mut self, query: TestQuery, recall: f64, capacity: usize) -> bool {
        if self.measured_queries.len() >= capacity {
            self.measured_queries.pop_front();
        }
        self.measured_queries.push_back((query, recall));
        self.undecided_count += 1;
        let is_full = self.undecided_count >= capacity;
        if !is_full && !self.undecided_count.is_multiple_of(capacity.div_ceil(4)) {
            return false;
        }
        let error_count = if is_full { FULL_ERROR_COUNT } else { EARLY_ERROR_COUNT };
        let mut classes = self.compute_class_recalls(self.undecided_count).into_iter();
        let is_low = classes.any(|(recall, size)| {
            recall < TARGET_RECALL - error_count * RECALL_DEVIATION / (size as f64).sqrt()
        });
        if is_full || is_low {
            self.undecided_count = 0;
        }
        is_low
    }

    fn export_recalls(&self, table_name: &str) {
        let (labels, count) = ([("table", table_name.to_owned())], self.measured_queries.len());
        let recall_sum: f64 = self.measured_queries.iter().map(|(_, recall)| recall).sum();
        metrics::gauge!("vlake_query_measured_recall", &labels).set(recall_sum / count as f64);
        let class_recalls = self.compute_class_recalls(count).into_iter().map(|(recall, _)| recall);
        if let Some(recall) = class_recalls.reduce(f64::min) {
            metrics::gauge!("vlake_query_min_class_recall", &labels).set(recall);
        }
    }
}

impl RecallMonitor {
    pub(super) async fn run_monitor(self: Arc<Self>) {
        loop {
            let batch = self.samples.lock().take_unmeasured_queries(BATCH_QUERY_COUNT);
            let Some((table, queries)) = batch else {
                self.sample_added.notified().await;
                continue;
            };
            if let Err(error) = self.measure_batch(&table, queries).await {
                tracing::warn!(table = table.handle.get_name(), %error, "recall monitor failed");
            }
        }
    }

    /// Uses brute force if that costs no more than a reference search for each query.
    async fn measure_batch(
        &self,
        table: &Arc<TableState>,
        mut queries: Vec<TestQuery>,
    ) -> Result<()> {
        let (resources, snapshot) = (&self.searcher.resources, table.handle.get_cached_head()?);
        let options = &resources.options;
        let measured_count =
            self.samples.lock().get_table_samples(&snapshot).measured_queries.len();
        let has_classes =
            snapshot.get_generation().is_some_and(|it| it.calibration.classes.is_some());
        let share_factor = if measured_count < options.monitor_window_size && !has_classes {
            INITIAL_SHARE_FACTOR
        } else {
            1.0
        };
        let scan_context = Context::new(resources, Priority::Background);
        let measure_queries = async {
            let max_read_count = options.max_brute_force_read_count * queries.len() as u64;
            if estimate_read_count(&snapshot) <= max_read_count {
                let store = self.get_background_store();
                scan_new_files(&scan_context, &snapshot, &store, &mut queries, u64::MAX).await?;
            }
            for query in queries {
                let context = Context::new(resources, Priority::Background);
                let outcome = self.measure_query(&context, table, &snapshot, query).await;
                self.wait_for_budget(context, share_factor).await;
                outcome?;
            }
            Ok(())
        };
        let outcome = measure_queries.await;
        self.wait_for_budget(scan_context, share_factor).await;
        outcome
    }

    /// Searches the newest generation, so that a slow batch keeps no replaced one in memory.
    async fn measure_query(
        &self,
        context: &Context<'_>,
        table: &Arc<TableState>,
        sampled_snapshot: &Snapshot,
        mut query: TestQuery,
    ) -> Result<()> {
        let searcher = &self.searcher;
        let view = table.get_head_view(&searcher.cache);
        let Some(view) =
            view.filter(|view| view.snapshot.get_uuid() == sampled_snapshot.get_uuid())
        else {
            return Ok(());
        };
        let Some(index) = &view.index else { return Ok(()) };
        let evaluator = Evaluator { searcher, context, table, view: &view, index };
        // The audits measure the calibrated path.
        if !evaluator.can_search(&query) || evaluator.is_calibrated(&query).await? {
            return Ok(());
        }
        evaluator.retain_indexed_rows(std::slice::from_mut(&mut query)).await?;
        let (recall, _) =
            evaluator.measure_recall(&mut query, select_effort(&index.generation)).await?;
        drop(view);
        let is_low = {
            let (mut samples, options) = (self.samples.lock(), &searcher.resources.options);
            let samples = samples.get_table_samples(sampled_snapshot);
            let is_low = samples.record_recall(query, recall, options.monitor_window_size);
            samples.export_recalls(table.handle.get_name());
            is_low
        };
        if is_low {
            self.recalibrate_table(context, table, Reason::LowRecall).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vlake_core::{Neighbor, RowId};

    use super::*;

    const CAPACITY: usize = 256;

    /// Returns the number of samples after which the window first asks for a calibration.
    fn count_samples_until_low(get_recall: impl Fn(usize) -> f64) -> Option<usize> {
        let mut samples = TableSamples::default();
        (1..=4 * CAPACITY).find(|&index| {
            let (mut query, distance) = (TestQuery::new([].into(), false), (index % 4) as f64);
            query.add_neighbors([Neighbor {
                id: RowId::Int64(0),
                file_id: 0,
                row: 0,
                distance,
                attributes: None,
            }]);
            samples.record_recall(query, get_recall(index), CAPACITY)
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
