//! Requests that are safe on a server that locks keys, as MinIO does.
//!
//! MinIO locks a key for each read, even of an absent key, so the probes of the next log entry can
//! starve its put. It also locks the key of a conditional put before it reads the body, so a writer that
//! is cut off blocks that key for 30 s. The completion of a multipart upload takes the lock only after
//! the whole request has arrived. See journal/key-locks.md.

use std::sync::{Arc, Once, OnceLock};

use bytes::Bytes;
use futures::future;
use object_store::client::{HttpRequest, HttpResponse};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{GetOptions, MultipartId, ObjectStore};
use vlake_core::{Error, Result};

use super::S3Store;
use super::errors::{convert_error, has_code};
use super::listing::list_upload_ids;
use crate::limiter::join_with_hedged_read;
use crate::{Multipart, Part, PutCompletion, PutOutcome, SyncCaller};

/// No object has this path.
const DETECTION_PATH: &str = "_checks/server";
const REFUSAL_CODES: [&str; 4] =
    ["AccessDenied", "SlowDownWrite", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull"];

/// What must hold for the completion of an upload to store its object.
#[derive(Clone)]
pub enum Condition {
    IsAbsent,
    HasEtag(String),
    /// Only with a condition does MinIO take the key's lock before it looks up the upload. Otherwise
    /// two attempts of one completion can both find the upload, and both write the object.
    Always,
}

tokio::task_local! {
    /// `object_store` has no parameter for the condition of a completion.
    pub static CONDITION: Condition;
}

/// Whether the server locks keys. It is set from the response to the request that carries it.
#[derive(Clone, Default)]
pub struct KeyLockDetection(Arc<OnceLock<bool>>);

impl KeyLockDetection {
    pub fn has_key_locks(&self) -> bool {
        self.0.get() == Some(&true)
    }

    /// MinIO names itself in the headers of its 404, which also pass through a reverse proxy.
    pub fn record_response(&self, response: &HttpResponse) {
        let headers = response.headers();
        let is_minio = headers.get("server").is_some_and(|name| name == "MinIO")
            || headers.contains_key("x-minio-error-code");
        if is_minio || response.status() == 404 || response.status().is_success() {
            self.0.set(is_minio).ok();
        }
    }
}

pub fn add_condition(request: &mut HttpRequest) {
    let Some(condition) = CONDITION.try_get().ok().filter(|_| request.method() == "POST") else {
        return;
    };
    let (name, value) = match &condition {
        Condition::IsAbsent => ("if-none-match", "*"),
        Condition::HasEtag(etag) => ("if-match", etag.as_str()),
        Condition::Always => ("if-none-match", "\"0\""),
    };
    // No object has an ETag that is not a header value, and none has the ETag 0.
    let value = value.parse().or_else(|_| "\"0\"".parse()).expect("the value is valid");
    request.headers_mut().insert(name, value);
}

/// A node that may not write, or whose server takes no writes, must still answer searches.
fn ignore_refusal(path: &str, result: object_store::Result<()>) -> Result<()> {
    match result {
        Err(error) if REFUSAL_CODES.iter().any(|code| has_code(&error, code)) => {
            static WARNING: Once = Once::new();
            WARNING
                .call_once(|| tracing::warn!(path, %error, "cannot start, list or abort uploads"));
            Ok(())
        }
        result => result.map_err(|error| convert_error(path, error)),
    }
}

/// Whether the upload has ended. Whoever creates or reads an object aborts the uploads of its key.
fn is_aborted(error: &Error) -> bool {
    error.get_source().is_some_and(|it| has_code(it, "NoSuchUpload"))
}

impl S3Store {
    /// Asks the server, unless it has answered before.
    pub(super) async fn detect_key_locks(&self) -> Result<bool> {
        if self.key_locks.0.get().is_none() {
            let mut options = GetOptions::new().with_head(true);
            options.extensions.insert(self.key_locks.clone());
            let result = self.client.get_opts(&self.get_key(DETECTION_PATH)?, options).await;
            if let (Err(error), None) = (result, self.key_locks.0.get()) {
                return Err(convert_error(DETECTION_PATH, error));
            }
        }
        Ok(self.key_locks.has_key_locks())
    }

    pub(super) async fn put_conditionally(
        &self,
        path: &str,
        content: Bytes,
        condition: Condition,
    ) -> Result<PutOutcome> {
        match self.stage_conditional_put(path, content, condition).await? {
            Some(complete) => complete().await,
            None => Ok(PutOutcome::Rejected),
        }
    }

    /// Returns `None` if the put is rejected.
    pub(super) async fn stage_conditional_put(
        &self,
        path: &str,
        content: Bytes,
        condition: Condition,
    ) -> Result<Option<PutCompletion>> {
        let upload = Arc::new(self.take_or_start_upload(path).await?);
        // For the condition, MinIO takes an object that too few online drives hold for absent. The listing
        // follows the start, so it has the object unless that object's writer can list this upload.
        let is_taken = || async {
            Result::<_>::Ok(
                matches!(condition, Condition::IsAbsent)
                    && self.find_listed_etag(path).await?.is_some(),
            )
        };
        let put_part = upload.put_part(Part { index: 0, offset: 0, content });
        let run_checks = || future::try_join(self.check_no_pool_is_added(), is_taken());
        let (stored, checks) = join_with_hedged_read(put_part, run_checks).await;
        match stored.and(checks) {
            Ok(((), false)) => {}
            Err(error) if !is_aborted(&error) => return Err(error),
            _ => return Ok(None),
        }
        let store = self.clone();
        Ok(Some(Arc::new(move || {
            let (store, upload, condition) = (store.clone(), upload.clone(), condition.clone());
            Box::pin(async move {
                let completion = async move { upload.complete_if(condition).await };
                match store.run_to_completion(completion).await {
                    Err(error) if is_aborted(&error) => Ok(PutOutcome::Rejected),
                    outcome => outcome,
                }
            })
        })))
    }

    /// The listing may show the upload of the flush. Nothing waits for the abort of that one.
    pub(super) async fn flush_drives_and_abort_uploads(
        &self,
        path: &str,
        caller: SyncCaller,
    ) -> Result<()> {
        let key = self.get_key(path)?;
        let list_uploads = || list_upload_ids(&self.client, &key);
        let (flush_id, ids) =
            join_with_hedged_read(self.start_empty_upload(&key), list_uploads).await;
        let abort = async |id| match self.client.abort_multipart(&key, &id).await {
            Err(error) if has_code(&error, "NoSuchUpload") => Ok(()),
            result => result,
        };
        let abort_others = async {
            let ids = ids?.into_iter().filter(|id| flush_id.as_ref().ok() != Some(id));
            future::try_join_all(ids.map(abort)).await.map(drop)
        };
        ignore_refusal(path, abort_others.await)?;
        match caller {
            SyncCaller::Writer => flush_id.map(drop).map_err(|error| convert_error(path, error)),
            SyncCaller::Reader => ignore_refusal(path, flush_id.map(drop)),
        }
    }

    /// For an object of another writer. See `limiter::durability`.
    pub(super) async fn flush_drives(&self, path: &str) -> Result<()> {
        ignore_refusal(path, self.start_empty_upload(&self.get_key(path)?).await.map(drop))
    }

    /// Aborts it in the background.
    pub(super) async fn start_empty_upload(&self, key: &Path) -> object_store::Result<MultipartId> {
        let id = self.client.create_multipart(key).await?;
        let (client, key, aborted_id) = (self.client.clone(), key.clone(), id.clone());
        let abort = async move { client.abort_multipart(&key, &aborted_id).await };
        tokio::runtime::Handle::current().spawn(abort);
        Ok(id)
    }
}
