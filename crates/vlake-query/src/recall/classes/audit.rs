//! Watches the queries that take the calibrated path, and disables a stratum whose recall or traffic has changed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use vlake_catalog::ClassSummary;
use vlake_core::{Priority, Result};
use vlake_index::{Membership, TARGET_RECALL};

use super::TableLearning;
use super::learner::Learner;
use crate::admission::Context;
use crate::cache::TableState;
use crate::recall::RecallMonitor;
use crate::recall::tasks::count_query_nodes;
use crate::search::bursts::Burst;
use crate::search::traffic::{LiveQuery, TrafficReport};

/// A stratum fails if the mean of its last audits, in any of these numbers, lies too far below the target.
const WINDOW_SIZES: [usize; 4] = [16, 64, 256, 1024];
/// That is this many standard errors. Windows are tested after each audit, and a false alarm is costly.
const MAX_ERROR_COUNT: f64 = 4.0;
/// The standard deviation of one query's recall in an outer stratum.
const RECALL_DEVIATION: f64 = 0.1;
/// A stratum is suspicious while the mean of this many last audits is below this. It then gets all audits, at this
/// multiple of their budget.
const SUSPICIOUS_AUDIT_COUNT: usize = 6;
const SUSPICIOUS_RECALL: f64 = 0.91;
const SUSPICIOUS_SHARE_FACTOR: f64 = 8.0;

/// After a burst, each stratum of its class gets this many audits without a pause, while it has new queries.
const BURST_AUDIT_COUNT: usize = 32;

/// For this long after live searches have enabled a stratum, its traffic is that on which it was measured. So a large
/// share is its usual one, and no burst.
const NEW_STRATUM_DURATION: Duration = Duration::from_secs(10);

/// The weight of one search of a class in the usual shares of its strata, and the highest weight of one report.
const SEARCH_SHARE_WEIGHT: f32 = 2e-4;
const MAX_REPORT_SHARE_WEIGHT: f32 = 0.02;

#[derive(Default)]
struct StratumHistory {
    /// Newest first.
    recalls: VecDeque<f64>,
    audit_count: usize,
    /// See [`BURST_AUDIT_COUNT`].
    remaining_suspicious_count: usize,
    enabled_at: Option<Instant>,
}

impl StratumHistory {
    fn is_suspicious(&self) -> bool {
        let miss_sum: f64 =
            self.recalls.iter().take(SUSPICIOUS_AUDIT_COUNT).map(|recall| 1.0 - recall).sum();
        self.remaining_suspicious_count > 0
            || miss_sum > SUSPICIOUS_AUDIT_COUNT as f64 * (1.0 - SUSPICIOUS_RECALL)
    }
}

#[derive(Default)]
pub(super) struct AuditHistory {
    strata: BTreeMap<Membership, StratumHistory>,
    /// The classes with a stratum that has failed its audits. The wide reference may miss their neighbors.
    failed_classes: BTreeSet<usize>,
    /// The number of audits so far.
    audit_count: usize,
}

