//! The live tombstones of a snapshot.
//!
//! They are kept in immutable hash tables of geometrically decreasing size, which snapshots share.
//! A commit rebuilds only the small ones, and a lookup of a live id touches one cache line of each.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};
use vlake_core::tagged::packed;
use vlake_core::{FileId, RowId, RowIdRef, SnapshotId};

use crate::FileSet;

/// Each layer has more than this many times the ids of the next, unless it is full.
const LAYER_SIZE_RATIO: usize = 16;
/// A layer of this size is full and never merged again, which bounds the time of one commit.
const FULL_LAYER_ID_COUNT: usize = 1 << 21;

/// The ids of one delete or upsert. They hide rows in the files below `file_id_end` that were visible.
/// Those that a replacement carries over hide rows only in its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TombstoneBatch {
    pub snapshot: SnapshotId,
    pub file_id_end: FileId,
    pub invisible_files: FileSet,
    #[serde(with = "packed")]
    pub ids: Arc<[RowId]>,
}

impl TombstoneBatch {
    fn hides_file(&self, file_id: FileId) -> bool {
        file_id < self.file_id_end && !self.invisible_files.contains(file_id)
    }

    /// Whether it hides every file that an earlier batch hides. A file never becomes invisible
    /// again, so only the batch of a replacement does not, and that one leaves out the first file.
    fn supersedes_earlier_batches(&self) -> bool {
        self.hides_file(0)
    }
}

/// In commit order, so neither `snapshot` nor `file_id_end` ever decreases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<TombstoneBatch>", into = "Vec<TombstoneBatch>")]
pub(crate) struct Tombstones {
    layers: Vec<Arc<Layer>>,
}

#[derive(Debug)]
struct Layer {
    batches: Vec<TombstoneBatch>,
    id_count: usize,
    batch_size_bytes: usize,
    /// For each id, the index of each batch that no later one supersedes, and its index in that batch.
    /// A decoded layer has none at first, because GC decodes checkpoints and looks up no id.
    /// Layers that differ only in the files of their batches share it.
    positions: Arc<OnceLock<HashTable<(u32, u32)>>>,
}

impl Layer {
    fn new(batches: Vec<TombstoneBatch>) -> Self {
        let layer = Self::without_table(batches);
        layer.get_positions();
        layer
    }

    fn without_table(batches: Vec<TombstoneBatch>) -> Self {
        let id_count = batches.iter().map(|batch| batch.ids.len()).sum();
        let batch_size_bytes = batches.iter().map(measure_batch).sum();
        Self { batches, id_count, batch_size_bytes, positions: Arc::default() }
    }

    fn get_positions(&self) -> &HashTable<(u32, u32)> {
        self.positions.get_or_init(|| {
            let mut positions = HashTable::with_capacity(self.id_count);
            let get_id = |position: &(u32, u32)| get_id_at(&self.batches, position);
            for (batch, batch_index) in self.batches.iter().zip(0..) {
                let supersedes = batch.supersedes_earlier_batches();
                for (id, id_index) in batch.ids.iter().map(RowIdRef::from).zip(0..) {
                    positions
                        .entry(
                            hash_id(id),
                            |other: &(u32, u32)| {
                                (supersedes || other.0 == batch_index) && get_id(other) == id
                            },
                            |other| hash_id(get_id(other)),
                        )
                        .insert((batch_index, id_index));
                }
            }
            positions
        })
    }

    fn get_table_size_bytes(&self) -> usize {
        self.positions.get().map_or(0, HashTable::allocation_size)
    }

    fn has_batch(
        &self,
        hash: u64,
        id: RowIdRef<'_>,
        predicate: impl Fn(&TombstoneBatch) -> bool,
    ) -> bool {
        let is_match = |position: &(u32, u32)| {
            get_id_at(&self.batches, position) == id
                && predicate(&self.batches[position.0 as usize])
        };
        self.get_positions().find(hash, is_match).is_some()
    }
}

