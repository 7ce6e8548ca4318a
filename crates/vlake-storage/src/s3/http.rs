//! The layer below the S3 and Azure clients, which sees every HTTP request and response.

use std::sync::Once;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::key_locks::{KeyLockDetection, add_condition};
use super::listing::{PageRequest, UrlOverride};
use crate::progress::{MIN_UPLOAD_BYTES_PER_SECOND, Progress};

/// A limit on silence, not on the whole request, so that a large read can finish. A request is
/// hedged long before this.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

pub const AZURE_ERROR_CODE_HEADER: &str = "x-ms-error-code";

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Service { client, versioning_warning: Once::new() }))
    }
}

#[derive(Debug)]
struct Service {
    client: HttpClient,
    versioning_warning: Once,
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        add_condition(&mut request);
        if let Some(UrlOverride(url)) = request.extensions_mut().remove() {
            let uri = url.parse();
            *request.uri_mut() =
                uri.map_err(|error| HttpError::new(HttpErrorKind::InvalidRequest, error))?;
            request.headers_mut().clear();
        }
        let detection = request.extensions().get::<KeyLockDetection>().cloned();
        let page_request = request.extensions().get::<PageRequest>().copied();
        let is_put = request.method() == "PUT";
        let upload_seconds = request.body().content_length() as f64 / MIN_UPLOAD_BYTES_PER_SECOND;
        let response_timeout = SILENCE_TIMEOUT + Duration::from_secs_f64(upload_seconds);
        let response = run_with_timeout(response_timeout, self.client.execute(request)).await?;
        if let Some(detection) = detection {
            detection.record_response(&response);
        }
        let (mut head, body) = response.into_parts();
        if is_put && head.headers.get("x-amz-version-id").is_some_and(|id| id != "null") {
            self.versioning_warning.call_once(|| {
                tracing::warn!(
                    "the bucket is versioned, so garbage collection frees no space without the \
                     lifecycle rules NoncurrentVersionExpiration and ExpiredObjectDeleteMarker"
                );
            });
        }
        let content_length = head.headers.get("content-length");
        let size_bytes = content_length.and_then(|value| value.to_str().ok()?.parse().ok());
        let mut content = read_body(body, size_bytes.unwrap_or(0)).await?;
        if let Some(page_request) = page_request.filter(|_| head.status.is_success()) {
            content = (page_request.extract_page(&content, &mut head.extensions))
                .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
        }
        // The response to a HEAD request has the code only in this header.
        if let Some(code) = head.headers.get(AZURE_ERROR_CODE_HEADER).filter(|_| content.is_empty())
        {
            content = [b"<Error><Code>", code.as_bytes(), b"</Code></Error>"].concat().into();
        }
        if head.status.is_client_error()
            && let Ok(error) = quick_xml::de::from_reader::<_, ErrorSummary>(&content[..])
            && let Ok(text) = quick_xml::se::to_string_with_root("Error", &error)
        {
            content = text.into();
        }
        Ok(HttpResponse::from_parts(head, content.into()))
    }
}

/// What is kept of an error's body, which reaches the node's clients. S3's other fields echo the
/// access key id and the session token.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorSummary {
    code: String,
    #[serde(default)]
    message: String,
}

/// Records each chunk as progress.
async fn read_body(body: HttpResponseBody, size_bytes: usize) -> Result<Bytes, HttpError> {
    let (progress, mut chunks, mut content) =
        (Progress::get_current(), body.bytes_stream(), vec![]);
    while let Some(chunk) = run_with_timeout(SILENCE_TIMEOUT, chunks.try_next()).await? {
        progress.record();
        if content.is_empty() {
            let reservation = content.try_reserve_exact(size_bytes);
            reservation.map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
        }
        content.extend_from_slice(&chunk);
    }
    Ok(content.into())
}

async fn run_with_timeout<T>(
    duration: Duration,
    step: impl Future<Output = Result<T, HttpError>>,
) -> Result<T, HttpError> {
    timeout(duration, step).await.map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?
}
