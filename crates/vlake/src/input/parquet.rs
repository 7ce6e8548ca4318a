//! Parquet input. A small file is sent as it is, and a large one as Arrow batches.

use std::fs::File;

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use arrow_schema::DataType;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::reader::{ChunkReader, Length};
use vlake_api::RowFormat;
use vlake_catalog::TableSettings;

use super::{Batch, Batches, Origin};

pub fn read_batches(
    file: File,
    settings: &TableSettings,
    size_bytes: usize,
) -> Result<Batches<'static>> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file.try_clone()?)?;
    let row_groups = builder.metadata().row_groups().iter();
    let row_sizes = row_groups.map(|group| group.total_byte_size() / group.num_rows().max(1));
    let row_size_bytes = usize::try_from(row_sizes.max().unwrap_or(0))?;
    let batch_row_count = size_bytes.div_ceil(row_size_bytes.max(4 * settings.dimension));
    let row_count = usize::try_from(builder.metadata().file_metadata().num_rows())?;

    if row_count <= batch_row_count && file.len() <= size_bytes as u64 {
        let content = file.get_bytes(0, file.len() as usize)?;
        let origin = Origin::Rows { first_row: 0 };
        let batch = Batch { format: RowFormat::Parquet, content, origin };
        return Ok(Box::new(std::iter::once(Ok(batch))));
    }
    let first_rows = (0..).step_by(batch_row_count);
    let reader = builder.with_batch_size(batch_row_count).build()?;
    Ok(Box::new(
        reader.zip(first_rows).map(|(rows, first_row)| Batch::encode_arrow(&rows?, first_row)),
    ))
}

pub fn read_vectors(file: File, vector_column: &str) -> Result<Vec<Vec<f32>>> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let column_index = builder.schema().index_of(vector_column)?;
    let projection = ProjectionMask::roots(builder.parquet_schema(), [column_index]);
    let mut vectors = Vec::new();
    for batch in builder.with_projection(projection).build()? {
        let lists =
            arrow_cast::cast(batch?.column(0), &DataType::new_list(DataType::Float32, true))?;
        for list in lists.as_list::<i32>().iter() {
            let vector = list.and_then(|list| list.as_primitive::<Float32Type>().iter().collect());
            let row = vectors.len();
            vectors.push(
                vector.with_context(|| format!("row {row}: vector is not a list of numbers"))?,
            );
        }
    }
    Ok(vectors)
}
