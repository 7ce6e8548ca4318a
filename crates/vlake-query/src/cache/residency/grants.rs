//! Divides a number of bytes among the parts of shards, first come first served.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::cache::shard::{Shard, ShardSlot};

/// Each level keeps in memory what the one before it does, or a superset of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::cache) enum Level {
    #[default]
    Absent,
    Directory,
    /// The scan codes of the delta rows.
    Overlays,
    /// Searches read the cells that they select from the disk cache.
    Heads,
    Scan,
    /// The columns that filters read. Below this level they come from the section cache.
    Attributes,
    ScanAndRefine,
}

/// The parts of a shard that stay in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::cache) struct Grant {
    pub level: Level,
    /// Whether the entries of the overlays do.
    pub has_entries: bool,
}

impl Grant {
    pub const fn without_entries(level: Level) -> Self {
        Self { level, has_entries: false }
    }

    pub const fn with_entries(level: Level) -> Self {
        Self { level, has_entries: true }
    }

    pub fn includes(self, other: Self) -> bool {
        self.level >= other.level && self.has_entries >= other.has_entries
    }

    pub fn intersect(self, other: Self) -> Self {
        Self {
            level: self.level.min(other.level),
            has_entries: self.has_entries & other.has_entries,
        }
    }

    fn unite(self, other: Self) -> Self {
        Self {
            level: self.level.max(other.level),
            has_entries: self.has_entries | other.has_entries,
        }
    }
}

/// What the planner remembers of a slot. The sizes outlive an eviction, so that it does not load again
/// what has turned out not to fit.
#[derive(Default)]
pub(in crate::cache) struct SlotHistory {
    pub failed_at: Option<Instant>,
    /// The consecutive loads that have ended with less than their grant.
    pub short_load_count: u32,
    code_bytes: u64,
    entry_bytes: u64,
}

/// Slots are compared by identity.
pub(super) fn get_slot_id(slot: &Arc<ShardSlot>) -> usize {
    Arc::as_ptr(slot).addr()
}

/// The state of a slot when the plan began, and what the plan gives it.
pub(super) struct Allocation {
    pub slot: Arc<ShardSlot>,
    shard: Option<Arc<Shard>>,
    directory_bytes: u64,
    code_bytes: u64,
    entry_bytes: u64,
    pub granted: Grant,
}

impl Allocation {
    fn new(slot: Arc<ShardSlot>) -> Self {
        let (shard, mut history) = (slot.get(), slot.history.lock());
        if let Some(shard) = shard.as_ref().filter(|shard| shard.has_resident_overlays) {
            history.code_bytes = shard.overlays.get_code_bytes();
            history.entry_bytes = shard.overlays.entries.get_page_bytes();
        }
        let SlotHistory { code_bytes, entry_bytes, .. } = *history;
        drop(history);
        let directory_bytes = shard.as_ref().map_or(0, |shard| shard.directory_bytes);
        Self { slot, shard, directory_bytes, code_bytes, entry_bytes, granted: Grant::default() }
    }

    pub fn get_loaded(&self) -> Grant {
        self.shard.as_ref().map_or_else(Grant::default, |shard| shard.get_grant())
    }

    /// What a load of the overlays with their entries may take. The margin is for another order of the
    /// entries, without which the load could drop them each time that they are granted.
    pub fn get_max_overlay_bytes(&self) -> u64 {
        (self.code_bytes + self.entry_bytes) * 9 / 8
    }

    /// Supplies the sizes of the parts that are not loaded.
    pub fn add_estimates(&mut self, directory_bytes: u64, entry_bytes: u64) {
        self.directory_bytes = directory_bytes;
        if self.get_loaded().level < Level::Overlays {
            self.entry_bytes = self.entry_bytes.max(entry_bytes);
        }
    }

    /// Returns `None` if the size depends on a directory that is not loaded.
    fn measure_bytes(&self, Grant { level, has_entries }: Grant) -> Option<u64> {
        let section_bytes = match (level, &self.shard) {
            (Level::Absent, _) => return Some(0),
            (Level::Directory, _) => return Some(self.directory_bytes),
            (_, None) => return None,
            (Level::Overlays, _) => 0,
            (Level::Heads, Some(shard)) => shard.head_bytes,
            (Level::Scan, Some(shard)) => shard.scan_bytes,
            (Level::Attributes, Some(shard)) => shard.scan_bytes + shard.attribute_bytes,
            (Level::ScanAndRefine, Some(shard)) => {
                shard.scan_bytes + shard.attribute_bytes + shard.refine_bytes
            }
        };
        let overlay_bytes = self.code_bytes + u64::from(has_entries) * self.entry_bytes;
        Some(self.directory_bytes + overlay_bytes + section_bytes)
    }
}

pub(super) struct Grants {
    pub free_bytes: u64,
    allocations: FxHashMap<usize, Allocation>,
}

impl Grants {
    pub fn new(capacity_bytes: u64, slots: Vec<Arc<ShardSlot>>) -> Self {
        let allocations = slots.into_iter().map(|slot| (get_slot_id(&slot), Allocation::new(slot)));
        Self { free_bytes: capacity_bytes, allocations: allocations.collect() }
    }

    pub fn get_allocation(&mut self, slot: &Arc<ShardSlot>) -> &mut Allocation {
        self.allocations.entry(get_slot_id(slot)).or_insert_with(|| Allocation::new(slot.clone()))
    }

    /// Takes `size_bytes` if they are free or `is_required`, and returns whether it did.
    pub fn take_bytes(&mut self, size_bytes: u64, is_required: bool) -> bool {
        let is_taken = is_required || size_bytes <= self.free_bytes;
        self.free_bytes = self.free_bytes.saturating_sub(u64::from(is_taken) * size_bytes);
        is_taken
    }

    /// Adds `grant` to what `slot` has, if all of it fits.
    pub fn extend_grant(&mut self, slot: &Arc<ShardSlot>, grant: Grant, is_required: bool) {
        let allocation = self.get_allocation(slot);
        let grant = grant.unite(allocation.granted);
        let sizes =
            allocation.measure_bytes(grant).zip(allocation.measure_bytes(allocation.granted));
        if sizes.is_some_and(|(new, old)| self.take_bytes(new.saturating_sub(old), is_required)) {
            self.get_allocation(slot).granted = grant;
        }
    }

    pub fn list_allocations(&self) -> impl Iterator<Item = &Allocation> {
        self.allocations.values()
    }
}