fn measure_batch(batch: &TombstoneBatch) -> usize {
    let measure_text = |id: &RowId| match id {
        RowId::Int64(_) => 0,
        RowId::String(text) => text.len().next_multiple_of(16),
    };
    size_of_val(batch)
        + size_of_val(&*batch.ids)
        + batch.ids.iter().map(measure_text).sum::<usize>()
}

fn get_id_at<'a>(batches: &'a [TombstoneBatch], position: &(u32, u32)) -> RowIdRef<'a> {
    (&batches[position.0 as usize].ids[position.1 as usize]).into()
}

fn hash_id(id: RowIdRef<'_>) -> u64 {
    FxBuildHasher.hash_one(id)
}

impl Tombstones {
    pub fn is_hidden(&self, id: RowIdRef<'_>, file_id: FileId) -> bool {
        let hash = hash_id(id);
        self.layers.iter().any(|layer| layer.has_batch(hash, id, |batch| batch.hides_file(file_id)))
    }

    /// As [`Self::is_hidden`], for the batches after `snapshot`.
    pub fn is_hidden_after(&self, id: RowIdRef<'_>, file_id: FileId, snapshot: SnapshotId) -> bool {
        let is_match =
            |batch: &TombstoneBatch| batch.snapshot > snapshot && batch.hides_file(file_id);
        self.layers.iter().any(|layer| layer.has_batch(hash_id(id), id, is_match))
    }

    /// Whether any batch has `id`.
    pub fn contains(&self, id: RowIdRef<'_>) -> bool {
        let hash = hash_id(id);
        self.layers.iter().any(|layer| layer.has_batch(hash, id, |_| true))
    }

    /// The ids that the batches after `snapshot` hide in file `file_id`.
    pub fn iterate_ids_after(
        &self,
        snapshot: SnapshotId,
        file_id: FileId,
    ) -> impl Iterator<Item = &RowId> {
        let batches = self.layers.iter().rev().flat_map(|layer| layer.batches.iter().rev());
        let batches = batches.take_while(move |batch| batch.snapshot > snapshot);
        batches.filter(move |batch| batch.hides_file(file_id)).flat_map(|batch| &*batch.ids)
    }

    pub fn count_ids(&self) -> usize {
        self.layers.iter().map(|layer| layer.id_count).sum()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.layers.iter().map(|layer| layer.batch_size_bytes + layer.get_table_size_bytes()).sum()
    }

