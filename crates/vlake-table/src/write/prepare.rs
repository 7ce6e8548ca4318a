//! The part of a write that does not depend on a snapshot: conversion and validation.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use vlake_api::MAX_DELETE_ID_COUNT;
use vlake_catalog::{ColumnSet, DataFile, LoadPart, Operation, Snapshot};
use vlake_core::{
    CallTimer, Compute, Deadline, Error, ErrorKind, Priority, Result, RowFormat, RowId, RowIdRef,
};

use super::input::{MeasuredRows, estimate_memory_bytes};
use super::replacement::ReplacementPlan;
use super::validate::{MemoryShare, Validation};
use super::{Write, Writer};
use crate::errors::{catch_decoder_panic, convert_input_error};
use crate::read::{OpenFile, Source};
use crate::{AttributeColumns, InputRules, Reader, Residency, VectorBatch, convert_ids};

const ID_BATCH_SIZE_BYTES: usize = 1 << 20;
/// The batches that are decoded at once, to build a file index or to collect ids.
const BATCH_MEMORY_BYTES: usize = 32 << 20;

pub(super) enum PreparedWrite {
    /// Needs no staged object.
    Operation(Operation),
    Rows(PreparedRows),
    Replacement(Box<ReplacementPlan>),
}

impl PreparedWrite {
    pub fn count_rows(&self) -> u64 {
        match self {
            Self::Operation(operation) => operation.count_rows(),
            Self::Rows(rows) => rows.file.row_count.into(),
            Self::Replacement(plan) => plan.files.iter().map(|it| u64::from(it.row_count)).sum(),
        }
    }
}

pub(super) struct PreparedRows {
    /// Without a path and a file index, which depend on the snapshot.
    pub file: DataFile,
    pub content: Bytes,
    pub index: Option<Bytes>,
    /// The ids of an upsert.
    pub replaced_ids: Option<Arc<[RowId]>>,
    pub load_part: Option<LoadPart>,
    _memory: MemoryShare,
}

impl Writer {
    /// Makes the checks of `write` on its own content, and returns the number of rows that it adds.
    pub async fn validate_write(
        &self,
        head: &Snapshot,
        mut write: Write,
        skips_null_vectors: bool,
    ) -> Result<u64> {
        if let Write::ChangeFiles(change) = &mut write {
            change.is_dry_run = true;
        }
        let timer = CallTimer::new(Deadline::NONE);
        Ok(self.prepare_write(&timer, head, write, skips_null_vectors).await?.count_rows())
    }

    pub(super) async fn prepare_write(
        &self,
        timer: &CallTimer,
        head: &Snapshot,
        write: Write,
        skips_null_vectors: bool,
    ) -> Result<PreparedWrite> {
        let (settings, options) = (head.get_settings().clone(), self.options.clone());
        let mut rules = InputRules { options, skips_null_vectors, ..InputRules::new(settings) };
        let mut columns = head.get_columns().clone();
        let is_upsert = matches!(write, Write::Upsert { .. });
        Ok(match write {
            Write::Append { format, content } | Write::Upsert { format, content } => {
                let size_bytes = content.len();
                rules.attribute_columns = AttributeColumns::new(head);
                // A compressed body says little about the cost of decoding it.
                let decode = |priority| {
                    timer.run_as_work(
                        self.prepare_rows(priority, &rules, format, content, is_upsert),
                    )
                };
                let is_serving = self.environment.get_search_activity().is_serving();
                let rows = self.cpu_queue.run_in_turn(size_bytes, is_serving, decode).await;
                let rows = rows.map_err(convert_input_error)?;
                let file = remove_known_columns(rows.file, &mut columns);
                head.check_attribute_types(&columns)?;
                PreparedWrite::Rows(PreparedRows { file, ..rows })
            }
            Write::ChangeFiles(change) => {
                // A registered file is never held in memory, so it may have any size.
                rules.options.max_decoded_size_bytes = u64::MAX;
                self.prepare_file_change(&rules, head, change).await?
            }
            Write::Delete { mut ids } => {
                check_length("ids", ids.len(), MAX_DELETE_ID_COUNT)?;
                convert_ids(rules.settings.id_type, &mut ids, "ids")?;
                PreparedWrite::Operation(Operation::Delete { ids: ids.into() })
            }
        })
    }

