//! Updates rows, and deletes those that match a filter, in one commit.
//!
//! An attempt selects the rows on one snapshot, stages their copies and commits. After a conflict, the next
//! attempt reads only the files that are new, and copies only the rows that have no valid copy.

use std::sync::Arc;

use roaring::RoaringBitmap;
use tokio::time::Instant;
use vlake_api::{DeleteResponse, UpdateRequest, UpdateResponse};
use vlake_catalog::{
    CarriedDeletes, DeletionVectors, IdempotencyKey, Operation, PendingWrite, Receipt, Replacement,
    RowChange, RowChangeSummary, RowLocker, Snapshot, Table,
};
use vlake_core::{Deadline, Error, ErrorKind, Priority, Result};
use vlake_table::{Assignment, CommitPermit, StagedCopy, WriteGate};
use xxhash_rust::xxh3::xxh3_128;

use super::selection::{RowSelector, Selection};
use super::update_request::RowTarget;
use crate::{Node, Shared, run_call};

/// Of the attempts that outlast the retention or the staging grace period.
const MAX_EXPIRED_ATTEMPT_COUNT: usize = 8;

/// The options of an update or a delete by filter.
#[derive(Clone, Debug, Default)]
pub struct ChangeOptions {
    pub idempotency_key: Option<String>,
    /// Counts the selected rows, and commits nothing.
    pub is_dry_run: bool,
}

struct Attempts<'a> {
    node: &'a Node,
    table: &'a Table,
    target: RowTarget,
    key: Option<IdempotencyKey>,
    locker: RowLocker,
    /// Of the last attempt with a filter.
    selection: Option<Selection>,
    /// The rows that the last attempt has selected.
    rows: DeletionVectors,
    copies: Vec<StagedCopy>,
}

impl Node {
    pub async fn delete_matching_rows(
        &self,
        table: &str,
        filter: String,
        options: ChangeOptions,
    ) -> Result<DeleteResponse> {
        let content_hash = xxh3_128(["delete ", &filter].concat().as_bytes());
        let create_target = move |_: &Snapshot| Ok(RowTarget::Filter { filter, assignment: None });
        let (snapshot, summary) =
            Box::pin(self.change_rows(table, content_hash, create_target, options)).await?;
        let (row_count, filter_snapshot) =
            (Some(summary.row_count), Some(summary.checked_snapshot));
        Ok(DeleteResponse { snapshot, row_count, filter_snapshot })
    }

    pub async fn update_rows(
        &self,
        table: &str,
        request: UpdateRequest,
        options: ChangeOptions,
    ) -> Result<UpdateResponse> {
        let content_hash = xxh3_128(&serde_json::to_vec(&request).expect("a request serializes"));
        let has_filter = request.filter.is_some();
        let create_target = move |head: &Snapshot| RowTarget::from_update(head, request);
        let (snapshot, summary) =
            Box::pin(self.change_rows(table, content_hash, create_target, options)).await?;
        let filter_snapshot = has_filter.then_some(summary.checked_snapshot);
        Ok(UpdateResponse { snapshot, row_count: summary.row_count, filter_snapshot })
    }

    /// Also returns the first snapshot that shows the change.
    async fn change_rows(
        &self,
        name: &str,
        content_hash: u128,
        create_target: impl FnOnce(&Snapshot) -> Result<RowTarget> + Send + 'static,
        options: ChangeOptions,
    ) -> Result<(u64, RowChangeSummary)> {
        let arrived_at = Instant::now();
        let (table, head) = self.open_snapshot(name, None).await?;
        let job_head = head.clone();
        let compute = self.get_environment().get_compute();
        let target = compute.run(Priority::Foreground, move || create_target(&job_head)).await?;
        let key = options.idempotency_key.map(|key| IdempotencyKey { key, content_hash });
        let (locker, (selection, rows, copies)) = (RowLocker::new(&table), Default::default());
        let mut attempts =
            Attempts { node: self, table: &table, target, key, locker, selection, rows, copies };
        if options.is_dry_run {
            head.check_no_source()?;
            attempts.select_rows(&head).await?;
            return Ok((head.get_id(), attempts.summarize(&head)));
        }
        run_call("opening the table", table.ensure_writable()).await?;
        let (call, mut summary) = (table.begin_write_call(), None);
        let commit = async {
            let (receipt, own_summary) = Box::pin(attempts.commit(head.clone())).await?;
            summary = own_summary;
            Ok(receipt)
        };
        let receipt = call.run_commit(commit).await?;
        // The commit with the key may be another call's.
        if let Some(key) = &attempts.key {
            summary = Some(table.read_row_change_summary(&head, key, receipt).await?);
        }
        let gate = &self.shared.index_gate;
        let receipt = gate.wait_for_acknowledgement(&table, receipt, false, arrived_at).await?;
        Ok((receipt.snapshot, summary.expect("a call without a key has committed itself")))
    }
}

