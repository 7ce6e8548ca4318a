//! Builds an index in memory, as the indexer does with its default options.

use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde_json::Value;
use vlake_core::{FileId, Metric, OutlyingClusters, RowIdRef};
use vlake_index::{
    Branch, CellMap, CellMapPart, Entries, Entry, IndexOptions, Model, Overlay, Part, Refine,
    RefineSection, Round, Rows, ScanSection, Segment, SegmentDirectory, ShardMap, SourceRow,
    Transform,
};
use vlake_vector::{CodeMatrix, ScaledCode, assign_points, train_kmeans};
use vlake_workload::{Dataset, RowSource};

const CHUNK_ROW_COUNT: usize = 4000;
const CELL_PASS_COUNT: usize = 1;
const CENTROID_SAMPLE_COUNT: usize = 128;
/// What the buffer of a large index node holds at 768 dimensions.
const MAX_ROOT_ROW_COUNT: usize = 112_000;
const MAX_FLAT_CLUSTER_COUNT: usize = 256;
/// One row in this many goes to an overlay, as in a table halfway between two folds.
const OVERLAY_ROW_STRIDE: u32 = 25;

pub struct Index {
    pub model: Model,
    pub clusters: Vec<(Segments, Overlay, Entries)>,
    #[allow(dead_code, reason = "the other examples have no dot table")]
    pub outlying_clusters: OutlyingClusters,
}

type Segments = Vec<(ScanSection, RefineSection)>;

impl Index {
    /// A row's id is its number.
    pub fn build(rows: &impl RowSource, model: Model) -> Self {
        Self::build_with_passes(rows, model, CELL_PASS_COUNT)
    }

