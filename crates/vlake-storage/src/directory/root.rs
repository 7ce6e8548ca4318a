//! The blocking file operations of a directory store.
//!
//! A put writes a file in `_staging`, syncs it, moves it to its path (without replacing, for a
//! put-if-absent), and syncs the directories above it. So a visible object is always complete, and
//! only its name can be undurable.
//!
//! `_staging` also identifies the store. If its path leads nowhere or to another directory, the root
//! was removed, emptied, replaced or unmounted, and a missing file proves nothing.

use std::fs::{self, File};
use std::io::{self, ErrorKind as IoErrorKind};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use super::listing::walk_objects;
use crate::scope::{PinnedPath, get_descriptor_path, open_directory};
use crate::store::{FailedWriteback, UnreadableObject};
use crate::{ObjectMetadata, PathScope, PutOutcome};

pub const STAGING_DIRECTORY: &str = "_staging";
const STAGING_FILE_PREFIX: &str = ".tmp";
const STAGING_FILE_ID_LENGTH: usize = 16;
/// A staging file without a write for this long is removed. A live writer then fails, so any
/// value is safe.
const ABANDONED_FILE_AGE: Duration = Duration::from_secs(3600);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);
const DURABLE_DIRECTORY_CACHE_SIZE: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// A delete removes empty directories, so a put may have to create its directory again.
const MAX_PUBLISH_ATTEMPT_COUNT: usize = 100;
const MEDIA_ERRORS: &[Errno] = &[
    Errno::IO,
    Errno::BADMSG,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
];

pub struct Root {
    pub path: PathBuf,
    staging_path: PathBuf,
    /// The device and the inode of `staging_path` when the store was opened.
    identity: (u64, u64),
    /// Keeps the file system from reusing that inode.
    _staging_handle: File,
    /// Names the directory of `_staging_handle` also after a link has replaced it, if there is a `scope`.
    pinned_staging_path: PathBuf,
    scope: Option<PathScope>,
    /// On tmpfs, which never blocks and does not cache absent names.
    #[cfg(target_os = "linux")]
    is_in_memory: bool,
    durable_directories: Mutex<LruCache<PathBuf, Arc<DurableDirectory>>>,
    /// On the store's clock.
    cleaned_at: Mutex<Duration>,
}

/// A directory whose ancestors this process has synced.
struct DurableDirectory {
    /// Keeps the file system from reusing its inode.
    handle: File,
    /// Its own and those of its ancestors. They differ after a removal or a rename of any of them.
    identities: Vec<(u64, u64)>,
}

