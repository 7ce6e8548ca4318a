//! Notices a stratum that suddenly holds far more than its share of a class's distinct queries. That needs no ground
//! truth and no clock, so it takes one to four hundred searches at any rate.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vlake_index::{Membership, TrafficClasses};

use super::copies::{QuerySignature, list_distinct_queries};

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
    /// Whether the rise is moderate, most of its vectors are usual ones with a little noise, or most of its searches have a
    /// filter and a usual vector, whose features change with the filter's selectivity. None is a sign of neighbors that the calibrated path cannot find.
    pub needs_only_effort: bool,
}

#[derive(Default)]
struct Window {
    search_count: usize,
    /// A burst in the first stratum only starts audits, so repetitions count there, and it keeps none.
    signatures: Vec<QuerySignature>,
    /// A moderate burst needs two windows in a row, because the first may have only the start of a larger one.
    follows_moderate_rise: bool,
    /// The searches of the class before the window began.
    start_count: u64,
}

#[derive(Default)]
pub(super) struct BurstDetector {
    search_counts: BTreeMap<usize, u64>,
    windows: BTreeMap<Membership, Window>,
}

impl BurstDetector {
    /// Returns the burst of the stratum of `membership`, if it has one.
    pub fn record_search(
        &mut self,
        classes: &TrafficClasses,
        membership: Membership,
        create_signature: impl FnOnce() -> QuerySignature,
    ) -> Option<Burst> {
        let (stratum, class) = (membership.stratum?, &classes.classes[membership.class]);
        let search_count = self.search_counts.entry(membership.class).or_default();
        *search_count += 1;
        if !class.is_moderate_burst(stratum, 1.0) {
            return None;
        }
        let window = self.windows.entry(membership).or_default();
        if window.search_count == 0 {
            window.start_count = *search_count - 1;
        }
        window.search_count += 1;
        window.signatures.extend((stratum > 0).then(create_signature));
        let window_size = if stratum == 0 { FIRST_WINDOW_SIZE } else { WINDOW_SIZE };
        if window.search_count < window_size {
            return None;
        }
        let Window { signatures, start_count, follows_moderate_rise, .. } = std::mem::take(window);
        let other_count = (*search_count - start_count) as f32 - window_size as f32;
        let compute_share = |count: usize| count as f32 / (count as f32 + other_count);
        let share =
            Some(compute_share(window_size)).filter(|&it| class.is_moderate_burst(stratum, it))?;
        let distinct_count = match stratum {
            0 => window_size,
            _ => list_distinct_queries(signatures.iter(), classes).len(),
        };
        let distinct_share = compute_share(distinct_count);
        if distinct_count < MIN_DISTINCT_COUNT || !class.is_moderate_burst(stratum, distinct_share)
        {
            return None;
        }
        let is_moderate = !class.is_burst(stratum, distinct_share);
        if is_moderate && !follows_moderate_rise {
            window.follows_moderate_rise = true;
            return None;
        }
        let usual_vectors = signatures.iter().filter(|it| class.is_usual_vector(&it.vector));
        let is_filter_change = class.kind.has_filter && usual_vectors.count() > WINDOW_SIZE / 2;
        let noisy_vectors = signatures.iter().filter(|it| class.is_noisy_vector(&it.vector));
        let is_noise = noisy_vectors.count() > WINDOW_SIZE / 2;
        Some(Burst { share, needs_only_effort: is_moderate || is_filter_change || is_noise })
    }
}
