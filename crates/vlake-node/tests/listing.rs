//! The listing of the store's Parquet files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde_json::json;
use vlake_api::{ListStoreFilesRequest, MAX_PATH_COUNT, Registration, RowFormat};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, InstrumentedStore, MemoryStore, RequestKind, Store};

async fn start_node(objects: impl Iterator<Item = (String, Bytes)>) -> (Node, InstrumentedStore) {
    let (environment, store) = (Environment::for_test(1), MemoryStore::new());
    for (path, content) in objects {
        store.put(&path, content).await.unwrap();
    }
    let store = InstrumentedStore::new(Arc::new(store), environment.clone());
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let options = NodeOptions::new("node:1", &[Role::Ingest], 1 << 30);
    (Node::start(environment, Arc::new(store.clone()), transport, options).await.unwrap(), store)
}

async fn list_paths(node: &Node, prefix: &str) -> Vec<String> {
    let (mut request, mut paths) =
        (ListStoreFilesRequest { prefix: prefix.into(), ..Default::default() }, Vec::new());
    loop {
        let page = node.list_store_files(request.clone(), true).await.unwrap();
        paths.extend(page.files.into_iter().map(|file| file.path));
        let Some(after) = page.next_after else { return paths };
        request.after = Some(after);
    }
}

#[tokio::test(start_paused = true)]
async fn pages_together_list_each_object_once() {
    let expected: Vec<String> =
        (0..2 * MAX_PATH_COUNT + 1).map(|index| format!("export/{index:07}.parquet")).collect();
    let (node, store) = start_node(expected.iter().map(|path| (path.clone(), "PAR1".into()))).await;
    assert!(list_paths(&node, "export").await == expected);
    // A request lists 1,000 objects. Each page also looks for the metadata of a lake table.
    let request_count = store.get_totals(RequestKind::List).request_count;
    assert!((200..260).contains(&request_count), "{request_count}");
}

#[tokio::test(start_paused = true)]
async fn empty_object_is_a_directory_marker_only_if_objects_lie_below_it() {
    let objects = [
        ("export/a.parquet", ""),
        ("export/a.parquet/_tenant=1/0.parquet", "PAR1"),
        ("export/a.parquet/_temporary/1.parquet", "PAR1"),
        ("export/failed.parquet", ""),
    ];
    let (node, _) =
        start_node(objects.into_iter().map(|(path, text)| (path.into(), text.into()))).await;
    assert_eq!(list_paths(&node, "export").await, [objects[1].0, objects[3].0]);
    assert_eq!(list_paths(&node, "export/a.parquet").await, [objects[1].0]);
}

