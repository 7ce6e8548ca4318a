//! Decides whether a catalog's response is older than what a table has synced.
//!
//! The metadata files of one Iceberg table are ordered by their log and their times. Those of two tables
//! are not, because a rename writes no file: the table that gets a name may have the earlier commits.
//! So another table of the source's name needs a commit after the source's first sync, which proves that
//! its response is later than the one of that sync. Without that commit, a staged table and a dropped
//! predecessor give the same response, and both are refused.

use serde::{Deserialize, Serialize};

/// A table that was replaced earlier counts as one that no sync has seen.
const MAX_REPLACED_TABLE_COUNT: usize = 16;

/// What a sync knows about the metadata file that it is asked to apply.
pub(super) struct Observation {
    /// Of the table's UUID.
    pub table_hash: u64,
    pub file_hash: u64,
    /// Of the files in its log.
    pub ancestor_hashes: Vec<u64>,
    /// The latest time in the file and in its log. Writers have different clocks.
    pub latest_update_ms: i64,
    /// Of the table's name in its catalog, if the request states it.
    pub identifier_hash: Option<u64>,
    /// Whether the table's directory is that of the synced source.
    pub has_synced_location: bool,
    /// On the client's or the node's clock, and after the catalog's response.
    pub observed_at_ms: i64,
}

impl Observation {
    /// `identifier_hash` is `None` for a table that was synced only by its file, which may have any name.
    fn may_have_name(&self, identifier_hash: Option<u64>) -> bool {
        self.identifier_hash.is_some_and(|hash| identifier_hash.is_none_or(|it| it == hash))
    }
}

/// The part of a fingerprint that orders later observations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    /// Every new file is recorded, since it supersedes a late answer even if it has the table's snapshot.
    file_hash: u64,
    latest_update_ms: i64,
    identifier_hash: Option<u64>,
    /// The highest `latest_update_ms` up to the table's first sync. A table that was dropped before this
    /// one was created has no later time.
    #[serde(default)]
    predecessor_update_ms: i64,
    /// The time of the table's first sync, or 0 if a build that did not record it has made that sync.
    #[serde(default)]
    first_synced_at_ms: i64,
    /// The most recent one first.
    #[serde(default)]
    replaced_tables: Vec<ReplacedTable>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ReplacedTable {
    table_hash: u64,
    identifier_hash: Option<u64>,
    /// Only nodes of earlier builds read it. They ignore a history that lacks it.
    replaced_at_ms: i64,
}

impl History {
    /// `table_hash` is of the previous source, which is all that a fingerprint of f488cb4 records.
    pub fn add_predecessor(&mut self, table_hash: u64) {
        let replaced_at_ms = self.predecessor_update_ms;
        self.replaced_tables.push(ReplacedTable {
            table_hash,
            identifier_hash: None,
            replaced_at_ms,
        });
    }

    /// `synced_hash` is the `table_hash` of the synced source.
    pub fn is_stale(&self, synced_hash: u64, file: &Observation) -> bool {
        if file.file_hash == self.file_hash || file.ancestor_hashes.contains(&self.file_hash) {
            return false;
        }
        if file.table_hash == synced_hash {
            return file.latest_update_ms <= self.latest_update_ms;
        }
        let replaced_table = self.find_replaced_table(file);
        if file.has_synced_location && replaced_table.is_none() {
            // A table that was created again in its directory needs no comparison with a node's clock.
            return file.latest_update_ms <= self.predecessor_update_ms;
        }
        // A request with another name, or with none, is the operator's choice of another source.
        let may_have_had_name = file.may_have_name(self.identifier_hash)
            && replaced_table.is_none_or(|it| file.may_have_name(it.identifier_hash));
        (may_have_had_name || file.has_synced_location)
            && file.latest_update_ms <= self.first_synced_at_ms.max(self.predecessor_update_ms)
    }

