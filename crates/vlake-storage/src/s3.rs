//! A store on a prefix of an S3 bucket.
//!
//! The client retries statuses 408, 429 and 5xx, failed connections, and 409 on a put-if-absent. A
//! retry can collide with its own first attempt, which is why [`PutOutcome::Rejected`] proves
//! nothing.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    RetryError,
};
use tokio::io::AsyncWriteExt;
use vlake_core::{Error, Result};

use crate::store::{create_not_found_error, create_range_error, validate_prefix};
use crate::{ObjectMetadata, PutOutcome, Store, Upload, validate_path};

/// S3 requires at least 5 MiB, and some compatible servers require equal parts.
const PART_SIZE_BYTES: usize = 8 << 20;
const MAX_PART_COUNT: u64 = 10_000;
const CONCURRENT_PART_COUNT: usize = 2;
const RANGE_NOT_SATISFIABLE: u16 = 416;

#[derive(Clone, Default)]
pub struct S3Options {
    /// Pairs such as `("AWS_ENDPOINT_URL", "http://127.0.0.1:9000")`, named like the environment
    /// variables of the AWS SDKs. Unknown names are ignored.
    pub settings: Vec<(String, String)>,
    /// Allows requests to the EC2 instance metadata service if `settings` names no credentials.
    pub use_instance_credentials: bool,
}

impl S3Options {
    /// Takes the `AWS_*` variables of the process.
    pub fn from_env(use_instance_credentials: bool) -> Self {
        let settings = std::env::vars_os()
            .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
            .filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty())
            .collect();
        Self { settings, use_instance_credentials }
    }

    pub fn for_endpoint(endpoint: &str, access_key_id: &str, secret_access_key: &str) -> Self {
        let settings = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_ACCESS_KEY_ID", access_key_id),
            ("AWS_SECRET_ACCESS_KEY", secret_access_key),
        ];
        let settings = settings.map(|(name, value)| (name.to_owned(), value.to_owned())).to_vec();
        Self { settings, use_instance_credentials: false }
    }

    /// Sends no request.
    fn create_builder(&self) -> Result<AmazonS3Builder> {
        use AmazonS3ConfigKey as Key;
        // A limit on silence, not on the whole request, so that a large read can finish.
        let client_options = ClientOptions::new()
            .with_timeout_disabled()
            .with_read_timeout(Duration::from_secs(30))
            .with_connect_timeout(Duration::from_secs(2))
            .with_allow_http(true);
        let backoff = BackoffConfig {
            init_backoff: Duration::from_millis(25),
            max_backoff: Duration::from_secs(1),
            base: 3.0,
        };
        let retry = RetryConfig { backoff, max_retries: 6, retry_timeout: Duration::from_secs(60) };
        let mut builder = AmazonS3Builder::new()
            .with_client_options(client_options)
            .with_retry(retry)
            .with_disable_bulk_delete(true);
        for (name, value) in &self.settings {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value);
            }
        }
        let credential_sources: [&[Key]; 4] = [
            &[Key::AccessKeyId, Key::SecretAccessKey],
            &[Key::WebIdentityTokenFile, Key::RoleArn],
            &[Key::ContainerCredentialsRelativeUri],
            &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
        ];
        let is_set = |key| builder.get_config_value(key).is_some();
        if self.use_instance_credentials
            || credential_sources.iter().any(|keys| keys.iter().all(is_set))
        {
            return Ok(builder);
        }
        Err(Error::invalid_argument(
            "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or enable \
             instance credentials",
        ))
    }
}

/// Omits the values, which include secrets.
impl fmt::Debug for S3Options {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.settings.iter().map(|(name, _)| name)).finish()
    }
}

pub struct S3Store {
    client: Arc<dyn ObjectStore>,
    /// Empty, or ends with a slash.
    key_prefix: String,
    has_blocking_reads: bool,
}

