//! The options of a search, counts and scans, against brute force in the test.
//!
//! The table has base runs, deltas, uncovered files and deleted rows. Its coordinator holds no shard.

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::{Value, json};
use vlake_api::{
    BatchSearchRequest, CountRequest, GetRequest, RowFormat, ScanRequest, SearchRequest,
    SearchResponse, SearchResult, VectorEncoding,
};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, Metric, RowId};
use vlake_node::NodeOptions;
use vlake_storage::RequestKind;
use vlake_workload::compute_distance;

use crate::attributes::set_attributes;
use crate::harness::{BASE_ROW_COUNT, K, TABLE, TestCluster, TestNode, list_ids};

const ATTRIBUTES: [&str; 5] = ["parent", "orthant", "score", "tags", "remainder"];

struct Fixture {
    cluster: TestCluster,
    nodes: Vec<TestNode>,
}

/// A `parent` has 7 unrelated rows, and an `orthant` about 600 neighboring ones. `unindexed` is no attribute.
fn create_row(cluster: &TestCluster, id: usize) -> Value {
    let vector = cluster.rows.row(id).to_vec();
    let orthant = String::from_iter(vector[..3].iter().map(|it| if *it > 0.0 { '+' } else { '-' }));
    json!({
        "id": id,
        "vector": vector,
        "parent": (!id.is_multiple_of(11)).then_some(id / 7),
        "orthant": (orthant != "+++").then(|| orthant.replace("---", "")),
        "score": (id % 13) as f64 / 4.0 - 1.0,
        "tags": ["a"],
        "remainder": id % 5,
        "unindexed": id % 40,
    })
}

async fn append_rows(cluster: &mut TestCluster, ids: Range<usize>) {
    let rows = Vec::from_iter(ids.clone().map(|id| create_row(cluster, id)));
    let body = json!({"rows": rows}).to_string();
    cluster.writer.node.append(TABLE, RowFormat::Json, body.into(), None).await.unwrap();
    cluster.live_ids.extend(ids.map(|id| id as i64));
}

impl Fixture {
    async fn create() -> Self {
        Self::create_with_copies(1).await
    }

    /// The first `copy_count` rows have one vector.
    async fn create_with_copies(copy_count: usize) -> Self {
        let mut cluster = TestCluster::create_empty(3600).await;
        let vector = cluster.rows.row(0).to_owned();
        (1..copy_count).for_each(|id| cluster.rows.row_mut(id).assign(&vector));
        set_attributes(&cluster, &ATTRIBUTES).await.unwrap();
        append_rows(&mut cluster, 0..BASE_ROW_COUNT).await;
        let configure = |options: &mut NodeOptions| options.indexer.fold_ratio = 10.0;
        let indexer = cluster.start_node("indexer", Role::Index, configure).await;
        cluster.wait_until_covered().await;
        append_rows(&mut cluster, BASE_ROW_COUNT..BASE_ROW_COUNT + 300).await;
        cluster.wait_until_covered().await;
        indexer.node.stop().await;
        append_rows(&mut cluster, BASE_ROW_COUNT + 300..BASE_ROW_COUNT + 700).await;
        cluster.delete_rows((0..BASE_ROW_COUNT as i64 + 700).step_by(9).collect()).await;
        let head = cluster.get_head().await;
        let generation = head.get_generation().unwrap();
        assert!(!generation.deltas.is_empty() && generation.bases.len() > 2);
        assert!(head.get_covered_end() < head.get_next_file_id());
        let nodes = cluster.start_query_nodes(3, 64 << 20).await;
        Self { cluster, nodes }
    }

    async fn search(&self, request: SearchRequest) -> SearchResponse {
        self.cluster.writer.node.search(TABLE, request).await.unwrap()
    }

