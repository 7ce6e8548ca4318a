//! Submits the parts of a load in the order of their rows, after they were staged concurrently.
//!
//! A part is submitted as soon as its predecessor has been submitted on this node, so that both can
//! share a log entry. Otherwise it waits until the head has the predecessor. The catalog refuses a
//! part that is out of order, so this module only saves time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use vlake_catalog::{LoadPart, Receipt, Table};
use vlake_core::{Error, ErrorKind, Result};

/// How long a part waits for a predecessor that is not being committed by this node. It holds memory
/// that the predecessor may need, so the client must then send it again.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);

/// Parts can overtake each other on their way to a committer, which then refuses the later one.
const MAX_SUBMISSION_COUNT: usize = 8;

/// A part that is waiting for its gate or its commit.
struct ActivePart {
    number: u64,
    table_uuid: u128,
    part: LoadPart,
    end_row: u64,
    is_submitted: bool,
}

impl ActivePart {
    fn is_in_load(&self, table_uuid: u128, part: LoadPart) -> bool {
        (self.table_uuid, self.part.epoch) == (table_uuid, part.epoch)
    }
}

#[derive(Default)]
pub(super) struct PartOrder {
    next_number: AtomicU64,
    active_parts: watch::Sender<Vec<ActivePart>>,
}

/// Keeps a part among the active ones.
pub(super) struct PartGuard<'a> {
    order: &'a PartOrder,
    number: u64,
}

impl PartOrder {
    /// Returns when `part`, which has `row_count` input rows, may ask for its gate's permit. A part
    /// that waited with a permit could keep its predecessor from getting one.
    pub async fn wait_for_predecessor(
        &self,
        table: &Table,
        table_uuid: u128,
        part: LoadPart,
        row_count: u64,
    ) -> Result<PartGuard<'_>> {
        let wait_until_load_is_idle = async {
            loop {
                sleep(PREDECESSOR_TIMEOUT).await;
                if !self.active_parts.borrow().iter().any(|it| it.is_in_load(table_uuid, part)) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.wait_for_earlier_rows(table, table_uuid, part) => {}
            () = wait_until_load_is_idle => return Err(create_order_error(part)),
        }
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let end_row = part.first_row.saturating_add(row_count);
        let active_part = ActivePart { number, table_uuid, part, end_row, is_submitted: false };
        self.active_parts.send_modify(|parts| parts.push(active_part));
        Ok(PartGuard { order: self, number })
    }

    /// Runs `commit`, and runs it again if `part` has reached the committer before its predecessor.
    pub async fn commit_part<Commit: Future<Output = Result<Receipt>>>(
        &self,
        table: &Table,
        table_uuid: u128,
        part: LoadPart,
        commit: impl Fn() -> Commit,
    ) -> Result<Receipt> {
        let set_submitted = |is_submitted| {
            self.active_parts.send_modify(|parts| {
                let parts =
                    parts.iter_mut().filter(|it| (it.table_uuid, it.part) == (table_uuid, part));
                parts.for_each(|it| it.is_submitted = is_submitted);
            });
        };
        for _ in 0..MAX_SUBMISSION_COUNT {
            // The first poll of a commit usually queues it. A successor that was woken before that
            // could overtake it on another thread.
            let wake_successor = async {
                set_submitted(true);
                future::pending().await
            };
            let result = tokio::select! {
                biased;
                result = commit() => result,
                never = wake_successor => never,
            };
            if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::PartOutOfOrder) {
                return result;
            }
            set_submitted(false);
            let wait = self.wait_for_earlier_rows(table, table_uuid, part);
            timeout(PREDECESSOR_TIMEOUT, wait).await.map_err(|_| create_order_error(part))?;
        }
        Err(create_order_error(part))
    }

    /// Returns when the head has the rows before `part`, or this node has submitted the last of them.
    async fn wait_for_earlier_rows(&self, table: &Table, table_uuid: u128, part: LoadPart) {
        let (mut heads, mut parts) = (table.watch_head(), self.active_parts.subscribe());
        let is_submitted_predecessor = |it: &ActivePart| {
            it.is_in_load(table_uuid, part) && it.end_row == part.first_row && it.is_submitted
        };
        tokio::select! {
            biased;
            _ = heads.wait_for(|head| !head.as_ref().is_some_and(|it| it.is_part_early(part))) => {}
            _ = parts.wait_for(|parts| parts.iter().any(is_submitted_predecessor)) => {}
        }
    }
}

impl Drop for PartGuard<'_> {
    fn drop(&mut self) {
        self.order.active_parts.send_modify(|parts| parts.retain(|it| it.number != self.number));
    }
}

fn create_order_error(LoadPart { first_row, .. }: LoadPart) -> Error {
    let message = format!("the rows before row {first_row} of the load have not been committed");
    Error::new(ErrorKind::PartOutOfOrder, message)
}
