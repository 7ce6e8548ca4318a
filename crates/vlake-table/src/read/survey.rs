//! Finds the attribute types to which the columns of a file of format version 1 convert. For later files,
//! validation does that.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vlake_catalog::{Column, DataFile, TableSettings};
use vlake_core::{Error, Result};

use super::{OpenFile, Reader};
use crate::attributes::FileSurvey;
use crate::errors::catch_decoder_panic;
use crate::inspect::{decode_footer, list_column_chunks};
use crate::page::{Codec, Dictionary, PageHeader, PageKind};
use crate::schema::{FileSchema, Leaf};

/// The pages of a column chunk are read in requests of this size, or of one page if that is larger.
const READ_SIZE_BYTES: u64 = 1 << 20;

struct ChunkSurvey {
    survey: FileSurvey,
    leaf_index: usize,
    leaf: Leaf,
    codec: Codec,
    dictionary: Option<Dictionary>,
    /// The pages that are not surveyed yet.
    range: Range<u64>,
}

impl ChunkSurvey {
    /// Surveys the whole pages at the start of `content`. Returns the size of the next read.
    fn add_pages(&mut self, mut content: Bytes) -> Result<u64> {
        while !content.is_empty() {
            let header = PageHeader::parse(&content)?;
            if header.stored_size_bytes as u64 > self.range.end - self.range.start {
                return Err(Error::corrupt("page extends past its column chunk"));
            }
            if header.stored_size_bytes > content.len() {
                return Ok(READ_SIZE_BYTES.max(header.stored_size_bytes as u64));
            }
            let page = header.open(&content, self.codec, self.leaf.levels)?;
            if header.kind == PageKind::Dictionary {
                self.dictionary = Some(Dictionary::new(&page, self.leaf.format)?);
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
        Ok(READ_SIZE_BYTES)
    }
}

impl Reader {
    /// As [`Self::list_columns`], but reads the values of each column that can be an attribute. Fails
    /// with damage only if the file differs from the one that was committed.
    pub async fn survey_columns(
        &self,
        file: &DataFile,
        settings: &TableSettings,
    ) -> Result<Vec<Column>> {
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
            return self.list_columns(file).await;
        };
        for chunk in chunks {
            let (leaf_index, name) = (chunk.leaf_index, schema.get_column_name(chunk.leaf_index));
            if name == settings.id_column {
                survey.skip_leaf(leaf_index);
            } else if name != settings.vector_column {
                let (leaf, codec, range) = (schema.leaves[leaf_index], chunk.codec, chunk.range);
                let chunk =
                    ChunkSurvey { survey, leaf_index, leaf, codec, dictionary: None, range };
                survey = self.survey_chunk(&open_file, chunk).await?;
            }
        }
        Ok(survey.finish(file).0)
    }

    async fn survey_chunk(
        &self,
        file: &Arc<OpenFile>,
        mut chunk: ChunkSurvey,
    ) -> Result<FileSurvey> {
        let mut read_size_bytes = READ_SIZE_BYTES;
        while !chunk.range.is_empty() && chunk.survey.needs_values(chunk.leaf_index) {
            let Range { start, end } = chunk.range;
            let fetched = file.fetch_range(start..end.min(start + read_size_bytes)).await?;
            let add_pages = move || {
                let content = fetched.verify()?;
                // Release 0.1.0 did not decode the other columns. One that is malformed converts to no type.
                let next_size_bytes = catch_decoder_panic(|| chunk.add_pages(content));
                if next_size_bytes.is_err() {
                    chunk.survey.skip_leaf(chunk.leaf_index);
                }
                Ok((chunk, next_size_bytes.unwrap_or(0)))
            };
            let job = self.environment.get_compute().run(self.priority, add_pages);
            (chunk, read_size_bytes) = job.await.map_err(|error| file.add_context(error))?;
        }
        Ok(chunk.survey)
    }
}
