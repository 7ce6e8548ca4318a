//! Copies the levels and physical values of a leaf from one Parquet file to another.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Type as PhysicalType};
use parquet::column::page::PageReader;
use parquet::column::reader::ColumnReaderImpl;
use parquet::column::writer::{get_column_writer, get_typed_column_writer};
use parquet::data_type::{
    AsBytes, BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType,
    Int32Type, Int64Type, Int96Type,
};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::SerializedPageReader;
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use super::delta_pages::ReadablePages;
use super::vector_chunk::{FlatValues, encode_vector_chunk};
use crate::InputRules;
use crate::page::MaxLevels;

/// Rows are read in steps, by which a piece or a page can exceed its size.
pub(super) const MAX_STEP_ROW_COUNT: usize = 32;
pub(super) const RECODED_PAGE_SIZE_BYTES: usize = 64 << 10;

pub(super) type RowGroupWriter<'a> = SerializedRowGroupWriter<'a, Vec<u8>>;

pub(super) fn write_chunk<T: DataType>(
    row_group: &mut RowGroupWriter<'_>,
    values: &[T::T],
    definitions: &[i16],
    repetitions: &[i16],
) -> ParquetResult<()> {
    let mut column = row_group.next_column()?.expect("the schema has every leaf");
    let [definitions, repetitions] =
        [definitions, repetitions].map(|levels| (!levels.is_empty()).then_some(levels));
    column.typed::<T>().write_batch(values, definitions, repetitions)?;
    column.close()
}

/// The entries of one leaf for the rows of a piece.
pub(super) trait LeafBuffer: Send {
    fn start_chunk(&mut self, pages: Box<dyn PageReader>);

    /// Replaces the started chunk by its next `row_count` rows, as small compressed pages in memory. Returns
    /// `false` if those would exceed `max_size_bytes`. The caller must then start the chunk again.
    fn recode_chunk(&mut self, row_count: usize, max_size_bytes: usize) -> ParquetResult<bool>;

    /// Returns the size of the rows' values and nulls.
    fn read_rows(&mut self, row_count: usize) -> ParquetResult<usize>;

    /// Reads rows without keeping them.
    fn discard_rows(&mut self, row_count: usize) -> ParquetResult<()>;

    /// Empties the buffer.
    fn write_chunk(
        &mut self,
        rules: &InputRules,
        row_count: usize,
        row_group: &mut RowGroupWriter<'_>,
    ) -> ParquetResult<()>;
}

pub(super) fn create_buffer(column: ColumnDescPtr) -> Box<dyn LeafBuffer> {
    let create = match column.physical_type() {
        PhysicalType::BOOLEAN => TypedBuffer::<BoolType>::create,
        PhysicalType::INT32 => TypedBuffer::<Int32Type>::create,
        PhysicalType::INT64 => TypedBuffer::<Int64Type>::create,
        PhysicalType::INT96 => TypedBuffer::<Int96Type>::create,
        PhysicalType::FLOAT => TypedBuffer::<FloatType>::create,
        PhysicalType::DOUBLE => TypedBuffer::<DoubleType>::create,
        PhysicalType::BYTE_ARRAY => TypedBuffer::<ByteArrayType>::create,
        PhysicalType::FIXED_LEN_BYTE_ARRAY => TypedBuffer::<FixedLenByteArrayType>::create,
    };
    create(column)
}

struct TypedBuffer<T: DataType> {
    column: ColumnDescPtr,
    reader: Option<ColumnReaderImpl<T>>,
    values: Vec<T::T>,
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
}

impl<T: DataType> TypedBuffer<T> {
    fn new(column: ColumnDescPtr, reader: Option<ColumnReaderImpl<T>>) -> Self {
        let (values, definitions, repetitions) = Default::default();
        Self { column, reader, values, definitions, repetitions }
    }

    fn create(column: ColumnDescPtr) -> Box<dyn LeafBuffer> {
        Box::new(Self::new(column, None))
    }

    fn clear_entries(&mut self) {
        self.values.clear();
        self.definitions.clear();
        self.repetitions.clear();
    }

