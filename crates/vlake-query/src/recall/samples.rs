//! The live queries that this node has sampled, and the recall of those that it has measured.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future;
use tokio::time::sleep;
use vlake_catalog::Snapshot;
use vlake_cluster::{Role, Service};
use vlake_table::{TestQuery, validate_vector};

use super::RecallMonitor;
use super::evaluator::list_classes;
use crate::cache::TableState;
use crate::fan_out::Peers;
use crate::search::sampler::{PurgeEpoch, get_purge_epoch};

/// A table's name and uuid.
type TableKey = (String, u128);

fn create_key(snapshot: &Snapshot) -> TableKey {
    (snapshot.get_table_name().to_owned(), snapshot.get_uuid())
}

/// A table, and the most queries to return.
type ListRequest = (TableKey, PurgeEpoch, usize);

const LIST_QUERIES: Service<ListRequest, Vec<Arc<[f32]>>> = Service::new("query.list_queries.v2");
/// A rebuild asks this many query nodes for their live queries, and waits this long.
const ASKED_NODE_COUNT: usize = 4;
const LIST_TIMEOUT: Duration = Duration::from_secs(1);

const MAX_RECENT_QUERY_COUNT: usize = 512;
/// Of all tables together, recent or measured.
const MAX_QUERY_COUNT: usize = 4096;
/// Each this many bytes of a filter count as one more query. So 30 filters of the greatest length fit, which
/// suffice for their class.
const FILTER_BYTES_PER_QUERY: usize = 2 << 10;

#[derive(Default)]
pub(super) struct Samples(BTreeMap<TableKey, TableSamples>);

#[derive(Default)]
pub(super) struct TableSamples {
    table: Weak<TableState>,
    /// Oldest first. The monitor has not taken the last `unmeasured_count`.
    recent_queries: VecDeque<TestQuery>,
    unmeasured_count: usize,
    /// That of `recent_queries`.
    purge_epoch: PurgeEpoch,
    /// With their recalls, oldest first.
    pub measured_queries: VecDeque<(TestQuery, f64)>,
    /// The measurements since the monitor's last decision.
    pub undecided_count: usize,
}

impl TableSamples {
    fn count_queries(&self) -> usize {
        let queries =
            self.recent_queries.iter().chain(self.measured_queries.iter().map(|it| &it.0));
        queries.map(|query| 1 + query.filter_size_bytes / FILTER_BYTES_PER_QUERY).sum()
    }

    /// Returns the mean recall and the size of each class of the newest `count` measured queries.
    pub fn compute_class_recalls(&self, count: usize) -> Vec<(f64, usize)> {
        let newest = Vec::from_iter(self.measured_queries.iter().rev().take(count));
        let measure_class = |(_, indexes): (_, Vec<usize>)| {
            let sum: f64 = indexes.iter().map(|&index| newest[index].1).sum();
            (sum / indexes.len() as f64, indexes.len())
        };
        list_classes(newest.iter().map(|(query, _)| query)).into_iter().map(measure_class).collect()
    }
}

impl Samples {
    pub fn get_table_samples(&mut self, snapshot: &Snapshot) -> &mut TableSamples {
        self.0.entry(create_key(snapshot)).or_default()
    }

    pub fn remove_table(&mut self, snapshot: &Snapshot) {
        self.0.remove(&create_key(snapshot));
    }

    pub fn list_measured_queries(&self, snapshot: &Snapshot) -> Vec<TestQuery> {
        let measured = self
            .0
            .get(&create_key(snapshot))
            .into_iter()
            .flat_map(|samples| &samples.measured_queries);
        measured.map(|(query, _)| query.clone()).collect()
    }

    /// Returns the table with the most unmeasured queries, and up to `max_count` of them.
    pub fn take_unmeasured_queries(
        &mut self,
        max_count: usize,
    ) -> Option<(Arc<TableState>, Vec<TestQuery>)> {
        self.0.retain(|_, samples| samples.table.strong_count() > 0);
        let candidates = self.0.values_mut().filter(|samples| samples.unmeasured_count > 0);
        let samples = candidates.max_by_key(|samples| samples.unmeasured_count)?;
        let count = std::mem::take(&mut samples.unmeasured_count).min(samples.recent_queries.len());
        let queries = samples.recent_queries.iter().rev().take(count);
        let queries = queries.step_by(count.div_ceil(max_count).max(1)).cloned().collect();
        Some((samples.table.upgrade()?, queries))
    }

