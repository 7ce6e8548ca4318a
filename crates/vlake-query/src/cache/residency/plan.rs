//! Decides which parts of which indexes stay in memory.
//!
//! A table is *active* if it was searched recently. Memory is granted in this order, and in each step
//! to current base runs before pending ones:
//!
//! 1. for the active tables and then for the others, what a search needs to avoid the store: the
//!    models and directories, most recently searched table first; then, of the shards that are assigned
//!    to this node or that it serves until their assignees are ready, [`STEPS_WITH_DISK`] or
//!    [`STEPS_WITHOUT_DISK`]. Their steps for the sections go through one [`Tier`] after the other;
//! 2. the parts of those shards that otherwise come from the disk cache;
//! 3. all other shards, if every table's whole index fits, so that no query needs a peer;
//! 4. what is loaded already for other shards and for superseded snapshots.
//!
//! The section cache gets the rest, and serves whatever is not resident. What it does not need is offered to
//! the catalog's replayed snapshots.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::ResidencyPriority;
use super::grants::{Grant, Grants, Level, get_slot_id};
use super::release::Release;
use super::swap::{Swap, select_primaries};
use crate::cache::shard::{ShardSlot, estimate_directory_bytes};
use crate::cache::{Cache, IndexView, TableState};
use crate::fan_out::Placement;

const ACTIVE_DURATION: Duration = Duration::from_secs(60);

const WHOLE_SHARD: Grant = Grant::with_entries(Level::ScanAndRefine);

const STEPS_WITH_DISK: [Grant; 4] = [
    Grant::without_entries(Level::Overlays),
    Grant::without_entries(Level::Heads),
    Grant::without_entries(Level::Scan),
    Grant::without_entries(Level::Attributes),
];

/// The entries come early: they are spread over all deltas, while a section takes one read.
const STEPS_WITHOUT_DISK: [Grant; 5] = [
    Grant::without_entries(Level::Overlays),
    Grant::with_entries(Level::Overlays),
    Grant::without_entries(Level::Scan),
    Grant::without_entries(Level::Attributes),
    WHOLE_SHARD,
];

/// All tiers get this many of those steps first, and a base run that was just replaced keeps them. They take
/// little memory, and without them each search would read every delta.
const BASIC_STEP_COUNT: usize = 2;

/// The order in which owned shards get the memory for their sections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    /// Searches depend on this copy, or will after the commit of a [`Swap`].
    Primary,
    /// Of the current generation during a swap. Another node is the shard's primary.
    Secondary,
    /// Of a pending generation whose swap has not begun.
    Pending,
    PendingSecondary,
}

/// A shard that this node should hold.
pub(super) struct Demand {
    pub table: Arc<TableState>,
    pub index: Arc<IndexView>,
    pub shard: usize,
    pub need: ResidencyPriority,
    /// False if the node only keeps what it has loaded.
    is_loadable: bool,
    is_active: bool,
    tier: Tier,
    /// Whether searches should go to the shard's primary if this node lacks the memory for it.
    may_yield: bool,
}

impl Demand {
    pub fn get_slot(&self) -> &Arc<ShardSlot> {
        &self.index.slots[self.shard]
    }
}

/// A demand of which something that is granted is missing.
pub(super) struct Load {
    pub demand: Demand,
    pub grant: Grant,
    /// The memory for the overlays, if their entries are granted.
    pub overlay_bytes: Option<u64>,
}

struct Table {
    state: Arc<TableState>,
    used_at: Option<Instant>,
    current: Option<Arc<IndexView>>,
    next_generation: Option<Arc<IndexView>>,
    swap: Option<Arc<Swap>>,
}

impl Table {
    fn is_active(&self) -> bool {
        self.used_at.is_some_and(|time| time.elapsed() < ACTIVE_DURATION)
    }

    /// The tier of each shard of `index`, or nothing if all are primary.
    fn list_tiers(&self, cache: &Cache, index: &Arc<IndexView>) -> Vec<Tier> {
        let is_next = self.next_generation.as_ref().is_some_and(|next| Arc::ptr_eq(next, index));
        let (primaries, tiers) = match (self.swap.as_ref(), is_next) {
            (None, false) => return Vec::new(),
            (None, true) => (
                select_primaries(cache, &self.state, index),
                [Tier::Pending, Tier::PendingSecondary],
            ),
            (Some(swap), _) => (
                swap.find_primaries(index).cloned().unwrap_or_default(),
                [Tier::Primary, if is_next { Tier::PendingSecondary } else { Tier::Secondary }],
            ),
        };
        let (table_uuid, shard_count) = (index.snapshot.get_uuid(), index.slots.len());
        let owners = self.state.placement_cache.get_map(&cache.peers, table_uuid, shard_count);
        let select_tier = |(primary, placement): (&Option<_>, &Placement)| {
            tiers[usize::from(primary.as_ref().is_some_and(|it| placement.owners.contains(it)))]
        };
        primaries.iter().zip(&owners.placements).map(select_tier).collect()
    }

