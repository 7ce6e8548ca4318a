//! Distributions that are composed of independent properties, each of which is hard for some step
//! of a search.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use vlake_core::Metric;
use vlake_workload::Vectors;
use vlake_workload::ndarray::{Array1, s};

/// The number of values that the first component takes if it is discrete.
const LEVEL_COUNT: u32 = 5;
/// One group in this many uses the rare dimensions.
const RARE_GROUP_STRIDE: u64 = 50;

/// A row is its group's center plus noise. Centers have a norm of about 1 before the last four
/// properties apply.
#[derive(Clone, Copy, Debug)]
pub struct Distribution {
    pub metric: Metric,
    pub dimension: usize,
    /// The mean number of rows in a group.
    pub group_size: usize,
    /// Whether a few groups have most of the rows.
    pub is_skewed: bool,
    /// The norm of the noise. With 0, the rows of a group are identical.
    pub spread: f32,
    /// The deviation of component `i` is proportional to `(i + 8) ^ -decay`.
    pub decay: f32,
    /// Whether the noise ignores `decay`.
    pub is_noise_isotropic: bool,
    pub rare_dimensions: RareDimensions,
    /// Whether values are rounded to a few levels, so that distances tie.
    pub is_rounded: bool,
    pub large_component: LargeComponent,
    /// The ratio of the largest norm of a group to the smallest.
    pub norm_ratio: f32,
    /// The norm of a vector that is added to all rows.
    pub offset: f32,
    pub scale: f32,
}

/// How rows use the last components.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RareDimensions {
    /// Like the others.
    None,
    /// The last sixteenth is zero, except in a few groups that have half of their squared norm there.
    FewRows,
    /// The last half is zero, except for one component of each group with a twentieth of its squared norm.
    Sparse,
}

/// What is added to the first component of each group, with its scale.
#[derive(Clone, Copy, Debug)]
pub enum LargeComponent {
    None,
    Normal(f32),
    Discrete(f32),
}

/// Unit-scale normal rows without groups.
pub const PLAIN: Distribution = Distribution {
    metric: Metric::L2,
    dimension: 64,
    group_size: 1,
    is_skewed: false,
    spread: 0.5,
    decay: 0.0,
    is_noise_isotropic: false,
    rare_dimensions: RareDimensions::None,
    is_rounded: false,
    large_component: LargeComponent::None,
    norm_ratio: 1.0,
    offset: 0.0,
    scale: 1.0,
};

impl Distribution {
    /// Each of the unusual properties is absent more often than not, so that it also occurs alone.
    pub fn draw(seed: u64) -> Self {
        fn choose<T: Copy>(rng: &mut Xoshiro256PlusPlus, values: &[T]) -> T {
            *values.choose(rng).unwrap()
        }
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let component_scale = choose(rng, &[3.0, 100.0, 1e4, 1e6]);
        Self {
            metric: choose(rng, &[Metric::Cosine, Metric::L2, Metric::Dot]),
            dimension: choose(rng, &[8, 32, 64, 100, 192, 384, 768, 1024]),
            group_size: choose(rng, &[1, 3, 15, 30, 50, 400, 5000]),
            spread: choose(rng, &[0.0, 1e-6, 1e-4, 1e-2, 0.1, 0.3, 0.3, 0.6, 1.0]),
            decay: choose(rng, &[0.0, 0.5, 1.0, 1.0, 2.0]),
            is_noise_isotropic: rng.random_bool(0.3),
            is_skewed: rng.random_bool(0.3),
            rare_dimensions: match rng.random_range(0..6) {
                0 => RareDimensions::FewRows,
                1 => RareDimensions::Sparse,
                _ => RareDimensions::None,
            },
            is_rounded: rng.random_bool(0.1),
            large_component: match rng.random_range(0..8) {
                0 => LargeComponent::Normal(component_scale),
                1 => LargeComponent::Discrete(component_scale),
                _ => LargeComponent::None,
            },
            norm_ratio: choose(rng, &[1.0, 1.0, 1.0, 3.0, 100.0]),
            offset: choose(rng, &[0.0, 0.0, 0.0, 2.0, 100.0]),
            scale: choose(rng, &[1.0, 1.0, 1e-12, 1e12]),
        }
    }
}

/// Draws the rows and queries of one table.
pub struct Sampler {
    distribution: Distribution,
    seed: u64,
    group_count: u64,
    /// Of each component of a center, and of the noise.
    deviations: [Array1<f32>; 2],
    rng: Xoshiro256PlusPlus,
}

