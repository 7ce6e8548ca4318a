//! Validation of a Parquet file in one sequential pass, which also produces its layout.
//!
//! Every value of every column is decoded, so a file that passes can be read in every way.

mod annotations;
mod chunk;
mod column;
mod exclusion;
mod footer;
mod rows;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::{Error, Result};

use crate::attributes::FileSurvey;
use crate::blocks::BlockHasher;
use crate::errors::create_limit_error;
use crate::layout::{FileLayout, PageMap};
use crate::page::{Dictionary, PageHeader};
use crate::schema::{FileSchema, Leaf, LeafType};
use crate::{AttributeColumns, LakeFile, RowPositions, TableOptions};
use chunk::ChunkInspector;
use column::ColumnInspector;
use footer::ColumnChunk;
pub(crate) use footer::{
    FOOTER_EXPANSION_FACTOR, decode_footer, get_chunk_range, list_column_chunks, locate_footer,
    reject_concatenation,
};
pub use rows::validate_vector;
pub(crate) use rows::{
    add_row_context, create_length_error, create_null_value_error, create_null_vector_error,
};

/// A page header can hold the smallest and the largest value of its page.
const MAX_PAGE_HEADER_SIZE_BYTES: usize = 16 << 20;

/// Everything but the rows that decides whether a write accepts them.
#[derive(Clone)]
pub struct InputRules {
    pub settings: TableSettings,
    pub options: TableOptions,
    pub attribute_columns: AttributeColumns,
    /// Leaves out the rows whose vector is null, in place of refusing them.
    pub skips_null_vectors: bool,
    /// Refuses a file whose columns all have field ids, because it may belong to a lake table.
    pub rejects_field_ids: bool,
    /// Messages number the rows from this one.
    pub first_row: u64,
    /// For a file that a sync registers.
    pub lake_file: Option<Arc<LakeFile>>,
    /// For the copy of a committed file. Release 0.1.0 has accepted any names and values in the columns
    /// other than the id and the vector.
    pub is_copy: bool,
}

impl InputRules {
    /// The rules of an ordinary append.
    pub fn new(settings: TableSettings) -> Self {
        Self {
            settings,
            options: TableOptions::default(),
            attribute_columns: AttributeColumns::default(),
            skips_null_vectors: false,
            rejects_field_ids: false,
            first_row: 0,
            lake_file: None,
            is_copy: false,
        }
    }

    fn get_excluded_positions(&self) -> Option<&RoaringBitmap> {
        self.lake_file.as_ref().map(|file| &file.excluded_positions).filter(|it| !it.is_empty())
    }
}

/// Does no I/O: the caller passes the file's bytes in order.
pub(crate) struct Inspector {
    schema: FileSchema,
    position_count: u32,
    footer: Range<u64>,
    chunks: VecDeque<ColumnChunk>,
    /// For the first of `chunks`.
    chunk_inspector: ChunkInspector,
    ids: ColumnInspector,
    vectors: ColumnInspector,
    page_maps: Vec<PageMap>,
    survey: FileSurvey,
    /// Has the bytes before `buffer`.
    blocks: BlockHasher,
    /// Whether the last page holds neither ids nor vectors.
    is_after_other_column: bool,
    /// The bytes that were passed and are not yet inspected.
    buffer: Bytes,
    rules: InputRules,
    /// The sum of the decoded sizes of the other columns' pages.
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
    /// `footer_content` is the `footer` range of the file.
    pub fn new(rules: &InputRules, footer: Range<u64>, footer_content: &[u8]) -> Result<Self> {
        let metadata = decode_footer(footer_content)?;
        let (chunks, position_count) = list_column_chunks(&metadata, footer.start)?;
        reject_concatenation(&metadata, &footer)?;
        if rules.rejects_field_ids {
            crate::lake_table::reject_field_ids(metadata.file_metadata().schema_descr())?;
        }
        let field_names = rules.lake_file.as_ref().map_or(&[][..], |file| &file.field_names);
        let schema = FileSchema::parse(metadata.file_metadata())?.rename_fields(field_names);
        if !rules.is_copy && rules.lake_file.is_none() {
            crate::write::reject_prefixed_columns(&schema)?;
        }
        let options = &rules.options;
        let block_size_bytes = options.get_block_size_bytes(footer.end);
        let [ids, vectors] =
            footer::create_column_inspectors(&schema, rules, position_count, block_size_bytes / 2)?;
        let ColumnInspector { layout, .. } = &vectors;
        let value_size_bytes = layout.column_type.value_type.get_size_bytes().unwrap_or(0) as u64;
        options
            .check_decoded_size(layout.get_values(&(0..position_count)).end * value_size_bytes)?;
        let mut survey = FileSurvey::new(&schema, metadata.file_metadata().schema_descr());
        ids.leaf_index.inspect(|&index| survey.skip_leaf(index));
        Ok(Self {
            survey,
            schema,
            position_count,
            footer,
            chunks: chunks.into(),
            chunk_inspector: ChunkInspector::default(),
            ids,
            vectors,
            page_maps: Vec::new(),
            blocks: BlockHasher::new(block_size_bytes as u64, options.get_min_read_saving_bytes()),
            is_after_other_column: false,
            buffer: Bytes::new(),
            rules: rules.clone(),
            other_size_bytes: 0,
        })
    }

