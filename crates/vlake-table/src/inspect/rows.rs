//! The checks on each row, applied to one page at a time. A vector may span pages.

use std::cmp::Ordering;

use vlake_catalog::TableSettings;
use vlake_core::{Error, IdType, Metric, Result};
use vlake_vector::find_max_magnitude;

use super::InputRules;
use super::exclusion::Exclusion;
use crate::ids::Ids;
use crate::page::{MaxLevels, Page, ValueType};
use crate::positions::RowPositions;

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

pub(crate) fn create_null_vector_error() -> Error {
    Error::invalid_argument("vector is null; the option skip_null_vectors leaves out such rows")
}

fn create_null_id_error(row: u64) -> Error {
    add_row_context(Error::invalid_argument("id is null"), row)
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
    skips_null_vectors: bool,
    /// The definition level of an empty list. A null list has less.
    list_definition_level: u8,
    /// Without the skipped rows.
    started_row_count: u64,
    positions: RowPositions,
    has_nonzero_value: bool,
    is_in_excluded_row: bool,
}

impl RowChecker {
    pub fn for_vectors(rules: &InputRules, list_levels: MaxLevels) -> Self {
        Self::Vectors(VectorChecker {
            dimension: rules.settings.dimension,
            metric: rules.settings.metric,
            first_row: rules.first_row,
            skips_null_vectors: rules.skips_null_vectors,
            list_definition_level: list_levels.definition,
            started_row_count: 0,
            positions: RowPositions::default(),
            has_nonzero_value: false,
            is_in_excluded_row: false,
        })
    }

    pub fn take_positions(&mut self) -> RowPositions {
        match self {
            Self::Ids { .. } => RowPositions::default(),
            Self::Vectors(checker) => std::mem::take(&mut checker.positions),
        }
    }

    /// Checks for nulls and lengths, and returns the number of values. `first_value` is the index in
    /// the column of the page's start.
    pub fn check_levels(&mut self, page: &Page, first_value: u64) -> Result<usize> {
        let value_count = page.count_values()?;
        match self {
            Self::Vectors(checker) if value_count < page.entry_count => {
                checker.check_each_level(page, first_value, None)?;
            }
            Self::Vectors(checker) => {
                page.visit_row_starts(|index| checker.start_row(first_value + index as u64))?;
            }
            Self::Ids { first_row, .. } if value_count < page.entry_count => {
                let defined = page.decode_levels()?.take_while(|&(_, definition)| definition > 0);
                let row = *first_row + first_value + defined.count() as u64;
                return Err(create_null_id_error(row));
            }
            Self::Ids { .. } => {}
        }
        Ok(value_count)
    }

    /// As [`Self::check_levels`], for a file with excluded rows. Adds the page's runs to `exclusion`.
    pub fn check_included_levels(
        &mut self,
        page: &Page,
        first_value: u64,
        exclusion: &mut Exclusion,
    ) -> Result<usize> {
        let first_value = exclusion.remove_shift(first_value);
        match self {
            Self::Vectors(checker) => {
                checker.check_each_level(page, first_value, Some(exclusion))?
            }
            Self::Ids { first_row, .. } => {
                for ((_, definition), position) in page.decode_levels()?.zip(first_value..) {
                    let is_null = definition < page.levels.definition;
                    if exclusion.positions.contains(position as u32) {
                        exclusion.shift -= i64::from(is_null);
                    } else if is_null {
                        return Err(create_null_id_error(*first_row + position));
                    } else {
                        exclusion.start_row(position as u32);
                        exclusion.add_value(position);
                    }
                }
            }
        }
        page.count_values()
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
    fn check_each_level(
        &mut self,
        page: &Page,
        mut value_index: u64,
        mut exclusion: Option<&mut Exclusion>,
    ) -> Result<()> {
        for (repetition, definition) in page.decode_levels()? {
            if let Some(exclusion) = &mut exclusion {
                if repetition == 0 {
                    let position = self.get_next_position();
                    self.is_in_excluded_row = exclusion.positions.contains(position);
                    if self.is_in_excluded_row {
                        self.positions.skip_position(position);
                    }
                }
                if self.is_in_excluded_row {
                    exclusion.shift += i64::from(definition == page.levels.definition);
                    continue;
                }
            }
            let is_null_vector = definition < self.list_definition_level;
            if is_null_vector && self.skips_null_vectors {
                self.check_row_end(value_index)?;
                // DuckDB pads a null array of a fixed size with an entry for each element.
                if repetition == 0 {
                    self.positions.skip_position(self.get_next_position());
                }
                continue;
            }
            if repetition == 0 {
                self.start_row(value_index)?;
            }
            if definition < page.levels.definition {
                let row = self.started_row_count.saturating_sub(1);
                let error = match definition.cmp(&self.list_definition_level) {
                    Ordering::Less => create_null_vector_error(),
                    Ordering::Equal => create_length_error(0, self.dimension),
                    Ordering::Greater => {
                        create_null_value_error(value_index - row * self.dimension as u64)
                    }
                };
                return Err(self.add_row_context(error, row));
            }
            if let Some(exclusion) = &mut exclusion {
                exclusion.start_row(self.started_row_count.saturating_sub(1) as u32);
                exclusion.add_value(value_index);
            }
            value_index += 1;
        }
        Ok(())
    }

    fn get_next_position(&self) -> u32 {
        (self.started_row_count + u64::from(self.positions.get_skipped_count())) as u32
    }

    #[inline]
    fn start_row(&mut self, value_index: u64) -> Result<()> {
        self.check_row_end(value_index).map(|()| self.started_row_count += 1)
    }

    #[inline]
    fn check_row_end(&self, value_index: u64) -> Result<()> {
        if value_index == self.started_row_count * self.dimension as u64 {
            return Ok(());
        }
        let row = self.started_row_count.saturating_sub(1);
        let length = value_index - row * self.dimension as u64;
        Err(self.add_row_context(create_length_error(length, self.dimension), row))
    }

    /// `row` does not count the skipped rows, and the message does.
    fn add_row_context(&self, error: Error, row: u64) -> Error {
        add_row_context(error, self.first_row + u64::from(self.positions.locate_row(row as u32)))
    }

    fn check_values(
        &mut self,
        plain: &[u8],
        value_type: ValueType,
        first_value: u64,
    ) -> Result<()> {
        let mut row = first_value / self.dimension as u64;
        let mut index = (first_value % self.dimension as u64) as usize;
        let mut values = Vec::with_capacity(BATCH_VALUE_COUNT);
        let value_size_bytes = value_type.get_size_bytes().expect("numbers have a fixed size");
        for batch in plain.chunks(BATCH_VALUE_COUNT * value_size_bytes) {
            values.clear();
            value_type.convert_floats(batch, &mut values);
            let mut remainder = values.as_slice();
            while !remainder.is_empty() {
                let part;
                (part, remainder) = remainder.split_at(remainder.len().min(self.dimension - index));
                self.has_nonzero_value |=
                    check_finite(part, index).map_err(|error| self.add_row_context(error, row))?;
                index += part.len();
                if index == self.dimension {
                    check_norm(self.metric, self.has_nonzero_value)
                        .map_err(|error| self.add_row_context(error, row))?;
                    (row, index, self.has_nonzero_value) = (row + 1, 0, false);
                }
            }
        }
        Ok(())
    }
}
