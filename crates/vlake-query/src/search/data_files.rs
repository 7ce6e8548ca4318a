//! Point reads of data files: exact distances and columns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_api::ColumnValues;
use vlake_catalog::DataFile;
use vlake_core::{FileId, MemoryBudget, Neighbor, Result, RowId};
use vlake_filter::ScatteredRows;
use vlake_table::{ColumnBudgets, ColumnRead, DistanceFunction, Reader, RowPositions};

use crate::admission::Context;
use crate::cache::{Item, ObjectKey, View};

/// Small files are bound by the latency of the store, so many are read at once.
const CONCURRENT_FILE_COUNT: usize = 64;
/// Formatting this many rows takes about 100 µs.
const MAX_INLINE_ROW_COUNT: usize = 256;
/// Leaves a search that waits for the memory of its columns the time to read them.
const MAX_MEMORY_WAIT: Duration = Duration::from_secs(1);

/// Waits until the read of one file may start.
pub(super) async fn reserve_read<'a>(
    context: &Context<'a>,
    view: &'a View,
    size_bytes: usize,
) -> Result<impl Sized + use<'a>> {
    let reserve = async {
        let buffers = context.resources.read_budget.reserve(context.priority, size_bytes).await;
        (buffers, view.loader.reserve_store_capacity(context.priority, size_bytes).await)
    };
    context.queue_read(size_bytes, reserve).await
}

/// Replaces the distances of `neighbors` by exact ones, and sorts them again. The rows' vectors are
/// cached and concurrent searches share their reads, so that popular queries do not wait for the store.
pub(crate) async fn rescore_neighbors(
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    neighbors: &mut [Neighbor],
) -> Result<()> {
    let (snapshot, cache) = (&view.snapshot, &view.loader.sections);
    let function = DistanceFunction::new(snapshot.get_settings().metric, vector);
    let mut missing = Vec::new();
    for neighbor in neighbors.iter_mut() {
        match cache.get::<Vec<f32>>(&create_vector_key(view, neighbor.file_id, neighbor.row)) {
            Some(row_vector) => neighbor.distance = function.compute_distance(&row_vector),
            None => missing.push(neighbor),
        }
    }
    let positions = missing.iter().map(|neighbor| (neighbor.file_id, neighbor.row)).collect();
    let read =
        |file_id, file, rows| compute_distances(context, view, &function, (file_id, file), rows);
    for (neighbor, distance) in missing.into_iter().zip(read_rows(view, positions, read).await?) {
        neighbor.distance = distance;
    }
    neighbors.sort_by(Neighbor::compare_distance);
    Ok(())
}

/// By file id, because a path may be registered again with other content.
fn create_vector_key(view: &View, file_id: FileId, row: u32) -> (ObjectKey, Item) {
    (
        ObjectKey { table_uuid: view.snapshot.get_uuid(), path: Arc::default() },
        Item::Vector(file_id, row),
    )
}

/// Reads those of `rows` that no other search is reading, and waits for the rest.
async fn compute_distances<'a>(
    context: &Context<'a>,
    view: &View,
    function: &DistanceFunction<'_>,
    (file_id, file): (FileId, DataFile),
    rows: Vec<u32>,
) -> Result<Vec<f64>> {
    let (cache, file) = (&view.loader.sections, &file);
    let create_key = |row| create_vector_key(view, file_id, row);
    let size_bytes = (view.snapshot.get_settings().dimension * size_of::<f32>()) as u64;
    let mut distances = vec![0.0; rows.len()];
    // Others wait for a claimed row, so it is claimed only when its read can start.
    let buffer_bytes = Reader::estimate_vector_read_memory_bytes(file, &rows);
    let reservation = reserve_read(context, view, buffer_bytes).await?;
    let (mut claimed_rows, mut claims, mut shared) = (Vec::new(), Vec::new(), Vec::new());
    for (&row, distance) in rows.iter().zip(&mut distances) {
        if let Some(insert) = cache.claim_load(&create_key(row)) {
            claimed_rows.push(row);
            claims.push((distance, insert));
        } else {
            shared.push((distance, row));
        }
    }
    if !claims.is_empty() {
        context.count_reads(1);
        let row_vectors = view.reader.read_vectors(file, &claimed_rows).await?;
        for ((distance, insert), row_vector) in claims.into_iter().zip(row_vectors) {
            *distance = function.compute_distance(&row_vector);
            insert(row_vector, size_bytes);
        }
    }
    drop(reservation);
    // Only now, without buffers or a claim in this file, does a search wait for those of others.
    let mut waits = Vec::new();
    for (distance, row) in shared {
        let load = move |context: Arc<Context<'a>>| async move {
            let buffer_bytes = Reader::estimate_vector_read_memory_bytes(file, &[row]);
            let _reservation = reserve_read(&context, view, buffer_bytes).await?;
            context.count_reads(1);
            Ok((view.reader.read_vectors(file, &[row]).await?.remove(0), size_bytes))
        };
        let load = cache.get_or_load(context, create_key(row), load);
        waits.push(async move {
            *distance = function.compute_distance(&load.await?);
            Result::<_>::Ok(())
        });
    }
    future::try_join_all(waits).await?;
    Ok(distances)
}

