//! Searches whose results are the few rows that their clusters and cells do not describe.
//!
//! `VLAKE_RECALL_SCALE=4` multiplies the rows, and `VLAKE_RECALL_SEED=2` selects other ones.

use std::collections::BTreeSet;
use std::env;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Gamma, StandardNormal};
use rayon::prelude::*;
use vlake_core::{FileId, Metric};
use vlake_index::{MIN_EFFORT, ShardMap};
use vlake_vector::{Rotation, compute_dot, get_sort_key};
use vlake_workload::{Generator, Stream};

use crate::filters::{bind_filter, is_match, list_numbers};
use crate::fixture::{
    FILE_ROW_COUNT, Index, Training, convert_to_version_2, encode_rows, train_model_with,
};
use crate::search::{REQUEST, Request, compute_distance, measure_search, run_search};

const QUERY_COUNT: usize = 100;
/// Well above the promise, because larger tables of these kinds lose more.
const MIN_RECALL: f64 = 0.985;

type Vectors = Vec<Vec<f32>>;

fn get_setting(name: &str) -> usize {
    env::var(name).map_or(1, |value| value.parse().unwrap())
}

fn get_row_count() -> usize {
    get_setting("VLAKE_RECALL_SCALE") * 300_000
}

fn create_rng() -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(get_setting("VLAKE_RECALL_SEED") as u64)
}

fn generate_normal(rng: &mut Xoshiro256PlusPlus, dimension: usize) -> Vec<f32> {
    (0..dimension).map(|_| rng.sample(StandardNormal)).collect()
}

fn scale_vector(vector: &[f32], factor: f32) -> Vec<f32> {
    vector.iter().map(|value| factor * value).collect()
}

fn normalize_vector(vector: &[f32]) -> Vec<f32> {
    scale_vector(vector, compute_dot(vector, vector).sqrt().recip())
}

fn add_vectors(left: &[f32], right: &[f32]) -> Vec<f32> {
    left.iter().zip(right).map(|(left, right)| left + right).collect()
}

/// Unit vectors with a common offset, 500 topics of unequal sizes and a decaying spectrum.
fn generate_embeddings(rng: &mut Xoshiro256PlusPlus, count: usize, dimension: usize) -> Vectors {
    let spectrum =
        normalize_vector(&Vec::from_iter((1..=dimension).map(|i| (i as f32).powf(-0.5))));
    let offset = scale_vector(&normalize_vector(&generate_normal(rng, dimension)), 0.6);
    let generate_offset = |rng: &mut Xoshiro256PlusPlus, norm: f32| -> Vec<f32> {
        spectrum.iter().map(|it| norm * it * rng.sample::<f32, _>(StandardNormal)).collect()
    };
    let topics: Vectors =
        (0..500).map(|_| add_vectors(&generate_offset(rng, 1.0), &offset)).collect();
    let generate_row = |_| {
        let topic = &topics[(rng.random::<f32>().powi(3) * 500.0) as usize];
        normalize_vector(&add_vectors(topic, &generate_offset(rng, 0.7)))
    };
    (0..count).map(generate_row).collect()
}

/// Has clusters of the default size, and is trained on a sample of the first `trained_count` rows. The
/// other rows are in overlays, unless `is_folded`.
fn build_index(metric: Metric, rows: &Vectors, trained_count: usize, is_folded: bool) -> Index {
    let (dimension, values) = (rows[0].len(), rows.concat());
    let sample = Vec::from_iter(rows[..trained_count].iter().step_by(16).flatten().copied());
    let training = Training {
        cluster_row_count: 2000,
        sample_stride: 16,
        branch_count: 2,
        ..Training::default()
    };
    let model = train_model_with(metric, &sample, dimension, ShardMap::Neighboring, training);
    let entries = encode_rows(&model, &values, dimension);
    let base_end = if is_folded { FileId::MAX } else { (trained_count / FILE_ROW_COUNT) as FileId };
    Index::build(model, &entries, base_end)
}

