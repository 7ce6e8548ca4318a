//! Repetition and definition levels, which record the nesting and the nulls of a page's values.

use serde::{Deserialize, Serialize};
use vlake_core::{Error, Result};

use super::{Page, visit_runs};

/// The nesting of a column. Its pages store a kind of level only if the maximum is above 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MaxLevels {
    pub repetition: u8,
    pub definition: u8,
}

impl MaxLevels {
    /// For the elements of a list that has these levels.
    pub fn get_element_levels(self) -> Self {
        Self { repetition: self.repetition + 1, definition: self.definition + 1 }
    }
}

impl Page {
    /// Calls `visit` with the index of each entry that starts a row.
    pub fn visit_row_starts(&self, mut visit: impl FnMut(usize) -> Result<()>) -> Result<()> {
        let mut index = 0;
        self.visit_levels(&self.repetition_levels, self.levels.repetition, |level, count| {
            index += count;
            if level == 0 { (index - count..index).try_for_each(&mut visit) } else { Ok(()) }
        })
    }

    /// Returns the number of rows that start in the page, and whether it continues an earlier row.
    pub fn count_rows(&self) -> Result<(usize, bool)> {
        let (mut row_count, mut first_level) = (0, None);
        self.visit_levels(&self.repetition_levels, self.levels.repetition, |level, count| {
            first_level.get_or_insert(level);
            row_count += if level == 0 { count } else { 0 };
            Ok(())
        })?;
        Ok((row_count, first_level != Some(0)))
    }

    /// The number of entries that are neither null nor an empty list.
    pub fn count_values(&self) -> Result<usize> {
        let mut value_count = 0;
        self.visit_levels(&self.definition_levels, self.levels.definition, |level, count| {
            value_count += if level == self.levels.definition { count } else { 0 };
            Ok(())
        })?;
        Ok(value_count)
    }

    /// Yields the repetition and the definition level of each entry. It holds two bytes for each.
    pub fn decode_levels(&self) -> Result<impl Iterator<Item = (u8, u8)> + use<>> {
        let decode = |encoded, max_level| {
            let mut levels = Vec::with_capacity(self.entry_count);
            self.visit_levels(encoded, max_level, |level, count| {
                levels.resize(levels.len() + count, level);
                Ok(())
            })?;
            Ok::<_, Error>(levels)
        };
        let repetition_levels = decode(&self.repetition_levels, self.levels.repetition)?;
        Ok(repetition_levels
            .into_iter()
            .zip(decode(&self.definition_levels, self.levels.definition)?))
    }

    /// Yields the position of each value's row. `next_position` is that of the first row that starts in
    /// the page.
    pub fn decode_value_positions(
        &self,
        mut next_position: u32,
    ) -> Result<impl Iterator<Item = u32> + use<>> {
        let max_definition = self.levels.definition;
        Ok(self.decode_levels()?.filter_map(move |(repetition, definition)| {
            next_position = next_position.wrapping_add((repetition == 0).into());
            (definition == max_definition).then_some(next_position.wrapping_sub(1))
        }))
    }

    /// Calls `visit` with each level and its repeat count, which is not 0.
    fn visit_levels(
        &self,
        encoded: &[u8],
        max_level: u8,
        mut visit: impl FnMut(u8, usize) -> Result<()>,
    ) -> Result<()> {
        if max_level == 0 {
            return if self.entry_count > 0 { visit(0, self.entry_count) } else { Ok(()) };
        }
        visit_runs(encoded, max_level.ilog2() + 1, self.entry_count, |level, count| {
            if level > max_level.into() {
                return Err(Error::corrupt(format!(
                    "level {level} is above the maximum {max_level}"
                )));
            }
            visit(level as u8, count)
        })
    }
}
