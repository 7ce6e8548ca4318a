//! Each live row is equally likely in a sample.

use vlake_api::SampleRequest;
use vlake_cluster::Role;

use crate::support::*;

/// The number of rows of each of `paths` in a sample of 100 rows.
async fn count_sampled_rows<const N: usize>(node: &TestNode, paths: [&str; N]) -> [usize; N] {
    let request = SampleRequest { limit: Some(100), snapshot: None };
    let rows = node.node.sample_rows(TABLE, request).await.unwrap().rows;
    assert_eq!(rows.len(), 100);
    paths.map(|path| rows.iter().filter(|row| row.file == path).count())
}

async fn register_export(node: &TestNode, path: &str, ids: std::ops::Range<i64>) {
    node.write_export(path, ids).await;
    node.change_files(&[path], &[]).await;
}

#[tokio::test(start_paused = true)]
async fn sample_weights_one_large_file_among_many_small_ones_by_its_rows() {
    let node = TestNode::start(&Role::ALL).await;
    register_export(&node, "large.parquet", 0..10_000).await;
    for id in 10_000..11_100 {
        node.append_rows(id..id + 1).await;
    }
    for _ in 0..10 {
        // The mean is 90, and the standard deviation is 3.
        let [count] = count_sampled_rows(&node, ["large.parquet"]).await;
        assert!((78..100).contains(&count), "{count} rows are from the large file");
    }
}

#[tokio::test(start_paused = true)]
async fn sample_gives_no_weight_to_removed_files_and_deleted_rows() {
    let node = TestNode::start(&[Role::Query, Role::Ingest]).await;
    register_export(&node, "removed.parquet", 100..150).await;
    register_export(&node, "first.parquet", 0..50).await;
    for id in 200..240 {
        node.append_rows(id..id + 1).await;
    }
    register_export(&node, "last.parquet", 50..53).await;
    node.change_files(&[], &["removed.parquet"]).await;
    node.delete_rows(1..50).await;
    node.delete_rows(200..240).await;
    let [first_count, last_count] =
        count_sampled_rows(&node, ["first.parquet", "last.parquet"]).await;
    assert_eq!(first_count + last_count, 100);
    assert!((10..=42).contains(&first_count), "{first_count} rows are from the first file");

    node.delete_rows(0..53).await;
    let request = SampleRequest { limit: Some(1), snapshot: None };
    assert!(node.node.sample_rows(TABLE, request).await.unwrap().rows.is_empty());
}
