//! The assignment of rows to the clusters of their nearest cells.

use bytes::Bytes;
use vlake_core::{ErrorKind, FileId, Metric, RowIdRef};
use vlake_index::{CellMap, CellMapPart, Entries, Model, Routes, Routing, ShardMap, SourceRow};
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

use crate::filters::list_numbers;
use crate::fixture::{
    Index, Training, encode_rows_with, generate_rows, train_cell_map, train_model, train_model_with,
};
use crate::formats::check_decoder;
use crate::search::{REQUEST, Request, run_search};

const DIMENSION: usize = 64;

fn create_small_map() -> (Model, CellMap, Vec<f32>) {
    let rows = generate_rows(4000, DIMENSION, 1);
    let model = train_model(Metric::L2, &rows, DIMENSION, ShardMap::Hashed);
    let cell_map = train_cell_map(&model, &encode_rows_with(&model, None, &rows, DIMENSION));
    (model, cell_map.unwrap(), rows)
}

/// Returns the cluster of each of `rows`, and the sum of their squared errors.
fn assign_rows(model: &Model, cell_map: Option<&CellMap>, rows: &[f32]) -> (Vec<u32>, f64) {
    let create_row =
        |vector| SourceRow { id: RowIdRef::Int64(0), file_id: 0, row: 0, vector, attributes: &[] };
    let (rows, mut entries) =
        (Vec::from_iter(rows.chunks(DIMENSION).map(create_row)), Entries::default());
    let squared_error_sum = model.encode_rows(&rows, cell_map, &mut entries);
    (entries.iter().map(|entry| entry.cluster).collect(), squared_error_sum)
}

/// A fifth of the rows arrive after the map was trained. Misses fall about in proportion to the scanned rows, so their
/// product measures an index at any effort.
#[test]
fn searches_miss_fewer_trained_and_fresh_rows_with_a_cell_map() {
    const TRAINED_COUNT: usize = 160_000;
    let generator = Generator::new(3, DIMENSION);
    let rows: Vectors = generator.generate_rows(Stream::Base, 0..200_000);
    let queries = generator.generate_rows(Stream::Query, 0..2000);
    let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_, _| true);
    let values = rows.as_slice().unwrap();
    let training = Training { cluster_row_count: 500, sample_stride: 4, ..Training::default() };
    let sample = &values[..TRAINED_COUNT / 4 * DIMENSION];
    let model =
        train_model_with(Metric::Cosine, sample, DIMENSION, ShardMap::Neighboring, training);
    let trained_rows =
        encode_rows_with(&model, None, &values[..TRAINED_COUNT * DIMENSION], DIMENSION);
    let cell_map = train_cell_map(&model, &trained_rows);

    let measure_index = |cell_map| {
        let entries = encode_rows_with(&model, cell_map, values, DIMENSION);
        let index = Index::build(Model::decode(&model.encode()).unwrap(), &entries, FileId::MAX);
        let (mut miss_counts, mut scanned_row_count) = ([0; 2], 0);
        for (number, query) in queries.outer_iter().enumerate() {
            let request = Request { effort: 0.3, ..REQUEST };
            let (neighbors, row_count) = run_search(&index, query.as_slice().unwrap(), request);
            let found = list_numbers(&neighbors);
            for id in truth.get_ids(number).filter(|&id| !found.contains(&(id as usize))) {
                miss_counts[usize::from(id as usize >= TRAINED_COUNT)] += 1;
            }
            scanned_row_count += row_count;
        }
        miss_counts.map(|miss_count| f64::from(miss_count) * scanned_row_count as f64)
    };
    let [nearest, mapped] = [None, cell_map.as_ref()].map(measure_index);
    let ratios = [0, 1].map(|index| mapped[index] / nearest[index]);
    assert!(ratios[0] < 0.9 && ratios[1] < 1.0, "ratios of trained and fresh rows: {ratios:?}");
}

#[test]
fn cluster_of_a_row_does_not_depend_on_its_batch() {
    let (model, cell_map, rows) = create_small_map();
    let assign_row = |row| assign_rows(&model, Some(&cell_map), row).0[0];
    let clusters = Vec::from_iter(rows.chunks(DIMENSION).map(assign_row));
    assert_eq!(assign_rows(&model, Some(&cell_map), &rows).0, clusters);
}

/// Otherwise the moved rows would count as drift, and start rebuilds.
#[test]
fn squared_error_is_measured_from_the_nearest_centroid() {
    let (model, cell_map, rows) = create_small_map();
    let [nearest, mapped] = [None, Some(&cell_map)].map(|map| assign_rows(&model, map, &rows));
    let moved_count = nearest.0.iter().zip(&mapped.0).filter(|(left, right)| left != right).count();
    assert!(moved_count > 200, "{moved_count} rows moved");
    assert!((mapped.1 / nearest.1 - 1.0).abs() < 1e-3, "{} and {}", nearest.1, mapped.1);
}

