//! A cold node searches a table in which one object is changed, and must not panic. The object's
//! checksums are skipped in this build, so the changes reach the decoders.
//!
//! The input's first byte selects the object. Each three further bytes are an offset and a value.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use vlake_api::{CreateTableRequest, RowFormat, SearchRequest};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, IdType, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{MemoryStore, Store};

const TABLE: &str = "rows";

static OBJECTS: LazyLock<Vec<(String, Bytes)>> = LazyLock::new(|| run_paused(build_table()));

fn run_paused<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(future)
}

async fn start_node(store: &MemoryStore, roles: &[Role]) -> Node {
    let environment = Environment::for_test(roles.len() as u64);
    let mut options = NodeOptions::new("node:1", roles, 256 << 20).with_small_thresholds();
    options.indexer = options.indexer.with_small_thresholds(256, 4);
    options.catalog.checkpoint_interval = 6;
    let transport = LocalNetwork::new().create_transport(&environment, &options.address);
    Node::start(environment, Arc::new(store.clone()), transport, options).await.unwrap()
}

/// A table with every kind of object, a tombstone and an uncovered file.
async fn build_table() -> Vec<(String, Bytes)> {
    let store = MemoryStore::new();
    let append = async |node: &Node, ids: std::ops::Range<u32>| {
        let format_row =
            |id| format!(r#"{{"id":"{id}","vector":[1,{},{},{}]}}"#, id % 3, id % 7, id % 11);
        let body = format!(r#"{{"rows":[{}]}}"#, ids.map(format_row).collect::<Vec<_>>().join(","));
        node.append(TABLE, RowFormat::Json, body.into(), None).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    };
    let delete = async |node: &Node, ids: std::ops::Range<u32>| {
        let ids = ids.map(|id| RowId::String(id.to_string().into())).collect();
        node.delete(TABLE, ids, None).await.unwrap();
    };
    let node = start_node(&store, &Role::ALL).await;
    let settings = CreateTableRequest {
        id_type: IdType::String,
        retention_seconds: 1,
        ..CreateTableRequest::new(TABLE, 4)
    };
    node.create_table(settings, None).await.unwrap();
    for start in (0..72).step_by(12) {
        append(&node, start..start + 12).await;
    }
    delete(&node, 0..20).await;
    sleep(Duration::from_secs(60)).await;
    append(&node, 72..74).await;
    node.stop().await;
    append(&node, 74..77).await;
    delete(&node, 20..23).await;

    let mut objects = Vec::new();
    for object in store.list_all(TABLE).await.unwrap() {
        objects.push((object.path.clone(), store.get(&object.path).await.unwrap()));
    }
    objects.sort();
    objects
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((selector, changes)) = input.split_first() else { return };
    let (path, original) = &OBJECTS[usize::from(*selector) % OBJECTS.len()];
    let mut changed = original.to_vec();
    for &[low, high, value] in changes.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % original.len().max(1);
        changed.get_mut(offset).map(|byte| *byte = value);
    }
    run_paused(async {
        let store = MemoryStore::new();
        for (path, content) in OBJECTS.iter() {
            store.put(path, content.clone()).await.unwrap();
        }
        store.replace_content(path, changed.into());
        let node = start_node(&store, &[Role::Query]).await;
        for (exact, filter) in [(false, None), (true, None), (false, Some("id >= '4'".into()))] {
            let request = SearchRequest { exact, filter, ..SearchRequest::new(vec![1.0; 4], 100) };
            let result =
                timeout(Duration::from_secs(60), node.search(TABLE, request)).await.unwrap();
            assert!(result.is_ok() || changes.len() >= 3);
        }
    });
});
