//! Assembles the entries of a column's leaves into the JSON text of its nested values.

use std::collections::BTreeMap;

use vlake_core::Result;

use super::entries::{Entry, LeafEntries};
use super::memory::ChargedVec;
use super::variant::write_variant;
use crate::schema::{Node, Shape, Shredded, TypedValue, encode_json_string};

/// The entries of a leaf that are not written yet.
struct Cursor<'a> {
    entries: &'a [Entry],
    text: &'a [u8],
    /// Of the first `entries`, which belong to the current row.
    row_entry_count: usize,
}

impl<'a> Cursor<'a> {
    fn peek_entry(&self) -> Option<Entry> {
        self.entries[..self.row_entry_count].first().copied()
    }

    /// Returns the entry's text.
    fn take_entry(&mut self) -> &'a [u8] {
        let Some(entry) = self.peek_entry() else { return &[] };
        (self.entries, self.row_entry_count) = (&self.entries[1..], self.row_entry_count - 1);
        self.text.split_off(..entry.size_bytes as usize).expect("each entry has its text")
    }
}

/// Writes one row after another. It cannot fail on leaves whose levels disagree: the first leaf of a
/// node decides its shape, and a value that another leaf lacks is null.
pub(super) struct Assembler<'a> {
    /// By leaf index.
    cursors: BTreeMap<usize, Cursor<'a>>,
}

impl<'a> Assembler<'a> {
    pub fn new(leaves: &'a BTreeMap<usize, LeafEntries>) -> Self {
        let create_cursor = |(&index, leaf): (&usize, &'a LeafEntries)| {
            (
                index,
                Cursor {
                    entries: &leaf.entries.values,
                    text: &leaf.text.values,
                    row_entry_count: 0,
                },
            )
        };
        Self { cursors: leaves.iter().map(create_cursor).collect() }
    }

    pub fn start_row(&mut self) {
        for cursor in self.cursors.values_mut() {
            while cursor.row_entry_count > 0 {
                cursor.take_entry();
            }
            let rows = cursor.entries.chunk_by(|_, next| next.repetition > 0);
            cursor.row_entry_count = rows.map(<[_]>::len).next().unwrap_or(0);
        }
    }

    pub fn write_value(&mut self, node: &Node, output: &mut ChargedVec<u8>) -> Result<()> {
        let definition = self.peek_entry(node).map(|entry| entry.definition);
        if definition < Some(node.levels.definition) {
            self.take_entries(node);
            return output.extend(b"null");
        }
        match &node.shape {
            Shape::Leaf(_) => output.extend(self.take_entries(node)),
            // By name and without nulls, so that the union of two schemas keeps the text.
            Shape::Struct(fields) if output.is_canonical() => {
                let mut fields = Vec::from_iter(fields.iter());
                fields.sort_by(|left, right| left.0.cmp(&right.0));
                output.extend(b"{")?;
                let start = output.values.len();
                for (name, field) in fields {
                    let field_start = output.values.len();
                    output.extend(if field_start > start { b"," } else { b"" })?;
                    output.extend(encode_json_string(name).as_bytes())?;
                    output.extend(b":")?;
                    self.write_value(field, output)?;
                    if output.values.ends_with(b":null") {
                        output.values.truncate(field_start);
                    }
                }
                output.extend(b"}")
            }
            Shape::Struct(fields) => self.write_fields(fields, output),
            Shape::ProjectedStruct { fields, dropped_fields } => {
                dropped_fields.iter().for_each(|field| _ = self.take_entries(field));
                self.write_fields(fields, output)
            }
            Shape::Variant(metadata, value) => {
                let metadata = self.take_entries(metadata);
                self.write_shredded(metadata, value, b"null", output)
            }
            Shape::List(element) => self.write_elements(node, *b"[]", output, |this, output| {
                this.write_value(element, output)
            }),
            Shape::Map(entry) => self.write_elements(node, *b"{}", output, |this, output| {
                this.write_key(&entry[0], output)?;
                output.extend(b":")?;
                this.write_value(&entry[1], output)
            }),
        }
    }