/// Registers a file, and rewrites it later with the same size and the same footer.
async fn assert_rewrite_is_detected(max_compared_size_bytes: u64) {
    let (environment, store) = (Environment::for_test(1), Arc::new(MemoryStore::new()));
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let options = NodeOptions::new("node:1", &[Role::Ingest], 1 << 30);
    let options = NodeOptions { max_compared_size_bytes, ..options };
    let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
    let request = serde_json::from_value(json!({"name": "media", "dimension": 2})).unwrap();
    node.create_table(request, None).await.unwrap();
    for vector in [[1, 2], [2, 1]] {
        // The first row is not in a checksum block of the footer.
        let create_row = |id| json!({"id": id, "vector": if id == 0 { vector } else { [1, 2] }});
        let rows = json!({"rows": Vec::from_iter((0..30_000).map(create_row))}).to_string();
        node.append("media", RowFormat::Json, rows.into(), None).await.unwrap();
    }
    for (index, object) in store.list_all("media/data").await.unwrap().iter().enumerate() {
        store.put("export/a.parquet", store.get(&object.path).await.unwrap()).await.unwrap();
        if index == 0 {
            node.add_files("media", vec!["export/a.parquet".into()], None).await.unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }
    let request =
        ListStoreFilesRequest { prefix: "export".into(), after: None, table: Some("media".into()) };
    let files = node.list_store_files(request, true).await.unwrap().files;
    assert_eq!(files[0].registration, Some(Registration::Changed), "the rewrite is not detected");
}

#[tokio::test(start_paused = true)]
async fn rewrite_that_keeps_the_footer_is_detected() {
    assert_rewrite_is_detected(1 << 30).await;
}

#[tokio::test(start_paused = true)]
async fn rewrite_that_keeps_the_footer_is_detected_beyond_the_compared_size() {
    assert_rewrite_is_detected(0).await;
}

#[tokio::test(start_paused = true)]
async fn touched_file_is_not_compared_again_after_a_restart() {
    let (node, store) = start_node(std::iter::empty()).await;
    let request = serde_json::from_value(json!({"name": "media", "dimension": 2})).unwrap();
    node.create_table(request, None).await.unwrap();
    let rows = json!({"rows": [{"id": 1, "vector": [1, 2]}]}).to_string();
    node.append("media", RowFormat::Json, rows.into(), None).await.unwrap();
    let content = store.get(&store.list_all("media/data").await.unwrap()[0].path).await.unwrap();
    store.put("export/a.parquet", content.clone()).await.unwrap();
    node.add_files("media", vec!["export/a.parquet".into()], None).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    store.put("export/a.parquet", content).await.unwrap();
    let request =
        ListStoreFilesRequest { prefix: "export".into(), after: None, table: Some("media".into()) };
    let files = node.list_store_files(request.clone(), true).await.unwrap().files;
    assert_eq!(files[0].registration, Some(Registration::Registered));
    store.set_fault_hook(|request| {
        let is_file_read = request.kind == RequestKind::Get && request.path == "export/a.parquet";
        is_file_read.then_some(Fault::Fail)
    });
    node.list_store_files(request.clone(), true).await.unwrap();
    node.stop().await;

    let environment = Environment::for_test(2);
    let transport = LocalNetwork::new().create_transport(&environment, "node:2");
    let options = NodeOptions::new("node:2", &[Role::Ingest], 1 << 30);
    let node = Node::start(environment, Arc::new(store), transport, options).await.unwrap();
    node.list_store_files(request, true).await.expect("the unchanged file is read again");
}

/// Registers `paths` in a new table, and then changes their tags. Returns the content of each file.
async fn register_and_touch_files(node: &Node, store: &dyn Store, paths: &[String]) -> Bytes {
    let request = serde_json::from_value(json!({"name": "media", "dimension": 2})).unwrap();
    node.create_table(request, None).await.unwrap();
    let rows = json!({"rows": [{"id": 1, "vector": [1, 2]}]}).to_string();
    node.append("media", RowFormat::Json, rows.into(), None).await.unwrap();
    let content = store.get(&store.list_all("media/data").await.unwrap()[0].path).await.unwrap();
    let put_files = async || {
        tokio::time::sleep(Duration::from_secs(2)).await;
        for path in paths {
            store.put(path, content.clone()).await.unwrap();
        }
    };
    put_files().await;
    node.add_files("media", paths.to_vec(), None).await.unwrap();
    put_files().await;
    content
}

#[tokio::test(start_paused = true)]
async fn page_ends_at_the_compared_size_and_verified_files_do_not_count_again() {
    let (environment, store) = (Environment::for_test(1), Arc::new(MemoryStore::new()));
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let mut options = NodeOptions::new("node:1", &[Role::Ingest], 1 << 30);
    options.max_compared_size_bytes = 0;
    // The tags of the first pages move into the runs of the key index.
    options.catalog.checkpoint_interval = 1;
    let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
    let paths = ["a", "b", "c"].map(|name| format!("export/{name}.parquet"));
    let content = register_and_touch_files(&node, &*store, &paths).await;
    let mut damaged = content.to_vec();
    damaged[4] ^= 1;
    store.put(&paths[2], damaged.into()).await.unwrap();

    let (registered, changed) = (Some(Registration::Registered), Some(Registration::Changed));
    for expected_page_count in [3, 1] {
        let (prefix, table) = ("export".into(), Some("media".into()));
        let (mut request, mut pages) =
            (ListStoreFilesRequest { prefix, after: None, table }, vec![]);
        while pages.is_empty() || request.after.is_some() {
            let page = node.list_store_files(request.clone(), true).await.unwrap();
            pages.push(Vec::from_iter(page.files.iter().map(|file| file.registration)));
            request.after = page.next_after;
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(pages.concat(), [registered, registered, changed]);
        assert_eq!(pages.len(), expected_page_count);
    }
}

/// Registers `file_count` files and changes their tags. Each read of one then takes `read_time`.
async fn start_node_with_touched_files(
    file_count: usize,
    read_time: Duration,
) -> (Node, ListStoreFilesRequest) {
    let (node, store) = start_node(std::iter::empty()).await;
    let paths = Vec::from_iter((0..file_count).map(|index| format!("export/{index:03}.parquet")));
    register_and_touch_files(&node, &store, &paths).await;
    store.set_fault_hook(move |request| {
        let is_file_read = request.kind == RequestKind::Get && request.path.ends_with(".parquet");
        is_file_read.then(|| Fault::PauseBefore(Box::pin(tokio::time::sleep(read_time))))
    });
    let (prefix, table) = ("export".into(), Some("media".into()));
    (node, ListStoreFilesRequest { prefix, after: None, table })
}

#[tokio::test(start_paused = true)]
async fn each_page_of_a_slow_comparison_ends_within_the_timeout_of_a_client() {
    let (node, mut request) = start_node_with_touched_files(300, Duration::from_secs(2)).await;
    let mut files = Vec::new();
    while files.is_empty() || request.after.is_some() {
        let page = node.list_store_files(request.clone(), false);
        let page = tokio::time::timeout(Duration::from_secs(60), page).await.unwrap().unwrap();
        files.extend(page.files);
        request.after = page.next_after;
    }
    assert_eq!(files.len(), 300);
    assert!(files.iter().all(|file| file.registration == Some(Registration::Registered)));
}

#[tokio::test(start_paused = true)]
async fn comparison_that_outlasts_its_caller_is_not_repeated() {
    let read_time = Duration::from_secs(10);
    let (node, request) = start_node_with_touched_files(1, read_time).await;
    let list_files =
        || tokio::time::timeout(read_time / 2, node.list_store_files(request.clone(), true));
    list_files().await.expect_err("the file is not read");
    tokio::time::sleep(read_time).await;
    let page = list_files().await.expect("the file is read again").unwrap();
    assert_eq!(page.files[0].registration, Some(Registration::Registered));
}