#[test]
fn map_has_coarser_cells_or_is_omitted_to_fit_its_size_limit() {
    let rows = generate_rows(40_000, DIMENSION, 1);
    let training = Training { cluster_row_count: 2000, ..Training::default() };
    let model = train_model_with(Metric::L2, &rows, DIMENSION, ShardMap::Neighboring, training);
    let choose = |max_size_bytes| CellMap::choose_cell_row_count(&model, max_size_bytes);
    let entries = encode_rows_with(&model, None, &rows, DIMENSION);
    let size_bytes = train_cell_map(&model, &entries).unwrap().get_size_bytes();
    assert_eq!(choose(2 * size_bytes), Some(model.get_options().cell_row_count));
    assert!((50..=75).contains(&choose(size_bytes / 2).unwrap()), "{:?}", choose(size_bytes / 2));
    assert_eq!(choose(size_bytes / 8), None);

    let min_size_bytes = CellMap::estimate_min_size_bytes(&model);
    let cell_row_count = choose(min_size_bytes).unwrap();
    let cluster: Entries = entries.iter().filter(|entry| entry.cluster == 0).collect();
    let encode_part = |entries: &Entries, cell_row_count| {
        CellMapPart::train(&model, entries, cell_row_count).encode(&model, 0)
    };
    let full_block = encode_part(&cluster, cluster.len().div_ceil(16));
    assert_eq!(encode_part(&cluster, cell_row_count), full_block);
    assert_eq!(choose(min_size_bytes - 1), None);
}

#[test]
fn damaged_map_is_rejected_or_usable() {
    let (model, cell_map, rows) = create_small_map();
    let pieces: Vec<Bytes> = cell_map.encode().collect();
    let object = Bytes::from(pieces.concat());
    let decoded = CellMap::decode(&model, object.clone()).unwrap();
    assert_eq!(
        assign_rows(&model, Some(&decoded), &rows),
        assign_rows(&model, Some(&cell_map), &rows)
    );
    for size_bytes in 0..object.len() {
        let outcome = CellMap::decode(&model, object.slice(..size_bytes));
        assert!(
            outcome.is_err_and(|error| error.kind() == ErrorKind::Corrupt),
            "{size_bytes} bytes"
        );
    }
    let parts: Vec<Bytes> = pieces.into_iter().skip(1).step_by(2).collect();
    check_decoder(&parts[0], |part| {
        let cell_map = CellMap::from_parts(&model, [&[part], &parts[1..]].concat())?;
        assign_rows(&model, Some(&cell_map), &rows[..50 * DIMENSION]);
        Ok(())
    });
}

#[test]
fn rows_take_their_recorded_routes_and_rows_without_one_are_routed() {
    let (model, cell_map, values) = create_small_map();
    let create_rows = |values| {
        let vectors = <[f32]>::chunks_exact(values, DIMENSION);
        let create_row = |(row, vector)| SourceRow {
            id: RowIdRef::Int64(0),
            file_id: 1,
            row,
            vector,
            attributes: &[],
        };
        Vec::from_iter((0..500).zip(vectors).map(create_row))
    };
    let list_clusters = |rows: &[SourceRow<'_>], cell_map, routing: Routing<'_>| {
        let mut entries = Entries::default();
        model.encode_routed_rows(rows, cell_map, routing, &mut entries);
        Vec::from_iter(entries.iter().map(|entry| entry.cluster))
    };
    let (rows, other_rows) = (create_rows(&values), create_rows(&values[500 * DIMENSION..]));
    let mut routes = Routes::default();
    let nearest = list_clusters(&rows[..400], None, Routing::Record(&mut routes));
    let object = routes.encode();
    assert!(Routes::decode(&model, object.slice(1..)).is_err_and(|error| error.is_damage()));
    let routes = Routes::decode(&model, object).unwrap();
    // Other vectors at the same positions show that no row was routed again.
    assert_eq!(list_clusters(&other_rows[7..400], None, Routing::Reuse(&routes)), nearest[7..]);
    let sparse_rows = Vec::from_iter(rows[..400].iter().copied().step_by(3));
    for rows in [&sparse_rows, &other_rows] {
        let expected = list_clusters(rows, Some(&cell_map), Routing::Compute);
        assert_eq!(list_clusters(rows, Some(&cell_map), Routing::Reuse(&routes)), expected);
    }
}
