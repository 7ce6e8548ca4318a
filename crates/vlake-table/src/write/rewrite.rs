//! Replaces data files by copies without their deleted rows. Only a purge does this.

mod page_plan;
mod stored_file;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{
    DataFile, DeletionVectors, ObjectKind, Receipt, Replacement, RowOrigins, RowPosition, Snapshot,
    Table,
};
use vlake_core::{Deadline, Error, ErrorKind, FileId, MemoryBudget, Priority, Result};

use self::page_plan::PagePlan;
use self::stored_file::StoredFile;
use super::prepare::{PreparedWrite, remove_known_columns};
use super::registered_sources::{add_registered_sources, encode_sources};
use super::replacement::ReplacementPlan;
use super::validate::{MemoryShare, Validation};
use super::{ParquetSplitter, WriteGate, Writer};
use crate::errors::{add_file_context, catch_decoder_panic};
use crate::inspect::{FOOTER_EXPANSION_FACTOR, decode_footer};
use crate::layout::FileLayout;
use crate::page::has_field;
use crate::read::{OpenFile, Source};
use crate::schema::{Extension, FileSchema, has_foreign_dictionary, has_foreign_metadata};
use crate::{InputRules, RowPositions};

/// A larger file becomes several copies, which bounds the memory of its decoded values.
const MAX_COPY_SIZE_BYTES: usize = 32 << 20;
/// A copy is held as values with their levels, as a column chunk and as a file.
const COPY_MEMORY_FACTOR: usize = 6;
/// A call takes at most this fraction of the memory for writes, unless the pages of one file need more. Half
/// of that is for the copies.
const MEMORY_DIVISOR: usize = 2;
/// The decompressed pages of a file leave this fraction of the memory for writes to other requests.
const SPARE_MEMORY_DIVISOR: usize = 4;
const CONCURRENT_FILE_COUNT: usize = 8;
/// The Thrift field ids of `row_groups.columns.meta_data.key_value_metadata`, which the library skips.
const CHUNK_METADATA_PATH: [i16; 4] = [4, 1, 3, 8];

/// A file, with all of its rows that a snapshot has deleted.
pub struct PurgedFile {
    pub id: FileId,
    pub record: DataFile,
    pub deleted_rows: RoaringBitmap,
}

impl Writer {
    /// Whether the file may hold values that none of its rows has, so that a purge must copy it even if
    /// it has no deleted row. A copy has the parameters of the extension types too, so this fails with
    /// `InvalidArgument` for opaque ones, unless `keeps_extension_parameters`.
    pub async fn may_hold_foreign_values(
        &self,
        record: &DataFile,
        keeps_extension_parameters: bool,
    ) -> Result<bool> {
        let file = OpenFile::new(record, Source::Store(self.store.clone()))?;
        let range = file.layout.footer.clone();
        let memory_bytes = FOOTER_EXPANSION_FACTOR * (range.end - range.start) as usize;
        let _reservation =
            self.memory_budget.reserve(file.measure_request(&range) + memory_bytes).await;
        let footer = file.fetch_range(range).await?;
        let inspect_footer = move || {
            let footer = footer.verify()?;
            let metadata = decode_footer(&footer)?;
            let schema = FileSchema::for_committed_file(metadata.file_metadata());
            let opaque_column = schema.columns.iter().find_map(|(name, node)| {
                let extension = node.find_extension(Extension::has_opaque_parameters)?;
                Some((name.clone(), extension.name.clone()))
            });
            let has_foreign_values = has_foreign_metadata(metadata.file_metadata())
                || has_foreign_dictionary(&metadata)
                || has_field(&footer, &CHUNK_METADATA_PATH)?;
            Ok((has_foreign_values, opaque_column))
        };
        let compute = self.environment.get_compute();
        let result =
            compute.run(Priority::Background, || catch_decoder_panic(inspect_footer)).await;
        match result.map_err(|error| file.add_context(error))? {
            (_, Some((column, extension))) if !keeps_extension_parameters => {
                Err(Error::invalid_argument(format!(
                    "column {column:?} of {} has the extension type {extension:?}, whose parameters a \
                     purge can neither inspect nor erase. If they hold values of deleted rows, first \
                     upsert the other rows with the storage type. Then, or if they hold none, run \
                     `vlake purge TABLE --keep-extension-parameters` (keep_extension_parameters)",
                    record.path
                )))
            }
            (has_foreign_values, _) => Ok(has_foreign_values),
        }
    }

