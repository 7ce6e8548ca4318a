//! Measures what the ground truth adds to each row of a rebuild, on one thread.
//!
//! `cargo run --release -p vlake-table --example measure_neighbor_scan`

#![allow(clippy::disallowed_methods)]

use std::time::Instant;

use vlake_core::{Metric, RowIdRef};
use vlake_table::{NeighborScan, TestQuery};
use vlake_workload::{Generator, Stream};

/// As in a rebuild of a small table.
const BATCH_SIZE_BYTES: usize = 256 << 10;

fn main() {
    for (dimension, row_count) in [(64, 2_000_000), (768, 300_000)] {
        let generator = Generator::new(1, dimension);
        let rows = generator.generate_rows(Stream::Base, 0..row_count);
        let vectors = Vec::from_iter(rows.as_slice().expect("row-major").chunks(dimension));
        let mut queries = Vec::new();
        for (stream, count) in
            [(Stream::Base, 512), (Stream::Query, 410), (Stream::CrossModalQuery, 102)]
        {
            let vectors = generator.generate_rows(stream, 0..count);
            queries
                .extend(vectors.outer_iter().map(|it| TestQuery::new(it.to_vec().into(), false)));
        }
        for query_count in [512, 1024] {
            let scan = NeighborScan::new(Metric::Cosine, &queries[..query_count]);
            // The first half includes the start, when most rows are among the nearest so far.
            let nanos_per_row = Vec::from_iter(vectors.chunks(row_count / 2).map(|half| {
                let started_at = Instant::now();
                for batch in half.chunks(BATCH_SIZE_BYTES / (4 * dimension)) {
                    scan.scan_rows(
                        (0..).zip(batch).map(|(row, it)| (0, row, RowIdRef::Int64(0), *it)),
                    );
                }
                started_at.elapsed().as_nanos() as usize / half.len()
            }));
            println!(
                "{row_count} x {dimension}, {query_count} queries: {nanos_per_row:?} ns a row, by half"
            );
        }
    }
}
