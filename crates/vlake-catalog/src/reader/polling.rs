//! When background work reads the store to find new tables and new log entries.
//!
//! Committers announce both to every peer, so a node needs the store only if it may have missed an
//! announcement. Freshness does not depend on this. See journal/idle-tables.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};
use vlake_cluster::Cluster;
use vlake_core::Result;

use crate::{CatalogOptions, Snapshot, TableReader};

/// Spaces the polls of one log, or of the list of tables.
#[derive(Default)]
pub(crate) struct PollSchedule {
    /// The start of the last poll that succeeded, and the version of the view at that time.
    last_poll: Mutex<Option<(Instant, u64)>>,
}

impl PollSchedule {
    /// Runs `poll` every `poll_interval` while the view changes or a peer cannot be reached.
    /// Otherwise the whole cluster runs it about once in `idle_poll_interval`.
    pub async fn run_if_due(
        &self,
        cluster: Option<&Cluster>,
        options: &CatalogOptions,
        poll: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut last_poll = self.last_poll.lock().await;
        let view = cluster.map(Cluster::get_view);
        let version = view.as_ref().map_or(0, |view| view.version);
        if let Some((polled_at, polled_version)) = *last_poll {
            let is_announced =
                version == polled_version && cluster.is_some_and(Cluster::is_connected);
            let interval = match view.filter(|_| is_announced) {
                Some(view) => options.idle_poll_interval * view.members.len() as u32,
                None => options.poll_interval,
            };
            if polled_at.elapsed() < interval {
                return Ok(());
            }
        }
        let started_at = Instant::now();
        let result = poll.await;
        // Reading a damaged object again at once would not help.
        if result.as_ref().err().is_none_or(|error| error.is_damage()) {
            *last_poll = Some((started_at, version));
        }
        result
    }
}

impl TableReader {
    /// Follows the cached head, which is `None` while the table is dropped. Announcements move it
    /// at once, and a poll covers lost ones while a receiver exists.
    pub fn watch_head(&self) -> watch::Receiver<Option<Snapshot>> {
        if !self.inner.is_polling.swap(true, Ordering::Relaxed) {
            let (table, interval) = (Arc::downgrade(&self.inner), self.get_options().poll_interval);
            self.get_environment().spawn(async move {
                loop {
                    sleep(interval).await;
                    let Some(inner) = table.upgrade() else { return };
                    let table = Self { inner };
                    table.release_history();
                    if table.inner.head.watch.receiver_count() > 0 {
                        Box::pin(table.poll_head()).await.ok();
                    }
                }
            });
        }
        self.inner.head.watch.subscribe()
    }

    pub(crate) async fn poll_head(&self) -> Result<()> {
        let cluster = self.inner.peers.as_ref().map(|peers| &peers.cluster);
        // One request. A probe would also check the log's end, which each commit does anyway.
        let poll = async {
            let id = self.inner.head.get_id();
            let is_behind = id == 0 || self.inner.log.contains(id + 1).await?;
            let pacer = &self.inner.log.objects.poll_pacer;
            if is_behind { pacer.run_work(|| self.refresh_head()).await } else { Ok(()) }
        };
        self.inner.poll_schedule.run_if_due(cluster, self.get_options(), poll).await
    }
}
