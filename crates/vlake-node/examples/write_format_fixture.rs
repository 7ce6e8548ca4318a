//! Writes the tables that `tests/format_fixture.rs` opens, and their expected search results.
//!
//! ```sh
//! cargo run -p vlake-node --example write_format_fixture -- NEW_DIRECTORY
//! ```
//!
//! A released fixture is never written again. A new format version gets a directory of its own.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use vlake_api::{CreateTableRequest, RowFormat};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, IdType, Metric, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{MemoryStore, Store};
use vlake_workload::ndarray::Axis;
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

const ROW_COUNT: usize = 200;
/// The fewest rows from which a build trains a projection.
const PROJECTION_ROW_COUNT: usize = 1024;
const QUERY_COUNT: usize = 8;
const K: usize = 10;

struct TableWriter {
    request: CreateTableRequest,
    rows: Vectors,
    queries: Vectors,
    /// The index in `rows` of each live row, by the number in its id.
    live_rows: BTreeMap<usize, usize>,
}

impl TableWriter {
    /// The last `QUERY_COUNT` of `vectors` are the queries.
    async fn create(node: &Node, request: CreateTableRequest, vectors: Vectors) -> Self {
        node.create_table(request.clone(), None).await.unwrap();
        let (rows, queries) = vectors.view().split_at(Axis(0), vectors.nrows() - QUERY_COUNT);
        let (rows, queries) = (rows.to_owned(), queries.to_owned());
        Self { request, rows, queries, live_rows: BTreeMap::new() }
    }

    fn create_id(&self, number: usize) -> RowId {
        match self.request.id_type {
            IdType::Int64 => RowId::Int64(number as i64),
            IdType::String => RowId::String(format!("row-{number}").into()),
        }
    }

    /// Gives `rows` the ids from `first_number` on.
    fn encode_rows(&mut self, rows: Range<usize>, first_number: usize) -> Bytes {
        let mut values = Vec::new();
        for (number, row) in (first_number..).zip(rows) {
            self.live_rows.insert(number, row);
            let id = self.format_id(number);
            values.push(json!({"id": id, "vector": self.rows.row(row).to_vec(), "label": row}));
        }
        json!({"rows": values}).to_string().into()
    }

    fn format_id(&self, number: usize) -> Value {
        match self.create_id(number) {
            RowId::Int64(id) => json!(id),
            RowId::String(id) => json!(id),
        }
    }

    async fn append_rows(&mut self, node: &Node, rows: Range<usize>) {
        let key = Some(format!("append-{}", rows.start));
        let content = self.encode_rows(rows.clone(), rows.start);
        node.append(&self.request.name, RowFormat::Json, content, key).await.unwrap();
        wait_for_indexer().await;
    }

    async fn delete_rows(&mut self, node: &Node, numbers: impl Iterator<Item = usize> + Clone) {
        let ids = numbers.clone().map(|number| self.create_id(number)).collect();
        node.delete(&self.request.name, ids, None).await.unwrap();
        numbers.for_each(|number| _ = self.live_rows.remove(&number));
    }

    async fn rebuild_index(&self, node: &Node) {
        node.request_rebuild(&self.request.name, None).await.unwrap();
        wait_for_indexer().await;
    }

    /// The status of the head, and the results of a brute-force search of its rows.
    async fn describe_head(&self, node: &Node) -> Value {
        let numbers: BTreeMap<i64, usize> =
            self.live_rows.iter().map(|(&number, &row)| (row as i64, number)).collect();
        let is_live = |_, row: i64| numbers.contains_key(&row);
        let truth =
            GroundTruth::compute(&self.rows, &self.queries, self.request.metric, K, is_live);
        let list_ids = |query: usize| -> Vec<Value> {
            truth.get_ids(query).map(|row| self.format_id(numbers[&row])).collect()
        };
        let status = node.get_table_status(&self.request.name).await.unwrap();
        json!({
            "snapshot": status.snapshot,
            "generation": status.generation,
            "results": (0..QUERY_COUNT).map(list_ids).collect::<Vec<_>>(),
        })
    }

    /// Returns the expected results.
    async fn export_objects(
        &self,
        store: &MemoryStore,
        heads: [Value; 2],
        output_directory: &Path,
    ) -> Value {
        for object in store.list_all(&self.request.name).await.unwrap() {
            let path = output_directory.join("store").join(&object.path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, store.get(&object.path).await.unwrap()).unwrap();
        }
        let queries: Vec<_> = self.queries.rows().into_iter().map(|query| query.to_vec()).collect();
        json!({"name": self.request.name, "queries": queries, "snapshots": heads})
    }
}

/// Time is simulated.
async fn wait_for_indexer() {
    tokio::time::sleep(Duration::from_secs(5)).await;
}

