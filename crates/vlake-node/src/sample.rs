//! Draws random live rows of a snapshot.
//!
//! Only the records of its files tell how many visible rows a group has, and only reading a row tells
//! whether it is deleted, because a tombstone names an id. So rows are drawn by rejection sampling under
//! upper bounds, which each read makes tighter. If most rows are deleted, those of each drawn file are listed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use roaring::RoaringBitmap;
use vlake_api::{MAX_BATCH_VECTOR_COUNT, Sample, SampleRequest, SampledRow};
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Deadline, Environment, FileId, InactivityTimer, Priority, Reservation, Result};
use vlake_table::RowPositions;

use crate::files::READ_CONCURRENCY;
use crate::{Node, explain_expiry, resolve_limit};

const READ_BATCH_SIZE_BYTES: usize = 1 << 20;
/// One row without its vector, and the record of its file.
const ROW_SIZE_BYTES: usize = 1 << 10;
/// Longer than the wait of a search, because a sample has no fixed deadline.
const MAX_MEMORY_WAIT: Duration = Duration::from_secs(2);
const MAX_GROUP_READ_CONCURRENCY: usize = 32;
/// Of the groups that are read at once.
const MAX_CONCURRENT_RECORD_COUNT: usize = 1 << 16;
/// Each round draws the rows that are missing. The later ones list the deleted rows of their files.
const UNLISTED_ROUND_COUNT: usize = 16;
/// Such a round draws at least this many rows, so that it excludes the deleted rows of many files.
const MIN_LISTED_DRAW_COUNT: usize = 256;

struct FileGroup {
    file_ids: Range<FileId>,
    /// An upper bound on its candidate rows.
    max_row_count: u64,
}

struct DrawnRow {
    group_index: usize,
    file_id: FileId,
    record: DataFile,
    row: u32,
}

/// The rows of the visible files, without those that are known to be deleted.
struct Candidates<'a> {
    snapshot: &'a Snapshot,
    groups: Vec<FileGroup>,
    read_concurrency: usize,
    /// Of the files whose deleted rows have been listed.
    live_rows: BTreeMap<FileId, RoaringBitmap>,
}

impl<'a> Candidates<'a> {
    async fn load(snapshot: &'a Snapshot) -> Result<Self> {
        let load_group = |(file_ids, row_count): (Range<FileId>, Option<u64>)| async move {
            let max_row_count = match row_count {
                Some(row_count) => row_count,
                None => {
                    let files = snapshot.get_visible_files(file_ids.clone(), usize::MAX).await?;
                    files.iter().map(|(_, file)| u64::from(file.row_count)).sum()
                }
            };
            Result::Ok(FileGroup { file_ids, max_row_count })
        };
        let groups = snapshot.list_file_groups();
        let max_file_count = groups.iter().map(|(file_ids, _)| file_ids.len()).max().unwrap_or(1);
        let read_concurrency =
            (MAX_CONCURRENT_RECORD_COUNT / max_file_count).clamp(1, MAX_GROUP_READ_CONCURRENCY);
        let groups = stream::iter(groups).map(load_group);
        let groups = groups.buffered(read_concurrency).boxed().try_collect().await?;
        Ok(Self { snapshot, groups, read_concurrency, live_rows: BTreeMap::new() })
    }

    /// Makes `count` draws with replacement, and returns the rows of those that are not rejected, in random
    /// order. Each candidate is equally likely. Returns `None` if there is no candidate.
    async fn draw_rows(
        &mut self,
        environment: &Environment,
        count: usize,
    ) -> Result<Option<Vec<DrawnRow>>> {
        let Ok(weights) = WeightedIndex::new(self.groups.iter().map(|it| it.max_row_count)) else {
            return Ok(None);
        };
        let (mut rng, mut ranks) = (environment.create_rng(), BTreeMap::<usize, Vec<u64>>::new());
        for _ in 0..count {
            let index = rng.sample(&weights);
            ranks
                .entry(index)
                .or_default()
                .push(rng.random_range(0..self.groups[index].max_row_count));
        }
        let reads =
            Vec::from_iter(ranks.into_iter().map(|(index, ranks)| self.find_rows(index, ranks)));
        let results: Vec<_> =
            stream::iter(reads).buffered(self.read_concurrency).try_collect().await?;
        let mut rows = Vec::new();
        for (index, row_count, group_rows) in results {
            self.groups[index].max_row_count = row_count;
            rows.extend(group_rows);
        }
        rows.shuffle(&mut rng);
        Ok(Some(rows))
    }

