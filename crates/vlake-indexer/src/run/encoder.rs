//! Turns rows of data files into sorted block runs.

use std::sync::Arc;

use futures::stream::{self, TryStreamExt};
use vlake_catalog::{DeletionVectors, Snapshot};
use vlake_core::{IdType, OutlyingClusters, Result, RowIdRef};
use vlake_index::{CellMap, Entries, Model, Routes, Routing, SourceRow};

use super::writer::write_block_run;
use super::{BlockRun, Slice};
use crate::context::Context;
use crate::rebuild::TaskScan;
use crate::resources::Resources;
use crate::rows::{
    BatchSizes, Deletes, File, FileRows, RowRange, Subsample, iterate_rows, map_batches,
};

/// What assigns rows to clusters and encodes them.
#[derive(Clone)]
pub struct Encoder {
    pub model: Arc<Model>,
    pub cell_map: Option<Arc<CellMap>>,
}

/// What the entries are for.
#[derive(Clone)]
pub enum EntryUse {
    /// They include deleted rows.
    Delta,
    /// The scan gets the encoded rows too.
    Base(Arc<TaskScan>, RouteUse),
    /// They train cells, and have no ids, attribute values or details.
    Training(RouteUse),
}

/// What a pass of a build does with the routes of its rows.
#[derive(Clone)]
pub enum RouteUse {
    Discard,
    Record,
    Reuse(Arc<Routes>),
}

impl EntryUse {
    fn get_deletes(&self) -> Deletes {
        if matches!(self, Self::Delta) { Deletes::Ignore } else { Deletes::Apply }
    }

    fn get_route_use(&self) -> &RouteUse {
        match self {
            Self::Delta => &RouteUse::Discard,
            Self::Base(_, route_use) | Self::Training(route_use) => route_use,
        }
    }
}

#[derive(Default)]
pub struct EncodedRows {
    /// At least one, in row order.
    pub runs: Vec<BlockRun>,
    /// The rows that were dropped because a tombstone hides them.
    pub hidden_rows: DeletionVectors,
    pub squared_error_sum: f64,
    pub outlying_clusters: OutlyingClusters,
    /// Empty without [`RouteUse::Record`].
    pub routes: Routes,
}

#[derive(Default)]
struct EncodedBatch {
    entries: Entries,
    hidden_rows: DeletionVectors,
    squared_error_sum: f64,
    outlying_clusters: OutlyingClusters,
    routes: Routes,
}

/// Encodes the rows of `range`, and writes a run to `create_path()` whenever the buffer is full. Routes take a
/// part of the buffer.
pub async fn encode_rows(
    context: &Arc<Context>,
    resources: &Arc<Resources>,
    encoder: &Encoder,
    range: RowRange,
    entry_use: EntryUse,
    block_size_bytes: usize,
    create_path: impl Fn() -> Arc<str>,
) -> Result<EncodedRows> {
    let (model, deletes) = (&encoder.model, entry_use.get_deletes());
    let has_attributes = !matches!(entry_use, EntryUse::Training(_));
    let entry_size_bytes = model.get_entry_size_bytes();
    let mut remaining_row_count = range.row_count as usize;
    let mut buffer_size_bytes = resources.memory.get_buffer_size_bytes();
    let mut output = EncodedRows::default();
    if !matches!(entry_use.get_route_use(), RouteUse::Discard) {
        buffer_size_bytes -= remaining_row_count * Routes::ROW_SIZE_BYTES;
    }
    if matches!(entry_use.get_route_use(), RouteUse::Record) {
        output.routes = Routes::with_capacity(remaining_row_count);
    }
    let head = context.get_head()?;
    let has_variable_size =
        head.get_settings().id_type == IdType::String || !head.get_attributes().is_empty();
    // A buffer must never grow, because it would take up to three times its size while it moves.
    let create_buffer = |row_count: usize| {
        let size_bytes = if has_variable_size { usize::MAX } else { row_count * entry_size_bytes };
        Entries::with_capacity(size_bytes.min(buffer_size_bytes))
    };
    let write_run =
        |buffer| write_buffer(resources, model, buffer, create_path(), block_size_bytes);

    let encoder = encoder.clone();
    let encode = move |batch: &[FileRows]| encode_batch(&encoder, &head, &entry_use, batch);
    let sizes = BatchSizes {
        row_count: model.get_batch_row_count(),
        scratch_row_size_bytes: model.get_encoding_size_bytes(),
        output_row_size_bytes: entry_size_bytes + size_of::<usize>(),
        has_attributes,
    };
    let threads = resources.reserve_threads().await;
    let mut jobs =
        map_batches(context, resources, range, deletes, Subsample::ALL_ROWS, sizes, encode)?;
    let mut buffer = create_buffer(remaining_row_count);
    while let Some((batches, _reservation)) = jobs.try_next().await? {
        for EncodedBatch { entries, hidden_rows, squared_error_sum, outlying_clusters, routes } in
            batches
        {
            let size_bytes = buffer.get_size_bytes() + entries.get_size_bytes();
            if size_bytes > buffer_size_bytes && !buffer.is_empty() {
                output.runs.push(write_run(buffer).await?);
                buffer = create_buffer(remaining_row_count);
            }
            remaining_row_count -= entries.len();
            buffer.append(&entries);
            output.routes.append(&routes);
            output.squared_error_sum += squared_error_sum;
            output.outlying_clusters.extend(outlying_clusters.iter());
            for (file_id, rows) in hidden_rows {
                *output.hidden_rows.entry(file_id).or_default() |= rows;
            }
        }
    }
    drop(threads);
    output.runs.push(write_run(buffer).await?);
    Ok(output)
}

