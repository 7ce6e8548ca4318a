//! Keeps writes from adding more rows than searches can scan. It runs on the node that writes.
//!
//! | Write | While the index is full | While its rows are pending |
//! | --- | --- | --- |
//! | Within the reserved rate | Commits at once | Never pending |
//! | Within the scan's budget | Waits briefly. Then it commits, or gets `Overloaded` if the queue for deltas is full, or a first build is far behind | Waits briefly, then is released |
//! | Bulk | Waits | Waits |
//!
//! So a fold or a rebuild only slows such a write down. No write waits for indexing that makes no
//! progress. See journal/bulk-load.md.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_catalog::{BacklogLimits, PendingWrite, Receipt, Snapshot, Table, WriteRoute};
use vlake_cluster::Cluster;
use vlake_core::{Deadline, Error, ErrorKind, MemoryBudget, Resource, Result, SnapshotId};
use vlake_table::{CommitPermit, WriteGate};

use crate::IndexerOptions;
use crate::backlog::{
    compute_backlog_limits, compute_model_capacity, is_delta_due, is_first_build_full,
};
use crate::context::select_leader;
use crate::health::wait_for_stall;
use crate::resources::REQUEST_CONCURRENCY;

/// Each node may write one budget of the exact scan in this time without the gate. So the ordinary
/// commits of a live table never wait for a bulk load, a fold or a first build.
const RESERVED_BUDGET_INTERVAL: Duration = Duration::from_secs(8);
/// The reserved rate of this long may be used at once, and half of it by one write.
const RESERVED_BURST_DURATION: Duration = Duration::from_secs(2);
/// Together they leave a write within the budget the promised 3 s. The first two grow with its size at the
/// rate below.
const ROOM_TIMEOUT: Duration = Duration::from_millis(700);
const PENDING_TIMEOUT: Duration = Duration::from_millis(1900);
const RELEASE_TIMEOUT: Duration = Duration::from_millis(300);
/// After this share of its [`ROOM_TIMEOUT`], a write no longer waits for a fold or a rebuild.
const SLOW_WORK_TIMEOUT_SHARE: f64 = 0.5;
const TIMEOUT_VALUES_PER_SECOND: f64 = 1e6;
/// Uncovered and queued rows together stay within this many budgets of the exact scan: one for the
/// delta that is being built, and one for the next. A longer queue would only add latency.
const MAX_UNINDEXED_BUDGET_COUNT: u64 = 2;
/// A write that finds one part in this many of the scan's budget in use belongs to a load. The whole
/// budget costs a search several times as much as the index does.
const LOAD_BUDGET_DIVISOR: u64 = 4;
/// For this long after such a write, all writes to the table are queued.
const LOAD_DURATION: Duration = Duration::from_secs(2);
/// A release costs every search, so the queue for writes with a timeout follows their waits. Its
/// limit, in budgets, shrinks while they take over this share of the timeout, and grows otherwise.
const TARGET_TIMEOUT_SHARE: f64 = 0.7;
const INITIAL_QUEUE_LIMIT: f64 = 0.5;
const MIN_QUEUE_LIMIT: f64 = 0.125;

pub struct IndexGate {
    cluster: Cluster,
    options: IndexerOptions,
    /// The time up to which the reserved rate is used.
    reserved_until: Mutex<Instant>,
    /// By table uuid, when its writes last exceeded the limits.
    loads: Mutex<BTreeMap<u128, Instant>>,
    /// In budgets of the exact scan.
    queue_limit: Mutex<f64>,
    /// The head does not show the writes in flight, so these bound their vector components: of those
    /// that were admitted before their staging, and of the others.
    direct_values: MemoryBudget,
    committing_values: MemoryBudget,
    /// The same for the writes that have waited for `committing_values` until their timeout.
    overdue_values: MemoryBudget,
}

