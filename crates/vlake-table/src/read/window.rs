//! The fetched values of one column for a range of rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use vlake_core::{IdType, Result};

use super::file::{FetchedRange, OpenFile};
use crate::ids::Ids;
use crate::layout::{ColumnLayout, ExtentContent, FileLayout, PageRange, intersect};
use crate::page::{ByteReader, Codec, ColumnType, Dictionary, PageHeader, SnappySegment};

/// Ranges that are at most this many blocks apart share a request.
const MAX_GAP_BLOCK_COUNT: u64 = 2;

pub(super) struct ColumnWindow {
    column_type: ColumnType,
    parts: Vec<Part>,
}

struct Part {
    /// The indexes in the column.
    values: Range<u64>,
    content: PartContent,
}

enum PartContent {
    Plain(FetchedRange),
    Pages { pages: Arc<Pages>, dictionary: Option<Arc<Pages>> },
    Sequence { start: i64, step: i64 },
}

/// Pages that are decoded once, for all windows and batches that overlap them.
pub(super) struct Pages {
    stored: FetchedRange,
    codec: Codec,
    /// Present if `stored` is only a part of a page.
    segment: Option<SnappySegment>,
    /// The PLAIN values of each page, with their count.
    decoded: OnceLock<Result<Vec<(usize, Bytes)>>>,
    /// In place of `decoded`, for a dictionary page.
    dictionary: OnceLock<Result<Dictionary>>,
}

/// Pages by file offset.
pub(super) type PageCache = BTreeMap<u64, Arc<Pages>>;

/// The byte ranges that a window needs.
#[derive(Default)]
pub(super) struct FetchPlan {
    pub ranges: Vec<Range<u64>>,
    /// The pages that an earlier window has fetched.
    pub reused_pages: PageCache,
}

impl FetchPlan {
    pub async fn fetch_ranges(&self, file: &Arc<OpenFile>) -> Result<Vec<FetchedRange>> {
        file.fetch_ranges(&self.ranges, MAX_GAP_BLOCK_COUNT * file.layout.blocks.max_size_bytes)
            .await
    }

    pub fn add_column(&mut self, column: &ColumnLayout, rows: &Range<u32>, cache: &PageCache) {
        for (extent, overlap) in column.find_extents(rows) {
            if let ExtentContent::Plain { offset } = extent.content {
                let size_bytes = column.column_type.value_type.get_size_bytes().unwrap_or(0);
                let locate = |value| offset + (value - extent.values.start) * size_bytes as u64;
                self.ranges.push(locate(overlap.start)..locate(overlap.end));
            }
            let Some((pages, dictionary)) = extent.content.get_pages() else { continue };
            for PageRange { range, .. } in dictionary.into_iter().chain([pages]) {
                match cache.get(&range.start) {
                    Some(pages) => drop(self.reused_pages.insert(range.start, pages.clone())),
                    None => self.ranges.push(range.clone()),
                }
            }
        }
    }
}

impl ColumnWindow {
    /// `fetched` yields the ranges of `plan`, in order. Adds the window's pages to `cache`.
    pub fn assemble(
        column: &ColumnLayout,
        rows: &Range<u32>,
        plan: &FetchPlan,
        fetched: &mut impl Iterator<Item = FetchedRange>,
        cache: &mut PageCache,
    ) -> Self {
        let mut take_range = || fetched.next().expect("the plan has every range");
        let mut parts = Vec::new();
        for (extent, overlap) in column.find_extents(rows) {
            let Some((pages, dictionary)) = extent.content.get_pages() else {
                let content = match extent.content {
                    ExtentContent::Sequence { start, step } => {
                        PartContent::Sequence { start, step }
                    }
                    _ => PartContent::Plain(take_range()),
                };
                parts.push(Part { values: overlap, content });
                continue;
            };
            let segment = match extent.content {
                ExtentContent::Segment { segment, .. } => Some(segment),
                _ => None,
            };
            let mut take_pages = |&PageRange { ref range, codec, .. }: &PageRange| {
                let pages = plan.reused_pages.get(&range.start).cloned().unwrap_or_else(|| {
                    let (decoded, dictionary) = Default::default();
                    Arc::new(Pages { stored: take_range(), codec, segment, decoded, dictionary })
                });
                cache.entry(range.start).or_insert(pages).clone()
            };
            let dictionary = dictionary.map(&mut take_pages);
            let content = PartContent::Pages { pages: take_pages(pages), dictionary };
            parts.push(Part { values: extent.values.clone(), content });
        }
        Self { column_type: column.column_type, parts }
    }

