//! What is particular to a store on a directory.

use std::fs::{self, File};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tempfile::TempDir;
use vlake_core::ErrorKind;
use vlake_storage::{S3Options, Store, open_store};

fn open_directory(directory: &TempDir) -> Arc<dyn Store> {
    open_store(directory.path().to_str().unwrap(), &S3Options::default()).unwrap()
}

#[tokio::test]
async fn staging_file_of_a_crashed_writer_is_removed_and_a_live_one_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_directory(&directory);
    let mut live_upload = store.start_upload("live").await.unwrap();
    live_upload.write("content".into()).await.unwrap();
    let crashed_path = directory.path().join("_staging/crashed");
    let crashed_file = File::create(&crashed_path).unwrap();
    let created_at = crashed_file.metadata().unwrap().modified().unwrap();
    crashed_file.set_modified(created_at - Duration::from_secs(3700)).unwrap();
    assert_eq!(store.list_all("").await.unwrap(), []);

    open_directory(&directory).put("other", Bytes::new()).await.unwrap();
    assert!(!crashed_path.exists());
    live_upload.finish().await.unwrap();
    assert_eq!(store.get("live").await.unwrap(), "content");
    assert_eq!(fs::read_dir(directory.path().join("_staging")).unwrap().count(), 0);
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
async fn put_fails_when_the_root_is_gone() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_directory(&directory);
    directory.close().unwrap();
    assert_eq!(store.put("a/b", Bytes::new()).await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[test]
fn unusable_location_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for location in ["", "gs://bucket", "s3:/bucket", "S3:bucket", file.path().to_str().unwrap()] {
        let error = open_store(location, &S3Options::default()).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains(&format!("{location:?}")), "{error}");
    }
}