    /// Returns the history after a sync of `file`. The synced source has `synced_hash`, and no `history`
    /// if it is a Delta table or of format version 2.
    pub fn record_sync(
        history: Option<&Self>,
        synced_hash: Option<u64>,
        file: &Observation,
    ) -> Self {
        let Observation { file_hash, latest_update_ms, identifier_hash, .. } = *file;
        if let Some(history) = history.filter(|_| synced_hash == Some(file.table_hash)) {
            let identifier_hash = match history.file_hash == file_hash {
                // Two followers that spell the name differently must not commit in turns.
                true => history.identifier_hash.or(identifier_hash),
                false => identifier_hash.or(history.identifier_hash),
            };
            return Self { file_hash, latest_update_ms, identifier_hash, ..history.clone() };
        }
        let is_upgrade = synced_hash == Some(file.table_hash);
        // Without a history, `file` was not checked for staleness, so the synced table must be able to return.
        let replaced_hash = history.and(synced_hash);
        let history = history.cloned().unwrap_or_default();
        let synced_at_ms = file.observed_at_ms.max(history.latest_update_ms).max(latest_update_ms);
        let synced_table = replaced_hash.map(|table_hash| ReplacedTable {
            table_hash,
            identifier_hash: history.identifier_hash,
            replaced_at_ms: synced_at_ms,
        });
        let replaced_tables = (synced_table.iter().chain(&history.replaced_tables).copied())
            .filter(|table| table.table_hash != file.table_hash);
        Self {
            file_hash,
            latest_update_ms,
            identifier_hash: identifier_hash
                .or_else(|| history.find_replaced_table(file)?.identifier_hash),
            predecessor_update_ms: latest_update_ms
                .max(history.latest_update_ms)
                .max(history.predecessor_update_ms),
            first_synced_at_ms: if is_upgrade { 0 } else { synced_at_ms },
            replaced_tables: replaced_tables.take(MAX_REPLACED_TABLE_COUNT).collect(),
        }
    }

