//! Errors as HTTP responses.

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use vlake_api::{ErrorBody, ErrorCode, ErrorResponse};
use vlake_core::Resource;

/// A message can quote its request, which can be as large as the body.
const MAX_MESSAGE_SIZE_BYTES: usize = 2048;

pub type ApiResult<T> = Result<T, ApiError>;

pub struct ApiError {
    body: ErrorBody,
    /// The reason of a refusal. It becomes an extension of the response.
    exhausted_resource: Option<Resource>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: String) -> Self {
        Self { body: ErrorBody { code, message }, exhausted_resource: None }
    }
}

impl From<vlake_core::Error> for ApiError {
    fn from(error: vlake_core::Error) -> Self {
        Self { exhausted_resource: error.get_exhausted_resource(), body: error.into() }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Self { body: mut error, exhausted_resource } = self;
        error.message.truncate(error.message.floor_char_boundary(MAX_MESSAGE_SIZE_BYTES));
        let code = error.code;
        if matches!(code, ErrorCode::Internal | ErrorCode::DataLoss) {
            tracing::error!(?code, error = error.message, "request failed");
        }
        let status = StatusCode::from_u16(code.get_http_status()).expect("the status is valid");
        let mut response = (status, Json(ErrorResponse { error })).into_response();
        if let Some(resource) = exhausted_resource {
            response.extensions_mut().insert(resource);
        }
        if code.is_retryable() {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if code == ErrorCode::Unauthenticated {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
