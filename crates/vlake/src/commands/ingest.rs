//! `ingest`. A large input takes several commits, so all of it is validated before the first.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, TryStreamExt};
use tokio::task::spawn_blocking;
use vlake_catalog::TableSettings;
use vlake_client::{Client, TableStatus};
use vlake_table::{InputRules, RowCounts};

use super::Command;
use super::bulk::{BulkArguments, retry_refusals};
use super::output::{Output, create_progress_bar};
use crate::input::{Batch, FileFormat, IdSource, InputFile, open_dataset};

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

impl Command for Ingest {
    async fn run(mut self, client: &Client, output: Output) -> Result<()> {
        let client = &self.bulk.configure_client(client);
        let table = client.get_table_status(&self.table).await?;
        let files: Arc<[InputFile]> = open_dataset(&self.files, &table)?.into();
        let input = Input {
            ids: self.select_ids(&table, &files)?,
            files,
            rules: InputRules {
                skips_null_vectors: self.bulk.skip_null_vectors,
                ..InputRules::new(get_settings(&table))
            },
            batch_size_bytes: self.bulk.get_batch_size_bytes(),
        };
        let RowCounts { accepted: row_count, skipped: skipped_row_count } =
            input.validate().await.context("nothing was committed")?;

        if self.upsert {
            // Of two batches with one id, the later one must commit later.
            self.bulk.concurrency = NonZero::<usize>::MIN;
        }
        let key = self
            .idempotency_key
            .take()
            .unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let writer = client.start_load(&table, if self.upsert { 0 } else { row_count }).await?;
        let bar = create_progress_bar("commit", row_count);
        let commit_batch = async |(index, batch): (usize, Result<(usize, Batch)>)| {
            let (file_index, batch) = batch?;
            let Batch { format, content, .. } =
                input.files[file_index].add_constants(batch, &input.rules)?;
            let key = format!("{key}/{index}");
            let (table, key) = (&self.table, Some(key.as_str()));
            let response = match self.upsert {
                true => {
                    retry_refusals(|| client.upsert(table, format, content.clone(), key)).await?
                }
                false => {
                    retry_refusals(|| writer.append(table, format, content.clone(), key)).await?
                }
            };
            bar.inc(response.row_count);
            Ok(response)
        };
        let commits = input.stream_batches().enumerate().map(&commit_batch);
        let summary = self.bulk.run_commits(&table, commits).await.with_context(|| {
            // The default of --first-id applies only while the table is empty.
            let has_npy = input.files.iter().any(|file| file.format == FileFormat::Npy);
            let id_flag = if has_npy && !self.has_id_flag() { " --first-id 0" } else { "" };
            format!(
                "stopped after {} of {row_count} rows; to resume, add --idempotency-key {key}{id_flag}",
                bar.position()
            )
        })?;
        drop(bar);
        let summary = summary.finish(&writer, &self.table).await?;
        let mut value = serde_json::to_value(&summary)?;
        value["skipped_row_count"] = skipped_row_count.into();
        output.print(&value, |_| {
            let text =
                format!("committed {} rows in snapshot {}", summary.row_count, summary.snapshot);
            match skipped_row_count {
                0 => text,
                _ => format!("{text}, and skipped {skipped_row_count} with a null vector"),
            }
        })
    }
}

impl Ingest {
    fn has_id_flag(&self) -> bool {
        self.first_id.is_some() || self.ids_file.is_some()
    }

    fn select_ids(&self, table: &TableStatus, files: &[InputFile]) -> Result<IdSource> {
        let npy_file = files.iter().find(|file| file.format == FileFormat::Npy);
        let has_id_flag = self.has_id_flag();
        ensure!(npy_file.is_some() || !has_id_flag, "--first-id and --ids-file need a .npy file");
        if let Some(path) = &self.ids_file {
            let ids = InputFile::open(path)?.read_ids(table.id_type)?.into();
            return Ok(IdSource::Listed { ids, next_index: 0 });
        }
        if let Some(file) = npy_file.filter(|_| !has_id_flag && table.row_count > 0) {
            bail!(
                "{} holds no ids, and table {} has {} rows already: pass --first-id or --ids-file",
                file.name,
                table.name,
                table.row_count
            );
        }
        Ok(IdSource::Consecutive { next_id: self.first_id.unwrap_or(0) })
    }
}

impl Input {
    /// Returns the row counts, or the first error in file order.
    async fn validate(&self) -> Result<RowCounts> {
        let bar = create_progress_bar("validate", self.files.len() as u64);
        let row_counts = self.stream_batches().map_ok(async |(file_index, batch)| {
            bar.set_position(file_index as u64);
            let rules = self.rules.clone();
            let result = spawn_blocking(move || batch.validate(rules)).await?;
            result.with_context(|| self.files[file_index].name.clone())
        });
        let row_counts = row_counts.map(async |row_count| row_count?.await);
        let row_counts = row_counts.buffered(VALIDATION_CONCURRENCY);
        let add_counts = async |sum: RowCounts, counts: RowCounts| {
            Ok(RowCounts {
                accepted: sum.accepted + counts.accepted,
                skipped: sum.skipped + counts.skipped,
            })
        };
        row_counts.try_fold(RowCounts::default(), add_counts).await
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
