//! Turns rows into entries, a batch at a time, so that rows share the loads of the centroids.

use bytemuck::cast_slice;
use vlake_core::{FileId, Metric, OutlyingClusters, RowIdRef};
use vlake_vector::{
    CodeMatrix, Match, ScaledCode, compute_decoded_dot, compute_dot, quantize_i8,
    quantize_two_levels,
};
use xxhash_rust::xxh3::xxh3_64;

use super::batch_routing::{VISIT_SIZE_BYTES, find_nearest_in_batch, is_routed_by_groups};
use super::cell_map::Placement;
use super::{CANDIDATE_COUNT, Candidates, CellMap, Model, Routing};
use crate::run::{Detail, DetailKind};
use crate::search::find_nearest_clusters;
use crate::{Entries, Entry};

/// The points of a batch of this size stay in the L2 cache.
const BATCH_SIZE_BYTES: usize = 256 << 10;
/// With this many rows for each branch, about two dozen rows share each read of a branch's centroids, or of a group's.
const MIN_BRANCH_ROW_COUNT: usize = 4;
const MIN_GROUPED_BRANCH_ROW_COUNT: usize = 24;
/// This many rows share the cost of preparing the scan space's axes for a product.
const MIN_PROJECTED_ROW_COUNT: usize = 256;

/// Up to this size of a branch's centroids, a batch is compared with all of them, which takes less time
/// than preparing each row's lookup tables. See journal/routing.md.
const MAX_COMPARED_BRANCH_SIZE_BYTES: usize = 320 << 10;

/// Under dot, a row that is longer than its cluster's by this many typical radii can be the best result of queries
/// for other clusters, because all rows share an offset with them.
const OUTLYING_NORM_GAIN: f32 = 0.25;
/// Rows of norm `n` at a distance `d` differ in score by `d * d / (2 * n)`. So beyond a norm of this many typical
/// radii, the gain that a row needs falls in proportion.
const MAX_USUAL_NORM_RATIO: f32 = 2.0;

/// A row of a data file.
#[derive(Clone, Copy)]
pub struct SourceRow<'a> {
    pub id: RowIdRef<'a>,
    pub file_id: FileId,
    pub row: u32,
    pub vector: &'a [f32],
    /// The row's encoded attribute values.
    pub attributes: &'a [u8],
}

impl Model {
    /// The number of rows for which [`Self::encode_rows`] is fastest.
    pub fn get_batch_row_count(&self) -> usize {
        let point_size_bytes = self.transform.get_point_dimension() * size_of::<f32>();
        let min_row_count = match self.has_large_branches() {
            true => MIN_PROJECTED_ROW_COUNT,
            false if is_routed_by_groups(self) => {
                MIN_GROUPED_BRANCH_ROW_COUNT * self.branches.len()
            }
            false => MIN_BRANCH_ROW_COUNT * self.branches.len(),
        };
        (BATCH_SIZE_BYTES / point_size_bytes).max(min_row_count)
    }

    fn has_large_branches(&self) -> bool {
        let size_bytes = self.get_cluster_count() * self.transform.get_point_dimension();
        self.has_groups() && size_bytes / self.branches.len() > MAX_COMPARED_BRANCH_SIZE_BYTES
    }

    /// The memory that [`Self::encode_rows`] needs for each row, besides its entry.
    pub fn get_encoding_size_bytes(&self) -> usize {
        let scan_dimension = self.transform.get_scan_codec().get_dimension();
        self.transform.get_point_dimension() * (size_of::<f32>() + 2)
            + scan_dimension * size_of::<f32>()
            + CANDIDATE_COUNT * size_of::<Match>()
            + VISIT_SIZE_BYTES
    }

