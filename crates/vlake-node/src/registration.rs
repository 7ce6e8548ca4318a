//! Lists the store's Parquet files, and selects those of a directory that a table lacks.
//!
//! A path does not identify a file: a writer may reuse a name, and the files that a replacement has
//! removed stay in their directory for the table's retention.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use vlake_api::{ListStoreFilesRequest, MAX_PATH_COUNT, Registration, StoreFile, StoreFileList};
use vlake_catalog::{DataFile, Snapshot, canonicalize_registered_path, is_managed_path};
use vlake_core::{Error, ErrorKind, Result};
use vlake_storage::ObjectMetadata;
use vlake_table::{
    AddedFile, FileChange, is_dataset_file, is_directory, measure_footer_size_bytes,
    reject_metadata_file, reject_table_files,
};

use crate::Node;
use crate::files::READ_CONCURRENCY;

const LOOKUP_CONCURRENCY: usize = 32;
/// Their hashes take about 2 MiB.
const MAX_VERIFIED_FILE_COUNT: usize = 200_000;
/// The comparisons of one listing share this many permits. One takes a permit for each started
/// `PERMIT_SIZE_BYTES` that it reads, but `READ_CONCURRENCY` large files always fit.
const COMPARISON_PERMIT_COUNT: usize = 64;
const PERMIT_SIZE_BYTES: u64 = 1 << 20;

/// The objects that have passed all checksums of their record, which has another version tag or none.
#[derive(Default)]
pub(crate) struct VerifiedFiles {
    hasher: RandomState,
    hashes: Mutex<HashSet<u64>>,
}

impl VerifiedFiles {
    fn contains_file(&self, record: &DataFile, version_tag: u64) -> bool {
        self.hashes.lock().contains(&self.hash_file(record, version_tag))
    }

    fn insert_file(&self, record: &DataFile, version_tag: u64) {
        let mut hashes = self.hashes.lock();
        if hashes.len() == MAX_VERIFIED_FILE_COUNT {
            hashes.clear();
        }
        hashes.insert(self.hash_file(record, version_tag));
    }

    fn hash_file(&self, record: &DataFile, version_tag: u64) -> u64 {
        self.hasher.hash_one((&record.path, &record.layout, version_tag))
    }
}

impl Node {
    /// Lists `prefix` if it is a file, and otherwise the `*.parquet` files below it that no table
    /// has written. An empty `prefix` or `.` is the whole store.
    pub async fn list_store_files(&self, request: ListStoreFilesRequest) -> Result<StoreFileList> {
        let (store, prefix) = (&*self.shared.store, self.resolve_prefix(&request.prefix).await?);
        let object = if prefix.is_empty() { None } else { store.head(&prefix).await? };
        let is_named = object.is_some() && !is_directory(store, &prefix, object.as_ref()).await?;
        let (objects, next_after) = match object.filter(|_| is_named) {
            Some(object) => {
                reject_table_files(store, &[prefix]).await?;
                (vec![object], None)
            }
            None => self.list_directory(&prefix, request.after.as_deref()).await?,
        };
        let files = match &request.table {
            Some(table) => {
                let (_, head) = self.open_snapshot(table, None).await?;
                self.find_registrations(&head, objects, is_named, &BTreeSet::new()).await?
            }
            None => objects.into_iter().map(|object| describe_object(object, None)).collect(),
        };
        Ok(StoreFileList { files, next_after })
    }

