//! Reads of data files: brute force, exact distances and columns.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use serde_json::{Map, Value};
use vlake_catalog::DataFile;
use vlake_core::{FileId, Neighbor, Result, RowIdRef};
use vlake_table::{DistanceFunction, Reader};

use crate::context::Context;
use crate::memory_cache::Item;
use crate::table::View;
use crate::weak_map::ObjectKey;

/// The number of file records that a brute-force scan holds at once.
const LISTED_FILE_COUNT: FileId = 1024;

/// Small files are bound by the latency of the store, so many are read at once.
const CONCURRENT_FILE_COUNT: usize = 64;

/// Keeps the `k` nearest of both lists, nearest first.
pub(crate) fn merge_neighbors(neighbors: &mut Vec<Neighbor>, others: Vec<Neighbor>, k: usize) {
    if !others.is_empty() {
        neighbors.extend(others);
        neighbors.sort_by(Neighbor::compare_distance);
        neighbors.truncate(k);
    }
}

/// Counts a read of `file`, and returns the reservation of its buffers.
async fn begin_read(context: &Context<'_>, size_bytes: usize) -> impl Sized + use<> {
    context.count_reads(1);
    context.engine.read_budget.reserve(context.priority, size_bytes).await
}

/// Returns the `k` nearest live rows of the files `file_ids` for each vector, in one pass.
pub(crate) async fn search_files(
    context: &Context<'_>,
    view: &View,
    file_ids: Range<FileId>,
    vectors: &Arc<Vec<Vec<f32>>>,
    k: usize,
) -> Result<Vec<Vec<Neighbor>>> {
    let mut results = vec![Vec::new(); vectors.len()];
    for start in file_ids.clone().step_by(LISTED_FILE_COUNT as usize) {
        let listed_ids = start..file_ids.end.min(start.saturating_add(LISTED_FILE_COUNT));
        let files = view.snapshot.get_files(listed_ids.clone()).await?;
        let mut deletion_vectors = view.snapshot.get_deletion_vectors(listed_ids.clone()).await?;
        let mut searches = stream::iter(listed_ids.zip(files))
            .map(|(file_id, file)| {
                let deleted_rows = deletion_vectors.remove(&file_id).unwrap_or_default();
                let snapshot = view.snapshot.clone();
                let is_hidden = Arc::new(move |id: RowIdRef<'_>, row: u32| {
                    deleted_rows.contains(row) || snapshot.is_hidden(id, file_id)
                });
                async move {
                    let _reservation =
                        begin_read(context, Reader::estimate_read_memory_bytes(&file)).await;
                    let reader = view.reader.clone().with_priority(context.priority);
                    reader.search_file(file_id, &file, vectors.clone(), k, is_hidden).await
                }
            })
            .buffer_unordered(CONCURRENT_FILE_COUNT);
        while let Some(file_results) = searches.try_next().await? {
            for (neighbors, others) in results.iter_mut().zip(file_results) {
                merge_neighbors(neighbors, others, k);
            }
        }
    }
    Ok(results)
}

