//! One table's classes on its calibrating node, and the steps that extend them.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use vlake_catalog::{LearnedClasses, ObjectRef, Operation, Purge, Snapshot};
use vlake_core::{Result, SnapshotId};
use vlake_index::{
    CURVE_EFFORTS, FULL_CURVE_QUERY_COUNT, MIN_CURVE_QUERY_COUNT, MeasuredQuery, Membership,
    PROMISED_K, RecallCurve, TARGET_RECALL, TrafficClasses, compute_min_effort,
};
use vlake_table::TestQuery;

use super::audit::AuditHistory;
use super::measurer::Measurer;
use super::pool::{Pool, PoolEntry};
use super::sample::{QueryRecalls, Sample};
use super::stored::{MeasuredClasses, read_classes, write_classes};
use crate::search::MAX_ROW_GROWTH;
use crate::search::bursts::Burst;
use crate::search::traffic::LiveQuery;

/// The pool has between these many queries, and otherwise takes one part in this many of the engine's memory.
const POOL_SIZES: (usize, usize) = (2560, 8192);
const POOL_MEMORY_DIVISOR: usize = 64;
/// The classes and their samples take at most one part in this many of it.
const SAMPLE_MEMORY_DIVISOR: usize = 16;
/// A rejected query is measured by itself from this many searches on. The second count applies once its class has two
/// strata and fewer than [`FULL_CURVE_QUERY_COUNT`] outliers. More are another class's queries, which it would delay.
const POPULAR_SEARCH_COUNTS: [usize; 2] = [8, 2];
const MAX_POPULAR_QUERIES_PER_STEP: usize = 64;
/// Of one class. The oldest make room for new ones.
const MAX_POPULAR_QUERY_COUNT: usize = 512;
/// Copies of a popular query get this times the effort that found all its neighbors, and at least 1.
const COPY_EFFORT_FACTOR: f32 = 2.0;
/// After this long, a generation is published with the curves of the last one. They count as measured on fewer rows by
/// this factor, so that its searches have twice the effort until it is measured.
const CARRY_TIMEOUT: Duration = Duration::from_secs(90);
const UNMEASURED_GROWTH: f64 = 1.07;
/// How long a learner waits for the publication of a generation on which it has measured its classes.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Learner {
    pub measured: MeasuredClasses,
    /// The model of the generation from which `measured` was loaded, and its classes. `None` if it must be loaded.
    origin: Option<(ObjectRef, Option<LearnedClasses>)>,
    /// That of the snapshots on which the queries were collected.
    purge: Option<SnapshotId>,
    pool: Pool,
    pub audits: AuditHistory,
    /// The stratum that the last step has enabled.
    pub enabled_stratum: Option<Membership>,
    /// The build to which the classes were carried, and when.
    carried_build: Option<(SnapshotId, Instant)>,
}

impl Learner {
    pub fn count_pending_queries(&self) -> usize {
        self.pool.entries.iter().filter(|it| self.count_samples(it.membership) == 0).count()
    }

    pub fn estimate_size_bytes(&self) -> usize {
        let pooled = self.pool.entries.iter().map(|entry| &entry.sample);
        let pool_bytes: usize =
            pooled.map(|it| size_of_val(&*it.truth.vector) + it.estimate_filter_bytes()).sum();
        self.measured.estimate_size_bytes() + pool_bytes
    }

    /// The number of queries on which the stratum of `membership` was measured. It is 0 without one.
    fn count_samples(&self, membership: Option<Membership>) -> usize {
        let get_count = |Membership { class, stratum }| {
            Some(self.measured.classes.classes.get(class)?.strata.get(stratum?)?.curve.query_count)
        };
        membership.and_then(get_count).unwrap_or(0)
    }

    /// Whether the stratum is enabled on so few samples that more of them would lower its effort.
    pub fn lacks_samples(&self, membership: Membership) -> bool {
        (1..FULL_CURVE_QUERY_COUNT).contains(&self.count_samples(Some(membership)))
    }

