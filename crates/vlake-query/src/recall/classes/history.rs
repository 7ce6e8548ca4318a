//! The searches of one table that await an audit, and what the audits have found. It does no I/O.
//!
//! Within a stratum, each answered search is as likely to be audited as any other. The recall of a class weights each
//! stratum by its searches, so it does not depend on how the audits are divided among them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use vlake_api::ClassAudit;
use vlake_core::SnapshotId;
use vlake_index::{CURVE_EFFORTS, EffortRecalls, MAX_CURVE_EFFORT, Membership, TARGET_RECALL};

use crate::search::copies::QuerySignature;
use crate::search::traffic::{LiveQuery, REPORT_INTERVAL, TrafficReport, draw_index};

/// A stratum fails if the mean of its last audits, in any of these numbers, lies too far below the target. So it does
/// if the audits of one filter do.
const WINDOW_SIZES: [usize; 4] = [16, 64, 256, 1024];
/// That is this many standard errors. Windows are tested after each audit.
const MAX_ERROR_COUNT: f64 = 3.0;
/// The standard deviation of one query's recall in an outer stratum.
const RECALL_DEVIATION: f64 = 0.1;
/// A stratum is suspicious while the mean of this many last audits is below this. It then gets all audits of its table,
/// at this multiple of their budget.
const SUSPICIOUS_AUDIT_COUNT: usize = 6;
const SUSPICIOUS_RECALL: f64 = 0.91;
const SUSPICIOUS_SHARE_FACTOR: f64 = 8.0;
/// After a burst, each stratum of its class gets this many audits without a pause, while it has queries.
const BURST_AUDIT_COUNT: usize = 32;
/// The reported recall is that of this many last audits of each stratum. As many without a failure clear the earlier ones.
const RECENT_AUDIT_COUNT: usize = 256;
/// The weight of a search in the share of its stratum falls by a factor of e in this time.
const SHARE_DECAY_DURATION: Duration = Duration::from_secs(60);
/// For this long after live searches have enabled a stratum, its traffic is that on which it was measured. So a large
/// share is its usual one, and no burst.
const NEW_STRATUM_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Audit {
    pub recall: f64,
    pub filter_hash: Option<u64>,
    /// See [`super::sample::AuditedSearch`]. Such an audit is reported, but no further correction would raise its recall.
    pub omits_correction: bool,
    /// `None` if `recall` is 1.
    pub miss: Option<Box<Miss>>,
}

#[derive(Clone)]
pub(super) struct Miss {
    pub effort_recalls: EffortRecalls,
    /// For a query without a filter that misses the target at all efforts, with the snapshot of its search.
    pub unreachable_query: Option<(QuerySignature, SnapshotId)>,
}

/// The audits whose mean is too low.
pub(super) struct Failure(Vec<Audit>);

impl Failure {
    /// The least effort at which those audits reach the target, or else the highest. Returns `None` if they fail there too.
    pub fn find_effort(&self) -> Option<f32> {
        let compute_mean = |index: usize| {
            let misses = self.0.iter().map(|audit| audit.miss.as_ref());
            let recalls = misses.map(|miss| miss.map_or(1.0, |it| it.effort_recalls[index]));
            recalls.sum::<f64>() / self.0.len() as f64
        };
        if compute_mean(CURVE_EFFORTS.len() - 1) < compute_min_recall(self.0.len()) {
            return None;
        }
        let index = (0..CURVE_EFFORTS.len()).find(|&index| compute_mean(index) >= TARGET_RECALL);
        Some(index.map_or(MAX_CURVE_EFFORT, |index| CURVE_EFFORTS[index]))
    }

    pub fn list_unreachable_queries(&self) -> impl Iterator<Item = &(QuerySignature, SnapshotId)> {
        self.0.iter().filter_map(|audit| audit.miss.as_ref()?.unreachable_query.as_ref())
    }
}

