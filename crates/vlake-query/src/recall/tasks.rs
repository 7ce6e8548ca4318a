//! Spreads the searches of a measurement over the query nodes.
//!
//! A coordinator plans a wide search on one thread, holds about a kilobyte for each of its clusters, and reads the exact
//! vectors of its results. On a billion rows, one node can therefore coordinate only one conservative search at a time.

use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vlake_cluster::{Address, Role, Service};
use vlake_core::{Error, Result, SnapshotId};

use super::evaluator::Evaluator;
use crate::admission::{Context, MeasurementPriority};
use crate::fan_out::CALL_TIMEOUT;
use crate::search::Searcher;

/// The searches in flight for each thread of the cluster's query nodes. On a busy cluster each round of a search waits
/// for the background threads of its slowest owner.
const SEARCHES_PER_THREAD: usize = 2;
/// A measurement runs at most this many searches at once, unless that leaves a node fewer than the second number.
const MAX_CONCURRENT_SEARCH_COUNT: usize = 128;
const MIN_SEARCHES_PER_NODE: usize = 2;

/// The searches for one test query. Its output does not depend on the node that runs it.
pub(super) trait Task: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Output: Serialize + DeserializeOwned + Send + 'static;
    const SERVICE_NAME: &'static str;

    fn run(self, evaluator: &Evaluator<'_>) -> impl Future<Output = Result<Self::Output>> + Send;
}

#[derive(Serialize, Deserialize)]
struct TaskRequest<T> {
    table: Arc<str>,
    snapshot: SnapshotId,
    /// Selects an unpublished generation in place of the snapshot's own.
    pending_model: Option<Arc<str>>,
    priority: MeasurementPriority,
    task: T,
}

#[derive(Serialize, Deserialize)]
struct TaskReply<Output> {
    output: Output,
    read_count: u64,
    cpu_time: Duration,
}

fn create_service<T: Task>() -> Service<TaskRequest<T>, TaskReply<T::Output>> {
    Service::new(T::SERVICE_NAME)
}

pub(super) fn register_task<T: Task>(searcher: &Arc<Searcher>) {
    searcher.peers.register_handler(&create_service::<T>(), searcher, serve_task);
}

async fn serve_task<T: Task>(
    searcher: Arc<Searcher>,
    TaskRequest { table, snapshot, pending_model, priority, task }: TaskRequest<T>,
) -> Result<TaskReply<T::Output>> {
    let (context, cache) =
        (&Context::for_measurement(&searcher.resources, priority), &searcher.cache);
    let table = &cache.open_table(&table).await?;
    let view = &table.load_view(cache, snapshot).await?;
    let index = match pending_model {
        None => view.index.clone(),
        Some(path) => table.load_measured_index(cache, &path, snapshot).await?,
    };
    let index = &index.ok_or_else(|| {
        Error::unavailable(format!("node has no such generation for snapshot {snapshot}"))
    })?;
    let output = task.run(&Evaluator { searcher: &searcher, context, table, view, index }).await?;
    Ok(TaskReply { output, read_count: context.get_read_count(), cpu_time: context.get_cpu_time() })
}

pub(super) fn count_query_nodes(searcher: &Searcher) -> usize {
    searcher.peers.cluster.get_view().filter_members(Role::Query).count().max(1)
}

/// The number of tasks that a measurement runs at once.
pub(super) fn compute_task_concurrency(searcher: &Searcher) -> usize {
    let node_count = count_query_nodes(searcher);
    let max_count = MAX_CONCURRENT_SEARCH_COUNT.max(MIN_SEARCHES_PER_NODE * node_count);
    max_count.min(SEARCHES_PER_THREAD * node_count * searcher.resources.get_thread_count())
}

impl Evaluator<'_> {
    /// Consecutive values of `task_index` select different nodes. This node runs a task that fails on another.
    pub(super) async fn run_task<T: Task>(&self, task_index: usize, task: T) -> Result<T::Output> {
        let Self { searcher, context, view, index, .. } = *self;
        let Some(peer) = self.select_peer(task_index).await? else { return task.run(self).await };
        let request = TaskRequest {
            table: view.snapshot.get_table_name().into(),
            snapshot: view.snapshot.get_id(),
            pending_model: index.is_pending.then(|| index.generation.model.path.clone()),
            priority: context.get_measurement_priority(),
            task,
        };
        let service = create_service::<T>();
        match searcher.peers.call_while_reachable(&peer, &service, &request, CALL_TIMEOUT).await {
            Ok(TaskReply { output, read_count, cpu_time }) => {
                context.count_reads(read_count);
                context.add_cpu_time(cpu_time);
                Ok(output)
            }
            Err(error) => {
                tracing::debug!(%peer, %error, "measurement task failed on a peer");
                request.task.run(self).await
            }
        }
    }

    /// Returns `None` for this node. It keeps all tasks if no search of the index can be wide, so that the other nodes
    /// need not load a small table.
    async fn select_peer(&self, task_index: usize) -> Result<Option<Address>> {
        let cluster_count = self.index.load_model(self.context).await?.get_cluster_count();
        if cluster_count < self.context.resources.options.min_wide_cluster_count {
            return Ok(None);
        }
        let cluster = &self.searcher.peers.cluster;
        let members = cluster.get_view();
        let nodes = members.filter_members(Role::Query);
        let nodes = Vec::from_iter(nodes.filter(|it| it.is_reachable && !it.is_degraded));
        let address = task_index.checked_rem(nodes.len()).map(|index| &nodes[index].address);
        Ok(address.filter(|address| *address != cluster.get_address()).cloned())
    }
}
