//! The columns of up to [`MAX_GROUP_ROW_COUNT`] rows, and the buffer from which they are built.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use vlake_core::{RowId, RowIdRef};
use vlake_filter::{AttributeId, ID_ATTRIBUTE, Value, read_row};

use super::IndexedColumn;
use super::postings::Postings;
use crate::Entry;

/// A row's number in its group has 16 bits.
pub const MAX_GROUP_ROW_COUNT: usize = 1 << 16;

/// What the building of a group needs for each value or list element, with its vectors' spare capacity.
const POSTING_SIZE_BYTES: usize = 96;

/// All columns of a group, or those that a filter reads. An attribute without a column is null.
#[derive(Clone)]
pub struct AttributeGroup {
    pub(super) row_count: usize,
    pub(super) columns: Vec<(AttributeId, Arc<IndexedColumn>)>,
}

impl AttributeGroup {
    pub fn new(row_count: usize) -> Self {
        Self { row_count, columns: Vec::new() }
    }

    /// `column` has the group's row count.
    pub fn add_column(&mut self, attribute_id: AttributeId, column: Arc<IndexedColumn>) {
        self.columns.push((attribute_id, column));
    }

    /// Takes the result of [`ValueRows::encode_columns`].
    pub fn from_sections(row_count: usize, sections: Vec<(AttributeId, Bytes)>) -> Self {
        let open_column = |(attribute_id, section)| {
            let column = IndexedColumn::open(row_count, section);
            (attribute_id, Arc::new(column.expect("the section was just encoded")))
        };
        Self { row_count, columns: sections.into_iter().map(open_column).collect() }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn find_column(&self, attribute_id: AttributeId) -> Option<&Arc<IndexedColumn>> {
        self.columns.iter().find(|(id, _)| *id == attribute_id).map(|(_, column)| column)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.columns.iter().map(|(_, column)| column.get_size_bytes()).sum()
    }

    /// Joins `groups`, each with the new number of each of its rows.
    pub(super) fn merge(groups: [(&Self, &[u16]); 2]) -> Self {
        let mut postings = BTreeMap::<AttributeId, Postings<'_>>::new();
        for (group, new_rows) in groups {
            for (attribute_id, column) in &group.columns {
                postings.entry(*attribute_id).or_default().push_column(column, new_rows);
            }
        }
        let row_count = groups.iter().map(|(group, _)| group.row_count).sum();
        Self::from_sections(row_count, encode_postings(postings, row_count))
    }
}

fn encode_postings(
    postings: BTreeMap<AttributeId, Postings<'_>>,
    row_count: usize,
) -> Vec<(AttributeId, Bytes)> {
    postings.into_iter().map(|(id, postings)| (id, postings.encode(row_count))).collect()
}

/// The ids and the encoded attribute values of some entries.
#[derive(Default)]
pub struct ValueRows {
    /// With the end of the row's values in `values`.
    rows: Vec<(RowId, usize)>,
    values: Vec<u8>,
    build_size_bytes: usize,
}

impl<'a> FromIterator<Entry<'a>> for ValueRows {
    fn from_iter<Entries: IntoIterator<Item = Entry<'a>>>(entries: Entries) -> Self {
        let (mut values, mut build_size_bytes) = (Vec::new(), 0);
        let add_entry = |entry: Entry<'_>| {
            let count_postings = |(_, value)| match value {
                Value::List(list) => 1 + list.iterate_elements().count(),
                _ => 1,
            };
            let posting_count = 1 + read_row(entry.attributes).map(count_postings).sum::<usize>();
            let text_bytes = entry.attributes.len() + entry.get_string_bytes().len();
            // The buffer, the dictionary's builder and the section each have a copy.
            build_size_bytes += POSTING_SIZE_BYTES * posting_count + 3 * text_bytes;
            values.extend_from_slice(entry.attributes);
            (entry.id.into(), values.len())
        };
        let rows = entries.into_iter().map(add_entry).collect();
        Self { rows, values, build_size_bytes }
    }
}

impl ValueRows {
    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    /// The memory of the rows, and of [`Self::encode_columns`] for them.
    pub fn get_build_size_bytes(&self) -> usize {
        self.build_size_bytes
    }

    /// Returns the sections of the group that has the rows of `parts`, in that order.
    pub fn encode_columns(parts: &[Self]) -> Vec<(AttributeId, Bytes)> {
        Self::encode_selected_columns(parts, true)
    }

    pub(super) fn encode_selected_columns(
        parts: &[Self],
        has_ids: bool,
    ) -> Vec<(AttributeId, Bytes)> {
        let row_count = parts.iter().map(Self::get_row_count).sum();
        assert!(row_count <= MAX_GROUP_ROW_COUNT, "a group cannot have {row_count} rows");
        let mut postings = BTreeMap::<AttributeId, Postings<'_>>::new();
        let mut id_postings = Postings::default();
        for ((id, values), row) in parts.iter().flat_map(Self::iterate_rows).zip(0..=u16::MAX) {
            if has_ids {
                id_postings.push_value(id.into(), row);
            }
            for (attribute_id, value) in read_row(values) {
                postings.entry(attribute_id).or_default().push_value(value, row);
            }
        }
        postings.extend(has_ids.then_some((ID_ATTRIBUTE, id_postings)));
        encode_postings(postings, row_count)
    }

    fn iterate_rows(&self) -> impl Iterator<Item = (RowIdRef<'_>, &[u8])> {
        let mut start = 0;
        self.rows.iter().map(move |(id, end)| {
            (id.into(), &self.values[std::mem::replace(&mut start, *end)..*end])
        })
    }
}
