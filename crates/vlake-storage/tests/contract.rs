//! The [`Store`] contract, checked on every backend.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{
    CloudOptions, InstrumentedStore, LimitedStore, MemoryStore, ObjectMetadata, Part, PutOutcome,
    Store, StoreClass, Upload, check_put_if_absent, open_store,
};
use vlake_test_store::{DelayedKeys, start_local_store};

#[tokio::test]
async fn memory_store_keeps_the_contract() {
    check_contract(Arc::new(MemoryStore::new())).await;
}

#[tokio::test]
async fn instrumented_store_keeps_the_contract() {
    let store = InstrumentedStore::new(Arc::new(MemoryStore::new()), Environment::for_test(0));
    check_contract(Arc::new(store)).await;
}

#[tokio::test]
async fn limited_store_keeps_the_contract() {
    check_contract(limit_store(Arc::new(MemoryStore::new()))).await;
}

#[tokio::test]
async fn directory_store_keeps_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().join("new/store");
    check_contract(open_store(location.to_str().unwrap(), &CloudOptions::default()).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn test_server_keeps_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let options = start_local_store(directory.path(), None, DelayedKeys::None).await.unwrap();
    let store = limit_store(open_store("s3://lake/contract", &options).unwrap());
    check_contract(store.clone()).await;
    assert!(!store.has_blocking_reads(), "the server must take the code path of Amazon S3");
}

#[tokio::test]
#[ignore = "needs Ceph; run it through .ci/with-ceph"]
async fn ceph_keeps_the_contract() {
    let [store] = open_s3_clients("VLAKE_TEST_CEPH_ENDPOINT");
    let store = limit_store(store);
    check_contract(store.clone()).await;
    assert!(!store.has_blocking_reads(), "Ceph must take the code path of Amazon S3");
}

fn open_azurite_store(container: &str) -> Arc<dyn Store> {
    let endpoint = std::env::var("VLAKE_TEST_AZURE_ENDPOINT").expect("VLAKE_TEST_AZURE_ENDPOINT");
    let options = CloudOptions::for_azure_endpoint(&endpoint, "testaccount", "dGVzdHNlY3JldA==");
    let location = format!("az://{container}/{:x}", Environment::for_system(1).generate_id());
    limit_store(open_store(&location, &options).unwrap())
}

#[tokio::test]
#[ignore = "needs Azurite; run it through .ci/with-azurite"]
async fn azurite_keeps_the_contract() {
    let store = open_azurite_store("lake");
    check_contract(store.clone()).await;
    store.put("empty", Bytes::new()).await.unwrap();
    assert_eq!(store.get_range("empty", 0..1).await.unwrap_err().kind(), ErrorKind::Corrupt);
    for path in list_paths(&*store, "odd").await {
        store.delete(&path).await.unwrap();
    }
    assert_eq!(list_paths(&*store, "odd").await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs Azurite; run it through .ci/with-azurite"]
async fn azurite_without_the_container_has_no_absent_objects() {
    let store = open_azurite_store("absent");
    let errors = [
        store.get_if_present("a").await.err(),
        store.get_range("a", 0..1).await.err(),
        store.head("a").await.err(),
        store.delete("a").await.err(),
        store.put_if_absent("a", Bytes::new()).await.err(),
        store.list_all("").await.err(),
    ];
    assert_eq!(errors.map(|it| it.map(|error| error.kind())), [Some(ErrorKind::Unavailable); 6]);
}

#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_keeps_the_contract() {
    let store = limit_store(open_minio_store());
    check_contract(store.clone()).await;
    wait_until_checks_are_deleted(&*store).await;
}

#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_keeps_no_trial_object_of_a_cancelled_put() {
    let store = open_minio_store();
    let observer = limit_store(store.clone());
    tokio::select! {
        _ = store.put_if_absent("entry", Bytes::new()) => {}
        () = async { while list_temporary_checks(&*observer).await.is_empty() {} } => {}
    }
    wait_until_checks_are_deleted(&*observer).await;
}

#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_completes_no_upload_of_a_key_after_their_abort() {
    // The other client has no limiter, whose hedge of a part can make MinIO lose it.
    let [store, other] = open_minio_clients();
    let store = limit_store(store);
    let mut uploads = Vec::new();
    for path in ["log/2", "log/2", "log/20"] {
        let upload = other.start_multipart(path).await.unwrap();
        upload.put_part(Part { index: 0, offset: 0, content: "late".into() }).await.unwrap();
        uploads.push(upload);
    }
    let outcome = store.put_if_absent("log/2", "acknowledged".into()).await.unwrap();
    store.sync_immutable("log/2", vlake_storage::SyncCaller::Reader).await.unwrap();
    for (upload, is_kept) in uploads.iter().zip([false, false, true]) {
        assert_eq!(upload.complete().await.is_ok(), is_kept);
    }
    assert_eq!(store.get("log/2").await.unwrap(), "acknowledged", "{outcome:?}");
}

fn open_minio_store() -> Arc<dyn Store> {
    let [store] = open_minio_clients();
    store
}

