//! `vlake serve`: one node on a real store, real sockets and the real clock.

mod allocator;
mod arguments;
mod backup;
#[cfg(target_os = "linux")]
mod core_claims;
mod health;
mod http;
mod injection;
mod log_writer;
#[cfg(test)]
mod memory_tests;
mod metric_descriptions;
mod process;
mod sockets;
mod table_metrics;
mod telemetry;

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use vlake_cluster::{Member, MemberState, Role, TcpTransport, get_api_address};
use vlake_core::{Compute, Environment, abort_on_panic};
use vlake_node::{MemoryPlan, Node, NodeOptions};
use vlake_storage::{
    CloudOptions, DiskCache, InstrumentedStore, LimitedStore, MemoryStore, Store, StoreClass,
    add_sources, check_put_if_absent, open_store,
};
use vlake_sync::{StoreLocation, Synchronizer};

pub use self::arguments::{NodeArguments, ServeArguments};
use self::backup::BackupDestinations;
use self::http::{
    Api, Authorizer, BodyBudgets, Listener, MEMORY_PER_SLOW_READER_BYTES, PathAuthorizer, Services,
    TlsFiles, Tokens,
};
use self::injection::{Injector, SkewableHost, get_latency};
use self::process::Limits;
use self::process::StopRequest;
pub use self::process::{StopListener, detect_memory_limit};
use self::sockets::Sockets;

/// A node prints this and its URL on standard output when it should get traffic.
pub const READY_PREFIX: &str = "ready ";
/// How long a stopping node waits for the requests in flight.
const REQUEST_COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);

pub fn run_server(arguments: ServeArguments) -> Result<()> {
    ensure!(
        arguments.node.allow_fault_injection || get_latency(arguments.node.store_latency).is_none(),
        "--store-latency needs --allow-fault-injection"
    );
    let limits = Limits::new(&arguments.node)?;
    limits.configure_process();
    telemetry::install_logger(arguments.node.log_level, arguments.node.log_format)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let memory_bytes = limits.memory_bytes as u64;
    // Unlike `on_thread_start`, this leaves out the many threads for file I/O.
    builder.on_thread_unpark(move || {
        allocator::configure_worker_thread(memory_bytes);
        #[cfg(target_os = "linux")]
        core_claims::claim_core();
    });
    #[cfg(target_os = "linux")]
    builder.on_thread_park(core_claims::release_core);
    let runtime = builder
        .worker_threads(limits.thread_count)
        .max_blocking_threads(limits.file_thread_count)
        .thread_name("io")
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve(arguments, limits));
    // All state is in the store, so nothing needs to finish.
    std::mem::forget(runtime);
    result
}

async fn serve(arguments: ServeArguments, limits: Limits) -> Result<()> {
    let mut stop_listener = StopListener::new(arguments.exit_on_stdin_close)?;
    let sockets = Sockets::bind(&arguments).await?;
    let tls = match (&arguments.tls_certificate, &arguments.tls_key) {
        (Some(certificate), Some(key)) => {
            let files = TlsFiles { certificate_path: certificate.clone(), key_path: key.clone() };
            Some(files.load_config().await?)
        }
        _ => None,
    };
    let NodeArguments { tokens, read_tokens, token_file, slow_search_ms, .. } = &arguments.node;
    let tokens = Tokens::load(tokens, read_tokens, token_file.as_deref())?;
    if !sockets.http.local_addr()?.ip().is_loopback() {
        let listen = &arguments.listen;
        ensure!(
            tokens.are_required(),
            "--listen {listen} is not loopback, so it needs --token or --token-file"
        );
        if tls.is_none() {
            tracing::warn!(listen, "tokens are sent unencrypted without --tls-certificate");
        }
    }
    let address = sockets.get_node_address(&arguments)?;
    let url =
        format!("{}://{}", if tls.is_some() { "https" } else { "http" }, get_api_address(&address));

    let services = tokio::select! {
        biased;
        _ = stop_listener.wait_for_request() => return Ok(()),
        services = start_services(&arguments, &limits, &address, sockets.peer) => services?,
    };
    let node = services.node.clone();
    let plan = MemoryPlan::new(&arguments.roles, limits.memory_bytes);
    let own_addresses = arguments.advertise.iter().chain([&arguments.listen]).cloned().collect();
    let authorizer = Authorizer::new(tokens, own_addresses);
    let slow_search_threshold = Duration::from_millis(*slow_search_ms);
    let api = Api::new(services, authorizer, BodyBudgets::new(&plan), slow_search_threshold);
    let listener =
        Listener { socket: sockets.http, tls, max_connection_count: limits.connection_count };
    let shutdown = CancellationToken::new();
    let server = tokio::spawn(abort_on_panic(listener.serve(api, shutdown.clone())));
    tracing::info!(url, roles = ?arguments.roles, limits.memory_bytes, limits.thread_count, "listening");
    tokio::spawn(announce_readiness(node.clone(), url));

    if stop_listener.wait_for_request().await == StopRequest::Drain {
        tracing::info!("draining");
        tokio::select! {
            biased;
            _ = stop_listener.wait_for_request() => {}
            () = drain_node(&node, &arguments) => {}
        }
    }
    shutdown.cancel();
    timeout(REQUEST_COMPLETION_TIMEOUT, server).await.ok();
    node.stop().await;
    tracing::info!(address, "stopped");
    Ok(())
}