/// The values of rows whose requested columns are all attributes or the id.
pub(super) enum KnownRows {
    /// The id and the encoded attributes of each row.
    Encoded(Vec<(RowId, Bytes)>),
    Cached(Arc<ScatteredRows>),
}

impl KnownRows {
    async fn format_rows(
        &self,
        context: &Context<'_>,
        read: &ColumnRead,
    ) -> Result<Vec<ColumnValues>> {
        let (rows, read) = match self {
            Self::Encoded(rows) => {
                return rows
                    .iter()
                    .map(|(id, row)| read.format_attributes(id.into(), row))
                    .collect();
            }
            Self::Cached(rows) => (rows.clone(), read.clone()),
        };
        let is_short = rows.get_row_count() <= MAX_INLINE_ROW_COUNT;
        let format = move || {
            let format_row = |index| read.format_values(|id| rows.get_value(index, id));
            (0..rows.get_row_count()).map(format_row).collect()
        };
        if is_short { format() } else { context.compute(format).await }
    }
}

/// Returns `columns` for each file id and row of `positions`, and the description of their types.
/// `overflow` excludes what the request holds of [`ColumnBudgets::overflow`].
pub(super) async fn read_columns(
    context: &Context<'_>,
    view: &View,
    positions: &[(FileId, u32)],
    known_rows: Option<KnownRows>,
    (columns, is_for_arrow): (&[String], bool),
    overflow: MemoryBudget,
) -> Result<(Vec<ColumnValues>, ColumnValues)> {
    let budgets = ColumnBudgets { overflow, ..context.resources.options.column_budgets.clone() };
    let max_buffer_bytes = context.resources.read_budget.get_capacity_bytes() / 2;
    let mut column_read = ColumnRead::new(&view.snapshot, columns, budgets, max_buffer_bytes)?;
    if is_for_arrow {
        column_read = column_read.for_arrow();
    }
    let reserve_buffers = |size_bytes: usize| async move {
        let reservation = reserve_read(context, view, size_bytes).await?;
        context.count_reads(1);
        context.expect_transfer(size_bytes as u64);
        Ok(reservation)
    };
    loop {
        let attempt = &column_read;
        let read = |_, file, rows: Vec<u32>| async move {
            view.reader.read_columns(&file, &rows, attempt, reserve_buffers).await
        };
        let values = match &known_rows {
            Some(rows) => rows.format_rows(context, attempt).await,
            None => read_rows(view, positions.to_vec(), read).await,
        };
        match values {
            Ok(values) => {
                let types = column_read.describe_types(&view.snapshot);
                column_read.finish();
                return Ok((values, types));
            }
            Err(error) => {
                let deadline = context.get_deadline().limit_to(MAX_MEMORY_WAIT);
                column_read = column_read.restart(error, deadline).await?;
            }
        }
    }
}

/// Replaces the number of each neighbor's row by its position in the Parquet file.
pub(crate) async fn locate_neighbors(view: &View, neighbors: &mut [Neighbor]) -> Result<()> {
    let neighbors =
        neighbors.iter_mut().filter(|neighbor| view.snapshot.has_skipped_rows(neighbor.file_id));
    let neighbors: Vec<&mut Neighbor> = neighbors.collect();
    let rows = neighbors.iter().map(|neighbor| (neighbor.file_id, neighbor.row)).collect();
    let locate_rows = |_, file, rows: Vec<u32>| async move {
        let positions = RowPositions::from_file(&file)?;
        Ok(rows.into_iter().map(|row| positions.locate_row(row)).collect())
    };
    for (neighbor, position) in neighbors.into_iter().zip(read_rows(view, rows, locate_rows).await?)
    {
        neighbor.row = position;
    }
    Ok(())
}

/// Calls `read` once for each file, and returns its values in the order of `positions`.
pub(super) async fn read_rows<T, Read: Future<Output = Result<Vec<T>>>>(
    view: &View,
    positions: Vec<(FileId, u32)>,
    read: impl Fn(FileId, DataFile, Vec<u32>) -> Read,
) -> Result<Vec<T>> {
    let mut indexes_by_file: BTreeMap<FileId, Vec<usize>> = BTreeMap::new();
    for (index, &(file_id, _)) in positions.iter().enumerate() {
        indexes_by_file.entry(file_id).or_default().push(index);
    }
    let (read, positions) = (&read, &positions);
    let mut reads = stream::iter(indexes_by_file)
        .map(|(file_id, indexes)| async move {
            let file = view.snapshot.get_file(file_id).await?;
            let values =
                read(file_id, file, indexes.iter().map(|&index| positions[index].1).collect());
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
