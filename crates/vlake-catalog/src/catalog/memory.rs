//! The memory that each node keeps for the heads of all tables, and its limits.
//!
//! It has no budget of its own: the query engine and the indexer leave it free in theirs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;
use vlake_cluster::Cluster;
use vlake_core::{Error, ErrorKind, Resource, Result};

use crate::log::names::list_root_names;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::{ALIAS_LOG_NAME, Catalog, Snapshot, Table};

/// About the memory of an idle table's handle, head and background tasks. See journal/open-tables.md.
const OPEN_TABLE_SIZE_BYTES: usize = 24 << 10;
/// The tables may take this many times the limit of the tombstones.
const TABLE_LIMIT_FACTOR: usize = 2;
/// The memory outside the budgets holds this many tables.
const UNBUDGETED_TABLE_COUNT: usize = 256;
/// A creation does not count the tables that take longer to list or to read. The node's own polls find them later.
const COUNT_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// The names that the store had at this node's first creation, and whose logs it may not have read.
pub(super) type UnreadNames = tokio::sync::OnceCell<Mutex<BTreeSet<String>>>;

/// The memory that the tombstones of all tables take on each node.
#[derive(Clone, Copy, Debug)]
pub struct TombstoneUsage {
    pub size_bytes: usize,
    /// The tables that have tombstones.
    pub table_count: usize,
    /// The least limit of the cluster's members.
    pub limit_bytes: usize,
}

impl TombstoneUsage {
    /// Refuses a delete or an upsert while the tombstones exceed their limit.
    pub fn check_capacity(self) -> Result<()> {
        self.check_capacity_for("tombstones")
    }

    /// Whether the sum is at least half of its limit, and a table with `table_size_bytes` has a large part of it.
    fn is_large_share(self, table_size_bytes: usize) -> bool {
        let Self { size_bytes, table_count, limit_bytes } = self;
        size_bytes >= limit_bytes / 2 && table_size_bytes >= limit_bytes / 8 / table_count.max(1)
    }

    fn check_capacity_for(self, subject: &str) -> Result<()> {
        let Self { size_bytes, limit_bytes, .. } = self;
        if size_bytes < limit_bytes {
            return Ok(());
        }
        let message = format!(
            "{subject} take {size_bytes} bytes until an index node applies them, and the least \
             --memory-limit of the cluster leaves {limit_bytes} for them"
        );
        Err(Error::overloaded(Resource::Memory, message))
    }
}

impl Catalog {
    /// Sums over the heads of the tables that this node has opened.
    pub fn measure_tombstones(&self) -> TombstoneUsage {
        self.measure_heads(Snapshot::get_tombstone_size_bytes)
    }

    /// As [`Self::measure_tombstones`], for the rows that were deleted by position. They have a limit of the same size.
    pub fn measure_positions(&self) -> TombstoneUsage {
        self.measure_heads(Snapshot::get_position_size_bytes)
    }

    /// Refuses an update or a delete by filter of the table of `head` while the deleted positions exceed their limit.
    pub fn check_position_capacity(&self, head: &Snapshot) -> Result<()> {
        match self.should_retire_positions(head) {
            true => self.measure_positions().check_capacity_for("deleted positions"),
            false => Ok(()),
        }
    }

    /// As [`Self::should_retire_tombstones`], for the rows that were deleted by position.
    pub fn should_retire_positions(&self, head: &Snapshot) -> bool {
        let size_bytes = head.get_position_size_bytes();
        size_bytes > 0 && self.measure_positions().is_large_share(size_bytes)
    }

    fn measure_heads(&self, get_size_bytes: fn(&Snapshot) -> usize) -> TombstoneUsage {
        let limit_bytes = self.get_limit_bytes();
        let mut usage = TombstoneUsage { size_bytes: 0, table_count: 0, limit_bytes };
        for head in
            self.inner.tables.read().values().filter_map(|table| table.inner.head.get().snapshot)
        {
            let size_bytes = get_size_bytes(&head);
            usage.size_bytes += size_bytes;
            usage.table_count += usize::from(size_bytes > 0);
        }
        usage
    }

    /// Whether the table of `head` should retire its tombstones now, so that their limit is not reached.
    /// The tables that need not do so together hold less than an eighth of the limit.
    pub fn should_retire_tombstones(&self, head: &Snapshot) -> bool {
        head.get_tombstone_count() > 0
            && self.measure_tombstones().is_large_share(head.get_tombstone_size_bytes())
    }

    /// One table's part of the memory that the budgets leave for idle tables.
    pub fn compute_table_charge_bytes(&self) -> usize {
        let table_count = self.inner.tables.read().len();
        table_count.saturating_sub(UNBUDGETED_TABLE_COUNT) * OPEN_TABLE_SIZE_BYTES
            / table_count.max(1)
    }

    /// The memory that the budgets leave for all open tables, with their tombstones and deleted positions.
    pub fn measure_table_bytes(&self) -> usize {
        let table_count = self.inner.tables.read().len();
        table_count * self.compute_table_charge_bytes()
            + self.measure_heads(Snapshot::get_delete_size_bytes).size_bytes
    }

    /// The tables and the dropped tables that this node has opened.
    pub fn count_open_logs(&self) -> usize {
        self.inner.tables.read().len()
    }

    /// Refuses a further table, which every node would open, if the smallest one has no memory for it.
    pub(super) async fn check_table_capacity(&self) -> Result<()> {
        let limit_bytes = self.get_limit_bytes().saturating_mul(TABLE_LIMIT_FACTOR);
        if limit_bytes == usize::MAX {
            return Ok(());
        }
        let max_count = (limit_bytes / OPEN_TABLE_SIZE_BYTES).max(UNBUDGETED_TABLE_COUNT);
        let unread_names = self.inner.unread_names.get_or_init(|| self.list_initial_names()).await;
        let unread_count = unread_names.lock().len();
        if self.count_open_logs() + unread_count < max_count {
            return Ok(());
        }
        let has_head = |name: &String| self.find_open_table(name).is_some_and(|it| is_counted(&it));
        let names = {
            let mut names = unread_names.lock();
            names.retain(|name| !has_head(name));
            names.clone()
        };
        let count_tables = || self.inner.tables.read().values().filter(|it| is_counted(it)).count();
        if count_tables() + names.len() < max_count {
            return Ok(());
        }
        // A call that reaches its deadline leaves fewer names to the next one.
        let read_head = |name: String| async move {
            timeout(COUNT_READ_TIMEOUT, self.open_table(&name)).await.ok();
            unread_names.lock().remove(&name);
        };
        stream::iter(names).for_each_concurrent(REQUEST_CONCURRENCY, read_head).boxed().await;
        if count_tables() < max_count {
            return Ok(());
        }
        let message = format!(
            "the least --memory-limit of the cluster allows {max_count} tables: raise it, or drop a table"
        );
        Err(Error::new(ErrorKind::TooLarge, message))
    }

    async fn list_initial_names(&self) -> Mutex<BTreeSet<String>> {
        let listing =
            timeout(COUNT_READ_TIMEOUT, Box::pin(list_root_names(self.get_store()))).await;
        let names = listing.into_iter().flatten().flat_map(|(names, _)| names);
        Mutex::new(names.filter(|name| name != ALIAS_LOG_NAME).collect())
    }

    fn get_limit_bytes(&self) -> usize {
        let view = self.inner.cluster.as_ref().map(Cluster::get_view);
        view.map_or(usize::MAX, |view| view.get_tombstone_limit_bytes())
    }
}

fn is_counted(table: &Table) -> bool {
    table.get_name() != ALIAS_LOG_NAME && table.get_cached_head().is_ok()
}
