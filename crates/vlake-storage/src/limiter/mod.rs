//! The one wrapper through which a node's requests reach the store.
//!
//! - [`attempts`] repeats a request that is late, throttled or has failed for a passing reason.
//! - [`limits`] keeps a limit on the cost in flight for each [`StoreClass`], and adapts it to the
//!   store's latency and throttling. Requests beyond it wait in a [`queue`].
//! - [`inactivity`] tells a call whether its pending request is slow or stalled.
//! - [`fence`] discards the writes that a purge has made garbage.
//! - [`Store::admit_call`] makes a whole call wait before its first request, and sheds it there.
//!
//! See journal/store-limiter.md.

mod attempts;
mod classes;
mod commit_puts;
mod durability;
mod fence;
mod inactivity;
mod latencies;
mod limits;
mod queue;
mod uploads;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, RemoteHandle};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use vlake_core::{Environment, Error, Resource, Result};

pub(crate) use self::attempts::TransientFailure;
use self::attempts::{Direction, RequestShape, run_attempts};
pub use self::classes::StoreClass;
pub(crate) use self::durability::join_with_hedged_read;
use self::durability::{ExpectedObject, FlushRequest, ObjectState, RecentPuts, create_loss_error};
pub use self::fence::PathFilter;
use self::fence::WriteFence;
use self::inactivity::RequestMonitor;
pub use self::limits::StorePermit;
use self::limits::{Limiter, Stage, UPDATE_INTERVAL};
pub(crate) use self::uploads::LostUpload;
use self::uploads::{LimitedMultipart, MAX_LOST_UPLOAD_COUNT};
use crate::progress::Progress;
use crate::store::LIST_PAGE_SIZE;
use crate::{
    Listing, Multipart, NewObject, ObjectFactory, ObjectMetadata, PathFactory, PutOutcome, Store,
    SyncCaller, Upload,
};

/// A larger put goes in parts, so that each can be limited and repeated by itself.
const MAX_PUT_SIZE_BYTES: usize = 8 << 20;
/// How much of a large put is in flight at once.
const PUT_WINDOW_SIZE_BYTES: usize = 4 * MAX_PUT_SIZE_BYTES;
/// Larger work takes turns with the rest, part by part, in the queue of requests.
const MAX_RESERVED_SIZE_BYTES: usize = 4 << 20;
/// Leaves a call most of its deadline for its transfers and its commit.
const MAX_ADMISSION_DELAY: Duration = Duration::from_millis(800);
/// A large call may wait for as long as its bytes take at this rate.
const ADMISSION_BYTES_PER_SECOND: f64 = 32e6;
/// Of the response to a listing.
const PAGE_SIZE_BYTES: u64 = 256 << 10;

/// Clones and the views of [`Store::with_class`] share one limiter.
#[derive(Clone)]
pub struct LimitedStore {
    inner: Arc<dyn Store>,
    limiter: Arc<Limiter>,
    class: StoreClass,
    fence: Arc<WriteFence>,
    min_timeout: Duration,
    confirms_each_flush: bool,
    recent_puts: Arc<RecentPuts>,
    _controller: Arc<RemoteHandle<()>>,
}

impl LimitedStore {
    /// Its requests are in [`StoreClass::Commit`].
    pub fn new(inner: Arc<dyn Store>, environment: Environment) -> Self {
        let limiter = Arc::new(Limiter::new(environment.clone()));
        let controller = environment.spawn_critical(limiter.clone().run_controller(inner.clone()));
        let (class, fence) = (StoreClass::Commit, Arc::default());
        Self {
            inner,
            limiter,
            class,
            fence,
            min_timeout: Duration::ZERO,
            confirms_each_flush: false,
            recent_puts: Arc::default(),
            _controller: Arc::new(controller),
        }
    }

    /// For a store that may be much slower than the node's own. A call outlasts a silence of its requests for
    /// `min_timeout`.
    #[must_use]
    pub fn with_inactivity_timeout(self, min_timeout: Duration) -> Self {
        Self { min_timeout, ..self }
    }

    /// On MinIO, a read follows each flush, however prompt. See [`durability`].
    #[must_use]
    pub fn with_confirmed_flushes(self) -> Self {
        Self { confirms_each_flush: true, ..self }
    }

