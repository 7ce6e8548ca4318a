//! The puts of a commit on MinIO, with as few requests in sequence as durability allows.
//! See journal/append-request-chain.md and journal/minio-slow-writes.md.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_core::{Error, Result};

use super::durability::ObjectState;
use super::{LimitedStore, TransientFailure, describe_write};
use crate::{NewObject, ObjectFactory, PutOutcome, Store};

/// An attempt of a put to a new path is never cancelled, so a larger one would waste a full link.
const MAX_NEW_PATH_PUT_SIZE_BYTES: usize = 1 << 20;

impl LimitedStore {
    pub(super) fn fits_one_request(&self, content: &Bytes) -> bool {
        self.has_blocking_reads() && content.len() <= MAX_NEW_PATH_PUT_SIZE_BYTES
    }

    /// Each attempt has a path of its own. None can then replace the object of another, so it takes
    /// one request in place of the three of an upload. The object is not durable yet.
    pub(super) async fn put_in_single_requests(
        &self,
        object: NewObject,
        create_object: ObjectFactory,
    ) -> Result<Arc<str>> {
        let (shape, first_object) = (describe_write(object.1.len()), Mutex::new(Some(object)));
        let (inner, fence) = (self.inner.clone(), self.fence.clone());
        let attempt = move || {
            let (path, content) = first_object.lock().take().unwrap_or_else(&create_object);
            let (store, fence) = (inner.clone(), fence.clone());
            async move {
                let started_at = Instant::now();
                match fence.run_attempt(&path, store.put_in_one_request(&path, content)).await? {
                    Some(PutOutcome::Created) | None => Ok((path, started_at)),
                    // A proxy has sent the request twice, and the other one may not have completed.
                    Some(PutOutcome::Rejected) => {
                        let cause = "the path is taken".into();
                        let failure = TransientFailure { is_throttling: false, cause };
                        Err(Error::unavailable(format!("cannot put {path:?}")).with_source(failure))
                    }
                }
            }
        };
        let (path, started_at) = self.run_request(shape, attempt).await?;
        self.recent_puts.record_put(path.clone(), started_at);
        Ok(path)
    }

    /// A put-if-absent whose stages are hedged one by one, so that a lost request repeats no earlier stage.
    /// `prerequisite` runs beside the upload, and ends before its completion begins.
    pub(super) async fn put_in_stages(
        &self,
        path: &str,
        content: Bytes,
        prerequisite: BoxFuture<'_, Result<()>>,
    ) -> Result<PutOutcome> {
        let (shape, staged_content) = (describe_write(content.len()), content.clone());
        let stage = self.run_on_path(path, shape, move |store, path| {
            store.stage_put_if_absent(path, staged_content.clone())
        });
        let (Some(complete), ()) = future::try_join(stage, prerequisite).await? else {
            return Ok(PutOutcome::Rejected);
        };
        let started_at = Instant::now();
        let is_created = self.run_request(shape, move || complete()).await? == PutOutcome::Created
            && self.sync_created_object(path, &content, started_at).await? == ObjectState::Intact;
        Ok(if is_created { PutOutcome::Created } else { PutOutcome::Rejected })
    }
}