    /// Takes the next bytes of the file, and inspects the complete pages that need at most
    /// `memory_bytes`. Returns `None` once all pages are inspected.
    pub fn inspect(&mut self, input: Bytes, memory_bytes: usize) -> Result<Option<Demand>> {
        if self.buffer.is_empty() {
            self.buffer = input;
        } else if !input.is_empty() {
            self.buffer = [std::mem::take(&mut self.buffer), input].concat().into();
        }
        while let Some(chunk) = self.chunks.front().cloned() {
            let demand = self.inspect_chunk(&chunk, memory_bytes);
            if let Some(demand) = demand.map_err(|error| self.add_column_context(error))? {
                return Ok(Some(demand));
            }
            self.chunks.pop_front();
        }
        self.discard_input(self.footer.start);
        if self.blocks.get_offset() == self.footer.start {
            self.blocks.cut_block(self.footer.end - self.footer.start);
        }
        self.discard_input(u64::MAX);
        Ok(None)
    }

    /// Names the column whose page is next.
    pub fn add_column_context(&self, error: Error) -> Error {
        let Some(chunk) = self.chunks.front() else { return error };
        error.with_context(format_args!(
            "column {:?}",
            self.schema.get_column_name(chunk.leaf_index)
        ))
    }

    fn inspect_chunk(
        &mut self,
        chunk: &ColumnChunk,
        memory_bytes: usize,
    ) -> Result<Option<Demand>> {
        self.discard_input(chunk.range.start);
        while self.blocks.get_offset() < chunk.range.end {
            let remaining_size_bytes = (chunk.range.end - self.blocks.get_offset()) as usize;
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
        }
        if let Some(column) = select_column([&mut self.ids, &mut self.vectors], chunk) {
            column.finish_chunk()?;
        }
        let map = std::mem::take(&mut self.chunk_inspector).finish(chunk)?;
        let mean_page_bytes = (chunk.range.end - chunk.range.start) / map.pages.len().max(1) as u64;
        if chunk.range.end - chunk.range.start - mean_page_bytes
            >= self.rules.options.get_min_read_saving_bytes()
        {
            self.page_maps.push(map);
        }
        Ok(None)
    }

    fn estimate_page_memory_bytes(
        &mut self,
        chunk: &ColumnChunk,
        header: &PageHeader,
    ) -> Result<usize> {
        let size_bytes = header.decompressed_size_bytes.max(header.stored_size_bytes);
        let max_size_bytes = self.rules.options.max_page_size_bytes;
        let plain_size_bytes = match select_column([&mut self.ids, &mut self.vectors], chunk) {
            // Index nodes and scans decode these pages too.
            Some(_) if size_bytes > max_size_bytes => {
                return Err(create_limit_error("a page", size_bytes as u64, max_size_bytes as u64));
            }
            Some(column) if !header.is_plain() => {
                let value_type = column.layout.column_type.value_type;
                max_size_bytes.min(header.entry_count * value_type.get_size_bytes().unwrap_or(64))
            }
            _ => 0,
        };
        self.rules.options.check_decoded_size(size_bytes.max(header.entry_count) as u64)?;
        let dictionary = self.chunk_inspector.dictionary.as_ref();
        // The input is copied once if it arrives in parts.
        Ok(header.stored_size_bytes
            + header.estimate_memory_bytes(chunk.codec).max(header.stored_size_bytes)
            + plain_size_bytes
            + dictionary.map_or(0, Dictionary::get_memory_bytes))
    }