fn assert_recall(label: &str, match_count: usize) {
    let recall = match_count as f64 / (10 * QUERY_COUNT) as f64;
    println!("{label}: recall {recall}");
    assert!(recall >= MIN_RECALL, "{label}: recall {recall}");
}

fn check_recall(label: &str, index: &Index, metric: Metric, rows: &Vectors, queries: &Vectors) {
    let count_matches = |query: &Vec<f32>| {
        let distances = Vec::from_iter(rows.iter().map(|row| compute_distance(metric, query, row)));
        let limit = *distances.clone().select_nth_unstable_by(9, f64::total_cmp).1;
        let numbers =
            list_numbers(&run_search(index, query, Request { effort: MIN_EFFORT, ..REQUEST }).0);
        numbers.into_iter().filter(|&number| distances[number] <= limit).count().min(10)
    };
    assert_recall(&format!("{label}, {metric:?}"), queries.par_iter().map(count_matches).sum());
}

/// The rows vary in a subspace of `rank`. Each of 24 further dimensions has `row_value` in 20 rows, and each query
/// has `query_value` on one. With `is_rotated`, the statistics of the table's dimensions do not show that.
fn check_rare_dimensions(
    metric: Metric,
    rank: usize,
    [row_value, query_value]: [f32; 2],
    is_rotated: bool,
) {
    const COMMON_COUNT: usize = 104;
    const RARE_COUNT: usize = 24;
    let (mut rng, row_count) = (create_rng(), get_row_count());
    let axes: Vectors = (0..COMMON_COUNT).map(|_| generate_normal(&mut rng, rank)).collect();
    let factor = 2.6 / ((rank * COMMON_COUNT) as f32).sqrt();
    let mut generate_vectors = |count: usize, rare_row_count: usize, value: f32| -> Vectors {
        let generate_vector = |_| {
            let latent = generate_normal(&mut rng, rank);
            let values = axes.iter().map(|axis| factor * compute_dot(axis, &latent));
            values.chain([0.0; RARE_COUNT]).collect()
        };
        let mut vectors: Vectors = (0..count).map(generate_vector).collect();
        for (index, number) in index::sample(&mut rng, count, rare_row_count).iter().enumerate() {
            vectors[number][COMMON_COUNT + index % RARE_COUNT] = value;
        }
        if is_rotated {
            let rotation = Rotation::new(COMMON_COUNT + RARE_COUNT, 7);
            vectors.iter_mut().for_each(|vector| rotation.apply(vector));
        }
        vectors
    };
    let rows = generate_vectors(row_count, 20 * RARE_COUNT, row_value);
    let queries = generate_vectors(QUERY_COUNT, QUERY_COUNT, query_value);
    check_recall(
        "rare dimensions",
        &build_index(metric, &rows, row_count, true),
        metric,
        &rows,
        &queries,
    );
}

#[test]
fn query_in_a_rare_direction_finds_the_rows_that_lie_far_out_in_it() {
    check_rare_dimensions(Metric::Cosine, 6, [3.5; 2], true);
}

#[test]
fn query_on_a_rare_dimension_finds_rows_that_are_otherwise_usual() {
    check_rare_dimensions(Metric::Dot, 24, [2.0; 2], false);
}

#[test]
fn query_in_a_rare_direction_finds_rows_that_are_otherwise_usual() {
    check_rare_dimensions(Metric::L2, 12, [1.2, 3.6], true);
}

/// The last `QUERY_COUNT` of the unit `rows` become the queries. Each of 24 random directions is added to 20 rows with
/// `row_weight`, and one of them to each query with `query_weight`.
fn add_rare_concepts(
    rng: &mut Xoshiro256PlusPlus,
    mut rows: Vectors,
    [row_weight, query_weight]: [f32; 2],
) -> [Vectors; 2] {
    const CONCEPT_COUNT: usize = 24;
    let (row_count, dimension) = (rows.len() - QUERY_COUNT, rows[0].len());
    let mut queries = rows.split_off(row_count);
    let concepts: Vectors =
        (0..CONCEPT_COUNT).map(|_| normalize_vector(&generate_normal(rng, dimension))).collect();
    for (vectors, weight) in
        [(&mut rows[..20 * CONCEPT_COUNT], row_weight), (&mut queries[..], query_weight)]
    {
        for (vector, concept) in vectors.iter_mut().zip(concepts.iter().cycle()) {
            *vector = normalize_vector(&add_vectors(vector, &scale_vector(concept, weight)));
        }
    }
    [rows, queries]
}

