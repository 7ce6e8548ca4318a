//! Recognizes Delta, Iceberg and Hudi tables. Their directories keep the files of old versions, and
//! only their metadata tells which files and rows are current.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use futures::{StreamExt, TryStreamExt, future, stream};
use parquet::schema::types::{BasicTypeInfo, SchemaDescriptor};
use vlake_core::{Deadline, Environment, Error, ErrorKind, Result};
use vlake_storage::{
    CloudOptions, LimitedStore, Store, is_access_denied, open_store, split_source_path,
};

/// The directories of a table that hold its metadata.
const METADATA_DIRECTORIES: [&str; 3] = ["_delta_log", ".hoodie", "metadata"];
/// Nearly every name in a table's metadata directory shows its format.
const MAX_METADATA_NAME_COUNT: usize = 100;
/// A directory with more names is also listed from here on, where Iceberg has its manifest lists. The
/// first names can all be Hadoop's checksum files `.NAME.crc`, or a writer's own.
const MANIFEST_LIST_PREFIX: &str = "snap-";
const CONCURRENT_LISTING_COUNT: usize = 32;

/// Finds the tables that the store does not show: those whose root is above the store or above a source,
/// and those behind a symbolic link.
#[derive(Clone, Debug, Default)]
pub struct EnclosingTableProbe {
    store: Option<Root>,
    /// By the prefix of their paths.
    sources: Vec<(PathBuf, Root)>,
}

#[derive(Clone)]
enum Root {
    Directory(PathBuf),
    Prefix { bucket_url: String, bucket: Arc<dyn Store>, key_prefix: String },
}

impl fmt::Debug for Root {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_location().fmt(formatter)
    }
}

impl Root {
    fn open(
        location: &str,
        cloud_options: &CloudOptions,
        environment: &Environment,
    ) -> Result<Self> {
        let Some((bucket_url, key_prefix)) = vlake_storage::split_bucket_url(location) else {
            let path = std::path::absolute(location.strip_prefix("file://").unwrap_or(location));
            return path.map(Self::Directory).map_err(|error| {
                Error::invalid_argument(format!("cannot resolve {location:?}")).with_source(error)
            });
        };
        let bucket_url = bucket_url.to_owned();
        let bucket = open_store(&bucket_url, cloud_options)?;
        let bucket = Arc::new(LimitedStore::new(bucket, environment.with_separate_store_time()));
        Ok(Self::Prefix { bucket_url, bucket, key_prefix: key_prefix.trim_matches('/').to_owned() })
    }

    fn get_location(&self) -> PathBuf {
        match self {
            Self::Directory(path) => path.clone(),
            Self::Prefix { bucket_url, key_prefix, .. } => Path::new(bucket_url).join(key_prefix),
        }
    }

    /// `paths` are relative to this root.
    async fn reject_table_files(&self, paths: Vec<&Path>) -> Result<()> {
        match self {
            _ if paths.is_empty() => Ok(()),
            Self::Directory(directory) => {
                let paths: Vec<_> = paths.into_iter().map(|path| directory.join(path)).collect();
                let probe = tokio::task::spawn_blocking(move || reject_local_table_files(&paths));
                probe
                    .await
                    .map_err(|error| Error::internal("a probe has failed").with_source(error))?
            }
            Self::Prefix { key_prefix, .. } if key_prefix.is_empty() => Ok(()),
            Self::Prefix { bucket_url, bucket, key_prefix } => {
                let probe = async {
                    let paths = std::slice::from_ref(key_prefix);
                    // The keys of a node need not allow a listing outside its prefixes.
                    let result = probe_directories(&**bucket, paths, is_access_denied).await;
                    result.map_err(|error| error.with_context(bucket_url))
                };
                Deadline::start_call().run_operation("listing", probe).await
            }
        }
    }
}

impl EnclosingTableProbe {
    /// `store` and `sources` are the node's `--store` and `--source`.
    pub fn open(
        store: &str,
        sources: &[String],
        cloud_options: &CloudOptions,
        environment: &Environment,
    ) -> Result<Self> {
        let open_root = |location: &str| Root::open(location, cloud_options, environment);
        let open_source = |location: &String| open_root(location).map(|it| (it.get_location(), it));
        let sources = sources.iter().map(open_source).collect::<Result<_>>()?;
        Ok(Self { store: Some(open_root(store)?), sources })
    }

    /// `paths` are canonical. One that is neither in the store nor in a source is not probed.
    pub(crate) async fn reject_table_files(&self, paths: &[String]) -> Result<()> {
        if let Some(store) = &self.store {
            let paths = paths.iter().filter(|path| split_source_path(path).is_none());
            store.reject_table_files(paths.map(Path::new).collect()).await?;
        }
        for (prefix, source) in &self.sources {
            let paths = paths.iter().filter_map(|path| Path::new(path).strip_prefix(prefix).ok());
            source.reject_table_files(paths.collect()).await?;
        }
        Ok(())
    }
}

