//! With `VLAKE_RECALL_LEARNED=1`, each table learns stored-like and cross-modal traffic when it is built, and enables
//! its strata. Each measurement then checks the default path too: the queries must keep the promise from the first one
//! on. A test's own assertions apply to the conservative path, which they were written for.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_api::SearchPath;
use vlake_workload::Vectors;
use vlake_workload::ndarray::{Axis, concatenate};

use crate::generate_noise;
use crate::table::TestTable;

/// Of each kind. They suffice for two strata at any dimension.
const SAMPLE_QUERY_COUNT: usize = 2400;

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
    pub async fn check_default_path(&self, label: &str, queries: &Vectors, k: usize) {
        let label = format!("{label}, default path");
        let measurement = self.measure_path(&label, queries, k, SearchPath::Auto).await;
        assert!(measurement.keeps_promise(), "{measurement}");
    }
}