fn check_rare_concepts(
    rng: &mut Xoshiro256PlusPlus,
    metric: Metric,
    rows: Vectors,
    weights: [f32; 2],
) {
    let [rows, queries] = add_rare_concepts(rng, rows, weights);
    let index = build_index(metric, &rows, rows.len(), true);
    check_recall("rare concepts", &index, metric, &rows, &queries);
}

/// The rows of the benchmarks, whose clusters are almost as wide as the table.
fn generate_workload_rows(count: usize, dimension: usize) -> Vectors {
    let generator = Generator::new(get_setting("VLAKE_RECALL_SEED") as u64, dimension);
    generator.generate_rows(Stream::Base, 0..count).outer_iter().map(|row| row.to_vec()).collect()
}

#[test]
fn query_on_a_rare_concept_finds_the_embeddings_that_have_it() {
    let mut rng = create_rng();
    let rows = generate_embeddings(&mut rng, get_row_count() + QUERY_COUNT, 128);
    check_rare_concepts(&mut rng, Metric::Cosine, rows, [0.5, 1.5]);
}

#[test]
fn query_on_a_rare_concept_finds_its_rows_among_wide_clusters() {
    let rows = generate_workload_rows(get_row_count() + QUERY_COUNT, 64);
    for metric in [Metric::Cosine, Metric::Dot] {
        check_rare_concepts(&mut create_rng(), metric, rows.clone(), [0.8, 1.4]);
    }
}

#[test]
fn query_on_a_rare_concept_outside_the_scan_space_finds_its_rows() {
    let rows = generate_workload_rows(get_row_count() / 4 + QUERY_COUNT, 768);
    check_rare_concepts(&mut create_rng(), Metric::Cosine, rows, [0.3, 1.7]);
}

/// 25,000 small clusters stand for a table of 50 million rows.
fn check_rare_concepts_in_many_clusters(
    rng: &mut Xoshiro256PlusPlus,
    metric: Metric,
    rows: Vectors,
    weights: [f32; 2],
) {
    let [rows, queries] = add_rare_concepts(rng, rows, weights);
    let dimension = rows[0].len();
    let (values, rare_row_count) = (rows.concat(), 20 * 24);
    let training = Training { cluster_row_count: 8, branch_count: 160, ..Training::default() };
    // A large table's sample has hardly any of the rare rows.
    let sample = &values[rare_row_count * dimension..];
    let model = train_model_with(metric, sample, dimension, ShardMap::Neighboring, training);
    let entries = encode_rows(&model, &values, dimension);
    let mut index = Index::build(model, &entries, FileId::MAX);
    // Clusters of the default size are too wide for these rows to be outlying.
    index.outlying_clusters = Default::default();
    check_recall("rare concepts in many clusters", &index, metric, &rows, &queries);
}

#[test]
fn query_on_a_rare_concept_finds_its_rows_in_more_clusters_than_a_search_opens_at_first() {
    let mut rng = create_rng();
    let rows = generate_embeddings(&mut rng, 200_000 + QUERY_COUNT, 128);
    check_rare_concepts_in_many_clusters(&mut rng, Metric::Cosine, rows, [0.5, 1.5]);
}

/// Under dot no distance from the table's center shows that the query is unusual.
#[test]
fn dot_query_opens_clusters_for_as_long_as_their_cells_can_hold_a_rare_concept() {
    let rows = generate_workload_rows(200_000 + QUERY_COUNT, 64);
    check_rare_concepts_in_many_clusters(&mut create_rng(), Metric::Dot, rows, [0.8, 1.3]);
}

#[test]
fn dot_query_with_a_large_weight_on_a_rare_concept_finds_its_rows_in_many_clusters() {
    let rows = generate_workload_rows(200_000 + QUERY_COUNT, 64);
    check_rare_concepts_in_many_clusters(&mut create_rng(), Metric::Dot, rows, [0.8, 3.0]);
}

