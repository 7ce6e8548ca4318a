//! Notices a stratum that suddenly holds far more than its share of a class's distinct queries. That needs no ground
//! truth and no clock, so it takes one to four hundred searches at any rate.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_index::{Membership, TrafficClasses};

/// A stratum's share is tested each time that it has admitted this many searches.
const WINDOW_SIZE: usize = 48;
/// The share of the first stratum can rise only a little, which takes more searches to tell from chance.
const FIRST_WINDOW_SIZE: usize = 192;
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
    search_count: usize,
    /// Normalized. A burst in the first stratum only starts audits, so repetitions count there, and it keeps none.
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
        if window.search_count == 0 {
            window.start_count = *search_count - 1;
        }
        window.search_count += 1;
        window.vectors.extend((stratum > 0).then(get_vector));
        let window_size = if stratum == 0 { FIRST_WINDOW_SIZE } else { WINDOW_SIZE };
        if window.search_count < window_size {
            return None;
        }
        let Window { vectors, start_count, .. } = std::mem::take(window);
        let other_count = (*search_count - start_count) as f32 - window_size as f32;
        let find_burst = |count: usize| {
            Some(count as f32 / (count as f32 + other_count))
                .filter(|&share| count >= MIN_DISTINCT_COUNT && class.is_burst(stratum, share))
        };
        let share = find_burst(window_size)?;
        if stratum > 0 {
            find_burst(classes.count_distinct_vectors(vectors.iter().map(|it| &**it)))?;
        }
        let is_filter_change = class.kind.has_filter
            && vectors.iter().filter(|it| class.is_usual_vector(it)).count() > WINDOW_SIZE / 2;
        Some(Burst { share, is_filter_change })
    }
}
