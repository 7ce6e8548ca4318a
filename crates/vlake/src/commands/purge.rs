//! `purge` and `release-node`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use indicatif::ProgressBar;
use tokio::time::{Instant, sleep};
use vlake_client::{Client, PurgePhase, PurgeResponse, ReleasedNode};

use super::Command;
use super::output::{Output, create_progress_bar};
use super::status::format_rebuild;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A running member acknowledges a purge in less time.
const WAITING_NODES_NOTICE_DELAY: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Purge {
    /// The table's name
    table: String,
    /// Return when the old objects are deleted and evicted from all caches, after the table's retention
    #[arg(long)]
    wait: bool,
    /// State that the parameters of unknown Arrow extension types hold no value of a deleted row
    #[arg(long)]
    keep_extension_parameters: bool,
}

impl Command for Purge {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let bar = create_progress_bar("purge", 100);
        let show_progress = |report: &PurgeResponse| {
            bar.set_message(format!("{} files rewritten", report.rewritten_file_count));
        };
        let report =
            client.purge_table(&self.table, self.keep_extension_parameters, show_progress).await?;
        if self.wait {
            self.wait_until_done(client, report.snapshot, &bar).await?;
        }
        drop(bar);
        output.print(&report, |report| self.format_report(report))
    }
}

impl Purge {
    async fn wait_until_done(
        &self,
        client: &Client,
        snapshot: u64,
        bar: &ProgressBar,
    ) -> Result<()> {
        let (mut waiting_nodes, mut notice_at) = (Vec::new(), None);
        loop {
            let purge = client.get_purge_status(&self.table).await?;
            if purge.completed_snapshot >= Some(snapshot) {
                return Ok(());
            }
            if waiting_nodes != purge.waiting_nodes {
                waiting_nodes.clone_from(&purge.waiting_nodes);
                notice_at =
                    waiting_nodes.first().map(|_| Instant::now() + WAITING_NODES_NOTICE_DELAY);
            }
            if notice_at.take_if(|time| *time <= Instant::now()).is_some() {
                let names = waiting_nodes.join(", ");
                bar.suspend(|| {
                    eprintln!(
                        "waiting for the caches of {names}; for a node that is gone for good, run \
                         `vlake release-node NODE`"
                    );
                });
            }
            let table = client.get_table_status(&self.table).await?;
            if let Some(error) = table.rebuild_error.as_ref().filter(|it| it.snapshot > snapshot) {
                bail!("the rebuild failed, and the index nodes keep trying: {}", error.message);
            }
            bar.set_message(match purge.phase {
                PurgePhase::Done => return Ok(()),
                PurgePhase::None => bail!("table {} was dropped during the purge", self.table),
                PurgePhase::Rebuild => format_rebuild(&table),
                PurgePhase::Retention => {
                    format!("waiting for the retention of {} s", table.retention_seconds)
                }
                PurgePhase::Caches => format!("waiting for {}", purge.waiting_nodes.join(", ")),
            });
            let progress = table.rebuild.filter(|_| purge.phase == PurgePhase::Rebuild);
            bar.set_position(progress.map_or(100, |rebuild| (rebuild.progress * 100.0) as u64));
            ensure!(
                client.has_index_node().await?,
                "the purge waits until a node has the index role"
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    fn format_report(&self, report: &PurgeResponse) -> String {
        let PurgeResponse { rewritten_file_count, erased_row_count, registered_files, .. } = report;
        let mut lines = vec![format!(
            "rewrote {rewritten_file_count} files without {erased_row_count} deleted rows"
        )];
        lines.push(match self.wait {
            true => "the old objects are deleted, and evicted from all caches".to_owned(),
            false => {
                "the old objects are deleted after a rebuild and the table's retention".to_owned()
            }
        });
        if !registered_files.is_empty() {
            lines.push("these registered files still hold deleted rows, and their owner must rewrite them:".to_owned());
        }
        lines.extend(
            registered_files
                .iter()
                .map(|file| format!("{} ({} deleted rows)", file.path, file.deleted_row_count)),
        );
        lines.join("\n")
    }
}

#[derive(Args)]
pub struct ReleaseNode {
    /// The node's HOST:PORT, as the purge names it
    node: String,
}

impl Command for ReleaseNode {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let released = client.release_node(&ReleasedNode { node: self.node }).await?;
        output.print(&released, |it| format!("purges no longer wait for {}", it.node))
    }
}
