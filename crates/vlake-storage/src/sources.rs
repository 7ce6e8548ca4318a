//! Adds read-only locations outside the store, from which files can be registered.
//!
//! The path of such a file is its whole URL, or its absolute path. It means the same on every node,
//! and no path of the store has that form.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future};
use vlake_core::{Error, Result};

use crate::open::{Location, find_relative_path, split_bucket_url};
use crate::store::create_not_found_error;
use crate::{
    CloudOptions, Listing, Multipart, ObjectMetadata, PutCompletion, PutOutcome, Store, StoreClass,
    SyncCaller,
};

/// Splits the path of a file in a source after its scheme or its leading slash.
pub fn split_source_path(path: &str) -> Option<(&'static str, &str)> {
    let prefixes = [("s3://", "s3://"), ("az://", "az://"), ("file:///", "/"), ("/", "/")];
    prefixes.into_iter().find_map(|(prefix, root)| Some((root, path.strip_prefix(prefix)?)))
}

/// Returns `store`, which is at `store_location`, with reads of each of `locations`.
pub fn add_sources(
    store: Arc<dyn Store>,
    store_location: &str,
    locations: &[String],
    cloud_options: &CloudOptions,
) -> Result<Arc<dyn Store>> {
    let open_source = |text: &String| {
        if find_relative_path(text, store_location)?.is_some() {
            return Err(Error::invalid_argument(format!("source {text:?} is inside the store")));
        }
        let location = Location::parse(text)?;
        Ok(Source {
            is_directory: split_bucket_url(text).is_none(),
            store: location.open_read_only(cloud_options)?,
            prefix: location.format_prefix(|path| std::path::absolute(path))?,
            store_prefix: find_relative_path(store_location, text)?,
        })
    };
    let sources: Vec<Source> = locations.iter().map(open_source).collect::<Result<_>>()?;
    Ok(if sources.is_empty() { store } else { Arc::new(SourcedStore { store, sources }) })
}

#[derive(Clone)]
struct Source {
    store: Arc<dyn Store>,
    is_directory: bool,
    /// Ends with a slash.
    prefix: String,
    /// Where the store lies inside the source, with a trailing slash. Its objects are hidden, because
    /// GC would delete them under a table that had registered them.
    store_prefix: Option<String>,
}

impl Source {
    fn is_in_store(&self, relative_path: &str) -> bool {
        self.store_prefix.as_ref().is_some_and(|prefix| relative_path.starts_with(prefix))
    }

    fn convert_metadata(&self, object: ObjectMetadata) -> Option<ObjectMetadata> {
        let path = format!("{}{}", self.prefix, object.path);
        (!self.is_in_store(&object.path)).then_some(ObjectMetadata { path, ..object })
    }
}

/// Every other call goes to the store, which rejects the path of a source.
struct SourcedStore {
    store: Arc<dyn Store>,
    sources: Vec<Source>,
}

impl SourcedStore {
    /// Returns the source of `path` and the path inside it, which is empty for its root.
    fn find_source<'a>(&self, path: &'a str) -> Option<(&Source, &'a str)> {
        self.sources.iter().find_map(|source| {
            let is_root = source.prefix.strip_suffix('/') == Some(path) && !path.is_empty();
            let relative_path = if is_root { "" } else { path.strip_prefix(&source.prefix)? };
            (!source.is_in_store(relative_path)).then_some((source, relative_path))
        })
    }

    fn route_read<'a>(&self, path: &'a str) -> (&dyn Store, &'a str) {
        self.find_source(path).map_or((&*self.store, path), |(source, path)| (&*source.store, path))
    }
}

#[async_trait]
impl Store for SourcedStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let (store, path) = self.route_read(path);
        store.get_if_present(path).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let Some((source, relative_path)) = self.find_source(path) else {
            return self.store.get_range(path, range).await;
        };
        let content = source.store.get_range(relative_path, range).await;
        content.map_err(|error| error.with_context(format_args!("source {:?}", source.prefix)))
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        match self.find_source(path) {
            None => self.store.head(path).await,
            Some((_, "")) => Ok(None),
            Some((source, path)) => Ok(source
                .store
                .head(path)
                .await?
                .and_then(|object| source.convert_metadata(object))),
        }
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let Some((source, prefix)) = self.find_source(prefix) else {
            return self.store.list_after(prefix, after);
        };
        let after = after.and_then(|path| path.strip_prefix(&source.prefix));
        let (listing, source) = (source.store.list_after(prefix, after), source.clone());
        listing.try_filter_map(move |object| future::ok(source.convert_metadata(object))).boxed()
    }

    async fn sync(&self, path: &str) -> Result<()> {
        match self.find_source(path) {
            Some((source, path)) if source.is_directory => source.store.sync(path).await,
            // A bucket of others takes no request that writes.
            Some(_) => Ok(()),
            None => self.store.sync(path).await,
        }
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        self.store.put(path, content).await
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.store.put_if_absent(path, content).await
    }

    async fn put_in_one_request(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        self.store.put_in_one_request(path, content).await
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        self.store.start_multipart(path).await
    }

    fn get_min_part_size_bytes(&self) -> usize {
        self.store.get_min_part_size_bytes()
    }

    async fn get(&self, path: &str) -> Result<Bytes> {
        // A source is never repaired, because it is read-only.
        match split_source_path(path) {
            Some(_) => self.get_if_present(path).await?.ok_or_else(|| create_not_found_error(path)),
            None => self.store.get(path).await,
        }
    }

    async fn wait_for_cancelled_writes(&self) {
        self.store.wait_for_cancelled_writes().await;
    }

    async fn remove_abandoned_uploads(&self) -> Result<()> {
        self.store.remove_abandoned_uploads().await
    }

    async fn check_atomicity(&self) -> Result<()> {
        self.store.check_atomicity().await
    }

    fn has_listing_offsets(&self) -> bool {
        self.store.has_listing_offsets()
    }

    fn prepare_put_if_absent(&self, path: &str) {
        self.store.prepare_put_if_absent(path);
    }

    async fn stage_put_if_absent(
        self: Arc<Self>,
        path: Arc<str>,
        content: Bytes,
    ) -> Result<Option<PutCompletion>> {
        self.store.clone().stage_put_if_absent(path, content).await
    }

    async fn sync_immutable(&self, path: &str, caller: SyncCaller) -> Result<()> {
        self.store.sync_immutable(path, caller).await
    }

    async fn read_creation_time(&self, path: &str) -> Result<Option<Duration>> {
        self.store.read_creation_time(path).await
    }

    fn get_bucket_name(&self) -> &str {
        self.store.get_bucket_name()
    }

    fn has_blocking_reads(&self) -> bool {
        self.store.has_blocking_reads()
    }

    async fn list_flush_paths(&self) -> Result<Vec<String>> {
        self.store.list_flush_paths().await
    }

    async fn sync_all(&self) -> Result<()> {
        self.store.sync_all().await
    }

    async fn delete(&self, path: &str) -> Result<()> {
        self.store.delete(path).await
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        self.store.list_directories(prefix).await
    }

    fn with_class(self: Arc<Self>, _: StoreClass) -> Arc<dyn Store> {
        self
    }
}