    /// The ids of `rows`, if this is a window of the id column.
    pub fn read_ids(&self, layout: &FileLayout, rows: &Range<u32>) -> Result<Ids> {
        let value_type = self.column_type.value_type;
        let mut ids = Ids::new(if value_type.is_number() { IdType::Int64 } else { IdType::String });
        for positions in layout.positions.iterate_ranges(rows) {
            let values = layout.ids.get_values(&positions);
            self.visit_plain(&values, |plain| ids.extend_from_plain(value_type, plain))?;
        }
        Ok(ids)
    }

    /// The vectors of `rows`, if this is a window of the vector column.
    pub fn read_vectors(&self, layout: &FileLayout, rows: &Range<u32>) -> Result<Vec<f32>> {
        let mut vectors = Vec::with_capacity(rows.len() * layout.vectors.values_per_row as usize);
        for values in layout.vectors.iterate_values(rows) {
            self.visit_plain(&values, |plain| {
                self.column_type.value_type.convert_floats(plain, &mut vectors);
                Ok(())
            })?;
        }
        Ok(vectors)
    }

    /// Calls `visit` with consecutive pieces of the PLAIN form of `values`.
    pub fn visit_plain(
        &self,
        values: &Range<u64>,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut visit_overlap = |plain: &[u8], plain_values: Range<u64>| {
            let overlap = intersect(&plain_values, values);
            if overlap.is_empty() {
                return Ok(());
            }
            let mut reader = ByteReader(plain);
            let value_type = self.column_type.value_type;
            value_type.read_values(&mut reader, overlap.start - plain_values.start)?;
            visit(value_type.read_values(&mut reader, overlap.end - overlap.start)?)
        };
        for part in self.parts.iter().filter(|part| !intersect(&part.values, values).is_empty()) {
            match &part.content {
                PartContent::Plain(range) => visit_overlap(&range.verify()?, part.values.clone())?,
                PartContent::Sequence { start, step } => {
                    let positions = intersect(&part.values, values);
                    let encode_id = |position| {
                        start.wrapping_add(step.wrapping_mul(position as i64)).to_le_bytes()
                    };
                    visit_overlap(
                        &positions.clone().flat_map(encode_id).collect::<Vec<_>>(),
                        positions,
                    )?;
                }
                PartContent::Pages { pages, dictionary } => {
                    let mut start = part.values.start;
                    for (count, plain) in pages.decode(self.column_type, dictionary.as_deref())? {
                        visit_overlap(plain, start..start + *count as u64)?;
                        start += *count as u64;
                    }
                }
            }
        }
        Ok(())
    }
}

impl Pages {
    fn decode(
        &self,
        column_type: ColumnType,
        dictionary: Option<&Pages>,
    ) -> Result<&[(usize, Bytes)]> {
        let decode_pages = || {
            let dictionary =
                dictionary.map(|page| page.decode_dictionary(column_type)).transpose()?;
            let mut stored = self.stored.verify()?;
            if let Some(segment) = self.segment {
                let plain = segment.decompress_values(&stored)?;
                let value_size_bytes = column_type.value_type.get_size_bytes().unwrap_or(1);
                return Ok(vec![(plain.len() / value_size_bytes, plain)]);
            }
            let mut decoded = Vec::new();
            while !stored.is_empty() {
                let header = PageHeader::parse(&stored)?;
                let page = header.open(&stored, self.codec, column_type.levels)?;
                let count =
                    if column_type.has_nulls { page.count_values()? } else { page.entry_count };
                // Validation has checked the size.
                decoded.push((
                    count,
                    page.decode_values(column_type.value_type, count, dictionary, usize::MAX)?,
                ));
                stored.advance(header.stored_size_bytes);
            }
            Ok(decoded)
        };
        self.decoded.get_or_init(decode_pages).as_deref().map_err(Clone::clone)
    }

    fn decode_dictionary(&self, column_type: ColumnType) -> Result<&Dictionary> {
        let decode_page = || {
            let stored = self.stored.verify()?;
            let page = PageHeader::parse(&stored)?.open(&stored, self.codec, column_type.levels)?;
            Dictionary::new(&page, column_type.value_type.get_format())
        };
        self.dictionary.get_or_init(decode_page).as_ref().map_err(Clone::clone)
    }
}
