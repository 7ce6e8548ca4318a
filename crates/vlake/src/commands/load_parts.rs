//! Uploads the parts of a load concurrently. The node commits them in order.

use std::num::NonZero;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use tokio::sync::watch;
use vlake_client::{Client, ErrorCode, LoadStatus};

use super::bulk::{get_error_code, retry_refusals};
use crate::input::Batch;

/// After a part has arrived too early, this many are sent one at a time. On a small node, the later
/// parts would otherwise keep taking the memory that the earlier one needs.
const SERIAL_PART_COUNT: usize = 32;

pub struct Part {
    /// Counts from the start of the input.
    pub index: usize,
    pub first_row: u64,
    pub row_count: u64,
    pub batch: Batch,
}

/// Commits `parts`, which begin at the next row of `load`, and stops at the first error. Returns a
/// snapshot that has them.
pub async fn commit_parts(
    writer: &Client,
    table: &str,
    load: &LoadStatus,
    parts: impl Stream<Item = Result<Part>>,
    concurrency: NonZero<usize>,
    bar: &ProgressBar,
) -> Result<u64> {
    let (next_row, serial_end) = (watch::Sender::new(load.next_row), AtomicUsize::new(0));
    let run_id = format!("{:032x}", rand::random::<u128>());
    let commit_part = async |part: Result<Part>| {
        let Part { index, first_row, row_count, batch } = part?;
        let key = format!("{run_id}/{index}");
        let send_part = || {
            let rows = (batch.format, batch.content.clone());
            writer.write_load_part(table, load, first_row, rows, &key)
        };
        loop {
            if index < serial_end.load(Ordering::Relaxed) {
                next_row.subscribe().wait_for(|row| *row >= first_row).await?;
            }
            match retry_refusals(send_part).await {
                Err(error) if get_error_code(&error) == Some(ErrorCode::PartOutOfOrder) => {
                    serial_end.fetch_max(index + SERIAL_PART_COUNT, Ordering::Relaxed);
                }
                result => return result.map(|it| (first_row + row_count, it.snapshot)),
            }
        }
    };
    let mut last_snapshot = load.snapshot;
    let mut commits = pin!(parts.map(&commit_part).buffered(concurrency.get()));
    while let Some((end_row, snapshot)) = commits.try_next().await? {
        next_row.send_replace(end_row);
        bar.set_position(end_row);
        last_snapshot = last_snapshot.max(snapshot);
    }
    Ok(last_snapshot)
}
