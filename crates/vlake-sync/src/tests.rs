//! Races, and sources of sizes that the Python tests, which use the formats' own writers, cannot afford.

use std::sync::Arc;

use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch};
use futures::FutureExt;
use parquet::arrow::ArrowWriter;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use vlake_api::{CreateTableRequest, MAX_PATH_COUNT, RowFormat, SyncRequest, SyncResponse};
use vlake_catalog::{SourceChange, SourceVersion};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind, Result};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, InstrumentedStore, MemoryStore, Store};

use vlake_table::FileChange;

use crate::{StoreLocation, Synchronizer};

struct Fixture {
    store: Arc<InstrumentedStore>,
    synchronizer: Synchronizer,
    request: SyncRequest,
    file_content: Vec<u8>,
}

impl Fixture {
    /// The source has no file yet.
    async fn start(options: impl FnOnce(NodeOptions) -> NodeOptions) -> Self {
        let environment = Environment::for_test(1);
        let store =
            Arc::new(InstrumentedStore::new(Arc::new(MemoryStore::new()), environment.clone()));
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

    async fn append_files(&self, version: u64, numbers: std::ops::Range<u32>) {
        self.store_files(numbers.clone()).await;
        self.commit_files(version, numbers).await;
    }

    async fn sync_table(&self) -> Result<SyncResponse> {
        self.synchronizer.sync_table("items", self.request.clone(), None).await
    }

    /// Runs `interference` while a sync waits for its first request for `path`. As on another node, that
    /// sync shares no turn with the others.
    async fn interrupt_sync(
        &self,
        path: &'static str,
        interference: impl Future<Output = ()>,
    ) -> Result<SyncResponse> {
        let (pause_sender, pause_receiver) = oneshot::channel();
        let (resume_sender, resume_receiver) = oneshot::channel::<()>();
        let channels = parking_lot::Mutex::new(Some((pause_sender, resume_receiver)));
        self.store.set_fault_hook(move |request| {
            let (pause_sender, resume_receiver) =
                channels.lock().take_if(|_| request.path == path)?;
            pause_sender.send(()).unwrap();
            Some(Fault::Hold(resume_receiver.map(drop).boxed()))
        });
        let other = Synchronizer { turns: Arc::default(), ..self.synchronizer.clone() };
        let interfere = async {
            pause_receiver.await.unwrap();
            interference.await;
            drop(resume_sender);
        };
        tokio::join!(other.sync_table("items", self.request.clone(), None), interfere).0
    }

    async fn get_version_and_file_count(&self) -> (Option<String>, u64) {
        let status = self.synchronizer.node.get_table_status("items").await.unwrap();
        (status.source.map(|source| source.version), status.file_count)
    }
}

#[tokio::test]
async fn first_sync_above_the_path_limit_of_a_registration_is_one_commit() {
    let fixture =
        Fixture::start(|options| NodeOptions { write_memory_bytes: 1 << 30, ..options }).await;
    let file_count = MAX_PATH_COUNT as u32 + 1;
    fixture.commit_files(1, 0..file_count).await;
    // It is the last in the order of the paths.
    fixture.store_files(0..99_999).await;
    fixture.store_files(100_000..file_count).await;
    assert!(fixture.sync_table().await.unwrap_err().to_string().contains("source/99999.parquet"));
    assert_eq!(fixture.get_version_and_file_count().await, (None, 0));
    fixture.store_files(99_999..100_000).await;
    assert_eq!(fixture.sync_table().await.unwrap().added_file_count, u64::from(file_count));
    assert_eq!(fixture.get_version_and_file_count().await, (Some("1".into()), file_count.into()));
}

#[tokio::test]
async fn later_sync_with_a_missing_file_leaves_the_previous_version() {
    let fixture = Fixture::start(|options| options).await;
    fixture.append_files(1, 0..5).await;
    fixture.sync_table().await.unwrap();
    fixture.store_files(5..9).await;
    fixture.commit_files(2, 5..10).await;
    assert!(fixture.sync_table().await.unwrap_err().to_string().contains("source/9.parquet"));
    assert_eq!(fixture.get_version_and_file_count().await, (Some("1".into()), 5));
}

#[tokio::test]
async fn detachment_ends_a_running_sync() {
    for is_first_sync in [true, false] {
        let fixture = Fixture::start(|options| options).await;
        fixture.append_files(1, 0..1).await;
        if !is_first_sync {
            fixture.sync_table().await.unwrap();
        }
        fixture.append_files(2, 1..2).await;
        let detach = fixture.synchronizer.detach_source("items", None).map(|it| drop(it.unwrap()));
        let error = fixture.interrupt_sync("source/1.parquet", detach).await.unwrap_err();
        assert!(error.to_string().contains("was detached"), "{error}");
        assert_eq!(fixture.get_version_and_file_count().await, (None, (!is_first_sync).into()));
        assert_eq!(fixture.sync_table().await.unwrap().added_file_count, 2);
    }
}

#[tokio::test]
async fn append_during_the_first_sync_refuses_it() {
    let fixture = Fixture::start(|options| options).await;
    fixture.append_files(1, 0..2).await;
    let content = fixture.file_content.clone().into();
    let append = fixture.synchronizer.node.append("items", RowFormat::Parquet, content, None);
    let sync = fixture.interrupt_sync("source/1.parquet", append.map(|it| _ = it.unwrap()));
    let error = sync.await.unwrap_err();
    assert!(error.to_string().contains("rows that were appended"), "{error}");
    assert_eq!(fixture.get_version_and_file_count().await, (None, 1));
}

#[tokio::test]
async fn sync_commits_nothing_to_a_table_that_was_created_again() {
    for path in ["source/_delta_log/00000000000000000001.json", "source/0.parquet"] {
        let fixture = Fixture::start(|options| options).await;
        fixture.append_files(1, 0..1).await;
        let recreate_table = async {
            let node = &fixture.synchronizer.node;
            node.drop_table("items", None).await.unwrap();
            node.create_table(CreateTableRequest::new("items", 1), None).await.unwrap();
        };
        let error = fixture.interrupt_sync(path, recreate_table).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TableNotFound, "{error}");
        assert_eq!(fixture.get_version_and_file_count().await, (None, 0));
    }
}

