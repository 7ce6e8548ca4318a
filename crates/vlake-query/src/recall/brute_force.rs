//! Scans data files for the exact neighbors of test queries.

use std::sync::Arc;

use vlake_catalog::Snapshot;
use vlake_core::{FileId, Result};
use vlake_storage::Store;
use vlake_table::{NeighborScan, Reader, TestQuery};

use crate::admission::Context;

/// A file counts as one read for each this many bytes.
const READ_SIZE_BYTES: u64 = 1 << 20;
/// Decoded rows of this size stay in the L2 cache.
const BATCH_SIZE_BYTES: usize = 512 << 10;
const FILE_PAGE_SIZE: FileId = 1024;

/// About the number of reads of a scan of all files.
pub(super) fn estimate_read_count(snapshot: &Snapshot) -> u64 {
    let row_size_bytes = (snapshot.get_settings().dimension * size_of::<f32>()) as u64;
    let file_count = snapshot.count_visible_files(0);
    file_count.max(snapshot.get_row_count() * row_size_bytes / READ_SIZE_BYTES)
}

/// Scans the covered files that `queries` have not seen, which are the same for all of them. Begins
/// no further file after `max_read_count` reads. Returns whether there was any such file.
pub(super) async fn scan_new_files(
    context: &Context<'_>,
    snapshot: &Snapshot,
    store: &Arc<dyn Store>,
    queries: &mut [TestQuery],
    max_read_count: u64,
) -> Result<bool> {
    let Some(mut scanned_end) = queries.first().map(TestQuery::get_file_id_end) else {
        return Ok(false);
    };
    // The scan ends before a pending write, whose rows the queries would otherwise never see.
    let covered_end = snapshot.get_covered_end();
    let mut writes = snapshot.get_pending_writes().iter();
    let first_pending =
        writes.find(|write| write.file_ids.end > scanned_end).map(|it| it.file_ids.start);
    let end = first_pending.unwrap_or(covered_end).min(covered_end);
    if end <= scanned_end {
        return Ok(false);
    }
    // Deleted rows would displace live ones.
    TestQuery::retain_live_rows(queries, snapshot, covered_end).await?;
    let (metric, scanned_queries) = (snapshot.get_settings().metric, queries.to_vec());
    let scan = context.compute(move || NeighborScan::new(metric, &scanned_queries)).await;
    let reader =
        Reader::new(context.resources.environment.clone(), store.clone(), snapshot.get_settings());
    let (scan, mut found, mut read_count) = (Arc::new(scan), Vec::new(), 0);
    while scanned_end < end && read_count <= max_read_count {
        let file_ids = scanned_end..end.min(scanned_end.saturating_add(FILE_PAGE_SIZE));
        let mut deletion_vectors = snapshot.get_deletion_vectors(file_ids.clone()).await?;
        scanned_end = file_ids.end;
        for (file_id, file) in snapshot.get_visible_files(file_ids, usize::MAX).await? {
            if read_count > max_read_count {
                scanned_end = file_id;
                break;
            }
            let _buffers =
                context.reserve_read_buffers(Reader::estimate_read_memory_bytes(&file)).await?;
            let deleted_rows = Arc::new(deletion_vectors.remove(&file_id).unwrap_or_default());
            let mut batches = reader.stream_rows(&file, 0..file.row_count, BATCH_SIZE_BYTES)?;
            while let Some(batch) = batches.fetch_next().await? {
                let (scan, snapshot) = (scan.clone(), snapshot.clone());
                let deleted_rows = deleted_rows.clone();
                let scan_batch = move || {
                    let batch = batch.decode()?;
                    let live_rows = batch.iter().filter(|&(row, id, _)| {
                        !deleted_rows.contains(row) && !snapshot.is_hidden(id, file_id, row)
                    });
                    let rows = live_rows.map(|(row, id, vector)| (file_id, row, id, vector));
                    Result::<_>::Ok(scan.scan_rows(rows))
                };
                found.extend(context.compute(scan_batch).await?);
            }
            let file_read_count = file.size_bytes.div_ceil(READ_SIZE_BYTES);
            context.count_reads(file_read_count);
            read_count += file_read_count;
        }
        scan.retain_nearest(&mut found);
    }
    TestQuery::complete_scan(queries, found, scanned_end);
    Ok(true)
}
