//! The health checks of a load balancer.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use vlake_client::Client;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// For each node, whether its last `/readyz` succeeded and no connection has failed since.
pub struct Readiness(Vec<AtomicBool>);

impl Readiness {
    pub fn new(node_count: usize) -> Self {
        Self((0..node_count).map(|_| true.into()).collect())
    }

    pub fn is_ready(&self, node_index: usize) -> bool {
        self.0[node_index].load(Relaxed)
    }

    pub fn record_failure(&self, node_index: usize) {
        self.0[node_index].store(false, Relaxed);
    }

    /// Never returns.
    pub async fn run_checks(&self, clients: &[Client]) {
        let check_node = async |(client, is_ready): (&Client, &AtomicBool)| loop {
            is_ready.store(timeout(CHECK_TIMEOUT, client.is_ready()).await == Ok(true), Relaxed);
            sleep(CHECK_INTERVAL).await;
        };
        join_all(clients.iter().zip(&self.0).map(check_node)).await;
    }
}
