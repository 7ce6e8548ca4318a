//! Reads every byte of a generation's objects.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use vlake_catalog::{Snapshot, Table};
use vlake_core::{Environment, Error, FileId, Priority, Result};
use vlake_index::Model;
use vlake_storage::{Store, is_damaged_or_unreadable};
use vlake_table::GroundTruth;

use crate::rebuild::request_repair;
use crate::resources::ResourcePool;
use crate::run::{Merger, get_all_clusters, read_cell_map, read_model};

const MEMORY_SIZE_BYTES: usize = 32 << 20;
const RUN_CONCURRENCY: usize = 4;

/// A position among a generation's runs that stays meaningful while they are replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RunCursor {
    /// The base run of this shard.
    Base(u32),
    /// The delta that has this file id.
    Delta(FileId),
}

/// Checks the checksums and entry counts of the model of `snapshot` and of its runs from `start`, until
/// they reach `max_size_bytes`. Returns each damaged object's path and error, and the next run. Damage
/// to the current generation also requests a rebuild, except in a backup.
pub async fn verify_runs(
    environment: &Environment,
    store: &Arc<dyn Store>,
    table: &Table,
    snapshot: &Snapshot,
    start: RunCursor,
    max_size_bytes: u64,
) -> Result<(Vec<(Arc<str>, Error)>, Option<RunCursor>)> {
    let Some(generation) = snapshot.get_generation() else { return Ok((Vec::new(), None)) };
    let bases = (0..).zip(generation.bases.iter());
    let bases = bases.map(|(shard, base)| {
        (RunCursor::Base(shard), &base.object, base.row_count..=base.row_count, 0..FileId::MAX)
    });
    let deltas = generation.deltas.iter();
    let deltas = deltas.map(|delta| {
        let min_count = if delta.omitted_files.is_empty() { delta.row_count } else { 0 };
        (
            RunCursor::Delta(delta.file_ids.end - 1),
            &delta.object,
            min_count..=delta.row_count,
            delta.file_ids.clone(),
        )
    });
    let mut runs = bases.chain(deltas).skip_while(|(cursor, ..)| *cursor < start);
    // The model is read again for each part, so it must not dominate.
    let mut free_bytes = max_size_bytes.max(generation.model.size_bytes);
    let mut part = Vec::new();
    while free_bytes > 0
        && let Some(run) = runs.next()
    {
        free_bytes = free_bytes.saturating_sub(run.1.size_bytes);
        part.push(run);
    }
    let next_cursor = runs.next().map(|(cursor, ..)| cursor);
    let mut outcomes = match read_model(environment, &**store, &generation.model).await {
        Err(error) => vec![(&generation.model.path, Err(error))],
        Ok(model) => {
            let pool = ResourcePool::new(
                environment.clone(),
                store.clone(),
                Priority::Background,
                MEMORY_SIZE_BYTES,
            );
            let (pool, model) = (&pool, &model);
            let checks: Vec<_> = part
                .into_iter()
                .map(|(kind, object, row_count, file_ids)| async move {
                    (&object.path, verify_run(pool, model, kind, object, row_count, file_ids).await)
                })
                .collect();
            let mut outcomes: Vec<_> =
                stream::iter(checks).buffered(RUN_CONCURRENCY).collect().await;
            if let (Some(object), None) = (&generation.cell_map, next_cursor) {
                let cell_map = read_cell_map(environment, &**store, model, object).await;
                outcomes.push((&object.path, cell_map.map(drop)));
            }
            outcomes
        }
    };
    if let (Some(object), None) = (&generation.calibration.ground_truth, next_cursor) {
        let bytes = store.get(&object.path).await;
        let truth = bytes.and_then(|bytes| GroundTruth::decode(&bytes, snapshot.get_settings()));
        outcomes.push((&object.path, truth.map(drop).map_err(|it| it.with_context(&object.path))));
    }
    if let (Some(stored), None) = (&generation.calibration.classes, next_cursor) {
        let (path, dimension) = (&stored.classes.path, snapshot.get_settings().dimension);
        let classes = store
            .get(path)
            .await
            .and_then(|bytes| vlake_index::TrafficClasses::decode(&bytes, dimension));
        outcomes.push((path, classes.map(drop).map_err(|it| it.with_context(path))));
        let path = &stored.samples.path;
        let samples = store
            .get(path)
            .await
            .and_then(|bytes| vlake_index::CLASS_SAMPLES_FORMAT.open_any_version(&bytes).map(drop));
        outcomes.push((path, samples.map_err(|it| it.with_context(path))));
    }
    let mut problems = Vec::new();
    for (path, outcome) in outcomes {
        let Err(error) = outcome else { continue };
        let error = table.explain_read_error(snapshot, error).await;
        if !is_damaged_or_unreadable(&error) {
            return Err(error);
        }
        problems.push((path.clone(), error));
    }
    if !problems.is_empty() && table.accepts_repairs().await? {
        request_repair(table, &generation.model.path).await?;
    }
    Ok((problems, next_cursor))
}

async fn verify_run(
    pool: &ResourcePool,
    model: &Arc<Model>,
    kind: RunCursor,
    object: &vlake_catalog::RunObject,
    expected_counts: RangeInclusive<u64>,
    file_ids: Range<FileId>,
) -> Result<()> {
    let resources = pool.reserve(object.size_bytes).await;
    let clusters = get_all_clusters(model);
    let (base, deltas) = match kind {
        RunCursor::Base(_) => (Some(object), &[][..]),
        RunCursor::Delta(_) => (None, std::slice::from_ref(object)),
    };
    let (entry_count, foreign_count) = Merger::open(&resources, model, base, deltas, clusters)
        .await?
        .count_entries(file_ids)
        .await?;
    // The checksums of another delta of the same size are valid too.
    if foreign_count > 0 {
        let path = &object.path;
        return Err(Error::corrupt(format!("{path} has {foreign_count} entries of other files")));
    }
    if !expected_counts.contains(&entry_count) {
        let (path, expected_count) = (&object.path, expected_counts.end());
        return Err(Error::corrupt(format!(
            "{path} has {entry_count} entries, not {expected_count}"
        )));
    }
    Ok(())
}
