//! Trees that are wide enough for groups and for scan codes of centroids, from tiny clusters.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_core::{FileId, Metric};
use vlake_index::{IndexOptions, Model, Query, Search, ShardMap};

use crate::fixture::{
    Index, Training, encode_rows, encode_rows_with, generate_rows, train_model_with,
};
use crate::formats::check_decoder;
use crate::search::{REQUEST, Request, build_index_with, measure_searches, run_search};

const DIMENSION: usize = 320;
const ROW_COUNT: usize = 12_000;
/// Large branches, whose rows are assigned through their groups.
const DEEP: Training<'_> = Training {
    sample_stride: 1,
    precision: 0,
    has_two_scan_bits: false,
    queries: &[],
    branch_count: 3,
    cluster_row_count: 2,
};
/// Branches with and without groups.
const WIDE: Training<'_> = Training { branch_count: 50, cluster_row_count: 1, ..DEEP };

/// Three classes of rows in turn: ordinary ones, those of a topic that is 30 times narrower, and those of a
/// topic that varies in all dimensions, so mostly outside the scan space.
fn generate_class_rows(row_counts: [usize; 3], seed: u64) -> [Vec<f32>; 3] {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let centers = generate_rows(2, DIMENSION, 9);
    let add_center = |offsets: Vec<f32>, center: &[f32]| -> Vec<f32> {
        offsets.iter().zip(center.iter().cycle()).map(|(offset, center)| offset + center).collect()
    };
    let narrow = generate_rows(row_counts[1], DIMENSION, !seed).into_iter().map(|x| x / 30.0);
    let noise = (0..row_counts[2] * DIMENSION).map(|_| rng.random_range(-0.5..0.5));
    [
        generate_rows(row_counts[0], DIMENSION, seed),
        add_center(narrow.collect(), &centers[..DIMENSION]),
        add_center(noise.collect(), &centers[DIMENSION..]),
    ]
}

#[test]
fn recall_holds_for_each_class_of_rows_under_each_metric() {
    let rows = generate_class_rows([ROW_COUNT - 2200, 2000, 200], 1).concat();
    for (metric, training) in [(Metric::Cosine, DEEP), (Metric::L2, WIDE), (Metric::Dot, DEEP)] {
        let index = build_index_with(metric, &rows, DIMENSION, FileId::MAX, training);
        for (class, queries) in generate_class_rows([40; 3], 2).iter().enumerate() {
            let recall = measure_searches(&index, metric, &rows, queries).0;
            assert!(recall >= 0.95, "{metric:?}, class {class}: {recall}");
        }
    }
}

#[test]
fn routing_rescores_a_small_part_of_the_centroids_that_it_scans() {
    let rows = generate_rows(ROW_COUNT, DIMENSION, 1);
    for (metric, training) in [(Metric::L2, WIDE), (Metric::Dot, DEEP)] {
        let model = train_model_with(metric, &rows, DIMENSION, ShardMap::Neighboring, training);
        for vector in generate_rows(20, DIMENSION, 2).chunks(DIMENSION) {
            let mut query = Query::new(&model, vector);
            let mut search = Search::new(&query, 10, 1.0);
            search.plan_round(&mut query).unwrap();
            let [scored_count, coded_count] = search.count_centroids();
            assert!(coded_count > 1000 && scored_count < 400, "{scored_count} of {coded_count}");
        }
    }
}

/// With one row a cluster, only the row's own cluster has an error of about zero.
#[test]
fn rows_are_assigned_to_their_nearest_cluster_in_any_batch() {
    let rows = generate_class_rows([4800, 1000, 200], 1).concat();
    // With 16 branches, a batch is routed together, and otherwise each row by itself.
    for (metric, branch_count) in [(Metric::L2, 3), (Metric::Dot, 3), (Metric::L2, 16)] {
        let training = Training { cluster_row_count: 1, branch_count, ..DEEP };
        let model = train_model_with(metric, &rows, DIMENSION, ShardMap::Neighboring, training);
        let entries = encode_rows_with(&model, None, &rows, DIMENSION);
        let mut clusters: Vec<_> = entries.iter().map(|entry| entry.cluster).collect();
        clusters.dedup();
        let expected_count = model.get_cluster_count();
        assert!(
            clusters.len() * 100 >= expected_count * 99,
            "{} of {expected_count}",
            clusters.len()
        );
        for entry in entries.iter().step_by(200) {
            let number = crate::search::parse_number(entry.id);
            let alone =
                encode_rows_with(&model, None, &rows[number * DIMENSION..][..DIMENSION], DIMENSION);
            assert_eq!(alone.get_cluster(0), entry.cluster);
        }
    }
}

#[test]
fn search_reaches_every_cluster_when_few_rows_are_live() {
    let rows = generate_rows(ROW_COUNT, DIMENSION, 1);
    let index = build_index_with(Metric::L2, &rows, DIMENSION, 100, WIDE);
    let request = Request { is_hidden: &|number| number % 1500 != 7, ..REQUEST };
    assert_eq!(run_search(&index, &rows[..DIMENSION], request).0.len(), ROW_COUNT / 1500);
}

#[test]
fn dot_search_finds_outlying_rows_in_groups_that_it_would_not_open() {
    let mut rows = generate_rows(ROW_COUNT, DIMENSION, 1);
    let model = train_model_with(Metric::Dot, &rows, DIMENSION, ShardMap::Neighboring, WIDE);
    let offsets = generate_rows(1, DIMENSION, 2).into_iter().cycle();
    let new_rows = generate_rows(100, DIMENSION, 3).into_iter().zip(offsets);
    rows.extend(new_rows.map(|(value, offset)| value + 30.0 * offset));
    let entries = encode_rows(&model, &rows, DIMENSION);
    let mut index = Index::build(model, &entries, FileId::MAX);
    let queries = generate_rows(60, DIMENSION, 4);
    let recall = measure_searches(&index, Metric::Dot, &rows, &queries).0;
    index.outlying_clusters = Default::default();
    let unlisted_recall = measure_searches(&index, Metric::Dot, &rows, &queries).0;
    assert!(recall >= 0.97 && unlisted_recall < 0.95, "{recall} and {unlisted_recall}");
}

#[test]
fn estimated_size_bounds_that_of_the_model() {
    let rows = generate_rows(ROW_COUNT, DIMENSION, 1);
    let model = train_model_with(Metric::L2, &rows, DIMENSION, ShardMap::Neighboring, DEEP);
    let options = IndexOptions { cluster_row_count: DEEP.cluster_row_count, ..Default::default() };
    let estimate = options.estimate_model_size_bytes(ROW_COUNT as u64, DIMENSION);
    for size_bytes in [model.get_size_bytes(), model.encode().len()] {
        assert!((estimate * 3 / 4..=estimate).contains(&size_bytes), "{size_bytes} of {estimate}");
    }
}

#[test]
fn damaged_model_with_groups_is_refused_or_searched_without_a_panic() {
    let rows = generate_rows(300, 192, 1);
    let training = Training { branch_count: 1, ..WIDE };
    let model = train_model_with(Metric::L2, &rows, 192, ShardMap::Neighboring, training);
    check_decoder(&model.encode(), |bytes| {
        let model = Model::decode(&bytes)?;
        let mut query = Query::new(&model, &vec![1.0; model.get_dimension()]);
        assert!(Search::new(&query, 10, 1.0).plan_round(&mut query).is_some());
        Ok(())
    });
}
