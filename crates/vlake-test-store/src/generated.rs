//! Read-only objects whose content is computed for each request.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

use crate::listing::list_entries;
use crate::protocol::{ListEntry, ListRequest, Metadata};

/// Since the Unix epoch. It is the same on all gateways, and after a restart.
const MODIFICATION_TIME: Duration = Duration::from_secs(1_700_000_000);
const MAX_NICENESS: i32 = 19;

/// Files of one size.
pub trait FileGenerator: Send + Sync + 'static {
    fn get_file_size_bytes(&self) -> u64;

    /// The result depends only on the arguments.
    fn generate_range(&self, file_index: usize, range: Range<u64>) -> Bytes;
}

pub struct GeneratedFiles {
    /// Sorted.
    keys: Vec<String>,
    generator: Arc<dyn FileGenerator>,
    threads: ThreadPool,
}

impl GeneratedFiles {
    /// `directory` starts with the bucket. Its files are named `000000000000.parquet` and so on.
    pub fn new(
        directory: &str,
        file_count: usize,
        generator: Arc<dyn FileGenerator>,
    ) -> Result<Self> {
        let keys = (0..file_count).map(|index| format!("{directory}/{index:012}.parquet"));
        // A real store takes no CPU time from the searches. On Linux, each thread has its own niceness.
        let lower_priority = |_| _ = rustix::process::setpriority_process(None, MAX_NICENESS);
        let threads = ThreadPoolBuilder::new().start_handler(lower_priority).build()?;
        Ok(Self { keys: keys.collect(), generator, threads })
    }

    pub(crate) fn find_file(&self, key: &str) -> Option<usize> {
        self.keys.binary_search_by(|it| it.as_str().cmp(key)).ok()
    }

    pub(crate) fn get_metadata(&self, file_index: usize) -> Metadata {
        Metadata {
            size_bytes: self.generator.get_file_size_bytes(),
            modified_at: SystemTime::UNIX_EPOCH + MODIFICATION_TIME,
            etag: file_index as u128,
        }
    }

    pub(crate) async fn read_range(&self, file_index: usize, range: Range<u64>) -> Result<Bytes> {
        let (generator, (sender, receiver)) = (self.generator.clone(), oneshot::channel());
        self.threads.spawn_fifo(move || {
            if !sender.is_closed() {
                sender.send(generator.generate_range(file_index, range)).ok();
            }
        });
        Ok(receiver.await?)
    }

    pub(crate) fn list_files(&self, request: &ListRequest) -> Result<Vec<ListEntry>> {
        list_entries(request, |start| {
            let indexes = self.keys.partition_point(|key| key.as_str() < start)..self.keys.len();
            Ok(indexes.map(|index| Ok((self.keys[index].clone(), self.get_metadata(index)))))
        })
    }
}
