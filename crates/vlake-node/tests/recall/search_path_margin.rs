//! Queries just beyond the strata of a class. See journal/class-margin.md.

use std::ops::Range;
use std::time::Duration;

use vlake_api::SearchPath;
use vlake_core::Metric;
use vlake_workload::{Generator, Stream, Vectors};

use crate::generate_noise;
use crate::search_path_changes::calibrate_table;
use crate::search_paths::{get_classes, normalize_rows};
use crate::table::TestTable;

const STREAM: Stream = Stream::CrossModalQuery;
const SAMPLE_QUERY_COUNT: usize = 2400;
const LOAD_INTERVAL: Duration = Duration::from_millis(1);

/// The samples have no noise.
async fn create_calibrated_table(generator: &Generator, row_count: usize) -> TestTable {
    let rows = generator.generate_rows(Stream::Base, 0..row_count);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    calibrate_table(&table, &generator.generate_rows(STREAM, 0..SAMPLE_QUERY_COUNT), None).await;
    table
}

fn generate_noisy_queries(generator: &Generator, rows: Range<usize>, noise_norm: f32) -> Vectors {
    let noise = generate_noise(rows.start as u64, (rows.len(), generator.get_dimension()));
    generator.generate_rows(STREAM, rows) + normalize_rows(noise) * noise_norm
}

#[tokio::test(start_paused = true)]
async fn queries_with_a_little_noise_stay_calibrated_and_become_as_cheap_as_the_samples() {
    let generator = Generator::new(91, 768);
    let table = create_calibrated_table(&generator, 30_000).await;
    let measure_noise = async |label, noise_norm| {
        let queries = generate_noisy_queries(&generator, 5000..5200, noise_norm);
        let measurement = table.measure_recall(label, &queries, 10).await;
        assert!(measurement.keeps_promise(), "{measurement}");
        measurement
    };
    let (clean, noisy) = (measure_noise("clean", 0.0).await, measure_noise("noisy", 0.14).await);
    assert!(noisy.calibrated_share >= 0.995, "{noisy}");
    assert!(noisy.mean_scanned_row_count <= 4 * clean.mean_scanned_row_count, "{noisy}; {clean}");
    // Their burst must disable nothing.
    for start in (6000..9000).step_by(500) {
        let queries = generate_noisy_queries(&generator, start..start + 500, 0.14);
        table.send_load(&queries, LOAD_INTERVAL).await;
        let measurement = measure_noise("while the table learns", 0.14).await;
        assert!(measurement.calibrated_share >= 0.99, "{measurement}");
    }
    let learned = measure_noise("learned", 0.14).await;
    assert!(learned.mean_scanned_row_count < noisy.mean_scanned_row_count, "{learned}; {noisy}");
}

#[tokio::test(start_paused = true)]
async fn shifted_queries_get_a_concentric_class_and_widen_no_stratum() {
    let generator = Generator::new(95, 768);
    let table = create_calibrated_table(&generator, 10_000).await;
    let count_strata = async || {
        let summaries = get_classes(&table).await.unwrap().summaries;
        Vec::from_iter(summaries.iter().map(|summary| summary.stratum_count))
    };
    let initial_counts = count_strata().await;
    // Each call suffices for a stratum, and only all of them for a class.
    for start in (6000..6600).step_by(200) {
        let queries = generate_noisy_queries(&generator, start..start + 200, 0.11);
        calibrate_table(&table, &queries, None).await;
    }
    let counts = count_strata().await;
    assert_eq!((counts.len(), counts[0]), (2, initial_counts[0]), "{counts:?}");
    table.check_recall("shifted", &generate_noisy_queries(&generator, 5000..5200, 0.11), 10).await;
}

#[tokio::test(start_paused = true)]
async fn noise_beyond_the_margin_is_conservative_until_it_is_learned() {
    let generator = Generator::new(92, 384);
    let table = create_calibrated_table(&generator, 30_000).await;
    let queries = generate_noisy_queries(&generator, 5000..5400, 0.5);
    let before = table.measure_recall("before", &queries, 10).await;
    assert!(before.keeps_promise() && before.calibrated_share < 0.05, "{before}");
    // These are too few for a covariance.
    calibrate_table(&table, &generate_noisy_queries(&generator, 6000..6600, 0.5), None).await;
    let clean = generator.generate_rows(STREAM, 5000..5400);
    for (label, queries) in [("after", queries), ("clean", clean)] {
        let measurement = table.measure_recall(label, &queries, 10).await;
        assert!(
            measurement.keeps_promise() && measurement.calibrated_share > 0.98,
            "{measurement}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn at_most_one_in_a_thousand_queries_like_the_samples_is_conservative() {
    let generator = Generator::new(93, 64);
    let table = create_calibrated_table(&generator, 100_000).await;
    let queries = generator.generate_rows(STREAM, 5000..9000);
    let measurement = table.measure_recall("unseen", &queries, 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share >= 0.999, "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn burst_of_foreign_queries_disables_the_margin() {
    let generator = Generator::new(94, 64);
    let table = create_calibrated_table(&generator, 100_000).await;
    let queries = generate_noisy_queries(&generator, 5000..5200, 1.3);
    let before = table.measure_path("before", &queries, 10, SearchPath::Auto).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let after = table.measure_recall("after", &queries, 10).await;
    assert!(before.keeps_promise() && after.keeps_promise(), "{before}; {after}");
    assert!(after.calibrated_share < before.calibrated_share - 0.2, "{before}; {after}");
}
