//! Unit vectors that are about as hard for a clustered index as real text embeddings.
//!
//! A row starts as a latent point: the sum of Zipf-distributed topic, subtopic and leaf offsets and
//! of anisotropic local variation. Coordinate `j` is a sinusoid of a random projection of that
//! point; its amplitude falls and its frequency rises with `j`, as in the principal components of
//! real embeddings. Noise, a mean direction and a modality offset are added, and the row is rotated
//! and normalized. The distribution is continuous, so an index has no finite set of clusters to
//! memorize. The constants were fitted to real embeddings at 64 and 768 dimensions.

use std::f32::consts::TAU;
use std::ops::Range;

use ndarray::{Array1, ArrayViewMut1, Axis, Zip, s};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Vectors;

/// Rows are generated in independent chunks of this size.
pub const CHUNK_ROW_COUNT: usize = 1000;

const LATENT_DIMENSION: usize = 32;
/// The number of children of each node of the topic tree.
const BRANCH_COUNT: usize = 256;
/// A child's probability is proportional to `1 / (rank + ZIPF_OFFSET)`.
const ZIPF_OFFSET: f32 = 8.0;
/// A prime. A path in the topic tree is hashed to a row of the node tables.
const NODE_TABLE_SIZE: usize = 65_521;
const CENTERING_ROW_COUNT: usize = 16_384;

const SPECTRUM_CUTOFF: f32 = 140.0;
const SUBTOPIC_SCALE: f32 = 0.66;
const LOCAL_LOG_SIGMA: f32 = 0.35;
const LATENT_DECAY: f32 = 0.24;
const NOISE_SCALE: f32 = 0.17;
const MEAN_NORM: f32 = 0.17;
const MODALITY_NORM: f32 = 0.25;
const IMAGE_FRACTION: f64 = 0.3;
const DUPLICATE_FRACTION: f64 = 0.03;
const DUPLICATE_NOISE_SCALE: f32 = 0.15;
const CROSS_MODAL_NOISE_SCALE: f32 = 1.0;
/// See [`Generator::with_hard_cross_modal_queries`].
const HARD_SIGNAL_SCALE: f32 = 0.3;
const HARD_NOISE_NORM: f32 = 2.5;

/// An independent, unbounded sequence of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// Rows to store, 3% of them near-duplicates.
    Base = 1,
    /// Held-out rows of the same distribution.
    Query,
    /// The same topics, with more noise and a modality offset that no stored row has.
    CrossModalQuery,
}

/// The constants that depend on the dimension.
struct Parameters {
    topic_scale: f32,
    leaf_scale: f32,
    local_scale: f32,
    radius_log_sigma: f32,
    base_frequency: f32,
    frequency_growth: f32,
    spectrum_decay: f32,
    cross_modal_norm: f32,
}

impl Parameters {
    /// Interpolates in `ln(dimension)` between the values fitted at 64 and at 768 dimensions.
    fn for_dimension(dimension: usize) -> Self {
        let weight = ((dimension as f32 / 64.0).ln() / 12f32.ln()).clamp(0.0, 1.0);
        let interpolate_value = |at_64: f32, at_768: f32| at_64 + weight * (at_768 - at_64);
        Self {
            topic_scale: interpolate_value(0.87, 0.57),
            leaf_scale: interpolate_value(0.43, 0.30),
            local_scale: interpolate_value(0.28, 0.39),
            radius_log_sigma: interpolate_value(0.33, 0.25),
            base_frequency: interpolate_value(0.58, 0.43),
            frequency_growth: interpolate_value(0.17, 0.23),
            spectrum_decay: interpolate_value(0.22, 0.38),
            cross_modal_norm: interpolate_value(1.0, 3.0),
        }
    }
}

/// The random tables of one seed and dimension. Creating them takes about 0.1 s.
pub struct Generator {
    seed: u64,
    parameters: Parameters,
    node_offsets: Vectors,
    local_scales: Vectors,
    projection: Vectors,
    phases: Array1<f32>,
    amplitudes: Array1<f32>,
    feature_mean: Array1<f32>,
    /// The mean direction plus the text, image and cross-modal offset, one in each row.
    modality_offsets: Vectors,
    rotation: Vectors,
    has_hard_queries: bool,
}

