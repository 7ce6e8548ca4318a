//! A table with its classes of queries, and the recall and cost of their searches.

use std::ops::Range;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;
use vlake_core::{Metric, RowId, RowIdRef};
use vlake_index::{IndexOptions, Query, Search, StopParameters};
use vlake_workload::{GroundTruth, QueryClass, RowSource, Vectors};

use crate::index::{Index, open_dataset, train_model};

/// Calls are counted for this many nodes, which own the shards in turn.
const OWNER_COUNT: u32 = 8;
/// What calibration aims at.
pub const TARGET_RECALL: f64 = 0.967;
/// A centroid's scan code counts as this share of its 8-bit form.
const CODED_CENTROID_COST: f64 = 0.1;
const TRUE_NEIGHBOR_COUNT: usize = 210;

/// The rows that a class deletes before the search that is measured.
#[derive(Clone, Copy, PartialEq)]
enum Deletes {
    Nearest(usize),
    /// The results of this many earlier searches.
    Results(usize),
}

pub struct Class {
    pub name: &'static str,
    /// The class's part in the cost of a table.
    pub weight: f64,
    query_class: QueryClass,
    /// The class has the query count of the table, divided by this.
    query_divisor: usize,
    k: usize,
    deletes: Deletes,
}

const STORED: Class = Class {
    name: "stored-like",
    weight: 0.45,
    query_class: QueryClass::InDistribution,
    query_divisor: 1,
    k: 10,
    deletes: Deletes::Nearest(0),
};

const CLASSES: [Class; 6] = [
    STORED,
    Class {
        name: "cross-modal",
        weight: 0.35,
        query_class: QueryClass::CrossModal,
        query_divisor: 3,
        ..STORED
    },
    Class {
        name: "30 deleted",
        weight: 0.08,
        query_divisor: 3,
        deletes: Deletes::Nearest(30),
        ..STORED
    },
    Class {
        name: "200 deleted",
        weight: 0.04,
        query_divisor: 8,
        deletes: Deletes::Nearest(200),
        ..STORED
    },
    Class {
        name: "results deleted",
        weight: 0.05,
        query_divisor: 8,
        deletes: Deletes::Results(6),
        ..STORED
    },
    Class { name: "k = 100", weight: 0.03, query_divisor: 12, k: 100, ..STORED },
];

/// Means over the searches of one class.
#[derive(Clone, Copy, Default)]
pub struct Measurement {
    pub recall: f64,
    pub centroid_count: f64,
    pub cluster_count: f64,
    pub scanned_row_count: f64,
    pub refined_row_count: f64,
    pub call_count: f64,
    /// The rounds beyond the seed round and the one after it.
    pub extra_round_count: f64,
    pub rescored_share: f64,
}

impl Measurement {
    /// A model of the CPU time in microseconds, so that a fit does not depend on the machine's load.
    pub fn estimate_cost(&self, dimension: usize) -> f64 {
        let dimension = dimension as f64;
        self.centroid_count * (0.012 + 3.6e-5 * dimension)
            + self.cluster_count * 0.65
            + self.scanned_row_count * (0.0055 + 4e-6 * dimension)
            + self.refined_row_count * 0.5
            + self.call_count * 15.0
    }

    fn add_share(mut self, other: &Self, share: f64) -> Self {
        self.recall += share * other.recall;
        self.centroid_count += share * other.centroid_count;
        self.cluster_count += share * other.cluster_count;
        self.scanned_row_count += share * other.scanned_row_count;
        self.refined_row_count += share * other.refined_row_count;
        self.call_count += share * other.call_count;
        self.extra_round_count += share * other.extra_round_count;
        self.rescored_share += share * other.rescored_share;
        self
    }
}

/// Gives each row a lognormal norm.
struct ScaledRows<Rows> {
    rows: Rows,
    norm_deviation: f32,
}

impl<Rows: RowSource> RowSource for ScaledRows<Rows> {
    fn get_row_count(&self) -> usize {
        self.rows.get_row_count()
    }

    fn read_rows(&self, range: Range<usize>) -> Vectors {
        let mut rows = self.rows.read_rows(range.clone());
        for (mut row, index) in rows.outer_iter_mut().zip(range) {
            let value: f32 = Xoshiro256PlusPlus::seed_from_u64(index as u64).sample(StandardNormal);
            row *= (self.norm_deviation * value).exp();
        }
        rows
    }
}

pub struct Table {
    pub name: String,
    pub dimension: usize,
    /// Of each [`QueryClass`]. They differ only on the calibrated path.
    pub efforts: [f32; 2],
    pub is_calibrated: bool,
    index: Index,
    /// The queries of each [`QueryClass`], with their true neighbors.
    queries: [(Vectors, GroundTruth); 2],
    query_count: usize,
}

impl Table {
    /// `name` is that of [`open_dataset`]. With `norm_deviation`, the metric is dot.
    pub fn build(
        name: &str,
        query_count: usize,
        live_query_count: usize,
        norm_deviation: Option<f32>,
        options: &IndexOptions,
    ) -> Result<Self> {
        let (dataset, row_count) = open_dataset(name)?;
        let (rows, dimension) = (dataset.take_rows(row_count), dataset.get_dimension());
        let metric = if norm_deviation.is_some() { Metric::Dot } else { Metric::Cosine };
        let rows = ScaledRows { rows, norm_deviation: norm_deviation.unwrap_or(0.0) };
        let load_queries = |class: &Class, neighbor_count| {
            let queries =
                dataset.read_queries(class.query_class, query_count / class.query_divisor);
            let truth = GroundTruth::compute(&rows, &queries, metric, neighbor_count, |_, _| true);
            (queries, truth)
        };
        let queries =
            [load_queries(&CLASSES[0], TRUE_NEIGHBOR_COUNT), load_queries(&CLASSES[1], 10)];
        let read_live_queries = |class, count| {
            let values =
                dataset.read_queries(class, query_count + count).into_raw_vec_and_offset().0;
            values.get(query_count * dimension..).unwrap_or_default().to_vec()
        };
        let live_queries = [
            read_live_queries(QueryClass::InDistribution, live_query_count * 4 / 5),
            read_live_queries(QueryClass::CrossModal, live_query_count / 5),
        ];
        let model = train_model(&rows, metric, dimension, &live_queries.concat(), options);
        let index = Index::build(&rows, model);
        let query_count = queries[0].0.get_row_count();
        Ok(Self {
            name: name.into(),
            dimension,
            efforts: [1.0; 2],
            is_calibrated: false,
            index,
            queries,
            query_count,
        })
    }

