//! The distinct queries that a measurement may need.

use std::collections::BTreeSet;

use vlake_index::{Extension, Membership, Observation, SearchFeatures, TrafficClasses};

use super::measured::MeasuredClasses;
use super::sample::Sample;
use crate::search::copies::{QuerySignature, ResultPositions};

#[derive(Clone)]
pub(super) struct PoolEntry {
    pub sample: Sample,
    pub observation: Observation,
    signature: QuerySignature,
    /// Its nearest class, with `stratum` `None` beyond the margin.
    pub membership: Option<Membership>,
    /// Whether it was measured as a popular query.
    pub is_measured_alone: bool,
}

impl PoolEntry {
    pub fn new(
        sample: Sample,
        features: SearchFeatures,
        result_positions: ResultPositions,
    ) -> Self {
        let (kind, vector) = (sample.get_kind(), sample.truth.vector.clone());
        Self {
            sample,
            signature: QuerySignature { vector: vector.clone(), result_positions },
            observation: Observation { kind, vector, features },
            membership: None,
            is_measured_alone: false,
        }
    }

    /// The searches that no stratum but the margin has served. The observation has one copy of the query and one effort, so
    /// it can be in a stratum although the clients' searches often are not.
    pub fn count_outlier_searches(&self) -> usize {
        match self.membership.is_some_and(Membership::is_outlier) {
            true => self.sample.search_count,
            false => self.sample.outlier_search_count,
        }
    }

    /// Returns `None` unless `other` repeats this search.
    fn measure_copy_distance(&self, other: &Self, classes: &TrafficClasses) -> Option<f32> {
        let is_comparable = self.observation.kind == other.observation.kind;
        let signature = is_comparable.then_some(&self.signature)?;
        let distance = signature.measure_copy_distance(&other.signature, classes)?;
        (self.sample.filter == other.sample.filter).then_some(distance)
    }
}

#[derive(Default)]
pub(super) struct Pool {
    /// Oldest first.
    pub entries: Vec<PoolEntry>,
}

impl Pool {
    /// Counts each of `entries` that repeats an earlier one, and adds the others.
    pub fn add_entries(&mut self, measured: &MeasuredClasses, entries: Vec<PoolEntry>) {
        let start = self.entries.len();
        self.merge_entries(&measured.classes, entries);
        self.classify_entries(measured, start);
    }

    /// As [`Self::add_entries`], but it neither assigns nor drops any.
    pub fn merge_entries(&mut self, classes: &TrafficClasses, entries: Vec<PoolEntry>) {
        for entry in entries {
            let copy = self.entries.iter_mut().find_map(|known| {
                Some((known.measure_copy_distance(&entry, classes)?, &mut known.sample))
            });
            match copy {
                Some((distance, sample)) => {
                    sample.search_count += 1;
                    sample.outlier_search_count += entry.sample.outlier_search_count;
                    sample.copy_distance = sample.copy_distance.max(distance);
                }
                None => self.entries.push(entry),
            }
        }
    }

    /// Assigns the entries from `start` on to the classes, and drops those that their strata do not need.
    pub fn classify_entries(&mut self, measured: &MeasuredClasses, start: usize) {
        for entry in &mut self.entries[start..] {
            let membership = measured.classes.classify_observation(&entry.observation);
            if entry.membership.is_some() && entry.membership != membership {
                entry.sample.outlier_search_count = 0;
            }
            entry.membership = membership;
        }
        for entry in &mut self.entries {
            // A stratum without a curve rejects all of its queries.
            let curve = entry.membership.and_then(|membership| measured.find_curve(membership));
            if curve.is_none() || entry.sample.filter.is_some() {
                entry.sample.outlier_search_count = 0;
            }
        }
        let filters = measured.list_measured_filters();
        self.entries.retain(|entry| {
            entry.membership.filter(|it| !it.is_outlier()).is_none_or(|membership| {
                let filter = entry.sample.filter.as_deref();
                measured.count_needed_samples(membership).is_some()
                    || entry.sample.outlier_search_count > 0
                    || filter.is_some_and(|text| !filters.contains(&(membership, text)))
            })
        });
    }

    /// Drops the entries of a stratum that has changed since they were collected.
    pub fn clear_stratum(&mut self, membership: Membership) {
        self.entries.retain(|entry| entry.membership != Some(membership));
    }

    /// Drops the entries of the measured strata, after a change of the index. Those of a margin stay until they are measured
    /// alone, because a further stratum needs more of them than may arrive between two changes.
    pub fn clear_outdated_entries(&mut self, measured: &MeasuredClasses) {
        self.entries.retain(|entry| {
            let membership = entry.membership.filter(|&it| measured.find_curve(it).is_some());
            membership.is_none_or(|it| it.is_margin() && !entry.is_measured_alone)
        });
    }

    /// Drops the oldest entries, until at most `max_count` are left, and their filters take at most `max_filter_bytes`.
    pub fn evict_entries(&mut self, max_count: usize, max_filter_bytes: usize) {
        let mut filter_bytes = 0;
        let kept = self.entries.iter().rev().take(max_count).take_while(|entry| {
            filter_bytes += entry.sample.estimate_filter_bytes();
            filter_bytes <= max_filter_bytes
        });
        self.entries.drain(..self.entries.len() - kept.count());
    }

    /// Adds a class or a stratum to `measured` if the entries beyond all strata suffice for one. See
    /// [`TrafficClasses::extend_to`].
    pub fn extend_classes(
        &mut self,
        measured: &mut MeasuredClasses,
        replaceable_index: Option<usize>,
        is_urgent: bool,
    ) -> Option<Extension> {
        let kinds = BTreeSet::from_iter(self.entries.iter().map(|it| it.observation.kind));
        for kind in kinds {
            let is_beyond = |entry: &PoolEntry| {
                entry.observation.kind == kind
                    && entry.membership.is_none_or(Membership::is_outlier)
            };
            let indexes = Vec::from_iter(
                (0..self.entries.len()).filter(|&index| is_beyond(&self.entries[index])),
            );
            let observations = Vec::from_iter(
                indexes.iter().map(|&index| self.entries[index].observation.clone()),
            );
            let Some(extension) =
                measured.classes.extend_to(&observations, replaceable_index, is_urgent)
            else {
                continue;
            };
            if let Extension::Class { index, fitted_indexes } = &extension {
                measured.clear_class_samples(*index);
                let positions = BTreeSet::from_iter(fitted_indexes.iter().map(|&it| indexes[it]));
                positions.into_iter().rev().for_each(|it| drop(self.entries.remove(it)));
            }
            self.classify_entries(measured, 0);
            return Some(extension);
        }
        None
    }
}
