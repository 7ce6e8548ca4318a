//! Converts counts of work into CPU time. A count, unlike a clock, includes the work of peers, can be predicted, and is
//! the same in a simulation.

use std::time::Duration;

use super::round::{Round, WorkCounts};
use crate::Model;

/// What an opened cluster, a scanned row and a refined row cost, and a further dimension of the last. They were
/// measured on AMD Zen 5 cores.
const CLUSTER_NANOS: f64 = 1500.0;
const SCANNED_ROW_NANOS: f64 = 3.0;
const REFINED_ROW_NANOS: f64 = 50.0;
const REFINED_DIMENSION_NANOS: f64 = 0.15;
/// A round refines about this many rows for each candidate that it keeps.
const REFINED_ROWS_PER_CANDIDATE: usize = 20;

impl WorkCounts {
    /// The CPU time of this work in `cluster_count` opened clusters.
    pub fn estimate_cpu_time(&self, model: &Model, cluster_count: usize) -> Duration {
        let refine_nanos =
            REFINED_ROW_NANOS + REFINED_DIMENSION_NANOS * model.get_dimension() as f64;
        let nanos = CLUSTER_NANOS * cluster_count as f64
            + SCANNED_ROW_NANOS * self.scanned_row_count as f64
            + refine_nanos * self.refined_row_count as f64;
        Duration::from_nanos(nanos as u64)
    }
}

impl Round {
    /// Without the evaluation of its filter.
    pub fn predict_cpu_time(&self, model: &Model) -> Duration {
        let cluster_count = if self.is_listing() { 0 } else { self.probes.len() };
        self.predict_work(model).estimate_cpu_time(model, cluster_count)
    }

    /// The scanned and the refined rows. A part of a round counts as scanning all cells that the search lacks.
    pub fn predict_work(&self, model: &Model) -> WorkCounts {
        if self.is_listing() {
            return WorkCounts::default();
        }
        let row_count = (self.probes.len() * model.options.cluster_row_count)
            .min(self.max_shard_cell_count.saturating_mul(model.options.cell_row_count));
        WorkCounts {
            scanned_row_count: row_count as u64,
            refined_row_count: row_count.min(REFINED_ROWS_PER_CANDIDATE * self.candidate_count)
                as u64,
            ..WorkCounts::default()
        }
    }
}
