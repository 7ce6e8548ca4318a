//! Draws random live rows of a snapshot.
//!
//! A tombstone names an id, so only reading a row tells whether it is deleted. Rows are drawn by
//! rejection sampling. If that rejects most draws, the files' deleted rows are listed first.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use rand::seq::IndexedRandom;
use roaring::RoaringBitmap;
use vlake_api::{MAX_BATCH_VECTOR_COUNT, Sample, SampleRequest, SampledRow};
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Deadline, Error, FileId, Priority, Reservation, Result};
use vlake_table::RowPositions;

use crate::files::READ_CONCURRENCY;
use crate::{Node, explain_expiry, resolve_limit};

const READ_BATCH_SIZE_BYTES: usize = 1 << 20;
/// One row without its vector, and the record of its file.
const ROW_SIZE_BYTES: usize = 1 << 10;
/// Longer than the wait of a search, because a sample has no deadline.
const MAX_MEMORY_WAIT: Duration = Duration::from_secs(2);
/// Each sampled file's record may be in another chunk of the checkpoint.
const RECORD_READ_CONCURRENCY: usize = 32;
/// Rows are drawn from about this many evenly spaced files.
const SAMPLED_FILE_COUNT: FileId = 1_000;
/// Rejection sampling ends after this many rounds, each of which draws the rows that are missing.
const MAX_ROUND_COUNT: usize = 16;

struct SampledFile {
    id: FileId,
    record: DataFile,
    /// Includes all live rows.
    candidate_rows: RoaringBitmap,
}

impl Node {
    pub async fn sample_rows(&self, table: &str, request: SampleRequest) -> Result<Sample> {
        Ok(self.sample_reserved_rows(table, request).await?.0)
    }

    /// Also returns the memory of the rows, for a caller that holds them while it waits.
    pub async fn sample_reserved_rows(
        &self,
        table: &str,
        request: SampleRequest,
    ) -> Result<(Sample, Vec<Reservation>)> {
        let limit = resolve_limit(request.limit, 100, MAX_BATCH_VECTOR_COUNT)?;
        let (table, snapshot) = self.open_snapshot(table, request.snapshot).await?;
        let vector_size_bytes = snapshot.get_settings().dimension * size_of::<f32>();
        let size_bytes = limit * (ROW_SIZE_BYTES + vector_size_bytes)
            + limit.min(READ_CONCURRENCY) * READ_BATCH_SIZE_BYTES;
        let deadline = Deadline::expire_after(MAX_MEMORY_WAIT);
        let reservations = self.reserve_rows(size_bytes, deadline).await?;
        match self.sample_snapshot_rows(&snapshot, limit).await {
            Ok(rows) => Ok((Sample { snapshot: snapshot.get_id(), rows }, reservations)),
            Err(error) => {
                let error = table.explain_read_error(&snapshot, error).await;
                Err(explain_expiry(error, request.snapshot))
            }
        }
    }

    /// Returns `count` rows, or none if the snapshot has no live row.
    async fn sample_snapshot_rows(
        &self,
        snapshot: &Snapshot,
        count: usize,
    ) -> Result<Vec<SampledRow>> {
        let file_count = snapshot.get_next_file_id();
        let stride = file_count.div_ceil(SAMPLED_FILE_COUNT).max(1);
        let first_offset = self.shared.environment.create_rng().random_range(0..stride);
        for offset in (first_offset..stride).chain(0..first_offset) {
            let file_ids = (offset..file_count).step_by(stride as usize);
            let file_ids: Vec<_> = file_ids.filter(|id| snapshot.is_file_visible(*id)).collect();
            let files = stream::iter(file_ids).map(|id| async move {
                let record = snapshot.get_file(id).await?;
                let mut candidate_rows = RoaringBitmap::new();
                candidate_rows.insert_range(0..record.row_count);
                Ok::<_, Error>(SampledFile { id, record, candidate_rows })
            });
            let files = files.buffered(RECORD_READ_CONCURRENCY).try_collect().await?;
            let rows = self.sample_file_rows(snapshot, files, count).await?;
            if !rows.is_empty() {
                return Ok(rows);
            }
        }
        Ok(Vec::new())
    }

    async fn sample_file_rows(
        &self,
        snapshot: &Snapshot,
        mut files: Vec<SampledFile>,
        count: usize,
    ) -> Result<Vec<SampledRow>> {
        let mut rows = Vec::new();
        for _ in 0..MAX_ROUND_COUNT {
            rows.extend(self.draw_live_rows(snapshot, &files, count - rows.len()).await?);
        }
        if rows.len() < count {
            let exclude_deleted_rows = stream::iter(&mut files).map(Ok).try_for_each_concurrent(
                READ_CONCURRENCY,
                |file| async move {
                    let deleted_rows = self.find_deleted_rows(snapshot, file.id, &file.record);
                    file.candidate_rows -= deleted_rows.await?;
                    Ok::<_, Error>(())
                },
            );
            exclude_deleted_rows.await?;
            rows.extend(self.draw_live_rows(snapshot, &files, count - rows.len()).await?);
        }
        Ok(rows)
    }

    /// Draws `count` candidate rows with replacement, and returns the live ones.
    async fn draw_live_rows(
        &self,
        snapshot: &Snapshot,
        files: &[SampledFile],
        count: usize,
    ) -> Result<Vec<SampledRow>> {
        let mut rng = self.shared.environment.create_rng();
        let draw_row = || {
            let file = files.choose_weighted(&mut rng, |file| file.candidate_rows.len()).ok()?;
            let rank = rng.random_range(0..file.candidate_rows.len()) as u32;
            Some(self.read_live_row(snapshot, file, file.candidate_rows.select(rank)?))
        };
        let reads: Vec<_> = std::iter::from_fn(draw_row).take(count).collect();
        let rows: Vec<_> = stream::iter(reads).buffered(READ_CONCURRENCY).try_collect().await?;
        Ok(rows.into_iter().flatten().collect())
    }

    /// Returns `None` if the row is deleted.
    async fn read_live_row(
        &self,
        snapshot: &Snapshot,
        file: &SampledFile,
        row: u32,
    ) -> Result<Option<SampledRow>> {
        let deletion_vectors = snapshot.get_deletion_vectors(file.id..file.id + 1).await?;
        if deletion_vectors.values().any(|deleted_rows| deleted_rows.contains(row)) {
            return Ok(None);
        }
        let reader = self.create_reader(snapshot);
        let mut rows = reader.stream_rows(&file.record, row..row + 1, READ_BATCH_SIZE_BYTES)?;
        let batch = rows.fetch_next().await?.expect("the range has a row");
        let compute = self.shared.environment.get_compute();
        let batch = compute.run(Priority::Foreground, move || batch.decode()).await?;
        let live_row = batch.iter().find(|(_, id, _)| !snapshot.is_hidden(*id, file.id, row));
        let path = file.record.path.to_string();
        let row = RowPositions::from_file(&file.record)?.locate_row(row);
        Ok(live_row.map(|(_, _, vector)| SampledRow { file: path, row, vector: vector.into() }))
    }
}
