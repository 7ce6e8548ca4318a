//! Skewed query traffic in which no vector is sent twice.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::{StandardNormal, Zipf};

use crate::{Dataset, QueryClass, Vectors};

/// The number of distinct queries of each class, unless a run asks for another.
pub const DEFAULT_POOL_SIZE: usize = 20_000;
const ZIPF_EXPONENT: f64 = 1.0;
/// The norm of the Gaussian noise that each search adds, relative to that of its query.
const NOISE_NORM: f32 = 0.1;

/// The queries to which searches add their noise, most popular first.
pub struct QueryPool {
    in_distribution: Vectors,
    cross_modal: Vectors,
}

impl QueryPool {
    /// Reads `size` queries of each class, or as many as `dataset` has.
    pub fn read(dataset: &Dataset, size: usize) -> Arc<Self> {
        let (in_distribution, cross_modal) = rayon::join(
            || dataset.read_queries(QueryClass::InDistribution, size),
            || dataset.read_queries(QueryClass::CrossModal, size),
        );
        Arc::new(Self { in_distribution, cross_modal })
    }
}

pub struct QueryMix {
    pool: Arc<QueryPool>,
    cross_modal_fraction: f64,
    viral_fraction: f64,
}

impl QueryMix {
    pub fn new(
        pool: Arc<QueryPool>,
        cross_modal_fraction: f64,
        viral_fraction: f64,
    ) -> Result<Self> {
        ensure!(!pool.in_distribution.is_empty(), "the data set has no queries");
        ensure!(
            (0.0..=1.0).contains(&cross_modal_fraction),
            "cross_modal_fraction {cross_modal_fraction} is not between 0 and 1"
        );
        let cross_modal_fraction =
            if pool.cross_modal.is_empty() { 0.0 } else { cross_modal_fraction };
        Ok(Self { pool, cross_modal_fraction, viral_fraction })
    }

    /// The share of searches that are of `class`.
    pub fn get_fraction(&self, class: QueryClass) -> f64 {
        match class {
            QueryClass::InDistribution => 1.0 - self.cross_modal_fraction,
            QueryClass::CrossModal => self.cross_modal_fraction,
        }
    }

    pub fn sample_query(&self, rng: &mut Xoshiro256PlusPlus) -> (QueryClass, Vec<f32>) {
        let (class, pool) = match rng.random_bool(self.cross_modal_fraction) {
            true => (QueryClass::CrossModal, &self.pool.cross_modal),
            false => (QueryClass::InDistribution, &self.pool.in_distribution),
        };
        let ranks = Zipf::new(pool.nrows() as f64, ZIPF_EXPONENT).expect("the pool has queries");
        let is_viral =
            class == QueryClass::InDistribution && rng.random::<f64>() < self.viral_fraction;
        let query = pool.row(if is_viral { 0 } else { rng.sample(ranks) as usize - 1 });
        let noise_scale = NOISE_NORM * (query.dot(&query) / query.len() as f32).sqrt();
        let add_noise = |value: &f32| value + noise_scale * rng.sample::<f32, _>(StandardNormal);
        (class, query.iter().map(add_noise).collect())
    }
}
