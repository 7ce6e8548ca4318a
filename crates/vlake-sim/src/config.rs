//! The shape of a simulated cluster and of its table.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use vlake_api::CreateTableRequest;
use vlake_cluster::Role;
use vlake_core::{Environment, IdType, Metric};
use vlake_index::ShardMap;
use vlake_node::NodeOptions;
use vlake_storage::{Latency, LatencyProfile};

use crate::{Bandwidth, CpuCosts, TABLE};

/// The thresholds are made for a table of about this many rows.
const TABLE_ROW_COUNT: u64 = 256;

/// A miss returns without waiting, which takes another path through the freshness probe.
const DIRECTORY_LATENCY: LatencyProfile = LatencyProfile {
    miss: Latency::from_millis(0, 0),
    read: Latency::from_millis(1, 4),
    write: Latency::from_millis(2, 15),
    bytes_per_second: 1e9,
};

const FAST_OBJECT_STORE_LATENCY: LatencyProfile = LatencyProfile {
    miss: Latency::from_millis(2, 6),
    read: Latency::from_millis(3, 12),
    write: Latency::from_millis(8, 40),
    bytes_per_second: 200e6,
};

#[derive(Clone)]
pub struct Config {
    pub seed: u64,
    /// Prints every event to standard error.
    pub is_verbose: bool,
    /// The roles of each machine.
    pub roles: Vec<Vec<Role>>,
    /// The machines are in this many zones, in rotation. Zero: they have no zones.
    pub zone_count: usize,
    pub table: CreateTableRequest,
    pub latency: LatencyProfile,
    /// Without these, work takes no time. With them, each machine has one core.
    pub cpu_costs: Option<CpuCosts>,
    /// Without it, the network has no limit.
    pub bandwidth: Option<Bandwidth>,
    pub client_timeout: Duration,
    /// Caches of a few KiB on S3 latency stand for a table that is far too large for its nodes. A
    /// search is then a long chain of reads, which gets a longer time limit.
    pub is_search_cold: bool,
    /// For all machines, apart from `address`, `roles` and the two factors below.
    pub options: NodeOptions,
    /// Machines with only the index role have this multiple of the scan budget, as larger ones do.
    pub index_machine_budget_factor: u64,
    /// By machine, the multiple of every option that `--memory-limit` decides. 1 where it is absent.
    pub size_factors: Vec<usize>,
}

impl Config {
    /// Machines 0 and 1 have the query and ingest roles, and machines 2 and 3 the index role.
    pub fn new(seed: u64) -> Self {
        let (serving, indexing) = (vec![Role::Query, Role::Ingest], vec![Role::Index]);
        let dimension = 8;
        Self {
            seed,
            is_verbose: std::env::var_os("VLAKE_SIM_VERBOSE").is_some(),
            roles: vec![serving.clone(), serving, indexing.clone(), indexing],
            zone_count: 0,
            table: CreateTableRequest {
                retention_seconds: 2,
                attributes: vec!["group".to_owned()],
                ..CreateTableRequest::new(TABLE, dimension)
            },
            latency: FAST_OBJECT_STORE_LATENCY,
            cpu_costs: None,
            bandwidth: None,
            client_timeout: Duration::from_secs(6),
            is_search_cold: false,
            options: create_small_options(dimension),
            index_machine_budget_factor: 1,
            size_factors: Vec::new(),
        }
    }

    /// Adds the CPU costs and the bandwidth of machines that random clients cannot overload.
    pub fn with_costs(self) -> Self {
        let (fixed_time, value_time) = (Duration::from_micros(20), Duration::from_nanos(50));
        let bandwidth = Bandwidth { machine_bytes_per_second: 10e6, store_bytes_per_second: 20e6 };
        Self {
            cpu_costs: Some(CpuCosts { fixed_time, value_time }),
            bandwidth: Some(bandwidth),
            ..self
        }
    }

