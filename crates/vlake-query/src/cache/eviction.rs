//! Evicts what a node holds of a table from before its latest collected purge.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use vlake_catalog::Snapshot;
use vlake_core::Priority;

use super::loader::format_disk_key;
use super::{Cache, ObjectKey, TableState};

impl Cache {
    /// The snapshots before the purge of `head` have expired. Returns `false` if something is left that
    /// a running search or load still uses.
    pub async fn evict_purged_objects(
        self: &Arc<Self>,
        table: &TableState,
        head: &Snapshot,
    ) -> bool {
        let Some(purge) = head.get_collected_purge() else { return true };
        let is_purged = |key: &ObjectKey| {
            key.table_uuid == head.get_uuid()
                && head.find_staging_snapshot(&key.path).is_none_or(|id| id < purge.snapshot)
        };
        table.get_view(self, head);
        table.release_unused(self);
        let (compute, views) =
            (self.resources.environment.get_compute(), table.take_expired_views(head));
        compute.run(Priority::Background, || drop(views)).await;
        // Every view of an index holds its model. Once they are gone, no load can add their parts again.
        if self.models.list_keys().iter().any(is_purged) {
            return false;
        }
        // A generation's deltas may be newer than the purge, so only the current one's stay.
        let generation = head.get_generation();
        let bases = generation.iter().flat_map(|it| it.bases.iter().map(|base| &base.object.path));
        let deltas =
            generation.iter().flat_map(|it| it.deltas.iter().map(|delta| &delta.object.path));
        let current_paths: FxHashSet<_> = bases.chain(deltas).collect();
        for cache in [&self.loader.sections, &self.loader.deltas] {
            cache.retain_objects(|key| {
                key.table_uuid != head.get_uuid() || current_paths.contains(&key.path)
            });
        }
        let Some(disk) = &self.loader.disk else { return true };
        if self.peers.is_query_node && !self.planner.knows_all_tables() {
            return false;
        }
        let shards = self.shards.list_keys();
        let kept_keys: Vec<_> =
            shards.iter().map(|(key, _)| format_disk_key(key, &(0..0))).collect();
        compute.run(Priority::Background, disk.prepare_removal(&kept_keys)).await;
        true
    }
}