    /// The slots of retained snapshots that the head does not have.
    fn list_replaced_slots(&self) -> Vec<Arc<ShardSlot>> {
        let current_slots = self.current.as_ref().map_or(&[][..], |index| &index.slots);
        let mut slots = Vec::new();
        for index in self.state.list_indexes().iter().filter(|index| !index.is_pending) {
            let is_replaced = |(shard, slot): &(usize, &Arc<ShardSlot>)| {
                current_slots.get(*shard).is_none_or(|current| !Arc::ptr_eq(current, slot))
            };
            slots.extend(
                index.slots.iter().enumerate().filter(is_replaced).map(|(_, it)| it.clone()),
            );
        }
        slots
    }
}

/// Returns what is no longer granted, and what is missing, most urgent first.
pub(super) fn plan_loads(cache: &Cache) -> (Vec<Release>, Vec<Load>) {
    let describe_table = |state: Arc<TableState>| Table {
        used_at: state.update_last_use(),
        current: state.get_head_view(cache).and_then(|view| view.index.clone()),
        next_generation: state.get_pending_generation(),
        swap: state.get_swap(),
        state,
    };
    let mut tables: Vec<_> = cache.list_open_tables().into_iter().map(describe_table).collect();
    // Sections are slow to load, so their order does not follow the searches.
    tables.sort_by(|left, right| left.state.handle.get_name().cmp(right.state.handle.get_name()));
    let shares = cache.resources.options.split_memory();
    let capacity_bytes = shares.index_bytes - shares.min_section_cache_bytes;
    let table_bytes = cache.catalog.measure_table_bytes();
    let capacity_bytes = (capacity_bytes - table_bytes.min(capacity_bytes / 2)) as u64;
    let demands = list_demands(cache, &tables, capacity_bytes);
    tables.sort_by_key(|table| Reverse(table.used_at));

    let mut plan = Plan {
        grants: Grants::new(capacity_bytes, cache.shards.list_values()),
        demanded_slots: demands.iter().map(|demand| get_slot_id(demand.get_slot())).collect(),
        models: FxHashMap::default(),
    };
    let steps =
        if cache.loader.disk.is_some() { &STEPS_WITH_DISK[..] } else { &STEPS_WITHOUT_DISK };
    for is_active in [true, false] {
        let tables = tables.iter().filter(|table| table.is_active() == is_active);
        tables.clone().for_each(|table| plan.grant_routing(table));
        let replaced_slots: Vec<_> = tables.flat_map(Table::list_replaced_slots).collect();
        let mut owned: Vec<_> = (demands.iter())
            .filter(|it| it.need == ResidencyPriority::Owned && it.is_active == is_active)
            .collect();
        for &grant in &steps[..BASIC_STEP_COUNT] {
            plan.grant_shards(owned.iter().copied(), grant);
            replaced_slots.iter().for_each(|slot| plan.keep_loaded(slot, grant));
        }
        // A shard that the node takes over must not evict one that it serves. See journal/failover.md.
        owned.sort_by_cached_key(|demand| {
            let loaded_level = plan.grants.get_allocation(demand.get_slot()).get_loaded().level;
            (demand.tier, demand.index.is_pending, Reverse(loaded_level.max(Level::Heads)))
        });
        for tier in owned.chunk_by_mut(|left, right| left.tier == right.tier) {
            interleave_generations(tier);
            for &grant in &steps[BASIC_STEP_COUNT..] {
                plan.grant_shards(tier.iter().copied(), grant);
            }
        }
    }
    for (need, grant) in [
        (ResidencyPriority::Owned, Grant::with_entries(Level::Scan)),
        (ResidencyPriority::Owned, WHOLE_SHARD),
        (ResidencyPriority::Optional, WHOLE_SHARD),
    ] {
        plan.grant_shards(demands.iter().filter(|demand| demand.need == need), grant);
    }
    for index in tables.iter().flat_map(|table| table.state.list_indexes()) {
        index.slots.iter().for_each(|slot| plan.keep_loaded(slot, WHOLE_SHARD));
    }
    let spare_bytes = plan.compute_spare_bytes(&demands, cache.loader.sections.get_size_bytes());
    let free_bytes =
        plan.grants.free_bytes - cache.catalog.offer_spare_memory(spare_bytes as usize) as u64;
    cache.loader.set_section_capacity(shares.min_section_cache_bytes as u64 + free_bytes);
    let releases = plan.list_releases(cache);
    if cache.loader.take_file_shortage() {
        let idle_tables = tables.iter().filter(|table| !table.is_active());
        idle_tables.for_each(|table| table.state.release_uncovered_files());
    }
    let serving_level =
        if cache.loader.disk.is_some() { Level::Scan } else { Level::ScanAndRefine };
    (releases, plan.list_loads(demands, serving_level))
}

