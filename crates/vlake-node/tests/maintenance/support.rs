//! A node on a store of its own, with the table [`TABLE`].

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use tokio::time::sleep;
use vlake_api::{
    ActivateRequest, BackupResponse, RowFormat, SearchRequest, SearchResult, TableStatus,
};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, Result, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{InstrumentedStore, MemoryStore, Store};
use vlake_table::FileChange;

pub const TABLE: &str = "media";
pub const RETENTION: Duration = Duration::from_secs(100);

/// The sorted ids of each retained snapshot.
pub type History = BTreeMap<u64, Vec<RowId>>;

#[derive(Clone)]
pub struct TestStore(pub Arc<InstrumentedStore>);

impl TestStore {
    pub fn new() -> Self {
        let store = Arc::new(MemoryStore::new());
        Self(Arc::new(InstrumentedStore::new(store, Environment::for_test(1))))
    }

    /// The same objects, with separate faults.
    pub fn create_handle(&self) -> Self {
        Self(Arc::new(InstrumentedStore::new(self.0.clone(), Environment::for_test(1))))
    }

    pub async fn read_objects(&self) -> BTreeMap<String, Bytes> {
        let mut objects = BTreeMap::new();
        for object in self.0.list_all("").await.unwrap() {
            let content = self.0.get_if_present(&object.path).await.unwrap();
            objects.extend(content.map(|content| (object.path, content)));
        }
        objects
    }

    pub async fn copy_objects(&self) -> Self {
        let copy = Self::new();
        for (path, content) in self.read_objects().await {
            copy.0.put(&path, content).await.unwrap();
        }
        copy
    }

    pub async fn list_paths(&self, pattern: &str) -> Vec<String> {
        self.read_objects().await.into_keys().filter(|path| path.contains(pattern)).collect()
    }

    /// The objects of [`TABLE`] that hold `value`.
    pub async fn find_value(&self, value: &[u8]) -> Vec<String> {
        let mut objects = self.read_objects().await;
        objects.retain(|path, content| {
            path.starts_with(TABLE) && content.windows(value.len()).any(|bytes| bytes == value)
        });
        objects.into_keys().collect()
    }

    /// Returns the intact content.
    pub async fn flip_bit(&self, path: &str) -> Bytes {
        let content = self.0.get(path).await.unwrap();
        let mut damaged = content.to_vec();
        damaged[content.len() / 2] ^= 1;
        self.0.put(path, damaged.into()).await.unwrap();
        content
    }

    pub async fn start_node(&self, roles: &[Role], seed: u64) -> TestNode {
        self.start_node_with(roles, seed, false).await
    }

    pub async fn start_node_with(
        &self,
        roles: &[Role],
        seed: u64,
        is_standalone: bool,
    ) -> TestNode {
        let options = create_options(&format!("node-{seed}:1"), roles);
        self.start_node_with_options(NodeOptions { is_standalone, ..options }, seed).await
    }

    pub async fn start_node_with_options(&self, options: NodeOptions, seed: u64) -> TestNode {
        self.start_node_in_environment(options, Environment::for_test(seed)).await
    }

    pub async fn start_node_in_environment(
        &self,
        options: NodeOptions,
        environment: Environment,
    ) -> TestNode {
        let transport = LocalNetwork::new().create_transport(&environment, &options.address);
        let node = Node::start(environment, self.0.clone(), transport, options).await.unwrap();
        TestNode { node, store: self.clone() }
    }

    /// Starts a node on a copy of the objects. Returns what `verify` reports, and the history.
    pub async fn restore_table(&self) -> Result<(Vec<String>, History)> {
        let restored = self.copy_objects().await.start_node(&[Role::Query], 99).await;
        let read = async {
            let problems = restored.node.verify_table(TABLE).await?.problems;
            let history =
                if problems.is_empty() { restored.read_history().await? } else { History::new() };
            Ok((problems, history))
        };
        let result = read.await;
        restored.node.stop().await;
        result
    }

    pub async fn assert_restores(&self, expected: &History) {
        let (problems, history) = self.restore_table().await.unwrap();
        assert_eq!(problems, [""; 0]);
        assert!(history == *expected, "{:?} {:?}", history.keys(), expected.keys());
    }
}

#[derive(Clone)]
pub struct TestNode {
    pub node: Node,
    pub store: TestStore,
}

pub fn create_options(address: &str, roles: &[Role]) -> NodeOptions {
    NodeOptions::new(address, roles, 1 << 30).with_small_thresholds()
}

/// The paths and contents of the files of a disk cache, which may be in use.
pub fn read_cache_files(directory: &Path) -> Vec<(String, Bytes)> {
    let list_paths = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let paths = list_paths(directory).flat_map(|subdirectory| list_paths(&subdirectory));
    paths.filter_map(|it| Some((it.display().to_string(), fs::read(&it).ok()?.into()))).collect()
}

