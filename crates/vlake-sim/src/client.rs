//! Client calls. Each is recorded for the final check, and checked for availability at once.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{
    BatchSearchRequest, ErrorCode, GcResponse, RowFormat, SearchRequest, SearchResponse,
};
use vlake_catalog::Snapshot;
use vlake_core::{Deadline, Error, ErrorKind, Resource, Result, SnapshotId};
use vlake_node::Node;
use vlake_storage::Store;
use vlake_table::WriteOptions;

use crate::history::{Refusal, SearchRecord, WriteRecord};
use crate::write::{encode_id, encode_json, encode_parquet};
use crate::{Machine, Simulation, TABLE, Write, trace};

/// A healthy node succeeds within this time, whatever has happened to the others.
pub(crate) const MAX_RESPONSE_TIME: Duration = Duration::from_secs(3);
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// For a search that is a long chain of reads. It may fail once it has outlasted the retention or
/// its deadline.
const MAX_COLD_SEARCH_TIME: Duration = Duration::from_secs(15);

pub(crate) const CLIENT_TIMEOUT_MESSAGE: &str = "client timed out";
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The largest `k`. It exceeds the simulated tables, so the answer must be every live row.
const ALL_ROWS: usize = 1000;

/// A [`SearchRequest`] with a random vector, unless `vector` is set.
#[derive(Clone, Debug)]
pub struct Query {
    pub vector: Option<Vec<f32>>,
    pub k: usize,
    pub snapshot: Option<SnapshotId>,
    pub exact: bool,
    pub rescore: bool,
}

impl Default for Query {
    /// All rows of the newest snapshot, through the index.
    fn default() -> Self {
        Self { vector: None, k: ALL_ROWS, snapshot: None, exact: false, rescore: false }
    }
}

impl Machine {
    pub async fn search(&self, query: Query) -> Result<SearchResponse> {
        let simulation = &self.simulation;
        let Query { vector, k, snapshot, exact, rescore } = query;
        let vector = vector.unwrap_or_else(|| simulation.generate_vector());
        let request = SearchRequest { snapshot, exact, rescore, ..SearchRequest::new(vector, k) };
        let min_snapshot = simulation.world.history.lock().newest_snapshot;
        let sent_request = request.clone();
        let search = async move |node: Node| {
            node.check_search_admission().await?;
            node.search(TABLE, sent_request).await
        };
        let response = self.call("search", snapshot, self.get_time_limit(exact), search).await?;
        self.record_search(min_snapshot, request, response.clone());
        Ok(response)
    }

    /// Sends `vector_count` random vectors in one batch, with the other parameters of `query`.
    pub async fn search_batch(&self, vector_count: usize, query: Query) -> Result<()> {
        let Query { k, snapshot, exact, rescore, .. } = query;
        let vectors: Vec<_> =
            (0..vector_count).map(|_| self.simulation.generate_vector()).collect();
        let request = BatchSearchRequest {
            snapshot,
            exact,
            rescore,
            ..BatchSearchRequest::new(vectors.clone(), k)
        };
        let min_snapshot = self.simulation.world.history.lock().newest_snapshot;
        let search = async move |node: Node| {
            node.check_search_admission().await?;
            node.search_batch(TABLE, request).await
        };
        let batch = self.call("search batch", snapshot, self.get_time_limit(exact), search).await?;
        for (vector, results) in vectors.into_iter().zip(batch.results) {
            let request =
                SearchRequest { snapshot, exact, rescore, ..SearchRequest::new(vector, k) };
            let (snapshot, generation, stats) =
                (batch.snapshot, batch.generation, Default::default());
            self.record_search(
                min_snapshot,
                request,
                SearchResponse {
                    snapshot,
                    generation,
                    results,
                    next_cursor: None,
                    column_types: None,
                    stats,
                },
            );
        }
        Ok(())
    }

    pub(crate) fn get_time_limit(&self, is_exact: bool) -> Option<Duration> {
        let is_cold = is_exact || self.simulation.get_config().is_search_cold;
        Some(if is_cold { MAX_COLD_SEARCH_TIME } else { MAX_RESPONSE_TIME })
    }

