//! The Rust client of the HTTP API. It re-exports the request and response types of `vlake-api`.
//!
//! ```no_run
//! use vlake_client::{Client, CreateTableRequest, RowFormat, SearchRequest};
//!
//! # async fn search() -> vlake_client::Result<()> {
//! let client = Client::new("http://127.0.0.1:7700")?;
//! client.create_table(&CreateTableRequest::new("media", 2)).await?;
//! let rows = r#"{"rows": [{"id": 1, "vector": [0.6, 0.8]}]}"#;
//! client.append("media", RowFormat::Json, rows.into(), None).await?;
//! let response = client.search("media", &SearchRequest::new(vec![1.0, 0.0], 10)).await?;
//! # Ok(())
//! # }
//! ```

mod connection;
mod error;
mod load;
mod pinned_tables;
mod window;

use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::de::IgnoredAny;
pub use vlake_api::*;

pub use crate::connection::ClientOptions;
use crate::connection::Connection;
pub use crate::error::ClientError;
pub use crate::window::UploadWindow;

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

/// A load is deferred if it has over this many bytes of vectors and this share of the table's rows.
/// One rebuild then costs less than deltas and repeated folds.
const MIN_DEFERRED_SIZE_BYTES: u64 = 64 << 20;
const MIN_DEFERRED_SHARE: f64 = 0.25;

/// A client of one node. Clones share a connection pool.
#[derive(Clone)]
pub struct Client {
    connection: Connection,
    write_parameters: WriteParameters,
    /// A snapshot of the table that a load began in.
    seen_snapshot: Option<u64>,
    listed_snapshot: Option<u64>,
}

impl Client {
    /// A client with no token, timeout or retries.
    pub fn new(url: &str) -> Result<Self> {
        Self::with_options(url, ClientOptions::default())
    }

    pub fn with_options(url: &str, options: ClientOptions) -> Result<Self> {
        Ok(Self {
            connection: Connection::new(url, options)?,
            write_parameters: WriteParameters::default(),
            seen_snapshot: None,
            listed_snapshot: None,
        })
    }

    /// A client that sends `write_parameters` with its appends, upserts and registrations.
    pub fn with_write_parameters(&self, write_parameters: WriteParameters) -> Self {
        Self { write_parameters, ..self.clone() }
    }

    /// A client for one job of several calls. All calls on a name, and all attempts of a write, reach the table that
    /// had that name or alias at first. They fail once that table is dropped.
    pub fn with_pinned_aliases(mut self) -> Self {
        self.connection.pinned_tables = Some(Default::default());
        self
    }

    /// The client for a load of about `row_count` rows into `table`. For a large one, its writes
    /// return before their rows are visible. End the load with [`Self::flush_writes`]. Its writes fail
    /// once `table` is dropped, also if another table has its name.
    pub async fn start_load(&self, table: &TableStatus, row_count: u64) -> Result<Self> {
        let is_large = row_count * (table.dimension * size_of::<f32>()) as u64
            > MIN_DEFERRED_SIZE_BYTES
            && row_count as f64 > MIN_DEFERRED_SHARE * table.row_count as f64;
        let defer = is_large && self.has_index_node().await?;
        let write_parameters = WriteParameters { defer, ..self.write_parameters };
        Ok(Self { write_parameters, seen_snapshot: Some(table.snapshot), ..self.clone() })
    }

    /// A client for the files that a listing after `snapshot` has found to be new. Its registrations fail for a
    /// path that another write has registered or removed since.
    pub fn with_listed_snapshot(self, snapshot: u64) -> Self {
        Self { listed_snapshot: Some(snapshot), ..self }
    }

    pub fn defers_writes(&self) -> bool {
        self.write_parameters.defer
    }

    pub fn get_url(&self) -> &str {
        self.connection.url.as_str()
    }

    pub async fn create_table(&self, request: &CreateTableRequest) -> Result<TableStatus> {
        let request = self.connection.create_request(Method::POST, &["v1", "tables"]).json(request);
        self.connection.write(request, None).await
    }

    pub async fn update_table(
        &self,
        table: &str,
        request: &UpdateTableRequest,
    ) -> Result<TableStatus> {
        let builder = self.connection.create_request(Method::PATCH, &["v1", "tables", table]);
        self.connection.write(builder.json(request), None).await
    }

