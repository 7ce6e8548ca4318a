//! A store on a prefix of an S3 bucket.
//!
//! Each call is one attempt. A repeated put-if-absent can collide with its own first attempt, which is
//! why [`PutOutcome::Rejected`] proves nothing.

mod atomicity;
pub(crate) mod credentials;
pub(crate) mod erasure_sets;
pub(crate) mod errors;
pub(crate) mod http;
mod key_locks;
pub(crate) mod listing;
mod listing_order;
mod multipart;
pub(crate) mod options;
mod part_hedging;
mod pools;
mod prepared_uploads;
mod repair;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use object_store::aws::AmazonS3;
use object_store::list::PaginatedListOptions;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;
use vlake_core::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::atomicity::record_failed_race;
use self::credentials::BackgroundCredentials;
use self::errors::{convert_error, get_status, ignore_absence};
use self::key_locks::{Condition, KeyLockDetection};
use self::listing::{Page, read_page};
use self::listing_order::ListingOrder;
use self::multipart::S3Multipart;
use self::options::{get_endpoint, is_directory_bucket};
use self::part_hedging::PartHedging;
use self::pools::PoolCheck;
use self::prepared_uploads::PreparedUploads;
use crate::limiter::TransientFailure;
use crate::progress::Progress;
use crate::store::UnreadableObject::OfflineDrives;
use crate::store::{
    create_not_found_error, create_range_error, create_unreadable_error, format_directory,
    validate_prefix,
};
use crate::{
    CloudOptions, Listing, Multipart, ObjectMetadata, PutCompletion, PutOutcome, Store, StoreClass,
    SyncCaller, validate_path,
};

/// S3 requires at least 5 MiB.
pub(crate) const MIN_PART_SIZE_BYTES: usize = 8 << 20;
/// Of the reads of whole objects and of metadata on MinIO. Each holds a connection while the server is paused.
const MAX_READ_COUNT: usize = 1024;
/// Such a read is detached once its caller has given up and it has run for this long.
const DETACH_DELAY: Duration = Duration::from_secs(1);
const MAX_DETACHED_READ_COUNT: usize = 256;
pub(crate) const RANGE_NOT_SATISFIABLE: u16 = 416;

#[derive(Clone)]
pub struct S3Store {
    client: AmazonS3,
    bucket_name: Arc<str>,
    /// Empty, or ends with a slash.
    key_prefix: Arc<str>,
    key_locks: KeyLockDetection,
    pool_check: Arc<PoolCheck>,
    prepared_uploads: Arc<PreparedUploads>,
    read_permits: Arc<Semaphore>,
    detached_read_permits: Arc<Semaphore>,
    listing_order: Arc<Mutex<ListingOrder>>,
    part_hedging: Arc<PartHedging>,
}

impl S3Store {
    pub fn open(bucket_and_prefix: &str, options: &CloudOptions) -> Result<Self> {
        let (bucket, key_prefix) = split_location(bucket_and_prefix, "S3 bucket")?;
        let builder = options.create_s3_builder(bucket)?;
        let endpoint = get_endpoint(&builder);
        let listing_order = match endpoint {
            _ if is_directory_bucket(bucket) => ListingOrder::Other,
            None => ListingOrder::Bytes,
            Some(_) => ListingOrder::Unknown,
        };
        // Only a finished client exposes the provider that the settings select.
        let client = builder.clone().build().and_then(|client| {
            let credentials = BackgroundCredentials::new(client.credentials().clone());
            builder.with_credentials(Arc::new(credentials)).build()
        });
        let client = client.map_err(|error| {
            Error::invalid_argument(format!("cannot use s3://{bucket_and_prefix} as a store"))
                .with_source(error)
        })?;
        Ok(Self {
            client,
            bucket_name: bucket.into(),
            key_prefix: key_prefix.into(),
            key_locks: KeyLockDetection::default(),
            pool_check: Arc::default(),
            prepared_uploads: Arc::default(),
            read_permits: Arc::new(Semaphore::new(MAX_READ_COUNT)),
            detached_read_permits: Arc::new(Semaphore::new(MAX_DETACHED_READ_COUNT)),
            listing_order: Arc::new(Mutex::new(listing_order)),
            part_hedging: Arc::new(PartHedging::new(endpoint.as_deref())),
        })
    }

    fn get_key(&self, path: &str) -> Result<Path> {
        validate_path(path)?;
        Path::parse(format!("{}{path}", self.key_prefix)).map_err(|error| {
            Error::invalid_argument(format!("path {path:?} is not an S3 key")).with_source(error)
        })
    }

