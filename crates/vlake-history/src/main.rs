use std::fs::File;
use std::io::BufReader;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use vlake_history::check::check_history;
use vlake_history::proxy::{Link, Proxy, ProxyFault};
use vlake_history::run::{RunOptions, record_corruption_histories, record_history};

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
    /// Damage each kind of object in a directory store, and check the answers and the recovery.
    Corrupt(Box<RunOptions>),
    /// Check the history.json of an earlier run.
    Check { path: PathBuf },
    /// Run only the proxy in front of an S3 server, for a benchmark on a slow or faulty store.
    Proxy {
        #[arg(long)]
        listen: SocketAddr,
        #[arg(long)]
        s3_endpoint: String,
        /// The capacity of the link to the server, in each direction.
        #[arg(long)]
        megabits_per_second: Option<f64>,
        #[arg(long)]
        fault: Option<ProxyFault>,
    },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let histories = match arguments.command {
        Command::Run(options) => vec![record_history(&options).await?],
        Command::Corrupt(options) => record_corruption_histories(&options).await?,
        Command::Proxy { listen, s3_endpoint, megabits_per_second, fault } => {
            let proxy =
                Proxy::start(listen, &s3_endpoint, Link::new(megabits_per_second), 0).await?;
            proxy.set_fault(fault);
            std::future::pending().await
        }
        Command::Check { path } => {
            vec![serde_json::from_reader(BufReader::new(File::open(path)?))?]
        }
    };
    let mut exit_code = ExitCode::SUCCESS;
    for history in histories {
        let report =
            check_history(&history, arguments.latency_limit_seconds.map(Duration::from_secs));
        println!("{report}");
        if !report.violations.is_empty() {
            exit_code = ExitCode::FAILURE;
        }
    }
    Ok(exit_code)
}
