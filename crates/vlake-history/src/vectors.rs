//! Row and query vectors as pure functions of a seed, so that a history need not store them.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::history::Table;

/// The number of children and the offset's scale at each level of the topic tree.
const TOPIC_LEVELS: [(u64, f32); 3] = [(32, 1.0), (16, 0.7), (16, 0.45)];
const ROW_NOISE_SCALE: f32 = 0.45;
const POPULAR_QUERY_NOISE_SCALE: f32 = 0.15;
/// The most popular top-level topic changes after this many rows.
const DRIFT_ROW_COUNT: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    Cosine,
    L2,
    Dot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// The vector of the row with this serial.
    Row(u64),
    /// A new vector from the distribution of the row with this serial.
    Similar(u64),
    /// As `Similar`, with more noise and an offset that no row has.
    CrossModal(u64),
    /// One of a fixed set of `Similar` or `CrossModal` queries, with a little fresh noise.
    Popular { rank: u32, is_cross_modal: bool, noise_seed: u32 },
}

#[derive(Clone, Copy)]
enum Stream {
    Topic,
    Row,
    Query,
    Modality,
}

impl Table {
    pub fn generate_row_vector(&self, serial: u64) -> Vec<f32> {
        self.sample_vector(Stream::Row, serial, ROW_NOISE_SCALE)
    }

    /// Returns base64 of the little-endian float32 values.
    pub fn encode_row_vector(&self, serial: u64) -> String {
        let bytes = self.generate_row_vector(serial).into_iter().flat_map(f32::to_le_bytes);
        base64_simd::STANDARD.encode_to_string(Vec::from_iter(bytes))
    }

    pub fn generate_query_vector(&self, query: Query) -> Vec<f32> {
        match query {
            Query::Row(serial) => self.generate_row_vector(serial),
            Query::Similar(serial) => self.sample_vector(Stream::Query, serial, ROW_NOISE_SCALE),
            Query::CrossModal(serial) => {
                let mut vector = self.sample_vector(Stream::Query, serial, 2.0 * ROW_NOISE_SCALE);
                add_noise(&mut vector, &mut self.create_rng(Stream::Modality, 0), 1.2);
                vector
            }
            Query::Popular { rank, is_cross_modal, noise_seed } => {
                let class = if is_cross_modal { Query::CrossModal } else { Query::Similar };
                let mut vector = self.generate_query_vector(class(rank.into()));
                let mut rng = Xoshiro256PlusPlus::seed_from_u64(noise_seed.into());
                add_noise(&mut vector, &mut rng, POPULAR_QUERY_NOISE_SCALE);
                vector
            }
        }
    }

    /// Sums the offsets on a skewed path through the topic tree, and adds noise.
    fn sample_vector(&self, stream: Stream, serial: u64, noise_scale: f32) -> Vec<f32> {
        let mut rng = self.create_rng(stream, serial);
        let mut vector = vec![0.0; self.dimension];
        let mut topic = 1;
        let mut drift = serial / DRIFT_ROW_COUNT;
        for (child_count, scale) in TOPIC_LEVELS {
            let rank = (rng.random::<f64>().powi(2) * child_count as f64) as u64;
            topic = topic * child_count + (rank + std::mem::take(&mut drift)) % child_count;
            add_noise(&mut vector, &mut self.create_rng(Stream::Topic, topic), scale);
        }
        add_noise(&mut vector, &mut rng, noise_scale);
        vector
    }

    fn create_rng(&self, stream: Stream, index: u64) -> Xoshiro256PlusPlus {
        let table_key = self.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Xoshiro256PlusPlus::seed_from_u64(table_key ^ (index << 2 | stream as u64))
    }
}

/// Adds Gaussian noise with an expected norm of about `scale`.
fn add_noise(vector: &mut [f32], rng: &mut Xoshiro256PlusPlus, scale: f32) {
    let deviation = scale / (vector.len() as f32).sqrt();
    for value in vector {
        *value += deviation * rng.sample::<f32, _>(StandardNormal);
    }
}

impl Metric {
    /// Returns `vector` as [`Metric::compute_distance`] takes it: with unit norm under cosine.
    pub fn prepare_vector(self, mut vector: Vec<f32>) -> Vec<f32> {
        if self == Self::Cosine {
            let norm = sum_terms(&vector, &vector, |a, b| a * b).sqrt();
            vector.iter_mut().for_each(|value| *value /= norm);
        }
        vector
    }

    pub fn compute_distance(self, query: &[f32], row: &[f32]) -> f32 {
        match self {
            Self::Cosine => 1.0 - sum_terms(query, row, |a, b| a * b),
            Self::L2 => sum_terms(query, row, |a, b| (a - b) * (a - b)),
            Self::Dot => -sum_terms(query, row, |a, b| a * b),
        }
    }

    /// In `f64`, from vectors that need no [`Metric::prepare_vector`].
    pub fn compute_exact_distance(self, query: &[f32], row: &[f32]) -> f64 {
        let dot = |left: &[f32], right: &[f32]| -> f64 {
            left.iter().zip(right).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
        };
        match self {
            Self::Cosine => 1.0 - dot(query, row) / (dot(query, query) * dot(row, row)).sqrt(),
            Self::L2 => dot(query, query) + dot(row, row) - 2.0 * dot(query, row),
            Self::Dot => -dot(query, row),
        }
    }

    /// Returns the magnitude that errors of distances to `query` are relative to.
    pub fn get_distance_scale(self, query: &[f32]) -> f32 {
        let topic_variance: f32 = TOPIC_LEVELS.iter().map(|(_, scale)| scale * scale).sum();
        let mean_squared_norm = topic_variance + ROW_NOISE_SCALE * ROW_NOISE_SCALE;
        match self {
            Self::Cosine => 1.0,
            Self::L2 | Self::Dot => sum_terms(query, query, |a, b| a * b) + mean_squared_norm,
        }
    }
}

/// Sums in eight lanes, which the compiler vectorizes.
fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    let (left_chunks, left_tail) = left.as_chunks::<8>();
    let (right_chunks, right_tail) = right.as_chunks::<8>();
    let mut lanes = [0.0; 8];
    for (left_chunk, right_chunk) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..8 {
            lanes[lane] += compute_term(left_chunk[lane], right_chunk[lane]);
        }
    }
    let tail_terms = left_tail.iter().zip(right_tail).map(|(&a, &b)| compute_term(a, b));
    lanes.into_iter().chain(tail_terms).sum()
}
