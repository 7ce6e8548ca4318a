//! The read-only view of the node's store through a [`PathScope`].

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, stream};
use vlake_core::{Error, Result};

use super::PathScope;
use crate::directory::{convert_error, describe_object, read_range};
use crate::store::{LIST_PAGE_SIZE, create_not_found_error, create_range_error};
use crate::{Listing, Multipart, ObjectMetadata, PutOutcome, Store, StoreClass, run_blocking};

#[derive(Clone)]
pub(super) struct ScopedStore {
    pub store: Arc<dyn Store>,
    pub scope: PathScope,
}

impl ScopedStore {
    async fn check_path(&self, path: &str) -> Result<()> {
        self.scope.check_paths([&path.to_owned()]).await
    }

    async fn confine_page(self, page: Vec<Result<ObjectMetadata>>) -> Vec<Result<ObjectMetadata>> {
        let confine_object = move |object: Result<ObjectMetadata>| {
            let object = object?;
            let Some(path) = self.scope.0.locate(&object.path) else { return Ok(Some(object)) };
            let object = self.scope.confine_listed_object(&path, object);
            object.map_err(|error| convert_error("a listed file", error))
        };
        run_blocking(|| {
            page.into_iter().map(confine_object).filter_map(Result::transpose).collect()
        })
        .await
    }
}

#[async_trait]
impl Store for ScopedStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let Some(object) = self.head(path).await? else { return Ok(None) };
        self.get_range(path, 0..object.size_bytes).await.map(Some)
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let Some(file_path) = self.scope.0.locate(path) else {
            return self.store.get_range(path, range).await;
        };
        let (scope, file_range) = (self.scope.clone(), range.clone());
        let content = run_blocking(move || {
            let read = |(file, size_bytes)| {
                let is_valid = file_range.start <= file_range.end && file_range.end <= size_bytes;
                is_valid.then(|| read_range(&file, file_range)).transpose()
            };
            scope.open_file(&file_path)?.map(read).transpose()
        });
        let content = content.await.map_err(|error| convert_error(path, error))?;
        // The store refuses a path outside its sources, and tells an unmounted volume from an absent file.
        self.store.head(path).await?;
        let content = content.ok_or_else(|| create_not_found_error(path))?;
        content.ok_or_else(|| create_range_error(path, &range))
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        self.check_path(path).await?;
        let object = self.store.head(path).await?;
        let Some(file_path) = self.scope.0.locate(path) else { return Ok(object) };
        // The store may have followed a link that has appeared since the check.
        let scope = self.scope.clone();
        let metadata = run_blocking(move || scope.read_metadata(&file_path)).await;
        let metadata = metadata.map_err(|error| convert_error(path, error))?;
        Ok(object.and(metadata).filter(|it| it.is_file()).map(|it| describe_object(path, &it)))
    }

    async fn sync(&self, path: &str) -> Result<()> {
        self.store.sync(path).await
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let (view, prefix, after) = (self.clone(), prefix.to_owned(), after.map(String::from));
        let start_listing = async move {
            view.check_path(&prefix).await?;
            let pages =
                view.store.list_after(&prefix, after.as_deref()).ready_chunks(LIST_PAGE_SIZE);
            Ok(pages.then(move |page| view.clone().confine_page(page)).flat_map(stream::iter))
        };
        start_listing.try_flatten_stream().boxed()
    }

    fn has_listing_offsets(&self) -> bool {
        self.store.has_listing_offsets()
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        self.check_path(prefix).await?;
        self.store.list_directories(prefix).await
    }

    fn with_class(self: Arc<Self>, class: StoreClass) -> Arc<dyn Store> {
        self.scope.confine_reads(self.store.clone().with_class(class))
    }

    async fn put(&self, _: &str, _: Bytes) -> Result<()> {
        Err(create_write_error())
    }

    async fn put_if_absent(&self, _: &str, _: Bytes) -> Result<PutOutcome> {
        Err(create_write_error())
    }

    async fn start_multipart(&self, _: &str) -> Result<Arc<dyn Multipart>> {
        Err(create_write_error())
    }

    async fn sync_all(&self) -> Result<()> {
        Err(create_write_error())
    }

    async fn delete(&self, _: &str) -> Result<()> {
        Err(create_write_error())
    }
}

fn create_write_error() -> Error {
    Error::internal("the view of a store through a path scope is read-only")
}
