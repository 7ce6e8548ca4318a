//! Loads what a search needs to take the calibrated path on one index.

use vlake_core::Result;
use vlake_index::CalibratedPath;

use crate::admission::Context;
use crate::cache::IndexView;

/// The classes are measured again, with new reference searches, when the index has this times the rows.
pub(crate) const MAX_ROW_GROWTH: f64 = 1.02;
/// New rows can lower the recall of any stratum. Until it is measured again, each further growth by this share adds the
/// measured effort once more, up to this factor.
const GROWTH_PER_EFFORT: f64 = 0.05;
const MAX_EFFORT_FACTOR: f64 = 6.0;

/// Returns `None` if the search has no `recall_target`, or `index` has no classes.
pub(crate) async fn load_calibrated_path(
    context: &Context<'_>,
    index: &IndexView,
    recall_target: Option<f64>,
) -> Result<Option<CalibratedPath>> {
    let Some(recall_target) = recall_target else { return Ok(None) };
    let growth = index.generation.compute_unmeasured_growth() - MAX_ROW_GROWTH;
    let effort_factor = (1.0 + growth / GROWTH_PER_EFFORT).clamp(1.0, MAX_EFFORT_FACTOR) as f32;
    let classes = index.load_classes(context).await?;
    Ok(classes.map(|classes| CalibratedPath { classes, recall_target, effort_factor }))
}
