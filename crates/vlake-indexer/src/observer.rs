//! Hints that let query nodes load index objects before a commit makes them visible.

use async_trait::async_trait;
use vlake_catalog::{BaseRun, DeltaRun, Generation, Snapshot};

/// Every call is optional work: the indexer cancels it after a timeout and publishes all the same.
/// `snapshot` is a recent head of the table.
#[async_trait]
pub trait IndexObserver: Send + Sync + 'static {
    /// `delta` is about to follow the deltas of `generation`, which is the current generation or
    /// one that [`Self::observe_generation`] has announced.
    async fn observe_delta(&self, snapshot: &Snapshot, generation: &Generation, delta: &DeltaRun);

    /// `base` is about to replace the base run of `shard` in the current generation.
    async fn observe_base(&self, snapshot: &Snapshot, shard: usize, base: &BaseRun);

    /// `generation` is about to be published. Returns its calibrated `search_effort`.
    async fn observe_generation(&self, snapshot: &Snapshot, generation: &Generation)
    -> Option<f32>;
}
