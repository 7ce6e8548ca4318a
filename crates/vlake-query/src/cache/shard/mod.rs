//! What a node has loaded of one shard: its base run, and the deltas after it as overlays.

mod attributes;
mod deltas;
mod entry_log;
mod load;
mod overlays;
mod segment_files;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use vlake_catalog::RunObject;
use vlake_index::{AttributeGroup, ClusterId, RefineSection, ScanSection, SegmentDirectory};

pub(crate) use self::attributes::estimate_column_load_time;
pub(crate) use self::overlays::Overlays;
pub(crate) use self::segment_files::FilePart;
use self::segment_files::SegmentFiles;
pub(super) use self::segment_files::{Group, GroupLoader, RefineUse};
use super::ObjectKey;
use super::remote_refines::RefineSources;
use super::residency::{Grant, Level, SlotHistory};

/// Immutable. A change makes a copy that shares nearly all memory.
#[derive(Clone)]
pub(crate) struct Shard {
    pub key: ObjectKey,
    pub directory: Arc<SegmentDirectory>,
    /// The first segment of each of the shard's clusters, then the segment count.
    segment_starts: Arc<[u32]>,
    pub(super) files: Arc<SegmentFiles>,
    pub directory_bytes: u64,
    /// The sizes of all sections of each kind.
    pub head_bytes: u64,
    pub scan_bytes: u64,
    pub refine_bytes: u64,
    /// Without the ids, which only the section cache holds.
    pub attribute_bytes: u64,
    /// If resident, one for each segment of `directory`.
    pub scans: Option<Arc<[ScanSection]>>,
    pub refines: Option<Arc<[RefineSection]>>,
    /// Present while a new node serves the shard and has yet to load the refine sections.
    pub refine_sources: Option<Arc<RefineSources>>,
    /// In place of `scans`, if the cells come from the disk cache.
    pub heads: Option<Arc<[ScanSection]>>,
    /// If resident, one for each group of `directory`.
    pub groups: Option<Arc<[AttributeGroup]>>,
    /// They cover no file unless they are resident.
    pub overlays: Arc<Overlays>,
    pub has_resident_overlays: bool,
}

impl Shard {
    /// Returns indexes into the directory's segments, without its binary search.
    pub fn find_segments(&self, cluster: ClusterId) -> Range<usize> {
        let index = (cluster - self.overlays.get_clusters().start) as usize;
        self.segment_starts[index] as usize..self.segment_starts[index + 1] as usize
    }

    /// What is in memory.
    pub(super) fn get_grant(&self) -> Grant {
        let level = match self {
            Self { refines: Some(_), .. } => Level::ScanAndRefine,
            Self { groups: Some(_), .. } => Level::Attributes,
            Self { scans: Some(_), .. } => Level::Scan,
            Self { heads: Some(_), .. } => Level::Heads,
            Self { has_resident_overlays: true, .. } => Level::Overlays,
            _ => Level::Directory,
        };
        let has_entries = self.has_resident_overlays && self.overlays.entries.is_in_memory();
        Grant { level, has_entries }
    }

    fn release_memory(
        &mut self,
        Grant { level, has_entries }: Grant,
        heads: Option<Arc<[ScanSection]>>,
    ) {
        self.refines.take_if(|_| level < Level::ScanAndRefine);
        self.refine_sources.take_if(|_| level < Level::Heads);
        self.groups.take_if(|_| level < Level::Attributes);
        if self.scans.take_if(|_| level < Level::Scan).is_some() {
            self.heads = heads;
        }
        self.heads.take_if(|_| level < Level::Heads);
        if level < Level::Overlays {
            (self.overlays, self.has_resident_overlays) =
                (Arc::new(self.overlays.create_empty()), false);
        } else if !has_entries {
            Arc::make_mut(&mut self.overlays).entries.release_pages();
        }
    }
}

/// The memory of a base run's decoded directory, whose integers are stored in 1 to 5 bytes.
pub(super) fn estimate_directory_bytes(object: &RunObject) -> u64 {
    4 * object.directory_size_bytes + size_of::<Shard>() as u64
}

/// Shared by all views that have the same base run for a shard.
#[derive(Default)]
pub(crate) struct ShardSlot {
    shard: Mutex<Option<Arc<Shard>>>,
    is_warm: AtomicBool,
    pub(super) history: Mutex<SlotHistory>,
}

impl ShardSlot {
    pub fn get(&self) -> Option<Arc<Shard>> {
        self.shard.lock().clone()
    }

    /// Whether both kinds of section are in memory.
    pub fn is_resident(&self) -> bool {
        self.shard.lock().as_ref().is_some_and(|shard| shard.refines.is_some())
    }

    /// Whether this node should hold the shard, and the planner has loaded what the memory allows.
    /// During a swap, a shard that has yielded its memory is not warm, so that searches prefer its replica.
    pub fn is_warm(&self) -> bool {
        self.is_warm.load(Ordering::Relaxed)
    }

    pub(super) fn set_warm(&self, is_warm: bool) {
        self.is_warm.store(is_warm, Ordering::Relaxed);
    }

    /// Does nothing while the directory is not loaded.
    pub(super) fn update(&self, update: impl FnOnce(&mut Shard)) {
        if let Some(shard) = &mut *self.shard.lock() {
            update(Arc::make_mut(shard));
        }
    }

    /// Keeps at most `grant`, with `heads` in place of the scan sections. Returns the previous version, whose
    /// drop frees the rest.
    pub(super) fn release_memory(
        &self,
        grant: Grant,
        heads: Option<Arc<[ScanSection]>>,
    ) -> Option<Arc<Shard>> {
        let mut current = self.shard.lock();
        let previous = current.take()?;
        if grant.level > Level::Absent {
            Arc::make_mut(current.insert(previous.clone())).release_memory(grant, heads);
        }
        Some(previous)
    }

    fn get_or_insert(&self, shard: Arc<Shard>) -> Arc<Shard> {
        self.shard.lock().get_or_insert(shard).clone()
    }
}
