//! Commits an append and a delete every second, requests rebuilds, and measures index lag.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};
use vlake_client::{RowId, SearchRequest};

use super::answers::Violations;
use super::report::Latencies;
use super::table::POLL_INTERVAL;
use super::{History, K, LiveTable, Run};

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);

/// The most appends of a run of `duration`.
pub fn count_commits(duration: Duration) -> usize {
    (duration.div_duration_f64(COMMIT_INTERVAL).ceil() as usize).max(1)
}

#[derive(Default)]
pub struct WriteLog {
    pub append_latencies: Latencies,
    pub delete_latencies: Latencies,
    pub index_lags: Latencies,
    /// When each new generation was first seen, in seconds from the start of the run.
    pub publication_times: Vec<f64>,
    pub violations: Violations,
}

pub struct Writer<'a> {
    table: &'a LiveTable,
    run: &'a Run,
    log: RefCell<WriteLog>,
    /// The table's row count after each uncovered append, and when that append returned.
    uncovered_appends: RefCell<VecDeque<(usize, Instant)>>,
}

impl<'a> Writer<'a> {
    pub fn new(table: &'a LiveTable, run: &'a Run) -> Self {
        Self { table, run, log: RefCell::default(), uncovered_appends: RefCell::default() }
    }

    pub async fn write_until_end(self) -> Result<(WriteLog, History)> {
        let (history, ()) = tokio::try_join!(self.commit_periodically(), self.watch_index())?;
        let mut log = self.log.into_inner();
        // The lag of an append that is still uncovered is at least its age.
        for (_, commit_time) in self.uncovered_appends.into_inner() {
            log.index_lags.record(commit_time.elapsed());
        }
        Ok((log, history))
    }

    fn is_running(&self) -> bool {
        self.run.start.elapsed() < self.run.options.duration
    }

    async fn commit_periodically(&self) -> Result<History> {
        let mut history = self.table.history.clone();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.run.options.seed);
        let mut next_time = self.run.start;
        while self.run.options.commit_row_count > 0 && self.is_running() {
            self.append_rows(&mut history, &mut rng).await?;
            self.delete_rows(&mut history, &mut rng).await?;
            next_time += COMMIT_INTERVAL;
            sleep_until(next_time).await;
        }
        Ok(history)
    }

    /// Appends the next rows, then searches for one of them on another node.
    async fn append_rows(&self, history: &mut History, rng: &mut Xoshiro256PlusPlus) -> Result<()> {
        let first_id = history.get_row_count();
        let rows = first_id..first_id + self.run.options.commit_row_count;
        let body = self.table.encode_rows(rows.clone()).await?;
        let start = Instant::now();
        let snapshot = self.table.append_rows(first_id, body).await?;
        self.run.newest_snapshot.fetch_max(snapshot, SeqCst);
        self.log.borrow_mut().append_latencies.record(start.elapsed());
        self.uncovered_appends.borrow_mut().push_back((rows.end, Instant::now()));
        history.record_append(rows.end, snapshot);

        let id = rng.random_range(rows) as i64;
        if !self.table.is_row_found(id).await? {
            let example = format!("id {id} of snapshot {snapshot}");
            self.log.borrow_mut().violations.record("acknowledged row not found", example);
        }
        Ok(())
    }

    /// By default the results of a query from the traffic, which later searches would return.
    async fn select_deleted_ids(
        &self,
        row_count: usize,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Result<Vec<RowId>> {
        if self.run.options.deletes_random_rows {
            return Ok((0..K)
                .map(|_| RowId::Int64(rng.random_range(0..row_count) as i64))
                .collect());
        }
        let (table, name) = (self.table, self.table.get_name());
        let request = SearchRequest::new(self.run.queries.sample_query(rng).1, K);
        let results = table.call_any_node(|client| client.search(name, &request)).await?.results;
        Ok(results.into_iter().map(|result| result.id).collect())
    }

    async fn delete_rows(&self, history: &mut History, rng: &mut Xoshiro256PlusPlus) -> Result<()> {
        let (table, name) = (self.table, self.table.get_name());
        let row_ids = self.select_deleted_ids(history.get_row_count(), rng).await?;
        let (key, start) = (format!("delete-{}", history.get_row_count()), Instant::now());
        let response =
            table.call_any_node(|client| client.delete(name, row_ids.clone(), Some(&key)));
        let snapshot = response.await?.snapshot;
        self.run.newest_snapshot.fetch_max(snapshot, SeqCst);
        self.log.borrow_mut().delete_latencies.record(start.elapsed());
        for row_id in row_ids {
            if let RowId::Int64(id) = row_id {
                history.record_delete(id, snapshot);
            }
        }
        Ok(())
    }

    async fn watch_index(&self) -> Result<()> {
        let mut generation = self.table.get_status().await?.generation;
        while self.is_running() {
            let status = self.table.get_status().await?;
            if status.rebuild.is_none() && self.run.options.rebuilds_continuously {
                self.table.request_rebuild().await?;
            }
            if status.generation != generation {
                generation = status.generation;
                let time = self.run.start.elapsed().as_secs_f64();
                self.log.borrow_mut().publication_times.push(time);
            }
            self.record_coverage((status.row_count - status.uncovered_row_count) as usize);
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn record_coverage(&self, covered_row_count: usize) {
        let mut appends = self.uncovered_appends.borrow_mut();
        while let Some((_, time)) = appends.pop_front_if(|(end, _)| *end <= covered_row_count) {
            self.log.borrow_mut().index_lags.record(time.elapsed());
        }
    }
}
