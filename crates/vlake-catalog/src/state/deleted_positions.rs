//! The rows of a snapshot that were deleted by position and are not retired.
//!
//! A file's positions are a few immutable bitmaps of geometrically decreasing size, which snapshots share.
//! A commit rebuilds only the small ones. See journal/deleted-positions.md.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use roaring::{MultiOps, RoaringBitmap};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vlake_core::{FileId, SnapshotId};

use super::State;

/// Each layer has more than this many times the rows of the next.
const LAYER_SIZE_RATIO: u64 = 16;
/// The memory of a layer besides its values, and of each of its containers of 65,536 rows.
const LAYER_OVERHEAD_BYTES: usize = 96;
const CONTAINER_OVERHEAD_BYTES: usize = 48;
/// About the memory of the map's nodes that the change of one file copies.
const NODE_COPY_BYTES: usize = 512;

/// Disjoint layers, the largest first. It is stored as one bitmap.
#[derive(Clone, Debug, Default)]
pub(crate) struct FilePositions(Arc<[Arc<RoaringBitmap>]>);

impl FilePositions {
    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.0.iter().any(|layer| layer.contains(row))
    }

    pub fn iterate_layers(&self) -> impl Iterator<Item = &RoaringBitmap> {
        self.0.iter().map(|layer| &**layer)
    }

    pub fn merge_layers(&self) -> RoaringBitmap {
        self.iterate_layers().union()
    }

    /// Returns those of `rows` that it lacks.
    pub fn find_missing_rows(&self, rows: &RoaringBitmap) -> RoaringBitmap {
        self.iterate_layers().fold(rows.clone(), |rows, layer| rows - layer)
    }

    fn measure_bytes(&self) -> usize {
        self.iterate_layers().map(measure_layer).sum()
    }

    /// `rows` are disjoint from all layers. Returns the size of the new layer.
    fn push_layer(&mut self, mut rows: RoaringBitmap) -> usize {
        let mut kept_layers = &self.0[..];
        while let [earlier_layers @ .., layer] = kept_layers
            && layer.len() <= rows.len() * LAYER_SIZE_RATIO
        {
            (rows, kept_layers) = (&rows | &**layer, earlier_layers);
        }
        // The clone drops the spare capacity that the set operations have left.
        let layer = Arc::new(RoaringBitmap::clone(&rows));
        self.0 = kept_layers.iter().cloned().chain([layer]).collect();
        measure_layer(&rows)
    }
}

impl Serialize for FilePositions {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match &*self.0 {
            [layer] => layer.serialize(output),
            _ => self.merge_layers().serialize(output),
        }
    }
}

fn measure_layer(rows: &RoaringBitmap) -> usize {
    let container_count = rows.statistics().n_containers as usize;
    LAYER_OVERHEAD_BYTES + container_count * CONTAINER_OVERHEAD_BYTES + rows.serialized_size()
}

/// By file, the positions and the last snapshot that added any.
#[derive(Clone, Debug, Default)]
pub(crate) struct DeletedPositions {
    files: imbl::OrdMap<FileId, (SnapshotId, FilePositions)>,
    size_bytes: usize,
    /// The size of the decoded or empty set from which this one derives. Its address identifies that set.
    origin_size_bytes: Arc<usize>,
    /// The sum over all changes since then, whether or not a later one has freed their memory.
    allocated_bytes: usize,
}

impl DeletedPositions {
    #[inline]
    pub fn get_file(&self, file_id: FileId) -> Option<&(SnapshotId, FilePositions)> {
        if self.files.is_empty() { None } else { self.files.get(&file_id) }
    }

    pub fn iterate_files(
        &self,
        file_ids: impl RangeBounds<FileId>,
    ) -> impl Iterator<Item = (FileId, SnapshotId, &FilePositions)> {
        self.files.range(file_ids).map(|(file_id, (snapshot, rows))| (*file_id, *snapshot, rows))
    }

    /// Returns the number of `rows` that were missing.
    pub fn add_rows(&mut self, snapshot: SnapshotId, file_id: FileId, rows: &RoaringBitmap) -> u64 {
        let (last_snapshot, positions) = self.files.entry(file_id).or_default();
        *last_snapshot = snapshot;
        self.allocated_bytes += NODE_COPY_BYTES;
        let rows = positions.find_missing_rows(rows);
        let row_count = rows.len();
        if row_count > 0 {
            self.size_bytes -= positions.measure_bytes();
            self.allocated_bytes += positions.push_layer(rows);
            self.size_bytes += positions.measure_bytes();
        }
        row_count
    }

