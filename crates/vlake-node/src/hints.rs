//! Passes what the writer and the indexer are about to commit to the query engine.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use vlake_catalog::{
    BaseRun, DataFile, DeltaRun, Generation, LearnedClasses, MeasuredRecall, Snapshot, Table,
};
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

    async fn list_live_queries(&self, snapshot: &Snapshot, max_count: usize) -> Vec<Arc<[f32]>> {
        self.0.list_live_queries(snapshot, max_count).await
    }

    async fn observe_generation(
        &self,
        snapshot: &Snapshot,
        generation: &Generation,
    ) -> Option<MeasuredRecall> {
        self.0.warm_generation(snapshot, generation).await;
        let (recall, table) =
            (self.0.calibrate_generation(snapshot, generation).await, snapshot.get_table_name());
        recall.inspect_err(|error| tracing::warn!(table, %error, "recall is not measured")).ok()
    }

    async fn measure_classes(
        &self,
        snapshot: &Snapshot,
        generation: &Generation,
        row_sample_path: Option<Arc<str>>,
    ) -> Option<LearnedClasses> {
        let classes = self.0.measure_classes(snapshot, generation, row_sample_path).await;
        let table = snapshot.get_table_name();
        classes
            .inspect_err(
                |error| tracing::warn!(table, %error, "query classes are not carried over"),
            )
            .ok()?
    }

    async fn measure_search_time(&self, snapshot: &Snapshot) -> Duration {
        self.0.measure_search_time(snapshot).await
    }

    async fn prepare_swap(&self, snapshot: &Snapshot, generation: &Generation) {
        self.0.prepare_swap(snapshot, generation).await;
    }
}