fn encode_batch(
    Encoder { model, cell_map }: &Encoder,
    head: &Snapshot,
    entry_use: &EntryUse,
    batch: &[FileRows],
) -> EncodedBatch {
    let mut hidden_rows = DeletionVectors::new();
    let mut rows = Vec::with_capacity(batch.iter().map(|(_, rows)| rows.get_rows().len()).sum());
    let (values, offsets) = encode_attributes(batch);
    let mut size_bytes = values.len() + offsets.len() * size_of::<u32>();
    // A registered file can bring purged rows back after the rebuild of the purge. A delta keeps their
    // entries, from which a fold learns their positions, but with the vector of another row.
    let is_purged = |file: &File, row, id: RowIdRef<'_>| {
        head.get_purge().is_some() && head.is_hidden(id, file.id, row) && file.is_registered()
    };
    let constant_vector = vec![1.0; head.get_settings().dimension];
    let first_row = iterate_rows(batch).find(|&(file, (row, id, _))| !is_purged(file, row, id));
    let mut last_vector = first_row.map_or(&constant_vector[..], |(_, (.., vector))| vector);
    for (index, (file, (row, id, vector))) in iterate_rows(batch).enumerate() {
        if file.deleted_rows.contains(row) {
            continue;
        }
        if entry_use.get_deletes() == Deletes::Apply && head.is_hidden(id, file.id, row) {
            hidden_rows.entry(file.id).or_default().insert(row);
            continue;
        }
        let mut attributes = &[][..];
        if !is_purged(file, row, id) {
            last_vector = vector;
            attributes = offsets.get(index..index + 2).map_or(&[], |it| &values[it[0]..it[1]]);
        }
        rows.push(SourceRow { id, file_id: file.id, row, vector: last_vector, attributes });
        size_bytes += model.get_entry_size_bytes();
        if let RowIdRef::String(text) = id {
            size_bytes += text.len();
        }
    }
    let (mut entries, cell_map) = (Entries::with_capacity(size_bytes), cell_map.as_deref());
    let mut routes = Routes::default();
    let routing = match entry_use.get_route_use() {
        RouteUse::Discard => Routing::Compute,
        RouteUse::Record => Routing::Record(&mut routes),
        RouteUse::Reuse(routes) => Routing::Reuse(routes),
    };
    match entry_use {
        EntryUse::Delta => {}
        EntryUse::Base(scan, _) => scan.scan_rows(&rows),
        EntryUse::Training(_) => {
            model.encode_training_rows(&rows, cell_map, routing, &mut entries);
            return EncodedBatch { entries, routes, ..EncodedBatch::default() };
        }
    }
    let squared_error_sum = model.encode_routed_rows(&rows, cell_map, routing, &mut entries);
    let outlying_clusters = model.find_outlying_clusters(&entries);
    EncodedBatch { entries, hidden_rows, squared_error_sum, outlying_clusters, routes }
}

/// Returns the encoded values of all rows, and the offset of each row's and of their end. A row of a file
/// without attribute values has no bytes, and a batch of such files has no offsets.
fn encode_attributes(batch: &[FileRows]) -> (Vec<u8>, Vec<usize>) {
    let (mut values, mut offsets) = (Vec::new(), Vec::new());
    if batch.iter().any(|(_, rows)| rows.get_attributes().has_columns()) {
        offsets.push(0);
        for (_, rows) in batch {
            for row in 0..rows.get_rows().len() {
                if rows.get_attributes().has_columns() {
                    rows.get_attributes().encode_row(row, &mut values);
                }
                offsets.push(values.len());
            }
        }
    }
    (values, offsets)
}

async fn write_buffer(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    mut buffer: Entries,
    path: Arc<str>,
    block_size_bytes: usize,
) -> Result<BlockRun> {
    let sort = move || {
        buffer.sort();
        Arc::new(buffer)
    };
    let buffer = resources.compute(sort).await;
    let batch = (!buffer.is_empty()).then(|| Ok(vec![Slice::new(&buffer, 0..buffer.len())]));
    write_block_run(resources, model, stream::iter(batch), path, block_size_bytes).await
}
