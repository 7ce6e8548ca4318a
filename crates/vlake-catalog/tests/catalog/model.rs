//! Random schedules of writers, indexers, readers and collectors on faulty stores and networks,
//! compared with a model that only lists the acknowledged writes.
//!
//! `VLAKE_MODEL_SEEDS=START..END` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::sleep;
use vlake_catalog::{CatalogOptions, LoadChange, LoadPart, Operation, Receipt, Snapshot};
use vlake_cluster::Role;
use vlake_core::{Error, ErrorKind, Result, SnapshotId};
use vlake_storage::{Fault, LatencyProfile};

use crate::harness::{Fixture, Node, create_ids, create_key};
use crate::loads::create_begin;
use crate::toy_index::{Row, SHARD_COUNT, ToyIndex};

const WRITE_COUNT: u64 = 25;
const ID_COUNT: i64 = 40;
const LOAD_PART_COUNT: u64 = 8;

struct Write {
    receipt: Receipt,
    deleted_ids: Vec<i64>,
    added_ids: Option<Vec<i64>>,
}

#[derive(Default)]
struct History {
    writes: Mutex<Vec<Write>>,
    reads: Mutex<Vec<(SnapshotId, Vec<Row>)>>,
    /// The newest snapshot that any finished call has returned.
    newest_snapshot: AtomicU64,
    is_stopped: AtomicBool,
    /// How often each operation and each kind of error occurred.
    event_counts: Mutex<BTreeMap<String, u64>>,
}

impl History {
    fn count_event(&self, name: impl ToString) {
        *self.event_counts.lock().entry(name.to_string()).or_default() += 1;
    }

    fn get_expected_rows(&self, snapshot: SnapshotId) -> Vec<Row> {
        let writes = self.writes.lock();
        let writes = || writes.iter().filter(|write| write.receipt.snapshot <= snapshot);
        let mut rows = Vec::new();
        for write in writes() {
            let (file_id, ids) = (write.receipt.first_file_id, write.added_ids.iter().flatten());
            rows.extend(ids.zip(0..).map(|(&id, position)| Row { file_id, position, id }));
        }
        for write in writes() {
            let end = write.receipt.first_file_id;
            rows.retain(|row| row.file_id >= end || !write.deleted_ids.contains(&row.id));
        }
        rows.sort();
        rows
    }

    /// Panics unless the contract allows the error of a step that began on `snapshot`.
    async fn check_error(&self, node: &Node, snapshot: Option<&Snapshot>, mut error: Error) {
        if let Some(snapshot) = snapshot {
            // The scratch objects of an abandoned build go at once.
            if error.kind() == ErrorKind::ObjectNotFound && error.to_string().contains("scratch") {
                return;
            }
            error = node.table.explain_read_error(snapshot, error).await;
        }
        use ErrorKind::{Conflict, Fenced, SnapshotExpired, Unavailable};
        assert!(
            matches!(error.kind(), Conflict | Fenced | SnapshotExpired | Unavailable),
            "{error}"
        );
        self.count_event(format!("{:?}", error.kind()));
    }
}

/// Mostly short, and sometimes longer than the retention and the staging grace.
fn draw_delay(rng: &mut impl RngExt) -> Duration {
    Duration::from_millis(if rng.random_ratio(1, 25) { 9000 } else { rng.random_range(0..600) })
}

fn inject_faults(fixture: &Fixture, nodes: &[Node]) {
    for node in nodes {
        let rng = Mutex::new(node.environment.create_rng());
        let period = rng.lock().random_range(60..600);
        node.store.set_latency(rng.lock().random_bool(0.5).then_some(LatencyProfile::S3));
        node.store.set_fault_hook(move |_| {
            let rng = &mut *rng.lock();
            Some(match rng.random_range(0..period) {
                0 => Fault::Fail,
                1 => Fault::FailAfterApply,
                2 => Fault::ApplyLater(draw_delay(rng)),
                3 => Fault::Reject,
                4 => Fault::PauseBefore(sleep(draw_delay(rng)).boxed()),
                5 => Fault::PauseAfter(sleep(draw_delay(rng)).boxed()),
                _ => return None,
            })
        });
    }
    let rng = Mutex::new(nodes[0].environment.create_rng());
    fixture.network.set_link_hook(move |_, _| {
        let rng = &mut *rng.lock();
        match rng.random_range(0..30) {
            0 => None,
            1 | 2 => Some(draw_delay(rng) * 4),
            _ => Some(Duration::from_millis(1)),
        }
    });
}

