//! Errors that several modules report.

use std::cell::Cell;
use std::fmt::Display;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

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

/// The messages of the Parquet and Arrow libraries print their own data structures, so only the debug
/// log gets them.
pub(crate) fn create_decoder_error(message: impl Into<String>, cause: impl Display) -> Error {
    let message = message.into();
    tracing::debug!(%cause, message);
    Error::corrupt(message)
}

/// Runs a decoder on bytes from a client. The Parquet and Arrow libraries panic on some malformed
/// input, which is then neither a defect nor worth a backtrace.
pub(crate) fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report_panic = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match IS_DECODING.get() {
            true => tracing::debug!(%panic, "a decoder panicked"),
            false => report_panic(panic),
        }));
    });
    let was_decoding = IS_DECODING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(was_decoding);
    result.unwrap_or_else(|_| {
        Err(Error::corrupt("the data is malformed, or uses a feature that is not supported"))
    })
}
