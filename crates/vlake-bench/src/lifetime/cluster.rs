//! One zone of the production cluster, with every size scaled like the table.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{DiskCache, InstrumentedStore, RequestKind, Store};

use super::{Arguments, PRODUCTION_ROW_COUNT};

/// One zone of docs/sizing.md.
const ZONE_NODE_COUNT: f64 = 8.0;
/// The index's share of 128 GiB.
const NODE_INDEX_MEMORY_BYTES: f64 = 90e9;
const NODE_DISK_BYTES: f64 = 2e12;

/// A day takes seconds, so no commit waits for the next delta, and garbage goes within days.
const DELTA_INTERVAL: Duration = Duration::from_millis(10);
const STAGING_GRACE: Duration = Duration::from_secs(30);

pub struct Cluster {
    pub query_nodes: Vec<Node>,
    pub disk_caches: Vec<DiskCache>,
    /// For the index on each query node.
    pub memory_bytes: usize,
    /// Has the ingest and index roles.
    pub writer: Node,
    writer_store: Arc<InstrumentedStore>,
}

impl Cluster {
    /// The query nodes run on the calling runtime, and the writer on `writer_runtime`.
    pub async fn start(
        arguments: &Arguments,
        store: Arc<dyn Store>,
        cache_directory: &Path,
        writer_runtime: &Handle,
    ) -> Result<Self> {
        let network = LocalNetwork::new();
        let scale = arguments.rows as f64 / PRODUCTION_ROW_COUNT;
        let node_scale = scale * ZONE_NODE_COUNT / arguments.query_nodes.get() as f64;
        let memory_bytes =
            (NODE_INDEX_MEMORY_BYTES * node_scale * arguments.memory_factor) as usize;

        let environment = Environment::for_system(arguments.threads.get());
        let disk_bytes = (NODE_DISK_BYTES * node_scale) as u64;
        let disk_caches =
            open_disk_caches(cache_directory, arguments.query_nodes.get(), disk_bytes)?;
        let mut query_nodes = Vec::new();
        for (index, disk_cache) in disk_caches.iter().enumerate() {
            let address = format!("query:{index}");
            let mut options = create_options(&address, &[Role::Query], scale);
            options.disk_cache = Some(disk_cache.clone());
            options.query.max_index_bytes = memory_bytes;
            let transport = network.create_transport(&environment, &address);
            query_nodes
                .push(Node::start(environment.clone(), store.clone(), transport, options).await?);
        }

        let environment = Environment::for_system(arguments.index_threads.get());
        let writer_store = Arc::new(InstrumentedStore::new(store, environment.clone()));
        let options = create_options("writer:0", &[Role::Ingest, Role::Index], scale);
        let store = writer_store.clone();
        let start = async move {
            let transport = network.create_transport(&environment, "writer:0");
            Node::start(environment, store, transport, options).await
        };
        let writer = writer_runtime.spawn(start).await??;
        Ok(Self { query_nodes, disk_caches, memory_bytes, writer, writer_store })
    }

    /// Data files and index objects.
    pub fn count_written_bytes(&self) -> u64 {
        let kinds = [RequestKind::Put, RequestKind::PutIfAbsent, RequestKind::UploadPiece];
        kinds.map(|kind| self.writer_store.get_totals(kind).size_bytes).iter().sum()
    }
}

/// A cache takes a share of the process's limit on open files, so each sees only its part of that limit.
fn open_disk_caches(directory: &Path, count: usize, size_bytes: u64) -> Result<Vec<DiskCache>> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum.map(|it| it / count as u64), maximum })?;
    let open_cache = |index: usize| DiskCache::open(&directory.join(index.to_string()), size_bytes);
    let caches = (0..count).map(open_cache).collect::<Result<_, _>>()?;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(caches)
}

fn create_options(address: &str, roles: &[Role], scale: f64) -> NodeOptions {
    let scale_size = |size: &mut u64| *size = (*size as f64 * scale) as u64;
    let mut options = NodeOptions::new(address, roles, 8 << 30);
    options.cluster.zone = Some("a".into());
    // Its bursts would otherwise count in the CPU time of the few searches of a day.
    options.query.monitor_cpu_share *= scale;
    options.catalog.staging_grace = STAGING_GRACE;
    options.indexer.delta_interval = DELTA_INTERVAL;
    scale_size(&mut options.indexer.max_merge_size_bytes);
    scale_size(&mut options.indexer.max_tombstone_count);
    scale_size(&mut options.indexer.build.local_spill_size_bytes);
    options
}
