//! Every size and interval of the indexer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vlake_index::{IndexOptions, ShardMap};

#[derive(Clone, Debug)]
pub struct IndexerOptions {
    /// Bounds all buffers of all tables together. Tombstones and models take up to three
    /// quarters of the share of rebuilds and folds, whose buffers then shrink.
    pub memory_bytes: usize,
    /// The most rows that one job reads and encodes, in bytes of `f32` values.
    pub batch_size_bytes: usize,
    /// The unit of checksums, and the smallest read, in spills and deltas.
    pub block_size_bytes: usize,
    /// How often a node looks for new tables.
    pub discovery_interval: Duration,
    /// The first delay after a failure. It doubles up to `max_retry_delay`.
    pub retry_delay: Duration,
    pub max_retry_delay: Duration,

    /// The shortest interval between the starts of two deltas, unless there is a backlog.
    pub delta_interval: Duration,
    /// A table's leader reads a model and a cell map of at least this total size before a delta needs them.
    pub min_preload_size_bytes: u64,
    /// Deltas are merged while a table has more than this many. The limit grows up to 16-fold with
    /// the number of files that they cover.
    pub max_delta_count: usize,
    /// The largest output of a merge, of deltas or of a rebuild's spills. A delta of over half of this
    /// size is not merged again.
    pub max_merge_size_bytes: u64,
    /// The budget of the exact scan, in vector components. Rows beyond it are indexed before they
    /// become visible.
    pub max_uncovered_value_count: u64,
    /// Writes wait for a fold while the rows outside the base runs exceed this share of those inside,
    /// and their entries exceed `min_bulk_size_bytes`. More rows than that at once wait for a rebuild.
    pub max_delta_ratio: f64,
    pub min_bulk_size_bytes: u64,
    /// A write above the budget of the exact scan commits without an index once indexing has been
    /// failing or unreachable for this long. An index node can restart in that time.
    pub bulk_stall_timeout: Duration,
    /// The timeout of [`crate::IndexObserver::observe_delta`]. It grows with the delta's size.
    pub delta_warm_timeout: Duration,
    /// The timeout of [`crate::IndexObserver::observe_base`]. It grows with the run's size.
    pub base_warm_timeout: Duration,

    /// A fold round begins when the deltas or the tombstones reach this share of the base runs'
    /// rows. Folds write about `1 + 1 / fold_ratio` bytes for each byte added.
    pub fold_ratio: f64,
    /// Fewer delta rows or tombstones than this never reach `fold_ratio`.
    pub min_fold_row_count: u64,
    /// This many tombstones begin a fold round, or a hundredth of the base runs' rows if that is more.
    pub max_tombstone_count: u64,
    /// A tombstone that a node has seen for this long begins a fold round. Above 16 million rows, the
    /// age grows in proportion to the table.
    pub max_tombstone_age: Duration,

    /// A table gets its first generation when its files and rows together cost an exact scan as
    /// much as this many rows.
    pub first_generation_row_count: u64,
    /// The rows after the id index at which it gets a new run.
    pub id_run_row_count: u64,
    /// The entries of a leaf of an id run, and the children of a branch.
    pub id_run_fan_out: usize,
    /// A table is rebuilt when it has grown by this factor since its last rebuild, or when the added rows
    /// have grown what remains of the trained ones by this factor.
    pub rebuild_growth_factor: f64,
    /// Drift and imbalance start a rebuild only after this much growth, which bounds the cost of
    /// data that no rebuild can improve. Drifted rows count up to 4 times, and 200 times once
    /// searches have taken the CPU time of a rebuild.
    pub min_rebuild_growth_factor: f64,
    /// Drift: the added rows' mean squared distance to their centroids, over the training rows'.
    pub max_drift_factor: f64,
    /// Imbalance: the mean size of a row's cluster, over the target size.
    pub max_imbalance_factor: f64,
    /// A build starts again if a bulk load grows the table by this factor before the build has
    /// assigned its rows, but only for `max_restart_duration` after the generation's first build began.
    pub restart_growth_factor: f64,
    pub max_restart_duration: Duration,
    /// Limits the rows a second that this node rebuilds, and so their traffic to the store. Off by
    /// default, because it delays every rebuild and the store limiter already yields to a congested store.
    /// Set it where other programs share the store. See journal/rebuild-tasks.md.
    pub max_rebuild_row_rate: Option<f64>,
    /// Another node takes over a rebuild task whose claim has not been renewed for this long. It
    /// must exceed three times the resolution of the store's timestamps.
    pub claim_timeout: Duration,
    /// A rebuild that makes no progress for this long is abandoned.
    pub stall_timeout: Duration,
    /// A rebuild that keeps failing without progress for this long records its error in the catalog.
    pub failure_report_delay: Duration,
    /// From this many vector components on, a generation without classes of queries learns one from its rows before it
    /// is published. See journal/first-classes.md.
    pub min_row_class_value_count: u64,
    pub build: BuildOptions,
}

