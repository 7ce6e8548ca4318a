//! Applies a search's filter to the rows of data files, and attaches their attributes to its results.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, Neighbor, RowIdRef};
use vlake_filter::{
    Attribute, AttributeBatch, ExcludedRows, ID_ATTRIBUTE, Predicate, omit_long_values,
};

/// Which rows a search may return, and what it returns of them. It is bound to one snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selection {
    filter: Option<Arc<Predicate>>,
    excluded_rows: Option<ExcludedRows>,
    returns_attributes: bool,
    max_value_bytes: Option<usize>,
    is_id_filtered: bool,
    needs_attributes: bool,
}

impl Selection {
    /// With `returns_attributes`, each result has [`Neighbor::attributes`].
    pub fn new(filter: Option<Predicate>, returns_attributes: bool) -> Self {
        let ids = filter.as_ref().map(Predicate::list_attribute_ids).unwrap_or_default();
        Self {
            filter: filter.map(Arc::new),
            excluded_rows: None,
            returns_attributes,
            max_value_bytes: None,
            is_id_filtered: ids.contains(&ID_ATTRIBUTE),
            needs_attributes: returns_attributes || ids.iter().any(|&id| id != ID_ATTRIBUTE),
        }
    }

    pub fn with_excluded_rows(self, rows: ExcludedRows) -> Self {
        Self { excluded_rows: Some(rows), ..self }
    }

    pub fn with_max_value_bytes(self, max_value_bytes: Option<usize>) -> Self {
        Self { max_value_bytes, ..self }
    }

    /// The results omit a longer id or row of attributes. See [`vlake_core::RowId::copy_or_omit`] and
    /// [`omit_long_values`].
    pub fn get_max_value_bytes(&self) -> Option<usize> {
        self.max_value_bytes
    }

    pub fn get_excluded_rows(&self) -> Option<&ExcludedRows> {
        self.excluded_rows.as_ref()
    }

    pub fn get_filter(&self) -> Option<&Arc<Predicate>> {
        self.filter.as_ref()
    }

    pub fn returns_attributes(&self) -> bool {
        self.returns_attributes
    }

    /// Whether a scan must read attributes besides ids and vectors.
    pub fn needs_attributes(&self) -> bool {
        self.needs_attributes
    }

    /// Those of a snapshot's `attributes` that a scan must read.
    pub fn select_attributes(&self, attributes: &[Attribute]) -> Vec<Attribute> {
        let ids = self.filter.as_deref().map(Predicate::list_attribute_ids).unwrap_or_default();
        let is_needed = |it: &&Attribute| self.returns_attributes || ids.contains(&it.id);
        attributes.iter().filter(is_needed).cloned().collect()
    }

    /// Returns the function that tells from a row's id and number whether it matches, or `None` if no
    /// row does. `attributes` starts at `first_row`, and may be empty unless they are needed.
    pub fn create_matcher<'a>(
        &'a self,
        file_id: FileId,
        attributes: &'a AttributeBatch,
        first_row: u32,
        row_count: usize,
    ) -> Option<impl Fn(RowIdRef<'_>, u32) -> bool + use<'a>> {
        let filter = self.filter.as_deref();
        // The ids are no column, and a scan asks only about the rows that could enter its result.
        let mask = (filter.filter(|_| !self.is_id_filtered))
            .map(|filter| filter.evaluate(row_count, &|id| attributes.get_column(id)));
        if mask.as_ref().is_some_and(|mask| mask.is_empty()) {
            return None;
        }
        Some(move |row_id: RowIdRef<'_>, row: u32| {
            let index = (row - first_row) as usize;
            match (&mask, filter) {
                _ if self.excluded_rows.as_ref().is_some_and(|it| it.contains(file_id, row)) => {
                    false
                }
                (Some(mask), _) => mask.contains(index),
                (None, None) => true,
                (None, Some(filter)) => filter.matches_row(&|id| match id {
                    ID_ATTRIBUTE => row_id.into(),
                    _ => attributes.get_value(id, index),
                }),
            }
        })
    }

    /// `attributes` starts at `first_row` of the neighbor's file.
    pub fn attach_attributes(
        &self,
        neighbor: &mut Neighbor,
        attributes: &AttributeBatch,
        first_row: u32,
    ) {
        if self.returns_attributes {
            let mut encoded = Vec::new();
            attributes.encode_row((neighbor.row - first_row) as usize, &mut encoded);
            let max_size_bytes = self.max_value_bytes.unwrap_or(usize::MAX);
            neighbor.attributes = Some(omit_long_values(encoded.into(), max_size_bytes));
        }
    }
}
