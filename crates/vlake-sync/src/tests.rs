//! Sources of sizes that the Python tests, which use the formats' own writers, cannot afford.

use std::sync::Arc;

use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch};
use parquet::arrow::ArrowWriter;
use serde_json::{Value, json};
use vlake_api::{CreateTableRequest, SyncRequest};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{MemoryStore, Store};

use crate::{StoreLocation, Synchronizer};

struct Fixture {
    store: Arc<MemoryStore>,
    synchronizer: Synchronizer,
    request: SyncRequest,
    file_content: Vec<u8>,
}

impl Fixture {
    /// The source has no file yet.
    async fn start(options: impl FnOnce(NodeOptions) -> NodeOptions) -> Self {
        let (environment, store) = (Environment::for_test(1), Arc::new(MemoryStore::new()));
        let transport = LocalNetwork::new().create_transport(&environment, "node:1");
        let options = options(NodeOptions::new("node:1", &[Role::Query], 1 << 30));
        let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
        node.create_table(CreateTableRequest::new("items", 1), None).await.unwrap();

        let vectors = ListArray::from_iter_primitive::<Float32Type, _, _>([Some([Some(1.0)])]);
        let columns: [(_, ArrayRef); 2] =
            [("id", Arc::new(Int64Array::from(vec![1]))), ("vector", Arc::new(vectors))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        let fixture = Self {
            store,
            synchronizer: Synchronizer::new(node, StoreLocation::new("s3://lake").unwrap()),
            request: SyncRequest { delta: Some("source".into()), ..SyncRequest::default() },
            file_content: writer.into_inner().unwrap(),
        };
        let id = json!({"name": "id", "type": "long", "nullable": true, "metadata": {}});
        let metadata = json!({
            "id": "0",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json!({"type": "struct", "fields": [id]}).to_string(),
            "partitionColumns": [],
            "configuration": {},
        });
        let protocol = json!({"minReaderVersion": 1, "minWriterVersion": 2});
        fixture.commit(0, [json!({"protocol": protocol}), json!({"metaData": metadata})]).await;
        fixture
    }

    async fn commit(&self, version: u64, actions: impl IntoIterator<Item = Value>) {
        let lines: String = actions.into_iter().map(|action| format!("{action}\n")).collect();
        let path = format!("source/_delta_log/{version:020}.json");
        self.store.put(&path, lines.into()).await.unwrap();
    }

    /// Lists the files in the log, without storing them.
    async fn commit_files(&self, version: u64, numbers: std::ops::Range<u32>) {
        let create_action = |number| {
            json!({"add": {
                "path": format!("{number}.parquet"),
                "size": self.file_content.len(),
                "partitionValues": {},
                "modificationTime": 0,
                "dataChange": true,
            }})
        };
        self.commit(version, numbers.map(create_action)).await;
    }

    async fn store_files(&self, numbers: std::ops::Range<u32>) {
        for number in numbers {
            let path = format!("source/{number}.parquet");
            self.store.put(&path, self.file_content.clone().into()).await.unwrap();
        }
    }

    async fn get_version_and_file_count(&self) -> (Option<String>, u64) {
        let status = self.synchronizer.node.get_table_status("items").await.unwrap();
        (status.source.map(|source| source.version), status.file_count)
    }
}

#[tokio::test]
async fn first_sync_resumes_after_its_last_part_and_a_later_sync_is_one_commit() {
    let mut fixture = Fixture::start(|options| options).await;
    fixture.synchronizer.part_file_count = 2;
    let sync = || fixture.synchronizer.sync_table("items", fixture.request.clone());
    fixture.commit_files(1, 0..5).await;
    fixture.store_files(0..2).await;
    assert!(sync().await.unwrap_err().to_string().contains("source/2.parquet"));
    assert_eq!(fixture.get_version_and_file_count().await, (Some("incomplete".into()), 2));
    fixture.store_files(2..9).await;
    assert_eq!(sync().await.unwrap().added_file_count, 3);
    assert_eq!(fixture.get_version_and_file_count().await, (Some("1".into()), 5));

    fixture.commit_files(2, 5..10).await;
    assert!(sync().await.unwrap_err().to_string().contains("source/9.parquet"));
    assert_eq!(fixture.get_version_and_file_count().await, (Some("1".into()), 5));
}

#[tokio::test]
async fn listing_above_the_memory_budget_is_refused_and_releases_its_memory() {
    let fixture =
        Fixture::start(|options| NodeOptions { write_memory_bytes: 4 << 20, ..options }).await;
    fixture.commit_files(1, 0..10_000).await;
    let error =
        fixture.synchronizer.sync_table("items", fixture.request.clone()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
    let (_, budget) = fixture.synchronizer.node.get_write_resources();
    assert!(budget.try_reserve(budget.get_capacity_bytes()).is_some());
}
