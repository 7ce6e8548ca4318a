//! Completes an object that a cancelled write has left on half of MinIO's drives.
//!
//! If half of the drives hold parity, MinIO answers a GET of such an object with `NoSuchKey`, but
//! rejects a put-if-absent of its key, and never heals it. A listing and a copy see it. So the repair
//! reads it through a copy, and writes the same content again: somebody may have read it while a drive
//! that lacks it was offline. See journal/bugs/s3-servers/killed-node-blocks-table-on-minio.md.

use bytes::Bytes;
use object_store::list::PaginatedListOptions;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use vlake_core::{Error, Result};
use xxhash_rust::xxh3::xxh3_128;

use super::S3Store;
use super::errors::{convert_error, ignore_absence};
use super::key_locks::Condition;
use super::listing::read_page;
use crate::Store;
use crate::store::UnreadableObject::OfflineDrives;
use crate::store::create_unreadable_error;

impl S3Store {
    /// Returns the content of `path`, which a read has missed, or `None` if no such object exists.
    /// Fails with `Unavailable` if it is listed, but too few of its drives are online to read it.
    pub(super) async fn repair_partial_object(&self, path: &str) -> Result<Option<Bytes>> {
        let Some(etag) = self.find_listed_etag(path).await? else { return Ok(None) };
        // The miss must follow the listing, to be one of the version with that ETag.
        if let Some(content) = self.get_if_present(path).await? {
            return Ok(Some(content));
        }
        let Some(content) = self.read_through_copy(path, &etag).await? else {
            return match self.find_listed_etag(path).await? {
                None => Ok(None),
                Some(_) => Err(create_unreadable_error(path, OfflineDrives)),
            };
        };
        tracing::warn!(path, "repairing an object that only half of the drives hold");
        self.replace_version(path, etag, content).await?;
        self.get_if_present(path).await
    }

    /// A key sorts before all others that start with it.
    ///
    /// `max_keys` must not be 1. MinIO answers that with a lookup of the object without its lock, which
    /// deletes an object that only some drives have yet, although its put then succeeds.
    pub(super) async fn find_listed_etag(&self, path: &str) -> Result<Option<String>> {
        let key = self.get_key(path)?;
        let options = PaginatedListOptions { max_keys: Some(2), ..Default::default() };
        let page = read_page(&self.client, key.as_ref(), options).await;
        let (page, _) = page.map_err(|error| convert_error(path, error))?;
        let object = page.contents.into_iter().find(|object| object.key == key.as_ref());
        Ok(object.and_then(|object| object.etag))
    }

    async fn read_through_copy(&self, path: &str, etag: &str) -> Result<Option<Bytes>> {
        let copy_path = format!("_checks/{:032x}", xxh3_128(format!("{path} {etag}").as_bytes()));
        let copy = self.client.copy(&self.get_key(path)?, &self.get_key(&copy_path)?).await;
        if ignore_absence(path, copy)?.is_none() {
            return Ok(None);
        }
        let content = self.get_if_present(&copy_path).await;
        self.delete(&copy_path).await.ok();
        match content? {
            // A concurrent repair has deleted the copy, and may have ended by now.
            None => self
                .get_if_present(path)
                .await?
                .map(Some)
                .ok_or_else(|| Error::unavailable(format!("object {path:?} is being repaired"))),
            content => Ok(content),
        }
    }

    /// The ETag of a multipart upload has a hyphen, and that of a plain put has none. Writing in the
    /// other way changes the ETag, so a concurrent or late repair cannot touch the repaired object.
    async fn replace_version(&self, path: &str, etag: String, content: Bytes) -> Result<()> {
        if !etag.contains('-') {
            return self.put_conditionally(path, content, Condition::HasEtag(etag)).await.map(drop);
        }
        let (client, key) = (self.client.clone(), self.get_key(path)?);
        let mode = PutMode::Update(UpdateVersion { e_tag: Some(etag), version: None });
        let put = async move { client.put_opts(&key, content.into(), mode.into()).await };
        match self.run_to_completion(put).await {
            Ok(_) | Err(object_store::Error::Precondition { .. }) => Ok(()),
            Err(error) => Err(convert_error(path, error)),
        }
    }
}
