//! What the failures of the S3 client mean.

use std::error::Error as StdError;

use object_store::RetryError;
use vlake_core::{Error, Result};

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
    Error::unavailable(format!("cannot access {path:?} in the store")).with_source(error)
}

fn find_source<T: StdError + 'static>(error: &object_store::Error) -> Option<&T> {
    std::iter::successors(error.source(), |error| (*error).source())
        .find_map(|error| error.downcast_ref())
}
