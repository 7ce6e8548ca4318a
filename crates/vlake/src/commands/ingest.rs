//! `ingest`. A large input takes several commits, so all of it is validated before the first.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::channel::mpsc;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt};
use tokio::task::spawn_blocking;
use vlake_catalog::TableSettings;
use vlake_client::{AttributeType, Client, ErrorCode, TableStatus};
use vlake_table::{InputRules, RowCounts};

use super::Command;
use super::bulk::{BulkArguments, get_error_code};
use super::load_appender::{LoadAppender, check_load_key, format_batch_key, is_key_used};
use super::load_record::{KeyState, Load, LoadInput, LoadRecord, compute_content_hash};
use super::output::{Output, create_progress_bar};
use crate::input::{
    AttributeTypes, Batch, FileFormat, IdSource, InputFile, check_distinct_ids, open_dataset,
    retype_partitions,
};

const VALIDATION_CONCURRENCY: usize = 8;

#[derive(Args)]
pub struct Ingest {
    /// The table's name
    table: String,
    /// Parquet, .npy or JSON Lines files, directories to search for *.parquet, or - for standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also hide every older row that has one of the ids
    #[arg(long)]
    upsert: bool,
    /// Number the rows of .npy files from this id. The default on an empty table is 0
    #[arg(long, allow_negative_numbers = true)]
    first_id: Option<i64>,
    /// The ids of the rows of .npy files, one on each line
    #[arg(long, value_name = "FILE", conflicts_with = "first_id")]
    ids_file: Option<PathBuf>,
    /// Running the same command with the same key within 24 hours commits only what is missing
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    bulk: BulkArguments,
}

/// All rows to ingest.
#[derive(Clone)]
struct Input {
    files: Arc<[InputFile]>,
    rules: InputRules,
    ids: IdSource,
    batch_size_bytes: usize,
}

/// The result of the validation of all batches.
#[derive(Default)]
struct InputSummary {
    row_counts: RowCounts,
    /// In the order of the commits.
    batch_hashes: Vec<u128>,
    size_bytes: usize,
    /// Whether the type of an attribute depends on which batch commits first.
    is_order_dependent: bool,
    /// After the commits.
    attribute_types: BTreeMap<String, AttributeType>,
}

