//! Proposes classes and strata for the distinct queries that no stratum holds. It needs no ground truth, and admits
//! nothing: a new stratum has no curve.

use std::sync::Arc;

use vlake_vector::compute_squared_distance;

use super::concentric::Outlier;
use super::margin::MARGIN_INDEX;
use super::whitening::Whitening;
use super::{
    FEATURE_COUNT, FULL_CURVE_QUERY_COUNT, MIN_CURVE_QUERY_COUNT, Membership, OutlierScores, Scale,
    SearchFeatures, SearchKind, Stratum, TrafficClass, TrafficClasses,
};

const MAX_CLASS_COUNT: usize = 16;
pub(super) const MAX_STRATUM_COUNT: usize = 16;

/// The first stratum has this share of a class, and each further one this share of what the earlier ones reject.
const FIRST_STRATUM_SHARE: f32 = 0.8;
const FURTHER_STRATUM_SHARE: f32 = 0.97;
/// A further stratum ends at most at this times its lowest score, plus 1. Rare queries far beyond a class must not
/// admit all that lie between.
const MAX_LIMIT_GROWTH: f32 = 2.0;
/// The quantiles of a class come from this many queries, which then fill its first stratum.
pub(super) const QUANTILE_QUERY_COUNT: usize =
    (FULL_CURVE_QUERY_COUNT as f32 / FIRST_STRATUM_SHARE) as usize + 8;
/// A covariance needs this many further ones for each dimension, within these limits.
const COVARIANCE_QUERIES_PER_DIMENSION: usize = 2;
const COVARIANCE_QUERY_COUNTS: (usize, usize) = (256, 1536);
/// Urgent learning makes do with this many, if the class then gives a query with a rare concept this outlier score. That is
/// twice what stored rows of 768 dimensions reach with a full sample. See journal/first-classes.md.
const MIN_EARLY_COVARIANCE_COUNT: usize = 512;
const MIN_EARLY_CONCEPT_SCORE: f32 = 10.0;
/// The squared norm of such a concept, relative to [`TrafficClasses::max_copy_distance`]. Its norm is 0.35 of a row's.
const CONCEPT_DISTANCE_FACTOR: f32 = 2.0;
/// See [`Scale`].
const UNIT_QUANTILE: f32 = 0.9;
/// The features are ratios or their logarithms. Below this difference, one that hardly varies is no sign of an outlier.
const MIN_FEATURE_UNIT: f32 = 0.05;

/// Two means are far apart from this squared distance on, relative to the variance around them.
const MIN_SEPARATION: f32 = 0.2;
/// A group is split only at this multiple of it. Otherwise one part could become a class while the other, in a later
/// test, is not far from it, and an outer stratum would hold far more than its share.
const SPLIT_SEPARATION_FACTOR: f32 = 1.5;
/// The mean of fewer queries is too uncertain for that test.
const MIN_GROUP_SIZE: usize = 24;
const SPLIT_ITERATION_COUNT: usize = 4;
/// Groups are topics of one modality if their median distance ratios differ by at most this factor.
const MAX_TOPIC_RATIO_FACTOR: f32 = 1.25;
/// Lower ratios count as this one. Results that lie within a cell's radius are those of a query like the rows, and with few
/// effective dimensions their ratio varies widely.
const MIN_TOPIC_RATIO: f32 = 1.0;

/// A query, and what a search on the calibrated path has measured about it.
#[derive(Clone)]
pub struct Observation {
    pub kind: SearchKind,
    /// See [`super::normalize_query`].
    pub vector: Arc<[f32]>,
    pub features: SearchFeatures,
}

