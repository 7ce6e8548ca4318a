//! `vlake-bench amplification`: one commit a second into an in-memory store, with rebuilds off.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use vlake_catalog::TableSettings;
use vlake_cluster::{Cluster, ClusterOptions, LocalNetwork, Role};
use vlake_core::Environment;
use vlake_indexer::{Indexer, IndexerOptions};
use vlake_storage::{MemoryStore, Store};

use super::table::{DirectTable, get_index_size_bytes, is_idle};
use crate::data::DataArguments;

const ADDRESS: &str = "indexer:0";

#[derive(clap::Args)]
pub struct Arguments {
    /// The rows of the first generation.
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 1000)]
    commits: usize,
    #[arg(long, default_value_t = 1000)]
    commit_rows: usize,
    #[command(flatten)]
    data: DataArguments,
}

/// Nothing is collected, as under the default retention of a day.
#[derive(Serialize)]
struct Output {
    /// Bytes of deltas and merges, for each byte that the added rows take in base runs.
    delta_write_amplification: f64,
    fold_write_amplification: f64,
    write_amplification: f64,
    /// The bytes of all stored runs, over those of the newest snapshot.
    storage_amplification: f64,
    max_delta_count: usize,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let dataset = arguments.data.open_dataset()?;
    let environment = Environment::for_test(arguments.data.seed);
    let store: Arc<dyn Store> = Arc::new(MemoryStore::new());
    let table =
        DirectTable::open(&environment, store.clone(), TableSettings::new(dataset.get_dimension()))
            .await?;
    for start in (0..arguments.rows).step_by(10_000) {
        table.append_rows(&dataset, start..arguments.rows.min(start + 10_000)).await?;
    }
    let transport = LocalNetwork::new().create_transport(&environment, ADDRESS);
    let cluster = Cluster::new(
        environment.clone(),
        store.clone(),
        transport,
        ADDRESS,
        &[Role::Index],
        ClusterOptions::default(),
    );
    let options = IndexerOptions {
        rebuild_growth_factor: f64::INFINITY,
        min_rebuild_growth_factor: f64::INFINITY,
        ..IndexerOptions::default()
    };
    let _indexer =
        Indexer::start(environment, store.clone(), table.catalog.clone(), cluster, None, options);
    let initial_size_bytes = get_index_size_bytes(&table.wait_until(is_idle).await?) as f64;

    let mut max_delta_count = 0;
    for commit in 0..arguments.commits {
        let start = arguments.rows + commit * arguments.commit_rows;
        table.append_rows(&dataset, start..start + arguments.commit_rows).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let head = table.wait_until(is_idle).await?;
        max_delta_count = head
            .get_generation()
            .map_or(0, |generation| generation.deltas.len())
            .max(max_delta_count);
    }

    let objects = store.list_all("").await?;
    let sum_sizes = |extension: &str| -> f64 {
        objects
            .iter()
            .filter(|object| object.path.ends_with(extension))
            .map(|object| object.size_bytes as f64)
            .sum()
    };
    let (delta_size_bytes, base_size_bytes) = (sum_sizes(".delta"), sum_sizes(".base"));
    let added_share = (arguments.commits * arguments.commit_rows) as f64 / arguments.rows as f64;
    let added_size_bytes = initial_size_bytes * added_share;
    let fold_size_bytes = base_size_bytes - initial_size_bytes;
    let output = Output {
        delta_write_amplification: delta_size_bytes / added_size_bytes,
        fold_write_amplification: fold_size_bytes / added_size_bytes,
        write_amplification: (delta_size_bytes + fold_size_bytes) / added_size_bytes,
        storage_amplification: (delta_size_bytes + base_size_bytes)
            / get_index_size_bytes(&table.get_head().await?) as f64,
        max_delta_count,
    };
    println!("{}", serde_json::to_string(&output)?);
    Ok(())
}