/// Repeats each write with its idempotency key, on any node, until it is acknowledged.
async fn run_writer(history: &History, nodes: &[Node], writer_index: usize) {
    let mut rng = nodes[0].environment.create_rng();
    for write_index in 0..WRITE_COUNT {
        let name = format!("{writer_index}-{write_index}");
        let id_count = if rng.random_ratio(1, 20) { 300 } else { rng.random_range(1..5) };
        let ids: Vec<i64> =
            (0..id_count).map(|_| rng.random_range(0..ID_COUNT * id_count)).collect();
        let kind = rng.random_range(0..5);
        let newest_snapshot = history.newest_snapshot.load(Ordering::Relaxed);
        let mut receipts = Vec::new();
        while receipts.is_empty() || rng.random_ratio(1, 5) {
            let node = &nodes[rng.random_range(0..nodes.len())];
            match commit_write(node, &name, kind, &ids, draw_delay(&mut rng)).await {
                Ok(receipt) => receipts.push(receipt),
                Err(error) => history.check_error(node, None, error).await,
            }
        }
        let receipt = receipts[0];
        assert!(receipts.iter().all(|other| *other == receipt), "{receipts:?}");
        assert!(receipt.snapshot > newest_snapshot);
        history.newest_snapshot.fetch_max(receipt.snapshot, Ordering::Relaxed);
        let deleted_ids = if kind < 2 { ids.clone() } else { Vec::new() };
        history.writes.lock().push(Write {
            receipt,
            deleted_ids,
            added_ids: (kind > 0).then_some(ids),
        });
    }
}

async fn commit_write(
    node: &Node,
    name: &str,
    kind: u32,
    ids: &[i64],
    delay: Duration,
) -> Result<Receipt> {
    let (head, index) = (node.table.get_fresh_head().await?, node.get_index());
    let deleted = create_ids(ids.iter().copied());
    let operation = match kind {
        0 => Operation::Delete { ids: deleted },
        1 => Operation::Upsert { ids: deleted, files: vec![index.stage_file(&head, ids).await?] },
        2 => Operation::RegisterFiles {
            files: vec![index.write_file(format!("raw/{name}.parquet").into(), ids).await?],
        },
        _ => Operation::Append { files: vec![index.stage_file(&head, ids).await?] },
    };
    sleep(delay).await;
    node.table.commit_with_key(&head, operation, Some(&create_key(name, 1))).await
}

/// Two clients send random parts of one load, which has one row in each, and take it from each other.
async fn run_load(history: &History, nodes: &[Node]) {
    let commit_change = async |name: &str, operation: Operation| {
        let mut rng = nodes[0].environment.create_rng();
        loop {
            let table = &nodes[rng.random_range(0..nodes.len())].table;
            let (operation, key) = (operation.clone(), create_key(name, 1));
            let Ok(head) = table.get_fresh_head().await else { continue };
            match table.commit_with_key(&head, operation, Some(&key)).await {
                Err(error) if error.kind() == ErrorKind::Unavailable => {}
                result => return result,
            }
        }
    };
    commit_change("begin", create_begin("load", LOAD_PART_COUNT, false)).await.unwrap();
    let receipts = Mutex::new(BTreeMap::new());
    let run_client = async |client_index: u64| {
        let mut rng = nodes[0].environment.create_rng();
        for attempt_index in 0u64.. {
            let node = &nodes[rng.random_range(0..nodes.len())];
            let Ok(head) = node.table.get_fresh_head().await else { continue };
            let load = head.find_load("load").unwrap();
            let (name, epoch) = (format!("load-{client_index}-{attempt_index}"), load.epoch);
            if load.is_complete() {
                return;
            }
            if rng.random_ratio(1, 4) {
                let change = LoadChange::Resume { epoch, request_id: client_index };
                if let Err(error) = commit_change(&name, Operation::ChangeLoad(change)).await {
                    history.check_error(node, None, error).await;
                }
                continue;
            }
            let first_row = (load.next_row + rng.random_range(0..4) / 3).min(LOAD_PART_COUNT - 1);
            let ids = vec![first_row as i64];
            let Ok(file) = node.get_index().stage_file(&head, &ids).await else { continue };
            let append = Operation::Append { files: vec![file] };
            sleep(draw_delay(&mut rng)).await;
            match commit_change(&name, append.with_load_part(LoadPart { epoch, first_row })).await {
                Ok(receipt) => {
                    assert_eq!(receipts.lock().insert(first_row, receipt), None);
                    let write = Write { receipt, deleted_ids: Vec::new(), added_ids: Some(ids) };
                    history.writes.lock().push(write);
                }
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::LoadConflict | ErrorKind::PartOutOfOrder
                    ) =>
                {
                    history.count_event(format!("{:?}", error.kind()));
                }
                Err(error) => history.check_error(node, None, error).await,
            }
        }
    };
    join_all((0..2).map(run_client)).await;
    let receipts = receipts.into_inner();
    assert!(receipts.keys().copied().eq(0..LOAD_PART_COUNT));
    assert!(receipts.values().is_sorted_by_key(|receipt| receipt.first_file_id));
}

