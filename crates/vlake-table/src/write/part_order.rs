//! Submits the parts of a load in the order of their rows, after they were staged concurrently.
//!
//! A part is submitted as soon as its predecessor has been submitted on this node, so that both can
//! share a log entry. Otherwise it waits until the head has the predecessor. The catalog refuses a
//! part that is out of order, so this module only saves time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use vlake_catalog::{LoadPart, Table};
use vlake_core::{Error, ErrorKind, Result};

/// How long a part waits for a predecessor that is not being committed by this node. It holds memory
/// that the predecessor may need, so the client must then send it again.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);

/// A part that is waiting for its gate or its commit.
struct ActivePart {
    number: u64,
    table_uuid: u128,
    epoch: u64,
    end_row: u64,
    is_submitted: bool,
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
        let LoadPart { epoch, first_row } = part;
        let is_in_load = |it: &ActivePart| (it.table_uuid, it.epoch) == (table_uuid, epoch);
        let is_predecessor = |it: &ActivePart| is_in_load(it) && it.end_row == first_row;
        let wait_for_submission = async {
            let mut parts = self.active_parts.subscribe();
            let has_predecessor =
                |parts: &Vec<_>| parts.iter().any(|it| is_predecessor(it) && it.is_submitted);
            parts.wait_for(has_predecessor).await.ok();
        };
        let wait_until_load_is_idle = async {
            loop {
                sleep(PREDECESSOR_TIMEOUT).await;
                if !self.active_parts.borrow().iter().any(is_in_load) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_earlier_rows(table, part) => {}
            () = wait_for_submission => {}
            () = wait_until_load_is_idle => return Err(create_order_error(part)),
        }
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let end_row = first_row.saturating_add(row_count);
        let active_part = ActivePart { number, table_uuid, epoch, end_row, is_submitted: false };
        self.active_parts.send_modify(|parts| parts.push(active_part));
        Ok(PartGuard { order: self, number })
    }
}

impl PartGuard<'_> {
    pub fn record_submission(&self) {
        self.order.active_parts.send_modify(|parts| {
            parts.iter_mut().for_each(|it| it.is_submitted |= it.number == self.number);
        });
    }
}

impl Drop for PartGuard<'_> {
    fn drop(&mut self) {
        self.order.active_parts.send_modify(|parts| parts.retain(|it| it.number != self.number));
    }
}

/// For a part that has reached the committer before its predecessor.
pub(super) async fn wait_for_predecessor_commit(table: &Table, part: LoadPart) -> Result<()> {
    let result = timeout(PREDECESSOR_TIMEOUT, wait_for_earlier_rows(table, part)).await;
    result.map_err(|_| create_order_error(part))
}

async fn wait_for_earlier_rows(table: &Table, part: LoadPart) {
    let mut heads = table.watch_head();
    heads.wait_for(|head| !head.as_ref().is_some_and(|it| it.is_part_early(part))).await.ok();
}

fn create_order_error(LoadPart { first_row, .. }: LoadPart) -> Error {
    let message = format!("the rows before row {first_row} of the load have not been committed");
    Error::new(ErrorKind::PartOutOfOrder, message)
}
