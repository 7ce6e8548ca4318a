//! `rebuild`, `gc`, `verify` and `set-latency`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use tokio::time::sleep;
use vlake_client::{Client, LatencyProfile, StoreLatency, VerifyResponse};

use super::Command;
use super::output::{Output, create_progress_bar};
use super::status::format_rebuild;
use crate::exit::CheckFailure;
use crate::{format_variant, parse_variant};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Rebuild {
    /// The table's name
    table: String,
    /// Return when the new generation is published
    #[arg(long)]
    wait: bool,
}

impl Command for Rebuild {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let response = client.request_rebuild(&self.table).await?;
        if !self.wait {
            return output.print(&response, |_| format!("requested a rebuild of {}", self.table));
        }
        let bar = create_progress_bar("rebuild", 100);
        let status = loop {
            let status = client.get_table_status(&self.table).await?;
            if let Some(error) =
                status.rebuild_error.as_ref().filter(|it| it.snapshot > response.snapshot)
            {
                bail!("the rebuild failed, and the index nodes keep trying: {}", error.message);
            }
            let Some(rebuild) = &status.rebuild else { break status };
            ensure!(
                status.row_count + status.pending_row_count > 0,
                "the rebuild waits until table {} has rows",
                self.table
            );
            let is_possible = client.has_index_node().await?;
            ensure!(is_possible, "the rebuild waits until a node has the index role");
            bar.set_position((rebuild.progress * 100.0) as u64);
            bar.set_message(format_rebuild(&status));
            sleep(POLL_INTERVAL).await;
        };
        drop(bar);
        let generation = status.generation.unwrap_or_default();
        output.print(&status, |_| format!("published generation {generation}"))
    }
}

#[derive(Args)]
pub struct Gc {
    /// The table's name
    table: String,
}

impl Command for Gc {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        output.print(&client.collect_garbage(&self.table).await?, |report| {
            let (count, oldest) = (report.deleted_object_count, report.oldest_snapshot);
            format!("deleted {count} objects; the oldest snapshot is {oldest}")
        })
    }
}

#[derive(Args)]
pub struct Verify {
    /// The table's name
    table: String,
}

impl Command for Verify {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        // A table with a damaged log has no status.
        let file_count = client.get_table_status(&self.table).await.map_or(0, |it| it.file_count);
        let bar = create_progress_bar("verify", file_count);
        let show_progress = |report: &VerifyResponse| {
            bar.set_length(file_count.max(report.checked_object_count));
            bar.set_position(report.checked_object_count);
        };
        let report = client.verify_table_with_progress(&self.table, show_progress).await?;
        drop(bar);
        // The exit code reports damage even if standard output is closed.
        let result = output.print(&report, |report| {
            let (count, snapshot) = (report.checked_object_count, report.snapshot);
            let problems: String = report.problems.iter().map(|text| format!("{text}\n")).collect();
            let problem_count = report.problems.len();
            format!("{problems}checked {count} objects up to snapshot {snapshot}: {problem_count} problems")
        });
        ensure!(
            report.problems.is_empty(),
            CheckFailure(format!("table {} is damaged", self.table))
        );
        result
    }
}

#[derive(Args)]
pub struct SetLatency {
    /// s3 or none
    #[arg(value_parser = parse_variant::<LatencyProfile>)]
    profile: LatencyProfile,
}

impl Command for SetLatency {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        client.set_store_latency(self.profile).await?;
        output.print(&StoreLatency { profile: self.profile }, |latency| {
            format!("store latency of {} is {}", client.get_url(), format_variant(latency.profile))
        })
    }
}
