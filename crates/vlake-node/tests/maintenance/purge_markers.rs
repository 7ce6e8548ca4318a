//! Rows have unique marker values. Purges run beside all kinds of write, backups and faults of the store,
//! and after each one no stored or cached byte may hold the marker of a row that was gone before it.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value, from_str, json};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use vlake_api::RowFormat;
use vlake_cluster::Role;
use vlake_core::{Environment, Result, RowId};
use vlake_node::{ChangeOptions, Node, NodeOptions};
use vlake_storage::{DiskCache, Fault, RequestKind};
use vlake_table::WriteOptions;

use crate::purge::WAIT;
use crate::support::*;

const MARKER_SIZE_BYTES: usize = 16;
const PURGE_COUNT: usize = 3;
const WRITER_COUNT: i64 = 3;
const FAULT_PROBABILITY: f64 = 0.02;

type Marker = [u8; MARKER_SIZE_BYTES];

struct Row {
    email: String,
    vector: Vec<f32>,
}

impl Row {
    /// Random values survive the compression of a data file.
    fn generate(rng: &mut Xoshiro256PlusPlus) -> Self {
        let email = format!("{:016x}", rng.random::<u64>());
        Self { email, vector: (0..8).map(|_| rng.random()).collect() }
    }

    fn get_markers(&self) -> [Marker; 2] {
        let vector_bytes = Vec::from_iter(self.vector.iter().flat_map(|it| it.to_le_bytes()));
        [self.email.as_bytes(), &vector_bytes].map(|it| it[..MARKER_SIZE_BYTES].try_into().unwrap())
    }
}

fn encode_marked_rows(rows: &BTreeMap<i64, Row>) -> Bytes {
    let encode = |(id, row): (_, &Row)| json!({"id": id, "vector": row.vector, "email": row.email});
    json!({"rows": Vec::from_iter(rows.iter().map(encode))}).to_string().into()
}

async fn update_rows(node: &Node, request: Value) -> Result<()> {
    let request = from_str(&request.to_string()).unwrap();
    node.update_rows(TABLE, request, ChangeOptions::default()).await.map(drop)
}

struct Scenario {
    store: TestStore,
    backup: TestStore,
    nodes: Vec<(TestNode, TempDir)>,
    /// Of the rows that an acknowledged write has deleted, replaced or updated.
    removed_markers: Mutex<HashSet<Marker>>,
}

impl Scenario {
    async fn start(seed: u64) -> Self {
        let (store, mut nodes) = (TestStore::new(), Vec::new());
        for (index, roles) in (0..).zip([&Role::ALL[..], &[Role::Query, Role::Ingest]]) {
            let directory = tempfile::tempdir().unwrap();
            let disk_cache = Some(DiskCache::open(directory.path(), 64 << 20).unwrap());
            let options = create_options(&format!("node-{index}:1"), roles);
            let options = NodeOptions { disk_cache, is_standalone: true, ..options };
            let node =
                store.create_handle().start_node_with_options(options, 10 * seed + index).await;
            let rng = Mutex::new(Environment::for_test(100 * seed + index).create_rng());
            node.store.0.set_fault_hook(move |request| {
                let mut rng = rng.lock();
                let is_write = matches!(request.kind, RequestKind::Put | RequestKind::Delete);
                let is_object = ["/data/", "/objects/"].iter().any(|it| request.path.contains(it));
                // A put that outlasts a purge's retention is the one that can follow its first sweep.
                let is_copy =
                    request.kind == RequestKind::Put && request.path.ends_with(".parquet");
                (is_write && is_object && rng.random_bool(FAULT_PROBABILITY)).then(|| {
                    match rng.random_range(0..3) {
                        0 if is_copy => {
                            Fault::Hold(sleep(rng.random_range(1..3) * RETENTION).boxed())
                        }
                        1 => Fault::FailAfterApply,
                        _ => Fault::Fail,
                    }
                })
            });
            nodes.push((node, directory));
        }
        nodes[0].0.create_table(TABLE).await;
        Self { store, backup: TestStore::new(), nodes, removed_markers: Mutex::default() }
    }

