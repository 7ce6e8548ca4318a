//! Queries with their exact nearest rows, against which recall is measured. Nothing here depends on
//! an index, so the same queries can judge any generation of a table.

mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::Selection;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_catalog::FileSet;
use vlake_catalog::{Snapshot, TableSettings};
use vlake_core::envelope::Format;
use vlake_core::{Error, FileId, Metric, Neighbor, Result, RowId, RowIdRef};
use xxhash_rust::xxh3::xxh3_128;

pub use self::scan::NeighborScan;
use crate::{DistanceFunction, validate_vector};

const FORMAT: Format = Format { name: "ground truth", magic: *b"VLGT", version: 1 };

/// The rows that a scan keeps for each query: the promised ten, and a reserve for deletes.
const NEIGHBOR_COUNT: usize = 24;
/// Deletion vectors are read for this many files at a time.
const FILE_PAGE_SIZE: FileId = 1 << 14;

/// A neighbor keeps only the digest of a longer id, which it needs only to recognize a tombstone.
const MAX_ID_SIZE_BYTES: usize = 256;
const DIGEST_PREFIX: &str = "\0digest ";

fn compute_id_digest(id: RowIdRef<'_>) -> Option<RowId> {
    match id {
        RowIdRef::String(text) if text.len() > MAX_ID_SIZE_BYTES => {
            Some(RowId::String(format!("{DIGEST_PREFIX}{:x}", xxh3_128(text.as_bytes())).into()))
        }
        _ => None,
    }
}

/// The stored ground truth of a generation. All its queries have the same `file_id_end`.
#[derive(Default, Serialize, Deserialize)]
pub struct GroundTruth {
    pub queries: Vec<TestQuery>,
}

impl GroundTruth {
    pub fn encode(&self) -> Bytes {
        FORMAT.encode(self)
    }

    pub fn decode(bytes: &[u8], settings: &TableSettings) -> Result<Self> {
        let truth: Self = FORMAT.decode(bytes)?;
        match truth.queries.iter().all(|query| validate_vector(settings, &query.vector).is_ok()) {
            true => Ok(truth),
            false => Err(Error::corrupt("ground truth has a query that is invalid for its table")),
        }
    }
}

/// A query, and rows whose exact distances to it are known.
#[derive(Clone, Serialize, Deserialize)]
pub struct TestQuery {
    pub vector: Arc<[f32]>,
    /// A stored row finds itself, which a real query would not. So its nearest row does not count.
    pub is_stored_row: bool,
    /// Only matching rows count. A stored ground truth has no such query.
    #[serde(skip)]
    pub selection: Selection,
    /// The length of the text of the filter in `selection`.
    #[serde(skip)]
    pub filter_size_bytes: usize,
    /// A sampled search by id leaves out its own row too, but is a live query.
    #[serde(skip)]
    pub is_search_by_id: bool,
    /// Nearest first. Includes every live row that is nearer than `radius` in the files below
    /// `file_id_end`.
    neighbors: Vec<Neighbor>,
    file_id_end: FileId,
    radius: f64,
}

impl TestQuery {
    pub fn new(vector: Arc<[f32]>, is_stored_row: bool) -> Self {
        Self {
            vector,
            is_stored_row,
            selection: Selection::default(),
            filter_size_bytes: 0,
            is_search_by_id: false,
            neighbors: Vec::new(),
            file_id_end: 0,
            radius: f64::INFINITY,
        }
    }

    /// Turns a stored row into the query `vector`, a positive multiple of it, on a table that lacks this row. Also returns
    /// the row's position, if it is among its own neighbors.
    pub fn remove_own_row(
        mut self,
        metric: Metric,
        vector: Arc<[f32]>,
    ) -> (Self, Option<(FileId, u32)>) {
        let measure_row =
            |query| DistanceFunction::new(metric, query).compute_distance(&self.vector);
        let (own_distance, new_distance) = (measure_row(&self.vector), measure_row(&vector));
        let index = self.neighbors.iter().position(|row| {
            row.distance.max(own_distance)
                <= metric.compute_tie_limit(row.distance.min(own_distance))
        });
        let own_row = index.map(|index| self.neighbors.remove(index));
        if metric == Metric::Dot && own_distance != 0.0 {
            self.neighbors.iter_mut().for_each(|row| row.distance *= new_distance / own_distance);
            self.radius *= new_distance / own_distance;
        }
        (Self { vector, is_stored_row: false, ..self }, own_row.map(|row| (row.file_id, row.row)))
    }

