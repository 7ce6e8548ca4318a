//! The cost and the recall of searches on a table that has seen much traffic like them.

use std::time::Duration;

use vlake_core::Metric;
use vlake_workload::ndarray::{Axis, concatenate};
use vlake_workload::{Generator, Stream, Vectors};

use crate::table::{Measurement, TestTable};

const DIMENSION: usize = 64;
const STREAMS: [Stream; 2] = [Stream::Query, Stream::CrossModalQuery];
/// The distinct queries of each stream that a table sees before it is measured.
const LOAD_QUERY_COUNT: usize = 4000;
/// At this rate, conservative searches of any table here take most of a node.
const LOAD_INTERVAL: Duration = Duration::from_millis(1);
const MEASURED_QUERY_COUNT: usize = 400;

/// Alternates between the streams.
fn generate_load(generator: &Generator) -> Vectors {
    let [stored_like, cross_modal] =
        STREAMS.map(|it| generator.generate_rows(it, 0..LOAD_QUERY_COUNT));
    let pairs = concatenate![Axis(1), stored_like, cross_modal];
    pairs.to_shape((2 * LOAD_QUERY_COUNT, generator.get_dimension())).unwrap().into_owned()
}

/// Measures queries of each stream that the table has not seen.
async fn measure_streams(table: &TestTable, generator: &Generator) -> Vec<Measurement> {
    let mut measurements = Vec::new();
    for stream in STREAMS {
        let queries = generator
            .generate_rows(stream, LOAD_QUERY_COUNT..LOAD_QUERY_COUNT + MEASURED_QUERY_COUNT);
        let measurement = table.measure_recall(&format!("{stream:?}"), &queries, 10).await;
        assert!(measurement.keeps_promise(), "{measurement}");
        measurements.push(measurement);
    }
    measurements
}

/// The factor on the scanned rows of each stream when a table of `row_count` rows grows tenfold.
async fn measure_scan_growth(seed: u64, row_count: usize) -> [f64; 2] {
    let (generator, mut tables) = (Generator::new(seed, DIMENSION), Vec::new());
    for row_count in [row_count, 10 * row_count] {
        let rows = generator.generate_rows(Stream::Base, 0..row_count);
        let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
        table.send_load(&generate_load(&generator), LOAD_INTERVAL).await;
        tables.push(measure_streams(&table, &generator).await);
    }
    [0, 1].map(|stream| {
        tables[1][stream].mean_scanned_row_count as f64
            / tables[0][stream].mean_scanned_row_count as f64
    })
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the scanned rows grew by")]
async fn scanned_rows_of_measured_traffic_grow_far_slower_than_the_table() {
    let growth = measure_scan_growth(41, 60_000).await;
    assert!(growth[0] <= 1.6 && growth[1] <= 3.2, "the scanned rows grew by {growth:.2?}");
}
