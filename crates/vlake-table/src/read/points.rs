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

/// An upper bound on the buffers of [`read_vectors`]. A read covers whole blocks.
pub(super) fn estimate_memory_bytes(layout: &FileLayout, rows: &[u32]) -> usize {
    let estimate_row = |&row: &u32| {
        layout.vectors.estimate_memory_bytes(&(row..row + 1))
            + 2 * layout.blocks.max_size_bytes as usize
    };
    let page_bytes = layout.vectors.get_max_pages_memory_bytes();
    rows.iter()
        .map(estimate_row)
        .sum::<usize>()
        .min(MEMORY_LIMIT_BYTES.max(page_bytes + page_bytes / 2))
}

/// Returns the vector of each of `rows`.
pub(super) async fn read_vectors(
    compute: &Compute,
    file: &Arc<OpenFile>,
    rows: &[u32],
) -> Result<Vec<Vec<f32>>> {
    let sorted_rows = sort_rows(file, rows)?;
    let column = &file.layout.vectors;
    // Rows in the same pages, or in about the same block, are read together.
    let mut groups: Vec<Vec<u32>> = Vec::new();
    let (mut group_limit_bytes, mut max_group_bytes) = (0, 1);
    for &row in &sorted_rows {
        let estimate_from = |first_row| column.estimate_memory_bytes(&(first_row..row + 1));
        match groups.last_mut() {
            Some(group) if estimate_from(group[0]) <= group_limit_bytes => group.push(row),
            _ => {
                group_limit_bytes = estimate_from(row) + file.layout.blocks.max_size_bytes as usize;
                max_group_bytes = max_group_bytes.max(group_limit_bytes);
                groups.push(vec![row]);
            }
        }
    }
    let concurrency = (MEMORY_LIMIT_BYTES / max_group_bytes).clamp(1, MAX_CONCURRENT_READ_COUNT);
    let reads = stream::iter(groups).map(|group| read_group(compute.clone(), file.clone(), group));
    let vectors: Vec<Vec<f32>> = reads.buffered(concurrency).try_concat().await?;
    Ok(restore_order(rows, &sorted_rows, &vectors))
}

async fn read_group(
    compute: Compute,
    file: Arc<OpenFile>,
    rows: Vec<u32>,
) -> Result<Vec<Vec<f32>>> {
    let row_range = rows[0]..rows[rows.len() - 1] + 1;
    let (mut plan, mut cache) = (FetchPlan::default(), PageCache::new());
    plan.add_column(&file.layout.vectors, &row_range, &cache);
    let mut fetched = plan.fetch_ranges(&file).await?.into_iter();
    let window =
        ColumnWindow::assemble(&file.layout.vectors, &row_range, &plan, &mut fetched, &mut cache);
    let is_plain = file.layout.vectors.is_plain(&row_range);
    let read_row = move |row: u32| {
        window.read_vectors(&file.layout, &(row..row + 1)).map_err(|error| file.add_context(error))
    };
    let read_rows = move || rows.into_iter().map(read_row).collect();
    // The checksums of a few blocks take less time than a change of threads.
    if is_plain { read_rows() } else { compute.run(Priority::Foreground, read_rows).await }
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