    /// Whether every request has failed for a while, as after the expiry of the credentials.
    pub fn is_failing(&self) -> bool {
        self.limiter.is_failing()
    }

    /// `attempt` sends the request once.
    async fn run_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        shape: RequestShape,
        attempt: impl Fn() -> F + Send + Sync + 'static,
    ) -> Result<T> {
        let Self { ref limiter, class, min_timeout, .. } = *self;
        let (progress, attempt) = (Progress::default(), Arc::new(attempt));
        let monitor =
            RequestMonitor { limiter, class, shape, progress: progress.clone(), min_timeout };
        if class == StoreClass::Commit {
            let request = pin!(run_attempts(limiter, class, shape, None, progress, &*attempt));
            return monitor.run_request(request, attempt.clone()).await;
        }
        // A task, because in a buffered stream that is not polled, the request would keep its permit
        // from the one that the stream's consumer waits for.
        let (task_limiter, task_attempt) = (limiter.clone(), attempt.clone());
        let request = limiter.environment.spawn_scoped(async move {
            let cost = class.compute_cost(shape.reads_content, shape.size_bytes);
            progress.set_queued(true);
            let permit = task_limiter.acquire_permit(class, Stage::Request, cost).await;
            progress.set_queued(false);
            run_attempts(&task_limiter, class, shape, Some(permit), progress, &*task_attempt).await
        });
        monitor.run_request(request, attempt).await
    }

    async fn run_on_path<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        path: &str,
        shape: RequestShape,
        attempt: impl Fn(Arc<dyn Store>, Arc<str>) -> F + Send + Sync + 'static,
    ) -> Result<T> {
        let (inner, path) = (self.inner.clone(), Arc::<str>::from(path));
        self.run_request(shape, move || attempt(inner.clone(), path.clone())).await
    }

    /// The first attempt continues `listing`, and the others start a new one at the same position.
    async fn read_page(
        &self,
        prefix: &str,
        after: Option<String>,
        listing: Option<Listing>,
    ) -> Result<(Vec<ObjectMetadata>, Listing)> {
        let listing = Mutex::new(listing);
        let attempt = move |store: Arc<dyn Store>, prefix: Arc<str>| {
            let listing = listing.lock().take();
            let mut listing =
                listing.unwrap_or_else(|| store.list_after(&prefix, after.as_deref()));
            async move { Ok((listing.by_ref().take(LIST_PAGE_SIZE).try_collect().await?, listing)) }
        };
        let shape = RequestShape { lists_objects: true, ..describe_lookup(PAGE_SIZE_BYTES) };
        self.run_on_path(prefix, shape, attempt).await
    }
}

fn describe_read(size_bytes: u64) -> RequestShape {
    RequestShape {
        direction: Direction::Read,
        size_bytes,
        reads_content: true,
        lists_objects: false,
        is_hedged: true,
    }
}

fn describe_lookup(size_bytes: u64) -> RequestShape {
    RequestShape { reads_content: false, ..describe_read(size_bytes) }
}

fn describe_write(size_bytes: usize) -> RequestShape {
    RequestShape {
        direction: Direction::Write,
        size_bytes: size_bytes as u64,
        reads_content: false,
        lists_objects: false,
        is_hedged: true,
    }
}

