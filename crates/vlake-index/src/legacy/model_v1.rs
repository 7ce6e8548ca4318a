//! The model of format version 1. Its runs are valid runs of version 2 for the upgraded model.

use serde::Deserialize;
use vlake_core::Metric;
use vlake_vector::{CodeMatrix, DIMENSION_ALIGNMENT, Rotation};

use crate::model::{Centroids, Level, Projection, RETAINED_VARIANCE, ScanSpace};
use crate::{ClusterId, IndexOptions};

#[derive(Deserialize)]
pub(crate) struct Model {
    metric: Metric,
    center: Vec<f32>,
    scale: f64,
    typical_norm: f64,
    rotation: Rotation,
    projection: Option<CodeMatrix>,
    cluster_row_count: usize,
    cell_row_count: usize,
    root: Centroids,
    branches: Vec<Branch>,
    cluster_ids: Vec<Vec<ClusterId>>,
    locations: Vec<(u32, u32)>,
    shard_count: usize,
    _sample_queries: Vec<f32>,
}

#[derive(Deserialize)]
struct Branch {
    center: Vec<f32>,
    radius: f32,
    clusters: Centroids,
    point_count: usize,
    squared_error_sum: f64,
}

impl Model {
    pub fn upgrade(self) -> crate::Model {
        let Self { metric, center, scale, typical_norm, rotation, projection, .. } = self;
        let Self { cluster_row_count, cell_row_count, root, cluster_ids, locations, .. } = self;
        let point_dimension = center.len().next_multiple_of(DIMENSION_ALIGNMENT);
        let dimension = projection.as_ref().map_or(point_dimension, CodeMatrix::get_row_count);
        let outside_share = 1.0 - RETAINED_VARIANCE;
        let upgrade_projection = |axes| Projection {
            axes,
            query_axes: Vec::new(),
            outside_share,
            outside_squared_norm: outside_share,
        };
        let scan_space = ScanSpace {
            dimension,
            bit_count: if dimension < 192 { 2 } else { 1 },
            projection: projection.map(upgrade_projection),
            row_rotation: None,
            outlier_ratio: super::OUTLIER_RATIO_BEFORE_V3,
        };
        let upgrade_branch =
            |Branch { center, radius, clusters, point_count, squared_error_sum }| {
                let keeps_vectors = vec![false; clusters.len()];
                crate::Branch {
                    center,
                    radius,
                    groups: None,
                    clusters: Level::from_centroids(clusters),
                    keeps_vectors,
                    point_count,
                    squared_error_sum,
                }
            };
        crate::Model {
            transform: crate::Transform {
                metric,
                center,
                scale,
                typical_norm,
                rotation,
                scan_space,
                tails: Default::default(),
                rotated_center: Default::default(),
            },
            options: IndexOptions { cluster_row_count, cell_row_count, ..Default::default() },
            root: Level::from_centroids(root),
            branches: self.branches.into_iter().map(upgrade_branch).collect(),
            cluster_ids,
            locations,
            shard_count: self.shard_count,
            has_short_codes: false,
            has_vectors: false,
            limitations: Default::default(),
        }
    }
}