impl Command for Ingest {
    async fn run(mut self, client: &Client, output: Output) -> Result<()> {
        let client = &self.bulk.configure_client(client);
        let table = client.get_table_status(&self.table).await?;
        let files: Arc<[InputFile]> = open_dataset(&self.files, &table)?.into();
        let mut input = Input {
            ids: self.select_ids(&table, &files)?,
            files,
            rules: InputRules {
                skips_null_vectors: self.bulk.skip_null_vectors,
                rejects_field_ids: !self.bulk.allow_field_ids,
                ..InputRules::new(get_settings(&table))
            },
            batch_size_bytes: self.bulk.get_batch_size_bytes(),
        };
        let input_summary =
            input.prepare_batches(&table, self.upsert).await.context("nothing was committed")?;
        let RowCounts { accepted: row_count, skipped: skipped_row_count } =
            input_summary.row_counts;
        if let Some(key) = &self.idempotency_key {
            check_load_key(key, input_summary.batch_hashes.len())?;
        }
        // Of two batches with one id, the later one must commit later.
        if self.upsert || input_summary.is_order_dependent {
            self.bulk.concurrency = NonZero::<usize>::MIN;
        }
        // The validation may have taken long.
        let table = client.get_table_status(&self.table).await?;
        let load_input = LoadInput {
            paths: input.files.iter().filter_map(InputFile::find_canonical_path).collect(),
            batch_hashes: input_summary.batch_hashes.clone(),
        };
        let (key, mut record) = self.select_key(client, &table, &input, &load_input).await?;
        let load_hash = load_input.compute_hash();
        // The default of --first-id applies only while the table is empty.
        let has_default_ids = self.find_file_without_ids(&input.files).is_some();
        let id_flag = if has_default_ids { " --first-id 0" } else { "" };
        let resume_flags = format!("--idempotency-key {key}{id_flag}");
        if input_summary.size_bytes > input.batch_size_bytes
            || input_summary.batch_hashes.len() > self.bulk.concurrency.get()
        {
            eprintln!("if this load stops, it resumes on any machine with {resume_flags}");
        }

        let writer = client.start_load(&table, if self.upsert { 0 } else { row_count }).await;
        let bar = create_progress_bar("commit", row_count);
        let load = async {
            let writer = writer?;
            let appender = LoadAppender::new(&writer, &table, &key, load_hash, self.upsert);
            if self.upsert && row_count > 0 {
                appender.fence_loads(client).await?;
            }
            if !self.upsert && self.idempotency_key.is_some() {
                let concurrency = self.bulk.concurrency.get();
                appender.check_unbound_key(concurrency, || input.stream_requests()).await?;
            }
            let commit_batch = async |(index, batch): (usize, Result<Batch>)| {
                let batch = batch?;
                let response = match index {
                    // Only a key that is bound to all batches shows that the default ids are this load's.
                    0 if self.idempotency_key.is_some() && has_default_ids => {
                        appender.bind_key(&batch).await?
                    }
                    0 => appender.append_first_batch(&batch, || input.stream_requests()).await?,
                    _ => appender.append_batch(index, &batch).await?,
                };
                bar.inc(response.row_count);
                Ok(response)
            };
            let commits = input.stream_requests().enumerate().map(&commit_batch);
            let summary = self.bulk.run_commits(&table, commits, 1).await?;
            bar.finish_and_clear();
            summary.finish(&writer, &self.table).await
        };
        let summary = load.await.map_err(|error| {
            let advice = match get_error_code(&error) {
                Some(ErrorCode::IdempotencyKeyReused) => {
                    // A new record would attribute the commits of the other load to this input.
                    let is_unused = |it: &mut LoadRecord| it.unfinished_load.is_none() && bar.position() == 0;
                    record.take_if(is_unused).map(LoadRecord::remove);
                    let id_advice = if has_default_ids { " and --first-id 0" } else { "" };
                    format!(
                        "the key belongs to other rows or another --batch-size: finish that load with its \
                         own input{id_advice}, or pass --upsert without the key to load each id once"
                    )
                }
                _ => format!("to resume, add {resume_flags}"),
            };
            error.context(format!("stopped after {} of {row_count} rows; {advice}", bar.position()))
        })?;
        let mut value = serde_json::to_value(&summary)?;
        value["skipped_row_count"] = skipped_row_count.into();
        let result = output.print(&value, |_| {
            let text =
                format!("committed {} rows in snapshot {}", summary.row_count, summary.snapshot);
            match skipped_row_count {
                0 => text,
                _ => format!("{text}, and skipped {skipped_row_count} with a null vector"),
            }
        });
        record.map(LoadRecord::remove).transpose()?;
        // This load has completed the stopped ones whose files it includes.
        for record in LoadRecord::list_overlapping(&table, &load_input) {
            if record.unfinished_load.as_ref().is_some_and(|it| it.input.is_subset(&load_input)) {
                record.remove()?;
            }
        }
        result
    }
}

impl Ingest {
    fn has_id_flag(&self) -> bool {
        self.first_id.is_some() || self.ids_file.is_some()
    }

