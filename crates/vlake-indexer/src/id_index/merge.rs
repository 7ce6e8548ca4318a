//! Merges adjacent runs, and drops the entries of deleted rows.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::future;
use vlake_catalog::{DeletionVectors, IdRun, Operation, Snapshot};
use vlake_core::{Error, FileId, Result};
use vlake_storage::{Store, is_damaged_or_unreadable, read_envelopes};
use vlake_table::{IdBranch, IdChild, IdEntry, IdLeaf};

use super::RunWriter;
use crate::context::Context;

/// A run is merged once the later ones have this many times its entries. An entry is then rewritten
/// once for each tripling of the table, and a lookup reads at most two runs for each.
const MERGE_RATIO: u64 = 2;
const MAX_INPUT_COUNT: usize = 32;
/// Bounds the time of a merge.
const MAX_ENTRY_COUNT: u64 = 1 << 30;
const MAX_READ_SIZE_BYTES: usize = 1 << 20;
/// An entry takes 3 bytes or more as stored, and is held twice while it is merged.
const EXPANSION_FACTOR: usize = 16;
/// Deletion vectors are read for this many files at a time.
const FILE_PAGE_SIZE: FileId = 4096;

pub async fn merge_runs(context: &Context, head: Snapshot, indexes: Range<usize>) -> Result<()> {
    let inputs = &head.get_id_runs()[indexes];
    let positions = inputs[0].positions.start..inputs[inputs.len() - 1].positions.end;
    let size_bytes = inputs.iter().map(|run| run.object.size_bytes).sum();
    let resources = context.node.background.reserve(size_bytes).await;
    let file_ids = positions.start.file_id..head.get_next_file_id().min(positions.end.file_id + 1);
    let max_size_bytes = resources.memory.get_row_job_size_bytes();
    let deleted_rows = Arc::new(read_deleted_rows(context, file_ids, max_size_bytes).await?);

    let read_size_bytes =
        resources.memory.get_buffer_size_bytes() / EXPANSION_FACTOR / inputs.len();
    let create_cursor =
        |run| Cursor::new(&*resources.store, run, read_size_bytes.min(MAX_READ_SIZE_BYTES));
    let mut cursors: Vec<Cursor> = inputs.iter().map(create_cursor).collect();
    let mut writer = RunWriter::new(context, &resources)?;
    loop {
        let reads = future::join_all(cursors.iter_mut().map(Cursor::fill_entries)).await;
        for (outcome, run) in reads.into_iter().zip(inputs) {
            if outcome.as_ref().is_err_and(is_damaged_or_unreadable) {
                // This conflicts if the run is gone only because another merge has replaced it.
                context.commit(Operation::TruncateIdRuns { path: run.object.path.clone() }).await?;
            }
            outcome?;
        }
        // No later read returns an entry below the least of the last ones.
        let Some(limit) = cursors.iter().filter_map(|it| it.entries.back().copied()).min() else {
            return writer.commit(context, positions).await;
        };
        let mut entries = Vec::new();
        for cursor in &mut cursors {
            entries
                .extend(cursor.entries.drain(..cursor.entries.partition_point(|it| *it <= limit)));
        }
        let (deleted_rows, removed_files) =
            (deleted_rows.clone(), head.get_removed_files().clone());
        let merge = move || {
            entries.retain(|IdEntry { position, .. }| {
                let rows = deleted_rows.get(&position.file_id);
                !removed_files.contains(position.file_id)
                    && !rows.is_some_and(|it| it.contains(position.row))
            });
            entries.sort();
            entries
        };
        writer = writer.write_entries(merge).await?;
    }
}

/// The oldest run that is due, with as many of the later ones as one merge takes.
pub fn select_id_merge(entry_counts: &[u64]) -> Option<Range<usize>> {
    (0..entry_counts.len()).find_map(|start| {
        let mut sum = 0;
        let fitting_counts =
            entry_counts[start..].iter().take(MAX_INPUT_COUNT).take_while(|count| {
                sum += **count;
                sum <= MAX_ENTRY_COUNT
            });
        let end = start + fitting_counts.count();
        let later_count: u64 = entry_counts[start..end].iter().skip(1).sum();
        (end > start + 1 && later_count >= MERGE_RATIO * entry_counts[start]).then_some(start..end)
    })
}

