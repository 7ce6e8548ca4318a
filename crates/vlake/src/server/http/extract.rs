//! Extractors that reject a request in the API's error format.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use vlake_api::{
    ID_FORMAT_HEADER, IDEMPOTENCY_KEY_HEADER, IdFormat, LISTED_SNAPSHOT_HEADER, LOAD_EPOCH_HEADER,
    LOAD_OFFSET_HEADER, MAX_IDEMPOTENCY_KEY_SIZE_BYTES, RowFormat, SEEN_SNAPSHOT_HEADER,
    WriteParameters,
};
use vlake_catalog::LoadPart;
use vlake_core::{Error, Priority, Result};
use vlake_table::WriteOptions;

use super::Services;
use super::body::SMALL_BODY_SIZE_BYTES;
use super::response::{ApiError, ApiResult};
use super::tokens::Grant;

/// The table for which the request was authorized.
#[derive(Clone)]
pub struct TableName(pub String);

impl<S: Send + Sync> FromRequestParts<S> for TableName {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let create_error = || Error::internal("the route is missing in find_table_rule");
        Ok(parts.extensions.remove().ok_or_else(create_error)?)
    }
}

/// What the request's token allows.
pub type TokenGrant = Extension<Arc<Grant>>;

pub struct PathParameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for PathParameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(parameters)) => Ok(Self(parameters)),
            Err(rejection) => Err(Error::invalid_argument(rejection.body_text()).into()),
        }
    }
}

pub struct IdempotencyKey(pub Option<String>);

impl<S: Send + Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let Some(value) = parts.headers.get(IDEMPOTENCY_KEY_HEADER) else { return Ok(Self(None)) };
        let is_valid = |key: &&str| (1..=MAX_IDEMPOTENCY_KEY_SIZE_BYTES).contains(&key.len());
        let key = str::from_utf8(value.as_bytes()).ok().filter(is_valid).ok_or_else(|| {
            Error::invalid_argument(format!(
                "Idempotency-Key is not 1 to {MAX_IDEMPOTENCY_KEY_SIZE_BYTES} bytes of UTF-8: \
                 {value:?}"
            ))
        })?;
        Ok(Self(Some(key.to_owned())))
    }
}

pub struct ResponseIdFormat(pub IdFormat);

impl<S: Send + Sync> FromRequestParts<S> for ResponseIdFormat {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(parse_id_format(parts)?))
    }
}

pub fn parse_id_format(parts: &Parts) -> Result<IdFormat> {
    match parts.headers.get(ID_FORMAT_HEADER) {
        Some(value) if value == "string" => Ok(IdFormat::String),
        Some(value) if value != "number" => Err(Error::invalid_argument(format!(
            "Vlake-Id-Format is neither string nor number: {value:?}"
        ))),
        _ => Ok(IdFormat::Number),
    }
}

/// The parameters in the query string.
pub struct Parameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let Query(parameters) = Query::try_from_uri(&parts.uri).map_err(|rejection| {
            Error::invalid_argument(format!("{}: {}", parts.uri, rejection.body_text()))
        })?;
        Ok(Self(parameters))
    }
}

/// The options of a write that adds rows.
pub struct RowWrite(pub WriteOptions);

impl<S: Send + Sync> FromRequestParts<S> for RowWrite {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let IdempotencyKey(idempotency_key) =
            IdempotencyKey::from_request_parts(parts, state).await?;
        let Parameters(WriteParameters { skip_null_vectors, defer, dry_run }) =
            Parameters::from_request_parts(parts, state).await?;
        Ok(Self(WriteOptions {
            idempotency_key,
            skips_null_vectors: skip_null_vectors,
            is_deferred: defer,
            is_dry_run: dry_run,
            request_hash: None,
            seen_snapshot: parse_integer(parts, SEEN_SNAPSHOT_HEADER)?,
            load_part: parse_load_part(parts)?,
            listed_snapshot: parse_integer(parts, LISTED_SNAPSHOT_HEADER)?,
        }))
    }
}

