//! Keeps a pending write from taking effect after a write that began when its call had ended.
//!
//! A pending write takes effect when it becomes visible, and its call can end before that: with an error,
//! a disconnect or its node. So before a committer logs a client's write, it asks the nodes for their open
//! write calls. A pending write that has one is concurrent with the new write, and either order is valid.
//! Any other is *abandoned*, and the new write's submitter releases it first. A release is always
//! correct, so a lost answer costs only speed. See journal/bugs/commits/pending-upsert-commits-after-503.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vlake_cluster::Service;
use vlake_core::{Deadline, Error, ErrorKind, FileId, Result};

use crate::commit::forwarding::forward::Schedule;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::state::State;
use crate::state::command::{Change, Command};
use crate::state::keys::CommitKey;
use crate::{
    FileSet, Operation, PendingWrite, Receipt, RowOrigins, RowPosition, Snapshot, TableWriter,
};

pub(crate) const LIST_OPEN_WRITES: Service<String, Vec<OpenWrite>> =
    Service::new("catalog.open_writes.v1");

/// The release of a deferred write abandons a build, so the submitter first asks again with this timeout.
const DEFERRED_WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// That timeout leaves the call this long for the release and its own commit.
const RESERVED_COMMIT_TIME: Duration = Duration::from_secs(2);

tokio::task_local! {
    /// The number of the [`WriteCall`] that the task is running.
    static CALL_NUMBER: u64;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum OpenWrite {
    Submitted(CommitKey),
    Committed(Receipt),
}

impl OpenWrite {
    /// The first file of the write, if the table of `state` has it.
    fn find_first_file(&self, state: &State) -> Option<FileId> {
        let receipt = match self {
            Self::Submitted(key) => {
                key.get_receipt(state.recent_keys.get(&key.key), state).ok()??
            }
            Self::Committed(receipt) => *receipt,
        };
        (receipt.row_count > 0 && receipt.snapshot > state.identity.created_snapshot)
            .then_some(receipt.first_file_id)
    }
}

#[derive(Default)]
pub(crate) struct OpenWrites {
    next_number: AtomicU64,
    by_number: Mutex<BTreeMap<u64, OpenWrite>>,
}

impl OpenWrites {
    /// Returns whether `command` is the write of a [`WriteCall`], and records it if so.
    pub fn record_submission(&self, command: &Command) -> bool {
        let number = CALL_NUMBER.try_with(|it| *it).ok().filter(|_| command.change.is_write());
        let write = OpenWrite::Submitted(command.key);
        self.by_number.lock().extend(number.map(|number| (number, write)));
        number.is_some()
    }

    pub fn list_writes(&self) -> Vec<OpenWrite> {
        self.by_number.lock().values().copied().collect()
    }
}

/// A client's write call. Dropping it abandons the write, if that is still pending.
pub struct WriteCall<'a> {
    number: u64,
    open_writes: &'a OpenWrites,
}

impl WriteCall<'_> {
    /// Awaits `commit`, whose write then takes effect after all abandoned ones.
    pub async fn run_commit(
        &self,
        commit: impl Future<Output = Result<Receipt>>,
    ) -> Result<Receipt> {
        let receipt = CALL_NUMBER.scope(self.number, commit).await?;
        self.open_writes.by_number.lock().insert(self.number, OpenWrite::Committed(receipt));
        Ok(receipt)
    }
}

impl Drop for WriteCall<'_> {
    fn drop(&mut self) {
        self.open_writes.by_number.lock().remove(&self.number);
    }
}

/// Whether a later write would come before `write`, or before its new rows if it is a replacement.
pub(super) fn is_ordered_by_visibility(write: &PendingWrite, state: &State) -> bool {
    !write.is_acknowledged
        || write.replacement.as_ref().is_some_and(|replacement| replacement.row_change.is_some())
        || state.new_rows.has_pending_rows(write.file_ids.clone())
}

