//! One table's classes on its calibrating node, and the steps that extend them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use vlake_catalog::{IndexState, LearnedClasses, ObjectRef, Operation};
use vlake_core::{Error, Result};
use vlake_index::{Extension, FULL_CURVE_QUERY_COUNT, MIN_CURVE_QUERY_COUNT, Membership};

use super::measured::{MeasuredClasses, Measurement, group_by_filter};
use super::measurer::Measurer;
use super::pool::{Pool, PoolEntry};
use super::sample::Sample;
use super::stored::{read_classes, write_classes};
use crate::search::sampler::get_purge_epoch;
use crate::search::traffic::{LiveQuery, TrafficReport};

/// The pool has between these many queries, and otherwise takes one part in this many of the engine's memory.
const POOL_SIZES: (usize, usize) = (2560, 8192);
pub(super) const POOL_MEMORY_DIVISOR: usize = 64;
/// The classes and their samples take at most one part in this many of it.
const SAMPLE_MEMORY_DIVISOR: usize = 16;
/// A rejected query is measured by itself from this many searches on. The second count applies once its class has two
/// strata and fewer than [`FULL_CURVE_QUERY_COUNT`] outliers. More are another class's queries, which it would delay.
const POPULAR_SEARCH_COUNTS: [usize; 2] = [8, 2];
/// Each takes a conservative search. The second count applies in an overload, where a long step delays the next class, and
/// to a step that goes before others.
const MAX_POPULAR_QUERIES_PER_STEP: [usize; 2] = [64, 8];
/// An outdated stratum does not wait for a full set of distinct queries if this many searches have not brought one.
const REPETITIVE_SEARCH_COUNT: usize = 8 * FULL_CURVE_QUERY_COUNT;
/// A filter is measured by itself if it has one in this many of a stratum's sampled searches.
const FREQUENT_FILTER_DIVISOR: usize = 8;
/// Live searches replace only a class that has admitted none for this long.
const MIN_CLASS_IDLE_DURATION: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QuerySource {
    LiveSearches,
    CalibrateRequest,
}

/// The entries of the pool that one step measures.
struct StratumStep {
    membership: Membership,
    indexes: Vec<usize>,
    /// If so, they have one filter that the stratum's samples lack, and do not replace those.
    adds_filter: bool,
}

#[derive(Default)]
pub(super) struct Learner {
    pub measured: MeasuredClasses,
    /// The model of the generation from which `measured` was loaded, and its classes. `None` if it must be loaded.
    origin: Option<(ObjectRef, Option<LearnedClasses>)>,
    pub pool: Pool,
    /// The samples of `calibrate` that await [`Self::check_admitted_samples`].
    pub unchecked_samples: Pool,
    /// The searches since a purge began, from which its generation learns. Oldest first.
    pub purge_queries: VecDeque<LiveQuery>,
    /// Whether the last step has measured popular queries.
    follows_popular_step: bool,
}

impl Learner {
    pub fn count_pending_queries(&self) -> usize {
        let is_pending = |entry: &&PoolEntry| {
            entry.membership.is_none_or(|membership| self.measured.find_curve(membership).is_none())
        };
        self.pool.entries.iter().filter(is_pending).count()
    }

    pub fn count_free_sample_bytes(&self, measurer: &Measurer) -> usize {
        (measurer.searcher.resources.options.memory_bytes / SAMPLE_MEMORY_DIVISOR)
            .saturating_sub(self.measured.estimate_size_bytes())
    }

    pub fn estimate_size_bytes(&self) -> usize {
        let pooled = self
            .pool
            .entries
            .iter()
            .chain(&self.unchecked_samples.entries)
            .map(|entry| &entry.sample);
        let pool_bytes: usize = pooled
            .map(|it| {
                size_of::<PoolEntry>() + size_of_val(&*it.truth.vector) + it.estimate_filter_bytes()
            })
            .sum();
        let purge_bytes: usize = self.purge_queries.iter().map(LiveQuery::get_size_bytes).sum();
        self.measured.estimate_size_bytes() + pool_bytes + purge_bytes
    }

