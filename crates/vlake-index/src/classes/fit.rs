//! Proposes classes and strata for the distinct queries that no stratum holds. It needs no ground truth, and admits
//! nothing: a new stratum has no curve.

use vlake_vector::{compute_mean, compute_squared_distance};

use super::whitening::Whitening;
use super::{
    FEATURE_COUNT, Scale, SearchFeatures, SearchKind, Stratum, TrafficClass, TrafficClasses,
};

/// A stratum is measured on this many distinct queries.
pub const STRATUM_QUERY_COUNT: usize = 224;
const MAX_CLASS_COUNT: usize = 16;
const MAX_STRATUM_COUNT: usize = 6;

/// The first stratum has this share of a class, and each further one this share of what the earlier ones reject.
const FIRST_STRATUM_SHARE: f32 = 0.8;
const FURTHER_STRATUM_SHARE: f32 = 0.95;
/// A further stratum's limit is at most this times the previous one, plus 1. Rare queries far beyond a class must not
/// admit all that lie between.
const MAX_LIMIT_GROWTH: f32 = 2.0;
/// The quantiles of a class come from this many queries, which then fill its first stratum.
const QUANTILE_QUERY_COUNT: usize = (STRATUM_QUERY_COUNT as f32 / FIRST_STRATUM_SHARE) as usize + 8;
/// A covariance needs this many further ones for each dimension, within these limits.
const COVARIANCE_QUERIES_PER_DIMENSION: usize = 2;
const COVARIANCE_QUERY_COUNTS: (usize, usize) = (256, 1536);
/// See [`Scale`].
const UNIT_QUANTILE: f32 = 0.9;
/// The features are ratios or their logarithms. Below this difference, one that hardly varies is no sign of an outlier.
const MIN_FEATURE_UNIT: f32 = 0.05;

/// Two means are far apart from this squared distance on, relative to the variance around them.
const MIN_SEPARATION: f32 = 0.2;
/// The mean of fewer queries is too uncertain for that test.
const MIN_GROUP_SIZE: usize = 24;
const SPLIT_ITERATION_COUNT: usize = 4;

/// A query, and what a search on the calibrated path has measured about it.
#[derive(Clone)]
pub struct Observation {
    pub kind: SearchKind,
    /// See [`super::normalize_query`].
    pub vector: Vec<f32>,
    pub features: SearchFeatures,
}

/// Some observations, by their indexes.
struct Group {
    members: Vec<usize>,
    mean: Vec<f32>,
    variance: f32,
}

impl Group {
    fn new(observations: &[Observation], members: Vec<usize>) -> Self {
        let vectors = Vec::from_iter(members.iter().map(|&index| &observations[index].vector[..]));
        let mean = compute_mean(&vectors.concat(), vectors[0].len());
        let distances = vectors.iter().map(|vector| compute_squared_distance(vector, &mean));
        Self { variance: distances.sum::<f32>() / members.len() as f32, members, mean }
    }

    /// Divides the group by 2-means, for as long as the two means are far apart.
    fn split(self, observations: &[Observation]) -> Vec<Self> {
        // Queries of another modality lie farthest from their results. A random start would find topics.
        let mut members = self.members.clone();
        let get_ratio = |index: &usize| observations[*index].features.get_distance_ratio();
        members.sort_by(|left, right| get_ratio(left).total_cmp(&get_ratio(right)));
        let far_members = members.split_off(members.len() - members.len() / 4);
        let mut parts = [members, far_members];
        for iteration in 0..=SPLIT_ITERATION_COUNT {
            if parts.iter().any(|part| part.len() < MIN_GROUP_SIZE) {
                break;
            }
            let [first, second] = parts.map(|members| Self::new(observations, members));
            if iteration == SPLIT_ITERATION_COUNT {
                if !are_far_apart(&first.mean, &second.mean, first.variance.max(second.variance)) {
                    break;
                }
                return [first, second].into_iter().flat_map(|it| it.split(observations)).collect();
            }
            let is_in_first = |index: &usize| {
                let vector = &observations[*index].vector;
                compute_squared_distance(vector, &first.mean)
                    <= compute_squared_distance(vector, &second.mean)
            };
            parts = <(Vec<_>, Vec<_>)>::into(self.members.iter().copied().partition(is_in_first));
        }
        vec![self]
    }
}

fn are_far_apart(left: &[f32], right: &[f32], variance: f32) -> bool {
    compute_squared_distance(left, right) > MIN_SEPARATION * variance
}

/// `values` is not empty.
fn find_quantile(values: impl Iterator<Item = f32>, share: f32) -> f32 {
    let mut values = Vec::from_iter(values);
    let index = ((share * values.len() as f32) as usize).min(values.len() - 1);
    *values.select_nth_unstable_by(index, f32::total_cmp).1
}

impl Scale {
    fn fit(values: impl Iterator<Item = f32> + Clone, min_unit: f32) -> Self {
        let median = find_quantile(values.clone(), 0.5);
        Self { median, unit: (find_quantile(values, UNIT_QUANTILE) - median).max(min_unit) }
    }
}

