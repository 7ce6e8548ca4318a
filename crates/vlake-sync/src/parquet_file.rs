//! Reads a Parquet file by row groups, because a Delta checkpoint can be larger than memory.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parquet::arrow::ParquetRecordBatchStreamBuilder;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ParquetMetaData;
use vlake_core::{Error, ErrorKind, Reservation};
use vlake_table::{ParquetFooter, measure_largest_batch_bytes, measure_largest_page_bytes};

use crate::reader::{CONCURRENT_READ_COUNT, LakeReader, attach_reservation};

/// Most footers fit, and then take one read.
const FOOTER_READ_SIZE_BYTES: u64 = 64 << 10;
const BATCH_ROW_COUNT: usize = 1024;

/// The row group and the column of each chunk, by its start.
type ChunkPositions = HashMap<u64, (usize, usize)>;

pub(crate) struct ParquetFile {
    reader: LakeReader,
    location: String,
    size_bytes: u64,
    footer_reservation: Option<Reservation>,
    /// Present once the file is open.
    chunks: Option<(Arc<ParquetMetaData>, ChunkPositions)>,
}

impl ParquetFile {
    pub fn new(reader: &LakeReader, location: &str, size_bytes: u64) -> Self {
        let (reader, location) = (reader.clone(), location.to_owned());
        Self { reader, location, size_bytes, footer_reservation: None, chunks: None }
    }

    pub async fn open(
        mut self,
    ) -> Result<(ArrowReaderMetadata, ParquetRecordBatchStreamBuilder<Self>)> {
        let metadata = self.read_metadata().await.map_err(|error| self.convert_error(error))?;
        let builder = ParquetRecordBatchStreamBuilder::new_with_metadata(self, metadata.clone());
        Ok((metadata, builder.with_batch_size(BATCH_ROW_COUNT)))
    }

    async fn read_metadata(&mut self) -> vlake_core::Result<ArrowReaderMetadata> {
        let suffix_start = self.size_bytes.saturating_sub(FOOTER_READ_SIZE_BYTES);
        let suffix = self.reader.fetch(&self.location, Some(suffix_start..self.size_bytes)).await?;
        let footer = ParquetFooter::locate(&suffix, self.size_bytes);
        let footer = footer.map_err(|error| self.add_file_context(error))?;
        let Range { start, end } = footer.range;
        let content = match start.checked_sub(suffix_start) {
            Some(offset) => suffix.slice(offset as usize..(end - suffix_start) as usize),
            None => self.reader.fetch(&self.location, Some(start..end)).await?,
        };
        self.footer_reservation = Some(self.reader.reserve_memory(footer.estimate_memory_bytes())?);
        let metadata = ParquetFooter::decode_metadata(&content)
            .map_err(|error| self.add_file_context(error))?;
        let mut positions = HashMap::new();
        for (group_index, group) in metadata.metadata().row_groups().iter().enumerate() {
            for (column_index, column) in group.columns().iter().enumerate() {
                let start = column.dictionary_page_offset().unwrap_or(column.data_page_offset());
                positions.insert(start as u64, (group_index, column_index));
            }
        }
        self.chunks = Some((metadata.metadata().clone(), positions));
        Ok(metadata)
    }

    /// The library reads whole column chunks, and decompresses one page of each at a time into a batch.
    async fn fetch_chunk(&self, range: Range<u64>) -> Result<Bytes> {
        let fetch = async {
            let column = self.chunks.as_ref().and_then(|(metadata, positions)| {
                let (group_index, column_index) = *positions.get(&range.start)?;
                Some(metadata.row_group(group_index).column(column_index))
            });
            let column =
                column.ok_or_else(|| Error::internal("a read starts at no column chunk"))?;
            let chunk = self.reader.fetch(&self.location, Some(range)).await?;
            let add_context = |error| self.add_file_context(error);
            let page_bytes = measure_largest_page_bytes(&chunk, column).map_err(add_context)?;
            let chunk = attach_reservation(chunk, self.reader.reserve_memory(page_bytes)?);
            let batch_bytes = measure_largest_batch_bytes(chunk.clone(), column, BATCH_ROW_COUNT);
            let batch_bytes = batch_bytes.map_err(add_context)?;
            Ok(attach_reservation(chunk, self.reader.reserve_memory(batch_bytes)?))
        };
        fetch.await.map_err(|error| self.convert_error(error))
    }

