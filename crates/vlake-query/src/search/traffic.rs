//! Records which path this node's searches take, what the conservative ones cost, and samples of both.
//!
//! A table's queries are sampled for learning only while conservative searches need much of the CPU, or are slow.
//! So a small or lightly used table stays on the conservative path.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use vlake_api::{MAX_K, SearchRequest};
use vlake_catalog::Snapshot;
use vlake_core::{FileId, Priority, SnapshotId};
use vlake_filter::ExcludedIds;
use vlake_index::{CalibratedPath, Membership, normalize_query};
use vlake_table::validate_vector;
use xxhash_rust::xxh3::xxh3_64;

use super::bursts::{Burst, BurstDetector};
use super::copies::{QuerySignature, list_result_positions};
use super::criteria::{Criteria, MAX_INLINE_FILTER_SIZE_BYTES, SearchSpec};
use super::index_search::Answer;
use super::sampler::{PurgeEpoch, get_purge_epoch, is_purging, precedes_purge};
use crate::admission::{Context, Resources};
use crate::cache::TableState;

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The weight of the last interval in the moving averages.
const SMOOTHING_WEIGHT: f64 = 0.3;
/// A table that has classes keeps learning down to this share of the cores.
const MIN_FURTHER_LEARNING_SHARE: f64 = 0.005;
/// If all tables together overload a node, those learn first that cost at least this share of what the costliest does.
const MIN_RELATIVE_COST: f64 = 0.5;
/// A refusal makes the learning urgent if that can save this share of the time that calibrated searches need. A
/// saturated node has no idle core for other learning, so the overload would last.
const MIN_URGENT_TIME_RATIO: f64 = 0.25;
/// Of one report: the rejected queries, and the admitted ones of each stratum.
pub(crate) const MAX_REJECTED_QUERY_COUNT: usize = 1024;
const MAX_ADMITTED_QUERY_COUNT: usize = 32;
/// The vectors of one report take at most one part in this many of the engine's memory.
const REPORT_MEMORY_DIVISOR: usize = 256;

/// A search, in a form that any node can repeat on any snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LiveQuery {
    /// Normalized.
    pub vector: Arc<[f32]>,
    pub k: usize,
    pub filter: Option<Arc<str>>,
    /// The snapshot that was searched, and the end of its file ids.
    pub snapshot: SnapshotId,
    pub file_id_end: FileId,
    /// See [`Criteria::allows_local_correction`].
    pub allows_local_correction: bool,
}

/// A pseudo-random number below `count`, which depends only on `seed`.
pub(crate) fn draw_index(seed: u64, count: u64) -> u64 {
    xxh3_64(&seed.to_le_bytes()) % count
}

impl LiveQuery {
    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.vector) + self.filter.as_deref().map_or(0, str::len)
    }

    /// Returns `None` if the filter is too long. One that only excludes ids is left out: a search takes those for deleted.
    pub(super) fn new(snapshot: &Snapshot, vector: &[f32], spec: &SearchSpec) -> Option<Self> {
        let mut predicate = spec.selection.get_filter().cloned();
        ExcludedIds::take_from(&mut predicate);
        let filter = predicate.map_or(Some(None), |_| spec.filter_text.clone().map(Some))?;
        let vector = normalize_query(snapshot.get_settings().metric, vector);
        let (snapshot, file_id_end) = (snapshot.get_id(), snapshot.get_next_file_id());
        let SearchSpec { k, allows_local_correction, .. } = *spec;
        Some(Self { vector, k, filter, snapshot, file_id_end, allows_local_correction })
    }
}

/// One node's searches of a table in one interval.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TrafficReport {
    /// That of the snapshots on which its queries were sampled.
    pub purge_epoch: PurgeEpoch,
    /// Whether conservative searches take so much of the node that learning must not wait for idle cores.
    pub is_urgent: bool,
    /// Whether it is urgent, and the node has refused a search.
    pub is_overloaded: bool,
    /// That of the corrected classes of its node, if the table is read-only and has any.
    pub correction_hash: Option<u64>,
    pub bursts: BTreeMap<Membership, Burst>,
    pub rejected_queries: Vec<LiveQuery>,
    /// The number of searches, and a uniform sample of them.
    pub admitted_queries: BTreeMap<Membership, (u64, Vec<LiveQuery>)>,
}