    fn find_replaced_table(&self, file: &Observation) -> Option<&ReplacedTable> {
        self.replaced_tables.iter().find(|table| table.table_hash == file.table_hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE_COUNT: usize = 3;
    const EVENT_COUNT: i64 = 7;

    /// One state of the catalog's name. A stale replica may respond with any earlier one.
    #[derive(Clone, Copy, Debug)]
    struct Response {
        table: usize,
        commit_ms: i64,
        /// The number of renames before it.
        rename_count: usize,
    }

    #[derive(Clone, Debug)]
    struct Model {
        time_ms: i64,
        last_commit_ms: [i64; TABLE_COUNT],
        responses: Vec<Response>,
        /// The index of each response that a sync has applied.
        applied_indices: Vec<usize>,
        /// Of the synced table.
        first_sync_ms: i64,
        /// The index of the response that was applied at `first_sync_ms`.
        first_sync_index: usize,
        history: Option<History>,
    }

    impl Model {
        fn publish_table(&mut self, table: usize) {
            let last = self.responses[self.responses.len() - 1];
            let rename_count = last.rename_count + usize::from(table != last.table);
            self.responses.push(Response {
                table,
                commit_ms: self.last_commit_ms[table],
                rename_count,
            });
        }

        /// Checks the verdict on response `index`. Returns the next model if the sync moves forward.
        fn check_sync(&self, index: usize) -> Option<Self> {
            let Response { table, commit_ms, rename_count } = self.responses[index];
            let file = Observation {
                table_hash: table as u64,
                file_hash: commit_ms as u64,
                ancestor_hashes: Vec::new(),
                latest_update_ms: commit_ms,
                identifier_hash: Some(0),
                has_synced_location: false,
                observed_at_ms: self.time_ms,
            };
            let synced = self.applied_indices.last().map(|it| self.responses[*it]);
            let synced_hash = synced.map(|it| it.table as u64);
            let is_stale = (self.history.as_ref().zip(synced_hash))
                .is_some_and(|(history, synced_hash)| history.is_stale(synced_hash, &file));
            let is_earlier = self.applied_indices.last().is_some_and(|it| index < *it);
            let is_rename_seen = self
                .applied_indices
                .iter()
                .any(|it| self.responses[*it].rename_count == rename_count);
            if is_earlier
                && (is_rename_seen || index < self.first_sync_index)
                && synced.is_some_and(|it| it.commit_ms != commit_ms)
            {
                assert!(is_stale, "earlier response {index} is applied in {self:?}");
            }
            let is_other_table = synced.is_none_or(|it| it.table != table);
            if is_other_table && commit_ms <= self.first_sync_ms {
                assert!(is_stale, "response {index} is a guess in {self:?}");
            } else if index + 1 == self.responses.len() {
                assert!(!is_stale, "current response {index} is refused in {self:?}");
            }
            if is_stale || is_earlier {
                return None;
            }
            let mut next = self.clone();
            next.history = Some(History::record_sync(self.history.as_ref(), synced_hash, &file));
            next.applied_indices.push(index);
            if is_other_table {
                (next.first_sync_ms, next.first_sync_index) = (self.time_ms, index);
            }
            Some(next)
        }

        fn check_sequences(mut self, remaining_event_count: i64) {
            self.time_ms += 1;
            let synced_models =
                Vec::from_iter((0..self.responses.len()).flat_map(|it| self.check_sync(it)));
            if remaining_event_count == 0 {
                return;
            }
            for next in synced_models {
                next.check_sequences(remaining_event_count - 1);
            }
            for table in 0..TABLE_COUNT {
                let mut committed = self.clone();
                committed.last_commit_ms[table] = self.time_ms;
                if self.responses.last().is_some_and(|it| it.table == table) {
                    committed.publish_table(table);
                } else {
                    let mut renamed = self.clone();
                    renamed.publish_table(table);
                    renamed.check_sequences(remaining_event_count - 1);
                }
                committed.check_sequences(remaining_event_count - 1);
            }
        }
    }

    #[test]
    fn no_sequence_of_commits_renames_and_syncs_undoes_a_synced_rename() {
        let model = Model {
            time_ms: 3,
            // One staged table is older than the source, and one newer.
            last_commit_ms: [2, 1, 3],
            responses: vec![Response { table: 0, commit_ms: 2, rename_count: 0 }],
            applied_indices: Vec::new(),
            first_sync_ms: 0,
            first_sync_index: 0,
            history: None,
        };
        model.check_sequences(EVENT_COUNT);
    }

    /// The only file of a table, in a response that follows every commit.
    fn create_observation(table_hash: u64, commit_ms: i64) -> Observation {
        Observation {
            table_hash,
            file_hash: table_hash,
            ancestor_hashes: Vec::new(),
            latest_update_ms: commit_ms,
            identifier_hash: Some(0),
            has_synced_location: false,
            observed_at_ms: 100,
        }
    }

    #[test]
    fn table_that_was_staged_before_an_upgrade_from_format_2_is_followed() {
        let history = History::record_sync(None, Some(1), &create_observation(1, 10));
        assert!(!history.is_stale(1, &create_observation(2, 20)));
        assert!(history.is_stale(1, &create_observation(3, 5)));
    }

    /// Format version 2 has synced table 2, and the next response names its dropped predecessor.
    fn check_recovery_after_upgrade(has_synced_location: bool) {
        let [dropped, current] = [(1, 10), (2, 20)].map(|(table_hash, commit_ms)| Observation {
            has_synced_location,
            ..create_observation(table_hash, commit_ms)
        });
        let history = History::record_sync(None, Some(2), &dropped);
        assert!(!history.is_stale(1, &current), "the current response is refused");
        assert!(History::record_sync(Some(&history), Some(1), &current).is_stale(2, &dropped));
    }

    #[test]
    fn current_response_undoes_a_stale_one_after_an_upgrade_from_format_2() {
        check_recovery_after_upgrade(true);
    }

    #[test]
    #[should_panic(expected = "the current response is refused")]
    fn current_response_undoes_a_stale_one_of_another_directory_after_an_upgrade() {
        check_recovery_after_upgrade(false);
    }

    /// Format version 2 has synced table 2, whose dropped predecessor has the later commit.
    #[test]
    #[should_panic(expected = "the table stays on the dropped source")]
    fn stale_response_after_an_upgrade_and_a_current_one_does_not_keep_the_dropped_source() {
        let (dropped, current) = (create_observation(1, 20), create_observation(2, 10));
        let history = History::record_sync(None, Some(2), &current);
        assert!(
            history.is_stale(2, &dropped)
                || !History::record_sync(Some(&history), Some(2), &dropped).is_stale(1, &current),
            "the table stays on the dropped source"
        );
    }
}