    /// All live rows with their distances, nearest first.
    fn rank_rows(&self, vector: &[f32]) -> Vec<(i64, f64)> {
        let measure_row = |&id: &i64| {
            (
                id,
                compute_distance(Metric::Cosine, vector.into(), self.cluster.rows.row(id as usize)),
            )
        };
        let mut rows = Vec::from_iter(self.cluster.live_ids.iter().map(measure_row));
        rows.sort_by(|left, right| left.1.total_cmp(&right.1));
        rows
    }

    fn get_value(&self, id: i64, name: &str) -> Value {
        create_row(&self.cluster, id as usize)[name].take()
    }

    /// The first `size` of `ids` with each value of `name`, in the order of their first rows.
    fn group_ids(&self, ids: impl Iterator<Item = i64>, name: &str, size: usize) -> Vec<Vec<i64>> {
        let (mut indexes, mut groups) = (std::collections::BTreeMap::new(), Vec::new());
        for id in ids {
            let index = *indexes.entry(self.get_value(id, name).to_string()).or_insert_with(|| {
                groups.push(Vec::new());
                groups.len() - 1
            });
            groups[index].push(id);
            groups[index].truncate(size);
        }
        groups
    }

    /// Reads each page on the next node.
    async fn read_pages(&self, request: &SearchRequest, max_count: usize) -> Vec<Vec<i64>> {
        let (mut pages, mut cursor) = (Vec::new(), Some("start".to_owned()));
        for node in self.nodes.iter().chain([&self.cluster.writer]).cycle().take(max_count) {
            let request = SearchRequest { cursor: cursor.take(), ..request.clone() };
            let response = node.node.search(TABLE, request).await.unwrap();
            pages.push(list_ids(&response.results));
            cursor = response.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        pages
    }
}

#[derive(Default)]
struct Recall {
    found_count: usize,
    expected_count: usize,
}

impl Recall {
    fn add_result(&mut self, actual: &[i64], expected: &[i64]) {
        self.found_count += expected.iter().filter(|id| actual.contains(id)).count();
        self.expected_count += expected.len();
    }

