//! What the clients sent and got, and its check at the end of a run.
//!
//! The check waits for the end because an answer can show a write before its acknowledgement does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use vlake_api::{SearchRequest, SearchResponse};
use vlake_core::{Error, ErrorKind, SnapshotId};
use vlake_storage::Store;

use crate::admission::WriteAttempt;
use crate::keys::KeyCommits;
use crate::model::{DataFiles, Model};
use crate::selections::SelectionRecord;
use crate::{Simulation, TABLE, Write, trace};

/// Times are on the store's clock.
#[derive(Default)]
pub struct History {
    /// In the order sent. Writes of one id never overlap.
    pub writes: Vec<WriteRecord>,
    pub write_attempts: Vec<WriteAttempt>,
    /// The content of every data file that was put, by path. It tells which row a result names.
    pub data_files: BTreeMap<String, Bytes>,
    /// The registered files that their owner has deleted.
    pub vacuumed_paths: BTreeSet<String>,
    pub searches: Vec<SearchRecord>,
    pub selections: Vec<SelectionRecord>,
    pub refusals: Vec<Refusal>,
    /// Every idempotency key that was sent.
    pub keys: Vec<String>,
    /// The snapshot of each drop, and the time from its request until the table existed again.
    pub drops: Vec<(SnapshotId, Range<Duration>)>,
    /// Whether the run may drop the table.
    pub may_drop_table: bool,
    /// Whether appends and registrations may be sent with `defer`.
    pub may_defer: bool,
    /// Whether the run compacts its registered files, and purges the table.
    pub may_replace_files: bool,
    /// Whether the run has updates and deletes by filter, for which a replacement of files may wait.
    pub may_change_rows: bool,
    /// Whether the clients may exceed the capacity of the cluster.
    pub may_refuse: bool,
    /// When an object was damaged, or damage may still have been reported.
    pub damage_intervals: Vec<Range<Duration>>,
    pub damaged_paths: BTreeSet<String>,
    /// The newest snapshot that any response has named.
    pub newest_snapshot: SnapshotId,
    /// When the index had settled after the faults. The recall of later searches is counted separately.
    pub settled_at: Option<Duration>,
}

pub struct WriteRecord {
    pub write: Arc<Write>,
    /// The newest snapshot when the write was first sent.
    pub seen_snapshot: SnapshotId,
    /// `None` unless the write was acknowledged.
    pub snapshot: Option<SnapshotId>,
    /// The first snapshot that certainly shows the write. A deferred one has none until a flush.
    pub visible_snapshot: Option<SnapshotId>,
    /// Such an attempt may commit at any time.
    pub has_failed_attempt: bool,
    /// A deferred attempt has reached a node and has not been refused, so it may have committed.
    pub has_deferred_attempt: bool,
    /// Likewise, for an attempt that exceeded the scan budget of its node.
    pub has_bulk_attempt: bool,
    /// Its only attempt got `Overloaded`, so it is in no snapshot.
    pub is_refused: bool,
}

impl WriteRecord {
    /// A write that has not been sent yet.
    pub fn new(write: Arc<Write>, seen_snapshot: SnapshotId) -> Self {
        Self {
            write,
            seen_snapshot,
            snapshot: None,
            visible_snapshot: None,
            has_failed_attempt: false,
            has_deferred_attempt: false,
            has_bulk_attempt: false,
            is_refused: false,
        }
    }
}

pub struct SearchRecord {
    pub machine: usize,
    pub returned_at: Duration,
    /// The newest snapshot when the search was sent.
    pub min_snapshot: SnapshotId,
    pub request: SearchRequest,
    pub response: SearchResponse,
}

/// An error that a retry does not cure, so it needs a reason.
pub struct Refusal {
    pub error: Error,
    pub interval: Range<Duration>,
    pub pinned_snapshot: Option<SnapshotId>,
    /// Set only for `IdempotencyKeyReused`.
    pub key: Option<String>,
}

impl History {
    pub fn observe_snapshot(&mut self, snapshot: SnapshotId) {
        self.newest_snapshot = self.newest_snapshot.max(snapshot);
    }

    /// Whether `record` is applied in `snapshot`. `None` if clients cannot know.
    pub fn is_applied(&self, record: &WriteRecord, snapshot: SnapshotId) -> Option<bool> {
        let count_drops = |end| self.drops.iter().filter(|(dropped, _)| *dropped <= end).count();
        match record.snapshot {
            None if record.is_refused => Some(false),
            Some(committed) if count_drops(committed) == count_drops(snapshot) => {
                let is_visible = record.visible_snapshot.is_some_and(|first| first <= snapshot);
                (is_visible || snapshot < committed).then_some(is_visible)
            }
            None if snapshot > record.seen_snapshot => None,
            _ if snapshot > record.seen_snapshot && record.has_failed_attempt => None,
            _ => Some(false),
        }
    }

    pub fn check_search(
        &self,
        search: &SearchRecord,
        model: &Model,
        files: &mut DataFiles,
    ) -> Result<()> {
        let snapshot = search.response.snapshot;
        match search.request.snapshot {
            Some(pinned) => ensure!(snapshot == pinned, "snapshot {pinned} was requested"),
            None => ensure!(
                snapshot >= search.min_snapshot,
                "stale: snapshot {} had been returned before",
                search.min_snapshot
            ),
        }
        let is_settled = self.settled_at.is_some_and(|time| time <= search.returned_at);
        let phase = if is_settled { "settled" } else { "faults" };
        model.check_results(&search.request, &search.response.results, files, phase)
    }

