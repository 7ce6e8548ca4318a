//! Reads a file that other threads read too.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parquet::errors::Result;
use parquet::file::reader::{ChunkReader, Length};

/// Has its own offset. The descriptors from [`File::try_clone`] share one.
pub struct FileReader {
    pub file: Arc<File>,
    pub offset: u64,
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size_bytes = self.file.read_at(buffer, self.offset)?;
        self.offset += size_bytes as u64;
        Ok(size_bytes)
    }
}

impl Length for FileReader {
    fn len(&self) -> u64 {
        Length::len(&*self.file)
    }
}

impl ChunkReader for FileReader {
    type T = BufReader<Self>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        Ok(BufReader::new(Self { file: self.file.clone(), offset: start }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let mut content = vec![0; length];
        self.file.read_exact_at(&mut content, start)?;
        Ok(content.into())
    }
}
