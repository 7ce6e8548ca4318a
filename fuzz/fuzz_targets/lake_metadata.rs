//! A node syncs a Delta or an Iceberg table in which one metadata file is changed. The sync succeeds, or
//! blames the source.
//!
//! The input's first byte selects the file. Each three further bytes are an offset and a value.
#![no_main]

use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use vlake_api::{CreateTableRequest, SyncRequest};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{MemoryStore, Store};
use vlake_sync::{StoreLocation, Synchronizer};
use walkdir::WalkDir;

const TABLE: &str = "rows";
const FIXTURE_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../python/tests/fixtures/format-2-history/store");

struct Source {
    request: SyncRequest,
    objects: Vec<(String, Bytes)>,
}

static SOURCES: LazyLock<[Source; 3]> =
    LazyLock::new(|| ["in/nulls", "in/appended_v1", "in/appended_v2"].map(load_source));

fn load_source(directory: &str) -> Source {
    let entries = WalkDir::new(Path::new(FIXTURE_DIRECTORY).join(directory)).sort_by_file_name();
    let mut objects = Vec::new();
    for entry in entries.into_iter().map(Result::unwrap).filter(|it| it.file_type().is_file()) {
        let path = entry.path().strip_prefix(FIXTURE_DIRECTORY).unwrap().display().to_string();
        objects.push((path, Bytes::from(std::fs::read(entry.path()).unwrap())));
    }
    let iceberg = objects.iter().map(|it| it.0.clone()).rfind(|it| it.ends_with(".metadata.json"));
    let delta = iceberg.is_none().then(|| directory.to_owned());
    let request = SyncRequest { delta, iceberg, skip_null_vectors: true, ..SyncRequest::default() };
    Source { request, objects }
}

async fn check_sync(source: &Source, path: &str, changed: Bytes, is_changed: bool) {
    let store = MemoryStore::new();
    for (path, content) in &source.objects {
        store.put(path, content.clone()).await.unwrap();
    }
    store.replace_content(path, changed);
    let environment = Environment::for_test(1);
    let options = NodeOptions::new("node:1", &[Role::Query, Role::Ingest], 256 << 20);
    let transport = LocalNetwork::new().create_transport(&environment, &options.address);
    let node = Node::start(environment, Arc::new(store), transport, options).await.unwrap();
    node.create_table(CreateTableRequest::new(TABLE, 8), None).await.unwrap();

    let synchronizer = Synchronizer::new(node.clone(), StoreLocation::new("s3://lake").unwrap());
    if let Err(error) = synchronizer.sync_table(TABLE, source.request.clone(), None).await {
        let is_refusal = matches!(
            error.kind(),
            ErrorKind::InvalidArgument | ErrorKind::TooLarge | ErrorKind::SourceNotFound
        );
        assert!(is_changed && is_refusal, "{path}: {:?}: {error}", error.kind());
    }
}

libfuzzer_sys::fuzz_target!(
    // The default hook aborts, even on a panic of a format's library that vlake catches.
    init: std::panic::set_hook(Box::new(|panic| eprintln!("{panic}"))),
    |input: &[u8]| {
        let Some((&selector, changes)) = input.split_first() else { return };
        let source = &SOURCES[usize::from(selector) % SOURCES.len()];
        let files: Vec<_> = source.objects.iter().filter(|it| !it.0.ends_with(".parquet")).collect();
        let (path, original) = files[usize::from(selector) / SOURCES.len() % files.len()];
        let mut changed = original.to_vec();
        for &[low, high, value] in changes.as_chunks().0 {
            changed[usize::from(u16::from_le_bytes([low, high])) % original.len()] = value;
        }
        let is_changed = changed != *original;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(check_sync(source, path, changed.into(), is_changed));
    }
);
