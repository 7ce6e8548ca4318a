//! Lets the `parquet` crate, whose reads are synchronous, read a stored data file page by page.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::reader::{ChunkReader, Length};
use tokio::runtime::Handle;
use vlake_core::{Error, Result};

use crate::read::{FetchedRange, OpenFile};

/// A read outside of the last fetched blocks blocks its thread until the store has answered.
#[derive(Clone)]
pub(super) struct StoredFile(Arc<Shared>);

struct Shared {
    file: Arc<OpenFile>,
    runtime: Handle,
    last_fetched: Mutex<FetchedRange>,
    /// The crate would report it as a malformed file.
    failure: Mutex<Option<Error>>,
}

impl StoredFile {
    /// Fetches `range` at once.
    pub async fn open(file: Arc<OpenFile>, range: Range<u64>) -> Result<Self> {
        let (last_fetched, runtime) = (file.fetch_range(range).await?.into(), Handle::current());
        Ok(Self(Arc::new(Shared { file, runtime, last_fetched, failure: Mutex::default() })))
    }

    /// Replaces an error of the crate by the failed read that has caused it, if any.
    pub fn explain_error(&self, error: Error) -> Error {
        self.0.failure.lock().take().unwrap_or(error)
    }

    pub fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let Shared { file, runtime, last_fetched, failure } = &*self.0;
        let mut last_fetched = last_fetched.lock();
        let mut read = || {
            if let Some(fetched) = last_fetched.find_neighbor(&range) {
                return fetched.verify();
            }
            if range.end > file.size_bytes {
                return Err(Error::corrupt("an offset is past the end of the file"));
            }
            *last_fetched = runtime.block_on(file.fetch_range(range.clone()))?;
            last_fetched.verify()
        };
        read().inspect_err(|error| *failure.lock() = Some(error.clone()))
    }
}

impl Length for StoredFile {
    fn len(&self) -> u64 {
        self.0.file.size_bytes
    }
}

impl ChunkReader for StoredFile {
    type T = StoredFileCursor;

    fn get_read(&self, offset: u64) -> ParquetResult<Self::T> {
        Ok(StoredFileCursor { file: self.clone(), offset })
    }

    fn get_bytes(&self, start: u64, length: usize) -> ParquetResult<Bytes> {
        let content = self.read_range(start..start.saturating_add(length as u64));
        content.map_err(|error| ParquetError::External(error.into()))
    }
}

pub(super) struct StoredFileCursor {
    file: StoredFile,
    offset: u64,
}

impl Read for StoredFileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.file.len().min(self.offset + buffer.len() as u64);
        let content = self.file.read_range(self.offset.min(end)..end).map_err(io::Error::other)?;
        buffer[..content.len()].copy_from_slice(&content);
        self.offset = end;
        Ok(content.len())
    }
}
