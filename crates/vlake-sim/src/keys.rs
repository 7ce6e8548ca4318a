//! Checks the idempotency keys of a run against its log.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use vlake_core::SnapshotId;
use vlake_storage::Store;
use xxhash_rust::xxh3::xxh3_128;

use crate::Simulation;
use crate::history::History;

/// The snapshot and the path of each log entry that has committed a key, in log order.
pub type KeyCommits = BTreeMap<String, Vec<(SnapshotId, String)>>;

impl Simulation {
    pub(crate) fn generate_key(&self) -> String {
        let key = format!("{:x}", self.world.environment.generate_id());
        self.world.history.lock().keys.push(key.clone());
        key
    }

    /// Attributes the latest refusal to `key`.
    pub(crate) fn record_refused_key(&self, key: Option<String>) {
        let mut history = self.world.history.lock();
        history.refusals.last_mut().expect("the call has recorded its refusal").key = key;
    }

    /// A command stores the hash of its key, followed by that of its content. A later checkpoint may
    /// repeat only the first of them. `entry_paths` has all log entries.
    pub(crate) async fn find_key_commits(
        &self,
        entry_paths: &BTreeMap<SnapshotId, String>,
    ) -> KeyCommits {
        let keys = self.world.history.lock().keys.clone();
        let keys: FxHashMap<Vec<u8>, &String> =
            keys.iter().map(|key| (xxh3_128(key.as_bytes()).to_be_bytes().into(), key)).collect();
        let (mut commits, mut content_hashes) = (KeyCommits::new(), BTreeMap::new());
        for (snapshot, path) in entry_paths {
            let content = self.get_store().get(path).await.expect("the entry was just listed");
            for bytes in content.windows(size_of::<u128>() + size_of::<u64>()) {
                let (key_hash, content_hash) = bytes.split_at(size_of::<u128>());
                let Some(&key) = keys.get(key_hash) else { continue };
                if content_hashes.entry(key).or_insert_with(|| content_hash.to_vec())
                    == content_hash
                {
                    commits.entry(key.clone()).or_default().push((*snapshot, path.clone()));
                }
            }
        }
        metrics::counter!("committed_keys").increment(commits.len() as u64);
        commits
    }
}

impl History {
    /// A later table ignores the keys in a damaged entry of a dropped one.
    pub(crate) fn check_single_commits(&self, key_commits: &KeyCommits) -> Result<()> {
        for (key, commits) in key_commits {
            for ((first, path), (second, _)) in commits.iter().zip(&commits[1..]) {
                let has_drop = self.drops.iter().any(|(id, _)| (first..second).contains(&id));
                ensure!(
                    has_drop && self.damaged_paths.contains(path),
                    "key {key} has committed in snapshots {first} and {second}"
                );
            }
        }
        Ok(())
    }
}
