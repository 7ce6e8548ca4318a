//! A table's classes with their samples, and the rules by which measurements become efforts. It does no I/O.
//!
//! A stratum's effort falls only in [`MeasuredClasses::set_stratum`], which takes new live queries. All other changes raise it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_catalog::IndexState;
use vlake_index::{
    CURVE_EFFORTS, FULL_CURVE_QUERY_COUNT, MIN_CURVE_QUERY_COUNT, MIN_EFFORT, Membership,
    PROMISED_K, QueryRegion, RecallCurve, TARGET_RECALL, TrafficClasses, compute_min_effort,
};
use vlake_table::TestQuery;

use super::sample::{QueryRecalls, Sample};

/// A filter with this many of a stratum's samples must reach the target by itself.
const MIN_FILTER_SAMPLE_COUNT: usize = FULL_CURVE_QUERY_COUNT / 8;
/// Of one stratum, with those of further filters. The oldest make room for new ones.
const MAX_SAMPLE_COUNT: usize = 2 * FULL_CURVE_QUERY_COUNT;
/// A measurement is no evidence for an effort if its settled neighbors are fewer than those of this many queries.
const MIN_SETTLED_QUERY_COUNT: f64 = MIN_CURVE_QUERY_COUNT as f64 / 2.0;
/// That of a popular query is no evidence if a lower share of its neighbors is settled.
const MIN_SETTLED_SHARE: f64 = 0.8;
/// Of one class. The oldest make room for new ones. Each search is compared with all excluded queries.
const MAX_POPULAR_QUERY_COUNT: usize = 512;
const MAX_EXCLUDED_QUERY_COUNT: usize = 32;
/// Copies of a popular query get this times the effort that found all its neighbors, and at least 1.
const COPY_EFFORT_FACTOR: f32 = 2.0;
/// They lie within this times the highest squared distance of the known ones.
const COPY_DISTANCE_FACTOR: f32 = 2.0;
/// A query is excluded if it misses the target at all efforts, and has these many searches and this share of its stratum's.
const MIN_EXCLUDED_SEARCH_COUNT: usize = 4;
const MIN_EXCLUDED_SEARCH_SHARE: f64 = 0.02;
/// Ordinary queries also miss one of ten neighbors at all efforts by chance, and an exclusion is permanent. So those with this
/// recall are retained, as long as together they lower the mean over the stratum's searches by at most the second value.
const MIN_RETAINED_RECALL: f64 = 0.89;
const MAX_RETAINED_MISS_RATE: f64 = (1.0 - TARGET_RECALL) / 3.0;

pub(super) type Measurement = (Sample, QueryRecalls);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StoredSamples {
    /// The queries on which each stratum was measured. Oldest first.
    pub by_stratum: BTreeMap<Membership, Vec<Sample>>,
    /// The *outdated* strata, whose samples predate a change of the index or the traffic. Each has the number of new
    /// queries that its next measurement needs.
    pub needed_counts: BTreeMap<Membership, usize>,
}

#[derive(Clone, Default)]
pub(super) struct MeasuredClasses {
    pub classes: TrafficClasses,
    /// See [`vlake_catalog::LearnedClasses`].
    pub row_count: u64,
    pub index_state: Option<IndexState>,
    pub samples: StoredSamples,
}

impl MeasuredClasses {
    pub fn estimate_size_bytes(&self) -> usize {
        let samples = self.samples.by_stratum.values().flatten();
        self.classes.estimate_size_bytes() + samples.map(Sample::estimate_size_bytes).sum::<usize>()
    }

    pub fn set_index_state(&mut self, state: IndexState) {
        (self.row_count, self.index_state) = (state.encoded_row_count, Some(state));
    }

    pub fn get_samples(&self, membership: Membership) -> &[Sample] {
        self.samples.by_stratum.get(&membership).map_or(&[], Vec::as_slice)
    }

    /// Returns `None` unless `membership` names a stratum that has a curve.
    pub fn find_curve(&self, Membership { class, stratum }: Membership) -> Option<&RecallCurve> {
        let curve = &self.classes.classes.get(class)?.get_stratum(stratum?)?.curve;
        curve.is_measured().then_some(curve)
    }

