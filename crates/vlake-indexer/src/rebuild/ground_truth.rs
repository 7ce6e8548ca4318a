//! Gathers the exact neighbors of test queries while a rebuild assigns its rows.
//!
//! The tasks of a node share one scan, so each starts from the distances that the others have
//! reached. A task's marker holds the rows of its range that were among the nearest when it ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;
use vlake_core::{FileId, Neighbor, Result};
use vlake_index::SourceRow;
use vlake_table::{GroundTruth, NeighborScan, TestQuery};

use super::sample::{ROOT_SECTION, Sample};
use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::Resources;

const SECTION_READ_CONCURRENCY: usize = 8;
/// The rows for the covariance of a class. Those that are also test queries do not count for it.
const ROW_SAMPLE_COUNT: usize = 2304;

/// Rows, each with the index of a query that it is near to.
pub type FoundRows = Vec<(usize, Neighbor)>;

/// A build's test queries, with this node's scan for them.
pub(super) struct QueryScan {
    queries: Vec<TestQuery>,
    scan: Arc<NeighborScan>,
}

/// One attempt of a task in a [`QueryScan`].
pub struct TaskScan {
    scan: Arc<NeighborScan>,
    found: Mutex<FoundRows>,
}

impl QueryScan {
    pub fn start_task(&self) -> Arc<TaskScan> {
        Arc::new(TaskScan { scan: self.scan.clone(), found: Mutex::default() })
    }

    /// `found` are the results of the tasks for all files below `file_id_end`.
    pub fn create_ground_truth(&self, found: FoundRows, file_id_end: FileId) -> GroundTruth {
        let mut queries = self.queries.clone();
        TestQuery::complete_scan(&mut queries, found, file_id_end);
        GroundTruth { queries }
    }
}

impl TaskScan {
    pub fn scan_rows(&self, rows: &[SourceRow<'_>]) {
        let rows = rows.iter().map(|row| (row.file_id, row.row, row.id, row.vector));
        let found = self.scan.scan_rows(rows);
        let mut all_found = self.found.lock();
        // Rows that are sorted from far to near would otherwise all stay.
        if all_found.len() + found.len() > all_found.capacity() {
            self.scan.retain_nearest(&mut all_found);
        }
        all_found.extend(found);
    }

    pub fn take_found_rows(&self) -> FoundRows {
        let mut found = std::mem::take(&mut *self.found.lock());
        self.scan.retain_nearest(&mut found);
        found.shrink_to_fit();
        found
    }
}

impl Rebuild {
    /// Chooses sampled rows and live queries, which all nodes then use.
    pub(super) async fn select_queries(self: &Arc<Self>, samples: &[Sample]) -> Result<QueryScan> {
        let step = Step::new("queries", Phase::Train, 0.1..0.1, 1);
        let collect = |_, resources| self.clone().collect_queries(resources, samples.to_vec());
        let queries: Vec<TestQuery> = self.run_step(step, collect).await?.remove(0);
        let scan = Arc::new(NeighborScan::new(self.snapshot.get_settings().metric, &queries));
        Ok(QueryScan { queries, scan })
    }

    /// Stores the rows from which the query nodes learn a class, and returns their path. A small table has none.
    pub(super) async fn write_row_sample(
        self: &Arc<Self>,
        samples: &[Sample],
    ) -> Result<Option<Arc<str>>> {
        let value_count = self.build.row_count * self.snapshot.get_settings().dimension as u64;
        if value_count < self.context.node.options.min_row_class_value_count {
            return Ok(None);
        }
        let step = Step::new("rows", Phase::Train, 0.1..0.1, 1);
        let write_rows = |_, resources: Arc<Resources>| {
            let (rebuild, samples) = (self.clone(), samples.to_vec());
            async move {
                let rows = rebuild.choose_sampled_rows(&resources, &samples, ROW_SAMPLE_COUNT);
                let queries = rows.await?.into_iter().map(|it| TestQuery::new(it, true)).collect();
                let path = rebuild.create_scratch_path("rows");
                resources.store.put(&path, GroundTruth { queries }.encode()).await?;
                Ok(path)
            }
        };
        Ok(self.run_step(step, write_rows).await?.pop())
    }

    pub(super) async fn list_live_queries(&self) -> Vec<Arc<[f32]>> {
        // A client may have searched with the vector of a purged row.
        let observer =
            self.context.node.observer.as_ref().filter(|_| self.build.purge_snapshot.is_none());
        let Some(observer) = observer else { return Vec::new() };
        let count = self.plan.parameters.options.sample_query_count;
        observer.list_live_queries(&self.snapshot, count).await
    }

    async fn collect_queries(
        self: Arc<Self>,
        resources: Arc<Resources>,
        samples: Vec<Sample>,
    ) -> Result<Vec<TestQuery>> {
        let count = self.plan.parameters.options.sample_query_count;
        let stored_rows = self.choose_sampled_rows(&resources, &samples, count).await?;
        let mut queries =
            Vec::from_iter(stored_rows.into_iter().map(|it| TestQuery::new(it, true)));
        let live_queries = self.list_live_queries().await;
        queries.extend(live_queries.into_iter().map(|vector| TestQuery::new(vector, false)));
        // A repeated query adds no information, and its ties are the costliest rows to scan.
        let mut seen = FxHashSet::default();
        queries.retain(|it| {
            seen.insert((it.is_stored_row, bytemuck::cast_slice::<f32, u32>(&it.vector).to_vec()))
        });
        // A calibration that reads the store uses only the first queries.
        queries.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(self.plan.parameters.seed));
        Ok(queries)
    }

    /// Returns up to `count` random rows of the root's part of the sample, which has at least one.
    async fn choose_sampled_rows(
        &self,
        resources: &Resources,
        samples: &[Sample],
        count: usize,
    ) -> Result<Vec<Arc<[f32]>>> {
        let dimension = self.snapshot.get_settings().dimension;
        let (mut starts, mut row_count) = (Vec::new(), 0);
        for sample in samples {
            starts.push(row_count);
            row_count += sample.get_value_count(ROOT_SECTION) / dimension;
        }
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.plan.parameters.seed);
        let mut rows_by_sample: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for row in rand::seq::index::sample(&mut rng, row_count, count.min(row_count)) {
            let index = starts.partition_point(|start| *start <= row) - 1;
            rows_by_sample.entry(index).or_default().push(row - starts[index]);
        }
        let read_rows = |(index, rows): (usize, Vec<usize>)| async move {
            let values = samples[index].read_section(&*resources.spill_store, ROOT_SECTION).await?;
            let get_vector = |row: usize| Arc::from(&values[row * dimension..][..dimension]);
            Result::<_>::Ok(Vec::from_iter(rows.into_iter().map(get_vector)))
        };
        let reads = Vec::from_iter(rows_by_sample.into_iter().map(read_rows));
        stream::iter(reads).buffered(SECTION_READ_CONCURRENCY).try_concat().await
    }
}
