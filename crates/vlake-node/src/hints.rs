//! Passes what the writer and the indexer are about to commit to the query engine.

use async_trait::async_trait;
use bytes::Bytes;
use vlake_catalog::{BaseRun, DataFile, DeltaRun, Generation, Snapshot, Table};
use vlake_indexer::IndexObserver;
use vlake_query::QueryEngine;
use vlake_table::WriteObserver;

pub struct CacheWarmer(pub QueryEngine);

#[async_trait]
impl WriteObserver for CacheWarmer {
    async fn observe_file(&self, table: &Table, file: &DataFile, content: Bytes) {
        if let Ok(head) = table.get_cached_head() {
            self.0.warm_file(&head, file, content).await;
        }
    }
}

#[async_trait]
impl IndexObserver for CacheWarmer {
    async fn observe_delta(&self, snapshot: &Snapshot, generation: &Generation, delta: &DeltaRun) {
        self.0.warm_delta(snapshot, generation, delta).await;
    }

    async fn observe_base(&self, snapshot: &Snapshot, shard: usize, base: &BaseRun) {
        self.0.warm_base(snapshot, shard, base).await;
    }

    async fn observe_generation(
        &self,
        snapshot: &Snapshot,
        generation: &Generation,
    ) -> Option<f32> {
        self.0.warm_generation(snapshot, generation).await;
        self.0.calibrate_generation(snapshot, generation).await.ok()
    }
}