impl Root {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path.join(STAGING_DIRECTORY))?;
        let path = fs::canonicalize(path)?;
        Self::new(path.join(STAGING_DIRECTORY), path)
    }

    /// The root creates, replaces and removes nothing outside `scope`.
    pub fn open_in_scope(path: &Path, scope: &PathScope) -> io::Result<Self> {
        let path = scope.resolve_path(path)?;
        let staging_path = path.join(STAGING_DIRECTORY);
        let entry = scope.pin_path(&staging_path, true)?;
        match fs::create_dir(&entry.path) {
            Err(error) if error.kind() != IoErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let handle = open_directory(&entry)?;
        Ok(Self {
            pinned_staging_path: get_descriptor_path(&handle, &staging_path),
            identity: get_identity(&handle.metadata()?),
            _staging_handle: handle,
            scope: Some(scope.clone()),
            ..Self::new(staging_path, path)?
        })
    }

    /// Has no staging directory, and takes its identity from the root.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        let path = fs::canonicalize(path)?;
        fs::read_dir(&path)?;
        Self::new(path.clone(), path)
    }

    fn new(staging_path: PathBuf, path: PathBuf) -> io::Result<Self> {
        // The root may be new. An ancestor that cannot be opened was not created for it.
        for ancestor in path.ancestors().skip(1) {
            File::open(ancestor).and_then(|directory| sync_file(&directory)).ok();
        }
        let staging_handle = File::open(&staging_path)?;
        Ok(Self {
            pinned_staging_path: staging_path.clone(),
            scope: None,
            staging_path,
            identity: get_identity(&staging_handle.metadata()?),
            _staging_handle: staging_handle,
            #[cfg(target_os = "linux")]
            is_in_memory: crate::is_on_tmpfs(&path)?,
            path,
            durable_directories: Mutex::new(LruCache::new(DURABLE_DIRECTORY_CACHE_SIZE)),
            cleaned_at: Mutex::default(),
        })
    }

    pub fn check_scope(&self, path: &Path) -> io::Result<()> {
        self.scope.iter().try_for_each(|scope| scope.resolve_path(path).map(drop))
    }

    /// As [`open_file`], within the scope.
    pub fn open_file(&self, path: &Path) -> io::Result<Option<(File, u64)>> {
        self.scope.as_ref().map_or_else(|| open_file(path), |scope| scope.open_file(path))
    }

    pub fn read_metadata(&self, path: &Path) -> io::Result<Option<fs::Metadata>> {
        match &self.scope {
            Some(scope) => scope.read_metadata(path),
            None => ignore_absence(fs::metadata(path)),
        }
    }

    /// See [`PathScope::confine_listed_object`].
    pub fn confine_listing(&self, page: Vec<ObjectMetadata>) -> io::Result<Vec<ObjectMetadata>> {
        let Some(scope) = &self.scope else { return Ok(page) };
        let confine_object = |object: ObjectMetadata| {
            scope.confine_listed_object(&self.path.join(&object.path), object).transpose()
        };
        page.into_iter().filter_map(confine_object).collect()
    }

    fn pin_path(&self, path: &Path, creates_parents: bool) -> io::Result<PinnedPath> {
        match &self.scope {
            Some(scope) => scope.pin_path(path, creates_parents),
            None => Ok(PinnedPath::without_scope(path)),
        }
    }

    pub fn check_identity(&self) -> io::Result<()> {
        let metadata = ignore_absence(fs::metadata(&self.staging_path))?;
        if metadata.as_ref().map(get_identity) == Some(self.identity) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{:?} was removed, replaced or unmounted since this process opened it",
            self.staging_path
        )))
    }

    /// True if the kernel's name cache proves that `path` is absent. This never waits for a disk
    /// or a server, so the freshness probe of a query needs no thread handoff.
    #[cfg(target_os = "linux")]
    pub fn is_cached_as_absent(&self, path: &str) -> bool {
        use rustix::fs::{AtFlags, CWD, ResolveFlags, StatxFlags, makedev, openat2, statx};
        let resolve = if self.is_in_memory { ResolveFlags::empty() } else { ResolveFlags::CACHED };
        let open = |path: &Path| {
            openat2(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), resolve)
        };
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        self.scope.is_none()
            && matches!(open(&self.path.join(path)), Err(rustix::io::Errno::NOENT))
            && open(&self.staging_path)
                .and_then(|handle| statx(handle, "", flags, StatxFlags::INO))
                .map(|status| (makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
                == Ok(self.identity)
    }

    #[cfg(not(target_os = "linux"))]
    pub fn is_cached_as_absent(&self, _path: &str) -> bool {
        false
    }

    pub fn create_staging_file(&self) -> io::Result<NamedTempFile> {
        self.check_identity()?;
        let file = tempfile::Builder::new()
            .prefix(STAGING_FILE_PREFIX)
            .rand_bytes(STAGING_FILE_ID_LENGTH)
            .permissions(fs::Permissions::from_mode(0o666))
            .tempfile_in(&self.pinned_staging_path)?;
        // For `remove_unlocked_files`. If the file system has no locks, that removes nothing.
        file.as_file().try_lock().ok();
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
        for entry in fs::read_dir(&self.pinned_staging_path)?.flatten() {
            let modified_at = entry.metadata().map(|metadata| get_modification_time(&metadata));
            if entry.file_name().to_str().is_some_and(is_staging_file_name)
                && modified_at.is_ok_and(|modified_at| modified_at + ABANDONED_FILE_AGE < now)
            {
                // Another process may remove it first.
                fs::remove_file(entry.path()).ok();
            }
        }
        Ok(())
    }

    /// Removes the staging files whose writers have exited. A writer locks its file before the first write,
    /// so an empty file proves nothing. The removal is durable, because the files may hold erased rows.
    pub fn remove_unlocked_files(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.pinned_staging_path)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(is_staging_file_name)
                && let Ok(Some((file, 1..))) = open_file_with_flags(&entry.path(), OFlags::NOFOLLOW)
                && file.try_lock_shared().is_ok()
            {
                ignore_absence(fs::remove_file(entry.path()))?;
                sync_file(&File::open(&self.staging_path)?)?;
            }
        }
        Ok(())
    }

    pub fn publish(
        &self,
        mut file: NamedTempFile,
        path: &Path,
        may_replace: bool,
    ) -> io::Result<PutOutcome> {
        sync_file(file.as_file())?;
        let directory = path.parent().expect("an object is below the root");
        for _ in 0..MAX_PUBLISH_ATTEMPT_COUNT {
            let entry = match self.pin_path(path, true) {
                Err(error) if error.kind() == IoErrorKind::NotFound => continue,
                entry => entry?,
            };
            let result = if may_replace {
                file.persist(&entry.path)
            } else {
                file.persist_noclobber(&entry.path)
            };
            let Err(failure) = result else {
                return self.sync_directories(directory).map(|()| PutOutcome::Created);
            };
            file = failure.file;
            match failure.error.kind() {
                IoErrorKind::AlreadyExists if !may_replace => return Ok(PutOutcome::Rejected),
                IoErrorKind::NotFound if self.scope.is_some() && file.path().exists() => {}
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

    /// Returns whether the object exists.
    pub fn sync(&self, path: &Path) -> io::Result<bool> {
        let Some((file, _)) = self.open_file(path)? else { return Ok(false) };
        // A file that is registered in place was not written by this store.
        if let Err(error) = sync_file(&file) {
            if self.is_sync_inapplicable(&error) {
                return Ok(true);
            }
            drop_cached_pages(&file);
            return Err(io::Error::other(FailedWriteback(error)));
        }
        match self.sync_directories(path.parent().expect("an object is below the root")) {
            Err(error) if !self.is_sync_inapplicable(&error) => Err(error),
            _ => Ok(true),
        }
    }

    /// A source can be on a file system without writes, or in a directory that this process cannot open.
    fn is_sync_inapplicable(&self, error: &io::Error) -> bool {
        use IoErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
        self.staging_path == self.path
            && matches!(
                error.kind(),
                InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported
            )
    }

    pub fn sync_all(&self) -> io::Result<()> {
        // A new descriptor, because an old one also reports the earlier failures of unrelated files.
        let Err(error) = sync_file_system(&File::open(&self.path)?) else { return Ok(()) };
        for object in walk_objects(&self.path, "", None).map_while(Result::ok) {
            if let Ok(Some((file, _))) = self.open_file(&self.path.join(object.path)) {
                drop_cached_pages(&file);
            }
        }
        Err(io::Error::other(FailedWriteback(error)))
    }

    /// Syncs `directory`, and its ancestors too unless that was done before: their creator may
    /// have died before it synced them.
    fn sync_directories(&self, directory: &Path) -> io::Result<()> {
        let paths = directory.ancestors().take_while(|path| path.starts_with(&self.path));
        let cached = self.durable_directories.lock().get(directory).cloned();
        let find_identity = |path| fs::metadata(path).ok().as_ref().map(get_identity);
        if let Some(cached) = cached
            && paths.clone().map(find_identity).eq(cached.identities.iter().copied().map(Some))
        {
            return sync_file(&cached.handle);
        }
        let mut handles: Vec<File> = paths.map(File::open).collect::<io::Result<_>>()?;
        let sync_handle =
            |handle: &File| sync_file(handle).and_then(|()| Ok(get_identity(&handle.metadata()?)));
        let identities = handles.iter().map(sync_handle).collect::<io::Result<_>>()?;
        let durable = DurableDirectory { handle: handles.swap_remove(0), identities };
        self.durable_directories.lock().put(directory.to_owned(), Arc::new(durable));
        Ok(())
    }

    pub fn remove(&self, path: &Path) -> io::Result<()> {
        self.check_identity()?;
        ignore_absence(self.pin_path(path, false).and_then(|entry| fs::remove_file(&entry.path)))?;
        for directory in path.ancestors().skip(1) {
            if [&*self.path, &self.staging_path].contains(&directory)
                || self.pin_path(directory, false).and_then(|it| fs::remove_dir(&it.path)).is_err()
            {
                break;
            }
        }
        Ok(())
    }
}

/// A user's directory may have had the name `_staging` first, and its files are not this store's.
fn is_staging_file_name(name: &str) -> bool {
    name.strip_prefix(STAGING_FILE_PREFIX).is_some_and(|id| {
        id.len() == STAGING_FILE_ID_LENGTH && id.bytes().all(|byte| byte.is_ascii_alphanumeric())
    })
}

fn get_identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::record_sync(file)?;
    file.sync_all()
}

/// After a failed sync the kernel marks the pages clean, but later reads must return what the disk has.
fn drop_cached_pages(_file: &File) {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed).ok();
}