#[test]
fn dot_query_in_a_rare_direction_finds_rows_that_are_otherwise_usual() {
    check_rare_dimensions(Metric::Dot, 12, [1.3, 6.0], true);
}

/// Returns rows, of which the last `short_count` have a norm of 0.6, and cross-modal queries.
fn generate_short_rows(row_count: usize, short_count: usize, dimension: usize) -> [Vectors; 2] {
    let mut rng = create_rng();
    let mut rows = generate_embeddings(&mut rng, row_count + QUERY_COUNT, dimension);
    let offset = normalize_vector(&generate_normal(&mut rng, dimension));
    let add_offset =
        |row: Vec<f32>| normalize_vector(&add_vectors(&scale_vector(&row, 0.4), &offset));
    let queries = rows.drain(row_count..).map(add_offset).collect();
    rows[row_count - short_count..].iter_mut().for_each(|row| *row = scale_vector(row, 0.6));
    [rows, queries]
}

#[test]
fn cross_modal_query_finds_a_few_short_rows() {
    let [rows, queries] = generate_short_rows(get_row_count(), 12, 128);
    let index = build_index(Metric::L2, &rows, rows.len(), true);
    check_recall("short rows", &index, Metric::L2, &rows, &queries);
}

/// 25,000 small clusters stand for a table of 50 million rows. The short rows are in overlays.
#[test]
fn short_rows_in_late_clusters_make_a_search_open_more_of_a_large_table() {
    const ROW_COUNT: usize = 200_000;
    let [rows, queries] = generate_short_rows(ROW_COUNT + 40, 40, 128);
    let training = Training { cluster_row_count: 8, branch_count: 160, ..Training::default() };
    let model = train_model_with(
        Metric::L2,
        &rows[..ROW_COUNT].concat(),
        128,
        ShardMap::Neighboring,
        training,
    );
    let entries = encode_rows(&model, &rows.concat(), 128);
    let index = Index::build(model, &entries, (ROW_COUNT / FILE_ROW_COUNT) as FileId);
    check_recall("many clusters", &index, Metric::L2, &rows, &queries);
}

#[test]
fn mean_of_topic_distributions_finds_the_rows_with_many_topics() {
    const DIMENSION: usize = 128;
    let (mut rng, row_count) = (create_rng(), get_row_count());
    let gamma = Gamma::<f64>::new(0.05, 1.0).unwrap();
    let generate_row = |_| {
        let weights = Vec::from_iter((&gamma).sample_iter(&mut rng).take(DIMENSION));
        let sum: f64 = weights.iter().sum();
        weights.iter().map(|weight| (weight / sum) as f32).collect()
    };
    let rows: Vectors = (0..row_count).map(generate_row).collect();
    let index = build_index(Metric::L2, &rows, row_count, true);
    for count in [3, 10, 30] {
        let compute_mean = |rows: &[Vec<f32>]| {
            let sum = rows.iter().fold(vec![0.0; DIMENSION], |sum, row| add_vectors(&sum, row));
            scale_vector(&sum, 1.0 / count as f32)
        };
        let queries = rows.chunks(count).take(QUERY_COUNT).map(compute_mean).collect();
        check_recall(&format!("mean of {count} rows"), &index, Metric::L2, &rows, &queries);
    }
}

/// All rows and queries get `offset` on each value. Then `count` rows are appended that are `factor` times as long.
/// Returns the rows and the queries.
fn generate_long_rows(dimension: usize, offset: f32, count: usize, factor: f32) -> [Vectors; 2] {
    let (mut rng, row_count) = (create_rng(), get_row_count() * 128 / dimension);
    let mut rows = generate_embeddings(&mut rng, row_count + count + QUERY_COUNT, dimension);
    let offset = vec![offset; dimension];
    rows.iter_mut().for_each(|row| *row = normalize_vector(&add_vectors(row, &offset)));
    let queries = rows.split_off(row_count + count);
    rows[row_count..].iter_mut().for_each(|row| *row = scale_vector(row, factor));
    [rows, queries]
}

