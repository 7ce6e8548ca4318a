//! A generation as one snapshot records it, joined with what this node has loaded of it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arc_swap::{ArcSwap, ArcSwapOption};
use futures::{FutureExt, StreamExt, stream};
use vlake_catalog::{DeltaRun, Generation, ObjectRef, Snapshot};
use vlake_core::{Error, FileId, Result, SnapshotId};
use vlake_index::{Model, TrafficClasses};
use vlake_storage::is_damaged_or_unreadable;

use super::loader::{CONCURRENT_READ_COUNT, Loader};
use super::search_time::SearchTime;
use super::shard::{Shard, ShardSlot, estimate_directory_bytes};
use super::{Cache, Item, ObjectKey};
use crate::admission::Context;
use crate::search::UnmeasuredChange;

/// Shared by all views of a generation. The planner empties it if the memory is needed.
#[derive(Default)]
pub(crate) struct ModelSlot {
    model: ArcSwapOption<Model>,
    /// Of the model when it was last loaded.
    size_bytes: AtomicU64,
    pub search_time: SearchTime,
}

impl ModelSlot {
    pub fn get(&self) -> Option<Arc<Model>> {
        self.model.load_full()
    }

    pub(super) fn release(&self) {
        self.model.store(None);
    }
}

/// Shared by all views that have the same classes.
#[derive(Default)]
pub(crate) struct ClassesSlot {
    committed: OnceLock<Arc<TrafficClasses>>,
    corrected: ArcSwapOption<CorrectedClasses>,
}

/// The committed classes with the corrections that a read-only table could not commit.
pub(crate) struct CorrectedClasses {
    pub classes: Arc<TrafficClasses>,
    /// Of their encoding.
    pub hash: u64,
}

/// For each shard, a version that has resident scan sections or heads, and covers the view.
pub(crate) type ResolvedShards = Vec<OnceLock<Arc<Shard>>>;

pub(crate) struct IndexView {
    /// Supplies the tombstones. It records `generation`, unless that is pending.
    pub snapshot: Snapshot,
    pub generation: Arc<Generation>,
    pub is_pending: bool,
    pub loader: Arc<Loader>,
    pub covered_end: FileId,
    /// The size of all deltas in the store.
    pub delta_bytes: u64,
    pub model: Arc<ModelSlot>,
    classes: Option<Arc<ClassesSlot>>,
    pub unmeasured_change: UnmeasuredChange,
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
            delta_bytes: sum_sizes(&generation.deltas),
            model: cache.models.get_or_default(create_key(&generation.model.path)),
            classes: (generation.calibration.classes.as_ref())
                .map(|it| cache.classes.get_or_default(create_key(&it.classes.path))),
            unmeasured_change: UnmeasuredChange::new(snapshot, &generation),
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

    pub(super) fn is_pending_fold_of(&self, head: &Self) -> bool {
        self.is_pending
            && Arc::ptr_eq(&self.model, &head.model)
            && self.generation.fold_round == head.generation.fold_round
    }

    /// Makes queries see a change of residency, and frees the sections that it dropped.
    pub fn reset_resolved_shards(&self) {
        self.resolved.store(Arc::new(vec![OnceLock::new(); self.slots.len()]));
    }

    pub(super) fn estimate_model_bytes(&self) -> u64 {
        self.generation.model.size_bytes.max(self.model.size_bytes.load(Ordering::Relaxed))
    }

    /// The size of the entries of a shard's deltas, if all shards have as many.
    pub(super) fn estimate_entry_bytes(&self, shard: usize) -> u64 {
        sum_sizes(self.generation.get_shard_deltas(shard)) / self.slots.len() as u64
    }

    /// The memory of the index with all its parts.
    pub(super) fn estimate_whole_bytes(&self) -> u64 {
        let objects = self.generation.bases.iter().map(|base| &base.object);
        let base_bytes: u64 = objects.map(|it| it.size_bytes + estimate_directory_bytes(it)).sum();
        self.estimate_model_bytes() + base_bytes + self.delta_bytes
    }

    pub async fn load_model(&self, context: &Context<'_>) -> Result<Arc<Model>> {
        match self.model.get() {
            Some(model) => Ok(model),
            None => Box::pin(self.read_model(context)).await,
        }
    }