    /// Returns `None` unless this is the vector column, and every row has all its floats.
    fn get_flat_vectors(&self, rules: &InputRules, row_count: usize) -> Option<FlatValues> {
        let (dimension, value_count) = (rules.settings.dimension, self.values.len());
        let is_regular = self.column.path().parts()[0] == rules.settings.vector_column
            && !matches!(
                T::get_physical_type(),
                PhysicalType::BYTE_ARRAY | PhysicalType::INT32 | PhysicalType::BOOLEAN
            )
            && self.column.max_rep_level() == 1
            && [self.repetitions.len(), row_count * dimension] == [value_count; 2]
            && self.repetitions.iter().step_by(dimension).all(|&level| level == 0);
        let value_size_bytes = self.values.first().filter(|_| is_regular)?.as_bytes().len();
        let mut bytes = Vec::with_capacity(value_count * value_size_bytes);
        self.values.iter().for_each(|value| bytes.extend_from_slice(value.as_bytes()));
        (value_size_bytes > 0).then(|| FlatValues {
            buffer: bytes.into(),
            row_size_bytes: dimension * value_size_bytes,
        })
    }
}

impl<T: DataType> LeafBuffer for TypedBuffer<T> {
    fn start_chunk(&mut self, pages: Box<dyn PageReader>) {
        let (repetition, definition) =
            (self.column.max_rep_level() as u8, self.column.max_def_level() as u8);
        let (levels, is_int32) =
            (MaxLevels { repetition, definition }, T::get_physical_type() == PhysicalType::INT32);
        let pages = Box::new(ReadablePages { pages, levels, is_int32 });
        self.reader = Some(ColumnReaderImpl::new(self.column.clone(), pages));
    }

    fn recode_chunk(&mut self, row_count: usize, max_size_bytes: usize) -> ParquetResult<bool> {
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_dictionary_enabled(false)
            .set_data_page_size_limit(RECODED_PAGE_SIZE_BYTES)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_offset_index_disabled(true);
        let mut output = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut output));
        let writer = get_column_writer(self.column.clone(), properties.build().into(), pages);
        let mut writer = get_typed_column_writer::<T>(writer);
        // This buffer may hold rows of the previous row group.
        let mut input = Self::new(self.column.clone(), self.reader.take());
        for start in (0..row_count).step_by(MAX_STEP_ROW_COUNT) {
            input.read_rows(MAX_STEP_ROW_COUNT.min(row_count - start))?;
            let [definitions, repetitions] = [&input.definitions, &input.repetitions]
                .map(|levels| (!levels.is_empty()).then_some(&levels[..]));
            writer.write_batch(&input.values, definitions, repetitions)?;
            input.clear_entries();
            if writer.get_total_bytes_written() > max_size_bytes as u64 {
                return Ok(false);
            }
        }
        let metadata = writer.close()?.metadata;
        let content = Arc::new(Bytes::from(output.into_inner()?));
        self.start_chunk(Box::new(SerializedPageReader::new(content, &metadata, row_count, None)?));
        Ok(true)
    }

    fn read_rows(&mut self, row_count: usize) -> ParquetResult<usize> {
        let Self { reader, values, definitions, repetitions, .. } = self;
        let reader = reader.as_mut().expect("a chunk is started");
        let (read_row_count, value_count, entry_count) =
            reader.read_records(row_count, Some(definitions), Some(repetitions), values)?;
        if read_row_count != row_count {
            return Err(ParquetError::General(format!(
                "column {} has fewer rows than the file",
                self.column.path()
            )));
        }
        let value_sizes =
            values[values.len() - value_count..].iter().map(|value| value.as_bytes().len().max(1));
        Ok(value_sizes.sum::<usize>() + entry_count - value_count)
    }

    fn discard_rows(&mut self, row_count: usize) -> ParquetResult<()> {
        let lengths = [self.values.len(), self.definitions.len(), self.repetitions.len()];
        self.read_rows(row_count)?;
        self.values.truncate(lengths[0]);
        self.definitions.truncate(lengths[1]);
        self.repetitions.truncate(lengths[2]);
        Ok(())
    }

    fn write_chunk(
        &mut self,
        rules: &InputRules,
        row_count: usize,
        row_group: &mut RowGroupWriter<'_>,
    ) -> ParquetResult<()> {
        if let Some(vectors) = self.get_flat_vectors(rules, row_count) {
            let (chunk, description) = encode_vector_chunk(self.column.clone(), &[vectors], rules)?;
            row_group.append_column(&chunk, description)?;
        } else {
            write_chunk::<T>(row_group, &self.values, &self.definitions, &self.repetitions)?;
        }
        self.clear_entries();
        Ok(())
    }
}
