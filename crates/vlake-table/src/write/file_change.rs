//! Registers and removes files, and deletes rows by position, in one commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use serde::Serialize;
use vlake_api::MAX_PATH_COUNT;
use vlake_catalog::{
    ColumnSet, DataFile, DeletionVectors, Operation, PartitionValue, Replacement, Snapshot,
    SourceChange, is_managed_path,
};
use vlake_core::{Error, ErrorKind, FileId, Result};
use vlake_storage::{PathScope, StallMonitor, Store, reject_failed_writeback, split_source_path};
use xxhash_rust::xxh3::xxh3_64;

use super::Writer;
use super::prepare::{PreparedWrite, check_length, remove_known_columns};
use super::replacement::{ReplacementPlan, read_deletion_vectors};
use super::shared_validation::{MIN_SHARED_FILE_COUNT, ValidationRequest, ValidationSlots};
use super::source_columns::select_replaced_columns;
use super::validate::{MemoryShare, Validation};
use crate::errors::{add_file_context, convert_input_error};
use crate::read::Source;
use crate::{InputRules, LakeFile, RowPositions, is_directory, reject_table_files};

/// More than the threads, because a validation also waits for the store.
pub(super) const MIN_CONCURRENT_FILE_COUNT: usize = 32;

#[derive(Clone, Debug, Default, Serialize)]
pub struct FileChange {
    pub add: Vec<AddedFile>,
    /// A path may be in `add` too. Without `source`, the rows that are deleted in these files stay
    /// deleted in those of `add`.
    pub remove: Vec<String>,
    /// Further rows to delete in files that stay.
    pub delete_positions: Vec<(String, RoaringBitmap)>,
    /// With it, the files of `remove` are not read, and those of `add` may belong to a lake table.
    pub source: Option<SourceChange>,
    /// The unchanged removed files that the expansion of a directory has left out of `add`.
    #[serde(skip)]
    pub skipped_paths: BTreeSet<String>,
    /// One of `skipped_paths` whose directory has no file of the table, and so is no compaction's output.
    #[serde(skip)]
    pub unused_directory_file: Option<String>,
    /// Accepts a file of `add` whose columns all have field ids. With `source`, they are always accepted.
    #[serde(skip)]
    pub allows_field_ids: bool,
    /// Lets the copies that updates have made of the rows of `remove` stay without a refusal.
    #[serde(skip)]
    pub keeps_updated_rows: bool,
    /// A dry run commits nothing, so it may plan the change of a pending file.
    #[serde(skip)]
    pub is_dry_run: bool,
    /// The directories that the files of `add` must be in, wherever their links lead.
    #[serde(skip)]
    pub scope: Option<PathScope>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct AddedFile {
    pub path: String,
    /// They replace the Hive partitions of `path`. A column that the file has keeps its own values.
    pub partition_values: Option<Vec<(String, PartitionValue)>>,
    pub deleted_positions: RoaringBitmap,
    /// Validation chooses its `excluded_positions`. A sync has no idempotency key, so no hash covers it.
    #[serde(skip)]
    pub lake_file: Option<LakeFile>,
    /// Sets [`InputRules::skips_null_vectors`] for this file. Only a sync uses it.
    #[serde(skip)]
    pub skips_null_vectors: bool,
}

impl AddedFile {
    /// Whether its validation depends only on its path.
    fn is_plain(&self) -> bool {
        self.partition_values.is_none() && self.lake_file.is_none() && !self.skips_null_vectors
    }
}

impl FileChange {
    pub fn from_paths(add: Vec<String>, remove: Vec<String>) -> Self {
        let add = add.into_iter().map(|path| AddedFile { path, ..AddedFile::default() }).collect();
        Self { add, remove, ..Self::default() }
    }

    /// A plain removal compares no rows, so it also succeeds if deletion vectors are lost.
    fn may_add_successors(&self) -> bool {
        !self.add.is_empty() || !self.skipped_paths.is_empty()
    }

