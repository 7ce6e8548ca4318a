//! Makes a table equal to one version of a Delta or an Iceberg table, which is called its source.
//!
//! A sync lists the version's files and deleted positions (`delta`, `iceberg`), compares them with the
//! table's (`plan`), and commits the difference together with the version. That commit names the snapshot
//! that it was planned on, and conflicts with every later write. So of concurrent syncs one commits, and
//! the others plan again, unless the table was detached or dropped. None can undo another, because the
//! table's `binding` admits only later versions of one source.

mod binding;
mod delta;
mod iceberg;
mod legacy;
mod listing;
mod locations;
mod parquet_file;
mod plan;
mod reader;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_api::{SyncRequest, SyncResponse, TableStatus};
use vlake_catalog::{IdempotencyKey, Snapshot, SourceVersion};
use vlake_core::{Deadline, Error, ErrorKind, InactivityTimer, Result, SnapshotId, catch_panic};
use vlake_node::{Node, describe_source};
use vlake_storage::PathScope;
use vlake_table::{FileChange, SourceChange, WriteOptions};
use xxhash_rust::xxh3::xxh3_128;

use crate::binding::SyncBase;
use crate::listing::Listing;
pub use crate::locations::StoreLocation;
use crate::reader::{LakeReader, PathCheck, convert_damage, create_incomplete_source_error};

/// How often a sync starts again because the table or the source has changed under it.
const MAX_ATTEMPT_COUNT: usize = 10;
/// A listing fails if a cleanup of the source deletes its files. This many failures in a row are final.
const MAX_FAILED_LISTING_COUNT: usize = 3;
/// Binds the idempotency key of a detachment, whose commit depends on the source that the table has.
const DETACH_REQUEST_HASH: u128 = u128::from_be_bytes(*b"detach_source\0\0\0");

/// Held while a table is being synced. Has the latest sync, if that failed.
type Turn = tokio::sync::Mutex<Option<FailedSync>>;

struct FailedSync {
    request: SyncRequest,
    /// The error can name files, and can be a refusal, so only a call with the same scope gets it.
    scope: Option<PathScope>,
    /// The head at its arrival.
    first_snapshot: SnapshotId,
    ended_at: Instant,
    error: Error,
}

struct FailedAttempt {
    /// The head that it began with.
    snapshot: SnapshotId,
    /// `None` if the listing has failed.
    version: Option<SourceVersion>,
    error: Error,
}

#[derive(Clone)]
pub struct Synchronizer {
    node: Node,
    store_location: StoreLocation,
    check_path: Option<PathCheck>,
    scope: Option<PathScope>,
    turns: Arc<Mutex<HashMap<String, Weak<Turn>>>>,
}

impl Synchronizer {
    pub fn new(node: Node, store_location: StoreLocation) -> Self {
        Self { node, store_location, check_path: None, scope: None, turns: Arc::default() }
    }

    /// Its syncs read and register only the paths that `check_path` accepts, whichever files the source lists.
    /// They follow no symbolic link out of `scope`.
    pub fn with_path_check(
        &self,
        check_path: impl Fn(&str) -> Result<()> + Send + Sync + 'static,
        scope: Option<PathScope>,
    ) -> Self {
        Self { check_path: Some(Arc::new(check_path)), scope, ..self.clone() }
    }

    /// Returns when the version is visible. A sync runs to its end even if the caller gives up, and the
    /// repeated call waits for it, so it may take longer than a client's timeout. Only `replace_source`
    /// uses `idempotency_key`: any other repeat finds its version, or a later one.
    pub async fn sync_table(
        &self,
        table: &str,
        request: SyncRequest,
        idempotency_key: Option<String>,
    ) -> Result<SyncResponse> {
        check_request(&request)?;
        let key = idempotency_key.filter(|_| request.replace_source).map(|key| IdempotencyKey {
            key,
            content_hash: xxh3_128(serde_json::json!(request).to_string().as_bytes()),
        });
        let arrived_at = Instant::now();
        let head = self.read_head(table).await?;
        // The spawned task is not bound. `seen_snapshot` keeps it on the table of this head.
        head.check_binding()?;
        let first_snapshot = head.get_id();
        let seen_snapshot =
            request.seen_snapshot.map_or(first_snapshot, |it| it.min(first_snapshot));
        let mut turn = self.get_turn(table).lock_owned().await;
        if let Some(failed) = &*turn
            && failed.request == request
            && failed.scope == self.scope
            && failed.ended_at > arrived_at
            && check_attachment(&head, failed.first_snapshot).is_ok()
        {
            return Err(failed.error.clone());
        }
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let (synchronizer, table) = (self.clone(), table.to_owned());
        self.node.get_environment().spawn(async move {
            let attempts = synchronizer.run_attempts(&table, &request, key, seen_snapshot);
            let attempts = InactivityTimer::run_long_call("the sync", attempts);
            let result = catch_panic(attempts).await.flatten();
            let error = result.as_ref().err().cloned();
            *turn = error.map(|error| FailedSync {
                request,
                scope: synchronizer.scope,
                first_snapshot,
                ended_at: Instant::now(),
                error,
            });
            drop(sender.send(result));
        });
        receiver.await.map_err(|_| Error::unavailable("the node is stopping"))?
    }