    pub fn build_with_passes(rows: &impl RowSource, model: Model, cell_pass_count: usize) -> Self {
        let (mut cell_map, cell_row_count) = (None, model.get_options().cell_row_count);
        for _ in 0..cell_pass_count {
            let shards = assign_rows(rows, &model, cell_map.as_ref());
            let train_part = |(shard, mut entries): (usize, Entries)| {
                entries.sort();
                let (mut part, entries) = (CellMapPart::default(), Vec::from_iter(entries.iter()));
                for members in entries.chunk_by(|left, right| left.cluster == right.cluster) {
                    let members = members.iter().copied().collect();
                    part.append(CellMapPart::train(&model, &members, cell_row_count));
                }
                part.encode(&model, shard as u32)
            };
            let parts = shards.into_par_iter().enumerate().map(train_part).collect();
            cell_map = Some(CellMap::from_parts(&model, parts).unwrap());
        }
        let shards = assign_rows(rows, &model, cell_map.as_ref());
        let outlying = shards.iter().map(|entries| model.find_outlying_clusters(entries));
        let outlying_clusters = outlying.flat_map(|it| Vec::from_iter(it.iter())).collect();
        let build_cluster = |entries: &[Entry<'_>]| {
            let (base, delta): (Vec<_>, Vec<_>) = entries.iter().partition(|row| row.file_id == 0);
            let mut delta_entries = Entries::default();
            delta.into_iter().for_each(|entry| delta_entries.push(entry));
            let overlay = Overlay::from_entries(&model, &delta_entries);
            (build_segments(&model, &base), overlay, delta_entries)
        };
        let mut clusters = Vec::with_capacity(model.get_cluster_count());
        for (shard, entries) in (0..).zip(shards) {
            let mut entries: Vec<_> = entries.iter().collect();
            entries.sort_by_key(|entry| (entry.cluster, entry.row));
            let find_start = |cluster| entries.partition_point(|entry| entry.cluster < cluster);
            let get_members = |cluster| &entries[find_start(cluster)..find_start(cluster + 1)];
            let members = model.get_shard_clusters(shard).into_par_iter().map(get_members);
            clusters.par_extend(members.map(build_cluster));
        }
        Self { model, clusters, outlying_clusters }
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

/// `name` is a directory with `base.npy` and `queries.npy`, or `ROWSxDIMENSION:SEED`. Also returns the
/// most rows that the table takes from the data set.
pub fn open_dataset(name: &str) -> Result<(Dataset, usize)> {
    if Path::new(name).is_dir() {
        return Ok((Dataset::load(Path::new(name))?, usize::MAX));
    }
    let numbers: Option<Vec<usize>> = name.split(['x', ':']).map(|n| n.parse().ok()).collect();
    let [row_count, dimension, seed] = (numbers.and_then(|list| list.try_into().ok()))
        .with_context(|| format!("{name:?} is no directory, and not ROWSxDIMENSION:SEED"))?;
    Ok((Dataset::generate(seed as u64, dimension), row_count))
}

/// `change` is a comma-separated list of `POINTER=VALUE` for the JSON form of the stop rule's parameters.
pub fn vary_parameters(mut parameters: Value, change: &str) -> Result<Value> {
    for (pointer, value) in change.split(',').filter_map(|pair| pair.split_once('=')) {
        let field = parameters.pointer_mut(pointer);
        *field.with_context(|| format!("no parameter is at {pointer}"))? = value.parse()?;
    }
    Ok(parameters)
}

/// Returns each shard's entries.
fn assign_rows(rows: &impl RowSource, model: &Model, cell_map: Option<&CellMap>) -> Vec<Entries> {
    let mut shards = Vec::new();
    shards.resize_with(model.get_shard_count(), Mutex::<Entries>::default);
    (0..rows.get_row_count()).into_par_iter().step_by(CHUNK_ROW_COUNT).for_each(|start| {
        for entry in encode_rows(model, cell_map, &read_chunk(rows, start), start).0.iter() {
            shards[model.get_shard(entry.cluster) as usize].lock().unwrap().push(entry);
        }
    });
    shards.into_iter().map(|entries| entries.into_inner().unwrap()).collect()
}

/// The row-major `values` are the rows from `first_row` on. Also returns the sum of their squared errors.
pub fn encode_rows(
    model: &Model,
    cell_map: Option<&CellMap>,
    values: &[f32],
    first_row: usize,
) -> (Entries, f64) {
    let create_row = |(row, vector)| SourceRow {
        attributes: &[],
        id: RowIdRef::Int64(i64::from(row)),
        file_id: FileId::from(row % OVERLAY_ROW_STRIDE == 0),
        row,
        vector,
    };
    let vectors = values.chunks(model.get_dimension());
    let rows: Vec<_> = (first_row as u32..).zip(vectors).map(create_row).collect();
    let mut entries = Entries::with_capacity(rows.len() * model.get_entry_size_bytes());
    let batches = rows.chunks(model.get_batch_row_count());
    let squared_error_sum =
        batches.map(|batch| model.encode_rows(batch, cell_map, &mut entries)).sum();
    (entries, squared_error_sum)
}

fn read_chunk(rows: &impl RowSource, start: usize) -> Vec<f32> {
    let end = rows.get_row_count().min(start + CHUNK_ROW_COUNT);
    rows.read_rows(start..end).into_raw_vec_and_offset().0
}

fn build_segments(model: &Model, entries: &[Entry<'_>]) -> Segments {
    let mut directory = SegmentDirectory::default();
    let build_segment = |members: &[Entry<'_>]| {
        let segment = Segment::build(model, &members.iter().copied().collect());
        directory.push(&segment);
        let info = directory.get_segments().last().unwrap();
        let scan = ScanSection::open(model, info, segment.scan).unwrap();
        (scan, RefineSection::open(model, info, segment.refine).unwrap())
    };
    entries.chunks(model.get_max_segment_row_count()).map(build_segment).collect()
}

/// The sample is held as 8-bit codes, so that 2 million clusters of 768 dimensions train in 12 GB.
pub fn train_model(
    rows: &impl RowSource,
    metric: Metric,
    dimension: usize,
    queries: &[f32],
    options: &IndexOptions,
) -> Model {
    let row_count = rows.get_row_count();
    let cluster_count = row_count.div_ceil(options.cluster_row_count);
    let sample_row_count = row_count.min(cluster_count * CENTROID_SAMPLE_COUNT);
    let chunk_count = (sample_row_count / CHUNK_ROW_COUNT).max(2);
    let read_sample = |index: usize| read_chunk(rows, index * row_count / chunk_count);
    let transform_rows = [read_sample(0), read_sample(chunk_count - 1)].concat();
    let transform = Transform::train(metric, dimension, &transform_rows, queries, 0, 1)
        .with_two_scan_bits(options.has_two_scan_bits);
    let width = transform.get_point_dimension();
    let chunks: Vec<CodeMatrix> = (0..chunk_count)
        .into_par_iter()
        .map(|index| CodeMatrix::quantize(&transform.apply(&read_sample(index)), width))
        .collect();
    let decode_chunk = |chunk: &CodeMatrix| -> Vec<f32> {
        (0..chunk.get_row_count()).flat_map(|row| chunk.get_row(row).decode()).collect()
    };
    let is_flat = cluster_count <= MAX_FLAT_CLUSTER_COUNT;
    let branch_count = if is_flat { 1 } else { cluster_count.isqrt() };
    let root_row_count = (4 * branch_count * CENTROID_SAMPLE_COUNT).min(MAX_ROOT_ROW_COUNT);
    let root_chunks = chunks.iter().take(root_row_count.div_ceil(CHUNK_ROW_COUNT));
    let root_points: Vec<f32> = root_chunks.flat_map(decode_chunk).collect();
    let centroids = train_kmeans(&root_points, width, branch_count, 8, 1).centroids;
    let clusters_per_point = cluster_count as f64 / (chunk_count * CHUNK_ROW_COUNT) as f64;
    let shard_count = row_count.div_ceil(1 << 15).min(64);

    let mut model: Option<Model> = None;
    for _ in 0..if is_flat { 1 } else { 3 } {
        let assign_chunk = |chunk: &CodeMatrix| match &model {
            Some(model) => model.assign_branches(&decode_chunk(chunk)),
            None => assign_points(&decode_chunk(chunk), &centroids, width),
        };
        let assignments: Vec<Vec<u32>> = chunks.par_iter().map(assign_chunk).collect();
        let mut members = vec![Vec::new(); branch_count];
        for (chunk, branches) in chunks.iter().zip(assignments) {
            for (row, branch) in branches.into_iter().enumerate() {
                members[branch as usize].push(chunk.get_row(row));
            }
        }
        let train_branch = |(index, codes): (usize, &Vec<ScaledCode<'_>>)| {
            let points = codes.iter().map(|code| code.decode()).collect::<Vec<_>>().concat();
            let cluster_count = (codes.len() as f64 * clusters_per_point).round() as usize;
            match &model {
                Some(model) => model.get_branches()[index].refine(&transform, &points, 1),
                None => Branch::train(&transform, &points, cluster_count.max(1), 1),
            }
        };
        let members = members.par_iter().enumerate().filter(|(_, points)| !points.is_empty());
        let (branches, shard_map) = (members.map(train_branch).collect(), ShardMap::default());
        let (transform, options) = (transform.clone(), options.clone());
        model = Some(Model::new(transform, branches, options, shard_count, shard_map));
    }
    model.expect("at least one round trains a model")
}