fn check_long_rows(dimension: usize, offset: f32, count: usize, factor: f32) {
    let [rows, queries] = generate_long_rows(dimension, offset, count, factor);
    for is_folded in [false, true] {
        let index = build_index(Metric::Dot, &rows, rows.len() - count, is_folded);
        check_recall(&format!("is_folded {is_folded}"), &index, Metric::Dot, &rows, &queries);
    }
}

#[test]
fn dot_search_finds_long_rows_in_more_clusters_than_the_generation_lists() {
    check_long_rows(128, 0.0, 60, 2.5);
}

#[test]
fn dot_search_finds_slightly_longer_rows_among_rows_with_a_large_offset() {
    check_long_rows(128, 0.2, 12, 1.15);
    // The rows hardly vary along the offset, so it lies outside the scan space.
    check_long_rows(512, 0.1, 12, 1.15);
}

#[test]
fn dot_search_finds_barely_longer_rows_among_rows_with_a_very_large_offset() {
    check_long_rows(64, 0.41, 30, 1.04);
}

#[test]
fn dot_search_finds_longer_rows_that_an_earlier_version_has_not_listed() {
    let [rows, queries] = generate_long_rows(64, 0.2, 30, 1.3);
    let mut index = build_index(Metric::Dot, &rows, rows.len() - 30, false);
    index.model = convert_to_version_2(&index.model);
    index.outlying_clusters = Default::default();
    check_recall("unlisted clusters", &index, Metric::Dot, &rows, &queries);
}

/// The ranking alone misses about 20 of these rows at this effort. A few remain whose two nearest clusters tie.
/// The second model's rows vary along other axes, and share an offset of twice their length.
#[test]
fn queries_of_a_second_model_refine_about_as_many_rows_as_the_others() {
    let (dimension, mut rng) = (768, create_rng());
    let rotation = Rotation::new(dimension, 1);
    let offset = scale_vector(&normalize_vector(&generate_normal(&mut rng, dimension)), 2.0);
    let mut first_rows = generate_embeddings(&mut rng, 34_000 + QUERY_COUNT, dimension);
    let mut second_rows = generate_embeddings(&mut rng, 6000 + QUERY_COUNT, dimension);
    for row in &mut second_rows {
        rotation.apply(row);
        *row = normalize_vector(&add_vectors(row, &offset));
    }
    let queries = [first_rows.split_off(34_000), second_rows.split_off(6000)];
    let mut rows = [first_rows, second_rows].concat();
    rows.shuffle(&mut rng);
    // A smaller or sorted sample would give the model no projection.
    let sample = Vec::from_iter(rows.iter().step_by(4).flatten().copied());
    let training = Training {
        cluster_row_count: 2000,
        sample_stride: 4,
        branch_count: 2,
        ..Training::default()
    };
    let model =
        train_model_with(Metric::Cosine, &sample, dimension, ShardMap::Neighboring, training);
    let entries = encode_rows(&model, &rows.concat(), dimension);
    let index = Index::build(model, &entries, FileId::MAX);
    check_recall("second model", &index, Metric::Cosine, &rows, &queries[1]);
    let count_refined_rows =
        |query: &Vec<f32>| measure_search(&index, query, REQUEST).1.refined_row_count;
    let counts = queries.map(|queries| queries.iter().map(count_refined_rows).sum::<u64>());
    println!("refined rows: {counts:?}");
    assert!(counts[1] < 3 * counts[0], "{counts:?} refined rows");
}

#[test]
fn search_for_the_vector_of_a_row_scans_the_cluster_of_that_row() {
    let values = Generator::new(5, 64).generate_rows(Stream::Base, 0..get_row_count());
    let rows: Vectors = values.outer_iter().map(|row| row.to_vec()).collect();
    let index = build_index(Metric::Cosine, &rows, rows.len(), true);
    let is_missed = |number: &usize| {
        let neighbors = run_search(&index, &rows[*number], Request { effort: 0.1, ..REQUEST }).0;
        !list_numbers(&neighbors).contains(number)
    };
    let missed: Vec<usize> = (0..100_000).into_par_iter().filter(is_missed).collect();
    assert!(missed.len() <= 3, "{missed:?}");
}

