//! Some rows of several batches, without a copy of their values.

use vlake_core::RowId;

use super::{AttributeBatch, Column};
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

    pub fn iterate_values(&self, attribute_id: AttributeId) -> impl Iterator<Item = Value<'_>> {
        self.iterate_cells(attribute_id)
            .map(|(column, row)| column.map_or(Value::Null, |it| it.get_value(row)))
    }

    /// See [`Column::get_text_bytes`].
    pub fn list_text_bytes(&self, attribute_id: AttributeId) -> Vec<Option<&[u8]>> {
        self.iterate_cells(attribute_id).map(|(column, row)| column?.get_text_bytes(row)).collect()
    }

    /// Yields the column of each row, unless its batch lacks the attribute, and the row's index in it.
    fn iterate_cells(
        &self,
        attribute_id: AttributeId,
    ) -> impl Iterator<Item = (Option<&Column>, usize)> {
        let columns = Vec::from_iter(self.batches.iter().map(|it| it.get_column(attribute_id)));
        self.rows.iter().map(move |&(batch_index, row)| (columns[batch_index], row))
    }

    /// Returns `None` unless the batches have the ids.
    pub fn list_ids(&self) -> Option<Vec<RowId>> {
        let ids = self.iterate_values(ID_ATTRIBUTE);
        ids.map(|value| value.convert_to_id().map(RowId::from)).collect()
    }
}
