//! What the failures of the S3 client mean.

use std::error::Error as StdError;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use vlake_core::{Error, Result};

use super::credentials::CredentialFailure;
use crate::limiter::TransientFailure;

/// The codes of status 403 with which S3 refuses the credentials themselves, and not the request.
const AUTHENTICATION_CODES: [&str; 5] = [
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidTokenId",
    "RequestTimeTooSkewed",
    "SignatureDoesNotMatch",
];

/// Whether S3 or Azure has refused a request because the node's credentials do not permit it.
pub fn is_access_denied(error: &Error) -> bool {
    error.get_source::<object_store::Error>().is_some_and(|error| {
        get_status(error) == Some(403)
            && find_source::<CredentialFailure>(error).is_none()
            && !AUTHENTICATION_CODES.iter().any(|code| has_code(error, code))
    })
}

/// Only S3's own error code proves that a key is absent. Status 404 also stands for a missing
/// bucket, and comes from proxies.
pub fn ignore_absence<T>(path: &str, result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if get_status(&error) == Some(404) && has_code(&error, "NoSuchKey") => Ok(None),
        result => result.map(Some).map_err(|error| convert_error(path, error)),
    }
}

pub fn get_status(error: &object_store::Error) -> Option<u16> {
    Some(find_source::<RetryError>(error)?.status()?.as_u16())
}

pub fn has_code(error: &object_store::Error, code: &str) -> bool {
    let body = find_source::<RetryError>(error).and_then(RetryError::body);
    body.is_some_and(|body| body.contains(&format!("<Code>{code}</Code>")))
}

pub fn convert_error(path: &str, error: object_store::Error) -> Error {
    let converted = Error::unavailable(format!("cannot access {path:?} in the store"));
    if !is_transient(&error) {
        return converted.with_source(error);
    }
    let is_throttling = matches!(get_status(&error), Some(429 | 503));
    converted.with_source(TransientFailure { is_throttling, cause: error.into() })
}

pub fn is_transient(error: &object_store::Error) -> bool {
    match get_status(error) {
        // Status 200 is an error in the body of a completion, and 409 a conflict with another put.
        Some(200 | 408 | 409 | 429 | 500 | 502..) => true,
        Some(_) => has_code(error, "RequestTimeout") || has_code(error, "IncompleteBody"),
        None => find_source::<HttpError>(error).is_some_and(|error| {
            !matches!(error.kind(), HttpErrorKind::InvalidRequest | HttpErrorKind::Decode)
        }),
    }
}

fn find_source<T: StdError + 'static>(error: &object_store::Error) -> Option<&T> {
    std::iter::successors(error.source(), |error| (*error).source())
        .find_map(|error| error.downcast_ref())
}