    /// Whether it is a plain registration.
    pub(super) fn only_adds_rows(&self) -> bool {
        self.remove.is_empty()
            && self.delete_positions.is_empty()
            && self.source.is_none()
            && self.add.iter().all(|file| file.deleted_positions.is_empty())
    }
}

impl Writer {
    pub(super) async fn prepare_file_change(
        &self,
        rules: &InputRules,
        head: &Snapshot,
        change: FileChange,
    ) -> Result<PreparedWrite> {
        // A source's version cannot be divided by its sender. The memory of its listing bounds it.
        if change.source.is_none() {
            check_length("paths", change.add.len(), MAX_PATH_COUNT)?;
            check_length("remove", change.remove.len(), MAX_PATH_COUNT)?;
        }
        // The commit would fail in the same way, after the validation of all files.
        if let Some(snapshot) = change.source.as_ref().and_then(|source| source.planned_snapshot)
            && !head.is_unchanged_since(snapshot)
        {
            return Err(Error::conflict(format!(
                "the table has changed since snapshot {snapshot}"
            )));
        }
        if change.only_adds_rows() {
            if change.add.is_empty() {
                return Err(Error::invalid_argument("paths is empty"));
            }
            let (files, _) = self.validate_files(rules, head, &change).await?;
            return Ok(PreparedWrite::Operation(Operation::RegisterFiles { files }));
        }
        let removed: BTreeMap<_, _> =
            self.find_files(head, &change.remove, change.is_dry_run).await?.into_iter().collect();
        let mut replacement =
            Replacement { source: change.source.clone(), ..Replacement::default() };
        let paths: Vec<_> = change.delete_positions.iter().map(|(path, _)| path.clone()).collect();
        let changed_files = self.find_files(head, &paths, change.is_dry_run).await?;
        for ((file_id, file), (_, positions)) in changed_files.iter().zip(&change.delete_positions)
        {
            *replacement.deleted_rows.entry(*file_id).or_default() |= find_rows(file, positions)?;
        }
        replacement.deleted_rows.retain(|file_id, _| !removed.contains_key(file_id));
        let deletion_vectors = match change.source.is_none() && change.may_add_successors() {
            true => Some(read_deletion_vectors(head, &removed).await?),
            false => None,
        };

        let (files, columns) = self.validate_files(rules, head, &change).await?;
        if let Some(source) = &mut replacement.source {
            let is_complete = removed.len() == head.count_visible_files(0) as usize;
            replacement.replaced_columns =
                select_replaced_columns(head, source, &change.add, &columns, is_complete);
            for ((index, file), added) in (0..).zip(&files).zip(&change.add) {
                let positions =
                    RowPositions::from_file(file)?.select_skipped(&added.deleted_positions);
                if !positions.is_empty() {
                    source.deleted_skipped_added_positions.insert(index, positions);
                }
            }
        }
        for ((index, file), added) in (0..).zip(&files).zip(&change.add) {
            if !added.deleted_positions.is_empty() {
                replacement
                    .deleted_added_rows
                    .insert(index, find_rows(file, &added.deleted_positions)?);
            }
        }
        let mut plan = ReplacementPlan::new(files, true, removed, replacement);
        if let Some(deletion_vectors) = deletion_vectors {
            Box::pin(self.check_skipped_files(head, &plan, &change, &deletion_vectors)).await?;
            Box::pin(self.carry_deletes(head, &mut plan, deletion_vectors)).await?;
        }
        plan.keeps_updated_rows = change.keeps_updated_rows;
        plan.checks_updated_copies = change.source.is_none()
            && !(change.keeps_updated_rows && plan.files.is_empty())
            && plan.removed_files.values().any(|file| !is_managed_path(&file.path));
        if plan.checks_updated_copies {
            Box::pin(self.check_updated_copies(head, &mut plan)).await?;
            if plan.files.is_empty() {
                // A later update of a removed row then conflicts.
                plan.set_checked_snapshot(head, DeletionVectors::new());
            }
        }
        Ok(PreparedWrite::Replacement(Box::new(plan)))
    }

