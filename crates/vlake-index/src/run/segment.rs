//! Builds a segment from entries: groups them into cells and derives their scan codes.

use bytes::Bytes;
use vlake_vector::{ScaledCode, compute_squared_distance, get_sort_key, vectorize};

use super::cells::CellEncoder;
use super::packing::assign_cells;
use super::scan_section::Cell;
use crate::{ClusterId, Entries, Entry, Model, RefineSection, ScanSection};

/// k-means cannot divide identical rows. Their cell is cut, because a search counts cells, not rows.
pub(super) const MAX_BUILT_CELL_ROW_COUNT: usize = 128;

/// A row keeps its fine code if one neighbor is within this many times the 8-bit code's error, or
/// four are within four times that distance.
const NEAR_DUPLICATE_ERROR_RATIO: f32 = 8.0;

/// A base run object holds `scan, refine` of each segment in cluster order, then the
/// [`crate::SegmentDirectory`].
pub struct Segment {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub scan: Bytes,
    pub refine: Bytes,
}

/// An entry with the position of its 8-bit code in the scan space.
struct Row<'a> {
    entry: Entry<'a>,
    coordinates: &'a [f32],
    cell: u32,
}

impl Segment {
    /// `entries` are of one cluster: at least one, and at most [`Model::get_max_segment_row_count`].
    /// The result depends on nothing else.
    pub fn build(model: &Model, entries: &Entries) -> Self {
        assert!((1..=model.get_max_segment_row_count()).contains(&entries.len()));
        let cluster = entries.get(0).cluster;
        let mut encoder = CellEncoder::new(model, cluster);
        let dimension = encoder.codec.get_dimension();
        let residuals = entries.iter().map(|entry| entry.residual);
        let coordinates = model.transform.project_codes(residuals);
        let cell_count = entries.len().div_ceil(model.options.cell_row_count);
        let cells = assign_cells(&coordinates, dimension, cell_count, cluster.into());
        let get_coordinates = |index: usize| &coordinates[index * dimension..][..dimension];
        // The order along one axis brings near-duplicates together.
        let mut keys: Vec<u64> = (cells.iter().enumerate())
            .map(|(index, &cell)| {
                let position = get_sort_key(get_coordinates(index)[0]) as u32 ^ 1 << 31;
                u64::from(cell) << 48 | u64::from(position) << 16 | index as u64
            })
            .collect();
        keys.sort_unstable();
        let create_row = |key: u64| {
            let (cell, index) = ((key >> 48) as u32, usize::from(key as u16));
            Row { entry: entries.get(index), coordinates: get_coordinates(index), cell }
        };
        let mut rows: Vec<Row<'_>> = keys.into_iter().map(create_row).collect();
        drop_unneeded_fine_codes(&mut rows);
        let sorted_entries: Vec<Entry<'_>> = rows.iter().map(|row| row.entry).collect();
        Self {
            cluster,
            row_count: rows.len() as u32,
            scan: encode_cells(&mut encoder, &rows),
            refine: RefineSection::encode(&sorted_entries),
        }
    }
}

fn encode_cells(encoder: &mut CellEncoder<'_>, rows: &[Row<'_>]) -> Bytes {
    let dimension = encoder.codec.get_dimension();
    let (mut centroid_blocks, mut blocks, mut cells) = (Vec::new(), Vec::new(), Vec::new());
    let (mut mean, mut fine_coordinates) = (vec![0.0; dimension], vec![0.0; dimension]);
    let groups = rows.chunk_by(|left, right| left.cell == right.cell);
    for cell_rows in groups.flat_map(|group| group.chunks(MAX_BUILT_CELL_ROW_COUNT)) {
        let (row_count, weight) = (cell_rows.len(), 1.0 / cell_rows.len() as f32);
        mean.fill(0.0);
        vectorize(
            #[inline(always)]
            || {
                for row in cell_rows {
                    mean.iter_mut()
                        .zip(row.coordinates)
                        .for_each(|(mean, value)| *mean += weight * value);
                }
            },
        );
        let centroid_error = encoder.begin_cell(&mut centroid_blocks, cells.len(), &mean);
        let mut squared_norm_sum = 0.0;
        for (index, row) in cell_rows.iter().enumerate() {
            let (coordinates, outside_squared_norm) = if row.entry.fine_code.is_empty() {
                let squared_norm = row.entry.residual.compute_squared_norm();
                (row.coordinates, encoder.measure_outside(squared_norm, row.coordinates))
            } else {
                let outside_squared_norm = encoder.project_entry(&row.entry, &mut fine_coordinates);
                (&fine_coordinates[..], outside_squared_norm)
            };
            squared_norm_sum +=
                encoder.push_row(&mut blocks, index, coordinates, outside_squared_norm);
        }
        let radius = (weight * squared_norm_sum - centroid_error).max(0.0).sqrt();
        cells.push(Cell { radius, row_count });
    }
    ScanSection::encode(centroid_blocks, &cells, &blocks)
}

/// Keeps the fine code only where 8 bits could not order a row and its neighbors in `rows`.
fn drop_unneeded_fine_codes(rows: &mut [Row<'_>]) {
    let mut inverse_distance_sums = vec![0.0; rows.len()];
    for step in [1, 2] {
        for (index, (row, other)) in rows.iter().zip(rows.iter().skip(step)).enumerate() {
            let inverse_distance =
                1.0 / compute_squared_distance(row.coordinates, other.coordinates).sqrt();
            inverse_distance_sums[index] += inverse_distance;
            inverse_distance_sums[index + step] += inverse_distance;
        }
    }
    for (row, inverse_distance_sum) in rows.iter_mut().zip(inverse_distance_sums) {
        let ScaledCode { scale, code } = row.entry.residual;
        let code_error = scale * (code.len() as f32 / 12.0).sqrt();
        let is_near_duplicate =
            NEAR_DUPLICATE_ERROR_RATIO * code_error * inverse_distance_sum > 1.0;
        if !is_near_duplicate {
            row.entry.fine_code = &[];
        }
    }
}
