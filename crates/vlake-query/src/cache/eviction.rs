//! Evicts what a node holds of a table from before its latest collected purge, or all of it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustc_hash::FxHashSet;
use vlake_catalog::Snapshot;
use vlake_core::Priority;

use super::loader::format_disk_key;
use super::{Cache, ObjectKey, TableState};

impl Cache {
    /// The snapshots before the purge of `head` have expired. Returns `false` if something is left that
    /// a running search or load still uses, or that the cache disk does not remove.
    pub async fn evict_purged_objects(self: &Arc<Self>, head: &Snapshot) -> bool {
        let Some(purge) = head.get_collected_purge() else { return true };
        let is_purged = |key: &ObjectKey| {
            key.table_uuid == head.get_uuid()
                && head.find_staging_snapshot(&key.path).is_none_or(|id| id < purge.snapshot)
        };
        let table = self.tables.load().get(head.get_table_name()).cloned();
        if let Some(table) = table {
            table.get_view(self, head);
            table.release_unused(self);
            let views = table.take_expired_views(head);
            self.resources
                .environment
                .get_compute()
                .run(Priority::Background, || drop(views))
                .await;
        }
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
        // A starting node keeps the objects of the tables that it has yet to open.
        let is_starting =
            !self.planner.knows_all_tables() && !self.is_disk_swept.load(Ordering::Relaxed);
        if self.loader.disk.is_some() && self.peers.is_query_node && is_starting {
            return false;
        }
        self.remove_unused_disk_objects().await;
        let Some(disk) = self.loader.disk.clone() else { return true };
        let compute = self.resources.environment.get_compute();
        let result = compute.run_disk_job(move || disk.complete_removals()).await;
        if let Err(error) = &result {
            let table = head.get_table_name();
            tracing::warn!(table, %error, "a purge waits for the removal of files from --cache-dir");
        }
        result.is_ok()
    }

    /// Searches and loads that are running keep what they have, and no later one shares it.
    pub async fn clear_tables(&self, tables: &[Arc<TableState>]) {
        let mut kept_tables = self.list_open_tables();
        kept_tables.retain(|table| tables.iter().all(|other| !Arc::ptr_eq(table, other)));
        let heads = kept_tables.iter().filter_map(|table| table.handle.get_cached_head().ok());
        let kept_uuids: FxHashSet<_> = heads.map(|head| head.get_uuid()).collect();
        let is_kept = |key: &ObjectKey| kept_uuids.contains(&key.table_uuid);
        self.models.retain_keys(is_kept);
        self.files.retain_keys(is_kept);
        self.shards.retain_keys(|(key, _)| is_kept(key));
        self.loader.sections.retain_objects(is_kept);
        self.loader.deltas.retain_objects(is_kept);
        // Before the new views exist, which would refer to the same objects.
        let disk_removal = self.prepare_disk_removal();
        let views = Vec::from_iter(tables.iter().map(|table| table.take_all_views()));
        let compute = self.resources.environment.get_compute();
        compute.run(Priority::Foreground, || drop(views)).await;
        if self.loader.disk.is_some() {
            compute.run_disk_job(disk_removal).await;
        }
        self.planner.request_plan();
    }

    pub async fn remove_unused_disk_objects(&self) {
        if self.loader.disk.is_some() {
            let compute = self.resources.environment.get_compute();
            compute.run_disk_job(self.prepare_disk_removal()).await;
            self.is_disk_swept.store(true, Ordering::Relaxed);
        }
    }

    /// Returns a blocking job that removes the objects that no shard refers to now.
    fn prepare_disk_removal(&self) -> impl FnOnce() + use<> {
        let shards = self.shards.list_keys();
        let kept_keys: Vec<_> =
            shards.iter().map(|(key, _)| format_disk_key(key, &(0..0))).collect();
        let job = self.loader.disk.as_ref().map(|disk| disk.prepare_removal(&kept_keys));
        || job.into_iter().for_each(|job| job())
    }
}
