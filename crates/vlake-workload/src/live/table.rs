//! The table under load, and every call on it other than the measured searches.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{DataType, Field};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use vlake_client::{
    CalibrateRequest, Client, ClientError, ClientOptions, CreateTableRequest, ErrorCode, FileList,
    ListFilesRequest, MAX_CALIBRATION_VECTOR_COUNT, MAX_PAGE_SIZE, RowFormat, TableStatus,
    UploadWindow,
};
use vlake_core::SnapshotId;

use super::{History, K, QueryPool};
use crate::{Dataset, QueryClass, RowSource, Vectors};

const RETENTION_SECONDS: u64 = 60;
/// Of a call's first attempt. It doubles whenever it expires.
pub(super) const INITIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Extends the timeout of a large append.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 256 << 10;
/// How long a call that fails with a retryable error is repeated, on one node after another.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The number of calls in flight during a bulk load or check.
pub(super) const CONCURRENCY: usize = 64;
const REGISTRATION_FILE_COUNT: usize = 50;

#[derive(Clone, Debug)]
pub struct Target {
    /// `HOST:PORT` of each node that takes requests, over plain HTTP.
    pub addresses: Vec<String>,
    pub token: Option<String>,
    pub table: String,
}

/// A cosine table whose ids are the row numbers of a data set. It must have no other writer.
pub struct LiveTable {
    pub(super) target: Target,
    pub(super) dataset: Arc<Dataset>,
    pub(super) history: History,
    pub(super) clients: Vec<Client>,
    pub(super) query_pool: Option<Arc<QueryPool>>,
    call_count: AtomicUsize,
    append_window: UploadWindow,
    refusal_count: AtomicU64,
    max_attempt_micros: AtomicU64,
}

impl LiveTable {
    /// Continues with a table that `history` describes.
    pub fn open(target: Target, dataset: Arc<Dataset>, history: History) -> Result<Self> {
        ensure!(!target.addresses.is_empty(), "addresses is empty");
        let options = ClientOptions { token: target.token.clone(), ..ClientOptions::default() };
        let connect = |address| Client::with_options(&format!("http://{address}"), options.clone());
        let clients = target.addresses.iter().map(connect).collect::<Result<_, _>>()?;
        let (call_count, append_window, refusal_count, max_attempt_micros) = Default::default();
        Ok(Self {
            target,
            dataset,
            history,
            clients,
            query_pool: None,
            call_count,
            append_window,
            refusal_count,
            max_attempt_micros,
        })
    }

    /// Several processes may create the table, and each load its own rows.
    pub async fn create(target: Target, dataset: Arc<Dataset>) -> Result<Self> {
        let mut request = CreateTableRequest::new(&target.table, dataset.get_dimension());
        request.retention_seconds = RETENTION_SECONDS;
        let table = Self::open(target, dataset, History::default())?;
        let create_if_absent = async |client: &Client| match client.create_table(&request).await {
            Err(error) if error.get_code() == Some(ErrorCode::TableExists) => Ok(()),
            result => result.map(drop),
        };
        table.call_any_node(create_if_absent).await?;
        Ok(table)
    }

