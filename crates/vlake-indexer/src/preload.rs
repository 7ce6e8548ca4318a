//! Reads a large table's model and cell map when a node becomes its leader, so that the first delta does not wait.

use std::sync::Arc;

use vlake_catalog::Generation;

use crate::context::{Context, catch_panic};

/// Makes one attempt for each generation that this node leads. After a failure or an eviction, a delta reads them.
pub async fn run_preloads(context: Arc<Context>) {
    let (node, mut changes) = (&context.node, context.watch_changes());
    let mut attempted_number = None;
    loop {
        let is_due = |generation: &Arc<Generation>| {
            measure_encoder_bytes(generation) >= node.options.min_preload_size_bytes
                && attempted_number != Some(generation.number)
                && context.is_leader()
        };
        if let Some(generation) = get_generation(&context).filter(is_due) {
            // A node that has just started may lead only until it has found the other members.
            let is_obsolete = || {
                !context.is_leader()
                    || get_generation(&context).is_none_or(|it| it.number != generation.number)
            };
            tokio::select! {
                biased;
                () = context.wait_until(is_obsolete) => {}
                () = preload_encoder(&context, &generation) => attempted_number = Some(generation.number),
            }
        }
        changes.wait_for_change().await;
    }
}

async fn preload_encoder(context: &Context, generation: &Generation) {
    let (node, Ok(uuid)) = (&context.node, context.get_head().map(|head| head.get_uuid())) else {
        return;
    };
    let _guard = node.preload_lock.lock().await;
    if node.models.has_capacity_for(uuid, measure_encoder_bytes(generation))
        && let Err(error) = catch_panic(context.get_encoder(generation)).await.flatten()
    {
        tracing::warn!(table = context.table.get_name(), %error, "cannot preload the model and the cell map");
    }
}

fn get_generation(context: &Context) -> Option<Arc<Generation>> {
    context.get_head().ok()?.get_generation().cloned()
}

fn measure_encoder_bytes(generation: &Generation) -> u64 {
    generation.model.size_bytes + generation.cell_map.as_ref().map_or(0, |it| it.size_bytes)
}