    fn record_search(
        &self,
        min_snapshot: SnapshotId,
        request: SearchRequest,
        response: SearchResponse,
    ) {
        let record = self.create_search_record(min_snapshot, request, response);
        self.simulation.world.history.lock().searches.push(record);
    }

    pub(crate) fn create_search_record(
        &self,
        min_snapshot: SnapshotId,
        request: SearchRequest,
        response: SearchResponse,
    ) -> SearchRecord {
        let ids: Vec<_> = response.results.iter().map(|result| &result.id).collect();
        trace::record_event(
            &ids,
            format_args!("{} results of snapshot {}", ids.len(), response.snapshot),
        );
        self.simulation.world.history.lock().observe_snapshot(response.snapshot);
        let (machine, returned_at) = (self.index, self.simulation.get_store().get_time());
        SearchRecord { machine, returned_at, min_snapshot, request, response }
    }

    pub async fn collect_garbage(&self) -> Result<GcResponse> {
        self.call("gc", None, None, async |node: Node| node.collect_garbage(TABLE).await).await
    }

    /// Reads every object of every retained snapshot, which caches would hide from a search. A
    /// problem is a `Corrupt` error.
    pub async fn verify_table(&self) -> Result<()> {
        let verify = async |node: Node| match node.verify_table(TABLE).await?.problems {
            problems if problems.is_empty() => Ok(()),
            problems => Err(Error::corrupt(format!("verify found {problems:?}"))),
        };
        self.call("verify", None, None, verify).await
    }

    /// The writes that were acknowledged before this call must be visible in the snapshot that it returns.
    pub async fn flush_writes(&self) -> Result<SnapshotId> {
        let history = &self.simulation.world.history;
        let is_acknowledged: Vec<bool> =
            history.lock().writes.iter().map(|record| record.snapshot.is_some()).collect();
        let flush = async |node: Node| Ok(node.flush_writes(TABLE).await?.snapshot);
        let (sent_at, result) = (Instant::now(), self.call("flush", None, None, flush).await);
        self.check_waiting_call("flush", sent_at, result.as_ref().err());
        let snapshot = result?;
        let mut history = history.lock();
        history.observe_snapshot(snapshot);
        for (record, _) in history.writes.iter_mut().zip(is_acknowledged).filter(|(_, it)| *it) {
            record.visible_snapshot.get_or_insert(snapshot);
        }
        Ok(snapshot)
    }

    /// One attempt without an idempotency key. After an error the write's ids must not be used again.
    pub async fn write_once(&self, write: Write) -> Result<SnapshotId> {
        let index = self.simulation.begin_write(write).await;
        let result = self.attempt_write(index, None).await;
        self.simulation.world.history.lock().writes[index].is_refused =
            result.as_ref().is_err_and(|error| error.kind() == ErrorKind::Overloaded);
        result
    }