    fn write_fields(
        &mut self,
        fields: &[(String, Node)],
        output: &mut ChargedVec<u8>,
    ) -> Result<()> {
        output.extend(b"{")?;
        for (index, (name, field)) in fields.iter().enumerate() {
            output.extend(if index == 0 { b"" } else { b"," })?;
            output.extend(encode_json_string(name).as_bytes())?;
            output.extend(b":")?;
            self.write_value(field, output)?;
        }
        output.extend(b"}")
    }

    fn write_elements(
        &mut self,
        node: &Node,
        [opening, closing]: [u8; 2],
        output: &mut ChargedVec<u8>,
        write_element: impl Fn(&mut Self, &mut ChargedVec<u8>) -> Result<()>,
    ) -> Result<()> {
        output.extend(&[opening])?;
        if self.peek_entry(node).is_some_and(|entry| entry.definition > node.levels.definition) {
            write_element(self, output)?;
        } else {
            self.take_entries(node);
        }
        while self.peek_entry(node).is_some_and(|entry| entry.repetition > node.levels.repetition) {
            output.extend(b",")?;
            write_element(self, output)?;
        }
        output.extend(&[closing])
    }

    /// A key that is not a string becomes one that holds its JSON text.
    fn write_key(&mut self, node: &Node, output: &mut ChargedVec<u8>) -> Result<()> {
        let start = output.values.len();
        self.write_value(node, output)?;
        if output.values[start] == b'"' {
            return Ok(());
        }
        // The text is copied, and then at most doubled by its escapes.
        output.reserve(3 * (output.values.len() - start))?;
        let text = output.values.split_off(start);
        output.extend(encode_json_string(&String::from_utf8_lossy(&text)).as_bytes())
    }

    /// Writes `missing_text` if the variant has no value, as for a field that its object lacks.
    fn write_shredded(
        &mut self,
        metadata: &[u8],
        value: &Shredded,
        missing_text: &[u8],
        output: &mut ChargedVec<u8>,
    ) -> Result<()> {
        let remainder = value.remainder.as_ref().map_or(&[][..], |node| self.take_entries(node));
        let is_defined = |node: &Node| {
            self.peek_entry(node).is_some_and(|it| it.definition >= node.levels.definition)
        };
        let Some((node, typed_value)) = value.typed.as_ref().filter(|(node, _)| is_defined(node))
        else {
            value.typed.iter().for_each(|(node, _)| _ = self.take_entries(node));
            return if remainder.is_empty() {
                output.extend(missing_text)
            } else {
                write_variant(metadata, remainder, output)
            };
        };
        let fields = match typed_value {
            TypedValue::Scalar => return self.write_value(node, output),
            TypedValue::Array(element) => {
                return self.write_elements(node, *b"[]", output, |this, output| {
                    this.write_shredded(metadata, element, b"null", output)
                });
            }
            TypedValue::Object(fields) => fields,
        };
        // The typed fields continue the object of the remainder.
        let start = output.values.len();
        write_variant(metadata, remainder, output)?;
        if output.values[start] != b'{' {
            output.values.truncate(start);
            output.extend(b"{}")?;
        }
        output.values.pop();
        for (name, field) in fields {
            let field_start = output.values.len();
            output.extend(if field_start > start + 1 { b"," } else { b"" })?;
            output.extend(encode_json_string(name).as_bytes())?;
            output.extend(b":")?;
            let value_start = output.values.len();
            self.write_shredded(metadata, field, b"", output)?;
            if output.values.len() == value_start {
                output.values.truncate(field_start);
            }
        }
        output.extend(b"}")
    }

    /// Passes a value that is a leaf, null or empty, and so has one entry in each of its leaves.
    /// Returns the text of a leaf.
    fn take_entries(&mut self, node: &Node) -> &'a [u8] {
        let mut text = &[][..];
        for (_, cursor) in self.cursors.range_mut(node.leaves.clone()) {
            text = cursor.take_entry();
            // DuckDB pads a null array of a fixed size with an entry for each element.
            while cursor.peek_entry().is_some_and(|it| it.repetition > node.levels.repetition) {
                cursor.take_entry();
            }
        }
        text
    }

    fn peek_entry(&self, node: &Node) -> Option<Entry> {
        self.cursors.range(node.leaves.clone()).next()?.1.peek_entry()
    }
}