    /// The stratum of `membership` exists.
    fn get_curve_mut(&mut self, Membership { class, stratum }: Membership) -> &mut RecallCurve {
        let index = stratum.expect("only a stratum has a curve");
        &mut self.classes.classes[class].get_stratum_mut(index).curve
    }

    pub fn list_measured_strata(&self) -> Vec<Membership> {
        let memberships = self.classes.classes.iter().enumerate().flat_map(|(class, it)| {
            it.list_stratum_indexes().map(move |index| Membership { class, stratum: Some(index) })
        });
        memberships.filter(|&membership| self.find_curve(membership).is_some()).collect()
    }

    /// The number of new distinct queries from which the stratum gets a new curve, or `None` if it needs none.
    pub fn count_needed_samples(&self, membership: Membership) -> Option<usize> {
        let Some(curve) = self.find_curve(membership) else { return Some(MIN_CURVE_QUERY_COUNT) };
        let is_incomplete = curve.query_count < FULL_CURVE_QUERY_COUNT;
        let needed_count = self.samples.needed_counts.get(&membership).copied();
        needed_count.or(is_incomplete.then_some(FULL_CURVE_QUERY_COUNT))
    }

    /// The filters whose own recall the curve of a stratum keeps.
    pub fn list_measured_filters(&self) -> BTreeSet<(Membership, &str)> {
        let mut filters = BTreeSet::new();
        for (&membership, samples) in &self.samples.by_stratum {
            let groups = group_by_filter(samples.iter(), |it| it, MIN_FILTER_SAMPLE_COUNT);
            filters.extend(groups.into_keys().map(|filter| (membership, filter)));
        }
        filters
    }

    /// Replaces the curve and the samples of a stratum by those of new live queries. Unless `may_lower_effort`, the
    /// effort only rises.
    pub fn set_stratum(
        &mut self,
        membership: Membership,
        mut measurements: Vec<Measurement>,
        may_lower_effort: bool,
    ) {
        self.exclude_unreachable_queries(membership.class, &mut measurements);
        let (mut curve, has_evidence) = compute_curve(&measurements);
        match self.find_curve(membership) {
            Some(previous) if !(has_evidence && may_lower_effort) => curve.limit_to(previous),
            None if !has_evidence => curve.raise_effort(1.0, MIN_EFFORT),
            _ => {}
        }
        *self.get_curve_mut(membership) = curve;
        self.samples.needed_counts.remove(&membership);
        self.samples.by_stratum.insert(membership, list_samples(measurements));
    }

    /// Makes the curve of a stratum keep the recall of `measurements` too, which have one further filter.
    pub fn add_filter_samples(&mut self, membership: Membership, measurements: Vec<Measurement>) {
        let recalls = measurements.iter().map(|(_, recalls)| (1.0, &recalls.all));
        self.get_curve_mut(membership).limit_to_mean(recalls, 1.0);
        self.add_samples(membership, measurements);
    }

    /// Makes the curve of a stratum keep all means of `measurements` too. Only with `keeps_samples` are they measured
    /// again after a change of the index.
    pub fn add_harder_samples(
        &mut self,
        membership: Membership,
        mut measurements: Vec<Measurement>,
        keeps_samples: bool,
    ) {
        self.exclude_unreachable_queries(membership.class, &mut measurements);
        self.get_curve_mut(membership).limit_to(&compute_curve(&measurements).0);
        if keeps_samples {
            self.add_samples(membership, measurements);
        }
    }

    fn add_samples(&mut self, membership: Membership, measurements: Vec<Measurement>) {
        let samples = self.samples.by_stratum.entry(membership).or_default();
        samples.extend(list_samples(measurements));
        samples.drain(..samples.len().saturating_sub(MAX_SAMPLE_COUNT));
    }

