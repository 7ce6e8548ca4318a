//! Filters, attribute columns and changes of the attributes.

use std::time::Duration;

use futures::{FutureExt, future};
use serde_json::{Value, json};
use tokio::time::sleep;
use vlake_api::{
    AttributeType, BatchSearchRequest, RowFormat, SearchRequest, TableStatus, UpdateTableRequest,
};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, Result};
use vlake_node::NodeOptions;
use vlake_storage::Fault;

use crate::harness::{K, TABLE, TestCluster, list_ids};

pub async fn set_attributes(cluster: &TestCluster, names: &[&str]) -> Result<TableStatus> {
    let attributes = Some(names.iter().map(|&name| name.into()).collect());
    let request = UpdateTableRequest { attributes, ..Default::default() };
    cluster.writer.node.update_table(TABLE, request, None).await
}

pub async fn append_row(cluster: &TestCluster, id: usize, mut row: Value) -> Result<u64> {
    (row["id"], row["vector"]) = (json!(id), json!(cluster.rows.row(id).to_vec()));
    let body = json!({"rows": [row]}).to_string().into();
    Ok(cluster.writer.node.append(TABLE, RowFormat::Json, body, None).await?.snapshot)
}

fn create_request(cluster: &TestCluster, filter: &str, k: usize) -> SearchRequest {
    let (filter, columns) = (Some(filter.into()), vec!["title".into(), "id".into()]);
    SearchRequest { filter, columns, ..SearchRequest::new(&cluster.queries[0][..], k) }
}

