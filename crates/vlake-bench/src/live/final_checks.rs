//! Checks the table after a run: its objects, a row of each file, and the files' bytes.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use vlake_workload::live::LiveTable;
use xxhash_rust::xxh3::xxh3_128;

use super::Arguments;

/// Returns the violations, and the number of approximate misses.
pub async fn check_table(
    arguments: &Arguments,
    table: &LiveTable,
    file_hashes: &FileHashes,
) -> Result<(Vec<String>, usize)> {
    let mut violations = table.verify().await?;
    let rows = table.find_missing_rows(arguments.file_rows.get().min(1000)).await?;
    eprintln!("acknowledged rows   {rows}");
    violations.extend(rows.violations);
    let changed_files = file_hashes.find_changed_files();
    violations.extend(changed_files.iter().map(|path| format!("{} changed", path.display())));
    let (file_count, problem_count) = (file_hashes.get_file_count(), violations.len());
    if file_count == 0 {
        eprintln!("data files          not compared: that needs --store with a directory");
    }
    eprintln!("final checks        {file_count} data files compared, {problem_count} problems");
    Ok((violations, rows.approximate_miss_count))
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

    fn get_file_count(&self) -> usize {
        self.0.len()
    }

    fn find_changed_files(&self) -> Vec<&PathBuf> {
        let files = self.0.par_iter();
        let changed = files.filter(|&(path, &expected)| hash_file(path).ok() != Some(expected));
        changed.map(|(path, _)| path).collect()
    }
}

fn hash_file(path: &Path) -> Result<u128> {
    Ok(xxh3_128(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
}
