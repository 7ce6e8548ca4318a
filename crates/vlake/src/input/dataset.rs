//! Local directories of files: their listing, their Hive partitions, and lake tables among them.

use std::collections::BTreeMap;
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
    let files: Vec<_> =
        file_paths.iter().map(|path| InputFile::open(path)).collect::<Result<_>>()?;
    Ok(retype_partitions(&files, table, table.attribute_types.clone()).unwrap_or(files))
}

/// Returns `files` with the partition columns that they have once the attributes of `table` have
/// `attribute_types`, or `None` if they have those already.
pub fn retype_partitions(
    files: &[InputFile],
    table: &TableStatus,
    mut attribute_types: BTreeMap<String, AttributeType>,
) -> Option<Vec<InputFile>> {
    // Only a declared type turns the partition `01` into an integer.
    attribute_types.retain(|name, value_type| {
        *value_type != AttributeType::Integer
            || table.attribute_types.contains_key(name) && !table.inferred_attributes.contains(name)
    });
    let paths: Vec<String> = files.iter().map(|file| file.name.clone()).collect();
    let constants = create_constant_columns(&paths, &attribute_types);
    let is_changed = files.iter().map(|file| &file.constants).ne(&constants);
    let create_file = |(file, constants): (&InputFile, _)| InputFile { constants, ..file.clone() };
    is_changed.then(|| files.iter().zip(constants).map(create_file).collect())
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
