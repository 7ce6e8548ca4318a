//! Notices a stratum that suddenly holds far more than its share of a class's distinct queries. That needs no ground
//! truth and no clock, so it takes about a hundred searches at any rate.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_index::{Membership, TrafficClasses};

/// A stratum's share is tested each time that it has admitted this many searches.
const WINDOW_SIZE: usize = 48;
/// Repetitions of fewer queries are no burst.
const MIN_DISTINCT_COUNT: usize = WINDOW_SIZE / 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Burst {
    /// Of the searches of the stratum's class.
    pub share: f32,
    /// Whether most of its searches have a filter and a usual vector. Their features change with their filters'
    /// selectivity, which is no sign of neighbors that the calibrated path cannot find.
    pub is_filter_change: bool,
}

#[derive(Default)]
struct Window {
    /// Normalized.
    vectors: Vec<Arc<[f32]>>,
    /// The searches of the class before the window began.
    start_count: u64,
}

#[derive(Default)]
pub(super) struct BurstDetector {
    search_counts: BTreeMap<usize, u64>,
    windows: BTreeMap<Membership, Window>,
}

impl BurstDetector {
    /// Returns the burst of the stratum of `membership`, if it has one. `get_vector` normalizes the query.
    pub fn record_search(
        &mut self,
        classes: &TrafficClasses,
        membership: Membership,
        get_vector: impl FnOnce() -> Arc<[f32]>,
    ) -> Option<Burst> {
        let (stratum, class) = (membership.stratum?, &classes.classes[membership.class]);
        let search_count = self.search_counts.entry(membership.class).or_default();
        *search_count += 1;
        if !class.is_burst(stratum, 1.0) {
            return None;
        }
        let window = self.windows.entry(membership).or_default();
        if window.vectors.is_empty() {
            window.start_count = *search_count - 1;
        }
        window.vectors.push(get_vector());
        if window.vectors.len() < WINDOW_SIZE {
            return None;
        }
        let vectors = std::mem::take(&mut window.vectors);
        let other_count = (*search_count - window.start_count) as f32 - WINDOW_SIZE as f32;
        let find_burst = |count: usize| {
            Some(count as f32 / (count as f32 + other_count))
                .filter(|&share| count >= MIN_DISTINCT_COUNT && class.is_burst(stratum, share))
        };
        let share = find_burst(WINDOW_SIZE)?;
        find_burst(classes.count_distinct_vectors(vectors.iter().map(|it| &**it)))?;
        let is_filter_change = class.kind.has_filter
            && vectors.iter().filter(|it| class.is_usual_vector(it)).count() > WINDOW_SIZE / 2;
        Some(Burst { share, is_filter_change })
    }
}
