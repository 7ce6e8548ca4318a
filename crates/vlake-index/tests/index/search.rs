use std::cell::Cell;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_core::{FileId, Metric, Neighbor, ReadMode, RowId, RowIdRef};
use vlake_filter::Predicate;
use vlake_index::{
    MAX_PRECISION, Model, Part, Query, Refine, Round, RoundResult, RowOptions, Rows, Search,
    SectionKind, SegmentInfo, SegmentReader, ShardMap, WorkCounts,
};
use vlake_vector::{compute_dot_f64, compute_squared_distance_f64};
use vlake_workload::{Generator, GroundTruth, Stream};

use crate::filters::find_matches;
use crate::fixture::{
    FILE_ROW_COUNT, Index, Training, encode_rows, encode_rows_with, generate_rows, train_cell_map,
    train_model, train_model_with,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Residency {
    Resident,
    Cached,
    /// Absent until a scan asks for the section.
    OnDemand,
}

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub k: usize,
    pub effort: f32,
    pub covered_end: FileId,
    pub owner_count: u32,
    pub residency: Residency,
    pub is_hidden: &'a dyn Fn(usize) -> bool,
    pub filter: Option<&'a Arc<Predicate>>,
    pub returns_attributes: bool,
}

pub const REQUEST: Request<'_> = Request {
    k: 10,
    effort: 1.0,
    covered_end: FileId::MAX,
    owner_count: 1,
    residency: Residency::Resident,
    is_hidden: &|_| false,
    filter: None,
    returns_attributes: false,
};

pub fn parse_number(id: RowIdRef<'_>) -> usize {
    let RowIdRef::String(id) = id else { panic!("the fixture has string ids") };
    id.parse().unwrap()
}

/// A third of the ranges are not in the page cache.
struct SlowReader<'a> {
    object: &'a [u8],
    info: &'a SegmentInfo,
}

impl SegmentReader for SlowReader<'_> {
    fn read_ranges(
        &self,
        section: SectionKind,
        ranges: &[Range<usize>],
        mode: ReadMode,
        output: &mut Vec<u8>,
    ) -> bool {
        if mode == ReadMode::NonBlocking && (ranges[0].start / 64).is_multiple_of(3) {
            return false;
        }
        let start = match section {
            SectionKind::Scan => self.info.scan.start,
            SectionKind::Refine => self.info.refine.start,
        };
        let bytes = &self.object[start as usize..];
        ranges.iter().for_each(|range| output.extend_from_slice(&bytes[range.clone()]));
        true
    }
}

fn scan_round(index: &Index, vector: &[f32], round: &Round, request: Request<'_>) -> RoundResult {
    let (round, mut listed) = (&mut round.clone(), RoundResult::default());
    if round.filter.is_some() {
        listed = round.apply_matches(find_matches(index, round, request.covered_end));
    }
    let create_reader = |info| SlowReader { object: &index.object, info };
    let readers: Vec<_> = index.segments.iter().map(|it| create_reader(&it.info)).collect();
    let cached_segments = index.segments.iter().filter(|_| request.residency == Residency::Cached);
    let heads: Vec<_> = cached_segments.map(|segment| segment.scan.copy_head()).collect();
    let mut loaded_parts = Vec::new();
    loop {
        let mut parts = Vec::new();
        for (probe_index, probe) in round.probes.iter().enumerate() {
            for position in index.directory.find_cluster(probe.cluster) {
                let segment = &index.segments[position];
                let refine = match request.residency {
                    Residency::Cached => Refine::Cached(&readers[position]),
                    Residency::OnDemand if !loaded_parts.contains(&parts.len()) => Refine::Absent,
                    _ => Refine::Resident(&segment.refine),
                };
                let is_head_only = request.residency == Residency::Cached && position % 4 > 0;
                let scan = if is_head_only { &heads[position] } else { &segment.scan };
                parts.push(Part { probe_index, rows: Rows::Segment { scan, refine } });
            }
            let (overlay, entries) = &index.overlays[probe.cluster as usize];
            parts.push(Part {
                probe_index,
                rows: Rows::Overlay {
                    overlay,
                    covered_end: request.covered_end,
                    entries,
                    may_block: true,
                },
            });
        }
        match Query::for_round(&index.model, vector, round)
            .execute(round, &parts, &|id, _, _| (request.is_hidden)(parse_number(id)))
        {
            Ok(result) => {
                listed.merge(result);
                return listed;
            }
            Err(missing) => {
                assert!(
                    loaded_parts.is_empty(),
                    "one error names every section that the round needs"
                );
                loaded_parts = missing.part_indexes;
            }
        }
    }
}

