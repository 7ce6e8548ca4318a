//! Makes a table equal to one version of a Delta or an Iceberg table, which is called its source.
//!
//! A sync lists the version's files and deleted positions (`delta`, `iceberg`), compares them with the
//! table's (`plan`), and commits the difference together with the version. That commit names the version
//! that it expects the table to have, so of concurrent syncs one commits, and the others plan again.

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
use vlake_api::{MAX_PATH_COUNT, SyncRequest, SyncResponse, TableStatus};
use vlake_catalog::{Snapshot, SourceVersion};
use vlake_core::{Error, ErrorKind, Result};
use vlake_node::{Node, describe_source};
use vlake_table::{FileChange, SourceChange, WriteOptions};

use crate::listing::Listing;
pub use crate::locations::StoreLocation;
use crate::reader::LakeReader;

/// How often a sync starts again because the table or the source has changed under it.
const MAX_ATTEMPT_COUNT: usize = 10;

/// Held while a table is being synced. Has the latest sync, if that failed.
type Turn = tokio::sync::Mutex<Option<FailedSync>>;

struct FailedSync {
    request: SyncRequest,
    ended_at: Instant,
    error: Error,
}

#[derive(Clone)]
pub struct Synchronizer {
    node: Node,
    store_location: StoreLocation,
    /// The most files in one commit of a first sync.
    part_file_count: usize,
    turns: Arc<Mutex<HashMap<String, Weak<Turn>>>>,
}

impl Synchronizer {
    pub fn new(node: Node, store_location: StoreLocation) -> Self {
        Self { node, store_location, part_file_count: MAX_PATH_COUNT, turns: Arc::default() }
    }

    /// Returns when the version is visible. A sync runs to its end even if the caller gives up, and the
    /// repeated call waits for it, so it may take longer than a client's timeout.
    pub async fn sync_table(&self, table: &str, request: SyncRequest) -> Result<SyncResponse> {
        let arrived_at = Instant::now();
        let mut turn = self.get_turn(table).lock_owned().await;
        if let Some(failed) = &*turn
            && failed.request == request
            && failed.ended_at > arrived_at
        {
            return Err(failed.error.clone());
        }
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let (synchronizer, table) = (self.clone(), table.to_owned());
        self.node.get_environment().spawn(async move {
            let result = synchronizer.run_attempts(&table, &request).await;
            let error = result.as_ref().err().cloned();
            *turn = error.map(|error| FailedSync { request, ended_at: Instant::now(), error });
            drop(sender.send(result));
        });
        receiver.await.map_err(|_| Error::unavailable("the node is stopping"))?
    }

    /// Ends the following of a source. The table keeps its rows, and accepts writes again.
    pub async fn detach_source(&self, table: &str) -> Result<TableStatus> {
        if let Some(expected) = self.open_settled_head(table).await?.get_source().cloned() {
            let source =
                Some(SourceChange { expected: Some(expected), new: None, planned_snapshot: None });
            let change = FileChange { source, ..FileChange::default() };
            self.node.change_files(table, change, WriteOptions::default()).await?;
        }
        self.node.get_table_status(table).await
    }

    fn get_turn(&self, table: &str) -> Arc<Turn> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let entry = turns.entry(table.to_owned()).or_default();
        let turn = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&turn);
        turn
    }

    /// A version fails if the source has compacted and vacuumed its files since the listing. So a failure
    /// is final only if the next listing finds the same version.
    async fn run_attempts(&self, table: &str, request: &SyncRequest) -> Result<SyncResponse> {
        let mut failure: Option<(SourceVersion, Error)> = None;
        let (mut failure_count, mut added_file_count) = (0, 0);
        while failure_count < MAX_ATTEMPT_COUNT {
            let head = self.open_settled_head(table).await?;
            let (store, budget) = self.node.get_write_resources();
            let reader = LakeReader::new(store, self.store_location.clone(), budget);
            let Some(listing) = list_version(&reader, request, head.get_source()).await? else {
                let version = head.get_source().expect("only a synced table can be current");
                return Ok(describe_change(head.get_id(), version, None));
            };
            let version = listing.version.clone();
            if let Some((_, error)) = failure.take_if(|(failed, error)| {
                *failed == version && error.kind() != ErrorKind::Conflict
            }) {
                return Err(error);
            }
            match self.commit_version(table, request, reader, &head, listing).await {
                Ok((response, is_complete)) => {
                    added_file_count += response.added_file_count;
                    if is_complete {
                        return Ok(SyncResponse { added_file_count, ..response });
                    }
                }
                Err(error) => {
                    (failure, failure_count) = (Some((version, error)), failure_count + 1)
                }
            }
        }
        Err(failure.expect("every attempt has failed").1)
    }

    /// Also returns whether the table now has all of the version.
    async fn commit_version(
        &self,
        table: &str,
        request: &SyncRequest,
        reader: LakeReader,
        head: &Snapshot,
        listing: Listing,
    ) -> Result<(SyncResponse, bool)> {
        let version = listing.version.clone();
        let change = plan::plan_change(&reader, head, listing, self.part_file_count).await?;
        let is_complete = change.source.as_ref().and_then(|it| it.new.as_ref()) == Some(&version);
        // The write waits for memory of the same budget.
        drop(reader);
        let response = describe_change(head.get_id(), &version, Some(&change));
        let options =
            WriteOptions { skips_null_vectors: request.skip_null_vectors, ..Default::default() };
        let snapshot = self.node.change_files(table, change, options).await?.snapshot;
        Ok((SyncResponse { snapshot, ..response }, is_complete))
    }

    /// A version that waits for its index must become visible before the next is planned.
    async fn open_settled_head(&self, table: &str) -> Result<Snapshot> {
        self.node.flush_writes(table).await?;
        self.node.get_catalog().open_table(table).await?.get_fresh_head().await
    }
}

/// Returns `None` if there is nothing to do after `previous`.
async fn list_version(
    reader: &LakeReader,
    request: &SyncRequest,
    previous: Option<&SourceVersion>,
) -> Result<Option<Listing>> {
    let (reader, request, previous) = (reader.clone(), request.clone(), previous.cloned());
    let list = move || match (&request.delta, &request.iceberg) {
        (Some(location), None) => delta::list_version(&reader, location, previous.as_ref()),
        (None, Some(location)) => {
            iceberg::list_version(&reader, location, previous.as_ref(), request.ignore_older)
        }
        _ => Err(Error::invalid_argument("a sync needs either delta or iceberg")),
    };
    let result = tokio::task::spawn_blocking(list).await.map_err(|error| {
        Error::invalid_argument("the source's metadata cannot be decoded").with_source(error)
    })?;
    // A file that the source lacks is no loss of the table's data.
    result.map_err(|error| match error.is_damage() {
        true => Error::invalid_argument(error.to_string()),
        false => error,
    })
}

fn describe_change(
    snapshot: u64,
    version: &SourceVersion,
    change: Option<&FileChange>,
) -> SyncResponse {
    let deletes = change.iter().flat_map(|change| &change.delete_positions);
    SyncResponse {
        snapshot,
        source: describe_source(version),
        is_changed: change.is_some(),
        added_file_count: change.map_or(0, |change| change.add.len() as u64),
        removed_file_count: change.map_or(0, |change| change.remove.len() as u64),
        deleted_row_count: deletes.map(|(_, positions)| positions.len()).sum(),
    }
}