    pub(crate) async fn attempt_write(
        &self,
        index: usize,
        key: Option<String>,
    ) -> Result<SnapshotId> {
        let world = &self.simulation.world;
        let write = world.history.lock().writes[index].write.clone();
        let id_type = world.config.table.id_type;
        // A bulk write is work that is larger by itself.
        let rows = write.get_registered_rows().unwrap_or(write.get_added_rows());
        let value_count = (rows.len() * world.config.table.dimension) as u64;
        let is_bulk = value_count > world.config.get_serving_scan_budget(self.index);
        // The attempts of one write need not agree.
        let is_deferred = world.history.lock().may_defer
            && write.can_be_deferred()
            && self.simulation.create_rng().random_bool(0.3);
        // A repeat of a deferred attempt waits for the rebuild, unless it is deferred too. That of a
        // bulk attempt waits for the index also on a node with a larger budget.
        let awaits_index = {
            let record = &world.history.lock().writes[index];
            record.has_deferred_attempt && !is_deferred || record.has_bulk_attempt
        };
        let awaits_updates =
            world.history.lock().may_change_rows && matches!(*write, Write::Replace(_));
        // A replacement first waits until the pending updates are visible, which has the same limit.
        let time_limit = (!is_bulk && !awaits_index)
            .then_some(MAX_RESPONSE_TIME * (1 + u32::from(awaits_updates)));
        let options = WriteOptions { is_deferred, ..key.into() };
        let send = async move |node: Node| match &*write {
            Write::Append(rows) => {
                let (format, content) = match index % 2 {
                    0 => (RowFormat::Parquet, encode_parquet(rows, id_type)),
                    _ => (RowFormat::Json, encode_json(rows, id_type)),
                };
                Ok(node.append(TABLE, format, content, options).await?.snapshot)
            }
            Write::Upsert(rows) => Ok(node
                .upsert(TABLE, RowFormat::Json, encode_json(rows, id_type), options)
                .await?
                .snapshot),
            Write::Register(_) => {
                Ok(node.add_files(TABLE, vec![get_registered_path(index)], options).await?.snapshot)
            }
            Write::Replace(replacement) => {
                let change = replacement.create_change(get_registered_path(index));
                Ok(node.change_files(TABLE, change, options).await?.snapshot)
            }
            Write::Delete(ids) => {
                let ids = ids.iter().map(|id| encode_id(*id, id_type)).collect();
                Ok(node.delete(TABLE, ids, options.idempotency_key).await?.snapshot)
            }
        };
        let (is_sent, sent_at) = (self.get_node().is_some(), Instant::now());
        let (name, attempt_index) =
            (format!("write {index}"), self.begin_write_attempt(value_count));
        let call = self.call(&name, None, time_limit, send);
        let result = match awaits_updates && time_limit.is_some() {
            true => self.check_replacement_time(&name, call).await,
            false => call.await,
        };
        let error = result.as_ref().err();
        let is_unknown = is_sent && error.is_some_and(|it| it.kind() == ErrorKind::Unavailable);
        if !is_unknown {
            self.record_write_answer(attempt_index, error.is_none());
        }
        if time_limit.is_none() {
            self.check_waiting_call(&name, sent_at, error);
        }
        if error.and_then(Error::get_exhausted_resource) == Some(Resource::Index) {
            self.check_index_refusal(attempt_index);
        }
        let mut history = world.history.lock();
        let may_have_committed =
            is_sent && error.is_some_and(|it| it.kind() != ErrorKind::Overloaded);
        history.writes[index].has_deferred_attempt |= is_deferred && may_have_committed;
        history.writes[index].has_bulk_attempt |= is_bulk && may_have_committed;
        match result {
            Ok(snapshot) => {
                tracing::debug!(index, snapshot, is_deferred, "write acknowledged");
                metrics::counter!("deferred_writes").increment(is_deferred.into());
                history.writes[index].visible_snapshot = (!is_deferred).then_some(snapshot);
                history.writes[index].snapshot = Some(snapshot);
                history.observe_snapshot(snapshot);
            }
            Err(_) => history.writes[index].has_failed_attempt = true,
        }
        result
    }

    /// Holds `call` to `MAX_RESPONSE_TIME`, unless the node's head has a pending update meanwhile.
    async fn check_replacement_time<T>(&self, name: &str, call: impl Future<Output = T>) -> T {
        let (sent_at, mut has_seen_update, mut call) = (Instant::now(), false, pin!(call));
        let result = loop {
            has_seen_update |= self.find_cached_head().is_some_and(|head| {
                head.get_pending_writes().iter().any(|write| write.is_update())
            });
            if let Ok(result) = timeout(HEAD_POLL_INTERVAL, &mut call).await {
                break result;
            }
        };
        let elapsed = sent_at.elapsed();
        if elapsed >= MAX_RESPONSE_TIME && !has_seen_update && self.is_healthy_since(sent_at) {
            trace::report_violation(format_args!(
                "blocked: {name} on healthy machine {} took {elapsed:?} without a pending update",
                self.index
            ));
        }
        result
    }

    /// Sends no request, so it does not change the run.
    pub(crate) fn find_cached_head(&self) -> Option<Snapshot> {
        self.get_node()?.get_catalog().find_open_table(TABLE)?.get_cached_head().ok()
    }

    /// A call that waits for the index has no time limit, but a healthy node does not fail it.
    fn check_waiting_call(&self, name: &str, sent_at: Instant, error: Option<&Error>) {
        let has_timed_out = sent_at.elapsed() >= self.simulation.get_config().client_timeout;
        if !has_timed_out && self.is_healthy_since(sent_at) && self.is_unexpected_failure(error) {
            trace::report_violation(format_args!(
                "blocked: {name} on healthy machine {} failed after {:?} with {error:?}",
                self.index,
                sent_at.elapsed()
            ));
        }
    }

