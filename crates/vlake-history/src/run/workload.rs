//! The clients that run while faults are injected.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use serde_json::json;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::encoding::{RowFormat, encode_delete, encode_json, encode_rows};
use super::recorder::{Message, Recorder};
use super::row_pool::RowPool;
use super::session::Session;
use super::store::Store;
use crate::history::{DataFile, Request, Response, Row, Search, Write, WriteKind};
use crate::vectors::{Metric, Query};

pub struct Workload {
    pub recorder: Arc<Recorder>,
    pub store: Option<Store>,
    pub pending_calls: TaskTracker,
    /// Ends the clients' loops.
    pub stop: CancellationToken,
    row_pools: Vec<Mutex<RowPool>>,
    next_session_seed: AtomicU64,
}

/// A write that is ready to be sent.
pub struct PreparedWrite {
    pub message: Message,
    /// Some of the rows that it adds or hides.
    pub affected_rows: Vec<Row>,
}

impl Workload {
    pub fn new(recorder: Recorder, store: Option<Store>, seed: u64) -> Self {
        Self {
            row_pools: recorder.tables.iter().map(|_| Mutex::default()).collect(),
            recorder: Arc::new(recorder),
            store,
            pending_calls: TaskTracker::new(),
            stop: CancellationToken::new(),
            next_session_seed: AtomicU64::new(seed << 32),
        }
    }

    pub fn create_session(&self) -> Session {
        self.create_session_on(0..self.recorder.get_node_count())
    }

    pub fn create_session_from(&self, rng: Xoshiro256PlusPlus) -> Session {
        let nodes = 0..self.recorder.get_node_count();
        Session::new(self.recorder.clone(), self.pending_calls.clone(), nodes, rng)
    }

    pub fn create_session_on(&self, nodes: impl IntoIterator<Item = usize>) -> Session {
        let seed = self.next_session_seed.fetch_add(1, Ordering::Relaxed);
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Session::new(self.recorder.clone(), self.pending_calls.clone(), nodes, rng)
    }

    /// Sleeps for a random time with the given mean. Returns false once the clients must stop.
    pub async fn wait_for_turn(&self, rng: &mut impl Rng, mean_milliseconds: u64) -> bool {
        let delay = Duration::from_millis(rng.random_range(0..=2 * mean_milliseconds));
        self.stop.run_until_cancelled(tokio::time::sleep(delay)).await.is_some()
    }

    pub fn get_row_count(&self, table: usize) -> usize {
        self.row_pools[table].lock().get_row_count()
    }

    /// The first table gets half of the traffic.
    fn choose_table(&self, rng: &mut impl Rng) -> usize {
        if rng.random() { 0 } else { rng.random_range(1..self.recorder.tables.len()) }
    }

    /// Prepares a write of `row_count` rows a file, or a delete of up to `row_count` ids.
    pub async fn prepare_write(
        &self,
        table_index: usize,
        kind: WriteKind,
        row_count: usize,
        has_idempotency_key: bool,
        rng: &mut impl Rng,
    ) -> Result<PreparedWrite> {
        let write = Write { has_idempotency_key, ..Write::new(table_index, kind) };
        self.fill_write(write, row_count, rng).await
    }

