//! The write path: admit, validate, stage, commit.
//!
//! A write stages its objects under names that carry the snapshot it has seen. If garbage
//! collection has fenced that snapshot by the time of the commit, the objects may be gone, so the
//! write stages them again under new names.

mod arrow;
mod attribute_columns;
mod cached_head;
mod column_types;
mod cpu_queue;
mod deleted_rows;
mod delta_pages;
mod file_change;
mod filled_rows;
mod fingerprints;
mod footer_filter;
mod gate;
mod hashed_rows;
mod input;
mod json;
mod leaf_buffer;
mod lost_rows;
mod new_column;
mod parquet;
mod part_order;
mod prepare;
mod registered_sources;
mod replacement;
mod result_rows;
mod rewrite;
mod row_matching;
mod shared_validation;
mod skipped_files;
mod skipped_row_history;
mod source_columns;
mod split;
mod update;
mod updated_copies;
mod updated_file;
mod validate;
mod vector_chunk;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future};
use vlake_catalog::{
    Catalog, DataFile, IdempotencyKey, LoadPart, ObjectKind, ObjectRef, Operation, Receipt,
    Snapshot, Table,
};
use vlake_core::{
    CallTimer, Deadline, Environment, Error, ErrorKind, MemoryBudget, Priority, Result, RowFormat,
    RowId,
};
use vlake_storage::Store;
use xxhash_rust::xxh3::Xxh3;

use crate::TableOptions;
pub use attribute_columns::AttributeColumns;
pub use column_types::ColumnTypes;
use cpu_queue::CpuQueue;
pub use file_change::{AddedFile, FileChange};
use gate::OpenGate;
pub use gate::{CommitPermit, WriteGate};
pub use input::{RowCounts, convert_rows, validate_rows};
use part_order::PartOrder;
use prepare::{PreparedRows, PreparedWrite};
pub use result_rows::is_result_row;
pub(crate) use result_rows::reject_prefixed_columns;
pub use rewrite::PurgedFile;
pub use shared_validation::{ValidationPeers, ValidationRequest};
pub use split::ParquetSplitter;
pub use update::{AssignedValues, Assignment, StagedCopy, parse_new_values};
pub use updated_file::NewValues;

/// A write that is fenced this often is slower than the staging grace period.
const MAX_ATTEMPT_COUNT: usize = 5;

/// A write gets more than the usual timeout if its bytes take longer than that at this rate, which
/// allows for a shared link and for the indexing of bulk data.
const MIN_BYTES_PER_SECOND: f64 = 1e6;

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a request has only one")]
pub enum Write {
    Append { format: RowFormat, content: Bytes },
    Upsert { format: RowFormat, content: Bytes },
    ChangeFiles(FileChange),
    Delete { ids: Vec<RowId> },
}

#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    pub idempotency_key: Option<String>,
    /// Leaves out the rows whose vector is null, in place of refusing the write.
    pub skips_null_vectors: bool,
    /// Asks the node for a gate that leaves the rows to the next rebuild.
    pub is_deferred: bool,
    /// Asks the node for [`Writer::validate_write`] in place of the write.
    pub is_dry_run: bool,
    /// The hash that `idempotency_key` is bound to, if the write was derived from another request.
    pub request_hash: Option<u128>,
    /// The write fails with `TableNotFound` if the table was created after this snapshot.
    pub seen_snapshot: Option<u64>,
    /// Makes an append or an upsert a part of a load.
    pub load_part: Option<LoadPart>,
    /// A registration fails if one of its paths was registered or removed after this snapshot.
    pub listed_snapshot: Option<u64>,
}

impl From<Option<String>> for WriteOptions {
    fn from(idempotency_key: Option<String>) -> Self {
        Self { idempotency_key, ..Self::default() }
    }
}

/// Receives hints, which may be lost.
#[async_trait]
pub trait WriteObserver: Send + Sync + 'static {
    /// Runs while `file` is being stored, before its commit, and is cancelled after a short
    /// timeout. The file has no id yet, so caches key it by path.
    async fn observe_file(&self, table: &Table, file: &DataFile, content: Bytes);
}

/// The write path of a node, for all tables.
pub struct Writer {
    environment: Environment,
    store: Arc<dyn Store>,
    catalog: Catalog,
    cpu_queue: CpuQueue,
    memory_budget: MemoryBudget,
    observer: Option<Arc<dyn WriteObserver>>,
    options: TableOptions,
    part_order: PartOrder,
    validation_peers: Option<Box<dyn ValidationPeers>>,
}

