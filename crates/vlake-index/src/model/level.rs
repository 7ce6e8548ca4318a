//! The nodes of one level of the centroid tree: the branches, or the groups or clusters of one branch.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vlake_vector::{BLOCK_ROW_COUNT, CodeMatrix};

use super::{Centroids, ScanSpace, Transform};
use crate::run::encode_residuals;

/// A scan code saves less than the rescoring costs unless the 8-bit centroid is this many times larger.
const MIN_COMPRESSION_RATIO: usize = 6;

/// Consecutive nodes with one parent are a *family*.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Level {
    pub centroids: Centroids,
    /// The first node and the first byte of `blocks` of each family, and of the end.
    starts: Vec<(u32, u32)>,
    /// The scan code of each centroid relative to its parent's, with Euclidean offsets under every metric.
    /// Empty if the centroids are short, or the model is small.
    blocks: Vec<u8>,
}

impl Level {
    /// Family `i` has `family_sizes[i]` nodes, and row `i` of `parents` as its parent.
    pub(super) fn new(
        space: &ScanSpace,
        centroids: Centroids,
        parents: &CodeMatrix,
        family_sizes: &[usize],
    ) -> Self {
        let code_size_bytes = space.get_codec().get_block_size_bytes() / BLOCK_ROW_COUNT;
        let has_codes = MIN_COMPRESSION_RATIO * code_size_bytes <= parents.get_row(0).code.len();
        let (mut starts, mut blocks, mut start) = (vec![(0, 0)], Vec::new(), 0);
        for (family, size) in family_sizes.iter().enumerate() {
            if has_codes {
                let children = (start..start + size).map(|node| centroids.codes.get_row(node));
                encode_residuals(space, parents.get_row(family), children, &mut blocks);
            }
            start += size;
            starts.push((start as u32, blocks.len() as u32));
        }
        blocks.shrink_to_fit();
        Self { centroids, starts, blocks }
    }

    /// One family without scan codes.
    pub(crate) fn from_centroids(centroids: Centroids) -> Self {
        Self { starts: vec![(0, 0), (centroids.len() as u32, 0)], centroids, blocks: Vec::new() }
    }

    pub(super) fn remove_codes(&mut self) {
        self.blocks = Vec::new();
        self.starts.iter_mut().for_each(|start| start.1 = 0);
    }

    pub(super) fn has_shape(&self, family_count: usize, transform: &Transform) -> bool {
        let (dimension, codec) = (transform.get_point_dimension(), transform.get_scan_codec());
        let is_family_valid = |[(start, first_byte), (end, end_byte)]: &[(u32, u32); 2]| {
            let block_count = (end.saturating_sub(*start) as usize).div_ceil(BLOCK_ROW_COUNT);
            let size_bytes = block_count * codec.get_block_size_bytes();
            let expected_end = *first_byte as usize + usize::from(self.has_codes()) * size_bytes;
            start < end && *end_byte as usize == expected_end
        };
        self.centroids.has_shape(self.centroids.len(), dimension)
            && self.starts.len() == family_count + 1
            && self.starts[0] == (0, 0)
            && self.starts[family_count] == (self.centroids.len() as u32, self.blocks.len() as u32)
            && self.starts.array_windows().all(is_family_valid)
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.centroids.get_size_bytes() + size_of_val(&*self.starts) + self.blocks.len()
    }

    pub fn has_codes(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// The nodes of `family`, with their scan codes.
    #[inline]
    pub fn get_family(&self, family: u32) -> (Range<usize>, &[u8]) {
        let (start, end) = (self.starts[family as usize], self.starts[family as usize + 1]);
        (start.0 as usize..end.0 as usize, &self.blocks[start.1 as usize..end.1 as usize])
    }

    pub(super) fn get_family_count(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn find_family(&self, node: u32) -> u32 {
        self.starts.partition_point(|start| start.0 <= node) as u32 - 1
    }
}
