//! Version 1 of the query classes.

use super::{Margin, PopularQueries, TrafficClass, TrafficClasses};

/// Its popular queries are vectors with efforts, and it has no margins.
pub(super) type TrafficClassesV1 = TrafficClasses<Vec<(Vec<f32>, f32)>, ()>;

/// Drops the popular queries, because version 1 does not record which vectors share their results.
pub(super) fn upgrade_classes(old: TrafficClassesV1) -> TrafficClasses {
    let upgrade_class = |class: TrafficClass<_, ()>| TrafficClass {
        kind: class.kind,
        mean: class.mean,
        variance: class.variance,
        whitening: class.whitening,
        distance_scale: class.distance_scale,
        feature_scales: class.feature_scales,
        excess_scale: class.excess_scale,
        strata: class.strata,
        popular_queries: PopularQueries::default(),
        margin: Margin::default(),
    };
    let classes = old.classes.into_iter().map(upgrade_class).collect();
    TrafficClasses { classes, max_copy_distance: old.max_copy_distance }
}
