//! Appends or upserts the batches of an `ingest`, each under the key of its index.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use vlake_client::{
    Client, ErrorCode, FlushParameters, MAX_IDEMPOTENCY_KEY_SIZE_BYTES, RowFormat, TableStatus,
    WriteResponse,
};

use super::bulk::{flush_selected_writes, flush_writes, get_error_code, retry_refusals};
use crate::input::Batch;

const PROBE_CONCURRENCY: usize = 16;
/// The batches that a stopped load lacks before its last commit are fewer than its `--concurrency`.
const MAX_MISSING_BATCH_COUNT: usize = 256;
/// A batch that is fenced this often is sent without the fence, which could otherwise starve it.
const MAX_FENCED_ATTEMPT_COUNT: usize = 3;

pub struct LoadAppender<'a> {
    writer: &'a Client,
    table: &'a str,
    key: &'a str,
    /// Of all batches.
    load_hash: u128,
    is_upsert: bool,
    /// The newest snapshot that the load has read.
    load_snapshot: AtomicU64,
}

impl<'a> LoadAppender<'a> {
    pub fn new(
        writer: &'a Client,
        table: &'a TableStatus,
        key: &'a str,
        load_hash: u128,
        is_upsert: bool,
    ) -> Self {
        let load_snapshot = table.snapshot.into();
        Self { writer, table: &table.name, key, load_hash, is_upsert, load_snapshot }
    }

    /// No batch that a load on any machine has sent before this becomes visible after it.
    pub async fn fence_loads(&self, client: &Client) -> Result<()> {
        // The repeat of a key would set no fence, so each run has its own.
        let fence = retry_refusals(|| client.delete(self.table, Vec::new(), None)).await?;
        self.load_snapshot.fetch_max(fence.snapshot, Relaxed);
        // An upsert replaces the rows of a pending append only if that was deferred.
        let parameters = FlushParameters { skip_deferred: true };
        match flush_selected_writes(client, self.table, parameters).await {
            // The node of an earlier release refuses `skip_deferred`.
            Err(error) if get_error_code(&error) == Some(ErrorCode::InvalidArgument) => {
                flush_writes(client, self.table).await.map(drop)
            }
            result => result.map(drop),
        }
    }

    pub async fn append_batch(&self, index: usize, batch: &Batch) -> Result<WriteResponse> {
        self.send_batch(index, batch, None).await
    }

    /// Sends the batch again after [`Self::fence_loads`], as a stopped load cannot.
    async fn send_batch(
        &self,
        index: usize,
        batch: &Batch,
        load_hash: Option<u128>,
    ) -> Result<WriteResponse> {
        let Self { writer, table, .. } = *self;
        let (key, Batch { format, content, .. }) = (format_batch_key(self.key, index), batch);
        let mut fenced_count = 0;
        loop {
            let snapshot =
                (fenced_count < MAX_FENCED_ATTEMPT_COUNT).then(|| self.load_snapshot.load(Relaxed));
            let append = || async {
                let (format, body) = (*format, content.clone());
                match self.is_upsert {
                    true => {
                        writer
                            .upsert_load_batch(table, format, body, &key, load_hash, snapshot)
                            .await
                    }
                    false => {
                        writer
                            .append_load_batch(table, format, body, &key, load_hash, snapshot)
                            .await
                    }
                }
            };
            match retry_refusals(append).await {
                Err(error)
                    if snapshot.is_some()
                        && get_error_code(&error) == Some(ErrorCode::SnapshotExpired) => {}
                result => return result,
            }
            fenced_count += 1;
            let status = retry_refusals(|| writer.get_table_status(table)).await?;
            self.load_snapshot.fetch_max(status.snapshot, Relaxed);
        }
    }

    /// Binds the load's key to all its batches. No other batch is sent before this returns, so a run with
    /// other batches commits none of them.
    pub async fn bind_key(&self, first_batch: &Batch) -> Result<WriteResponse> {
        self.send_batch(0, first_batch, Some(self.load_hash)).await
    }

    /// Whether the node ignores the hash of [`Self::bind_key`], as those of earlier releases do. The key of
    /// `first_batch` must be used already, so that this commits nothing.
    pub async fn is_load_hash_ignored(&self, first_batch: &Batch) -> Result<bool> {
        match self.send_batch(0, first_batch, Some(self.load_hash ^ 1)).await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::IdempotencyKeyReused) => {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }

    /// As [`Self::bind_key`], but also resumes the load of an earlier release.
    pub async fn append_first_batch<Batches: Stream<Item = Result<Batch>>>(
        &self,
        batch: &Batch,
        stream_batches: impl FnOnce() -> Batches,
    ) -> Result<WriteResponse> {
        match self.bind_key(batch).await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::IdempotencyKeyReused) => {}
            result => return result,
        }
        // An earlier release has bound each key to its batch alone.
        let response = self.append_batch(0, batch).await?;
        self.check_committed_batches(stream_batches()).await.map(|()| response)
    }

    /// A release before format version 3 has sent its first batches concurrently, so its load may lack
    /// the one that binds the key.
    pub async fn check_unbound_key<Batches: Stream<Item = Result<Batch>>>(
        &self,
        concurrency: usize,
        stream_batches: impl FnOnce() -> Batches,
    ) -> Result<()> {
        let probes = (0..=concurrency).map(|index| self.is_batch_committed(index));
        match try_join_all(probes).await?.into_iter().position(|is_committed| is_committed) {
            Some(1..) => self.check_committed_batches(stream_batches()).await,
            _ => Ok(()),
        }
    }

    /// Fails unless each committed batch equals the one at its index in `batches`. Commits nothing.
    async fn check_committed_batches(
        &self,
        batches: impl Stream<Item = Result<Batch>>,
    ) -> Result<()> {
        let mut indexes = self.list_committed_indexes().await?;
        let mut batches = pin!(batches.enumerate());
        while let Some(&first_index) = indexes.first() {
            let Some((index, batch)) = batches.next().await else {
                let key = format_batch_key(self.key, first_index);
                return Err(send_key_probe(self.writer, self.table, &key).await);
            };
            let batch = batch?;
            if indexes.remove(&index) {
                self.append_batch(index, &batch).await?;
            }
        }
        Ok(())
    }

    async fn is_batch_committed(&self, index: usize) -> Result<bool> {
        is_key_used(self.writer, self.table, &format_batch_key(self.key, index)).await
    }

    /// Of the batches after the first.
    async fn list_committed_indexes(&self) -> Result<BTreeSet<usize>> {
        let probes = stream::iter(1..)
            .map(async |index| anyhow::Ok((index, self.is_batch_committed(index).await?)));
        let (mut probes, mut indexes) = (pin!(probes.buffered(PROBE_CONCURRENCY)), BTreeSet::new());
        while let Some((index, is_used)) = probes.try_next().await?
            && index - indexes.len() <= MAX_MISSING_BATCH_COUNT
        {
            indexes.extend(is_used.then_some(index));
        }
        Ok(indexes)
    }
}

pub fn format_batch_key(load_key: &str, batch_index: usize) -> String {
    format!("{load_key}/{batch_index}")
}

/// Fails if the key of one of `batch_count` batches would be too long.
pub fn check_load_key(load_key: &str, batch_count: usize) -> Result<()> {
    let suffix = format_batch_key("", batch_count.saturating_sub(1));
    let max_size_bytes = MAX_IDEMPOTENCY_KEY_SIZE_BYTES - suffix.len();
    ensure!(
        load_key.len() <= max_size_bytes,
        "--idempotency-key has {} bytes, but a load of {batch_count} commits allows {max_size_bytes}",
        load_key.len()
    );
    Ok(())
}

pub async fn is_key_used(client: &Client, table: &str, key: &str) -> Result<bool> {
    let error = send_key_probe(client, table, key).await;
    match get_error_code(&error) {
        Some(ErrorCode::IdempotencyKeyReused) => Ok(true),
        Some(ErrorCode::InvalidArgument) => Ok(false),
        _ => Err(error),
    }
}

/// Returns the refusal of an empty append. A node looks up its key before it reads the body.
async fn send_key_probe(client: &Client, table: &str, key: &str) -> anyhow::Error {
    let append = || client.append(table, RowFormat::Parquet, Bytes::new(), Some(key));
    let error = retry_refusals(append).await.err();
    error.unwrap_or_else(|| anyhow!("the node has accepted an empty Parquet file"))
}