fn open_minio_clients<const COUNT: usize>() -> [Arc<dyn Store>; COUNT] {
    open_s3_clients("VLAKE_TEST_S3_ENDPOINT")
}

fn open_s3_clients<const COUNT: usize>(endpoint_variable: &str) -> [Arc<dyn Store>; COUNT] {
    let endpoint = std::env::var(endpoint_variable).expect(endpoint_variable);
    let location = format!("s3://lake/contract/{:x}/", Environment::for_system(1).generate_id());
    let options = CloudOptions::for_s3_endpoint(&endpoint, "testkey", "testsecret");
    std::array::from_fn(|_| open_store(&location, &options).unwrap())
}

async fn list_temporary_checks(store: &dyn Store) -> Vec<ObjectMetadata> {
    let mut objects = store.list_all("_checks").await.unwrap();
    objects.retain(|object| object.path != "_checks/empty");
    objects
}

async fn wait_until_checks_are_deleted(store: &dyn Store) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while let [object, ..] = &list_temporary_checks(store).await[..] {
        assert!(Instant::now() < deadline, "a check has left {object:?}");
        sleep(Duration::from_millis(50)).await;
    }
}

fn limit_store(store: Arc<dyn Store>) -> Arc<dyn Store> {
    Arc::new(LimitedStore::new(store, Environment::for_test(0))).with_class(StoreClass::Write)
}

async fn check_contract(shared_store: Arc<dyn Store>) {
    let store = &*shared_store;
    check_put_if_absent(store, &Environment::for_test(1)).await.unwrap();
    assert_eq!(list_paths(store, "").await, [""; 0]);
    check_listings(store).await;
    check_reads_and_deletes(store).await;
    check_ranges(store).await;
    check_racing_puts(store).await;
    check_uploads(&shared_store).await;
    check_paths(store).await;
}

async fn list_paths(store: &dyn Store, prefix: &str) -> Vec<String> {
    let objects = store.list_all(prefix).await.unwrap();
    // On MinIO, a periodic trial of the pools may be running. The test checks this directory at its end.
    let is_trial = |path: &str| store.has_blocking_reads() && path.starts_with("_checks/");
    objects.into_iter().map(|object| object.path).filter(|path| !is_trial(path)).collect()
}

async fn check_listings(store: &dyn Store) {
    for path in ["a/b/c", "a/d", "ab/e", "f"] {
        store.put(path, Bytes::new()).await.unwrap();
    }
    assert_eq!(list_paths(store, "").await, ["a/b/c", "a/d", "ab/e", "f"]);
    assert_eq!(list_paths(store, "a").await, ["a/b/c", "a/d"]);
    assert_eq!(list_paths(store, "f").await, [""; 0]);
    assert_eq!(list_paths(store, "absent").await, [""; 0]);
    for (prefix, expected) in [("", &["a", "ab"][..]), ("a", &["b"]), ("f", &[]), ("absent", &[])] {
        let mut names = store.list_directories(prefix).await.unwrap();
        names.retain(|name| !(store.has_blocking_reads() && name == "_checks"));
        names.sort();
        assert_eq!(names, expected, "prefix {prefix:?}");
    }

    let more_than_a_page: Vec<String> = (0..1001).map(|index| format!("many/{index:04}")).collect();
    let puts = stream::iter(&more_than_a_page);
    puts.for_each_concurrent(64, async |path| store.put(path, Bytes::new()).await.unwrap()).await;
    assert_eq!(list_paths(store, "many").await, more_than_a_page);

    // `-` sorts before `/`, and `0` after it.
    let sorted_paths = ["order/a-b", "order/a/b/c", "order/a/d ", "order/a0", "order/b"];
    for path in sorted_paths {
        store.put(path, Bytes::new()).await.unwrap();
    }
    for after in sorted_paths.into_iter().chain(["", "a", "order", "order/a", "order/a/c", "z"]) {
        let paths = store.list_after("order", Some(after)).map_ok(|object| object.path);
        let expected: Vec<&str> = sorted_paths.into_iter().filter(|path| *path > after).collect();
        assert_eq!(paths.try_collect::<Vec<_>>().await.unwrap(), expected, "after {after:?}");
    }
}

async fn check_reads_and_deletes(store: &dyn Store) {
    let path = "reads/nested/object";
    for _ in 0..2 {
        // The second miss is answered from the kernel's name cache, on a directory.
        for _ in 0..2 {
            assert_eq!(store.get_if_present(path).await.unwrap(), None);
            assert_eq!(store.head(path).await.unwrap(), None);
        }
        assert_eq!(store.get(path).await.unwrap_err().kind(), ErrorKind::ObjectNotFound);
        store.delete(path).await.unwrap();

        store.put(path, "first".into()).await.unwrap();
        let first = store.head(path).await.unwrap().unwrap();
        store.put(path, "replaced".into()).await.unwrap();
        store.sync(path).await.unwrap();
        assert_eq!(store.get(path).await.unwrap(), "replaced");
        let replaced = store.head(path).await.unwrap().unwrap();
        assert_eq!((replaced.path.as_str(), replaced.size_bytes), (path, 8));
        assert!(first.modified_at > Duration::from_secs(1_600_000_000));
        assert!(replaced.modified_at >= first.modified_at);
        assert_ne!(replaced.version_tag, first.version_tag);
        assert_eq!(store.list_all("reads").await.unwrap(), [replaced]);

        for absent_path in ["reads/nested", "reads/nested/object/below"] {
            assert_eq!(store.get_if_present(absent_path).await.unwrap(), None);
            assert_eq!(store.head(absent_path).await.unwrap(), None);
        }
        store.delete(path).await.unwrap();
    }
}

