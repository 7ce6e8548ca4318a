//! The S3 protocol, with path-style URLs. Every bucket exists, and is the first segment of its keys.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::{
    CONTENT_LENGTH, CONTENT_RANGE, ETAG, IF_NONE_MATCH, LAST_MODIFIED, RANGE,
};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use bytes::Bytes;
use md5::{Digest, Md5};
use serde::Deserialize;
use tokio::net::TcpListener;
use vlake_storage::CloudOptions;
use xxhash_rust::xxh3::xxh3_128;

use crate::listing::merge_entries;
use crate::objects::Objects;
use crate::protocol::{Change, Content, ListRequest, Metadata, Record};
use crate::uploads::Uploads;
use crate::xml::{self, S3Error};
use crate::{DelayedKeys, GeneratedFiles, StoreAddresses};

/// A larger object's content is not in its record.
const MAX_INLINE_SIZE_BYTES: usize = 64 << 10;
const MAX_PAGE_SIZE: usize = 1000;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Parameters {
    uploads: Option<String>,
    #[serde(rename = "uploadId")]
    upload_id: Option<String>,
    #[serde(rename = "partNumber")]
    part_number: Option<u32>,
    list_type: Option<u8>,
    #[serde(default)]
    prefix: String,
    delimiter: Option<String>,
    start_after: Option<String>,
    continuation_token: Option<String>,
    max_keys: Option<usize>,
}

type S3Result = Result<Response, S3Error>;

pub struct Gateway {
    objects: Objects,
    uploads: Uploads,
    generated_files: Option<GeneratedFiles>,
    delayed_keys: DelayedKeys,
}

impl Gateway {
    pub fn new(
        addresses: StoreAddresses,
        generated_files: Option<GeneratedFiles>,
        delayed_keys: DelayedKeys,
    ) -> Result<Self> {
        let (objects, uploads) = (Objects::new(addresses)?, Uploads::default());
        Ok(Self { objects, uploads, generated_files, delayed_keys })
    }