    /// Replaces `files` of `head` in one commit. Rows that are deleted meanwhile stay deleted. Fails
    /// with `Conflict` if another write has replaced one of them, and with `Fenced`.
    pub async fn rewrite_files(
        &self,
        table: &Table,
        head: &Snapshot,
        files: Vec<PurgedFile>,
        gate: &dyn WriteGate,
    ) -> Result<Receipt> {
        let _lease = table.hold_fence(head);
        let share = &MemoryBudget::new(self.memory_budget.get_capacity_bytes() / MEMORY_DIVISOR);
        let copies = stream::iter(0..files.len()).map(|it| self.copy_file(head, &files[it], share));
        let copies = copies.buffered(CONCURRENT_FILE_COUNT).try_concat().await?;
        let (removed_files, deleted_rows): (BTreeMap<_, _>, BTreeMap<_, _>) =
            files.into_iter().map(|it| ((it.id, it.record), (it.id, it.deleted_rows))).unzip();
        let mut plan = ReplacementPlan::new(copies, false, removed_files, Replacement::default());
        plan.omitted_rows = Some(deleted_rows.clone());
        plan.set_checked_snapshot(head, deleted_rows);
        let (operation, prepared) =
            (plan.create_operation(), PreparedWrite::Replacement(Box::new(plan)));
        let permit = loop {
            gate.announce_replacement(head);
            match gate.admit_commit(table, head, prepared.count_rows()).await {
                Err(error) if error.kind() == ErrorKind::Overloaded => {}
                permit => break permit?,
            }
        };
        let write = (operation, prepared, None);
        Box::pin(self.commit_write(table, head.clone(), write, None, permit, Deadline::NONE)).await
    }

