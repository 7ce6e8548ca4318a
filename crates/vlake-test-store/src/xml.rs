//! The XML documents of the S3 protocol.

use std::time::SystemTime;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::protocol::{ListEntry, Metadata};

pub enum S3Error {
    AccessDenied,
    InvalidPart,
    InvalidRange,
    MalformedXml,
    NoSuchKey,
    NoSuchUpload,
    NotImplemented,
    PreconditionFailed,
    /// A node has failed or is unreachable.
    Internal(anyhow::Error),
}

impl From<anyhow::Error> for S3Error {
    fn from(error: anyhow::Error) -> Self {
        Self::Internal(error)
    }
}

impl IntoResponse for S3Error {
    fn into_response(self) -> Response {
        #[derive(Serialize)]
        #[serde(rename_all = "PascalCase")]
        struct Error {
            code: &'static str,
            message: String,
        }
        let (status, code) = match self {
            Self::AccessDenied => (StatusCode::FORBIDDEN, "AccessDenied"),
            Self::InvalidPart => (StatusCode::BAD_REQUEST, "InvalidPart"),
            Self::InvalidRange => (StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange"),
            Self::MalformedXml => (StatusCode::BAD_REQUEST, "MalformedXML"),
            Self::NoSuchKey => (StatusCode::NOT_FOUND, "NoSuchKey"),
            Self::NoSuchUpload => (StatusCode::NOT_FOUND, "NoSuchUpload"),
            Self::NotImplemented => (StatusCode::NOT_IMPLEMENTED, "NotImplemented"),
            Self::PreconditionFailed => (StatusCode::PRECONDITION_FAILED, "PreconditionFailed"),
            Self::Internal(_) => (StatusCode::INTERNAL_SERVER_ERROR, "InternalError"),
        };
        let message = match self {
            Self::Internal(error) => format!("{error:#}"),
            _ => code.to_owned(),
        };
        (status, quick_xml::se::to_string(&Error { code, message }).unwrap_or_default())
            .into_response()
    }
}

fn format_document(document: &impl Serialize) -> Result<Response, S3Error> {
    Ok(quick_xml::se::to_string(document).map_err(anyhow::Error::from)?.into_response())
}

pub fn format_etag(etag: u128) -> String {
    format!("\"{etag:032x}\"")
}

pub fn format_upload(upload_id: String) -> Result<Response, S3Error> {
    #[derive(Serialize)]
    #[serde(rename_all = "PascalCase")]
    struct InitiateMultipartUploadResult {
        upload_id: String,
    }
    format_document(&InitiateMultipartUploadResult { upload_id })
}

pub fn parse_part_numbers(body: &[u8]) -> Result<Vec<u32>, S3Error> {
    #[derive(Deserialize)]
    struct CompleteMultipartUpload {
        #[serde(default, rename = "Part")]
        parts: Vec<Part>,
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Part {
        part_number: u32,
    }
    let document: CompleteMultipartUpload =
        quick_xml::de::from_reader(body).map_err(|_| S3Error::MalformedXml)?;
    Ok(document.parts.iter().map(|part| part.part_number).collect())
}

pub fn format_completion(etag: u128) -> Result<Response, S3Error> {
    #[derive(Serialize)]
    struct CompleteMultipartUploadResult {
        #[serde(rename = "ETag")]
        etag: String,
    }
    format_document(&CompleteMultipartUploadResult { etag: format_etag(etag) })
}

#[derive(Default, Serialize)]
#[serde(rename_all = "PascalCase")]
struct ListBucketResult {
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    contents: Vec<ListedObject>,
    common_prefixes: Vec<CommonPrefix>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct ListedObject {
    key: String,
    size: u64,
    last_modified: DateTime<Utc>,
    #[serde(rename = "ETag")]
    etag: String,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

pub fn format_listing(entries: Vec<ListEntry>, is_truncated: bool) -> Result<Response, S3Error> {
    let next_continuation_token =
        entries.last().filter(|_| is_truncated).map(ListEntry::get_continuation);
    let mut result =
        ListBucketResult { is_truncated, next_continuation_token, ..Default::default() };
    for ListEntry { key, metadata } in entries {
        let Some(Metadata { size_bytes: size, modified_at, etag }) = metadata else {
            result.common_prefixes.push(CommonPrefix { prefix: key });
            continue;
        };
        let age = modified_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let last_modified = DateTime::UNIX_EPOCH + age;
        result.contents.push(ListedObject { key, size, last_modified, etag: format_etag(etag) });
    }
    format_document(&result)
}