/// What [`TrafficClasses::extend_to`] has added.
pub enum Extension {
    Stratum,
    Class {
        index: usize,
        /// The indexes of the observations that must not be measured, because they have determined the covariance.
        fitted_indexes: Vec<usize>,
    },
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
        let (mut mean, weight) = (vec![0.0; vectors[0].len()], (vectors.len() as f32).recip());
        for vector in &vectors {
            mean.iter_mut().zip(*vector).for_each(|(sum, value)| *sum += weight * value);
        }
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
                let variance = SPLIT_SEPARATION_FACTOR * first.variance.max(second.variance);
                if !are_far_apart(&first.mean, &second.mean, variance) {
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

    /// Returns the union of `groups`, unless they differ in how far their queries lie from their results.
    fn merge_topics(observations: &[Observation], groups: &[Self]) -> Option<Self> {
        let ratios = groups.iter().map(|group| {
            let features = group.members.iter().map(|&index| &observations[index].features);
            find_quantile(features.map(SearchFeatures::get_distance_ratio), 0.5)
        });
        let (min_ratio, max_ratio) = (ratios.clone().reduce(f32::min)?, ratios.reduce(f32::max)?);
        let mut members = Vec::from_iter(groups.iter().flat_map(|it| it.members.iter().copied()));
        members.sort_unstable();
        (max_ratio <= MAX_TOPIC_RATIO_FACTOR * min_ratio.max(MIN_TOPIC_RATIO))
            .then(|| Self::new(observations, members))
    }
}

fn count_covariance_queries(dimension: usize) -> usize {
    let (min_count, max_count) = COVARIANCE_QUERY_COUNTS;
    (COVARIANCE_QUERIES_PER_DIMENSION * dimension).clamp(min_count, max_count)
}

fn are_far_apart(left: &[f32], right: &[f32], variance: f32) -> bool {
    compute_squared_distance(left, right) > MIN_SEPARATION * variance
}

/// `values` is not empty.
pub(super) fn find_quantile(values: impl Iterator<Item = f32>, share: f32) -> f32 {
    let mut values = Vec::from_iter(values);
    let index = ((share * values.len() as f32) as usize).min(values.len() - 1);
    *values.select_nth_unstable_by(index, f32::total_cmp).1
}

/// Returns those of `observations` that have the most frequent [`super::FilterRegime`].
fn select_largest_regime<'a>(observations: &[&'a Observation]) -> Vec<&'a Observation> {
    let (mut sorted, get_regime) =
        (observations.to_vec(), |it: &Observation| it.features.get_regime());
    sorted.sort_by_key(|it| get_regime(it));
    let regimes = sorted.chunk_by(|left, right| get_regime(left) == get_regime(right));
    regimes.max_by_key(|members| members.len()).unwrap_or_default().to_vec()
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
        Self::fit_scales(&group.mean, group.variance, whitening, held_out)
    }

    pub(super) fn fit_scales(
        mean: &[f32],
        variance: f32,
        whitening: Whitening,
        held_out: &[&Observation],
    ) -> Self {
        let held_out = select_largest_regime(held_out);
        let distances =
            Vec::from_iter(held_out.iter().map(|it| whitening.compute_distance(&it.vector, mean)));
        let fit_feature = |index: usize| {
            Scale::fit(held_out.iter().map(|it| it.features.0[index]), MIN_FEATURE_UNIT)
        };
        let mut class = Self {
            kind: held_out[0].kind,
            mean: mean.to_vec(),
            variance,
            whitening,
            distance_scale: Scale::fit(distances.into_iter(), f32::MIN_POSITIVE),
            feature_scales: std::array::from_fn::<_, FEATURE_COUNT, _>(fit_feature),
            excess_scale: Scale::default(),
            strata: Vec::new(),
            popular_queries: Default::default(),
            margin: Default::default(),
        };
        let excess_norms = held_out.iter().map(|it| class.measure_excess_norm(&it.features));
        class.excess_scale = Scale::fit(excess_norms, MIN_FEATURE_UNIT);
        let scores = held_out.iter().map(|it| class.score_observation(it).get_max());
        let max_score = find_quantile(scores, FIRST_STRATUM_SHARE);
        class.strata.push(Stratum::new(0.0, max_score, FIRST_STRATUM_SHARE));
        class
    }

    fn score_observation(
        &self,
        Observation { vector, features, .. }: &Observation,
    ) -> OutlierScores {
        OutlierScores { vector: self.score_vector(vector), features: self.score_features(features) }
    }

    /// The highest score of a stratum that begins at `start`.
    pub(super) fn find_stratum_limit(&self, start: f32) -> f32 {
        (MAX_LIMIT_GROWTH * start + 1.0).min(self.find_regime_end(start))
    }

    /// No stratum has `outliers`. Returns whether enough of them lie together for a further one.
    fn add_stratum(&mut self, mut outliers: Vec<Outlier<'_>>) -> bool {
        self.remove_waiting_outliers(&mut outliers);
        let last_score = self.get_max_attached_score();
        // The end of a stratum that begins at `start`.
        let find_end = |start: f32, scores: &[f32]| {
            let max_score = self.find_stratum_limit(start);
            let scores = &scores[..scores.partition_point(|&score| score <= max_score)];
            (FURTHER_STRATUM_SHARE * scores.len() as f32 >= MIN_CURVE_QUERY_COUNT as f32)
                .then(|| find_quantile(scores.iter().copied(), FURTHER_STRATUM_SHARE))
        };
        let sort_scores = |max_vector_score: f32| {
            let selected = outliers.iter().filter(|(_, it)| it.vector <= max_vector_score);
            let mut scores = Vec::from_iter(selected.map(|(_, scores)| scores.get_max()));
            scores.sort_by(f32::total_cmp);
            scores
        };
        let attached_count = self.strata.iter().filter(|it| it.is_attached()).count() as i32;
        let attached = find_end(last_score, &sort_scores(f32::INFINITY)).map(|end| {
            let rest = (1.0 - FURTHER_STRATUM_SHARE).powi(attached_count - 1);
            Stratum::new(0.0, end, (1.0 - FIRST_STRATUM_SHARE) * rest * FURTHER_STRATUM_SHARE)
        });
        let stratum = attached.or_else(|| {
            let scores = sort_scores(last_score);
            let mut starts = scores.iter().enumerate();
            // Its share is unknown, so nothing is a burst until reports have lowered it.
            starts.find_map(|(index, &start)| {
                Some(Stratum {
                    share: 1.0,
                    ..Stratum::new(start, find_end(start, &scores[index..])?, 0.0)
                })
            })
        });
        let stratum = stratum.filter(|_| self.strata.len() < MAX_STRATUM_COUNT);
        stratum.map(|stratum| self.strata.push(stratum)).is_some()
    }
}

