//! The memory of the rows that were deleted by position.

use std::sync::Arc;

use roaring::RoaringBitmap;
use vlake_catalog::{CatalogOptions, DataFile, Operation, Replacement};
use vlake_core::FileId;

use crate::harness::*;

const FILE_COUNT: FileId = 8;
const FILE_ROW_COUNT: u32 = 1_000_000;

async fn start_node_with_large_files(cache_size_bytes: usize) -> Node {
    let options = CatalogOptions { cache_size_bytes, ..CatalogOptions::default() };
    let node = Fixture::with_options(0, options, RETENTION).await.start_node().await;
    for _ in 0..FILE_COUNT {
        let file = node.get_index().stage_file(&node.get_head().await, &[0]).await.unwrap();
        let files = vec![DataFile { row_count: FILE_ROW_COUNT, ..file }];
        node.commit(Operation::Append { files }).await.unwrap();
    }
    node
}

/// Deletes one row in `step` of each file, from `start` on.
async fn delete_rows(node: &Node, start: u32, step: usize) {
    let rows = RoaringBitmap::from_iter((start..FILE_ROW_COUNT).step_by(step));
    let deleted_rows = (0..FILE_COUNT).map(|file_id| (file_id, rows.clone())).collect();
    let replacement = Arc::new(Replacement { deleted_rows, ..Replacement::default() });
    let operation = Operation::ReplaceFiles {
        files: Vec::new(),
        is_registration: true,
        replacement,
        limits: None,
    };
    node.commit(operation).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn recent_snapshots_share_the_positions_of_a_large_delete() {
    let node = start_node_with_large_files(1 << 30).await;
    delete_rows(&node, 0, 10).await;
    for index in 0..60 {
        delete_rows(&node, 10 * index + 1, 100_000).await;
    }
    let head = node.get_head().await;
    let head_size_bytes = head.get_position_size_bytes();
    assert!(head_size_bytes > (FILE_COUNT * FILE_ROW_COUNT / 8) as usize);
    assert!(node.table.measure_tombstone_bytes() < 3 * head_size_bytes);
    for (id, row_count) in [(head.get_id(), 100_600), (head.get_id() - 50, 100_100)] {
        let snapshot = node.table.get_snapshot(id).await.unwrap();
        assert_eq!(snapshot.get_deletion_vectors(3..4).await.unwrap()[&3].len(), row_count);
    }
}

#[tokio::test(start_paused = true)]
async fn recent_snapshots_hold_a_bounded_size_of_replaced_positions() {
    let mut sizes = Vec::new();
    for cache_size_bytes in [1 << 30, 100 << 10] {
        let node = start_node_with_large_files(cache_size_bytes).await;
        for start in 0..16 {
            delete_rows(&node, start, 100).await;
        }
        for _ in 0..4 {
            node.append(&[-1]).await;
        }
        let head_size_bytes = node.get_head().await.get_position_size_bytes();
        sizes.push(node.table.measure_tombstone_bytes() - head_size_bytes);
    }
    assert!(sizes[0] > 4 << 20 && sizes[1] <= 100 << 10, "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn readers_share_stored_deletion_vectors_until_a_fold_changes_them() {
    let node = Fixture::new().await.start_node().await;
    node.append(&[1, 2, 3]).await;
    node.delete(&[1]).await;
    node.rebuild().await;
    let first = node.get_head().await.share_stored_deletion_vectors(0..8).await.unwrap();
    node.append(&[4]).await;
    node.delete(&[2]).await;
    let second = node.get_head().await.share_stored_deletion_vectors(0..8).await.unwrap();
    assert!(std::ptr::eq(first.get_rows(0).unwrap(), second.get_rows(0).unwrap()));
    node.rebuild().await;
    let third = node.get_head().await.share_stored_deletion_vectors(0..1).await.unwrap();
    assert_eq!([first.get_rows(0), third.get_rows(0)], [Some(&[0].into()), Some(&[0, 1].into())]);
}
