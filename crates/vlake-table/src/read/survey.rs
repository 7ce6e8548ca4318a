//! Finds the attribute types to which the columns of a file of format version 1 convert. For later files,
//! validation does that.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vlake_catalog::{Column, DataFile, TableSettings};
use vlake_core::{Error, ErrorKind, MemoryBudget, Reservation, Result};

use super::{OpenFile, Reader};
use crate::attributes::FileSurvey;
use crate::errors::catch_decoder_panic;
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer, list_column_chunks};
use crate::page::{Codec, Dictionary, PageHeader, PageKind};
use crate::schema::{FileSchema, Leaf};

/// The pages of a column chunk are read in requests of this size, or of one page if that is larger.
const READ_SIZE_BYTES: u64 = 1 << 20;
/// The first attempt reserves this much for pages, which is enough with the defaults of most writers.
const INITIAL_PAGE_MEMORY_BYTES: u64 = 4 << 20;
/// Surveys take this fraction of the budget that they share with writes, unless one alone needs more.
const MEMORY_DIVISOR: usize = 4;

/// Bounds the memory of concurrent surveys.
pub struct SurveyBudget {
    share: MemoryBudget,
    shared_budget: MemoryBudget,
    max_size_bytes: usize,
}

impl SurveyBudget {
    /// A survey that runs alone may exceed `shared_budget` by `excess_size_bytes`.
    pub fn new(shared_budget: MemoryBudget, excess_size_bytes: usize) -> Self {
        let capacity_bytes = shared_budget.get_capacity_bytes();
        let share = MemoryBudget::new(capacity_bytes / MEMORY_DIVISOR);
        Self { share, shared_budget, max_size_bytes: capacity_bytes + excess_size_bytes }
    }

    async fn reserve(&self, size_bytes: usize) -> [Reservation; 2] {
        [self.share.reserve(size_bytes).await, self.shared_budget.reserve(size_bytes).await]
    }
}

enum Attempt<T> {
    Complete(T),
    /// The pages need this many bytes, which is more than the attempt had for them.
    NeedsMemory(usize),
}

struct ChunkSurvey {
    survey: FileSurvey,
    leaf_index: usize,
    leaf: Leaf,
    codec: Codec,
    dictionary: Option<Dictionary>,
    /// The pages that are not surveyed yet.
    range: Range<u64>,
    /// What the attempt has reserved for pages.
    memory_bytes: usize,
    dictionary_memory_bytes: usize,
}

impl ChunkSurvey {
    /// Surveys the whole pages at the start of `content`. Returns the size of the next read.
    fn add_pages(&mut self, mut content: Bytes) -> Result<Attempt<u64>> {
        let held_bytes = content.len();
        while !content.is_empty() {
            let header = PageHeader::parse(&content)?;
            if header.stored_size_bytes as u64 > self.range.end - self.range.start {
                return Err(Error::corrupt("page extends past its column chunk"));
            }
            // A dictionary keeps the buffer of its read.
            let page_bytes =
                held_bytes.max(header.stored_size_bytes) + header.estimate_memory_bytes(self.codec);
            if self.dictionary_memory_bytes + page_bytes > self.memory_bytes {
                return Ok(Attempt::NeedsMemory(self.dictionary_memory_bytes + page_bytes));
            }
            if header.stored_size_bytes > content.len() {
                return Ok(Attempt::Complete(READ_SIZE_BYTES.max(header.stored_size_bytes as u64)));
            }
            let page = header.open(&content, self.codec, self.leaf.levels)?;
            if header.kind == PageKind::Dictionary {
                self.dictionary = Some(Dictionary::new(&page, self.leaf.format)?);
                self.dictionary_memory_bytes = page_bytes;
            }
            let dictionary = self.dictionary.as_ref();
            self.survey.add_page(self.leaf_index, (&header, &page), dictionary, 0, None)?;
            self.range.start += header.stored_size_bytes as u64;
            content = content.slice(header.stored_size_bytes..);
            // The next header may be cut off.
            if PageHeader::parse(&content).is_err() {
                break;
            }
        }
        Ok(Attempt::Complete(READ_SIZE_BYTES))
    }
}

impl Reader {
    /// As [`Self::list_columns`], within `budget`.
    pub async fn survey_footer(
        &self,
        file: &DataFile,
        budget: &SurveyBudget,
    ) -> Result<Vec<Column>> {
        let _reservation = budget.reserve(self.estimate_footer_memory_bytes(file)?).await;
        self.list_columns(file).await
    }

    fn estimate_footer_memory_bytes(&self, file: &DataFile) -> Result<usize> {
        let layout = &self.open_file(file)?.layout;
        // A read covers whole blocks.
        Ok(FOOTER_EXPANSION_FACTOR * (layout.footer.end - layout.footer.start) as usize
            + file.size_bytes.min(2 * layout.blocks.max_size_bytes) as usize)
    }

