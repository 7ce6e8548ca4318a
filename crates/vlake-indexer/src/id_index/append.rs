//! Adds a run for the rows after the last one.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_catalog::{DataFile, RowPosition, Snapshot};
use vlake_core::{FileId, Priority, Result};
use vlake_table::{IdEntry, Reader};

use super::{JOB_ENTRY_COUNT, RunWriter};
use crate::context::Context;
use crate::resources::Job;

/// A lookup reads the ids of at most about this many files.
const MAX_UNINDEXED_FILE_COUNT: usize = 32;
/// Bound one run, so that a backlog becomes available in steps.
const MAX_FILE_COUNT: FileId = 4096;
const MAX_ENTRY_COUNT: usize = 1 << 22;

struct Piece {
    file_id: FileId,
    file: Arc<DataFile>,
    rows: Range<u32>,
}

/// Only records the check if too few rows wait.
pub async fn append_run(context: &Context, head: Snapshot) -> Result<()> {
    let (pool, start) = (&context.node.background, head.get_id_index_end());
    let file_end = head.get_next_file_id().min(start.file_id.saturating_add(MAX_FILE_COUNT));
    let skipped_files =
        head.get_removed_files().join(head.get_pending_writes().get_void_files().iterate_ranges());
    let mut files = Vec::new();
    for file_ids in skipped_files.list_gaps(start.file_id..file_end) {
        files.extend(file_ids.clone().zip(head.get_files(file_ids).await?));
    }
    let row_count: u64 = files.iter().map(|(_, file)| u64::from(file.row_count)).sum();
    if (start.file_id..file_end).len() < MAX_UNINDEXED_FILE_COUNT
        && row_count < u64::from(start.row) + context.node.options.id_run_row_count
    {
        context.observations.lock().id_check_snapshot = Some(head.get_id());
        return Ok(());
    }

    let resources = pool.reserve(row_count * size_of::<IdEntry>() as u64).await;
    let reader =
        Reader::new(resources.environment.clone(), resources.store.clone(), head.get_settings())
            .with_priority(Priority::Background);
    // A merge sort also takes half the size of its input.
    let max_entry_count = resources.memory.get_buffer_size_bytes() / 2 / size_of::<IdEntry>();
    let (pieces, end) = plan_pieces(&reader, files, start, max_entry_count.min(MAX_ENTRY_COUNT))?;
    let mut entries = Vec::with_capacity(pieces.iter().map(|piece| piece.rows.len()).sum());
    let jobs = stream::iter(pieces).map(move |Piece { file_id, file, rows }| {
        let (size_bytes, reader) =
            (Reader::estimate_id_read_memory_bytes(&file, &rows), reader.clone());
        let future = async move { reader.read_id_entries(file_id, &file, rows).await };
        Ok(Job { size_bytes, future })
    });
    let mut outputs = pin!(resources.run_jobs(resources.memory.get_row_job_size_bytes(), jobs));
    while let Some((piece_entries, _reservation)) = outputs.try_next().await? {
        entries.extend(piece_entries);
    }
    let sort = move || {
        entries.sort();
        entries
    };
    let entries = resources.compute_long(sort).await;
    let mut writer = RunWriter::new(context, &resources)?;
    for chunk in entries.chunks(JOB_ENTRY_COUNT).map(<[_]>::to_vec) {
        writer = writer.write_entries(|| chunk).await?;
    }
    writer.commit(context, start..end.unwrap_or(RowPosition::at_file(file_end))).await
}

/// Returns at least one piece if there is any, and the position of the first row that does not fit.
fn plan_pieces(
    reader: &Reader,
    files: Vec<(FileId, DataFile)>,
    start: RowPosition,
    max_entry_count: usize,
) -> Result<(Vec<Piece>, Option<RowPosition>)> {
    let (mut pieces, mut entry_count) = (Vec::new(), 0);
    for (file_id, file) in files {
        let file = Arc::new(file);
        for mut rows in reader.split_id_rows(&file)? {
            if file_id == start.file_id {
                rows.start = rows.start.max(start.row);
            }
            entry_count += rows.len();
            if entry_count > max_entry_count && !pieces.is_empty() {
                return Ok((pieces, Some(RowPosition { file_id, row: rows.start })));
            }
            if !rows.is_empty() {
                pieces.push(Piece { file_id, file: file.clone(), rows });
            }
        }
    }
    Ok((pieces, None))
}