    /// Replaces each directory of `change.add` by its files that the table lacks. Those include a
    /// file of `change.remove` whose content has changed. Returns `None` if it has no directory.
    pub(crate) async fn expand_directories(
        &self,
        table: &str,
        change: FileChange,
    ) -> Result<Option<FileChange>> {
        let store = &*self.shared.store;
        let lookups = stream::iter(change.add).map(|file| async move {
            let prefix = self.resolve_prefix(&file.path).await?;
            let is_directory = prefix.is_empty()
                || is_directory(store, &prefix, store.head(&prefix).await?.as_ref()).await?;
            Ok::<_, Error>((file, prefix, is_directory))
        });
        let lookups: Vec<_> = lookups.buffered(LOOKUP_CONCURRENCY).try_collect().await?;
        let (directories, files): (Vec<_>, Vec<_>) = lookups.into_iter().partition(|it| it.2);
        if directories.is_empty() {
            return Ok(None);
        }
        let (mut add, mut paths): (Vec<AddedFile>, BTreeSet<String>) =
            files.into_iter().map(|(file, path, _)| (file, path)).unzip();
        let removed_paths: BTreeSet<String> =
            change.remove.iter().flat_map(|path| canonicalize_registered_path(path)).collect();
        let (mut skipped_paths, mut unused_directory_file) = (BTreeSet::new(), None);
        for (AddedFile { path, .. }, prefix, _) in directories {
            let (objects, next_after) = self.list_directory(&prefix, None).await?;
            if next_after.is_some() {
                let message = format!("directory {path:?} has more than {MAX_PATH_COUNT} files");
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
            if objects.is_empty() {
                let message = format!("the store has no Parquet file under {path:?}");
                return Err(Error::invalid_argument(message));
            }
            let (_, head) = self.open_snapshot(table, None).await?;
            let files = self.find_registrations(&head, objects, false, &removed_paths).await?;
            let directory = format!("{prefix}/");
            let is_used = files.iter().any(|it| it.registration == Some(Registration::Registered))
                || removed_paths.iter().any(|it| prefix.is_empty() || it.starts_with(&directory));
            for StoreFile { path, registration, .. } in files {
                match registration {
                    Some(Registration::Changed) => {
                        return Err(Error::invalid_argument(format!(
                            "file {path:?} has changed since its registration: add it to remove, \
                             to replace its rows"
                        )));
                    }
                    Some(Registration::New) if paths.insert(path.clone()) => {
                        add.push(AddedFile { path, ..AddedFile::default() })
                    }
                    Some(Registration::Removed) if !paths.contains(&path) => {
                        if !is_used {
                            unused_directory_file.get_or_insert_with(|| path.clone());
                        }
                        skipped_paths.insert(path);
                    }
                    _ => {}
                }
            }
        }
        Ok(Some(FileChange { add, skipped_paths, unused_directory_file, ..change }))
    }

    async fn resolve_prefix(&self, prefix: &str) -> Result<String> {
        if matches!(prefix, "" | "." | "./") {
            return Ok(String::new());
        }
        Ok(self.shared.catalog.resolve_registered_paths(&[prefix.to_owned()]).await?.remove(0))
    }

    /// Also returns the `after` of the next page, if there is one.
    async fn list_directory(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> Result<(Vec<ObjectMetadata>, Option<String>)> {
        let store = &*self.shared.store;
        let directory = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        reject_table_files(store, &[directory]).await?;
        let mut files: Vec<ObjectMetadata> = Vec::new();
        let mut objects = store.list_after(prefix, after);
        while let Some(object) = objects.try_next().await? {
            let path = &object.path;
            reject_metadata_file(path)?;
            if is_dataset_file(&path[prefix.len()..])
                && !is_managed_path(path)
                && !is_directory(store, path, Some(&object)).await?
            {
                if files.len() == MAX_PATH_COUNT {
                    let next_after = files.last().map(|file| file.path.clone());
                    return Ok((files, next_after));
                }
                files.push(object);
            }
        }
        Ok((files, None))
    }

    /// `removed_paths` count as removed. With `is_named`, a removed file counts as new.
    async fn find_registrations(
        &self,
        head: &Snapshot,
        objects: Vec<ObjectMetadata>,
        is_named: bool,
        removed_paths: &BTreeSet<String>,
    ) -> Result<Vec<StoreFile>> {
        let paths: Vec<String> = objects.iter().map(|object| object.path.clone()).collect();
        let file_ids = head.find_latest_file_ids(&paths).await?;
        let (reader, compared_size_bytes) = (self.create_reader(head), AtomicU64::new(0));
        let permits = Semaphore::new(COMPARISON_PERMIT_COUNT);
        let compare_content = async |record: &DataFile, is_whole: bool| {
            let max_count = (COMPARISON_PERMIT_COUNT / READ_CONCURRENCY) as u64;
            let whole_count =
                if is_whole { record.size_bytes.div_ceil(PERMIT_SIZE_BYTES) } else { 1 };
            let footer_count = measure_footer_size_bytes(record).div_ceil(PERMIT_SIZE_BYTES);
            let count =
                whole_count.min(max_count).max(footer_count.min(COMPARISON_PERMIT_COUNT as u64));
            let _permits = permits.acquire_many(count as u32).await;
            is_unchanged(match is_whole {
                true => reader.verify_file(record).await,
                false => reader.verify_footer(record).await,
            })
        };
        let select_registration = async |index: usize| {
            let Some(file_id) = file_ids[index] else { return Ok(Registration::New) };
            let record = DataFile { index: None, ..head.get_file(file_id).await? };
            let ObjectMetadata { ref path, size_bytes, version_tag, .. } = objects[index];
            let has_same_size = record.size_bytes == size_bytes;
            if head.get_removed_files().contains(file_id) || removed_paths.contains(path) {
                let is_removed =
                    !is_named && has_same_size && compare_content(&record, true).await?;
                return Ok(if is_removed { Registration::Removed } else { Registration::New });
            }
            let reserve_bytes = || {
                let add_size = |sum: u64| {
                    Some(sum + size_bytes).filter(|sum| *sum <= self.shared.max_compared_size_bytes)
                };
                compared_size_bytes
                    .fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_size)
                    .is_ok()
            };
            let verified_files = &self.shared.verified_files;
            let verify_content = async || {
                let is_whole = reserve_bytes();
                let is_equal = compare_content(&record, is_whole).await?;
                if is_whole && is_equal {
                    verified_files.insert_file(&record, version_tag);
                }
                Ok::<_, Error>(is_equal)
            };
            let is_registered = has_same_size
                && (record.modified_at == Some((version_tag, 0))
                    || verified_files.contains_file(&record, version_tag)
                    || verify_content().await?);
            Ok::<_, Error>(if is_registered {
                Registration::Registered
            } else {
                Registration::Changed
            })
        };
        let registrations = stream::iter(0..objects.len()).map(select_registration);
        let registrations: Vec<_> =
            registrations.buffered(COMPARISON_PERMIT_COUNT).try_collect().await?;
        let files = objects.into_iter().zip(registrations);
        Ok(files
            .map(|(object, registration)| describe_object(object, Some(registration)))
            .collect())
    }
}

/// Whether an object has passed the `verification` of its checksums.
fn is_unchanged(verification: Result<()>) -> Result<bool> {
    match verification {
        Err(error) if error.kind() == ErrorKind::Corrupt => Ok(false),
        result => result.map(|()| true),
    }
}

fn describe_object(object: ObjectMetadata, registration: Option<Registration>) -> StoreFile {
    StoreFile { path: object.path, size_bytes: object.size_bytes, registration }
}
