//! Scans data files for the exact neighbors of test queries.

use std::sync::Arc;

use vlake_catalog::Snapshot;
use vlake_core::{FileId, Metric, Neighbor, Result, RowIdRef};
use vlake_storage::Store;
use vlake_table::{NeighborScan, Reader, Selection, TestQuery, VectorBatch};

use crate::admission::Context;

/// A file counts as one read for each this many bytes.
const READ_SIZE_BYTES: u64 = 1 << 20;
/// Decoded rows of this size stay in the L2 cache.
const BATCH_SIZE_BYTES: usize = 512 << 10;
const FILE_PAGE_SIZE: FileId = 1024;

/// One scan for each distinct filter of some queries.
struct Scans(Vec<QueryGroup>);

struct QueryGroup {
    selection: Selection,
    query_indexes: Vec<usize>,
    scan: NeighborScan,
}

impl Scans {
    fn new(metric: Metric, queries: &[TestQuery]) -> Self {
        let (mut groups, mut remaining) = (Vec::new(), Vec::from_iter(0..queries.len()));
        while let Some(&first) = remaining.first() {
            let selection = queries[first].selection.clone();
            let is_member = |index: &mut usize| {
                queries[*index].selection.get_filter() == selection.get_filter()
            };
            let query_indexes = Vec::from_iter(remaining.extract_if(.., is_member));
            let members = Vec::from_iter(query_indexes.iter().map(|&index| queries[index].clone()));
            groups.push(QueryGroup {
                selection,
                query_indexes,
                scan: NeighborScan::new(metric, &members),
            });
        }
        Self(groups)
    }

    /// Returns the result of [`NeighborScan::scan_rows`] for each group.
    fn scan_batch(
        &self,
        file_id: FileId,
        batch: &VectorBatch,
        is_live: impl Fn(RowIdRef<'_>, u32) -> bool,
    ) -> Vec<Vec<(usize, Neighbor)>> {
        let scan_group = |QueryGroup { selection, scan, .. }: &QueryGroup| {
            let rows = batch.get_rows();
            let is_match = selection.create_matcher(
                file_id,
                batch.get_attributes(),
                rows.start,
                rows.len(),
            )?;
            let rows = batch.iter().filter(|&(row, id, _)| is_match(id, row) && is_live(id, row));
            Some(scan.scan_rows(rows.map(|(row, id, vector)| (file_id, row, id, vector))))
        };
        self.0.iter().map(|group| scan_group(group).unwrap_or_default()).collect()
    }
}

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
    let scan = context.compute(move || Scans::new(metric, &scanned_queries)).await;
    let needs_attributes = queries.iter().any(|query| query.selection.needs_attributes());
    let attributes = if needs_attributes { &snapshot.get_attributes()[..] } else { &[] };
    let reader =
        Reader::new(context.resources.environment.clone(), store.clone(), snapshot.get_settings())
            .with_attributes(attributes);
    let (mut found, scan, mut read_count) = (vec![Vec::new(); scan.0.len()], Arc::new(scan), 0);
    while scanned_end < end && read_count <= max_read_count {
        let file_ids = scanned_end..end.min(scanned_end.saturating_add(FILE_PAGE_SIZE));
        let deletion_vectors = snapshot.share_stored_deletion_vectors(file_ids.clone()).await?;
        scanned_end = file_ids.end;
        for (file_id, file) in snapshot.get_visible_files(file_ids, usize::MAX).await? {
            if read_count > max_read_count {
                scanned_end = file_id;
                break;
            }
            let attribute_bytes = needs_attributes
                .then(|| Reader::estimate_attribute_memory_bytes(&file, attributes, 1));
            let size_bytes =
                Reader::estimate_read_memory_bytes(&file) + attribute_bytes.unwrap_or(0);
            let _buffers = context.reserve_read_buffers(size_bytes).await?;
            let mut batches = reader.stream_rows(&file, 0..file.row_count, BATCH_SIZE_BYTES)?;
            while let Some(batch) = batches.fetch_next().await? {
                let (scan, snapshot) = (scan.clone(), snapshot.clone());
                let deletion_vectors = deletion_vectors.clone();
                let scan_batch = move || {
                    let batch = batch.decode()?;
                    let is_live = |id: RowIdRef<'_>, row| {
                        !deletion_vectors.contains(file_id, row)
                            && !snapshot.is_hidden(id, file_id, row)
                    };
                    Result::<_>::Ok(scan.scan_batch(file_id, &batch, is_live))
                };
                for (found, more) in found.iter_mut().zip(context.compute(scan_batch).await?) {
                    found.extend(more);
                }
            }
            let file_read_count = file.size_bytes.div_ceil(READ_SIZE_BYTES);
            context.count_reads(file_read_count);
            read_count += file_read_count;
        }
        scan.0.iter().zip(&mut found).for_each(|(group, found)| group.scan.retain_nearest(found));
    }
    let found = scan.0.iter().zip(found).flat_map(|(group, found)| {
        found.into_iter().map(|(index, neighbor)| (group.query_indexes[index], neighbor))
    });
    TestQuery::complete_scan(queries, found.collect(), scanned_end);
    Ok(true)
}
