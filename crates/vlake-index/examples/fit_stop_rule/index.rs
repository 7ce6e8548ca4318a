//! Builds an index in memory, as the indexer does with its default options.

use std::sync::Mutex;

use rayon::prelude::*;
use vlake_core::{FileId, Metric, RowIdRef};
use vlake_index::{
    Branch, Entries, Entry, IndexOptions, Model, Overlay, Part, Refine, RefineSection, Round, Rows,
    ScanSection, Segment, SegmentDirectory, ShardMap, SourceRow, Transform,
};
use vlake_vector::{assign_points, train_kmeans};
use vlake_workload::RowSource;

const CHUNK_ROW_COUNT: usize = 4096;
const CENTROID_SAMPLE_COUNT: usize = 128;
const MAX_FLAT_CLUSTER_COUNT: usize = 256;
/// One row in this many goes to an overlay, as in a table halfway between two folds.
const OVERLAY_ROW_STRIDE: u32 = 25;

pub struct Index {
    pub model: Model,
    clusters: Vec<(Segments, Overlay, Entries)>,
}

type Segments = Vec<(ScanSection, RefineSection)>;

impl Index {
    /// A row's id is its number.
    pub fn build(rows: &impl RowSource, dimension: usize, queries: &[f32]) -> Self {
        let model = train_model(rows, dimension, queries);
        let mut buckets = Vec::new();
        buckets.resize_with(model.get_cluster_count(), Mutex::<Entries>::default);
        (0..rows.get_row_count()).into_par_iter().step_by(CHUNK_ROW_COUNT).for_each(|start| {
            let values = read_chunk(rows, start);
            let create_row = |(row, vector)| SourceRow {
                id: RowIdRef::Int64(i64::from(row)),
                file_id: FileId::from(row % OVERLAY_ROW_STRIDE == 0),
                row,
                vector,
            };
            let source_rows: Vec<_> =
                (start as u32..).zip(values.chunks(dimension)).map(create_row).collect();
            let mut entries = Entries::default();
            model.encode_rows(&source_rows, &mut entries);
            for entry in entries.iter() {
                buckets[entry.cluster as usize].lock().unwrap().push(entry);
            }
        });
        let build_cluster = |bucket: Mutex<Entries>| {
            let mut entries = bucket.into_inner().unwrap();
            entries.sort();
            let (base, delta): (Vec<_>, Vec<_>) = entries.iter().partition(|row| row.file_id == 0);
            let mut delta_entries = Entries::default();
            delta.into_iter().for_each(|entry| delta_entries.push(entry));
            let overlay = Overlay::from_entries(&model, &delta_entries);
            (build_segments(&model, &base), overlay, delta_entries)
        };
        let clusters = buckets.into_par_iter().map(build_cluster).collect();
        Self { model, clusters }
    }

    pub fn list_parts(&self, round: &Round) -> Vec<Part<'_>> {
        let mut parts = Vec::with_capacity(2 * round.probes.len());
        for (probe_index, probe) in round.probes.iter().enumerate() {
            let (segments, overlay, entries) = &self.clusters[probe.cluster as usize];
            for (scan, refine) in segments {
                let rows = Rows::Segment { scan, refine: Refine::Resident(refine) };
                parts.push(Part { probe_index, rows });
            }
            let rows =
                Rows::Overlay { overlay, covered_end: FileId::MAX, entries, may_block: true };
            parts.push(Part { probe_index, rows });
        }
        parts
    }
}

fn read_chunk(rows: &impl RowSource, start: usize) -> Vec<f32> {
    let end = rows.get_row_count().min(start + CHUNK_ROW_COUNT);
    rows.read_rows(start..end).into_raw_vec_and_offset().0
}

fn build_segments(model: &Model, entries: &[Entry<'_>]) -> Segments {
    let mut directory = SegmentDirectory::default();
    let build_segment = |members: &[Entry<'_>]| {
        let mut buffer = Entries::default();
        members.iter().for_each(|&entry| buffer.push(entry));
        let segment = Segment::build(model, &buffer);
        directory.push(&segment);
        let info = directory.get_segments().last().unwrap();
        let scan = ScanSection::open(model, info, segment.scan).unwrap();
        (scan, RefineSection::open(model, info, segment.refine).unwrap())
    };
    entries.chunks(model.get_max_segment_row_count()).map(build_segment).collect()
}

fn train_model(rows: &impl RowSource, dimension: usize, queries: &[f32]) -> Model {
    let (row_count, options) = (rows.get_row_count(), IndexOptions::default());
    let cluster_count = row_count.div_ceil(options.cluster_row_count);
    let chunk_count = (cluster_count * CENTROID_SAMPLE_COUNT).div_ceil(CHUNK_ROW_COUNT).max(2);
    let read_sample = |index: usize| read_chunk(rows, index * row_count / chunk_count);
    let transform_rows = [read_sample(0), read_sample(chunk_count - 1)].concat();
    let transform = Transform::train(Metric::Cosine, dimension, &transform_rows, queries, 0, 1);
    let chunks: Vec<Vec<f32>> = (0..chunk_count)
        .into_par_iter()
        .map(|index| transform.apply(&read_sample(index)))
        .collect();
    let width = transform.get_point_dimension();
    let is_flat = cluster_count <= MAX_FLAT_CLUSTER_COUNT;
    let branch_count = if is_flat { 1 } else { cluster_count.isqrt() };
    let root_chunk_count = (4 * branch_count * CENTROID_SAMPLE_COUNT).div_ceil(CHUNK_ROW_COUNT);
    let root_points = chunks[..root_chunk_count.min(chunk_count)].concat();
    let centroids = train_kmeans(&root_points, width, branch_count, 8, 1).centroids;
    let clusters_per_point = cluster_count as f64 / (chunk_count * CHUNK_ROW_COUNT) as f64;
    let shard_count = row_count.div_ceil(1 << 15).min(64);

    let mut model: Option<Model> = None;
    for _ in 0..if is_flat { 1 } else { 3 } {
        let assign_chunk = |points: &Vec<f32>| match &model {
            Some(model) => model.assign_branches(points),
            None => assign_points(points, &centroids, width),
        };
        let assignments: Vec<Vec<u32>> = chunks.par_iter().map(assign_chunk).collect();
        let mut members = vec![Vec::new(); branch_count];
        for (points, branches) in chunks.iter().zip(assignments) {
            for (point, branch) in points.chunks(width).zip(branches) {
                members[branch as usize].extend_from_slice(point);
            }
        }
        let train_branch = |(index, points): (usize, &Vec<f32>)| match &model {
            Some(model) => model.get_branches()[index].refine(points, 1),
            None => {
                let count = ((points.len() / width) as f64 * clusters_per_point).round();
                Branch::train(&transform, points, (count as usize).max(1), 1)
            }
        };
        let members = members.par_iter().enumerate().filter(|(_, points)| !points.is_empty());
        let (branches, shard_map) = (members.map(train_branch).collect(), ShardMap::default());
        let (transform, options) = (transform.clone(), options.clone());
        model = Some(Model::new(transform, branches, options, shard_count, shard_map));
    }
    model.expect("at least one round trains a model")
}