fn compute_min_recall(audit_count: usize) -> f64 {
    TARGET_RECALL - MAX_ERROR_COUNT * RECALL_DEVIATION / (audit_count as f64).sqrt()
}

/// `audits` are ordered newest first.
fn find_failure<'a>(audits: impl Iterator<Item = &'a Audit> + Clone) -> Option<Failure> {
    let audit_count = audits.clone().count();
    let size = WINDOW_SIZES.into_iter().filter(|&size| size <= audit_count).find(|&size| {
        let recall_sum: f64 = audits.clone().take(size).map(|audit| audit.recall).sum();
        recall_sum / (size as f64) < compute_min_recall(size)
    })?;
    Some(Failure(audits.take(size).cloned().collect()))
}

#[derive(Default)]
struct StratumHistory {
    /// The sample of one report. Each report since `batch_started_at` is as likely as its share of `batch_search_count`.
    queries: Vec<LiveQuery>,
    batch_started_at: Option<Instant>,
    batch_search_count: u64,
    /// See [`SHARE_DECAY_DURATION`].
    decayed_search_count: f64,
    /// Since the last correction. Newest first.
    audits: VecDeque<Audit>,
    audited_at: Option<Instant>,
    /// The table's `turn_count` at its last turn.
    last_turn: u64,
    /// See [`BURST_AUDIT_COUNT`].
    remaining_burst_count: usize,
    enabled_at: Option<Instant>,
    failure_count: usize,
    is_correction_pending: bool,
}

impl StratumHistory {
    /// The multiple of the budget for its next audit. It is infinite after a burst.
    fn select_share_factor(&self) -> f64 {
        let recent = self.audits.iter().take(SUSPICIOUS_AUDIT_COUNT);
        let miss_sum: f64 = recent.map(|audit| 1.0 - audit.recall).sum();
        if self.remaining_burst_count > 0 {
            f64::INFINITY
        } else if miss_sum > SUSPICIOUS_AUDIT_COUNT as f64 * (1.0 - SUSPICIOUS_RECALL) {
            SUSPICIOUS_SHARE_FACTOR
        } else {
            1.0
        }
    }

    fn can_audit(&self) -> bool {
        !self.queries.is_empty() && !self.is_correction_pending
    }
}

#[derive(Default)]
pub(super) struct AuditHistory {
    strata: BTreeMap<Membership, StratumHistory>,
    /// The classes with a stratum that has failed its audits. The wide reference may miss their neighbors.
    failed_classes: BTreeSet<usize>,
    reported_at: Option<Instant>,
    turn_count: u64,
    draw_count: u64,
    /// In the node's order of turns. Each audit adds the inverse of its share factor.
    pub next_table_turn: f64,
    /// The next audits that leave out the conservative search, because the last one with it was starved.
    pub unvalidated_count: usize,
}

impl AuditHistory {
    fn draw_next_index(&mut self, count: u64) -> u64 {
        self.draw_count += 1;
        draw_index(self.draw_count, count)
    }

    pub fn record_report(&mut self, report: &TrafficReport) {
        let elapsed = self.reported_at.replace(Instant::now()).map(|time| time.elapsed());
        let decay = (-elapsed.unwrap_or_default().div_duration_f64(SHARE_DECAY_DURATION)).exp();
        self.strata.values_mut().for_each(|history| history.decayed_search_count *= decay);
        for (&membership, (search_count, queries)) in &report.admitted_queries {
            let history = self.strata.entry(membership).or_default();
            history.decayed_search_count += *search_count as f64;
            // Within an interval, the reports are those of different nodes.
            let is_same_interval = history
                .batch_started_at
                .is_some_and(|it| it.elapsed() < REPORT_INTERVAL.mul_f64(0.9));
            if !is_same_interval || !report.bursts.is_empty() || history.queries.is_empty() {
                (history.batch_started_at, history.batch_search_count) = (Some(Instant::now()), 0);
            }
            history.batch_search_count += search_count;
            let batch_search_count = history.batch_search_count.max(1);
            if self.draw_next_index(batch_search_count) < *search_count {
                self.strata.entry(membership).or_default().queries = queries.clone();
            }
        }
    }

