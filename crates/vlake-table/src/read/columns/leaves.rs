//! Decodes some leaves of one file at given positions, as steps that do no I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parquet::file::metadata::ParquetMetaData;
use vlake_core::{Error, Result};

use super::MAX_GAP_BYTES;
use super::entries::{LeafEntries, SpanDecoder};
use super::memory::{Account, ChargedVec};
use super::spans::{PageSpan, add_spans};
use crate::layout::FileLayout;
use crate::read::OpenFile;
use crate::read::file::FetchedRange;
use crate::schema::Leaf;

pub(crate) struct LeafDecoder {
    account: Arc<Account>,
    /// Ascending and distinct.
    pub positions: Vec<u32>,
    /// By leaf index.
    pub leaves: BTreeMap<usize, LeafEntries>,
    spans: ChargedVec<PageSpan>,
    decoded_span_count: usize,
}

impl LeafDecoder {
    pub(super) fn new(account: Arc<Account>, positions: Vec<u32>) -> Self {
        let (leaves, spans) = (BTreeMap::new(), ChargedVec::new(&account));
        Self { account, positions, leaves, spans, decoded_span_count: 0 }
    }

    /// For a caller that has reserved the memory itself.
    pub fn without_budget(positions: Vec<u32>) -> Self {
        Self::new(Account::without_budget(), positions)
    }

    pub fn add_leaf(
        &mut self,
        layout: &FileLayout,
        metadata: &ParquetMetaData,
        index: usize,
        leaf: Leaf,
    ) -> Result<()> {
        // Two snapshots may have attributes of different types for one column.
        if !self.add_empty_leaf(index, leaf) {
            return Ok(());
        }
        add_spans(layout, metadata, index, &self.positions, &mut self.spans)
    }

    /// Adds a leaf of which no page is read. Returns false if it replaces one.
    pub fn add_empty_leaf(&mut self, index: usize, leaf: Leaf) -> bool {
        self.leaves.insert(index, LeafEntries::new(leaf, &self.account)).is_none()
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
                account: &self.account,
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
}
