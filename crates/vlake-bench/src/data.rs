//! The flags that choose a data set, and its rows as Parquet.

use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::types::{Float16Type, Float32Type};
use arrow_array::{FixedSizeListArray, RecordBatch, StringArray};
use arrow_schema::{DataType, Field};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use vlake_workload::live::create_record_batch;
use vlake_workload::{CHUNK_ROW_COUNT, Dataset, Generator, RowSource};

#[derive(clap::Args)]
#[command(next_help_heading = "Data")]
pub struct DataArguments {
    /// A directory with base.npy and queries.npy. Without it, rows are generated.
    #[arg(long, value_name = "DIRECTORY")]
    data: Option<PathBuf>,
    /// Stores only the rows that is_image.npy marks, so that the text queries are cross-modal.
    #[arg(long, requires = "data")]
    images_only: bool,
    /// Of generated rows.
    #[arg(long, default_value = "64", conflicts_with = "data")]
    dimension: NonZeroUsize,
    /// Generates cross-modal queries whose cost grows with the table as that of real captions does.
    #[arg(long, conflicts_with = "data")]
    hard_cross_modal: bool,
    /// Of generated rows and of the traffic.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl DataArguments {
    pub fn open_dataset(&self) -> Result<Dataset> {
        match &self.data {
            Some(directory) if self.images_only => Dataset::load_images(directory),
            Some(directory) => Dataset::load(directory),
            None => {
                let generator = Generator::new(self.seed, self.dimension.get())
                    .with_hard_cross_modal_queries(self.hard_cross_modal);
                Ok(Dataset::Generated(Box::new(generator)))
            }
        }
    }
}

/// The rows that one of several loading processes writes.
#[derive(clap::Args)]
pub struct PartArguments {
    /// The number of rows of all parts together.
    #[arg(long)]
    rows: usize,
    #[arg(long, default_value = "1000")]
    pub file_rows: NonZeroUsize,
    /// The part that this process writes, counted from 0.
    #[arg(long, default_value_t = 0)]
    part: usize,
    #[arg(long, default_value = "1")]
    part_count: NonZeroUsize,
}

impl PartArguments {
    pub fn get_rows(&self) -> Range<usize> {
        let get_first_row = |part: usize| self.rows * part / self.part_count;
        get_first_row(self.part)..get_first_row(self.part + 1)
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum FloatType {
    Float16,
    Float32,
}

/// Writes a nonempty range of rows as one Parquet file with the columns `id` and `vector`.
pub fn write_parquet(
    source: &impl RowSource,
    rows: Range<usize>,
    float_type: FloatType,
    output: impl Write + Send,
) -> Result<()> {
    write_parquet_with_ids(source, rows, float_type, None, output)
}

/// A string id of `size_bytes`, or longer if the number needs it.
pub fn format_string_id(number: usize, size_bytes: usize) -> String {
    format!("{number:0size_bytes$}")
}

/// With `id_size_bytes`, the ids are strings.
pub fn write_parquet_with_ids(
    source: &impl RowSource,
    rows: Range<usize>,
    float_type: FloatType,
    id_size_bytes: Option<usize>,
    output: impl Write + Send,
) -> Result<()> {
    let read_batch = |start: usize| {
        let mut batch = create_record_batch(
            start,
            source.read_rows(start..rows.end.min(start + CHUNK_ROW_COUNT)),
        );
        if let Some(size_bytes) = id_size_bytes {
            let ids = (start..start + batch.num_rows()).map(|id| format_string_id(id, size_bytes));
            let ids = Arc::new(StringArray::from_iter_values(ids));
            batch = RecordBatch::try_from_iter([
                ("id", ids as _),
                ("vector", batch.column(1).clone()),
            ])?;
        }
        if float_type == FloatType::Float16 { convert_to_float16(&batch) } else { Ok(batch) }
    };
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None);
    let first_batch = read_batch(rows.start)?;
    let mut writer = ArrowWriter::try_new(output, first_batch.schema(), Some(properties.build()))?;
    writer.write(&first_batch)?;
    for start in rows.clone().step_by(CHUNK_ROW_COUNT).skip(1) {
        writer.write(&read_batch(start)?)?;
    }
    writer.close()?;
    Ok(())
}

fn convert_to_float16(batch: &RecordBatch) -> Result<RecordBatch> {
    let vectors = batch.column(1).as_fixed_size_list();
    let values = vectors.values().as_primitive::<Float32Type>();
    let values = Arc::new(values.unary::<_, Float16Type>(half::f16::from_f32));
    let item = Arc::new(Field::new_list_field(DataType::Float16, false));
    let vectors = Arc::new(FixedSizeListArray::new(item, vectors.value_length(), values, None));
    Ok(RecordBatch::try_from_iter([("id", batch.column(0).clone()), ("vector", vectors as _)])?)
}
