//! Repeats searches that took the calibrated path, and has a stratum corrected whose recall is too low.
//!
//! One task audits all tables of a node, within one budget. It never waits for a learner.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use vlake_catalog::{ClassSummary, Generation};
use vlake_core::{Result, SnapshotId};
use vlake_index::{Membership, PROMISED_K, TARGET_RECALL};
use xxhash_rust::xxh3::xxh3_64;

use super::history::{Audit, Failure, Miss};
use super::is_purging;
use super::learners::TableLearning;
use super::sample::AuditedSearch;
use crate::admission::{Context, MeasurementPriority};
use crate::cache::{TableState, View};
use crate::recall::RecallMonitor;
use crate::recall::evaluator::Evaluator;
use crate::recall::tasks::count_query_nodes;
use crate::search::copies::{QuerySignature, list_result_positions};
use crate::search::traffic::LiveQuery;

/// An audit runs on idle cores. If it takes this long, the next audits of its table, in this number, run in turn with the
/// searches, and leave out the conservative search.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(20);
const UNVALIDATED_AUDIT_COUNT: usize = 32;
/// A search is repeated on its own snapshot if that is at most this many commits old, and so still in memory.
const MAX_SNAPSHOT_LAG: SnapshotId = 32;
/// The delay after a failed commit of a correction doubles from the first duration to the second.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));

