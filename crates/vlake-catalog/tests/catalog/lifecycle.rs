//! Creating, listing and dropping tables, and the paths that may be registered.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, pending};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, CatalogOptions, Operation, TableSettings};
use vlake_core::{Deadline, Environment, ErrorKind};
use vlake_storage::{Fault, LatencyProfile, LimitedStore, Request, RequestKind, Store};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn one_of_two_concurrent_creations_wins() {
    let fixture = Fixture::new().await;
    let (first, second) = (fixture.start_node().await, fixture.start_node().await);
    let create = async |node: &Node| {
        get_error_kind(node.catalog.create_table("new", TableSettings::new(4), None).await)
    };
    let (mut injection, resume) = first.pause_once(is_log_put);
    let overtake = async {
        injection.wait_until_triggered().await;
        (create(&second).await, drop(resume)).0
    };
    assert_eq!(join(create(&first), overtake).await, (Some(ErrorKind::TableExists), None));
}

#[tokio::test(start_paused = true)]
async fn creation_and_drop_succeed_when_their_put_is_stored_but_reports_an_error() {
    let node = Fixture::new().await.start_node().await;
    let drop_injection = node.inject_once(is_log_put, Fault::FailAfterApply);
    node.catalog.drop_table(TABLE, None).await.unwrap();
    let creation_injection = node.inject_once(is_log_put, Fault::FailAfterApply);
    node.catalog.create_table(TABLE, TableSettings::new(4), None).await.unwrap();
    assert!(drop_injection.is_triggered() && creation_injection.is_triggered());
    assert_eq!(node.get_head().await.get_id(), 3);
}

#[tokio::test(start_paused = true)]
async fn repeated_drop_with_a_key_does_not_drop_the_new_table() {
    let catalog = Fixture::new().await.start_node().await.catalog;
    let (drop_key, creation_key) = (create_key("drop", 1), create_key("create", 2));
    for _ in 0..2 {
        catalog.drop_table(TABLE, Some(&drop_key)).await.unwrap();
        catalog.create_table(TABLE, TableSettings::new(4), Some(&creation_key)).await.unwrap();
    }
    let reused = catalog.drop_table(TABLE, Some(&create_key("create", 3))).await;
    assert_eq!(get_error_kind(reused), Some(ErrorKind::IdempotencyKeyReused));
    assert_eq!(catalog.open_table(TABLE).await.unwrap().get_cached_head().unwrap().get_id(), 3);
}

