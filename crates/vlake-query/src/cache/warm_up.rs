//! Opens all tables of a query node, and waits until they are loaded. A table that the store cannot serve delays
//! that only for seconds.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};
use vlake_core::{ErrorKind, InactivityTimer, Result};

use super::{Cache, ResidencyPriority};

/// This long after the first failure, all tables that do not open are left to the periodic discovery.
const OPEN_TIMEOUT: Duration = Duration::from_secs(45);
/// So is a table whose reads have failed or stalled for this long, while the store has answered others.
const READ_FAULT_TIMEOUT: Duration = Duration::from_secs(3);
const CONCURRENT_TABLE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct OpenFailures {
    first_failure_at: OnceLock<Instant>,
    /// By table: the first and the last of its consecutive read faults.
    read_faults: Mutex<FxHashMap<String, (Instant, Instant)>>,
}

impl OpenFailures {
    /// Call it only after a failure.
    fn has_timed_out(&self) -> bool {
        self.first_failure_at.get_or_init(Instant::now).elapsed() >= OPEN_TIMEOUT
    }

    fn is_unreadable(&self, name: &str) -> bool {
        let faults = self.read_faults.lock();
        faults.get(name).is_some_and(|(first, last)| *last - *first >= READ_FAULT_TIMEOUT)
    }

    fn record_attempt(&self, name: &str, is_read_fault: bool) {
        let (mut faults, now) = (self.read_faults.lock(), Instant::now());
        if is_read_fault {
            faults.entry(name.to_owned()).or_insert((now, now)).1 = now;
        } else {
            faults.remove(name);
        }
    }
}

impl Cache {
    pub async fn wait_until_warm(self: &Arc<Self>, need: ResidencyPriority) {
        self.wait_for_tables(self.planner.wait_until_loaded(need)).await;
    }

    pub async fn wait_until_serving(self: &Arc<Self>, need: ResidencyPriority) {
        self.wait_for_tables(self.planner.wait_until_serving(need)).await;
    }

    /// Opens all tables, awaits `shard_loads`, and loads what the heads have added.
    async fn wait_for_tables(self: &Arc<Self>, shard_loads: impl Future<Output = ()>) {
        if !self.peers.is_query_node {
            return;
        }
        let failures = &self.open_failures;
        loop {
            match self.open_all_tables(true).await {
                Ok(names) if names.iter().all(|name| failures.is_unreadable(name)) => break,
                Ok(_) if failures.has_timed_out() => break,
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "could not list the tables to warm"),
            }
            sleep(self.resources.options.retry_interval).await;
        }
        shard_loads.await;
        let loads = stream::iter(self.list_open_tables())
            .map(|table| async move { table.wait_for_head_load(self).await });
        loads.buffer_unordered(CONCURRENT_TABLE_COUNT).boxed().collect::<()>().await;
    }

    pub(super) async fn run_table_discovery(self: Arc<Self>) {
        loop {
            sleep(self.resources.options.table_discovery_interval).await;
            if let Err(error) = self.open_all_tables(false).await {
                tracing::warn!(%error, "could not list the tables");
            }
        }
    }

    /// Returns the tables that are unavailable, or that `is_warming` has skipped. Fails if the listing does.
    async fn open_all_tables(self: &Arc<Self>, is_warming: bool) -> Result<Vec<String>> {
        let [mut read_names, mut unread_names, mut unopened_names, mut failed_names] =
            [const { Vec::new() }; 4];
        for name in self.catalog.list_known_tables().await? {
            match self.catalog.find_open_table(&name) {
                _ if is_warming && self.open_failures.is_unreadable(&name) => &mut failed_names,
                Some(table) if table.get_cached_head().is_ok() => &mut read_names,
                Some(_) => &mut unread_names,
                None => &mut unopened_names,
            }
            .push(name);
        }
        // A head takes memory while it is read, so only the logs that the listing could not open go concurrently.
        let batches = read_names.chunks(1).chain(unread_names.chunks(1));
        for names in batches.chain(unopened_names.chunks(CONCURRENT_TABLE_COUNT)) {
            let is_open = future::join_all(names.iter().map(|it| self.try_open_table(it))).await;
            let failures = names.iter().zip(&is_open).filter(|(_, is_open)| !**is_open);
            failed_names.extend(failures.map(|(name, _)| name.clone()));
            if is_warming && is_open.contains(&false) && self.open_failures.has_timed_out() {
                break;
            }
        }
        self.planner.record_table_listing(failed_names.is_empty());
        Ok(failed_names)
    }

    /// Returns false if the table is unavailable. One that is damaged, or was dropped meanwhile, needs no retry.
    async fn try_open_table(self: &Arc<Self>, name: &str) -> bool {
        let started_at = Instant::now();
        let result = InactivityTimer::run_call("opening the table", self.follow_table(name)).await;
        let is_unavailable = result.is_err_and(|error| {
            tracing::warn!(table = name, %error, "could not open a table");
            error.kind() == ErrorKind::Unavailable
        });
        // The read of a large head can time out although it progresses.
        let has_timed_out = (self.catalog.find_open_table(name))
            .is_some_and(|table| started_at.elapsed() >= table.get_options().operation_timeout);
        let check = InactivityTimer::run_call("the read check", self.catalog.check_store_reads());
        let is_read_fault = is_unavailable && !has_timed_out && check.await.is_ok();
        self.open_failures.record_attempt(name, is_read_fault);
        !is_unavailable
    }
}