impl IndexGate {
    pub fn new(cluster: Cluster, options: IndexerOptions) -> Self {
        let value_count = (options.max_uncovered_value_count / LOAD_BUDGET_DIVISOR) as usize;
        let [direct_values, committing_values] = [value_count; 2].map(MemoryBudget::new);
        let overdue_values = MemoryBudget::new(options.max_uncovered_value_count as usize);
        Self {
            cluster,
            options,
            reserved_until: Mutex::new(Instant::now()),
            loads: Mutex::default(),
            queue_limit: Mutex::new(INITIAL_QUEUE_LIMIT),
            direct_values,
            committing_values,
            overdue_values,
        }
    }

    /// Returns `receipt` with the first snapshot in which its rows are visible. A call that `is_deferred`
    /// returns at once, unless it repeats one that was not: that write takes effect only when it
    /// becomes visible, so later deletes would miss it.
    pub async fn wait_for_acknowledgement(
        &self,
        table: &Table,
        receipt: Receipt,
        is_deferred: bool,
        arrived_at: Instant,
    ) -> Result<Receipt> {
        if receipt.row_count == 0 {
            return Ok(receipt);
        }
        if table.get_cached_head().is_ok_and(|head| head.get_id() < receipt.snapshot) {
            // The committer's reply has not brought the entry, which tells whether the write is pending.
            Deadline::start_call().run_operation("write", table.refresh_head()).await?;
        }
        let head = table.get_cached_head().ok();
        if let Some(seen) = head.filter(|head| head.get_created_snapshot() <= receipt.snapshot) {
            match self.wait_until_visible(table, seen, receipt, is_deferred, arrived_at).await {
                Err(error) if error.kind() == ErrorKind::TableNotFound => {}
                result => return result,
            }
        }
        table.find_receipt_before_drop(receipt).await
    }

    /// `seen` includes the commit of `receipt`.
    async fn wait_until_visible(
        &self,
        table: &Table,
        seen: Snapshot,
        receipt: Receipt,
        is_deferred: bool,
        arrived_at: Instant,
    ) -> Result<Receipt> {
        let write = seen.get_pending_writes().find_write(receipt.first_file_id);
        if is_deferred && table.is_acknowledged_early(&seen, receipt).await? {
            return Ok(receipt);
        }
        if let Some(write) = write {
            let is_visible = |head: &Snapshot| {
                head.get_pending_writes().find_write(write.file_ids.start).is_none()
            };
            let is_bulk = (seen.get_pending_writes().iterate_prerequisites(write))
                .any(|it| it.is_deferred || self.is_bulk(&seen, it.row_count));
            let (started_at, timeout) =
                (Instant::now(), extend_timeout(PENDING_TIMEOUT, &seen, write.row_count));
            // A commit that was slow, as after a lost forward, leaves less time to wait.
            // Its release may be slow too, and then needs time for a direct commit.
            let release_at = match started_at <= arrived_at + ROOM_TIMEOUT {
                true => started_at + timeout,
                false => arrived_at + ROOM_TIMEOUT + timeout - RELEASE_TIMEOUT,
            };
            let deadline = match is_bulk {
                true => Deadline::NONE,
                false => Deadline::expire_after(release_at + RELEASE_TIMEOUT - started_at),
            };
            let release = || table.release_write(&seen, write.file_ids.start, deadline);
            tokio::select! {
                biased;
                head = wait_for_head(table, &seen, is_visible) => drop(head?),
                () = self.wait_for_stall(&seen, is_bulk) => release().await?,
                () = sleep_until(release_at), if !is_bulk => release().await?,
            }
            if !is_bulk {
                let is_late = started_at.elapsed() > timeout.mul_f64(TARGET_TIMEOUT_SHARE);
                self.adapt_queue_limit(count_values(&seen, write.row_count), is_late);
            }
        }
        let found = table.find_visible_receipt(&seen, receipt).await?;
        found.ok_or_else(|| Error::internal("a released write is still pending"))
    }

    /// Returns a snapshot in which all writes that are pending in `seen` are visible.
    pub async fn flush_writes(&self, table: &Table, seen: &Snapshot) -> Result<SnapshotId> {
        self.flush_selected_writes(table, seen, |_| true).await
    }