fn parse_load_part(parts: &Parts) -> Result<Option<LoadPart>> {
    match (parse_integer(parts, LOAD_EPOCH_HEADER)?, parse_integer(parts, LOAD_OFFSET_HEADER)?) {
        (Some(epoch), Some(first_row)) => Ok(Some(LoadPart { epoch, first_row })),
        (None, None) => Ok(None),
        _ => Err(Error::invalid_argument("Vlake-Load-Epoch and Vlake-Load-Offset need each other")),
    }
}

fn parse_integer(parts: &Parts, header: &str) -> Result<Option<u64>> {
    let Some(value) = parts.headers.get(header) else { return Ok(None) };
    let integer = value.to_str().ok().and_then(|text| text.parse().ok());
    integer.map(Some).ok_or_else(|| {
        Error::invalid_argument(format!("header {header} is not an unsigned integer: {value:?}"))
    })
}

/// A JSON body, whatever its `Content-Type`: `curl -d` calls it a form.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned + Send + 'static> FromRequest<Arc<Services>> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, services: &Arc<Services>) -> ApiResult<Self> {
        let content = take_body(request).await?;
        if content.len() <= SMALL_BODY_SIZE_BYTES {
            return Ok(Self(parse_json(&content)?));
        }
        Ok(Self(services.compute.run(Priority::Foreground, move || parse_json(&content)).await?))
    }
}

/// The body of a call that has no fields: nothing, or `{}`.
pub struct EmptyBody;

impl<S: Send + Sync> FromRequest<S> for EmptyBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct NoFields {}

        let content = take_body(request).await?;
        if !matches!(content.trim_ascii(), b"" | b"null") {
            parse_json::<NoFields>(&content)?;
        }
        Ok(Self)
    }
}

/// The body of an append or upsert.
pub struct Rows(pub RowFormat, pub Bytes);

impl<S: Send + Sync> FromRequest<S> for Rows {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let content_type = request.headers().get(CONTENT_TYPE).map(|value| value.as_bytes());
        let format = parse_row_format(&String::from_utf8_lossy(content_type.unwrap_or_default()))?;
        let content = take_body(request).await?;
        if format == RowFormat::Json && content.starts_with(b"PAR1") {
            let expected = RowFormat::Parquet.get_content_type();
            let message = format!("the body is Parquet, but Content-Type is not {expected}");
            return Err(Error::invalid_argument(message).into());
        }
        Ok(Self(format, content))
    }
}

fn parse_row_format(content_type: &str) -> Result<RowFormat> {
    let media_type = content_type.split(';').next().unwrap_or_default().trim().to_lowercase();
    // What clients send when their user names no type.
    if matches!(&*media_type, "" | "application/x-www-form-urlencoded" | "text/plain") {
        return Ok(RowFormat::Json);
    }
    let format = RowFormat::ALL.into_iter().find(|format| format.get_content_type() == media_type);
    format.ok_or_else(|| {
        let expected = RowFormat::ALL.map(RowFormat::get_content_type).join(", ");
        Error::invalid_argument(format!("Content-Type {content_type:?} is none of {expected}"))
    })
}

/// The body is in memory already, so this copies nothing.
async fn take_body(request: Request) -> Result<Bytes> {
    let body = request.into_body().collect().await;
    Ok(body.map_err(|error| Error::internal("the body is lost").with_source(error))?.to_bytes())
}

pub fn parse_json<T: DeserializeOwned>(content: &[u8]) -> Result<T> {
    let content = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content);
    // Serde would also take an array of the fields' values.
    if !content.trim_ascii_start().starts_with(b"{") {
        return Err(Error::invalid_argument("the body is not a JSON object"));
    }
    serde_json::from_slice(content).map_err(|error| {
        // Tracking the field's path is slow, so only a failed request is parsed that way.
        let mut deserializer = serde_json::Deserializer::from_slice(content);
        match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
            Err(error) => Error::invalid_argument(format!("invalid JSON body: {error}")),
            Ok(_) => Error::invalid_argument(format!("invalid JSON body: {error}")),
        }
    })
}
