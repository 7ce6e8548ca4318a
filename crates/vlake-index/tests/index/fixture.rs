use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{FileId, Metric, OutlyingClusters, RowIdRef};
use vlake_filter::{AttributeType, List, Value, encode_row};
use vlake_index::{
    AttributeGroup, Branch, CellMap, CellMapPart, Entries, Entry, GroupInfo, IndexOptions,
    IndexedColumn, Model, Overlay, OverlayAttributes, RefineSection, ScanSection, Segment,
    SegmentDirectory, SegmentInfo, ShardMap, SourceRow, Transform, ValueRows,
};
use vlake_vector::train_kmeans;

pub const FILE_ROW_COUNT: usize = 100;
const GROUP_SEGMENT_COUNT: usize = 5;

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

#[derive(Clone, Copy)]
pub struct Training<'a> {
    pub precision: u8,
    pub has_two_scan_bits: bool,
    pub queries: &'a [f32],
    pub branch_count: usize,
    pub cluster_row_count: usize,
    /// The table has this many rows for each training row.
    pub sample_stride: usize,
}

impl Default for Training<'_> {
    /// Six branches, so that routing does not open all of them at once.
    fn default() -> Self {
        Self {
            precision: 0,
            has_two_scan_bits: false,
            queries: &[],
            branch_count: 6,
            cluster_row_count: 100,
            sample_stride: 1,
        }
    }
}

pub fn train_model_with(
    metric: Metric,
    rows: &[f32],
    dimension: usize,
    shard_map: ShardMap,
    training: Training<'_>,
) -> Model {
    let Training { precision, has_two_scan_bits, queries, branch_count, cluster_row_count, .. } =
        training;
    let options =
        IndexOptions { cluster_row_count, cell_row_count: 25, precision, has_two_scan_bits };
    let transform = Transform::train(metric, dimension, rows, queries, precision, 1)
        .with_two_scan_bits(has_two_scan_bits);
    let (points, point_dimension) = (transform.apply(rows), transform.get_point_dimension());
    let clustering = train_kmeans(&points, point_dimension, branch_count, 5, 1);
    let branches = (0..clustering.centroids.len() / point_dimension).map(|branch| {
        let assigned = points.chunks(point_dimension).zip(&clustering.assignments);
        let members: Vec<&[f32]> = assigned
            .filter(|(_, nearest)| **nearest as usize == branch)
            .map(|(point, _)| point)
            .collect();
        let cluster_count = members.len() * training.sample_stride / cluster_row_count;
        Branch::train(&transform, &members.concat(), cluster_count, 1)
    });
    let model = Model::new(transform.clone(), branches.collect(), options.clone(), 7, shard_map);
    Model::decode(&model.encode()).unwrap()
}

/// As if an earlier release had stored `model`. The layouts of the two versions are equal.
pub fn convert_to_version_2(model: &Model) -> Model {
    let sealed = model.encode();
    let (payload, trailer) = sealed.split_at(sealed.len() - TRAILER_SIZE_BYTES);
    let format = Format { name: "model", magic: *trailer.first_chunk().unwrap(), version: 2 };
    Model::decode(&format.seal(payload.to_vec())).unwrap()
}

/// The attributes of [`encode_attributes`], whose ids count from 1.
pub const ATTRIBUTES: [(&str, AttributeType); 6] = [
    ("small", AttributeType::Integer),
    ("serial", AttributeType::Integer),
    ("wide", AttributeType::Integer),
    ("tenant", AttributeType::String),
    ("tags", AttributeType::StringList),
    ("late", AttributeType::Integer),
];

/// Every eleventh row has no values at all.
pub fn encode_attributes(number: usize) -> Vec<u8> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(number as u64);
    let tenant = format!("t{}", 1000f64.powf(rng.random()) as u32);
    let (mut tags, mut bytes) = (Vec::new(), Vec::new());
    for _ in 0..rng.random_range(0..4) {
        let tag = [None, Some(""), Some("a"), Some("b"), Some(&*tenant)][rng.random_range(0..5)];
        List::encode_element(tag, &mut tags);
    }
    let values = [
        Value::Number(rng.random_range(-3..4)),
        Value::Number(number as i128),
        Value::Number(rng.random::<i64>().into()),
        Value::String(&tenant),
        Value::List(List::from_encoded(&tags)),
        if number >= 3900 { Value::Number(1) } else { Value::Null },
    ];
    if !number.is_multiple_of(11) {
        encode_row((1..).zip(values).filter(|_| rng.random_bool(0.9)), &mut bytes);
    }
    bytes
}

/// Encodes `rows` as a rebuild does, with a cell map that is trained on them.
pub fn encode_rows(model: &Model, rows: &[f32], dimension: usize) -> Entries {
    let cell_map = train_cell_map(model, &encode_rows_with(model, None, rows, dimension));
    encode_rows_with(model, cell_map.as_ref(), rows, dimension)
}

