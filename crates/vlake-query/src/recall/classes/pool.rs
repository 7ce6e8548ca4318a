//! The distinct queries that no stratum with a full set of samples holds.

use vlake_index::{FULL_CURVE_QUERY_COUNT, Membership, Observation, TrafficClasses};

use super::sample::Sample;

pub(super) struct PoolEntry {
    pub sample: Sample,
    pub observation: Observation,
    /// Its nearest class, with `stratum` `None` beyond the last one.
    pub membership: Option<Membership>,
    /// Whether it was measured as a popular query.
    pub is_measured_alone: bool,
}

#[derive(Default)]
pub(super) struct Pool {
    /// Oldest first.
    pub entries: Vec<PoolEntry>,
}

impl Pool {
    /// Counts each of `samples` that repeats an entry or an earlier sample, and returns the others.
    pub fn count_repetitions(
        &mut self,
        classes: &TrafficClasses,
        samples: Vec<Sample>,
    ) -> Vec<Sample> {
        let mut distinct: Vec<Sample> = Vec::new();
        for sample in samples {
            let kind = sample.get_kind();
            let mut known = self.entries.iter_mut().map(|it| &mut it.sample).chain(&mut distinct);
            match known.find(|other| {
                other.get_kind() == kind
                    && classes.are_copies(&other.truth.vector, &sample.truth.vector)
            }) {
                Some(known) => known.search_count += 1,
                None => distinct.push(sample),
            }
        }
        distinct
    }

    /// Assigns the entries from `start` on to `classes`, and drops those of strata that have all their samples.
    pub fn classify_entries(&mut self, classes: &TrafficClasses, start: usize) {
        for entry in &mut self.entries[start..] {
            entry.membership = classes.classify_observation(&entry.observation);
        }
        self.entries.retain(|entry| match entry.membership {
            Some(Membership { class, stratum: Some(stratum) }) => {
                classes.classes[class].strata[stratum].curve.query_count < FULL_CURVE_QUERY_COUNT
            }
            _ => true,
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

    /// Adds a class or a stratum to `classes` if the entries beyond all strata suffice for one.
    pub fn extend_classes(&mut self, classes: &mut TrafficClasses) -> bool {
        let kinds = std::collections::BTreeSet::from_iter(
            self.entries.iter().map(|it| it.observation.kind),
        );
        for kind in kinds {
            let is_beyond = |entry: &PoolEntry| {
                entry.observation.kind == kind
                    && entry.membership.is_none_or(|it| it.stratum.is_none())
            };
            let indexes = Vec::from_iter(
                (0..self.entries.len()).filter(|&index| is_beyond(&self.entries[index])),
            );
            let observations = Vec::from_iter(
                indexes.iter().map(|&index| self.entries[index].observation.clone()),
            );
            if let Some(mut fitted) = classes.extend_to(&observations) {
                fitted.sort_unstable();
                fitted
                    .into_iter()
                    .rev()
                    .for_each(|position| drop(self.entries.remove(indexes[position])));
                self.classify_entries(classes, 0);
                return true;
            }
        }
        false
    }
}