    /// The rejected queries of `reports`, and the admitted ones that a measurement needs.
    pub fn select_needed_queries(&self, reports: Vec<TrafficReport>) -> Vec<Sample> {
        let (mut queries, measured_filters) = (Vec::new(), self.measured.list_measured_filters());
        for TrafficReport { rejected_queries, admitted_queries, is_overloaded, .. } in reports {
            // An overloaded node also reports the ordinary searches that it has refused.
            let create_sample = if is_overloaded { Sample::new } else { Sample::for_outlier };
            queries.extend(rejected_queries.into_iter().map(create_sample));
            for (membership, (_, admitted)) in admitted_queries {
                let has_new_frequent_filter = |query: &&LiveQuery| {
                    let same_filter = admitted.iter().filter(|other| other.filter == query.filter);
                    query.filter.as_deref().is_some_and(|text| {
                        !measured_filters.contains(&(membership, text))
                            && FREQUENT_FILTER_DIVISOR * same_filter.count() >= admitted.len()
                    })
                };
                if membership.is_margin() {
                    queries.extend(admitted.into_iter().map(Sample::for_outlier));
                } else if self.measured.find_curve(membership).is_some() {
                    match self.measured.count_needed_samples(membership) {
                        Some(_) => queries.extend(admitted.into_iter().map(Sample::new)),
                        None => {
                            let selected = admitted.iter().filter(has_new_frequent_filter);
                            queries.extend(selected.cloned().map(Sample::new))
                        }
                    }
                }
            }
        }
        queries
    }

    pub async fn load_committed_classes(&mut self, measurer: &Measurer) -> Result<()> {
        let generation = &measurer.index.generation;
        let origin = Some((generation.model.clone(), generation.calibration.classes.clone()));
        if origin != self.origin {
            let measured = read_classes(measurer).await?;
            self.replace_classes(measurer, measured).await;
            self.origin = origin;
        }
        Ok(())
    }

    /// If `measured` are those of a changed index, the queries that were collected for its strata are no longer new.
    async fn replace_classes(&mut self, measurer: &Measurer, measured: MeasuredClasses) {
        if measured.index_state != self.measured.index_state {
            self.pool.clear_outdated_entries(&measured);
        }
        self.measured = measured;
        self.update_pool(measurer, |pool, measured| pool.classify_entries(measured, 0)).await;
    }

