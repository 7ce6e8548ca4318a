//! What a node has loaded of one shard: its base run, and the deltas after it as overlays.

mod load;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_core::{FileId, Reservation};
use vlake_index::{
    ClusterId, Entries, Entry, Model, Overlay, RefineSection, ScanSection, SegmentDirectory,
};

use crate::cache::weak_map::ObjectKey;

/// Immutable. A change makes a copy that shares nearly all memory.
#[derive(Clone)]
pub(crate) struct Shard {
    pub key: ObjectKey,
    pub directory: Arc<SegmentDirectory>,
    /// The first segment of each of the shard's clusters, then the segment count.
    segment_starts: Arc<[u32]>,
    /// The sizes of all sections of each kind.
    pub head_bytes: u64,
    pub scan_bytes: u64,
    pub refine_bytes: u64,
    /// If resident, one for each segment of `directory`.
    pub scans: Option<Arc<[ScanSection]>>,
    pub refines: Option<Arc<[RefineSection]>>,
    /// In place of `scans`, if the cells come from the disk cache.
    pub heads: Option<Arc<[ScanSection]>>,
    pub overlays: Arc<Overlays>,
}

impl Shard {
    /// Returns indexes into the directory's segments, without its binary search.
    pub fn find_segments(&self, cluster: ClusterId) -> Range<usize> {
        let index = (cluster - self.overlays.first_cluster) as usize;
        self.segment_starts[index] as usize..self.segment_starts[index + 1] as usize
    }
}

/// The shard's entries of the files `file_ids`, which start where its base run ends.
///
/// Deltas never apply deletes, so the content does not depend on which runs it was read from. A
/// merge therefore leaves it valid, and so does a delta that is never published.
#[derive(Clone)]
pub(crate) struct Overlays {
    pub file_ids: Range<FileId>,
    first_cluster: ClusterId,
    /// Shared with earlier versions, so that a delta copies only the clusters that it changes.
    clusters: Vec<Option<Arc<Overlay>>>,
    pub size_bytes: u64,
}

impl Overlays {
    fn new(clusters: Range<ClusterId>, file_id_start: FileId) -> Self {
        Self {
            file_ids: file_id_start..file_id_start,
            first_cluster: clusters.start,
            clusters: vec![None; clusters.len()],
            size_bytes: 0,
        }
    }

    pub fn get(&self, cluster: ClusterId) -> Option<&Overlay> {
        self.clusters[(cluster - self.first_cluster) as usize].as_deref()
    }

    fn get_clusters(&self) -> Range<ClusterId> {
        self.first_cluster..self.first_cluster + self.clusters.len() as ClusterId
    }

    /// A block may hold other clusters too, and a merged delta holds files that are here already.
    fn append_blocks(&mut self, model: &Model, blocks: &[Entries]) {
        let clusters = self.get_clusters();
        let is_new = |entry: &Entry<'_>| {
            entry.file_id >= self.file_ids.end && clusters.contains(&entry.cluster)
        };
        let entries: Vec<_> = blocks.iter().flat_map(Entries::iter).filter(is_new).collect();
        for group in entries.chunk_by(|left, right| left.cluster == right.cluster) {
            let overlay = &mut self.clusters[(group[0].cluster - clusters.start) as usize];
            let overlay = Arc::make_mut(overlay.get_or_insert_default());
            let previous_size_bytes = overlay.get_size_bytes();
            group.iter().for_each(|entry| overlay.push(model, *entry));
            self.size_bytes += (overlay.get_size_bytes() - previous_size_bytes) as u64;
        }
    }
}

/// Shared by all views that have the same base run for a shard.
#[derive(Default)]
pub(crate) struct ShardSlot {
    shard: Mutex<Option<Arc<Shard>>>,
    /// Held while the directory or a delta is loaded. Guards the overlays' reservations.
    load_lock: tokio::sync::Mutex<Vec<Reservation>>,
    is_held: AtomicBool,
    is_warm: AtomicBool,
    /// When the planner last failed to load the shard.
    pub failed_at: Mutex<Option<Instant>>,
}

impl ShardSlot {
    pub fn get(&self) -> Option<Arc<Shard>> {
        self.shard.lock().clone()
    }

    /// Whether both kinds of section are in memory.
    pub fn is_resident(&self) -> bool {
        self.shard.lock().as_ref().is_some_and(|shard| shard.refines.is_some())
    }

    /// Does nothing before the shard's first load.
    pub fn update(&self, update: impl FnOnce(&mut Shard)) {
        if let Some(shard) = &mut *self.shard.lock() {
            update(Arc::make_mut(shard));
        }
    }

    /// Whether this node keeps the overlays up to date without waiting for a query.
    pub fn is_held(&self) -> bool {
        self.is_held.load(Ordering::Relaxed)
    }

    pub fn set_held(&self, is_held: bool) {
        self.is_held.store(is_held, Ordering::Relaxed);
        self.is_warm.fetch_and(is_held, Ordering::Relaxed);
    }

    /// Whether the shard is held, and the planner has loaded what the memory allows.
    pub fn is_warm(&self) -> bool {
        self.is_warm.load(Ordering::Relaxed)
    }

    pub fn mark_warm(&self) {
        self.is_warm.store(true, Ordering::Relaxed);
    }
}
