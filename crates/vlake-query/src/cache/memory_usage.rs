//! Measures the memory that the index takes on this node.

use super::Cache;

/// The memory of the index on one node, over all tables and generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    /// Centroids, and the directories of base runs.
    pub routing_bytes: u64,
    /// The scan codes and attribute columns of delta rows.
    pub overlay_bytes: u64,
    pub scan_bytes: u64,
    /// The columns of the base runs that filters read.
    pub attribute_bytes: u64,
    /// Refine sections, and the entries of delta rows.
    pub refine_bytes: u64,
}

impl MemoryUsage {
    pub fn get_total_bytes(&self) -> u64 {
        self.routing_bytes
            + self.overlay_bytes
            + self.scan_bytes
            + self.attribute_bytes
            + self.refine_bytes
    }
}

pub(crate) fn measure_memory(cache: &Cache) -> MemoryUsage {
    let mut usage = MemoryUsage::default();
    for slot in cache.models.list_values() {
        usage.routing_bytes += slot.get().map_or(0, |model| model.get_size_bytes() as u64);
    }
    for shard in cache.shards.list_values().iter().filter_map(|slot| slot.get()) {
        usage.routing_bytes += size_of_val(shard.directory.get_segments()) as u64;
        usage.overlay_bytes += shard.overlays.get_code_bytes();
        usage.refine_bytes += shard.overlays.get_entry_bytes();
        usage.scan_bytes += u64::from(shard.heads.is_some()) * shard.head_bytes;
        usage.scan_bytes += u64::from(shard.scans.is_some()) * shard.scan_bytes;
        usage.attribute_bytes += u64::from(shard.groups.is_some()) * shard.attribute_bytes;
        usage.refine_bytes += u64::from(shard.refines.is_some()) * shard.refine_bytes;
    }
    usage
}

pub(crate) fn record_metrics(usage: MemoryUsage) {
    for (kind, size_bytes) in [
        ("routing", usage.routing_bytes),
        ("overlay", usage.overlay_bytes),
        ("scan", usage.scan_bytes),
        ("attribute", usage.attribute_bytes),
        ("refine", usage.refine_bytes),
    ] {
        metrics::gauge!("vlake_query_index_memory_bytes", "kind" => kind).set(size_bytes as f64);
    }
}
