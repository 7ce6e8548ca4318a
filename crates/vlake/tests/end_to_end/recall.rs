//! The calls that measure recall, and the rows that they use.

use std::collections::BTreeSet;

use serde_json::json;
use vlake_api::Sample;
use vlake_catalog::{Catalog, CatalogOptions, Operation};
use vlake_core::{Environment, Metric};
use vlake_storage::{CloudOptions, open_store};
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

/// Returns a snapshot of table `t` whose searches have far too little effort.
#[tokio::main]
async fn commit_bad_effort(server: &Server) -> u64 {
    let location = server.get_directory().join("store");
    let store = open_store(location.to_str().unwrap(), &CloudOptions::default()).unwrap();
    let catalog = Catalog::new(Environment::for_system(1), store, None, CatalogOptions::default());
    let table = catalog.open_table("t").await.unwrap();
    let head = table.get_fresh_head().await.unwrap();
    let (generation, search_effort) = (head.get_generation().unwrap().number, 0.001);
    let mut recall = head.get_generation().unwrap().calibration.recall.clone();
    recall.as_mut().unwrap().search_effort = search_effort;
    let operation =
        Operation::SetSearchEffort { generation, search_effort, recall, ground_truth: None };
    table.commit(&head, operation).await.unwrap().snapshot
}

#[test]
fn recall_command_equals_brute_force_on_a_bad_index_of_rows_with_a_large_norm() {
    const ROW_COUNT: usize = 60_000;
    let server = Server::start(&[]);
    server.create_table(32);
    let mut vectors = generate_vectors(1, ROW_COUNT + 50, 32);
    vectors.iter_mut().for_each(|vector| vector[0] = 1e6);
    let (row_vectors, query_vectors) = vectors.split_at(ROW_COUNT);
    let [rows, queries] = [row_vectors, query_vectors]
        .map(|vectors| Vectors::from_shape_vec((vectors.len(), 32), vectors.concat()).unwrap());
    server.append_parquet(&create_rows(0, row_vectors)).expect_status(200);
    server.build_index();
    assert_eq!(server.get_status()["recall"]["meets_target"], true);
    let status = String::from_utf8(server.run_command("status t").stdout).unwrap();
    assert!(status.contains("stored_dense") && !status.contains("MISSES"), "{status}");
    write_array(&server.get_directory().join("queries.npy"), &queries).unwrap();

    let snapshot = commit_bad_effort(&server);
    let command = format!("recall t --queries queries.npy --snapshot {snapshot}");
    expect_failure(server.run_command(&command), 4, &["below 0.95"]);
    let report = server.run_json_command(&format!("{command} --min-recall 0"));
    let results = query_vectors.iter().map(|query| {
        let ids = server.search_ids(json!({"vector": query, "snapshot": snapshot}));
        ids.iter().map(|id| id.as_i64().unwrap()).collect()
    });
    let truth = GroundTruth::compute(&rows, &queries, Metric::L2, 10, |_, _| true);
    let (actual, expected) = (report["recall"].as_f64(), truth.compute_mean_recall(results));
    assert!((actual.unwrap() - expected).abs() < 1e-9, "{report}, expected {expected}");
}
