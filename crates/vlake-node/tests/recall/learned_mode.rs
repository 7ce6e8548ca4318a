//! With `VLAKE_RECALL_LEARNED=1`, each table learns stored-like and cross-modal traffic when it is built, and enables
//! its strata. Each measurement then checks the default path too: the queries must keep the promise at once, or after
//! they have arrived as a burst. A test's own assertions apply to the conservative path, which they were written for.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_api::SearchPath;
use vlake_workload::Vectors;
use vlake_workload::ndarray::{Axis, concatenate};

use crate::generate_noise;
use crate::table::{MIN_RECALL, TestTable};

/// Of each kind. They suffice for two strata at any dimension.
const SAMPLE_QUERY_COUNT: usize = 2400;
const BURST_SEARCH_COUNT: usize = 500;
const BURST_INTERVAL: Duration = Duration::from_millis(50);
/// The standard deviation of one query's recall at a mean of 0.95, if its results are missed independently.
const RECALL_DEVIATION: f64 = 0.069;

pub fn is_enabled() -> bool {
    std::env::var_os("VLAKE_RECALL_LEARNED").is_some()
}

/// Queries near `rows`, followed by queries with more noise and a common offset.
pub fn generate_ordinary_queries(rows: &Vectors) -> Vectors {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut draw_rows = || {
        let indexes = (0..SAMPLE_QUERY_COUNT).map(|_| rng.random_range(0..rows.nrows()));
        rows.select(Axis(0), &Vec::from_iter(indexes))
    };
    let noise = draw_rows() - draw_rows();
    let scale = noise.mapv(f32::abs).mean().expect("noise has values");
    let offset = generate_noise(1, (1, rows.ncols())) * 1.5 * scale;
    concatenate![Axis(0), draw_rows() + &noise * 0.25, draw_rows() + &noise * 0.5 + offset]
}

impl TestTable {
    /// Allows for the sampling error of few `queries`, because the calibrated path aims only a little above the promise.
    pub async fn check_default_path(&self, label: &str, queries: &Vectors, k: usize) {
        let min_recall = MIN_RECALL - 2.0 * RECALL_DEVIATION / (queries.nrows() as f64).sqrt();
        let (label, path) = (format!("{label}, default path"), SearchPath::Auto);
        if self.measure_path(&label, queries, k, path).await.recall < min_recall {
            let indexes = (queries.nrows()..BURST_SEARCH_COUNT).map(|it| it % queries.nrows());
            self.send_load(&queries.select(Axis(0), &Vec::from_iter(indexes)), BURST_INTERVAL)
                .await;
            let label = format!("{label}, after a burst");
            let measurement = self.measure_path(&label, queries, k, path).await;
            assert!(measurement.recall >= min_recall, "{measurement}");
        }
    }
}