    /// Assigns each of `rows` to a cluster and appends its entry. Without `cell_map`, that is the nearest cluster. Returns
    /// the sum of the squared distances to the nearest centroids; a mean above [`Self::get_training_error`] indicates drift.
    pub fn encode_rows(
        &self,
        rows: &[SourceRow<'_>],
        cell_map: Option<&CellMap>,
        entries: &mut Entries,
    ) -> f64 {
        self.encode_routed_rows(rows, cell_map, Routing::Compute, entries)
    }

    /// As [`Self::encode_rows`], with the candidate clusters from `routing`.
    pub fn encode_routed_rows(
        &self,
        rows: &[SourceRow<'_>],
        cell_map: Option<&CellMap>,
        routing: Routing<'_>,
        entries: &mut Entries,
    ) -> f64 {
        let dimension = self.transform.get_point_dimension();
        let mut points = self.transform.apply_to_rows(rows.iter().map(|row| row.vector));
        let placements = self.place_rows(rows, &points, cell_map, routing);
        let mut codes = vec![0; 2 * dimension];
        let (code, fine_code) = codes.split_at_mut(dimension);
        let (mut squared_error_sum, mut padded_vector) = (0.0, vec![0.0; dimension]);
        for ((&SourceRow { id, file_id, row, vector, attributes }, placement), residual) in
            rows.iter().zip(placements).zip(points.chunks_exact_mut(dimension))
        {
            let Placement { cluster, cell_label, squared_distance_excess } = placement;
            self.get_centroid(cluster).negate().add_to(residual);
            let scale = quantize_two_levels(residual, code, fine_code);
            let squared_error = compute_dot(residual, residual) - squared_distance_excess;
            squared_error_sum += f64::from(squared_error.max(0.0));
            let residual = ScaledCode { scale, code };
            let detail = if self.get_detail_kind(cluster) == DetailKind::Vector {
                padded_vector[..vector.len()].copy_from_slice(vector);
                Detail::Vector(cast_slice(&padded_vector))
            } else {
                embed_hash(vector, fine_code);
                Detail::Fine(cast_slice(fine_code))
            };
            let is_outlier = false;
            entries.push(Entry {
                cluster,
                file_id,
                row,
                id,
                attributes,
                residual,
                detail,
                is_outlier,
                cell_label,
            });
        }
        squared_error_sum
    }

    /// As [`Self::encode_rows`], but the entries have only what [`crate::CellMapPart::train`] reads.
    pub fn encode_training_rows(
        &self,
        rows: &[SourceRow<'_>],
        cell_map: Option<&CellMap>,
        routing: Routing<'_>,
        entries: &mut Entries,
    ) {
        let dimension = self.transform.get_point_dimension();
        let mut points = self.transform.apply_to_rows(rows.iter().map(|row| row.vector));
        let (placements, mut code) =
            (self.place_rows(rows, &points, cell_map, routing), vec![0; dimension]);
        for (Placement { cluster, cell_label, .. }, residual) in
            placements.into_iter().zip(points.chunks_exact_mut(dimension))
        {
            self.get_centroid(cluster).negate().add_to(residual);
            let scale = quantize_i8(residual, &mut code);
            entries.push(Entry {
                cluster,
                file_id: 0,
                row: 0,
                id: RowIdRef::Int64(0),
                attributes: &[],
                residual: ScaledCode { scale, code: &code },
                detail: Detail::None,
                is_outlier: false,
                cell_label,
            });
        }
    }

    /// Lists the clusters of `entries` that lie more than a typical radius beyond their cluster's, or that are
    /// much longer than its training rows. Under the other metrics there are none: a query near such a row is
    /// routed like it, and one that is far from all rows opens distant clusters anyway.
    pub fn find_outlying_clusters(&self, entries: &Entries) -> OutlyingClusters {
        if self.transform.metric != Metric::Dot {
            return OutlyingClusters::default();
        }
        let (typical_radius, center) =
            (self.get_typical_radius(), self.transform.get_rotated_center());
        let mut centroid = Vec::new();
        let measure_excess = |Entry { cluster, residual, .. }| {
            center.clone_into(&mut centroid);
            self.get_centroid(cluster).add_to(&mut centroid);
            let (squared_distance, radius) =
                (residual.compute_squared_norm(), self.get_radius(cluster));
            let product =
                compute_decoded_dot(&centroid, ScaledCode { scale: 0.0, ..residual }, residual);
            let norm = compute_dot(&centroid, &centroid).sqrt().hypot(radius);
            // To first order, the row's norm minus that of the training rows. No large terms cancel.
            let norm_gain = (product + (squared_distance - radius * radius) / 2.0) / norm;
            let gain_factor = (MAX_USUAL_NORM_RATIO * typical_radius / norm).min(1.0);
            let excess = squared_distance.sqrt() - radius;
            (excess > typical_radius
                || norm_gain > OUTLYING_NORM_GAIN * gain_factor * typical_radius)
                .then_some((cluster, excess))
        };
        entries.iter().filter_map(measure_excess).collect()
    }

    fn get_typical_radius(&self) -> f32 {
        self.get_training_error().sqrt() as f32
    }

    /// Returns the branch of the nearest cluster of each of the row-major `points`.
    pub fn assign_branches(&self, points: &[f32]) -> Vec<u32> {
        let dimension = self.transform.get_point_dimension();
        let find_nearest = |batch| {
            let codes = CodeMatrix::quantize(batch, dimension);
            self.find_candidates::<1>(batch, &codes, &self.project_if(false, &codes))
        };
        let nearest = points.chunks(self.get_batch_row_count() * dimension).flat_map(find_nearest);
        nearest.map(|[cluster]| self.locations[cluster.index as usize].0).collect()
    }

    fn place_rows(
        &self,
        rows: &[SourceRow<'_>],
        points: &[f32],
        cell_map: Option<&CellMap>,
        routing: Routing<'_>,
    ) -> Vec<Placement> {
        let codes = CodeMatrix::quantize(points, self.transform.get_point_dimension());
        let mut coordinates = self.project_if(cell_map.is_some(), &codes);
        let find_candidates = || self.find_candidates(points, &codes, &coordinates);
        let candidates: Vec<Candidates> = match routing {
            Routing::Compute if cell_map.is_none() => {
                return place_in_nearest(&self.find_candidates::<1>(points, &codes, &coordinates));
            }
            Routing::Compute => find_candidates(),
            Routing::Record(routes) => {
                let candidates = find_candidates();
                routes.push_rows(rows, &candidates);
                candidates
            }
            Routing::Reuse(routes) => routes.find_candidates(rows).unwrap_or_else(find_candidates),
        };
        match cell_map {
            Some(cell_map) => cell_map.place_rows(self, &mut coordinates, &candidates),
            None => place_in_nearest(&candidates),
        }
    }

    /// The coordinates of `codes` in the scan space, if `is_needed` or if [`Self::find_candidates`] reads them.
    fn project_if(&self, is_needed: bool, codes: &CodeMatrix) -> Vec<f32> {
        if !is_needed && !self.has_large_branches() {
            return Vec::new();
        }
        let rows = (0..codes.get_row_count()).map(|row| codes.get_row(row));
        self.transform.scan_space.project_codes(rows)
    }

    /// Returns the `N` nearest clusters of each of `points`, as in [`Candidates`]. Rows are clustered by Euclidean
    /// distance under every metric.
    fn find_candidates<const N: usize>(
        &self,
        points: &[f32],
        codes: &CodeMatrix,
        coordinates: &[f32],
    ) -> Vec<[Match; N]> {
        if self.has_large_branches() {
            return find_nearest_clusters(self, points, coordinates);
        }
        let mut nearest = find_nearest_in_batch(self, points, codes);
        for (row, nearest) in nearest.iter_mut().enumerate() {
            let half_squared_norm = codes.get_row(row).compute_squared_norm() / 2.0;
            nearest.iter_mut().for_each(|cluster| cluster.score -= half_squared_norm);
        }
        nearest
    }
}

fn place_in_nearest<const N: usize>(candidates: &[[Match; N]]) -> Vec<Placement> {
    candidates.iter().map(|clusters| Placement::from_nearest_cluster(clusters[0].index)).collect()
}

/// Replaces the lowest bits of the first eight values by a hash of `vector`. Vectors that differ by less
/// than a step then get several codes, from which a search sees that they are not copies.
fn embed_hash(vector: &[f32], fine_code: &mut [i8]) {
    let hash = xxh3_64(cast_slice(vector)).to_le_bytes();
    fine_code
        .iter_mut()
        .zip(hash)
        .for_each(|(value, byte)| *value = *value & !1 | (byte & 1) as i8);
}
