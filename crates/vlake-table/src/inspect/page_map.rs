//! Records which rows each page holds, so that a point read of any column fetches only its page.

use vlake_core::Result;

use super::footer::ColumnChunk;
use crate::layout::PageMap;
use crate::page::{Page, PageHeader};

pub(super) struct PageMapBuilder {
    /// A smaller chunk is read whole.
    min_chunk_size_bytes: u64,
    /// `None` once a row of the current chunk has spanned two pages.
    current: Option<PageMap>,
    finished: Vec<PageMap>,
}

impl PageMapBuilder {
    pub fn new(min_chunk_size_bytes: u64) -> Self {
        Self { min_chunk_size_bytes, current: Some(PageMap::default()), finished: Vec::new() }
    }

    pub fn add_page(
        &mut self,
        chunk: &ColumnChunk,
        header: &PageHeader,
        page: &Page,
        offset: u64,
    ) -> Result<()> {
        let is_large = chunk.range.end - chunk.range.start >= self.min_chunk_size_bytes;
        let Some(map) = self.current.as_mut().filter(|_| is_large) else { return Ok(()) };
        if map.pages.is_empty() {
            map.offset = offset;
            if !header.has_rows() {
                return Ok(());
            }
        }
        let (mut row_count, mut starts_row) = (page.value_count, true);
        if header.has_rows() && page.levels.repetition > 0 {
            (row_count, starts_row) = (0, false);
            page.visit_row_starts(page.value_count, |index| {
                starts_row |= index == 0;
                row_count += 1;
                Ok(())
            })?;
        }
        if header.has_rows() && starts_row {
            map.pages.push((header.stored_size_bytes as u32, row_count as u32));
        } else {
            self.current = None;
        }
        Ok(())
    }

    pub fn finish_chunk(&mut self) {
        let map = self.current.replace(PageMap::default());
        self.finished.extend(map.filter(|map| map.pages.len() > 1));
    }

    pub fn finish(self) -> Vec<PageMap> {
        self.finished
    }
}
