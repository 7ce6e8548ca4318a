//! What earlier releases did not record about columns, before and after an index node has verified it.

use std::time::Duration;

use tokio::time::sleep;
use vlake_api::SearchRequest;
use vlake_cluster::Role;
use vlake_core::ErrorKind;
use vlake_node::Node;

use crate::activation::copy_fixture;
use crate::start_node;

const TABLE: &str = "media";

/// Runs `check` on the head and on the fixture's snapshot, before and after the verification.
async fn check_each_stage(fixture: &str, check: impl AsyncFn(&Node, SearchRequest)) {
    let node = start_node(copy_fixture(fixture, "").await, &Role::ALL).await;
    let table = node.get_catalog().open_table(TABLE).await.unwrap();
    let first_snapshot = table.get_cached_head().unwrap().get_id();
    for is_verified in [false, true] {
        assert_eq!(
            table.get_fresh_head().await.unwrap().get_unverified_file_end() == 0,
            is_verified
        );
        for snapshot in [None, Some(first_snapshot)] {
            check(&node, SearchRequest { snapshot, ..SearchRequest::new(vec![1.0, 0.0], 10) })
                .await;
        }
        sleep(Duration::from_secs(70)).await;
    }
    node.stop().await;
}

#[tokio::test(start_paused = true)]
async fn filter_on_a_misspelled_attribute_is_refused_at_each_stage() {
    check_each_stage("absent-attribute", async |node, request| {
        let search = |filter: &str| {
            node.search(TABLE, SearchRequest { filter: Some(filter.into()), ..request.clone() })
        };
        assert_eq!(search("deleted_at IS NULL").await.unwrap().results.len(), 1);
        assert_eq!(search("region IS NULL").await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn attribute_has_its_extension_type_at_each_stage() {
    check_each_stage("period-attribute", async |node, request| {
        let request = SearchRequest { columns: vec!["month".into()], ..request };
        let types = node.search(TABLE, request).await.unwrap().column_types;
        let text = serde_json::to_string(&types).unwrap();
        assert!(text.contains("pandas.period"), "{text}");
    })
    .await;
}