impl Generator {
    pub fn new(seed: u64, dimension: usize) -> Self {
        let parameters = Parameters::for_dimension(dimension);
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let raise_ranks = |length, exponent| {
            Array1::from_shape_fn(length, |index| (index as f32 + 1.0).powf(exponent))
        };

        let log_scales = sample_normal(rng, NODE_TABLE_SIZE, LATENT_DIMENSION) * LOCAL_LOG_SIGMA;
        let local_norm = parameters.local_scale * (LATENT_DIMENSION as f32).sqrt();
        let latent_scales = raise_ranks(LATENT_DIMENSION, -LATENT_DECAY);
        let axes = normalize_rows(sample_normal(rng, dimension, LATENT_DIMENSION) * latent_scales);
        let frequencies =
            raise_ranks(dimension, parameters.frequency_growth) * parameters.base_frequency;
        let cutoffs = Array1::from_shape_fn(dimension, |j| (-(j as f32) / SPECTRUM_CUTOFF).exp());
        let mut amplitudes = (raise_ranks(dimension, -parameters.spectrum_decay) * cutoffs).sqrt();
        normalize_vector(amplitudes.view_mut());
        let mean = normalize_rows(sample_normal(rng, 1, dimension)) * MEAN_NORM;
        let norms =
            ndarray::array![[MODALITY_NORM], [MODALITY_NORM], [parameters.cross_modal_norm]];

        let mut generator = Self {
            seed,
            parameters,
            node_offsets: sample_normal(rng, NODE_TABLE_SIZE, LATENT_DIMENSION),
            local_scales: normalize_rows(log_scales.exp()) * local_norm,
            projection: axes.reversed_axes() * frequencies,
            phases: Array1::from_shape_simple_fn(dimension, || rng.random::<f32>() * TAU),
            amplitudes,
            feature_mean: Array1::zeros(dimension),
            modality_offsets: normalize_rows(sample_normal(rng, 3, dimension)) * norms + mean,
            rotation: sample_rotation(rng, dimension),
            has_hard_queries: false,
        };
        let features = generator.sample_features(rng, CENTERING_ROW_COUNT);
        generator.feature_mean = features.sum_axis(Axis(0)) / CENTERING_ROW_COUNT as f32;
        generator
    }

    /// Gives cross-modal queries little signal, and noise of equal variance in all directions. The cost of their searches
    /// then grows with the table as that of real captions does. It is off by default, so that published figures stay
    /// comparable. Turn it on to size a text-to-image table. See journal/cross-modal-growth.md.
    pub fn with_hard_cross_modal_queries(self, has_hard_queries: bool) -> Self {
        Self { has_hard_queries, ..self }
    }

    pub fn get_dimension(&self) -> usize {
        self.amplitudes.len()
    }

    /// A row depends only on the seed, the dimension, `stream` and its row number.
    pub fn generate_rows(&self, stream: Stream, rows: Range<usize>) -> Vectors {
        let mut vectors = Vectors::zeros((0, self.get_dimension()));
        for chunk_index in rows.start / CHUNK_ROW_COUNT..rows.end.div_ceil(CHUNK_ROW_COUNT) {
            let first_row = chunk_index * CHUNK_ROW_COUNT;
            let start = rows.start.saturating_sub(first_row);
            let end = CHUNK_ROW_COUNT.min(rows.end - first_row);
            let chunk = self.generate_chunk(stream, chunk_index);
            vectors.append(Axis(0), chunk.slice(s![start..end, ..])).expect("dimensions are equal");
        }
        vectors
    }

