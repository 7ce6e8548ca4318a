use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES, read_version};
use vlake_core::{ErrorKind, Metric, Result, RowId};
use vlake_index::{
    BlockDirectory, BlockWriter, Entries, Entry, IndexedColumn, Model, Query, RefineSection,
    ScanSection, Search, SegmentDirectory, ShardMap,
};

use crate::fixture::{
    Index, convert_to_version_2, encode_rows, generate_rows, slice_object, train_model,
};

fn create_entries(shard_map: ShardMap) -> (Model, Entries) {
    let rows = generate_rows(2000, 20, 1);
    let model = train_model(Metric::L2, &rows, 20, shard_map);
    let entries = encode_rows(&model, &rows, 20);
    (model, entries)
}

fn describe_entry(entry: Entry<'_>) -> (u32, u32, u32, RowId, Vec<u8>) {
    (entry.cluster, entry.file_id, entry.row, entry.id.into(), entry.attributes.to_vec())
}

/// Returns the object's blocks and its directory.
fn write_blocks(model: &Model, entries: &Entries) -> (Bytes, Bytes) {
    let mut writer = BlockWriter::new(5000, Default::default());
    let mut parts: Vec<Bytes> =
        entries.iter().filter_map(|entry| writer.push(model, entry)).collect();
    let (tail, directory_size) = writer.finish();
    parts.push(tail);
    let mut object = Bytes::from(parts.concat());
    let directory = object.split_off(object.len() - directory_size as usize);
    (object, directory)
}

#[test]
fn blocks_of_each_shard_hold_exactly_its_entries() {
    for shard_map in [ShardMap::Neighboring, ShardMap::Hashed] {
        let (model, entries) = create_entries(shard_map);
        let (object, directory) = write_blocks(&model, &entries);
        let directory = BlockDirectory::decode(&directory).unwrap();
        let mut actual = Vec::new();
        for shard in 0..model.get_shard_count() as u32 {
            for block in directory.get_blocks(model.get_shard_clusters(shard)) {
                let decoded =
                    Entries::decode_block(&model, slice_object(&object, &block.range)).unwrap();
                assert_eq!(decoded.len(), block.row_count as usize);
                assert!(decoded.iter().all(|entry| model.get_shard(entry.cluster) == shard));
                actual.extend(decoded.iter().map(describe_entry));
            }
        }
        assert_eq!(actual, entries.iter().map(describe_entry).collect::<Vec<_>>());
    }
}

#[test]
fn segments_hold_every_entry_in_adjacent_aligned_ranges() {
    let (model, entries) = create_entries(ShardMap::Neighboring);
    let index = Index::build(model, &entries, u32::MAX);
    for info in index.directory.get_segments() {
        assert_eq!(info.scan.end, info.refine.start);
        assert_eq!((info.scan.start % 64, info.refine.start % 64), (0, 0));
    }
    let mut actual: Vec<_> = index
        .segments
        .iter()
        .flat_map(|segment| segment.refine.iter())
        .map(describe_entry)
        .collect();
    actual.sort();
    assert_eq!(actual, entries.iter().map(describe_entry).collect::<Vec<_>>());
}

/// Damages `sealed` at random. With the old checksum the decoder must report corruption; with a
/// matching one it may accept the bytes, but must not panic.
pub fn check_decoder(sealed: &Bytes, decode: impl Fn(Bytes) -> Result<()>) {
    decode(sealed.clone()).unwrap();
    let payload_size = sealed.len() - TRAILER_SIZE_BYTES;
    let (magic, version) =
        (*sealed[payload_size..].first_chunk().unwrap(), read_version(sealed).unwrap());
    let format = Format { name: "", magic, version };
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    for _ in 0..1000 {
        let mut damaged = sealed.to_vec();
        // Tables and footers are at the end.
        let position =
            payload_size - 1 - rng.random_range(0..payload_size) / rng.random_range(1..50);
        damaged[position] ^= 1 << rng.random_range(0..8);
        assert_eq!(decode(damaged.clone().into()).unwrap_err().kind(), ErrorKind::Corrupt);
        damaged.truncate(if rng.random() { payload_size } else { position });
        if let Err(error) = decode(format.seal(damaged)) {
            assert_eq!(error.kind(), ErrorKind::Corrupt);
        }
    }
}

#[test]
fn decoders_report_damage_without_panicking() {
    let (model, entries) = create_entries(ShardMap::Neighboring);
    let (blocks, block_directory) = write_blocks(&model, &entries);
    let first_block = BlockDirectory::decode(&block_directory).unwrap().get_blocks(0..1)[0].clone();
    let index = Index::build(model, &entries, u32::MAX);
    let (model, info) = (&index.model, &index.segments[0].info);
    check_decoder(&model.encode(), |bytes| {
        let model = Model::decode(&bytes)?;
        let mut query = Query::new(&model, &vec![1.0; model.get_dimension()]);
        assert!(Search::new(&query, 10, 1.0).plan_round(&mut query).is_some());
        Ok(())
    });
    check_decoder(&block_directory, |bytes| BlockDirectory::decode(&bytes).map(drop));
    check_decoder(&index.directory.encode(), |bytes| SegmentDirectory::decode(&bytes).map(drop));
    check_decoder(&slice_object(&blocks, &first_block.range), |bytes| {
        Entries::decode_block(model, bytes).map(|entries| entries.iter().for_each(drop))
    });
    check_decoder(&slice_object(&index.object, &info.scan), |bytes| {
        ScanSection::open(model, info, bytes).map(drop)
    });
    check_decoder(&slice_object(&index.object, &info.refine), |bytes| {
        RefineSection::open(model, info, bytes).map(|section| section.iter().for_each(drop))
    });
    for column in &index.directory.get_groups()[0].columns {
        check_decoder(&slice_object(&index.object, &column.range), |bytes| {
            IndexedColumn::open(column.row_count as usize, bytes).map(drop)
        });
    }
}

#[test]
fn model_with_a_cell_row_count_of_zero_is_refused() {
    let sealed = create_entries(ShardMap::Neighboring).0.encode();
    let (payload, trailer) = sealed.split_at(sealed.len() - TRAILER_SIZE_BYTES);
    let format = Format { name: "model", magic: trailer[..4].try_into().unwrap(), version: 2 };
    // The fixture's `cluster_row_count` and `cell_row_count`. Other fields can have these bytes too.
    let mut offsets =
        (1..payload.len()).filter(|&offset| payload[offset - 1..=offset] == [100, 25]);
    let is_refused = |offset: usize| {
        let mut payload = payload.to_vec();
        payload[offset] = 0;
        Model::decode(&format.seal(payload)).is_err_and(|error| error.kind() == ErrorKind::Corrupt)
    };
    assert!(offsets.any(is_refused));
}

#[test]
fn model_of_version_2_is_outdated_under_dot_or_with_a_projection() {
    let cases = [(Metric::Dot, 20, true), (Metric::L2, 300, true), (Metric::L2, 20, false)];
    for (metric, dimension, is_outdated) in cases {
        let rows = generate_rows(2000, dimension, 1);
        let model = train_model(metric, &rows, dimension, ShardMap::Neighboring);
        assert!(!model.is_outdated());
        assert_eq!(
            convert_to_version_2(&model).is_outdated(),
            is_outdated,
            "{metric:?}, {dimension}"
        );
    }
}
