//! A store on a POSIX directory that several processes share.
//!
//! A put writes a file in `_staging`, syncs it, moves it to its path (without replacing, for a
//! put-if-absent), and syncs the directories above it. So a visible object is always complete, and
//! only its name can be undurable.

use std::fs::{self, File};
use std::io::{self, ErrorKind as IoErrorKind, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lru::LruCache;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, OFlags};
use tempfile::NamedTempFile;
use vlake_core::{Error, Result};
use walkdir::WalkDir;

use crate::store::{create_not_found_error, create_range_error, validate_prefix};
use crate::{ObjectMetadata, PutOutcome, Store, Upload, run_blocking, validate_path};

const STAGING_DIRECTORY: &str = "_staging";
/// A staging file without a write for this long is removed. A live writer then fails, so any
/// value is safe.
const ABANDONED_FILE_AGE: Duration = Duration::from_secs(3600);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);
const DURABLE_DIRECTORY_CACHE_SIZE: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// A delete removes empty directories, so a put may have to create its directory again.
const MAX_PUBLISH_ATTEMPT_COUNT: usize = 100;
const LIST_BATCH_SIZE: usize = 1000;
#[cfg(target_os = "linux")]
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub struct DirectoryStore {
    root: Arc<Root>,
}

/// The blocking implementation.
struct Root {
    path: PathBuf,
    /// On tmpfs, which never blocks and does not cache absent names.
    #[cfg(target_os = "linux")]
    is_in_memory: bool,
    /// Directories whose ancestors this process has synced. A handle's link count shows whether
    /// the directory has been removed, and perhaps recreated, since.
    durable_directories: Mutex<LruCache<PathBuf, Arc<File>>>,
    /// On the store's clock.
    cleaned_at: Mutex<Duration>,
}

impl DirectoryStore {
    pub fn open(path: &Path) -> Result<Self> {
        let create_root = || {
            fs::create_dir_all(path.join(STAGING_DIRECTORY))?;
            fs::canonicalize(path)
        };
        let path = create_root().map_err(|error| {
            Error::invalid_argument(format!("cannot use {path:?} as a store")).with_source(error)
        })?;
        // The root may be new. An ancestor that cannot be opened was not created for it.
        for ancestor in path.ancestors().skip(1) {
            File::open(ancestor).and_then(|directory| directory.sync_all()).ok();
        }
        let durable_directories = Mutex::new(LruCache::new(DURABLE_DIRECTORY_CACHE_SIZE));
        let root = Root {
            #[cfg(target_os = "linux")]
            is_in_memory: rustix::fs::statfs(&path)
                .is_ok_and(|status| status.f_type == TMPFS_MAGIC),
            path,
            durable_directories,
            cleaned_at: Mutex::default(),
        };
        Ok(Self { root: Arc::new(root) })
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

    /// True if the kernel's name cache proves that `path` is absent. This never waits for a disk
    /// or a server, so the freshness probe of a query needs no thread handoff.
    #[cfg(target_os = "linux")]
    fn is_cached_as_absent(&self, path: &str) -> bool {
        use rustix::fs::{CWD, ResolveFlags, openat2};
        let (path, flags) = (self.root.path.join(path), OFlags::PATH | OFlags::CLOEXEC);
        let resolve =
            if self.root.is_in_memory { ResolveFlags::empty() } else { ResolveFlags::CACHED };
        let result = openat2(CWD, path, flags, Mode::empty(), resolve);
        matches!(result, Err(rustix::io::Errno::NOENT))
    }

    #[cfg(not(target_os = "linux"))]
    fn is_cached_as_absent(&self, _path: &str) -> bool {
        false
    }
}

impl Root {
    fn create_staging_file(&self) -> io::Result<NamedTempFile> {
        let file = tempfile::Builder::new()
            .rand_bytes(16)
            .permissions(fs::Permissions::from_mode(0o666))
            .tempfile_in(self.path.join(STAGING_DIRECTORY))?;
        let now = get_modification_time(&file.as_file().metadata()?);
        let mut cleaned_at = self.cleaned_at.lock();
        if now.abs_diff(*cleaned_at) >= CLEANUP_INTERVAL {
            *cleaned_at = now;
            drop(cleaned_at);
            self.remove_abandoned_files(now)?;
        }
        Ok(file)
    }

    fn remove_abandoned_files(&self, now: Duration) -> io::Result<()> {
        for entry in fs::read_dir(self.path.join(STAGING_DIRECTORY))?.flatten() {
            let modified_at = entry.metadata().map(|metadata| get_modification_time(&metadata));
            if modified_at.is_ok_and(|modified_at| modified_at + ABANDONED_FILE_AGE < now) {
                // Another process may remove it first.
                fs::remove_file(entry.path()).ok();
            }
        }
        Ok(())
    }

    fn publish(
        &self,
        mut file: NamedTempFile,
        path: &Path,
        may_replace: bool,
    ) -> io::Result<PutOutcome> {
        file.as_file().sync_all()?;
        let directory = path.parent().expect("an object is below the root");
        for _ in 0..MAX_PUBLISH_ATTEMPT_COUNT {
            let result =
                if may_replace { file.persist(path) } else { file.persist_noclobber(path) };
            let Err(failure) = result else {
                return self.sync_directories(directory).map(|()| PutOutcome::Created);
            };
            file = failure.file;
            match failure.error.kind() {
                IoErrorKind::AlreadyExists if !may_replace => return Ok(PutOutcome::Rejected),
                IoErrorKind::NotFound if file.path().exists() => {
                    match fs::create_dir_all(directory) {
                        Err(error) if error.kind() == IoErrorKind::NotFound => {}
                        Err(error) if error.kind() == IoErrorKind::AlreadyExists => {}
                        result => result?,
                    }
                }
                _ => return Err(failure.error),
            }
        }
        Err(io::Error::other(format!("cannot create the directory {directory:?}")))
    }