    /// Sets the effort at which stored-like queries reach [`TARGET_RECALL`], but at least `min_effort`. On the calibrated
    /// path, cross-modal queries get their own.
    pub fn calibrate(&mut self, parameters: &StopParameters, min_effort: f32) {
        let class_count = 1 + usize::from(self.is_calibrated && self.queries[1].0.nrows() > 0);
        for (index, class) in CLASSES.iter().enumerate().take(class_count) {
            let (mut low, mut high) = (min_effort, 8.0);
            for _ in 0..7 {
                let effort = (low * high).sqrt();
                self.efforts[index] = effort;
                let is_enough = self.measure_class(class, parameters).recall >= TARGET_RECALL;
                *if is_enough { &mut high } else { &mut low } = effort;
            }
            self.efforts[index..].fill(high);
        }
    }

    pub fn measure_classes(
        &self,
        parameters: &StopParameters,
    ) -> Vec<(&'static Class, Measurement)> {
        let classes = CLASSES.par_iter().filter(|class| self.get_queries(class).0.nrows() > 0);
        classes.map(|class| (class, self.measure_class(class, parameters))).collect()
    }

    fn get_queries(&self, class: &Class) -> &(Vectors, GroundTruth) {
        &self.queries[usize::from(class.query_class == QueryClass::CrossModal)]
    }

    fn measure_class(&self, class: &Class, parameters: &StopParameters) -> Measurement {
        let (queries, truth) = self.get_queries(class);
        let query_count = queries.nrows().min(self.query_count / class.query_divisor);
        let measure_query = |query_index: usize| {
            let vector = queries.row(query_index).to_slice().expect("rows are contiguous");
            let (mut live_ids, mut deleted_ids): (Vec<i64>, _) =
                (truth.get_ids(query_index).collect(), Vec::new());
            let search_count = match class.deletes {
                Deletes::Nearest(count) => {
                    deleted_ids.extend(live_ids.drain(..count));
                    1
                }
                Deletes::Results(count) => count + 1,
            };
            let mut measurement = Measurement::default();
            for _ in 0..search_count {
                let ids;
                (ids, measurement) = self.search(vector, class, &deleted_ids, parameters);
                let found_count = live_ids[..class.k].iter().filter(|id| ids.contains(id)).count();
                measurement.recall = found_count as f64 / class.k as f64;
                // As a rescore would, take the nearest of the rows found.
                deleted_ids.extend(live_ids.extract_if(.., |id| ids.contains(id)).take(class.k));
            }
            measurement
        };
        let measurements: Vec<_> = (0..query_count).into_par_iter().map(measure_query).collect();
        let share = 1.0 / query_count as f64;
        measurements.iter().fold(Measurement::default(), |mean, other| mean.add_share(other, share))
    }

    fn search(
        &self,
        vector: &[f32],
        &Class { k, query_class, .. }: &Class,
        deleted_ids: &[i64],
        parameters: &StopParameters,
    ) -> (Vec<i64>, Measurement) {
        let model = &self.index.model;
        let is_hidden =
            |id: RowIdRef<'_>, _, _| matches!(id, RowIdRef::Int64(id) if deleted_ids.contains(&id));
        let mut query = Query::new(model, vector);
        let effort = self.efforts[usize::from(query_class == QueryClass::CrossModal)];
        let search = Search::with_parameters(&query, k, effort, parameters)
            .with_outlying_clusters(self.index.outlying_clusters.clone());
        let mut search = if self.is_calibrated { search.into_trial() } else { search };
        let (mut measurement, mut round_count) = (Measurement::default(), 0.0);
        while let Some(round) = search.plan_round(&mut query) {
            let owners =
                round.probes.iter().map(|probe| model.get_shard(probe.cluster) % OWNER_COUNT);
            let owner_count = owners.fold(0u32, |mask, owner| mask | 1 << owner).count_ones();
            // The coordinator is one of the owners, and does not call itself.
            measurement.call_count += f64::from(owner_count) * (1.0 - 1.0 / f64::from(OWNER_COUNT));
            measurement.cluster_count += round.probes.len() as f64;
            round_count += 1.0;
            let result = query.execute(&round, &self.index.list_parts(&round), &is_hidden);
            search.add_result(result.expect("all sections are resident"));
        }
        measurement.extra_round_count = f64::max(round_count - 2.0, 0.0);
        let [scored_count, coded_count] = search.count_centroids();
        measurement.centroid_count = scored_count as f64 + CODED_CENTROID_COST * coded_count as f64;
        measurement.scanned_row_count = search.get_work().scanned_row_count as f64;
        measurement.refined_row_count = search.get_work().refined_row_count as f64;
        let neighbors = search.finish(&mut query);
        measurement.rescored_share = f64::from(neighbors.len() > k);
        let ids = neighbors.into_iter().filter_map(|neighbor| match neighbor.id {
            RowId::Int64(id) => Some(id),
            _ => None,
        });
        (ids.collect(), measurement)
    }
}