    /// Fails with `Conflict` if one of the files is pending, unless `is_dry_run`.
    async fn find_files(
        &self,
        head: &Snapshot,
        paths: &[String],
        is_dry_run: bool,
    ) -> Result<Vec<(FileId, DataFile)>> {
        let mut canonical_paths = Vec::with_capacity(paths.len());
        for path in paths {
            match is_managed_path(path) {
                true => canonical_paths.push(path.clone()),
                false => canonical_paths.extend(
                    self.catalog.resolve_registered_paths(std::slice::from_ref(path)).await?,
                ),
            }
        }
        let file_ids = head.find_file_ids(&canonical_paths).await?;
        let reads = stream::iter(canonical_paths.into_iter().zip(file_ids)).map(
            |(path, file_id)| async move {
                match file_id {
                    Some(file_id) if is_dry_run || head.is_file_visible(file_id) => {
                        Ok((file_id, head.get_file(file_id).await?))
                    }
                    Some(_) => {
                        Err(Error::conflict(format!("the rows of path {path:?} are pending")))
                    }
                    None => Err(Error::invalid_argument(format!(
                        "path {path:?} is not a file of table {:?}",
                        head.get_table_name()
                    ))),
                }
            },
        );
        reads.buffered(MIN_CONCURRENT_FILE_COUNT).try_collect().await
    }

    /// Also returns the summary of all columns of the added files.
    async fn validate_files(
        &self,
        rules: &InputRules,
        head: &Snapshot,
        change: &FileChange,
    ) -> Result<(Vec<DataFile>, ColumnSet)> {
        let paths: Vec<_> = change.add.iter().map(|file| file.path.clone()).collect();
        let paths = self.catalog.resolve_registered_paths(&paths).await?;
        if change.source.is_none() {
            reject_table_files(&*self.store, &paths).await?;
            self.options.enclosing_table_probe.reject_table_files(&paths).await?;
        }
        let rejects_field_ids = change.source.is_none() && !change.allows_field_ids;
        let rules = &InputRules { rejects_field_ids, ..rules.clone() };
        let monitor = &StallMonitor::new(self.store.clone());
        let scoped_store = change.scope.as_ref().map(|it| it.confine_reads(self.store.clone()));
        let store = scoped_store.as_ref().unwrap_or(&self.store);
        // The files of a sync have rules of their own, which a peer does not get. Nor does it get a scope.
        let peers = self.validation_peers.as_ref().filter(|_| {
            paths.len() >= MIN_SHARED_FILE_COUNT
                && change.add.iter().all(AddedFile::is_plain)
                && change.scope.as_ref().is_none_or(|scope| !scope.applies_to_any(&paths))
        });
        let addresses = peers.map(|peers| peers.list_addresses(xxh3_64(paths[0].as_bytes())));
        let thread_count = self.environment.get_compute().get_thread_count();
        let slots_per_node = MIN_CONCURRENT_FILE_COUNT.max(2 * thread_count);
        let slots = &ValidationSlots::new(addresses.unwrap_or_default(), slots_per_node);
        let validations =
            stream::iter(paths.into_iter().enumerate()).map(|(index, path)| async move {
                let validate =
                    || self.validate_live_rows(store, rules, head, &path, &change.add[index]);
                let validate_on_peer = async |address: String| {
                    let request = ValidationRequest::new(rules, &path);
                    peers
                        .expect("only peers have addresses")
                        .validate_file(&address, &request)
                        .await
                };
                let validate_locally = self.run_monitored(monitor, &path, validate);
                let file = slots.run_validation(validate_locally, validate_on_peer).await;
                file.map_err(|error| add_file_context(error, &path))
            });
        // The slots stay busy while the oldest file waits for a slower node.
        let files = validations.buffered(2 * slots.get_slot_count() - slots_per_node);
        let (mut columns, mut added_columns) = (head.get_columns().clone(), ColumnSet::default());
        let add_columns = |file: Result<DataFile>| {
            let file = file?;
            file.new_columns.iter().flatten().for_each(|column| _ = added_columns.insert(column));
            let file = remove_known_columns(file, &mut columns);
            head.check_attribute_types(&columns)
                .map_err(|error| add_file_context(error, &file.path))?;
            Ok::<_, Error>(file)
        };
        let files = files.map(add_columns).try_collect().await?;
        Ok((files, added_columns))
    }

