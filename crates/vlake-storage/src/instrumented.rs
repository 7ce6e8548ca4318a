//! The wrapper through which a node reaches its store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_core::{Environment, Error, ErrorKind, Result};

use crate::limiter::TransientFailure;
use crate::progress::Progress;
use crate::request::{Outcome, RequestMeter};
use crate::store::UnreadableObject::OfflineDrives;
use crate::store::{
    FailedWriteback, LIST_PAGE_SIZE, create_not_found_error, create_unreadable_error,
};
use crate::{
    Fault, LatencyProfile, Listing, Multipart, ObjectMetadata, Part, PutCompletion, PutOutcome,
    Request, RequestKind, RequestTotals, Store, StoreClass, SyncCaller,
};

/// How long a request takes to fail during an outage.
const OUTAGE_DELAY: Duration = Duration::from_millis(100);

type FaultHook = Arc<dyn Fn(Request<'_>) -> Option<Fault> + Send + Sync>;
type TransferHook = Arc<dyn Fn(RequestKind, usize) -> BoxFuture<'static, ()> + Send + Sync>;

/// Counts and times each request, and injects latency and faults, which are off at first and can
/// change at any time. Clones share all of these.
#[derive(Clone)]
pub struct InstrumentedStore {
    shared: Arc<Shared>,
}

struct Shared {
    inner: Arc<dyn Store>,
    environment: Environment,
    injection: RwLock<Injection>,
    meters: [RequestMeter; RequestKind::LABELS.len()],
}

#[derive(Clone, Default)]
struct Injection {
    latency: Option<LatencyProfile>,
    is_outage: bool,
    has_blocking_reads: bool,
    hook: Option<FaultHook>,
    transfer_hook: Option<TransferHook>,
}

impl InstrumentedStore {
    /// Install the metrics recorder first. A [`Fault::ApplyLater`] is a task of `environment`.
    pub fn new(inner: Arc<dyn Store>, environment: Environment) -> Self {
        let meters = RequestKind::LABELS.map(RequestMeter::new);
        Self {
            shared: Arc::new(Shared { inner, environment, injection: RwLock::default(), meters }),
        }
    }

    pub fn get_totals(&self, kind: RequestKind) -> RequestTotals {
        self.shared.meters[kind as usize].get_totals()
    }

    pub fn set_latency(&self, latency: Option<LatencyProfile>) {
        self.shared.injection.write().latency = latency;
    }

    /// During an outage every request fails without effect.
    pub fn set_outage(&self, is_outage: bool) {
        self.shared.injection.write().is_outage = is_outage;
    }

    /// Changes only what [`Store::has_blocking_reads`] reports.
    pub fn declare_blocking_reads(&self) {
        self.shared.injection.write().has_blocking_reads = true;
    }

    /// `hook` sees each request before it is sent, outages aside. It replaces the previous hook.
    pub fn set_fault_hook(
        &self,
        hook: impl Fn(Request<'_>) -> Option<Fault> + Send + Sync + 'static,
    ) {
        self.shared.injection.write().hook = Some(Arc::new(hook));
    }

    /// Each response waits for `hook(kind, size_bytes)`, which stands for a link of limited capacity.
    pub fn set_transfer_hook(
        &self,
        hook: impl Fn(RequestKind, usize) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        self.shared.injection.write().transfer_hook = Some(Arc::new(hook));
    }

    pub fn clear_fault_hook(&self) {
        self.shared.injection.write().hook = None;
    }

    /// Runs `operation` under the current injection, and records it. `classify` describes a
    /// successful response. `divert` may handle a fault that only some requests support.
    async fn run<T>(
        &self,
        request: Request<'_>,
        operation: impl Future<Output = Result<T>>,
        classify: impl FnOnce(&T) -> Outcome,
        divert: impl FnOnce(Fault) -> Option<T>,
    ) -> Result<T> {
        let started_at = Instant::now();
        let Injection { latency, is_outage, hook, transfer_hook, .. } =
            self.shared.injection.read().clone();
        let latency = latency
            .map(|profile| profile.sample(request.kind, &mut self.shared.environment.create_rng()));
        let fault = if is_outage {
            sleep(OUTAGE_DELAY).await;
            Some(Fault::Fail)
        } else {
            hook.and_then(|hook| hook(request))
        };
        if let Some(latency) = &latency {
            wait_until(started_at + latency.get_arrival_delay()).await;
        }
        let create_error = || {
            Error::unavailable(format!("injected failure of {:?} {:?}", request.kind, request.path))
        };
        let result = match fault {
            None => operation.await,
            Some(Fault::FailAfterApply) => operation.await.and_then(|_| Err(create_error())),
            Some(Fault::FailAsWriteback) => {
                let cause = FailedWriteback(std::io::ErrorKind::StorageFull.into());
                Err(Error::unavailable("injected failure").with_source(cause))
            }
            Some(Fault::FailAsUnreadable) => {
                Err(create_unreadable_error(request.path, OfflineDrives))
            }
            Some(Fault::Throttle) => {
                let failure = TransientFailure { is_throttling: true, cause: "SlowDown".into() };
                Err(create_error().with_source(failure))
            }
            Some(Fault::PauseBefore(pause)) => {
                pause.await;
                operation.await
            }
            Some(Fault::Hold(pause)) => {
                Progress::get_current().run_reliable_step(pause).await;
                operation.await
            }
            Some(Fault::HoldAfter(pause)) => {
                let result = operation.await;
                Progress::get_current().run_reliable_step(pause).await;
                result
            }
            Some(Fault::PauseAfter(pause)) => {
                let result = operation.await;
                pause.await;
                result
            }
            Some(fault) => divert(fault).ok_or_else(create_error),
        };
        let outcome = match &result {
            Ok(response) => classify(response),
            Err(error) if error.kind() == ErrorKind::ObjectNotFound => Outcome::Missed,
            Err(_) => Outcome::Failed,
        };
        if let Some(hook) = transfer_hook {
            let size_bytes =
                if let Outcome::Transferred { size_bytes } = outcome { size_bytes } else { 0 };
            Progress::get_current().run_reliable_step(hook(request.kind, size_bytes)).await;
        }
        if let Some(latency) = &latency {
            if let Outcome::Transferred { .. } = outcome {
                wait_until(started_at + latency.get_duration(transfer(0))).await;
                let transfer = wait_until(started_at + latency.get_duration(outcome));
                Progress::get_current().run_reliable_step(transfer).await;
            } else {
                wait_until(started_at + latency.get_duration(outcome)).await;
            }
        }
        self.shared.meters[request.kind as usize].record(outcome, started_at.elapsed());
        result
    }

    /// Runs a request for which only the faults of [`Self::run`] make sense.
    async fn run_plain<T>(
        &self,
        kind: RequestKind,
        path: &str,
        operation: impl Future<Output = Result<T>>,
        classify: impl FnOnce(&T) -> Outcome,
    ) -> Result<T> {
        self.run(Request { kind, path, content: None }, operation, classify, |_| None).await
    }

    /// Runs a put, put-if-absent or delete.
    async fn run_write(
        &self,
        kind: RequestKind,
        path: &str,
        content: Option<Bytes>,
    ) -> Result<PutOutcome> {
        let request = Request { kind, path, content: content.as_ref() };
        let operation = request.apply_write(&*self.shared.inner);
        let classify = |_: &_| transfer(content.as_ref().map_or(0, Bytes::len));
        self.run(request, operation, classify, |fault| match fault {
            Fault::Reject if kind == RequestKind::PutIfAbsent => Some(PutOutcome::Rejected),
            Fault::ApplyLater(delay) => {
                let (inner, path, content) =
                    (self.shared.inner.clone(), path.to_owned(), content.clone());
                self.shared.environment.spawn(async move {
                    sleep(delay).await;
                    let request = Request { kind, path: &path, content: content.as_ref() };
                    request.apply_write(&*inner).await.ok();
                });
                None
            }
            _ => None,
        })
        .await
    }
}

/// Unlike `sleep_until`, does not round a past deadline up to the next timer tick.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

fn describe_get(content: &Option<Bytes>) -> Outcome {
    content.as_ref().map_or(Outcome::Missed, |content| transfer(content.len()))
}

fn describe_head(object: &Option<ObjectMetadata>) -> Outcome {
    object.as_ref().map_or(Outcome::Missed, |_| transfer(0))
}

fn transfer(size_bytes: usize) -> Outcome {
    Outcome::Transferred { size_bytes }
}

#[async_trait]
impl Store for InstrumentedStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let operation = self.shared.inner.get_if_present(path);
        self.run_plain(RequestKind::Get, path, operation, describe_get).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let operation = self.shared.inner.get_range(path, range);
        self.run_plain(RequestKind::Get, path, operation, |content| transfer(content.len())).await
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        self.run_plain(RequestKind::Head, path, self.shared.inner.head(path), describe_head).await
    }

    async fn get(&self, path: &str) -> Result<Bytes> {
        let get = async {
            match self.shared.inner.get(path).await {
                Err(error) if error.kind() == ErrorKind::ObjectNotFound => Ok(None),
                result => result.map(Some),
            }
        };
        let content = self.run_plain(RequestKind::Get, path, get, describe_get).await?;
        content.ok_or_else(|| create_not_found_error(path))
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        self.run_write(RequestKind::Put, path, Some(content)).await.map(drop)
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.run_write(RequestKind::PutIfAbsent, path, Some(content)).await
    }

    async fn put_in_one_request(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        let request = Request { kind: RequestKind::Put, path, content: Some(&content) };
        let operation = self.shared.inner.put_in_one_request(path, content.clone());
        self.run(request, operation, |_| transfer(content.len()), |_| None).await
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        let inner = self.shared.inner.start_multipart(path).await?;
        Ok(Arc::new(InstrumentedMultipart { store: self.clone(), path: path.to_owned(), inner }))
    }

    fn get_min_part_size_bytes(&self) -> usize {
        self.shared.inner.get_min_part_size_bytes()
    }

    async fn wait_for_cancelled_writes(&self) {
        self.shared.inner.wait_for_cancelled_writes().await;
    }

    async fn remove_abandoned_uploads(&self) -> Result<()> {
        self.shared.inner.remove_abandoned_uploads().await
    }

    async fn check_atomicity(&self) -> Result<()> {
        self.shared.inner.check_atomicity().await
    }

    fn has_listing_offsets(&self) -> bool {
        self.shared.inner.has_listing_offsets()
    }

    fn prepare_put_if_absent(&self, path: &str) {
        self.shared.inner.prepare_put_if_absent(path);
    }

    /// Only the completion counts as a request.
    async fn stage_put_if_absent(
        self: Arc<Self>,
        path: Arc<str>,
        content: Bytes,
    ) -> Result<Option<PutCompletion>> {
        let stage = self.shared.inner.clone().stage_put_if_absent(path.clone(), content.clone());
        let Some(complete) = stage.await? else { return Ok(None) };
        Ok(Some(Arc::new(move || {
            let (store, path, content) = (self.clone(), path.clone(), content.clone());
            let completion = complete();
            Box::pin(async move {
                let kind = RequestKind::PutIfAbsent;
                let request = Request { kind, path: &path, content: Some(&content) };
                store.run(request, completion, |_| transfer(content.len()), |_| None).await
            })
        })))
    }

    async fn sync_immutable(&self, path: &str, caller: SyncCaller) -> Result<()> {
        let operation = self.shared.inner.sync_immutable(path, caller);
        self.run_plain(RequestKind::Sync, path, operation, |()| transfer(0)).await
    }

    async fn read_creation_time(&self, path: &str) -> Result<Option<Duration>> {
        self.shared.inner.read_creation_time(path).await
    }

    fn get_bucket_name(&self) -> &str {
        self.shared.inner.get_bucket_name()
    }

    fn has_blocking_reads(&self) -> bool {
        self.shared.injection.read().has_blocking_reads || self.shared.inner.has_blocking_reads()
    }

    async fn sync(&self, path: &str) -> Result<()> {
        self.run_plain(RequestKind::Sync, path, self.shared.inner.sync(path), |()| transfer(0))
            .await
    }

    async fn list_flush_paths(&self) -> Result<Vec<String>> {
        self.shared.inner.list_flush_paths().await
    }

    async fn sync_all(&self) -> Result<()> {
        self.run_plain(RequestKind::Sync, "", self.shared.inner.sync_all(), |()| transfer(0)).await
    }

    async fn delete(&self, path: &str) -> Result<()> {
        self.run_write(RequestKind::Delete, path, None).await.map(drop)
    }

    /// Each page is one request.
    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let (inner, prefix) = (self.shared.inner.clone(), Arc::<str>::from(prefix));
        let (store, listed_prefix, after) = (self.clone(), prefix.clone(), after.map(String::from));
        // The listing starts when its first request arrives.
        let objects = async move { inner.list_after(&listed_prefix, after.as_deref()) };
        let pages = stream::try_unfold(Some(objects.flatten_stream().boxed()), move |objects| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let Some(mut objects) = objects else { return Ok::<_, Error>(None) };
                let read_page = objects.by_ref().take(LIST_PAGE_SIZE).try_collect::<Vec<_>>();
                let page =
                    store.run_plain(RequestKind::List, &prefix, read_page, |_| transfer(0)).await?;
                let remainder = (page.len() == LIST_PAGE_SIZE).then_some(objects);
                Ok(Some((stream::iter(page).map(Ok), remainder)))
            }
        });
        pages.try_flatten().boxed()
    }

    fn with_class(self: Arc<Self>, _class: StoreClass) -> Arc<dyn Store> {
        self
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        let operation = self.shared.inner.list_directories(prefix);
        self.run_plain(RequestKind::List, prefix, operation, |_| transfer(0)).await
    }
}

struct InstrumentedMultipart {
    store: InstrumentedStore,
    path: String,
    inner: Arc<dyn Multipart>,
}

#[async_trait]
impl Multipart for InstrumentedMultipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        let content = part.content.clone();
        let request =
            Request { kind: RequestKind::UploadPiece, path: &self.path, content: Some(&content) };
        self.store
            .run(request, self.inner.put_part(part), |()| transfer(content.len()), |_| None)
            .await
    }

    fn allows_hedged_parts(&self) -> bool {
        self.inner.allows_hedged_parts()
    }

    async fn complete(&self) -> Result<()> {
        let operation = self.inner.complete();
        self.store.run_plain(RequestKind::Put, &self.path, operation, |()| transfer(0)).await
    }
}