    fn generate_chunk(&self, stream: Stream, chunk_index: usize) -> Vectors {
        let chunk_key = (chunk_index as u64) << 2 | stream as u64;
        let chunk_seed = xxh3_64_with_seed(&chunk_key.to_le_bytes(), self.seed);
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(chunk_seed);
        let features = self.sample_features(rng, CHUNK_ROW_COUNT);
        let mut rows = normalize_rows(features * &self.amplitudes);
        let mut noise = sample_normal(rng, CHUNK_ROW_COUNT, self.get_dimension());
        if self.has_hard_queries && stream == Stream::CrossModalQuery {
            (rows, noise) = (rows * HARD_SIGNAL_SCALE, normalize_rows(noise) * HARD_NOISE_NORM);
        } else {
            noise *= &self.amplitudes;
        }
        for (mut row, noise) in rows.outer_iter_mut().zip(noise.outer_iter()) {
            let (noise_scale, modality) = match stream {
                Stream::CrossModalQuery => (CROSS_MODAL_NOISE_SCALE, 2),
                _ => (NOISE_SCALE, usize::from(rng.random_bool(IMAGE_FRACTION))),
            };
            row.scaled_add(noise_scale, &noise);
            row += &self.modality_offsets.row(modality);
        }
        for target in 0..CHUNK_ROW_COUNT {
            if stream == Stream::Base && rng.random_bool(DUPLICATE_FRACTION) {
                let source = rows.row(rng.random_range(0..CHUNK_ROW_COUNT));
                let duplicate = &noise.row(target) * DUPLICATE_NOISE_SCALE + source;
                rows.row_mut(target).assign(&duplicate);
            }
        }
        normalize_rows(rows.dot(&self.rotation))
    }

    /// Samples latent points and returns their centered sinusoid features.
    fn sample_features(&self, rng: &mut Xoshiro256PlusPlus, row_count: usize) -> Vectors {
        let Parameters { topic_scale, leaf_scale, radius_log_sigma, .. } = self.parameters;
        let mut latent = sample_normal(rng, row_count, LATENT_DIMENSION);
        for mut point in latent.outer_iter_mut() {
            // Published results name their seeds, whose rows depend on this draw.
            rng.random::<f64>();
            let topic = sample_rank(rng) % BRANCH_COUNT;
            let subtopic = ((topic + 1) * BRANCH_COUNT + sample_rank(rng)) % NODE_TABLE_SIZE;
            let leaf = (subtopic * 40_503 + sample_rank(rng) * 7919 + 1) % NODE_TABLE_SIZE;
            let radius = (radius_log_sigma * rng.sample::<f32, _>(StandardNormal)).exp();
            Zip::from(&mut point)
                .and(self.local_scales.row(subtopic))
                .and(self.node_offsets.row(topic))
                .and(self.node_offsets.row(subtopic))
                .and(self.node_offsets.row(leaf))
                .for_each(|value, scale, topic, subtopic, leaf| {
                    *value *= radius * scale;
                    *value += topic_scale * topic + SUBTOPIC_SCALE * subtopic + leaf_scale * leaf;
                });
        }
        (latent.dot(&self.projection) + &self.phases).mapv_into(approximate_cosine)
            - &self.feature_mean
    }
}

fn sample_rank(rng: &mut Xoshiro256PlusPlus) -> usize {
    let log_range = (1.0 + BRANCH_COUNT as f32 / ZIPF_OFFSET).ln();
    (ZIPF_OFFSET * ((log_range * rng.random::<f32>()).exp() - 1.0)) as usize
}

fn sample_normal(rng: &mut Xoshiro256PlusPlus, row_count: usize, dimension: usize) -> Vectors {
    Vectors::from_shape_simple_fn((row_count, dimension), || rng.sample(StandardNormal))
}

/// Composes layers of Givens rotations on random pairs of axes. Unlike a QR decomposition, this
/// takes `O(dimension² log dimension)` operations.
fn sample_rotation(rng: &mut Xoshiro256PlusPlus, dimension: usize) -> Vectors {
    let mut rotation = Vectors::eye(dimension);
    let mut axes: Vec<usize> = (0..dimension).collect();
    for _ in 0..4 * dimension.ilog2() {
        axes.shuffle(rng);
        for pair in axes.chunks_exact(2) {
            let (sine, cosine) = (rng.random::<f32>() * TAU).sin_cos();
            let (first, second) = rotation.multi_slice_mut((s![pair[0], ..], s![pair[1], ..]));
            Zip::from(first).and(second).for_each(|x, y| {
                (*x, *y) = (cosine * *x - sine * *y, sine * *x + cosine * *y);
            });
        }
    }
    rotation
}

