//! What is particular to a store on a directory.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tempfile::TempDir;
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{CloudOptions, LimitedStore, Part, Store, Upload, add_sources, open_store};

fn open_directory(directory: &TempDir) -> Arc<dyn Store> {
    open_store(directory.path().to_str().unwrap(), &CloudOptions::default()).unwrap()
}

#[tokio::test]
async fn staging_file_of_a_crashed_writer_is_removed_and_a_live_one_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_directory(&directory);
    let mut live_upload = Upload::new(&Environment::for_test(0), store.clone(), "live", 0);
    live_upload.write("content".into()).await.unwrap();
    let [crashed_path, foreign_path] = [".tmp0123456789abcDEF", "export.parquet"].map(|name| {
        let path = directory.path().join("_staging").join(name);
        let file = File::create(&path).unwrap();
        let created_at = file.metadata().unwrap().modified().unwrap();
        file.set_modified(created_at - Duration::from_secs(3700)).unwrap();
        path
    });
    assert_eq!(store.list_all("").await.unwrap(), []);

    open_directory(&directory).put("other", Bytes::new()).await.unwrap();
    assert!(!crashed_path.exists());
    fs::remove_file(foreign_path).expect("a file that the store did not create is kept");
    live_upload.finish().await.unwrap();
    assert_eq!(store.get("live").await.unwrap(), "content");
    assert_eq!(fs::read_dir(directory.path().join("_staging")).unwrap().count(), 0);
}

#[tokio::test]
async fn removal_of_abandoned_uploads_takes_only_the_staging_files_of_crashed_writers() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_directory(&directory);
    let live_upload = store.start_multipart("live").await.unwrap();
    let part = Part { index: 0, offset: 0, content: "content".into() };
    live_upload.put_part(part).await.unwrap();
    // The writer of the empty file may not have locked it yet.
    let files = [(".tmp0123456789abcDEF", "row"), (".tmp0123456789abcXYZ", ""), ("a.csv", "row")];
    let paths = files.map(|(name, content)| {
        let path = directory.path().join("_staging").join(name);
        fs::write(&path, content).unwrap();
        path
    });
    open_directory(&directory).remove_abandoned_uploads().await.unwrap();
    assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    live_upload.complete().await.unwrap();
    assert_eq!(store.get("live").await.unwrap(), "content");
}

#[tokio::test]
async fn puts_succeed_while_deletes_remove_their_empty_directories() {
    let directory = tempfile::tempdir().unwrap();
    join_all((0..4).map(async |writer| {
        let (store, path) = (open_directory(&directory), format!("a/b/c/{writer}"));
        for _ in 0..50 {
            store.put(&path, "content".into()).await.unwrap();
            assert_eq!(store.get(&path).await.unwrap(), "content");
            store.delete(&path).await.unwrap();
        }
    }))
    .await;
    assert!(!directory.path().join("a").exists());
}

#[tokio::test]
async fn nothing_is_absent_or_stored_once_the_root_is_gone() {
    let remove: fn(&Path) = |root| fs::remove_dir_all(root).unwrap();
    // The mount point that an unmount leaves.
    let empty: fn(&Path) = |root| {
        fs::rename(root, root.with_extension("unmounted")).unwrap();
        fs::create_dir(root).unwrap();
    };
    let replace: fn(&Path) = |root| {
        fs::remove_dir_all(root).unwrap();
        open_store(root.to_str().unwrap(), &CloudOptions::default()).unwrap();
    };
    for change_root in [remove, empty, replace] {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().join("store");
        let store = open_store(root.to_str().unwrap(), &CloudOptions::default()).unwrap();
        store.put("log/1", Bytes::new()).await.unwrap();
        change_root(&root);
        // The second round finds the names in the kernel's cache.
        for _ in 0..2 {
            let errors = [
                store.get_if_present("log/2").await.err(),
                store.get_range("log/1", 0..0).await.err(),
                store.head("log/2").await.err(),
                store.sync("log/1").await.err(),
                store.list_all("log").await.err(),
                store.list_directories("").await.err(),
                store.put_if_absent("log/2", Bytes::new()).await.err(),
                store.delete("log/1").await.err(),
            ];
            let kinds = errors.map(|error| error.map(|error| error.kind()));
            assert_eq!(kinds, [Some(ErrorKind::Unavailable); 8]);
        }
        assert!(!root.join("log").exists());
    }
}

#[tokio::test]
async fn listing_follows_links_except_to_an_ancestor() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_directory(&directory);
    store.put("a/file", Bytes::new()).await.unwrap();
    for (target, link) in [("a", "b"), ("..", "a/parent"), ("absent", "broken")] {
        std::os::unix::fs::symlink(target, directory.path().join(link)).unwrap();
    }
    let objects = store.list_all("").await.unwrap();
    assert_eq!(Vec::from_iter(objects.iter().map(|object| &object.path)), ["a/file", "b/file"]);
}

#[test]
fn unusable_location_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for location in ["", "gs://bucket", "s3:/bucket", "S3:bucket", file.path().to_str().unwrap()] {
        let error = open_store(location, &CloudOptions::default()).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains(&format!("{location:?}")), "{error}");
    }
}

#[tokio::test]
async fn file_in_a_source_directory_is_synced() {
    let ([directory, source], options) =
        ([(); 2].map(|()| TempDir::new().unwrap()), CloudOptions::default());
    let (location, source) = (directory.path().to_str().unwrap(), source.path().to_str().unwrap());
    let store = open_store(location, &options).unwrap();
    let store = add_sources(store, location, &[source.to_owned()], &options).unwrap();
    let path = format!("{source}/rows.parquet");
    // Only a call that reaches the file system can tell.
    assert_eq!(store.sync(&path).await.unwrap_err().kind(), ErrorKind::ObjectNotFound);
    fs::write(&path, "rows").unwrap();
    store.sync(&path).await.unwrap();
}

#[tokio::test]
async fn fence_discards_the_open_uploads_and_later_writes_of_its_paths_only() {
    let (directory, environment) = (tempfile::tempdir().unwrap(), Environment::for_test(0));
    let store = Arc::new(LimitedStore::new(open_directory(&directory), environment.clone()));
    let mut uploads = Vec::new();
    for path in ["table/old-upload", "table/new-upload"] {
        let mut upload = Upload::new(&environment, store.clone(), path, 0);
        upload.write("row".into()).await.unwrap();
        uploads.push(upload);
    }
    store.fence_writes("table", Arc::new(|path| path.contains("/old-"))).await;
    assert_eq!(fs::read_dir(directory.path().join("_staging")).unwrap().count(), 1);

    uploads.push(Upload::new(&environment, store.clone(), "table/old-later-upload", 0));
    for mut upload in uploads {
        upload.write("row".into()).await.unwrap();
        upload.finish().await.unwrap();
    }
    for path in ["table/old-put", "other/old-put"] {
        store.put(path, "row".into()).await.unwrap();
    }
    store.restore("table/old-restored", "row".into()).await.unwrap();
    let paths = Vec::from_iter(store.list_all("").await.unwrap().into_iter().map(|it| it.path));
    assert_eq!(paths, ["other/old-put", "table/new-upload", "table/old-restored"]);
}

#[tokio::test]
async fn cancelled_put_has_ended_after_the_wait_for_cancelled_writes() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_directory(&directory);
    store.put("object", vec![1; 16 << 20].into()).now_or_never();
    store.wait_for_cancelled_writes().await;
    assert!(directory.path().join("object").exists());
}