/// 200,000 unit rows around 90 topics, with a mean cosine similarity of 0.97. At the end, each of the first
/// [`QUERY_COUNT`] has `group_row_count` near-duplicates, which differ by `noise` in each value.
fn generate_grouped_rows(dimension: usize, group_row_count: usize, noise: f32) -> Vectors {
    const OFFSET: f32 = 7.0;
    let mut rng = create_rng();
    let topics: Vectors = (0..90).map(|_| generate_normal(&mut rng, dimension)).collect();
    let axes: Vectors = (0..dimension).map(|_| generate_normal(&mut rng, 16)).collect();
    let mut rows = Vectors::new();
    for _ in 0..get_row_count() * 2 / 3 {
        let (topic, latent) = (&topics[rng.random_range(0..90)], generate_normal(&mut rng, 16));
        let values = topic.iter().zip(&axes).zip(generate_normal(&mut rng, dimension));
        rows.push(Vec::from_iter(values.map(|((center, axis), residual)| {
            OFFSET + center + 0.175 * compute_dot(axis, &latent) + 0.3 * residual
        })));
    }
    for number in 0..QUERY_COUNT * group_row_count {
        let difference = scale_vector(&generate_normal(&mut rng, dimension), noise);
        rows.push(add_vectors(&rows[number / group_row_count], &difference));
    }
    rows.iter().map(|row| normalize_vector(row)).collect()
}

/// The query is the first row of each group, times `query_norm`. Any row of its group is a right result, because
/// only rescoring can order them.
fn check_groups_under_dot(dimension: usize, group_row_count: usize, noise: f32, query_norm: f32) {
    let rows = generate_grouped_rows(dimension, group_row_count, noise);
    let index = build_index(Metric::Dot, &rows, rows.len(), true);
    let start = rows.len() - QUERY_COUNT * group_row_count;
    let get_group =
        |number: usize| number.checked_sub(start).map_or(number, |it| it / group_row_count);
    let count_matches = |group: usize| {
        let neighbors = run_search(&index, &scale_vector(&rows[group], query_norm), REQUEST).0;
        list_numbers(&neighbors).into_iter().filter(|&it| get_group(it) == group).count().min(10)
    };
    let label = format!("groups of {group_row_count} rows in {dimension} dimensions");
    assert_recall(&label, (0..QUERY_COUNT).into_par_iter().map(count_matches).sum());
}

#[test]
fn dot_search_finds_near_duplicates_among_rows_with_a_large_offset() {
    check_groups_under_dot(64, 60, 0.001, 1.0);
}

#[test]
fn dot_search_finds_copies_among_rows_with_a_large_offset() {
    check_groups_under_dot(24, 20, 0.0, 5.0);
}

/// Each of 5 query rows has copies that fill several segments, and each filter matches a range of them and a tenth of
/// the ordinary rows. Each ordinary row is stored `repeat_count` times, so results tie if that exceeds 1.
fn check_filtered_copies_under_dot(repeat_count: usize) {
    const GROUP_COUNT: usize = 5;
    const COPY_COUNT: usize = 50_000;
    let distinct_rows = generate_grouped_rows(64, 0, 0.0);
    let start = distinct_rows.len();
    let ordinary_rows = (0..start).map(|number| GROUP_COUNT + number / repeat_count);
    let copies = (0..GROUP_COUNT * COPY_COUNT).map(|number| number % GROUP_COUNT);
    let sources = Vec::from_iter(ordinary_rows.map(|it| it.min(start - 1)).chain(copies));
    let rows = Vectors::from_iter(sources.iter().map(|&it| distinct_rows[it].clone()));
    let index = build_index(Metric::Dot, &rows, rows.len(), true);
    let count_matches = |number: usize| {
        let (group, range_length) = (number % GROUP_COUNT, GROUP_COUNT * COPY_COUNT / 20);
        let first = start + number / GROUP_COUNT * range_length;
        let (ordinary_end, last) = (start / 10, first + range_length - 1);
        let filter =
            bind_filter(&format!("serial < {ordinary_end} OR serial BETWEEN {first} AND {last}"));
        let request = Request { filter: Some(&filter), ..REQUEST };
        let numbers = list_numbers(&run_search(&index, &distinct_rows[group], request).0);
        numbers.into_iter().filter(|&it| sources[it] == group).count().min(10)
    };
    assert_recall("filtered copies", (0..QUERY_COUNT).into_par_iter().map(count_matches).sum());
}

