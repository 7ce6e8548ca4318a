use std::time::Duration;

use vlake_core::{Deadline, StandingDelay};
use vlake_table::ColumnBudgets;

#[derive(Clone, Debug)]
pub struct QueryOptions {
    /// Bounds the caches and read buffers of all tables together.
    pub memory_bytes: usize,
    /// Caps the index's share of `memory_bytes`, for a scale model whose files and reads keep their size.
    pub max_index_bytes: usize,
    /// The least size of the buffers of cold reads, even beyond `memory_bytes`. One read takes a few
    /// hundred KiB, so smaller buffers would run the reads of all searches one after another.
    pub min_read_buffer_bytes: usize,
    /// For the values of `columns`. A node shares these with its other work.
    pub column_budgets: ColumnBudgets,
    /// The number of owners of an uncovered file, and of a shard unless the nodes have zones.
    pub replica_count: usize,
    /// In a cluster of at most this many query nodes, each of them holds all uncovered files.
    pub max_broadcast_node_count: usize,
    /// Uncovered files beyond this count are not cached; each query reads them from the store.
    pub max_cached_file_count: u32,
    /// A scan of at most this many vector components runs in the query's task, because a handoff
    /// to the compute pool would cost a large part of it. Zero selects the pool, which has the same
    /// peak rate and a higher latency. See journal/query-path.md.
    pub max_inline_value_count: u64,
    /// The size of one read while a run is loaded, if the memory allows it.
    pub read_size_bytes: u64,
    /// The most bytes of base runs that a serving node loads at once, for each of its threads. A read
    /// takes CPU time and page faults at the priority of searches. See journal/busy-rebuild.md.
    pub max_load_bytes_per_thread: usize,
    /// How long a superseded snapshot keeps its cached objects after its last query.
    pub release_delay: Duration,
    /// The longest wait of a round for those of concurrent searches, whose requests to an owner then share a write.
    /// Zero sends each round at once. See journal/call-batches.md.
    pub max_batch_delay: Duration,
    /// The shortest wait for an owner before its replica gets the same request.
    pub min_hedge_delay: Duration,
    /// How long an owner may be silent before its work also goes to a cold replica or the store.
    pub fallback_delay: Duration,
    /// How long a peer that failed or was late is the last choice.
    pub peer_penalty: Duration,
    /// The interval between attempts after a background load has failed.
    pub retry_interval: Duration,
    /// The interval at which a query node looks for tables that it does not follow yet.
    pub table_discovery_interval: Duration,
    /// The target delay of the CPU queue. In an overload, no new query waits longer.
    pub max_queue_delay: Duration,
    /// That queue is overloaded when its delay has stayed above twice the target for this long.
    pub overload_interval: Duration,
    /// The time from a query's arrival to its deadline, unless its work is larger by itself.
    pub call_timeout: Duration,
    pub max_concurrent_query_count: usize,
    /// A search is *costly* if its predicted CPU time exceeds this and is several times the mean. Its rounds run in
    /// slices of a tenth of this, behind ordinary searches. See journal/search-scheduling.md.
    pub min_costly_cpu_time: Duration,
    /// Costly searches and long scans of uncovered files are refused while those in flight have this predicted CPU
    /// time for each thread.
    pub max_admitted_cpu_time: Duration,
    /// A search that opens this many clusters is *wide*: it is costly, waits for the memory of its state, is
    /// planned on the compute pool, and gets a later deadline.
    pub min_wide_cluster_count: usize,
    /// A calibration adds no further query to a class once its searches have read the store this often.
    pub max_calibration_read_count: u64,
    /// The interval between the calibrations of a generation whose table changes.
    pub calibration_interval: Duration,
    /// The monitor uses brute force if that takes at most this many reads of 1 MiB for each query,
    /// which is what a reference search takes for its exact distances.
    pub max_brute_force_read_count: u64,
    /// The share of the node's cores that the recall monitor may use, and periodic calibrations as
    /// much again. Zero disables both.
    pub monitor_cpu_share: f64,
    /// A table learns classes of queries once its conservative searches take this share of a node's cores, or one of
    /// them takes `slow_search_cpu_time`. Both are estimated from work counts. It needs a `monitor_cpu_share`.
    pub learning_cpu_share: f64,
    pub slow_search_cpu_time: Duration,
    /// The shortest interval between two samples of the recall monitor.
    pub monitor_interval: Duration,
    /// The number of sampled queries on which the monitor decides whether to recalibrate.
    pub monitor_window_size: usize,
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            memory_bytes: 2 << 30,
            max_index_bytes: usize::MAX,
            min_read_buffer_bytes: 4 << 20,
            column_budgets: ColumnBudgets::new(32 << 20, 256 << 20),
            replica_count: 2,
            max_broadcast_node_count: 8,
            max_cached_file_count: 1 << 16,
            max_inline_value_count: 1 << 28,
            read_size_bytes: 8 << 20,
            max_load_bytes_per_thread: 16 << 20,
            release_delay: Duration::from_secs(3),
            max_batch_delay: Duration::from_millis(8),
            min_hedge_delay: Duration::from_millis(10),
            fallback_delay: Duration::from_secs(1),
            peer_penalty: Duration::from_millis(500),
            retry_interval: Duration::from_secs(1),
            table_discovery_interval: Duration::from_secs(10),
            max_queue_delay: Duration::from_millis(35),
            overload_interval: Duration::from_millis(120),
            call_timeout: Deadline::CALL_TIMEOUT,
            max_concurrent_query_count: 16_384,
            min_costly_cpu_time: Duration::from_millis(5),
            max_admitted_cpu_time: Duration::from_secs(1),
            min_wide_cluster_count: 8192,
            max_calibration_read_count: 1024,
            calibration_interval: Duration::from_secs(300),
            max_brute_force_read_count: 20,
            monitor_cpu_share: 0.01,
            learning_cpu_share: 0.25,
            slow_search_cpu_time: Duration::from_millis(100),
            monitor_interval: Duration::from_millis(20),
            monitor_window_size: 256,
        }
    }
}

