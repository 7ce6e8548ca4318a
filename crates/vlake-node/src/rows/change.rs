//! Updates rows, and deletes those that match a filter, in one commit.
//!
//! An attempt selects the rows on one snapshot, stages their copies and commits. After a conflict, the next
//! attempt reads only the files that are new, and copies only the rows that have no valid copy.
//!
//! The selection that commits sees every write whose call had ended when the change began. See
//! [`EarlierWriteTracker`].

use std::sync::Arc;

use roaring::RoaringBitmap;
use tokio::time::Instant;
use vlake_api::{DeleteResponse, UpdateRequest, UpdateResponse};
use vlake_catalog::{
    CarriedDeletes, DeletionVectors, EarlierWriteTracker, FileSet, IdempotencyKey, Operation,
    PendingWrite, Receipt, Replacement, RowChange, RowChangeSummary, RowLocker, Snapshot, Table,
};
use vlake_core::{Deadline, Error, ErrorKind, Priority, Result};
use vlake_table::{Assignment, ColumnTypes, CommitPermit, StagedCopy, WriteGate};
use xxhash_rust::xxh3::xxh3_128;

use super::selection::{RowSelector, Selection};
use super::update_request::{RowTarget, hash_update};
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
    earlier_writes: EarlierWriteTracker,
    /// The pending files in which it has found no row to change.
    unmatched_files: FileSet,
    /// Of the last attempt with a filter.
    selection: Option<Selection>,
    /// The rows that the last attempt has selected.
    rows: DeletionVectors,
    copies: Vec<StagedCopy>,
    /// Those with which `copies` were staged.
    column_types: ColumnTypes,
}

