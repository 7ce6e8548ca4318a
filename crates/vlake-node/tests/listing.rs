//! The listing of the store's Parquet files.

use std::sync::Arc;

use bytes::Bytes;
use vlake_api::{ListStoreFilesRequest, MAX_PATH_COUNT};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{InstrumentedStore, MemoryStore, RequestKind, Store};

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
        let page = node.list_store_files(request.clone()).await.unwrap();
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
