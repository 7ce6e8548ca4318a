//! Multipart uploads whose requests are limited, hedged and repeated one by one.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use vlake_core::Result;

use super::attempts::RequestShape;
use super::{LimitedStore, MAX_PUT_SIZE_BYTES, describe_write};
use crate::{Multipart, Part, Store};

/// The number of uploads that one put may lose.
const MAX_LOST_UPLOAD_COUNT: usize = 8;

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
            let upload = self.upload_parts(path, content.clone()).await?;
            match self.complete_upload(path, upload, content.len()).await {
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
    async fn upload_parts(&self, path: &str, content: Bytes) -> Result<Arc<dyn Multipart>> {
        let first_upload = Mutex::new(Some(self.start_upload(path).await?));
        let shape = describe_write(content.len());
        let attempt = move |store: Arc<dyn Store>, path: Arc<str>| {
            let (upload, content) = (first_upload.lock().take(), content.clone());
            async move {
                let upload = match upload {
                    Some(upload) => upload,
                    None => store.start_multipart(&path).await?,
                };
                upload.put_part(Part { index: 0, offset: 0, content }).await?;
                Ok(upload)
            }
        };
        self.run_on_path(path, shape, attempt).await
    }

    /// Counts as `size_bytes`, because the store joins or syncs the parts first.
    async fn complete_upload(
        &self,
        path: &str,
        upload: Arc<dyn Multipart>,
        size_bytes: usize,
    ) -> Result<()> {
        let attempt = move || {
            let upload = upload.clone();
            async move { upload.complete().await }
        };
        self.run_request(describe_write(size_bytes), attempt).await?;
        self.flush_drives(path).await
    }
}

pub(super) struct LimitedMultipart {
    store: LimitedStore,
    path: String,
    inner: Arc<dyn Multipart>,
}

impl LimitedMultipart {
    pub fn new(store: LimitedStore, path: &str, inner: Arc<dyn Multipart>) -> Self {
        Self { store, path: path.to_owned(), inner }
    }
}

#[async_trait]
impl Multipart for LimitedMultipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        // MinIO deletes a stored part when another attempt arrives, even if that is then cancelled.
        let is_hedged = !self.store.has_blocking_reads() && self.inner.allows_hedged_parts();
        let shape = RequestShape { is_hedged, ..describe_write(part.content.len()) };
        let inner = self.inner.clone();
        let attempt = move || {
            let (inner, part) = (inner.clone(), part.clone());
            async move { inner.put_part(part).await }
        };
        self.store.run_request(shape, attempt).await
    }

    async fn complete(&self) -> Result<()> {
        self.store.complete_upload(&self.path, self.inner.clone(), MAX_PUT_SIZE_BYTES).await
    }
}