    pub fn remove_file(&mut self, file_id: FileId) {
        if let Some((_, positions)) = self.files.remove(&file_id) {
            self.size_bytes -= positions.measure_bytes();
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The memory that `self`, and the sets of the snapshots between the two, do not share with the later set `next`.
    pub fn measure_replaced_bytes(&self, next: &Self) -> usize {
        if !Arc::ptr_eq(&self.origin_size_bytes, &next.origin_size_bytes) {
            return self.size_bytes;
        }
        let allocated_bytes = next.allocated_bytes.saturating_sub(self.allocated_bytes);
        (self.size_bytes + allocated_bytes).saturating_sub(next.size_bytes)
    }

    /// An upper bound on the memory of all `sets`, in which a common origin counts once.
    pub fn measure_distinct_bytes<'a>(sets: impl Iterator<Item = &'a Self>) -> usize {
        // By origin, the bound if all sets share it, and the bound if they share nothing.
        let mut bounds = FxHashMap::default();
        for set in sets {
            let origin = &set.origin_size_bytes;
            let (shared_bytes, unshared_bytes) =
                bounds.entry(Arc::as_ptr(origin)).or_insert((**origin, 0));
            *shared_bytes += set.allocated_bytes.min(set.size_bytes);
            *unshared_bytes += set.size_bytes;
        }
        bounds
            .into_values()
            .map(|(shared_bytes, unshared_bytes)| shared_bytes.min(unshared_bytes))
            .sum()
    }
}

impl State {
    /// The memory of the tombstones and the deleted positions that the later state `next` does not share.
    pub fn measure_replaced_bytes(&self, next: &Self) -> usize {
        self.tombstones.measure_replaced_bytes(&next.tombstones)
            + self.removals.rows.measure_replaced_bytes(&next.removals.rows)
    }
}

impl Serialize for DeletedPositions {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        self.files.serialize(output)
    }
}

impl<'de> Deserialize<'de> for DeletedPositions {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let files = BTreeMap::<FileId, (SnapshotId, Arc<RoaringBitmap>)>::deserialize(input)?;
        let size_bytes = files.values().map(|(_, rows)| measure_layer(rows)).sum();
        let files = files
            .into_iter()
            .map(|(file_id, (snapshot, rows))| (file_id, (snapshot, FilePositions([rows].into()))));
        let origin_size_bytes = Arc::new(size_bytes);
        Ok(Self { files: files.collect(), size_bytes, origin_size_bytes, allocated_bytes: 0 })
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;
    use vlake_core::{Environment, tagged};

    use super::*;

    fn measure_exact_bytes(sets: &[DeletedPositions]) -> usize {
        let layers = sets.iter().flat_map(|set| set.files.values()).flat_map(|it| &*it.1.0);
        let sizes = FxHashMap::from_iter(layers.map(|it| (Arc::as_ptr(it), measure_layer(it))));
        sizes.values().sum()
    }

    #[test]
    fn layers_equal_one_bitmap_and_the_measures_bound_their_memory() {
        let mut rng = Environment::for_test(1).create_rng();
        let mut expected = BTreeMap::<FileId, (SnapshotId, RoaringBitmap)>::new();
        let mut sets = vec![DeletedPositions::default()];
        for snapshot in 1..400 {
            let (mut set, file_id) = (sets.last().unwrap().clone(), rng.random_range(0..3));
            let row_count = 1 << rng.random_range(0..11);
            let rows =
                RoaringBitmap::from_iter((0..row_count).map(|_| rng.random_range(0..200_000)));
            let (last_snapshot, all_rows) = expected.entry(file_id).or_default();
            assert_eq!(set.add_rows(snapshot, file_id, &rows), rows.difference_len(all_rows));
            (*last_snapshot, *all_rows) = (snapshot, &*all_rows | &rows);
            let positions = &set.get_file(file_id).unwrap().1;
            assert!(positions.0.len() <= 4 && positions.merge_layers() == *all_rows);
            assert!((0..2000).all(|row| positions.contains(row) == all_rows.contains(row)));
            if snapshot % 150 == 0 {
                set.remove_file(file_id);
                expected.remove(&file_id);
            }
            assert_eq!(set.get_size_bytes(), measure_exact_bytes(std::slice::from_ref(&set)));
            sets.push(set);
        }
        for window in sets.windows(16) {
            let (exact_bytes, last) = (measure_exact_bytes(window), &window[15]);
            assert!(window[0].measure_replaced_bytes(last) + last.get_size_bytes() >= exact_bytes);
            assert!(DeletedPositions::measure_distinct_bytes(window.iter()) >= exact_bytes);
        }
        let content = tagged::serialize(sets.last().unwrap());
        assert_eq!(content, tagged::serialize(&expected));
    }
}
