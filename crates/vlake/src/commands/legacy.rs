//! The loads that `ingest` began before format version 4.
//!
//! Such a load committed batch `N` with the idempotency key `KEY/N`, and bound the first key to the
//! digest of its input. It kept `KEY` in a local record until its end. Its missing batches are now
//! committed as a new load.

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_client::{Client, ErrorCode, LoadStatus, OpenLoadRequest, RowFormat, WriteParameters};
use xxhash_rust::xxh3::xxh3_128;

use super::bulk::{get_error_code, retry_refusals};
use crate::input::Batch;

const PROBE_CONCURRENCY: usize = 16;

pub fn is_key_reused(error: &anyhow::Error) -> bool {
    get_error_code(error) == Some(ErrorCode::IdempotencyKeyReused)
}

pub struct LegacyLoad<'a> {
    pub client: &'a Client,
    pub table: &'a str,
    pub key: &'a str,
}

impl LegacyLoad<'_> {
    /// Returns the indexes of the committed batches, or `None` if the key does not belong to the input
    /// of `request`. Commits nothing.
    pub async fn list_batches(
        &self,
        request: &OpenLoadRequest,
        first_batch: &Batch,
        batch_count: usize,
    ) -> Result<Option<Vec<usize>>> {
        let indexes = self.list_used_indexes(1..batch_count).await?;
        for index in &indexes {
            // `--upsert` revoked the key of a missing batch with an empty delete, whose repeat succeeds.
            let key = self.format_key(*index);
            match retry_refusals(|| self.client.delete(self.table, Vec::new(), Some(&key))).await {
                Err(error) if is_key_reused(&error) => {}
                result => return result.map(|_| None),
            }
        }
        // The first key expires first, so no other has expired if it is still in use.
        if !self.has_first_batch().await? {
            return Ok(None);
        }
        // Without `defer`, the repeat of a deferred batch would wait for a rebuild.
        let parameters = WriteParameters { defer: !request.upsert, ..Default::default() };
        let (writer, key) = (self.client.with_write_parameters(parameters), self.format_key(0));
        let repeat = || {
            let rows = (first_batch.format, first_batch.content.clone());
            writer.write_with_load_hash(self.table, request.upsert, rows, &key, &request.digest)
        };
        match retry_refusals(repeat).await {
            Err(error) if is_key_reused(&error) => Ok(None),
            result => result.map(|_| Some([vec![0], indexes].concat())),
        }
    }

    /// Opens the load of the missing batches, which have `row_count` rows.
    pub async fn open_continuation(
        &self,
        request: &OpenLoadRequest,
        row_count: u64,
    ) -> Result<LoadStatus> {
        let key = format!("legacy-{:032x}", xxh3_128(self.key.as_bytes()));
        let request = OpenLoadRequest {
            row_count,
            match_input: false,
            resume_only: false,
            ..request.clone()
        };
        retry_refusals(|| self.client.open_load(self.table, &key, &request)).await
    }

    pub async fn has_first_batch(&self) -> Result<bool> {
        Ok(!self.list_used_indexes(0..1).await?.is_empty())
    }

    async fn list_used_indexes(&self, indexes: impl Iterator<Item = usize>) -> Result<Vec<usize>> {
        let probes = stream::iter(indexes).map(async |index| {
            // A node looks up the key of an append before it refuses the empty body.
            let key = self.format_key(index);
            let append =
                || self.client.append(self.table, RowFormat::Parquet, Bytes::new(), Some(&key));
            let Err(error) = retry_refusals(append).await else {
                bail!("the node has accepted an empty Parquet file");
            };
            match get_error_code(&error) {
                Some(ErrorCode::IdempotencyKeyReused) => Ok(Some(index)),
                Some(ErrorCode::InvalidArgument) => Ok(None),
                _ => Err(error),
            }
        });
        probes.buffered(PROBE_CONCURRENCY).try_filter_map(future::ok).try_collect().await
    }

    fn format_key(&self, batch_index: usize) -> String {
        format!("{}/{batch_index}", self.key)
    }
}
