//! The flags of `serve`. Each is also an environment variable.

use std::ffi::OsString;
use std::num::NonZero;
use std::path::PathBuf;

use bytesize::ByteSize;
use clap::builder::{BoolishValueParser, NonEmptyStringValueParser};
use clap::{Args, ValueEnum};
use tracing::level_filters::LevelFilter;
use vlake_api::LatencyProfile;
use vlake_cluster::Role;
use vlake_index::ShardMap;

use crate::{format_variant, parse_variant};

#[derive(Args)]
pub struct ServeArguments {
    /// The address of the HTTP API. Port 0 picks a free pair
    #[arg(long, env = "VLAKE_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7700")]
    pub listen: String,
    /// The address at which clients and other nodes reach this one. By default, that of --listen
    #[arg(long, env = "VLAKE_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The address that takes the connections of other nodes. By default, that of --listen with PORT+1000
    #[arg(long, env = "VLAKE_PEER_LISTEN", value_name = "HOST:PORT")]
    pub peer_listen: Option<String>,
    /// The address at which other nodes reach --peer-listen, such as a mapped port
    #[arg(long, env = "VLAKE_PEER_ADVERTISE", value_name = "HOST:PORT")]
    pub peer_advertise: Option<String>,
    /// Answer calls without joining the store's cluster. The index role pauses while the store has one
    #[arg(long, env = "VLAKE_STANDALONE", value_parser = BoolishValueParser::new())]
    pub standalone: bool,
    /// Any of query (holds the index), ingest (commits) and index (builds and collects garbage)
    #[arg(long, env = "VLAKE_ROLES", default_value = "query,ingest,index")]
    #[arg(value_delimiter = ',', value_parser = parse_variant::<Role>)]
    pub roles: Vec<Role>,
    /// Each zone holds one copy of the index, and searches stay inside it. Set it on all query nodes
    /// or on none
    #[arg(long, env = "VLAKE_ZONE", value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub zone: Option<String>,
    /// The PEM certificate chain with which to serve HTTPS
    #[arg(long, env = "VLAKE_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of --tls-certificate
    #[arg(long, env = "VLAKE_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// After SIGTERM, how long to wait for other nodes to load this node's shards
    #[arg(long, env = "VLAKE_DRAIN_SECONDS", default_value_t = 20)]
    pub drain_seconds: u32,
    /// After SIGTERM, how long to keep answering at least, so that a load balancer sees /readyz fail. It applies only if
    /// another node can take the requests, and never exceeds --drain-seconds
    #[arg(long, env = "VLAKE_MIN_DRAIN_SECONDS", default_value_t = 2)]
    pub min_drain_seconds: u32,
    /// Stop when standard input closes, so that the node never outlives its parent process
    #[arg(long, env = "VLAKE_EXIT_ON_STDIN_CLOSE", value_parser = BoolishValueParser::new())]
    pub exit_on_stdin_close: bool,
    #[command(flatten)]
    pub node: NodeArguments,
}

