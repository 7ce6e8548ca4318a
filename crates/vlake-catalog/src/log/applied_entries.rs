//! The last entries that a node has applied to its head. They are durable and immutable, so a replay need not read them again.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use vlake_core::SnapshotId;

use super::objects::measure_content_bytes;
use super::{Entry, Log};

const MAX_ENTRY_COUNT: usize = 1024;
/// The entries take at most one part in this many of their table's share of the cache.
const SHARE_DIVISOR: usize = 8;
/// A decoded entry takes about this many times its encoded size, and the overhead below.
const MEMORY_FACTOR: usize = 4;
const OVERHEAD_BYTES: usize = 512;

/// Decides what a replay reads from the store.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum ReplayPurpose {
    /// Reads every entry and every object of a checkpoint, and so notices their damage.
    #[default]
    Check,
    /// Takes applied entries and small tombstone chunks from memory.
    Read,
    /// Takes applied entries from memory, and omits the tombstone chunks.
    Collection,
}

#[derive(Default)]
pub(crate) struct AppliedEntries(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// Each with its size.
    by_id: BTreeMap<SnapshotId, (Entry, usize)>,
    size_bytes: usize,
}

impl Log {
    pub fn with_purpose(&self, purpose: ReplayPurpose) -> Self {
        Self { purpose, ..self.clone() }
    }

    pub(super) fn find_applied_entry(&self, id: SnapshotId) -> Option<Entry> {
        let entries =
            (self.purpose != ReplayPurpose::Check).then(|| self.applied_entries.0.lock())?;
        Some(entries.by_id.get(&id)?.0.clone())
    }

    pub(super) fn record_applied_entry(&self, entry: &Entry) {
        let size_bytes = measure_content_bytes(entry) * MEMORY_FACTOR + OVERHEAD_BYTES;
        let mut entries = self.applied_entries.0.lock();
        if entries.by_id.insert(entry.snapshot, (entry.clone(), size_bytes)).is_none() {
            entries.size_bytes += size_bytes;
        }
        drop(entries);
        self.trim_applied_entries();
    }

    /// Drops the oldest entries that exceed the table's share, which shrinks as tables are opened.
    pub fn trim_applied_entries(&self) {
        let max_size_bytes = self.objects.compute_table_share_bytes() / SHARE_DIVISOR;
        let mut entries = self.applied_entries.0.lock();
        while (entries.size_bytes > max_size_bytes || entries.by_id.len() > MAX_ENTRY_COUNT)
            && let Some((_, (_, size_bytes))) = entries.by_id.pop_first()
        {
            entries.size_bytes -= size_bytes;
        }
    }
}