/// Also returns the number of scanned rows.
pub fn run_search(index: &Index, vector: &[f32], request: Request<'_>) -> (Vec<Neighbor>, u64) {
    let (neighbors, work) = measure_search(index, vector, request);
    (neighbors, work.scanned_row_count)
}

pub fn measure_search(
    index: &Index,
    vector: &[f32],
    request: Request<'_>,
) -> (Vec<Neighbor>, WorkCounts) {
    let mut query = Query::new(&index.model, vector);
    let mut search = create_search(index, &query, request);
    run_rounds(index, vector, request, &mut query, &mut search);
    let work = search.get_work();
    (search.finish(&mut query), work)
}

pub fn create_search(index: &Index, query: &Query<'_>, request: Request<'_>) -> Search<'static> {
    Search::new(query, request.k, request.effort)
        .with_outlying_clusters(index.outlying_clusters.clone())
        .with_row_options(RowOptions {
            filter: request.filter.cloned(),
            returns_attributes: request.returns_attributes,
            ..RowOptions::default()
        })
}

pub fn run_rounds(
    index: &Index,
    vector: &[f32],
    request: Request<'_>,
    query: &mut Query<'_>,
    search: &mut Search<'_>,
) {
    while let Some(round) = search.plan_round(query) {
        let mut result = RoundResult::default();
        for owner in (0..request.owner_count).rev() {
            let shards = round.list_shards(&index.model);
            let shards = Vec::from_iter(shards.filter(|it| it % request.owner_count == owner));
            let part = round.select(&index.model, &shards);
            let mut reply = scan_round(index, vector, &part, request);
            if request.owner_count > 1 {
                reply.prune_samples(round.sample_count);
            }
            result.merge(reply);
        }
        search.add_result(result);
    }
}

fn build_index(metric: Metric, rows: &[f32], dimension: usize, base_end: FileId) -> Index {
    build_index_with(metric, rows, dimension, base_end, Training::default())
}

pub fn build_index_with(
    metric: Metric,
    rows: &[f32],
    dimension: usize,
    base_end: FileId,
    training: Training<'_>,
) -> Index {
    let model = train_model_with(metric, rows, dimension, ShardMap::Hashed, training);
    let entries = encode_rows(&model, rows, dimension);
    Index::build(model, &entries, base_end)
}

pub fn compute_distance(metric: Metric, query: &[f32], row: &[f32]) -> f64 {
    let dot = compute_dot_f64(query, row);
    match metric {
        Metric::Cosine => {
            1.0 - dot / (compute_dot_f64(query, query) * compute_dot_f64(row, row)).sqrt()
        }
        Metric::L2 => compute_squared_distance_f64(query, row),
        Metric::Dot => -dot,
    }
}

#[test]
fn search_finds_the_neighbors_and_estimates_their_distances() {
    check_ordinary_searches(6500);
}

/// The limit before the fixes of recall: see journal/bugs/recall/mean-query-on-topic-vectors-loses-recall.md.
#[test]
#[should_panic(expected = "scanned rows exceed 5000")]
fn search_scans_less_than_half_of_a_small_table() {
    check_ordinary_searches(5000);
}

fn check_ordinary_searches(max_mean_row_count: u64) {
    for (metric, dimension) in [(Metric::Cosine, 300), (Metric::L2, 40), (Metric::Dot, 150)] {
        let rows = generate_rows(10_000, dimension, 1);
        let index = build_index(metric, &rows, dimension, 90);
        let (mut match_count, mut scanned_row_count) = (0, 0);
        for query in generate_rows(100, dimension, 2).chunks(dimension) {
            let distances: Vec<f64> =
                rows.chunks(dimension).map(|row| compute_distance(metric, query, row)).collect();
            let mut sorted = distances.clone();
            sorted.sort_by(f64::total_cmp);
            let (neighbors, row_count) = run_search(&index, query, REQUEST);
            scanned_row_count += row_count;
            for neighbor in neighbors {
                let number = parse_number((&neighbor.id).into());
                assert_eq!(
                    number,
                    neighbor.file_id as usize * FILE_ROW_COUNT + neighbor.row as usize
                );
                assert!(
                    (neighbor.distance - distances[number]).abs()
                        < 0.005 * (sorted[5000] - sorted[0])
                );
                match_count += usize::from(distances[number] <= sorted[9]);
            }
        }
        assert!(match_count >= 950, "{metric:?}: {match_count} of 1000");
        assert!(
            scanned_row_count < 100 * max_mean_row_count,
            "{metric:?}: scanned rows exceed {max_mean_row_count} a search: {scanned_row_count} in 100"
        );
    }
}

