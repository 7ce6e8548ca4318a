//! Keeps a write that conflicts with updates and deletes by filter from starving.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use vlake_core::{Deadline, ErrorKind, Result};

use crate::state::row_changes::RowLock;
use crate::{Operation, Snapshot, TableWriter};

/// A write takes the lock when its conflicts add up to this weight.
const LOCK_WEIGHT: u32 = 8;
/// A conflict with a lock has the weight 1. Otherwise each lock would make the next write take one.
const CONFLICT_WEIGHT: u32 = 4;
/// The lock lasts for twice its owner's last attempt, within these bounds.
const MIN_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// For a node that gets no announcements.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The attempts of one write.
pub struct RowLocker {
    owner: u64,
    conflict_weight: u32,
    attempt_started_at: Instant,
}

impl RowLocker {
    pub fn new(table: &TableWriter) -> Self {
        let owner = table.get_environment().generate_u64();
        Self { owner, conflict_weight: 0, attempt_started_at: Instant::now() }
    }

    /// For [`crate::Replacement::lock_owner`].
    pub fn get_owner(&self) -> u64 {
        self.owner
    }

    /// Follows a conflict. Waits for the lock of another write, and takes it after repeated conflicts. Returns
    /// a fresh head of the table of `seen`.
    pub async fn prepare_retry(
        &mut self,
        table: &TableWriter,
        seen: &Snapshot,
    ) -> Result<Snapshot> {
        let lock_timeout =
            (2 * self.attempt_started_at.elapsed()).clamp(MIN_LOCK_TIMEOUT, MAX_LOCK_TIMEOUT);
        let mut head = read_head(table, seen).await?;
        self.conflict_weight +=
            if self.find_foreign_lock(&head).is_some() { 1 } else { CONFLICT_WEIGHT };
        loop {
            let mut expired_snapshot = None;
            if let Some(lock) = self.find_foreign_lock(&head) {
                let wait = wait_for_release(table, head.clone(), lock);
                match timeout(Duration::from_millis(lock.timeout_ms.into()), wait).await {
                    Ok(newer_head) => head = newer_head?,
                    Err(_) => expired_snapshot = Some(lock.snapshot),
                }
            }
            if self.conflict_weight < LOCK_WEIGHT && expired_snapshot.is_none() {
                break;
            }
            let (owner, timeout_ms) = (self.owner, lock_timeout.as_millis() as u32);
            let operation = Operation::LockRows { owner, timeout_ms, expired_snapshot };
            let result =
                table.commit_with_deadline(&head, operation, None, Deadline::start_call()).await;
            head = read_head(table, seen).await?;
            match result {
                Ok(_) => {
                    metrics::counter!("vlake_row_locks_total").increment(1);
                    break;
                }
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                Err(error) => return Err(error),
            }
        }
        self.attempt_started_at = Instant::now();
        Ok(head)
    }

    fn find_foreign_lock(&self, head: &Snapshot) -> Option<RowLock> {
        head.get_state().row_lock.filter(|lock| lock.owner != self.owner)
    }
}

async fn read_head(table: &TableWriter, seen: &Snapshot) -> Result<Snapshot> {
    table.refresh_head().await?;
    table.get_head_of(seen).await
}

async fn wait_for_release(
    table: &TableWriter,
    mut head: Snapshot,
    lock: RowLock,
) -> Result<Snapshot> {
    while head.get_state().row_lock == Some(lock) {
        head = match timeout(POLL_INTERVAL, table.wait_for_newer_head(head.get_id())).await {
            Ok(()) => table.get_head_of(&head).await?,
            Err(_) => read_head(table, &head).await?,
        };
    }
    Ok(head)
}
