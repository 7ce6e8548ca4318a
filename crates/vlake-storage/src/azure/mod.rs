//! A store on a prefix of a container of Azure Blob Storage. Each call is one attempt.
//!
//! It shares the HTTP layer and the classification of errors with S3. See journal/azure.md.

pub(crate) mod listing;
mod multipart;
mod options;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, stream};
use object_store::azure::{AzureAuthorizer, MicrosoftAzure};
use object_store::client::{HttpClient, HttpConnector, HttpRequest, HttpRequestBody};
use object_store::list::PaginatedListOptions;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::sleep;
use vlake_core::{Error, Result};

use self::listing::{Blob, Entries, read_page};
use self::multipart::AzureMultipart;
use self::options::Settings;
use crate::limiter::TransientFailure;
use crate::s3::credentials::BackgroundCredentials;
use crate::s3::errors::{convert_error, get_status, has_code, is_transient};
use crate::s3::http::{AZURE_ERROR_CODE_HEADER, Connector};
use crate::s3::options::create_client_options;
use crate::s3::{MIN_PART_SIZE_BYTES, RANGE_NOT_SATISFIABLE, describe_object, split_location};
use crate::store::{create_not_found_error, create_range_error, format_directory, validate_prefix};
use crate::{
    CloudOptions, Listing, Multipart, ObjectMetadata, PutOutcome, Store, StoreClass, validate_path,
};

const ENCODED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_');
const INITIAL_PAGE_BACKOFF: Duration = Duration::from_millis(25);
const MAX_PAGE_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct AzureStore {
    client: MicrosoftAzure,
    /// These three are for deletions.
    http: HttpClient,
    account: Arc<str>,
    container_url: Arc<str>,
    /// Empty, or ends with a slash.
    key_prefix: Arc<str>,
}

impl AzureStore {
    pub fn open(container_and_prefix: &str, options: &CloudOptions) -> Result<Self> {
        let (container, key_prefix) = split_location(container_and_prefix, "Azure container")?;
        let Settings { builder, account, endpoint } = Settings::new(options, container)?;
        let create_store = || {
            // Only a finished client exposes the provider that the settings select.
            let credentials =
                BackgroundCredentials::new(builder.clone().build()?.credentials().clone());
            Ok(Self {
                client: builder.with_credentials(Arc::new(credentials)).build()?,
                http: Connector.connect(&create_client_options())?,
                account: account.into(),
                container_url: format!("{endpoint}/{container}").into(),
                key_prefix: key_prefix.into(),
            })
        };
        create_store().map_err(|error: object_store::Error| {
            let message = format!("cannot use az://{container_and_prefix} as a store");
            Error::invalid_argument(message).with_source(error)
        })
    }

    fn get_key(&self, path: &str) -> Result<Path> {
        validate_path(path)?;
        Path::parse(format!("{}{path}", self.key_prefix)).map_err(|error| {
            Error::invalid_argument(format!("path {path:?} is not a blob name")).with_source(error)
        })
    }

    /// The server may skip the blobs up to `start_key`. A page that fails is repeated from its marker,
    /// because the next attempt of the call would begin with the first page.
    async fn list_pages(
        &self,
        prefix: &str,
        delimiter: Option<&'static str>,
        start_key: Option<String>,
    ) -> Result<Vec<Entries>> {
        validate_prefix(prefix)?;
        let key_prefix = format!("{}{}", self.key_prefix, format_directory(prefix));
        let mut options = PaginatedListOptions {
            delimiter: delimiter.map(Into::into),
            offset: start_key,
            ..Default::default()
        };
        let (mut pages, mut backoff) = (Vec::new(), INITIAL_PAGE_BACKOFF);
        while pages.is_empty() || options.page_token.is_some() {
            match read_page(&self.client, &key_prefix, options.clone()).await {
                Ok(page) => {
                    pages.push(page.blobs);
                    options.page_token = page.next_marker.filter(|marker| !marker.is_empty());
                    backoff = INITIAL_PAGE_BACKOFF;
                }
                Err(error)
                    if is_transient(&error) && !pages.is_empty() && backoff <= MAX_PAGE_BACKOFF =>
                {
                    sleep(backoff).await;
                    backoff *= 2;
                }
                Err(error) => return Err(convert_error(prefix, error)),
            }
        }
        Ok(pages)
    }