    pub fn awaits_publication(&self, head: &Snapshot) -> bool {
        let is_awaited = |(build_id, carried_at): (SnapshotId, Instant)| {
            head.get_build().is_some_and(|build| build.id == build_id)
                && carried_at.elapsed() < PUBLICATION_TIMEOUT
        };
        self.carried_build.is_some_and(is_awaited)
    }

    pub async fn load_committed_classes(&mut self, measurer: &Measurer) -> Result<()> {
        let purge = measurer.view.snapshot.get_purge().map(|Purge { snapshot, .. }| snapshot);
        if purge != self.purge {
            *self = Self { purge, ..Self::default() };
        }
        let generation = &measurer.index.generation;
        let origin = Some((generation.model.clone(), generation.calibration.classes.clone()));
        if origin != self.origin {
            (self.measured, self.origin) = (read_classes(measurer).await?, origin);
            self.update_pool(measurer, |pool, classes| pool.classify_entries(classes, 0)).await;
        }
        Ok(())
    }

    /// Runs `update` on the compute pool.
    async fn update_pool<T: Send + 'static>(
        &mut self,
        measurer: &Measurer,
        update: impl FnOnce(&mut Pool, &mut TrafficClasses) -> T + Send + 'static,
    ) -> T {
        // If the caller is cancelled meanwhile, the next one loads the classes again.
        let (origin, mut pool, mut classes) = (
            self.origin.take(),
            std::mem::take(&mut self.pool),
            std::mem::take(&mut self.measured.classes),
        );
        let output;
        (output, self.pool, self.measured.classes) = measurer
            .create_context()
            .compute(move || (update(&mut pool, &mut classes), pool, classes))
            .await;
        self.origin = origin;
        output
    }

    pub async fn add_queries(
        &mut self,
        measurer: &Measurer,
        queries: Vec<LiveQuery>,
    ) -> Result<()> {
        if queries.is_empty() {
            return Ok(());
        }
        let samples = queries.into_iter().map(Sample::new).collect();
        let distinct = self
            .update_pool(measurer, move |pool, classes| pool.count_repetitions(classes, samples))
            .await;
        let observed = measurer.observe_samples(distinct).await?;
        let create_entry = |(sample, observation): (Sample, _)| PoolEntry {
            sample,
            observation,
            membership: None,
            is_measured_alone: false,
        };
        let memory_bytes = measurer.searcher.resources.options.memory_bytes / POOL_MEMORY_DIVISOR;
        let max_count = (memory_bytes
            / (measurer.view.snapshot.get_settings().dimension * size_of::<f32>()))
        .clamp(POOL_SIZES.0, POOL_SIZES.1);
        let add_entries = move |pool: &mut Pool, classes: &mut TrafficClasses| {
            let start = pool.entries.len();
            pool.entries.extend(observed.into_iter().map(create_entry));
            pool.classify_entries(classes, start);
            pool.evict_entries(max_count, memory_bytes);
        };
        self.update_pool(measurer, add_entries).await;
        Ok(())
    }

    /// Measures and commits all classes if rows were added, or else one stratum, or else some popular queries. Returns whether there was anything to do.
    pub async fn run_step(&mut self, measurer: &Measurer) -> Result<bool> {
        let generation = &measurer.index.generation;
        if self.measured.classes.classes.is_empty() {
            self.measured.row_count = generation.count_encoded_rows();
        } else if generation.compute_unmeasured_growth() > MAX_ROW_GROWTH {
            self.measured = self.measure_classes_again(measurer).await?;
            self.commit_classes(measurer).await?;
            self.update_pool(measurer, |pool, classes| pool.classify_entries(classes, 0)).await;
            return Ok(true);
        }
        loop {
            if let Some((membership, indexes)) = self.find_full_stratum(measurer) {
                let validates_all = self.audits.has_failed(membership.class);
                let measured = self.measure_entries(measurer, &indexes, validates_all).await?;
                if measured.len() == indexes.len() {
                    self.enabled_stratum = Some(membership).filter(|it| !self.lacks_samples(*it));
                    self.measured.set_stratum(membership, measured);
                    tracing::info!(
                        table = measurer.table.handle.get_name(),
                        ?membership,
                        "stratum measured"
                    );
                    self.commit_classes(measurer).await?;
                    self.update_pool(measurer, |pool, classes| pool.classify_entries(classes, 0))
                        .await;
                }
                return Ok(true);
            }
            if !self.update_pool(measurer, |pool, classes| pool.extend_classes(classes)).await {
                return self.measure_popular_queries(measurer).await;
            }
        }
    }

    /// Returns the stratum with the most searches that has enough entries for its first or its full curve, and the indexes of its samples.
    fn find_full_stratum(&self, measurer: &Measurer) -> Option<(Membership, Vec<usize>)> {
        let (entries, mut strata) = (&self.pool.entries, BTreeMap::<_, Vec<usize>>::new());
        for (index, entry) in entries.iter().enumerate() {
            if let Some(membership) = entry.membership.filter(|it| it.stratum.is_some()) {
                strata.entry(membership).or_default().push(index);
            }
        }
        let max_size_bytes =
            measurer.searcher.resources.options.memory_bytes / SAMPLE_MEMORY_DIVISOR;
        let size_bytes = self.measured.estimate_size_bytes();
        strata.retain(|&membership, indexes| {
            let samples =
                indexes.iter().take(FULL_CURVE_QUERY_COUNT).map(|&it| &entries[it].sample);
            let added_bytes: usize = samples.map(Sample::estimate_size_bytes).sum();
            let min_count = match self.count_samples(Some(membership)) {
                0 => MIN_CURVE_QUERY_COUNT,
                _ => FULL_CURVE_QUERY_COUNT,
            };
            indexes.len() >= min_count && size_bytes + added_bytes <= max_size_bytes
        });
        // A stratum that is not enabled yet comes first.
        let get_priority = |(membership, indexes): &(Membership, Vec<usize>)| {
            let search_counts = indexes.iter().map(|&index| entries[index].sample.search_count);
            (!self.lacks_samples(*membership), search_counts.sum::<usize>())
        };
        let (membership, mut indexes) = strata.into_iter().max_by_key(get_priority)?;
        indexes.truncate(FULL_CURVE_QUERY_COUNT);
        Some((membership, indexes))
    }

    /// The entries keep their true neighbors, in case the commit fails. If the index cannot search some of them, this
    /// removes them all from the pool, and returns fewer samples.
    async fn measure_entries(
        &mut self,
        measurer: &Measurer,
        indexes: &[usize],
        validates_all: bool,
    ) -> Result<Vec<(Sample, QueryRecalls)>> {
        let entries = &mut self.pool.entries;
        let measured = measurer
            .measure_samples(
                indexes.iter().map(|&index| entries[index].sample.clone()).collect(),
                validates_all,
            )
            .await?;
        if measured.len() == indexes.len() {
            indexes
                .iter()
                .zip(&measured)
                .for_each(|(&index, (sample, _))| entries[index].sample = sample.clone());
        } else {
            indexes.iter().rev().for_each(|&index| drop(entries.remove(index)));
        }
        Ok(measured)
    }

    async fn measure_popular_queries(&mut self, measurer: &Measurer) -> Result<bool> {
        let mut outlier_counts = vec![0; self.measured.classes.classes.len()];
        for entry in self.pool.entries.iter().filter(|it| !it.is_measured_alone) {
            if let Some(Membership { class, stratum: None }) = entry.membership {
                outlier_counts[class] += 1;
            }
        }
        let is_popular = |entry: &PoolEntry| {
            let Some(Membership { class, stratum: None }) = entry.membership else { return false };
            let is_complete = self.measured.classes.classes[class].strata.len() > 1
                && outlier_counts[class] < FULL_CURVE_QUERY_COUNT;
            // Near-identical vectors with different filters have different results.
            entry.sample.search_count >= POPULAR_SEARCH_COUNTS[usize::from(is_complete)]
                && entry.sample.filter.is_none()
                && !entry.is_measured_alone
        };
        let indexes =
            (0..self.pool.entries.len()).filter(|&index| is_popular(&self.pool.entries[index]));
        let indexes = Vec::from_iter(indexes.take(MAX_POPULAR_QUERIES_PER_STEP));
        if indexes.is_empty() {
            return Ok(false);
        }
        // They are outliers, for which no other sample validates the wide reference.
        let measured = self.measure_entries(measurer, &indexes, true).await?;
        if measured.len() == indexes.len() {
            for (&index, (sample, recalls)) in indexes.iter().zip(measured) {
                let class =
                    self.pool.entries[index].membership.expect("a popular query has a class").class;
                self.measured.add_popular_query(class, sample, &recalls);
            }
            self.commit_classes(measurer).await?;
            indexes.iter().for_each(|&index| self.pool.entries[index].is_measured_alone = true);
        }
        Ok(true)
    }

    /// Commits the raised shares of the strata of `bursts`, with what else each burst requires.
    pub async fn handle_bursts(
        &mut self,
        measurer: &Measurer,
        bursts: BTreeMap<Membership, Burst>,
    ) -> Result<()> {
        let mut changed = Vec::new();
        // A burst in the first stratum only starts audits.
        let is_outer = |it: &Membership| it.stratum != Some(0) && !self.audits.is_new(*it);
        for (membership, burst) in bursts.into_iter().filter(|(it, _)| is_outer(it)) {
            match membership.stratum.filter(|_| burst.is_filter_change) {
                Some(stratum) => {
                    let class = &mut self.measured.classes.classes[membership.class];
                    class.strata[stratum].curve.mark_outdated();
                    self.pool.entries.retain(|entry| entry.membership != Some(membership));
                }
                None => changed.push(membership),
            }
        }
        match changed.is_empty() {
            true => self.commit_classes(measurer).await,
            false => self.disable_strata(measurer, &changed, "burst").await,
        }
    }

    /// Their queries take the conservative path, until enough of them have been measured again.
    pub async fn disable_strata(
        &mut self,
        measurer: &Measurer,
        memberships: &[Membership],
        reason: &'static str,
    ) -> Result<()> {
        tracing::warn!(
            table = measurer.table.handle.get_name(),
            ?memberships,
            reason,
            "strata return to the conservative path"
        );
        metrics::counter!("vlake_query_disabled_strata_total", "reason" => reason)
            .increment(memberships.len() as u64);
        for &membership in memberships {
            self.measured.clear_stratum(membership);
            self.audits.clear_stratum(membership);
            // They were collected before the stratum changed.
            if membership.stratum.is_some() {
                self.pool.entries.retain(|entry| entry.membership != Some(membership));
            }
        }
        self.pool.entries.iter_mut().for_each(|entry| {
            entry.is_measured_alone &= memberships.iter().all(|it| it.stratum.is_some())
        });
        self.commit_classes(measurer).await?;
        Ok(())
    }

    pub async fn commit_classes(&mut self, measurer: &Measurer) -> Result<()> {
        let (model, replaced) =
            self.origin.take().expect("the classes were loaded under the same lock");
        let (handle, generation) = (&measurer.table.handle, measurer.index.generation.number);
        let head = handle.get_fresh_head().await?;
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

    /// Returns the classes with the curves that their samples have on the index of `measurer`.
    async fn measure_classes_again(&self, measurer: &Measurer) -> Result<MeasuredClasses> {
        let schedule = measurer.learning.start_full_measurement();
        schedule.set_sample_count(self.measured.samples.values().map(Vec::len).sum());
        let mut current = MeasuredClasses {
            classes: self.measured.classes.clone(),
            row_count: measurer.index.generation.count_encoded_rows(),
            samples: BTreeMap::new(),
        };
        for class in &mut current.classes.classes {
            class.measured_queries.clear();
            class.strata.iter_mut().for_each(|stratum| stratum.curve = RecallCurve::default());
        }
        for (&membership, samples) in &self.measured.samples {
            let measured = measurer.measure_samples(samples.clone(), false).await?;
            match membership.stratum {
                Some(stratum) if measured.len() >= MIN_CURVE_QUERY_COUNT => {
                    current.set_stratum(membership, measured);
                    // The samples of an outer stratum were hard for an earlier model, and some are easy for this one.
                    if stratum > 0 {
                        let previous =
                            &self.measured.classes.classes[membership.class].strata[stratum].curve;
                        current.classes.classes[membership.class].strata[stratum]
                            .curve
                            .limit_to(previous);
                    }
                }
                Some(_) => {}
                None => measured.into_iter().for_each(|(sample, recalls)| {
                    current.add_popular_query(membership.class, sample, &recalls)
                }),
            }
        }
        Ok(current)
    }

    /// Measures all samples on the generation of `build_id`, and stores its classes.
    pub async fn carry_to_build(
        &mut self,
        pending: &Measurer,
        build_id: SnapshotId,
    ) -> Result<Option<LearnedClasses>> {
        if self.measured.classes.classes.is_empty() {
            return Ok(None);
        }
        let measurement = timeout(CARRY_TIMEOUT, self.measure_classes_again(pending)).await;
        let carried = measurement.ok().and_then(Result::ok).unwrap_or_else(|| {
            let table = pending.table.handle.get_name();
            tracing::warn!(table, "query classes are measured after the publication");
            let row_count =
                pending.index.generation.count_encoded_rows() as f64 / UNMEASURED_GROWTH;
            MeasuredClasses { row_count: row_count as u64, ..self.measured.clone() }
        });
        let snapshot = &pending.view.snapshot;
        let classes =
            write_classes(pending, &carried, |kind| snapshot.create_build_path(build_id, kind))
                .await?;
        self.carried_build = Some((build_id, Instant::now()));
        Ok(Some(classes))
    }
}