    /// With a scan budget of a few rows, most writes are pending before they are visible.
    pub fn with_small_scan_budget(mut self) -> Self {
        let indexer = &mut self.options.indexer;
        indexer.max_uncovered_value_count =
            [0, 4][self.seed as usize % 2] * self.table.dimension as u64;
        indexer.min_bulk_size_bytes = 0;
        indexer.fold_ratio = 0.08;
        indexer.bulk_stall_timeout = Duration::from_secs(1);
        self
    }

    /// Three query machines in the seed's zones, whose memory for the index holds between about half of a
    /// generation and two.
    pub fn with_small_index_memory(mut self) -> Self {
        let rng = &mut Environment::for_test(!self.seed).create_rng();
        self.roles = vec![vec![Role::Query, Role::Ingest]; 3];
        self.roles.push(vec![Role::Index]);
        let row_size_bytes = rng.random_range(100..400) + 4 * self.table.dimension;
        self.options.query.max_index_bytes = TABLE_ROW_COUNT as usize * row_size_bytes;
        self.is_search_cold = self.latency == LatencyProfile::S3;
        self
    }

    /// A write can then exceed the scan budget of its node, and not that of the table's leader.
    pub fn with_large_index_machines(self) -> Self {
        Self { index_machine_budget_factor: 16, ..self }
    }

    /// Gives the machines 1, 4 or 16 times the memory, so that they disagree about budgets. On even
    /// seeds the smallest scan budget is 4 rows, which the random writes exceed.
    pub fn with_mixed_sizes(mut self) -> Self {
        if self.seed.is_multiple_of(2) {
            self = self.with_small_scan_budget();
            self.options.indexer.max_uncovered_value_count = 4 * self.table.dimension as u64;
        }
        let rng = &mut Environment::for_test(!self.seed).create_rng();
        self.size_factors = self.roles.iter().map(|_| choose(rng, &[1, 4, 16])).collect();
        self
    }

    /// In vector components, without `index_machine_budget_factor`.
    pub(crate) fn get_serving_scan_budget(&self, machine_index: usize) -> u64 {
        self.options.indexer.max_uncovered_value_count * self.get_size_factor(machine_index) as u64
    }

    fn get_size_factor(&self, machine_index: usize) -> usize {
        self.size_factors.get(machine_index).copied().unwrap_or(1)
    }

    pub(crate) fn create_node_options(&self, machine_index: usize) -> NodeOptions {
        let mut options = NodeOptions {
            address: format!("machine:{machine_index}"),
            roles: self.roles[machine_index].clone(),
            ..self.options.clone()
        };
        for limit in [
            &mut options.write_memory_bytes,
            &mut options.result_memory_bytes,
            &mut options.exact_result_memory_bytes,
            &mut options.cluster.tombstone_limit_bytes,
            &mut options.catalog.cache_size_bytes,
            &mut options.indexer.memory_bytes,
            &mut options.query.memory_bytes,
            &mut options.query.max_concurrent_query_count,
        ] {
            *limit *= self.get_size_factor(machine_index);
        }
        options.indexer.max_uncovered_value_count = self.get_serving_scan_budget(machine_index);
        if options.roles == [Role::Index] {
            options.indexer.max_uncovered_value_count *= self.index_machine_budget_factor;
        }
        let zone_index = machine_index.checked_rem(self.zone_count);
        options.cluster.zone = zone_index.map(|index| format!("zone-{index}").into());
        options
    }

    /// Whether a run's few rows can fill the index, which then refuses writes.
    pub(crate) fn has_small_scan_budget(&self) -> bool {
        self.options.indexer.max_uncovered_value_count
            < TABLE_ROW_COUNT * self.table.dimension as u64
    }

