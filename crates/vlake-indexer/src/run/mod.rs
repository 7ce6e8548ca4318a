//! Streaming I/O of run objects. Deltas, merges, folds and rebuilds are all made of these parts:
//!
//! ```text
//! data files --encode--> block runs (spills, deltas) --merge--> a block run
//!                        block runs + a base run     --merge--> a base run
//! ```

mod block_run;
mod encoder;
mod groups;
mod merger;
mod reader;
mod writer;

use std::ops::Range;
use std::sync::Arc;

pub use block_run::{BlockIndex, BlockRun};
pub use encoder::{EncodedRows, Encoder, EntryUse, RouteUse, encode_rows};
pub use merger::{Merger, get_all_clusters, merge_block_runs};
pub(crate) use reader::read_bounded_object;
pub use reader::{read_cell_map, read_model, read_segment_directory};
use vlake_index::{ClusterId, Entries, Entry};
pub use writer::{train_cell_map_part, write_base_run};

/// Consecutive entries of a sorted buffer.
#[derive(Clone)]
struct Slice {
    entries: Arc<Entries>,
    range: Range<usize>,
    first_cluster: ClusterId,
}

impl Slice {
    fn new(entries: &Arc<Entries>, range: Range<usize>) -> Self {
        Self { first_cluster: entries.get_cluster(range.start), entries: entries.clone(), range }
    }

    fn iter(&self) -> impl Iterator<Item = Entry<'_>> {
        self.range.clone().map(|index| self.entries.get(index))
    }

    /// The mean over the buffer: entries with string ids or attributes differ in size.
    fn get_entry_size_bytes(&self) -> usize {
        self.entries.get_size_bytes().div_ceil(self.entries.len())
    }

    fn get_size_bytes(&self) -> usize {
        self.range.len() * self.get_entry_size_bytes()
    }
}