impl QueryOptions {
    /// Makes small tables take the paths that only large ones take by default.
    pub fn with_small_thresholds(self) -> Self {
        Self {
            max_broadcast_node_count: 2,
            max_cached_file_count: 16,
            max_inline_value_count: 1 << 18,
            min_costly_cpu_time: Duration::from_micros(50),
            read_size_bytes: 64 << 10,
            release_delay: Duration::from_secs(1),
            max_calibration_read_count: 64,
            calibration_interval: Duration::from_secs(10),
            max_brute_force_read_count: 1,
            monitor_window_size: 64,
            ..self
        }
    }

    pub(crate) fn create_delay_detector(&self) -> StandingDelay {
        StandingDelay::new(self.max_queue_delay, self.overload_interval)
    }

    pub(crate) fn get_slice_time(&self) -> Duration {
        self.min_costly_cpu_time / 10
    }

    pub(crate) fn get_read_size_bytes(&self) -> u64 {
        self.read_size_bytes.min(self.split_memory().warm_up_buffer_bytes as u64 / 4)
    }

    /// The largest page of overlay entries, which is one file of the disk cache.
    pub(crate) fn get_max_entry_page_bytes(&self) -> usize {
        self.read_size_bytes as usize / 16
    }

    /// A delta up to this size is read whole, once for all shards.
    pub(crate) fn get_max_cached_delta_bytes(&self) -> u64 {
        self.read_size_bytes.min(self.split_memory().delta_cache_bytes as u64 / 4)
    }

    pub(crate) fn split_memory(&self) -> MemoryShares {
        let share = self.memory_bytes / 32;
        let (file_vector_bytes, file_code_bytes) = (3 * share / 2, 2 * share);
        let pushed_file_bytes = (share / 2).min(128 << 20);
        // A larger node needs no more of these, so the index gets the rest.
        let delta_cache_bytes = (share / 2).min(64 << 20);
        let read_buffer_bytes = (2 * share).min(1 << 30);
        let warm_up_buffer_bytes = share.min(256 << 20);
        let foreground_buffer_bytes = (share / 2).min(128 << 20);
        let buffer_bytes =
            delta_cache_bytes + read_buffer_bytes + warm_up_buffer_bytes + foreground_buffer_bytes;
        let index_bytes = 32 * share - file_vector_bytes - file_code_bytes - buffer_bytes;
        MemoryShares {
            index_bytes: index_bytes.min(self.max_index_bytes),
            min_section_cache_bytes: (2 * share).min(256 << 20).min(self.max_index_bytes / 12),
            delta_cache_bytes,
            file_vector_bytes,
            file_code_bytes: file_code_bytes - pushed_file_bytes,
            pushed_file_bytes,
            read_buffer_bytes: read_buffer_bytes.max(self.min_read_buffer_bytes),
            warm_up_buffer_bytes,
            foreground_buffer_bytes,
        }
    }
}

/// The parts of [`QueryOptions::memory_bytes`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryShares {
    /// Models, overlays and resident sections. The section cache gets what they leave.
    pub index_bytes: usize,
    /// The part of `index_bytes` that the section cache always gets.
    pub min_section_cache_bytes: usize,
    pub delta_cache_bytes: usize,
    /// Uncovered files with their vectors.
    pub file_vector_bytes: usize,
    /// Further uncovered files, with their codes only.
    pub file_code_bytes: usize,
    /// The content of uncovered files that writers have sent, until it is decoded.
    pub pushed_file_bytes: usize,
    pub read_buffer_bytes: usize,
    pub warm_up_buffer_bytes: usize,
    /// For the loads of models and deltas that searches wait for.
    pub foreground_buffer_bytes: usize,
}