#[cfg(target_os = "linux")]
fn sync_file_system(directory: &File) -> io::Result<()> {
    Ok(rustix::fs::syncfs(directory)?)
}

#[cfg(not(target_os = "linux"))]
fn sync_file_system(directory: &File) -> io::Result<()> {
    rustix::fs::sync();
    directory.sync_all()
}

/// Returns the regular file at `path` and its size.
pub fn open_file(path: &Path) -> io::Result<Option<(File, u64)>> {
    open_file_with_flags(path, OFlags::empty())
}

pub fn open_file_with_flags(path: &Path, flags: OFlags) -> io::Result<Option<(File, u64)>> {
    // Without `NONBLOCK`, opening a named pipe waits for a writer.
    let flags = flags | OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    let opened = rustix::fs::open(path, flags, Mode::empty()).map_err(io::Error::from);
    let Some(file) = ignore_absence(opened)?.map(File::from) else { return Ok(None) };
    let metadata = file.metadata()?;
    Ok(metadata.is_file().then_some((file, metadata.len())))
}

/// A range that fails twice with the error of a bad sector or of a file system's checksum is unreadable.
pub fn read_range(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let result = read_range_once(file, range.clone()).or_else(|_| read_range_once(file, range));
    result.map_err(|error| match Errno::from_io_error(&error) {
        Some(errno) if MEDIA_ERRORS.contains(&errno) => {
            io::Error::other(UnreadableObject::ReadFailure(error))
        }
        _ => error,
    })
}

/// Reads into a buffer that is not zeroed first.
fn read_range_once(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    #[cfg(test)]
    tests::take_injected_error()?;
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

pub fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use IoErrorKind::{IsADirectory, NotADirectory, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | IsADirectory) => Ok(None),
        result => result.map(Some),
    }
}

pub fn describe_object(path: &str, metadata: &fs::Metadata) -> ObjectMetadata {
    let modified_at = get_modification_time(metadata);
    // No program can set the time of the last change, but two files can have the same one.
    let fields = [metadata.ino() as i64, metadata.ctime(), metadata.ctime_nsec()];
    let version_tag = xxh3_64(fields.map(i64::to_le_bytes).as_flattened());
    ObjectMetadata { path: path.to_owned(), size_bytes: metadata.len(), modified_at, version_tag }
}

fn get_modification_time(metadata: &fs::Metadata) -> Duration {
    let modified_at = metadata.modified().expect("Unix has modification times");
    modified_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests;
