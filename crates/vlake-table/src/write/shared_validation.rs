//! Spreads the validation of a registration's files over the ingest nodes. See journal/import.md.
//!
//! A peer only saves time. If it fails or is late, the registering node validates the file itself, so
//! every error is that node's.

use std::collections::VecDeque;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{self, FutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::Result;
use vlake_storage::StallMonitor;

use super::Writer;
use crate::InputRules;

/// A smaller registration depends on no other node.
pub(super) const MIN_SHARED_FILE_COUNT: usize = 4;
/// A peer is late after this time, and after `HEDGE_FACTOR` times the longest validation so far.
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(1);
const HEDGE_FACTOR: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct ValidationRequest {
    /// Canonical.
    path: String,
    settings: TableSettings,
    skips_null_vectors: bool,
    rejects_field_ids: bool,
}

impl ValidationRequest {
    pub(super) fn new(rules: &InputRules, path: &str) -> Self {
        let InputRules { skips_null_vectors, rejects_field_ids, .. } = *rules;
        let (path, settings) = (path.to_owned(), rules.settings.clone());
        Self { path, settings, skips_null_vectors, rejects_field_ids }
    }
}

/// The other nodes that can validate files.
#[async_trait]
pub trait ValidationPeers: Send + Sync + 'static {
    /// In an order that depends on `key`.
    fn list_addresses(&self, key: u64) -> Vec<String>;

    /// Runs [`Writer::validate_for_peer`] on that node. It may never return.
    async fn validate_file(&self, address: &str, request: &ValidationRequest) -> Result<DataFile>;
}

impl Writer {
    pub fn with_validation_peers(self, peers: impl ValidationPeers) -> Self {
        Self { validation_peers: Some(Box::new(peers)), ..self }
    }

    pub async fn validate_for_peer(&self, request: ValidationRequest) -> Result<DataFile> {
        let ValidationRequest { path, settings, skips_null_vectors, rejects_field_ids } = request;
        let mut rules = InputRules {
            options: self.options.clone(),
            skips_null_vectors,
            rejects_field_ids,
            ..InputRules::new(settings)
        };
        rules.options.max_decoded_size_bytes = u64::MAX;
        let monitor = StallMonitor::new(self.store.clone());
        self.run_monitored(&monitor, &path, || self.validate_file(&self.store, &rules, &path, None))
            .await
    }
}

/// Gives each file of one registration to the node that has a free slot first.
pub(super) struct ValidationSlots {
    /// The address of each free slot's peer, or `None` for this node.
    free_slots: Mutex<VecDeque<Option<String>>>,
    /// One for each of `free_slots`.
    slot_permits: Semaphore,
    /// Also bounds the validations that this node takes over.
    local_permits: Semaphore,
    slot_count: usize,
    max_duration: Mutex<Option<Duration>>,
}

impl ValidationSlots {
    pub fn new(peer_addresses: Vec<String>, slots_per_node: usize) -> Self {
        let nodes = Vec::from_iter([None].into_iter().chain(peer_addresses.into_iter().map(Some)));
        let slot_count = nodes.len() * slots_per_node;
        Self {
            free_slots: Mutex::new(nodes.into_iter().cycle().take(slot_count).collect()),
            slot_permits: Semaphore::new(slot_count),
            local_permits: Semaphore::new(slots_per_node),
            slot_count,
            max_duration: Mutex::default(),
        }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// A slot whose peer has failed or was late is not used again.
    pub async fn run_validation<T, Remote: Future<Output = Result<T>>>(
        &self,
        validate_locally: impl Future<Output = Result<T>>,
        validate_on_peer: impl FnOnce(String) -> Remote,
    ) -> Result<T> {
        self.slot_permits.acquire().await.expect("the semaphore is never closed").forget();
        let slot = self.free_slots.lock().pop_front().expect("each permit has a slot");
        let started_at = Instant::now();
        let local = async {
            let _permit = self.local_permits.acquire().await;
            validate_locally.await
        };
        let result = match slot.clone() {
            None => local.await,
            Some(address) => {
                let mut remote = Box::pin(validate_on_peer(address));
                tokio::select! {
                    biased;
                    result = &mut remote => match result {
                        Ok(file) => Ok(file),
                        Err(_) => return local.await,
                    },
                    () = self.wait_until_late(started_at) => {
                        let remote = remote.then(async |result| match result {
                            Ok(file) => Ok(file),
                            Err(_) => future::pending().await,
                        });
                        return future::select(Box::pin(remote), Box::pin(local)).await.factor_first().0;
                    }
                }
            }
        };
        let mut max_duration = self.max_duration.lock();
        *max_duration = max_duration.max(Some(started_at.elapsed()));
        self.free_slots.lock().push_back(slot);
        self.slot_permits.add_permits(1);
        result
    }

    /// The first file is this node's, so some validation ends whatever the peers do.
    async fn wait_until_late(&self, started_at: Instant) {
        loop {
            sleep(MIN_HEDGE_DELAY).await;
            if self.max_duration.lock().is_some_and(|it| started_at.elapsed() > HEDGE_FACTOR * it) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use vlake_core::Error;

    use super::*;

    /// Validates 120 files with 2 slots a node. Returns the node of each result, and the time of all.
    /// A peer's address is its behavior.
    async fn run_files(peers: &[&str], duration: Duration) -> (Vec<String>, Duration) {
        let slots = ValidationSlots::new(peers.iter().map(|it| it.to_string()).collect(), 2);
        let validate = async |node: String| {
            match &*node {
                "paused" => future::pending().await,
                "failing" => return Err(Error::unavailable("the peer has no store")),
                _ => sleep(duration).await,
            }
            Ok(node)
        };
        let started_at = Instant::now();
        let validations =
            (0..120).map(|_| slots.run_validation(validate("local".into()), validate));
        (
            join_all(validations).await.into_iter().map(Result::unwrap).collect(),
            started_at.elapsed(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_get_equal_shares_of_short_and_of_long_validations() {
        for duration in [Duration::from_millis(10), Duration::from_secs(20)] {
            let (nodes, elapsed) = run_files(&["a", "b", "c"], duration).await;
            for node in ["local", "a", "b", "c"] {
                assert_eq!(nodes.iter().filter(|it| *it == node).count(), 30);
            }
            assert_eq!(elapsed, 15 * duration);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failing_and_paused_peers_cost_at_most_the_hedge_delay() {
        let duration = Duration::from_millis(10);
        let (nodes, elapsed) = run_files(&["failing", "paused", "a"], duration).await;
        assert!(nodes.iter().all(|node| ["local", "a"].contains(&&**node)));
        assert_eq!(elapsed, MIN_HEDGE_DELAY + duration);
    }
}