    /// Gives `write` its rows and ids.
    pub async fn fill_write(
        &self,
        write: Write,
        row_count: usize,
        rng: &mut impl Rng,
    ) -> Result<PreparedWrite> {
        let Write { table: table_index, kind, .. } = write;
        let table = &self.recorder.tables[table_index];
        let (reused_row_count, file_count) = match kind {
            // An append does not check ids: an id that it repeats has two rows.
            WriteKind::Append => (usize::from(rng.random_bool(0.2)), 1),
            WriteKind::Upsert => (row_count, 1),
            WriteKind::Register => (0, rng.random_range(1..=3)),
            WriteKind::Delete => (row_count, 0),
            WriteKind::Drop | WriteKind::Compact => (0, 0),
        };
        let (reused_rows, mut files) = {
            let mut pool = self.row_pools[table_index].lock();
            let reused_rows = pool.reuse_rows(reused_row_count, rng);
            let files = (0..file_count).map(|_| pool.generate_file(row_count, &reused_rows));
            let files: Vec<_> =
                files.map(|rows| DataFile { registered_path: None, rows }).collect();
            (reused_rows, files)
        };
        let new_rows = files.iter().flat_map(|file| &file.rows);
        let ends = [new_rows.clone().next(), new_rows.clone().last()];
        let reused_ends = [reused_rows.first(), reused_rows.last()];
        let affected_rows = ends.into_iter().chain(reused_ends).flatten().copied().collect();
        let hidden_ids: Vec<u64> = match kind {
            WriteKind::Upsert => new_rows.map(|row| row.id).collect(),
            WriteKind::Delete => reused_rows.iter().map(|row| row.id).collect(),
            _ => Vec::new(),
        };
        let body = match kind {
            WriteKind::Append | WriteKind::Upsert => {
                let formats = [RowFormat::Json, RowFormat::Arrow, RowFormat::Parquet];
                Some(encode_rows(table, &files[0].rows, formats[rng.random_range(0..3)])?)
            }
            WriteKind::Register => {
                let paths = self.put_files(table_index, &mut files).await?;
                Some(encode_json(&json!({"paths": paths})))
            }
            WriteKind::Delete => Some(encode_delete(table, &hidden_ids)),
            WriteKind::Drop | WriteKind::Compact => None,
        };
        let write = Write { files, hidden_ids, ..write };
        Ok(PreparedWrite { message: self.recorder.prepare_write(write, body), affected_rows })
    }

    pub fn generate_new_rows(&self, table: usize, row_count: usize) -> Vec<Row> {
        self.row_pools[table].lock().generate_file(row_count, &[])
    }

    /// Prepares a delete of `hidden_ids`, with an idempotency key.
    pub fn prepare_delete(&self, table: usize, hidden_ids: Vec<u64>) -> Message {
        self.row_pools[table].lock().record_reuse(hidden_ids.iter().copied());
        let body = encode_delete(&self.recorder.tables[table], &hidden_ids);
        let write =
            Write { has_idempotency_key: true, hidden_ids, ..Write::new(table, WriteKind::Delete) };
        self.recorder.prepare_write(write, Some(body))
    }

    /// Writes `files` to the store, outside any table's directory, and returns their paths.
    async fn put_files(&self, table_index: usize, files: &mut [DataFile]) -> Result<Vec<String>> {
        let table = &self.recorder.tables[table_index];
        let store = self.store.as_ref().expect("files are registered only with a store");
        let mut paths = Vec::new();
        for file in files {
            let path = format!("{}-input/{}.parquet", table.name, file.rows[0].serial);
            let body = encode_rows(table, &file.rows, RowFormat::Parquet)?;
            let file_read = store.put_file(&path, body.bytes).await?;
            self.recorder.lock_history().file_reads.push(file_read);
            file.registered_path = Some(path.clone());
            paths.push(path);
        }
        Ok(paths)
    }