/// Plans a random operation on `head`, which will often be stale by the time it commits.
async fn plan_index_operation(node: &Node, head: &Snapshot, choice: u32) -> Result<Operation> {
    let (index, generation) = (node.get_index(), head.get_generation());
    let uncovered = head.get_covered_end()..head.get_next_file_id();
    match (choice % 16, generation, head.get_build()) {
        (0 | 1, _, Some(build)) => {
            let late = node.table.get_fresh_head().await?;
            let is_registered = late.get_build() == Some(build);
            index.stage_generation(head, if is_registered { &late } else { head }).await
        }
        (2, _, Some(build)) => Ok(Operation::AbandonBuild { build_id: build.id }),
        (3..=6, Some(generation), _) if generation.fold_round.is_some() => {
            index.stage_fold(head, (choice / 16) as usize % SHARD_COUNT).await
        }
        (3 | 4, Some(generation), _) => Ok(Operation::BeginFold { generation: generation.number }),
        (7..=9, Some(generation), _) if generation.deltas.len() >= 2 => {
            let start = (choice / 16) as usize % (generation.deltas.len() - 1);
            index.stage_merge(head, start..start + 2).await
        }
        (1.., Some(_), _) if !uncovered.is_empty() => {
            let start =
                uncovered.start + u32::from(choice.is_multiple_of(7) && uncovered.len() > 1);
            index.stage_delta(head, start..uncovered.end.min(start + 3)).await
        }
        (1.., Some(_), _) => Ok(Operation::RequestRebuild),
        _ => Ok(Operation::BeginBuild {
            replaced_generation: generation.map(|generation| generation.number),
            parameters: "toy".into(),
        }),
    }
}

async fn run_indexer(history: &History, node: &Node) {
    let mut rng = node.environment.create_rng();
    while !history.is_stopped.load(Ordering::Relaxed) {
        sleep(Duration::from_millis(100)).await;
        let Ok(head) = node.table.get_fresh_head().await else { continue };
        let step = async {
            let operation = plan_index_operation(node, &head, rng.random()).await?;
            sleep(draw_delay(&mut rng)).await;
            let name = operation.get_name();
            node.table.commit(&head, operation).await.map(|_| name)
        };
        match step.await {
            Ok(name) => history.count_event(name),
            Err(error) => history.check_error(node, Some(&head), error).await,
        }
    }
}

/// Reads the head or an older snapshot. Data and index objects come from the faultless store.
async fn run_reader(history: &History, node: &Node, index: &ToyIndex) {
    let mut rng = node.environment.create_rng();
    while !history.is_stopped.load(Ordering::Relaxed) {
        sleep(draw_delay(&mut rng)).await;
        let newest_snapshot = history.newest_snapshot.load(Ordering::Relaxed);
        let Ok(head) = node.table.get_fresh_head().await else { continue };
        assert!(head.get_id() >= newest_snapshot);
        history.newest_snapshot.fetch_max(head.get_id(), Ordering::Relaxed);
        let id = rng.random_range(head.get_oldest_snapshot()..=head.get_id());
        match node.table.get_snapshot(id).await {
            Err(error) => history.check_error(node, None, error).await,
            Ok(old) => {
                for snapshot in [old, head] {
                    match index.read_live_rows(&snapshot).await {
                        Ok(rows) => history.reads.lock().push((snapshot.get_id(), rows)),
                        Err(error) => history.check_error(node, Some(&snapshot), error).await,
                    }
                }
            }
        }
    }
}

