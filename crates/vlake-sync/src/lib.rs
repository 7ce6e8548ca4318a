//! Makes a table equal to one version of a Delta or an Iceberg table, which is called its source.
//!
//! A sync lists the version's files and deleted positions (`delta`, `iceberg`), compares them with the
//! table's (`plan`), and commits the difference together with the version. That commit names the snapshot
//! that it was planned on, and conflicts with every later write. So of concurrent syncs one commits, and
//! the others of the same Delta directory plan again, unless the table was detached or dropped. Any other
//! sync could undo a later one, so only a client that still waits for it repeats it.

mod delta;
mod iceberg;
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
use vlake_catalog::{Snapshot, SourceVersion};
use vlake_core::{Deadline, Error, ErrorKind, Result, SnapshotId};
use vlake_node::{Node, describe_source};
use vlake_table::{FileChange, SourceChange, WriteOptions};

use crate::listing::{Base, Listing, ListingOutcome};
pub use crate::locations::StoreLocation;
use crate::reader::{LakeReader, convert_damage, create_incomplete_source_error};

/// How often a sync starts again because the table or the source has changed under it.
const MAX_ATTEMPT_COUNT: usize = 10;
/// The end of the message with which a registration refuses a missing data file.
const MISSING_FILE_SUFFIX: &str = "does not exist in the store";
/// Binds the idempotency key of a detachment, whose commit depends on the source that the table has.
const DETACH_REQUEST_HASH: u128 = u128::from_be_bytes(*b"detach_source\0\0\0");

/// Held while a table is being synced. Has the latest sync, if that failed.
type Turn = tokio::sync::Mutex<Option<FailedSync>>;

struct FailedSync {
    request: SyncRequest,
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
    turns: Arc<Mutex<HashMap<String, Weak<Turn>>>>,
}

impl Synchronizer {
    pub fn new(node: Node, store_location: StoreLocation) -> Self {
        Self { node, store_location, turns: Arc::default() }
    }

