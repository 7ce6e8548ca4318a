//! Maps the row numbers of a data file to positions in the Parquet file. They differ if the file was
//! added with `skip_null_vectors`, or if a sync has excluded rows: a skipped row has a position and no
//! number.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use vlake_catalog::DataFile;
use vlake_core::Result;

use crate::errors::add_file_context;
use crate::layout::FileLayout;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowPositions {
    /// `None` takes less space in a layout than an empty bitmap.
    skipped: Option<RoaringBitmap>,
}

impl RowPositions {
    pub fn from_file(file: &DataFile) -> Result<Self> {
        if file.skipped_row_count == 0 {
            return Ok(Self::default());
        }
        let layout =
            FileLayout::decode(file).map_err(|error| add_file_context(error, &file.path))?;
        Ok(layout.positions)
    }

    /// The position of `row`.
    pub fn locate_row(&self, row: u32) -> u32 {
        let Some(skipped) = &self.skipped else { return row };
        // Finds the first position up to which more than `row` rows are not skipped.
        let mut positions = row..row.saturating_add(self.get_skipped_count());
        while !positions.is_empty() {
            let middle = positions.start + (positions.end - positions.start) / 2;
            positions = match u64::from(middle) + 1 - skipped.rank(middle) > row.into() {
                true => positions.start..middle,
                false => middle + 1..positions.end,
            };
        }
        positions.start
    }

    /// The numbers of the rows at `positions`, apart from the skipped ones.
    pub(crate) fn find_rows(&self, positions: &RoaringBitmap) -> RoaringBitmap {
        let Some(skipped) = &self.skipped else { return positions.clone() };
        (positions - skipped)
            .iter()
            .map(|position| position - skipped.rank(position) as u32)
            .collect()
    }

    /// Those of `positions` that are of skipped rows.
    pub fn select_skipped(&self, positions: &RoaringBitmap) -> RoaringBitmap {
        self.skipped.as_ref().map(|skipped| skipped & positions).unwrap_or_default()
    }

    /// The positions of the skipped rows and of `deleted_rows`, ascending.
    pub fn list_hidden_positions(&self, deleted_rows: &RoaringBitmap) -> Vec<u32> {
        self.find_hidden_positions(deleted_rows).iter().collect()
    }

    pub fn find_hidden_positions(&self, deleted_rows: &RoaringBitmap) -> RoaringBitmap {
        let mut positions = self.skipped.clone().unwrap_or_default();
        positions.extend(deleted_rows.iter().map(|row| self.locate_row(row)));
        positions
    }

    /// From the position of the first of `rows` to that of the last.
    pub(crate) fn locate_range(&self, rows: &Range<u32>) -> Range<u32> {
        match rows.is_empty() {
            true => 0..0,
            false => self.locate_row(rows.start)..self.locate_row(rows.end - 1) + 1,
        }
    }

    /// The positions of `rows`, as ranges without a skipped row.
    pub(crate) fn iterate_ranges(&self, rows: &Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let Range { mut start, end } = self.locate_range(rows);
        let skipped = self.skipped.iter().flat_map(move |skipped| skipped.range(start..end));
        let ranges = skipped
            .chain([end])
            .map(move |end| std::mem::replace(&mut start, end.saturating_add(1))..end);
        ranges.filter(|range| !range.is_empty())
    }

    pub(crate) fn skip_position(&mut self, position: u32) {
        self.skipped.get_or_insert_default().insert(position);
    }

    /// Skips `positions` instead, and returns the positions that were skipped.
    pub(crate) fn replace_skipped_positions(
        &mut self,
        positions: Option<RoaringBitmap>,
    ) -> RoaringBitmap {
        std::mem::replace(&mut self.skipped, positions).unwrap_or_default()
    }

    pub(crate) fn skip_all(position_count: u32) -> Self {
        let mut skipped = RoaringBitmap::new();
        skipped.insert_range(0..position_count);
        Self { skipped: Some(skipped) }
    }

    pub(crate) fn get_skipped_count(&self) -> u32 {
        self.skipped.as_ref().map_or(0, |skipped| skipped.len() as u32)
    }
}