impl S3Store {
    pub fn open(bucket_and_prefix: &str, options: &S3Options) -> Result<Self> {
        let location = bucket_and_prefix.trim_end_matches('/');
        validate_path(location).map_err(|error| error.with_context("S3 bucket and prefix"))?;
        let (bucket, key_prefix) = match location.split_once('/') {
            Some((bucket, prefix)) => (bucket, format!("{prefix}/")),
            None => (location, String::new()),
        };
        let builder = options.create_builder()?;
        let has_blocking_reads = !is_amazon_s3(&builder);
        let client = builder.with_bucket_name(bucket).build().map_err(|error| {
            Error::invalid_argument(format!("cannot use s3://{location} as a store"))
                .with_source(error)
        })?;
        Ok(Self { client: Arc::new(client), key_prefix, has_blocking_reads })
    }

    fn get_key(&self, path: &str) -> Result<Path> {
        validate_path(path)?;
        self.get_prefix_key(path)
    }

    fn get_prefix_key(&self, prefix: &str) -> Result<Path> {
        validate_prefix(prefix)?;
        Path::parse(format!("{}{prefix}", self.key_prefix)).map_err(|error| {
            Error::invalid_argument(format!("path {prefix:?} is not an S3 key")).with_source(error)
        })
    }

    /// MinIO can keep the lock of a cancelled request for a minute, which blocks every write to that
    /// key. So on such a store a request continues when its future is dropped.
    async fn run_to_completion<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> T {
        if !self.has_blocking_reads {
            return request.await;
        }
        crate::join_task(tokio::runtime::Handle::current().spawn(request)).await
    }

    /// `None` for the marker that some tools store under the name of the root.
    fn describe_object(&self, object: ObjectMeta) -> Option<ObjectMetadata> {
        let milliseconds = object.last_modified.timestamp_millis().max(0) as u64;
        Some(ObjectMetadata {
            path: object.location.as_ref().strip_prefix(&self.key_prefix)?.to_owned(),
            size_bytes: object.size,
            // A listing has milliseconds and a HEAD response has not. Both must give one value.
            modified_at: Duration::from_secs(milliseconds / 1000),
        })
    }
}

#[async_trait]
impl Store for S3Store {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let (client, key) = (self.client.clone(), self.get_key(path)?);
        let get = async move { client.get(&key).await?.bytes().await };
        ignore_absence(path, self.run_to_completion(get).await)
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        // HTTP cannot express an empty range.
        if range.is_empty() {
            let object = self.head(path).await?.ok_or_else(|| create_not_found_error(path))?;
            let is_valid = range.start == range.end && range.end <= object.size_bytes;
            return is_valid.then(Bytes::new).ok_or_else(|| create_range_error(path, &range));
        }
        match self.client.get_range(&self.get_key(path)?, range.clone()).await {
            Ok(content) if content.len() as u64 == range.end - range.start => Ok(content),
            Err(object_store::Error::NotFound { .. }) => Err(create_not_found_error(path)),
            Err(error) if get_status(&error) != Some(RANGE_NOT_SATISFIABLE) => {
                Err(convert_error(path, error))
            }
            _ => Err(create_range_error(path, &range)),
        }
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        let (client, key) = (self.client.clone(), self.get_key(path)?);
        let head = async move { client.head(&key).await };
        let object = ignore_absence(path, self.run_to_completion(head).await)?;
        Ok(object.and_then(|object| self.describe_object(object)))
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        let mut upload = self.start_upload(path).await?;
        upload.write(content).await?;
        upload.finish().await
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        let key = self.get_key(path)?;
        let put = || {
            let (client, key, content) = (self.client.clone(), key.clone(), content.clone());
            self.run_to_completion(async move {
                client.put_opts(&key, content.into(), PutMode::Create.into()).await
            })
        };
        let result = match put().await {
            // MinIO closes the connection after a rejection, which fails the next request on it.
            Err(error @ object_store::Error::Generic { .. }) if get_status(&error).is_none() => {
                put().await
            }
            result => result,
        };
        match result {
            Ok(_) => Ok(PutOutcome::Created),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(PutOutcome::Rejected),
            Err(error) => Err(convert_error(path, error)),
        }
    }

    async fn start_upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        let writer =
            BufWriter::with_capacity(self.client.clone(), self.get_key(path)?, PART_SIZE_BYTES)
                .with_max_concurrency(CONCURRENT_PART_COUNT);
        Ok(Box::new(S3Upload { path: path.to_owned(), writer: Some(writer), size_bytes: 0 }))
    }

    fn get_upload_buffer_size_bytes(&self) -> usize {
        (CONCURRENT_PART_COUNT + 1) * PART_SIZE_BYTES
    }

    /// MinIO locks a key for each read. Other servers may, and Amazon S3 does not.
    fn has_blocking_reads(&self) -> bool {
        self.has_blocking_reads
    }

    async fn sync(&self, path: &str) -> Result<()> {
        validate_path(path)
    }

    async fn delete(&self, path: &str) -> Result<()> {
        ignore_absence(path, self.client.delete(&self.get_key(path)?).await).map(drop)
    }

    fn list<'a>(&'a self, prefix: &'a str) -> BoxStream<'a, Result<ObjectMetadata>> {
        let pages = self.get_prefix_key(prefix).map(|key| {
            self.client
                .list(Some(&key))
                .map_err(move |error| convert_error(prefix, error))
                .try_filter_map(move |object| async move { Ok(self.describe_object(object)) })
        });
        stream::iter([pages]).try_flatten().boxed()
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        let listing = self.client.list_with_delimiter(Some(&self.get_prefix_key(prefix)?)).await;
        let directories = listing.map_err(|error| convert_error(prefix, error))?.common_prefixes;
        Ok(directories.iter().filter_map(|key| Some(key.filename()?.to_owned())).collect())
    }
}

