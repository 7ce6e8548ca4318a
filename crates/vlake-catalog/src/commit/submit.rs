//! The submitter's side of a commit: search the key index, then hand the command to a committer.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use vlake_core::{Deadline, Error, ErrorKind, Result, SnapshotId};

use crate::commit::committer::{Outcome, Submission};
use crate::commit::forwarding::forward::Schedule;
use crate::log::head::create_table_not_found_error;
use crate::log::keys;
use crate::log::objects::{Objects, REQUEST_CONCURRENCY, measure_content_bytes};
use crate::log::{Body, Entry};
use crate::state::State;
use crate::state::command::{Change, Command, Payload};
use crate::state::keys::{CommitKey, Key};
use crate::{DataFile, IdempotencyKey, Operation, Receipt, Snapshot, TableWriter};

/// The files of a registration whose paths the table must not have.
struct NewFiles<'a> {
    files: Vec<&'a DataFile>,
    listed_snapshot: Option<SnapshotId>,
}

impl TableWriter {
    /// Commits `operation`, which was planned on `seen`, at most once. Afterwards the cached head
    /// includes the commit, or the state that rejected it.
    ///
    /// After `Unavailable`, or if the future is dropped, the outcome is unknown, but the operation
    /// cannot follow a commit that begins later. After other errors it is never applied.
    pub async fn commit(&self, seen: &Snapshot, operation: Operation) -> Result<Receipt> {
        self.commit_with_key(seen, operation, None).await
    }

    /// As [`Self::commit`], but a repeat of `key` commits nothing and returns the first receipt.
    pub async fn commit_with_key(
        &self,
        seen: &Snapshot,
        operation: Operation,
        key: Option<&IdempotencyKey>,
    ) -> Result<Receipt> {
        self.commit_with_deadline(seen, operation, key, Deadline::NONE).await
    }

    /// As [`Self::commit_with_key`], but waits for a committer for only a part of the time until
    /// `deadline`. The caller enforces the deadline, by dropping the future.
    pub async fn commit_with_deadline(
        &self,
        seen: &Snapshot,
        operation: Operation,
        key: Option<&IdempotencyKey>,
        deadline: Deadline,
    ) -> Result<Receipt> {
        self.submit(seen, Change::Operation(operation), key, deadline).await
    }

    pub(crate) async fn submit(
        &self,
        seen: &Snapshot,
        change: Change,
        key: Option<&IdempotencyKey>,
        deadline: Deadline,
    ) -> Result<Receipt> {
        self.submit_with_schedule(seen, change, key, deadline, None).await
    }

    /// With the `schedule` of another commit, it waits no longer for a committer than that one does.
    pub(crate) async fn submit_with_schedule(
        &self,
        seen: &Snapshot,
        change: Change,
        key: Option<&IdempotencyKey>,
        deadline: Deadline,
        schedule: Option<Schedule>,
    ) -> Result<Receipt> {
        seen.check_binding()?;
        if !matches!(change, Change::Upgrade(_) | Change::RaiseFormatVersion { .. }) {
            self.ensure_writable().await?;
        }
        let (name, started_at) = (change.get_name(), Instant::now());
        let timeout = Deadline::expire_after(self.get_options().operation_timeout);
        let commit_key = CommitKey::new(self.get_environment(), key);
        let command = Command { key: commit_key, change: Arc::new(change), side_object: None };
        let first_snapshot = self.inner.head.get_id().max(seen.get_id());
        let keys_after = if key.is_some() { 0 } else { first_snapshot };
        let attempts = Box::pin(async {
            let waiter = self.register_waiter();
            let submission = Submission {
                table_uuid: seen.get_uuid(),
                waiter: waiter.id.clone(),
                first_snapshot,
                checked_snapshot: first_snapshot,
                is_client_write: self.committer.open_writes.record_submission(&command),
                command,
            };
            let mut result =
                self.submit_until_decided(seen, submission, keys_after, deadline, schedule).await;
            let last_entry = waiter.end_confirmations();
            if let Err(error) = &result
                && last_entry > 0
                && is_refusal(error)
                && let Some(found) =
                    self.settle_copies(seen, &commit_key, keys_after, last_entry).await.transpose()
            {
                result = found;
            }
            match result {
                Err(error) if error.kind() == ErrorKind::TableNotFound => {
                    self.search_dropped_table(&commit_key, first_snapshot).await?.ok_or(error)
                }
                result => result,
            }
        });
        let receipt = timeout.run_operation("commit", attempts).await?;
        metrics::histogram!("vlake_catalog_commit_seconds", "operation" => name)
            .record(started_at.elapsed());
        Ok(receipt)
    }

