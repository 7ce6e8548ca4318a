//! Exit codes.

use std::io::{self, Write};
use std::process::ExitCode;

use vlake_client::ClientError;

use crate::commands::output::escape_controls;

pub const EXIT_CODE_HELP: &str = "Exit codes:
  0  success
  1  the request or its input was refused
  2  the command line is invalid
  3  the cluster is unreachable or overloaded; a retry may succeed
  4  a check failed (verify, recall, demo)";

/// The command ran, and what it checked does not hold.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CheckFailure(pub String);

pub fn report_result(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    // The reader of standard output, such as `head`, has what it needs.
    if error.downcast_ref::<io::Error>().is_some_and(|io| io.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    // `eprintln!` panics if standard error is closed, which would change the exit code.
    writeln!(io::stderr(), "error: {}", escape_controls(&format!("{error:#}"))).ok();
    match error.downcast_ref::<ClientError>() {
        Some(error) if error.is_retryable() => ExitCode::from(3),
        _ if error.is::<CheckFailure>() => ExitCode::from(4),
        _ => ExitCode::FAILURE,
    }
}
