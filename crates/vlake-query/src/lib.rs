//! Answers searches. Any node coordinates a query, and any node can serve any shard.
//!
//! A query runs on the cached head while a probe checks that the head is fresh (`speculation`).
//! On that snapshot (`view_search`), the index is searched in rounds (`index_search`), and the files
//! that it does not cover are scanned exactly (`uncovered`). What this node holds in memory it
//! scans itself; the rest goes to the owners (`placement`, `fan_out`), and in the last resort is
//! read from the store (`loader`).
//! All paths return the same result, so ownership and cache state affect only speed.
//!
//! Background tasks keep store reads off the query's path: one for each table follows its head
//! (`table`), one decides which index sections stay in memory (`residency`), and writers and
//! indexers send hints before they commit (`hints`).

mod admission;
mod backlog_history;
mod calibration;
mod cold_scan;
mod context;
mod coordinator;
mod data_files;
mod disk_segment;
mod engine;
mod fan_out;
mod hints;
mod index_search;
mod index_view;
mod loader;
mod memory_cache;
mod memory_usage;
mod options;
mod peer_loads;
mod placement;
mod read_budget;
mod recall_monitor;
mod remote_round;
mod residency;
mod resident_scan;
mod round_window;
mod shard;
mod shared_scan;
mod speculation;
mod start_queue;
mod table;
mod uncovered;
mod view_search;
mod weak_map;

pub use engine::QueryEngine;
pub use memory_usage::MemoryUsage;
pub use options::QueryOptions;