    /// A file whose rows are numbered from 0 by default.
    fn find_file_without_ids<'a>(&self, files: &'a [InputFile]) -> Option<&'a InputFile> {
        files.iter().find(|file| file.format == FileFormat::Npy && !self.has_id_flag())
    }

    fn select_ids(&self, table: &TableStatus, files: &[InputFile]) -> Result<IdSource> {
        let has_npy = files.iter().any(|file| file.format == FileFormat::Npy);
        ensure!(has_npy || !self.has_id_flag(), "--first-id and --ids-file need a .npy file");
        if let Some(path) = &self.ids_file {
            let ids = InputFile::open(path)?.read_ids(table.id_type)?.into();
            return Ok(IdSource::Listed { ids, next_index: 0 });
        }
        Ok(IdSource::Consecutive { next_id: self.first_id.unwrap_or(0) })
    }

    /// Fails if ids that count from 0 could be those of other rows.
    fn check_default_ids(&self, table: &TableStatus, files: &[InputFile]) -> Result<()> {
        let Some(InputFile { name, .. }) = self.find_file_without_ids(files) else { return Ok(()) };
        let row_count = table.row_count + table.pending_row_count;
        let cause = match files.iter().find(|file| file.format != FileFormat::Npy) {
            _ if row_count > 0 => format!("table {} has {row_count} rows already", table.name),
            Some(file) => format!("{} has its own", file.name),
            None => return Ok(()),
        };
        bail!("{name} holds no ids, and {cause}: pass --first-id or --ids-file")
    }

    /// Also fails if a stopped load with other batches may have committed some of these rows.
    async fn check_new_load(
        &self,
        client: &Client,
        table: &TableStatus,
        input: &Input,
        load_input: &LoadInput,
        recorded_key: Option<&str>,
    ) -> Result<()> {
        if let Err(error) = self.check_default_ids(table, &input.files) {
            // The rows may be those of this load. A key that belongs to other rows commits nothing.
            let Some(key) = &self.idempotency_key else { return Err(error) };
            ensure!(is_key_used(client, &table.name, &format_batch_key(key, 0)).await?, error);
            if let Some(batch) = pin!(input.stream_requests()).try_next().await? {
                let appender =
                    LoadAppender::new(client, table, key, load_input.compute_hash(), self.upsert);
                ensure!(!appender.is_load_hash_ignored(&batch).await?, error);
            }
        }
        if self.upsert {
            return self.revoke_stopped_loads(client, table, load_input).await;
        }
        if self.idempotency_key.is_some() {
            return Ok(());
        }
        for record in LoadRecord::list_overlapping(table, load_input) {
            let Some(load) = &record.unfinished_load else { continue };
            // Of two loads with one key, the node accepts only one.
            if recorded_key == Some(&load.key) {
                continue;
            }
            let has_commit = match record.is_expired()? {
                true => table.snapshot != load.snapshot,
                false => !load.revoke_batch(client, &table.name, 0).await?,
            };
            ensure!(
                !has_commit,
                "an earlier run with some of these files or rows has stopped after a commit, and the \
                 input or --batch-size has changed since: finish it with its own files and \
                 --batch-size, or add --upsert to load each id once, or an unused --idempotency-key \
                 to append all rows"
            );
            record.remove()?;
        }
        Ok(())
    }

    /// A late append of a stopped load would repeat the ids of an upsert that commits before it.
    async fn revoke_stopped_loads(
        &self,
        client: &Client,
        table: &TableStatus,
        load_input: &LoadInput,
    ) -> Result<()> {
        for record in LoadRecord::list_overlapping(table, load_input) {
            if let Some(load) = &record.unfinished_load
                // Of two loads with one key, the node accepts only one.
                && self.idempotency_key.as_ref() != Some(&load.key)
                && !record.is_expired()?
                && load.revoke_missing_batches(client, &table.name).await?
            {
                record.remove()?;
            }
        }
        Ok(())
    }

    /// Returns the idempotency key, and the record that holds it until the load is complete.
    async fn select_key(
        &self,
        client: &Client,
        table: &TableStatus,
        input: &Input,
        load_input: &LoadInput,
    ) -> Result<(String, Option<LoadRecord>)> {
        let input_hash = load_input.compute_hash();
        // The repeat of an upsert adds no row twice, whatever its key.
        let mut record = (!self.upsert).then(|| LoadRecord::open(table, input_hash)).transpose();
        let recorded_key = match &record {
            Ok(Some(record)) if self.idempotency_key.is_none() => record.find_key(table)?,
            _ => None,
        };
        // A load without a commit is checked like a new one, because the table may have changed. It
        // keeps its key for a request that is still in progress.
        if let Some(key) = recorded_key {
            let load = Load { key: key.to_owned(), snapshot: 0, input: load_input.clone() };
            let key_state = load.get_key_state(client, &table.name).await?;
            if key_state == KeyState::Unused {
                self.check_new_load(client, table, input, load_input, Some(key)).await?;
            }
            // A run that has revoked the key may have stopped before it removed the record.
            if key_state != KeyState::Revoked {
                eprintln!("resuming an earlier run with these rows, which has stopped");
                return Ok((key.to_owned(), record?));
            }
        }
        self.check_new_load(client, table, input, load_input, None).await?;
        let generate_key = || format!("{:032x}", rand::random::<u128>());
        let key = self.idempotency_key.clone().unwrap_or_else(generate_key);
        let load = Load { key, snapshot: table.snapshot, input: load_input.clone() };
        if let Ok(Some(open_record)) = &mut record
            && open_record.unfinished_load.as_ref().is_none_or(|it| it.key != load.key)
            && let Err(error) = open_record.save(&load)
        {
            record = Err(error);
        }
        if let Err(error) = &record
            && self.idempotency_key.is_none()
        {
            eprintln!(
                "warning: only --idempotency-key {} resumes this load if it stops: {error:#}",
                load.key
            );
        }
        Ok((load.key, record.ok().flatten()))
    }
}

