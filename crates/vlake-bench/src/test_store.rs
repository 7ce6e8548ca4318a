//! `vlake-bench test-store`: the test S3 server in one process.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::ValueEnum;
use vlake_test_store::{DelayedKeys, GeneratedFiles, start_local_store};

use crate::data::DataArguments;
use crate::generated_parquet::GeneratedParquet;
use crate::import::IMPORT_DIRECTORY;

/// The bucket and the prefix of the nodes' store.
pub const STORE_PREFIX: &str = "lake/store";

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the stored objects.
    #[arg(long)]
    data_directory: PathBuf,
    /// Gives all files the same vectors, which then cost no CPU time. For benchmarks that build no index.
    #[arg(long)]
    repeat_vectors: bool,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    data: DataArguments,
}

#[derive(clap::Args)]
pub struct StoreArguments {
    /// The number of generated files in s3://lake/store/import.
    #[arg(long)]
    pub files: usize,
    /// The number of rows in each of them.
    #[arg(long, default_value = "100000")]
    pub file_rows: NonZeroUsize,
    /// The objects whose requests get the latency of Amazon S3.
    #[arg(long, value_enum, default_value = "log")]
    s3_latency: LatencyScope,
}

#[derive(Clone, Copy, ValueEnum)]
enum LatencyScope {
    None,
    Log,
    All,
}

impl StoreArguments {
    pub fn get_row_count(&self) -> usize {
        self.files * self.file_rows.get()
    }

    pub fn create_files(&self, generator: GeneratedParquet) -> Result<GeneratedFiles> {
        let directory = format!("{STORE_PREFIX}/{IMPORT_DIRECTORY}");
        GeneratedFiles::new(&directory, self.files, Arc::new(generator))
    }

    pub fn get_delayed_keys(&self) -> DelayedKeys {
        match self.s3_latency {
            LatencyScope::None => DelayedKeys::None,
            LatencyScope::Log => DelayedKeys::Log,
            LatencyScope::All => DelayedKeys::All,
        }
    }
}

/// Prints the `AWS_*` variables of a client as a JSON object, and serves until it is killed.
#[tokio::main]
pub async fn serve_store(arguments: &Arguments) -> Result<()> {
    let Arguments { data_directory, repeat_vectors, store, data } = arguments;
    let mut generator =
        GeneratedParquet::new(Arc::new(data.open_dataset()?), store.file_rows.get())?;
    if *repeat_vectors {
        generator = generator.with_repeated_vectors();
    }
    let files = Some(store.create_files(generator)?);
    let options = start_local_store(data_directory, files, store.get_delayed_keys()).await?;
    println!("{}", serde_json::Value::from_iter(options.settings));
    std::future::pending().await
}
