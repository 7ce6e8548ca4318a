//! Reads every byte of a generation's objects.

use std::sync::Arc;

use futures::stream::{self, StreamExt};
use vlake_catalog::{Snapshot, Table};
use vlake_core::{Environment, Error, Priority, Result};
use vlake_index::Model;
use vlake_storage::Store;

use crate::rebuild::request_repair;
use crate::resources::ResourcePool;
use crate::run::{Merger, get_all_clusters, read_model};

const MEMORY_SIZE_BYTES: usize = 32 << 20;
const RUN_CONCURRENCY: usize = 4;

/// Checks the checksums and entry counts of the index of `snapshot`, and returns each damaged
/// object's path and error. Damage to the current generation also requests a rebuild.
pub async fn verify_index(
    environment: &Environment,
    store: &Arc<dyn Store>,
    table: &Table,
    snapshot: &Snapshot,
) -> Result<Vec<(Arc<str>, Error)>> {
    let Some(generation) = snapshot.get_generation() else { return Ok(Vec::new()) };
    let outcomes = match read_model(environment, &**store, &generation.model).await {
        Err(error) => vec![(&generation.model.path, Err(error))],
        Ok(model) => {
            let pool = ResourcePool::new(
                environment.clone(),
                store.clone(),
                Priority::Background,
                MEMORY_SIZE_BYTES,
            );
            let (pool, model) = (&pool, &model);
            let bases =
                generation.bases.iter().map(|base| (Run::Base, &base.object, base.row_count));
            let deltas =
                generation.deltas.iter().map(|delta| (Run::Delta, &delta.object, delta.row_count));
            let checks: Vec<_> = bases
                .chain(deltas)
                .map(|(kind, object, row_count)| async move {
                    (&object.path, verify_run(pool, model, kind, object, row_count).await)
                })
                .collect();
            stream::iter(checks).buffered(RUN_CONCURRENCY).collect().await
        }
    };
    let mut problems = Vec::new();
    for (path, outcome) in outcomes {
        let Err(error) = outcome else { continue };
        let error = table.explain_read_error(snapshot, error).await;
        if !error.is_damage() {
            return Err(error);
        }
        problems.push((path.clone(), error));
    }
    if !problems.is_empty() {
        request_repair(table, &generation.model.path).await?;
    }
    Ok(problems)
}

enum Run {
    Base,
    Delta,
}

async fn verify_run(
    pool: &ResourcePool,
    model: &Arc<Model>,
    kind: Run,
    object: &vlake_catalog::RunObject,
    expected_count: u64,
) -> Result<()> {
    let resources = pool.reserve(object.size_bytes).await;
    let clusters = get_all_clusters(model);
    let (base, deltas) = match kind {
        Run::Base => (Some(object), &[][..]),
        Run::Delta => (None, std::slice::from_ref(object)),
    };
    let entry_count =
        Merger::open(&resources, model, base, deltas, clusters).await?.count_entries().await?;
    if entry_count != expected_count {
        let path = &object.path;
        return Err(Error::corrupt(format!(
            "{path} has {entry_count} entries, not {expected_count}"
        )));
    }
    Ok(())
}