#[test]
fn filtered_dot_search_finds_copies_in_further_segments() {
    check_filtered_copies_under_dot(1);
}

#[test]
fn filtered_dot_search_finds_copies_in_further_segments_if_farther_rows_tie() {
    check_filtered_copies_under_dot(2);
}

/// A row that one page misses stays among the nearest matches of all later pages.
#[test]
fn recall_holds_on_the_last_of_many_pages_that_exclude_the_earlier_results() {
    check_last_page("serial", usize::to_string);
}

/// No id is null, so a search can count the excluded rows around its query.
#[test]
fn recall_holds_on_the_last_page_if_only_the_earlier_results_fail_the_filter() {
    check_last_page("id", |number| format!("'{number}'"));
}

fn check_last_page(attribute: &str, format_value: fn(&usize) -> String) {
    const PAGE_COUNT: usize = 100;
    let (mut rng, row_count) = (create_rng(), get_row_count());
    let mut rows = generate_embeddings(&mut rng, row_count + QUERY_COUNT, 64);
    let queries = rows.split_off(row_count);
    let index = build_index(Metric::Cosine, &rows, row_count, true);
    let has_value = bind_filter(&format!("{attribute} IS NOT NULL"));
    let matches = Vec::from_iter((0..row_count).filter(|&number| is_match(&has_value, number)));
    let count_last_matches = |query: &Vec<f32>| {
        let select_nearest = |mut numbers: Vec<usize>| {
            numbers.sort_by_cached_key(|&number| !get_sort_key(compute_dot(query, &rows[number])));
            numbers.truncate(10);
            numbers
        };
        let (mut excluded, mut page) = (BTreeSet::from([row_count]), Vec::new());
        for _ in 0..PAGE_COUNT {
            excluded.extend(page);
            let list = Vec::from_iter(excluded.iter().map(format_value)).join(",");
            let filter = bind_filter(&format!("{attribute} NOT IN ({list})"));
            let neighbors =
                run_search(&index, query, Request { filter: Some(&filter), ..REQUEST }).0;
            page = select_nearest(Vec::from_iter(list_numbers(&neighbors)));
        }
        let remaining = matches.iter().copied().filter(|number| !excluded.contains(number));
        select_nearest(remaining.collect()).iter().filter(|number| page.contains(number)).count()
    };
    assert_recall("last page", queries.par_iter().map(count_last_matches).sum());
}

#[test]
fn long_exclusion_list_widens_a_search_only_if_its_rows_are_near_the_query() {
    const LIST_LENGTH: usize = 1000;
    let (mut rng, row_count) = (create_rng(), get_row_count());
    let mut rows = generate_embeddings(&mut rng, row_count + QUERY_COUNT, 64);
    let queries = rows.split_off(row_count);
    let index = build_index(Metric::Cosine, &rows, row_count, true);
    let count_scanned_rows = |filter: &str| {
        let filter = bind_filter(filter);
        let request = Request { filter: Some(&filter), ..REQUEST };
        queries.iter().map(|it| run_search(&index, it, request).1).sum::<u64>()
    };
    let numbers = (0..row_count).step_by(row_count / LIST_LENGTH).map(|it| format!("'{it}'"));
    let list_count =
        count_scanned_rows(&format!("id NOT IN ({})", Vec::from_iter(numbers).join(",")));
    let range_count = count_scanned_rows("id IS NOT NULL");
    assert!(
        2 * list_count < 5 * range_count,
        "{list_count} rows, and {range_count} without the list"
    );
}
