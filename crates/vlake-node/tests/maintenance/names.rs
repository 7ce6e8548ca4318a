//! Tables and aliases share one namespace, also if a node stops between two steps. A call keeps its table.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, join_all};
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_api::{PurgeRequest, SampleRequest, UpdateTableRequest, VerifyRequest};
use vlake_catalog::bind_table;
use vlake_cluster::Role;
use vlake_core::{Environment, Error, ErrorKind, Result, RowId};
use vlake_storage::{Fault, LatencyProfile, RequestKind};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

/// They share a store with the tables [`TABLE`] and `scratch`, and have separate faults.
async fn start_nodes(seed: u64) -> [TestNode; 2] {
    let store = TestStore::new();
    let start =
        async |seed| store.create_handle().start_node_with(&[Role::Ingest], seed, true).await;
    let nodes = [start(2 * seed + 2).await, start(2 * seed + 3).await];
    for name in [TABLE, "scratch"] {
        create_table(&nodes[0], name, None).await.unwrap();
    }
    nodes
}

async fn create_table(node: &TestNode, name: &str, key: Option<&str>) -> Result<String> {
    let request = serde_json::from_value(json!({"name": name, "dimension": 8})).unwrap();
    Ok(node.node.create_table_with_reservation(request, key.map(String::from)).await?.uuid)
}

async fn drop_table(node: &TestNode, name: &str, key: Option<&str>) -> Result<()> {
    node.node.drop_table_with_reservation(name, key.map(String::from), |_| true).await
}

async fn set_alias(node: &TestNode, alias: &str, table: &str, key: Option<&str>) -> Result<()> {
    node.node.change_alias(alias, Some(table), key.map(String::from), |_| Ok(())).await
}

fn get_error_kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

/// No put of a log entry of `table` by `node` arrives before `duration` has passed.
fn hold_entries(node: &TestNode, table: &str, duration: Duration) {
    let (prefix, end) = (format!("{table}/log/0/"), Instant::now() + duration);
    node.store.0.set_fault_hook(move |request| {
        let is_entry =
            request.kind == RequestKind::PutIfAbsent && request.path.starts_with(&prefix);
        is_entry.then(|| Fault::Hold(sleep_until(end).boxed()))
    });
}

async fn run_later<T>(call: impl Future<Output = T>) -> T {
    sleep(SECOND).await;
    call.await
}