#[derive(Default)]
struct TableTraffic {
    table: Weak<TableState>,
    /// That of the snapshots on which `report` was sampled.
    purge_epoch: PurgeEpoch,
    report: TrafficReport,
    sample_bytes: usize,
    /// The searches of this interval from which each sample of `report` is drawn.
    candidate_counts: BTreeMap<Option<Membership>, u64>,
    /// The searches of all intervals that were offered to a sample.
    draw_count: u64,
    burst_detector: BurstDetector,
    search_count: u64,
    /// The `search_count` at which a burst ends the interval.
    burst_report_count: Option<u64>,
    /// Includes the time of calibrated searches that learning would save.
    conservative_time: Duration,
    calibrated_time: Duration,
    has_refusal: bool,
    has_slow_search: bool,
    has_classes: bool,
    is_learning: bool,
    is_urgent: bool,
    /// Moving averages: of the cores that each path takes, of all searches, and of those of each class.
    conservative_core_count: f64,
    calibrated_core_count: f64,
    search_rate: f64,
    class_rates: BTreeMap<usize, f64>,
}

impl TableTraffic {
    /// Drops the samples if `snapshot` has another purge than theirs.
    fn apply_purge(&mut self, snapshot: &Snapshot) {
        if self.purge_epoch != get_purge_epoch(snapshot) {
            (self.report, self.burst_detector, self.candidate_counts) = Default::default();
            self.purge_epoch = get_purge_epoch(snapshot);
        }
    }

    /// Learning saves most of a margin's `time`, and what the `effort_factor` of an unmeasured index adds to any search.
    fn add_calibrated_time(&mut self, membership: Membership, effort_factor: f32, time: Duration) {
        let needed_time = match membership.is_margin() {
            true => Duration::ZERO,
            false => time.div_f64(f64::from(effort_factor)).min(time),
        };
        self.calibrated_time += needed_time;
        self.conservative_time += time - needed_time;
    }

    /// Does nothing unless the table learns, and has `table_name`. Then returns it.
    ///
    /// A refusal can make the learning urgent. The estimated CPU times alone do not on a slow or shared machine.
    fn report_refusal(&mut self, table_name: &str) -> Option<Arc<TableState>> {
        let table = self.is_learning.then(|| self.table.upgrade())??;
        (table.handle.get_name() == table_name).then(|| {
            self.has_refusal = true;
            table
        })
    }

    /// The audits that a burst starts need its own queries, so the report waits for new samples.
    fn record_burst(&mut self, membership: Membership, burst: Burst) {
        if self.report.bursts.is_empty() {
            self.report.admitted_queries.values_mut().for_each(|(_, queries)| queries.clear());
            self.candidate_counts.retain(|membership, _| membership.is_none());
            self.burst_report_count = Some(self.search_count + 2 * MAX_ADMITTED_QUERY_COUNT as u64);
        }
        self.report.bursts.insert(membership, burst);
    }

    /// Offers the result of `create_query` to a reservoir sample, which stops growing at `max_size_bytes`.
    fn add_sample(
        &mut self,
        membership: Option<Membership>,
        max_size_bytes: usize,
        create_query: impl FnOnce() -> Option<LiveQuery>,
    ) {
        let (queries, max_count) = match membership {
            Some(membership) => {
                let (count, queries) = self.report.admitted_queries.entry(membership).or_default();
                *count += 1;
                // Like rejected queries, those of a margin teach further strata.
                match membership.is_margin() {
                    true => (queries, MAX_REJECTED_QUERY_COUNT),
                    false => (queries, MAX_ADMITTED_QUERY_COUNT),
                }
            }
            None => (&mut self.report.rejected_queries, MAX_REJECTED_QUERY_COUNT),
        };
        let candidate_count = self.candidate_counts.entry(membership).or_default();
        (*candidate_count, self.draw_count) = (*candidate_count + 1, self.draw_count + 1);
        let has_room = queries.len() < max_count && self.sample_bytes < max_size_bytes;
        let index = draw_index(self.draw_count, *candidate_count) as usize;
        if (has_room || index < queries.len())
            && let Some(query) = create_query()
        {
            self.sample_bytes += query.get_size_bytes();
            queries.push(query);
            if !has_room {
                self.sample_bytes -= queries.swap_remove(index).get_size_bytes();
            }
        }
    }
}

pub(crate) struct Traffic {
    resources: Arc<Resources>,
    /// By the table's uuid.
    tables: Mutex<BTreeMap<u128, TableTraffic>>,
    table_added: Notify,
    pub burst_found: Notify,
    /// Of conservative and of calibrated searches.
    counters: [Counter; 2],
}

impl Traffic {
    pub fn new(resources: Arc<Resources>) -> Self {
        let counters = ["conservative", "calibrated"]
            .map(|path| counter!("vlake_query_index_searches_total", "path" => path));
        let (tables, table_added, burst_found) = Default::default();
        Self { resources, tables, table_added, burst_found, counters }
    }

