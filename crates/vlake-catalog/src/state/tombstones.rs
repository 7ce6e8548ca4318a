//! The live tombstones of a snapshot.
//!
//! They are kept in immutable hash tables of geometrically decreasing size, which snapshots share.
//! A commit rebuilds only the small ones, and a lookup of a live id touches one cache line of each. The full ones
//! are many, so a few Bloom filters answer for them. See journal/tombstone-filters.md.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use vlake_core::tagged::packed;
use vlake_core::{FileId, RowId, RowIdRef, SnapshotId};

use super::id_filter::IdFilter;
use crate::FileSet;

/// Each layer has more than this many times the ids of the next, unless it is full.
const LAYER_SIZE_RATIO: usize = 16;
/// A layer of this size is full and never merged again, which bounds the time of one commit.
const FULL_LAYER_ID_COUNT: usize = 1 << 17;
/// A new filter has room for this many times the ids that the table has.
const FILTER_GROWTH_FACTOR: usize = 3;
/// Bounds the time to allocate a filter, and the layers to search for an id that passes it.
const MAX_FILTER_ID_COUNT: usize = 1 << 24;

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
    /// Together they cover the first layers, which are or were full.
    groups: Vec<LayerGroup>,
}

/// Consecutive layers with a filter of their ids.
#[derive(Clone, Debug)]
struct LayerGroup {
    layer_count: usize,
    capacity_id_count: usize,
    /// Retired ids count too, because they stay in the filter.
    inserted_id_count: usize,
    /// Empty at first if the layers were decoded, like their hash tables. It is shared with other layers only once it is
    /// filled.
    filter: Arc<OnceLock<IdFilter>>,
}

impl LayerGroup {
    fn get_filter(&self, layers: &[Arc<Layer>]) -> &IdFilter {
        self.filter.get_or_init(|| {
            let filter = IdFilter::with_capacity(self.capacity_id_count);
            layers.iter().for_each(|layer| layer.insert_ids(&filter));
            filter
        })
    }

    /// Call it before the group's layers change.
    fn detach_empty_filter(&mut self) {
        if self.filter.get().is_none() {
            self.filter = Arc::default();
        }
    }

    fn get_size_bytes(&self) -> usize {
        self.filter.get().map_or(0, IdFilter::get_size_bytes)
    }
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

    fn insert_ids(&self, filter: &IdFilter) {
        let ids = self.batches.iter().flat_map(|batch| &*batch.ids);
        ids.for_each(|id| filter.insert(hash_id(id.into())));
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
        self.has_batch(id, |batch| batch.hides_file(file_id))
    }

    #[inline]
    fn has_batch(&self, id: RowIdRef<'_>, predicate: impl Fn(&TombstoneBatch) -> bool) -> bool {
        let (hash, mut remaining_layers) = (hash_id(id), &self.layers[..]);
        let search =
            |layers: &[Arc<Layer>]| layers.iter().any(|it| it.has_batch(hash, id, &predicate));
        for group in &self.groups {
            let layers;
            (layers, remaining_layers) = remaining_layers.split_at(group.layer_count);
            if group.get_filter(layers).may_contain(hash) && search(layers) {
                return true;
            }
        }
        search(remaining_layers)
    }

    /// As [`Self::is_hidden`], for the batches after `snapshot`.
    pub fn is_hidden_after(&self, id: RowIdRef<'_>, file_id: FileId, snapshot: SnapshotId) -> bool {
        let is_match =
            |batch: &TombstoneBatch| batch.snapshot > snapshot && batch.hides_file(file_id);
        self.has_batch(id, is_match)
    }

    /// Whether any batch has `id`.
    pub fn contains(&self, id: RowIdRef<'_>) -> bool {
        self.has_batch(id, |_| true)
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
        let layers =
            self.layers.iter().map(|layer| layer.batch_size_bytes + layer.get_table_size_bytes());
        layers.chain(self.groups.iter().map(LayerGroup::get_size_bytes)).sum()
    }

