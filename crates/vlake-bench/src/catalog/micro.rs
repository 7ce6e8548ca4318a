//! `vlake-bench catalog`: the CPU cost of the catalog's calls on the query and commit paths.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use vlake_catalog::{
    Catalog, CatalogOptions, DataFile, ObjectKind, Operation, Table, TableSettings,
};
use vlake_core::{Environment, RowId, RowIdRef};
use vlake_storage::{CloudOptions, MemoryStore, Store, open_store};

use crate::embedded::TABLE;

const FILE_COUNT: u64 = 1_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    tombstones: u64,
}

/// The mean time of `count` calls.
async fn measure_ns(count: u64, call: impl AsyncFn(u64) -> Result<()>) -> Result<f64> {
    let start = Instant::now();
    for index in 0..count {
        call(index).await?;
    }
    Ok((start.elapsed().as_nanos() as f64 / count as f64).round())
}

async fn create_table(store: Arc<dyn Store>) -> Result<Table> {
    let catalog = Catalog::new(Environment::for_system(1), store, None, CatalogOptions::default());
    Ok(catalog.create_table(TABLE, TableSettings::new(64), None).await?)
}

/// Spreads consecutive indexes over all 64-bit values.
fn hash_index(index: u64) -> u64 {
    index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let mut results = BTreeMap::new();
    let directory = tempfile::tempdir()?;
    let location = directory.path().to_string_lossy();
    let table = create_table(open_store(&location, &CloudOptions::default())?).await?;
    let probe = async |_| Ok(table.get_fresh_head().await.map(drop)?);
    results.insert("fresh_head_on_directory_ns", measure_ns(200_000, probe).await?);

    let table = create_table(Arc::new(MemoryStore::new())).await?;
    let commit =
        async |operation| Ok(table.commit(&table.get_cached_head()?, operation).await.map(drop)?);
    let append = async |_| {
        let head = table.get_cached_head()?;
        let create_file = |_| {
            let path = head.create_staged_path(ObjectKind::DataFile);
            DataFile { path, ..Default::default() }
        };
        commit(Operation::Append { files: (0..10).map(create_file).collect() }).await
    };
    results.insert("append_of_10_files_ns", measure_ns(FILE_COUNT / 10, append).await?);
    let head = table.get_cached_head()?;
    let get_path = async |index| {
        Ok(head.get_file_path((hash_index(index) % FILE_COUNT) as u32).await.map(drop)?)
    };
    results.insert("file_path_ns", measure_ns(1_000_000, get_path).await?);

    let delete = async |index| {
        let ids =
            (0..10).map(|offset| RowId::Int64(hash_index(index * 10 + offset) as i64)).collect();
        commit(Operation::Delete { ids }).await
    };
    results.insert("delete_of_10_ids_ns", measure_ns(arguments.tombstones / 10, delete).await?);
    let head = table.get_cached_head()?;
    for (name, first_index) in
        [("is_hidden_true_ns", 0), ("is_hidden_false_ns", arguments.tombstones)]
    {
        let look_up = async |index| {
            black_box(head.is_hidden(
                RowIdRef::Int64(hash_index(first_index + index) as i64),
                0,
                0,
            ));
            Ok(())
        };
        results.insert(name, measure_ns(arguments.tombstones, look_up).await?);
    }
    println!("{}", serde_json::to_string(&results)?);
    Ok(())
}