    /// As [`Self::flush_writes`], for the writes that satisfy `is_selected`.
    pub async fn flush_selected_writes(
        &self,
        table: &Table,
        seen: &Snapshot,
        is_selected: impl Fn(&PendingWrite) -> bool,
    ) -> Result<SnapshotId> {
        self.wait_or_release(table, seen, is_selected, true).await
    }

    /// As [`Self::flush_selected_writes`], but does not wait for an index node to appear.
    pub async fn flush_blocking_writes(
        &self,
        table: &Table,
        seen: &Snapshot,
        is_selected: impl Fn(&PendingWrite) -> bool,
    ) -> Result<SnapshotId> {
        let has_index_node =
            crate::context::select_leader(&self.cluster, seen.get_uuid(), 0).is_some();
        self.wait_or_release(table, seen, is_selected, has_index_node).await
    }

    /// Waits until the pending writes that satisfy `is_selected` are visible, or indexing stalls. Commits nothing.
    pub async fn wait_for_selected_writes(
        &self,
        table: &Table,
        seen: &Snapshot,
        is_selected: impl Fn(&PendingWrite) -> bool,
    ) -> Result<()> {
        let is_visible = |head: &Snapshot| !head.get_pending_writes().iter().any(&is_selected);
        tokio::select! {
            biased;
            head = wait_for_head(table, seen, is_visible) => head.map(drop),
            () = self.wait_for_stall(seen, false) => Ok(()),
        }
    }

    async fn wait_or_release(
        &self,
        table: &Table,
        seen: &Snapshot,
        is_selected: impl Fn(&PendingWrite) -> bool,
        has_stall_timeout: bool,
    ) -> Result<SnapshotId> {
        let is_awaited =
            |it: &PendingWrite| it.file_ids.start < seen.get_next_file_id() && is_selected(it);
        let is_flushed = |head: &Snapshot| !head.get_pending_writes().iter().any(is_awaited);
        tokio::select! {
            biased;
            head = wait_for_head(table, seen, is_flushed) => return Ok(head?.get_id()),
            () = self.wait_for_stall(seen, has_stall_timeout) => {}
        }
        let file_ids = get_head(table, seen)?.get_pending_writes().plan_releases(is_awaited);
        let releases =
            stream::iter(file_ids).map(|id| table.release_write(seen, id, Deadline::NONE));
        releases.buffer_unordered(REQUEST_CONCURRENCY).try_collect::<()>().await?;
        Ok(get_head(table, seen)?.get_id())
    }

    fn is_bulk(&self, seen: &Snapshot, row_count: u64) -> bool {
        count_values(seen, row_count) > self.options.max_uncovered_value_count
    }

    async fn wait_for_stall(&self, seen: &Snapshot, is_bulk: bool) {
        let timeout = if is_bulk { self.options.bulk_stall_timeout } else { Duration::ZERO };
        wait_for_stall(&self.cluster, seen, timeout).await;
    }

    /// Whether `value_count` vector components fit in the reserved rate, against which they then count.
    /// A write leaves as much as it takes, so that the writes of a load cannot starve smaller ones.
    fn take_reserved_rate(&self, value_count: u64) -> bool {
        let share = value_count as f64 / self.options.max_uncovered_value_count.max(1) as f64;
        let duration = RESERVED_BUDGET_INTERVAL.mul_f64(share.min(1.0));
        let (mut until, now) = (self.reserved_until.lock(), Instant::now());
        let end = now.max(*until) + duration;
        let is_available = end + duration <= now + RESERVED_BURST_DURATION;
        if is_available {
            *until = end;
        }
        is_available
    }

    /// A full queue of late writes halves the limit.
    fn adapt_queue_limit(&self, value_count: u64, is_late: bool) {
        let step = value_count as f64 / self.options.max_uncovered_value_count as f64 / 2.0;
        let mut limit = self.queue_limit.lock();
        *limit = (*limit + if is_late { -step } else { step })
            .clamp(MIN_QUEUE_LIMIT, MAX_UNINDEXED_BUDGET_COUNT as f64);
    }

