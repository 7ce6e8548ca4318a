//! The rules for outliers and for single frequent queries. See journal/main-job-regression.md.

use vlake_index::{
    CURVE_EFFORTS, EffortRecalls, FULL_CURVE_QUERY_COUNT, Membership, Observation, PROMISED_K,
    PROMISED_RECALL, SearchFeatures, SearchKind,
};

use super::measured::{MeasuredClasses, Measurement};
use super::pool::{Pool, PoolEntry};
use super::sample::{QueryRecalls, Sample};
use crate::search::traffic::{LiveQuery, draw_index};

const DIMENSION: u64 = 8;
const FIRST_STRATUM: Membership = Membership { class: 0, stratum: Some(0) };
const COMPLETE_RECALLS: EffortRecalls = [1.0; CURVE_EFFORTS.len()];

/// Each component is uniform in a range of the width `spread` around 0.
fn create_query(seed: u64, spread: f32) -> LiveQuery {
    let draw_value =
        |index| spread * (draw_index(seed * DIMENSION + index, 1000) as f32 / 1000.0 - 0.5);
    let vector = (0..DIMENSION).map(draw_value).collect();
    LiveQuery { vector, k: PROMISED_K, snapshot: 1, file_id_end: 1, ..LiveQuery::default() }
}

fn create_measurement(seed: u64, search_count: usize, recalls: EffortRecalls) -> Measurement {
    let mut sample = Sample::new(create_query(seed, 1.0));
    sample.search_count = search_count;
    (sample, QueryRecalls { all: recalls, settled: recalls, settled_share: 1.0 })
}

/// Has one class, whose only stratum has no curve.
fn create_classes() -> MeasuredClasses {
    let observations = Vec::from_iter((0..1000).map(|seed| Observation {
        kind: SearchKind::new(PROMISED_K, false),
        vector: create_query(seed, 1.0).vector,
        features: SearchFeatures::default(),
    }));
    let mut measured = MeasuredClasses::default();
    measured.classes.extend_to(&observations, None, false).unwrap();
    measured
}

/// Each of `frequent_queries` has a search count, and a recall at all efforts. The other queries have one search.
fn measure_stratum(
    measured: &mut MeasuredClasses,
    membership: Membership,
    frequent_queries: &[(usize, f64)],
) {
    let queries = frequent_queries.iter().copied().chain(std::iter::repeat((1, 1.0)));
    let measurements =
        (0..FULL_CURVE_QUERY_COUNT as u64).zip(queries).map(|(seed, (count, recall))| {
            create_measurement(seed, count, [recall; CURVE_EFFORTS.len()])
        });
    measured.set_stratum(membership, measurements.collect(), true);
}

/// Adds `count` searches for the center of the class.
fn add_searches(
    pool: &mut Pool,
    measured: &MeasuredClasses,
    count: usize,
    create_sample: fn(LiveQuery) -> Sample,
) {
    let create_entry = |_| {
        PoolEntry::new(create_sample(create_query(0, 0.0)), SearchFeatures::default(), vec![(0, 0)])
    };
    pool.add_entries(measured, (0..count).map(create_entry).collect());
}

#[test]
fn outlier_searches_count_although_their_observation_is_in_a_stratum() {
    let (mut measured, mut pool) = (create_classes(), Pool::default());
    let list_counts =
        |pool: &Pool| Vec::from_iter(pool.entries.iter().map(PoolEntry::count_outlier_searches));
    add_searches(&mut pool, &measured, 5, Sample::for_outlier);
    assert_eq!(pool.entries[0].membership, Some(FIRST_STRATUM));
    assert_eq!(list_counts(&pool), [0], "a stratum without a curve rejects all searches");

    measure_stratum(&mut measured, FIRST_STRATUM, &[]);
    add_searches(&mut pool, &measured, 3, Sample::new);
    assert_eq!(pool.entries.len(), 0);
    add_searches(&mut pool, &measured, 1, Sample::for_outlier);
    add_searches(&mut pool, &measured, 3, Sample::new);
    add_searches(&mut pool, &measured, 7, Sample::for_outlier);
    assert_eq!(list_counts(&pool), [8]);
}

#[test]
fn frequent_query_is_excluded_only_if_its_misses_matter() {
    let count_excluded_queries = |frequent_queries: &[(usize, f64)]| {
        let mut measured = create_classes();
        measure_stratum(&mut measured, FIRST_STRATUM, frequent_queries);
        let curve = measured.find_curve(FIRST_STRATUM).unwrap();
        assert!(curve.find_effort(PROMISED_RECALL).is_some(), "{frequent_queries:?}");
        measured.classes.classes[0].popular_queries.excluded.len()
    };
    assert_eq!(count_excluded_queries(&[(10, 0.9)]), 0);
    assert_eq!(count_excluded_queries(&[(10, 0.8)]), 1);
    assert_eq!(count_excluded_queries(&[(200, 0.9)]), 1);
    assert_eq!(count_excluded_queries(&[(30, 0.9); 6]), 5);
}

#[test]
fn effort_of_a_popular_query_falls_only_with_settled_neighbors() {
    let measure_effort = |settled_share: f64| {
        let mut measured = create_classes();
        let (sample, recalls) = create_measurement(0, 8, COMPLETE_RECALLS);
        let vector = sample.truth.vector.clone();
        measured.update_popular_query(0, (sample, QueryRecalls { settled_share, ..recalls }), 8.0);
        measured.classes.classes[0].popular_queries.find_effort(&vector)
    };
    assert_eq!([1.0, 0.5].map(measure_effort), [Some(1.0), Some(8.0)]);
}

#[test]
fn change_of_the_index_keeps_the_unmeasured_queries_of_a_margin() {
    let (mut measured, mut pool) = (create_classes(), Pool::default());
    let margin = Membership::for_margin(0);
    measure_stratum(&mut measured, FIRST_STRATUM, &[]);
    measure_stratum(&mut measured, margin, &[]);
    for (membership, is_measured_alone) in [(FIRST_STRATUM, false), (margin, false), (margin, true)]
    {
        let sample = Sample::new(create_query(0, 1.0));
        let mut entry = PoolEntry::new(sample, SearchFeatures::default(), Vec::new());
        (entry.membership, entry.is_measured_alone) = (Some(membership), is_measured_alone);
        pool.entries.push(entry);
    }
    pool.clear_outdated_entries(&measured);
    let kept = Vec::from_iter(pool.entries.iter().map(|it| (it.membership, it.is_measured_alone)));
    assert_eq!(kept, [(Some(margin), false)]);
}