    fn add_query(&mut self, table: &Arc<TableState>, snapshot: &Snapshot, query: TestQuery) {
        let samples = self.get_table_samples(snapshot);
        samples.table = Arc::downgrade(table);
        if samples.purge_epoch != get_purge_epoch(snapshot) {
            samples.purge_epoch = get_purge_epoch(snapshot);
            samples.recent_queries.clear();
        }
        samples.recent_queries.push_back(query);
        samples.unmeasured_count += 1;
        if samples.recent_queries.len() > MAX_RECENT_QUERY_COUNT {
            samples.recent_queries.pop_front();
        }
        self.evict_queries();
    }

    fn evict_queries(&mut self) {
        while self.0.values().map(TableSamples::count_queries).sum::<usize>() > MAX_QUERY_COUNT
            && let Some(largest) = self.0.values_mut().max_by_key(|it| it.count_queries())
        {
            // The monitor needs both kinds, however long their filters are.
            if largest.recent_queries.len() > largest.measured_queries.len() / 4 {
                largest.recent_queries.pop_front();
            } else {
                largest.measured_queries.pop_front();
            }
        }
    }
}

impl RecallMonitor {
    pub(super) async fn run_sampler(self: Arc<Self>) {
        while let Some((table, purge_epoch, query)) = self.searcher.sampler.take_query().await {
            if let Ok(head) = table.handle.get_cached_head()
                && get_purge_epoch(&head) == purge_epoch
                && validate_vector(head.get_settings(), &query.vector).is_ok()
            {
                self.samples.lock().add_query(&table, &head, query);
                self.sample_added.notify_one();
            }
            drop(table);
            sleep(self.searcher.resources.options.monitor_interval).await;
        }
    }
}

/// Returns up to `max_count` recent queries of the table, from the query nodes that answer in time.
pub(crate) async fn request_live_queries(
    peers: &Peers,
    snapshot: &Snapshot,
    max_count: usize,
) -> Vec<Arc<[f32]>> {
    let (members, uuid) = (peers.cluster.get_view(), snapshot.get_uuid());
    let (owners, request) = (
        members.select_owners(Role::Query, uuid as u64, ASKED_NODE_COUNT),
        (create_key(snapshot), get_purge_epoch(snapshot), max_count),
    );
    let mut calls = Vec::new();
    for owner in owners {
        calls.push(peers.cluster.call(&owner.address, &LIST_QUERIES, &request, LIST_TIMEOUT));
    }
    let queries = Vec::from_iter(future::join_all(calls).await.into_iter().flatten().flatten());
    let count = max_count.min(queries.len());
    (0..count).map(|index| queries[index * queries.len() / count].clone()).collect()
}

pub(super) fn register_service(monitor: &Arc<RecallMonitor>) {
    let list_queries = |monitor: Arc<RecallMonitor>, (key, purge_epoch, max_count)| async move {
        let samples = monitor.samples.lock();
        let recent = samples.0.get(&key).filter(|samples| samples.purge_epoch == purge_epoch);
        let recent = recent.into_iter().flat_map(|samples| &samples.recent_queries);
        Ok(recent.rev().take(max_count).map(|query| query.vector.clone()).collect())
    };
    monitor.searcher.peers.register_handler(&LIST_QUERIES, monitor, list_queries);
}

#[cfg(test)]
mod tests {
    use vlake_filter::{Attribute, AttributeType, Filter};
    use vlake_table::Selection;

    use super::*;
    use crate::search::sampler::set_query_selection;

    #[test]
    fn literals_of_sampled_filters_stay_within_the_bound() {
        for (literal_size_bytes, attribute_count, is_filter_kept) in
            [(255_000, 1, true), (4000, 64, true), (500, 64, true), (255_000, 64, false)]
        {
            let attributes = Vec::from_iter((0..attribute_count).map(|id| Attribute {
                id,
                name: format!("text{id}").into(),
                value_type: Some(AttributeType::String),
            }));
            let names = Vec::from_iter(attributes.iter().map(|it| &*it.name)).join(",");
            let text = format!("'{}' NOT IN ({names})", "x".repeat(literal_size_bytes));
            let predicate = Filter::parse(&text).unwrap().bind(&attributes).unwrap();
            let selection = Selection::new(Some(predicate), false);
            let mut samples = Samples::default();
            for index in 0..1000 {
                let mut query = TestQuery::new([0.0].into(), false);
                set_query_selection(&mut query, selection.clone(), text.len());
                let table = samples.0.entry((String::new(), index % 3)).or_default();
                table.recent_queries.push_back(query);
                samples.evict_queries();
            }
            let queries = samples.0.values().flat_map(|table| &table.recent_queries);
            let filter_count = queries.filter_map(|query| query.selection.get_filter()).count();
            let size_bytes = filter_count * attributes.len() * literal_size_bytes;
            assert!(size_bytes <= 8 << 20, "{filter_count} filters have {size_bytes} bytes");
            assert_eq!(filter_count > 0, is_filter_kept);
        }
    }
}