#[tokio::test]
async fn sync_that_loses_against_an_older_version_plans_again() {
    let fixture = Fixture::start(|options| options).await;
    fixture.append_files(1, 0..1).await;
    fixture.append_files(2, 1..2).await;
    // The other sync has listed the log before version 2.
    let sync_older_version = async {
        fixture.store.delete(&format!("source/_delta_log/{:020}.json", 2)).await.unwrap();
        assert_eq!(fixture.sync_table().await.unwrap().source.version, "1");
        fixture.commit_files(2, 1..2).await;
    };
    let response = fixture.interrupt_sync("source/1.parquet", sync_older_version).await.unwrap();
    assert_eq!(response.added_file_count, 1);
    assert_eq!(fixture.get_version_and_file_count().await, (Some("2".into()), 2));
}

#[tokio::test]
async fn running_sync_does_not_undo_the_sync_of_another_source() {
    for replace_source in [false, true] {
        let mut fixture = Fixture::start(|options| options).await;
        fixture.request.replace_source = replace_source;
        fixture.request.expected_epoch = replace_source.then_some(0);
        let path = format!("_delta_log/{:020}.json", 0);
        let content = fixture.store.get(&format!("source/{path}")).await.unwrap();
        fixture.store.put(&format!("other/{path}"), content).await.unwrap();
        fixture.append_files(1, 0..1).await;
        let request = SyncRequest { delta: Some("other".into()), ..SyncRequest::default() };
        let sync_other =
            fixture.synchronizer.sync_table("items", request, None).map(|it| _ = it.unwrap());
        let error = fixture.interrupt_sync("source/0.parquet", sync_other).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::SourceMismatch, "{error}");
        assert_eq!(fixture.get_version_and_file_count().await, (Some("0".into()), 0));
    }
}

