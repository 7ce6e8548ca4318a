//! What `ingest` and `add-files` share: concurrent commits that are paced by the index.

use std::num::NonZero;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use futures::{Stream, StreamExt, TryStreamExt};
use serde::Serialize;
use tokio::time::sleep;
use vlake_client::{Client, TableStatus, WriteParameters, WriteResponse};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct BulkArguments {
    /// The size of one commit
    #[arg(long, value_name = "SIZE", default_value = "8MiB")]
    batch_size: ByteSize,
    /// Leave out the rows whose vector is null, in place of refusing their file
    #[arg(long)]
    pub skip_null_vectors: bool,
    /// The number of commits in flight
    #[arg(long, default_value = "4")]
    pub concurrency: NonZero<usize>,
    /// On a table that has an index, wait while more vector data than this is not yet in it.
    /// Every search scans that data
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    max_uncovered_size: ByteSize,
}

#[derive(Serialize)]
pub struct BulkSummary {
    /// The first snapshot that has all rows.
    pub snapshot: u64,
    pub row_count: u64,
    pub commit_count: u64,
}

impl BulkArguments {
    pub fn configure_client(&self, client: &Client) -> Client {
        client.with_write_parameters(WriteParameters { skip_null_vectors: self.skip_null_vectors })
    }

    pub fn get_batch_size_bytes(&self) -> usize {
        usize::try_from(self.batch_size.0).unwrap_or(usize::MAX).max(1)
    }

    /// Runs `commits` and stops at the first error. `table` is the status before the first one.
    pub async fn run_commits(
        &self,
        client: &Client,
        table: &TableStatus,
        commits: impl Stream<Item = impl Future<Output = Result<WriteResponse>>>,
    ) -> Result<BulkSummary> {
        let is_paced = table.generation.is_some();
        let responses = commits.map(|commit| async {
            if is_paced {
                self.wait_until_indexed(client, &table.name).await?;
            }
            commit.await
        });
        let mut responses = pin!(responses.buffer_unordered(self.concurrency.get()));
        let mut summary = BulkSummary { snapshot: table.snapshot, row_count: 0, commit_count: 0 };
        while let Some(response) = responses.try_next().await? {
            summary.snapshot = summary.snapshot.max(response.snapshot);
            summary.row_count += response.row_count;
            summary.commit_count += 1;
        }
        Ok(summary)
    }

    async fn wait_until_indexed(&self, client: &Client, table: &str) -> Result<()> {
        loop {
            let status = client.get_table_status(table).await?;
            let size_bytes =
                status.uncovered_row_count * (status.dimension * size_of::<f32>()) as u64;
            if size_bytes <= self.max_uncovered_size.0 || !has_index_node(client).await? {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

pub async fn has_index_node(client: &Client) -> Result<bool> {
    let nodes = client.get_cluster_status().await?.nodes;
    Ok(nodes.iter().any(|node| node.roles.iter().any(|role| role == "index")))
}
