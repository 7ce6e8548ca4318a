use std::num::NonZeroUsize;
use std::path::PathBuf;

#[derive(Clone, Debug, clap::Parser)]
pub struct RunOptions {
    /// Directory for the history, and for the logs and caches of the nodes.
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Seeds the vectors, the workload and the order of the faults.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Minimum duration of the load. With --binary, it lasts until every fault was injected once.
    #[arg(long, default_value_t = 0)]
    pub duration_seconds: u64,
    /// Rows of the largest table before the faults begin.
    #[arg(long, default_value_t = 20_000)]
    pub initial_row_count: usize,
    /// Dimension of the largest table.
    #[arg(long, default_value_t = 32)]
    pub dimension: usize,
    #[arg(long, default_value_t = 2)]
    pub retention_seconds: u64,
    /// Number of writing clients, and also of searching clients.
    #[arg(long, default_value_t = 3)]
    pub client_count: usize,
    /// Number of further clients that search back to back. One in 20 of their answers is checked.
    #[arg(long, default_value_t = 0)]
    pub load_client_count: usize,
    /// Number of appends of 4 MiB that one node gets at once, every 10 s or so. They may get 429.
    #[arg(long, default_value_t = 0)]
    pub burst_append_count: usize,
    /// The store: a directory or s3://BUCKET/PREFIX. With --binary, the default is a directory in
    /// the output directory. With --url and no store, no file is registered or read directly.
    #[arg(long)]
    pub store: Option<String>,
    #[command(flatten)]
    pub s3: Option<S3Options>,
    #[command(flatten)]
    pub local: LocalOptions,
    #[command(flatten)]
    pub remote: RemoteOptions,
}

impl RunOptions {
    pub(super) fn get_store_location(&self) -> Option<String> {
        let default_location = self.output_directory.join("store").display().to_string();
        self.store.clone().or(self.local.binary.is_some().then_some(default_location))
    }
}

#[derive(Clone, Debug, clap::Args)]
#[group(requires_all = ["s3_endpoint", "s3_access_key", "s3_secret_key"])]
pub struct S3Options {
    #[arg(long, required = false)]
    pub s3_endpoint: String,
    #[arg(long, required = false)]
    pub s3_access_key: String,
    #[arg(long, required = false)]
    pub s3_secret_key: String,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Nodes that the check starts")]
pub struct LocalOptions {
    /// The vlake executable.
    #[arg(long, required_unless_present_any = ["urls", "faulty_urls"])]
    #[arg(conflicts_with_all = ["urls", "faulty_urls"])]
    pub binary: Option<PathBuf>,
    /// Nodes with the query and ingest roles. The first one also has the index role.
    #[arg(long, default_value_t = 3)]
    pub serving_node_count: usize,
    /// Nodes with only the index role.
    #[arg(long, default_value_t = 1)]
    pub index_node_count: usize,
    /// Number of zones, to which the nodes are assigned in turn.
    #[arg(long)]
    pub zone_count: Option<NonZeroUsize>,
    #[arg(long, default_value_t = 1024)]
    pub memory_limit_mib: u64,
    /// Put a proxy between each node and --s3-endpoint, and add its faults to each round.
    #[arg(long, requires = "s3_endpoint")]
    pub store_proxy: bool,
    /// The capacity of the link to the store, in each direction, which the proxies share.
    #[arg(long, requires = "store_proxy")]
    pub store_megabits_per_second: Option<f64>,
    /// The nodes take the first free ports from this one on.
    #[arg(long, default_value_t = 21_000)]
    pub first_port: u16,
    /// Further arguments of `vlake serve`.
    #[arg(last = true)]
    pub serve_arguments: Vec<String>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Nodes that are already running")]
pub struct RemoteOptions {
    /// A node that keeps running and keeps reaching the store. It must serve every call.
    #[arg(long = "url")]
    pub urls: Vec<String>,
    /// A node that another program subjects to faults within --duration-seconds.
    #[arg(long = "faulty-url")]
    pub faulty_urls: Vec<String>,
    /// The bearer token.
    #[arg(long)]
    pub token: Option<String>,
}