impl Stratum {
    pub(super) fn new(min_score: f32, max_score: f32, share: f32) -> Self {
        Self { min_score, max_score, fitted_share: share, share, curve: Default::default() }
    }
}

impl TrafficClasses {
    fn score_observation(&self, observation: &Observation) -> Option<(usize, OutlierScores)> {
        let (class, vector) = self.find_class(observation.kind, &observation.vector)?;
        let features = self.classes[class].score_features(&observation.features);
        Some((class, OutlierScores { vector, features }))
    }

    /// Returns the nearest class of `observation`, with `stratum` `None` beyond its margin.
    pub fn classify_observation(&self, observation: &Observation) -> Option<Membership> {
        let (index, scores) = self.score_observation(observation)?;
        let class = &self.classes[index];
        let find_margin = || class.is_in_margin(scores).then_some(MARGIN_INDEX);
        Some(Membership { class: index, stratum: class.find_stratum(scores).or_else(find_margin) })
    }

    /// Replaces the class at `index`, or adds one there.
    fn set_class(&mut self, index: usize, class: TrafficClass) {
        match self.classes.get_mut(index) {
            Some(replaced) => *replaced = class,
            None => self.classes.push(class),
        }
    }

    /// Whether the mean of `group` is far from those of all classes of `kind`.
    fn is_far_group(&self, kind: SearchKind, group: &Group) -> bool {
        let nearest = self.find_nearest_class(kind, &group.mean).map(|it| &self.classes[it]);
        nearest.is_none_or(|class| are_far_apart(&class.mean, &group.mean, class.variance))
    }