impl Writer {
    /// Decoding draws on `memory_budget`; the caller accounts for the request's own bytes.
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        catalog: Catalog,
        memory_budget: MemoryBudget,
        observer: Option<Arc<dyn WriteObserver>>,
        options: TableOptions,
    ) -> Self {
        let cpu_queue = CpuQueue::new(environment.get_compute().get_thread_count());
        let part_order = PartOrder::default();
        Self {
            environment,
            store,
            catalog,
            cpu_queue,
            memory_budget,
            observer,
            options,
            part_order,
            validation_peers: None,
        }
    }

    /// Validates, stages and commits `write`, and starts again if it is fenced. After
    /// `Unavailable` the outcome is unknown; after any other error nothing was committed.
    pub async fn write(
        &self,
        table: &Table,
        write: Write,
        options: impl Into<WriteOptions>,
    ) -> Result<Receipt> {
        self.write_through_gate(table, write, options.into(), &OpenGate).await
    }

    /// As [`Self::write`], but `gate` may delay the commit, and leave its rows pending.
    pub async fn write_through_gate(
        &self,
        table: &Table,
        write: Write,
        options: WriteOptions,
        gate: &dyn WriteGate,
    ) -> Result<Receipt> {
        // The files of a registration have any size.
        let timer = CallTimer::new(
            write
                .get_size_bytes()
                .map_or(Deadline::NONE, |_| Deadline::expire_after(self.options.call_timeout)),
        );
        let size_bytes = write.get_size_bytes().unwrap_or(0);
        timer.add_work(Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND));
        let steps = Box::pin(self.run_write(&timer, table, write, options, gate));
        timer.run_operation("write", steps).await
    }

    /// Without a `head`, it reads a fresh one.
    async fn run_steps(
        &self,
        timer: &CallTimer,
        (table, head): (&Table, Option<Snapshot>),
        write: Write,
        options: WriteOptions,
        gate: &dyn WriteGate,
    ) -> Result<Receipt> {
        let small_call_deadline = Deadline::expire_after(self.options.call_timeout);
        let WriteOptions { idempotency_key, skips_null_vectors, request_hash, .. } = options;
        let (write, key) = match idempotency_key {
            None => (write, None),
            Some(key) => {
                let add_hash = move || {
                    let content_hash = request_hash.unwrap_or_else(|| write.compute_hash());
                    (write, Some(IdempotencyKey { key, content_hash }))
                };
                self.environment.get_compute().run(Priority::Foreground, add_hash).await
            }
        };
        // A repeated key ends the write with its receipt, without a wait in the queue or a refusal.
        let read_head = async {
            let head = match head {
                Some(head) => head,
                None => table.get_fresh_head().await.map_err(Err)?,
            };
            if let Some(snapshot) = options.seen_snapshot {
                head.check_not_recreated(snapshot).map_err(Err)?;
            }
            let Some(key) = &key else { return Ok(head) };
            match table.find_receipt(&head, key).await.map_err(Err)? {
                Some(receipt) => Err(Ok(receipt)),
                None => Ok(head),
            }
        };
        let admit = async {
            let (Write::Append { content, .. } | Write::Upsert { content, .. }) = &write else {
                return Ok(None);
            };
            // The node's queue comes first, so that the committer counts only writes that are uploading.
            let store_permit = self.store.admit_call(content.len()).await?;
            let upload_permit = table.admit_write(content.len() as u64, timer.get_deadline());
            Ok(Some((store_permit, upload_permit.await?)))
        };
        let admit = admit.map(|permits| match permits {
            Err(refusal) if key.is_none() => Err(Err(refusal)),
            permits => Ok(permits),
        });
        let (head, staging_permits) = match future::try_join(read_head, admit).await {
            Ok((head, permits)) => (head, permits?),
            Err(outcome) => return outcome,
        };
        if matches!(write, Write::Delete { .. } | Write::Upsert { .. }) {
            self.catalog.measure_tombstones().check_capacity()?;
        }
        let (head, key) = (&head, key.as_ref());
        let mut prepared =
            Box::pin(self.prepare_write(timer, head, write, skips_null_vectors)).await?;
        if let PreparedWrite::Rows(rows) = &mut prepared {
            rows.load_part = options.load_part;
            Box::pin(filled_rows::record_skipped_ids(head, &mut rows.file, None)).await?;
        }
        if let PreparedWrite::Operation(Operation::RegisterFiles { files }) = &mut prepared {
            Box::pin(self.record_registered_files(head, files)).await?;
        }
        if matches!(&prepared, PreparedWrite::Replacement(plan) if !plan.removed_files.is_empty()) {
            gate.announce_replacement(head);
        }
        let permit = match prepared.count_rows() {
            0 => Some(CommitPermit::default()),
            row_count => gate.try_admit(&table.get_cached_head()?, row_count),
        };
        // A store that loses power while the write waits would drop its files, and a later sync would not notice.
        let may_wait = permit.is_none()
            || options.load_part.is_some()
            || timer.get_deadline() == Deadline::NONE;
        let staging = self.stage_operation(table, head, &prepared, permit.is_some(), may_wait);
        let operation = Box::pin(staging).await?;
        // A slow committer is no lack of capacity in the store.
        drop(staging_permits);
        let _part_guard = match options.load_part {
            None => None,
            Some(part) => {
                let row_count = operation.get_files().iter().map(DataFile::count_input_rows).sum();
                let wait =
                    self.part_order.wait_for_predecessor(table, head.get_uuid(), part, row_count);
                Some(Box::pin(timer.run_as_work(wait)).await?)
            }
        };
        let permit = match permit {
            Some(permit) => permit,
            None => {
                timer.run_as_work(gate.admit_commit(table, head, prepared.count_rows())).await?
            }
        };
        let (head, mut deadline) = (head.clone(), timer.get_deadline());
        // A registration has no deadline, but a small one must not wait too long for a committer.
        if deadline == Deadline::NONE && !small_call_deadline.is_expired() {
            deadline = small_call_deadline;
        }
        let write = (operation, prepared, options.listed_snapshot);
        Box::pin(self.commit_write(table, head, write, key, permit, deadline)).await
    }

    /// `operation` is `prepared`, as staged for `head`.
    async fn commit_write(
        &self,
        table: &Table,
        mut head: Snapshot,
        (operation, mut prepared, listed_snapshot): (Operation, PreparedWrite, Option<u64>),
        key: Option<&IdempotencyKey>,
        permit: CommitPermit,
        deadline: Deadline,
    ) -> Result<Receipt> {
        let (uuid, mut staged_operation) = (head.get_uuid(), Some(operation));
        let mut fenced_count = 0;
        let load_part =
            if let PreparedWrite::Rows(rows) = &prepared { rows.load_part } else { None };
        while fenced_count < MAX_ATTEMPT_COUNT {
            let operation = match staged_operation.take() {
                Some(operation) => operation,
                None => self.stage_operation(table, &head, &prepared, true, true).await?,
            };
            let operation = permit.limits.into_iter().fold(operation, Operation::with_limits);
            let operation = load_part.into_iter().fold(operation, Operation::with_load_part);
            let operation =
                listed_snapshot.into_iter().fold(operation, Operation::with_listed_snapshot);
            let commit = |operation| table.commit_with_deadline(&head, operation, key, deadline);
            let result = match load_part {
                None => commit(operation).await,
                Some(part) => {
                    let commit = || commit(operation.clone());
                    Box::pin(self.part_order.commit_part(table, uuid, part, commit)).await
                }
            };
            let error = match result {
                Err(error) if matches!(error.kind(), ErrorKind::Fenced | ErrorKind::Conflict) => {
                    error
                }
                result => return result,
            };
            head = table.get_fresh_head().await?;
            if head.get_uuid() != uuid {
                let message = format!("table {:?} was dropped during the write", table.get_name());
                return Err(Error::new(ErrorKind::TableNotFound, message));
            }
            if let PreparedWrite::Replacement(plan) = &mut prepared {
                head = Box::pin(plan.wait_for_row_changes(table, head)).await?;
                if !Box::pin(self.follow_deletes(&head, plan)).await? {
                    return Err(error);
                }
                metrics::counter!("vlake_replanned_replacements_total").increment(1);
            } else {
                fenced_count += 1;
                metrics::counter!("vlake_fenced_writes_total").increment(1);
                tracing::info!(table = table.get_name(), %error, "staging a write again");
            }
        }
        Err(Error::unavailable(format!(
            "the write took longer than the staging grace period {MAX_ATTEMPT_COUNT} times"
        )))
    }

    async fn stage_operation(
        &self,
        table: &Table,
        head: &Snapshot,
        prepared: &PreparedWrite,
        sends_hint: bool,
        is_durable: bool,
    ) -> Result<Operation> {
        let rows = match prepared {
            PreparedWrite::Operation(operation) => return Ok(operation.clone()),
            PreparedWrite::Replacement(plan) => return Ok(plan.create_operation()),
            PreparedWrite::Rows(rows) => rows,
        };
        let files = vec![self.stage_rows(table, head, rows, sends_hint, is_durable).await?];
        Ok(match rows.replaced_ids.clone() {
            None => Operation::Append { files },
            Some(ids) => Operation::Upsert { ids, files },
        })
    }

    /// The files of an append or an upsert that is committed at once need not be durable, because the committer syncs them.
    async fn stage_rows(
        &self,
        table: &Table,
        head: &Snapshot,
        rows: &PreparedRows,
        sends_hint: bool,
        is_durable: bool,
    ) -> Result<DataFile> {
        let index = rows.index.as_ref().map(|content| ObjectRef {
            path: head.create_staged_path(ObjectKind::FileIndex),
            size_bytes: content.len() as u64,
        });
        let path = head.create_staged_path(ObjectKind::DataFile);
        let file = DataFile { path, index, ..rows.file.clone() };
        let put_object = |kind, path: &Arc<str>, content: &Bytes| {
            let (head, path, content) = (head.clone(), path.clone(), content.clone());
            let create_path = move || head.create_staged_path(kind);
            if is_durable {
                return self.store.put_to_new_path(path, Box::new(create_path), content);
            }
            let object = (path, content.clone());
            self.store.put_unsynced(object, Box::new(move || (create_path(), content.clone())))
        };
        let put_data = put_object(ObjectKind::DataFile, &file.path, &rows.content);
        let put_index = async {
            let (Some(index), Some(content)) = (&file.index, &rows.index) else { return Ok(None) };
            let path = put_object(ObjectKind::FileIndex, &index.path, content).await?;
            Ok(Some(ObjectRef { path, size_bytes: index.size_bytes }))
        };
        let send_hint = async {
            if let Some(observer) = &self.observer
                && sends_hint
            {
                let hint = observer.observe_file(table, &file, rows.content.clone());
                tokio::time::timeout(self.options.hint_timeout, hint).await.ok();
            }
            Ok(())
        };
        // If a repeated put has changed a path, the query nodes read the file from the store.
        let (path, index, ()) = futures::try_join!(put_data, put_index, send_hint)?;
        Ok(DataFile { path, index, ..file })
    }
}