    /// Draws everything from `seed`.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut Environment::for_test(seed).create_rng();
        let mut config = Self::new(seed);
        let role_sets: [&[Role]; 4] =
            [&Role::ALL, &[Role::Query, Role::Ingest], &[Role::Query], &[Role::Index]];
        config.roles =
            (0..rng.random_range(1..=5)).map(|_| choose(rng, &role_sets).to_vec()).collect();
        if !config.roles.iter().any(|roles| roles.contains(&Role::Index)) {
            config.roles[0] = Role::ALL.to_vec();
        }
        config.latency =
            choose(rng, &[DIRECTORY_LATENCY, FAST_OBJECT_STORE_LATENCY, LatencyProfile::S3]);

        let table = &mut config.table;
        table.dimension = choose(rng, &[3, 8, 16, 33]);
        table.metric = choose(rng, &[Metric::Cosine, Metric::L2, Metric::Dot]);
        table.id_type = choose(rng, &[IdType::Int64, IdType::String]);
        table.retention_seconds = choose(rng, &[0, 1, 2, 5]);

        config.options = create_small_options(table.dimension);
        let NodeOptions { catalog, indexer, query, .. } = &mut config.options;
        catalog.checkpoint_interval = choose(rng, &[6, 16, 40]);
        catalog.recent_snapshot_count = choose(rng, &[1, 4, 64]);

        catalog.max_inline_size_bytes = choose(rng, &[100, 400, 16 << 10]);
        catalog.min_prober_count = choose(rng, &[1, 2, 4]);
        indexer.max_delta_count = choose(rng, &[1, 3]);
        indexer.fold_ratio = choose(rng, &[0.08, 0.3, 1.0]);
        indexer.build.shard_map = choose(rng, &[ShardMap::Neighboring, ShardMap::Hashed]);
        if rng.random_bool(0.5) {
            // The leader runs the whole build, without claims.
            indexer.build.min_task_size_bytes *= 8;
        }

        query.replica_count = choose(rng, &[1, 2]);
        query.max_broadcast_node_count = choose(rng, &[0, 8]);
        query.max_cached_file_count = 1000;
        if rng.random_bool(0.5) {
            catalog.cache_size_bytes = choose(rng, &[4 << 10, 1 << 20]);
            query.memory_bytes = choose(rng, &[64 << 10, 16 << 20]);
            query.min_read_buffer_bytes = 0;
            query.max_cached_file_count = choose(rng, &[2, 1000]);
            config.is_search_cold = config.latency == LatencyProfile::S3;
        }
        config.zone_count = choose(rng, &[0, 0, 2, 3]);
        if rng.random_bool(0.2) {
            // A sole index node then keeps a build's spills in memory.
            config.options.indexer.memory_bytes = 2 << 30;
            config.options.indexer.build.local_spill_size_bytes = 16 << 20;
        }
        config
    }
}

fn create_small_options(dimension: usize) -> NodeOptions {
    let mut options = NodeOptions::new("", &Role::ALL, 512 << 20).with_small_thresholds();
    options.indexer = options.indexer.with_small_thresholds(TABLE_ROW_COUNT, dimension);
    options.cache_lease_duration = Duration::from_secs(20);
    let NodeOptions { cluster, catalog, indexer, query, .. } = &mut options;
    cluster.heartbeat_interval = Duration::from_secs(2);
    cluster.heartbeat_timeout = Duration::from_secs(6);
    cluster.removal_timeout = Duration::from_secs(3);
    catalog.staging_grace = Duration::from_secs(3);
    catalog.min_gc_interval = Duration::from_secs(1);
    indexer.block_size_bytes = 256;
    indexer.max_retry_delay = Duration::from_secs(2);
    indexer.max_tombstone_age = Duration::from_secs(3);
    indexer.claim_timeout = Duration::from_secs(2);
    indexer.stall_timeout = Duration::from_secs(8);
    indexer.base_warm_timeout = Duration::from_secs(4);
    indexer.build.sample_query_count = 8;
    query.monitor_window_size = 8;
    options
}

pub fn choose<T: Clone>(rng: &mut impl RngExt, choices: &[T]) -> T {
    choices.choose(rng).expect("choices is not empty").clone()
}
