//! Tests the query engine inside whole nodes, on an in-memory store and in simulated time.

mod attributes;
mod caches;
mod failures;
mod filters;
mod harness;
mod load;
mod lookups;
mod overlays;
mod recall;
mod result_options;
mod results;
mod scale_out;
mod scans;
mod scheduling;
mod search_paths;
mod shard_groups;
mod snapshots;
mod stalled_reads;
mod swap_memory;
mod swaps;
mod tables;
