//! Tracks the values of the id column or the vector column around the rows that a
//! [`crate::LakeFile`] excludes. Such a row may have any number of values, and none is checked.

use std::ops::Range;

use roaring::RoaringBitmap;

use crate::layout::Shifts;

/// Consecutive values of rows that are not excluded.
pub(super) struct ValueRun {
    /// The indexes among the stored values of the column.
    pub values: Range<u64>,
    /// The index that its first value would have if the column had no shifts.
    pub unshifted_index: u64,
}

pub(super) struct Exclusion {
    pub positions: RoaringBitmap,
    pub shifts: Shifts,
    /// Those of the current page.
    pub runs: Vec<ValueRun>,
    /// The stored values so far, minus the number of values that the rows so far should have.
    pub shift: i64,
}

impl Exclusion {
    pub fn new(positions: &RoaringBitmap) -> Self {
        Self { positions: positions.clone(), shifts: Vec::new(), runs: Vec::new(), shift: 0 }
    }

    /// Precedes the values of each row that is not excluded, and follows the last row.
    pub fn start_row(&mut self, row: u32) {
        if self.shifts.last().map_or(0, |(_, shift)| *shift) != self.shift {
            self.shifts.push((row, self.shift));
        }
    }

    /// Adds a value of a row that is not excluded.
    pub fn add_value(&mut self, unshifted_index: u64) {
        let index = unshifted_index.saturating_add_signed(self.shift);
        match self.runs.last_mut() {
            Some(ValueRun { values, unshifted_index: start })
                if values.end == index && *start + (index - values.start) == unshifted_index =>
            {
                values.end += 1
            }
            _ => self.runs.push(ValueRun { values: index..index + 1, unshifted_index }),
        }
    }

    pub fn remove_shift(&self, index: u64) -> u64 {
        index.saturating_add_signed(-self.shift)
    }
}