pub fn create_vector(id: i64) -> Vec<f32> {
    (1..=8).map(|index| ((id * index * 7919) % 1009) as f32 / 1009.0 + 0.001).collect()
}

pub fn format_email(id: i64) -> String {
    format!("person-{id}@example.com")
}

/// `result` is that of a search for the vector of id 1.
fn check_row(result: &SearchResult) {
    let RowId::Int64(id) = result.id else { panic!("id {:?} is no integer", result.id) };
    let differences = create_vector(id).into_iter().zip(create_vector(1)).map(|(a, b)| a - b);
    let distance: f64 = differences.map(|it| f64::from(it).powi(2)).sum();
    assert!((result.distance - distance).abs() < 1e-4, "id {id}: {}", result.distance);
    assert_eq!(result.columns.as_ref().unwrap().parse().unwrap()["email"], format_email(id));
}

pub fn encode_rows(ids: Range<i64>) -> Bytes {
    let create_row = |id| json!({"id": id, "vector": create_vector(id), "email": format_email(id)});
    json!({"rows": ids.map(create_row).collect::<Vec<Value>>()}).to_string().into()
}

impl TestNode {
    pub async fn start(roles: &[Role]) -> Self {
        let node = TestStore::new().start_node(roles, 2).await;
        node.create_table(TABLE).await;
        node.create_table("scratch").await;
        node
    }

    pub async fn create_table(&self, name: &str) {
        let request = json!({
            "name": name, "dimension": 8, "metric": "l2", "attributes": ["email"],
            "retention_seconds": RETENTION.as_secs(),
        });
        self.node.create_table(serde_json::from_value(request).unwrap(), None).await.unwrap();
    }

    pub async fn activate_table(&self) -> Result<u64> {
        Ok(self.node.activate_table(TABLE, ActivateRequest::default()).await?.snapshot)
    }

    pub async fn get_status(&self) -> TableStatus {
        self.node.get_table_status(TABLE).await.unwrap()
    }

    pub async fn append_rows(&self, ids: Range<i64>) {
        self.node.append(TABLE, RowFormat::Json, encode_rows(ids), None).await.unwrap();
    }

    pub async fn delete_rows(&self, ids: Range<i64>) {
        self.node.delete(TABLE, ids.map(RowId::Int64).collect(), None).await.unwrap();
    }

    /// Writes a Parquet file to `path`, by way of another table.
    pub async fn write_export(&self, path: &str, ids: Range<i64>) {
        self.write_encoded_export(path, encode_rows(ids)).await;
    }

    /// `rows` is the body of a JSON append.
    pub async fn write_encoded_export(&self, path: &str, rows: Bytes) {
        self.node.append("scratch", RowFormat::Json, rows, None).await.unwrap();
        let table = self.node.get_catalog().open_table("scratch").await.unwrap();
        let head = table.get_fresh_head().await.unwrap();
        let file = head.get_file(head.get_next_file_id() - 1).await.unwrap();
        self.store.0.put(path, self.store.0.get(&file.path).await.unwrap()).await.unwrap();
    }

    pub async fn change_files(&self, added_paths: &[&str], removed_paths: &[&str]) {
        let [added_paths, removed_paths] =
            [added_paths, removed_paths].map(|it| it.iter().map(|path| path.to_string()).collect());
        let change = FileChange::from_paths(added_paths, removed_paths);
        self.node.change_files(TABLE, change, None).await.unwrap();
    }

    /// Also waits until the background work has settled.
    pub async fn rebuild_index(&self) {
        let generation = self.get_status().await.generation;
        self.node.request_rebuild(TABLE, None).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(self.get_status().await.generation > generation);
    }

    pub async fn expire_history(&self) {
        sleep(RETENTION + Duration::from_secs(5)).await;
        self.node.collect_garbage(TABLE).await.unwrap();
    }

    pub async fn back_up(&self, destination: &TestStore) -> Result<BackupResponse> {
        self.node.back_up_table(TABLE, destination.0.clone(), |_| Ok(())).await
    }

    /// Also searches the index of each snapshot, and checks the vector and the column of each row.
    pub async fn read_history(&self) -> Result<History> {
        let (status, mut history) = (self.node.get_table_status(TABLE).await?, History::new());
        for id in status.oldest_snapshot..=status.snapshot {
            let request =
                SearchRequest { snapshot: Some(id), ..SearchRequest::new(create_vector(1), 1000) };
            let response =
                self.node.search(TABLE, SearchRequest { k: 10, ..request.clone() }).await?;
            let has_rows = !response.results.is_empty();
            // Before its first file, a table has no column.
            let columns = Vec::from_iter(has_rows.then(|| "email".to_owned()));
            let request = SearchRequest { exact: true, columns, ..request };
            let response = self.node.search(TABLE, request).await?;
            response.results.iter().for_each(check_row);
            let mut ids: Vec<RowId> = response.results.into_iter().map(|it| it.id).collect();
            ids.sort();
            history.insert(id, ids);
        }
        Ok(history)
    }
}
