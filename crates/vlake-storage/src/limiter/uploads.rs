//! Multipart uploads whose requests are limited, hedged and repeated one by one.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_core::Result;

use super::attempts::RequestShape;
use super::durability::{ExpectedObject, FlushRequest, ObjectState, create_loss_error};
use super::fence::OpenUpload;
use super::{LimitedStore, MAX_PUT_SIZE_BYTES, describe_write};
use crate::{Multipart, Part, Store};

/// The number of uploads that one put may lose.
pub(super) const MAX_LOST_UPLOAD_COUNT: usize = 8;

/// The source of an error after which no completion of that upload can store the object.
#[derive(Debug)]
pub(crate) struct LostUpload(pub Box<dyn std::error::Error + Send + Sync>);

impl fmt::Display for LostUpload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for LostUpload {}

impl LimitedStore {
    pub(super) async fn start_upload(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        self.run_on_path(path, describe_write(0), |store, path| async move {
            store.start_multipart(&path).await
        })
        .await
    }

    /// A put of which no request can change the object after its success. Each attempt of a plain put
    /// replaces the object, whereas the first completion of an upload consumes it.
    pub(super) async fn put_by_multipart(&self, path: &str, content: Bytes) -> Result<()> {
        let mut lost_count = 0;
        loop {
            let Some(upload) = self.upload_parts(path, content.clone()).await? else {
                return Ok(());
            };
            let upload = self.fence.register_upload(path, upload);
            let expected = ExpectedObject::from_content(&content);
            match self.complete_upload(upload, content.len(), expected).await {
                Err(error)
                    if error.get_source::<LostUpload>().is_some()
                        && lost_count < MAX_LOST_UPLOAD_COUNT =>
                {
                    lost_count += 1;
                }
                result => return result,
            }
        }
    }

    /// Each attempt has its own upload, so that a late one cannot replace the part of another. It
    /// sends one part, because the failure of any of several would discard the others.
    /// Returns `None` if `path` is fenced.
    async fn upload_parts(&self, path: &str, content: Bytes) -> Result<Option<Arc<dyn Multipart>>> {
        let first_upload = Mutex::new(Some(self.start_upload(path).await?));
        let (shape, fence) = (describe_write(content.len()), self.fence.clone());
        let attempt = move |store: Arc<dyn Store>, path: Arc<str>| {
            let (upload, content) = (first_upload.lock().take(), content.clone());
            let fence = fence.clone();
            async move {
                let put_part = async {
                    let upload = match upload {
                        Some(upload) => upload,
                        None => store.start_multipart(&path).await?,
                    };
                    upload.put_part(Part { index: 0, offset: 0, content }).await?;
                    Ok(upload)
                };
                fence.run_attempt(&path, put_part).await
            }
        };
        self.run_on_path(path, shape, attempt).await
    }

    /// Sends `part`, or without one completes the upload. Does nothing if the upload is fenced.
    async fn run_upload_request(
        &self,
        upload: Arc<OpenUpload>,
        shape: RequestShape,
        part: Option<Part>,
    ) -> Result<()> {
        let fence = self.fence.clone();
        let attempt = move || {
            let (fence, upload, part) = (fence.clone(), upload.clone(), part.clone());
            async move {
                let request = async {
                    match (upload.get_inner(), part) {
                        (Some(inner), Some(part)) => inner.put_part(part).await,
                        (Some(inner), None) => inner.complete().await,
                        (None, _) => Ok(()),
                    }
                };
                fence.run_attempt(&upload.path, request).await.map(drop)
            }
        };
        self.run_request(shape, attempt).await
    }

    /// Counts as `size_bytes`, because the store joins or syncs the parts first.
    async fn complete_upload(
        &self,
        upload: Arc<OpenUpload>,
        size_bytes: usize,
        expected: ExpectedObject,
    ) -> Result<()> {
        let (path, started_at) = (upload.path.clone(), Some(Instant::now()));
        self.run_upload_request(upload, describe_write(size_bytes), None).await?;
        match self.flush_and_confirm(&path, FlushRequest::StartUpload, expected, started_at).await?
        {
            ObjectState::Intact => Ok(()),
            _ => Err(create_loss_error(&path)),
        }
    }
}

pub(super) struct LimitedMultipart {
    store: LimitedStore,
    upload: Arc<OpenUpload>,
    size_bytes: AtomicU64,
}

impl LimitedMultipart {
    pub fn new(store: LimitedStore, path: &str, inner: Arc<dyn Multipart>) -> Self {
        Self { upload: store.fence.register_upload(path, inner), store, size_bytes: 0.into() }
    }
}

#[async_trait]
impl Multipart for LimitedMultipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        self.size_bytes.fetch_max(part.offset + part.content.len() as u64, Ordering::Relaxed);
        // MinIO deletes a stored part when another attempt arrives, even if that is then cancelled.
        let is_hedged = !self.store.has_blocking_reads()
            && self.upload.get_inner().is_some_and(|inner| inner.allows_hedged_parts());
        let shape = RequestShape { is_hedged, ..describe_write(part.content.len()) };
        self.store.run_upload_request(self.upload.clone(), shape, Some(part)).await
    }

    async fn complete(&self) -> Result<()> {
        let expected = ExpectedObject::SizeBytes(self.size_bytes.load(Ordering::Relaxed));
        self.store.complete_upload(self.upload.clone(), MAX_PUT_SIZE_BYTES, expected).await
    }
}