/// Replaces the distances of `neighbors` by exact ones, and sorts them again. The rows' vectors are
/// cached and concurrent searches share their reads, so that popular queries do not wait for the store.
pub(crate) async fn rescore_neighbors<'a>(
    context: &Context<'a>,
    view: &View,
    vector: &[f32],
    neighbors: &mut [Neighbor],
) -> Result<()> {
    let (snapshot, cache) = (&view.snapshot, &context.engine.loader.sections);
    let function = DistanceFunction::new(snapshot.get_settings().metric, vector);
    let paths = neighbors.iter().map(|neighbor| snapshot.get_file_path(neighbor.file_id));
    let paths = future::try_join_all(paths).await?;
    let (mut claimed, mut shared) = (Vec::new(), Vec::new());
    for (neighbor, path) in neighbors.iter_mut().zip(paths) {
        let object_key = ObjectKey { table_uuid: snapshot.get_uuid(), path: Arc::from(path) };
        let key = (object_key, Item::Vector(neighbor.row));
        if let Some(row_vector) = cache.get::<Vec<f32>>(&key) {
            neighbor.distance = function.compute_distance(&row_vector);
        } else if let Some(insert) = cache.claim_load(&key) {
            claimed.push((neighbor, insert));
        } else {
            shared.push((neighbor, key));
        }
    }
    let size_bytes = size_of_val(vector) as u64;
    let positions = claimed.iter().map(|(neighbor, _)| (neighbor.file_id, neighbor.row)).collect();
    for ((neighbor, insert), row_vector) in
        claimed.into_iter().zip(read_vectors(context, view, positions).await?)
    {
        neighbor.distance = function.compute_distance(&row_vector);
        insert(row_vector, size_bytes);
    }
    // Only now, without a claim of its own, does a search wait for those of others.
    let (function, mut waits) = (&function, Vec::new());
    for (neighbor, key) in shared {
        let positions = vec![(neighbor.file_id, neighbor.row)];
        let load = move |context: Arc<Context<'a>>| async move {
            Ok((read_vectors(&context, view, positions).await?.remove(0), size_bytes))
        };
        waits.push(async move {
            let row_vector = cache.get_or_load(context, key, load).await?;
            neighbor.distance = function.compute_distance(&row_vector);
            Result::<_>::Ok(())
        });
    }
    future::try_join_all(waits).await?;
    neighbors.sort_by(Neighbor::compare_distance);
    Ok(())
}

async fn read_vectors(
    context: &Context<'_>,
    view: &View,
    positions: Vec<(FileId, u32)>,
) -> Result<Vec<Vec<f32>>> {
    let read = |file, rows: Vec<u32>| async move {
        let size_bytes = Reader::estimate_vector_read_memory_bytes(&file, &rows);
        let _reservation = begin_read(context, size_bytes).await;
        view.reader.read_vectors(&file, &rows).await
    };
    read_rows(view, positions, read).await
}

pub(crate) async fn read_columns(
    context: &Context<'_>,
    view: &View,
    neighbors: &[Neighbor],
    columns: &[String],
) -> Result<Vec<Map<String, Value>>> {
    let read = |file, rows: Vec<u32>| async move {
        let _reservation = begin_read(context, Reader::estimate_read_memory_bytes(&file)).await;
        view.reader.read_columns(&file, &rows, columns).await
    };
    let positions = neighbors.iter().map(|neighbor| (neighbor.file_id, neighbor.row)).collect();
    read_rows(view, positions, read).await
}

/// Calls `read` once for each file, and returns its values in the order of `positions`.
async fn read_rows<T, Read: Future<Output = Result<Vec<T>>>>(
    view: &View,
    positions: Vec<(FileId, u32)>,
    read: impl Fn(DataFile, Vec<u32>) -> Read,
) -> Result<Vec<T>> {
    let mut indexes_by_file: BTreeMap<FileId, Vec<usize>> = BTreeMap::new();
    for (index, &(file_id, _)) in positions.iter().enumerate() {
        indexes_by_file.entry(file_id).or_default().push(index);
    }
    let (read, positions) = (&read, &positions);
    let mut reads = stream::iter(indexes_by_file)
        .map(|(file_id, indexes)| async move {
            let file = view.snapshot.get_file(file_id).await?;
            let values = read(file, indexes.iter().map(|&index| positions[index].1).collect());
            let values = values.await?;
            Result::<_>::Ok(indexes.into_iter().zip(values))
        })
        .buffer_unordered(CONCURRENT_FILE_COUNT);
    let mut values = Vec::with_capacity(positions.len());
    while let Some(file_values) = reads.try_next().await? {
        values.extend(file_values);
    }
    values.sort_by_key(|(index, _)| *index);
    Ok(values.into_iter().map(|(_, value)| value).collect())
}
