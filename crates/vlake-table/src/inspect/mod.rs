//! Validation of a Parquet file in one sequential pass, which also produces its layout.
//!
//! Every row's id and vector is checked. The pages of the other columns are checked as far as
//! their decompression.

mod column;
mod footer;
mod page_map;
mod rows;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::schema::types::SchemaDescPtr;
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::{Error, Result};

use crate::TableOptions;
use crate::errors::create_limit_error;
use crate::layout::{FileLayout, LAYOUT_FORMAT};
use crate::page::{Codec, ColumnType, MaxLevels, PageHeader, ValueType};
use column::ColumnInspector;
use footer::ColumnChunk;
pub(crate) use footer::{get_chunk_range, locate_footer};
use page_map::PageMapBuilder;
use rows::RowChecker;
pub use rows::validate_vector;
pub(crate) use rows::{add_row_context, create_length_error, create_null_value_error};

/// A page header can hold the smallest and the largest value of its page.
const MAX_PAGE_HEADER_SIZE_BYTES: usize = 16 << 20;

/// Does no I/O: the caller passes the file's bytes in order.
pub(crate) struct Inspector {
    schema: SchemaDescPtr,
    row_count: u32,
    footer: Range<u64>,
    chunks: VecDeque<ColumnChunk>,
    ids: ColumnInspector,
    vectors: ColumnInspector,
    page_maps: PageMapBuilder,
    block_size_bytes: usize,
    checksums: Vec<[u8; 4]>,
    /// The bytes that were passed and are not yet inspected, from `buffer_offset` on.
    buffer: Bytes,
    buffer_offset: u64,
    options: TableOptions,
    /// The sum of the decompressed sizes of the other columns' pages.
    other_size_bytes: u64,
}

/// What the inspector needs to go on.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// At least this many further bytes of the file.
    pub input_size_bytes: usize,
    /// The memory that decoding the next page takes.
    pub memory_bytes: usize,
}

impl Inspector {
    /// `footer_content` is the `footer` range of the file. Messages number the rows from
    /// `first_row`.
    pub fn new(
        settings: &TableSettings,
        options: &TableOptions,
        footer: Range<u64>,
        footer_content: &[u8],
        first_row: u64,
    ) -> Result<Self> {
        let metadata = footer::decode_footer(footer_content)?;
        let (chunks, row_count) = footer::list_column_chunks(&metadata, footer.start)?;
        let schema = metadata.file_metadata().schema_descr_ptr();
        let (id_column, vector_column, list_definition_level) = if row_count == 0 {
            // Writers give the columns of an empty data frame arbitrary types.
            let create_column =
                |value_type| (0, ColumnType { value_type, levels: MaxLevels::default() });
            (create_column(ValueType::Int64), create_column(ValueType::Float32), 0)
        } else {
            let id_column = footer::find_id_column(&schema, settings)?;
            let vector_column = footer::find_vector_column(&schema, settings)?;
            let level = schema.column(vector_column.0).repeated_ancestor_def_level();
            (id_column, vector_column, level as u32)
        };
        let value_size_bytes = vector_column.1.value_type.get_size_bytes().unwrap_or(0);
        options.check_decoded_size(
            u64::from(row_count) * (settings.dimension * value_size_bytes) as u64,
        )?;
        let block_size_bytes = options.get_block_size_bytes(footer.end);
        let id_checker = RowChecker::Ids { id_type: settings.id_type, first_row };
        let vector_checker = RowChecker::for_vectors(settings, first_row, list_definition_level);
        let create_inspector = |column, values_per_row, checker| {
            ColumnInspector::new(column, values_per_row, checker, block_size_bytes / 2)
        };
        Ok(Self {
            schema,
            row_count,
            footer,
            chunks: chunks.into(),
            ids: create_inspector(id_column, 1, id_checker),
            vectors: create_inspector(vector_column, settings.dimension, vector_checker),
            block_size_bytes,
            checksums: Vec::new(),
            page_maps: PageMapBuilder::new(2 * block_size_bytes as u64),
            buffer: Bytes::new(),
            buffer_offset: 0,
            options: options.clone(),
            other_size_bytes: 0,
        })
    }

    pub fn get_block_size_bytes(&self) -> usize {
        self.block_size_bytes
    }

    /// Takes the next whole blocks of the file, or its end, and inspects the complete pages that
    /// need at most `memory_bytes`. Returns `None` once all pages are inspected.
    pub fn inspect(&mut self, input: Bytes, memory_bytes: usize) -> Result<Option<Demand>> {
        let blocks = input.chunks(self.block_size_bytes);
        self.checksums.extend(blocks.map(|block| crc32fast::hash(block).to_le_bytes()));
        if self.buffer.is_empty() {
            self.buffer = input;
        } else if !input.is_empty() {
            self.buffer = [std::mem::take(&mut self.buffer), input].concat().into();
        }
        while let Some(chunk) = self.chunks.pop_front() {
            let demand = self.inspect_chunk(&chunk, memory_bytes).map_err(|error| {
                let name = self.schema.get_column_root(chunk.column_index).name();
                error.with_context(format_args!("column {name:?}"))
            })?;
            if demand.is_some() {
                self.chunks.push_front(chunk);
                return Ok(demand);
            }
        }
        self.buffer = Bytes::new();
        Ok(None)
    }

