//! Fills the table before a run, and checks it afterwards.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use vlake_workload::Dataset;
use vlake_workload::live::{History, LiveTable, Target};
use xxhash_rust::xxh3::xxh3_128;

use super::Arguments;
use crate::data::{FloatType, write_parquet};

/// Adopted files are in this directory of the store.
const IMPORT_DIRECTORY: &str = "import";

#[derive(Default, Serialize)]
pub struct SetupReport {
    /// The time of the appends or registrations.
    load_seconds: f64,
    /// From the first append or registration until the index covers all files.
    covered_seconds: f64,
}

pub async fn prepare_table(
    arguments: &Arguments,
    target: Target,
) -> Result<(LiveTable, SetupReport)> {
    let dataset = Arc::new(arguments.data.open_dataset()?);
    if let Some(history) = read_history(arguments)? {
        let table = LiveTable::open(target, dataset, history)?;
        if table.get_status().await?.generation.is_none() || arguments.no_rebuilds {
            table.wait_until_indexed().await?;
        }
        return Ok((table, SetupReport::default()));
    }
    let paths = arguments.adopt.map(|float_type| write_files(arguments, &dataset, float_type));
    let paths = paths.transpose()?;
    let start = Instant::now();
    let mut table = LiveTable::create(target, dataset).await?;
    let row_count = table.get_status().await?.row_count;
    ensure!(row_count == 0, "the table already has {row_count} rows; pass --history or --loaded");
    match paths {
        None => table.load_rows(0..arguments.rows, arguments.file_rows.get()).await?,
        Some(paths) => table.register_files(&paths, arguments.rows).await?,
    }
    let load_seconds = start.elapsed().as_secs_f64();
    eprintln!("loaded {} rows in {load_seconds:.1} s", arguments.rows);
    save_history(arguments, &table)?;
    table.wait_until_indexed().await?;
    let covered_seconds = start.elapsed().as_secs_f64();
    eprintln!("indexed after {covered_seconds:.1} s");
    Ok((table, SetupReport { load_seconds, covered_seconds }))
}

/// Returns `None` if the table is yet to be created.
fn read_history(arguments: &Arguments) -> Result<Option<History>> {
    if let Some(path) = arguments.history.as_ref().filter(|path| path.exists()) {
        return Ok(Some(serde_json::from_slice(&fs::read(path)?)?));
    }
    let mut history = History::default();
    history.record_append(arguments.rows, 0);
    Ok(arguments.loaded.then_some(history))
}

pub fn save_history(arguments: &Arguments, table: &LiveTable) -> Result<()> {
    if let Some(path) = &arguments.history {
        fs::write(path, serde_json::to_vec(table.get_history())?)?;
    }
    Ok(())
}

/// Returns the files' paths, relative to the store.
fn write_files(
    arguments: &Arguments,
    dataset: &Dataset,
    float_type: FloatType,
) -> Result<Vec<String>> {
    let store = arguments.cluster.store.as_ref().context("--adopt needs --store")?;
    fs::create_dir_all(store.join(IMPORT_DIRECTORY))?;
    let (row_count, file_row_count) = (arguments.rows, arguments.file_rows.get());
    let write_file = |start: usize| {
        let path = format!("{IMPORT_DIRECTORY}/{start:012}.parquet");
        let rows = start..row_count.min(start + file_row_count);
        write_parquet(dataset, rows, float_type, File::create(store.join(&path))?)?;
        Ok(path)
    };
    (0..row_count).into_par_iter().step_by(file_row_count).map(write_file).collect()
}

/// The hash of each data file. Empty unless the store is a directory.
pub struct FileHashes(BTreeMap<PathBuf, u128>);

impl FileHashes {
    pub async fn compute(arguments: &Arguments, table: &LiveTable) -> Result<Self> {
        let Some(store) = arguments.cluster.store.as_ref().filter(|store| store.is_dir()) else {
            return Ok(Self(BTreeMap::new()));
        };
        let paths = table.list_file_paths().await?.into_par_iter().map(|path| store.join(path));
        let hashes = paths.map(|path| Ok((path.clone(), hash_file(&path)?)));
        Ok(Self(hashes.collect::<Result<_>>()?))
    }

    pub fn get_file_count(&self) -> usize {
        self.0.len()
    }

    pub fn find_changed_files(&self) -> Vec<&PathBuf> {
        let files = self.0.par_iter();
        let changed = files.filter(|&(path, &expected)| hash_file(path).ok() != Some(expected));
        changed.map(|(path, _)| path).collect()
    }
}

fn hash_file(path: &Path) -> Result<u128> {
    Ok(xxh3_128(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
}
