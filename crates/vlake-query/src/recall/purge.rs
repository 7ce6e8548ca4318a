//! Each eviction of a table's cached objects also drops the queries that the node has sampled: a client may
//! have searched with the vector of a purged row.

use vlake_catalog::Snapshot;

use super::RecallMonitor;

impl RecallMonitor {
    fn drop_queries(&self, head: &Snapshot) {
        self.samples.lock().remove_table(head);
        self.learners.remove_table(head);
        self.searcher.traffic.remove_table(head);
    }

    pub async fn evict_purged_rows(&self, head: &Snapshot) -> bool {
        self.drop_queries(head);
        self.searcher.cache.evict_purged_objects(head).await
    }

    pub async fn clear_caches(&self, table_name: Option<&str>) {
        let mut tables = self.searcher.cache.list_open_tables();
        tables.retain(|table| table_name.is_none_or(|name| name == table.handle.get_name()));
        for head in tables.iter().filter_map(|table| table.handle.get_cached_head().ok()) {
            self.drop_queries(&head);
        }
        self.searcher.cache.clear_tables(&tables).await;
    }
}