    fn check(&self, case: &str) {
        let Self { found_count, expected_count } = *self;
        assert!(
            found_count * 100 >= expected_count * 95,
            "{case}: {found_count} of {expected_count}"
        );
        assert!(expected_count > 0, "{case}");
    }
}

fn create_grouped_request(vector: &[f32], name: &str, k: usize, size: usize) -> SearchRequest {
    let request = SearchRequest::new(vector, k);
    SearchRequest { group_by: Some(name.into()), group_size: Some(size), ..request }
}

#[tokio::test(start_paused = true)]
async fn exact_distance_decides_at_max_distance() {
    let (fixture, mut recall) = (Fixture::create().await, Recall::default());
    for vector in &fixture.cluster.queries {
        let request = SearchRequest::new(vector.clone(), 2 * K);
        let exact = fixture.search(SearchRequest { exact: true, ..request.clone() }).await.results;
        let found_ids = list_ids(&fixture.search(request.clone()).await.results);
        let (last, ids) = (&exact[K - 1], list_ids(&exact));
        for (limit, count) in [(last.distance, K), (last.distance.next_down(), K - 1)] {
            let request = SearchRequest { max_distance: Some(limit), ..request.clone() };
            // The limit passes through JSON, as a client's does.
            let request = serde_json::from_str(&serde_json::to_string(&request).unwrap()).unwrap();
            let results = fixture.search(request).await.results;
            assert!(results.iter().all(|result| result.distance <= limit));
            let expected = ids[..count].iter().copied().filter(|id| found_ids.contains(id));
            assert_eq!(BTreeSet::from_iter(list_ids(&results)), expected.collect());
            recall.add_result(&list_ids(&results), &ids[..count]);
        }
    }
    recall.check("max_distance");
}

#[tokio::test(start_paused = true)]
async fn max_distance_far_from_all_results_reads_no_data_file() {
    let fixture = Fixture::create().await;
    for (limit, expected_count) in [(1.9, K), (1e-3, 0)] {
        let request = SearchRequest::new(fixture.cluster.queries[0].clone(), K);
        let request = SearchRequest { max_distance: Some(limit), ..request };
        let response = fixture.nodes[0].node.search(TABLE, request).await.unwrap();
        assert_eq!(
            (response.results.len(), response.stats.storage_read_count),
            (expected_count, 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn groups_are_the_nearest_and_have_their_nearest_rows() {
    let fixture = Fixture::create().await;
    let cases = [("parent", K, 1), ("parent", K, 4), ("orthant", 5, 1), ("orthant", K, 3)];
    for (name, k, size) in cases.into_iter().chain([("score", 20, 2), ("id", K, 2)]) {
        let mut recall = Recall::default();
        for (index, vector) in fixture.cluster.queries.iter().enumerate().take(24) {
            let mut request = create_grouped_request(vector, name, k, size);
            let mut rows = fixture.rank_rows(vector);
            if index % 2 == 1 {
                request.filter = Some("remainder != 2".into());
                rows.retain(|(id, _)| id % 5 != 2);
            }
            if index % 3 == 1 {
                request.max_distance = Some(rows[30].1.midpoint(rows[31].1));
                rows.truncate(31);
            }
            let groups = fixture.group_ids(rows.iter().map(|row| row.0), name, size);
            let expected = groups[..k.min(groups.len())].concat();
            let exact = fixture.search(SearchRequest { exact: true, ..request.clone() }).await;
            assert_eq!(list_ids(&exact.results), expected, "{name} {k} {size} {index}");

            let request = SearchRequest { rescore: index % 4 == 0, ..request };
            let results = fixture.search(request).await.results;
            let ids = list_ids(&results);
            assert!(ids.iter().all(|id| rows.iter().any(|row| row.0 == *id)));
            let actual_groups = fixture.group_ids(ids.iter().copied(), name, size);
            assert_eq!(actual_groups.concat(), ids, "the rows of a group are adjacent");
            let get_distance =
                |id: &i64| results[ids.iter().position(|it| it == id).unwrap()].distance;
            assert!(actual_groups.is_sorted_by_key(|group| get_distance(&group[0])));
            assert!(actual_groups.iter().all(|group| group.is_sorted_by_key(get_distance)));
            assert!(index % 3 == 1 || actual_groups.len() == k.min(groups.len()));
            recall.add_result(&ids, &expected);
        }
        recall.check(&format!("{name} {k} {size}"));
    }
}

#[tokio::test(start_paused = true)]
async fn groups_have_their_columns_also_by_an_attribute_that_the_index_lacks() {
    let fixture = Fixture::create().await;
    let vector = &fixture.cluster.queries[0];
    let check_groups = async |name: &str, column: &str| {
        let request = create_grouped_request(vector, name, K, 2);
        let results =
            fixture.search(SearchRequest { columns: vec![column.into()], ..request }).await;
        for (result, id) in results.results.iter().zip(list_ids(&results.results)) {
            let values = result.columns.as_ref().unwrap().parse().unwrap();
            assert_eq!(values[column], fixture.get_value(id, column));
        }
        list_ids(&results.results)
    };
    for column in ["unindexed", "orthant"] {
        assert!(check_groups("parent", column).await.len() > K);
    }
    set_attributes(&fixture.cluster, &[&ATTRIBUTES[..], &["unindexed"]].concat()).await.unwrap();
    let ids = fixture.rank_rows(vector).into_iter().map(|row| row.0);
    let expected = fixture.group_ids(ids, "unindexed", 2)[..K].concat();
    assert_eq!(check_groups("unindexed", "unindexed").await, expected);
}

#[tokio::test(start_paused = true)]
async fn pages_have_each_row_once_and_the_nearest_remaining_ones() {
    let fixture = Fixture::create().await;
    for (index, k, max_page_count) in [(0, K, 60), (1, K, 60), (2, 500, 20)] {
        let vector = &fixture.cluster.queries[index];
        let pages =
            fixture.read_pages(&SearchRequest::new(vector.clone(), k), max_page_count).await;
        let mut remaining = Vec::from_iter(fixture.rank_rows(vector).into_iter().map(|row| row.0));
        let mut recall = Recall::default();
        for page in &pages {
            let expected_count = k.min(remaining.len());
            recall.add_result(page, &remaining[..expected_count]);
            let count_before = remaining.len();
            remaining.retain(|id| !page.contains(id));
            assert_eq!(
                (page.len(), count_before - remaining.len()),
                (expected_count, expected_count)
            );
        }
        assert!(pages.len() == max_page_count || remaining.is_empty());
        recall.check(&format!("pages of {k}"));
    }
}

#[tokio::test(start_paused = true)]
async fn pages_go_on_after_a_row_whose_estimate_is_within_max_distance() {
    let fixture = Fixture::create_with_copies(1000).await;
    for (index, vector) in fixture.cluster.queries.iter().enumerate() {
        // All copies are just within the limit, and a row just beyond it can have a lower estimate.
        let rows = fixture.rank_rows(vector);
        let limit = rows.iter().find(|(id, _)| *id == 1).unwrap().1 + 1e-6;
        let ids = rows.iter().filter(|row| row.1 <= limit).map(|row| row.0);
        let groups = fixture.group_ids(ids.clone(), "parent", 1);
        let cases = [
            (SearchRequest::new(vector.clone(), 400), ids.count()),
            (create_grouped_request(vector, "parent", 200, 1), groups.len()),
        ];
        for (request, expected_count) in cases {
            let request = SearchRequest { max_distance: Some(limit), ..request };
            let count = fixture.read_pages(&request, 20).await.concat().len();
            assert!(100 * count >= 95 * expected_count, "{index}: {count} of {expected_count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pages_go_on_after_a_whole_page_just_beyond_max_distance() {
    let fixture = Fixture::create().await;
    let mut missing_ids = Vec::new();
    for (vector, row_count) in
        fixture.cluster.queries.iter().flat_map(|it| (1..=10).map(move |count| (it, count)))
    {
        let rows = fixture.rank_rows(vector);
        let max_distance = Some((rows[row_count - 1].1 + rows[row_count].1) / 2.0);
        let found_ids =
            list_ids(&fixture.search(SearchRequest::new(vector.clone(), 40)).await.results);
        for request in
            [SearchRequest::new(vector.clone(), 1), create_grouped_request(vector, "id", 1, 1)]
        {
            let pages =
                fixture.read_pages(&SearchRequest { max_distance, ..request }, 20).await.concat();
            let expected_ids = rows[..row_count].iter().map(|row| row.0);
            missing_ids
                .extend(expected_ids.filter(|id| found_ids.contains(id) && !pages.contains(id)));
        }
    }
    assert_eq!(missing_ids, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn groups_do_not_depend_on_the_memory_for_long_attributes() {
    let mut cluster = TestCluster::create_empty(3600).await;
    set_attributes(&cluster, &["parent", "text"]).await.unwrap();
    let rows = Vec::from_iter((0..BASE_ROW_COUNT).map(|id| {
        let vector = cluster.rows.row(id).to_vec();
        json!({"id": id, "vector": vector, "parent": id / 4, "text": format!("{id:x<4000}")})
    }));
    let body = json!({"rows": rows}).to_string();
    cluster.writer.node.append(TABLE, RowFormat::Json, body.into(), None).await.unwrap();
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    let snapshot = Some(cluster.wait_until_covered().await.get_id());
    let limit_memory = |options: &mut NodeOptions| options.write_memory_bytes = 8 << 20;
    let small_node = cluster.start_node("small", Role::Ingest, limit_memory).await;
    for vector in &cluster.queries {
        let mut answers = Vec::new();
        for node in [&cluster.writer, &small_node] {
            let request =
                SearchRequest { snapshot, ..create_grouped_request(vector, "parent", 20, 1) };
            let response = node.node.search(TABLE, request).await.unwrap();
            answers.push((response.results, response.stats.scanned_row_count));
        }
        assert_eq!(answers[0], answers[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn pages_of_groups_repeat_none() {
    let fixture = Fixture::create().await;
    let vector = &fixture.cluster.queries[0];
    for (name, k) in [("parent", 150), ("orthant", 3), ("score", 5)] {
        let ids = fixture.rank_rows(vector).into_iter().map(|row| row.0);
        let groups = fixture.group_ids(ids, name, 2);
        let expected = Vec::from_iter(groups.chunks(k).map(<[_]>::concat));
        let request = create_grouped_request(vector, name, k, 2);
        let exact_request = SearchRequest { exact: true, ..request.clone() };
        assert_eq!(fixture.read_pages(&exact_request, 20).await, expected, "{name}");
        let pages = fixture.read_pages(&request, 20).await;
        let count_groups = |ids: &[i64]| fixture.group_ids(ids.iter().copied(), name, 2).len();
        assert_eq!(pages.iter().map(|page| count_groups(page)).sum::<usize>(), groups.len());
        assert_eq!(count_groups(&pages.concat()), groups.len());
        let mut recall = Recall::default();
        pages.iter().zip(&expected).for_each(|(page, expected)| recall.add_result(page, expected));
        recall.check(name);
    }
}

#[tokio::test(start_paused = true)]
async fn pages_keep_their_snapshot_and_tell_apart_rows_with_one_id() {
    let mut fixture = Fixture::create().await;
    append_rows(&mut fixture.cluster, 1..3).await;
    let request = SearchRequest::new(fixture.cluster.queries[0].clone(), 1);
    let request = SearchRequest { filter: Some("id IN (1, 2)".into()), ..request };
    let mut response =
        fixture.search(SearchRequest { cursor: Some("start".into()), ..request.clone() }).await;
    let (snapshot, mut ids) = (response.snapshot, list_ids(&response.results));
    fixture.cluster.delete_rows(vec![1, 2]).await;
    while let Some(cursor) = response.next_cursor {
        response = fixture.search(SearchRequest { cursor: Some(cursor), ..request.clone() }).await;
        assert_eq!(response.snapshot, snapshot);
        ids.extend(list_ids(&response.results));
    }
    ids.sort_unstable();
    assert_eq!(ids, [1, 1, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn batch_of_ids_returns_what_single_searches_do() {
    let fixture = Fixture::create().await;
    let ids = [5, 4100, 4600, 5].map(RowId::Int64);
    let plain = BatchSearchRequest::new(Vec::<Vec<f32>>::new(), K);
    let plain = BatchSearchRequest { ids: ids.to_vec(), include_vectors: true, ..plain };
    let grouped = BatchSearchRequest { group_by: Some("orthant".into()), ..plain.clone() };
    let exact = BatchSearchRequest { exact: true, group_size: Some(3), ..grouped.clone() };
    for batch in [plain.clone(), grouped, exact] {
        let lists = fixture.cluster.writer.node.search_batch(TABLE, batch.clone()).await.unwrap();
        for (id, results) in ids.iter().zip(lists.results) {
            let request = batch.create_search(Vec::new().into());
            let request = SearchRequest { id: Some(id.clone()), ..request };
            assert_eq!(results, fixture.search(request).await.results);
            assert!(results.len() >= 8 && results.iter().all(|result| result.id != *id));
            for (SearchResult { vector, .. }, id) in results.iter().zip(list_ids(&results)) {
                let vector = vector.as_ref().unwrap();
                assert_eq!(vector.values, fixture.cluster.rows.row(id as usize).to_vec());
                assert_eq!(vector.encoding, VectorEncoding::Numbers);
            }
        }
    }
    let deleted = BatchSearchRequest { ids: [5, 9].map(RowId::Int64).into(), ..plain };
    let error = fixture.cluster.writer.node.search_batch(TABLE, deleted).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::RowNotFound, "{error}");
}

#[tokio::test(start_paused = true)]
async fn invalid_options_are_refused_with_their_cause() {
    let fixture = Fixture::create().await;
    let queries = &fixture.cluster.queries;
    let first =
        SearchRequest { cursor: Some("start".into()), ..SearchRequest::new(&queries[0][..], K) };
    let response = fixture.search(first.clone()).await;
    let cursor = response.next_cursor.unwrap();
    let next = SearchRequest { cursor: Some(cursor.clone()), ..first.clone() };
    for (request, expected) in [
        (create_grouped_request(&queries[0], "absent", K, 1), "neither an attribute"),
        (create_grouped_request(&queries[0], "tags", K, 1), "is a list"),
        (create_grouped_request(&queries[0], "parent", K, 0), "group_size 0"),
        (create_grouped_request(&queries[0], "parent", K, 101), "group_size 101"),
        (SearchRequest { group_size: Some(2), ..first.clone() }, "needs group_by"),
        (SearchRequest { cursor: Some(cursor[4..].into()), ..first.clone() }, "neither \"start\""),
        (SearchRequest { vector: queries[1].clone().into(), ..next.clone() }, "another vector"),
        (SearchRequest { filter: Some("id > 0".into()), ..next.clone() }, "another vector"),
        (SearchRequest { group_by: Some("parent".into()), ..next.clone() }, "another vector"),
        (SearchRequest { snapshot: Some(response.snapshot - 1), ..next }, "another snapshot"),
    ] {
        let error = fixture.cluster.writer.node.search(TABLE, request).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn count_scan_and_get_agree_with_and_without_cached_attributes() {
    let mut fixture = Fixture::create().await;
    let configure = |options: &mut NodeOptions| options.query.memory_bytes = 512 << 10;
    let small_node = fixture.cluster.start_node("small", Role::Ingest, configure).await;
    let is_match = |id: &i64| id % 5 == 2 && fixture.get_value(*id, "orthant") != "++-" && *id != 7;
    let expected = Vec::from_iter(fixture.cluster.live_ids.iter().copied().filter(is_match));
    let filter = "remainder = 2 AND (orthant NOT LIKE '%++-' OR orthant IS NULL) AND id != 7";
    let (filter, columns) = (Some(filter.to_owned()), ATTRIBUTES.map(String::from).to_vec());
    let read_rows = async |TestNode { node, .. }: &TestNode| {
        let request = CountRequest { filter: filter.clone(), snapshot: None };
        let count = node.count_rows(TABLE, request).await.unwrap().row_count;
        assert_eq!(count, expected.len() as u64);
        let (filter, columns, mut rows) = (filter.clone(), columns.clone(), Vec::new());
        let mut request = ScanRequest { filter, columns, limit: Some(300), ..Default::default() };
        request.include_vectors = false;
        while rows.is_empty() || request.cursor.is_some() {
            let page = node.scan_rows(TABLE, &request).await.unwrap().response;
            request.cursor = page.next_cursor;
            rows.extend(page.rows);
        }
        let ids = GetRequest::new(expected.iter().copied().map(RowId::Int64).collect());
        let request = GetRequest { columns: request.columns, include_vectors: false, ..ids };
        assert_eq!(node.get_rows(TABLE, request).await.unwrap().rows, rows);
        rows
    };
    let mut repeated_read_bytes = Vec::new();
    for node in [&fixture.nodes[0], &small_node] {
        for (row, id) in read_rows(node).await.into_iter().zip(&expected) {
            let values = row.columns.unwrap().parse().unwrap();
            assert!(ATTRIBUTES.iter().all(|name| values[*name] == fixture.get_value(*id, name)));
        }
        let initial_bytes = node.store.get_totals(RequestKind::Get).size_bytes;
        read_rows(node).await;
        repeated_read_bytes
            .push(node.store.get_totals(RequestKind::Get).size_bytes - initial_bytes);
    }
    assert!(repeated_read_bytes[0] == 0 && repeated_read_bytes[1] > 0, "{repeated_read_bytes:?}");
}
