//! A store on a POSIX directory that several processes share.

mod listing;
mod root;

use std::fs;
use std::io::{self, ErrorKind as IoErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tempfile::NamedTempFile;
use tokio::sync::Mutex;
use vlake_core::{Error, Result};

use self::root::{Root, STAGING_DIRECTORY};
pub(crate) use self::root::{describe_object, ignore_absence, open_file_with_flags, read_range};
use crate::active_writes::ActiveWrites;
use crate::progress::Progress;
use crate::store::{
    FailedWriteback, LIST_PAGE_SIZE, UnreadableObject, create_not_found_error, create_range_error,
    create_unreadable_error, validate_prefix,
};
use crate::{
    Listing, Multipart, ObjectMetadata, Part, PathScope, PutOutcome, Store, StoreClass,
    run_blocking, validate_path,
};

#[derive(Clone)]
pub struct DirectoryStore {
    root: Arc<Root>,
    /// Concurrent deletions of large files delay the `fsync` of a commit, and the searches that wait
    /// for it, by hundreds of milliseconds. See journal/stalls.md.
    deletion_lock: Arc<Mutex<()>>,
    /// A blocking job outlasts its future.
    write_jobs: Arc<ActiveWrites>,
}

impl DirectoryStore {
    pub fn open(path: &Path, scope: Option<&PathScope>) -> Result<Self> {
        let root = scope.map_or_else(|| Root::open(path), |it| Root::open_in_scope(path, it));
        let root = root.map_err(|error| {
            error.downcast().unwrap_or_else(|error| {
                Error::invalid_argument(format!("cannot use {path:?} as a store"))
                    .with_source(error)
            })
        })?;
        Ok(Self { root: Arc::new(root), deletion_lock: Arc::default(), write_jobs: Arc::default() })
    }

    /// For a directory that belongs to others. The caller only reads.
    pub fn open_read_only(path: &Path) -> Result<Self> {
        let root = Root::open_read_only(path).map_err(|error| {
            Error::invalid_argument(format!("cannot read {path:?}")).with_source(error)
        })?;
        Ok(Self { root: Arc::new(root), deletion_lock: Arc::default(), write_jobs: Arc::default() })
    }

    /// Runs `job` with the file system path of the object at `path`.
    async fn run<T: Send + 'static>(
        &self,
        path: &str,
        job: impl FnOnce(&Root, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        validate_path(path)?;
        self.run_below(path, job).await
    }

    /// The result of `job` counts only if the root is still in place afterwards.
    async fn run_below<T: Send + 'static>(
        &self,
        prefix: &str,
        job: impl FnOnce(&Root, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        validate_prefix(prefix)?;
        let (root, file_path) = (self.root.clone(), self.root.path.join(prefix));
        let result = run_blocking(move || {
            root.check_scope(&file_path)?;
            let result = job(&root, &file_path);
            root.check_identity().and(result)
        });
        Progress::get_current()
            .run_reliable_step(result)
            .await
            .map_err(|error| convert_error(prefix, error))
    }

    /// As [`Self::run`], for a `job` that stores content.
    async fn run_write<T: Send + 'static>(
        &self,
        path: &str,
        job: impl FnOnce(&Root, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let guard = self.write_jobs.register_write(path);
        self.run(path, move |root, file_path| {
            let _guard = guard;
            job(root, file_path)
        })
        .await
    }

    async fn write(&self, path: &str, content: Bytes, may_replace: bool) -> Result<PutOutcome> {
        self.run_write(path, move |root, file_path| {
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
        self.run(path, |root, path| {
            root.open_file(path)?
                .map(|(file, size_bytes)| read_range(&file, 0..size_bytes))
                .transpose()
        })
        .await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let (object_path, Range { start, end }) = (path.to_owned(), range);
        self.run(path, move |root, path| match root.open_file(path)? {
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
        let metadata = self.run(path, Root::read_metadata).await?;
        Ok(metadata.filter(fs::Metadata::is_file).map(|metadata| describe_object(path, &metadata)))
    }

    /// Other systems than Linux let a program set the time of a file's creation.
    #[cfg(target_os = "linux")]
    async fn read_creation_time(&self, path: &str) -> Result<Option<std::time::Duration>> {
        self.run(path, |root, path| {
            let read_time = |path| {
                io::Result::Ok(
                    root.read_metadata(path)?.ok_or(IoErrorKind::NotFound)?.created().ok(),
                )
            };
            let times = read_time(path)?.zip(read_time(path.parent().unwrap_or(path))?);
            Ok(times.and_then(|it| it.0.max(it.1).duration_since(std::time::UNIX_EPOCH).ok()))
        })
        .await
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        self.write(path, content, true).await.map(drop)
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.write(path, content, false).await
    }

    async fn wait_for_cancelled_writes(&self) {
        self.write_jobs.wait_for_writes(|_| true).await;
    }

    async fn remove_abandoned_uploads(&self) -> Result<()> {
        self.run_below(STAGING_DIRECTORY, |root, _| root.remove_unlocked_files()).await
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        let file = self.run(path, |root, _| root.create_staging_file()).await?;
        let state = Arc::new(RwLock::new(MultipartState::Staging(file)));
        Ok(Arc::new(DirectoryMultipart { store: self.clone(), path: path.to_owned(), state }))
    }

    async fn sync(&self, path: &str) -> Result<()> {
        let is_present = self.run(path, Root::sync).await?;
        if is_present { Ok(()) } else { Err(create_not_found_error(path)) }
    }

    async fn sync_all(&self) -> Result<()> {
        self.run_below("", |root, _| root.sync_all()).await
    }

    async fn delete(&self, path: &str) -> Result<()> {
        let _guard = Progress::get_current().run_reliable_step(self.deletion_lock.lock()).await;
        self.run(path, Root::remove).await
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let (store, prefix) = (self.clone(), Arc::<str>::from(prefix));
        let objects = listing::walk_objects(&self.root.path, &prefix, after);
        let pages = stream::try_unfold(Some(objects), move |objects| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let Some(mut objects) = objects else { return Ok(None) };
                let read_page = store.run_below(&prefix, move |root, _| {
                    let page: Vec<_> =
                        objects.by_ref().take(LIST_PAGE_SIZE).collect::<io::Result<_>>()?;
                    let remainder = (page.len() == LIST_PAGE_SIZE).then_some(objects);
                    Ok(Some((stream::iter(root.confine_listing(page)?).map(Ok), remainder)))
                });
                read_page.await
            }
        });
        pages.try_flatten().boxed()
    }

    fn with_class(self: Arc<Self>, _class: StoreClass) -> Arc<dyn Store> {
        self
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        self.run_below(prefix, |root, directory| listing::list_directories(&root.path, directory))
            .await
    }
}

struct DirectoryMultipart {
    /// Dropped first, because its file's path can go through a descriptor of `store`.
    state: Arc<RwLock<MultipartState>>,
    store: DirectoryStore,
    path: String,
}

enum MultipartState {
    Staging(NamedTempFile),
    Published,
    Failed,
}

#[async_trait]
impl Multipart for DirectoryMultipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        let state = self.state.clone();
        let write = self.store.run_write(&self.path, move |_, _| match &*state.read() {
            MultipartState::Staging(file) => {
                file.as_file().write_all_at(&part.content, part.offset)
            }
            _ => Err(io::Error::other("the upload has ended")),
        });
        write.await
    }

    async fn complete(&self) -> Result<()> {
        let state = self.state.clone();
        let publish = self.store.run_write(&self.path, move |root, path| {
            let mut state = state.write();
            match std::mem::replace(&mut *state, MultipartState::Failed) {
                MultipartState::Staging(file) => root.publish(file, path, true).map(drop)?,
                MultipartState::Published => {}
                MultipartState::Failed => return Err(io::Error::other("the upload has failed")),
            }
            *state = MultipartState::Published;
            Ok(())
        });
        publish.await
    }
}

pub(crate) fn convert_error(path: &str, error: io::Error) -> Error {
    let error = match error.downcast::<Error>() {
        Ok(refusal) => return refusal,
        Err(error) => error,
    };
    let message = format!("cannot access {path:?} in the store");
    let error = match error.downcast::<UnreadableObject>() {
        Ok(cause) => return create_unreadable_error(path, cause),
        Err(error) => error,
    };
    let error = match error.downcast::<FailedWriteback>() {
        Ok(cause) => return Error::unavailable(message).with_source(cause),
        Err(error) => error,
    };
    match error.kind() {
        IoErrorKind::InvalidFilename => Error::invalid_argument(message).with_source(error),
        _ => Error::unavailable(message).with_source(error),
    }
}