    /// Takes the `measurements` of a stratum's stored samples on a changed index, which only raise its effort. If they
    /// are no evidence, the stratum keeps `effort_factor`, which its searches had for that change. It applies to at
    /// least `min_stratum_effort`, as it did in those.
    pub fn update_stratum(
        &mut self,
        membership: Membership,
        measurements: Vec<Measurement>,
        (effort_factor, min_stratum_effort): (f32, f32),
    ) {
        let measured = Some(&measurements[..]).filter(|it| it.len() >= MIN_CURVE_QUERY_COUNT);
        let (measured, curve) = (measured.map(compute_curve), self.get_curve_mut(membership));
        if !measured.as_ref().is_some_and(|(_, has_evidence)| *has_evidence) {
            curve.raise_effort(effort_factor, effort_factor * min_stratum_effort);
        }
        measured.inspect(|(measured, _)| curve.limit_to(measured));
        self.samples.needed_counts.entry(membership).or_insert(FULL_CURVE_QUERY_COUNT);
        self.samples.by_stratum.insert(membership, list_samples(measurements));
    }

    /// Raises the effort of a stratum until `needed_count` new queries are measured. See [`RecallCurve::raise_effort`].
    pub fn raise_effort(
        &mut self,
        membership: Membership,
        (factor, min_effort): (f32, f32),
        needed_count: usize,
    ) {
        if self.find_curve(membership).is_some() {
            self.get_curve_mut(membership).raise_effort(factor, min_effort);
            self.samples.needed_counts.insert(membership, needed_count);
        }
    }

    pub fn clear_stratum(&mut self, membership: Membership) {
        self.samples.by_stratum.remove(&membership);
        self.samples.needed_counts.remove(&membership);
        if self.find_curve(membership).is_some() {
            *self.get_curve_mut(membership) = RecallCurve::default();
        } else if membership.stratum.is_none()
            && let Some(class) = self.classes.classes.get_mut(membership.class)
        {
            class.popular_queries.measured.clear();
        }
    }

    pub fn clear_class_samples(&mut self, class: usize) {
        self.samples.by_stratum.retain(|membership, _| membership.class != class);
        self.samples.needed_counts.retain(|membership, _| membership.class != class);
    }

    /// Only logs a warning unless the query meets the target from some effort on. Its copies get at least `min_effort`.
    pub fn add_popular_query(&mut self, class: usize, measurement: Measurement, min_effort: f32) {
        let (sample, recalls) = measurement;
        let passing_count =
            recalls.all.iter().rev().take_while(|&&recall| recall >= TARGET_RECALL).count();
        let Some(effort) = CURVE_EFFORTS.get(CURVE_EFFORTS.len() - passing_count) else {
            let search_count = sample.search_count;
            return tracing::warn!(
                class,
                search_count,
                "no effort finds a popular outlier's neighbors"
            );
        };
        let region = self.create_region(sample.truth.vector.clone(), sample.copy_distance);
        let queries = &mut self.classes.classes[class].popular_queries.measured;
        let samples =
            self.samples.by_stratum.entry(Membership { class, stratum: None }).or_default();
        queries.push((region, (COPY_EFFORT_FACTOR * effort).max(MIN_EFFORT).max(min_effort)));
        samples.push(sample);
        queries.drain(..queries.len().saturating_sub(MAX_POPULAR_QUERY_COUNT));
        samples.drain(..samples.len().saturating_sub(MAX_POPULAR_QUERY_COUNT));
    }

    /// Takes the `measurement` of a popular query on a changed index. That sample still is the traffic, so it keeps its
    /// `previous_effort` only if the measurement is no evidence.
    pub fn update_popular_query(
        &mut self,
        class: usize,
        measurement: Measurement,
        previous_effort: f32,
    ) {
        let has_evidence = measurement.1.settled_share >= MIN_SETTLED_SHARE;
        self.add_popular_query(
            class,
            measurement,
            if has_evidence { 0.0 } else { previous_effort },
        );
    }

    /// Makes the copies of `vector` conservative. The known ones lie within the squared `copy_distance`.
    pub fn exclude_query(&mut self, class: usize, vector: Arc<[f32]>, copy_distance: f32) {
        tracing::warn!(
            class,
            "no effort finds a frequent query's neighbors, so it is conservative"
        );
        let region = self.create_region(vector, copy_distance);
        let Some(class) = self.classes.classes.get_mut(class) else { return };
        let regions = &mut class.popular_queries.excluded;
        regions.retain(|known| !region.contains(&known.vector));
        regions.push(region);
        regions.drain(..regions.len().saturating_sub(MAX_EXCLUDED_QUERY_COUNT));
    }

