//! The commands that are clients of the HTTP API.

mod add_files;
mod aliases;
mod backup;
mod bulk;
mod calibrate;
mod delete;
mod get;
mod ingest;
mod load_parts;
mod load_records;
mod loads;
mod maintenance;
pub mod output;
mod purge;
mod recall;
mod rest_catalog;
mod scan;
mod search;
mod status;
mod sync;
mod tables;
mod update;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use vlake_client::{Client, ClientOptions};

use self::output::Output;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Create a table
    CreateTable(Invocation<tables::CreateTable>),
    /// Change a table's retention or attributes
    UpdateTable(Invocation<tables::UpdateTable>),
    /// Drop a table. Its files are deleted after its retention window
    DropTable(Invocation<tables::DropTable>),
    /// Create an alias, or point it to another table in one atomic step
    SetAlias(Invocation<aliases::SetAlias>),
    /// Delete an alias. Its table stays
    DeleteAlias(Invocation<aliases::DeleteAlias>),
    /// List the aliases
    Aliases(Invocation<aliases::Aliases>),
    /// Append or upsert the rows of Parquet, .npy or JSON Lines files
    Ingest(Invocation<ingest::Ingest>),
    /// List a table's unfinished loads, or abort one
    Loads(Invocation<loads::Loads>),
    /// Register Parquet files that are already in the store, without copying them, or remove files
    AddFiles(Invocation<add_files::AddFiles>),
    /// Make a table equal to the newest version of a Delta or an Iceberg table
    Sync(Invocation<sync::Sync>),
    /// Change columns of the rows with given ids, or of those that match a filter, in one commit
    Update(Invocation<update::Update>),
    /// Delete rows by id or by filter, in one commit
    Delete(Invocation<delete::Delete>),
    /// Erase the deleted rows from the data files, the index and the caches
    Purge(Invocation<purge::Purge>),
    /// Declare that a node is gone for good, so that no purge waits for its caches
    ReleaseNode(Invocation<purge::ReleaseNode>),
    /// Find the nearest rows to one or more vectors, or to a row
    Search(Invocation<search::Search>),
    /// Print the live rows with the given ids
    Get(Invocation<get::Get>),
    /// Count the live rows that match a filter
    Count(Invocation<scan::Count>),
    /// Print the live rows that match a filter
    Scan(Invocation<scan::Scan>),
    /// Show the nodes, and each table's index coverage and rebuild progress
    Status(Invocation<status::Status>),
    /// List a table's readable snapshots, newest first
    Snapshots(Invocation<tables::Snapshots>),
    /// List a snapshot's data files and deleted row positions
    Files(Invocation<tables::Files>),
    /// Request a new index generation
    Rebuild(Invocation<maintenance::Rebuild>),
    /// Run one round of snapshot expiry and cleanup
    Gc(Invocation<maintenance::Gc>),
    /// Check that a table's stored objects exist and match their checksums
    Verify(Invocation<maintenance::Verify>),
    /// Make a backup or a copy of a table writable, after a check that it is complete
    Activate(Invocation<tables::Activate>),
    /// Copy a table to another store, or what an earlier copy there lacks
    Backup(Invocation<backup::Backup>),
    /// Measure a table's recall against brute force on one snapshot
    Recall(Invocation<recall::Recall>),
    /// Measure sample queries, so that searches like them take the calibrated path
    Calibrate(Invocation<calibrate::Calibrate>),
    /// Add S3-like latency to one node's store calls, or remove it
    SetLatency(Invocation<maintenance::SetLatency>),
}

impl ClientCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::CreateTable(invocation) => invocation.run().await,
            Self::UpdateTable(invocation) => invocation.run().await,
            Self::DropTable(invocation) => invocation.run().await,
            Self::SetAlias(invocation) => invocation.run().await,
            Self::DeleteAlias(invocation) => invocation.run().await,
            Self::Aliases(invocation) => invocation.run().await,
            Self::Ingest(invocation) => invocation.run().await,
            Self::Loads(invocation) => invocation.run().await,
            Self::AddFiles(invocation) => invocation.run().await,
            Self::Sync(invocation) => invocation.run().await,
            Self::Update(invocation) => invocation.run().await,
            Self::Delete(invocation) => invocation.run().await,
            Self::Purge(invocation) => invocation.run().await,
            Self::ReleaseNode(invocation) => invocation.run().await,
            Self::Search(invocation) => invocation.run().await,
            Self::Get(invocation) => invocation.run().await,
            Self::Count(invocation) => invocation.run().await,
            Self::Scan(invocation) => invocation.run().await,
            Self::Status(invocation) => invocation.run().await,
            Self::Snapshots(invocation) => invocation.run().await,
            Self::Files(invocation) => invocation.run().await,
            Self::Rebuild(invocation) => invocation.run().await,
            Self::Gc(invocation) => invocation.run().await,
            Self::Verify(invocation) => invocation.run().await,
            Self::Activate(invocation) => invocation.run().await,
            Self::Backup(invocation) => invocation.run().await,
            Self::Recall(invocation) => invocation.run().await,
            Self::Calibrate(invocation) => invocation.run().await,
            Self::SetLatency(invocation) => invocation.run().await,
        }
    }
}

/// The arguments of one command, and what it does with them.
pub trait Command: Args {
    async fn run(self, client: &Client, output: Output) -> Result<()>;
}

/// A command with the flags that all of them have.
#[derive(Args)]
pub struct Invocation<T: Command> {
    #[command(flatten)]
    command: T,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Any node of the cluster
    #[arg(
        long,
        env = "VLAKE_URL",
        default_value = "http://127.0.0.1:7700",
        help_heading = "Connection"
    )]
    url: String,
    /// The bearer token
    #[arg(long, env = "VLAKE_TOKEN", hide_env_values = true, help_heading = "Connection")]
    token: Option<String>,
    /// PEM certificates to trust in place of the system's
    #[arg(long, env = "VLAKE_CA_CERTIFICATE", value_name = "FILE", help_heading = "Connection")]
    ca_certificate: Option<PathBuf>,
    /// How long to retry a request while the node is unreachable or overloaded
    #[arg(long, env = "VLAKE_RETRY_SECONDS", default_value_t = 5, help_heading = "Connection")]
    retry_seconds: u32,
    /// How long to wait for a response. If a node is reachable then, the request is sent again with
    /// twice the timeout
    #[arg(long, env = "VLAKE_TIMEOUT_SECONDS", default_value = "60", help_heading = "Connection")]
    timeout_seconds: NonZero<u32>,
}

impl<T: Command> Invocation<T> {
    async fn run(self) -> Result<()> {
        let read_certificates = |path| {
            std::fs::read(&path).with_context(|| format!("cannot read --ca-certificate {path:?}"))
        };
        let options = ClientOptions {
            token: self.token,
            request_timeout: None,
            stall_timeout: Some(Duration::from_secs(self.timeout_seconds.get().into())),
            retry_timeout: Duration::from_secs(self.retry_seconds.into()),
            ca_certificates: self.ca_certificate.map(read_certificates).transpose()?,
        };
        let client = Client::with_options(&self.url, options)?.with_pinned_aliases();
        self.command.run(&client, Output { is_json: self.json }).await
    }
}