/// Returns when the node's shards have other owners, and a load balancer has had the time to avoid the node.
async fn drain_node(node: &Node, arguments: &ServeArguments) {
    let (timeout, started_at) =
        (Duration::from_secs(arguments.drain_seconds.into()), Instant::now());
    node.drain(timeout).await;
    let is_ready_peer = |it: &Member| it.is_reachable && it.state == MemberState::Ready;
    let view = node.get_cluster().get_view();
    let mut client_roles = arguments.roles.iter().filter(|role| **role != Role::Index);
    if client_roles.any(|role| view.filter_members(*role).any(is_ready_peer)) {
        let min_duration = Duration::from_secs(arguments.min_drain_seconds.into());
        sleep_until(started_at + min_duration.min(timeout)).await;
    }
}

async fn start_services(
    arguments: &ServeArguments,
    limits: &Limits,
    address: &str,
    peer_socket: TcpListener,
) -> Result<Services> {
    let ServeArguments { roles, zone, standalone, node: arguments, .. } = arguments;
    let metrics = telemetry::install_metrics_recorder()?;
    metrics::gauge!("vlake_memory_limit_bytes").set(limits.memory_bytes as f64);
    metrics::gauge!("vlake_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
    let host = Arc::new(SkewableHost::default());
    let compute = Compute::with_threads(limits.thread_count);
    allocator::enable_thread_collection(limits.memory_bytes as u64, &compute);
    let environment = Environment::new(host.clone(), rand::random(), compute.clone());

    let cloud_options = CloudOptions::from_env(arguments.instance_credentials);
    let store = open_store(&arguments.store, &cloud_options).context("cannot use --store")?;
    let store = add_sources(store, &arguments.store, &arguments.sources, &cloud_options)
        .context("cannot use --source")?;
    let store = InstrumentedStore::new(store, environment.clone());
    // The node has a limiter of its own. This one repeats the requests that precede it.
    let startup_store = LimitedStore::new(Arc::new(store.clone()), environment.clone());
    let startup_store = Arc::new(startup_store).with_class(StoreClass::Write);
    let result = check_put_if_absent(&*startup_store, &environment).await;
    result.with_context(|| format!("cannot use --store {}", arguments.store))?;
    store.set_latency(get_latency(arguments.store_latency));
    // A standalone node has a secret of its own, so that no other node can call it.
    let secret_store: Arc<dyn Store> =
        if *standalone { Arc::new(MemoryStore::new()) } else { startup_store };
    let transport = TcpTransport::new(environment.clone(), &*secret_store, peer_socket).await?;

    for role in roles {
        metrics::gauge!("vlake_node_role", "role" => format!("{role:?}").to_lowercase()).set(1.0);
    }
    let mut options = NodeOptions::new(address, roles, limits.memory_bytes);
    if arguments.small_thresholds {
        options = options.with_small_thresholds();
    }
    options.table.enclosing_table_probe = vlake_table::EnclosingTableProbe::open(
        &arguments.store,
        &arguments.sources,
        &cloud_options,
        &environment,
    )?;
    options.is_standalone = *standalone;
    options.lock_directory = Some(std::env::temp_dir());
    options.cluster.zone = zone.as_deref().map(Into::into);
    options.indexer.max_rebuild_row_rate =
        arguments.max_rebuild_row_rate.map(|rate| rate.get().into());
    options.indexer.build.shard_map = arguments.shard_map;
    options.indexer.build.index.has_two_scan_bits = arguments.two_scan_bits;
    if let Some(limit) = arguments.index_cache_limit {
        options.query.memory_bytes = options.query.memory_bytes.min(limit.0.try_into()?);
    }
    if let Some(seconds) = arguments.cache_lease_seconds {
        options.cache_lease_duration = Duration::from_secs(seconds);
    }
    if let Some(directory) = &arguments.cache_dir {
        let cache = DiskCache::open(directory, arguments.cache_size.0)?;
        options.disk_cache = Some(cache.with_blocking_thread_count(limits.file_thread_count));
    }
    let disk_cache = options.disk_cache.clone();
    let first_generation_row_count = options.indexer.first_generation_row_count;
    let node =
        Node::start(environment, Arc::new(store.clone()), Arc::new(transport), options).await?;
    tokio::spawn(table_metrics::report_all_tables(
        node.get_catalog().clone(),
        first_generation_row_count,
    ));
    let cluster = node.get_cluster().clone();
    health::start_health_monitor(cluster.clone(), disk_cache.clone(), limits.thread_count);
    let injector = Injector {
        store,
        cluster,
        host,
        disk_cache,
        allows_faults: arguments.allow_fault_injection,
    };
    let reserved_locations = arguments.sources.iter().chain([&arguments.store]).cloned().collect();
    let backup_destinations = Arc::new(BackupDestinations::new(reserved_locations, cloud_options));
    let synchronizer = Synchronizer::new(node.clone(), StoreLocation::new(&arguments.store)?);
    let slow_readers = Arc::new(Semaphore::new(limits.memory_bytes / MEMORY_PER_SLOW_READER_BYTES));
    Ok(Services {
        node,
        backup_destinations,
        path_authorizer: PathAuthorizer::new(&arguments.store)?,
        synchronizer,
        compute,
        injector,
        metrics,
        slow_readers,
    })
}

async fn announce_readiness(node: Node, url: String) {
    node.wait_until_ready().await;
    // The node serves even if nothing reads its output.
    writeln!(io::stdout(), "{READY_PREFIX}{url}").ok();
}