impl Input {
    /// As [`Self::validate`], and gives the partition columns the types that the load's attributes will
    /// have. A rerun finds those types in the table, and must make the same batches.
    async fn prepare_batches(
        &mut self,
        table: &TableStatus,
        is_upsert: bool,
    ) -> Result<InputSummary> {
        let summary = self.validate(table, is_upsert).await?;
        let Some(files) = retype_partitions(&self.files, table, summary.attribute_types.clone())
        else {
            return Ok(summary);
        };
        self.files = files.into();
        self.validate(table, is_upsert).await
    }

    /// Makes the node's checks of each commit. Returns the first error in file order.
    async fn validate(&self, table: &TableStatus, is_upsert: bool) -> Result<InputSummary> {
        let bar = create_progress_bar("validate", self.files.len() as u64);
        let surveys = self.stream_batches().map_ok(async |(file_index, batch)| {
            bar.set_position(file_index as u64);
            let (files, rules) = (self.files.clone(), self.rules.clone());
            let survey = move || {
                let (row_counts, columns) = files[file_index].validate_batch(&batch, &rules)?;
                if is_upsert {
                    check_distinct_ids(&batch, &rules)?;
                }
                let request = files[file_index].add_constants(batch.clone(), &rules)?;
                let hash = compute_content_hash(request.content);
                anyhow::Ok((file_index, batch, row_counts, columns, hash))
            };
            spawn_blocking(survey).await?.with_context(|| self.files[file_index].name.clone())
        });
        let mut surveys =
            pin!(surveys.map(async |survey| survey?.await).buffered(VALIDATION_CONCURRENCY));
        let (mut summary, mut types) = (InputSummary::default(), AttributeTypes::new(table));
        while let Some((file_index, batch, row_counts, columns, hash)) = surveys.try_next().await? {
            let file = &self.files[file_index];
            let is_order_dependent = types.add_batch(file, &batch, &columns, &self.rules);
            summary.is_order_dependent |= is_order_dependent.with_context(|| file.name.clone())?;
            summary.row_counts.accepted += row_counts.accepted;
            summary.row_counts.skipped += row_counts.skipped;
            summary.batch_hashes.push(hash);
            summary.size_bytes += batch.content.len();
        }
        Ok(InputSummary { attribute_types: types.into_map(), ..summary })
    }

    /// The batches with their partition columns.
    fn stream_requests(&self) -> impl Stream<Item = Result<Batch>> {
        self.stream_batches().map(|batch| {
            let (file_index, batch) = batch?;
            self.files[file_index].add_constants(batch, &self.rules)
        })
    }

    /// Reads the batches on another thread, each with the index of its file. An error ends them.
    fn stream_batches(&self) -> mpsc::Receiver<Result<(usize, Batch)>> {
        let (mut sender, receiver) = mpsc::channel(0);
        let mut input = self.clone();
        std::thread::spawn(move || {
            let mut send = |item| futures::executor::block_on(sender.send(item));
            if let Err(error) = input.read_batches(|index, batch| Ok(send(Ok((index, batch)))?)) {
                send(Err(error)).ok();
            }
        });
        receiver
    }

    fn read_batches(&mut self, mut send: impl FnMut(usize, Batch) -> Result<()>) -> Result<()> {
        for (file_index, file) in self.files.iter().enumerate() {
            let mut read_file = || {
                let mut batches =
                    file.read_batches(&self.rules, &mut self.ids, self.batch_size_bytes)?;
                batches.try_for_each(|batch| send(file_index, batch?))
            };
            // A panic on a corrupt file must not pass for its end.
            let result = catch_unwind(AssertUnwindSafe(&mut read_file));
            result
                .unwrap_or_else(|_| bail!("the file is corrupt"))
                .with_context(|| file.name.clone())?;
        }
        self.ids.check_exhausted()
    }
}

fn get_settings(table: &TableStatus) -> TableSettings {
    TableSettings {
        dimension: table.dimension,
        metric: table.metric,
        id_type: table.id_type,
        id_column: table.id_column.clone(),
        vector_column: table.vector_column.clone(),
        retention_seconds: table.retention_seconds,
    }
}