    /// The files below this id have been scanned for the query.
    pub fn get_file_id_end(&self) -> FileId {
        self.file_id_end
    }

    /// The number of results that a search needs for recall at `k`.
    pub fn get_result_count(&self, k: usize) -> usize {
        k + usize::from(self.is_stored_row || self.is_search_by_id)
    }

    /// The distance of the farthest row that counts for recall at `k`.
    pub fn get_kth_distance(&self, k: usize) -> f64 {
        let farthest = self.neighbors.iter().take(self.get_result_count(k)).next_back();
        farthest.map_or(0.0, |neighbor| neighbor.distance)
    }

    /// Up to `k` of the known rows, nearest first.
    pub fn get_nearest_rows(&self, k: usize) -> &[Neighbor] {
        &self.neighbors[..k.min(self.neighbors.len())]
    }

    /// Whether the `k` nearest rows are known. Deletes can use up the reserve.
    pub fn has_neighbors(&self, k: usize) -> bool {
        let near_count = self.neighbors.partition_point(|row| row.distance <= self.radius);
        let has_all_rows = self.file_id_end > 0 && self.radius == f64::INFINITY;
        has_all_rows || near_count >= self.get_result_count(k)
    }

    /// The mean share of their `k` nearest rows that two of `queries` have in common. Rows that all tie
    /// do not count, because any others are as good.
    pub fn measure_overlap(queries: &[Self], k: usize) -> f64 {
        let (mut counts, mut common_count) = (BTreeMap::<_, usize>::new(), 0);
        for query in queries {
            let nearest = query.get_nearest_rows(k);
            if nearest.first().map(|row| row.distance) != nearest.last().map(|row| row.distance) {
                for row in nearest {
                    let count = counts.entry((row.file_id, row.row)).or_default();
                    common_count += *count;
                    *count += 1;
                }
            }
        }
        let pair_count = queries.len() * queries.len().saturating_sub(1) / 2;
        common_count as f64 / (k * pair_count).max(1) as f64
    }

    /// Records rows with their exact distances.
    pub fn add_neighbors(&mut self, neighbors: impl IntoIterator<Item = Neighbor>) {
        self.neighbors.extend(neighbors.into_iter().map(|row| Neighbor {
            id: compute_id_digest((&row.id).into()).unwrap_or(row.id),
            ..row
        }));
        self.neighbors.sort_by(Neighbor::compare_distance);
        self.neighbors.dedup_by_key(|neighbor| (neighbor.file_id, neighbor.row));
    }

    /// Records what a [`NeighborScan`] of `queries` has `found` in their files below `file_id_end`.
    pub fn complete_scan(queries: &mut [Self], found: Vec<(usize, Neighbor)>, file_id_end: FileId) {
        for (index, neighbor) in found {
            if let Some(query) = queries.get_mut(index) {
                query.neighbors.push(neighbor);
            }
        }
        for query in queries {
            query.add_neighbors([]);
            query.neighbors.truncate(NEIGHBOR_COUNT);
            query.file_id_end = file_id_end;
            if let Some(farthest) = query.neighbors.get(NEIGHBOR_COUNT - 1) {
                query.radius = query.radius.min(farthest.distance);
            }
        }
    }

    /// Whether [`Self::compute_recall`] needs the exact distance of `result` to be added first.
    pub fn needs_distance(&self, metric: Metric, k: usize, result: &Neighbor) -> bool {
        let is_certain_miss = result.file_id < self.file_id_end
            && metric.compute_tie_limit(self.get_kth_distance(k)) < self.radius;
        !is_certain_miss && self.find_distance(result).is_none()
    }

