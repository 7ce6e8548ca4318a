use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_core::{FileId, Metric, OutlyingClusters, RowIdRef};
use vlake_index::{
    Branch, Entries, IndexOptions, Model, Overlay, RefineSection, ScanSection, Segment,
    SegmentDirectory, SegmentInfo, ShardMap, SourceRow, Transform,
};
use vlake_vector::train_kmeans;

pub const FILE_ROW_COUNT: usize = 100;

/// Rows near a 12-dimensional subspace, so that a wide table gets a projection.
pub fn generate_rows(row_count: usize, dimension: usize, seed: u64) -> Vec<f32> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let axes: Vec<[f32; 12]> =
        (0..dimension).map(|_| [(); 12].map(|()| rng.random_range(-1.0..1.0))).collect();
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut rows = Vec::new();
    for _ in 0..row_count {
        let latent = [(); 12].map(|()| rng.random_range(-1.0..1.0));
        rows.extend(
            axes.iter()
                .map(|axis| vlake_vector::compute_dot(axis, &latent) + rng.random_range(-0.2..0.2)),
        );
    }
    rows
}

pub fn train_model(metric: Metric, rows: &[f32], dimension: usize, shard_map: ShardMap) -> Model {
    train_model_with(metric, rows, dimension, shard_map, Training::default())
}

#[derive(Clone, Copy, Default)]
pub struct Training<'a> {
    pub precision: u8,
    pub queries: &'a [f32],
}

/// Six branches, so that routing does not open all of them at once.
pub fn train_model_with(
    metric: Metric,
    rows: &[f32],
    dimension: usize,
    shard_map: ShardMap,
    Training { precision, queries }: Training<'_>,
) -> Model {
    let options = IndexOptions { cluster_row_count: 100, cell_row_count: 25, precision };
    let transform = Transform::train(metric, dimension, rows, queries, precision, 1);
    let (points, point_dimension) = (transform.apply(rows), transform.get_point_dimension());
    let clustering = train_kmeans(&points, point_dimension, 6, 5, 1);
    let branches = (0..clustering.centroids.len() / point_dimension).map(|branch| {
        let assigned = points.chunks(point_dimension).zip(&clustering.assignments);
        let members: Vec<&[f32]> = assigned
            .filter(|(_, nearest)| **nearest as usize == branch)
            .map(|(point, _)| point)
            .collect();
        Branch::train(&transform, &members.concat(), members.len() / options.cluster_row_count, 1)
    });
    let model = Model::new(transform.clone(), branches.collect(), options.clone(), 7, shard_map);
    Model::decode(&model.encode()).unwrap()
}

/// A row's id is its number as a string. The entries are sorted.
pub fn encode_rows(model: &Model, rows: &[f32], dimension: usize) -> Entries {
    let ids: Vec<String> = (0..rows.len() / dimension).map(|number| number.to_string()).collect();
    let create_row = |(number, vector): (usize, _)| SourceRow {
        id: RowIdRef::String(&ids[number]),
        file_id: (number / FILE_ROW_COUNT) as FileId,
        row: (number % FILE_ROW_COUNT) as u32,
        vector,
    };
    let rows: Vec<_> = rows.chunks(dimension).enumerate().map(create_row).collect();
    let mut entries = Entries::default();
    model.encode_rows(&rows, &mut entries);
    entries.sort();
    entries
}

pub struct LoadedSegment {
    pub info: SegmentInfo,
    pub scan: ScanSection,
    pub refine: RefineSection,
}

pub struct Index {
    pub model: Model,
    /// The base run object, without its directory.
    pub object: Bytes,
    pub directory: SegmentDirectory,
    pub segments: Vec<LoadedSegment>,
    pub outlying_clusters: OutlyingClusters,
    pub overlays: Vec<(Overlay, Entries)>,
}

impl Index {
    /// Files below `base_end` go to the base run, and the others to overlays.
    pub fn build(model: Model, entries: &Entries, base_end: FileId) -> Self {
        let mut deltas = vec![Entries::default(); model.get_cluster_count()];
        let (base, delta): (Vec<_>, Vec<_>) =
            entries.iter().partition(|entry| entry.file_id < base_end);
        delta.into_iter().for_each(|entry| deltas[entry.cluster as usize].push(entry));
        let create_overlay = |entries| (Overlay::from_entries(&model, &entries), entries);
        let overlays = deltas.into_iter().map(create_overlay).collect();
        let (mut directory, mut object) = (SegmentDirectory::default(), Vec::new());
        let clusters = base.chunk_by(|left, right| left.cluster == right.cluster);
        for members in
            clusters.flat_map(|cluster| cluster.chunks(model.get_max_segment_row_count()))
        {
            let mut buffer = Entries::default();
            members.iter().for_each(|&entry| buffer.push(entry));
            let segment = Segment::build(&model, &buffer);
            directory.push(&segment);
            object.extend(segment.scan.iter().chain(&segment.refine));
        }
        let (object, directory) =
            (Bytes::from(object), SegmentDirectory::decode(&directory.encode()).unwrap());
        let open_segment = |info: &SegmentInfo| LoadedSegment {
            info: info.clone(),
            scan: ScanSection::open(&model, info, slice_object(&object, &info.scan)).unwrap(),
            refine: RefineSection::open(&model, info, slice_object(&object, &info.refine)).unwrap(),
        };
        let segments = directory.get_segments().iter().map(open_segment).collect();
        Self {
            outlying_clusters: model.find_outlying_clusters(entries),
            model,
            object,
            directory,
            segments,
            overlays,
        }
    }
}

pub fn slice_object(object: &Bytes, range: &std::ops::Range<u64>) -> Bytes {
    object.slice(range.start as usize..range.end as usize)
}
