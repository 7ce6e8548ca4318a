//! Checks the sample queries of a `calibrate` request.

use std::sync::Arc;

use vlake_api::{CalibrateRequest, MAX_CALIBRATION_VECTOR_COUNT, MAX_K};
use vlake_catalog::Snapshot;
use vlake_core::{Error, Result};
use vlake_table::validate_vector;

use super::criteria::{MAX_LEARNED_FILTER_SIZE_BYTES, SearchSpec, bind_filter_text};
use super::traffic::LiveQuery;

pub(crate) fn parse_sample_queries(
    snapshot: &Snapshot,
    request: CalibrateRequest,
) -> Result<Vec<LiveQuery>> {
    let CalibrateRequest { vectors, k, filter } = request;
    let filter_size_bytes = filter.as_deref().map_or(0, str::len);
    for (name, value, range) in [
        ("the number of vectors", vectors.len(), 1..=MAX_CALIBRATION_VECTOR_COUNT),
        ("k", k, 1..=MAX_K),
        ("the length of filter in bytes", filter_size_bytes, 0..=MAX_LEARNED_FILTER_SIZE_BYTES),
    ] {
        if !range.contains(&value) {
            return Err(Error::invalid_argument(format!(
                "{name} is not between {} and {}",
                range.start(),
                range.end()
            )));
        }
    }
    let selection = bind_filter_text(snapshot, filter.as_deref())?;
    let spec = SearchSpec {
        k,
        selection,
        recall_target: None,
        filter_text: filter.map(Arc::from),
        allows_local_correction: false,
    };
    let create_query = |(index, vector): (usize, vlake_api::Vector)| {
        validate_vector(snapshot.get_settings(), &vector.values)
            .map_err(|it| it.with_context(format!("vectors[{index}]")))?;
        Ok(LiveQuery::new(snapshot, &vector.values, &spec).expect("the filter is within the limit"))
    };
    vectors.into_iter().enumerate().map(create_query).collect()
}
