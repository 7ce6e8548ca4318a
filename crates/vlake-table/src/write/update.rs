//! Stages the changed copies of the rows of an update, in batches of bounded memory.

mod row_order;

use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_api::ColumnValues;
use vlake_catalog::{DataFile, DeletionVectors, RowPosition, Snapshot, Table};
use vlake_core::{Error, ErrorKind, FileId, MemoryBudget, Priority, Result, RowFormat};

use super::prepare::{PreparedRows, remove_known_columns};
use super::registered_sources::{add_registered_sources, encode_sources};
use super::updated_file::{NewValues, UpdatedRows, encode_updated_rows, group_parts};
use super::{ColumnTypes, Writer};
use crate::errors::{catch_decoder_panic, convert_input_error};
use crate::json_arrays::{estimate_element_bytes, parse_members};
use crate::read::{OpenFile, Source, StoredRows};
use crate::{AttributeColumns, ColumnBudgets, ColumnRead, InputRules};

/// About the stored size of the rows of a batch, which become one file if they have one schema.
const MAX_BATCH_SIZE_BYTES: usize = 8 << 20;
/// A batch is at most this fraction of the memory for writes.
const BATCH_MEMORY_DIVISOR: usize = 64;
/// A value is held with its levels, in a buffer that doubles, and in the new file.
const DECODED_SIZE_FACTOR: usize = 10;
/// Even a digit or a null takes 8 bytes in its array, and as many in the new file.
const MIN_VALUE_SIZE_BYTES: usize = 4;
/// The pages of a file that are fetched and decompressed at once, unless they are unusually large.
const PAGE_MEMORY_BYTES: usize = 8 << 20;
const MAX_BATCH_FILE_COUNT: usize = 1024;
const CONCURRENT_BATCH_COUNT: usize = 4;
const CONCURRENT_FILE_COUNT: usize = 16;
/// A larger update runs at background priority.
const MAX_FOREGROUND_VALUE_COUNT: u64 = 1 << 18;

/// The new values of some columns.
pub struct Assignment {
    pub columns: Arc<[String]>,
    pub column_types: ColumnTypes,
    pub values: AssignedValues,
}

pub enum AssignedValues {
    Shared(NewValues),
    /// Ordered by position.
    ByRow(Vec<(RowPosition, NewValues)>),
}

/// The names and the values of a JSON object, by name. Returns `None` for other JSON.
pub fn parse_new_values(object: &ColumnValues) -> Option<Vec<(String, Option<&str>)>> {
    let mut members = parse_members(object.get_text())?;
    members.sort_by(|left, right| left.0.cmp(&right.0));
    Some(members)
}

/// A staged file of changed rows.
pub struct StagedCopy {
    pub file: DataFile,
    /// The rows that it copies, in its order.
    pub sources: Vec<(FileId, RoaringBitmap)>,
}

struct SourceRows {
    file_id: FileId,
    file: DataFile,
    rows: RoaringBitmap,
}

#[derive(Default)]
struct Batch {
    sources: Vec<SourceRows>,
    size_bytes: usize,
}

impl Batch {
    fn count_rows(&self) -> u64 {
        self.sources.iter().map(|source| source.rows.len()).sum()
    }

    /// Moves the second half of the rows into the result.
    fn split_off_half(&mut self) -> Self {
        let (mut row_count, mut sources) = (self.count_rows() / 2, Vec::new());
        while let Some(last) = self.sources.last_mut().filter(|_| row_count > 0) {
            let kept_row_count = last.rows.len().saturating_sub(row_count);
            let mut rows = last.rows.clone();
            rows.remove_smallest(kept_row_count);
            last.rows -= &rows;
            row_count -= rows.len();
            sources.push(SourceRows { file_id: last.file_id, file: last.file.clone(), rows });
            self.sources.pop_if(|last| last.rows.is_empty());
        }
        sources.reverse();
        self.size_bytes /= 2;
        Self { sources, size_bytes: self.size_bytes }
    }
}

struct Staging<'a> {
    writer: &'a Writer,
    table: &'a Table,
    head: &'a Snapshot,
    assignment: &'a Assignment,
    rules: Arc<InputRules>,
    priority: Priority,
    sends_hints: bool,
}

