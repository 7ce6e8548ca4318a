//! The contract between vlake and an object store.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use vlake_core::envelope::PathTag;
use vlake_core::{Error, ErrorKind, Result};

use crate::{StoreClass, StorePermit};

/// As on S3.
pub(crate) const LIST_PAGE_SIZE: usize = 1000;
/// The longest key that S3 accepts.
const MAX_PATH_SIZE_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectMetadata {
    pub path: String,
    pub size_bytes: u64,
    /// Since the Unix epoch, on the store's clock. S3 truncates it to seconds.
    pub modified_at: Duration,
    /// Changes with the content, also if a writer keeps `modified_at`. It may change without the content.
    /// It is stored, so each store must compute it alike in every release.
    pub version_tag: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum PutOutcome {
    /// This call created the object, and it is durable.
    Created,
    /// The path may hold another writer's object, this call's own object (after an internal
    /// retry), or nothing (S3 status 409). Only a read of the path tells which.
    Rejected,
}

/// A strongly consistent object store.
///
/// A path is relative to the store's root and passes [`validate_path`]. A prefix is the path of a
/// directory, without a trailing slash; the empty prefix is the root.
///
/// On MinIO, only the writes of a [`LimitedStore`](crate::LimitedStore) are durable when they return.
///
/// Objects appear atomically. A read that starts after a write has returned observes that write.
/// A write that returns [`ErrorKind::Unavailable`], or whose future is dropped, may have been
/// applied or may be applied at any later time. So may a repeat of a write that succeeded.
///
/// An object is absent only if the store itself says so. A missing bucket, a missing root directory
/// and the error page of a proxy are [`ErrorKind::Unavailable`].
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// Reads a whole object. A miss is as cheap as the store allows, so this serves as a probe.
    /// MinIO can also miss an object whose drives are offline, here and in [`Store::head`].
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>>;

    /// Reads exactly `range`. Fails with `ObjectNotFound`, or with `Corrupt` if the object ends
    /// before `range` does.
    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes>;

    /// Returns `None` if the object is absent.
    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>>;

    /// The later of the times at which the object's file and its directory were created, if the store
    /// records them. A copy of a file can keep its `modified_at`, but not this time.
    async fn read_creation_time(&self, _path: &str) -> Result<Option<Duration>> {
        Ok(None)
    }

    /// Empty for a store without buckets. It distinguishes a bucket from its replica, whose objects have
    /// the same metadata.
    fn get_bucket_name(&self) -> &str {
        ""
    }

    /// Creates or replaces an object, durably.
    async fn put(&self, path: &str, content: Bytes) -> Result<()>;

    /// As [`Store::put`], for a committed object that is lost or damaged. It bypasses
    /// [`LimitedStore::fence_writes`](crate::LimitedStore::fence_writes).
    async fn restore(&self, path: &str, content: Bytes) -> Result<()> {
        self.put(path, content).await
    }

    /// Creates an object unless its path is taken. Of concurrent calls, at most one stores its
    /// content.
    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome>;

    /// As [`Store::put_if_absent`] in one request, for a path that no other request writes. On MinIO, a
    /// stalled request blocks its path, and two of them can destroy the object.
    async fn put_in_one_request(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.put_if_absent(path, content).await
    }

    /// Stores `content` at `path`, which is unused, or at a result of `create_path`, and returns that path.
    /// The others may get the object too, so the caller must collect them as garbage.
    async fn put_to_new_path(
        &self,
        path: Arc<str>,
        _create_path: PathFactory,
        content: Bytes,
    ) -> Result<Arc<str>> {
        self.put(&path, content).await.map(|()| path)
    }

    /// As [`Store::put_to_new_path`], but on MinIO the object is durable only after [`Store::flush_object`].
    /// The content may depend on the path.
    async fn put_unsynced(
        &self,
        (path, content): NewObject,
        _create_object: ObjectFactory,
    ) -> Result<Arc<str>> {
        self.put(&path, content).await.map(|()| path)
    }

    /// Makes the object that [`Store::put_unsynced`] has stored durable. Any node may call it.
    /// Returns false if it finds the object absent, as after a power loss of the store.
    async fn flush_object(&self, _path: &str) -> Result<bool> {
        Ok(true)
    }

    /// As [`Store::put_if_absent`], but the entry appears only after `prerequisite` has succeeded. On MinIO,
    /// that runs beside the upload, and each request is hedged, so the caller need not hedge the put.
    async fn put_log_entry(
        &self,
        path: &str,
        content: Bytes,
        prerequisite: BoxFuture<'_, Result<()>>,
    ) -> Result<PutOutcome> {
        prerequisite.await?;
        self.put_if_absent(path, content).await
    }

    /// Sends the requests of a put-if-absent that precede its completion. Returns `None` if it is rejected.
    /// Only for a store with [`Store::has_blocking_reads`].
    async fn stage_put_if_absent(
        self: Arc<Self>,
        path: Arc<str>,
        content: Bytes,
    ) -> Result<Option<PutCompletion>> {
        Ok(Some(Arc::new(move || {
            let (store, path, content) = (self.clone(), path.clone(), content.clone());
            async move { store.put_if_absent(&path, content).await }.boxed()
        })))
    }

    /// Fails with `InvalidArgument` if concurrent calls of [`Store::put_if_absent`] can both succeed.
    /// Only a store whose server may lack that guarantee sends requests.
    async fn check_atomicity(&self) -> Result<()> {
        Ok(())
    }

    /// A hint that a put-if-absent of `path` will follow within a few round trips. It waits for no request.
    fn prepare_put_if_absent(&self, _path: &str) {}

    /// As [`Store::sync`], for an object that is never replaced. On MinIO it also aborts the unfinished uploads of
    /// `path`, because a delayed put-if-absent can replace the object while some of its drives are offline.
    async fn sync_immutable(&self, path: &str, _caller: SyncCaller) -> Result<()> {
        self.sync(path).await
    }

    /// Removes what crashed writers have staged, whatever its age. It can fail a write of a release that
    /// does not lock its staging files, so it is only for a purge and for the destination of a backup.
    async fn remove_abandoned_uploads(&self) -> Result<()> {
        Ok(())
    }

    /// Waits until this process no longer works on the writes whose futures it has dropped. A request that
    /// has left the process can still be applied later.
    async fn wait_for_cancelled_writes(&self) {}

    /// Starts a put in several parts. Callers use it through [`Upload`](crate::Upload).
    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>>;

    /// The size that each [`Part`] but the last must have. Zero if any size will do.
    fn get_min_part_size_bytes(&self) -> usize {
        0
    }

    /// Whether overlapping reads of a path, even an absent one, can keep a write to it waiting, as
    /// on MinIO. There, a write that is cancelled can also destroy the object that it would replace.
    fn has_blocking_reads(&self) -> bool {
        false
    }

    /// Makes a visible object durable: on a directory and on MinIO, its writer may have died before
    /// it did so. Sends no request to other servers. Fails with `ObjectNotFound` if it finds the object absent.
    async fn sync(&self, path: &str) -> Result<()>;

    /// Makes all visible objects and all completed deletions durable, also those of other programs.
    /// On a directory, it waits for all unwritten data of the file system, so no call with a deadline may use it.
    async fn sync_all(&self) -> Result<()>;

    /// Paths that together reach all drives of a MinIO. No object has one of them.
    async fn list_flush_paths(&self) -> Result<Vec<String>> {
        Ok(crate::s3::erasure_sets::list_default_paths())
    }

    /// As [`Store::put`], for an object that replaces durable data. On MinIO it takes one more read.
    async fn put_and_confirm(&self, path: &str, content: Bytes) -> Result<()> {
        self.put(path, content).await
    }

    /// Succeeds if the object is absent, too. A power failure may undo it until [`Store::sync_all`].
    async fn delete(&self, path: &str) -> Result<()>;

    /// Lists the objects below `prefix` at any depth whose paths are greater than `after`, in
    /// ascending byte order. Skips directory markers and names that fail [`validate_path`].
    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing;

    /// Whether [`Self::list_after`] is known to start at `after`. Otherwise it may read all objects below
    /// its prefix before it yields the first one.
    fn has_listing_offsets(&self) -> bool {
        true
    }

    /// Lists the names of the directories directly below `prefix`, in no particular order. A
    /// listed directory may hold no object.
    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>>;

    /// Returns this store with its requests in `class`. Only a
    /// [`LimitedStore`](crate::LimitedStore) tells classes apart.
    fn with_class(self: Arc<Self>, class: StoreClass) -> Arc<dyn Store>;

    /// Waits until the class has room for requests of about `size_bytes`, which count until the permit
    /// is dropped. So work can wait before it takes memory or CPU time. A task that waits here while it
    /// holds a permit of the same class can deadlock.
    async fn reserve_capacity(&self, _size_bytes: usize) -> StorePermit {
        StorePermit::default()
    }

    /// As [`Store::reserve_capacity`] for a client's call, which fails with `Overloaded` if its wait is
    /// long and the store is congested.
    async fn admit_call(&self, _size_bytes: usize) -> Result<StorePermit> {
        Ok(StorePermit::default())
    }

    /// Whether requests meet a queue in the store or the network. That is measured only while some
    /// [`StorePermit`] is held.
    fn is_link_full(&self) -> bool {
        false
    }

    /// Reads a whole object that is expected to exist. Fails with `ObjectNotFound` if it is absent.
    ///
    /// A killed writer can leave an object on MinIO that rejects a put-if-absent and that reads miss.
    /// This call repairs it. It fails with `Unavailable` if too few drives of the object are online.
    async fn get(&self, path: &str) -> Result<Bytes> {
        self.get_if_present(path).await?.ok_or_else(|| create_not_found_error(path))
    }

    /// As [`Store::get_if_present`], for a caller that acts on a miss. On MinIO, it has the checks and the
    /// repair of [`Store::get`].
    async fn get_or_confirm_absence(&self, path: &str) -> Result<Option<Bytes>> {
        if !self.has_blocking_reads() {
            return self.get_if_present(path).await;
        }
        match self.get(path).await {
            Err(error) if error.kind() == ErrorKind::ObjectNotFound => Ok(None),
            content => content.map(Some),
        }
    }

    /// Whether the object exists. A miss is checked as in [`Store::get_or_confirm_absence`].
    async fn confirm_presence(&self, path: &str) -> Result<bool> {
        Ok(self.head(path).await?.is_some()
            || self.has_blocking_reads() && self.get_or_confirm_absence(path).await?.is_some())
    }

    /// Lists all objects below `prefix`.
    fn list(&self, prefix: &str) -> Listing {
        self.list_after(prefix, None)
    }

    /// Collects [`Store::list`].
    async fn list_all(&self, prefix: &str) -> Result<Vec<ObjectMetadata>> {
        self.list(prefix).try_collect().await
    }
}