#[test]
fn higher_precision_gives_more_precise_distances() {
    for (metric, dimension) in [(Metric::Cosine, 300), (Metric::L2, 40), (Metric::Dot, 150)] {
        let (rows, queries) = (generate_rows(2000, dimension, 1), generate_rows(20, dimension, 2));
        let measure_error = |precision| {
            let index = build_index_with(
                metric,
                &rows,
                dimension,
                15,
                Training { precision, ..Training::default() },
            );
            let mut error_sum = 0.0;
            for (query, residency) in queries
                .chunks(dimension)
                .zip([Residency::Resident, Residency::Cached].into_iter().cycle())
            {
                for neighbor in run_search(&index, query, Request { residency, ..REQUEST }).0 {
                    let row = &rows[parse_number((&neighbor.id).into()) * dimension..][..dimension];
                    error_sum += (neighbor.distance - compute_distance(metric, query, row)).abs();
                }
            }
            error_sum
        };
        let errors = [0, 1, MAX_PRECISION].map(measure_error);
        assert!(
            errors[1] < errors[0] / 20.0 && errors[2] < errors[0] / 1e8,
            "{metric:?}: {errors:?}"
        );
    }
}

#[test]
fn answer_does_not_depend_on_owners_or_on_where_sections_are() {
    let mut rows = generate_rows(5000, 300, 1);
    // Duplicates add fine codes, ties, and a cluster of several segments.
    rows.extend(rows[..300].repeat(900));
    let index = build_index(Metric::Cosine, &rows, 300, 57);
    assert!(index.directory.get_segments().len() > index.model.get_cluster_count());
    check_owners_and_residencies(&index, &rows);
}

#[test]
fn answer_does_not_depend_on_when_an_owner_starts_to_decline_shards() {
    let rows = generate_rows(10_000, 40, 1);
    let training = Training { cluster_row_count: 100, ..Training::default() };
    let index = build_index_with(Metric::L2, &rows, 40, 90, training);
    let model = &index.model;
    assert!(model.get_cluster_count() > 2 * model.get_shard_count());
    for vector in generate_rows(5, 40, 2).chunks(40) {
        let expected = run_search(&index, vector, REQUEST).0;
        // The owner releases all its shards after it has read their state `check_count` times.
        for check_count in 0..20 {
            let mut query = Query::new(model, vector);
            let mut search = Search::new(&query, REQUEST.k, REQUEST.effort)
                .with_outlying_clusters(index.outlying_clusters.clone());
            while let Some(round) = search.plan_round(&mut query) {
                let (mut accepted, mut checks) = (round.clone(), 0..check_count);
                let declined_shards = accepted.retain_shards(model, |_| checks.next().is_some());
                let mut result = scan_round(&index, vector, &accepted, REQUEST);
                let declined = round.select(model, &declined_shards);
                result.merge(scan_round(&index, vector, &declined, REQUEST));
                search.add_result(result);
            }
            assert_eq!(search.finish(&mut query), expected, "check_count {check_count}");
        }
    }
}

#[test]
fn cells_of_extreme_rows_do_not_depend_on_owners_or_on_where_sections_are() {
    let rows = generate_rows(30_000, 300, 1);
    let training = Training { cluster_row_count: 500, ..Training::default() };
    check_owners_and_residencies(&build_index_with(Metric::L2, &rows, 300, 290, training), &rows);
}

