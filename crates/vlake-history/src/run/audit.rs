//! Collects the evidence about data files, and about the state after the faults.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep};

use super::session::Session;
use super::workload::Workload;
use crate::history::{Request, Response, Row, Search, Status, WriteKind};
use crate::vectors::Query;

/// Only a stalled cluster reaches this timeout, even on a slow and busy machine.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);

impl Workload {
    /// Reads each data file soon after it has appeared.
    pub async fn run_file_reader(&self, mut session: Session) -> Result<()> {
        let mut known_paths = BTreeSet::new();
        while self.wait_for_turn(&mut session.rng, 1000).await {
            let mut paths = self.list_data_files().await?;
            paths.retain(|path| known_paths.insert(path.clone()));
            self.read_files(paths).await?;
        }
        Ok(())
    }

    /// Reads every data file that exists, was registered or has been read before.
    pub async fn read_all_files(&self) -> Result<()> {
        let mut paths = self.list_data_files().await?;
        {
            let history = self.recorder.lock_history();
            let files = history.writes.iter().flat_map(|write| &write.files);
            paths.extend(files.filter_map(|file| file.registered_path.clone()));
            paths.extend(history.file_reads.iter().map(|read| read.path.clone()));
        }
        self.read_files(paths).await
    }

    async fn list_data_files(&self) -> Result<BTreeSet<String>> {
        let mut paths = BTreeSet::new();
        if let Some(store) = &self.store {
            for table in self.recorder.tables.iter().filter(|table| !table.is_recreated) {
                paths.extend(store.list_files(&format!("{}/data", table.name)).await?);
            }
        }
        Ok(paths)
    }

    async fn read_files(&self, paths: BTreeSet<String>) -> Result<()> {
        let Some(store) = &self.store else { return Ok(()) };
        let reads = futures::stream::iter(paths).map(async |path| store.read_file(&path).await);
        let reads: Vec<_> = reads.buffer_unordered(8).try_collect().await?;
        self.recorder.lock_history().file_reads.extend(reads);
        Ok(())
    }

    /// Records the table's data files and index objects that are not deleted before a timeout.
    pub async fn drop_table_and_wait(&self, table: usize) -> Result<()> {
        let Some(store) = &self.store else { return Ok(()) };
        let mut session = self.create_session();
        let drop = self.prepare_write(table, WriteKind::Drop, 0, false, &mut session.rng).await?;
        session.send_with_retries(&drop.message).await;
        let name = &self.recorder.tables[table].name;
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        loop {
            let mut paths = store.list_files(&format!("{name}/data")).await?;
            paths.extend(store.list_files(&format!("{name}/objects")).await?);
            if paths.is_empty() || Instant::now() > deadline {
                self.recorder.lock_history().uncollected_files = paths;
                return Ok(());
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Polls the status until `is_reached` or a timeout, which the check then reports.
    pub async fn wait_for_status(&self, table: usize, is_reached: impl Fn(&Status) -> bool) {
        let mut session = self.create_session();
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        while Instant::now() < deadline {
            match session.request_with_retries(table, Request::Status).await {
                Some(Response::Status(status)) if is_reached(&status) => return,
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Waits for a generation that is newer than any seen before the last accepted rebuild request.
    pub async fn wait_for_requested_rebuilds(&self, table: usize) {
        let generation = {
            let history = self.recorder.lock_history();
            let calls = history.calls.iter().filter(|call| call.table == table);
            let requests = (calls.clone())
                .filter(|call| call.request == Request::Rebuild && call.response.is_success());
            let Some(requested_at) = requests.map(|call| call.sent_at).max() else { return };
            let earlier_calls = calls.filter(|call| call.returned_at < requested_at);
            earlier_calls.filter_map(|call| call.response.get_generation()?.1).max()
        };
        self.wait_for_status(table, |status| status.generation > generation).await;
    }

    /// Searches until each row that must be live was returned, or was itself the query. Searches
    /// exactly for the rows of unacknowledged writes, which settles their outcomes.
    pub async fn search_all_rows(&self, table: usize) {
        let (live_rows, uncertain_rows) = self.classify_rows(table);
        let mut session = self.create_session();
        for row in uncertain_rows {
            let search = Search { exact: true, ..Search::new(Query::Row(row.serial)) };
            session.request_with_retries(table, Request::Search(search)).await;
        }
        let mut returned_ids = FxHashSet::default();
        for row in live_rows {
            if returned_ids.contains(&row.id) {
                continue;
            }
            let search = Search { k: 1000, ..Search::new(Query::Row(row.serial)) };
            match session.request_with_retries(table, Request::Search(search)).await {
                Some(Response::Answer(answer)) => {
                    returned_ids.extend(answer.results.iter().map(|result| result.id));
                }
                _ => return,
            }
        }
    }

    /// Returns the acknowledged rows that no later write names, and the last rows of at most 200
    /// unacknowledged writes.
    fn classify_rows(&self, table: usize) -> (Vec<Row>, Vec<Row>) {
        let history = self.recorder.lock_history();
        let successes = history.calls.iter().filter(|call| call.response.is_success());
        let acknowledged_writes: FxHashSet<usize> = successes
            .filter_map(|call| match call.request {
                Request::Write(index) => Some(index),
                _ => None,
            })
            .collect();
        let (mut live_rows_by_id, mut uncertain_rows) = (FxHashMap::default(), Vec::new());
        let writes = history.writes.iter().enumerate().filter(|(_, write)| write.table == table);
        for (index, write) in writes {
            for id in &write.hidden_ids {
                live_rows_by_id.remove(id);
            }
            if acknowledged_writes.contains(&index) {
                live_rows_by_id.extend(write.iterate_rows().map(|&row| (row.id, row)));
            } else {
                uncertain_rows.extend(write.iterate_rows().last());
            }
        }
        let step = uncertain_rows.len().div_ceil(200).max(1);
        (
            live_rows_by_id.into_values().collect(),
            uncertain_rows.into_iter().step_by(step).collect(),
        )
    }
}
