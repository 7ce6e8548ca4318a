//! Keeps the file accesses of one call inside some directories, wherever symbolic links lead.
//!
//! A path is resolved, tested, and then opened without following any link. So a link that appears after
//! the test fails the access. See journal/path-scopes.md.

mod store;
#[cfg(test)]
mod tests;

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Mode, OFlags, mkdirat, openat};
use rustix::io::Errno;
use vlake_core::{Error, ErrorKind, Result};

use self::store::ScopedStore;
use crate::directory::{
    DirectoryStore, convert_error, describe_object, ignore_absence, open_file_with_flags,
};
use crate::open::{Location, resolve_links};
use crate::{CloudOptions, ObjectMetadata, Store, open_store, run_blocking, split_bucket_url};

/// On Linux, it needs no permission to list the directory.
#[cfg(target_os = "linux")]
const TRAVERSAL_FLAG: OFlags = OFlags::PATH;
#[cfg(not(target_os = "linux"))]
const TRAVERSAL_FLAG: OFlags = OFlags::RDONLY;

/// It applies only to paths on a file system, because a bucket has no links.
#[derive(Clone, Debug)]
pub struct PathScope(Arc<Rules>);

#[derive(Debug)]
struct Rules {
    /// Has no links. `None` for a store in a bucket.
    store_root: Option<PathBuf>,
    /// Absolute, and none is below another. They are the operator's, so their own links are followed.
    directories: Vec<PathBuf>,
    /// Takes a path that is relative to the store.
    is_reserved: fn(&str) -> bool,
}

/// A name in an open directory.
pub(crate) struct PinnedPath {
    pub path: PathBuf,
    _directory: Option<OwnedFd>,
}

impl PinnedPath {
    pub fn without_scope(path: &Path) -> Self {
        Self { path: path.to_owned(), _directory: None }
    }
}

impl PartialEq for PathScope {
    fn eq(&self, other: &Self) -> bool {
        self.0.directories == other.0.directories
    }
}

impl PathScope {
    /// `store_location` is a result of [`crate::resolve_location`]. Each of `directories` is relative to it,
    /// absolute, or a URL. No link may lead to a path of the store for which `is_reserved` holds.
    pub fn new(
        store_location: &str,
        directories: &[String],
        is_reserved: fn(&str) -> bool,
    ) -> Self {
        let store_root = store_location.starts_with('/').then(|| PathBuf::from(store_location));
        let mut rules = Rules { store_root, directories: Vec::new(), is_reserved };
        let mut directories = Vec::from_iter(directories.iter().flat_map(|it| rules.locate(it)));
        directories.sort();
        // Whoever writes to the outer directory could replace the inner one by a link.
        directories.dedup_by(|inner, outer| {
            inner.starts_with(&outer) && rules.is_in_store(inner) == rules.is_in_store(outer)
        });
        rules.directories = directories;
        Self(Arc::new(rules))
    }

    /// Whether one of `paths` is on a file system.
    pub fn applies_to_any(&self, paths: &[String]) -> bool {
        paths.iter().any(|path| self.0.locate(path).is_some())
    }

    /// Fails with `PermissionDenied` if one of `paths` leads outside at this moment.
    pub async fn check_paths(&self, paths: impl IntoIterator<Item = &String>) -> Result<()> {
        let paths = Vec::from_iter(paths.into_iter().cloned());
        if !self.applies_to_any(&paths) {
            return Ok(());
        }
        let scope = self.clone();
        let check_path = move |path: String| {
            let result = scope.0.locate(&path).map(|it| scope.resolve_path(&it)).transpose();
            result.map(drop).map_err(|error| convert_error(&path, error))
        };
        run_blocking(move || paths.into_iter().try_for_each(check_path)).await
    }