    /// `path` is that of `snapshot`, if the search had one.
    pub(super) fn record_search(
        &self,
        table: &Arc<TableState>,
        snapshot: &Snapshot,
        path: Option<&CalibratedPath>,
        vector: &[f32],
        spec: &SearchSpec,
        answer: &Answer,
    ) {
        let options = &self.resources.options;
        self.counters[usize::from(answer.membership.is_some())].increment(1);
        if spec.recall_target.is_none()
            || options.monitor_cpu_share == 0.0
            || precedes_purge(table, snapshot)
        {
            return;
        }
        let mut tables = self.tables.lock();
        let traffic = tables.entry(snapshot.get_uuid()).or_insert_with(|| {
            self.table_added.notify_one();
            TableTraffic { table: Arc::downgrade(table), ..TableTraffic::default() }
        });
        traffic.apply_purge(snapshot);
        traffic.search_count += 1;
        if traffic.burst_report_count == Some(traffic.search_count) {
            self.burst_found.notify_one();
        }
        traffic.has_classes = path.is_some();
        let max_size_bytes = options.memory_bytes / REPORT_MEMORY_DIVISOR;
        let create_query = || LiveQuery::new(snapshot, vector, spec);
        // A purge's generation learns its classes anew, from one uniform sample of all searches.
        let is_relearning = traffic.has_classes && is_purging(snapshot);
        if let Some((membership, path)) = answer.membership.zip(path) {
            traffic.add_calibrated_time(membership, path.effort_factor, answer.estimated_cpu_time);
            if is_relearning {
                traffic.add_sample(None, max_size_bytes, create_query);
            }
            let create_signature = || QuerySignature {
                vector: normalize_query(snapshot.get_settings().metric, vector),
                result_positions: list_result_positions(&answer.neighbors),
            };
            let burst =
                traffic.burst_detector.record_search(&path.classes, membership, create_signature);
            if let Some(burst) = burst {
                traffic.record_burst(membership, burst);
            }
        } else {
            traffic.conservative_time += answer.estimated_cpu_time;
            traffic.has_slow_search |= answer.estimated_cpu_time >= options.slow_search_cpu_time;
            if !traffic.is_learning && !traffic.has_slow_search && !is_relearning {
                return;
            }
        }
        traffic.add_sample(answer.membership, max_size_bytes, create_query);
    }

    /// Call it for each refused search of `table_name`. Returns whether [`Self::record_refusal`] would keep a sample.
    pub fn needs_refusal_samples(&self, table_name: &str) -> bool {
        let max_size_bytes = self.resources.options.memory_bytes / REPORT_MEMORY_DIVISOR;
        self.tables.lock().values_mut().any(|traffic| {
            traffic.report_refusal(table_name).is_some()
                && traffic.is_urgent
                && traffic.report.rejected_queries.len() < MAX_REJECTED_QUERY_COUNT
                && traffic.sample_bytes < max_size_bytes
        })
    }

    /// Samples a search that was refused before its `request` was parsed.
    pub async fn record_refused_request(&self, table_name: &str, request: SearchRequest) {
        let SearchRequest { vector, k, filter, snapshot, exact, .. } = request;
        // The parsing of a longer filter would need the compute pool of the overloaded node.
        let is_filter_short =
            filter.as_ref().is_none_or(|it| it.len() <= MAX_INLINE_FILTER_SIZE_BYTES);
        if !is_filter_short || snapshot.is_some() || exact || !(1..=MAX_K).contains(&k) {
            return;
        }
        let context = Context::new(&self.resources, Priority::Foreground);
        let path = (request.search_path, request.recall_target);
        if let Ok(criteria) = Criteria::parse(&context, k, filter, Vec::new(), false, path).await {
            self.record_refusal(table_name, &vector.values, &criteria, None);
        }
    }

    /// Samples a search that got 429, if it has a `conservative_cpu_time`, or if conservative searches cause the overload. On a
    /// large table, too few of those complete to learn from, or to show their load.
    pub(super) fn record_refusal(
        &self,
        table_name: &str,
        vector: &[f32],
        criteria: &Criteria,
        conservative_cpu_time: Option<Duration>,
    ) {
        let mut tables = self.tables.lock();
        for (uuid, traffic) in tables.iter_mut() {
            let table = traffic.report_refusal(table_name);
            let table = table.filter(|_| traffic.is_urgent || conservative_cpu_time.is_some());
            let head = table.and_then(|table| table.handle.get_cached_head().ok());
            let Some(head) = head.filter(|head| head.get_uuid() == *uuid) else { continue };
            let create_query = || {
                validate_vector(head.get_settings(), vector).ok()?;
                let spec = criteria.bind(&head).ok().filter(|it| it.recall_target.is_some())?;
                LiveQuery::new(&head, vector, &spec)
            };
            let max_size_bytes = self.resources.options.memory_bytes / REPORT_MEMORY_DIVISOR;
            traffic.apply_purge(&head);
            traffic.conservative_time += conservative_cpu_time.unwrap_or_default();
            traffic.add_sample(None, max_size_bytes, create_query);
        }
    }

