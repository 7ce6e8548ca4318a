//! The upgrade of the tables that earlier releases wrote.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, pending};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, CatalogOptions, Operation, Snapshot, Table};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES, read_version};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{Fault, InstrumentedStore, MemoryStore, RequestKind, Store};

use crate::harness::{create_key, get_error_kind};

const FORMAT_1: &str = "crates/vlake-node/tests/fixtures/format-1/store";
const FORMAT_2: &str = "python/tests/fixtures/format-2/store";
const FORMAT_3: &str = "python/tests/fixtures/format-3-c75ed3f/store";
const FORMAT_4: &str = "python/tests/fixtures/format-4-6ef9239c/store";
const TABLES: [(&str, &str); 7] = [
    (FORMAT_1, "narrow"),
    (FORMAT_2, "loaded"),
    (FORMAT_2, "purged"),
    (FORMAT_2, "follower"),
    (FORMAT_3, "loaded"),
    (FORMAT_3, "purged"),
    (FORMAT_3, "follower"),
];
const CATALOG_EXTENSIONS: [&str; 6] =
    [".checkpoint", ".files", ".paths", ".keys", ".tombstones", ".deletions"];

async fn copy_store(directory: &str) -> Arc<MemoryStore> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(directory);
    let (store, mut paths) = (MemoryStore::new(), vec![root.clone()]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let object_path = path.strip_prefix(&root).unwrap().to_str().unwrap();
            store.put(object_path, fs::read(&path).unwrap().into()).await.unwrap();
        }
    }
    Arc::new(store)
}

/// Opens the table on a new node, which has nothing in its caches.
async fn open_table(store: Arc<dyn Store>, name: &str, seed: u64) -> Table {
    let options = CatalogOptions::default().with_small_thresholds();
    Catalog::new(Environment::for_test(seed), store, None, options).open_table(name).await.unwrap()
}

async fn read_head(store: &Arc<MemoryStore>, name: &str) -> Snapshot {
    open_table(store.clone(), name, 100).await.get_fresh_head().await.unwrap()
}

/// Everything that the catalog's chunks hold about `snapshot`.
async fn describe_content(table: &Table, snapshot: &Snapshot) -> String {
    let file_ids = 0..snapshot.get_next_file_id();
    let files = snapshot.get_files(file_ids.clone()).await.unwrap();
    let paths = join_all(file_ids.clone().map(|id| snapshot.get_file_path(id))).await;
    let paths = Vec::from_iter(paths.into_iter().map(Result::unwrap));
    let found_ids = snapshot.find_file_ids(&paths).await.unwrap();
    let mut dropped_rows = table.get_dropped_rows(snapshot, file_ids).await.unwrap();
    dropped_rows.retain(|file_id, _| snapshot.is_file_visible(*file_id));
    let dropped_rows = Vec::from_iter(dropped_rows.iter().map(|(id, it)| (id, Vec::from_iter(it))));
    let tombstones = Vec::from_iter(snapshot.iterate_tombstone_ids());
    // The table has this key with another content hash, or does not have it.
    let key_error = get_error_kind(table.find_receipt(snapshot, &create_key("rows-0", 1)).await);
    format!("{files:?} {paths:?} {found_ids:?} {dropped_rows:?} {tombstones:?} {key_error:?}")
}

async fn describe_head(store: &Arc<MemoryStore>, name: &str) -> String {
    let table = open_table(store.clone(), name, 100).await;
    describe_content(&table, &table.get_fresh_head().await.unwrap()).await
}

async fn list_paths(store: &MemoryStore, name: &str, extensions: &[&str]) -> Vec<String> {
    let paths = store.list_all(name).await.unwrap().into_iter().map(|object| object.path);
    paths.filter(|path| extensions.iter().any(|it| path.ends_with(it))).collect()
}

