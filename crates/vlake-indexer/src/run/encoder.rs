//! Turns rows of data files into sorted block runs.

use std::sync::Arc;

use futures::stream::{self, TryStreamExt};
use vlake_catalog::{DeletionVectors, RunObject, Snapshot};
use vlake_core::Result;
use vlake_index::{Entries, Model};
use vlake_table::VectorBatch;

use super::Slice;
use super::merger::MIN_BATCH_SIZE_BYTES;
use super::writer::write_block_run;
use crate::context::Context;
use crate::resources::Resources;
use crate::rows::{Deletes, File, RowRange, Subsample, map_batches};

#[derive(Default)]
pub struct EncodedRows {
    /// At least one, in row order.
    pub runs: Vec<RunObject>,
    /// The rows that were dropped because a tombstone hides them.
    pub hidden_rows: DeletionVectors,
    pub squared_error_sum: f64,
}

#[derive(Default)]
struct EncodedBatch {
    entries: Entries,
    hidden_rows: DeletionVectors,
    squared_error_sum: f64,
}

/// Encodes the rows of `range`, and writes a run to `create_path()` whenever the buffer is full.
pub async fn encode_rows(
    context: &Arc<Context>,
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    range: RowRange,
    deletes: Deletes,
    create_path: impl Fn() -> Arc<str>,
) -> Result<EncodedRows> {
    let entry_size_bytes = model.get_entry_size_bytes();
    let buffer_size_bytes = resources.memory.get_buffer_size_bytes();
    let mut remaining_row_count = range.row_count as usize;
    let create_buffer = |row_count: usize| {
        Entries::with_capacity((row_count * entry_size_bytes).min(buffer_size_bytes))
    };
    let write_run = |buffer| write_buffer(context, resources, model, buffer, create_path());

    let tombstones = (deletes == Deletes::Apply).then_some(context.get_head()?);
    let shared_model = model.clone();
    let encode = move |file: &File, batch: &VectorBatch| {
        encode_batch(&shared_model, tombstones.as_ref(), file, batch)
    };
    let mut jobs = map_batches(
        context,
        resources,
        range,
        deletes,
        Subsample::ALL_ROWS,
        entry_size_bytes,
        encode,
    )?;
    let mut output = EncodedRows::default();
    let mut buffer = create_buffer(remaining_row_count);
    while let Some((batches, _reservation)) = jobs.try_next().await? {
        for EncodedBatch { entries, hidden_rows, squared_error_sum } in batches {
            let size_bytes = buffer.get_size_bytes() + entries.get_size_bytes();
            if size_bytes > buffer_size_bytes && !buffer.is_empty() {
                output.runs.push(write_run(buffer).await?);
                buffer = create_buffer(remaining_row_count);
            }
            remaining_row_count -= entries.len();
            entries.iter().for_each(|entry| buffer.push(entry));
            output.squared_error_sum += squared_error_sum;
            for (file_id, rows) in hidden_rows {
                *output.hidden_rows.entry(file_id).or_default() |= rows;
            }
        }
    }
    output.runs.push(write_run(buffer).await?);
    Ok(output)
}

fn encode_batch(
    model: &Model,
    tombstones: Option<&Snapshot>,
    file: &File,
    batch: &VectorBatch,
) -> EncodedBatch {
    let entries = Entries::with_capacity(batch.get_rows().len() * model.get_entry_size_bytes());
    let mut output = EncodedBatch { entries, ..EncodedBatch::default() };
    for (row, id, vector) in batch.iter() {
        if file.deleted_rows.contains(row) {
            continue;
        }
        if tombstones.is_some_and(|snapshot| snapshot.is_hidden(id, file.id)) {
            output.hidden_rows.entry(file.id).or_default().insert(row);
            continue;
        }
        let squared_error = model.encode_row(id, file.id, row, vector, &mut output.entries);
        output.squared_error_sum += f64::from(squared_error);
    }
    output
}

async fn write_buffer(
    context: &Context,
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    mut buffer: Entries,
    path: Arc<str>,
) -> Result<RunObject> {
    let sort = move || {
        buffer.sort();
        Arc::new(buffer)
    };
    let buffer = resources.compute(sort).await;
    let batch_row_count = 2 * MIN_BATCH_SIZE_BYTES.div_ceil(model.get_entry_size_bytes());
    let batches = (0..buffer.len()).step_by(batch_row_count).map(move |start| {
        Ok(vec![Slice::new(&buffer, start..buffer.len().min(start + batch_row_count))])
    });
    let block_size_bytes = context.node.options.block_size_bytes;
    write_block_run(resources, model, stream::iter(batches), path, block_size_bytes).await
}