/// Spreads the shards of the pending generations evenly among the current ones of their tables, so that the same
/// share of each fits. The current ones are in the order of their tables.
fn interleave_generations(demands: &mut [&Demand]) {
    let is_next = |demand: &Demand| {
        let next = demand.index.is_pending.then(|| demand.table.get_pending_generation());
        next.flatten().is_some_and(|next| Arc::ptr_eq(&next, &demand.index))
    };
    if demands.iter().any(|demand| demand.tier == Tier::Primary && is_next(demand)) {
        demands.sort_by_cached_key(|&demand| {
            let position = (demand.shard << 20) / demand.index.slots.len();
            (demand.table.handle.get_name(), position)
        });
    }
}

/// Current base runs come before pending ones.
fn list_demands(cache: &Cache, tables: &[Table], capacity_bytes: u64) -> Vec<Demand> {
    let (mut current, mut pending) = (Vec::new(), Vec::new());
    for table in tables.iter().filter(|_| cache.peers.is_query_node) {
        current.extend(table.current.clone().map(|index| (table, index)));
        pending.extend(table.state.list_pending_indexes().into_iter().map(|index| (table, index)));
    }
    // A fold takes seconds, and must not wait for the load of another table's generation.
    pending.sort_by_key(|(table, index)| {
        table.current.as_ref().is_none_or(|current| !Arc::ptr_eq(&current.model, &index.model))
    });
    let current_bytes: u64 = current.iter().map(|(_, index)| index.estimate_whole_bytes()).sum();
    let (mut demands, mut listed_slots) = (Vec::new(), FxHashSet::default());
    for (table, index) in current.iter().chain(&pending) {
        let holds_all = current_bytes.max(index.estimate_whole_bytes()) <= capacity_bytes;
        let (table_uuid, shard_count) = (index.snapshot.get_uuid(), index.slots.len());
        let owners = table.state.placement_cache.get_map(&cache.peers, table_uuid, shard_count);
        let tiers = table.list_tiers(cache, index);
        for (shard, (slot, placement)) in index.slots.iter().zip(&owners.placements).enumerate() {
            let is_owned = placement.is_assignee || placement.is_owner && slot.is_warm();
            if listed_slots.insert(get_slot_id(slot)) && (is_owned || holds_all) {
                let tier = tiers.get(shard).copied().unwrap_or(Tier::Primary);
                demands.push(Demand {
                    table: table.state.clone(),
                    index: index.clone(),
                    shard,
                    need: if is_owned {
                        ResidencyPriority::Owned
                    } else {
                        ResidencyPriority::Optional
                    },
                    is_loadable: placement.is_assignee || holds_all,
                    is_active: table.is_active(),
                    tier,
                    may_yield: table.swap.is_some()
                        && tier != Tier::Primary
                        && placement.is_assignee,
                });
            }
        }
    }
    demands
}

struct Plan {
    grants: Grants,
    demanded_slots: FxHashSet<usize>,
    /// Whether each model is granted, by the address of its slot.
    models: FxHashMap<usize, bool>,
}

impl Plan {
    /// The first table keeps its models and directories even beyond the capacity. Otherwise each of
    /// its searches would read them.
    fn grant_routing(&mut self, table: &Table) {
        let is_required = self.models.is_empty();
        for index in table.current.iter().chain(&table.state.list_indexes()) {
            let is_demanded = |slot| self.demanded_slots.contains(&get_slot_id(slot));
            if index.model.get().is_none() && !index.slots.iter().any(is_demanded) {
                continue;
            }
            let model_entry = self.models.entry(Arc::as_ptr(&index.model).addr());
            let take_bytes = || self.grants.take_bytes(index.estimate_model_bytes(), is_required);
            if !*model_entry.or_insert_with(take_bytes) {
                continue;
            }
            for (shard, slot) in index.slots.iter().enumerate() {
                let allocation = self.grants.get_allocation(slot);
                if allocation.granted.level == Level::Absent
                    && (is_demanded(slot) || allocation.get_loaded().level > Level::Absent)
                {
                    let directory_bytes =
                        estimate_directory_bytes(&index.generation.bases[shard].object);
                    allocation.add_estimates(directory_bytes, index.estimate_entry_bytes(shard));
                    let grant = Grant::without_entries(Level::Directory);
                    self.grants.extend_grant(slot, grant, is_required);
                }
            }
        }
    }

