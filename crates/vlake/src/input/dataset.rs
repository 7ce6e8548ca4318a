//! Local directories of files: their listing, their Hive partitions, and lake tables among them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use vlake_client::{AttributeType, TableStatus};
use vlake_table::{create_constant_columns, is_dataset_file, reject_local_table_files};
use walkdir::WalkDir;

use super::InputFile;

/// Opens each of `paths`, or the Parquet files below it. Each file gets the partition columns of its
/// path, and a column has one type in all files.
pub fn open_dataset(paths: &[PathBuf], table: &TableStatus) -> Result<Vec<InputFile>> {
    let mut file_paths = Vec::new();
    for path in paths {
        file_paths.extend(if path.is_dir() { list_directory(path)? } else { vec![path.clone()] });
    }
    reject_local_table_files(&file_paths)?;
    let texts: Vec<String> = file_paths.iter().map(|path| path.to_string_lossy().into()).collect();
    let open_file =
        |(path, constants): (&PathBuf, _)| Ok(InputFile { constants, ..InputFile::open(path)? });
    // Only a declared type turns the partition `01` into an integer.
    let mut attribute_types = table.attribute_types.clone();
    attribute_types.retain(|name, value_type| {
        *value_type != AttributeType::Integer || !table.inferred_attributes.contains(name)
    });
    file_paths
        .iter()
        .zip(create_constant_columns(&texts, &attribute_types))
        .map(open_file)
        .collect()
}

fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in WalkDir::new(directory).follow_links(true).sort_by_file_name() {
        let entry = entry.with_context(|| format!("cannot list {}", directory.display()))?;
        let relative_path = entry.path().strip_prefix(directory)?.to_string_lossy();
        if entry.file_type().is_file() && is_dataset_file(&relative_path) {
            paths.push(entry.into_path());
        }
    }
    ensure!(!paths.is_empty(), "directory {} has no Parquet file", directory.display());
    Ok(paths)
}