#[tokio::test]
async fn earlier_version_of_a_delta_directory_needs_a_replacement() {
    let mut fixture = Fixture::start(|options| options).await;
    fixture.append_files(1, 0..1).await;
    fixture.append_files(2, 1..2).await;
    let epoch = fixture.sync_table().await.unwrap().source.epoch;
    fixture.store.delete(&format!("source/_delta_log/{:020}.json", 2)).await.unwrap();
    assert_eq!(fixture.sync_table().await.unwrap_err().kind(), ErrorKind::StaleMetadata);
    assert_eq!(fixture.get_version_and_file_count().await, (Some("2".into()), 2));

    (fixture.request.replace_source, fixture.request.expected_epoch) = (true, Some(epoch));
    assert!(fixture.sync_table().await.unwrap().source.epoch > epoch);
    assert_eq!(fixture.get_version_and_file_count().await, (Some("1".into()), 1));

    (fixture.request.replace_source, fixture.request.expected_epoch) = (false, None);
    fixture.append_files(2, 2..4).await;
    assert_eq!(fixture.sync_table().await.unwrap().added_file_count, 2);
}

#[tokio::test]
async fn listing_that_fails_because_of_a_cleanup_is_repeated() {
    const PATH: &str = "source/_delta_log/00000000000000000002.json";
    let fixture = Fixture::start(|options| options).await;
    fixture.append_files(1, 0..1).await;
    fixture.append_files(2, 1..2).await;
    let delete = fixture.store.delete(PATH).map(|it| it.unwrap());
    assert_eq!(fixture.interrupt_sync(PATH, delete).await.unwrap().source.version, "1");
}

#[tokio::test]
async fn files_of_format_version_2_are_registered_again_in_one_full_sync() {
    for (file_count, expected) in [(10, Ok(10)), (5000, Err(ErrorKind::TooLarge))] {
        let fixture =
            Fixture::start(|options| NodeOptions { write_memory_bytes: 4 << 20, ..options }).await;
        fixture.append_files(1, 0..file_count).await;
        let commit = fixture.store.head(&format!("source/_delta_log/{:020}.json", 1)).await;
        let commit = commit.unwrap().unwrap();
        let fingerprint = format!("0/{} {}", commit.size_bytes, commit.modified_at.as_nanos());
        let new = Some(SourceVersion {
            location: "source".into(),
            version: "1".into(),
            fingerprint,
            binding: None,
        });
        let paths = (0..file_count).map(|number| format!("source/{number}.parquet")).collect();
        let change = FileChange {
            source: Some(SourceChange { new, ..SourceChange::default() }),
            ..FileChange::from_paths(paths, Vec::new())
        };
        fixture.synchronizer.node.change_files("items", change, None).await.unwrap();
        let result = fixture.sync_table().await;
        assert_eq!(result.map(|it| it.added_file_count).map_err(|it| it.kind()), expected);
        assert_eq!(
            fixture.get_version_and_file_count().await,
            (Some("1".into()), file_count.into())
        );
        if expected.is_ok() {
            fixture.append_files(2, file_count..file_count + 1).await;
            assert_eq!(fixture.sync_table().await.unwrap().added_file_count, 1);
        }
    }
}

#[tokio::test]
async fn removed_files_count_against_the_memory_budget() {
    let fixture =
        Fixture::start(|options| NodeOptions { write_memory_bytes: 4 << 20, ..options }).await;
    fixture.sync_table().await.unwrap();
    for version in 1..=20 {
        let remove =
            |index| json!({"remove": {"path": format!("{version}-{index}"), "dataChange": true}});
        fixture.commit(version, (0..1000).map(remove)).await;
    }
    assert_eq!(fixture.sync_table().await.unwrap_err().kind(), ErrorKind::TooLarge);
}

#[tokio::test]
async fn listing_above_the_memory_budget_is_refused_and_releases_its_memory() {
    let fixture =
        Fixture::start(|options| NodeOptions { write_memory_bytes: 4 << 20, ..options }).await;
    fixture.commit_files(1, 0..10_000).await;
    let error =
        fixture.synchronizer.sync_table("items", fixture.request.clone(), None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
    let (_, budget) = fixture.synchronizer.node.get_write_resources();
    assert!(budget.try_reserve(budget.get_capacity_bytes()).is_some());
}
