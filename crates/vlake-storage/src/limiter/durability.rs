//! Makes writes to MinIO durable.
//!
//! MinIO publishes and deletes an object by a rename, and syncs no directory. The next synchronous write to
//! a drive commits the file system's journal, and so that rename. The start of an upload is such a write,
//! takes no lock, and goes to the drives of its key. See journal/minio-durability.md.
//!
//! That *flush* also succeeds if a power loss has removed the object since its write. So it counts only if it
//! ends within [`MIN_RESTART_DURATION`] of a time at which the object existed, or if a later read finds the
//! object. Only that read is a proof, so it follows each write whose loss would destroy earlier data. See
//! journal/minio-flush-confirmation.md.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use vlake_core::{Error, Result};

use super::{LimitedStore, LostUpload, describe_write};
use crate::{Store, SyncCaller};

const FLUSH_CONCURRENCY: usize = 12;
/// A lower bound of the time in which a machine boots after a power loss, and starts MinIO.
const MIN_RESTART_DURATION: Duration = Duration::from_secs(1);
/// A flush that starts later than this after the write has a concurrent read, so that none has to follow it.
const MAX_WRITE_AGE: Duration = Duration::from_millis(500);
/// The objects that are overwritten with another content of the same size are smaller.
const MAX_COMPARED_SIZE_BYTES: usize = 1 << 20;
const READ_HEDGE_DELAY: Duration = Duration::from_millis(100);

/// What a read compares, because a power loss can also restore the object that a write has replaced.
#[derive(Clone)]
pub(super) enum ExpectedObject {
    Any,
    SizeBytes(u64),
    Content(Bytes),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ObjectState {
    Intact,
    Absent,
    Different,
}

impl ExpectedObject {
    pub fn from_content(content: &Bytes) -> Self {
        match content.len() <= MAX_COMPARED_SIZE_BYTES {
            true => Self::Content(content.clone()),
            false => Self::SizeBytes(content.len() as u64),
        }
    }

    async fn read_state(&self, store: &dyn Store, path: &str) -> Result<ObjectState> {
        let is_equal = match self {
            Self::Any => store.confirm_presence(path).await?.then_some(true),
            Self::SizeBytes(size) => store.head(path).await?.map(|it| it.size_bytes == *size),
            Self::Content(content) => store.get_if_present(path).await?.map(|it| it == content),
        };
        Ok(match is_equal {
            Some(true) => ObjectState::Intact,
            Some(false) => ObjectState::Different,
            None => ObjectState::Absent,
        })
    }
}

/// The request that flushes the drives of a path.
#[derive(Clone, Copy)]
pub(super) enum FlushRequest {
    StartUpload,
    Sync,
    SyncImmutable(SyncCaller),
}

impl FlushRequest {
    async fn send_request(self, store: &dyn Store, path: &str) -> Result<()> {
        match self {
            // Dropping the upload aborts it.
            Self::StartUpload => store.start_multipart(path).await.map(drop),
            Self::Sync => store.sync(path).await,
            Self::SyncImmutable(caller) => store.sync_immutable(path, caller).await,
        }
    }
}

/// The paths and the start times of the last unflushed puts, whose flushes need no read.
#[derive(Default)]
pub(super) struct RecentPuts(Mutex<VecDeque<(Arc<str>, Instant)>>);

impl RecentPuts {
    pub fn record_put(&self, path: Arc<str>, started_at: Instant) {
        let mut puts = self.0.lock();
        while puts.front().is_some_and(|(_, started_at)| started_at.elapsed() >= MAX_WRITE_AGE) {
            puts.pop_front();
        }
        puts.push_back((path, started_at));
    }

