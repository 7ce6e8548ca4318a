//! The distinct queries that no measured stratum holds.

use vlake_core::Metric;
use vlake_index::{Membership, Observation, SearchKind, TrafficClasses, normalize_query};

use super::measurer::Sample;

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
        metric: Metric,
        samples: Vec<Sample>,
    ) -> Vec<Sample> {
        let mut distinct: Vec<(SearchKind, Vec<f32>, Sample)> = Vec::new();
        for sample in samples {
            let (kind, vector) = (sample.get_kind(), normalize_query(metric, &sample.truth.vector));
            let pooled = self
                .entries
                .iter_mut()
                .map(|it| (it.observation.kind, &it.observation.vector, &mut it.sample));
            let mut known = pooled
                .chain(distinct.iter_mut().map(|(kind, vector, sample)| (*kind, &*vector, sample)));
            match known.find(|(other_kind, other, _)| {
                *other_kind == kind && classes.are_copies(other, &vector)
            }) {
                Some((_, _, known)) => known.search_count += 1,
                None => distinct.push((kind, vector, sample)),
            }
        }
        distinct.into_iter().map(|(_, _, sample)| sample).collect()
    }

    /// Assigns the entries from `start` on to `classes`, and drops those of measured strata.
    pub fn classify_entries(&mut self, classes: &TrafficClasses, start: usize) {
        for entry in &mut self.entries[start..] {
            let find_membership = |(class, score): (usize, f32)| Membership {
                class,
                stratum: classes.classes[class].find_stratum(score),
            };
            entry.membership = classes.score_observation(&entry.observation).map(find_membership);
        }
        self.entries.retain(|entry| match entry.membership {
            Some(Membership { class, stratum: Some(stratum) }) => {
                !classes.classes[class].strata[stratum].curve.is_measured()
            }
            _ => true,
        });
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
