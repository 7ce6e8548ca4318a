//! Stores with hundreds of tables.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_storage::{Fault, RequestKind};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn background_work_opens_few_tables_at_once_and_stalled_tables_block_no_other_one() {
    const TABLE_COUNT: usize = 300;
    let fixture = Fixture::new().await;
    let (creator, node) = (fixture.create_catalog(), fixture.start_node().await);
    let mut tables = Vec::new();
    for name in (0..TABLE_COUNT).map(|index| format!("table{index}")) {
        creator.create_table(&name, create_settings(RETENTION), None).await.unwrap();
        tables.push(node.catalog.open_log(&name).await.unwrap());
    }
    let read_tables = Arc::new(Mutex::new(BTreeSet::new()));
    let hook_tables = read_tables.clone();
    node.store.set_fault_hook(move |request| {
        let (name, path) = request.path.split_once('/').filter(|it| it.0.starts_with("table"))?;
        (request.kind == RequestKind::Get && path.starts_with("log/")).then(|| {
            hook_tables.lock().insert(name.to_owned());
            Fault::Hold(future::pending().boxed())
        })
    });
    let _heads = Vec::from_iter(tables.iter().map(|table| table.watch_head()));
    let catalog = node.catalog.clone();
    let _task =
        node.environment.spawn_scoped(async move { catalog.run_garbage_collection().await });
    sleep(Duration::from_millis(1500)).await;
    let opened_count = read_tables.lock().len();
    assert!((1..=64).contains(&opened_count), "{opened_count} tables are being opened");
    sleep(Duration::from_secs(25)).await;
    assert_eq!(read_tables.lock().len(), TABLE_COUNT);
}