    /// An account with a hierarchical namespace does not list in byte order, so this reads all pages and sorts them.
    async fn list_objects(self, prefix: String, after: String) -> Result<Vec<ObjectMetadata>> {
        let start_key =
            find_start_path(&prefix, &after).map(|it| format!("{}{it}", self.key_prefix));
        let select_object = |Blob { name, properties }| {
            let path = name.strip_prefix(&*self.key_prefix)?;
            let is_file = properties.resource_type.is_none_or(|it| it != "directory");
            let (modified_at, etag) = (properties.last_modified, properties.etag.as_deref());
            (is_file && *path > *after && validate_path(path).is_ok())
                .then(|| describe_object(path, properties.size_bytes, modified_at, etag))
        };
        let pages = self.list_pages(&prefix, None, start_key).await?.into_iter();
        let mut objects = Vec::from_iter(pages.flat_map(|it| it.blobs).filter_map(select_object));
        objects.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(objects)
    }

    async fn create_delete_request(
        &self,
        key: &Path,
    ) -> Result<HttpRequest, Box<dyn std::error::Error + Send + Sync>> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        let encoded_key = utf8_percent_encode(key.as_ref(), ENCODED_CHARACTERS);
        *request.method_mut() = "DELETE".parse()?;
        *request.uri_mut() = format!("{}/{encoded_key}", self.container_url).parse()?;
        // Otherwise a blob that has a snapshot gets 409, and the snapshot would keep purged rows.
        request.headers_mut().insert("x-ms-delete-snapshots", "include".parse()?);
        let credential = self.client.credentials().get_credential().await?;
        AzureAuthorizer::new(&credential, &self.account).try_authorize(&mut request)?;
        Ok(request)
    }
}

#[async_trait]
impl Store for AzureStore {
    async fn get_if_present(&self, path: &str) -> Result<Option<Bytes>> {
        let key = self.get_key(path)?;
        ignore_absent_blob(path, async { self.client.get(&key).await?.bytes().await }.await)
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        // HTTP cannot express an empty range.
        if range.is_empty() {
            let object = self.head(path).await?.ok_or_else(|| create_not_found_error(path))?;
            let is_valid = range.start == range.end && range.end <= object.size_bytes;
            return is_valid.then(Bytes::new).ok_or_else(|| create_range_error(path, &range));
        }
        let (key, options) =
            (self.get_key(path)?, GetOptions::new().with_range(Some(range.clone())));
        match async { self.client.get_opts(&key, options).await?.bytes().await }.await {
            Ok(content) if content.len() as u64 != range.end - range.start => {
                Err(create_range_error(path, &range))
            }
            Err(error) if get_status(&error) == Some(RANGE_NOT_SATISFIABLE) => {
                Err(create_range_error(path, &range))
            }
            // Azurite does not answer 416 to a range that starts at the end of the blob, and the client refuses its answer.
            Err(error @ object_store::Error::Generic { .. })
                if !is_transient(&error) && get_status(&error).is_none() =>
            {
                let is_short = self.head(path).await?.is_some_and(|it| it.size_bytes < range.end);
                Err(if is_short {
                    create_range_error(path, &range)
                } else {
                    convert_error(path, error)
                })
            }
            result => ignore_absent_blob(path, result)?.ok_or_else(|| create_not_found_error(path)),
        }
    }

    async fn head(&self, path: &str) -> Result<Option<ObjectMetadata>> {
        let object = ignore_absent_blob(path, self.client.head(&self.get_key(path)?).await)?;
        Ok(object.map(|object| convert_metadata(path, &object)))
    }

    async fn put(&self, path: &str, content: Bytes) -> Result<()> {
        let result = self.client.put(&self.get_key(path)?, content.into()).await;
        result.map(drop).map_err(|error| convert_error(path, error))
    }

