//! Point reads of vectors.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Compute, Priority, Result};

use super::OpenFile;
use super::window::{ColumnWindow, FetchPlan, PageCache};
use crate::layout::FileLayout;

/// The memory that the concurrent reads of one call may take, unless one read needs more.
pub(super) const MEMORY_LIMIT_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_READ_COUNT: usize = 16;
/// A call with more reads verifies them on the compute pool.
const MAX_INLINE_GROUP_COUNT: usize = 16;

/// An upper bound on the buffers of [`read_vectors`]. A read covers whole blocks.
pub(super) fn estimate_memory_bytes(layout: &FileLayout, rows: &[u32]) -> usize {
    estimate_limited_memory_bytes(layout, rows, MEMORY_LIMIT_BYTES)
}

/// The same for [`read_plain_vectors`].
pub(super) fn estimate_limited_memory_bytes(
    layout: &FileLayout,
    rows: &[u32],
    limit_bytes: usize,
) -> usize {
    let estimate_row = |&row: &u32| {
        layout.vectors.estimate_memory_bytes(&(row..row + 1))
            + 2 * layout.blocks.max_size_bytes as usize
    };
    let page_bytes = layout.vectors.get_max_pages_memory_bytes();
    rows.iter().map(estimate_row).sum::<usize>().min(limit_bytes.max(page_bytes + page_bytes / 2))
}

/// Returns the vector of each of `rows`.
pub(super) async fn read_vectors(
    compute: &Compute,
    file: &Arc<OpenFile>,
    rows: &[u32],
) -> Result<Vec<Vec<f32>>> {
    let sorted_rows = sort_rows(file, rows)?;
    let decode = |window: &ColumnWindow, layout: &FileLayout, row| {
        window.read_vectors(layout, &(row..row + 1))
    };
    let limits = (Priority::Foreground, MEMORY_LIMIT_BYTES);
    let vectors = read_points(compute, limits, file, &sorted_rows, decode).await?;
    Ok(if rows == sorted_rows { vectors } else { restore_order(rows, &sorted_rows, &vectors) })
}

/// Returns the PLAIN values of the vector of each of `sorted_rows`. The reads take about `limit_bytes` at once.
pub(super) async fn read_plain_vectors(
    compute: &Compute,
    (priority, limit_bytes): (Priority, usize),
    file: &Arc<OpenFile>,
    sorted_rows: &[u32],
) -> Result<Vec<Vec<u8>>> {
    let decode = |window: &ColumnWindow, layout: &FileLayout, row| {
        let mut bytes = Vec::new();
        window.visit_plain(&layout.vectors.get_values(&(row..row + 1)), |plain| {
            bytes.extend_from_slice(plain);
            Ok(())
        })?;
        Ok(bytes)
    };
    read_points(compute, (priority, limit_bytes), file, sorted_rows, decode).await
}

type DecodeRow<T> = fn(&ColumnWindow, &FileLayout, u32) -> Result<T>;

async fn read_points<T: Send + 'static>(
    compute: &Compute,
    (priority, limit_bytes): (Priority, usize),
    file: &Arc<OpenFile>,
    sorted_rows: &[u32],
    decode: DecodeRow<T>,
) -> Result<Vec<T>> {
    let (column, block_bytes) = (&file.layout.vectors, file.layout.blocks.max_size_bytes as usize);
    // Rows in the same pages, or in about the same block, are read together. So is a run of rows without
    // a gap of a block, because two adjacent groups both read and verify the block at their boundary.
    let max_run_bytes = limit_bytes / MAX_CONCURRENT_READ_COUNT;
    let mut groups: Vec<Vec<u32>> = Vec::new();
    let (mut group_limit_bytes, mut max_group_bytes, mut has_long_run) = (0, 1, false);
    for &row in sorted_rows {
        let estimate_from = |first_row| column.estimate_memory_bytes(&(first_row..row + 1));
        match groups.last_mut() {
            Some(group) if estimate_from(group[0]) <= group_limit_bytes => group.push(row),
            Some(group)
                if estimate_from(group[group.len() - 1]) <= block_bytes
                    && estimate_from(group[0]) <= max_run_bytes =>
            {
                // A read covers whole blocks.
                max_group_bytes = max_group_bytes.max(max_run_bytes + 2 * block_bytes);
                has_long_run = true;
                group.push(row);
            }
            _ => {
                group_limit_bytes = estimate_from(row) + block_bytes;
                max_group_bytes = max_group_bytes.max(group_limit_bytes);
                groups.push(vec![row]);
            }
        }
    }
    let concurrency = (limit_bytes / max_group_bytes).clamp(1, MAX_CONCURRENT_READ_COUNT);
    let is_short = groups.len() <= MAX_INLINE_GROUP_COUNT && !has_long_run;
    let read =
        |group| read_group((compute.clone(), priority, is_short), file.clone(), group, decode);
    stream::iter(groups).map(read).buffered(concurrency).try_concat().await
}

async fn read_group<T: Send + 'static>(
    (compute, priority, is_short): (Compute, Priority, bool),
    file: Arc<OpenFile>,
    rows: Vec<u32>,
    decode: DecodeRow<T>,
) -> Result<Vec<T>> {
    let row_range = rows[0]..rows[rows.len() - 1] + 1;
    let (mut plan, mut cache) = (FetchPlan::default(), PageCache::new());
    plan.add_column(&file.layout.vectors, &row_range, &cache);
    let mut fetched = plan.fetch_ranges(&file).await?.into_iter();
    let window =
        ColumnWindow::assemble(&file.layout.vectors, &row_range, &plan, &mut fetched, &mut cache);
    let is_plain = file.layout.vectors.is_plain(&row_range);
    let read_row = move |row| decode(&window, &file.layout, row).map_err(|it| file.add_context(it));
    let read_rows = move || rows.into_iter().map(read_row).collect();
    // The checksums of a few blocks take less time than a change of threads.
    if is_plain && is_short { read_rows() } else { compute.run(priority, read_rows).await }
}

/// Returns the distinct `rows` in order, after checking that the file has them.
pub(super) fn sort_rows(file: &OpenFile, rows: &[u32]) -> Result<Vec<u32>> {
    let mut sorted_rows = rows.to_vec();
    sorted_rows.sort_unstable();
    sorted_rows.dedup();
    if let Some(&last) = sorted_rows.last() {
        file.check_rows(&(last..last.wrapping_add(1)))?;
    }
    Ok(sorted_rows)
}

/// Given a value for each of `sorted_rows`, returns one for each of `rows`.
pub(super) fn restore_order<T: Clone>(rows: &[u32], sorted_rows: &[u32], values: &[T]) -> Vec<T> {
    rows.iter()
        .map(|row| values[sorted_rows.partition_point(|other| other < row)].clone())
        .collect()
}
