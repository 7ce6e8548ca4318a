//! Filters with remote matches on the calibrated path. See journal/bugs/recall/filters-share-a-stratum.md.

use std::sync::Arc;

use vlake_core::{FileId, Metric};
use vlake_filter::Predicate;
use vlake_index::{
    CURVE_EFFORTS, CalibratedPath, FULL_CURVE_QUERY_COUNT, Observation, PROMISED_RECALL, Query,
    RecallCurve, SearchKind, TrafficClasses, normalize_query,
};
use vlake_vector::compute_dot;
use vlake_workload::ndarray::{Axis, s};
use vlake_workload::{Generator, Stream};

use crate::filters::{bind_filter, is_match, list_numbers};
use crate::fixture::{Index, Training};
use crate::search::{
    REQUEST, Request, build_index_with, compute_distance, create_search, run_rounds,
};

const DIMENSION: usize = 64;
const ROW_COUNT: usize = 100_000;
const TOPIC_COUNT: usize = 200;
const SAMPLE_QUERY_COUNT: usize = 600;
const QUERY_COUNT: usize = 200;

/// A row's topic is the nearest of `centers`. The rows are sorted by topic, so each topic is a range of `serial`.
struct TopicTable {
    centers: Vec<f32>,
    rows: Vec<f32>,
    /// The first row number of each topic, followed by [`ROW_COUNT`].
    topic_offsets: Vec<usize>,
    index: Index,
}

impl TopicTable {
    fn build(generator: &Generator) -> Self {
        let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
        let centers = rows.slice(s![..TOPIC_COUNT, ..]);
        let topics = rows.dot(&centers.t()).map_axis(Axis(1), |scores| {
            (0..TOPIC_COUNT).max_by(|&left, &right| scores[left].total_cmp(&scores[right])).unwrap()
        });
        let mut numbers = Vec::from_iter(0..ROW_COUNT);
        numbers.sort_by_key(|&number| topics[number]);
        let find_offset = |topic| numbers.partition_point(|&number| topics[number] < topic);
        let rows = Vec::from_iter(rows.select(Axis(0), &numbers));
        // At this `cluster_row_count`, the filters have too many matches per cluster to count as sparse.
        let training = Training { cluster_row_count: 500, ..Training::default() };
        Self {
            centers: centers.iter().copied().collect(),
            topic_offsets: (0..=TOPIC_COUNT).map(find_offset).collect(),
            index: build_index_with(Metric::Cosine, &rows, DIMENSION, FileId::MAX, training),
            rows,
        }
    }

    /// Returns a filter for the 50% of the topics that are farthest from `vector`, and their row numbers.
    fn create_far_filter(&self, vector: &[f32]) -> (Arc<Predicate>, impl Iterator<Item = usize>) {
        let scores = self.centers.chunks(DIMENSION).map(|center| compute_dot(center, vector));
        let mut topics = Vec::from_iter(scores.zip(self.topic_offsets.windows(2)));
        topics.sort_by(|left, right| left.0.total_cmp(&right.0));
        let ranges = Vec::from_iter(topics[..TOPIC_COUNT / 2].iter().map(|(_, it)| it[0]..it[1]));
        let conditions =
            ranges.iter().map(|it| format!("(serial >= {} AND serial < {})", it.start, it.end));
        (bind_filter(&Vec::from_iter(conditions).join(" OR ")), ranges.into_iter().flatten())
    }

    /// Fits a class to `samples`. Its stratum has the lowest effort, as if it had been measured on an easier filter.
    fn fit_low_effort_path(&self, samples: &[f32]) -> CalibratedPath {
        let observe_search = |vector| {
            let filter = self.create_far_filter(vector).0;
            let request = Request { effort: CURVE_EFFORTS[0], filter: Some(&filter), ..REQUEST };
            let mut query = Query::new(&self.index.model, vector);
            let mut search = create_search(&self.index, &query, request).into_trial();
            run_rounds(&self.index, vector, request, &mut query, &mut search);
            Observation {
                kind: SearchKind::new(request.k, true),
                vector: normalize_query(Metric::Cosine, vector),
                features: search.get_features(),
            }
        };
        let observations = Vec::from_iter(samples.chunks(DIMENSION).map(observe_search));
        let mut classes = TrafficClasses::new(&self.index.model);
        classes
            .extend_to(&observations, None, false)
            .expect("SAMPLE_QUERY_COUNT is too low to fit a class");
        classes.classes[0].strata[0].curve =
            RecallCurve::new(&[[1.0; CURVE_EFFORTS.len()]; FULL_CURVE_QUERY_COUNT], 0.0);
        CalibratedPath {
            classes: Arc::new(classes),
            recall_target: PROMISED_RECALL,
            effort_factor: 1.0,
        }
    }
}

/// A search that detects remote matches gets the highest effort, whatever the effort of its stratum.
#[test]
fn dense_filter_with_remote_matches_keeps_its_recall_in_a_low_effort_stratum() {
    let generator = Generator::new(68, DIMENSION);
    let table = TopicTable::build(&generator);
    let vectors =
        generator.generate_rows(Stream::CrossModalQuery, 0..SAMPLE_QUERY_COUNT + QUERY_COUNT);
    let (samples, queries) = vectors.as_slice().unwrap().split_at(SAMPLE_QUERY_COUNT * DIMENSION);
    let path = table.fit_low_effort_path(samples);
    let not_null = bind_filter("serial IS NOT NULL");
    let has_serial = Vec::from_iter((0..ROW_COUNT).map(|number| is_match(&not_null, number)));

    let (mut admitted_count, mut found_count) = (0, 0);
    for vector in queries.chunks(DIMENSION) {
        let (filter, numbers) = table.create_far_filter(vector);
        let request = Request { filter: Some(&filter), ..REQUEST };
        let mut query = Query::new(&table.index.model, vector);
        let mut search =
            create_search(&table.index, &query, request).with_calibrated_path(&query, path.clone());
        run_rounds(&table.index, vector, request, &mut query, &mut search);
        if search.get_membership().is_none() {
            continue;
        }
        let mut matches = Vec::from_iter(numbers.filter(|&it| has_serial[it]).map(|number| {
            let row = &table.rows[number * DIMENSION..][..DIMENSION];
            (compute_distance(Metric::Cosine, vector, row), number)
        }));
        let (expected, ..) =
            matches.select_nth_unstable_by(request.k, |left, right| left.0.total_cmp(&right.0));
        let results = list_numbers(&search.finish(&mut query));
        admitted_count += 1;
        found_count += expected.iter().filter(|(_, number)| results.contains(number)).count();
    }
    let recall = found_count as f64 / (admitted_count * REQUEST.k) as f64;
    assert!(
        admitted_count >= QUERY_COUNT / 4 && recall >= 0.98,
        "recall {recall} for {admitted_count} admitted queries of {QUERY_COUNT}"
    );
}