impl Write {
    pub fn add_files(paths: Vec<String>) -> Self {
        Self::ChangeFiles(FileChange::from_paths(paths, Vec::new()))
    }

    /// About as many bytes as the write stores, unless that is unknown.
    fn get_size_bytes(&self) -> Option<usize> {
        let measure_id = |id: &RowId| match id {
            RowId::Int64(_) => size_of::<i64>(),
            RowId::String(id) => id.len(),
        };
        match self {
            Self::Append { content, .. } | Self::Upsert { content, .. } => Some(content.len()),
            Self::Delete { ids } => Some(ids.iter().map(measure_id).sum()),
            Self::ChangeFiles(_) => None,
        }
    }

    /// Stored with idempotency keys, so it must be the same in every release.
    pub fn compute_hash(&self) -> u128 {
        let mut hasher = Xxh3::new();
        let mut add_field = |tag: u8, bytes: &[u8]| {
            hasher.update(&[tag]);
            hasher.update(&(bytes.len() as u64).to_le_bytes());
            hasher.update(bytes);
        };
        match self {
            Self::Append { content, .. } => add_field(b'a', content),
            Self::Upsert { content, .. } => add_field(b'u', content),
            Self::ChangeFiles(change) if change.only_adds_rows() => {
                change.add.iter().for_each(|file| add_field(b'f', file.path.as_bytes()))
            }
            Self::ChangeFiles(change) => {
                add_field(b'c', &serde_json::to_vec(change).expect("the change has no map"))
            }
            Self::Delete { ids } => ids.iter().for_each(|id| match id {
                RowId::Int64(id) => add_field(b'i', &id.to_le_bytes()),
                RowId::String(id) => add_field(b's', id.as_bytes()),
            }),
        }
        hasher.digest128()
    }
}
