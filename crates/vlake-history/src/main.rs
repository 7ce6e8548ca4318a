use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use vlake_history::check::check_history;
use vlake_history::run::{RunOptions, record_history};

/// Checks vlake's guarantees from outside. Exits with status 1 if one is violated.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Report each slower call to a node that runs and reaches the store.
    #[arg(long, global = true)]
    latency_limit_seconds: Option<u64>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Record a history under faults, and check it.
    Run(Box<RunOptions>),
    /// Check the history.json of an earlier run.
    Check { path: PathBuf },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let history = match arguments.command {
        Command::Run(options) => record_history(&options).await?,
        Command::Check { path } => serde_json::from_reader(BufReader::new(File::open(path)?))?,
    };
    let report = check_history(&history, arguments.latency_limit_seconds.map(Duration::from_secs));
    print!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