/// The flags that `up` has too.
#[derive(Args, Clone)]
pub struct NodeArguments {
    /// A directory, s3://BUCKET/PREFIX with the credentials in AWS_* variables, or az://CONTAINER/PREFIX with
    /// those in AZURE_* variables
    #[arg(long, env = "VLAKE_STORE")]
    pub store: String,
    /// A directory, or an s3:// or az:// URL, outside the store, from which files may be registered. It is
    /// only read. Give every node the same sources
    #[arg(long = "source", env = "VLAKE_SOURCE", value_name = "URL", value_delimiter = ',')]
    pub sources: Vec<String>,
    /// Take the store's credentials from the instance metadata service
    #[arg(long, env = "VLAKE_INSTANCE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    pub instance_credentials: bool,
    /// The peak resident memory, such as 4GiB. By default, 80% of the machine's or cgroup's
    #[arg(long, env = "VLAKE_MEMORY_LIMIT", value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// The threads of each pool. By default, one for each core
    #[arg(long, env = "VLAKE_THREADS")]
    pub threads: Option<NonZero<usize>>,
    /// A local directory that caches the index across restarts, and what memory cannot hold
    #[arg(long, env = "VLAKE_CACHE_DIR", value_name = "DIR")]
    pub cache_dir: Option<PathBuf>,
    /// The disk space of --cache-dir
    #[arg(long, env = "VLAKE_CACHE_SIZE", value_name = "SIZE", default_value = "64GiB")]
    pub cache_size: ByteSize,
    /// How long a purge waits for this node if it is killed or cut off. A node that cannot write to the
    /// store clears its caches after three quarters of this time [default: 3600]
    #[arg(
        long,
        env = "VLAKE_CACHE_LEASE_SECONDS",
        value_name = "SECONDS",
        value_parser = clap::value_parser!(u64).range(10..=vlake_cluster::MAX_LEASE_DURATION.as_secs())
    )]
    pub cache_lease_seconds: Option<u64>,
    /// Limit the rows a second that each index node rebuilds, to cap their traffic to the store
    #[arg(long, env = "VLAKE_MAX_REBUILD_ROW_RATE", value_name = "ROWS")]
    pub max_rebuild_row_rate: Option<NonZero<u32>>,
    /// Which clusters share a shard in new generations: neighboring or hashed
    #[arg(long, env = "VLAKE_SHARD_MAP", default_value = "neighboring")]
    #[arg(value_parser = parse_variant::<ShardMap>)]
    pub shard_map: ShardMap,
    /// Double the resident scan codes of new generations, so that searches read far less from --cache-dir
    #[arg(long, env = "VLAKE_TWO_SCAN_BITS", value_parser = BoolishValueParser::new())]
    pub two_scan_bits: bool,
    /// Bearer tokens that allow every call. Off loopback, a token is required
    #[arg(long = "token", env = "VLAKE_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    #[arg(value_delimiter = ',', value_parser = parse_token)]
    pub tokens: Vec<String>,
    /// Bearer tokens that allow searches and GET requests
    #[arg(
        long = "read-token",
        env = "VLAKE_READ_TOKEN",
        value_name = "TOKEN",
        hide_env_values = true
    )]
    #[arg(value_delimiter = ',', value_parser = parse_token)]
    pub read_tokens: Vec<String>,
    /// A JSON array of tokens, each with name, token_sha256, tables and access. It is reloaded when it changes
    #[arg(long, env = "VLAKE_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// Log each search that takes at least this long
    #[arg(long, env = "VLAKE_SLOW_SEARCH_MS", value_name = "MS", default_value_t = 1000)]
    pub slow_search_ms: u64,
    /// error, warn, info or debug
    #[arg(long, env = "VLAKE_LOG_LEVEL", default_value = "info")]
    pub log_level: LevelFilter,
    /// The format of the log on standard error
    #[arg(long, env = "VLAKE_LOG_FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    /// s3 adds latency like Amazon S3's to every store call. Needs --allow-fault-injection
    #[arg(long, env = "VLAKE_STORE_LATENCY", default_value = "none", help_heading = "Testing")]
    #[arg(value_parser = parse_variant::<LatencyProfile>)]
    pub store_latency: LatencyProfile,
    /// Accept --store-latency, PUT /v1/node/latency and PUT /v1/node/faults
    #[arg(long, env = "VLAKE_ALLOW_FAULT_INJECTION", help_heading = "Testing")]
    #[arg(value_parser = BoolishValueParser::new())]
    pub allow_fault_injection: bool,
    /// Lower sizes and intervals, so that a small table reaches every code path in seconds
    #[arg(long, env = "VLAKE_SMALL_THRESHOLDS", help_heading = "Testing")]
    #[arg(value_parser = BoolishValueParser::new())]
    pub small_thresholds: bool,
    /// Cap the query engine's share of --memory-limit
    #[arg(long, env = "VLAKE_INDEX_CACHE_LIMIT", value_name = "SIZE", help_heading = "Testing")]
    pub index_cache_limit: Option<ByteSize>,
}

#[derive(Clone, Copy, ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

/// HTTP drops the whitespace around a header's value, so no request could match an untrimmed token.
fn parse_token(text: &str) -> Result<String, &'static str> {
    match text.trim() {
        "" => Err("a token must not be empty or only whitespace"),
        token => Ok(token.to_owned()),
    }
}

impl NodeArguments {
    /// The variables that give a child process these flags. Unlike its command line, other users
    /// cannot read them.
    pub fn into_environment(self) -> impl Iterator<Item = (&'static str, OsString)> {
        let format = |value: &dyn ToString| Some(value.to_string().into());
        let join = |values: Vec<String>| (!values.is_empty()).then(|| values.join(",").into());
        let variables = [
            ("VLAKE_STORE", format(&self.store)),
            ("VLAKE_SOURCE", join(self.sources)),
            ("VLAKE_INSTANCE_CREDENTIALS", format(&self.instance_credentials)),
            ("VLAKE_MEMORY_LIMIT", self.memory_limit.and_then(|size| format(&size.0))),
            ("VLAKE_THREADS", self.threads.and_then(|count| format(&count))),
            ("VLAKE_CACHE_DIR", self.cache_dir.map(OsString::from)),
            ("VLAKE_CACHE_SIZE", format(&self.cache_size.0)),
            ("VLAKE_CACHE_LEASE_SECONDS", self.cache_lease_seconds.and_then(|it| format(&it))),
            (
                "VLAKE_MAX_REBUILD_ROW_RATE",
                self.max_rebuild_row_rate.and_then(|rate| format(&rate)),
            ),
            ("VLAKE_SHARD_MAP", format(&format_variant(self.shard_map))),
            ("VLAKE_TWO_SCAN_BITS", format(&self.two_scan_bits)),
            ("VLAKE_TOKEN", join(self.tokens)),
            ("VLAKE_READ_TOKEN", join(self.read_tokens)),
            ("VLAKE_TOKEN_FILE", self.token_file.map(OsString::from)),
            ("VLAKE_SLOW_SEARCH_MS", format(&self.slow_search_ms)),
            ("VLAKE_LOG_LEVEL", format(&self.log_level)),
            ("VLAKE_LOG_FORMAT", format(&format_variant(self.log_format))),
            ("VLAKE_STORE_LATENCY", format(&format_variant(self.store_latency))),
            ("VLAKE_ALLOW_FAULT_INJECTION", format(&self.allow_fault_injection)),
            ("VLAKE_SMALL_THRESHOLDS", format(&self.small_thresholds)),
            ("VLAKE_INDEX_CACHE_LIMIT", self.index_cache_limit.and_then(|size| format(&size.0))),
        ];
        variables.into_iter().filter_map(|(name, value)| Some((name, value?)))
    }
}
