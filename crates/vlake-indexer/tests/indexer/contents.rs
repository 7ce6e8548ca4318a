//! Reads a generation without the indexer's own readers.

use std::ops::Range;

use vlake_catalog::Snapshot;
use vlake_core::{FileId, RowId};
use vlake_index::{
    BlockDirectory, Entries, Entry, Model, RefineSection, SegmentDirectory, ShardId,
};
use vlake_storage::Store;

use crate::harness::Rows;

fn to_usize(range: &Range<u64>) -> Range<usize> {
    range.start as usize..range.end as usize
}

pub async fn read_model(store: &dyn Store, snapshot: &Snapshot) -> Model {
    Model::decode(&store.get(&snapshot.get_generation().unwrap().model.path).await.unwrap())
        .unwrap()
}

/// Calls `visit` on each entry that a search can reach, hidden or not.
pub async fn visit_entries(
    store: &dyn Store,
    snapshot: &Snapshot,
    mut visit: impl FnMut(Entry<'_>),
) {
    let generation = snapshot.get_generation().unwrap();
    let model = read_model(store, snapshot).await;
    for (shard, base) in generation.bases.iter().enumerate() {
        let clusters = model.get_shard_clusters(shard as ShardId);
        let mut add_entry = |entry: Entry<'_>| {
            let position = (entry.file_id, entry.row);
            assert!(clusters.contains(&entry.cluster), "{position:?} is in the wrong shard");
            visit(entry);
        };
        let bytes = store.get(&base.object.path).await.unwrap();
        let directory_start = bytes.len() - base.object.directory_size_bytes as usize;
        let directory = SegmentDirectory::decode(&bytes[directory_start..]).unwrap();
        let segments = directory.get_segments();
        assert_eq!(
            segments.iter().map(|info| u64::from(info.row_count)).sum::<u64>(),
            base.row_count
        );
        for info in segments {
            let section = RefineSection::open(&model, info, bytes.slice(to_usize(&info.refine)));
            section.unwrap().iter().for_each(&mut add_entry);
        }
        for delta in generation.get_shard_deltas(shard) {
            let bytes = store.get(&delta.object.path).await.unwrap();
            let directory_start = bytes.len() - delta.object.directory_size_bytes as usize;
            let directory = BlockDirectory::decode(&bytes[directory_start..]).unwrap();
            for block in directory.get_blocks(clusters.clone()) {
                let entries = Entries::decode_block(&model, bytes.slice(to_usize(&block.range)));
                entries.unwrap().iter().for_each(&mut add_entry);
            }
        }
    }
}

/// Asserts that the index reaches each live covered row exactly once and no other row, and that a
/// reader of the data files finds the same rows.
pub async fn check_snapshot(
    store: &dyn Store,
    snapshot: &Snapshot,
    live_rows: &Rows,
    deleted_rows: &Rows,
) {
    let mut indexed_rows = Rows::new();
    let add_entry = |entry: Entry<'_>| {
        let position = (entry.file_id, entry.row);
        if !snapshot.is_hidden(entry.id, entry.file_id, entry.row) {
            let previous = indexed_rows.insert(position, entry.id.into());
            assert_eq!(previous, None, "{position:?} is indexed twice");
        }
    };
    visit_entries(store, snapshot, add_entry).await;
    let covered_end = snapshot.get_covered_end();
    let expected: Vec<_> = live_rows.range(..(covered_end, 0)).collect();
    assert_eq!(indexed_rows.len(), expected.len());
    assert!(indexed_rows.iter().eq(expected));

    let deletion_vectors = snapshot.get_deletion_vectors(0..covered_end).await.unwrap();
    let is_deleted = |(&(file_id, row), id): (&(FileId, u32), &RowId)| {
        snapshot.is_hidden(id.into(), file_id, row)
            || deletion_vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
    };
    assert_eq!(live_rows.iter().find(|row| is_deleted(*row)), None);
    assert_eq!(deleted_rows.iter().find(|row| !is_deleted(*row)), None);
}