    pub async fn list_tables(&self) -> Result<Vec<String>> {
        self.connection.fetch_json(self.create_get(&["v1", "tables"])).await
    }

    pub async fn drop_table(&self, table: &str) -> Result<()> {
        // A drop must not reach the table of an alias.
        let mut connection = self.connection.clone();
        connection.pinned_tables = None;
        let request = connection.create_request(Method::DELETE, &["v1", "tables", table]);
        connection.write::<IgnoredAny>(request, None).await.map(drop)
    }

    pub async fn set_alias(&self, alias: &str, table: &str) -> Result<Alias> {
        let request = self.connection.create_request(Method::PUT, &["v1", "aliases", alias]);
        self.connection
            .write(request.json(&SetAliasRequest { table: table.to_owned() }), None)
            .await
    }

    pub async fn delete_alias(&self, alias: &str) -> Result<()> {
        let request = self.connection.create_request(Method::DELETE, &["v1", "aliases", alias]);
        self.connection.write::<IgnoredAny>(request, None).await.map(drop)
    }

    pub async fn list_aliases(&self) -> Result<AliasList> {
        self.connection.fetch_json(self.create_get(&["v1", "aliases"])).await
    }

    pub async fn get_table_status(&self, table: &str) -> Result<TableStatus> {
        self.connection.fetch_status(table).await
    }

