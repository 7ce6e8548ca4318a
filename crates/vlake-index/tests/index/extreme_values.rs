//! Training, encoding and searching end for all finite values, also where `f32` arithmetic overflows.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vlake_core::Metric;
use vlake_index::MAX_PRECISION;

use crate::fixture::{Training, generate_rows};
use crate::search::{REQUEST, Request, build_index_with, run_search};

const SEED_COUNT: u64 = 150;
const ROW_COUNT: usize = 1200;
/// Turns an infinite loop into a failure. One seed takes less than a second.
const SEED_TIMEOUT: Duration = Duration::from_secs(120);
const FACTORS: [f32; 11] = [1e-43, 1e-35, 1e-20, 1e-10, 1.0, 1e10, 1e18, 1e21, 1e25, 1e35, 1e38];

/// Multiplies all values of `vector`, or one, by `factor`. The result is finite and not zero.
fn scale_vector(vector: &mut [f32], factor: f32, scales_one_value: bool) {
    let count = if scales_one_value { 1 } else { vector.len() };
    for value in &mut vector[..count] {
        *value = (*value * factor).abs().clamp(f32::from_bits(1), f32::MAX).copysign(*value);
    }
}

fn check_searches(seed: u64) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let metric = *[Metric::L2, Metric::L2, Metric::Dot, Metric::Cosine].choose(&mut rng).unwrap();
    let dimension = *[1, 3, 40, 300].choose(&mut rng).unwrap();
    let mut rows = generate_rows(ROW_COUNT, dimension, seed);
    let (share, scales_one_value) = (rng.random::<f64>().powi(2), rng.random_bool(0.2));
    let factors = Vec::from_iter((0..rng.random_range(1..5)).map(|_| rng.random_range(0..11)));
    for row in rows.chunks_mut(dimension) {
        if rng.random_bool(share) {
            scale_vector(row, FACTORS[*factors.choose(&mut rng).unwrap()], scales_one_value);
        }
    }
    let mut queries = generate_rows(FACTORS.len(), dimension, !seed);
    for (query, factor) in queries.chunks_mut(dimension).zip(FACTORS) {
        scale_vector(query, factor, scales_one_value);
    }
    queries.extend(&rows[..10 * dimension]);
    let precision = rng.random_range(0..=MAX_PRECISION);
    let training = Training { precision, queries: &queries.repeat(2), ..Training::default() };
    let index = build_index_with(metric, &rows, dimension, 10, training);
    for query in queries.chunks(dimension) {
        let (stride, k) = (rng.random_range(1..30), rng.random_range(1..40));
        let request = Request { k, is_hidden: &|number| number % stride != 0, ..REQUEST };
        let neighbors = run_search(&index, query, request).0;
        let ids: HashSet<_> = neighbors.iter().map(|neighbor| &neighbor.id).collect();
        assert!(ids.len() >= k && ids.len() == neighbors.len(), "k {k}: {neighbors:?}");
        assert!(neighbors.iter().all(|neighbor| neighbor.distance.is_finite()), "{neighbors:?}");
    }
}

#[test]
fn search_ends_with_k_rows_for_extreme_rows_and_queries() {
    for seed in 0..SEED_COUNT {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            check_searches(seed);
            sender.send(())
        });
        assert_eq!(receiver.recv_timeout(SEED_TIMEOUT), Ok(()), "seed {seed}");
    }
}