    /// Returns `group_index`, the number of that group's candidates, and those that have `ranks` among them.
    async fn find_rows(
        &self,
        group_index: usize,
        mut ranks: Vec<u64>,
    ) -> Result<(usize, u64, Vec<DrawnRow>)> {
        let file_ids = self.groups[group_index].file_ids.clone();
        let files = self.snapshot.get_visible_files(file_ids, usize::MAX).await?;
        ranks.sort_unstable();
        let (mut ranks, mut start, mut rows) = (ranks.into_iter().peekable(), 0, Vec::new());
        for (file_id, record) in files {
            let live_rows = self.live_rows.get(&file_id);
            let end = start + live_rows.map_or(record.row_count.into(), RoaringBitmap::len);
            while let Some(rank) = ranks.next_if(|rank| *rank < end) {
                let rank = (rank - start) as u32;
                let row = live_rows.and_then(|rows| rows.select(rank)).unwrap_or(rank);
                rows.push(DrawnRow { group_index, file_id, record: record.clone(), row });
            }
            start = end;
        }
        Ok((group_index, start, rows))
    }

    /// Excludes the deleted rows of the files of `rows`, from the candidates and from `rows`.
    async fn exclude_deleted_rows(&mut self, node: &Node, rows: &mut Vec<DrawnRow>) -> Result<()> {
        let new_rows = rows.iter().filter(|it| !self.live_rows.contains_key(&it.file_id));
        let files =
            Vec::from_iter(BTreeMap::from_iter(new_rows.map(|it| (it.file_id, it))).into_values());
        let reads = Vec::from_iter(
            files.iter().map(|it| node.find_deleted_rows(self.snapshot, it.file_id, &it.record)),
        );
        let deleted_rows: Vec<_> =
            stream::iter(reads).buffered(READ_CONCURRENCY).try_collect().await?;
        for (file, deleted_rows) in files.into_iter().zip(deleted_rows) {
            let mut live_rows = RoaringBitmap::new();
            let row_count = live_rows.insert_range(0..file.record.row_count);
            live_rows -= deleted_rows;
            self.groups[file.group_index].max_row_count -= row_count - live_rows.len();
            self.live_rows.insert(file.file_id, live_rows);
        }
        rows.retain(|it| self.live_rows[&it.file_id].contains(it.row));
        Ok(())
    }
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
        match InactivityTimer::run_call("the sample", self.sample_snapshot_rows(&snapshot, limit))
            .await
        {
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
        let (mut candidates, mut rows) = (Candidates::load(snapshot).await?, Vec::new());
        let (mut missing_count, mut round_count) = (count, 0);
        while missing_count > 0 {
            round_count += 1;
            let is_listed = round_count > UNLISTED_ROUND_COUNT;
            let draw_count = missing_count.max(if is_listed { MIN_LISTED_DRAW_COUNT } else { 0 });
            let draws = candidates.draw_rows(&self.shared.environment, draw_count);
            let Some(mut drawn_rows) = draws.await? else { break };
            if is_listed {
                candidates.exclude_deleted_rows(self, &mut drawn_rows).await?;
            }
            drawn_rows.truncate(missing_count);
            let reads =
                Vec::from_iter(drawn_rows.iter().map(|it| self.read_live_row(snapshot, it)));
            let read_rows: Vec<_> =
                stream::iter(reads).buffered(READ_CONCURRENCY).try_collect().await?;
            missing_count -=
                if is_listed { read_rows.len() } else { read_rows.iter().flatten().count() };
            rows.extend(read_rows.into_iter().flatten());
        }
        Ok(rows)
    }

    /// Returns `None` if the row is deleted.
    async fn read_live_row(
        &self,
        snapshot: &Snapshot,
        drawn_row: &DrawnRow,
    ) -> Result<Option<SampledRow>> {
        let &DrawnRow { file_id, ref record, row, .. } = drawn_row;
        let deletion_vectors = snapshot.get_deletion_vectors(file_id..file_id + 1).await?;
        if deletion_vectors.values().any(|deleted_rows| deleted_rows.contains(row)) {
            return Ok(None);
        }
        let reader = self.create_reader(snapshot);
        let mut rows = reader.stream_rows(record, row..row + 1, READ_BATCH_SIZE_BYTES)?;
        let batch = rows.fetch_next().await?.expect("the range has a row");
        let compute = self.shared.environment.get_compute();
        let batch = compute.run(Priority::Foreground, move || batch.decode()).await?;
        let live_row = batch.iter().find(|(_, id, _)| !snapshot.is_hidden(*id, file_id, row));
        let path = record.path.to_string();
        let row = RowPositions::from_file(record)?.locate_row(row);
        Ok(live_row.map(|(_, _, vector)| SampledRow { file: path, row, vector: vector.into() }))
    }
}