/// Returns an unused path at each call.
pub type PathFactory = Box<dyn Fn() -> Arc<str> + Send + Sync>;

/// A path and its content.
pub type NewObject = (Arc<str>, Bytes);

/// Returns an object with an unused path at each call.
pub type ObjectFactory = Box<dyn Fn() -> NewObject + Send + Sync>;

/// Sends the last request of a put-if-absent. It may be repeated, also concurrently.
pub type PutCompletion = Arc<dyn Fn() -> BoxFuture<'static, Result<PutOutcome>> + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncCaller {
    Writer,
    /// Its sync succeeds if MinIO refuses writes, because the node must still answer searches.
    Reader,
}

pub type Listing = BoxStream<'static, Result<ObjectMetadata>>;

#[derive(Clone, Debug)]
pub struct Part {
    /// Parts are numbered from zero, in the order of their offsets.
    pub index: usize,
    pub offset: u64,
    pub content: Bytes,
}

/// An object that is written in parts, in any order. It is invisible until [`Multipart::complete`],
/// and dropping it discards the parts. Both calls may be repeated, also concurrently.
#[async_trait]
pub trait Multipart: Send + Sync + 'static {
    async fn put_part(&self, part: Part) -> Result<()>;

    /// Whether a stored part stays valid if another attempt of it arrives late or is cancelled.
    fn allows_hedged_parts(&self) -> bool {
        true
    }

    /// Creates or replaces the object, durably. Every part must have been put.
    async fn complete(&self) -> Result<()>;
}