    fn list_pages(
        &self,
        prefix: &str,
        options: PaginatedListOptions,
    ) -> impl Stream<Item = Result<Page>> + use<> {
        let (store, prefix) = (self.clone(), Arc::<str>::from(prefix));
        stream::try_unfold(Some(options), move |options| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                validate_prefix(&prefix)?;
                let Some(options) = options else { return Ok(None) };
                let key_prefix = format!("{}{}", store.key_prefix, format_directory(&prefix));
                let page = read_page(&store.client, &key_prefix, options).await;
                let (page, next_options) = page.map_err(|error| convert_error(&prefix, error))?;
                if page.is_truncated && next_options.is_none() {
                    return Err(Error::unavailable(format!(
                        "the store has truncated the listing of {prefix:?} without a \
                         NextContinuationToken"
                    )));
                }
                Ok(Some((page, next_options)))
            }
        })
    }

    async fn get_range_if_present(&self, path: &str, range: &Range<u64>) -> Result<Option<Bytes>> {
        let (key, options) =
            (self.get_key(path)?, GetOptions::new().with_range(Some(range.clone())));
        let get = async { self.client.get_opts(&key, options).await?.bytes().await };
        match get.await {
            Ok(content) if content.len() as u64 != range.end - range.start => {
                Err(create_range_error(path, range))
            }
            Err(error) if get_status(&error) == Some(RANGE_NOT_SATISFIABLE) => {
                Err(create_range_error(path, range))
            }
            result => ignore_absence(path, result),
        }
    }

    /// As [`Self::run_to_completion`], after a wait that can be cancelled. A detached read delays no
    /// other read, and is cancelled if there are too many.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> T {
        if !self.has_blocking_reads() {
            return read.await;
        }
        let permit = self.read_permits.clone().acquire_owned().await;
        let (_caller, cancellation) = oneshot::channel::<()>();
        let detached_permits = self.detached_read_permits.clone();
        let output = self.run_to_completion(async move {
            let mut read = Box::pin(read);
            tokio::select! {
                biased;
                output = &mut read => return Some(output),
                _ = future::join(cancellation, sleep(DETACH_DELAY)) => drop(permit),
            }
            let _permit = detached_permits.try_acquire().ok()?;
            Some(read.await)
        });
        output.await.expect("a read is cancelled only after its caller has given up")
    }

    /// MinIO can keep the lock of a cancelled request for a minute, which blocks every write to that
    /// key. So on such a store a request continues when its future is dropped.
    async fn run_to_completion<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> T {
        if !self.has_blocking_reads() {
            return request.await;
        }
        let request = Progress::get_current().attach(request);
        crate::join_task(tokio::runtime::Handle::current().spawn(request)).await
    }
}

