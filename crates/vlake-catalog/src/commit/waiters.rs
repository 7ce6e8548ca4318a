//! Ties each copy of a submission to the call that waits for it.
//!
//! A copy can lie in a paused committer's socket or queue for any time. So a committer asks for a
//! confirmation before each put: after it has fixed the entry's predecessor and the commands before
//! this one. A write that begins after the call has ended is in neither, so the copy cannot follow it.
//! No clock is involved. See journal/bugs/commits/write-refused-with-400-commits-later.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vlake_cluster::{Address, Service};
use vlake_core::SnapshotId;

use crate::TableWriter;

/// Takes the id of an entry and the numbers of waiters. Returns those that still wait.
pub(crate) const CONFIRM: Service<(String, SnapshotId, Vec<u64>), Vec<u64>> =
    Service::new("catalog.confirm.v1");

/// A sender that has stopped delays the others of its batch for this long.
pub(super) const CONFIRM_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WaiterId {
    /// `None` on a node without a cluster.
    node: Option<Address>,
    /// Random, so that a restarted node confirms nothing for its predecessor.
    number: u64,
}

/// By number, the highest entry that each waiter has confirmed.
#[derive(Default)]
pub(crate) struct Waiters(Mutex<BTreeMap<u64, SnapshotId>>);

impl Waiters {
    pub fn confirm_entry(&self, id: SnapshotId, mut numbers: Vec<u64>) -> Vec<u64> {
        let mut waiters = self.0.lock();
        numbers.retain(|number| {
            waiters.get_mut(number).map(|last_entry| *last_entry = id.max(*last_entry)).is_some()
        });
        numbers
    }
}

/// Confirms entries until it is dropped.
pub(crate) struct Waiter<'a> {
    pub id: WaiterId,
    waiters: &'a Waiters,
}

impl Waiter<'_> {
    /// Returns the highest entry that may hold a copy of the submission, or 0.
    pub fn end_confirmations(self) -> SnapshotId {
        self.waiters.0.lock().remove(&self.id.number).unwrap_or(0)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.waiters.0.lock().remove(&self.id.number);
    }
}

impl TableWriter {
    fn get_own_address(&self) -> Option<&Address> {
        self.inner.peers.as_ref().map(|peers| peers.cluster.get_address())
    }

    pub(crate) fn register_waiter(&self) -> Waiter<'_> {
        let (waiters, number) = (&self.committer.waiters, self.get_environment().generate_u64());
        waiters.0.lock().insert(number, 0);
        Waiter { id: WaiterId { node: self.get_own_address().cloned(), number }, waiters }
    }

    /// Returns those of `waiters` that let entry `id` hold their submission.
    pub(crate) async fn request_confirmations(
        &self,
        id: SnapshotId,
        waiters: &BTreeSet<WaiterId>,
    ) -> Vec<WaiterId> {
        let mut numbers_by_node = BTreeMap::<_, Vec<u64>>::new();
        for WaiterId { node, number } in waiters {
            numbers_by_node.entry(node.clone()).or_default().push(*number);
        }
        let own_numbers = numbers_by_node.remove(&self.get_own_address().cloned());
        let ask_peer = |(node, numbers): (Option<Address>, Vec<u64>)| async move {
            let numbers = self.call_confirm(node.as_ref()?, id, numbers).await?;
            Some((node, numbers))
        };
        let mut answers = future::join_all(numbers_by_node.into_iter().map(ask_peer)).await;
        answers.push(own_numbers.map(|numbers| {
            (self.get_own_address().cloned(), self.committer.waiters.confirm_entry(id, numbers))
        }));
        let create_ids = |(node, numbers): (Option<Address>, Vec<u64>)| {
            numbers.into_iter().map(move |number| WaiterId { node: node.clone(), number })
        };
        answers.into_iter().flatten().flat_map(create_ids).collect()
    }

    async fn call_confirm(
        &self,
        node: &Address,
        id: SnapshotId,
        numbers: Vec<u64>,
    ) -> Option<Vec<u64>> {
        let cluster = &self.inner.peers.as_ref()?.cluster;
        if cluster.get_view().find_member(node).is_some_and(|member| !member.is_reachable) {
            return None;
        }
        let request = (self.get_name().to_owned(), id, numbers);
        cluster.call(node, &CONFIRM, &request, CONFIRM_TIMEOUT).await.ok()
    }
}
