//! Errors that several modules report.

use std::panic::{AssertUnwindSafe, catch_unwind};

use vlake_core::{Error, ErrorKind, Result};

use crate::schema::encode_json_string;

/// The number of column names that a message lists.
const MAX_LISTED_COLUMN_COUNT: usize = 20;

pub(crate) fn add_file_context(error: Error, path: &str) -> Error {
    error.with_context(format_args!("file {path:?}"))
}

pub(crate) fn create_limit_error(subject: &str, size_bytes: u64, limit_bytes: u64) -> Error {
    let message = format!("{subject} takes {size_bytes} bytes, and the limit is {limit_bytes}");
    Error::new(ErrorKind::TooLarge, message)
}

/// Lists the first names, and counts the others.
pub(crate) fn format_column_names<'a>(names: impl ExactSizeIterator<Item = &'a str>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_LISTED_COLUMN_COUNT);
    let names: Vec<String> = names.take(MAX_LISTED_COLUMN_COUNT).map(encode_json_string).collect();
    match omitted_count {
        0 => format!("[{}]", names.join(", ")),
        _ => format!("[{}] and {omitted_count} more", names.join(", ")),
    }
}

/// Damaged or absent input is the client's error, unlike a damaged or absent committed file.
pub(crate) fn convert_input_error(error: Error) -> Error {
    if error.is_damage() { Error::invalid_argument(error.to_string()) } else { error }
}

/// Runs a decoder on bytes from a client. The Parquet and Arrow libraries panic on some malformed
/// input.
pub(crate) fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(Error::corrupt(format!("data is malformed or not supported: {message}")))
    })
}