fn check_owners_and_residencies(index: &Index, rows: &[f32]) {
    for query in generate_rows(40, 300, 2).chunks(300).chain([&rows[..300]]) {
        let request = Request { is_hidden: &|number| number % 5 == 0, ..REQUEST };
        let expected = run_search(index, query, request);
        for (owner_count, residency) in
            [(3, Residency::Resident), (1, Residency::Cached), (7, Residency::OnDemand)]
        {
            assert_eq!(
                run_search(index, query, Request { owner_count, residency, ..request }),
                expected
            );
        }
    }
}

#[test]
fn overlay_rows_beyond_covered_end_have_no_effect() {
    let rows = generate_rows(5000, 40, 1);
    let index = build_index(Metric::L2, &rows, 40, 20);
    let model = train_model(Metric::L2, &rows, 40, ShardMap::Hashed);
    let cell_map = train_cell_map(&model, &encode_rows_with(&model, None, &rows, 40));
    let entries =
        encode_rows_with(&model, cell_map.as_ref(), &rows[..33 * FILE_ROW_COUNT * 40], 40);
    let older_index = Index::build(model, &entries, 20);
    for query in rows.chunks(40).step_by(97) {
        let request = Request { covered_end: 33, ..REQUEST };
        assert_eq!(run_search(&index, query, request), run_search(&older_index, query, REQUEST));
    }
}

#[test]
fn only_rows_that_leave_the_scan_space_get_a_wide_bound() {
    const DIMENSION: usize = 300;
    let mut rows = generate_rows(6000, DIMENSION, 1);
    let model = train_model(Metric::L2, &rows, DIMENSION, ShardMap::Hashed);
    // Much of this noise lies outside the scan space.
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    let mut generate_noisy_rows = |row_count, seed| -> Vec<f32> {
        let values = generate_rows(row_count, DIMENSION, seed).into_iter();
        values.map(|value| value + rng.random_range(-4.0..4.0)).collect()
    };
    rows.extend(generate_noisy_rows(500, 2));
    let entries = encode_rows(&model, &rows, DIMENSION);
    let (index, queries) = (Index::build(model, &entries, 10), generate_noisy_rows(50, 3));
    let count_refined_rows = |covered_end| {
        let row_counts = [Cell::new(0), Cell::new(0)];
        let is_hidden = |number| {
            row_counts[usize::from(number >= 6000)].update(|count| count + 1);
            false
        };
        for query in queries.chunks(DIMENSION) {
            run_search(&index, query, Request { covered_end, is_hidden: &is_hidden, ..REQUEST });
        }
        row_counts.map(Cell::into_inner)
    };
    let [[old_count_before, _], [old_count, new_count]] = [60, 65].map(count_refined_rows);
    assert!(old_count * 10 < old_count_before * 11, "{old_count_before} and {old_count} refined");
    // The new rows are fewer by a factor of 12, and farther from the queries than the old ones.
    assert!(new_count * 12 > old_count * 3, "{new_count} new and {old_count} old rows refined");
}

/// The share of the 10 nearest `rows` of `queries` that searches find, and the rows that they refine.
pub fn measure_searches(
    index: &Index,
    metric: Metric,
    rows: &[f32],
    queries: &[f32],
) -> (f64, usize) {
    let (dimension, refined_count, mut match_count) =
        (index.model.get_dimension(), Cell::new(0), 0);
    let is_hidden = |_| {
        refined_count.update(|count| count + 1);
        false
    };
    for query in queries.chunks(dimension) {
        let distances =
            Vec::from_iter(rows.chunks(dimension).map(|row| compute_distance(metric, query, row)));
        let limit = *distances.clone().select_nth_unstable_by(9, f64::total_cmp).1;
        let neighbors = run_search(index, query, Request { is_hidden: &is_hidden, ..REQUEST }).0;
        match_count += neighbors
            .iter()
            .filter(|row| distances[parse_number((&row.id).into())] <= limit)
            .count();
    }
    (match_count as f64 / (10 * queries.len() / dimension) as f64, refined_count.get())
}