    pub fn find_start_time(&self, path: &str) -> Option<Instant> {
        self.0.lock().iter().rfind(|put| *put.0 == *path).map(|put| put.1)
    }
}

pub(super) fn create_loss_error(path: &str) -> Error {
    let cause = "the object is absent or different after its flush, as after a power loss";
    Error::unavailable(format!("the store has lost the write of {path:?}"))
        .with_source(LostUpload(cause.into()))
}

/// Repeats a read that is silent for [`READ_HEDGE_DELAY`] after the end of `write`. The caller's hedge would
/// come after three writes, and repeat `write` too.
pub(crate) async fn join_with_hedged_read<W, F: Future>(
    write: impl Future<Output = W>,
    create_read: impl Fn() -> F,
) -> (W, F::Output) {
    let (sender, write_end) = oneshot::channel();
    let hedge = async {
        write_end.await.ok();
        sleep(READ_HEDGE_DELAY).await;
        create_read().await
    };
    let read = async { future::select(pin!(create_read()), pin!(hedge)).await.factor_first().0 };
    future::join(write.inspect(|_| sender.send(()).unwrap_or(())), read).await
}

impl LimitedStore {
    /// Makes the object at `path` durable if the result is `Intact`. `written_at` is the start of the request
    /// that has stored it, if that is known. An object at a fenced path counts as intact.
    pub(super) async fn flush_and_confirm(
        &self,
        path: &str,
        request: FlushRequest,
        expected: ExpectedObject,
        written_at: Option<Instant>,
    ) -> Result<ObjectState> {
        if !self.has_blocking_reads() {
            return Ok(ObjectState::Intact);
        }
        let confirms_each_flush = self.confirms_each_flush;
        let attempt = move |store: Arc<dyn Store>, path: Arc<str>| {
            let expected = expected.clone();
            async move {
                let read_state = || expected.read_state(&*store, &path);
                let flush = request.send_request(&*store, &path).map_ok(|()| Instant::now());
                if confirms_each_flush {
                    return flush.and_then(|_| read_state()).await;
                }
                let (existed_at, (flushed_at, state)) =
                    match written_at.filter(|time| time.elapsed() < MAX_WRITE_AGE) {
                        Some(time) => (time, (flush.await, Ok(ObjectState::Intact))),
                        None => (Instant::now(), join_with_hedged_read(flush, read_state).await),
                    };
                if flushed_at? < existed_at + MIN_RESTART_DURATION {
                    state
                } else {
                    read_state().await
                }
            }
        };
        let state = self.run_on_path(path, describe_write(0), attempt).await?;
        Ok(if self.fence.is_fenced(path) { ObjectState::Intact } else { state })
    }

    /// For an object that the caller has just read.
    pub(super) async fn sync_existing_object(
        &self,
        path: &str,
        request: FlushRequest,
    ) -> Result<()> {
        let (expected, read_at) = (ExpectedObject::Any, Some(Instant::now()));
        match self.flush_and_confirm(path, request, expected, read_at).await? {
            ObjectState::Intact => Ok(()),
            _ => Err(create_loss_error(path)),
        }
    }

    /// For the object of a put-if-absent that began at `started_at`.
    pub(super) async fn sync_created_object(
        &self,
        path: &str,
        content: &Bytes,
        started_at: Instant,
    ) -> Result<ObjectState> {
        // The object of another writer can have the same size, so the whole content is compared.
        let expected = ExpectedObject::Content(content.clone());
        let request = FlushRequest::SyncImmutable(SyncCaller::Writer);
        self.flush_and_confirm(path, request, expected, Some(started_at)).await
    }

    pub(super) async fn flush_all_drives(&self) -> Result<()> {
        if !self.has_blocking_reads() {
            return Ok(());
        }
        let list_paths = |store: Arc<dyn Store>, _| async move { store.list_flush_paths().await };
        let paths = self.run_on_path("", describe_write(0), list_paths).await?;
        let flush = |path: String| async move { self.start_upload(&path).await.map(drop) };
        stream::iter(paths).map(flush).buffer_unordered(FLUSH_CONCURRENCY).try_collect().await
    }
}
