//! Frees the memory of tombstones while no fold can retire them.
//!
//! The runs of a build, and the rows of a deferred write, have not applied the tombstones yet. So the
//! leader looks up the rows that they hide, and deletes those by position, which takes about two bytes a row.
//! It finds the rows of a lost or damaged file by a fold, which reads their ids from the index.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use vlake_catalog::{BaseRun, DeletionVectors, Operation, Snapshot};
use vlake_core::{Error, FileId, Priority, Result, RowIdRef};
use vlake_table::Reader;

use crate::backlog::estimate_table_size_bytes;
use crate::context::Context;
use crate::fold::begin_fold;
use crate::merge::{list_candidates, needs_merge_before_fold};
use crate::resources::Job;
use crate::rows::{Deletes, stream_files};

/// Reads the ids of all files.
pub async fn resolve_tombstones(context: &Arc<Context>) -> Result<()> {
    let head = context.get_head()?;
    let resources = context.node.background.reserve(estimate_table_size_bytes(&head)).await;
    let head = context.get_head()?;
    let reader =
        Reader::new(resources.environment.clone(), resources.store.clone(), head.get_settings())
            .with_priority(Priority::Background);
    let file_id_end = head.get_next_file_id();
    let void_files = head.get_pending_writes().get_void_files().iterate_ranges();
    let skipped_files = head.get_removed_files().join(void_files);
    let files = stream_files(context.clone(), &(0..file_id_end), &skipped_files, Deletes::Ignore);
    let job_head = head.clone();
    let jobs = files.map(move |file| {
        let file = Arc::new(file?);
        let pieces = reader.split_id_rows(&file.record)?;
        let estimate_bytes = |rows| Reader::estimate_id_read_memory_bytes(&file.record, rows);
        let size_bytes = pieces.iter().map(estimate_bytes).max().unwrap_or(0)
            + file.record.row_count as usize * size_of::<u32>();
        let (head, reader) = (job_head.clone(), reader.clone());
        let future = async move {
            let file_id = file.id;
            // These include the rows that a fold has put into a deletion vector. The build's runs may
            // still hold them, and searches of an index apply no deletion vector.
            let select_row = move |row, id: RowIdRef<'_>| {
                head.is_hidden_by_tombstone(id, file_id, row).then_some(row)
            };
            Ok((file_id, reader.select_ids(&file.record, select_row).await))
        };
        Ok(Job { size_bytes, future })
    });
    let mut outputs = pin!(resources.run_jobs(resources.memory.get_row_job_size_bytes(), jobs));
    let (mut rows, mut damaged_files) = (DeletionVectors::new(), BTreeMap::new());
    while let Some(((file_id, file_rows), _reservation)) = outputs.try_next().await? {
        match file_rows {
            Ok(file_rows) if file_rows.is_empty() => {}
            Ok(file_rows) => drop(rows.insert(file_id, RoaringBitmap::from_iter(file_rows))),
            Err(error) if error.is_damage() => drop(damaged_files.insert(file_id, error)),
            Err(error) => return Err(error),
        }
    }
    // A fold needs this memory.
    drop(resources);
    if !damaged_files.is_empty() {
        rows.extend(find_folded_rows(context, &head, damaged_files).await?);
    }
    let snapshot = head.get_id();
    context.commit(Operation::ResolveTombstones { snapshot, file_id_end, rows }).await
}

/// The deleted rows of `damaged_files`, among them all that the tombstones of `seen` hide. Fails with
/// the error of a file that is in the table and not in its index.
async fn find_folded_rows(
    context: &Context,
    seen: &Snapshot,
    mut damaged_files: BTreeMap<FileId, Error>,
) -> Result<DeletionVectors> {
    // A file may be deleted as soon as it has left the table.
    context.table.get_fresh_head().await?;
    let mut changes = context.watch_changes();
    loop {
        let head = context.get_head()?;
        damaged_files.retain(|file_id, _| !head.get_removed_files().contains(*file_id));
        let is_indexed = |id: FileId| id < head.get_covered_end() && head.is_file_visible(id);
        if let Some((_, error)) = damaged_files.iter().find(|(id, _)| !is_indexed(**id)) {
            return Err(error.clone());
        }
        let Some((&last_id, _)) = damaged_files.last_key_value() else {
            return Ok(DeletionVectors::new());
        };
        let generation = head.get_generation().expect("a covered file has a generation");
        let is_applied =
            |base: &BaseRun| base.applied_snapshot >= seen.get_id() && base.file_id_end > last_id;
        if generation.bases.iter().all(is_applied) {
            let mut rows = DeletionVectors::new();
            for &file_id in damaged_files.keys() {
                rows.extend(context.table.get_dropped_rows(&head, file_id..file_id + 1).await?);
            }
            return Ok(rows);
        }
        if !context.is_leader() {
            return Err(Error::conflict("another node has become the leader"));
        }
        let (options, max_fan_in) = (&context.node.options, context.node.get_max_fan_in());
        if generation.fold_round.is_none()
            && !needs_merge_before_fold(options, &list_candidates(generation), max_fan_in)
        {
            begin_fold(context, generation).await?;
        }
        changes.wait_for_change().await;
    }
}