    /// Fails if one of `files`, which a listing has found, is outside. Reads their sizes again and drops those
    /// that have vanished, because the listing may have found them through a link that is gone.
    pub async fn check_listing<T: Send + 'static>(
        &self,
        files: Vec<T>,
        get_path_and_size: fn(&mut T) -> (&str, &mut u64),
    ) -> Result<Vec<T>> {
        let scope = self.clone();
        let check_file = move |mut file: T| {
            let (path, size_bytes) = get_path_and_size(&mut file);
            let Some(path) = scope.0.locate(path) else { return Some(Ok(file)) };
            match scope.read_metadata(&path) {
                Ok(metadata) => *size_bytes = metadata.filter(Metadata::is_file)?.len(),
                Err(error) => return Some(Err(convert_error("a listed file", error))),
            }
            Some(Ok(file))
        };
        run_blocking(move || files.into_iter().filter_map(check_file).collect()).await
    }

    /// Returns the node's `store`, read-only and with no content from outside.
    pub fn confine_reads(&self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(ScopedStore { store, scope: self.clone() })
    }

    /// As [`open_store`], for a store that creates, replaces and deletes nothing outside. It blocks.
    pub fn open_store(&self, location: &str, options: &CloudOptions) -> Result<Arc<dyn Store>> {
        match Location::parse(location)? {
            Location::Directory(path) => Ok(Arc::new(DirectoryStore::open(path, Some(self))?)),
            _ => open_store(location, options),
        }
    }

    /// Returns the regular file at `path` and its size.
    pub(crate) fn open_file(&self, path: &Path) -> io::Result<Option<(File, u64)>> {
        let entry = ignore_absence(pin_resolved_path(&self.resolve_path(path)?, false))?;
        entry.map_or(Ok(None), |entry| open_file_with_flags(&entry.path, OFlags::NOFOLLOW))
    }

    pub(crate) fn read_metadata(&self, path: &Path) -> io::Result<Option<Metadata>> {
        let entry = self.resolve_path(path).and_then(|it| pin_resolved_path(&it, false));
        ignore_absence(entry.and_then(|it| it.path.symlink_metadata()))
    }

    /// Describes `object` again, which a listing has found at `path`. One that is outside keeps only its
    /// name, so that an unrelated link fails no listing. Its read is refused.
    pub(crate) fn confine_listed_object(
        &self,
        path: &Path,
        object: ObjectMetadata,
    ) -> io::Result<Option<ObjectMetadata>> {
        match self.read_metadata(path) {
            Ok(metadata) => {
                Ok(metadata.filter(Metadata::is_file).map(|it| describe_object(&object.path, &it)))
            }
            Err(error) if error.get_ref().is_some_and(|it| it.is::<Error>()) => {
                let modified_at = Default::default();
                Ok(Some(ObjectMetadata { size_bytes: 0, modified_at, version_tag: 0, ..object }))
            }
            Err(error) => Err(error),
        }
    }

    /// For a call that does not follow a link at the last segment, such as `rename`.
    pub(crate) fn pin_path(&self, path: &Path, creates_parents: bool) -> io::Result<PinnedPath> {
        let (parent, name) = split_last_segment(path)?;
        let resolved_path = resolve_links(parent)?.join(name);
        if !self.0.contains(&resolved_path)? {
            return Err(self.create_error(path));
        }
        pin_resolved_path(&resolved_path, creates_parents)
    }

    pub(crate) fn resolve_path(&self, path: &Path) -> io::Result<PathBuf> {
        let resolved_path = resolve_links(path)?;
        match self.0.contains(&resolved_path)? {
            true => Ok(resolved_path),
            false => Err(self.create_error(path)),
        }
    }

    /// Names the link, because the names below it are not the caller's.
    fn create_error(&self, path: &Path) -> io::Error {
        let is_outside = |path: &&Path| {
            !resolve_links(path).and_then(|it| self.0.contains(&it)).unwrap_or(false)
        };
        let is_granted = |path: &&Path| self.0.directories.iter().any(|it| path.starts_with(it));
        let link = path.ancestors().filter(is_granted).filter(is_outside).last();
        let subject = link.map_or("a path".to_owned(), |link| format!("{link:?}"));
        let message = format!(
            "{subject} leads outside the token's paths through a symbolic link: add its target to \
             paths in --token-file"
        );
        io::Error::other(Error::new(ErrorKind::PermissionDenied, message))
    }
}

impl Rules {
    /// `None` if `path` is in a bucket.
    fn locate(&self, path: &str) -> Option<PathBuf> {
        match path.strip_prefix("file://").unwrap_or(path) {
            path if path.starts_with('/') => Some(path.into()),
            path if split_bucket_url(path).is_some() => None,
            path => Some(self.store_root.as_ref()?.join(path)),
        }
    }

    fn is_in_store(&self, path: &Path) -> bool {
        self.store_root.as_ref().is_some_and(|root| path.starts_with(root))
    }

    /// A directory that contains the store gives no access to it, as a source does not.
    fn contains(&self, resolved_path: &Path) -> io::Result<bool> {
        let store_path =
            self.store_root.as_ref().and_then(|it| resolved_path.strip_prefix(it).ok());
        if store_path.is_some_and(|it| (self.is_reserved)(&it.to_string_lossy())) {
            return Ok(false);
        }
        // The likeliest directory is first, because another one can be on a volume that hangs.
        let mut directories = Vec::from_iter(&self.directories);
        directories.sort_by_key(|directory| !resolved_path.starts_with(directory));
        for directory in directories {
            let directory = resolve_links(directory)?;
            if resolved_path.starts_with(&directory)
                && (store_path.is_none() || self.is_in_store(&directory))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn split_last_segment(path: &Path) -> io::Result<(&Path, &std::ffi::OsStr)> {
    path.parent().zip(path.file_name()).ok_or_else(|| io::ErrorKind::InvalidFilename.into())
}

/// Opens the directories above `path`, and fails if one of them is a link.
fn pin_resolved_path(path: &Path, creates_parents: bool) -> io::Result<PinnedPath> {
    let (parent, name) = split_last_segment(path)?;
    let flags = TRAVERSAL_FLAG | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut directory = rustix::fs::open("/", flags, Mode::empty())?;
    for segment in parent.iter().skip(1) {
        let open_segment = || openat(&directory, segment, flags, Mode::empty());
        directory = match open_segment() {
            Err(Errno::NOENT) if creates_parents => {
                match mkdirat(&directory, segment, Mode::from_raw_mode(0o777)) {
                    Ok(()) | Err(Errno::EXIST) => open_segment()?,
                    Err(error) => return Err(error.into()),
                }
            }
            result => result?,
        };
    }
    let path = get_descriptor_path(&directory, parent).join(name);
    Ok(PinnedPath { path, _directory: Some(directory) })
}

/// Opens the directory at `entry`, which must not be a link.
pub(crate) fn open_directory(entry: &PinnedPath) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(&entry.path, flags, Mode::empty())?.into())
}

/// A path that names `directory` for as long as it is open. Only Linux has one; others get `path`.
pub(crate) fn get_descriptor_path(directory: &impl AsRawFd, path: &Path) -> PathBuf {
    match cfg!(target_os = "linux") {
        true => format!("/proc/self/fd/{}", directory.as_raw_fd()).into(),
        false => path.to_owned(),
    }
}
