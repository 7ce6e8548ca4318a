//! Measures one core's rate of decoding and of the exact scan, on files of 1,000 rows in memory.
//!
//! `cargo run --release -p vlake-table --example measure_reads`
#![allow(clippy::disallowed_methods)]

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow_array::{
    ArrayRef, FixedSizeListArray, Float16Array, Float32Array, Int64Array, RecordBatch,
};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::Field;
use bytes::Bytes;
use half::f16;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use vlake_catalog::{Catalog, CatalogOptions, DataFile, Table, TableSettings};
use vlake_core::{Environment, MemoryBudget, Metric};
use vlake_storage::{MemoryStore, Store};
use vlake_table::{ExactSearch, Reader, Residency, RowFormat, TableOptions, Write, Writer};
use vlake_workload::{Generator, Stream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_COUNT: usize = 1000;
const FILE_COUNT: usize = 200;

struct Benchmark {
    dimension: usize,
    generator: Generator,
    store: Arc<dyn Store>,
    table: Table,
    reader: Reader,
    writer: Writer,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    for dimension in [64, 768] {
        let (environment, settings) = (Environment::for_test(1), TableSettings::new(dimension));
        let store: Arc<dyn Store> = Arc::new(MemoryStore::new());
        let catalog =
            Catalog::new(environment.clone(), store.clone(), None, CatalogOptions::default());
        let budget = MemoryBudget::new(1 << 30);
        let benchmark = Benchmark {
            dimension,
            generator: Generator::new(1, dimension),
            reader: Reader::new(environment.clone(), store.clone(), &settings),
            table: catalog.create_table("rows", settings, None).await?,
            writer: Writer::new(
                environment,
                store.clone(),
                catalog,
                budget,
                None,
                TableOptions::default(),
            ),
            store,
        };
        benchmark.measure_decoding().await?;
        benchmark.measure_scan().await?;
    }
    Ok(())
}

impl Benchmark {
    async fn measure_decoding(&self) -> anyhow::Result<()> {
        for (type_name, is_float16) in [("float32", false), ("float16", true)] {
            for (name, format) in
                [("plain", RowFormat::ArrowStream), ("dictionary+snappy", RowFormat::Parquet)]
            {
                let file = self.append_file(0, is_float16, format).await?;
                let content = self.store.get(&file.path).await?;
                let rate = measure_rate(ROW_COUNT, async || {
                    let mut stream =
                        self.reader.stream_rows(&file, 0..file.row_count, 512 << 10)?;
                    while let Some(batch) = stream.fetch_next().await? {
                        black_box(batch.decode()?);
                    }
                    Ok(())
                });
                let library_rate = measure_rate(ROW_COUNT, async || {
                    for batch in
                        ParquetRecordBatchReaderBuilder::try_new(content.clone())?.build()?
                    {
                        black_box(batch?);
                    }
                    Ok(())
                });
                println!(
                    "{}-d decode {type_name} {name}: {:.2}M rows/s, parquet crate {:.2}M, layout {} B",
                    self.dimension,
                    rate.await?,
                    library_rate.await?,
                    file.layout.len()
                );
            }
        }
        Ok(())
    }

    async fn measure_scan(&self) -> anyhow::Result<()> {
        let mut files = Vec::new();
        for index in 0..FILE_COUNT {
            let file = self.append_file(index, false, RowFormat::ArrowStream).await?;
            files.push((self.reader.load_file(&file, Residency::CodesAndVectors).await?, file));
        }
        let load_file = async || {
            black_box(self.reader.load_file(&files[0].1, Residency::CodesAndVectors).await?);
            Ok(())
        };
        println!(
            "{}-d load: {:.2}M rows/s",
            self.dimension,
            measure_rate(ROW_COUNT, load_file).await?
        );
        let queries = self.generator.generate_rows(Stream::Query, 0..1000);
        let mut queries = queries.as_slice().unwrap_or_default().chunks(self.dimension).cycle();
        for (file_count, max_distance) in
            [(1, 0.0), (1, f64::INFINITY), (FILE_COUNT, f64::INFINITY)]
        {
            let rate = measure_rate(file_count * ROW_COUNT, async || {
                let query = queries.next().unwrap_or_default();
                let mut search = ExactSearch::new(Metric::Cosine, query, 10, max_distance);
                for (file_id, (file, _)) in (0..).zip(&files[..file_count]) {
                    search.scan_file(file_id, file, |_, _| false);
                }
                black_box(search.finish());
                Ok(())
            });
            println!(
                "{}-d scan of {file_count} files within {max_distance}: {:.1}M rows/s",
                self.dimension,
                rate.await?
            );
        }
        Ok(())
    }

    async fn append_file(
        &self,
        index: usize,
        is_float16: bool,
        format: RowFormat,
    ) -> anyhow::Result<DataFile> {
        let rows = index * ROW_COUNT..(index + 1) * ROW_COUNT;
        let vectors = self.generator.generate_rows(Stream::Base, rows.clone());
        let values: ArrayRef = if is_float16 {
            Arc::new(Float16Array::from_iter_values(vectors.into_iter().map(f16::from_f32)))
        } else {
            Arc::new(Float32Array::from_iter_values(vectors))
        };
        let field = Arc::new(Field::new("element", values.data_type().clone(), false));
        let batch = RecordBatch::try_from_iter([
            ("id", Arc::new(Int64Array::from_iter_values(rows.map(|row| row as i64))) as ArrayRef),
            (
                "vector",
                Arc::new(FixedSizeListArray::new(field, self.dimension as i32, values, None)),
            ),
        ])?;
        let content = Bytes::from(if format == RowFormat::ArrowStream {
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            writer.into_inner()?
        } else {
            let properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
            let mut writer =
                ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
            writer.write(&batch)?;
            writer.into_inner()?
        });
        self.writer.write(&self.table, Write::Append { format, content }, None).await?;
        let head = self.table.get_cached_head()?;
        Ok(head.get_file(head.get_next_file_id() - 1).await?)
    }
}

/// Returns millions of rows a second, in the median of several short intervals.
async fn measure_rate(
    row_count: usize,
    mut run: impl AsyncFnMut() -> anyhow::Result<()>,
) -> anyhow::Result<f64> {
    let mut rates = Vec::new();
    for _ in 0..9 {
        let (start_time, mut run_count) = (Instant::now(), 0);
        while start_time.elapsed() < Duration::from_millis(30) {
            run().await?;
            run_count += 1;
        }
        rates.push((run_count * row_count) as f64 / start_time.elapsed().as_secs_f64() / 1e6);
    }
    rates.sort_by(f64::total_cmp);
    Ok(rates[rates.len() / 2])
}