    fn record_load(&self, head: &Snapshot) {
        self.loads.lock().insert(head.get_uuid(), Instant::now());
    }

    /// The limits for a commit of `row_count` rows, or `None` while the index has no room. A bulk
    /// write needs no more room than another, so that small writes cannot starve it. One that
    /// `is_overdue` needs room only in the queue for deltas.
    fn select_limits(
        &self,
        head: &Snapshot,
        row_count: u64,
        is_overdue: bool,
    ) -> Option<BacklogLimits> {
        let limits = compute_backlog_limits(&self.options, head);
        if head.route_write(&limits, row_count) == WriteRoute::Deferred {
            return Some(limits);
        }
        let BacklogLimits { max_uncovered_row_count: budget, max_delta_row_count, .. } = limits;
        if head.get_generation().is_none() {
            // No delta would end the wait of a queued write.
            let limits =
                BacklogLimits { max_uncovered_row_count: budget.saturating_mul(2), ..limits };
            // The leader may have a larger budget, and begins the build at the latest for a queued write.
            let has_room = head.get_uncovered_row_count() <= budget || head.get_build().is_none();
            return has_room.then_some(limits);
        }
        let queued = head.get_pending_writes().get_queued_row_count();
        let unindexed = head.get_uncovered_row_count() + queued;
        let unfolded = head.get_generation().map_or(0, |it| it.estimate_unfolded_rows());
        let is_queue_short = queued as f64 <= *self.queue_limit.lock() * budget as f64;
        let has_room_in_runs = unindexed + unfolded <= max_delta_row_count
            && head.get_row_count() + queued <= compute_model_capacity(&self.options, head);
        let has_room = (is_queue_short || row_count > budget)
            && unindexed / MAX_UNINDEXED_BUDGET_COUNT <= budget
            && (has_room_in_runs || is_overdue);

        if !(has_room && has_room_in_runs)
            || unindexed > budget / LOAD_BUDGET_DIVISOR
            || unindexed + row_count > budget
        {
            self.record_load(head);
        }
        let mut loads = self.loads.lock();
        loads.retain(|_, exceeded_at| exceeded_at.elapsed() < LOAD_DURATION);
        let queueing_limits = BacklogLimits {
            max_uncovered_row_count: 0,
            max_delta_row_count: max_delta_row_count.max(budget),
            ..limits
        };
        let is_loading = loads.contains_key(&head.get_uuid());
        has_room.then_some(if is_loading { queueing_limits } else { limits })
    }

    async fn wait_for_room(
        &self,
        table: &Table,
        seen: &Snapshot,
        row_count: u64,
        is_overdue: bool,
    ) -> Result<CommitPermit> {
        let mut heads = None;
        loop {
            let reservation =
                self.committing_values.reserve(count_values(seen, row_count) as usize).await;
            let head = get_head(table, seen)?;
            let limits = self.select_limits(&head, row_count, is_overdue);
            let must_wait =
                || is_delta_due(&self.options, &head) || is_first_build_full(&self.options, &head);
            if limits.is_some() || is_overdue && !must_wait() {
                return Ok(CommitPermit { limits, reservation: Some(reservation) });
            }
            drop(reservation);
            let heads = heads.get_or_insert_with(|| table.watch_head());
            heads
                .wait_for(|newer| newer.as_ref().is_none_or(|it| it.get_id() > head.get_id()))
                .await
                .ok();
        }
    }

    /// For a write at its timeout. If the index is idle, the write has waited only for earlier commits.
    async fn admit_if_idle(
        &self,
        table: &Table,
        seen: &Snapshot,
        row_count: u64,
    ) -> Result<CommitPermit> {
        if is_index_idle(&get_head(table, seen)?) {
            // Writes that arrive together time out together, and the head shows none of them yet.
            let reservation =
                self.overdue_values.reserve(count_values(seen, row_count) as usize).await;
            let head = get_head(table, seen)?;
            if is_index_idle(&head) {
                let limits = self.select_limits(&head, row_count, true);
                return Ok(CommitPermit { limits, reservation: Some(reservation) });
            }
        }
        let message = format!("the index has no room yet for {row_count} more rows");
        Err(Error::overloaded(Resource::Index, message))
    }
}