    /// Returns at once unless no table has had a search for a while.
    pub async fn wait_for_searches(&self) {
        while self.tables.lock().is_empty() {
            self.table_added.notified().await;
        }
    }

    /// Ends an interval of length `elapsed`, and returns the reports that have queries.
    pub fn take_reports(&self, elapsed: Duration) -> Vec<(Arc<TableState>, TrafficReport)> {
        let (thread_count, mut reports) = (self.resources.get_thread_count() as f64, Vec::new());
        // A burst can end an interval early.
        let seconds = elapsed.max(REPORT_INTERVAL).as_secs_f64();
        let weight = SMOOTHING_WEIGHT * elapsed.as_secs_f64() / seconds;
        let update_average = |average: &mut f64, amount: f64| {
            *average += SMOOTHING_WEIGHT * amount / seconds - weight * *average;
        };
        let (mut tables, mut total_core_count, mut max_core_count) = (self.tables.lock(), 0.0, 0.0);
        for traffic in tables.values_mut() {
            update_average(
                &mut traffic.conservative_core_count,
                std::mem::take(&mut traffic.conservative_time).as_secs_f64(),
            );
            total_core_count += traffic.conservative_core_count;
            max_core_count = traffic.conservative_core_count.max(max_core_count);
        }
        tables.retain(|_, traffic| {
            let mut report = std::mem::take(&mut traffic.report);
            update_average(
                &mut traffic.calibrated_core_count,
                std::mem::take(&mut traffic.calibrated_time).as_secs_f64(),
            );
            update_average(
                &mut traffic.search_rate,
                std::mem::take(&mut traffic.search_count) as f64,
            );
            traffic.class_rates.values_mut().for_each(|rate| update_average(rate, 0.0));
            for (membership, (count, _)) in &report.admitted_queries {
                *traffic.class_rates.entry(membership.class).or_default() +=
                    SMOOTHING_WEIGHT * *count as f64 / seconds;
            }
            let share = traffic.conservative_core_count / thread_count;
            // A table with classes is known to be busy, and on a busy node background work hardly runs.
            let divisor = if traffic.has_classes { 2.0 } else { 1.0 };
            // While the learner takes the cores, few searches complete, so `share` understates the overload.
            let has_refusal = std::mem::take(&mut traffic.has_refusal);
            let is_still_overloaded = has_refusal
                && traffic.conservative_core_count
                    > MIN_URGENT_TIME_RATIO * traffic.calibrated_core_count;
            let is_costly = traffic.conservative_core_count >= MIN_RELATIVE_COST * max_core_count;
            let load_share = if is_costly { total_core_count / thread_count } else { share };
            report.is_urgent = is_still_overloaded
                || load_share >= self.resources.options.learning_cpu_share / divisor;
            report.is_overloaded = report.is_urgent && has_refusal;
            traffic.is_urgent = report.is_urgent;
            traffic.is_learning = report.is_urgent
                || traffic.has_slow_search
                || traffic.has_classes && share >= MIN_FURTHER_LEARNING_SHARE;
            (traffic.has_slow_search, traffic.sample_bytes) = (false, 0);
            traffic.burst_report_count = None;
            traffic.candidate_counts.clear();
            let Some(table) = traffic.table.upgrade() else { return false };
            if !report.rejected_queries.is_empty() || !report.admitted_queries.is_empty() {
                reports.push((table, TrafficReport { purge_epoch: traffic.purge_epoch, ..report }));
            }
            // One search keeps its table here for about ten intervals.
            traffic.search_rate > 0.01
        });
        reports
    }

    /// The share of this node's recent searches of the table that `class` has admitted.
    pub fn get_class_share(&self, snapshot: &Snapshot, class: usize) -> f64 {
        let tables = self.tables.lock();
        let traffic = tables.get(&snapshot.get_uuid());
        traffic.and_then(|it| Some(it.class_rates.get(&class)? / it.search_rate)).unwrap_or(0.0)
    }

    pub fn remove_table(&self, snapshot: &Snapshot) {
        self.tables.lock().remove(&snapshot.get_uuid());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_of_an_unmeasured_effort_counts_as_conservative() {
        let (mut traffic, time) = (TableTraffic::default(), Duration::from_millis(8));
        let membership = Membership { class: 0, stratum: Some(0) };
        traffic.add_calibrated_time(membership, 1.0, time);
        assert_eq!((traffic.calibrated_time, traffic.conservative_time), (time, Duration::ZERO));
        traffic.add_calibrated_time(membership, 4.0, time);
        assert_eq!(
            (traffic.calibrated_time, traffic.conservative_time),
            (time * 5 / 4, time * 3 / 4)
        );
    }
}