#[async_trait]
impl Store for LimitedStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        self.run_on_path(path, describe_read(0), |store, path| async move {
            store.get_if_present(&path).await
        })
        .await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let Range { start, end } = range;
        self.run_on_path(
            path,
            describe_read(end.saturating_sub(start)),
            move |store, path| async move { store.get_range(&path, start..end).await },
        )
        .await
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        self.run_on_path(
            path,
            describe_lookup(0),
            |store, path| async move { store.head(&path).await },
        )
        .await
    }

    async fn get(&self, path: &str) -> Result<Bytes> {
        self.run_on_path(
            path,
            describe_read(0),
            |store, path| async move { store.get(&path).await },
        )
        .await
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        // On MinIO only a whole upload can be hedged, so a client's write is one request up to the window.
        let max_request_size_bytes = match self.class {
            StoreClass::Commit | StoreClass::Write => PUT_WINDOW_SIZE_BYTES,
            _ => MAX_PUT_SIZE_BYTES,
        };
        if self.has_blocking_reads() && content.len() <= max_request_size_bytes {
            return self.put_by_multipart(path, content).await;
        }
        if content.len() > MAX_PUT_SIZE_BYTES {
            let (environment, store) = (&self.limiter.environment, Arc::new(self.clone()));
            let mut upload = Upload::new(environment, store, path, PUT_WINDOW_SIZE_BYTES);
            for piece in content.chunks(MAX_PUT_SIZE_BYTES) {
                upload.write(content.slice_ref(piece)).await?;
            }
            return upload.finish().await;
        }
        let fence = self.fence.clone();
        self.run_on_path(path, describe_write(content.len()), move |store, path| {
            let (fence, content) = (fence.clone(), content.clone());
            async move { fence.run_attempt(&path, store.put(&path, content)).await.map(drop) }
        })
        .await
    }

    async fn put_and_confirm(&self, path: &str, content: Bytes) -> Result<()> {
        self.clone().with_confirmed_flushes().put(path, content).await
    }

    async fn restore(&self, path: &str, content: Bytes) -> Result<()> {
        Self { fence: Arc::default(), ..self.clone() }.put(path, content).await
    }

    async fn put_to_new_path(
        &self,
        path: Arc<str>,
        create_path: PathFactory,
        content: Bytes,
    ) -> Result<Arc<str>> {
        if !self.fits_one_request(&content) {
            return self.put(&path, content).await.map(|()| path);
        }
        let object = (path, content.clone());
        let repeated_content = content.clone();
        let create_object = Box::new(move || (create_path(), repeated_content.clone()));
        let path = self.put_in_single_requests(object, create_object).await?;
        if !self.flush_object(&path).await? {
            self.put(&path, content).await?;
        }
        Ok(path)
    }

    async fn put_unsynced(
        &self,
        (path, content): NewObject,
        create_object: ObjectFactory,
    ) -> Result<Arc<str>> {
        match self.fits_one_request(&content) {
            true => self.put_in_single_requests((path, content), create_object).await,
            false => self.put(&path, content).await.map(|()| path),
        }
    }

    async fn flush_object(&self, path: &str) -> Result<bool> {
        let (expected, written_at) = (ExpectedObject::Any, self.recent_puts.find_start_time(path));
        let state = self.flush_and_confirm(path, FlushRequest::StartUpload, expected, written_at);
        Ok(state.await? == ObjectState::Intact)
    }

    async fn put_log_entry(
        &self,
        path: &str,
        content: Bytes,
        prerequisite: BoxFuture<'_, Result<()>>,
    ) -> Result<PutOutcome> {
        if self.has_blocking_reads() {
            return self.put_in_stages(path, content, prerequisite).await;
        }
        prerequisite.await?;
        self.put_if_absent(path, content).await
    }

    /// The catalog hedges its own, because only it can tell whose entry a rejection has met. A check
    /// deletes its object, which the losing attempt of a hedge could create again.
    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        let is_check = path.starts_with(crate::CHECK_PREFIX);
        let is_hedged = self.class != StoreClass::Commit && !is_check;
        let shape = RequestShape { is_hedged, ..describe_write(content.len()) };
        for _ in 0..=MAX_LOST_UPLOAD_COUNT {
            let (started_at, sent_content) = (Instant::now(), content.clone());
            let put = self.run_on_path(path, shape, move |store, path| {
                let content = sent_content.clone();
                async move { store.put_if_absent(&path, content).await }
            });
            let outcome = put.await?;
            if outcome == PutOutcome::Rejected || is_check {
                return Ok(outcome);
            }
            match self.sync_created_object(path, &content, started_at).await? {
                ObjectState::Intact => return Ok(PutOutcome::Created),
                ObjectState::Different => return Ok(PutOutcome::Rejected),
                ObjectState::Absent => {}
            }
        }
        Err(create_loss_error(path))
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        Ok(Arc::new(LimitedMultipart::new(self.clone(), path, self.start_upload(path).await?)))
    }

    fn get_min_part_size_bytes(&self) -> usize {
        self.inner.get_min_part_size_bytes()
    }

    async fn remove_abandoned_uploads(&self) -> Result<()> {
        self.inner.remove_abandoned_uploads().await
    }

    async fn wait_for_cancelled_writes(&self) {
        self.inner.wait_for_cancelled_writes().await;
    }

    /// Counts as one request, because a queue would start the puts of a race at different times.
    async fn check_atomicity(&self) -> Result<()> {
        let shape = RequestShape { is_hedged: false, ..describe_write(0) };
        self.run_on_path("", shape, |store, _| async move { store.check_atomicity().await }).await
    }

    fn has_listing_offsets(&self) -> bool {
        self.inner.has_listing_offsets()
    }

    fn prepare_put_if_absent(&self, path: &str) {
        self.inner.prepare_put_if_absent(path);
    }

    async fn sync_immutable(&self, path: &str, caller: SyncCaller) -> Result<()> {
        if !self.has_blocking_reads() {
            return self.inner.sync_immutable(path, caller).await;
        }
        self.sync_existing_object(path, FlushRequest::SyncImmutable(caller)).await
    }

    async fn read_creation_time(&self, path: &str) -> Result<Option<Duration>> {
        self.inner.read_creation_time(path).await
    }

    fn get_bucket_name(&self) -> &str {
        self.inner.get_bucket_name()
    }

    fn has_blocking_reads(&self) -> bool {
        self.inner.has_blocking_reads()
    }

    /// Only on MinIO is it a request. Otherwise it is never queued, and says nothing about the latency of the store.
    async fn sync(&self, path: &str) -> Result<()> {
        if !self.has_blocking_reads() {
            return self.inner.sync(path).await;
        }
        self.sync_existing_object(path, FlushRequest::Sync).await
    }

    async fn sync_all(&self) -> Result<()> {
        self.inner.sync_all().await?;
        self.flush_all_drives().await
    }

    async fn delete(&self, path: &str) -> Result<()> {
        self.run_on_path(
            path,
            describe_write(0),
            |store, path| async move { store.delete(&path).await },
        )
        .await
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let (store, prefix) = (self.clone(), Arc::<str>::from(prefix));
        let pages = stream::try_unfold(Some((after.map(String::from), None)), move |position| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let Some((after, listing)) = position else { return Result::Ok(None) };
                let (page, listing) = store.read_page(&prefix, after, listing).await?;
                let last_object = page.get(LIST_PAGE_SIZE - 1);
                let position = last_object.map(|object| (Some(object.path.clone()), Some(listing)));
                Ok(Some((stream::iter(page).map(Ok), position)))
            }
        });
        pages.try_flatten().boxed()
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        self.run_on_path(prefix, describe_lookup(PAGE_SIZE_BYTES), |store, prefix| async move {
            store.list_directories(&prefix).await
        })
        .await
    }

    fn with_class(self: Arc<Self>, class: StoreClass) -> Arc<dyn Store> {
        Arc::new(Self { class, ..Arc::unwrap_or_clone(self) })
    }

    async fn reserve_capacity(&self, size_bytes: usize) -> StorePermit {
        if self.class == StoreClass::Commit {
            return StorePermit::default();
        }
        let cost = self.class.compute_cost(true, size_bytes.min(MAX_RESERVED_SIZE_BYTES) as u64);
        self.limiter.acquire_permit(self.class, Stage::Admission, cost).await
    }

    async fn admit_call(&self, size_bytes: usize) -> Result<StorePermit> {
        let transfer_time = Duration::from_secs_f64(size_bytes as f64 / ADMISSION_BYTES_PER_SECOND);
        let (started_at, mut permit) = (Instant::now(), self.reserve_capacity(size_bytes));
        let mut wait_time = MAX_ADMISSION_DELAY.max(transfer_time);
        loop {
            if let Ok(permit) = timeout(wait_time, &mut permit).await {
                return Ok(permit);
            }
            // On an idle store, a burst waits only for the limit to grow.
            if self.limiter.is_congested(self.class) {
                let message = format!(
                    "the store is congested: {size_bytes} bytes waited {:.1?} for earlier transfers",
                    started_at.elapsed()
                );
                return Err(Error::overloaded(Resource::Store, message));
            }
            wait_time = UPDATE_INTERVAL;
        }
    }

    fn is_link_full(&self) -> bool {
        self.limiter.is_link_full()
    }
}
