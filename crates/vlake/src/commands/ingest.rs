//! `ingest`. A large input takes several commits, so all of it is validated before the first.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures::channel::mpsc;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, future, stream};
use tokio::task::spawn_blocking;
use vlake_catalog::TableSettings;
use vlake_client::{
    AttributeType, Client, ErrorCode, FinishLoadRequest, LoadState, LoadStatus,
    MAX_FINGERPRINT_COUNT, OpenLoadRequest, RowFormat, TableStatus,
};
use vlake_table::{InputRules, RowCounts, Write};
use xxhash_rust::xxh3::xxh3_64;

use super::Command;
use super::bulk::{BulkArguments, BulkSummary, flush_writes, get_error_code, retry_refusals};
use super::load_parts::{Part, commit_parts};
use super::load_records::{LoadRecords, RecordedInput, read_directory_id};
use super::output::{Output, create_progress_bar};
use crate::input::{
    AttributeTypes, Batch, FileFormat, IdSource, InputFile, check_distinct_ids, open_dataset,
    retype_partitions,
};

const VALIDATION_CONCURRENCY: usize = 8;
/// Of the rows that identify a file whatever its partitions and generated ids.
const FILE_PREFIX_SIZE_BYTES: usize = 256 << 10;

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
    /// Abort the table's other open loads, which would otherwise block --upsert
    #[arg(long, requires = "upsert")]
    abort_load: bool,
    /// Number the rows of .npy files, and of Parquet files without the id column, from this id. For .npy
    /// files and an empty table, the default is 0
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
    /// In the order of the input.
    batches: Vec<BatchSummary>,
    /// By the index of the file. Includes the skipped rows.
    file_row_counts: Vec<u64>,
    /// After the commits.
    attribute_types: BTreeMap<String, AttributeType>,
}

#[derive(Clone, Copy)]
struct BatchSummary {
    hash: u128,
    /// Includes the skipped rows.
    row_count: u64,
}