    /// Whether `error` is a 429 or 503 that the run does not permit. [`Self::check_index_refusal`]
    /// judges those for the index.
    fn is_unexpected_failure(&self, error: Option<&Error>) -> bool {
        let Some(error) = error else { return false };
        let is_permitted = self.simulation.world.history.lock().may_refuse
            && error.kind() == ErrorKind::Overloaded;
        let is_index_full = self.simulation.get_config().has_small_scan_budget()
            && error.get_exhausted_resource() == Some(Resource::Index);
        ErrorCode::from(error.kind()).is_retryable() && !is_permitted && !is_index_full
    }

    /// Sends one request. `time_limit` applies if the node stays healthy.
    pub(crate) async fn call<T: Send + 'static, F>(
        &self,
        name: &str,
        pinned_snapshot: Option<SnapshotId>,
        time_limit: Option<Duration>,
        send: impl FnOnce(Node) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (Some(process), Some(node)) = (self.get_process(), self.get_node()) else {
            return Err(Error::unavailable("connection refused"));
        };
        let (simulation, machine, sent_at) = (&self.simulation, self.index, Instant::now());
        let sent_time = simulation.get_store().get_time();
        trace::record_event(name, format_args!("{name} on machine {machine}"));
        let (disconnect, disconnected) = oneshot::channel();
        let handler = send(node);
        let response = simulation.spawn_call(&process, async move {
            tokio::select! {
                biased;
                Ok(()) = disconnected => Err(Error::unavailable("client disconnected")),
                result = handler => result,
            }
        });
        let client_timeout =
            simulation.get_config().client_timeout.max(time_limit.unwrap_or_default());
        let result = match timeout(client_timeout, response).await {
            Ok(response) => {
                response.unwrap_or_else(|_| Err(Error::unavailable("connection reset")))
            }
            Err(_) => {
                // An HTTP server cancels the handler if it notices that the client has gone.
                if simulation.create_rng().random_bool(0.5) {
                    disconnect.send(()).ok();
                }
                Err(Error::unavailable(CLIENT_TIMEOUT_MESSAGE))
            }
        };

        let error = result.as_ref().err();
        let is_unavailable =
            error.is_some_and(|error| ErrorCode::from(error.kind()).is_retryable());
        let elapsed = sent_at.elapsed();
        if let Some(time_limit) = time_limit
            && self.is_healthy_since(sent_at)
        {
            metrics::counter!("calls_to_healthy_nodes").increment(1);
            let retention = Duration::from_secs(simulation.get_config().table.retention_seconds);
            let may_have_expired =
                elapsed >= retention && error.is_some_and(|it| it.kind() == ErrorKind::Unavailable);
            let is_cold_search_late = time_limit == MAX_COLD_SEARCH_TIME
                && (may_have_expired || elapsed >= Deadline::CALL_TIMEOUT);
            let has_failed = self.is_unexpected_failure(error) && !is_cold_search_late;
            if elapsed >= time_limit || has_failed {
                trace::report_violation(format_args!(
                    "blocked: {name} on healthy machine {machine} took {elapsed:?}, error {error:?}"
                ));
            }
        }
        if let Some(error) = error {
            tracing::debug!(name, machine, %error, "call failed");
            metrics::counter!("failed_calls", "kind" => format!("{:?}", error.kind())).increment(1);
            if !is_unavailable {
                let error = error.clone().with_context(format_args!("{name} on machine {machine}"));
                let interval = sent_time..simulation.get_store().get_time();
                simulation.world.history.lock().refusals.push(Refusal {
                    error,
                    interval,
                    pinned_snapshot,
                    key: None,
                });
            }
        }
        result
    }
}

pub(crate) fn get_registered_path(write_index: usize) -> String {
    format!("imports/{write_index}.parquet")
}

impl Simulation {
    pub fn generate_vector(&self) -> Vec<f32> {
        let mut rng = self.create_rng();
        (0..self.get_config().table.dimension).map(|_| rng.random_range(-1.0..1.0)).collect()
    }

