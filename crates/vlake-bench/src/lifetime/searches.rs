//! The two kinds of search load: open-loop beside the writes, and closed-loop on an idle table.

use std::time::Duration;

use anyhow::Result;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::Xoshiro256PlusPlus;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::time::interval;
use vlake_client::SearchRequest;
use vlake_workload::Vectors;
use vlake_workload::live::{K, Latencies, QueryMix};

use super::cluster::Cluster;
use crate::embedded::{TABLE, search_query};

/// What the searches beside one day's writes saw.
#[derive(Default, Serialize)]
pub struct LiveSearches {
    pub search_count: u64,
    pub p99_ms: f64,
    /// Refusals included.
    pub error_count: u64,
    pub store_read_count: u64,
    /// The most of any query node at any time.
    pub max_index_memory_bytes: u64,
    pub max_disk_bytes: u64,
}

/// Sends `rate` searches a second until `writes` ends. Latency counts from the scheduled time.
pub async fn search_during<T>(
    cluster: &Cluster,
    queries: &QueryMix,
    rng: &mut Xoshiro256PlusPlus,
    rate: f64,
    writes: impl Future<Output = T>,
) -> (LiveSearches, T) {
    let (mut report, mut latencies) = (LiveSearches::default(), Latencies::default());
    let (mut ticks, mut writes) = (interval(Duration::from_secs_f64(1.0 / rate)), Box::pin(writes));
    let (mut searches, mut output) = (FuturesUnordered::new(), None);
    let mut nodes = cluster.query_nodes.iter().zip(&cluster.disk_caches).cycle();
    loop {
        tokio::select! {
            value = &mut writes, if output.is_none() => output = Some(value),
            due_at = ticks.tick(), if output.is_none() => {
                let (node, disk_cache) = nodes.next().expect("there is a query node");
                let usage = node.get_query_engine().get_memory_usage();
                report.max_index_memory_bytes =
                    report.max_index_memory_bytes.max(usage.get_total_bytes());
                report.max_disk_bytes = report.max_disk_bytes.max(disk_cache.get_used_bytes());
                let (node, request) = (node.clone(), SearchRequest::new(queries.sample_query(rng).1, K));
                searches.push(tokio::spawn(async move {
                    (node.search(TABLE, request).await, due_at.elapsed())
                }));
            }
            Some(outcome) = searches.next() => {
                let (result, latency) = outcome.expect("a search does not panic");
                latencies.record(latency);
                report.search_count += 1;
                match result {
                    Ok(response) => report.store_read_count += response.stats.storage_read_count,
                    Err(_) => report.error_count += 1,
                }
            }
            else => break,
        }
    }
    report.p99_ms = latencies.summarize().p99_ms;
    (report, output.expect("the loop ends after the writes"))
}

/// The means over a fixed set of queries.
#[derive(Clone, Copy, Serialize)]
pub struct SearchCost {
    /// Of the whole process, in which nothing else runs meanwhile.
    pub cpu_ms: f64,
    pub scanned_row_count: f64,
    pub store_read_count: u64,
}

/// Returns the cost, and the ids of each query's results.
pub async fn measure_cost(
    cluster: &Cluster,
    queries: &Vectors,
    concurrency: usize,
) -> Result<(SearchCost, Vec<Vec<i64>>)> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let started_at = read_cpu_time()?;
    let nodes = cluster.query_nodes.iter().cycle().take(queries.nrows()).enumerate();
    let searches = stream::iter(nodes).map(|(index, node)| search_query(node, queries, index));
    let (ids, stats): (Vec<_>, Vec<_>) = searches.buffered(concurrency).try_collect().await?;
    let count = queries.nrows() as f64;
    let cost = SearchCost {
        cpu_ms: 1e3 * (read_cpu_time()? - started_at).as_secs_f64() / count,
        scanned_row_count: stats.iter().map(|it| it.scanned_row_count).sum::<u64>() as f64 / count,
        store_read_count: stats.iter().map(|it| it.storage_read_count).sum(),
    };
    Ok((cost, ids))
}
