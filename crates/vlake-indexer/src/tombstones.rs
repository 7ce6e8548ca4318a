//! Frees the memory of tombstones while no fold can retire them.
//!
//! The runs of a build, and the rows of a deferred write, have not applied the tombstones yet. So the
//! leader looks up the rows that they hide, and deletes those by position, which takes about two bytes a row.

use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use vlake_catalog::{DeletionVectors, Operation, Snapshot};
use vlake_core::{Priority, Result, RowIdRef};
use vlake_table::Reader;

use crate::backlog::estimate_table_size_bytes;
use crate::context::Context;
use crate::id_index::repeat_work;
use crate::resources::Job;
use crate::rows::{Deletes, stream_files};

pub async fn run_tombstone_resolution(context: Arc<Context>) {
    repeat_work(&context, "tombstones", |head| resolve_tombstones(&context, head).boxed()).await;
}

/// Returns whether it was due. It reads the ids of all files.
async fn resolve_tombstones(context: &Arc<Context>, head: Snapshot) -> Result<bool> {
    let pending = head.get_pending_writes();
    let is_fold_blocked = head.get_build().is_some() || pending.get_deferred_row_count() > 0;
    if !is_fold_blocked || !context.node.catalog.should_retire_tombstones(&head) {
        return Ok(false);
    }
    let resources = context.node.background.reserve(estimate_table_size_bytes(&head)).await;
    let head = context.get_head()?;
    let reader =
        Reader::new(resources.environment.clone(), resources.store.clone(), head.get_settings())
            .with_priority(Priority::Background);
    let file_id_end = head.get_next_file_id();
    let void_files = head.get_pending_writes().get_void_files().iterate_ranges();
    let skipped_files = head.get_removed_files().join(void_files);
    let files = stream_files(context.clone(), &(0..file_id_end), &skipped_files, Deletes::Ignore);
    let snapshot = head.get_id();
    let jobs = files.map(move |file| {
        let file = Arc::new(file?);
        let pieces = reader.split_id_rows(&file.record)?;
        let estimate_bytes = |rows| Reader::estimate_id_read_memory_bytes(&file.record, rows);
        let size_bytes = pieces.iter().map(estimate_bytes).max().unwrap_or(0)
            + file.record.row_count as usize * size_of::<u32>();
        let (head, reader) = (head.clone(), reader.clone());
        let future = async move {
            let file_id = file.id;
            // These include the rows that a fold has put into a deletion vector. The build's runs may
            // still hold them, and searches of an index apply no deletion vector.
            let select_row = move |row, id: RowIdRef<'_>| {
                head.is_hidden_by_tombstone(id, file_id, row).then_some(row)
            };
            let rows = RoaringBitmap::from_iter(reader.select_ids(&file.record, select_row).await?);
            Ok((file_id, rows))
        };
        Ok(Job { size_bytes, future })
    });
    let mut outputs = pin!(resources.run_jobs(resources.memory.get_row_job_size_bytes(), jobs));
    let mut rows = DeletionVectors::new();
    while let Some((file_rows, _reservation)) = outputs.try_next().await? {
        rows.extend(Some(file_rows).filter(|(_, rows)| !rows.is_empty()));
    }
    context.commit(Operation::ResolveTombstones { snapshot, file_id_end, rows }).await?;
    Ok(true)
}
