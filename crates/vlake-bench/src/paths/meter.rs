//! Measures one kind of search with closed-loop clients: its rate, store reads and recall.

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use serde::Serialize;
use vlake_client::{BatchSearchRequest, RowId};
use vlake_core::Environment;
use vlake_node::Node;
use vlake_workload::{Dataset, QueryClass, Vectors};

use crate::embedded::{self, TABLE};

const QUERY_COUNT: usize = 10_000;
const RECALL_QUERY_COUNT: usize = 200;

#[derive(clap::Args)]
pub struct MeterArguments {
    /// The number of the node's threads. Twice as many searches are in flight.
    #[arg(long, default_value = "4")]
    pub threads: NonZeroUsize,
    /// The length of each measurement, which follows an untimed run of the same length.
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    /// Runs only the measurements whose name contains this text. May be repeated.
    #[arg(long, value_name = "TEXT")]
    only: Vec<String>,
}

#[derive(Serialize)]
pub struct Measurement {
    name: String,
    qps: f64,
    mean_latency_ms: f64,
    mean_read_count: f64,
    recall: f64,
}

/// The exact results of the first queries on one snapshot, nearest first.
pub struct ExactResults(Vec<Vec<RowId>>);

pub struct Meter<'a> {
    arguments: &'a MeterArguments,
    environment: Environment,
    queries: Arc<Vectors>,
    pub measurements: Vec<Measurement>,
}

impl<'a> Meter<'a> {
    pub fn new(
        arguments: &'a MeterArguments,
        environment: &Environment,
        dataset: &Dataset,
    ) -> Self {
        let queries = Arc::new(dataset.read_queries(QueryClass::InDistribution, QUERY_COUNT));
        Self { arguments, environment: environment.clone(), queries, measurements: Vec::new() }
    }

    pub fn is_selected(&self, name: &str) -> bool {
        let only = &self.arguments.only;
        only.is_empty() || only.iter().any(|text| name.contains(text))
    }

    pub async fn search_exactly(&self, node: &Node, k: usize) -> Result<ExactResults> {
        let request =
            BatchSearchRequest { exact: true, ..BatchSearchRequest::new([Vec::new()], k) };
        Ok(ExactResults(self.search_first_queries(node, request).await?))
    }

    /// `template` has one placeholder for each vector of a call.
    pub async fn measure_searches(
        &mut self,
        name: &str,
        node: &Node,
        template: &BatchSearchRequest,
        expected: &ExactResults,
    ) -> Result<()> {
        if !self.is_selected(name) {
            return Ok(());
        }
        let client_count = 2 * self.arguments.threads.get();
        let duration = Duration::from_secs(self.arguments.seconds);
        let run_clients = || {
            try_join_all((0..client_count).map(|client| {
                let first_query = client * self.queries.nrows() / client_count;
                let (node, queries) = (node.clone(), self.queries.clone());
                let client = run_client(node, queries, first_query, template.clone(), duration);
                self.environment.spawn_scoped(client)
            }))
        };
        run_clients().await?;
        let start = Instant::now();
        let (call_counts, read_counts): (Vec<u64>, Vec<u64>) =
            run_clients().await?.into_iter().unzip();
        let (seconds, call_count) =
            (start.elapsed().as_secs_f64(), call_counts.iter().sum::<u64>() as f64);
        let query_count = call_count * template.vectors.len() as f64;
        let measurement = Measurement {
            name: name.to_owned(),
            qps: query_count / seconds,
            mean_latency_ms: 1e3 * seconds * client_count as f64 / call_count,
            mean_read_count: read_counts.iter().sum::<u64>() as f64 / query_count,
            recall: self.measure_recall(node, template, expected).await?,
        };
        let Measurement { qps, mean_latency_ms, mean_read_count, recall, .. } = measurement;
        eprintln!(
            "{name:<44}{qps:>8.0}/s {mean_latency_ms:>9.2} ms a call {mean_read_count:>7.1} reads, recall {recall:.3}"
        );
        self.measurements.push(measurement);
        Ok(())
    }

    async fn measure_recall(
        &self,
        node: &Node,
        template: &BatchSearchRequest,
        expected: &ExactResults,
    ) -> Result<f64> {
        let results = self.search_first_queries(node, template.clone()).await?;
        let (mut found_count, mut expected_count) = (0, 0);
        for (ids, expected_ids) in results.iter().zip(&expected.0) {
            let expected_ids: HashSet<_> = expected_ids.iter().take(template.k).collect();
            found_count += ids.iter().filter(|id| expected_ids.contains(id)).count();
            expected_count += expected_ids.len();
        }
        Ok(found_count as f64 / expected_count as f64)
    }

    async fn search_first_queries(
        &self,
        node: &Node,
        mut request: BatchSearchRequest,
    ) -> Result<Vec<Vec<RowId>>> {
        let queries: Vec<_> = self.queries.outer_iter().take(RECALL_QUERY_COUNT).collect();
        let mut ids = Vec::new();
        for batch in queries.chunks(RECALL_QUERY_COUNT / 4) {
            request.vectors = batch.iter().map(|query| query.to_vec().into()).collect();
            let search = || node.search_batch(TABLE, request.clone());
            for results in embedded::retry_refusals(search).await?.results {
                ids.push(results.into_iter().map(|result| result.id).collect());
            }
        }
        Ok(ids)
    }
}

/// Returns the number of calls, and of the store reads that they waited for.
async fn run_client(
    node: Node,
    queries: Arc<Vectors>,
    first_query: usize,
    template: BatchSearchRequest,
    duration: Duration,
) -> Result<(u64, u64)> {
    let (start, mut call_count, mut read_count) = (Instant::now(), 0, 0);
    let mut vectors =
        (first_query..).map(|index| queries.row(index % queries.nrows()).to_vec().into());
    while start.elapsed() < duration {
        let mut request = template.clone();
        request.vectors = vectors.by_ref().take(template.vectors.len()).collect();
        let stats = if let [_] = request.vectors[..] {
            let vector = request.vectors.remove(0);
            let request = request.create_search(vector);
            embedded::retry_refusals(|| node.search(TABLE, request.clone())).await?.stats
        } else {
            embedded::retry_refusals(|| node.search_batch(TABLE, request.clone())).await?.stats
        };
        (call_count, read_count) = (call_count + 1, read_count + stats.storage_read_count);
        // A warm search never waits, so this task would keep the thread to itself.
        tokio::task::yield_now().await;
    }
    Ok((call_count, read_count))
}
