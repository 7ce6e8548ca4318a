//! NumPy input: a matrix of numbers with one vector in each row.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use arrow_array::{
    ArrayRef, FixedSizeListArray, Int64Array, PrimitiveArray, RecordBatch, StringArray,
    downcast_primitive,
};
use arrow_buffer::MutableBuffer;
use arrow_schema::{DataType, Field};
use npyz::{NpyHeader, Order};
use vlake_api::{IdType, RowId};
use vlake_catalog::TableSettings;

use super::{Batch, Batches, FileReader, format_id};

/// The ids of the rows of files that hold none.
#[derive(Clone)]
pub enum IdSource {
    /// Only with `is_requested` does it also number Parquet files, whose id column may just have another name.
    Consecutive {
        next_id: i64,
        is_requested: bool,
    },
    Listed {
        ids: Arc<[RowId]>,
        next_index: usize,
    },
}

impl IdSource {
    /// The next id of `--first-id`.
    pub fn find_requested_id(&self) -> Option<i64> {
        match self {
            Self::Consecutive { next_id, is_requested: true } => Some(*next_id),
            _ => None,
        }
    }

    /// Takes the next `count` consecutive ids.
    pub fn take_range(&mut self, count: u64) -> Result<Range<i64>> {
        let Self::Consecutive { next_id, .. } = self else { bail!("the ids are not consecutive") };
        let end = next_id.checked_add_unsigned(count).context("the ids overflow int64")?;
        Ok(std::mem::replace(next_id, end)..end)
    }

    fn take_ids(&mut self, count: usize, id_type: IdType) -> Result<ArrayRef> {
        let ids: Vec<RowId> = match self {
            Self::Consecutive { .. } => self.take_range(count as u64)?.map(RowId::Int64).collect(),
            Self::Listed { ids, next_index } => {
                *next_index += count;
                let ids = ids.get(*next_index - count..*next_index).with_context(|| {
                    format!("--ids-file has {} ids, which is fewer than the rows", ids.len())
                })?;
                ids.to_vec()
            }
        };
        Ok(match id_type {
            IdType::Int64 => Arc::new(Int64Array::from_iter(ids.iter().map(|id| match id {
                RowId::Int64(value) => Some(*value),
                RowId::String(_) => None,
            }))),
            IdType::String => Arc::new(StringArray::from_iter_values(ids.iter().map(format_id))),
        })
    }

    /// The ids of `row_count` rows must have been validated.
    pub fn skip_ids(&mut self, row_count: u64) {
        match self {
            Self::Consecutive { next_id, .. } => *next_id += row_count as i64,
            Self::Listed { next_index, .. } => *next_index += row_count as usize,
        }
    }

    pub fn check_exhausted(&self) -> Result<()> {
        if let Self::Listed { ids, next_index } = self {
            let id_count = ids.len();
            ensure!(id_count == *next_index, "--ids-file has {id_count} ids for {next_index} rows");
        }
        Ok(())
    }
}

struct Matrix {
    file: Arc<File>,
    data_offset: u64,
    row_count: usize,
    dimension: usize,
    data_type: DataType,
    value_size_bytes: usize,
    order: Order,
}