/// `entries` are sorted. Returns `None` for a model with few clusters.
pub fn train_cell_map(model: &Model, entries: &Entries) -> Option<CellMap> {
    let cell_row_count = CellMap::choose_cell_row_count(model, 1 << 30)?;
    let mut parts = Vec::new();
    parts.resize_with(model.get_shard_count(), CellMapPart::default);
    for members in
        Vec::from_iter(entries.iter()).chunk_by(|left, right| left.cluster == right.cluster)
    {
        let members = members.iter().copied().take(model.get_max_segment_row_count()).collect();
        let part = CellMapPart::train(model, &members, cell_row_count);
        parts[model.get_shard(members.get_cluster(0)) as usize].append(part);
    }
    let parts = (0..).zip(parts).map(|(shard, part)| part.encode(model, shard));
    Some(CellMap::from_parts(model, parts.collect()).unwrap())
}

/// A row's id is its number as a string. The entries are sorted.
pub fn encode_rows_with(
    model: &Model,
    cell_map: Option<&CellMap>,
    rows: &[f32],
    dimension: usize,
) -> Entries {
    let ids: Vec<String> = (0..rows.len() / dimension).map(|number| number.to_string()).collect();
    let attributes: Vec<_> = (0..ids.len()).map(encode_attributes).collect();
    let create_row = |(number, vector): (usize, _)| SourceRow {
        id: RowIdRef::String(&ids[number]),
        file_id: (number / FILE_ROW_COUNT) as FileId,
        row: (number % FILE_ROW_COUNT) as u32,
        vector,
        attributes: &attributes[number],
    };
    let rows: Vec<_> = rows.chunks(dimension).enumerate().map(create_row).collect();
    let mut entries = Entries::default();
    model.encode_rows(&rows, cell_map, &mut entries);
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
    /// One for each group of `directory`.
    pub groups: Vec<AttributeGroup>,
    /// One for each shard.
    pub overlay_attributes: Vec<OverlayAttributes>,
}

impl Index {
    /// Files below `base_end` go to the base run, and the others to overlays.
    pub fn build(model: Model, entries: &Entries, base_end: FileId) -> Self {
        let mut deltas = vec![Entries::default(); model.get_cluster_count()];
        let (base, mut delta): (Vec<_>, Vec<_>) =
            entries.iter().partition(|entry| entry.file_id < base_end);
        let mut overlay_attributes = vec![OverlayAttributes::new(true); model.get_shard_count()];
        let get_delta = |entry: &Entry<'_>| (entry.file_id, model.get_shard(entry.cluster));
        delta.sort_by_key(get_delta);
        for entries in delta.chunk_by(|left, right| get_delta(left) == get_delta(right)) {
            let mut rows = Vec::new();
            for &entry in entries {
                rows.push((deltas[entry.cluster as usize].len() as u32, entry));
                deltas[entry.cluster as usize].push(entry);
            }
            overlay_attributes[get_delta(&entries[0]).1 as usize].extend(&rows);
        }
        let create_overlay = |entries| (Overlay::from_entries(&model, &entries), entries);
        let overlays = deltas.into_iter().map(create_overlay).collect();
        let (mut directory, mut object) = (SegmentDirectory::default(), Vec::new());
        let get_shard = |entry: &Entry<'_>| model.get_shard(entry.cluster);
        for shard in base.chunk_by(|left, right| get_shard(left) == get_shard(right)) {
            let clusters = shard.chunk_by(|left, right| left.cluster == right.cluster);
            let segments =
                clusters.flat_map(|cluster| cluster.chunks(model.get_max_segment_row_count()));
            for group in segments.collect::<Vec<_>>().chunks(GROUP_SEGMENT_COUNT) {
                let mut values = Vec::new();
                for members in group {
                    let segment = Segment::build(&model, &members.iter().copied().collect());
                    directory.push(&segment);
                    object.extend(segment.scan.iter().chain(&segment.refine));
                    values.push(segment.values);
                }
                let columns = ValueRows::encode_columns(&values);
                directory.push_group(group.len(), &columns);
                object.extend(columns.iter().flat_map(|(_, section)| section));
            }
        }
        let (object, directory) =
            (Bytes::from(object), SegmentDirectory::decode(&directory.encode()).unwrap());
        let open_segment = |info: &SegmentInfo| LoadedSegment {
            info: info.clone(),
            scan: ScanSection::open(&model, info, slice_object(&object, &info.scan)).unwrap(),
            refine: RefineSection::open(&model, info, slice_object(&object, &info.refine)).unwrap(),
        };
        let segments = directory.get_segments().iter().map(open_segment).collect();
        let open_group = |info: &GroupInfo| {
            let mut group = AttributeGroup::new(directory.count_rows(info.segments.clone()));
            for column in &info.columns {
                let opened = IndexedColumn::open(
                    column.row_count as usize,
                    slice_object(&object, &column.range),
                );
                group.add_column(column.attribute_id, opened.unwrap().into());
            }
            group
        };
        Self {
            groups: directory.get_groups().iter().map(open_group).collect(),
            overlay_attributes,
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