    /// Only this writer changes its ids. It forgets a row after a failed write, whose outcome is unknown.
    async fn run_writer(&self, first_id: i64, mut rng: Xoshiro256PlusPlus) {
        let (mut new_ids, mut rows) = (first_id.., BTreeMap::<i64, Row>::new());
        loop {
            sleep(Duration::from_millis(rng.random_range(0..20_000))).await;
            let test_node = &self.nodes.choose(&mut rng).unwrap().0;
            let (node, kind) = (&test_node.node, rng.random_range(0..10));
            let Some(id) = rows.keys().copied().choose(&mut rng).filter(|_| kind > 1) else {
                let new_rows = new_ids.by_ref().take(20).map(|id| (id, Row::generate(&mut rng)));
                let new_rows = BTreeMap::from_iter(new_rows);
                let options = WriteOptions { is_deferred: kind == 0, ..WriteOptions::default() };
                let content = encode_marked_rows(&new_rows);
                if node.append(TABLE, RowFormat::Json, content, options).await.is_ok() {
                    rows.extend(new_rows);
                }
                continue;
            };
            let (row, mut new_row) = (rows.remove(&id).unwrap(), Row::generate(&mut rng));
            let (filter, markers) = (format!("email = '{}'", row.email), row.get_markers());
            let (result, removed_markers, new_row) = match kind {
                2 => (
                    node.delete(TABLE, vec![RowId::Int64(id)], None).await.map(drop),
                    &markers[..],
                    None,
                ),
                3 => {
                    let result =
                        node.delete_matching_rows(TABLE, filter, ChangeOptions::default()).await;
                    (result.map(drop), &markers[..], None)
                }
                4 => {
                    let mut new_rows = BTreeMap::from([(id, new_row)]);
                    let result = node
                        .upsert(TABLE, RowFormat::Json, encode_marked_rows(&new_rows), None)
                        .await;
                    (result.map(drop), &markers[..], new_rows.remove(&id))
                }
                5 => {
                    let request = json!({"filter": filter, "values": {"email": new_row.email}});
                    new_row.vector = row.vector;
                    (update_rows(node, request).await, &markers[..1], Some(new_row))
                }
                // It copies the rows of the other writers too.
                6 => {
                    let request = json!({"filter": "true", "values": {"mark": id}});
                    (update_rows(node, request).await, &[][..], Some(row))
                }
                7 => (test_node.back_up(&self.backup).await.map(drop), &[][..], Some(row)),
                _ => {
                    let request =
                        from_str(&json!({"id": id, "k": 5, "filter": "email != ''"}).to_string());
                    (node.search(TABLE, request.unwrap()).await.map(drop), &[][..], Some(row))
                }
            };
            if result.is_ok() {
                self.removed_markers.lock().extend(removed_markers);
                rows.extend(new_row.map(|row| (id, row)));
            }
        }
    }

    /// Of the table's objects and the cache files.
    async fn read_contents(&self) -> Vec<(String, Bytes)> {
        let cache_files = self.nodes.iter().flat_map(|(_, it)| read_cache_files(it.path()));
        cache_files.chain(self.store.read_objects().await).collect()
    }

    /// Returns the number of objects that held an erased marker before their purge.
    async fn check_purges(&self) -> usize {
        let mut erased_object_count = 0;
        for index in 0..PURGE_COUNT {
            sleep(RETENTION).await;
            let (markers, node) = (self.removed_markers.lock().clone(), &self.nodes[index % 2].0);
            erased_object_count += find_markers(self.read_contents().await, &markers).len();
            while node.node.purge_table(TABLE, WAIT).await.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(find_markers(self.read_contents().await, &markers), [""; 0]);
            while node.back_up(&self.backup).await.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(find_markers(self.backup.read_objects().await, &markers), [""; 0], "backup");
        }
        erased_object_count
    }
}

/// The paths of the `contents` that hold one of `markers`.
fn find_markers(
    contents: impl IntoIterator<Item = (String, Bytes)>,
    markers: &HashSet<Marker>,
) -> Vec<String> {
    let has_marker =
        |content: &Bytes| content.windows(MARKER_SIZE_BYTES).any(|it| markers.contains(it));
    contents.into_iter().filter(|(_, content)| has_marker(content)).map(|(path, _)| path).collect()
}

#[tokio::test(start_paused = true)]
async fn no_stored_or_cached_byte_holds_an_erased_marker_after_a_purge() {
    for seed in 1..=6 {
        println!("seed {seed}");
        let scenario = Scenario::start(seed).await;
        let environment = Environment::for_test(seed);
        let run_writer = |index| scenario.run_writer(index * 1_000_000, environment.create_rng());
        tokio::select! {
            biased;
            count = timeout(100 * RETENTION, Box::pin(scenario.check_purges())) => {
                assert!(count.expect("a purge does not end") > 0, "no purge had a marker to erase");
            }
            _ = future::join_all((0..WRITER_COUNT).map(run_writer).map(Box::pin)) => unreachable!(),
        }
        for (node, _) in &scenario.nodes {
            node.node.stop().await;
        }
    }
}
