//! Some rows of several batches, without a copy of their values.

use vlake_core::RowId;

use super::AttributeBatch;
use crate::{AttributeId, ID_ATTRIBUTE, Value};

#[derive(Debug, Default)]
pub struct ScatteredRows {
    pub batches: Vec<AttributeBatch>,
    /// For each row, the index of its batch and its index in that.
    pub rows: Vec<(usize, usize)>,
}

impl ScatteredRows {
    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn get_value(&self, index: usize, attribute_id: AttributeId) -> Value<'_> {
        let (batch_index, row) = self.rows[index];
        self.batches[batch_index].get_value(attribute_id, row)
    }

    pub fn list_values(&self, attribute_id: AttributeId) -> Vec<Value<'_>> {
        (0..self.rows.len()).map(|index| self.get_value(index, attribute_id)).collect()
    }

    /// Returns `None` unless the batches have the ids.
    pub fn list_ids(&self) -> Option<Vec<RowId>> {
        let ids = self.list_values(ID_ATTRIBUTE).into_iter();
        ids.map(|value| value.convert_to_id().map(RowId::from)).collect()
    }
}