impl TrafficClass {
    /// The covariance is that of `fitted`. Their own distances are too low, so the quantiles come from `held_out`.
    fn fit(group: &Group, fitted: &[&Observation], held_out: &[&Observation]) -> Self {
        let vectors = Vec::from_iter(fitted.iter().map(|it| &it.vector[..]));
        let whitening = Whitening::fit(&vectors, &group.mean, group.variance);
        let distances = Vec::from_iter(
            held_out.iter().map(|it| whitening.compute_distance(&it.vector, &group.mean)),
        );
        let fit_feature = |index: usize| {
            Scale::fit(held_out.iter().map(|it| it.features.0[index]), MIN_FEATURE_UNIT)
        };
        let mut class = Self {
            kind: fitted[0].kind,
            mean: group.mean.clone(),
            variance: group.variance,
            whitening,
            distance_scale: Scale::fit(distances.into_iter(), f32::MIN_POSITIVE),
            feature_scales: std::array::from_fn::<_, FEATURE_COUNT, _>(fit_feature),
            excess_scale: Scale::default(),
            strata: Vec::new(),
            measured_queries: Vec::new(),
        };
        let excess_norms = held_out.iter().map(|it| class.measure_excess_norm(&it.features));
        class.excess_scale = Scale::fit(excess_norms, MIN_FEATURE_UNIT);
        let max_score = find_quantile(
            held_out.iter().map(|it| class.score_observation(it)),
            FIRST_STRATUM_SHARE,
        );
        class.strata.push(Stratum { max_score, curve: Default::default() });
        class
    }

    fn score_observation(&self, observation: &Observation) -> f32 {
        self.score_vector(&observation.vector).max(self.score_features(&observation.features))
    }

    /// `scores` lie beyond the last stratum. Returns whether enough of them lie near it for a further one.
    fn add_stratum(&mut self, mut scores: Vec<f32>) -> bool {
        let last_score = self.strata.last().map_or(0.0, |stratum| stratum.max_score);
        scores.retain(|&score| score <= MAX_LIMIT_GROWTH * last_score + 1.0);
        let has_enough = FURTHER_STRATUM_SHARE * scores.len() as f32 >= STRATUM_QUERY_COUNT as f32;
        let is_added = has_enough && self.strata.len() < MAX_STRATUM_COUNT;
        if is_added {
            let max_score = find_quantile(scores.into_iter(), FURTHER_STRATUM_SHARE);
            self.strata.push(Stratum { max_score, curve: Default::default() });
        }
        is_added
    }
}

impl TrafficClasses {
    /// Returns the nearest class of `observation`, and its outlier score there.
    pub fn score_observation(&self, observation: &Observation) -> Option<(usize, f32)> {
        let class = self.find_nearest_class(observation.kind, &observation.vector)?;
        Some((class, self.classes[class].score_observation(observation)))
    }

    /// Adds at most one class or stratum for `observations`, which are distinct queries of one kind beyond all strata.
    /// Only a group whose mean is far from those of all classes becomes a class: one of a class's own outliers would
    /// admit queries that nothing has measured.
    ///
    /// Returns `None` if it adds nothing, and otherwise the indexes of the observations that must not be measured,
    /// because they have determined a covariance.
    pub fn extend_to(&mut self, observations: &[Observation]) -> Option<Vec<usize>> {
        let (kind, dimension) = observations.first().map(|it| (it.kind, it.vector.len()))?;
        let (min_count, max_count) = COVARIANCE_QUERY_COUNTS;
        let covariance_count =
            (COVARIANCE_QUERIES_PER_DIMENSION * dimension).clamp(min_count, max_count);
        let mut class_scores = vec![Vec::new(); self.classes.len()];
        for group in Group::new(observations, (0..observations.len()).collect()).split(observations)
        {
            let members = Vec::from_iter(group.members.iter().map(|&index| &observations[index]));
            let nearest =
                self.find_nearest_class(kind, &group.mean).map(|index| &self.classes[index]);
            if nearest.is_some_and(|class| !are_far_apart(&class.mean, &group.mean, class.variance))
            {
                let scores = members.iter().filter_map(|it| self.score_observation(it));
                scores.for_each(|(class, score)| class_scores[class].push(score));
            } else if members.len() >= covariance_count + QUANTILE_QUERY_COUNT
                && self.classes.len() < MAX_CLASS_COUNT
                && group.variance.is_normal()
            {
                let (fitted, held_out) = members.split_at(covariance_count.max(members.len() / 3));
                self.classes.push(TrafficClass::fit(&group, fitted, held_out));
                return Some(group.members[..fitted.len()].to_vec());
            }
        }
        let mut pairs = self.classes.iter_mut().zip(class_scores);
        pairs.any(|(class, scores)| class.add_stratum(scores)).then(Vec::new)
    }
}