    /// Runs `update` on the compute pool.
    pub async fn update_pool<T: Send + 'static>(
        &mut self,
        measurer: &Measurer,
        update: impl FnOnce(&mut Pool, &mut MeasuredClasses) -> T + Send + 'static,
    ) -> T {
        // If the caller is cancelled meanwhile, the next one loads the classes again.
        let (origin, mut pool, mut measured) = (
            self.origin.take(),
            std::mem::take(&mut self.pool),
            std::mem::take(&mut self.measured),
        );
        let output;
        (output, self.pool, self.measured) = measurer
            .create_context()
            .compute(move || (update(&mut pool, &mut measured), pool, measured))
            .await;
        self.origin = origin;
        output
    }

    pub async fn add_queries(
        &mut self,
        measurer: &Measurer,
        queries: Vec<LiveQuery>,
    ) -> Result<()> {
        self.add_samples(measurer, queries.into_iter().map(Sample::new).collect()).await
    }

    pub async fn add_samples(&mut self, measurer: &Measurer, samples: Vec<Sample>) -> Result<()> {
        if samples.is_empty() {
            return Ok(());
        }
        let entries = measurer.observe_samples(samples).await?;
        self.add_entries(measurer, entries).await;
        Ok(())
    }

    pub async fn add_entries(&mut self, measurer: &Measurer, entries: Vec<PoolEntry>) {
        let memory_bytes = measurer.searcher.resources.options.memory_bytes / POOL_MEMORY_DIVISOR;
        let max_count = (memory_bytes
            / (measurer.view.snapshot.get_settings().dimension * size_of::<f32>()))
        .clamp(POOL_SIZES.0, POOL_SIZES.1);
        let add_entries = move |pool: &mut Pool, measured: &mut MeasuredClasses| {
            pool.add_entries(measured, entries);
            pool.evict_entries(max_count, memory_bytes);
        };
        self.update_pool(measurer, add_entries).await;
        measurer.learning.record_learner_size(self.estimate_size_bytes());
    }

    /// Measures and commits all classes if the index has changed. Returns whether it has.
    pub async fn measure_changed_index(&mut self, measurer: &Measurer) -> Result<bool> {
        let (index, change) = (&measurer.index, measurer.index.unmeasured_change);
        if index.generation.calibration.classes.is_none()
            || self.measured.classes.classes.is_empty()
        {
            self.measured.set_index_state(IndexState::new(&index.snapshot, &index.generation));
        } else if change.needs_measurement {
            let started_at = Instant::now();
            let measured = self.measure_stored_samples(measurer, change.effort_factor).await?;
            let (table, elapsed) = (measurer.table.handle.get_name(), started_at.elapsed());
            tracing::info!(table, ?elapsed, "query classes measured on the changed index");
            self.replace_classes(measurer, measured).await;
            self.commit_classes(measurer).await?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Measures and commits one stratum, or else a margin or some popular queries. Returns whether there was anything to do.
    pub async fn run_step(&mut self, measurer: &Measurer, source: QuerySource) -> Result<bool> {
        // One such query can cost more than its whole class, and a new generation makes all strata need a step. The two
        // kinds of steps alternate, so that neither waits for all of the other.
        let allows_popular_first = !std::mem::take(&mut self.follows_popular_step);
        loop {
            let mut step = self.plan_stratum_step(measurer);
            let is_popular_first =
                allows_popular_first && self.pool.entries.iter().any(is_frequent_outlier);
            // In an overload, a lower effort for admitted searches comes after all that admits further ones.
            let is_first = |step: &mut StratumStep| {
                !(measurer.learning.is_overloaded() || is_popular_first)
                    || self.measured.find_curve(step.membership).is_none()
            };
            if let Some(step) = step.take_if(is_first) {
                return self.measure_stratum(measurer, step, source).await.map(|()| true);
            }
            let replaceable_index = self.find_replaceable_class(measurer, source);
            // Otherwise the searches of a purge would be too few more often.
            let is_urgent = measurer.learning.is_urgent() || measurer.learning.delays_publication;
            let extend = move |pool: &mut Pool, measured: &mut MeasuredClasses| {
                pool.extend_classes(measured, replaceable_index, is_urgent)
            };
            match self.update_pool(measurer, extend).await {
                Some(Extension::Class { index, .. }) => {
                    measurer.learning.inbox.lock().class_used_at.insert(index, Instant::now());
                    measurer.learning.audits.lock().clear_class(index);
                    self.reset_disabled_margins(measurer);
                }
                Some(Extension::Stratum) => {}
                None if is_popular_first => {
                    return self.measure_popular_queries(measurer, true).await;
                }
                None if self.measure_margin(measurer).await? => return Ok(true),
                None => {
                    return match step {
                        Some(step) => {
                            self.measure_stratum(measurer, step, source).await.map(|()| true)
                        }
                        None => {
                            self.measure_popular_queries(
                                measurer,
                                measurer.learning.is_overloaded(),
                            )
                            .await
                        }
                    };
                }
            }
        }
    }

    /// The class whose last search is the oldest.
    fn find_replaceable_class(&self, measurer: &Measurer, source: QuerySource) -> Option<usize> {
        let used_at = &mut measurer.learning.inbox.lock().class_used_at;
        let indexes = 0..self.measured.classes.classes.len();
        let times =
            indexes.map(|index| (*used_at.entry(index).or_insert_with(Instant::now), index));
        let (time, index) = times.min()?;
        (source == QuerySource::CalibrateRequest || time.elapsed() >= MIN_CLASS_IDLE_DURATION)
            .then_some(index)
    }

    /// Selects the stratum with the most searches that has enough entries for a new curve, or for a further filter.
    fn plan_stratum_step(&self, measurer: &Measurer) -> Option<StratumStep> {
        let (entries, mut strata) = (&self.pool.entries, BTreeMap::<_, Vec<usize>>::new());
        for (index, entry) in entries.iter().enumerate() {
            if let Some(membership) = entry.membership.filter(|it| !it.is_outlier()) {
                strata.entry(membership).or_default().push(index);
            }
        }
        let free_bytes = self.count_free_sample_bytes(measurer);
        let plan_step = |(membership, mut indexes): (Membership, Vec<usize>)| {
            let needed_count = self.measured.count_needed_samples(membership);
            let mut replaced_samples = self.measured.get_samples(membership);
            if needed_count.is_none() {
                let get_sample = |index: &usize| &entries[*index].sample;
                let groups =
                    group_by_filter(indexes.into_iter(), get_sample, MIN_CURVE_QUERY_COUNT);
                (indexes, replaced_samples) = (groups.into_values().next()?, &[]);
            }
            let search_count: usize =
                indexes.iter().map(|&it| entries[it].sample.search_count).sum();
            let is_enabled = self.measured.find_curve(membership).is_some();
            indexes.truncate(match is_enabled || !measurer.learning.is_overloaded() {
                true => FULL_CURVE_QUERY_COUNT,
                false => MIN_CURVE_QUERY_COUNT,
            });
            let added_bytes: usize =
                indexes.iter().map(|&index| entries[index].sample.estimate_size_bytes()).sum();
            let replaced_bytes: usize =
                replaced_samples.iter().map(Sample::estimate_size_bytes).sum();
            let has_all_queries = self.measured.samples.needed_counts.contains_key(&membership)
                && indexes.len() >= MIN_CURVE_QUERY_COUNT
                && search_count >= REPETITIVE_SEARCH_COUNT;
            let is_possible = (indexes.len() >= needed_count.unwrap_or(0) || has_all_queries)
                && added_bytes <= free_bytes + replaced_bytes;
            // A stratum that is not enabled yet comes first.
            let priority = (!is_enabled, search_count);
            let step = StratumStep { membership, indexes, adds_filter: needed_count.is_none() };
            is_possible.then_some((priority, step))
        };
        strata
            .into_iter()
            .filter_map(plan_step)
            .max_by_key(|(priority, _)| *priority)
            .map(|it| it.1)
    }

    async fn measure_stratum(
        &mut self,
        measurer: &Measurer,
        StratumStep { membership, indexes, adds_filter }: StratumStep,
        source: QuerySource,
    ) -> Result<()> {
        let (audits, started_at) = (&measurer.learning.audits, Instant::now());
        let validates_all = audits.lock().has_failed(membership.class);
        let Some(measurements) = self.measure_entries(measurer, &indexes, validates_all).await?
        else {
            return Ok(());
        };
        let was_enabled = self.measured.find_curve(membership).is_some();
        if adds_filter {
            self.measured.add_filter_samples(membership, measurements);
        } else {
            let may_lower_effort = !audits.lock().has_failed_repeatedly(membership);
            self.measured.set_stratum(membership, measurements, may_lower_effort);
        }
        let (table, elapsed) = (measurer.table.handle.get_name(), started_at.elapsed());
        tracing::info!(
            table,
            ?membership,
            query_count = indexes.len(),
            ?elapsed,
            "stratum measured"
        );
        self.commit_classes(measurer).await?;
        if !was_enabled && source == QuerySource::LiveSearches {
            audits.lock().record_enabling(membership);
        }
        self.update_pool(measurer, |pool, measured| pool.classify_entries(measured, 0)).await;
        Ok(())
    }

    /// The entries keep their true neighbors, in case the commit fails. If the index cannot search some of them, this
    /// removes them all from the pool, and returns `None`.
    async fn measure_entries(
        &mut self,
        measurer: &Measurer,
        indexes: &[usize],
        validates_all: bool,
    ) -> Result<Option<Vec<Measurement>>> {
        let entries = &mut self.pool.entries;
        let samples = indexes.iter().map(|&index| entries[index].sample.clone()).collect();
        let measurements = measurer.measure_samples(samples, validates_all).await?;
        if measurements.len() < indexes.len() {
            indexes.iter().rev().for_each(|&index| drop(entries.remove(index)));
            return Ok(None);
        }
        for (&index, (sample, _)) in indexes.iter().zip(&measurements) {
            entries[index].sample = sample.clone();
        }
        Ok(Some(measurements))
    }

    /// With `is_short`, it measures only the most popular ones.
    async fn measure_popular_queries(
        &mut self,
        measurer: &Measurer,
        is_short: bool,
    ) -> Result<bool> {
        let mut outlier_counts = vec![0; self.measured.classes.classes.len()];
        for entry in self.pool.entries.iter().filter(|it| !it.is_measured_alone) {
            if let Some(Membership { class, .. }) = entry.membership.filter(|it| it.is_outlier()) {
                outlier_counts[class] += 1;
            }
        }
        let is_popular = |entry: &PoolEntry| {
            find_unmeasured_outlier_class(entry).is_some_and(|class| {
                let is_complete = self.measured.classes.classes[class].strata.len() > 1
                    && outlier_counts[class] < FULL_CURVE_QUERY_COUNT;
                let is_beyond_strata = entry.membership.is_some_and(Membership::is_outlier);
                entry.count_outlier_searches()
                    >= POPULAR_SEARCH_COUNTS[usize::from(is_complete && is_beyond_strata)]
            })
        };
        let mut indexes = Vec::from_iter(
            (0..self.pool.entries.len()).filter(|&index| is_popular(&self.pool.entries[index])),
        );
        if is_short {
            indexes
                .sort_by_key(|&index| Reverse(self.pool.entries[index].count_outlier_searches()));
        }
        indexes.truncate(MAX_POPULAR_QUERIES_PER_STEP[usize::from(is_short)]);
        if indexes.is_empty() {
            return Ok(false);
        }
        self.follows_popular_step = true;
        // They are outliers, for which no other sample validates the wide reference.
        if let Some(measurements) = self.measure_entries(measurer, &indexes, true).await? {
            for (&index, measurement) in indexes.iter().zip(measurements) {
                let class =
                    self.pool.entries[index].membership.expect("a popular query has a class").class;
                self.measured.add_popular_query(class, measurement, 0.0);
            }
            let table = measurer.table.handle.get_name();
            tracing::info!(table, query_count = indexes.len(), "popular queries measured");
            self.commit_classes(measurer).await?;
            indexes.iter().for_each(|&index| self.pool.entries[index].is_measured_alone = true);
        }
        Ok(true)
    }

    /// Does nothing for a pending generation, whose publication commits its classes.
    pub async fn commit_classes(&mut self, measurer: &Measurer) -> Result<()> {
        if measurer.index.is_pending {
            return Ok(());
        }
        let (model, replaced) =
            self.origin.take().expect("the classes were loaded under the same lock");
        let (handle, generation) = (&measurer.table.handle, measurer.index.generation.number);
        let head = handle.get_fresh_head().await?;
        // The commit would fail too, but objects that are staged under this head would outlast the purge.
        if get_purge_epoch(&head) != measurer.learning.purge_epoch {
            return Err(Error::conflict("a purge has begun since the queries were sampled"));
        }
        let classes =
            write_classes(measurer, &self.measured, |kind| head.create_staged_path(kind)).await?;
        let replaced_path = replaced.map(|it| it.classes.path);
        handle
            .commit(
                &head,
                Operation::SetClasses { generation, replaced_path, classes: classes.clone() },
            )
            .await?;
        tracing::debug!(table = handle.get_name(), classes = ?classes.summaries, "query classes committed");
        self.origin = Some((model, Some(classes)));
        Ok(())
    }

    /// Returns the classes with the efforts that their samples need on the index of `measurer`, where those are higher.
    /// A stratum whose samples are no evidence there gets `effort_factor`.
    pub async fn measure_stored_samples(
        &self,
        measurer: &Measurer,
        effort_factor: f32,
    ) -> Result<MeasuredClasses> {
        let schedule = measurer.learning.start_full_measurement();
        schedule.set_sample_count(self.measured.samples.by_stratum.values().map(Vec::len).sum());
        let (previous, mut current) = (&self.measured, self.measured.clone());
        current
            .set_index_state(IndexState::new(&measurer.index.snapshot, &measurer.index.generation));
        let min_stratum_effort = measurer.compute_min_stratum_effort().await?;
        let measure_samples =
            |membership| measurer.measure_samples(previous.get_samples(membership).to_vec(), false);
        for membership in previous.list_measured_strata() {
            current.update_stratum(
                membership,
                measure_samples(membership).await?,
                (effort_factor, min_stratum_effort),
            );
        }
        for (index, class) in previous.classes.classes.iter().enumerate() {
            let membership = Membership { class: index, stratum: None };
            current.clear_stratum(membership);
            for measurement in measure_samples(membership).await? {
                let effort = class.popular_queries.find_effort(&measurement.0.truth.vector);
                current.update_popular_query(index, measurement, effort.unwrap_or(0.0));
            }
        }
        Ok(current)
    }
}

/// Returns the class of an `entry` that can be measured as a popular query, and has not been.
fn find_unmeasured_outlier_class(entry: &PoolEntry) -> Option<usize> {
    let membership = entry.membership?;
    // Copies of a vector have different results under different filters.
    (entry.sample.filter.is_none() && !entry.is_measured_alone).then_some(membership.class)
}

fn is_frequent_outlier(entry: &PoolEntry) -> bool {
    entry.count_outlier_searches() >= POPULAR_SEARCH_COUNTS[0]
        && find_unmeasured_outlier_class(entry).is_some()
}
