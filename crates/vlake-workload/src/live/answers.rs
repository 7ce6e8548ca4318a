//! Checks every answer against the promises.
//!
//! An answer can arrive before the response to the write that it reflects, so ids are compared
//! with the history after the run. For that it is enough to know the oldest and the newest
//! snapshot in which each id was returned.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::Deserialize;
use vlake_client::SearchStats;
use vlake_core::SnapshotId;

use super::{History, K};

/// The fields of a search response that the checks read.
#[derive(Clone, Deserialize)]
pub struct Answer {
    pub snapshot: SnapshotId,
    pub generation: Option<u64>,
    pub results: Vec<AnswerRow>,
    pub stats: SearchStats,
}

#[derive(Clone, Deserialize)]
pub struct AnswerRow {
    pub id: i64,
    pub distance: f64,
}

/// The number of violations of each kind, and a description of one of them.
#[derive(Default)]
pub struct Violations(BTreeMap<&'static str, (u64, String)>);

impl Violations {
    pub fn record(&mut self, kind: &'static str, example: String) {
        self.0.entry(kind).or_insert((0, example)).0 += 1;
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, (count, example)) in other.0 {
            self.0.entry(kind).or_insert((0, example)).0 += count;
        }
    }

    pub fn format_messages(&self) -> Vec<String> {
        let kinds = self.0.iter();
        kinds.map(|(kind, (count, example))| format!("{kind} ({count} times): {example}")).collect()
    }
}

#[derive(Default)]
pub struct AnswerChecker {
    snapshot_ranges: FxHashMap<i64, (SnapshotId, SnapshotId)>,
    generations: BTreeMap<SnapshotId, Option<u64>>,
    violations: Violations,
}

impl AnswerChecker {
    /// `min_snapshot` is the newest snapshot in any response before the search was sent.
    pub fn check_answer(&mut self, answer: &Answer, min_snapshot: SnapshotId) {
        let Answer { snapshot, generation, ref results, .. } = *answer;
        if snapshot < min_snapshot {
            let example = format!("snapshot {snapshot} was read after snapshot {min_snapshot}");
            self.violations.record("stale snapshot", example);
        }
        if results.len() != K {
            let example = format!("snapshot {snapshot} gave {} results for k {K}", results.len());
            self.violations.record("wrong result count", example);
        }
        if !results.is_sorted_by(|nearer, farther| nearer.distance <= farther.distance) {
            self.violations.record("unsorted results", format!("snapshot {snapshot}"));
        }
        for (index, &AnswerRow { id, .. }) in results.iter().enumerate() {
            if results[..index].iter().any(|row| row.id == id) {
                self.violations.record("duplicate row", format!("id {id} in snapshot {snapshot}"));
            }
            self.record_id(id, (snapshot, snapshot));
        }
        self.record_generation(snapshot, generation);
    }

    pub fn merge(&mut self, other: Self) {
        other.snapshot_ranges.into_iter().for_each(|(id, range)| self.record_id(id, range));
        for (snapshot, generation) in other.generations {
            self.record_generation(snapshot, generation);
        }
        self.violations.merge(other.violations);
    }

    pub fn finish(mut self, history: &History) -> Violations {
        for (id, (oldest, newest)) in self.snapshot_ranges {
            if !history.is_appended(id, oldest) {
                self.violations.record("uncommitted row", format!("id {id} in snapshot {oldest}"));
            }
            if history.is_deleted(id, newest) {
                self.violations.record("deleted row", format!("id {id} in snapshot {newest}"));
            }
        }
        self.violations
    }

    fn record_id(&mut self, id: i64, (oldest, newest): (SnapshotId, SnapshotId)) {
        let range = self.snapshot_ranges.entry(id).or_insert((oldest, newest));
        *range = (range.0.min(oldest), range.1.max(newest));
    }

    fn record_generation(&mut self, snapshot: SnapshotId, generation: Option<u64>) {
        let expected = *self.generations.entry(snapshot).or_insert(generation);
        if generation != expected {
            let example = format!("snapshot {snapshot} has {expected:?} and {generation:?}");
            self.violations.record("mixed generations", example);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Snapshot 1 holds ids 0 to 19, snapshot 3 hides id 15, and snapshot 5 adds ids 20 to 29.
    fn check_answers(answers: &[(Answer, SnapshotId)]) -> Vec<&'static str> {
        let mut history = History::default();
        history.record_append(20, 1);
        history.record_delete(15, 3);
        history.record_append(30, 5);
        let mut merged = AnswerChecker::default();
        for (answer, min_snapshot) in answers {
            let mut checker = AnswerChecker::default();
            checker.check_answer(answer, *min_snapshot);
            merged.merge(checker);
        }
        merged.finish(&history).0.into_keys().collect()
    }

    /// Ids 0 to 8, then `last_id`.
    fn create_answer(snapshot: SnapshotId, last_id: i64) -> Answer {
        let results = (0..9).chain([last_id]).map(|id| AnswerRow { id, distance: 0.5 }).collect();
        Answer { snapshot, generation: Some(1), results, stats: SearchStats::default() }
    }

    #[test]
    fn correct_answers_pass() {
        let answers = [(create_answer(2, 15), 2), (create_answer(5, 20), 4)];
        assert_eq!(check_answers(&answers), [""; 0]);
    }

    #[test]
    fn each_violation_is_reported() {
        let (mut short, mut unsorted) = (create_answer(2, 9), create_answer(2, 9));
        short.results.pop();
        unsorted.results[3].distance = 0.1;
        let other_generation = Answer { generation: Some(2), ..create_answer(1, 9) };
        for (answer, min_snapshot, expected) in [
            (create_answer(2, 9), 3, "stale snapshot"),
            (short, 2, "wrong result count"),
            (unsorted, 2, "unsorted results"),
            (create_answer(2, 8), 2, "duplicate row"),
            (create_answer(4, 20), 2, "uncommitted row"),
            (create_answer(9, 30), 2, "uncommitted row"),
            (create_answer(3, 15), 2, "deleted row"),
            (other_generation, 1, "mixed generations"),
        ] {
            let answers = [(create_answer(1, 15), 1), (answer, min_snapshot)];
            assert_eq!(check_answers(&answers), [expected]);
        }
    }
}
