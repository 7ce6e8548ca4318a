//! The checks on the pages of any column chunk, which show that a point read can decode each of its
//! rows. They also record which rows each page holds.

use roaring::RoaringBitmap;
use vlake_core::{Error, Result};

use super::footer::ColumnChunk;
use crate::layout::{MappedPage, PageMap};
use crate::page::{Dictionary, Page, PageHeader, PageKind};
use crate::schema::Leaf;

#[derive(Default)]
pub(super) struct ChunkInspector {
    pub dictionary: Option<Dictionary>,
    map: PageMap,
    row_count: u64,
}

impl ChunkInspector {
    /// Checks the page's place in the chunk and its repetition levels.
    pub fn add_page(
        &mut self,
        leaf: &Leaf,
        header: &PageHeader,
        page: &Page,
        offset: u64,
    ) -> Result<()> {
        if header.kind == PageKind::Dictionary {
            if self.dictionary.is_some() || !self.map.pages.is_empty() {
                return Err(Error::corrupt(
                    "a dictionary page is not the first of its column chunk",
                ));
            }
            self.dictionary = Some(Dictionary::new(page, leaf.format)?);
        }
        if self.map.pages.is_empty() {
            self.map.offset = offset;
            if !header.has_rows() {
                return Ok(());
            }
        }
        let (row_count, is_continuation) =
            if header.has_rows() { page.count_rows()? } else { (0, true) };
        if is_continuation && self.row_count == 0 && page.entry_count > 0 {
            return Err(Error::corrupt("column chunk does not start with a row"));
        }
        self.row_count += row_count as u64;
        let size_bytes = header.stored_size_bytes as u32;
        self.map.pages.push(MappedPage {
            size_bytes,
            row_count: row_count as u32,
            is_continuation,
        });
        if page.has_dictionary_indexes() {
            self.map.dictionary_page_end = self.map.pages.len();
        }
        Ok(())
    }

    /// Decodes and checks every value. Returns the size of the page's values, without repeats of
    /// the dictionary's.
    pub fn check_values(
        &self,
        chunk: &ColumnChunk,
        leaf: &Leaf,
        (header, page): (&PageHeader, &Page),
        excluded_positions: Option<&RoaringBitmap>,
    ) -> Result<u64> {
        let value_count = match header.kind {
            PageKind::Dictionary => page.entry_count,
            PageKind::DataV1 | PageKind::DataV2 => page.count_values()?,
            PageKind::Index => 0,
        };
        let (mut size_bytes, is_checked) = (0, page.has_dictionary_indexes());
        // With excluded rows, only the data pages tell which values of the dictionary count.
        let mut included_flags = None;
        if let Some(excluded) = excluded_positions.filter(|_| header.has_rows()) {
            let page_start = self.row_count - page.count_rows()?.0 as u64;
            let positions =
                page.decode_value_positions(chunk.rows.start.wrapping_add(page_start as u32))?;
            included_flags = Some(positions.map(|position| !excluded.contains(position)));
        }
        page.visit_values(leaf.format, value_count, self.dictionary.as_ref(), |value, count| {
            if let Some(flags) = &mut included_flags
                && flags.take(count).filter(|is_included| *is_included).count() > 0
            {
                leaf.leaf_type.check_value(value)?;
            }
            if is_checked {
                return Ok(());
            }
            size_bytes += value.len() as u64;
            if size_bytes > u32::MAX.into() {
                return Err(Error::corrupt("page decodes to more than 4 GiB"));
            }
            if excluded_positions.is_some() { Ok(()) } else { leaf.leaf_type.check_value(value) }
        })?;
        Ok(size_bytes)
    }

    pub fn finish(self, chunk: &ColumnChunk) -> Result<PageMap> {
        if self.row_count != chunk.rows.len() as u64 {
            return Err(Error::corrupt("pages do not hold the rows that the footer declares"));
        }
        Ok(self.map)
    }
}
