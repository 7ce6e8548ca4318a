//! Parquet files in a store, which a benchmark registers in place; and `vlake-bench write-files`.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::Environment;
use vlake_storage::{CloudOptions, LimitedStore, Store, StoreClass};
use vlake_workload::Dataset;

use crate::data::{DataArguments, FloatType, PartArguments, write_parquet};

/// In the store.
pub const IMPORT_DIRECTORY: &str = "import";

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory, or s3://BUCKET/PREFIX with the credentials in AWS_* variables. The files go to
    /// `import/` in it.
    #[arg(long)]
    store: PathBuf,
    #[arg(long, value_enum, default_value = "float16")]
    float_type: FloatType,
    #[command(flatten)]
    part: PartArguments,
    #[command(flatten)]
    data: DataArguments,
}

#[tokio::main]
pub async fn write_part(arguments: &Arguments) -> Result<()> {
    let Arguments { store, float_type, part, data } = arguments;
    let files = ImportFiles::new(store, Arc::new(data.open_dataset()?), *float_type)?;
    let paths = files.write(IMPORT_DIRECTORY, part.get_rows(), part.file_rows).await?;
    println!("{}", serde_json::json!({ "file_count": paths.len() }));
    Ok(())
}

/// Creates the directory of a directory store.
pub fn open_store(location: &Path) -> Result<Arc<dyn Store>> {
    if !location.starts_with("s3:") {
        std::fs::create_dir_all(location)?;
    }
    Ok(vlake_storage::open_store(&location.to_string_lossy(), &CloudOptions::from_env(false))?)
}

pub struct ImportFiles {
    store: Arc<dyn Store>,
    dataset: Arc<Dataset>,
    float_type: FloatType,
}

impl ImportFiles {
    pub fn new(store: &Path, dataset: Arc<Dataset>, float_type: FloatType) -> Result<Self> {
        // It repeats requests that fail or are late.
        let store = LimitedStore::new(open_store(store)?, Environment::for_system(1));
        Ok(Self { store: Arc::new(store).with_class(StoreClass::Write), dataset, float_type })
    }

    /// Returns the files' paths, relative to the store.
    pub async fn write(
        &self,
        directory: &str,
        rows: Range<usize>,
        file_row_count: NonZeroUsize,
    ) -> Result<Vec<String>> {
        let write_file = async |start: usize| {
            let rows = start..rows.end.min(start + file_row_count.get());
            let (dataset, float_type) = (self.dataset.clone(), self.float_type);
            let encode = move || {
                let mut content = Vec::new();
                write_parquet(&*dataset, rows, float_type, &mut content).map(|()| content)
            };
            let content = tokio::task::spawn_blocking(encode).await??;
            let path = format!("{directory}/{start:012}.parquet");
            self.store.put(&path, content.into()).await?;
            Ok(path)
        };
        let writes = stream::iter(rows.clone().step_by(file_row_count.get())).map(write_file);
        writes.buffered(2 * rayon::current_num_threads()).try_collect().await
    }
}