    /// One frequent query whose neighbors no effort finds would otherwise make its whole stratum conservative. A query
    /// that is not excluded keeps its weight in the curve.
    fn exclude_unreachable_queries(&mut self, class: usize, measurements: &mut [Measurement]) {
        let total_count: usize = measurements.iter().map(|(sample, _)| sample.search_count).sum();
        let min_count = (MIN_EXCLUDED_SEARCH_SHARE * total_count as f64) as usize;
        let mut free_miss_rate = MAX_RETAINED_MISS_RATE;
        for (sample, recalls) in measurements {
            if sample.search_count < min_count.max(MIN_EXCLUDED_SEARCH_COUNT)
                || sample.filter.is_some()
                || recalls.all.iter().any(|&recall| recall >= TARGET_RECALL)
            {
                continue;
            }
            let recall = recalls.all[CURVE_EFFORTS.len() - 1];
            let miss_rate = (1.0 - recall) * sample.search_count as f64 / total_count as f64;
            if recall >= MIN_RETAINED_RECALL && miss_rate <= free_miss_rate {
                free_miss_rate -= miss_rate;
            } else {
                self.exclude_query(class, sample.truth.vector.clone(), sample.copy_distance);
                sample.search_count = 1;
            }
        }
    }

    fn create_region(&self, vector: Arc<[f32]>, copy_distance: f32) -> QueryRegion {
        let distance = (COPY_DISTANCE_FACTOR * copy_distance).min(self.classes.max_copy_distance);
        QueryRegion { vector, max_squared_distance: distance }
    }
}

fn list_samples(measurements: Vec<Measurement>) -> Vec<Sample> {
    measurements.into_iter().map(|(sample, _)| sample).collect()
}

/// Returns the `items` of each filter that at least `min_count` of them have.
pub(super) fn group_by_filter<'a, Item>(
    items: impl Iterator<Item = Item>,
    get_sample: impl Fn(&Item) -> &'a Sample,
    min_count: usize,
) -> BTreeMap<&'a str, Vec<Item>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        if let Some(filter) = get_sample(&item).filter.as_deref() {
            groups.entry(filter).or_default().push(item);
        }
    }
    groups.retain(|_, items| items.len() >= min_count);
    groups
}

/// Returns the curve that keeps the mean over the distinct queries, that over their searches, and that of each frequent
/// filter. Also returns whether enough neighbors were settled, in which case it keeps their means too.
fn compute_curve(measurements: &[Measurement]) -> (RecallCurve, bool) {
    let truths = Vec::from_iter(measurements.iter().map(|(sample, _)| sample.truth.clone()));
    let min_effort = compute_min_effort(TestQuery::measure_overlap(&truths, PROMISED_K));
    let recalls = Vec::from_iter(measurements.iter().map(|(_, recalls)| recalls.all));
    let mut curve = RecallCurve::new(&recalls, min_effort);
    // The frequent queries are themselves the traffic, so their mean has no sampling error.
    let searches = measurements.iter().map(|(sample, it)| (sample.search_count as f64, it));
    curve.limit_to_mean(searches.clone().map(|(count, it)| (count, &it.all)), 0.0);
    let filter_groups = group_by_filter(measurements.iter(), |it| &it.0, MIN_FILTER_SAMPLE_COUNT);
    for group in filter_groups.values() {
        curve.limit_to_mean(group.iter().map(|(_, recalls)| (1.0, &recalls.all)), 0.0);
    }
    let settled = measurements.iter().map(|(_, it)| (it.settled_share, &it.settled));
    let has_evidence =
        settled.clone().map(|(share, _)| share).sum::<f64>() >= MIN_SETTLED_QUERY_COUNT;
    if has_evidence {
        curve.limit_to_mean(settled, 1.0);
        curve.limit_to_mean(
            searches.map(|(count, it)| (count * it.settled_share, &it.settled)),
            0.0,
        );
    }
    (curve, has_evidence)
}
