//! Decides which sections of which shards stay in memory.
//!
//! Memory is granted in this order, in each step to current base runs before pending ones:
//!
//! 1. the scan sections of the shards that are assigned to this node, and of those that it has
//!    loaded and serves until their assignees are ready. With a disk cache, all of them first get the
//!    heads of these sections;
//! 2. their refine sections, which otherwise come from the disk cache;
//! 3. all other shards, if every table's whole index fits, so that no query needs a peer;
//! 4. what is loaded already for superseded snapshots that are still in use.
//!
//! The section cache gets the rest, and serves whatever is not resident.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use vlake_index::ScanSection;

use super::Need;
use crate::cache::Cache;
use crate::cache::index_view::IndexView;
use crate::cache::memory_usage::{measure_memory, record_metrics};
use crate::cache::shard::{Shard, ShardSlot};
use crate::cache::table::TableState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Level {
    Directory,
    /// Searches read the cells that they select from the disk cache.
    Heads,
    Scan,
    ScanAndRefine,
}

impl Level {
    pub fn get_current(shard: &Shard) -> Self {
        match (&shard.scans, &shard.refines) {
            (Some(_), Some(_)) => Self::ScanAndRefine,
            (Some(_), None) => Self::Scan,
            (None, _) if shard.heads.is_some() => Self::Heads,
            (None, _) => Self::Directory,
        }
    }

    fn get_size_bytes(self, shard: &Shard) -> u64 {
        match self {
            Self::Directory => 0,
            Self::Heads => shard.head_bytes,
            Self::Scan => shard.scan_bytes,
            Self::ScanAndRefine => shard.scan_bytes + shard.refine_bytes,
        }
    }

    /// Frees what `shard` holds above this level, which is lower than its current one.
    fn release_sections(self, shard: &mut Shard) {
        shard.refines = None;
        let scans = shard.scans.take_if(|_| self < Self::Scan);
        shard.heads = scans
            .filter(|_| self == Self::Heads)
            .map(|scans| scans.iter().map(ScanSection::copy_head).collect());
    }
}

impl ShardSlot {
    fn get_level(&self) -> Level {
        self.get().map_or(Level::Directory, |shard| Level::get_current(&shard))
    }
}

/// A shard that this node should hold.
pub(super) struct Demand {
    pub table: Arc<TableState>,
    pub index: Arc<IndexView>,
    pub shard: usize,
    pub need: Need,
    /// False if the node only keeps what it has loaded.
    is_loadable: bool,
}

impl Demand {
    pub fn get_slot(&self) -> &Arc<ShardSlot> {
        &self.index.slots[self.shard]
    }
}

/// Slots are compared by identity.
pub(super) fn get_slot_id(slot: &Arc<ShardSlot>) -> usize {
    Arc::as_ptr(slot).addr()
}

/// Current base runs come before pending ones.
fn list_demands(cache: &Cache, capacity_bytes: u64) -> Vec<Demand> {
    let (mut current, mut pending) = (Vec::new(), Vec::new());
    for table in cache.list_open_tables().into_iter().filter(|_| cache.peers.is_query_node) {
        let head_index = table.get_head_view(cache).and_then(|view| view.index.clone());
        current.extend(head_index.map(|index| (table.clone(), index)));
        pending
            .extend(table.list_pending_indexes().into_iter().map(|index| (table.clone(), index)));
    }
    let measure_index = |(_, index): &(_, Arc<IndexView>)| {
        index.generation.bases.iter().map(|base| base.object.size_bytes).sum::<u64>()
    };
    let current_bytes: u64 = current.iter().map(measure_index).sum();
    let (mut demands, mut listed_slots) = (Vec::new(), FxHashSet::default());
    for entry in current.iter().chain(&pending) {
        let holds_all = current_bytes.max(measure_index(entry)) <= capacity_bytes;
        let (table, index) = entry;
        let owners =
            table.shard_owners.get(&cache.peers, index.snapshot.get_uuid(), index.slots.len());
        for (shard, (slot, placement)) in index.slots.iter().zip(&owners.placements).enumerate() {
            let is_owned = placement.is_assignee || placement.is_owner && slot.is_warm();
            if listed_slots.insert(get_slot_id(slot)) && (is_owned || holds_all) {
                demands.push(Demand {
                    table: table.clone(),
                    index: index.clone(),
                    shard,
                    need: if is_owned { Need::Owned } else { Need::Optional },
                    is_loadable: placement.is_assignee || holds_all,
                });
            }
        }
    }
    demands
}

/// Frees the sections that are no longer granted, and returns the missing ones, most urgent first.
pub(super) fn plan_loads(cache: &Cache) -> Vec<(Demand, Level)> {
    let (shares, usage) = (cache.resources.options.split_memory(), measure_memory(cache));
    let mut free_bytes = ((shares.index_bytes - shares.min_section_cache_bytes) as u64)
        .saturating_sub(usage.routing_bytes + usage.overlay_bytes);
    let demands = list_demands(cache, free_bytes);
    let slots = cache.shards.list_values();

    let mut levels: FxHashMap<usize, Level> =
        demands.iter().map(|demand| (get_slot_id(demand.get_slot()), Level::Directory)).collect();
    for slot in &slots {
        slot.set_held(levels.contains_key(&get_slot_id(slot)));
    }
    let mut grant_level = |slot: &Arc<ShardSlot>, level: Level| {
        let Some(shard) = slot.get() else { return };
        let granted = levels.entry(get_slot_id(slot)).or_insert(Level::Directory);
        let added_bytes =
            level.get_size_bytes(&shard).saturating_sub(granted.get_size_bytes(&shard));
        if level > *granted && added_bytes <= free_bytes {
            free_bytes -= added_bytes;
            *granted = level;
        }
    };
    let heads = cache.loader.disk.as_ref().map(|_| (Need::Owned, Level::Heads));
    for (need, level) in heads.into_iter().chain([
        (Need::Owned, Level::Scan),
        (Need::Owned, Level::ScanAndRefine),
        (Need::Optional, Level::ScanAndRefine),
    ]) {
        for demand in demands.iter().filter(|demand| demand.need == need) {
            let slot = demand.get_slot();
            grant_level(slot, if demand.is_loadable { level } else { level.min(slot.get_level()) });
        }
    }
    for slot in slots.iter().filter(|slot| !slot.is_held()) {
        grant_level(slot, slot.get_level());
    }
    cache.loader.sections.set_capacity(shares.min_section_cache_bytes as u64 + free_bytes);

    let mut has_released = false;
    for slot in &slots {
        let Some(&level) = levels.get(&get_slot_id(slot)) else { continue };
        if slot.get_level() > level {
            has_released = true;
            slot.update(|shard| level.release_sections(shard));
        }
    }
    if has_released {
        reset_resolved_shards(cache);
    }
    record_metrics(usage);

    let mut loads = Vec::new();
    for demand in demands {
        let (slot, level) = (demand.get_slot(), levels[&get_slot_id(demand.get_slot())]);
        if slot.get().is_none() || slot.get_level() < level {
            loads.push((demand, level));
        } else {
            slot.mark_warm();
        }
    }
    // Directories first: the plan is complete only when the sizes of all sections are known.
    loads.sort_by_key(|(_, level)| *level > Level::Directory);
    loads
}

pub(super) fn reset_resolved_shards(cache: &Cache) {
    for table in cache.list_open_tables() {
        table.list_indexes().iter().for_each(|index| index.reset_resolved_shards());
    }
}