#[async_trait]
impl WriteGate for IndexGate {
    fn try_admit(&self, head: &Snapshot, row_count: u64) -> Option<CommitPermit> {
        if select_leader(&self.cluster, head.get_uuid(), 0).is_none() {
            return Some(CommitPermit::default());
        }
        let value_count = count_values(head, row_count);
        let limits = self.select_limits(head, row_count, false);
        if limits.is_some_and(|limits| head.route_write(&limits, row_count) == WriteRoute::Direct) {
            let capacity = self.direct_values.get_capacity_bytes();
            match self.direct_values.try_reserve(capacity.min(value_count as usize)) {
                None => self.record_load(head),
                reservation => return Some(CommitPermit { limits, reservation }),
            }
        }
        self.take_reserved_rate(value_count).then(CommitPermit::default)
    }

    /// As in a load, rows beyond the reserved rate then become visible with their delta.
    fn announce_replacement(&self, head: &Snapshot) {
        self.record_load(head);
    }

    async fn admit_commit(
        &self,
        table: &Table,
        seen: &Snapshot,
        row_count: u64,
    ) -> Result<CommitPermit> {
        let is_bulk = self.is_bulk(seen, row_count);
        let room_timeout = extend_timeout(ROOM_TIMEOUT, seen, row_count);
        let wait_for_room = async {
            tokio::select! {
                biased;
                permit = self.wait_for_room(table, seen, row_count, false) => return permit,
                () = sleep(room_timeout.mul_f64(SLOW_WORK_TIMEOUT_SHARE)), if !is_bulk => {}
            }
            self.wait_for_room(table, seen, row_count, true).await
        };
        tokio::select! {
            biased;
            permit = wait_for_room => permit,
            () = self.wait_for_stall(seen, is_bulk) => Ok(CommitPermit::default()),
            () = sleep(room_timeout), if !is_bulk => self.admit_if_idle(table, seen, row_count).await,
        }
    }
}

/// Defers every write: its rows become visible with the next generation.
pub struct DeferringGate;

#[async_trait]
impl WriteGate for DeferringGate {
    fn try_admit(&self, _: &Snapshot, _: u64) -> Option<CommitPermit> {
        None
    }

    async fn admit_commit(&self, _: &Table, _: &Snapshot, _: u64) -> Result<CommitPermit> {
        Ok(CommitPermit { limits: Some(BacklogLimits::ZERO), reservation: None })
    }
}

fn extend_timeout(timeout: Duration, seen: &Snapshot, row_count: u64) -> Duration {
    timeout
        + Duration::from_secs_f64(count_values(seen, row_count) as f64 / TIMEOUT_VALUES_PER_SECOND)
}

/// Whether no build is running, and no row awaits a delta.
fn is_index_idle(head: &Snapshot) -> bool {
    let queued_row_count = head.get_pending_writes().get_queued_row_count();
    let awaits_delta = head.get_uncovered_row_count() + queued_row_count > 0;
    head.get_build().is_none() && !(head.get_generation().is_some() && awaits_delta)
}

fn count_values(seen: &Snapshot, row_count: u64) -> u64 {
    row_count * seen.get_settings().dimension as u64
}

/// The cached head, unless the table of `seen` was dropped.
fn get_head(table: &Table, seen: &Snapshot) -> Result<Snapshot> {
    crate::context::get_head(table, seen.get_uuid())
}

async fn wait_for_head(
    table: &Table,
    seen: &Snapshot,
    condition: impl Fn(&Snapshot) -> bool,
) -> Result<Snapshot> {
    let mut heads = table.watch_head();
    loop {
        let head = get_head(table, seen)?;
        if condition(&head) {
            return Ok(head);
        }
        heads.changed().await.ok();
    }
}