impl Writer {
    /// Stages a copy of each of `rows`, which are live in `head`, with the values of `assignment`.
    pub async fn stage_updated_rows(
        &self,
        table: &Table,
        head: &Snapshot,
        rows: DeletionVectors,
        assignment: &Assignment,
        sends_hints: bool,
    ) -> Result<Vec<StagedCopy>> {
        let (settings, options) = (head.get_settings().clone(), self.options.clone());
        let value_count =
            rows.values().map(RoaringBitmap::len).sum::<u64>() * settings.dimension as u64;
        let priority = if value_count > MAX_FOREGROUND_VALUE_COUNT {
            Priority::Background
        } else {
            Priority::Foreground
        };
        let attribute_columns = AttributeColumns::new(head);
        let rules = Arc::new(InputRules {
            options,
            attribute_columns,
            is_copy: true,
            ..InputRules::new(settings)
        });
        let staging =
            &Staging { writer: self, table, head, assignment, rules, priority, sends_hints };
        let rows = Box::pin(self.order_rows(head, rows)).await?;
        let (mut rows, mut copies) = (rows.into_iter().peekable(), Vec::new());
        while rows.peek().is_some() {
            let read_record = |(file_id, rows)| async move {
                Result::<_>::Ok(SourceRows { file_id, file: head.get_file(file_id).await?, rows })
            };
            let page = stream::iter(Vec::from_iter(rows.by_ref().take(MAX_BATCH_FILE_COUNT)));
            let sources =
                page.map(read_record).buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
            let batches =
                stream::iter(staging.split_sources(sources)).map(|it| staging.stage_batch(it));
            copies.extend(batches.buffered(CONCURRENT_BATCH_COUNT).try_concat().await?);
        }
        Ok(copies)
    }
}