    async fn put_if_absent(&self, path: &str, content: Bytes) -> Result<PutOutcome> {
        match self
            .client
            .put_opts(&self.get_key(path)?, content.into(), PutMode::Create.into())
            .await
        {
            Ok(_) => Ok(PutOutcome::Created),
            // Status 409 has other causes too.
            Err(error)
                if has_code(&error, "BlobAlreadyExists") || has_code(&error, "ConditionNotMet") =>
            {
                Ok(PutOutcome::Rejected)
            }
            Err(error) => Err(convert_error(path, error)),
        }
    }

    async fn start_multipart(&self, path: &str) -> Result<Arc<dyn Multipart>> {
        self.get_key(path)?;
        Ok(Arc::new(AzureMultipart::new(self.clone(), path)))
    }

    fn get_min_part_size_bytes(&self) -> usize {
        MIN_PART_SIZE_BYTES
    }

    async fn sync(&self, path: &str) -> Result<()> {
        validate_path(path)
    }

    /// The client deletes only by a batch, whose errors have neither a status nor a code.
    async fn sync_all(&self) -> Result<()> {
        Ok(())
    }

    async fn delete(&self, path: &str) -> Result<()> {
        let error = Error::unavailable(format!("cannot delete {path:?} in the store"));
        let request = match self.create_delete_request(&self.get_key(path)?).await {
            Ok(request) => request,
            Err(cause) => return Err(error.with_source(io::Error::other(cause))),
        };
        let (status, cause) = match self.http.execute(request).await {
            Err(cause) => (None, cause.into()),
            Ok(response) => {
                let (status, code) =
                    (response.status(), response.headers().get(AZURE_ERROR_CODE_HEADER));
                if status.is_success() || code.is_some_and(|code| code == "BlobNotFound") {
                    return Ok(());
                }
                (Some(status.as_u16()), format!("status {status} with the code {code:?}").into())
            }
        };
        let is_throttling = matches!(status, Some(429 | 503));
        Err(match status {
            None | Some(408 | 429 | 500..) => {
                error.with_source(TransientFailure { is_throttling, cause })
            }
            Some(_) => error.with_source(io::Error::other(cause)),
        })
    }

    fn list_after(&self, prefix: &str, after: Option<&str>) -> Listing {
        let objects =
            self.clone().list_objects(prefix.to_owned(), after.unwrap_or_default().to_owned());
        objects.map_ok(|objects| stream::iter(objects).map(Ok)).try_flatten_stream().boxed()
    }

    fn has_listing_offsets(&self) -> bool {
        false
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        let pages = self.list_pages(prefix, Some("/"), None).await?;
        let parent = format!("{}{}", self.key_prefix, format_directory(prefix));
        let names = (pages.iter().flat_map(|page| &page.prefixes))
            .filter_map(|directory| directory.name.strip_prefix(&parent)?.strip_suffix('/'));
        Ok(names.filter(|name| validate_path(name).is_ok()).map(String::from).collect())
    }

    fn with_class(self: Arc<Self>, _class: StoreClass) -> Arc<dyn Store> {
        self
    }
}

/// A path that precedes every path above `after`, both in byte order and in a hierarchical namespace,
/// where the slash is the lowest character. `None` unless `after` is directly below `prefix`.
fn find_start_path<'a>(prefix: &str, after: &'a str) -> Option<&'a str> {
    let name = after.strip_prefix(&format_directory(prefix)).filter(|name| !name.contains('/'))?;
    let suffix = name.trim_start_matches(|it: char| it.is_ascii_alphanumeric());
    after.strip_suffix(suffix).filter(|_| suffix.len() < name.len())
}

fn ignore_absent_blob<T>(path: &str, result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        // The client reports a directory of a hierarchical namespace so, after a response with status 200.
        Err(error @ object_store::Error::NotFound { .. }) if get_status(&error).is_none() => {
            Ok(None)
        }
        Err(error) if has_code(&error, "BlobNotFound") => Ok(None),
        result => result.map(Some).map_err(|error| convert_error(path, error)),
    }
}

fn convert_metadata(path: &str, object: &ObjectMeta) -> ObjectMetadata {
    describe_object(path, object.size, object.last_modified, object.e_tag.as_deref())
}