    /// Returns when the version is visible. A sync runs to its end even if the caller gives up, and the
    /// repeated call waits for it, so it may take longer than a client's timeout.
    pub async fn sync_table(&self, table: &str, request: SyncRequest) -> Result<SyncResponse> {
        let arrived_at = Instant::now();
        let head = self.read_head(table).await?;
        let first_snapshot = head.get_id();
        let seen_snapshot =
            request.seen_snapshot.map_or(first_snapshot, |it| it.min(first_snapshot));
        let mut turn = self.get_turn(table).lock_owned().await;
        if let Some(failed) = &*turn
            && failed.request == request
            && failed.ended_at > arrived_at
            && check_attachment(&head, failed.first_snapshot).is_ok()
        {
            return Err(failed.error.clone());
        }
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let (synchronizer, table) = (self.clone(), table.to_owned());
        self.node.get_environment().spawn(async move {
            let result = synchronizer.run_attempts(&table, &request, seen_snapshot).await;
            let error = result.as_ref().err().cloned();
            *turn = error.map(|error| FailedSync {
                request,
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
            let source = Some(SourceChange { expected, new: None, planned_snapshot: None });
            let change = FileChange { source, ..FileChange::default() };
            match self.node.change_files(table, change, options.clone()).await {
                Ok(_) => return self.node.get_table_status(table).await,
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
        seen_snapshot: SnapshotId,
    ) -> Result<SyncResponse> {
        let mut failure: Option<FailedAttempt> = None;
        let mut preferred_base = Base::Proven;
        // Every sync after it counts as later. For a client that ignores `is_superseded` it is the head of the
        // first attempt, which includes the syncs that arrived earlier at this node.
        let mut start_snapshot = can_report_superseded(request).then_some(seen_snapshot);
        // A fingerprint can have this time, and the attempts compare their fingerprints.
        let started_at_ms = self.node.get_environment().get_unix_time().as_millis() as i64;
        // A request may have waited for this node while the catalog's table was replaced.
        let observed_at_ms =
            request.catalog_response_time_ms.map_or(started_at_ms, |it| it.min(started_at_ms));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.open_settled_head(table).await?;
            check_attachment(&head, seen_snapshot)?;
            let start_snapshot = *start_snapshot.get_or_insert(head.get_id());
            let later_version =
                head.get_source().filter(|_| !head.is_unchanged_since(start_snapshot));
            let is_of_catalog = request.ignore_older && request.iceberg.is_some();
            if let Some(version) = later_version
                && is_of_catalog
                && request.seen_snapshot.is_some()
            {
                return report_superseded_sync(request, &head, version);
            }
            let (store, budget) = self.node.get_write_resources();
            let reader = LakeReader::new(store, self.store_location.clone(), budget);
            let previous = failure.take().filter(|it| head.is_unchanged_since(it.snapshot));
            let base = match &previous {
                Some(previous) if previous.error.kind() == ErrorKind::Conflict => Base::None,
                _ => preferred_base,
            };
            let is_upgrade = base == Base::Proven && head.get_source().is_some_and(is_of_format_2);
            let listing =
                list_version(&reader, request, head.get_source(), base, observed_at_ms).await;
            let (version, error) = match listing {
                Ok(outcome @ (ListingOutcome::Unchanged | ListingOutcome::Stale)) => {
                    let version = head.get_source().expect("both outcomes need a synced version");
                    let stale_metadata_message = (request.iceberg.as_deref())
                        .filter(|_| matches!(outcome, ListingOutcome::Stale))
                        .map(|location| format_stale_metadata_message(table, location));
                    let response = describe_change(&head, version, &FileChange::default());
                    return Ok(SyncResponse { stale_metadata_message, ..response });
                }
                Ok(ListingOutcome::Changed(listing)) => {
                    // The age of a catalog's file is checked, and a Delta directory gives its newest version.
                    if let Some(version) = later_version
                        && !is_of_catalog
                        && (request.delta.is_none() || listing.version.location != version.location)
                    {
                        return report_superseded_sync(request, &head, version);
                    }
                    let version = Some(listing.version.clone());
                    if let Some(previous) = previous.filter(|it| {
                        it.version == version && it.error.kind() != ErrorKind::Conflict
                    }) {
                        return Err(previous.error);
                    }
                    match self.commit_version(request, reader, &head, *listing).await {
                        Ok(response) => return Ok(response),
                        Err(error) => (version, error),
                    }
                }
                Err(error) if is_upgrade && error.kind() == ErrorKind::TooLarge => (None, error),
                Err(error)
                    if error.kind() != ErrorKind::InvalidArgument
                        || previous.is_some_and(|it| it.error.to_string() == error.to_string()) =>
                {
                    return Err(error);
                }
                Err(error) => (None, error),
            };
            if is_upgrade && error.kind() == ErrorKind::TooLarge {
                tracing::warn!(table, %error, "keeping the files that an earlier release has synced");
                preferred_base = Base::Format2;
            }
            // With another base, the same version need not fail.
            let version = version.filter(|_| !is_upgrade || preferred_base == Base::Proven);
            failure = Some(FailedAttempt { snapshot: head.get_id(), version, error });
        }
        let FailedAttempt { snapshot, version, error } = failure.expect("every attempt has failed");
        let is_final = version.is_some()
            && error.kind() != ErrorKind::Conflict
            && self.read_head(table).await?.is_unchanged_since(snapshot);
        Err(if is_final { error } else { create_contention_error(table).with_source(error) })
    }

    async fn commit_version(
        &self,
        request: &SyncRequest,
        reader: LakeReader,
        head: &Snapshot,
        listing: Listing,
    ) -> Result<SyncResponse> {
        let version = listing.version.clone();
        let change = plan::plan_change(&reader, head, listing).await?;
        // The write waits for memory of the same budget.
        drop(reader);
        let response = describe_change(head, &version, &change);
        if !response.is_changed && head.get_source() == Some(&version) {
            return Ok(response);
        }
        let options =
            WriteOptions { skips_null_vectors: request.skip_null_vectors, ..Default::default() };
        let write = self.node.change_files(head.get_table_name(), change, options);
        match write.await {
            Ok(receipt) => Ok(SyncResponse { snapshot: receipt.snapshot, ..response }),
            Err(error)
                if error.kind() == ErrorKind::InvalidArgument
                    && error.to_string().ends_with(MISSING_FILE_SUFFIX) =>
            {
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

/// Fails if the table was dropped or detached after `seen_snapshot`. A sync would undo the operator's act.
fn check_attachment(head: &Snapshot, seen_snapshot: SnapshotId) -> Result<()> {
    let (table, detach_snapshot) = (head.get_table_name(), head.get_last_detach_snapshot());
    head.check_not_recreated(seen_snapshot)?;
    if detach_snapshot > seen_snapshot {
        return Err(Error::invalid_argument(format!(
            "table {table:?} was detached from its source in snapshot {detach_snapshot}, after this \
             sync began; a new sync attaches it again"
        )));
    }
    Ok(())
}

/// Earlier clients send `seen_snapshot` with every source, but check `is_superseded` only for a catalog.
fn can_report_superseded(request: &SyncRequest) -> bool {
    request.seen_snapshot.is_some()
        && (request.handles_superseded || request.ignore_older && request.iceberg.is_some())
}

/// Another sync has brought `head` to `version`. A client that may ignore `is_superseded` gets an error
/// after which it repeats the call.
fn report_superseded_sync(
    request: &SyncRequest,
    head: &Snapshot,
    version: &SourceVersion,
) -> Result<SyncResponse> {
    if !can_report_superseded(request) {
        return Err(Error::unavailable(format!(
            "another sync has changed table {:?} during this one: repeat it",
            head.get_table_name()
        )));
    }
    let response = describe_change(head, version, &FileChange::default());
    Ok(SyncResponse { is_superseded: true, ..response })
}

fn is_of_format_2(version: &SourceVersion) -> bool {
    delta::is_of_format_2(version) || iceberg::find_format_2_schema_id(version).is_some()
}

fn create_contention_error(table: &str) -> Error {
    Error::unavailable(format!(
        "table {table:?} or its source has changed during each of {MAX_ATTEMPT_COUNT} attempts"
    ))
}

fn format_stale_metadata_message(table: &str, location: &str) -> String {
    format!(
        "Iceberg metadata file {location:?} is older than a sync of table {table:?}, so nothing \
         changed. Either a stale replica of the catalog has answered, or the source was restored \
         from that file or replaced by the table of that file, and has had no commit since. To \
         apply that, commit to the source, or sync the metadata file by name: \
         vlake sync {table} --iceberg {location:?}"
    )
}

async fn list_version(
    reader: &LakeReader,
    request: &SyncRequest,
    previous: Option<&SourceVersion>,
    base: Base,
    observed_at_ms: i64,
) -> Result<ListingOutcome> {
    let (reader, request, previous) = (reader.clone(), request.clone(), previous.cloned());
    let list = move || match (&request.delta, &request.iceberg) {
        (Some(location), None) => {
            let listing = delta::list_version(&reader, location, previous.as_ref(), base)?;
            Ok(listing.map(Box::new).map_or(ListingOutcome::Unchanged, ListingOutcome::Changed))
        }
        (None, Some(location)) => iceberg::list_version(
            &reader,
            location,
            previous.as_ref(),
            &request,
            base,
            observed_at_ms,
        ),
        _ => Err(Error::invalid_argument("a sync needs either delta or iceberg")),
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
        is_superseded: false,
        stale_metadata_message: None,
    }
}
