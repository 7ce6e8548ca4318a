//! The read of some rows and columns of one file, as steps that do no I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde_json::value::RawValue;
use vlake_api::ColumnValues;
use vlake_core::{Error, Result};

use super::assemble::Assembler;
use super::entries::{LeafEntries, SpanDecoder};
use super::memory::{Charge, ChargedVec};
use super::spans::{PageSpan, add_spans};
use super::{ColumnRead, MAX_GAP_BYTES};
use crate::dataset::find_partition_value;
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer};
use crate::read::OpenFile;
use crate::read::file::FetchedRange;
use crate::schema::{FileSchema, Node, RangeIndex, encode_partition_value};

/// Where a requested column gets its values in this file.
enum Origin {
    Stored(Node),
    Index(RangeIndex),
    /// JSON text.
    Constant(String),
}

pub(super) struct FileDecoder {
    read: ColumnRead,
    /// Ascending and distinct.
    positions: Vec<u32>,
    /// One for each requested column.
    origins: Vec<Origin>,
    /// By leaf index.
    leaves: BTreeMap<usize, LeafEntries>,
    spans: ChargedVec<PageSpan>,
    decoded_span_count: usize,
    _charge: Charge,
}

/// The text of one result, charged also for its copies in the response.
struct ChargedValues {
    text: Box<RawValue>,
    _charge: Charge,
}

impl AsRef<RawValue> for ChargedValues {
    fn as_ref(&self) -> &RawValue {
        &self.text
    }
}

impl FileDecoder {
    pub fn new(
        read: ColumnRead,
        file: &OpenFile,
        footer: &[u8],
        positions: Vec<u32>,
    ) -> Result<Self> {
        let mut charge = read.account.create_charge(FOOTER_EXPANSION_FACTOR * footer.len())?;
        let metadata = decode_footer(footer)?;
        let schema = FileSchema::for_committed_file(metadata.file_metadata());
        let (mut leaves, mut spans) = (BTreeMap::new(), ChargedVec::new(&read.account));
        let mut origins = Vec::new();
        for column in read.columns.iter() {
            origins.push(if let Some(node) = schema.find_column(&column.name) {
                for index in node.leaves.clone() {
                    add_spans(&file.layout, &metadata, index, &positions, &mut spans)?;
                    leaves.insert(index, LeafEntries::new(schema.leaves[index], &read.account));
                }
                Origin::Stored(node.clone())
            } else if let Some(index) = schema.find_range_index(&column.name) {
                Origin::Index(index.clone())
            } else {
                let (name, values) = (&column.name, file.partition_values.as_deref());
                let value =
                    find_partition_value(&file.path, values, name, column.is_text_partition);
                Origin::Constant(encode_partition_value(value))
            });
        }
        let leaf_size_bytes = size_of::<LeafEntries>() + size_of::<Node>();
        charge.resize(origins.len() * size_of::<Origin>() + leaves.len() * leaf_size_bytes)?;
        Ok(Self { read, positions, origins, leaves, spans, decoded_span_count: 0, _charge: charge })
    }

    /// Returns the ranges of the next spans, and an upper bound on the size of their requests. That
    /// exceeds `max_size_bytes` only for a single span.
    pub fn plan_fetch(&self, file: &OpenFile, max_size_bytes: usize) -> (Vec<Range<u64>>, usize) {
        let (mut ranges, mut size_bytes, mut dictionary) = (Vec::new(), 0, &(0..0));
        for span in &self.spans.values[self.decoded_span_count..] {
            let is_shared =
                std::mem::replace(&mut dictionary, &span.dictionary) == &span.dictionary;
            let span_ranges =
                [if is_shared { 0..0 } else { span.dictionary.clone() }, span.pages.clone()];
            let span_ranges = span_ranges.into_iter().filter(|range| !range.is_empty());
            let span_bytes: usize = span_ranges
                .clone()
                .map(|range| file.measure_request(&range) + MAX_GAP_BYTES as usize)
                .sum();
            if size_bytes + span_bytes > max_size_bytes && !ranges.is_empty() {
                break;
            }
            ranges.extend(span_ranges);
            size_bytes += span_bytes;
        }
        (ranges, size_bytes)
    }

    /// Decodes the next spans, as far as the blocks of `fetched` hold them.
    pub fn decode_spans(&mut self, mut fetched: Vec<FetchedRange>) -> Result<()> {
        fetched.sort_by_key(FetchedRange::get_first_block_offset);
        let find_range = |range: &Range<u64>| {
            let end =
                fetched.partition_point(|other| other.get_first_block_offset() <= range.start);
            fetched[..end].last()?.find_neighbor(range)
        };
        let (mut dictionary, mut dictionary_range) = (None, 0..0);
        for span in &self.spans.values[self.decoded_span_count..] {
            let is_shared = !span.dictionary.is_empty() && span.dictionary == dictionary_range;
            dictionary_range = span.dictionary.clone();
            dictionary.take_if(|_| !is_shared);
            let ranges = [&span.dictionary, &span.pages].into_iter().skip(is_shared.into());
            let ranges = ranges.filter(|range| !range.is_empty()).map(find_range);
            let Some(ranges) = ranges.collect::<Option<Vec<_>>>() else { break };
            let mut decoder = SpanDecoder {
                span,
                positions: &self.positions[span.indexes.clone()],
                next_position: span.first_position,
                is_in_requested_row: false,
                dictionary: &mut dictionary,
                account: &self.read.account,
            };
            let output = self.leaves.get_mut(&span.leaf_index).expect("each span has its leaf");
            ranges.iter().try_for_each(|range| decoder.decode_pages(range.verify()?, output))?;
            if !decoder.positions.is_empty() {
                return Err(Error::corrupt("a column has fewer rows than the file"));
            }
            self.decoded_span_count += 1;
        }
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.decoded_span_count == self.spans.values.len()
    }

    /// Returns an object for each position, which the response holds `use_counts` times.
    pub fn finish(self, use_counts: &[usize]) -> Result<Vec<ColumnValues>> {
        let mut assembler = Assembler::new(&self.leaves);
        let mut texts = Vec::with_capacity(self.positions.len());
        for &position in &self.positions {
            let mut text = ChargedVec::new(&self.read.account);
            assembler.start_row();
            text.extend(b"{")?;
            for (column, origin) in self.read.columns.iter().zip(&self.origins) {
                text.extend(column.prefix.as_bytes())?;
                match origin {
                    Origin::Stored(node) => assembler.write_value(node, &mut text),
                    Origin::Index(index) => {
                        text.extend(index.get_value(position.into()).to_string().as_bytes())
                    }
                    Origin::Constant(constant) => text.extend(constant.as_bytes()),
                }?;
            }
            text.extend(b"}")?;
            text.values.shrink_to_fit();
            text.charge.resize(text.values.len())?;
            texts.push(text);
        }
        drop(self);
        let convert_text =
            |(ChargedVec { values, mut charge }, use_count): (ChargedVec<u8>, &usize)| {
                charge.resize((1 + use_count) * values.len())?;
                let text = String::from_utf8(values)
                    .ok()
                    .and_then(|text| RawValue::from_string(text).ok());
                let text =
                    text.ok_or_else(|| Error::internal("the text of columns is not JSON"))?;
                Ok(ColumnValues::new(Arc::new(ChargedValues { text, _charge: charge })))
            };
        texts.into_iter().zip(use_counts).map(convert_text).collect()
    }
}