impl Command for Ingest {
    async fn run(mut self, client: &Client, output: Output) -> Result<()> {
        let client = &self.bulk.configure_client(client);
        let table = client.get_table_status(&self.table).await?;
        let start_snapshot = table.snapshot;
        let files: Arc<[InputFile]> = open_dataset(&self.files, &table)?.into();
        let mut input = Input {
            ids: self.select_ids(&table, &files)?,
            files,
            rules: InputRules {
                skips_null_vectors: self.bulk.skip_null_vectors,
                rejects_field_ids: !self.bulk.allow_field_ids,
                ..InputRules::new(get_settings(&table))
            },
            batch_size_bytes: self.bulk.get_batch_size_bytes(bytesize::ByteSize::mib(8)),
        };
        let input_summary =
            input.prepare_batches(&table, self.upsert).await.context("nothing was committed")?;
        let RowCounts { accepted: row_count, skipped: skipped_row_count } =
            input_summary.row_counts;
        // The repeat of an upsert adds no row twice.
        let first_row_hashes = match self.upsert {
            true => Vec::new(),
            false => input.hash_first_rows(&input_summary.file_row_counts, false).await?,
        };
        // A new file can shift the ids of a rerun, or change its partition columns. These hashes match only
        // those of unfinished loads, so a file can be loaded again with other ids or partitions.
        let stored_row_hashes = input.hash_first_rows(&input_summary.file_row_counts, true).await?;
        // A pending upsert takes effect when it becomes visible, so the next one must wait for that.
        if self.upsert {
            self.bulk.concurrency = NonZero::<usize>::MIN;
        }
        // The validation may have taken long.
        let table = client.get_table_status(&self.table).await?;
        let batches = &input_summary.batches;
        let commit_count = batches.iter().filter(|batch| batch.row_count > 0).count() as u64;
        let hashes = Vec::from_iter(batches.iter().map(|batch| batch.hash));
        let paths = Vec::from_iter(input.files.iter().filter_map(InputFile::find_canonical_path));
        let nonempty_batches = batches.iter().filter(|batch| batch.row_count > 0);
        let has_key = self.idempotency_key.is_some();
        let needs_record = !has_key && !self.upsert;
        let request = OpenLoadRequest {
            client_id: needs_record.then(|| compute_client_id(read_directory_id())),
            digest: compute_digest(&hashes),
            row_count: row_count + skipped_row_count,
            upsert: self.upsert,
            abort_loads: self.abort_load,
            match_input: !has_key,
            fingerprints: select_fingerprints(
                nonempty_batches.map(|batch| batch.hash as u64).chain(stored_row_hashes),
            ),
            path_fingerprints: select_fingerprints(paths.iter().map(|path| hash_on_host(path))),
            first_row_fingerprints: select_fingerprints(first_row_hashes.iter().copied()),
            resume_only: false,
            seen_snapshot: Some(start_snapshot),
        };
        let recorded_input = RecordedInput { paths, batch_hashes: hashes, first_row_hashes };
        let mut records = LoadRecords::read_overlapping(&table, recorded_input);
        if needs_record {
            self.idempotency_key = records.find_key()?;
        }
        let load = self.open_load(client, &table, &input.files, &request).await?;
        let is_resumed = load.next_row > 0;
        // The default of --first-id applies only while the table is empty.
        let has_default_ids = self.find_file_without_ids(&input.files).is_some();
        let id_flag = if has_default_ids { " --first-id 0" } else { "" };
        let resume_flags = format!("--idempotency-key {}{id_flag}", load.key);
        if load.next_row > 0 && load.state == LoadState::Open {
            eprintln!("resuming an earlier run at row {} of {}", load.next_row, load.row_count);
        } else if batches.len() > 1 && load.state == LoadState::Open {
            eprintln!("if this load stops, it resumes on any machine with {resume_flags}");
        }

        let bar = create_progress_bar("commit", load.row_count).with_position(load.next_row);
        let commit_rows = async {
            let writer = client.start_load(&table, if self.upsert { 0 } else { row_count }).await?;
            let (parts, concurrency) = (input.stream_parts(batches, &load), self.bulk.concurrency);
            let snapshot =
                commit_parts(&writer, &self.table, &load, parts, concurrency, &bar).await?;
            bar.finish_and_clear();
            // An earlier run may have deferred its rows.
            if writer.defers_writes() || is_resumed && !self.upsert {
                let flush = flush_writes(client, &self.table).await;
                return flush
                    .context("all rows are saved, and become visible once they are indexed");
            }
            Ok(snapshot)
        };
        let last_snapshot = commit_rows.await.with_context(|| {
            let (next_row, row_count) = (bar.position(), load.row_count);
            format!("stopped after {next_row} of {row_count} rows; to resume, add {resume_flags}")
        })?;
        let print_result = |snapshot| {
            let summary = BulkSummary { snapshot, row_count, commit_count };
            print_summary(output, summary, skipped_row_count)
        };
        if load.state == LoadState::Finished {
            print_result(if has_key { load.snapshot } else { last_snapshot })?;
            return records.remove_included();
        }
        let save_result = needs_record.then(|| records.save_key(&load.key, &request.digest));
        if let Some(Err(error)) = &save_result {
            eprintln!(
                "warning: if this command stops now, only {resume_flags} resumes it: {error:#}"
            );
        }
        let client_id = save_result
            .map(|result| compute_client_id(result.ok().and_then(|()| read_directory_id())));
        let finish_request = FinishLoadRequest { digest: request.digest, client_id };
        // The table keeps an unfinished load without a time limit. So until the command has reported its
        // success, no rerun without a key repeats a row.
        if !has_key {
            print_result(last_snapshot)?;
        }
        // The load may have finished despite an error, and a rerun would then add its rows again.
        let snapshot = match client.finish_load(&self.table, &load.key, &finish_request).await {
            Ok(response) => response.snapshot,
            Err(error) => {
                eprintln!(
                    "warning: all rows are committed, but load {} may stay open: {error}",
                    load.key
                );
                last_snapshot
            }
        };
        if has_key {
            print_result(snapshot)?;
        }
        records.remove_included()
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
        ensure!(has_npy || self.ids_file.is_none(), "--ids-file needs a .npy file");
        if self.first_id.is_some() && !has_npy {
            let rules = InputRules::new(get_settings(table));
            let result =
                files.iter().map(|file| file.lacks_ids(&rules)).find(|it| !matches!(it, Ok(false)));
            let id_column = &table.id_column;
            result.with_context(|| {
                format!("--first-id needs a .npy file, or Parquet without the column {id_column:?}")
            })??;
        }
        if let Some(path) = &self.ids_file {
            let ids = InputFile::open(path)?.read_ids(table.id_type)?.into();
            return Ok(IdSource::Listed { ids, next_index: 0 });
        }
        Ok(IdSource::Consecutive {
            next_id: self.first_id.unwrap_or(0),
            is_requested: self.first_id.is_some(),
        })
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

    async fn open_load(
        &self,
        client: &Client,
        table: &TableStatus,
        files: &[InputFile],
        request: &OpenLoadRequest,
    ) -> Result<LoadStatus> {
        // The rows that the table has may be those of this load.
        let id_check = self.check_default_ids(table, files);
        let request = OpenLoadRequest { resume_only: id_check.is_err(), ..request.clone() };
        let generate_key = || format!("{:032x}", rand::random::<u128>());
        let key = self.idempotency_key.clone().unwrap_or_else(generate_key);
        let load = retry_refusals(|| client.open_load(&self.table, &key, &request)).await;
        load.map_err(|error| match (get_error_code(&error), id_check) {
            (Some(ErrorCode::LoadNotFound), Err(id_error)) => id_error,
            (Some(ErrorCode::IdempotencyKeyReused), _) => error.context(
                "the key belongs to other rows, another --batch-size or an earlier release: finish \
                 that load with its own input, or pass --upsert without the key to load each id once",
            ),
            _ => error.context(format!("stopped after 0 of {} rows", request.row_count)),
        })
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
        let file_row_counts = vec![0; self.files.len()];
        let mut summary = InputSummary { file_row_counts, ..InputSummary::default() };
        let mut types = AttributeTypes::new(table);
        while let Some((file_index, batch, row_counts, columns, hash)) = surveys.try_next().await? {
            let file = &self.files[file_index];
            types
                .add_batch(file, &batch, &columns, &self.rules)
                .with_context(|| file.name.clone())?;
            summary.row_counts.accepted += row_counts.accepted;
            summary.row_counts.skipped += row_counts.skipped;
            let row_count = row_counts.accepted + row_counts.skipped;
            summary.file_row_counts[file_index] += row_count;
            summary.batches.push(BatchSummary { hash, row_count });
        }
        Ok(InputSummary { attribute_types: types.into_map(), ..summary })
    }

    /// Hashes the first row of each file that has one. With `is_stored_only`, it omits the partition columns and
    /// the generated or listed ids, which depend on the path and on the other files, and takes more rows.
    async fn hash_first_rows(
        &self,
        file_row_counts: &[u64],
        is_stored_only: bool,
    ) -> Result<Vec<u64>> {
        let (mut next_ids, mut files) = (self.ids.clone(), Vec::new());
        let is_requested = self.ids.find_requested_id().is_some();
        for (file, row_count) in self.files.iter().zip(file_row_counts).filter(|it| *it.1 > 0) {
            let lacks_ids =
                file.format == FileFormat::Npy || is_requested && file.lacks_ids(&self.rules)?;
            files.push(match is_stored_only {
                true => {
                    let ids = IdSource::Consecutive { next_id: 0, is_requested };
                    (file.clone().remove_partitions(&self.rules), ids)
                }
                false => (file.clone(), next_ids.clone()),
            });
            if lacks_ids {
                next_ids.skip_ids(*row_count);
            }
        }
        let size_bytes = if is_stored_only { FILE_PREFIX_SIZE_BYTES } else { 1 };
        let hash_row = |(file, mut ids): (InputFile, IdSource)| {
            let rules = self.rules.clone();
            spawn_blocking(move || {
                let first_row =
                    file.read_batches(&rules, &mut ids, size_bytes).and_then(|mut batches| {
                        file.add_constants(
                            batches.next().context("it has no rows any more")??,
                            &rules,
                        )
                    });
                anyhow::Ok(compute_content_hash(first_row.context(file.name)?.content) as u64)
            })
        };
        let hashes = stream::iter(files).map(hash_row).buffered(VALIDATION_CONCURRENCY);
        hashes.map(|result| result?).try_collect().await
    }

    /// The batches that `load` lacks, with their partition columns. Fails at one that differs from
    /// its summary in `batches`, because the digest of the load would not describe it.
    fn stream_parts(
        &self,
        batches: &[BatchSummary],
        load: &LoadStatus,
    ) -> impl Stream<Item = Result<Part>> {
        let (mut end_row, next_row) = (0, load.next_row);
        let create_part = move |(index, batch): (usize, Option<Result<_>>)| {
            let (file_index, batch, summary): (usize, _, _) =
                match (batch.transpose()?, batches.get(index)) {
                    (Some((file_index, batch)), Some(summary)) => (file_index, batch, summary),
                    (None, None) => return Ok(None),
                    _ => bail!("the input has changed since its validation"),
                };
            let (first_row, row_count) = (end_row, summary.row_count);
            end_row += row_count;
            if first_row < next_row || row_count == 0 {
                return Ok(None);
            }
            let file = &self.files[file_index];
            let batch = file.add_constants(batch, &self.rules)?;
            ensure!(
                compute_content_hash(batch.content.clone()) == summary.hash,
                "{} has changed since its validation",
                file.name
            );
            Ok(Some(Part { index, first_row, row_count, batch }))
        };
        let batches = self.stream_batches().map(Some).chain(stream::iter([None]));
        batches.enumerate().map(create_part).try_filter_map(future::ok)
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

fn print_summary(output: Output, summary: BulkSummary, skipped_row_count: u64) -> Result<()> {
    let text = format!("committed {} rows in snapshot {}", summary.row_count, summary.snapshot);
    let mut value = serde_json::to_value(summary)?;
    value["skipped_row_count"] = skipped_row_count.into();
    output.print(&value, |_| match skipped_row_count {
        0 => text,
        _ => format!("{text}, and skipped {skipped_row_count} with a null vector"),
    })
}

/// The same in every release, and for every format.
fn compute_content_hash(content: Bytes) -> u128 {
    Write::Append { format: RowFormat::Parquet, content }.compute_hash()
}

fn compute_digest(batch_hashes: &[u128]) -> String {
    let content = batch_hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect();
    format!("{:032x}", compute_content_hash(content))
}

/// No later run has a random id, so the node refuses each rerun that could lack the local record.
fn compute_client_id(directory_id: Option<String>) -> u64 {
    directory_id.map_or_else(rand::random, |id| hash_on_host(&id))
}

/// Jobs on other hosts may load other rows from one path, and may have a copy of the state directory.
fn hash_on_host(text: &str) -> u64 {
    xxh3_64(&[rustix::system::uname().nodename().to_bytes(), text.as_bytes()].concat())
}

/// Two large inputs select the same ones among the hashes that they share.
fn select_fingerprints(hashes: impl Iterator<Item = u64>) -> Vec<u64> {
    BTreeSet::from_iter(hashes).into_iter().take(MAX_FINGERPRINT_COUNT).collect()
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