#[test]
fn dot_search_finds_new_rows_far_outside_the_radius_of_their_cluster() {
    const DIMENSION: usize = 40;
    let mut rows = generate_rows(30_000, DIMENSION, 1);
    let model = train_model(Metric::Dot, &rows, DIMENSION, ShardMap::Neighboring);
    let offsets = generate_rows(1, DIMENSION, 2).into_iter().cycle();
    let new_rows = generate_rows(100, DIMENSION, 3).into_iter().zip(offsets);
    rows.extend(new_rows.map(|(value, offset)| value + 30.0 * offset));
    let (entries, queries) =
        (encode_rows(&model, &rows, DIMENSION), generate_rows(100, DIMENSION, 4));
    for base_end in [300, FileId::MAX] {
        let mut index = Index::build(Model::decode(&model.encode()).unwrap(), &entries, base_end);
        let recall = measure_searches(&index, Metric::Dot, &rows, &queries).0;
        index.outlying_clusters = Default::default();
        let unlisted_recall = measure_searches(&index, Metric::Dot, &rows, &queries).0;
        assert!(recall >= 0.97 && unlisted_recall < 0.95, "{recall} and {unlisted_recall}");
    }
}

#[test]
fn query_axes_and_two_scan_bits_each_halve_the_refined_rows_of_queries_with_an_offset() {
    const DIMENSION: usize = 384;
    let generator = Generator::new(3, DIMENSION);
    let [rows, stored_like, cross_modal] =
        [(Stream::Base, 10_000), (Stream::Query, 300), (Stream::CrossModalQuery, 150)].map(
            |(stream, count)| generator.generate_rows(stream, 0..count).into_raw_vec_and_offset().0,
        );
    let queries = [&stored_like, &cross_modal].map(|queries| queries.split_at(100 * DIMENSION));
    let live_queries = [queries[0].1, queries[1].1].concat();
    for metric in [Metric::Cosine, Metric::Dot] {
        let with_axes = Training { queries: &live_queries, ..Training::default() };
        let with_bits = Training { has_two_scan_bits: true, ..Training::default() };
        let [before, others @ ..] = [Training::default(), with_axes, with_bits].map(|training| {
            let index = build_index_with(metric, &rows, DIMENSION, 95, training);
            queries.map(|(queries, _)| measure_searches(&index, metric, &rows, queries))
        });
        for after in others {
            let summary = format!("{metric:?}: {before:?} and {after:?}");
            assert!(after.iter().all(|(recall, _)| *recall >= 0.95), "{summary}");
            assert!(
                after[0].1 * 10 < before[0].1 * 11 && after[1].1 * 2 < before[1].1,
                "{summary}"
            );
        }
    }
}

#[test]
fn search_returns_every_live_row_when_there_are_fewer_than_k() {
    let rows = generate_rows(5000, 40, 1);
    let index = build_index(Metric::L2, &rows, 40, 45);
    let request = Request { is_hidden: &|number| number % 700 != 699, ..REQUEST };
    let mut ids: Vec<RowId> = run_search(&index, &rows[..40], request)
        .0
        .into_iter()
        .map(|neighbor| neighbor.id)
        .collect();
    ids.sort();
    assert_eq!(
        ids,
        ["1399", "2099", "2799", "3499", "4199", "4899", "699"].map(|id| RowId::String(id.into()))
    );
    assert_eq!(run_search(&index, &rows[..40], Request { is_hidden: &|_| true, ..REQUEST }).0, []);
}

#[test]
fn search_near_identical_rows_scans_few_of_them() {
    let mut rows = generate_rows(2000, 40, 1);
    rows.extend(rows[..40].repeat(100_000));
    let model = train_model(Metric::L2, &rows[..2000 * 40], 40, ShardMap::Neighboring);
    let entries = encode_rows(&model, &rows, 40);
    let (neighbors, scanned_row_count) =
        run_search(&Index::build(model, &entries, FileId::MAX), &rows[..40], REQUEST);
    assert!(neighbors.len() == 10 && neighbors.iter().all(|neighbor| neighbor.distance < 1e-6));
    assert!(scanned_row_count < 20_000, "{scanned_row_count}");
}