/// Looks for table metadata in every directory above the files, once symbolic links are resolved. It blocks.
pub fn reject_local_table_files(paths: &[PathBuf]) -> Result<()> {
    let paths: Vec<PathBuf> = paths.iter().filter_map(|path| path.canonicalize().ok()).collect();
    let roots: BTreeSet<&Path> = paths.iter().flat_map(|path| path.ancestors().skip(1)).collect();
    for directory in roots.iter().flat_map(|root| METADATA_DIRECTORIES.map(|name| root.join(name)))
    {
        let paths = list_metadata_paths(&directory).map_err(|error| {
            let message = format!("cannot list {directory:?} to look for a lake table");
            Error::unavailable(message).with_source(error)
        })?;
        paths.iter().try_for_each(|path| reject_metadata_file(&path.to_string_lossy()))?;
    }
    Ok(())
}

/// Empty if `directory` does not exist, or the process may not list it.
fn list_metadata_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound, PermissionDenied};
    let is_hidden = |it: &std::fs::DirEntry| it.file_name().as_encoded_bytes().starts_with(b".");
    match directory.read_dir() {
        Err(error)
            if matches!(
                error.kind(),
                InvalidFilename | NotADirectory | NotFound | PermissionDenied
            ) =>
        {
            Ok(Vec::new())
        }
        entries => {
            let entries = entries?.filter(|entry| !entry.as_ref().is_ok_and(is_hidden));
            entries.take(MAX_METADATA_NAME_COUNT).map(|entry| Ok(entry?.path())).collect()
        }
    }
}

/// Fails if `path` is that of a table's metadata file.
pub fn reject_metadata_file(path: &str) -> Result<()> {
    let segments: Vec<&str> = path.split('/').collect();
    let is_iceberg_file = |name: &str| {
        let manifest_number = name.strip_suffix(".avro").and_then(|stem| stem.rsplit_once("-m"));
        is_iceberg_metadata_name(name)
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

/// Fails if all columns of a file have field ids, as those of every Iceberg writer have. Its table need
/// not be above it (`write.data.path`), or where the node may list.
pub(crate) fn reject_field_ids(schema: &SchemaDescriptor) -> Result<()> {
    let fields = schema.root_schema().get_fields();
    // Some writers store -1 for a column without an id.
    let has_id = |info: &BasicTypeInfo| info.has_id() && info.id() >= 0;
    if !fields.is_empty() && fields.iter().all(|field| has_id(field.get_basic_info())) {
        return Err(Error::invalid_argument(
            "all its columns have field ids, so it may be a data file of an Iceberg or Delta table, \
             with deleted and replaced rows that searches would return. Follow that table with \
             vlake sync. If all rows of the file are current, pass --allow-field-ids (in Python and \
             over HTTP, allow_field_ids)",
        ));
    }
    Ok(())
}

/// Matches `vN.metadata.json` and `NNNNN-UUID.metadata.json`, also with the suffix of a codec.
fn is_iceberg_metadata_name(name: &str) -> bool {
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    let is_uuid = |text: &str| text.chars().all(|it| it.is_ascii_hexdigit() || it == '-');
    let stem = name.split('.').next().unwrap_or_default();
    name.contains(".metadata.json")
        && match stem.split_once('-') {
            Some((version, id)) => version.len() >= 5 && is_number(version) && is_uuid(id),
            None => stem.strip_prefix('v').is_some_and(is_number),
        }
}

/// Fails if a directory above one of `paths` is the root of a table. Each directory is probed once,
/// and its own files are not listed.
pub async fn reject_table_files(store: &dyn Store, paths: &[String]) -> Result<()> {
    probe_directories(store, paths, |_| false).await
}

/// Skips only the directories whose listing fails with an error that `is_ignored`.
async fn probe_directories(
    store: &dyn Store,
    paths: &[String],
    is_ignored: fn(&Error) -> bool,
) -> Result<()> {
    let mut prefixes = BTreeSet::new();
    for path in paths {
        prefixes.extend(split_source_path(path).is_none().then_some(""));
        prefixes.extend(path.match_indices('/').map(|(index, _)| &path[..=index]));
    }
    let probe_directory = |directory: String| async move {
        // The store rejects a directory above a source, and a path that is too long to exist.
        let is_valid = |object: &Result<_>| {
            future::ready(!object.as_ref().is_err_and(|error| {
                error.kind() == ErrorKind::InvalidArgument || is_ignored(error)
            }))
        };
        for start in [None, Some(format!("{directory}/{MANIFEST_LIST_PREFIX}"))] {
            let objects = store.list_after(&directory, start.as_deref()).take_while(is_valid);
            let objects: Vec<_> = objects.take(MAX_METADATA_NAME_COUNT).try_collect().await?;
            objects.iter().try_for_each(|object| reject_metadata_file(&object.path))?;
            if objects.len() < MAX_METADATA_NAME_COUNT {
                break;
            }
        }
        Ok(())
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
