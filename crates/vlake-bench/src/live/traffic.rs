//! The store requests and peer calls of a local cluster, from its nodes' metrics.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::cluster::LocalCluster;

const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;

/// Each node's labelled counters, by metric name and label value.
pub struct Counters {
    read_at: Instant,
    nodes: Vec<BTreeMap<(String, String), f64>>,
}

/// Events a second.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Rate {
    total: f64,
    busiest_node: f64,
}

#[derive(Serialize)]
pub struct Traffic {
    /// By request kind.
    store_requests: BTreeMap<String, Rate>,
    /// The reads that found no object. Nearly all are freshness probes.
    store_misses: BTreeMap<String, Rate>,
    /// The requests' price on S3 Standard in us-east-1.
    dollars_per_month: f64,
    /// Received calls and their request bytes, by service.
    peer_calls: BTreeMap<String, Rate>,
    peer_call_bytes: BTreeMap<String, Rate>,
}

impl Counters {
    /// A node that does not answer has no counters.
    pub async fn read(cluster: &LocalCluster<'_>) -> Self {
        let read_node = async |index| {
            let metrics = async { cluster.connect_node(index).ok()?.get_metrics().await.ok() };
            let metrics = tokio::time::timeout(Duration::from_secs(2), metrics).await;
            metrics.ok().flatten().unwrap_or_default().lines().filter_map(parse_counter).collect()
        };
        let nodes = futures::future::join_all((0..cluster.get_node_count()).map(read_node)).await;
        Self { read_at: Instant::now(), nodes }
    }

    fn compute_rates(&self, earlier: &Self, metric: &str) -> BTreeMap<String, Rate> {
        let seconds = (self.read_at - earlier.read_at).as_secs_f64();
        let mut rates: BTreeMap<String, Rate> = BTreeMap::new();
        for (node, earlier_node) in self.nodes.iter().zip(&earlier.nodes) {
            for (key, count) in node.iter().filter(|((name, _), _)| name == metric) {
                let node_rate = (count - earlier_node.get(key).unwrap_or(&0.0)) / seconds;
                if node_rate > 0.0 {
                    let rate = rates.entry(key.1.clone()).or_default();
                    rate.total += node_rate;
                    rate.busiest_node = rate.busiest_node.max(node_rate);
                }
            }
        }
        rates
    }

    pub fn compute_traffic(&self, earlier: &Self) -> Traffic {
        let store_requests = self.compute_rates(earlier, "vlake_store_requests_total");
        let dollars = store_requests.iter().map(|(kind, rate)| rate.total * get_price(kind));
        Traffic {
            dollars_per_month: dollars.sum::<f64>() * SECONDS_PER_MONTH,
            store_requests,
            store_misses: self.compute_rates(earlier, "vlake_store_misses_total"),
            peer_calls: self.compute_rates(earlier, "vlake_cluster_calls_total"),
            peer_call_bytes: self.compute_rates(earlier, "vlake_cluster_call_bytes_total"),
        }
    }
}

/// Parses `name{label="value"} count`.
fn parse_counter(line: &str) -> Option<((String, String), f64)> {
    let (name, rest) = line.split_once('{')?;
    let (value, count) = rest.split_once("=\"")?.1.split_once("\"} ")?;
    Some(((name.to_owned(), value.to_owned()), count.parse().ok()?))
}

/// In dollars a request.
fn get_price(kind: &str) -> f64 {
    match kind {
        "get" | "head" => 0.0004 / 1000.0,
        "put" | "put_if_absent" | "list" => 0.005 / 1000.0,
        _ => 0.0,
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = [
            ("store", &self.store_requests),
            ("miss", &self.store_misses),
            ("peer", &self.peer_calls),
        ];
        for (group, rates) in groups {
            for (name, Rate { total, busiest_node }) in rates {
                writeln!(
                    formatter,
                    "{group:<6}{name:<22}{total:>9.1}/s, {busiest_node:.1}/s on one node"
                )?;
            }
        }
        if self.store_requests.is_empty() {
            return Ok(());
        }
        let request_bytes: f64 = self.peer_call_bytes.values().map(|rate| rate.total).sum();
        writeln!(formatter, "peer request bytes  {:.1} MB/s", request_bytes / 1e6)?;
        writeln!(formatter, "request price       ${:.0} a month", self.dollars_per_month)
    }
}