#[async_trait]
impl Store for S3Store {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let (client, key) = (self.client.clone(), self.get_key(path)?);
        let get = async move { client.get(&key).await?.bytes().await };
        ignore_absence(path, self.run_read(get).await)
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        // HTTP cannot express an empty range.
        if range.is_empty() {
            let object = self.head(path).await?.ok_or_else(|| create_not_found_error(path))?;
            let is_valid = range.start == range.end && range.end <= object.size_bytes;
            return is_valid.then(Bytes::new).ok_or_else(|| create_range_error(path, &range));
        }
        if let Some(content) = self.get_range_if_present(path, &range).await? {
            return Ok(content);
        }
        // MinIO also misses an object whose drives are offline. A source gets no put that would detect it.
        let is_minio = match self.detect_key_locks().await {
            // A source's credentials need not allow that request, and MinIO names itself also in a refusal.
            Err(error) if error.get_source::<TransientFailure>().is_none() => false,
            result => result?,
        };
        if !is_minio || self.find_listed_etag(path).await?.is_none() {
            return Err(create_not_found_error(path));
        }
        let content = self.get_range_if_present(path, &range).await?;
        content.ok_or_else(|| create_unreadable_error(path, OfflineDrives))
    }

    /// Reads the first byte, because the response to a HEAD request has no error code.
    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        let (client, key) = (self.client.clone(), self.get_key(path)?);
        let head = async move {
            match client.get_opts(&key, GetOptions::new().with_range(Some(0..1))).await {
                Ok(response) => {
                    let object = response.meta.clone();
                    response.bytes().await.map(|_| object)
                }
                // The object is empty.
                Err(error) if get_status(&error) == Some(RANGE_NOT_SATISFIABLE) => {
                    client.get(&key).await.map(|response| response.meta)
                }
                Err(error) => Err(error),
            }
        };
        let object = ignore_absence(path, self.run_read(head).await)?;
        Ok(object.map(|object| {
            describe_object(path, object.size, object.last_modified, object.e_tag.as_deref())
        }))
    }

    async fn get(&self, path: &str) -> Result<Bytes> {
        let mut content = self.get_if_present(path).await?;
        if content.is_none() && self.has_blocking_reads() {
            content = self.repair_partial_object(path).await?;
        }
        content.ok_or_else(|| create_not_found_error(path))
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        let result = self.client.put(&self.get_key(path)?, content.into()).await;
        result.map(drop).map_err(|error| convert_error(path, error))
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        validate_path(path)?;
        if self.detect_key_locks().await? {
            self.check_pools().await?;
            return self.put_conditionally(path, content, Condition::IsAbsent).await;
        }
        self.put_in_one_request(path, content).await
    }

    async fn put_in_one_request(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        let (client, key) = (self.client.clone(), self.get_key(path)?);
        let put =
            async move { client.put_opts(&key, content.into(), PutMode::Create.into()).await };
        match self.run_to_completion(put).await {
            Ok(_) => Ok(PutOutcome::Created),
            // Status 409 means that another put is in flight, which may yet fail.
            Err(error @ object_store::Error::AlreadyExists { .. })
                if get_status(&error) != Some(409) =>
            {
                Ok(PutOutcome::Rejected)
            }
            Err(error) => Err(convert_error(path, error)),
        }
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        Ok(Arc::new(S3Multipart::start(self.clone(), path).await?))
    }

    fn get_min_part_size_bytes(&self) -> usize {
        MIN_PART_SIZE_BYTES
    }

    /// MinIO locks a key for its condition, and has a check of its own in [`pools`].
    async fn check_atomicity(&self) -> Result<()> {
        if self.detect_key_locks().await? { Ok(()) } else { self.run_races().await }
    }

    fn has_listing_offsets(&self) -> bool {
        self.get_listing_order() == ListingOrder::Bytes
    }

    fn prepare_put_if_absent(&self, path: &str) {
        self.prepare_upload(path);
    }

    async fn stage_put_if_absent(
        self: Arc<Self>,
        path: Arc<str>,
        content: Bytes,
    ) -> Result<Option<PutCompletion>> {
        self.check_pools().await?;
        self.stage_conditional_put(&path, content, Condition::IsAbsent).await
    }

    async fn sync_immutable(&self, path: &str, caller: SyncCaller) -> Result<()> {
        match self.has_blocking_reads() {
            true => self.flush_drives_and_abort_uploads(path, caller).await,
            false => validate_path(path),
        }
    }

    fn get_bucket_name(&self) -> &str {
        &self.bucket_name
    }

    fn has_blocking_reads(&self) -> bool {
        self.key_locks.has_key_locks()
    }

    async fn sync(&self, path: &str) -> Result<()> {
        if self.has_blocking_reads() { self.flush_drives(path).await } else { validate_path(path) }
    }

    async fn list_flush_paths(&self) -> Result<Vec<String>> {
        self.select_flush_paths().await
    }

    async fn sync_all(&self) -> Result<()> {
        Ok(())
    }

    async fn delete(&self, path: &str) -> Result<()> {
        ignore_absence(path, self.client.delete(&self.get_key(path)?).await).map(drop)
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let (prefix, after) = (prefix.to_owned(), after.unwrap_or_default().to_owned());
        self.clone().start_listing(prefix, after).try_flatten_stream().boxed()
    }

    fn with_class(self: Arc<Self>, _class: StoreClass) -> Arc<dyn Store> {
        self
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        let options = PaginatedListOptions { delimiter: Some("/".into()), ..Default::default() };
        let pages: Vec<Page> = self.list_pages(prefix, options).try_collect().await?;
        let parent = format!("{}{}", self.key_prefix, format_directory(prefix));
        let names = pages
            .iter()
            .flat_map(|page| &page.common_prefixes)
            .filter_map(|directory| directory.prefix.strip_prefix(&parent)?.strip_suffix('/'));
        Ok(names.filter(|name| validate_path(name).is_ok()).map(String::from).collect())
    }
}

/// Returns the bucket, and the prefix of the keys, which is empty or ends with a slash.
pub(crate) fn split_location<'a>(
    bucket_and_prefix: &'a str,
    bucket_kind: &str,
) -> Result<(&'a str, String)> {
    let location = bucket_and_prefix.trim_end_matches('/');
    validate_path(location)
        .map_err(|error| error.with_context(format!("{bucket_kind} and prefix")))?;
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    Ok((bucket, format_directory(prefix)))
}

pub(crate) fn describe_object(
    path: &str,
    size_bytes: u64,
    modified_at: DateTime<Utc>,
    e_tag: Option<&str>,
) -> ObjectMetadata {
    // A listing has milliseconds and a response header has not. Both must give one value.
    let modified_at = Duration::from_secs(modified_at.timestamp().max(0) as u64);
    let e_tag = e_tag.map(|it| it.trim_matches('"')).filter(|it| !it.is_empty());
    let version_tag = e_tag.map_or(modified_at.as_secs(), hash_etag);
    ObjectMetadata { path: path.to_owned(), size_bytes, modified_at, version_tag }
}

/// Returns the `version_tag` of an object. `etag` has no quotes.
pub(crate) fn hash_etag(etag: &str) -> u64 {
    xxh3_64(etag.as_bytes())
}
