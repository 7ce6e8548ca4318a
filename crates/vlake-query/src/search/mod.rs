//! Coordinates queries, and serves the parts of other nodes' queries.
//!
//! A query runs on the cached head while a probe checks that the head is fresh (`speculation`).
//! On that snapshot (`view_search`), the index is searched in rounds (`index_search`), its near ties
//! are resolved (`covered_search`, `rescore`), and the files that it does not cover are scanned exactly (`uncovered_scan`).
//! What this node holds in memory it scans itself; the rest goes to the owners, and in the last resort is
//! read from the store.
//! `criteria` binds a filter to the snapshot, and `brute_force` searches without the index.
//! `result_options` select among the rows, with `distance_limit`, `groups` and `cursor`.
//! `id_lookup` finds rows by their ids, for `get`.

mod attempts;
mod brute_force;
pub(crate) mod bursts;
mod cached_rows;
mod calibrated_path;
mod coordinator;
pub(crate) mod copies;
mod covered_search;
mod criteria;
mod cursor;
mod data_files;
mod distance_limit;
mod executor;
mod get;
mod groups;
mod id_account;
mod id_lookup;
mod id_memory;
mod index_search;
mod long_values;
mod outcome;
mod query_search;
mod remote_round;
mod rescore;
mod result_options;
mod sample_queries;
pub(crate) mod sampler;
mod shared_scan;
mod snapshot_change;
mod speculation;
pub(crate) mod traffic;
mod uncovered_scan;
mod view_search;

use std::sync::Arc;

use tokio::sync::Semaphore;

pub(crate) use self::calibrated_path::{MAX_CHANGED_SHARE, UnmeasuredChange, load_calibrated_path};
pub(crate) use self::coordinator::{search, search_batch};
pub(crate) use self::covered_search::select_effort;
pub use self::criteria::{bind_filter_text, list_filter_attributes};
pub(crate) use self::data_files::rescore_neighbors;
pub use self::get::{FoundRows, GetOutput, RowPage};
pub(crate) use self::get::{find_pending_rows, get_rows};
pub(crate) use self::index_search::{Answer, IndexPlan, PathChoice, search_index};
pub(crate) use self::sample_queries::parse_sample_queries;
use self::sampler::Sampler;
use self::shared_scan::SharedScans;
use self::traffic::Traffic;
use crate::admission::Resources;
use crate::cache::Cache;
use crate::fan_out::Peers;

pub(crate) struct Searcher {
    pub resources: Arc<Resources>,
    pub peers: Arc<Peers>,
    pub cache: Arc<Cache>,
    pub shared_scans: SharedScans,
    pub sampler: Sampler,
    pub traffic: Traffic,
    /// Held by the task that loads attributes for later calls.
    attribute_prefetch: Arc<Semaphore>,
}

impl Searcher {
    pub fn start(resources: Arc<Resources>, peers: Arc<Peers>, cache: Arc<Cache>) -> Arc<Self> {
        let (shared_scans, sampler) = (SharedScans::default(), Sampler::default());
        let traffic = Traffic::new(resources.clone());
        let attribute_prefetch = Arc::new(Semaphore::new(1));
        let searcher = Arc::new(Self {
            resources,
            peers,
            cache,
            shared_scans,
            sampler,
            traffic,
            attribute_prefetch,
        });
        remote_round::register_service(&searcher);
        uncovered_scan::register_service(&searcher);
        searcher
    }
}