    /// Ends the following of a source, and the syncs that are running on any node. The table keeps its
    /// rows, and accepts writes again.
    pub async fn detach_source(
        &self,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<TableStatus> {
        let options =
            WriteOptions { request_hash: Some(DETACH_REQUEST_HASH), ..idempotency_key.into() };
        for _ in 0..MAX_ATTEMPT_COUNT {
            // A table without a source may have a first sync running, which this commit ends too.
            let expected = self.open_settled_head(table).await?.get_source().cloned();
            let source = Some(SourceChange { expected, ..SourceChange::default() });
            let change = FileChange { source, ..FileChange::default() };
            match self.node.change_files(table, change, options.clone()).await {
                Ok(response) => {
                    let handle = self.node.get_catalog().open_table(table).await?;
                    let (key, deadline) =
                        (options.idempotency_key.as_deref(), Deadline::start_call());
                    return self
                        .node
                        .describe_commit(&handle, response.snapshot, key, deadline)
                        .await;
                }
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                Err(error) => return Err(error),
            }
        }
        Err(create_contention_error(table))
    }

    fn get_turn(&self, table: &str) -> Arc<Turn> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let entry = turns.entry(table.to_owned()).or_default();
        let turn = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&turn);
        turn
    }

    /// An attempt fails if the source has deleted files of its version meanwhile, or if another write has
    /// changed the table. So a failure is final only if the next attempt finds both unchanged.
    async fn run_attempts(
        &self,
        table: &str,
        request: &SyncRequest,
        key: Option<IdempotencyKey>,
        seen_snapshot: SnapshotId,
    ) -> Result<SyncResponse> {
        let (mut failure, mut failed_listing_count) = (None::<FailedAttempt>, 0);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.open_settled_head(table).await?;
            if let Some(response) = self.find_earlier_response(&head, key.as_ref()).await? {
                return Ok(response);
            }
            check_attachment(&head, seen_snapshot)?;
            let (store, budget) = self.node.get_write_resources();
            let store = self.scope.iter().fold(store, |store, scope| scope.confine_reads(store));
            let reader = LakeReader::new(store, self.store_location.clone(), budget)
                .with_path_check(self.check_path.clone());
            let previous = failure.take().filter(|it| head.is_unchanged_since(it.snapshot));
            let mut base = SyncBase::new(&head, request)?;
            // A conflict on an unchanged table means that only a full listing tells the change.
            let (has_conflict, previous) = match previous {
                Some(previous) if previous.error.kind() == ErrorKind::Conflict => (true, None),
                previous => (false, previous),
            };
            base.is_incremental &= !has_conflict;
            let (version, error) = match list_version(&reader, request, base).await {
                Ok(None) => {
                    let version = head.get_source().expect("only a synced version is unchanged");
                    return Ok(describe_change(&head, version, &FileChange::default()));
                }
                Ok(Some(listing)) => {
                    failed_listing_count = 0;
                    let version = Some(listing.version.clone());
                    if let Some(previous) = previous.filter(|it| it.version == version) {
                        return Err(previous.error);
                    }
                    match self.commit_version(request, key.as_ref(), reader, &head, listing).await {
                        Ok(response) => return Ok(response),
                        Err(error) => (version, error),
                    }
                }
                Err(error) => {
                    failed_listing_count += 1;
                    let may_be_transient = matches!(
                        error.kind(),
                        ErrorKind::InvalidArgument | ErrorKind::SourceNotFound
                    );
                    if !may_be_transient || failed_listing_count == MAX_FAILED_LISTING_COUNT {
                        return Err(error);
                    }
                    (None, error)
                }
            };
            failure = Some(FailedAttempt { snapshot: head.get_id(), version, error });
        }
        let FailedAttempt { snapshot, version, error } = failure.expect("every attempt has failed");
        let is_final = version.is_some()
            && error.kind() != ErrorKind::Conflict
            && self.read_head(table).await?.is_unchanged_since(snapshot);
        Err(if is_final { error } else { create_contention_error(table).with_source(error) })
    }

    /// The response to the repeat of a replacement that `head` already includes.
    async fn find_earlier_response(
        &self,
        head: &Snapshot,
        key: Option<&IdempotencyKey>,
    ) -> Result<Option<SyncResponse>> {
        let Some(key) = key else { return Ok(None) };
        let table = self.node.get_catalog().open_table(head.get_table_name()).await?;
        if table.find_receipt(head, key).await?.is_none() {
            return Ok(None);
        }
        let version = head.get_source().ok_or_else(|| create_detachment_error(head))?;
        Ok(Some(describe_change(head, version, &FileChange::default())))
    }

    async fn commit_version(
        &self,
        request: &SyncRequest,
        key: Option<&IdempotencyKey>,
        reader: LakeReader,
        head: &Snapshot,
        listing: Listing,
    ) -> Result<SyncResponse> {
        let version = listing.version.clone();
        let change = plan::plan_change(&reader, head, listing).await?;
        let change = FileChange { scope: self.scope.clone(), ..change };
        // The write waits for memory of the same budget.
        drop(reader);
        let response = describe_change(head, &version, &change);
        if !response.is_changed && head.get_source() == Some(&version) {
            return Ok(response);
        }
        let options = WriteOptions {
            skips_null_vectors: request.skip_null_vectors,
            request_hash: key.map(|key| key.content_hash),
            ..key.map(|key| key.key.clone()).into()
        };
        match self.node.change_files(head.get_table_name(), change, options).await {
            Ok(receipt) => Ok(SyncResponse { snapshot: receipt.snapshot, ..response }),
            Err(error) if error.kind() == ErrorKind::SourceNotFound => {
                Err(create_incomplete_source_error(&error))
            }
            Err(error) => Err(error),
        }
    }

    /// A version that waits for its index must become visible before the next is planned.
    async fn open_settled_head(&self, table: &str) -> Result<Snapshot> {
        let head = self.read_head(table).await?;
        if head.get_pending_writes().iter().next().is_none() {
            return Ok(head);
        }
        self.node.flush_writes(table).await?;
        self.read_head(table).await
    }

    async fn read_head(&self, table: &str) -> Result<Snapshot> {
        let read =
            async { self.node.get_catalog().open_table(table).await?.get_fresh_head().await };
        Deadline::start_call().run_operation("opening the table", read).await
    }
}

