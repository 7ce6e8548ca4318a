//! Records which path this node's searches take, what the conservative ones cost, and samples of both.
//!
//! A table's queries are sampled for learning only while its conservative searches need much of the CPU, or are slow.
//! So a small or lightly used table stays on the conservative path.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use vlake_catalog::{Purge, Snapshot};
use vlake_core::SnapshotId;
use vlake_index::Membership;

use super::criteria::SearchSpec;
use super::index_search::Answer;
use super::sampler::precedes_purge;
use crate::admission::Resources;
use crate::cache::TableState;

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The weight of the last interval in the moving averages.
const SMOOTHING_WEIGHT: f64 = 0.3;
/// A table that has classes keeps learning down to this share of the cores.
const MIN_FURTHER_LEARNING_SHARE: f64 = 0.005;
/// Of one report: the rejected queries, and the admitted ones of each stratum.
const MAX_REJECTED_QUERY_COUNT: usize = 1024;
pub(crate) const MAX_ADMITTED_QUERY_COUNT: usize = 32;
/// The vectors of one report take at most one part in this many of the engine's memory.
const REPORT_MEMORY_DIVISOR: usize = 256;

/// A search, in a form that any node can repeat on any snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LiveQuery {
    pub vector: Arc<[f32]>,
    pub k: usize,
    pub filter: Option<Arc<str>>,
}

/// One node's searches of a table in one interval.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TrafficReport {
    /// Whether conservative searches take so much of the node that learning must not wait for idle cores.
    pub is_urgent: bool,
    /// The oldest snapshot that the searches have read.
    pub first_snapshot: Option<SnapshotId>,
    pub rejected_queries: Vec<LiveQuery>,
    /// The number of searches, and the first of them.
    pub admitted_queries: BTreeMap<Membership, (u64, Vec<LiveQuery>)>,
}

#[derive(Default)]
struct TableTraffic {
    table: Weak<TableState>,
    /// That of the snapshots on which `report` was sampled.
    purge: Option<Purge>,
    report: TrafficReport,
    sample_bytes: usize,
    search_count: u64,
    conservative_time: Duration,
    has_slow_search: bool,
    has_classes: bool,
    is_learning: bool,
    /// Moving averages: of the cores that conservative searches take, of all searches, and of those of each class.
    conservative_core_count: f64,
    search_rate: f64,
    class_rates: BTreeMap<usize, f64>,
}

pub(crate) struct Traffic {
    resources: Arc<Resources>,
    /// By the table's uuid.
    tables: Mutex<BTreeMap<u128, TableTraffic>>,
    table_added: Notify,
    /// Of conservative and of calibrated searches.
    counters: [Counter; 2],
}

impl Traffic {
    pub fn new(resources: Arc<Resources>) -> Self {
        let counters = ["conservative", "calibrated"]
            .map(|path| counter!("vlake_query_index_searches_total", "path" => path));
        Self { resources, tables: Mutex::default(), table_added: Notify::new(), counters }
    }

    pub(super) fn record_search(
        &self,
        table: &Arc<TableState>,
        snapshot: &Snapshot,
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
        if traffic.purge != snapshot.get_purge() {
            (traffic.purge, traffic.report) = (snapshot.get_purge(), TrafficReport::default());
        }
        traffic.search_count += 1;
        let first_snapshot = traffic.report.first_snapshot.get_or_insert(snapshot.get_id());
        *first_snapshot = snapshot.get_id().min(*first_snapshot);
        traffic.has_classes =
            snapshot.get_generation().is_some_and(|it| it.calibration.classes.is_some());
        let (queries, max_count) = match answer.membership {
            Some(membership) => {
                let (count, queries) =
                    traffic.report.admitted_queries.entry(membership).or_default();
                *count += 1;
                (queries, MAX_ADMITTED_QUERY_COUNT)
            }
            None => {
                traffic.conservative_time += answer.estimated_cpu_time;
                traffic.has_slow_search |=
                    answer.estimated_cpu_time >= options.slow_search_cpu_time;
                let is_sampled = traffic.is_learning || traffic.has_slow_search;
                (
                    &mut traffic.report.rejected_queries,
                    if is_sampled { MAX_REJECTED_QUERY_COUNT } else { 0 },
                )
            }
        };
        if queries.len() < max_count
            && traffic.sample_bytes < options.memory_bytes / REPORT_MEMORY_DIVISOR
        {
            traffic.sample_bytes +=
                size_of_val(vector) + spec.filter_text.as_deref().map_or(0, str::len);
            queries.push(LiveQuery {
                vector: vector.into(),
                k: spec.k,
                filter: spec.filter_text.clone(),
            });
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
        let update_average = |average: &mut f64, amount: f64| {
            *average += SMOOTHING_WEIGHT * (amount / elapsed.as_secs_f64() - *average);
        };
        self.tables.lock().retain(|_, traffic| {
            let mut report = std::mem::take(&mut traffic.report);
            update_average(
                &mut traffic.conservative_core_count,
                std::mem::take(&mut traffic.conservative_time).as_secs_f64(),
            );
            update_average(
                &mut traffic.search_rate,
                std::mem::take(&mut traffic.search_count) as f64,
            );
            traffic.class_rates.values_mut().for_each(|rate| update_average(rate, 0.0));
            for (membership, (count, _)) in &report.admitted_queries {
                *traffic.class_rates.entry(membership.class).or_default() +=
                    SMOOTHING_WEIGHT * *count as f64 / elapsed.as_secs_f64();
            }
            let share = traffic.conservative_core_count / thread_count;
            // A table with classes is known to be busy, and on a busy node background work hardly runs.
            let divisor = if traffic.has_classes { 2.0 } else { 1.0 };
            report.is_urgent = share >= self.resources.options.learning_cpu_share / divisor;
            traffic.is_learning =
                report.is_urgent || traffic.has_classes && share >= MIN_FURTHER_LEARNING_SHARE;
            (traffic.has_slow_search, traffic.sample_bytes) = (false, 0);
            let Some(table) = traffic.table.upgrade() else { return false };
            if !report.rejected_queries.is_empty() || !report.admitted_queries.is_empty() {
                reports.push((table, report));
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
