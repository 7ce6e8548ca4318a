//! Reads acknowledged rows by their ids. Unlike the row check, it never scans the table.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use ndarray::aview1;
use serde::Serialize;
use tokio::task::spawn_blocking;
use vlake_client::{GetRequest, RowId};
use vlake_core::Metric;

use super::LiveTable;
use super::answers::Violations;
use crate::{CHUNK_ROW_COUNT, RowSource, compute_distance};

const BATCH_SIZE: usize = 500;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// A squared distance. Rounding a unit vector to float16 gives less than 3e-7.
const MAX_VECTOR_ERROR: f64 = 1e-6;

#[derive(Debug, Serialize)]
pub struct WriteReport {
    pub checked_id_count: usize,
    pub violations: Vec<String>,
}

impl LiveTable {
    /// Checks the row count, every deleted id, every id from `loaded_row_count` on, and one id in each
    /// `file_row_count` below that. A live id must have one row, with its vector.
    pub async fn check_writes(
        &self,
        loaded_row_count: usize,
        file_row_count: usize,
    ) -> Result<WriteReport> {
        let (mut violations, row_count) = (Violations::default(), self.history.get_row_count());
        let actual_count = self.get_status().await?.row_count;
        if actual_count != row_count as u64 {
            violations.record("wrong row count", format!("{actual_count}, expected {row_count}"));
        }
        let file_starts = (0..loaded_row_count).step_by(file_row_count).enumerate();
        let loaded_ids = file_starts.map(|(index, start)| start + index % file_row_count);
        let ids = loaded_ids.chain(loaded_row_count..row_count).map(|id| id as i64);
        let ids = Vec::from_iter(BTreeSet::from_iter(ids.chain(self.history.list_deleted_ids())));
        let batches = stream::iter(ids.chunks(BATCH_SIZE)).map(|ids| self.check_ids(ids));
        let mut results = batches.buffered(self.clients.len());
        while let Some(batch_violations) = results.try_next().await? {
            violations.merge(batch_violations);
        }
        Ok(WriteReport { checked_id_count: ids.len(), violations: violations.format_messages() })
    }

    /// `ids` is sorted.
    async fn check_ids(&self, ids: &[i64]) -> Result<Violations> {
        let request = GetRequest::new(ids.iter().copied().map(RowId::Int64).collect());
        let response = self.call_with_timeout(ATTEMPT_TIMEOUT, |client| {
            client.get_rows(self.get_name(), &request)
        });
        let mut vectors: BTreeMap<RowId, Vec<Vec<f32>>> = BTreeMap::new();
        for row in response.await?.rows {
            vectors.entry(row.id).or_default().extend(row.vector.map(|it| it.values));
        }
        let mut violations = Violations::default();
        for ids in ids.chunk_by(|left, right| (right - left) < CHUNK_ROW_COUNT as i64) {
            let rows = ids[0] as usize..ids[ids.len() - 1] as usize + 1;
            let dataset = self.dataset.clone();
            let expected = spawn_blocking(move || dataset.read_rows(rows)).await?;
            for &id in ids {
                let is_expected = |vector| {
                    let expected = expected.row((id - ids[0]) as usize);
                    compute_distance(Metric::L2, aview1(vector), expected) < MAX_VECTOR_ERROR
                };
                let is_deleted = self.history.is_deleted(id, u64::MAX);
                let kind = match vectors.get(&RowId::Int64(id)).map(Vec::as_slice) {
                    None if is_deleted => continue,
                    None => "lost row",
                    Some(_) if is_deleted => "lost delete",
                    Some([vector]) if is_expected(vector) => continue,
                    Some([_]) => "wrong vector",
                    Some(_) => "duplicate row",
                };
                violations.record(kind, format!("id {id}"));
            }
        }
        Ok(violations)
    }
}