    /// A malformed file is the source's error, and no loss of the table's data.
    fn add_file_context(&self, error: Error) -> Error {
        let kind = if error.is_damage() { ErrorKind::InvalidArgument } else { error.kind() };
        Error::new(kind, format!("cannot read file {:?}: {error}", self.location))
    }

    fn convert_error(&self, error: Error) -> ParquetError {
        self.reader.record_failure(&error);
        ParquetError::External(error.into())
    }
}

impl AsyncFileReader for ParquetFile {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, Result<Bytes>> {
        self.fetch_chunk(range).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<Vec<Bytes>>> {
        let file = &*self;
        let reads = stream::iter(ranges).map(|range| file.fetch_chunk(range));
        reads.buffered(CONCURRENT_READ_COUNT).try_collect().boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, Result<Arc<ParquetMetaData>>> {
        let metadata = self.read_metadata().map_ok(|metadata| metadata.metadata().clone());
        metadata.map_err(|error| ParquetError::External(error.into())).boxed()
    }
}

#[cfg(test)]
mod tests {
    use arrow_array::types::Int64Type;
    use arrow_array::{ArrayRef, ListArray, RecordBatch, StringArray};
    use parquet::arrow::ArrowWriter;
    use parquet::basic::Compression;
    use parquet::file::properties::WriterProperties;
    use parquet::file::writer::SerializedFileWriter;
    use parquet::schema::parser::parse_message_type;
    use vlake_core::MemoryBudget;
    use vlake_storage::{MemoryStore, Store};

    use super::*;
    use crate::StoreLocation;

    const BUDGET_BYTES: usize = 4 << 20;

    /// Returns the memory of the largest batch.
    async fn read_file(content: Vec<u8>) -> Result<usize, Error> {
        let (store, size_bytes) = (Arc::new(MemoryStore::new()), content.len() as u64);
        store.put("file", content.into()).await.unwrap();
        let location = StoreLocation::new("s3://lake").unwrap();
        let reader = LakeReader::new(store, location, MemoryBudget::new(BUDGET_BYTES));
        let read = async {
            let (_, builder) = ParquetFile::new(&reader, "file", size_bytes).open().await?;
            let sizes = builder.build()?.map_ok(|batch| batch.get_array_memory_size());
            sizes.try_fold(0, async |largest, size| Ok(size.max(largest))).await
        };
        read.await.map_err(|error| reader.convert_error("the file", error))
    }

    #[tokio::test]
    async fn deep_schema_is_refused() {
        let (groups, ends) = ("required group g {".repeat(65), "}".repeat(65));
        let schema =
            parse_message_type(&format!("message m {{ {groups} required int32 a; {ends} }}"));
        let writer = SerializedFileWriter::new(Vec::new(), schema.unwrap().into(), Arc::default());
        let error = read_file(writer.unwrap().into_inner().unwrap()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains("nested more than"), "{error}");
    }

    fn encode_strings(size_bytes: usize, row_count: usize) -> Vec<u8> {
        encode_column(Arc::new(StringArray::from(vec!["a".repeat(size_bytes); row_count])))
    }

    fn encode_column(column: ArrayRef) -> Vec<u8> {
        let batch = RecordBatch::try_from_iter([("path", column)]).unwrap();
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }

    #[tokio::test]
    async fn list_above_the_memory_budget_is_refused() {
        let lists = [Some(vec![Some(0); BUDGET_BYTES / 8])];
        let column = Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists));
        let error = read_file(encode_column(column)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
    }

    #[tokio::test]
    async fn many_copies_of_a_short_value_beside_a_long_one_are_read() {
        let (short_text, long_text) = ("a".repeat(200), "b".repeat(BUDGET_BYTES / 16));
        let texts = (0..100_000).map(|row| if row == 7 { &long_text } else { &short_text });
        let texts = texts.enumerate().map(|(row, text)| Some(text).filter(|_| row % 3 > 0));
        read_file(encode_column(Arc::new(StringArray::from_iter(texts)))).await.unwrap();
    }

    #[tokio::test]
    async fn page_above_the_memory_budget_is_refused() {
        let error = read_file(encode_strings(BUDGET_BYTES, 1)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
    }

    #[tokio::test]
    async fn copies_of_a_dictionary_value_stay_within_the_memory_budget() {
        match read_file(encode_strings(BUDGET_BYTES / 128, 1024)).await {
            Ok(size_bytes) => assert!(size_bytes <= BUDGET_BYTES, "a batch exceeds the budget"),
            Err(error) => assert_eq!(error.kind(), ErrorKind::TooLarge),
        }
    }
}
