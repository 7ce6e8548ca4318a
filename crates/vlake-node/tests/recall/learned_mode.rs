//! With `VLAKE_RECALL_LEARNED=1`, each table learns stored-like and cross-modal traffic when it is built, and enables
//! its strata. Each measurement then checks the default path too: the queries must keep the promise from the first one
//! on. A test's own assertions apply to the conservative path, which they were written for.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_api::SearchPath;
use vlake_core::{ErrorKind, Metric};
use vlake_workload::Vectors;
use vlake_workload::ndarray::{Axis, concatenate};

use crate::composed::{create_sampler, measure_table_classes};
use crate::distribution::Distribution;
use crate::search_paths::create_request;
use crate::table::TestTable;
use crate::{Data, QUERY_COUNT, ROW_COUNT, generate_noise};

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
    pub async fn learn_ordinary_queries(&self, queries: &Vectors) {
        // An index that misses the recall target has no calibrated path.
        if let Err(error) = self.node.calibrate_table("t", create_request(queries, 10, None)).await
        {
            assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
        }
    }

    pub async fn check_default_path(&self, label: &str, queries: &Vectors, k: usize) {
        let label = format!("{label}, default path");
        let measurement = self.measure_path(&label, queries, k, SearchPath::Auto).await;
        assert!(measurement.keeps_promise(), "{measurement}");
    }
}

/// The recall varies with the centroids, so each of several indexes must keep the promise.
async fn check_unmeasured_queries(metric: Metric, rows: Vectors, queries: &Vectors) {
    let ordinary_queries = generate_ordinary_queries(&rows);
    for index_seed in 1..=6 {
        let table = TestTable::build_with_index_seed(metric, rows.clone(), index_seed).await;
        table.learn_ordinary_queries(&ordinary_queries).await;
        table.check_default_path("unmeasured queries", queries, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cross_modal_queries_within_a_wide_class_keep_their_recall() {
    let data = Data::generate(1, ROW_COUNT);
    let norms = generate_noise(1, (ROW_COUNT, 1)).mapv(|exponent| 10f32.powf(exponent));
    check_unmeasured_queries(Metric::Cosine, &data.rows * &norms, &data.cross_modal_queries).await;
}

#[tokio::test(start_paused = true)]
async fn foreign_queries_within_a_class_keep_their_recall_under_dot() {
    const SEED: u64 = 9450;
    let distribution = Distribution::draw(SEED);
    let (mut sampler, row_count) = create_sampler(distribution, SEED, 1);
    let rows = sampler.draw_rows(row_count);
    // The test of this seed draws these before its foreign queries.
    sampler.draw_rows(QUERY_COUNT);
    check_unmeasured_queries(distribution.metric, rows, &sampler.draw_foreign_queries(QUERY_COUNT))
        .await;
}

#[tokio::test(start_paused = true)]
async fn queries_like_the_rows_within_a_class_keep_their_recall_under_dot() {
    const SEED: u64 = 9450;
    let distribution = Distribution::draw(SEED);
    let (mut sampler, row_count) = create_sampler(distribution, SEED, 1);
    let rows = sampler.draw_rows(row_count);
    check_unmeasured_queries(distribution.metric, rows, &sampler.draw_rows(QUERY_COUNT)).await;
}

/// The recall of so few queries varies with the centroids, so each of several indexes must keep the promise.
#[tokio::test(start_paused = true)]
async fn queries_within_a_class_keep_their_recall_after_a_rebuild_drops_their_nearest_rows() {
    const SEED: u64 = 11153;
    let distribution = Distribution::draw(SEED);
    for index_seed in 1..=3 {
        let (mut sampler, row_count) = create_sampler(distribution, SEED, 1);
        let rows = sampler.draw_rows(row_count);
        let ordinary_queries = generate_ordinary_queries(&rows);
        let table = TestTable::build_with_index_seed(distribution.metric, rows, index_seed).await;
        table.learn_ordinary_queries(&ordinary_queries).await;
        let measurements = measure_table_classes(table, sampler, SEED, 1).await;
        let [.., measurement, _delete_loop] = &measurements[..] else { unreachable!() };
        assert!(measurement.keeps_promise(), "{measurement}");
    }
}
