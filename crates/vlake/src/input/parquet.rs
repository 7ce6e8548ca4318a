//! Query vectors in a Parquet file.

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use arrow_schema::DataType;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::FileReader;

pub fn read_vectors(file: FileReader, vector_column: &str) -> Result<Vec<Vec<f32>>> {
    let metadata = vlake_table::ParquetFooter::read_metadata(&file)?;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
    let column_index = builder.schema().index_of(vector_column).ok();
    let column_index =
        column_index.with_context(|| format!("column {vector_column:?} is missing"))?;
    let projection = ProjectionMask::roots(builder.parquet_schema(), [column_index]);
    let mut vectors = Vec::new();
    for batch in builder.with_projection(projection).build()? {
        let column = batch?.column(0).clone();
        // Spark ML stores a vector as a struct.
        let values = column.as_struct_opt().and_then(|it| it.column_by_name("values"));
        let lists = arrow_cast::cast(
            values.unwrap_or(&column),
            &DataType::new_list(DataType::Float32, true),
        );
        let lists = lists
            .ok()
            .with_context(|| format!("column {vector_column:?} is not a list of numbers"))?;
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