    fn inspect_page(&mut self, chunk: &ColumnChunk, header: &PageHeader) -> Result<()> {
        let (offset, leaf) = (self.blocks.get_offset(), &self.schema.leaves[chunk.leaf_index]);
        let page = header.open(&self.buffer, chunk.codec, leaf.levels)?;
        self.chunk_inspector.add_page(leaf, header, &page, offset)?;
        let column = select_column([&mut self.ids, &mut self.vectors], chunk);
        let is_other_column = column.is_none();
        if let Some(column) = column {
            let dictionary = self.chunk_inspector.dictionary.as_ref();
            let max_size_bytes = self.rules.options.max_page_size_bytes;
            column.inspect_page(
                header,
                &page,
                (&self.buffer, offset),
                chunk.codec,
                dictionary,
                max_size_bytes,
            )?;
        } else {
            let excluded = self.rules.get_excluded_positions();
            let leaf_type = if self.rules.is_copy { LeafType::Binary } else { leaf.leaf_type };
            let leaf = &Leaf { leaf_type, ..*leaf };
            let size_bytes =
                self.chunk_inspector.check_values(chunk, leaf, (header, &page), excluded)?;
            let memory_bytes = header.stored_size_bytes + header.estimate_memory_bytes(chunk.codec);
            let dictionary = self.chunk_inspector.dictionary.as_ref();
            self.survey.add_page(
                chunk.leaf_index,
                (header, &page),
                dictionary,
                memory_bytes,
                excluded,
            )?;
            self.other_size_bytes +=
                size_bytes.max(header.decompressed_size_bytes.max(header.entry_count) as u64);
        }
        if std::mem::replace(&mut self.is_after_other_column, is_other_column) || is_other_column {
            self.blocks.cut_block(header.stored_size_bytes as u64);
        }
        self.discard_input(offset + header.stored_size_bytes as u64);
        let size_bytes =
            self.ids.decoded_size_bytes + self.vectors.decoded_size_bytes + self.other_size_bytes;
        self.rules.options.check_decoded_size(size_bytes)
    }

    /// Hashes and drops the buffered bytes before the file offset `end`.
    fn discard_input(&mut self, end: u64) {
        let size_bytes = end.saturating_sub(self.blocks.get_offset()).min(self.buffer.len() as u64);
        self.blocks.add_bytes(&self.buffer[..size_bytes as usize]);
        self.buffer.advance(size_bytes as usize);
    }

    /// Completes the record of `file`, all of which was passed to [`Self::inspect`]. All its columns
    /// count as new.
    pub fn finish(mut self, file: DataFile) -> DataFile {
        assert!(self.chunks.is_empty());
        assert_eq!(self.blocks.get_offset(), file.size_bytes);
        let positions = match self.vectors.leaf_index {
            None if self.position_count > 0 => RowPositions::skip_all(self.position_count),
            _ => self.vectors.checker.take_positions(),
        };
        let skipped_row_count = positions.get_skipped_count();
        let row_count = self.position_count - skipped_row_count;
        let mut vectors = self.vectors.finish(row_count);
        vectors.column_type.has_nulls = skipped_row_count > 0;
        let (columns, attribute_sizes) = self.survey.finish(&file);
        let layout = FileLayout {
            blocks: self.blocks.finish(),
            footer: self.footer,
            ids: self.ids.finish(self.position_count),
            vectors,
            page_maps: self.page_maps,
            positions,
            attribute_sizes,
            lake_file: self.rules.lake_file.map(|file| Arc::unwrap_or_clone(file).into()),
        };
        let (layout, new_columns) = (layout.encode(), Some(columns));
        DataFile { row_count, skipped_row_count, layout, new_columns, ..file }
    }
}

fn select_column<'a>(
    columns: [&'a mut ColumnInspector; 2],
    chunk: &ColumnChunk,
) -> Option<&'a mut ColumnInspector> {
    columns.into_iter().find(|column| column.leaf_index == Some(chunk.leaf_index))
}