    /// Serves a free loopback port until the current runtime ends. Returns the options of a client.
    pub async fn start(self) -> Result<CloudOptions> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        tokio::spawn(self.serve(listener));
        Ok(CloudOptions::for_s3_endpoint(&endpoint, "testkey", "testsecret"))
    }

    async fn serve(self, listener: TcpListener) -> Result<()> {
        let handle = async |State(gateway): State<Arc<Self>>,
                            Path(key): Path<String>,
                            Query(parameters): Query<Parameters>,
                            method: Method,
                            headers: HeaderMap,
                            body: Bytes| {
            let request = async {
                gateway
                    .route_request(&method, &key, parameters, &headers, body)
                    .await
                    .into_response()
            };
            gateway.delayed_keys.delay_request(&method, &key, request).await
        };
        let router = Router::new().route("/{*key}", any(handle)).with_state(Arc::new(self));
        crate::serve_router(listener, router).await
    }

    async fn route_request(
        &self,
        method: &Method,
        key: &str,
        parameters: Parameters,
        headers: &HeaderMap,
        body: Bytes,
    ) -> S3Result {
        let Parameters { uploads, upload_id, part_number, list_type, .. } = &parameters;
        match (method.as_str(), upload_id, part_number) {
            ("GET", ..) if *list_type == Some(2) => self.list_objects(key, parameters).await,
            ("GET" | "HEAD", None, _) if uploads.is_none() => self.get_object(key, headers).await,
            _ if self.find_generated_file(key).is_some() => Err(S3Error::AccessDenied),
            ("PUT", None, _) => self.put_object(key, headers, body).await,
            ("DELETE", None, _) => {
                self.objects.change_record(key, &Change::Delete).await?;
                Ok(StatusCode::NO_CONTENT.into_response())
            }
            ("POST", None, _) if uploads.is_some() => {
                xml::format_upload(self.uploads.create_upload())
            }
            ("PUT", Some(id), Some(number)) => self.upload_part(id, *number, body).await,
            ("POST", Some(id), _) => self.complete_upload(key, id, headers, &body).await,
            ("DELETE", Some(id), _) => {
                let chunks = self.uploads.remove_upload(id).ok_or(S3Error::NoSuchUpload)?;
                self.objects.delete_chunks(&chunks).await;
                Ok(StatusCode::NO_CONTENT.into_response())
            }
            _ => Err(S3Error::NotImplemented),
        }
    }

    fn find_generated_file(&self, key: &str) -> Option<(&GeneratedFiles, usize)> {
        let files = self.generated_files.as_ref()?;
        Some((files, files.find_file(key)?))
    }

    async fn get_object(&self, key: &str, headers: &HeaderMap) -> S3Result {
        let (metadata, range, pieces);
        if let Some((files, index)) = self.find_generated_file(key) {
            metadata = files.get_metadata(index);
            range = select_range(headers, metadata.size_bytes)?;
            pieces = vec![files.read_range(index, range.clone()).await?];
        } else {
            let record = self.objects.read_record(key).await?.ok_or(S3Error::NoSuchKey)?;
            metadata = record.metadata;
            range = select_range(headers, metadata.size_bytes)?;
            pieces = self.objects.read_content(&record.content, range.clone()).await?;
        }
        let Metadata { size_bytes, modified_at, etag } = metadata;
        let mut response = Response::builder()
            .header(CONTENT_LENGTH, range.end - range.start)
            .header(LAST_MODIFIED, httpdate::fmt_http_date(modified_at))
            .header(ETAG, xml::format_etag(etag));
        if headers.contains_key(RANGE) {
            let content_range = format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1);
            response =
                response.status(StatusCode::PARTIAL_CONTENT).header(CONTENT_RANGE, content_range);
        }
        let pieces = futures::stream::iter(pieces.into_iter().map(Ok::<_, Infallible>));
        Ok(response.body(Body::from_stream(pieces)).map_err(anyhow::Error::from)?)
    }

    async fn put_object(&self, key: &str, headers: &HeaderMap, body: Bytes) -> S3Result {
        let (size_bytes, etag) = (body.len() as u64, xxh3_128(&body));
        let content = match body.len() <= MAX_INLINE_SIZE_BYTES {
            true => Content::Inline(body),
            false => Content::Chunks(vec![self.objects.write_chunk(rand::random(), body).await?]),
        };
        let chunks = content.get_chunks().to_vec();
        let result = self.write_record(key, headers, (size_bytes, etag), content).await;
        if matches!(result, Err(S3Error::PreconditionFailed)) {
            self.objects.delete_chunks(&chunks).await;
        }
        result.map(|()| [(ETAG, xml::format_etag(etag))].into_response())
    }

    async fn write_record(
        &self,
        key: &str,
        headers: &HeaderMap,
        (size_bytes, etag): (u64, u128),
        content: Content,
    ) -> Result<(), S3Error> {
        let metadata = Metadata { size_bytes, modified_at: SystemTime::now(), etag };
        let change = match headers.get(IF_NONE_MATCH) {
            None => Change::Put(Record { metadata, content }),
            Some(value) if value == "*" => Change::PutIfAbsent(Record { metadata, content }),
            Some(_) => return Err(S3Error::NotImplemented),
        };
        let is_applied = self.objects.change_record(key, &change).await?;
        is_applied.then_some(()).ok_or(S3Error::PreconditionFailed)
    }

    /// The ETag is the part's MD5, as on Amazon S3. Only then does vlake hedge its parts.
    async fn upload_part(&self, upload_id: &str, part_number: u32, body: Bytes) -> S3Result {
        let content = body.clone();
        let digest = tokio::task::spawn_blocking(move || Md5::digest(content));
        let etag = u128::from_be_bytes(digest.await.map_err(anyhow::Error::from)?.into());
        let id = xxh3_128(format!("{upload_id}/{part_number}/{etag}").as_bytes());
        let chunk = self.objects.write_chunk(id, body).await?;
        self.uploads.add_part(upload_id, part_number, chunk).ok_or(S3Error::NoSuchUpload)?;
        Ok([(ETAG, xml::format_etag(etag))].into_response())
    }

    async fn complete_upload(
        &self,
        key: &str,
        upload_id: &str,
        headers: &HeaderMap,
        body: &[u8],
    ) -> S3Result {
        let part_numbers = xml::parse_part_numbers(body)?;
        let parts = self.uploads.begin_completion(upload_id).ok_or(S3Error::NoSuchUpload)?;
        let chunks = part_numbers.iter().map(|number| parts.get(number).copied());
        let chunks: Vec<_> = chunks.collect::<Option<_>>().ok_or(S3Error::InvalidPart)?;
        let size_bytes = chunks.iter().map(|chunk| chunk.size_bytes).sum();
        let etag = xxh3_128(upload_id.as_bytes());
        self.write_record(key, headers, (size_bytes, etag), Content::Chunks(chunks)).await?;
        self.uploads.remove_upload(upload_id);
        xml::format_completion(etag)
    }

    async fn list_objects(&self, bucket: &str, parameters: Parameters) -> S3Result {
        let root = format!("{}/", bucket.trim_end_matches('/'));
        let after = parameters.continuation_token.or(parameters.start_after).unwrap_or_default();
        let page_size = parameters.max_keys.unwrap_or(MAX_PAGE_SIZE).clamp(1, MAX_PAGE_SIZE);
        let request = ListRequest {
            prefix: format!("{root}{}", parameters.prefix),
            delimiter: parameters.delimiter.filter(|it| !it.is_empty()),
            after: format!("{root}{after}"),
            max_entry_count: page_size + 1,
        };
        let mut entries = self.objects.list_records(&request).await?;
        if let Some(files) = &self.generated_files {
            entries.extend(files.list_files(&request)?);
        }
        let mut entries = merge_entries(&request, entries);
        let is_truncated = entries.len() > page_size;
        entries.truncate(page_size);
        entries.iter_mut().for_each(|entry| drop(entry.key.drain(..root.len())));
        xml::format_listing(entries, is_truncated)
    }
}

/// Accepts `bytes=FIRST-LAST`, the only form that vlake sends.
fn select_range(headers: &HeaderMap, size_bytes: u64) -> Result<Range<u64>, S3Error> {
    let Some(header) = headers.get(RANGE) else { return Ok(0..size_bytes) };
    let parse_bounds = || {
        let (first, last) = header.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
        first.parse::<u64>().ok().zip(last.parse::<u64>().ok())
    };
    let (first, last) = parse_bounds().ok_or(S3Error::NotImplemented)?;
    let range = first..size_bytes.min(last.saturating_add(1));
    if range.is_empty() { Err(S3Error::InvalidRange) } else { Ok(range) }
}
