//! The attribute values of consecutive rows, by column and by row.

mod builder;
mod column;
mod list;
mod omitted_values;
mod packed;
mod scattered;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vlake_core::{Error, Result};

use crate::{AttributeId, Value};
pub use builder::ColumnBuilder;
pub use column::Column;
pub use list::List;
pub use omitted_values::{measure_omitted_row, omit_long_values};
pub use scattered::ScatteredRows;

/// An attribute without a column is null in all rows. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AttributeBatch {
    row_count: usize,
    /// By ascending id.
    columns: Arc<[(AttributeId, Column)]>,
}

impl AttributeBatch {
    /// Each column has `row_count` rows. Those with only nulls are dropped.
    pub fn new(row_count: usize, mut columns: Vec<(AttributeId, Column)>) -> Self {
        assert!(columns.iter().all(|(_, column)| column.get_row_count() == row_count));
        columns.retain(|(_, column)| column.has_values());
        columns.sort_by_key(|&(id, _)| id);
        let columns = if columns.is_empty() { Arc::default() } else { columns.into() };
        Self { row_count, columns }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Whether any value is not null.
    pub fn has_columns(&self) -> bool {
        !self.columns.is_empty()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.columns.iter().map(|(_, column)| column.get_size_bytes()).sum()
    }

    pub fn get_column(&self, id: AttributeId) -> Option<&Column> {
        self.columns.iter().find(|(other, _)| *other == id).map(|(_, column)| column)
    }

    pub fn iterate_columns(&self) -> impl ExactSizeIterator<Item = (AttributeId, &Column)> {
        self.columns.iter().map(|(id, column)| (*id, column))
    }

    pub fn get_value(&self, id: AttributeId, row: usize) -> Value<'_> {
        self.get_column(id).map_or(Value::Null, |column| column.get_value(row))
    }

    pub fn iterate_values(&self, row: usize) -> impl Iterator<Item = (AttributeId, Value<'_>)> {
        self.iterate_columns().map(move |(id, column)| (id, column.get_value(row)))
    }

    /// The batch of `rows`, in their order.
    pub fn take(&self, rows: impl IntoIterator<Item = usize>) -> Self {
        let mut builder = BatchBuilder::default();
        rows.into_iter().for_each(|row| builder.push_row(self, row));
        builder.finish()
    }

    /// Appends what [`read_row`] reads.
    pub fn encode_row(&self, row: usize, output: &mut Vec<u8>) {
        encode_row(self.iterate_values(row), output);
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let columns: Vec<_> = self.iterate_columns().map(|(id, it)| (id, it.as_bytes())).collect();
        append_serialized(&(self.row_count, columns), output);
    }

    /// The columns share `bytes`. See [`Column::decode`].
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let (row_count, encoded_columns): (usize, Vec<(AttributeId, &[u8])>) =
            postcard::from_bytes(&bytes).map_err(create_decode_error)?;
        let mut columns = Vec::with_capacity(encoded_columns.len());
        for (id, encoded) in encoded_columns {
            let column = Column::decode(bytes.slice_ref(encoded))?;
            if column.get_row_count() != row_count {
                return Err(Error::corrupt(format!(
                    "attribute {id} does not have {row_count} rows"
                )));
            }
            columns.push((id, column));
        }
        Ok(Self::new(row_count, columns))
    }
}

impl Serialize for AttributeBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for AttributeBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// Appends the values that are not null, in a self-delimiting encoding. A row of nulls takes one byte.
pub fn encode_row<'a>(
    values: impl IntoIterator<Item = (AttributeId, Value<'a>)>,
    output: &mut Vec<u8>,
) {
    for entry in values.into_iter().filter(|(_, value)| *value != Value::Null) {
        append_serialized(&Some(entry), output);
    }
    append_serialized(&None::<()>, output);
}

/// The values of the row that [`encode_row`] wrote at the start of `bytes`. Stops at malformed bytes.
pub fn read_row(mut bytes: &[u8]) -> impl Iterator<Item = (AttributeId, Value<'_>)> {
    std::iter::from_fn(move || take_value(&mut bytes).ok()?).fuse()
}

/// Returns `None` at the end of a row.
fn take_value<'a>(bytes: &mut &'a [u8]) -> Result<Option<(AttributeId, Value<'a>)>> {
    let entry;
    (entry, *bytes) = postcard::take_from_bytes(bytes).map_err(create_decode_error)?;
    Ok(entry)
}

fn append_serialized(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("attribute values serialize");
}

fn create_decode_error(error: postcard::Error) -> Error {
    Error::corrupt("the encoding of attribute values is invalid").with_source(error)
}

/// Collects rows, also from batches that have different columns.
#[derive(Debug, Default)]
pub struct BatchBuilder {
    row_count: usize,
    columns: BTreeMap<AttributeId, ColumnBuilder>,
}

impl BatchBuilder {
    pub fn push_row(&mut self, batch: &AttributeBatch, row: usize) {
        self.push_values(batch.iterate_values(row));
    }

    /// Appends one row. Panics if an id occurs twice, or earlier rows have another variant for it.
    pub fn push_values<'a>(&mut self, values: impl IntoIterator<Item = (AttributeId, Value<'a>)>) {
        assert!(self.try_push_values(values), "the values do not match the columns");
    }

    /// Appends the row at the start of `bytes`, and advances past it.
    pub fn push_encoded_row(&mut self, bytes: &mut &[u8]) -> Result<()> {
        let mut result = Ok(());
        let values =
            std::iter::from_fn(|| take_value(bytes).map_err(|error| result = Err(error)).ok()?);
        match self.try_push_values(values) {
            true => result,
            false => Err(Error::corrupt("an encoded row does not match the attribute columns")),
        }
    }

    fn try_push_values<'a>(
        &mut self,
        values: impl IntoIterator<Item = (AttributeId, Value<'a>)>,
    ) -> bool {
        let row = self.row_count;
        self.row_count += 1;
        values.into_iter().all(|(id, value)| {
            let column = self.columns.entry(id).or_default();
            column.pad(row);
            column.get_row_count() == row && column.try_push(value)
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// See [`ColumnBuilder::get_size_bytes`].
    pub fn get_size_bytes(&self) -> usize {
        self.columns.values().map(ColumnBuilder::get_size_bytes).sum()
    }

    pub fn finish(self) -> AttributeBatch {
        let finish_column = |(id, mut column): (AttributeId, ColumnBuilder)| {
            column.pad(self.row_count);
            (id, column.finish())
        };
        AttributeBatch::new(self.row_count, self.columns.into_iter().map(finish_column).collect())
    }
}