#[tokio::test(start_paused = true)]
async fn paused_creation_and_paused_drop_are_ordered_against_a_new_alias() {
    let [paused, other] = start_nodes(0).await;
    hold_entries(&paused, "new", 2 * SECOND);
    let change = run_later(set_alias(&other, "new", TABLE, None));
    let (creation, change) = future::join(create_table(&paused, "new", None), change).await;
    assert_eq!(get_error_kind(change), Some(ErrorKind::TableExists));
    assert_eq!(creation.unwrap(), other.node.get_table_status("new").await.unwrap().uuid);

    hold_entries(&paused, "new", 2 * SECOND);
    let change = run_later(set_alias(&other, "alias", "new", None));
    let (drop, change) = future::join(drop_table(&paused, "new", None), change).await;
    assert_eq!([drop, change].map(get_error_kind), [Some(ErrorKind::InvalidArgument), None]);
    other.node.get_table_status("new").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn paused_alias_change_is_ordered_against_a_creation_and_a_drop() {
    let [paused, other] = start_nodes(0).await;
    hold_entries(&paused, "_aliases", 2 * SECOND);
    let creation = run_later(create_table(&other, "new", None));
    let (change, creation) = future::join(set_alias(&paused, "new", TABLE, None), creation).await;
    creation.unwrap();
    assert_eq!(get_error_kind(change), Some(ErrorKind::TableExists));

    hold_entries(&paused, "_aliases", 2 * SECOND);
    let drop = run_later(drop_table(&other, "new", None));
    let (change, drop) = future::join(set_alias(&paused, "alias", "new", None), drop).await;
    assert_eq!([drop, change].map(get_error_kind), [None, Some(ErrorKind::TableNotFound)]);
}

#[tokio::test(start_paused = true)]
async fn reservation_of_a_dead_node_blocks_nothing() {
    let [dead, other] = start_nodes(0).await;
    hold_entries(&dead, "new", 3600 * SECOND);
    timeout(SECOND, create_table(&dead, "new", None)).await.unwrap_err();
    // The creation is ordered before the drop, and so cannot take effect after it.
    drop_table(&other, "new", None).await.unwrap();
    set_alias(&other, "new", TABLE, None).await.unwrap();

    hold_entries(&dead, "scratch", 3600 * SECOND);
    timeout(SECOND, drop_table(&dead, "scratch", None)).await.unwrap_err();
    set_alias(&other, "new", "scratch", None).await.unwrap();
    assert_eq!(other.node.list_tables().await.unwrap(), [TABLE, "scratch"]);
}

#[tokio::test(start_paused = true)]
async fn random_calls_on_a_faulty_store_keep_the_rules_of_aliases() {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    for seed in 0..20 {
        let nodes = start_nodes(seed).await;
        for (index, node) in (0..).zip(&nodes) {
            let rng = Mutex::new(Environment::for_test(2 * seed + index).create_rng());
            node.store.0.set_latency(Some(LatencyProfile::S3));
            node.store.0.set_fault_hook(move |_| {
                let rng = &mut *rng.lock();
                let delay = Duration::from_millis(rng.random_range(0..4000));
                Some(match rng.random_range(0..100) {
                    0 => Fault::FailAfterApply,
                    1 => Fault::ApplyLater(delay),
                    2 => Fault::PauseBefore(sleep(delay).boxed()),
                    _ => return None,
                })
            });
        }
        let (mut rng, mut success_count) = (Environment::for_test(100 + seed).create_rng(), 0);
        for round in 0..15 {
            let calls = (0..4).map(|index| {
                let [name, table] = [(); 2].map(|()| NAMES[rng.random_range(0..NAMES.len())]);
                let (node, kind) = (&nodes[index % 2], rng.random_range(0..6));
                async move {
                    match kind {
                        0 | 1 => create_table(node, name, None).await.map(drop),
                        2 => drop_table(node, name, None).await,
                        3 => node.node.change_alias(name, None, None, |_| Ok(())).await,
                        _ => set_alias(node, name, table, None).await,
                    }
                }
            });
            success_count += join_all(calls).await.iter().filter(|it| it.is_ok()).count();
            sleep(10 * SECOND).await;
            let read = async || {
                let node = &nodes[0].node;
                future::try_join(node.list_tables(), node.list_aliases()).await
            };
            let (tables, aliases) = loop {
                if let Ok(names) = read().await {
                    break names;
                }
            };
            for alias in aliases {
                let is_valid = tables.contains(&alias.table) && !tables.contains(&alias.alias);
                assert!(is_valid, "seed {seed}, round {round}: {alias:?} beside {tables:?}");
            }
        }
        assert!(success_count >= 5, "seed {seed}: {success_count} calls have succeeded");
        join_all(nodes.iter().map(|it| it.node.stop())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn alias_changes_only_from_the_table_that_was_authorized() {
    for table in [Some(TABLE), None] {
        let [paused, other] = start_nodes(0).await;
        set_alias(&other, "alias", TABLE, None).await.unwrap();
        let authorize = |current: &str| match current {
            TABLE => Ok(()),
            _ => Err(Error::new(ErrorKind::PermissionDenied, current)),
        };
        hold_entries(&paused, "_aliases", 2 * SECOND);
        let limited_change = paused.node.change_alias("alias", table, None, authorize);
        let change = run_later(set_alias(&other, "alias", "scratch", None));
        let results = <[_; 2]>::from(future::join(limited_change, change).await);
        assert_eq!(results.map(get_error_kind), [Some(ErrorKind::PermissionDenied), None]);
        assert_eq!(other.node.list_aliases().await.unwrap()[0].table, "scratch");
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_repeats_succeed_after_an_alias_has_replaced_their_table() {
    let mut uuids = Vec::new();
    for node in &start_nodes(0).await {
        uuids.push(create_table(node, "old", Some("1")).await.unwrap());
        set_alias(node, "search", "old", Some("2")).await.unwrap();
        set_alias(node, "search", TABLE, Some("3")).await.unwrap();
        drop_table(node, "old", Some("4")).await.unwrap();
        set_alias(node, "old", TABLE, Some("5")).await.unwrap();
        assert_eq!(node.node.list_tables().await.unwrap(), [TABLE, "scratch"]);
    }
    assert_eq!(uuids[0], uuids[1]);
}

#[tokio::test(start_paused = true)]
async fn keyed_change_of_the_settings_has_one_answer_after_its_snapshot_has_expired() {
    let node = TestNode::start(&Role::ALL).await;
    let set_attribute = async |name: &str| {
        let request =
            UpdateTableRequest { attributes: Some(vec![name.into()]), ..Default::default() };
        node.node.update_table(TABLE, request, Some(name.into())).await.unwrap()
    };
    let first_status = set_attribute("owner").await;
    set_attribute("year").await;
    node.append_rows(0..1).await;
    node.expire_history().await;
    assert!(node.get_status().await.oldest_snapshot > first_status.snapshot);
    assert_eq!(set_attribute("owner").await, first_status);
}

#[tokio::test(start_paused = true)]
async fn cursors_of_a_purge_and_of_verify_are_refused_by_another_table() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    // A part of a purge has 1,024 files.
    for id in 0..1025 {
        node.append_rows(id..id + 1).await;
        node.node.delete("scratch", vec![RowId::Int64(id)], None).await.unwrap();
    }
    node.node.request_rebuild("scratch", None).await.unwrap();
    let purge =
        |table, cursor| node.node.purge_table(table, PurgeRequest { cursor, ..Default::default() });
    let cursor = purge(TABLE, Some("start".into())).await.unwrap().next_cursor;
    assert!(cursor.is_some());
    assert_eq!(
        get_error_kind(purge("scratch", cursor.clone()).await),
        Some(ErrorKind::TableNotFound)
    );
    assert_eq!(purge(TABLE, cursor).await.unwrap().next_cursor, None);

    let verify = |table, cursor| node.node.verify_part(table, VerifyRequest { cursor });
    let cursor = verify(TABLE, Some("start".into())).await.unwrap().next_cursor;
    assert_eq!(
        get_error_kind(verify("scratch", cursor.clone()).await),
        Some(ErrorKind::TableNotFound)
    );
    verify(TABLE, cursor).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn bound_call_and_later_page_of_a_sample_reach_no_later_table_of_their_name() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    node.append_rows(0..1).await;
    let status = node.get_status().await;
    node.node.drop_table(TABLE, None).await.unwrap();
    node.create_table(TABLE).await;
    for id in 0..3 {
        node.append_rows(id..id + 1).await;
    }
    let uuid = u128::from_str_radix(&status.uuid, 16).unwrap();
    let delete = bind_table(TABLE, uuid, node.node.delete(TABLE, vec![RowId::Int64(0)], None));
    assert_eq!(get_error_kind(delete.await), Some(ErrorKind::TableNotFound));
    let request = SampleRequest { snapshot: Some(status.snapshot), limit: None };
    node.node.sample_rows(TABLE, request).await.unwrap_err();
    assert_eq!(node.get_status().await.tombstone_count, 0);
}

#[tokio::test(start_paused = true)]
async fn table_keeps_its_name_while_the_log_of_aliases_is_unreadable() {
    let [creator, _] = start_nodes(0).await;
    let store = creator.store.create_handle();
    store.0.set_fault_hook(|it| {
        (it.kind == RequestKind::Get && it.path.starts_with("_aliases/log/"))
            .then_some(Fault::FailAsUnreadable)
    });
    let node = store.start_node_with(&[Role::Ingest], 9, true).await;
    assert_eq!(node.node.resolve_alias(TABLE).await.unwrap(), None);
}
