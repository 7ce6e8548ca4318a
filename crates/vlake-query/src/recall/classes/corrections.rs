//! What a burst or a failed audit does to a stratum. It gets more effort until it is measured on new queries, and becomes
//! conservative only if no effort is likely to suffice.

use std::collections::BTreeMap;

use vlake_core::Result;
use vlake_index::{FULL_CURVE_QUERY_COUNT, MIN_CURVE_QUERY_COUNT, MIN_EFFORT, Membership};

use super::history::Failure;
use super::learner::Learner;
use super::measurer::Measurer;
use crate::search::bursts::Burst;
use crate::search::copies::list_distinct_queries;
use crate::search::traffic::TrafficReport;

/// A correction multiplies the effort by at least this.
const MIN_CORRECTION_FACTOR: f32 = 2.0;
/// If no effort finds the neighbors of failed audits, and those are copies of at most this many queries, only they become
/// conservative.
const MAX_EXCLUDED_QUERIES_PER_FAILURE: usize = 4;
/// The weight of one search of a class in the usual shares of its strata, and the highest weight of one report.
const SEARCH_SHARE_WEIGHT: f32 = 2e-4;
const MAX_REPORT_SHARE_WEIGHT: f32 = 0.02;

impl Learner {
    /// Updates the usual shares of the strata, and returns those that have a burst. The share of such a stratum becomes
    /// that of its burst, so that it is measured again only once.
    pub fn record_shares(&mut self, reports: &[TrafficReport]) -> BTreeMap<Membership, Burst> {
        let (mut bursts, memberships) = (BTreeMap::new(), self.measured.list_measured_strata());
        for report in reports {
            for &membership in &memberships {
                let Some(stratum) = membership.stratum else { continue };
                let class = &mut self.measured.classes.classes[membership.class];
                let burst = report.bursts.get(&membership);
                if let Some(&burst) = burst.filter(|it| class.is_moderate_burst(stratum, it.share))
                {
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
        bursts
    }

    /// Commits the raised shares of the strata of `bursts`, with what else each burst requires. If that fails, the
    /// coordinators report the bursts again.
    pub async fn handle_bursts(
        &mut self,
        measurer: &Measurer,
        bursts: BTreeMap<Membership, Burst>,
    ) -> Result<()> {
        for membership in self.measured.list_measured_strata() {
            if bursts.keys().any(|burst| burst.class == membership.class) {
                measurer.learning.audits.lock().record_burst(membership);
            }
        }
        for (membership, burst) in bursts {
            // A burst in the first stratum only starts audits. So does a harmless one in the margin, which has the
            // effort already, and whose queries teach a stratum or a class.
            if membership.stratum == Some(0)
                || membership.is_margin() && burst.needs_only_effort
                || measurer.learning.audits.lock().is_new(membership)
            {
                continue;
            }
            if burst.needs_only_effort {
                let needed_count = FULL_CURVE_QUERY_COUNT;
                self.raise_effort(measurer, membership, (MIN_EFFORT, needed_count), "burst")
                    .await?;
            } else {
                self.disable_stratum(measurer, membership, "burst");
            }
        }
        self.commit_classes(measurer).await
    }

    /// It commits nothing.
    pub async fn correct_stratum(
        &mut self,
        measurer: &Measurer,
        membership: Membership,
        failure: &Failure,
    ) -> Result<()> {
        // A client may have searched with the vector of a row that was purged since.
        let purge = measurer.view.snapshot.get_purge();
        let unreachable = failure.list_unreachable_queries().filter(|(_, snapshot)| {
            purge.is_none_or(|it| it.indexed_snapshot.is_some_and(|id| id <= *snapshot))
        });
        let distinct = list_distinct_queries(unreachable.map(|it| &it.0), &self.measured.classes);
        match failure.find_effort().filter(|_| membership.stratum.is_some()) {
            Some(effort) => {
                self.raise_effort(measurer, membership, (effort, MIN_CURVE_QUERY_COUNT), "audit")
                    .await?;
            }
            None if membership.stratum.is_some()
                && (1..=MAX_EXCLUDED_QUERIES_PER_FAILURE).contains(&distinct.len()) =>
            {
                for (signature, distance) in distinct {
                    self.measured.exclude_query(
                        membership.class,
                        signature.vector.clone(),
                        distance,
                    );
                }
            }
            None => self.disable_stratum(measurer, membership, "audit"),
        }
        Ok(())
    }

    /// It lasts until `needed_count` new queries are measured.
    async fn raise_effort(
        &mut self,
        measurer: &Measurer,
        membership: Membership,
        (min_effort, needed_count): (f32, usize),
        reason: &'static str,
    ) -> Result<()> {
        // The searches have had this effort, which can exceed that of the curve.
        let min_stratum_effort = measurer.compute_min_stratum_effort().await?;
        let class = self.measured.classes.classes.get(membership.class);
        let least_effort =
            class.map_or(0.0, |it| it.find_least_effort(membership, min_stratum_effort));
        let min_effort = min_effort.max(MIN_CORRECTION_FACTOR * least_effort);
        let table = measurer.table.handle.get_name();
        tracing::info!(table, ?membership, reason, min_effort, "stratum gets more effort");
        metrics::counter!("vlake_query_raised_strata_total", "reason" => reason).increment(1);
        self.measured.raise_effort(membership, (MIN_CORRECTION_FACTOR, min_effort), needed_count);
        self.pool.clear_stratum(membership);
        Ok(())
    }

    /// Its queries take the conservative path, until enough of them have been measured again.
    fn disable_stratum(
        &mut self,
        measurer: &Measurer,
        membership: Membership,
        reason: &'static str,
    ) {
        let table = measurer.table.handle.get_name();
        tracing::warn!(table, ?membership, reason, "stratum returns to the conservative path");
        metrics::counter!("vlake_query_disabled_strata_total", "reason" => reason).increment(1);
        self.measured.clear_stratum(membership);
        match membership.stratum {
            Some(_) => self.pool.clear_stratum(membership),
            None => self.pool.entries.iter_mut().for_each(|entry| entry.is_measured_alone = false),
        }
    }
}
