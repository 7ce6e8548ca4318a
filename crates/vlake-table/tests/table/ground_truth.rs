//! The scan for many queries equals a full sort, and recall follows from its result.

use std::ops::Range;

use serde_json::json;
use vlake_catalog::TableSettings;
use vlake_core::{FileId, IdType, Metric, Neighbor, RowFormat, RowId, RowIdRef};
use vlake_table::{DistanceFunction, GroundTruth, NeighborScan, TestQuery, Write};

use crate::fixture::{Fixture, generate_values};
use crate::search::{DISTRIBUTIONS, METRICS};

const K: usize = 10;
const FILE_ROW_COUNT: usize = 100;

/// A row's id is its index.
fn scan_rows(scan: &NeighborScan, rows: &[&[f32]], ids: Range<usize>) -> Vec<(usize, Neighbor)> {
    scan.scan_rows(ids.map(|id| {
        let (file_id, row) = ((id / FILE_ROW_COUNT) as FileId, (id % FILE_ROW_COUNT) as u32);
        (file_id, row, RowIdRef::Int64(id as i64), rows[id])
    }))
}

fn sort_rows(metric: Metric, query: &[f32], rows: &[&[f32]]) -> Vec<Neighbor> {
    let function = DistanceFunction::new(metric, query);
    let create_neighbor = |(id, vector): (usize, &&[f32])| Neighbor {
        attributes: None,
        id: RowId::Int64(id as i64),
        file_id: (id / FILE_ROW_COUNT) as FileId,
        row: (id % FILE_ROW_COUNT) as u32,
        distance: function.compute_distance(vector),
    };
    let mut neighbors = Vec::from_iter(rows.iter().enumerate().map(create_neighbor));
    neighbors.sort_by(Neighbor::compare_distance);
    neighbors
}

#[test]
fn scan_equals_a_full_sort_at_any_magnitude_and_in_any_order() {
    for (metric, dimension) in METRICS.into_iter().flat_map(|it| [(it, 1), (it, 3), (it, 100)]) {
        for (seed, transform_value) in (0..).zip(DISTRIBUTIONS) {
            let values = generate_values(840 * dimension, seed).into_iter().enumerate();
            let values = Vec::from_iter(values.map(|(i, it)| transform_value(i / dimension, it)));
            let vectors = Vec::from_iter(values.chunks(dimension));
            let (rows, queries) = vectors.split_at(700);
            let create_query = |vector: &[f32]| TestQuery::new(vector.into(), false);
            let mut queries = Vec::from_iter(queries.iter().copied().map(create_query));
            queries[0] = create_query(rows[1]);
            queries[1] = create_query(&vec![3e38; dimension]);
            queries[2] = create_query(&vec![-1e-20; dimension]);

            // As in a rebuild: the first attempt of a task is lost, and another task runs meanwhile.
            let scan = NeighborScan::new(metric, &queries);
            scan_rows(&scan, rows, 0..250);
            let found = [250..500, 0..250].map(|ids| scan_rows(&scan, rows, ids)).concat();
            TestQuery::complete_scan(&mut queries, found, 5);
            let found = scan_rows(&NeighborScan::new(metric, &queries), rows, 500..700);
            TestQuery::complete_scan(&mut queries, found, 7);
            for query in &queries {
                let expected = sort_rows(metric, &query.vector, rows);
                for k in [1, K, 24] {
                    assert_eq!(
                        query.get_kth_distance(k),
                        expected[k - 1].distance,
                        "{metric:?} {seed}"
                    );
                    assert_eq!(query.compute_recall(metric, k, &expected[..k]), 1.0);
                }
            }
        }
    }
}

#[test]
fn only_a_result_that_may_tie_or_is_in_a_later_file_needs_its_distance() {
    let create_query = |values: &[f32], is_stored_row| {
        let (rows, query) =
            (Vec::from_iter(values.chunks(1)), TestQuery::new([0.0].into(), is_stored_row));
        let mut queries = [query];
        let found = scan_rows(&NeighborScan::new(Metric::L2, &queries), &rows, 0..100);
        TestQuery::complete_scan(&mut queries, found, 1);
        (queries[0].clone(), sort_rows(Metric::L2, &[0.0], &rows))
    };
    let distinct_values = Vec::from_iter((0..101).map(|value| value as f32));
    let (query, rows) = create_query(&distinct_values, false);
    let needs_distance = |id: usize| query.needs_distance(Metric::L2, K, &rows[id]);
    assert_eq!([5, 50, 100].map(needs_distance), [false, false, true]);
    assert_eq!(query.compute_recall(Metric::L2, K, &rows[3..13]), 0.7);

    let (query, rows) = create_query(&distinct_values, true);
    assert_eq!(query.compute_recall(Metric::L2, K, &[&rows[..8], &rows[50..53]].concat()), 0.7);

    let (mut query, rows) = create_query(&[1.0; 100], false);
    assert!(query.needs_distance(Metric::L2, K, &rows[50]));
    query.add_neighbors(rows[50..60].to_vec());
    assert_eq!(query.compute_recall(Metric::L2, K, &rows[50..60]), 1.0);
}

#[tokio::test]
async fn long_ids_are_not_copied_and_their_deletes_are_recognized() {
    let settings = TableSettings { id_type: IdType::String, ..TableSettings::new(1) };
    let fixture = Fixture::new(settings).await;
    let rows = [1.0, 2.0, 3.0].map(|value: f32| (format!("{value:>16000}"), [value]));
    let body = json!({"rows": rows.each_ref().map(|(id, it)| json!({"id": id, "vector": it}))});
    fixture.append(RowFormat::Json, body.to_string()).await.unwrap();
    let mut queries = vec![TestQuery::new([0.0].into(), false)];
    let scanned_rows =
        (0..).zip(&rows).map(|(row, it)| (0, row, RowIdRef::String(&it.0), &it.1[..]));
    let found = NeighborScan::new(Metric::L2, &queries).scan_rows(scanned_rows);
    TestQuery::complete_scan(&mut queries, found, 1);
    assert!(GroundTruth { queries: queries.clone() }.encode().len() < 1000);

    let second_distance = queries[0].get_kth_distance(2);
    let ids = vec![RowId::String(rows[0].0.as_str().into())];
    fixture.write(Write::Delete { ids }).await.unwrap();
    let head = fixture.table.get_fresh_head().await.unwrap();
    TestQuery::retain_live_rows(&mut queries, &head, 1).await.unwrap();
    assert_eq!(queries[0].get_kth_distance(1), second_distance);
}
