//! A store on a POSIX directory that several processes share.

mod root;

use std::fs;
use std::io::{self, ErrorKind as IoErrorKind, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tempfile::NamedTempFile;
use tokio::sync::Mutex;
use vlake_core::{Error, Result};
use walkdir::WalkDir;

use self::root::{Root, describe_object, ignore_absence, open_file, read_range};
use crate::store::{create_not_found_error, create_range_error, validate_prefix};
use crate::{ObjectMetadata, PutOutcome, Store, Upload, run_blocking, validate_path};

const LIST_BATCH_SIZE: usize = 1000;

#[derive(Clone)]
pub struct DirectoryStore {
    root: Arc<Root>,
    /// Concurrent deletions of large files delay the `fsync` of a commit, and the searches that wait
    /// for it, by hundreds of milliseconds. See journal/stalls.md.
    deletion_lock: Arc<Mutex<()>>,
}

impl DirectoryStore {
    pub fn open(path: &Path) -> Result<Self> {
        let root = Root::open(path).map_err(|error| {
            Error::invalid_argument(format!("cannot use {path:?} as a store")).with_source(error)
        })?;
        Ok(Self { root: Arc::new(root), deletion_lock: Arc::default() })
    }

    /// Runs `job` with the file system path of the object at `path`.
    async fn run<T: Send + 'static>(
        &self,
        path: &str,
        job: impl FnOnce(&Root, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        validate_path(path)?;
        let (root, file_path) = (self.root.clone(), self.root.path.join(path));
        run_blocking(move || job(&root, &file_path))
            .await
            .map_err(|error| convert_error(path, error))
    }

    async fn write(&self, path: &str, content: Bytes, may_replace: bool) -> Result<PutOutcome> {
        self.run(path, move |root, file_path| {
            let mut file = root.create_staging_file()?;
            file.write_all(&content)?;
            root.publish(file, file_path, may_replace)
        })
        .await
    }
}

#[async_trait]
impl Store for DirectoryStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        validate_path(path)?;
        if self.root.is_cached_as_absent(path) {
            return Ok(None);
        }
        self.run(path, |_, path| {
            open_file(path)?.map(|(file, size_bytes)| read_range(&file, 0..size_bytes)).transpose()
        })
        .await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let (object_path, Range { start, end }) = (path.to_owned(), range);
        self.run(path, move |_, path| match open_file(path)? {
            None => Ok(Err(create_not_found_error(&object_path))),
            Some((_, size_bytes)) if start > end || end > size_bytes => {
                Ok(Err(create_range_error(&object_path, &(start..end))))
            }
            Some((file, _)) => read_range(&file, start..end).map(Ok),
        })
        .await?
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        validate_path(path)?;
        if self.root.is_cached_as_absent(path) {
            return Ok(None);
        }
        let metadata = self.run(path, |_, path| ignore_absence(fs::metadata(path))).await?;
        Ok(metadata.filter(fs::Metadata::is_file).map(|metadata| describe_object(path, &metadata)))
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        self.write(path, content, true).await.map(drop)
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.write(path, content, false).await
    }

    async fn start_upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        let file = self.run(path, |root, _| root.create_staging_file()).await?;
        let store = self.clone();
        Ok(Box::new(DirectoryUpload { store, path: path.to_owned(), file: Some(file) }))
    }

    async fn sync(&self, path: &str) -> Result<()> {
        let is_present = self.run(path, Root::sync).await?;
        if is_present { Ok(()) } else { Err(create_not_found_error(path)) }
    }

    async fn delete(&self, path: &str) -> Result<()> {
        let _guard = self.deletion_lock.lock().await;
        self.run(path, Root::remove).await
    }

    fn list<'a>(&'a self, prefix: &'a str) -> BoxStream<'a, Result<ObjectMetadata>> {
        let walker = WalkDir::new(self.root.path.join(prefix)).min_depth(1).follow_links(true);
        let batches = stream::try_unfold(walker.into_iter(), move |mut walker| async move {
            validate_prefix(prefix)?;
            let root = self.root.clone();
            let batch = run_blocking(move || {
                let entries =
                    walker.by_ref().filter_map(|entry| root.describe_entry(entry).transpose());
                let batch: Vec<_> = entries.take(LIST_BATCH_SIZE).collect::<io::Result<_>>()?;
                Ok((!batch.is_empty()).then(|| (stream::iter(batch).map(Ok), walker)))
            });
            batch.await.map_err(|error| convert_error(prefix, error))
        });
        batches.try_flatten().boxed()
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        validate_prefix(prefix)?;
        let (root, directory) = (self.root.clone(), self.root.path.join(prefix));
        let names = run_blocking(move || root.list_directories(&directory));
        names.await.map_err(|error| convert_error(prefix, error))
    }
}

struct DirectoryUpload {
    store: DirectoryStore,
    path: String,
    /// `None` after a write that failed or was cancelled.
    file: Option<NamedTempFile>,
}

impl DirectoryUpload {
    fn take_file(&mut self) -> Result<NamedTempFile> {
        let create_error = || Error::unavailable(format!("upload of {:?} has failed", self.path));
        self.file.take().ok_or_else(create_error)
    }
}

#[async_trait]
impl Upload for DirectoryUpload {
    async fn write(&mut self, content: Bytes) -> Result<()> {
        let mut file = self.take_file()?;
        let write = self.store.run(&self.path, move |_, _| file.write_all(&content).map(|()| file));
        self.file = Some(write.await?);
        Ok(())
    }

    async fn finish(mut self: Box<Self>) -> Result<()> {
        let file = self.take_file()?;
        self.store.run(&self.path, |root, path| root.publish(file, path, true)).await.map(drop)
    }
}

fn convert_error(path: &str, error: io::Error) -> Error {
    let message = format!("cannot access {path:?} in the store");
    match error.kind() {
        IoErrorKind::InvalidFilename => Error::invalid_argument(message).with_source(error),
        _ => Error::unavailable(message).with_source(error),
    }
}