impl Matrix {
    fn open(mut reader: FileReader) -> Result<Self> {
        let header = NpyHeader::from_reader(&mut reader)?;
        let data_type = match header.dtype().descr().trim_matches('\'') {
            "<f2" => DataType::Float16,
            "<f4" => DataType::Float32,
            "<f8" => DataType::Float64,
            "|i1" => DataType::Int8,
            "|u1" => DataType::UInt8,
            "<i2" => DataType::Int16,
            "<u2" => DataType::UInt16,
            "<i4" => DataType::Int32,
            "<u4" => DataType::UInt32,
            "<i8" => DataType::Int64,
            "<u8" => DataType::UInt64,
            dtype => {
                bail!("dtype {dtype} is not a little-endian float or integer of at most 64 bits")
            }
        };
        let value_size_bytes = data_type.primitive_width().expect("the type is a number");
        let (row_count, dimension) = match *header.shape() {
            [dimension] if dimension > 0 => (1, dimension as usize),
            [row_count, dimension] if dimension > 0 => (row_count as usize, dimension as usize),
            ref shape => bail!("shape {shape:?} is not (rows, dimension)"),
        };
        let FileReader { file, offset: data_offset } = reader;
        let size_bytes = file.metadata()?.len() - data_offset;
        let expected = row_count.saturating_mul(dimension).saturating_mul(value_size_bytes);
        ensure!(
            size_bytes == expected as u64,
            "shape {:?} needs {expected} bytes, but the file holds {size_bytes}",
            header.shape()
        );
        Ok(Self {
            file,
            data_offset,
            row_count,
            dimension,
            data_type,
            value_size_bytes,
            order: header.order(),
        })
    }

    /// Returns the values in row-major order.
    fn read_rows(&self, rows: Range<usize>) -> Result<ArrayRef> {
        let size = self.value_size_bytes;
        let read_values = |output: &mut [u8], first_value: usize| {
            self.file.read_exact_at(output, self.data_offset + (first_value * size) as u64)
        };
        let mut values = MutableBuffer::from_len_zeroed(rows.len() * self.dimension * size);
        match self.order {
            Order::C => read_values(&mut values, rows.start * self.dimension)?,
            Order::Fortran => {
                let mut column = vec![0; rows.len() * size];
                for column_index in 0..self.dimension {
                    read_values(&mut column, column_index * self.row_count + rows.start)?;
                    let output_rows = values.chunks_exact_mut(self.dimension * size);
                    for (output, value) in output_rows.zip(column.chunks_exact(size)) {
                        output[column_index * size..][..size].copy_from_slice(value);
                    }
                }
            }
        }
        macro_rules! create_array {
            ($type:ty) => {
                Arc::new(PrimitiveArray::<$type>::new(values.into(), None))
            };
        }
        Ok(downcast_primitive! {
            self.data_type => (create_array),
            _ => unreachable!("the type is a number"),
        })
    }
}

pub fn read_batches<'a>(
    file: FileReader,
    settings: &'a TableSettings,
    ids: &'a mut IdSource,
    size_bytes: usize,
) -> Result<Batches<'a>> {
    let matrix = Matrix::open(file)?;
    let (dimension, expected) = (matrix.dimension, settings.dimension);
    ensure!(
        dimension == expected,
        "the rows have dimension {dimension}, but the table has {expected}"
    );
    // Parquet stores a smaller integer in 4 bytes.
    let min_value_size_bytes = if matrix.data_type.is_integer() { size_of::<i32>() } else { 0 };
    let row_size_bytes = dimension * matrix.value_size_bytes.max(min_value_size_bytes);
    let batch_row_count = size_bytes.div_ceil(row_size_bytes + size_of::<i64>());
    Ok(Box::new((0..matrix.row_count).step_by(batch_row_count).map(move |first_row| {
        let rows = first_row..matrix.row_count.min(first_row + batch_row_count);
        let ids = ids.take_ids(rows.len(), settings.id_type)?;
        let values = matrix.read_rows(rows)?;
        let element = Arc::new(Field::new_list_field(values.data_type().clone(), false));
        let vectors =
            Arc::new(FixedSizeListArray::try_new(element, dimension as i32, values, None)?);
        let columns = [(&settings.id_column, ids), (&settings.vector_column, vectors)];
        Batch::encode_arrow(&RecordBatch::try_from_iter(columns)?, first_row as u64)
    })))
}

pub fn read_vectors(file: FileReader) -> Result<Vec<Vec<f32>>> {
    let matrix = Matrix::open(file)?;
    let values = arrow_cast::cast(&matrix.read_rows(0..matrix.row_count)?, &DataType::Float32)?;
    let values = values.as_primitive::<Float32Type>().values();
    Ok(values.chunks_exact(matrix.dimension).map(<[f32]>::to_vec).collect())
}