async fn start_node(store: &Arc<MemoryStore>, roles: &[Role], seed: u64) -> Node {
    let environment = Environment::for_test(seed);
    let address = format!("node:{seed}");
    let transport = LocalNetwork::new().create_transport(&environment, &address);
    let mut options = NodeOptions::new(&address, roles, 1 << 30);
    options.catalog = options.catalog.with_small_thresholds();
    options.table = options.table.with_small_thresholds();
    let build = &mut options.indexer.build;
    (build.index.cluster_row_count, build.index.cell_row_count) = (32, 8);
    (build.min_shard_row_count, build.max_flat_cluster_count, build.sample_query_count) =
        (64, 2, 4);
    Node::start(environment, store.clone(), transport, options).await.unwrap()
}

/// Returns the expected results.
async fn write_table(request: CreateTableRequest, output_directory: &Path) -> Value {
    let generator = Generator::new(1, request.dimension);
    let vectors = generator.generate_rows(Stream::Base, 0..ROW_COUNT + QUERY_COUNT);
    let name = request.name.clone();
    let store = Arc::new(MemoryStore::new());
    let node = start_node(&store, &Role::ALL, 1).await;
    let mut table = TableWriter::create(&node, request, vectors).await;

    for start in (0..120).step_by(20) {
        table.append_rows(&node, start..start + 20).await;
    }
    table.rebuild_index(&node).await;
    let first_head = table.describe_head(&node).await;

    // The second generation turns these tombstones into deletion vectors.
    table.delete_rows(&node, (0..120).step_by(7)).await;
    let content = table.encode_rows(120..140, 30);
    node.upsert(&name, RowFormat::Json, content, None).await.unwrap();
    table.rebuild_index(&node).await;

    for start in (140..185).step_by(15) {
        table.append_rows(&node, start..start + 15).await;
    }
    table.delete_rows(&node, (3..185).step_by(11)).await;
    node.collect_garbage(&name).await.unwrap();
    node.stop().await;

    // Without an index node, this file stays uncovered.
    let node = start_node(&store, &[Role::Ingest, Role::Query], 2).await;
    table.append_rows(&node, 185..ROW_COUNT).await;
    let last_head = table.describe_head(&node).await;
    node.stop().await;
    table.export_objects(&store, [first_head, last_head], output_directory).await
}

/// Writes one generation with a delta, and returns the expected results. 257 is the smallest
/// dimension that can have a projection, and the rows span a subspace of 64 dimensions.
async fn write_projected_table(output_directory: &Path) -> Value {
    let request =
        CreateTableRequest { retention_seconds: 300, ..CreateTableRequest::new("projected", 257) };
    let row_count = PROJECTION_ROW_COUNT + 40;
    let vectors = Generator::new(1, 64).generate_rows(Stream::Base, 0..row_count + QUERY_COUNT);
    let columns: Vec<usize> = (0..request.dimension).map(|column| column % 64).collect();
    let vectors = vectors.select(Axis(1), &columns).as_standard_layout().into_owned();
    let store = Arc::new(MemoryStore::new());
    let node = start_node(&store, &Role::ALL, 1).await;
    let mut table = TableWriter::create(&node, request, vectors).await;

    table.append_rows(&node, 0..PROJECTION_ROW_COUNT).await;
    table.rebuild_index(&node).await;
    // Removes the build's scratch objects and the expired file index, which exceed the table's size.
    tokio::time::sleep(Duration::from_secs(2 * table.request.retention_seconds)).await;
    node.collect_garbage(&table.request.name).await.unwrap();
    let first_head = table.describe_head(&node).await;
    table.append_rows(&node, PROJECTION_ROW_COUNT..row_count).await;
    let last_head = table.describe_head(&node).await;
    node.stop().await;
    table.export_objects(&store, [first_head, last_head], output_directory).await
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let output_directory = PathBuf::from(std::env::args().nth(1).expect("NEW_DIRECTORY is given"));
    fs::create_dir(&output_directory).expect("NEW_DIRECTORY can be created");
    let mut tables = Vec::new();
    // A narrow table has scan codes of 2 bits a dimension, and a wide one of 1 bit.
    for (name, dimension, metric, id_type) in
        [("narrow", 8, Metric::Cosine, IdType::Int64), ("wide", 130, Metric::L2, IdType::String)]
    {
        let defaults = CreateTableRequest::new(name, dimension);
        let request = CreateTableRequest { metric, id_type, retention_seconds: 300, ..defaults };
        tables.push(write_table(request, &output_directory).await);
    }
    tables.push(write_projected_table(&output_directory).await);
    fs::write(output_directory.join("expected.json"), format!("{}\n", json!(tables))).unwrap();
}
