//! Starts the upload of a conditional put in advance, which saves one of its three round trips on MinIO.
//!
//! The drives that are online at the start of an upload set its parity, so an upload that waits for long can
//! get less than a later one. It therefore waits for only a few round trips, and only on a distant store,
//! where that gains anything. See journal/append-request-chain.md.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use vlake_core::Result;

use super::S3Store;
use super::multipart::S3Multipart;

/// No upload is prepared while the start of one takes less.
const MIN_START_DURATION: Duration = Duration::from_millis(20);
/// An upload that no put has requested is aborted after this many times the duration of its start, and at most [`MAX_AGE`].
const MAX_AGE_FACTOR: u32 = 5;
const MAX_AGE: Duration = Duration::from_millis(750);

/// A put sends its own sender to the task that holds the upload.
type UploadRequest = oneshot::Sender<oneshot::Sender<S3Multipart>>;

#[derive(Default)]
pub struct PreparedUploads {
    requests: Mutex<BTreeMap<Arc<str>, UploadRequest>>,
    /// Of the last start of an upload for a conditional put.
    start_duration: Mutex<Duration>,
}

impl S3Store {
    pub(super) fn prepare_upload(&self, path: &str) {
        let start_duration = *self.prepared_uploads.start_duration.lock();
        let mut requests = self.prepared_uploads.requests.lock();
        if start_duration < MIN_START_DURATION || requests.contains_key(path) {
            return;
        }
        let (sender, request) = oneshot::channel();
        let (store, path) = (self.clone(), Arc::<str>::from(path));
        requests.insert(path.clone(), sender);
        let expires_at = Instant::now() + (start_duration * MAX_AGE_FACTOR).min(MAX_AGE);
        tokio::runtime::Handle::current().spawn(async move {
            let mut start = pin!(future::maybe_done(store.start_timed_upload(&path)));
            let wait_for_put = async {
                tokio::select! {
                    sender = request => sender.ok(),
                    never = start.as_mut().then(|()| future::pending()) => never,
                }
            };
            // A put that has arrived in time waits for this start, because a new one would end later.
            if let Ok(Some(sender)) = timeout_at(expires_at, wait_for_put).await {
                start.as_mut().await;
                if let Some(Ok(upload)) = start.take_output() {
                    sender.send(upload).ok();
                }
            }
            let mut requests = store.prepared_uploads.requests.lock();
            if requests.get(&path).is_some_and(oneshot::Sender::is_closed) {
                requests.remove(&path);
            }
        });
    }

    pub(super) async fn take_or_start_upload(&self, path: &str) -> Result<S3Multipart> {
        let request = self.prepared_uploads.requests.lock().remove(path);
        let (sender, upload) = oneshot::channel();
        if request.is_some_and(|request| request.send(sender).is_ok())
            && let Ok(upload) = upload.await
        {
            return Ok(upload);
        }
        self.start_timed_upload(path).await
    }

    async fn start_timed_upload(&self, path: &str) -> Result<S3Multipart> {
        let started_at = Instant::now();
        let upload = S3Multipart::start(self.clone(), path).await?;
        *self.prepared_uploads.start_duration.lock() = started_at.elapsed();
        Ok(upload)
    }
}