impl TableWriter {
    pub fn begin_write_call(&self) -> WriteCall<'_> {
        let open_writes = &self.committer.open_writes;
        WriteCall { number: open_writes.next_number.fetch_add(1, Ordering::Relaxed), open_writes }
    }

    /// The first file ids of the pending writes for which no node reports an open call within `timeout`.
    pub(crate) async fn find_abandoned_writes(
        &self,
        state: &State,
        timeout: Duration,
    ) -> BTreeSet<FileId> {
        let writes = state.pending.iter().filter(|write| is_ordered_by_visibility(write, state));
        let mut file_ids: BTreeSet<_> = writes.map(|write| write.file_ids.start).collect();
        let mut remove_open_writes = |writes: Vec<OpenWrite>| {
            for file_id in writes.iter().filter_map(|write| write.find_first_file(state)) {
                file_ids.remove(&file_id);
            }
            file_ids.is_empty()
        };
        if !remove_open_writes(self.committer.open_writes.list_writes())
            && let Some(peers) = &self.inner.peers
        {
            let (cluster, name) = (&peers.cluster, self.get_name().to_owned());
            let view = cluster.get_view();
            let mut answers = FuturesUnordered::new();
            for member in &view.members {
                if member.is_reachable && member.address != *cluster.get_address() {
                    answers.push(cluster.call(&member.address, &LIST_OPEN_WRITES, &name, timeout));
                }
            }
            while let Some(answer) = answers.next().await
                && !remove_open_writes(answer.unwrap_or_default())
            {}
        }
        file_ids
    }

    /// Releases the writes that begin at `file_ids`. Boxed, because a release is a commit itself.
    pub(crate) fn release_abandoned_writes<'a>(
        &'a self,
        seen: &'a Snapshot,
        mut file_ids: BTreeSet<FileId>,
        deadline: Deadline,
        schedule: Schedule,
    ) -> BoxFuture<'a, Result<()>> {
        async move {
            let head = self.get_fresh_head().await?;
            let pending = head.get_pending_writes();
            let spare_time = deadline.get_remaining_time().saturating_sub(RESERVED_COMMIT_TIME);
            let timeout = spare_time.min(DEFERRED_WRITE_TIMEOUT);
            if !timeout.is_zero()
                && file_ids
                    .iter()
                    .any(|id| pending.find_write(*id).is_some_and(|it| it.is_deferred))
            {
                file_ids = &file_ids & &self.find_abandoned_writes(head.get_state(), timeout).await;
            }
            let releases: Vec<_> = (pending
                .plan_releases(|it| file_ids.contains(&it.file_ids.start)))
            .into_iter()
            .map(|id| self.commit_release(seen, id, deadline, Some(schedule)))
            .collect();
            stream::iter(releases).buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
        }
        .boxed()
    }

    /// Makes the write that begins at `first_file_id` visible without an index, unless it is visible
    /// already. `deadline` limits only the wait for a committer.
    pub async fn release_write(
        &self,
        seen: &Snapshot,
        first_file_id: FileId,
        deadline: Deadline,
    ) -> Result<()> {
        self.commit_release(seen, first_file_id, deadline, None).await
    }

    async fn commit_release(
        &self,
        seen: &Snapshot,
        first_file_id: FileId,
        deadline: Deadline,
        schedule: Option<Schedule>,
    ) -> Result<()> {
        // The write is saved, so no failure may look like a refusal.
        let explain = |error: Error| match error.kind() {
            ErrorKind::TableNotFound => error,
            _ => Error::unavailable("cannot release a pending write").with_source(error),
        };
        while let head = self.get_head_of(seen).await.map_err(explain)?
            && let Some(write) = head.get_pending_writes().find_write(first_file_id)
        {
            let writes = Vec::from_iter(head.get_pending_writes().iterate_prerequisites(write));
            let row_count = writes.iter().map(|it| it.row_count).sum();
            let file_ids: FileSet =
                writes.iter().filter(|it| it.is_deferred).map(|it| it.file_ids.clone()).collect();
            let mut files = Vec::new();
            for range in file_ids.iterate_ranges() {
                files.extend(head.get_files(range).await.map_err(explain)?);
            }
            for (file_id, file) in file_ids.iterate_ranges().flatten().zip(&mut files) {
                // The rows of a part stay before those of later parts, and the new rows of a replacement
                // before those written after its acknowledgement.
                if write.load_file_id.is_some() {
                    let origins = RowOrigins::from_start(RowPosition::at_file(file_id));
                    file.origins = Some(std::sync::Arc::new(origins));
                } else if let Some(origins) = file
                    .origins
                    .as_mut()
                    .filter(|_| !is_ordered_by_visibility(write, head.get_state()))
                {
                    std::sync::Arc::make_mut(origins).first_file_id = Some(file_id);
                }
            }
            let change = Change::Operation(Operation::ReleaseWrite { first_file_id, files });
            match self.submit_with_schedule(&head, change, None, deadline, schedule).await {
                Ok(_) => metrics::counter!("vlake_released_rows_total").increment(row_count),
                // It is visible already, or the same log entry has registered a build.
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                Err(error) => return Err(explain(error)),
            }
        }
        Ok(())
    }
}
