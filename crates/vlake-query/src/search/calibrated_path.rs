//! Loads what a search needs to take the calibrated path on one index.

use vlake_catalog::{Generation, IndexState, Snapshot};
use vlake_core::Result;
use vlake_index::CalibratedPath;

use crate::admission::Context;
use crate::cache::IndexView;

/// The classes are measured again when the index has changed by this share of its rows.
pub(crate) const MAX_CHANGED_SHARE: f64 = 0.02;
/// A deleted, dropped or folded row counts as this many added ones. A search raises its own effort among deleted rows,
/// and a curve does not count the rows that it found in deltas.
const OTHER_CHANGE_WEIGHT: f64 = 0.25;
/// A change can lower the recall of any stratum. Until it is measured again, each further change by this share adds the
/// measured effort once more, up to this factor.
const CHANGE_PER_EFFORT: f64 = 0.05;
const MAX_EFFORT_FACTOR: f64 = 6.0;

/// How an index differs from the one on which its classes were measured. It depends only on the snapshot.
#[derive(Clone, Copy)]
pub(crate) struct UnmeasuredChange {
    /// Multiplies the measured efforts.
    pub effort_factor: f32,
    pub needs_measurement: bool,
}

impl UnmeasuredChange {
    pub fn new(snapshot: &Snapshot, generation: &Generation) -> Self {
        let Some(classes) = &generation.calibration.classes else {
            return Self { effort_factor: 1.0, needs_measurement: false };
        };
        let (changed_share, has_fold) = match &classes.measured_index {
            Some(measured) => {
                let change = IndexState::new(snapshot, generation).compute_change(measured);
                let share = change.added_share + OTHER_CHANGE_WEIGHT * change.other_share;
                (share, change.has_fold)
            }
            // The curves of another generation get at least twice their effort.
            None => {
                let ratio = generation.count_encoded_rows().max(1) as f64
                    / classes.measured_row_count.max(1) as f64;
                (MAX_CHANGED_SHARE + CHANGE_PER_EFFORT + ratio.max(ratio.recip()) - 1.0, false)
            }
        };
        let effort_factor = 1.0 + (changed_share - MAX_CHANGED_SHARE) / CHANGE_PER_EFFORT;
        Self {
            effort_factor: effort_factor.clamp(1.0, MAX_EFFORT_FACTOR) as f32,
            needs_measurement: has_fold || changed_share > MAX_CHANGED_SHARE,
        }
    }
}

/// Returns `None` if the search has no `recall_target`, or `index` has no classes. Only a search that
/// `allows_local_correction` uses efforts that are not committed.
pub(crate) async fn load_calibrated_path(
    context: &Context<'_>,
    index: &IndexView,
    recall_target: Option<f64>,
    allows_local_correction: bool,
) -> Result<Option<CalibratedPath>> {
    let Some(recall_target) = recall_target else { return Ok(None) };
    let effort_factor = index.unmeasured_change.effort_factor;
    let classes = match index.get_corrected_classes().filter(|_| allows_local_correction) {
        Some(corrected) => Some(corrected.classes.clone()),
        None => index.load_classes(context).await?,
    };
    Ok(classes.map(|classes| CalibratedPath { classes, recall_target, effort_factor }))
}
