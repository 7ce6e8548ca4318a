//! Builds a segment from entries: groups them into cells and derives their scan codes.

use bytes::Bytes;
use vlake_core::Metric;
use vlake_vector::{ScaledCode, compute_squared_distance, get_sort_key, vectorize};

use super::cell_training::train_cells;
use super::cells::CellEncoder;
use super::packing::assign_cells;
use super::scan_section::Cell;
use super::{AttributeTable, DetailKind, RefineLayout};
use crate::{ClusterId, Entries, Entry, Model, RefineSection, ScanSection, ValueRows};

/// k-means cannot divide identical rows. Their cell is cut, because a search counts cells, not rows.
pub(super) const MAX_BUILT_CELL_ROW_COUNT: usize = 128;

/// A row keeps its fine code if one neighbor is within this many times its record's error, or
/// four are within four times that distance.
const NEAR_DUPLICATE_ERROR_RATIO: f32 = 8.0;

/// A base run object holds `scan, refine` of each segment in cluster order, then the
/// [`crate::SegmentDirectory`].
pub struct Segment {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub scan: Bytes,
    pub refine: Bytes,
    pub(super) attribute_table: AttributeTable,
    /// In the order of the segment's rows, for its attribute group.
    pub values: ValueRows,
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
        let coordinates = model.transform.scan_space.project_codes(residuals);
        let cell_count = entries.len().div_ceil(model.options.cell_row_count);
        let centroids = train_cells(entries, &coordinates, cell_count);
        let cells = assign_cells(&coordinates, dimension, &centroids);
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
            let (entry, coordinates) = (entries.get(index), get_coordinates(index));
            let is_outlier = model.transform.scan_space.is_outlier(entry.residual, coordinates);
            Row { entry: Entry { is_outlier, ..entry }, coordinates, cell }
        };
        let rows: Vec<Row<'_>> = keys.into_iter().map(create_row).collect();
        let row_count = rows.len() as u32;
        let layout = RefineLayout::new(model, cluster, row_count);
        // A vector replaces the fine code, and no shorter code can be derived from it.
        let kept_details = match model.options.precision > 0
            || model.get_detail_kind(cluster) == DetailKind::Vector
        {
            true => vec![true; rows.len()],
            false => mark_near_duplicates(&rows, model.get_record_kind()),
        };
        let entries = rows.iter().map(|row| row.entry).zip(kept_details.iter().copied());
        let (refine, attribute_table) = RefineSection::encode(layout, entries);
        let values = rows.iter().map(|row| row.entry).collect();
        let scan = encode_cells(&mut encoder, &rows, model.transform.metric == Metric::Dot);
        Self { cluster, row_count, scan, refine, attribute_table, values }
    }
}

fn encode_cells(encoder: &mut CellEncoder<'_>, rows: &[Row<'_>], is_dot: bool) -> Bytes {
    let dimension = encoder.codec.get_dimension();
    let (mut centroid_blocks, mut blocks, mut cells) = (Vec::new(), Vec::new(), Vec::new());
    let mut mean = vec![0.0; dimension];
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
        let squared_distances = cell_rows.iter().enumerate().map(|(index, row)| {
            encoder.push_row(&mut blocks, index, &row.entry, row.coordinates) - centroid_error
        });
        let radius = compute_radius(squared_distances, is_dot);
        cells.push(Cell { radius, row_count });
    }
    ScanSection::encode(centroid_blocks, &cells, &blocks)
}

/// The root mean square of the distances of a cell's rows from their mean. Under dot it is the sixth root
/// of their mean sixth power: the farthest rows are then the best results, and no score derives from it.
fn compute_radius(squared_distances: impl ExactSizeIterator<Item = f32>, is_dot: bool) -> f32 {
    let (count, values) = (squared_distances.len() as f64, squared_distances.map(f64::from));
    let squared_radius = match is_dot {
        true => (values.map(|value| value.powi(3)).sum::<f64>() / count).cbrt(),
        false => values.sum::<f64>() / count,
    };
    squared_radius.max(0.0).sqrt() as f32
}

/// Whether each of `rows` is too near to its neighbors for records with `record_kind` to order them.
fn mark_near_duplicates(rows: &[Row<'_>], record_kind: DetailKind) -> Vec<bool> {
    let mut inverse_distance_sums = vec![0.0; rows.len()];
    for step in [1, 2] {
        for (index, (row, other)) in rows.iter().zip(rows.iter().skip(step)).enumerate() {
            let inverse_distance =
                1.0 / compute_squared_distance(row.coordinates, other.coordinates).sqrt();
            inverse_distance_sums[index] += inverse_distance;
            inverse_distance_sums[index + step] += inverse_distance;
        }
    }
    let is_near_duplicate = |(row, inverse_distance_sum): (&Row<'_>, f32)| {
        let ScaledCode { scale, code } = row.entry.residual;
        let error = record_kind.compute_step(scale) * (code.len() as f32 / 12.0).sqrt();
        NEAR_DUPLICATE_ERROR_RATIO * error * inverse_distance_sum > 1.0
    };
    rows.iter().zip(inverse_distance_sums).map(is_near_duplicate).collect()
}