/// Accepts segments joined by `/` that cannot name anything outside the store's root.
pub fn validate_path(path: &str) -> Result<()> {
    let reason = if path.len() > MAX_PATH_SIZE_BYTES {
        "is longer than 1024 bytes"
    } else if crate::split_source_path(path).is_some() {
        "is not relative to the store, and is below no --source of the node"
    } else if path.split('/').any(|segment| matches!(segment, "" | "." | "..")) {
        "has a segment that is empty, \".\" or \"..\""
    } else if path.bytes().any(|byte| byte.is_ascii_control()) {
        "contains a control character"
    } else {
        return Ok(());
    };
    Err(Error::invalid_argument(format!("path {path:?} {reason}")))
}

pub(crate) fn validate_prefix(prefix: &str) -> Result<()> {
    if prefix.is_empty() { Ok(()) } else { validate_path(prefix) }
}

/// What the paths below `prefix` start with.
pub(crate) fn format_directory(prefix: &str) -> String {
    if prefix.is_empty() { String::new() } else { format!("{prefix}/") }
}

pub(crate) fn create_not_found_error(path: &str) -> Error {
    Error::new(ErrorKind::ObjectNotFound, format!("object {path:?} does not exist"))
}

pub(crate) fn create_range_error(path: &str, range: &Range<u64>) -> Error {
    Error::corrupt(format!("object {path:?} does not contain the byte range {range:?}"))
}