impl Sampler {
    pub fn new(distribution: Distribution, row_count: usize, seed: u64) -> Self {
        let create_deviations = |decay: f32, norm: f32| {
            let mut deviations =
                Array1::from_shape_fn(distribution.dimension, |i| (i as f32 + 8.0).powf(-decay));
            if distribution.rare_dimensions != RareDimensions::None {
                deviations.slice_mut(s![get_rare_start(&distribution)..]).fill(0.0);
            }
            &deviations * (norm / deviations.dot(&deviations).sqrt())
        };
        let noise_decay = if distribution.is_noise_isotropic { 0.0 } else { distribution.decay };
        Self {
            distribution,
            seed,
            group_count: row_count.div_ceil(distribution.group_size) as u64,
            deviations: [
                create_deviations(distribution.decay, 1.0),
                create_deviations(noise_decay, distribution.spread),
            ],
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Rows of the table's groups.
    pub fn draw_rows(&mut self, count: usize) -> Vectors {
        self.draw_vectors(count, 0..self.group_count, |_, _| {})
    }

    /// Rows of as many further groups as `count` rows fill.
    pub fn draw_new_groups(&mut self, count: usize) -> Vectors {
        let group_count = count.div_ceil(self.distribution.group_size) as u64;
        self.draw_vectors(count, self.group_count..self.group_count + group_count, |_, _| {})
    }

    /// Queries that belong to no group, and share a shift as those of another modality do.
    pub fn draw_foreign_queries(&mut self, count: usize) -> Vectors {
        let dimension = self.distribution.dimension;
        let shift = draw_normal(&mut self.rng, dimension) / (dimension as f32).sqrt();
        self.draw_vectors(count, 1 << 40..1 << 41, |vector, _| *vector += &shift)
    }

    /// Queries that lie mostly in the last components, which rows use rarely or least.
    pub fn draw_rare_queries(&mut self, count: usize) -> Vectors {
        let distribution = self.distribution;
        self.draw_vectors(count, 0..self.group_count, |vector, rng| {
            *vector *= 0.3;
            fill_rare_dimensions(&distribution, vector, 1.0, rng);
        })
    }

    /// `modify` gets each vector before the large component, the norm, the offset and the scale apply.
    fn draw_vectors(
        &mut self,
        count: usize,
        groups: std::ops::Range<u64>,
        modify: impl Fn(&mut Array1<f32>, &mut Xoshiro256PlusPlus),
    ) -> Vectors {
        let Distribution { dimension, norm_ratio, offset, scale, .. } = self.distribution;
        let mut vectors = Vectors::zeros((count, dimension));
        for mut row in vectors.rows_mut() {
            let position =
                self.rng.random::<f64>().powi(if self.distribution.is_skewed { 4 } else { 1 });
            let group = groups.start + (position * (groups.end - groups.start) as f64) as u64;
            let group_rng =
                &mut Xoshiro256PlusPlus::seed_from_u64(self.seed << 42 | group << 1 | 1);
            let mut vector = draw_normal(group_rng, dimension) * &self.deviations[0];
            match self.distribution.rare_dimensions {
                RareDimensions::FewRows if group % RARE_GROUP_STRIDE == 1 => {
                    vector *= 0.7;
                    fill_rare_dimensions(&self.distribution, &mut vector, 0.7, group_rng);
                }
                RareDimensions::Sparse => {
                    fill_rare_dimensions(&self.distribution, &mut vector, 0.22, group_rng)
                }
                _ => {}
            }
            vector += &(draw_normal(&mut self.rng, dimension) * &self.deviations[1]);
            modify(&mut vector, &mut self.rng);
            if self.distribution.is_rounded {
                // The largest value is never rounded to zero, because a zero vector has no cosine.
                let step =
                    vector.fold(0.0, |max: f32, value| max.max(value.abs())).log2().floor().exp2();
                vector.mapv_inplace(|value| (value / step).round() * step);
            }
            vector[0] += match self.distribution.large_component {
                LargeComponent::None => 0.0,
                LargeComponent::Normal(scale) => scale * draw_normal(group_rng, 1)[0],
                LargeComponent::Discrete(scale) => {
                    scale * group_rng.random_range(0..LEVEL_COUNT) as f32
                }
            };
            vector *= norm_ratio.powf(group_rng.random_range(-0.5..0.5));
            row.assign(&((vector + offset / (dimension as f32).sqrt()) * scale));
        }
        vectors
    }
}

fn get_rare_start(distribution: &Distribution) -> usize {
    let divisor = if distribution.rare_dimensions == RareDimensions::Sparse { 2 } else { 16 };
    distribution.dimension - distribution.dimension.div_ceil(divisor)
}

/// Adds values of about `norm` to the rare components.
fn fill_rare_dimensions(
    distribution: &Distribution,
    vector: &mut Array1<f32>,
    norm: f32,
    rng: &mut Xoshiro256PlusPlus,
) {
    let mut values = vector.slice_mut(s![get_rare_start(distribution)..]);
    let count = values.len();
    match distribution.rare_dimensions {
        RareDimensions::Sparse => values[rng.random_range(0..count)] += norm,
        _ => values += &(draw_normal(rng, count) * (norm / (count as f32).sqrt())),
    }
}

fn draw_normal(rng: &mut Xoshiro256PlusPlus, count: usize) -> Array1<f32> {
    Array1::from_shape_simple_fn(count, || rng.sample(StandardNormal))
}
