//! Answers searches. Any node coordinates a query, and any node can serve any shard. All paths return
//! the same result, so ownership and cache state affect only speed.
//!
//! Each directory is a layer with one struct of state, and uses only the layers before it:
//!
//! | Layer | State | Job |
//! | --- | --- | --- |
//! | `admission` | `Resources` | Admits work, and shares the CPU and the read buffers |
//! | `fan_out` | `Peers` | Places shards and files on nodes, and calls their owners |
//! | `cache` | `Cache` | Follows the tables, and keeps their indexes in memory and on disk |
//! | `search` | `Searcher` | Coordinates queries, and scans for peers |
//! | `recall` | `RecallMonitor` | Calibrates and monitors the recall |

mod admission;
mod cache;
mod engine;
mod fan_out;
mod options;
mod recall;
mod search;

pub use cache::{AttributeCache, MemoryUsage};
pub use engine::QueryEngine;
pub use options::QueryOptions;
pub use search::{FoundRows, GetOutput, RowPage, bind_filter_text, list_filter_attributes};