/// The node that begins a rebuild records its values, and all nodes use those.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildOptions {
    pub index: IndexOptions,
    pub shard_map: ShardMap,
    /// The rows that training samples for each centroid.
    pub centroid_sample_count: usize,
    /// The sample is drawn from one of this many equal parts of each stretch of rows, and the
    /// others are not read. See journal/rebuild-sampling.md.
    pub max_sample_stride: u32,
    /// How often the sample is divided among the branches again, by nearest cluster, to retrain them.
    /// See journal/cluster-quality.md.
    pub refinement_round_count: usize,
    /// The passes over all rows that train the cell map. At 0, each row is assigned to its nearest cluster. See
    /// journal/cell-assignment.md.
    pub cell_pass_count: usize,
    /// The ground truth has up to this many stored rows as queries, and as many live queries.
    pub sample_query_count: usize,
    /// The most clusters that are trained as a single branch.
    pub max_flat_cluster_count: usize,
    /// Shards have this size until there are `preferred_task_count` of them, and then grow up to
    /// `max_shard_row_count`.
    pub min_shard_row_count: u64,
    pub max_shard_row_count: u64,
    /// A step is divided into this many tasks, unless they would be too small or exceed memory.
    pub preferred_task_count: u64,
    /// A step that reads data files prefers at most this many tasks for each that the nodes can run at once. Each
    /// further task would add a spill, and two small reads for each shard.
    pub max_slot_task_count: u64,
    /// The least work of a task, in bytes of `f32` values. The leader runs a rebuild that is no
    /// larger than four tasks by itself, without claims or markers.
    pub min_task_size_bytes: u64,
    /// The only index node of a cluster keeps a rebuild's spills in memory if they fit, and take at
    /// most this much for each thread. Such a rebuild takes seconds, and starts again after a crash.
    pub local_spill_size_bytes: u64,
    /// The most spills that one task merges, if memory allows as many.
    pub max_fan_in: usize,
    /// A shared build routes each row once if its dimension times the square root of its cluster count reaches this.
    /// See journal/kept-routes.md.
    pub min_kept_routing_cost: usize,
}

impl Default for IndexerOptions {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            batch_size_bytes: 4 << 20,
            block_size_bytes: 32 << 10,
            discovery_interval: Duration::from_millis(500),
            retry_delay: Duration::from_millis(100),
            max_retry_delay: Duration::from_secs(10),
            delta_interval: Duration::from_millis(200),
            min_preload_size_bytes: 32 << 20,
            max_delta_count: 12,
            max_merge_size_bytes: 8 << 30,
            max_uncovered_value_count: 16 << 20,
            bulk_stall_timeout: Duration::from_secs(30),
            max_delta_ratio: 0.25,
            min_bulk_size_bytes: 64 << 20,
            delta_warm_timeout: Duration::from_millis(500),
            base_warm_timeout: Duration::from_secs(120),
            fold_ratio: 0.08,
            min_fold_row_count: 4096,
            max_tombstone_count: 2_000_000,
            max_tombstone_age: Duration::from_secs(24 * 3600),
            first_generation_row_count: 4096,
            id_run_row_count: 1 << 16,
            id_run_fan_out: 2048,
            rebuild_growth_factor: 2.0,
            min_rebuild_growth_factor: 1.2,
            max_drift_factor: 1.3,
            max_imbalance_factor: 4.0,
            restart_growth_factor: 1.2,
            max_restart_duration: Duration::from_secs(10 * 60),
            max_rebuild_row_rate: None,
            claim_timeout: Duration::from_secs(5),
            stall_timeout: Duration::from_secs(30 * 60),
            failure_report_delay: Duration::from_secs(15),
            min_row_class_value_count: 1 << 29,
            build: BuildOptions::default(),
        }
    }
}

impl Default for BuildOptions {
    fn default() -> Self {
        Self {
            index: IndexOptions::default(),
            shard_map: ShardMap::default(),
            centroid_sample_count: 128,
            refinement_round_count: 2,
            max_sample_stride: 4,
            cell_pass_count: 1,
            sample_query_count: 512,
            max_flat_cluster_count: 256,
            min_shard_row_count: 32_768,
            max_shard_row_count: 4 << 20,
            preferred_task_count: 64,
            max_slot_task_count: 4,
            min_task_size_bytes: 16 << 20,
            local_spill_size_bytes: 256 << 20,
            max_fan_in: 8192,
            min_kept_routing_cost: 32_768,
        }
    }
}

impl IndexerOptions {
    /// Thresholds at which a table of about `row_count` rows has several branches, shards, tasks
    /// and merge passes, and folds often. For fault tests, which must reach every code path.
    pub fn with_small_thresholds(self, row_count: u64, dimension: usize) -> Self {
        let cluster_row_count = (row_count / 32).max(4);
        let cluster_size_bytes = cluster_row_count as usize * dimension * size_of::<f32>();
        Self {
            batch_size_bytes: cluster_size_bytes,
            block_size_bytes: 2 << 10,
            max_delta_count: 3,
            min_bulk_size_bytes: 32 * cluster_size_bytes as u64,
            max_merge_size_bytes: 256 * cluster_size_bytes as u64,
            min_fold_row_count: cluster_row_count,
            max_tombstone_age: Duration::from_secs(10),
            first_generation_row_count: 2 * cluster_row_count,
            id_run_row_count: 4 * cluster_row_count,
            id_run_fan_out: 32,
            max_restart_duration: Duration::from_secs(10),
            stall_timeout: Duration::from_secs(60),
            build: BuildOptions {
                index: IndexOptions {
                    cluster_row_count: cluster_row_count as usize,
                    cell_row_count: (cluster_row_count as usize / 4).clamp(4, 128),
                    ..self.build.index
                },
                centroid_sample_count: 16,
                refinement_round_count: 1,
                max_flat_cluster_count: 16,
                min_shard_row_count: 4 * cluster_row_count,
                preferred_task_count: 6,
                max_slot_task_count: u64::MAX,
                min_task_size_bytes: 2 * cluster_size_bytes as u64,
                local_spill_size_bytes: 0,
                max_fan_in: 4,
                ..self.build
            },
            ..self
        }
    }
}