    pub(super) async fn prepare_rows(
        &self,
        priority: Priority,
        rules: &InputRules,
        format: RowFormat,
        content: Bytes,
        is_upsert: bool,
    ) -> Result<PreparedRows> {
        let environment = self.environment.with_priority(priority);
        let compute = environment.get_compute();
        let mut memory = MemoryShare::for_body(&self.memory_budget);
        let content = self.convert_rows(compute, rules, format, content, &mut memory).await?;
        let base_bytes = memory.get_size_bytes();
        let validation = Validation {
            compute,
            priority: Priority::Foreground,
            rules,
            source: Source::Memory(content.clone()),
            file: DataFile { size_bytes: content.len() as u64, ..DataFile::default() },
        };
        let file = validation.run(&mut memory).await?;

        let reader = Reader::new(environment.clone(), self.store.clone(), &rules.settings);
        let measure_rows =
            |residency| reader.estimate_loaded_size_bytes(file.row_count.into(), residency);
        let id_size_bytes = Reader::estimate_id_text_bytes(&file);
        let index_size_bytes = measure_rows(Residency::Codes) + id_size_bytes;
        let needed_bytes = base_bytes
            + measure_rows(Residency::CodesAndVectors).min(BATCH_MEMORY_BYTES)
            + if is_upsert {
                file.row_count as usize * 3 * size_of::<RowId>() + id_size_bytes
            } else {
                0
            };
        // The index is held both as blocks and encoded. A write is not refused for its sake.
        let spare_bytes = self.memory_budget.get_capacity_bytes().saturating_sub(needed_bytes);
        let max_index_size_bytes = self.options.max_file_index_size_bytes.min(spare_bytes / 2);
        let has_index = (1..=max_index_size_bytes).contains(&index_size_bytes);
        if has_index || is_upsert {
            memory.grow_to(needed_bytes + if has_index { 2 * index_size_bytes } else { 0 }).await?;
        }

        let open_file = OpenFile::new(&file, Source::Memory(content.clone()))?;
        let (mut replaced_ids, mut index) = (None, None);
        if is_upsert {
            let list_ids = |batch: VectorBatch| {
                batch.iter().map(|(_, id, _)| id.into()).collect::<Vec<RowId>>()
            };
            let batches = reader.map_batches(open_file.clone(), ID_BATCH_SIZE_BYTES, list_ids)?;
            let ids = batches.try_concat().await?;
            replaced_ids =
                Some(compute.run(Priority::Foreground, || check_distinct_ids(ids)).await?);
        }
        if has_index {
            let loaded = reader.encode_file(open_file, Residency::Codes).await?;
            index = Some(compute.run(Priority::Foreground, move || loaded.encode_index()).await);
        }
        Ok(PreparedRows { file, content, index, replaced_ids, load_part: None, _memory: memory })
    }

    async fn convert_rows(
        &self,
        compute: &Compute,
        rules: &InputRules,
        format: RowFormat,
        content: Bytes,
        memory: &mut MemoryShare,
    ) -> Result<Bytes> {
        let (input, options) = (content.clone(), self.options.clone());
        let estimate = move || estimate_memory_bytes(format, &input, &options);
        memory.grow_to(compute.run(Priority::Foreground, estimate).await?).await?;
        let job_rules = rules.clone();
        let measure = move || MeasuredRows::new(&job_rules, format, content);
        let rows = compute.run(Priority::Foreground, || catch_decoder_panic(measure)).await?;
        memory.grow_to(memory.get_size_bytes() + rows.estimate_memory_bytes()).await?;
        let rules = rules.clone();
        compute.run(Priority::Foreground, move || catch_decoder_panic(|| rows.encode(&rules))).await
    }
}

/// Also adds the file's columns to `known_columns`.
pub(super) fn remove_known_columns(mut file: DataFile, known_columns: &mut ColumnSet) -> DataFile {
    if let Some(columns) = &mut file.new_columns {
        columns.retain(|column| known_columns.insert(column));
        columns.shrink_to_fit();
        file.column_set_revision = Some(known_columns.get_revision());
    }
    file
}

pub(super) fn check_length(name: &str, length: usize, max_length: usize) -> Result<()> {
    if length > max_length {
        let message = format!("{name} has more than {max_length} values");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}

fn check_distinct_ids(ids: Vec<RowId>) -> Result<Arc<[RowId]>> {
    let mut rows: Vec<u32> = (0..ids.len() as u32).collect();
    rows.sort_by_key(|&row| &ids[row as usize]);
    match rows.array_windows().find(|&&[first, second]| ids[first as usize] == ids[second as usize])
    {
        None => Ok(ids.into()),
        Some(&[first, second]) => Err(Error::invalid_argument(format!(
            "row {second}: id {} is in row {first} too, and an upsert takes each id once",
            RowIdRef::from(&ids[first as usize])
        ))),
    }
}
