//! One node without HTTP.
#![allow(unused)]

use std::sync::Arc;

use bytes::Bytes;
use vlake_api::*;
use vlake_cluster::{Cluster, ClusterOptions, Role, Transport};
use vlake_core::{Environment, Result};
use vlake_storage::Store;

/// Gets the fields `catalog`, `table`, `indexer`, `query` and `disk_cache` as those crates land.
#[derive(Clone)]
pub struct NodeOptions {
    pub address: String,
    pub roles: Vec<Role>,
    pub cluster: ClusterOptions,
}

impl NodeOptions {
    /// Production settings, with `memory_limit_bytes` split among the components.
    pub fn new(address: &str, roles: &[Role], memory_limit_bytes: usize) -> Self {
        todo!()
    }

    /// Lowers sizes and intervals, so that a few thousand rows reach every code path in seconds.
    pub fn with_small_thresholds(self) -> Self {
        todo!()
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Node {}

impl Node {
    /// Joins the cluster and starts the background tasks. The node answers at once.
    pub async fn start(
        environment: Environment,
        store: Arc<dyn Store>,
        transport: Arc<dyn Transport>,
        options: NodeOptions,
    ) -> Result<Self> {
        todo!()
    }

    /// True once the node has loaded its shards, until it drains.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub async fn wait_until_ready(&self) {
        todo!()
    }

    /// Returns when other nodes have loaded this node's shards. The node keeps answering.
    pub async fn drain(&self) {
        todo!()
    }

    /// Leaves the cluster and ends the background tasks.
    pub async fn stop(&self) {
        todo!()
    }

    /// Fails with `Overloaded` if a search would be refused. Cheaper than parsing one.
    pub fn check_search_admission(&self) -> Result<()> {
        todo!()
    }

    pub fn get_cluster(&self) -> &Cluster {
        todo!()
    }

    pub fn get_cluster_status(&self) -> ClusterStatus {
        todo!()
    }

    pub async fn create_table(
        &self,
        request: CreateTableRequest,
        idempotency_key: Option<String>,
    ) -> Result<TableStatus> {
        todo!()
    }

    pub async fn list_tables(&self) -> Result<Vec<String>> {
        todo!()
    }

    pub async fn drop_table(
        &self,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<DeleteResponse> {
        todo!()
    }

    pub async fn get_table_status(&self, table: &str) -> Result<TableStatus> {
        todo!()
    }

    pub async fn append(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        todo!()
    }

    pub async fn upsert(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        todo!()
    }

    pub async fn add_files(
        &self,
        table: &str,
        paths: Vec<String>,
        idempotency_key: Option<String>,
    ) -> Result<WriteResponse> {
        todo!()
    }

    pub async fn delete(
        &self,
        table: &str,
        ids: Vec<RowId>,
        idempotency_key: Option<String>,
    ) -> Result<DeleteResponse> {
        todo!()
    }

    pub async fn search(&self, table: &str, request: SearchRequest) -> Result<SearchResponse> {
        todo!()
    }

    pub async fn search_batch(
        &self,
        table: &str,
        request: BatchSearchRequest,
    ) -> Result<BatchSearchResponse> {
        todo!()
    }

    pub async fn request_rebuild(
        &self,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<RebuildResponse> {
        todo!()
    }

    pub async fn collect_garbage(&self, table: &str) -> Result<GcResponse> {
        todo!()
    }

    pub async fn verify_table(&self, table: &str) -> Result<VerifyResponse> {
        todo!()
    }

    pub async fn list_snapshots(
        &self,
        table: &str,
        request: ListSnapshotsRequest,
    ) -> Result<SnapshotList> {
        todo!()
    }

    pub async fn list_files(&self, table: &str, request: ListFilesRequest) -> Result<FileList> {
        todo!()
    }

    pub async fn sample_rows(&self, table: &str, request: SampleRequest) -> Result<Sample> {
        todo!()
    }
}
