//! Listings that survive any legal key.
//!
//! `object_store` fails a whole page on one key with an empty segment, and reports the directory
//! marker `a/` as the object `a`. So it signs and sends the request, and [`super::http`] parses
//! the response before it does.

use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use object_store::{Extensions, MultipartId, Result};
use quick_xml::de::{DeError, from_reader};
use serde::Deserialize;

/// The clock skew that S3 allows for any other request.
const SIGNATURE_VALIDITY: Duration = Duration::from_secs(900);

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Page {
    #[serde(default)]
    pub contents: Vec<Object>,
    #[serde(default)]
    pub common_prefixes: Vec<CommonPrefix>,
    /// Only in a listing of multipart uploads.
    #[serde(default, rename = "Upload")]
    uploads: Vec<ListedUpload>,
    /// Required, so that another document, such as the page of a proxy, is no empty listing.
    pub is_truncated: bool,
    next_continuation_token: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Object {
    pub key: String,
    pub size: u64,
    pub last_modified: DateTime<Utc>,
    #[serde(rename = "ETag")]
    pub etag: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct CommonPrefix {
    pub prefix: String,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    key: String,
    upload_id: MultipartId,
}

/// A presigned URL that replaces the URL and the headers of a request.
#[derive(Clone)]
pub struct UrlOverride(pub String);

/// Marks a request whose response is a page of a listing.
#[derive(Clone, Copy)]
pub enum PageRequest {
    S3,
    Azure,
}

impl PageRequest {
    /// Adds the page in `content` to `extensions`. Returns the empty page that `object_store` gets in its place.
    pub fn extract_page(
        self,
        content: &[u8],
        extensions: &mut Extensions,
    ) -> Result<Bytes, DeError> {
        Ok(match self {
            Self::S3 => {
                extensions.insert::<Page>(from_reader(content)?);
                "<ListBucketResult/>".into()
            }
            Self::Azure => {
                extensions.insert::<crate::azure::listing::Page>(from_reader(content)?);
                "<EnumerationResults><Blobs/></EnumerationResults>".into()
            }
        })
    }
}

/// Returns a page, and the options that read the next one if the page has a continuation token.
pub async fn read_page(
    client: &AmazonS3,
    key_prefix: &str,
    mut options: PaginatedListOptions,
) -> Result<(Page, Option<PaginatedListOptions>)> {
    options.extensions.insert(PageRequest::S3);
    let key_prefix = Some(key_prefix).filter(|prefix| !prefix.is_empty());
    let mut response = client.list_paginated(key_prefix, options.clone()).await?;
    let mut page: Page = response.result.extensions.remove().expect("the connector adds the page");
    options.page_token = page.next_continuation_token.take().filter(|token| !token.is_empty());
    let has_next_page = page.is_truncated && options.page_token.is_some();
    Ok((page, has_next_page.then_some(options)))
}

/// Returns the unfinished multipart uploads of `key`. `object_store` has no call for that request.
pub async fn list_upload_ids(client: &AmazonS3, key: &Path) -> Result<Vec<MultipartId>> {
    let query = SignedUrlOptions::default().with_query([("uploads", ""), ("prefix", key.as_ref())]);
    let url =
        client.signed_url_opts(Method::GET, &Path::default(), SIGNATURE_VALIDITY, &query).await?;
    let mut options = PaginatedListOptions::default();
    options.extensions.insert(UrlOverride(url.into()));
    let uploads = read_page(client, key.as_ref(), options).await?.0.uploads.into_iter();
    Ok(uploads.filter(|it| it.key == key.as_ref()).map(|it| it.upload_id).collect())
}