#[test]
fn cosine_query_far_from_all_clusters_has_precise_distances() {
    const DIMENSION: usize = 300;
    let mut rows = generate_rows(5000, DIMENSION, 1);
    let model = train_model(Metric::Cosine, &rows, DIMENSION, ShardMap::Hashed);
    let mut queries = generate_rows(2, DIMENSION, 2);
    queries.iter_mut().step_by(3).for_each(|value| *value += 8.0);
    let (lone_query, duplicated_query) = queries.split_at(DIMENSION);
    for step in 1..=20 {
        rows.push(duplicated_query[0] + 0.002 * step as f32);
        rows.extend(&duplicated_query[1..]);
    }
    // The near-duplicates of the second query are in an overlay.
    let entries = encode_rows(&model, &rows, DIMENSION);
    let index = Index::build(model, &entries, 50);
    for (query, covered_end, tolerance) in [(lone_query, 50, 1e-3), (duplicated_query, 51, 1e-9)] {
        let request = Request { covered_end, ..REQUEST };
        let (neighbors, _) = run_search(&index, query, request);
        assert_eq!(run_search(&index, query, Request { owner_count: 3, ..request }).0, neighbors);
        let covered_rows = rows.chunks(DIMENSION).take(covered_end as usize * FILE_ROW_COUNT);
        let mut expected: Vec<f64> =
            covered_rows.map(|row| compute_distance(Metric::Cosine, query, row)).collect();
        expected.sort_by(f64::total_cmp);
        assert_eq!(neighbors.len(), 10);
        for (neighbor, expected) in neighbors.iter().zip(expected) {
            assert!((neighbor.distance - expected).abs() < tolerance, "{neighbor:?}, {expected}");
        }
    }
}

/// Calibration measures only the first case, and the others rely on it.
#[test]
fn recall_holds_with_the_nearest_rows_deleted_and_with_a_larger_k() {
    let generator = Generator::new(1, 64);
    let rows = generator.generate_rows(Stream::Base, 0..100_000);
    let queries = generator.generate_rows(Stream::Query, 0..500);
    let index = build_index(Metric::Cosine, rows.as_slice().unwrap(), 64, FileId::MAX);
    let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 60, |_, _| true);
    let measure_recall = |deleted_count: usize, k: usize| {
        let mut match_count = 0;
        for (query_index, query) in queries.outer_iter().enumerate() {
            let nearest: Vec<usize> = truth.get_ids(query_index).map(|id| id as usize).collect();
            let (deleted, live) = nearest.split_at(deleted_count);
            let is_hidden = |number| deleted.contains(&number);
            let request = Request { k, effort: 0.6, is_hidden: &is_hidden, ..REQUEST };
            let neighbors = run_search(&index, query.as_slice().unwrap(), request).0;
            let numbers = neighbors.iter().map(|neighbor| parse_number((&neighbor.id).into()));
            match_count += numbers.filter(|number| live[..k].contains(number)).count();
        }
        match_count as f64 / (k * queries.nrows()) as f64
    };
    let recalls = [(0, 10), (30, 10), (0, 50)].map(|(count, k)| measure_recall(count, k));
    assert!(recalls.iter().all(|recall| *recall >= recalls[0] - 0.015), "{recalls:?}");
}

#[test]
fn recall_holds_while_the_results_of_a_query_are_deleted_again_and_again() {
    const STEP_COUNT: usize = 16;
    let generator = Generator::new(2, 64);
    let rows = generator.generate_rows(Stream::Base, 0..100_000);
    let queries = generator.generate_rows(Stream::Query, 0..100);
    let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 300, |_, _| true);
    for precision in [0, 1] {
        let training = Training { precision, ..Training::default() };
        let index =
            build_index_with(Metric::Cosine, rows.as_slice().unwrap(), 64, FileId::MAX, training);
        let mut match_count = 0;
        for (query_index, query) in queries.outer_iter().enumerate() {
            let nearest: Vec<usize> = truth.get_ids(query_index).map(|id| id as usize).collect();
            let mut deleted = HashSet::<usize>::new();
            for step in 1..=STEP_COUNT {
                let is_hidden = |number| deleted.contains(&number);
                let request = Request { effort: 0.6, is_hidden: &is_hidden, ..REQUEST };
                let neighbors = run_search(&index, query.as_slice().unwrap(), request).0;
                let found: HashSet<_> =
                    neighbors.iter().map(|row| parse_number((&row.id).into())).collect();
                // As a rescore would, take the nearest 10 of the rows found.
                let live: Vec<&usize> =
                    nearest.iter().filter(|number| !deleted.contains(*number)).collect();
                if step == STEP_COUNT {
                    match_count +=
                        live[..10].iter().filter(|number| found.contains(**number)).count();
                }
                deleted.extend(live.into_iter().filter(|number| found.contains(*number)).take(10));
            }
        }
        assert!(match_count >= 985, "precision {precision}: {match_count} of 1000");
    }
}
