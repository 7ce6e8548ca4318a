//! Logs with lost entries, and logs that mix the entries of two copies of a store.

use vlake_core::ErrorKind;
use vlake_storage::Store;

use crate::harness::*;

fn format_entry_path(id: u64) -> String {
    format!("{TABLE}/log/0/000/{id}")
}

#[tokio::test(start_paused = true)]
async fn verify_reports_every_gap_in_the_log() {
    // Near the head, among the expired entries, and at the end of the log.
    for (entry_count, lost_ids) in [(7, 3..=5), (8, 3..=5), (100, 2..=2), (100, 9..=70), (6, 5..=6)]
    {
        let fixture = Fixture::new().await;
        let warm = fixture.start_node().await;
        while warm.get_head().await.get_id() < entry_count {
            warm.delete(&[1]).await;
        }
        if entry_count == 100 {
            warm.expire_history().await;
        }
        for id in lost_ids.clone() {
            fixture.store.delete(&format_entry_path(id)).await.unwrap();
        }
        let mut tables = vec![warm.table];
        if *lost_ids.end() < entry_count {
            tables.push(fixture.create_catalog().open_log(TABLE).await.unwrap());
        }
        let (first, last) = lost_ids.into_inner();
        let expected = format!("gap from entry {first} ({}) to {last}", format_entry_path(first));
        for table in tables {
            let problems = table.verify().await.unwrap().problems;
            assert!(problems.iter().any(|it| it.contains(&expected)), "{expected}: {problems:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn entry_from_a_diverged_copy_of_the_store_is_not_applied() {
    let (live, copy) = (Fixture::new().await, Fixture::new().await);
    let (live_node, copy_node) = (live.start_node().await, copy.start_node().await);
    live_node.append(&[1]).await;
    live_node.delete(&[2]).await;
    // The fixtures have the same seeds, so this node draws other nonces.
    copy.start_node().await.append(&[2]).await;
    let path = format_entry_path(3);
    copy.store.put(&path, live.store.get(&path).await.unwrap()).await.unwrap();
    assert_eq!(get_error_kind(copy_node.table.get_fresh_head().await), Some(ErrorKind::Corrupt));
    let problems = copy_node.table.verify().await.unwrap().problems;
    assert!(problems[0].contains("different copies of the store"), "{problems:?}");
}