enum Outcome {
    Committed(Receipt),
    /// The attempt has sent no commit, and the next one selects on this head.
    Outdated(Snapshot),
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
        let content_hash = hash_update(&request);
        let has_filter = request.filter.is_some();
        let reservation = self.reserve_value_check(&request).await?;
        let create_target = move |head: &Snapshot| {
            let _reservation = reservation;
            RowTarget::from_update(head, request)
        };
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
        let target = compute.run(Priority::Foreground, move || create_target(&job_head)).await;
        let key = options.idempotency_key.map(|key| IdempotencyKey { key, content_hash });
        let acknowledge = async |receipt| {
            let gate = &self.shared.index_gate;
            gate.wait_for_acknowledgement(&table, receipt, false, arrived_at).await
        };
        let target = match (target, &key) {
            // The columns that refuse the values may have changed since the first call.
            (Err(error), Some(key)) if !options.is_dry_run => {
                let receipt = run_call("write", table.find_receipt(&head, key)).await?;
                let receipt = receipt.ok_or(error)?;
                let summary = table.read_row_change_summary(&head, key, receipt).await?;
                return Ok((acknowledge(receipt).await?.snapshot, summary));
            }
            (target, _) => target?,
        };
        let mut attempts = Attempts {
            node: self,
            table: &table,
            target,
            key,
            locker: RowLocker::new(&table),
            earlier_writes: EarlierWriteTracker::new(&head),
            unmatched_files: FileSet::default(),
            selection: None,
            rows: DeletionVectors::new(),
            copies: Vec::new(),
            column_types: ColumnTypes::default(),
        };
        if options.is_dry_run {
            let summary = Box::pin(attempts.count_selected_rows(head)).await?;
            return Ok((summary.checked_snapshot, summary));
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
        let receipt = acknowledge(receipt).await?;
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
            head = match Box::pin(self.run_attempt(&head)).await {
                Ok(Outcome::Committed(receipt)) => {
                    return Ok((receipt, Some(self.summarize(&head))));
                }
                Ok(Outcome::Outdated(newer_head)) => newer_head,
                Err(error) => {
                    let error = table.explain_read_error(&head, error).await;
                    expired_count += usize::from(error.kind() != ErrorKind::Conflict);
                    self.prepare_retry(error, expired_count)?;
                    table.refresh_head().await?;
                    table.get_head_of(&head).await?
                }
            };
            if self.copies.is_empty() {
                _lease = table.hold_fence(&head);
            }
        }
    }

    /// Returns `error` unless another attempt should follow it.
    fn prepare_retry(&mut self, error: Error, expired_count: usize) -> Result<()> {
        match error.kind() {
            ErrorKind::Conflict => {
                metrics::counter!("vlake_row_change_conflicts_total").increment(1);
            }
            ErrorKind::Fenced | ErrorKind::SnapshotExpired
                if expired_count == MAX_EXPIRED_ATTEMPT_COUNT =>
            {
                let message = "each attempt outlasted retention_seconds, and nothing was committed";
                return Err(Error::unavailable(message).with_source(error));
            }
            ErrorKind::Fenced => self.copies.clear(),
            ErrorKind::SnapshotExpired => {}
            _ => return Err(error),
        }
        Ok(())
    }

    /// For a dry run. It waits for deferred rows as the change would, but only while they are being indexed.
    async fn count_selected_rows(&mut self, mut head: Snapshot) -> Result<RowChangeSummary> {
        head.check_no_source()?;
        if !self.earlier_writes.list_acknowledged_writes(&head).is_empty()
            && run_call("opening the table", self.table.is_writable()).await?
        {
            let rows = self.select_acknowledged_rows(&head).await?;
            if !rows.is_empty() {
                let gate = &self.node.shared.index_gate;
                gate.wait_for_selected_writes(self.table, &head, |it| has_any_row(it, &rows))
                    .await?;
                head = self.table.get_head_of(&head).await?;
            }
        }
        self.select_rows(&head).await?;
        Ok(self.summarize(&head))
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

    /// `files` are pending in `head`.
    async fn select_pending_rows(
        &self,
        head: &Snapshot,
        files: &FileSet,
    ) -> Result<DeletionVectors> {
        match &self.target {
            _ if files.is_empty() => Ok(DeletionVectors::new()),
            RowTarget::Filter { filter, .. } => {
                let filter = Some(filter.clone());
                let selector = RowSelector::new(self.node, self.table, head, &filter, None).await?;
                selector.select_pending_rows(files).await
            }
            RowTarget::Ids(updates) => updates.find_pending_rows(self.node, head, files).await,
        }
    }

    /// Waits for the acknowledged writes that are pending in `head` and have a row to change. Returns a head
    /// in which they are visible, if there is any.
    async fn wait_for_acknowledged_rows(&mut self, head: &Snapshot) -> Result<Option<Snapshot>> {
        let rows = self.select_acknowledged_rows(head).await?;
        self.flush_writes(head, |write| has_any_row(write, &rows)).await
    }

    /// The rows to change in the acknowledged writes that are pending in `head`.
    async fn select_acknowledged_rows(&mut self, head: &Snapshot) -> Result<DeletionVectors> {
        let writes = self.earlier_writes.list_acknowledged_writes(head).into_iter();
        let files = writes.flat_map(|it| self.unmatched_files.list_gaps(it.file_ids.clone()));
        let files = FileSet::from_iter(files);
        let rows = self.select_pending_rows(head, &files).await?;
        let matched_files = FileSet::from_iter(rows.keys().map(|id| *id..id + 1));
        let unmatched_files = files.iterate_ranges().flat_map(|it| matched_files.list_gaps(it));
        self.unmatched_files = self.unmatched_files.join(unmatched_files);
        Ok(rows)
    }

    /// Returns a head in which the writes that satisfy `is_awaited` are visible, if `head` has any.
    async fn flush_writes(
        &self,
        head: &Snapshot,
        is_awaited: impl Fn(&PendingWrite) -> bool,
    ) -> Result<Option<Snapshot>> {
        if !head.get_pending_writes().iter().any(&is_awaited) {
            return Ok(None);
        }
        self.node.shared.index_gate.flush_blocking_writes(self.table, head, is_awaited).await?;
        self.table.get_head_of(head).await.map(Some)
    }

    /// Waits for the locks and the pending writes that keep `rows` from being changed. Returns a newer head if
    /// it has waited.
    async fn wait_for_rows(
        &mut self,
        head: &Snapshot,
        previous_rows: &DeletionVectors,
    ) -> Result<Option<Snapshot>> {
        let is_selected = |(file_id, rows): (_, &RoaringBitmap)| {
            self.rows.get(file_id).is_some_and(|selected| rows.is_subset(selected))
        };
        if !previous_rows.iter().all(is_selected)
            && let Some(head) = self.locker.record_conflict(head, &self.rows).await?
        {
            return Ok(Some(head));
        }
        match self.locker.wait_for_turn(head, &self.rows).await? {
            None => self.flush_writes(head, |write| write.changes_any_row(&self.rows)).await,
            newer_head => Ok(newer_head),
        }
    }

    /// Removes the copies that cannot be committed after `head`, or beside new ones with `column_types`.
    async fn discard_invalid_copies(&mut self, head: &Snapshot, column_types: ColumnTypes) {
        let has_other_types = !self.column_types.has_same_widened_columns(&column_types);
        self.column_types = column_types;
        let mut copies = std::mem::take(&mut self.copies);
        copies.retain(|it| {
            find_outdated_rows(it, &self.rows).len() < it.file.row_count.into()
                || has_removed_source(it, head)
        });
        // A purge may have erased a row of a removed file, or an outdated row.
        let is_invalid = |copy: &StagedCopy| {
            let staging_snapshot = head.find_staging_snapshot(&copy.file.path);
            has_other_types
                || has_removed_source(copy, head)
                || staging_snapshot < Some(head.get_purge_start_snapshot())
                    && !find_outdated_rows(copy, &self.rows).is_empty()
        };
        self.copies = self.node.shared.writer.discard_copies(head, copies, is_invalid).await;
    }

    async fn run_attempt(&mut self, head: &Snapshot) -> Result<Outcome> {
        let (Shared { writer, index_gate, .. }, table) = (&*self.node.shared, self.table);
        head.check_no_source()?;
        self.node.shared.catalog.check_position_capacity(head)?;
        self.earlier_writes.observe_head(head);
        if let Some(head) = self.wait_for_acknowledged_rows(head).await? {
            return Ok(Outcome::Outdated(head));
        }
        let previous_rows = std::mem::take(&mut self.rows);
        let groups = self.select_rows(head).await?;
        if let Some(head) = self.wait_for_rows(head, &previous_rows).await? {
            return Ok(Outcome::Outdated(head));
        }
        let column_types = groups.first().map(|(assignment, _)| assignment.column_types.clone());
        self.discard_invalid_copies(head, column_types.unwrap_or_default()).await;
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
        // Selecting again costs less than a rejected commit.
        let cached_head = table.get_head_of(head).await?;
        if self.earlier_writes.is_selection_outdated(head, &cached_head) {
            return Ok(Outcome::Outdated(cached_head));
        }
        let permit = match permit {
            Some(permit) => permit,
            None => index_gate.admit_commit(table, head, copied_row_count).await?,
        };
        let operation =
            permit.limits.into_iter().fold(self.create_operation(head), Operation::with_limits);
        let (key, deadline) = (self.key.as_ref(), Deadline::start_call());
        table.commit_with_deadline(head, operation, key, deadline).await.map(Outcome::Committed)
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
            earlier_writes: Some(self.earlier_writes.create_condition(head)),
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

fn has_any_row(write: &PendingWrite, rows: &DeletionVectors) -> bool {
    rows.range(write.file_ids.clone()).next().is_some()
}

fn has_removed_source(copy: &StagedCopy, head: &Snapshot) -> bool {
    copy.sources.iter().any(|(file_id, _)| !head.is_file_visible(*file_id))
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
