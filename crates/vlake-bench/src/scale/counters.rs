//! The counters of the query nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::Host;

const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// By the metric's name with its labels.
pub type Counts = BTreeMap<String, f64>;

/// By the node's address. A node that does not answer has none.
pub struct Counters(BTreeMap<String, Counts>);

/// A histogram's sum and count are counters too.
fn is_counter(sample_name: &str) -> bool {
    let name = sample_name.split('{').next().unwrap_or_default();
    ["_total", "_seconds_sum", "_seconds_count"].iter().any(|suffix| name.ends_with(suffix))
}

impl Counters {
    pub async fn read(host: &Host<'_>, addresses: &[String]) -> Self {
        let read_node = async |address: &String| {
            let client = host.create_client(address).ok()?;
            let text = timeout(READ_TIMEOUT, client.get_metrics()).await.ok()?.ok()?;
            let samples = text.lines().filter_map(|line| line.rsplit_once(' '));
            let counts = samples
                .filter(|(name, _)| !name.starts_with('#') && is_counter(name))
                .filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?)));
            Some((address.clone(), counts.collect()))
        };
        Self(join_all(addresses.iter().map(read_node)).await.into_iter().flatten().collect())
    }

    /// The increase of each counter on each node. One that a restart has reset is left out.
    fn list_increases(&self, earlier: &Self) -> Vec<(&String, &String, f64)> {
        let mut increases = Vec::new();
        for (address, counts) in &self.0 {
            let Some(earlier_counts) = earlier.0.get(address) else { continue };
            for (name, count) in counts {
                increases.push((address, name, count - earlier_counts.get(name).unwrap_or(&0.0)));
            }
        }
        increases.retain(|(_, _, increase)| *increase > 0.0);
        increases
    }

    /// Over all nodes.
    pub fn sum_increases(&self, earlier: &Self) -> Counts {
        let mut sums = Counts::new();
        for (_, name, increase) in self.list_increases(earlier) {
            *sums.entry(name.clone()).or_default() += increase;
        }
        sums
    }

    /// By address.
    pub fn compute_cpu_seconds(&self, earlier: &Self) -> BTreeMap<String, f64> {
        let increases = self.list_increases(earlier).into_iter();
        let increases = increases.filter(|(_, name, _)| *name == "process_cpu_seconds_total");
        increases.map(|(address, _, seconds)| (address.clone(), seconds)).collect()
    }
}
