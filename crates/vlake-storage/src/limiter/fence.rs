//! Keeps a node from storing objects that can only be garbage, and that may hold erased rows.
//!
//! A write to a fenced path succeeds without a request. To its caller, that is the same as a deletion by
//! GC just after the write, which it must handle anyway. See journal/purge-completion.md.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use vlake_core::Result;

use super::LimitedStore;
use crate::Multipart;
use crate::active_writes::ActiveWrites;

pub type PathFilter = Arc<dyn Fn(&str) -> bool + Send + Sync>;

#[derive(Default)]
pub(super) struct WriteFence {
    /// By the first segment of the paths to which they apply.
    filters: RwLock<HashMap<String, PathFilter>>,
    attempts: ActiveWrites,
    uploads: Mutex<Vec<Weak<OpenUpload>>>,
}

/// The fence discards its parts, however long its owner is idle.
pub(super) struct OpenUpload {
    pub path: Arc<str>,
    /// `None` once the path is fenced.
    inner: Mutex<Option<Arc<dyn Multipart>>>,
}

impl OpenUpload {
    pub fn get_inner(&self) -> Option<Arc<dyn Multipart>> {
        self.inner.lock().clone()
    }
}

impl WriteFence {
    pub fn is_fenced(&self, path: &str) -> bool {
        let directory = path.split_once('/').map_or(path, |(directory, _)| directory);
        self.filters.read().get(directory).is_some_and(|filter| filter(path))
    }

    /// Runs one attempt of a write to `path`. Returns `None` instead if that is fenced.
    pub async fn run_attempt<T>(
        &self,
        path: &str,
        attempt: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        // Before the check, so that a concurrent `fence_writes` either prevents the attempt or waits for it.
        let _guard = self.attempts.register_write(path);
        if self.is_fenced(path) {
            metrics::counter!("vlake_store_fenced_writes_total").increment(1);
            return Ok(None);
        }
        attempt.await.map(Some)
    }

    pub fn register_upload(&self, path: &str, inner: Arc<dyn Multipart>) -> Arc<OpenUpload> {
        let mut uploads = self.uploads.lock();
        let inner = Mutex::new((!self.is_fenced(path)).then_some(inner));
        let upload = Arc::new(OpenUpload { path: path.into(), inner });
        uploads.retain(|upload| upload.strong_count() > 0);
        uploads.push(Arc::downgrade(&upload));
        upload
    }
}

impl LimitedStore {
    /// Discards the puts and multipart uploads to the paths that match `filter` below the top-level
    /// `directory`, and returns when those in flight have ended. Replaces that directory's earlier filter.
    pub async fn fence_writes(&self, directory: &str, filter: PathFilter) {
        let fence = &self.fence;
        fence.filters.write().insert(directory.to_owned(), filter);
        let uploads = Vec::from_iter(fence.uploads.lock().iter().filter_map(Weak::upgrade));
        for upload in uploads.into_iter().filter(|upload| fence.is_fenced(&upload.path)) {
            upload.inner.lock().take();
        }
        fence.attempts.wait_for_writes(|path| fence.is_fenced(path)).await;
        self.inner.wait_for_cancelled_writes().await;
    }
}
