//! Checks the idempotency keys of a run against its log.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use vlake_core::SnapshotId;
use vlake_storage::Store;
use xxhash_rust::xxh3::xxh3_128;

use crate::Simulation;
use crate::history::History;

/// The snapshot and the path of each log entry that has committed a key, in log order.
pub type KeyCommits = BTreeMap<String, Vec<(SnapshotId, String)>>;

/// The members of a log entry that hold keys. The check does not use the catalog's own decoder.
#[derive(Deserialize)]
struct Entry {
    body: Body,
}

#[derive(Deserialize)]
enum Body {
    CreateTable(Command),
    DropTable(Command),
    Commands { commands: Vec<Command> },
}

#[derive(Deserialize)]
struct Command {
    key: CommitKey,
}

#[derive(Deserialize)]
struct CommitKey {
    key: u128,
}

impl Entry {
    fn list_key_hashes(self) -> Vec<u128> {
        let commands = match self.body {
            Body::CreateTable(command) | Body::DropTable(command) => vec![command],
            Body::Commands { commands } => commands,
        };
        commands.iter().map(|command| command.key.key).collect()
    }
}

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

    /// `entry_paths` has all log entries.
    pub(crate) async fn find_key_commits(
        &self,
        entry_paths: &BTreeMap<SnapshotId, String>,
    ) -> KeyCommits {
        let keys = self.world.history.lock().keys.clone();
        let keys: FxHashMap<u128, &String> =
            keys.iter().map(|key| (xxh3_128(key.as_bytes()), key)).collect();
        let mut commits = KeyCommits::new();
        for (snapshot, path) in entry_paths {
            let content = self.get_store().get(path).await.expect("the entry was just listed");
            let hashes = match rmp_serde::from_slice::<Entry>(&content) {
                Ok(entry) => entry.list_key_hashes(),
                Err(_) if self.world.history.lock().damaged_paths.contains(path) => continue,
                Err(error) => panic!("log entry {path} does not decode: {error}"),
            };
            for key in hashes.iter().filter_map(|hash| keys.get(hash)) {
                commits.entry((*key).clone()).or_default().push((*snapshot, path.clone()));
            }
        }
        let history = self.world.history.lock();
        let has_write = history.writes.iter().any(|write| write.snapshot.is_some());
        assert!(!has_write || !commits.is_empty(), "the log has none of the clients' keys");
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