    /// The copies are staged under `head`, whose deleted rows they lack.
    async fn copy_file(
        &self,
        head: &Snapshot,
        file: &PurgedFile,
        share: &MemoryBudget,
    ) -> Result<Vec<DataFile>> {
        let PurgedFile { id, record, deleted_rows } = file;
        if deleted_rows.len() == u64::from(record.row_count) {
            return Ok(Vec::new());
        }
        let open_file = OpenFile::new(record, Source::Store(self.store.clone()))?;
        let (capacity_bytes, share_bytes) =
            (self.memory_budget.get_capacity_bytes(), share.get_capacity_bytes());
        let copy_size_bytes = MAX_COPY_SIZE_BYTES.min(share_bytes / 2 / COPY_MEMORY_FACTOR);
        let copy_memory_bytes = COPY_MEMORY_FACTOR * copy_size_bytes;
        let is_streamed = copy_memory_bytes + record.size_bytes as usize > share_bytes;
        let page_bytes = measure_largest_page(&open_file.layout);
        if is_streamed && page_bytes > capacity_bytes {
            let message = format!(
                "a page of {:?} needs {page_bytes} bytes, but the node's memory limit leaves \
                 {capacity_bytes} for writes: send the purge to a larger node",
                record.path
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        let compute_memory_bytes = |open_page_bytes: usize| match is_streamed {
            true => (copy_memory_bytes + page_bytes.max(open_page_bytes)).max(share_bytes),
            false => copy_memory_bytes + open_page_bytes + record.size_bytes as usize,
        };

        let (settings, options) = (head.get_settings().clone(), self.options.clone());
        let rules = Arc::new(InputRules { options, is_copy: true, ..InputRules::new(settings) });
        let start = if is_streamed { open_file.layout.footer.start } else { 0 };
        // Only the open file tells the size of its pages. If they need more memory, it is opened again,
        // because a task that waits while it holds a reservation can deadlock.
        let (mut memory_bytes, mut known_plan) = (compute_memory_bytes(0), None);
        let max_reserved_bytes =
            memory_bytes.max(capacity_bytes - capacity_bytes / SPARE_MEMORY_DIVISOR);
        let (splitter, stored_file, _reservations) = loop {
            let reservations = (
                share.reserve(memory_bytes).await,
                self.memory_budget.reserve(memory_bytes.min(max_reserved_bytes)).await,
            );
            let stored_file = StoredFile::open(open_file.clone(), start..record.size_bytes).await?;
            let (rules, reader) = (rules.clone(), stored_file.clone());
            let open = move || {
                let splitter = ParquetSplitter::new(&rules, reader.clone(), &[], copy_size_bytes)?;
                let read_plan = || {
                    PagePlan::read(
                        &reader,
                        splitter.get_metadata(),
                        copy_size_bytes,
                        capacity_bytes,
                    )
                };
                Ok((known_plan.map_or_else(|| catch_decoder_panic(read_plan), Ok)?, splitter))
            };
            let opened = self.run_splitter(is_streamed, open).await?;
            let (plan, splitter) = opened.map_err(|error| {
                add_file_context(stored_file.explain_error(error), &record.path)
            })?;
            let needed_bytes = compute_memory_bytes(plan.memory_bytes);
            if needed_bytes <= memory_bytes {
                break (splitter.recode_chunks(plan.recodings), stored_file, reservations);
            }
            (memory_bytes, known_plan) = (needed_bytes, Some(plan));
        };
        let positions = RowPositions::from_file(record)?.list_hidden_positions(deleted_rows);
        let mut splitter = splitter.omit_rows(positions);
        let add_path = |error| add_file_context(stored_file.explain_error(error), &record.path);
        let mut copies = Vec::new();
        loop {
            let piece;
            (piece, splitter) =
                self.run_splitter(is_streamed, move || (splitter.next(), splitter)).await?;
            let Some((_, content)) = piece.transpose().map_err(add_path)? else { break };
            copies.push(self.stage_copy(head, &rules, content).await.map_err(add_path)?);
        }
        let (mut row_count, mut kept_rows) =
            (0, (0..record.row_count).filter(|row| !deleted_rows.contains(*row)));
        for copy in &mut copies {
            if record.registered_sources.is_some() {
                let rows = kept_rows.by_ref().take(copy.row_count as usize).collect();
                let mut sources = DeletionVectors::new();
                add_registered_sources(&mut sources, 0, (*id, record), &rows)?;
                copy.registered_sources = encode_sources(&sources);
            }
            // The origins of a file that vlake wrote are consecutive, so those of its copies fit in them.
            let start = record.find_origin(RowPosition { file_id: *id, row: row_count });
            copy.origins = Some(Arc::new(RowOrigins::from_start(start)));
            row_count += copy.row_count;
        }
        if u64::from(row_count) + deleted_rows.len() != u64::from(record.row_count) {
            return Err(add_path(Error::internal(format!("its copies have {row_count} rows"))));
        }
        Ok(copies)
    }

    /// The splitter of a streamed file waits for the store, which no compute thread may do.
    async fn run_splitter<T: Send + 'static>(
        &self,
        is_streamed: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        if !is_streamed {
            return Ok(self.environment.get_compute().run(Priority::Background, job).await);
        }
        let output = tokio::task::spawn_blocking(job).await;
        output.map_err(|error| Error::internal("the copy of a file has failed").with_source(error))
    }

    async fn stage_copy(
        &self,
        head: &Snapshot,
        rules: &InputRules,
        content: Bytes,
    ) -> Result<DataFile> {
        let path = head.create_staged_path(ObjectKind::DataFile);
        let validation = Validation {
            compute: self.environment.get_compute(),
            priority: Priority::Background,
            rules,
            source: Source::Memory(content.clone()),
            file: DataFile { path, size_bytes: content.len() as u64, ..DataFile::default() },
        };
        // The caller's reservation covers this, and a second one could wait for the first.
        let budget = MemoryBudget::new(self.memory_budget.get_capacity_bytes());
        let file = validation.run(&mut MemoryShare::new(&budget)).await?;
        self.store.put_and_confirm(&file.path, content).await?;
        Ok(remove_known_columns(file, &mut head.get_columns().clone()))
    }
}

/// The memory of the largest page that `layout` describes.
fn measure_largest_page(layout: &FileLayout) -> usize {
    let pages = layout.page_maps.iter().flat_map(|map| &map.pages);
    let sizes = pages.map(|page| page.size_bytes as usize);
    sizes.fold(layout.vectors.get_max_pages_memory_bytes(), usize::max)
}