    /// Writes, repeats writes, sends some that must be refused, and searches for the rows that it
    /// has just added or hidden.
    pub async fn run_writer(&self, mut session: Session) -> Result<()> {
        use WriteKind::{Append, Delete, Register, Upsert};
        let mut kinds = vec![Append, Append, Upsert, Upsert, Delete, Delete];
        kinds.extend(self.store.is_some().then_some(Register));
        let (mut old_messages, mut acknowledged_writes) = (Vec::new(), Vec::new());
        while self.wait_for_turn(&mut session.rng, 40).await {
            let rng = &mut session.rng;
            let (table, kind) = (self.choose_table(rng), kinds[rng.random_range(0..kinds.len())]);
            let row_count = if rng.random_bool(0.1) { 300 } else { rng.random_range(1..40) };
            // A repeat of these writes after a drop would get 409, which does not tell their snapshot.
            let has_key = !self.recorder.tables[table].is_recreated && rng.random_bool(0.6);
            let write = self.prepare_write(table, kind, row_count, has_key, rng).await?;
            if has_key {
                if session.rng.random_bool(0.2) {
                    session.start_call(&write.message).await;
                }
                let response = session.send_with_failover(&write.message).await;
                if let Request::Write(index) = write.message.request
                    && response.is_some_and(|response| response.is_success())
                {
                    acknowledged_writes.push((table, index));
                }
            } else {
                session.send_once(&write.message).await;
            }
            for row in write.affected_rows {
                let exact = session.rng.random_bool(0.2);
                let search = Search { exact, ..Search::new(Query::Row(row.serial)) };
                self.run_search(&mut session, table, search).await;
            }
            if has_key && session.rng.random_bool(0.1) {
                old_messages.push(write.message);
                let old_message = old_messages.choose(&mut session.rng).expect("one was added");
                session.send_once(old_message).await;
                if let Some(&(table, index)) = acknowledged_writes.choose(&mut session.rng) {
                    session.request_once(table, Request::ReusedKey(index)).await;
                }
                session.request_once(table, Request::InvalidAppend).await;
            }
        }
        Ok(())
    }

    /// Searches the newest snapshot, and retained, expired and future ones.
    pub async fn run_searcher(&self, mut session: Session) -> Result<()> {
        let mut answered_searches: Vec<(usize, Search)> = Vec::new();
        while self.wait_for_turn(&mut session.rng, 8).await {
            let rng = &mut session.rng;
            let (table, mut search) = self.generate_search(rng);
            let (table, search) = match choose_earlier_item(&answered_searches, rng) {
                Some(&(table, answered)) if rng.random_bool(0.15) => {
                    (table, Search { is_batched: search.is_batched, ..answered })
                }
                Some(&(table, answered)) if rng.random_bool(0.2) => {
                    let offset = rng.random_range(-2..=2);
                    let snapshot = answered.snapshot.map(|s| s.saturating_add_signed(offset));
                    search.snapshot = snapshot.filter(|&snapshot| snapshot > 1);
                    (table, search)
                }
                _ => (table, search),
            };
            let response = self.run_search(&mut session, table, search).await;
            if let (Some(Response::Answer(answer)), None) = (response, search.snapshot) {
                answered_searches
                    .push((table, Search { snapshot: Some(answer.snapshot), ..search }));
            }
        }
        Ok(())
    }

    /// If a search for a row's vector omits that row, which may be live, a much wider search of the
    /// same snapshot follows. It tells a miss of the approximation from a row that the index lacks.
    async fn run_search(
        &self,
        session: &mut Session,
        table: usize,
        search: Search,
    ) -> Option<Response> {
        let response = session.request_once(table, Request::Search(search)).await;
        if let (Query::Row(serial), Some(Response::Answer(answer))) = (search.query, &response) {
            let row = self.row_pools[table].lock().get_row(serial);
            if let Some((row, is_reused)) = row
                && (!is_reused || search.snapshot.is_some())
                && !search.exact
                && self.recorder.tables[table].metric != Metric::Dot
                && answer.results.iter().all(|result| result.id != row.id)
            {
                let snapshot = Some(answer.snapshot);
                let wide_search = Search { k: 1000, snapshot, ..Search::new(search.query) };
                session.request_with_retries(table, Request::Search(wide_search)).await;
            }
        }
        response
    }

    pub fn choose_row(&self, table: usize, rng: &mut impl Rng) -> Option<Row> {
        self.row_pools[table].lock().choose_row(rng)
    }