/// One put below the part size, and a multipart upload from there on.
struct S3Upload {
    path: String,
    /// `None` once the upload is finishing.
    writer: Option<BufWriter>,
    size_bytes: u64,
}

#[async_trait]
impl Upload for S3Upload {
    async fn write(&mut self, mut content: Bytes) -> Result<()> {
        const MAX_SIZE_BYTES: u64 = MAX_PART_COUNT * PART_SIZE_BYTES as u64;
        self.size_bytes += content.len() as u64;
        if self.size_bytes > MAX_SIZE_BYTES {
            let message = format!("object {:?} exceeds {MAX_SIZE_BYTES} bytes", self.path);
            return Err(Error::new(vlake_core::ErrorKind::TooLarge, message));
        }
        let writer = self.writer.as_mut().expect("only finish takes the writer");
        while !content.is_empty() {
            let piece = content.split_to(content.len().min(PART_SIZE_BYTES));
            writer.put(piece).await.map_err(|error| convert_error(&self.path, error))?;
        }
        Ok(())
    }

    async fn finish(mut self: Box<Self>) -> Result<()> {
        let mut writer = self.writer.take().expect("only finish takes the writer");
        writer.shutdown().await.map_err(|error| convert_error(&self.path, error))
    }
}

/// S3 bills the parts of an unfinished upload. Those of a crashed process need a lifecycle rule.
impl Drop for S3Upload {
    fn drop(&mut self) {
        if let (Some(mut writer), Ok(runtime)) =
            (self.writer.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn(async move { writer.abort().await });
        }
    }
}

fn is_amazon_s3(builder: &AmazonS3Builder) -> bool {
    let keys = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
    let mut endpoints = keys.iter().filter_map(|key| builder.get_config_value(key));
    endpoints.all(|endpoint| endpoint.contains(".amazonaws.com"))
}

fn ignore_absence<T>(path: &str, result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(|error| convert_error(path, error)),
    }
}

fn get_status(error: &object_store::Error) -> Option<u16> {
    let source = std::error::Error::source(error)?;
    Some(source.downcast_ref::<RetryError>()?.status()?.as_u16())
}

fn convert_error(path: &str, error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::unavailable(format!("cannot access {path:?} in the store")).with_source(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is built here, so nothing can be contacted.
    #[test]
    fn settings_without_complete_credentials_are_refused() {
        let complete = S3Options::for_endpoint("http://127.0.0.1:1", "key", "secret");
        assert!(complete.create_builder().is_ok());
        assert!(!format!("{complete:?}").contains("secret"));
        for setting_count in 0..complete.settings.len() {
            let settings = complete.settings[..setting_count].to_vec();
            let error =
                S3Options { settings, ..S3Options::default() }.create_builder().unwrap_err();
            assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"), "{error}");
        }
    }
}
