//! Decides whether two searches repeat one query.

use std::sync::Arc;

use vlake_core::{FileId, Neighbor};
use vlake_index::{PROMISED_K, TrafficClasses};

/// The positions of the nearest results of a search.
pub(crate) type ResultPositions = Vec<(FileId, u32)>;

/// `results` are sorted, nearest first.
pub(crate) fn list_result_positions(results: &[Neighbor]) -> ResultPositions {
    results.iter().take(PROMISED_K).map(|row| (row.file_id, row.row)).collect()
}

/// What identifies a search's query.
#[derive(Clone)]
pub(crate) struct QuerySignature {
    /// Normalized.
    pub vector: Arc<[f32]>,
    pub result_positions: ResultPositions,
}

impl QuerySignature {
    /// Returns the squared distance of the two vectors if they are near, and have at least half of their results in common.
    pub fn measure_copy_distance(&self, other: &Self, classes: &TrafficClasses) -> Option<f32> {
        let distance = classes.measure_near_distance(&self.vector, &other.vector)?;
        let (left, right) = (&self.result_positions, &other.result_positions);
        let common_count = left.iter().filter(|position| right.contains(position)).count();
        (2 * common_count >= left.len().max(right.len())).then_some(distance)
    }
}

/// Returns each of `signatures` that is no copy of an earlier one, with the highest squared distance of its copies.
pub(crate) fn list_distinct_queries<'a>(
    signatures: impl Iterator<Item = &'a QuerySignature>,
    classes: &TrafficClasses,
) -> Vec<(&'a QuerySignature, f32)> {
    let mut distinct: Vec<(&QuerySignature, f32)> = Vec::new();
    for signature in signatures {
        let copy = distinct.iter_mut().find_map(|(known, max_distance)| {
            Some((max_distance, known.measure_copy_distance(signature, classes)?))
        });
        match copy {
            Some((max_distance, distance)) => *max_distance = max_distance.max(distance),
            None => distinct.push((signature, 0.0)),
        }
    }
    distinct
}