impl MeasuredClasses {
    fn set_stratum(&mut self, membership: Membership, measured: Vec<(Sample, QueryRecalls)>) {
        let (samples, recalls): (Vec<_>, Vec<_>) = measured.into_iter().unzip();
        let truths = Vec::from_iter(samples.iter().map(|sample| sample.truth.clone()));
        let min_effort = compute_min_effort(TestQuery::measure_overlap(&truths, PROMISED_K));
        let stratum = membership.stratum.expect("only a stratum has a curve");
        self.classes.classes[membership.class].strata[stratum].curve =
            RecallCurve::new(&recalls, min_effort);
        self.samples.insert(membership, samples);
    }

    fn clear_stratum(&mut self, membership: Membership) {
        self.samples.remove(&membership);
        let Some(class) = self.classes.classes.get_mut(membership.class) else { return };
        match membership.stratum {
            Some(index) => class
                .strata
                .get_mut(index)
                .into_iter()
                .for_each(|it| it.curve = RecallCurve::default()),
            None => class.measured_queries.clear(),
        }
    }

    /// Does nothing unless the query meets the target from some effort on.
    fn add_popular_query(&mut self, class: usize, sample: Sample, recalls: &QueryRecalls) {
        let passing_count =
            recalls.iter().rev().take_while(|&&recall| recall >= TARGET_RECALL).count();
        let Some(effort) = CURVE_EFFORTS.get(CURVE_EFFORTS.len() - passing_count) else { return };
        let vector = sample.truth.vector.clone();
        let queries = &mut self.classes.classes[class].measured_queries;
        let samples = self.samples.entry(Membership { class, stratum: None }).or_default();
        queries.push(MeasuredQuery { vector, effort: (COPY_EFFORT_FACTOR * effort).max(1.0) });
        samples.push(sample);
        queries.drain(..queries.len().saturating_sub(MAX_POPULAR_QUERY_COUNT));
        samples.drain(..samples.len().saturating_sub(MAX_POPULAR_QUERY_COUNT));
    }
}
