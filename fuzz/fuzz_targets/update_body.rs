//! The body of an update is applied or refused as the client's error, and the table stays readable.
//! Seed the corpus with bodies for the columns of `ROWS`.
#![no_main]

use std::sync::Arc;

use vlake_api::{CreateTableRequest, RowFormat, SearchRequest, UpdateRequest};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind};
use vlake_node::{ChangeOptions, Node, NodeOptions};
use vlake_storage::MemoryStore;

const TABLE: &str = "rows";
const ROWS: &str = r#"{"rows": [
    {"id": 1, "vector": [1], "n": 1, "x": 0.5, "s": "a", "b": true, "l": [1, 2], "o": {"k": 1}},
    {"id": 2, "vector": [2], "n": 2, "x": 1.5, "s": "b", "b": false, "l": [], "o": {"k": 2}}
]}"#;

async fn check_update(request: UpdateRequest) {
    let environment = Environment::for_test(1);
    let options = NodeOptions::new("node:1", &[Role::Query, Role::Ingest], 256 << 20);
    let transport = LocalNetwork::new().create_transport(&environment, &options.address);
    let store = Arc::new(MemoryStore::new());
    let node = Node::start(environment, store, transport, options).await.unwrap();
    let attributes = ["n", "s", "l", "t"].map(String::from).into();
    let settings = CreateTableRequest { attributes, ..CreateTableRequest::new(TABLE, 1) };
    node.create_table(settings, None).await.unwrap();
    node.append(TABLE, RowFormat::Json, ROWS.into(), None).await.unwrap();

    if let Err(error) = node.update_rows(TABLE, request, ChangeOptions::default()).await {
        let is_refusal = matches!(error.kind(), ErrorKind::InvalidArgument | ErrorKind::TooLarge);
        assert!(is_refusal, "{error}");
    }
    let request = SearchRequest { columns: vec!["*".into()], ..SearchRequest::new(vec![1.0], 10) };
    assert_eq!(node.search(TABLE, request).await.unwrap().results.len(), 2);
    node.stop().await;
}

libfuzzer_sys::fuzz_target!(|content: &[u8]| {
    let Ok(request) = serde_json::from_slice(content) else { return };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(check_update(request));
});