    pub async fn append(
        &self,
        table: &str,
        format: RowFormat,
        body: Bytes,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResponse> {
        let request = attach_rows(self.create_write(table, "append"), format, body);
        self.connection.upload(request, idempotency_key).await
    }

    pub async fn upsert(
        &self,
        table: &str,
        format: RowFormat,
        body: Bytes,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResponse> {
        let request = attach_rows(self.create_write(table, "upsert"), format, body);
        self.connection.upload(request, idempotency_key).await
    }

    /// Registers Parquet files that are already in the store.
    pub async fn add_files(
        &self,
        table: &str,
        paths: Vec<String>,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResponse> {
        self.replace_files(table, paths, Vec::new(), idempotency_key).await
    }

    /// Registers `paths`, and removes the files `remove` from the table in the same commit.
    pub async fn replace_files(
        &self,
        table: &str,
        paths: Vec<String>,
        remove: Vec<String>,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResponse> {
        let request =
            AddFilesRequest { paths, remove, allow_field_ids: false, keep_updated_rows: false };
        self.change_files(table, &request, idempotency_key).await
    }

    /// As [`Self::replace_files`], with all options of the request.
    pub async fn change_files(
        &self,
        table: &str,
        request: &AddFilesRequest,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResponse> {
        let mut request = self.create_write(table, "files").json(request);
        if let Some(snapshot) = self.listed_snapshot {
            request = request.header(LISTED_SNAPSHOT_HEADER, snapshot);
        }
        self.connection.write(request, idempotency_key).await
    }

    /// Waits until the rows that are pending now are visible.
    pub async fn flush_writes(&self, table: &str) -> Result<FlushResponse> {
        self.flush_selected_writes(table, FlushParameters::default()).await
    }

    /// As [`Self::flush_writes`], for the writes that `parameters` select.
    pub async fn flush_selected_writes(
        &self,
        table: &str,
        parameters: FlushParameters,
    ) -> Result<FlushResponse> {
        self.connection.fetch_json(self.create_post(table, "flush").query(&parameters)).await
    }

    pub async fn delete(
        &self,
        table: &str,
        ids: Vec<RowId>,
        idempotency_key: Option<&str>,
    ) -> Result<DeleteResponse> {
        let request =
            self.create_post(table, "delete").json(&DeleteRequest { ids: Some(ids), filter: None });
        self.connection.write(request, idempotency_key).await
    }

    pub async fn delete_matching_rows(
        &self,
        table: &str,
        filter: String,
        parameters: ChangeParameters,
        idempotency_key: Option<&str>,
    ) -> Result<DeleteResponse> {
        let request = self.create_post(table, "delete").query(&parameters);
        let request = request.json(&DeleteRequest { ids: None, filter: Some(filter) });
        self.connection.write(request, idempotency_key).await
    }

    pub async fn update_rows(
        &self,
        table: &str,
        request: &UpdateRequest,
        parameters: ChangeParameters,
        idempotency_key: Option<&str>,
    ) -> Result<UpdateResponse> {
        let request = self.create_post(table, "update").query(&parameters).json(request);
        self.connection.write(request, idempotency_key).await
    }

    pub async fn search(&self, table: &str, request: &SearchRequest) -> Result<SearchResponse> {
        self.connection.fetch_json(self.create_post(table, "search").json(request)).await
    }

    /// Has no deadline.
    pub async fn calibrate_table(
        &self,
        table: &str,
        request: &CalibrateRequest,
    ) -> Result<CalibrateResponse> {
        self.connection.fetch_json(self.create_post(table, "calibrate").json(request)).await
    }

    pub async fn search_batch(
        &self,
        table: &str,
        request: &BatchSearchRequest,
    ) -> Result<BatchSearchResponse> {
        self.connection.fetch_json(self.create_post(table, "search-batch").json(request)).await
    }

    /// The live rows with the request's ids.
    pub async fn get_rows(&self, table: &str, request: &GetRequest) -> Result<GetResponse> {
        self.connection.fetch_json(self.create_post(table, "get").json(request)).await
    }

    /// Has no deadline.
    pub async fn count_rows(&self, table: &str, request: &CountRequest) -> Result<CountResponse> {
        self.connection.fetch_json(self.create_post(table, "count").json(request)).await
    }

    /// Returns one page.
    pub async fn scan_rows(&self, table: &str, request: &ScanRequest) -> Result<ScanResponse> {
        self.connection.fetch_json(self.create_post(table, "scan").json(request)).await
    }

    pub async fn request_rebuild(&self, table: &str) -> Result<RebuildResponse> {
        self.connection.write(self.create_post(table, "rebuild"), None).await
    }

    pub async fn collect_garbage(&self, table: &str) -> Result<GcResponse> {
        self.connection.fetch_json(self.create_post(table, "gc")).await
    }

    /// Rewrites the data files without their deleted rows, with one request for each part, and passes
    /// the report so far to `observe` after each. [`Self::get_purge_status`] follows the later steps.
    pub async fn purge_table(
        &self,
        table: &str,
        keep_extension_parameters: bool,
        observe: impl Fn(&PurgeResponse),
    ) -> Result<PurgeResponse> {
        let mut report = PurgeResponse { next_cursor: Some("start".into()), ..Default::default() };
        while let cursor @ Some(_) = report.next_cursor.take() {
            let parameters = PurgeRequest { cursor, wait: false, keep_extension_parameters };
            let request = self.create_post(table, "purge").query(&parameters);
            report.add_part(self.connection.fetch_json(request).await?);
            observe(&report);
        }
        Ok(report)
    }

    pub async fn get_purge_status(&self, table: &str) -> Result<PurgeStatus> {
        self.connection.fetch_json(self.create_get(&["v1", "tables", table, "purge"])).await
    }

    /// Checks every object that a retained snapshot references, with one request for each part.
    pub async fn verify_table(&self, table: &str) -> Result<VerifyResponse> {
        self.verify_table_with_progress(table, |_| ()).await
    }

    /// As [`Self::verify_table`], and passes the report so far to `observe` after each part.
    pub async fn verify_table_with_progress(
        &self,
        table: &str,
        observe: impl Fn(&VerifyResponse),
    ) -> Result<VerifyResponse> {
        let mut report = VerifyResponse { next_cursor: Some("start".into()), ..Default::default() };
        while let cursor @ Some(_) = report.next_cursor.take() {
            let request = self.create_post(table, "verify").query(&VerifyRequest { cursor });
            let mut part: VerifyResponse = self.connection.fetch_json(request).await?;
            part.problems.retain(|problem| !report.problems.contains(problem));
            report.problems.extend(part.problems);
            report.checked_object_count += part.checked_object_count;
            report.snapshot = part.snapshot;
            report.next_cursor =
                part.next_cursor.filter(|_| report.problems.len() < MAX_PROBLEM_COUNT);
            observe(&report);
        }
        Ok(report)
    }

    /// Makes a backup or a copy writable, after a check that it is complete.
    pub async fn activate_table(
        &self,
        table: &str,
        request: ActivateRequest,
    ) -> Result<ActivateResponse> {
        self.connection.run_job(self.create_post(table, "activate").query(&request)).await
    }

    /// `to` is another store: an absolute path on the node, or an `s3://` URL.
    pub async fn back_up_table(&self, table: &str, to: String) -> Result<BackupResponse> {
        self.connection.run_job(self.create_post(table, "backup").json(&BackupRequest { to })).await
    }

    /// Returns when the version is visible.
    pub async fn sync_table(&self, table: &str, request: &SyncRequest) -> Result<SyncResponse> {
        self.connection.run_job(self.create_post(table, "sync").json(request)).await
    }

    pub async fn detach_source(&self, table: &str) -> Result<TableStatus> {
        let segments = ["v1", "tables", table, "sync"];
        self.connection.write(self.connection.create_request(Method::DELETE, &segments), None).await
    }

    pub async fn list_snapshots(
        &self,
        table: &str,
        request: &ListSnapshotsRequest,
    ) -> Result<SnapshotList> {
        let request = self.create_get(&["v1", "tables", table, "snapshots"]).query(request);
        self.connection.fetch_json(request).await
    }

    /// One page of a snapshot's data files, with their deleted positions.
    pub async fn list_files(&self, table: &str, request: &ListFilesRequest) -> Result<FileList> {
        let request = self.create_get(&["v1", "tables", table, "files"]).query(request);
        self.connection.fetch_json(request).await
    }

    /// One page of the Parquet files under a prefix of the store.
    pub async fn list_store_files(&self, request: &ListStoreFilesRequest) -> Result<StoreFileList> {
        self.connection.fetch_json(self.create_get(&["v1", "store", "files"]).query(request)).await
    }

    pub async fn sample_rows(&self, table: &str, request: &SampleRequest) -> Result<Sample> {
        let request = self.create_get(&["v1", "tables", table, "sample"]).query(request);
        self.connection.fetch_json(request).await
    }

    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        self.connection.fetch_json(self.create_get(&["v1", "cluster"])).await
    }

    /// Declares that a node of [`PurgeStatus::waiting_nodes`] is gone for good.
    pub async fn release_node(&self, request: &ReleasedNode) -> Result<ReleasedNode> {
        let call = self.connection.create_request(Method::POST, &["v1", "cluster", "release-node"]);
        self.connection.fetch_json(call.json(request)).await
    }

    pub async fn has_index_node(&self) -> Result<bool> {
        let nodes = self.get_cluster_status().await?.nodes;
        Ok(nodes.iter().any(|node| node.roles.iter().any(|role| role == "index")))
    }

    /// Whether this node is up and should get traffic. Never retries.
    pub async fn is_ready(&self) -> bool {
        self.connection.fetch_once(self.create_get(&["readyz"])).await.is_ok()
    }

    /// This node's metrics as Prometheus text.
    pub async fn get_metrics(&self) -> Result<String> {
        let text = self.connection.fetch(self.create_get(&["metrics"])).await?;
        Ok(String::from_utf8_lossy(&text).into_owned())
    }

    /// Affects this node only.
    pub async fn set_store_latency(&self, profile: LatencyProfile) -> Result<()> {
        let request = self.connection.create_request(Method::PUT, &["v1", "node", "latency"]);
        self.connection.fetch(request.json(&StoreLatency { profile })).await.map(drop)
    }

    /// Replaces this node's faults. The node must run with `--allow-fault-injection`.
    pub async fn set_faults(&self, faults: &Faults) -> Result<()> {
        let request = self.connection.create_request(Method::PUT, &["v1", "node", "faults"]);
        self.connection.fetch(request.json(faults)).await.map(drop)
    }

    fn create_get(&self, segments: &[&str]) -> RequestBuilder {
        self.connection.create_request(Method::GET, segments)
    }

    fn create_write(&self, table: &str, call: &str) -> RequestBuilder {
        let request = self.create_post(table, call).query(&self.write_parameters);
        match self.seen_snapshot {
            Some(snapshot) => request.header(SEEN_SNAPSHOT_HEADER, snapshot),
            None => request,
        }
    }

    fn create_post(&self, table: &str, call: &str) -> RequestBuilder {
        self.connection.create_request(Method::POST, &["v1", "tables", table, call])
    }
}

fn attach_rows(request: RequestBuilder, format: RowFormat, body: Bytes) -> RequestBuilder {
    request.header(CONTENT_TYPE, format.get_content_type()).body(body)
}