    /// The memory of all `sets`, in which shared ids and hash tables count once.
    pub fn measure_distinct_bytes<'a>(sets: impl Iterator<Item = &'a Self>) -> usize {
        let (mut seen_layers, mut seen_ids) = (FxHashSet::default(), FxHashSet::default());
        let (mut size_bytes, mut filter_sizes) = (0, FxHashMap::default());
        let sets = sets.inspect(|set| {
            filter_sizes
                .extend(set.groups.iter().map(|it| (Arc::as_ptr(&it.filter), it.get_size_bytes())));
        });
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
        size_bytes + filter_sizes.values().sum::<usize>()
    }

    /// The memory that `self` holds and `next`, the tombstones of a later snapshot, does not share.
    pub fn measure_replaced_bytes(&self, next: &Self) -> usize {
        // The layers keep their order, so each search begins after the previous match.
        let mut next_layers = &next.layers[..];
        let mut find_successor = |layer: &Layer| {
            let index =
                next_layers.iter().position(|it| Arc::ptr_eq(&it.positions, &layer.positions))?;
            let successor = &next_layers[index];
            next_layers = &next_layers[index + 1..];
            Some(successor)
        };
        let measure_layer = |layer: &Arc<Layer>| match find_successor(layer) {
            None => layer.get_table_size_bytes(),
            Some(successor) if Arc::ptr_eq(successor, layer) => 0,
            Some(_) => size_of_val(&*layer.batches),
        };
        let tables = self.layers.iter().map(measure_layer);
        let kept_snapshot = next.iterate_batches().next().map_or(SnapshotId::MAX, |it| it.snapshot);
        let retired = self.iterate_batches().take_while(|batch| batch.snapshot < kept_snapshot);
        let is_dropped = |group: &&LayerGroup| {
            next.groups.iter().all(|it| !Arc::ptr_eq(&it.filter, &group.filter))
        };
        let filters = self.groups.iter().filter(is_dropped).map(LayerGroup::get_size_bytes);
        tables.chain(retired.map(measure_batch)).chain(filters).sum()
    }

    /// Builds the hash tables and the filters now, so that the first lookup after decoding does not wait for them.
    pub fn build_tables(&self) {
        for layer in &self.layers {
            layer.get_positions();
        }
        let mut layers = &self.layers[..];
        for group in &self.groups {
            group.get_filter(
                layers.split_off(..group.layer_count).expect("the groups cover layers"),
            );
        }
    }

    pub fn iterate_batches(&self) -> impl Iterator<Item = &TombstoneBatch> {
        self.layers.iter().flat_map(|layer| &layer.batches)
    }

    pub fn push(&mut self, batch: TombstoneBatch) {
        let mut id_count = batch.ids.len();
        let mut kept_count = self.layers.len();
        let full_count = self.groups.iter().map(|group| group.layer_count).sum();
        while let Some(layer) = self.layers[full_count..kept_count].last()
            && (layer.id_count <= id_count * LAYER_SIZE_RATIO || id_count >= FULL_LAYER_ID_COUNT)
        {
            kept_count -= 1;
            id_count += layer.id_count;
        }
        let merged = self.layers.split_off(kept_count);
        let batches = merged.iter().flat_map(|layer| &layer.batches).cloned().chain([batch]);
        let layer = Arc::new(Layer::new(batches.collect()));
        if id_count >= FULL_LAYER_ID_COUNT {
            let capacity_id_count = FILTER_GROWTH_FACTOR * (self.count_ids() + id_count);
            self.add_to_group(&layer, capacity_id_count);
            self.layers.push(layer);
            return self.build_tables();
        }
        self.layers.push(layer);
    }

    /// `layer` follows the layers of the last group. If that is full, a new one gets `capacity_id_count`.
    fn add_to_group(&mut self, layer: &Layer, capacity_id_count: usize) {
        let is_full =
            |it: &LayerGroup| it.inserted_id_count + layer.id_count > it.capacity_id_count;
        if self.groups.last().is_none_or(is_full) {
            self.groups.push(LayerGroup {
                layer_count: 0,
                capacity_id_count: capacity_id_count.min(MAX_FILTER_ID_COUNT).max(layer.id_count),
                inserted_id_count: 0,
                filter: Arc::default(),
            });
        }
        let group = self.groups.last_mut().expect("a group was added");
        group.detach_empty_filter();
        group.filter.get().inspect(|filter| layer.insert_ids(filter));
        group.layer_count += 1;
        group.inserted_id_count += layer.id_count;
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
            if let Some(group) = self.groups.first_mut() {
                group.detach_empty_filter();
                group.layer_count -= usize::from(kept.is_empty());
                self.groups.retain(|group| group.layer_count > 0);
            }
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
        let mut remaining_id_count: usize = batches.iter().map(|batch| batch.ids.len()).sum();
        let mut tombstones = Self::default();
        for batches in batches.split_inclusive(is_full_after) {
            let layer = Layer::without_table(batches.to_vec());
            if layer.id_count >= FULL_LAYER_ID_COUNT {
                tombstones.add_to_group(&layer, remaining_id_count);
            }
            remaining_id_count -= layer.id_count;
            tombstones.layers.push(Arc::new(layer));
        }
        tombstones
    }
}