/// The source of the error for an object that exists, but whose content the drives do not return.
#[derive(Debug, thiserror::Error)]
pub(crate) enum UnreadableObject {
    #[error("some of its drives are offline or have lost it")]
    OfflineDrives,
    #[error("{0}")]
    ReadFailure(io::Error),
}

/// This is not damage, because callers go on without a damaged object, and this one can come back.
pub(crate) fn create_unreadable_error(path: &str, cause: UnreadableObject) -> Error {
    Error::unavailable(format!("the store lists {path:?}, but cannot read it")).with_source(cause)
}

/// The source of the error for a failed `fsync` of data that another program wrote.
#[derive(Debug, thiserror::Error)]
#[error("the disk has not stored the data: {0}")]
pub(crate) struct FailedWriteback(pub io::Error);

/// Makes an error of [`Store::sync`] or [`Store::sync_all`] final if the disk lacks data. The kernel reports
/// that only once, so the repeat that a client sends after 503 would succeed although the data is lost.
pub fn reject_failed_writeback(error: Error) -> Error {
    match error.get_source::<FailedWriteback>() {
        Some(_) => {
            Error::invalid_argument(format!("{error}. Repair the disk, and write that data again"))
        }
        None => error,
    }
}

/// Whether an object may never be readable again. That is a reason to rebuild a derived object, but
/// only [`Error::is_damage`] is one to give up its content.
pub fn is_damaged_or_unreadable(error: &Error) -> bool {
    error.is_damage() || error.get_source::<UnreadableObject>().is_some()
}

/// Reads `range`, which ends with an envelope. Fails with `Corrupt` if that was written to another path.
pub async fn read_envelopes(store: &dyn Store, path: &str, range: Range<u64>) -> Result<Bytes> {
    let bytes = store.get_range(path, range).await?;
    PathTag::check_read(path, &bytes).map(|()| bytes)
}
