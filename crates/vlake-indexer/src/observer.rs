//! Hints that let query nodes load index objects before a commit makes them visible.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use vlake_catalog::{BaseRun, DeltaRun, Generation, LearnedClasses, MeasuredRecall, Snapshot};

/// Every call is optional work. The indexer cancels the hints for a delta or a base run after a timeout,
/// and publishes all the same. `snapshot` is a recent head of the table.
#[async_trait]
pub trait IndexObserver: Send + Sync + 'static {
    /// `delta` is about to follow the deltas of `generation`, which is the current generation or
    /// one that [`Self::observe_generation`] has announced.
    async fn observe_delta(&self, snapshot: &Snapshot, generation: &Generation, delta: &DeltaRun);

    /// `base` is about to replace the base run of `shard` in the current generation.
    async fn observe_base(&self, snapshot: &Snapshot, shard: usize, base: &BaseRun);

    /// Returns up to `max_count` vectors that clients have recently searched for.
    async fn list_live_queries(&self, snapshot: &Snapshot, max_count: usize) -> Vec<Arc<[f32]>>;

    /// `generation` is about to be published. Returns its calibration, or `None` once the query nodes
    /// have failed or make no progress.
    async fn observe_generation(
        &self,
        snapshot: &Snapshot,
        generation: &Generation,
    ) -> Option<MeasuredRecall>;

    /// `generation` is calibrated, and about to be published. Returns the classes of `snapshot` as measured on it.
    /// If there are none to keep, it may learn one from the [`vlake_table::GroundTruth`] of random rows at
    /// `row_sample_path`.
    async fn measure_classes(
        &self,
        _snapshot: &Snapshot,
        _generation: &Generation,
        _row_sample_path: Option<Arc<str>>,
    ) -> Option<LearnedClasses> {
        None
    }

    /// The estimated CPU time of all conservative searches of the generation of `snapshot` so far.
    async fn measure_search_time(&self, _snapshot: &Snapshot) -> Duration {
        Duration::ZERO
    }

    /// Only the last deltas of `generation` precede its commit.
    async fn prepare_swap(&self, _snapshot: &Snapshot, _generation: &Generation) {}
}
