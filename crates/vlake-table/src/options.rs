//! The sizes and limits of the write path.

use std::time::Duration;

use vlake_core::Result;

use crate::EnclosingTableProbe;
use crate::errors::create_limit_error;

/// A file has about this many checksums, until its blocks have the largest size.
const TARGET_BLOCK_COUNT: u64 = 16;
/// The largest block size divided by the smallest.
const BLOCK_SIZE_RATIO: usize = 4;

#[derive(Clone, Debug)]
pub struct TableOptions {
    /// The smallest range of vectors that has a checksum, and so the smallest read of them.
    pub min_block_size_bytes: usize,
    /// The target size of the vector column's pages in the files that vlake writes.
    pub page_size_bytes: usize,
    /// The size of the reads that validate a registered file.
    pub read_size_bytes: usize,
    /// The limit for one page of ids or vectors, as stored and as decoded. DuckDB writes pages of 100 MiB.
    pub max_page_size_bytes: usize,
    /// The limit for the decompressed and decoded rows of one append or upsert.
    pub max_decoded_size_bytes: u64,
    /// A data file whose file index would be larger gets none.
    pub max_file_index_size_bytes: usize,
    /// How long a write waits for `WriteObserver::observe_file`. After an earlier commit, searches
    /// would wait for the file instead.
    pub hint_timeout: Duration,
    /// The time from a write's arrival to its deadline, unless its work is larger by itself.
    pub call_timeout: Duration,
    /// The default probes nothing, as for a store in memory.
    pub enclosing_table_probe: EnclosingTableProbe,
}

impl Default for TableOptions {
    fn default() -> Self {
        Self {
            min_block_size_bytes: 64 << 10,
            page_size_bytes: 1 << 20,
            read_size_bytes: 8 << 20,
            max_page_size_bytes: 256 << 20,
            max_decoded_size_bytes: 1 << 30,
            max_file_index_size_bytes: 80 << 20,
            call_timeout: vlake_core::Deadline::CALL_TIMEOUT,
            hint_timeout: Duration::from_millis(500),
            enclosing_table_probe: EnclosingTableProbe::default(),
        }
    }
}

impl TableOptions {
    /// Gives files of a few hundred rows several blocks and pages.
    pub fn with_small_thresholds(self) -> Self {
        Self {
            min_block_size_bytes: 1 << 10,
            page_size_bytes: 4 << 10,
            read_size_bytes: 16 << 10,
            ..self
        }
    }

    pub(crate) fn check_decoded_size(&self, size_bytes: u64) -> Result<()> {
        if size_bytes > self.max_decoded_size_bytes {
            return Err(create_limit_error(
                "the decoded data",
                size_bytes,
                self.max_decoded_size_bytes,
            ));
        }
        Ok(())
    }

    /// A layout records a page map or a further checksum only where it saves a read this much.
    pub(crate) fn get_min_read_saving_bytes(&self) -> u64 {
        self.min_block_size_bytes as u64 / 8
    }

    pub(crate) fn get_block_size_bytes(&self, file_size_bytes: u64) -> usize {
        let size_bytes = (file_size_bytes / TARGET_BLOCK_COUNT) as usize;
        let min_size_bytes = self.min_block_size_bytes;
        size_bytes.clamp(min_size_bytes, BLOCK_SIZE_RATIO * min_size_bytes) / min_size_bytes
            * min_size_bytes
    }
}