    /// As [`Self::list_columns`], but reads the values of each column that can be an attribute. Fails
    /// with damage only if the file differs from the one that was committed, and with `TooLarge` if a page
    /// exceeds `budget`.
    pub async fn survey_columns(
        &self,
        file: &DataFile,
        settings: &TableSettings,
        budget: &SurveyBudget,
    ) -> Result<Vec<Column>> {
        let base_bytes = self.estimate_footer_memory_bytes(file)?;
        let (mut needed_bytes, mut page_bytes) =
            (0, INITIAL_PAGE_MEMORY_BYTES.min(4 * file.size_bytes) as usize);
        // An attempt that needs more memory starts again, because it must hold none while it waits.
        while base_bytes + needed_bytes <= budget.max_size_bytes {
            page_bytes = page_bytes.min(budget.max_size_bytes - base_bytes);
            let _reservation = budget.reserve(base_bytes + page_bytes).await;
            match self.survey_file(file, settings, page_bytes).await? {
                Attempt::Complete(columns) => return Ok(columns),
                Attempt::NeedsMemory(size_bytes) => needed_bytes = size_bytes,
            }
            page_bytes = needed_bytes.max(2 * page_bytes);
        }
        let message = format!(
            "reading the columns of {} needs {} bytes of memory, and the node's --memory-limit \
             leaves {} for it",
            file.path,
            base_bytes + needed_bytes,
            budget.max_size_bytes
        );
        Err(Error::new(ErrorKind::TooLarge, message))
    }

    async fn survey_file(
        &self,
        file: &DataFile,
        settings: &TableSettings,
        memory_bytes: usize,
    ) -> Result<Attempt<Vec<Column>>> {
        let open_file = self.open_file(file)?;
        let footer_range = open_file.layout.footer.clone();
        let footer = open_file.fetch_range(footer_range.clone()).await?;
        let field_names = open_file.layout.get_field_names().to_vec();
        let open = move || {
            let metadata = decode_footer(&footer.verify()?)?;
            let schema = FileSchema::for_committed_file(metadata.file_metadata())
                .rename_fields(&field_names);
            let survey = FileSurvey::new(&schema, metadata.file_metadata().schema_descr());
            Ok((list_column_chunks(&metadata, footer_range.start)?.0, schema, survey))
        };
        let job = self.environment.get_compute().run(self.priority, || catch_decoder_panic(open));
        let Ok((chunks, schema, mut survey)) = job.await else {
            // This also reports a damaged footer.
            return self.list_columns(file).await.map(Attempt::Complete);
        };
        for chunk in chunks {
            let (leaf_index, name) = (chunk.leaf_index, schema.get_column_name(chunk.leaf_index));
            if name == settings.id_column {
                survey.skip_leaf(leaf_index);
            } else if name != settings.vector_column {
                let (leaf, codec, range) = (schema.leaves[leaf_index], chunk.codec, chunk.range);
                let chunk = ChunkSurvey {
                    survey,
                    leaf_index,
                    leaf,
                    codec,
                    dictionary: None,
                    range,
                    memory_bytes,
                    dictionary_memory_bytes: 0,
                };
                survey = match self.survey_chunk(&open_file, chunk).await? {
                    Attempt::Complete(survey) => survey,
                    Attempt::NeedsMemory(size_bytes) => {
                        return Ok(Attempt::NeedsMemory(size_bytes));
                    }
                };
            }
        }
        Ok(Attempt::Complete(survey.finish(file).0))
    }

    async fn survey_chunk(
        &self,
        file: &Arc<OpenFile>,
        mut chunk: ChunkSurvey,
    ) -> Result<Attempt<FileSurvey>> {
        let mut read_size_bytes = READ_SIZE_BYTES;
        while !chunk.range.is_empty() && chunk.survey.needs_values(chunk.leaf_index) {
            let Range { start, end } = chunk.range;
            let fetched = file.fetch_range(start..end.min(start + read_size_bytes)).await?;
            let add_pages = move || {
                let content = fetched.verify()?;
                // Release 0.1.0 did not decode the other columns. One that is malformed converts to no type.
                let attempt = catch_decoder_panic(|| chunk.add_pages(content));
                if attempt.is_err() {
                    chunk.survey.skip_leaf(chunk.leaf_index);
                }
                Ok((chunk, attempt.unwrap_or(Attempt::Complete(0))))
            };
            let job = self.environment.get_compute().run(self.priority, add_pages);
            (chunk, read_size_bytes) = match job.await.map_err(|error| file.add_context(error))? {
                (chunk, Attempt::Complete(size_bytes)) => (chunk, size_bytes),
                (_, Attempt::NeedsMemory(size_bytes)) => {
                    return Ok(Attempt::NeedsMemory(size_bytes));
                }
            };
        }
        Ok(Attempt::Complete(chunk.survey))
    }
}
