//! Recognizes Delta, Iceberg and Hudi tables. Their directories keep the files of old versions, and
//! only their metadata tells which files and rows are current.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_core::{Error, ErrorKind, Result};
use vlake_storage::{Store, split_source_path};

/// The directories of a table that hold its metadata.
pub const METADATA_DIRECTORIES: [&str; 3] = ["_delta_log", ".hoodie", "metadata"];
/// Nearly every name in a table's metadata directory shows its format.
pub const MAX_METADATA_NAME_COUNT: usize = 100;
const CONCURRENT_LISTING_COUNT: usize = 32;

/// Fails if `path` is that of a table's metadata file.
pub fn reject_metadata_file(path: &str) -> Result<()> {
    let segments: Vec<&str> = path.split('/').collect();
    let is_iceberg_file = |name: &str| {
        let manifest_number = name.strip_suffix(".avro").and_then(|stem| stem.rsplit_once("-m"));
        name.contains(".metadata.json")
            || (name.starts_with("snap-") && name.ends_with(".avro"))
            || manifest_number.is_some_and(|(_, number)| number.parse::<u32>().is_ok())
    };
    for (index, &[directory, name]) in segments.array_windows().enumerate() {
        let (table_format, remedy) = match directory {
            "_delta_log" => ("a Delta Lake", "Follow it with vlake sync --delta"),
            ".hoodie" => {
                ("a Hudi", "Export the table's current rows to another directory, and use that")
            }
            "metadata" if is_iceberg_file(name) => {
                ("an Iceberg", "Follow it with vlake sync --iceberg")
            }
            _ => continue,
        };
        let root = if index == 0 { ".".to_owned() } else { segments[..index].join("/") };
        return Err(Error::invalid_argument(format!(
            "directory {root:?} is {table_format} table, as its {directory} directory shows. Its \
             Parquet files can hold deleted and replaced rows, which searches would return. {remedy}"
        )));
    }
    Ok(())
}

/// Fails if a directory above one of `paths` is the root of a table. Each directory is probed once,
/// and its own files are not listed.
pub async fn reject_table_files(store: &dyn Store, paths: &[String]) -> Result<()> {
    let mut prefixes = BTreeSet::new();
    for path in paths {
        prefixes.extend(split_source_path(path).is_none().then_some(""));
        prefixes.extend(path.match_indices('/').map(|(index, _)| &path[..=index]));
    }
    let probe_directory = |directory: String| async move {
        // The store rejects a directory above a source, and a path that is too long to exist.
        let is_valid = |object: &Result<_>| {
            future::ready(
                !object.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidArgument),
            )
        };
        let objects = store.list(&directory).take_while(is_valid).take(MAX_METADATA_NAME_COUNT);
        objects.try_for_each(|object| future::ready(reject_metadata_file(&object.path))).await
    };
    let list_directories =
        |prefix: &&str| METADATA_DIRECTORIES.map(|name| format!("{prefix}{name}"));
    let directories: Vec<String> = prefixes.iter().flat_map(list_directories).collect();
    stream::iter(directories)
        .map(probe_directory)
        .buffered(CONCURRENT_LISTING_COUNT)
        .try_collect()
        .await
}