    /// The attempts of all calls that got 429.
    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count.load(Ordering::Relaxed)
    }

    /// The longest attempt of any call, whatever its outcome.
    pub fn get_max_attempt_duration(&self) -> Duration {
        Duration::from_micros(self.max_attempt_micros.load(Ordering::Relaxed))
    }

    pub fn get_history(&self) -> &History {
        &self.history
    }

    /// Appends `rows` concurrently, as files of `file_row_count` rows.
    pub async fn load_rows(&mut self, rows: Range<usize>, file_row_count: usize) -> Result<()> {
        let (end, available) = (rows.end, self.dataset.get_row_count());
        ensure!(end <= available, "row count {end} exceeds the data set's {available} rows");
        let clients = self.start_load(rows.len()).await?;
        let table = &*self;
        let append_file = |start: usize| async move {
            let rows = start..end.min(start + file_row_count);
            table.append_rows(start, table.encode_rows(rows).await?).await
        };
        let snapshots = stream::iter(rows.step_by(file_row_count)).map(append_file);
        let snapshots: Vec<_> = snapshots.buffer_unordered(CONCURRENCY).try_collect().await?;
        self.finish_load(clients, end, snapshots).await
    }

    /// Registers Parquet files of the store that hold the data set's first `row_count` rows.
    pub async fn register_files(&mut self, paths: &[String], row_count: usize) -> Result<()> {
        let clients = self.start_load(row_count).await?;
        let calls = (paths.chunks(REGISTRATION_FILE_COUNT).zip(self.clients.iter().cycle()))
            .map(|(paths, client)| client.add_files(self.get_name(), paths.to_vec(), None));
        let responses = stream::iter(calls).buffered(self.clients.len());
        let snapshots = responses.map_ok(|response| response.snapshot).try_collect().await?;
        self.finish_load(clients, row_count, snapshots).await
    }

    /// Switches to the clients for a load of `row_count` rows, and returns the usual ones.
    async fn start_load(&mut self, row_count: usize) -> Result<Vec<Client>> {
        let status = self.get_status().await?;
        let loaders =
            self.clients.iter().map(|client| client.start_load(&status, row_count as u64));
        let loaders = future::try_join_all(loaders).await?;
        Ok(std::mem::replace(&mut self.clients, loaders))
    }

    /// Waits until the rows below `row_end`, whose writes returned `snapshots`, are visible.
    async fn finish_load(
        &mut self,
        clients: Vec<Client>,
        row_end: usize,
        mut snapshots: Vec<SnapshotId>,
    ) -> Result<()> {
        if std::mem::replace(&mut self.clients, clients).iter().any(Client::defers_writes) {
            snapshots.push(self.clients[0].flush_writes(self.get_name()).await?.snapshot);
        }
        self.history.record_append(row_end, snapshots.into_iter().max().unwrap_or(0));
        Ok(())
    }

    /// Waits until the index covers every file and no rebuild is requested or running.
    pub async fn wait_until_indexed(&self) -> Result<TableStatus> {
        loop {
            let status = self.get_status().await?;
            if status.rebuild.is_none() && status.generation.is_none() {
                self.request_rebuild().await?;
            } else if status.rebuild.is_none() && status.uncovered_file_count == 0 {
                return Ok(status);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Passes the queries `rows` of each class to `calibrate`.
    pub async fn calibrate_queries(&self, rows: Range<usize>) -> Result<()> {
        for class in [QueryClass::InDistribution, QueryClass::CrossModal] {
            let queries =
                self.dataset.read_queries(class, if rows.is_empty() { 0 } else { rows.end });
            let vectors: Vec<_> =
                queries.outer_iter().skip(rows.start).map(|query| query.to_vec().into()).collect();
            for vectors in vectors.chunks(MAX_CALIBRATION_VECTOR_COUNT) {
                let request = CalibrateRequest { vectors: vectors.to_vec(), k: K, filter: None };
                self.clients[0].calibrate_table(self.get_name(), &request).await?;
            }
        }
        Ok(())
    }

    /// Returns the problems that the server finds in the table's objects, and any difference
    /// between the table's row count and the acknowledged one.
    pub async fn verify(&self) -> Result<Vec<String>> {
        let mut problems = self.clients[0].verify_table(self.get_name()).await?.problems;
        let (actual, expected) = (self.get_status().await?.row_count, self.history.get_row_count());
        if actual != expected as u64 {
            problems.push(format!("row_count is {actual}, but {expected} rows were acknowledged"));
        }
        Ok(problems)
    }

    /// The data files of the newest snapshot, relative to the store.
    pub async fn list_file_paths(&self) -> Result<Vec<String>> {
        let (mut paths, mut offset) = (Vec::new(), Some(0));
        while offset.is_some() {
            let limit = Some(MAX_PAGE_SIZE);
            let request =
                ListFilesRequest { snapshot: None, offset, limit, omit_deleted_rows: true };
            let page = self.call_any_node(|client| client.list_files(self.get_name(), &request));
            let FileList { files, next_offset, .. } = page.await?;
            paths.extend(files.into_iter().map(|file| file.path));
            offset = next_offset;
        }
        Ok(paths)
    }

    pub async fn get_status(&self) -> Result<TableStatus> {
        self.call_any_node(|client| client.get_table_status(self.get_name())).await
    }

    pub async fn request_rebuild(&self) -> Result<()> {
        self.call_any_node(|client| client.request_rebuild(self.get_name())).await.map(drop)
    }

    pub(super) fn get_name(&self) -> &str {
        &self.target.table
    }

    pub(super) async fn encode_rows(&self, rows: Range<usize>) -> Result<Bytes> {
        let dataset = self.dataset.clone();
        let encode_batch = move || {
            let batch = create_record_batch(rows.start, dataset.read_rows(rows));
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            Ok(writer.into_inner()?.into())
        };
        spawn_blocking(encode_batch).await?
    }

    pub(super) async fn append_rows(&self, first_id: usize, body: Bytes) -> Result<SnapshotId> {
        let (name, key) = (self.get_name(), format!("append-{first_id}"));
        let upload_time = Duration::from_secs(body.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let attempt_timeout = INITIAL_TIMEOUT + upload_time;
        let response = self.call_in_window(attempt_timeout, &self.append_window, |client| {
            client.append(name, RowFormat::ArrowStream, body.clone(), Some(&key))
        });
        Ok(response.await?.snapshot)
    }

    /// Successive calls and retries go to successive nodes.
    pub(super) async fn call_any_node<'a, T, F>(
        &'a self,
        call: impl Fn(&'a Client) -> F,
    ) -> Result<T>
    where
        F: Future<Output = vlake_client::Result<T>>,
    {
        self.call_with_timeout(INITIAL_TIMEOUT, call).await
    }

    pub(super) async fn call_with_timeout<'a, T, F>(
        &'a self,
        attempt_timeout: Duration,
        call: impl Fn(&'a Client) -> F,
    ) -> Result<T>
    where
        F: Future<Output = vlake_client::Result<T>>,
    {
        self.call_in_window(attempt_timeout, &UploadWindow::default(), call).await
    }

    /// The wait for `window` counts toward no timeout.
    async fn call_in_window<'a, T, F>(
        &'a self,
        mut attempt_timeout: Duration,
        window: &UploadWindow,
        call: impl Fn(&'a Client) -> F,
    ) -> Result<T>
    where
        F: Future<Output = vlake_client::Result<T>>,
    {
        let mut deadline = Instant::now() + RETRY_TIMEOUT;
        let mut index = self.call_count.fetch_add(1, Ordering::Relaxed);
        loop {
            let (client, queued_at) = (&self.clients[index % self.clients.len()], Instant::now());
            let attempt = async {
                let started_at = Instant::now();
                deadline += started_at - queued_at;
                let response = timeout(attempt_timeout, call(client)).await.ok().transpose();
                let micros = started_at.elapsed().as_micros() as u64;
                self.max_attempt_micros.fetch_max(micros, Ordering::Relaxed);
                let is_refused = matches!(response, Err(ClientError::Api { status: 429, .. }));
                self.refusal_count.fetch_add(is_refused.into(), Ordering::Relaxed);
                response
            };
            match window.run_attempt(attempt).await.transpose() {
                Some(Err(error)) if error.is_retryable() && Instant::now() < deadline => {}
                Some(result) => {
                    return result.with_context(|| format!("call to {}", client.get_url()));
                }
                None => {
                    ensure!(Instant::now() < deadline, "call to {} timed out", client.get_url());
                    attempt_timeout *= 2;
                }
            }
            index += 1;
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// The columns `id`, which counts from `first_id`, and `vector`.
pub fn create_record_batch(first_id: usize, rows: Vectors) -> RecordBatch {
    let (row_count, dimension) = rows.dim();
    let ids = Int64Array::from_iter_values(first_id as i64..(first_id + row_count) as i64);
    let values = Arc::new(Float32Array::from(rows.into_raw_vec_and_offset().0));
    let item = Arc::new(Field::new_list_field(DataType::Float32, false));
    let vectors = FixedSizeListArray::new(item, dimension as i32, values, None);
    let columns: [(_, ArrayRef); 2] = [("id", Arc::new(ids)), ("vector", Arc::new(vectors))];
    RecordBatch::try_from_iter(columns).expect("the columns have equal lengths")
}