impl Staging<'_> {
    fn split_sources(&self, sources: Vec<SourceRows>) -> Vec<Batch> {
        let capacity_bytes = self.writer.memory_budget.get_capacity_bytes();
        let max_size_bytes = MAX_BATCH_SIZE_BYTES.min(capacity_bytes / BATCH_MEMORY_DIVISOR);
        let (mut batches, mut batch) = (Vec::new(), Batch::default());
        for SourceRows { file_id, file, rows } in sources {
            let stored_size_bytes = (file.size_bytes / u64::from(file.row_count)) as usize;
            let row_size_bytes =
                stored_size_bytes.max(self.rules.settings.dimension * size_of::<f32>());
            let mut rows = rows.iter().peekable();
            while rows.peek().is_some() {
                let mut part = RoaringBitmap::new();
                while batch.size_bytes < max_size_bytes
                    && let Some(row) = rows.next()
                {
                    let values = self.get_values(file_id, row).iterate_texts();
                    let measure = |text: &str| {
                        let element_bytes = estimate_element_bytes(text) / DECODED_SIZE_FACTOR;
                        MIN_VALUE_SIZE_BYTES.max(text.len() + element_bytes)
                    };
                    let sizes = values.map(|text| measure(text.unwrap_or_default()));
                    batch.size_bytes += row_size_bytes + sizes.sum::<usize>();
                    part.insert(row);
                }
                batch.sources.push(SourceRows { file_id, file: file.clone(), rows: part });
                if batch.size_bytes >= max_size_bytes {
                    batches.push(std::mem::take(&mut batch));
                }
            }
        }
        batches.extend((!batch.sources.is_empty()).then_some(batch));
        batches
    }

    fn get_values(&self, file_id: FileId, row: u32) -> &NewValues {
        match &self.assignment.values {
            AssignedValues::Shared(values) => values,
            AssignedValues::ByRow(values) => {
                let index = values.binary_search_by_key(&RowPosition { file_id, row }, |it| it.0);
                &values[index.expect("each selected row has values")].1
            }
        }
    }

    /// Divides a batch whose decoded values exceed the node's memory.
    async fn stage_batch(&self, batch: Batch) -> Result<Vec<StagedCopy>> {
        let (mut batches, mut copies) = (vec![batch], Vec::new());
        while let Some(mut batch) = batches.pop() {
            match self.stage_whole_batch(&batch).await {
                Err(error) if error.kind() == ErrorKind::TooLarge && batch.count_rows() > 1 => {
                    let second_half = batch.split_off_half();
                    batches.extend([second_half, batch]);
                }
                batch_copies => copies.extend(batch_copies?),
            }
        }
        Ok(copies)
    }

    async fn stage_whole_batch(&self, batch: &Batch) -> Result<Vec<StagedCopy>> {
        let Writer { memory_budget, environment, .. } = self.writer;
        let max_bytes = memory_budget.get_capacity_bytes();
        let page_bytes =
            batch.sources.iter().take(CONCURRENT_FILE_COUNT).map(|source| {
                (4 * source.file.size_bytes as usize + (1 << 20)).min(PAGE_MEMORY_BYTES)
            });
        let mut memory_bytes = DECODED_SIZE_FACTOR * batch.size_bytes + page_bytes.sum::<usize>();
        let mut concurrency = CONCURRENT_FILE_COUNT;
        // Only the pages tell their decoded size, so a read that lacks memory starts again with more.
        let (parts, _reservations) = loop {
            memory_bytes = memory_bytes.min(max_bytes);
            let reservations = memory_budget.reserve_background(memory_bytes).await;
            let budget = &MemoryBudget::new(memory_bytes);
            let reads =
                (0..batch.sources.len()).map(|it| self.read_source(&batch.sources[it], budget));
            match stream::iter(Vec::from_iter(reads))
                .buffered(concurrency)
                .try_collect::<Vec<_>>()
                .await
            {
                Err(error)
                    if error.kind() == ErrorKind::TooLarge
                        && (memory_bytes < max_bytes || concurrency > 1) =>
                {
                    (memory_bytes, concurrency) = (4 * memory_bytes, 1);
                }
                parts => break (parts?, reservations),
            }
        };
        let (rules, head, columns) =
            (self.rules.clone(), self.head.clone(), self.assignment.columns.clone());
        let column_types = self.assignment.column_types.clone();
        let encode = move || {
            let encode_group = |indexes: Vec<usize>| {
                let group = Vec::from_iter(indexes.iter().map(|index| &parts[*index]));
                Ok((
                    indexes,
                    encode_updated_rows(&rules, &head, (&columns, &column_types), &group)?,
                ))
            };
            group_parts(&rules, &parts).into_iter().map(encode_group).collect::<Result<Vec<_>>>()
        };
        let contents =
            environment.get_compute().run(self.priority, || catch_decoder_panic(encode)).await?;
        let stage = |(indexes, content): (Vec<usize>, _)| async move {
            let file = self.stage_content(content).await?;
            let (mut copy, mut first_row) = (StagedCopy { file, sources: Vec::new() }, 0);
            let mut sources = DeletionVectors::new();
            for index in indexes {
                let SourceRows { file_id, file, rows } = &batch.sources[index];
                add_registered_sources(&mut sources, first_row, (*file_id, file), rows)?;
                copy.sources.push((*file_id, rows.clone()));
                first_row += rows.len() as u32;
            }
            copy.file.registered_sources = encode_sources(&sources);
            Ok(copy)
        };
        let stagings = Vec::from_iter(contents.into_iter().map(stage));
        stream::iter(stagings).buffered(CONCURRENT_FILE_COUNT).try_collect().await
    }

    async fn read_source(&self, source: &SourceRows, budget: &MemoryBudget) -> Result<UpdatedRows> {
        let SourceRows { file_id, file, rows } = source;
        let reader = self.writer.create_reader(self.head).with_priority(self.priority);
        let open_file = OpenFile::new(file, Source::Store(reader.get_store().clone()))?;
        let (compute, rows) = (self.writer.environment.get_compute(), Vec::from_iter(rows));
        let columns = (&*self.rules.settings.vector_column, self.assignment.columns.clone());
        let stored =
            StoredRows::read((compute, self.priority), &open_file, rows.clone(), columns, budget)
                .await?;
        let mut values =
            Vec::from_iter(rows.iter().map(|row| self.get_values(*file_id, *row).clone()));
        if !stored.implicit_columns.is_empty() {
            let budgets = ColumnBudgets { results: budget.clone(), overflow: budget.clone() };
            let read = ColumnRead::from_names(self.head, &stored.implicit_columns, budgets, 0);
            let objects = reader.read_columns(file, &rows, &read, |_| ready(Ok(()))).await?;
            for (values, object) in values.iter_mut().zip(objects) {
                let members = parse_new_values(&object)
                    .ok_or_else(|| Error::internal("a row is no object"))?;
                *values =
                    values.iterate_texts().chain(members.into_iter().map(|it| it.1)).collect();
            }
        }
        Ok(UpdatedRows { stored, values })
    }

    async fn stage_content(&self, content: bytes::Bytes) -> Result<DataFile> {
        let Self { writer, table, head, rules, priority, .. } = self;
        let rows = writer.prepare_rows(*priority, rules, RowFormat::Parquet, content, false).await;
        let mut rows: PreparedRows = rows.map_err(convert_input_error)?;
        let mut columns = head.get_columns().clone();
        rows.file = remove_known_columns(std::mem::take(&mut rows.file), &mut columns);
        head.check_attribute_types(&columns)?;
        writer.stage_rows(table, head, &rows, self.sends_hints, true).await
    }
}