impl AuditHistory {
    pub fn clear_stratum(&mut self, membership: Membership) {
        self.strata.remove(&membership);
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

    /// Takes the strata in turn, but stays with those that follow a burst, and then with suspicious ones.
    fn select_stratum(
        &mut self,
        memberships: impl Iterator<Item = Membership>,
    ) -> Option<Membership> {
        let get_order = |membership: &Membership| {
            let history = self.strata.get(membership);
            let is_suspicious = history.is_some_and(StratumHistory::is_suspicious);
            let follows_burst = history.is_some_and(|it| it.remaining_suspicious_count > 0);
            (!follows_burst, !is_suspicious, history.map_or(0, |it| it.audit_count))
        };
        let membership = memberships.min_by_key(get_order)?;
        self.audit_count += 1;
        let history = self.strata.entry(membership).or_default();
        history.audit_count = self.audit_count;
        history.remaining_suspicious_count = history.remaining_suspicious_count.saturating_sub(1);
        Some(membership)
    }

    /// The multiple of the budget for the strata that have `queries` to audit. It is infinite after a burst.
    fn select_share_factor(&self, queries: &BTreeMap<Membership, Vec<LiveQuery>>) -> f64 {
        let select_factor = |history: &StratumHistory| match history.remaining_suspicious_count {
            0 if history.is_suspicious() => SUSPICIOUS_SHARE_FACTOR,
            0 => 1.0,
            _ => f64::INFINITY,
        };
        queries.keys().filter_map(|key| self.strata.get(key)).map(select_factor).fold(1.0, f64::max)
    }

    /// Returns whether the stratum has failed.
    fn record_recall(&mut self, membership: Membership, recall: f64) -> bool {
        let recalls = &mut self.strata.entry(membership).or_default().recalls;
        recalls.push_front(recall);
        recalls.truncate(WINDOW_SIZES[WINDOW_SIZES.len() - 1]);
        WINDOW_SIZES.into_iter().filter(|&size| size <= recalls.len()).any(|size| {
            let mean = recalls.iter().take(size).sum::<f64>() / size as f64;
            mean < TARGET_RECALL - MAX_ERROR_COUNT * RECALL_DEVIATION / (size as f64).sqrt()
        })
    }

    /// The mean of the recent audits of `class`, in which each stratum has an equal part.
    fn compute_class_recall(&self, class: usize) -> f64 {
        let recalls =
            self.strata.iter().filter(|(it, _)| it.class == class).flat_map(|(_, it)| &it.recalls);
        recalls.clone().sum::<f64>() / recalls.count() as f64
    }
}

impl Learner {
    /// Updates the usual shares of the strata, and returns those that have a burst. The share of such a stratum becomes
    /// that of its burst, so that it is measured again only once.
    pub fn record_shares(&mut self, reports: &[TrafficReport]) -> BTreeMap<Membership, Burst> {
        let mut bursts = BTreeMap::new();
        for report in reports {
            for &membership in self.measured.samples.keys() {
                let Some(stratum) = membership.stratum else { continue };
                let class = &mut self.measured.classes.classes[membership.class];
                let burst = report.bursts.get(&membership);
                if let Some(&burst) = burst.filter(|it| class.is_burst(stratum, it.share)) {
                    class.set_usual_share(stratum, burst.share);
                    bursts.insert(membership, burst);
                    continue;
                }
                let (mut class_count, mut count) = (0.0, 0.0);
                for (other, &(other_count, _)) in &report.admitted_queries {
                    let is_sibling = other.class == membership.class && other.stratum.is_some();
                    class_count += f32::from(is_sibling) * other_count as f32;
                    count += f32::from(*other == membership) * other_count as f32;
                }
                if class_count > 0.0 {
                    let weight = (SEARCH_SHARE_WEIGHT * class_count).min(MAX_REPORT_SHARE_WEIGHT);
                    let share = class.compute_usual_share(stratum);
                    class.set_usual_share(stratum, share + weight * (count / class_count - share));
                }
            }
        }
        for &membership in self.measured.samples.keys() {
            if bursts.keys().any(|burst| burst.class == membership.class) {
                let history = self.audits.strata.entry(membership).or_default();
                history.remaining_suspicious_count = BURST_AUDIT_COUNT;
            }
        }
        bursts
    }

    /// The index of the sample of the stratum that is near-identical to the normalized `vector`.
    fn find_copy(&self, membership: Membership, vector: &[f32]) -> Option<usize> {
        let mut samples = self.measured.samples.get(&membership)?.iter();
        samples.position(|it| self.measured.classes.are_copies(&it.truth.vector, vector))
    }
}

impl RecallMonitor {
    /// Runs within the monitor's budget, until no reported query is left.
    pub(super) async fn run_audits(
        self: Arc<Self>,
        table: Arc<TableState>,
        learning: Arc<TableLearning>,
    ) {
        loop {
            let context = Context::new(&self.searcher.resources, Priority::Background);
            if let Err(error) = self.run_audit(&context, &table, &learning).await {
                tracing::warn!(table = table.handle.get_name(), %error, "audit of query classes failed");
                learning.inbox.lock().audit_queries.clear();
            }
            let learner = learning.learner.lock().await;
            // The cost includes that on the peers, whose traffic this node audits too.
            let share_factor = count_query_nodes(&self.searcher) as f64
                * learner.audits.select_share_factor(&learning.inbox.lock().audit_queries);
            let burst_handled = learning.burst_handled.notified();
            drop(learner);
            tokio::select! {
                biased;
                () = burst_handled => {}
                () = self.wait_for_budget(context, share_factor) => {}
            }
            let mut inbox = learning.inbox.lock();
            inbox.is_auditing = !inbox.audit_queries.is_empty();
            if !inbox.is_auditing {
                return;
            }
        }
    }