    /// Syncs `directory`, and its ancestors too unless that was done before: their creator may
    /// have died before it synced them.
    fn sync_directories(&self, directory: &Path) -> io::Result<()> {
        let cached = self.durable_directories.lock().get(directory).cloned();
        if let Some(handle) = cached
            && handle.metadata().is_ok_and(|metadata| metadata.nlink() > 0)
        {
            return handle.sync_all();
        }
        let handle = File::open(directory)?;
        handle.sync_all()?;
        for ancestor in
            directory.ancestors().skip(1).take_while(|path| path.starts_with(&self.path))
        {
            File::open(ancestor)?.sync_all()?;
        }
        self.durable_directories.lock().put(directory.to_owned(), Arc::new(handle));
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        ignore_absence(fs::remove_file(path))?;
        let staging_directory = self.path.join(STAGING_DIRECTORY);
        for directory in path.ancestors().skip(1) {
            if [&*self.path, &staging_directory].contains(&directory)
                || fs::remove_dir(directory).is_err()
            {
                break;
            }
        }
        Ok(())
    }

    /// Skips what is no object: directories, staging files, names that are not valid paths, and
    /// files that were deleted meanwhile.
    fn describe_entry(
        &self,
        entry: walkdir::Result<walkdir::DirEntry>,
    ) -> io::Result<Option<ObjectMetadata>> {
        let described = entry.and_then(|entry| Ok((entry.metadata()?, entry.into_path())));
        let Some((metadata, path)) = ignore_absence(described.map_err(io::Error::from))? else {
            return Ok(None);
        };
        let path = path.strip_prefix(&self.path).expect("a listing stays below the root");
        let is_object = metadata.is_file() && !path.starts_with(STAGING_DIRECTORY);
        let path = path.to_str().filter(|path| is_object && validate_path(path).is_ok());
        Ok(path.map(|path| describe_object(path, &metadata)))
    }
}

#[async_trait]
impl Store for DirectoryStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        validate_path(path)?;
        if self.is_cached_as_absent(path) {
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
        if self.is_cached_as_absent(path) {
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
        let store = Self { root: self.root.clone() };
        Ok(Box::new(DirectoryUpload { store, path: path.to_owned(), file: Some(file) }))
    }

    async fn sync(&self, path: &str) -> Result<()> {
        let is_present = self.run(path, |root, path| {
            let Some((file, _)) = open_file(path)? else { return Ok(false) };
            // A file that is registered in place was not written by this store.
            file.sync_all()?;
            root.sync_directories(path.parent().expect("an object is below the root"))?;
            Ok(true)
        });
        if is_present.await? { Ok(()) } else { Err(create_not_found_error(path)) }
    }

    async fn delete(&self, path: &str) -> Result<()> {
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
        let root = self.root.clone();
        let directory = root.path.join(prefix);
        let names = run_blocking(move || {
            let mut names = Vec::new();
            for entry in ignore_absence(fs::read_dir(directory))?.into_iter().flatten() {
                let entry = entry?;
                if entry.path().is_dir() && entry.path() != root.path.join(STAGING_DIRECTORY) {
                    names.extend(entry.file_name().into_string());
                }
            }
            Ok(names)
        });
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

/// Returns the regular file at `path` and its size.
fn open_file(path: &Path) -> io::Result<Option<(File, u64)>> {
    // Without `NONBLOCK`, opening a named pipe waits for a writer.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    let opened = rustix::fs::open(path, flags, Mode::empty()).map_err(io::Error::from);
    let Some(file) = ignore_absence(opened)?.map(File::from) else { return Ok(None) };
    let metadata = file.metadata()?;
    Ok(metadata.is_file().then_some((file, metadata.len())))
}

/// Reads into a buffer that is not zeroed first.
fn read_range(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let size_bytes = (range.end - range.start) as usize;
    let mut buffer = Vec::with_capacity(size_bytes);
    while buffer.len() < size_bytes {
        let offset = range.start + buffer.len() as u64;
        let read = || rustix::io::pread(file, spare_capacity(&mut buffer), offset);
        if rustix::io::retry_on_intr(read)? == 0 {
            return Err(IoErrorKind::UnexpectedEof.into());
        }
    }
    buffer.truncate(size_bytes);
    Ok(buffer.into())
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use IoErrorKind::{IsADirectory, NotADirectory, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | IsADirectory) => Ok(None),
        result => result.map(Some),
    }
}

fn describe_object(path: &str, metadata: &fs::Metadata) -> ObjectMetadata {
    let modified_at = get_modification_time(metadata);
    ObjectMetadata { path: path.to_owned(), size_bytes: metadata.len(), modified_at }
}

fn get_modification_time(metadata: &fs::Metadata) -> Duration {
    let modified_at = metadata.modified().expect("Unix has modification times");
    modified_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn convert_error(path: &str, error: io::Error) -> Error {
    let message = format!("cannot access {path:?} in the store");
    match error.kind() {
        IoErrorKind::InvalidFilename => Error::invalid_argument(message).with_source(error),
        _ => Error::unavailable(message).with_source(error),
    }
}
