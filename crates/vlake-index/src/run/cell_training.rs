//! Trains the cells of one cluster, starting from those that the labels of its entries name.

use std::cmp::Reverse;

use vlake_vector::train_small_clusters;

use super::cells::CellEncoder;
use super::entry::MAX_CELL_LABEL;
use crate::{Entries, Entry, Model, ScanSection};

/// The iterations that start from random rows, and from labels.
const INITIAL_ITERATION_COUNT: usize = 6;
const CONTINUED_ITERATION_COUNT: usize = 3;

/// Lower labels name the cells of a cell map, and the others those of a segment.
pub(crate) const FIRST_SEGMENT_LABEL: u16 = 1024;
/// The labels of each segment of a cluster start this far after those of the previous one.
const SEGMENT_LABEL_STRIDE: usize = 512;

impl ScanSection {
    /// Labels the segment's `entries` with their cells, so that a fold continues to train those.
    pub fn label_entries<'a>(
        &self,
        entries: impl Iterator<Item = Entry<'a>>,
    ) -> impl Iterator<Item = Entry<'a>> {
        let (label_count, mut cell) = (usize::from(MAX_CELL_LABEL - FIRST_SEGMENT_LABEL) + 1, 0);
        entries.take(self.row_count as usize).enumerate().map(move |(row, entry)| {
            while self.get_start(cell + 1).0 <= row {
                cell += 1;
            }
            let offset = (self.ordinal as usize * SEGMENT_LABEL_STRIDE + cell) % label_count;
            Entry { cell_label: FIRST_SEGMENT_LABEL + offset as u16, ..entry }
        })
    }
}

/// Returns at most `cell_count` row-major centroids for `entries`, which have `coordinates` in the scan space.
pub(super) fn train_cells(entries: &Entries, coordinates: &[f32], cell_count: usize) -> Vec<f32> {
    let (dimension, cell_count) =
        (coordinates.len() / entries.len(), cell_count.min(entries.len()));
    let labels: Vec<usize> = entries.iter().map(|entry| entry.cell_label.into()).collect();
    let mut row_counts = vec![0; usize::from(MAX_CELL_LABEL) + 1];
    labels.iter().for_each(|&label| row_counts[label] += 1);
    // The most frequent labels become cells, and the rows of the others start in the nearest of those.
    let mut used_labels: Vec<usize> =
        (1..row_counts.len()).filter(|&it| row_counts[it] > 0).collect();
    used_labels.sort_by_key(|&label| Reverse(row_counts[label]));
    let mut label_cells = vec![u32::MAX; row_counts.len()];
    (0..).zip(&used_labels).for_each(|(cell, &label)| label_cells[label] = cell);
    let cells: Vec<u32> = labels.iter().map(|&label| label_cells[label]).collect();
    let iteration_count = match 2 * used_labels.len() > cell_count {
        true => CONTINUED_ITERATION_COUNT,
        false => INITIAL_ITERATION_COUNT,
    };
    let seed = entries.get_cluster(0).into();
    train_small_clusters(coordinates, dimension, &cells, cell_count, iteration_count, seed)
        .centroids
}

/// Returns blocks with the scan code of each cell of `entries`, for Euclidean scores under every metric.
pub(crate) fn encode_cell_means(model: &Model, entries: &Entries, cell_count: usize) -> Vec<u8> {
    let space = &model.transform.scan_space;
    let coordinates = space.project_codes(entries.iter().map(|entry| entry.residual));
    let centroid = model.get_centroid(entries.get_cluster(0)).decode();
    let (mut encoder, mut blocks) =
        (CellEncoder::from_centroid(space, centroid, false), Vec::new());
    let means = train_cells(entries, &coordinates, cell_count);
    for (index, mean) in means.chunks_exact(space.dimension).enumerate() {
        encoder.begin_cell(&mut blocks, index, mean);
    }
    blocks
}