#[tokio::test(start_paused = true)]
async fn keys_of_drops_and_creations_outlive_any_number_of_later_tables() {
    let fixture = Fixture::new().await;
    let replace_table = async |node: &Node, round: usize| {
        let (drop_key, creation_key) = (format!("drop-{round}"), format!("create-{round}"));
        node.catalog.drop_table(TABLE, Some(&create_key(&drop_key, 1))).await.unwrap();
        let (settings, key) = (TableSettings::new(round), create_key(&creation_key, 2));
        let created = node.catalog.commit_creation(TABLE, settings, &[], Some(&key)).await.unwrap();
        (created.get_id(), created.get_uuid(), created.get_settings().dimension)
    };
    let (node, mut answers) = (fixture.start_node().await, Vec::new());
    for round in 1..=100 {
        answers.push(replace_table(&node, round).await);
        node.append(&[7]).await;
    }
    let head_id = node.get_head().await.get_id();
    // The second pass is on a log without pointers, as release 0.1.0 wrote it.
    for _ in 0..2 {
        let cold = fixture.start_node().await;
        for (round, expected) in (1..).zip(&answers) {
            let read_count = cold.store.get_totals(RequestKind::Get).request_count;
            assert_eq!(replace_table(&cold, round).await, *expected);
            let read_count = cold.store.get_totals(RequestKind::Get).request_count - read_count;
            assert!(round == 1 || read_count < 20, "{read_count} reads");
        }
        assert_eq!((cold.get_head().await.get_id(), cold.read_ids().await), (head_id, vec![7]));
        for path in fixture.list_paths("/log/keys/").await {
            fixture.store.delete(&path).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn key_of_a_dropped_table_commits_nothing_until_it_expires() {
    for is_collected in [false, true] {
        let fixture = Fixture::new().await;
        let node = fixture.start_node().await;
        let commit_key = async |node: &Node, index: usize| {
            let (head, key) = (node.get_head().await, create_key(&format!("key-{index}"), 1));
            get_error_kind(
                node.table.commit_with_key(&head, Operation::RequestRebuild, Some(&key)).await,
            )
        };
        // The first keys of each table move into its key index.
        for index in 0..60 {
            assert_eq!(commit_key(&node, index).await, None);
            if index % 30 == 29 {
                node.catalog.drop_table(TABLE, None).await.unwrap();
                node.catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
            }
        }
        if is_collected {
            node.expire_history().await;
            assert_eq!(fixture.list_paths(".keys").await, [""; 0]);
        }
        let nodes = [node, fixture.start_node().await];
        for (node, index) in nodes.iter().flat_map(|node| (0..60).map(move |index| (node, index))) {
            assert_eq!(
                commit_key(node, index).await,
                Some(ErrorKind::IdempotencyKeyReused),
                "{index}"
            );
        }
        assert_eq!(commit_key(&nodes[1], 60).await, None);
        sleep(fixture.options.key_retention + Duration::from_secs(5)).await;
        assert_eq!(commit_key(&nodes[0], 0).await, None);
        assert_eq!(commit_key(&nodes[1], 59).await, None);
    }
}

/// Drops `table_count` tables of `commit_count` keyed commits each. A new node on a store with S3's
/// latency must then commit a new key within one call, and refuse the first key of each table.
async fn check_first_keyed_commit(table_count: usize, commit_count: usize, is_collected: bool) {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    let commit_key = async |node: &Node, index: usize| {
        let (head, key) = (node.get_head().await, create_key(&format!("key-{index}"), 1));
        get_error_kind(
            node.table.commit_with_key(&head, Operation::RequestRebuild, Some(&key)).await,
        )
    };
    let key_count = table_count * commit_count;
    for index in 0..key_count {
        assert_eq!(commit_key(&node, index).await, None);
        if (index + 1) % commit_count == 0 {
            node.catalog.drop_table(TABLE, None).await.unwrap();
            node.catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
        }
    }
    if is_collected {
        node.expire_history().await;
    }
    let node = fixture.start_node().await;
    node.store.set_latency(Some(LatencyProfile::S3));
    let outcome = timeout(Deadline::CALL_TIMEOUT, commit_key(&node, key_count)).await;
    assert_eq!(outcome.expect("the first keyed commit has timed out"), None);
    for index in (0..key_count).step_by(commit_count) {
        assert_eq!(commit_key(&node, index).await, Some(ErrorKind::IdempotencyKeyReused));
    }
}

#[tokio::test(start_paused = true)]
async fn first_keyed_commit_after_200_drops_ends_within_one_call() {
    check_first_keyed_commit(200, 3, false).await;
}

/// An open bug: see journal/bugs/commits/dropped-table-blocks-keyed-writes.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the first keyed commit has timed out")]
async fn first_keyed_commit_after_the_collection_of_a_long_table_ends_within_one_call() {
    check_first_keyed_commit(1, 6000, true).await;
}

#[tokio::test(start_paused = true)]
async fn table_is_not_created_with_the_name_of_an_object() {
    let fixture = Fixture::new().await;
    fixture.store.put("genome", "foreign".into()).await.unwrap();
    let result = fixture.create_catalog().create_table("genome", TableSettings::new(4), None).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidArgument));
    assert!(fixture.store.list_all("genome").await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn table_is_not_created_over_foreign_objects() {
    let fixture = Fixture::new().await;
    let catalog = fixture.start_node().await.catalog;
    let create = async |name| catalog.create_table(name, TableSettings::new(4), None).await;
    for name in ["markers/1", "clock", "data/a.parquet", "objects/a/b", "log/0/000/1", "log"] {
        let path = format!("genome/{name}");
        fixture.store.put(&path, "foreign".into()).await.unwrap();
        let error = create("genome").await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains(&path), "{error}");
        assert_eq!(fixture.store.list_all("genome").await.unwrap().len(), 1);
        fixture.store.delete(&path).await.unwrap();
    }
    fixture.store.put("genome/raw/a.parquet", "foreign".into()).await.unwrap();
    create("genome").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn paused_writer_cannot_commit_to_a_table_that_was_dropped_and_created_again() {
    let fixture = Fixture::new().await;
    let (writer, other) = (fixture.start_node().await, fixture.start_node().await);
    let old_head = writer.get_head().await;
    let append = writer.stage_append(&[1]).await;
    other.catalog.drop_table(TABLE, None).await.unwrap();
    other.catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
    other.append(&[2]).await;
    for operation in [Operation::Delete { ids: create_ids([2]) }, append] {
        let result = writer.table.commit(&old_head, operation).await;
        assert_eq!(get_error_kind(result), Some(ErrorKind::TableNotFound));
    }
    assert_ne!(writer.get_head().await.get_uuid(), old_head.get_uuid());
    assert_eq!(
        get_error_kind(writer.table.get_snapshot(1).await),
        Some(ErrorKind::SnapshotExpired)
    );
    assert_eq!(writer.read_ids().await, [2]);
}

#[tokio::test(start_paused = true)]
async fn write_that_committed_just_before_a_drop_is_not_reported_as_rejected() {
    let fixture = Fixture::new().await;
    let (writer, other) = (fixture.start_node().await, fixture.start_node().await);
    let lost_response = Fault::PauseAfter(futures::future::pending().boxed());
    let mut injection = writer.inject_once(is_log_put, lost_response);
    let replace_table = async {
        injection.wait_until_triggered().await;
        other.catalog.drop_table(TABLE, None).await.unwrap();
        other.catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
    };
    let (receipt, ()) = join(writer.append(&[1, 2]), replace_table).await;
    assert_eq!((receipt.snapshot, receipt.row_count), (2, 2));
    assert_eq!(writer.get_head().await.get_id(), 4);
}

#[tokio::test(start_paused = true)]
async fn files_of_a_dropped_table_go_after_its_own_retention() {
    for is_created_again in [false, true] {
        let fixture = Fixture::new().await;
        let node = fixture.start_node().await;
        node.append(&[1]).await;
        node.rebuild().await;
        sleep(RETENTION * 3).await;
        node.catalog.drop_table(TABLE, None).await.unwrap();
        if is_created_again {
            node.catalog.create_table(TABLE, create_settings(Duration::ZERO), None).await.unwrap();
            node.append(&[2]).await;
        }
        let catalog = node.catalog.clone();
        let _task =
            node.environment.spawn_scoped(async move { catalog.run_garbage_collection().await });
        sleep(RETENTION).await;
        assert_eq!(fixture.list_paths("/data/1/").await.len(), 1);
        sleep(Duration::from_secs(3 + 5)).await;
        assert_eq!(fixture.list_paths("/1/").await, [""; 0]);
        assert_eq!(fixture.list_paths(".parquet").await.len(), usize::from(is_created_again));
    }
}

#[tokio::test(start_paused = true)]
async fn drop_during_a_background_round_does_not_delay_the_next() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    let catalog = node.catalog.clone();
    let _task =
        node.environment.spawn_scoped(async move { catalog.run_garbage_collection().await });
    node.append(&[1]).await;
    sleep(RETENTION * 3 + Duration::from_secs(1)).await;
    // An idle table has no rounds.
    node.delete(&[2]).await;
    let (mut injection, resume) = node.pause_once(|request| request.path.contains("/clock-"));
    injection.wait_until_triggered().await;
    node.catalog.drop_table(TABLE, None).await.unwrap();
    drop(resume);
    sleep(RETENTION + Duration::from_secs(3 + 5)).await;
    assert_eq!(fixture.list_paths(".parquet").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn other_nodes_see_creations_and_drops_at_once() {
    let fixture = Fixture::new().await;
    let (first, second) = (fixture.start_node().await.catalog, fixture.start_node().await.catalog);
    fixture.store.put("raw/log/file", "".into()).await.unwrap();
    assert_eq!(get_error_kind(second.open_table("audio").await), Some(ErrorKind::TableNotFound));
    first.create_table("audio", TableSettings::new(4), None).await.unwrap();
    assert_eq!(second.list_tables().await.unwrap(), ["audio", TABLE]);
    first.drop_table("audio", None).await.unwrap();
    assert_eq!(second.list_tables().await.unwrap(), [TABLE]);
    assert_eq!(
        get_error_kind(second.drop_table("audio", None).await),
        Some(ErrorKind::TableNotFound)
    );
    first.create_table("audio", TableSettings::new(4), None).await.unwrap();
    second.open_table("audio").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn invalid_names_and_settings_are_rejected() {
    let catalog = Fixture::new().await.start_node().await.catalog;
    for name in ["", "..", "a/b", "_cluster", "-a", "a b", "é", &"a".repeat(129)] {
        let result = catalog.create_table(name, TableSettings::new(4), None).await;
        assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidArgument), "{name}");
        assert_eq!(get_error_kind(catalog.open_table(name).await), Some(ErrorKind::TableNotFound));
    }
    let same_columns = TableSettings { id_column: "vector".to_owned(), ..TableSettings::new(4) };
    for settings in [TableSettings::new(0), TableSettings::new(4097), same_columns] {
        let result = catalog.create_table("new", settings, None).await;
        assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidArgument));
    }
}

#[tokio::test(start_paused = true)]
async fn longest_retention_never_expires_a_snapshot() {
    let node = Fixture::new().await.start_node().await;
    let table =
        node.catalog.create_table("new", create_settings(Duration::MAX), None).await.unwrap();
    table.commit(&table.get_cached_head().unwrap(), Operation::RequestRebuild).await.unwrap();
    sleep(Duration::from_secs(100_000)).await;
    assert_eq!(table.collect_garbage().await.unwrap().oldest_snapshot, 1);
}

#[tokio::test(start_paused = true)]
async fn registered_paths_are_canonical_and_outside_managed_directories() {
    let catalog = Fixture::new().await.start_node().await.catalog;
    let resolve = async |path: &str| catalog.resolve_registered_paths(&[path.to_owned()]).await;
    assert_eq!(resolve("./raw//data/./a.parquet").await.unwrap(), ["raw/data/a.parquet"]);
    assert_eq!(resolve("media/a.parquet").await.unwrap(), ["media/a.parquet"]);
    let of_future_table = "raw/data/1/0/5-0123456789abcdef.parquet";
    let managed = ["./media//data/a.parquet", "media/log/a", "_cluster/secret", of_future_table];
    let managed = managed.into_iter().chain(["_staging/a.parquet", "_checks/a.parquet"]);
    // Only the store knows its sources, and rejects the path of any other location.
    assert_eq!(resolve("s3://lake//a/./b").await.unwrap(), ["s3://lake/a/b"]);
    assert_eq!(resolve("file:///etc/a").await.unwrap(), ["/etc/a"]);
    for path in ["", ".", "/", "/etc/../a", "raw/../a", "s3://lake/../a", "gs://lake/a", "a\n"]
        .into_iter()
        .chain(managed)
    {
        assert_eq!(get_error_kind(resolve(path).await), Some(ErrorKind::InvalidArgument), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_put_of_the_name_record_costs_a_creation_a_fraction_of_the_deadline() {
    let (node, environment) = (Fixture::new().await.start_node().await, Environment::for_test(0));
    node.store.declare_blocking_reads();
    let is_record = |request: &Request<'_>| request.path == "_tables/new";
    let injection = node.inject_once(is_record, Fault::PauseBefore(pending().boxed()));
    let store = Arc::new(LimitedStore::new(node.store.clone(), environment.clone()));
    let catalog = Catalog::new(environment, store, None, CatalogOptions::default());
    let creation = catalog.create_table("new", TableSettings::new(4), None);
    timeout(Duration::from_secs(1), creation).await.expect("the put is hedged").unwrap();
    assert!(injection.is_triggered());
    assert_eq!(node.store.list_all("_tables").await.unwrap().len(), 1);
}

/// A replay starts from a checkpoint's snapshot, at which that checkpoint was not published yet.
#[tokio::test(start_paused = true)]
async fn new_node_replays_reservations_that_overlap_a_checkpoint() {
    let fixture = Fixture::new().await;
    let create_tables = async |writer_index| {
        let node = fixture.start_node().await;
        node.store.set_latency(Some(LatencyProfile::S3));
        for table_index in 0..20 {
            let (name, settings) =
                (format!("table-{writer_index}-{table_index}"), create_settings(RETENTION));
            let creation =
                node.catalog.commit_reserved_creation(&name, settings, &[], None, Deadline::NONE);
            creation.await.unwrap();
            fixture.create_catalog().read_aliases().await.unwrap();
        }
    };
    join_all((0..4).map(create_tables)).await;
}