impl RecallMonitor {
    pub(in crate::recall) async fn run_audits(self: Arc<Self>) {
        let mut turn = 0.0;
        loop {
            let Some(learning) = self.select_audited_table(&mut turn) else {
                self.learners.audit_query_added.notified().await;
                continue;
            };
            let is_validated = {
                let count = &mut learning.audits.lock().unvalidated_count;
                std::mem::replace(count, count.saturating_sub(1)) == 0
            };
            let priority = match is_validated {
                true => MeasurementPriority::Background,
                false => MeasurementPriority::Sliced,
            };
            let context = Context::for_measurement(&self.searcher.resources, priority);
            match timeout(AUDIT_TIMEOUT, self.run_audit(&context, &learning, is_validated)).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    tracing::warn!(%error, "audit of query classes failed");
                    learning.audits.lock().clear_queries();
                }
                Err(_) => learning.audits.lock().unvalidated_count = UNVALIDATED_AUDIT_COUNT,
            }
            // The cost includes that on the peers, whose traffic this node audits too.
            let share_factor = count_query_nodes(&self.searcher) as f64
                * learning.audits.lock().select_share_factor().unwrap_or(1.0);
            drop(learning);
            tokio::select! {
                biased;
                () = self.learners.burst_handled.notified() => {}
                () = self.wait_for_budget(context, share_factor) => {}
            }
        }
    }

    /// Takes the tables in turn, each as often as its share factor says. `turn` is that of the last selection.
    fn select_audited_table(&self, turn: &mut f64) -> Option<Arc<TableLearning>> {
        let candidates = self.learners.list_tables().into_iter().filter_map(|learning| {
            let audits = learning.audits.lock();
            let share_factor = audits.select_share_factor()?;
            let table_turn = if share_factor.is_finite() { audits.next_table_turn } else { 0.0 };
            drop(audits);
            Some((table_turn, share_factor, learning))
        });
        let (table_turn, share_factor, learning) =
            candidates.min_by(|left, right| left.0.total_cmp(&right.0))?;
        *turn = turn.max(table_turn);
        learning.audits.lock().next_table_turn = *turn + share_factor.recip();
        Some(learning)
    }

    async fn run_audit(
        self: &Arc<Self>,
        context: &Context<'_>,
        learning: &Arc<TableLearning>,
        is_validated: bool,
    ) -> Result<()> {
        let (query, table) =
            (learning.audits.lock().take_query(), learning.inbox.lock().table.upgrade());
        let Some((query, table)) = query.zip(table) else { return Ok(()) };
        let (view, searched_snapshot) =
            (self.load_audited_view(&table, &query).await?, query.snapshot);
        let Some(index) = view.index.as_ref().filter(|_| !is_purging(&view.snapshot)) else {
            return Ok(());
        };
        let evaluator =
            Evaluator { searcher: &self.searcher, context, table: &table, view: &view, index };
        let Some(search) = evaluator.audit_query(query, is_validated).await? else { return Ok(()) };
        let membership = search.membership;
        let audit = create_audit(search, searched_snapshot);
        let mut audits = learning.audits.lock();
        let failure = audits.record_audit(membership, audit);
        if let Some(summary) = audits.summarize_classes().get(&membership.class) {
            let labels = [
                ("table", table.handle.get_name().to_owned()),
                ("class", ClassSummary::format_name(membership.class)),
            ];
            let unix_time = self.searcher.resources.environment.get_unix_time();
            metrics::gauge!("vlake_query_audited_recall", &labels).set(summary.recall);
            metrics::gauge!("vlake_query_last_audit_timestamp_seconds", &labels).set(unix_time);
        }
        if let Some(failure) = failure {
            let correction =
                self.clone().correct_stratum(table, learning.clone(), membership, failure);
            self.searcher.resources.spawn_background(correction);
        }
        Ok(())
    }

    /// The snapshot that answered `query`, because its client may since have added or deleted its neighbors. It is the
    /// head if that has other base runs or classes.
    async fn load_audited_view(&self, table: &TableState, query: &LiveQuery) -> Result<Arc<View>> {
        let (cache, head) = (&self.searcher.cache, table.handle.get_cached_head()?);
        if head.get_id().checked_sub(query.snapshot).is_some_and(|lag| lag <= MAX_SNAPSHOT_LAG)
            && let Ok(searched) = table.handle.get_snapshot(query.snapshot).await
        {
            let is_equal = |(left, right): (&Arc<Generation>, &Arc<Generation>)| {
                left.bases == right.bases && left.calibration.classes == right.calibration.classes
            };
            if searched.get_generation().zip(head.get_generation()).is_some_and(is_equal) {
                return Ok(table.get_view(cache, &searched));
            }
        }
        Ok(table.get_view(cache, &head))
    }

    /// Holds `failure` until its correction is committed, so that no failed commit or eviction loses it.
    async fn correct_stratum(
        self: Arc<Self>,
        table: Arc<TableState>,
        learning: Arc<TableLearning>,
        membership: Membership,
        failure: Failure,
    ) {
        // The step that holds the learner must not wait for idle cores.
        let (_schedule, mut delay) = (learning.start_full_measurement(), RETRY_DELAYS.0);
        let table_uuid = table.handle.get_cached_head().map(|head| head.get_uuid()).ok();
        let is_current = || {
            let current = table.handle.get_cached_head().ok().map(|head| head.get_uuid());
            current.is_some() && current == table_uuid
        };
        while is_current() {
            let commit_correction = async {
                let (mut learner, Some(measurer)) = self.lock_learner(&table, &learning).await?
                else {
                    return self.correct_locally(&table, &learning, membership, &failure).await;
                };
                learner.correct_stratum(&measurer, membership, &failure).await?;
                learner.commit_classes(&measurer).await.map(|()| true)
            };
            match commit_correction.await {
                Ok(true) => {
                    learning.audits.lock().record_correction(membership);
                    return self.learners.enforce_budget(&learning);
                }
                Ok(false) => break,
                Err(error) => {
                    let table = table.handle.get_name();
                    tracing::warn!(table, %error, "correction of a query class is not committed yet");
                }
            }
            sleep(delay).await;
            delay = RETRY_DELAYS.1.min(2 * delay);
        }
        learning.audits.lock().cancel_correction(membership);
    }
}

fn create_audit(search: AuditedSearch, snapshot: SnapshotId) -> Audit {
    let AuditedSearch { sample, recall, effort_recalls, omits_correction, .. } = search;
    let miss = effort_recalls.map(|effort_recalls| {
        let is_unreachable =
            sample.filter.is_none() && effort_recalls.iter().all(|&it| it < TARGET_RECALL);
        let result_positions = list_result_positions(sample.truth.get_nearest_rows(PROMISED_K));
        let signature = QuerySignature { vector: sample.truth.vector.clone(), result_positions };
        let unreachable_query = is_unreachable.then_some((signature, snapshot));
        Box::new(Miss { effort_recalls, unreachable_query })
    });
    let filter_hash = sample.filter.map(|text| xxh3_64(text.as_bytes()));
    Audit { recall, filter_hash, omits_correction, miss }
}
