//! The calls that measure recall, and the rows that they use.

use std::collections::BTreeSet;

use serde_json::json;
use vlake_api::Sample;
use vlake_core::Metric;
use vlake_workload::npy::write_array;
use vlake_workload::{GroundTruth, Vectors};

use crate::support::*;

#[test]
fn sample_returns_only_live_rows_before_and_after_a_rebuild() {
    let server = Server::start(&[]);
    server.create_table(1);
    let create_vectors = |ids: std::ops::Range<i64>| Vec::from_iter(ids.map(|id| vec![id as f32]));
    for first_id in [0, 1000, 2000] {
        let rows = create_rows(first_id, &create_vectors(first_id..first_id + 1000));
        server.append_parquet(&rows).expect_status(200);
    }
    let first_snapshot = server.get_status()["snapshot"].clone();
    // The only value of a sampled vector is its row's id.
    let sample_ids = |parameters: &str, expected_count: usize| {
        let response = server.get(&format!("/v1/tables/t/sample?limit=200{parameters}"));
        let sample: Sample = serde_json::from_value(response.expect_status(200)).unwrap();
        assert_eq!(sample.rows.len(), expected_count);
        BTreeSet::from_iter(sample.rows.iter().map(|row| row.vector.values[0] as i64))
    };
    for (live_id_stride, min_distinct_count) in [(2, 150), (1000, 3)] {
        let ids = Vec::from_iter((0..3000).filter(|id| id % live_id_stride != 0));
        server.post("/v1/tables/t/delete", json!({"ids": ids})).expect_status(200);
        // The rebuild turns the tombstones into deletion vectors.
        for _ in 0..2 {
            let ids = sample_ids("", 200);
            assert!(ids.iter().all(|id| id % live_id_stride == 0), "{ids:?}");
            assert!(ids.len() >= min_distinct_count, "{ids:?}");
            server.build_index();
        }
    }
    server.append_parquet(&create_rows(0, &[vec![-1.0]])).expect_status(200);
    let rows = json!({"rows": [{"id": 0, "vector": [-2.0]}]});
    server.post("/v1/tables/t/upsert", rows).expect_status(200);
    assert_eq!(sample_ids("", 200), BTreeSet::from([-2, 1000, 2000]));
    server.post("/v1/tables/t/delete", json!({"ids": [0, 1000, 2000]})).expect_status(200);
    sample_ids("", 0);
    expect_failure(server.run_command("recall t"), 1, &["no live rows"]);
    assert!(sample_ids(&format!("&snapshot={first_snapshot}"), 200).len() > 150);
}

#[test]
fn recall_command_equals_brute_force_on_rows_with_a_large_norm() {
    let server = Server::start(&[]);
    server.create_table(32);
    let mut vectors = generate_vectors(1, 3050, 32);
    vectors.iter_mut().enumerate().for_each(|(id, vector)| vector[0] = (id % 5) as f32 * 1e6);
    let [rows, queries] = [&vectors[..3000], &vectors[3000..]]
        .map(|vectors| Vectors::from_shape_vec((vectors.len(), 32), vectors.concat()).unwrap());
    server.append_parquet(&create_rows(0, &vectors[..3000])).expect_status(200);
    server.build_index();
    write_array(&server.get_directory().join("queries.npy"), &queries).unwrap();

    let report = server.run_json_command("recall t --queries queries.npy --min-recall 0");
    let results = vectors[3000..].iter().map(|query| {
        let ids = server.search_ids(json!({"vector": query, "snapshot": report["snapshot"]}));
        ids.iter().map(|id| id.as_i64().unwrap()).collect()
    });
    let truth = GroundTruth::compute(&rows, &queries, Metric::L2, 10, |_, _| true);
    let (actual, expected) = (report["recall"].as_f64(), truth.compute_mean_recall(results));
    assert!((actual.unwrap() - expected).abs() < 1e-9, "{report}, expected {expected}");
}
