//! Lists the store's Parquet files, and selects those of a directory that a table lacks.
//!
//! A path does not identify a file: a writer may reuse a name, and the files that a replacement has
//! removed stay in their directory for the table's retention.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_api::{ListStoreFilesRequest, MAX_PATH_COUNT, Registration, StoreFile, StoreFileList};
use vlake_catalog::{canonicalize_registered_path, is_managed_path};
use vlake_core::{Deadline, Error, ErrorKind, InactivityTimer, Reservation, Result};
use vlake_storage::{ObjectMetadata, split_source_path};
use vlake_table::{
    AddedFile, FileChange, is_dataset_file, is_directory, reject_metadata_file, reject_table_files,
};

use crate::Node;

const LOOKUP_CONCURRENCY: usize = 32;
/// About the memory of a listed object.
const OBJECT_SIZE_BYTES: usize = 200;
/// An object that is compared with a table, or encoded, also takes this many copies of its path.
const PATH_COPY_COUNT: usize = 5;

impl Node {
    /// Lists `prefix` if it is a file, and otherwise the `*.parquet` files below it that no table
    /// has written. An empty `prefix` or `.` is the whole store. With `may_commit`, it records the
    /// tags of the files that it has verified.
    pub async fn list_store_files(
        &self,
        request: ListStoreFilesRequest,
        may_commit: bool,
    ) -> Result<StoreFileList> {
        Ok(self.list_store_files_with_reservations(request, may_commit).await?.0)
    }

    /// The reservations cover the list and its JSON.
    pub async fn list_store_files_with_reservations(
        &self,
        request: ListStoreFilesRequest,
        may_commit: bool,
    ) -> Result<(StoreFileList, Vec<Reservation>)> {
        let lookup = async {
            let (store, prefix) =
                (&*self.shared.store, self.resolve_prefix(&request.prefix).await?);
            let object = if prefix.is_empty() { None } else { store.head(&prefix).await? };
            let is_named =
                object.is_some() && !is_directory(store, &prefix, object.as_ref()).await?;
            if is_named {
                reject_table_files(store, std::slice::from_ref(&prefix)).await?;
            }
            Ok((prefix, object.filter(|_| is_named)))
        };
        // A source may be much slower than the node's own store.
        let timeout = match split_source_path(&request.prefix) {
            Some(_) => InactivityTimer::LONG_TIMEOUT,
            None => Deadline::CALL_TIMEOUT,
        };
        let operation = "the listing of the files";
        let (prefix, named_object) =
            InactivityTimer::run_operation(operation, timeout, lookup).await?;
        let is_named = named_object.is_some();
        let (objects, mut next_after, reservations) = match named_object {
            Some(object) => (vec![object], None, Vec::new()),
            None => {
                let listing = self.list_directory(&prefix, request.after.as_deref());
                let listing = InactivityTimer::run_operation(operation, timeout, listing);
                self.run_directory_listing(&prefix, listing).await?
            }
        };
        let registrations = match &request.table {
            Some(table) => {
                let page = self
                    .find_registrations(table, &objects, is_named, &BTreeSet::new(), may_commit)
                    .await?;
                if page.len() < objects.len() {
                    next_after = Some(objects[page.len() - 1].path.clone());
                }
                page.into_iter().map(Some).collect()
            }
            None => vec![None; objects.len()],
        };
        let files = objects.into_iter().zip(registrations).map(describe_object).collect();
        Ok((StoreFileList { files, next_after }, reservations))
    }

    /// Replaces each directory of `change.add` by its files that the table lacks. Those include a
    /// file of `change.remove` whose content has changed. Returns `None` if it has no directory.
    pub(crate) async fn expand_directories(
        &self,
        table: &str,
        change: FileChange,
        may_commit: bool,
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
            let (mut objects, next_after, _reservations) =
                self.run_directory_listing(&prefix, self.list_directory(&prefix, None)).await?;
            if let Some(scope) = &change.scope {
                objects = scope.check_listing(objects, |it| (&it.path, &mut it.size_bytes)).await?;
            }
            if next_after.is_some() {
                let message = format!("directory {path:?} has more than {MAX_PATH_COUNT} files");
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
            if objects.is_empty() {
                let message = format!("the store has no Parquet file under {path:?}");
                return Err(Error::invalid_argument(message));
            }
            let mut registrations = Vec::with_capacity(objects.len());
            while let rest @ [_, ..] = &objects[registrations.len()..] {
                let page =
                    self.find_registrations(table, rest, false, &removed_paths, may_commit).await?;
                registrations.extend(page.into_iter().map(Some));
            }
            let files = Vec::from_iter(objects.into_iter().zip(registrations).map(describe_object));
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

    /// Adds the reservations for the work on the objects of `listing`, which lists `prefix`.
    async fn run_directory_listing(
        &self,
        prefix: &str,
        listing: impl Future<Output = Result<(Vec<ObjectMetadata>, Option<String>)>>,
    ) -> Result<(Vec<ObjectMetadata>, Option<String>, Vec<Reservation>)> {
        let (budget, max_bytes) = (&self.shared.listing_budget, MAX_PATH_COUNT * OBJECT_SIZE_BYTES);
        let queue = match split_source_path(prefix) {
            Some(_) => &budget.source_directories,
            None => &budget.store_directories,
        };
        let _admission = queue.admit_listing(max_bytes).await;
        let (objects, next_after) = listing.await?;
        let sizes = objects.iter().map(|it| OBJECT_SIZE_BYTES + PATH_COPY_COUNT * it.path.len());
        let size_bytes = sizes.sum();
        Ok((objects, next_after, budget.reserve_result(size_bytes).await?))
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
}

fn describe_object((object, registration): (ObjectMetadata, Option<Registration>)) -> StoreFile {
    StoreFile { path: object.path, size_bytes: object.size_bytes, registration }
}