    async fn read_model(&self, context: &Context<'_>) -> Result<Arc<Model>> {
        let (loader, slot) = (self.loader.clone(), self.model.clone());
        let object = self.generation.model.clone();
        let expected = (self.slots.len(), self.snapshot.get_settings().dimension);
        context.expect_transfer(object.size_bytes);
        let key = (self.create_key(&object.path), Item::Offset(0));
        let load = self.loader.loads.run(context, key, 0, move |context| {
            async move {
                let decode = |bytes: Vec<u8>| context.compute(move || Model::decode(&bytes));
                let model = Arc::new(loader.read_object(context, &object, decode).await?);
                let actual = (model.get_shard_count(), model.get_dimension());
                if actual != expected {
                    return Err(Error::corrupt(format!(
                        "model {:?} has shard_count and dimension {actual:?}, not {expected:?}",
                        object.path
                    )));
                }
                let size_bytes = model.get_size_bytes() as u64;
                slot.size_bytes.store(size_bytes, Ordering::Relaxed);
                slot.model.store(Some(model.clone()));
                loader.borrow_memory(size_bytes.max(object.size_bytes));
                Ok(model)
            }
            .boxed()
        });
        load.await
    }

    /// If their object is lost or damaged, the result has no class, so that all searches are conservative.
    pub async fn load_classes(&self, context: &Context<'_>) -> Result<Option<Arc<TrafficClasses>>> {
        let Some((slot, stored)) =
            self.classes.as_ref().zip(self.generation.calibration.classes.as_ref())
        else {
            return Ok(None);
        };
        match slot.committed.get() {
            Some(classes) => Ok(Some(classes.clone())),
            None => Box::pin(self.read_classes(context, slot.clone(), stored.classes.clone()))
                .await
                .map(Some),
        }
    }

    /// Once it has returned a value, it never returns `None` for a view with the same classes while this one exists.
    pub fn get_corrected_classes(&self) -> Option<Arc<CorrectedClasses>> {
        self.classes.as_ref()?.corrected.load_full()
    }

    pub fn set_corrected_classes(&self, corrected: CorrectedClasses) {
        self.classes.as_ref().inspect(|slot| slot.corrected.store(Some(Arc::new(corrected))));
    }

    async fn read_classes(
        &self,
        context: &Context<'_>,
        slot: Arc<ClassesSlot>,
        object: ObjectRef,
    ) -> Result<Arc<TrafficClasses>> {
        let (loader, dimension) = (self.loader.clone(), self.snapshot.get_settings().dimension);
        context.expect_transfer(object.size_bytes);
        let key = (self.create_key(&object.path), Item::Offset(0));
        let load = self.loader.loads.run(context, key, 0, move |context| {
            async move {
                let decode = |bytes: Vec<u8>| {
                    context.compute(move || TrafficClasses::decode(&bytes, dimension))
                };
                let classes = match loader.read_object(context, &object, decode).await {
                    Err(error) if is_damaged_or_unreadable(&error) => {
                        tracing::error!(path = %object.path, %error, "query classes are lost");
                        TrafficClasses::default()
                    }
                    result => result?,
                };
                Ok(slot.committed.get_or_init(|| Arc::new(classes)).clone())
            }
            .boxed()
        });
        load.await
    }

    /// Brings the resident overlays up to the view's `covered_end`, and beyond it by `next_delta`,
    /// which is not published yet. That includes the shards of `folds`, whose own deltas are older.
    pub(super) async fn extend_resident_overlays(
        self: &Arc<Self>,
        context: &Context<'_>,
        folds: &[(usize, Arc<Self>)],
        next_delta: Option<&DeltaRun>,
    ) -> Result<()> {
        let deltas: Vec<_> = self.generation.deltas.iter().chain(next_delta).cloned().collect();
        let folds = folds.iter().filter(|(_, fold)| Arc::ptr_eq(&fold.model, &self.model));
        let own_shards = (0..self.slots.len()).map(|index| (index, self));
        let (mut loads, deltas) = (Vec::new(), &deltas);
        for (index, view) in own_shards.chain(folds.map(|(index, fold)| (*index, fold))) {
            loads.push(async move {
                let Some(shard) = view.slots[index].get() else { return Ok(()) };
                shard.overlays.confirm_deltas(&self.snapshot);
                view.extend_overlays(context, index, shard, deltas).await.map(drop)
            });
        }
        let results = stream::iter(loads).buffer_unordered(CONCURRENT_READ_COUNT);
        results.collect::<Vec<_>>().await.into_iter().collect()
    }
}

fn sum_sizes(deltas: &[DeltaRun]) -> u64 {
    deltas.iter().map(|delta| delta.object.size_bytes).sum()
}
