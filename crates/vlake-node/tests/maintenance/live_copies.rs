//! Copies of a table's directory that a tool takes beside writes and maintenance.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{FutureExt, future};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use vlake_api::{PurgeRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::RowId;
use vlake_storage::Store;

use crate::support::*;

const SEED_COUNT: u64 = 24;
const INITIAL_ROW_COUNT: i64 = 200;
/// The first ids that the original and its copy append, so that neither has a row of the other by chance.
const ORIGINAL_ID_START: i64 = 1000;
const COPY_ID_START: i64 = 100_000;

type Ids = BTreeSet<i64>;

struct Workload {
    node: TestNode,
    rng: Xoshiro256PlusPlus,
    ids: Ids,
    next_id: i64,
    /// The ids after each write, by the snapshot in which it became visible.
    history: BTreeMap<u64, Ids>,
}

impl Workload {
    fn new(node: TestNode, seed: u64, ids: Ids, next_id: i64) -> Self {
        let history = BTreeMap::from([(0, ids.clone())]);
        Self { node, rng: Xoshiro256PlusPlus::seed_from_u64(seed), ids, next_id, history }
    }

    async fn run_step(&mut self) {
        sleep(Duration::from_millis(self.rng.random_range(0..2000))).await;
        let (node, start) = (&self.node.node, self.rng.random_range(0..INITIAL_ROW_COUNT));
        let (old_ids, new_ids) = (start..start + 5, self.next_id..self.next_id + 5);
        let snapshot = match self.rng.random_range(0..12) {
            0..3 => {
                self.next_id = new_ids.end;
                self.ids.extend(new_ids.clone());
                node.append(TABLE, RowFormat::Json, encode_rows(new_ids), None)
                    .await
                    .unwrap()
                    .snapshot
            }
            3..6 => {
                self.ids.extend(old_ids.clone());
                node.upsert(TABLE, RowFormat::Json, encode_rows(old_ids), None)
                    .await
                    .unwrap()
                    .snapshot
            }
            6..9 => {
                self.ids.retain(|id| !old_ids.contains(id));
                node.delete(TABLE, old_ids.map(RowId::Int64).collect(), None)
                    .await
                    .unwrap()
                    .snapshot
            }
            9..11 => return node.request_rebuild(TABLE, None).await.map(drop).unwrap(),
            _ => return node.purge_table(TABLE, PurgeRequest::default()).await.map(drop).unwrap(),
        };
        self.history.insert(snapshot, self.ids.clone());
    }

    async fn check_rows(&self, seed: u64) {
        for exact in [false, true] {
            let request = SearchRequest { exact, ..SearchRequest::new(create_vector(1), 1000) };
            let results = self.node.node.search(TABLE, request).await.unwrap().results;
            let mut ids = Vec::from_iter(results.into_iter().map(|it| it.id));
            ids.sort();
            let expected = Vec::from_iter(self.ids.iter().map(|id| RowId::Int64(*id)));
            assert_eq!(ids, expected, "seed {seed}, exact {exact}");
        }
    }
}

/// Its rebuilds take several writes' time, and store the markers of their tasks.
async fn start_node(store: &TestStore, seed: u64) -> TestNode {
    let mut options = create_options("node:1", &Role::ALL);
    options.indexer = options.indexer.with_small_thresholds(INITIAL_ROW_COUNT as u64, 8);
    options.indexer.max_rebuild_row_rate = Some(30.0);
    store.start_node_with_options(options, seed).await
}

/// Lists each directory when it reaches it, and copies the objects that `copy` lacks.
async fn copy_directories(
    original: &TestStore,
    copy: &TestStore,
    names: &mut [&str],
    rng: &mut Xoshiro256PlusPlus,
) {
    names.shuffle(rng);
    for name in names {
        sleep(Duration::from_millis(rng.random_range(0..1000))).await;
        let mut paths = original.list_paths(&format!("{TABLE}/{name}")).await;
        paths.shuffle(rng);
        for path in paths {
            sleep(Duration::from_millis(rng.random_range(0..5))).await;
            if let Some(content) = original.0.get_if_present(&path).await.unwrap() {
                copy.0.put_if_absent(&path, content).await.map(drop).unwrap();
            }
        }
    }
}

/// Returns false if the activation has refused the copy.
async fn check_copy(seed: u64) -> bool {
    let (original, copy) = (TestStore::new(), TestStore::new());
    let node = start_node(&original, seed).await;
    node.create_table(TABLE).await;
    node.append_rows(0..INITIAL_ROW_COUNT).await;
    let mut writes = Workload::new(node, seed, (0..INITIAL_ROW_COUNT).collect(), ORIGINAL_ID_START);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let copy_table = async {
        sleep(Duration::from_millis(rng.random_range(0..20_000))).await;
        let mut names = ["data/", "log/", "markers/", "objects/", "write-token"];
        copy_directories(&original, &copy, &mut names, &mut rng).await;
        // Further passes add objects that the log references, and those of later builds.
        for _ in 0..seed % 4 * 4 {
            copy_directories(&original, &copy, &mut ["data/", "objects/"], &mut rng).await;
        }
    };
    let is_copied = Cell::new(false);
    let run_writes = async {
        while !is_copied.get() {
            writes.run_step().await;
        }
    };
    future::join(copy_table.map(|()| is_copied.set(true)), run_writes).await;
    writes.node.node.stop().await;
    // The operator accepts that the copy lacks the newest commits.
    for path in copy.list_paths("/markers/").await.iter().filter(|path| !path.contains("lease")) {
        copy.0.delete(path).await.unwrap();
    }

    let node = start_node(&copy, SEED_COUNT + seed).await;
    let snapshot = match node.activate_table().await {
        Err(error) if error.is_damage() => return false,
        snapshot => snapshot.unwrap(),
    };
    let ids = writes.history.range(..=snapshot).next_back().unwrap().1.clone();
    let mut writes = Workload::new(node, SEED_COUNT + seed, ids, COPY_ID_START);
    for _ in 0..15 {
        writes.check_rows(seed).await;
        writes.run_step().await;
    }
    writes.node.rebuild_index().await;
    writes.check_rows(seed).await;
    writes.node.node.stop().await;
    true
}

#[tokio::test(start_paused = true)]
async fn activated_copy_has_the_rows_of_its_own_log() {
    let mut activated_count = 0;
    for seed in 0..SEED_COUNT {
        activated_count += u64::from(Box::pin(check_copy(seed)).await);
    }
    assert!(activated_count >= SEED_COUNT / 2, "{activated_count}");
}
