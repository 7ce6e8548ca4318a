//! A store for bulk work, whose transfers take only what the store and the network have to spare.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::RemoteHandle;
use vlake_core::{Environment, Result};

use crate::{
    Listing, Multipart, ObjectMetadata, Pacer, Pacing, Part, PutOutcome, Store, run_pacers,
};

/// A transfer counts as one request for each of these, so that the limit also bounds the bytes.
const REQUEST_SIZE_BYTES: u64 = 1 << 20;

/// Paces reads, puts and uploads. Conditional puts and requests without content pass at once.
pub struct PacedStore {
    inner: Arc<dyn Store>,
    transfers: Transfers,
    _sampling: RemoteHandle<()>,
}

#[derive(Clone)]
struct Transfers {
    environment: Environment,
    pacer: Arc<Pacer>,
}

impl Transfers {
    /// Each transfer is a task. In a buffered stream that is not polled, it would keep its permit
    /// from the request that the stream's consumer waits for.
    fn spawn<T: Send + 'static>(
        &self,
        size_bytes: u64,
        transfer: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (pacer, weight) = (self.pacer.clone(), size_bytes.div_ceil(REQUEST_SIZE_BYTES).max(1));
        self.environment.spawn_scoped(async move {
            let _permit = pacer.acquire_weighted_permit(false, weight as usize).await;
            transfer.await
        })
    }
}

impl PacedStore {
    pub fn new(inner: Arc<dyn Store>, environment: Environment, pacing: Pacing) -> Self {
        let pacer = Arc::new(Pacer::new(pacing));
        let (task_pacer, store) = (pacer.clone(), inner.clone());
        let _sampling =
            environment.spawn_scoped(async move { run_pacers(&*store, &[&task_pacer]).await });
        Self { inner, transfers: Transfers { environment, pacer }, _sampling }
    }
}

#[async_trait]
impl Store for PacedStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let (store, path) = (self.inner.clone(), path.to_owned());
        self.transfers.spawn(0, async move { store.get_if_present(&path).await }).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let (store, path) = (self.inner.clone(), path.to_owned());
        let size_bytes = range.end.saturating_sub(range.start);
        self.transfers.spawn(size_bytes, async move { store.get_range(&path, range).await }).await
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        self.inner.head(path).await
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        let (store, path, size_bytes) = (self.inner.clone(), path.to_owned(), content.len() as u64);
        self.transfers.spawn(size_bytes, async move { store.put(&path, content).await }).await
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.inner.put_if_absent(path, content).await
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        let inner = self.inner.start_multipart(path).await?;
        Ok(Arc::new(PacedMultipart { inner, transfers: self.transfers.clone() }))
    }

    fn get_min_part_size_bytes(&self) -> usize {
        self.inner.get_min_part_size_bytes()
    }

    fn has_blocking_reads(&self) -> bool {
        self.inner.has_blocking_reads()
    }

    async fn sync(&self, path: &str) -> Result<()> {
        self.inner.sync(path).await
    }

    async fn delete(&self, path: &str) -> Result<()> {
        self.inner.delete(path).await
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        self.inner.list_after(prefix, after)
    }

    fn with_class(self: Arc<Self>, _class: crate::StoreClass) -> Arc<dyn Store> {
        self
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        self.inner.list_directories(prefix).await
    }
}

struct PacedMultipart {
    inner: Arc<dyn Multipart>,
    transfers: Transfers,
}

#[async_trait]
impl Multipart for PacedMultipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        let (inner, size_bytes) = (self.inner.clone(), part.content.len() as u64);
        self.transfers.spawn(size_bytes, async move { inner.put_part(part).await }).await
    }

    async fn complete(&self) -> Result<()> {
        self.inner.complete().await
    }
}