    /// The memory of all `sets`, in which shared ids and hash tables count once.
    pub fn measure_distinct_bytes<'a>(sets: impl Iterator<Item = &'a Self>) -> usize {
        let (mut seen_layers, mut seen_ids) = (FxHashSet::default(), FxHashSet::default());
        let mut size_bytes = 0;
        for layer in sets.flat_map(|set| &set.layers) {
            if seen_layers.insert(Arc::as_ptr(layer)) {
                let measure = |batch: &TombstoneBatch| match seen_ids.insert(batch.ids.as_ptr()) {
                    true => measure_batch(batch),
                    false => size_of_val(batch),
                };
                size_bytes += layer.batches.iter().map(measure).sum::<usize>();
                size_bytes += layer.get_table_size_bytes();
            }
        }
        size_bytes
    }

    /// The memory that `self` holds and `next`, the tombstones of a later snapshot, does not share.
    pub fn measure_replaced_bytes(&self, next: &Self) -> usize {
        let measure_layer = |layer: &Arc<Layer>| match next
            .layers
            .iter()
            .find(|it| Arc::ptr_eq(&it.positions, &layer.positions))
        {
            None => layer.get_table_size_bytes(),
            Some(successor) if Arc::ptr_eq(successor, layer) => 0,
            Some(_) => size_of_val(&*layer.batches),
        };
        let tables = self.layers.iter().map(measure_layer);
        let kept_snapshot = next.iterate_batches().next().map_or(SnapshotId::MAX, |it| it.snapshot);
        let retired = self.iterate_batches().take_while(|batch| batch.snapshot < kept_snapshot);
        tables.chain(retired.map(measure_batch)).sum()
    }

    /// Builds the hash tables now, so that the first lookup after decoding does not wait for them.
    pub fn build_tables(&self) {
        for layer in &self.layers {
            layer.get_positions();
        }
    }

    pub fn iterate_batches(&self) -> impl Iterator<Item = &TombstoneBatch> {
        self.layers.iter().flat_map(|layer| &layer.batches)
    }

    pub fn push(&mut self, batch: TombstoneBatch) {
        let mut id_count = batch.ids.len();
        let mut kept_count = self.layers.len();
        while let Some(layer) = self.layers[..kept_count].last()
            && layer.id_count <= id_count * LAYER_SIZE_RATIO
            && layer.id_count < FULL_LAYER_ID_COUNT
        {
            kept_count -= 1;
            id_count += layer.id_count;
        }
        let merged = self.layers.split_off(kept_count);
        let batches = merged.iter().flat_map(|layer| &layer.batches).cloned().chain([batch]);
        self.layers.push(Arc::new(Layer::new(batches.collect())));
    }

    /// Makes the batches that apply to `file_id` also apply to `new_file_ids`, the table's last files.
    pub fn extend_to_files(&mut self, file_id: FileId, new_file_ids: Range<FileId>) {
        // Each batch after an extended one gets the same end, which keeps the ends in order.
        let mut is_extending = false;
        for layer in &mut self.layers {
            if !is_extending && !layer.batches.iter().any(|batch| batch.hides_file(file_id)) {
                continue;
            }
            let extend_batch = |batch: &TombstoneBatch| {
                let hides_file = batch.hides_file(file_id);
                is_extending |= hides_file;
                let gap_end = if hides_file { new_file_ids.start } else { new_file_ids.end };
                match is_extending {
                    false => batch.clone(),
                    true => TombstoneBatch {
                        file_id_end: new_file_ids.end,
                        invisible_files: batch
                            .invisible_files
                            .join(Some(batch.file_id_end..gap_end)),
                        ..batch.clone()
                    },
                }
            };
            // A batch that superseded another still does, so the hash table stays valid.
            let batches = layer.batches.iter().map(extend_batch).collect();
            *layer = Arc::new(Layer { batches, positions: layer.positions.clone(), ..**layer });
        }
    }

    /// Removes the batches up to `snapshot` that end at or before `file_id_end`. Returns the
    /// `snapshot` and the `file_id_end` of the last of them.
    pub fn retire(
        &mut self,
        snapshot: SnapshotId,
        file_id_end: FileId,
    ) -> Option<(SnapshotId, FileId)> {
        let is_applied =
            |batch: &TombstoneBatch| batch.snapshot <= snapshot && batch.file_id_end <= file_id_end;
        let mut retired_end = None;
        while let Some(layer) = self.layers.first().cloned() {
            let (retired, kept) = layer.batches.split_at(layer.batches.partition_point(is_applied));
            let Some(last) = retired.last() else { break };
            retired_end = Some((last.snapshot, last.file_id_end));
            if kept.is_empty() {
                self.layers.remove(0);
            } else {
                self.layers[0] = Arc::new(Layer::new(kept.to_vec()));
            }
        }
        retired_end
    }
}

impl From<Vec<TombstoneBatch>> for Tombstones {
    fn from(batches: Vec<TombstoneBatch>) -> Self {
        let mut id_count = 0;
        let is_full_after = |batch: &TombstoneBatch| {
            let is_full = id_count + batch.ids.len() >= FULL_LAYER_ID_COUNT;
            id_count = if is_full { 0 } else { id_count + batch.ids.len() };
            is_full
        };
        let groups = batches.split_inclusive(is_full_after);
        Self {
            layers: groups.map(|group| Arc::new(Layer::without_table(group.to_vec()))).collect(),
        }
    }
}

impl From<Tombstones> for Vec<TombstoneBatch> {
    fn from(tombstones: Tombstones) -> Self {
        tombstones.iterate_batches().cloned().collect()
    }
}