#[tokio::test(start_paused = true)]
async fn upgrade_is_one_entry_that_keeps_the_content_and_rewrites_every_object() {
    for (directory, name) in TABLES {
        let store = copy_store(directory).await;
        let (old_head, expected) =
            (read_head(&store, name).await, describe_head(&store, name).await);
        assert!(old_head.needs_upgrade());
        let tables = join_all((0..3).map(|seed| open_table(store.clone(), name, seed))).await;
        join_all(tables.iter().map(|table| table.activate(true).map(Result::unwrap))).await;
        tables[0].activate(true).await.unwrap();

        let (table, head) =
            (open_table(store.clone(), name, 3).await, read_head(&store, name).await);
        assert_eq!((head.get_id(), head.needs_upgrade()), (old_head.get_id() + 1, false));
        assert_eq!(describe_head(&store, name).await, expected);
        let old_snapshot = table.get_snapshot(old_head.get_id()).await.unwrap();
        assert_eq!(describe_content(&table, &old_snapshot).await, expected);
        assert_eq!(table.verify().await.unwrap().problems, [""; 0]);

        // The root's parent stays until the next checkpoint.
        for _ in 0..40 {
            let operation =
                Operation::UpdateSettings { retention_seconds: Some(1), attributes: None };
            table.commit(&table.get_cached_head().unwrap(), operation).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
        for _ in 0..3 {
            sleep(Duration::from_secs(10)).await;
            table.collect_garbage().await.unwrap();
        }
        for path in list_paths(&store, name, &CATALOG_EXTENSIONS).await {
            assert_eq!(read_version(&store.get(&path).await.unwrap()), Some(5), "{path}");
        }
        assert_eq!(describe_head(&store, name).await, expected);
        assert_eq!(table.verify().await.unwrap().problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_of_version_4_is_one_entry_that_writes_no_object() {
    for name in ["changed", "clustered", "follower", "loaded", "media", "purged", "_aliases"] {
        let store = copy_store(FORMAT_4).await;
        let (old_head, expected) =
            (read_head(&store, name).await, describe_head(&store, name).await);
        let old_paths = list_paths(&store, name, &CATALOG_EXTENSIONS).await;
        assert!(old_head.needs_upgrade() && !old_head.needs_catalog_rewrite());
        open_table(store.clone(), name, 0).await.activate(false).await.unwrap();

        let head = read_head(&store, name).await;
        assert_eq!((head.get_id(), head.needs_upgrade()), (old_head.get_id() + 1, false));
        let entry = store.get(&format!("{name}/log/0/000/{}", head.get_id())).await.unwrap();
        assert_eq!(read_version(&entry), Some(5));
        assert_eq!(describe_head(&store, name).await, expected);
        assert_eq!(list_paths(&store, name, &CATALOG_EXTENSIONS).await, old_paths);
    }
}

/// The records of registered files must encode to the checksums that version 4 has computed.
#[tokio::test(start_paused = true)]
async fn verify_restores_the_file_chunks_of_version_4() {
    for name in ["loaded", "purged"] {
        let store = copy_store(FORMAT_4).await;
        let expected = describe_head(&store, name).await;
        open_table(store.clone(), name, 0).await.activate(false).await.unwrap();
        for path in list_paths(&store, name, &[".files"]).await {
            store.delete(&path).await.unwrap();
        }
        open_table(store.clone(), name, 1).await.verify().await.unwrap();
        assert_eq!(describe_head(&store, name).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_dies_at_any_write_of_an_upgrade_leaves_the_table_whole() {
    let expected = describe_head(&copy_store(FORMAT_2).await, "loaded").await;
    for write_count in 0.. {
        let store = copy_store(FORMAT_2).await;
        let node_store = Arc::new(InstrumentedStore::new(store.clone(), Environment::for_test(0)));
        let table = open_table(node_store.clone(), "loaded", 0).await;
        let started_count = AtomicUsize::new(0);
        node_store.set_fault_hook(move |request| {
            let is_write = matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent);
            let is_dead = is_write && started_count.fetch_add(1, Ordering::Relaxed) >= write_count;
            is_dead.then(|| Fault::Hold(pending().boxed()))
        });
        let result = timeout(Duration::from_secs(1), table.activate(true)).await;
        assert_eq!(describe_head(&store, "loaded").await, expected);

        let successor = open_table(store.clone(), "loaded", 1).await;
        successor.activate(true).await.unwrap();
        assert!(!read_head(&store, "loaded").await.needs_upgrade());
        assert_eq!(describe_head(&store, "loaded").await, expected);
        assert_eq!(successor.verify().await.unwrap().problems, [""; 0]);
        if result.is_ok_and(|it| it.is_ok()) {
            assert!(write_count > 20, "{write_count}");
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lost_root_of_an_upgrade_is_replayed_from_its_parent() {
    let store = copy_store(FORMAT_2).await;
    let expected = describe_head(&store, "loaded").await;
    open_table(store.clone(), "loaded", 0).await.activate(true).await.unwrap();
    store.delete(&list_paths(&store, "loaded", &[".v4.checkpoint"]).await[0]).await.unwrap();
    assert!(!read_head(&store, "loaded").await.needs_upgrade());
    assert_eq!(describe_head(&store, "loaded").await, expected);
}

#[tokio::test(start_paused = true)]
async fn object_without_a_path_hash_is_damaged_in_an_upgraded_table() {
    for extension in CATALOG_EXTENSIONS {
        let store = copy_store(FORMAT_2).await;
        let old_paths = list_paths(&store, "loaded", &[extension]).await;
        let table = open_table(store.clone(), "loaded", 0).await;
        table.activate(true).await.unwrap();
        let path = list_paths(&store, "loaded", &[&format!(".v4{extension}")]).await.remove(0);
        // One of them is the predecessor, which agrees with every value of the reference.
        for old_path in old_paths {
            store.put(&path, store.get(&old_path).await.unwrap()).await.unwrap();
            let problems = table.verify().await.unwrap().problems;
            let is_reported = |it: &String| it.contains(&path) && it.contains("for another path");
            assert!(problems.iter().any(is_reported), "{path}: {problems:?}");
            if !table
                .get_fresh_head()
                .await
                .unwrap()
                .list_object_paths()
                .contains(&path.as_str().into())
            {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_refuses_an_old_object_with_the_content_of_another_table() {
    for extension in [".keys", ".deletions"] {
        let (store, other_store) = (copy_store(FORMAT_2).await, copy_store(FORMAT_1).await);
        let other_path = list_paths(&other_store, "narrow", &[extension]).await.remove(0);
        for path in list_paths(&store, "loaded", &[extension]).await {
            store.put(&path, other_store.get(&other_path).await.unwrap()).await.unwrap();
        }
        let table = open_table(store.clone(), "loaded", 0).await;
        let error_kind = get_error_kind(table.activate(false).await);
        assert_eq!(error_kind, Some(ErrorKind::Corrupt), "{extension}");
        assert!(read_head(&store, "loaded").await.needs_upgrade());

        // A forced upgrade must not copy that content to a path whose hash it then has.
        let old_paths = list_paths(&store, "loaded", &[extension]).await;
        table.activate(true).await.unwrap();
        let mut head_paths = read_head(&store, "loaded").await.list_object_paths();
        head_paths.retain(|path| old_paths.contains(&path.to_string()));
        let damaged_paths = table.verify().await.unwrap().damaged_paths;
        assert!(!head_paths.is_empty(), "{extension}");
        assert!(head_paths.iter().all(|path| damaged_paths.contains(path)), "{damaged_paths:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn forced_upgrade_keeps_lost_objects_until_they_are_restored() {
    for directory in [FORMAT_2, FORMAT_3] {
        for extensions in [&[".keys"][..], &[".deletions"], &[".files", ".paths"]] {
            let (store, original) = (copy_store(directory).await, copy_store(directory).await);
            let lost_paths = list_paths(&store, "loaded", extensions).await;
            for path in &lost_paths {
                store.delete(path).await.unwrap();
            }
            let table = open_table(store.clone(), "loaded", 0).await;
            let error = table.activate(false).await.unwrap_err();
            assert!(error.to_string().contains("`vlake activate loaded --force`"), "{error}");
            table.activate(true).await.unwrap();
            let operation =
                Operation::UpdateSettings { retention_seconds: Some(1), attributes: None };
            table.commit(&table.get_cached_head().unwrap(), operation).await.unwrap();

            for path in &lost_paths {
                store.put(path, original.get(path).await.unwrap()).await.unwrap();
            }
            for _ in 0..3 {
                sleep(Duration::from_secs(10)).await;
                table.collect_garbage().await.unwrap();
            }
            let expected = describe_head(&original, "loaded").await;
            assert_eq!(describe_head(&store, "loaded").await, expected, "{extensions:?}");
            assert_eq!(table.verify().await.unwrap().problems, [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_restores_a_lost_file_chunk_from_the_log() {
    for directory in [FORMAT_2, FORMAT_3] {
        let store = copy_store(directory).await;
        let expected = describe_head(&store, "loaded").await;
        for path in list_paths(&store, "loaded", &[".files"]).await {
            store.delete(&path).await.unwrap();
        }
        open_table(store.clone(), "loaded", 0).await.activate(true).await.unwrap();
        assert_eq!(describe_head(&store, "loaded").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_marks_the_attribute_types_of_format_version_2_as_inferred() {
    let store = copy_store(FORMAT_2).await;
    let list_flags = async || {
        let head = read_head(&store, "loaded").await;
        Vec::from_iter(head.get_attributes().iter().map(|it| head.is_attribute_type_inferred(it)))
    };
    assert_eq!(list_flags().await, [false, false]);
    open_table(store.clone(), "loaded", 0).await.activate(true).await.unwrap();
    assert_eq!(list_flags().await, [true, true]);
}

/// Such a chunk is compared with the entries that added its batches, if the store returns them.
#[tokio::test(start_paused = true)]
async fn table_with_an_old_tombstone_chunk_opens_if_entries_before_its_checkpoint_are_unreadable() {
    for is_stalled in [false, true] {
        let store = copy_store(FORMAT_2).await;
        let head = read_head(&store, "loaded").await;
        let checkpoint_id = head.find_staging_snapshot(&head.list_object_paths()[0]).unwrap();
        let node_store = Arc::new(InstrumentedStore::new(store, Environment::for_test(0)));
        let failure_count = Arc::new(AtomicUsize::new(0));
        let counter = failure_count.clone();
        node_store.set_fault_hook(move |request| {
            let id = request.path.strip_prefix("loaded/log/0/000/")?.parse::<u64>().ok()?;
            (request.kind == RequestKind::Get && (2..checkpoint_id).contains(&id)).then(|| {
                counter.fetch_add(1, Ordering::Relaxed);
                if is_stalled { Fault::Hold(pending().boxed()) } else { Fault::Fail }
            })
        });
        let opened = open_table(node_store, "loaded", 0).await.get_fresh_head().await.unwrap();
        assert!(opened.iterate_tombstone_ids().eq(head.iterate_tombstone_ids()));
        assert!(failure_count.load(Ordering::Relaxed) > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn table_with_an_old_tombstone_chunk_opens_if_the_side_object_of_a_batch_is_unreadable() {
    for is_stalled in [false, true] {
        let store = copy_store(FORMAT_2).await;
        let head = read_head(&store, "loaded").await;
        // The chunk has one batch. It gets a retired one of entry 35, whose change is a side object.
        let path = list_paths(&store, "loaded", &[".tombstones"]).await.remove(0);
        let content = store.get(&path).await.unwrap();
        let (payload, trailer) = content.split_at(content.len() - TRAILER_SIZE_BYTES);
        let format = Format { name: "", magic: *trailer.first_chunk().unwrap(), version: 2 };
        // In postcard: the snapshot, `file_id_end`, no invisible files, and the one id -1.
        let batch = [35, 30, 0, 1, 0, 1];
        store.put(&path, format.seal([&[2], &batch[..], &payload[1..]].concat())).await.unwrap();

        let node_store = Arc::new(InstrumentedStore::new(store, Environment::for_test(0)));
        let failure_count = Arc::new(AtomicUsize::new(0));
        let counter = failure_count.clone();
        node_store.set_fault_hook(move |request| {
            (request.path.contains("/34-") && request.path.ends_with(".change")).then(|| {
                counter.fetch_add(1, Ordering::Relaxed);
                if is_stalled { Fault::Hold(pending().boxed()) } else { Fault::Fail }
            })
        });
        let opened = open_table(node_store, "loaded", 0).await.get_fresh_head().await.unwrap();
        assert!(opened.iterate_tombstone_ids().eq(head.iterate_tombstone_ids()));
        assert!(failure_count.load(Ordering::Relaxed) > 0);
    }
}