    /// Skips the shards whose directory is not granted.
    fn grant_shards<'a>(&mut self, demands: impl Iterator<Item = &'a Demand>, grant: Grant) {
        for demand in demands {
            let slot = demand.get_slot();
            if !demand.is_loadable {
                self.keep_loaded(slot, grant);
            } else if self.grants.get_allocation(slot).granted.level > Level::Absent {
                self.grants.extend_grant(slot, grant, false);
            }
        }
    }

    /// Grants the part of `grant` that is in memory already.
    fn keep_loaded(&mut self, slot: &Arc<ShardSlot>, grant: Grant) {
        let allocation = self.grants.get_allocation(slot);
        let grant = grant.intersect(allocation.get_loaded());
        if allocation.granted.level > Level::Absent {
            self.grants.extend_grant(slot, grant, false);
        }
    }

    /// The free memory that the index does not need: none unless the current shards are granted whole. The
    /// section cache may double before the next plan, and an eighth stays for the loans to new deltas.
    fn compute_spare_bytes(&mut self, demands: &[Demand], section_size_bytes: u64) -> u64 {
        let mut current_demands = demands.iter().filter(|demand| !demand.index.is_pending);
        match current_demands
            .all(|it| self.grants.get_allocation(it.get_slot()).granted == WHOLE_SHARD)
        {
            true => (self.grants.free_bytes / 8 * 7).saturating_sub(2 * section_size_bytes),
            false => 0,
        }
    }

    /// Also frees the models that are not granted.
    fn list_releases(&self, cache: &Cache) -> Vec<Release> {
        let mut releases = Vec::new();
        for allocation in self.grants.list_allocations() {
            if !self.demanded_slots.contains(&get_slot_id(&allocation.slot)) {
                allocation.slot.set_warm(false);
            }
            if !allocation.granted.includes(allocation.get_loaded()) {
                releases.push(Release { slot: allocation.slot.clone(), grant: allocation.granted });
            }
        }
        for model in cache.models.list_values() {
            if self.models.get(&Arc::as_ptr(&model).addr()) == Some(&false) {
                model.release();
            }
        }
        releases
    }

    /// Searches of a shard below `serving_level` read whole sections or cells from the disk cache or the store.
    fn list_loads(mut self, demands: Vec<Demand>, serving_level: Level) -> Vec<Load> {
        // A node that holds none of its primary shards has no reason to expect that its peers hold theirs.
        let mut served_indexes = FxHashSet::default();
        for demand in demands.iter().filter(|demand| demand.tier == Tier::Primary) {
            if self.grants.get_allocation(demand.get_slot()).granted.level >= serving_level {
                served_indexes.insert(Arc::as_ptr(&demand.index));
            }
        }
        let mut loads = Vec::new();
        for demand in demands {
            let allocation = self.grants.get_allocation(demand.get_slot());
            let grant = allocation.granted;
            let is_loaded = allocation.get_loaded().includes(grant);
            let is_yielded = demand.may_yield
                && grant.level < serving_level
                && served_indexes.contains(&Arc::as_ptr(&demand.index));
            if is_yielded && demand.get_slot().is_warm() {
                metrics::counter!("vlake_query_yielded_shards_total").increment(1);
            }
            if is_loaded || is_yielded {
                demand.get_slot().set_warm(!is_yielded);
            }
            if !is_loaded {
                let overlay_bytes = grant.has_entries.then(|| allocation.get_max_overlay_bytes());
                loads.push(Load { demand, grant, overlay_bytes });
            } else if demand.get_slot().get().is_some_and(|shard| shard.refine_sources.is_some()) {
                let demand = Demand { need: ResidencyPriority::Refines, ..demand };
                loads.push(Load { demand, grant, overlay_bytes: None });
            }
        }
        // Directories first: the plan is complete only when the sizes of all sections are known.
        loads.sort_by_key(|load| load.grant.level > Level::Directory);
        loads
    }
}