    pub fn generate_search(&self, rng: &mut impl Rng) -> (usize, Search) {
        let table = self.choose_table(rng);
        let pool = self.row_pools[table].lock();
        let serial = rng.random_range(0..=pool.get_row_count() as u64);
        let query = match rng.random_range(0..4) {
            0 => Query::Row(pool.choose_row(rng).map_or(serial, |row| row.serial)),
            1 => Query::CrossModal(serial),
            _ => Query::Similar(serial),
        };
        let search = Search {
            k: if rng.random_bool(0.9) {
                10
            } else {
                [1, 1, 100, 100, 1000][rng.random_range(0..5)]
            },
            exact: rng.random_bool(0.05),
            rescore: rng.random_bool(0.05),
            reads_serial_column: rng.random_bool(0.05),
            is_batched: rng.random_bool(0.1),
            ..Search::new(query)
        };
        (table, search)
    }

    /// Reads the status, lists files, and requests GC rounds and rebuilds.
    pub async fn run_operator(&self, mut session: Session) -> Result<()> {
        let mut file_counts = vec![0; self.recorder.tables.len()];
        while self.wait_for_turn(&mut session.rng, 30).await {
            let table = self.choose_table(&mut session.rng);
            let request = match session.rng.random_range(0..50) {
                0 => Request::Rebuild,
                1..10 => Request::Gc,
                10..16 => {
                    let offset = session.rng.random_range(0..=file_counts[table]);
                    Request::ListFiles { offset, snapshot: None }
                }
                _ => Request::Status,
            };
            if let Some(Response::Status(status)) = session.request_once(table, request).await {
                file_counts[table] = status.file_count;
            }
        }
        Ok(())
    }

    /// Lists snapshots, samples rows and verifies tables.
    pub async fn run_inspector(&self, mut session: Session) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 50).await {
            let table = session.rng.random_range(0..self.recorder.tables.len());
            let request = match session.rng.random_range(0..21) {
                0 => Request::Verify,
                1..11 => Request::ListSnapshots,
                _ => Request::Sample,
            };
            session.request_once(table, request).await;
        }
        Ok(())
    }

    /// Lists the files of retained and expired snapshots.
    pub async fn run_pinned_lister(&self, mut session: Session) -> Result<()> {
        let mut statuses = Vec::new();
        while self.wait_for_turn(&mut session.rng, 200).await {
            let table = self.choose_table(&mut session.rng);
            if let Some(Response::Status(status)) =
                session.request_once(table, Request::Status).await
            {
                statuses.push((table, status));
            }
            if let Some(&(table, status)) = choose_earlier_item(&statuses, &mut session.rng) {
                let offset = session.rng.random_range(0..=status.file_count);
                let request = Request::ListFiles { offset, snapshot: Some(status.snapshot) };
                session.request_once(table, request).await;
            }
        }
        Ok(())
    }

    /// Drops and recreates `table` under the other clients. No attempt is left in flight, because
    /// a late drop without an idempotency key would remove the next table of that name. One with a
    /// key must not, and is repeated on that table.
    pub async fn run_recreator(&self, mut session: Session, table: usize) -> Result<()> {
        let mut has_key = false;
        while self.wait_for_turn(&mut session.rng, 4000).await {
            has_key = !has_key;
            let drop =
                self.prepare_write(table, WriteKind::Drop, 0, has_key, &mut session.rng).await?;
            session.send_with_retries(&drop.message).await;
            for request in [Request::Create, Request::Status] {
                session.request_with_retries(table, request).await;
            }
            let rng = &mut session.rng;
            let append = self.prepare_write(table, WriteKind::Append, 1000, false, rng).await?;
            session.send_once(&append.message).await;
            session.request_once(table, Request::Rebuild).await;
            if has_key {
                session.send_once(&drop.message).await;
            }
        }
        Ok(())
    }
}

/// Ages are log-uniform, so that they fall on both sides of the retention period.
fn choose_earlier_item<'a, T>(items: &'a [T], rng: &mut impl Rng) -> Option<&'a T> {
    let age = (items.len() as f64).powf(rng.random()) as usize;
    items.iter().nth_back(age)
}
