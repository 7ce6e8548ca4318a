//! Keeps reads of the next log entry from starving its put, on a store whose reads lock their key.
//!
//! Only such a read proves that an entry is absent, so probes pause while a put is in progress. A
//! committer tells its peers of each put, and waits for no answer: the reads in flight end while it
//! uploads the entry, before the put needs the lock. It also signals a late put through the store, for
//! the nodes that it cannot call. All this affects only latency. See journal/key-locks.md.

use std::convert::Infallible;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use vlake_cluster::{Cluster, Service};
use vlake_core::envelope::Format;
use vlake_core::{Result, SnapshotId};

use crate::TableReader;

pub(crate) const EXPECT_PUT: Service<(String, SnapshotId), ()> =
    Service::new("catalog.expect_put.v1");

/// Holds the id of the entry, and a random number that differs with each renewal.
const SIGNAL_FORMAT: Format = Format { name: "put signal", magic: *b"VLPW", version: 1 };
const SIGNAL_READ_INTERVAL: Duration = Duration::from_millis(100);

/// A committer repeats its message and its signal at this interval until its put ends.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);

/// A pause lasts this many reads, from `RENEWAL_INTERVAL` up to [`MAX_PROBE_PAUSE`].
const PAUSE_READ_COUNT: u32 = 4;
pub(crate) const MAX_PROBE_PAUSE: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct EntryLocks(Mutex<LockState>);

#[derive(Default)]
struct LockState {
    expected_put: Option<ExpectedPut>,
    /// The start of the last probe that read the store.
    probed_at: Option<Instant>,
    /// Of the last such probe that has ended.
    read_duration: Duration,
    signal_read_at: Option<Instant>,
    signal_nonce: u64,
}

/// The highest entry whose put has begun.
struct ExpectedPut {
    id: SnapshotId,
    /// The probes that have waited go together at this time, and the next ones a pause later.
    pause_end: Instant,
    expires_at: Instant,
}

impl LockState {
    fn get_pause_duration(&self) -> Duration {
        (self.read_duration * PAUSE_READ_COUNT).clamp(RENEWAL_INTERVAL, MAX_PROBE_PAUSE)
    }

    fn expect_put(&mut self, id: SnapshotId) {
        let pause_end = Instant::now() + self.get_pause_duration();
        let expires_at = pause_end + RENEWAL_INTERVAL;
        match &mut self.expected_put {
            Some(put) if put.id > id && Instant::now() < put.expires_at => {}
            Some(put) if put.id == id => put.expires_at = expires_at,
            put => *put = Some(ExpectedPut { id, pause_end, expires_at }),
        }
    }

    /// The entry for which a probe that starts now waits, and the end of that wait.
    fn find_pause(&mut self) -> Option<(SnapshotId, Instant)> {
        let (now, pause_duration) = (Instant::now(), self.get_pause_duration());
        let put = self.expected_put.as_mut().filter(|put| now < put.expires_at)?;
        if put.pause_end <= now {
            put.pause_end = now + pause_duration;
        }
        Some((put.id, put.pause_end))
    }

    /// Only a node that probes often can starve a put. On a slow store, reads that start further apart
    /// still overlap.
    fn start_signal_read(&mut self) -> bool {
        let is_within =
            |time: Option<Instant>, duration| time.is_some_and(|it| it.elapsed() < duration);
        let max_probe_interval = SIGNAL_READ_INTERVAL + self.read_duration;
        let is_due = is_within(self.probed_at.replace(Instant::now()), max_probe_interval)
            && !is_within(self.signal_read_at, SIGNAL_READ_INTERVAL);
        if is_due {
            self.signal_read_at = self.probed_at;
        }
        is_due
    }
}

impl TableReader {
    /// Handles [`EXPECT_PUT`].
    pub(crate) fn expect_put(&self, id: SnapshotId) {
        self.inner.entry_locks.0.lock().expect_put(id);
    }

    pub(crate) fn has_entry_locks(&self) -> bool {
        self.inner.log.objects.store.has_blocking_reads()
    }

    /// Probes the store, after at most one pause. So puts that follow each other starve no probe.
    pub(crate) async fn probe_between_puts(&self) -> Result<()> {
        let (head, state) = (&self.inner.head, &self.inner.entry_locks.0);
        if !self.has_entry_locks() {
            return head.probe_store(self.inner.peers.is_some()).await;
        }
        if state.lock().start_signal_read() {
            self.get_environment().spawn(self.clone().read_signal());
        }
        let pause = state.lock().find_pause();
        if let Some((id, end)) = pause {
            timeout_at(end, head.wait_for_id(id)).await.ok();
        }
        let started_at = Instant::now();
        head.probe_store(self.inner.peers.is_some()).await?;
        state.lock().read_duration = started_at.elapsed();
        Ok(())
    }

    /// Runs `put`, the put of entry `id`, and pauses the probes of all nodes meanwhile.
    pub(crate) async fn run_between_probes<T>(
        &self,
        id: SnapshotId,
        put: impl Future<Output = T>,
    ) -> T {
        if !self.has_entry_locks() {
            return put.await;
        }
        // Earlier puts are no measure, because they may have waited for locks too.
        let (started_at, late_delay) =
            (Instant::now(), self.inner.entry_locks.0.lock().get_pause_duration());
        let output = tokio::select! {
            biased;
            never = self.announce_put_forever(id) => match never {},
            output = put => output,
            never = self.signal_put_forever(id, late_delay) => match never {},
        };
        if started_at.elapsed() >= late_delay {
            let (store, path) = (self.inner.log.objects.store.clone(), self.format_signal_path());
            self.get_environment().spawn(async move { drop(store.delete(&path).await) });
        }
        output
    }

    async fn announce_put_forever(&self, id: SnapshotId) -> Infallible {
        loop {
            self.inner.entry_locks.0.lock().expect_put(id);
            if let Some(peers) = &self.inner.peers {
                self.announce_put(&peers.cluster, id);
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    fn announce_put(&self, cluster: &Cluster, id: SnapshotId) {
        let (view, timeout) = (cluster.get_view(), self.get_options().request_timeout);
        let others = view.members.iter().filter(|it| it.address != *cluster.get_address());
        for member in others.filter(|member| member.is_reachable) {
            let (cluster, address) = (cluster.clone(), member.address.clone());
            let request = (self.get_name().to_owned(), id);
            self.get_environment().spawn(async move {
                cluster.call(&address, &EXPECT_PUT, &request, timeout).await.ok();
            });
        }
    }

    async fn signal_put_forever(&self, id: SnapshotId, late_delay: Duration) -> Infallible {
        sleep(late_delay).await;
        let (store, path) = (&self.inner.log.objects.store, self.format_signal_path());
        loop {
            let content = SIGNAL_FORMAT.encode(&(id, self.get_environment().generate_u64()));
            drop(future::join(store.put(&path, content), sleep(RENEWAL_INTERVAL)).await);
        }
    }

    async fn read_signal(self) {
        let path = self.format_signal_path();
        if let Ok(Some(content)) = self.inner.log.objects.store.get_if_present(&path).await
            && let Ok((id, nonce)) = SIGNAL_FORMAT.decode::<(SnapshotId, u64)>(&content)
        {
            let mut state = self.inner.entry_locks.0.lock();
            if std::mem::replace(&mut state.signal_nonce, nonce) != nonce {
                state.expect_put(id);
            }
        }
    }

    fn format_signal_path(&self) -> String {
        format!("_cluster/puts/{}", self.get_name())
    }
}
