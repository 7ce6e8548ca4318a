//! The ids that a filter excludes one by one, as `id NOT IN (...)` does, and the rows of earlier pages.
//!
//! An index search tests only its candidates against them, as it does against tombstones. That needs no
//! column of ids, and tells it how many excluded rows are near the query. See journal/list-filters.md.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, RowIdRef};

use super::{Predicate, Test};
use crate::ID_ATTRIBUTE;

/// More than the longest list. A wide range of ids is better evaluated on a column, where it skips rows.
const MAX_EXCLUDED_ID_COUNT: u128 = 1 << 14;

/// Has the condition that all other ids match. Cheap to clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcludedIds(Arc<Predicate>);

impl ExcludedIds {
    /// Removes such a condition from `filter`, if it is all of that or an operand of its conjunction.
    pub fn take_from(filter: &mut Option<Arc<Predicate>>) -> Option<Self> {
        if let Some(predicate) = filter.take_if(|predicate| is_id_exclusion(predicate)) {
            return Some(Self(predicate));
        }
        let Predicate::And(operands) = filter.as_deref()? else { return None };
        let index = operands.iter().position(is_id_exclusion)?;
        let mut operands = operands.clone();
        let condition = operands.remove(index);
        *filter = Some(Arc::new(Predicate::And(operands)));
        Some(Self(Arc::new(condition)))
    }

    pub fn contains(&self, id: RowIdRef<'_>) -> bool {
        !self.0.matches_row(&|_| id.into())
    }
}

/// The positions of the rows that earlier pages of a search have returned. Cheap to clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcludedRows(Arc<[(FileId, u32)]>);

impl ExcludedRows {
    pub fn new(mut positions: Vec<(FileId, u32)>) -> Self {
        positions.sort_unstable();
        Self(positions.into())
    }

    pub fn get_positions(&self) -> &[(FileId, u32)] {
        &self.0
    }

    pub fn contains(&self, file_id: FileId, row: u32) -> bool {
        self.0.binary_search(&(file_id, row)).is_ok()
    }
}

/// The rows that an index search treats like deleted ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exclusions {
    pub ids: Option<ExcludedIds>,
    pub rows: Option<ExcludedRows>,
}

impl Exclusions {
    pub fn contains(&self, id: RowIdRef<'_>, file_id: FileId, row: u32) -> bool {
        self.ids.as_ref().is_some_and(|ids| ids.contains(id))
            || self.rows.as_ref().is_some_and(|rows| rows.contains(file_id, row))
    }
}

fn is_id_exclusion(predicate: &Predicate) -> bool {
    let Predicate::Condition { attribute_id: ID_ATTRIBUTE, test } = predicate else { return false };
    match test {
        Test::Numbers(set) => {
            let [i128::MIN, gaps @ ..] = set.get_boundaries() else { return false };
            let (gaps, []) = gaps.as_chunks() else { return false };
            let id_count: u128 = gaps.iter().map(|[start, end]| end.abs_diff(*start)).sum();
            id_count <= MAX_EXCLUDED_ID_COUNT
        }
        Test::Strings(set) => {
            let [first, gaps @ ..] = set.get_boundaries() else { return false };
            let (gaps, []) = gaps.as_chunks() else { return false };
            // Before the first range lies nothing, or only the empty string.
            matches!(&**first, "" | "\0")
                && gaps.iter().all(|[start, end]| end.strip_suffix('\0') == Some(start))
        }
        _ => false,
    }
}