impl From<Tombstones> for Vec<TombstoneBatch> {
    fn from(tombstones: Tombstones) -> Self {
        tombstones.iterate_batches().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_ID_COUNT: i64 = 20_000;

    /// Batch `n` has snapshot `n + 1`, and the even ids of the `n`th range.
    fn create_batch(index: i64) -> TombstoneBatch {
        let ids = index * BATCH_ID_COUNT..(index + 1) * BATCH_ID_COUNT;
        TombstoneBatch {
            snapshot: index as SnapshotId + 1,
            file_id_end: 1,
            invisible_files: FileSet::default(),
            ids: ids.map(|id| RowId::Int64(2 * id)).collect(),
        }
    }

    fn assert_batches(tombstones: &Tombstones, indexes: Range<i64>) {
        for id in (0..240 * BATCH_ID_COUNT).step_by(997) {
            let is_expected = id % 2 == 0 && indexes.contains(&(id / 2 / BATCH_ID_COUNT));
            assert_eq!(
                tombstones.is_hidden(RowIdRef::Int64(id), 0),
                is_expected,
                "{id} {indexes:?}"
            );
        }
    }

    #[test]
    fn snapshots_that_share_filters_each_hide_only_their_own_ids() {
        let (mut head, mut snapshots) = (Tombstones::default(), Vec::new());
        for index in 0..100 {
            head.push(create_batch(index));
            snapshots.extend((index % 9 == 0).then(|| (head.clone(), 0..index + 1)));
        }
        // No commit has rebuilt more than one full layer, and a lookup reads few filters.
        assert!(head.layers.iter().all(|layer| layer.id_count < 2 * FULL_LAYER_ID_COUNT));
        assert_eq!(head.groups.len(), 2);
        let filter = head.groups[0].filter.get().unwrap();
        let passed_ids =
            (0..100_000).filter(|id| filter.may_contain(hash_id(RowIdRef::Int64(2 * id + 1))));
        assert!(passed_ids.count() < 1000);

        // The later states of a decoded one fill their filters first.
        let decoded = Tombstones::from(Vec::from(head.clone()));
        for base in [head, decoded] {
            let mut state = base.clone();
            snapshots.push((base, 0..100));
            for retired_count in [10, 50, 99, 110] {
                state.retire(retired_count as SnapshotId, 1);
                let end = retired_count.max(100);
                snapshots.push((state.clone(), retired_count..end));
                let mut branch = state.clone();
                (end..end + 10).for_each(|index| branch.push(create_batch(index)));
                snapshots.push((branch, retired_count..end + 10));
            }
        }
        snapshots.into_iter().rev().for_each(|(state, indexes)| assert_batches(&state, indexes));
    }
}