    pub fn clear_queries(&mut self) {
        self.strata.values_mut().for_each(|history| history.queries.clear());
    }

    pub fn clear_class(&mut self, class: usize) {
        self.strata.retain(|membership, _| membership.class != class);
        self.failed_classes.remove(&class);
    }

    /// The stratum has a new effort, about which the earlier audits say nothing.
    pub fn record_correction(&mut self, membership: Membership) {
        let history = self.strata.entry(membership).or_default();
        history.audits.clear();
        history.is_correction_pending = false;
    }

    /// For a table that has no calibrated path now. Any further audits count with the earlier ones.
    pub fn cancel_correction(&mut self, membership: Membership) {
        self.strata.entry(membership).or_default().is_correction_pending = false;
    }

    pub fn record_burst(&mut self, membership: Membership) {
        self.strata.entry(membership).or_default().remaining_burst_count = BURST_AUDIT_COUNT;
    }

    pub fn record_enabling(&mut self, membership: Membership) {
        self.strata.entry(membership).or_default().enabled_at = Some(Instant::now());
    }

    /// See [`NEW_STRATUM_DURATION`].
    pub fn is_new(&self, membership: Membership) -> bool {
        let enabled_at = self.strata.get(&membership).and_then(|history| history.enabled_at);
        enabled_at.is_some_and(|time| time.elapsed() < NEW_STRATUM_DURATION)
    }

    pub fn has_failed(&self, class: usize) -> bool {
        self.failed_classes.contains(&class)
    }

    /// If so, the audits have also refuted the measurement that followed their first failure.
    pub fn has_failed_repeatedly(&self, membership: Membership) -> bool {
        self.strata.get(&membership).is_some_and(|history| history.failure_count > 1)
    }

    /// The multiple of the budget for the next audit, or `None` if no query awaits one.
    pub fn select_share_factor(&self) -> Option<f64> {
        let candidates = self.strata.values().filter(|history| history.can_audit());
        candidates.map(StratumHistory::select_share_factor).reduce(f64::max)
    }

    /// A stratum's turns are proportional to the square root of its searches. Those that follow a burst come first, and
    /// then the suspicious ones.
    pub fn take_query(&mut self) -> Option<LiveQuery> {
        self.turn_count += 1;
        let (turn_count, random_number) = (self.turn_count, self.draw_next_index(u64::MAX));
        let get_priority = |history: &StratumHistory| {
            let wait = (turn_count - history.last_turn) as f64;
            (history.select_share_factor(), wait * history.decayed_search_count.sqrt())
        };
        let candidates = self.strata.values_mut().filter(|history| history.can_audit());
        let history = candidates.reduce(|best, other| {
            if get_priority(other) > get_priority(best) { other } else { best }
        })?;
        history.last_turn = turn_count;
        history.remaining_burst_count = history.remaining_burst_count.saturating_sub(1);
        let index = random_number % history.queries.len() as u64;
        Some(history.queries.swap_remove(index as usize))
    }

    /// After a failure, the stratum has no audits until its correction is recorded or cancelled.
    pub fn record_audit(&mut self, membership: Membership, audit: Audit) -> Option<Failure> {
        let (history, filter_hash) =
            (self.strata.entry(membership).or_default(), audit.filter_hash);
        if history.is_correction_pending {
            return None;
        }
        history.audits.push_front(audit);
        history.audits.truncate(WINDOW_SIZES[WINDOW_SIZES.len() - 1]);
        history.audited_at = Some(Instant::now());
        let audits = history.audits.iter().filter(|audit| !audit.omits_correction);
        let same_filter = audits.clone().filter(|audit| audit.filter_hash == filter_hash);
        let failure = find_failure(audits).or_else(|| find_failure(same_filter));
        if failure.is_some() {
            history.failure_count += 1;
            history.is_correction_pending = true;
            self.failed_classes.insert(membership.class);
        } else if history.audits.len() >= RECENT_AUDIT_COUNT {
            history.failure_count = 0;
        }
        failure
    }

