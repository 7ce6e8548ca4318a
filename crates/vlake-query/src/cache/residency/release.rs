//! Frees the parts of shards that the plan no longer grants.

use std::sync::Arc;

use vlake_core::Priority;
use vlake_index::ScanSection;

use super::grants::{Grant, Level};
use crate::cache::Cache;
use crate::cache::shard::ShardSlot;

/// A shard that holds more than `grant`.
pub(super) struct Release {
    pub slot: Arc<ShardSlot>,
    pub grant: Grant,
}

/// Copying the heads and freeing the sections of a generation take too long for an I/O thread.
pub(super) async fn release_memory(cache: &Cache, releases: Vec<Release>) {
    if releases.is_empty() {
        return;
    }
    let compute = cache.resources.environment.get_compute().clone();
    let list_scans = |Release { slot, grant }: &Release| {
        slot.get().filter(|_| grant.level == Level::Heads)?.scans.clone()
    };
    let mut sections: Vec<_> = releases.iter().map(list_scans).collect();
    if sections.iter().any(Option::is_some) {
        let copy_heads = |scans: Arc<[_]>| scans.iter().map(ScanSection::copy_head).collect();
        let copy = move || sections.into_iter().map(|scans| scans.map(copy_heads)).collect();
        sections = compute.run(Priority::Background, copy).await;
    }
    let release = |(Release { slot, grant }, heads)| slot.release_memory(grant, heads);
    let released_shards: Vec<_> = releases.into_iter().zip(sections).map(release).collect();
    cache.list_open_tables().iter().for_each(|table| table.reset_resolved_shards());
    cache.resources.spawn_background(async move {
        compute.run(Priority::Background, || drop(released_shards)).await;
    });
}