    /// `commit_times` has the time at which each log entry appeared.
    fn check_refusal(
        &self,
        refusal: &Refusal,
        commit_times: &BTreeMap<SnapshotId, Duration>,
        key_commits: &KeyCommits,
        retention: Duration,
    ) -> Result<()> {
        let Refusal { error, interval, pinned_snapshot, key } = refusal;
        let overlaps =
            |other: &Range<Duration>| other.start <= interval.end && interval.start <= other.end;
        let is_pinned_table_dropped = pinned_snapshot.is_some_and(|pinned| {
            self.drops
                .iter()
                .any(|(dropped, time)| pinned <= *dropped && time.start <= interval.end)
        });
        let is_explained = match error.kind() {
            ErrorKind::TableNotFound => {
                is_pinned_table_dropped || self.drops.iter().any(|(_, time)| overlaps(time))
            }
            ErrorKind::IdempotencyKeyReused => {
                let commit = key.as_ref().and_then(|key| key_commits.get(key)?.last());
                self.drops.iter().any(|(dropped, _)| {
                    commit.is_some_and(|(committed, _)| committed < dropped)
                        && commit_times.get(dropped).is_some_and(|time| *time <= interval.end)
                })
            }
            ErrorKind::SnapshotExpired => {
                let superseded_at =
                    pinned_snapshot.and_then(|pinned| commit_times.get(&(pinned + 1)));
                is_pinned_table_dropped
                    || superseded_at.is_some_and(|time| *time + retention <= interval.end)
            }
            ErrorKind::Corrupt | ErrorKind::ObjectNotFound => {
                self.damage_intervals.iter().any(overlaps)
            }
            _ => false,
        };
        if !is_explained {
            bail!("unexplained {:?}, pinned snapshot {pinned_snapshot:?}: {error}", error.kind());
        }
        Ok(())
    }
}

impl Simulation {
    pub(crate) async fn check_history(&self) {
        let entries =
            self.get_store().list_all(&format!("{TABLE}/log")).await.expect("the prefix is valid");
        let (commit_times, entry_paths): (BTreeMap<_, _>, BTreeMap<_, _>) = entries
            .into_iter()
            .filter_map(|entry| {
                let id: SnapshotId = entry.path.rsplit_once('/')?.1.parse().ok()?;
                Some(((id, entry.modified_at), (id, entry.path)))
            })
            .unzip();
        let key_commits = self.find_key_commits(&entry_paths).await;
        let (history, table) = (self.world.history.lock(), &self.get_config().table);
        let started_at = commit_times.get(&1).copied().unwrap_or_default();
        let report = |time: Duration, result: Result<()>| {
            if let Err(error) = result {
                trace::report_violation(format_args!(
                    "{error:#} ({:?} after the first commit)",
                    time.saturating_sub(started_at)
                ));
            }
        };

        let (mut generations, mut first_results) = (BTreeMap::new(), BTreeMap::new());
        let mut files = DataFiles::new(&history);
        for search in &history.searches {
            let SearchResponse { snapshot, generation, .. } = search.response;
            let SearchRequest { k, exact, rescore, ref vector, .. } = search.request;
            let vector_bits = Vec::from_iter(vector.values.iter().map(|value| value.to_bits()));
            let check = || {
                let known = *generations.entry(snapshot).or_insert(generation);
                ensure!(generation == known, "another answer named generation {known:?}");
                let (key, results) =
                    ((snapshot, k, exact, rescore, vector_bits), &search.response.results);
                if let Some(searched_snapshot) = search.response.stats.searched_snapshot {
                    let is_speculative = search.request.snapshot.is_none() && !exact;
                    ensure!(
                        is_speculative && searched_snapshot < snapshot,
                        "the answer must not have searched_snapshot {searched_snapshot}"
                    );
                } else {
                    let first = *first_results.entry(key).or_insert(results);
                    let difference =
                        first.iter().zip(results).find(|(first, result)| first != result);
                    ensure!(difference.is_none(), "a repeat has another result: {difference:?}");
                }
                history.check_search(
                    search,
                    &Model::replay(&history, snapshot, table.metric),
                    &mut files,
                )
            };
            let machine = search.machine;
            report(search.returned_at, check().with_context(|| {
                format!("wrong answer of machine {machine} on snapshot {snapshot}, generation {generation:?}, k {k}, exact {exact}, rescore {rescore}")
            }));
        }
        history.check_selections(table.metric, &mut files);
        metrics::counter!("checked_searches").increment(history.searches.len() as u64);
        let repeatable_searches =
            history.searches.iter().filter(|it| it.response.stats.searched_snapshot.is_none());
        let repeat_count = repeatable_searches.count().saturating_sub(first_results.len());
        metrics::counter!("repeated_searches").increment(repeat_count as u64);
        metrics::counter!("checked_writes").increment(history.writes.len() as u64);
        let retention = Duration::from_secs(table.retention_seconds);
        for refusal in &history.refusals {
            let result = history.check_refusal(refusal, &commit_times, &key_commits, retention);
            report(refusal.interval.end, result);
        }
        report(self.get_store().get_time(), history.check_single_commits(&key_commits));
    }
}