async fn check_ranges(store: &dyn Store) {
    store.put("ranges", "0123456789".into()).await.unwrap();
    for (range, expected) in [(0..10, "0123456789"), (3..5, "34"), (4..4, ""), (10..10, "")] {
        assert_eq!(store.get_range("ranges", range).await.unwrap(), expected);
    }
    for (start, end) in [(5, 11), (10, 11), (11, 11), (5, 4), (0, 1 << 60)] {
        let error = store.get_range("ranges", start..end).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Corrupt, "{error}");
    }
    for range in [0..0, 0..1] {
        assert_eq!(
            store.get_range("absent", range).await.unwrap_err().kind(),
            ErrorKind::ObjectNotFound
        );
    }
}

async fn check_racing_puts(store: &dyn Store) {
    for round in 0..20 {
        let path = format!("races/{round}/entry");
        let puts = (0..16u8).map(|writer| store.put_if_absent(&path, vec![writer; 4096].into()));
        let outcomes: Vec<PutOutcome> =
            join_all(puts).await.into_iter().map(Result::unwrap).collect();
        let winners: Vec<u8> =
            (0..16).filter(|&writer| outcomes[writer as usize] == PutOutcome::Created).collect();
        assert_eq!(winners.len(), 1);
        assert_eq!(store.get(&path).await.unwrap(), vec![winners[0]; 4096]);
    }
}

async fn check_uploads(store: &Arc<dyn Store>) {
    let create_upload =
        |path: &str| Upload::new(&Environment::for_test(0), store.clone(), path, 24 << 20);
    for size_bytes in [0, 5, 8 << 20, (17 << 20) + 1] {
        let content: Bytes = (0..size_bytes).map(|index: u32| (index % 251) as u8).collect();
        let path = format!("uploads/{size_bytes}");
        let mut upload = create_upload(&path);
        for piece in content.chunks(3_000_001) {
            upload.write(content.slice_ref(piece)).await.unwrap();
        }
        assert_eq!(store.head(&path).await.unwrap(), None);
        upload.finish().await.unwrap();
        assert!(store.get(&path).await.unwrap() == content);
        store.put(&path, content.clone()).await.unwrap();
        assert!(store.get(&path).await.unwrap() == content);
        store.delete(&path).await.unwrap();
    }
    // Parts may arrive in any order, and every request may be repeated.
    let multipart = store.start_multipart("repeated").await.unwrap();
    let content = Bytes::from_iter((0..(8 << 20) + 1).map(|index: u32| (index % 251) as u8));
    let parts = [(1, 8 << 20..content.len()), (0, 0..8 << 20)].map(|(index, range)| Part {
        index,
        offset: range.start as u64,
        content: content.slice(range),
    });
    for part in parts.iter().chain(&parts) {
        multipart.put_part(part.clone()).await.unwrap();
    }
    multipart.complete().await.unwrap();
    multipart.complete().await.unwrap();
    assert!(store.get("repeated").await.unwrap() == content);

    let mut abandoned = create_upload("uploads/abandoned");
    abandoned.write(vec![0; 9 << 20].into()).await.unwrap();
    drop(abandoned);
    assert_eq!(list_paths(&**store, "uploads").await, [""; 0]);
}

async fn check_paths(store: &dyn Store) {
    let mut unusual_paths = ["odd/a b+c&d=e?f", "odd/100%25#1", "odd/[::1]:7700", "odd/naïve 表"];
    unusual_paths.sort();
    for path in unusual_paths {
        store.put(path, path.into()).await.unwrap();
        assert_eq!(store.get(path).await.unwrap(), path);
    }
    assert_eq!(list_paths(store, "odd").await, unusual_paths);

    for path in ["/a", "a/", "a//b", "../a", "a/../f", "./f", "a\nb", &"a/".repeat(513)] {
        let errors = [
            store.get(path).await.err(),
            store.get_range(path, 0..1).await.err(),
            store.head(path).await.err(),
            store.put(path, Bytes::new()).await.err(),
            store.put_if_absent(path, Bytes::new()).await.err(),
            store.start_multipart(path).await.err(),
            store.sync(path).await.err(),
            store.delete(path).await.err(),
            store.list_all(path).await.err(),
            store.list_directories(path).await.err(),
        ];
        assert_eq!(
            errors.map(|error| error.map(|error| error.kind())),
            [Some(ErrorKind::InvalidArgument); 10]
        );
    }
}
