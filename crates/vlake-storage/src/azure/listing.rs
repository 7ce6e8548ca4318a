//! Listings that survive any legal blob name. As [for S3](crate::s3::listing), the HTTP layer parses the
//! response before `object_store` does.

use chrono::{DateTime, Utc};
use object_store::Result;
use object_store::azure::MicrosoftAzure;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use serde::{Deserialize, Deserializer, de};

use crate::s3::listing::PageRequest;

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Page {
    /// Required, so that another document, such as the page of a proxy, is no empty listing.
    pub blobs: Entries,
    pub next_marker: Option<String>,
}

#[derive(Clone, Deserialize)]
pub struct Entries {
    #[serde(default, rename = "Blob")]
    pub blobs: Vec<Blob>,
    #[serde(default, rename = "BlobPrefix")]
    pub prefixes: Vec<BlobPrefix>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct BlobPrefix {
    pub name: String,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Blob {
    pub name: String,
    pub properties: Properties,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Properties {
    #[serde(rename = "Last-Modified", deserialize_with = "deserialize_time")]
    pub last_modified: DateTime<Utc>,
    #[serde(rename = "Content-Length")]
    pub size_bytes: u64,
    pub etag: Option<String>,
    /// `directory` or `file` in a hierarchical namespace.
    pub resource_type: Option<String>,
}

fn deserialize_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<DateTime<Utc>, D::Error> {
    let time = DateTime::parse_from_rfc2822(&String::deserialize(deserializer)?);
    Ok(time.map_err(de::Error::custom)?.to_utc())
}

pub async fn read_page(
    client: &MicrosoftAzure,
    key_prefix: &str,
    mut options: PaginatedListOptions,
) -> Result<Page> {
    options.extensions.insert(PageRequest::Azure);
    let mut response = client.list_paginated(Some(key_prefix), options).await?;
    Ok(response.result.extensions.remove().expect("the connector adds the page"))
}