#[tokio::test(start_paused = true)]
async fn filter_and_columns_apply_to_uncovered_files_within_any_memory() {
    let mut cluster = TestCluster::create_empty(3600).await;
    cluster.append_rows(0..1500).await;
    set_attributes(&cluster, &["title"]).await.unwrap();
    cluster.append_rows(1500..3000).await;
    cluster.delete_rows((0..3000).step_by(3).collect()).await;
    let is_match = |id: &i64| id.to_string().starts_with("14") || *id > 2990;
    let expected: Vec<i64> = cluster.live_ids.iter().copied().filter(is_match).collect();
    let request =
        create_request(&cluster, "title >= 'row 14' AND title < 'row 15' OR id > 2990", 1000);
    // The files fit with their vectors, partly and with codes only, or not at all.
    for memory_bytes in [64 << 20, 1 << 20, 16 << 10] {
        let nodes = cluster.start_query_nodes(2, memory_bytes).await;
        for (node, exact) in [(&nodes[0], false), (&nodes[1], true), (&cluster.writer, false)] {
            let response = node.node.search(TABLE, SearchRequest { exact, ..request.clone() });
            let results = response.await.unwrap().results;
            let mut ids = list_ids(&results);
            for (result, id) in results.iter().zip(&ids) {
                let expected = format!(r#"{{"title":"row {id}","id":{id}}}"#);
                assert_eq!(result.columns.as_ref().unwrap().get_text(), expected);
            }
            ids.sort_unstable();
            assert_eq!(ids, expected, "memory_bytes {memory_bytes}");
        }
        for node in nodes {
            node.node.stop().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn added_attribute_is_filtered_in_the_data_files_until_a_rebuild_has_stored_it() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let request = create_request(&cluster, "title IN ('row 7', 'row 3999') AND absent IS NULL", K);
    let search = async |request: &SearchRequest| node.node.search(TABLE, request.clone()).await;
    let error = search(&request).await.unwrap_err();
    assert!(error.to_string().contains(r#"column "title" is not an attribute"#), "{error}");

    append_row(&cluster, 4001, json!({"absent": null})).await.unwrap();
    let status = set_attributes(&cluster, &["title", "absent", "misspelled"]).await.unwrap();
    assert_eq!(status.pending_attributes, ["title"]);
    let error = search(&create_request(&cluster, "misspelled IS NULL", K)).await.unwrap_err();
    assert!(error.to_string().contains("no file of the table has"), "{error}");
    let pinned = SearchRequest { snapshot: Some(status.snapshot), ..request.clone() };
    let expected = search(&SearchRequest { exact: true, ..pinned.clone() }).await.unwrap().results;
    assert_eq!(expected.len(), 2);
    assert_eq!(search(&pinned).await.unwrap().results, expected);

    cluster.wait_for_head(|head| head.is_attribute_indexed(head.get_attributes()[0].id)).await;
    node.node.get_query_engine().wait_until_warm().await;
    search(&request).await.unwrap();
    let response = search(&request).await.unwrap();
    assert_eq!(list_ids(&response.results), list_ids(&expected));
    assert_eq!(response.results[0].columns, expected[0].columns);
    assert_eq!(response.stats.storage_read_count, 0);

    // An attribute without values gets its type from a later write, and needs no rebuild.
    append_row(&cluster, 4000, json!({"absent": 1.5})).await.unwrap();
    for _ in 0..2 {
        let batch = BatchSearchRequest::new(cluster.queries[..2].to_vec(), K);
        let batch = BatchSearchRequest { filter: Some("absent > 1".into()), ..batch };
        let results = node.node.search_batch(TABLE, batch).await.unwrap().results;
        assert_eq!(results.iter().map(|it| list_ids(it)).collect::<Vec<_>>(), [[4000], [4000]]);
        cluster.wait_until_covered().await;
    }
}

#[tokio::test(start_paused = true)]
async fn filters_on_a_pending_attribute_leave_permits_for_other_searches() {
    check_full_scans_leave_permits(false).await;
}

#[tokio::test(start_paused = true)]
async fn exact_searches_leave_permits_for_other_searches() {
    check_full_scans_leave_permits(true).await;
}

#[tokio::test(start_paused = true)]
async fn filter_on_a_pending_attribute_ends_within_the_deadline() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    set_attributes(&cluster, &["title"]).await.unwrap();
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    node.store.set_fault_hook(|request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(future::pending().boxed()))
    });
    let search = node.node.search(TABLE, create_request(&cluster, "title = 'row 7'", K));
    let result = tokio::time::timeout(Duration::from_secs(3), search).await;
    result.expect("the filtered search has timed out").unwrap_err();
}

/// An open bug: see journal/bugs/filters/pending-filter-blocks-other-searches.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a filtered search is refused")]
async fn filters_on_a_pending_attribute_may_take_the_permits_that_are_free() {
    let errors = run_concurrent_full_scans(false).await;
    assert_eq!(errors[..7], [None; 7], "a filtered search is refused");
}

async fn check_full_scans_leave_permits(exact: bool) {
    let errors = run_concurrent_full_scans(exact).await;
    assert_eq!(errors, [[None; 4], [Some(ErrorKind::Overloaded); 4]].concat());
}

/// Returns the errors of 8 slow scans on a node with 8 permits. A search beside them must succeed.
async fn run_concurrent_full_scans(exact: bool) -> Vec<Option<ErrorKind>> {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    set_attributes(&cluster, &["title"]).await.unwrap();
    let configure = |options: &mut NodeOptions| options.query.max_concurrent_query_count = 8;
    let node = cluster.start_node("query", Role::Query, configure).await;
    node.store.set_fault_hook(|request| {
        let delay = || Fault::Hold(sleep(Duration::from_secs(2)).boxed());
        request.path.ends_with(".parquet").then(delay)
    });
    let search_after_delay = async |index: u32, request| {
        sleep(index * Duration::from_millis(100)).await;
        node.node.search(TABLE, request).await.err().map(|error| error.kind())
    };
    let filtered = create_request(&cluster, "title = 'row 7'", K);
    let filtered = SearchRequest { columns: Vec::new(), exact, ..filtered };
    let (filtered_errors, unfiltered_error) = tokio::join!(
        future::join_all((0..8).map(|index| search_after_delay(index, filtered.clone()))),
        search_after_delay(8, SearchRequest { filter: None, exact: false, ..filtered.clone() }),
    );
    assert_ne!(unfiltered_error, Some(ErrorKind::Overloaded), "the unfiltered search was refused");
    assert_eq!(unfiltered_error, None);
    filtered_errors
}

#[tokio::test(start_paused = true)]
async fn batch_that_returns_few_of_many_short_attributes_needs_no_data_file() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let names = Vec::from_iter((0..32).map(|index| format!("text{index}")));
    set_attributes(&cluster, &Vec::from_iter(names.iter().map(String::as_str))).await.unwrap();
    let format_value = |name: &str, id: i64| format!("{name}{id:>150}");
    for id in 0..100 {
        let row = names.iter().map(|name| (name.clone(), format_value(name, id))).collect();
        append_row(&cluster, id as usize, row).await.unwrap();
    }
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.writer.node.request_rebuild(TABLE, None).await.unwrap();
    cluster.wait_until_covered().await;
    let configure = |options: &mut NodeOptions| options.write_memory_bytes = 4 << 20;
    let node = cluster.start_node("query", Role::Query, configure).await;
    let request = BatchSearchRequest {
        columns: ["text30", "id", "text2"].map(String::from).into(),
        ..BatchSearchRequest::new(vec![cluster.queries[0].clone(); 10], 100)
    };
    node.node.search_batch(TABLE, request.clone()).await.unwrap();
    let response = node.node.search_batch(TABLE, request).await.unwrap();
    assert_eq!(response.stats.storage_read_count, 0);
    let results = response.results.concat();
    assert_eq!(results.len(), 1000);
    for (result, id) in results.iter().zip(list_ids(&results)) {
        let [first, last] = ["text30", "text2"].map(|name| format_value(name, id));
        let expected = format!(r#"{{"text30":"{first}","id":{id},"text2":"{last}"}}"#);
        assert_eq!(result.columns.as_ref().unwrap().get_text(), expected);
    }
}

/// An open bug: see journal/bugs/filters/long-attribute-columns-read-data-files.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a search with k 100 read from the store")]
async fn attribute_columns_of_rows_with_long_values_need_no_data_file() {
    let mut cluster = TestCluster::create_empty(3600).await;
    set_attributes(&cluster, &["year", "text"]).await.unwrap();
    for id in 0..100 {
        append_row(&cluster, id, json!({"year": id, "text": format!("{id:>16000}")}))
            .await
            .unwrap();
    }
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.writer.node.request_rebuild(TABLE, None).await.unwrap();
    cluster.wait_until_covered().await;
    let configure = |options: &mut NodeOptions| options.write_memory_bytes = 4 << 20;
    let node = cluster.start_node("query", Role::Query, configure).await;
    for k in [1, 100] {
        let request = SearchRequest::new(&cluster.queries[0][..], k);
        let request = SearchRequest { columns: vec!["year".into()], ..request };
        node.node.search(TABLE, request.clone()).await.unwrap();
        let stats = node.node.search(TABLE, request).await.unwrap().stats;
        assert_eq!(stats.storage_read_count, 0, "a search with k {k} read from the store");
    }
}

#[tokio::test(start_paused = true)]
async fn values_that_do_not_convert_to_the_attribute_type_are_refused() {
    let cluster = TestCluster::create_empty(3600).await;
    set_attributes(&cluster, &["year"]).await.unwrap();
    for (id, year) in [json!(null), json!(2020), json!(2021.0)].into_iter().enumerate() {
        append_row(&cluster, id, json!({"year": year, "label": year})).await.unwrap();
    }
    append_row(&cluster, 3, json!({"label": "text"})).await.unwrap();
    for year in [json!(2020.5), json!("2020"), json!([2020]), json!(true)] {
        let error = append_row(&cluster, 4, json!({"year": year})).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains(r#"attribute "year" has type integer"#), "{error}");
    }
    let error = set_attributes(&cluster, &["year", "label"]).await.unwrap_err();
    assert!(error.to_string().contains(r#"column "label" cannot be an attribute"#), "{error}");

    let attribute_types = [("year".into(), AttributeType::Float64)].into();
    let attributes = Some(vec!["year".into()]);
    let request = UpdateTableRequest { attributes, attribute_types, ..Default::default() };
    cluster.writer.node.update_table(TABLE, request, None).await.unwrap();
    append_row(&cluster, 4, json!({"year": 2020.5})).await.unwrap();
    let request =
        SearchRequest { columns: Vec::new(), ..create_request(&cluster, "year < 2021", K) };
    let mut ids = list_ids(&cluster.writer.node.search(TABLE, request).await.unwrap().results);
    ids.sort_unstable();
    assert_eq!(ids, [1, 4]);
}
