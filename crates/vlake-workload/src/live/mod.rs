//! The live load: open-loop searches over HTTP during appends, deletes and rebuilds.
//!
//! 1. [`LiveTable::create`] and [`LiveTable::load_rows`] fill a table.
//! 2. [`LiveTable::run_load`] records a run. Searches arrive as a Poisson process whatever the
//!    servers do, and their latency counts from the scheduled time. One writer commits in
//!    sequence, so its [`History`] gives the exact rows of every snapshot.
//! 3. [`LiveTable::check_recording`] compares every answer with that history, and a sample of the
//!    answers with brute force on their own snapshots.

mod answers;
mod connection;
mod history;
mod queries;
mod readiness;
mod report;
mod row_check;
mod samples;
mod sender;
mod table;
mod write_check;
mod writer;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future;
use tokio::time::Instant;
use vlake_client::VectorEncoding;

pub use self::history::History;
pub use self::queries::{DEFAULT_POOL_SIZE, QueryMix, QueryPool};
use self::readiness::Readiness;
pub use self::report::{
    Latencies, LatencySummary, NodeReport, Report, SearchSummary, Window, summarize_windows,
};
pub use self::row_check::RowReport;
pub use self::samples::RecallSample;
use self::sender::SearchLog;
pub use self::table::{LiveTable, Target, create_record_batch};
pub use self::write_check::WriteReport;
use self::writer::{WriteLog, Writer, count_commits};
use crate::RowSource;

/// The number of results of every search.
pub const K: usize = 10;

#[derive(Clone, Debug)]
pub struct LoadOptions {
    pub seed: u64,
    pub queries_per_second: f64,
    /// From this time on, the searches arrive at this rate instead.
    pub later_rate: Option<(Duration, f64)>,
    pub duration: Duration,
    /// The share of searches that are cross-modal, if the data set has such queries.
    pub cross_modal_fraction: f64,
    /// The share of in-distribution searches that repeat the most popular query, with new noise.
    pub viral_fraction: f64,
    pub vector_encoding: VectorEncoding,
    /// Rows in the append of each second, which a delete of `K` rows follows. Zero: no writes.
    pub commit_row_count: usize,
    pub deletes_random_rows: bool,
    /// Requests a rebuild at the start, and another whenever one is published.
    pub rebuilds_continuously: bool,
    /// The number of answers of each query class that are compared with brute force.
    pub recall_sample_count: usize,
    /// Each thread sends about 50,000 searches a second.
    pub thread_count: usize,
    /// Bounds the searches in flight. Further ones wait, and the wait counts as latency.
    pub max_connection_count: usize,
    /// A search with no response this long after its scheduled time has failed.
    pub timeout: Duration,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            queries_per_second: 2000.0,
            later_rate: None,
            duration: Duration::from_secs(300),
            cross_modal_fraction: 0.2,
            viral_fraction: 0.0,
            vector_encoding: VectorEncoding::default(),
            commit_row_count: 1000,
            deletes_random_rows: false,
            rebuilds_continuously: true,
            recall_sample_count: 2000,
            thread_count: 2,
            max_connection_count: 800,
            timeout: Duration::from_secs(5),
        }
    }
}

/// What the clients of one run sent and received.
pub struct Recording {
    options: LoadOptions,
    searches: SearchLog,
    writes: WriteLog,
}

/// What the threads of one run share.
struct Run {
    options: LoadOptions,
    target: Target,
    queries: QueryMix,
    readiness: Readiness,
    start: Instant,
    /// The newest snapshot in any response so far. No later search may read an older one.
    newest_snapshot: AtomicU64,
}

impl LiveTable {
    /// The default `commit_row_count`, or a smaller one with which the data set lasts for `duration`.
    pub fn select_commit_row_count(&self, duration: Duration) -> usize {
        let remaining_count =
            self.dataset.get_row_count().saturating_sub(self.history.get_row_count());
        LoadOptions::default().commit_row_count.min(remaining_count / count_commits(duration))
    }

    /// Later runs draw their searches from `size` distinct queries of each class.
    pub fn load_query_pool(&mut self, size: usize) {
        self.query_pool = Some(QueryPool::read(&self.dataset, size));
    }

    pub async fn run_load(&mut self, options: &LoadOptions) -> Result<Recording> {
        let (available_count, LoadOptions { commit_row_count, duration, .. }) =
            (self.dataset.get_row_count(), options);
        let row_count = self.history.get_row_count() + commit_row_count * count_commits(*duration);
        ensure!(
            row_count <= available_count,
            "appends of {commit_row_count} rows for {duration:?} need {row_count} rows, but the data \
             set has {available_count}"
        );
        let pool = self
            .query_pool
            .get_or_insert_with(|| QueryPool::read(&self.dataset, DEFAULT_POOL_SIZE));
        let queries =
            QueryMix::new(pool.clone(), options.cross_modal_fraction, options.viral_fraction)?;
        let run = Arc::new(Run {
            options: options.clone(),
            target: self.target.clone(),
            queries,
            readiness: Readiness::new(self.clients.len()),
            start: Instant::now(),
            newest_snapshot: AtomicU64::new(self.history.get_last_snapshot()),
        });
        let load =
            future::join(sender::send_searches(&run), Writer::new(self, &run).write_until_end());
        let (searches, writes) = tokio::select! {
            logs = load => logs,
            () = run.readiness.run_checks(&self.clients) => unreachable!("the checks never end"),
        };
        let (writes, history) = writes?;
        self.history = history;
        Ok(Recording { options: options.clone(), searches: searches?, writes })
    }
}