/// Within 1e-4 of `angle.cos()`. Unlike the C library's function, it vectorizes.
fn approximate_cosine(angle: f32) -> f32 {
    // Adding and subtracting 1.5 * 2^23 rounds to the nearest integer.
    const ROUNDING_OFFSET: f32 = 12_582_912.0;
    let turns = angle * (1.0 / TAU);
    let fraction = turns - ((turns + ROUNDING_OFFSET) - ROUNDING_OFFSET);
    // cos(2πf) = sin(x) for x = 2π(1/4 - |f|) in [-π/2, π/2], where the Taylor series converges.
    let x = TAU * (0.25 - fraction.abs());
    let square = x * x;
    let coefficients = [1.0 / 362_880.0, -1.0 / 5040.0, 1.0 / 120.0, -1.0 / 6.0, 1.0];
    x * coefficients.iter().fold(0.0, |sum, coefficient| sum * square + coefficient)
}

fn normalize_vector(mut vector: ArrayViewMut1<f32>) {
    let norm = vector.dot(&vector).sqrt();
    vector *= 1.0 / norm;
}

fn normalize_rows(mut vectors: Vectors) -> Vectors {
    vectors.outer_iter_mut().for_each(normalize_vector);
    vectors
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_depends_only_on_seed_stream_and_row_number() {
        let generator = Generator::new(1, 24);
        let expected = generator.generate_rows(Stream::Base, 0..2500);
        let slice = Generator::new(1, 24).generate_rows(Stream::Base, 990..2010);
        assert_eq!(slice, expected.slice(s![990..2010, ..]));
        assert_ne!(generator.generate_rows(Stream::Query, 0..2500), expected);
        assert_ne!(Generator::new(2, 24).generate_rows(Stream::Base, 0..2500), expected);
    }

    #[test]
    fn hard_mode_changes_only_cross_modal_queries_and_moves_them_from_all_rows() {
        let [default, hard] = [false, true]
            .map(|is_hard| Generator::new(6, 64).with_hard_cross_modal_queries(is_hard));
        for stream in [Stream::Base, Stream::Query] {
            assert_eq!(hard.generate_rows(stream, 0..100), default.generate_rows(stream, 0..100));
        }
        let rows = default.generate_rows(Stream::Base, 0..20_000);
        let [default_cosine, hard_cosine] = [default, hard]
            .map(|generator| compute_mean_best_cosine(&generator, Stream::CrossModalQuery, &rows));
        assert!(hard_cosine < default_cosine - 0.02, "{hard_cosine} and {default_cosine}");
    }

    #[test]
    fn rows_have_unit_norm_in_row_major_order() {
        for dimension in [1, 3, 100] {
            let rows = Generator::new(3, dimension).generate_rows(Stream::Base, 10..1200);
            assert!(rows.is_standard_layout());
            assert!(rows.outer_iter().all(|row| (row.dot(&row) - 1.0).abs() < 1e-5));
        }
    }

    #[test]
    fn rotation_is_orthogonal_and_dense() {
        let rotation = sample_rotation(&mut Xoshiro256PlusPlus::seed_from_u64(4), 101);
        let errors = rotation.dot(&rotation.t()) - Vectors::eye(101);
        assert!(errors.iter().all(|error| error.abs() < 1e-5));
        assert!(rotation.iter().all(|value| value.abs() < 0.6));
    }

    #[test]
    fn approximate_cosine_is_within_its_bound() {
        for angle in (-5000..5000).map(|step| step as f32 * 0.0123) {
            assert!((approximate_cosine(angle) - angle.cos()).abs() < 1e-4, "angle {angle}");
        }
    }

    #[test]
    fn cross_modal_queries_are_farther_from_their_nearest_row() {
        let generator = Generator::new(5, 64);
        let rows = generator.generate_rows(Stream::Base, 0..20_000);
        let measure_stream = |stream| compute_mean_best_cosine(&generator, stream, &rows);
        assert!((0.6..0.8).contains(&measure_stream(Stream::Query)));
        assert!((0.4..0.6).contains(&measure_stream(Stream::CrossModalQuery)));
    }

    fn compute_mean_best_cosine(generator: &Generator, stream: Stream, rows: &Vectors) -> f32 {
        let cosines = generator.generate_rows(stream, 0..200).dot(&rows.t());
        cosines.fold_axis(Axis(1), -1f32, |best, cosine| best.max(*cosine)).sum() / 200.0
    }
}