    /// `results` are those of a search for [`Self::get_result_count`] rows.
    pub fn compute_recall(&self, metric: Metric, k: usize, results: &[Neighbor]) -> f64 {
        let mut distances: Vec<f64> =
            results.iter().filter_map(|result| self.find_distance(result)).collect();
        distances.sort_by(f64::total_cmp);
        let skipped_count = self.get_result_count(0);
        let expected = self.neighbors.iter().skip(skipped_count).map(|neighbor| neighbor.distance);
        metric.compute_recall(k, expected, distances.into_iter().skip(skipped_count))
    }

    fn find_distance(&self, row: &Neighbor) -> Option<f64> {
        let is_same = |known: &&Neighbor| (known.file_id, known.row) == (row.file_id, row.row);
        self.neighbors.iter().find(is_same).map(|known| known.distance)
    }

    pub fn forget_files(&mut self, files: &FileSet) {
        self.neighbors.retain(|row| !files.contains(row.file_id));
    }

    /// Forgets the rows that `snapshot` has deleted, and those from `file_id_end` on.
    pub async fn retain_live_rows(
        queries: &mut [Self],
        snapshot: &Snapshot,
        file_id_end: FileId,
    ) -> Result<()> {
        let is_digest =
            |row: &Neighbor| matches!(&row.id, RowId::String(id) if id.starts_with(DIGEST_PREFIX));
        let mut ids_by_digest = BTreeMap::new();
        if queries.iter().flat_map(|query| &query.neighbors).any(is_digest) {
            let ids = snapshot.iterate_tombstone_ids();
            ids_by_digest.extend(ids.filter_map(|id| Some((compute_id_digest(id.into())?, id))));
        }
        let mut pages = BTreeSet::new();
        for query in queries.iter_mut() {
            query.file_id_end = query.file_id_end.min(file_id_end);
            query.neighbors.retain(|row| {
                let id = ids_by_digest.get(&row.id).copied().unwrap_or(&row.id);
                row.file_id < file_id_end && !snapshot.is_hidden(id.into(), row.file_id, row.row)
            });
            pages.extend(query.neighbors.iter().map(|row| row.file_id / FILE_PAGE_SIZE));
        }
        for start in pages.into_iter().map(|page| page * FILE_PAGE_SIZE) {
            let file_ids = start..start.saturating_add(FILE_PAGE_SIZE);
            let deleted_rows = snapshot.get_deletion_vectors(file_ids).await?;
            let is_live = |row: &Neighbor| {
                deleted_rows.get(&row.file_id).is_none_or(|rows| !rows.contains(row.row))
            };
            queries.iter_mut().for_each(|query| query.neighbors.retain(is_live));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_row_becomes_a_query_without_itself() {
        let rows = [[3.0, 4.0], [3.0, 3.0], [9.0, 9.0]];
        for (metric, vector) in
            [(Metric::L2, rows[0]), (Metric::Cosine, [0.6, 0.8]), (Metric::Dot, [0.6, 0.8])]
        {
            let create_query = |vector: [f32; 2], first_row: u32| {
                let mut query = TestQuery::new(vector.into(), first_row == 0);
                query.add_neighbors(
                    (first_row..3).map(|row| Neighbor {
                        id: RowId::Int64(row.into()),
                        distance: DistanceFunction::new(metric, &vector)
                            .compute_distance(&rows[row as usize]),
                        file_id: 7,
                        attributes: None,
                        row,
                    }),
                );
                query
            };
            let (actual, position) = create_query(rows[0], 0).remove_own_row(metric, vector.into());
            assert_eq!(
                (position, actual.neighbors.len(), actual.get_result_count(2)),
                (Some((7, 0)), 2, 2)
            );
            for (actual, expected) in actual.neighbors.iter().zip(create_query(vector, 1).neighbors)
            {
                assert!((actual.distance - expected.distance).abs() < 1e-5, "{metric:?}");
            }
        }
    }
}
