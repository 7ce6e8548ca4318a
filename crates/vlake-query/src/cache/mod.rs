//! Everything that a node keeps of its tables in memory and on its disk.
//!
//! Background tasks keep store reads off the query's path: one for each table follows its head
//! (`table`), one decides which index sections stay in memory (`residency`), and writers and
//! indexers send hints before they commit (`hints`). What is missing is read on demand (`loader`).

mod attribute_cache;
mod budgets;
mod disk_segment;
mod disk_writes;
mod eviction;
pub(crate) mod hints;
mod index_view;
mod loader;
mod memory_cache;
mod memory_usage;
mod merged_reads;
mod remote_refines;
mod residency;
pub(crate) mod search_time;
mod shard;
mod shared_loads;
mod table;
pub(crate) mod uncovered_files;
mod value_index;
mod warm_up;
mod weak_map;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arc_swap::ArcSwap;
use rustc_hash::FxHashMap;
use vlake_catalog::Catalog;
use vlake_core::{FileId, Result};
use vlake_storage::{DiskCache, Store};

pub use self::attribute_cache::AttributeCache;
pub(crate) use self::disk_segment::{DiskAccess, DiskSegment};
pub(crate) use self::index_view::CorrectedClasses;
use self::index_view::{ClassesSlot, ModelSlot};
pub(crate) use self::index_view::{IndexView, ResolvedShards};
pub(crate) use self::loader::{Loader, get_range_size, split_by_size};
pub(crate) use self::memory_cache::Item;
pub use self::memory_usage::MemoryUsage;
pub(crate) use self::memory_usage::measure_memory;
pub(crate) use self::remote_refines::{RemoteRanges, RemoteSegment};
use self::residency::Planner;
pub(crate) use self::residency::ResidencyPriority;
use self::shard::ShardSlot;
pub(crate) use self::shard::{FilePart, Overlays, Shard, estimate_column_load_time};
pub(crate) use self::table::{TableState, View};
use self::uncovered_files::FileSlot;
use self::warm_up::OpenFailures;
pub(crate) use self::weak_map::{ObjectKey, WeakMap};
use crate::admission::Resources;
use crate::fan_out::Peers;

pub(crate) struct Cache {
    open_failures: OpenFailures,
    /// Whether the disk cache has lost the unused objects of an earlier process.
    is_disk_swept: AtomicBool,
    pub resources: Arc<Resources>,
    pub peers: Arc<Peers>,
    pub loader: Arc<Loader>,
    catalog: Catalog,
    tables: ArcSwap<FxHashMap<Arc<str>, Arc<TableState>>>,
    models: WeakMap<ObjectKey, ModelSlot>,
    classes: WeakMap<ObjectKey, ClassesSlot>,
    /// By base run and its `file_id_end`: a fold may keep the object and move its end.
    shards: WeakMap<(ObjectKey, FileId), ShardSlot>,
    files: WeakMap<ObjectKey, FileSlot>,
    planner: Planner,
}

impl Cache {
    pub fn start(
        resources: Arc<Resources>,
        peers: Arc<Peers>,
        store: Arc<dyn Store>,
        catalog: Catalog,
        disk_cache: Option<DiskCache>,
    ) -> Arc<Self> {
        let options = &resources.options;
        let cache = Arc::new(Self {
            loader: Arc::new(Loader::new(store, disk_cache, options)),
            open_failures: OpenFailures::default(),
            is_disk_swept: AtomicBool::new(false),
            tables: ArcSwap::default(),
            models: WeakMap::default(),
            classes: WeakMap::default(),
            shards: WeakMap::default(),
            files: WeakMap::default(),
            planner: Planner::new(&resources),
            resources,
            peers,
            catalog,
        });
        cache.resources.spawn_background(residency::run_planner(cache.clone()));
        hints::register_services(&cache);
        remote_refines::register_service(&cache);
        search_time::register_service(&cache);
        if cache.peers.is_query_node {
            cache.resources.spawn_background(cache.clone().run_table_discovery());
        }
        cache
    }

    /// For a search, or a part of one: the table gets memory before those that are not searched.
    pub async fn open_table(self: &Arc<Self>, name: &str) -> Result<Arc<TableState>> {
        self.follow_table(name).await.inspect(|table| table.record_use())
    }

    /// Follows the table from now until it is dropped.
    async fn follow_table(self: &Arc<Self>, name: &str) -> Result<Arc<TableState>> {
        if let Some(table) = self.tables.load().get(name) {
            return Ok(table.clone());
        }
        let mut table = Arc::new(TableState::new(Box::pin(self.catalog.open_table(name)).await?));
        let previous = self.tables.rcu(|tables| {
            let mut tables = FxHashMap::clone(tables);
            tables.entry(name.into()).or_insert_with(|| table.clone());
            tables
        });
        match previous.get(name) {
            Some(existing) => table = existing.clone(),
            None => {
                self.resources.spawn_background(table::follow_head(self.clone(), table.clone()))
            }
        }
        Ok(table)
    }

    fn close_table(&self, name: &str) {
        self.tables.rcu(|tables| {
            let mut tables = FxHashMap::clone(tables);
            tables.remove(name);
            tables
        });
    }

    pub fn list_open_tables(&self) -> Vec<Arc<TableState>> {
        self.tables.load().values().cloned().collect()
    }
}
