//! Writes to a table that has files from before format version 3.

use serde_json::json;
use vlake_catalog::{DataFile, Operation};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, Result};
use vlake_table::FileChange;

use crate::support::*;

fn create_path(value: &&str) -> String {
    format!("exports/tenant={value}/a.parquet")
}

async fn change_files(node: &TestNode, name: &str, added: &[&str], removed: &[&str]) -> Result<()> {
    let [added, removed] = [added, removed].map(|it| it.iter().map(create_path).collect());
    node.node.change_files(name, FileChange::from_paths(added, removed), None).await.map(drop)
}

/// The table `upgraded` has the partition `1234`, with a file record as format version 2 wrote it.
async fn start_node_with_upgraded_table() -> TestNode {
    let node = TestNode::start(&Role::ALL).await;
    for value in ["1234", "01234", "06", "6", "7", "07"] {
        node.write_export(&create_path(&value), 0..1).await;
    }
    // An attribute of version 2 has the state of a declared one.
    for name in ["declared", "upgraded"] {
        let request = json!({
            "name": name, "dimension": 8, "metric": "l2", "attributes": ["tenant"],
            "attribute_types": {"tenant": "integer"},
        });
        node.node.create_table(serde_json::from_value(request).unwrap(), None).await.unwrap();
    }
    change_files(&node, "declared", &["1234"], &[]).await.unwrap();
    change_files(&node, "declared", &["01234"], &[]).await.unwrap();
    let table = node.node.get_catalog().open_table("declared").await.unwrap();
    let file = table.get_fresh_head().await.unwrap().get_file(0).await.unwrap();
    let files =
        vec![DataFile { modified_at: None, column_set_revision: None, index: None, ..file }];
    let table = node.node.get_catalog().open_table("upgraded").await.unwrap();
    let head = table.get_fresh_head().await.unwrap();
    table.commit(&head, Operation::RegisterFiles { files }).await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
async fn integer_attribute_of_format_version_2_refuses_a_second_notation_of_a_partition() {
    let node = start_node_with_upgraded_table().await;
    change_files(&node, "upgraded", &["06"], &[]).await.unwrap();
    for values in [&["01234"][..], &["6"], &["7", "07"]] {
        let error = change_files(&node, "upgraded", values, &[]).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
        assert!(error.to_string().contains("attribute \"tenant\""), "{error}");
    }
    change_files(&node, "upgraded", &["01234"], &["1234"]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn second_notation_is_refused_after_all_old_files_were_replaced() {
    let node = start_node_with_upgraded_table().await;
    change_files(&node, "upgraded", &["01234"], &["1234"]).await.unwrap();
    change_files(&node, "upgraded", &["7", "07"], &[])
        .await
        .expect_err("the second notation was accepted");
}
