//! What `ingest` and `add-files` share: concurrent commits, which a large load defers to one rebuild.

use std::convert::Infallible;
use std::num::NonZero;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use futures::{Stream, StreamExt, TryStreamExt};
use serde::Serialize;
use tokio::time::sleep;
use vlake_client::{Client, ClientError, ErrorCode, TableStatus, WriteParameters, WriteResponse};

use super::output::create_progress_bar;
use super::status::format_rebuild;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct BulkArguments {
    /// The size of one commit [default: 8MiB for ingest; for add-files, 256MiB for each ingest node]
    #[arg(long, value_name = "SIZE")]
    batch_size: Option<ByteSize>,
    /// Leave out the rows whose vector is null, in place of refusing their file
    #[arg(long)]
    pub skip_null_vectors: bool,
    /// Accept Parquet files whose columns all have field ids, as those of Iceberg tables have. All their
    /// rows are loaded, also those that such a table has deleted
    #[arg(long)]
    pub allow_field_ids: bool,
    /// The number of commits in flight
    #[arg(long, default_value = "4")]
    pub concurrency: NonZero<usize>,
}

#[derive(Serialize)]
pub struct BulkSummary {
    /// The first snapshot that has all rows.
    pub snapshot: u64,
    pub row_count: u64,
    pub commit_count: u64,
}

impl BulkSummary {
    /// Waits for the rows if `writer` has deferred them.
    pub async fn finish(mut self, writer: &Client, table: &str) -> Result<Self> {
        if writer.defers_writes() {
            let flush = flush_writes(writer, table).await;
            self.snapshot =
                flush.context("all rows are saved, and become visible once they are indexed")?;
        }
        Ok(self)
    }
}

impl BulkArguments {
    pub fn configure_client(&self, client: &Client) -> Client {
        client.with_write_parameters(WriteParameters {
            skip_null_vectors: self.skip_null_vectors,
            ..Default::default()
        })
    }

    pub fn get_batch_size_bytes(&self, default_size: ByteSize) -> usize {
        usize::try_from(self.batch_size.unwrap_or(default_size).0).unwrap_or(usize::MAX).max(1)
    }

    /// Runs `commits` and stops at the first error. `table` is the status before the first one. The
    /// others begin when the first `serial_count` have ended.
    pub async fn run_commits(
        &self,
        table: &TableStatus,
        commits: impl Stream<Item = impl Future<Output = Result<WriteResponse>>>,
        serial_count: usize,
    ) -> Result<BulkSummary> {
        let mut commits = pin!(commits.fuse());
        let mut summary = BulkSummary { snapshot: table.snapshot, row_count: 0, commit_count: 0 };
        for (count, concurrency) in [(serial_count, 1), (usize::MAX, self.concurrency.get())] {
            let mut responses = pin!(commits.as_mut().take(count).buffer_unordered(concurrency));
            while let Some(response) = responses.try_next().await? {
                summary.snapshot = summary.snapshot.max(response.snapshot);
                summary.row_count += response.row_count;
                summary.commit_count += 1;
            }
        }
        Ok(summary)
    }
}

pub fn get_error_code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().and_then(ClientError::get_code)
}

/// Repeats `write` for as long as the node refuses it, as it does while the index absorbs earlier rows.
pub async fn retry_refusals<T, F>(write: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = vlake_client::Result<T>>,
{
    loop {
        match write().await {
            Err(error) if error.get_code() == Some(ErrorCode::Overloaded) => {
                sleep(POLL_INTERVAL).await
            }
            response => return Ok(response?),
        }
    }
}

/// Shows the progress until the table's pending rows are visible. Returns a snapshot that has them.
pub async fn flush_writes(client: &Client, table: &str) -> Result<u64> {
    let flush = async {
        loop {
            // A proxy may end this long call. If the node is gone, the status call fails.
            match client.flush_writes(table).await {
                Err(error) if error.is_retryable() => sleep(POLL_INTERVAL).await,
                response => return Ok(response?.snapshot),
            }
        }
    };
    tokio::select! {
        snapshot = flush => snapshot,
        Err(error) = show_index_progress(client, table) => Err(error),
    }
}

/// Shows the table's pending rows and its rebuild, until the node stops answering.
pub async fn show_index_progress(client: &Client, table: &str) -> Result<Infallible> {
    sleep(POLL_INTERVAL).await;
    let bar = create_progress_bar("index", 100);
    loop {
        let status = client.get_table_status(table).await?;
        bar.set_position(status.rebuild.as_ref().map_or(0.0, |it| it.progress * 100.0) as u64);
        let (row_count, rebuild) = (status.pending_row_count, format_rebuild(&status));
        bar.set_message(format!("{row_count} rows pending; {rebuild}"));
        sleep(POLL_INTERVAL).await;
    }
}
