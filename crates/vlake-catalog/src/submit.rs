//! The submitter's side of a commit: search the key index, then hand the command to a committer.

use std::sync::Arc;

use tokio::time::{Instant, timeout};
use vlake_core::{Error, ErrorKind, Result, SnapshotId};

use crate::apply::create_duplicate_path_error;
use crate::command::{Change, Command};
use crate::committer::{Outcome, Submission};
use crate::head::create_table_not_found_error;
use crate::keys::{self, CommitKey, Key};
use crate::objects::measure_encoded_size;
use crate::state::State;
use crate::{IdempotencyKey, Operation, Receipt, Snapshot, Table};

impl Table {
    /// Commits `operation`, which was planned on `seen`, at most once. Afterwards the cached head
    /// includes the commit, or the state that rejected it.
    ///
    /// After `Unavailable` the outcome is unknown. After `Conflict` it was not applied, although a
    /// forwarded copy may be once its rule holds again. After other errors it never will be.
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
        self.submit(seen, Change::Operation(operation), key).await
    }

    pub(crate) async fn submit(
        &self,
        seen: &Snapshot,
        change: Change,
        key: Option<&IdempotencyKey>,
    ) -> Result<Receipt> {
        let (name, started_at) = (change.get_name(), Instant::now());
        let duration = self.get_options().operation_timeout;
        let attempts = Box::pin(self.submit_until_decided(seen, change, key));
        let receipt = timeout(duration, attempts).await.unwrap_or_else(|_| {
            Err(Error::unavailable(format!("commit of {name} timed out after {duration:?}")))
        })?;
        metrics::histogram!("vlake_catalog_commit_seconds", "operation" => name)
            .record(started_at.elapsed());
        Ok(receipt)
    }

    async fn submit_until_decided(
        &self,
        seen: &Snapshot,
        change: Change,
        client_key: Option<&IdempotencyKey>,
    ) -> Result<Receipt> {
        let objects = &self.inner.log.objects;
        let is_inline = measure_encoded_size(&change) <= objects.options.max_inline_size_bytes;
        let key = CommitKey::new(&objects.environment, client_key);
        let mut command = Command { key, change: Arc::new(change), side_object: None };
        let mut side_object_snapshot = 0;
        // A committer that does not answer costs one timeout, not one in each attempt.
        let mut may_forward = true;
        let first_snapshot = self.inner.head.get_id();
        let keys_after = if client_key.is_some() { 0 } else { first_snapshot };
        loop {
            let head = self.get_head_of(seen).await?;
            let state = head.get_state();
            match self.search_key_index(state, &command, keys_after).await {
                Ok(Some(receipt)) => return Ok(receipt),
                Ok(None) => {}
                Err(error) if error.kind() == ErrorKind::ObjectNotFound => {
                    // GC has deleted a run of a stale cached head.
                    self.refresh_head().await?;
                    if self.inner.head.get_id() == state.id {
                        return Err(error);
                    }
                    continue;
                }
                Err(error) => return Err(error),
            }
            if !is_inline && side_object_snapshot < state.watermarks.fence {
                let path = objects.stage(state, command.change.clone()).await?;
                objects.insert(path.clone(), command.change.clone());
                (command.side_object, side_object_snapshot) = (Some(path), state.id);
            }
            let submission = Submission {
                table_uuid: seen.get_uuid(),
                first_snapshot,
                checked_snapshot: state.id,
                command: command.clone(),
            };
            let forwarded = if may_forward { self.forward_commit(&submission).await } else { None };
            may_forward = forwarded.is_some();
            let outcome = match forwarded {
                Some(outcome) => outcome,
                None => self.commit_locally(submission).await?,
            };
            match outcome {
                Outcome::Committed(receipt) => return Ok(receipt),
                Outcome::Stale if self.inner.head.get_id() == state.id => {
                    self.refresh_head().await?
                }
                Outcome::Stale => {}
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
    async fn get_head_of(&self, seen: &Snapshot) -> Result<Snapshot> {
        if self.inner.head.get_id() < seen.get_id() {
            self.refresh_head().await?;
        }
        let head = Some(self.get_cached_head()?).filter(|head| head.get_uuid() == seen.get_uuid());
        head.ok_or_else(|| create_table_not_found_error(self.get_name()))
    }

    /// Returns the receipt if `command` is committed after snapshot `after`, and fails if it
    /// registers a path that `state` has.
    async fn search_key_index(
        &self,
        state: &State,
        command: &Command,
        after: SnapshotId,
    ) -> Result<Option<Receipt>> {
        let (objects, key) = (&self.inner.log.objects, &command.key);
        let records = keys::find_records(objects, state, &[key.key], after).await?;
        if let Some(receipt) = key.get_receipt(records.get(&key.key), state)? {
            return Ok(Some(receipt));
        }
        let files = command.change.get_registered_files();
        let path_keys: Vec<Key> = files.iter().map(|file| Key::for_path(&file.path)).collect();
        let records = keys::find_records(objects, state, &path_keys, 0).await?;
        match files.iter().zip(&path_keys).find(|(_, key)| records.contains_key(key)) {
            Some((file, _)) => Err(create_duplicate_path_error(&file.path)),
            None => Ok(None),
        }
    }
}
