//! The checks on each row, applied to one page at a time. A vector may span pages.

use vlake_catalog::TableSettings;
use vlake_core::{Error, IdType, Metric, Result};
use vlake_vector::find_max_magnitude;

use crate::ids::Ids;
use crate::page::{Page, ValueType};

/// The values that are converted to `f32` at once.
const BATCH_VALUE_COUNT: usize = 8192;

/// Checks the length, that all values are finite, and that the vector is not zero under cosine.
pub fn validate_vector(settings: &TableSettings, vector: &[f32]) -> Result<()> {
    if vector.len() != settings.dimension {
        return Err(create_length_error(vector.len() as u64, settings.dimension));
    }
    check_norm(settings.metric, check_finite(vector, 0)?)
}

pub(crate) fn create_length_error(length: u64, dimension: usize) -> Error {
    Error::invalid_argument(format!(
        "vector has {length} values, but the table's dimension is {dimension}"
    ))
}

pub(crate) fn create_null_value_error(index: u64) -> Error {
    Error::invalid_argument(format!("vector value {index} is null"))
}

pub(crate) fn add_row_context(error: Error, row: u64) -> Error {
    error.with_context(format_args!("row {row}"))
}

/// Returns whether any of `values`, which start at `first_index` in their vector, is not zero.
fn check_finite(values: &[f32], first_index: usize) -> Result<bool> {
    let max_magnitude = find_max_magnitude(values);
    if max_magnitude.is_finite() {
        return Ok(max_magnitude > 0.0);
    }
    let index = values.iter().position(|value| !value.is_finite()).unwrap_or(0);
    let cause =
        if values[index].is_nan() { "NaN" } else { "infinite or outside the float32 range" };
    Err(Error::invalid_argument(format!("vector value {} is {cause}", first_index + index)))
}

fn check_norm(metric: Metric, has_nonzero_value: bool) -> Result<()> {
    if metric == Metric::Cosine && !has_nonzero_value {
        return Err(Error::invalid_argument("vector is zero, so its cosine distance is undefined"));
    }
    Ok(())
}

/// The state of the checks on the id column or the vector column. Messages number the rows from
/// `first_row`.
pub(super) enum RowChecker {
    Ids { id_type: IdType, first_row: u64 },
    Vectors(VectorChecker),
}

pub(super) struct VectorChecker {
    dimension: usize,
    metric: Metric,
    first_row: u64,
    /// The definition level of a null value in a list. An empty list has one less.
    list_definition_level: u32,
    started_row_count: u64,
    has_nonzero_value: bool,
}

impl RowChecker {
    pub fn for_vectors(
        settings: &TableSettings,
        first_row: u64,
        list_definition_level: u32,
    ) -> Self {
        Self::Vectors(VectorChecker {
            dimension: settings.dimension,
            metric: settings.metric,
            first_row,
            list_definition_level,
            started_row_count: 0,
            has_nonzero_value: false,
        })
    }

    /// Checks for nulls and lengths. `first_value` is the index in the column of the page's start.
    pub fn check_levels(&mut self, page: &Page, first_value: u64) -> Result<()> {
        let first_null = page.find_null()?;
        match (self, first_null) {
            (Self::Vectors(checker), _) => checker.check_levels(page, first_null, first_value),
            (Self::Ids { .. }, None) => Ok(()),
            (Self::Ids { first_row, .. }, Some((index, _))) => Err(add_row_context(
                Error::invalid_argument("id is null"),
                *first_row + first_value + index as u64,
            )),
        }
    }

    pub fn check_values(
        &mut self,
        plain: &[u8],
        value_type: ValueType,
        first_value: u64,
    ) -> Result<()> {
        match self {
            Self::Vectors(checker) => checker.check_values(plain, value_type, first_value),
            Self::Ids { .. } if !matches!(value_type, ValueType::UInt64 | ValueType::String) => {
                Ok(())
            }
            Self::Ids { id_type, first_row } => {
                let mut ids = Ids::new(*id_type);
                ids.extend_from_plain(value_type, plain).map_err(|error| {
                    add_row_context(error, *first_row + first_value + ids.len() as u64)
                })
            }
        }
    }

    /// Checks the last row of a column chunk, which ends after `value_count` values of the column.
    pub fn check_chunk_end(&self, value_count: u64) -> Result<()> {
        match self {
            Self::Ids { .. } => Ok(()),
            Self::Vectors(checker) => checker.check_row_end(value_count),
        }
    }
}

impl VectorChecker {
    fn check_levels(
        &mut self,
        page: &Page,
        first_null: Option<(usize, u32)>,
        first_value: u64,
    ) -> Result<()> {
        // Stops at a null, whose row would otherwise seem to be too short.
        let level_count = first_null.map_or(page.value_count, |(index, _)| index + 1);
        page.visit_row_starts(level_count, |index| {
            self.check_row_end(first_value + index as u64)?;
            self.started_row_count += 1;
            Ok(())
        })?;
        let Some((index, level)) = first_null else { return Ok(()) };
        let row = self.started_row_count.saturating_sub(1);
        let error = if level >= self.list_definition_level {
            create_null_value_error(first_value + index as u64 - row * self.dimension as u64)
        } else if level + 1 == self.list_definition_level {
            create_length_error(0, self.dimension)
        } else {
            Error::invalid_argument("vector is null")
        };
        Err(add_row_context(error, self.first_row + row))
    }

    #[inline]
    fn check_row_end(&self, position: u64) -> Result<()> {
        if position == self.started_row_count * self.dimension as u64 {
            return Ok(());
        }
        let row = self.started_row_count.saturating_sub(1);
        let length = position - row * self.dimension as u64;
        Err(add_row_context(create_length_error(length, self.dimension), self.first_row + row))
    }

    fn check_values(
        &mut self,
        plain: &[u8],
        value_type: ValueType,
        first_value: u64,
    ) -> Result<()> {
        let mut row = self.first_row + first_value / self.dimension as u64;
        let mut index = (first_value % self.dimension as u64) as usize;
        let mut values = Vec::with_capacity(BATCH_VALUE_COUNT);
        let value_size_bytes = value_type.get_size_bytes().expect("floats have a fixed size");
        for batch in plain.chunks(BATCH_VALUE_COUNT * value_size_bytes) {
            values.clear();
            value_type.convert_floats(batch, &mut values);
            let mut remainder = values.as_slice();
            while !remainder.is_empty() {
                let part;
                (part, remainder) = remainder.split_at(remainder.len().min(self.dimension - index));
                let add_context = |error| add_row_context(error, row);
                self.has_nonzero_value |= check_finite(part, index).map_err(add_context)?;
                index += part.len();
                if index == self.dimension {
                    check_norm(self.metric, self.has_nonzero_value).map_err(add_context)?;
                    (row, index, self.has_nonzero_value) = (row + 1, 0, false);
                }
            }
        }
        Ok(())
    }
}