    async fn run_audit(
        &self,
        context: &Context<'_>,
        table: &Arc<TableState>,
        learning: &Arc<TableLearning>,
    ) -> Result<()> {
        let (mut learner, Some(measurer)) = self.lock_learner(table, learning).await? else {
            learning.inbox.lock().audit_queries.clear();
            return Ok(());
        };
        let selected = {
            let audit_queries = &mut learning.inbox.lock().audit_queries;
            learner
                .audits
                .select_stratum(audit_queries.keys().copied())
                .and_then(|key| audit_queries.remove_entry(&key))
        };
        let Some((reported, queries)) = selected else { return Ok(()) };
        // Repeated queries are audited if there are no others, because new rows can lower their recall too.
        let new_query = queries.iter().find(|it| learner.find_copy(reported, &it.vector).is_none());
        // Without pauses, the copies of one popular query would fill the stratum's window, and could disable it for all.
        if new_query.is_none() {
            learner.audits.strata.entry(reported).or_default().remaining_suspicious_count = 0;
        }
        let Some(query) = new_query.or(queries.first()).cloned() else { return Ok(()) };
        if queries.len() > 1 {
            let others = queries.into_iter().filter(|it| it.vector != query.vector).collect();
            learning.inbox.lock().audit_queries.entry(reported).or_insert(others);
        }
        drop(learner);
        let audit = measurer.get_evaluator(context).audit_query(query).await?;
        let Some((membership, sample, recall)) = audit else {
            return Ok(());
        };
        let purge = measurer.view.snapshot.get_purge().map(|it| it.snapshot);
        drop(measurer);

        let (mut learner, Some(measurer)) = self.lock_learner(table, learning).await? else {
            return Ok(());
        };
        let is_current = measurer.view.snapshot.get_purge().map(|it| it.snapshot) == purge;
        // A popular query replaces its earlier copy, so that it counts once in a curve.
        let replaced_index = learner.find_copy(membership, &sample.truth.vector).unwrap_or(0);
        // The next generation is then measured on recent queries, and on recent rows.
        if let Some(samples) = learner
            .measured
            .samples
            .get_mut(&membership)
            .filter(|_| is_current && membership.stratum.is_some())
        {
            samples.remove(replaced_index);
            samples.push(sample);
        }
        let has_failed = learner.audits.record_recall(membership, recall);
        let labels = [
            ("table", table.handle.get_name().to_owned()),
            ("class", ClassSummary::format_name(membership.class)),
        ];
        metrics::gauge!("vlake_query_audited_recall", &labels)
            .set(learner.audits.compute_class_recall(membership.class));
        if has_failed {
            learner.audits.failed_classes.insert(membership.class);
            learner.disable_strata(&measurer, &[membership], "audit").await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRATUM: Membership = Membership { class: 0, stratum: Some(1) };

    #[test]
    fn lower_recall_fails_after_fewer_audits() {
        let count_audits = |recall| {
            let mut history = AuditHistory::default();
            (1..2000).find(|_| history.record_recall(STRATUM, recall))
        };
        assert_eq!(
            [0.8, 0.9, 0.93, 0.95, 0.96].map(count_audits),
            [Some(16), Some(64), Some(256), Some(1024), None]
        );
    }

    #[test]
    fn strata_are_audited_in_turn_until_one_is_suspicious() {
        let (mut history, other) =
            (AuditHistory::default(), Membership { class: 0, stratum: Some(0) });
        let select = |history: &mut AuditHistory| {
            history.select_stratum([other, STRATUM].into_iter()).unwrap()
        };
        assert_eq!([(); 4].map(|()| select(&mut history)), [other, STRATUM, other, STRATUM]);
        history.record_recall(STRATUM, 0.4);
        assert_eq!([(); 2].map(|()| select(&mut history)), [STRATUM; 2]);
    }
}