    /// One committer has rejected the command, but another may be putting it into an entry up to
    /// `last_entry`. Returns its receipt if it is in the log once that entry exists.
    async fn settle_copies(
        &self,
        seen: &Snapshot,
        key: &CommitKey,
        keys_after: SnapshotId,
        last_entry: SnapshotId,
    ) -> Result<Option<Receipt>> {
        self.fill_log(last_entry).await?;
        Ok(self.search_head(seen, key, None, keys_after).await?.1)
    }

    /// The command's key can be in the key index only after snapshot `keys_after`.
    async fn submit_until_decided(
        &self,
        seen: &Snapshot,
        mut submission: Submission,
        keys_after: SnapshotId,
        deadline: Deadline,
        mut schedule: Option<Schedule>,
    ) -> Result<Receipt> {
        let (objects, change) = (&self.inner.log.objects, submission.command.change.clone());
        let is_inline = !change.has_column_values()
            && measure_content_bytes(&change) <= objects.options.max_inline_size_bytes;
        let removed_paths: BTreeSet<_> =
            change.get_removed_files().iter().map(|it| &it.path).collect();
        let mut files = Vec::from_iter(change.get_registered_files());
        files.retain(|file| !removed_paths.contains(&file.path));
        let new_files = NewFiles { files, listed_snapshot: change.get_listed_snapshot() };
        let mut side_object_snapshot = 0;
        loop {
            let command = &mut submission.command;
            let (head, receipt) =
                self.search_head(seen, &command.key, Some(&new_files), keys_after).await?;
            if let Some(receipt) = receipt {
                return Ok(receipt);
            }
            let state = head.get_state();
            if !is_inline && side_object_snapshot < state.watermarks.fence {
                // Without a deadline, the commit could outlast a power loss of the store, which drops an unsynced object.
                let path = match deadline == Deadline::NONE {
                    true => objects.stage(state, command.change.clone()).await?,
                    false => objects.stage_unsynced(state, command.change.clone()).await?,
                };
                objects.insert(path.clone(), command.change.clone());
                (command.side_object, side_object_snapshot) = (Some(path), state.id);
            }
            submission.checked_snapshot = state.id;
            // A committer that does not answer costs one timeout, not one in each attempt.
            let schedule = schedule.get_or_insert_with(|| Schedule::start(deadline));
            match self.commit_through_any_node(&submission, schedule).await? {
                Outcome::Committed(receipt) => return Ok(receipt),
                Outcome::Stale if self.inner.head.get_id() == state.id => {
                    self.refresh_head().await?
                }
                Outcome::Stale | Outcome::Unconfirmed => {}
                Outcome::Blocked(file_ids) => {
                    self.release_abandoned_writes(seen, file_ids, deadline, *schedule).await?;
                }
                Outcome::Rejected(error) => {
                    let is_side_object_fenced = error.kind() == ErrorKind::Fenced
                        && !is_inline
                        && side_object_snapshot < self.get_head_of(seen).await?.get_fence();
                    if !is_side_object_fenced {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// The cached head, if it is a snapshot of the same table as `seen` and not older.
    pub async fn get_head_of(&self, seen: &Snapshot) -> Result<Snapshot> {
        if self.inner.head.get_id() < seen.get_id() {
            self.refresh_head().await?;
        }
        let head = Some(self.get_cached_head()?).filter(|head| head.get_uuid() == seen.get_uuid());
        head.ok_or_else(|| create_table_not_found_error(self.get_name()))
    }

    /// The receipt of the commit that carried `key`, if `seen` or the cached head has it. Fails with
    /// `IdempotencyKeyReused`.
    pub async fn find_receipt(
        &self,
        seen: &Snapshot,
        key: &IdempotencyKey,
    ) -> Result<Option<Receipt>> {
        Ok(self.search_head(seen, &key.into(), None, 0).await?.1)
    }

    /// Returns `receipt` with the snapshot that made its rows visible, or `None` while they are
    /// pending in the cached head. `seen` is a snapshot of the table that issued it.
    pub async fn find_visible_receipt(
        &self,
        seen: &Snapshot,
        receipt: Receipt,
    ) -> Result<Option<Receipt>> {
        if receipt.row_count == 0 {
            return Ok(Some(receipt));
        }
        if self
            .get_head_of(seen)
            .await?
            .get_pending_writes()
            .find_write(receipt.first_file_id)
            .is_some()
        {
            return Ok(None);
        }
        let key = create_pending_key(receipt);
        let (_, found) = self.search_head(seen, &key, None, receipt.snapshot - 1).await?;
        Ok(Some(found.unwrap_or(receipt)))
    }

    /// The summary of the update or the delete by filter that `key` has committed with `receipt`.
    pub async fn read_row_change_summary(
        &self,
        seen: &Snapshot,
        key: &IdempotencyKey,
        receipt: Receipt,
    ) -> Result<crate::RowChangeSummary> {
        let key = CommitKey { key: Key::for_row_change(CommitKey::from(key).key), content_hash: 0 };
        let search = async {
            if self.inner.head.get_id() < receipt.snapshot {
                self.refresh_head().await?;
            }
            let (_, record) = self.search_head(seen, &key, None, receipt.snapshot - 1).await?;
            record.ok_or_else(|| Error::internal("its key has no summary"))
        };
        // The write is saved, so no failure may look like a refusal.
        let explain =
            |error| Error::unavailable("cannot read the outcome of a commit").with_source(error);
        search.await.map(crate::RowChangeSummary::decode).map_err(explain)
    }

    /// Whether the write of `receipt` was acknowledged with its commit, while it was pending.
    pub async fn is_acknowledged_early(&self, seen: &Snapshot, receipt: Receipt) -> Result<bool> {
        let key =
            CommitKey { key: Key::for_acknowledged_write(receipt.first_file_id), content_hash: 0 };
        if self.search_head(seen, &key, None, receipt.snapshot - 1).await?.1.is_some() {
            return Ok(true);
        }
        if seen.get_id() <= receipt.snapshot {
            return Ok(false);
        }
        // Before format version 3, only the log entry has recorded it.
        let commands = match self.inner.log.read(receipt.snapshot).await {
            Ok(Entry { rules_version: ..3, body: Body::Commands { commands, .. }, .. }) => commands,
            Err(error) if error.kind() == ErrorKind::Unavailable => return Err(error),
            _ => return Ok(false),
        };
        Ok(commands.iter().any(|command| {
            let Payload::Inline(change) = &command.payload else { return false };
            matches!(&**change, Change::Operation(operation @ Operation::GatedWrite { limits, .. })
                if limits.is_acknowledged && operation.count_rows() == receipt.row_count)
        }))
    }

    /// As [`Self::find_visible_receipt`] for a table that has been dropped since. Fails with
    /// `TableNotFound` if the rows never became visible.
    pub async fn find_receipt_before_drop(&self, receipt: Receipt) -> Result<Receipt> {
        let log = &self.inner.log;
        let search_last_state = async {
            self.refresh_head().await?;
            let head = self.inner.head.get();
            let mut drop_id = head.snapshot.map_or(head.id, |it| it.get_created_snapshot() - 1);
            while let Body::DropTable { created_snapshot, .. } = log.read(drop_id).await?.body
                && created_snapshot > receipt.snapshot
            {
                drop_id = created_snapshot - 1;
            }
            let (state, key) =
                (log.load_state(drop_id - 1, None).await?, create_pending_key(receipt));
            if state.pending.find_write(receipt.first_file_id).is_some() {
                return Result::<_>::Ok(None);
            }
            let found = search_key_index(&log.objects, &state, &key, None, receipt.snapshot - 1);
            Ok(Some(found.await?.unwrap_or(receipt)))
        };
        let found = search_last_state.await.map_err(|error| {
            let message = format!("table was dropped after snapshot {}", receipt.snapshot);
            Error::unavailable(message).with_source(error)
        })?;
        found.ok_or_else(|| create_table_not_found_error(self.get_name()))
    }

    /// Returns the snapshot that it searched, and the receipt if `key` was committed after snapshot
    /// `after`. Otherwise fails if one of `files` is registered already.
    async fn search_head(
        &self,
        seen: &Snapshot,
        key: &CommitKey,
        files: Option<&NewFiles<'_>>,
        after: SnapshotId,
    ) -> Result<(Snapshot, Option<Receipt>)> {
        loop {
            let head = self.get_head_of(seen).await?;
            let search =
                search_key_index(&self.inner.log.objects, head.get_state(), key, files, after);
            let error = match search.await {
                // Only a client's key can be older than the table.
                Ok(None) if after == 0 => {
                    return Box::pin(self.check_dropped_keys(&head, key))
                        .await
                        .map(|()| (head, None));
                }
                Ok(receipt) => return Ok((head, receipt)),
                Err(error) => self.explain_read_error(&head, error).await,
            };
            if error.kind() != ErrorKind::SnapshotExpired {
                return Err(error);
            }
        }
    }

    /// An attempt with an unknown outcome may have committed before the drop, and the key index has
    /// gone with the table. So this searches the log itself, from `first_snapshot` to the drop.
    async fn search_dropped_table(
        &self,
        key: &CommitKey,
        first_snapshot: SnapshotId,
    ) -> Result<Option<Receipt>> {
        let log = &self.inner.log;
        // A peer may have reported the drop.
        self.refresh_head().await?;
        let reads =
            stream::iter(first_snapshot + 1..=self.inner.head.get_id()).map(|id| log.read(id));
        let mut entries = reads.buffered(REQUEST_CONCURRENCY).boxed();
        while let Some(Entry { snapshot, body: Body::Commands { commands, .. }, .. }) =
            entries.try_next().await?
        {
            if commands.iter().any(|command| command.key.key == key.key) {
                let state = log.load_state(snapshot, None).await.map_err(|error| {
                    Error::unavailable(format!("table was dropped after snapshot {snapshot}"))
                        .with_source(error)
                })?;
                return key.get_receipt(state.recent_keys.get(&key.key), &state);
            }
        }
        Ok(None)
    }
}

/// Whether `error` tells the caller that its commit will never be applied.
fn is_refusal(error: &Error) -> bool {
    error.kind() != ErrorKind::Unavailable && !error.is_damage()
}

/// The key under which the snapshot that made a pending write visible is recorded.
fn create_pending_key(receipt: Receipt) -> CommitKey {
    CommitKey { key: Key::for_pending_write(receipt.first_file_id), content_hash: 0 }
}

async fn search_key_index(
    objects: &Objects,
    state: &State,
    key: &CommitKey,
    files: Option<&NewFiles<'_>>,
    after: SnapshotId,
) -> Result<Option<Receipt>> {
    let records = keys::find_records(objects, state, &[key.key], after).await?;
    if let Some(receipt) = key.get_receipt(records.get(&key.key), state)? {
        return Ok(Some(receipt));
    }
    let Some(NewFiles { files, listed_snapshot }) = files else { return Ok(None) };
    let path_keys: Vec<Key> = files.iter().map(|file| Key::for_path(&file.path)).collect();
    let records = keys::find_records(objects, state, &path_keys, 0).await?;
    for (file, key) in files.iter().zip(&path_keys) {
        if let Some(record) = records.get(key) {
            record.check_path_is_new(&file.path, state, *listed_snapshot)?;
        }
    }
    Ok(None)
}