async fn run_collector(history: &History, node: &Node) {
    while !history.is_stopped.load(Ordering::Relaxed) {
        sleep(Duration::from_millis(500)).await;
        if let Err(error) = node.table.collect_garbage().await {
            history.check_error(node, None, error).await;
        }
    }
}

/// With the faults over: tombstones retire, and the store holds exactly the reachable objects.
async fn check_final_state(fixture: &Fixture, history: &History) {
    sleep(Duration::from_secs(120)).await;
    let node = fixture.start_node().await;
    if let Some(build) = node.get_head().await.get_build() {
        node.commit(Operation::AbandonBuild { build_id: build.id }).await.unwrap();
    }
    node.rebuild().await;
    let head = node.get_head().await;
    assert_eq!(head.get_tombstone_count(), 0);
    let writes = history.writes.lock().iter().filter(|write| write.added_ids.is_some()).count();
    assert_eq!(head.get_next_file_id() as usize, writes);

    node.expire_history().await;
    node.expire_history().await;
    let cold_node = fixture.start_node().await;
    let rows = cold_node.get_index().read_live_rows(&cold_node.get_head().await).await.unwrap();
    assert_eq!(rows, history.get_expected_rows(SnapshotId::MAX));
    let report = cold_node.table.verify().await.unwrap();
    assert_eq!(report.problems, [""; 0]);
    let files = cold_node.get_head().await.get_files(0..head.get_next_file_id()).await.unwrap();
    let registered_count = files.iter().filter(|file| file.path.starts_with("raw/")).count();
    let stored =
        [fixture.list_paths("/objects/").await, fixture.list_paths("/data/").await].concat();
    assert_eq!(stored.len() + registered_count, report.object_count as usize, "{stored:#?}");
}

async fn run_schedule(seed: u64) -> BTreeSet<String> {
    let options = CatalogOptions {
        checkpoint_interval: 6,
        staging_grace: Duration::from_secs(seed % 4 * 2),
        cache_size_bytes: if seed.is_multiple_of(2) { 2000 } else { 1 << 20 },
        ..CatalogOptions::default().with_small_thresholds()
    };
    let fixture = Fixture::with_options(seed, options, Duration::from_secs(seed % 3 * 3)).await;
    let mut nodes = vec![fixture.start_node().await];
    for _ in 0..3 {
        nodes.push(fixture.start_member(&Role::ALL).await);
    }
    inject_faults(&fixture, &nodes);
    let (history, index) =
        (Arc::new(History::default()), ToyIndex { store: fixture.store.clone() });
    let writers = async {
        let writers =
            join_all((0..3).map(|writer_index| run_writer(&history, &nodes, writer_index)));
        futures::join!(writers, run_load(&history, &nodes));
        history.is_stopped.store(true, Ordering::Relaxed);
    };
    futures::join!(
        writers,
        join_all(nodes[..3].iter().map(|node| run_indexer(&history, node))),
        join_all(nodes.iter().map(|node| run_reader(&history, node, &index))),
        join_all(nodes[..2].iter().map(|node| run_collector(&history, node))),
    );
    for (snapshot, rows) in history.reads.lock().iter() {
        assert_eq!(*rows, history.get_expected_rows(*snapshot), "snapshot {snapshot}");
    }
    nodes.iter().for_each(|node| node.store.clear_fault_hook());
    check_final_state(&fixture, &history).await;
    history.event_counts.lock().keys().cloned().collect()
}

#[test]
fn random_schedules_match_the_model() {
    let seeds = std::env::var("VLAKE_MODEL_SEEDS").unwrap_or_else(|_| "0..40".to_owned());
    let (start, end) = seeds.split_once("..").expect("VLAKE_MODEL_SEEDS is START..END");
    let mut events = BTreeSet::new();
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        events.extend(runtime.block_on(run_schedule(seed)));
    }
    let operations = ["publish_delta", "merge_deltas", "fold_shard", "publish_generation"];
    let errors = ["Conflict", "Fenced", "SnapshotExpired", "Unavailable"];
    for event in operations.into_iter().chain(errors).chain(["LoadConflict", "PartOutOfOrder"]) {
        assert!(events.contains(event), "no schedule reached {event}");
    }
}