fn check_request(request: &SyncRequest) -> Result<()> {
    if request.delta.is_some() == request.iceberg.is_some() {
        return Err(Error::invalid_argument("a sync needs either delta or iceberg"));
    }
    if request.replace_source != request.expected_epoch.is_some() {
        return Err(Error::invalid_argument(
            "replace_source and expected_epoch need each other: send the source.epoch of the \
             table's status, or 0 if it has no source",
        ));
    }
    Ok(())
}

/// Fails if the table was dropped or detached after `seen_snapshot`. A sync would undo the operator's act.
fn check_attachment(head: &Snapshot, seen_snapshot: SnapshotId) -> Result<()> {
    head.check_not_recreated(seen_snapshot)?;
    if head.get_last_detach_snapshot() > seen_snapshot {
        return Err(create_detachment_error(head));
    }
    Ok(())
}

fn create_detachment_error(head: &Snapshot) -> Error {
    Error::invalid_argument(format!(
        "table {:?} was detached from its source in snapshot {}, after this sync began; a new sync \
         attaches it again",
        head.get_table_name(),
        head.get_last_detach_snapshot()
    ))
}

fn create_contention_error(table: &str) -> Error {
    Error::unavailable(format!(
        "table {table:?} or its source has changed during each of {MAX_ATTEMPT_COUNT} attempts"
    ))
}

/// Returns `None` if `base` has the requested version.
async fn list_version(
    reader: &LakeReader,
    request: &SyncRequest,
    base: SyncBase,
) -> Result<Option<Listing>> {
    let (reader, request) = (reader.clone(), request.clone());
    let list = move || match &request.delta {
        Some(location) => delta::list_version(&reader, location, &base),
        None => iceberg::list_version(&reader, &request.iceberg.unwrap_or_default(), &base),
    };
    let result = tokio::task::spawn_blocking(list).await.map_err(|error| {
        Error::invalid_argument("the source's metadata cannot be decoded").with_source(error)
    })?;
    result.map_err(convert_damage)
}

/// `change` brings `head` to `version`.
fn describe_change(head: &Snapshot, version: &SourceVersion, change: &FileChange) -> SyncResponse {
    let FileChange { add, remove, delete_positions, .. } = change;
    let source = describe_source(version);
    SyncResponse {
        snapshot: head.get_id(),
        is_changed: head.get_source().map(describe_source).as_ref() != Some(&source)
            || add.len() + remove.len() + delete_positions.len() > 0,
        source,
        added_file_count: add.len() as u64,
        removed_file_count: remove.len() as u64,
        deleted_row_count: delete_positions.iter().map(|(_, positions)| positions.len()).sum(),
    }
}
