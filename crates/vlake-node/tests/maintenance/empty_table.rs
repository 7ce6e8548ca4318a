//! A table that has had skipped rows and deletes, but never a row.

use tokio::time::timeout;
use vlake_api::{PurgeRequest, RowFormat};
use vlake_cluster::Role;
use vlake_table::WriteOptions;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn purge_and_rebuild_end_on_a_table_with_a_generation_and_no_rows() {
    let node = TestNode::start(&Role::ALL).await;
    let rows = r#"{"rows": [{"id": 1, "vector": null}]}"#;
    let options = WriteOptions { skips_null_vectors: true, ..WriteOptions::default() };
    node.node.append(TABLE, RowFormat::Json, rows.into(), options).await.unwrap();
    node.delete_rows(0..10).await;
    node.rebuild_index().await;
    assert_eq!(node.get_status().await.tombstone_count, 0);
    let purge = node.node.purge_table(TABLE, PurgeRequest { wait: true, ..Default::default() });
    timeout(3 * RETENTION, purge).await.expect("the purge did not end").unwrap();
    node.rebuild_index().await;
    node.append_rows(0..200).await;
    assert_eq!(node.read_history().await.unwrap().pop_last().unwrap().1.len(), 200);
}