/// Stops at about `max_size_bytes`. A deleted row that stays in a run only costs a check.
async fn read_deleted_rows(
    context: &Context,
    file_ids: Range<FileId>,
    max_size_bytes: usize,
) -> Result<DeletionVectors> {
    let (mut deleted_rows, mut size_bytes) = (DeletionVectors::new(), 0);
    for start in file_ids.clone().step_by(FILE_PAGE_SIZE as usize) {
        let end = file_ids.end.min(start.saturating_add(FILE_PAGE_SIZE));
        let page = context
            .read_head(|head| async move { head.get_deletion_vectors(start..end).await })
            .await?;
        // A bitmap and its node of the map take about 128 bytes besides their values.
        size_bytes += page.values().map(|rows| 128 + rows.serialized_size()).sum::<usize>();
        if size_bytes > max_size_bytes {
            break;
        }
        deleted_rows.extend(page);
    }
    Ok(deleted_rows)
}

/// Reads all nodes of `run`, and checks their checksums and the number of entries.
pub async fn verify_id_run(store: &dyn Store, run: &IdRun) -> Result<()> {
    let (mut cursor, mut entry_count) = (Cursor::new(store, run, MAX_READ_SIZE_BYTES), 0);
    while cursor.fill_entries().await? {
        entry_count += cursor.entries.drain(..).len() as u64;
    }
    if entry_count != run.entry_count {
        let (path, expected) = (&run.object.path, run.entry_count);
        return Err(Error::corrupt(format!("{path} has {entry_count} entries, not {expected}")));
    }
    Ok(())
}

/// Reads the entries of one run in order.
struct Cursor<'a> {
    store: &'a dyn Store,
    run: &'a IdRun,
    read_size_bytes: u64,
    /// `None` before the root is read.
    branches: Option<VecDeque<IdChild>>,
    leaves: VecDeque<IdChild>,
    entries: VecDeque<IdEntry>,
}

impl<'a> Cursor<'a> {
    fn new(store: &'a dyn Store, run: &'a IdRun, read_size_bytes: usize) -> Self {
        let (leaves, entries, read_size_bytes) =
            (VecDeque::new(), VecDeque::new(), read_size_bytes as u64);
        Self { store, run, read_size_bytes, branches: None, leaves, entries }
    }

    /// Reads the next leaves if `entries` is empty. Returns false at the end of the run.
    async fn fill_entries(&mut self) -> Result<bool> {
        let result = self.read_leaves().await;
        result.map_err(|error| error.with_context(&self.run.object.path))
    }

    async fn read_leaves(&mut self) -> Result<bool> {
        let (store, object) = (self.store, &self.run.object);
        let read_branch = async |range| {
            IdBranch::decode(&read_envelopes(store, &object.path, range).await?)
                .map(|it| it.0.into())
        };
        while self.entries.is_empty() {
            let Some(first) = self.leaves.front() else {
                match self.branches.as_mut().map(VecDeque::pop_front) {
                    None => self.branches = Some(read_branch(object.get_directory_range()).await?),
                    Some(Some(branch)) => self.leaves = read_branch(branch.range).await?,
                    Some(None) => return Ok(false),
                }
                continue;
            };
            // The leaves of a branch are adjacent.
            let start = first.range.start;
            let count = self
                .leaves
                .partition_point(|it| it.range.end <= start + self.read_size_bytes)
                .max(1);
            let mut content =
                read_envelopes(store, &object.path, start..self.leaves[count - 1].range.end)
                    .await?;
            for leaf in self.leaves.drain(..count) {
                let size_bytes = leaf.range.end.saturating_sub(leaf.range.start) as usize;
                let leaf = IdLeaf::decode(&content.split_to(size_bytes.min(content.len())))?;
                leaf.check_positions(self.run)?;
                self.entries.extend(leaf.0);
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_keep_the_run_count_and_the_rewrites_logarithmic() {
        let (mut runs, mut written_count, mut max_run_count) = (Vec::new(), 0, 0);
        for _ in 0..3u64.pow(8) {
            runs.push(1 << 15);
            while let Some(inputs) = select_id_merge(&runs) {
                let sum: u64 = runs[inputs.clone()].iter().sum();
                written_count += sum;
                runs.splice(inputs, [sum]);
            }
            max_run_count = max_run_count.max(runs.len());
        }
        assert!(max_run_count <= 2 * 8, "{max_run_count}");
        assert!(written_count <= 8 * runs.iter().sum::<u64>(), "{written_count}");
    }
}