    /// Retries with one idempotency key on random machines until one acknowledges the write.
    /// Returns its snapshot, or 0 if its table has been dropped, and whether the first attempt succeeded.
    pub async fn write(&self, write: Write) -> (SnapshotId, bool) {
        let index = self.begin_write(write).await;
        let snapshot = self
            .retry(
                || self.choose_machine(),
                async |machine, key| match machine.attempt_write(index, key.clone()).await {
                    Err(error) if error.kind() == ErrorKind::IdempotencyKeyReused => {
                        self.record_refused_key(key);
                        Ok(0)
                    }
                    result => result,
                },
            )
            .await;
        (snapshot, !self.world.history.lock().writes[index].has_failed_attempt)
    }

    /// Repeats a flush on random machines until one succeeds.
    pub async fn flush_writes(&self) -> SnapshotId {
        self.retry(|| self.choose_machine(), async |machine, _| machine.flush_writes().await).await
    }

    /// Returns the snapshot that recorded the request.
    pub async fn request_rebuild(&self) -> SnapshotId {
        self.retry(
            || self.choose_machine(),
            async |machine, key| {
                let send = async |node: Node| Ok(node.request_rebuild(TABLE, key).await?.snapshot);
                machine.call("rebuild", None, Some(MAX_RESPONSE_TIME), send).await
            },
        )
        .await
    }

    pub(crate) async fn create_table(&self, choose_machine: impl Fn() -> Machine) {
        let status = self.retry(choose_machine, async |machine, key| {
            let request = self.get_config().table.clone();
            machine
                .call("create", None, Some(MAX_RESPONSE_TIME), async |node: Node| {
                    node.create_table(request, key).await
                })
                .await
        });
        let snapshot = status.await.snapshot;
        self.world.history.lock().observe_snapshot(snapshot);
    }

    /// Drops the table and creates an empty one of the same name.
    pub async fn recreate_table(&self, choose_machine: impl Fn() -> Machine) {
        let started_at = self.get_store().get_time();
        let response = self.retry(&choose_machine, async |machine, key| {
            machine
                .call("drop", None, Some(MAX_RESPONSE_TIME), async |node: Node| {
                    node.drop_table(TABLE, key).await
                })
                .await
        });
        response.await;
        self.create_table(choose_machine).await;
        // The head may be damaged for a while.
        let head =
            self.wait_until("the head is readable", async || Ok(self.read_head().await.ok()));
        let snapshot = head.await.expect("damage is temporary").get_created_snapshot() - 1;
        tracing::info!(snapshot, "table was dropped");
        self.world.history.lock().drops.push((snapshot, started_at..self.get_store().get_time()));
    }

    pub(crate) async fn retry<T>(
        &self,
        choose_machine: impl Fn() -> Machine,
        attempt: impl AsyncFn(Machine, Option<String>) -> Result<T>,
    ) -> T {
        let mut key = self.generate_key();
        loop {
            match attempt(choose_machine(), Some(key.clone())).await {
                Ok(value) => return value,
                Err(error) if error.kind() == ErrorKind::Unavailable => sleep(RETRY_DELAY).await,
                // The table that took the key has been dropped.
                Err(error) if error.kind() == ErrorKind::IdempotencyKeyReused => {
                    self.record_refused_key(Some(key));
                    key = self.generate_key();
                }
                Err(_) => sleep(10 * RETRY_DELAY).await,
            }
        }
    }

    /// Returns the write's index in the history.
    pub(crate) async fn begin_write(&self, write: Write) -> usize {
        let write = Arc::new(write);
        let index = {
            let mut history = self.world.history.lock();
            let seen_snapshot = history.newest_snapshot;
            history.writes.push(WriteRecord::new(write.clone(), seen_snapshot));
            history.writes.len() - 1
        };
        let added_ids: Vec<i64> = write.get_added_rows().iter().map(|row| row.id).collect();
        tracing::debug!(index, deleted_ids = ?write.list_deleted_ids(), ?added_ids, "write");
        if let Some(rows) = write.get_registered_rows() {
            let (path, content) =
                (get_registered_path(index), encode_parquet(rows, self.get_config().table.id_type));
            self.world.history.lock().data_files.insert(path.clone(), content.clone());
            self.get_store().put(&path, content).await.expect("the path is valid");
        }
        index
    }
}
