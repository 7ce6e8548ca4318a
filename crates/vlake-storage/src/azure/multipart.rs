//! An upload of a blob in blocks.
//!
//! Each attempt of a part has a new block id, so no attempt disturbs another. Azure cannot abort an upload,
//! and deletes uncommitted blocks after a week.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use object_store::MultipartId;
use object_store::multipart::{MultipartStore, PartId};
use parking_lot::Mutex;
use vlake_core::{Error, Result};

use super::AzureStore;
use crate::limiter::LostUpload;
use crate::s3::errors::{convert_error, has_code};
use crate::{Multipart, Part, Store};

pub struct AzureMultipart {
    store: AzureStore,
    path: String,
    /// By index, the block of each part and the offset of its end.
    blocks: Mutex<BTreeMap<usize, (PartId, u64)>>,
    completion_count: AtomicUsize,
}

impl AzureMultipart {
    pub fn new(store: AzureStore, path: &str) -> Self {
        Self { store, path: path.to_owned(), blocks: Mutex::default(), completion_count: 0.into() }
    }
}

#[async_trait]
impl Multipart for AzureMultipart {
    async fn put_part(&self, Part { index, offset, content }: Part) -> Result<()> {
        // A block cannot be empty.
        if content.is_empty() {
            return Ok(());
        }
        let (key, end) = (self.store.get_key(&self.path)?, offset + content.len() as u64);
        let id = self.store.client.put_part(&key, &MultipartId::new(), index, content.into()).await;
        let id = id.map_err(|error| convert_error(&self.path, error))?;
        self.blocks.lock().entry(index).or_insert((id, end));
        Ok(())
    }

    async fn complete(&self) -> Result<()> {
        let key = self.store.get_key(&self.path)?;
        let (ids, ends): (Vec<_>, Vec<_>) = self.blocks.lock().values().cloned().unzip();
        self.completion_count.fetch_add(1, Ordering::SeqCst);
        let error = match self.store.client.complete_multipart(&key, &MultipartId::new(), ids).await
        {
            Err(error) if has_code(&error, "InvalidBlockList") => error,
            result => return result.map(drop).map_err(|error| convert_error(&self.path, error)),
        };
        // Another attempt may have committed the blocks. Any other write of the blob discards them.
        if self.completion_count.load(Ordering::SeqCst) > 1
            && let Some(object) = self.store.head(&self.path).await?
            && ends.last() == Some(&object.size_bytes)
        {
            return Ok(());
        }
        let message = format!("the store has lost the upload of {:?}", self.path);
        Err(Error::unavailable(message).with_source(LostUpload(error.into())))
    }
}