impl Attempts<'_> {
    /// The summary is that of the last attempt, if there was one.
    async fn commit(&mut self, mut head: Snapshot) -> Result<(Receipt, Option<RowChangeSummary>)> {
        let (table, mut expired_count) = (self.table, 0);
        let mut _lease = table.hold_fence(&head);
        loop {
            if let Some(key) = &self.key
                && let Some(receipt) = run_call("write", table.find_receipt(&head, key)).await?
            {
                return Ok((receipt, None));
            }
            let error = match Box::pin(self.run_attempt(&head)).await {
                Ok(receipt) => return Ok((receipt, Some(self.summarize(&head)))),
                Err(error) => table.explain_read_error(&head, error).await,
            };
            expired_count += usize::from(error.kind() != ErrorKind::Conflict);
            match error.kind() {
                ErrorKind::Conflict => {
                    metrics::counter!("vlake_row_change_conflicts_total").increment(1);
                    let (gate, seen) =
                        (&self.node.shared.index_gate, table.get_fresh_head().await?);
                    let is_awaited = |write: &PendingWrite| write.changes_any_row(&self.rows);
                    gate.flush_selected_writes(table, &seen, is_awaited).await?;
                }
                ErrorKind::Fenced | ErrorKind::SnapshotExpired
                    if expired_count == MAX_EXPIRED_ATTEMPT_COUNT =>
                {
                    let message =
                        "each attempt outlasted retention_seconds, and nothing was committed";
                    return Err(Error::unavailable(message).with_source(error));
                }
                ErrorKind::Fenced => self.copies.clear(),
                ErrorKind::SnapshotExpired => {}
                _ => return Err(error),
            }
            head = self.locker.prepare_retry(table, &head).await?;
            if self.copies.is_empty() {
                _lease = table.hold_fence(&head);
            }
        }
    }

    fn summarize(&self, head: &Snapshot) -> RowChangeSummary {
        RowChangeSummary { checked_snapshot: head.get_id(), row_count: count_rows(&self.rows) }
    }

    /// Sets `rows`. Returns them by assignment, unless that is the filter's.
    async fn select_rows(
        &mut self,
        head: &Snapshot,
    ) -> Result<Vec<(Arc<Assignment>, DeletionVectors)>> {
        match &self.target {
            RowTarget::Filter { filter, assignment } => {
                let selector =
                    RowSelector::new(self.node, self.table, head, &Some(filter.clone()), None)
                        .await?;
                let selection = selector.select_all_rows(self.selection.as_ref()).await?;
                self.rows = selection.rows.clone();
                self.selection = Some(selection);
                Ok(Vec::from_iter(assignment.clone().map(|it| (it, self.rows.clone()))))
            }
            RowTarget::Ids(updates) => {
                let groups = updates.find_rows(self.node, head).await?;
                self.rows.clear();
                for (file_id, rows) in groups.iter().flat_map(|(_, rows)| rows) {
                    *self.rows.entry(*file_id).or_default() |= rows;
                }
                Ok(groups)
            }
        }
    }

    async fn run_attempt(&mut self, head: &Snapshot) -> Result<Receipt> {
        let (Shared { writer, index_gate, .. }, table) = (&*self.node.shared, self.table);
        head.check_no_source()?;
        let groups = self.select_rows(head).await?;
        // A purge may have erased a row of a removed file.
        let is_valid = |copy: &StagedCopy| {
            copy.sources.iter().all(|(file_id, _)| head.is_file_visible(*file_id))
                && find_outdated_rows(copy, &self.rows).len() < copy.file.row_count.into()
        };
        self.copies.retain(is_valid);
        let copied_row_count = if self.target.is_update() { count_rows(&self.rows) } else { 0 };
        let permit = match copied_row_count {
            0 => Some(CommitPermit::default()),
            row_count => index_gate.try_admit(&table.get_cached_head()?, row_count),
        };
        for (assignment, mut rows) in groups {
            for (file_id, copied_rows) in self.copies.iter().flat_map(|copy| &copy.sources) {
                rows.entry(*file_id).and_modify(|rows| *rows -= copied_rows);
            }
            rows.retain(|_, rows| !rows.is_empty());
            let staging =
                writer.stage_updated_rows(table, head, rows, &assignment, permit.is_some());
            self.copies.extend(Box::pin(staging).await?);
        }
        let permit = match permit {
            Some(permit) => permit,
            None => index_gate.admit_commit(table, head, copied_row_count).await?,
        };
        let operation =
            permit.limits.into_iter().fold(self.create_operation(head), Operation::with_limits);
        table.commit_with_deadline(head, operation, self.key.as_ref(), Deadline::start_call()).await
    }

    fn create_operation(&self, head: &Snapshot) -> Operation {
        let outdated_rows =
            (0..).zip(self.copies.iter().map(|it| find_outdated_rows(it, &self.rows)));
        let (checked_snapshot, (ids, ambiguous_ids)) = (head.get_id(), Default::default());
        let replacement = Replacement {
            row_change: Some(if self.target.is_update() {
                RowChange::Update
            } else {
                RowChange::Delete
            }),
            lock_owner: Some(self.locker.get_owner()),
            deleted_rows: self.rows.clone(),
            deleted_added_rows: outdated_rows.filter(|(_, rows)| !rows.is_empty()).collect(),
            carried_deletes: Some(CarriedDeletes { checked_snapshot, ids, ambiguous_ids }),
            ..Replacement::default()
        };
        let files = self.copies.iter().map(|copy| copy.file.clone()).collect();
        Operation::ReplaceFiles {
            files,
            is_registration: false,
            replacement: replacement.into(),
            limits: None,
        }
    }
}

fn count_rows(rows: &DeletionVectors) -> u64 {
    rows.values().map(RoaringBitmap::len).sum()
}

/// The rows of `copy` whose sources are not among `selected_rows`.
fn find_outdated_rows(copy: &StagedCopy, selected_rows: &DeletionVectors) -> RoaringBitmap {
    let (mut outdated_rows, mut first_row) = (RoaringBitmap::new(), 0);
    for (file_id, rows) in &copy.sources {
        let sources =
            selected_rows.get(file_id).map_or_else(|| rows.clone(), |selected| rows - selected);
        outdated_rows.extend(sources.iter().map(|row| first_row + rows.rank(row) as u32 - 1));
        first_row += rows.len() as u32;
    }
    outdated_rows
}