    /// Returns the class of `group` and the number of its first members that have determined the covariance, or `None`
    /// if it has too few.
    fn fit_group(
        &self,
        observations: &[Observation],
        group: &Group,
        is_urgent: bool,
    ) -> Option<(TrafficClass, usize)> {
        let members = Vec::from_iter(group.members.iter().map(|&index| &observations[index]));
        let full_count = count_covariance_queries(group.mean.len());
        let available_count = members.len().saturating_sub(QUANTILE_QUERY_COUNT);
        let is_early = available_count < full_count;
        let allows_early = is_urgent && available_count >= MIN_EARLY_COVARIANCE_COUNT;
        if is_early && !allows_early || !group.variance.is_normal() {
            return None;
        }
        let fitted_count = available_count.min(full_count.max(members.len() / 3));
        let (fitted, held_out) = members.split_at(fitted_count);
        let class = TrafficClass::fit(group, fitted, held_out);
        let added_distance = CONCEPT_DISTANCE_FACTOR
            * self.max_copy_distance
            * class.whitening.compute_noise_gain(group.mean.len());
        let concept_distance = (class.distance_scale.median.powi(2) + added_distance).sqrt();
        let concept_score = class.distance_scale.compute_excess(concept_distance);
        (!is_early || concept_score >= MIN_EARLY_CONCEPT_SCORE).then_some((class, fitted_count))
    }

    /// Adds one class, with the covariance of the normalized `vectors` and the quantiles of `held_out`, and returns its
    /// index. Returns `None` if either are too few, or if a class has about their mean.
    pub fn add_class(&mut self, vectors: &[Arc<[f32]>], held_out: &[Observation]) -> Option<usize> {
        let first = held_out.first().filter(|_| held_out.len() >= QUANTILE_QUERY_COUNT)?;
        let (group, index) =
            (Group::new(held_out, (0..held_out.len()).collect()), self.classes.len());
        let is_possible = index < MAX_CLASS_COUNT
            && vectors.len() >= count_covariance_queries(first.vector.len())
            && group.variance.is_normal()
            && self.is_far_group(first.kind, &group);
        is_possible.then(|| {
            let vectors = Vec::from_iter(vectors.iter().map(|it| &it[..]));
            let whitening = Whitening::fit(&vectors, &group.mean, group.variance);
            let held_out = Vec::from_iter(held_out);
            self.classes.push(TrafficClass::fit_scales(
                &group.mean,
                group.variance,
                whitening,
                &held_out,
            ));
            index
        })
    }

    /// Adds at most one class or stratum for `observations`, which are distinct queries of one kind beyond all strata.
    /// A group becomes a class only if its mean or its Mahalanobis distance is far from those of all classes: one of a
    /// class's own outliers would admit queries that nothing has measured.
    ///
    /// If there are [`MAX_CLASS_COUNT`] classes, a new one replaces that at `replaceable_index`.
    pub fn extend_to(
        &mut self,
        observations: &[Observation],
        replaceable_index: Option<usize>,
        is_urgent: bool,
    ) -> Option<Extension> {
        let kind = observations.first()?.kind;
        let is_far = |group: &Group| self.is_far_group(kind, group);
        let all = Group::new(observations, (0..observations.len()).collect());
        let (mut far_groups, near_groups): (Vec<_>, Vec<_>) =
            all.split(observations).into_iter().partition(is_far);
        // A leading direction splits one kind of traffic into parts that may each be too small.
        far_groups.extend(Group::merge_topics(observations, &far_groups).filter(is_far));
        let fit_group = |group| Some((group, self.fit_group(observations, group, is_urgent)?));
        let free_index = Some(self.classes.len()).filter(|&count| count < MAX_CLASS_COUNT);
        let class_index = free_index.or(replaceable_index);
        if let Some(index) = class_index
            && let Some((group, (class, fitted_count))) = far_groups.iter().find_map(fit_group)
        {
            self.set_class(index, class);
            let fitted_indexes = group.members[..fitted_count].to_vec();
            return Some(Extension::Class { index, fitted_indexes });
        }
        let mut class_outliers = vec![Vec::new(); self.classes.len()];
        for member in near_groups.iter().flat_map(|it| &it.members).map(|&it| &observations[it]) {
            if let Some((class, scores)) = self.score_observation(member) {
                class_outliers[class].push((member, scores));
            }
        }
        let mut pairs = self.classes.iter().zip(&class_outliers);
        if let Some(index) = class_index
            && let Some(class) = pairs.find_map(|(class, it)| class.fit_concentric_class(it))
        {
            self.set_class(index, class);
            return Some(Extension::Class { index, fitted_indexes: Vec::new() });
        }
        let mut pairs = self.classes.iter_mut().zip(class_outliers);
        pairs.any(|(class, outliers)| class.add_stratum(outliers)).then_some(Extension::Stratum)
    }
}
