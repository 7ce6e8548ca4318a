//! Reads a Parquet file by row groups, because a Delta checkpoint can be larger than memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parquet::arrow::ParquetRecordBatchStreamBuilder;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};

use crate::reader::{CONCURRENT_READ_COUNT, LakeReader};

/// Most footers fit, and then take one read.
const FOOTER_READ_SIZE_BYTES: usize = 64 << 10;

pub(crate) struct ParquetFile {
    reader: LakeReader,
    location: String,
    size_bytes: u64,
}

impl ParquetFile {
    pub fn new(reader: &LakeReader, location: &str, size_bytes: u64) -> Self {
        Self { reader: reader.clone(), location: location.to_owned(), size_bytes }
    }

    /// Column types come from the Parquet schema, so they do not depend on the file's writer.
    pub async fn open(
        mut self,
    ) -> Result<(ArrowReaderMetadata, ParquetRecordBatchStreamBuilder<Self>)> {
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let metadata = ArrowReaderMetadata::load_async(&mut self, options).await?;
        Ok((metadata.clone(), ParquetRecordBatchStreamBuilder::new_with_metadata(self, metadata)))
    }

    async fn fetch(&self, range: Range<u64>) -> Result<Bytes> {
        let content = self.reader.fetch(&self.location, Some(range)).await;
        content.map_err(|error| {
            self.reader.record_failure(&error);
            ParquetError::External(error.into())
        })
    }
}

impl AsyncFileReader for ParquetFile {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, Result<Bytes>> {
        self.fetch(range).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<Vec<Bytes>>> {
        let file = &*self;
        let reads = stream::iter(ranges).map(|range| file.fetch(range));
        reads.buffered(CONCURRENT_READ_COUNT).try_collect().boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, Result<Arc<ParquetMetaData>>> {
        let size_bytes = self.size_bytes;
        let reader = ParquetMetaDataReader::new().with_prefetch_hint(Some(FOOTER_READ_SIZE_BYTES));
        reader.load_and_finish(self, size_bytes).map(|metadata| metadata.map(Arc::new)).boxed()
    }
}
