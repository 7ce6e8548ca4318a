//! A generation as one snapshot records it, joined with what this node has loaded of it.

use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use futures::{StreamExt, stream};
use tokio::sync::OnceCell;
use vlake_catalog::{DeltaRun, Generation, Snapshot};
use vlake_core::{Error, FileId, Result, SnapshotId};
use vlake_index::Model;

use super::Cache;
use super::loader::{CONCURRENT_READ_COUNT, Loader};
use super::shard::{Shard, ShardSlot};
use super::weak_map::ObjectKey;
use crate::admission::Context;

pub(crate) type ModelSlot = OnceCell<Arc<Model>>;

/// For each shard, a version that has resident scan sections or heads, and covers the view.
pub(crate) type ResolvedShards = Vec<OnceLock<Arc<Shard>>>;

pub(crate) struct IndexView {
    /// Supplies the tombstones. It records `generation`, unless that is pending.
    pub snapshot: Snapshot,
    pub generation: Arc<Generation>,
    pub is_pending: bool,
    pub loader: Arc<Loader>,
    pub covered_end: FileId,
    pub model: Arc<ModelSlot>,
    pub slots: Vec<Arc<ShardSlot>>,
    /// Lets a warm query borrow shards without a lock or a reference count.
    pub resolved: ArcSwap<ResolvedShards>,
}

impl IndexView {
    pub fn new(
        cache: &Cache,
        snapshot: &Snapshot,
        generation: Arc<Generation>,
        is_pending: bool,
    ) -> Self {
        let create_key =
            |path: &Arc<str>| ObjectKey { table_uuid: snapshot.get_uuid(), path: path.clone() };
        let slots = generation.bases.iter().map(|base| {
            cache.shards.get_or_default((create_key(&base.object.path), base.file_id_end))
        });
        Self {
            snapshot: snapshot.clone(),
            is_pending,
            loader: cache.loader.clone(),
            covered_end: generation.get_covered_end(),
            model: cache.models.get_or_default(create_key(&generation.model.path)),
            slots: slots.collect(),
            resolved: ArcSwap::from_pointee(vec![OnceLock::new(); generation.bases.len()]),
            generation,
        }
    }

    pub fn create_key(&self, path: &Arc<str>) -> ObjectKey {
        ObjectKey { table_uuid: self.snapshot.get_uuid(), path: path.clone() }
    }

    /// The build that was registered in the view's snapshot.
    pub fn get_build_id(&self) -> Option<SnapshotId> {
        self.snapshot.get_build().map(|build| build.id)
    }

    /// Makes queries see a change of residency, and frees the sections that it dropped.
    pub fn reset_resolved_shards(&self) {
        self.resolved.store(Arc::new(vec![OnceLock::new(); self.slots.len()]));
    }

    pub async fn load_model(&self, context: &Context<'_>) -> Result<&Arc<Model>> {
        if let Some(model) = self.model.get() {
            return Ok(model);
        }
        context.count_reads(1);
        Box::pin(self.model.get_or_try_init(|| self.read_model(context))).await
    }

    async fn read_model(&self, context: &Context<'_>) -> Result<Arc<Model>> {
        let object = &self.generation.model;
        let decode = |bytes: bytes::Bytes| context.compute(move || Model::decode(&bytes));
        let model = self.loader.read(&object.path, 0..object.size_bytes, decode).await?;
        let actual = (model.get_shard_count(), model.get_dimension());
        let expected = (self.slots.len(), self.snapshot.get_settings().dimension);
        if actual != expected {
            return Err(Error::corrupt(format!(
                "model {:?} has shard_count and dimension {actual:?}, not {expected:?}",
                object.path
            )));
        }
        Ok(Arc::new(model))
    }

    /// Brings the overlays of the shards that this node holds up to the view's `covered_end`, and
    /// beyond it by `next_delta`, which is not published yet.
    pub async fn load_held_shards(
        &self,
        context: &Context<'_>,
        next_delta: Option<&DeltaRun>,
    ) -> Result<()> {
        let next_delta = next_delta.filter(|delta| delta.file_ids.end > self.covered_end);
        let mut loads = Vec::new();
        for shard in (0..self.slots.len()).filter(|&shard| self.slots[shard].is_held()) {
            loads.push(async move {
                let mut deltas = self.generation.get_shard_deltas(shard).to_vec();
                deltas.extend(next_delta.cloned());
                self.load_shard_with(context, shard, &deltas).await
            });
        }
        let results = stream::iter(loads).buffer_unordered(CONCURRENT_READ_COUNT);
        results.collect::<Vec<_>>().await.into_iter().try_for_each(|result| result.map(drop))
    }
}
