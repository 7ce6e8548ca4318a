//! A table on an in-memory store, and builders of input files.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow_schema::Field;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use vlake_api::ColumnValues;
use vlake_catalog::{Catalog, CatalogOptions, DataFile, Table, TableSettings};
use vlake_core::{Environment, MemoryBudget, Result, RowId};
use vlake_storage::{InstrumentedStore, LimitedStore, MemoryStore, RequestKind, Store, StoreClass};
use vlake_table::{ColumnBudgets, ColumnRead, Reader, RowFormat, TableOptions, Write, Writer};

pub struct Fixture {
    pub store: Arc<InstrumentedStore>,
    pub catalog: Catalog,
    pub table: Table,
    pub writer: Writer,
    pub reader: Reader,
    pub write_budget: MemoryBudget,
}

impl Fixture {
    pub async fn new(settings: TableSettings) -> Self {
        Self::with_options(settings, TableOptions::default().with_small_thresholds(), 1 << 30).await
    }

    pub async fn with_options(
        settings: TableSettings,
        options: TableOptions,
        memory_bytes: usize,
    ) -> Self {
        let environment = Environment::for_test(1);
        let store =
            Arc::new(InstrumentedStore::new(Arc::new(MemoryStore::new()), environment.clone()));
        let limited_store = Arc::new(LimitedStore::new(store.clone(), environment.clone()));
        let catalog = Catalog::new(
            environment.clone(),
            limited_store.clone(),
            None,
            CatalogOptions::default(),
        );
        let reader = Reader::new(environment.clone(), store.clone(), &settings);
        let table = catalog.create_table("media", settings, None).await.unwrap();
        let budget = MemoryBudget::new(memory_bytes);
        let writer = Writer::new(
            environment,
            limited_store.with_class(StoreClass::Write),
            catalog.clone(),
            budget.clone(),
            None,
            options,
        );
        Self { store, catalog, table, writer, reader, write_budget: budget }
    }

    pub async fn write(&self, write: Write) -> Result<vlake_catalog::Receipt> {
        self.writer.write(&self.table, write, None).await
    }

    pub async fn append(&self, format: RowFormat, content: impl Into<Bytes>) -> Result<DataFile> {
        self.write(Write::Append { format, content: content.into() }).await?;
        Ok(self.get_last_file().await)
    }

    /// Stores `content` outside the table and registers it.
    pub async fn register(&self, content: Bytes) -> Result<DataFile> {
        let path = format!("import/{}.parquet", self.count_files().await);
        self.store.put(&path, content).await?;
        self.write(Write::add_files(vec![path])).await?;
        Ok(self.get_last_file().await)
    }

    pub async fn count_files(&self) -> u32 {
        self.table.get_fresh_head().await.unwrap().get_next_file_id()
    }

    pub async fn get_last_file(&self) -> DataFile {
        let head = self.table.get_fresh_head().await.unwrap();
        head.get_file(head.get_next_file_id() - 1).await.unwrap()
    }

    pub fn count_reads(&self) -> u64 {
        self.store.get_totals(RequestKind::Get).request_count
    }

    /// Returns an array of objects.
    pub async fn read_columns(
        &self,
        file: &DataFile,
        rows: &[u32],
        names: &[&str],
    ) -> Result<Value> {
        let values = self
            .read_column_texts(file, rows, names, &ColumnBudgets::new(1 << 20, 1 << 30))
            .await?;
        Ok(values.iter().map(|row| Value::from(row.parse().unwrap())).collect())
    }

    pub async fn read_column_texts(
        &self,
        file: &DataFile,
        rows: &[u32],
        names: &[&str],
        budgets: &ColumnBudgets,
    ) -> Result<Vec<ColumnValues>> {
        let names: Vec<String> = names.iter().map(ToString::to_string).collect();
        let mut read =
            ColumnRead::new(&self.table.get_cached_head()?, &names, budgets.clone(), 2 << 20)?;
        loop {
            match self.reader.read_columns(file, rows, &read, |_| futures::future::ok(())).await {
                Ok(values) => return Ok(values),
                Err(error) => read = read.restart(error, vlake_core::Deadline::NONE).await?,
            }
        }
    }

    pub async fn read_rows(
        &self,
        file: &DataFile,
        rows: Range<u32>,
    ) -> Result<(Vec<RowId>, Vec<f32>)> {
        let mut stream = self.reader.stream_rows(file, rows.clone(), 10_000)?;
        let (mut ids, mut vectors) = (Vec::new(), Vec::new());
        while let Some(batch) = stream.fetch_next().await? {
            for (row, id, vector) in batch.decode()?.iter() {
                assert_eq!(row, rows.start + ids.len() as u32);
                ids.push(id.into());
                vectors.extend(vector);
            }
        }
        Ok((ids, vectors))
    }
}

pub fn create_rng(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed)
}

/// Values that are exact in float16, and never zero.
pub fn generate_values(count: usize, seed: u64) -> Vec<f32> {
    let mut rng = create_rng(seed);
    (0..count).map(|_| (rng.random_range(-512..512) as f32 + 0.5) / 256.0).collect()
}

pub fn create_list(values: ArrayRef, dimension: usize) -> ArrayRef {
    let field = Arc::new(Field::new("element", values.data_type().clone(), true));
    Arc::new(FixedSizeListArray::new(field, dimension as i32, values, None))
}

pub fn create_batch(ids: ArrayRef, vectors: ArrayRef) -> RecordBatch {
    RecordBatch::try_from_iter([("id", ids), ("vector", vectors)]).unwrap()
}

/// The id of each row is its position.
pub fn create_float32_batch(values: &[f32], dimension: usize) -> RecordBatch {
    let ids = Int64Array::from_iter_values(0..(values.len() / dimension) as i64);
    create_batch(
        Arc::new(ids),
        create_list(Arc::new(Float32Array::from(values.to_vec())), dimension),
    )
}

/// Several row groups and pages for a few hundred rows.
pub fn create_small_page_properties() -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_max_row_group_row_count(Some(250))
        .set_write_batch_size(50)
        .set_data_page_size_limit(700)
        .set_dictionary_page_size_limit(2000)
}

pub fn encode_parquet(batch: &RecordBatch, properties: WriterPropertiesBuilder) -> Bytes {
    let mut writer =
        ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap().into()
}

/// Splits `batch` into batches of at most 200 rows.
pub fn encode_arrow(batch: &RecordBatch, compression: Option<CompressionType>) -> Bytes {
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
    for start in (0..batch.num_rows()).step_by(200) {
        writer.write(&batch.slice(start, 200.min(batch.num_rows() - start))).unwrap();
    }
    writer.into_inner().unwrap().into()
}