    /// Has only the classes with an audit.
    pub fn summarize_classes(&self) -> BTreeMap<usize, ClassAudit> {
        let audited = Vec::from_iter(self.strata.iter().filter(|(_, it)| !it.audits.is_empty()));
        let summarize_class = |strata: &[(&Membership, &StratumHistory)]| {
            let (mut recall_sum, mut weight_sum, mut search_count) = (0.0, 0.0, 0);
            for (_, history) in strata {
                let recalls = history.audits.iter().take(RECENT_AUDIT_COUNT).map(|it| it.recall);
                let (count, weight) = (recalls.len(), history.decayed_search_count.max(1e-9));
                recall_sum += weight * recalls.sum::<f64>() / count as f64;
                (weight_sum, search_count) = (weight_sum + weight, search_count + count as u64);
            }
            let audited_at = strata.iter().filter_map(|(_, history)| history.audited_at).max();
            let age_seconds = audited_at.map_or(0.0, |time| time.elapsed().as_secs_f64());
            let recall = recall_sum / weight_sum;
            (strata[0].0.class, ClassAudit { recall, search_count, age_seconds })
        };
        audited.chunk_by(|left, right| left.0.class == right.0.class).map(summarize_class).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRATA: [Membership; 2] =
        [Membership { class: 0, stratum: Some(0) }, Membership { class: 0, stratum: Some(1) }];

    fn create_audit(recall: f64, filter_hash: Option<u64>) -> Audit {
        Audit { recall, filter_hash, omits_correction: false, miss: None }
    }

    /// The `k` of each query is the index of its stratum.
    fn create_history(search_counts: [u64; 2]) -> AuditHistory {
        let (mut history, mut report) = (AuditHistory::default(), TrafficReport::default());
        for (k, search_count) in search_counts.into_iter().enumerate() {
            let query = LiveQuery { k, ..LiveQuery::default() };
            report.admitted_queries.insert(STRATA[k], (search_count, vec![query; 32]));
        }
        history.record_report(&report);
        history
    }

    #[test]
    fn lower_recall_fails_after_fewer_audits() {
        let count_audits = |recall| {
            let mut history = AuditHistory::default();
            (1..2000)
                .find(|_| history.record_audit(STRATA[1], create_audit(recall, None)).is_some())
        };
        assert_eq!(
            [0.8, 0.9, 0.93, 0.95, 0.96].map(count_audits),
            [Some(16), Some(64), Some(256), Some(1024), None]
        );
    }

    #[test]
    fn frequent_filter_fails_although_the_mean_of_its_stratum_passes() {
        let mut history = AuditHistory::default();
        let failed_index = (0..2000).find(|index| {
            let recall = if index % 4 == 0 { 0.88 } else { 1.0 };
            history.record_audit(STRATA[0], create_audit(recall, Some(index % 4))).is_some()
        });
        assert_eq!(failed_index, Some(60));
    }

    #[test]
    fn strata_are_audited_in_turn_until_one_is_suspicious() {
        let mut history = create_history([100, 100]);
        assert_eq!([(); 4].map(|()| history.take_query().unwrap().k), [0, 1, 0, 1]);
        history.record_audit(STRATA[1], create_audit(0.4, None));
        assert_eq!([(); 2].map(|()| history.take_query().unwrap().k), [1, 1]);
    }

    #[test]
    fn recall_of_a_class_weights_its_strata_by_their_searches() {
        let mut history = create_history([900, 100]);
        history.record_audit(STRATA[0], create_audit(0.8, None));
        for _ in 0..9 {
            history.record_audit(STRATA[1], create_audit(1.0, None));
        }
        let ClassAudit { recall, search_count, .. } = history.summarize_classes()[&0];
        assert_eq!(((recall * 100.0).round(), search_count), (82.0, 10));
    }
}
