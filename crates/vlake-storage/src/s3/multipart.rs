//! A multipart upload to S3.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use object_store::MultipartId;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use parking_lot::Mutex;
use vlake_core::Result;

use super::S3Store;
use super::errors::{convert_error, has_code};
use crate::{Multipart, Part, PutOutcome, Store};

pub struct S3Multipart {
    store: S3Store,
    path: String,
    key: Path,
    id: MultipartId,
    /// The id and the size of each stored part, by index.
    parts: Mutex<BTreeMap<usize, (PartId, u64)>>,
    is_complete: AtomicBool,
}

impl S3Multipart {
    pub async fn start(store: S3Store, path: &str) -> Result<Self> {
        let key = store.get_key(path)?;
        let id = store.client.create_multipart(&key).await;
        let id = id.map_err(|error| convert_error(path, error))?;
        let path = path.to_owned();
        Ok(Self { store, path, key, id, parts: Mutex::default(), is_complete: false.into() })
    }

    /// Completes the upload in a task that adds the condition to the request.
    pub async fn complete_if_absent(&self) -> Result<PutOutcome> {
        let part_ids = self.parts.lock().values().map(|(id, _)| id.clone()).collect();
        match self.store.client.complete_multipart(&self.key, &self.id, part_ids).await {
            Ok(_) => {
                self.is_complete.store(true, Ordering::Relaxed);
                Ok(PutOutcome::Created)
            }
            Err(error) if has_code(&error, "PreconditionFailed") => Ok(PutOutcome::Rejected),
            Err(error) => Err(convert_error(&self.path, error)),
        }
    }
}

#[async_trait]
impl Multipart for S3Multipart {
    async fn put_part(&self, part: Part) -> Result<()> {
        let size_bytes = part.content.len() as u64;
        let put = self.store.client.put_part(&self.key, &self.id, part.index, part.content.into());
        let part_id = put.await.map_err(|error| convert_error(&self.path, error))?;
        self.parts.lock().insert(part.index, (part_id, size_bytes));
        Ok(())
    }

    async fn complete(&self) -> Result<()> {
        let (part_ids, sizes): (Vec<PartId>, Vec<u64>) =
            self.parts.lock().values().cloned().unzip();
        if let Err(error) =
            self.store.client.complete_multipart(&self.key, &self.id, part_ids).await
        {
            // An earlier attempt, whose response was lost, may have completed the upload.
            let is_stored = has_code(&error, "NoSuchUpload")
                && (self.store.head(&self.path).await?)
                    .is_some_and(|object| object.size_bytes == sizes.iter().sum::<u64>());
            if !is_stored {
                return Err(convert_error(&self.path, error));
            }
        }
        self.is_complete.store(true, Ordering::Relaxed);
        Ok(())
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
