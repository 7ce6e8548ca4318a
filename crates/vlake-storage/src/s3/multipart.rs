//! A multipart upload to S3.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use object_store::MultipartId;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use parking_lot::Mutex;
use vlake_core::{Error, Result};

use super::S3Store;
use super::errors::{convert_error, has_code};
use super::key_locks::{CONDITION, Condition};
use crate::limiter::LostUpload;
use crate::{Multipart, Part, PutOutcome, Store};

pub struct S3Multipart {
    store: S3Store,
    path: String,
    key: Path,
    id: MultipartId,
    /// By index.
    parts: Mutex<BTreeMap<usize, PartState>>,
    is_complete: AtomicBool,
}

struct PartState {
    /// `None` until the part is stored.
    id: Option<PartId>,
    range: Range<u64>,
    attempt_count: usize,
}

impl S3Multipart {
    pub async fn start(store: S3Store, path: &str) -> Result<Self> {
        let key = store.get_key(path)?;
        let id = store.client.create_multipart(&key).await;
        let id = id.map_err(|error| convert_error(path, error))?;
        let path = path.to_owned();
        Ok(Self { store, path, key, id, parts: Mutex::default(), is_complete: false.into() })
    }

    /// Only for a server that locks keys.
    pub async fn complete_if(&self, condition: Condition) -> Result<PutOutcome> {
        match self.send_completion(Some(condition)).await {
            Ok(()) => {
                self.is_complete.store(true, Ordering::Relaxed);
                Ok(PutOutcome::Created)
            }
            Err(error) if has_code(&error, "PreconditionFailed") => Ok(PutOutcome::Rejected),
            Err(error) => Err(convert_error(&self.path, error)),
        }
    }

    async fn send_completion(&self, condition: Option<Condition>) -> object_store::Result<()> {
        let part_ids = self.parts.lock().values().filter_map(|part| part.id.clone()).collect();
        let (client, key, id) = (self.store.client.clone(), self.key.clone(), self.id.clone());
        let complete =
            async move { client.complete_multipart(&key, &id, part_ids).await.map(drop) };
        match condition {
            Some(condition) => {
                self.store.run_to_completion(CONDITION.scope(condition, complete)).await
            }
            None => complete.await,
        }
    }

    /// MinIO deletes a part before it stores another attempt of it, also while a completion runs,
    /// which then succeeds without that part. No attempt reaches the parts of a completed upload.
    async fn check_repeated_parts(&self) -> Result<()> {
        let offsets: Vec<u64> = (self.parts.lock().values())
            .filter(|part| part.attempt_count > 1 && !part.range.is_empty())
            .map(|part| part.range.start)
            .collect();
        for offset in offsets {
            match self.store.get_range(&self.path, offset..offset + 1).await {
                Err(error) if error.is_damage() => return Err(self.create_loss_error(error.into())),
                result => result?,
            };
        }
        Ok(())
    }

    fn create_loss_error(&self, cause: Box<dyn std::error::Error + Send + Sync>) -> Error {
        Error::unavailable(format!("the store has lost the upload of {:?}", self.path))
            .with_source(LostUpload(cause))
    }
}

#[async_trait]
impl Multipart for S3Multipart {
    async fn put_part(&self, Part { index, offset, content }: Part) -> Result<()> {
        let range = offset..offset + content.len() as u64;
        let state = PartState { id: None, range, attempt_count: 0 };
        self.parts.lock().entry(index).or_insert(state).attempt_count += 1;
        let put = self.store.client.put_part(&self.key, &self.id, index, content.clone().into());
        let id = put.await.map_err(|error| convert_error(&self.path, error))?;
        if !self.store.has_blocking_reads() {
            self.store.part_hedging.record_part(content, &id.content_id).await;
        }
        self.parts.lock().entry(index).and_modify(|part| part.id = Some(id));
        Ok(())
    }

    fn allows_hedged_parts(&self) -> bool {
        self.store.part_hedging.is_allowed()
    }

    async fn complete(&self) -> Result<()> {
        let has_key_locks = self.store.has_blocking_reads();
        match self.send_completion(has_key_locks.then_some(Condition::Always)).await {
            Ok(()) => {}
            // An earlier attempt, whose response was lost, may have completed the upload.
            Err(error) if has_code(&error, "NoSuchUpload") => {
                let size_bytes = self.parts.lock().values().last().map(|part| part.range.end);
                let object = self.store.head(&self.path).await?;
                if object.is_none_or(|object| Some(object.size_bytes) != size_bytes) {
                    return Err(self.create_loss_error(error.into()));
                }
            }
            // On MinIO, a completion that was cancelled has consumed the parts.
            Err(error) if has_code(&error, "InvalidPart") => {
                self.store.part_hedging.disable();
                return Err(self.create_loss_error(error.into()));
            }
            Err(error) => return Err(convert_error(&self.path, error)),
        }
        self.is_complete.store(true, Ordering::Relaxed);
        if has_key_locks { self.check_repeated_parts().await } else { Ok(()) }
    }
}

/// S3 bills the parts of an unfinished upload. Those of a crashed process need a lifecycle rule.
impl Drop for S3Multipart {
    fn drop(&mut self) {
        if !*self.is_complete.get_mut()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (client, key, id) = (self.store.client.clone(), self.key.clone(), self.id.clone());
            runtime.spawn(async move { client.abort_multipart(&key, &id).await });
        }
    }
}