    fn inspect_chunk(
        &mut self,
        chunk: &ColumnChunk,
        memory_bytes: usize,
    ) -> Result<Option<Demand>> {
        self.discard_input(chunk.range.start.saturating_sub(self.buffer_offset));
        while self.buffer_offset < chunk.range.end {
            let remaining_size_bytes = (chunk.range.end - self.buffer_offset) as usize;
            let available = &self.buffer[..self.buffer.len().min(remaining_size_bytes)];
            let header = match PageHeader::parse(available) {
                Ok(header) => header,
                Err(_)
                    if available.len() < remaining_size_bytes.min(MAX_PAGE_HEADER_SIZE_BYTES) =>
                {
                    return Ok(Some(Demand { input_size_bytes: 1, memory_bytes: 0 }));
                }
                Err(error) => return Err(error),
            };
            if header.stored_size_bytes > remaining_size_bytes {
                return Err(Error::corrupt("page extends past its column chunk"));
            }
            let demand = Demand {
                input_size_bytes: header.stored_size_bytes.saturating_sub(available.len()),
                memory_bytes: self.estimate_page_memory_bytes(chunk, &header)?,
            };
            if demand.input_size_bytes > 0 || demand.memory_bytes > memory_bytes {
                return Ok(Some(demand));
            }
            self.inspect_page(chunk, &header)?;
            self.discard_input(header.stored_size_bytes as u64);
        }
        self.page_maps.finish_chunk();
        if let Some(column) = self.get_column(chunk) {
            column.finish_chunk(chunk)?;
        }
        Ok(None)
    }

    fn estimate_page_memory_bytes(
        &mut self,
        chunk: &ColumnChunk,
        header: &PageHeader,
    ) -> Result<usize> {
        let size_bytes = header.decompressed_size_bytes.max(header.stored_size_bytes);
        if size_bytes > self.options.max_page_size_bytes {
            return Err(create_limit_error(
                "a page",
                size_bytes as u64,
                self.options.max_page_size_bytes as u64,
            ));
        }
        let is_compressed = chunk.codec != Codec::Uncompressed;
        let value_size_bytes = match self.get_column(chunk) {
            Some(column) if !header.is_plain() => {
                column.layout.column_type.value_type.get_size_bytes().unwrap_or(64)
            }
            _ => 0,
        };
        Ok(header.stored_size_bytes
            + if is_compressed { header.decompressed_size_bytes } else { header.stored_size_bytes }
            + (header.value_count * value_size_bytes).min(self.options.max_page_size_bytes))
    }

    fn inspect_page(&mut self, chunk: &ColumnChunk, header: &PageHeader) -> Result<()> {
        let stored = self.buffer.slice(..header.stored_size_bytes);
        let (offset, max_size_bytes) = (self.buffer_offset, self.options.max_page_size_bytes);
        let levels = self.schema.column(chunk.column_index).as_ref().into();
        let page = header.open(&stored, chunk.codec, levels)?;
        self.page_maps.add_page(chunk, header, &page, offset)?;
        if let Some(column) = self.get_column(chunk) {
            column.inspect_page(header, &page, offset, chunk.codec, max_size_bytes)?;
        } else {
            self.other_size_bytes += header.decompressed_size_bytes as u64;
        }
        let size_bytes =
            self.ids.decoded_size_bytes + self.vectors.decoded_size_bytes + self.other_size_bytes;
        self.options.check_decoded_size(size_bytes)
    }

    fn get_column(&mut self, chunk: &ColumnChunk) -> Option<&mut ColumnInspector> {
        let columns = [&mut self.ids, &mut self.vectors];
        columns.into_iter().find(|column| column.column_index == chunk.column_index)
    }

    fn discard_input(&mut self, size_bytes: u64) {
        let size_bytes = size_bytes.min(self.buffer.len() as u64);
        self.buffer.advance(size_bytes as usize);
        self.buffer_offset += size_bytes;
    }

    /// Describes the file, all of which was passed to [`Self::inspect`].
    pub fn finish(self, path: Arc<str>, size_bytes: u64) -> DataFile {
        let block_size_bytes = self.block_size_bytes as u64;
        assert!(self.chunks.is_empty());
        assert_eq!(self.checksums.len() as u64, size_bytes.div_ceil(block_size_bytes));
        let layout = LAYOUT_FORMAT.encode(&FileLayout {
            block_size_bytes,
            checksums: self.checksums,
            footer: self.footer,
            ids: self.ids.layout,
            vectors: self.vectors.layout,
            page_maps: self.page_maps.finish(),
        });
        DataFile { path, size_bytes, row_count: self.row_count, layout, ..Default::default() }
    }
}