    /// Suspends `validate` while the store of `path` does not answer.
    pub(super) async fn run_monitored<Work: Future<Output = Result<DataFile>>>(
        &self,
        monitor: &StallMonitor,
        path: &str,
        validate: impl Fn() -> Work,
    ) -> Result<DataFile> {
        // The reads of a source also hold request permits that writes to the store wait for.
        let should_probe = || split_source_path(path).is_some() || self.memory_budget.has_waiter();
        monitor.run_restartable(path, should_probe, validate).await
    }

    /// A row that a source has deleted may be invalid. Reads of a file with excluded rows are slower, so
    /// only a second validation excludes them.
    async fn validate_live_rows(
        &self,
        store: &Arc<dyn Store>,
        rules: &InputRules,
        head: &Snapshot,
        path: &str,
        added: &AddedFile,
    ) -> Result<DataFile> {
        let validate = async |lake_file: Option<LakeFile>| {
            let mut rules = InputRules { lake_file: lake_file.map(Arc::new), ..rules.clone() };
            rules.skips_null_vectors |= added.skips_null_vectors;
            let values = added.partition_values.as_deref().map(Arc::from);
            self.validate_file(store, &rules, path, values).await.map_err(convert_input_error)
        };
        let result = validate(added.lake_file.clone()).await;
        let Some(lake_file) =
            added.lake_file.as_ref().filter(|_| !added.deleted_positions.is_empty())
        else {
            return result;
        };
        let check_attributes = |file: DataFile| {
            let mut columns = head.get_columns().clone();
            remove_known_columns(file.clone(), &mut columns);
            head.check_attribute_types(&columns).map(|()| file)
        };
        match result.and_then(check_attributes) {
            Err(error) if error.kind() == ErrorKind::InvalidArgument => {
                let excluded_positions = added.deleted_positions.clone();
                Box::pin(validate(Some(LakeFile { excluded_positions, ..lake_file.clone() }))).await
            }
            result => result,
        }
    }

    pub(super) async fn validate_file(
        &self,
        store: &Arc<dyn Store>,
        rules: &InputRules,
        path: &str,
        partition_values: Option<Arc<[(String, PartitionValue)]>>,
    ) -> Result<DataFile> {
        let metadata = store.head(path).await?;
        if is_directory(&*self.store, path, metadata.as_ref()).await? {
            return Err(Error::invalid_argument("is a directory, and this call takes only files"));
        }
        let metadata = metadata.ok_or_else(|| match rules.lake_file {
            Some(_) => Error::new(ErrorKind::SourceNotFound, "does not exist in the store"),
            None => Error::invalid_argument("does not exist in the store"),
        })?;
        // The program that wrote the file may not have synced it. This precedes the validation, which
        // must read what the disk has.
        self.store.sync(path).await.map_err(reject_failed_writeback)?;
        let validation = Validation {
            compute: self.environment.get_compute(),
            priority: vlake_core::Priority::Background,
            rules,
            source: Source::Store(store.clone()),
            file: DataFile {
                path: path.into(),
                size_bytes: metadata.size_bytes,
                partition_values,
                modified_at: Some((metadata.version_tag, 0)),
                ..DataFile::default()
            },
        };
        validation.run(&mut MemoryShare::new(&self.memory_budget)).await
    }
}

/// The numbers of the rows at `positions`.
fn find_rows(file: &DataFile, positions: &RoaringBitmap) -> Result<RoaringBitmap> {
    let position_count = file.row_count + file.skipped_row_count;
    if let Some(position) = positions.max().filter(|position| *position >= position_count) {
        let message = format!("deleted position {position} is outside its {position_count} rows");
        return Err(add_file_context(Error::invalid_argument(message), &file.path));
    }
    Ok(RowPositions::from_file(file)?.find_rows(positions))
}
