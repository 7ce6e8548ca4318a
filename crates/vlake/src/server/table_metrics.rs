//! Index lag and coverage of each table. Every node reports them, so they keep rising when all
//! index nodes are down.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use metrics::{gauge, histogram};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{Catalog, Snapshot, Table};
use vlake_core::{FileId, Result};

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A table without a generation is behind from `first_generation_row_count` rows on.
pub async fn report_all_tables(catalog: Catalog, first_generation_row_count: u64) {
    let mut tasks = BTreeMap::new();
    loop {
        if let Err(error) = start_reporters(&catalog, &mut tasks, first_generation_row_count).await
        {
            tracing::debug!(%error, "cannot list the tables for metrics");
        }
        sleep(DISCOVERY_INTERVAL).await;
    }
}

async fn start_reporters(
    catalog: &Catalog,
    tasks: &mut BTreeMap<String, JoinHandle<()>>,
    first_generation_row_count: u64,
) -> Result<()> {
    tasks.retain(|_, task| !task.is_finished());
    for name in catalog.list_known_tables().await? {
        let Ok(Ok(table)) = timeout(DISCOVERY_INTERVAL, catalog.open_table(&name)).await else {
            continue;
        };
        tasks
            .entry(name)
            .or_insert_with(|| tokio::spawn(report_table(table, first_generation_row_count)));
    }
    Ok(())
}

/// Ends when the table is dropped.
async fn report_table(table: Table, first_generation_row_count: u64) {
    let labels = [("table", table.get_name().to_owned())];
    let current_lag = gauge!("vlake_table_index_lag_seconds", &labels);
    let uncovered_rows = gauge!("vlake_table_uncovered_rows", &labels);
    // The exporter cannot remove a series, so the other gauges of a dropped table keep their last values.
    let exists = gauge!("vlake_table_exists", &labels);
    exists.set(1.0);
    let mut heads = table.watch_head();
    let mut commits = UncoveredCommits::default();
    while let Some(head) = { heads.borrow_and_update().clone() } {
        commits.record_head(&head, first_generation_row_count);
        current_lag.set(commits.get_oldest_age());
        uncovered_rows.set(head.get_uncovered_row_count() as f64);
        timeout(REPORT_INTERVAL, heads.changed()).await.ok();
    }
    current_lag.set(0.0);
    uncovered_rows.set(0.0);
    exists.set(0.0);
}

/// The end of each commit's file ids, with the time at which this node saw it. Oldest first.
#[derive(Default)]
struct UncoveredCommits(VecDeque<(FileId, Instant)>);

impl UncoveredCommits {
    fn record_head(&mut self, head: &Snapshot, first_generation_row_count: u64) {
        // A table that is too small for an index is not behind.
        if head.get_generation().is_none()
            && head.get_uncovered_row_count() < first_generation_row_count
        {
            return self.0.clear();
        }
        let covered_end = head.get_covered_end();
        while let Some((_, seen_at)) = self.0.pop_front_if(|(end, _)| *end <= covered_end) {
            histogram!("vlake_index_lag_seconds").record(seen_at.elapsed());
        }
        let known_end = self.0.back().map_or(covered_end, |(end, _)| *end);
        if let Some(file_ids) = head.list_visible_ranges(known_end..head.get_next_file_id()).pop() {
            self.0.push_back((file_ids.end, Instant::now()));
        }
    }

    fn get_oldest_age(&self) -> Duration {
        self.0.front().map_or(Duration::ZERO, |(_, seen_at)| seen_at.elapsed())
    }
}
