//! Reads what earlier releases stored. No other module knows a format version below the current one: what the index of
//! an earlier release lacks is described by its [`Limitations`], until a rebuild replaces it.

pub(crate) mod directory_v1;
pub(crate) mod model_v1;

use vlake_core::Metric;

use crate::Model;

/// The outlier ratio of the scan space before model version 3.
const OUTLIER_RATIO_BEFORE_V3: f32 = 4.0;

/// A model of the current version has none of these.
#[derive(Clone, Copy, Default)]
pub(crate) struct Limitations {
    /// Its runs have no attribute columns, and its tree has no groups.
    pub lacks_columns_and_groups: bool,
    /// Each coordinate of a huge point was clamped, which changed the point's direction.
    pub clamps_coordinates: bool,
    /// Under dot, a row's norm alone did not make its cluster an outlying one, and its offset lacked its gain along
    /// the centroid.
    pub omits_long_rows: bool,
    /// Whether searches must read more than they would after a rebuild.
    pub is_outdated: bool,
}

/// Records in `model` how a release that wrote the model format `version` has encoded its rows.
pub(crate) fn apply_model_version(model: &mut Model, version: u32) {
    if version >= 3 {
        return;
    }
    let (is_version_1, is_dot) = (version == 1, model.transform.metric == Metric::Dot);
    let space = &mut model.transform.scan_space;
    space.outlier_ratio = OUTLIER_RATIO_BEFORE_V3;
    model.limitations = Limitations {
        lacks_columns_and_groups: is_version_1,
        clamps_coordinates: true,
        omits_long_rows: is_dot,
        is_outdated: is_version_1 || is_dot || space.projection.is_some(),
    };
}
