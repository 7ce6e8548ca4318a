//! Decodes the requested rows of a leaf to its *entries*: levels, each with the JSON text of a value.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use vlake_core::{Error, Result};

use super::memory::{Account, Charge, ChargedVec};
use super::spans::PageSpan;
use crate::page::{Dictionary, Page, PageHeader, PageKind};
use crate::schema::{Leaf, LeafType, NAN_TEXT, decode_float_leaf};

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub repetition: u8,
    pub definition: u8,
    /// Of its text, which is empty unless the entry has a value.
    pub size_bytes: u32,
}

/// The entries of the requested rows, in order.
pub(crate) struct LeafEntries {
    leaf: Leaf,
    /// The shortest digits of a 32-bit float are another number for a client that parses 64 bits.
    pub(super) widens_float32: bool,
    /// Whether NaN is written as [`NAN_TEXT`], and not as null.
    pub(super) keeps_nan: bool,
    pub(super) entries: ChargedVec<Entry>,
    pub(super) text: ChargedVec<u8>,
}

/// The state of decoding one span. Spans of one chunk share the dictionary.
pub(super) struct SpanDecoder<'a> {
    pub span: &'a PageSpan,
    /// The requested positions that are not behind `position`.
    pub positions: &'a [u32],
    /// Of the next row that starts.
    pub next_position: u32,
    pub is_in_requested_row: bool,
    pub dictionary: &'a mut Option<(Dictionary, Charge)>,
    pub account: &'a Arc<Account>,
}

impl SpanDecoder<'_> {
    /// `stored` is whole pages.
    pub fn decode_pages(&mut self, mut stored: Bytes, output: &mut LeafEntries) -> Result<()> {
        let Leaf { format, levels, .. } = output.leaf;
        while !stored.is_empty() && (self.is_in_requested_row || !self.positions.is_empty()) {
            let header = PageHeader::parse(&stored)?;
            let charge =
                self.account.create_charge(header.estimate_memory_bytes(self.span.codec))?;
            let page = header.open(&stored, self.span.codec, levels)?;
            if header.kind == PageKind::Dictionary {
                *self.dictionary = Some((Dictionary::new(&page, format)?, charge));
            } else if header.has_rows() {
                self.decode_page(&page, output)?;
            }
            stored.advance(header.stored_size_bytes);
        }
        Ok(())
    }

    fn decode_page(&mut self, page: &Page, output: &mut LeafEntries) -> Result<()> {
        let Leaf { leaf_type, format, levels } = output.leaf;
        // For each requested value, its index in the page and that of its entry.
        let mut targets = ChargedVec::new(self.account);
        let mut value_count = 0;
        for (repetition, definition) in page.decode_levels()? {
            if repetition == 0 {
                self.is_in_requested_row = self.positions.first() == Some(&self.next_position);
                self.positions = &self.positions[self.is_in_requested_row.into()..];
                self.next_position = self.next_position.wrapping_add(1);
            }
            let has_value = definition == levels.definition;
            if self.is_in_requested_row {
                if has_value {
                    targets.extend(&[(value_count, output.entries.values.len())])?;
                }
                output.entries.extend(&[Entry { repetition, definition, size_bytes: 0 }])?;
            }
            value_count += usize::from(has_value);
        }
        let (mut targets, mut value_end) = (targets.values.as_slice(), 0);
        let dictionary = self.dictionary.as_ref().map(|(dictionary, _)| dictionary);
        let value_count = if targets.is_empty() { 0 } else { value_count };
        page.visit_values(format, value_count, dictionary, |value, count| {
            value_end += count;
            while let [(value_index, entry_index), rest @ ..] = targets
                && *value_index < value_end
            {
                let start = output.text.values.len();
                match decode_float_leaf(leaf_type, value) {
                    Some(float) if output.keeps_nan && float.is_nan() => {
                        output.text.extend(NAN_TEXT.as_bytes())?
                    }
                    Some(float) if output.widens_float32 => {
                        output.text.write_leaf(LeafType::Float64, &float.to_le_bytes())?
                    }
                    _ => output.text.write_leaf(leaf_type, value)?,
                }
                output.entries.values[*entry_index].size_bytes = (output.text.values.len() - start)
                    .try_into()
                    .map_err(|_| Error::invalid_argument("the text of a value exceeds 4 GiB"))?;
                targets = rest;
            }
            Ok(())
        })
    }
}

impl LeafEntries {
    /// The text of all entries.
    pub fn get_text(&self) -> &[u8] {
        &self.text.values
    }

    /// Yields each entry with its text.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (Entry, &[u8])> {
        let mut text = &self.text.values[..];
        self.entries.values.iter().map(move |&entry| {
            (entry, text.split_off(..entry.size_bytes as usize).expect("each entry has its text"))
        })
    }

    pub(super) fn new(leaf: Leaf, account: &Arc<Account>) -> Self {
        Self {
            leaf,
            widens_float32: false,
            keeps_nan: false,
            entries: ChargedVec::new(account),
            text: ChargedVec::new(account),
        }
    }
}
