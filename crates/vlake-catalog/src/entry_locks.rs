//! Keeps reads of the next log entry from starving its put, on a store whose reads lock their key.
//!
//! A lookup without the lock is a listing, which costs every drive of the store. So a node uses one
//! only while a put may be in progress. A committer says so before each put, and waits for no answer:
//! the reads in flight end while it uploads the entry, before the put needs the lock. A node that may
//! miss these messages always avoids the lock. They affect only latency. See journal/key-locks.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_cluster::{Cluster, Service};
use vlake_core::SnapshotId;

use crate::{Catalog, Table};

const EXPECT_PUT: Service<(String, SnapshotId), ()> = Service::new("catalog.expect_put.v1");

#[derive(Default)]
pub(crate) struct EntryLocks {
    cluster: Option<Cluster>,
    /// The highest entry whose put has begun, and the time by which that put ends.
    expected_put: Mutex<Option<(SnapshotId, Instant)>>,
}

impl EntryLocks {
    pub fn new(cluster: Option<Cluster>) -> Self {
        Self { cluster, expected_put: Mutex::default() }
    }

    /// Whether a put may need the lock of entry `id`.
    pub fn is_contended(&self, id: SnapshotId) -> bool {
        let expected_put = *self.expected_put.lock();
        expected_put.is_some_and(|(expected_id, end)| id == expected_id && Instant::now() < end)
            || !self.cluster.as_ref().is_some_and(Cluster::is_connected)
    }

    fn expect_put(&self, id: SnapshotId, timeout: Duration) {
        let mut expected_put = self.expected_put.lock();
        *expected_put = expected_put.max(Some((id, Instant::now() + timeout)));
    }
}

pub(crate) fn register_service(cluster: &Cluster, catalog: &Catalog) {
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&EXPECT_PUT, move |(name, id)| {
        let table = get_catalog().map(|catalog| catalog.find_open_table(&name));
        std::future::ready(table.map(|table| table.iter().for_each(|it| it.expect_put(id))))
    });
}

impl Table {
    /// Tells all nodes that this one is about to put entry `id`.
    pub(crate) fn announce_put(&self, id: SnapshotId) {
        let has_locks = self.inner.log.objects.store.has_blocking_reads();
        let Some(peers) = self.inner.peers.as_ref().filter(|_| has_locks) else { return };
        self.expect_put(id);
        let (view, timeout) = (peers.cluster.get_view(), self.get_options().request_timeout);
        let others = view.members.iter().filter(|it| it.address != *peers.cluster.get_address());
        for member in others.filter(|member| member.is_reachable) {
            let (cluster, address) = (peers.cluster.clone(), member.address.clone());
            let request = (self.get_name().to_owned(), id);
            self.get_environment().spawn(async move {
                cluster.call(&address, &EXPECT_PUT, &request, timeout).await.ok();
            });
        }
    }

    fn expect_put(&self, id: SnapshotId) {
        self.inner.log.locks.expect_put(id, self.get_options().request_timeout);
    }
}
